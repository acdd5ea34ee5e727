//! Time as an argument: a machine is told what time it is, and says when it must next be looked at.

use std::{task::Context, time::Duration};

use keelbox_machine::Rare;
use tokio::time::{Instant, Sleep, sleep_until};

/// How long a request, or its reply, waits for memory before it is refused.
pub const ROOM_PATIENCE: Duration = Duration::from_secs(2);
/// Nothing says when another connection frees memory.
pub const ROOM_POLL: Duration = Duration::from_millis(10);

/// The time of one turn.
pub struct Clock {
    pub now: Instant,
    /// The earliest moment that has been asked about, and has yet to come.
    pub next: Option<Instant>,
}

impl Clock {
    pub fn at(now: Instant) -> Self {
        Self { now, next: None }
    }

    /// If it is not, there will be another turn by then.
    pub fn is_past(&mut self, moment: Instant) -> bool {
        if self.now < moment {
            self.next = Some(self.next.map_or(moment, |next| next.min(moment)));
        }
        self.now >= moment
    }

    /// Whether an unfinished request that has had no room `since` then must be refused.
    pub fn has_starved(&mut self, since: &mut Option<Instant>, is_room_coming: bool) -> bool {
        self.is_past(self.now + ROOM_POLL);
        !is_room_coming || self.is_past(*since.get_or_insert(self.now) + ROOM_PATIENCE)
    }
}

/// A connection's one timer. It is left alone if it rings early, so a busy connection sets it once in some seconds.
#[derive(Default)]
pub struct Alarm(Option<(Instant, Rare<Sleep>)>);

impl Alarm {
    /// Has the task woken no later than `moment`.
    pub fn set(&mut self, moment: Option<Instant>, context: &mut Context) {
        let Some(moment) = moment else { return };
        if self.0.as_mut().is_some_and(|(due, timer)| *due <= moment && timer.poll(context).is_pending()) {
            return;
        }
        let (_, timer) = self.0.insert((moment, Rare::new(Box::pin(sleep_until(moment)))));
        if timer.poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
