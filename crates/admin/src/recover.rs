//! Making a new tenant from a point, a backup or a running tenant.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use keelbox_chain::HostName;
use keelbox_enclave::{
    Error,
    admin::{Creation, RECOVER_SERVICE, RequestId, RestoreOrder, Source},
};
use keelbox_region::Chunk;
use keelbox_seal::Power;
use keelbox_wire::Sender;
use tokio::time::timeout;

use crate::{
    Admin, Code, Failure, Named, Place,
    backup::{Backup, Check},
    create::leaves_doubt,
};

/// A version, and the chunks that it needs.
pub struct Contents<'a> {
    pub source: Source,
    pub bytes: u64,
    pub chunks: BoxStream<'a, Result<Chunk>>,
}

/// Reads the contents from their start, as each try must.
pub type Supply<'a> = dyn Fn() -> BoxFuture<'a, Result<Contents<'a>>> + Sync + 'a;

/// This try has made nothing, and another would fail in the same way.
#[derive(Debug, thiserror::Error)]
#[error("no tenant was made")]
pub(crate) struct Unusable;

/// The host may still make the tenant.
#[derive(Debug, thiserror::Error)]
#[error("{0} has gone silent")]
pub(crate) struct GoneSilent(HostName);

impl From<Backup> for Contents<'_> {
    fn from(backup: Backup) -> Self {
        let (source, bytes) = (Source::Backup(backup.head().clone()), backup.bytes());
        let next = |mut backup: Backup| async {
            Ok(backup
                .next()
                .await
                .context(Code::Damaged.saying("cannot use the backup"))?
                .map(|chunk| (chunk, backup)))
        };
        Self { source, bytes, chunks: stream::try_unfold(backup, next).boxed() }
    }
}

impl Admin {
    /// A version of a running tenant, with every write that was acknowledged before this call.
    pub async fn contents(&self, tenant: impl Into<Named>) -> Result<Contents<'_>> {
        self.require(Power::Operate)?;
        let (first, pieces) = self.start_backup(tenant.into()).await?;
        let check = Check::start(&first)?;
        let (source, bytes) = (Source::Backup(check.head.clone()), check.bytes);
        let chunks = stream::try_unfold((check, pieces), move |(mut check, mut pieces)| async move {
            let piece = self
                .receive(&mut pieces)
                .await
                .context(Code::Unavailable.saying("the copy broke off; run the command again"))?;
            Ok(check.take(&piece)?.cloned().map(|chunk| (chunk, (check, pieces))))
        });
        Ok(Contents { source, bytes, chunks: chunks.boxed() })
    }

    pub(crate) async fn send_recovery(
        &self,
        place: &Place,
        creation: Creation,
        request: Option<RequestId>,
        supply: &Supply<'_>,
    ) -> Result<()> {
        let Contents { source, bytes, chunks } = supply().await.context(Unusable)?;
        // The host makes nothing until it is told to commit.
        let undoubted = |error| match leaves_doubt(&error) {
            true => Code::Unavailable.saying(format!("{error:#}")).into(),
            false => error,
        };
        self.see_to_key(place, source.head()).await.map_err(undoubted)?;
        let link = self.node.connect(&place.address, &place.peer(), RECOVER_SERVICE).await;
        let link = link.with_context(|| format!("{} does not answer", place.host))?;
        self.note_change();
        let (mut orders, mut replies) = link.split::<RestoreOrder, Result<(), Error>>();
        let judge = |reply| match reply {
            Ok(Ok(Ok(()))) => Ok(()),
            Ok(Ok(Err(error @ Error::Refused(_)))) => {
                Err(Failure::Declined(place.host.clone(), error)).context(Unusable)
            }
            Ok(Ok(Err(error))) => Err(Failure::Declined(place.host.clone(), error).into()),
            _ => bail!(GoneSilent(place.host.clone())),
        };
        // Only this tells a later recovery that the two tenants of this name are one customer's.
        let is_namesake = source.head().descriptor().name == creation.name;
        let order = match request.or(is_namesake.then(|| RequestId::continuing(source.head().tenant()))) {
            Some(request) => RestoreOrder::RecoverOnce(Box::new((source, creation)), request),
            None => RestoreOrder::Recover(Box::new((source, creation))),
        };
        orders.send(&order).await?;
        timeout(self.patience, replies.recv()).map(judge).await.map_err(undoubted)?;
        let wait = self.send_chunks(&mut orders, chunks, bytes).await.context(Unusable)?;
        timeout(wait, replies.recv()).map(judge).await
    }

    /// Ends with the order to commit, and gives the time that the reply may take. It fails only if a chunk does: if the host
    /// has hung up, its reply says why.
    pub(crate) async fn send_chunks(
        &self,
        orders: &mut Sender<RestoreOrder>,
        mut chunks: BoxStream<'_, Result<Chunk>>,
        bytes: u64,
    ) -> Result<Duration> {
        loop {
            let order = chunks.try_next().await?.map_or(RestoreOrder::Commit, RestoreOrder::Chunk);
            match timeout(self.patience, orders.send(&order)).await {
                Ok(Ok(())) if matches!(order, RestoreOrder::Commit) => return Ok(self.time_to_copy(bytes)),
                Ok(Ok(())) => {}
                Ok(Err(_)) => return Ok(self.patience),
                Err(_) => return Ok(Duration::ZERO),
            }
        }
    }
}
