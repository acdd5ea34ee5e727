//! The one task that runs a client's [`Exchange`] with one group, on its links and timers.
//!
//! The first group is always **attended**, and another while it has calls or names this host in a tenant. A command has links only
//! to those. A host **watches** the others, with a probe a second, so that any group which starts again has its landmarks in time.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
        },
    },
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_chain::HostName;
use keelbox_machine::Machine;
use keelbox_seal::Revocation;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc, oneshot, watch},
    task::coop::unconstrained,
    time::{Instant, Interval, MissedTickBehavior, interval_at, sleep_until},
};

use crate::{
    ClientConfig, HeardTime, Thaw,
    directory::Directory,
    exchange::{Action, Exchange, Shared},
    inquiry::Inquirer,
    landmarks::Landmarks,
    link::{Event, ReplicaLink},
    outbox::{Call, Caller, Mailbox},
    protocol::{Answer, BATCH_SERVICE, FIRST_GROUP, HEARTBEAT, Op, Tenure, ToClient, ToReplica, Write},
};

/// How many reads that nobody waits for may be under way: while their group is behind, and otherwise.
pub(crate) const UNHURRIED_READS: (u32, u32) = (32, 512);

/// What a client's groups share.
pub(crate) struct Surroundings {
    pub machine: Machine,
    pub config: ClientConfig,
    pub directory: Arc<Directory>,
    pub inquirer: Inquirer,
    pub thaw: Thaw,
    /// Its links no longer say who it is.
    pub has_withdrawn: AtomicBool,
    /// It has the landmarks that its host's disk has.
    pub has_recalled: AtomicBool,
    pub revoked: watch::Sender<BTreeSet<HostName>>,
    pub revocations: watch::Sender<BTreeMap<HostName, Revocation>>,
    /// For each group.
    pub landmarks: Vec<Mutex<Landmarks>>,
}

impl Surroundings {
    pub fn learn_revoked(&self, hosts: &BTreeSet<HostName>, orders: &[Revocation]) {
        self.revocations.send_if_modified(|all| {
            let known = all.len();
            all.extend(orders.iter().map(|order| (order.host.clone(), order.clone())));
            all.len() > known
        });
        self.revoked.send_if_modified(|all| {
            let known = all.len();
            all.extend(hosts.iter().chain(orders.iter().map(|order| &order.host)).cloned());
            all.len() > known
        });
    }
}

pub(crate) enum Request {
    Call(Call),
    Piped(Vec<Call>),
    Cancel(Mailbox, Vec<u64>),
    /// Opens the links, on which the group's present addresses come.
    Attend,
    /// Opens the links, and no more.
    Watch,
    /// Opens the links afresh.
    Relink,
}

pub(crate) struct Group {
    /// It holds only what its callers are waiting for.
    requests: mpsc::UnboundedSender<Request>,
    pub shared: Arc<Shared>,
    pub unhurried: Arc<Semaphore>,
}

impl Group {
    pub fn start(around: &Arc<Surroundings>, number: usize) -> Self {
        let (requests, queue) = mpsc::unbounded_channel();
        let shared = Shared { time: HeardTime::new(around.thaw.clone()), ..Shared::default() };
        let unhurried = Arc::new(Semaphore::new(UNHURRIED_READS.1 as usize));
        let group = Self { requests, shared: Arc::new(shared), unhurried };
        if number == FIRST_GROUP || around.config.presence.is_some() {
            group.request(Request::Watch);
        }
        tokio::spawn(run(around.clone(), number, group.shared.clone(), queue));
        group
    }

    pub fn request(&self, request: Request) {
        drop(self.requests.send(request));
    }

