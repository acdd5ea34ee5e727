//! A client's side of the protocol with one group. No I/O: it takes events and the time, and yields messages.
//!
//! - Calls go to the replica that leads in the highest term, in order, and again whenever that changes.
//! - Anchors and confirmations go to every replica, as witnesses. The leader gets the anchors too, but in fewer and
//!   larger batches, unless a reply waits for it.
//! - A batch is also a heartbeat. Only a link that has nothing to carry sends a probe instead.
//! - A late answer gets one probe at once. TCP finds a lost packet by the one behind it, and otherwise only after
//!   200 ms.
//! - Every message names the replicas that do not answer. While the leader is one of them, the others are told
//!   often, so that it can hand over.
//!
//! Silence is counted in ticks that really ran, so a pause of this process blames no replica.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelbox_wire::RoundTrip;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    HeardTime, LedgerTime,
    outbox::{Call, Outbox},
    protocol::{Batch, HEARTBEAT, Lane, MAX_BATCHES, Members, Tenure, ToClient, ToReplica},
    questions::Questions,
    witnesses::Witnesses,
};

/// How often a link that has nothing else to say is probed.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// Ticks without an answer after which a link is dialled afresh.
const TICKS_TO_HANG_UP: u32 = 30;
/// Ticks without a call after which a group that names this host in no tenant is left.
const TICKS_TO_LEAVE: u32 = 50;

/// The longest that witnessed anchors wait for a batch to the leader. From half of that on, one goes along with any
/// other message.
const LEISURE: Duration = Duration::from_millis(20);

/// Who can answer a pipe's call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    WitnessesOrLeader,
    /// Only the leader knows the time.
    Leader,
}

/// What callers may read of an exchange.
#[derive(Default)]
pub(crate) struct Shared {
    pub time: HeardTime,
    /// When a leader last had a quorum and answered. `None` while the group is not attended.
    pub last_heard: Mutex<Option<Instant>>,
    pub round_trip: Mutex<RoundTrip>,
    /// Changes whenever a link to a replica opens.
    pub relinked: tokio::sync::watch::Sender<()>,
}

pub(crate) enum Event {
    Opened,
    Message(ToClient),
    Closed,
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
    questions: Questions,
}

pub(crate) struct Exchange {
    anchors: Outbox,
    /// Anchors for the end of `anchors`. They join it once the witnesses have been asked, so that the followers have them
    /// before the leader's entry names them.
    unasked: Vec<Call>,
    general: Outbox,
    witnesses: Witnesses,
    /// A reply waits for something that is queued in `anchors`.
    is_urgent: bool,
    shared: Arc<Shared>,
    /// It stands for a run of an enclave, which the leader must hear often.
    is_present: bool,
    members: Vec<Member>,
    /// Whom the batches under way were sent to.
    leader: Option<Tenure>,
    is_holder: bool,
    idle_ticks: u32,
    messages: u64,
    /// When any calls last left, and when a batch of anchors did.
    last_sent: Instant,
    last_anchors: Instant,
    round_trip: RoundTrip,
    actions: VecDeque<(usize, Action)>,
}

