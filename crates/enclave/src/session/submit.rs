//! Getting a transaction applied, within its tenant's share.
//!
//! It is first tried on the caller's thread, from memory, for one slice of work. Nearly all end there. The rest wait
//! for whatever they lack: a block from the disk, room in memory, a mirror, the time, or a turn at long work.
//! A long transaction runs on another thread, and its tenant's other transactions wait for it without holding one.
//! Its length is not known beforehand, so it is tried as brief work before it waits among the longest.

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, FutureExt, try_join_all};
use keelbox_commit::Refusal;
use keelbox_region::{
    Allowance, Blob, Error as RegionError, Grant, KEY_WORK, Pins, Shortage, Time, Txn, Upload,
};
use keelbox_shares::{Charge, Exhausted, Length, LongTurn, contain};
use parking_lot::Mutex;
use tokio::{
    task::yield_now,
    time::{Instant, sleep, timeout},
};

use super::{Arrived, HOLD_POLL, MAX_DISK_TRIPS, Session, heal_or_await_boot};
use crate::{
    Error, LedgerTime, PATIENCE, Pending,
    serving::{CROWDED, Serving, plain},
};

/// The work of a transaction that runs on the caller's thread: a millisecond or two.
pub const SLICE_WORK: u64 = 2048 * KEY_WORK;
const GAUGED_BYTES: u64 = 64 << 10;
/// The work of one that is [`Length::Brief`].
const BRIEF_WORK: u64 = 64 * SLICE_WORK;
/// The work of the longest transaction: a second or two.
const MAX_WORK: u64 = 1024 * SLICE_WORK;
/// On a busy host many transactions are late by chance. The queue for long work takes one of them for each round of the
/// tenant's tasks, and would grow. So while the turn is taken, each tries again this often before it queues.
const MAX_LATE_TRIES: u32 = 3;
/// An older time than this is heard afresh before it dates a write, which would otherwise risk its deadline.
const RECENT: Duration = Duration::from_secs(1);
/// No path is too slow for a write of this age, which so needs no look at it.
const YOUNG: Duration = Duration::from_secs(1);

/// Why a transaction was not applied.
enum Obstacle {
    /// The generation is draining.
    Retired,
    /// A long transaction of the tenant's is running.
    BehindLong,
    Held(&'static str),
    /// The path to the mirrors has all the commits that it can answer in time.
    Crowded,
    Disk,
    /// It names values that an earlier generation staged or read.
    Foreign(Vec<Blob>),
    Short(Shortage),
}

/// What a transaction keeps from one attempt to the next.
struct Attempts {
    pins: Pins,
    memory: Arc<Memory>,
    /// It has run out of work.
    long_turn: Option<(Arc<LongTurn>, Length)>,
    /// How often it has been late, and has tried again as short work.
    late_tries: u32,
    /// When the ledger last told the time for this transaction, and a time that is no earlier than its request.
    timed: Option<(Instant, LedgerTime)>,
}

struct Memory {
    charge: Mutex<Charge>,
    is_given_up: AtomicBool,
}

/// Dropping it stops an attempt that is running on another thread.
struct Awaited(Arc<Memory>);

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.is_given_up.store(true, Relaxed);
    }
}

impl Grant for Memory {
    fn hold(&self, bytes: u64) -> bool {
        let charge = &mut *self.charge.lock();
        charge.try_resize(charge.bytes().max(bytes as usize)).is_ok()
    }

    fn is_given_up(&self) -> bool {
        self.is_given_up.load(Relaxed)
    }
}

impl Memory {
    fn take(&self) -> Charge {
        let charge = &mut *self.charge.lock();
        std::mem::replace(charge, charge.share().transaction_charge())
    }
}

impl Attempts {
    fn awaited(&self) -> Awaited {
        self.memory.is_given_up.store(false, Relaxed);
        Awaited(self.memory.clone())
    }

    fn allowance(&self) -> Allowance {
        let work = match self.long_turn {
            None => SLICE_WORK,
            Some((_, Length::Brief)) => BRIEF_WORK,
            Some((_, Length::Full)) => MAX_WORK,
        };
        Allowance { work, memory: Some(self.memory.clone()), is_alone: self.long_turn.is_some() }
    }
}

