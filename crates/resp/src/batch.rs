//! Runs a pipeline's commands many to a transaction, so that they share one turn at the tenant's lock, one place
//! at the gate and one wake-up.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_enclave::{
    COMMIT_WINDOW, Charge, Error, Exhausted, KEY_WORK, SLICE_WORK, Session, Share, Space, Txn, TxnError,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    channel::{Answers, Channel, Gated, Writers},
    commands::{Call, Command},
    flight,
    keyspace::{Agenda, AwaitsStart, Keyspace, Moment, READ_MARGIN_MILLIS, Result, Stop, Wait, Watched},
    prefetch,
    refusal::Cause,
    reply::{Dialect, Reply},
    room::Room,
    sweeper,
    tenants::Shared,
};

const MAX_COMMANDS: usize = Writers::BITS as usize;
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// A transaction takes no more commands once it has this much, so that the connection can check its backlog.
const STEP_REPLY_BYTES: usize = 128 << 10;
const STEP_WORK: u64 = SLICE_WORK / 4;
/// Reading this many keys takes long enough to ask the ledger first.
const LEAST_EARLY_KEYS: usize = 16;
/// How long a reply waits for memory, and a command for the end of a `FLUSHDB`.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
const FLUSH_PATIENCE: Duration = Duration::from_secs(60);
const FLUSH_POLL: Duration = Duration::from_millis(20);
/// A lifetime starts within its commit's window, unless an earlier release wrote it.
const STORE_PATIENCE: Duration = COMMIT_WINDOW.saturating_mul(2);
const STORE_POLL: Duration = Duration::from_millis(100);

/// No step is under way.
const NO_TICKET: u64 = u64::MAX;

/// Commands that have been parsed and have not run.
pub struct Batch {
    job: Arc<Job>,
    /// How many have run.
    done: usize,
    bytes: usize,
    /// The most that the next transaction takes, after one that failed as a whole. Each command then gets its own
    /// verdict, so that a read is not refused for a neighbour's quota.
    limit: Option<usize>,
    /// Since when the next command has been kept waiting.
    waiting_since: Option<Instant>,
    awaits_start: Option<AwaitsStart>,
}

/// The session has ended, and the commands that remain have not run.
pub struct TenantLeft;

/// Whether the tenant has left this host, or has another secret.
pub fn has_ended(session: &Session) -> bool {
    session.has_left() || session.is_closed()
}

/// What a transaction's body shares with its connection.
struct Job {
    /// Each with its size.
    commands: Vec<(Command, usize)>,
    shared: Arc<Shared>,
    share: Share,
    server_began: Instant,
    /// The ticket of the step under way, and how far its body's last run got. That says nothing of what it found.
    progress: Mutex<(u64, Option<Progress>)>,
}

enum Progress {
    Ran {
        commands: usize,
        reply_bytes: usize,
        agenda: Agenda,
        charge: Charge,
    },
    /// The commands before this one would have run.
    Waits {
        at: usize,
        wait: Wait,
    },
}

/// What one transaction runs with.
#[derive(Clone)]
struct Step {
    range: Range<usize>,
    moment: Moment,
    dialect: Dialect,
    free_bytes: usize,
}

impl Batch {
    pub fn new(shared: Arc<Shared>, share: Share, server_began: Instant) -> Self {
        let job = Job { commands: Vec::new(), shared, share, server_began, progress: Mutex::default() };
        Self { job: Arc::new(job), done: 0, bytes: 0, limit: None, waiting_since: None, awaits_start: None }
    }

    pub fn is_empty(&self) -> bool {
        self.done == self.job.commands.len()
    }

