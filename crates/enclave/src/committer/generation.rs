//! The I/O around one generation's pipeline. A write goes through this file from top to bottom.

use std::{
    mem,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, stream::FuturesUnordered};
use keelbox_chain::{Rejection, SegmentId, SigningKey, TenantName};
use keelbox_commit::{
    AfterTurn, Answer, Commit, Convoy, Failure, Follower, Leave, News, Next, Outgoing, OwnDisk, Pipeline,
    Ride, SignalId, Signed, Stage, Tick,
};
use keelbox_ledger_client::{Bare, LedgerTime, Outcome, Pipe, Rider, Verdict};
use keelbox_machine::planted::{self, Bug};
use keelbox_region::{Error as RegionError, Sealed};
use keelbox_store::{Persister, pack_cargo};
use tokio::{sync::oneshot, time::Instant};

use super::{
    load::Load,
    sealing::{Attempt, Sealing, seal},
};
use crate::{
    Error,
    env::{Env, ledger_out_of_reach},
    metrics::Wait,
    replies::Charged,
    serving::Serving,
};

/// The number of a commit, and those of its bytes that one job makes durable on this host.
pub(super) struct Spans(u64, Vec<(SegmentId, Range<u64>)>);

/// What has ended away from the committer's task.
pub(super) enum Job {
    Sealed(Result<Option<Sealed>, Error>),
    Persisted(Spans, Result<(), RegionError>),
}

/// Where a turn's output gathers.
pub(super) struct Io {
    pub env: Arc<Env>,
    pub tick: Tick,
    convoy: Convoy,
    pub persister: Persister<(SignalId, Spans)>,
    pub ledger: Pipe<SignalId>,
    pub jobs: FuturesUnordered<BoxFuture<'static, (SignalId, Job)>>,
    /// How many commits it has taken since its last review.
    pub commits: u32,
}

impl Io {
    pub fn new(env: Arc<Env>) -> Self {
        let (persister, ledger) = (Persister::new(env.log.clone()), env.ledger.pipe());
        let (tick, convoy, jobs) = Default::default();
        Self { env, tick, convoy, persister, ledger, jobs, commits: 0 }
    }

    /// Sends the open batch to the mirrors and the log, if it is due, and says whether it was.
    pub fn send_batch(&mut self) -> bool {
        let closed = self.tick.close_batch(self.env.log.is_lingering(), Instant::now().into_std());
        let Some(linger) = closed else { return false };
        // Theirs is the longer way.
        self.env.mirrors.send_commits(linger);
        self.persister.submit_within(linger);
        true
    }
}

pub(super) struct Generation {
    serving: Arc<Serving>,
    name: TenantName,
    sealed_key: Bytes,
    key: SigningKey,
    /// Its next anchor, made while the commit was sealed.
    signed: Option<Signed>,
    wants: Wants,
    /// The committer checks it for stalls.
    is_watched: bool,
    follower: Follower,
    disk: OwnDisk,
    pub load: Load,
    /// The committer that it is to go to, and from when on it starts nothing so that it can.
    pub destination: Option<(usize, Instant)>,
    done: oneshot::Sender<Result<(), Error>>,
}

/// What the pipeline wanted when the committer last had it, which spares that another look.
#[derive(Default)]
struct Wants {
    /// Another turn, after any event.
    turn: bool,
    anchor: bool,
    check: bool,
    /// It seals and checks nothing until what is in flight has landed.
    landing: bool,
}

impl Wants {
    fn note(&mut self, pipeline: &Pipeline<Charged>) {
        (self.turn, self.anchor) = (pipeline.is_held_up(), pipeline.has_anchor());
        self.check = pipeline.gate().wants_check();
    }
}

impl Generation {
    pub fn new(serving: Arc<Serving>, key: SigningKey, done: oneshot::Sender<Result<(), Error>>) -> Self {
        let (name, sealed_key) = (serving.head.lock().descriptor().name.clone(), serving.key_for_log.clone());
        let (signed, wants, follower, disk, load, destination) = Default::default();
        Self {
            serving,
            name,
            sealed_key,
            key,
            signed,
            wants,
            is_watched: false,
            follower,
            disk,
            load,
            destination,
            done,
        }
    }

