//! The kernel's calls, passed to the [`Tree`].
//!
//! There is one writer, and it goes through this kernel. So the kernel keeps names, attributes and pages for as long as
//! it likes, and does locks by itself. Its page cache is the one cache of a file:
//!
//! - Every read, write and mapping goes through it, and the kernel keeps a file's size and times.
//! - We get pages only by write-back, and never refuse one, since it may have been read. [`room`] refuses a write earlier.
//! - The mount is synchronous, so a write returns only when we have its pages. That keeps calls in order.
//! - Each barrier first [collects](super::collector) whatever is dirty.
//!
//! The kernel keeps no listings, since it mixes an old one into a new one when two are under way.
//! `flush` and `fsync` need nothing from us. Answered `ENOSYS` once, the kernel stops asking, and only writes back.

mod back_door;
mod caller;
mod calls;
pub(super) mod convert;
mod direct;
mod earlier_stores;
mod pages;
mod probe;
pub(super) mod room;
mod spin;
mod tail;

use std::{
    collections::HashSet,
    ffi::OsStr,
    io,
    os::fd::OwnedFd,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    task::{Context, Waker},
    thread,
    time::Duration,
};

use fuser::{
    Config, FileAttr, FileHandle, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, Notifier,
    OpenFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry,
    ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, RequestId, Session, SessionACL,
};
use keelbox_volume::protocol::MAX_RUN_BYTES;
use parking_lot::Mutex;
use rustix::{fs, io::Errno};
use tokio::sync::{Notify, watch};

pub use self::probe::serve_probe;
use self::{caller::Callers, convert::bytes, spin::Spinner};
use super::{
    Lost, Volume,
    store::Stop,
    tree::{
        Access, NewInode, Tree,
        format::{Entry, Inode},
    },
};
use crate::sandbox::{flusher::Flusher, sync_calls::Missed, syncer::Syncer};

const FOREVER: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// Reads ahead and writes of pages that the kernel may have under way.
const BACKGROUND_CALLS: u16 = 64;
/// Numbers are never used again.
const GENERATION: Generation = Generation(0);

/// A mounted `/dev/fuse` that has agreed on what we need of it, and has no volume yet.
pub struct Device {
    session: Session<Mount>,
    served: Arc<OnceLock<Arc<Served>>>,
    processes: OwnedFd,
    dropper: Syncer,
    flusher: Flusher,
}

impl Device {
    /// `processes` is the sandbox's `/proc`.
    pub fn new(device: OwnedFd, processes: OwnedFd, dropper: Syncer, flusher: Flusher) -> io::Result<Self> {
        let served = Arc::new(OnceLock::new());
        let mount = Mount { served: served.clone(), spinner: Mutex::new(Spinner::new(device.try_clone()?)) };
        let session = Session::from_fd(mount, device, SessionACL::All, Config::default())?;
        Ok(Self { session, served, processes, dropper, flusher })
    }

    /// One thread takes all calls. None makes it wait, and the kernel would rather wake a second than use one that spins.
    pub(super) fn serve(self, volume: Volume, missed_syncs: Arc<Missed>) -> io::Result<()> {
        let served = self.served.get_or_init(|| {
            Arc::new(Served {
                volume,
                kernel: self.session.notifier(),
                callers: Callers::new(self.processes),
                dropper: Arc::new(self.dropper.into()),
                flusher: self.flusher.into(),
                markers: watch::Sender::default(),
                page_writes: Default::default(),
                pages_taken: Notify::new(),
                allocations: Mutex::default(),
                missed_syncs,
                syncs_made_up: AtomicU64::new(0),
            })
        });
        tokio::spawn(served.clone().watch_room());
        let volume = served.volume.clone();
        let run = move || {
            // The kernel's dirty pages go with the mount.
            if let Err(error) = self.session.run() {
                volume.shared.lose(Lost(format!("cannot serve its mount: {error}")));
            }
        };
        thread::Builder::new().name("fuse".into()).spawn(run).map(drop)
    }
}

