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
const MAX_PARTS: usize = 8;
/// Fewer keys are not worth waking a thread for.
const LEAST_KEYS_PER_PART: usize = 4;
/// More would not fit in the parts' slices of work.
const MAX_KEYS: usize = 4096;
/// Longer values are not cached, so fetching one ahead would read it twice.
const MAX_VALUE_BYTES: usize = 64 << 10;

/// What is read of a key besides its entry.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Read {
    Nothing,
    Value,
    Field(Bytes),
}

pub fn parts<'a>(
    commands: impl Iterator<Item = &'a Command>,
    database: u8,
    has_meta: bool,
) -> Vec<impl Fn(&mut Txn) -> Result<(), TxnError> + Send + 'static> {
    let mut reads = Vec::new();
    commands.for_each(|command| list_reads(command, has_meta, &mut reads));
    // Neighbours share tree nodes, which two threads would otherwise both fetch.
    reads.sort_unstable();
    if reads.len() <= LEAST_KEYS_PER_PART {
        reads.clear();
    }
    let parts = reads.chunks(reads.len().div_ceil(MAX_PARTS).max(LEAST_KEYS_PER_PART));
    parts.map(<[_]>::to_vec).map(|part| move |txn: &mut Txn| fetch(txn, database, &part, has_meta)).collect()
}

fn list_reads(command: &Command, has_meta: bool, reads: &mut Vec<(Bytes, Read)>) {
    let room = MAX_KEYS - reads.len();
    let read = match command {
        Command::Answered(..) => return,
        Command::Keys(spec, words) => match spec.fetch {
            Fetch::NothingUpTo(most) if !has_meta && words.len() <= most => return,
            Fetch::NothingUpTo(_) | Fetch::Entry => Read::Nothing,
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
