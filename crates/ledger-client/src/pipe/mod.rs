//! Many tenants' anchors and confirmations from one task, with no channel or future for each.
//!
//! Each goes to its group's witnesses, on links that the pipe itself reads and writes. It goes to the leader too only if
//! they decline it, are late or are too few. Whichever answers first decides it.
//!
//! While the links are full, calls wait here, and each tenant's newest then goes for all of them.

mod jams;
mod leaderless;
mod riding;

use std::{
    future::poll_fn,
    mem,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use keelbox_chain::{Generation, Record, Rejection, Slot, TenantId};
use keelbox_machine::planted::{self, Bug};
use tokio::{
    sync::mpsc,
    time::{Instant, Interval, MissedTickBehavior, interval},
};

pub use self::riding::Rider;
use crate::{
    Claim, Client, LedgerTime, Load, Reading, Verdict,
    claims::Draft,
    exchange::Flag,
    group::Request,
    holds::Holds,
    open_calls::{CallId, Kind, Open, OpenCalls},
    outbox::{Call, Caller, Mail, Mailbox},
    protocol::{Answer, HEARTBEAT, Op, Read, Write},
    witness_links::WitnessLinks,
    witness_protocol::MAX_CLAIMS,
    witnesses::Ruling,
};

/// The answer to one operation of a [`Pipe`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Verdict(Verdict),
    /// Whether the generation is the tenant's newest.
    Confirmed(bool),
}

/// Each with its operation's tag, and with the time as a majority gave it after that operation was made.
pub type Outcomes<Tag> = Vec<(Tag, Outcome, Reading)>;

/// A queue of tagged operations, and one stream of their outcomes.
///
/// An operation is sent until it is answered or cancelled, or the pipe is dropped. Each tenant's outcomes of one
/// kind come in the order of its operations. The caller bounds how many are open, and must keep
/// [receiving](Self::poll_recv), since nothing else tends the links to the witnesses.
pub struct Pipe<Tag> {
    client: Client,
    open: OpenCalls<Tag>,
    holds: Holds,
    routes: Vec<Route>,
    /// Where the leaders' answers come.
    mailbox: Mailbox,
    answers: mpsc::UnboundedReceiver<Mail>,
    /// Verdicts that are being looked up in the history, or made final.
    lookups: FuturesUnordered<BoxFuture<'static, (CallId, Verdict, Reading)>>,
    reviews: Interval,
    /// Wakes the task that last received.
    waker: Waker,
}

/// The way to one group.
#[derive(Default)]
struct Route {
    /// `None` for a group of one, and for one that is not attended.
    links: Option<WitnessLinks<Asked>>,
    unflushed: Vec<CallId>,
    /// Flushed, and yet to be put to the witnesses. They stay here while no majority has room for a question.
    unasked: Vec<CallId>,
    /// Some of those have had to wait.
    is_behind: bool,
    for_leader: Vec<Call>,
    /// The numbers of calls that the witnesses have decided ahead of the leader. With none, they would pile up for it.
    overtaken: Vec<u64>,
    /// Riders that the witnesses have handed back, and get again at the next review.
    handed_back: Vec<CallId>,
    /// The other calls that they have declined.
    declined: leaderless::Declined,
    /// The tenants whose last riders have become durable. Each waits for a review, in case its next rider carries the word,
    /// and is then due to go with the next question.
    unsaid: Vec<TenantId>,
    words_due: Vec<TenantId>,
    /// No question has come for a whole review, so they go alone.
    are_words_overdue: bool,
    backed_up: Option<Instant>,
    /// Those of its group that it keeps up.
    flags: [Option<Flag>; 2],
}

impl Route {
    /// Whether the leader would be no quicker than the witnesses. On a narrow path its calls would only take their room.
    fn is_served(&self) -> bool {
        self.links.as_ref().is_some_and(|it| it.witnesses.are_prompt() || it.witnesses.are_backed_up())
    }
}

/// What a claim in a question stands for.
#[derive(Clone, Copy)]
enum Asked {
    Call(CallId),
    Word(TenantId, Slot),
}

