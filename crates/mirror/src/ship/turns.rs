//! The order in which tenants get the bulk link to one mirror, when many are catching up.
//!
//! A copy is of no use until it is whole. Shared evenly, the link would keep every tenant waiting until the last was
//! done. So only the first few in line get room.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

/// One can read its next piece while the other sends.
const AT_ONCE: usize = 2;

/// What a mirror's bytes are needed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// The mirror is whole, and has a gap only because it was skipped. It stands in no line.
    NextCommit,
    WaitingWrite,
    /// The tenant has no whole mirror, and is idle.
    NextWrite,
    /// Another mirror is whole.
    Redundancy,
}

/// The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub need: Need,
    /// When it would be done if it had the link to itself. So small copies pass large ones, but not for ever.
    pub done_by: Instant,
}

/// Those of one rank go in the order of their coming.
type Position = (Rank, u64);

/// Room on a link, and the catch-ups that wait for it.
pub(super) struct Turns {
    pub room: Arc<Semaphore>,
    /// At most one for each shipment.
    waiting: Mutex<BTreeMap<Position, Arc<Notify>>>,
}

/// A place in line, until it is dropped.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    position: Position,
    moved: Arc<Notify>,
}

impl Turns {
    pub fn new(room_bytes: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(room_bytes)), waiting: Mutex::default() }
    }

    pub fn join(&self, rank: Rank) -> Turn<'_> {
        let (mut waiting, moved) = (self.waiting.lock(), Arc::new(Notify::new()));
        let last = waiting.range((rank, 0)..=(rank, u64::MAX)).next_back();
        let position = (rank, last.map_or(0, |((_, number), _)| number + 1));
        waiting.insert(position, moved.clone());
        // One that has been passed must stop asking for room.
        waiting.values().nth(AT_ONCE).inspect(|passed| passed.notify_one());
        Turn { turns: self, position, moved }
    }
}

impl Turn<'_> {
    pub fn rank(&self) -> Rank {
        self.position.0
    }

    pub async fn room(&self, bytes: u32) -> Option<OwnedSemaphorePermit> {
        loop {
            let has_come = self.turns.waiting.lock().keys().take(AT_ONCE).any(|it| *it == self.position);
            tokio::select! {
                biased;
                room = self.turns.room.clone().acquire_many_owned(bytes), if has_come => return room.ok(),
                () = self.moved.notified() => {}
            }
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut waiting = self.turns.waiting.lock();
        assert!(waiting.remove(&self.position).is_some(), "a turn keeps its position");
        waiting.values().nth(AT_ONCE - 1).inspect(|next| next.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copies_end_one_after_another_and_those_with_waiting_writes_first() {
        let (turns, began, second) = (&Turns::new(1), Instant::now(), Duration::from_secs(1));
        let copy = async |(need, pieces): (Need, u32)| {
            let turn = turns.join(Rank { need, done_by: began + second * pieces });
            for _ in 0..pieces {
                let room = turn.room(1).await;
                tokio::spawn(async move {
                    sleep(second).await;
                    drop(room);
                });
            }
            began.elapsed().as_secs() + 1
        };
        let needs =
            [(Need::NextWrite, 12), (Need::NextWrite, 11), (Need::NextWrite, 10), (Need::WaitingWrite, 13)];
        let [largest, large, small, awaited] = join_all(needs.map(copy)).await[..] else { unreachable!() };
        assert!(small.max(awaited) <= 28 && large < largest, "{small}, {awaited}, {large}");
        assert_eq!(largest, 46, "the link was never idle");
    }
}
