//! The order in which tasks that are ready get the processor: that of their arrival while a backlog is young and their tenants
//! have [credit](super::credit), and otherwise the tenant that has had the least time goes first. Up to a third of the time goes to
//! tasks that are [overdue](super::overdue). Those that are pressing go first there, and among their tenant's.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use tokio::time::Instant;

use super::{
    SLICE,
    credit::{Calm, IsFairest, Terms},
    overdue::{CATCH_UP, Due, LONGEST_REST, Leeway, PARTS},
};
use crate::{
    Share,
    lobby::{Lobby, Source},
};

/// While both kinds wait, an old task gets one of this many turns. It may hold a lock that a tenant needs. An usher gets another.
const TURNS_PER_OLD: u32 = 8;

/// While some of a tenant's tasks are pressing, new work gets one of this many of its turns. Those are far longer than theirs.
const TURNS_PER_NEW_WORK: u32 = 32;

/// A host whose queue has not been empty for this long is overloaded.
const OVERLOAD: Duration = Duration::from_secs(1);
/// The most that the time between two turns counts towards that, so that a pause of the host does not.
const OVERLOAD_STEP: Duration = Duration::from_millis(20);

/// For how long a queue has had work without a break, and until when.
pub struct Rush(Duration, Instant);

impl Rush {
    pub fn begin(now: Instant) -> Self {
        Self(Duration::ZERO, now)
    }

    /// Call it at each turn. Says whether it has become an overload.
    pub fn go_on(&mut self, now: Instant) -> bool {
        *self = Self(self.0 + OVERLOAD_STEP.min(now - self.1), now.max(self.1));
        self.0 >= OVERLOAD
    }
}

/// Where a task waits among its tenant's others.
#[derive(Clone, Copy)]
pub(crate) enum Age {
    /// It lets new connections in. The logins that are under way go first, since their clients' time is running out.
    Usher,
    Young,
    /// With where its connection comes from.
    Old(Source),
}

/// What a task keeps through a turn that was not its proper one.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// That of the arrival with which it began to wait for a proper turn.
    number: u64,
    /// Since when it has been overdue, if the turn let it start no request.
    overdue: Option<Instant>,
}

struct Entry<T> {
    task: T,
    number: u64,
    woken: Instant,
    due: Due,
}

/// A task that has left its line, and what it may do.
struct Choice<T> {
    tenant: u64,
    entry: Entry<T>,
    leeway: Leeway,
    terms: Terms,
    weight: u64,
}

pub(super) struct Queue<T> {
    /// The least time of any tenant that has lately waited. One that has been idle starts from here, so it cannot save time up.
    clock_nanos: u64,
    /// The tenants that have tasks waiting, by their ids.
    waiting: BTreeMap<u64, Box<Waiting<T>>>,
    /// Their noted times, and their ids.
    by_time: BTreeSet<(u64, u64)>,
    /// Those that may have credit, by the number of their first arrival.
    by_arrival: BTreeMap<u64, u64>,
    arrivals: u64,
    calm: Calm,
    /// When a tenant last left.
    emptied: Instant,
    rush: Rush,
    /// There is no overdue turn before this.
    rests_until: Instant,
    /// Every other overdue turn goes to the task that has been overdue for longest. The rest go to the tenants in rotation, so that one
    /// with thousands of tasks holds up no other.
    is_in_rotation: bool,
    /// The least id that is next in that.
    next_overdue: u64,
}

/// One tenant's waiting tasks. It has at least one.
struct Waiting<T> {
    share: Share,
    /// Its time when that was last looked at.
    noted_nanos: u64,
    /// A number and a time for each task. Whichever task goes next takes the first.
    arrivals: VecDeque<(u64, Instant)>,
    ushers: VecDeque<Entry<T>>,
    young: VecDeque<Entry<T>>,
    old: VecDeque<Entry<T>>,
    /// The old ones, if the tenant is all the strangers.
    strangers: Lobby<Entry<T>>,
    turns: u32,
    /// No task is pressing before this, so most turns need no search.
    first_pressing: Option<Instant>,
    /// How many turns in a row have gone to those.
    pressing_turns: u32,
}

impl<T> Waiting<T> {
    fn new(share: &Share, noted_nanos: u64) -> Self {
        Self {
            share: share.clone(),
            noted_nanos,
            arrivals: VecDeque::new(),
            ushers: VecDeque::new(),
            young: VecDeque::new(),
            old: VecDeque::new(),
            strangers: Lobby::new(usize::MAX),
            turns: 0,
            first_pressing: None,
            pressing_turns: 0,
        }
    }

