//! Directories.
//!
//! An entry's key is a position: a hash of its name, with a few bits to tell apart names that hash alike. It never
//! moves, so it is also the offset at which a listing goes on, whatever has been added or removed meanwhile.

use bytes::Bytes;
use rustix::{
    fs::{FileType, Mode, RenameFlags},
    io::Errno,
};

use super::{
    Tree,
    format::{self, Entry, HOME, Inode, Part, ROOT, VOLUME, decode, encode, key, key_after},
};
use crate::volume::store::Stop;

pub const MAX_NAME_BYTES: usize = 255;
/// Looking this up in the root gives the home folder, so that it can be mounted. It is too long to be a file's name.
pub const HOME_DOOR: &[u8] = &[b'~'; 300];
/// Positions for the names that hash alike.
const BUCKET_POSITIONS: u64 = 64;
/// What an inode and its entry add under the quota, about.
const INODE_BYTES: usize = 256;

pub struct NewInode {
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    /// Of a symbolic link.
    pub target: Option<Bytes>,
}

/// Where a name is, or would go.
struct Place {
    directory: u64,
    key: Bytes,
    name: Bytes,
    /// The inode that it names now.
    found: Option<(u64, Inode)>,
}

impl Tree<'_> {
    pub fn lookup(&mut self, directory: u64, name: &Bytes) -> Result<Option<(u64, Inode)>, Stop> {
        if directory == ROOT && name == HOME_DOOR {
            return Ok(Some((HOME, self.inode(HOME)?)));
        }
        Ok(self.place(directory, name)?.found)
    }

    /// The first entry after the position `after`, with its own. `.` is at 1 and `..` at 2.
    pub fn next_entry(&mut self, directory: u64, after: u64) -> Result<Option<(u64, Entry)>, Stop> {
        if after < 2 {
            let inode = self.inode(directory)?;
            let (number, name) = if after == 0 { (directory, ".") } else { (inode.parent, "..") };
            return Ok(Some((after + 1, entry(number, &inode, name.into()))));
        }
        let from = key(directory, Part::Entry, &after.saturating_add(1).to_be_bytes());
        let Some((key, row)) = self.store.first(&from, &key_after(directory, Part::Entry))? else {
            return Ok(None);
        };
        Ok(Some((format::rest_number(&key)?, decode(&row)?)))
    }

    /// Makes an inode of any type. One with no name is freed with its last reference, unless it is linked first.
    pub fn make(
        &mut self,
        directory: u64,
        name: Option<&Bytes>,
        new: &NewInode,
    ) -> Result<(u64, Inode), Stop> {
        let mut parent = self.inode(directory)?;
        let place = name.map(|name| self.vacancy(directory, name)).transpose()?;
        let size = new.target.as_ref().map_or(0, Bytes::len);
        self.store.admit_little(INODE_BYTES + name.map_or(0, Bytes::len) + size)?;
        let NewInode { mode, uid, gid, device, .. } = *new;
        let links = u32::from(place.is_some());
        let mut inode = Inode { mode, uid, gid, device, links, size: size as u64, ..self.blank_inode() };
        let inherited = parent.mode & Mode::SGID.bits();
        if inherited != 0 {
            inode.gid = parent.gid;
        }
        if inode.is_directory() {
            inode = Inode { mode: mode | inherited, links: 2, parent: directory, ..inode };
            parent.links += 1;
        }
        let number = self.add_inode(&inode);
        if let Some(target) = &new.target {
            self.store.set(key(number, Part::Target, &[]), Some(target.clone()));
        }
        if let Some(place) = place {
            self.point(&place, Some((number, &inode)));
            self.put_directory(directory, parent);
        }
        Ok((number, inode))
    }

    pub fn link(&mut self, number: u64, directory: u64, name: &Bytes) -> Result<(u64, Inode), Stop> {
        let (parent, mut inode) = (self.inode(directory)?, self.inode(number)?);
        let place = self.vacancy(directory, name)?;
        inode.links = inode.links.checked_add(1).ok_or(Errno::MLINK)?;
        self.store.admit(name.len())?;
        if inode.links == 1 {
            self.store.set(key(VOLUME, Part::Orphan, &number.to_be_bytes()), None);
        }
        self.put_inode(number, &mut inode);
        self.point(&place, Some((number, &inode)));
        self.put_directory(directory, parent);
        Ok((number, inode))
    }

    pub fn remove(&mut self, directory: u64, name: &Bytes, is_directory: bool) -> Result<(), Stop> {
        let (mut parent, mut place) = (self.inode(directory)?, self.place(directory, name)?);
        let (number, inode) = place.found.take().ok_or(Errno::NOENT)?;
        self.check_removable(number, &inode, is_directory)?;
        self.store.admit(0)?;
        self.point(&place, None);
        self.unlink(number, inode);
        parent.links -= u32::from(is_directory);
        self.put_directory(directory, parent);
        Ok(())
    }

    pub fn rename(&mut self, from: (u64, &Bytes), to: (u64, &Bytes), flags: RenameFlags) -> Result<(), Stop> {
        let exchanges = flags == RenameFlags::EXCHANGE;
        if !(flags.is_empty() || exchanges || flags == RenameFlags::NOREPLACE) {
            return Err(Errno::INVAL.into());
        }
        let (mut source, mut target) = (self.place(from.0, from.1)?, self.place(to.0, to.1)?);
        let (mut old_parent, mut new_parent) = (self.inode(from.0)?, self.inode(to.0)?);
        let (moved, other) = (source.found.take().ok_or(Errno::NOENT)?, target.found.take());
        match &other {
            None if exchanges => return Err(Errno::NOENT.into()),
            Some(_) if flags == RenameFlags::NOREPLACE => return Err(Errno::EXIST.into()),
            Some((number, _)) if *number == moved.0 => return Ok(()),
            Some((number, inode)) if !exchanges => {
                self.check_removable(*number, inode, moved.1.is_directory())?
            }
            _ => {}
        }
        // It adds next to nothing, and programs rename in order to make room.
        self.store.admit(0)?;
        let arriving = u32::from(moved.1.is_directory());
        let leaving = u32::from(other.as_ref().is_some_and(|(_, inode)| inode.is_directory()));
        self.settle(&target, moved);
        match other {
            Some(other) if exchanges => self.settle(&source, other),
            other => {
                self.point(&source, None);
                other.into_iter().for_each(|(number, inode)| self.unlink(number, inode));
            }
        }
        old_parent.links = old_parent.links + if exchanges { leaving } else { 0 } - arriving;
        if from.0 == to.0 {
            new_parent = old_parent;
        } else {
            self.put_directory(from.0, old_parent);
        }
        new_parent.links = new_parent.links + arriving - leaving;
        self.put_directory(to.0, new_parent);
        Ok(())
    }

    pub fn target(&mut self, number: u64) -> Result<Bytes, Stop> {
        Ok(self.store.get(&key(number, Part::Target, &[]))?.ok_or(Errno::INVAL)?)
    }

    fn place(&mut self, directory: u64, name: &Bytes) -> Result<Place, Stop> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::NAMETOOLONG.into());
        }
        let hash = blake3::keyed_hash(&self.mounted.superblock.seed, name);
        let hash = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        // Past `..`, and within what `telldir` can return.
        let bucket = ((hash >> 8) + 1) * BUCKET_POSITIONS;
        let at = |position: u64| key(directory, Part::Entry, &position.to_be_bytes());
        let (mut next, mut free, until) = (bucket, bucket, at(bucket + BUCKET_POSITIONS));
        while let Some((key, row)) = self.store.first(&at(next), &until)? {
            let (position, entry) = (format::rest_number(&key)?, decode::<Entry>(&row)?);
            if entry.name == name {
                let found = Some((entry.inode, self.inode(entry.inode)?));
                return Ok(Place { directory, key, name: entry.name, found });
            }
            (next, free) = (position + 1, free + u64::from(position == free));
        }
        if free == bucket + BUCKET_POSITIONS {
            return Err(Errno::NOSPC.into());
        }
        Ok(Place { directory, key: at(free), name: name.clone(), found: None })
    }

    fn vacancy(&mut self, directory: u64, name: &Bytes) -> Result<Place, Stop> {
        let place = self.place(directory, name)?;
        if place.found.is_some() { Err(Errno::EXIST.into()) } else { Ok(place) }
    }

    fn check_removable(&mut self, number: u64, inode: &Inode, as_directory: bool) -> Result<(), Stop> {
        match (inode.kind(), as_directory) {
            (FileType::Directory, false) => Err(Errno::ISDIR.into()),
            (FileType::Directory, true) if self.next_entry(number, 2)?.is_some() => {
                Err(Errno::NOTEMPTY.into())
            }
            (FileType::Directory, true) | (_, false) => Ok(()),
            (_, true) => Err(Errno::NOTDIR.into()),
        }
    }

    fn point(&mut self, place: &Place, at: Option<(u64, &Inode)>) {
        let row = at.map(|(number, inode)| encode(&entry(number, inode, place.name.clone())));
        self.store.set(place.key.clone(), row);
    }

    /// Gives an inode that a rename moves its new name.
    fn settle(&mut self, place: &Place, (number, mut inode): (u64, Inode)) {
        if inode.is_directory() {
            inode.parent = place.directory;
        }
        self.put_inode(number, &mut inode);
        self.point(place, Some((number, &inode)));
    }

    fn unlink(&mut self, number: u64, mut inode: Inode) {
        inode.links = if inode.is_directory() { 0 } else { inode.links - 1 };
        self.put_inode(number, &mut inode);
    }

    fn put_directory(&mut self, number: u64, inode: Inode) {
        self.put_inode(number, &mut Inode { modified: self.now(), ..inode });
    }
}

fn entry(number: u64, inode: &Inode, name: Bytes) -> Entry {
    Entry { inode: number, kind: (inode.mode >> 12) as u8, name }
}
