//! Tells a flood from a host that a few tenants keep busy.

use std::{cell::Cell, time::Duration};

use tokio::time::Instant;

/// A tick's replies wake many tenants at once, and are dealt with in far less than this.
const LASTING: Duration = Duration::from_millis(250);

thread_local! {
    pub(super) static IS_FLOODED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the running task would [be crowded](super::is_crowded) by other tenants alone, and that has lasted.
pub fn is_flooded() -> bool {
    IS_FLOODED.get()
}

/// Since when each of a runner's turns has found that many tenants waiting.
#[derive(Default)]
pub(super) struct Flood(Option<Instant>);

impl Flood {
    /// Call it at each turn. Says whether the host is flooded.
    pub fn note(&mut self, are_many_waiting: bool) -> bool {
        self.0 = are_many_waiting.then(|| self.0.unwrap_or_else(Instant::now));
        self.0.is_some_and(|since| since.elapsed() >= LASTING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_waiting_tenants_are_a_flood_only_if_there_is_no_break() {
        let (mut flood, mut verdicts) = (Flood::default(), Vec::new());
        for are_many_waiting in [true, true, false, true, true, true, false] {
            verdicts.push(flood.note(are_many_waiting));
            tokio::time::advance(LASTING / 2).await;
        }
        assert_eq!(verdicts, [false, false, false, false, false, true, false]);
    }
}
