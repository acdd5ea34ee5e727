//! The owner's proof that a trunk's relay has lately been at its other end.
//!
//! A relay that has given a trunk up has told its clients `UNKNOWN`, and they may have written again elsewhere. Its last
//! requests can still arrive, as late as the network likes. So the owner probes the trunk too, and reads from its tunnels
//! only while a recent probe has been answered. A relay's reset of a tunnel comes ahead of any later answer.

use std::{
    io,
    task::{Poll, Waker},
    time::Duration,
};

use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{PROBE_EVERY, SILENT_PAUSES};

const PAUSE: Duration = Duration::from_millis(500);
/// From the sending of a probe. It is over before the relay would give a silent trunk up.
const VALIDITY: Duration = PROBE_EVERY.saturating_mul(SILENT_PAUSES).saturating_sub(PAUSE);

pub(super) struct Presence(Mutex<State>);

struct State {
    probed: Instant,
    /// The readers that wait for the next answer. `None` once the trunk has ended.
    waiting: Option<Vec<Waker>>,
}

impl Presence {
    /// The relay can have sent nothing yet.
    pub fn new() -> Self {
        Self(Mutex::new(State { probed: Instant::now(), waiting: Some(Vec::new()) }))
    }

    /// Returns when the trunk has failed.
    pub async fn probe(&self, mut probes: PingPong) {
        loop {
            let sent = Instant::now();
            if probes.ping(Ping::opaque()).await.is_err() {
                return;
            }
            self.wake(sent, Some(Vec::new()));
            sleep_until(sent + PAUSE).await;
        }
    }

    pub fn end(&self) {
        let probed = self.0.lock().probed;
        self.wake(probed, None);
    }

    fn wake(&self, probed: Instant, waiting: Option<Vec<Waker>>) {
        let before = std::mem::replace(&mut *self.0.lock(), State { probed, waiting });
        before.waiting.into_iter().flatten().for_each(Waker::wake);
    }

    /// Ready when what has arrived may be read.
    pub fn poll(&self, reader: &Waker) -> Poll<io::Result<()>> {
        let State { probed, waiting } = &mut *self.0.lock();
        match waiting {
            _ if probed.elapsed() < VALIDITY => Poll::Ready(Ok(())),
            None => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            Some(waiting) => {
                if !waiting.iter().any(|it| it.will_wake(reader)) {
                    waiting.push(reader.clone());
                }
                Poll::Pending
            }
        }
    }
}
