//! One lane's calls that a group's leader has yet to answer, in order.
//!
//! A call stays here until it is answered or its caller has gone, so the callers bound its size. When the leader
//! changes, the calls that were under way go back to the front of the queue, so the ledger always meets a chain's
//! records in their order.
//!
//! The **window** is how many operations may be under way. It halves, at least, in each round trip that the path has made [slow](crate::budget::SLOW), and
//! doubles in each other. The rest wait here, where a call whose caller leaves is never sent.

use std::{collections::VecDeque, time::Duration};

use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::{
    Reading,
    protocol::{Answer, MAX_BATCH_OPS, MAX_BATCHES, Op},
};

/// The most operations under way, which bounds what one link costs the leader.
pub(crate) const MAX_SENT_OPS: usize = 64 * MAX_BATCH_OPS;
/// A leader answers nothing until it has the whole of a batch, and a host that hears nothing for long loses its tenants.
const NARROW_BATCH_OPS: usize = 16;

/// Takes a pipe's answers from one reply, each with its call's number and operation, and that reply's time.
pub(crate) type Mailbox = mpsc::UnboundedSender<Mail>;
pub(crate) type Mail = (Vec<(u64, Op, Answer)>, Reading);

pub(crate) struct Call {
    pub op: Op,
    pub caller: Caller,
}

impl Call {
    /// Whether it is one of these calls of one pipe. `numbers` are in order.
    pub fn is_among(&self, pipe: &Mailbox, numbers: &[u64]) -> bool {
        matches!(&self.caller, Caller::Pipe(mailbox, number)
            if mailbox.same_channel(pipe) && numbers.binary_search(number).is_ok())
    }
}

/// Gives each caller its answer, in one piece for each pipe.
fn deliver(answered: impl IntoIterator<Item = (Call, Answer)>, time: Reading) {
    let answered = answered.into_iter();
    let (mut mail, count) = (Vec::<(Mailbox, Vec<_>)>::new(), answered.size_hint().0);
    for (Call { op, caller }, answer) in answered {
        match caller {
            Caller::Future(caller) => drop(caller.send(answer)),
            Caller::Pipe(mailbox, number) => {
                let known = mail.iter().position(|(known, _)| known.same_channel(&mailbox));
                let place = known.unwrap_or_else(|| {
                    mail.push((mailbox, Vec::with_capacity(count)));
                    mail.len() - 1
                });
                mail[place].1.push((number, op, answer));
            }
            Caller::Gone => {}
        }
    }
    mail.into_iter().for_each(|(mailbox, answers)| drop(mailbox.send((answers, time))));
}

pub(crate) enum Caller {
    Future(oneshot::Sender<Answer>),
    Pipe(Mailbox, u64),
    Gone,
}

impl Caller {
    fn is_waiting(&self) -> bool {
        match self {
            Self::Future(answer) => !answer.is_closed(),
            Self::Pipe(mailbox, _) => !mailbox.is_closed(),
            Self::Gone => false,
        }
    }
}

struct Sent {
    id: u64,
    at: Instant,
    calls: Vec<Call>,
}

pub(crate) struct Outbox {
    queued: VecDeque<Call>,
    /// Oldest first.
    sent: VecDeque<Sent>,
    sent_ops: usize,
    window: usize,
    /// The least that the window is, and what it is after a rest.
    least_window: usize,
    first_window: usize,
}

impl Outbox {
    pub fn new((least_window, first_window): (usize, usize)) -> Self {
        let (queued, sent, sent_ops) = Default::default();
        Self { queued, sent, sent_ops, window: first_window, least_window, first_window }
    }

    pub fn tick(&mut self) {
        self.forget_abandoned();
        if self.is_empty() {
            self.window = self.first_window;
        }
    }

    pub fn push(&mut self, call: Call) {
        self.queued.push_back(call);
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.sent.is_empty()
    }

    /// Whether this batch is the next to be answered.
    pub fn awaits(&self, id: u64) -> bool {
        self.sent_at(id).is_some()
    }

    /// When that batch was sent, if it is the next to be answered.
    pub fn sent_at(&self, id: u64) -> Option<Instant> {
        self.sent.front().filter(|oldest| oldest.id == id).map(|oldest| oldest.at)
    }

    pub fn oldest_sent(&self) -> Option<Instant> {
        self.sent.front().map(|oldest| oldest.at)
    }

    pub fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Whether something is queued, and the leader would read it at once.
    pub fn can_send(&self) -> bool {
        !self.queued.is_empty() && self.sent.len() < MAX_BATCHES && self.sent_ops < self.window
    }

