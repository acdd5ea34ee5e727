//! Runs the rounds of [`Recovery`](crate::Recovery) over the network.

use std::{io, mem, time::Duration};

use futures::future::join_all;
use keelbox_ledger_client::Starts;
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep};

use super::{
    incarnation::Incarnation,
    messages::{self, Reply, Request},
};
use crate::{
    Admission, Judgement, Outvoted, Probe, Recovery,
    protocol::{Tier, lost_disks_advice},
};

/// The pause before a peer that has not answered, or does not agree, is asked again.
pub(super) const ASK_AGAIN: Duration = Duration::from_millis(25);
/// How often a replica says what it is waiting for.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

/// The oldest volume of each tier that is still locked.
type FirstRetained = [u64; 2];

impl Incarnation {
    /// Takes both rounds of a start, however long that takes, and returns its admission and the agreed starts.
    pub async fn agree_with_peers(&self) -> Result<(Admission, Starts), Outvoted> {
        let (mut complained, mut is_first) = (Instant::now(), true);
        loop {
            let (retained, judgement, starts) = self.take_round().await;
            let rivals = match judgement {
                Some(Judgement::Join(admission)) => {
                    self.expire_as_peers_have(retained, &admission).await;
                    return Ok((admission, starts));
                }
                Some(Judgement::Outvoted) => return Err(Outvoted),
                Some(Judgement::Undecided(rivals)) => Some(rivals.map(|it| &self.group.members()[it])),
                None if mem::take(&mut is_first) => continue,
                None => None,
            };
            if complained.elapsed() >= COMPLAINT_INTERVAL {
                let (group, lost) = (self.group.number, self.lost_majority());
                match rivals {
                    _ if !lost.is_empty() => tracing::warn!("{}", lost_disks_advice(group, &lost)),
                    Some([one, other]) => tracing::warn!(
                        group,
                        "{one} and {other} have disks of different histories, and neither has a majority: \
                         start the one with the wrong disk on an empty folder"
                    ),
                    None => tracing::warn!(
                        group,
                        "the peers name different starts of a replica: is one running twice?"
                    ),
                }
                complained = Instant::now();
            }
            sleep(self.group.process.machine.jitter(ASK_AGAIN)).await;
        }
    }

    /// Runs a round that may lower the floor.
    pub async fn ask_again(&self) {
        self.take_round().await;
    }

    /// Asks until every peer that is needed has answered, and concludes.
    async fn take_round(&self) -> (Vec<(usize, FirstRetained)>, Option<Judgement>, Starts) {
        let nonce = u128::from_le_bytes(self.group.process.machine.random());
        {
            let mut recovery = self.recovery.lock();
            let own = recovery.report(self.store.report());
            recovery.ask(nonce, own);
        }
        let mut changes = self.needs_changed.subscribe();
        loop {
            let asking =
                join_all(self.group.peers().map(|peer| async move { (peer, self.ask_peer(peer).await) }));
            let retained = tokio::select! {
                biased;
                _ = changes.changed() => continue,
                retained = asking => retained,
            };
            let recovery = self.recovery.lock();
            if recovery.waiting_for().is_empty() {
                let (judgement, starts) = self.conclude(recovery);
                return (retained, judgement, starts);
            }
        }
    }

    fn conclude(&self, mut recovery: MutexGuard<Recovery>) -> (Option<Judgement>, Starts) {
        let judgement = recovery.conclude();
        // Under the lock, so that no peer is told of a floor together with a log that has yet to be judged.
        if let Some(Judgement::Join(admission)) = &judgement {
            self.store.log.admit(admission);
        }
        (judgement, recovery.starts().clone())
    }

    /// The names of the members with lost disks, if they are too many for the group to go on.
    pub fn lost_majority(&self) -> Vec<String> {
        self.group.names(self.recovery.lock().lost_majority().unwrap_or_default())
    }

    /// A replica whose disk is too full to follow the log can still drop what has expired in its own history.
    async fn expire_as_peers_have(&self, retained: Vec<(usize, FirstRetained)>, admission: &Admission) {
        for (_, first) in retained.into_iter().filter(|(peer, _)| !admission.outvoted.contains(*peer)) {
            let store = self.store.clone();
            let expire = move |tier: Tier| store.expire(tier, first[tier as usize]);
            drop(self.store.folder.blocking(move || Tier::BOTH.into_iter().try_for_each(expire)).await);
        }
    }

    async fn ask_peer(&self, peer: usize) -> FirstRetained {
        let (mut complained, mut retained) = (Instant::now(), FirstRetained::default());
        let next_probe = || self.recovery.lock().probe_for(peer);
        while let Some(probe) = next_probe() {
            let failure = self.probe(peer, probe).await.map(|first| retained = first).err();
            // The peer has answered, or has said which of its starts the next probe must name.
            if next_probe() != Some(probe) {
                continue;
            }
            if complained.elapsed() >= COMPLAINT_INTERVAL {
                let (group, peer) = (self.group.number, &self.group.members()[peer]);
                let cause = failure.unwrap_or_else(messages::other_start);
                tracing::warn!(group, peer, %cause, "waiting for a peer: start it, or see `keelbox ledger give-up`");
                complained = Instant::now();
            }
            sleep(self.group.process.machine.jitter(ASK_AGAIN)).await;
        }
        retained
    }

    async fn probe(&self, peer: usize, probe: Probe) -> io::Result<FirstRetained> {
        let (_, (reply, _)) = self.call_any_start(&self.calls, peer, Request::Probe(probe)).await?;
        let Reply::Report { nonce, starts, report, first_retained, addresses } = reply else {
            return Err(messages::unexpected());
        };
        self.group.process.directory.learn_all(self.group.number, &addresses);
        self.hear_report(peer, &report);
        let mut recovery = self.recovery.lock();
        recovery.answered(peer, nonce, &starts, report);
        self.note_starts(&recovery);
        Ok(first_retained)
    }

    pub fn first_retained(&self) -> FirstRetained {
        Tier::BOTH.map(|tier| self.store.state.lock().catalogue(tier).retained().start)
    }
}
