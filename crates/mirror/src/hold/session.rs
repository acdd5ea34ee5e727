//! This host as a mirror on one live link.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use keelbox_store::Persister;

use super::{
    Holder,
    backlog::BEHIND,
    copy::{Claim, Copy},
    scrub::FAILING,
};
use crate::{
    pair::PairLink,
    protocol::{Notice, Order, Span, Ticket, span},
};

/// The attachments made on one live link, which end with it.
pub(crate) struct Session {
    holder: Arc<Holder>,
    link: Arc<PairLink>,
    /// Until the log has been replayed, the orders that wait for that. An owner has a bounded number under way.
    early: Option<Vec<Order>>,
    /// Each with its generation's key for the log.
    copies: BTreeMap<Ticket, (Arc<Copy>, Bytes)>,
    /// The copies that have been given work since it was last started.
    touched: Vec<Arc<Copy>>,
    persister: Persister<(Arc<Copy>, Ticket, Span)>,
    /// What the owner allows its next puts.
    linger: Duration,
    /// The least that it has allowed any of those since work was last started.
    least_linger: Duration,
}

impl Session {
    pub fn new(holder: Arc<Holder>, link: Arc<PairLink>) -> Self {
        let log = holder.host.log.clone();
        let early = log.first_replay().now_or_never().is_none().then(Vec::new);
        Self {
            holder,
            link,
            early,
            copies: BTreeMap::new(),
            touched: Vec::new(),
            persister: Persister::new(log),
            linger: Duration::ZERO,
            least_linger: Duration::MAX,
        }
    }

    /// Waits for the disk, and queues the answers that it allows. Cancelling loses nothing.
    pub async fn answer(&mut self) {
        if self.early.is_some() {
            self.holder.host.log.first_replay().await;
            return self.early.take().into_iter().flatten().for_each(|order| self.take(order));
        }
        let mut ended = Vec::new();
        self.persister.next(&mut ended).await;
        for ((copy, ticket, span), outcome) in ended {
            match outcome.and_then(|()| copy.check_faults()) {
                Ok(()) => self.link.outbox.answer(ticket, span),
                Err(error) => copy.fault(&error),
            }
        }
    }

    /// Queues an order's work for [`start_work`](Self::start_work).
    pub fn take(&mut self, order: Order) {
        if let Some(early) = &mut self.early {
            early.push(order);
        } else if let Some(copy) = self.obey(order) {
            self.touched.push(copy);
        }
    }

    pub fn start_work(&mut self) {
        self.touched.drain(..).for_each(|copy| copy.work());
        self.persister.submit_within(std::mem::replace(&mut self.least_linger, Duration::MAX));
    }

    /// Returns the copy that has been given work.
    fn obey(&mut self, order: Order) -> Option<Arc<Copy>> {
        match order {
            Order::Attach { ticket, head, keep } => {
                let claim = Claim { ticket, link: self.link.clone() };
                let Some(copy) = self.holder.learn(&head) else {
                    // The owner asks again only if it is turned away.
                    let why = "this host cannot yet tell that head from another branch's".to_owned();
                    self.link.outbox.tell(Notice::Detached(ticket, why));
                    return None;
                };
                let refusal = self.holder.is_ailing(&copy).then_some(FAILING);
                if let Some(why) = refusal.or(self.holder.backlog.is_full().then_some(BEHIND)) {
                    self.link.outbox.tell(Notice::Detached(ticket, why.to_owned()));
                    return None;
                }
                let Some(sealed_key) = copy.key_for_log(&head) else {
                    self.link.outbox.tell(Notice::Detached(ticket, keelbox_seal::Error::NoBox.to_string()));
                    return None;
                };
                copy.attach(&head, claim, keep).then_some(())?;
                self.holder.tickets.lock().insert(ticket, copy.clone());
                self.copies.insert(ticket, (copy.clone(), sealed_key));
                Some(copy)
            }
            Order::Put(ticket, chunk) => {
                let (copy, sealed_key) = self.copies.get(&ticket)?;
                if self.holder.backlog.is_full() {
                    return self.detach(ticket, BEHIND);
                }
                // Until the comparison is done, a put must wait behind whatever else is queued for the folder.
                if !copy.is_compared(ticket) {
                    let queued = self.holder.backlog.queue(std::slice::from_ref(&chunk));
                    copy.queue_put(ticket, (chunk, queued));
                    return Some(copy.clone());
                }
                let span = span(&chunk);
                self.least_linger = self.least_linger.min(self.linger);
                match copy.accept(ticket, chunk) {
                    Ok(buffered) => self.persister.push(buffered, sealed_key, (copy.clone(), ticket, span)),
                    Err(error) => copy.fault(&error),
                }
                None
            }
            Order::Linger(linger) => {
                self.linger = linger;
                None
            }
            Order::Remove(ticket, segments) => self
                .copies
                .get(&ticket)
                .map(|it| it.0.clone())
                .inspect(|copy| copy.queue_removal(ticket, segments)),
            Order::Hurry(ticket) => {
                self.copies.get(&ticket)?.0.write_waits.notify_one();
                None
            }
            Order::Detach(ticket) => self.detach(ticket, "the owner has let go"),
        }
    }

    /// Nothing more is taken under `ticket`, so no copy is given work.
    fn detach(&mut self, ticket: Ticket, why: &str) -> Option<Arc<Copy>> {
        self.holder.tickets.lock().remove(&ticket);
        self.copies.remove(&ticket)?.0.detach(ticket, why);
        None
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        while let Some(&ticket) = self.copies.keys().next() {
            self.obey(Order::Detach(ticket));
        }
    }
}
