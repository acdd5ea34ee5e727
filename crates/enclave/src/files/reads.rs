//! The seconds in which names have been read. A reader may take such a second for the date of what it saw, so no later
//! version may pass for unmodified since then.
//!
//! A generation keeps this in bounded memory. Whatever it has forgotten, or was not there to see, counts as read.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use super::{Files, dates::Clock};
use crate::LedgerTime;

/// For a tenant, and for all of a host's together. They take about 24 bytes each.
const MAX_NOTES: usize = 8192;
const MAX_NOTES_OF_HOST: usize = 1 << 20;
/// For a request's way here or its answer's way back, and the error in the time.
const MARGIN: Duration = Duration::from_millis(100);

/// What a read can show.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scope {
    /// [`u16::MAX`] for one name.
    prefix_len: u16,
    hash: [u8; 4],
}

impl Scope {
    pub fn name(name: &[u8]) -> Self {
        Self { prefix_len: u16::MAX, ..Self::prefix(name) }
    }

    /// Every name that starts with it.
    pub fn prefix(prefix: &[u8]) -> Self {
        let hash = *blake3::hash(prefix).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { prefix_len: prefix.len() as u16, hash }
    }

    /// Those that cover `name` and may be in a set. `first_from` finds the set's first that is no less than a scope.
    fn covering(name: &[u8], first_from: impl Fn(Self) -> Option<Self>) -> impl Iterator<Item = Self> {
        let len_from = move |prefix_len| {
            let scope = first_from(Self { prefix_len, hash: [0; 4] })?;
            (usize::from(scope.prefix_len) <= name.len()).then_some(scope.prefix_len)
        };
        let lens = std::iter::successors(len_from(0), move |len| len_from(len + 1));
        lens.map(|len| Self::prefix(&name[..len.into()])).chain([Self::name(name)])
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Seconds since the Unix epoch, with what was read in them.
    notes: BTreeSet<(u32, Scope)>,
    /// Notes of this second and those before it may be missing.
    forgotten: u32,
    /// This generation made the tenant's first file, so no other has shown any.
    pub(super) is_first: bool,
    /// The [`Glance`]s under way in whose scopes nothing has been written, each with its number.
    undisturbed: BTreeSet<(Scope, u64)>,
    readers: Readers,
}

/// Counts a host's notes. Each of its generations has a clone, and an equal part.
#[derive(Clone, Default)]
pub(crate) struct Readers(Arc<AtomicUsize>);

impl Drop for Reads {
    fn drop(&mut self) {
        self.readers.0.fetch_sub(self.notes.len(), Relaxed);
    }
}

impl Reads {
    pub fn new(readers: &Readers) -> Self {
        let (notes, undisturbed) = Default::default();
        Self { notes, forgotten: 0, is_first: false, undisturbed, readers: readers.clone() }
    }

    fn is_overfull(&self) -> bool {
        let part = MAX_NOTES_OF_HOST / Arc::strong_count(&self.readers.0);
        // Idle tenants keep what was their part when the host had fewer.
        let is_host_full = self.readers.0.load(Relaxed) > MAX_NOTES_OF_HOST;
        self.notes.len() > MAX_NOTES.min(if is_host_full { part / 8 } else { part })
    }

    fn note(&mut self, scope: Scope, time: Duration) {
        self.note_at(scope, [time.saturating_sub(MARGIN), time + MARGIN]);
    }

    fn note_at<const N: usize>(&mut self, scope: Scope, times: [Duration; N]) {
        for time in times {
            let is_new = self.notes.insert((time.as_secs() as u32, scope));
            self.readers.0.fetch_add(is_new.into(), Relaxed);
        }
        while self.is_overfull() {
            self.readers.0.fetch_sub(1, Relaxed);
            self.forgotten = self.forgotten.max(self.notes.pop_first().map_or(0, |(second, _)| second));
        }
    }

    /// Whether `name` may have been read in the second of `date`. The generation `began` by the same clock.
    pub(super) fn may_have(&self, name: &[u8], date: Duration, began: Duration) -> bool {
        let second = date.as_secs() as u32;
        if second <= self.forgotten || !self.is_first && date.as_secs() <= (began + MARGIN).as_secs() {
            return true;
        }
        let first_from =
            |scope| self.notes.range((second, scope)..).next().filter(|it| it.0 == second).map(|it| it.1);
        Scope::covering(name, first_from).any(|scope| self.notes.contains(&(second, scope)))
    }

