//! The order in which tasks that are ready get the processor: the tenant that has had the least time goes first.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
};

use super::SLICE;
use crate::Share;

pub(super) struct Queue<T> {
    /// The time of the tenant served last. One that has been idle starts from here, so it cannot save time up.
    clock_nanos: u64,
    /// The tenants that have tasks waiting, by their time when it was last looked at, and their ids.
    order: BTreeMap<(u64, u64), Waiting<T>>,
    /// The time under which each of those tenants is in `order`.
    noted: BTreeMap<u64, u64>,
}

/// One tenant's waiting tasks. It has at least one.
struct Waiting<T> {
    share: Share,
    young: VecDeque<T>,
    old: VecDeque<T>,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self { clock_nanos: 0, order: BTreeMap::new(), noted: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// A young task goes ahead of its tenant's others.
    pub fn push(&mut self, share: &Share, task: T, is_young: bool) {
        let noted = *self.noted.entry(share.0.id).or_insert_with(|| {
            // A slice behind the clock, so that a quiet tenant goes ahead of all the busy ones.
            let floor = self.clock_nanos.saturating_sub(SLICE.as_nanos() as u64);
            share.0.used_nanos.fetch_max(floor, Relaxed).max(floor)
        });
        let first = || Waiting { share: share.clone(), young: VecDeque::new(), old: VecDeque::new() };
        let waiting = self.order.entry((noted, share.0.id)).or_insert_with(first);
        if is_young {
            waiting.young.push_back(task);
        } else {
            waiting.old.push_back(task);
        }
    }

    /// The longest-waiting task of the tenant that has had the least time.
    pub fn pop(&mut self) -> Option<T> {
        loop {
            let runner_up = self.order.keys().nth(1).map(|&(noted, _)| noted);
            let mut first = self.order.first_entry()?;
            let (id, used) = (first.key().1, first.get().share.0.used_nanos.load(Relaxed));
            if runner_up.is_some_and(|runner_up| runner_up < used) {
                let overtaken = first.remove();
                self.order.insert((used, id), overtaken);
                self.noted.insert(id, used);
                continue;
            }
            self.clock_nanos = self.clock_nanos.max(used);
            let waiting = first.get_mut();
            let task = waiting.young.pop_front().or_else(|| waiting.old.pop_front());
            if waiting.young.is_empty() && waiting.old.is_empty() {
                first.remove();
                self.noted.remove(&id);
            }
            return task;
        }
    }

    /// Notes that a tenant's task has run. Time that nobody else wanted is not held against the tenant.
    pub fn note_ran(&mut self, used_nanos: u64) {
        if self.order.is_empty() {
            self.clock_nanos = self.clock_nanos.max(used_nanos);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;

    use super::*;
    use crate::Shares;

    fn tenants() -> [Share; 2] {
        let shares = Shares::new(Machine::os(), 1 << 20);
        [shares.of("one"), shares.of("other")]
    }

    #[tokio::test]
    async fn a_quiet_tenant_goes_ahead_of_a_thousand_tasks_of_a_busy_one() {
        let ([busy, quiet], mut queue) = (tenants(), Queue::new());
        (0..1000).for_each(|task| queue.push(&busy, task, false));
        queue.push(&quiet, 1000, false);
        busy.0.used_nanos.fetch_add(1000, Relaxed);
        assert_eq!(queue.pop(), Some(1000));
        assert!(std::iter::from_fn(|| queue.pop()).eq(0..1000));
    }

    #[tokio::test]
    async fn a_new_connection_goes_ahead_of_strangers_who_keep_trying() {
        let ([strangers, _], mut queue) = (tenants(), Queue::new());
        (0..1000).for_each(|_| queue.push(&strangers, "old", false));
        queue.push(&strangers, "new", true);
        assert_eq!(queue.pop(), Some("new"));
    }

    #[tokio::test]
    async fn time_that_nobody_else_wanted_is_not_held_against_a_tenant() {
        let ([early, late], mut queue) = (tenants(), Queue::new());
        early.0.used_nanos.fetch_add(60_000_000_000, Relaxed);
        queue.note_ran(60_000_000_000);
        queue.push(&late, "late", false);
        queue.push(&early, "early", false);
        late.0.used_nanos.fetch_add(2 * SLICE.as_nanos() as u64, Relaxed);
        assert_eq!(queue.pop(), Some("early"));
    }

    #[tokio::test]
    async fn busy_tenants_get_equal_time_whatever_their_tasks_take() {
        let (tenants, mut queue) = (tenants(), Queue::new());
        let mut polls = [0, 0];
        (0..20).for_each(|task| queue.push(&tenants[task % 2], task % 2, false));
        for _ in 0..1100 {
            let tenant = queue.pop().unwrap();
            polls[tenant] += 1;
            tenants[tenant].0.used_nanos.fetch_add([1000, 10_000][tenant], Relaxed);
            queue.push(&tenants[tenant], tenant, false);
        }
        assert_eq!(polls, [1000, 100]);
    }
}
