//! A disk that can be filled without filling the machine's.

use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

/// Only what is stored takes memory.
const ROOMY_BYTES: u64 = 8 << 30;
/// What is still free once the disk has been shrunk.
const LEFT_BYTES: u64 = 16 << 20;
const MAX_BALLAST_BYTES: u64 = 1 << 30;

/// A memory file system, unmounted when dropped.
pub struct Tmpfs(PathBuf);

fn run(program: &str, arguments: &[&str], at: &Path) -> Result<()> {
    let output = Command::new(program).args(arguments).arg(at).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

impl Tmpfs {
    /// Hides what the folder holds until it is dropped. Needs the right to mount.
    pub fn mount(at: &Path) -> Result<Self> {
        run("mount", &["-t", "tmpfs", "-o", &format!("size={ROOMY_BYTES}"), "tmpfs"], at)?;
        Ok(Self(at.into()))
    }

    fn resize(&self, bytes: u64) -> Result<()> {
        run("mount", &["-o", &format!("remount,size={bytes}")], &self.0)
    }

    /// Leaves a few megabytes free.
    pub fn shrink(&self) -> Result<()> {
        let space = rustix::fs::statvfs(&self.0)?;
        self.resize((space.f_blocks - space.f_bfree) * space.f_frsize + LEFT_BYTES)
    }

    /// Takes the last free byte of a shrunk disk.
    pub fn fill(&self) -> Result<()> {
        let mut ballast = fs::File::create(self.0.join("ballast"))?;
        match io::copy(&mut io::Read::take(io::repeat(1), MAX_BALLAST_BYTES), &mut ballast) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            other => Ok(other.map(drop)?),
        }
    }

    pub fn make_room(&self) -> Result<()> {
        let _ = fs::remove_file(self.0.join("ballast"));
        self.resize(ROOMY_BYTES)
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        if let Err(error) = run("umount", &["--lazy"], &self.0) {
            eprintln!("cannot unmount {}: {error}", self.0.display());
        }
    }
}
