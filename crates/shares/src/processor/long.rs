//! Work that cannot be cut into slices. It runs on other threads, one piece for each tenant at a time.

use std::sync::Arc;

use tokio::sync::OwnedMutexGuard;

use crate::{Panicked, Share, contain};

/// A tenant's turn at long work.
pub struct LongTurn {
    share: Share,
    _turn: OwnedMutexGuard<()>,
}

impl Share {
    /// Runs a job that may take longer than a slice. It must not wait for the disk or the network.
    pub async fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        Arc::new(self.long_turn().await).compute(job).await
    }

    /// Waits until the tenant has no other long work.
    pub async fn long_turn(&self) -> LongTurn {
        LongTurn { share: self.clone(), _turn: self.0.long_turn.clone().lock_owned().await }
    }
}

impl LongTurn {
    /// [`Share::compute`], within this turn. The job keeps the turn even if the future is dropped.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Panicked> {
        let host = &self.share.0.host;
        let thread = host.long_threads.clone().acquire_owned().await;
        let turn = self.clone();
        let run = move || {
            let result = contain(job);
            drop((turn, thread));
            result
        };
        host.machine.blocking(run).await
    }
}
