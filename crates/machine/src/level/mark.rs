//! `<disk>/level-7`, which keeps an older release off a disk that may have files of that level.
//!
//! The file is empty, so it cannot be torn or damaged, and fits on a full disk. A disk without one is of the first level.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use super::{Level, Outdated};
use crate::{Disk, Machine, Open};

const PREFIX: &str = "level-";
const RETRY: Duration = Duration::from_secs(1);

/// Blocking. The level that the disk is marked with, which its host can forge.
pub fn read(machine: &Machine, dir: &Path) -> Level {
    let names = machine.disk.list(dir).unwrap_or_default();
    names
        .iter()
        .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok().map(Level))
        .max()
        .unwrap_or_default()
}

/// Blocking. Fails with `Unsupported` and an [`Outdated`] on the disk of a later level. Changes nothing.
pub fn check(machine: &Machine, dir: &Path) -> io::Result<()> {
    let (level, newest) = (read(machine, dir), machine.levels.standing().newest);
    if level <= newest {
        return Ok(());
    }
    let what = format!("the disk {}", dir.display());
    Err(io::Error::new(io::ErrorKind::Unsupported, Outdated { what, level, newest }))
}

/// From this call on, a new level comes into force only once the returned task has marked the disk with it.
pub fn keep(machine: Machine, dir: PathBuf) -> impl Future<Output = ()> + Send {
    machine.levels.0.send_modify(|it| _ = it.marked.get_or_insert(Level::FIRST));
    async move {
        let mut marked = Level::FIRST;
        loop {
            let due = machine.levels.until(|it| it.needed() > marked && it.needed() <= it.newest).await;
            let (disk, dir, level) = (machine.disk.clone(), dir.clone(), due.needed());
            if machine.blocking(move || write(&*disk, &dir, level)).await.is_ok() {
                marked = level;
                machine.levels.0.send_modify(|it| it.marked = it.marked.max(Some(level)));
            } else {
                tokio::time::sleep(RETRY).await;
            }
        }
    }
}

fn write(disk: &dyn Disk, dir: &Path, level: Level) -> io::Result<()> {
    match disk.open(&dir.join(format!("{PREFIX}{level}")), Open::New) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        made => made?.sync()?,
    }
    disk.sync_dir(dir)
}
