//! Runs the keyspace's upkeep, so that expired keys give their space back without being read.
//!
//! A tenant has a task here only while it has such work, and the task sleeps until that is due. Each new generation
//! looks once for what the ones before it left.
//!
//! A sweep keeps pace with those who write in bulk: they wait while it is behind. Its steps stay short, since every other
//! transaction of the tenant may have to wait for one.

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
use keelbox_machine::in_crew;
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
/// A transaction that writes fewer entries cannot outrun the sweeper, which goes ahead of it, and is never held back.
const BULK_ENTRIES: usize = 64;
/// A sweep owes so many entries for each that larger ones write during it. What they write is changed at most twice, when its
/// lifetime starts and when it is deleted, and the third makes up lost ground.
const PACE: usize = 3;
/// While it owes more entries than this, their clients wait, though only for so long.
const MAX_DEBT: (usize, Duration) = (PACE * (16 << 10), Duration::from_secs(1));

#[derive(Default)]
pub struct Sweeper {
    state: Mutex<State>,
    changed: Notify,
    awaits_write: AtomicBool,
    written: Notify,
    /// The entries that the sweep owes, while one is taking its steps.
    debt: Mutex<Option<usize>>,
    caught_up: Notify,
    swept: Notify,
}

/// The number of a sweep that will find all the data that was dead when it was [asked for](ask).
#[derive(Clone, Copy)]
pub struct Sweep(u64);

/// Holds bulk writers to a sweep's pace, until it is dropped.
struct Pacing<'a>(&'a Sweeper);

impl Pacing<'_> {
    fn pay(&self, entries: usize) {
        let debt = &mut *self.0.debt.lock();
        *debt = debt.map(|debt| debt.saturating_sub(entries));
        if *debt <= Some(MAX_DEBT.0) {
            self.0.caught_up.notify_waiters();
        }
    }
}

impl Drop for Pacing<'_> {
    fn drop(&mut self) {
        *self.0.debt.lock() = None;
        self.0.caught_up.notify_waiters();
    }
}

impl Sweeper {
    /// A client has written into the open commit. Says whether it is to [await the sweep](Self::await_catching_up) before it goes on.
    pub fn note_write(&self, entries: usize) -> bool {
        if self.awaits_write.load(Relaxed) {
            self.written.notify_waiters();
        }
        entries >= BULK_ENTRIES
            && self.debt.lock().as_mut().is_some_and(|debt| {
                *debt += PACE * entries;
                *debt > MAX_DEBT.0
            })
    }

    pub async fn await_catching_up(&self) {
        let caught_up = self.caught_up.notified();
        if *self.debt.lock() > Some(MAX_DEBT.0) {
            let _ = timeout(MAX_DEBT.1, caught_up).await;
        }
    }

    pub fn has_ended(&self, sweep: Sweep) -> bool {
        self.state.lock().ended >= sweep.0
    }

    async fn await_end(&self, sweep: Sweep) {
        loop {
            let swept = self.swept.notified();
            if self.has_ended(sweep) {
                return;
            }
            swept.await;
        }
    }

    fn pace(&self) -> Pacing<'_> {
        *self.debt.lock() = Some(0);
        Pacing(self)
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
    /// The numbers of the last sweep that has begun, and of the last that has done all its work.
    begun: u64,
    ended: u64,
}

/// Has a sweep look everywhere, at once.
pub fn ask(shared: &Arc<Shared>, session: &Session) -> Sweep {
    let sweep = {
        let state = &mut *shared.sweeper.state.lock();
        state.agenda.merge(Agenda::EVERYTHING);
        Sweep(state.begun + 1)
    };
    schedule(shared, session, Agenda::default());
    shared.sweeper.changed.notify_one();
    shared.sweeper.written.notify_waiters();
    sweep
}

/// Sweeps for the other front ends, whose writes share the quota with the keys.
pub async fn take_calls(enclave: &Enclave, tenants: &Tenants) {
    let mut calls = enclave.calls_to_sweep();
    while let Some((session, mut call)) = calls.recv().await {
        let shared = tenants.shared(&session);
        let sweep = ask(&shared, &session);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = shared.sweeper.await_end(sweep) => {}
                () = call.closed() => {}
            }
        });
    }
}

/// Adds work that an applied transaction has left.
pub fn schedule(shared: &Arc<Shared>, session: &Session, work: Agenda) {
    let state = &mut *shared.sweeper.state.lock();
    let before = state.agenda;
    state.agenda.merge(work);
    if !std::mem::replace(&mut state.is_running, true) {
        tokio::spawn(in_crew(run(shared.clone(), session.for_upkeep(), calls_to_settle(shared, session))));
    } else if state.agenda != before {
        shared.sweeper.changed.notify_one();
    }
}

