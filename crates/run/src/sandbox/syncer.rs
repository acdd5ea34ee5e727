//! Has the kernel write back, or drop, the pages of files on the volume.
//!
//! Threads of the sandbox's first process make the calls. `keelbox run` must not: if it were killed inside one, that
//! thread would wait for ever for the others to answer it. And the first process may open any file, whatever its mode.

use super::channel::Channel;
use super::{volume, write_back};
use crate::sys;
use parking_lot::Mutex;
use rustix::fs::{self, Advice, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{self, Resource};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::HashMap;
use std::ffi::OsStr;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::{io, thread};

/// A folder in the volume's root, in which any file can be given a name. Its own is too long to be a file's.
pub const BACK_DOOR: &[u8] = &[b'.'; 300];
/// With this flag, opening a file for neither reading nor writing drops its pages.
pub const DROP_PAGES: OFlags = OFlags::DIRECT;
/// Such a handle can sync, and is no obstacle to a lease or an `exec`.
pub const NEITHER: OFlags = OFlags::RWMODE.union(OFlags::CLOEXEC);
/// An error that is left over from a killed process is reported once.
const MAX_SYNCS: usize = 100;

/// The answer fits in one message. No page is larger.
pub const MAX_READ_BYTES: usize = 64 << 10;

/// So many fit in an answer. The rest come in the next.
const MAX_NEW_TIMES: usize = MAX_READ_BYTES / 32;

/// In seconds and nanoseconds.
type Stamp = (i64, u32);

/// An alias is a name behind the back door, which works once.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    Open {
        inode: u64,
        alias: u64,
    },
    Close {
        inode: u64,
    },
    /// Writes back every file that is open. Gives those whose time of modification is new since the last, with that.
    Sync,
    /// Opens and closes the back door, which reaches `keelbox run` behind any write-back that is under way.
    Mark,
    /// Sends all of a file's dirty pages on their way, and takes no lock of the file's. The alias is used only if the
    /// file is not open.
    Flush {
        inode: u64,
        alias: u64,
    },
    /// It ends as [`Order::Mark`] does.
    DropPages {
        alias: u64,
        start: u64,
        end: u64,
    },
    /// See [`write_back::write_back`]. The alias is used only if the file is not open.
    WriteBack {
        inode: u64,
        alias: u64,
        start: u64,
        end: u64,
        peeks: bool,
    },
    /// Gives the times that the kernel has for a file. If it `waits`, any call that was setting them has returned by then.
    Times {
        alias: u64,
        waits: bool,
    },
    /// Reads through the page cache.
    Read {
        alias: u64,
        start: u64,
        end: u64,
    },
}

/// Before `at`, the kernel has nothing left to write back. From there on, its cache has these bytes.
#[derive(Default, Serialize, Deserialize)]
pub struct Found {
    pub at: u64,
    pub bytes: Vec<u8>,
}

/// `None` if the alias has lapsed.
pub(super) type Answer = Option<Vec<u8>>;
pub(super) const DONE: Answer = Some(Vec::new());

/// The outer end.
pub struct Syncer(pub(super) Channel);

impl Syncer {
    /// Blocks until the order is done. Gives `false` if its alias has lapsed.
    pub fn ask(&self, order: &Order) -> io::Result<bool> {
        Ok(self.answer(order)?.is_some())
    }

    /// Gives less at the end of the file, and nothing if the alias has lapsed.
    pub fn read(&self, alias: u64, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self.answer(&Order::Read { alias, start, end })?.unwrap_or_default())
    }

    /// See [`Order::Sync`].
    pub fn sync(&self) -> io::Result<Vec<(u64, Stamp)>> {
        Ok(decode(self.answer(&Order::Sync)?)?.unwrap_or_default())
    }

    /// When a file was modified and changed. `None` if the alias has lapsed.
    pub fn times(&self, alias: u64, waits: bool) -> io::Result<Option<[Stamp; 2]>> {
        decode(self.answer(&Order::Times { alias, waits })?)
    }

    fn answer(&self, order: &Order) -> io::Result<Answer> {
        self.0.send(order, None)?;
        let (done, _) = self.0.receive::<Result<Answer, String>>()?.ok_or_else(killed)?;
        done.map_err(io::Error::other)
    }

    pub fn order(&self, order: &Order) -> io::Result<()> {
        if self.ask(order)? { Ok(()) } else { Err(Errno::NOENT.into()) }
    }
}

