//! The file `machines`, with the newest serial and address of each member. A group that has never replaced one has none.
//!
//! It keeps an earlier machine out through restarts. Peers pass the same on at every start, so an old or empty disk
//! revives nobody. No rule rests on it: two machines of one replica are twins, which only get in each other's way.

use std::{io, time::Duration};

use keelbox_seal::Serial;
use tokio::time::sleep;

use super::group::Group;
use crate::{directory::Whereabouts, store::Folder};

const NAME: &str = "machines";
const SAVE_INTERVAL: Duration = Duration::from_millis(200);

/// Why a replica ends for good.
#[derive(Debug, thiserror::Error)]
#[error(
    "a later machine has replaced this one, which is shut out for good. If this is meant to be that machine, it needs \
     a later bundle: see `keelbox ledger replace`"
)]
pub struct Superseded;

impl Group {
    /// Before this start talks to anybody. Returns what the file has.
    pub async fn recall_machines(&self, folder: &Folder) -> Vec<Whereabouts> {
        let (directory, identity) = (&self.process.directory, &self.process.config.bundle.identity);
        let own = Whereabouts { address: self.process.config.advertise.clone(), serial: identity.serial() };
        let read = folder.clone();
        let saved: Vec<Whereabouts> =
            folder.blocking(move || read.read_value(NAME)).await.unwrap_or_default();
        // An address that has been heard since is better than the file's.
        for ((name, saved), known) in
            self.members().iter().zip(&saved).zip(directory.whereabouts(self.number))
        {
            if known.address.is_none() || known.serial < saved.serial {
                directory.learn_of(self.number, name, saved);
            }
        }
        directory.learn_of(self.number, &identity.peer.name, &own);
        saved
    }

    /// Returns only if this machine is an earlier one. A write that fails is tried again.
    pub async fn save_machines(&self, folder: &Folder, mut saved: Vec<Whereabouts>) -> io::Error {
        let own = self.process.config.bundle.identity.serial();
        loop {
            let known = self.process.directory.whereabouts(self.number);
            if known != saved && known.iter().any(|it| it.serial > Serial::default()) {
                let (target, bytes) = (folder.clone(), folder.frames(NAME).file_of(&known));
                if folder.blocking(move || target.replace(NAME, &bytes)).await.is_ok() {
                    saved.clone_from(&known);
                }
            }
            if known[self.me].serial > own {
                return io::Error::new(io::ErrorKind::Unsupported, Superseded);
            }
            sleep(SAVE_INTERVAL).await;
        }
    }
}
