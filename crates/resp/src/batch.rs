//! Runs a pipeline's commands many to a transaction, so that they share one turn at the tenant's lock, one place
//! at the gate and one wake-up.

use std::{ops::Range, sync::Arc};

use keelbox_enclave::{Session, Space, Txn, TxnError};

use crate::{
    budget::{FREE_BYTES, Meter},
    bulky::Bulky,
    channel::{Channel, Entry, Writers},
    records::Command,
    rehearsal::rehearsals,
    reply::Reply,
};

const MAX_COMMANDS: usize = Writers::BITS as usize;
const MAX_REQUEST_BYTES: usize = 256 << 10;
const STEP_REPLY_BYTES: usize = 128 << 10;
/// Reading this many keys takes long enough to ask the ledger first.
const LEAST_EARLY_KEYS: usize = 16;

/// Commands that have been parsed and have not run, each with its size.
#[derive(Default)]
pub struct Batch {
    commands: Arc<Vec<(Command, usize)>>,
    /// How many have run.
    done: usize,
    bytes: usize,
    /// They failed together, so each gets its own verdict: a read is not refused for a neighbour's quota.
    runs_singly: bool,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.done == self.commands.len()
    }

    /// It must run before it takes another command.
    pub fn is_full(&self) -> bool {
        self.commands.len() == MAX_COMMANDS
            || self.bytes >= MAX_REQUEST_BYTES
            || self.done > 0
            || self.runs_singly
            || matches!(self.commands.last(), Some((Command::Exec(..), _)))
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, command: Command, bytes: usize) {
        self.unshared().push((command, bytes));
        self.bytes += bytes;
    }

    fn unshared(&mut self) -> &mut Vec<(Command, usize)> {
        // A read of the disk that timed out may still hold the previous batch, which has run by now.
        if Arc::strong_count(&self.commands) > 1 {
            self.commands = Arc::default();
        }
        Arc::get_mut(&mut self.commands).expect("it has just been made unique")
    }

    /// Runs the next commands as one transaction, and queues their replies.
    pub async fn step(
        &mut self,
        session: &Session,
        bulky: &Bulky,
        meter: &Arc<Meter>,
        channel: &mut Channel,
    ) {
        let range = self.done..if self.runs_singly { self.done + 1 } else { self.commands.len() };
        let body = transaction(self.commands.clone(), range.clone(), meter.clone());
        let commands = || self.commands[range.clone()].iter().map(|(command, _)| command);
        let keys = commands().map(Command::keys).sum();
        if keys >= LEAST_EARLY_KEYS && channel.arrived.is_none() && !commands().any(Command::may_write) {
            channel.arrived = channel.sending_during(session.arrived()).await;
        }
        let arrived = channel.arrived.clone();
        let submission =
            bulky.run(keys, session.submit_many(body, arrived.as_ref(), || rehearsals(commands())));
        let replies = channel.sending_during(submission).await;
        let (commands, reply_bytes) = match replies.peek_unconfirmed() {
            Some(replies) => (replies.len(), replies.iter().map(Reply::bytes).sum()),
            None if range.len() == 1 => (1, 0),
            None => return self.runs_singly = true,
        };
        let ran = &self.commands[self.done..][..commands];
        let writers =
            ran.iter().rfold(0, |writers, (command, _)| writers << 1 | Writers::from(command.may_write()));
        let request_bytes: usize = ran.iter().map(|(_, bytes)| bytes).sum();
        channel.push(Entry::AtGate { replies, commands, writers }, request_bytes + reply_bytes);
        self.done += commands;
        self.bytes -= request_bytes;
        if self.is_empty() {
            self.unshared().clear();
            (self.done, self.runs_singly) = (0, false);
        } else {
            channel.sending_during(tokio::task::yield_now()).await;
        }
    }
}

/// It stops early once its replies or its work are large, so that the connection can check its backlog and yield.
fn transaction(
    commands: Arc<Vec<(Command, usize)>>,
    range: Range<usize>,
    meter: Arc<Meter>,
) -> impl Fn(&mut Txn) -> Result<Vec<Reply>, TxnError> + Send + Sync + 'static {
    move |txn| {
        // Not before the transaction runs: many connections may have waited for the disk side by side.
        let room = meter.reply_room();
        let (mut replies, mut bytes) = (Vec::with_capacity(range.len()), 0);
        let stop_bytes = if meter.has_room() { STEP_REPLY_BYTES } else { FREE_BYTES };
        // Only once, since long values end a transaction after a few of its keys.
        if range.start == 0 {
            let gets = commands[range.clone()].iter().map_while(|(command, _)| command.gets());
            txn.read_ahead(Space::Records, gets.flatten().map(|key| &key[..]))?;
        }
        let mut is_alone = false;
        for (command, request_bytes) in &commands[range.clone()] {
            // The quota judges a transaction as a whole, so a write that might not fit must be alone in one.
            is_alone = is_alone || command.may_write() && !txn.has_room_for(*request_bytes as u64);
            if is_alone && !replies.is_empty() {
                break;
            }
            let reply = command.run(txn, &mut { room })?;
            bytes += match (command, &reply) {
                (Command::Append(..), Reply::Integer(copied)) => *copied as usize,
                _ => reply.bytes(),
            };
            replies.push(reply);
            if bytes >= stop_bytes || command.is_survey() {
                break;
            }
        }
        Ok(replies)
    }
}
