//! Asks a replica's peers for what [`Recovery`](crate::Recovery) needs.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    incarnation::Incarnation,
    messages::{self, Reply, Request},
};
use crate::protocol::{Term, Tier};

/// The pause before a peer that has not answered is asked again.
const ASK_AGAIN: Duration = Duration::from_millis(25);
/// How long a large group's replica waits for the last peer. With all answers it survives more than one old disk.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
/// How often a replica says whom it is waiting for.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

impl Incarnation {
    /// Runs the open round to its end, however long that takes.
    pub async fn ask_peers(&self, nonce: u128) -> Term {
        let peers = self.recovery.lock().waiting_for().to_vec();
        let all = join_all(peers.iter().map(|&peer| self.ask_peer(peer, nonce, None)));
        let all_but_one = async {
            let absent = loop {
                let absent = self.recovery.lock().may_leave_out();
                sleep(if absent.is_some() { WAIT_FOR_ALL } else { ASK_AGAIN }).await;
                if let Some(absent) = absent {
                    break absent;
                }
            };
            let others = peers.iter().filter(|&&peer| peer != absent);
            join_all(others.map(|&peer| self.ask_peer(peer, nonce, Some(absent)))).await;
            // One of them may have come back on an empty disk meanwhile.
            if self.recovery.lock().may_leave_out().is_none() {
                return std::future::pending().await;
            }
            tracing::warn!(
                group = self.group.number,
                peer = self.group.members()[absent],
                "going on without a peer"
            );
        };
        tokio::select! {
            biased;
            _ = all => {}
            () = all_but_one => {}
        }
        self.recovery.lock().conclude().expect("enough peers have answered")
    }

    async fn ask_peer(&self, peer: usize, nonce: u128, without: Option<usize>) {
        let mut complained = Instant::now();
        loop {
            let cause = match self.call(&self.calls, peer, Request::Probe { nonce, without }).await {
                Ok(Reply::Report { nonce, report, first_retained, addresses }) => {
                    self.group.process.directory.learn_all(self.group.number, &addresses);
                    match without {
                        None => self.recovery.lock().answered(peer, nonce, report),
                        Some(_) => self.recovery.lock().left_out(peer, nonce, report),
                    }
                    return self.expire(first_retained).await;
                }
                Ok(_) => messages::unexpected(),
                Err(error) => error,
            };
            if complained.elapsed() >= COMPLAINT_INTERVAL {
                let (group, peer) = (self.group.number, &self.group.members()[peer]);
                tracing::warn!(group, peer, %cause, "waiting for a peer: start it, or an empty replacement");
                complained = Instant::now();
            }
            sleep(self.group.process.machine.jitter(ASK_AGAIN)).await;
        }
    }

    /// A replica whose disk is too full to follow the log can still drop what has expired.
    async fn expire(&self, first_retained: [u64; 2]) {
        let store = self.store.clone();
        let expire = move |tier: Tier| store.archive.expire(tier, first_retained[tier as usize]);
        drop(self.store.folder.blocking(move || Tier::BOTH.into_iter().try_for_each(expire)).await);
    }
}
