//! The host's committer: the one task that takes every tenant's writes from memory to the ledger.
//!
//! Each turn it looks at the generations that have work. It seals their commits, hands those to the host's log and
//! to the mirrors, and signs an anchor for each that has become durable. Then one append goes to the log, one message
//! to each mirror concerned, and one to each ledger group. A turn takes whatever arrived during the last, so batches
//! follow the load and the machine.
//!
//! It decides nothing by itself. The rules are the machines of `keelbox_commit`, and this is their I/O.

mod generation;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    future::poll_fn,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use futures::{FutureExt, StreamExt};
use keelbox_chain::SigningKey;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use self::generation::{Generation, Io, Job};
use crate::{Error, env::Env, serving::Serving, signal::SignalId};

/// How often the committer looks for a disk, a mirror or a ledger that has stalled, while it waits for any.
const STALL_CHECK: Duration = Duration::from_millis(100);

/// How long a turn goes on sealing. What it has sealed must be on its way, and older writes anchored, before it seals more.
const SEALING_LIMIT: Duration = Duration::from_micros(250);

/// The way to the committer's task. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Committer {
    /// A tenant has one generation at a time, which bounds the queue.
    begun: mpsc::UnboundedSender<Generation>,
}

impl Committer {
    pub fn start(env: Arc<Env>) -> Self {
        let (begun, arrivals) = mpsc::unbounded_channel();
        let task = Task {
            io: Io::new(env),
            generations: BTreeMap::new(),
            due: Vec::new(),
            to_seal: Line::default(),
        };
        tokio::spawn(task.run(arrivals));
        Self { begun }
    }

    /// Commits a generation's writes until it has drained, or has failed and said why. Every reply is then decided.
    pub fn run(&self, serving: Arc<Serving>, key: SigningKey) -> oneshot::Receiver<Result<(), Error>> {
        let (done, ended) = oneshot::channel();
        // The task ends only with the runtime.
        let _ = self.begun.send(Generation::new(serving, key, done));
        ended
    }
}

struct Task {
    io: Io,
    generations: BTreeMap<SignalId, Generation>,
    /// The generations to look at in this turn.
    due: Vec<SignalId>,
    /// Those that have been looked at, and may have a commit to seal.
    to_seal: Line,
}

/// Generations in the order in which they came, each at most once.
#[derive(Default)]
struct Line {
    order: VecDeque<SignalId>,
    members: BTreeSet<SignalId>,
}

impl Line {
    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    fn extend(&mut self, ids: impl Iterator<Item = SignalId>) {
        self.order.extend(ids.filter(|&id| self.members.insert(id)));
    }

    fn pop(&mut self) -> Option<SignalId> {
        let id = self.order.pop_front()?;
        self.members.remove(&id);
        Some(id)
    }
}

impl Task {
    async fn run(mut self, mut arrivals: mpsc::UnboundedReceiver<Generation>) {
        let signals = self.io.env.signals.clone();
        let (mut persisted, mut outcomes) = (Vec::new(), Vec::new());
        let (mut stall_check, mut is_waiting) = (std::pin::pin!(sleep_until(Instant::now())), false);
        loop {
            let Io { persister, ledger, jobs, .. } = &mut self.io;
            let mut has_waited = false;
            tokio::select! {
                biased;
                () = &mut stall_check, if is_waiting => is_waiting = self.end_stalled(),
                Some(generation) = arrivals.recv() => {
                    self.due.push(generation.id());
                    self.generations.insert(generation.id(), generation);
                }
                Some((id, job)) = jobs.next() => self.with(id, |generation, io| generation.on_job(job, io)),
                () = ledger.recv(&mut outcomes) => {}
                () = persister.next(&mut persisted) => {}
                () = signals.raised() => {}
                () = std::future::ready(()), if !self.to_seal.is_empty() => {}
                // Reached only when nothing else is ready, and never ready itself.
                () = poll_fn(|_| {
                    has_waited = true;
                    Poll::Pending
                }) => {}
            }
            // The tasks that write the last turn's messages are next on this thread.
            if !has_waited {
                tokio::task::yield_now().await;
            }
            // Whatever else is ready shares the turn.
            while let Some(Some((id, job))) = self.io.jobs.next().now_or_never() {
                self.with(id, |generation, io| generation.on_job(job, io));
            }
            self.io.ledger.recv(&mut outcomes).now_or_never();
            self.io.persister.next(&mut persisted).now_or_never();
            for (id, outcome) in outcomes.drain(..) {
                self.with(id, |generation, _| generation.on_ledger(outcome));
            }
            for ((id, spans), outcome) in persisted.drain(..) {
                self.with(id, |generation, io| {
                    generation.on_job(Job::Persisted(spans, outcome.map_err(Into::into)), io)
                });
            }
            signals.take(&mut self.due);
            is_waiting |= !self.due.is_empty() || !self.to_seal.is_empty();
            if is_waiting && stall_check.is_elapsed() {
                stall_check.as_mut().reset(Instant::now() + STALL_CHECK);
            }
            self.turn();
        }
    }

    /// Passes an event to a generation, unless that has ended.
    fn with(&mut self, id: SignalId, event: impl FnOnce(&mut Generation, &mut Io)) {
        if let Some(generation) = self.generations.get_mut(&id) {
            event(generation, &mut self.io);
            self.due.push(id);
        }
    }

    fn turn(&mut self) {
        self.due.sort_unstable();
        self.due.dedup();
        // Anchors first: they are the older writes, and should not wait while the newer ones are sealed.
        for id in &self.due {
            if let Some(generation) = self.generations.get_mut(id) {
                generation.send_to_ledger(&mut self.io);
            }
        }
        self.io.ledger.flush();
        self.to_seal.extend(self.due.drain(..));
        let began = Instant::now();
        while began.elapsed() < SEALING_LIMIT
            && let Some(id) = self.to_seal.pop()
        {
            let Entry::Occupied(mut generation) = self.generations.entry(id) else { continue };
            if generation.get_mut().seal_or_finish(&mut self.io) {
                generation.remove().end(&mut self.io);
            }
        }
        self.io.persister.submit();
    }

    /// Gives up the generations that have waited too long, and says whether any other is still waiting.
    fn end_stalled(&mut self) -> bool {
        let now = Instant::now();
        for (_, stalled) in self.generations.extract_if(.., |_, it| it.fail_if_stalled(now)) {
            stalled.end(&mut self.io);
        }
        self.generations.values().any(Generation::is_waiting)
    }
}
