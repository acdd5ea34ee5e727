//! The witness loop: one thread that owns the hosts' links, the [`Witness`] and its files.
//!
//! ```text
//! turn:  answer what is synced -> read every ready link -> judge -> begin one sync -> obey the orders
//! ```
//!
//! - It waits for nothing but its next turn: not for Raft, its locks, a socket or the disk.
//! - Everything else reaches it through the [`Handle`], in one queue. So a collection or a take-over sees all that was
//!   heard before it, and whatever is heard after a close is declined.
//! - An anchor is vouched for only after a sync that covers all that was heard by then.
//! - A turn is bounded by count. What it leaves waits in the hosts' sockets, and makes the next batches larger.

mod handle;
mod line;
mod links;
mod pace;

use std::{
    collections::VecDeque,
    future::poll_fn,
    io, iter,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
};

pub(crate) use handle::Handle;
use handle::{Order, Shared};
use keelbox_chain::Anchor;
use keelbox_ledger_client::{Claim, Claims, Starts, witness_protocol::Testified};
use keelbox_machine::{
    Machine, PREFETCHED, doze,
    planted::{self, Bug},
};
pub(crate) use line::Line;
use links::{Asked, LinkId, Links};
use pace::Pace;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::{coop::unconstrained, yield_now},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use super::metrics::GroupMetrics;
use crate::{Load, Sender, Witness, dial::Dial, protocol::Testimony, store::Witnessed};

/// The most orders in one turn. That is Raft's share, which no crowd of hosts can take.
const TURN_ORDERS: usize = 8;
/// The most answers that wait for the disk. Further questions get no testimony.
const MAX_OWED: usize = 65_536;

struct Loop {
    witness: Witness,
    disk: Witnessed,
    /// When anchors need wait no longer for the sync under way.
    next_sync: Option<Instant>,
    machine: Machine,
    dial: Arc<Dial>,
    links: Links,
    pace: Pace,
    orders: mpsc::Receiver<Order>,
    /// Those for this turn.
    taken: Vec<Order>,
    /// Each with the number of the append that it waits for, in order.
    owed: VecDeque<(u64, Owed)>,
    /// A change of these is seen before any order that was given after it.
    starts: watch::Receiver<Starts>,
    is_witness: bool,
    shared: Arc<Shared>,
    ended: CancellationToken,
    metrics: GroupMetrics,
}

enum Owed {
    Answer(Answer),
    Done(oneshot::Sender<()>),
}

struct Answer {
    link: LinkId,
    id: u64,
    read_at: Instant,
    /// `None` for no testimony.
    refused: Option<Vec<u16>>,
}

impl Loop {
    /// Runs until nobody can give it orders. One that has failed or ended still hands its anchors to starting peers.
    async fn run(mut self) {
        while let Some(has_heard_sockets) = self.wait().await {
            let began = Instant::now();
            if self.ended.is_cancelled() {
                self.links.close_all();
            }
            self.pay_what_is_owed(began);
            let is_sync_due = self.disk.is_due() || self.next_sync.is_some_and(|due| due <= began);
            if self.pace.is_read_due(began) || is_sync_due {
                if !has_heard_sockets {
                    yield_now().await;
                }
                self.read();
            }
            self.begin_sync();
            self.links.flush();
            // No host waits for these, so they take the time in which the disk is at work.
            self.obey();
            self.metrics.unapplied_anchors.set(self.witness.count() as i64);
            self.metrics.cargo_bytes.set(self.witness.cargo_bytes() as i64);
            self.shared.kept.store(self.witness.count(), Relaxed);
            self.pace.end_turn(began, Instant::now(), self.links.take_time(), || self.links.take_busy());
            self.shared.is_crowded.store(self.pace.is_crowded(), Relaxed);
        }
    }

    /// Waits for something to do. Says whether the reactor has had its turn meanwhile, or `None` at the end.
    async fn wait(&mut self) -> Option<bool> {
        if let Some(until) = self.pace.doze_until(Instant::now()) {
            match doze(until, poll_fn(|context| self.poll_orders_and_disk(context))).await {
                Some(goes_on) => return goes_on.then_some(false),
                None => self.pace.woke(until, Instant::now()),
            }
        }
        let (mut has_waited, mut timer) = (false, None);
        let anything = poll_fn(|context| {
            match (self.links.poll_ready(context), self.poll_orders_and_disk(context)) {
                (_, Poll::Ready(goes_on)) => return Poll::Ready(goes_on.then_some(has_waited)),
                (Poll::Ready(()), _) => return Poll::Ready(Some(has_waited)),
                _ => {}
            }
            if let Some(due) = self.next_sync
                && timer
                    .get_or_insert_with(|| self.machine.system.sleep_exact(due))
                    .as_mut()
                    .poll(context)
                    .is_ready()
            {
                return Poll::Ready(Some(has_waited));
            }
            has_waited = true;
            Poll::Pending
        });
        anything.await
    }

    /// Gives whether more orders can come.
    fn poll_orders_and_disk(&mut self, context: &mut Context) -> Poll<bool> {
        let mut has_news = false;
        while !self.has_failed()
            && let Poll::Ready(synced) = self.disk.poll_durable(context)
        {
            synced.unwrap_or_else(|error| self.fail(&error));
            has_news = true;
        }
        match self.orders.poll_recv_many(context, &mut self.taken, TURN_ORDERS) {
            Poll::Ready(taken) => Poll::Ready(taken > 0),
            Poll::Pending if has_news => Poll::Ready(true),
            Poll::Pending => Poll::Pending,
        }
    }

