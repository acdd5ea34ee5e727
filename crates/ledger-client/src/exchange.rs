//! A client's calls to one group's leader, and its probes of the other replicas. It takes events and the time, and
//! yields messages. It touches no socket.
//!
//! - Calls go to the replica that leads in the highest term, in order, and again whenever that changes.
//! - A pipe's anchors and confirmations come here only when the witnesses do not decide them. They have a lane of
//!   their own, and leave at once.
//! - A batch is also a heartbeat. Only a link that has nothing to carry sends a probe instead.
//! - A late answer gets one probe at once. TCP finds a lost packet by the one behind it, and otherwise only after
//!   200 ms.
//! - Each lane keeps to a [window](crate::outbox), so that a slow path's queue is here and not in the network.
//! - Every message names the replicas that do not answer. While the leader is one of them, the others are told
//!   often, so that it can hand over.
//!
//! Silence is counted in ticks that really ran, so a pause of this process blames no replica.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelbox_wire::RoundTrip;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    HeardTime, Landmark,
    budget::SLOW,
    link::Event,
    outbox::{Call, MAX_SENT_OPS, Outbox},
    pacer::Pacer,
    protocol::{Batch, FIRST_GROUP, HEARTBEAT, Lane, MAX_BATCHES, Members, Tenure, ToClient, ToReplica},
    witnesses::JAMMED_PATIENCE,
};

/// How often a link that has nothing else to say is probed.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// The same for the followers of a group that is only watched. None starts again with the rest while the leader runs on.
const WATCHED_KEEPALIVE: Duration = Duration::from_secs(5);
/// Ticks without an answer after which a link is dialled afresh.
const TICKS_TO_HANG_UP: u32 = 30;
/// The least and the first window for anchors. Witnesses may be late because the path is full, so the leader is at first sent
/// no more than TCP would send at once.
const ANCHORS_WINDOW: (usize, usize) = (16, 64);
/// The same for other calls. One page of heads can make a round trip slow, and all the boots whose turn it is must fit beside it.
const GENERAL_WINDOW: (usize, usize) = (128, MAX_SENT_OPS);
/// Ticks without a call after which a group that names this host in no tenant is no longer attended.
pub(crate) const TICKS_TO_LEAVE: u32 = 50;
/// A round trip's batches must fit the window with room to spare, or they would leave in bursts.
const BATCHES_IN_A_ROUND_TRIP: u32 = MAX_BATCHES as u32 / 2;

/// What callers may read of an exchange.
#[derive(Default)]
pub(crate) struct Shared {
    pub time: HeardTime,
    /// When a leader last had a quorum and answered. `None` while the group is not attended.
    pub last_heard: Mutex<Option<Instant>>,
    /// When a majority of the witnesses were last found to be answering.
    pub last_witnessed: Mutex<Option<Instant>>,
    /// When they last published an anchor or confirmed a read.
    pub last_vouched: Mutex<Option<Instant>>,
    /// Until when the leader counts as behind with this client's calls, other than a pipe's.
    pub behind_until: Mutex<Option<Instant>>,
    pub last_jammed: Mutex<Option<Instant>>,
    pub jammed: Flag,
    /// It is so jammed that an anchor would be answered too late.
    pub swamped: Flag,
    pub round_trip: Mutex<RoundTrip>,
    pub relinked: tokio::sync::watch::Sender<()>,
    pub milestones: Mutex<crate::milestones::Milestones>,
}

/// What any of a client's pipes says of a group. It is up while a clone of it lives.
#[derive(Clone, Default)]
pub(crate) struct Flag(Arc<()>);

