//! Reads a client's link, and notes that its host is alive.

use std::{io, time::Duration};

use keelbox_ledger_client::{Landmark, MAX_LANDMARKS};
use keelbox_seal::Role;
use keelbox_wire::Receiver;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, MissedTickBehavior, sleep},
};

use super::{Arrival, Connection, Leader, REVIEW};
use crate::{
    protocol::{Batch, HEARTBEAT, MAX_BATCH_OPS, Members, Tenure, ToReplica},
    replica::reach::WINDOW,
};

/// A link is closed after this many reviews without a message.
const SILENT_REVIEWS: u32 = 10;
/// What each message and each read of an auditor waits, so that a tenant cannot keep the leader busy.
const AUDITOR_PAUSE: Duration = Duration::from_millis(10);

/// When a host's message was last noted, what it said, and under which tenure.
type Noted = (Instant, (Members, Option<Tenure>));

impl Connection<'_> {
    pub(super) async fn receive(
        &self,
        mut receiver: Receiver<ToReplica>,
        arrivals: [mpsc::Sender<Arrival>; 2],
    ) -> io::Result<()> {
        let mut reviews = tokio::time::interval(REVIEW);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent, mut noted) = (0, None);
        while silent < SILENT_REVIEWS {
            let message = tokio::select! {
                biased;
                message = receiver.recv() => message,
                _ = reviews.tick() => {
                    silent += 1;
                    continue;
                }
            };
            silent = 0;
            if matches!(&message, Ok(ToReplica::Batch(batch)) if batch.ops.len() > MAX_BATCH_OPS) {
                return Err(io::Error::other(format!("a batch has more than {MAX_BATCH_OPS} operations")));
            }
            let (at, leader) = (Instant::now(), self.incarnation.leader.borrow().clone());
            let (batch, unreachable) = match message {
                Ok(ToReplica::Open { .. }) => return Err(io::Error::other("a client opened its link twice")),
                Ok(ToReplica::Batch(batch @ Batch { unreachable, .. })) => (Some(batch), unreachable),
                Ok(ToReplica::Decrees(decrees)) if self.peer.role == Role::Enclave => {
                    self.incarnation.administrators().learn(&decrees);
                    continue;
                }
                Ok(ToReplica::Decrees(_)) => {
                    return Err(io::Error::other("only a host may give decrees back"));
                }
                Ok(ToReplica::Landmarks { edition, landmarks }) => {
                    if self.peer.role != Role::Enclave || landmarks.len() > MAX_LANDMARKS {
                        return Err(io::Error::other("only a host may give landmarks, and only a few"));
                    }
                    let host = self.peer.name.parse().map_err(io::Error::other)?;
                    // A tenure that ends first takes no more batches, and the next one is given these again.
                    if let Some(leader) = leader
                        && self.incarnation.judge_landmarks(&leader, host, &landmarks).await.is_some()
                    {
                        *self.passed.lock() = Some((leader.tenure, edition));
                    } else {
                        self.unjudged.send_replace(landmarks);
                    }
                    continue;
                }
                Ok(ToReplica::Probe { id, unreachable }) => {
                    self.probes.send_replace(id);
                    (None, unreachable)
                }
                Err(error) => {
                    // A client that cannot reach this replica closes the link, and lives on.
                    let was_well =
                        noted.is_some_and(|(_, (it, _)): Noted| !it.contains(self.incarnation.group.me));
                    if let (Some(leader), Some(owner), true) = (leader, &self.owner, was_well) {
                        leader.presence.lock().hung_up(&owner.run, self.number);
                    }
                    return Err(error);
                }
            };
            self.note(at, unreachable, leader.as_deref(), &mut noted);
            if self.peer.role == Role::Auditor {
                sleep(AUDITOR_PAUSE * batch.as_ref().map_or(1, |it| it.ops.len().max(1)) as u32).await;
            }
            // Otherwise the client will hear that the tenure is over, and send the batch again.
            if let Some((batch, leader)) = batch.zip(leader).filter(|(batch, it)| it.tenure == batch.tenure) {
                arrivals[batch.lane as usize]
                    .send(Arrival { batch, at, leader })
                    .await
                    .map_err(io::Error::other)?;
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Has the leader judge what this replica was given while it did not lead.
    pub(super) async fn pass_landmarks_on(&self, mut unjudged: watch::Receiver<Vec<Landmark>>) -> ! {
        loop {
            unjudged.changed().await.expect("the link has the sender");
            let landmarks = unjudged.borrow_and_update().clone();
            if let Some(owner) = &self.owner {
                self.incarnation.pass_on(owner, &landmarks).await;
            }
        }
    }

    /// Notes that a host was heard, unless it said the same a moment ago.
    fn note(&self, at: Instant, unreachable: Members, leader: Option<&Leader>, noted: &mut Option<Noted>) {
        let news = (unreachable, leader.map(|leader| leader.tenure));
        if self.peer.role != Role::Enclave
            || noted.is_some_and(|(then, it)| it == news && at - then < HEARTBEAT / 4)
        {
            return;
        }
        // A host that only watches the group speaks seldom, and has no say in who leads it.
        if noted.replace((at, news)).is_some_and(|(then, _)| at - then <= WINDOW) {
            self.incarnation.words.lock().hear(&self.peer.name, unreachable, at);
        }
        if let Some((leader, owner)) = leader.zip(self.owner.as_ref()) {
            leader.presence.lock().hear(owner, self.number);
        }
    }
}
