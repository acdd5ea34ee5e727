//! A volume's rows and bytes at local speed: caches in front of the [`Client`]. There is no I/O here.
//!
//! A call either completes from memory or returns a [`Stop`] that says what to wait for, and is then run again. So it
//! must read all that it needs, and be admitted, before its first write.

mod batch;
mod byte_cache;
pub(super) mod promises;
mod read_ahead;
mod row_cache;
mod runs;

use std::{collections::BTreeMap, ops::Range};

pub use batch::{Batch, MAX_CALL_PUNCH_BYTES, MAX_CALL_STEPS};
use bytes::Bytes;
use keelbox_volume::protocol::{
    AMPLE_BYTES, Fetch, Fetched, MAX_RUN_BYTES, Room, Usage, Verdict, WINDOW_BYTES,
};
use rustix::io::Errno;
use tokio_util::sync::CancellationToken;

use self::{
    byte_cache::ByteCache,
    promises::Promises,
    read_ahead::ReadAhead,
    row_cache::{Miss, RowCache},
};
use super::client::{Client, Diverged};

/// Rows that one miss brings in. Files that were made together are neighbours, and are often used together.
const FETCH_ROWS: u16 = 128;
/// Writes that were admitted side by side, or just before others took the room, may fill this much of holes past it.
const GRACE_BYTES: usize = MAX_RUN_BYTES;
/// Other volumes may be using up the same room, and our figure is a round trip old. So a call that adds bytes waits while
/// this share of it is under way.
const PACED_SHARE: u64 = 4;
const LEAST_PACED_BYTES: u64 = 8 << 20;
/// A program must be able to start in order to delete, and so to make its lock files and the like. On a disk it finds the
/// blocks of the old ones. So each file that is emptied leaves this much for small files, even past the quota.
const SPARE_BLOCK_BYTES: u64 = 4 << 10;
const MAX_SPARE_BYTES: u64 = 16 * SPARE_BLOCK_BYTES;

/// What a write does to its file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writing {
    /// All its bytes are stored already.
    Again,
    /// The file stays within one block.
    Little,
    More,
}

/// The memory of one open volume.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub row_cache_bytes: usize,
    /// A quarter of it may be read ahead.
    pub byte_cache_bytes: u64,
    /// Past this much that is not anchored, calls that change the volume wait.
    pub window_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { row_cache_bytes: 96 << 20, byte_cache_bytes: 64 << 20, window_bytes: WINDOW_BYTES }
    }
}

/// Why a call did not complete.
#[derive(Debug)]
pub enum Stop {
    Failed(Errno),
    /// Run it again once this is cancelled.
    Wait(CancellationToken),
    /// The quota may be used up. Run it again after a barrier, which brings news of the room that is left.
    NoRoom {
        /// What it must [claim](Store::claim), unless it lacks room only for a while.
        needed_bytes: Option<u64>,
    },
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Failed(errno)
    }
}

/// A fetch under way.
pub struct Wanted {
    pub fetch: Fetch,
    /// The row cache's name for it.
    ticket: u64,
    /// Its bytes have been changed since it began.
    is_outdated: bool,
    done: CancellationToken,
}

/// See [`claims`](super::claims).
#[derive(Default)]
pub(super) struct Claims {
    /// By the call whose turn it is.
    pub asked_bytes: u64,
    pub verdict: Option<Verdict>,
    /// It is set only while that call is being run.
    pub granted_bytes: Option<u64>,
    /// Those whose calls have been admitted, and are not anchored.
    pub standing: usize,
    /// The call that is being run has had a large write admitted with no verdict, as the volume is alone.
    pub is_taken_alone: bool,
    pub is_report_due: bool,
}

pub struct Store {
    pub client: Client<Batch, Wanted>,
    rows: RowCache,
    bytes: ByteCache,
    pub(super) read_ahead: ReadAhead,
    window_bytes: u64,
    /// Of all the changes that are not anchored.
    held_bytes: u64,
    /// The tenant's limit on traffic, as its owner has last told it.
    pub bytes_per_second: Option<std::num::NonZeroU64>,
    growth_bytes: u64,
    pub(super) promises: Promises,
    /// After the last anchored change.
    pub(super) room: Room,
    /// The fleet's level has [`Fetch::Holes`], [`Fetch::SweptUsage`] and [`Fetch::Claim`].
    pub(super) may_ask_more: bool,
    pub(super) claims: Claims,
    spare_bytes: u64,
    /// What emptied files have added to that. It is bounded too, since a file may have held less.
    returned_bytes: u64,
    /// Since a call last found room.
    grace_used_bytes: usize,
    usage: Option<Usage>,
    /// For each file that a call is asking about, a range in which nothing is stored.
    gaps: BTreeMap<u64, Range<u64>>,
    /// The same for a range that has been searched, with its holes.
    holes: BTreeMap<u64, (Range<u64>, Vec<Range<u64>>)>,
    window_moved: CancellationToken,
    /// The link has something new to send.
    pub has_news: bool,
    pub(super) is_read_only: bool,
}

