//! The clock by which the kernel dates files. Any other can be ahead of it or behind it, so that a file would seem to be
//! made after it was written, or before an earlier write.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
};

use rustix::fs::{self, MemfdFlags, Timespec, Timestamps};

use super::tree::format::Time;

pub struct KernelsClock {
    pipe: OwnedFd,
    file: OwnedFd,
}

impl KernelsClock {
    pub fn new() -> io::Result<Self> {
        let clock =
            Self { pipe: io::pipe()?.0.into(), file: fs::memfd_create("clock", MemfdFlags::CLOEXEC)? };
        touch(&clock.pipe).and(touch(&clock.file)).map(|_| clock)
    }

    pub fn now(&self) -> Time {
        touch(&self.pipe).expect("it has worked before")
    }

    /// The clock moves in ticks. But since Linux 6.13, it also moves for every filesystem when a file in memory has been
    /// looked at and is changed again within one tick.
    pub fn advance(&self) {
        touch(&self.file).and(touch(&self.file)).expect("it has worked before");
    }
}

fn touch(file: impl AsFd) -> io::Result<Time> {
    let now = Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
    fs::futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
    let it = fs::fstat(&file)?;
    Ok(Time { seconds: it.st_mtime, nanoseconds: it.st_mtime_nsec as u32 })
}
