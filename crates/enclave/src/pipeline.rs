//! The commit pipeline of one generation: seal, sync, mirror, anchor, and release the replies.
//!
//! An anchor is sent only when its commit is durable here and on a whole mirror. Anchors travel in order
//! without waiting for one another, and the next commit takes whatever arrived during the sync before it.
//! On a slow disk it does not wait for that sync to end, and on a busy host it also waits for its turn.

use std::{collections::VecDeque, sync::Arc};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use keelbox_chain::{Head, Record, SigningKey, Version};
use keelbox_ledger_client::Verdict;
use keelbox_machine::{
    Append, Overlap,
    planted::{self, Bug},
};
use keelbox_region::Error as RegionError;
use tokio::time::{Instant, sleep_until};

use crate::{
    Error,
    env::ledger_out_of_reach,
    gate::{Gate, Operation},
    serving::Serving,
};

/// A commit on its way, and when it reached each stage.
struct Commit {
    version: Version,
    applied: Instant,
    sealed: Instant,
    synced: Instant,
}

struct Anchor {
    commit: Commit,
    record: Record,
    operation: Operation,
    sent: Instant,
}

type Sync = BoxFuture<'static, Result<Option<Commit>, RegionError>>;

pub(crate) struct Pipeline {
    serving: Arc<Serving>,
    key: SigningKey,
    /// The head that the chain will have if every anchor sent lands.
    tip: Head,
    overlap: Overlap,
    syncs: FuturesOrdered<Sync>,
    syncs_began: VecDeque<Instant>,
    /// The host is so busy that the last commit waited for its turn, so the next one does not overlap it.
    is_crowded: bool,
    /// Ends when the open commit may overlap those under way.
    spacing: Option<BoxFuture<'static, ()>>,
    unmirrored: VecDeque<Commit>,
    anchors: VecDeque<Anchor>,
    verdicts: FuturesOrdered<BoxFuture<'static, Verdict>>,
    checks: VecDeque<(Operation, Instant)>,
    confirmations: FuturesOrdered<BoxFuture<'static, bool>>,
}

impl Pipeline {
    pub fn new(serving: Arc<Serving>, key: SigningKey) -> Self {
        let tip = serving.head.lock().clone();
        Self {
            serving,
            key,
            tip,
            overlap: Overlap::allowed(),
            syncs: FuturesOrdered::new(),
            syncs_began: VecDeque::new(),
            is_crowded: false,
            spacing: None,
            unmirrored: VecDeque::new(),
            anchors: VecDeque::new(),
            verdicts: FuturesOrdered::new(),
            checks: VecDeque::new(),
            confirmations: FuturesOrdered::new(),
        }
    }

    /// Runs until the generation has drained, or has failed and said why. Every reply is then decided.
    pub async fn run(mut self) -> Result<(), Error> {
        let serving = self.serving.clone();
        let stall = serving.env.limits.stall;
        let mut mirrored = serving.mirrored.clone();
        let mut alarm = std::pin::pin!(sleep_until(Instant::now() + stall));
        loop {
            // Read first: whatever was admitted before the drain is then seen by the steps below.
            let draining = !*serving.admitting.read();
            let live = serving.replies.with(|gate| gate.is_live());
            if live {
                let durable = mirrored.borrow_and_update().durable;
                self.send_anchors(durable);
                self.start_sync();
                self.send_check();
                if !self.syncs.is_empty() {
                    serving.gauge_load();
                }
            }
            let oldest = self.oldest();
            if (draining && oldest.is_none()) || (!live && self.anchors.is_empty()) {
                break;
            }
            tokio::select! {
                biased;
                Some(verdict) = self.verdicts.next() => self.on_verdict(verdict),
                Some(synced) = self.syncs.next() => self.on_synced(synced),
                Some(()) = OptionFuture::from(self.spacing.as_mut()) => self.spacing = None,
                Some(ours) = self.confirmations.next() => self.on_confirmation(ours),
                Ok(()) = mirrored.changed(), if live && !self.unmirrored.is_empty() => {}
                () = &mut alarm, if oldest.is_some() => match oldest {
                    Some((since, _)) if since.elapsed() < stall => alarm.as_mut().reset(since + stall),
                    _ => {
                        if self.syncs_began.front().is_some_and(|began| began.elapsed() >= stall) {
                            self.note_disk_fault();
                        }
                        serving.fail(oldest.map_or_else(ledger_out_of_reach, |(_, why)| Error::try_again(why)));
                        break;
                    }
                },
                () = serving.work.notified() => {}
            }
        }
        let failure = serving.replies.cause();
        serving.replies.close(Error::try_again("the generation has ended"));
        serving.replies.advance(Gate::abandon);
        failure.map_or(Ok(()), Err)
    }

    /// When the oldest thing awaited began, and what it means if it never ends.
    fn oldest(&self) -> Option<(Instant, &'static str)> {
        const LEDGER: &str = "the ledger is out of reach";
        let stages = [
            self.anchors.front().map(|anchor| (anchor.sent, LEDGER)),
            self.checks.front().map(|&(_, sent)| (sent, LEDGER)),
            self.unmirrored.front().map(|commit| (commit.synced, "too few copies: no mirror is answering")),
            self.syncs_began.front().map(|&began| (began, "the disk is not answering")),
        ];
        stages.into_iter().flatten().min()
    }