impl Store {
    pub fn new(limits: Limits) -> Self {
        Self {
            client: Client::default(),
            rows: RowCache::new(limits.row_cache_bytes),
            bytes: ByteCache::new(limits.byte_cache_bytes),
            read_ahead: ReadAhead::new(limits.byte_cache_bytes / 4),
            window_bytes: limits.window_bytes,
            held_bytes: 0,
            bytes_per_second: None,
            growth_bytes: 0,
            promises: Promises::default(),
            room: Room::default(),
            may_ask_more: false,
            claims: Claims::default(),
            spare_bytes: 0,
            returned_bytes: 0,
            grace_used_bytes: 0,
            usage: None,
            gaps: BTreeMap::new(),
            holes: BTreeMap::new(),
            window_moved: CancellationToken::new(),
            has_news: false,
            is_read_only: false,
        }
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        self.rows.get(key).map_err(|miss| self.fetch_rows(miss))
    }

    /// The first row in `from..until`.
    pub fn first(&mut self, from: &[u8], until: &[u8]) -> Result<Option<(Bytes, Bytes)>, Stop> {
        self.rows.first(from, until).map_err(|miss| self.fetch_rows(miss))
    }

    /// Adds the bytes of `range` to `parts`. A miss fetches all up to `call_end`: a call that fetched its ranges one
    /// by one could lose the first to eviction before it had the last, again and again.
    pub fn read(
        &mut self,
        file: u64,
        mut range: Range<u64>,
        call_end: u64,
        parts: &mut Vec<Bytes>,
    ) -> Result<(), Stop> {
        while !range.is_empty() {
            let Some(part) = self.bytes.first(file, &range) else {
                return Err(Stop::Wait(self.fetch_bytes(file, range.start..call_end)));
            };
            range.start += part.len() as u64;
            parts.push(part);
        }
        Ok(())
    }

