//! Shutting a host out for good, once every tenant that it holds has been read whole somewhere else.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use keelbox_chain::{Head, HostName};
use keelbox_enclave::admin::{Order, Outcome};
use keelbox_seal::{Power, Revocation};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Admin, Deadline, ORDER, Place, QUESTION};

const INSPECTIONS_AT_ONCE: usize = 64;

/// How far the check before a revocation has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    pub tenants: usize,
    /// Those that have been found whole on another host.
    pub whole: usize,
    pub read_bytes: u64,
}

impl Admin {
    /// Has the ledger and the other hosts refuse a host for good. A mistyped name would leave the real one in, so
    /// only a host that `is_retired` may be neither running nor in the fleet file. Without `force`, each of its tenants must
    /// be found whole on another host.
    pub async fn revoke(
        &self,
        host: &HostName,
        is_retired: bool,
        force: bool,
        progress: impl Fn(Checked),
    ) -> Result<()> {
        self.require(Power::Operate)?;
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let is_known = self.places([].into_iter(), &heard).iter().any(|place| place.host == *host);
        let is_revoked = self.is_revoked(host);
        ensure!(
            is_retired || is_known || is_revoked,
            "no host named {host} is running or in the fleet file; for one that has left both, add --retired"
        );
        let (order, deadline) = (Revocation::sign(&self.identity, host.clone())?, self.deadline());
        if force || is_revoked {
            self.note_change();
            return Ok(self.of_ledger(self.ledger.revoke(&order)).await??);
        }
        loop {
            // No copy on one of these is counted on below.
            let revoked = self.ledger.revoked().borrow().clone();
            self.require_keeps_nothing_lost(host).await?;
            let mut heads = self.heads_on(host).await?;
            heads.retain(|head| !head.is_deleted());
            let mut others = self.places(heads.iter(), &heard);
            others.retain(|place| place.host != *host);
            let checked = Mutex::new(Checked { tenants: heads.len(), ..Checked::default() });
            let note = |whole, read_bytes| {
                let checked = &mut *checked.lock();
                (checked.whole, checked.read_bytes) =
                    (checked.whole + whole, checked.read_bytes + read_bytes);
                progress(*checked);
            };
            let checks = Vec::from_iter(heads.into_iter().map(|head| async {
                self.require_copy(head, &others, host, |bytes| note(0, bytes)).await.map(|()| note(1, 0))
            }));
            stream::iter(checks).buffer_unordered(INSPECTIONS_AT_ONCE).try_collect::<()>().await?;
            self.note_change();
            if self.of_ledger(self.ledger.revoke_after(&order, revoked)).await?? {
                return Ok(());
            }
            deadline.retry_after("other hosts are being revoked").await?;
        }
    }

    /// Releases before 0.5.0 kept no signed order, which hosts need to give a revocation back to a ledger that has lost it.
    /// The ledger keeps the first order for each host.
    pub(crate) async fn sign_old_revocations(&self) -> Result<()> {
        let revoked = self.ledger.revoked().borrow().clone();
        for host in revoked {
            self.note_change();
            self.of_ledger(self.ledger.revoke(&Revocation::sign(&self.identity, host)?)).await??;
        }
        Ok(())
    }

    /// Fails unless a holder at one of the `others` finds every byte of the tenant's version. An owner's word for a mirror may be old.
    async fn require_copy(
        &self,
        mut head: Head,
        others: &BTreeSet<Place>,
        host: &HostName,
        has_read: impl Fn(u64),
    ) -> Result<()> {
        let mut deadline = None;
        while !head.is_deleted() && !self.is_whole_at_any(others, &head, &has_read).await {
            // A busy tenant's head is soon out of date.
            let deadline =
                deadline.get_or_insert(Deadline { at: Instant::now() + QUESTION, ..self.deadline() });
            let name = &head.descriptor().name;
            ensure!(
                deadline.retry_after("").await.is_ok(),
                "{host} has the only copy of {name}, as far as the hosts that answer show. Start its other holders, or move, \
                 restore or delete such tenants first; --force revokes the host even so"
            );
            head = self.last_head(name).await?;
        }
        Ok(())
    }

    /// The first holder to open the version reads it through, and another only if that fails.
    async fn is_whole_at_any(&self, places: &BTreeSet<Place>, head: &Head, has_read: impl Fn(u64)) -> bool {
        let verify =
            |place, unread| self.order(place, Order::Verify(head.clone(), unread), self.patience.max(ORDER));
        let mut copies = FuturesUnordered::new();
        for place in places {
            if head.descriptor().holders().any(|it| *it == place.host) {
                copies.push(verify(place, None).map(move |step| (place, step)));
            }
        }
        while let Some((place, mut step)) = copies.next().await {
            while let Ok(Outcome::Verified { read_bytes, unread }) = step {
                has_read(read_bytes);
                if unread.is_none() {
                    return true;
                }
                step = verify(place, unread).await;
            }
        }
        false
    }
}
