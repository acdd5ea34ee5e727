//! Memory, charged before it is taken.
//!
//! The more a tenant holds, the emptier the host's pool must be for it to take more. So a lone tenant can use
//! half of the pool, the busiest tenants are the first to be held back, and the last of the pool is kept for
//! tenants that hold next to nothing.
//!
//! Commits that wait for a disk or a mirror, this host's or another's, belong to no request. They fill the pool too, for
//! those who would add much to them.

use std::{
    pin::pin,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    Share, Shares,
    reserve::{Loan, Reserve},
    shedding::{Claim, Claims},
};

/// How long a charge waits for room.
const PATIENCE: Duration = Duration::from_secs(2);
/// The backlog shrinks without telling anyone.
const BACKLOG_POLL: Duration = Duration::from_millis(20);
/// After a wait in vain, the tenant's charges do not wait for this long. The requests that have queued up behind it
/// are then refused promptly, and not one for each wait.
const SHEDDING: Duration = Duration::from_secs(1);

/// A tenant has no room for a charge. Nothing was charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "overloaded: the tenant's requests and unread replies fill its share of the host's memory, or it has too many connections"
)]
pub struct Exhausted;

/// They are counted apart, so that a tenant whose requests fill its share can still run them, and still log in.
#[derive(Clone, Copy)]
pub(crate) enum Use {
    Connections,
    /// Requests and replies: a client decides when they end.
    Clients,
    /// What transactions read and write, which ends by itself.
    Transactions,
}

pub(crate) struct Pool {
    /// With what it has given up. The sizes that are kept for small tenants go by this.
    bytes: usize,
    given_up: AtomicUsize,
    used: CachePadded<AtomicUsize>,
    /// The same, counting no more than [`Pool::small_bytes`] for each tenant and use.
    small_used: CachePadded<AtomicUsize>,
    backlog_bytes: OnceLock<Box<dyn Fn() -> usize + Send + Sync>>,
    end_spare: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    released: Notify,
    waiters: AtomicUsize,
    pub claims: Claims,
    reserve: Reserve,
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self {
            bytes,
            given_up: AtomicUsize::new(0),
            used: Default::default(),
            small_used: Default::default(),
            backlog_bytes: OnceLock::new(),
            end_spare: OnceLock::new(),
            released: Notify::new(),
            waiters: AtomicUsize::new(0),
            claims: Claims::default(),
            reserve: Reserve::new(bytes),
        }
    }

    fn bytes(&self) -> usize {
        self.bytes - self.given_up.load(SeqCst)
    }

    pub fn used_bytes(&self) -> usize {
        self.used.load(SeqCst)
    }

    /// What a tenant may hold of each use, whatever the others do, unless very many of them hold this much.
    fn small_bytes(&self) -> usize {
        self.bytes / 768
    }

    /// How full the pool may become through a tenant that then holds `held` bytes of this use.
    fn ceiling(&self, held: usize, of: Use, share: &Share) -> usize {
        let in_all = || held + share.held_bytes().saturating_sub(share.0.held[of as usize].load(SeqCst));
        let sixteenths = match of {
            _ if held <= self.bytes / 4096 => return usize::MAX,
            // Others can be forced past their ceilings, and must not take this part with them.
            _ if held <= self.small_bytes() && self.small_used.load(SeqCst) < self.bytes() / 8 => {
                return usize::MAX;
            }
            _ if held <= self.small_bytes() => 15,
            _ if held <= self.modest_bytes() => 13,
            Use::Transactions => 12,
            // A pool of some hundred connections is no match for a tenant that has filled its share.
            Use::Connections if in_all() <= self.bytes / 12 => 12,
            _ if held <= self.bytes() / 2 => 10,
            _ => 0,
        };
        self.bytes() / 16 * sixteenths
    }

    /// Enough to stream a file or a volume.
    fn modest_bytes(&self) -> usize {
        self.bytes / 64
    }

    /// The ceiling, less what smaller tenants have claimed.
    fn unclaimed_ceiling(&self, held: usize, of: Use, share: &Share) -> usize {
        let claimed_bytes = if held > self.small_bytes() { self.claims.against(share) } else { 0 };
        self.ceiling(held, of, share).saturating_sub(claimed_bytes)
    }

    /// That, less the backlog for a tenant that writes much.
    fn present_ceiling(&self, held: usize, of: Use, share: &Share) -> usize {
        let writes_much = matches!(of, Use::Transactions) && held > self.modest_bytes();
        let backlog_bytes = self.backlog_bytes.get().filter(|_| writes_much).map_or(0, |gauge| gauge());
        self.unclaimed_ceiling(held, of, share).saturating_sub(backlog_bytes)
    }

    /// Adds `change`, which may have wrapped round, to what a tenant holds.
    fn note(&self, held: &AtomicUsize, change: usize) {
        let before = held.fetch_add(change, SeqCst);
        let [before, after] = [before, before.wrapping_add(change)].map(|held| held.min(self.small_bytes()));
        if before != after {
            self.small_used.fetch_add(after.wrapping_sub(before), SeqCst);
        }
    }
}

