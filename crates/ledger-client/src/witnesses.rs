//! The anchors and confirmations that a client has put to all of a group's replicas, and what those have said. No I/O.
//!
//! A majority's word decides a call. A refusal decides nothing: the leader has every anchor too, and gets a
//! confirmation as soon as the witnesses refuse it or are late.

use std::{collections::BTreeMap, mem, time::Duration};

use tokio::time::Instant;

use crate::{
    Verdict, is_majority,
    outbox::{Call, deliver},
    protocol::{Answer, MAX_BATCH_OPS, Members, Op, Testimony},
};

struct Asked {
    call: Call,
    /// The call is in the leader's queue too.
    has_fallback: bool,
}

/// One message, which went to several members.
struct Question {
    asked: Instant,
    awaited: Members,
    /// `None` once decided.
    calls: Vec<Option<Asked>>,
    testimonies: Vec<(usize, Testimony)>,
}

pub(crate) struct Witnesses {
    members: usize,
    queued: Vec<Asked>,
    open: BTreeMap<u64, Question>,
    questions: u64,
    /// `Some` once a call has to wait for the leader, with those that the leader does not have.
    fallen_back: Option<Vec<Call>>,
}

impl Witnesses {
    pub fn new(members: usize) -> Self {
        Self { members, queued: Vec::new(), open: BTreeMap::new(), questions: 0, fallen_back: None }
    }

    pub fn push(&mut self, call: Call, has_fallback: bool) {
        self.queued.push(Asked { call, has_fallback });
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn has_asked(&self) -> bool {
        !self.open.is_empty()
    }

    /// The next message, which is to go to `members`.
    pub fn ask(&mut self, members: Members, now: Instant) -> (u64, Vec<Op>) {
        let count = self.queued.len().min(MAX_BATCH_OPS);
        let ops = self.queued[..count].iter().map(|asked| asked.call.op.clone()).collect();
        let calls = self.queued.drain(..count).map(Some).collect();
        self.questions += 1;
        let mut question = Question { asked: now, awaited: members, calls, testimonies: Vec::new() };
        if members.count() > self.members / 2 {
            self.open.insert(self.questions, question);
        } else {
            question.fall_back(|_| true, &mut self.fallen_back);
        }
        (self.questions, ops)
    }

    /// Takes a member's answer, and hands out what it decides.
    pub fn answered(&mut self, member: usize, id: u64, testimony: Option<Testimony>) {
        let Some(question) = self.open.get_mut(&id).filter(|it| it.awaited.contains(member)) else { return };
        question.awaited = question.awaited.without(member);
        let mut decided = Vec::new();
        if let Some(testimony) = testimony {
            question.testimonies.push((member, testimony));
            decided = question.decide(self.members);
            let (_, newest) = question.testimonies.last().expect("one was added");
            if !newest.refused.is_empty() {
                let refused = newest.clone();
                question.fall_back(|position| refused.refuses(position), &mut self.fallen_back);
            }
        } else if question.awaited.count() + question.testimonies.len() <= self.members / 2 {
            question.fall_back(|_| true, &mut self.fallen_back);
        }
        if question.awaited.count() == 0 || question.calls.iter().all(Option::is_none) {
            question.fall_back(|_| true, &mut self.fallen_back);
            self.open.remove(&id);
        }
        deliver(decided);
    }

    /// `member` will answer nothing that it has been asked so far.
    pub fn lost(&mut self, member: usize) {
        let ids: Vec<_> = self.open.keys().copied().collect();
        for id in ids {
            self.answered(member, id, None);
        }
    }

    /// Turns to the leader for what has waited longer than `late`. The witnesses may still be first.
    pub fn review(&mut self, late: Duration, now: Instant) {
        for question in self.open.values_mut().take_while(|question| now - question.asked > late) {
            question.fall_back(|_| true, &mut self.fallen_back);
        }
    }

    /// Forgets the calls that `is_cancelled`, so that they are not sent again.
    pub fn cancel(&mut self, is_cancelled: impl Fn(&Call) -> bool) {
        self.queued.retain(|asked| !is_cancelled(&asked.call));
        for asked in self.open.values_mut().flat_map(|question| &mut question.calls) {
            asked.take_if(|asked| is_cancelled(&asked.call));
        }
    }

    /// `Some` if the leader's answers are now awaited, with the calls to add to its queue.
    pub fn take_fallen_back(&mut self) -> Option<Vec<Call>> {
        self.fallen_back.take()
    }
}

impl Question {
    fn decide(&mut self, members: usize) -> Vec<(Call, Answer)> {
        let testimonies = self.testimonies.iter();
        if !is_majority(members, testimonies.clone().map(|(member, it)| (*member, &it.starts))) {
            return Vec::new();
        }
        let is_unanimous = testimonies.clone().all(|(_, it)| it.refused.is_empty());
        let mut decided = Vec::with_capacity(self.calls.len());
        for (position, asked) in self.calls.iter_mut().enumerate() {
            let agreeing = testimonies.clone().filter(|(_, it)| !it.refuses(position));
            if (is_unanimous || is_majority(members, agreeing.map(|(member, it)| (*member, &it.starts))))
                && let Some(Asked { call, .. }) = asked.take()
            {
                let is_anchor = call.op.record().is_some();
                let answer = if is_anchor { Answer::Verdict(Verdict::Published) } else { Answer::Flag(true) };
                decided.push((call, answer));
            }
        }
        decided
    }

    fn fall_back(&mut self, at: impl Fn(usize) -> bool, fallen_back: &mut Option<Vec<Call>>) {
        for (position, asked) in self.calls.iter_mut().enumerate() {
            let Some(asked) = asked.as_mut().filter(|_| at(position)) else { continue };
            let calls = fallen_back.get_or_insert_default();
            if !mem::replace(&mut asked.has_fallback, true) {
                calls.push(asked.call.duplicate());
            }
        }
    }
}
