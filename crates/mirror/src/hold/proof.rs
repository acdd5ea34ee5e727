//! What a host must know before it removes bytes that its own generation did not make.
//!
//! That a head does not name this host proves nothing, since this may be another host's disk. Nor does another id
//! under the same name, since the ledger may be old. Every proof therefore begins with a fresh read of the very
//! tenant's chain, and takes in the heads that this host and the other holders have seen.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_machine::planted::{self, Bug};

use super::{Leftovers, Reason};
use crate::protocol::{Request, Response};

const OWNER_DEADLINE: Duration = Duration::from_secs(2);

impl Leftovers {
    /// The head of this very tenant, by a read that begins now. It waits for as long as the ledger is out of reach.
    pub(super) async fn read_head(&self, name: &TenantName, tenant: TenantId) -> Result<Head, Reason> {
        let head = match self.host.read_head(name).await.head {
            Some(other) if other.tenant() != tenant => self.host.ledger.head_of(name, tenant).await,
            head => head,
        };
        head.filter(|head| head.descriptor().name == *name && head.verify().is_ok()).ok_or(Reason::Unknown)
    }

    /// The heads that this host or another holder has seen, and that `head` is not proved to descend from. A holder
    /// that does not answer is left out, or a dead one would keep a full disk from making room.
    async fn heads_beyond(self: &Arc<Self>, head: &Head) -> Vec<Head> {
        let others = head.descriptor().holders().filter(|holder| **holder != self.host.me.host);
        let shown = join_all(others.map(|holder| self.shipping.heads_beyond(holder, head))).await;
        shown
            .into_iter()
            .flatten()
            .flatten()
            .chain(self.host.heads.seen.at_least().beyond_in_any_era(head))
            .collect()
    }

    /// The last generation whose segments a lost head may need. Later anchors of `head`'s own generation need no stray.
    pub(super) async fn last_spared(self: &Arc<Self>, head: &Head) -> u64 {
        let generations = self.heads_beyond(head).await.into_iter().map(|beyond| beyond.generation());
        generations.filter(|&it| it != head.generation()).map(|it| it.number).max().unwrap_or(0)
    }

    /// Proves that nobody needs this host's copy, which `head` does not name. `head` has just been read.
    pub(super) async fn prove_needless(self: &Arc<Self>, head: &Head) -> Result<(), Reason> {
        if !self.host.heads.seen.at_least().beyond_in_any_era(head).is_empty() {
            return Err(Reason::LostHead);
        }
        if head.is_deleted() || planted::is_on(Bug::UnnamedCopyIsNeedless) {
            return Ok(());
        }
        if self.last_spared(head).await > 0 {
            return Err(Reason::LostHead);
        }
        // An owner that serves this generation has itself checked the ledger against its later anchors.
        let (owner, question) =
            (&head.descriptor().owner, Request::IsWhole(head.tenant(), head.generation()));
        match self.host.directory.call(&owner.host, question, OWNER_DEADLINE).await {
            Some(Response::Whole) => Ok(()),
            _ => Err(Reason::HoldersNotWhole),
        }
    }
}
