//! `XGROUP`, and how far a group is behind its stream.

use bytes::Bytes;

use super::{id, id_or_extreme};
use crate::{
    commands::{
        Call, error, name, number,
        table::{Keys, MAX_KEY_BYTES, Spec, fits_arity, in_place, is, wrong_arity},
    },
    keyspace::{Group, Id, Result, Stream},
    reply::{Reply, quote},
};

pub static COMMANDS: &[Spec] = &[in_place(
    "xgroup",
    -2,
    Keys::Second,
    xgroup,
    "Makes and removes a stream's groups and their consumers.",
)];

const VERBS: [(&str, i8); 5] =
    [("create", -5), ("setid", -5), ("destroy", 4), ("createconsumer", 5), ("delconsumer", 5)];

/// The request's subcommand, of these with their arities.
pub(super) fn verb(words: &[Bytes], verbs: &[(&'static str, i8)]) -> Result<&'static str> {
    match verbs.iter().find(|(verb, _)| is(&words[1], verb)) {
        Some((verb, arity)) if fits_arity(*arity, words) => Ok(verb),
        Some((verb, _)) => Err(wrong_arity(&format!("{}|{verb}", name(words))).into()),
        None => error(format_args!("ERR unknown subcommand '{}' of '{}'", quote(&words[1]), name(words))),
    }
}

pub(super) fn wrong_options<T>(words: &[Bytes]) -> Result<T> {
    let (verb, command) = (quote(&words[1]), name(words).to_uppercase());
    error(format_args!(
        "ERR unknown subcommand or wrong number of arguments for '{verb}'. Try {command} HELP."
    ))
}

pub(super) fn no_group<T>(key: &[u8], group: &[u8]) -> Result<T> {
    error(format_args!("NOGROUP No such consumer group '{}' for key name '{}'", quote(group), quote(key)))
}

/// A stream and its group, which must exist. `remark` ends the error if not.
pub(super) fn open(call: &mut Call, key: &[u8], name: &Bytes, remark: &str) -> Result<(Stream, Group)> {
    let stream = Stream::open(&mut call.keys, key)?;
    match stream.group(call.keys.txn, name)? {
        Some(group) => Ok((stream, group)),
        None => error(format_args!(
            "NOGROUP No such key '{}' or consumer group '{}'{remark}",
            quote(key),
            quote(name)
        )),
    }
}

pub(super) fn check_name(name: &Bytes) -> Result<&Bytes> {
    if name.len() > MAX_KEY_BYTES {
        return error(format_args!(
            "ERR a group's or a consumer's name is over its limit of {MAX_KEY_BYTES} bytes"
        ));
    }
    Ok(name)
}

fn xgroup(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let verb = verb(words, &VERBS)?;
    let (mut options, mut may_create, mut entries_read) = (words.get(5..).unwrap_or_default(), false, None);
    while let Some(option) = options.split_off_first() {
        match options {
            _ if verb == "create" && is(option, "mkstream") => may_create = true,
            [count, ..] if is(option, "entriesread") && number(count)? < -1 => {
                return error("ERR value for ENTRIESREAD must be positive or -1");
            }
            [count, rest @ ..] if is(option, "entriesread") => {
                (entries_read, options) = (number(count)?.try_into().ok(), rest)
            }
            _ => return wrong_options(words),
        }
    }
    let (key, name, mut stream) =
        (&words[2], check_name(&words[3])?, Stream::open(&mut call.keys, &words[2])?);
    if !stream.exists() && !may_create {
        return error(
            "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM \
             option to create an empty stream automatically.",
        );
    }
    let txn = &mut *call.keys.txn;
    let found = stream.group(txn, name)?;
    let start = match verb {
        "create" if words[4] != "$" => id(&words[4])?,
        "setid" if words[4] != "$" && found.is_some() => id_or_extreme(&words[4], 0)?,
        _ => stream.last,
    };
    let mut group = match (found, verb) {
        (Some(_), "create") => return error("BUSYGROUP Consumer Group name already exists"),
        (Some(group), _) => group,
        (None, "create") => stream.new_group(txn, name)?,
        (None, "destroy") => return Ok(Reply::truth(false)),
        (None, _) => return no_group(key, name),
    };
    // The group's consumers may be waiting.
    if matches!(verb, "destroy" | "setid") {
        txn.touch(keelbox_enclave::Space::Records, key);
    }
    let reply = match verb {
        "destroy" => return group.delete(&mut call.keys, &stream).map(|()| Reply::truth(true)),
        "createconsumer" => {
            let mut consumer = group.join(txn, &mut stream, check_name(&words[4])?)?;
            if consumer.is_stored {
                return Ok(Reply::truth(false));
            }
            consumer.seen = txn.date();
            group.save_consumer(txn, &mut stream, &mut consumer).map(|()| Reply::truth(true))?
        }
        "delconsumer" => match group.consumer(txn, &stream, &words[4])? {
            Some(consumer) => group
                .delete_consumer(&mut call.keys, &mut stream, &consumer)
                .map(|()| consumer.pending.into())?,
            None => return Ok(Reply::Integer(0)),
        },
        _ => {
            (group.last_delivered, group.entries_read) = (start, entries_read);
            Reply::OK
        }
    };
    group.save(call.keys.txn, &mut stream)?;
    call.keys.touch_groups(key);
    if !stream.exists() {
        stream.save(&mut call.keys, key)?;
    }
    Ok(reply)
}

/// What is known, without counting, of how many entries a stream has had by some id.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    first: Id,
    last: Id,
    len: u64,
    added: u64,
    pub greatest_deleted: Id,
}

impl Progress {
    pub fn of(call: &mut Call, stream: &Stream) -> Result<Self> {
        let greatest_deleted = stream.counters(call.keys.txn)?.greatest_deleted;
        Ok(Self {
            first: stream.first,
            last: stream.last,
            len: stream.len(),
            added: stream.added,
            greatest_deleted,
        })
    }

    /// The group's own count, unless a deleted entry may lie ahead of it.
    fn counted_by(self, group: &Group) -> Option<u64> {
        let has_holes = self.len > 0 && self.greatest_deleted >= group.last_delivered.max(Id(1));
        group.entries_read.filter(|_| !has_holes)
    }

    fn by(self, id: Id) -> Option<u64> {
        if self.added == 0 || id == self.last || self.len == 0 && id < self.last {
            return Some(self.added);
        }
        let is_known = self.greatest_deleted < self.first
            && (id == Id::ZERO || (self.greatest_deleted..=self.first).contains(&id));
        is_known.then(|| self.added.saturating_sub(self.len) + u64::from(id == self.first))
    }

    /// The group is given its next entry.
    pub fn advance(self, group: &mut Group, id: Id) {
        let counted = self.counted_by(group).filter(|_| group.last_delivered >= self.first);
        (group.entries_read, group.last_delivered) = (counted.map(|read| read + 1).or(self.by(id)), id);
    }

    pub fn lag(self, group: &Group) -> Option<i64> {
        let read = self.counted_by(group).filter(|_| self.added > 0).or(self.by(group.last_delivered))?;
        // The rest have been trimmed away.
        Some((self.added.wrapping_sub(read) as i64).min(self.len as i64))
    }
}