    pub fn id(&self) -> SignalId {
        self.serving.signal.id()
    }

    pub fn group(&self) -> usize {
        self.serving.group
    }

    pub fn lower_signal(&self, news: News) {
        self.serving.signal.lower(news);
    }

    /// Readies it for the committer of this number.
    pub fn redirect(&mut self, committer: usize) {
        (self.wants, self.is_watched, self.destination) = Default::default();
        // It has no commit under way, and an idle committer would not look at it.
        self.serving.is_path_crowded.store(false, Relaxed);
        self.serving.signal.redirect(committer);
    }

    /// Whether it should have a turn after any event.
    pub fn is_held_up(&self) -> bool {
        self.wants.turn || self.wants.landing
    }

    /// Whether it has something to send the ledger.
    pub fn has_mail(&self) -> bool {
        self.wants.anchor || self.wants.check && !self.wants.landing
    }

    /// The committer that it can now go to. Otherwise it may have begun or ceased to [land](Self::is_landing).
    pub fn departure(&mut self) -> Option<usize> {
        let ((committer, pressed), now) = (self.destination?, Instant::now());
        let pipeline = self.serving.replies.look();
        let leave = pipeline.may_leave(now.into_std());
        self.wants.note(&pipeline);
        self.wants.landing = leave == Leave::Soon && pressed <= now;
        (leave == Leave::Now).then_some(committer)
    }

    pub fn is_landing(&self) -> bool {
        self.wants.landing
    }

    pub fn sealing(&self) -> Sealing {
        Sealing { serving: self.serving.clone(), key: self.key.clone() }
    }

    /// True if the generation has nothing left to wait for, and should [end](Self::end).
    pub fn on_attempt(&mut self, attempt: Attempt, io: &mut Io) -> bool {
        match attempt {
            Attempt::Made(sealed, signed) => {
                self.signed = signed.or(self.signed.take());
                return self.end_turn(sealed, io);
            }
            Attempt::TooSlow => {
                let serving = self.serving.clone();
                serving.replies.change(|pipeline| {
                    pipeline.seal_elsewhere();
                    self.wants.note(pipeline);
                });
                let sealed = io.env.machine.computing(move || {
                    let published = serving.replies.look().gate().released();
                    Job::Sealed(seal(&serving, published))
                });
                self.follow_job(io, sealed);
            }
            Attempt::HeldUp => self.wants.note(&self.serving.replies.look()),
            Attempt::End => return true,
        }
        false
    }

    pub fn on_job(&mut self, job: Job, io: &mut Io) {
        match job {
            Job::Sealed(sealed) => assert!(!self.end_turn(sealed, io), "only a tick ends a generation"),
            Job::Persisted(Spans(number, spans), outcome) => {
                self.serving.replies.change(|pipeline| pipeline.note_own_sync(number));
                let outcome = outcome.and_then(|()| Ok(self.serving.shipper.persisted(spans)?));
                // After a failed sync nobody knows what the disk holds, so the tenant boots again.
                if let Err(error) = outcome {
                    io.env.note_disk_fault(&self.name);
                    self.serving.fail(Error::disk(error));
                }
            }
        }
    }

    /// Gives the pipeline what has been sealed, and starts that on its ways. True if the generation should end.
    fn end_turn(&mut self, sealed: Result<Option<Sealed>, Error>, io: &mut Io) -> bool {
        let (serving, now) = (self.serving.clone(), Instant::now());
        let sealed = sealed.unwrap_or_else(|panicked| {
            serving.fail(panicked);
            None
        });
        let has_holders = sealed.is_some() && serving.has_ready_holders();
        let (mut taken, mut next) = (None, None);
        let after = serving.replies.change(|pipeline| {
            // Its writers may have been told already that it had no effect.
            if let Some(sealed) = sealed.as_ref().filter(|_| pipeline.gate().is_live()) {
                let applied = pipeline.open_writes().map_or(now, |(applied, _)| applied.into());
                let commit = self.commit(pipeline, sealed, has_holders, io, now);
                let rides = commit.cargo.is_some();
                pipeline.sealed(commit);
                pipeline.awaited_batch().into_iter().for_each(|batch| io.tick.hurry(batch));
                // A rider's tick has a message in any case.
                next = rides.then(|| pipeline.anchor(&mut self.signed, now.into_std())).flatten();
                taken = Some((applied, rides));
            }
            let after = pipeline.end_turn();
            self.wants.note(pipeline);
            after
        });
        if let Some((sealed, (applied, rides))) = sealed.zip(taken) {
            io.env.metrics.waited(Wait::Queue, now - applied);
            self.persist(sealed, rides, io, now);
        }
        self.follow(next, io);
        if after == AfterTurn::Rest {
            serving.rested.notify_one();
        }
        after == AfterTurn::End
    }

