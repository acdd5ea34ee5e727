//! What one witness has been asked and has yet to answer. No I/O. Nothing here decides safety.

use std::{collections::VecDeque, mem, time::Duration};

use tokio::time::Instant;

use super::losses::STALL_COUNTS;
use crate::{
    Claims,
    budget::{Budget, PACKET_BYTES, Sent},
    carrier::Room,
    tally::question_id,
    witness_protocol::{MAX_QUESTIONS, Question, Testified, WITNESS_KEEPALIVE},
};

/// Cargo that has been admitted leaves with its tick, within about this time.
const SPARED_FOR: Duration = Duration::from_millis(8);
/// A burst has so many times the usual cargo.
const BURST: usize = 3;

/// All that the copies of one question share.
#[derive(Clone, Default)]
pub(super) struct Text {
    pub ballot: u64,
    pub claims: Claims,
    /// Its answer may wait for a sync, and so come after those of later questions that need none.
    pub has_anchors: bool,
}

pub(super) struct Unanswered {
    pub id: u64,
    pub text: Text,
    pub sent: Sent,
    /// If it is overtaken, a packet was lost. It is no repeat, and its carrier had ample room for it or was not asked.
    pub shows_loss: bool,
}

/// A question that counts as lost, and whose answer has not come since.
#[derive(Clone, Copy)]
pub(super) struct Overtaken {
    pub id: u64,
    pub at: Instant,
    pub shows_loss: bool,
}

pub(super) struct Member {
    /// It has not said otherwise.
    pub is_witnessing: bool,
    pub has_room_for_cargo: bool,
    /// Oldest first, without those that count as lost.
    pub unanswered: VecDeque<Unanswered>,
    /// Oldest first.
    overtaken: VecDeque<Overtaken>,
    pub sent_at: Instant,
    /// When it last answered a question with claims.
    claimed_at: Instant,
    /// When the newest question left that it has answered.
    pub answered: Instant,
    /// When its last answer came.
    heard: Instant,
    /// Reviews that have found an answer overdue since the last one came.
    pub missed: u32,
    /// Its answers have been overdue while another member's were not.
    pub has_lagged: bool,
    /// When one of those last came as if it had waited for a lost packet.
    stalled: Option<Instant>,
    /// Until then, questions have cargo that would flood its link.
    spared_until: Instant,
    /// The path was [slow](crate::budget::SLOW) over the last question with claims that it answered, or it has answered none since a jam.
    pub is_slow: bool,
    /// What its slow answers had to wait for, in bytes, and for how long. Each counts for as much as all before it.
    pace: (usize, Duration),
    /// Its group's path is [jammed](super::jam), so it gets one question at a time.
    pub is_jammed: bool,
    pub budget: Budget,
    /// `None` while its carrier keeps to one link.
    pub room: Option<Room>,
}

impl Member {
    pub fn new(is_jammed: bool, now: Instant) -> Self {
        Self {
            is_witnessing: true,
            has_room_for_cargo: true,
            unanswered: VecDeque::new(),
            overtaken: VecDeque::new(),
            sent_at: now,
            claimed_at: now,
            answered: now,
            heard: now,
            missed: 0,
            has_lagged: false,
            stalled: None,
            spared_until: now,
            is_slow: is_jammed,
            pace: Default::default(),
            is_jammed,
            budget: Budget::new(now),
            room: None,
        }
    }

    /// A replica that is no witness has a log to catch up with, so it gets only probes.
    pub fn can_be_asked(&self) -> bool {
        self.is_witnessing && self.unanswered.len() < MAX_QUESTIONS
    }

    pub fn has_room(&self, now: Instant) -> bool {
        let is_busy = || self.unanswered.iter().any(|it| it.text.claims.count() > 0);
        self.can_be_asked() && !self.budget.is_full(self.oldest(), now) && !(self.is_jammed && is_busy())
    }

    /// One that has had no slow answer is judged by what is overdue.
    pub fn would_answer(&self, bytes: usize, within: Duration, now: Instant) -> bool {
        let (carried, took) = self.pace;
        let ahead: usize = self.unanswered.iter().map(|it| it.text.claims.size()).sum();
        match self.oldest().map_or(Duration::ZERO, |it| now - it.at) {
            waited if carried == 0 => waited < self.budget.slow_from(),
            waited => waited < within && took.mul_f64((ahead + bytes) as f64 / carried as f64) < within,
        }
    }

    /// Whether its path has kept neither its last answer nor its next one waiting.
    pub fn is_brisk(&self, now: Instant) -> bool {
        !self.is_slow && self.oldest().is_none_or(|it| now - it.at < self.budget.slow_from())
    }

    /// Whether a question of so many bytes would leave at once, `beside` so many others.
    pub fn fits(&self, bytes: usize, beside: usize) -> bool {
        self.room.is_some_and(|room| bytes <= room.for_one && bytes + beside <= room.free)
    }

    /// Whether one of its links has room for a rider, and for the claims that go with it.
    pub fn fits_rider(&self, bytes: usize) -> bool {
        self.room.is_some_and(|room| bytes + 2 * PACKET_BYTES <= room.for_one)
    }