impl Flag {
    pub fn is_up(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

pub(crate) enum Action {
    Send(ToReplica),
    HangUp,
}

#[derive(Default)]
struct Member {
    link: Option<Link>,
    /// Ticks in a row at which it had no link, or an answer was late.
    missed: u32,
}

struct Link {
    leading: Option<Tenure>,
    /// The newest message.
    sent_id: u64,
    sent_at: Instant,
    /// Since when nothing has been answered, if the newest message has not been.
    waiting_since: Option<Instant>,
    /// The newest message is a probe for a late answer.
    has_retried: bool,
}

pub(crate) struct Exchange {
    anchors: Outbox,
    general: Outbox,
    shared: Arc<Shared>,
    /// It stands for a run of an enclave, which the leader must hear often.
    is_present: bool,
    members: Vec<Member>,
    /// Whom the batches under way were sent to.
    leader: Option<Tenure>,
    is_first_group: bool,
    is_holder: bool,
    is_attended: bool,
    is_jammed: bool,
    idle_ticks: u32,
    messages: u64,
    /// When general calls last left.
    last_sent: Instant,
    round_trip: RoundTrip,
    /// It knows the path's own delay.
    delays: Pacer,
    actions: VecDeque<(usize, Action)>,
}

impl Exchange {
    pub fn new(members: usize, group: usize, is_present: bool, shared: Arc<Shared>, now: Instant) -> Self {
        Self {
            anchors: Outbox::new(if members > 1 { ANCHORS_WINDOW } else { GENERAL_WINDOW }),
            general: Outbox::new(GENERAL_WINDOW),
            shared,
            is_present,
            members: (0..members).map(|_| Member::default()).collect(),
            leader: None,
            is_first_group: group == FIRST_GROUP,
            is_holder: false,
            is_attended: false,
            is_jammed: false,
            idle_ticks: TICKS_TO_LEAVE,
            messages: 0,
            last_sent: now,
            round_trip: RoundTrip::default(),
            delays: Pacer::new(now),
            actions: VecDeque::new(),
        }
    }

    pub fn call(&mut self, call: Call) {
        self.general.push(call);
    }

    pub fn pipe(&mut self, calls: Vec<Call>) {
        calls.into_iter().for_each(|call| self.anchors.push(call));
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&Call) -> bool) {
        self.anchors.cancel(is_cancelled);
    }

    /// Keeps the group attended, as a call does.
    pub fn attend(&mut self) {
        self.idle_ticks = 0;
    }

    /// Whom the next batches go to.
    pub fn leader(&self) -> Option<Tenure> {
        self.leader
    }

    /// Whether nothing needs this group to be attended.
    pub fn is_over(&self) -> bool {
        !self.is_first_group && !self.is_holder && self.idle_ticks >= TICKS_TO_LEAVE && self.is_idle()
    }

    fn review_attendance(&mut self, now: Instant) {
        if self.is_attended == self.is_over() {
            self.is_attended = !self.is_attended;
            *self.shared.last_heard.lock() = self.is_attended.then_some(now);
            if self.is_attended && self.members.iter().any(|it| it.link.is_some()) {
                self.shared.relinked.send_replace(());
            }
        }
    }

    fn note_heard(&self, at: Option<Instant>) {
        if self.is_attended {
            let mut last_heard = self.shared.last_heard.lock();
            *last_heard = (*last_heard).max(at);
        }
    }

    /// Whether no replica answers, as when all have moved.
    pub fn is_cut_off(&self) -> bool {
        (0..self.members.len()).all(|member| self.unreachable().contains(member))
    }

    pub fn handle(&mut self, member: usize, event: Event<ToClient>, now: Instant) {
        match event {
            Event::Opened => {
                self.shared.milestones.lock().note_link(now);
                if self.is_attended {
                    self.shared.relinked.send_replace(());
                }
                let link =
                    Link { leading: None, sent_id: 0, sent_at: now, waiting_since: None, has_retried: false };
                self.members[member].link = Some(link);
                self.probe(member, now);
            }
            Event::Closed => self.members[member].link = None,
            Event::Message(ToClient::Decrees(_) | ToClient::Ended(_)) => return,
            Event::Message(
                ToClient::Reached(milestone)
                | ToClient::Passed { landmark: Landmark { entry: milestone, .. }, .. },
            ) => {
                return self.shared.milestones.lock().hear(milestone);
            }
            Event::Message(ToClient::Notice(notice)) => {
                let Some(link) = &mut self.members[member].link else { return };
                link.leading = notice.leading.filter(|tenure| usize::from(tenure.term.member) == member);
                if link.leading.is_some() && link.leading >= self.leader {
                    self.is_holder = notice.is_holder;
                }
            }
            Event::Message(ToClient::Reply { id, answers, time, held }) => {
                self.answered(member, id, now);
                let slow_from = self.slow_from() + held;
                let outbox = if self.anchors.awaits(id) { &mut self.anchors } else { &mut self.general };
                self.shared.time.note(time, outbox.sent_at(id));
                if let Some(sent) = outbox.answer(id, answers, time, slow_from, now) {
                    self.note_heard(Some(now));
                    self.round_trip.note(now - sent);
                    self.delays.note((now - sent).saturating_sub(held), now);
                }
                return;
            }
            Event::Message(ToClient::Pong { id, serving }) => {
                let link = self.members[member].link.as_ref();
                let asked = link.filter(|link| link.sent_id == id).map(|link| link.sent_at);
                if let Some(asked) = asked
                    && self.leader.is_none_or(|_| self.leads(member))
                {
                    self.round_trip.note(now - asked);
                    self.delays.note(now - asked, now);
                }
                self.answered(member, id, now);
                if let Some((ago, time)) = serving {
                    self.shared.time.note(time, asked);
                    self.note_heard(now.checked_sub(ago));
                }
                return;
            }
        }
        self.follow_leader(now);
    }

    /// More of a long message has come. The answers to probes wait behind it, so it counts as one.
    pub fn hear_part(&mut self, member: usize, now: Instant) {
        let Member { link: Some(link), missed } = &mut self.members[member] else { return };
        (*missed, link.waiting_since) = (0, link.waiting_since.map(|_| now));
        if self.leads(member) && self.awaits_leader() {
            self.note_heard(Some(now));
        }
    }

    /// To be called every [`HEARTBEAT`].
    pub fn tick(&mut self, now: Instant) {
        self.idle_ticks = if self.is_idle() { self.idle_ticks.saturating_add(1) } else { 0 };
        self.anchors.tick();
        self.general.tick();
        *self.shared.round_trip.lock() = self.round_trip;
        let is_leaderless = self.leader.is_none() && !self.general.is_empty();
        if is_leaderless || self.general.oldest_sent().is_some_and(|at| now - at >= self.slow_from()) {
            // The next batches take that long to show it again.
            *self.shared.behind_until.lock() = Some(now + 2 * self.slow_from());
        }
        self.is_jammed = self.shared.jammed.is_up();
        let (late, patience) =
            (self.round_trip.timeout(), TICKS_TO_HANG_UP * if self.is_jammed { JAMMED_PATIENCE } else { 1 });
        for (number, member) in self.members.iter_mut().enumerate() {
            let is_late = |link: &Link| link.waiting_since.is_some_and(|since| now - since > late);
            if member.link.as_ref().is_none_or(is_late) {
                member.missed = member.missed.saturating_add(1);
                if member.missed.is_multiple_of(patience) && member.link.take().is_some() {
                    self.actions.push_back((number, Action::HangUp));
                }
            }
        }
        self.follow_leader(now);
        let is_served = self.is_served();
        for number in 0..self.members.len() {
            let Member { link: Some(link), missed } = &self.members[number] else { continue };
            let quiet = match (self.is_attended, self.leads(number)) {
                (true, _) if !is_served => Duration::ZERO,
                (true, true) if self.is_present => HEARTBEAT / 2,
                (false, false) if is_served => WATCHED_KEEPALIVE,
                _ => KEEPALIVE,
            };
            if *missed > 0 || now - link.sent_at >= quiet {
                self.probe(number, now);
            }
        }
    }

    /// The next thing to do on a member's link.
    pub fn poll(&mut self, now: Instant) -> Option<(usize, Action)> {
        self.review_attendance(now);
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        self.send_batches(Lane::Anchors, now);
        if self.paused_until(now).is_none() {
            self.send_batches(Lane::General, now);
        }
        if let Some(tenure) = self.leader.filter(|_| self.retry_at().is_some_and(|at| at <= now)) {
            let member = usize::from(tenure.term.member);
            self.probe(member, now);
            self.members[member].link.as_mut().expect("a leader has a link").has_retried = true;
        }
        self.actions.pop_front()
    }

    /// When the queued general calls may leave, if not yet.
    fn paused_until(&self, now: Instant) -> Option<Instant> {
        let gap = self.round_trip.mean().unwrap_or_default().min(HEARTBEAT) / BATCHES_IN_A_ROUND_TRIP;
        Some(self.last_sent + gap)
            .filter(|&due| now < due && self.general.has_sent() && self.general.can_send())
    }

    /// When to [`poll`](Self::poll) again, at the latest.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        self.retry_at().into_iter().chain(self.paused_until(now)).min()
    }

