//! Reaches the descriptors of a thread whose call the filter has stopped.

use rustix::fs::{self, AtFlags, FileType, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags};
use std::io;
use std::os::fd::{OwnedFd, RawFd};

pub(super) struct Caller {
    pub thread: u32,
    /// The volume's device number, unless we may not look into the sandbox at all.
    pub volume: Option<u64>,
}

impl Caller {
    /// A copy of its descriptor, if that is of a file outside the volume, and of one of these kinds.
    pub fn outside_file(&self, descriptor: RawFd, kinds: &[FileType]) -> io::Result<Option<OwnedFd>> {
        let path = format!("/proc/{}/fd/{descriptor}", self.thread);
        let look = |wanted| fs::statx(fs::CWD, &path, AtFlags::STATX_DONT_SYNC, wanted);
        // This makes no call to the volume, which nobody would answer if we were killed meanwhile.
        let device = match look(StatxFlags::empty()) {
            Err(Errno::NOENT) => return Ok(None),
            found => found.map(|it| fs::makedev(it.stx_dev_major, it.stx_dev_minor))?,
        };
        if device == self.volume.ok_or(Errno::PERM)? {
            return Ok(None);
        }
        let found = look(StatxFlags::TYPE | StatxFlags::INO)?;
        if !kinds.contains(&FileType::from_raw_mode(found.stx_mode.into())) {
            return Ok(None);
        }
        let file = process::pidfd_getfd(self.process()?, descriptor, PidfdGetfdFlags::empty())?;
        // A thread can have a table of descriptors that is not its process's.
        if fs::fstat(&file)?.st_ino != found.stx_ino {
            return Err(Errno::BADF.into());
        }
        Ok((!fs::fcntl_getfl(&file)?.contains(OFlags::PATH)).then_some(file))
    }

    fn process(&self) -> io::Result<OwnedFd> {
        let id = super::processes::status(self.thread, "Tgid").and_then(|it| Pid::from_raw(it.parse().ok()?));
        Ok(process::pidfd_open(id.ok_or(Errno::SRCH)?, PidfdFlags::empty())?)
    }
}