impl Session {
    /// [`submit`](Self::submit) for a body that reads many keys, which it would fetch from the disk one after
    /// another. If it cannot run at once, the `prefetches` first run side by side, only to fill the cache.
    ///
    /// `arrived` must have been made after the request arrived, or the answer may be stale. A body that keeps the lock, since
    /// it reads before it writes, should have a deadline `in_line`. It may then wait for another such one, and run on that one's
    /// thread. After that deadline it runs only if the caller polls again.
    pub async fn submit_many<T, F, R>(
        &self,
        body: F,
        arrived: Option<&Arrived>,
        in_line: Option<Instant>,
        prefetches: impl FnOnce() -> Vec<R>,
    ) -> Pending<T>
    where
        T: Send + 'static,
        F: Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static,
        R: Fn(&mut Txn) -> Result<(), RegionError> + Send + 'static,
    {
        let may_write = self.may_write;
        let body = move |txn: &mut Txn| match body(txn) {
            Ok(_) if !may_write && txn.wrote() => Err(RegionError::ReadOnly),
            outcome => outcome,
        };
        let desk = in_line.and_then(|deadline| self.if_serving(|serving| (serving.desk.clone(), deadline)));
        let at_once = match &desk {
            None => Ok(self.attempt_at_once(&body, arrived)),
            Some(line @ (desk, _)) => {
                desk.step_up(&self.share).map(|_place| self.attempt_at_once(&body, arrived)).ok_or(line)
            }
        };
        let (first, body) = match at_once {
            Ok(first) => (first, body),
            Err((desk, deadline)) => {
                let (session, arrived) = (self.clone(), arrived.cloned());
                let job = move |is_in_time: bool| match is_in_time {
                    true => (session.attempt_at_once(&body, arrived.as_ref()), body),
                    false => (Err(None), body),
                };
                match desk.wait_in_line(&self.share, *deadline, job).await {
                    Some(served) => served,
                    None => {
                        return Pending::failed(Error::Unknown(
                            "the task that was to run it has ended".into(),
                        ));
                    }
                }
            }
        };
        let failed = match first {
            Ok(pending) => return pending,
            Err(failed) => failed,
        };
        let slowly = async move {
            let mut attempts = self.new_attempts();
            match failed {
                Some((serving, Obstacle::Disk)) => {
                    // The body meets any bad block again, and deals with it.
                    try_join_all(prefetches().into_iter().map(|part| self.prefetch(&serving, part))).await?;
                }
                Some((serving, Obstacle::Short(shortage))) => {
                    self.make_up(&serving, &mut attempts, shortage).await?;
                }
                _ => {}
            }
            self.submit_slowly(Arc::new(body), arrived, attempts).await
        };
        // Boxed, so that the common case above stays a small future.
        Box::pin(slowly).await.unwrap_or_else(Pending::failed)
    }

    /// Whether a write that was applied `now` would probably still be waiting for its mirrors at its `deadline`.
    pub fn is_too_late_for(&self, deadline: Instant, now: Instant) -> bool {
        // It may have to wait for its tenant's last commit first.
        let wait = || self.if_serving(|serving| 2 * serving.shipper.crowding().wait).unwrap_or_default();
        now + PATIENCE > deadline + YOUNG && now + wait() >= deadline
    }

    /// From memory, and for one slice of work. There is no obstacle if no generation takes the session's requests.
    fn attempt_at_once<T>(
        &self,
        body: &impl Fn(&mut Txn) -> Result<T, RegionError>,
        arrived: Option<&Arrived>,
    ) -> Result<Pending<T>, Option<(Arc<Serving>, Obstacle)>> {
        let attempted = self.if_serving(|serving| {
            let allowance = Allowance { work: SLICE_WORK, memory: None, is_alone: false };
            let charge = || self.share.transaction_charge();
            attempt(serving, &Pins::default(), &allowance, charge, body, arrived, None)
                .map_err(|obstacle| Some((serving.clone(), obstacle)))
        });
        attempted.unwrap_or(Err(None))
    }

    /// What brings the little that `part` reads into the cache, unless it is there. Any failure is left to the transaction that
    /// needs it.
    pub fn fetch_ahead<R>(&self, part: R) -> Option<impl Future<Output = ()> + Send + use<R>>
    where
        R: Fn(&mut Txn) -> Result<(), RegionError> + Send + 'static,
    {
        let serving = self.if_serving(Arc::clone)?;
        let running = serving.replies.enter(false).ok()?;
        let tried = contain(|| serving.region.transact(&Pins::default(), &part));
        drop(running);
        let session = matches!(tried, Ok(Err(RegionError::Cold))).then(|| self.clone())?;
        Some(async move { drop(session.prefetch(&serving, part).await) })
    }

    fn new_attempts(&self) -> Attempts {
        let memory = Arc::new(Memory {
            charge: Mutex::new(self.share.transaction_charge()),
            is_given_up: false.into(),
        });
        Attempts { pins: Pins::default(), memory, long_turn: None, late_tries: 0, timed: None }
    }

