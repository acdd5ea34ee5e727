//! A client's subscriptions. The conversation keeps them and words the replies, and tells each owner in turn.
//!
//! So subscribing never fails for want of an owner. Its reply waits for one, for as long as any request does.
//!
//! A subscriber that may have missed a message is closed, which is how a Redis client learns of that. The close waits a while for
//! the next owner, so that the client can subscribe again at once.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use super::{Conversation, Ending, MEAGRE_BYTES, dispatch::Cause, flight::Arrival, outage::HOPELESS};
use crate::{
    batch::Kind,
    commands::{
        Command,
        pubsub::{self, check_channel},
        table::{Role, Spec},
    },
    message::{Bookmark, Message, Scope, Subscriptions},
    reply::{Dialect, Reply},
};

/// The memory of one client's subscriptions: about 80,000 with short names.
const MAX_BYTES: usize = 32 << 20;
/// How long after an outage a subscriber is closed. Celery then reads its results, and only after that subscribes again, so the
/// writes that the outage has held up must land first.
const BACKLOG_PAUSE: Duration = Duration::from_secs(1);
const NOTHING: Reply = Reply::Notice(b"");

/// Whether a client has been sent all the messages for its subscriptions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hearing {
    /// Its runner would say if it had not.
    Whole,
    /// Its last runner has left in order, and the next is to go on from there.
    Paused(Option<Bookmark>),
    /// It is to be closed at this time.
    Gap(Instant),
}

impl Conversation {
    /// In RESP2 a subscriber could not tell another reply from a message.
    fn is_only_listening(&self) -> bool {
        !self.profile.subscriptions.is_empty() && self.dialect() == Dialect::Resp2
    }