impl Client {
    /// Needs a tokio runtime.
    pub fn pipe<Tag>(&self) -> Pipe<Tag> {
        let (mailbox, answers) = mpsc::unbounded_channel();
        let mut reviews = interval(HEARTBEAT);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Pipe {
            client: self.clone(),
            open: OpenCalls::new(),
            holds: Holds::default(),
            routes: (0..self.groups()).map(|_| Route::default()).collect(),
            mailbox,
            answers,
            lookups: FuturesUnordered::new(),
            reviews,
            waker: Waker::noop().clone(),
        }
    }
}

impl<Tag> Pipe<Tag> {
    /// Opens the links to a group's witnesses ahead of its first operation, which would otherwise wait for the leader.
    pub fn attend(&mut self, group: usize) {
        let around = &self.client.0.around;
        if self.routes[group].links.is_none() && around.directory.members(group).len() > 1 {
            self.routes[group].links = Some(WitnessLinks::new(around, group));
            self.client.0.groups[group].request(Request::Attend);
            self.waker.wake_by_ref();
        }
    }

    /// Appends a bare anchor to its chain, from the next [`flush`](Self::flush) on. Its version must be durable.
    pub fn append(&mut self, group: usize, anchor: Record, tag: Tag) {
        self.append_bare(group, anchor, None, tag);
    }

    /// [`append`](Self::append) for an anchor that must reach the ledger by `deadline`. If it does not, its generation is
    /// barred. One that is published was in time unless its outcome's `latest` is past the deadline.
    pub fn append_by(&mut self, group: usize, anchor: Record, deadline: LedgerTime, tag: Tag) {
        self.append_bare(group, anchor, Some(deadline), tag);
    }

    fn append_bare(&mut self, group: usize, anchor: Record, deadline: Option<LedgerTime>, tag: Tag) {
        // It is its own word.
        self.holds.forget(anchor.tenant(), anchor.generation());
        self.durable(anchor.tenant(), anchor.generation(), anchor.slot());
        self.open_anchor(group, anchor, deadline, false, tag);
    }

    fn open_anchor(
        &mut self,
        group: usize,
        anchor: Record,
        deadline: Option<LedgerTime>,
        rides: bool,
        tag: Tag,
    ) {
        let (key, generation) = ((anchor.tenant(), Kind::Anchor), anchor.generation());
        let write = match deadline {
            Some(deadline) => Write::AppendBy(anchor, deadline),
            None => Write::Append(anchor),
        };
        let call = self.open.open(group, key, generation, Op::Write(write), rides, tag);
        self.routes[group].unflushed.push(call);
    }

    /// As [`Client::confirm`], from the next [`flush`](Self::flush) on.
    pub fn confirm(&mut self, group: usize, tenant: TenantId, generation: Generation, tag: Tag) {
        let op = Op::Read(Read::Confirm(tenant, generation));
        let call = self.open.open(group, (tenant, Kind::Confirmation), generation, op, false, tag);
        self.routes[group].unflushed.push(call);
    }

    /// The least time that a busy caller should leave between flushes. It follows the witnesses' load.
    pub fn gap(&self) -> Duration {
        let links = self.routes.iter().filter_map(|route| route.links.as_ref());
        links.map(|links| links.witnesses.gap(Instant::now())).max().unwrap_or_default()
    }

    /// When the group's witnesses were last answering on links so narrow that operations waited their turn.
    pub fn last_backed_up(&self, group: usize) -> Option<Instant> {
        self.routes[group].backed_up
    }

    /// Sends what has been queued, in one message for each replica. False if nothing was.
    pub fn flush(&mut self) -> bool {
        let mut has_sent = false;
        for group in 0..self.routes.len() {
            if self.routes[group].unflushed.is_empty() {
                continue;
            }
            self.attend(group);
            let is_served = self.routes[group].is_served();
            let mut calls = mem::take(&mut self.routes[group].unflushed);
            for call in calls.drain(..) {
                self.route(group, call, is_served);
            }
            self.routes[group].unflushed = calls;
            self.send(group, &mut Context::from_waker(&self.waker.clone()), Instant::now());
            has_sent = true;
        }
        has_sent
    }

