//! The one task that owns the [`Planner`]. It turns the world into events, and actions into jobs, and never waits
//! for the disk, the network or a tenant's lock.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use futures::FutureExt;
use keelbox_chain::TenantName;
use keelbox_enclave::Condition;
use keelbox_enclave::{Enclave, State};
use keelbox_machine::level::Level;
use tokio::{
    sync::{broadcast, mpsc, oneshot, watch},
    task::{JoinError, JoinSet},
    time::{Duration, Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Busy, Placer,
    planner::{Action, Event, Gauges, Outcome, Planner, Sample},
    probe::Probe,
    view::{cohorts::Tenant, health::Vitals, liveness::Endpoint},
};

/// What may wait for the task: questions of jobs and orders, and news of neighbours. Past that, their senders wait.
pub(crate) const QUEUED_QUESTIONS: usize = 256;
const QUEUED_NEWS: usize = 64;

pub(crate) type Question = Box<dyn FnOnce(&mut Task) + Send>;

pub(crate) struct Task {
    pub planner: Planner,
    /// Changes with each reading of the list of hosts.
    pub listed: watch::Sender<()>,
    placer: Placer,
    /// Each ends in an event, unless the enclave stops first. The planner bounds their number.
    jobs: JoinSet<Option<Event>>,
    listeners: BTreeMap<Endpoint, AbortOnDropHandle<()>>,
    news: mpsc::Sender<Event>,
    probe: Probe,
}

impl Task {
    /// Runs until the process ends or retires, since a host that has stopped serving is still a mirror for a while.
    pub async fn run(
        placer: Placer,
        planner: Planner,
        mut questions: mpsc::Receiver<Question>,
        mut troubles: broadcast::Receiver<keelbox_enclave::Event>,
    ) {
        let (news, mut heard) = mpsc::channel(QUEUED_NEWS);
        let (listed, jobs, listeners) = Default::default();
        let (mut task, mut asked) =
            (Self { planner, listed, placer, jobs, listeners, news, probe: Probe::start() }, Vec::new());
        task.tick();
        loop {
            // All that has been heard comes first, or a busy moment would look like a neighbour's silence.
            (0..QUEUED_NEWS).map_while(|_| heard.try_recv().ok()).for_each(|event| task.tell(event));
            let ended = Vec::from_iter(std::iter::from_fn(|| task.jobs.try_join_next()));
            task.observe();
            ended.into_iter().for_each(|job| task.reap(job));
            (0..troubles.len()).filter_map(|_| troubles.try_recv().ok()).for_each(|it| task.hear_of(it));
            asked.drain(..).for_each(|question: Question| question(&mut task));
            for action in task.planner.plan(&task.placer.enclave, Instant::now()) {
                task.perform(action);
            }
            let mut due = std::pin::pin!(sleep_until(task.planner.next_plan()));
            loop {
                tokio::select! {
                    biased;
                    _ = questions.recv_many(&mut asked, QUEUED_QUESTIONS) => {}
                    () = &mut due => {}
                    Some(job) = task.jobs.join_next() => {
                        task.observe();
                        task.reap(job);
                    }
                    Ok(trouble) = troubles.recv() => task.hear_of(trouble),
                    Some(event) = heard.recv() => {
                        let can_wait = matches!(&event, Event::Heard(_, heartbeat, _) if heartbeat.is_calm());
                        task.tell(event);
                        if can_wait {
                            continue;
                        }
                    }
                }
                break;
            }
        }
    }

    /// The right to a tenant that the planner has just reserved.
    pub fn lend(&mut self, name: TenantName) -> Busy {
        let (_held, released) = oneshot::channel();
        let ended = Event::Ended(name, Outcome::Done);
        self.jobs.spawn(released.map(|_| Some(ended)));
        Busy { _held }
    }

    fn tell(&mut self, event: Event) {
        self.planner.handle(event, Instant::now());
    }

    fn reap(&mut self, job: Result<Option<Event>, JoinError>) {
        match job {
            Ok(Some(event)) => {
                if let Event::Listed(hosts) = &event {
                    let zones = hosts
                        .iter()
                        .filter_map(|it| Some((it.owner.host.clone(), it.ties.as_ref()?.zone.clone()?)));
                    self.placer.env.mirrors.set_zones(zones);
                    self.listed.send_replace(());
                }
                self.tell(event);
            }
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Ok(None) | Err(_) => {}
        }
    }

    fn hear_of(&mut self, trouble: keelbox_enclave::Event) {
        match trouble {
            keelbox_enclave::Event::DiskFault(name) => self.tell(Event::DiskFault(name)),
            keelbox_enclave::Event::OwnerUnreachable(head) => {
                self.placer.alert_mirrors(&head);
                self.tell(Event::Wanted(head.descriptor().name.clone()));
            }
        }
    }

    /// Tells the planner what has changed on this host. A host that knows its tenants has noted them all, so that is read first.
    fn observe(&mut self) {
        let env = self.placer.env.clone();
        self.tell(Event::Vitals(Vitals {
            knows_its_tenants: self.placer.enclave.knows_its_tenants(),
            is_leaving: env.leaving.is_cancelled() || env.succession.has_given_way(),
            is_stopping: env.stopping.is_cancelled() || env.succession.has_given_way(),
            is_disk_failing: env.store.is_failing(),
            is_disk_full: env.store.stats().is_full,
            room_bytes: self.placer.room_bytes(),
            chore_bytes: env.store.headroom().chore_bytes(),
            promised: env.store.headroom().bookings().own_promises(),
        }));
        for (tenant, standing) in env.mirrors.take_changes() {
            let standing = standing.map(|standing| (standing, env.layout.group_of(&tenant.0)));
            self.tell(Event::Changed(tenant, standing));
        }
        env.mirrors.take_written().for_each(|name| self.tell(Event::Wanted(name)));
        env.mirrors.successors().into_iter().for_each(|head| self.placer.enclave.take_up(head));
        if self.planner.tick_due() <= Instant::now() {
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.tell(Event::Waited(self.placer.env.take_waits()));
        let env = &self.placer.env;
        self.tell(Event::Tick(Sample {
            answered: (0..env.ledger.groups()).map(|group| env.ledger.last_heard(group)).collect(),
            vouched: (0..env.ledger.groups()).map(|group| env.ledger.last_vouched(group)).collect(),
            lag: env.log.lag(),
            processor_wait: self.probe.take(),
            revoked: env.ledger.revoked().borrow().clone(),
            hung_folders: env.store.ailments().borrow().hung_folders.clone(),
            better_elsewhere: env
                .mirrors
                .better_elsewhere()
                .iter()
                .map(|it| it.descriptor().name.clone())
                .collect(),
        }));
    }

    fn perform(&mut self, action: Action) {
        let (placer, env) = (self.placer.clone(), self.placer.env.clone());
        match action {
            Action::Beat { heartbeat, conditions, fellows } => {
                let headroom = env.store.headroom();
                fellows.iter().for_each(|fellow| headroom.keep_room_for_mirrored(fellow.chore_bytes));
                headroom.bookings().set_mirrored_promises(fellows.iter().map(|fellow| fellow.promised));
                placer.is_drained.store(self.planner.view().hosts.is_draining(&env.me.host), Relaxed);
                if conditions.contains(&Condition::SlowDisk)
                    && !env.conditions().contains(&Condition::SlowDisk)
                {
                    let neighbours = Vec::from_iter(fellows.iter().map(|fellow| fellow.disk_lag));
                    tracing::info!(sync = ?heartbeat.status.disk_lag, ?neighbours, "this host's disk is slow");
                }
                env.set_conditions(conditions);
                env.mirrors.set_patience(self.planner.view().liveness.outage());
                if env.machine.levels.allow(Level::TEN) {
                    env.mirrors.beat(&(heartbeat, self.planner.strain()));
                } else {
                    env.mirrors.beat(&heartbeat);
                }
            }
            Action::DismissClients => {
                tracing::warn!(
                    "this host is short of processor time, and sends its relayed clients to others"
                );
                env.dismiss_relayed_clients();
            }
            Action::Watch(ports) => {
                self.listeners.retain(|port, _| ports.contains(port));
                for port in ports {
                    let listen = crate::heartbeats::listen(placer.clone(), port.clone(), self.news.clone());
                    self.listeners
                        .entry(port)
                        .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(listen)));
                }
            }
            Action::GiveUpWrites { name, if_anchored } => {
                let tenant = placer.enclave.known(&name).filter(|it| !if_anchored || it.has_anchored());
                tenant.inspect(|tenant| tenant.give_up_on_mirrors());
            }
            Action::List(ties) => {
                ties.into_iter().for_each(|ties| env.ledger.set_ties(ties));
                self.spawn(env.ledger.hosts().map(Event::Listed));
            }
            Action::AskStatus(host) => {
                self.spawn(async move { Event::Answered(host.clone(), placer.ask_status(&host).await) });
            }
            Action::AskIsolation(hosts, limit) => {
                self.spawn(async move { Event::Isolation(placer.ledger_hears_any(&hosts, limit).await) });
            }
            Action::AskRun(group, run) => {
                let states = env.ledger.run_states(group, &[run]);
                self.spawn(states.map(move |it| Event::RunState(group, run, it.first().copied())));
            }
            Action::ReadHead(held) => {
                // Asked from here, so that the reads of one plan share their messages.
                let tenant = (held.descriptor().name.clone(), held.tenant());
                let read = env.ledger.unhurried_head(&tenant.0, vec![held.fence.clone()]);
                self.spawn(
                    async move { Event::HeadRead(tenant, placer.compare_head(&held, read.await).await) },
                );
            }
            Action::Run(head, job) => self.spawn(async move {
                Event::Ended(head.descriptor().name.clone(), placer.run(&head, job).await)
            }),
        }
    }

    fn spawn(&mut self, job: impl Future<Output = Event> + Send + 'static) {
        self.jobs.spawn(self.placer.env.stopping.clone().run_until_cancelled_owned(job));
    }
}

impl Gauges for Enclave {
    fn bytes(&self, (_, tenant): &Tenant) -> u64 {
        self.env().mirrors.shipped_bytes(*tenant)
    }

    fn state(&self, name: &TenantName) -> Option<State> {
        self.known(name)?.state()
    }

    fn has_full_mirrors(&self, name: &TenantName) -> bool {
        self.known(name).is_some_and(|it| it.has_full_mirrors())
    }

    fn stalled_for(&self, name: &TenantName) -> Option<Duration> {
        self.known(name)?.stalled_for()
    }
}
