//! The body of a batch's transaction, which may run several times, and on another thread.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use keelbox_enclave::{
    Blob, Charge, KEY_WORK, LedgerTime, SLICE_WORK, Session, Space, Strain, Txn, TxnError,
};
use keelbox_volume::Guard;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    cold::Errands,
    once::{Entered, Once, Recalled},
};
use crate::{
    Server,
    batch::{Batch, Blocked, Kind, Tag},
    commands::{self, Call, Command, blocking::Waiting},
    keyspace::{Agenda, Keyspace, Moment, READ_MARGIN_MILLIS, Result, Stop, Wait, Watched},
    reply::Reply,
    room::Room,
    stay::{
        Stay,
        hub::{Post, Stake},
        lines::{Lack, Ticket},
    },
    sweeper,
    tenants::Shared,
};

/// A transaction takes no more commands once it has this much, so that its runner can check its backlog.
const STEP_REPLY_BYTES: usize = 128 << 10;
const STEP_WORK: u64 = SLICE_WORK / 4;

/// What a transaction's body shares with its runner.
pub struct Job {
    pub server: Arc<Server>,
    pub session: Session,
    is_read_only: bool,
    pub shared: Arc<Shared>,
    pub stay: Arc<Stay>,
    /// That of a run, which gets early answers.
    pub guard: Option<Guard>,
    pub errands: Errands,
    /// The step under way has gone to the disk.
    pub is_cold: AtomicBool,
    /// The ticket of the step under way, and how far its body's last run got. That says nothing of what it found.
    progress: Mutex<Option<(u64, Option<Progress>)>>,
}

pub enum Progress {
    Ran {
        requests: usize,
        reply_bytes: usize,
        written_entries: usize,
        agenda: Agenda,
        ticket: u64,
        charge: Charge,
        has_published: bool,
        stake: Option<Stake>,
        /// What [`Answer::Unstored`](crate::batch::Answer::Unstored) is to say, if anything.
        unstored: Option<Option<u64>>,
        entered: Option<Entered>,
        /// The values of the replies that are [unread](Reply::Unread), by index, and the generation that has found them.
        unread: (u64, Vec<(usize, Blob)>),
    },
    /// The docket has the replies to so many requests.
    Recalled {
        requests: usize,
        reply_bytes: usize,
        previewed: Option<Tag>,
    },
    /// So many requests in doubt have not run, and will not.
    Refused(Strain, usize),
    /// So many requests in doubt must not run.
    Unproven(usize),
    Watched(Vec<Watched>),
    /// A blocking command has found nothing, in this generation.
    Lacks {
        lacks: Vec<Lack>,
        blocked: Blocked,
        generation: u64,
        agenda: Agenda,
    },
    /// The guard has admitted nothing, or the client must log in again before it writes.
    Barred,
    /// The requests before this one would have run.
    Waits {
        at: usize,
        wait: Wait,
    },
}

/// What one transaction runs with.
pub struct Step {
    pub batch: Arc<Batch>,
    pub range: Range<usize>,
    pub watched: Option<Arc<Vec<Watched>>>,
    /// Nobody has watched the keys of its `EXEC` since an earlier owner did, so they count as changed.
    pub has_lost_watches: bool,
    pub moment: Moment,
    pub free_bytes: usize,
    /// That of a blocking command.
    pub ticket: Option<Ticket>,
    /// See [`Waiting::passes_others`].
    pub passes_others: bool,
    pub once: Option<Box<Once>>,
    pub may_leave_unread: bool,
}

/// What a transaction gives back.
#[derive(Default)]
pub struct Ran {
    pub replies: Vec<Reply>,
    /// The replies that hold only if the ledger's time is no later than this, with their indexes.
    pub presumed: Vec<(u64, usize)>,
    pub post: Option<Box<Post>>,
}

impl Job {
    pub fn new(server: &Arc<Server>, session: Session, guard: Option<Guard>) -> Arc<Self> {
        let (shared, stay) = server.tenants.join(&session);
        let (is_read_only, session) = (session.is_read_only(), session.allowing_upkeep());
        Arc::new(Self {
            server: server.clone(),
            session,
            is_read_only,
            shared,
            stay,
            guard,
            errands: Errands::default(),
            is_cold: false.into(),
            progress: Mutex::default(),
        })
    }

