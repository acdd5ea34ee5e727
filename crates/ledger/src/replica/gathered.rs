//! The anchors that a leader has heard as a witness, until it proposes them. Hosts send it no second copy.
//!
//! No reply waits for these, so they go into the log in few, large entries, by when the followers have heard them too.

use std::{collections::VecDeque, time::Duration};

use keelbox_chain::Record;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

/// An anchor is ripe at this age: a follower that keeps up has it, so an entry need only name it.
const RIPE: Duration = Duration::from_millis(10);
/// Ripe anchors wait this long for others.
const GATHER: Duration = Duration::from_millis(15);
/// The most that go into one entry, which a follower has only seconds to receive. A backlog takes several.
pub(super) const MAX_ENTRY_ANCHORS: usize = 4096;
/// The turns of the witness loop whose anchors may wait to be taken.
const MAX_BATCHES: usize = 1024;

/// The anchors of one turn, each chain's in order.
pub(super) type Batch = (Instant, Vec<Record>);

pub(super) struct Gathered {
    batches: VecDeque<Batch>,
    newer: mpsc::Receiver<Batch>,
}

impl Gathered {
    pub fn new() -> (mpsc::Sender<Batch>, Self) {
        let (sender, newer) = mpsc::channel(MAX_BATCHES);
        (sender, Self { batches: VecDeque::new(), newer })
    }

    /// Waits until they need a round of their own. The loop's turns wake nobody meanwhile. Cancelling loses nothing.
    pub async fn due(&mut self) {
        if self.batches.is_empty() {
            let Some(first) = self.newer.recv().await else { return std::future::pending().await };
            self.batches.push_back(first);
        }
        sleep_until(self.batches[0].0 + RIPE + GATHER).await;
    }

    /// Takes the oldest, if there are more than one entry holds.
    pub fn take_backlog(&mut self) -> Option<Vec<Record>> {
        self.receive();
        if self.batches.iter().map(|(_, anchors)| anchors.len()).sum::<usize>() <= MAX_ENTRY_ANCHORS {
            return None;
        }
        let mut oldest = Vec::with_capacity(MAX_ENTRY_ANCHORS);
        while oldest.len() < MAX_ENTRY_ANCHORS {
            let (_, anchors) = &mut self.batches[0];
            oldest.extend(anchors.drain(..anchors.len().min(MAX_ENTRY_ANCHORS - oldest.len())));
            self.batches.pop_front_if(|(_, anchors)| anchors.is_empty());
        }
        Some(oldest)
    }

    /// Takes the anchors that are ripe.
    pub fn take_ripe(&mut self) -> Vec<Record> {
        self.take_heard_by(Instant::now(), RIPE)
    }

    pub fn take_all(&mut self) -> Vec<Record> {
        self.take_heard_by(Instant::now(), Duration::ZERO)
    }

    fn receive(&mut self) {
        self.batches.extend(std::iter::from_fn(|| self.newer.try_recv().ok()));
    }

    fn take_heard_by(&mut self, now: Instant, age: Duration) -> Vec<Record> {
        self.receive();
        let old = self.batches.partition_point(|(heard, _)| now - *heard >= age);
        self.batches.drain(..old).flat_map(|(_, anchors)| anchors).collect()
    }
}
