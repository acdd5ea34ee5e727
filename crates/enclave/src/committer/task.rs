//! One committer: its ticks, and what it does between them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    mem,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture};
use keelbox_commit::{News, REVIEW, Shed, SignalId};
use keelbox_machine::spread;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, Sleep, sleep, sleep_until},
};

use super::{
    Arrival, Team,
    generation::{Generation, Io, Job, Watch},
};
use crate::env::Env;

/// How often the committer looks for a disk, a mirror or a ledger that has stalled, while it waits for any.
const STALL_CHECK: Duration = Duration::from_millis(100);

/// A tick takes so many generations from the line at a time.
const ROUND_GENERATIONS: usize = 128;
/// Fewer are done before another thread has woken.
const SEALS_PER_THREAD: usize = 8;
/// About half of a commit's work stays with the committer, so it could not keep up with more.
const MAX_HELPERS: usize = 2;
/// A committer that has given its last generation away stays for this long, to give the ledger its last words.
const LAST_WORDS: Duration = Duration::from_secs(2);

pub(super) struct Task {
    io: Io,
    team: Arc<Team>,
    number: usize,
    generations: BTreeMap<SignalId, Box<Generation>>,
    /// Those that may have a commit to seal, or be at their end.
    to_seal: Line,
    /// Those that may have an anchor or a check to send.
    to_send: Line,
    /// Those that may be waiting for the disk, a mirror or the ledger. Idle ones are not looked at.
    watched: Vec<SignalId>,
    news: Vec<(SignalId, News)>,
    /// While it is set, requests do not wake the committer.
    next_tick: Option<BoxFuture<'static, ()>>,
    /// For a batch that no tick comes to send.
    batch_due: Option<Pin<Box<Sleep>>>,
    stall_check: Option<Pin<Box<Sleep>>>,
    /// The time that its turns have taken since it was last `reviewed`.
    busy: Duration,
    reviewed: Instant,
    /// Wakes one that has been added, so that it is given up even if the host falls idle.
    next_review: Option<Pin<Box<Sleep>>>,
    /// When it last had generations or was in use.
    needed: Instant,
    /// Generations go once their new committer has had a review's time to reach the ledger.
    order: Option<Shed>,
    /// Those that have a destination. Each gets a turn at every review, since reads alone bring none.
    leaving: Vec<SignalId>,
}

/// Generations in the order in which they came, each at most once.
#[derive(Default)]
struct Line {
    order: VecDeque<SignalId>,
    members: BTreeSet<SignalId>,
}

impl Line {
    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    fn push(&mut self, id: SignalId) {
        if self.members.insert(id) {
            self.order.push_back(id);
        }
    }

    fn put_back(&mut self, id: SignalId) {
        if self.members.insert(id) {
            self.order.push_front(id);
        }
    }

    fn pop(&mut self) -> Option<SignalId> {
        let id = self.order.pop_front()?;
        self.members.remove(&id);
        Some(id)
    }
}

impl Task {
    pub fn new(env: Arc<Env>, team: Arc<Team>, number: usize) -> Self {
        Self {
            io: Io::new(env),
            team,
            number,
            generations: BTreeMap::new(),
            to_seal: Line::default(),
            to_send: Line::default(),
            watched: Vec::new(),
            news: Vec::new(),
            next_tick: None,
            batch_due: None,
            stall_check: None,
            busy: Duration::ZERO,
            reviewed: Instant::now(),
            next_review: None,
            needed: Instant::now(),
            order: None,
            leaving: Vec::new(),
        }
    }

