//! Between the kernel's types and the tree's.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use fuser::{FileAttr, FileType, INodeNo, Mode, Owner, SetAttr, TimeOrNow};
use rustix::fs;

use crate::sandbox::ONLY_IDS;
use crate::volume::tree::{
    BLOCK_BYTES, NewInode, SetInode, data_blocks,
    format::{Entry, Inode, Time},
};

pub fn set_inode(new: &SetAttr) -> SetInode {
    let time = |time| match time {
        TimeOrNow::SpecificTime(time) => Some(from_system_time(time)),
        TimeOrNow::Now => None,
    };
    SetInode {
        permissions: new.mode.map(|mode| mode.bits().into()),
        uid: new.uid,
        gid: new.gid,
        size: new.size,
        accessed: new.atime.map(time),
        modified: new.mtime.map(time),
        changed: new.ctime.map(from_system_time),
    }
}

pub fn bytes(name: &OsStr) -> Bytes {
    Bytes::copy_from_slice(name.as_bytes())
}

const KINDS: [(FileType, fs::FileType); 7] = [
    (FileType::RegularFile, fs::FileType::RegularFile),
    (FileType::Directory, fs::FileType::Directory),
    (FileType::Symlink, fs::FileType::Symlink),
    (FileType::NamedPipe, fs::FileType::Fifo),
    (FileType::Socket, fs::FileType::Socket),
    (FileType::CharDevice, fs::FileType::CharacterDevice),
    (FileType::BlockDevice, fs::FileType::BlockDevice),
];

fn kind(mode: u32) -> FileType {
    KINDS.iter().find(|(_, kind)| *kind == fs::FileType::from_raw_mode(mode)).unwrap_or(&KINDS[0]).0
}

pub fn entry_kind(entry: &Entry) -> FileType {
    kind(u32::from(entry.kind) << 12)
}

pub fn new_inode(kind: FileType, mode: Mode, owner: Owner) -> NewInode {
    let kind = KINDS.iter().find(|(known, _)| *known == kind).expect("every kind is listed").1;
    let mode = kind.as_raw_mode() | u32::from(mode.bits());
    NewInode { mode, uid: owner.uid, gid: owner.gid, device: 0, target: None }
}

pub fn attributes(number: u64, inode: &Inode) -> FileAttr {
    let size = if inode.is_directory() { BLOCK_BYTES } else { inode.size };
    FileAttr {
        ino: INodeNo(number),
        size,
        blocks: if inode.is_directory() { 1 } else { data_blocks(inode) } * (BLOCK_BYTES / 512),
        atime: to_system_time(inode.accessed),
        mtime: to_system_time(inode.modified),
        ctime: to_system_time(inode.changed),
        crtime: UNIX_EPOCH,
        kind: kind(inode.mode),
        perm: (inode.mode & 0o7777) as u16,
        nlink: inode.links,
        uid: inode.uid,
        // Linux lets nobody change a file whose group the sandbox does not know.
        gid: ONLY_IDS.filter(|&(user, _)| user == inode.uid).map_or(inode.gid, |(_, group)| group),
        rdev: inode.device,
        blksize: BLOCK_BYTES as u32,
        flags: 0,
    }
}

fn to_system_time(time: Time) -> SystemTime {
    let seconds = Duration::from_secs(time.seconds.unsigned_abs());
    let whole =
        if time.seconds < 0 { UNIX_EPOCH.checked_sub(seconds) } else { UNIX_EPOCH.checked_add(seconds) };
    whole.and_then(|it| it.checked_add(Duration::from_nanos(time.nanoseconds.into()))).unwrap_or(UNIX_EPOCH)
}

fn from_system_time(time: SystemTime) -> Time {
    const BILLION: i128 = 1_000_000_000;
    let nanoseconds = match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as i128,
        Err(before) => -(before.duration().as_nanos() as i128),
    };
    Time {
        seconds: nanoseconds.div_euclid(BILLION) as i64,
        nanoseconds: nanoseconds.rem_euclid(BILLION) as u32,
    }
}
