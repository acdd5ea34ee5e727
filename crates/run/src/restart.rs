//! `--restart`: a run that has heard what is lost becomes a new one.
//!
//! A sandbox can be built only by a process with one thread, so this executes `keelbox` again. It keeps its process id, its
//! standard streams and its published ports, at which clients wait meanwhile.

use crate::cli::Args;
use crate::signals::{GROUP_SIGNALS, OTHER_SIGNALS};
use crate::sys;
use anyhow::{Context, Result};
use keelbox_volume::holder::SessionId;
use rustix::fs::{Access, access};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::ffi::{OsStr, OsString};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::{env, process::Command};

/// The session that has ended, the descriptors of its notes and its listeners, and the starting folder. The command does not get it.
pub const VARIABLE: &str = "KEELBOX_RESTARTED";

/// What a run has from the one before it.
pub struct Inheritance {
    pub session: SessionId,
    /// Where the secret's file has been moved.
    pub notes: Option<OwnedFd>,
    pub listeners: Vec<OwnedFd>,
    /// Where the first run started, or empty. A deploy may put another folder at this path.
    pub folder: PathBuf,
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
    /// Call it once, before any file is opened.
    pub fn take() -> Result<Option<Self>> {
        let Some(value) = env::var_os(VARIABLE) else { return Ok(None) };
        let folder_at = value.as_bytes().iter().position(|&byte| byte == b'/').unwrap_or(value.len());
        let (text, folder) = value.as_bytes().split_at(folder_at);
        let mut words = str::from_utf8(text).unwrap_or_default().split(' ');
        let session = words.next().and_then(|word| word.parse().ok()).map(u128::to_be_bytes).map(SessionId);
        let mut descriptors = words.map(|word| sys::inherit(word.parse().ok()?).ok());
        let (notes, listeners) = (descriptors.next().flatten(), descriptors.collect::<Option<_>>());
        let (session, listeners) = session.zip(listeners).with_context(|| format!("unset {VARIABLE}"))?;
        Ok(Some(Self { session, notes, listeners, folder: OsStr::from_bytes(folder).into() }))
    }

    /// Returns only if it fails. Our arguments end with the command as it was given, and `latest` takes its place.
    pub fn pass_on(self, settings: &Settings, args: &Args, latest: &[OsString]) -> Result<u8> {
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
        let mut text = u128::from_be_bytes(self.session.0).to_string();
        for descriptor in [self.notes.as_ref()].into_iter().chain(self.listeners.iter().map(Some)) {
            descriptor.map(|it| fcntl_setfd(it, FdFlags::empty())).transpose()?;
            text += &format!(" {}", descriptor.map_or(-1, AsRawFd::as_raw_fd));
        }
        let value = OsString::from_iter([text.as_ref(), self.folder.as_os_str()]);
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
    args.login.files().all(|file| allows(file, Access::READ_OK))
        && args.control.as_deref().and_then(Path::parent).is_none_or(|it| allows(it, Access::WRITE_OK))
}