    /// Whether so much cargo would leave under half of all the room for bare anchors, or a burst of what is `offered` in a
    /// round trip would leave none.
    pub fn is_crowded_by(&self, bytes: usize, offered: usize) -> bool {
        self.room.is_some_and(|it| it.used + 2 * bytes > it.free || BURST * offered > it.used + it.free)
    }

    pub fn oldest(&self) -> Option<Sent> {
        self.unanswered.front().map(|it| it.sent)
    }

    pub fn is_prompt(&self) -> bool {
        self.can_be_asked() && self.missed == 0
    }

    /// A majority takes cargo that is beyond this member's budget. One that is only slow gets it too, and so can stand in
    /// for another.
    pub fn note_unwanted_cargo(&mut self, now: Instant) {
        if self.budget.is_narrow() || self.is_stuck(now) {
            self.spared_until = now + SPARED_FOR;
        }
    }

    pub fn is_spared(&self, now: Instant) -> bool {
        now < self.spared_until
    }

    /// Whether its answer would come in place of one that is lost.
    pub fn can_stand_in(&self, now: Instant) -> bool {
        self.is_prompt() && !(self.budget.is_narrow() && self.is_spared(now))
    }

    pub fn has_stalled_lately(&self, now: Instant) -> bool {
        self.stalled.is_some_and(|at| now - at < STALL_COUNTS)
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.budget.is_late(self.oldest(), now)
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.budget.is_stuck(self.oldest(), now)
    }

    /// Whether a copy of that ballot's question is under way.
    pub fn is_asked(&self, ballot: u64) -> bool {
        self.unanswered.iter().any(|it| it.text.ballot == ballot)
    }

    pub fn ask(&mut self, text: &Text, copy: u8, now: Instant) -> Question {
        let (id, sent) = (question_id(text.ballot, copy), self.budget.send(text.claims.size(), now));
        let shows_loss = copy == 0
            && self.room.is_none_or(|room| text.claims.size() <= (room.for_one / 2).max(PACKET_BYTES));
        self.unanswered.push_back(Unanswered { id, text: text.clone(), sent, shows_loss });
        self.sent_at = now;
        Question { id, claims: text.claims.clone() }
    }

    /// One that was overtaken a while ago. After a pause at either end answers come in any order, but together. So only
    /// later answers show that time has passed, and not the clock, which goes on through another pause.
    pub fn take_missing(&mut self) -> Option<Overtaken> {
        self.overtaken.pop_front_if(|it| self.heard - it.at >= self.budget.reordering())
    }

    /// Takes an answer. Says whether it may have waited for a lost packet, and returns the questions that it has overtaken.
    /// Those count as lost, though their answers may yet come.
    pub fn hear(&mut self, answer: &Testified, now: Instant) -> (bool, Vec<Unanswered>) {
        (self.missed, self.heard) = (0, now);
        let position = self.unanswered.iter().position(|it| it.id == answer.id);
        let Some(Unanswered { text, sent, .. }) = position.and_then(|it| self.unanswered.remove(it)) else {
            self.overtaken.retain(|it| it.id != answer.id);
            return Default::default();
        };
        (self.is_witnessing, self.has_room_for_cargo) =
            (answer.testimony.is_some(), answer.has_room_for_cargo);
        self.answered = self.answered.max(sent.at);
        // A probe slips through a jam, but says that one is over if nothing else has been asked for a while.
        if text.claims.count() > 0 || self.unanswered.is_empty() && now - self.claimed_at >= WITNESS_KEEPALIVE
        {
            let delay = (now - sent.at).saturating_sub(answer.held);
            self.is_slow = delay >= self.budget.slow_from();
            if self.is_slow {
                self.pace = (self.pace.0 / 2 + sent.load, self.pace.1 / 2 + delay);
            }
        }
        self.claimed_at = if text.claims.count() > 0 { now } else { self.claimed_at };
        self.budget.answered(sent, answer.held, answer.gap, now);
        let has_stalled = mem::take(&mut self.has_lagged) && self.budget.has_jumped();
        self.stalled = has_stalled.then_some(now).or(self.stalled);
        // A witness answers in order whatever waits for its disk.
        let was_synced =
            text.has_anchors && answer.testimony.as_ref().is_some_and(|it| it.refused.is_empty());
        let (mut lost, mut position, slack) = (Vec::new(), 0, self.budget.reordering());
        while let Some(earlier) = self.unanswered.get(position).filter(|it| it.sent.at + slack < sent.at) {
            if was_synced || !earlier.text.has_anchors || earlier.text.ballot == text.ballot {
                self.budget.write_off(earlier.sent);
                self.overtaken.push_back(Overtaken {
                    id: earlier.id,
                    at: now,
                    shows_loss: earlier.shows_loss,
                });
                lost.extend(self.unanswered.remove(position));
            } else {
                position += 1;
            }
        }
        (has_stalled, lost)
    }
}
