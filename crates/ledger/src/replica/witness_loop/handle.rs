//! How the rest of a replica reaches its witness loop. Orders are obeyed in the order in which they were given.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use keelbox_ledger_client::Starts;
use keelbox_machine::planted::{self, Bug};
use tokio::{
    sync::{SetOnce, mpsc, oneshot, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use super::{Line, Links, Loop, Owed, Pace, unconstrained};
use crate::{
    Anchors, Collected, Collection, Load, Witness,
    replica::group::Group,
    state::{Change, Table},
    store::Store,
};

/// Orders that may wait. With more, whoever gives them waits, and Raft applies no further.
const MAX_ORDERS: usize = 256;
/// The most changes in one order.
const ORDER_CHANGES: usize = 2048;

pub(super) type Order = Box<dyn FnOnce(&mut Loop) + Send>;

/// What decides no safety, and so needs no place in the queue.
#[derive(Default)]
pub(super) struct Shared {
    pub has_room: AtomicBool,
    pub is_crowded: AtomicBool,
    pub kept: AtomicUsize,
    pub failure: SetOnce<(io::ErrorKind, String)>,
}

/// The loop ends when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Handle {
    orders: mpsc::Sender<Order>,
    shared: Arc<Shared>,
}

impl Handle {
    /// Starts a loop, which closes its links once `ended` is cancelled.
    pub(in crate::replica) fn start(
        group: &Group,
        store: &Store,
        starts: watch::Receiver<Starts>,
        ended: CancellationToken,
    ) -> io::Result<Self> {
        let ((sender, orders), shared) = (mpsc::channel(MAX_ORDERS), Arc::<Shared>::default());
        let (handle, metrics) = (Self { orders: sender, shared: shared.clone() }, group.metrics.clone());
        let ((witness, disk), dial) = (store.take_witness(), store.dial.clone());
        let machine = group.process.machine.clone();
        let run = async move {
            let state = Loop {
                witness,
                disk,
                next_sync: None,
                machine,
                dial,
                // Its timer belongs to the reactor that makes it.
                links: Links::new(),
                pace: Pace::new(Instant::now()),
                orders,
                taken: Vec::new(),
                owed: VecDeque::new(),
                starts,
                is_witness: false,
                shared,
                ended,
                metrics,
            };
            // It bounds its own turns.
            unconstrained(state.run()).await;
        };
        group.process.machine.system.spawn_loop(&format!("witness-{}", group.number), Box::pin(run))?;
        Ok(handle)
    }

    /// The loop outlives its handles, unless the process is ending.
    async fn order(&self, order: impl FnOnce(&mut Loop) + Send + 'static) {
        drop(self.orders.send(Box::new(order)).await);
    }

    async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Loop) -> T + Send + 'static) -> T {
        let (done, answer) = oneshot::channel();
        self.order(|it| drop(done.send(question(it)))).await;
        match answer.await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn read<T: Send + 'static>(&self, read: impl FnOnce(&Witness) -> T + Send + 'static) -> T {
        self.ask(|it| read(&it.witness)).await
    }

    pub async fn apply(&self, mut changes: Vec<Change>) {
        while !changes.is_empty() {
            let rest = changes.split_off(changes.len().min(ORDER_CHANGES));
            self.order(|it| changes.into_iter().for_each(|change| it.witness.apply(change))).await;
            changes = rest;
        }
    }

    pub async fn install(&self, table: Table) {
        self.order(|it| it.witness.install(table)).await;
    }

    /// Takes a peer's anchors over, and returns once all that the witness keeps is durable.
    pub async fn inherit(&self, anchors: Anchors) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        let inherit = move |it: &mut Loop| {
            if !it.has_failed() {
                for (anchor, load) in anchors.loaded() {
                    let load = if planted::is_on(Bug::StartDropsCargo) { Load::default() } else { load };
                    match it.witness.inherit(&anchor, load) {
                        // Its owner's own message may be on its way, and will find it no news for the trail.
                        true if it.is_witness => it.disk.push(&anchor, load),
                        true => it.disk.push_inherited(&anchor, load),
                        false => {}
                    }
                }
                it.owed.push_back((it.disk.needed(), Owed::Done(done)));
            }
        };
        self.order(inherit).await;
        match synced.await {
            Ok(()) => Ok(()),
            Err(_) => Err(self.failed().await),
        }
    }

    /// Lets it testify, once its table has taken the changes that it has been sent so far.
    pub async fn begin_witnessing(&self) {
        self.ask(|it| it.is_witness = true).await;
    }

    /// The wanted anchors, and the starts as of after it has given them.
    pub async fn collect(&self, collection: Collection) -> (Starts, Collected) {
        let collect = move |it: &mut Loop| {
            assert!(it.is_witness, "a start that is incomplete answers no collection");
            let anchors = it.witness.collect(&collection);
            (it.starts.borrow().clone(), anchors)
        };
        self.ask(collect).await
    }

    /// Answers an enclave's questions until its link closes.
    pub async fn serve(&self, host: String, line: Box<dyn Line>, is_cleared: Arc<AtomicBool>) {
        let (open, closed) = oneshot::channel();
        self.order(|it| it.links.add(host, line, is_cleared, open)).await;
        drop(closed.await);
    }

    /// Returns if its disk has failed, after which it witnesses nothing.
    pub async fn failed(&self) -> io::Error {
        let (kind, cause) = self.shared.failure.wait().await;
        io::Error::new(*kind, cause.clone())
    }

    pub fn set_has_room(&self, has_room: bool) {
        self.shared.has_room.store(has_room, Relaxed);
    }

    pub fn is_crowded(&self) -> bool {
        self.shared.is_crowded.load(Relaxed)
    }

    /// How many of its rows were ahead of the log at the end of its last turn.
    pub fn kept(&self) -> usize {
        self.shared.kept.load(Relaxed)
    }
}
