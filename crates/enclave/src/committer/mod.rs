//! The host's committers: the tasks that take every tenant's writes from memory to the ledger.
//!
//! ```text
//! tick: seal all -> sign, one message to each witness -> published ----------\
//!                \-> every few ticks: one sync, one message to each mirror -> durable -> release
//! ```
//!
//! One does it all until it is busy. A generation has one committer at a time, and changes only with nothing in flight.
//! They decide nothing by themselves. The rules and the pace are the machines of `keelbox_commit`, and this is their I/O.

mod generation;
mod load;
mod sealing;
mod task;

use std::{array, future::poll_fn, sync::Arc};

use keelbox_chain::SigningKey;
use keelbox_commit::{Balance, MAX_COMMITTERS};
use keelbox_ledger_client::witness_protocol::MAX_PIPES;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::Instant,
};

use self::{generation::Generation, task::Task};
use crate::{Error, env::Env, serving::Serving};

/// Requests take about as much time as their commits, so more committers than this would only take turns.
const THREADS_PER_COMMITTER: usize = 2;
const _: () = assert!(MAX_COMMITTERS <= MAX_PIPES, "a witness has room for the links of every committer");

/// The way to the committers. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Committer(Arc<Team>);

struct Team {
    /// A tenant has one generation at a time, which bounds the queues.
    arrivals: [mpsc::UnboundedSender<Arrival>; MAX_COMMITTERS],
    balance: Mutex<Balance>,
}

enum Arrival {
    Generation(Box<Generation>),
    /// Generations of this group of the ledger are about to come.
    Group(usize),
}

impl Committer {
    pub fn start(env: Arc<Env>) -> Self {
        let by_threads = Handle::current().metrics().num_workers() / THREADS_PER_COMMITTER;
        let most = if env.limits.commit_time.is_some() { MAX_COMMITTERS } else { by_threads };
        let mut queues = Vec::new();
        let arrivals = array::from_fn(|_| {
            let (sender, queue) = mpsc::unbounded_channel();
            queues.push(queue);
            sender
        });
        let team = Arc::new(Team { arrivals, balance: Mutex::new(Balance::new(most)) });
        env.metrics.committers.set(1);
        for (number, queue) in queues.into_iter().enumerate() {
            tokio::spawn(keelbox_machine::in_crew(stand_by(env.clone(), team.clone(), number, queue)));
        }
        Self(team)
    }

    /// Commits a generation's writes until it has drained, or has failed and said why. Every reply is then decided.
    pub fn run(&self, serving: Arc<Serving>, key: SigningKey) -> oneshot::Receiver<Result<(), Error>> {
        let (done, ended) = oneshot::channel();
        let committer = self.0.balance.lock().place(Instant::now().into_std());
        self.0.hand_over(Box::new(Generation::new(serving, key, done)), committer);
        ended
    }
}

impl Env {
    /// How many committers the load calls for.
    pub fn committers(&self) -> i64 {
        self.metrics.committers.get()
    }
}

impl Team {
    fn hand_over(&self, mut generation: Box<Generation>, committer: usize) {
        generation.redirect(committer);
        self.send(committer, Arrival::Generation(generation));
    }

    fn send(&self, committer: usize, arrival: Arrival) {
        // The tasks end only with the runtime.
        let _ = self.arrivals[committer].send(arrival);
    }
}

/// A committer that is not in use has no links and no timers.
async fn stand_by(
    env: Arc<Env>,
    team: Arc<Team>,
    number: usize,
    mut queue: mpsc::UnboundedReceiver<Arrival>,
) {
    while let Some(first) = queue.recv().await {
        let mut task = Task::new(env.clone(), team.clone(), number);
        task.welcome(first);
        poll_fn(|context| task.poll(context, &mut queue)).await;
    }
}
