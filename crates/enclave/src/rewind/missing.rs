//! What other hosts have said of tenants that the ledger has lost altogether.
//!
//! A report stands until its keeper ends it, the ledger has the tenant again, or the keeper is revoked. Silence ends
//! nothing, since the keeper may be down with the only copy. So reports are [saved](super::saved), and passed on while
//! their keeper is silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, SetOnce},
    time::{Instant, sleep, timeout},
};

use super::{
    LEDGER_WENT_BACK,
    alarm::{REPEAT, pass_on},
};
use crate::{Env, Error, ledger_out_of_reach};

pub(super) const SERVICE: &str = "missing-tenants";
/// A keeper that has not repeated a report for this long is asked whether it stands.
const STALE: Duration = REPEAT.saturating_mul(2);

/// `keeper` has seen this tenant alive. If the ledger then does not know it, the ledger has gone back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    pub name: TenantName,
    pub tenant: TenantId,
    pub keeper: HostName,
}

impl Sighting {
    /// Those of the hosts' answers that count. A keeper's own word replaces what others have heard from it.
    pub fn standing(answers: &BTreeMap<HostName, Vec<Self>>) -> BTreeSet<&Self> {
        let all = answers.iter().flat_map(|(host, sightings)| sightings.iter().map(move |it| (host, it)));
        all.filter(|(host, it)| it.keeper == **host || !answers.contains_key(&it.keeper))
            .map(|(_, it)| it)
            .collect()
    }
}

#[derive(Default)]
pub(crate) struct Reports {
    /// Each with when it was last heard.
    by_name: Mutex<BTreeMap<TenantName, BTreeMap<Sighting, Instant>>>,
    heard: Notify,
    /// One has come or gone.
    pub(super) changed: Notify,
    /// Those of earlier processes have been read.
    loaded: SetOnce<()>,
}

impl Reports {
    pub(super) fn hear(&self, sightings: impl IntoIterator<Item = Sighting>) {
        let (mut by_name, now) = (self.by_name.lock(), Instant::now());
        for sighting in sightings {
            if by_name.entry(sighting.name.clone()).or_default().insert(sighting, now).is_none() {
                self.changed.notify_one();
            }
        }
        self.heard.notify_one();
    }

    pub(super) fn begin_with(&self, saved: BTreeSet<Sighting>) {
        self.hear(saved);
        self.loaded.set(()).expect("the file is read once");
    }

    pub(super) fn all(&self) -> BTreeSet<Sighting> {
        self.by_name.lock().values().flat_map(BTreeMap::keys).cloned().collect()
    }

    fn named(&self, name: &TenantName) -> Vec<Sighting> {
        self.by_name.lock().get(name).into_iter().flat_map(BTreeMap::keys).cloned().collect()
    }

    fn end(&self, has_ended: impl Fn(&Sighting, Instant) -> bool) {
        self.by_name.lock().retain(|_, reports| {
            if reports.extract_if(.., |sighting, heard| has_ended(sighting, *heard)).count() > 0 {
                self.changed.notify_one();
            }
            !reports.is_empty()
        });
    }

    fn quiet_keepers(&self) -> BTreeSet<HostName> {
        let by_name = self.by_name.lock();
        let stale = by_name.values().flatten().filter(|(_, heard)| heard.elapsed() >= STALE);
        stale.map(|(sighting, _)| sighting.keeper.clone()).collect()
    }
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |()| {
            let env = env.clone();
            async move {
                env.mirrors.heads_checked().await;
                env.found_missing()
            }
        })
    });
}

/// Asks each keeper that has gone quiet whether its reports stand.
pub(super) async fn follow_up(env: Arc<Env>) {
    let reports = &env.reports;
    loop {
        reports.heard.notified().await;
        let links = rpc::Clients::<(), Vec<Sighting>>::new(&env.node, SERVICE);
        let ask = async |keeper: HostName| {
            let asked = Instant::now();
            if !env.ledger.revoked().borrow().contains(&keeper) {
                let address = timeout(REPEAT, env.mirrors.address_of(&keeper)).await.ok()??;
                let link = links.at(&address, &Peer::new(Role::Enclave, keeper.as_str()));
                reports.hear(link.call((), REPEAT).await.ok()?);
            }
            reports.end(|it, heard| it.keeper == keeper && heard < asked);
            Some(())
        };
        let mut told = BTreeMap::<HostName, BTreeSet<_>>::new();
        while !reports.by_name.lock().is_empty() {
            sleep(REPEAT).await;
            let quiet = reports.quiet_keepers();
            let answers = join_all(quiet.iter().cloned().map(ask)).await;
            told.retain(|keeper, _| quiet.contains(keeper));
            for (keeper, _) in quiet.into_iter().zip(answers).filter(|(_, answer)| answer.is_none()) {
                pass_on(&env, env.reported_by(&keeper), told.entry(keeper).or_default()).await;
            }
        }
    }
}

impl Env {
    fn sighting(&self, head: &Head) -> Sighting {
        Sighting { name: head.descriptor().name.clone(), tenant: head.tenant(), keeper: self.me.host.clone() }
    }

    /// The tenants that this host's own checks have found the ledger not to know.
    pub(super) fn found_missing(&self) -> Vec<Sighting> {
        let lost = self.mirrors.seen().lost();
        lost.iter()
            .filter(|it| it.refuses && it.in_ledger.is_none())
            .map(|it| self.sighting(&it.head))
            .collect()
    }

    /// The living tenants of these names that this host has seen or been told of. It needs no ledger.
    pub fn sightings(&self, names: &[TenantName]) -> Vec<Sighting> {
        let seen = names.iter().flat_map(|name| self.mirrors.seen().named(name));
        let own = seen.filter(|it| !it.head().is_deleted()).map(|it| self.sighting(it.head()));
        own.chain(names.iter().flat_map(|name| self.reports.named(name))).collect()
    }

    pub fn reported_by(&self, keeper: &HostName) -> Vec<Sighting> {
        self.reports.all().into_iter().filter(|it| it.keeper == *keeper).collect()
    }

    /// For a name that has no living tenant in the ledger: fails if another host has reported one that it should have.
    pub(super) async fn require_not_missing(&self, name: &TenantName) -> Result<(), Error> {
        self.reports.loaded.wait().await;
        for Sighting { tenant, keeper, .. } in self.reports.named(name) {
            let is_known = async {
                match self.ledger.head(name).await {
                    Some(head) => {
                        head.tenant() == tenant || self.ledger.head_of(name, tenant).await.is_some()
                    }
                    None => false,
                }
            };
            if !timeout(self.limits.boot_wait, is_known).await.map_err(|_| ledger_out_of_reach())? {
                return Err(Error::Refused(format!(
                    "{LEDGER_WENT_BACK}: it has lost this tenant, which {keeper} keeps"
                )));
            }
            self.reports.end(|it, _| it.tenant == tenant);
        }
        Ok(())
    }
}