    fn route(&mut self, group: usize, call: CallId, is_served: bool) {
        if self.open.get(call).is_none() {
            return;
        }
        if !is_served {
            self.turn_to_leader(call);
        }
        if self.routes[group].links.is_some() {
            self.routes[group].unasked.push(call);
        }
    }

    /// Queues a call for the leader, behind those of its tenant that are still undecided.
    fn turn_to_leader(&mut self, last: CallId) {
        for open in self.open.up_to(last).filter(|it| !it.is_with_leader) {
            let op = match open.op.record() {
                Some(anchor) if open.rides && !planted::is_on(Bug::LeaderGetsItEarly) => {
                    open.awaits_word = true;
                    if mem::replace(&mut open.is_fate_asked, true) {
                        continue;
                    }
                    Op::Read(Read::Fate(anchor.clone()))
                }
                _ => {
                    open.is_with_leader = true;
                    open.op.clone()
                }
            };
            let caller = Caller::Pipe(self.mailbox.clone(), open.number);
            self.routes[open.group].for_leader.push(Call { op, caller });
        }
    }

    /// Sends all that is ready for one group's witnesses and leader.
    fn send(&mut self, group: usize, context: &mut Context, now: Instant) {
        while self.ask(group, now) {}
        let Route { links, for_leader, .. } = &mut self.routes[group];
        if let Some(links) = links {
            links.transmit(context, now);
        }
        if !for_leader.is_empty() {
            self.client.0.groups[group].request(Request::Piped(mem::take(for_leader)));
        }
    }

    /// Puts one question to a group's witnesses, if there is cause and they can be asked.
    fn ask(&mut self, group: usize, now: Instant) -> bool {
        let Route { links: Some(links), unasked, is_behind, words_due, are_words_overdue, .. } =
            &mut self.routes[group]
        else {
            return false;
        };
        if (unasked.is_empty() && !*are_words_overdue) || !links.witnesses.can_ask(now) {
            *is_behind = !unasked.is_empty();
            return false;
        }
        if mem::take(is_behind) {
            self.open.keep_newest(unasked);
        }
        let (audience, about) = (links.witnesses.audience(now), unasked.len() + words_due.len());
        let mut draft = Draft::for_about(about, links.witnesses.question_bytes());
        let (mut asked, mut taken) = (Vec::with_capacity(about.min(MAX_CLAIMS)), 0);
        while let Some(&call) = unasked.get(taken) {
            if let Some(open) = self.open.get_mut(call) {
                if !draft.has_room(if open.rides { self.holds.bytes_of(call.tenant) } else { 0 }) {
                    break;
                }
                open.has_ridden = open.rides;
                draft.push(&claim(open, &mut self.holds, audience));
                asked.push(Asked::Call(call));
            }
            taken += 1;
        }
        unasked.drain(..taken);
        while let Some(tenant) = words_due.pop_if(|_| draft.has_room(0)) {
            let Some((slot, claim)) = self.holds.word(tenant) else { continue };
            draft.push(&claim);
            asked.push(Asked::Word(tenant, slot));
        }
        *are_words_overdue &= !words_due.is_empty();
        if !asked.is_empty() {
            links.witnesses.ask(&asked, draft.finish(), now);
        }
        true
    }

    /// Gives up on one generation's operations that have had no outcome. They get none and are not sent again. One
    /// that has been flushed may have left, and may still take effect. The generation's cargo is forgotten too.
    pub fn cancel(&mut self, tenant: TenantId, generation: Generation) {
        self.abandon_cargo(tenant, generation);
        for kind in [Kind::Anchor, Kind::Confirmation] {
            let cancelled = self.open.cancel((tenant, kind), generation);
            if let Some(&Open { group, .. }) = cancelled.front() {
                let numbers = cancelled.iter().map(|it| it.number).collect();
                self.client.0.groups[group].request(Request::Cancel(self.mailbox.clone(), numbers));
            }
        }
    }

    /// Waits for at least one outcome, and adds all that have come to `outcomes`. Cancelling loses nothing.
    pub async fn recv(&mut self, outcomes: &mut Outcomes<Tag>) {
        poll_fn(|context| self.poll_recv(context, outcomes)).await;
    }

