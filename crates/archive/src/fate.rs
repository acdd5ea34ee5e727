//! What the ledger says of a tenant. Its name's head is not enough, since that may be an earlier or a later tenant's.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_admin::Admin;
use keelbox_chain::Head;
use tokio::time::timeout;

use crate::{copy::CALLS_AT_ONCE, format::Key};

pub(crate) enum Fate {
    Alive(Head),
    Deleted,
    /// It is a lost fleet's, or the ledger has gone back. This is the head of another tenant that has or had its name.
    Unknown(Option<Head>),
}

pub(crate) async fn fates(admin: &Admin, keys: Vec<Key>) -> Result<Vec<(Key, Fate)>> {
    fates_within(Duration::MAX, admin, keys).await
}

/// Gives the ledger at most `patience` for each.
pub(crate) async fn fates_within(
    patience: Duration,
    admin: &Admin,
    keys: Vec<Key>,
) -> Result<Vec<(Key, Fate)>> {
    let ask = async |key: Key| {
        let fate = timeout(patience, fate(admin, &key)).await;
        let fate = fate.ok().with_context(|| format!("the ledger does not answer about {}", key.0))?;
        fate.map(|fate| (key, fate))
    };
    stream::iter(keys).map(ask).buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

async fn fate(admin: &Admin, (name, tenant): &Key) -> Result<Fate> {
    let mut head = admin.any_head(name).await?;
    let is_followed =
        head.as_ref().is_some_and(|it| it.tenant() != *tenant) && admin.has_chain(name, *tenant).await?;
    // A reinstatement may have brought its chain back since that read.
    if is_followed {
        head = admin.any_head(name).await?;
    }
    Ok(match head {
        Some(head) if head.tenant() == *tenant && !head.is_deleted() => Fate::Alive(head),
        Some(head) if head.tenant() == *tenant || is_followed => Fate::Deleted,
        other => Fate::Unknown(other),
    })
}
