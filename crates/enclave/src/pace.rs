//! Holds a tenant's clients to its limits, at its owner, whichever hosts and front ends they come through.
//!
//! A request books the tenant's next turn, and waits for it. So requests go in order of arrival, and one whose turn would come too
//! late is refused at once, having booked nothing. A stream books one short turn after another, and is never refused.

use std::{
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::TenantLimits;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::{Error, PATIENCE};

/// The longest wait for a turn. It leaves a write as long again to be anchored.
pub const HOLD: Duration = Duration::from_secs(PATIENCE.as_secs() / 2);
/// A tenant that has been quiet may use this much of its rates at once.
const BURST: Duration = Duration::from_secs(1);
/// A pipeline or a stream takes one of so many parts of a second at a time.
const TURNS_PER_SECOND: u64 = 64;
/// No clock overflows with this added.
const MOST_DEBT: Duration = Duration::from_secs(24 * 3600);

/// Why a connection's requests are served more slowly than they come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strain {
    /// A host's processors are shared among too many connections.
    Crowd,
    Requests,
    Traffic,
}

impl Strain {
    /// What a request that is refused for it is told.
    pub fn cause(self) -> &'static str {
        match self {
            Self::Crowd => "the host is overloaded",
            Self::Requests => "the tenant is over its limit on requests",
            Self::Traffic => "the tenant is over its limit on traffic",
        }
    }
}

impl From<Strain> for Error {
    fn from(strain: Strain) -> Self {
        Self::try_again(strain.cause())
    }
}

/// So many units for each second.
#[derive(Clone, Copy)]
struct Rate {
    per_second: NonZeroU64,
    /// When all that has been booked will have been earned.
    earned: Instant,
}

impl Rate {
    /// What is owed under another rate is forgiven.
    fn after(old: Option<Self>, per_second: Option<NonZeroU64>, now: Instant) -> Option<Self> {
        let per_second = per_second?;
        Some(old.filter(|it| it.per_second == per_second).unwrap_or(Self { per_second, earned: now }))
    }

    fn next_turn(&self, now: Instant) -> Instant {
        now + (self.earned - now).saturating_sub(BURST)
    }

    fn time_for(&self, units: u64) -> Duration {
        Duration::from_secs_f64((units as f64 / self.per_second.get() as f64).min(MOST_DEBT.as_secs_f64()))
    }

    fn book(&mut self, units: u64, now: Instant) {
        self.earned = now + ((self.earned - now) + self.time_for(units)).min(MOST_DEBT);
    }

    fn units_per_turn(&self) -> usize {
        self.per_second.get().div_ceil(TURNS_PER_SECOND) as usize
    }
}

#[derive(Default)]
struct Rates {
    requests: Option<Rate>,
    traffic: Option<Rate>,
}

/// When requests that have been booked may run, and what they wait for until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub at: Instant,
    pub strain: Option<Strain>,
}

/// It lasts for a [`Tenure`](crate::Tenure).
#[derive(Default)]
pub struct Pace {
    /// All that a request of a tenant with no rates reads.
    has_rates: AtomicBool,
    rates: Mutex<Rates>,
    connections: AtomicU64,
    most_connections: Mutex<Option<NonZeroU64>>,
}

/// Counts towards the tenant's limit on connections while it lives.
pub(crate) struct Place(Arc<Pace>);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

impl Pace {
    pub(crate) fn set(&self, limits: &TenantLimits, now: Instant) {
        let Rates { requests, traffic } = &mut *self.rates.lock();
        *requests = Rate::after(*requests, limits.requests_per_second, now);
        *traffic = Rate::after(*traffic, limits.traffic_bytes_per_second, now);
        self.has_rates.store(requests.is_some() || traffic.is_some(), Relaxed);
        *self.most_connections.lock() = limits.connections;
    }

    pub(crate) fn take_place(self: &Arc<Self>, spare: u64) -> Result<Place, Error> {
        let most = self.most_connections.lock().map_or(u64::MAX, NonZeroU64::get);
        match self
            .connections
            .fetch_update(Relaxed, Relaxed, |open| (open < most.saturating_add(spare)).then_some(open + 1))
        {
            Ok(_) => Ok(Place(self.clone())),
            Err(_) => Err(too_many_connections(most)),
        }
    }

    /// If it has none, there is no need to book anything.
    pub fn has_rates(&self) -> bool {
        self.has_rates.load(Relaxed)
    }

    /// Its limit on traffic.
    pub fn bytes_per_second(&self) -> Option<NonZeroU64> {
        self.has_rates().then(|| self.rates.lock().traffic).flatten().map(|rate| rate.per_second)
    }

    /// How many requests of a pipeline share a turn. Under a limit on traffic each goes alone, as its reply may be of any size.
    pub fn requests_per_turn(&self) -> usize {
        match &*self.rates.lock() {
            Rates { traffic: Some(_), .. } => 1,
            Rates { requests, .. } => requests.map_or(usize::MAX, |it| it.units_per_turn()),
        }
    }

    /// Books the next turn, unless that would be a wait until after `latest`.
    pub fn book(&self, requests: u64, bytes: u64, now: Instant, latest: Instant) -> Result<Turn, Strain> {
        let rates = &mut *self.rates.lock();
        let turn = |rate: Option<Rate>, strain| Some((rate?.next_turn(now), strain));
        let turns = [turn(rates.requests, Strain::Requests), turn(rates.traffic, Strain::Traffic)];
        let wait = turns.into_iter().flatten().max_by_key(|(at, _)| *at).filter(|(at, _)| *at > now);
        if let Some((_, strain)) = wait.filter(|(at, _)| *at > latest) {
            return Err(strain);
        }
        rates.requests.iter_mut().for_each(|rate| rate.book(requests, now));
        rates.traffic.iter_mut().for_each(|rate| rate.book(bytes, now));
        Ok(Turn { at: wait.map_or(now, |(at, _)| at), strain: wait.map(|(_, strain)| strain) })
    }