    /// Adds a commit to the tick, with its cargo if it may ride.
    fn commit(
        &self,
        pipeline: &Pipeline<Charged>,
        sealed: &Sealed,
        has_holders: bool,
        io: &mut Io,
        now: Instant,
    ) -> Commit {
        let (Serving { group, tenant, .. }, bytes, now) =
            (&*self.serving, sealed.buffered.bytes(), now.into_std());
        let mut board = || {
            Bare::Contents.unless(sealed.is_self_contained() || planted::is_on(Bug::CheckpointRides))?;
            Bare::FewHolders.unless(has_holders)?;
            Bare::LateHolders.unless(io.tick.are_holders_prompt(now) && pipeline.are_holders_prompt(now))?;
            Bare::SizeOrFirst.unless(pipeline.may_ride(bytes, now))?;
            // Its cargo is no smaller, so a tick that is full copies nothing.
            Bare::FullTick.unless(io.tick.has_room_for(bytes as usize))?;
            let cargo = pack_cargo(sealed.chunks());
            Bare::FullTick.unless(io.tick.has_room_for(cargo.len()))?;
            io.ledger.may_ride(*group, *tenant, cargo.len()).map(|()| cargo)
        };
        let cargo = board().inspect_err(|&why| io.env.metrics.went_bare(why)).ok();
        let batch = io.tick.add_commit(cargo.as_ref().map_or(0, Bytes::len));
        io.tick.add_bytes(bytes);
        let (Sealed { version, deadline, .. }, own_syncs) =
            (sealed, 1 + u8::from(sealed.has_staged_values()));
        Commit { version: *version, bytes, deadline: *deadline, cargo, sealed: now, batch, own_syncs }
    }

    /// Starts a commit on its way to the mirrors and to this host's disk, side by side.
    fn persist(&mut self, sealed: Sealed, rides: bool, io: &mut Io, now: Instant) {
        let (serving, number, bytes) = (&self.serving, sealed.version.number, sealed.buffered.bytes());
        io.env.metrics.sealed(bytes);
        io.commits += 1;
        self.load.add_commit(bytes, now - io.env.started);
        serving.shipper.commit(number, sealed.chunks(), &sealed.needs, &sealed.dropped, rides);

        let mut spans: Vec<_> = sealed.chunks().iter().map(|it| (it.segment, it.offset..it.end())).collect();
        let bulk = sealed.bulk.iter().map(|extent| (extent.segment, 0..extent.len));
        if sealed.has_staged_values() {
            let (spans, serving, sealed) = (Spans(number, bulk.collect()), serving.clone(), sealed.clone());
            let synced =
                io.env.machine.blocking(move || Job::Persisted(spans, serving.region.sync_bulk(&sealed)));
            self.follow_job(io, synced);
        } else {
            spans.extend(bulk);
        }
        io.persister.push(sealed.buffered, &self.sealed_key, (self.id(), Spans(number, spans)));
        if planted::is_on(Bug::DeleteBeforePublication) {
            drop(serving.folder.remove(&serving.region.published(u64::MAX)));
        }
    }

    /// Gives the ledger the word, and releases the replies that waited only for the holders.
    pub fn on_durable(&mut self, io: &mut Io) {
        let (serving, now) = (&self.serving, Instant::now().into_std());
        let durable = serving.shipper.durable();
        let word = serving.replies.change(|pipeline| {
            let word = pipeline.note_durable(durable, |commit| {
                io.tick.durable(commit.batch, now);
                io.convoy.note_durable(commit, now);
                io.env.metrics.waited(Wait::Sync, now - commit.sealed);
            });
            release(serving, pipeline, now);
            self.wants.note(pipeline);
            word
        });
        word.into_iter().for_each(|word| io.ledger.durable(serving.tenant, serving.generation, word));
    }

