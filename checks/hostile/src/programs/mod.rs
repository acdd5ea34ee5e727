//! Programs under `keelbox run`, kept under load through every fault. What comes out of their gates is a history
//! of its own, which the same checker judges.

mod clients;
pub mod front;
mod run;
pub mod server;

pub use run::{Launcher, Role, Run, why_not_here};

use crate::recorder::Recorder;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use keelbox_fleet::{Cluster, Ports};
use keelbox_history::{Expect, History, Operation, Promise, Report, Tenant};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle, task::TaskTracker};

const CLIENTS_PER_PROGRAM: usize = 6;
const RESTART_PAUSE: Duration = Duration::from_millis(100);
/// An early program shares its tenant, so its keys begin far above the other program's.
const FIRST_EARLY_KEY: u64 = 1 << 40;
const LOST: i32 = 75;
const NEVER_STARTED: i32 = 125;

pub struct Program {
    pub tenant: Tenant,
    /// It has a run for each of these, and more only while it is cloned. The first holds its volume.
    roles: &'static [Role],
    first_key: u64,
    runs: Mutex<Vec<Arc<Run>>>,
    fresh_keys: AtomicU64,
    /// When its newest acknowledged write was sent.
    served: Mutex<Duration>,
}

pub struct Programs {
    pub all: Vec<Program>,
    recorder: Arc<Recorder>,
    launcher: Launcher,
    ports: Mutex<Ports>,
    operations: Mutex<Vec<Operation>>,
    stop: CancellationToken,
    clients: TaskTracker,
}

impl Programs {
    /// Runs a program for each of the tenants, and one with early answers for the first, until the handle is dropped.
    pub fn start(
        recorder: &Arc<Recorder>,
        cluster: &Cluster,
        tenants: &[Tenant],
        seed: u64,
    ) -> Result<(Arc<Self>, AbortOnDropHandle<()>)> {
        let program = |&tenant, roles, first_key| Program {
            tenant,
            roles,
            first_key,
            runs: Mutex::default(),
            fresh_keys: 0.into(),
            served: Mutex::default(),
        };
        let early =
            tenants.first().map(|it| program(it, &[Role::Back, Role::Front, Role::Front], FIRST_EARLY_KEY));
        let programs = Arc::new(Self {
            all: tenants.iter().map(|it| program(it, &[Role::Alone], 0)).chain(early).collect(),
            recorder: recorder.clone(),
            launcher: Launcher::new(cluster),
            ports: Ports::new()?.into(),
            operations: Mutex::default(),
            stop: CancellationToken::new(),
            clients: TaskTracker::new(),
        });
        let mut seeds = StdRng::seed_from_u64(seed);
        for index in (0..programs.all.len()).flat_map(|index| [index; CLIENTS_PER_PROGRAM]) {
            let (shared, rng) = (programs.clone(), StdRng::from_rng(&mut seeds));
            programs.clients.spawn(async move { clients::client(&shared, &shared.all[index], rng).await });
        }
        let keeper = tokio::spawn(programs.clone().keep_running());
        Ok((programs, AbortOnDropHandle::new(keeper)))
    }

    /// Starts a program again when it has ended, as a service manager would.
    async fn keep_running(self: Arc<Self>) {
        loop {
            for program in &self.all {
                let mut runs = program.runs.lock();
                runs.retain(|run| !self.has_ended(program, run));
                for &role in program.roles {
                    if runs.iter().filter(|run| run.role == role).count()
                        < program.roles.iter().filter(|it| **it == role).count()
                    {
                        runs.extend(self.recorder.require(Promise::Interface, self.launch(program, role)));
                    }
                }
            }
            sleep(RESTART_PAUSE).await;
        }
    }

    fn launch(&self, program: &Program, role: Role) -> Result<Arc<Run>> {
        let account = self.recorder.account(program.tenant);
        let (secret, port) = (account.secret.lock().clone(), self.ports.lock().take()?);
        self.launcher.serve(role, &account.name, &secret, port, self.recorder.now()).map(Arc::new)
    }

    /// No fault of a host or of the ledger may end a run, though one with early answers may restart its program. A rival, a new secret or a refusal may.
    fn has_ended(&self, program: &Program, run: &Run) -> bool {
        let Some((status, said)) = run.ended() else { return false };
        let account = self.recorder.account(program.tenant);
        let outdated = account.rotating.load(Relaxed) || *account.secret.lock() != run.secret;
        let was_refused =
            said.contains("the tenant is refused") && run.began < *account.refusable_until.lock();
        let had_cause = run.has_rival.load(Relaxed) || outdated || was_refused;
        let fair =
            run.was_stopped.load(Relaxed) || had_cause && matches!(status.code(), Some(LOST | NEVER_STARTED));
        let what = || format!("the program of {} ended with {status}: {said}", account.name);
        self.recorder.verify(Promise::Interface, fair, what);
        true
    }

    /// Starts a second run on the same volume.
    pub fn rival(&self, program: &Program) -> Result<Arc<Run>> {
        let mut runs = program.runs.lock();
        runs.push(self.launch(program, program.roles[0])?);
        runs.iter().filter(|run| run.role != Role::Front).for_each(|run| run.has_rival.store(true, Relaxed));
        runs.last().cloned().context("it was just added")
    }

    /// Waits until each program has had a write acknowledged that was sent from now on.
    pub async fn served(&self, cause: &str) -> bool {
        let from = self.recorder.now();
        let all = persist(PATIENCE, async || {
            self.all.iter().try_for_each(|program| {
                let name = &self.recorder.account(program.tenant).name;
                ensure!(*program.served.lock() > from, "the program of {name} does not answer {cause}");
                Ok(())
            })
        });
        self.recorder.require(Promise::Live, all.await).is_some()
    }

    /// Waits until every request has its outcome, and kills the programs, so that they start with empty caches.
    pub async fn stop_load(&self) {
        self.stop.cancel();
        self.clients.close();
        self.clients.wait().await;
        self.all.iter().flat_map(Program::runs).for_each(|run| run.kill());
    }

    pub async fn read_back(&self) {
        let each = async |program: &Program| {
            let read = clients::read_back(self, program, &mut StdRng::seed_from_u64(0)).await;
            let name = &self.recorder.account(program.tenant).name;
            self.recorder
                .require(Promise::Live, read.with_context(|| format!("cannot read {name}'s volume back")));
        };
        futures::future::join_all(self.all.iter().map(each)).await;
    }

    pub fn check(&self) -> Report {
        let operations = std::mem::take(&mut *self.operations.lock());
        let history = self.recorder.with_history(|records| {
            let silences = records.expectations.iter().filter(|expected| expected.expect == Expect::Silent);
            let (expectations, ledger_round_trip) = (silences.cloned().collect(), records.ledger_round_trip);
            History { operations, expectations, ledger_round_trip, ..History::default() }
        });
        let mut report = keelbox_history::check(&history);
        report.violations.iter_mut().for_each(|violation| violation.what.insert_str(0, "through a gate, "));
        let (count, operations, writes) = (self.all.len(), report.operations, report.acknowledged_writes);
        println!(
            "{count} gated programs took {operations} of the operations, and acknowledged {writes} writes"
        );
        report
    }
}

impl Program {
    pub fn runs(&self) -> Vec<Arc<Run>> {
        self.runs.lock().clone()
    }

    /// Those on its volume.
    pub fn holders(&self) -> Vec<Arc<Run>> {
        self.runs().into_iter().filter(|run| run.role != Role::Front).collect()
    }
}