    pub fn welcome(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Group(group) => self.io.ledger.attend(group),
            Arrival::Generation(generation) => {
                self.io.ledger.attend(generation.group());
                self.news.extend([News::Check, News::Work].map(|news| (generation.id(), news)));
                self.generations.insert(generation.id(), generation);
            }
        }
    }

    /// Ready once the committer has been given up.
    pub fn poll(&mut self, context: &mut Context, arrivals: &mut UnboundedReceiver<Arrival>) -> Poll<()> {
        let began = Instant::now();
        while let Poll::Ready(Some(arrival)) = arrivals.poll_recv(context) {
            self.welcome(arrival);
        }
        if began - self.reviewed >= REVIEW {
            self.review(began);
            if self.generations.is_empty() && began - self.needed >= LAST_WORDS {
                return Poll::Ready(());
            }
        }
        self.turn(context);
        if self.number > 0 {
            let timer = self.next_review.get_or_insert_with(|| Box::pin(sleep(2 * REVIEW)));
            if timer.poll_unpin(context).is_ready() {
                self.next_review = None;
                context.waker().wake_by_ref();
            }
        }
        self.busy += began.elapsed();
        Poll::Pending
    }

    /// Reports its load, and gives generations away if it is told to.
    fn review(&mut self, now: Instant) {
        self.order.take().into_iter().for_each(|order| self.shed(order, now));
        self.leaving.retain(|id| self.generations.get(id).is_some_and(|it| it.destination.is_some()));
        self.leaving.iter().for_each(|&id| self.to_seal.push(id));
        let Env { limits, metrics, .. } = &*self.io.env;
        let (measured, commits) = (mem::take(&mut self.busy), mem::take(&mut self.io.commits));
        let busy = limits.commit_time.map_or(measured, |each| each * commits);
        let share = busy.div_duration_f32(now - mem::replace(&mut self.reviewed, now));
        let mut balance = self.team.balance.lock();
        self.order = balance.report(self.number, share, now.into_std());
        metrics.committers.set(balance.count() as i64);
        if self.number < balance.count() || !self.generations.is_empty() {
            self.needed = now;
        }
        drop(balance);
        if let Some(Shed { to, .. }) = self.order {
            let groups = BTreeSet::from_iter(self.generations.values().map(|it| it.group()));
            groups.into_iter().for_each(|group| self.team.send(to, Arrival::Group(group)));
        }
    }

    /// Each goes in its first turn that finds nothing in flight. One that is never so idle waits for that, a review later.
    fn shed(&mut self, order: Shed, now: Instant) {
        let age = now - self.io.env.started;
        let staying = self.generations.iter().filter(|(_, it)| it.destination.is_none());
        for id in order.pick(staying.map(|(&id, it)| (it.load.at(age), id)).collect()) {
            self.generations.entry(id).and_modify(|it| it.destination = Some((order.to, now + REVIEW)));
            self.leaving.push(id);
        }
    }

    /// Does all that is due, and arranges to be woken for the next thing.
    fn turn(&mut self, context: &mut Context) {
        let has_rung = self.next_tick.take_if(|timer| timer.poll_unpin(context).is_ready()).is_some();
        self.hear(context);
        self.io.tick.set_gap(self.io.ledger.gap());
        // Anchors first: they are the older writes, and should not wait while the newer ones are sealed.
        let has_anchored = self.speak(false);

        let began = Instant::now().into_std();
        let is_tick = has_rung || self.next_tick.is_none() && self.io.tick.paused_until(began).is_none();
        if is_tick {
            self.seal(began);
            self.hear_jobs(context);
        }
        let has_sealed = self.io.tick.end_sealing(began);
        // Riders have the longer way. Confirmations alone may wait for the batch, and so go after it.
        let has_ridden = self.speak(false);
        self.send_batch(context);
        let has_spoken = has_ridden || self.speak(is_tick);
        self.end_stalled(context, has_anchored || has_sealed || has_spoken);
        self.sleep(context, has_rung && (has_sealed || has_spoken));
        self.await_batch(context);
    }

    fn send_batch(&mut self, context: &mut Context) {
        if self.io.send_batch() {
            self.batch_due = None;
            // A sync that ends between two turns wakes the task only if it has been asked about.
            self.hear_log(context);
        }
    }

    /// A timer of the runtime's wakes its threads when it is set and when it would have rung, even if it has been dropped.
    /// So none is set while a tick will come about as soon.
    fn await_batch(&mut self, context: &mut Context) {
        let now = Instant::now().into_std();
        let Some(due) = self.io.tick.batch_due(now) else { return };
        self.io.env.log.wake_at_lingering(context.waker());
        if self.next_tick.is_some() && self.io.tick.paused_until(now).is_some_and(|tick| tick <= due) {
            return;
        }
        let due = Instant::from_std(due);
        self.batch_due.take_if(|timer| timer.is_elapsed() || due < timer.deadline());
        let timer = self.batch_due.get_or_insert_with(|| Box::pin(sleep_until(due)));
        if due <= Instant::now() || timer.poll_unpin(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }

    /// Takes in all that has happened since the last turn.
    fn hear(&mut self, context: &mut Context) {
        // The disk's news raises signals too, and need not wake this task again.
        self.io.env.signals.take(self.number, &mut self.news);
        let mut outcomes = Vec::new();
        let _ = self.io.ledger.poll_recv(context, &mut outcomes);
        for (id, outcome, time) in outcomes {
            self.with(id, |generation, io| generation.on_ledger(outcome, time.latest, io));
        }
        self.hear_jobs(context);
        self.hear_log(context);

        let mut all = mem::take(&mut self.news);
        self.io.env.signals.take(self.number, &mut all);
        for (id, news) in all.drain(..) {
            let line = match news {
                News::Check => &mut self.to_send,
                News::Work => &mut self.to_seal,
                News::Durable => {
                    self.with(id, Generation::on_durable);
                    continue;
                }
            };
            if let Some(generation) = self.generations.get(&id) {
                generation.lower_signal(news);
                line.push(id);
            }
        }
        self.news = all;
    }

    fn hear_jobs(&mut self, context: &mut Context) {
        while let Poll::Ready(Some((id, job))) = self.io.jobs.poll_next_unpin(context) {
            self.with(id, |generation, io| generation.on_job(job, io));
        }
    }

    fn hear_log(&mut self, context: &mut Context) {
        let mut persisted = Vec::new();
        while pin!(self.io.persister.next(&mut persisted)).poll(context).is_ready() {
            for ((id, spans), outcome) in persisted.drain(..) {
                let job = Job::Persisted(spans, outcome.map_err(Into::into));
                self.with(id, |generation, io| generation.on_job(job, io));
            }
        }
    }

    /// Passes an event to a generation, unless that has ended.
    fn with(&mut self, id: SignalId, event: impl FnOnce(&mut Generation, &mut Io)) {
        if let Some(generation) = self.generations.get_mut(&id) {
            event(generation, &mut self.io);
            self.watched.extend(generation.begin_watch());
            if generation.is_held_up() {
                self.to_seal.push(id);
            }
            if generation.has_mail() {
                self.to_send.push(id);
            }
        }
    }

    fn seal(&mut self, began: std::time::Instant) {
        let until = Instant::from_std(began + self.io.tick.sealing_time());
        while Instant::now() < until && !self.to_seal.is_empty() {
            self.seal_some(until);
        }
        self.io.tick.sealed(!self.to_seal.is_empty());
    }

    /// Those that it has no time for keep their places in the line.
    fn seal_some(&mut self, until: Instant) {
        let mut round = Vec::new();
        for id in std::iter::from_fn(|| self.to_seal.pop()).take(ROUND_GENERATIONS) {
            let Entry::Occupied(mut generation) = self.generations.entry(id) else { continue };
            if let Some(committer) = generation.get_mut().departure() {
                self.io.env.metrics.committer_moves.inc();
                self.team.hand_over(generation.remove(), committer);
                continue;
            }
            self.watched.extend(generation.get_mut().begin_watch());
            if !generation.get().is_landing() {
                round.push((id, round.is_empty(), generation.get().sealing()));
            }
        }
        let helpers = (round.len() / SEALS_PER_THREAD).saturating_sub(1).min(MAX_HELPERS);
        let attempts = spread(round, helpers, move |(id, is_first, sealing)| {
            (id, (is_first || Instant::now() < until).then(|| sealing.attempt()))
        });
        let mut left = Vec::new();
        for (id, attempt) in attempts {
            let Entry::Occupied(mut generation) = self.generations.entry(id) else { continue };
            match attempt.map(|attempt| generation.get_mut().on_attempt(attempt, &mut self.io)) {
                None => left.push(id),
                Some(true) => generation.remove().end(&mut self.io),
                Some(false) if generation.get().has_mail() => self.to_send.push(id),
                Some(false) => {}
            }
        }
        left.into_iter().rev().for_each(|id| self.to_seal.put_back(id));
    }

    /// Sends the ledger the anchors and checks that are ready, if it is time. True if any left.
    fn speak(&mut self, is_tick: bool) -> bool {
        let now = Instant::now().into_std();
        if !self.io.tick.is_time_to_speak(is_tick, now) {
            return false;
        }
        while let Some(id) = self.to_send.pop() {
            self.with(id, Generation::send_to_ledger);
        }
        let has_sent = self.io.ledger.flush();
        self.io.tick.spoke(has_sent, now);
        has_sent
    }

    /// Gives up the generations that have waited too long.
    fn end_stalled(&mut self, context: &mut Context, mut is_waiting: bool) {
        if self.stall_check.take_if(|timer| timer.poll_unpin(context).is_ready()).is_some() {
            let now = Instant::now();
            self.watched.retain(|&id| {
                let Entry::Occupied(mut generation) = self.generations.entry(id) else { return false };
                match generation.get_mut().watch(&self.io, now) {
                    Watch::Keep => return true,
                    Watch::Stop => {}
                    Watch::End => generation.remove().end(&mut self.io),
                }
                false
            });
            is_waiting = !self.watched.is_empty();
        }
        if is_waiting && self.stall_check.is_none() {
            let _ = self.stall_check.insert(Box::pin(sleep(STALL_CHECK))).poll_unpin(context);
        }
    }

    /// A host whose last tick had to be waited for, and found work, is busy. It sleeps until the next without a
    /// wake-up for each request.
    fn sleep(&mut self, context: &mut Context, is_busy: bool) {
        let Env { signals, machine, .. } = &*self.io.env;
        if self.next_tick.is_some() {
            return signals.listen(self.number, News::Durable, context.waker());
        }
        let now = Instant::now();
        let paused_until = self.io.tick.paused_until(now.into_std()).map(Instant::from_std);
        let next_tick = match paused_until {
            Some(due) if is_busy || !self.to_seal.is_empty() || !self.to_send.is_empty() => due,
            None if !self.to_seal.is_empty() => return context.waker().wake_by_ref(),
            None if !self.to_send.is_empty() => now + self.io.tick.period().max(self.io.tick.sealing_time()),
            _ => return signals.listen(self.number, News::Check, context.waker()),
        };
        signals.listen(self.number, News::Durable, context.waker());
        if self.next_tick.insert(machine.sleep_exact(next_tick)).poll_unpin(context).is_ready() {
            self.next_tick = None;
            context.waker().wake_by_ref();
        }
    }
}