/// Lets the kernel read ahead by a whole fetch, and not 128 KiB, on the mount with this device number. Only root may,
/// and only once the mount is served.
pub fn widen_read_ahead(device: u64) -> io::Result<()> {
    let setting = format!("/sys/class/bdi/{}:{}/read_ahead_kb", fs::major(device), fs::minor(device));
    std::fs::write(setting, (MAX_RUN_BYTES >> 10).to_string())
}

fn agree_on_features(config: &mut KernelConfig) -> io::Result<()> {
    if config.add_capabilities(InitFlags::FUSE_WRITEBACK_CACHE).is_err() {
        return Err(io::Error::other("this kernel's FUSE has no write-back cache"));
    }
    // With it, our answer to a direct read locks the reader's pages, and one can be locked until we take its write-back.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    // With these, the write that takes a set-id bit away goes past the write-back. A kill then takes the call away while
    // the pages keep its bytes. So the kernel drops privileges itself, and asks for capabilities before every write.
    config.remove_capabilities(InitFlags::FUSE_HANDLE_KILLPRIV | InitFlags::FUSE_HANDLE_KILLPRIV_V2);
    let wanted = InitFlags::FUSE_PARALLEL_DIROPS
        | InitFlags::FUSE_DO_READDIRPLUS
        | InitFlags::FUSE_READDIRPLUS_AUTO
        | InitFlags::FUSE_CACHE_SYMLINKS;
    let is_set = config.add_capabilities(wanted & config.capabilities()).is_ok()
        && config.set_max_write(MAX_RUN_BYTES as u32).is_ok()
        && config.set_max_background(BACKGROUND_CALLS).is_ok();
    if is_set { Ok(()) } else { Err(Errno::INVAL.into()) }
}

struct Mount {
    served: Arc<OnceLock<Arc<Served>>>,
    spinner: Mutex<Spinner>,
}

/// What a call has to work with.
struct Served {
    volume: Volume,
    kernel: Notifier,
    callers: Callers,
    dropper: Arc<tokio::sync::Mutex<Syncer>>,
    /// For orders that need no turn.
    flusher: Arc<Flusher>,
    /// Counts the closings of the back door's folder.
    markers: watch::Sender<u64>,
    /// Each write of pages takes its turn as it arrives. It is fair, so they keep their order however long one waits.
    page_writes: tokio::sync::Mutex<()>,
    pages_taken: Notify,
    /// The `fallocate` calls that are to go on. No other call can take long while the fleet answers.
    allocations: Mutex<HashSet<RequestId>>,
    missed_syncs: Arc<Missed>,
    syncs_made_up: AtomicU64,
}

/// An inode as the kernel is told of it.
struct Shown {
    attributes: FileAttr,
    lasts: Duration,
}

impl Served {
    async fn change<T>(&self, body: impl FnMut(&mut Tree) -> Result<T, Stop>) -> Result<T, Errno> {
        self.await_earlier_stores().await?;
        let is_short = || *self.volume.shared.is_room_short.borrow();
        let (was_short, changed) = (is_short(), self.volume.call(body).await);
        // The caller's very next write may need the room of what it has just deleted.
        if !was_short && is_short() {
            self.make_writers_ask();
        }
        changed
    }

    /// Makes the kernel ask for attributes before it next uses them.
    ///
    /// Never have it drop pages this way. That waits for our own answers, for ever if we are killed meanwhile.
    fn expire_attributes(&self, inode: u64) {
        const NO_PAGES: i64 = -1;
        // It fails if the kernel has forgotten the inode.
        let _ = self.kernel.inval_inode(INodeNo(inode), NO_PAGES, 0);
    }
}

