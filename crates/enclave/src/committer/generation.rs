//! One generation's part in the committer's turns. A write goes through this file from top to bottom.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, stream::FuturesUnordered};
use keelbox_chain::{Rejection, SegmentId, SigningKey, TenantName};
use keelbox_commit::{Batch, Commit, Failure, Gate, Outgoing, Pipeline, Ride, Stage, Tick};
use keelbox_ledger_client::{LedgerTime, Outcome, Pipe, Rider, Verdict};
use keelbox_machine::planted::{self, Bug};
use keelbox_region::{Error as RegionError, Sealed};
use keelbox_store::{Persister, pack_cargo};
use parking_lot::MutexGuard;
use tokio::{sync::oneshot, time::Instant};

use super::sealing::{Attempt, Sealing, seal};
use crate::{
    Error,
    admission::Pause,
    env::{Env, ledger_out_of_reach},
    metrics::Wait,
    replies::State,
    serving::Serving,
    signal::SignalId,
};

/// The bytes that one job makes durable on this host, and the job's number in its generation.
pub(super) struct Spans(u64, Vec<(SegmentId, Range<u64>)>);

/// What has ended away from the committer's task.
pub(super) enum Job {
    Sealed(Result<Option<Sealed>, Error>),
    Persisted(Spans, Result<(), RegionError>),
}

/// What a generation has to do in a tick.
pub(super) enum Due {
    Nothing,
    Seal(Sealing),
    /// It has nothing left to wait for.
    End,
}

/// Where a turn's output gathers.
pub(super) struct Io {
    pub env: Arc<Env>,
    pub tick: Tick,
    pub persister: Persister<(SignalId, Spans)>,
    pub ledger: Pipe<SignalId>,
    pub jobs: FuturesUnordered<BoxFuture<'static, (SignalId, Job)>>,
}

impl Io {
    pub fn new(env: Arc<Env>) -> Self {
        let (persister, ledger) = (Persister::new(env.log.clone()), env.ledger.pipe());
        Self { env, tick: Tick::default(), persister, ledger, jobs: FuturesUnordered::new() }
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
    pipeline: Pipeline,
    is_sealing: bool,
    /// When it was last asked what is due, no more requests could come and none needed a check.
    is_finishing: bool,
    /// The ledger has answered after a moment that an early answer had presumed, so no more of its answers count.
    is_too_late: bool,
    /// It has something to seal, or is to end, as soon as the holders or the ledger allow.
    is_held_up: bool,
    /// The committer checks it for stalls.
    is_watched: bool,
    /// The commits that are not yet durable, oldest first, each with its number and when it was sealed.
    batches: VecDeque<(u64, Instant, Batch)>,
    /// This host's syncs that are under way, oldest first, each with its number and when it began.
    syncs: VecDeque<(u64, Instant)>,
    syncs_begun: u64,
    done: oneshot::Sender<Result<(), Error>>,
}

impl Generation {
    pub fn new(serving: Arc<Serving>, key: SigningKey, done: oneshot::Sender<Result<(), Error>>) -> Self {
        let fence = serving.head.lock().clone();
        let (name, sealed_key) = (fence.descriptor().name.clone(), fence.descriptor().sealed_key.clone());
        Self {
            serving,
            name,
            sealed_key,
            pipeline: Pipeline::new(fence, key),
            is_sealing: false,
            is_finishing: false,
            is_too_late: false,
            is_held_up: false,
            is_watched: false,
            batches: VecDeque::new(),
            syncs: VecDeque::new(),
            syncs_begun: 0,
            done,
        }
    }

    pub fn id(&self) -> SignalId {
        self.serving.signal.id()
    }

    pub fn attend(&self, io: &mut Io) {
        io.ledger.attend(self.serving.group);
    }

    pub fn lower_signal(&self) {
        self.serving.signal.lower();
    }

    /// Whether [`due`](Self::due) should be asked again after any event.
    pub fn is_held_up(&self) -> bool {
        self.is_held_up
    }

    pub fn due(&mut self) -> Due {
        // Read first: whatever was admitted before the drain is then seen by the steps below.
        let state = self.serving.replies.lock();
        let (is_drained, wants_check) = (state.admission.is_drained(), state.gate.wants_check());
        let (is_live, is_abandoned) = (state.gate.is_live(), state.gate.is_abandoned());
        let confirms_reads = state.gate.confirms_reads();
        let (has_stopped, pause) = (state.admission.has_stopped(), state.admission.pause);
        drop(state);
        let may_seal = !self.is_sealing && self.pipeline.may_seal();
        self.is_held_up = has_stopped || !is_live || !may_seal;
        if !is_live {
            let has_reads = !is_drained || wants_check || self.pipeline.awaits_confirmations();
            let has_writes = self.pipeline.awaits_last_answers(Instant::now().into_std());
            let is_over = is_abandoned || !(has_writes || confirms_reads && has_reads);
            return if is_over { Due::End } else { Due::Nothing };
        }
        if pause == Pause::AtRest {
            return if is_drained { Due::End } else { Due::Nothing };
        }
        self.is_finishing = has_stopped && !wants_check;
        if !may_seal {
            return Due::Nothing;
        }
        Due::Seal(Sealing { serving: self.serving.clone(), signer: self.pipeline.signer() })
    }

