//! How this host is doing: what its heartbeats say, and the conditions that it reports to operators.

use std::{collections::BTreeSet, time::Duration};

use keelbox_enclave::Condition;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Placer,
    calls::Status,
    disk_speed::DiskSpeed,
    liveness::{Endpoint, HEARTBEAT, Heartbeat, Opinion},
};

/// A process that has not ticked for this long has hung, and may have lost its tenants meanwhile.
const HUNG: Duration = Duration::from_secs(1);
/// Trouble with a link becomes a condition once it has lasted this long, so that an election is none.
const LASTING: Duration = Duration::from_secs(1);

pub(crate) struct Health {
    groups: Vec<Hearing>,
    disk: DiskSpeed,
    well_since: Instant,
    last_tick: Instant,
    /// Since when it has missed every neighbour, while the ledger has heard some of them.
    isolated_since: Option<Instant>,
}

/// This host's link to one ledger group. Times are on the listening clock.
#[derive(Clone, Default)]
struct Hearing {
    answered: Option<Instant>,
    heard_at: Duration,
    /// Since when the group has answered without a break.
    since: Duration,
}

impl Health {
    pub fn new(groups: usize) -> Self {
        let now = Instant::now();
        Self {
            disk: DiskSpeed::default(),
            groups: vec![Hearing::default(); groups],
            well_since: now,
            last_tick: now,
            isolated_since: None,
        }
    }

    pub fn note_trouble(&mut self) {
        self.well_since = Instant::now();
    }

    /// Takes when each group last answered, and returns those that have stopped, with for how long.
    fn hear(
        &mut self,
        answered: impl Iterator<Item = Instant>,
        clock: Duration,
        limit: Duration,
    ) -> Vec<(usize, Duration)> {
        let mut deaf = Vec::new();
        for (number, (group, answered)) in self.groups.iter_mut().zip(answered).enumerate() {
            if group.answered.replace(answered) != Some(answered) {
                group.heard_at = clock;
            } else if clock.saturating_sub(group.heard_at) >= limit {
                group.since = clock;
                deaf.push((number, clock.saturating_sub(group.heard_at)));
            }
        }
        deaf
    }

    fn tick(&mut self, is_well: bool) {
        if !is_well || self.has_hung() {
            self.note_trouble();
        }
        self.last_tick = Instant::now();
    }

    fn has_hung(&self) -> bool {
        self.last_tick.elapsed() >= HUNG
    }

    /// A process that wakes may be asked before its next tick.
    fn well_for(&self) -> Duration {
        if self.has_hung() { Duration::ZERO } else { self.well_since.elapsed() }
    }
}

impl Placer {
    pub(crate) fn status(&self) -> Status {
        self.status_with(self.env.mirrors.counts())
    }

    /// It looks at no tenant, since a neighbour that stops asks once for each of its own. `owned` is the last heartbeat's.
    pub(crate) fn quick_status(&self) -> Status {
        let owned = self.heartbeat.borrow().status.owned;
        self.status_with((owned, self.env.mirrors.held_count()))
    }

    fn status_with(&self, (owned, held): (usize, usize)) -> Status {
        let willing = self.is_willing();
        let (has_bad_disk, room_bytes) = (self.has_bad_disk(), self.room_bytes());
        let health = self.health.lock();
        Status {
            willing,
            has_bad_disk,
            leaving: self.is_leaving(),
            well_for: health.well_for(),
            disk_lag: health.disk.usual_lag(),
            chore_bytes: self.env.store.headroom().chore_bytes(),
            promised: self.env.store.headroom().bookings().own_promises(),
            room_bytes,
            owned,
            held,
            most_held: self.env.limits.copies_per_host,
        }
    }

    pub(crate) fn is_willing(&self) -> bool {
        !self.is_leaving() && self.enclave.knows_its_tenants() && !self.should_own_nothing()
    }

    /// It is draining, or its disk is full, slow or failing.
    pub(crate) fn should_own_nothing(&self) -> bool {
        self.has_bad_disk() || self.is_draining(&self.env.me.host)
    }

    fn has_bad_disk(&self) -> bool {
        let is_slow = self.health.lock().disk.is_slow();
        is_slow || self.env.store.is_failing() || self.env.store.stats().is_full
    }

