//! The anchors and confirmations that an enclave has put to one group's witnesses, and what those have said. No I/O.
//!
//! A majority's ruling decides a call. Nothing else does: a call that the witnesses decline, or are late for, is only
//! handed back, so that the leader can be asked.
//!
//! Questions and answers may be lost, repeated and reordered. While the path loses many packets, or any with no member to
//! spare, each question is **repeated** with the next one, so that a loss costs a tick. One that has been overtaken is asked
//! again until it is decided.
//!
//! Silence is counted in reviews that really ran, so a pause of this process hangs up on nobody.

mod jam;
mod losses;
mod member;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use keelbox_machine::level::{Level, Levels};
use keelbox_wire::RoundTrip;
use tokio::time::Instant;

pub(crate) use self::jam::JAMMED_PATIENCE;
use self::{
    jam::Jam,
    losses::{Loss, Losses},
    member::{Member, Text},
};
use crate::{
    Bare, Claim, Claims, Reading,
    budget::{LEAST_ROUND, PACKET_BYTES},
    carrier::{PIECE_BYTES, Room},
    protocol::{HEARTBEAT, Members, Testimony},
    tally::{Tally, ballot_of},
    witness_protocol::{MAX_CLAIMS, MAX_QUESTIONS, Question, Testified, WITNESS_KEEPALIVE},
};

/// A repeat that no question has taken along goes alone after this share of a round trip.
const REPEAT_SHARE_OF_ROUND: u32 = 8;
/// No repeat goes at the instant of its question, so an alarm for that instant would ring for as long as the clock stood still.
const LEAST_REPEAT_PAUSE: Duration = Duration::from_millis(1);
/// Reviews in a row with an answer overdue, after which a link is dialled afresh.
const REVIEWS_TO_HANG_UP: u32 = 30;

/// What the witnesses make of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    /// A majority has synced the anchor, or has found the generation open. With the time that it gave.
    Vouched(Reading),
    /// Too few of those that answer are left to vouch for it.
    Declined,
    /// They may still vouch for it.
    Late,
}

pub(crate) enum Action {
    Send(Question),
    NoteLoss(u64),
    NoteFlood,
    HangUp,
}

pub(crate) struct Witnesses<Call> {
    /// `None` for a member whose link is not open.
    links: Vec<Option<Member>>,
    ballots: BTreeMap<u64, Ballot<Call>>,
    questions: u64,
    /// The members that could last be asked, and how often they or their links have changed.
    audience: (Members, u64),
    /// The time that a majority takes to answer.
    round_trip: RoundTrip,
    /// The cargo that has been admitted since the last question.
    boarded_bytes: usize,
    /// The cargo that has been offered in about a round trip, admitted or not, and when the last was.
    offered: (usize, Instant),
    levels: Levels,
    losses: Losses,
    jam: Jam,
    /// The ballots whose questions are to be repeated, and when a question last left.
    repeats: Vec<u64>,
    spoke: Instant,
    pub actions: VecDeque<(usize, Action)>,
    pub rulings: Vec<(Call, Ruling)>,
    /// The time that each majority has given, and when it was asked.
    pub times: Vec<(Reading, Instant)>,
}

/// One question that has gone to several members, and their answers so far.
struct Ballot<Call> {
    text: Text,
    tally: Tally<Instant>,
    awaited: Members,
    is_late: bool,
    /// `None` once a majority has vouched for it. The flag is set once it has been handed back.
    calls: Vec<Option<(Call, bool)>>,
}

