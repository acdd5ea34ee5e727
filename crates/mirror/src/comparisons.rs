//! The order in which folders are compared. After a restart all are at once, which must not take a thread each.

use std::{pin::pin, time::Duration};

use keelbox_machine::Machine;
use tokio::{
    sync::{Notify, Semaphore},
    time::timeout,
};

/// In each of the two lines.
const AT_ONCE: usize = 8;
/// A folder that is busy or hung for this long gives its turn to the next.
const TURN: Duration = Duration::from_millis(100);

pub(crate) struct Comparisons {
    all: Semaphore,
    awaited: Semaphore,
}

impl Default for Comparisons {
    fn default() -> Self {
        Self { all: Semaphore::new(AT_ONCE), awaited: Semaphore::new(AT_ONCE) }
    }
}

impl Comparisons {
    /// Runs a blocking job when its turn has come. Once a write `waits` for it, it stands in the short line too.
    pub async fn run<T: Send + 'static>(
        &self,
        machine: &Machine,
        waits: &Notify,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = tokio::select! {
            biased;
            turn = self.all.acquire() => turn,
            turn = async { waits.notified().await; self.awaited.acquire().await } => turn,
        };
        let mut job = pin!(machine.blocking(job));
        if let Ok(done) = timeout(TURN, &mut job).await {
            return done;
        }
        drop(turn);
        job.await
    }
}

#[tokio::test]
async fn a_comparison_that_a_write_waits_for_passes_the_others() {
    use futures::FutureExt;

    let (comparisons, machine, waits) = (Comparisons::default(), Machine::os(), Notify::new());
    let _others = comparisons.all.acquire_many(AT_ONCE as u32).await;
    let mut comparison = pin!(comparisons.run(&machine, &waits, || 7));
    assert_eq!(comparison.as_mut().now_or_never(), None);
    waits.notify_one();
    assert_eq!(comparison.await, 7);
}