    fn start_sync(&mut self) {
        let must_wait = !self.syncs.is_empty() && (self.is_crowded || self.spacing.is_some());
        if must_wait || !self.serving.region.is_dirty() {
            return;
        }
        let (serving, now) = (self.serving.clone(), Instant::now());
        let append = match self.overlap.begin() {
            Ok(append) => append,
            Err(retry) => return self.spacing = retry.map(|at| serving.env.machine.sleep_exact(at)),
        };
        let turn = serving.env.turns.book(now);
        (self.is_crowded, self.spacing) = (turn.is_some(), None);
        let sync = async move {
            OptionFuture::from(turn.map(sleep_until)).await;
            let machine = serving.env.machine.clone();
            machine.blocking(move || commit(&serving, append)).await
        };
        self.syncs.push_back(sync.boxed());
        self.syncs_began.push_back(now);
    }

    fn on_synced(&mut self, synced: Result<Option<Commit>, RegionError>) {
        self.syncs_began.pop_front();
        match synced {
            Ok(commit) => self.unmirrored.extend(commit),
            // After a failed sync nobody knows what the disk holds, so it is never tried again in place.
            Err(error) => {
                self.note_disk_fault();
                self.serving.fail(Error::disk(error));
            }
        }
    }

    fn note_disk_fault(&self) {
        self.serving.env.note_disk_fault(&self.tip.descriptor().name);
    }

    fn send_anchors(&mut self, mirrored: u64) {
        let serving = &self.serving;
        while let Some(commit) = self.unmirrored.pop_front_if(|commit| commit.version.number <= mirrored) {
            let Some(operation) = serving.replies.with(|gate| gate.begin_anchor(commit.version.number))
            else {
                return;
            };
            let record = self.tip.anchor(commit.version, &self.key);
            self.tip.advance(record.clone());
            self.verdicts.push_back(serving.env.ledger.append(serving.group, record.clone()).boxed());
            self.anchors.push_back(Anchor { commit, record, operation, sent: Instant::now() });
            if planted::is_on(Bug::AckBeforePublication) {
                serving.replies.advance(|_| ());
            }
        }
    }

    fn send_check(&mut self) {
        let serving = &self.serving;
        if let Some(operation) = serving.replies.with(Gate::begin_check) {
            let ours = serving.env.ledger.confirm(serving.group, serving.tenant, serving.generation);
            self.confirmations.push_back(ours.boxed());
            self.checks.push_back((operation, Instant::now()));
        }
    }

    fn on_confirmation(&mut self, ours: bool) {
        let (operation, _) = self.checks.pop_front().expect("each confirmation has its check");
        if ours {
            self.serving.replies.advance(|gate| gate.confirmed(operation));
        } else {
            self.serving.fail(self.serving.fenced());
        }
    }

    fn on_verdict(&mut self, verdict: Verdict) {
        let anchor = self.anchors.pop_front().expect("each verdict has its anchor");
        let serving = self.serving.clone();
        match verdict {
            Verdict::Published => self.on_published(anchor),
            Verdict::Full => {
                serving.env.note_ledger_full(serving.group);
                serving.fail(Error::try_again("the ledger's disk is full"));
            }
            Verdict::Unknown { .. } | Verdict::Forbidden => {
                serving.fail(Error::try_again("the ledger gave no verdict on an anchor"));
            }
            Verdict::Rejected { head, why } => {
                let successor = head.filter(|head| {
                    head.tenant() == serving.tenant && head.generation().number > serving.generation.number
                });
                match successor {
                    Some(head) => self.on_superseded(anchor, &head),
                    // An earlier send of this anchor may yet land, so its fate stays open.
                    None => serving.fail(Error::TryAgain(format!("the ledger rejected an anchor: {why}"))),
                }
            }
        }
    }

    /// A rejection alone proves nothing, as it may answer a resend. Where the successor's fence lies does.
    fn on_superseded(&mut self, anchor: Anchor, successor: &Head) {
        self.serving.fail(self.serving.fenced());
        if successor.fence.slot() <= anchor.record.slot() {
            self.serving.replies.advance(|gate| gate.lost(anchor.commit.version.number));
        } else if successor.generation().number == self.serving.generation.number + 1 {
            // Every slot between two neighbouring fences is the first one's.
            self.on_published(anchor);
        }
    }

    fn on_published(&mut self, Anchor { commit, record, operation, sent }: Anchor) {
        let serving = &self.serving;
        serving.head.lock().advance(record);
        serving.replies.advance(|gate| gate.anchored(operation, commit.version.number));
        serving.unpublished.release(commit.version.number);
        serving.published.notify_one();
        let next = self.anchors.front().map(|anchor| &anchor.commit).or(self.unmirrored.front());
        serving.marks.lock().oldest_pending = next.map(|commit| commit.applied);
        serving.env.metrics.waited([commit.applied, commit.sealed, commit.synced, sent, Instant::now()]);
    }
}

/// Closes the open commit, hands it to the mirrors, and makes it durable here. It blocks.
fn commit(serving: &Arc<Serving>, append: Append) -> Result<Option<Commit>, RegionError> {
    let sealed_at = Instant::now();
    let open = serving.marks.lock().open;
    let Some(sealed) = serving.region.seal() else { return Ok(None) };
    let version = sealed.version;
    let (_, writes, applied) = open.filter(|open| open.0 == version.number).unwrap_or((0, 0, sealed_at));
    serving.marks.lock().oldest_pending.get_or_insert(applied);
    serving.env.metrics.committed(sealed.chunks.iter().map(|chunk| chunk.bytes.len()).sum(), writes);
    serving.shipper.commit(&sealed);
    if planted::is_on(Bug::AnchorBeforeSync) {
        let late = serving.clone();
        tokio::spawn(async move {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            late.region.persist(&[sealed])
        });
    } else {
        serving.region.persist_as(append, &[sealed])?;
    }
    Ok(Some(Commit { version, applied, sealed: sealed_at, synced: Instant::now() }))
}
