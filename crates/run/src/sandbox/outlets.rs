//! Closes the machine's Unix sockets and named pipes with Landlock, where the kernel can. A read-only mount does not.
//!
//! It also keeps an image's links from leading outside. Linux finds a program, its `#!` line's and its loader while the
//! process is still a fork of ours. So through `/proc/self`, any of those could name our own file or descriptors.

use super::{HOME, VOLUME};
use anyhow::{Result, ensure};
use landlock::{
    AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr,
    RulesetError, make_bitflags,
};
use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::io::Errno;
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::{io, thread};

/// A right holds for all that is below its folder, mounts too. So only overlays may show the machine's folders in these.
const OWN_FOLDERS: [&str; 4] = ["/dev", "/tmp", VOLUME, HOME];

/// Without `Refer`, no file could move from one folder to another.
const TO_SPEAK: BitFlags<AccessFs> = make_bitflags!(AccessFs::{WriteFile | ResolveUnix | Refer});
const TO_RUN: BitFlags<AccessFs> = make_bitflags!(AccessFs::{Execute | ReadFile | Refer});

/// What keeps the command from the machine's sockets and pipes, outside its own folders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guard {
    Landlock,
    Overlays,
    /// An overlay does, and Landlock lets it run nothing that is not below its root.
    Image,
}

impl Guard {
    /// Landlock is trusted only once it has refused sockets and a pipe, which this makes in `folder`.
    pub fn probe(folder: &Path) -> io::Result<Self> {
        let [stream, datagrams, pipe] = ["stream", "datagrams", "pipe"].map(|name| folder.join(name));
        let _bound = (UnixListener::bind(&stream)?, UnixDatagram::bind(&datagrams)?);
        fs::mkfifoat(CWD, &pipe, Mode::RWXU)?;
        let sender = UnixDatagram::unbound()?;
        // The rules belong to a thread, and end with it.
        let refuses = thread::Builder::new().spawn(move || {
            allow_only(TO_SPEAK, &[]).is_ok()
                && UnixStream::connect(stream).is_err_and(is_denial)
                && sender.send_to(&[], datagrams).is_err_and(is_denial)
                && fs::open(pipe, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).err() == Some(Errno::ACCESS)
        })?;
        Ok(if refuses.join().expect("it does not panic") { Self::Landlock } else { Self::Overlays })
    }

    /// Fails unless Landlock refuses our own file.
    pub fn for_an_image() -> Result<Self> {
        let refuses = thread::Builder::new().spawn(|| {
            allow_only(TO_RUN, &[]).is_ok() && std::fs::File::open("/proc/self/exe").is_err_and(is_denial)
        })?;
        ensure!(
            refuses.join().expect("it does not panic"),
            "--rootfs needs Landlock, which this machine lacks or refuses; without it, a link in the image could lead outside"
        );
        Ok(Self::Image)
    }

    /// Binds this thread, and whatever it starts. The volume must be served, and the home folder mounted.
    pub fn raise(self) -> io::Result<()> {
        let (rights, folders) = match self {
            Self::Overlays => return Ok(()),
            Self::Landlock => (TO_SPEAK, &OWN_FOLDERS[..]),
            Self::Image => (TO_RUN, &["/"][..]),
        };
        let open = |folder: &&str| fs::open(*folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let folders: Vec<_> = folders.iter().map(open).collect::<Result<_, _>>()?;
        allow_only(rights, &folders).map_err(io::Error::other)
    }
}

fn is_denial(error: io::Error) -> bool {
    Errno::from_io_error(&error) == Some(Errno::ACCESS)
}

fn allow_only(rights: BitFlags<AccessFs>, folders: &[OwnedFd]) -> Result<(), RulesetError> {
    let rules = Ruleset::default().set_compatibility(CompatLevel::HardRequirement).handle_access(rights)?;
    let allowed = folders.iter().map(|folder| Ok::<_, RulesetError>(PathBeneath::new(folder, rights)));
    rules.create()?.add_rules(allowed)?.restrict_self().map(drop)
}