pub(super) fn killed() -> io::Error {
    io::Error::other("the sandbox has been killed")
}

fn encode(value: &impl Serialize) -> io::Result<Answer> {
    postcard::to_stdvec(value).map(Some).map_err(io::Error::other)
}

pub(super) fn decode<T: DeserializeOwned>(answer: Answer) -> io::Result<Option<T>> {
    answer.map(|bytes| postcard::from_bytes(&bytes).map_err(io::Error::other)).transpose()
}

/// The inner end. While it is open, the way to it takes no lock of the root's.
pub struct BackDoor(OwnedFd);

impl BackDoor {
    pub fn open() -> io::Result<Self> {
        Ok(Self(fs::open(back_door(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?))
    }

    /// Returns once all that is dirty has been collected. No order comes after that.
    pub fn collect_for_the_last_time(self) -> io::Result<()> {
        Ok(fs::fstatfs(self.0).map(drop)?)
    }
}

/// The files that are open in one table of descriptors, by inode.
pub type Files = Arc<Mutex<HashMap<u64, Arc<OwnedFd>>>>;

/// Runs inside.
pub fn obey(channel: &Channel, files: Files) {
    let mut keeper = Keeper::new(files);
    while let Ok(Some((order, _))) = channel.receive() {
        let _ = channel.send(&keeper.carry_out(order).map_err(|error| error.to_string()), None);
    }
}

/// Holds files open. Together, the command's processes may have more of them than one table of descriptors holds, so a
/// keeper that is full passes orders on to another, which has a table of its own.
pub(super) struct Keeper {
    files: Files,
    /// The last that was given for each.
    times: HashMap<u64, Stamp>,
    capacity: usize,
    next: Option<(mpsc::Sender<Order>, mpsc::Receiver<io::Result<Answer>>)>,
}

impl Keeper {
    pub(super) fn new(files: Files) -> Self {
        // The first one leaves the other half to the rest of its process.
        let capacity = process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 2);
        Self { files, times: HashMap::new(), capacity, next: None }
    }

    pub(super) fn carry_out(&mut self, order: Order) -> io::Result<Answer> {
        match order {
            Order::Open { inode, alias } if self.files.lock().len() < self.capacity => {
                Ok(open(alias, NEITHER)?.map(|file| self.files.lock().insert(inode, file.into())).and(DONE))
            }
            Order::Open { .. } => self.pass_on(order),
            Order::Close { inode } => {
                self.times.remove(&inode);
                // Closing may wait, so the lock is let go first.
                let file = self.files.lock().remove(&inode);
                file.map_or_else(|| self.pass_on(order), |_| Ok(DONE))
            }
            Order::Sync => {
                let passed_on = if self.next.is_some() { self.pass_on(order)? } else { None };
                let (files, mut news) =
                    (self.files.lock().clone(), decode::<Vec<_>>(passed_on)?.unwrap_or_default());
                for (inode, file) in files {
                    sync(|| Ok(fs::fdatasync(&file)?))?;
                    let flags = fs::AtFlags::EMPTY_PATH | fs::AtFlags::STATX_DONT_SYNC;
                    let time = fs::statx(&file, c"", flags, fs::StatxFlags::MTIME)?.stx_mtime;
                    let time = (time.tv_sec, time.tv_nsec);
                    if news.len() < MAX_NEW_TIMES && self.times.insert(inode, time) != Some(time) {
                        news.push((inode, time));
                    }
                }
                encode(&news)
            }
            Order::DropPages { alias, start, end } => {
                let Some(file) = open(alias, NEITHER)? else { return Ok(None) };
                let reopened = drop_pages(&file, start..end)?;
                mark()?;
                close_later((file, reopened)).map(|()| DONE)
            }
            Order::Mark => mark().map(|()| DONE),
            Order::Flush { inode, alias } => self.with_file(inode, alias, |file| {
                const TO_THE_END: u64 = 0;
                sync(|| sys::write_back(file.as_fd(), 0, TO_THE_END)).map(|()| DONE)
            }),
            Order::WriteBack { inode, alias, start, end, peeks } => {
                self.with_file(inode, alias, |file| encode(&write_back::write_back(file, start..end, peeks)?))
            }
            Order::Times { alias, waits } => {
                let flags = if waits { NEITHER } else { OFlags::PATH | OFlags::CLOEXEC };
                let Some(file) = open(alias, flags)?.map(std::fs::File::from) else { return Ok(None) };
                // A sync waits for the file's lock.
                let synced = if waits { sync(|| file.sync_data()) } else { Ok(()) };
                let it = synced.and_then(|()| file.metadata());
                if waits {
                    close_later(file)?;
                }
                let it = it?;
                encode(&[(it.mtime(), it.mtime_nsec() as u32), (it.ctime(), it.ctime_nsec() as u32)])
            }
            Order::Read { alias, start, end } => {
                let Some(file) = open(alias, OFlags::RDONLY | OFlags::CLOEXEC)? else { return Ok(None) };
                write_back::read(file, start..end).map(Some)
            }
        }
    }

    fn with_file(
        &self,
        inode: u64,
        alias: u64,
        work: impl FnOnce(&OwnedFd) -> io::Result<Answer>,
    ) -> io::Result<Answer> {
        let held = self.files.lock().get(&inode).cloned();
        let opened = if held.is_some() { held } else { open(alias, NEITHER)?.map(Arc::new) };
        let Some(file) = opened else { return Ok(None) };
        let answer = work(&file);
        Arc::into_inner(file).map_or(Ok(()), close_later).and(answer)
    }

    fn pass_on(&mut self, order: Order) -> io::Result<Answer> {
        if self.next.is_none() {
            let ((to_next, orders), (answers, from_next)) = (mpsc::channel(), mpsc::channel());
            sys::spawn_with_only([], move |[]| {
                let mut keeper = Self::new(Files::default());
                let _ = orders.into_iter().try_for_each(|order| answers.send(keeper.carry_out(order)));
            })?;
            self.next = Some((to_next, from_next));
        }
        let (orders, answers) = self.next.as_ref().expect("it has just been made");
        orders.send(order).map_err(io::Error::other)?;
        answers.recv().map_err(io::Error::other)?
    }
}

/// Closing can need the file's lock, which a punch holds until we have answered.
pub(super) fn close_later(files: impl Send + 'static) -> io::Result<()> {
    thread::Builder::new().spawn(|| drop(files)).map(drop)
}

fn mark() -> io::Result<()> {
    Ok(fs::open(back_door(), OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).map(drop)?)
}

fn back_door() -> PathBuf {
    volume().join(OsStr::from_bytes(BACK_DOOR))
}

pub(super) fn open(alias: u64, flags: OFlags) -> io::Result<Option<OwnedFd>> {
    let path = back_door().join(alias.to_string());
    let file = match fs::open(&path, flags, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(None),
        opened => opened?,
    };
    // This fails, which makes the kernel drop the name. Or the name would keep a deleted file alive.
    let _ = fs::stat(&path);
    Ok(Some(file))
}

/// Pages that are mapped or busy go only with all the others, by opening the file again. It then gives that handle.
pub fn drop_pages(file: &OwnedFd, range: Range<u64>) -> io::Result<Option<OwnedFd>> {
    let page_bytes = rustix::param::page_size() as u64;
    let start = range.start - range.start % page_bytes;
    let len = (range.end.next_multiple_of(page_bytes) - start).min(i64::MAX as u64 - start);
    fs::fadvise(file, start, NonZeroU64::new(len), Advice::DontNeed)?;
    if sys::cached_pages(file.as_fd(), start, len).is_ok_and(|count| count == 0) {
        return Ok(None);
    }
    reopen(file, NEITHER | DROP_PAGES).map(Some)
}

pub(super) fn reopen(file: &OwnedFd, flags: OFlags) -> io::Result<OwnedFd> {
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    Ok(fs::open(path, flags | OFlags::CLOEXEC, Mode::empty())?)
}

/// A process that is killed while the kernel sends a file's times leaves an error on the file, though no byte is lost.
/// A page that we do refuse ends the run by itself.
pub(super) fn sync(once: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let is_left_over =
        |error: &io::Error| matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::INTR));
    let mut tries = (0..MAX_SYNCS).map(|_| once());
    tries.find(|synced| !synced.as_ref().is_err_and(is_left_over)).unwrap_or(Err(Errno::IO.into()))
}