    /// Sends the anchors of whatever rides or has become durable, and a check of the head if a reply still needs one.
    pub fn send_to_ledger(&mut self, io: &mut Io) {
        let (mut check, now) = (false, Instant::now());
        loop {
            let next = self.serving.replies.change(|pipeline| {
                let next = pipeline.anchor(&mut self.signed, now.into_std());
                // An anchor would do as the check.
                check = !pipeline.has_anchor() && !self.wants.landing && pipeline.check(now.into_std());
                pipeline.awaited_batch().into_iter().for_each(|batch| io.tick.hurry(batch));
                self.wants.note(pipeline);
                next
            });
            self.follow(next, io);
            if !self.wants.anchor {
                break;
            }
        }
        if check {
            let Serving { group, tenant, generation, .. } = *self.serving;
            io.ledger.confirm(group, tenant, generation, self.id());
            self.load.add_check(now - io.env.started);
        }
    }

    fn follow(&mut self, next: Option<Next>, io: &mut Io) {
        let Outgoing { record: anchor, deadline, ride } = match next {
            Some(Next::Send(outgoing)) => outgoing,
            Some(Next::Sign(signer, version)) => return self.signed = Some(signer.sign(version, &self.key)),
            None => return,
        };
        match (ride, deadline.map(LedgerTime::from_millis)) {
            (Some(Ride { cargo, word }), deadline) => {
                io.env.metrics.riding_commits.inc();
                io.ledger.ride(self.group(), Rider { anchor, parcel: cargo, word, deadline }, self.id());
            }
            (None, Some(deadline)) => io.ledger.append_by(self.group(), anchor, deadline, self.id()),
            (None, None) => io.ledger.append(self.group(), anchor, self.id()),
        }
    }

    /// Takes the ledger's answer to the oldest anchor or check, and releases the replies that it decides.
    /// No later moment than `latest` had come when that was sent.
    pub fn on_ledger(&mut self, outcome: Outcome, latest: LedgerTime, io: &mut Io) {
        let (serving, now) = (&self.serving, Instant::now().into_std());
        let (answer, rejection) = interpret(serving, outcome);
        let (sent, has_failed) = serving.replies.decide(|pipeline| {
            let (sent, failure) = pipeline.answer(answer, latest.as_millis(), now);
            release(serving, pipeline, now);
            self.wants.note(pipeline);
            ((sent, failure.is_some()), failure.map(|failure| explain(serving, failure, rejection)))
        });
        if let Some(took) = sent.map(|sent| now - sent) {
            io.tick.note_trip(took);
            io.env.metrics.waited(Wait::Publish, took);
        }
        if has_failed {
            serving.drain();
        }
    }

    /// Its id, unless it is being watched already.
    pub fn begin_watch(&mut self) -> Option<SignalId> {
        (!mem::replace(&mut self.is_watched, true)).then(|| self.id())
    }

