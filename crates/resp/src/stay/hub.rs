//! Carries a tenant's messages from its transactions to its subscribers' mailboxes.
//!
//! - A message is delivered only once its transaction has passed the gate, and in the order of the transactions.
//! - It goes to those who had subscribed when it was published, and to nobody twice.
//! - After a move, publishers may be here before subscribers. So a new hub keeps its first messages for those who bring
//!   subscriptions from an earlier one. If it has had to drop any, it tells them that they have lost messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::mailbox::Mailbox;
use crate::{
    message::{Message, Scope},
    tunnel::ClientId,
};

/// For how long a new hub keeps its messages, and how much of them. A subscriber finds it within a few seconds, even from
/// an owner that has hung or been replaced unawares.
const OPENING: Duration = Duration::from_secs(15);
const OPENING_BYTES: usize = 8 << 20;
/// A hub that keeps more than this leaves half of the host's budget to those that keep less.
const QUIET_BYTES: usize = 64 << 10;

/// What all of a host's new hubs may keep.
#[derive(Clone)]
pub struct Budget {
    free: Arc<Semaphore>,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let bytes = bytes.min(Semaphore::MAX_PERMITS);
        Self { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Room for `more` bytes, for a hub that has `kept` so many.
    fn take(&self, kept: usize, more: usize) -> Option<OwnedSemaphorePermit> {
        let limit = if self.free.available_permits() > self.bytes / 2 { OPENING_BYTES } else { QUIET_BYTES };
        (kept + more <= limit).then(|| self.free.clone().try_acquire_many_owned(more as u32).ok())?
    }
}

/// The subscribers to one name.
pub type Audience = Arc<BTreeMap<u64, Arc<Mailbox>>>;
/// Those to all the names of a scope. It is copied on write, so that patterns are matched with no lock held.
pub type Audiences = Arc<BTreeMap<Bytes, Audience>>;

pub struct Hub(Mutex<State>);

#[derive(Default)]
struct State {
    audiences: [Audiences; 3],
    /// The last number given to a post or a subscriber.
    last_number: u64,
    /// The posts that are at the gate, and what those behind them have published.
    posts: BTreeMap<u64, Option<Vec<Publication>>>,
    opening: Option<Opening>,
}

struct Opening {
    until: Instant,
    budget: Budget,
    delivered: Vec<(Arc<Message>, OwnedSemaphorePermit)>,
    bytes: usize,
    /// It has given those up, and keeps no more.
    has_gap: bool,
    /// Any of these may have had those messages.
    known: BTreeSet<ClientId>,
    latecomers: Vec<Weak<Mailbox>>,
}

/// One `PUBLISH`.
pub struct Publication {
    pub message: Arc<Message>,
    /// One for its channel, and one for each pattern that matches.
    pub deliveries: Vec<(Arc<Message>, Audience)>,
    /// Those include so many of the latecomers.
    latecomers: usize,
}

/// A transaction's place in the order of messages. If it is dropped, nobody gets them.
pub struct Post {
    hub: Arc<Hub>,
    number: u64,
    publications: Option<Vec<Publication>>,
}

impl Hub {
    pub fn new(budget: Budget) -> Self {
        let (until, (delivered, bytes, has_gap, known, latecomers)) =
            (Instant::now() + OPENING, Default::default());
        let opening = Some(Opening { until, budget, delivered, bytes, has_gap, known, latecomers });
        Self(Mutex::new(State { opening, ..State::default() }))
    }

    /// Gives up what it keeps for latecomers, whose room is needed.
    pub fn forget_delivered(&self) {
        self.0.lock().opening.iter_mut().filter(|opening| opening.bytes > 0).for_each(Opening::give_up);
    }

    pub fn audiences(&self, scope: Scope) -> Audiences {
        self.0.lock().audiences[scope as usize].clone()
    }

    /// Addresses a message to its channel's subscribers. The caller adds those of the patterns that are returned.
    pub fn address(&self, message: Message) -> (Publication, Audiences) {
        let (message, state) = (Arc::new(message), self.0.lock());
        let audience = state.audiences[message.scope as usize].get(&message.channel);
        let deliveries = Vec::from_iter(audience.map(|audience| (message.clone(), audience.clone())));
        let latecomers = state.opening.as_ref().map_or(0, |opening| opening.latecomers.len());
        (Publication { message, deliveries, latecomers }, state.audiences[Scope::Pattern as usize].clone())
    }

