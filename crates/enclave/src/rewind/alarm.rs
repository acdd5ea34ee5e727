//! A host that has found the ledger to have gone back tells the hosts that could not know.
//!
//! The holders that the ledger now names may never have seen the lost head, so they are shown it, and check it for
//! themselves. Where the ledger has lost a whole tenant, [it is told](super::names) itself.
//! The alarm is repeated for as long as it is true, and nothing is sent while all is well.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Head, HostName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::sleep};

use super::Sighting;
use crate::Env;

const SERVICE: &str = "lost-heads";
pub(super) const REPEAT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Alarm {
    heads: Vec<Head>,
    /// Empty. It keeps its place.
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
    while seen.at_least().has_lost(|lost| lost.refuses) {
        let mut hosts = env.ledger.hosts().await;
        hosts.retain(|info| info.owner.host != env.me.host && !info.revoked);
        env.found_missing().iter().for_each(|it| env.roll_calls.wake(env.ledger.group_of(&it.name)));
        let mut heads = BTreeMap::<HostName, Vec<Head>>::new();
        for lost in seen.at_least().lost().into_iter().filter(|lost| lost.refuses) {
            for host in lost.in_ledger.iter().flat_map(|head| head.descriptor().holders()) {
                heads.entry(host.clone()).or_default().push(lost.head.clone());
            }
        }
        let calls = hosts.iter().filter_map(|info| {
            let (host, address) = (&info.owner.host, &info.owner.address);
            let alarm = Alarm { heads: heads.remove(host)?, missing: Vec::new() };
            Some(links.at(address, &Peer::new(Role::Enclave, host.as_str())).call(alarm, REPEAT))
        });
        tokio::join!(join_all(calls.collect::<Vec<_>>()), sleep(REPEAT));
    }
}

impl Env {
    fn hear(&self, Alarm { heads, .. }: Alarm) {
        let seen = self.mirrors.seen();
        let is_news = |head: &&Head| {
            !seen.at_least().lost_named(&head.descriptor().name).iter().any(|it| it.head == **head)
        };
        heads.iter().filter(is_news).for_each(|head| seen.note_doubt(head));
    }
}
