//! Calls that the witnesses have declined, while there is no leader to decide them.
//!
//! A leader can be lost after it has committed a fence, and before its followers have heard that. They then keep the tenant
//! closed. So this host brings them that news, and asks them again.

use std::{mem, time::Duration};

use tokio::{task::JoinHandle, time::sleep};

use crate::{Client, open_calls::CallId};

/// The leader's silence before commits are passed on, and the least time between two passes.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Declined {
    pub calls: Vec<CallId>,
    passing: Option<JoinHandle<()>>,
}

impl Declined {
    /// Returns the calls to put to the witnesses again.
    pub fn review(&mut self, client: &Client, group: usize) -> Vec<CallId> {
        if self.calls.is_empty() || client.last_heard(group).elapsed() < PATIENCE {
            return Vec::new();
        }
        if self.passing.as_ref().is_none_or(JoinHandle::is_finished) {
            let client = client.clone();
            self.passing = Some(tokio::spawn(async move {
                tokio::join!(client.pass_commits_on(group), sleep(PATIENCE));
            }));
        }
        mem::take(&mut self.calls)
    }
}