impl Mount {
    /// Runs `work` on this thread, and moves it to the runtime if it has to wait. The kernel bounds how many do:
    /// each is a thread of the program, or one of its background calls.
    fn start<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<Served>) -> F) {
        let served = self.served.wait();
        let _timers = served.volume.shared.runtime.enter();
        let mut work = Box::pin(work(served.clone()));
        if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            tokio::spawn(work);
        } else {
            self.spinner.lock().wait();
        }
    }

    fn call<R: Reply, T: Send>(
        &self,
        reply: R,
        body: impl FnMut(&mut Tree) -> Result<T, Stop> + Send + 'static,
        answer: impl FnOnce(R, T) + Send + 'static,
    ) {
        self.start(|served| async move { reply.give(served.volume.call(body).await, answer) });
    }

    /// A call that changes the volume.
    fn alter<R: Reply, T: Send>(
        &self,
        reply: R,
        body: impl FnMut(&mut Tree) -> Result<T, Stop> + Send + 'static,
        answer: impl FnOnce(R, T) + Send + 'static,
    ) {
        self.start(|served| async move { reply.give(served.change(body).await, answer) });
    }

    fn change(&self, reply: ReplyEmpty, body: impl FnMut(&mut Tree) -> Result<(), Stop> + Send + 'static) {
        self.alter(reply, body, |reply, ()| reply.ok());
    }

    /// A change that gives the kernel a reference to an inode.
    fn hand_out(
        &self,
        reply: ReplyEntry,
        mut body: impl FnMut(&mut Tree) -> Result<(u64, Inode), Stop> + Send + 'static,
    ) {
        self.alter(reply, move |tree| body(tree).map(|found| reference(tree, found)), give_entry);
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
        let (name, access) = (name.map(bytes), Access::of(flags.0));
        let make = move |tree: &mut Tree| {
            let (number, made) = tree.make(parent.0, name.as_ref(), &new)?;
            tree.mounted.handles.open(number, access);
            tree.reference(number);
            Ok(describe(tree, number, &made))
        };
        self.alter(reply, make, move |reply, Shown { attributes, lasts }| {
            let (handle, flags) = (handle(access), FopenFlags::FOPEN_KEEP_CACHE);
            reply.created_with_ttls(&lasts, &FOREVER, &attributes, GENERATION, handle, flags);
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
        self.start(|served| async move {
            let listed = served.volume.call(|tree| {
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
            let listed = listed.await;
            reply.give(listed, |reply, ()| finish(reply));
        });
    }
}

trait Reply: Send + Sized + 'static {
    fn fail(self, errno: Errno);

    fn give<T>(self, result: Result<T, Errno>, answer: impl FnOnce(Self, T)) {
        match result {
            Ok(value) => answer(self, value),
            Err(errno) => self.fail(errno),
        }
    }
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

fn give_entry(reply: ReplyEntry, Shown { attributes, lasts }: Shown) {
    reply.entry_with_ttls(&lasts, &FOREVER, &attributes, GENERATION);
}

fn give_attributes(reply: ReplyAttr, Shown { attributes, lasts }: Shown) {
    reply.attr(&lasts, &attributes);
}

/// Notes that the kernel is given the inode, and gives what it is told of it.
fn reference(tree: &mut Tree, (number, inode): (u64, Inode)) -> Shown {
    tree.reference(number);
    show(tree, number, &inode, None)
}

/// `thread` is the one that asks, where that is at hand.
fn show(tree: &mut Tree, number: u64, inode: &Inode, thread: Option<u32>) -> Shown {
    tree.mounted.handles.note_shown(number, thread);
    describe(tree, number, inode)
}

/// For an answer that cannot be overtaken by a write to the file, or whose attributes the kernel ignores.
fn describe(tree: &Tree, number: u64, inode: &Inode) -> Shown {
    let mut attributes = convert::attributes(number, inode);
    let handles = &tree.mounted.handles;
    // `tar` does not read a file that has no blocks, and a first write shows before we hear of it.
    let may_be_growing = inode.size == 0 && handles.is_writable(number);
    if attributes.blocks == 0 && (may_be_growing || handles.may_hide_stores(number)) {
        attributes.blocks = u64::from(attributes.blksize / 512);
    }
    Shown { attributes, lasts: if room::must_ask(tree, number) { Duration::ZERO } else { FOREVER } }
}

/// A handle says only what it was opened for.
fn handle(access: Access) -> FileHandle {
    FileHandle(access as u64)
}

fn access(handle: FileHandle) -> Access {
    Access::of(handle.0 as i32)
}
