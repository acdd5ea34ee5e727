//! The anchors and confirmations that an enclave has put to one group's witnesses, and what those have said. No I/O.
//!
//! A majority's ruling decides a call. Nothing else does: a call that the witnesses decline, or are late for, is only
//! handed back, so that the leader can be asked.
//!
//! Silence is counted in reviews that really ran, so a pause of this process hangs up on nobody.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use keelbox_wire::RoundTrip;
use tokio::time::Instant;

use crate::{
    Claims, Reading,
    budget::{Budget, Sent},
    is_majority,
    majority::majority,
    protocol::{HEARTBEAT, Members, Testimony},
    witness_protocol::{MAX_CLAIMS, MAX_QUESTIONS, Question, Testified, WITNESS_KEEPALIVE},
};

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
    HangUp,
}

pub(crate) struct Witnesses<Call> {
    /// `None` for a member whose link is not open.
    links: Vec<Option<Link>>,
    ballots: BTreeMap<u64, Ballot<Call>>,
    questions: u64,
    /// The members that could last be asked, and how often they or their links have changed.
    audience: (Members, u64),
    /// The time that a majority takes to answer.
    round_trip: RoundTrip,
    /// The cargo that has been admitted since the last question.
    boarded_bytes: usize,
    pub actions: VecDeque<(usize, Action)>,
    pub rulings: Vec<(Call, Ruling)>,
    /// The time that each majority has given, and when it was asked.
    pub times: Vec<(Reading, Instant)>,
}

struct Link {
    /// It has not said otherwise.
    is_witnessing: bool,
    has_room_for_cargo: bool,
    /// The unanswered questions, oldest first.
    sent: VecDeque<(u64, Sent)>,
    sent_at: Instant,
    /// Reviews that have found an answer overdue since the last one came.
    missed: u32,
    budget: Budget,
}

/// One question that has gone to several members, and their answers so far.
struct Ballot<Call> {
    asked: Instant,
    awaited: Members,
    is_late: bool,
    /// `None` once a majority has vouched for it. The flag is set once it has been handed back.
    calls: Vec<Option<(Call, bool)>>,
    testimonies: Vec<(usize, Testimony)>,
}

