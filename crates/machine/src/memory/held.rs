//! Syncs that have done their work and return only when a test says so, which lets one overtake another.

use std::{
    mem,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;

use super::MemoryDisk;

/// In real time, since a held thread keeps a paused clock from moving. Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// The syncs of the files in one folder, in the order in which they began. Once it is dropped, none is held.
pub struct HeldSyncs {
    disk: MemoryDisk,
    arrivals: Arc<Mutex<mpsc::Receiver<HeldSync>>>,
}

/// One sync, which returns when this is dropped.
pub struct HeldSync {
    _release: mpsc::Sender<()>,
}

/// The disk's end of [`HeldSyncs`].
pub(super) struct Hold {
    prefix: PathBuf,
    arrive: mpsc::Sender<HeldSync>,
    dooms_next: bool,
}

/// The disk's end of a [`HeldSync`].
pub(super) struct Caught {
    pub is_doomed: bool,
    released: mpsc::Receiver<()>,
}

impl MemoryDisk {
    /// Holds each sync of a file whose path begins with `prefix`. The syncs must run on threads of their own.
    pub fn hold_syncs(&self, prefix: &Path) -> HeldSyncs {
        let (arrive, arrivals) = mpsc::channel();
        self.0.lock().hold = Some(Hold { prefix: prefix.to_owned(), arrive, dooms_next: false });
        HeldSyncs { disk: self.clone(), arrivals: Arc::new(arrivals.into()) }
    }
}

impl HeldSyncs {
    /// The next sync fails, and none of its bytes ever becomes durable.
    pub fn doom_next(&self) {
        self.disk.0.lock().hold.iter_mut().for_each(|hold| hold.dooms_next = true);
    }

    /// Waits for a sync, and panics if none comes.
    pub async fn next(&self) -> HeldSync {
        let arrivals = self.arrivals.clone();
        let arrival = self.disk.machine().blocking(move || arrivals.lock().recv_timeout(PATIENCE));
        arrival.await.expect("a sync begins")
    }
}

impl Hold {
    pub fn catch(&mut self, file: &Path) -> Option<Caught> {
        let (_release, released) = file.to_str()?.starts_with(self.prefix.to_str()?).then(mpsc::channel)?;
        self.arrive.send(HeldSync { _release }).ok()?;
        Some(Caught { is_doomed: mem::take(&mut self.dooms_next), released })
    }
}

impl Caught {
    pub fn wait(self) {
        let _ = self.released.recv();
    }
}
