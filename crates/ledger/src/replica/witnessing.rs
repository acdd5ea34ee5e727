//! A replica's part as a witness: how a start becomes one, and its answers to hosts and to the leader.
//!
//! An earlier start may have witnessed anchors and been told of closes, and this disk may have neither. So a start
//! answers nothing until it has synced every anchor that its peers keep, and then applied all that was committed.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::{select_all, try_join_all};
use keelbox_chain::{Record, TenantId};
use keelbox_ledger_client::Starts;
use keelbox_machine::planted::{self, Bug};
use openraft::ReadPolicy;
use tokio::time::sleep;

use super::{
    incarnation::Incarnation,
    messages::{Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{
    Collection,
    protocol::{Op, Read, Testimony, Write},
    raft::Raft,
    witness::Place,
};

/// The most anchors in one answer to a peer that is starting.
const PAGE_ANCHORS: usize = 8192;

impl Incarnation {
    pub fn has_witnesses(&self) -> bool {
        self.group.members().len() > 1
    }

    /// The first step of becoming a witness. Every peer must know this start already.
    pub async fn take_over_anchors(&self) -> io::Result<()> {
        if planted::is_on(Bug::StartTakesNoAnchors) || planted::is_on(Bug::ReplicaTrustsItsDisk) {
            return Ok(());
        }
        try_join_all(self.group.peers().map(|peer| self.take_over_anchors_of(peer))).await.map(drop)
    }

    async fn take_over_anchors_of(&self, peer: usize) -> io::Result<()> {
        let mut after = None;
        loop {
            let Ok(Reply::Kept(anchors)) =
                self.call(&self.anchor_calls, peer, Request::Kept(after.clone())).await
            else {
                sleep(ASK_AGAIN).await;
                continue;
            };
            self.store.inherit(&anchors).await?;
            if anchors.len() < PAGE_ANCHORS {
                return Ok(());
            }
            after = anchors.last().cloned();
        }
    }

    /// A page of all the anchors that this replica keeps. It is given while starting too, from the disk.
    pub fn kept_anchors(&self, after: Option<&Record>) -> Vec<Record> {
        self.store.witness.lock().after(after).take(PAGE_ANCHORS).cloned().collect()
    }

    pub fn waiting_anchors(&self) -> Vec<(TenantId, Place)> {
        let state = self.store.state.lock();
        self.store.witness.lock().waiting(&state)
    }

    /// The second step, once Raft runs.
    pub async fn become_witness(&self, raft: &Raft) -> io::Result<()> {
        if !planted::is_on(Bug::StartForgetsCloses) {
            let members = 0..self.group.members().len();
            let (index, ..) = select_all(members.map(|member| Box::pin(self.await_read_index(member)))).await;
            raft.wait(None).applied_index_at_least(Some(index), "witness").await.map_err(io::Error::other)?;
        }
        let state = self.store.state.lock();
        self.store.witness.lock().forget_all(&state);
        drop(state);
        self.witnessing.set(()).map_err(io::Error::other)?;
        self.keep_time();
        Ok(())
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
        Some(read.index())
    }

    pub fn is_witness(&self) -> bool {
        self.witnessing.initialized() && !self.ended.is_cancelled()
    }

    /// Answers a leader's collection as soon as this start is a witness. `None` if too many are waiting for that.
    pub async fn give_anchors(&self, collection: &Collection) -> Option<(Starts, Vec<Record>)> {
        if !self.is_witness() {
            let _place = self.waiting_collections.try_acquire().ok()?;
            self.ended.run_until_cancelled(self.witnessing.wait()).await?;
        }
        let anchors = {
            let state = self.store.state.lock();
            self.store.witness.lock().collect(&state, collection)
        };
        Some((self.starts(), anchors))
    }

    /// Takes a host's anchors and confirmations, and calls `answer` once the anchors are synced. Returns the new anchors.
    pub fn testify(
        self: &Arc<Self>,
        host: &str,
        ops: &[Op],
        answer: impl FnOnce(Option<Testimony>) + Send + 'static,
    ) -> Vec<Record> {
        let metrics = &self.group.metrics;
        metrics.witness_messages.inc();
        if !self.is_witness() {
            answer(None);
            return Vec::new();
        }
        // Raft takes witnessed anchors even on a full disk, so none may be witnessed then.
        let has_room = !self.full.load(Relaxed) && !self.group_is_full();
        let (mut refused, mut new, mut needs_sync) = (Vec::new(), Vec::new(), false);
        let state = self.store.state.lock();
        let mut witness = self.store.witness.lock();
        if state.stored.revoked.contains(host) || witness.is_full() {
            drop((state, witness));
            answer(None);
            return Vec::new();
        }
        for (position, op) in ops.iter().enumerate() {
            let is_vouched_for = match op {
                Op::Write(Write::AppendBy(_, deadline)) if !self.store.dial.is_in_time(*deadline) => false,
                Op::Write(Write::Append(anchor) | Write::AppendBy(anchor, _)) if has_room => {
                    let heard = witness.hear(&state, anchor);
                    new.extend(heard.is_new.then(|| anchor.clone()));
                    needs_sync |= heard.is_new || heard.is_witnessed;
                    heard.is_witnessed
                }
                Op::Read(Read::Confirm(tenant, generation)) => witness.is_open(&state, *tenant, *generation),
                _ => false,
            };
            if !is_vouched_for {
                refused.push(position as u16);
            }
        }
        drop(state);
        metrics.witnessed.inc_by((ops.len() - refused.len()) as u64);
        metrics.unwitnessed.inc_by(refused.len() as u64);
        let this = self.clone();
        let synced = move |result: io::Result<()>| {
            answer(result.ok().map(|()| Testimony {
                starts: this.starts(),
                refused,
                time: this.store.dial.read(),
            }));
        };
        if !needs_sync {
            drop(witness);
            synced(Ok(()));
        } else if planted::is_on(Bug::WitnessAnswersBeforeSync) {
            self.store.log.keep_anchors(&witness, new.clone(), Box::new(drop));
            synced(Ok(()));
        } else {
            self.store.log.keep_anchors(&witness, new.clone(), Box::new(synced));
        }
        new
    }
}
