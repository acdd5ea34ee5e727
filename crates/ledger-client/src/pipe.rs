//! Many tenants' appends and confirmations from one task, with no channel or future for each.

use std::{
    collections::{BTreeSet, VecDeque},
    future::poll_fn,
    mem,
    pin::Pin,
    task::{Context, Poll},
};

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone},
};
use keelbox_chain::{Generation, Record, TenantId};
use tokio::sync::mpsc;

use crate::{
    Client, LedgerTime, Verdict,
    group::Request,
    outbox::{Call, Caller, Mailbox},
    protocol::{Answer, Op, Read, Write},
};

/// The answer to one operation of a [`Pipe`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Verdict(Verdict),
    /// Whether the generation is the tenant's newest.
    Confirmed(bool),
}

/// A queue of tagged operations, and one stream of their outcomes.
///
/// An operation is sent until it is answered or cancelled, or the pipe is dropped. Each tenant's outcomes come in
/// the order of its operations. The caller bounds how many are open.
pub struct Pipe<Tag> {
    client: Client,
    mailbox: Mailbox,
    answers: mpsc::UnboundedReceiver<Vec<(u64, Op, Answer)>>,
    /// For each group, the calls since the last flush, and all that are unanswered, oldest first.
    unflushed: Vec<Vec<Call>>,
    open: Vec<VecDeque<(u64, Purpose<Tag>)>>,
    calls: u64,
    /// Verdicts that are being looked up in the history, and the outcomes that must not pass them.
    held: Vec<(Purpose<Tag>, MaybeDone<BoxFuture<'static, Outcome>>)>,
}

struct Purpose<Tag> {
    tenant: TenantId,
    generation: Generation,
    tag: Tag,
}

impl Client {
    pub fn pipe<Tag>(&self) -> Pipe<Tag> {
        let (mailbox, answers) = mpsc::unbounded_channel();
        let (unflushed, open) = (0..self.groups()).map(|_| (Vec::new(), VecDeque::new())).unzip();
        Pipe { client: self.clone(), mailbox, answers, unflushed, open, calls: 0, held: Vec::new() }
    }
}

impl<Tag> Pipe<Tag> {
    /// As [`Client::append`], from the next [`flush`](Self::flush) on.
    pub fn append(&mut self, group: usize, record: Record, tag: Tag) {
        let purpose = Purpose { tenant: record.tenant(), generation: record.generation(), tag };
        self.push(group, Op::Write(Write::Append(record)), purpose);
    }

    /// [`append`](Self::append) for a record that the ledger must reject once its time is past `deadline`.
    pub fn append_by(&mut self, group: usize, record: Record, deadline: LedgerTime, tag: Tag) {
        let purpose = Purpose { tenant: record.tenant(), generation: record.generation(), tag };
        self.push(group, Op::Write(Write::AppendBy(record, deadline)), purpose);
    }

    /// As [`Client::confirm`], from the next [`flush`](Self::flush) on.
    pub fn confirm(&mut self, group: usize, tenant: TenantId, generation: Generation, tag: Tag) {
        self.push(group, Op::Read(Read::Confirm(tenant, generation)), Purpose { tenant, generation, tag });
    }

    fn push(&mut self, group: usize, op: Op, purpose: Purpose<Tag>) {
        // The number also tells an answer's group.
        let number = self.calls * self.open.len() as u64 + group as u64;
        self.calls += 1;
        self.unflushed[group].push(Call { op, caller: Caller::Pipe(self.mailbox.clone(), number) });
        self.open[group].push_back((number, purpose));
    }

    /// Sends what has been queued, in one message for each group.
    pub fn flush(&mut self) {
        for (group, calls) in self.client.0.groups.iter().zip(&mut self.unflushed) {
            if !calls.is_empty() {
                group.request(Request::Calls(mem::take(calls)));
            }
        }
    }

    /// Gives up on one generation's operations. They get no outcome and are not sent again. One that has been
    /// flushed may have left, and may still take effect.
    pub fn cancel(&mut self, tenant: TenantId, generation: Generation) {
        let is_cancelled = |it: &Purpose<Tag>| (it.tenant, it.generation) == (tenant, generation);
        self.held.retain(|(purpose, _)| !is_cancelled(purpose));
        for (group, open) in self.open.iter_mut().enumerate() {
            let numbers: Vec<_> = open.iter().filter(|(_, it)| is_cancelled(it)).map(|it| it.0).collect();
            if !numbers.is_empty() {
                open.retain(|(_, purpose)| !is_cancelled(purpose));
                self.unflushed[group].retain(
                    |call| !matches!(&call.caller, Caller::Pipe(_, it) if numbers.binary_search(it).is_ok()),
                );
                self.client.0.groups[group].request(Request::Cancel(self.mailbox.clone(), numbers));
            }
        }
    }

    /// Waits for at least one outcome, and adds all that have come to `outcomes`. Cancelling loses nothing.
    pub async fn recv(&mut self, outcomes: &mut Vec<(Tag, Outcome)>) {
        poll_fn(|context| self.poll_recv(context, outcomes)).await;
    }

    pub fn poll_recv(&mut self, context: &mut Context, outcomes: &mut Vec<(Tag, Outcome)>) -> Poll<()> {
        let before = outcomes.len();
        while let Poll::Ready(Some(answers)) = self.answers.poll_recv(context) {
            for (number, op, answer) in answers {
                self.sort(number, op, answer, outcomes);
            }
        }
        let mut waiting = BTreeSet::new();
        let released = self.held.extract_if(.., |(purpose, outcome)| {
            if outcome.poll_unpin(context).is_pending() {
                waiting.insert(purpose.tenant);
            }
            !waiting.contains(&purpose.tenant)
        });
        outcomes.extend(released.map(|(purpose, mut outcome)| {
            (purpose.tag, Pin::new(&mut outcome).take_output().expect("it is ready"))
        }));
        if outcomes.len() > before { Poll::Ready(()) } else { Poll::Pending }
    }

    fn sort(&mut self, number: u64, op: Op, answer: Answer, outcomes: &mut Vec<(Tag, Outcome)>) {
        let group = (number % self.open.len() as u64) as usize;
        // A group answers in order, so any other answer is to an operation that was cancelled.
        let Some((_, purpose)) = self.open[group].pop_front_if(|(oldest, _)| *oldest == number) else {
            return;
        };
        let outcome = match (op, answer) {
            (_, Answer::Verdict(verdict)) => Outcome::Verdict(verdict),
            (_, Answer::Flag(is_newest)) => Outcome::Confirmed(is_newest),
            (Op::Write(Write::Append(record) | Write::AppendBy(record, _)), other) => {
                let verdict = self.client.clone().verdict(group, record, other);
                return self.held.push((purpose, MaybeDone::Future(verdict.map(Outcome::Verdict).boxed())));
            }
            (_, other) => return tracing::error!(?other, "the ledger does not answer this call"),
        };
        if self.held.iter().any(|(earlier, _)| earlier.tenant == purpose.tenant) {
            self.held.push((purpose, MaybeDone::Done(outcome)));
        } else {
            outcomes.push((purpose.tag, outcome));
        }
    }
}
