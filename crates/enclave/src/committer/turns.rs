//! How many turns of the committer may wait for the disks at once. No I/O, and nothing here decides safety.
//!
//! A turn costs a sync on each holder and a message to each, however little it holds. So a new one begins only while
//! few are under way, and takes whatever has arrived meanwhile. An idle host never waits, and a busy one makes larger
//! turns and not more of them.

/// With two, the mirrors' next sync is queued by the time that their last has ended.
const TURNS_AT_ONCE: u64 = 4;

/// Numbers the turns that sealed something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn(u64);

#[derive(Default)]
pub(super) struct Turns {
    begun: Turn,
    ended: Turn,
}

impl Turns {
    pub fn may_begin(&self) -> bool {
        self.begun.0 - self.ended.0 < keelbox_machine::trial!("TURNS", TURNS_AT_ONCE)
    }

    /// The turn that commits are being sealed for.
    pub fn next(&self) -> Turn {
        Turn(self.begun.0 + 1)
    }

    pub fn begin(&mut self) {
        self.begun = self.next();
    }

    /// One of its commits is on this disk, or durable without it. So no one slow disk or folder holds the others up.
    pub fn end(&mut self, turn: Turn) {
        self.ended = self.ended.max(turn).min(self.begun);
    }
}
