//! `--restart`: a run that has heard what is lost becomes a new one.
//!
//! A sandbox can be built only by a process with one thread, so this executes `keelbox` again. It keeps its process id, its
//! standard streams and its published ports, at which clients wait meanwhile.

use crate::cli::Args;
use crate::secret::Taken;
use crate::signals::{GROUP_SIGNALS, OTHER_SIGNALS};
use crate::sys;
use crate::volume::Login;
use anyhow::{Context, Result};
use keelbox_volume::holder::SessionId;
use rustix::fs::{Access, MemfdFlags, access, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{self, Resource, Rlimit, Signal};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::{env, process::Command};

/// The descriptor of a file in memory, which holds a [`Will`]. The command does not get it.
pub const VARIABLE: &str = "KEELBOX_RESTARTED";

/// What a run has from the one before it.
pub struct Inheritance {
    pub session: SessionId,
    pub listeners: Vec<OwnedFd>,
    /// Where the first run started, or empty. A deploy may put another folder at this path.
    pub folder: PathBuf,
}

/// The files that these came from may have gone.
#[derive(Serialize, Deserialize)]
pub struct Credentials {
    pub ca: Vec<u8>,
    pub taken: Option<Taken>,
}

/// Only the very program that wrote it reads it.
#[derive(Serialize, Deserialize)]
struct Will {
    session: SessionId,
    listeners: Vec<RawFd>,
    folder: OsString,
    credentials: Credentials,
}

/// What the command inherits, and what may change for this process once the sandbox is built.
pub struct Settings {
    open_files: Rlimit,
    has_no_huge_pages: bool,
    ignored_signals: Vec<Signal>,
}

impl Settings {
    pub fn read() -> Self {
        let has_no_huge_pages = rustix::thread::transparent_huge_pages_are_disabled().unwrap_or_default();
        let ignored_signals =
            GROUP_SIGNALS.into_iter().chain(OTHER_SIGNALS).filter(|&it| sys::is_ignored(it)).collect();
        Self { open_files: process::getrlimit(Resource::Nofile), has_no_huge_pages, ignored_signals }
    }
}

impl Inheritance {
    /// Call it once, before any file is opened. It closes the will, so no sandbox has that.
    pub fn take() -> Result<Option<(Self, Credentials)>> {
        let Some(value) = env::var_os(VARIABLE) else { return Ok(None) };
        let read = || -> Result<_> {
            let mut bytes = Vec::new();
            File::from(sys::inherit(value.to_string_lossy().parse()?)?).read_to_end(&mut bytes)?;
            let Will { session, listeners, folder, credentials } = postcard::from_bytes(&bytes)?;
            let listeners = listeners.into_iter().map(sys::inherit).collect::<io::Result<_>>()?;
            Ok(Some((Self { session, listeners, folder: folder.into() }, credentials)))
        };
        read().with_context(|| format!("unset {VARIABLE}"))
    }

    /// Returns only if it fails. Our arguments end with the command as it was given, and `latest` takes its place.
    pub fn pass_on(self, settings: &Settings, args: &Args, login: &Login, latest: &[OsString]) -> Result<u8> {
        if self.folder.is_absolute() && env::current_dir().ok().as_ref() != Some(&self.folder) {
            // Any other command starts in its volume.
            if args.no_volume {
                access(self.folder.join("."), Access::EXEC_OK)
                    .with_context(|| format!("cannot start again in {}", self.folder.display()))?;
            }
            // This is only for our own flags. The command goes by the path in any case.
            if suits_flags(&self.folder, args) {
                let _ = env::set_current_dir(&self.folder);
            }
        }
        let credentials =
            Credentials { ca: login.ca.clone(), taken: login.secret_file.as_ref().map(|it| it.taken()) };
        let listeners = self.listeners.iter().map(AsRawFd::as_raw_fd).collect();
        let will = Will { session: self.session, listeners, folder: self.folder.into(), credentials };
        let file = File::from(memfd_create("will", MemfdFlags::empty())?);
        file.write_all_at(&postcard::to_stdvec(&will)?, 0)?;
        self.listeners.iter().try_for_each(|it| fcntl_setfd(it, FdFlags::empty()))?;
        let value = file.as_raw_fd().to_string();
        process::setrlimit(Resource::Nofile, settings.open_files)?;
        let _ = rustix::thread::disable_transparent_huge_pages(settings.has_no_huge_pages);
        let mut words = env::args_os().take(env::args_os().len() - args.command.len());
        let mut again = Command::new("/proc/self/exe");
        again.arg0(words.next().unwrap_or_default()).args(words).args(latest).env(VARIABLE, value);
        settings.ignored_signals.iter().copied().for_each(sys::ignore);
        crate::signals::hold_requests();
        Err(again.exec()).context("cannot start again")
    }
}

/// Whether the paths in our flags, which may be relative, work from this folder.
fn suits_flags(folder: &Path, args: &Args) -> bool {
    let allows = |path: &Path, what| access(folder.join(path), what).is_ok();
    args.login.secret_file.iter().chain(&args.rootfs).all(|file| allows(file, Access::READ_OK))
        && args.control.as_deref().and_then(Path::parent).is_none_or(|it| allows(it, Access::WRITE_OK))
}