impl Exchange {
    pub fn new(members: usize, is_present: bool, shared: Arc<Shared>, now: Instant) -> Self {
        *shared.last_heard.lock() = Some(now);
        Self {
            anchors: Outbox::default(),
            unasked: Vec::new(),
            general: Outbox::default(),
            witnesses: Witnesses::new(members),
            is_urgent: false,
            shared,
            is_present,
            members: (0..members).map(|_| Member::default()).collect(),
            leader: None,
            is_holder: false,
            idle_ticks: 0,
            messages: 0,
            last_sent: now,
            last_anchors: now,
            round_trip: RoundTrip::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn call(&mut self, call: Call) {
        self.general.push(call);
    }

    pub fn pipe(&mut self, calls: Vec<(Call, Route)>) {
        let is_witnessing = |member: &&Member| {
            member.missed == 0 && member.link.as_ref().is_some_and(|link| link.questions.is_witnessing)
        };
        let has_witnesses = self.members.iter().filter(is_witnessing).count() > self.members.len() / 2;
        for (call, route) in calls {
            if route == Route::Leader || self.members.len() == 1 {
                self.unasked.push(call);
                self.is_urgent = true;
                continue;
            }
            let has_fallback = call.op.record().is_some() || !has_witnesses;
            if has_fallback {
                self.unasked.push(call.duplicate());
            }
            self.is_urgent |= !has_witnesses;
            self.witnesses.push(call, has_fallback);
        }
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&Call) -> bool) {
        self.fall_back();
        self.unasked.retain(|call| !is_cancelled(call));
        self.anchors.cancel(&is_cancelled);
        self.witnesses.cancel(&is_cancelled);
    }

    /// Keeps the group attended, as a call does.
    pub fn attend(&mut self) {
        self.idle_ticks = 0;
    }

    /// Whether nothing needs this group's links any more.
    pub fn is_over(&self) -> bool {
        !self.is_holder && self.idle_ticks >= TICKS_TO_LEAVE && self.is_idle()
    }

    /// Whether no replica answers, as when all have moved.
    pub fn is_cut_off(&self) -> bool {
        (0..self.members.len()).all(|member| self.unreachable().contains(member))
    }

    pub fn handle(&mut self, member: usize, event: Event, now: Instant) {
        match event {
            Event::Opened => {
                self.shared.relinked.send_replace(());
                let link = Link {
                    leading: None,
                    sent_id: 0,
                    sent_at: now,
                    waiting_since: None,
                    has_retried: false,
                    questions: Questions::new(now),
                };
                self.members[member].link = Some(link);
                self.probe(member, now);
            }
            Event::Closed => {
                self.members[member].link = None;
                self.witnesses.lost(member);
            }
            Event::Message(ToClient::Testified { id, testimony, held, gap }) => {
                let Some(link) = &mut self.members[member].link else { return };
                link.questions.is_witnessing = testimony.is_some();
                link.questions.pacer.ask_for(gap);
                link.questions.answered(id, held, now);
                return self.witnesses.answered(member, id, testimony);
            }
            Event::Message(ToClient::Notice(notice)) => {
                let Some(link) = &mut self.members[member].link else { return };
                link.leading = notice.leading.filter(|tenure| usize::from(tenure.term.member) == member);
                if link.leading.is_some() && link.leading >= self.leader {
                    self.is_holder = notice.is_holder;
                }
            }
            Event::Message(ToClient::Reply { id, answers, time, held }) => {
                self.shared.time.note(time);
                self.answered(member, id, now);
                let outbox = if self.anchors.awaits(id) { &mut self.anchors } else { &mut self.general };
                if let Some(sent) = outbox.answer(id, answers) {
                    self.shared.time.note_asked(sent);
                    *self.shared.last_heard.lock() = Some(now);
                    self.round_trip.note(now - sent);
                    if let Some(link) = &mut self.members[member].link {
                        link.questions.pacer.note((now - sent).saturating_sub(held), now);
                    }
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
                }
                self.answered(member, id, now);
                if let Some((ago, time)) = serving {
                    self.shared.time.note(time);
                    // A leader that has just begun has told no time yet.
                    if let Some(asked) = asked.and_then(|asked| asked.checked_sub(ago))
                        && time > LedgerTime::default()
                    {
                        self.shared.time.note_asked(asked);
                    }
                    let mut last_heard = self.shared.last_heard.lock();
                    *last_heard = (*last_heard).max(now.checked_sub(ago));
                }
                return;
            }
        }
        self.follow_leader(now);
    }

    /// To be called every [`HEARTBEAT`].
    pub fn tick(&mut self, now: Instant) {
        self.idle_ticks = if self.is_idle() { self.idle_ticks.saturating_add(1) } else { 0 };
        self.anchors.forget_abandoned();
        self.general.forget_abandoned();
        *self.shared.round_trip.lock() = self.round_trip;
        let late = self.round_trip.timeout();
        self.witnesses.review(late, now);
        for (number, member) in self.members.iter_mut().enumerate() {
            let is_late = |link: &Link| link.waiting_since.is_some_and(|since| now - since > late);
            if member.link.as_ref().is_none_or(is_late) {
                member.missed = member.missed.saturating_add(1);
                if member.missed.is_multiple_of(TICKS_TO_HANG_UP) && member.link.take().is_some() {
                    self.actions.push_back((number, Action::HangUp));
                    self.witnesses.lost(number);
                }
            }
        }
        self.follow_leader(now);
        let is_served = self.leader.is_some_and(|it| !self.unreachable().contains(it.term.member.into()));
        for number in 0..self.members.len() {
            let Member { link: Some(link), missed } = &self.members[number] else { continue };
            let quiet = if self.is_present && self.leads(number) { HEARTBEAT / 2 } else { KEEPALIVE };
            if *missed > 0 || !is_served || now - link.sent_at >= quiet {
                self.probe(number, now);
            }
        }
    }

    /// The next thing to do on a member's link.
    pub fn poll(&mut self, now: Instant) -> Option<(usize, Action)> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        self.fall_back();
        if self.has_due(now) && self.paused_until(now).is_none() {
            (self.last_sent, self.idle_ticks) = (now, 0);
            if !self.is_urgent && now >= self.last_anchors + LEISURE / 2 {
                self.send_batches(Lane::Anchors, now);
            }
            self.ask_witnesses(now);
            self.send_batches(Lane::General, now);
            if self.is_urgent {
                self.send_batches(Lane::Anchors, now);
            }
        }
        self.release_questions(Duration::ZERO, now);
        if let Some(tenure) = self.leader.filter(|_| self.retry_at().is_some_and(|at| at <= now)) {
            let member = usize::from(tenure.term.member);
            self.probe(member, now);
            self.members[member].link.as_mut().expect("a leader has a link").has_retried = true;
        }
        self.actions.pop_front()
    }

