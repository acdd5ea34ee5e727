//! What a leader does before it ends a generation or reports a head: it gets a majority's witnessed anchors into the log.
//!
//! Four jobs run side by side, and none waits for another:
//!
//! - Writes go in cycles, each for all the calls that are waiting. A cycle commits a close if any of them would end a
//!   generation, asks the witnesses, and then proposes their anchors, the calls, and the end of the close, in that order.
//! - Reads of heads need no close, so several collections for them are under way at once.
//! - The leader's own rows go into the log about once a second. No reply waits for that.
//! - The sweep collects the anchors that only other witnesses have heard, as when their owner does not reach the leader.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use keelbox_chain::{TenantId, TenantName};
use keelbox_ledger_client::{Starts, is_majority};
use keelbox_machine::planted::{self, Bug};
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval, sleep},
};

use super::{
    incarnation::Incarnation,
    leader::{Leader, ROUND_BYTES, Submission, Written},
    messages::{Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{
    Collected, Collection, Witness,
    protocol::{Answer, CloseId, Laden, Write},
};

/// How often the witnesses are asked what they keep. An anchor that the leader still lacks the next time is collected.
const SWEEP: Duration = Duration::from_millis(500);
/// Each row that has changed is logged this often. The table goes in so many parts, so that no turn of the loop is long.
const ROW_INTERVAL: Duration = Duration::from_secs(1);
const TABLE_PARTS: usize = 10;
/// The most batches in one cycle.
const MAX_ERRANDS: usize = 1024;
/// The most tenants that a witness is asked about in one message.
const PAGE_TENANTS: usize = 8192;
/// Collections for reads that are under way at once. More reads wait, and share the next.
const MAX_READINGS: usize = 4;

/// One batch of the general lane.
pub(super) struct Errand {
    pub submission: Submission,
    /// The tenants whose heads it reads.
    pub heads: Vec<TenantName>,
}

/// Where a leader hands in its errands.
pub(super) struct Errands {
    writes: mpsc::UnboundedSender<Errand>,
    reads: mpsc::UnboundedSender<Errand>,
}

pub(super) struct Collector {
    writes: mpsc::UnboundedReceiver<Errand>,
    reads: mpsc::UnboundedReceiver<Errand>,
}

pub(super) fn new() -> (Errands, Collector) {
    let (writes, queued_writes) = mpsc::unbounded_channel();
    let (reads, queued_reads) = mpsc::unbounded_channel();
    (Errands { writes, reads }, Collector { writes: queued_writes, reads: queued_reads })
}

impl Errands {
    /// Writes keep their order. Reads need not, since a link answers each from the state after its earlier batches.
    pub fn add(&self, errand: Errand) {
        let queue = if errand.submission.writes.is_empty() { &self.reads } else { &self.writes };
        drop(queue.send(errand));
    }
}

impl Collector {
    /// Returns only if the leader's tenure is ending.
    pub async fn run(self, incarnation: &Incarnation, leader: &Leader) {
        // An earlier tenure may have left a close behind.
        leader.submit(vec![Write::Reopen]);
        tokio::select! {
            biased;
            _ = serve_writes(incarnation, leader, self.writes) => {}
            () = serve_reads(incarnation, leader, self.reads) => {}
            () = log_own_rows(incarnation, leader) => {}
            () = sweep(incarnation, leader) => {}
        }
    }
}

/// Waits for each entry, so a log that is behind is given fewer and newer anchors.
async fn log_own_rows(incarnation: &Incarnation, leader: &Leader) {
    let mut turns = interval(ROW_INTERVAL / TABLE_PARTS as u32);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for part in (0..TABLE_PARTS).cycle() {
        turns.tick().await;
        if incarnation.witness.kept() > 0 {
            let anchors = incarnation.witness.read(move |it| it.unlogged_in(part, TABLE_PARTS)).await;
            if let Some(applied) = propose(incarnation, leader, None, anchors.laden().collect()).await {
                drop(applied.await);
            }
        }
    }
}

async fn serve_writes(
    incarnation: &Incarnation,
    leader: &Leader,
    mut queue: mpsc::UnboundedReceiver<Errand>,
) -> Option<()> {
    loop {
        let mut errands = Vec::new();
        queue.recv_many(&mut errands, MAX_ERRANDS).await;
        let writes = errands.iter().flat_map(|errand| &errand.submission.writes);
        let ending = incarnation.store.state.lock().ended_by(writes);
        if ending.is_empty() {
            collect_and_propose(incarnation, leader, None, errands).await;
            continue;
        }
        let answers = leader.submit(vec![Write::Close(ending.clone())]).await.ok()?;
        let [Answer::Closed(id)] = answers[..] else { unreachable!("a close is answered with its id") };
        collect_and_propose(incarnation, leader, Some((id, ending)), errands).await;
        leader.submit(vec![Write::Reopen]);
    }
}

async fn serve_reads(incarnation: &Incarnation, leader: &Leader, mut queue: mpsc::UnboundedReceiver<Errand>) {
    let mut readings = FuturesUnordered::new();
    loop {
        let mut errands = Vec::new();
        tokio::select! {
            biased;
            Some(()) = readings.next() => {}
            _ = queue.recv_many(&mut errands, MAX_ERRANDS), if readings.len() < MAX_READINGS => {
                readings.push(collect_and_propose(incarnation, leader, None, errands));
            }
        }
    }
}

/// Leaves out the anchors that this leader has heard itself. Those are on their way into the log, and collecting them too
/// would swamp a log that is behind.
async fn sweep(incarnation: &Incarnation, leader: &Leader) {
    for page in 0.. {
        let ask = |peer| incarnation.call(&incarnation.anchor_calls, peer, Request::Waiting(page));
        let mut answers: FuturesUnordered<_> = incarnation.group.peers().map(ask).collect();
        let mut waiting = Vec::new();
        let mut pause = pin!(sleep(SWEEP));
        loop {
            tokio::select! {
                biased;
                () = &mut pause => break,
                Some(answer) = answers.next() => {
                    if let Ok(Reply::Waiting(more)) = answer {
                        waiting.extend(more);
                    }
                }
            }
        }
        let lacked = |witness: &Witness| {
            waiting.into_iter().filter(|&(tenant, at)| witness.lacks(tenant, at)).map(|it| it.0).collect()
        };
        let tenants: BTreeSet<_> = incarnation.witness.read(lacked).await;
        if !tenants.is_empty()
            && let Some(applied) = log_anchors(incarnation, leader, Collection { close: None, tenants }).await
        {
            drop(applied.await);
        }
    }
}

/// A read's round must begin after its collection, even an empty one: a witness leaves out what it has applied.
async fn collect_and_propose(
    incarnation: &Incarnation,
    leader: &Leader,
    close: Option<(CloseId, BTreeSet<TenantId>)>,
    errands: Vec<Errand>,
) {
    let tenants = tenants_read(incarnation, &errands);
    if close.is_some() || !tenants.is_empty() {
        log_anchors(incarnation, leader, Collection { close, tenants }).await;
    }
    errands.into_iter().for_each(|errand| leader.propose(errand.submission));
}

/// Returns the entry that it has proposed, if one was needed.
async fn log_anchors(
    incarnation: &Incarnation,
    leader: &Leader,
    collection: Collection,
) -> Option<oneshot::Receiver<Written>> {
    let anchors = collect(incarnation, &collection).await;
    propose(incarnation, leader, collection.close.map(|(id, _)| id), anchors).await
}

async fn propose(
    incarnation: &Incarnation,
    leader: &Leader,
    close: Option<CloseId>,
    rows: Vec<Laden>,
) -> Option<oneshot::Receiver<Written>> {
    let (mut entry, mut bytes) = (Vec::new(), 0);
    for row in rows {
        if bytes + row.size() > ROUND_BYTES {
            // The last entry must not succeed while the log lacks any row, and Raft may drop the others.
            drop(leader.submit(vec![Write::Rows(None, entry.clone())]).await);
            incarnation.store.state.lock().drop_settled(&mut entry);
            bytes = 0;
        }
        bytes += row.size();
        entry.push(row);
    }
    (close.is_some() || !entry.is_empty()).then(|| leader.submit(vec![Write::Rows(close, entry)]))
}

fn tenants_read(incarnation: &Incarnation, errands: &[Errand]) -> BTreeSet<TenantId> {
    let mut tenants = BTreeSet::new();
    if planted::is_on(Bug::HeadReadCollectsNothing) {
        return tenants;
    }
    let state = incarnation.store.state.lock();
    for errand in errands {
        tenants.extend(errand.heads.iter().filter_map(|name| Some(state.head(name)?.tenant())));
    }
    tenants
}

/// Returns each generation's row, where the log lacks it. No tenant's part depends on another's, so each page is a whole
/// collection for its own tenants, with a majority of its own.
async fn collect(incarnation: &Incarnation, collection: &Collection) -> Vec<Laden> {
    let (mut rows, mut last) = (Vec::new(), None);
    loop {
        let (page, end) = collection.page(last, PAGE_TENANTS);
        last = collect_page(incarnation, &page, &mut rows).await.or(end);
        if last.is_none() {
            break;
        }
    }
    let generation = |row: &Laden| (row.anchor.tenant(), row.anchor.generation());
    rows.sort_unstable_by_key(|row| (generation(row), Reverse(row.anchor.slot())));
    rows.dedup_by(|older, newest| {
        let is_outdone = generation(older) == generation(newest);
        if is_outdone {
            newest.cargo.release(newest.anchor.slot(), older.word());
        }
        is_outdone
    });
    incarnation.store.state.lock().drop_settled(&mut rows);
    rows
}

/// Asks every member, again and again, until a majority's answers count together. Returns the last tenant that they all
/// cover, if one was cut short.
async fn collect_page(
    incarnation: &Incarnation,
    collection: &Collection,
    rows: &mut Vec<Laden>,
) -> Option<TenantId> {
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
    let mut newest = BTreeMap::new();
    while let Some((member, answer)) = answers.next().await {
        let Some(answer) = answer else { continue };
        newest.insert(member, answer);
        let named = newest.iter().map(|(&member, (starts, _))| (member, starts));
        if is_majority(members, named) || planted::is_on(Bug::OneWitnessCloses) {
            break;
        }
    }
    rows.extend(newest.values().flat_map(|(_, it)| it.anchors.laden()));
    newest.values().filter_map(|(_, it)| it.cut_after).min()
}

async fn ask(
    incarnation: &Incarnation,
    member: usize,
    collection: &Collection,
) -> Option<(Starts, Collected)> {
    if member == incarnation.group.me {
        return incarnation.give_anchors(collection).await;
    }
    match incarnation.call(&incarnation.anchor_calls, member, Request::Collect(collection.clone())).await {
        Ok(Reply::Collected(starts, anchors)) => Some((starts, anchors)),
        _ => None,
    }
}
