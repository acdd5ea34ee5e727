//! Chooses the moment at which a host that is stopping closes a client's connection.
//!
//! A stock client connects again after a close, and sends again all of a pipeline that it has not had every reply to. So
//! the moment must lie between two flights. A client that is owed nothing may still be writing one, and a client that has
//! its replies begins the next at once. So its last reply is kept back: once it has stopped sending, it is waiting for that.

use std::{
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::Instant;

use super::transcript::Transcript;
use crate::{
    flight::{Flight, Lull, PATIENCE},
    library::MIGRATING,
    reply::Dialect,
};

/// A close that comes too early cannot be made good, so it takes this many times the silence that ends a flight.
const CAUTION: u32 = 4;
/// A client that is not waiting for a reply may send at any moment, so the close could cross its request.
const IDLE: Duration = Duration::from_secs(2);
/// What is kept back of the last reply. node-redis takes a reply for whole without its last line ends.
const TAIL_BYTES: usize = 8;
/// At first all replies are kept back, up to this much, which brings callers that share a connection to rest together.
const GATHERING: (Duration, usize) = (Duration::from_secs(1), 128 << 10);
/// A client that never rests is served for this long. The host waits a little longer, for its last replies.
const LIMIT: Duration = Duration::from_secs(15);

const STOPPING: &[u8] = b"-FENCED this host is stopping: connect to another\r\n";

/// What a client is sent after its last reply.
pub fn last_words(transcript: &Transcript) -> &'static [u8] {
    match &transcript.settings {
        settings if settings.profile.needs_last_word() => STOPPING,
        settings if settings.dialect == Dialect::Resp3 && transcript.is_unfinished() => MIGRATING,
        _ => b"",
    }
}

pub struct Parting {
    began: Instant,
    lull: Lull,
}

impl Parting {
    pub fn new(transcript: &Transcript) -> Self {
        Self { began: Instant::now(), lull: Lull::since(transcript.first.heard) }
    }

    /// How much of the end of the replies is kept back.
    pub fn kept_bytes(&self, transcript: &Transcript) -> usize {
        let has_time = transcript.first.heard.elapsed() < PATIENCE / 2;
        if has_time && self.began.elapsed() < GATHERING.0 && transcript.output_bytes() < GATHERING.1 {
            usize::MAX
        } else if transcript.is_asking() || transcript.is_unfinished() {
            0
        } else {
            TAIL_BYTES
        }
    }

    /// Whether the moment has come. The relay `is_listening` if it waits for input between two requests.
    pub fn is_due(
        &mut self,
        context: &mut Context,
        transcript: &Transcript,
        flight: &Flight,
        received_bytes: u64,
        is_listening: bool,
    ) -> bool {
        let Poll::Ready(lull) = self.lull.poll(context, received_bytes) else { return false };
        let is_at_rest = is_listening && !transcript.is_asking() && !transcript.is_unfinished();
        let has_ended = if transcript.is_owed() {
            lull >= CAUTION * transcript.first.ending_lull()
        } else {
            lull.min(flight.active.elapsed()) >= IDLE
        };
        is_at_rest && has_ended || self.began.elapsed() >= LIMIT
    }
}