    /// The earliest of the tasks' times, and where that task is.
    fn earliest(&self, time: impl Fn(Due) -> Option<Instant>) -> Option<(Instant, usize)> {
        self.young.iter().chain(&self.old).enumerate().filter_map(|(at, it)| Some((time(it.due)?, at))).min()
    }

    /// Since when a task has been due a turn with this `leeway` for longest, and where it is.
    fn most_due(&self, leeway: Leeway, now: Instant) -> Option<(Instant, usize)> {
        match leeway {
            Leeway::None if self.first_pressing? > now => None,
            Leeway::None => self.earliest(|due| due.pressing),
            _ => self.earliest(|due| due.overdue),
        }
        .filter(|(due, _)| *due <= now)
    }

    fn pop_pressing(&mut self, now: Instant) -> Option<Entry<T>> {
        let turns = std::mem::take(&mut self.pressing_turns) + 1;
        self.first_pressing.filter(|first| *first <= now && turns < TURNS_PER_NEW_WORK)?;
        let earliest = self.earliest(|due| due.pressing);
        self.first_pressing = earliest.map(|(due, _)| due);
        let (_, at) = earliest.filter(|(due, _)| *due <= now)?;
        self.pressing_turns = turns;
        self.remove(at)
    }

    fn remove(&mut self, at: usize) -> Option<Entry<T>> {
        match at.checked_sub(self.young.len()) {
            Some(at) => self.old.remove(at),
            None => self.young.remove(at),
        }
    }

    fn pop(&mut self) -> Option<Entry<T>> {
        self.turns = (self.turns + 1) % TURNS_PER_OLD;
        let mut old = || self.old.pop_front().or_else(|| Some(self.strangers.pop()?.1));
        let favoured = match self.turns {
            0 => old(),
            1 => self.ushers.pop_front(),
            _ => None,
        };
        favoured.or_else(|| self.young.pop_front()).or_else(|| self.ushers.pop_front()).or_else(old)
    }
}

/// A task that has got a runner.
pub(super) struct Turn<T> {
    pub task: T,
    pub woken: Instant,
    pub leeway: Leeway,
    /// What it goes back to, unless this is its proper turn.
    pub place: Option<Place>,
    /// Its time counts for this much less.
    pub weight: u64,
    pub terms: Terms,
    /// If the host is overloaded, the task gets about one of so many turns. Otherwise this is 0.
    pub crowd: usize,
    /// If it is, so many tenants are waiting. Otherwise this is 0.
    pub tenants: usize,
}

