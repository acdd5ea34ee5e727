//! The order in which tasks that are ready get the processor: the tenant that has had the least time goes first.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
};

use super::SLICE;
use crate::{
    Share,
    lobby::{Lobby, Source},
};

/// While both kinds wait, an old task gets one of this many turns. It may hold a lock that a tenant needs.
const TURNS_PER_OLD: u32 = 8;

/// Where a task waits among its tenant's others.
#[derive(Clone, Copy)]
pub(super) enum Age {
    Young,
    /// With where its connection comes from.
    Old(Source),
}

pub(super) struct Queue<T> {
    /// The time of the tenant served last. One that has been idle starts from here, so it cannot save time up.
    clock_nanos: u64,
    /// The tenants that have tasks waiting, by their time when it was last looked at, and their ids.
    order: BTreeMap<(u64, u64), Box<Waiting<T>>>,
    /// The time under which each of those tenants is in `order`.
    noted: BTreeMap<u64, u64>,
}

/// One tenant's waiting tasks. It has at least one.
struct Waiting<T> {
    share: Share,
    young: VecDeque<T>,
    old: VecDeque<T>,
    /// The old ones, if the tenant is all the strangers.
    strangers: Lobby<T>,
    turns: u32,
}

impl<T> Waiting<T> {
    fn new(share: &Share) -> Self {
        Self {
            share: share.clone(),
            young: VecDeque::new(),
            old: VecDeque::new(),
            strangers: Lobby::new(usize::MAX),
            turns: 0,
        }
    }

    fn pop(&mut self) -> Option<T> {
        self.turns = (self.turns + 1) % TURNS_PER_OLD;
        let young = if self.turns == 0 { None } else { self.young.pop_front() };
        let old = || self.old.pop_front().or_else(|| Some(self.strangers.pop()?.1));
        young.or_else(old).or_else(|| self.young.pop_front())
    }

    fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty() && self.strangers.is_empty()
    }
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self { clock_nanos: 0, order: BTreeMap::new(), noted: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// A young task goes ahead of most of its tenant's others.
    pub fn push(&mut self, share: &Share, task: T, age: Age) {
        let noted = *self.noted.entry(share.0.id).or_insert_with(|| {
            // A slice behind the clock, so that a quiet tenant goes ahead of all the busy ones.
            let floor = self.clock_nanos.saturating_sub(SLICE.as_nanos() as u64);
            share.0.used_nanos.fetch_max(floor, Relaxed).max(floor)
        });
        let waiting = self.order.entry((noted, share.0.id)).or_insert_with(|| Box::new(Waiting::new(share)));
        match age {
            Age::Young => waiting.young.push_back(task),
            Age::Old(source) if share.0.is_strangers => waiting.strangers.push(source, task),
            Age::Old(_) => waiting.old.push_back(task),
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
            let task = waiting.pop();
            if waiting.is_empty() {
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

    fn old() -> Age {
        Age::Old(Source::default())
    }

    fn tenants() -> [Share; 2] {
        let shares = Shares::new(Machine::os(), 1 << 20);
        [shares.of("one"), shares.of("other")]
    }

    #[tokio::test]
    async fn a_quiet_tenant_goes_ahead_of_a_thousand_tasks_of_a_busy_one() {
        let ([busy, quiet], mut queue) = (tenants(), Queue::new());
        (0..1000).for_each(|task| queue.push(&busy, task, old()));
        queue.push(&quiet, 1000, old());
        busy.0.used_nanos.fetch_add(1000, Relaxed);
        assert_eq!(queue.pop(), Some(1000));
        assert!(std::iter::from_fn(|| queue.pop()).eq(0..1000));
    }

    #[tokio::test]
    async fn a_new_connection_goes_ahead_of_strangers_who_keep_trying() {
        let ([strangers, _], mut queue) = (tenants(), Queue::new());
        (0..1000).for_each(|_| queue.push(&strangers, "old", old()));
        queue.push(&strangers, "new", Age::Young);
        assert_eq!(queue.pop(), Some("new"));
    }

    #[tokio::test]
    async fn an_old_stranger_gets_its_turn_whatever_another_source_sends() {
        let (strangers, mut queue) =
            (Shares::new(Machine::os(), 1 << 20).0.strangers_share.clone(), Queue::new());
        let [crowd, other] = [9, 3].map(|last| Age::Old(Source::new(Some([127, 0, 0, last].into()))));
        for age in [Age::Young, crowd] {
            (0..1000).for_each(|_| queue.push(&strangers, "crowd", age));
        }
        queue.push(&strangers, "other", other);
        assert!((0..2 * TURNS_PER_OLD).any(|_| queue.pop() == Some("other")));
    }

    #[tokio::test]
    async fn new_connections_get_half_the_time_however_many_tenants_are_busy() {
        let (shares, mut queue) = (Shares::new(Machine::os(), 1 << 20), Queue::new());
        let mut all = vec![shares.0.strangers_share.clone()];
        all.extend((0..10).map(|number| shares.of(&number.to_string())));
        all.iter().enumerate().for_each(|(index, share)| queue.push(share, index, Age::Young));
        let mut logins = 0;
        for _ in 0..2000 {
            let (index, weight) = queue.pop_weighted().unwrap();
            logins += usize::from(index == 0);
            all[index].0.used_nanos.fetch_add(1000 / weight, Relaxed);
            queue.push(&all[index], index, Age::Young);
        }
        assert_eq!(logins, 1000);
    }

    #[tokio::test]
    async fn time_that_nobody_else_wanted_is_not_held_against_a_tenant() {
        let ([early, late], mut queue) = (tenants(), Queue::new());
        early.0.used_nanos.fetch_add(60_000_000_000, Relaxed);
        queue.note_ran(60_000_000_000);
        queue.push(&late, "late", old());
        queue.push(&early, "early", old());
        late.0.used_nanos.fetch_add(2 * SLICE.as_nanos() as u64, Relaxed);
        assert_eq!(queue.pop(), Some("early"));
    }

    #[tokio::test]
    async fn busy_tenants_get_equal_time_whatever_their_tasks_take() {
        let (tenants, mut queue) = (tenants(), Queue::new());
        let mut polls = [0, 0];
        (0..20).for_each(|task| queue.push(&tenants[task % 2], task % 2, old()));
        for _ in 0..1100 {
            let tenant = queue.pop().unwrap();
            polls[tenant] += 1;
            tenants[tenant].0.used_nanos.fetch_add([1000, 10_000][tenant], Relaxed);
            queue.push(&tenants[tenant], tenant, old());
        }
        assert_eq!(polls, [1000, 100]);
    }
}