    async fn prefetch(
        &self,
        serving: &Arc<Serving>,
        part: impl Fn(&mut Txn) -> Result<(), RegionError> + Send + 'static,
    ) -> Result<(), Error> {
        let mut attempts = self.new_attempts();
        self.on_disk(serving, move |serving| drop(warm(serving, &mut attempts, &part))).await
    }

    async fn submit_slowly<T, F>(
        &self,
        body: Arc<F>,
        arrived: Option<&Arrived>,
        mut attempts: Attempts,
    ) -> Result<Pending<T>, Error>
    where
        T: Send + 'static,
        F: Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static,
    {
        let (mut trips, deadline) = (0, Instant::now() + PATIENCE);
        let is_too_late = || self.is_too_late_for(deadline, Instant::now());
        let (mut generation, mut upload) = (None, None);
        loop {
            let serving = self.serving().await?;
            if generation.replace(serving.generation) != Some(serving.generation) {
                attempts.pins = Pins::default();
            }
            let _awaited = attempts.awaited();
            let outcome;
            (outcome, attempts) = attempt_in_turn(&serving, attempts, body.clone(), arrived.cloned()).await?;
            match outcome {
                Ok(pending) => return Ok(pending),
                Err(Obstacle::Retired) => sleep(HOLD_POLL).await,
                Err(Obstacle::BehindLong) => unreachable!("it has waited for its turn"),
                Err(Obstacle::Held(why)) => {
                    serving.shipper.note_waiting_write();
                    // Waiting here costs less than running the body again and again.
                    while !serving.replies.look().is_shut() {
                        serving.gauge_load();
                        if serving.obstacle().is_none() {
                            break;
                        }
                        if let Some(why) = serving.swamp() {
                            return Err(Error::try_again(why));
                        }
                        // Other writes that get through start the tenant's hold afresh.
                        if serving.replies.note_held().elapsed() > serving.env.limits.hold_wait
                            || why == CROWDED && is_too_late()
                        {
                            return Err(Error::try_again(why));
                        }
                        sleep(HOLD_POLL).await;
                    }
                }
                Err(Obstacle::Crowded) => {
                    while !serving.replies.look().is_shut() && serving.shipper.crowding().is_full {
                        if is_too_late() {
                            return Err(Error::try_again(CROWDED));
                        }
                        sleep(HOLD_POLL).await;
                    }
                }
                Err(Obstacle::Short(_)) if trips == MAX_DISK_TRIPS => return Err(Exhausted.into()),
                Err(Obstacle::Short(shortage)) => {
                    trips += 1;
                    self.make_up(&serving, &mut attempts, shortage).await?;
                }
                Err(Obstacle::Disk | Obstacle::Foreign(_)) if trips == MAX_DISK_TRIPS => {
                    return Err(Error::try_again("the transaction's data keeps changing while it is read"));
                }
                Err(Obstacle::Foreign(blobs)) => {
                    trips += 1;
                    // It holds nothing meanwhile.
                    attempts = self.new_attempts();
                    self.stage_again(upload.get_or_insert_with(Upload::of_copies), &blobs).await?;
                }
                Err(Obstacle::Disk) => {
                    trips += 1;
                    let warmed;
                    let body = body.clone();
                    let job = move |serving: &Serving| (warm(serving, &mut attempts, &*body), attempts);
                    (warmed, attempts) = self.on_disk(&serving, job).await?;
                    match warmed {
                        Ok(Some(shortage)) => self.make_up(&serving, &mut attempts, shortage).await?,
                        Ok(None) => {}
                        Err(error) => heal_or_await_boot(&serving, error).await?,
                    }
                }
            }
        }
    }