impl<Call: Copy> Witnesses<Call> {
    pub fn new(members: usize) -> Self {
        Self {
            links: (0..members).map(|_| None).collect(),
            ballots: BTreeMap::new(),
            questions: 0,
            audience: Default::default(),
            round_trip: RoundTrip::default(),
            boarded_bytes: 0,
            actions: VecDeque::new(),
            rulings: Vec::new(),
            times: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.ballots.is_empty()
    }

    fn are_most(&self, pick: impl Fn(&Link) -> bool) -> bool {
        self.members(pick).count() > self.links.len() / 2
    }

    /// Whether a majority can be asked, and has room for a question.
    pub fn can_ask(&self, now: Instant) -> bool {
        self.are_most(|link| link.has_room(now))
    }

    /// Whether answers are coming, but calls wait for room on the links.
    pub fn are_backed_up(&self) -> bool {
        self.are_most(Link::can_be_asked)
            && !self.are_most(|it| it.can_be_asked() && !it.budget.is_backed_up())
    }

    /// Whether a majority can be asked, and is answering.
    pub fn are_prompt(&self) -> bool {
        self.are_most(Link::is_prompt)
    }

    /// Whether such a majority has room for cargo too, and the links for so much more. It then counts as sent.
    pub fn take_cargo(&mut self, bytes: usize, now: Instant) -> bool {
        let is_flowing = |link: &Link| link.is_prompt() && !link.budget.is_stuck(link.oldest(), now);
        if !self.are_most(|link| is_flowing(link) && link.has_room_for_cargo) {
            return false;
        }
        // One narrow link is enough to stop it, since that link is to stand in when another loses a packet.
        let (boarded, mut fits) = (self.boarded_bytes + bytes, true);
        for link in self.links.iter_mut().flatten().filter(|it| it.is_prompt()) {
            fits &= link.budget.admits(boarded, now);
        }
        self.boarded_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Two questions that are asked under one such number go on the same links.
    pub fn audience(&mut self, now: Instant) -> u64 {
        let members = self.members(|link| link.has_room(now));
        self.audience = (members, self.audience.1 + u64::from(members != self.audience.0));
        self.audience.1
    }

    /// The gap between questions that the quickest majority can take. Witnesses that are too far behind to be asked
    /// count when no majority is left without them, or their load would fall on the leader at full pace.
    pub fn gap(&self, now: Instant) -> Duration {
        let can_ask = self.are_most(Link::can_be_asked);
        let counted = || self.links.iter().flatten().filter(|it| !can_ask || it.can_be_asked());
        let gaps = || counted().map(|it| it.budget.gap(now));
        let suits_most = |gap: &Duration| gaps().filter(|other| other <= gap).count() > self.links.len() / 2;
        gaps().filter(suits_most).min().unwrap_or_default()
    }

    /// Puts one question to every member that has room for it.
    pub fn ask(&mut self, calls: &[Call], claims: Claims, now: Instant) {
        assert!(calls.len() <= MAX_CLAIMS, "a question is within the protocol's limit");
        let awaited = self.members(|link| link.has_room(now));
        // A probe ahead of the question tells a longer path from a narrow one.
        for member in (0..self.links.len()).filter(|&member| awaited.contains(member)) {
            if self.links[member].as_ref().is_some_and(|it| it.sent.is_empty() && it.budget.is_backed_up()) {
                self.probe(member, now);
            }
        }
        (self.questions, self.boarded_bytes) = (self.questions + 1, 0);
        let id = self.questions;
        for (member, link) in self.links.iter_mut().enumerate() {
            if let Some(link) = link.as_mut().filter(|_| awaited.contains(member)) {
                let question = link.ask(id, claims.clone(), now);
                self.actions.push_back((member, Action::Send(question)));
            }
        }
        let calls = calls.iter().map(|call| Some((*call, false))).collect();
        self.ballots
            .insert(id, Ballot { asked: now, awaited, is_late: false, calls, testimonies: Vec::new() });
        if awaited.count() <= self.links.len() / 2 {
            self.count(id, now);
        }
    }

    pub fn opened(&mut self, member: usize, now: Instant) {
        self.audience.1 += 1;
        self.links[member] = Some(Link {
            is_witnessing: true,
            has_room_for_cargo: true,
            sent: VecDeque::new(),
            sent_at: now,
            missed: 0,
            budget: Budget::new(now),
        });
    }

    /// `member` will answer nothing that it has been asked so far.
    pub fn closed(&mut self, member: usize, now: Instant) {
        self.actions.retain(|(to, _)| *to != member);
        for (id, _) in self.links[member].take().into_iter().flat_map(|link| link.sent) {
            self.note(member, id, None, now);
        }
    }

    pub fn answered(
        &mut self,
        member: usize,
        Testified { id, testimony, held, gap, has_room_for_cargo }: Testified,
        now: Instant,
    ) {
        let Some(link) = &mut self.links[member] else { return };
        let Ok(position) = link.sent.binary_search_by_key(&id, |sent| sent.0) else { return };
        let (_, sent) = link.sent.remove(position).expect("it was found");
        (link.is_witnessing, link.missed) = (testimony.is_some(), 0);
        link.has_room_for_cargo = has_room_for_cargo;
        link.budget.answered(sent, held, gap, now);
        self.note(member, id, testimony, now);
    }

    /// To be called every [`HEARTBEAT`]. Hands back what is late, and probes the links that are quiet.
    pub fn review(&mut self, now: Instant) {
        // The leader needs a majority too, so it is quicker only when these links are at fault. Asking it any sooner
        // would add to the load that makes the witnesses late.
        let late = self.round_trip.timeout() + HEARTBEAT;
        let overdue = self.ballots.iter_mut().take_while(|(_, ballot)| now - ballot.asked > late);
        let newly_late = overdue.filter_map(|(id, it)| (!mem::replace(&mut it.is_late, true)).then_some(*id));
        for id in newly_late.collect::<Vec<_>>() {
            self.count(id, now);
            if let Some(ballot) = self.ballots.get_mut(&id) {
                ballot.hand_back(|_| true, Ruling::Late, &mut self.rulings);
            }
        }
        for member in 0..self.links.len() {
            let Some(link) = &mut self.links[member] else { continue };
            let oldest = link.oldest().map(|sent| now - sent.at);
            link.missed += u32::from(oldest.is_some_and(|waited| waited > late));
            // TCP finds a lost packet by the one behind it, and otherwise only after a time-out.
            let needs_probe = match oldest {
                Some(_) => now - link.sent_at > self.round_trip.timeout() && link.sent.len() < MAX_QUESTIONS,
                None => !link.is_witnessing || now - link.sent_at >= WITNESS_KEEPALIVE - HEARTBEAT,
            };
            if link.missed >= REVIEWS_TO_HANG_UP {
                self.closed(member, now);
                self.actions.push_back((member, Action::HangUp));
            } else if needs_probe {
                self.probe(member, now);
            }
        }
    }

    fn probe(&mut self, member: usize, now: Instant) {
        let Some(link) = &mut self.links[member] else { return };
        self.questions += 1;
        self.actions.push_back((member, Action::Send(link.ask(self.questions, Claims::default(), now))));
    }

    fn note(&mut self, member: usize, id: u64, testimony: Option<Testimony>, now: Instant) {
        let Some(ballot) = self.ballots.get_mut(&id).filter(|it| it.awaited.contains(member)) else { return };
        ballot.awaited = ballot.awaited.without(member);
        ballot.testimonies.extend(testimony.map(|testimony| (member, testimony)));
        self.count(id, now);
    }

    /// Gives the rulings that one question's answers allow by now.
    fn count(&mut self, id: u64, now: Instant) {
        let (members, answering) = (self.links.len(), self.members(|link| link.missed == 0));
        let ballot = self.ballots.get_mut(&id).expect("only an open question is counted");
        let to_come =
            (0..members).filter(|&it| ballot.awaited.contains(it) && answering.contains(it)).count();
        // Clocks that disagree by more than the question has taken are wrong, and one more answer may say which.
        let is_final = |time: &Reading| time.is_close(now - ballot.asked) || to_come == 0 || ballot.is_late;
        if let Some(time) = ballot.time(members).filter(is_final) {
            self.times.push((time, ballot.asked));
            ballot.decide(members, time, &mut self.rulings);
        }
        if ballot.calls.iter().all(Option::is_none) {
            self.round_trip.note(now - ballot.asked);
        } else if ballot.awaited.count() == 0 {
            ballot.hand_back(|_| true, Ruling::Declined, &mut self.rulings);
        } else {
            let testimonies = mem::take(&mut ballot.testimonies);
            let agreeing = |position| testimonies.iter().filter(|(_, it)| !it.refuses(position)).count();
            let is_hopeless = |position| agreeing(position) + to_come <= members / 2;
            ballot.hand_back(is_hopeless, Ruling::Declined, &mut self.rulings);
            ballot.testimonies = testimonies;
            return;
        }
        self.ballots.remove(&id);
    }

    fn members(&self, pick: impl Fn(&Link) -> bool) -> Members {
        (0..self.links.len()).filter(|&member| self.links[member].as_ref().is_some_and(&pick)).collect()
    }
}

impl Link {
    /// A replica that is no witness has a log to catch up with, so it gets only probes.
    fn can_be_asked(&self) -> bool {
        self.is_witnessing && self.sent.len() < MAX_QUESTIONS
    }

    fn has_room(&self, now: Instant) -> bool {
        self.can_be_asked() && !self.budget.is_full(self.oldest(), now)
    }

    fn oldest(&self) -> Option<Sent> {
        self.sent.front().map(|&(_, sent)| sent)
    }

    fn is_prompt(&self) -> bool {
        self.can_be_asked() && self.missed == 0
    }

    fn ask(&mut self, id: u64, claims: Claims, now: Instant) -> Question {
        self.sent.push_back((id, self.budget.send(claims.size(), now)));
        self.sent_at = now;
        Question { id, claims }
    }
}

impl<Call: Copy> Ballot<Call> {
    /// `None` until a majority has answered.
    fn time(&self, members: usize) -> Option<Reading> {
        let together = majority(members, self.testimonies.iter().map(|(member, it)| (*member, &it.starts)))?;
        let counted = self.testimonies.iter().filter(|(member, _)| together.contains(*member));
        Some(Reading::of_majority(members, counted.map(|(_, it)| it.time)))
    }

    /// A majority has answered.
    fn decide(&mut self, members: usize, time: Reading, rulings: &mut Vec<(Call, Ruling)>) {
        let testimonies = self.testimonies.iter();
        let is_unanimous = testimonies.clone().all(|(_, it)| it.refused.is_empty());
        for (position, asked) in self.calls.iter_mut().enumerate() {
            let agreeing = testimonies.clone().filter(|(_, it)| !it.refuses(position));
            if (is_unanimous || is_majority(members, agreeing.map(|(member, it)| (*member, &it.starts))))
                && let Some((call, _)) = asked.take()
            {
                rulings.push((call, Ruling::Vouched(time)));
            }
        }
    }

    fn hand_back(&mut self, at: impl Fn(usize) -> bool, ruling: Ruling, rulings: &mut Vec<(Call, Ruling)>) {
        for (position, asked) in self.calls.iter_mut().enumerate() {
            if let Some((call, is_handed_back @ false)) = asked
                && at(position)
            {
                *is_handed_back = true;
                rulings.push((*call, ruling));
            }
        }
    }
}
