//! Which connections a restart has cut, by killing the old command or what it left. The kernel closes those in order, and
//! their peers must get a reset.

use crate::sandbox::{Connections, Flow};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub struct Sweeps {
    /// The sweep that is under way, or else the next.
    current: Mutex<Arc<Sweep>>,
    /// While the command is being stopped, how often it has been seen to run on.
    signs_of_life: watch::Sender<Option<u64>>,
}

/// While this lives, the command may die of our SIGTERM at any moment.
pub struct Stop<'a>(&'a Sweeps);

#[derive(Default)]
struct Sweep {
    has_begun: AtomicBool,
    /// `None` if they could not be listed.
    before: OnceLock<Option<Connections>>,
    after: OnceLock<(Option<Connections>, Arc<Sweep>)>,
    has_ended: CancellationToken,
}

/// A point in the chain of sweeps.
#[derive(Clone)]
pub struct Moment(Arc<Sweep>);

/// When a connection came to the gate.
pub struct Origin {
    /// It was made after this, and may then have waited in a backlog.
    pub made_after: Moment,
    /// The gate took it after this.
    pub taken_after: Moment,
}

/// The sweeps that a connection lives through.
pub struct Exposure {
    first: Arc<Sweep>,
    /// It may be too new for that sweep's first list.
    is_late: bool,
    /// An earlier sweep cut it while it waited in a backlog.
    came_cut: bool,
}

impl Sweeps {
    pub fn now(&self) -> Moment {
        Moment(self.current.lock().clone())
    }

    /// Call it before the SIGTERM, and keep it until any sweep has ended.
    pub fn stop(&self) -> Stop<'_> {
        self.current.lock().has_begun.store(true, SeqCst);
        self.signs_of_life.send_replace(Some(0));
        Stop(self)
    }

    /// Waits until it is known whether a close that has been read came of the command's death.
    pub async fn settled(&self) {
        let mut signs = self.signs_of_life.subscribe();
        let Some(seen) = *signs.borrow() else { return };
        // The next may have been on its way already.
        let _ = signs.wait_for(|count| count.is_none_or(|count| count >= seen + 2)).await;
    }

    /// `before` was listed before any process was killed.
    pub fn begin(&self, before: Option<Connections>) {
        let _ = self.current.lock().before.set(before);
    }

    /// `left` is listed once the killed have all gone.
    pub fn end(&self, left: Option<Connections>) {
        let next = Arc::<Sweep>::default();
        let mut current = self.current.lock();
        let _ = current.after.set((left, next.clone()));
        std::mem::replace(&mut *current, next).has_ended.cancel();
    }
}

impl Stop<'_> {
    pub fn note_life(&self) {
        self.0.signs_of_life.send_modify(|count| *count = count.map(|count| count + 1));
    }
}

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.current.lock().has_begun.store(false, SeqCst);
        self.0.signs_of_life.send_replace(None);
    }
}

impl Moment {
    /// Resolves once a sweep has ended since.
    pub async fn passed(&self) {
        self.0.has_ended.cancelled().await;
    }
}

impl Exposure {
    /// Call it once the connection has been taken.
    pub fn new(Origin { made_after, taken_after: Moment(first) }: Origin, flow: Option<Flow>) -> Self {
        let (mut sweep, mut came_cut) = (&made_after.0, false);
        while !Arc::ptr_eq(sweep, &first)
            && let (Some(flow), Some(before), Some((after, next))) =
                (flow, sweep.before.get(), sweep.after.get())
        {
            let was_closed = before.as_ref().is_some_and(|it| it.is_closed(flow) == Some(true));
            came_cut |= !was_closed && after.as_ref().is_none_or(|it| it.is_abandoned_in_backlog(flow));
            sweep = next;
        }
        Self { is_late: first.has_begun.load(SeqCst), first, came_cut }
    }

    /// Whether a close that has been read may be a kill's. In doubt, it is.
    pub fn has_cut(&self, flow: Flow) -> bool {
        if self.came_cut {
            return true;
        }
        let (mut sweep, mut is_late) = (&self.first, self.is_late);
        while let Some(before) = sweep.before.get() {
            let was_closed = before.as_ref().is_some_and(|it| it.is_closed(flow).unwrap_or(!is_late));
            match sweep.after.get() {
                Some((Some(after), next)) if !was_closed && after.has_owner(flow) => {
                    (sweep, is_late) = (next, false);
                }
                _ => return !was_closed,
            }
        }
        false
    }
}
