//! What a leader does during one term: it turns many clients' batches into few log entries.
//!
//! Batches gather into rounds. A round with writes is one entry, and a round without is one ReadIndex. Either
//! proves that this replica still led after the round's batches had arrived, so their reads may be answered
//! from the state once the round is over. Rounds end in order, and when one fails it is tried again with all
//! those behind it, so no record is judged ahead of one that its client sent earlier.

use std::{
    collections::VecDeque,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use keelbox_chain::TenantName;
use keelbox_machine::level::{FleetLevel, Level};
use openraft::{
    LinearizerOption, ReadPolicy, ServerState, async_runtime::WatchReceiver, impls::OneshotResponder,
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, sleep, timeout},
};

use super::{
    collector::{self, Errand, Errands},
    incarnation::Incarnation,
    presence::{MAX_GRACE, Presence},
};
use crate::{
    LedgerTime,
    protocol::{Answer, Laden, Tenure, Term, Write},
    raft::{Encoded, Raft, term_of},
    state::{Command, MAX_TIME_STEP},
};

/// Rounds under way at once. More batches wait, and so make the next round larger.
const USUAL_ROUNDS: usize = 4;
/// The same for a round that is full, or that comes this long after the last, as on a slow disk.
const MAX_ROUNDS: usize = 8;
const ROUND_GAP: Duration = Duration::from_micros(400);
/// A round closes once it has this many writes, or this many bytes of records. A follower has only seconds to receive it.
const ROUND_WRITES: usize = 1024;
pub(super) const ROUND_BYTES: usize = 512 << 10;
const TICK: Duration = Duration::from_millis(50);
/// An idle leader writes an empty entry this often, so that the history ages and the horizon moves.
const IDLE_ENTRY: Duration = MAX_TIME_STEP.checked_div(2).unwrap();
const QUORUM_DEADLINE: Duration = Duration::from_secs(1);
/// A round that has taken this long may never end.
const STUCK: Duration = Duration::from_millis(300);
const RETRY: Duration = Duration::from_millis(5);

pub(super) struct Leader {
    pub tenure: Tenure,
    pub presence: Mutex<Presence>,
    pub began: Instant,
    /// A member has become ready to witness since the last muster.
    pub has_new_start: AtomicBool,
    /// When the oldest round under way began.
    oldest_round: Mutex<Option<Instant>>,
    /// Each link has only so many batches under way.
    submissions: mpsc::UnboundedSender<Submission>,
    /// A group of one has no witnesses to collect from.
    errands: Option<Errands>,
}

pub(super) struct Submission {
    pub writes: Vec<Write>,
    done: oneshot::Sender<Written>,
}

/// The answers to a submission's writes.
pub(super) type Written = Vec<Answer>;

impl Leader {
    /// Gives the answers to `writes` once reads may be answered too, or nothing if the tenure ends first.
    pub fn submit(&self, writes: Vec<Write>) -> oneshot::Receiver<Written> {
        let (done, answers) = oneshot::channel();
        self.propose(Submission { writes, done });
        answers
    }

    /// [`submit`](Self::submit) for writes that may end generations, and for reads of these `heads`.
    pub fn submit_collected(&self, writes: Vec<Write>, heads: Vec<TenantName>) -> oneshot::Receiver<Written> {
        let needs_nothing = writes.is_empty() && heads.is_empty();
        let Some(errands) = self.errands.as_ref().filter(|_| !needs_nothing) else {
            return self.submit(writes);
        };
        let (done, answers) = oneshot::channel();
        errands.add(Errand { submission: Submission { writes, done }, heads });
        answers
    }

    /// Returns once the tenure is over.
    pub async fn ended(&self) {
        self.submissions.closed().await;
    }

    pub fn propose(&self, submission: Submission) {
        drop(self.submissions.send(submission));
    }

    /// How long ago it last knew that it could serve.
    pub fn serving(&self, raft: &Raft) -> Option<Duration> {
        let (oldest, metrics) = (*self.oldest_round.lock(), raft.metrics());
        let metrics = metrics.borrow_watched();
        // A lone voter is its own quorum, but sends no heartbeat that would renew the time of it.
        let is_alone = metrics.membership_config.membership().voter_ids().count() == 1;
        let unconfirmed =
            if is_alone { Duration::ZERO } else { openraft::Instant::elapsed(&*metrics.last_quorum_acked?) };
        let waited = oldest.map_or(Duration::ZERO, |oldest| oldest.elapsed());
        Some(waited.max(unconfirmed))
    }
}

