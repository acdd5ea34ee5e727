//! Lets the appends to one log overlap their syncs, where the disk is slow.
//!
//! One sync at a time makes a write wait for two: the one under way, and its own. Here the appends still write one
//! at a time and learn their results in order, so none is called durable unless all before it are.
//!
//! Each append must open its file afresh before it writes. Linux reports a failed write-back once to each open
//! file, so of two syncs on one descriptor only one might hear of it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::next_step;

/// Behind a quicker sync than this, waiting costs less than the extra syncs would.
const SLOW_SYNC: Duration = Duration::from_millis(1);
/// After a quick sync, this many slow ones are put down to a busy disk, which more syncs would only slow further.
const DOUBTED_SYNCS: u32 = 4096;
/// Syncs that may begin in the time that one takes. One more than this may be under way.
const STAGGERED_SYNCS: u32 = 4;
/// The mean is over about this many syncs.
const SMOOTHING: u32 = 16;

/// The appends to one log that are under way. The default never overlaps them.
#[derive(Default)]
pub struct Overlap(Arc<Shared>);

#[derive(Default)]
struct Shared {
    policy: Policy,
    state: Mutex<State>,
    ended: Notify,
}

#[derive(Clone, Copy, Default)]
enum Policy {
    #[default]
    Never,
    OnSlowDisk,
    BehindSlowSync,
}

#[derive(Default)]
struct State {
    /// When each began, by its number.
    under_way: BTreeMap<u64, Instant>,
    begun: u64,
    /// The one that has yet to reach its sync.
    writing: Option<u64>,
    last_sync: Duration,
    mean_sync: Duration,
    doubts: u32,
}

/// One append, which ends when this is dropped. Record a failure before that, for the later ones to see.
pub struct Append {
    shared: Arc<Shared>,
    number: u64,
}

impl Overlap {
    /// The most appends that are under way at once. After a crash, only so many can be readable and not durable.
    pub const MAX_APPENDS: usize = STAGGERED_SYNCS as usize + 1;

    /// Overlaps them where every sync is slow.
    pub fn allowed() -> Self {
        Self(Arc::new(Shared { policy: Policy::OnSlowDisk, ..Shared::default() }))
    }

    /// Overlaps any sync that is slow, however quick others were. It suits a log that has its disk nearly to itself.
    /// The appends are spaced for a second sync that follows each, and so that a volume's limit on operations is seldom met.
    pub fn eager() -> Self {
        Self(Arc::new(Shared { policy: Policy::BehindSlowSync, ..Shared::default() }))
    }

    /// Begins an append. Otherwise, ask again when one has ended, or at the time given.
    pub fn begin(&self) -> Result<Append, Option<Instant>> {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        if let Some((_, &newest)) = state.under_way.last_key_value() {
            let gap = match self.0.policy {
                _ if state.under_way.len() >= Self::MAX_APPENDS => return Err(None),
                Policy::OnSlowDisk if state.last_sync >= SLOW_SYNC && state.doubts == 0 => {
                    state.last_sync / STAGGERED_SYNCS
                }
                Policy::BehindSlowSync => SLOW_SYNC.max(2 * state.mean_sync / STAGGERED_SYNCS),
                Policy::Never | Policy::OnSlowDisk => return Err(None),
            };
            if now < newest + gap {
                return Err(Some(newest + gap));
            } else if state.writing.is_some() {
                // A write that hangs is asked about ever more seldom.
                return Err(Some(now + (now - newest)));
            }
        }
        state.begun += 1;
        let number = state.begun;
        state.under_way.insert(number, now);
        state.writing = Some(number);
        Ok(Append { shared: self.0.clone(), number })
    }

    /// When the oldest append under way began.
    pub fn busy_since(&self) -> Option<Instant> {
        self.0.state.lock().under_way.values().next().copied()
    }
}

impl Append {
    /// For a job from [`crate::System::spawn_steps`], once the bytes are written. It lets the next append begin, runs
    /// `sync`, and then waits until all earlier ones have ended. Those are running already, so this needs no free thread.
    pub async fn sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        self.shared.state.lock().writing.take_if(|writing| *writing == self.number);
        let began = Instant::now();
        next_step().await;
        let result = sync();
        next_step().await;
        {
            let mut state = self.shared.state.lock();
            state.last_sync = began.elapsed();
            state.mean_sync = (state.mean_sync * (SMOOTHING - 1) + state.last_sync) / SMOOTHING;
            state.doubts =
                if state.last_sync < SLOW_SYNC { DOUBTED_SYNCS } else { state.doubts.saturating_sub(1) };
        }
        loop {
            let ended = self.shared.ended.notified();
            if self.shared.state.lock().under_way.keys().next() == Some(&self.number) {
                return result;
            }
            ended.await;
        }
    }
}

impl Drop for Append {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.under_way.remove(&self.number);
        state.writing.take_if(|writing| *writing == self.number);
        self.shared.ended.notify_waiters();
    }
}
