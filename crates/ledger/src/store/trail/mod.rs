//! The trail: every anchor that this replica has vouched for, locked for as long as those that Raft took. It has no cargo.
//!
//! It decides nothing, and no two replicas' are alike. It has a **part** for each lap of the witness's files, which is in
//! memory until the lap ends and then an [indexed](super::indexed) file. A lap's file is not written over before that.
//!
//! A witness may lag the log by any amount, so it cannot tell the history's age as it writes a part. The part is **dated**
//! afterwards, with the volume of anchors that the group has open by then, and expires with that volume.
//!
//! A replica that has lost its trail keeps [copies] of its peers' parts beside it.

mod copies;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use keelbox_chain::{Anchor, Record, Sequel, Slot, TenantId};
use keelbox_machine::prefetch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub(crate) use self::copies::{Offer, Source};
use super::{
    archive::PAGE,
    folder::{Folder, number_in, numbered},
    indexed::{self, Builder},
};
use crate::{
    Anchors, Load,
    protocol::{Cursor, Finding},
};

const KIND: &str = "trail";
/// About as many bytes as a volume's block.
const BLOCK_ANCHORS: usize = 256;

/// All its calls that return `io::Result` block.
pub(crate) struct Trail {
    folder: Folder,
    /// The last is the open one. Nobody holds the lock for long, since the witness loop takes it.
    parts: Parts,
    /// By their ids.
    copies: Parts,
    lacks_copies: AtomicBool,
    /// Held while a file and its part are changed.
    moving: Mutex<()>,
    closed: Notify,
    is_overdue: AtomicBool,
}

type Parts = Mutex<BTreeMap<u64, Part>>;

#[derive(Clone, Default)]
struct Part {
    is_file: bool,
    bytes: u64,
    /// Empty once it is a file.
    unwritten: Vec<Arc<Anchors>>,
    expires_with: Option<u64>,
    /// For a copy, the number of the part on the replica that wrote it.
    original: Option<u64>,
}

impl Part {
    fn file_name(&self, number: u64) -> String {
        match self.original {
            None => name(number, self.expires_with),
            Some(original) => copies::name(number, &name(original, self.expires_with)),
        }
    }

    /// The name that its frames' checks are keyed with.
    fn frames_name(&self, number: u64) -> String {
        name(self.original.unwrap_or(number), None)
    }
}

/// Runs of anchors that follow one another.
#[derive(Default, Serialize, Deserialize)]
struct Block {
    firsts: Anchors,
    sequels: Vec<Vec<Sequel>>,
}

fn name(number: u64, expires_with: Option<u64>) -> String {
    let undated = numbered(KIND, number);
    expires_with.map_or(undated.clone(), |volume| numbered(&undated, volume))
}

fn part_in(name: &str) -> Option<(u64, Option<u64>)> {
    if let Some(number) = number_in(name, KIND) {
        return Some((number, None));
    }
    let (undated, _) = name.rsplit_once('-')?;
    Some((number_in(undated, KIND)?, Some(number_in(name, undated)?)))
}

impl Trail {
    pub(super) fn open(folder: &Folder, names: &[String]) -> Self {
        let part = |name: &String| {
            let (number, expires_with) = part_in(name)?;
            let bytes = folder.size(name).unwrap_or(0);
            Some((number, Part { is_file: true, bytes, expires_with, ..Part::default() }))
        };
        let mut parts: BTreeMap<_, _> = names.iter().filter_map(part).collect();
        parts.insert(parts.last_key_value().map_or(0, |(last, _)| last + 1), Part::default());
        Self {
            folder: folder.clone(),
            parts: Mutex::new(parts),
            copies: Mutex::new(copies::found(folder, names)),
            lacks_copies: names.iter().any(|name| name == copies::LACKING).into(),
            moving: Mutex::default(),
            closed: Notify::new(),
            is_overdue: false.into(),
        }
    }

    pub(super) fn add(&self, anchors: Arc<Anchors>) {
        if let Some(open) = self.parts.lock().values_mut().next_back().filter(|_| !anchors.is_empty()) {
            open.bytes += anchors.bytes() as u64;
            open.unwritten.push(anchors);
        }
    }

