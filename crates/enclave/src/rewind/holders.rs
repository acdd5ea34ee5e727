//! A tenant's holders compare the heads that they have seen, so that any one honest disk is enough to notice.
//!
//! Only an enclave speaks here, and only of heads that were published. What it shows is still checked against the
//! ledger before anything is refused.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_mirror::Rests;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{Env, Error};

/// How long a process that has just started waits for some other holder to start too, before it serves unadvised.
const START_WAIT: Duration = Duration::from_secs(1);
const START_RETRY: Duration = Duration::from_millis(50);
/// The pause before a holder that did not answer is told again.
const RETRY: Duration = Duration::from_millis(100);
const CALL_HEADS: usize = 1024;

impl Env {
    /// As [`head`](Self::head), for an order that any host may be given, though it has seen nothing of the tenant.
    pub async fn undisputed_head(&self, name: &TenantName) -> Result<Head, Error> {
        let head = self.head(name).await?;
        self.consult_holders(&head).await.map(|()| head)
    }

    /// Before a process first serves a tenant: fails if another holder shows that the ledger has gone back.
    pub(crate) async fn consult_holders(&self, head: &Head) -> Result<(), Error> {
        let others: Vec<_> = head.descriptor().holders().filter(|host| **host != self.me.host).collect();
        let began = Instant::now();
        loop {
            let answers = join_all(others.iter().map(|host| self.mirrors.heads_beyond(host, head))).await;
            let shown: Vec<_> = answers.iter().flatten().flatten().cloned().collect();
            if !shown.is_empty() {
                shown.iter().for_each(|head| self.mirrors.seen().note(head));
                self.read_head(&head.descriptor().name).await?;
            }
            if others.is_empty() || answers.iter().any(Option::is_some) || began.elapsed() >= START_WAIT {
                let running = others.iter().zip(&answers).filter(|(_, answer)| answer.is_some());
                let running = Vec::from_iter(running.map(|(host, _)| *host));
                return self
                    .require_no_later_stamp(head, &running, super::stamps::RUNNING_HOLDER_DEADLINE)
                    .await;
            }
            sleep(START_RETRY).await;
        }
    }
}

/// The heads that one holder has yet to be told.
type Untold = watch::Sender<BTreeMap<TenantId, Head>>;

/// Tells the other holders what this host has published. Each has a task of its own, so one that is away delays no other.
pub(crate) async fn tell_holders(env: Arc<Env>) {
    let (seen, mut rests) = (env.mirrors.seen(), Rests::default());
    let mut holders = BTreeMap::<HostName, Untold>::new();
    loop {
        seen.anchored().await;
        let news = seen.take_untold();
        for head in &news {
            for host in head.descriptor().holders().filter(|host| **host != env.me.host) {
                let untold = holders.entry(host.clone()).or_insert_with(|| {
                    let untold = Untold::default();
                    env.succession.spawn(keep_telling(env.clone(), host.clone(), untold.clone()));
                    untold
                });
                untold.send_modify(|heads| drop(heads.insert(head.tenant(), head.clone())));
            }
        }
        for (host, untold) in holders.iter().filter(|(_, untold)| !untold.borrow().is_empty()) {
            // A host that is gone for good is not called for ever.
            for head in news.iter().filter(|head| head.descriptor().holders().all(|holder| holder != host)) {
                untold.send_modify(|heads| drop(heads.remove(&head.tenant())));
            }
        }
        rests.after(news.len()).await;
    }
}

async fn keep_telling(env: Arc<Env>, host: HostName, untold: Untold) {
    let mut waiting = untold.subscribe();
    loop {
        let some: Vec<_> = match waiting.wait_for(|heads| !heads.is_empty()).await {
            Ok(heads) => heads.values().take(CALL_HEADS).cloned().collect(),
            Err(_) => return,
        };
        let Some(shown) = env.mirrors.compare_heads(&host, some.clone()).await else {
            sleep(RETRY).await;
            continue;
        };
        shown.iter().for_each(|head| env.mirrors.seen().note_doubt(head));
        untold.send_modify(|heads| {
            for told in &some {
                if heads.get(&told.tenant()) == Some(told) {
                    heads.remove(&told.tenant());
                }
            }
        });
    }
}
