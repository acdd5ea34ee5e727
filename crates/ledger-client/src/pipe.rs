//! Many tenants' anchors and confirmations from one task, with no channel or future for each.
//!
//! Each is decided by whichever answers first: a majority of its group's witnesses, or the leader.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    future::poll_fn,
    mem,
    task::{Context, Poll},
};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{FuturesOrdered, FuturesUnordered},
};
use keelbox_chain::{Generation, Record, Rejection, TenantId};
use keelbox_machine::planted::{self, Bug};
use tokio::sync::mpsc;

use crate::{
    Client, LedgerTime, Verdict,
    exchange::Route,
    group::Request,
    outbox::{Call, Caller, Mailbox},
    protocol::{Answer, Op, Read, Write},
};

/// The answer to one operation of a [`Pipe`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Verdict(Verdict),
    /// Whether the generation is the tenant's newest.
    Confirmed(bool),
    /// The same from the leader, so the time that has been heard is no earlier than the call.
    Timed(bool),
}

/// A queue of tagged operations, and one stream of their outcomes.
///
/// An operation is sent until it is answered or cancelled, or the pipe is dropped. Each tenant's outcomes of one
/// kind come in the order of its operations. The caller bounds how many are open.
pub struct Pipe<Tag> {
    client: Client,
    mailbox: Mailbox,
    answers: mpsc::UnboundedReceiver<Vec<(u64, Op, Answer)>>,
    /// For each group, the calls since the last flush.
    unflushed: Vec<Vec<(Call, Route)>>,
    /// The calls whose outcomes have not been given out, oldest first.
    open: HashMap<(TenantId, Kind), VecDeque<Open<Tag>>>,
    calls: u64,
    /// Verdicts that are being looked up in the history.
    lookups: FuturesUnordered<BoxFuture<'static, (TenantId, u64, Verdict)>>,
    /// Anchors to send again, once the leader has collected the witnessed ones before them.
    resends: FuturesOrdered<BoxFuture<'static, (TenantId, u64, Op)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Anchor,
    Confirmation,
    Timed,
}

struct Open<Tag> {
    number: u64,
    group: usize,
    generation: Generation,
    tag: Tag,
    /// Known, and waiting for those before it.
    outcome: Option<Outcome>,
    /// The leader has once found a gap before it.
    has_met_gap: bool,
}

impl Client {
    pub fn pipe<Tag>(&self) -> Pipe<Tag> {
        let (mailbox, answers) = mpsc::unbounded_channel();
        Pipe {
            client: self.clone(),
            mailbox,
            answers,
            unflushed: (0..self.groups()).map(|_| Vec::new()).collect(),
            open: HashMap::new(),
            calls: 0,
            lookups: FuturesUnordered::new(),
            resends: FuturesOrdered::new(),
        }
    }
}

impl<Tag> Pipe<Tag> {
    /// Appends an anchor to its chain, from the next [`flush`](Self::flush) on.
    pub fn append(&mut self, group: usize, anchor: Record, tag: Tag) {
        let number = self.open(group, (anchor.tenant(), Kind::Anchor), anchor.generation(), tag);
        self.queue(group, number, Op::Write(Write::Append(anchor)), Route::WitnessesOrLeader);
    }

    /// [`append`](Self::append) for an anchor that the ledger must reject once its time is past `deadline`. Only the
    /// leader answers it, so the time that has been heard by then is no earlier than the call.
    pub fn append_by(&mut self, group: usize, anchor: Record, deadline: LedgerTime, tag: Tag) {
        let number = self.open(group, (anchor.tenant(), Kind::Anchor), anchor.generation(), tag);
        self.queue(group, number, Op::Write(Write::AppendBy(anchor, deadline)), Route::Leader);
    }

    /// As [`Client::confirm`], from the next [`flush`](Self::flush) on.
    pub fn confirm(&mut self, group: usize, tenant: TenantId, generation: Generation, tag: Tag) {
        let number = self.open(group, (tenant, Kind::Confirmation), generation, tag);
        self.queue(group, number, Op::Read(Read::Confirm(tenant, generation)), Route::WitnessesOrLeader);
    }

    /// [`confirm`](Self::confirm) for a reply that needs the time.
    pub fn confirm_with_time(&mut self, group: usize, tenant: TenantId, generation: Generation, tag: Tag) {
        let number = self.open(group, (tenant, Kind::Timed), generation, tag);
        let is_planted = planted::is_on(Bug::WitnessesTellTheTime);
        let route = if is_planted { Route::WitnessesOrLeader } else { Route::Leader };
        self.queue(group, number, Op::Read(Read::Confirm(tenant, generation)), route);
    }

    fn open(&mut self, group: usize, key: (TenantId, Kind), generation: Generation, tag: Tag) -> u64 {
        self.calls += 1;
        let open = Open { number: self.calls, group, generation, tag, outcome: None, has_met_gap: false };
        self.open.entry(key).or_default().push_back(open);
        self.calls
    }

    fn queue(&mut self, group: usize, number: u64, op: Op, route: Route) {
        self.unflushed[group].push((Call { op, caller: Caller::Pipe(self.mailbox.clone(), number) }, route));
    }

    /// Sends what has been queued, in one message for each replica.
    pub fn flush(&mut self) {
        for (group, calls) in self.client.0.groups.iter().zip(&mut self.unflushed) {
            if !calls.is_empty() {
                group.request(Request::Piped(mem::take(calls)));
            }
        }
    }

