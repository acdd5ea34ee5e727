//! Carries a tenant's messages from its transactions to its subscribers' mailboxes.
//!
//! - A message is delivered only once its transaction has passed the gate, and in the order of the transactions.
//! - It goes to those who had subscribed when it was published, and to nobody twice.
//! - After a move, publishers may be here before subscribers. So a new hub keeps its first messages for those who bring
//!   subscriptions from an earlier one.
//! - It takes such a latecomer only if it can prove that nothing is missing. Any other is told that it has lost messages.
//! - So is a subscriber whose message is dropped, though the writes of its transaction may have taken effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::{ARRIVAL_LIMIT, mailbox::Mailbox};
use crate::{
    message::{Bookmark, Message, Scope},
    tunnel::ClientId,
};

/// How much of its first messages a new hub keeps.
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

/// How many of them are told of to other clients.
pub fn count(audience: &Audience) -> usize {
    audience.values().filter(|mailbox| mailbox.is_attended()).count()
}

pub struct Hub(Mutex<State>);

#[derive(Default)]
struct State {
    audiences: [Audiences; 3],
    /// The last number given to a post or a subscriber.
    last_number: u64,
    /// The posts that are being made or are at the gate, and what those behind them have published.
    posts: BTreeMap<u64, Option<Arc<[Publication]>>>,
    first_generation: u64,
    /// For as long as it has every message that it has delivered.
    opening: Option<Opening>,
    latecomers: Vec<Weak<Mailbox>>,
}

struct Opening {
    until: Instant,
    budget: Budget,
    delivered: Vec<(Arc<Message>, OwnedSemaphorePermit)>,
    bytes: usize,
    /// Any of these may have had those messages.
    known: BTreeSet<ClientId>,
}

/// One `PUBLISH`.
pub struct Publication {
    pub message: Arc<Message>,
    /// One for its channel, and one for each pattern that matches.
    pub deliveries: Vec<(Arc<Message>, Audience)>,
    /// Those include so many of the latecomers.
    latecomers: usize,
    /// A transaction's first holds its place until it is posted.
    place: Option<Post>,
}

/// A transaction's place in the order of messages. If it is dropped, nobody gets them.
pub struct Post {
    hub: Arc<Hub>,
    number: u64,
    publications: Option<Arc<[Publication]>>,
}

/// The messages of a transaction that has also written.
pub struct Stake(Arc<Hub>, Arc<[Publication]>);

impl Hub {
    pub fn new(budget: Budget, first_generation: u64) -> Self {
        let (until, (delivered, bytes, known)) = (Instant::now() + ARRIVAL_LIMIT, Default::default());
        let opening = Some(Opening { until, budget, delivered, bytes, known });
        Self(Mutex::new(State { opening, first_generation, ..State::default() }))
    }

    pub(super) fn forget_delivered(&self) {
        self.0.lock().opening.take_if(|opening| opening.bytes > 0);
    }

    pub fn audiences(&self, scope: Scope) -> Audiences {
        self.0.lock().audiences[scope as usize].clone()
    }

    /// Addresses a message to its channel's subscribers. The caller adds those of the patterns that are returned.
    ///
    /// A transaction takes its place with its first message, so that a [mark](Subscriber::withdraw) is behind all
    /// that has been addressed. It must hold the region's lock from then on.
    pub fn address(self: &Arc<Self>, message: Message, takes_place: bool) -> (Publication, Audiences) {
        let (message, state) = (Arc::new(message), &mut *self.0.lock());
        let place = takes_place.then(|| {
            state.last_number += 1;
            state.posts.insert(state.last_number, None);
            Post { hub: self.clone(), number: state.last_number, publications: Some(Arc::default()) }
        });
        let audience = state.audiences[message.scope as usize].get(&message.channel);
        let deliveries = Vec::from_iter(audience.map(|audience| (message.clone(), audience.clone())));
        let publication = Publication { message, deliveries, latecomers: state.latecomers.len(), place };
        (publication, state.audiences[Scope::Pattern as usize].clone())
    }

    /// Whether no message is at the gate.
    pub fn is_settled(&self) -> bool {
        self.0.lock().posts.is_empty()
    }