/// Memory that counts against a tenant's share until this is dropped.
#[must_use = "the memory is released when this is dropped"]
pub struct Charge {
    share: Share,
    of: Use,
    bytes: usize,
    /// What it has grown by while the share would not have allowed that. This part is the first to be released.
    overdrawn_bytes: usize,
    loan: Option<Loan>,
}

impl Shares {
    /// From now on, leaves `bytes` of the pool for another use, or three quarters of it if that is less.
    pub fn give_up_memory(&self, bytes: usize) {
        let pool = &self.0.host.pool;
        pool.given_up.store(bytes.min(pool.bytes / 4 * 3), SeqCst);
    }

    /// How many whole sixteenths of the pool are in use. Large replies are refused from 10 on, and modest ones from 13.
    pub fn used_sixteenths(&self) -> usize {
        let pool = &self.0.host.pool;
        pool.used_bytes() * 16 / pool.bytes().max(1)
    }

    /// Says, once, how to learn the memory of the commits that wait for a disk or a mirror.
    pub fn count_backlog(&self, bytes: impl Fn() -> usize + Send + Sync + 'static) {
        assert!(self.0.host.pool.backlog_bytes.set(Box::new(bytes)).is_ok(), "a host has one backlog");
    }
}

impl Share {
    /// Says how a [claim](Charge::claim) of any tenant's frees memory that is kept only to save time. Each call frees some, or
    /// returns false. A host keeps the first way that it is told.
    pub fn offer_spare_memory(&self, end_some: impl Fn() -> bool + Send + Sync + 'static) {
        _ = self.0.host.pool.end_spare.set(Box::new(end_some));
    }

    /// A charge of no bytes yet, for a connection's requests and replies.
    pub fn empty_charge(&self) -> Charge {
        Charge { share: self.clone(), of: Use::Clients, bytes: 0, overdrawn_bytes: 0, loan: None }
    }

    /// A charge of no bytes yet, for what a transaction reads and writes.
    pub fn transaction_charge(&self) -> Charge {
        Charge { share: self.clone(), of: Use::Transactions, bytes: 0, overdrawn_bytes: 0, loan: None }
    }

    /// A transaction that needs more than this may find no room even on an idle host.
    pub fn transaction_limit_bytes(&self) -> usize {
        self.0.host.pool.bytes() / 2
    }

    /// For what a connection holds even while it is idle.
    pub fn connection_charge(&self, bytes: usize) -> Result<Charge, Exhausted> {
        let mut charge =
            Charge { share: self.clone(), of: Use::Connections, bytes: 0, overdrawn_bytes: 0, loan: None };
        charge.try_resize(bytes).map(|()| charge)
    }

    pub fn try_charge(&self, bytes: usize) -> Result<Charge, Exhausted> {
        let mut charge = self.empty_charge();
        charge.try_resize(bytes).map(|()| charge)
    }

    /// Waits a short while for room.
    pub async fn charge(&self, bytes: usize) -> Result<Charge, Exhausted> {
        let mut charge = self.empty_charge();
        charge.resize(bytes).await.map(|()| charge)
    }

