//! The kernel's calls, passed to the [`Tree`].
//!
//! There is one writer, and it goes through this kernel. So the kernel may keep names, attributes and pages for as
//! long as it likes, and do locks by itself. But it must show nothing that a barrier would miss:
//!
//! - A handle that can write bypasses the page cache. Or the kernel would show a write's bytes before we have them,
//!   and keep them if the write is refused.
//! - The kernel keeps no listings, since it mixes an old one into a new one when two are under way.
//! - Stores through shared mappings are [collected](super::write_back) before each barrier.
//!
//! `flush` and `fsync` need nothing from us. Answered `ENOSYS` once, the kernel stops asking, and an `fsync` only
//! writes back the pages of shared mappings.

use std::{
    collections::HashSet,
    ffi::OsStr,
    io::{self, IoSlice},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::Path,
    sync::{Arc, OnceLock},
    task::{Context, Waker},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use fuser::{
    Config, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, Mode, Notifier, OpenAccMode, OpenFlags, Owner, RenameFlags,
    ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry,
    ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, Session,
    SessionACL, SetAttr, TimeOrNow, Whence, WriteFlags, XattrFlags,
};
use keelbox_volume::protocol::MAX_RUN_BYTES;
use parking_lot::Mutex;
use rustix::{fs, io::Errno};

use super::{
    Lost, Volume,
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
/// A handle says only whether a shared mapping could store through it.
const PLAIN: FileHandle = FileHandle(0);
const MAPPABLE: FileHandle = FileHandle(1);

/// A mounted `/dev/fuse` that has agreed on what we need of it, and has no volume yet.
pub struct Device {
    session: Session<Mount>,
    volume: Arc<OnceLock<Volume>>,
}

impl Device {
    pub fn new(device: OwnedFd) -> io::Result<Self> {
        let (volume, kernel) = (Arc::new(OnceLock::new()), Kernel::default());
        let spinner = Mutex::new(Spinner::new(device.try_clone()?));
        let mount =
            Mount { volume: volume.clone(), spinner, kernel: kernel.clone(), allocations: Arc::default() };
        let session = Session::from_fd(mount, device, SessionACL::All, Config::default())?;
        kernel.0.get_or_init(|| session.notifier());
        Ok(Self { session, volume })
    }

    /// One thread takes all calls. None makes it wait, and the kernel would rather wake a second than use one that spins.
    pub(super) fn serve(self, volume: Volume) -> io::Result<()> {
        self.volume.get_or_init(|| volume);
        thread::Builder::new().name("fuse".into()).spawn(|| self.session.run()).map(drop)
    }
}

/// Lets the kernel read ahead by a whole fetch, and not 128 KiB, on the mount with this device number. Only root may,
/// and only once the mount is served.
pub fn widen_read_ahead(device: u64) -> io::Result<()> {
    let setting = format!("/sys/class/bdi/{}:{}/read_ahead_kb", fs::major(device), fs::minor(device));
    std::fs::write(setting, (MAX_RUN_BYTES >> 10).to_string())
}

struct Mount {
    volume: Arc<OnceLock<Volume>>,
    spinner: Mutex<Spinner>,
    kernel: Kernel,
    /// The `fallocate` calls that are to go on. No other call can take long while the fleet answers.
    allocations: Arc<Mutex<HashSet<RequestId>>>,
}

#[derive(Clone, Default)]
struct Kernel(Arc<OnceLock<Notifier>>);

impl Kernel {
    /// Makes it ask for attributes that have changed in a way that it does not expect.
    ///
    /// Never have it drop pages this way. That waits for our own answers, for ever if we are killed meanwhile.
    fn expire_attributes(&self, inode: INodeNo) {
        const NO_PAGES: i64 = -1;
        // It fails if the kernel has forgotten the inode.
        let _ = self.0.wait().inval_inode(inode, NO_PAGES, 0);
    }
}

impl Mount {
    /// Runs `work` on this thread, and moves it to the runtime if it has to wait. The kernel bounds how many do:
    /// each is a thread of the program, or one of its background calls.
    fn start<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Volume) -> F) {
        let mut work = Box::pin(work(self.volume.wait().clone()));
        if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.volume.wait().shared.runtime.spawn(work);
        } else {
            self.spinner.lock().wait();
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
    fn hand_out(
        &self,
        reply: ReplyEntry,
        mut body: impl FnMut(&mut Tree) -> Result<(u64, Inode), Stop> + Send + 'static,
    ) {
        let counted = move |tree: &mut Tree| body(tree).map(|found| reference(tree, found));
        self.call(reply, counted, |reply, attributes| reply.entry(&FOREVER, &attributes, GENERATION));
    }

    fn make(&self, reply: ReplyEntry, parent: INodeNo, name: &OsStr, new: NewInode) {
        let name = bytes(name);
        self.hand_out(reply, move |tree| tree.make(parent.0, Some(&name), &new));
    }

    fn make_open(
        &self,
        reply: ReplyCreate,
        parent: INodeNo,
        name: Option<&OsStr>,
        new: NewInode,
        flags: OpenFlags,
    ) {
        let name = name.map(bytes);
        let make = move |tree: &mut Tree| {
            let made = tree.make(parent.0, name.as_ref(), &new)?;
            Ok((open(tree, made.0, flags), reference(tree, made)))
        };
        self.call(reply, make, |reply, ((handle, flags), attributes)| {
            reply.created(&FOREVER, &attributes, GENERATION, handle, flags);
        });
    }

    /// The program has long since gone on, so it must end if its stores cannot be kept.
    fn write_pages(&self, reply: ReplyWrite, inode: INodeNo, offset: u64, data: Bytes) {
        self.start(|volume| async move {
            match volume.call(|tree| tree.write_pages(inode.0, offset, &data)).await {
                Ok(()) => reply.written(data.len() as u32),
                Err(errno) => {
                    let why = if errno == Errno::NOSPC {
                        "the tenant's quota or its disk is full".into()
                    } else {
                        errno.to_string()
                    };
                    volume
                        .shared
                        .lose(Lost(format!("a store through a shared mapping cannot be kept: {why}")));
                    reply.fail(errno);
                }
            }
        });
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
        if config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_err() {
            return Err(io::Error::other("it needs Linux 6.6 or later"));
        }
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
            if let Some(found) = tree.take_alias(parent.0, &name)? {
                return Ok((reference(tree, found), Duration::ZERO));
            }
            let found = tree.lookup(parent.0, &name)?.map(|found| reference(tree, found));
            // Unlike `ENOENT`, the number 0 lets the kernel remember that there is no such name.
            Ok((found.unwrap_or_else(|| attributes(0, &Inode::default())), FOREVER))
        };
        self.call(reply, find, |reply, (attributes, lasts)| reply.entry(&lasts, &attributes, GENERATION));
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
        self.call(reply, move |tree| tree.shown_inode(inode.0), answer);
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
        let change = move |tree: &mut Tree| {
            tree.set_inode(inode.0, set).map(|it| tree.mounted.mappings.shown(inode.0, it))
        };
        self.call(reply, change, answer);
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
        self.make(reply, parent, name, NewInode { device, ..new_inode(kind, mode, owner) });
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
        self.make(reply, parent, name, new_inode(FileType::Directory, mode, owner));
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
        self.make(reply, parent, name, NewInode { target: Some(bytes(target.as_os_str())), ..link });
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.make_open(reply, parent, Some(name), new_inode(FileType::RegularFile, mode, owner), flags);
    }

    fn tmpfile(
        &self,
        _: &Request,
        parent: INodeNo,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.make_open(reply, parent, None, new_inode(FileType::RegularFile, mode, owner), flags);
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

    fn open(&self, _: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let answer = |reply: ReplyOpen, (handle, flags)| reply.opened(handle, flags);
        self.call(reply, move |tree| Ok(open(tree, inode.0, flags)), answer);
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let shared = &self.volume.wait().shared;
        if handle == MAPPABLE && shared.state.lock().mounted.mappings.release(inode.0) {
            self.kernel.expire_attributes(inode);
            // Its own handle would keep a deleted file alive.
            shared.wants_write_back.notify_one();
        }
        reply.ok();
        self.spinner.lock().wait();
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(PLAIN, FopenFlags::empty());
        self.spinner.lock().wait();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, _: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply.ok();
        self.spinner.lock().wait();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        caller: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let read = move |tree: &mut Tree| match caller {
            Some(_) => Ok((tree.read(inode.0, offset, len as usize)?, false)),
            // The page cache reads on nobody's behalf.
            None => tree.read_pages(inode.0, offset, len as usize),
        };
        let kernel = self.kernel.clone();
        let answer = move |reply: ReplyData, (parts, has_more_blocks): (Vec<Bytes>, bool)| {
            if has_more_blocks {
                kernel.expire_attributes(inode);
            }
            reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
        };
        self.call(reply, read, answer);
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
        if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.write_pages(reply, inode, offset, data);
        }
        let drops_set_id = flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = move |tree: &mut Tree| tree.write(inode.0, offset, &data, drops_set_id);
        let kernel = self.kernel.clone();
        self.call(reply, write, move |reply, has_new_mode| {
            if has_new_mode {
                kernel.expire_attributes(inode);
            }
            reply.written(len);
        });
    }

    fn interrupt(&self, _: &Request, interrupted: RequestId) -> Result<(), fuser::Errno> {
        self.allocations.lock().remove(&interrupted);
        Ok(())
    }

    fn fallocate(
        &self,
        request: &Request,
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
        let (id, allocations) = (request.request_id(), self.allocations.clone());
        allocations.lock().insert(id);
        self.start(|volume| async move {
            let ended = loop {
                match volume.call(|tree| tree.allocate(inode.0, &mut job)).await {
                    Ok(()) if job.range.is_empty() => break Ok(()),
                    Ok(()) if allocations.lock().contains(&id) => {}
                    Ok(()) => break Err(Errno::INTR),
                    Err(errno) => break Err(errno),
                }
            };
            allocations.lock().remove(&id);
            match ended {
                Ok(()) => reply.ok(),
                Err(errno) => reply.fail(errno),
            }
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
            Ok(reply.add(INodeNo(entry.inode), position, entry_kind(&entry), OsStr::from_bytes(&entry.name)))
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
            // Attributes are most of a listing's cost, and the kernel keeps those that it has been given.
            if name == "." || name == ".." || tree.is_referenced(entry.inode) {
                return Ok(reply.add_without_attr(INodeNo(entry.inode), position, entry_kind(&entry), name));
            }
            let attributes = attributes(entry.inode, &tree.shown_inode(entry.inode)?);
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

/// Notes that the kernel is given the inode, and gives what it is told of it.
fn reference(tree: &mut Tree, (number, inode): (u64, Inode)) -> FileAttr {
    tree.reference(number);
    attributes(number, &tree.mounted.mappings.shown(number, inode))
}

fn open(tree: &mut Tree, number: u64, flags: OpenFlags) -> (FileHandle, FopenFlags) {
    let direct = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_DIRECT_IO;
    match flags.acc_mode() {
        OpenAccMode::O_RDONLY => (PLAIN, FopenFlags::FOPEN_KEEP_CACHE),
        OpenAccMode::O_WRONLY => (PLAIN, direct),
        OpenAccMode::O_RDWR => {
            tree.mounted.mappings.open(number);
            tree.store.set_direct(number, true);
            (MAPPABLE, direct)
        }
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

fn entry_kind(entry: &Entry) -> FileType {
    kind(u32::from(entry.kind) << 12)
}

fn new_inode(kind: FileType, mode: Mode, owner: Owner) -> NewInode {
    let kind = KINDS.iter().find(|(known, _)| *known == kind).expect("every kind is listed").1;
    let mode = kind.as_raw_mode() | u32::from(mode.bits());
    NewInode { mode, uid: owner.uid, gid: owner.gid, device: 0, target: None }
}

pub(super) fn attributes(number: u64, inode: &Inode) -> FileAttr {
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
