//! The owner's side of one connection: it runs the batches that it is given, in order, and answers each request once.
//!
//! A batch's commands go many to a transaction. The next one runs without waiting for the last one's anchor, for as long
//! as the answers that have not been taken have room. It knows nothing of RESP's requests, of `MULTI` or of the client.

mod cold;
mod early;
mod gate;
mod job;
mod mail;
mod once;
pub mod pacing;
mod previews;
mod task;
mod turn;

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, ready},
};

use keelbox_enclave::{
    Arrived, Charge, Error, Exhausted, FREE_BYTES, LedgerTime, PATIENCE, Pending, Session, Shed, Strain,
    docket::History,
};
use keelbox_machine::{Rare, level::Level};
use keelbox_volume::{Guard, protocol::READ_ONLY};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{ReusableBoxFuture, WaitForCancellationFutureOwned};

pub use self::once::SHORT_READ_BYTES;
use self::{
    cold::Unread,
    gate::{Gate, lateness, settle},
    job::{Job, Progress, Ran, Step},
    mail::{Mail, Withdrawal},
    once::{Entered, Once, Reads, Sitting},
    pacing::{Pacing, Verdict, is_overloaded_for},
    previews::Previews,
    task::{Outcome, Task},
    turn::{TURN, Waiter},
};
use crate::{
    Server,
    batch::{Answer, Footing, Kind, Order, Watches},
    clock::{Clock, ROOM_POLL},
    commands::Command,
    keyspace::{AwaitsStart, Wait, Watched},
    prefetch::MAX_PARTS,
    reply::Reply,
    stay::{hub::Stake, roll},
    sweeper::{self, Sweep},
    tunnel::{ClientId, spurs::Leash},
};

/// The most that one connection's answers hold before they are taken. At 30 ms to the ledger it allows about 500 MB/s.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// What is taken behind the batch that is running, and what is taken to share one question to the ledger.
const QUEUE_BYTES: usize = 32 << 10;
const SHARED_WAIT_BYTES: usize = 2 << 20;
/// Reading this many keys takes long enough to ask the ledger first.
const LEAST_EARLY_KEYS: usize = 16;
/// What the region keeps for a watched key, besides a copy of it.
const WATCH_BYTES: usize = 128;

/// The memory that an owner keeps for a `WATCH`.
pub fn watch_bytes(command: &Command) -> usize {
    2 * command.bytes() + (command.keys().count() + 1) * WATCH_BYTES
}

/// The conversation words it, for a request in doubt. A read behind those gets it as it is.
fn unproven() -> Error {
    Error::try_again("the tenant's owner was lost before it answered")
}

pub struct Runner {
    job: Arc<Job>,
    client: ClientId,
    sitting: Option<Sitting>,
    listed: Option<roll::Entry>,
    reads: Reads,
    previews: Previews,
    /// That of a tunnel on a spur, with the end of that.
    leash: Option<(Leash, Rare<WaitForCancellationFutureOwned>)>,
    /// The session's end.
    closed: Rare<WaitForCancellationFutureOwned>,
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    /// Its allocation serves every task.
    task: ReusableBoxFuture<'static, Outcome>,
    /// What the task has submitted, while that may have to run again.
    provisional: Option<Pending<Ran>>,
    state: State,
    head: Head,
    gate: Gate,
    pacing: Pacing,
    watching: Watching,
    waiter: Option<Box<Waiter>>,
    mail: Option<Box<Mail>>,
    /// The last pause of this host after which it has made sure of the tenant.
    checked_pause: Option<Instant>,
    must_check: bool,
    /// Its writes are outrunning the sweeper.
    must_yield: bool,
    /// As on the client's card.
    has_left: bool,
}

struct Queued {
    order: Order,
    /// What the ledger has been asked since the batch came.
    arrived: Option<Arrived>,
    now: Option<LedgerTime>,
    /// Its keys have been fetched while it waited.
    is_fetched: bool,
    /// One that was asked for since it came, and since any request ahead of it left dead data.
    sweep: Option<Sweep>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    /// It is about to ask the time, and takes batches until none has come since it had so many.
    Gathering {
        requests: usize,
        batches: usize,
    },
    /// A task is under way for so many of the next requests. It began when so many batches had come.
    Working {
        requests: usize,
        batches: usize,
    },
    /// It runs no more.
    Leaving,
}

