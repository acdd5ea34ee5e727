//! A POSIX tree on a [`Store`]: inodes and their lifetimes here, names, contents and attributes beside it.
//!
//! Permissions, locks, paths and the loops that a rename could make are the kernel's business. With one writer it
//! knows all that it needs for them.

mod attributes;
mod contents;
mod edges;
pub mod format;
mod handles;
mod holes;
mod names;
mod references;

pub use attributes::SetInode;
pub use contents::{Allocate, BLOCK_BYTES, data_blocks};
pub use edges::EdgeId;
pub use handles::Access;
pub use names::{HOME_DOOR, MAX_NAME_BYTES, NewInode};
use rustix::{fs::FileType, io::Errno};

use self::format::{
    FORMAT, HOME, Inode, Part, ROOT, Superblock, Time, VOLUME, decode, encode, key, key_after,
};
use self::{handles::Handles, references::References};
use super::store::{Stop, Store};

/// What lasts from call to call.
pub struct Mounted {
    superblock: Superblock,
    /// An inode with no links lives until it has none of these.
    references: References,
    pub(super) handles: Handles,
    /// A file may have the present time, and the next change is to get a later one.
    pub(super) has_used_time: bool,
}

/// One call's view of the volume.
pub struct Tree<'a> {
    pub(super) store: &'a mut Store,
    pub(super) mounted: &'a mut Mounted,
    /// It gives the same time throughout a call. Most calls need none, and reading it takes two system calls.
    pub(super) clock: &'a dyn Fn() -> Time,
}

impl Mounted {
    /// The state of a volume that is new, until [`Tree::mount`] finds otherwise.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            superblock: Superblock { format: FORMAT, next_inode: ROOT, seed },
            references: References::default(),
            handles: Handles::default(),
            has_used_time: false,
        }
    }
}

