//! The commands: what each does inside a transaction, with Valkey's replies.
//!
//! A command checks all that it can before it writes, so one that answers with an error has changed nothing. A script
//! cannot, so one that fails is undone.

pub mod about;
mod arguments;
pub mod blocking;
pub mod clients;
mod combining;
mod expiry;
mod float;
mod hashes;
mod info;
mod keys;
mod listing;
mod lists;
pub mod pubsub;
mod scripts;
mod sets;
mod sort;
mod sorted;
mod streams;
mod strings;
pub mod table;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use keelbox_enclave::{Blob, Space::Records, TxnError};
use tokio::time::Instant;

use self::table::{Effect, Fetch, Spec};
use crate::{
    cursors::Cursors,
    keyspace::{Keyspace, READ_MARGIN_MILLIS, Result, Stop, WRITE_MARGIN_MILLIS, Wait, Watched},
    parser::{ARGUMENT_OVERHEAD_BYTES, Limits, integer},
    reply::{Dialect, Reply},
    room::{MAX_REPLY_BYTES, Room},
    runner::SHORT_READ_BYTES,
    stay::Stay,
};

const MAX_VALUE_BYTES: usize = Limits::AFTER_AUTH.argument_bytes;

/// A request that has passed [`table::find`], and is to run in a transaction.
pub enum Command {
    /// With all its words, the name included.
    Keys(&'static Spec, Vec<Bytes>),
    /// A queued command whose reply does not depend on the records.
    Answered(Reply),
}

/// What a command runs with.
pub struct Call<'a, 'txn> {
    pub keys: Keyspace<'a, 'txn>,
    pub room: Room,
    pub cursors: &'a Cursors,
    pub stay: &'a Stay,
    /// `None` unless the command may wait.
    pub waiting: Option<blocking::Waiting>,
    pub dialect: Dialect,
    pub server_began: Instant,
    pub sandboxes: &'a keelbox_script::Tenant,
    /// The running command is a script that an error has ended, so what it wrote must be undone.
    pub has_raised: bool,
    pub is_in_script: bool,
    pub has_run_script: bool,
    /// A request may have brought a script that has not been stored.
    pub has_unstored_script: bool,
    /// The client's credential is.
    pub is_read_only: bool,
    /// A command that only reads may leave its reply [unread](Reply::Unread).
    pub may_leave_unread: bool,
}

impl Command {
    pub fn may_write(&self) -> bool {
        match self {
            Self::Keys(spec, _) => spec.effect != Effect::Reads,
            Self::Answered(..) => false,
        }
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Keys(_, words) => words.iter().map(|word| word.len() + ARGUMENT_OVERHEAD_BYTES).sum(),
            Self::Answered(reply) => reply.bytes(),
        }
    }

    /// The keys that it names.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> + Clone {
        let (spec, words) = match self {
            Self::Keys(spec, words) => (spec.keys, &words[..]),
            _ => (table::Keys::None, &[][..]),
        };
        spec.of(words)
    }

    pub fn is_script(&self) -> bool {
        matches!(self, Self::Keys(spec, _) if scripts::has(spec))
    }

    /// The script that it brings.
    pub fn script_text(&self) -> Option<&Bytes> {
        let Self::Keys(spec, words) = self else { return None };
        match (spec.name, &words[1..]) {
            ("eval" | "eval_ro", [text, ..]) => Some(text),
            ("script", [verb, text]) if table::is(verb, "load") => Some(text),
            _ => None,
        }
    }

    /// Whether all that it does is get its keys' values.
    pub fn is_get(&self) -> bool {
        matches!(self, Self::Keys(Spec { effect: Effect::Reads, fetch: Fetch::Value, .. }, _))
    }

    /// An error that is the command's own is its reply.
    pub fn run(&self, call: &mut Call) -> Result<Reply> {
        call.room.begin_reply();
        call.keys.told_micros = None;
        let margin_millis = match self {
            Self::Keys(Spec { effect: Effect::WritesInPlace, .. }, _) => Some(WRITE_MARGIN_MILLIS),
            _ if self.may_write() => None,
            _ => Some(READ_MARGIN_MILLIS),
        };
        call.keys.is_reading = !self.may_write();
        let had_written = call.keys.txn.wrote() || !call.keys.published.is_empty();
        let reply = self.run_with(call, margin_millis)?;
        match std::mem::take(&mut call.has_raised) {
            true if had_written => Err(Wait::Alone.into()),
            true => call.keys.rollback().map(|()| reply),
            false => Ok(reply),
        }
    }

    fn run_with(&self, call: &mut Call, margin_millis: Option<u64>) -> Result<Reply> {
        call.keys.margin_millis = margin_millis;
        own_error_as_reply(match self {
            // A script is judged by the commands that it calls.
            _ if call.is_read_only && self.may_write() && !self.is_script() => read_only(),
            Self::Keys(spec, words) => (spec.run.expect("it is a command on keys"))(call, words),
            Self::Answered(reply) => call.room.take(reply.clone()),
        })
    }
}

fn own_error_as_reply(result: Result<Reply>) -> Result<Reply> {
    match result {
        Err(Stop::Reply(error)) => Ok(error),
        result => result,
    }
}