    /// True if the generation has nothing left to wait for, and should [end](Self::end).
    pub fn on_attempt(&mut self, attempt: Attempt, io: &mut Io) -> bool {
        match attempt {
            Attempt::Made(sealed, signed) => {
                signed.into_iter().for_each(|signed| self.pipeline.keep_signed(signed));
                self.on_job(Job::Sealed(sealed), io);
            }
            Attempt::TooSlow => {
                let serving = self.serving.clone();
                self.spawn(io, move || Job::Sealed(seal(&serving)));
                self.is_sealing = true;
            }
        }
        self.is_finishing && !self.is_sealing && !self.pipeline.is_waiting() && !self.come_to_rest()
    }

    /// False if the generation has been drained for good.
    fn come_to_rest(&self) -> bool {
        let admission = &mut self.serving.replies.lock().admission;
        let may_resume = !admission.is_drained();
        if may_resume {
            admission.pause = Pause::AtRest;
            self.serving.rested.notify_one();
        }
        may_resume
    }

    pub fn on_job(&mut self, job: Job, io: &mut Io) {
        match job {
            Job::Sealed(sealed) => {
                self.is_sealing = false;
                match sealed {
                    Ok(Some(sealed)) => self.persist(sealed, io),
                    Ok(None) => {}
                    Err(panicked) => self.serving.fail(panicked),
                }
            }
            Job::Persisted(Spans(number, spans), outcome) => {
                // Many can be waiting behind a log that hangs.
                if let Ok(place) = self.syncs.binary_search_by_key(&number, |sync| sync.0) {
                    self.syncs.remove(place);
                }
                let outcome = outcome.and_then(|()| Ok(self.serving.shipper.persisted(spans)?));
                // After a failed sync nobody knows what the disk holds, so the tenant boots again.
                if let Err(error) = outcome {
                    io.env.note_disk_fault(&self.name);
                    self.serving.fail(Error::disk(error));
                }
            }
        }
    }

    /// Starts a commit on its way to the mirrors and to this host's disk, side by side.
    fn persist(&mut self, sealed: Sealed, io: &mut Io) {
        let (serving, now) = (self.serving.clone(), Instant::now());
        let mut state = serving.replies.lock();
        // Its writers may have been told already that it had no effect.
        if !state.gate.is_live() {
            return;
        }
        state.sealed.push_back(sealed.version);
        let (applied, transactions) = state.admission.writes(sealed.version.number).unwrap_or((now, 1));
        let deadline =
            sealed.deadline.into_iter().chain(state.presumed_until().map(LedgerTime::as_millis)).min();
        drop(state);
        let (version, bytes) = (sealed.version, sealed.buffered.bytes());
        io.env.metrics.sealed(bytes);
        io.env.metrics.waited(Wait::Queue, now - applied);
        let cargo = self.cargo(&sealed, transactions, io, now.into_std());
        self.batches.push_back((
            version.number,
            now,
            io.tick.add_commit(cargo.as_ref().map_or(0, Bytes::len)),
        ));
        let rides = cargo.is_some();
        self.pipeline.sealed(Commit { version, bytes, deadline, cargo, sealed: now.into_std() });
        serving.shipper.commit(version.number, sealed.chunks(), &sealed.needs, &sealed.dropped, rides);

        let mut spans: Vec<_> = sealed.chunks().iter().map(|it| (it.segment, it.offset..it.end())).collect();
        let bulk = sealed.bulk.iter().map(|extent| (extent.segment, 0..extent.len));
        if sealed.has_staged_values() {
            let (spans, serving, sealed) =
                (self.begin_sync(bulk.collect(), now), serving.clone(), sealed.clone());
            self.spawn(io, move || Job::Persisted(spans, serving.region.sync_bulk(&sealed)));
        } else {
            spans.extend(bulk);
        }
        let tag = (self.id(), self.begin_sync(spans, now));
        io.persister.push(sealed.buffered, &self.sealed_key, tag);
        if planted::is_on(Bug::DeleteBeforePublication) {
            drop(serving.folder.remove(&serving.region.published(u64::MAX)));
        }
    }

