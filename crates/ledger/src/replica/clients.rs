//! One client's link to one group: checks its batches, hands them to the leader, and replies in order.

use std::{io, pin::Pin, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{MaybeDone, maybe_done},
};
use keelbox_chain::{Owner, Record, Rejection};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Link, Receiver, Sender};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{
    Groups,
    incarnation::Incarnation,
    leader::{Leader, Written},
    presence::Visits,
};
use crate::{
    Verdict,
    protocol::{
        Answer, Batch, HostInfo, MAX_BATCH_OPS, MAX_PAGE_HEADS, NOTICE_INTERVAL, Notice, Op, Read, ToClient,
        ToReplica, Write,
    },
    state::State,
};

/// One link's batches that may be under way. The link is not read while there are more.
const MAX_BATCHES: usize = 64;
/// The time that a client has to name its group, and that group to read its disk.
const OPEN_DEADLINE: Duration = Duration::from_secs(10);
/// What each read of an auditor waits, so that a tenant cannot keep the leader busy.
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

struct Pending {
    id: u64,
    leader: Arc<Leader>,
    steps: Vec<Step>,
    pace: Duration,
    written: MaybeDone<oneshot::Receiver<Written>>,
}

pub(super) async fn serve(groups: Groups, peer: Peer, link: Link) -> io::Result<()> {
    let (sender, mut receiver) = link.split::<ToClient, ToReplica>();
    let ToReplica::Open { group, presence } = timeout(OPEN_DEADLINE, receiver.recv()).await?? else {
        return Err(io::Error::other("a client did not name its group"));
    };
    let group =
        groups.get(&group).ok_or_else(|| io::Error::other("a client named another replica's group"))?;
    let mut incarnations = group.incarnation.subscribe();
    let incarnation = timeout(OPEN_DEADLINE, incarnations.wait_for(Option::is_some))
        .await?
        .map_err(io::Error::other)?
        .clone();
    let incarnation = incarnation.expect("it was waited for");
    let owner = presence.filter(|owner| peer.role == Role::Enclave && owner.host.as_str() == peer.name);
    let connection = Connection { incarnation: &incarnation, peer, owner };
    let (pending, queue) = mpsc::channel(MAX_BATCHES);
    tokio::select! {
        biased;
        ended = connection.reply(sender, queue) => ended,
        ended = connection.receive(receiver, pending) => ended,
        () = incarnation.ended.child_token().cancelled_owned() => Ok(()),
    }
}

struct Connection<'a> {
    incarnation: &'a Incarnation,
    peer: Peer,
    owner: Option<Owner>,
}