impl<Call: Copy> Witnesses<Call> {
    pub fn new(members: usize, levels: Levels) -> Self {
        Self {
            links: (0..members).map(|_| None).collect(),
            ballots: BTreeMap::new(),
            questions: 0,
            audience: Default::default(),
            round_trip: RoundTrip::default(),
            boarded_bytes: 0,
            offered: (0, Instant::now()),
            levels,
            losses: Losses::default(),
            jam: Jam::new(members),
            repeats: Vec::new(),
            spoke: Instant::now(),
            actions: VecDeque::new(),
            rulings: Vec::new(),
            times: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.ballots.is_empty()
    }

    fn are_most(&self, pick: impl Fn(&Member) -> bool) -> bool {
        self.members(pick).count() > self.links.len() / 2
    }

    /// Whether a majority can be asked, and has room for a question.
    pub fn can_ask(&self, now: Instant) -> bool {
        self.are_most(|link| link.has_room(now))
    }

    /// Whether answers are coming, but calls wait for room on the links.
    pub fn are_backed_up(&self) -> bool {
        self.jam.is_on
            || self.are_most(Member::can_be_asked)
                && !self.are_most(|it| it.can_be_asked() && !it.budget.is_backed_up())
    }

    pub fn are_jammed(&self) -> bool {
        self.jam.is_on
    }

    /// Whether a majority would answer so many more bytes `within` that time, at the pace of its slow answers.
    pub fn would_answer(&self, bytes: usize, within: Duration, now: Instant) -> bool {
        self.are_most(|link| link.would_answer(bytes, within, now))
    }

    fn judge_jam(&mut self, now: Instant) {
        self.jam.judge(self.are_most(|link| link.is_brisk(now)), now);
        // A jam loses packets because it is sent too many, and more links and repeats would be more.
        if self.jam.is_on {
            self.losses = Losses::default();
        }
        self.links.iter_mut().flatten().for_each(|link| link.is_jammed = self.jam.is_on);
    }

    /// Whether a majority can be asked, and is answering.
    pub fn are_prompt(&self) -> bool {
        self.are_most(Member::is_prompt)
    }

    /// Whether such a majority has room for cargo too, and the links for one more parcel. It then counts as sent. Its tenant
    /// has `earlier` bytes of cargo, which go with it while questions may be reordered.
    pub fn take_cargo(&mut self, parcel: usize, earlier: usize, now: Instant) -> Result<(), Bare> {
        let takes_cargo = |link: &Member| link.is_prompt() && !link.is_stuck(now) && link.has_room_for_cargo;
        Bare::Narrow.unless(!self.jam.is_on)?;
        Bare::FewWitnesses.unless(self.are_prompt())?;
        Bare::CargoLimit.unless(self.are_most(|link| link.is_prompt() && link.has_room_for_cargo))?;
        Bare::Overdue.unless(self.are_most(takes_cargo))?;
        let bytes = if self.is_spread() { parcel + earlier } else { parcel };
        let boarded = self.boarded_bytes + bytes;
        let loss = self.loss(now);
        if loss > Loss::None {
            let kept = (-(now - self.offered.1).div_duration_f64(LEAST_ROUND)).exp();
            self.offered = ((self.offered.0 as f64 * kept) as usize + bytes, now);
            // If only some can ride, the others set the p99, and the cargo only delays them.
            if loss == Loss::Heavy || self.are_most(|link| link.is_crowded_by(boarded, self.offered.0)) {
                return Err(Bare::Lossy);
            }
        }
        let (mut refusing, mut taking) = (Members::default(), 0);
        for (member, link) in self.links.iter_mut().enumerate() {
            let Some(link) = link.as_mut().filter(|it| it.is_prompt()) else { continue };
            if !link.budget.admits(boarded, now) {
                refusing = refusing.with(member);
            } else if takes_cargo(link) && (loss == Loss::None || link.fits_rider(bytes)) {
                taking += 1;
            }
        }
        if taking <= self.links.len() / 2 {
            return Err(if refusing.count() > 0 { Bare::Narrow } else { Bare::Lossy });
        }
        self.boarded_bytes = boarded;
        for member in refusing.iter() {
            self.links[member].iter_mut().for_each(|link| link.note_unwanted_cargo(now));
        }
        Ok(())
    }

    /// Those who get the next question. A member is spared only if a majority is left without it.
    fn askable(&self, now: Instant) -> Members {
        let needs_all = !self.are_most(|link| link.has_room(now) && !link.is_spared(now));
        self.members(|link| link.has_room(now) && (needs_all || !link.is_spared(now)))
    }

    /// Two questions that are asked under one such number go on the same links, and arrive in order.
    pub fn audience(&mut self, now: Instant) -> u64 {
        let members = self.askable(now);
        self.audience =
            (members, self.audience.1 + u64::from(members != self.audience.0 || self.is_spread()));
        self.audience.1
    }

    fn is_spread(&self) -> bool {
        self.links.iter().flatten().any(|link| link.room.is_some())
    }

    /// The most that a question of several claims should have. What does not fit a link's window waits a round trip.
    pub fn question_bytes(&self) -> usize {
        if self.is_spread() { PIECE_BYTES } else { usize::MAX }
    }

    /// The gap between questions that the quickest majority can take. Witnesses that are too far behind to be asked
    /// count when no majority is left without them, or their load would fall on the leader at full pace.
    pub fn gap(&self, now: Instant) -> Duration {
        let can_ask = self.are_most(Member::can_be_asked);
        let counted = || self.links.iter().flatten().filter(|it| !can_ask || it.can_be_asked());
        let gaps = || counted().map(|it| it.budget.gap(now));
        let suits_most = |gap: &Duration| gaps().filter(|other| other <= gap).count() > self.links.len() / 2;
        gaps().filter(suits_most).min().unwrap_or_default()
    }

    /// At level 9 a witness would write each repeat to its disk again.
    fn loss(&self, now: Instant) -> Loss {
        let loss = self.losses.loss(now);
        if loss > Loss::None && !self.jam.is_on && self.levels.allow(Level::TEN) { loss } else { Loss::None }
    }

    /// Whether the path may be losing packets.
    pub fn is_lossy(&self, now: Instant) -> bool {
        self.loss(now) > Loss::None
    }

    /// Whether a link that is dialled afresh would keep its window for a while, and its handshake delay nothing.
    pub fn may_widen(&self, now: Instant) -> bool {
        self.loss(now) < Loss::Heavy && self.are_most(|link| link.budget.has_spare(0, now))
    }

    pub fn set_room(&mut self, member: usize, room: Option<Room>) {
        self.links[member].iter_mut().for_each(|link| link.room = room);
    }

    /// Puts one question to every member that has room for it.
    pub fn ask(&mut self, calls: &[Call], claims: Claims, now: Instant) {
        assert!(calls.len() <= MAX_CLAIMS, "a question is within the protocol's limit");
        let (members, awaited) = (self.links.len(), self.askable(now));
        // A pause of this process would make every member's answers overdue.
        if self.members(|link| link.is_prompt() && !link.is_late(now)).count() > 0 {
            self.links.iter_mut().flatten().for_each(|link| link.has_lagged |= link.is_late(now));
        }
        self.find_losses(now);
        // A probe ahead of the question tells a longer path from a narrow one.
        for member in awaited.iter() {
            if self.links[member].as_ref().is_some_and(|it| it.oldest().is_none() && it.budget.is_backed_up())
            {
                self.probe(member, now);
            }
        }
        self.repeat(claims.size(), now);
        (self.questions, self.boarded_bytes) = (self.questions + 1, 0);
        self.losses.note_question((claims.size() / PACKET_BYTES + 1) * awaited.count(), now);
        let has_anchors = claims.iter().any(|claim| matches!(claim, Some(Claim::Anchor(..))));
        let text = Text { ballot: self.questions, claims, has_anchors };
        awaited.iter().for_each(|member| self.send(member, &text, 0, now));
        let calls = calls.iter().map(|call| Some((*call, false))).collect();
        let ballot = Ballot { text, tally: Tally::new(members, now), awaited, is_late: false, calls };
        self.ballots.insert(self.questions, ballot);
        // Under light loss a spare member stands in as well, and costs no more bytes.
        let has_spare_member = self.members(|it| it.can_stand_in(now)).count() > members / 2 + 1;
        if self.loss(now) >= if has_spare_member { Loss::Heavy } else { Loss::Light } {
            self.repeats.push(self.questions);
        }
        if awaited.count() <= members / 2 {
            self.count(self.questions, now);
        }
    }

    /// When repeats must go without a question, unless one comes first.
    pub fn repeat_at(&self) -> Option<Instant> {
        let pause = || self.round_trip.mean().unwrap_or(HEARTBEAT) / REPEAT_SHARE_OF_ROUND;
        (!self.repeats.is_empty())
            .then(|| self.spoke + pause().max(2 * self.gap(self.spoke)).max(LEAST_REPEAT_PAUSE))
    }

    pub fn repeat_if_due(&mut self, now: Instant) {
        if self.repeat_at().is_some_and(|due| due <= now) {
            self.repeat(0, now);
        }
    }

    /// Sends the repeats that each member has room for, beside a question of so many bytes.
    fn repeat(&mut self, beside: usize, now: Instant) {
        // The parts of one tick leave together, and their repeats with the next.
        if self.spoke == now {
            return;
        }
        let mut repeated_bytes = 0;
        for id in mem::take(&mut self.repeats) {
            let Some(Ballot { text, awaited, .. }) = self.ballots.get(&id) else { continue };
            repeated_bytes += text.claims.size();
            let has_room = |link: &Member| {
                link.has_room(now)
                    && link.unanswered.len() < MAX_QUESTIONS / 2
                    && link.budget.has_spare(beside + text.claims.size(), now)
                    && link.fits(text.claims.size(), beside + repeated_bytes - text.claims.size())
            };
            let to = self.members(has_room).iter().filter(|&it| awaited.contains(it)).collect();
            self.ask_again(id, to, now);
        }
        self.spoke = now;
    }

    fn ask_again(&mut self, id: u64, to: Members, now: Instant) {
        let Some(ballot) = self.ballots.get_mut(&id).filter(|_| to.count() > 0) else { return };
        let (text, copy) = (ballot.text.clone(), ballot.tally.repeat(now));
        to.iter().for_each(|member| self.send(member, &text, copy, now));
    }

    /// Asks `member` again, if the ballot awaits it and every copy for it is lost.
    fn chase(&mut self, member: usize, id: u64, now: Instant) {
        let is_awaited = self.ballots.get(&id).is_some_and(|ballot| ballot.awaited.contains(member));
        match self.links[member].as_ref().filter(|link| is_awaited && !link.is_asked(id)) {
            Some(link) if link.has_room(now) => self.ask_again(id, [member].into_iter().collect(), now),
            Some(link) if !link.is_witnessing => self.note(member, id, None, now),
            _ => {}
        }
    }

    fn send(&mut self, member: usize, text: &Text, copy: u8, now: Instant) {
        if let Some(link) = &mut self.links[member] {
            self.actions.push_back((member, Action::Send(link.ask(text, copy, now))));
        }
    }

    pub fn opened(&mut self, member: usize, now: Instant) {
        self.audience.1 += 1;
        self.links[member] = Some(Member::new(self.jam.is_on, now));
    }

    /// `member` will answer nothing that it has been asked so far.
    pub fn closed(&mut self, member: usize, now: Instant) {
        self.links[member] = None;
        self.write_off(member, now);
    }

    /// The same, though it can still be asked.
    pub fn write_off(&mut self, member: usize, now: Instant) {
        self.actions.retain(|(to, _)| *to != member);
        if let Some(link) = &mut self.links[member] {
            link.unanswered.drain(..).for_each(|it| link.budget.write_off(it.sent));
            self.audience.1 += 1;
        }
        for id in Vec::from_iter(self.ballots.keys().copied()) {
            self.note(member, id, None, now);
        }
    }

    pub fn answered(&mut self, member: usize, answer: Testified, now: Instant) {
        let Some(link) = &mut self.links[member] else { return };
        let had_narrowed = link.budget.has_window();
        let (has_stalled, lost) = link.hear(&answer, now);
        self.jam.note_answer(member, link.is_slow, now);
        let has_narrowed = link.budget.has_window();
        // The stalls that have cut its window may have passed for pauses.
        let has_stalled = has_stalled || has_narrowed && !had_narrowed && link.has_stalled_lately(now);
        // While a majority is steady, it stands in for a member that is paused or loses packets.
        let is_steady = |link: &Member| link.can_stand_in(now) && !link.has_stalled_lately(now);
        if has_stalled && !self.are_most(is_steady) {
            self.losses.suspect(has_narrowed, now);
        }
        self.note(member, ballot_of(answer.id, self.questions), answer.testimony, now);
        lost.iter().for_each(|it| self.chase(member, it.text.ballot, now));
    }

    /// Counts the lost packets. To be called only when all the answers that have come have been heard.
    fn find_losses(&mut self, now: Instant) {
        for (member, link) in self.links.iter_mut().enumerate() {
            let mut counted = None;
            while let Some(missing) = link.as_mut().and_then(Member::take_missing) {
                self.actions.push_back((member, Action::NoteLoss(missing.id)));
                // Questions that left together are held up by one packet.
                if missing.shows_loss && counted.replace(missing.at) != Some(missing.at) {
                    self.losses.note_loss(now);
                }
            }
        }
    }

    /// To be called every [`HEARTBEAT`]. Hands back what is late, and probes the links that are quiet.
    pub fn review(&mut self, now: Instant) {
        self.judge_jam(now);
        self.find_losses(now);
        // The leader needs a majority too, so it is quicker only when these links are at fault. Asking it any sooner
        // would add to the load that makes the witnesses late.
        let late = self.round_trip.timeout() + HEARTBEAT;
        let overdue = self.ballots.iter_mut().take_while(|(_, it)| now - it.tally.asked() > late);
        let newly_late = overdue.filter_map(|(id, it)| (!mem::replace(&mut it.is_late, true)).then_some(*id));
        for id in newly_late.collect::<Vec<_>>() {
            self.count(id, now);
            if let Some(ballot) = self.ballots.get_mut(&id) {
                ballot.hand_back(|_, _| true, Ruling::Late, &mut self.rulings);
            }
        }
        for member in 0..self.links.len() {
            let Some(link) = &mut self.links[member] else { continue };
            let oldest = link.oldest().map(|sent| now - sent.at);
            link.missed += u32::from(oldest.is_some_and(|waited| waited > late));
            self.actions.extend(link.budget.has_just_drained().then_some((member, Action::NoteFlood)));
            // TCP finds a lost packet by the one behind it, and otherwise only after a time-out.
            let needs_probe = match oldest {
                Some(_) => {
                    now - link.sent_at > self.round_trip.timeout() && link.unanswered.len() < MAX_QUESTIONS
                }
                None => !link.is_witnessing || now - link.sent_at >= WITNESS_KEEPALIVE - HEARTBEAT,
            };
            if link.missed >= REVIEWS_TO_HANG_UP * if self.jam.is_on { JAMMED_PATIENCE } else { 1 } {
                self.closed(member, now);
                self.actions.push_back((member, Action::HangUp));
            } else if needs_probe {
                self.probe_or_repeat(member, now);
            }
            let overdue = self.ballots.iter().take_while(|(_, ballot)| ballot.is_late).map(|(id, _)| *id);
            Vec::from_iter(overdue).into_iter().for_each(|id| self.chase(member, id, now));
        }
    }

    /// If the last probe has been answered, an older question is either lost or waits for the disk. Only a copy can tell.
    fn probe_or_repeat(&mut self, member: usize, now: Instant) {
        let link = self.links[member].as_ref().filter(|it| it.answered == it.sent_at);
        let oldest = link.and_then(|it| it.unanswered.front()).filter(|_| self.levels.allow(Level::TEN));
        match oldest.map(|it| it.text.clone()) {
            Some(text) => self.send(member, &text, u8::MAX - (self.questions % 128) as u8, now),
            None => self.probe(member, now),
        }
    }

    fn probe(&mut self, member: usize, now: Instant) {
        self.questions += 1;
        self.send(member, &Text { ballot: self.questions, ..Text::default() }, 0, now);
    }

    fn note(&mut self, member: usize, id: u64, testimony: Option<Testimony>, now: Instant) {
        let Some(ballot) = self.ballots.get_mut(&id).filter(|it| it.awaited.contains(member)) else { return };
        // Another copy may find the cargo that this one lacked.
        let refuses = testimony.as_ref().is_some_and(|it| !it.refused.is_empty());
        if !(refuses && self.links[member].as_ref().is_some_and(|link| link.is_asked(id))) {
            ballot.awaited = ballot.awaited.without(member);
        }
        testimony.into_iter().for_each(|testimony| ballot.tally.note(member, testimony));
        self.count(id, now);
    }

    /// Gives the rulings that one question's answers allow by now.
    fn count(&mut self, id: u64, now: Instant) {
        let (members, answering) =
            (self.links.len(), self.members(|link| link.missed == 0 || link.is_jammed));
        let ballot = self.ballots.get_mut(&id).expect("only an open question is counted");
        let to_come =
            (0..members).filter(|&it| ballot.awaited.contains(it) && answering.contains(it)).count();
        let asked = ballot.tally.asked();
        // Clocks that disagree by more than the question has taken are wrong, and one more answer may say which.
        let is_final = |time: &Reading| time.is_close(now - asked) || to_come == 0 || ballot.is_late;
        if let Some(time) = ballot.tally.time().filter(is_final) {
            self.times.push((time, asked));
            ballot.decide(time, &mut self.rulings);
        }
        if ballot.calls.iter().all(Option::is_none) {
            self.round_trip.note(now - asked);
        } else if ballot.awaited.count() == 0 {
            ballot.hand_back(|_, _| true, Ruling::Declined, &mut self.rulings);
        } else {
            let is_hopeless = |tally: &Tally<_>, position| !tally.could_be_vouched_for(position, to_come);
            ballot.hand_back(is_hopeless, Ruling::Declined, &mut self.rulings);
            return;
        }
        self.ballots.remove(&id);
    }

    fn members(&self, pick: impl Fn(&Member) -> bool) -> Members {
        (0..self.links.len()).filter(|&member| self.links[member].as_ref().is_some_and(&pick)).collect()
    }
}

impl<Call: Copy> Ballot<Call> {
    /// A majority has answered.
    fn decide(&mut self, time: Reading, rulings: &mut Vec<(Call, Ruling)>) {
        let is_unanimous = self.tally.is_unanimous();
        for (position, asked) in self.calls.iter_mut().enumerate() {
            if (is_unanimous || self.tally.is_vouched_for(position))
                && let Some((call, _)) = asked.take()
            {
                rulings.push((call, Ruling::Vouched(time)));
            }
        }
    }

    fn hand_back(
        &mut self,
        at: impl Fn(&Tally<Instant>, usize) -> bool,
        ruling: Ruling,
        rulings: &mut Vec<(Call, Ruling)>,
    ) {
        for (position, asked) in self.calls.iter_mut().enumerate() {
            if let Some((call, is_handed_back @ false)) = asked
                && at(&self.tally, position)
            {
                *is_handed_back = true;
                rulings.push((*call, ruling));
            }
        }
    }
}