impl Tree<'_> {
    /// Reads the superblock, or makes a root with this owner. A volume that is new, or of format 1, gets a home folder.
    pub(super) fn mount(&mut self, uid: u32, gid: u32) -> Result<(), Stop> {
        let root = if !self.read_superblock()? {
            let root = Inode { accessed: self.now(), modified: self.now(), ..Inode::root(uid, gid) };
            self.add_inode(&root);
            root
        } else if self.mounted.superblock.format < FORMAT && !self.store.is_read_only {
            self.inode(ROOT)?
        } else {
            return Ok(());
        };
        self.mounted.superblock.format = FORMAT;
        let home = Inode::root(root.uid, root.gid);
        self.add_inode_as(HOME, &Inode { accessed: self.now(), modified: self.now(), parent: HOME, ..home });
        Ok(())
    }

    /// Says whether there is one.
    pub(super) fn read_superblock(&mut self) -> Result<bool, Stop> {
        let Some(row) = self.store.get(&key(VOLUME, Part::Inode, &[]))? else { return Ok(false) };
        if !matches!(row.first(), Some(1..=FORMAT)) {
            return Err(Errno::UCLEAN.into());
        }
        self.mounted.superblock = decode(&row)?;
        Ok(true)
    }

    pub fn inode(&mut self, number: u64) -> Result<Inode, Stop> {
        // Until a writer has mounted it, a volume of format 1 shows an empty home folder.
        if number == HOME && self.mounted.superblock.format < FORMAT {
            let root = self.inode(ROOT)?;
            return Ok(Inode { parent: HOME, ..Inode::root(root.uid, root.gid) });
        }
        Ok(decode(&self.store.get(&key(number, Part::Inode, &[]))?.ok_or(Errno::STALE)?)?)
    }

    /// Notes that the kernel has been given the inode.
    pub fn reference(&mut self, number: u64) {
        self.mounted.references.add(number);
    }

    pub fn is_referenced(&self, number: u64) -> bool {
        self.mounted.references.has(number)
    }

    /// Notes that the kernel has dropped references. If they were the last, [`Self::reap`] must follow.
    pub fn forget(&mut self, number: u64, count: u64) -> bool {
        let were_last = self.mounted.references.remove(number, count);
        if were_last {
            self.mounted.handles.forget(number);
        }
        were_last
    }

    /// Frees the inode if it has neither links nor references.
    pub fn reap(&mut self, number: u64) -> Result<(), Stop> {
        let orphan = key(VOLUME, Part::Orphan, &number.to_be_bytes());
        if self.is_referenced(number) || self.store.get(&orphan)?.is_none() {
            return Ok(());
        }
        let inode = self.inode(number)?;
        let attributes = self.attribute_keys(number, &inode)?;
        self.store.admit(0)?;
        let target = (inode.kind() == FileType::Symlink).then(|| key(number, Part::Target, &[]));
        for key in [orphan, key(number, Part::Inode, &[])].into_iter().chain(target).chain(attributes) {
            self.store.set(key, None);
        }
        if inode.kind() == FileType::RegularFile && inode.size > 0 {
            self.store.truncate(number, 0);
        }
        self.mounted.handles.unlinked.remove(&number);
        Ok(())
    }

    /// The file that [`Handles::alias`] has given this name, if there is still something to collect from it.
    pub(super) fn take_alias(&mut self, alias: u64) -> Result<Option<(u64, Inode)>, Stop> {
        let handles = &self.mounted.handles;
        let number = handles.aliases.get(&alias).copied().filter(|&number| handles.has_to_collect(number));
        let found = number.map(|number| self.inode(number).map(|inode| (number, inode))).transpose()?;
        self.mounted.handles.aliases.remove(&alias);
        Ok(found)
    }

    /// The first inode after `after` that has no links. A program that was killed leaves those that it had open.
    pub(super) fn next_orphan(&mut self, after: u64) -> Result<Option<u64>, Stop> {
        let from = key(VOLUME, Part::Orphan, &(after + 1).to_be_bytes());
        let found = self.store.first(&from, &key_after(VOLUME, Part::Orphan))?;
        Ok(found.map(|(key, _)| format::rest_number(&key)).transpose()?)
    }

    fn now(&self) -> Time {
        (self.clock)()
    }

    fn blank_inode(&self) -> Inode {
        Inode { accessed: self.now(), modified: self.now(), changed: self.now(), ..Inode::default() }
    }

    fn add_inode(&mut self, inode: &Inode) -> u64 {
        let number = self.mounted.superblock.next_inode;
        self.mounted.superblock.next_inode += 1;
        self.add_inode_as(number, inode);
        number
    }

    fn add_inode_as(&mut self, number: u64, inode: &Inode) {
        self.store.set(key(VOLUME, Part::Inode, &[]), Some(encode(&self.mounted.superblock)));
        self.store.set_empty(key(number, Part::Inode, &[]), key(number, Part::End, &[]));
        self.put_inode(number, &mut inode.clone());
    }

    /// Stores an inode that has changed now.
    fn put_inode(&mut self, number: u64, inode: &mut Inode) {
        inode.changed = self.now();
        self.mounted.has_used_time = true;
        self.store_inode(number, inode);
    }

    /// Stores an inode whose bytes have changed. The kernel keeps its times, and sends them if they have moved.
    fn store_written(&mut self, number: u64, inode: &Inode) {
        if inode.modified != self.now() {
            self.mounted.handles.note_undated(number);
        }
        self.store_inode(number, inode);
    }

    /// Leaves its times as they are.
    fn store_inode(&mut self, number: u64, inode: &Inode) {
        self.store.set(key(number, Part::Inode, &[]), Some(encode(inode)));
        if inode.links == 0 {
            self.store.set(key(VOLUME, Part::Orphan, &number.to_be_bytes()), Some(Default::default()));
            if inode.kind() == FileType::RegularFile && inode.size > 0 {
                self.mounted.handles.unlinked.insert(number, inode.size);
            }
        }
    }
}
