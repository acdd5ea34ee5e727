//! Writes a client's link: notices, answers to probes, and each lane's replies in order.

use std::{io, pin::Pin};

use futures::FutureExt;
use keelbox_ledger_client::{ForceId, Landmark, MAX_ENDED_EPOCHS, Reading};
use keelbox_machine::level::Level;
use keelbox_seal::{Power, Role};
use keelbox_wire::Sender;
use tokio::time::{Instant, MissedTickBehavior};

use super::{Connection, Pending, REVIEW, Step, Unanswered};
use crate::{
    protocol::{Answer, HEARTBEAT, Notice, Tenure, ToClient},
    replica::reads,
};

/// Replies are gathered into one write up to this size.
const FLUSH_BYTES: usize = 64 << 10;

/// The last entry, and the edition of the host's landmarks that this leader has judged.
type Progress = (Landmark, Option<u64>);

impl Connection<'_> {
    pub(super) async fn reply(
        &self,
        mut sender: Sender<ToClient>,
        [mut anchors, mut general]: [Unanswered; 2],
    ) -> io::Result<()> {
        let (mut leaders, mut probes) = (self.incarnation.leader.subscribe(), self.probes.subscribe());
        let mut reviews = tokio::time::interval(REVIEW);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut told, mut is_review_due) = (None, true);
        let mut decrees_told = 0;
        let (mut milestone_told, mut epoch_told) = (None, ForceId::default());
        loop {
            if std::mem::take(&mut is_review_due) {
                let notice = self.notice(leaders.borrow_and_update().as_ref().map(|leader| leader.tenure));
                if told.as_ref() != Some(&notice) {
                    sender.feed(&ToClient::Notice(told.insert(notice).clone()))?;
                }
                if self.incarnation.has_revoked(&self.peer) {
                    drop(sender.flush().now_or_never());
                    return Err(io::Error::other("the host is revoked"));
                }
            }
            self.tell_decrees(&mut sender, &mut decrees_told)?;
            self.tell_milestone(&mut sender, &mut milestone_told)?;
            if let Some((_, (Landmark { since, .. }, Some(_)))) = milestone_told
                && since != epoch_told
                && self.incarnation.group.process.machine.levels.allow(Level::TEN)
            {
                let ended = self.incarnation.store.state.lock().epochs().ended;
                sender.feed(&ToClient::Ended(ended.into_iter().take(MAX_ENDED_EPOCHS).collect()))?;
                epoch_told = since;
            }
            sender.flush().await?;
            tokio::select! {
                biased;
                _ = reviews.tick() => is_review_due = true,
                _ = leaders.changed() => is_review_due = true,
                _ = probes.changed() => {
                    let (leader, raft) = (self.incarnation.leader.borrow().clone(), self.incarnation.raft.get());
                    let serving = leader.zip(raft).and_then(|(leader, raft)| leader.serving(raft));
                    let serving = serving.map(|ago| (ago, self.incarnation.time_unasked()));
                    sender.feed(&ToClient::Pong { id: *probes.borrow_and_update(), serving })?;
                }
                reply = self.next_reply(&mut anchors) => sender.feed(&reply)?,
                reply = self.next_reply(&mut general) => {
                    self.tell_decrees(&mut sender, &mut decrees_told)?;
                    sender.feed(&reply)?;
                }
            }
            // Whatever else is ready shares the packet.
            for lane in [&mut anchors, &mut general] {
                while sender.buffered_bytes() < FLUSH_BYTES
                    && let Some(reply) = self.next_reply(lane).now_or_never()
                {
                    self.tell_decrees(&mut sender, &mut decrees_told)?;
                    sender.feed(&reply)?;
                }
            }
        }
    }

    /// A client takes any reply to a read as proof that it has the roster, so this comes before each.
    fn tell_decrees(&self, sender: &mut Sender<ToClient>, told: &mut usize) -> io::Result<()> {
        if !matches!(self.peer.role, Role::Enclave | Role::Archiver) && !self.peer.role.may(Power::Look) {
            return Ok(());
        }
        let news = self.incarnation.administrators().news(told);
        news.map_or(Ok(()), |news| sender.feed(&ToClient::Decrees(news)))
    }

    /// It shares the packet of another message, at most once a heartbeat.
    fn tell_milestone(
        &self,
        sender: &mut Sender<ToClient>,
        told: &mut Option<(Instant, Progress)>,
    ) -> io::Result<()> {
        let is_due = self.peer.role == Role::Enclave
            && sender.buffered_bytes() > 0
            && told.is_none_or(|(at, _)| at.elapsed() >= HEARTBEAT);
        let newest = || {
            let tenure = self.incarnation.leader.borrow().as_ref()?.tenure;
            let passed = self.passed.lock().filter(|(under, _)| *under == tenure).map(|(_, edition)| edition);
            Some((self.incarnation.store.state.lock().landmark()?, passed))
        };
        match is_due.then(newest).flatten().filter(|it| told.is_none_or(|(_, last)| last != *it)) {
            Some(news) => sender.feed(&match told.insert((Instant::now(), news)).1 {
                (landmark, Some(edition)) => ToClient::Passed { edition, landmark },
                (landmark, None) => ToClient::Reached(landmark.entry),
            }),
            None => Ok(()),
        }
    }

    fn notice(&self, leading: Option<Tenure>) -> Notice {
        let (group, state) = (&self.incarnation.group, self.incarnation.store.state.lock());
        let is_holder = self.owner.as_ref().is_some_and(|owner| state.has_copy_on(&owner.host));
        let (revoked, revocations) = match self.peer.role {
            Role::Auditor => Default::default(),
            _ => (state.stored.revoked.clone(), state.stored.revocations.values().cloned().collect()),
        };
        drop(state);
        Notice {
            leading,
            addresses: group.process.directory.whereabouts(group.number),
            is_holder,
            revoked,
            revocations,
            fleet: group.process.machine.levels.standing().fleet,
        }
    }

    /// Cancelling loses nothing, since the batch that is waited for stays in `oldest`.
    async fn next_reply(&self, Unanswered { oldest, others }: &mut Unanswered) -> ToClient {
        loop {
            let Some(pending) = oldest else {
                *oldest = Some(others.recv().await.expect("the link's two halves end together"));
                continue;
            };
            if pending.answers.is_none() {
                pending.answers = self.answers(pending).await;
            }
            let time = if pending.answers.is_some() { (&mut pending.time).await } else { Reading::UNKNOWN };
            if let Some(Pending { id, arrived, answers: Some(answers), .. }) = oldest.take() {
                return ToClient::Reply { id, answers, time, held: arrived.elapsed() };
            }
        }
    }

    /// `None` if the tenure ends first.
    async fn answers(&self, pending: &mut Pending) -> Option<Vec<Answer>> {
        (&mut pending.written).await;
        let mut _turn = None;
        if pending.steps.iter().any(|step| matches!(step, Step::Read(read) if read.is_page_of_heads())) {
            _turn = Some(self.incarnation.group.process.paging.acquire().await);
            tokio::task::yield_now().await;
        }
        let written = Pin::new(&mut pending.written).take_output()?.ok()?;
        if written.len() == pending.steps.len() {
            return Some(written);
        }
        let (state, mut written) = (self.incarnation.store.state.lock(), written.into_iter());
        let answer = |step| match step {
            Step::Written => written.next().expect("each write has an answer"),
            Step::Read(asked) => match reads::answer(&state, &pending.leader, asked) {
                Answer::Head(Some(head)) if self.peer.is_barred_from(&head) => Answer::Forbidden,
                answer => answer,
            },
            Step::Refused(answer) => answer,
        };
        Some(pending.steps.drain(..).map(answer).collect())
    }
}