    /// What a commit rides with, if it may.
    fn cargo(
        &self,
        sealed: &Sealed,
        transactions: u32,
        io: &mut Io,
        now: std::time::Instant,
    ) -> Option<Bytes> {
        let Serving { group, tenant, .. } = *self.serving;
        let rides = (sealed.is_self_contained() || planted::is_on(Bug::CheckpointRides))
            && self.pipeline.may_ride(sealed.buffered.bytes(), transactions, now)
            && io.tick.are_holders_prompt(now)
            && self.serving.has_ready_holders();
        rides.then(|| pack_cargo(sealed.chunks())).filter(|cargo| {
            io.tick.has_room_for(cargo.len()) && io.ledger.may_ride(group, tenant, cargo.len())
        })
    }

    /// Gives the ledger the word, and releases the replies that waited only for the holders.
    pub fn on_durable(&mut self, io: &mut Io) {
        let (serving, now) = (self.serving.clone(), Instant::now());
        let durable = serving.shipper.durable();
        while let Some((_, sealed, batch)) =
            self.batches.pop_front_if(|(number, ..)| *number <= durable.number())
        {
            io.tick.durable(batch, now.into_std());
            io.env.metrics.waited(Wait::Sync, now - sealed);
        }
        serving.replies.decide(|state| {
            if let Some(word) = self.pipeline.note_durable(&mut state.gate, durable) {
                io.ledger.durable(serving.tenant, serving.generation, word);
            }
            self.release(state);
            None
        });
    }

    pub fn has_anchor(&self) -> bool {
        self.pipeline.has_anchor()
    }

    /// Sends the anchors of whatever rides or has become durable, and a check of the head if a reply still needs one.
    pub fn send_to_ledger(&mut self, io: &mut Io) {
        let Serving { signal, replies, group, tenant, generation, .. } = &*self.serving;
        let (gate, now) =
            (|| MutexGuard::map(replies.lock(), |state| &mut state.gate), Instant::now().into_std());
        while self.pipeline.has_anchor()
            && let Some(Outgoing { record: anchor, deadline, ride }) = self.pipeline.anchor(gate(), now)
        {
            match (ride, deadline.map(LedgerTime::from_millis)) {
                (Some(Ride { cargo, word }), deadline) => {
                    io.env.metrics.riding_commits.inc();
                    io.ledger.ride(*group, Rider { anchor, parcel: cargo, word, deadline }, signal.id());
                }
                (None, Some(deadline)) => io.ledger.append_by(*group, anchor, deadline, signal.id()),
                (None, None) => io.ledger.append(*group, anchor, signal.id()),
            }
        }
        let (mut check, mut awaited) = (false, 0);
        replies.decide(|state| {
            (check, awaited) = (self.pipeline.check(&mut state.gate, now), state.awaited);
            None
        });
        if let Some(&(.., batch)) = self.batches.iter().find(|(number, ..)| *number == awaited) {
            io.tick.hurry(batch);
        }
        if check {
            io.ledger.confirm(*group, *tenant, *generation, signal.id());
        }
    }

    /// Takes the ledger's answer to the oldest anchor or check, and releases the replies that it decides.
    /// No later moment than `latest` had come when that was sent.
    pub fn on_ledger(&mut self, outcome: Outcome, latest: LedgerTime, io: &mut Io) {
        let serving = self.serving.clone();
        // An early answer cannot be taken back, so nothing may cover one that has not been proved in time.
        self.is_too_late |= serving.replies.lock().presumed_until().is_some_and(|until| until < latest);
        if self.is_too_late {
            serving.fail(Error::try_again("the ledger answered too long after a key was taken for alive"));
            return serving.replies.advance(Gate::abandon);
        }
        let verdict = match outcome {
            Outcome::Verdict(verdict) => verdict,
            Outcome::Confirmed(is_newest) => return self.on_confirmation(is_newest, latest),
        };
        let (verdict, rejection) = match verdict {
            // One witness with wrong clocks can keep a late anchor, and Raft must then take it.
            Verdict::Published if self.pipeline.next_deadline().is_some_and(|it| it < latest.as_millis()) => {
                (
                    keelbox_commit::Verdict::Overdue,
                    Some("the ledger answered too long after a write was dated".into()),
                )
            }
            Verdict::Published => (keelbox_commit::Verdict::Published, None),
            Verdict::Rejected { why: Rejection::Late, .. } => (
                keelbox_commit::Verdict::Late,
                Some("a write reached the ledger too long after it was dated".into()),
            ),
            Verdict::Rejected { head, why } => (
                keelbox_commit::Verdict::Rejected(head),
                Some(format!("the ledger rejected an anchor: {why}")),
            ),
            Verdict::Full => {
                serving.env.ledger_room.note_full(&serving.env.ledger, serving.group);
                (keelbox_commit::Verdict::Rejected(None), Some("the ledger's disk is full".into()))
            }
            Verdict::Unknown { .. } | Verdict::Forbidden | Verdict::Forced(_) => (
                keelbox_commit::Verdict::Rejected(None),
                Some("the ledger gave no verdict on an anchor".into()),
            ),
        };
        let has_failed = rejection.is_some();
        serving.replies.decide(|state| {
            let (sent, failure) = state.answered(latest, |gate| self.pipeline.verdict(gate, verdict));
            if let Some(took) = sent.map(|sent| Instant::from_std(sent).elapsed()) {
                io.tick.note_trip(took);
                io.env.metrics.waited(Wait::Publish, took);
            }
            self.release(state);
            failure.map(|failure| match failure {
                Failure::Fenced => serving.fenced(),
                Failure::Rejected | Failure::Late => Error::TryAgain(rejection.unwrap_or_default()),
            })
        });
        if has_failed {
            serving.drain();
        }
    }

