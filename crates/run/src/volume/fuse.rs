//! The kernel's calls, passed to the [`Tree`].
//!
//! There is one writer, and it goes through this kernel. So the kernel may keep names, attributes and pages for as
//! long as it likes, and do locks by itself. It may not keep *writes*: a barrier would miss them.
//!
//! Opening, closing and syncing need nothing from us. Answered `ENOSYS` once, the kernel stops asking, and an `fsync`
//! only writes back the pages of shared mappings.
//! The same goes for `create`: `mknod` does its job, and needs no `release`.

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::Path,
    task::{Context, Waker},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use fuser::{
    Config, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, Request, SecurityContext, Session, SessionACL, SetAttr, TimeOrNow,
    Whence, WriteFlags, XattrFlags,
};
use keelbox_volume::protocol::MAX_RUN_BYTES;
use parking_lot::Mutex;
use rustix::{fs, io::Errno};

use super::{
    Volume,
    spin::Spinner,
    store::Stop,
    tree::{
        Allocate, MAX_NAME_BYTES, NewInode, SetInode, Tree,
        format::{Entry, Inode, Time},
    },
};

const FOREVER: Duration = Duration::from_secs(365 * 24 * 60 * 60);
const BLOCK_BYTES: u32 = 4096;
/// Reads ahead and writes of mapped pages that the kernel may have under way.
const BACKGROUND_CALLS: u16 = 64;
/// Numbers are never used again.
const GENERATION: Generation = Generation(0);

/// One thread takes all calls. None makes it wait, and the kernel would rather wake a second than use one that spins.
pub fn serve(volume: Volume, device: OwnedFd) -> io::Result<()> {
    let session = Session::from_fd(
        Mount(volume, Mutex::new(Spinner::new(device.try_clone()?))),
        device,
        SessionACL::All,
        Config::default(),
    )?;
    thread::Builder::new().name("fuse".into()).spawn(|| session.run()).map(drop)
}

/// Lets the kernel read ahead by a whole fetch, and not 128 KiB, on the mount with this device number. Only root may,
/// and only once the mount is served.
pub fn widen_read_ahead(device: u64) -> io::Result<()> {
    let setting = format!("/sys/class/bdi/{}:{}/read_ahead_kb", fs::major(device), fs::minor(device));
    std::fs::write(setting, (MAX_RUN_BYTES >> 10).to_string())
}

struct Mount(Volume, Mutex<Spinner>);

impl Mount {
    /// Runs `work` on this thread, and moves it to the runtime if it has to wait. The kernel bounds how many do:
    /// each is a thread of the program, or one of its background calls.
    fn start<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Volume) -> F) {
        let mut work = Box::pin(work(self.0.clone()));
        if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.0.shared.runtime.spawn(work);
        } else {
            self.1.lock().wait();
        }
    }

    fn call<R: Reply, T>(
        &self,
        reply: R,
        body: impl FnMut(&mut Tree) -> Result<T, Stop> + Send + 'static,
        answer: impl FnOnce(R, T) + Send + 'static,
    ) where
        T: Send,
    {
        self.start(|volume| async move {
            match volume.call(body).await {
                Ok(value) => answer(reply, value),
                Err(errno) => reply.fail(errno),
            }
        });
    }

    fn change(&self, reply: ReplyEmpty, body: impl FnMut(&mut Tree) -> Result<(), Stop> + Send + 'static) {
        self.call(reply, body, |reply, ()| reply.ok());
    }

    /// A call that gives the kernel a reference to an inode.
    fn hand_out<R: ReplyInode>(
        &self,
        reply: R,
        mut body: impl FnMut(&mut Tree) -> Result<(u64, Inode), Stop> + Send + 'static,
    ) {
        let counted = move |tree: &mut Tree| body(tree).inspect(|(number, _)| tree.reference(*number));
        self.call(reply, counted, |reply, (number, inode)| reply.inode(&attributes(number, &inode)));
    }

    fn make(&self, reply: impl ReplyInode, parent: INodeNo, name: Option<&OsStr>, new: NewInode) {
        let name = name.map(bytes);
        self.hand_out(reply, move |tree| tree.make(parent.0, name.as_ref(), &new));
    }

    /// Lists entries until `add` says that the reply is full, or the next one would have to be fetched.
    fn list<R: Reply>(
        &self,
        mut reply: R,
        (directory, offset): (INodeNo, u64),
        add: fn(&mut Tree, &mut R, u64, Entry) -> Result<bool, Stop>,
        finish: fn(R),
    ) {
        self.start(|volume| async move {
            let listed = volume.call(|tree| {
                let mut after = offset;
                let mut fill = || -> Result<(), Stop> {
                    while let Some((position, entry)) = tree.next_entry(directory.0, after)?
                        && !add(tree, &mut reply, position, entry)?
                    {
                        after = position;
                    }
                    Ok(())
                };
                fill().or_else(|stop| if after == offset { Err(stop) } else { Ok(()) })
            });
            match listed.await {
                Ok(()) => finish(reply),
                Err(errno) => reply.fail(errno),
            }
        });
    }
}

impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let wanted = InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_READDIRPLUS_AUTO
            | InitFlags::FUSE_CACHE_SYMLINKS
            // Or the kernel asks for the file's capabilities before every write.
            | InitFlags::FUSE_HANDLE_KILLPRIV_V2;
        let is_set = config.add_capabilities(wanted & config.capabilities()).is_ok()
            && config.set_max_write(MAX_RUN_BYTES as u32).is_ok()
            && config.set_max_background(BACKGROUND_CALLS).is_ok();
        if is_set { Ok(()) } else { Err(Errno::INVAL.into()) }
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = bytes(name);
        let find = move |tree: &mut Tree| {
            Ok(tree.lookup(parent.0, &name)?.inspect(|(number, _)| tree.reference(*number)))
        };
        // Unlike `ENOENT`, the number 0 lets the kernel remember that there is no such name.
        self.call(reply, find, |reply, found| {
            let (number, inode) = found.unwrap_or_default();
            reply.inode(&attributes(number, &inode));
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.start(|volume| async move {
            if volume.call(|tree| Ok(tree.forget(inode.0, count))).await == Ok(true) {
                // Whoever opens the volume next does what cannot be done now.
                let _ = volume.call(|tree| tree.reap(inode.0)).await;
            }
        });
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let answer = move |reply: ReplyAttr, it| reply.attr(&FOREVER, &attributes(inode.0, &it));
        self.call(reply, move |tree| tree.inode(inode.0), answer);
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        new: SetAttr,
        _: Option<FileHandle>,
        drops_set_id: bool,
        reply: ReplyAttr,
    ) {
        let time = |time| match time {
            TimeOrNow::SpecificTime(time) => Some(from_system_time(time)),
            TimeOrNow::Now => None,
        };
        let mut set = SetInode {
            permissions: new.mode.map(|mode| mode.bits().into()),
            uid: new.uid,
            gid: new.gid,
            size: new.size,
            accessed: new.atime.map(time),
            modified: new.mtime.map(time),
            drops_set_id,
        };
        // This is how the kernel asks for it before an `fallocate`.
        set.drops_set_id |= set == SetInode::default();
        let answer = move |reply: ReplyAttr, it| reply.attr(&FOREVER, &attributes(inode.0, &it));
        self.call(reply, move |tree| tree.set_inode(inode.0, set), answer);
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        self.call(reply, move |tree| tree.target(inode.0), |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(reply, parent, Some(name), NewInode { device, ..new_inode(kind, mode, owner) });
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(reply, parent, Some(name), new_inode(FileType::Directory, mode, owner));
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let link = new_inode(FileType::Symlink, Mode::S_IRWXU | Mode::S_IRWXG | Mode::S_IRWXO, owner);
        self.make(reply, parent, Some(name), NewInode { target: Some(bytes(target.as_os_str())), ..link });
    }

    fn tmpfile(
        &self,
        _: &Request,
        parent: INodeNo,
        mode: Mode,
        _umask: Mode,
        _: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.make(reply, parent, None, new_inode(FileType::RegularFile, mode, owner));
    }

    fn link(&self, _: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = bytes(name);
        self.hand_out(reply, move |tree| tree.link(inode.0, parent.0, &name));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = bytes(name);
        self.change(reply, move |tree| tree.remove(parent.0, &name, false));
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = bytes(name);
        self.change(reply, move |tree| tree.remove(parent.0, &name, true));
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (name, new_name, flags) =
            (bytes(name), bytes(new_name), fs::RenameFlags::from_bits_retain(flags.bits()));
        self.change(reply, move |tree| tree.rename((parent.0, &name), (new_parent.0, &new_name), flags));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.fail(Errno::NOSYS);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.fail(Errno::NOSYS);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let answer = |reply: ReplyData, parts: Vec<Bytes>| {
            reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
        };
        self.call(reply, move |tree| tree.read(inode.0, offset, len as usize), answer);
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        flags: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (len, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        let drops_set_id = flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = move |tree: &mut Tree| tree.write(inode.0, offset, &data, drops_set_id);
        self.call(reply, write, move |reply, ()| reply.written(len));
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let mut job = Allocate {
            range: offset..offset.saturating_add(len),
            punches: flags
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            keeps_size: flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
            has_asked_usage: false,
        };
        self.start(|volume| async move {
            while !job.range.is_empty() {
                if let Err(errno) = volume.call(|tree| tree.allocate(inode.0, &mut job)).await {
                    return reply.fail(errno);
                }
            }
            reply.ok();
        });
    }

    fn lseek(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.call(reply, move |tree| tree.seek(inode.0, offset, whence == Whence::Data), ReplyLseek::offset);
    }

    fn readdir(&self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, reply: ReplyDirectory) {
        let add = |_: &mut Tree, reply: &mut ReplyDirectory, position, entry: Entry| {
            let kind = kind(u32::from(entry.kind) << 12);
            Ok(reply.add(INodeNo(entry.inode), position, kind, OsStr::from_bytes(&entry.name)))
        };
        self.list(reply, (inode, offset), add, ReplyDirectory::ok);
    }

    fn readdirplus(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let add = |tree: &mut Tree, reply: &mut ReplyDirectoryPlus, position, entry: Entry| {
            let name = OsStr::from_bytes(&entry.name);
            if name == "." || name == ".." {
                return Ok(reply.add_without_attr(INodeNo(entry.inode), position, FileType::Directory, name));
            }
            let attributes = attributes(entry.inode, &tree.inode(entry.inode)?);
            let is_full = reply.add(position, name, &FOREVER, &attributes, GENERATION);
            if !is_full {
                tree.reference(entry.inode);
            }
            Ok(is_full)
        };
        self.list(reply, (inode, offset), add, ReplyDirectoryPlus::ok);
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let mut has_asked = false;
        self.call(
            reply,
            move |tree| tree.usage(&mut has_asked),
            |reply, usage| {
                let blocks = usage.quota_bytes / u64::from(BLOCK_BYTES);
                let free = usage.quota_bytes.saturating_sub(usage.used_bytes) / u64::from(BLOCK_BYTES);
                // Inodes come out of the same quota, and sixteen take about a block.
                reply.statfs(
                    blocks,
                    free,
                    free,
                    blocks * 16,
                    free * 16,
                    BLOCK_BYTES,
                    MAX_NAME_BYTES as u32,
                    BLOCK_BYTES,
                );
            },
        );
    }

    fn getxattr(&self, _: &Request, inode: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let name = bytes(name);
        self.call(reply, move |tree| tree.attribute(inode.0, &name), move |reply, it| fit(reply, &it, room));
    }

    fn listxattr(&self, _: &Request, inode: INodeNo, room: u32, reply: ReplyXattr) {
        self.call(reply, move |tree| tree.attribute_names(inode.0), move |reply, it| fit(reply, &it, room));
    }

    fn setxattr(
        &self,
        _: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let (name, value) = (bytes(name), Bytes::copy_from_slice(value));
        let flags = fs::XattrFlags::from_bits_retain(flags.bits() as u32);
        self.change(reply, move |tree| tree.set_attribute(inode.0, &name, Some(&value), flags));
    }

    fn removexattr(&self, _: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = bytes(name);
        self.change(reply, move |tree| tree.set_attribute(inode.0, &name, None, fs::XattrFlags::empty()));
    }
}

trait Reply: Send + 'static {
    fn fail(self, errno: Errno);
}

macro_rules! replies {
    ($($reply:ty),*) => {$(
        impl Reply for $reply {
            fn fail(self, errno: Errno) {
                self.error(fuser::Errno::from_i32(errno.raw_os_error()));
            }
        }
    )*};
}

replies!(ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty);
replies!(ReplyEntry, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr);

trait ReplyInode: Reply {
    fn inode(self, attributes: &FileAttr);
}

impl ReplyInode for ReplyEntry {
    fn inode(self, attributes: &FileAttr) {
        self.entry(&FOREVER, attributes, GENERATION);
    }
}

impl ReplyInode for ReplyCreate {
    fn inode(self, attributes: &FileAttr) {
        self.created(&FOREVER, attributes, GENERATION, FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE);
    }
}

/// With no room given, the caller asks how much it needs.
fn fit(reply: ReplyXattr, value: &[u8], room: u32) {
    match room as usize {
        0 => reply.size(value.len() as u32),
        room if room < value.len() => reply.fail(Errno::RANGE),
        _ => reply.data(value),
    }
}

fn bytes(name: &OsStr) -> Bytes {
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

fn new_inode(kind: FileType, mode: Mode, owner: Owner) -> NewInode {
    let kind = KINDS.iter().find(|(known, _)| *known == kind).expect("every kind is listed").1;
    let mode = kind.as_raw_mode() | u32::from(mode.bits());
    NewInode { mode, uid: owner.uid, gid: owner.gid, device: 0, target: None }
}

fn attributes(number: u64, inode: &Inode) -> FileAttr {
    let size = if inode.is_directory() { BLOCK_BYTES.into() } else { inode.size };
    let data_bytes = size - inode.holes.bytes_within(&(0..size));
    FileAttr {
        ino: INodeNo(number),
        size,
        blocks: data_bytes.next_multiple_of(BLOCK_BYTES.into()) / 512,
        atime: to_system_time(inode.accessed),
        mtime: to_system_time(inode.modified),
        ctime: to_system_time(inode.changed),
        crtime: UNIX_EPOCH,
        kind: kind(inode.mode),
        perm: (inode.mode & 0o7777) as u16,
        nlink: inode.links,
        uid: inode.uid,
        gid: inode.gid,
        rdev: inode.device,
        blksize: BLOCK_BYTES,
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
