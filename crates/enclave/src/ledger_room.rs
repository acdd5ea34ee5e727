//! Which groups of the ledger are full, and so get no writes.
//!
//! An anchor that a full group turns away ends its generation, and the next one's fence comes out of the group's reserve. So no
//! write is used to find out whether there is room again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_ledger_client::Client;
use tokio::time::sleep;

/// The least time for which writes are turned away. A group that is full again at once then costs few fences.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const ASK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) const FULL: &str = "the ledger's disk is full";

pub(crate) struct LedgerRoom(Arc<[AtomicBool]>);

impl LedgerRoom {
    pub fn new(groups: usize) -> Self {
        Self((0..groups).map(|_| false.into()).collect())
    }

    pub fn is_full(&self, group: usize) -> bool {
        self.0[group].load(Relaxed)
    }

    /// It stays so until most of its replicas say that they have room.
    pub fn note_full(&self, ledger: &Client, group: usize) {
        if self.0[group].swap(true, Relaxed) {
            return;
        }
        let (is_full, ledger) = (self.0.clone(), ledger.clone());
        tokio::spawn(async move {
            sleep(FIRST_PAUSE).await;
            while !ledger.group_status(group).await.has_room() {
                sleep(ASK_INTERVAL).await;
            }
            is_full[group].store(false, Relaxed);
        });
    }
}
