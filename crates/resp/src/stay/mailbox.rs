//! The messages that have been delivered for one subscriber, until its runner takes them. All mailboxes share their bytes.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Waker},
};

use bytes::Bytes;
use keelbox_enclave::{FREE_BYTES, Session, Share};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    glob,
    message::{MESSAGE_BYTES, Message, Scope, Subscriptions},
};

/// A subscriber that is further behind than this gets no more messages.
const MAX_BYTES: usize = 32 << 20;
/// The same if its patterns take more steps than this over the messages that it has missed, which no transaction pays for.
const MAX_MATCHING_STEPS: u64 = 32 << 20;

/// What a mailbox may hold even while its tenant has no room.
pub const MODEST_BYTES: usize = 4 * FREE_BYTES;

#[derive(Default)]
pub struct Mailbox(Mutex<State>, Presence);

/// `PUBLISH` and `PUBSUB` count a subscriber while one of these is held.
pub type Presence = Arc<()>;

#[derive(Default)]
struct State {
    subscriptions: Subscriptions,
    /// Those that a latecomer has not brought along. They have missed nothing, so they take no [offer](Mailbox::offer).
    added: Option<Box<Subscriptions>>,
    messages: VecDeque<Arc<Message>>,
    bytes: usize,
    /// How many messages have been taken.
    taken: u64,
    matching_steps: u64,
    is_closed: bool,
    /// The end of its client's session, and of the tenant's stay.
    endings: [CancellationToken; 2],
    /// Its client's secret has ended, so it gets nothing new.
    is_shut_out: bool,
    /// It pays for the messages that are made for this mailbox alone.
    share: Option<Share>,
    reader: Option<Waker>,
}

pub struct Contents {
    /// The memory of all the messages, and of the oldest.
    pub bytes: usize,
    pub first_bytes: usize,
    /// The memory that it does not share.
    pub own_bytes: usize,
    pub has_subscriptions: bool,
    pub is_shut_out: bool,
}

impl State {
    fn has_added(&self, scope: Scope, name: &Bytes) -> bool {
        self.added.as_ref().is_some_and(|added| added.of(scope).contains(name))
    }

    fn put(&mut self, message: Arc<Message>) {
        // A session that has ended with the stay is still owed the last messages.
        let [session, stay] = &self.endings;
        self.is_shut_out |= session.is_cancelled() && !stay.is_cancelled();
        if self.is_shut_out {
            return;
        }
        self.bytes += message.bytes();
        self.messages.push_back(message);
        if self.is_closed || self.bytes > MAX_BYTES {
            self.close();
        }
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn close(&mut self) {
        (self.messages, self.bytes, self.is_closed) = (VecDeque::new(), 0, true);
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Mailbox {
    /// From now on, it takes messages for as long as this session's secret holds.
    pub fn serve(&self, session: &Session) {
        let endings = [session.ending(), session.for_upkeep().ending()];
        let state = &mut *self.0.lock();
        (state.endings, state.share) = (endings, Some(session.share().clone()));
        if state.is_shut_out {
            state.close();
        }
    }

    pub fn attend(&self) -> Presence {
        self.1.clone()
    }

    pub(super) fn is_attended(&self) -> bool {
        Arc::strong_count(&self.1) > 1
    }

    pub(super) fn is_behind(&self) -> bool {
        self.0.lock().bytes > MODEST_BYTES
    }

    /// The numbers of its messages, among all that it has had.
    pub fn waiting(&self) -> std::ops::Range<u64> {
        let state = self.0.lock();
        state.taken..state.taken + state.messages.len() as u64
    }

    pub(super) fn set(&self, scope: Scope, name: &Bytes, is_on: bool) {
        let state = &mut *self.0.lock();
        if state.subscriptions.set(scope, name, is_on)
            && let Some(added) = &mut state.added
        {
            added.set(scope, name, is_on);
        }
    }

    /// Its subscriptions so far are from an earlier owner.
    pub(super) fn note_brought(&self) {
        self.0.lock().added = Some(Box::default());
    }

    pub(super) fn put(&self, message: &Arc<Message>) {
        self.0.lock().put(message.clone());
    }

    /// Takes a message that was not addressed to it, once for each subscription that fits.
    pub(super) fn offer(&self, message: &Arc<Message>) {
        let state = &mut *self.0.lock();
        if state.subscriptions.of(message.scope).contains(&message.channel)
            && !state.has_added(message.scope, &message.channel)
        {
            state.put(message.clone());
        }
        let mut fitting = Vec::new();
        for pattern in
            state.subscriptions.of(Scope::Pattern).iter().take_while(|_| message.scope == Scope::Channel)
        {
            if state.matching_steps > MAX_MATCHING_STEPS {
                return state.close();
            }
            let (fits, steps) = glob::matches(pattern, &message.channel);
            state.matching_steps += 1 + steps;
            fitting.extend((fits && !state.has_added(Scope::Pattern, pattern)).then(|| pattern.clone()));
        }
        for pattern in fitting {
            let charge = state.share.as_ref().and_then(|it| it.try_charge(MESSAGE_BYTES).ok());
            let Some(pattern) = charge.map(|charge| charge.attach(pattern)) else { return state.close() };
            state.put(Arc::new(Message { scope: Scope::Pattern, pattern, ..Message::clone(message) }));
        }
    }

    /// Drops its messages, and any that come later.
    pub fn refuse_messages(&self) {
        self.0.lock().close();
    }

    pub(super) fn close(&self) -> Subscriptions {
        let state = &mut *self.0.lock();
        state.close();
        std::mem::take(&mut state.subscriptions)
    }

    /// `None` once it has lost a message. The task is woken by the next change.
    pub fn look(&self, context: &mut Context) -> Option<Contents> {
        let state = &mut *self.0.lock();
        state.reader = Some(context.waker().clone());
        (!state.is_closed).then(|| Contents {
            bytes: state.bytes,
            has_subscriptions: !state.subscriptions.is_empty(),
            is_shut_out: state.is_shut_out,
            first_bytes: state.messages.front().map_or(0, |first| first.bytes()),
            own_bytes: state.subscriptions.bytes
                + state.added.as_ref().map_or(0, |added| added.bytes)
                + state.messages.capacity() * size_of::<Arc<Message>>(),
        })
    }

    /// Removes the oldest messages that fit in so many `bytes`, and returns those whose subscriptions still stand.
    pub fn take(&self, bytes: usize) -> Vec<Arc<Message>> {
        let (state, mut taken) = (&mut *self.0.lock(), Vec::new());
        let kept_bytes = state.bytes.saturating_sub(bytes);
        while let Some(message) = state.messages.pop_front_if(|it| state.bytes - it.bytes() >= kept_bytes) {
            (state.bytes, state.taken) = (state.bytes - message.bytes(), state.taken + 1);
            taken.extend(state.subscriptions.of(message.scope).contains(message.name()).then_some(message));
        }
        if state.messages.is_empty() {
            state.messages.shrink_to(16);
        }
        taken
    }
}
