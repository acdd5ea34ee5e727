//! Taking memory back from a large tenant for a much smaller one.
//!
//! A client decides when its requests and replies end, so one that is slow could keep its tenant's part of the pool for
//! good. A tenant that finds no room therefore makes a **claim**. Those that hold over twice as much must leave that
//! room free, and the largest of them loses what its slow clients hold.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Share;

/// A client is slow if it takes this long over [`STRIDE_BYTES`].
const SLOW: Duration = Duration::from_secs(1);
/// The system's buffers go on taking a little now and then for a client that reads nothing.
const STRIDE_BYTES: usize = 128 << 10;
/// A claim outlasts its wait, since a request may take its memory in several steps.
const CLAIM_LIFE: Duration = Duration::from_secs(1);
/// The time that those which have been shed get to free their memory, before more are.
const ROUND: Duration = Duration::from_millis(50);

/// Tells a connection that holds memory for a slow client when to give that up. Make a new one once nothing is held.
#[derive(Default)]
pub struct Shed {
    waiting: Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
    progress_bytes: usize,
    has_come: bool,
}

#[derive(Default)]
pub(crate) struct Claims {
    has_any: AtomicBool,
    state: Mutex<State>,
}

/// Each map is by tenant.
#[derive(Default)]
struct State {
    claims: BTreeMap<u64, (Claim, Instant)>,
    /// With the number of its slow clients.
    slow: BTreeMap<u64, (Share, usize)>,
    last_round: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// All that its tenant would hold. A request that waits has let go of some, and needs that again.
    pub bytes: usize,
    /// It counts against the tenants that hold more than this.
    pub against_bytes: usize,
}

impl Claims {
    /// The room that a tenant must leave for smaller ones.
    pub fn against(&self, share: &Share) -> usize {
        if !self.has_any.load(Relaxed) {
            return 0;
        }
        let (claims, held_bytes, now) = (&mut self.state.lock().claims, share.held_bytes(), Instant::now());
        claims.retain(|_, (_, made)| now < *made + CLAIM_LIFE);
        self.has_any.store(!claims.is_empty(), Relaxed);
        let counts = |id: u64, claim: &Claim| id != share.0.id && held_bytes > claim.against_bytes;
        claims.iter().filter(|(id, (claim, _))| counts(**id, claim)).map(|(_, (claim, _))| claim.bytes).sum()
    }

    /// Returns whether slow clients are being shed for it, as many as hold about `wanted_bytes`.
    pub fn make(&self, share: &Share, claim: Claim, wanted_bytes: usize) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let standing = state.claims.entry(share.0.id).or_insert((claim, now));
        if claim.bytes >= standing.0.bytes || now >= standing.1 + CLAIM_LIFE {
            *standing = (claim, now);
        }
        self.has_any.store(true, Relaxed);
        let largest = state.slow.values().max_by_key(|(share, _)| share.held_bytes());
        let Some((largest, clients)) = largest.filter(|(it, _)| it.held_bytes() > claim.against_bytes) else {
            // The last of them may still be letting go.
            return state.last_round.is_some_and(|last| now < last + CLAIM_LIFE);
        };
        if state.last_round.is_none_or(|last| now >= last + ROUND) {
            state.last_round = Some(now);
            // Nothing says what each client holds.
            let average_bytes = (largest.clients_bytes() / clients).max(1);
            let count = wanted_bytes.div_ceil(average_bytes).min(*clients);
            (0..count).for_each(|_| largest.0.shed.notify_one());
        }
        true
    }
}

/// Counts one of a tenant's clients as slow.
struct Slow<'a>(&'a Share);

impl<'a> Slow<'a> {
    fn new(share: &'a Share) -> Self {
        share
            .0
            .host
            .pool
            .claims
            .state
            .lock()
            .slow
            .entry(share.0.id)
            .or_insert_with(|| (share.clone(), 0))
            .1 += 1;
        Self(share)
    }
}

impl Drop for Slow<'_> {
    fn drop(&mut self) {
        let account = &self.0.0;
        let slow = &mut account.host.pool.claims.state.lock().slow;
        if let Some((share, clients @ 2..)) = slow.remove(&account.id) {
            slow.insert(account.id, (share, clients - 1));
        }
    }
}

