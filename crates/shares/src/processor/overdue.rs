//! Turns in which a connection that has waited too long can answer its client, whatever its tenant's share.
//!
//! A tenant's connections take turns at its share. On a flooded host a round of them can outlast a client's time-out, and the
//! client would then send again what has taken effect. So such a connection gets a slice out of turn. It passes replies on, refuses
//! what is late, runs one request at most, and keeps its place in the queue. See `journal/overdue-turns.md`.

use std::{cell::Cell, time::Duration};

use tokio::time::Instant;

/// The longest that a connection waits for a slice. A relayed request waits for four, and has 4 s.
pub const OVERDUE: Duration = Duration::from_millis(500);
/// The same, once its alarm has rung.
pub(super) const SOON: Duration = Duration::from_millis(50);
/// Such a slice is short, so that a round of them is.
pub(super) const SHORT_SLICE: Duration = Duration::from_micros(100);
/// They take at most one of so many parts of a thread.
pub(super) const PARTS: u32 = 3;
/// They can catch up on so much time, which one proper turn may have taken.
pub(super) const CATCH_UP: Duration = Duration::from_millis(6);
/// The longest rest after one, since a turn that was very long has met a stall. Also the time between two searches that find nobody.
pub(super) const LONGEST_REST: Duration = Duration::from_millis(20);

/// How many requests the running task may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leeway {
    Any,
    One,
    /// It will be woken for its proper turn.
    None,
}

/// What the running task is told about its slice, and what it says about the next.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    woken: Option<Instant>,
    leeway: Leeway,
    /// It has been told [`Leeway::None`].
    pub was_held_back: bool,
    pub claim: Option<Claim>,
}

/// A task's right to overdue turns.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    alarm: Option<Instant>,
}

impl Claim {
    /// When a task that is `woken` then is overdue.
    pub fn due(self, woken: Instant) -> Instant {
        self.alarm.map_or(woken + OVERDUE, |alarm| alarm.clamp(woken + SOON, woken + OVERDUE))
    }
}

thread_local! {
    static VISIT: Cell<Visit> = const { Cell::new(Visit::NONE) };
}

impl Visit {
    const NONE: Self = Self { woken: None, leeway: Leeway::Any, was_held_back: false, claim: None };

    pub fn begin(woken: Instant, is_overdue: bool) {
        let leeway = if is_overdue { Leeway::One } else { Leeway::Any };
        VISIT.set(Self { woken: Some(woken), leeway, ..Self::NONE });
    }

    pub fn end() -> Self {
        VISIT.replace(Self::NONE)
    }
}

pub(super) fn is_overdue() -> bool {
    VISIT.get().leeway != Leeway::Any
}

/// When the running task joined the queue. What woke it has waited since then.
pub fn woken() -> Option<Instant> {
    VISIT.get().woken
}

/// Has the running task's next wait end within [`OVERDUE`], and soon after its `alarm`. It must [`take_leeway`] before it runs anything.
pub fn claim_overdue_turn(alarm: Option<Instant>) {
    VISIT.set(Visit { claim: Some(Claim { alarm }), ..VISIT.get() });
}

/// Call it just before starting requests.
pub fn take_leeway() -> Leeway {
    let visit = VISIT.get();
    match visit.leeway {
        Leeway::Any => {}
        Leeway::One => VISIT.set(Visit { leeway: Leeway::None, ..visit }),
        Leeway::None => VISIT.set(Visit { was_held_back: true, ..visit }),
    }
    visit.leeway
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use keelbox_machine::Machine;
    use parking_lot::Mutex;

    use super::*;
    use crate::{Shares, pause};

    const MILLI: Duration = Duration::from_millis(1);
    const HOGS: u32 = 100;

    /// What a connection has had.
    #[derive(Clone, Default)]
    struct Served {
        longest_wait: Duration,
        proper_turns: u32,
        requests_out_of_turn: u32,
        overdue_turns: u32,
    }

    /// Moves the paused clock on, without a pause of the task.
    fn work_for(time: Duration) {
        let _ = tokio::time::advance(time).now_or_never();
    }

    /// For 30 s, a tenant has so many `connections` that always have work, beside a hundred busy tenants. A proper turn takes 5 ms, and
    /// any other 1 ms. Returns the hogs' time too.
    async fn serve(
        connections: usize,
        alarm: Option<Duration>,
        do_hogs_claim: bool,
    ) -> (Vec<Served>, Duration) {
        let shares = Shares::new(Machine::os(), 1 << 20);
        let state = Arc::new(Mutex::new((vec![Served::default(); connections], Duration::ZERO)));
        let end = Instant::now() + Duration::from_secs(30);
        let mut tasks = Vec::from_iter((0..HOGS).map(|hog| {
            let state = state.clone();
            shares.of(&hog.to_string()).spawn(async move {
                while Instant::now() < end {
                    work_for(MILLI);
                    state.lock().1 += MILLI;
                    if do_hogs_claim {
                        claim_overdue_turn(Some(Instant::now()));
                    }
                    pause().await;
                }
            })
        }));
        tasks.extend((0..connections).map(|index| {
            let state = state.clone();
            shares.of("victim").spawn(async move {
                let mut last = None;
                while Instant::now() < end {
                    {
                        let served = &mut state.lock().0[index];
                        served.longest_wait =
                            served.longest_wait.max(last.map_or(MILLI, |it: Instant| it.elapsed()));
                        let leeways = [(); 3].map(|()| take_leeway());
                        let is_proper = leeways == [Leeway::Any; 3];
                        served.proper_turns += u32::from(is_proper);
                        served.overdue_turns += u32::from(!is_proper);
                        served.requests_out_of_turn +=
                            leeways.iter().filter(|it| **it == Leeway::One).count() as u32;
                        work_for(if is_proper { 5 * MILLI } else { MILLI });
                    }
                    last = Some(Instant::now());
                    claim_overdue_turn(alarm.map(|alarm| Instant::now() + alarm));
                    pause().await;
                }
            })
        }));
        for task in tasks {
            task.await.unwrap().unwrap();
        }
        state.lock().clone()
    }

    /// B2444: a round of these twelve takes 6 s.
    #[tokio::test(start_paused = true)]
    async fn a_connection_is_heard_in_time_and_loses_no_proper_turn_by_that() {
        let (served, _) = serve(12, None, false).await;
        for it in &served {
            assert!(it.longest_wait <= OVERDUE + 3 * LONGEST_REST, "{:?}", it.longest_wait);
            assert!((4..=8).contains(&it.proper_turns), "{}", it.proper_turns);
            assert_eq!(it.requests_out_of_turn, it.overdue_turns);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_connections_do_not_share_one_place_among_other_tenants_that_are_overdue() {
        let (served, _) = serve(12, None, true).await;
        assert!(served.iter().all(|it| it.longest_wait < 2 * OVERDUE));
    }

    #[tokio::test(start_paused = true)]
    async fn an_alarm_brings_the_turn_forward() {
        let (served, _) = serve(3, Some(100 * MILLI), false).await;
        assert!(served.iter().all(|it| it.longest_wait <= 100 * MILLI + 2 * LONGEST_REST));
    }

    #[tokio::test(start_paused = true)]
    async fn however_many_are_overdue_the_others_keep_two_thirds_of_the_time() {
        let (_, hogs) = serve(500, Some(Duration::ZERO), false).await;
        assert!(hogs > Duration::from_secs(19), "{hogs:?}");
    }
}
