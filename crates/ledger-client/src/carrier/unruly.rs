//! A carrier that does all that a carrier may, for the simulator. No build without planted bugs has it.

use std::{mem, task::Context, time::Duration};

use keelbox_machine::Machine;
use tokio::time::Instant;

use super::{Carrier, Room};
use crate::{
    link::Event,
    witness_protocol::{Question, Testified},
};

/// A message is held back for up to so long, and then until its carrier is next polled.
const LONGEST_DELAY: Duration = Duration::from_millis(400);

pub(super) struct Unruly {
    carrier: Box<dyn Carrier>,
    machine: Machine,
    /// Of the messages, each way, that are lost. As many are delayed, and as many come twice.
    percent: u8,
    questions: Vec<(Instant, Question)>,
    answers: Vec<(Instant, Testified)>,
}

impl Unruly {
    pub fn new(carrier: Box<dyn Carrier>, machine: Machine, percent: u8) -> Self {
        Self { carrier, machine, percent, questions: Vec::new(), answers: Vec::new() }
    }

    /// Each copy of a message, with when it is due.
    fn fate<T: Clone>(&self, message: T, now: Instant) -> Vec<(Instant, T)> {
        let [fate, delay] = self.machine.random::<2>();
        let late = now + LONGEST_DELAY.mul_f64((f64::from(delay) / 256.0).powi(3));
        match u32::from(fate) * 100 / 256 / u32::from(self.percent) {
            0 => vec![],
            1 => vec![(late, message)],
            2 => vec![(now, message.clone()), (late, message)],
            _ => vec![(now, message)],
        }
    }
}

impl Carrier for Unruly {
    fn poll_event(&mut self, context: &mut Context, now: Instant) -> Option<Event<Testified>> {
        loop {
            // Even one from before the link last closed.
            if let Some(position) = self.answers.iter().position(|(due, _)| *due <= now) {
                return Some(Event::Message(self.answers.remove(position).1));
            }
            match self.carrier.poll_event(context, now)? {
                Event::Message(answer) => self.answers.extend(self.fate(answer, now)),
                other => return Some(other),
            }
        }
    }

    fn send(&mut self, question: Question) {
        self.questions.extend(self.fate(question, Instant::now()));
    }

    fn poll_flush(&mut self, context: &mut Context, now: Instant) {
        let due: Vec<_>;
        (due, self.questions) =
            mem::take(&mut self.questions).into_iter().partition(|(at, _)| *at <= Instant::now());
        due.into_iter().for_each(|(_, question)| self.carrier.send(question));
        self.carrier.poll_flush(context, now);
    }

    fn note_loss(&mut self, id: u64, now: Instant) {
        self.carrier.note_loss(id, now);
    }

    fn note_flood(&mut self, now: Instant) {
        self.carrier.note_flood(now);
    }

    fn shed_spares(&mut self) -> bool {
        self.carrier.shed_spares()
    }

    fn redial(&mut self) {
        self.carrier.redial();
    }

    fn room(&self, now: Instant) -> Option<Room> {
        self.carrier.room(now)
    }

    fn review(&mut self, may_widen: bool, now: Instant) {
        self.carrier.review(may_widen, now);
    }

    fn set_spreading(&mut self, is_spreading: bool) {
        self.carrier.set_spreading(is_spreading);
    }
}