    /// Gives up on one generation's operations that have had no outcome. They get none and are not sent again. One
    /// that has been flushed may have left, and may still take effect.
    pub fn cancel(&mut self, tenant: TenantId, generation: Generation) {
        for kind in [Kind::Anchor, Kind::Confirmation, Kind::Timed] {
            let Some(open) = self.open.remove(&(tenant, kind)) else { continue };
            let (cancelled, kept): (VecDeque<_>, _) =
                open.into_iter().partition(|it| it.generation == generation);
            if !kept.is_empty() {
                self.open.insert((tenant, kind), kept);
            }
            let Some(&Open { group, .. }) = cancelled.front() else { continue };
            let numbers: Vec<_> = cancelled.iter().map(|it| it.number).collect();
            self.unflushed[group].retain(|(call, _)| !call.is_among(&self.mailbox, &numbers));
            self.client.0.groups[group].request(Request::Cancel(self.mailbox.clone(), numbers));
        }
    }

    /// Waits for at least one outcome, and adds all that have come to `outcomes`. Cancelling loses nothing.
    pub async fn recv(&mut self, outcomes: &mut Vec<(Tag, Outcome)>) {
        poll_fn(|context| self.poll_recv(context, outcomes)).await;
    }

    pub fn poll_recv(&mut self, context: &mut Context, outcomes: &mut Vec<(Tag, Outcome)>) -> Poll<()> {
        let before = outcomes.len();
        while let Poll::Ready(Some(answers)) = self.answers.poll_recv(context) {
            for (number, op, answer) in answers {
                self.sort(number, op, answer, outcomes);
            }
        }
        while let Poll::Ready(Some((tenant, number, verdict))) = self.lookups.poll_next_unpin(context) {
            self.decide((tenant, Kind::Anchor), number, Outcome::Verdict(verdict), outcomes);
        }
        while let Poll::Ready(Some((tenant, number, op))) = self.resends.poll_next_unpin(context) {
            if let Some(&mut Open { group, .. }) = self.undecided_anchor(tenant, number) {
                self.queue(group, number, op, Route::Leader);
                self.flush();
            }
        }
        if outcomes.len() > before { Poll::Ready(()) } else { Poll::Pending }
    }

    fn sort(&mut self, number: u64, op: Op, answer: Answer, outcomes: &mut Vec<(Tag, Outcome)>) {
        if self.mend_gap(number, &op, &answer).is_some() {
            return;
        }
        match (op, answer) {
            (Op::Read(Read::Confirm(tenant, _)), Answer::Flag(is_newest)) => {
                self.decide((tenant, Kind::Confirmation), number, Outcome::Confirmed(is_newest), outcomes);
                self.decide((tenant, Kind::Timed), number, Outcome::Timed(is_newest), outcomes);
            }
            (Op::Write(Write::Append(anchor) | Write::AppendBy(anchor, _)), answer) => {
                let key = (anchor.tenant(), Kind::Anchor);
                if let Answer::Verdict(verdict) = answer {
                    return self.decide(key, number, Outcome::Verdict(verdict), outcomes);
                }
                if let Some(&mut Open { group, .. }) = self.undecided_anchor(key.0, number) {
                    let verdict = self.client.clone().verdict(group, anchor, answer);
                    self.lookups.push(verdict.map(move |verdict| (key.0, number, verdict)).boxed());
                }
            }
            (_, other) => tracing::error!(?other, "the ledger does not answer this call"),
        }
    }

    /// The leader may lack an anchor that witnesses have published, as when its disk was full for a moment. A read of
    /// the head makes it collect that one. Returns `None` if `answer` stands.
    fn mend_gap(&mut self, number: u64, op: &Op, answer: &Answer) -> Option<()> {
        let Answer::Verdict(Verdict::Rejected { head: Some(head), why: Rejection::SlotAhead }) = answer
        else {
            return None;
        };
        let tenant = op.record()?.tenant();
        let open = self.undecided_anchor(tenant, number)?;
        if open.generation != head.generation() || mem::replace(&mut open.has_met_gap, true) {
            return None;
        }
        let (collected, op) = (self.client.head(&head.descriptor().name), op.clone());
        self.resends.push_back(collected.map(move |_| (tenant, number, op)).boxed());
        Some(())
    }

    fn undecided_anchor(&mut self, tenant: TenantId, number: u64) -> Option<&mut Open<Tag>> {
        undecided(self.open.get_mut(&(tenant, Kind::Anchor))?, number)
    }

    /// Takes an outcome, unless the call has had one or was cancelled.
    fn decide(
        &mut self,
        key: (TenantId, Kind),
        number: u64,
        outcome: Outcome,
        outcomes: &mut Vec<(Tag, Outcome)>,
    ) {
        let Entry::Occupied(mut open) = self.open.entry(key) else { return };
        if let Some(call) = undecided(open.get_mut(), number) {
            call.outcome = Some(outcome);
        }
        while let Some(Open { tag, outcome: Some(outcome), .. }) =
            open.get_mut().pop_front_if(|oldest| oldest.outcome.is_some())
        {
            outcomes.push((tag, outcome));
        }
        if open.get().is_empty() {
            open.remove();
        }
    }
}

fn undecided<Tag>(open: &mut VecDeque<Open<Tag>>, number: u64) -> Option<&mut Open<Tag>> {
    let position = open.binary_search_by_key(&number, |it| it.number).ok()?;
    Some(&mut open[position]).filter(|it| it.outcome.is_none())
}
