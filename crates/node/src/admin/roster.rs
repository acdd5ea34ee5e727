//! `<disk>/administrators`, which keeps the roster for a start without the ledger, and for a ledger that has gone back.
//! A fleet that has never issued or revoked a credential has no such file.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use keelbox_enclave::Env;
use keelbox_ledger_client::protocol::FIRST_GROUP;
use keelbox_seal::{Decree, TaggedFile};
use tokio::time::{sleep, timeout};

const FILE: &str = "administrators";
const MAGIC: &[u8] = b"keelbox administrators 1\n";
const KEY_CONTEXT: &str = "keelbox administrators key v1";
const RETRY: Duration = Duration::from_secs(2);
/// A command waits twice as long for a host's status.
const LEDGER_WAIT: Duration = Duration::from_secs(1);

/// Ends once this process has had the ledger's roster, or has waited long enough for it. The file may be an old one.
pub(super) type FirstReading = Shared<BoxFuture<'static, ()>>;

pub(super) fn start(env: Arc<Env>, disk: PathBuf) -> FirstReading {
    env.succession.spawn(env.stopping.clone().run_until_cancelled_owned(keep(env.clone(), disk)).map(drop));
    let reading = async move { timeout(LEDGER_WAIT, env.ledger.refresh_roster(FIRST_GROUP)).await };
    tokio::spawn(reading).map(drop).boxed().shared()
}

async fn keep(env: Arc<Env>, disk: PathBuf) {
    let (administrators, key) = (env.node.administrators(), env.keys.own_key(KEY_CONTEXT));
    let file = TaggedFile { disk: env.machine.disk.clone(), path: disk.join(FILE), magic: MAGIC, key };
    let (mut changes, mut saved) = (administrators.watch(), read(&env, file.clone()).await);
    administrators.learn(&saved);
    loop {
        let (file, known) = (file.clone(), changes.borrow_and_update().decrees().to_vec());
        if known.len() == saved.len() {
            let _ = changes.changed().await;
            continue;
        }
        match env.machine.blocking(move || file.write(&known).map(|()| known)).await {
            Ok(written) => saved = written,
            Err(error) => {
                tracing::debug!(%error, "cannot save the roster");
                sleep(RETRY).await;
            }
        }
    }
}

async fn read(env: &Env, file: TaggedFile) -> Vec<Decree> {
    env.machine.blocking(move || file.decode(&file.bytes()?)).await.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read the saved roster");
        }
        Vec::new()
    })
}
