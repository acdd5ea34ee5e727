//! Copies the entries up to the floor from a peer that cannot lead, since its disk takes no writes.
//!
//! They may be committed, if another disk is an old one, so the floor cannot fall. Yet only a leader hands entries on, and only
//! that peer could be elected. So a replica that stays behind with no leader starts again, and copies them before Raft begins.
//!
//! Its log is then one that its peer has had, and is later than its own was. So it lacks no committed entry that it had before.

use std::{
    future::{pending, ready},
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_ledger_client::{StartId, Starts};
use keelbox_seal::Peer;
use keelbox_wire::{Link, rpc};
use tokio::time::sleep;

use super::{
    group::Group,
    incarnation::{HUNG_DISK, Incarnation},
};
use crate::{Admission, directory::Caller, raft::Position, store::Tail};

/// Takes an index, and gives a page of entries from there on, if the replica is stranded. Release 0.7.0 refuses the link.
pub(super) const STRANDED_SERVICE: &str = "ledger-stranded";
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const PAGE_DEADLINE: Duration = Duration::from_secs(10);

pub(super) async fn serve(group: Arc<Group>, _: Peer, link: Link) -> io::Result<()> {
    // Until it has agreed, its own log may yet turn out to be of another history.
    let is_stranded = |it: &Arc<Incarnation>| {
        (it.ended.is_cancelled() || it.store.log.stalled_for() > HUNG_DISK) && it.recovery.lock().has_agreed()
    };
    rpc::serve(link, |from: u64| {
        ready(group.incarnation().filter(is_stranded).map(|it| (it.start, it.store.log.tail(from))))
    })
    .await;
    Ok(())
}

impl Incarnation {
    /// Returns only if this start must end, so that the next can copy.
    pub(super) async fn find_stranded_entries(&self, admission: &Admission) -> io::Error {
        while self.is_behind() {
            sleep(LOOK_INTERVAL).await;
            if self.is_leaderless() && self.stranded_entries(admission).await.is_some() {
                self.group.is_rescuing.store(true, Relaxed);
                return io::Error::other("a peer that cannot lead has entries which this replica must copy");
            }
        }
        pending().await
    }

    /// For a start that has adopted the highest vote, and has yet to begin Raft. A start of the peer that is not among
    /// the `judged` may have a disk of another history.
    pub(super) async fn copy_stranded_entries(
        &self,
        admission: &Admission,
        judged: &Starts,
    ) -> io::Result<()> {
        if !self.group.is_rescuing.swap(false, Relaxed) {
            return Ok(());
        }
        let Some((peer, start, tail)) = self.stranded_entries(admission).await else { return Ok(()) };
        {
            // Under the lock, so that a later start of the peer is told of all that this one has given.
            let recovery = self.recovery.lock();
            if judged.of(peer) == Some(start)
                && recovery.knows(peer, start)
                && recovery.is_behind(self.store.log.last())
            {
                self.store.log.take_tail(tail);
            }
        }
        self.store.log.sync().await
    }

    /// Entries that go on from this log and reach the floor, and the start that has them.
    async fn stranded_entries(&self, admission: &Admission) -> Option<(usize, StartId, Tail)> {
        for peer in admission.at_floor.without(self.group.me).iter() {
            if let Some((start, tail)) = self.tail_of(peer, admission.floor?).await {
                return Some((peer, start, tail));
            }
        }
        None
    }

    async fn tail_of(&self, peer: usize, floor: Position) -> Option<(StartId, Tail)> {
        let (caller, own) =
            (Caller::<u64, Option<(StartId, Tail)>>::new(STRANDED_SERVICE), self.store.report());
        let page =
            |from| caller.call(&self.group.process.directory, (self.group.number, peer), from, PAGE_DEADLINE);
        let (start, mut tail) = page(own.committed).await.ok()??;
        tail.follows.filter(|at| own.timeline.position(at.index) == Some(*at))?;
        loop {
            let last = tail.entries.last()?.0;
            if last.index >= floor.index {
                // What follows the floor may be of another history.
                tail.entries.retain(|(at, _)| at.index <= floor.index);
                return (tail.entries.last()?.0 == floor).then_some((start, tail));
            }
            let next = page(last.index + 1).await.ok()?;
            tail.entries.extend(next.filter(|(by, it)| *by == start && it.follows == Some(last))?.1.entries);
        }
    }
}