/// What is known of the next request.
#[derive(Default)]
struct Head {
    /// The most that its transaction takes, after one that failed as a whole. Each command of the batch then gets its own
    /// verdict, so that a read is not refused for a neighbour's quota.
    limit: Option<usize>,
    waiting_since: Option<Instant>,
    awaits_start: Option<AwaitsStart>,
    has_asked_early: bool,
    is_covered: bool,
    withdrawal: Option<Withdrawal>,
}

#[derive(Default)]
pub struct Watching {
    watches: Watches,
    keys: Option<Arc<Vec<Watched>>>,
    bytes: usize,
    shed: Shed,
    /// How many of them an earlier runner had. A later `WATCH` may be one of those again, which the count would not show.
    inherited: Option<usize>,
}

/// What a runner is told at each turn.
pub struct Means<'a> {
    pub clock: &'a mut Clock,
    /// The connection's, which takes over the charges for replies.
    pub charge: &'a mut Charge,
    /// The answers that have been taken, and have yet to leave this host.
    pub unsent_bytes: usize,
    /// The client's host has been paused or cut off, so only that knows whether the client still waits for its writes. Or the
    /// client has left its blocking command.
    pub is_out_of_touch: bool,
}

impl Runner {
    pub fn new(server: &Arc<Server>, session: Session, client: ClientId) -> Box<Self> {
        Self::guarded(server, session, client, None)
    }

    /// With a `guard`, its answers are early, and it ends with that.
    pub fn guarded(
        server: &Arc<Server>,
        session: Session,
        client: ClientId,
        guard: Option<Guard>,
    ) -> Box<Self> {
        let ending = guard.as_ref().map_or_else(|| session.ending(), |guard| guard.ended.clone());
        let job = Job::new(server, session, guard);
        Box::new(Self {
            watching: job.stay.watches.take(client).unwrap_or_default(),
            closed: Rare::new(Box::pin(ending.cancelled_owned())),
            job,
            queue: VecDeque::new(),
            queued_bytes: 0,
            task: ReusableBoxFuture::new(std::future::pending()),
            provisional: None,
            state: State::Idle,
            head: Head::default(),
            gate: Gate::default(),
            pacing: Pacing::default(),
            client,
            sitting: None,
            listed: None,
            reads: Reads::default(),
            previews: Previews::default(),
            leash: None,
            waiter: None,
            mail: None,
            checked_pause: None,
            must_check: false,
            must_yield: false,
            has_left: false,
        })
    }

    /// Lets it take batches in envelopes, in this history. It has begun in the generation with this number.
    pub fn sit(&mut self, (history, generation): (History, u64)) {
        self.sitting = Some(Sitting { session: self.client, history, generation });
    }

    /// From now on it writes only while the `leash` holds, and leaves when its spur is ending.
    pub fn tether(&mut self, leash: Leash) {
        let ending = Rare::new(Box::pin(leash.ending.clone().cancelled_owned()));
        self.leash = Some((leash, ending));
    }

    /// `None` if it takes no envelopes.
    pub fn footing(&self, is_far: bool) -> Option<Footing> {
        let Sitting { history, .. } =
            self.sitting.filter(|_| self.session().machine().levels.allow(Level::TEN))?;
        Some(Footing { history, date: self.session().time().as_millis() / 1000, is_far })
    }

    /// Has `CLIENT LIST` say this of the connection.
    pub fn show(&mut self, card: roll::Card) {
        (self.pacing.is_eager, self.pacing.pipelines) = (card.is_eager, card.pipelines);
        self.has_left = card.has_left;
        self.listed.get_or_insert_with(|| self.job.stay.roll.entry()).show(card);
    }

    pub fn server(&self) -> Arc<Server> {
        self.job.server.clone()
    }

    /// The head that has taken its tenant from this host.
    pub fn heir(&self) -> Option<keelbox_chain::Head> {
        self.job.server.enclave.heir(self.session().name())
    }

    pub fn session(&self) -> &Session {
        &self.job.session
    }

    pub fn takes_orders(&self) -> bool {
        let behind_bytes = self.queued_bytes - self.queue.front().map_or(0, |first| first.order.bytes);
        match self.state {
            State::Gathering { .. } => behind_bytes < SHARED_WAIT_BYTES,
            _ => behind_bytes < QUEUE_BYTES,
        }
    }

    /// Batches that came before a thaw was noticed may be of any age.
    fn notice_thaw(&mut self) {
        let thaw = self.job.last_thaw();
        if std::mem::replace(&mut self.gate.thaw, thaw) != thaw {
            self.queue.iter_mut().for_each(|queued| queued.order.terms.may_write = false);
        }
    }