    pub fn next_batch(&mut self, id: u64, at: Instant) -> Vec<Op> {
        let most = if self.window < self.first_window { NARROW_BATCH_OPS } else { MAX_BATCH_OPS };
        let fitting = self.queued.iter().take(most.min(self.window - self.sent_ops));
        let page =
            fitting.clone().position(|call| matches!(&call.op, Op::Read(read) if read.is_page_of_heads()));
        let count = page.map_or(fitting.len(), |position| position + 1);
        let calls: Vec<_> = self.queued.drain(..count).collect();
        let ops = calls.iter().map(|call| call.op.clone()).collect();
        self.sent_ops += count;
        self.sent.push_back(Sent { id, at, calls });
        ops
    }

    /// Hands out a batch's answers, and returns when it was sent. `None` for a batch that was taken back. If it has taken
    /// `slow_from` or longer, the path is slow.
    pub fn answer(
        &mut self,
        id: u64,
        answers: Vec<Answer>,
        time: Reading,
        slow_from: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let Sent { at, calls, .. } = self.sent.pop_front_if(|oldest| oldest.id == id)?;
        let window = match now - at >= slow_from {
            true => self.window.min(self.sent_ops).saturating_sub(calls.len().div_ceil(2)),
            false => self.window + calls.len(),
        };
        self.window = window.clamp(self.least_window, MAX_SENT_OPS);
        self.sent_ops -= calls.len();
        deliver(calls.into_iter().zip(answers), time);
        Some(at)
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&Call) -> bool) {
        for call in self.sent.iter_mut().flat_map(|sent| &mut sent.calls).chain(&mut self.queued) {
            if is_cancelled(call) {
                call.caller = Caller::Gone;
            }
        }
        self.queued.retain(|call| !matches!(call.caller, Caller::Gone));
    }

    /// Queues again all that was sent.
    pub fn take_back(&mut self) {
        for call in self.sent.drain(..).flat_map(|sent| sent.calls).rev() {
            self.queued.push_front(call);
        }
        self.sent_ops = 0;
        self.forget_abandoned();
    }

    /// Forgets the queued calls that nobody waits for.
    fn forget_abandoned(&mut self) {
        self.queued.retain(|call| call.caller.is_waiting());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{budget::SLOW, protocol::Read};

    const LEAST_WINDOW: usize = 16;

    fn call(outbox: &mut Outbox, count: usize) -> Vec<oneshot::Receiver<Answer>> {
        let one = |_| {
            let (answer, answered) = oneshot::channel();
            outbox.push(Call { op: Op::Read(Read::HostBook), caller: Caller::Future(answer) });
            answered
        };
        (0..count).map(one).collect()
    }

    /// Sends all that may go, and answers it. Returns how many calls that was.
    fn round_trip(outbox: &mut Outbox, taking: Duration) -> usize {
        let (now, mut sizes) = (Instant::now(), Vec::new());
        while outbox.can_send() {
            sizes.push(outbox.next_batch(1, now).len());
        }
        for &size in &sizes {
            outbox.answer(1, vec![Answer::Flag(true); size], Reading::UNKNOWN, SLOW, now + taking);
        }
        sizes.iter().sum()
    }

    #[test]
    fn a_slow_round_trip_closes_the_window_and_each_other_doubles_it() {
        let mut outbox = Outbox::new((LEAST_WINDOW, 256));
        let _callers = call(&mut outbox, 10_000);
        let sizes = [SLOW, SLOW / 2, SLOW / 2, SLOW / 2].map(|it| round_trip(&mut outbox, it));
        assert_eq!(sizes, [256, 128, 256, 512]);
    }

    #[test]
    fn on_a_slow_path_batches_are_short() {
        let mut outbox = Outbox::new((LEAST_WINDOW, 256));
        let _callers = call(&mut outbox, 1000);
        round_trip(&mut outbox, SLOW);
        assert_eq!(outbox.next_batch(1, Instant::now()).len(), NARROW_BATCH_OPS);
    }

    /// B3046.
    #[test]
    fn on_a_slow_path_calls_whose_callers_leave_are_never_sent() {
        let mut outbox = Outbox::new((LEAST_WINDOW, MAX_SENT_OPS));
        let _first = call(&mut outbox, 1);
        round_trip(&mut outbox, SLOW);
        let callers = call(&mut outbox, 1000);
        assert_eq!(round_trip(&mut outbox, SLOW), LEAST_WINDOW);
        drop(callers);
        outbox.tick();
        let _later = call(&mut outbox, 100);
        assert_eq!(round_trip(&mut outbox, SLOW), 100, "a lane that has rested starts afresh");
        assert!(outbox.is_empty());
    }
}
