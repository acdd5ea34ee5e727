//! Closes the machine's Unix sockets and named pipes with Landlock, where the kernel can. A read-only mount does not.

use super::{HOME, VOLUME};
use landlock::{
    AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetError,
};
use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::io::Errno;
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::{io, thread};

/// A right holds for all that is below its folder, mounts too. So only overlays may show the machine's folders in these.
const OWN_FOLDERS: [&str; 4] = ["/dev", "/tmp", VOLUME, HOME];

/// What keeps the command from the machine's sockets and pipes, outside its own folders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guard {
    Landlock,
    Overlays,
}

impl Guard {
    /// Landlock is trusted only once it has refused sockets and a pipe, which this makes in `folder`.
    pub fn probe(folder: &Path) -> io::Result<Self> {
        let [stream, datagrams, pipe] = ["stream", "datagrams", "pipe"].map(|name| folder.join(name));
        let _bound = (UnixListener::bind(&stream)?, UnixDatagram::bind(&datagrams)?);
        fs::mkfifoat(CWD, &pipe, Mode::RWXU)?;
        let sender = UnixDatagram::unbound()?;
        let is_denial = |error: io::Error| Errno::from_io_error(&error) == Some(Errno::ACCESS);
        // The rules belong to a thread, and end with it.
        let refuses = thread::Builder::new().spawn(move || {
            allow_only(&[]).is_ok()
                && UnixStream::connect(stream).is_err_and(is_denial)
                && sender.send_to(&[], datagrams).is_err_and(is_denial)
                && fs::open(pipe, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).err() == Some(Errno::ACCESS)
        })?;
        Ok(if refuses.join().expect("it does not panic") { Self::Landlock } else { Self::Overlays })
    }

    /// Binds this thread, and whatever it starts. The volume must be served, and the home folder mounted.
    pub fn raise(self) -> io::Result<()> {
        if self == Self::Overlays {
            return Ok(());
        }
        let open = |folder| fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let folders: Vec<_> = OWN_FOLDERS.into_iter().map(open).collect::<Result<_, _>>()?;
        allow_only(&folders).map_err(io::Error::other)
    }
}

fn allow_only(folders: &[OwnedFd]) -> Result<(), RulesetError> {
    // Without `Refer`, no file could move from one folder to another.
    let rights = AccessFs::WriteFile | AccessFs::ResolveUnix | AccessFs::Refer;
    let rules = Ruleset::default().set_compatibility(CompatLevel::HardRequirement).handle_access(rights)?;
    let allowed = folders.iter().map(|folder| Ok::<_, RulesetError>(PathBeneath::new(folder, rights)));
    rules.create()?.add_rules(allowed)?.restrict_self().map(drop)
}