    /// It must run before it takes another command.
    pub fn is_full(&self) -> bool {
        self.job.commands.len() == MAX_COMMANDS
            || self.bytes >= MAX_REQUEST_BYTES
            || matches!(self.job.commands.last(), Some((Command::Exec(..), _)))
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    pub fn unrun(&self) -> impl Iterator<Item = &Command> {
        self.job.commands[self.done..].iter().map(|(command, _)| command)
    }

    pub fn push(&mut self, command: Command, bytes: usize) {
        Arc::get_mut(&mut self.job).expect("no transaction is running").commands.push((command, bytes));
        self.bytes += bytes;
    }

    /// Runs the next commands as one transaction, and queues their replies. It may instead wait for something that
    /// they need. `charge` is the connection's.
    pub async fn step(
        &mut self,
        session: &Session,
        channel: &mut Channel,
        charge: &mut Charge,
    ) -> Result<(), TenantLeft> {
        if std::mem::take(&mut channel.flight.has_woken) {
            // A command that has run here cannot follow the tenant. If this fails, the next one finds out why.
            let _ = Box::pin(channel.in_time(session.check())).await;
        }
        let mut count = self.limit.unwrap_or(usize::MAX).min(self.job.commands.len() - self.done);
        let first_write = self.unrun().take(count).position(Command::may_write);
        match first_write {
            Some(_) if channel.may_write() => {}
            Some(0) => {
                self.advance(1);
                channel.reply(Cause::Late.reply());
                return Ok(());
            }
            Some(reads) => count = reads,
            None => {}
        }
        self.run_until(self.done + count, session, channel, charge).await
    }

    async fn run_until(
        &mut self,
        end: usize,
        session: &Session,
        channel: &mut Channel,
        charge: &mut Charge,
    ) -> Result<(), TenantLeft> {
        let commands = || self.job.commands[self.done..end].iter().map(|(command, _)| command);
        if channel.arrived.is_none()
            && !commands().any(Command::may_write)
            && commands().flat_map(Command::keys).nth(LEAST_EARLY_KEYS - 1).is_some()
        {
            channel.arrived = channel.sending_during(session.arrived()).await;
        }
        let timeline = &self.job.shared.timeline;
        let ticket = timeline.ticket();
        let step = Step {
            range: self.done..end,
            moment: Moment::new(session, channel.now, ticket),
            dialect: channel.dialect,
            free_bytes: keelbox_enclave::FREE_BYTES.saturating_sub(channel.backlog_bytes()),
        };
        *self.job.progress.lock() = (ticket, None);
        let (job, arrived) = (self.job.clone(), channel.arrived.clone());
        let parts = || prefetch::parts(commands(), timeline.has_had_meta());
        let submission = session.submit_many(move |txn| job.run(txn, &step), arrived.as_ref(), parts);
        let Ok(pending) = channel.in_time(submission).await else {
            self.give_up(end, session, channel);
            return Ok(());
        };
        if pending.is_failed() && has_ended(session) {
            return Err(TenantLeft);
        }
        // Until a later command has run, reads can be run again in their place. Their watches would not last.
        let is_watching = commands().any(|it| matches!(it, Command::Exec(watches, _) if !watches.is_empty()));
        // Amid a pipeline, each such wait would cost the commands behind it a whole commit.
        let may_wait = !is_watching && (channel.input.is_empty() || !channel.awaits_gate());
        if may_wait && channel.in_time(pending.saw_undone_write()).await == Ok(true) {
            return Ok(());
        }
        let progress = self.job.progress.lock().1.take().filter(|_| !pending.is_failed());
        match progress {
            Some(Progress::Ran { commands, reply_bytes, agenda, charge: replies_charge }) => {
                if !agenda.is_empty() {
                    sweeper::schedule(&self.job.shared, session, agenda);
                }
                let (writers, request_bytes) = self.advance(commands);
                if writers != 0 {
                    self.job.shared.sweeper.note_write();
                }
                let ticket = agenda.unstarted.map(|_| ticket);
                channel.push(Gated { pending, commands, writers, ticket }, request_bytes + reply_bytes);
                charge.merge(replies_charge);
            }
            Some(Progress::Waits { at, wait: Wait::Room(_) | Wait::Store }) if at > 0 => {
                self.limit = Some(at)
            }
            Some(Progress::Waits { wait, .. }) => {
                if let Err(error) = Box::pin(self.wait(wait, session, channel)).await {
                    if has_ended(session) {
                        return Err(TenantLeft);
                    }
                    // It had no effect, whatever became of the ledger's answer.
                    let error = if let Error::Unknown(why) = error { Error::TryAgain(why) } else { error };
                    let commands =
                        if matches!(wait, Wait::Room(_) | Wait::Store) { 1 } else { end - self.done };
                    self.advance(commands);
                    (0..commands).for_each(|_| channel.reply(Reply::failure(&error, false)));
                }
            }
            None if end - self.done > 1 && pending.is_failed() => self.limit = Some(1),
            None => {
                let commands = end - self.done;
                let (writers, request_bytes) = self.advance(commands);
                channel.push(Gated { pending, commands, writers, ticket: None }, request_bytes);
            }
        }
        Ok(())
    }

    /// Answers a step whose submission has been dropped. Its body may be running on another thread, and undoes itself
    /// unless it has already got to its end.
    fn give_up(&mut self, end: usize, session: &Session, channel: &mut Channel) {
        let (_, progress) = std::mem::replace(&mut *self.job.progress.lock(), (NO_TICKET, None));
        let mut ran = 0;
        if let Some(Progress::Ran { commands, agenda, .. }) = progress {
            if !agenda.is_empty() {
                sweeper::schedule(&self.job.shared, session, agenda);
            }
            ran = commands;
        }
        let count = end - self.done;
        let (writers, _) = self.advance(count);
        for index in 0..count {
            let is_in_doubt = index < ran && writers >> index & 1 == 1;
            let error = if is_in_doubt { Error::Unknown } else { Error::TryAgain };
            channel.first.may_have_effect |= is_in_doubt;
            channel.reply(Reply::failure(&error(flight::lateness()), true));
        }
    }

    /// A watch says nothing until a transaction asks it, so it need not pass the gate.
    pub async fn watch(
        &mut self,
        keys: Vec<Bytes>,
        session: &Session,
        channel: &mut Channel,
    ) -> Result<Vec<Watched>, Error> {
        let keys = Arc::new(keys);
        loop {
            let moment = Moment::new(session, channel.now, self.job.shared.timeline.ticket());
            let outcome = Arc::new(Mutex::new(None));
            let (shared, keys, noted) = (self.job.shared.clone(), keys.clone(), outcome.clone());
            let body = move |txn: &mut Txn| {
                let mut keyspace = Keyspace::new(txn, &shared.timeline, moment);
                *noted.lock() = Some(match watch_all(&mut keyspace, &keys) {
                    Ok(watches) => Ok(watches),
                    Err(Stop::Region(error)) => return Err(error),
                    Err(Stop::Wait(wait)) => Err(wait),
                    Err(Stop::Reply(_)) => unreachable!("a key that cannot be read is left to `EXEC`"),
                });
                Ok(())
            };
            let pending = channel.in_time(session.submit(body)).await?;
            if pending.is_failed() {
                return Err(channel.in_time(pending).await?.expect_err("it has failed"));
            }
            let Some(watches) = outcome.lock().take() else {
                return Err(Error::try_again("the watch failed"));
            };
            let waited = match watches {
                Ok(watches) => Ok(Some(watches)),
                Err(wait) => self.wait(wait, session, channel).await.map(|()| None),
            };
            if let Some(done) = waited.transpose() {
                self.waiting_since = None;
                return done;
            }
        }
    }

    /// Passes over commands that have their replies, and returns which may write and their size.
    fn advance(&mut self, commands: usize) -> (Writers, usize) {
        let ran = &self.job.commands[self.done..][..commands];
        let writers = ran.iter().rfold(0, |all, (command, _)| all << 1 | Writers::from(command.may_write()));
        let bytes: usize = ran.iter().map(|(_, bytes)| bytes).sum();
        (self.done, self.bytes, self.waiting_since) = (self.done + commands, self.bytes - bytes, None);
        self.awaits_start = None;
        if self.is_empty() {
            (self.done, self.limit) = (0, None);
            match Arc::get_mut(&mut self.job) {
                Some(job) => job.commands.clear(),
                None => {
                    *self = Self::new(self.job.shared.clone(), self.job.share.clone(), self.job.server_began)
                }
            }
        }
        (writers, bytes)
    }

    async fn wait(&mut self, wait: Wait, session: &Session, channel: &mut Channel) -> Result<(), Error> {
        let timeline = &self.job.shared.timeline;
        let waited = self.waiting_since.get_or_insert_with(Instant::now).elapsed();
        match wait {
            Wait::Nothing => {}
            Wait::Time if let Some(now) = channel.now => channel.in_time(session.await_time(now)).await??,
            Wait::Time => {
                // One answer serves all the requests that are here by now, and confirms their reads too.
                channel.read_what_has_come().await;
                channel.arrived = channel.sending_during(session.arrived()).await;
                channel.now = Some(channel.in_time(timeline.now(session)).await??);
            }
            Wait::Start => {
                self.awaits_start = Some(timeline.await_start());
                channel.in_time(timeline.now(session)).await??;
            }
            Wait::InheritedTime => channel.in_time(timeline.inherit(session)).await??,
            Wait::Flush if waited > FLUSH_PATIENCE => {
                return Err(Error::TryAgain("a FLUSHDB is under way".into()));
            }
            Wait::Flush => channel.in_time(sleep(FLUSH_POLL)).await?,
            Wait::Store if waited > STORE_PATIENCE => {
                return Err(Error::try_again(
                    "writes are turned away, so the end of a lifetime cannot be stored",
                ));
            }
            Wait::Store => {
                channel.in_time(sleep(STORE_POLL)).await?;
                channel.in_time(session.check()).await??;
            }
            Wait::Room(_) if waited > ROOM_PATIENCE => return Err(Exhausted.into()),
            Wait::Room(bytes) => drop(channel.in_time(session.share().charge(bytes)).await??),
        }
        Ok(())
    }
}

/// A connection can be dropped in the middle of a step, whose body must then undo itself.
impl Drop for Batch {
    fn drop(&mut self) {
        *self.job.progress.lock() = (NO_TICKET, None);
    }
}

fn watch_all(keyspace: &mut Keyspace, keys: &[Bytes]) -> Result<Vec<Watched>> {
    keyspace.margin_millis = Some(READ_MARGIN_MILLIS);
    let watch = |key| {
        keyspace.txn.spend(KEY_WORK)?;
        keyspace.watch(key)
    };
    keys.iter().map(watch).collect()
}

impl Job {
    /// The transaction's body.
    fn run(&self, txn: &mut Txn, step: &Step) -> Result<Answers, TxnError> {
        // An earlier run's replies are gone, and their charge must go too.
        self.report(step, None);
        loop {
            let mut call = Call {
                keys: Keyspace::new(txn, &self.shared.timeline, step.moment),
                room: Room::new(&self.share, step.free_bytes),
                cursors: &self.shared.cursors,
                dialect: step.dialect,
                server_began: self.server_began,
            };
            let mut answers = Answers { replies: Vec::with_capacity(step.range.len()), presumed: Vec::new() };
            let outcome = self.run_commands(&mut call, step, &mut answers).and_then(|()| call.keys.finish());
            let commands = answers.replies.len();
            let progress = match outcome {
                Ok(()) => {
                    let reply_bytes = answers.replies.iter().map(Reply::bytes).sum();
                    Progress::Ran {
                        commands,
                        reply_bytes,
                        agenda: call.keys.agenda,
                        charge: call.room.charge,
                    }
                }
                Err(Stop::Region(error)) => return Err(error),
                Err(Stop::Reply(_)) => unreachable!("a command's own error is its reply"),
                Err(Stop::Wait(wait)) => {
                    txn.rollback();
                    if wait == Wait::Nothing {
                        continue;
                    }
                    Progress::Waits { at: commands, wait }
                }
            };
            if !self.report(step, Some(progress)) {
                txn.rollback();
            }
            return Ok(answers);
        }
    }

