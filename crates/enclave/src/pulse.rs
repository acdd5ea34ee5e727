//! Notices that this process has not been running.
//!
//! What a client sends meanwhile lies in its socket, and would look new when it is read. Its client may have given it up
//! long ago, and have written again at another host.
//!
//! A machine that is frozen with its clock sees no gap. It learns of its pause from the ledger's time, a round trip later.

use std::{future::ready, sync::Arc, task::Context, time::Duration};

use crossbeam_utils::atomic::AtomicCell;
use keelbox_ledger_client::Thaw;
use keelbox_machine::Rare;
use tokio::{
    sync::watch,
    task::coop::has_budget_remaining,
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

struct Shared {
    stored: AtomicCell<Beats>,
    thaw: Thaw,
}

impl Shared {
    fn at(&self, now: Instant) -> Beats {
        let beats = self.stored.load().at(now);
        // What was read at that very moment has waited too.
        let Some(woke) =
            self.thaw.last().map(|at| at + Duration::from_micros(1)).filter(|thawed| *thawed > beats.woke)
        else {
            return beats;
        };
        let paused =
            if woke < beats.calm { beats.paused } else { woke.checked_sub(GAP).unwrap_or(beats.paused) };
        Beats { paused, calm: beats.calm.max(woke + AFTERMATH), woke, ..beats }
    }
}

pub struct Pulse {
    /// Every request reads these several times. Reading this cell writes nothing, so threads do not contend for it.
    beats: Arc<Shared>,
    /// Told of the end of each aftermath.
    calmed: watch::Sender<()>,
}

impl Pulse {
    /// For a process that hears no ledger, and so notices only the pauses that its clock shows.
    pub fn by_the_clock() -> Self {
        Self::start(Thaw::default())
    }

    /// It beats for good, since relays go on while the host is stopping.
    pub(crate) fn start(thaw: Thaw) -> Self {
        let now = Instant::now();
        let stored = AtomicCell::new(Beats { last: now, paused: now, calm: now, woke: now });
        let beats = Arc::new(Shared { stored, thaw });
        let calmed = watch::Sender::new(());
        let pulse = Self { beats: beats.clone(), calmed: calmed.clone() };
        tokio::spawn(async move {
            loop {
                sleep(BEAT).await;
                let before = beats.stored.load();
                let after = beats.at(Instant::now());
                beats.stored.store(after);
                if before.last < after.calm && after.calm <= after.last {
                    calmed.send_replace(());
                }
            }
        });
        pulse
    }

    /// When this host last ended a pause that no client would have waited out.
    pub fn woke(&self) -> Instant {
        self.beats.at(Instant::now()).woke
    }

    /// When a pause began, if what it has held up is still coming in.
    pub fn recent_pause(&self) -> Option<Instant> {
        let Beats { last, paused, calm, .. } = self.beats.at(Instant::now());
        (last < calm).then_some(paused)
    }

    /// Changes soon after each pause.
    pub(crate) fn pauses(&self) -> watch::Receiver<()> {
        self.calmed.subscribe()
    }

    /// For a socket that was `empty` then.
    pub fn vigil(&self, empty: Instant) -> Vigil {
        let (beats, calmed) = (self.beats.clone(), self.calmed.subscribe());
        Vigil { beats, calmed, empty, unheard: None, calming: Rare::new(Box::pin(ready(()))) }
    }
}

/// One connection's view of the pulse.
pub struct Vigil {
    beats: Arc<Shared>,
    calmed: watch::Receiver<()>,
    /// When its socket was last known to be empty.
    empty: Instant,
    /// When its task was woken for a turn in which it could not look at the socket, if it has not looked since.
    unheard: Option<Instant>,
    /// Has an idle connection look at its socket after a pause.
    calming: Rare<dyn Future<Output = ()> + Send + Sync>,
}

impl Vigil {
    /// A read has given nothing. Says whether the socket is empty: a task that has spent its budget is told that of every socket.
    pub fn note_silence(&mut self, context: &mut Context) -> bool {
        if !has_budget_remaining() {
            self.unheard = self.unheard.or_else(keelbox_shares::woken);
            return false;
        }
        self.unheard = None;
        while self.calming.poll(context).is_ready() {
            self.calmed.mark_unchanged();
            let mut calmed = self.calmed.clone();
            self.calming = Rare::new(Box::pin(async move {
                if calmed.changed().await.is_err() {
                    std::future::pending().await
                }
            }));
        }
        let now = Instant::now();
        if self.beats.at(now).calm <= now {
            self.empty = now;
        }
        true
    }

    pub fn woke(&self) -> Instant {
        self.beats.at(Instant::now()).woke
    }

    /// The earliest time at which input can have come that the connection was listening for. That counts a pause, and the wait of the
    /// running task for its turn.
    pub fn earliest_arrival(&self) -> Instant {
        let now = Instant::now();
        let Beats { paused, calm, .. } = self.beats.at(now);
        let woken = self.unheard.or_else(keelbox_shares::woken).unwrap_or(now);
        self.empty.max(if self.empty < calm { paused.min(woken) } else { woken })
    }
}
