//! What can be learned without waiting at the gate.

use keelbox_region::{Error as RegionError, Txn};
use tokio_util::sync::CancellationToken;

use super::{Arrived, Session};
use crate::{Early, Error};

impl Session {
    /// Cancelled once this generation takes no more requests. Any key may then change with no [`Watch`](keelbox_region::Watch) told.
    pub fn retirement(&self, generation: u64) -> CancellationToken {
        let token =
            self.if_serving(|it| (it.generation.number == generation).then(|| it.retired.child_token()));
        token.flatten().unwrap_or_else(|| {
            let token = CancellationToken::new();
            token.cancel();
            token
        })
    }

    /// The right to early answers from the generation that is being served.
    pub async fn early(&self) -> Result<Early, Error> {
        self.serving().await?.answer_early(|| self.for_upkeep())
    }

    /// Reads one consistent state of the tenant at once, and drops any writes. That state may be stale, or may never
    /// be anchored.
    ///
    /// It is for a reader that can tell from the state itself whether it will do, and whose own output waits for
    /// the gate: a volume's only writer.
    ///
    /// `arrived` may be of any age. With it the read does not ask the ledger for a confirmation that nobody awaits.
    pub async fn read_ungated<T, F>(&self, arrived: Option<&Arrived>, body: F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Fn(&mut Txn) -> Result<T, RegionError> + Send + Sync + 'static,
    {
        let read = move |txn: &mut Txn| body(txn).inspect(|_| txn.rollback());
        self.submit_many(read, arrived, None, Vec::<fn(&mut Txn) -> _>::new).await.skip_gate()
    }
}
