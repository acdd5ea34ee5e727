//! The commands that read and write records: their arguments, and what they do inside a transaction.

use std::time::Duration;

use bytes::Bytes;
use keelbox_enclave::{Blob, Space::Records, Txn, TxnError as Error, Watch};
use tokio::time::Instant;

use crate::{
    budget::ReplyRoom,
    parser::{Limits, integer},
    reply::Reply,
    scan::{Cursors, Scan},
    table::{is, syntax_error, wrong_arity},
};

const MAX_VALUE_BYTES: usize = Limits::AFTER_AUTH.argument_bytes;
/// What a `SCAN` or a `DBSIZE` counts as.
const SURVEY_KEYS: usize = 1024;
/// How long a transaction may go on making them, as it holds the tenant's lock.
const MAX_SURVEY_TIME: Duration = Duration::from_secs(1);
const EXPIRY_OPTIONS: [&str; 5] = ["ex", "px", "exat", "pxat", "keepttl"];

pub enum Command {
    Get(Bytes),
    GetMany(Vec<Bytes>),
    GetAndDelete(Bytes),
    Set {
        key: Bytes,
        value: Blob,
        condition: Condition,
        answer: Answer,
    },
    SetMany(Vec<(Bytes, Blob)>),
    Delete(Vec<Bytes>),
    Append(Bytes, Bytes),
    Add(Bytes, i64),
    Exists(Vec<Bytes>),
    Length(Bytes),
    Type(Bytes),
    Count,
    Scan(Box<Scan>),
    /// It undoes its whole transaction if it fails, so it never shares one with other commands.
    Exec(Vec<Watch>, Vec<Command>),
    /// A queued command whose reply does not depend on the records.
    Answered(Reply),
}

#[derive(PartialEq)]
pub enum Condition {
    Always,
    Absent,
    Present,
    Equal(Bytes),
}

/// How a `SET` reports.
#[derive(PartialEq)]
pub enum Answer {
    OkOrNil,
    OneOrZero,
    OldValue,
}

/// Why a command stopped.
enum Stop {
    /// It wrote nothing, and this is its reply.
    Reply(Reply),
    Region(Error),
}

impl From<Reply> for Stop {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply)
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Region(error)
    }
}

pub fn number(text: &[u8]) -> Result<i64, Reply> {
    integer(text).ok_or_else(|| Reply::error("ERR value is not an integer or out of range"))
}

impl Command {
    /// `words` has passed [`crate::table::find`]. `Ok(None)` if the command is not about records.
    pub fn parse(name: &str, words: &mut Vec<Bytes>, cursors: &Cursors) -> Result<Option<Self>, Reply> {
        let take = |words: &mut Vec<Bytes>, index: usize| std::mem::take(&mut words[index]);
        let count = words.len();
        Ok(Some(match name {
            "set" => {
                let (condition, answer) = set_options(&words[3..])?;
                Self::Set { key: take(words, 1), value: Blob::prepare(take(words, 2)), condition, answer }
            }
            "setnx" => {
                let (condition, answer) = (Condition::Absent, Answer::OneOrZero);
                Self::Set { key: take(words, 1), value: Blob::prepare(take(words, 2)), condition, answer }
            }
            "get" => Self::Get(take(words, 1)),
            "mget" => Self::GetMany(words.split_off(1)),
            "getdel" => Self::GetAndDelete(take(words, 1)),
            "mset" if count.is_multiple_of(2) => return Err(wrong_arity(name)),
            "mset" => {
                let pair = |index| (take(words, index), Blob::prepare(take(words, index + 1)));
                Self::SetMany((1..count).step_by(2).map(pair).collect())
            }
            "del" | "unlink" => Self::Delete(words.split_off(1)),
            "append" => Self::Append(take(words, 1), take(words, 2)),
            "incr" => Self::Add(take(words, 1), 1),
            "decr" => Self::Add(take(words, 1), -1),
            "incrby" => Self::Add(take(words, 1), number(&words[2])?),
            "decrby" => match number(&words[2])?.checked_neg() {
                Some(amount) => Self::Add(take(words, 1), amount),
                None => return Err(Reply::error("ERR decrement would overflow")),
            },
            "exists" => Self::Exists(words.split_off(1)),
            "strlen" => Self::Length(take(words, 1)),
            "type" => Self::Type(take(words, 1)),
            "dbsize" => Self::Count,
            "scan" => Self::Scan(Box::new(Scan::parse(&words[1..], cursors)?)),
            _ => return Ok(None),
        }))
    }

    pub fn may_write(&self) -> bool {
        match self {
            Self::Set { .. } | Self::SetMany(_) | Self::Append(..) | Self::Add(..) => true,
            Self::Delete(_) | Self::GetAndDelete(_) => true,
            Self::Get(_) | Self::GetMany(_) | Self::Exists(_) | Self::Length(_) | Self::Type(_) => false,
            Self::Count | Self::Scan(_) | Self::Answered(_) => false,
            Self::Exec(_, commands) => commands.iter().any(Self::may_write),
        }
    }

    /// Whether its work depends on more than the keys that it names.
    pub fn is_survey(&self) -> bool {
        matches!(self, Self::Count | Self::Scan(_))
    }

    /// Its keys, if all that it does is get their values.
    pub fn gets(&self) -> Option<&[Bytes]> {
        match self {
            Self::Get(key) => Some(std::slice::from_ref(key)),
            Self::GetMany(keys) => Some(keys),
            _ => None,
        }
    }

    /// Roughly how many keys it touches.
    pub fn keys(&self) -> usize {
        match self {
            Self::GetMany(keys) | Self::Delete(keys) | Self::Exists(keys) => keys.len(),
            Self::SetMany(pairs) => pairs.len(),
            Self::Exec(_, commands) => commands.iter().map(Self::keys).sum(),
            _ if self.is_survey() => SURVEY_KEYS,
            _ => 1,
        }
    }