    /// Counts expired keys in short steps, between which the tenant's other transactions run. Boxed, since a
    /// transaction may wait for this, and each step is one.
    pub fn tally_expired(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async {
            let arrived = self.arrived().await;
            while !self.read_ungated(arrived.as_ref(), |txn| txn.tally_expired()).await? {
                yield_now().await;
            }
            Ok(())
        })
    }

    /// Waits for what an attempt ran short of.
    async fn make_up(&self, serving: &Serving, attempts: &mut Attempts, lack: Shortage) -> Result<(), Error> {
        match lack {
            Shortage::Work | Shortage::Patience if matches!(attempts.long_turn, Some((_, Length::Brief))) => {
                attempts.long_turn = attempts.long_turn.take().map(|(turn, _)| (turn, Length::Full));
                Ok(())
            }
            Shortage::Work | Shortage::Patience if attempts.long_turn.is_some() => {
                let keys = MAX_WORK / KEY_WORK;
                Err(Error::TooLarge(format!(
                    "the transaction is over its limit of work: {keys} lookups, or {MAX_WORK} bytes read or matched"
                )))
            }
            Shortage::Work | Shortage::Patience => {
                // It holds nothing while it waits behind the tenant's other long work.
                let (timed, late_tries) = (attempts.timed, attempts.late_tries + 1);
                *attempts = Attempts { timed, late_tries, ..self.new_attempts() };
                let turn = if lack == Shortage::Patience && late_tries <= MAX_LATE_TRIES {
                    self.share.long_turn().now_or_never()
                } else {
                    let turn = timeout(serving.env.limits.stall, self.share.long_turn()).await;
                    Some(turn.map_err(|_| Error::try_again("overloaded: the tenant has too much long work"))?)
                };
                match turn {
                    Some(turn) => attempts.long_turn = Some((Arc::new(turn), Length::Brief)),
                    None => yield_now().await,
                }
                Ok(())
            }
            Shortage::Time => {
                let now = match attempts.timed {
                    // It has the time, and has met a deadline that is in doubt.
                    Some((at, now)) if at.elapsed() < RECENT => self.await_time(now).await.map(|()| now)?,
                    _ => self.now().await?,
                };
                attempts.timed = Some((Instant::now(), now));
                Ok(())
            }
            Shortage::Tally => {
                // A step that passes many deleted keys is long work too, and needs the turn.
                attempts.long_turn = None;
                self.tally_expired().await
            }
            Shortage::Memory(bytes) => {
                // Transactions that each held a part of what they need could wait for one another.
                attempts.pins = Pins::default();
                drop(attempts.memory.take());
                let mut charge = self.share.transaction_charge();
                let limit_bytes = self.share.transaction_limit_bytes() as u64;
                charge.resize(bytes as usize).await.map_err(|exhausted| match bytes > limit_bytes {
                    true => plain(RegionError::TooLarge { what: "the transaction's memory", limit_bytes }),
                    false => exhausted.into(),
                })?;
                *attempts.memory.charge.lock() = charge;
                Ok(())
            }
        }
    }
}

/// A long transaction runs alone and on another thread. The others run here, between long ones.
async fn attempt_in_turn<T: Send + 'static>(
    serving: &Arc<Serving>,
    attempts: Attempts,
    body: Arc<impl Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static>,
    arrived: Option<Arrived>,
) -> Result<(Result<Pending<T>, Obstacle>, Attempts), Error> {
    let (long_turn, owned) = (attempts.long_turn.clone(), serving.clone());
    let run = move |attempts: Attempts| {
        let (allowance, charge) = (attempts.allowance(), || attempts.memory.take());
        (
            attempt(&owned, &attempts.pins, &allowance, charge, &*body, arrived.as_ref(), attempts.timed),
            attempts,
        )
    };
    let Some((turn, length)) = long_turn else {
        return Ok(match run(attempts) {
            (Err(Obstacle::BehindLong), attempts) => {
                let _shared = serving.turns.read().await;
                run(attempts)
            }
            outcome => outcome,
        });
    };
    // Those that the last long one held up go first, and no thread waits for them.
    drop(serving.turns.write().await);
    let (replies, turns) = (serving.replies.clone(), serving.turns.clone());
    let prepare = async move {
        let alone = replies.run_alone(turns).await;
        move || {
            let outcome = run(attempts);
            drop(alone);
            outcome
        }
    };
    Ok(turn.compute_prepared(length, prepare).await?)
}

/// Blocking. Reads what `body` needs from the disk, as far as its allowance goes.
fn warm<T>(
    serving: &Serving,
    attempts: &mut Attempts,
    body: &impl Fn(&mut Txn) -> Result<T, RegionError>,
) -> Result<Option<Shortage>, RegionError> {
    let (allowance, shortage) = (attempts.allowance(), Cell::new(None));
    let now = attempts.timed.map(|(_, now)| now.as_millis());
    let metered = |txn: &mut Txn| {
        txn.allow(allowance.clone());
        txn.keep_to_plain_records(true);
        txn.set_time(Time { heard: serving.replies.time().get().as_millis(), now });
        let result = body(txn);
        shortage.set(txn.shortage());
        result
    };
    serving.region.warm(&metered, &mut attempts.pins).map(|()| shortage.get())
}

