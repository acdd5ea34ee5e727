//! Runs the rounds of [`Recovery`](crate::Recovery) over the network.

use std::{io, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{
    incarnation::Incarnation,
    messages::{self, Reply, Request},
};
use crate::{
    Probe,
    protocol::{Term, Tier},
};

/// The pause before a peer that has not answered, or does not agree, is asked again.
pub(super) const ASK_AGAIN: Duration = Duration::from_millis(25);
/// How often a replica says what it is waiting for.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

impl Incarnation {
    /// Takes both rounds of a start, however long that takes, and returns the highest vote.
    pub async fn agree_with_peers(&self) -> Term {
        if let Some(vote) = self.ask_peers().await {
            return vote;
        }
        let mut complained = Instant::now();
        loop {
            if let Some(vote) = self.ask_peers().await {
                return vote;
            }
            if complained.elapsed() >= COMPLAINT_INTERVAL {
                let group = self.group.number;
                tracing::warn!(group, "the peers name different starts of a replica: is one running twice?");
                complained = Instant::now();
            }
            sleep(self.group.process.machine.jitter(ASK_AGAIN)).await;
        }
    }

    /// Runs one round, until every peer has answered. Returns the highest vote if both rounds are done.
    pub async fn ask_peers(&self) -> Option<Term> {
        let (nonce, own) =
            (u128::from_le_bytes(self.group.process.machine.random()), self.store.log.report());
        self.recovery.lock().ask(nonce, own);
        join_all(self.group.peers().map(|peer| self.ask_peer(peer))).await;
        self.recovery.lock().conclude()
    }

    async fn ask_peer(&self, peer: usize) {
        let mut complained = Instant::now();
        let next_probe = || self.recovery.lock().probe_for(peer);
        while let Some(probe) = next_probe() {
            let failure = self.probe(peer, probe).await.err();
            // The peer has answered, or has said which of its starts the next probe must name.
            if next_probe() != Some(probe) {
                continue;
            }
            if complained.elapsed() >= COMPLAINT_INTERVAL {
                let (group, peer) = (self.group.number, &self.group.members()[peer]);
                let cause = failure.unwrap_or_else(messages::other_start);
                tracing::warn!(group, peer, %cause, "waiting for a peer: start it, or an empty replacement");
                complained = Instant::now();
            }
            sleep(self.group.process.machine.jitter(ASK_AGAIN)).await;
        }
    }

    async fn probe(&self, peer: usize, probe: Probe) -> io::Result<()> {
        let (_, (reply, _)) = self.call_any_start(&self.calls, peer, Request::Probe(probe)).await?;
        let Reply::Report { nonce, starts, report, first_retained, addresses } = reply else {
            return Err(messages::unexpected());
        };
        self.group.process.directory.learn_all(self.group.number, &addresses);
        {
            let mut recovery = self.recovery.lock();
            recovery.answered(peer, nonce, &starts, report);
            self.note_starts(&recovery);
        }
        // A replica whose disk is too full to follow the log can still drop what has expired.
        let store = self.store.clone();
        let expire = move |tier: Tier| store.archive.expire(tier, first_retained[tier as usize]);
        drop(self.store.folder.blocking(move || Tier::BOTH.into_iter().try_for_each(expire)).await);
        Ok(())
    }

    /// The oldest volume of each tier that is still locked.
    pub fn first_retained(&self) -> [u64; 2] {
        Tier::BOTH.map(|tier| self.store.state.lock().catalogue(tier).retained().start)
    }
}
