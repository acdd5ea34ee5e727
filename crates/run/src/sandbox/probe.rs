//! Tries the habits of the kernel on which a volume rests, since a version number does not tell them.
//!
//! It mounts a filesystem of two files, as a volume is mounted, which [`crate::volume::serve_probe`] serves.

use super::channel::{Channel, Event};
use super::{root, syncer, volume};
use crate::sys;
use anyhow::{Context, Result, ensure};
use rustix::fs::{self, Mode};
use rustix::io::Errno;
use rustix::thread::UnshareFlags;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

/// The file's bytes as they have reached the server are this extended attribute.
pub const ARRIVED: &str = "user.arrived";
/// The file has a byte for each of these. The server sets the last by itself when the pages are to be dropped, and
/// from then on has no room.
pub const WRITTEN: usize = 0;
pub const STORED: usize = 1;
pub const PUNCHED: usize = 2;
pub const FILE_BYTES: usize = 3;

/// The second file, with which the server learns whether it must tell the kernel of new blocks.
pub const SPARSE_NAME: &str = "sparse";

/// Call it in the sandbox's root, before the privileges are dropped. It sends `fuse` to be served.
pub fn probe(fuse: File, events: &Channel) -> Result<()> {
    let mount_and_try = || {
        // The namespace belongs to this thread, and ends with it.
        sys::unshare(UnshareFlags::NEWNS)?;
        root::mount_fuse(&fuse, volume())?;
        events.send(&Event::Descriptor, Some(fuse.as_fd()))?;
        drop(fuse);
        look_after_a_store(&volume().join(SPARSE_NAME))?;
        try_habits(&volume().join("file"))
    };
    let tried = thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, mount_and_try)?.join().expect("it does not panic")
    });
    tried.context("a volume would not be safe on this kernel")
}

fn look_after_a_store(path: &Path) -> Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let page = sys::SharedPage::of(file.as_fd())?;
    page.store(STORED, 1);
    file.metadata()?;
    sys::write_back(file.as_fd(), 0, FILE_BYTES as u64)?;
    Ok(file.metadata().map(drop)?)
}

fn try_habits(path: &Path) -> Result<()> {
    let has_arrived = |at: usize| {
        let mut bytes = [0; FILE_BYTES];
        fs::getxattr(path, ARRIVED, &mut bytes[..]).map(|_| bytes[at] == 1)
    };
    let file = File::options().read(true).write(true).open(path)?;
    let page = sys::SharedPage::of(file.as_fd())?;
    page.load(WRITTEN);
    file.write_all_at(&[1], WRITTEN as u64)?;
    ensure!(has_arrived(WRITTEN)?, "a write returns before it is written back");
    ensure!(page.load(WRITTEN) == 1, "a mapping does not show a write");

    page.store(STORED, 1);
    let synced = fs::open(path, syncer::NEITHER, Mode::empty())?;
    fs::fdatasync(&synced)?;
    ensure!(has_arrived(STORED)?, "a sync does not collect a store through a mapping");

    syncer::drop_pages(&synced, 0..1)?;
    ensure!(page.load(PUNCHED) == 1, "a mapped page cannot be dropped");

    let refused = rustix::io::pwrite(&file, &[2], WRITTEN as u64);
    ensure!(
        refused == Err(Errno::NOSPC) && page.load(WRITTEN) == 1,
        "a write cannot be refused before it shows"
    );
    Ok(())
}