/// Applies a transaction from memory alone, and gives it a place at the gate. `charge` pays for its commit.
fn attempt<T>(
    serving: &Serving,
    pins: &Pins,
    allowance: &Allowance,
    charge: impl Fn() -> Charge,
    body: &impl Fn(&mut Txn) -> Result<T, RegionError>,
    arrived: Option<&Arrived>,
    timed: Option<(Instant, LedgerTime)>,
) -> Result<Pending<T>, Obstacle> {
    let running = serving.replies.enter(allowance.is_alone).map_err(|refusal| match refusal {
        Refusal::Draining => Obstacle::Retired,
        Refusal::BehindLong => Obstacle::BehindLong,
    })?;
    let (held, would_publish) = (serving.obstacle(), serving.would_publish());
    let refusal = held.filter(|_| {
        let since = serving.replies.look().held_since().map(Instant::from_std);
        since.is_some_and(|since| since.elapsed() > serving.env.limits.hold_wait)
    });
    serving.keep_room_fresh();
    let (commit_charge, commit_bytes) = (RefCell::new(None), Cell::new(0));
    // The region may run the body again. That run must count against the same charge, and not beside it.
    let hold = |bytes: u64| match &allowance.memory {
        Some(memory) => memory.hold(bytes),
        None => commit_charge.borrow_mut().get_or_insert_with(&charge).try_resize(bytes as usize).is_ok(),
    };
    let time = serving.replies.time();
    let metered = |txn: &mut Txn| {
        txn.allow(allowance.clone());
        txn.keep_to_plain_records(true);
        txn.set_held(!would_publish);
        txn.set_copied(Arc::strong_count(&serving.copies) > 1);
        let was_just_timed = timed.is_some_and(|(at, _)| at.elapsed() < RECENT);
        let heard = time.get();
        // A recent answer that came while the body ran does not make `heard` recent.
        let is_recent = || was_just_timed || time.age() < RECENT && time.get() < heard + RECENT;
        txn.set_time(Time { heard: heard.as_millis(), now: timed.map(|(_, now)| now.as_millis()) });
        let result = body(txn);
        let obstacle = match (txn.shortage(), result) {
            // It would be refused once it had got what it lacks.
            (_, Err(RegionError::Cold)) if let Some(why) = refusal.filter(|_| txn.has_effect()) => {
                Obstacle::Held(why)
            }
            (Some(shortage), _) => Obstacle::Short(shortage),
            (None, Err(error)) => return Err(error),
            (None, Ok(value)) if !txn.wrote() => return Ok(Ok(value)),
            // A hold for a deletion may have begun while the body ran.
            (None, Ok(value)) => match held.or_else(|| serving.deletion()) {
                Some(why) => Obstacle::Held(why),
                None if serving.shipper.crowding().is_full => Obstacle::Crowded,
                None if !txn.foreign_blobs().is_empty() => Obstacle::Foreign(txn.foreign_blobs().to_vec()),
                None if txn.deadline().is_some() && !is_recent() => Obstacle::Short(Shortage::Time),
                None => {
                    commit_bytes.set(txn.commit_bytes());
                    if hold(txn.commit_bytes()) {
                        return Ok(Ok(value));
                    }
                    Obstacle::Short(Shortage::Memory(txn.commit_bytes()))
                }
            },
        };
        txn.rollback();
        Ok(Err(obstacle))
    };
    let (reply, saw, wrote) = match contain(|| serving.region.transact(pins, &metered)) {
        Ok(Ok(applied)) => (Ok(applied.value?), applied.basis, applied.wrote),
        Ok(Err(RegionError::Cold)) => return Err(Obstacle::Disk),
        // It depends on the tenant's state, so it waits like any other answer.
        Ok(Err(error @ (RegionError::Quota { saw } | RegionError::NotPlain { saw }))) => {
            (Err(plain(error)), saw, false)
        }
        Ok(Err(other)) => return Ok(Pending::failed(plain(other))),
        Err(panicked) => {
            serving.fail(panicked.into());
            // It may have come after the writes were applied.
            return Ok(Pending::failed(Error::Unknown(panicked.to_string())));
        }
    };
    let ticket = if wrote {
        let mut charge = commit_charge.take().unwrap_or_else(&charge);
        charge.force(commit_bytes.get() as usize);
        serving.shipper.note_write(commit_bytes.get());
        running.wrote(saw, charge)
    } else {
        let arrived = arrived.filter(|arrived| arrived.replies.as_ptr() == Arc::as_ptr(&serving.replies));
        running.read(saw, arrived.map(|arrived| arrived.arrival))
    };
    // The load is otherwise gauged once a commit, which a crowd of large writes could make far more than a slow disk takes in time.
    if wrote && commit_bytes.get() > GAUGED_BYTES {
        serving.gauge_load();
    }
    Ok(Pending::at_gate(serving.replies.clone(), ticket, reply))
}
