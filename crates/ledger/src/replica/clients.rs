//! One client's link to one group: checks its batches, hands them to the leader, and replies in each lane's order.
//!
//! A client that keeps to its window is always read, and its probes are answered at once. So neither end takes a
//! slow disk or a storm of boots for the other's silence.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done, ready},
};
use keelbox_chain::{Owner, Record, Rejection, TenantName};
use keelbox_ledger_client::Reading;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Link, Receiver, Sender};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, MissedTickBehavior, sleep, timeout},
};

use super::{
    group::Group,
    incarnation::Incarnation,
    leader::{Leader, Written},
    reads,
};
use crate::{
    State, Verdict,
    protocol::{
        Answer, Batch, HEARTBEAT, Lane, MAX_BATCH_OPS, MAX_BATCHES, Members, Notice, Op, Read, Tenure,
        ToClient, ToReplica, Write,
    },
};

/// The time that a client has to open its link.
const OPEN_DEADLINE: Duration = Duration::from_secs(10);
/// How often a link's notice is looked at, and after how many looks without a message the link is closed.
const REVIEW: Duration = Duration::from_secs(1);
const SILENT_REVIEWS: u32 = 10;
/// What each message and each read of an auditor waits, so that a tenant cannot keep the leader busy.
const AUDITOR_PAUSE: Duration = Duration::from_millis(10);
/// Replies are gathered into one write up to this size.
const FLUSH_BYTES: usize = 64 << 10;

/// How one operation will be answered.
enum Step {
    /// With the next of the log's answers.
    Written,
    Read(Read),
    Refused(Answer),
}

struct Arrival {
    batch: Batch,
    at: Instant,
    leader: Arc<Leader>,
}

struct Pending {
    id: u64,
    arrived: Instant,
    leader: Arc<Leader>,
    steps: Vec<Step>,
    written: MaybeDone<oneshot::Receiver<Written>>,
    /// Known as soon as its round is over, and then waiting only for the time.
    answers: Option<Vec<Answer>>,
    time: BoxFuture<'static, Reading>,
}

pub(super) async fn serve(group: Arc<Group>, peer: Peer, link: Link) -> io::Result<()> {
    let (sender, mut receiver) = link.split::<ToClient, ToReplica>();
    let ToReplica::Open { presence } = timeout(OPEN_DEADLINE, receiver.recv()).await?? else {
        return Err(io::Error::other("a client did not open its link"));
    };
    let incarnation = group.await_incarnation().await?;
    let owner = presence.filter(|owner| peer.role == Role::Enclave && owner.host.as_str() == peer.name);
    let number = group.process.links.fetch_add(1, Relaxed);
    let connection = Connection {
        incarnation: &incarnation,
        peer,
        owner,
        number,
        is_serving: false.into(),
        probes: watch::Sender::new(0),
    };
    let (anchor_arrivals, anchors, anchor_replies) = connection.lane();
    let (general_arrivals, general, general_replies) = connection.lane();
    // Replying comes first, so that a revoked host's first batch is never read.
    tokio::select! {
        biased;
        ended = connection.reply(sender, [anchor_replies, general_replies]) => ended,
        ended = connection.receive(receiver, [anchor_arrivals, general_arrivals]) => ended,
        ended = anchors => ended,
        ended = general => ended,
        () = incarnation.ended.child_token().cancelled_owned() => Ok(()),
    }
}

struct Connection<'a> {
    incarnation: &'a Arc<Incarnation>,
    peer: Peer,
    owner: Option<Owner>,
    number: u64,
    /// Its client has sent anchors or confirmations, so it is past its boot.
    is_serving: AtomicBool,
    /// The newest probe.
    probes: watch::Sender<u64>,
}

/// One lane's batches that the leader has, oldest first.
struct Unanswered {
    /// The one that is being waited for.
    oldest: Option<Pending>,
    others: mpsc::Receiver<Pending>,
}