    /// `now` is a time of the ledger's that is no earlier than the step's requests.
    pub fn begin_step(&self, now: Option<LedgerTime>) -> Moment {
        let ticket = self.shared.timeline.ticket();
        *self.progress.lock() = Some((ticket, None));
        Moment::new(&self.session, now, ticket)
    }

    /// A body that has not got to its end by now undoes itself.
    pub fn end_step(&self) -> Option<Progress> {
        self.is_cold.store(false, Relaxed);
        self.progress.lock().take()?.1
    }

    /// When this host last found that it had been frozen with its clock.
    pub fn last_thaw(&self) -> Option<Instant> {
        self.server.enclave.env().ledger.thaw().last()
    }

    pub fn schedule(&self, agenda: Agenda) {
        if !agenda.is_empty() {
            sweeper::schedule(&self.shared, &self.session, agenda);
        }
    }

    pub fn run(&self, txn: &mut Txn, step: &Step) -> Result<Ran, TxnError> {
        // An earlier run's replies are gone, and their charge must go too.
        self.report(step, None);
        if let Some(guard) = &self.guard
            && !guard.admits(txn)?
        {
            self.report(step, Some(Progress::Barred));
            return Ok(Ran::default());
        }
        let tenure = self.session.tenure();
        match step
            .once
            .as_ref()
            .map_or(Ok(Recalled::Nothing), |once| once.recall(txn, tenure, step.range.len()))?
        {
            Recalled::Nothing => {}
            Recalled::Replies(ran, previewed) => {
                let (requests, reply_bytes) = (ran.replies.len(), ran.replies.iter().map(Reply::bytes).sum());
                self.report(step, Some(Progress::Recalled { requests, reply_bytes, previewed }));
                return Ok(ran);
            }
            Recalled::Refused(strain, requests) => {
                self.report(step, Some(Progress::Refused(strain, requests)));
                return Ok(Ran::default());
            }
            Recalled::Unproven(requests) => {
                self.report(step, Some(Progress::Unproven(requests)));
                return Ok(Ran::default());
            }
        }
        let early = self.guard.as_ref().map(|guard| &guard.early);
        loop {
            txn.select(step.batch.database);
            let mut call = Call {
                keys: Keyspace::new(txn, &self.shared.timeline, step.moment),
                room: Room::new(self.session.share(), step.free_bytes),
                cursors: &self.shared.cursors,
                stay: &self.stay,
                waiting: step.waiting(),
                dialect: step.batch.dialect,
                server_began: self.server.began,
                sandboxes: &self.shared.sandboxes,
                has_raised: false,
                is_in_script: false,
                has_run_script: false,
                has_unstored_script: false,
                is_read_only: self.is_read_only,
                may_leave_unread: step.may_leave_unread,
            };
            call.keys.least_margin_millis =
                early.map_or(0, |it| it.margin().as_millis().try_into().unwrap_or(u64::MAX));
            let mut ran =
                Ran { replies: Vec::with_capacity(step.range.len()), presumed: Vec::new(), post: None };
            let mut progress = match step.run(call, &mut ran) {
                Ok(progress) => progress,
                Err(Stop::Region(error)) => return Err(error),
                Err(Stop::Reply(_)) => unreachable!("a command's own error is its reply"),
                Err(Stop::Wait(wait)) => {
                    txn.rollback();
                    if wait == Wait::Nothing {
                        continue;
                    }
                    Progress::Waits { at: ran.replies.len(), wait }
                }
            };
            if let (Some(once), Progress::Ran { entered, unstored, stake, .. }) = (&step.once, &mut progress)
            {
                *entered = once.enter(txn, tenure, step, &ran, unstored.is_none())?;
                match entered {
                    // The next owner may acknowledge its messages, though this one has delivered none.
                    Some(Entered { next: Some(_), .. }) => {
                        *stake = ran.post.as_ref().map(|post| post.stake())
                    }
                    Some(_) => {}
                    None => {
                        txn.rollback();
                        (progress, ran) = (Progress::Barred, Ran::default());
                    }
                }
            }
            if let Some((early, until)) = early.zip(ran.presumed.iter().map(|(until, ..)| *until).min()) {
                early.presume(LedgerTime::from_millis(until));
            }
            if !self.report(step, Some(progress)) {
                txn.rollback();
                ran.post = None;
            }
            return Ok(ran);
        }
    }

    /// Says whether the step is still wanted. One that has timed out may be running on.
    fn report(&self, step: &Step, progress: Option<Progress>) -> bool {
        let under_way = &mut *self.progress.lock();
        let wanted = under_way.as_mut().filter(|(ticket, _)| *ticket == step.moment.ticket);
        wanted.map(|(_, reported)| *reported = progress).is_some()
    }
}

