//! Reading and changing the roster of administrators.
//!
//! A replica sends its new decrees ahead of any answer. So after any read, this process has all that the group had when
//! the read began.

use futures::future::try_join_all;
use keelbox_seal::Decree;

use crate::{
    Client, Forbidden,
    protocol::{FIRST_GROUP, MAX_WRITE_DECREES, Write},
};

impl Client {
    /// Returns once this process's roster has all that `group`'s had when this was called.
    pub async fn refresh_roster(&self, group: usize) {
        self.run_states(group, &[]).await;
    }

    /// Has the first group judge a new decree, and returns whether it had no objection. If `spares_all`, it also objects to a
    /// revocation that was signed before its label's last decree.
    pub async fn enact(&self, decree: Decree, spares_all: bool) -> Result<bool, Forbidden> {
        let write = if spares_all { Write::EnactSparing } else { Write::Enact };
        self.mark(FIRST_GROUP, write(Box::new(decree))).await
    }

    /// Puts this process's roster in the log of every other group.
    pub async fn copy_roster(&self) -> Result<(), Forbidden> {
        let decrees = &self.0.around.directory.node().administrators().roster().decrees().to_vec();
        let copy = |group| async move {
            for page in decrees.chunks(MAX_WRITE_DECREES) {
                self.mark(group, Write::Decrees(page.to_vec())).await?;
            }
            Ok(())
        };
        try_join_all((FIRST_GROUP + 1..self.groups()).map(copy)).await.map(drop)
    }
}
