//! Turns in which a connection that has waited too long can answer its client, whatever its tenant's share.
//!
//! A tenant's connections take turns at its share. On a flooded host a round of them can outlast a client's time-out, and the
//! client would then send again what has taken effect. So such a connection gets a slice out of turn. It passes replies on, refuses
//! what is late, runs one request at most, and keeps its place in the queue. See `journal/overdue-turns.md`.
//!
//! Thousands of connections can be overdue at once, and a round of their requests is then as long again. So one that has a write at
//! stake soon becomes **pressing**. It goes ahead of all new work, in its tenant's own turns too, and such a slice starts no request.

use std::{cell::Cell, future::poll_fn, task::Poll, time::Duration};

use tokio::time::Instant;

/// The longest that a connection waits for a slice. A relayed request waits for four, and has 4 s.
pub const OVERDUE: Duration = Duration::from_millis(500);
/// The same, once its alarm has rung.
pub(super) const SOON: Duration = Duration::from_millis(50);
/// A connection with a write at stake is pressing once it has been overdue for this long.
pub(super) const PRESSING: Duration = Duration::from_millis(100);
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
    /// It is queued again, whether or not anything wakes it.
    pub was_held_back: bool,
    pub claim: Option<Claim>,
}

/// A task's right to overdue turns.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    alarm: Option<Instant>,
    is_write_at_stake: bool,
}

/// When a waiting task is overdue, and when it is pressing, if it can be.
#[derive(Clone, Copy, Default)]
pub(super) struct Due {
    pub overdue: Option<Instant>,
    pub pressing: Option<Instant>,
}

impl Claim {
    /// For a task that is `woken` then.
    pub fn due(self, woken: Instant) -> Due {
        let overdue = self.alarm.map_or(woken + OVERDUE, |alarm| alarm.clamp(woken + SOON, woken + OVERDUE));
        Due { overdue: Some(overdue), pressing: self.is_write_at_stake.then(|| overdue + PRESSING) }
    }
}

thread_local! {
    static VISIT: Cell<Visit> = const { Cell::new(Visit::NONE) };
}

impl Visit {
    const NONE: Self = Self { woken: None, leeway: Leeway::Any, was_held_back: false, claim: None };

    pub fn begin(woken: Instant, leeway: Leeway) {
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
///
/// A write is at stake if its client would send one again after a long silence.
pub fn claim_overdue_turn(alarm: Option<Instant>, is_write_at_stake: bool) {
    VISIT.set(Visit { claim: Some(Claim { alarm, is_write_at_stake }), ..VISIT.get() });
}

/// Ends the running task's turn, however short that has been, and queues it again.
pub(crate) async fn await_next_turn() {
    let mut has_waited = false;
    poll_fn(|_| {
        VISIT.set(Visit { was_held_back: !has_waited, ..VISIT.get() });
        if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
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
                        claim_overdue_turn(Some(Instant::now()), false);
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
                    claim_overdue_turn(alarm.map(|alarm| Instant::now() + alarm), false);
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

    /// For 30 s, each of a tenant's 4,000 connections always has a request of 1 ms, and so many of them write. So many busy
    /// tenants come once each has had a turn.
    /// Returns the longest that one of those has gone unheard, and how many requests have run.
    async fn flood(writers: usize, neighbours: usize, do_press: bool) -> (Duration, u32) {
        let (shares, state) =
            (Shares::new(Machine::os(), 1 << 20), Arc::new(Mutex::new((Duration::ZERO, 0))));
        let end = Instant::now() + Duration::from_secs(30);
        let tasks = (0..4000 + neighbours).map(|index| {
            let (state, tenant) = (state.clone(), index.saturating_sub(3999));
            shares.of(&tenant.to_string()).spawn(async move {
                if tenant > 0 {
                    tokio::time::sleep(Duration::from_secs(6)).await;
                }
                while Instant::now() < end {
                    let may_run = take_leeway() != Leeway::None;
                    work_for(if may_run { MILLI } else { MILLI / 50 });
                    let heard = Instant::now();
                    claim_overdue_turn(None, do_press && index < writers);
                    // As a request that has been held back does, it waits for the scheduler alone.
                    await_next_turn().await;
                    let (longest, requests) = &mut *state.lock();
                    *requests += u32::from(may_run && tenant == 0);
                    if index < writers {
                        *longest = heard.elapsed().max(*longest);
                    }
                }
            })
        });
        for task in Vec::from_iter(tasks) {
            task.await.unwrap().unwrap();
        }
        *state.lock()
    }

    /// B2444, B3004: a round of these takes 4 s even with no neighbour.
    #[tokio::test(start_paused = true)]
    async fn a_write_is_heard_of_in_time_however_many_connections_are_overdue() {
        for (writers, neighbours) in [(8, 0), (8, 100), (4000, 0), (4000, 100)] {
            let (longest, requests) = flood(writers, neighbours, true).await;
            let without = flood(writers, neighbours, false).await;
            println!("{writers}, {neighbours}: {longest:?} and {requests}, or without pressing {without:?}");
            assert!(without.0 > 5 * OVERDUE, "the load is too light to need it");
            assert!(longest < 2 * OVERDUE, "{writers} beside {neighbours}: {longest:?}");
            assert!(
                requests > if neighbours == 0 { 20_000 } else { 4000 },
                "{writers}, {neighbours}: {requests}"
            );
        }
    }

    /// B3005
    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_host_does_not_cost_the_tenant_that_it_interrupts_its_turns() {
        let (shares, began) = (Shares::new(Machine::os(), 1 << 20), Instant::now());
        let tasks = (0..HOGS).map(|tenant| {
            shares.of(&tenant.to_string()).spawn(async move {
                let (mut longest, mut turns) = (Duration::ZERO, 0);
                while began.elapsed() < Duration::from_secs(10) {
                    turns += 1;
                    work_for(if (tenant, turns) == (7, 20) { 250 * MILLI } else { MILLI });
                    let ran = Instant::now();
                    pause().await;
                    longest = longest.max(ran.elapsed());
                }
                longest
            })
        });
        for task in Vec::from_iter(tasks) {
            let longest = task.await.unwrap().unwrap();
            assert!(longest < 3 * OVERDUE, "{longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn however_many_are_overdue_the_others_keep_two_thirds_of_the_time() {
        let (_, hogs) = serve(500, Some(Duration::ZERO), false).await;
        assert!(hogs > Duration::from_secs(19), "{hogs:?}");
    }
}
