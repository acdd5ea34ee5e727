//! The folders in which restores and recoveries are unpacked. During a reload, two processes have theirs side by side.

use std::{
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use keelbox_enclave::Enclave;
use keelbox_machine::{Disk, Machine};

pub(super) struct Scratch {
    machine: Machine,
    parent: PathBuf,
    /// The names of this process's folders begin so.
    run: String,
    made: AtomicU64,
}

impl Scratch {
    /// Removes what other processes have left in `parent`, once none of them is at work.
    pub fn new(enclave: &Enclave, parent: PathBuf) -> Self {
        let (machine, run) = (enclave.machine().clone(), enclave.me().run.to_string());
        let (env, disk, path, own) =
            (enclave.env().clone(), machine.disk.clone(), parent.clone(), run.clone());
        let sweep = move || {
            // Removing comes first, so that a link is never followed.
            disk.remove(&path).or_else(|_| {
                let mut others = disk.list(&path)?.into_iter().filter(|name| !name.starts_with(&own));
                others.try_for_each(|name| clear(&*disk, &path.join(name)))
            })
        };
        tokio::spawn(async move {
            env.succession.until_sole().await;
            env.machine.blocking(sweep).await
        });
        Self { machine, parent, run, made: AtomicU64::default() }
    }

    /// The path for a new one.
    pub fn folder(&self) -> PathBuf {
        self.parent.join(format!("{}-{}", self.run, self.made.fetch_add(1, Relaxed)))
    }

    pub fn remove(&self, folder: PathBuf) -> impl Future<Output = io::Result<()>> + use<> {
        let disk = self.machine.disk.clone();
        self.machine.blocking(move || clear(&*disk, &folder))
    }

    pub async fn remove_parent_if_empty(&self) -> io::Result<()> {
        let (disk, parent) = (self.machine.disk.clone(), self.parent.clone());
        self.machine.blocking(move || disk.remove_dir(&parent)).await
    }
}

/// Removes a file, or a folder with all that it holds.
fn clear(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    disk.remove(path).or_else(|_| {
        disk.list(path)?.iter().try_for_each(|name| clear(disk, &path.join(name)))?;
        disk.remove_dir(path)
    })
}
