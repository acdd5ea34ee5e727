//! What the kernel holds of each file, and so where its pages may be newer than our bytes.
//!
//! A page gets dirty only through a handle that can write. A mapping keeps its handle open, and all that is dirty is
//! written back before the last such handle is released.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use super::{edges::Edges, holes::Holes};

/// So few deleted files, of so many bytes together, are within what the count of room may be off by anyway.
const FEW_UNLINKED: usize = 16;
const FEW_UNLINKED_BYTES: u64 = 1 << 20;

/// What a handle was opened for, numbered as in the flags of `open`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// Only this allows stores through a mapping.
    Both,
    Neither,
}

impl Access {
    pub fn of(flags: i32) -> Self {
        [Self::Read, Self::Write, Self::Both, Self::Neither][(flags & 3) as usize]
    }

    pub fn writes(self) -> bool {
        matches!(self, Self::Write | Self::Both)
    }
}

#[derive(Default)]
pub struct Handles {
    writable: BTreeMap<u64, Writable>,
    /// How many handles each file has that can only read.
    readers: HashMap<u64, u64>,
    /// For each file of which a hole has been read: where the kernel surely has no such page to store into.
    unread: HashMap<u64, Holes>,
    /// Files with bytes and no links, which have yet to be freed, and their sizes.
    pub(super) unlinked: HashMap<u64, u64>,
    /// Files that an `fallocate` under way has made larger, and the sizes that they would have without it.
    pub(super) unextended: HashMap<u64, u64>,
    /// Names that one lookup behind the back door will find, and their inodes.
    pub(super) aliases: HashMap<u64, u64>,
    last_alias: u64,
    /// Files whose bytes may have changed, with no word from the kernel of their times since. It never sends those again if
    /// the process that was to send them is killed. Each has the number of the last note of that.
    pub undated: BTreeMap<u64, u64>,
    notes: u64,
    pub edges: Edges,
}

#[derive(Default)]
struct Writable {
    handles: u64,
    mappable_handles: u64,
    /// What a punch that is under way has done so far.
    punched: Option<Range<u64>>,
    /// Those that may have begun a write. A thread's earlier ones have returned, so their pages have arrived.
    writers: Threads,
    /// The length of the latest write, if it is known.
    write_bytes: Option<u64>,
    /// Those that have been told the file's attributes since it last gained a block.
    told: Threads,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Threads {
    #[default]
    None,
    One(u32),
    Any,
}

impl Threads {
    fn add(&mut self, other: Self) {
        *self = if [Self::None, other].contains(self) { other } else { Self::Any };
    }
}

impl Handles {
    pub fn open(&mut self, number: u64, access: Access) {
        if access.writes() {
            let file = self.writable.entry(number).or_default();
            file.handles += 1;
            file.mappable_handles += u64::from(access == Access::Both);
        } else if access == Access::Read {
            *self.readers.entry(number).or_default() += 1;
        }
    }

    /// The kernel dates a file before each write, and sends us nothing for a thread that has been killed. So the times
    /// of a file that could be written are read once it is closed.
    pub fn release(&mut self, number: u64, access: Access) {
        if access.writes()
            && let Some(file) = self.writable.get_mut(&number)
        {
            file.handles -= 1;
            file.mappable_handles -= u64::from(access == Access::Both);
            if file.handles == 0 {
                self.note_undated(number);
                self.writable.remove(&number);
            }
        } else if access == Access::Read
            && let Some(handles) = self.readers.get_mut(&number)
        {
            *handles -= 1;
            if *handles == 0 {
                self.readers.remove(&number);
            }
        }
    }

    pub fn note_undated(&mut self, number: u64) {
        self.notes += 1;
        self.undated.insert(number, self.notes);
    }

    /// The kernel has no more of the file.
    pub(super) fn forget(&mut self, number: u64) {
        self.unread.remove(&number);
        self.undated.remove(&number);
        self.edges.cut(number, 0);
    }

    pub fn writable(&self) -> BTreeSet<u64> {
        self.writable.keys().copied().collect()
    }

    /// Whether the kernel may know something of any file that we do not.
    pub fn has_any_to_collect(&self) -> bool {
        !self.writable.is_empty() || !self.edges.is_empty() || !self.undated.is_empty()
    }

    pub(super) fn has_to_collect(&self, number: u64) -> bool {
        self.is_writable(number) || !self.edges.of(number).is_empty() || self.undated.contains_key(&number)
    }

