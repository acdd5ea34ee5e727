//! A host that has found the ledger to have gone back tells the hosts that could not know.
//!
//! The holders that the ledger now names may never have seen the lost head, so they are shown it, and check it for
//! themselves. Where the ledger has lost a whole tenant, every host is told its name, so that none answers that there is no
//! such tenant. The alarm is repeated for as long as it is true, and nothing is sent while all is well.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Head, HostName, RunId};
use keelbox_ledger_client::HostInfo;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::Sighting;
use crate::Env;

const SERVICE: &str = "lost-heads";
pub(super) const REPEAT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Alarm {
    heads: Vec<Head>,
    missing: Vec<Sighting>,
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |alarm| {
            env.hear(alarm);
            std::future::ready(())
        })
    });
}

/// `raised` is told of each new dispute.
pub(super) async fn sound(env: Arc<Env>, raised: Arc<Notify>) {
    loop {
        raised.notified().await;
        repeat_while_disputed(&env).await;
    }
}

async fn repeat_while_disputed(env: &Env) {
    let (seen, links) = (env.mirrors.seen(), rpc::Clients::<Alarm, ()>::new(&env.node, SERVICE));
    while seen.has_lost(|lost| lost.refuses) {
        let mut hosts = env.ledger.hosts().await;
        hosts.retain(|info| info.owner.host != env.me.host && !info.revoked);
        let (mut heads, missing) = (BTreeMap::<HostName, Vec<Head>>::new(), env.found_missing());
        for lost in seen.lost().into_iter().filter(|lost| lost.refuses) {
            for host in lost.in_ledger.iter().flat_map(|head| head.descriptor().holders()) {
                heads.entry(host.clone()).or_default().push(lost.head.clone());
            }
        }
        let calls = hosts.iter().filter_map(|info| {
            let (host, address) = (&info.owner.host, &info.owner.address);
            let alarm = Alarm { heads: heads.remove(host).unwrap_or_default(), missing: missing.clone() };
            let is_empty = alarm.heads.is_empty() && alarm.missing.is_empty();
            (!is_empty)
                .then(|| links.at(address, &Peer::new(Role::Enclave, host.as_str())).call(alarm, REPEAT))
        });
        tokio::join!(join_all(calls.collect::<Vec<_>>()), sleep(REPEAT));
    }
}

/// Repeats the reports of a keeper that does not answer, once to each process. One that has started since would deny the tenants.
pub(super) async fn pass_on(env: &Env, missing: Vec<Sighting>, told: &mut BTreeSet<RunId>) {
    let (Ok(hosts), links) =
        (timeout(REPEAT, env.ledger.hosts()).await, rpc::Clients::<Alarm, ()>::new(&env.node, SERVICE))
    else {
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
    fn hear(&self, Alarm { heads, missing }: Alarm) {
        let seen = self.mirrors.seen();
        let is_news =
            |head: &&Head| !seen.lost_named(&head.descriptor().name).iter().any(|it| it.head == **head);
        heads.iter().filter(is_news).for_each(|head| seen.note_doubt(head));
        self.reports.hear(missing);
    }
}
