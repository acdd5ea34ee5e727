//! A program's `flock` on a file of the machine's. Processes outside see that lock, so the [gate](crate::gate) holds it.
//!
//! Such a lock belongs to an open file, and ends when the last descriptor of that is closed. We keep a copy, so neither
//! a `close` nor a death inside can end it. No other lock says anything of the program's work: the machine's files
//! cannot be opened to write, so `fcntl` gives only locks to read.

use super::caller::Caller;
use super::processes;
use crate::sys::{self, Answer};
use rustix::fs::{FileType, StatVfsMountFlags, fstatvfs};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::thread;
use tokio::sync::mpsc;

/// At most one for each thread inside, which waits meanwhile.
pub type LockCalls = mpsc::UnboundedReceiver<LockCall>;

pub struct LockCall {
    listener: Arc<OwnedFd>,
    id: u64,
    file: LockedFile,
}

/// Our copy of a file that the program has open.
pub struct LockedFile {
    copy: OwnedFd,
    /// The thread and descriptor at which it was last seen inside.
    seen: (u32, RawFd),
    /// The sandbox's first process.
    init: u32,
}

#[derive(Clone)]
pub(super) struct Sorter {
    pub calls: mpsc::UnboundedSender<LockCall>,
    pub init: u32,
}

impl Sorter {
    /// Sends the call to the gate if its file is the machine's, and else lets it go on. Looking at a file can take long.
    pub fn start(&self, call: libc::seccomp_notif, caller: Caller, listener: &Arc<OwnedFd>) {
        let (Self { calls, init }, ours, id) = (self.clone(), listener.clone(), call.id);
        let sort = move || {
            let descriptor = call.data.args[0] as RawFd;
            let file = caller.outside_file(descriptor, &[FileType::RegularFile, FileType::Directory]);
            // What the program may write outside its volume is scratch, which nobody else sees.
            let is_machines =
                |file: &OwnedFd| fstatvfs(file).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
            let Some(copy) = file.ok().flatten().filter(is_machines) else {
                return answer(&ours, id, Answer::Resume);
            };
            let file = LockedFile { copy, seen: (caller.thread, descriptor), init };
            // It fails if the run is ending.
            let _ = calls.send(LockCall { listener: ours, id, file });
        };
        if thread::Builder::new().spawn(sort).is_err() {
            answer(listener, id, Answer::Fail(rustix::io::Errno::NOLCK));
        }
    }
}

fn answer(listener: &OwnedFd, id: u64, answer: Answer) {
    // It fails if the caller has been killed.
    let _ = sys::answer_call(listener.as_fd(), id, answer);
}

impl LockCall {
    /// Lets the kernel carry the call out.
    pub fn resume(self) -> LockedFile {
        answer(&self.listener, self.id, Answer::Resume);
        self.file
    }
}

impl LockedFile {
    pub fn is_same(&self, other: &Self) -> bool {
        self.is_at((std::process::id(), other.copy.as_raw_fd()))
    }

    /// It can miss a descriptor that passes from one process to another meanwhile.
    pub fn is_open_inside(&mut self) -> bool {
        if self.is_at(self.seen) {
            return true;
        }
        let mut descriptors = processes::below(self.init)
            .flat_map(|process| processes::descriptors(process).map(move |it| (process, it)));
        descriptors.find(|&place| self.is_at(place)).map(|found| self.seen = found).is_some()
    }

    fn is_at(&self, (thread, descriptor): (u32, RawFd)) -> bool {
        sys::is_same_open_file(self.copy.as_fd(), thread, descriptor)
    }
}
