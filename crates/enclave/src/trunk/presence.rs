//! The owner's proof that a trunk's relay has lately been at its other end.
//!
//! A relay that has given a trunk up has told its clients `UNKNOWN`, and they may have written again elsewhere. Its last
//! requests can still arrive, as late as the network likes. So the owner probes the trunk too, and reads from its tunnels
//! only while a recent probe has been answered. A relay's reset of a tunnel comes ahead of any later answer.
//!
//! A request that has been read may wait too, so a front end asks its [`Relayer`] again before it runs a write.
//!
//! A relay whose trunk has [rested](super::answers) dates its answer on the owner's clock, as it does its writes' deadlines. So the
//! request that ends a rest waits for no probe, and the rest is no absence.

use std::{
    io,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    PROBE_EVERY, SILENT_PAUSES,
    inbox::{Ending, Inbox},
};

/// From one probe to the next, at most, unless the trunk rests.
pub(super) const PAUSE: Duration = Duration::from_millis(500);
/// The longest rest. Deadlines come sooner by 1/64 of it.
pub(super) const REST: Duration = Duration::from_secs(8);
/// A date that is further ahead than this shows that the owner's clock has stood still.
const AHEAD: Duration = Duration::from_millis(250);
/// From the sending of a probe. It is over before the relay would give a silent trunk up.
pub(crate) const VALIDITY: Duration = PROBE_EVERY.saturating_mul(SILENT_PAUSES).saturating_sub(PAUSE);

pub(super) struct Presence {
    pub began: Instant,
    state: Mutex<State>,
}

struct State {
    probed: Instant,
    /// How often an answer has come only after the one before it had run out.
    absences: u64,
    /// The readers that wait for the next answer. `None` once the trunk has ended.
    waiting: Option<Vec<Waker>>,
}

impl Presence {
    /// The relay can have sent nothing yet.
    pub fn new() -> Self {
        let began = Instant::now();
        Self { began, state: Mutex::new(State { probed: began, absences: 0, waiting: Some(Vec::new()) }) }
    }

    /// The relay has answered the probe that was `sent` then.
    pub fn note_answer(&self, sent: Instant) {
        self.wake(|last| (sent, last.elapsed() >= VALIDITY), Some(Vec::new()));
    }

    /// The same after a rest, in an answer of this `date`. Returns when the relay is now known to have been there.
    pub fn note_rest(&self, sent: Instant, date: Duration) -> Instant {
        let now = Instant::now();
        let is_ahead = date > now - self.began + AHEAD;
        let probed = if is_ahead { sent } else { (self.began + date).clamp(sent, now) };
        self.wake(|_| (probed, is_ahead || now - probed >= VALIDITY), Some(Vec::new()));
        probed
    }

    pub fn end(&self) {
        self.wake(|last| (last, false), None);
    }

    /// `judge` is given the last proof's time. It gives the next, and whether the relay has been absent.
    fn wake(&self, judge: impl FnOnce(Instant) -> (Instant, bool), waiting: Option<Vec<Waker>>) {
        let before = {
            let state = &mut *self.state.lock();
            let (probed, was_absent) = judge(state.probed);
            let absences = state.absences + u64::from(was_absent);
            std::mem::replace(state, State { probed, absences, waiting })
        };
        before.waiting.into_iter().flatten().for_each(Waker::wake);
    }

    /// Ready when what has arrived may be read.
    pub fn poll(&self, reader: &Waker) -> Poll<io::Result<()>> {
        let State { probed, waiting, .. } = &mut *self.state.lock();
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

/// The host at the other end of one tunnel, as the owner knows it.
#[derive(Clone)]
pub struct Relayer {
    presence: Arc<Presence>,
    inbox: Arc<Mutex<Inbox>>,
    /// Those before the tunnel was opened.
    absences: u64,
}

impl Relayer {
    pub(super) fn new(presence: Arc<Presence>, inbox: Arc<Mutex<Inbox>>) -> Self {
        let absences = presence.state.lock().absences;
        Self { presence, inbox, absences }
    }

    /// When this host's clock shows what the relay has had from [`Tether::on_owners_clock`](super::Tether::on_owners_clock).
    pub fn moment(&self, reading: Duration) -> Instant {
        self.presence.began + reading
    }

    /// Whether it has been heard throughout the tunnel's life, rests apart, and has not given it up. Otherwise a request on it may be of any age.
    pub fn has_stayed(&self) -> bool {
        self.absences_if_waiting() == Some(self.absences)
    }

    /// Whether it has lately been heard, and has not given the tunnel up.
    pub fn is_waiting(&self) -> bool {
        self.absences_if_waiting().is_some()
    }

    /// It is so before anything is read that the relay has sent behind that news, on any tunnel of the trunk.
    pub fn has_given_up(&self) -> bool {
        self.inbox.lock().ending() == Some(Ending::Broken)
    }

    fn absences_if_waiting(&self) -> Option<u64> {
        let is_given_up = self.has_given_up();
        let state = self.presence.state.lock();
        (!is_given_up && state.probed.elapsed() < VALIDITY).then_some(state.absences)
    }
}
