//! How much output each stream may hold.
//!
//! A stream needs a round trip's worth of what its reader takes, and what it holds cannot be taken back. So it starts
//! with a little, and earns more only while its reader is quicker than the gate. It never gets more than a part of
//! what is still free, so there is always some left for the next.

use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::Notify;

/// Shared by all streams. Each may hold one chunk besides.
const MAX_HELD_BYTES: usize = 128 << 20;
/// A stream moves at most this much in a round trip: a gigabyte a second at 30 ms.
const MAX_HELD_BYTES_PER_STREAM: usize = 32 << 20;
/// What is free, divided by these, is the least and the most that a stream may hold.
const FIRST_SHARE: usize = 64;
const LARGEST_SHARE: usize = 3;
/// What a stream earns with each byte that its reader takes, while it has too little.
const GROWTH: usize = 3;

#[derive(Clone, Default)]
pub struct Room {
    held_bytes: Arc<AtomicUsize>,
}

/// One stream's part of the room.
pub struct Window {
    room: Room,
    usage: Mutex<Usage>,
    freed: Notify,
}

#[derive(Default)]
struct Usage {
    held_bytes: usize,
    earned_bytes: usize,
    /// Since the reader last had to wait.
    taken_bytes: usize,
}

/// Gives its bytes back when dropped.
pub struct Permit {
    window: Arc<Window>,
    bytes: usize,
}

impl Room {
    pub fn window(&self) -> Arc<Window> {
        Arc::new(Window { room: self.clone(), usage: Mutex::default(), freed: Notify::new() })
    }
}

impl Window {
    /// Waits only for this stream's own bytes to leave, and never for another's.
    pub async fn acquire(self: &Arc<Self>, bytes: usize) -> Permit {
        loop {
            if let Some(permit) = self.try_acquire(bytes) {
                return permit;
            }
            self.freed.notified().await;
        }
    }

    fn try_acquire(self: &Arc<Self>, bytes: usize) -> Option<Permit> {
        let mut usage = self.usage.lock();
        if usage.held_bytes > 0 && usage.held_bytes + bytes > self.limit_bytes(&usage) {
            return None;
        }
        usage.held_bytes += bytes;
        self.room.held_bytes.fetch_add(bytes, Relaxed);
        Some(Permit { window: self.clone(), bytes })
    }

    /// The reader has taken all that has passed the gate, and waits for more.
    pub fn note_reader_waits(&self) {
        let mut usage = self.usage.lock();
        let taken_bytes = std::mem::take(&mut usage.taken_bytes);
        let limit_bytes = self.limit_bytes(&usage);
        // What it has just taken is about to be replaced.
        if usage.held_bytes + taken_bytes >= limit_bytes / 2 {
            let earned_bytes = usage.earned_bytes + GROWTH * taken_bytes.min(limit_bytes);
            usage.earned_bytes = earned_bytes.min(MAX_HELD_BYTES_PER_STREAM);
            self.freed.notify_one();
        }
    }

    fn limit_bytes(&self, usage: &Usage) -> usize {
        let free_bytes = MAX_HELD_BYTES.saturating_sub(self.room.held_bytes.load(Relaxed));
        let wanted_bytes = free_bytes / FIRST_SHARE + usage.earned_bytes;
        wanted_bytes.min(free_bytes / LARGEST_SHARE).min(MAX_HELD_BYTES_PER_STREAM)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut usage = self.window.usage.lock();
        usage.held_bytes -= self.bytes;
        usage.taken_bytes += self.bytes;
        self.window.room.held_bytes.fetch_sub(self.bytes, Relaxed);
        self.window.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 64 << 10;

    fn fill(window: &Arc<Window>) -> Vec<Permit> {
        std::iter::from_fn(|| window.try_acquire(CHUNK_BYTES)).collect()
    }

    /// What a stream holds once its reader has kept up for this many round trips.
    fn quick_stream(room: &Room, round_trips: usize) -> Vec<Permit> {
        let window = room.window();
        for _ in 0..round_trips {
            drop(fill(&window));
            window.note_reader_waits();
        }
        fill(&window)
    }

    fn mebibytes(held: &[Permit]) -> usize {
        (held.len() * CHUNK_BYTES) >> 20
    }

    #[test]
    fn a_quick_reader_soon_has_the_largest_window() {
        assert_eq!(mebibytes(&quick_stream(&Room::default(), 3)), 32);
    }

    #[test]
    fn a_slow_reader_earns_nothing() {
        let window = Room::default().window();
        let mut held = fill(&window);
        for _ in 0..10_000 {
            held.pop();
            held.extend(fill(&window));
        }
        assert!(mebibytes(&held) <= 2);
    }

    #[test]
    fn stalled_readers_leave_room_for_a_quick_one() {
        for (stalled, round_trips_before, least_mebibytes) in [(5, 0, 29), (50, 0, 14), (5, 9, 7)] {
            let room = Room::default();
            let _held: Vec<_> = (0..stalled).map(|_| quick_stream(&room, round_trips_before)).collect();
            assert!(mebibytes(&quick_stream(&room, 3)) >= least_mebibytes, "{stalled}, {round_trips_before}");
        }
    }

    #[test]
    fn a_full_room_is_bounded_and_stops_no_stream() {
        let room = Room::default();
        let held: Vec<_> = (0..1000).map(|_| quick_stream(&room, 3)).collect();
        assert!(held.iter().all(|permits| !permits.is_empty()));
        assert!(room.held_bytes.load(Relaxed) <= MAX_HELD_BYTES + held.len() * CHUNK_BYTES);
        drop(held);
        assert_eq!(room.held_bytes.load(Relaxed), 0);
    }
}