    /// Asks for the open part to end, however short it is. Its anchors cannot expire before that.
    pub fn hurry(&self) {
        self.is_overdue.store(true, Relaxed);
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.is_overdue.load(Relaxed)
    }

    /// Ends the open part, unless it is empty.
    pub(super) fn close(&self) {
        self.is_overdue.store(false, Relaxed);
        let mut parts = self.parts.lock();
        if let Some((&number, _)) = parts.last_key_value().filter(|(_, open)| open.bytes > 0) {
            parts.insert(number + 1, Part::default());
            self.closed.notify_one();
        }
    }

    /// Whether every part that has ended is a file. They are written in order.
    pub(super) fn is_written(&self) -> bool {
        self.parts.lock().values().nth_back(1).is_none_or(|part| part.is_file)
    }

    /// Returns once there may be something to [`write`](Self::write).
    pub async fn closed(&self) {
        self.closed.notified().await;
    }

    /// Writes the parts that have ended.
    pub fn write(&self) -> io::Result<()> {
        for (number, part) in self.ended(|part| !part.is_file) {
            let file = self.encode(number, &part);
            self.folder.replace(&name(number, None), &file)?;
            let written = Part { is_file: true, bytes: file.len() as u64, ..Part::default() };
            let _freed_unlocked = self.parts.lock().insert(number, written);
        }
        Ok(())
    }

    fn ended(&self, is_wanted: impl Fn(&Part) -> bool) -> Vec<(u64, Part)> {
        let parts = self.parts.lock();
        let wanted = parts.iter().take(parts.len() - 1).filter(|(_, part)| is_wanted(part));
        wanted.map(|(&number, part)| (number, part.clone())).collect()
    }

    fn encode(&self, number: u64, part: &Part) -> Vec<u8> {
        let anchors = part.unwritten.iter().flat_map(|anchors| anchors.iter());
        // As a number, a tenant sorts as its bytes do, and several times as fast.
        let mut sorted =
            Vec::from_iter(anchors.map(|it| (u128::from_be_bytes(it.tenant().0), it.slot(), it.bytes())));
        sorted.sort_unstable_by_key(|&(tenant, slot, _)| (tenant, slot));
        sorted.dedup();
        let mut file = Builder::new(self.folder.frames(&name(number, None)), part.bytes as usize);
        for some in sorted.chunks(BLOCK_ANCHORS) {
            // Sorting has scattered them.
            prefetch(some, |(.., bytes)| {
                bytes.iter().step_by(64).chain(bytes.last()).map(|&it| u64::from(it)).sum()
            });
            let anchors = Vec::from_iter(some.iter().filter_map(|(.., bytes)| Anchor::parse(bytes)));
            file.push((anchors[0].tenant(), anchors[0].slot()), &Block::of(&anchors));
        }
        file.finish()
    }

    pub fn undated(&self) -> Vec<u64> {
        let undated = self.ended(|part| part.is_file && part.expires_with.is_none());
        undated.into_iter().map(|(number, _)| number).collect()
    }

    /// The group must have had `volume` or an earlier one open after the part was written. A power cut may undo it.
    pub fn date(&self, number: u64, volume: u64) -> io::Result<()> {
        let _moving = self.moving.lock();
        match self.folder.rename(&name(number, None), &name(number, Some(volume))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => drop(self.parts.lock().entry(number).and_modify(|part| part.expires_with = Some(volume))),
        }
        Ok(())
    }

    /// Removes what expires with the volumes before `first`.
    pub(super) fn expire(&self, first: u64) -> io::Result<()> {
        for (number, part) in self.ended(|part| part.expires_with.is_some_and(|volume| volume < first)) {
            let _moving = self.moving.lock();
            self.folder.remove(&name(number, part.expires_with))?;
            self.parts.lock().remove(&number);
        }
        self.expire_copies(first)
    }

    /// The bytes in its files and copies, and those that have yet to go into one.
    pub fn bytes(&self) -> (u64, u64) {
        let copied: u64 = self.copies.lock().values().map(|it| it.bytes).sum();
        let parts = self.parts.lock();
        let sum = |is_file| parts.values().filter(|it| it.is_file == is_file).map(|it| it.bytes).sum();
        (sum(true) + copied, sum(false))
    }