    /// The same for those that had been posted by a [mark](Subscriber::withdraw).
    pub fn has_passed(&self, mark: u64) -> bool {
        self.0.lock().posts.range(..=mark).next().is_none()
    }

    pub(super) fn end_opening_if_due(&self, now: Instant) {
        self.0.lock().opening.take_if(|opening| opening.until <= now);
    }
}

impl Stake {
    /// Nobody will learn whether the transaction has taken effect. Call it before the post is dropped.
    pub fn lose(self) {
        let state = &mut *self.0.0.lock();
        state.opening = None;
        for Publication { deliveries, latecomers, .. } in &*self.1 {
            let addressed = deliveries.iter().flat_map(|(_, audience)| audience.values().cloned());
            let later = state.latecomers[*latecomers..].iter().filter_map(Weak::upgrade);
            addressed.chain(later).for_each(|mailbox| mailbox.refuse_messages());
        }
    }
}

impl Post {
    /// All that a transaction has published, if it has taken a place.
    pub fn of(mut publications: Vec<Publication>) -> Option<Self> {
        let mut post = publications.first_mut()?.place.take()?;
        post.publications = Some(publications.into());
        Some(post)
    }

    pub fn stake(&self) -> Stake {
        Stake(self.hub.clone(), self.publications.clone().expect("it has not been released"))
    }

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
            for Publication { message, deliveries, latecomers, .. } in &*first.remove().unwrap_or_default() {
                for (message, audience) in deliveries {
                    audience.values().for_each(|mailbox| mailbox.put(message));
                }
                for mailbox in self.latecomers[*latecomers..].iter().filter_map(Weak::upgrade) {
                    mailbox.offer(message);
                }
                self.opening.take_if(|opening| !opening.keep(message));
            }
        }
    }

    fn set_audience(&mut self, subscriber: &Subscriber, (scope, name, is_on): Change) {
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
    }

    /// Says whether the opening lasts, and had not met this client.
    fn change<'a>(&mut self, subscriber: &Subscriber, changes: impl Iterator<Item = Change<'a>>) -> bool {
        for change @ (scope, name, is_on) in changes {
            self.set_audience(subscriber, change);
            subscriber.mailbox.set(scope, name, is_on);
        }
        self.opening.as_mut().is_some_and(|opening| opening.known.insert(subscriber.client))
    }
}

impl Opening {
    /// Says whether it had room.
    fn keep(&mut self, message: &Arc<Message>) -> bool {
        let Some(room) = self.budget.take(self.bytes, message.bytes()) else { return false };
        self.bytes += message.bytes();
        self.delivered.push((message.clone(), room));
        true
    }
}

/// A subscription, and whether it is to be on.
pub type Change<'a> = (Scope, &'a Bytes, bool);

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

    pub fn change<'a>(&self, changes: impl Iterator<Item = Change<'a>>) {
        self.hub.0.lock().change(self, changes);
    }

    /// Makes the subscriptions that it had at an earlier owner, and gets what it has missed here.
    pub fn bring<'a>(&self, changes: impl Iterator<Item = Change<'a>>, bookmark: Bookmark) {
        let state = &mut *self.hub.0.lock();
        let follows = bookmark == Bookmark::Through(state.first_generation - 1);
        let is_new = state.change(self, changes);
        let Some(opening) = state.opening.as_ref().filter(|_| follows && is_new) else {
            return self.mailbox.refuse_messages();
        };
        self.mailbox.note_brought();
        opening.delivered.iter().for_each(|(message, _)| self.mailbox.offer(message));
        state.latecomers.push(Arc::downgrade(&self.mailbox));
    }

    /// Has no more messages addressed to these subscriptions. Returns a mark behind the posts that may have some.
    pub fn withdraw<'a>(&self, changes: impl Iterator<Item = Change<'a>>) -> u64 {
        let state = &mut *self.hub.0.lock();
        changes.for_each(|(scope, name, _)| state.set_audience(self, (scope, name, false)));
        state.last_number
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let all = &self.mailbox.close();
        self.change(
            Scope::ALL.into_iter().flat_map(|it| all.of(it).iter().map(move |name| (it, name, false))),
        );
    }
}
