//! A group's unanswered calls, in order.
//!
//! A call stays here until it is answered or its caller has gone. When the leader changes, the calls that were
//! under way go back to the front of the queue, so the ledger always meets a chain's records in their order.

use std::collections::VecDeque;

use tokio::sync::oneshot;

use crate::protocol::{Answer, MAX_BATCH_OPS, Op, Read};

pub(super) struct Call {
    pub op: Op,
    pub answer: oneshot::Sender<Answer>,
}

#[derive(Default)]
pub(super) struct Outbox {
    queued: VecDeque<Call>,
    /// Batches by their ids, oldest first.
    sent: VecDeque<(u64, Vec<Call>)>,
    batches: u64,
}

impl Outbox {
    pub fn push(&mut self, call: Call) {
        self.queued.push_back(call);
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn has_only_fences(&self) -> bool {
        self.queued.iter().rev().all(|call| call.op.fence().is_some())
    }

    pub fn sent_batches(&self) -> usize {
        self.sent.len()
    }

    /// The next batch and its id. It is empty if nothing is queued.
    pub fn next_batch(&mut self) -> (u64, Vec<Op>) {
        let fitting = self.queued.iter().take(MAX_BATCH_OPS);
        let page = fitting.clone().position(|call| matches!(call.op, Op::Read(Read::Heads { .. })));
        let count = page.map_or(fitting.len(), |position| position + 1);
        let calls: Vec<_> = self.queued.drain(..count).collect();
        let ops = calls.iter().map(|call| call.op.clone()).collect();
        self.batches += 1;
        self.sent.push_back((self.batches, calls));
        (self.batches, ops)
    }

    /// Hands out a batch's answers. Returns false for a late reply to a batch that was taken back.
    pub fn answer(&mut self, id: u64, answers: Vec<Answer>) -> bool {
        let Some((_, calls)) = self.sent.pop_front_if(|(oldest, _)| *oldest == id) else { return false };
        for (call, answer) in calls.into_iter().zip(answers) {
            drop(call.answer.send(answer));
        }
        true
    }

    /// Queues again all that was sent, and forgets the calls that nobody waits for.
    pub fn take_back(&mut self) {
        for call in self.sent.drain(..).flat_map(|(_, calls)| calls).rev() {
            self.queued.push_front(call);
        }
        self.queued.retain(|call| !call.answer.is_closed());
    }
}