    /// Puts the `bytes` that a client has been sent in place of those that were `booked` for them.
    pub fn settle(&self, booked: u64, bytes: u64, now: Instant) {
        if self.has_rates()
            && let Some(rate) = &mut self.rates.lock().traffic
        {
            rate.earned = now + (rate.earned - now).saturating_sub(rate.time_for(booked));
            rate.book(bytes, now);
        }
    }

    /// Books a turn for the start of so many `bytes` of a stream. Returns how many that is, and when they may go.
    pub fn book_piece(&self, bytes: usize, now: Instant) -> (usize, Instant) {
        let Some(rate) = &mut self.rates.lock().traffic else { return (bytes, now) };
        let (piece, at) = (bytes.min(rate.units_per_turn()), rate.next_turn(now));
        rate.book(piece as u64, now);
        (piece, at)
    }

    /// Waits for one request's turn, for no longer than its client's `patience`.
    pub async fn admit(&self, patience: Duration) -> Result<(), Strain> {
        if self.has_rates() {
            let now = Instant::now();
            wait_until(self.book(1, 0, now, now + patience)?.at, now).await;
        }
        Ok(())
    }

    /// Waits until so many bytes of a stream may pass.
    pub async fn earn(&self, mut bytes: usize) {
        while bytes > 0 && self.has_rates() {
            let now = Instant::now();
            let (piece, at) = self.book_piece(bytes, now);
            wait_until(at, now).await;
            bytes -= piece;
        }
    }
}

/// A timer that is due would still wait for the runtime's next millisecond.
async fn wait_until(at: Instant, now: Instant) {
    if at > now {
        Box::pin(sleep_until(at)).await;
    }
}

pub(crate) fn too_many_connections(most: u64) -> Error {
    Error::TryAgain(format!("the tenant has reached its limit of {most} connections"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn pace(requests: u64, traffic: u64, connections: u64, now: Instant) -> Arc<Pace> {
        let pace = Arc::<Pace>::default();
        let [requests_per_second, traffic_bytes_per_second, connections] =
            [requests, traffic, connections].map(NonZeroU64::new);
        pace.set(&TenantLimits { requests_per_second, traffic_bytes_per_second, connections }, now);
        pace
    }

    #[test]
    fn a_seconds_worth_goes_at_once_then_requests_wait_in_order_and_then_are_refused_for_nothing() {
        let now = Instant::now();
        let pace = pace(100, 0, 0, now);
        let turns = Vec::from_iter((0..1000).map_while(|_| pace.book(1, 50, now, now + HOLD).ok()));
        assert_eq!((turns.iter().filter(|it| it.strain.is_none()).count(), turns.len()), (101, 301));
        assert!(turns.is_sorted_by_key(|it| it.at) && turns[300].at == now + HOLD);
        assert!((0..1000).all(|_| pace.book(1, 50, now, now + HOLD) == Err(Strain::Requests)));
        // A request that is late for another reason goes if it need not wait.
        let later = now + HOLD + SECOND / 100;
        assert_eq!(pace.book(1, 50, later, now), Ok(Turn { at: later, strain: None }));
    }

    #[test]
    fn a_large_reply_is_paid_for_afterwards_and_a_new_limit_forgives_it() {
        let now = Instant::now();
        let pace = pace(0, 1000, 0, now);
        pace.book(1, 500, now, now).unwrap();
        pace.settle(500, 2500, now);
        let turn = Turn { at: now + SECOND * 3 / 2, strain: Some(Strain::Traffic) };
        assert_eq!(pace.book(1, 1000, now, now + HOLD), Ok(turn));
        let mut limits =
            TenantLimits { traffic_bytes_per_second: NonZeroU64::new(1000), ..Default::default() };
        pace.set(&limits, now);
        assert_eq!(pace.book(1, 1, now, now + HOLD), Err(Strain::Traffic));
        limits.traffic_bytes_per_second = NonZeroU64::new(u64::MAX);
        pace.set(&limits, now);
        assert_eq!(pace.book(1, u64::MAX, now, now).map(|it| it.at), Ok(now));
    }

    #[tokio::test(start_paused = true)]
    async fn long_streams_keep_to_the_rate_and_shut_no_request_out() {
        let began = Instant::now();
        let pace = pace(0, 1 << 20, 0, began);
        let streams = futures::future::join_all((0..10).map(|_| pace.earn(2 << 20)));
        let requests = async {
            for _ in 0..30 {
                pace.admit(SECOND / 4).await.unwrap();
                tokio::time::sleep(SECOND / 4).await;
            }
        };
        tokio::join!(biased; streams, requests);
        assert_eq!(began.elapsed().as_secs_f64().round(), 19.0);
    }

    #[test]
    fn a_connection_that_ends_leaves_its_place_to_another() {
        let pace = pace(0, 0, 2, Instant::now());
        let (first, _second) = (pace.take_place(0).unwrap(), pace.take_place(0).unwrap());
        assert_eq!((pace.take_place(0).err(), pace.has_rates()), (Some(too_many_connections(2)), false));
        let spare = pace.take_place(1).unwrap();
        assert!(pace.take_place(1).is_err());
        drop((first, spare));
        assert!(pace.take_place(0).is_ok());
    }
}
