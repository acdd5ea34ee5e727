//! Runs the keyspace's upkeep, so that expired keys give their space back without being read.
//!
//! A tenant has a task here only while it has such work, and the task sleeps until that is due. Each new generation
//! looks once for what the ones before it left.
//!
//! A sweep keeps pace with those who write in bulk: its steps grow with what they write, and they wait for a step that is slow.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_enclave::{
    Enclave, Error, Session, Txn,
    files::{FileError, FileTxn},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc::UnboundedReceiver, oneshot::Sender},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    keyspace::{Agenda, Bookmarks, Keyspace, Moment, Stop, Wait},
    tenants::{Shared, Tenants},
};

/// Work waits this long, so that one commit does much of it. Commands do not depend on it being done.
const GATHER: Duration = Duration::from_millis(500);
/// Storing when lifetimes began then waits this much longer for a client's write, whose commit and anchor it can share.
const AWAIT_WRITE: Duration = Duration::from_secs(2);
/// The host's clock may run at another rate than the ledger's, so a long sleep is cut into these.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);
const NEW_GENERATION_POLL: Duration = Duration::from_millis(500);
/// The items of each kind in one transaction, which keeps it within a slice of work.
const STEP_ITEMS: usize = 256;
/// Any thread that meets the tenant's lock waits for a whole step. So steps start short, and grow only in a long sweep.
const FIRST_STEP_ITEMS: usize = 32;
/// A transaction that writes fewer entries cannot outrun the sweeper, which goes ahead of it, and never waits for a step.
const BULK_ENTRIES: usize = 64;
/// When larger ones have written so many during one step, their clients wait for its end, though only for so long.
const MAX_LEAD: (usize, Duration) = (16 << 10, Duration::from_secs(1));
/// A step writes so many entries for each that they have written during the last. What they write is changed at most twice,
/// when its lifetime starts and when it is deleted, and the third makes up lost ground.
const PACE: usize = 3;
/// It does so only within this part of the memory that a transaction may have.
const PACED_MEMORY_SHARE: usize = 16;

#[derive(Default)]
pub struct Sweeper {
    state: Mutex<State>,
    changed: Notify,
    awaits_write: AtomicBool,
    written: Notify,
    /// The entries that have been written in bulk during the present step, if there is one.
    lead: Mutex<Option<usize>>,
    stepped: Notify,
}

impl Sweeper {
    /// A client has written into the open commit. Says whether it is to [await the step](Self::await_step) before it goes on.
    pub fn note_write(&self, entries: usize) -> bool {
        if self.awaits_write.load(Relaxed) {
            self.written.notify_waiters();
        }
        entries >= BULK_ENTRIES
            && self.lead.lock().as_mut().is_some_and(|lead| {
                *lead += entries;
                *lead > MAX_LEAD.0
            })
    }

    pub async fn await_step(&self) {
        let stepped = self.stepped.notified();
        if *self.lead.lock() > Some(MAX_LEAD.0) {
            let _ = timeout(MAX_LEAD.1, stepped).await;
        }
    }

    /// Runs a step, and returns the writers' lead with its outcome.
    async fn step<T>(&self, step: impl Future<Output = T>) -> (T, usize) {
        *self.lead.lock() = Some(0);
        let outcome = step.await;
        let lead = self.lead.lock().take().unwrap_or(0);
        self.stepped.notify_waiters();
        (outcome, lead)
    }

    async fn await_write(&self, patience: Duration) {
        let written = self.written.notified();
        self.awaits_write.store(true, Relaxed);
        let _ = timeout(patience, written).await;
        self.awaits_write.store(false, Relaxed);
    }
}

#[derive(Default)]
struct State {
    agenda: Agenda,
    is_running: bool,
}

/// Adds work that an applied transaction has left.
pub fn schedule(shared: &Arc<Shared>, session: &Session, work: Agenda) {
    let state = &mut *shared.sweeper.state.lock();
    let before = state.agenda;
    state.agenda.merge(work);
    if !std::mem::replace(&mut state.is_running, true) {
        tokio::spawn(run(shared.clone(), session.for_upkeep(), session.calls_to_settle()));
    } else if state.agenda != before {
        shared.sweeper.changed.notify_one();
    }
}

pub async fn watch_for_new_generations(enclave: &Enclave, tenants: &Tenants) {
    let mut put_off = BTreeMap::new();
    loop {
        sleep(NEW_GENERATION_POLL).await;
        put_off.extend(enclave.take_begun().into_iter().map(|tenant| (tenant.name().clone(), tenant)));
        for (name, tenant) in
            std::mem::take(&mut put_off).into_iter().filter(|it| it.1.generation().is_some())
        {
            match tenant.session_without_seat().await {
                Ok(session) => {
                    schedule(&tenants.shared(&session), &session, Agenda::EVERYTHING);
                    tokio::spawn(free_deleted_files(session));
                }
                Err(_) => _ = put_off.insert(name, tenant),
            }
        }
    }
}

/// The last generation may have ended amid that. If this one does too, the next goes on.
async fn free_deleted_files(session: Session) -> Result<bool, FileError> {
    let has_garbage = |txn: &mut Txn| FileTxn::run(txn, Default::default(), |txn| txn.has_garbage());
    Ok(session.read_ungated(None, has_garbage).await?? && session.files().collect_garbage().await?)
}

/// Lets the next [`schedule`] start a task, however this one ends.
struct Running(Option<Arc<Shared>>);

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(shared) = self.0.take() {
            shared.sweeper.state.lock().is_running = false;
        }
    }
}