    /// When the leader's answer to the newest message will be late.
    fn retry_at(&self) -> Option<Instant> {
        let link = self.members[usize::from(self.leader?.term.member)].link.as_ref()?;
        (self.awaits_leader() && link.waiting_since.is_some() && !link.has_retried)
            .then(|| link.sent_at + self.round_trip.timeout())
    }

    fn slow_from(&self) -> Duration {
        self.delays.base().unwrap_or_default() + SLOW
    }

    fn is_idle(&self) -> bool {
        self.anchors.is_empty() && self.general.is_empty()
    }

    fn awaits_leader(&self) -> bool {
        self.anchors.has_sent() || self.general.has_sent()
    }

    fn send_batches(&mut self, lane: Lane, now: Instant) {
        let Some(tenure) = self.leader else { return };
        while self.outbox(lane).can_send() {
            let (id, unreachable) = (self.messages + 1, self.unreachable());
            let ops = self.outbox(lane).next_batch(id, now);
            let batch = Batch { id, lane, tenure, unreachable, ops };
            self.send(tenure.term.member.into(), ToReplica::Batch(batch), now);
            self.idle_ticks = 0;
            if lane == Lane::General {
                self.last_sent = now;
            }
        }
    }

    fn outbox(&mut self, lane: Lane) -> &mut Outbox {
        match lane {
            Lane::Anchors => &mut self.anchors,
            Lane::General => &mut self.general,
        }
    }

