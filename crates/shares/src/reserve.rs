//! Memory that is kept for the large requests of small tenants.
//!
//! Idle connections cannot be closed without harm, nor can replies behind a write be dropped, and many middling tenants
//! have no largest to shed. Together they can fill the pool past what any large request may take. So a large charge for
//! which nobody can be shed borrows from a part that connections, streams and small requests never touch.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The reserve's part of the pool, which is also the most that a tenant which borrows may hold in all.
const FRACTION: usize = 10;
/// It is lent in so many steps, so that a request which grows seldom asks again.
const STEPS: usize = 32;

pub(crate) struct Reserve {
    steps: Arc<Semaphore>,
    step_bytes: usize,
}

/// Lets one charge hold so much, whatever its tenant's share says.
pub(crate) struct Loan {
    steps: OwnedSemaphorePermit,
    step_bytes: usize,
}

impl Reserve {
    pub fn new(pool_bytes: usize) -> Self {
        Self { steps: Arc::new(Semaphore::new(STEPS)), step_bytes: (pool_bytes / FRACTION / STEPS).max(1) }
    }

    /// Has the `loan` cover so many `bytes`, for a tenant that would then hold `all_bytes`. Says whether it could.
    pub fn lend(&self, loan: &mut Option<Loan>, bytes: usize, all_bytes: usize) -> bool {
        if all_bytes > STEPS * self.step_bytes {
            return false;
        }
        let had = loan.as_ref().map_or(0, |loan| loan.steps.num_permits());
        let more = bytes.div_ceil(self.step_bytes).saturating_sub(had);
        let steps = self.steps.clone().try_acquire_many_owned(more as u32);
        steps.map(|steps| Loan { steps, step_bytes: self.step_bytes }.add_to(loan)).is_ok()
    }
}

impl Loan {
    pub fn covers(&self, bytes: usize) -> bool {
        bytes <= self.steps.num_permits() * self.step_bytes
    }

    pub fn add_to(self, other: &mut Option<Self>) {
        match other {
            Some(other) => other.steps.merge(self.steps),
            None => *other = Some(self),
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;

    use crate::Shares;

    const MIB: usize = 1 << 20;

    #[tokio::test]
    async fn only_large_requests_of_small_tenants_borrow_and_the_reserve_comes_back() {
        let shares = Shares::new(Machine::os(), 432 * MIB);
        let mut crowd = shares.of("crowd").empty_charge();
        crowd.force(312 * MIB);
        let ask = |name, bytes| {
            let mut charge = shares.of(name).empty_charge();
            charge.resize_or_claim(bytes).map(|()| charge)
        };
        assert!(ask("crowd", MIB).is_err() && shares.of("a").try_charge(MIB).is_err());
        let mut first = ask("a", 30 * MIB).unwrap();
        assert!(first.is_within_share() && ask("b", 10 * MIB).is_err());
        first.force(1000);
        assert!(ask("b", 10 * MIB).is_ok());
    }
}