    /// When the queued calls may leave, if not yet.
    pub fn paused_until(&self, now: Instant) -> Option<Instant> {
        // A round trip's batches must fit the window with room to spare, or they would leave in bursts.
        let least = self.round_trip.mean().unwrap_or_default().min(HEARTBEAT) / (MAX_BATCHES as u32 / 2);
        let due = self.last_sent + self.gap().max(least);
        let is_busy = self.awaits_leader() || self.witnesses.has_asked();
        (is_busy && self.has_due(now) && now < due).then_some(due)
    }

    /// When to [`poll`](Self::poll) again, at the latest, if there is no pause.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        let leisure_over = self.last_anchors + LEISURE;
        let anchors_due = (self.anchors.can_send() && now < leisure_over).then_some(leisure_over);
        let held_until =
            self.members.iter().filter_map(|member| member.link.as_ref()?.questions.held_until());
        self.retry_at().into_iter().chain(anchors_due).chain(held_until).min()
    }

    /// When the leader's answer to the newest message will be late.
    fn retry_at(&self) -> Option<Instant> {
        let link = self.members[usize::from(self.leader?.term.member)].link.as_ref()?;
        (self.awaits_leader() && link.waiting_since.is_some() && !link.has_retried)
            .then(|| link.sent_at + self.round_trip.timeout())
    }

    /// The gap that a majority of the links can take. A slower link gathers several messages for each packet.
    fn gap(&self) -> Duration {
        let gaps =
            || self.members.iter().filter_map(|member| Some(member.link.as_ref()?.questions.pacer.gap()));
        let suits_most =
            |gap: &Duration| gaps().filter(|other| other <= gap).count() > self.members.len() / 2;
        gaps().filter(suits_most).min().or_else(|| gaps().max()).unwrap_or_default()
    }

    fn is_idle(&self) -> bool {
        let is_witnessing = self.witnesses.has_queued() || self.witnesses.has_asked();
        self.unasked.is_empty() && self.anchors.is_empty() && self.general.is_empty() && !is_witnessing
    }

    fn awaits_leader(&self) -> bool {
        self.anchors.has_sent() || self.general.has_sent()
    }

    /// Whether any calls would leave now, but for the pace.
    fn has_due(&self, now: Instant) -> bool {
        let are_anchors_due =
            self.anchors.can_send() && (self.is_urgent || now >= self.last_anchors + LEISURE);
        let has_unasked = self.witnesses.has_queued() || !self.unasked.is_empty();
        has_unasked || (self.leader.is_some() && (self.general.can_send() || are_anchors_due))
    }

    fn fall_back(&mut self) {
        if let Some(calls) = self.witnesses.take_fallen_back() {
            calls.into_iter().for_each(|call| self.anchors.push(call));
            self.is_urgent |= self.anchors.has_queued();
        }
    }

    fn ask_witnesses(&mut self, now: Instant) {
        while self.witnesses.has_queued() {
            let has_room = |link: &Link| link.questions.has_room();
            let all = 0..self.members.len();
            let asked: Members = all
                .clone()
                .filter(|&member| self.members[member].link.as_ref().is_some_and(has_room))
                .collect();
            let (id, ops) = self.witnesses.ask(asked, now);
            for member in all.filter(|&member| asked.contains(member)) {
                let leads = self.leads(member);
                let link = self.members[member].link.as_mut().expect("it has a link");
                link.questions.hold(id, &ops, leads);
            }
        }
        self.release_questions(self.gap() / 2, now);
        self.unasked.drain(..).for_each(|call| self.anchors.push(call));
        self.fall_back();
    }

    /// Sends the questions of each link whose own gap is over, or will be within `soon`.
    fn release_questions(&mut self, soon: Duration, now: Instant) {
        for (number, member) in self.members.iter_mut().enumerate() {
            if let Some(Link { questions, .. }) = &mut member.link
                && questions.held_until().is_some_and(|until| until <= now + soon)
            {
                self.actions.extend(questions.release(now).map(|message| (number, Action::Send(message))));
            }
        }
    }

    fn send_batches(&mut self, lane: Lane, now: Instant) {
        let Some(tenure) = self.leader else { return };
        while self.outbox(lane).can_send() {
            let (id, unreachable) = (self.messages + 1, self.unreachable());
            let mut ops = self.outbox(lane).next_batch(id, now);
            if lane == Lane::Anchors {
                let link = self.members[usize::from(tenure.term.member)].link.as_mut();
                link.expect("a leader has a link").questions.abridge(&mut ops);
            }
            let batch = Batch { id, lane, tenure, unreachable, ops };
            self.send(tenure.term.member.into(), ToReplica::Batch(batch), now);
            if lane == Lane::Anchors {
                (self.last_anchors, self.is_urgent) = (now, self.anchors.has_queued());
            }
        }
    }

    fn outbox(&mut self, lane: Lane) -> &mut Outbox {
        match lane {
            Lane::Anchors => &mut self.anchors,
            Lane::General => &mut self.general,
        }
    }

    fn leads(&self, member: usize) -> bool {
        self.leader.is_some_and(|tenure| usize::from(tenure.term.member) == member)
    }

    fn follow_leader(&mut self, now: Instant) {
        let leader = self.members.iter().filter_map(|member| member.link.as_ref()?.leading).max();
        if leader != self.leader {
            self.leader = leader;
            self.anchors.take_back();
            self.general.take_back();
            self.is_urgent |= self.anchors.has_queued();
            if let Some(tenure) = leader.filter(|_| self.is_present && self.is_idle()) {
                self.probe(tenure.term.member.into(), now);
            }
        }
    }

    /// The members that have had a probe and the time to answer it, or have had no link for as long.
    fn unreachable(&self) -> Members {
        let ticks = 2 + self.round_trip.mean().unwrap_or(HEARTBEAT).div_duration_f32(HEARTBEAT) as u32;
        (0..self.members.len()).filter(|&member| self.members[member].missed >= ticks).collect()
    }

    fn probe(&mut self, member: usize, now: Instant) {
        self.send(member, ToReplica::Probe { id: self.messages + 1, unreachable: self.unreachable() }, now);
    }

    fn send(&mut self, member: usize, message: ToReplica, now: Instant) {
        let link = self.members[member].link.as_mut().expect("messages go on open links");
        // A batch may name their anchors.
        self.actions.extend(link.questions.release(now).map(|held| (member, Action::Send(held))));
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
