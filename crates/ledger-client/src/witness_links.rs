//! The links to one group's witnesses. They have no task of their own: whoever owns the [`Pipe`](crate::Pipe) reads and
//! writes them, so an anchor and its answer pass through no channel.

use std::{sync::Arc, task::Context};

use tokio::time::Instant;

use crate::{
    group::Surroundings,
    link::{Event, ReplicaLink},
    witness_protocol::{Question, Testified, WITNESS_SERVICE},
    witnesses::{Action, Witnesses},
};

pub(crate) struct WitnessLinks<Call> {
    pub witnesses: Witnesses<Call>,
    links: Vec<ReplicaLink<Question, Testified>>,
}

impl<Call: Copy> WitnessLinks<Call> {
    /// Starts dialling every member of `group`.
    pub fn new(around: &Arc<Surroundings>, group: usize) -> Self {
        let members = around.directory.members(group).len();
        let link = |member| ReplicaLink::new(around.clone(), WITNESS_SERVICE, group, member);
        Self { witnesses: Witnesses::new(members), links: (0..members).map(link).collect() }
    }

    /// Passes on all that has come.
    pub fn receive(&mut self, context: &mut Context, now: Instant) {
        for (member, link) in self.links.iter_mut().enumerate() {
            while let Some(event) = link.poll_event(context, now) {
                match event {
                    Event::Opened => self.witnesses.opened(member, now),
                    // It may have come since `now`. One delay that is too short makes all others look like a queue.
                    Event::Message(testified) => self.witnesses.answered(member, testified, Instant::now()),
                    Event::Closed => self.witnesses.closed(member, now),
                }
            }
        }
    }

    /// Writes all that is to go, in one piece for each link. It never waits.
    pub fn transmit(&mut self, context: &mut Context) {
        while let Some((member, action)) = self.witnesses.actions.pop_front() {
            match action {
                Action::Send(question) => {
                    self.links[member].send(&question);
                    // A probe times the path, and no part of a TLS record is read before all of it has come.
                    if question.claims.count() == 0 {
                        self.links[member].poll_flush(context);
                    }
                }
                Action::HangUp => {
                    self.links[member].redial();
                    context.waker().wake_by_ref();
                }
            }
        }
        self.links.iter_mut().for_each(|link| link.poll_flush(context));
    }
}
