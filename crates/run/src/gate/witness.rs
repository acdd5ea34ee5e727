//! What the kernel knows of a client of the records port.

use super::relay::Command;
use super::source::Source;
use crate::sandbox::{Connections, Flow};
use crate::sys;
use futures::future::BoxFuture;
use keelbox_resp::{Intake, Line, Witness};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use std::os::fd::AsFd;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// The last list, and when it was begun. An outage fails every client's write at once, so they share it.
pub type LastList = Mutex<Option<(Instant, Connections)>>;

pub struct Client<'a> {
    pub socket: &'a Source,
    pub command: &'a Command,
    pub list: &'a LastList,
}

/// A list can miss an end that is open, so it takes this many to show that one has gone.
const LISTS: usize = 3;

impl Client<'_> {
    /// By a list that begins after this call. `None` if that lacks the client's end.
    async fn look(&self, flow: Flow) -> Option<bool> {
        let (asked, mut list) = (Instant::now(), self.list.lock().await);
        if list.as_ref().is_none_or(|(begun, _)| *begun <= asked) {
            *list = Some(Instant::now()).zip(self.command.connections().await.ok());
        }
        list.as_ref().map_or(Some(false), |(_, connections)| connections.has_read_all(flow))
    }
}

impl Witness for Client<'_> {
    fn intake(&self) -> Option<Intake> {
        sys::intake(self.socket.as_fd()).ok()
    }

    fn line(&self) -> Line {
        let mut watched = [PollFd::new(self.socket, PollFlags::RDHUP)];
        match retry_on_intr(|| poll(&mut watched, Some(&Timespec::default()))) {
            Ok(0) => Line::Open,
            Ok(_) if watched[0].revents() == PollFlags::RDHUP => Line::Shut,
            _ => Line::Gone,
        }
    }

    fn has_read_all(&self) -> BoxFuture<'_, bool> {
        Box::pin(async {
            let has_arrived = sys::untaken_bytes(self.socket.as_fd()).is_ok_and(|bytes| bytes == 0);
            let Some(flow) = Flow::of(self.socket).filter(|_| has_arrived) else { return false };
            for _ in 0..LISTS {
                if let Some(has_read_all) = self.look(flow).await {
                    return has_read_all;
                }
            }
            // Linux forgets an end that was closed in order. One that was closed with bytes unread has sent a reset.
            self.line() == Line::Shut
        })
    }
}
