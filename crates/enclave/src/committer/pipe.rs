//! The committer's operations on the ledger, with their answers in the order of the sends.

use std::{collections::BTreeMap, future::poll_fn, task::Poll};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use keelbox_chain::{Generation, Record, TenantId};
use keelbox_ledger_client::{Client, Verdict};
use tokio_util::sync::CancellationToken;

pub(super) enum Outcome {
    Verdict(Verdict),
    Confirmed(bool),
}

pub(super) struct Pipe<T> {
    client: Client,
    groups: Vec<FuturesOrdered<BoxFuture<'static, Option<(T, Outcome)>>>>,
    cancels: BTreeMap<TenantId, CancellationToken>,
}

impl<T: Send + 'static> Pipe<T> {
    pub fn new(client: Client) -> Self {
        let groups = (0..client.groups()).map(|_| FuturesOrdered::new()).collect();
        Self { client, groups, cancels: BTreeMap::new() }
    }

    pub fn append(&mut self, group: usize, record: Record, tag: T) {
        let cancel = self.cancels.entry(record.tenant()).or_default().clone();
        let verdict = self.client.append(group, record).map(|it| (tag, Outcome::Verdict(it)));
        self.groups[group].push_back(cancel.run_until_cancelled_owned(verdict).boxed());
    }

    pub fn confirm(&mut self, group: usize, tenant: TenantId, generation: Generation, tag: T) {
        let cancel = self.cancels.entry(tenant).or_default().clone();
        let ours = self.client.confirm(group, tenant, generation).map(|it| (tag, Outcome::Confirmed(it)));
        self.groups[group].push_back(cancel.run_until_cancelled_owned(ours).boxed());
    }

    pub fn flush(&mut self) {}

    pub fn cancel(&mut self, tenant: TenantId, _: Generation) {
        self.cancels.remove(&tenant).inspect(|cancel| cancel.cancel());
    }

    pub async fn recv(&mut self, out: &mut Vec<(T, Outcome)>) {
        poll_fn(|context| {
            for group in &mut self.groups {
                while let Poll::Ready(Some(outcome)) = group.poll_next_unpin(context) {
                    out.extend(outcome);
                }
            }
            if out.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }
}
