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

    /// The longest-waiting task of the tenant that has had the least time, and its weight: its time counts for that much
    /// less. Any tenant's client may be behind a new connection, so those weigh as much as all the waiting tenants.
    pub fn pop_weighted(&mut self) -> Option<(T, u64)> {
        let rivals = self.order.len().saturating_sub(1).max(1) as u64;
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
            let weight = if waiting.share.0.is_strangers && !waiting.young.is_empty() { rivals } else { 1 };
            let task = waiting.young.pop_front().or_else(|| waiting.old.pop_front());
            if waiting.young.is_empty() && waiting.old.is_empty() {
                first.remove();
                self.noted.remove(&id);
            }
            return task.map(|task| (task, weight));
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

    impl<T> Queue<T> {
        fn pop(&mut self) -> Option<T> {
            self.pop_weighted().map(|(task, _)| task)
        }
    }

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
    async fn new_connections_get_half_the_time_however_many_tenants_are_busy() {
        let (shares, mut queue) = (Shares::new(Machine::os(), 1 << 20), Queue::new());
        let mut all = vec![shares.0.strangers_share.clone()];
        all.extend((0..10).map(|number| shares.of(&number.to_string())));
        all.iter().enumerate().for_each(|(index, share)| queue.push(share, index, true));
        let mut logins = 0;
        for _ in 0..2000 {
            let (index, weight) = queue.pop_weighted().unwrap();
            logins += usize::from(index == 0);
            all[index].0.used_nanos.fetch_add(1000 / weight, Relaxed);
            queue.push(&all[index], index, true);
        }
        assert_eq!(logins, 1000);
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