impl Step {
    fn waiting(&self) -> Option<Waiting> {
        let Kind::Blocking(attempt) = self.batch.kind else { return None };
        Some(Waiting {
            attempt,
            ticket: self.ticket?,
            passes_others: self.passes_others,
            lacks: Vec::new(),
            blocked: Blocked::default(),
        })
    }

    fn run(&self, mut call: Call, ran: &mut Ran) -> Result<Progress> {
        let commands = self.batch.commands_of(self.range.clone());
        match self.batch.kind {
            Kind::Watch(_) => return watch_all(&mut call.keys, &commands[0]).map(Progress::Watched),
            Kind::Exec(_) => {
                let watches =
                    (!self.has_lost_watches).then(|| self.watched.as_ref().map_or(&[][..], |it| it));
                let reply = commands::exec(&mut call, watches, commands)?;
                ran.add(reply, &mut call);
            }
            // The gate confirms that this is where messages are published.
            Kind::Subscribe => ran.replies.push(Reply::OK),
            _ => self.run_commands(&mut call, commands, ran)?,
        }
        call.keys.finish()?;
        if call.has_run_script {
            call.sandboxes.end_trials();
        }
        if let Some(Waiting { lacks, blocked, .. }) = call.waiting.filter(|it| !it.lacks.is_empty())
            && matches!(ran.replies[..], [Reply::Aborted])
        {
            return Ok(Progress::Lacks {
                lacks,
                blocked,
                generation: call.keys.txn.generation(),
                agenda: call.keys.agenda,
            });
        }
        if !call.keys.published.is_empty() {
            // A look takes the region's lock, so that posts are in the order of their transactions.
            call.keys.txn.count_bounds([]);
            ran.post = Post::of(std::mem::take(&mut call.keys.published)).map(Box::new);
        }
        Ok(Progress::Ran {
            requests: ran.replies.len(),
            reply_bytes: ran.replies.iter().map(Reply::bytes).sum(),
            written_entries: call.keys.txn.written_entries(),
            agenda: call.keys.agenda,
            ticket: self.moment.ticket,
            charge: call.room.charge,
            has_published: ran.post.is_some(),
            entered: None,
            unread: (call.keys.txn.generation(), ran.unread()),
            unstored: call
                .has_unstored_script
                .then(|| call.keys.earlier_script_flushes().map(Some))
                .transpose()?,
            stake: ran.post.as_ref().filter(|_| call.keys.txn.has_effect()).map(|post| post.stake()),
        })
    }

    fn run_commands(&self, call: &mut Call, commands: &[Command], ran: &mut Ran) -> Result<()> {
        // Only once, since long values end a transaction after a few of its keys.
        if self.range.start == 0 {
            let gets = commands.iter().take_while(|command| command.is_get());
            call.keys.txn.read_ahead(Space::Records, gets.flat_map(Command::keys).map(|key| &key[..]))?;
        }
        let mut is_alone = false;
        for (index, command) in commands.iter().enumerate() {
            // The quota judges a transaction as a whole, so a write that might not fit must be alone in one.
            is_alone = is_alone || command.may_write() && !call.keys.txn.has_room_for(command.bytes() as u64);
            if is_alone && index > 0 {
                break;
            }
            ran.add(command.run(call)?, call);
            if call.room.taken_bytes() >= STEP_REPLY_BYTES || call.keys.txn.work() >= STEP_WORK {
                break;
            }
        }
        Ok(())
    }
}

impl Ran {
    fn unread(&self) -> Vec<(usize, Blob)> {
        let unread = self.replies.iter().enumerate().filter_map(|(index, reply)| match reply {
            Reply::Unread(value) => Some((index, (**value).clone())),
            _ => None,
        });
        unread.collect()
    }

    fn add(&mut self, reply: Reply, call: &mut Call) {
        self.presumed.extend(call.keys.presumed_until.take().map(|until| (until, self.replies.len())));
        self.replies.push(reply);
    }
}

fn watch_all(keyspace: &mut Keyspace, command: &Command) -> Result<Vec<Watched>> {
    keyspace.margin_millis = Some(READ_MARGIN_MILLIS);
    let watch = |key| {
        keyspace.txn.spend(KEY_WORK)?;
        keyspace.watch(key)
    };
    command.keys().map(watch).collect()
}
