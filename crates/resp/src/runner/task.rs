//! All that a runner waits for, one thing at a time. A task may be dropped at any moment.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_enclave::{Arrived, COMMIT_WINDOW, Error, Exhausted, LedgerTime, Pending};
use tokio::time::{Instant, sleep};

use super::job::{Job, Ran, Step};
use crate::{clock::ROOM_PATIENCE, keyspace::Wait, prefetch, reply::Reply};

/// How long a command waits for the end of a `FLUSHDB`.
const FLUSH_PATIENCE: Duration = Duration::from_secs(60);
const FREEING_POLL: Duration = Duration::from_millis(20);
/// How long a write waits for dead data to give the quota back. It leaves the write time to be anchored.
const SWEEP_PATIENCE: Duration = Duration::from_secs(2);
/// A lifetime starts within its commit's window, unless an earlier release wrote it.
const STORE_PATIENCE: Duration = COMMIT_WINDOW.saturating_mul(2);
const STORE_POLL: Duration = Duration::from_millis(100);
const TURN_POLL: Duration = Duration::from_millis(5);

pub enum Task {
    Submit {
        step: Step,
        arrived: Option<Arrived>,
        may_run_again: bool,
        deadline: Instant,
    },
    /// Has the ledger's confirmation travel while the reads run.
    Arrive,
    /// Makes sure of the tenant. If that fails, the next request finds out why.
    Check,
    /// Waits until all that a run has heard is covered.
    Cover,
    AwaitSweeper,
    AskTime,
    AwaitTime(LedgerTime),
    /// With how long the request has waited so far.
    Wait(Wait, Duration),
    Receipt,
}

pub enum Outcome {
    /// The requests are to be tried again.
    Again,
    /// The same, and this holds for all the batches that had come when the task began.
    Asked(Option<Arrived>, Option<LedgerTime>),
    Submitted(Pending<Ran>),
    /// The same, but if they only read, and saw a write that is then given up, they can be tried again.
    Provisional(Pending<Ran>),
    Reply(Reply),
    Failed(Error),
}

impl Task {
    pub async fn perform(self, job: Arc<Job>) -> Outcome {
        let Self::Submit { step, arrived, may_run_again, deadline } = self else {
            // Boxed, so that the common case stays a small future.
            return Box::pin(self.perform_other(&job)).await.unwrap_or_else(Outcome::Failed);
        };
        let (batch, range, owned) = (step.batch.clone(), step.range.clone(), job.clone());
        let reads_values = !step.may_leave_unread;
        let has_meta = || job.shared.timeline.has_had_meta(batch.database);
        // Among plain strings, most writes are blind.
        let keeps_the_lock = batch.may_write(range.clone()) && (has_meta() || batch.has_script());
        let in_line = keeps_the_lock.then_some(deadline);
        let parts = || {
            job.is_cold.store(true, Relaxed);
            prefetch::parts(batch.commands_of(range), batch.database, has_meta(), reads_values)
        };
        let pending =
            job.session.submit_many(move |txn| owned.run(txn, &step), arrived.as_ref(), in_line, parts).await;
        let is_leaving = pending.is_failed() && job.session.is_closed();
        if may_run_again && !is_leaving { Outcome::Provisional(pending) } else { Outcome::Submitted(pending) }
    }

    async fn perform_other(self, job: &Job) -> Result<Outcome, Error> {
        let Job { session, shared, guard, .. } = job;
        match self {
            Self::Submit { .. } | Self::Wait(Wait::Nothing | Wait::Alone | Wait::Time, _) => {}
            Self::Arrive => return Ok(Outcome::Asked(session.arrived().await, None)),
            Self::Check => _ = session.check().await,
            Self::Cover => {
                let guard = guard.clone().expect("only a run hears anything early");
                let ended = guard.ended.clone();
                if session.transact(move |txn| guard.admits(txn)).await != Ok(true) {
                    ended.cancel();
                }
            }
            Self::AwaitSweeper => shared.sweeper.await_catching_up().await,
            Self::AskTime => {
                let arrived = session.arrived().await;
                return Ok(Outcome::Asked(arrived, Some(shared.timeline.now(session).await?)));
            }
            Self::AwaitTime(now) => session.await_time(now).await?,
            Self::Receipt => {
                return Ok(Outcome::Reply(Reply::string(hex::encode(session.receipt().await?.last.bytes()))));
            }
            Self::Wait(Wait::Turn, _) => sleep(TURN_POLL).await,
            Self::Wait(Wait::Start | Wait::Tick, _) => _ = shared.timeline.now(session).await?,
            Self::Wait(Wait::InheritedTime, _) => shared.timeline.inherit(session).await?,
            Self::Wait(Wait::Flush, waited) if waited > FLUSH_PATIENCE => {
                return Err(Error::try_again("a FLUSHDB is under way"));
            }
            Self::Wait(Wait::Flush, _) => sleep(FREEING_POLL).await,
            Self::Wait(Wait::Sweep, waited) if waited > SWEEP_PATIENCE => return Err(Error::unswept()),
            Self::Wait(Wait::Sweep, _) => sleep(FREEING_POLL).await,
            Self::Wait(Wait::Store, waited) if waited > STORE_PATIENCE => {
                return Err(Error::try_again(
                    "writes are turned away, so the end of a lifetime cannot be stored",
                ));
            }
            Self::Wait(Wait::Store, _) => {
                sleep(STORE_POLL).await;
                session.check().await?;
            }
            Self::Wait(Wait::Sandbox, _) => {
                return Err(Error::try_again("the host cannot start a process for scripts"));
            }
            Self::Wait(Wait::Room(_), waited) if waited > ROOM_PATIENCE => return Err(Exhausted.into()),
            Self::Wait(Wait::Room(bytes), _) => drop(session.share().charge(bytes).await?),
        }
        Ok(Outcome::Again)
    }
}
