//! Learns whether the command can be started, before its volume is taken from the program that has it.
//!
//! Only the kernel knows for sure: it follows links, `#!` lines and loaders, and checks modes and formats. So the
//! command is really started, where it can change nothing and reach nobody, and is killed at once.

use super::channel::{CannotRun, Channel, Event};
use super::outlets::Guard;
use super::{home, privileges, root, volume};
use crate::sys;
use anyhow::{Context, Result};
use rustix::mount::MountAttrFlags;
use rustix::thread::UnshareFlags;
use std::fs::File;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::{io, thread};

/// Call it in the sandbox's root, before the network is up and the privileges are dropped. It mounts `fuse` in the
/// volume's place and sends it to be served. Then it sends [`Event::Ready`] or [`Event::CannotRun`].
pub fn rehearse(
    command: Command,
    fuse: File,
    guard: Guard,
    events: &Channel,
    explain: impl FnOnce(&io::Error) -> CannotRun + Send,
) -> Result<()> {
    // Namespaces and privileges belong to a thread, and end with it.
    let rehearsed = thread::scope(|scope| {
        let stage = thread::Builder::new().spawn_scoped(scope, || {
            let entered = isolate(fuse, guard, events)?;
            start_and_kill(entered.map(|()| command), events, explain)
        })?;
        stage.join().expect("it does not panic")
    });
    rehearsed.context("cannot try the command")
}

/// The inner error may be the volume's, so it is judged as a failure to start is.
fn isolate(fuse: File, guard: Guard, events: &Channel) -> Result<io::Result<()>> {
    // The command is the first process of its namespace, so whatever it starts dies with it.
    sys::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWIPC | UnshareFlags::NEWPID)?;
    root::mount_fuse(&fuse, volume())?;
    events.send(&Event::Descriptor, Some(fuse.as_fd()))?;
    drop(fuse);
    let has_home = home::mount();
    sys::restrict_mount(File::open("/")?.as_fd(), MountAttrFlags::MOUNT_ATTR_RDONLY, true)?;
    privileges::drop_for_good()?;
    Ok(has_home.and_then(|()| guard.raise()))
}

fn start_and_kill(
    command: io::Result<Command>,
    events: &Channel,
    explain: impl FnOnce(&io::Error) -> CannotRun,
) -> Result<()> {
    match command
        .and_then(|mut it| it.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn())
    {
        Ok(mut child) => {
            child.kill()?;
            // This ends any call to the volume that would keep it from dying.
            events.send(&Event::Ready, None)?;
            child.wait()?;
        }
        Err(error) => events.send(&Event::CannotRun(explain(&error)), None)?,
    }
    Ok(())
}