impl<T> Queue<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            clock_nanos: 0,
            waiting: BTreeMap::new(),
            by_time: BTreeSet::new(),
            by_arrival: BTreeMap::new(),
            arrivals: 0,
            calm: Calm::default(),
            emptied: now,
            rush: Rush::begin(now),
            rests_until: now,
            is_in_rotation: false,
            next_overdue: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    #[cfg(test)]
    fn push(&mut self, share: &Share, task: T, age: Age, now: Instant) {
        self.push_at(share, task, (age, None), Due::default(), now);
    }

    /// A young task goes ahead of most of its tenant's others. It goes behind those of its age, unless it has kept a `place`.
    pub fn push_at(
        &mut self,
        share: &Share,
        task: T,
        (age, place): (Age, Option<Place>),
        due: Due,
        now: Instant,
    ) {
        if self.is_empty() {
            self.calm.0 += now - self.emptied;
            self.rush = Rush::begin(now);
        }
        self.arrivals += 1;
        let waiting = self.waiting.entry(share.0.id).or_insert_with(|| {
            // A slice behind the clock, so that a quiet tenant goes ahead of all the busy ones.
            let floor = self.clock_nanos.saturating_sub(SLICE.as_nanos() as u64);
            let noted_nanos = share.0.used_nanos.fetch_max(floor, Relaxed).max(floor);
            self.by_time.insert((noted_nanos, share.0.id));
            if !share.0.is_strangers {
                self.by_arrival.insert(self.arrivals, share.0.id);
            }
            Box::new(Waiting::new(share, noted_nanos))
        });
        waiting.arrivals.push_back((self.arrivals, now));
        let mut due = if share.0.is_strangers { Due::default() } else { due };
        due.overdue = due.overdue.map(|due| place.and_then(|it| it.overdue).unwrap_or(due));
        waiting.first_pressing = waiting.first_pressing.into_iter().chain(due.pressing).min();
        let entry = Entry { task, number: place.map_or(self.arrivals, |it| it.number), woken: now, due };
        let line = match age {
            Age::Usher => &mut waiting.ushers,
            Age::Young => &mut waiting.young,
            Age::Old(source) if share.0.is_strangers => return waiting.strangers.push(source, entry),
            Age::Old(_) => &mut waiting.old,
        };
        match place {
            Some(place) => line.insert(line.partition_point(|it| it.number < place.number), entry),
            None => line.push_back(entry),
        }
    }

    pub fn pop(&mut self, now: Instant) -> Option<Turn<T>> {
        let Choice { tenant: id, entry: Entry { task, number, woken, due }, leeway, terms, weight } =
            self.pop_overdue(now).or_else(|| self.pop_in_turn(now))?;
        let place = (leeway != Leeway::Any)
            .then(|| Place { number, overdue: due.overdue.filter(|_| leeway == Leeway::None) });
        let tenants = if self.rush.go_on(now) { self.waiting.len() } else { 0 };
        let waiting = self.waiting.get_mut(&id)?;
        let crowd = tenants * waiting.arrivals.len();
        let (number, _) = waiting.arrivals.pop_front()?;
        let may_have_credit = self.by_arrival.remove(&number).is_some();
        if let Some(&(next, _)) = waiting.arrivals.front() {
            self.by_arrival.extend(may_have_credit.then_some((next, id)));
        } else {
            self.by_time.remove(&(waiting.noted_nanos, id));
            self.waiting.remove(&id);
            self.emptied = now;
        }
        Some(Turn { task, woken, leeway, place, weight, terms, crowd, tenants })
    }

    fn pop_overdue(&mut self, now: Instant) -> Option<Choice<T>> {
        if now < self.rests_until {
            return None;
        }
        let find = |leeway| {
            let (before, after) =
                (self.waiting.range(..self.next_overdue), self.waiting.range(self.next_overdue..));
            let mut due =
                after.chain(before).filter_map(|(id, waiting)| Some((waiting.most_due(leeway, now)?, *id)));
            if self.is_in_rotation { due.next() } else { due.min() }.map(|((_, at), id)| (id, at, leeway))
        };
        let Some((tenant, at, leeway)) = find(Leeway::None).or_else(|| find(Leeway::One)) else {
            self.rests_until = now + LONGEST_REST;
            return None;
        };
        if self.is_in_rotation {
            self.next_overdue = tenant + 1;
        }
        self.is_in_rotation = !self.is_in_rotation;
        let entry = self.waiting.get_mut(&tenant)?.remove(at)?;
        Some(Choice { tenant, entry, leeway, terms: Terms::Overdue, weight: 1 })
    }

    fn pop_in_turn(&mut self, now: Instant) -> Option<Choice<T>> {
        let fairest = self.fairest()?;
        let (number, came) = self.waiting[&fairest].arrivals[0];
        let first = self.first_with_credit(number);
        let terms = Terms::choose(now - came, first.map(|id| IsFairest(id == fairest)));
        let id = first.filter(|_| terms != Terms::Fair).unwrap_or(fairest);

        // Any tenant's client may be behind a new connection, so those weigh as much as all the waiting tenants.
        let rivals = self.waiting.len().saturating_sub(1).max(1) as u64;
        let waiting = self.waiting.get_mut(&id)?;
        if let Some(entry) = waiting.pop_pressing(now) {
            return Some(Choice { tenant: id, entry, leeway: Leeway::None, terms: Terms::Fair, weight: 1 });
        }
        let has_new = !waiting.young.is_empty() || !waiting.ushers.is_empty();
        let weight = if waiting.share.0.is_strangers && has_new { rivals } else { 1 };
        Some(Choice { tenant: id, entry: waiting.pop()?, leeway: Leeway::Any, terms, weight })
    }

    /// The tenant that has had the least time.
    fn fairest(&mut self) -> Option<u64> {
        loop {
            let mut order = self.by_time.iter().copied();
            let ((noted, id), runner_up) = (order.next()?, order.next());
            let waiting = self.waiting.get_mut(&id)?;
            let used = waiting.share.0.used_nanos.load(Relaxed);
            if runner_up.is_none_or(|(runner_up, _)| used <= runner_up) {
                self.clock_nanos = self.clock_nanos.max(used);
                return Some(id);
            }
            self.by_time.remove(&(noted, id));
            self.by_time.insert((used, id));
            waiting.noted_nanos = used;
        }
    }

    /// The tenant with credit whose task came first, if that was no later than the arrival with this number.
    fn first_with_credit(&mut self, latest: u64) -> Option<u64> {
        loop {
            let first = self.by_arrival.first_entry().filter(|first| *first.key() <= latest)?;
            if self.waiting[first.get()].share.0.credit.is_left(self.calm) {
                return Some(*first.get());
            }
            // It gets none back while it waits.
            first.remove();
        }
    }

    /// Counts a turn that has ended `now` against the tenant. Time that nobody else wanted is not held against it. Nor is an overdue
    /// turn, or those could use up its share, and leave it no proper one.
    pub fn note_ran(&mut self, share: &Share, took: Duration, weight: u64, terms: Terms, now: Instant) {
        if terms == Terms::Overdue {
            let unused = (now - self.rests_until).saturating_sub(took + CATCH_UP);
            self.rests_until = (self.rests_until + unused + took * PARTS).min(now + LONGEST_REST);
            return;
        }
        let nanos = took.as_nanos() as u64 / weight;
        let used_nanos = share.0.used_nanos.fetch_add(nanos, Relaxed) + nanos;
        share.0.credit.spend(terms.price(took), self.calm);
        if self.is_empty() {
            self.clock_nanos = self.clock_nanos.max(used_nanos);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_machine::Machine;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        Shares,
        processor::credit::{LONG_TURN, PATIENCE},
    };

    /// A queue whose backlog is no longer young.
    struct Flooded<T>(Queue<T>, Instant);

    impl<T> Flooded<T> {
        fn new() -> Self {
            Self(Queue::new(Instant::now()), Instant::now())
        }

        fn push(&mut self, share: &Share, task: T, age: Age) {
            self.0.push(share, task, age, self.1);
        }

        fn pop_weighted(&mut self) -> Option<(T, u64)> {
            self.0.pop(self.1 + PATIENCE).map(|turn| (turn.task, turn.weight))
        }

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
        let ([busy, quiet], mut queue) = (tenants(), Flooded::new());
        (0..1000).for_each(|task| queue.push(&busy, task, old()));
        queue.push(&quiet, 1000, old());
        busy.0.used_nanos.fetch_add(1000, Relaxed);
        assert_eq!(queue.pop(), Some(1000));
        assert!(std::iter::from_fn(|| queue.pop()).eq(0..1000));
    }

    #[tokio::test]
    async fn a_new_connection_goes_ahead_of_strangers_who_keep_trying() {
        let ([strangers, _], mut queue) = (tenants(), Flooded::new());
        (0..1000).for_each(|_| queue.push(&strangers, "old", old()));
        queue.push(&strangers, "new", Age::Young);
        assert_eq!(queue.pop(), Some("new"));
    }

    /// B3047
    #[tokio::test]
    async fn logins_that_are_under_way_go_ahead_of_most_handshakes() {
        let (strangers, mut queue) =
            (Shares::new(Machine::os(), 1 << 20).0.strangers_share.clone(), Flooded::new());
        for (task, age) in [('h', Age::Usher), ('l', Age::Young)] {
            (0..100).for_each(|_| queue.push(&strangers, task, age));
        }
        assert_eq!(String::from_iter((0..16).filter_map(|_| queue.pop())), "hlllllllhlllllll");
    }

    #[tokio::test]
    async fn an_old_stranger_gets_its_turn_whatever_another_source_sends() {
        let (strangers, mut queue) =
            (Shares::new(Machine::os(), 1 << 20).0.strangers_share.clone(), Flooded::new());
        let [crowd, other] = [9, 3].map(|last| Age::Old(Source::new(Some([127, 0, 0, last].into()))));
        for age in [Age::Young, crowd] {
            (0..1000).for_each(|_| queue.push(&strangers, "crowd", age));
        }
        queue.push(&strangers, "other", other);
        assert!((0..2 * TURNS_PER_OLD).any(|_| queue.pop() == Some("other")));
    }

    #[tokio::test]
    async fn new_connections_get_half_the_time_however_many_tenants_are_busy() {
        let (shares, mut queue) = (Shares::new(Machine::os(), 1 << 20), Flooded::new());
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
        let ([early, late], mut queue) = (tenants(), Flooded::new());
        queue.0.note_ran(&early, Duration::from_secs(60), 1, Terms::Fair, queue.1);
        queue.push(&late, "late", old());
        queue.push(&early, "early", old());
        late.0.used_nanos.fetch_add(2 * SLICE.as_nanos() as u64, Relaxed);
        assert_eq!(queue.pop(), Some("early"));
    }

    #[tokio::test]
    async fn busy_tenants_get_equal_time_whatever_their_tasks_take() {
        let (tenants, mut queue) = (tenants(), Flooded::new());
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

    #[tokio::test]
    async fn a_young_backlog_is_served_in_order_of_arrival() {
        let ([busy, quiet], now) = (tenants(), Instant::now());
        let mut queue = Queue::new(now);
        [&busy, &busy, &quiet, &busy]
            .into_iter()
            .zip(0..)
            .for_each(|(it, task)| queue.push(it, task, old(), now));
        busy.0.used_nanos.fetch_add(1_000_000, Relaxed);
        let turns = std::iter::from_fn(|| queue.pop(now + PATIENCE / 2));
        assert!(turns.map(|turn| (turn.task, turn.terms.length())).eq((0..4).map(|task| (task, LONG_TURN))));
    }

    /// One runner serves a quiet tenant, beside floods of `flood` that come after calms of up to 100 ms. Returns the quiet
    /// one's waits, in order of length.
    fn waits_beside_floods(seed: u64, loud_tenants: usize, flood: Duration) -> Vec<Duration> {
        const TASKS: u32 = 40;
        let (shares, mut random) = (Shares::new(Machine::os(), 1 << 20), StdRng::seed_from_u64(seed));
        let all: Vec<_> = (0..=loud_tenants).map(|number| shares.of(&number.to_string())).collect();
        let (mut now, mut waits) = (Instant::now(), Vec::new());
        let mut queue = Queue::new(now);
        for _ in 0..300 {
            now += Duration::from_millis(random.random_range(1..100));
            let (ends, mut due) = (now + flood, Some(now));
            (0..TASKS).for_each(|_| {
                let tenant = random.random_range(1..=loud_tenants);
                queue.push(&all[tenant], (tenant, now), old(), now);
            });
            loop {
                if let Some(came) = due.take_if(|due| *due <= now && now < ends) {
                    queue.push(&all[0], (0, came), old(), came);
                }
                let Some(Turn { task: (tenant, came), weight, terms, .. }) = queue.pop(now) else { break };
                let took = if tenant == 0 { SLICE / 10 } else { terms.length().max(SLICE) };
                if tenant == 0 {
                    waits.push(now - came);
                    due = Some(now + Duration::from_micros(random.random_range(20_000..30_000)));
                } else if now < ends {
                    queue.push(&all[tenant], (tenant, now), old(), now + took);
                }
                now += took;
                queue.note_ran(&all[tenant], took, weight, terms, now);
            }
        }
        waits.sort();
        waits
    }

    #[tokio::test]
    async fn short_floods_delay_a_neighbour_little_and_seldom() {
        for seed in 0..8 {
            let flood = Duration::from_millis(50 + 20 * seed);
            for loud_tenants in [1, 30] {
                let waits = waits_beside_floods(seed, loud_tenants, flood);
                assert!(waits[waits.len() - 1] <= PATIENCE + 2 * LONG_TURN, "{seed}: {:?}", waits.last());
                // One tenant's credit lasts for a few turns of each flood.
                assert!(
                    loud_tenants > 1 || waits[waits.len() / 2] <= 2 * SLICE,
                    "{seed}: {:?}",
                    waits[waits.len() / 2]
                );
            }
        }
    }

    /// The crowds that a tenant with one task and a tenant with 99 are in, after so many turns that are so far apart.
    fn crowds(turns: u32, apart: Duration) -> [usize; 2] {
        let (shares, mut now, mut crowds) = (Shares::new(Machine::os(), 1 << 30), Instant::now(), [0; 2]);
        let (tenants, mut queue) = ([shares.of("one"), shares.of("many")], Queue::new(now));
        (0..100).for_each(|task| queue.push(&tenants[task.min(1)], task.min(1), Age::Young, now));
        for _ in 0..turns {
            now += apart;
            let Turn { task, weight, terms, crowd, .. } = queue.pop(now).unwrap();
            crowds[task] = crowd;
            queue.note_ran(&tenants[task], SLICE, weight, terms, now);
            queue.push(&tenants[task], task, Age::Young, now);
        }
        crowds
    }

    #[tokio::test]
    async fn a_neighbours_tasks_are_one_rival_and_neither_a_burst_nor_a_pause_is_an_overload() {
        assert_eq!(crowds(4000, SLICE), [2, 2 * 99]);
        assert_eq!(crowds(1000, SLICE), [0, 0]);
        assert_eq!(crowds(10, 10 * OVERLOAD), [0, 0]);
    }
}