    /// Says whether the step is still wanted. One that has timed out may be running on.
    fn report(&self, step: &Step, progress: Option<Progress>) -> bool {
        let (ticket, reported) = &mut *self.progress.lock();
        if *ticket == step.moment.ticket {
            *reported = progress;
        }
        *ticket == step.moment.ticket
    }

    fn run_commands(&self, call: &mut Call, step: &Step, answers: &mut Answers) -> Result<()> {
        let commands = &self.commands[step.range.clone()];
        // Only once, since long values end a transaction after a few of its keys.
        if step.range.start == 0 {
            let gets = commands.iter().map(|(command, _)| command).take_while(|command| command.is_get());
            call.keys.txn.read_ahead(Space::Records, gets.flat_map(Command::keys).map(|key| &key[..]))?;
        }
        let mut is_alone = false;
        for (index, (command, request_bytes)) in commands.iter().enumerate() {
            // The quota judges a transaction as a whole, so a write that might not fit must be alone in one.
            is_alone = is_alone || command.may_write() && !call.keys.txn.has_room_for(*request_bytes as u64);
            if is_alone && index > 0 {
                break;
            }
            answers.replies.push(command.run(call)?);
            answers.presumed.extend(call.keys.presumed_until.take().map(|until| (index, until)));
            if call.room.taken_bytes() >= STEP_REPLY_BYTES
                || call.keys.txn.work() >= STEP_WORK
                || call.keys.is_flushing()
            {
                break;
            }
        }
        Ok(())
    }
}