    /// [`recv`](Self::recv) for a caller that polls. Even when it is ready, the task is woken for the next outcome.
    pub fn poll_recv(&mut self, context: &mut Context, outcomes: &mut Outcomes<Tag>) -> Poll<()> {
        self.waker.clone_from(context.waker());
        let (before, now) = (outcomes.len(), Instant::now());
        for group in 0..self.routes.len() {
            if let Some(links) = &mut self.routes[group].links {
                links.receive(context, now);
            }
        }
        while self.reviews.poll_tick(context).is_ready() {
            self.review(now);
        }
        for group in 0..self.routes.len() {
            self.hear_witnesses(group, outcomes, now);
        }
        self.hear_leaders(context, outcomes);
        for group in 0..self.routes.len() {
            self.send(group, context, now);
        }
        if outcomes.len() > before { Poll::Ready(()) } else { Poll::Pending }
    }

    fn review(&mut self, now: Instant) {
        for (group, route) in self.routes.iter_mut().enumerate() {
            route.review_riding();
            route.declined.calls.retain(|&call| self.open.get(call).is_some());
            route.unasked.extend(route.declined.review(&self.client, group));
            let Route { links, unasked, overtaken, words_due, .. } = route;
            if !overtaken.is_empty() {
                overtaken.sort_unstable();
                self.client.0.groups[group]
                    .request(Request::Cancel(self.mailbox.clone(), mem::take(overtaken)));
            }
            unasked.retain(|&call| self.open.get(call).is_some());
            let has_nothing = unasked.is_empty() && words_due.is_empty();
            links.take_if(|it| it.witnesses.is_idle() && has_nothing && !self.client.attends(group));
            if let Some(links) = links {
                links.review(now);
                if links.witnesses.are_prompt() {
                    *self.client.0.groups[group].shared.last_witnessed.lock() = Some(now);
                }
            }
            route.review_jam(&self.open, &self.client.0.groups[group].shared, now);
        }
        // The witnesses can fall silent between a call's flush and its question.
        let silent = self.routes.iter().filter(|route| !route.is_served());
        let unasked: Vec<_> = silent.flat_map(|route| &route.unasked).copied().collect();
        unasked.into_iter().for_each(|call| self.turn_to_leader(call));
    }

    fn hear_witnesses(&mut self, group: usize, outcomes: &mut Outcomes<Tag>, now: Instant) {
        let Some(links) = &mut self.routes[group].links else { return };
        let (heard, is_backed_up) = (self.client.heard_time(group), links.witnesses.are_backed_up());
        for (time, asked) in links.witnesses.times.drain(..) {
            if !planted::is_on(Bug::WitnessesTellNoTime) {
                heard.note(time, Some(asked));
            }
        }
        if links.witnesses.rulings.iter().any(|(_, ruling)| matches!(ruling, Ruling::Vouched(_))) {
            *self.client.0.groups[group].shared.last_vouched.lock() = Some(now);
        }
        for (asked, ruling) in mem::take(&mut links.witnesses.rulings) {
            let call = match asked {
                Asked::Call(call) => call,
                Asked::Word(tenant, slot) => {
                    if !(matches!(ruling, Ruling::Vouched(_)) && self.holds.said(tenant, slot)) {
                        self.routes[group].unsaid.push(tenant);
                    }
                    continue;
                }
            };
            if let Ruling::Vouched(mut time) = ruling {
                if planted::is_on(Bug::WitnessesTellNoTime) {
                    time.latest = self.client.heard_time(group).get();
                }
                let outcome = match call.kind {
                    Kind::Anchor => Outcome::Verdict(Verdict::Published),
                    Kind::Confirmation => Outcome::Confirmed(true),
                };
                // It stands for those before it, which may have been declined and be waiting for a leader.
                while let Some(oldest) = self.open.oldest_up_to(call) {
                    if self.open.decide(oldest, outcome.clone(), time, outcomes) {
                        self.routes[group].overtaken.push(oldest.number);
                    }
                }
            } else if ruling == Ruling::Late && is_backed_up {
                // Its question may have missed a link that is quicker by now.
                self.routes[group].unasked.push(call);
                self.routes[group].is_behind = true;
            } else if let Some(open) = self.open.get(call) {
                // They may have lacked only cargo, or room for it.
                match (open.has_ridden, open.rides) {
                    (true, true) => self.routes[group].handed_back.push(call),
                    (true, false) if ruling == Ruling::Declined => self.routes[group].unasked.push(call),
                    _ if ruling == Ruling::Declined => self.routes[group].declined.calls.push(call),
                    _ => {}
                }
                self.turn_to_leader(call);
            }
        }
    }