    pub fn is_linked(&self, member: usize) -> bool {
        self.members[member].link.is_some()
    }

    /// Whether there is a leader that answers.
    pub fn is_served(&self) -> bool {
        self.leader.is_some_and(|it| !self.unreachable().contains(it.term.member.into()))
    }

    pub fn leads(&self, member: usize) -> bool {
        self.leader.is_some_and(|tenure| usize::from(tenure.term.member) == member)
    }

    fn follow_leader(&mut self, now: Instant) {
        let leader = self.members.iter().filter_map(|member| member.link.as_ref()?.leading).max();
        if leader != self.leader {
            self.leader = leader;
            self.anchors.take_back();
            self.general.take_back();
            if let Some(tenure) = leader.filter(|_| self.is_present && self.is_idle()) {
                self.probe(tenure.term.member.into(), now);
            }
        }
    }

    /// The members that have had a probe and the time to answer it, or have had no link for as long. In a jam, another
    /// leader would be no nearer.
    fn unreachable(&self) -> Members {
        let ticks = 2 + self.round_trip.mean().unwrap_or(HEARTBEAT).div_duration_f32(HEARTBEAT) as u32;
        let ticks = if self.is_jammed { ticks.max(TICKS_TO_HANG_UP) } else { ticks };
        (0..self.members.len()).filter(|&member| self.members[member].missed >= ticks).collect()
    }

    fn probe(&mut self, member: usize, now: Instant) {
        self.send(member, ToReplica::Probe { id: self.messages + 1, unreachable: self.unreachable() }, now);
    }

    fn send(&mut self, member: usize, message: ToReplica, now: Instant) {
        let link = self.members[member].link.as_mut().expect("messages go on open links");
        self.messages += 1;
        (link.sent_id, link.sent_at, link.has_retried) = (self.messages, now, false);
        link.waiting_since.get_or_insert(now);
        self.actions.push_back((member, Action::Send(message)));
    }

    fn answered(&mut self, member: usize, id: u64, now: Instant) {
        let Member { link: Some(link), missed } = &mut self.members[member] else { return };
        *missed = 0;
        link.waiting_since = link.waiting_since.filter(|_| id != link.sent_id).map(|_| now);
    }
}
