//! The task that sends one group's calls to its leader.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::Machine;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, sleep_until},
};

use super::{
    ClientConfig,
    link::{self, Event, Outgoing},
    outbox::{Call, Outbox},
};
use crate::{
    HeardTime,
    directory::Directory,
    protocol::{Answer, Batch, Op, Tenure, ToClient},
};

/// How often an enclave with nothing to send sends an empty batch.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// After a fence, further ones wait this long for company, so that a host's boot takes few messages.
const FENCE_GAP: Duration = Duration::from_millis(25);
/// Unanswered batches past which a heartbeat would tell a leader nothing new.
const MAX_HEARTBEATS_UNDER_WAY: usize = 64;

pub(super) struct Lane {
    calls: mpsc::UnboundedSender<Call>,
    last_heard: Arc<Mutex<Instant>>,
    pub time: HeardTime,
}

impl Lane {
    pub fn start(machine: &Machine, directory: &Arc<Directory>, group: usize, config: &ClientConfig) -> Self {
        let (calls, queue) = mpsc::unbounded_channel();
        let (report, events) = mpsc::unbounded_channel();
        let members = directory.members(group).len();
        let mut links = JoinSet::new();
        for member in 0..members {
            let (machine, directory, config) = (machine.clone(), directory.clone(), config.clone());
            links.spawn(link::keep(machine, directory, group, member, config, report.clone()));
        }
        let last_heard = Arc::new(Mutex::new(Instant::now()));
        let time = HeardTime::default();
        let driver = Driver {
            machine: machine.clone(),
            outbox: Outbox::default(),
            members: (0..members).map(|_| Member::default()).collect(),
            leader: None,
            pace: Duration::ZERO,
            last_sent: Instant::now(),
            fences_due: Instant::now(),
            last_heard: last_heard.clone(),
            time: time.clone(),
            present: config.presence.is_some(),
            _links: links,
        };
        tokio::spawn(driver.run(queue, events));
        Self { calls, last_heard, time }
    }

    pub fn submit(&self, op: Op) -> impl Future<Output = Answer> + Send + use<> {
        let (answer, answered) = oneshot::channel();
        drop(self.calls.send(Call { op, answer }));
        async move {
            match answered.await {
                Ok(answer) => answer,
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
        }
    }

    pub fn last_heard(&self) -> Instant {
        *self.last_heard.lock()
    }
}

#[derive(Default)]
struct Member {
    link: Option<Outgoing>,
    leading: Option<Tenure>,
}

struct Driver {
    machine: Machine,
    outbox: Outbox,
    members: Vec<Member>,
    /// Whom the batches under way were sent to.
    leader: Option<Tenure>,
    pace: Duration,
    last_sent: Instant,
    /// Until when fences go only along with other calls.
    fences_due: Instant,
    last_heard: Arc<Mutex<Instant>>,
    time: HeardTime,
    present: bool,
    _links: JoinSet<()>,
}

impl Driver {
    async fn run(
        mut self,
        mut calls: mpsc::UnboundedReceiver<Call>,
        mut events: mpsc::UnboundedReceiver<(usize, Event)>,
    ) {
        let mut heartbeat = tokio::time::interval(HEARTBEAT);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // While this is pending, calls gather in their channel without waking the task.
        let mut pause: Option<BoxFuture<()>> = None;
        let mut is_gathering = false;
        loop {
            let fences_due = self.fences_due;
            tokio::select! {
                biased;
                _ = heartbeat.tick() => self.beat(),
                Some((member, event)) = events.recv() => self.handle(member, event),
                () = async { pause.as_mut().expect("it is pausing").await }, if pause.is_some() => pause = None,
                call = calls.recv(), if pause.is_none() => match call {
                    Some(call) => self.outbox.push(call),
                    None => return,
                },
                () = async { sleep_until(fences_due).await }, if is_gathering => {}
            }
            let is_ready = pause.is_none() && self.leader.is_some() && self.outbox.has_queued();
            is_gathering = is_ready && Instant::now() < self.fences_due && self.outbox.has_only_fences();
            if is_ready && !is_gathering {
                let due = self.last_sent + self.pace;
                if Instant::now() < due {
                    pause = Some(self.machine.sleep_exact(due).boxed());
                    continue;
                }
                while let Ok(call) = calls.try_recv() {
                    self.outbox.push(call);
                }
                while self.outbox.has_queued() {
                    self.send();
                }
            }
        }
    }

    fn beat(&mut self) {
        if self.leader.is_none() {
            self.outbox.take_back();
        } else if self.present
            && self.last_sent.elapsed() >= HEARTBEAT / 2
            && self.outbox.sent_batches() < MAX_HEARTBEATS_UNDER_WAY
        {
            self.send();
        }
    }

    fn send(&mut self) {
        let tenure = self.leader.expect("there is a leader");
        let link = self.members[usize::from(tenure.term.member)].link.as_ref().expect("a leader has a link");
        let (id, ops) = self.outbox.next_batch();
        let now = Instant::now();
        // A heartbeat does not make the link busy.
        self.last_sent = if ops.is_empty() { now - self.pace } else { now };
        if ops.iter().any(|op| op.fence().is_some()) {
            self.fences_due = now + FENCE_GAP;
        }
        drop(link.send((now, Batch { id, tenure, ops })));
    }

    fn handle(&mut self, member: usize, event: Event) {
        match event {
            Event::Message(ToClient::Reply { id, answers, pace, time }) => {
                self.time.note(time);
                if self.outbox.answer(id, answers) {
                    *self.last_heard.lock() = Instant::now();
                    self.pace = pace;
                }
                return;
            }
            Event::Message(ToClient::Notice(notice)) => {
                self.members[member].leading =
                    notice.leading.filter(|tenure| usize::from(tenure.term.member) == member);
            }
            Event::Opened(link) => self.members[member].link = Some(link),
            Event::Closed => self.members[member] = Member::default(),
        }
        let leader = self.members.iter().filter_map(|member| member.leading).max();
        if leader != self.leader {
            self.leader = leader;
            self.outbox.take_back();
            if self.present && leader.is_some() {
                self.send();
            }
        }
    }
}
