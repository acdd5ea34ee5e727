//! Keeping "this write had no effect" true though the ledger is lost.
//!
//! A generation that fails may have sealed commits which it will never anchor. On a disk those look like acknowledged ones,
//! so a reinstatement would keep them. The owner therefore records them as **void** before their writers are answered.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;

use crate::serving::Serving;

/// The answers wait no longer for a disk that hangs. The record is then only in memory, until a later sync.
const SYNC_PATIENCE: Duration = Duration::from_millis(250);

impl Serving {
    /// Runs from a generation's drain until its end.
    pub(crate) async fn void_failed_commits(self: Arc<Self>) {
        while let Some(commits) = self.replies.next_to_void().await {
            let recorded = timeout(SYNC_PATIENCE, self.env.mirrors.void(self.folder.name(), &commits)).await;
            if !matches!(recorded, Ok(Ok(()))) {
                tracing::warn!(tenant = %self.folder.name(), "cannot save which commits have failed");
            }
            self.replies.decide(|state| {
                state.sealed.retain(|it| !commits.contains(it));
                None
            });
        }
    }
}
