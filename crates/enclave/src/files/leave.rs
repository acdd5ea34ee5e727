//! A stream's leave to go on, which the ledger must keep renewing.
//!
//! A host that is cut off hears of no revocation, so silence must stop the stream. The limit in bytes holds whatever the
//! host's clock does.

use std::{
    collections::VecDeque,
    task::{Context, Poll},
    time::Duration,
};

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::FileError;
use crate::Session;

/// The ledger is asked again after so many bytes, or so long.
const RENEWAL: (u64, Duration) = (4 << 20, Duration::from_millis(500));
/// The stream waits once it is this far past the last question that was answered.
const LIMIT: (u64, Duration) = (32 << 20, Duration::from_secs(1));
/// It then ends, if no answer has come for this long.
const PATIENCE: Duration = Duration::from_secs(50);
const RETRY: Duration = Duration::from_millis(100);

pub(super) struct Leave {
    sent_bytes: u64,
    /// What had been sent at the last question that was answered, and when the answer came.
    granted: (u64, Instant),
    /// What had been sent at each question under way. [`LIMIT`] bounds them.
    asked: VecDeque<(u64, AbortOnDropHandle<Option<Instant>>)>,
}

impl Leave {
    /// For a stream whose transaction has just been answered.
    pub fn new() -> Self {
        Self { sent_bytes: 0, granted: (0, Instant::now()), asked: VecDeque::new() }
    }

    pub fn count(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }

    /// Ready once another piece may leave.
    pub fn poll(&mut self, session: &Session, context: &mut Context) -> Poll<Result<(), FileError>> {
        loop {
            while let Some((bytes, answer)) = self.asked.front_mut()
                && let Poll::Ready(answer) = answer.poll_unpin(context)
            {
                let bytes = *bytes;
                self.asked.pop_front();
                self.granted = (bytes, answer.ok().flatten().ok_or(FileError::Interrupted)?);
            }
            let is_past = |(bytes, time)| {
                self.sent_bytes >= self.granted.0 + bytes
                    || self.sent_bytes > 0 && self.granted.1.elapsed() >= time
            };
            if !self.asked.back().map_or(is_past(RENEWAL), |(bytes, _)| self.sent_bytes >= bytes + RENEWAL.0)
            {
                let must_wait = !self.asked.is_empty() && is_past(LIMIT);
                return if must_wait { Poll::Pending } else { Poll::Ready(Ok(())) };
            }
            let question = timeout(PATIENCE, still_stands(session.clone()));
            let answer = question.map(|answer| (answer == Ok(true)).then(Instant::now));
            self.asked.push_back((self.sent_bytes, AbortOnDropHandle::new(tokio::spawn(answer))));
        }
    }
}

/// Whether the ledger says that the tenant takes the session's secret, here or at another host.
async fn still_stands(session: Session) -> bool {
    loop {
        let verdict = match session.renewed() {
            Some(session) => session.transact(|_| Ok(())).await.map(|()| true),
            None => session.has_its_secret().await,
        };
        match verdict {
            Ok(verdict) => return verdict,
            Err(_) => sleep(RETRY).await,
        }
    }
}
