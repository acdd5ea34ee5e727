//! What a host with thousands of folders does for those that nobody writes to, so that they cost little.
//!
//! Their files are looked for less often, and each gets a note that covers all its bytes. A restart then compares it
//! without writing or syncing anything.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{Folder, Store, folder};

/// So many folders cost little, whatever is done for each.
const FEW_FOLDERS: usize = 512;
/// A folder that has synced nothing for this long has had its last checkpoint too.
const QUIET: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Crowd {
    /// The folders whose notes lag, by their serials, and when each last synced.
    unnoted: Mutex<BTreeMap<usize, (Weak<folder::Shared>, Instant)>>,
    losses: watch::Sender<()>,
}

impl Crowd {
    pub fn add_unnoted(&self, folder: &Folder) {
        self.unnoted.lock().insert(folder.serial(), (Arc::downgrade(&folder.0), Instant::now()));
    }
}

impl Store {
    /// The files of a quiet folder are looked for in one round of this many. No I/O.
    pub fn quiet_rounds(&self) -> u32 {
        self.0.folders.lock().len().div_ceil(FEW_FOLDERS).max(1) as u32
    }

    /// Says that a folder has lost files. Others may have too, so the quiet ones are all looked at in the next round.
    pub fn note_loss(&self) {
        self.0.crowd.losses.send_replace(());
    }

    /// Changes with each [`note_loss`](Self::note_loss).
    pub fn losses(&self) -> watch::Receiver<()> {
        self.0.crowd.losses.subscribe()
    }

    /// Brings the notes of quiet folders up to date, one at a time, for as long as the process runs.
    pub async fn note_quiet_folders(self) {
        loop {
            sleep(QUIET / 4).await;
            let mut quiet = Vec::from_iter(
                self.0.crowd.unnoted.lock().extract_if(.., |_, (_, synced)| synced.elapsed() >= QUIET),
            );
            quiet.retain(|_| self.quiet_rounds() > 1);
            if !quiet.is_empty() {
                let folders = quiet.into_iter().filter_map(|(_, (folder, _))| folder.upgrade());
                self.machine().blocking(|| folders.for_each(|it| Folder(it).note_the_rest())).await;
            }
        }
    }
}
