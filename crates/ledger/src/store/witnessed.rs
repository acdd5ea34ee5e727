//! The anchors that a replica keeps as a witness, on disk.
//!
//! They have files of their own, so that their syncs wait for none of Raft's. Two sets of files are written over in turn,
//! each for one **lap**, so a sync changes no metadata and does not wait for the filesystem's journal either.
//!
//! An anchor shares its frame with its cargo. A tenant's first in a lap has its whole row, and later ones only what they
//! add, so each lap can be read alone. One that is settled or outdone does no harm, and nor do the remains of an
//! earlier lap. A lap is written over only when each row that still needs it is durable in the other, and its anchors are
//! in the [`Trail`]. A start writes the trail, then its rows into a new file, and then removes the old ones.
//!
//! Each frame is numbered, and names those that were durable and still needed when it was written. A frame counts once
//! a note says that it and all before it are durable. [`has_every_frame`] tells damage from a power cut by those two.

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    ops::Range,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use keelbox_chain::{Anchor, Record};
use keelbox_machine::{
    Overlap, next_step,
    planted::{self, Bug},
};
use prometheus_client::metrics::histogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::Instant};

use super::{
    folder::{Folder, is_lost},
    frames::Frames,
    lanes::{self, Lanes},
    segments::AHEAD_BYTES,
    trail::Trail,
};
use crate::{Anchors, Load, Witness};

/// A lap may end at this fraction of its size once it has lasted [`SETTLED`], so a quiet group's files soon stop growing.
const SHORT_LAP_DIVISOR: u64 = 8;
/// By then Raft has taken nearly every row of the lap before, which need not be written again.
const SETTLED: Duration = Duration::from_secs(2);
/// The most that waits for the disk, and by which a lap runs over while it waits for the trail.
const MAX_BEHIND_BYTES: u64 = 64 << 20;

#[derive(Default, Serialize, Deserialize)]
struct Frame {
    /// Numbers go on from one start to the next.
    number: u64,
    needs: Range<u64>,
    /// The trail has the anchors of the frames before this one.
    untrailed: u64,
    /// Those that it has taken over, or carries from the other lap.
    rows: Anchors,
    vouched: Anchors,
}

/// What a start makes of the files.
pub(super) enum Found {
    Nothing,
    Whole,
    Damage,
}

/// Appends are numbered from 1, and become durable in that order.
pub(crate) struct Witnessed {
    folder: Folder,
    lanes: Arc<Lanes>,
    /// That of the newest append.
    lane: usize,
    /// Appends take the lanes as if they overlapped, so that a test of one at a time meets them all.
    pub(super) turns_lanes: bool,
    trail: Arc<Trail>,
    /// The number of the first frame that could not be written or synced.
    first_failed: Arc<AtomicU64>,
    overlap: Overlap,
    /// For the next frame.
    rows: Anchors,
    vouched: Anchors,
    /// The same without their loads, for the trail.
    trailed: Anchors,
    under_way: VecDeque<oneshot::Receiver<io::Result<()>>>,
    durable: u64,
    /// A frame's number is this and its append's.
    numbered_from: u64,
    lap: Lap,
    lap_bytes: u64,
}

struct Lap {
    began: Instant,
    /// Its first append, and that of the lap before.
    first: u64,
    first_before: u64,
    /// The append with which it has every row, if that has begun.
    has_all_from: Option<u64>,
    /// The last append that names the lap before. That is not written over until a later one is durable.
    leans_until: u64,
    /// Of the anchors that it has vouched for, and their cargo.
    bytes: u64,
}

/// Whether a start has found every frame that counted and is still needed. If not, that is damage and no power cut.
///
/// `newest` is the number of the newest frame that was found, with the frames that it names, and `noted` is the highest
/// note. Appends overlap, so some frames that it could not yet name may have counted since.
pub fn has_every_frame(newest: (u64, Range<u64>), noted: u64, is_found: impl Fn(u64) -> bool) -> bool {
    let (newest, named) = newest;
    let end = if planted::is_on(Bug::NoteVouchesForOneFrame) { named.end } else { named.end.max(noted + 1) };
    noted <= newest && (named.start.max(1)..end).all(is_found)
}

