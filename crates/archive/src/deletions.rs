//! Hearing, between rounds and during them, of the tenants whose deletion waits for a point, and of the names that wait for a note.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::join_all;
use keelbox_admin::{Admin, ArchiveLink};
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest};
use keelbox_ledger_client::ArchiveId;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{fleet::QUESTION, format::Key};

const PAUSE: Duration = Duration::from_millis(500);

/// Keeps asking every host, and passes their answers on.
pub(crate) async fn listen(
    admin: &Admin,
    mut registered: watch::Receiver<Option<ArchiveId>>,
    hear: impl Fn(BTreeSet<Key>),
) -> Infallible {
    let mut links = BTreeMap::new();
    loop {
        if let Ok(Ok(heard)) =
            timeout(2 * QUESTION, admin.hosts_heard_anywhere(links.keys().cloned().collect())).await
        {
            let mut before = std::mem::take(&mut links);
            for place in heard {
                let link = before.remove(&place).unwrap_or_else(|| admin.archive_link(&place));
                links.insert(place, link);
            }
        }
        let Some(archive) = *registered.borrow_and_update() else {
            let _ = timeout(PAUSE, registered.changed()).await;
            continue;
        };
        let ask = async |link: &ArchiveLink| match link.call(ArchiveRequest::Awaited(archive), QUESTION).await
        {
            Ok(Ok(ArchiveReply::Awaited(names))) => names,
            _ => Vec::new(),
        };
        hear(join_all(links.values().map(ask)).await.into_iter().flatten().collect());
        sleep(PAUSE).await;
    }
}

/// Keeps asking the ledger, and tells of each deletion that has newly come to wait for the archive's note.
pub(crate) async fn listen_for_unnoted(
    admin: &Admin,
    registered: watch::Receiver<Option<ArchiveId>>,
    hear: impl Fn(&Key),
) -> Infallible {
    let mut told = BTreeSet::new();
    loop {
        sleep(PAUSE).await;
        let Some(archive) = *registered.borrow() else { continue };
        let unnoted = admin.unnoted(admin.ledger_groups(), archive).await;
        let before = std::mem::replace(&mut told, unnoted.into_iter().flatten().flatten().collect());
        told.difference(&before).for_each(&hear);
    }
}
