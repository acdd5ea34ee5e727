//! Serves the files with which [`crate::sandbox::probe`] tries the kernel.

use std::{
    ffi::OsStr,
    io,
    os::fd::OwnedFd,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use fuser::{
    Config, Errno, FileAttr, FileHandle, Filesystem, FopenFlags, INodeNo, KernelConfig, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEntry, ReplyOpen, ReplyWrite, ReplyXattr, Request, Session, SessionACL,
    SetAttr, WriteFlags,
};
use parking_lot::Mutex;
use rustix::{fs::FileType, process};

use super::{FOREVER, GENERATION, back_door, convert};
use crate::{
    sandbox::probe::{ARRIVED, FILE_BYTES, PUNCHED, SPARSE_NAME},
    volume::tree::format::Inode,
};

const FILE: INodeNo = INodeNo(2);
/// It has no blocks, and its attributes last.
const SPARSE: INodeNo = INodeNo(3);

static IS_SPARSE_WRITTEN: AtomicBool = AtomicBool::new(false);
static EXPIRES_BLOCKS: AtomicBool = AtomicBool::new(false);

/// Whether the kernel has been seen to ask anew for a file's blocks, after a write-back that may have added some.
pub fn kernel_expires_blocks() -> bool {
    EXPIRES_BLOCKS.load(SeqCst)
}

/// On a thread of its own, until it is unmounted.
pub fn serve_probe(device: OwnedFd) -> io::Result<()> {
    let session = Session::from_fd(Probe::default(), device, SessionACL::All, Config::default())?;
    thread::Builder::new().name("probe".into()).spawn(|| session.run()).map(drop)
}

#[derive(Default)]
struct Probe(Mutex<[u8; FILE_BYTES]>);

fn attributes(number: INodeNo) -> FileAttr {
    let kind = if number == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile };
    let (mode, uid, gid) =
        (kind.as_raw_mode() | 0o700, process::geteuid().as_raw(), process::getegid().as_raw());
    let attributes = convert::attributes(
        number.0,
        &Inode { mode, uid, gid, links: 1, size: FILE_BYTES as u64, ..Inode::default() },
    );
    FileAttr { blocks: if number == SPARSE { 0 } else { attributes.blocks }, ..attributes }
}

fn lasts(number: INodeNo) -> Duration {
    if number == SPARSE { FOREVER } else { Duration::ZERO }
}

impl Filesystem for Probe {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        super::agree_on_features(config)
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let inode = if name == SPARSE_NAME { SPARSE } else { FILE };
        reply.entry(&lasts(inode), &attributes(inode), GENERATION);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if handle.is_some() && self.0.lock()[PUNCHED] == 1 {
            return reply.error(Errno::ENOSPC);
        }
        EXPIRES_BLOCKS.fetch_or(inode == SPARSE && IS_SPARSE_WRITTEN.load(SeqCst), SeqCst);
        reply.attr(&lasts(inode), &attributes(inode));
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
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if inode == SPARSE {
            IS_SPARSE_WRITTEN.store(true, SeqCst);
        } else {
            self.0.lock().iter_mut().skip(offset as usize).zip(data).for_each(|(old, new)| *old = *new);
        }
        reply.written(data.len() as u32);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, name: &OsStr, _: u32, reply: ReplyXattr) {
        if name == ARRIVED { reply.data(&*self.0.lock()) } else { reply.error(Errno::ENODATA) }
    }
}
