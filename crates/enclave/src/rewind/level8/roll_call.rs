//! After a rewind, asking every other host what the ledger has lost, until each has checked that and answered.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{HostName, TenantName};
use keelbox_machine::Backoff;
use keelbox_seal::{Peer, Role};
use tokio::time::timeout;

use crate::{Env, Error, ledger_out_of_reach, rewind::alarm::REPEAT};

const RETRY: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(2));

/// A host that returns must count as heard, though it is down again when somebody asks.
pub(super) async fn keep_calling(env: Arc<Env>) {
    let watch = async |group| {
        let mut relinked = env.ledger.relinked(group);
        // Asking would dial every group at a start.
        if env.ledger.attends(group) {
            relinked.mark_changed();
        }
        while relinked.changed().await.is_ok() {
            let mut retry = RETRY;
            while !env.call_the_roll(group).await.is_empty() {
                let _ = timeout(retry.pause(), relinked.changed()).await;
            }
        }
    };
    join_all((0..env.ledger.groups()).map(watch)).await;
}

impl Env {
    /// The hosts that have not answered since this one found the name's group to have gone back.
    pub(super) async fn unheard_since_rewind(&self, name: &TenantName) -> Result<BTreeSet<HostName>, Error> {
        let unheard = Box::pin(self.call_the_roll(self.ledger.group_of(name)));
        timeout(self.limits.boot_wait, unheard).await.map_err(|_| ledger_out_of_reach())
    }

    async fn call_the_roll(&self, group: usize) -> BTreeSet<HostName> {
        if !self.is_at_level_8() || !self.ledger.has_gone_back(group).await {
            return BTreeSet::new();
        }
        let lost = self.ledger.lost_milestones(group);
        let unheard = self.mirrors.unheard_after(&lost, &[]);
        let ask = |(host, address): (HostName, String)| async move {
            let link = self.checks.missing_links.at(&address, &Peer::new(Role::Enclave, host.as_str()));
            self.reports.hear(link.call((), REPEAT).await.ok()?);
            Some(host)
        };
        let calls = join_all(Vec::from_iter(unheard.clone().into_iter().map(ask)));
        let (heard, ()) = tokio::join!(calls, self.mirrors.borrow_roll_calls(&lost, &unheard));
        self.mirrors.unheard_after(&lost, &Vec::from_iter(heard.into_iter().flatten())).into_keys().collect()
    }
}
