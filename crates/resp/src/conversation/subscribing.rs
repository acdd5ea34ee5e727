//! A client's subscriptions. The conversation keeps them and words the replies, and tells each owner in turn.
//!
//! So subscribing never fails for want of an owner. Its reply waits for one, for as long as any request does.

use std::sync::Arc;

use bytes::Bytes;

use super::{Conversation, MEAGRE_BYTES, dispatch::Cause, flight::Arrival};
use crate::{
    batch::Kind,
    commands::{
        Command,
        pubsub::{self, check_channel},
        table::{Role, Spec},
    },
    message::{Message, Scope, Subscriptions},
    reply::{Dialect, Reply},
};

/// The memory of one client's subscriptions: about 80,000 with short names.
const MAX_BYTES: usize = 32 << 20;
const NOTHING: Reply = Reply::Notice(b"");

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

    /// Tells a new owner of the subscriptions that the client has been told of, ahead of all else.
    pub(super) fn resubscribe(&mut self) {
        if self.profile.subscriptions.is_empty()
            || self.asked.front().is_some_and(|it| it.batch.kind == Kind::Resubscribe)
        {
            return;
        }
        let mut told = self.profile.subscriptions.clone();
        for asked in self.asked.iter().filter(|asked| asked.batch.kind == Kind::Subscribe) {
            if let Command::Keys(Spec { role: Role::Subscription { scope, .. }, .. }, words) =
                &asked.batch.commands[0]
            {
                words[1..].iter().for_each(|name| _ = told.set(*scope, name, false));
            }
        }
        let commands = pubsub::COMMANDS.iter().filter_map(|spec| match spec.role {
            Role::Subscription { scope, is_on: true } if !told.of(scope).is_empty() => Some(Command::Keys(
                spec,
                [spec.name.into()].into_iter().chain(told.of(scope).iter().cloned()).collect(),
            )),
            _ => None,
        });
        let arrival = self.asked.front().map_or(Arrival::at(self.clock.now), |oldest| oldest.arrival);
        self.ask(Kind::Resubscribe, commands.collect(), arrival).instead = Some(NOTHING);
        self.asked.rotate_right(1);
    }

    pub(super) fn note_messages(&mut self, messages: &[Arc<Message>]) {
        if !self.is_over() {
            self.outbox.billed_bytes += messages.iter().map(|message| message.sent_bytes()).sum::<usize>();
            self.outbox.push(messages.iter().map(|message| message.reply()).collect(), self.clock.now);
        }
    }
}