    /// All the memory that is charged to the tenant.
    pub fn held_bytes(&self) -> usize {
        self.0.held.iter().map(|held| held.load(SeqCst)).sum()
    }

    /// Whether the tenant's own forced charges have gone far past its share, and into the part of the pool that is kept for
    /// modest ones. What it was allowed to take does not count, whoever has filled the pool since.
    pub(crate) fn is_in_others_part(&self) -> bool {
        let pool = &self.0.host.pool;
        pool.used_bytes() > pool.bytes() / 4 * 3 && self.0.overdrawn.load(SeqCst) > pool.bytes() / 12
    }

    pub(crate) fn clients_bytes(&self) -> usize {
        self.0.held[Use::Clients as usize].load(SeqCst)
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn share(&self) -> &Share {
        &self.share
    }

    /// Shrinking always succeeds. After a failure the charge is as it was.
    pub fn try_resize(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let Some(more @ 1..) = bytes.checked_sub(self.bytes).filter(|_| !self.is_lent(bytes)) else {
            self.force(bytes);
            return Ok(());
        };
        let (held, pool) = (&self.share.0.held[self.of as usize], &self.share.0.host.pool);
        let ceiling = pool.present_ceiling(held.load(SeqCst).saturating_add(more), self.of, &self.share);
        let take = |used: usize| used.checked_add(more).filter(|used| *used <= ceiling);
        pool.used.fetch_update(SeqCst, SeqCst, take).map_err(|_| Exhausted)?;
        pool.note(held, more);
        self.bytes = bytes;
        Ok(())
    }

    /// [`Charge::try_resize`], after a short wait for room if need be.
    pub async fn resize(&mut self, bytes: usize) -> Result<(), Exhausted> {
        if self.try_resize(bytes).is_ok() {
            return Ok(());
        }
        let account = self.share.0.clone();
        let pool = &account.host.pool;
        let is_shedding = account.sheds_until.lock().is_some_and(|until| Instant::now() < until);
        if is_shedding || bytes > pool.ceiling(bytes, self.of, &self.share) {
            return Err(Exhausted);
        }
        let wait = async {
            // Only the first of a tenant's waiters is woken by a release.
            let _first = account.memory_queue.lock().await;
            let _waiting = Waiting::new(pool);
            loop {
                let released = pin!(pool.released.notified());
                if self.resize_or_claim(bytes).is_ok() {
                    return;
                }
                let _ = timeout(BACKLOG_POLL, released).await;
            }
        };
        Box::pin(timeout(PATIENCE, wait)).await.map_err(|_| {
            *account.sheds_until.lock() = Some(Instant::now() + SHEDDING);
            Exhausted
        })
    }

    /// Resizes whatever the share says. It is for memory that exists already and must be kept, such as the
    /// reply to a write. The tenant's next charges then fail until it is back within its share.
    pub fn force(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if before == bytes {
            return;
        }
        let pool = &self.share.0.host.pool;
        self.loan.take_if(|_| bytes <= pool.small_bytes());
        pool.note(&self.share.0.held[self.of as usize], bytes.wrapping_sub(before));
        pool.used.fetch_add(bytes.wrapping_sub(before), SeqCst);
        let account = &self.share.0;
        if bytes < before && self.overdrawn_bytes > 0 {
            let repaid_bytes = self.overdrawn_bytes.min(before - bytes);
            self.overdrawn_bytes -= repaid_bytes;
            account.overdrawn.fetch_sub(repaid_bytes, SeqCst);
        } else if bytes > before
            && !self.is_lent(bytes)
            && pool.used_bytes()
                > pool.ceiling(account.held[self.of as usize].load(SeqCst), self.of, &self.share)
        {
            self.overdrawn_bytes += bytes - before;
            account.overdrawn.fetch_add(bytes - before, SeqCst);
        }
        if bytes < before && pool.waiters.load(SeqCst) > 0 {
            pool.released.notify_waiters();
        }
    }

    /// Whether the share would allow what its tenant now holds.
    pub fn is_within_share(&self) -> bool {
        let (pool, held) = (&self.share.0.host.pool, self.share.0.held[self.of as usize].load(SeqCst));
        let ceiling = pool.unclaimed_ceiling(held, self.of, &self.share);
        // The pool's count is seldom in this core's cache.
        ceiling == usize::MAX || self.is_lent(self.bytes) || pool.used_bytes() <= ceiling
    }

    fn is_lent(&self, bytes: usize) -> bool {
        self.loan.as_ref().is_some_and(|loan| loan.covers(bytes))
    }

    /// Asks much larger tenants, and failing that the [reserve](crate::reserve), for the room to hold `bytes`, which [`Charge::resize`] does by itself. Returns whether the
    /// room is there, or slow clients are being [shed](crate::Shed) for it.
    pub fn claim(&mut self, bytes: usize) -> bool {
        let (pool, more) = (&self.share.0.host.pool, bytes.saturating_sub(self.bytes));
        let held = self.share.0.held[self.of as usize].load(SeqCst) + more;
        let ceiling = pool.unclaimed_ceiling(held, self.of, &self.share);
        let missing_bytes = || (pool.used_bytes() + more).saturating_sub(ceiling);
        while more <= ceiling && missing_bytes() > 0 && pool.end_spare.get().is_some_and(|end| end()) {}
        let missing_bytes = missing_bytes();
        let all_bytes = self.share.held_bytes() + more;
        let claim = Claim { bytes: all_bytes, against_bytes: (2 * all_bytes).max(pool.bytes() / 6) };
        // Room for as much again saves a growing request most of its rounds.
        if missing_bytes == 0 || ceiling > 0 && pool.claims.make(&self.share, claim, missing_bytes + held) {
            return true;
        }
        let may_borrow = bytes > pool.small_bytes() && pool.used_bytes() + more <= pool.bytes() / 16 * 15;
        may_borrow && pool.reserve.lend(&mut self.loan, bytes, all_bytes)
    }

    /// [`Charge::try_resize`] for memory that a request cannot do without. A failure makes a [claim](Charge::claim).
    pub fn resize_or_claim(&mut self, bytes: usize) -> Result<(), Exhausted> {
        self.try_resize(bytes).or_else(|_| {
            self.claim(bytes);
            self.try_resize(bytes)
        })
    }

    /// Whether forced charges have taken the tenant past its share, and the pool nearly to its end. What a client has left
    /// unread must then go with its connection.
    pub fn is_crowding_others(&self) -> bool {
        self.bytes > 0 && self.is_past_pool(7)
    }

    /// Whether forced charges, whoever's they are, have taken more than so many eighths of the pool, and the tenant is
    /// past its share.
    pub fn is_past_pool(&self, eighths: usize) -> bool {
        let pool = &self.share.0.host.pool;
        pool.used_bytes() > pool.bytes() / 8 * eighths && !self.is_within_share()
    }

    /// Takes over another charge of the same share and kind.
    pub fn merge(&mut self, mut other: Charge) {
        assert!(self.share.0.id == other.share.0.id && self.of as usize == other.of as usize);
        self.bytes += std::mem::take(&mut other.bytes);
        self.overdrawn_bytes += std::mem::take(&mut other.overdrawn_bytes);
        if let Some(loan) = other.loan.take() {
            loan.add_to(&mut self.loan);
        }
    }

    /// The same bytes, which keep this charge until their last clone is dropped.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Charged(Bytes, #[expect(dead_code, reason = "held to be dropped")] Charge);
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Charged(bytes, self))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.force(0);
    }
}