    pub fn submit(&self, op: Op) -> impl Future<Output = Answer> + Send + use<> {
        let (answer, answered) = oneshot::channel();
        self.request(Request::Call(Call { op, caller: Caller::Future(answer) }));
        async move {
            match answered.await {
                Ok(answer) => answer,
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

async fn run(
    around: Arc<Surroundings>,
    number: usize,
    shared: Arc<Shared>,
    mut requests: mpsc::UnboundedReceiver<Request>,
) {
    while let Some(first) = requests.recv().await {
        let (members, now) = (around.directory.members(number).len(), Instant::now());
        let mut ticks = interval_at(now + HEARTBEAT, HEARTBEAT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut driver = Driver {
            around: &around,
            number,
            exchange: Exchange::new(members, number, around.config.presence.is_some(), shared.clone(), now),
            links: (0..members)
                .map(|member| ReplicaLink::new(around.clone(), BATCH_SERVICE, number, member))
                .collect(),
            ticks,
            alarm: Alarm::default(),
            locating: None,
            leaders_revoked: None,
            given_back: Vec::new(),
            decrees_told: vec![None; members],
            shared: &shared,
            introduced: vec![None; members],
        };
        driver.take(first);
        poll_fn(|context| driver.poll(context, &mut requests)).await;
        *shared.last_heard.lock() = None;
    }
}

struct Driver<'a> {
    around: &'a Surroundings,
    number: usize,
    exchange: Exchange,
    links: Vec<ReplicaLink<ToReplica, ToClient>>,
    ticks: Interval,
    alarm: Alarm,
    /// Asks the first group where this one's replicas are.
    locating: Option<BoxFuture<'a, ()>>,
    /// The hosts that a leader last called revoked, and those whose revocations it has been given since.
    leaders_revoked: Option<BTreeSet<HostName>>,
    /// Those calls, which end if these are dropped.
    given_back: Vec<oneshot::Receiver<Answer>>,
    /// For each open link of a host, how much of the roster has been sent on it.
    decrees_told: Vec<Option<usize>>,
    shared: &'a Shared,
    /// For each link, the edition of this host's landmarks that was last sent on it, and the tenure in which its replica then led.
    introduced: Vec<Option<(u64, Option<Tenure>)>>,
}

impl Driver<'_> {
    fn take(&mut self, request: Request) {
        match request {
            Request::Call(call) => self.exchange.call(call),
            Request::Piped(calls) => self.exchange.pipe(calls),
            Request::Cancel(pipe, numbers) => self.exchange.cancel(|call| call.is_among(&pipe, &numbers)),
            Request::Attend => self.exchange.attend(),
            Request::Watch => {}
            Request::Relink => {
                for (member, link) in self.links.iter_mut().enumerate() {
                    link.redial();
                    self.exchange.handle(member, Event::Closed, Instant::now());
                }
            }
        }
    }

    /// Ends when a command no longer attends the group, or the client is gone.
    fn poll(&mut self, context: &mut Context, requests: &mut mpsc::UnboundedReceiver<Request>) -> Poll<()> {
        loop {
            let now = Instant::now();
            self.receive(context, now);
            // All of them, whatever the task's budget, so that they share a message.
            while let Poll::Ready(request) = pin!(unconstrained(requests.recv())).poll(context) {
                let Some(request) = request else { return Poll::Ready(()) };
                self.take(request);
            }
            while self.ticks.poll_tick(context).is_ready() {
                self.exchange.tick(now);
                for (link, told) in self.links.iter_mut().zip(&mut self.decrees_told) {
                    tell_decrees(self.around, link, told);
                }
                self.give_revocations_back();
                if self.around.config.presence.is_none() && self.exchange.is_over() {
                    return Poll::Ready(());
                } else if self.number != FIRST_GROUP && self.exchange.is_cut_off() {
                    self.locating.get_or_insert_with(|| self.around.inquirer.locate(self.number).boxed());
                }
            }
            self.locating.take_if(|locating| locating.poll_unpin(context).is_ready());
            self.transmit(context, now);
            if !self.alarm.has_rung(context, self.exchange.wake_at(now)) {
                return Poll::Pending;
            }
        }
    }

    fn receive(&mut self, context: &mut Context, now: Instant) {
        for (member, link) in self.links.iter_mut().enumerate() {
            let mut partial_bytes = link.partial_bytes();
            while let Some(event) = link.poll_event(context, now) {
                partial_bytes = 0;
                if let Event::Message(ToClient::Passed { edition, landmark }) = event {
                    if self.exchange.leads(member)
                        && self.around.landmarks[self.number].lock().replace(edition, landmark)
                    {
                        self.shared.relinked.send_replace(());
                    }
                } else if let Event::Message(ToClient::Ended(epochs)) = &event {
                    self.around.landmarks[self.number].lock().learn_ended(epochs);
                } else if let Event::Opened = event {
                    self.introduced[member] = None;
                    let presence = self.around.config.presence.clone();
                    link.send(&ToReplica::Open {
                        presence: presence.filter(|_| !self.around.has_withdrawn.load(Relaxed)),
                    });
                    self.decrees_told[member] = self.around.config.presence.as_ref().map(|_| 0);
                    tell_decrees(self.around, link, &mut self.decrees_told[member]);
                } else if let Event::Message(ToClient::Decrees(decrees)) = &event {
                    self.around.directory.node().administrators().learn(decrees);
                } else if let Event::Message(ToClient::Notice(notice)) = &event {
                    self.around.directory.learn_all(self.number, &notice.addresses);
                    self.around.machine.levels.hear(notice.fleet);
                    self.around.learn_revoked(&notice.revoked, &notice.revocations);
                    if notice.leading.is_some() {
                        self.leaders_revoked = Some(notice.revoked.clone());
                        self.given_back.clear();
                    }
                }
                self.exchange.handle(member, event, now);
            }
            if link.partial_bytes() > partial_bytes {
                self.exchange.hear_part(member, now);
            }
        }
    }

    /// A group lacks one if it has gone back, or if the command was interrupted between two groups.
    fn give_revocations_back(&mut self) {
        let Some(revoked) = &mut self.leaders_revoked else { return };
        for (host, order) in self.around.revocations.borrow().iter() {
            if !revoked.contains(host) {
                let (op, (answer, answered)) =
                    (Op::Write(Write::Revoke(order.clone(), None)), oneshot::channel());
                self.exchange.call(Call { op, caller: Caller::Future(answer) });
                self.given_back.push(answered);
                revoked.insert(host.clone());
            }
        }
    }

    /// No batch of a host goes to a leader before this. A follower is told on each new link, and of news while no leader answers.
    fn introduce(&mut self) {
        if !self.around.has_recalled.load(SeqCst) {
            return;
        }
        let Landmarks { all, edition, .. } = &*self.around.landmarks[self.number].lock();
        for (member, told) in self.introduced.iter_mut().enumerate() {
            let tenure = self.exchange.leader().filter(|_| self.exchange.leads(member));
            let is_due = match told {
                _ if !self.exchange.is_linked(member) => false,
                _ if tenure.is_some() => *told != Some((*edition, tenure)),
                Some((told, _)) => told != edition && !self.exchange.is_served(),
                None => !all.is_empty(),
            };
            if is_due {
                *told = Some((*edition, tenure));
                self.links[member].send(&ToReplica::Landmarks { edition: *edition, landmarks: all.clone() });
            }
        }
    }

    fn transmit(&mut self, context: &mut Context, now: Instant) {
        self.introduce();
        while let Some((member, action)) = self.exchange.poll(now) {
            match action {
                Action::Send(message) => self.links[member].send(&message),
                Action::HangUp => {
                    self.links[member].redial();
                    context.waker().wake_by_ref();
                }
            }
        }
        self.links.iter_mut().for_each(|link| link.poll_flush(context));
    }
}

/// Even a replica with no leader is told, since one that has lost its disk must know who may give it orders.
fn tell_decrees(
    around: &Surroundings,
    link: &mut ReplicaLink<ToReplica, ToClient>,
    told: &mut Option<usize>,
) {
    if let Some(news) = told.as_mut().and_then(|told| around.directory.node().administrators().news(told)) {
        link.send(&ToReplica::Decrees(news));
    }
}

/// A timer that is set anew only for an earlier time. One that rings too early costs less than setting it would.
#[derive(Default)]
pub(crate) struct Alarm(Option<(Instant, BoxFuture<'static, ()>)>);

impl Alarm {
    pub fn has_rung(&mut self, context: &mut Context, at: Option<Instant>) -> bool {
        if let Some(at) = at.filter(|&at| self.0.as_ref().is_none_or(|(set_for, _)| at < *set_for)) {
            self.0 = Some((at, sleep_until(at).boxed()));
        }
        self.0.take_if(|(_, timer)| timer.poll_unpin(context).is_ready()).is_some()
    }
}