    /// Call it at the end of the transaction's body, with the region's lock held.
    pub fn post(self: &Arc<Self>, publications: Vec<Publication>) -> Post {
        let state = &mut *self.0.lock();
        state.last_number += 1;
        state.posts.insert(state.last_number, None);
        Post { hub: self.clone(), number: state.last_number, publications: Some(publications) }
    }

    /// Whether no message is at the gate.
    pub fn is_settled(&self) -> bool {
        self.0.lock().posts.is_empty()
    }

    pub fn end_opening_if_due(&self, now: Instant) {
        self.0.lock().opening.take_if(|opening| opening.until <= now);
    }
}

impl Post {
    /// Its transaction has passed the gate.
    pub fn release(mut self) {
        let state = &mut *self.hub.0.lock();
        state.posts.insert(self.number, self.publications.take());
        state.deliver();
    }
}

impl Drop for Post {
    fn drop(&mut self) {
        if self.publications.is_some() {
            let state = &mut *self.hub.0.lock();
            state.posts.remove(&self.number);
            state.deliver();
        }
    }
}

impl State {
    fn deliver(&mut self) {
        while let Some(first) = self.posts.first_entry().filter(|first| first.get().is_some()) {
            for Publication { message, deliveries, latecomers } in first.remove().into_iter().flatten() {
                for (message, audience) in deliveries {
                    audience.values().for_each(|mailbox| mailbox.put(&message));
                }
                if let Some(opening) = &mut self.opening {
                    opening.keep(message, latecomers);
                }
            }
        }
    }

    fn set(&mut self, subscriber: &Subscriber, scope: Scope, name: &Bytes, is_on: bool) {
        let audiences = Arc::make_mut(&mut self.audiences[scope as usize]);
        let audience = Arc::make_mut(audiences.entry(name.clone()).or_default());
        if is_on {
            audience.insert(subscriber.number, subscriber.mailbox.clone());
        } else {
            audience.remove(&subscriber.number);
        }
        if audience.is_empty() {
            audiences.remove(name);
        }
        subscriber.mailbox.set(scope, name, is_on);
    }
}

impl Opening {
    fn keep(&mut self, message: Arc<Message>, addressed: usize) {
        self.latecomers[addressed..]
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|mailbox| mailbox.offer(&message));
        match self.budget.take(self.bytes, message.bytes()).filter(|_| !self.has_gap) {
            Some(room) => {
                self.bytes += message.bytes();
                self.delivered.push((message, room));
            }
            None => self.give_up(),
        }
    }

    fn give_up(&mut self) {
        (self.delivered, self.bytes, self.has_gap) = (Vec::new(), 0, true);
    }
}

/// One client's subscriptions at a hub, which end when it is dropped.
pub struct Subscriber {
    hub: Arc<Hub>,
    number: u64,
    client: ClientId,
    pub mailbox: Arc<Mailbox>,
}

impl Subscriber {
    pub fn new(hub: &Arc<Hub>, client: ClientId) -> Self {
        let state = &mut *hub.0.lock();
        state.last_number += 1;
        Self { hub: hub.clone(), number: state.last_number, client, mailbox: Arc::default() }
    }

    /// Turns subscriptions on or off. If they `are_brought` from an earlier owner, it also gets what it has missed here.
    pub fn change<'a>(&self, changes: impl Iterator<Item = (Scope, &'a Bytes, bool)>, are_brought: bool) {
        let state = &mut *self.hub.0.lock();
        changes.for_each(|(scope, name, is_on)| state.set(self, scope, name, is_on));
        let Some(opening) = &mut state.opening else { return };
        if opening.known.insert(self.client) && are_brought {
            if opening.has_gap {
                return self.mailbox.refuse_messages();
            }
            opening.delivered.iter().for_each(|(message, _)| self.mailbox.offer(message));
            opening.latecomers.push(Arc::downgrade(&self.mailbox));
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let all = &self.mailbox.close();
        self.change(
            Scope::ALL.into_iter().flat_map(|it| all.of(it).iter().map(move |name| (it, name, false))),
            false,
        );
    }
}
