//! `WATCH`, `MULTI` and `EXEC`: what a connection has gathered for its next transaction.

use crate::{batch::Watches, commands::Command, parser::Limits, reply::Reply};

/// A transaction, with the keys that it watches, may be as large as one request.
const MAX_TRANSACTION_BYTES: usize = Limits::AFTER_AUTH.request_bytes;
const MAX_TRANSACTION_WORDS: usize = 2 * Limits::AFTER_AUTH.arguments;

#[derive(Default)]
pub struct Multi {
    /// The owner keeps their keys.
    pub watches: Watches,
    /// A `WATCH` was refused with this error, so nobody knows whether its keys have changed.
    watch_failure: Option<Box<str>>,
    queue: Queue,
    /// What counts toward the limits.
    bytes: usize,
    words: usize,
}

#[derive(Default)]
enum Queue {
    #[default]
    Closed,
    /// With the number of its `MULTI`.
    Open { number: u64, commands: Vec<Command>, bytes: usize },
    /// A command was refused. The rest are still taken in, so that none of them runs on its own.
    Doomed,
}

impl Multi {
    pub fn is_open(&self) -> bool {
        !matches!(self.queue, Queue::Closed)
    }

    pub fn is_unfinished(&self) -> bool {
        self.is_open() || self.watches.count > 0 || self.watch_failure.is_some()
    }

    pub fn held_bytes(&self) -> usize {
        if let Queue::Open { bytes, .. } = self.queue { bytes } else { 0 }
    }

    /// The number and the commands of a transaction that may yet run.
    pub fn queued(&self) -> Option<(u64, &[Command])> {
        if let Queue::Open { number, commands, .. } = &self.queue { Some((*number, commands)) } else { None }
    }

    pub fn begin(&mut self, number: u64) {
        self.queue = Queue::Open { number, commands: Vec::new(), bytes: 0 };
    }

    fn count(&mut self, words: usize, bytes: usize) -> Result<(), Reply> {
        if self.bytes + bytes > MAX_TRANSACTION_BYTES || self.words + words > MAX_TRANSACTION_WORDS {
            return Err(Reply::error(format_args!(
                "ERR the transaction is over its limit of {MAX_TRANSACTION_BYTES} bytes or {MAX_TRANSACTION_WORDS} words"
            )));
        }
        (self.bytes, self.words) = (self.bytes + bytes, self.words + words);
        Ok(())
    }

    pub fn queue(&mut self, command: Command, words: usize, more_bytes: usize) -> Result<(), Reply> {
        if self.queued().is_some() {
            self.count(words, more_bytes)?;
        }
        if let Queue::Open { commands, bytes, .. } = &mut self.queue {
            commands.push(command);
            *bytes += more_bytes;
        }
        Ok(())
    }

    /// Makes the open transaction, if there is one, fail.
    pub fn doom(&mut self) {
        if self.is_open() {
            self.queue = Queue::Doomed;
        }
    }

    /// Counts the `WATCH` with this `number`, and returns the number of the watches that it joins.
    pub fn watch(&mut self, number: u64, keys: usize, bytes: usize) -> Result<u64, Reply> {
        self.count(keys, bytes)?;
        if self.watches.count == 0 {
            self.watches.number = number;
        }
        self.watches.count += 1;
        Ok(self.watches.number)
    }

    pub fn lose_watch(&mut self, failure: &Reply) {
        if let Reply::Error(why) = failure {
            self.watch_failure.get_or_insert_with(|| why.clone());
        }
    }

    /// Gives up the open transaction's commands, unless it must not run.
    pub fn commands_to_run(&mut self) -> Result<Vec<Command>, Reply> {
        match (std::mem::take(&mut self.queue), &self.watch_failure) {
            (Queue::Open { .. }, Some(why)) => Err(unguarded(why)),
            (Queue::Open { commands, .. }, None) => Ok(commands),
            _ => Err(discarded()),
        }
    }
}

/// The reply to an `EXEC` whose `WATCH` has failed. It is not nil, which a client that has given up on its `WATCH` takes
/// for the success of a plain transaction.
pub fn unguarded(why: &str) -> Reply {
    Reply::error(format_args!(
        "EXECABORT Transaction discarded because an earlier WATCH on this connection failed: {why}"
    ))
}

/// The reply to an `EXEC` of which some commands have not been kept.
pub fn discarded() -> Reply {
    Reply::error("EXECABORT Transaction discarded because of previous errors.")
}
