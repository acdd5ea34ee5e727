//! A runner's part in a blocking command: it stands in line between the attempts, and says when to make the next.

use std::{task::Context, time::Duration};

use tokio::time::Instant;

use super::{Means, Runner};
use crate::{
    batch::{Answer, Attempt},
    stay::{
        Lookout,
        lines::{Lack, Standing},
    },
};

/// How long the others wait for a client that has been woken. It loses only this turn.
pub const TURN: Duration = Duration::from_millis(500);

pub struct Waiter {
    pub standing: Standing,
    woken: Option<Instant>,
    lookout: Option<Lookout>,
}

impl Runner {
    pub(super) fn note_attempt(&mut self, Attempt { waited, .. }: Attempt, now: Instant) {
        self.waiter.get_or_insert_with(|| {
            let standing = self.job.stay.lines.admit(now, waited.unwrap_or_default());
            Box::new(Waiter { standing, woken: None, lookout: None })
        });
    }

    /// An attempt has found nothing in this `generation`.
    pub(super) fn stand_in_line(&mut self, lacks: Vec<Lack>, generation: u64) {
        let mut waiter = self.waiter.take().expect("its attempt has been noted");
        waiter.standing.join(lacks, &self.session().retirement(generation));
        waiter.lookout.get_or_insert_with(|| self.job.stay.lookout(self.session()));
        waiter.woken = None;
        self.advance(1);
        self.waiter = Some(waiter);
    }

    pub fn is_in_line(&self) -> bool {
        self.waiter.is_some()
    }

    /// Says whether its turn has just come.
    pub(super) fn await_turn(&mut self, context: &mut Context, means: &mut Means) -> bool {
        let Some(waiter) = self.waiter.as_mut().filter(|_| self.queue.is_empty()) else { return false };
        // Its next attempt then finds the owner, or waits for one as any request does.
        let mut is_blind = || waiter.lookout.take_if(|it| it.is_blind(context)).is_some();
        let has_come = waiter.woken.is_none() && (is_blind() || waiter.standing.has_turn(context));
        if has_come {
            waiter.woken = Some(means.clock.now);
            self.gate.push(Answer::Woken, false);
        }
        self.waiter
            .take_if(|it| it.woken.is_some_and(|at| means.is_out_of_touch || means.clock.is_past(at + TURN)));
        has_come
    }
}
