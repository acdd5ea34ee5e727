//! What is published, and what is subscribed to.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::reply::Reply;

/// What a client's host, and what an owner, keeps for a subscription besides its name.
const SUBSCRIPTION_BYTES: usize = 384;
/// The memory of a message without its words: itself, its charge, and its place in a post.
pub const MESSAGE_BYTES: usize = 3 * size_of::<Message>();

/// The three kinds of subscription, whose names are apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Channel,
    Pattern,
    Shard,
}

impl Scope {
    pub const ALL: [Self; 3] = [Self::Channel, Self::Pattern, Self::Shard];
}

/// How much a subscriber had been sent when its runner left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bookmark {
    /// Every message of the generation with this number, and of the earlier ones.
    Through(u64),
    /// Only that owner can have the rest.
    Midway,
}

/// A message as the subscribers to one name get it.
#[derive(Clone, Debug)]
pub struct Message {
    pub scope: Scope,
    /// Empty in the other scopes.
    pub pattern: Bytes,
    pub channel: Bytes,
    pub payload: Bytes,
}

impl Message {
    /// That of its subscription.
    pub fn name(&self) -> &Bytes {
        if self.scope == Scope::Pattern { &self.pattern } else { &self.channel }
    }

    fn words(&self) -> impl Iterator<Item = &Bytes> {
        static KINDS: [Bytes; 3] = [
            Bytes::from_static(b"message"),
            Bytes::from_static(b"pmessage"),
            Bytes::from_static(b"smessage"),
        ];
        let pattern = (self.scope == Scope::Pattern).then_some(&self.pattern);
        [&KINDS[self.scope as usize]].into_iter().chain(pattern).chain([&self.channel, &self.payload])
    }

    pub fn reply(&self) -> Reply {
        Reply::Push(self.words().cloned().map(Reply::string).collect())
    }

    /// The length of that on the wire, in either dialect.
    pub fn sent_bytes(&self) -> usize {
        let framed = |word: &Bytes| "$\r\n\r\n".len() + word.len().max(1).ilog10() as usize + 1 + word.len();
        ">3\r\n".len() + self.words().map(framed).sum::<usize>()
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.pattern.len() + self.channel.len() + self.payload.len()
    }
}

/// Those of one client.
#[derive(Clone, Default)]
pub struct Subscriptions {
    names: [BTreeSet<Bytes>; 3],
    pub bytes: usize,
}

impl Subscriptions {
    pub fn bytes_of(name: &Bytes) -> usize {
        SUBSCRIPTION_BYTES + name.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn of(&self, scope: Scope) -> &BTreeSet<Bytes> {
        &self.names[scope as usize]
    }

    /// Adds or removes one, and says whether that was a change.
    pub fn set(&mut self, scope: Scope, name: &Bytes, is_on: bool) -> bool {
        let names = &mut self.names[scope as usize];
        match is_on {
            true if names.insert(name.clone()) => self.bytes += Self::bytes_of(name),
            false if names.remove(name) => self.bytes -= Self::bytes_of(name),
            _ => return false,
        }
        true
    }

    /// The count that a reply in this scope gives.
    pub fn count(&self, scope: Scope) -> usize {
        match scope {
            Scope::Shard => self.of(scope).len(),
            _ => self.of(Scope::Channel).len() + self.of(Scope::Pattern).len(),
        }
    }
}