/// Takes batches for each term that this replica leads.
pub(super) async fn hold(incarnation: Arc<Incarnation>, raft: Raft) -> io::Result<()> {
    let mut metrics = raft.server_metrics();
    loop {
        let term = term_led(&metrics.borrow_watched());
        let changed = async {
            while term_led(&metrics.borrow_watched()) == term {
                metrics.changed().await.map_err(io::Error::other)?;
            }
            io::Result::Ok(())
        };
        let Some(term) = term else {
            changed.await?;
            continue;
        };
        tokio::select! {
            biased;
            changed = changed => changed?,
            ended = lead(&incarnation, &raft, term) => ended?,
        }
        incarnation.leader.send_replace(None);
    }
}

/// Takes batches whenever there is a quorum. Without one, clients keep their calls to themselves.
async fn lead(incarnation: &Incarnation, raft: &Raft, term: Term) -> io::Result<()> {
    for stretch in u64::from(u32::from_le_bytes(incarnation.group.process.machine.random())).. {
        await_quorum(raft).await;
        // Before the first notice, since a client takes the level in that for the fleet's.
        incarnation.group.process.machine.levels.hear_at_least(incarnation.store.state.lock().stored.level);
        let mut decrees_shared = 0;
        incarnation.share_roster(&mut decrees_shared);
        tracing::info!(group = incarnation.group.number, term = term.number, "leading");
        let (submissions, queue) = mpsc::unbounded_channel();
        let (errands, collector) = collector::new();
        let outage = incarnation.led_at.lock().map_or(MAX_GRACE, |at| at.elapsed());
        let (tenure, presence) = (Tenure { term, stretch }, Mutex::new(Presence::new(outage)));
        let leader = Arc::new(Leader {
            tenure,
            presence,
            began: Instant::now(),
            has_new_start: false.into(),
            oldest_round: Mutex::default(),
            submissions,
            errands: incarnation.has_witnesses().then_some(errands),
        });
        incarnation.leader.send_replace(Some(leader.clone()));
        incarnation.keep_time();
        let (now, logged) = (Instant::now(), incarnation.store.state.lock().stored.time);
        let proposer = Proposer {
            incarnation,
            raft,
            leader: &leader,
            last_entry: now,
            last_enrolment: now,
            is_muster_due: true,
            starts: incarnation.recovery.lock().starts().clone(),
            stamped: (now, logged),
            decrees_shared,
            level_told: Level::FIRST,
        };
        tokio::select! {
            biased;
            () = collector.run(incarnation, &leader), if incarnation.has_witnesses() => {}
            ended = proposer.run(queue) => ended?,
        }
        tracing::warn!(
            group = incarnation.group.number,
            term = term.number,
            "the leader has lost its quorum"
        );
        incarnation.leader.send_replace(None);
    }
    Ok(())
}

async fn await_quorum(raft: &Raft) {
    while read_index(raft).await.is_none() {
        sleep(RETRY).await;
    }
}

fn read_index(raft: &Raft) -> Attempt {
    let (raft, how) =
        (raft.clone(), LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(QUORUM_DEADLINE));
    async move { raft.ensure_linearizable(how).await.ok().map(|_| Vec::new()) }.boxed()
}

fn term_led(metrics: &openraft::metrics::RaftServerMetrics<crate::raft::Types>) -> Option<Term> {
    (metrics.state == ServerState::Leader).then(|| term_of(metrics.vote.leader_id))
}

struct Round {
    /// Its writes, until they have moved into `command`.
    writes: Vec<Write>,
    bytes: usize,
    command: Option<Arc<Command>>,
    /// Each submission's number of writes, and where its answers go.
    waiting: Vec<(usize, oneshot::Sender<Written>)>,
    began: Instant,
}

impl Round {
    fn new() -> Self {
        Self { writes: Vec::new(), bytes: 0, command: None, waiting: Vec::new(), began: Instant::now() }
    }

