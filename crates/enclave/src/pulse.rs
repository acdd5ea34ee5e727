//! Notices that this process has not been running.
//!
//! What a client sends meanwhile lies in its socket, and would look new when it is read. Its client may have given it up
//! long ago, and have written again at another host.

use std::{pin::Pin, task::Context, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// How long a write may wait. It leaves a second of stock clients' five for the network.
pub const PATIENCE: Duration = Duration::from_secs(4);
const BEAT: Duration = Duration::from_millis(100);
/// A longer time between two beats is a pause.
const GAP: Duration = Duration::from_millis(400);
/// For this long after a pause, an empty socket proves nothing: what the pause has held up is still coming in.
const AFTERMATH: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
struct Beats {
    last: Instant,
    /// The latest pause, with its aftermath.
    paused: Instant,
    calm: Instant,
    /// The end of the latest pause that was longer than a client waits.
    woke: Instant,
}

impl Beats {
    /// What a beat at `now` makes of them.
    fn at(self, now: Instant) -> Self {
        if now <= self.last + GAP {
            return Self { last: now, ..self };
        }
        let paused = if self.last < self.calm { self.paused } else { self.last };
        let woke = if now >= paused + PATIENCE { now } else { self.woke };
        Self { last: now, paused, calm: now + AFTERMATH, woke }
    }
}

/// Its receivers are told only of the end of each aftermath.
pub struct Pulse(watch::Sender<Beats>);

impl Pulse {
    /// It beats for good, since relays go on while the host is stopping.
    pub(crate) fn start() -> Self {
        let now = Instant::now();
        let beats = watch::Sender::new(Beats { last: now, paused: now, calm: now, woke: now });
        let pulse = Self(beats.clone());
        tokio::spawn(async move {
            loop {
                sleep(BEAT).await;
                beats.send_if_modified(|beats| {
                    let before = std::mem::replace(beats, beats.at(Instant::now()));
                    before.last < beats.calm && beats.calm <= beats.last
                });
            }
        });
        pulse
    }

    /// When this host last ended a pause that no client would have waited out.
    pub fn woke(&self) -> Instant {
        self.0.borrow().at(Instant::now()).woke
    }

    /// When a pause began, if what it has held up is still coming in.
    pub fn recent_pause(&self) -> Option<Instant> {
        let Beats { last, paused, calm, .. } = self.0.borrow().at(Instant::now());
        (last < calm).then_some(paused)
    }

    /// For a socket that was `empty` then.
    pub fn vigil(&self, empty: Instant) -> Vigil {
        Vigil { beats: self.0.subscribe(), empty, calming: FuturesUnordered::new() }
    }
}

/// One connection's view of the pulse.
pub struct Vigil {
    beats: watch::Receiver<Beats>,
    /// When its socket was last known to be empty.
    empty: Instant,
    /// One future, which has an idle connection look at its socket after a pause. This container polls it only when it
    /// has been woken, which saves a lock that all connections share.
    calming: FuturesUnordered<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
}

impl Vigil {
    pub fn note_silence(&mut self, context: &mut Context) {
        while self.calming.poll_next_unpin(context).is_ready() {
            self.beats.mark_unchanged();
            let mut beats = self.beats.clone();
            self.calming.push(Box::pin(async move {
                if beats.changed().await.is_err() {
                    std::future::pending().await
                }
            }));
        }
        let now = Instant::now();
        if self.beats.borrow().at(now).calm <= now {
            self.empty = now;
        }
    }

    pub fn woke(&self) -> Instant {
        self.beats.borrow().at(Instant::now()).woke
    }

    /// The earliest time at which input can have come that the connection was listening for.
    pub fn earliest_arrival(&self) -> Instant {
        let now = Instant::now();
        let Beats { paused, calm, .. } = self.beats.borrow().at(now);
        if self.empty < calm { self.empty.max(paused) } else { now }
    }
}
