//! Finding the tenant's owner through whichever host answers first.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_machine::{Stream, level::Level};
use keelbox_resp::{Bearings, Doorway};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::caller::{Admission, Caller, End};

/// The next host is tried beside one that has not shaken hands for this long, or twice as long as the last took. It doubles each
/// time that all have been tried.
const LEAST_STAGGER: Duration = Duration::from_millis(40);
/// The same for a host that has. It may only be waiting for a mirror to take over, as the next would.
const MOST_STAGGER: Duration = Duration::from_millis(700);
/// The pause after a failure doubles from the first of these to the second.
const PAUSE: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(250));
/// It bounds the attempts that are under way together.
pub const ATTEMPT_LIMIT: Duration = Duration::from_secs(8);
/// For a handshake and a login at an owner that has just answered another.
const LOGIN_LIMIT: Duration = Duration::from_secs(1);

/// A connection that has logged in at the owner, and has left the Redis protocol.
pub struct Found {
    pub stream: Stream,
    /// Where it was made.
    pub host: String,
    /// Just before its login.
    pub dialled: Instant,
    pub admission: Admission,
    pub owner: Bearings,
}

pub struct Search {
    pub caller: Caller,
    /// Picks the next address, and the host among those of that name.
    turn: AtomicUsize,
    /// How long the last handshake took.
    handshake: Mutex<Duration>,
}

/// Counts an attempt that is past its handshake.
struct Greeted<'a>(&'a AtomicUsize);

impl Drop for Greeted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Search {
    pub fn new(caller: Caller) -> Self {
        Self { caller, turn: 0.into(), handshake: Mutex::default() }
    }

    /// Tries the given addresses in turn, until one leads to the owner or `note`, which hears of each failure and of when its
    /// attempt began, gives up.
    pub async fn by_any_host<E>(
        &self,
        mut note: impl FnMut((&str, Instant), End) -> Result<(), E>,
    ) -> Result<Found, E> {
        let (greeted, addresses) = (AtomicUsize::new(0), &self.caller.login.addresses);
        let (mut attempts, mut begun, mut pause) = (FuturesUnordered::new(), 0, PAUSE.0);
        let (mut due, mut due_anyway) = (Instant::now(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some((attempt, outcome)) = attempts.next() => match outcome {
                    Ok(found) => return Ok(found),
                    Err(end) => {
                        note(attempt, end)?;
                        (due, pause) = (Instant::now() + self.caller.machine.jitter(pause), PAUSE.1.min(2 * pause));
                    }
                },
                () = sleep_until(due) => {
                    if greeted.load(Relaxed) > 0 && Instant::now() < due_anyway {
                        due = due_anyway;
                        continue;
                    }
                    let turn = self.turn.fetch_add(1, Relaxed);
                    let (address, greeted) = (addresses[turn % addresses.len()].as_str(), &greeted);
                    attempts.push(async move {
                        let attempt = timeout(ATTEMPT_LIMIT, self.attempt(address, turn / addresses.len(), greeted));
                        ((address, Instant::now()), attempt.await.unwrap_or(Err(End::Silent)))
                    });
                    let stagger = MOST_STAGGER.min(LEAST_STAGGER.max(2 * *self.handshake.lock()) * (1 << (begun / addresses.len()).min(8)));
                    (due, due_anyway, begun) = (Instant::now() + stagger, Instant::now() + MOST_STAGGER, begun + 1);
                }
            }
        }
    }

    async fn attempt(&self, address: &str, turn: usize, greeted: &AtomicUsize) -> Result<Found, End> {
        let mut hosts = self.caller.hosts(address).await?;
        let host = hosts.swap_remove(turn % hosts.len());
        let began = Instant::now();
        let stream = self.caller.greet(address, &host).await?;
        *self.handshake.lock() = began.elapsed();
        greeted.fetch_add(1, Relaxed);
        let _greeted = Greeted(greeted);
        self.enter(stream, host).await
    }

    /// `None` unless the enclave behind the `doorway` takes a connection within that `patience`, and is the owner.
    pub async fn straight(&self, doorway: &Doorway, patience: Duration) -> Option<Found> {
        let attempt = async {
            let (stream, host) = self.caller.greet_owner(doorway, Instant::now() + patience).await?;
            self.enter(stream, host).await
        };
        timeout(patience + LOGIN_LIMIT, attempt).await.ok()?.ok().filter(|found| !found.owner.is_relayed)
    }

    async fn enter(&self, mut stream: Stream, host: String) -> Result<Found, End> {
        let dialled = Instant::now();
        let admission = self.caller.log_in(&mut stream).await?;
        if admission.level < Level::TEN {
            return Err(End::Lost(crate::volume::Lost(format!(
                "the fleet is at level {}, and `keelbox connect` needs level {}: its operator must upgrade it, and run \
                 `keelbox upgrade finish`",
                admission.level,
                Level::TEN
            ))));
        }
        let owner = Bearings::ask(&mut stream).await?;
        Ok(Found { stream, host, dialled, admission, owner })
    }
}
