//! Shares out the keys that some commands will read, so that the disk is asked for several at once.

use bytes::Bytes;
use keelbox_enclave::{
    Space::{KeyMeta, Records},
    Txn, TxnError,
};

use crate::{
    commands::{
        Command,
        table::{Fetch, MAX_KEY_BYTES},
    },
    keyspace,
};

/// Half of a tenant's disk jobs, so that its other connections are not kept waiting.
pub const MAX_PARTS: usize = 8;
/// More would not fit in the parts' slices of work.
const MAX_KEYS: usize = 4096;
/// Longer values are not cached, so fetching one ahead would read it twice.
const MAX_VALUE_BYTES: usize = 64 << 10;

/// How much is read of a key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Read {
    Meta,
    Entry,
    Value,
    Field(Bytes),
}

/// For a transaction that awaits them all. So it should not ask for values that it can leave unread.
pub fn parts(
    commands: &[Command],
    database: u8,
    has_meta: bool,
    reads_values: bool,
) -> Vec<impl Fn(&mut Txn) -> Result<(), TxnError> + Send + use<>> {
    let mut reads = Vec::new();
    commands.iter().for_each(|command| list_reads(command, has_meta, MAX_KEYS, &mut reads));
    for (_, read) in reads.iter_mut().filter(|(_, read)| *read == Read::Value && !reads_values) {
        *read = Read::Entry;
    }
    // Neighbours share tree nodes, which two threads would otherwise both fetch.
    reads.sort_unstable();
    reads.dedup();
    // The transaction's own dry run does as well.
    if reads.len() == 1 {
        reads.clear();
    }
    let parts = reads.chunks(reads.len().div_ceil(MAX_PARTS).max(1));
    parts.map(<[_]>::to_vec).map(|part| move |txn: &mut Txn| fetch(txn, database, &part, has_meta)).collect()
}

/// A part for each of the first few keys.
pub fn first_keys(
    commands: &[Command],
    database: u8,
    has_meta: bool,
) -> impl Iterator<Item = impl Fn(&mut Txn) -> Result<(), TxnError> + Send + use<>> + use<> {
    let mut reads = Vec::new();
    commands.iter().for_each(|command| list_reads(command, has_meta, MAX_PARTS, &mut reads));
    reads
        .into_iter()
        .map(move |read| move |txn: &mut Txn| fetch(txn, database, std::slice::from_ref(&read), has_meta))
}

fn list_reads(command: &Command, has_meta: bool, most: usize, reads: &mut Vec<(Bytes, Read)>) {
    let room = most - reads.len();
    let read = match command {
        Command::Answered(..) => return,
        Command::Keys(spec, words) => match spec.fetch {
            Fetch::MetaIf(only_replaces) if only_replaces(words) && !has_meta => return,
            Fetch::MetaIf(only_replaces) if only_replaces(words) => Read::Meta,
            Fetch::MetaIf(_) | Fetch::Entry => Read::Entry,
            Fetch::Value => Read::Value,
            Fetch::Members { step, entry } => {
                // Naming a longer one takes work that nobody is charged for here.
                let members =
                    words[2..].iter().step_by(step).take(room).filter(|member| member.len() <= MAX_KEY_BYTES);
                return reads.extend(members.map(|member| (words[1].clone(), Read::Field(entry(member)))));
            }
        },
    };
    reads.extend(command.keys().take(room).map(|key| (key.clone(), read.clone())));
}

fn fetch(txn: &mut Txn, database: u8, reads: &[(Bytes, Read)], has_meta: bool) -> Result<(), TxnError> {
    txn.keep_to_plain_records(false);
    txn.select(database);
    for (key, read) in reads {
        if has_meta {
            txn.size(KeyMeta, key)?;
        }
        if *read == Read::Meta {
            continue;
        }
        let value = match (txn.blob(Records, key)?, read) {
            (Some(header), Read::Field(field)) => keyspace::peek_field(txn, &header, field)?,
            (value, Read::Value) => value,
            _ => None,
        };
        if let Some(value) = value.filter(|value| value.len() <= MAX_VALUE_BYTES) {
            txn.read(&value)?;
        }
    }
    Ok(())
}
