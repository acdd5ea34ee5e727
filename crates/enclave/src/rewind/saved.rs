//! `<disk>/reports`, which keeps from one process to the next what a ledger that goes back would not say again: the
//! revocations. A fleet that has had none has no such file.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use keelbox_seal::{Revocation, TaggedFile};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Sighting;
use crate::Env;

const FILE: &str = "reports";
const MAGIC: &[u8] = b"keelbox reports 1\n";
const KEY_CONTEXT: &str = "keelbox reports key v1";
const RETRY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    revocations: Vec<Revocation>,
    /// Only earlier releases wrote any.
    sightings: BTreeSet<Sighting>,
}

/// Reads the file, and then keeps it up to date.
pub(super) async fn keep(env: Arc<Env>) {
    let file = TaggedFile {
        disk: env.machine.disk.clone(),
        path: env.store.files().disk_dir().join(FILE),
        magic: MAGIC,
        key: env.keys.own_key(KEY_CONTEXT),
    };
    let mut saved = read(&env, file.clone()).await;
    env.ledger.remember(&saved.revocations);
    let mut revocations = env.ledger.revocations();
    loop {
        let known = Saved {
            revocations: revocations.borrow_and_update().values().cloned().collect(),
            sightings: BTreeSet::new(),
        };
        if known != saved {
            let file = file.clone();
            match env.machine.blocking(move || file.write(&known).map(|()| known)).await {
                Ok(written) => saved = written,
                Err(error) => {
                    tracing::debug!(%error, "cannot save the reports");
                    sleep(RETRY).await;
                    continue;
                }
            }
        }
        tokio::select! {
            biased;
            () = env.stopping.cancelled() => return,
            _ = revocations.changed() => {}
        }
    }
}

async fn read(env: &Env, file: TaggedFile) -> Saved {
    env.machine.blocking(move || file.decode(&file.bytes()?)).await.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read the saved reports");
        }
        Saved::default()
    })
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use keelbox_chain::TenantId;
    use keelbox_machine::Machine;
    use keelbox_seal::Keyring;

    use super::*;

    #[test]
    fn the_golden_file_opens() {
        let keys = Keyring::from_bytes([3; 32], "host");
        let (path, host) =
            (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/reports-1"), "host".parse().unwrap());
        let file =
            TaggedFile { disk: Machine::os().disk, path, magic: MAGIC, key: keys.own_key(KEY_CONTEXT) };
        let lost = Sighting { name: "lost".parse().unwrap(), tenant: TenantId([7; 16]), keeper: host };
        let saved: Saved = file.decode(&file.bytes().unwrap()).unwrap();
        assert_eq!((saved.revocations[0].host.as_str(), saved.sightings), ("gone", [lost].into()));
    }
}