fn calls_to_settle(shared: &Arc<Shared>, session: &Session) -> UnboundedReceiver<Sender<()>> {
    let shared = Arc::downgrade(shared);
    session.calls_to_settle(move || shared.upgrade()?.timeline.for_a_copy())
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
            calls = calls_to_settle(&shared, &session);
        }
        let wake = {
            let state = &mut *sweeper.state.lock();
            match state.agenda {
                Agenda { has_garbage: true, .. } => Instant::now(),
                Agenda { unstarted: Some(_), .. } => session.beat_after(not_before),
                Agenda { deadline: Some(time), .. } => {
                    let left = Duration::from_millis(time.saturating_sub(session.time().as_millis()));
                    session.beat_after(not_before.max(Instant::now() + left.min(LONGEST_SLEEP)))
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
        let (agenda, number) = {
            let state = &mut *sweeper.state.lock();
            state.begun += 1;
            (std::mem::take(&mut state.agenda), state.begun)
        };
        let left = sweep(&shared, &session, agenda).await;
        sweeper.state.lock().agenda.merge(*left.as_ref().unwrap_or(&Agenda::EVERYTHING));
        drop(call);
        if left.is_err() {
            sleep(2 * GATHER).await;
        } else {
            sweeper.state.lock().ended = number;
            sweeper.swept.notify_waiters();
        }
        not_before = Instant::now() + GATHER;
    }
}

/// Does all the work that is due, and returns the rest. Steps follow one another without waiting for the ledger.
async fn sweep(shared: &Arc<Shared>, session: &Session, mut agenda: Agenda) -> Result<Agenda, Error> {
    let (mut bookmarks, mut has_counted) = (Bookmarks::default(), false);
    // Writers are held back only while it takes steps, and not while it waits for anything else.
    let (mut items, mut pacing) = (FIRST_STEP_ITEMS, None);
    loop {
        let paced = pacing.take().unwrap_or_else(|| shared.sweeper.pace());
        let ticket = shared.timeline.ticket();
        let moment = Moment::new(session, None, ticket);
        let outcome = Arc::new(Mutex::new(None));
        let (owned, noted, from) = (shared.clone(), outcome.clone(), bookmarks.clone());
        let step = move |txn: &mut Txn| {
            let (mut keys, mut bookmarks) = (Keyspace::new(txn, &owned.timeline, moment), from.clone());
            *noted.lock() = Some(match keys.tidy(agenda, &mut bookmarks, items) {
                // Readers of the keys would wait for a commit that cannot be anchored.
                Ok(_) if keys.txn.has_effect() && keys.txn.is_held() => {
                    txn.rollback();
                    Err(Wait::Store.into())
                }
                Ok(has_more) => Ok((keys.agenda, bookmarks, has_more.then(|| keys.txn.written_entries()))),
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
        let submitted = session.share().run(async move { Some(submitter.submit(step).await) }).await;
        let Ok(Some(pending)) = submitted else { return Err(stopped()) };
        let outcome = outcome.lock().take().filter(|_| !pending.is_failed());
        if let Some(Ok((.., Some(entries)))) = outcome {
            paced.pay(entries);
            pacing = Some(paced);
        } else {
            drop(paced);
        }
        match outcome {
            Some(Ok((left, reached, Some(_)))) => {
                (agenda, bookmarks, items) = (left, reached, STEP_ITEMS.min(items + items / 8));
                // Counting is far quicker before the keys are deleted than among the deletions.
                if agenda.deadline.is_some() && !std::mem::replace(&mut has_counted, true) {
                    pacing = None;
                    // Its steps are too long for the crew, where those of many tenants would stand ahead of the committer.
                    let counter = session.clone();
                    tokio::spawn(async move { counter.tally_expired().await })
                        .await
                        .map_err(|_| stopped())??;
                }
                // New lifetimes cannot wait for the end of a long sweep, since the timeline would forget their starts.
                // Until those in hand are done they stay noted, as a renamed key can lie behind the bookmark.
                let new = &mut shared.sweeper.state.lock().agenda;
                agenda.unstarted = agenda.unstarted.or_else(|| new.unstarted.take());
                agenda.has_garbage |= std::mem::take(&mut new.has_garbage);
            }
            Some(Ok((left, _, None))) => {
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// B1931
    #[tokio::test(start_paused = true)]
    async fn bulk_writers_wait_through_many_short_steps_and_small_ones_for_none() {
        let (sweeper, lead) = (Sweeper::default(), MAX_DEBT.0 / PACE);
        assert!(!sweeper.note_write(2 * lead), "nothing is being swept");
        let pacing = sweeper.pace();
        assert!(!sweeper.note_write(lead) && sweeper.note_write(10 * STEP_ITEMS));
        let mut waiting = Box::pin(sweeper.await_catching_up());
        for _ in 0..10 * PACE {
            assert!((&mut waiting).now_or_never().is_none() && !sweeper.note_write(BULK_ENTRIES - 1));
            pacing.pay(STEP_ITEMS);
        }
        assert!(waiting.now_or_never().is_some());

        assert!(sweeper.note_write(lead));
        let mut waiting = Box::pin(sweeper.await_catching_up());
        assert!((&mut waiting).now_or_never().is_none());
        drop(pacing);
        assert!(waiting.now_or_never().is_some(), "a sweep that has ended holds nobody");
    }
}
