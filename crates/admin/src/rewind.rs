//! Carrying on with a ledger that has gone back.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_enclave::admin::Order;
pub use keelbox_enclave::{LEDGER_WENT_BACK, is_past};

use crate::{Admin, ORDER, Place};

pub const WENT_BACK_ADVICE: &str = "\
The ledger is older than what the hosts hold, so they refuse those tenants and keep their files.
Stop the replicas and put their newest disks back; the tenants then start by themselves.
If those disks are gone for good, start every host, and `keelbox reinstate` shows what carrying on would lose.";

/// What the ledger has lost, by the hosts that answer.
pub struct Rewind {
    pub tenants: Vec<Lost>,
    /// These may have seen newer heads.
    pub silent_hosts: Vec<HostName>,
}

pub struct Lost {
    /// The newest head that any host has seen.
    pub seen: Head,
    /// What the ledger has under that name.
    pub head: Option<Head>,
    /// The hosts that refuse the tenant. The first has seen `seen`.
    places: Vec<Place>,
}

impl Admin {
    pub async fn rewind(&self) -> Result<Rewind> {
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let reports = self.reports(std::iter::empty(), &heard, |_| true).await;
        let mut proofs = BTreeMap::<&TenantName, Vec<_>>::new();
        for report in &reports {
            for seen in &report.lost_heads {
                proofs.entry(&seen.descriptor().name).or_default().push((seen, Place::from(&report.me)));
            }
        }
        let mut tenants = Vec::new();
        for (name, mut proofs) in proofs {
            proofs.sort_by_key(|(seen, _)| std::cmp::Reverse((seen.generation().number, seen.slot())));
            let (seen, head) = (proofs[0].0.clone(), self.any_head(name).await?);
            tenants.push(Lost { seen, head, places: proofs.into_iter().map(|(_, place)| place).collect() });
        }
        let mut silent_hosts: Vec<_> =
            self.places(std::iter::empty(), &heard).into_iter().map(|it| it.host).collect();
        silent_hosts.retain(|host| reports.iter().all(|report| report.me.host != *host));
        silent_hosts.dedup();
        Ok(Rewind { tenants, silent_hosts })
    }

    /// Brings the ledger forward to `lost.seen`, or with `keep_ledger` gives that up, and then has the hosts take its word again.
    pub async fn reinstate(&self, lost: &Lost, keep_ledger: bool) -> Result<()> {
        let (name, deadline) = (&lost.seen.descriptor().name, self.deadline());
        while let Err(setback) =
            self.order(&lost.places[0], Order::Reinstate { name: name.clone(), keep_ledger }, ORDER).await
        {
            deadline.retry_after(setback).await?;
        }
        try_join_all(
            lost.places.iter().map(|place| self.order(place, Order::AcceptLedger(name.clone()), ORDER)),
        )
        .await?;
        Ok(())
    }
}
