//! A tenant's holders compare the heads that they have seen, so that any one honest disk is enough to notice.
//!
//! Only an enclave speaks here, and only of heads that were published. What it shows is still checked against the
//! ledger before anything is refused.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantId};
use keelbox_mirror::rest_after;
use tokio::time::{Instant, sleep};

use crate::{Env, Error};

/// How long a process that has just started waits for some other holder to start too, before it serves unadvised.
const START_WAIT: Duration = Duration::from_secs(1);
const START_RETRY: Duration = Duration::from_millis(50);
const CALL_HEADS: usize = 1024;

impl Env {
    /// Before a process first serves a tenant: fails if another holder shows that the ledger has gone back.
    pub(crate) async fn consult_holders(&self, head: &Head) -> Result<(), Error> {
        let others: Vec<_> = head.descriptor().holders().filter(|host| **host != self.me.host).collect();
        let began = Instant::now();
        loop {
            let answers =
                join_all(others.iter().map(|host| self.mirrors.compare_heads(host, vec![head.clone()])))
                    .await;
            let shown: Vec<_> = answers.iter().flatten().flatten().cloned().collect();
            if !shown.is_empty() {
                shown.iter().for_each(|head| self.mirrors.seen().note(head));
                return self.read_head(&head.descriptor().name).await.map(drop);
            }
            if others.is_empty() || answers.iter().any(Option::is_some) || began.elapsed() >= START_WAIT {
                return Ok(());
            }
            sleep(START_RETRY).await;
        }
    }
}

/// Tells the other holders what this host has published. One that is away is told when it is back.
pub(crate) async fn tell_holders(env: Arc<Env>) {
    let seen = env.mirrors.seen();
    let mut untold = BTreeMap::<HostName, BTreeMap<TenantId, Head>>::new();
    loop {
        if untold.is_empty() {
            seen.anchored().await;
        }
        let news = seen.take_untold();
        for head in &news {
            untold.values_mut().for_each(|heads| drop(heads.remove(&head.tenant())));
            for host in head.descriptor().holders().filter(|host| **host != env.me.host) {
                untold.entry(host.clone()).or_default().insert(head.tenant(), head.clone());
            }
        }
        join_all(untold.iter_mut().map(|(host, heads)| tell(&env, host, heads))).await;
        untold.retain(|_, heads| !heads.is_empty());
        sleep(rest_after(news.len())).await;
    }
}

async fn tell(env: &Env, host: &HostName, heads: &mut BTreeMap<TenantId, Head>) {
    while !heads.is_empty() {
        let some: Vec<_> = heads.values().take(CALL_HEADS).cloned().collect();
        let Some(shown) = env.mirrors.compare_heads(host, some.clone()).await else { return };
        some.iter().for_each(|head| drop(heads.remove(&head.tenant())));
        shown.iter().for_each(|head| env.mirrors.seen().note_doubt(head));
    }
}