    /// How the neighbours that are alive are doing, but for the standbys. Those hold other tenants, and may be idle while
    /// this host's cell is busy.
    fn fellows(&self) -> Vec<Status> {
        let standbys = self.hosts.lock().standbys().to_vec();
        let status_of = |(port, opinion): (&Endpoint, Opinion)| match opinion {
            Opinion::Alive(heartbeat, _) if !standbys.contains(&port.host) => Some(heartbeat.status.clone()),
            _ => None,
        };
        self.liveness.lock().opinions(Instant::now()).filter_map(status_of).collect()
    }

    /// Says whether the disk is slow, with one more sample.
    fn sample_disk(&self, fellows: &[Status]) -> bool {
        let neighbours = fellows.iter().map(|status| status.disk_lag).collect();
        let mut health = self.health.lock();
        let lateness = health.last_tick.elapsed().saturating_sub(HEARTBEAT);
        health.disk.note(self.env.log.lag(), lateness, neighbours);
        health.disk.is_slow()
    }

    /// For how long this host has heard a ledger group without a break.
    pub(crate) fn heard_for(&self, group: usize) -> Duration {
        let clock = self.liveness.lock().clock(Instant::now());
        clock.saturating_sub(self.health.lock().groups[group].since)
    }

    /// Ticks the clocks and makes a heartbeat, for as long as the process runs.
    pub(crate) async fn beat(self) {
        let ledger = &self.env.ledger;
        loop {
            let now = Instant::now();
            let (clock, limit, misses) = {
                let mut liveness = self.liveness.lock();
                liveness.tick(now);
                (liveness.clock(now), liveness.timeout(), liveness.misses(now))
            };
            let answered = (0..ledger.groups()).map(|group| ledger.last_heard(group));
            let deaf = self.health.lock().hear(answered, clock, limit);
            let mut conditions = BTreeSet::new();
            let lasting = deaf.iter().filter(|(_, length)| *length >= LASTING);
            conditions.extend(lasting.map(|(group, _)| Condition::CutOffFromLedger { group: *group }));
            // A neighbour that starts reaches the ledger a moment before it is reached.
            if self.health.lock().isolated_since.is_some_and(|since| since.elapsed() >= LASTING) {
                conditions.insert(Condition::CutOffFromHosts);
            }
            if self.hosts.lock().is_cloned(&self.env.me.host) {
                conditions.insert(Condition::Cloned);
            }
            let fellows = self.fellows();
            for fellow in &fellows {
                self.env.store.headroom().keep_room_for_mirrored(fellow.chore_bytes);
            }
            self.env.store.headroom().bookings().set_mirrored_promises(fellows.iter().map(|it| it.promised));
            conditions.extend(self.sample_disk(&fellows).then_some(Condition::SlowDisk));
            let is_well = conditions.is_empty() && self.is_willing();
            self.health.lock().tick(is_well);
            let lasting = misses
                .iter()
                .filter(|(port, length)| *length >= LASTING && !self.liveness.lock().is_left(port, now));
            conditions.extend(lasting.map(|(port, _)| Condition::Misses { host: port.host.clone() }));
            self.env.set_conditions(conditions.into_iter().collect());
            self.heartbeat.send_replace(Heartbeat {
                run: self.env.me.run,
                status: self.status(),
                deaf,
                misses,
            });
            sleep(HEARTBEAT).await;
        }
    }

    /// Asks the ledger, while this host misses all its neighbours, whether they are really down.
    pub(crate) async fn watch_isolation(self) {
        loop {
            sleep(HEARTBEAT).await;
            let (hosts, limit) = {
                let liveness = self.liveness.lock();
                (liveness.all_parted(Instant::now()), liveness.timeout())
            };
            let mut is_isolated = false;
            if let Some(hosts) = hosts {
                let ledger = &self.env.ledger;
                for group in (0..ledger.groups()).filter(|&group| ledger.attends(group)) {
                    if let Ok(silences) = timeout(LASTING, ledger.host_silence(group, &hosts)).await {
                        is_isolated = silences.iter().any(|silence| *silence < limit);
                        break;
                    }
                }
            }
            let since = &mut self.health.lock().isolated_since;
            *since = is_isolated.then(|| since.unwrap_or_else(Instant::now));
        }
    }
}
