//! Shares out the keys that some commands will read, so that the disk is asked for several at once.

use bytes::Bytes;
use keelbox_enclave::{Space::Records, Txn, TxnError};

use crate::records::{Answer, Command, Condition};

/// Half of a tenant's disk jobs, so that its other connections are not kept waiting.
const MAX_PARTS: usize = 8;
/// Fewer keys are not worth waking a thread for.
const LEAST_KEYS_PER_PART: usize = 4;
/// What is fetched ahead must still be in the cache when the commands run.
const MAX_BYTES_PER_PART: usize = 2 << 20;
/// Longer values are not cached, so fetching one ahead would read it twice.
const MAX_VALUE_BYTES: usize = 64 << 10;

/// A key, and whether its value is read or only its entry.
type Read = (Bytes, bool);

pub fn rehearsals<'a>(
    commands: impl Iterator<Item = &'a Command>,
) -> Vec<impl Fn(&mut Txn) -> Result<(), TxnError> + Send + 'static> {
    let mut reads = Vec::new();
    commands.for_each(|command| list_reads(command, &mut reads));
    // Neighbours share tree nodes, which two threads would otherwise both fetch.
    reads.sort_unstable();
    if reads.len() <= LEAST_KEYS_PER_PART {
        reads.clear();
    }
    let parts = reads.chunks(reads.len().div_ceil(MAX_PARTS).max(LEAST_KEYS_PER_PART));
    parts.map(<[Read]>::to_vec).map(|part| move |txn: &mut Txn| fetch(txn, &part)).collect()
}

fn list_reads(command: &Command, reads: &mut Vec<Read>) {
    use std::slice::from_ref as one;
    let (keys, reads_values) = match command {
        Command::Get(key) | Command::GetAndDelete(key) | Command::Append(key, _) | Command::Add(key, _) => {
            (one(key), true)
        }
        Command::GetMany(keys) => (&keys[..], true),
        Command::Set { key, answer: Answer::OldValue, .. }
        | Command::Set { key, condition: Condition::Equal(_), .. } => (one(key), true),
        Command::Set { condition: Condition::Always, .. } | Command::SetMany(_) => return,
        Command::Set { key, .. } | Command::Length(key) | Command::Type(key) => (one(key), false),
        Command::Delete(keys) | Command::Exists(keys) => (&keys[..], false),
        Command::Exec(_, commands) => return commands.iter().for_each(|command| list_reads(command, reads)),
        Command::Count | Command::Scan(_) | Command::Answered(_) => return,
    };
    reads.extend(keys.iter().map(|key| (key.clone(), reads_values)));
}

fn fetch(txn: &mut Txn, reads: &[Read]) -> Result<(), TxnError> {
    let mut bytes = 0;
    for (key, reads_value) in reads {
        if let Some(blob) =
            txn.blob(Records, key)?.filter(|blob| *reads_value && blob.len() <= MAX_VALUE_BYTES)
        {
            bytes += txn.read(&blob)?.len();
        }
        if bytes > MAX_BYTES_PER_PART {
            break;
        }
    }
    Ok(())
}
