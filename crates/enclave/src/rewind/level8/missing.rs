//! What other hosts have said of tenants that the ledger has lost altogether.
//!
//! A report stands until its keeper ends it, the ledger has the tenant again, or the keeper is revoked. Silence ends
//! nothing, since the keeper may be down with the only copy. So reports are [saved](crate::rewind::saved), and passed on while
//! their keeper is silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{HostName, RunId, TenantName};
use keelbox_ledger_client::HostInfo;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce},
    time::{Instant, sleep, timeout},
};

use crate::{
    Env, Error,
    rewind::{
        Sighting,
        alarm::{self, Alarm, REPEAT},
    },
};

pub(in crate::rewind) const SERVICE: &str = "missing-tenants";
/// A keeper that has not repeated a report for this long is asked whether it stands.
const STALE: Duration = REPEAT.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Reports {
    /// Each with when it was last heard.
    by_name: Mutex<BTreeMap<TenantName, BTreeMap<Sighting, Instant>>>,
    heard: Notify,
    /// One has come or gone.
    pub(in crate::rewind) changed: Notify,
    /// Those of earlier processes have been read.
    loaded: SetOnce<()>,
}

impl Reports {
    pub(in crate::rewind) fn hear(&self, sightings: impl IntoIterator<Item = Sighting>) {
        let (mut by_name, now) = (self.by_name.lock(), Instant::now());
        for sighting in sightings {
            if by_name.entry(sighting.name.clone()).or_default().insert(sighting, now).is_none() {
                self.changed.notify_one();
            }
        }
        self.heard.notify_one();
    }

    pub(in crate::rewind) fn begin_with(&self, saved: BTreeSet<Sighting>) {
        self.hear(saved);
        self.loaded.set(()).expect("the file is read once");
    }

    pub(in crate::rewind) fn all(&self) -> BTreeSet<Sighting> {
        self.by_name.lock().values().flat_map(BTreeMap::keys).cloned().collect()
    }

    pub(in crate::rewind) fn named(&self, name: &TenantName) -> Vec<Sighting> {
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

pub(in crate::rewind) fn register(env: &Arc<Env>, services: &mut Services) {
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

/// Repeats the reports of a keeper that does not answer, once to each process. One that has started since would deny the tenants.
async fn pass_on(env: &Env, missing: Vec<Sighting>, told: &mut BTreeSet<RunId>) {
    let (Ok(hosts), links) = (
        timeout(REPEAT, env.ledger.hosts()).await,
        rpc::Clients::<Alarm, ()>::new(&env.node, alarm::SERVICE),
    ) else {
        return;
    };
    let is_new = |it: &&HostInfo| {
        it.owner.host != env.me.host && !it.revoked && it.silence < REPEAT && !told.contains(&it.owner.run)
    };
    let tell = async |HostInfo { owner, .. }: &HostInfo| {
        let link = links.at(&owner.address, &Peer::new(Role::Enclave, owner.host.as_str()));
        link.call(Alarm { heads: Vec::new(), missing: missing.clone() }, REPEAT)
            .await
            .ok()
            .map(|()| owner.run)
    };
    let calls: Vec<_> = hosts.iter().filter(is_new).map(tell).collect();
    told.extend(join_all(calls).await.into_iter().flatten());
}

impl Env {
    pub fn reported_by(&self, keeper: &HostName) -> Vec<Sighting> {
        self.reports.all().into_iter().filter(|it| it.keeper == *keeper).collect()
    }

    /// For a name that has no living tenant in the ledger: fails if another host has reported one that it should have.
    pub(super) async fn require_not_missing(&self, name: &TenantName) -> Result<(), Error> {
        self.reports.loaded.wait().await;
        for sighting in self.reports.named(name) {
            self.require_in_ledger(&sighting).await?;
            self.reports.end(|it, _| it.tenant == sighting.tenant);
        }
        Ok(())
    }
}
