//! The carriers to one group's witnesses. They have no task of their own: whoever owns the [`Pipe`](crate::Pipe) reads and
//! writes them, so an anchor and its answer pass through no channel.

use std::{sync::Arc, task::Context};

use tokio::time::Instant;

use crate::{
    carrier::{self, Carrier},
    group::{Alarm, Surroundings},
    link::Event,
    witnesses::{Action, Witnesses},
};

pub(crate) struct WitnessLinks<Call> {
    pub witnesses: Witnesses<Call>,
    carriers: Vec<Box<dyn Carrier>>,
    /// For repeats that no question takes along.
    alarm: Alarm,
}

impl<Call: Copy> WitnessLinks<Call> {
    /// Starts dialling every member of `group`.
    pub fn new(around: &Arc<Surroundings>, group: usize) -> Self {
        let members = around.directory.members(group).len();
        let carriers = (0..members).map(|member| carrier::open(around, group, member)).collect();
        let witnesses = Witnesses::new(members, around.machine.levels.clone());
        Self { witnesses, carriers, alarm: Alarm::default() }
    }

    /// Passes on all that has come.
    pub fn receive(&mut self, context: &mut Context, now: Instant) {
        for (member, carrier) in self.carriers.iter_mut().enumerate() {
            while let Some(event) = carrier.poll_event(context, now) {
                match event {
                    Event::Opened => self.witnesses.opened(member, now),
                    // It may have come since `now`. One delay that is too short makes all others look like a queue.
                    Event::Message(testified) => self.witnesses.answered(member, testified, Instant::now()),
                    Event::Closed => self.witnesses.closed(member, now),
                }
            }
        }
    }

    pub fn review(&mut self, now: Instant) {
        self.witnesses.review(now);
        if self.witnesses.are_jammed() {
            for (member, carrier) in self.carriers.iter_mut().enumerate() {
                if carrier.shed_spares() {
                    self.witnesses.write_off(member, now);
                }
            }
            return;
        }
        let may_widen = self.witnesses.may_widen(now);
        self.carriers.iter_mut().for_each(|carrier| carrier.review(may_widen, now));
    }

    /// Sends all that is to go, in one piece for each member. It never waits.
    pub fn transmit(&mut self, context: &mut Context, now: Instant) {
        while self.alarm.has_rung(context, self.witnesses.repeat_at()) {
            self.witnesses.repeat_if_due(Instant::now());
        }
        while let Some((member, action)) = self.witnesses.actions.pop_front() {
            match action {
                Action::Send(question) => self.carriers[member].send(question),
                Action::NoteLoss(id) => self.carriers[member].note_loss(id, now),
                Action::NoteFlood => self.carriers[member].note_flood(now),
                Action::HangUp => {
                    self.carriers[member].redial();
                    context.waker().wake_by_ref();
                }
            }
        }
        let is_lossy = self.witnesses.is_lossy(now);
        for (member, carrier) in self.carriers.iter_mut().enumerate() {
            carrier.set_spreading(is_lossy);
            carrier.poll_flush(context, now);
            self.witnesses.set_room(member, carrier.room(now));
        }
    }
}