    pub fn push(&mut self, order: Order) {
        self.notice_thaw();
        // This host may have lost the tenant meanwhile, and a write that has run here cannot follow it.
        if let Some(pause) = self.job.server.enclave.env().pulse().recent_pause() {
            self.must_check |= self.checked_pause.replace(pause) != Some(pause);
        }
        // Its conversation may have ended a wait by itself.
        self.waiter.take_if(|_| !matches!(order.batch.kind, Kind::Blocking(it) if it.waited.is_some()));
        self.pacing.is_first |= self.is_idle();
        self.queued_bytes += order.bytes;
        let is_urgent = order.terms.is_urgent;
        // A message waits for a confirmation of its own.
        let guard =
            self.job.guard.as_ref().filter(|_| !order.batch.may_write(order.done..order.batch.requests()));
        self.queue.push_back(Queued {
            arrived: guard.and_then(|it| it.arrived.clone()),
            order,
            now: None,
            is_fetched: false,
            sweep: None,
        });
        // What it has no room for may hold a write.
        self.gate.is_urgent = is_urgent || !self.takes_orders();
    }

    /// Answers a batch that has not been kept. It must have [run all](Self::has_run_all) before that.
    pub fn refuse(&mut self, answer: Answer<'static>) {
        assert!(self.has_run_all(), "answers go in order");
        self.gate.push(answer, false);
    }

    /// Call it before the answer to the requests that brought them goes to the gate.
    pub fn tell_of_unstored_scripts(&mut self, flushes: Option<u64>) {
        self.gate.push(Answer::Unstored(flushes), false);
    }

    /// Whether a blocking command has yet to make its attempt. No conversation sends anything behind that.
    pub fn has_attempt(&self) -> bool {
        self.queue.back().is_some_and(|last| matches!(last.order.batch.kind, Kind::Blocking(_)))
    }

    /// Whether its client may have a write at stake.
    pub fn is_urgent(&self) -> bool {
        self.gate.is_urgent
    }

    pub fn has_run_all(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.gate.bytes == 0
    }

    /// The memory of the batches that have not run.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// The rest of its memory.
    pub fn held_bytes(&self) -> usize {
        let standing_bytes = self.waiter.as_ref().map_or(0, |waiter| waiter.standing.bytes);
        self.gate.bytes
            + self.reads.bytes
            + self.previews.bytes
            + self.watching.bytes
            + standing_bytes
            + self.mail.as_ref().map_or(0, |mail| mail.bytes)
    }

    /// Its answers have been waiting for the client, which therefore is not waiting for them.
    pub fn excuse_stall(&mut self, now: Instant) {
        self.gate.renewed = Some(now);
    }

    /// What has held its requests back since the last call.
    pub fn take_strain(&mut self) -> Option<Strain> {
        self.pacing.strain.take()
    }