    fn obey(&mut self) {
        let mut taken = std::mem::take(&mut self.taken);
        taken.drain(..).for_each(|order| order(self));
        self.taken = taken;
        // A take-over waits for the disk too.
        self.begin_sync();
        self.pay_what_is_owed(Instant::now());
    }

    fn begin_sync(&mut self) {
        self.next_sync = None;
        if !self.has_failed() && (self.disk.has_unwritten() || !self.owed.is_empty()) {
            self.next_sync = self.disk.begin(&mut self.witness, &self.metrics.witness_sync_seconds);
        }
    }

    fn fail(&mut self, error: &io::Error) {
        self.shared.failure.set((error.kind(), error.to_string())).expect("it fails only once");
        self.links.close_all();
        self.owed.clear();
    }

    fn has_failed(&self) -> bool {
        self.shared.failure.initialized()
    }

    fn read(&mut self) {
        let began = Instant::now();
        self.links.begin_turn();
        let mut asked = Vec::from_iter(iter::from_fn(|| self.links.next_question()));
        // A host's riders need the cargo of those before them, which may have come on another of its links.
        asked.sort_by_key(|it| it.id);
        let questions = asked.len() as u32;
        for Asked { link, id, claims, read_at } in asked {
            let (refused, needs_sync) = self.judge(link, &claims).unzip();
            let answer = Answer { link, id, read_at, refused };
            if needs_sync == Some(true) && !planted::is_on(Bug::WitnessAnswersBeforeSync) {
                self.owed.push_back((self.disk.needed(), Owed::Answer(answer)));
            } else {
                self.answer(answer, read_at);
            }
        }
        if questions > 0 {
            self.pace.has_read(began, questions, self.links.has_more());
            self.metrics.witness_messages.inc_by(questions.into());
            self.metrics.witness_turns.inc();
            self.metrics.witness_gap_microseconds.set(self.pace.gap().as_micros() as i64);
            // A resend may need no more than what is durable already.
            self.pay_what_is_owed(began);
        }
    }

    /// The positions of the operations that it does not vouch for, and whether the others need a sync.
    fn judge(&mut self, link: LinkId, claims: &Claims) -> Option<(Vec<u16>, bool)> {
        let is_overrun = self.disk.is_overrun() || self.owed.len() >= MAX_OWED;
        if !self.is_witness || self.has_failed() || is_overrun {
            return None;
        }
        let from = Sender::of(self.links.cleared_host(link).filter(|host| !self.witness.has_revoked(host))?);
        // Raft takes witnessed anchors even on a full disk, so none may be witnessed then.
        let has_room = self.shared.has_room.load(Relaxed);
        let now = self.dial.read().latest;
        let (mut refused, mut needs_sync, mut words) = (Vec::new(), false, 0);
        let each = Vec::from_iter(claims.iter());
        for (position, &claim) in each.iter().enumerate() {
            if position % PREFETCHED == 0 {
                self.witness
                    .prefetch(each[position..].iter().take(PREFETCHED).flatten().filter_map(Claim::tenant));
            }
            let is_vouched_for = match claim {
                Some(Claim::Anchor(_, Some(deadline), _)) if !self.dial.is_in_time(deadline) => false,
                Some(Claim::Anchor(bytes, _, load)) if has_room => {
                    Anchor::parse(bytes).is_some_and(|anchor| {
                        let heard = self.witness.hear(from, &anchor, load, now);
                        if heard.is_new {
                            self.disk.push(&anchor, heard.load);
                        }
                        needs_sync |= heard.is_witnessed;
                        heard.is_witnessed
                    })
                }
                Some(Claim::Confirm(tenant, generation)) => self.witness.is_open(tenant, generation),
                Some(Claim::Word(tenant, generation, slot)) => {
                    self.witness.hear_word(from, tenant, generation, slot);
                    words += 1;
                    true
                }
                _ => false,
            };
            let load = if let Some(Claim::Anchor(.., load)) = claim { load } else { Load::default() };
            if !is_vouched_for {
                refused.push(position as u16);
                self.metrics.cargo_declined.inc_by(u64::from(load.riding > 0));
            } else if load.parcels.count() > 1 {
                self.metrics.cargo_resent.inc();
            }
        }
        self.metrics.witnessed.inc_by((claims.count() - words - refused.len()) as u64);
        self.metrics.unwitnessed.inc_by(refused.len() as u64);
        Some((refused, needs_sync))
    }

    fn pay_what_is_owed(&mut self, now: Instant) {
        let durable = self.disk.durable();
        while let Some((_, owed)) = self.owed.pop_front_if(|(needed, _)| *needed <= durable) {
            match owed {
                Owed::Answer(answer) => self.answer(answer, now),
                Owed::Done(done) => _ = done.send(()),
            }
        }
        self.links.flush();
    }

    fn answer(&mut self, Answer { link, id, read_at, refused }: Answer, now: Instant) {
        let testimony = refused.map(|refused| Testimony {
            starts: self.starts.borrow().clone(),
            refused,
            time: self.dial.read(),
        });
        self.metrics.witness_held_seconds.observe((now - read_at).as_secs_f64());
        let has_room_for_cargo = self.witness.has_room_for_cargo() && self.shared.has_room.load(Relaxed);
        let (held, gap) = (now - read_at, self.pace.gap());
        self.links.answer(link, &Testified { id, testimony, held, gap, has_room_for_cargo });
    }
}
