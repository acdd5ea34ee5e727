//! Runs the steps by which [`Recovery`](crate::Recovery) excuses a member: after a long silence, before a planned stop, or
//! on the administrator's order.

use std::{io, time::Duration};

use futures::future::try_join_all;
use keelbox_ledger_client::Order;
use keelbox_machine::planted::{self, Bug};
use tokio::time::{Instant, sleep, timeout};

use super::{
    absence::{self, PATIENCE, PeerView},
    duties::POLL_INTERVAL,
    incarnation::Incarnation,
    messages::{Progress, Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{Standing, View, protocol::Members};

/// For how long a replica that is told to stop tries to have its dead peers excused.
const STOP_DEADLINE: Duration = Duration::from_secs(3);

impl Incarnation {
    pub fn peers_that(&self, are: impl Fn(&PeerView, Instant) -> bool) -> Members {
        let (peers, now) = (self.peers.lock(), Instant::now());
        self.group.peers().filter(|&peer| are(&peers[peer], now)).collect()
    }

    pub fn members_that_are(&self, standing: Standing) -> Members {
        self.recovery.lock().members_that_are(standing)
    }

    /// Whether it has all that any earlier start of it acknowledged.
    pub fn is_sound(&self) -> bool {
        self.is_witness() && !self.is_behind() && !self.store.lost.is_set()
    }

    /// Runs while Raft does.
    pub async fn excuse_the_silent(&self) -> io::Result<()> {
        tokio::select! {
            biased;
            ended = self.watch_silences() => ended,
            ended = self.exchange_whenever_marked() => ended,
        }
    }

    /// Silence is counted in ticks that this process really ran, so that its own pause blames nobody.
    async fn watch_silences(&self) -> io::Result<()> {
        let mut silences = vec![Duration::ZERO; self.group.members().len()];
        loop {
            sleep(POLL_INTERVAL).await;
            // One that returns gets all the patience again, even if it is gone by the next tick.
            let silent = self.peers_that(PeerView::is_silent) - self.members_that_are(Standing::Excused);
            for (member, silence) in silences.iter_mut().enumerate() {
                *silence = if silent.contains(member) { *silence + POLL_INTERVAL } else { Duration::ZERO };
            }
            let overdue: Members = silent.iter().filter(|&peer| silences[peer] >= PATIENCE).collect();
            self.mark(overdue | (silent & self.members_that_are(Standing::Marked))).await?;
        }
    }

    /// Takes the first step for the `dead`, if all the rest miss them too and are fit for the second.
    async fn mark(&self, dead: Members) -> io::Result<()> {
        let dead = dead - self.members_that_are(Standing::Excused);
        if dead.is_empty() || !self.is_sound() {
            return Ok(());
        }
        let present = self.members_that_are(Standing::Present).without(self.group.me);
        let present = Vec::from_iter(present.iter().map(|peer| (peer, self.peers.lock()[peer].clone())));
        let marked = self.recovery.lock().marking(absence::to_mark(dead, &present, Instant::now()));
        self.raise(marked.unwrap_or_default()).await
    }

    async fn exchange_whenever_marked(&self) -> io::Result<()> {
        let mut changes = self.needs_changed.subscribe();
        loop {
            let (partners, view) = {
                let recovery = self.recovery.lock();
                (recovery.partners(), recovery.view())
            };
            match partners {
                None => drop(changes.changed().await),
                Some(_) if !self.is_sound() => sleep(ASK_AGAIN).await,
                Some(partners) => tokio::select! {
                    biased;
                    () = self.wait_until(|| self.recovery.lock().view() != view) => {}
                    done = self.exchange_and_excuse(partners, &view) => done?,
                },
            }
        }
    }

    async fn exchange_and_excuse(&self, partners: Members, view: &View) -> io::Result<()> {
        try_join_all(partners.iter().map(|peer| self.exchange_with(peer, view))).await?;
        let excused = self.recovery.lock().excusing();
        self.raise(excused.unwrap_or_default()).await
    }

    async fn exchange_with(&self, peer: usize, view: &View) -> io::Result<()> {
        self.await_progress(peer, |it| it.view == *view).await;
        if !planted::is_on(Bug::ExcusesWithoutAnchors) {
            self.take_over_anchors_of(peer).await?;
        }
        // Its log is read after its anchors, since a witness drops an anchor once it has applied it.
        let Progress { vote, last, .. } = self.await_progress(peer, |it| it.view == *view).await;
        // Raft brings both. A log that Raft orders no earlier has every committed entry of the peer's.
        let log = &self.store.log;
        self.wait_until(|| log.vote() >= vote && log.durable() >= last && !self.store.is_installing()).await;
        log.adopt(vote).await?;
        self.recovery.lock().took_from(peer, view);
        self.await_progress(peer, |it| it.view == *view && it.has_exchanged).await;
        self.recovery.lock().peer_has_exchanged(peer, view);
        Ok(())
    }

    async fn await_progress(&self, peer: usize, is_enough: impl Fn(&Progress) -> bool) -> Progress {
        loop {
            match self.call(&self.calls, peer, Request::Progress).await {
                Ok(Reply::Progress(Some(progress))) if is_enough(&progress) => return progress,
                _ => sleep(ASK_AGAIN).await,
            }
        }
    }

    async fn wait_until(&self, holds: impl Fn() -> bool) {
        while !holds() {
            sleep(ASK_AGAIN).await;
        }
    }

    /// What a peer is told in the second step.
    pub fn progress(&self) -> Option<Progress> {
        let (is_sound, recovery) = (self.is_sound(), self.recovery.lock());
        // Under the lock, the vote and the log cover all that was done for the starts that this view no longer names.
        let (admitted, last) = (self.admitted.of_replaced_starts(&recovery), self.store.log.last());
        let (vote, has_exchanged) = (self.store.log.vote(), recovery.has_exchanged());
        (is_sound && admitted <= last).then(|| Progress { view: recovery.view(), vote, last, has_exchanged })
    }

    /// Has every peer that is dead by now excused, if the rest are a majority. Its own next start would wait for them.
    pub async fn excuse_before_stopping(&self) {
        let began = Some(Instant::now());
        let excuse = async {
            while self.is_sound() {
                let unheard =
                    self.peers_that(|it, _| it.heard <= began) - self.members_that_are(Standing::Excused);
                let rest = self.peers_that(|it, now| !it.is_absent(now));
                let standings = self.recovery.lock().standings().clone();
                let lagging =
                    self.peers_that(|it, _| it.health.as_ref().is_some_and(|it| it.standings != standings));
                let unsettled = unheard | self.members_that_are(Standing::Marked) | (rest & lagging);
                // A peer that has just restarted is absent only until its next poll.
                let silent = self.peers_that(PeerView::is_silent);
                let has_majority = 2 * silent.count() < self.group.members().len();
                let dead = unheard & silent;
                if unsettled.is_empty() || !has_majority || self.mark(dead).await.is_err() {
                    break;
                }
                sleep(ASK_AGAIN).await;
            }
        };
        drop(timeout(STOP_DEADLINE, excuse).await);
    }

    /// Whether this start obeys an order to go on without `absent`.
    pub async fn give_up(&self, order: &Order, absent: Members) -> bool {
        let marked = {
            let recovery = self.recovery.lock();
            recovery.marking(absent).filter(|_| recovery.is_named_by(order))
        };
        let Some(marked) = marked else { return false };
        if self.raise(marked).await.is_err() {
            return false;
        }
        let may_wait = self.raft.get().is_none() || self.is_behind();
        let mut recovery = self.recovery.lock();
        let needed = recovery.needed();
        let skips = recovery.give_up(absent);
        if recovery.needed() != needed {
            tracing::warn!(group = self.group.number, absent = ?self.group.names(absent), "the administrator has given up");
            self.needs_changed.send_replace(());
        }
        // It has counted the lost disks without them, so the order is for its next start.
        if recovery.has_agreed() && may_wait && !(needed & absent).is_empty() {
            self.ended.cancel();
        }
        skips || recovery.has_agreed()
    }
}