    pub fn next_answer(&mut self) -> Option<Answer<'static>> {
        if let Some(preview) = self.previews.pop() {
            return Some(preview);
        }
        if self.gate.is_fenced() {
            match self.state {
                State::Working { .. } => return None,
                _ => self.state = State::Leaving,
            }
        }
        let answer = self.gate.pop(self.state == State::Leaving, self.mail.is_some());
        if self.gate.bytes == 0 && self.previews.bytes > 0 {
            self.previews.settle(u64::MAX);
        }
        // Its watches are just those that the client has been told of, unless an answer has been left out.
        if matches!(answer, Some(Answer::Left))
            && self.gate.bytes == 0
            && self.watching.bytes > 0
            && self.watching.inherited.is_none_or(|count| count == self.watching.watches.count)
            && !self.session().is_closed()
        {
            let inherited = Some(self.watching.watches.count);
            let watching =
                Watching { shed: Shed::default(), inherited, ..std::mem::take(&mut self.watching) };
            let bytes = watching.bytes;
            self.job.stay.watches.put(self.client, watching, self.session().share(), bytes);
        }
        answer
    }

    /// Takes a step, and says whether anything has happened.
    pub fn poll(&mut self, context: &mut Context, mut means: Means) -> bool {
        self.notice_thaw();
        means.is_out_of_touch |= self.has_left
            && self.queue.front().is_some_and(|first| matches!(first.order.batch.kind, Kind::Blocking(_)));
        let mut has_moved = match self.state {
            State::Idle if self.closed.poll(context).is_ready() => self.leave(),
            State::Idle if self.leash.as_mut().is_some_and(|(_, ending)| ending.poll(context).is_ready()) => {
                self.leave()
            }
            State::Idle => self.begin_all(&mut means),
            State::Gathering { requests, batches } => {
                self.state = State::Gathering { requests, batches: self.queue.len() };
                if batches == self.queue.len() {
                    self.start(Task::AskTime, requests);
                }
                true
            }
            State::Working { .. } | State::Leaving => false,
        };
        if let State::Working { requests, batches } = self.state {
            has_moved |= self.work(context, requests, batches, &mut means);
        }
        // The next `EXEC` then finds its watches missing.
        if self.watching.bytes > FREE_BYTES
            && self.watching.shed.poll(context, means.charge.share()).is_ready()
        {
            (self.watching, has_moved) = (Watching::default(), true);
        }
        has_moved |= self.await_turn(context, &mut means) | self.take_mail(context, &mut means);
        has_moved |= self.previews.poll(context);
        self.gate.clear(context, means.clock, &self.job) | has_moved
    }

    fn leave(&mut self) -> bool {
        self.state = State::Leaving;
        true
    }

    /// Whether the tenant has left this host, takes the secret no more, or gives a run no more early answers.
    fn has_ended(&self) -> bool {
        self.session().has_left()
            || self.session().is_closed()
            || self.job.guard.as_ref().is_some_and(|guard| guard.ended.is_cancelled())
    }

    fn start(&mut self, task: Task, requests: usize) {
        self.task.set(task.perform(self.job.clone()));
        self.state = State::Working { requests, batches: self.queue.len() };
    }

    /// An overloaded host refuses all that is late in one turn, and asks for the next soon: a relay has sent more than is queued.
    fn begin_all(&mut self, means: &mut Means) -> bool {
        let has_begun = self.begin(means);
        if has_begun && self.state == State::Idle && is_overloaded_for(self.pacing.is_eager) {
            while self.state == State::Idle && self.begin(means) {}
            means.clock.is_past(means.clock.now + ROOM_POLL);
        }
        has_begun
    }

    /// Answers the next requests, or starts a task for them. Says whether it has.
    fn begin(&mut self, means: &mut Means) -> bool {
        if let Some(Kind::Blocking(attempt)) = self.queue.front().map(|first| first.order.batch.kind) {
            self.note_attempt(attempt, means.clock.now);
        }
        let Some(Queued { order, .. }) = self.queue.front() else { return false };
        let backlog_bytes = self.gate.bytes + means.unsent_bytes;
        if backlog_bytes >= FREE_BYTES / 2
            && (self.gate.bytes >= MAX_BACKLOG_BYTES || !means.charge.is_within_share())
        {
            return false;
        }
        let Order { batch, done, terms, deadline, envelope, .. } = order;
        let is_in_doubt = envelope.is_some_and(|it| it.is_in_doubt);
        let mut requests = self.head.limit.unwrap_or(usize::MAX).min(batch.requests() - done);
        if !terms.may_write
            || self.session().is_too_late_for(*deadline, means.clock.now)
            || means.is_out_of_touch
        {
            requests = (*done..done + requests).take_while(|at| !batch.may_write(*at..at + 1)).count();
        }
        if requests > 0 {
            match self.pacing.judge(
                self.job.session.pace(),
                (order, self.gate.due(order)),
                requests,
                means.clock,
            ) {
                Verdict::Run(count) => requests = count,
                Verdict::Wait => return false,
                Verdict::Refuse(strain) => {
                    match batch.kind {
                        _ if !is_in_doubt => self.turn_away(requests, strain),
                        Kind::Watch(_) | Kind::Receipt => self.fail(1, unproven()),
                        // Only the docket can tell which of them a lost owner has run.
                        _ => self.submit(requests, 0, Some(strain)),
                    }
                    return true;
                }
            }
        }
        match batch.kind {
            // Only the conversation can give the write more time. On an overloaded host it would be refused again, and too late.
            _ if requests == 0
                && terms.may_write
                && !self.session().is_too_late_for(self.gate.due(order), means.clock.now)
                && (is_in_doubt || !is_overloaded_for(self.pacing.is_eager)) =>
            {
                _ = self.leave()
            }
            _ if requests == 0 => self.fail(
                (*done..batch.requests()).take_while(|at| batch.may_write(*at..at + 1)).count().max(1),
                Error::try_again("it has waited too long, behind an earlier request or for a paused host"),
            ),
            // A write behind them may have run, so they would begin too late.
            Kind::Watch(_) | Kind::Subscribe | Kind::Receipt if is_in_doubt => self.fail(1, unproven()),
            Kind::Volumes if self.job.guard.is_some() || self.leash.is_some() => {
                self.fail(1, Error::TooLarge("a program cannot open volumes".into()))
            }
            // Any client can list the subscriptions.
            Kind::Subscribe | Kind::Unsubscribe
                if self.job.guard.is_some() && !std::mem::replace(&mut self.head.is_covered, true) =>
            {
                self.start(Task::Cover, 1)
            }
            Kind::Volumes => {
                let level = self.session().machine().levels.standing().in_force();
                let rights = if self.session().is_read_only() { READ_ONLY } else { "" };
                self.answer(1, Answer::one(Reply::Encoded(format!("+OK {level}{rights}\r\n").into())))
            }
            Kind::Login => self.change_secret(),
            Kind::Unsubscribe => return self.unsubscribe(means.clock),
            Kind::Unwatch | Kind::Resubscribe | Kind::Resume(_) => self.answer(1, Answer::one(Reply::OK)),
            _ if std::mem::take(&mut self.must_check) => self.start(Task::Check, requests),
            _ if std::mem::take(&mut self.must_yield) => self.start(Task::AwaitSweeper, requests),
            Kind::Receipt => self.start(Task::Receipt, 1),
            _ if self.has_lost_watches(batch.kind) && !batch.has_script() && !is_in_doubt => {
                self.answer(1, Answer::one(Reply::Aborted))
            }
            Kind::Watch(_) if !self.make_room_to_watch(watch_bytes(&batch.commands[0]), means.charge) => {
                self.fail(1, Exhausted.into())
            }
            _ => self.submit(requests, FREE_BYTES.saturating_sub(backlog_bytes), None),
        }
        true
    }

    /// Keeps the watches and subscriptions. If it cannot be done at once, the conversation logs in afresh.
    fn change_secret(&mut self) {
        let session = match &self.queue[0].order.batch.commands[..] {
            [Command::Keys(_, words)] if self.job.guard.is_none() && !self.has_ended() => {
                words.last().and_then(|secret| self.session().with_secret(secret))
            }
            _ => None,
        };
        let Some(session) = session else {
            self.leave();
            return;
        };
        self.closed = Rare::new(Box::pin(session.ending().cancelled_owned()));
        self.mail.iter().for_each(|mail| mail.subscriber.mailbox.serve(&session));
        self.job = Job::new(&self.job.server, session, None);
        self.answer(1, Answer::one(Reply::OK));
    }

    fn has_lost_watches(&self, kind: Kind) -> bool {
        matches!(kind, Kind::Exec(watches) if watches.count > 0 && watches != self.watching.watches)
    }

    fn make_room_to_watch(&self, bytes: usize, charge: &Charge) -> bool {
        self.watching.bytes + bytes < FREE_BYTES / 2 || charge.share().try_charge(bytes).is_ok()
    }

    /// With a `refusal`, it runs no request.
    fn submit(&mut self, requests: usize, free_bytes: usize, refusal: Option<Strain>) {
        let Queued { order: Order { batch, done, envelope, deadline, .. }, arrived, now, sweep, .. } =
            &self.queue[0];
        let range = *done..done + requests;
        if arrived.is_none()
            && batch.kind == Kind::Commands
            && !batch.may_write(range.clone())
            && batch.commands[range.clone()]
                .iter()
                .flat_map(Command::keys)
                .nth(LEAST_EARLY_KEYS - 1)
                .is_some()
            && !std::mem::replace(&mut self.head.has_asked_early, true)
        {
            return self.start(Task::Arrive, requests);
        }
        let watched =
            self.watching.keys.clone().filter(|_| matches!(batch.kind, Kind::Exec(it) if it.count > 0));
        // Until a later command has run, reads can be run again in their place. Their watches would not last.
        let may_run_again =
            watched.is_none() && self.job.guard.is_none() && !matches!(batch.kind, Kind::Watch(_));
        let (mut moment, ticket) =
            (self.job.begin_step(*now), self.waiter.as_ref().map(|it| it.standing.ticket));
        moment.is_swept = sweep.is_some_and(|sweep| self.job.shared.sweeper.has_ended(sweep));
        let passes_others = self.head.waiting_since.is_some_and(|since| since.elapsed() > 2 * TURN);
        let once = self.sitting.zip(*envelope).map(|(sitting, envelope)| {
            self.reads.settle(envelope.settled);
            self.previews.settle(envelope.settled);
            // A run has its replies early in any case.
            let tag = self.job.guard.is_none().then(|| self.previews.next_tag(self.job.session.machine()));
            let earlier = if batch.may_write(range.clone()) { self.reads.clone() } else { Reads::default() };
            let leash = self.leash.as_ref().map(|(leash, _)| leash.clone());
            Box::new(Once { sitting, envelope, earlier, leash, tag, refusal })
        });
        let step = Step {
            once,
            batch: batch.clone(),
            range,
            watched,
            has_lost_watches: self.has_lost_watches(batch.kind),
            moment,
            free_bytes,
            ticket,
            passes_others,
            // An early answer does not wait at the gate.
            may_leave_unread: batch.kind == Kind::Commands
                && requests <= MAX_PARTS
                && self.job.guard.is_none()
                && self.job.errands.has_room(),
        };
        self.start(
            Task::Submit { step, arrived: arrived.clone(), may_run_again, deadline: *deadline },
            requests,
        );
    }

    /// Says whether the task has ended.
    fn work(&mut self, context: &mut Context, requests: usize, batches: usize, means: &mut Means) -> bool {
        let order = &self.queue[0].order;
        let is_overdue = self.gate.is_urgent && means.clock.is_past(self.gate.due(order));
        let is_too_late = order.batch.may_write(order.done..order.done + requests)
            && (!order.terms.may_write
                || means.is_out_of_touch
                || means.clock.is_past(order.deadline)
                || self.session().is_too_late_for(order.deadline, means.clock.now));
        // Before the task, which would otherwise go on to write.
        if is_overdue || is_too_late {
            self.give_up(requests, is_overdue);
            return true;
        }
        let Poll::Ready(outcome) = self.poll_task(context, requests) else {
            self.fetch_for_those_behind();
            return false;
        };
        self.state = State::Idle;
        match outcome {
            Outcome::Again => {}
            Outcome::Asked(arrived, now) => {
                for queued in self.queue.range_mut(..batches) {
                    (queued.arrived, queued.now) = (arrived.clone(), now.or(queued.now));
                }
            }
            Outcome::Submitted(pending) | Outcome::Provisional(pending) => {
                self.follow(pending, requests, means)
            }
            Outcome::Reply(reply) => self.answer(1, Answer::one(reply)),
            Outcome::Failed(_) if self.has_ended() => _ = self.leave(),
            // They had no effect, whatever became of the ledger's answer.
            Outcome::Failed(Error::Unknown(why)) => self.fail(requests, Error::TryAgain(why)),
            Outcome::Failed(error) => self.fail(requests, error),
        }
        drop(self.job.end_step());
        true
    }

    /// Keeps a provisional outcome back until it cannot be undone. Amid a pipeline it does not, since each such wait would
    /// cost the commands behind it a whole commit.
    fn poll_task(&mut self, context: &mut Context, requests: usize) -> Poll<Outcome> {
        let pending = match self.provisional.take() {
            Some(pending) => pending,
            None => match ready!(self.task.poll(context)) {
                Outcome::Provisional(pending) => pending,
                outcome => return Poll::Ready(outcome),
            },
        };
        let (Order { batch, done, .. }, has_later_batch) = (&self.queue[0].order, self.queue.len() > 1);
        if has_later_batch && self.gate.is_waiting() {
            return Poll::Ready(Outcome::Submitted(pending));
        }
        match pending.poll_undone(context, has_later_batch || done + requests < batch.requests()) {
            Poll::Ready(true) => Poll::Ready(Outcome::Again),
            Poll::Ready(false) => Poll::Ready(Outcome::Submitted(pending)),
            Poll::Pending => {
                self.provisional = Some(pending);
                Poll::Pending
            }
        }
    }

    /// Drops the task. A transaction's body may be running on another thread, and undoes itself unless it has got to its end.
    fn give_up(&mut self, requests: usize, is_overdue: bool) {
        let has_run = self.forsake_step();
        self.task.set(std::future::pending());
        (self.provisional, self.state) = (None, State::Idle);
        match has_run {
            Some(requests) => self.fail(requests, Error::Unknown(lateness())),
            _ if is_overdue => self.fail(requests, Error::TryAgain(lateness())),
            _ => {}
        }
    }

    /// Ends a step whose outcome no client will hear. Returns how many requests may have taken effect.
    fn forsake_step(&mut self) -> Option<usize> {
        let Progress::Ran { requests, agenda, has_published, stake, .. } = self.job.end_step()? else {
            return None;
        };
        self.job.schedule(agenda);
        if has_published {
            self.see_messages_through(stake);
        }
        if agenda.unstarted.is_some() {
            let (shared, session) = (self.job.shared.clone(), self.session().for_upkeep());
            tokio::spawn(async move { shared.timeline.now(&session).await });
        }
        Some(requests)
    }

    /// Has another task await the step, and deliver its messages.
    fn see_messages_through(&mut self, stake: Option<Stake>) {
        let mut task = std::mem::replace(&mut self.task, ReusableBoxFuture::new(std::future::pending()));
        let (mut pending, deadline) = (self.provisional.take(), Instant::now() + PATIENCE);
        tokio::spawn(async move {
            if pending.is_none()
                && let Ok(Outcome::Submitted(it) | Outcome::Provisional(it)) =
                    timeout_at(deadline, &mut task).await
            {
                pending = Some(it);
            }
            let outcome = match &mut pending {
                Some(pending) => timeout_at(deadline, pending).await.ok(),
                None => None,
            };
            if let Ok(Ran { post: Some(post), .. }) =
                settle(stake, outcome.unwrap_or_else(|| Err(Error::Unknown(lateness()))))
            {
                post.release();
            }
        });
    }

    /// Acts on how far a transaction's body has got.
    fn follow(&mut self, pending: Pending<Ran>, requests: usize, means: &mut Means) {
        match self.job.end_step().filter(|_| !pending.is_failed()) {
            None if pending.is_failed() && self.has_ended() => _ = self.leave(),
            None if pending.is_failed() && requests > 1 => self.head.limit = Some(1),
            None => {
                self.gate.push_pending(pending, &self.queue[0].order, requests, None, 0);
                self.advance(requests);
            }
            Some(Progress::Ran {
                requests,
                reply_bytes,
                written_entries,
                agenda,
                ticket,
                charge,
                has_published,
                mut stake,
                unstored,
                entered,
                unread: (generation, unread),
            }) => {
                self.pacing.note_replies(self.job.session.pace(), reply_bytes, means.clock.now);
                let long = entered.and_then(|Entered { generation, next, replies, long }| {
                    self.reads.note(generation, replies, next.is_some());
                    next.into_iter().for_each(|next| self.previews.note_write(next));
                    long
                });
                if let Some(flushes) = unstored {
                    self.tell_of_unstored_scripts(flushes);
                }
                self.job.schedule(agenda);
                if !agenda.is_empty() {
                    self.queue.iter_mut().for_each(|queued| queued.sweep = None);
                }
                let order = &self.queue[0].order;
                let may_write = order.batch.may_write(order.done..order.done + requests);
                if may_write {
                    self.must_yield = self.job.shared.sweeper.note_write(written_entries);
                }
                let ticket = agenda.unstarted.map(|_| ticket);
                match self.answer_early(pending, ticket, &mut stake) {
                    Ok(ran) => self.gate.push_early(ran.replies, may_write, reply_bytes, means.clock.now),
                    Err(pending) => {
                        let gated = self.gate.push_pending(pending, order, requests, ticket, reply_bytes);
                        gated.unread = Unread::start(&self.job, generation, unread);
                        long.into_iter().for_each(|long| self.previews.add(long, &gated.unread));
                        (gated.has_published, gated.stake) = (has_published, stake);
                        gated.may_ask_again = order.envelope.is_some() && self.mail.is_none();
                        gated.may_run_again = self.job.guard.is_none()
                            && matches!(
                                order.batch.kind,
                                Kind::Commands | Kind::Exec(Watches { count: 0, .. })
                            );
                    }
                }
                means.charge.merge(charge);
                self.advance(requests);
            }
            Some(Progress::Lacks { lacks, blocked, generation, agenda }) => {
                self.job.schedule(agenda);
                if blocked.starts.is_empty() || self.job.guard.is_some() {
                    self.gate.push(Answer::Blocked(blocked), false);
                } else {
                    self.gate.push_pending(pending, &self.queue[0].order, 1, None, 0).blocked =
                        Some(blocked.into());
                }
                self.stand_in_line(lacks, generation);
            }
            // Not even a run hears these early.
            Some(Progress::Recalled { requests, reply_bytes, previewed }) => {
                self.gate
                    .push_pending(pending, &self.queue[0].order, requests, None, reply_bytes)
                    .previewed = previewed;
                self.advance(requests);
            }
            Some(Progress::Refused(strain, requests)) => self.turn_away(requests, strain),
            Some(Progress::Unproven(requests)) => self.fail(requests, unproven()),
            Some(Progress::Barred) => _ = self.leave(),
            // Its `OK` says nothing about the records, so it need not pass the gate: `EXEC` does.
            Some(Progress::Watched(keys)) => self.keep_watching(keys),
            Some(Progress::Waits {
                at: at @ 1..,
                wait: Wait::Room(_) | Wait::Store | Wait::Alone | Wait::Sandbox | Wait::Tick,
            }) => self.head.limit = Some(at),
            // The quota has judged them together.
            Some(Progress::Waits { at: 2.., wait: Wait::Sweep }) => self.head.limit = Some(1),
            Some(Progress::Waits { wait: Wait::Time, .. }) => match self.queue[0].now {
                Some(now) => self.start(Task::AwaitTime(now), requests),
                // One answer serves all the requests that are here by then, and confirms their reads too.
                None => self.state = State::Gathering { requests, batches: self.queue.len() },
            },
            Some(Progress::Waits { wait, .. }) => {
                if wait == Wait::Start {
                    self.head.awaits_start = Some(self.job.shared.timeline.await_start());
                } else if wait == Wait::Sweep && self.queue[0].sweep.is_none() {
                    let sweep = sweeper::ask(&self.job.shared, self.session());
                    self.queue.iter_mut().for_each(|queued| queued.sweep = Some(sweep));
                }
                let waited = means.clock.now - *self.head.waiting_since.get_or_insert(means.clock.now);
                let requests = if matches!(wait, Wait::Room(_) | Wait::Store | Wait::Sandbox | Wait::Sweep) {
                    1
                } else {
                    requests
                };
                self.start(Task::Wait(wait, waited), requests);
            }
        }
    }

    fn keep_watching(&mut self, keys: Vec<Watched>) {
        let batch = &self.queue[0].order.batch;
        let Kind::Watch(number) = batch.kind else { unreachable!("only a WATCH watches") };
        if self.watching.watches.number != number {
            self.watching = Watching { watches: Watches { number, count: 0 }, ..Watching::default() };
        }
        self.watching.watches.count += 1;
        self.watching.bytes += watch_bytes(&batch.commands[0]);
        Arc::get_mut(self.watching.keys.get_or_insert_default())
            .expect("only their EXEC shares them")
            .extend(keys);
        self.answer(1, Answer::one(Reply::OK));
    }

    /// For requests that no owner has run.
    fn turn_away(&mut self, requests: usize, strain: Strain) {
        let Some(envelope) = self.queue[0].order.envelope else { return self.fail(requests, strain.into()) };
        if let Some(generation) = self.session().tenant().generation() {
            self.reads.note_refusal(generation, envelope.number..envelope.number + requests as u64, strain);
        }
        match envelope.is_in_doubt {
            true => self.answer(requests, Answer::Refused { strain, requests }),
            false => self.fail(requests, strain.into()),
        }
    }

    fn fail(&mut self, requests: usize, error: Error) {
        self.answer(requests, Answer::Failed { error, requests });
    }

    fn answer(&mut self, requests: usize, answer: Answer<'static>) {
        let Order { batch, done, .. } = &self.queue[0].order;
        self.gate.push(answer, batch.may_write(*done..done + requests));
        self.advance(requests);
    }

    /// Passes over requests whose answers are at the gate.
    fn advance(&mut self, requests: usize) {
        self.head = Head { limit: self.head.limit, ..Head::default() };
        self.pacing.pass(requests);
        let Order { done, envelope, .. } = &mut self.queue[0].order;
        *done += requests;
        envelope.iter_mut().for_each(|envelope| envelope.number += requests as u64);
        if let Some(Queued { order, .. }) =
            self.queue.pop_front_if(|it| it.order.done == it.order.batch.requests())
        {
            (self.queued_bytes, self.head.limit) = (self.queued_bytes - order.bytes, None);
            match order.batch.kind {
                Kind::Exec(_) | Kind::Unwatch => self.watching = Watching::default(),
                Kind::Blocking(_) => self.waiter = None,
                kind if kind.changes_subscriptions() => self.change_subscriptions(&order.batch),
                _ => {}
            }
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(4);
        }
    }
}

/// A connection can be dropped in the middle of a step, whose body must then undo itself.
impl Drop for Runner {
    fn drop(&mut self) {
        self.forsake_step();
        self.gate.see_through(&self.job.shared);
    }
}
