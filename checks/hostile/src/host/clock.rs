//! A wall clock for one process, which can be set while it runs.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

#[derive(Clone)]
pub struct Clock {
    library: PathBuf,
    offset: PathBuf,
}

/// Builds the library that moves clocks, in this folder. It needs a C compiler.
pub fn build(dir: &Path) -> Result<PathBuf> {
    let (source, library) = (dir.join("clock.c"), dir.join("clock.so"));
    fs::write(&source, include_str!("clock.c"))?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
    let built = compiler.output().context("cannot run cc")?;
    ensure!(built.status.success(), "cc failed: {}", String::from_utf8_lossy(&built.stderr));
    Ok(library)
}

impl Clock {
    pub fn new(library: &Path, name: &str) -> Result<Self> {
        let offset = library.with_file_name(format!("{name}.clock"));
        fs::write(&offset, 0i64.to_ne_bytes())?;
        Ok(Self { library: library.into(), offset })
    }

    pub fn attach(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("KEELBOX_CLOCK_OFFSET", &self.offset);
    }

    /// Sets it this many seconds ahead of the true time.
    pub fn set(&self, ahead: i64) -> Result<()> {
        Ok(fs::File::options().write(true).open(&self.offset)?.write_all_at(&ahead.to_ne_bytes(), 0)?)
    }
}