    /// One page of a chain's anchors. Blocks.
    pub fn page(&self, tenant: TenantId, cursor: Option<Cursor>, until: Slot) -> Finding {
        self.page_of(&self.parts, tenant, cursor, until)
    }

    /// The same of the copies.
    pub fn copied_page(&self, tenant: TenantId, cursor: Option<Cursor>, until: Slot) -> Finding {
        self.page_of(&self.copies, tenant, cursor, until)
    }

    fn page_of(&self, parts: &Parts, tenant: TenantId, cursor: Option<Cursor>, until: Slot) -> Finding {
        let mut next = cursor.unwrap_or(Cursor { volume: 0, slot: Slot(0) });
        let (mut anchors, mut unreadable) = (Vec::new(), 0);
        for _ in 0..PAGE.1 {
            let part = parts.lock().range(next.volume..).next().map(|(&number, it)| (number, it.clone()));
            let Some((number, part)) = part else {
                return Finding::Trail { anchors, next: None, unreadable };
            };
            let (from, room) =
                (if number == next.volume { next.slot } else { Slot(0) }, PAGE.0 - anchors.len());
            match self.read(number, &part, tenant, (from, until), room + 1) {
                Ok(found) => anchors.extend(found),
                // It has just been dated, or has expired.
                Err(error)
                    if error.kind() == io::ErrorKind::NotFound && self.has_moved(parts, number, &part) =>
                {
                    return Finding::NotYet;
                }
                Err(_) => unreadable += 1,
            }
            if let Some(left_out) = anchors.get(PAGE.0) {
                next = Cursor { volume: number, slot: left_out.slot() };
                anchors.truncate(PAGE.0);
                break;
            }
            next = Cursor { volume: number + 1, slot: Slot(0) };
        }
        Finding::Trail { anchors, next: Some(next), unreadable }
    }

    fn has_moved(&self, parts: &Parts, number: u64, before: &Part) -> bool {
        let _settled = self.moving.lock();
        parts.lock().get(&number).is_none_or(|now| now.expires_with != before.expires_with)
    }

    /// A part's anchors between these slots, in order: at least the first `most`.
    fn read(
        &self,
        number: u64,
        part: &Part,
        tenant: TenantId,
        (from, until): (Slot, Slot),
        most: usize,
    ) -> io::Result<Vec<Record>> {
        let is_wanted =
            |anchor: &Record| anchor.tenant() == tenant && (from..=until).contains(&anchor.slot());
        let in_memory = part.unwritten.iter().flat_map(|anchors| anchors.of_tenant(tenant));
        let mut found = Vec::from_iter(in_memory.map(|anchor| anchor.to_record()).filter(is_wanted));
        found.sort_by_key(Record::slot);
        found.dedup();
        if part.is_file {
            let file = (&part.file_name(number)[..], self.folder.frames(&part.frames_name(number)));
            for block in indexed::blocks::<Block>(&self.folder, file, (tenant, from)..=(tenant, until))? {
                found.extend(block?.anchors_of(tenant).filter(is_wanted));
                if found.len() >= most {
                    break;
                }
            }
        }
        Ok(found)
    }
}

impl Block {
    fn of(anchors: &[Anchor]) -> Self {
        let (mut block, mut before) = (Self::default(), None);
        for anchor in anchors {
            match before.replace(anchor).and_then(|it| anchor.as_sequel_to(it)).zip(block.sequels.last_mut())
            {
                Some((sequel, run)) => run.push(sequel),
                None => {
                    block.firsts.push(anchor, Load::default());
                    block.sequels.push(Vec::new());
                }
            }
        }
        block
    }

    fn anchors_of(self, tenant: TenantId) -> impl Iterator<Item = Record> {
        let runs = self.firsts.records().into_iter().zip(self.sequels);
        runs.filter(move |(first, _)| first.tenant() == tenant).flat_map(|(first, sequels)| {
            let mut sequels = sequels.into_iter();
            std::iter::successors(Some(first), move |last| Some(last.followed_by(&sequels.next()?)))
        })
    }
}