    pub fn is_writable(&self, number: u64) -> bool {
        self.writable.contains_key(&number)
    }

    pub fn has_mappable(&self) -> bool {
        self.writable.values().any(|file| file.mappable_handles > 0)
    }

    pub fn mappable(&self) -> Vec<u64> {
        self.writable.keys().copied().filter(|&number| self.is_mappable(number)).collect()
    }

    pub fn is_mappable(&self, number: u64) -> bool {
        self.writable.get(&number).is_some_and(|file| file.mappable_handles > 0)
    }

    pub fn note_writer(&mut self, number: u64, thread: u32, bytes: Option<u64>) {
        let Some(file) = self.writable.get_mut(&number) else { return };
        file.writers.add(Threads::One(thread));
        file.write_bytes = bytes;
    }

    /// The length of the only write that can be under way, if there is such a one.
    pub fn sole_write_bytes(&self, number: u64) -> Option<u64> {
        self.writable.get(&number).filter(|file| file.writers != Threads::Any)?.write_bytes
    }

    /// The kernel is told the file's attributes, for this thread or an unknown one.
    pub fn note_shown(&mut self, number: u64, thread: Option<u32>) {
        self.writable
            .entry(number)
            .and_modify(|file| file.told.add(thread.map_or(Threads::Any, Threads::One)));
    }

    /// Whether any thread but the file's only writer has been told its attributes since this was last called.
    pub fn take_onlookers(&mut self, number: u64) -> bool {
        let Some(file) = self.writable.get_mut(&number) else { return true };
        match std::mem::take(&mut file.told) {
            Threads::None => false,
            told => told == Threads::Any || told != file.writers,
        }
    }

    /// Whether a hole may have been stored into.
    pub fn may_hide_stores(&self, number: u64) -> bool {
        self.is_mappable(number) && self.unread.contains_key(&number)
    }

    /// Notes that the kernel has been given pages with a hole in them.
    pub(super) fn note_read(&mut self, number: u64, pages: &Range<u64>) {
        let everywhere = || {
            let mut unread = Holes::default();
            unread.add(0..u64::MAX);
            unread
        };
        self.unread.entry(number).or_insert_with(everywhere).fill(pages);
    }

    /// Takes out of `holes` whatever may have been stored into, or `cp` would skip it.
    pub(super) fn keep_certain(&self, number: u64, holes: &mut Holes, size: u64) {
        if self.is_mappable(number) {
            holes.keep_whole_pages(rustix::param::page_size() as u64, size);
            if let Some(unread) = self.unread.get(&number) {
                holes.keep_within(unread);
            }
        }
    }

    pub(super) fn note_punch(&mut self, number: u64, range: Range<u64>) {
        if let Some(unread) = self.unread.get_mut(&number) {
            unread.add(range.clone());
        }
        if let Some(file) = self.writable.get_mut(&number) {
            file.punched.get_or_insert(range.clone()).end = range.end;
        }
    }

    pub fn punched(&self, number: u64) -> Option<Range<u64>> {
        self.writable.get(&number)?.punched.clone()
    }

    pub fn end_punch(&mut self, number: u64) {
        self.writable.entry(number).and_modify(|file| file.punched = None);
    }

    /// Whether a file has been deleted and closed, and the kernel is about to let go of it.
    pub fn is_freeing(&self) -> bool {
        self.unlinked.keys().any(|number| !self.is_writable(*number) && !self.readers.contains_key(number))
    }

    pub fn may_free_much(&self) -> bool {
        let bytes = || self.unlinked.values().copied().fold(0, u64::saturating_add);
        self.unlinked.len() > FEW_UNLINKED || bytes() > FEW_UNLINKED_BYTES
    }

    /// Something other than a handle holds those files, so they are not worth waiting for again.
    pub fn stop_awaiting_frees(&mut self) {
        self.unlinked
            .retain(|number, _| self.writable.contains_key(number) || self.readers.contains_key(number));
    }

    /// A new one each time, since the kernel remembers that the last one has gone.
    pub fn alias(&mut self, number: u64) -> u64 {
        self.last_alias += 1;
        self.aliases.insert(self.last_alias, number);
        self.last_alias
    }

    pub fn drop_alias(&mut self, alias: u64) {
        self.aliases.remove(&alias);
    }
}
