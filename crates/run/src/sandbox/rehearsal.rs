//! Learns whether the command can be started, before its volume is taken from the program that has it.
//!
//! Only the kernel knows for sure: it follows links, `#!` lines and loaders, and checks modes and formats. So the
//! command is really started, where it can change nothing and reach nobody, and is killed at once.

use super::VOLUME;
use super::{privileges, root};
use crate::sys;
use anyhow::{Context, Result};
use fuser::{Config, Filesystem, Session, SessionACL};
use rustix::io::Errno;
use rustix::mount::MountAttrFlags;
use rustix::thread::UnshareFlags;
use std::fs::File;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{io, thread};

/// Stands in for the volume. It can be entered, and answers every lookup with `ENOSYS`.
struct Unopened;

impl Filesystem for Unopened {}

/// Gives the error with which the command is sure to fail. Call it in the sandbox's root, before the network is up
/// and the privileges are dropped. `fuse` is a `/dev/fuse` of its own.
pub fn rehearse(command: Command, fuse: File) -> Result<Option<io::Error>> {
    // Namespaces and privileges belong to a thread, and end with it.
    let stage = thread::Builder::new().spawn(move || start_and_kill(command, fuse))?;
    stage.join().expect("it does not panic").context("cannot try the command")
}

fn start_and_kill(mut command: Command, fuse: File) -> Result<Option<io::Error>> {
    sys::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWIPC)?;
    root::mount_fuse(&fuse, &[], Path::new(VOLUME))?;
    let session = Session::from_fd(Unopened, fuse.into(), SessionACL::All, Config::default())?;
    thread::Builder::new().spawn(|| session.run())?;
    sys::restrict_mount(File::open("/")?.as_fd(), MountAttrFlags::MOUNT_ATTR_RDONLY, true)?;
    // The command is the first process there, so whatever it starts dies with it.
    sys::unshare(UnshareFlags::NEWPID)?;
    privileges::drop_for_good()?;
    match command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn() {
        Ok(mut child) => {
            child.kill()?;
            child.wait()?;
            Ok(None)
        }
        // The answer is in the volume.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::NOSYS) => Ok(None),
        Err(error) => Ok(Some(error)),
    }
}