impl Shed {
    /// Call it whenever the connection has to wait for its client.
    pub fn poll(&mut self, context: &mut Context, share: &Share) -> Poll<()> {
        if !self.has_come {
            ready!(
                self.waiting
                    .get_or_insert_with(|| Box::pin(until_shed(share.clone())))
                    .as_mut()
                    .poll(context)
            );
            self.has_come = true;
        }
        Poll::Ready(())
    }

    /// The client has sent or taken so much.
    pub fn note_progress(&mut self, bytes: usize) {
        self.progress_bytes += bytes;
        if self.progress_bytes >= STRIDE_BYTES {
            (self.waiting, self.progress_bytes) = (None, 0);
        }
    }
}

async fn until_shed(share: Share) {
    sleep(SLOW).await;
    let _slow = Slow::new(&share);
    loop {
        share.0.shed.notified().await;
        // The call may be left over from an earlier shortage.
        if share.0.host.pool.claims.against(&share) > 0 {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::Shares;

    const MIB: usize = 1 << 20;

    /// Slow clients that hold `bytes` each, as many as the tenant has room for.
    fn hoard(share: &Share, bytes: usize) -> Vec<JoinHandle<()>> {
        let client = || {
            let charge = share.try_charge(bytes).ok()?;
            Some(tokio::spawn(async move {
                until_shed(charge.share().clone()).await;
                drop(charge);
            }))
        };
        std::iter::from_fn(client).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_tenant_gets_room_from_the_largest_however_eagerly_that_refills() {
        let mut seed = 89_u32;
        let mut below = move |limit: usize| {
            seed = seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            (seed >> 8) as usize % limit
        };
        for _ in 0..40 {
            let shares = Shares::new(Machine::os(), 432 * MIB);
            let greedy = Vec::from_iter(
                (0..2 + below(6)).map(|it| (shares.of(&it.to_string()), 64 << (10 + below(7)))),
            );
            let hoards = Vec::from_iter(greedy.iter().map(|(share, bytes)| hoard(share, *bytes)));
            let refilling = tokio::spawn(async move {
                loop {
                    greedy.iter().for_each(|(share, bytes)| drop(hoard(share, *bytes)));
                    sleep(Duration::from_millis(1)).await;
                }
            });
            sleep(2 * SLOW).await;
            assert!(hoards.iter().flatten().all(|client| !client.is_finished()));
            let wanted_bytes = (7 + below(17)) * MIB;
            assert!(shares.of("modest").charge(wanted_bytes).await.is_ok());
            assert!(!hoards[0].last().unwrap().is_finished());
            assert!(hoards[2..].iter().flatten().all(|client| !client.is_finished()));
            refilling.abort();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_is_shed_for_its_own_tenant_or_for_one_of_its_size() {
        let shares = Shares::new(Machine::os(), 432 * MIB);
        let [first, second] = ["first", "second"].map(|name| shares.of(name));
        let _held = second.try_charge(100 * MIB).unwrap();
        let clients = hoard(&first, MIB);
        sleep(2 * SLOW).await;
        assert!(first.charge(8 * MIB).await.is_err() && second.charge(8 * MIB).await.is_err());
        assert!(clients.iter().all(|client| !client.is_finished()));
    }

    #[tokio::test]
    async fn a_claim_ends_as_much_spare_memory_as_it_needs() {
        let shares = Shares::new(Machine::os(), 432 * MIB);
        let spares = Mutex::new(Vec::from_iter((0..10).map(|_| shares.of("").try_charge(16 * MIB).unwrap())));
        let host = shares.of("");
        host.offer_spare_memory(move || spares.lock().pop().is_some());
        assert!(shares.of("large").empty_charge().resize_or_claim(400 * MIB).is_err());
        assert_eq!(host.held_bytes(), 160 * MIB);
        assert!(shares.of("large").empty_charge().resize_or_claim(160 * MIB).is_ok());
        assert!((64 * MIB..=96 * MIB).contains(&host.held_bytes()));
    }
}
