//! A replica's part as a witness: how a start becomes one, and its answers to peers. The loop answers hosts.
//!
//! An earlier start may have witnessed anchors and been told of closes, and this disk may have neither. So a start
//! answers nothing until it has synced every anchor that its peers keep, and then applied all that was committed.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{select_all, try_join_all};
use keelbox_chain::{Generation, TenantId};
use keelbox_ledger_client::{Greeting, Starts};
use keelbox_machine::planted::{self, Bug};
use keelbox_seal::Peer;
use keelbox_wire::Link;
use openraft::ReadPolicy;
use tokio::time::{sleep, timeout};

use super::{
    group::Group,
    incarnation::Incarnation,
    messages::{Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{Anchors, Collected, Collection, raft::Raft};

/// The most anchors in one answer to a peer that is starting.
const PAGE_ANCHORS: usize = 8192;

/// The time that an enclave has to send its greeting.
const GREETING_DEADLINE: Duration = Duration::from_secs(10);

/// Hands an enclave's link to the witness loop, which gives testimony on it only once it has the host's landmarks.
pub(super) async fn serve(group: Arc<Group>, peer: Peer, link: Link) -> io::Result<()> {
    let (greeting, link) = timeout(GREETING_DEADLINE, Greeting::receive(link)).await??;
    let incarnation = group.await_incarnation().await?;
    let (witness, is_cleared) = (incarnation.witness.clone(), Arc::new(AtomicBool::default()));
    let clear = async {
        incarnation.clear(&peer.name, greeting).await?;
        drop(incarnation);
        let is_cleared = is_cleared.clone();
        witness.read(move |_| is_cleared.store(true, Relaxed)).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        failed = clear => failed,
        () = witness.serve(peer.name.clone(), link.into(), is_cleared.clone()) => Ok(()),
    }
}

impl Incarnation {
    pub fn has_witnesses(&self) -> bool {
        self.group.members().len() > 1
    }

    /// The first step of becoming a witness, once it has agreed on the starts `counted`.
    pub async fn take_over_anchors(&self, mut counted: Starts) -> io::Result<()> {
        if planted::is_on(Bug::StartTakesNoAnchors) || planted::is_on(Bug::ReplicaTrustsItsDisk) {
            return Ok(());
        }
        let starts = || self.recovery.lock().starts().clone();
        loop {
            let needed = self.recovery.lock().needed();
            try_join_all(needed.iter().map(|peer| self.take_over_anchors_of(peer))).await?;
            if starts() == counted {
                return Ok(());
            }
            // A peer that has started again may have lost its disk since the lost ones were counted.
            loop {
                counted = starts();
                self.ask_again().await;
                if self.recovery.lock().lost_majority().is_none() {
                    break;
                }
                sleep(ASK_AGAIN).await;
            }
        }
    }

    pub async fn take_over_anchors_of(&self, peer: usize) -> io::Result<()> {
        let mut after = None;
        loop {
            let Ok(Reply::Kept(anchors)) = self.call(&self.anchor_calls, peer, Request::Kept(after)).await
            else {
                sleep(ASK_AGAIN).await;
                continue;
            };
            let is_last_page = anchors.iter().count() < PAGE_ANCHORS;
            after = anchors.iter().last().map(|last| (last.tenant(), last.generation()));
            self.witness.inherit(anchors).await?;
            if is_last_page {
                return Ok(());
            }
        }
    }

    /// A page of all the anchors that this replica keeps. It is given while starting too, from the disk.
    pub async fn kept_anchors(&self, after: Option<(TenantId, Generation)>) -> Anchors {
        self.witness.read(move |it| it.kept_after(after, PAGE_ANCHORS)).await
    }

    /// The second step, once Raft runs.
    pub async fn become_witness(&self, raft: &Raft) -> io::Result<()> {
        if !planted::is_on(Bug::StartForgetsCloses) {
            self.apply_all_committed(raft).await?;
        }
        self.await_no_debt().await;
        // Once more, since the state has a record a moment before the witness has what that changed.
        if !self.debts.lock().is_empty() {
            self.apply_all_committed(raft).await?;
        }
        self.witness.begin_witnessing().await;
        self.witnessing.set(()).map_err(io::Error::other)?;
        self.keep_time();
        Ok(())
    }

    /// Returns once this replica has applied all that was committed before the call.
    pub async fn apply_all_committed(&self, raft: &Raft) -> io::Result<()> {
        let members = 0..self.group.members().len();
        let (index, ..) = select_all(members.map(|member| Box::pin(self.await_read_index(member)))).await;
        raft.wait(None)
            .applied_index_at_least(Some(index), "witness")
            .await
            .map(drop)
            .map_err(io::Error::other)
    }

    async fn await_read_index(&self, member: usize) -> u64 {
        loop {
            if member == self.group.me {
                if let Some(index) = self.read_index().await {
                    return index;
                }
            } else if let Ok(Reply::ReadIndex(index)) =
                self.call(&self.calls, member, Request::ReadIndex).await
            {
                return index;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// An index that covers all that was committed before this call, if this replica leads.
    pub async fn read_index(&self) -> Option<u64> {
        let read = self.running().ok()?.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        // The asker has taken its floor by now, so an entry that names its start cannot keep it from voting.
        self.leader.borrow().iter().for_each(|it| it.has_new_start.store(true, Relaxed));
        Some(read.index())
    }

    /// Whether it has applied all that was committed before this start.
    pub fn has_applied_all(&self) -> bool {
        self.witnessing.initialized() || self.leader.borrow().is_some()
    }

    pub fn is_witness(&self) -> bool {
        self.witnessing.initialized() && !self.ended.is_cancelled()
    }

    /// Answers a leader's collection as soon as this start is a witness. `None` if too many are waiting for that.
    pub async fn give_anchors(&self, collection: &Collection) -> Option<(Starts, Collected)> {
        if !self.is_witness() {
            let _place = self.waiting_collections.try_acquire().ok()?;
            self.ended.run_until_cancelled(self.witnessing.wait()).await?;
        }
        Some(self.witness.collect(collection.clone()).await)
    }
}