    pub(super) fn note_write(&mut self, name: &[u8]) {
        if self.undisturbed.is_empty() {
            return;
        }
        let first_from = |scope| self.undisturbed.range((scope, 0)..).next().map(|it| it.0);
        for scope in Vec::from_iter(Scope::covering(name, first_from)) {
            self.undisturbed.extract_if((scope, 0)..=(scope, u64::MAX), |_| true).for_each(drop);
        }
    }
}

/// One try at a read, from before it looks until its answer is ready.
pub struct Glance {
    clock: Clock,
    key: (Scope, u64),
    began: Duration,
}

impl Glance {
    /// Whether it may have missed a write in an earlier second than that of its answer. That write would pass for
    /// unmodified since the answer.
    pub fn is_overtaken(&self) -> bool {
        let now = self.clock.guess();
        // With the whole margin, a quick read of a busy name would be overtaken at every try as a second ends.
        let answered = now + MARGIN.min(now.saturating_sub(self.began));
        answered.as_secs() > self.began.as_secs()
            && self.clock.with_reads(|reads, _| reads.undisturbed.contains(&self.key)) == Some(false)
    }
}

impl Drop for Glance {
    fn drop(&mut self) {
        self.clock.with_reads(|reads, _| reads.undisturbed.remove(&self.key));
    }
}

impl Files {
    /// Call it before a read looks.
    pub fn glance(&self, scope: Scope) -> Glance {
        // A glance can outlast its generation, so no generation counts them.
        static NUMBERS: AtomicU64 = AtomicU64::new(0);
        let (clock, key) = (self.clock(LedgerTime::ZERO), (scope, NUMBERS.fetch_add(1, Relaxed)));
        let began = clock.guess();
        clock.with_reads(|reads, _| reads.undisturbed.insert(key));
        Glance { clock, key, began }
    }

    /// Runs `read`, whose answer shows files to somebody who may later ask whether they are
    /// [unmodified since](super::Metadata::is_unmodified_since) the time of that read. The answer is `dated`, by
    /// a time that can be well before the present.
    pub async fn showing<T>(&self, scope: Scope, dated: LedgerTime, read: impl Future<Output = T>) -> T {
        let clock = self.clock(LedgerTime::ZERO);
        let note = || clock.with_reads(|reads, _| reads.note(scope, clock.guess()));
        clock.with_reads(|reads, _| reads.note_at(scope, [dated.since_epoch()]));
        // A write that comes too soon to find this note is one that the read will see.
        note();
        let answer = read.await;
        note();
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has(reads: &Reads, name: &str, second: u64) -> bool {
        reads.may_have(name.as_bytes(), Duration::from_secs(second), Duration::from_secs(5))
    }

    #[test]
    fn a_read_counts_for_its_own_names_and_second() {
        let mut reads = Reads::default();
        for scope in [Scope::name(b"b/key"), Scope::prefix(b"b/in/"), Scope::prefix(b"c/")] {
            reads.note(scope, Duration::from_millis(10_500));
        }
        assert!(["b/key", "b/in/", "b/in/x", "c/key"].iter().all(|name| has(&reads, name, 10)));
        assert!(!["b/keys", "b/ke", "b/in", "d/"].iter().any(|name| has(&reads, name, 10)));
        assert_eq!([5, 6, 9, 11].map(|second| has(&reads, "b/key", second)), [true, false, false, false]);
    }

    #[test]
    fn a_write_disturbs_only_the_reads_that_could_show_it() {
        let others = [Scope::name(b"b/ke"), Scope::prefix(b"c/"), Scope::prefix(b"b/keys")];
        let own = [Scope::name(b"b/key"), Scope::prefix(b"b/"), Scope::prefix(b"b/key")];
        let twice = |scope| [(scope, 1), (scope, 2)];
        let mut reads = Reads::default();
        reads.undisturbed.extend(others.into_iter().chain(own).flat_map(twice));
        reads.note_write(b"b/key");
        assert!(reads.undisturbed == others.into_iter().flat_map(twice).collect());
    }

    #[test]
    fn a_hosts_notes_are_bounded_however_many_tenants_come() {
        let readers = Readers::default();
        let fill = |_| {
            let mut reads = Reads::new(&readers);
            let scope = Scope::name(b"key");
            (0..MAX_NOTES as u64).for_each(|it| reads.note(scope, Duration::from_millis(1000 * it + 500)));
            reads
        };
        let all = Vec::from_iter((0..400).map(fill));
        assert!(all.iter().map(|it| it.notes.len()).sum::<usize>() < MAX_NOTES_OF_HOST * 5 / 4);
        drop(all);
        assert_eq!(readers.0.load(Relaxed), 0);
    }

    #[test]
    fn what_is_forgotten_counts_as_read() {
        let mut reads = Reads::default();
        (0..=MAX_NOTES)
            .for_each(|it| reads.note(Scope::name(&it.to_le_bytes()), Duration::from_millis(10_500)));
        assert_eq!(
            (reads.notes.len(), has(&reads, "other", 10), has(&reads, "other", 11)),
            (MAX_NOTES, true, false)
        );
    }
}