    /// Fails the generation if its disk, its mirrors or the ledger have taken too long.
    pub fn watch(&mut self, io: &Io, now: Instant) -> Watch {
        let (env, pipeline) = (&self.serving.env, self.serving.replies.look());
        let oldest = [Stage::OwnDisk, Stage::Holders, Stage::Ledger].map(|stage| pipeline.oldest(stage));
        // No event tells one that has failed when it has waited long enough for its holders, or one that is landing.
        let is_due = self.wants.turn && pipeline.has_riders() || self.wants.landing;
        let review = |commit: &Commit| {
            let beside = self.serving.shipper.last_crowded(commit.sealed.into()).map(Instant::into_std);
            self.follower.review(commit, &io.convoy, beside, now.into_std())
        };
        let standing = pipeline.oldest_for_holders().map(review).unwrap_or_default();
        drop(pipeline);
        self.serving.is_path_crowded.store(standing.is_crowded, Relaxed);
        let is_late = |since| now.saturating_duration_since(Instant::from_std(since)) >= env.limits.stall;
        let ([on_disk, _, on_ledger], backlog) = (oldest, || env.store.backlog_time(&self.name));
        let is_disk_late = self.disk.review(on_disk, backlog, env.limits.stall, now.into_std());
        let is_ledger_late = on_ledger.is_some_and(is_late);
        if is_disk_late {
            env.note_disk_fault(&self.name);
        }
        // Two mirrors can carry the tenant past a disk that hangs, until it has moved or its buffer is full.
        if self.disk.excuse(standing.stalled_for, now.into_std()) >= env.limits.stall {
            let why = if is_disk_late {
                "the disk is not answering"
            } else {
                "too few copies: no mirror is answering"
            };
            self.serving.fail(Error::try_again(why));
        }
        // A boot would only add to what a narrow path has to carry, and what has waited is answered soon after it widens.
        if is_ledger_late && io.ledger.last_backed_up(self.group()).is_none_or(|at| is_late(at.into_std())) {
            self.serving.fail(ledger_out_of_reach());
            return Watch::End;
        }
        if is_due {
            self.serving.signal.raise();
        }
        self.is_watched = oldest.iter().any(Option::is_some);
        if self.is_watched { Watch::Keep } else { Watch::Stop }
    }

    /// Decides every reply that is still waiting.
    pub fn end(self, io: &mut Io) {
        let Serving { replies, tenant, generation, .. } = &*self.serving;
        io.ledger.cancel(*tenant, *generation);
        let failure = replies.cause();
        replies.abandon(Error::try_again("the generation has ended"));
        // Nobody waits for this in a process that is shutting down.
        let _ = self.done.send(failure.map_or(Ok(()), Err));
    }

    fn follow_job(&self, io: &mut Io, job: impl Future<Output = Job> + Send + 'static) {
        let id = self.id();
        io.jobs.push(job.map(move |job| (id, job)).boxed());
    }
}

pub(super) enum Watch {
    Keep,
    /// It waits for nothing.
    Stop,
    /// Not even its reads can be answered.
    End,
}

/// Moves the head up to the gate. That is before any reply leaves, so that a receipt asked for after it covers the write.
fn release(serving: &Serving, pipeline: &mut Pipeline<Charged>, now: std::time::Instant) {
    let count = |commit| serving.env.metrics.released(serving.folder.name(), &commit, now);
    let Some(record) = pipeline.release(count) else { return };
    let mut head = serving.head.lock();
    head.advance(record);
    serving.env.mirrors.seen().note_own(&head);
    drop(head);
    serving.published.notify_one();
}

/// The pipeline's form of an outcome, and the reason if that is a rejection.
fn interpret(serving: &Serving, outcome: Outcome) -> (Answer, String) {
    use keelbox_commit::Verdict::{Late, Published, Rejected};
    let verdict = match outcome {
        Outcome::Verdict(verdict) => verdict,
        Outcome::Confirmed(is_newest) => return (Answer::Check(is_newest), String::new()),
    };
    let (verdict, why) = match verdict {
        Verdict::Published => (Published, String::new()),
        Verdict::Rejected { why: Rejection::Late, .. } => (Late, String::new()),
        Verdict::Rejected { head, why } => (Rejected(head), format!("the ledger rejected an anchor: {why}")),
        Verdict::Full => {
            serving.env.ledger_room.note_full(&serving.env.ledger, serving.group);
            (Rejected(None), "the ledger's disk is full".into())
        }
        Verdict::Unknown { .. } | Verdict::Forbidden | Verdict::Forced(_) => {
            (Rejected(None), "the ledger gave no verdict on an anchor".into())
        }
    };
    (Answer::Anchor(verdict), why)
}

fn explain(serving: &Serving, failure: Failure, rejection: String) -> Error {
    match failure {
        Failure::Fenced => serving.fenced(),
        Failure::Rejected => Error::TryAgain(rejection),
        Failure::Late => Error::try_again("a write reached the ledger too long after it was dated"),
        Failure::Overdue => Error::try_again("the ledger answered too long after a write was dated"),
        Failure::Presumed => Error::try_again("the ledger answered too long after a key was taken for alive"),
    }
}
