//! Whether a client has read the replies that tell of its failed writes.
//!
//! Only the client's own socket shows that, and only until it is reset or both sides have closed. So the port looks before
//! it does anything that would bring that about.

use std::{
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio::time::sleep;

use super::{Line, Witness};

/// Each wait is twice as long as the last, since a client may never read.
const FIRST_WAIT: Duration = Duration::from_millis(20);
/// A client that has read all may be waiting for the close.
const LONGEST_LAST_WAIT: Duration = Duration::from_millis(500);

/// Its counts are of failed writes.
pub struct Receipts<'a> {
    witness: &'a dyn Witness,
    /// Those that the client has read of.
    pub known: u64,
    /// The count when the client was last silent and owed nothing.
    pub written: u64,
    /// It ends with a later count, unless the client has gone.
    learning: Option<BoxFuture<'a, Option<u64>>>,
    /// The one look that follows the client's close.
    closing: Option<BoxFuture<'a, Option<u64>>>,
    has_seen_close: bool,
}

impl<'a> Receipts<'a> {
    pub fn new(witness: &'a dyn Witness) -> Self {
        Self { witness, known: 0, written: 0, learning: None, closing: None, has_seen_close: false }
    }

    /// A reset says nothing of what the client had read, so that must be seen while it is there.
    pub fn follow(&mut self, context: &mut Context) {
        let (witness, written) = (self.witness, self.written);
        while self.known < written {
            let begin = || all_read(witness, Duration::MAX).map(move |it| it.then_some(written)).boxed();
            let Poll::Ready(known) = self.learning.get_or_insert_with(begin).poll_unpin(context) else {
                return;
            };
            self.learning = None;
            let Some(known) = known else { return };
            self.known = self.known.max(known);
        }
    }

    /// Ready once a reply may be written. One to a client that has closed brings a reset.
    pub fn poll_writable(&mut self, context: &mut Context) -> Poll<()> {
        let (witness, written) = (self.witness, self.written);
        if self.known < written && !self.has_seen_close && witness.line() == Line::Shut {
            let begin = || witness.has_read_all().map(move |it| it.then_some(written)).boxed();
            let known = ready!(self.closing.get_or_insert_with(begin).poll_unpin(context));
            (self.closing, self.has_seen_close) = (None, true);
            self.known = known.unwrap_or(self.known);
        }
        Poll::Ready(())
    }

    /// The last reply has been written, and there were so many `failures`. Ends once the port may close.
    pub async fn settle(&mut self, failures: u64) {
        (self.learning, self.closing) = (None, None);
        if self.known < failures
            && (self.witness.has_read_all().await || all_read(self.witness, LONGEST_LAST_WAIT).await)
        {
            self.known = failures;
        }
    }
}

/// Ends once the client has read all that has been written, or has gone. Says which.
async fn all_read(witness: &dyn Witness, longest_wait: Duration) -> bool {
    let mut wait = FIRST_WAIT;
    while witness.line() != Line::Gone {
        sleep(wait).await;
        if witness.has_read_all().await {
            return true;
        }
        wait = longest_wait.min(wait * 2);
    }
    false
}
