//! Serves the one file with which [`crate::sandbox::probe`] tries the kernel.

use std::{ffi::OsStr, io, os::fd::OwnedFd, thread, time::Duration};

use fuser::{
    Config, Errno, FileAttr, FileHandle, Filesystem, FopenFlags, INodeNo, KernelConfig, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEntry, ReplyOpen, ReplyWrite, ReplyXattr, Request, Session, SessionACL,
    SetAttr, WriteFlags,
};
use parking_lot::Mutex;
use rustix::{fs::FileType, process};

use super::{GENERATION, back_door, convert};
use crate::{
    sandbox::probe::{ARRIVED, FILE_BYTES, PUNCHED},
    volume::tree::format::Inode,
};

const FILE: INodeNo = INodeNo(2);

/// On a thread of its own, until it is unmounted.
pub fn serve_probe(device: OwnedFd) -> io::Result<()> {
    let session = Session::from_fd(Probe::default(), device, SessionACL::All, Config::default())?;
    thread::Builder::new().name("probe".into()).spawn(|| session.run()).map(drop)
}

#[derive(Default)]
struct Probe(Mutex<[u8; FILE_BYTES]>);

fn attributes(number: INodeNo) -> FileAttr {
    let kind = if number == FILE { FileType::RegularFile } else { FileType::Directory };
    let (mode, uid, gid) =
        (kind.as_raw_mode() | 0o700, process::geteuid().as_raw(), process::getegid().as_raw());
    convert::attributes(
        number.0,
        &Inode { mode, uid, gid, links: 1, size: FILE_BYTES as u64, ..Inode::default() },
    )
}

impl Filesystem for Probe {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        super::agree_on_features(config)
    }

    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &attributes(FILE), GENERATION);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if handle.is_some() && self.0.lock()[PUNCHED] == 1 {
            return reply.error(Errno::ENOSPC);
        }
        reply.attr(&Duration::ZERO, &attributes(inode));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        _: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        reply.attr(&Duration::ZERO, &attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if back_door::asks_to_drop_pages(flags) {
            self.0.lock()[PUNCHED] = 1;
            return reply.opened(FileHandle(0), FopenFlags::empty());
        }
        reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply.data(&*self.0.lock());
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.0.lock().iter_mut().skip(offset as usize).zip(data).for_each(|(old, new)| *old = *new);
        reply.written(data.len() as u32);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, name: &OsStr, _: u32, reply: ReplyXattr) {
        if name == ARRIVED { reply.data(&*self.0.lock()) } else { reply.error(Errno::ENODATA) }
    }
}
