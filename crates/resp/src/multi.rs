//! `WATCH`, `MULTI` and `EXEC`: what a connection has gathered for its next transaction.

use crate::{
    commands::Command,
    keyspace::Watched,
    parser::Limits,
    relay::{self, Role, Script, Transaction, Unfinished},
    reply::Reply,
};

/// A transaction, with the keys that it watches, may be as large as one request.
pub const MAX_TRANSACTION_BYTES: usize = Limits::AFTER_AUTH.request_bytes;
const MAX_TRANSACTION_WORDS: usize = 2 * Limits::AFTER_AUTH.arguments;

#[derive(Default)]
pub struct Multi {
    watches: Vec<Watched>,
    /// A `WATCH` got this error, so nobody knows whether its keys have changed.
    watch_failure: Option<Box<str>>,
    /// Keys were watched at an earlier owner, and count as changed.
    is_watch_stale: bool,
    queue: Queue,
    bytes: usize,
    words: usize,
}

#[derive(Default)]
enum Queue {
    #[default]
    Closed,
    Open(Vec<Command>),
    /// A command was refused. The rest are still taken in, so that none of them runs on its own.
    Doomed,
}

impl Multi {
    pub fn is_open(&self) -> bool {
        !matches!(self.queue, Queue::Closed)
    }

    pub fn is_unfinished(&self) -> bool {
        self.is_open() || self.bytes > 0 || self.is_watch_stale || self.watch_failure.is_some()
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    pub fn begin(&mut self) {
        self.queue = Queue::Open(Vec::new());
    }

    /// Counts a request that is to be kept.
    pub fn make_room(&mut self, words: usize, bytes: usize) -> Result<(), Reply> {
        if matches!(self.queue, Queue::Doomed) {
            return Ok(());
        }
        if self.bytes + bytes > MAX_TRANSACTION_BYTES || self.words + words > MAX_TRANSACTION_WORDS {
            return Err(Reply::error(format_args!(
                "ERR the transaction is over its limit of {MAX_TRANSACTION_BYTES} bytes or {MAX_TRANSACTION_WORDS} words"
            )));
        }
        (self.bytes, self.words) = (self.bytes + bytes, self.words + words);
        Ok(())
    }

    pub fn queue(&mut self, command: Command) {
        if let Queue::Open(commands) = &mut self.queue {
            commands.push(command);
        }
    }

    /// Makes the open transaction, if there is one, fail.
    pub fn doom(&mut self) {
        if self.is_open() {
            *self = Self { queue: Queue::Doomed, ..Self::default() };
        }
    }

    /// Lets go of all that it has gathered, so that the next `EXEC` runs nothing.
    pub fn shed(&mut self) {
        let (watch_failure, was_open) = (self.watch_failure.take(), self.is_open());
        let queue = if was_open { Queue::Doomed } else { Queue::Closed };
        *self = Self { watch_failure, is_watch_stale: true, queue, ..Self::default() };
    }

    pub fn watch(&mut self, watches: Vec<Watched>) {
        self.watches.extend(watches);
    }

    pub fn lose_watch(&mut self, failure: &Reply) {
        if let Reply::Error(why) = failure {
            self.watch_failure.get_or_insert_with(|| why.clone());
        }
    }

    pub fn inherit_watch(&mut self) {
        self.is_watch_stale = true;
    }

    /// What another owner must be told of it.
    pub fn unfinished(&self) -> Unfinished {
        let is_watching = self.is_watch_stale || !self.watches.is_empty();
        let commands = if let Queue::Open(commands) = &self.queue { &commands[..] } else { &[] };
        let Unfinished { watch, transaction } = unfinished(is_watching, commands);
        Unfinished {
            watch: if self.watch_failure.is_some() { relay::Watch::Failed } else { watch },
            transaction: match self.queue {
                Queue::Closed => Transaction::Closed,
                Queue::Open(_) => transaction,
                Queue::Doomed => Transaction::Doomed,
            },
        }
    }

    /// Ends the open transaction, and gives the command that runs it, with its size.
    pub fn exec(&mut self) -> Result<(Command, usize), Reply> {
        let Self { watches, watch_failure, is_watch_stale, queue, bytes, .. } = std::mem::take(self);
        match (queue, watch_failure) {
            // Not nil, which a client that has given up on its `WATCH` takes for the success of a plain transaction.
            (Queue::Open(_), Some(why)) => Err(Reply::error(format_args!(
                "EXECABORT Transaction discarded because an earlier WATCH on this connection failed: {why}"
            ))),
            (Queue::Open(_), None) if is_watch_stale => Err(Reply::Aborted),
            (Queue::Open(commands), None) => Ok((Command::Exec(watches, commands), bytes)),
            _ => Err(Reply::error("EXECABORT Transaction discarded because of previous errors.")),
        }
    }
}

/// An open transaction of these commands, as another owner must be told of it.
pub fn unfinished(is_watching: bool, commands: &[Command]) -> Unfinished {
    let mut queue = relay::Queue::default();
    for command in commands {
        let (Command::Keys(_, words) | Command::Answered(_, words)) = command else {
            unreachable!("transactions do not nest");
        };
        queue.push(Script::of(words).bytes.into_boxed_slice().into(), Role::of(words));
    }
    let watch = if is_watching { relay::Watch::Kept } else { relay::Watch::None };
    Unfinished { watch, transaction: Transaction::Open(queue) }
}