impl Witnessed {
    /// Gives the witness and the trail what the folder's files have, and the anchors `in_log`. Changes no file. Blocks.
    pub(super) fn open(
        folder: &Folder,
        names: &[String],
        lap_bytes: u64,
        in_log: &[Record],
        witness: &mut Witness,
        trail: Arc<Trail>,
    ) -> io::Result<(Self, Found)> {
        let (mut frames, mut unnumbered, mut are_readable) = (BTreeMap::new(), in_log.to_vec(), true);
        let mut is_of_old_format = false;
        for name in lanes::files_among(names) {
            let (bytes, is_readable) = folder.read_good_part(name)?;
            are_readable &= is_readable;
            is_of_old_format |= matches!(folder.frames(name).read_header(&bytes), Ok((..=5, _)));
            match read(&folder.frames(name), &bytes, &mut frames, &mut unnumbered) {
                Err(error) if !is_lost(&error) => return Err(error),
                _ => {}
            }
        }
        let newest = frames.values().next_back().map(|it| (it.number, it.needs.clone(), it.untrailed));
        let (newest, named, untrailed) = newest.unwrap_or_default();
        let lanes = Lanes::new(folder, names, AHEAD_BYTES.min(lap_bytes / SHORT_LAP_DIVISOR), trail.clone());
        let noted = lanes.noted()?;
        let has_all = has_every_frame((newest, named), noted, |number| frames.contains_key(&number));
        let found = match are_readable && has_all {
            true if frames.is_empty() && !is_of_old_format => Found::Nothing,
            true => Found::Whole,
            false => Found::Damage,
        };
        let unnumbered = Frame { vouched: unnumbered[..].into(), ..Frame::default() };
        for Frame { number, rows, vouched, .. } in [unnumbered].into_iter().chain(frames.into_values()) {
            rows.loaded()
                .chain(vouched.loaded())
                .for_each(|(anchor, load)| _ = witness.inherit(&anchor, load));
            if number >= untrailed {
                trail.add(Arc::new(vouched.iter().map(|anchor| (anchor, Load::default())).collect()));
            }
        }
        trail.close();
        witness.begin_lap();
        let witnessed = Self {
            folder: folder.clone(),
            lanes: Arc::new(lanes),
            lane: 0,
            turns_lanes: false,
            trail,
            first_failed: Arc::new(u64::MAX.into()),
            overlap: Overlap::eager(),
            rows: Anchors::default(),
            vouched: Anchors::default(),
            trailed: Anchors::default(),
            under_way: VecDeque::new(),
            durable: 0,
            numbered_from: newest.max(noted),
            lap: Lap {
                began: Instant::now(),
                first: 1,
                first_before: 1,
                has_all_from: None,
                leans_until: 0,
                bytes: 0,
            },
            lap_bytes,
        };
        Ok((witnessed, found))
    }

    /// Makes every append fail, and so keeps the files as they were found.
    pub(super) fn forbid_writes(&mut self) {
        self.lanes.forbid_writes();
    }

    /// Adds an anchor that the witness will vouch for.
    pub fn push(&mut self, anchor: &Anchor, load: Load) {
        self.vouched.push(anchor, load);
        self.trailed.push(anchor, Load::default());
    }

    /// Adds one that it has taken over from a peer, and that stays out of the trail.
    pub fn push_inherited(&mut self, anchor: &Anchor, load: Load) {
        self.rows.push(anchor, load);
    }

    pub fn has_unwritten(&self) -> bool {
        !self.vouched.is_empty() || !self.rows.is_empty()
    }

    /// Whether the disk is too far behind for any more to be kept in memory.
    pub fn is_overrun(&self) -> bool {
        self.vouched.bytes() as u64 >= MAX_BEHIND_BYTES
            || (self.lap.bytes >= self.lap_bytes + MAX_BEHIND_BYTES && !self.trail.is_written())
    }

