//! What a conversation asks of its tenant's owner, and what it is told. They are the same whether or not a tunnel lies between.

use bytes::Bytes;
use keelbox_enclave::{
    DATABASES, Error, Strain,
    docket::{Envelope, History},
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

use crate::{
    commands::{Command, table::Role},
    message::{Bookmark, Message},
    parser::Limits,
    reply::{Dialect, Reply},
    stay::hub::Change,
};

/// A batch of commands takes no more once it has so many, or so much.
pub const MAX_COMMANDS: usize = 128;
pub const FULL_BYTES: usize = 64 << 10;

/// The longest reply that gets a [`Preview`], and all that one connection's hold.
pub const MAX_PREVIEW_BYTES: usize = 16 << 10;
pub const MAX_PREVIEWS_BYTES: usize = 256 << 10;

/// No client has waited for this long, and any clock can count so far, either way.
pub const LONGEST_WAIT: Duration = Duration::from_secs(u32::MAX as u64);

pub struct Batch {
    /// That of the request which began it, among its connection's.
    pub number: u64,
    pub kind: Kind,
    pub dialect: Dialect,
    pub database: u8,
    pub commands: Vec<Command>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Each is a request of its own. Every other kind is one request.
    Commands,
    /// It runs nothing unless the owner has all these watches, and none of their keys has changed.
    Exec(Watches),
    /// Its one command names the keys, which join the watches with this number.
    Watch(u64),
    Unwatch,
    /// Its one command may be answered with [`Answer::Blocked`]. Nothing is sent behind it.
    Blocking(Attempt),
    /// Their commands name the subscriptions that change, which they do whatever the answer is. Only the first is confirmed.
    Subscribe,
    Unsubscribe,
    /// Those that the client had at an earlier runner, which gave it no bookmark. It counts as [`Bookmark::Midway`].
    Resubscribe,
    Receipt,
    /// Once it has been answered, the connection speaks the protocol of volumes.
    Volumes,
    /// Its one command is an `AUTH` that has been checked. The batches behind it have that secret's rights.
    Login,
    /// [`Kind::Resubscribe`] with a bookmark.
    Resume(Bookmark),
}

impl Kind {
    pub fn brings_subscriptions(self) -> bool {
        matches!(self, Self::Resubscribe | Self::Resume(_))
    }

    pub fn changes_subscriptions(self) -> bool {
        matches!(self, Self::Subscribe | Self::Unsubscribe) || self.brings_subscriptions()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Since the first one found nothing.
    pub waited: Option<Duration>,
    /// The time is up, so it replies even if it finds nothing.
    pub is_last: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blocked {
    pub timeout: Option<Duration>,
    /// The ids that take the place of the command's last words from now on. An answer that has any has passed the gate.
    pub starts: Vec<[u64; 2]>,
}

/// The `WATCH`es that guard one transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watches {
    /// That of the first, among its connection's requests.
    pub number: u64,
    pub count: usize,
}

impl Watches {
    /// No owner has these.
    pub const BROKEN: Self = Self { number: u64::MAX, count: 1 };
}

impl Batch {
    pub fn requests(&self) -> usize {
        if self.kind == Kind::Commands { self.commands.len() } else { 1 }
    }

    /// Whether a conversation could have made it. A run's lane is no more trusted than any client.
    pub fn is_well_formed(&self) -> bool {
        let all = |is_allowed: fn(Role) -> bool| {
            self.commands.iter().all(|command| match command {
                Command::Keys(spec, words) => {
                    is_allowed(spec.role)
                        && words.iter().all(|it| it.len() <= Limits::AFTER_AUTH.argument_bytes)
                }
                Command::Answered(_) => matches!(self.kind, Kind::Exec(_)),
            })
        };
        let count = self.commands.len();
        self.database < DATABASES
            && match self.kind {
                Kind::Commands => (1..=MAX_COMMANDS).contains(&count) && all(|role| role == Role::Keys),
                Kind::Exec(_) => all(|role| role == Role::Keys),
                Kind::Blocking(Attempt { waited, .. }) => {
                    count == 1 && all(|role| role == Role::Keys) && waited < Some(LONGEST_WAIT)
                }
                Kind::Login => count == 1 && all(|role| role == Role::Login),
                Kind::Watch(_) => count == 1 && all(|role| role == Role::Watch),
                Kind::Subscribe | Kind::Unsubscribe | Kind::Resubscribe | Kind::Resume(_) => {
                    all(|role| matches!(role, Role::Subscription { .. }))
                }
                Kind::Unwatch | Kind::Receipt | Kind::Volumes => count == 0,
            }
    }

    /// The commands of some of its requests.
    pub fn commands_of(&self, requests: std::ops::Range<usize>) -> &[Command] {
        if self.kind == Kind::Commands { &self.commands[requests] } else { &self.commands }
    }

    pub fn subscriptions(&self) -> impl Iterator<Item = Change<'_>> {
        let changes = self.commands.iter().filter_map(|command| match command {
            Command::Keys(spec, words) if let Role::Subscription { scope, is_on } = spec.role => {
                Some(words[1..].iter().map(move |name| (scope, name, is_on)))
            }
            _ => None,
        });
        changes.flatten()
    }

    pub fn has_script(&self) -> bool {
        self.commands.iter().any(Command::is_script)
    }

    pub fn may_write(&self, requests: std::ops::Range<usize>) -> bool {
        self.commands_of(requests).iter().any(Command::may_write)
    }
}

/// A batch as one owner is given it.
pub struct Order {
    pub batch: Arc<Batch>,
    /// So many of its requests have had their answers.
    pub done: usize,
    /// The memory that the batch holds.
    pub bytes: usize,
    /// No write takes effect in the owner's memory from then on, and the conversation calls none unknown by itself before then.
    pub deadline: Instant,
    pub terms: Terms,
    /// With one, its writes are entered in the docket. Its number is that of the next request.
    pub envelope: Option<Envelope>,
}

/// What an owner that keeps a docket says of itself.
#[derive(Clone, Copy, Debug)]
pub struct Footing {
    /// It runs no write in an envelope in any other.
    pub history: History,
    /// The ledger's time, in seconds.
    pub date: u64,
    /// It can be lost while the conversation lives on, so every batch is to have an envelope.
    pub is_far: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// Its client cannot have given its writes up already.
    pub may_write: bool,
    /// A client that heard nothing by the deadline might send a write again. It holds for the batches before it too.
    pub is_urgent: bool,
    /// Each reply starts the client's time-out afresh.
    pub is_renewable: bool,
    /// An owner that was lost may have billed its requests.
    pub is_billed: bool,
}

/// What has come of a long batch, which a tunnel sends ahead. Its client's time-out begins when it has written the end,
/// so little must be left to send by then.
#[derive(Default)]
pub struct Draft<'a> {
    pub number: Option<u64>,
    pub commands: &'a [Command],
    /// Those of the command after them.
    pub words: &'a [Bytes],
}