/// Runs the commands of a `MULTI`. It undoes its whole transaction if one fails, so it never shares that with others.
///
/// `watches` is `None` if they have been lost.
pub fn exec(call: &mut Call, watches: Option<&[Watched]>, commands: &[Command]) -> Result<Reply> {
    call.room.begin_reply();
    call.keys.homes.get_or_insert_default();
    call.keys.is_reading = !commands.iter().any(Command::may_write);
    call.keys.margin_millis = call.keys.is_reading.then_some(READ_MARGIN_MILLIS);
    let reply = own_error_as_reply(run_all(call, watches, commands, call.keys.margin_millis))?;
    if !matches!(reply, Reply::Array(_)) {
        scripts::keep_unrun(call, commands)?;
    }
    Ok(reply)
}

/// Valkey carries on past a failed command. Here the transaction takes effect whole or not at all.
fn run_all(
    call: &mut Call,
    watches: Option<&[Watched]>,
    commands: &[Command],
    margin_millis: Option<u64>,
) -> Result<Reply> {
    let Some(watches) = watches else { return Ok(Reply::Aborted) };
    for watched in watches {
        if call.keys.has_changed(watched)? {
            return Ok(Reply::Aborted);
        }
    }
    let mut replies = Vec::with_capacity(commands.len());
    for command in commands {
        call.room.reserve(size_of::<Reply>())?;
        match command.run_with(call, margin_millis)? {
            Reply::Error(cause) => {
                call.keys.rollback()?;
                let number = replies.len() + 1;
                return Ok(Reply::error(format_args!(
                    "EXECABORT Transaction discarded because command {number} failed: {cause}"
                )));
            }
            reply => replies.push(reply),
        }
    }
    Ok(Reply::Array(replies))
}

impl Call<'_, '_> {
    /// Makes room for a part of the reply, or for what a command gathers. One that writes may have done so by now, so it
    /// fails its whole transaction, whose other commands then run by themselves.
    fn hold(&mut self, bytes: usize) -> Result<()> {
        match self.room.reserve(bytes) {
            Err(Stop::Reply(_)) if self.keys.txn.wrote() && !self.keys.is_reading => {
                Err(TxnError::TooLarge { what: "the reply", limit_bytes: MAX_REPLY_BYTES as u64 }.into())
            }
            result => result,
        }
    }

    fn string(&mut self, text: impl Into<Bytes>) -> Result<Reply> {
        let reply = Reply::string(text);
        self.hold(reply.bytes()).map(|()| reply)
    }

    fn seed(&mut self) -> u64 {
        self.cursors.salt() ^ self.keys.next_draw()
    }

    fn read_all(&mut self, values: &[Blob]) -> Result<Vec<Reply>> {
        values.iter().map(|value| self.read(Some(value))).collect()
    }

    /// A value as a part of the reply. There must be room for it before it is read.
    fn read(&mut self, value: Option<&Blob>) -> Result<Reply> {
        self.hold(Reply::string_bytes(value.map_or(0, Blob::len)))?;
        Ok(Reply::String(value.map(|value| self.keys.txn.read(value)).transpose()?))
    }

    /// [`read`](Self::read), for a value that is the command's whole reply.
    fn reply_with(&mut self, value: Option<Blob>) -> Result<Reply> {
        // A reply that the docket would store must be there when the next write runs.
        let may_wait = self.may_leave_unread && self.keys.is_reading && !self.is_in_script;
        match value {
            Some(value) if may_wait && value.len() > SHORT_READ_BYTES => {
                self.hold(Reply::string_bytes(value.len()))?;
                Ok(self
                    .keys
                    .txn
                    .read_if_at_hand(&value)?
                    .map_or_else(|| Reply::Unread(value.into()), Reply::string))
            }
            value => self.read(value.as_ref()),
        }
    }

    /// The value of a key that has been found to be a string or missing, as a part of the reply.
    fn value(&mut self, key: &[u8]) -> Result<Reply> {
        let value = self.keys.txn.get(Records, key)?;
        self.room.take(Reply::String(value))
    }
}

pub fn number(text: &[u8]) -> Result<i64, Reply> {
    integer(text).ok_or_else(|| Reply::error("ERR value is not an integer or out of range"))
}

fn add(old: i64, amount: i64) -> Result<(i64, Bytes), Reply> {
    let new =
        old.checked_add(amount).ok_or_else(|| Reply::error("ERR increment or decrement would overflow"))?;
    Ok((new, Bytes::copy_from_slice(itoa::Buffer::new().format(new).as_bytes())))
}

/// Counts the words of which `holds` is true.
fn count(words: &[Bytes], mut holds: impl FnMut(&Bytes) -> Result<bool>) -> Result<Reply> {
    words.iter().map(|word| holds(word).map(usize::from)).sum::<Result<_>>().map(Reply::count)
}

fn error<T>(message: impl std::fmt::Display) -> Result<T> {
    Err(Reply::error(message).into())
}

fn read_only<T>() -> Result<T> {
    Err(Reply::failure(&keelbox_enclave::Error::ReadOnly, false).into())
}

/// A command's name in lower case, as errors give it.
fn name(words: &[Bytes]) -> String {
    String::from_utf8_lossy(&words[0]).to_lowercase()
}