    fn is_full(&self) -> bool {
        self.writes.len() >= ROUND_WRITES || self.bytes >= ROUND_BYTES
    }

    fn add(&mut self, Submission { writes, done }: Submission) {
        for write in &writes {
            self.bytes += match write {
                Write::Rows(_, rows) => rows.iter().map(Laden::size).sum(),
                write => write.record().map_or(0, |record| record.bytes().len()),
            };
        }
        self.waiting.push((writes.len(), done));
        self.writes.extend(writes);
    }
}

/// A round's answers, or `None` if it has to be tried again.
type Attempt = BoxFuture<'static, Option<Vec<Answer>>>;

struct Proposer<'a> {
    incarnation: &'a Incarnation,
    raft: &'a Raft,
    leader: &'a Leader,
    last_entry: Instant,
    last_enrolment: Instant,
    /// The first round has one, so no read is answered from the last leader's.
    is_muster_due: bool,
    /// As of its last look at the members.
    starts: keelbox_ledger_client::Starts,
    /// When an entry last moved the log's time, and to what.
    stamped: (Instant, LedgerTime),
    decrees_shared: usize,
    level_told: Level,
}

impl Proposer<'_> {
    /// Returns when the quorum is lost.
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Submission>) -> io::Result<()> {
        let (mut rounds, mut attempts) = (VecDeque::new(), FuturesOrdered::<Attempt>::new());
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut next, mut is_time_due) = (Round::new(), false);
        loop {
            tokio::select! {
                biased;
                Some(answers) = attempts.next() => {
                    match answers {
                        // Raft dropped an entry that this one relied on. The clients will send everything again.
                        Some(answers) if answers.contains(&Answer::NotClosed) => return Ok(()),
                        Some(answers) => self.finish(rounds.pop_front().expect("an attempt has a round"), answers),
                        None => {
                            attempts.clear();
                            // openraft turns writes away unless a quorum has answered lately, as it may not have
                            // under load.
                            if !self.has_quorum().await {
                                return Ok(());
                            }
                            for round in &mut rounds {
                                attempts.push_back(self.attempt(round).await?);
                            }
                        }
                    }
                }
                _ = ticks.tick() => {
                    let stuck = rounds.front().is_some_and(|oldest: &Round| oldest.began.elapsed() > STUCK);
                    if stuck && !self.has_quorum().await {
                        return Ok(());
                    }
                    self.leader.presence.lock().tick(TICK);
                    if self.leader.has_new_start.swap(false, Relaxed) {
                        self.starts = self.incarnation.recovery.lock().starts().clone();
                    }
                    self.is_muster_due = self.muster().is_some();
                    is_time_due = self.is_time_due() || self.is_muster_due;
                }
                Some(first) = queue.recv(), if !next.is_full() => next.add(first),
            }
            while !next.is_full()
                && let Ok(more) = queue.try_recv()
            {
                next.add(more);
            }
            let is_spaced = rounds.back().is_some_and(|newest| newest.began.elapsed() >= ROUND_GAP);
            let most = if next.is_full() || is_spaced { MAX_ROUNDS } else { USUAL_ROUNDS };
            if (mem::take(&mut is_time_due) || !next.waiting.is_empty()) && rounds.len() < most {
                let mut round = Round { began: Instant::now(), ..mem::replace(&mut next, Round::new()) };
                attempts.push_back(self.attempt(&mut round).await?);
                rounds.push_back(round);
            }
            *self.leader.oldest_round.lock() = rounds.front().map(|oldest| oldest.began);
        }
    }

    fn is_time_due(&self) -> bool {
        self.last_entry.elapsed() >= IDLE_ENTRY
            || self.incarnation.clock.lock().reached() >= self.stamped.1 + IDLE_ENTRY
    }

    async fn has_quorum(&self) -> bool {
        timeout(QUORUM_DEADLINE, await_quorum(self.raft)).await.is_ok()
    }

    async fn attempt(&mut self, round: &mut Round) -> io::Result<Attempt> {
        if let Some(failed) = round.command.take() {
            round.writes = failed.writes.clone();
        }
        // Their answers come last, and go to nobody.
        round.writes.extend(self.incarnation.missing_decrees());
        round.writes.extend(self.enrolment());
        round.writes.extend(mem::take(&mut self.is_muster_due).then(|| self.muster()).flatten());
        let forcings = self.incarnation.owed();
        if round.writes.is_empty() && !self.is_time_due() && forcings.is_empty() {
            return Ok(read_index(self.raft));
        }
        let (config, now) = (&self.incarnation.group.process.config, Instant::now());
        let (then, time_then) = self.stamped;
        let mut time = self.incarnation.clock.lock().reached().max(time_then);
        if !forcings.is_empty() {
            // This entry dates them, and no follower has an estimate until it is applied.
            time = time.max(self.incarnation.clock.lock().reached_by_wall_clocks());
        }
        self.last_entry = now;
        if time > time_then {
            self.stamped = (now, time);
        }
        let command = Command {
            time,
            elapsed: (now - then).min(time.since_epoch() - time_then.since_epoch()),
            retention: config.retention,
            volume_bytes: config.volume_bytes,
            full: self.incarnation.group_is_full(),
            has_witnesses: self.incarnation.has_witnesses(),
            author: Some(self.incarnation.start),
            skips_slots: true,
            level: self.level(!forcings.is_empty()),
            forcings,
            writes: mem::take(&mut round.writes),
        };
        let encoded = Encoded::of(round.command.insert(Arc::new(command)));
        let (responder, response) = OneshotResponder::new_pair();
        self.raft.client_write_ff(encoded, Some(responder)).await.map_err(io::Error::other)?;
        Ok(async move { Some(response.await.ok()?.ok()?.data) }.boxed())
    }

    /// A write with the hosts that have been heard, and that the book lacks.
    fn enrolment(&mut self) -> Option<Write> {
        if self.last_enrolment.elapsed() < IDLE_ENTRY {
            return None;
        }
        self.last_enrolment = Instant::now();
        let (state, presence) = (self.incarnation.store.state.lock(), self.leader.presence.lock());
        let new = presence.hosts().filter(|it| !state.stored.hosts.enrolled.contains(*it));
        let new = Vec::from_iter(new.cloned());
        (!new.is_empty()).then_some(Write::Enrol(new))
    }

    /// A write with the starts and the hosts that the log has yet to name.
    fn muster(&self) -> Option<Write> {
        self.incarnation.wait.ended.get()?;
        let (state, presence) = (self.incarnation.store.state.lock(), self.leader.presence.lock());
        let hosts = state.stored.rewinds.muster.news(&self.starts, presence.hosts())?;
        Some(Write::Muster(self.starts.clone(), hosts))
    }

    /// A new fleet begins at its own release's level, and so has no upgrade to finish. A forced group may be as
    /// empty, but learns its level from the hosts.
    fn level(&self, is_forced: bool) -> Level {
        let process = &self.incarnation.group.process;
        let standing = process.machine.levels.standing();
        let is_new = !is_forced
            && !standing.fleet.is_confirmed
            && self.incarnation.store.state.lock().is_unused()
            && !process.directory.node().hears_an_older_release();
        if is_new { standing.newest } else { standing.needed() }
    }

    fn finish(&mut self, round: Round, answers: Vec<Answer>) {
        // Before any answer, so that each link sends the new decrees first.
        self.incarnation.share_roster(&mut self.decrees_shared);
        let writes = round.command.as_ref().map_or(&[][..], |command| &command.writes);
        self.incarnation.group.metrics.count(writes, &answers, round.began.elapsed());
        *self.incarnation.led_at.lock() = Some(round.began);
        let levels = &self.incarnation.group.process.machine.levels;
        let level_before = self.level_told;
        if round.command.is_some() {
            let level = self.incarnation.store.state.lock().stored.level;
            levels.hear(FleetLevel { level, is_confirmed: true });
            self.level_told = level;
        }
        if self.level_told != level_before
            || writes.iter().any(|write| {
                matches!(
                    write,
                    Write::Revoke(..) | Write::Enact(_) | Write::EnactSparing(_) | Write::Decrees(_)
                )
            })
        {
            // Every link looks at its notice again.
            self.incarnation.leader.send_modify(|_| ());
        }
        let mut answers = answers.into_iter();
        for (writes, done) in round.waiting {
            drop(done.send(answers.by_ref().take(writes).collect()));
        }
    }
}
