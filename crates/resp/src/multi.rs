//! `WATCH`, `MULTI` and `EXEC`: what a connection has gathered for its next transaction.

use bytes::Bytes;
use keelbox_enclave::Watch;

use crate::{commands::Command, parser::Limits, reply::Reply};

/// A transaction, with the keys that it watches, may be as large as one request.
pub const MAX_TRANSACTION_BYTES: usize = Limits::AFTER_AUTH.request_bytes;
const MAX_TRANSACTION_WORDS: usize = 2 * Limits::AFTER_AUTH.arguments;

#[derive(Default)]
pub struct Multi {
    watches: Vec<(Bytes, Watch)>,
    /// A `WATCH` failed, so nobody knows whether its keys have changed.
    is_watch_lost: bool,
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

    pub fn watch(&mut self, watches: Vec<(Bytes, Watch)>) {
        self.watches.extend(watches);
    }

    pub fn lose_watch(&mut self) {
        self.is_watch_lost = true;
    }

    /// Ends the open transaction, and gives the command that runs it, with its size.
    pub fn exec(&mut self) -> Result<(Command, usize), Reply> {
        let Self { watches, is_watch_lost, queue, bytes, .. } = std::mem::take(self);
        match queue {
            Queue::Open(_) if is_watch_lost => Err(Reply::Aborted),
            Queue::Open(commands) => Ok((Command::Exec(watches, commands), bytes)),
            _ => Err(Reply::error("EXECABORT Transaction discarded because of previous errors.")),
        }
    }
}
