//! Which hosts own and mirror each tenant, decided with no master.
//!
//! Every change here is a fence, so the ledger settles any race, and a wrong guess about who is alive costs
//! only time. Mirrors take over from an owner that is dead, hung or cut off. Everything else is the owner's job: it hands over
//! what it cannot serve, replaces mirrors that stay away, keeps copies in its cell, and evens out load. `docs/internals/failover.md` has the rules.
//!
//! One `task` owns a `view` of the fleet, which the `planner` turns into actions with no I/O. The `jobs` carry them out.

mod calls;
mod cells;
mod choose;
mod heartbeats;
mod jobs;
mod planner;
mod probe;
mod room;
mod task;
mod view;

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub use cells::{Cell, cells};
use futures::FutureExt;
use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::{Enclave, Env, Error, admin::Vacancy, ledger_out_of_reach};
use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use self::{
    calls::Callers,
    planner::Planner,
    room::Bookings,
    task::{QUEUED_QUESTIONS, Question, Task},
    view::Settings,
};

/// How long creating a tenant waits for enough hosts to make themselves known.
const PICK_WAIT: Duration = Duration::from_secs(3);
/// How often an order asks for a tenant that is busy.
const BUSY_POLL: Duration = Duration::from_millis(20);

/// One enclave's part in placement. Cheap to clone.
#[derive(Clone)]
pub struct Placer(Arc<Inner>);

#[doc(hidden)]
pub struct Inner {
    enclave: Enclave,
    env: Arc<Env>,
    questions: mpsc::Sender<Question>,
    callers: Callers,
    bookings: Mutex<Bookings>,
    is_drained: AtomicBool,
    takeovers: Counter,
}

impl Deref for Placer {
    type Target = Inner;
    fn deref(&self) -> &Inner {
        &self.0
    }
}

/// The right to change one tenant's placement, which one job or order on a host has at a time.
pub struct Busy {
    _held: oneshot::Sender<()>,
}

impl Placer {
    /// Adds placement's service, and starts its work.
    pub fn start(
        enclave: &Enclave,
        zone: Option<String>,
        services: &mut Services,
        registry: &mut Registry,
    ) -> Self {
        let (env, (questions, asked)) = (enclave.env(), mpsc::channel(QUEUED_QUESTIONS));
        let placer = Self(Arc::new(Inner {
            enclave: enclave.clone(),
            env: env.clone(),
            questions,
            callers: Callers::new(&env.node, calls::SERVICE),
            bookings: Mutex::default(),
            is_drained: AtomicBool::new(false),
            takeovers: Counter::default(),
        }));
        registry.register("takeovers", "Tenants taken from another owner", placer.takeovers.clone());
        let answering = placer.clone();
        services.add(calls::SERVICE, &[Role::Enclave], move |_, link| {
            let placer = answering.clone();
            rpc::serve(link, move |request| placer.clone().answer(request))
        });
        let settings =
            Settings { me: env.me.clone(), zone, copies: env.copies, most_held: env.limits.copies_per_host };
        let planner = Planner::new(settings, u64::from_le_bytes(env.machine.random()), Instant::now());
        env.succession.spawn(Task::run(placer.clone(), planner, asked, env.events()));
        placer.background(placer.clone().follow_bookings());
        placer
    }

    pub fn enclave(&self) -> &Enclave {
        &self.enclave
    }

    /// Whether the operator has drained this host, by the last list from the ledger.
    pub fn is_drained(&self) -> bool {
        self.is_drained.load(Relaxed)
    }

    /// The mirrors for a new tenant of this host. It fails rather than choose too few.
    pub async fn pick_mirrors(&self) -> Result<Vec<HostName>, Error> {
        let deadline = Instant::now() + PICK_WAIT;
        if self.env.copies <= 1 {
            return Ok(Vec::new());
        }
        loop {
            let reading = self.ask_task(|task| task.planner.refresh_list().then(|| task.listed.subscribe()));
            if let Some(mut listed) = reading.await {
                let _ = timeout(PICK_WAIT, listed.changed()).await.map_err(|_| ledger_out_of_reach())?;
            }
            let is_late = Instant::now() >= deadline;
            match self.ask(move |planner| planner.pick_mirrors(is_late)).await {
                Some(mirrors) => return Ok(mirrors),
                None if is_late => return Err(Error::try_again("too few copies: no other host is up")),
                None => sleep(PICK_WAIT / 20).await,
            }
        }
    }

    /// How this host and its mirrors stand to take a new tenant.
    pub async fn vacancy(&self) -> Vacancy {
        self.ask(|planner| planner.vacancy()).await
    }

    /// Counts a tenant that is about to be created, for as long as the result lives, or else refuses it.
    pub async fn admit(&self, name: &TenantName, mirrors: &[HostName]) -> Result<Option<Busy>, Error> {
        let mirrors = mirrors.to_vec();
        self.reserve_if(name, move |planner, name| planner.admit(name, &mirrors)).await
    }

    async fn reserve_if(
        &self,
        name: &TenantName,
        reserves: impl FnOnce(&mut Planner, &TenantName) -> Result<bool, Error> + Send + 'static,
    ) -> Result<Option<Busy>, Error> {
        let name = name.clone();
        self.ask_task(move |task| Ok(reserves(&mut task.planner, &name)?.then(|| task.lend(name)))).await
    }

    /// Waits for whatever job or order has the tenant.
    async fn reserve(&self, name: &TenantName) -> Busy {
        loop {
            match self.reserve_if(name, |planner, name| Ok(planner.reserve(name))).await {
                Ok(Some(busy)) => return busy,
                _ => sleep(BUSY_POLL).await,
            }
        }
    }

    /// Runs `question` on the planner's task, with its view up to date.
    async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Planner) -> T + Send + 'static) -> T {
        self.ask_task(|task| question(&mut task.planner)).await
    }

    async fn ask_task<T: Send + 'static>(&self, question: impl FnOnce(&mut Task) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        let _ = self.questions.send(Box::new(|task| drop(answer.send(question(task))))).await;
        match answered.await {
            Ok(answer) => answer,
            // The task ends only when the process does, or retires.
            Err(_) => std::future::pending().await,
        }
    }

    fn background(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.env.succession.spawn(self.env.stopping.clone().run_until_cancelled_owned(work).map(drop));
    }
}