    pub(super) fn check_subscriber(&self, spec: &'static Spec) -> Result<&'static Spec, Reply> {
        let is_allowed = match spec.role {
            Role::Subscription { .. } | Role::Quit => true,
            Role::Volumes => self.profile.subscriptions.is_empty(),
            _ => !self.is_only_listening() || spec.name == "ping",
        };
        let only = "only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context";
        if is_allowed {
            Ok(spec)
        } else {
            Err(Reply::error(format_args!("ERR Can't execute '{}': {only}", spec.name)))
        }
    }

    /// The reply to a `PING`, if it must look like a message.
    pub(super) fn pong(&self, words: &[Bytes]) -> Option<Reply> {
        let text = || Reply::string(words.get(1).cloned().unwrap_or_default());
        (self.is_only_listening() && words.len() <= 2)
            .then(|| Reply::Array(vec![Reply::string("pong"), text()]))
    }

    fn check_room(&self, scope: Scope, names: &[Bytes]) -> Result<(), Reply> {
        names.iter().try_for_each(check_channel)?;
        let new = names.iter().filter(|name| !self.profile.subscriptions.of(scope).contains(*name));
        match self.profile.subscriptions.bytes + new.map(Subscriptions::bytes_of).sum::<usize>() {
            MAX_BYTES.. => Err(Reply::error(format_args!(
                "ERR the connection is over its limit of {MAX_BYTES} bytes of subscriptions"
            ))),
            MEAGRE_BYTES.. if !self.around.has_room => Err(Cause::Overloaded.reply()),
            _ => Ok(()),
        }
    }

    /// Takes any of the six commands that subscribe or unsubscribe. The owner is told only what changes.
    pub(super) fn subscribe(&mut self, spec: &'static Spec, mut words: Vec<Bytes>, arrival: Arrival) {
        let Role::Subscription { scope, is_on } = spec.role else { unreachable!("that is why it is here") };
        let mut names = words.split_off(1);
        if is_on && let Err(error) = self.check_room(scope, &names) {
            return self.say(error);
        } else if names.is_empty() {
            names.extend(self.profile.subscriptions.of(scope).iter().cloned());
        }
        let (dialect, mut reply) = (self.dialect(), Vec::new());
        let mut confirm = |name, count| {
            let items = vec![Reply::string(spec.name), Reply::String(name), Reply::count(count)];
            reply.extend_from_slice(&Reply::Push(items).encode(dialect));
        };
        if names.is_empty() {
            confirm(None, self.profile.subscriptions.count(scope));
        }
        for name in names {
            words.extend(self.profile.subscriptions.set(scope, &name, is_on).then(|| name.clone()));
            confirm(Some(name), self.profile.subscriptions.count(scope));
        }
        if words.len() == 1 {
            return self.say(Reply::Encoded(reply.into()));
        }
        let kind = if is_on { Kind::Subscribe } else { Kind::Unsubscribe };
        self.ask(kind, vec![Command::Keys(spec, words)], arrival).instead = Some(NOTHING);
        self.append(Reply::Encoded(reply.into()));
    }

    /// The oldest request must be one that [`subscribe`](Self::subscribe) has taken.
    pub(super) fn forget_confirmation(&mut self) {
        let bytes = self.asked[0].then.remove(0).bytes();
        self.asked[0].bytes -= bytes;
        self.asked_bytes -= bytes;
    }

    /// The subscriptions that the client has been told of.
    fn told_subscriptions(&self) -> Subscriptions {
        let mut told = self.profile.subscriptions.clone();
        let unanswered = self.asked.iter().rev().filter(|asked| !asked.batch.kind.brings_subscriptions());
        for (scope, name, is_on) in unanswered.flat_map(|asked| asked.batch.subscriptions()) {
            told.set(scope, name, !is_on);
        }
        told
    }

    pub(super) fn note_bookmark(&mut self, bookmark: Bookmark) {
        if !self.has_gap() {
            self.hearing = Hearing::Paused(Some(bookmark));
        }
    }

    pub(super) fn interrupt_hearing(&mut self, ending: Ending) {
        if self.hearing == Hearing::Whole && !self.told_subscriptions().is_empty() {
            match ending {
                Ending::Orderly => self.hearing = Hearing::Paused(None),
                Ending::Broken => self.note_gap(HOPELESS),
            }
        }
    }

    pub(super) fn has_gap(&self) -> bool {
        matches!(self.hearing, Hearing::Gap(_))
    }

    /// The client gets no more messages, and is closed `within` so long.
    pub(super) fn note_gap(&mut self, within: Duration) {
        let closing = self.clock.now + within;
        if !matches!(self.hearing, Hearing::Gap(sooner) if sooner < closing) {
            self.hearing = Hearing::Gap(closing);
        }
    }

    /// Says whether anything has happened. The requests that have been read still get their replies.
    pub(super) fn judge_hearing(&mut self) -> bool {
        let Hearing::Gap(closing) = self.hearing else { return false };
        let is_due = self.inbox.last_words.is_none() && !self.is_over() && self.clock.is_past(closing);
        if is_due {
            self.note_end_of_input();
        }
        is_due
    }

    /// Tells a new owner of the subscriptions that the client has been told of, ahead of all else.
    pub(super) fn resubscribe(&mut self) {
        let told = self.told_subscriptions();
        let kind = match self.hearing {
            Hearing::Whole => return,
            Hearing::Gap(_) => return self.note_gap(BACKLOG_PAUSE),
            Hearing::Paused(_) if told.is_empty() => return self.hearing = Hearing::Whole,
            _ if self.asked.front().is_some_and(|it| it.batch.kind.brings_subscriptions()) => return,
            Hearing::Paused(bookmark) => bookmark.map_or(Kind::Resubscribe, Kind::Resume),
        };
        let commands = pubsub::COMMANDS.iter().filter_map(|spec| match spec.role {
            Role::Subscription { scope, is_on: true } if !told.of(scope).is_empty() => Some(Command::Keys(
                spec,
                [spec.name.into()].into_iter().chain(told.of(scope).iter().cloned()).collect(),
            )),
            _ => None,
        });
        let arrival = self.asked.front().map_or(Arrival::at(self.clock.now), |oldest| oldest.arrival);
        self.ask(kind, commands.collect(), arrival).instead = Some(NOTHING);
        self.asked.rotate_right(1);
        self.doubts += usize::from(self.doubts > 0);
    }

    pub(super) fn note_messages(&mut self, messages: &[Arc<Message>]) {
        if !self.is_over() && !self.has_gap() {
            self.outbox.billed_bytes += messages.iter().map(|message| message.sent_bytes()).sum::<usize>();
            self.outbox.push(messages.iter().map(|message| message.reply()).collect(), self.clock.now);
        }
    }
}