    fn hear_leaders(&mut self, context: &mut Context, outcomes: &mut Outcomes<Tag>) {
        while let Poll::Ready(Some((answers, time))) = self.answers.poll_recv(context) {
            for (number, op, answer) in answers {
                self.hear_leader(number, op, answer, time, outcomes);
            }
        }
        while let Poll::Ready(Some((call, verdict, time))) = self.lookups.poll_next_unpin(context) {
            self.open.decide(call, Outcome::Verdict(verdict), time, outcomes);
        }
    }

    fn hear_leader(
        &mut self,
        number: u64,
        op: Op,
        answer: Answer,
        time: Reading,
        outcomes: &mut Outcomes<Tag>,
    ) {
        match (op, answer) {
            (Op::Read(Read::Confirm(tenant, _)), Answer::Flag(is_newest)) => {
                let call = CallId { tenant, kind: Kind::Confirmation, number };
                self.open.decide(call, Outcome::Confirmed(is_newest), time, outcomes);
            }
            (
                Op::Write(Write::Append(anchor) | Write::AppendBy(anchor, _)) | Op::Read(Read::Fate(anchor)),
                answer,
            ) => {
                let call = CallId { tenant: anchor.tenant(), kind: Kind::Anchor, number };
                let Some(open) = self.open.get_mut(call) else { return };
                match answer {
                    Answer::Flag(_) => open.is_fate_asked = false,
                    Answer::Verdict(Verdict::Rejected { why: Rejection::Late, .. })
                        if !planted::is_on(Bug::LateIsFinal) =>
                    {
                        let verdict = bar_late(self.client.clone(), open.group, anchor);
                        self.lookups.push(verdict.map(move |verdict| (call, verdict, time)).boxed());
                    }
                    Answer::Verdict(verdict) => {
                        self.open.decide(call, Outcome::Verdict(verdict), time, outcomes);
                    }
                    answer => {
                        let verdict = self.client.clone().verdict(open.group, anchor, answer);
                        self.lookups.push(verdict.map(move |verdict| (call, verdict, time)).boxed());
                    }
                }
            }
            (_, other) => tracing::error!(?other, "the ledger does not answer this call"),
        }
    }
}

fn claim<'a, Tag>(open: &'a Open<Tag>, holds: &'a mut Holds, audience: u64) -> Claim<'a> {
    let (anchor, deadline) = match &open.op {
        Op::Write(Write::Append(anchor)) => (anchor, None),
        Op::Write(Write::AppendBy(anchor, deadline)) => (anchor, Some(*deadline)),
        Op::Read(Read::Confirm(tenant, generation)) => return Claim::Confirm(*tenant, *generation),
        _ => unreachable!("only anchors and confirmations are put to witnesses"),
    };
    Claim::Anchor(
        anchor.bytes(),
        deadline,
        if open.rides { holds.load(anchor, audience) } else { Load::default() },
    )
}

/// A witness may have kept an anchor that reached the leader late, and Raft would take it from there. Only a bar makes
/// sure that it never will.
async fn bar_late(client: Client, group: usize, anchor: Record) -> Verdict {
    let Ok(head) = client.bar(group, anchor.tenant(), anchor.generation()).await else {
        return Verdict::Forbidden;
    };
    if head.as_ref().is_some_and(|it| it.generation() == anchor.generation() && it.slot() < anchor.slot()) {
        return Verdict::Rejected { head, why: Rejection::Late };
    }
    // Nothing more can land, so this only learns what holds the slot.
    client.append(group, anchor).await
}