    fn on_confirmation(&mut self, is_newest: bool, latest: LedgerTime) {
        if !is_newest {
            self.serving.fail(self.serving.fenced());
        }
        self.serving.replies.decide(|state| {
            state.answered(latest, |gate| self.pipeline.confirmation(gate, is_newest));
            None
        });
    }

    /// Moves the head up to the gate. That is before any reply leaves, so that a receipt asked for after it covers the write.
    fn release(&mut self, State { gate, admission, sealed, .. }: &mut State) {
        let (serving, Some(record)) = (&self.serving, self.pipeline.release(gate)) else { return };
        let number = record.version().number;
        let mut head = serving.head.lock();
        head.advance(record);
        serving.env.mirrors.seen().note_own(&head);
        drop(head);
        while sealed.pop_front_if(|it| it.number <= number).is_some() {}
        while let Some(transactions) = admission.release(number) {
            serving.env.metrics.published(transactions);
        }
        serving.published.notify_one();
    }

    /// Its id, unless it is being watched already.
    pub fn begin_watch(&mut self) -> Option<SignalId> {
        (!std::mem::replace(&mut self.is_watched, true)).then(|| self.id())
    }

    /// Ends the watch, unless it is waiting for something.
    pub fn keep_watch(&mut self) -> bool {
        self.is_watched = self.pipeline.is_waiting() || self.pipeline.has_riders() || !self.syncs.is_empty();
        self.is_watched
    }

    /// Fails the generation if its disk, its mirrors or the ledger have taken too long. True if it should
    /// [end](Self::end) at once, which is when not even its reads can be answered.
    pub fn fail_if_stalled(&self, io: &Io, now: Instant) -> bool {
        let env = &self.serving.env;
        let is_late = |since: Instant| now.saturating_duration_since(since) >= env.limits.stall;
        let is_disk_late = self.syncs.front().is_some_and(|&(_, began)| is_late(began));
        if is_disk_late {
            env.note_disk_fault(&self.name);
        }
        let is_stalled = |stage| self.pipeline.oldest(stage).map(Instant::from_std).is_some_and(is_late);
        // Two mirrors can carry the tenant past a disk that hangs, until it has moved or its buffer is full.
        if is_stalled(Stage::Holders) {
            let why = if is_disk_late {
                "the disk is not answering"
            } else {
                "too few copies: no mirror is answering"
            };
            self.serving.fail(Error::try_again(why));
        }
        // A boot would only add to what a narrow path has to carry.
        let is_cut_off = is_stalled(Stage::Ledger) && !io.ledger.is_backed_up(self.serving.group);
        if is_cut_off {
            self.serving.fail(ledger_out_of_reach());
        }
        // No event tells one that has failed when it has waited long enough for its holders.
        if self.is_held_up && self.pipeline.has_riders() {
            self.serving.signal.raise();
        }
        is_cut_off
    }

    /// Decides every reply that is still waiting.
    pub fn end(self, io: &mut Io) {
        let Serving { replies, tenant, generation, .. } = &*self.serving;
        io.ledger.cancel(*tenant, *generation);
        let failure = replies.cause();
        replies.close(Error::try_again("the generation has ended"));
        replies.advance(Gate::abandon);
        // Nobody waits for this in a process that is shutting down.
        let _ = self.done.send(failure.map_or(Ok(()), Err));
    }

    fn begin_sync(&mut self, spans: Vec<(SegmentId, Range<u64>)>, now: Instant) -> Spans {
        self.syncs_begun += 1;
        self.syncs.push_back((self.syncs_begun, now));
        Spans(self.syncs_begun, spans)
    }

    fn spawn(&self, io: &mut Io, job: impl FnOnce() -> Job + Send + 'static) {
        let id = self.id();
        io.jobs.push(io.env.machine.blocking(job).map(move |job| (id, job)).boxed());
    }
}
