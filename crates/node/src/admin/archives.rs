//! The archives that this host has found in the register or that have told it of their points, until they are retired.
//!
//! `<disk>/archives` keeps their ids, since a ledger that loses its disks forgets them, and a deletion must still wait for
//! each. A fleet that has never had an archive has no such file.

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc, time::Duration};

use futures::FutureExt;
use keelbox_enclave::Env;
use keelbox_ledger_client::{ArchiveId, protocol::FIRST_GROUP};
use keelbox_seal::TaggedFile;
use tokio::{sync::watch, time::sleep};

const FILE: &str = "archives";
const MAGIC: &[u8] = b"keelbox archives 1\n";
const KEY_CONTEXT: &str = "keelbox archives key v1";
/// How often the register is read, and a save that has failed is tried again.
const PAUSE: Duration = Duration::from_secs(5);

pub(super) type Archives = watch::Sender<BTreeSet<ArchiveId>>;

pub(super) fn start(env: Arc<Env>, disk: PathBuf) -> Archives {
    let archives = Archives::default();
    let kept = futures::future::join(
        keep(env.clone(), disk, archives.clone()),
        follow_register(env.clone(), archives.clone()),
    );
    env.succession.spawn(env.stopping.clone().run_until_cancelled_owned(kept).map(drop));
    archives
}

/// An archiver tells only the hosts that it finds, so every host reads the register too.
async fn follow_register(env: Arc<Env>, archives: Archives) {
    loop {
        let register = env.ledger.archive_register(FIRST_GROUP).await;
        archives.send_if_modified(|ids| {
            let before = ids.clone();
            ids.extend(register.archives.keys());
            ids.retain(|id| !register.is_retired(*id));
            *ids != before
        });
        sleep(PAUSE).await;
    }
}

async fn keep(env: Arc<Env>, disk: PathBuf, archives: Archives) {
    let key = env.keys.own_key(KEY_CONTEXT);
    let file = TaggedFile { disk: env.machine.disk.clone(), path: disk.join(FILE), magic: MAGIC, key };
    let (unread, mut changes) = (file.clone(), archives.subscribe());
    let read = env.machine.blocking(move || unread.decode(&unread.bytes()?)).await;
    let mut saved: BTreeSet<ArchiveId> = read.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read the saved archives");
        }
        BTreeSet::new()
    });
    archives.send_modify(|ids| ids.extend(&saved));
    while let Ok(known) = changes.wait_for(|it| *it != saved).await.map(|it| it.clone()) {
        let file = file.clone();
        match env.machine.blocking(move || file.write(&known).map(|()| known)).await {
            Ok(written) => saved = written,
            Err(error) => {
                tracing::debug!(%error, "cannot save the archives");
                sleep(PAUSE).await;
            }
        }
    }
}
