//! When a connection may be made to the command. It waits while the command is being restarted, and until a new one listens.

use super::ports::STARTUP_PATIENCE;
use super::source::Source;
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex as Turns, MutexGuard, Notify};
use tokio::time::{Instant, sleep};

/// Before a restart, the command's connections get this long to end. Those that last are the command's to close.
const EMPTYING_PATIENCE: Duration = Duration::from_secs(1);
/// A client that has had no answer at all gets longer, since the command may not even have accepted it.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(5);

pub struct Door {
    state: Mutex<State>,
    has_opened: Notify,
    closers: Turns<()>,
}

struct State {
    /// When the command was started, or `None` while the door is closed.
    opened_at: Option<Instant>,
    /// The ports on which it has listened since.
    listened: BTreeSet<u16>,
    /// The client's and the command's end of each connection, where known.
    visits: HashMap<u64, [Option<Arc<Source>>; 2]>,
    visits_made: u64,
}

/// A connection to the command, or an attempt at one.
pub struct Visit {
    door: Arc<Door>,
    number: u64,
    port: u16,
    opened_at: Instant,
    is_early: bool,
}

/// Opens the door when dropped.
pub struct Closed<'a> {
    door: &'a Door,
    _turn: MutexGuard<'a, ()>,
}

impl Door {
    pub fn new() -> Arc<Self> {
        let state = State {
            opened_at: Some(Instant::now()),
            listened: BTreeSet::new(),
            visits: HashMap::new(),
            visits_made: 0,
        };
        Arc::new(Self { state: state.into(), has_opened: Notify::new(), closers: Turns::new(()) })
    }

    pub async fn enter(self: &Arc<Self>, port: u16, client: Option<&Arc<Source>>) -> Visit {
        loop {
            let opened = self.has_opened.notified();
            {
                let mut state = self.state.lock();
                if let Some(opened_at) = state.opened_at {
                    state.visits_made += 1;
                    let number = state.visits_made;
                    state.visits.insert(number, [client.cloned(), None]);
                    let is_early = !state.listened.contains(&port) && opened_at.elapsed() < STARTUP_PATIENCE;
                    return Visit { door: self.clone(), number, port, opened_at, is_early };
                }
            }
            opened.await;
        }
    }

    /// Makes new connections wait, and gives the others time to end.
    pub async fn close(&self) -> Closed<'_> {
        let closed = Closed { _turn: self.closers.lock().await, door: self };
        self.state.lock().opened_at = None;
        let began = Instant::now();
        while began.elapsed() < self.state.lock().patience() {
            sleep(LOOK_PERIOD).await;
        }
        closed
    }
}

impl State {
    fn patience(&self) -> Duration {
        let has_spoken = |end: &Option<Arc<Source>>| end.as_ref().is_some_and(|end| end.has_spoken());
        if self.visits.values().any(|[client, command]| has_spoken(client) && !has_spoken(command)) {
            ANSWER_PATIENCE
        } else if self.visits.is_empty() {
            Duration::ZERO
        } else {
            EMPTYING_PATIENCE
        }
    }
}

impl Visit {
    pub fn note_connection(&self, inner: &Arc<Source>) {
        let mut state = self.door.state.lock();
        state.visits.entry(self.number).or_default()[1] = Some(inner.clone());
        if state.opened_at == Some(self.opened_at) {
            state.listened.insert(self.port);
        }
    }

    /// A refusal is final only if this very command had listened before the attempt began.
    pub fn may_try_again(&self) -> bool {
        self.is_early || self.door.state.lock().opened_at != Some(self.opened_at)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let _ends = self.door.state.lock().visits.remove(&self.number);
    }
}

impl Drop for Closed<'_> {
    fn drop(&mut self) {
        let mut state = self.door.state.lock();
        state.opened_at = Some(Instant::now());
        state.listened.clear();
        self.door.has_opened.notify_waiters();
    }
}