impl Connection<'_> {
    /// Where a lane's batches go in, the work of submitting them, and where they come out.
    fn lane(&self) -> (mpsc::Sender<Arrival>, impl Future<Output = io::Result<()>>, Unanswered) {
        let (arrivals, unchecked) = mpsc::channel(MAX_BATCHES);
        let (pending, others) = mpsc::channel(MAX_BATCHES);
        (arrivals, self.submit(unchecked, pending), Unanswered { oldest: None, others })
    }

    async fn receive(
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

    /// Notes that a host was heard, unless it said the same a moment ago.
    fn note(&self, at: Instant, unreachable: Members, leader: Option<&Leader>, noted: &mut Option<Noted>) {
        let news = (unreachable, leader.map(|leader| leader.tenure));
        if self.peer.role != Role::Enclave
            || noted.is_some_and(|(then, it)| it == news && at - then < HEARTBEAT / 4)
        {
            return;
        }
        *noted = Some((at, news));
        self.incarnation.words.lock().hear(&self.peer.name, unreachable, at);
        if let Some((leader, owner)) = leader.zip(self.owner.as_ref()) {
            leader.presence.lock().hear(owner, self.number);
        }
    }

    async fn submit(
        &self,
        mut arrivals: mpsc::Receiver<Arrival>,
        pending: mpsc::Sender<Pending>,
    ) -> io::Result<()> {
        while let Some(Arrival { batch: Batch { id, lane, mut ops, .. }, at, leader }) = arrivals.recv().await
        {
            self.incarnation.group.metrics.batches.inc();
            if ops.iter().any(is_live_traffic) {
                self.is_serving.store(true, Relaxed);
            }
            let time = if ops.iter().any(|op| is_live_traffic(op) || op.fence().is_some()) {
                self.incarnation.time_batch(&leader, &mut ops).await
            } else {
                ready(self.incarnation.time_unasked()).boxed()
            };
            if lane == Lane::Anchors && !ops.iter().all(is_live_traffic) {
                return Err(io::Error::other("the lane for anchors has other operations"));
            }
            let mut forged = self.check_fences(&ops, self.is_serving.load(Relaxed)).await.into_iter();
            let mut writes = Vec::with_capacity(ops.len());
            let plan = |op: Op| match (self.refusal(&op, &mut forged), op) {
                (Some(answer), _) => Step::Refused(answer),
                (None, Op::Read(read)) => Step::Read(read),
                (None, Op::Write(write)) => {
                    writes.push(write);
                    Step::Written
                }
            };
            let steps: Vec<_> = ops.into_iter().map(plan).collect();
            let place = pending.reserve().await.map_err(io::Error::other)?;
            let written = match lane {
                Lane::Anchors => leader.submit(writes),
                Lane::General => {
                    leader.submit_collected(writes, heads_read(&self.incarnation.store.state.lock(), &steps))
                }
            };
            place.send(Pending {
                id,
                arrived: at,
                leader,
                steps,
                written: maybe_done(written),
                answers: None,
                time,
            });
        }
        Ok(())
    }

    /// For each fence, whether its signature is bad. Its chain's head checks that it names the right key.
    async fn check_fences(&self, ops: &[Op], serving: bool) -> Vec<bool> {
        let fences: Vec<_> = ops.iter().filter_map(Op::fence).cloned().collect();
        if fences.is_empty() || self.peer.role != Role::Enclave {
            return Vec::new();
        }
        let process = &self.incarnation.group.process;
        let _turn = if serving { &process.serving } else { &process.booting }.acquire().await;
        let forged = |record: &Record| {
            record.fence().is_none_or(|it| record.verify(&it.descriptor.public_key).is_err())
        };
        process.machine.blocking(move || fences.iter().map(forged).collect()).await
    }

    /// The answer to an operation that must not go ahead.
    fn refusal(&self, op: &Op, forged: &mut impl Iterator<Item = bool>) -> Option<Answer> {
        let allowed = match (self.peer.role, op) {
            (_, Op::Write(write)) if write.is_leaders_own() => false,
            (Role::Enclave, op) => !matches!(op, Op::Write(Write::Revoke(_))),
            (Role::Administrator, op) => op.record().is_none(),
            (Role::Auditor, Op::Read(Read::Head(name))) => self.peer.audits(name),
            _ => false,
        };
        if !allowed {
            return Some(Answer::Forbidden);
        }
        let name = &op.fence()?.fence()?.descriptor.name;
        let why = if forged.next().unwrap_or(true) {
            Rejection::BadSignature
        } else if self.incarnation.group.process.config.bundle.ledger.group_of(name)
            != self.incarnation.group.number
        {
            Rejection::WrongTenant
        } else {
            return None;
        };
        Some(Answer::Verdict(Verdict::Rejected { head: None, why }))
    }

    async fn reply(
        &self,
        mut sender: Sender<ToClient>,
        [mut anchors, mut general]: [Unanswered; 2],
    ) -> io::Result<()> {
        let (mut leaders, mut probes) = (self.incarnation.leader.subscribe(), self.probes.subscribe());
        let mut reviews = tokio::time::interval(REVIEW);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut told, mut is_review_due) = (None, true);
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
                reply = self.next_reply(&mut general) => sender.feed(&reply)?,
            }
            // Whatever else is ready shares the packet.
            for lane in [&mut anchors, &mut general] {
                while sender.buffered_bytes() < FLUSH_BYTES
                    && let Some(reply) = self.next_reply(lane).now_or_never()
                {
                    sender.feed(&reply)?;
                }
            }
        }
    }

    fn notice(&self, leading: Option<Tenure>) -> Notice {
        let (group, state) = (&self.incarnation.group, self.incarnation.store.state.lock());
        let is_holder = self.owner.as_ref().is_some_and(|owner| state.has_copy_on(&owner.host));
        let revoked =
            if self.peer.role == Role::Auditor { Default::default() } else { state.stored.revoked.clone() };
        drop(state);
        Notice { leading, addresses: group.process.directory.advertised(group.number), is_holder, revoked }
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
        if pending.steps.iter().any(|step| matches!(step, Step::Read(Read::Heads { .. }))) {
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

/// The tenants whose heads a batch reads, or `None` if it lists them all. A tenant that comes to a host later
/// has had a fence since the read began, so none of its anchors was acknowledged before.
fn heads_read(state: &State, steps: &[Step]) -> Option<Vec<TenantName>> {
    let mut names = Vec::new();
    for step in steps {
        match step {
            Step::Read(Read::Head(name)) => names.push(name.clone()),
            Step::Read(Read::Heads { host, .. }) => names.extend(state.names_on(host.as_ref()?).cloned()),
            _ => {}
        }
    }
    Some(names)
}

fn is_live_traffic(op: &Op) -> bool {
    matches!(op, Op::Read(Read::Confirm(..))) || op.record().is_some_and(|record| record.fence().is_none())
}

/// When a host's message was last noted, what it said, and under which tenure.
type Noted = (Instant, (Members, Option<Tenure>));