    /// A row, if it is in the cache.
    pub fn cached(&mut self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).ok()?
    }

    /// Starts to fetch bytes that are likely to be read.
    pub fn prefetch(&mut self, file: u64, range: Range<u64>) {
        if self.bytes.first(file, &range).is_none() {
            self.fetch_bytes(file, range);
        }
    }

    /// The tenant's usage, as of some moment since the call began. `has_asked` must last through its runs.
    pub fn usage(&mut self, has_asked: &mut bool) -> Result<Usage, Stop> {
        self.usage_by(Fetch::Usage, has_asked)
    }

    /// The same, for a call that is about to be refused. Dead keys must not be the reason.
    pub fn swept_usage(&mut self, has_asked: &mut bool) -> Result<Usage, Stop> {
        self.usage_by(if self.may_ask_more { Fetch::SweptUsage } else { Fetch::Usage }, has_asked)
    }

    fn usage_by(&mut self, fetch: Fetch, has_asked: &mut bool) -> Result<Usage, Stop> {
        match self.usage {
            Some(usage) if *has_asked => Ok(usage),
            _ => {
                *has_asked = true;
                Err(Stop::Wait(self.begin(fetch, 0)))
            }
        }
    }

    /// Asks the owner for room beyond this volume's share. The result is cancelled once there is a verdict.
    pub(super) fn claim(&mut self, bytes: u64) -> Option<CancellationToken> {
        self.may_ask_more.then(|| {
            (self.claims.asked_bytes, self.claims.verdict) = (bytes, None);
            self.begin(Fetch::Claim { bytes }, 0)
        })
    }

    /// What the owner is to keep set aside from now on, if it must be told. That must not undo a claim that is under way.
    pub(super) fn take_report(&mut self) -> Option<u64> {
        let is_due = self.claims.asked_bytes == 0 && std::mem::take(&mut self.claims.is_report_due);
        is_due.then(|| self.claimed_bytes())
    }

    pub(super) fn claimed_bytes(&self) -> u64 {
        if self.claims.standing > 0 { self.promises.new_bytes() + self.growth_bytes } else { 0 }
    }

    /// The offset of the first byte that is stored at or after `from`, or `u64::MAX`.
    pub fn next_data(&mut self, file: u64, from: u64) -> Result<u64, Stop> {
        match self.gaps.remove(&file) {
            Some(gap) if gap.start == from => Ok(gap.end),
            _ => Err(Stop::Wait(self.begin(Fetch::NextData { file, from }, 0))),
        }
    }

    /// See [`Fetch::Holes`].
    pub fn holes(&mut self, file: u64, range: Range<u64>) -> Result<Vec<Range<u64>>, Stop> {
        match self.holes.remove(&file) {
            Some((searched, holes)) if searched == range => Ok(holes),
            _ => Err(Stop::Wait(self.begin(Fetch::Holes { file, range }, 0))),
        }
    }

    /// The volume has just been opened. If it is full, the program before may have emptied files as it ended.
    pub fn note_opening(&mut self) {
        self.spare_bytes = MAX_SPARE_BYTES.saturating_sub(self.room.new_bytes);
    }

    /// Whether the tenant's limit will take over a second to let the changes through that are not anchored.
    pub fn is_slowed(&self) -> bool {
        self.bytes_per_second.is_some_and(|limit| self.held_bytes > limit.get())
    }

    /// Whether this many bytes more are sure to fit under the quota.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.growth_bytes + self.promises.bytes()) <= self.room.new_bytes
    }

    /// Like [`Self::admit`], for a write whose pages come later. Until then no other call gets its room.
    pub fn admit_write(
        &mut self,
        thread: u32,
        file: u64,
        bytes: usize,
        writing: Writing,
    ) -> Result<(), Stop> {
        self.promises.end_of(thread);
        match writing {
            Writing::Again => self.admit(0).and_then(|()| self.require_room(bytes, true)),
            Writing::Little => self.admit_little(bytes),
            Writing::More => self.admit(bytes),
        }?;
        self.promises.make(thread, file, batch::growth(bytes), writing == Writing::Again);
        self.claims.is_taken_alone |=
            writing != Writing::Again && self.is_large(bytes) && self.claims.granted_bytes.is_none();
        Ok(())
    }

    /// Like [`Self::admit`], for a new file or a small one's bytes.
    pub fn admit_little(&mut self, bytes: usize) -> Result<(), Stop> {
        match self.admit(bytes) {
            Err(Stop::NoRoom { needed_bytes: Some(_) }) if batch::growth(bytes) <= self.spare_bytes => {
                self.require_room(bytes, true)?;
                self.spare_bytes -= batch::growth(bytes);
                Ok(())
            }
            admitted => admitted,
        }
    }

    /// Nothing paces a write that has been admitted, so other volumes must know of a large one.
    fn is_large(&self, new_bytes: usize) -> bool {
        new_bytes as u64 > LEAST_PACED_BYTES && self.room.new_bytes < AMPLE_BYTES && self.may_ask_more
    }

    /// Each anchor renews the room for rewrites, and gives back what they had held. So they only make a call wait.
    fn require_room(&self, bytes: usize, is_rewrite: bool) -> Result<(), Stop> {
        let (room_bytes, lasting_bytes, passing_bytes) = match is_rewrite {
            true => (self.room.rewritten_bytes, 0, self.promises.moving_bytes(false)),
            false => (self.room.new_bytes, self.promises.new_bytes(), 0),
        };
        let needed_bytes = batch::growth(bytes) + lasting_bytes;
        let passing_bytes = passing_bytes + self.promises.moving_bytes(true) + self.growth_bytes;
        let passing_bytes = passing_bytes + if is_rewrite { 0 } else { self.claims.asked_bytes };
        let must_ask = !is_rewrite && self.is_large(bytes) && self.room.is_shared;
        match () {
            () if bytes == 0 || Some(needed_bytes) <= self.claims.granted_bytes => Ok(()),
            () if needed_bytes > room_bytes || must_ask => {
                Err(Stop::NoRoom { needed_bytes: Some(needed_bytes) })
            }
            () if needed_bytes + passing_bytes > room_bytes => Err(Stop::NoRoom { needed_bytes: None }),
            () => Ok(()),
        }
    }

    pub fn note_arrival(&mut self, file: u64, bytes: usize) {
        self.promises.keep(file, batch::growth(bytes));
    }

    /// Nobody can write to the file any more.
    pub fn note_close(&mut self, file: u64) {
        self.promises.keep(file, u64::MAX);
    }

    /// Like [`Self::admit`], for bytes that the program can see already.
    pub fn admit_shown(&mut self, new_bytes: usize) -> Result<(), Stop> {
        // A refusal ends the run, so it must not rest on writes that may never come.
        let promises = std::mem::take(&mut self.promises);
        let asked_bytes = std::mem::take(&mut self.claims.asked_bytes);
        let admitted = self.admit(new_bytes);
        (self.promises, self.claims.asked_bytes) = (promises, asked_bytes);
        let left_bytes = self.room.new_bytes.saturating_sub(self.growth_bytes);
        let excess_bytes = (new_bytes as u64).saturating_sub(left_bytes) as usize;
        match admitted {
            Err(Stop::NoRoom { .. }) if self.grace_used_bytes + excess_bytes <= GRACE_BYTES => {
                self.grace_used_bytes += excess_bytes;
            }
            admitted => admitted?,
        }
        Ok(())
    }

    /// Lets a call change the volume, and add `new_bytes` to it. After this nothing can fail it, so the program
    /// never learns of an error too late.
    pub fn admit(&mut self, new_bytes: usize) -> Result<(), Stop> {
        self.require_writable()?;
        let paced_bytes = LEAST_PACED_BYTES.max(self.room.new_bytes / PACED_SHARE);
        if self.held_bytes >= self.window_bytes || new_bytes > 0 && self.growth_bytes > paced_bytes {
            self.seal();
            return Err(Stop::Wait(self.window_moved.clone()));
        }
        self.require_room(new_bytes, false)?;
        if new_bytes > 0 {
            self.grace_used_bytes = 0;
        }
        Ok(())
    }

    pub fn require_writable(&self) -> Result<(), Stop> {
        if self.is_read_only { Err(Errno::ROFS.into()) } else { Ok(()) }
    }

    /// Writes a row, or deletes it.
    pub fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        let is_new = self.rows.set(&key, value.clone());
        self.change(|batch| batch.set(key, value, is_new));
    }

    /// Notes that no row has ever been written in `from..=last`.
    pub fn set_empty(&mut self, from: Bytes, last: Bytes) {
        self.rows.set_empty(from, last);
    }

    /// An append comes with the rest of its first page, which need not be sent again.
    pub fn write(&mut self, file: u64, offset: u64, bytes: Bytes, old_size: u64) {
        // The owner can collect a truncation's garbage only between two changes.
        if self.client.open().is_some_and(|batch| batch.is_far_past_truncation(file, offset)) {
            self.seal();
        }
        let end = offset + bytes.len() as u64;
        let old = (end > old_size).then(|| self.bytes.first(file, &(offset..old_size))).flatten();
        let known = old.filter(|old| bytes.starts_with(old)).map_or(0, |old| old.len());
        // A slice would hold more memory than the batch counts.
        let new = if known > bytes.len() / 2 {
            Bytes::copy_from_slice(&bytes[known..])
        } else {
            bytes.slice(known..)
        };
        self.outdate(file, offset..end);
        self.bytes.insert(file, offset, bytes);
        self.change(|batch| batch.write(file, offset + known as u64, new, old_size));
    }

    pub fn truncate(&mut self, file: u64, len: u64) {
        if len == 0 && self.spare_bytes < MAX_SPARE_BYTES && self.returned_bytes < MAX_SPARE_BYTES {
            self.spare_bytes += SPARE_BLOCK_BYTES;
            self.returned_bytes += SPARE_BLOCK_BYTES;
        }
        self.outdate(file, len..u64::MAX);
        self.bytes.remove(file, len..u64::MAX);
        self.change(|batch| batch.truncate(file, len));
    }

    pub fn punch(&mut self, file: u64, range: Range<u64>) {
        self.outdate(file, range.clone());
        self.bytes.remove(file, range.clone());
        self.change(|batch| batch.punch(file, range));
    }

    /// Ends a call. Its writes all went into one change, so a crash leaves all of them or none.
    pub fn end_call(&mut self) {
        if self.client.open().is_some_and(Batch::is_full) {
            self.seal();
        }
    }

    pub fn seal(&mut self) {
        self.has_news |= self.client.open().is_some();
        self.client.seal();
    }

    /// `batches` are anchored, and leave this room.
    pub fn handle_anchored(&mut self, batches: &[Batch], room: Room) {
        for batch in batches {
            self.held_bytes -= batch.held_bytes;
            self.growth_bytes -= batch.growth_bytes;
        }
        self.room = room;
        std::mem::take(&mut self.window_moved).cancel();
    }

    pub fn handle_fetched(&mut self, id: u64, fetched: Fetched) -> Result<(), Diverged> {
        let Wanted { fetch, ticket, is_outdated, done } = self.client.handle_fetched(id)?;
        done.cancel();
        match (fetch, fetched) {
            (Fetch::Rows { from, .. }, Fetched::Rows { rows, is_end }) => {
                self.rows.end_fetch(ticket, from, rows, is_end);
            }
            (Fetch::Bytes { .. }, Fetched::Bytes(_))
            | (Fetch::NextData { .. }, Fetched::NextData(_))
            | (Fetch::Holes { .. }, Fetched::Holes(_))
                if is_outdated => {}
            (Fetch::Holes { file, range }, Fetched::Holes(holes)) => {
                _ = self.holes.insert(file, (range, holes))
            }
            (Fetch::NextData { file, from }, Fetched::NextData(found)) => {
                self.gaps.insert(file, from..found.unwrap_or(u64::MAX));
            }
            (Fetch::Bytes { file, range }, Fetched::Bytes(bytes))
                if bytes.len() as u64 == range.end - range.start =>
            {
                self.bytes.insert(file, range.start, bytes);
            }
            (Fetch::Usage | Fetch::SweptUsage, Fetched::Usage(usage)) => self.usage = Some(usage),
            (Fetch::Claim { bytes }, Fetched::Claim(verdict)) => {
                // An earlier call may have been given up.
                self.claims.verdict =
                    Some(verdict).filter(|_| bytes == self.claims.asked_bytes).or(self.claims.verdict);
            }
            _ => return Err(Diverged),
        }
        Ok(())
    }

    /// Wakes every call that waits, as no answer will come.
    pub fn abandon(&mut self) {
        self.window_moved.cancel();
        self.client.fetches().for_each(|wanted| wanted.done.cancel());
    }

    fn change(&mut self, step: impl FnOnce(&mut Batch)) {
        let batch = self.client.change();
        let before = (batch.held_bytes, batch.growth_bytes);
        step(batch);
        self.held_bytes += batch.held_bytes - before.0;
        self.growth_bytes += batch.growth_bytes - before.1;
    }

    fn outdate(&mut self, changed: u64, by: Range<u64>) {
        self.gaps.remove(&changed);
        self.holes.remove(&changed);
        for wanted in self.client.fetches() {
            wanted.is_outdated |= match &wanted.fetch {
                Fetch::Bytes { file, range } | Fetch::Holes { file, range } => {
                    *file == changed && range.start < by.end && by.start < range.end
                }
                Fetch::NextData { file, from } => *file == changed && *from < by.end,
                Fetch::Rows { .. } | Fetch::Usage | Fetch::SweptUsage | Fetch::Claim { .. } => false,
            };
        }
    }

    fn fetch_rows(&mut self, Miss(from): Miss) -> Stop {
        let fetch = Fetch::Rows { from, limit: FETCH_ROWS };
        let running = self.client.fetches().find(|it| it.fetch == fetch).map(|it| it.done.clone());
        Stop::Wait(running.unwrap_or_else(|| {
            let ticket = self.rows.begin_fetch();
            self.begin(fetch, ticket)
        }))
    }

    fn fetch_bytes(&mut self, wanted: u64, part: Range<u64>) -> CancellationToken {
        let running = self.client.fetches().find(|it| {
            matches!(&it.fetch, Fetch::Bytes { file, range } if *file == wanted && range.contains(&part.start))
                && !it.is_outdated
        });
        let running = running.map(|it| it.done.clone());
        running.unwrap_or_else(|| self.begin(Fetch::Bytes { file: wanted, range: part }, 0))
    }

    fn begin(&mut self, fetch: Fetch, ticket: u64) -> CancellationToken {
        let done = CancellationToken::new();
        self.client.fetch(Wanted { fetch, ticket, is_outdated: false, done: done.clone() });
        self.has_news = true;
        done
    }
}