async fn run(shared: Arc<Shared>, mut session: Session, mut calls: UnboundedReceiver<Sender<()>>) {
    let (sweeper, mut running) = (&shared.sweeper, Running(Some(shared.clone())));
    let mut not_before = Instant::now() + GATHER;
    loop {
        if session.is_closed() {
            // The tenant may have left and come back, and found this task still running.
            match session.tenant().session_without_seat().await {
                Ok(next) if next.tenant_id() == session.tenant_id() => session = next,
                _ => return,
            }
            calls = session.calls_to_settle();
        }
        let wake = {
            let state = &mut *sweeper.state.lock();
            match state.agenda {
                Agenda { has_garbage: true, .. } => Instant::now(),
                Agenda { unstarted: Some(_), .. } => not_before,
                Agenda { deadline: Some(time), .. } => {
                    let left = Duration::from_millis(time.saturating_sub(session.time().as_millis()));
                    not_before.max(Instant::now() + left.min(LONGEST_SLEEP))
                }
                _ => {
                    (state.is_running, running.0) = (false, None);
                    return;
                }
            }
        };
        let mut call = tokio::select! {
            biased;
            () = session.closed() => continue,
            Some(call) = calls.recv() => Some(call),
            () = sleep_until(wake) => None,
            () = sweeper.changed.notified() => {
                not_before = if not_before < Instant::now() { Instant::now() + GATHER } else { not_before };
                continue;
            }
        };
        let agenda = sweeper.state.lock().agenda;
        if !agenda.has_garbage
            && agenda.unstarted.is_none()
            && (call.is_some() || agenda.deadline >= Some(session.time().as_millis()))
        {
            not_before = Instant::now() + GATHER / 4;
            continue;
        }
        let left = agenda.deadline.unwrap_or(u64::MAX).saturating_sub(session.time().as_millis());
        if call.is_none() && !agenda.has_garbage && left > 0 {
            call = tokio::select! {
                biased;
                Some(call) = calls.recv() => Some(call),
                () = sweeper.await_write(AWAIT_WRITE.min(Duration::from_millis(left))) => None,
            };
        }
        if call.is_some() {
            // This starts the lifetimes whose writes are still under way. If it fails, a successor starts them.
            let _ = shared.timeline.now(&session).await;
        }
        let agenda = std::mem::take(&mut sweeper.state.lock().agenda);
        let left = sweep(&shared, &session, agenda).await;
        sweeper.state.lock().agenda.merge(*left.as_ref().unwrap_or(&Agenda::EVERYTHING));
        drop(call);
        if left.is_err() {
            sleep(2 * GATHER).await;
        }
        not_before = Instant::now() + GATHER;
    }
}

/// Does all the work that is due, and returns the rest. Steps follow one another without waiting for the ledger.
async fn sweep(shared: &Arc<Shared>, session: &Session, mut agenda: Agenda) -> Result<Agenda, Error> {
    let (mut bookmarks, mut has_counted) = (Bookmarks::default(), false);
    let (mut items, mut owed_entries) = (FIRST_STEP_ITEMS, 0);
    loop {
        let ticket = shared.timeline.ticket();
        let moment = Moment::new(session, None, ticket);
        let outcome = Arc::new(Mutex::new(None));
        let (owned, noted, from) = (shared.clone(), outcome.clone(), bookmarks.clone());
        let limit_bytes = (session.share().transaction_limit_bytes() / PACED_MEMORY_SHARE) as u64;
        let is_enough =
            move |txn: &Txn| txn.written_entries() >= owed_entries || txn.commit_bytes() >= limit_bytes;
        let step = move |txn: &mut Txn| {
            let (mut keys, mut bookmarks) = (Keyspace::new(txn, &owned.timeline, moment), from.clone());
            *noted.lock() = Some(match keys.tidy_until(agenda, &mut bookmarks, items, is_enough) {
                // Readers of the keys would wait for a commit that cannot be anchored.
                Ok(_) if keys.txn.has_effect() && keys.txn.is_held() => {
                    txn.rollback();
                    Err(Wait::Store.into())
                }
                Ok(has_more) => Ok((keys.agenda, bookmarks, has_more)),
                Err(Stop::Region(error)) => return Err(error),
                Err(stop) => {
                    txn.rollback();
                    Err(stop)
                }
            });
            Ok(())
        };
        // A new task goes ahead of the tenant's connections, which could otherwise make work faster than it is done.
        let submitter = session.clone();
        let task = async { session.share().spawn(async move { Some(submitter.submit(step).await) }).await };
        let (submitted, lead) = shared.sweeper.step(task).await;
        owed_entries = PACE * lead;
        let Ok(Ok(Some(pending))) = submitted else { return Err(stopped()) };
        let outcome = outcome.lock().take().filter(|_| !pending.is_failed());
        match outcome {
            Some(Ok((left, reached, true))) => {
                (agenda, bookmarks, items) = (left, reached, STEP_ITEMS.min(items + items / 8));
                // Counting is far quicker before the keys are deleted than among the deletions.
                if agenda.deadline.is_some() && !std::mem::replace(&mut has_counted, true) {
                    session.tally_expired().await?;
                }
                // New lifetimes cannot wait for the end of a long sweep, since the timeline would forget their starts.
                // Until those in hand are done they stay noted, as a renamed key can lie behind the bookmark.
                let new = &mut shared.sweeper.state.lock().agenda;
                agenda.unstarted = agenda.unstarted.or_else(|| new.unstarted.take());
                agenda.has_garbage |= std::mem::take(&mut new.has_garbage);
            }
            Some(Ok((left, _, false))) => {
                shared.timeline.note(ticket, pending.timed().await?.1.as_millis());
                return Ok(left);
            }
            Some(Err(Stop::Wait(Wait::InheritedTime))) => shared.timeline.inherit(session).await?,
            _ => return pending.await.and(Err(stopped())),
        }
    }
}

fn stopped() -> Error {
    Error::TryAgain("the keys' upkeep stopped".into())
}
