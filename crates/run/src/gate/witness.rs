//! What the kernel knows of a client of the records port.

use super::relay::Command;
use super::source::Source;
use crate::sandbox::{Connections, Flow};
use crate::sys;
use futures::future::BoxFuture;
use keelbox_resp::{Intake, Witness};
use std::os::fd::AsFd;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Each wait is twice as long as the last, since a client may never read.
const FIRST_WAIT: Duration = Duration::from_millis(20);

/// The last list, and when it was begun. An outage fails every client's write at once, so they share it.
pub type LastList = Mutex<Option<(Instant, Connections)>>;

pub struct Client<'a> {
    pub socket: &'a Source,
    pub command: &'a Command,
    pub list: &'a LastList,
}

impl Client<'_> {
    async fn has_read_all(&self) -> bool {
        let has_arrived = sys::untaken_bytes(self.socket.as_fd()).is_ok_and(|bytes| bytes == 0);
        let Some(flow) = Flow::of(self.socket).filter(|_| has_arrived) else { return false };
        let (arrived, mut list) = (Instant::now(), self.list.lock().await);
        if list.as_ref().is_none_or(|(begun, _)| *begun <= arrived) {
            *list = Some(Instant::now()).zip(self.command.connections().await.ok());
        }
        list.as_ref().is_some_and(|(_, connections)| connections.has_read_all(flow))
    }
}

impl Witness for Client<'_> {
    fn intake(&self) -> Option<Intake> {
        sys::intake(self.socket.as_fd()).ok()
    }

    fn all_read(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            for wait in std::iter::successors(Some(FIRST_WAIT), |last| Some(*last * 2)) {
                sleep(wait).await;
                if self.has_read_all().await {
                    return;
                }
            }
        })
    }
}
