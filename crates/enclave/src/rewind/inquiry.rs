//! Before a host denies a name, it must be sure that a keeper would have [reported](super::names) it by now.
//!
//! That is not so just after it has linked to the ledger, or the ledger has got a leader, as either follows a rewind. Then
//! it asks every running host about the name. Names share rounds, so strangers can cause few, and only in those seconds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::TenantName;
use keelbox_ledger_client::protocol::FIRST_GROUP;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::{Sighting, alarm::REPEAT};
use crate::{Env, Error};

const SERVICE: &str = "sightings";
/// By then a host that is listed has reported what it keeps.
const ALARM_IS_DUE: Duration = REPEAT.saturating_mul(5);
const RETRY: Duration = Duration::from_millis(250);
const ROUND_REST: Duration = Duration::from_millis(50);
/// Longer than a new leader takes to list every host, and shorter than stock clients wait.
const PATIENCE: Duration = Duration::from_secs(4);

type Links = rpc::Clients<Vec<TenantName>, Vec<Sighting>>;

#[derive(Default)]
pub(crate) struct Inquiry {
    /// When a link to the first group last opened.
    linked_at: Mutex<Option<Instant>>,
    /// The names for the next round. Each one's channel gets the name's sightings, and closes when that has ended.
    next: Mutex<BTreeMap<TenantName, watch::Sender<Vec<Sighting>>>>,
    wanted: Notify,
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |names: Vec<TenantName>| std::future::ready(env.sightings(&names)))
    });
}

pub(super) async fn note_links(env: Arc<Env>) {
    let mut relinked = env.ledger.relinked(FIRST_GROUP);
    loop {
        *env.inquiry.linked_at.lock() = Some(Instant::now());
        let Ok(()) = relinked.changed().await else { return };
    }
}

pub(super) async fn run(env: Arc<Env>) {
    let inquiry = &env.inquiry;
    loop {
        inquiry.wanted.notified().await;
        // The links close once the rounds have stopped.
        let links = Links::new(&env.node, SERVICE);
        loop {
            let round = std::mem::take(&mut *inquiry.next.lock());
            let sightings = ask_all(&env, &links, round.keys().cloned().collect()).await;
            for sighting in sightings {
                round.get(&sighting.name).inspect(|it| it.send_modify(|found| found.push(sighting.clone())));
            }
            drop(round);
            sleep(ROUND_REST).await;
            if timeout(ALARM_IS_DUE, inquiry.wanted.notified()).await.is_err() {
                break;
            }
        }
    }
}

/// What the hosts have seen of `names`. It waits for each that the ledger has lately heard.
async fn ask_all(env: &Env, links: &Links, names: Vec<TenantName>) -> Vec<Sighting> {
    let mut answers = BTreeMap::from([(env.me.host.clone(), Vec::new())]);
    loop {
        let is_whole = env.ledger.settled_for(FIRST_GROUP).await >= RETRY;
        let mut hosts = env.ledger.hosts().await;
        hosts.retain(|it| !it.revoked && it.silence < ALARM_IS_DUE && !answers.contains_key(&it.owner.host));
        let calls = hosts.iter().map(|info| async {
            let link = links.at(&info.owner.address, &Peer::new(Role::Enclave, info.owner.host.as_str()));
            Some((info.owner.host.clone(), link.call(names.clone(), REPEAT).await.ok()?))
        });
        let answered = join_all(calls).await;
        let is_over = is_whole && !answered.contains(&None);
        answers.extend(answered.into_iter().flatten());
        if is_over {
            return Sighting::standing(&answers).into_iter().cloned().collect();
        }
        sleep(RETRY).await;
    }
}

impl Env {
    async fn may_lack_an_alarm(&self, name: &TenantName) -> bool {
        if self.inquiry.linked_at.lock().is_none_or(|at| at.elapsed() < ALARM_IS_DUE) {
            return true;
        }
        let groups = [FIRST_GROUP, self.layout.group_of(name)];
        join_all(groups.map(|group| self.ledger.settled_for(group))).await.iter().any(|it| *it < ALARM_IS_DUE)
    }

    /// What a client is told of a name that has no living tenant in the ledger.
    pub(crate) async fn deny(&self, name: &TenantName) -> Error {
        let confirm = async {
            self.require_no_keeper(name).await?;
            if self.may_lack_an_alarm(name).await {
                let mut round = self.inquiry.next.lock().entry(name.clone()).or_default().subscribe();
                self.inquiry.wanted.notify_one();
                while round.changed().await.is_ok() {}
                let sightings = round.borrow().clone();
                for sighting in &sightings {
                    self.require_in_ledger(sighting).await?;
                }
                self.require_no_keeper(name).await?;
            }
            // A reinstatement ends the reports, and may have landed since the caller's read.
            match self.read_head(name).await? {
                Some(head) if !head.is_deleted() => Err(Error::try_again("the tenant has only just come")),
                _ => Ok(()),
            }
        };
        match timeout(PATIENCE, confirm).await {
            Ok(Ok(())) => Error::NoSuchTenant,
            Ok(Err(refusal)) => refusal,
            Err(_) => Error::try_again(
                "the ledger has no such tenant, but it or this host has just started, and not every host has confirmed that",
            ),
        }
    }
}
