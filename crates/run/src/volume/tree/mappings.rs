//! Files whose pages in the kernel may be newer than our bytes, because of a store through a shared mapping.
//!
//! The kernel does not report `mmap`. But such a mapping needs a handle for both reading and writing, which it keeps
//! open, and `mmap` on that handle empties the file's page cache. So a page can be stored into only if it has been
//! *read from us while such a handle is open*. All its stores are written back before the last one is released.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use bytes::Bytes;

use super::{
    Tree,
    format::{Inode, ROOT},
    holes::{Holes, without},
};
use crate::volume::store::Stop;

/// As on a disk, a store needs room only if it falls in a block that had no data.
const BLOCK_BYTES: u64 = 4096;
/// Only one call's writes matter, and each page that is read among them makes one more piece.
const MAX_WRITTEN_PIECES: usize = 64;

#[derive(Default)]
pub struct Mappings {
    /// The files that are open for both reading and writing.
    open: HashMap<u64, Open>,
    /// Those of them that have pages.
    files: BTreeSet<u64>,
    /// A name that one lookup in the root will find, and its inode.
    pub alias: Option<(Bytes, u64)>,
}

struct Open {
    handles: u64,
    /// Where the kernel surely has no page to store into.
    unread: Holes,
    /// What the latest `write` has covered, less the pages that have been read since.
    ///
    /// The kernel drops a write's pages before it and after it. One that is mapped in between has the old bytes,
    /// and if it is stored into, then writing it back whole would undo the write.
    written: Vec<Range<u64>>,
    /// A long call comes as several writes, each from where the last one ended.
    written_end: u64,
}

impl Mappings {
    /// The files that may be mapped.
    pub fn files(&self) -> &BTreeSet<u64> {
        &self.files
    }

    /// Notes a new handle for both reading and writing.
    pub fn open(&mut self, number: u64) {
        let new = || {
            let mut unread = Holes::default();
            unread.add(0..u64::MAX);
            Open { handles: 0, unread, written: Vec::new(), written_end: 0 }
        };
        self.open.entry(number).or_insert_with(new).handles += 1;
    }

    /// Notes the end of such a handle. Says whether the file has thereby left [`Self::files`].
    pub fn release(&mut self, number: u64) -> bool {
        let Some(open) = self.open.get_mut(&number) else { return false };
        open.handles -= 1;
        if open.handles > 0 {
            return false;
        }
        self.open.remove(&number);
        self.files.remove(&number)
    }

    pub(super) fn note_write(&mut self, number: u64, range: Range<u64>) {
        let Some(open) = self.open.get_mut(&number) else { return };
        if range.start != open.written_end {
            open.written.clear();
        }
        open.written_end = range.end;
        let joined = open.written.pop_if(|last| last.end == range.start);
        open.written.push(joined.map_or(range.start, |last| last.start)..range.end);
        open.written.drain(..open.written.len().saturating_sub(MAX_WRITTEN_PIECES));
    }

    /// The inode as the program must see it. A hole that may have been stored into counts as data, or `cp` would skip it.
    pub fn shown(&self, number: u64, mut inode: Inode) -> Inode {
        if let Some(open) = self.open.get(&number) {
            inode.holes.keep_within(&open.unread);
        }
        inode
    }
}

impl Tree<'_> {
    /// Reads for the page cache. Also says whether that has made a hole count as data.
    pub fn read_pages(&mut self, number: u64, offset: u64, len: usize) -> Result<(Vec<Bytes>, bool), Stop> {
        let parts = self.read(number, offset, len)?;
        if !self.mounted.mappings.open.contains_key(&number) {
            return Ok((parts, false));
        }
        let before = self.shown_inode(number)?;
        let (mappings, range) = (&mut self.mounted.mappings, offset..offset.saturating_add(len as u64));
        let open = mappings.open.get_mut(&number).expect("it was just found");
        open.unread.fill(&range);
        open.written = without(&open.written, &range);
        mappings.files.insert(number);
        Ok((parts, mappings.shown(number, before.clone()).holes != before.holes))
    }

    /// Takes pages that have been stored into. Nobody can be told of a failure.
    pub fn write_pages(&mut self, number: u64, offset: u64, bytes: &Bytes) -> Result<(), Stop> {
        let mut inode = self.inode(number)?;
        let range = offset..offset + bytes.len() as u64;
        let is_empty_block = |block: &u64| {
            let block = *block..range.end.min(block + BLOCK_BYTES);
            inode.holes.bytes_within(&block) == block.end - block.start
        };
        let empty_blocks = range.clone().step_by(BLOCK_BYTES as usize).filter(is_empty_block).count();
        let privileges = self.privileges(number, &inode, false)?;
        self.store.admit(empty_blocks * BLOCK_BYTES as usize)?;
        self.drop_privileges(&mut inode, privileges);
        let written = self.mounted.mappings.open.get(&number).map_or(&[][..], |open| &open.written);
        for piece in written.iter().fold(Vec::from([range]), |pieces, newer| without(&pieces, newer)) {
            let within = (piece.start - offset) as usize..(piece.end - offset) as usize;
            self.put_bytes(number, &mut inode, piece.start, bytes.slice(within));
        }
        self.put_inode(number, &mut inode);
        Ok(())
    }

    /// Looks up [`Mappings::alias`].
    pub fn take_alias(&mut self, directory: u64, name: &Bytes) -> Result<Option<(u64, Inode)>, Stop> {
        let alias = self.mounted.mappings.alias.as_ref();
        let Some(&(_, number)) = alias.filter(|(alias, _)| directory == ROOT && alias == name) else {
            return Ok(None);
        };
        let inode = self.inode(number)?;
        self.mounted.mappings.alias = None;
        Ok(Some((number, inode)))
    }

    pub fn shown_inode(&mut self, number: u64) -> Result<Inode, Stop> {
        let inode = self.inode(number)?;
        Ok(self.mounted.mappings.shown(number, inode))
    }
}
