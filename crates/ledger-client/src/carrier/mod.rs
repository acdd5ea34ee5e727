//! What takes questions to one witness, and brings its answers.
//!
//! A carrier takes and gives whole messages. It may lose, repeat, delay and reorder them, but what it gives has come from
//! that very replica, in answer to this carrier. Finding a loss and asking again are left to its user.

mod streams;
mod unruly;
mod window;

use std::{sync::Arc, task::Context};

use keelbox_machine::planted;
use tokio::time::Instant;

pub(crate) use self::streams::Streams;
use self::unruly::Unruly;
use crate::{
    budget::PACKET_BYTES,
    group::Surroundings,
    link::Event,
    witness_protocol::{Question, Testified},
};

/// The most that a question should have while a carrier is spreading. It fits a link whose window has been halved.
pub(crate) const PIECE_BYTES: usize = 4 * PACKET_BYTES - 1;

/// What a carrier that is spreading would send at once, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// In one question, with as much left for a repeat.
    pub for_one: usize,
    /// In all.
    pub free: usize,
    /// What is under way has taken so much.
    pub used: usize,
}

pub(crate) trait Carrier: Send {
    /// It dials by itself. After `Closed`, nothing that has been asked so far is answered.
    fn poll_event(&mut self, context: &mut Context, now: Instant) -> Option<Event<Testified>>;

    /// Adds to what the next flush sends. A carrier that is not open drops the question.
    fn send(&mut self, question: Question);

    /// It never waits.
    fn poll_flush(&mut self, context: &mut Context, now: Instant);

    /// A question that is still under way has waited for a lost packet.
    fn note_loss(&mut self, id: u64, now: Instant);

    /// The path has been flooded and has drained, so TCP has probably cut its window.
    fn note_flood(&mut self, now: Instant);

    /// To be called in place of a review while the path is jammed, when any other link than one would only add to its load.
    /// True if that has dropped any question.
    fn shed_spares(&mut self) -> bool;

    /// Drops all that is under way, and dials again. The next event is `Opened`.
    fn redial(&mut self);

    /// `None` unless it is spreading, and so may reorder questions.
    fn room(&self, now: Instant) -> Option<Room>;

    /// To be called every [`HEARTBEAT`](crate::protocol::HEARTBEAT). It `may_widen` its room unless losses would take that
    /// again at once.
    fn review(&mut self, may_widen: bool, now: Instant);

    /// Says whether the path may be losing packets, so that no message should travel behind another.
    fn set_spreading(&mut self, is_spreading: bool);
}

/// Starts dialling one member of `group`.
pub(crate) fn open(around: &Arc<Surroundings>, group: usize, member: usize) -> Box<dyn Carrier> {
    let carrier: Box<dyn Carrier> = Box::new(Streams::new(around, group, member));
    match planted::unruly_percent() {
        0 => carrier,
        percent => Box::new(Unruly::new(carrier, around.machine.clone(), percent)),
    }
}
