//! Which connections a restart has cut, by killing what the old command left. The kernel closes those in order, and
//! their peers must get a reset.

use crate::sandbox::{Connections, Flow};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

/// It holds the sweep that is under way, or else the next.
#[derive(Default)]
pub struct Sweeps(Mutex<Arc<Sweep>>);

#[derive(Default)]
struct Sweep {
    has_begun: AtomicBool,
    /// `None` if they could not be listed.
    before: OnceLock<Option<Connections>>,
    after: OnceLock<(Option<Connections>, Arc<Sweep>)>,
}

/// The sweeps that a connection lives through.
pub struct Exposure {
    first: Arc<Sweep>,
    /// It may be too new for that sweep's first list.
    is_late: bool,
}

impl Sweeps {
    pub fn expose(&self) -> Exposure {
        let first = self.0.lock().clone();
        Exposure { is_late: first.has_begun.load(SeqCst), first }
    }

    /// Call it before the kill.
    pub async fn begin(&self, list: impl Future<Output = Option<Connections>>) {
        let sweep = self.0.lock().clone();
        sweep.has_begun.store(true, SeqCst);
        let _ = sweep.before.set(list.await);
    }

    /// `left` is listed once the killed have all gone.
    pub fn end(&self, left: Option<Connections>) {
        let next = Arc::<Sweep>::default();
        let _ = std::mem::replace(&mut *self.0.lock(), next.clone()).after.set((left, next));
    }
}

impl Exposure {
    /// Whether a close that has been read may be a kill's. In doubt, it is.
    pub fn has_cut(&self, flow: Flow) -> bool {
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