    /// The number of the append after which all that the witness keeps by now is durable.
    pub fn needed(&self) -> u64 {
        self.begun() + u64::from(self.has_more())
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    fn begun(&self) -> u64 {
        self.durable + self.under_way.len() as u64
    }

    /// Nothing that was read back counts as durable before the first append.
    fn has_more(&self) -> bool {
        self.has_unwritten() || self.begun() == 0
    }

    /// Whether anchors wait for a disk that has nothing to do.
    pub fn is_due(&self) -> bool {
        self.has_unwritten() && self.under_way.is_empty()
    }

    /// The frame of the next append, and whether it begins a lap.
    fn next_frame(&mut self, witness: &mut Witness) -> (Frame, bool) {
        let (number, is_trailed) = (self.begun() + 1, self.trail.is_written());
        let lap = &mut self.lap;
        let may_end = lap.bytes >= self.lap_bytes / SHORT_LAP_DIVISOR || self.trail.is_overdue();
        let is_long = lap.bytes >= self.lap_bytes || (may_end && lap.began.elapsed() >= SETTLED);
        let begins_lap =
            is_long && is_trailed && lap.has_all_from.is_some() && lap.leans_until < self.durable;
        if begins_lap {
            *lap = Lap {
                began: Instant::now(),
                first: number,
                first_before: lap.first,
                has_all_from: None,
                leans_until: 0,
                bytes: 0,
            };
            // These were heard as if they would go in the other lap.
            let riders = self
                .vouched
                .loaded()
                .filter(|(_, load)| load.riding > 0 && !planted::is_on(Bug::FileNeedsEarlierFile));
            let tenants = riders.map(|(anchor, _)| anchor.tenant()).collect();
            witness.kept_of(&tenants).for_each(|(anchor, load)| self.rows.push(&anchor, load));
            witness.begin_lap();
            self.trail.close();
        } else if lap.has_all_from.is_none() && (is_long || number == 1) {
            witness.kept_from_earlier_laps().for_each(|(anchor, load)| self.rows.push(&anchor, load));
            lap.has_all_from = Some(number);
        }
        // A power cut can keep this frame and lose any that is under way, with the rows that it has brought to this lap.
        let stands_alone = lap.has_all_from.is_some_and(|it| it.min(number - 1) <= self.durable);
        if !stands_alone {
            lap.leans_until = number;
        }
        let vouched = self.vouched.take();
        lap.bytes += vouched.bytes() as u64;
        // The trail keeps the copy, which has no spare room.
        self.trail.add(Arc::new(self.trailed.clone()));
        self.trailed.clear();
        let first = |is_done_before| if is_done_before { lap.first } else { lap.first_before };
        let [number, needed, end, untrailed] =
            [number, first(stands_alone), self.durable + 1, first(is_trailed && !begins_lap)]
                .map(|it| self.numbered_from + it);
        (
            Frame { number, needs: needed..end, untrailed, rows: mem::take(&mut self.rows), vouched },
            begins_lap,
        )
    }

    /// Begins to write and sync all that waits, unless it had better wait for the append under way. It may then give a time
    /// at which to try again.
    pub fn begin(&mut self, witness: &mut Witness, syncs: &Histogram) -> Option<Instant> {
        // Lanes are taken and freed in turn, so the next is free unless all are taken.
        let lanes = Overlap::MAX_APPENDS;
        // No frame names an earlier start's files, so none may outlast the first, which has their rows, in a power cut.
        let may_begin = self.under_way.len() < if self.durable == 0 { 1 } else { lanes };
        let append = match (self.has_more() && may_begin).then(|| self.overlap.begin())? {
            Ok(append) => append,
            Err(retry) => return retry,
        };
        let (frame, begins_lap) = self.next_frame(witness);
        // A file that is written at every append has a new time to sync at only a few of them. Taken in turn, each would.
        let is_alone = self.under_way.is_empty() && !self.turns_lanes;
        let is_first = is_alone || self.begun() == 0 || planted::is_on(Bug::LanesShareFiles);
        self.lane = if is_first { 0 } else { (self.lane + 1) % lanes };
        let (folder, lanes, lane) = (self.folder.clone(), self.lanes.clone(), self.lane);
        let (first_failed, syncs) = (self.first_failed.clone(), syncs.clone());
        let (done, result) = oneshot::channel();
        self.under_way.push_back(result);
        self.folder.spawn_steps(async move {
            let began = Instant::now();
            let bytes = frame.rows.bytes() + frame.vouched.bytes();
            let synced = match lanes.write(lane, &frame, bytes, begins_lap) {
                Ok(sync) => append.sync(sync).await,
                Err(error) => Err(error),
            };
            if synced.is_err() {
                first_failed.fetch_min(frame.number, Relaxed);
            }
            // Behind a failure nothing is noted, and nothing counts, since results are taken in order.
            let are_all_durable = frame.number < first_failed.load(Relaxed);
            drop(append);
            let failed = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot write witnessed anchors in {folder}: {error}"))
            };
            let noted = if are_all_durable { lanes.note(lane, frame.number) } else { synced };
            next_step().await;
            syncs.observe(began.elapsed().as_secs_f64());
            drop(done.send(noted.map_err(failed)));
        });
        None
    }

    /// Ready when one more append is durable. After an error, nothing more may be done with these files.
    pub fn poll_durable(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(oldest) = self.under_way.front_mut() else { return Poll::Pending };
        ready!(Pin::new(oldest).poll(context)).map_err(|_| io::Error::other("the group has stopped"))??;
        self.under_way.pop_front();
        self.durable += 1;
        Poll::Ready(Ok(()))
    }
}

/// Adds a file's frames to `numbered`, or before format 6 its anchors to `anchors`. It may end with the error for damage.
fn read(
    frames: &Frames,
    bytes: &[u8],
    numbered: &mut BTreeMap<u64, Frame>,
    anchors: &mut Vec<Record>,
) -> io::Result<()> {
    match frames.read_header(bytes) {
        Ok((..=5, mut offset)) => loop {
            let (more, size) = frames.take::<Vec<Record>>(&bytes[offset..], offset as u64)?;
            anchors.extend(more);
            offset += size;
        },
        Err(error) if !is_lost(&error) => return Err(error),
        _ => {}
    }
    numbered.extend(frames.salvage(bytes, frames.header().len()).map(|frame: Frame| (frame.number, frame)));
    Ok(())
}
