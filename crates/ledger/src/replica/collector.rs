//! What a leader does before it ends a generation or reports a head: it gets a majority's witnessed anchors into the log.
//!
//! It works in cycles, each for all the calls that are waiting. A cycle commits a close if any of them would end a
//! generation, asks the witnesses, and then proposes their anchors, the calls, and the end of the close, in that order.
//! Calls that need none of this keep their place among the others, and wait for nothing of their own.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use futures::{StreamExt, stream};
use keelbox_chain::{Record, TenantName};
use keelbox_ledger_client::{Starts, is_majority};
use keelbox_machine::planted::{self, Bug};
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval, sleep},
};

use super::{
    incarnation::Incarnation,
    leader::{Leader, Submission},
    messages::{Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{
    Collection,
    protocol::{Answer, Write},
};

/// How often all anchors are collected anyway, for those whose owners died before the leader had them.
const SWEEP: Duration = Duration::from_secs(1);
/// The most batches in one cycle.
const MAX_ERRANDS: usize = 1024;

/// One batch of the general lane.
pub(super) struct Errand {
    pub submission: Submission,
    /// The tenants whose heads it reads. `None` for any.
    pub heads: Option<Vec<TenantName>>,
}

/// Returns only if the leader's tenure is ending.
pub(super) async fn run(
    incarnation: &Incarnation,
    leader: &Leader,
    mut queue: mpsc::UnboundedReceiver<Errand>,
) -> Option<()> {
    // An earlier tenure may have left a close behind.
    leader.submit(vec![Write::Reopen]);
    let mut sweeps = interval(SWEEP);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut errands = Vec::new();
    loop {
        let is_sweep = tokio::select! {
            biased;
            _ = sweeps.tick() => true,
            _ = queue.recv_many(&mut errands, MAX_ERRANDS) => false,
        };
        let writes = errands.iter().flat_map(|errand| &errand.submission.writes);
        let ending: BTreeSet<_> = writes.filter_map(Write::ends).collect();
        let tenants = if is_sweep { None } else { tenants_read(incarnation, &errands) };
        let mut close = None;
        if !ending.is_empty() {
            let (answers, _) = leader.submit(vec![Write::Close(ending.clone())]).await.ok()?;
            let [Answer::Closed(id)] = answers[..] else { unreachable!("a close is answered with its id") };
            close = Some((id, ending));
        }
        let id = close.as_ref().map(|(id, _)| *id);
        if id.is_some() || tenants.as_ref().is_none_or(|tenants| !tenants.is_empty()) {
            let anchors = collect(incarnation, &Collection { close, tenants }).await;
            if id.is_some() || !anchors.is_empty() {
                leader.submit(vec![Write::Collected(id, anchors)]);
            }
        }
        errands.drain(..).for_each(|errand| leader.propose(errand.submission));
        if id.is_some() {
            leader.submit(vec![Write::Reopen]);
        }
    }
}

fn tenants_read(incarnation: &Incarnation, errands: &[Errand]) -> Option<BTreeSet<keelbox_chain::TenantId>> {
    let mut tenants = BTreeSet::new();
    if planted::is_on(Bug::HeadReadCollectsNothing) {
        return Some(tenants);
    }
    let state = incarnation.store.state.lock();
    for errand in errands {
        tenants.extend(errand.heads.as_ref()?.iter().filter_map(|name| Some(state.head(name)?.tenant())));
    }
    Some(tenants)
}

/// Asks every member, again and again, until a majority's answers count together. Returns the anchors that the log
/// lacks, each chain's in order.
async fn collect(incarnation: &Incarnation, collection: &Collection) -> Vec<Record> {
    let members = incarnation.group.members().len();
    let keep_asking = |member| {
        let ask = move |is_repeat| async move {
            if is_repeat {
                sleep(ASK_AGAIN).await;
            }
            Some(((member, ask(incarnation, member, collection).await), true))
        };
        Box::pin(stream::unfold(false, ask))
    };
    let mut answers = pin!(stream::select_all((0..members).map(keep_asking)));
    let (mut named, mut anchors) = (vec![None; members], Vec::new());
    while let Some((member, answer)) = answers.next().await {
        let Some((starts, more)) = answer else { continue };
        named[member] = Some(starts);
        anchors.extend(more);
        let answered =
            named.iter().enumerate().filter_map(|(member, starts)| Some((member, starts.as_ref()?)));
        if is_majority(members, answered) || planted::is_on(Bug::OneWitnessCloses) {
            break;
        }
    }
    anchors.sort_unstable_by_key(|anchor| (anchor.tenant(), anchor.generation().number, anchor.slot()));
    anchors.dedup();
    let state = incarnation.store.state.lock();
    anchors.retain(|anchor| state.chain(anchor.tenant()).is_none_or(|chain| !chain.has_settled(anchor)));
    anchors
}

async fn ask(
    incarnation: &Incarnation,
    member: usize,
    collection: &Collection,
) -> Option<(Starts, Vec<Record>)> {
    if member == incarnation.group.me {
        return incarnation.give_anchors(collection);
    }
    match incarnation.call(&incarnation.calls, member, Request::Collect(collection.clone())).await {
        Ok(Reply::Collected(starts, anchors)) => Some((starts, anchors)),
        _ => None,
    }
}