struct Waiting<'a>(&'a Pool);

impl<'a> Waiting<'a> {
    fn new(pool: &'a Pool) -> Self {
        pool.waiters.fetch_add(1, SeqCst);
        Self(pool)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiters.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use keelbox_machine::Machine;

    use super::*;

    const MIB: usize = 1 << 20;

    fn shares() -> Shares {
        Shares::new(Machine::os(), 432 * MIB)
    }

    fn take_all(share: &Share) -> Charge {
        let mut charge = share.empty_charge();
        while charge.try_resize(charge.bytes() + (32 << 10)).is_ok() {}
        charge
    }

    #[tokio::test]
    async fn three_hundred_greedy_tenants_leave_room_for_a_quiet_one() {
        let shares = shares();
        let greedy: Vec<_> = (0..300).map(|number| take_all(&shares.of(&number.to_string()))).collect();
        assert_eq!([0, 1, 2, 99].map(|index| greedy[index].bytes()), [192 * MIB, 48 * MIB, 6 * MIB, MIB / 2]);
        assert_eq!(take_all(&shares.of("quiet")).bytes(), 96 << 10);
        assert!(shares.held_bytes().0 <= 384 * MIB);
        drop(greedy);
        assert_eq!(shares.held_bytes().0, 0);
    }

    #[tokio::test]
    async fn tenants_that_are_forced_past_the_pool_leave_a_quiet_one_its_part() {
        let shares = shares();
        let mut greedy: Vec<_> = (0..6).map(|number| take_all(&shares.of(&number.to_string()))).collect();
        greedy.iter_mut().for_each(|charge| charge.force(charge.bytes() + 50 * MIB));
        assert!(greedy.iter().all(|charge| !charge.is_within_share()));
        let quiet = take_all(&shares.of("quiet"));
        assert!(quiet.bytes() == MIB / 2 && quiet.is_within_share());
    }

    #[tokio::test]
    async fn a_tenant_with_idle_and_unread_connections_leaves_room_for_a_neighbours_pool() {
        let shares = shares();
        let connect = |name, count| {
            Vec::from_iter((0..count).map_while(|_| shares.of(name).connection_charge(32 << 10).ok()))
        };
        let _idle = connect("greedy", 2060);
        let mut unread = take_all(&shares.of("greedy"));
        unread.force(unread.bytes() + 15 * MIB);
        assert_eq!((connect("greedy", 1).len(), connect("neighbour", 900).len()), (0, 900));
    }

    #[tokio::test]
    async fn only_a_tenants_own_forced_charges_put_it_in_the_others_part() {
        let shares = shares();
        let mut admitted = shares.of("admitted").try_charge(100 * MIB).unwrap();
        let _others = Vec::from_iter((0..100).map(|number| take_all(&shares.of(&number.to_string()))));
        for (bytes, is_in_others_part) in [(101, false), (140, true), (110, false), (135, true)] {
            admitted.force(bytes * MIB);
            assert_eq!(admitted.share().is_in_others_part(), is_in_others_part);
        }
    }

    #[tokio::test]
    async fn a_tenant_whose_requests_fill_its_share_can_still_run_them() {
        let share = shares().of("full");
        let _requests = take_all(&share);
        assert_eq!(share.transaction_charge().try_resize(64 * MIB), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_commits_holds_back_large_writes_and_no_others() {
        let (shares, drained) = (shares(), Instant::now() + PATIENCE / 2);
        shares.count_backlog(move || if Instant::now() < drained { 250 * MIB } else { 0 });
        let [mut small, mut large] = ["small", "large"].map(|name| shares.of(name).transaction_charge());
        assert_eq!((small.try_resize(6 * MIB), large.try_resize(64 * MIB)), (Ok(()), Err(Exhausted)));
        assert_eq!(large.resize(64 * MIB).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_charge_waits_for_room_but_not_for_long_and_not_in_vain() {
        let share = shares().of("busy");
        assert!(share.charge(200 * MIB).now_or_never().is_some_and(|charged| charged.is_err()));
        let all = take_all(&share).attach(Bytes::new());
        assert!(share.charge(MIB).await.is_err());
        assert!(share.charge(MIB).now_or_never().is_some_and(|charged| charged.is_err()));
        tokio::time::sleep(SHEDDING).await;
        let release = async {
            tokio::time::sleep(PATIENCE / 2).await;
            drop(all);
        };
        assert!(tokio::join!(share.charge(MIB), release).0.is_ok());
    }
}