    /// A command whose reply is an error has written nothing.
    pub fn run(&self, txn: &mut Txn, room: &mut ReplyRoom) -> Result<Reply, Error> {
        match self.attempt(txn, room) {
            Ok(reply) | Err(Stop::Reply(reply)) => Ok(reply),
            Err(Stop::Region(error)) => Err(error),
        }
    }

    fn attempt(&self, txn: &mut Txn, room: &mut ReplyRoom) -> Result<Reply, Stop> {
        Ok(match self {
            Self::Get(key) => get(txn, key, room)?,
            Self::GetMany(keys) => {
                Reply::Array(keys.iter().map(|key| get(txn, key, room)).collect::<Result<_, _>>()?)
            }
            Self::GetAndDelete(key) => {
                let old = get(txn, key, room)?;
                txn.delete(Records, key)?;
                old
            }
            Self::Set { key, value, condition, answer } => {
                let old = (*answer == Answer::OldValue).then(|| get(txn, key, room)).transpose()?;
                let holds = match condition {
                    Condition::Always => true,
                    Condition::Absent => txn.size(Records, key)?.is_none(),
                    Condition::Present => txn.size(Records, key)?.is_some(),
                    Condition::Equal(expected) => txn.get(Records, key)?.as_ref() == Some(expected),
                };
                if holds {
                    txn.put_blob(Records, key, value.clone())?;
                }
                match old {
                    Some(old) => old,
                    None if *answer == Answer::OneOrZero => Reply::count(holds.into()),
                    None if holds => Reply::OK,
                    None => Reply::String(None),
                }
            }
            Self::SetMany(pairs) => {
                pairs.iter().try_for_each(|(key, value)| txn.put_blob(Records, key, value.clone()))?;
                Reply::OK
            }
            Self::Delete(keys) => count(keys, |key| txn.delete(Records, key))?,
            Self::Exists(keys) => count(keys, |key| Ok(txn.size(Records, key)?.is_some()))?,
            Self::Append(key, tail) => {
                let old = txn.get(Records, key)?.unwrap_or_default();
                let length = old.len() + tail.len();
                if length > MAX_VALUE_BYTES {
                    Err(Reply::error(format_args!(
                        "ERR the value would be over its limit of {MAX_VALUE_BYTES} bytes"
                    )))?;
                }
                txn.put(Records, key, [&old[..], tail].concat().into())?;
                Reply::count(length)
            }
            Self::Add(key, amount) => {
                let old = txn.get(Records, key)?.map_or(Ok(0), |text| number(&text))?;
                let new = old.checked_add(*amount);
                let new = new.ok_or_else(|| Reply::error("ERR increment or decrement would overflow"))?;
                txn.put(Records, key, Bytes::copy_from_slice(itoa::Buffer::new().format(new).as_bytes()))?;
                Reply::Integer(new)
            }
            Self::Length(key) => Reply::count(txn.size(Records, key)?.unwrap_or(0)),
            Self::Type(key) => Reply::Status(txn.size(Records, key)?.map_or("none", |_| "string")),
            Self::Count => Reply::Integer(txn.count(Records)? as i64),
            Self::Scan(scan) => room.take(Reply::Page(Box::new(scan.run(txn)?)))?,
            Self::Exec(watches, _) if watches.iter().any(|watch| txn.changed(watch)) => Reply::Aborted,
            Self::Exec(_, commands) => exec(commands, txn, room)?,
            Self::Answered(reply) => reply.clone(),
        })
    }
}

fn get(txn: &mut Txn, key: &[u8], room: &mut ReplyRoom) -> Result<Reply, Stop> {
    Ok(room.take(Reply::String(txn.get(Records, key)?))?)
}

fn count(keys: &[Bytes], mut counts: impl FnMut(&[u8]) -> Result<bool, Error>) -> Result<Reply, Error> {
    keys.iter().map(|key| counts(key).map(usize::from)).sum::<Result<_, _>>().map(Reply::count)
}

/// Valkey carries on past a failed command. Here the transaction takes effect whole or not at all.
fn exec(commands: &[Command], txn: &mut Txn, room: &mut ReplyRoom) -> Result<Reply, Error> {
    let mut replies = Vec::with_capacity(commands.len());
    let began = Instant::now();
    for command in commands {
        let reply = if command.is_survey() && began.elapsed() > MAX_SURVEY_TIME {
            Reply::error("ERR a transaction may run SCAN and DBSIZE only in its first second")
        } else {
            command.run(txn, room)?
        };
        match reply {
            Reply::Error(cause) => {
                txn.rollback();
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

fn set_options(mut options: &[Bytes]) -> Result<(Condition, Answer), Reply> {
    let (mut condition, mut answer) = (Condition::Always, Answer::OkOrNil);
    while let Some(option) = options.split_off_first() {
        match &condition {
            _ if is(option, "get") => answer = Answer::OldValue,
            Condition::Always | Condition::Absent if is(option, "nx") => condition = Condition::Absent,
            Condition::Always | Condition::Present if is(option, "xx") => condition = Condition::Present,
            Condition::Always if is(option, "ifeq") => {
                condition = Condition::Equal(options.split_off_first().ok_or_else(syntax_error)?.clone());
            }
            _ if EXPIRY_OPTIONS.iter().any(|name| is(option, name)) => {
                return Err(Reply::error("ERR expiry is not supported: keys stay until they are deleted"));
            }
            _ => return Err(syntax_error()),
        }
    }
    Ok((condition, answer))
}