/// It names one run of some requests. Another run of the same ones has another.
pub type Tag = [u8; 8];

/// A read's reply that has not passed the gate. No client may see it until an owner says [`Answer::Previewed`] with its tag.
#[derive(Debug)]
pub struct Preview {
    /// That of its request, in the session.
    pub number: u64,
    pub tag: Tag,
    pub reply: Bytes,
}

/// The fate of the oldest requests that have had none, which never spans two batches, or news.
#[derive(Debug)]
pub enum Answer<'a> {
    Replies(Vec<Reply>),
    /// Replies as the client is to have them: the `ends` of so many, and then a `part` of the next.
    Encoded {
        ends: &'a [u8],
        requests: usize,
        part: &'a [u8],
    },
    /// They have not run, unless the error is [`Error::Unknown`], which leaves their writes in doubt.
    Failed {
        error: Error,
        requests: usize,
    },
    /// They were in doubt, and the docket shows that no owner has run them. This one will not either.
    Refused {
        strain: Strain,
        requests: usize,
    },
    /// It is to be kept until its request has an answer.
    Preview(Preview),
    /// The oldest request's reply is its preview with this tag, which has now passed the gate.
    Previewed(Tag),
    /// An attempt has found nothing, and its client is in line. It need not have passed the gate, as no client hears of it.
    Blocked(Blocked),
    /// It is that client's turn to make another.
    Woken,
    Messages(Vec<Arc<Message>>),
    /// The client may have missed a message, and its subscriptions have ended.
    MessagesLost,
    /// No more messages will come from this runner.
    Bookmark(Bookmark),
    /// A script that the oldest batch brings may not have been stored, whatever its reply is. From level 9, it has the count of
    /// flushes that the requests found, if they got so far.
    Unstored(Option<u64>),
    /// It comes before any request in doubt is sent again, and whenever the conversation's dates have strayed.
    Footing(Option<Footing>),
    /// The owner is serving the requests more slowly than it could.
    Strained(Strain),
    /// A generation has ended with the oldest write in doubt. The next can tell what became of it, so the route ends here.
    Lost,
    /// The owner's last word: no request that is unanswered has had an effect, or will. They may be sent again.
    Left,
}

impl Answer<'_> {
    pub fn one(reply: Reply) -> Self {
        Self::Replies(vec![reply])
    }

    /// Whether a write among its requests may have taken effect.
    pub fn may_have_run(&self) -> bool {
        matches!(
            self,
            Self::Replies(_)
                | Self::Encoded { .. }
                | Self::Lost
                | Self::Failed { error: Error::Unknown(_), .. }
        )
    }

    /// A failure that may have taken its time leaves the requests behind it none.
    pub fn is_progress(&self) -> bool {
        !matches!(
            self,
            Self::Failed { error: Error::TryAgain(_) | Error::Unknown(_), .. }
                | Self::Refused { .. }
                | Self::Lost
                | Self::Left
        )
    }
}