impl Connection<'_> {
    async fn receive(
        &self,
        mut receiver: Receiver<ToReplica>,
        pending: mpsc::Sender<Pending>,
    ) -> io::Result<()> {
        let (mut visits, mut serving) = (Visits::default(), false);
        loop {
            let ToReplica::Batch(Batch { id, tenure, ops }) = receiver.recv().await? else {
                return Err(io::Error::other("a client opened its link twice"));
            };
            if self.peer.role == Role::Auditor {
                sleep(AUDITOR_PAUSE * ops.len().max(1) as u32).await;
            }
            if ops.len() > MAX_BATCH_OPS {
                return Err(io::Error::other(format!("a batch has more than {MAX_BATCH_OPS} operations")));
            }
            // The client will hear that the tenure is over, and send the batch again.
            let Some(leader) =
                self.incarnation.leader.borrow().clone().filter(|leader| leader.tenure == tenure)
            else {
                continue;
            };
            self.incarnation.group.metrics.batches.inc_by((!ops.is_empty()).into());
            let is_busy = !ops.is_empty() && self.peer.role != Role::Auditor;
            let pace = leader.presence.lock().hear(self.owner.as_ref(), is_busy, &mut visits);
            serving = serving || ops.iter().any(is_live_traffic);
            let mut forged = self.check_fences(&ops, serving).await.into_iter();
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
            let written = maybe_done(leader.submit(writes, steps.is_empty()));
            place.send(Pending { id, steps, pace, written, leader });
        }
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
            (Role::Enclave, _) => true,
            (Role::Administrator, op) => !matches!(op, Op::Write(Write::Append(_))),
            (Role::Auditor, Op::Read(Read::Head(name))) => name.as_str() == self.peer.name,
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
        mut queue: mpsc::Receiver<Pending>,
    ) -> io::Result<()> {
        let mut leaders = self.incarnation.leader.subscribe();
        let mut notices = tokio::time::interval(NOTICE_INTERVAL);
        notices.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut oldest = None;
        loop {
            let noticed = tokio::select! {
                biased;
                _ = notices.tick() => true,
                reply = self.next_reply(&mut queue, &mut oldest) => {
                    sender.feed(&reply)?;
                    while sender.buffered_bytes() < FLUSH_BYTES
                        && let Some(reply) = self.next_reply(&mut queue, &mut oldest).now_or_never()
                    {
                        sender.feed(&reply)?;
                    }
                    false
                }
                _ = leaders.changed() => true,
            };
            if noticed {
                let leading = leaders.borrow_and_update().as_ref().map(|leader| leader.tenure);
                let addresses =
                    self.incarnation.group.process.directory.advertised(self.incarnation.group.number);
                sender.feed(&ToClient::Notice(Notice { leading, addresses }))?;
            }
            sender.flush().await?;
        }
    }

    /// Cancelling loses nothing, since the batch that is waited for stays in `oldest`.
    async fn next_reply(
        &self,
        queue: &mut mpsc::Receiver<Pending>,
        oldest: &mut Option<Pending>,
    ) -> ToClient {
        loop {
            let Some(pending) = oldest else {
                *oldest = Some(queue.recv().await.expect("the link's two halves end together"));
                continue;
            };
            (&mut pending.written).await;
            let mut _turn = None;
            if pending.steps.iter().any(|step| matches!(step, Step::Read(Read::Heads { .. }))) {
                _turn = Some(self.incarnation.group.process.paging.acquire().await);
                tokio::task::yield_now().await;
            }
            let Pending { id, leader, steps, pace, mut written } = oldest.take().expect("it was waited for");
            let Some(Ok((written, time))) = Pin::new(&mut written).take_output() else { continue };
            if written.len() == steps.len() {
                return ToClient::Reply { id, answers: written, pace, time };
            }
            let (state, mut written) = (self.incarnation.store.state.lock(), written.into_iter());
            let answer = |step| match step {
                Step::Written => written.next().expect("each write has an answer"),
                Step::Read(asked) => read(&state, &leader, asked),
                Step::Refused(answer) => answer,
            };
            return ToClient::Reply { id, answers: steps.into_iter().map(answer).collect(), pace, time };
        }
    }
}

fn is_live_traffic(op: &Op) -> bool {
    matches!(op, Op::Read(Read::Confirm(..)) | Op::Write(Write::Append(_))) && op.fence().is_none()
}

fn read(state: &State, leader: &Leader, read: Read) -> Answer {
    match read {
        Read::Confirm(tenant, generation) => {
            Answer::Flag(state.chain(tenant).is_some_and(|chain| chain.head.generation() == generation))
        }
        Read::Head(name) => Answer::Head(state.head(&name).cloned()),
        Read::Heads { host, after, limit } => {
            Answer::Heads(state.heads(host.as_ref(), after.as_ref(), limit.min(MAX_PAGE_HEADS)))
        }
        Read::RunSilence(runs) => {
            let presence = leader.presence.lock();
            Answer::Silence(runs.iter().map(|run| presence.run_silence(run)).collect())
        }
        Read::HostSilence(hosts) => {
            let presence = leader.presence.lock();
            Answer::Silence(hosts.iter().map(|host| presence.host_silence(host)).collect())
        }
        Read::Hosts => {
            let info = |(owner, silence): (&Owner, _)| HostInfo {
                owner: owner.clone(),
                silence,
                draining: state.is_draining(&owner.host),
            };
            Answer::Hosts(leader.presence.lock().hosts().map(info).collect())
        }
    }
}
