//! The state that a group replicates. No I/O, and no clock but the one in the commands.
//!
//! A record is appended only if it follows its chain's head, or is a later anchor of the head's generation. Nothing replaces it, and it leaves the history
//! only when its retention has run out on the ledger's time. Heads never leave.

mod catalogue;
mod chain;
mod changes;
mod closure;
mod forcing;
mod rows;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem,
    ops::Bound,
    time::Duration,
};

pub(crate) use catalogue::Catalogue;
pub use chain::Chain;
use chain::Terms;
pub use changes::{Change, Table};
pub use closure::Closure;
use foldhash::fast::FixedState;
use forcing::{Forced, Rewinds};
use keelbox_chain::{
    Digest, FenceKind, Generation, Head, HostName, Record, Rejection, TenantId, TenantName, Version,
};
use keelbox_ledger_client::{
    ArchiveBook, ArchiveRegister, Builds, Forcing, HostBook, LentKey, Reading, Unnoted,
};
use keelbox_machine::{
    level::Level,
    planted::{self, Bug},
};
use keelbox_seal::{Revocation, Roster};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    Cargo, LedgerTime, Retention, StartId, Timeline, Verdict,
    protocol::{Answer, Laden, Tier, Write},
    raft::Position,
};

/// The most that one command ages the history, whatever the clocks did.
pub(crate) const MAX_TIME_STEP: Duration = Duration::from_secs(1);
/// Volumes of fences are this many times smaller, since every snapshot carries the open one.
const FENCE_VOLUME_DIVISOR: u64 = 8;

const PUBLISHED: Answer = Answer::Verdict(Verdict::Published);

/// One log entry: many clients' writes, and all that the leader knows and its followers need.
#[derive(Debug, Serialize, Deserialize)]
pub struct Command {
    /// The ledger's time since this leader's last command, as far as its monotonic clock agrees. The history's age
    /// is the sum of these, so not even a jump of every clock ends a lock early.
    pub elapsed: Duration,
    pub retention: Retention,
    pub volume_bytes: u64,
    /// Anchors are turned away, and from level 9 on so are creations.
    pub full: bool,
    pub writes: Vec<Write>,
    /// A majority's estimates had reached this. It moves the horizon once the command is committed.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub time: LedgerTime,
    /// Anchors may have been witnessed, so a generation ends only under a close.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub has_witnesses: bool,
    /// The leader's start, which tells this entry from one of another history with the same term and index.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub author: Option<StartId>,
    /// An anchor may pass over slots of its generation. Before format 6 it was rejected, and a replay must do the same.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub skips_slots: bool,
    /// They take effect before the writes.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub forcings: Vec<Forcing>,
    /// The leader has heard that the fleet has reached this.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub level: Level,
}

/// Reads one of the last fields, which an earlier format lacks.
fn absent_in_old_formats<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// Names a volume of locked history.
pub(crate) type VolumeId = (Tier, u64);
/// A volume's records, chain by chain, in no order of chains.
pub(crate) type Runs = Vec<Vec<Record>>;

/// What a snapshot holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub applied: Option<Position>,
    /// For how long the history has aged.
    age: Duration,
    catalogues: [Catalogue; 2],
    pub draining: BTreeSet<HostName>,
    /// In the order of their creation.
    chains: Vec<Chain>,
    /// The log's time: the latest of its commands'.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub time: LedgerTime,
    /// Hosts that are shut out for good.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub revoked: BTreeSet<HostName>,
    #[serde(deserialize_with = "absent_in_old_formats")]
    closure: Closure,
    /// Of the entries that are applied.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub timeline: Timeline,
    /// The orders for the revoked hosts, which other hosts keep in case the ledger goes back.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub revocations: BTreeMap<HostName, Revocation>,
    /// Of the heads that have any.
    #[serde(deserialize_with = "absent_in_old_formats")]
    cargo: BTreeMap<TenantId, Cargo>,
    #[serde(deserialize_with = "absent_in_old_formats")]
    forced: Forced,
    /// The fleet's: the highest that an order, a leader or a fence has named.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub level: Level,
    /// Empty before level 7, so an older release loses nothing when it passes over this.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub roster: Roster,
    /// Likewise before level 8.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub hosts: HostBook,
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub archives: ArchiveBook,
    /// Empty before level 9.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub builds: Builds,
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub rewinds: Rewinds,
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub register: ArchiveRegister,
    /// Empty before level 10.
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub unnoted: Unnoted,
    #[serde(deserialize_with = "absent_in_old_formats")]
    pub loans: BTreeMap<HostName, BTreeSet<LentKey>>,
}

impl Stored {
    /// The state of a new group.
    pub fn formatted() -> Self {
        Self { applied: Some(Position::default()), ..Self::default() }
    }

    pub fn note_applied(&mut self, at: Position, author: Option<StartId>) {
        self.applied = Some(at);
        self.timeline.push(at, || author);
        self.timeline.abridge();
    }
}

#[derive(Default)]
pub struct State {
    pub(crate) stored: Stored,
    by_id: HashMap<TenantId, usize, FixedState>,
    /// This replica's `latest`, as it applies a command. It is not replicated, and decides no answer to one.
    pub(crate) now: LedgerTime,
    /// For each chain, the log's time and that one at its last anchor, and at its last before its newest fence. No
    /// snapshot keeps these.
    anchored_by: Vec<(Reading, Reading)>,
    /// Each name's newest chain.
    by_name: BTreeMap<TenantName, usize>,
    /// The chains whose names have been used again.
    forerunners: BTreeSet<usize>,
    /// The names whose heads list each host.
    by_host: BTreeMap<HostName, BTreeSet<TenantName>>,
    /// The marks of the requests that have made the chains.
    origins: BTreeSet<Digest>,
    /// What the last command has changed.
    changes: Vec<Change>,
}

impl From<Stored> for State {
    fn from(mut stored: Stored) -> Self {
        // The snapshot of a new group or an old format has only its position.
        if let Some(applied) = stored.applied {
            stored.timeline.push(applied, || None);
        }
        let mut state = Self { stored, ..Self::default() };
        (0..state.stored.chains.len()).for_each(|place| state.index(place));
        state
    }
}

impl State {
    pub fn chain(&self, tenant: TenantId) -> Option<&Chain> {
        self.by_id.get(&tenant).map(|&place| &self.stored.chains[place])
    }

    /// The answer to `anchor`, if appending it would not change the chain.
    pub fn fate(&self, anchor: &Record) -> Option<Answer> {
        let Some(chain) = self.chain(anchor.tenant()) else {
            return Some(Answer::Verdict(Verdict::Rejected { head: None, why: Rejection::NoChain }));
        };
        chain.admits(anchor, Terms { full: false, skips_slots: true }).err()
    }

    pub fn inherited_time(&self, tenant: TenantId, generation: Generation) -> Option<Reading> {
        let place = *self.by_id.get(&tenant)?;
        (self.stored.chains[place].head.generation().number >= generation.number)
            .then(|| self.anchored_by[place].1)
    }

    /// Whether no leader's command has been applied to it.
    pub(crate) fn is_unused(&self) -> bool {
        self.stored.catalogues == <[Catalogue; 2]>::default()
    }

    pub fn has_origin(&self, mark: Digest) -> bool {
        self.origins.contains(&mark)
    }

    pub fn chains(&self) -> usize {
        self.stored.chains.len()
    }

    pub fn head(&self, name: &TenantName) -> Option<&Head> {
        self.by_name.get(name).map(|&place| &self.stored.chains[place].head)
    }

    pub fn heads(&self, host: Option<&HostName>, after: Option<&TenantName>, limit: usize) -> Vec<Head> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let Some(host) = host else {
            let places = self.by_name.range::<TenantName, _>(range).take(limit);
            return places.map(|(_, &place)| self.stored.chains[place].head.clone()).collect();
        };
        let names = self.by_host.get(host).into_iter().flat_map(|names| names.range::<TenantName, _>(range));
        names.take(limit).filter_map(|name| self.head(name).cloned()).collect()
    }

    /// The tenants whose names have been used again, in the order of their creation.
    pub fn forerunners(&self, after: Option<TenantId>) -> impl Iterator<Item = &Head> {
        let first = after.and_then(|it| self.by_id.get(&it)).map_or(0, |place| place + 1);
        self.forerunners.range(first..).map(|&place| &self.stored.chains[place].head)
    }

    /// The tenants whose heads list `host`.
    pub fn names_on(&self, host: &HostName) -> impl Iterator<Item = &TenantName> {
        self.by_host.get(host).into_iter().flatten()
    }

    /// How many living tenants are owned by hosts that are `chosen`.
    pub fn count_owned(&self, chosen: impl Fn(&HostName) -> bool) -> usize {
        let owned = |(host, names): (&HostName, &BTreeSet<TenantName>)| {
            let heads = names.iter().filter_map(|name| self.head(name));
            heads.filter(|head| !head.is_deleted() && head.descriptor().owner.host == *host).count()
        };
        self.by_host.iter().filter(|(host, _)| chosen(host)).map(owned).sum()
    }

    /// Whether a living tenant names `host` as its owner, a mirror or a former holder.
    pub fn has_copy_on(&self, host: &HostName) -> bool {
        self.names_on(host).any(|name| self.head(name).is_some_and(|head| !head.is_deleted()))
    }

    pub fn closure(&self) -> &Closure {
        &self.stored.closure
    }

    pub(crate) fn catalogue(&self, tier: Tier) -> &Catalogue {
        &self.stored.catalogues[tier as usize]
    }

    /// Returns an answer for each write, and the volumes that have closed.
    pub fn apply(&mut self, command: &Command) -> (Vec<Answer>, Vec<(VolumeId, Runs)>) {
        self.changes.clear();
        self.stored.age += command.elapsed.min(MAX_TIME_STEP);
        self.stored.time = self.stored.time.max(command.time);
        command.forcings.iter().for_each(|forcing| self.record(forcing));
        self.stored.level = self.stored.level.max(command.level);
        let answers = command.writes.iter().map(|write| self.write(write, command)).collect();
        let Command { retention, volume_bytes, .. } = *command;
        let anchors = self.age(Tier::Anchors, retention.anchors, volume_bytes);
        let fences = self.age(Tier::Fences, retention.fences, volume_bytes / FENCE_VOLUME_DIVISOR);
        (answers, anchors.into_iter().chain(fences).collect())
    }

    fn age(&mut self, tier: Tier, retention: Duration, volume_bytes: u64) -> Option<(VolumeId, Runs)> {
        let number = self.stored.catalogues[tier as usize].age(self.stored.age, retention, volume_bytes)?;
        let runs = self.stored.chains.iter_mut().map(|chain| mem::take(&mut chain.open[tier as usize]));
        Some(((tier, number), runs.filter(|run| !run.is_empty()).collect()))
    }

    fn write(&mut self, write: &Write, command: &Command) -> Answer {
        if command.has_witnesses && self.lacks_its_close(write) {
            return Answer::NotClosed;
        }
        if let Some(force) = self.forcing_against(write) {
            return Answer::Verdict(Verdict::Forced(force));
        }
        if write.record().is_some_and(|record| self.is_ordered_by_revoked(record)) {
            return Answer::Forbidden;
        }
        let terms = Terms { full: command.full, skips_slots: command.skips_slots };
        let with_room = Terms { full: false, ..terms };
        match write {
            Write::Close(tenants) => {
                let id = self.stored.closure.close(tenants);
                self.changes.push(Change::Closure(self.stored.closure.clone()));
                Answer::Closed(id)
            }
            Write::Rows(close, rows) => Answer::Flag(self.take_rows(*close, rows, with_room)),
            Write::Collected(close, anchors) => {
                self.write(&Write::Rows(*close, anchors.iter().cloned().map(Laden::bare).collect()), command)
            }
            Write::Reopen => {
                self.stored.closure.reopen();
                self.changes.push(Change::Closure(self.stored.closure.clone()));
                Answer::Flag(true)
            }
            Write::Append(record) | Write::AppendChecked(record, _) => {
                self.append(record, terms).err().unwrap_or(PUBLISHED)
            }
            Write::AppendBy(record, deadline) if self.stored.time > *deadline => {
                self.turn_away_late(record, with_room)
            }
            Write::AppendBy(record, _) => self.append(record, terms).err().unwrap_or(PUBLISHED),
            Write::Create(record, after) => {
                let last = record.fence().and_then(|fence| self.head(&fence.descriptor.name));
                let is_barred = after.and_then(|it| self.chain(it)).is_some_and(|it| it.barred);
                if (last.map(Head::tenant) != *after || is_barred) && self.chain(record.tenant()).is_none() {
                    let (head, why) = (last.cloned(), Rejection::NameTaken);
                    return Answer::Verdict(Verdict::Rejected { head, why });
                }
                self.append(record, terms).err().unwrap_or(PUBLISHED)
            }
            Write::Reserve(tenant, _) if command.full => Answer::Build(self.stored.builds.get(*tenant)),
            Write::Reserve(tenant, builder) => {
                Answer::Build(self.stored.builds.reserve(*tenant, *builder, self.by_id.contains_key(tenant)))
            }
            Write::Abandon(tenant) => Answer::Build(self.stored.builds.abandon(*tenant)),
            Write::Unbar(tenant) => {
                let chain = self.by_id.get(tenant).map(|&place| &mut self.stored.chains[place]);
                let deleted = chain.filter(|chain| chain.head.is_deleted());
                Answer::Flag(deleted.is_some_and(|chain| std::mem::take(&mut chain.barred)))
            }
            Write::Bar(tenant, generation) => Answer::Head(self.by_id.get(tenant).map(|&place| {
                let chain = &mut self.stored.chains[place];
                chain.barred |= chain.head.generation() == *generation;
                self.changes.extend(chain.barred.then_some(Change::Barred(*tenant)));
                chain.head.clone()
            })),
            Write::Doubt(tenant, generation) => Answer::Flag(self.doubt(*tenant, *generation)),
            Write::Rewound(rewind) => self.record_rewind(rewind, command.has_witnesses),
            Write::Inventory(inventory) => self.take_inventory(inventory),
            Write::Muster(starts, hosts) => {
                self.stored.rewinds.muster.take(starts, hosts);
                Answer::Flag(true)
            }
            Write::RevokeUnsigned(host) => self.revoke(host),
            Write::Revoke(order, Some(known))
                if !self.stored.revoked.is_subset(known) && !self.stored.revoked.contains(&order.host) =>
            {
                Answer::Flag(false)
            }
            Write::Revoke(order, _) => {
                self.stored.revocations.entry(order.host.clone()).or_insert_with(|| order.clone());
                self.revoke(&order.host)
            }
            Write::RaiseLevel(level) => {
                self.stored.level = self.stored.level.max(*level);
                Answer::Flag(true)
            }
            Write::EnactSparing(decree) if !self.stored.roster.is_spared_by(decree) => Answer::Flag(false),
            Write::Enact(decree) | Write::EnactSparing(decree) => {
                Answer::Flag(self.stored.roster.enact(decree).is_ok())
            }
            Write::Decrees(decrees) => Answer::Flag(self.stored.roster.merge(decrees)),
            Write::SetDraining(host, true) => Answer::Flag(self.stored.draining.insert(host.clone())),
            Write::SetDraining(host, false) => Answer::Flag(self.stored.draining.remove(host)),
            Write::SetDrainingIn(host, is_draining, turn) => {
                let stands = self.stored.hosts.drain_turn(host) == *turn
                    || self.stored.draining.contains(host) == *is_draining;
                if stands {
                    // Even if nothing changes, since an earlier order must not undo this one.
                    self.stored.hosts.end_drain_turn(host);
                    self.write(&Write::SetDraining(host.clone(), *is_draining), command);
                }
                Answer::Flag(stands)
            }
            Write::NoteBilled(host, billed) => {
                self.stored.hosts.billed.insert(host.clone(), billed.clone());
                Answer::Flag(true)
            }
            Write::NoteArchive(archive, note) => {
                self.stored.archives.note(*archive, note);
                Answer::Flag(true)
            }
            Write::NoteInRegister(archive, note) => {
                let is_taken = self.stored.register.note(*archive, note);
                self.stored.unnoted.keep_to(&self.stored.register);
                Answer::Flag(is_taken)
            }
            Write::StrikeOff(archive, noted) => {
                self.stored.unnoted.strike_off(*archive, noted);
                Answer::Flag(true)
            }
            Write::NoteLoan(host, _) if self.stored.revoked.contains(host) => Answer::Flag(false),
            Write::NoteLoan(host, key) => {
                self.stored.loans.entry(host.clone()).or_default().insert(*key);
                Answer::Flag(true)
            }
            Write::Enrol(hosts) => {
                self.stored.hosts.enrolled.extend(hosts.iter().cloned());
                Answer::Flag(true)
            }
        }
    }

    fn revoke(&mut self, host: &HostName) -> Answer {
        self.changes.push(Change::Revoked(host.clone()));
        self.stored.revoked.insert(host.clone());
        Answer::Flag(true)
    }

    /// A host can hold a fence back for as long as it likes. One that has landed keeps its answer when it is sent again.
    fn is_ordered_by_revoked(&self, record: &Record) -> bool {
        record.asked_by().is_some_and(|label| self.stored.roster.has_ended(label))
            && self.chain(record.tenant()).is_none_or(|chain| chain.head.admits(record).is_ok())
    }

    /// Whether `write` would end a generation of which a majority may have witnessed more anchors.
    fn lacks_its_close(&self, write: &Write) -> bool {
        let Some(chain) = write.ends().and_then(|tenant| self.chain(tenant)) else { return false };
        let would_end = match write {
            Write::Bar(_, generation) | Write::Doubt(_, generation) => {
                !chain.barred && chain.head.generation() == *generation
            }
            _ => write.record().is_some_and(|fence| chain.head.admits(fence).is_ok()),
        };
        would_end
            && !self.stored.closure.lets_end(chain.head.tenant())
            && !planted::is_on(Bug::FenceNeedsNoClose)
    }

    /// `Late` is not final, since a witness may have kept the anchor in time.
    fn turn_away_late(&self, record: &Record, terms: Terms) -> Answer {
        let chain = self.chain(record.tenant());
        if let Some(Err(answer)) = chain.map(|chain| chain.admits(record, terms)) {
            return answer;
        }
        Answer::Verdict(Verdict::Rejected {
            head: chain.map(|chain| chain.head.clone()),
            why: Rejection::Late,
        })
    }

    fn append(&mut self, record: &Record, terms: Terms) -> Result<(), Answer> {
        self.append_with(record, &Cargo::default(), terms)
    }

    fn append_with(&mut self, record: &Record, cargo: &Cargo, terms: Terms) -> Result<(), Answer> {
        let (before, place) = match self.by_id.get(&record.tenant()) {
            Some(&place) => {
                let before = self.stored.chains[place].head.last.clone();
                self.extend(place, record, terms).map(|()| (Some(before), place))?
            }
            None => (None, self.create(record, terms)?),
        };
        let now = Reading { earliest: self.stored.time, latest: self.now };
        let (last, inherited) = &mut self.anchored_by[place];
        match record.fence().map(|fence| fence.kind) {
            None => *last = now,
            // It brings in anchors that this ledger never saw published.
            Some(FenceKind::Reinstate { .. }) => (*last, *inherited) = (now, now),
            Some(_) => *inherited = *last,
        }
        self.stored.level = self.stored.level.max(record.level());
        if record.fence().is_some() && self.stored.level >= Level::TEN {
            let Stored { chains, register, unnoted, .. } = &mut self.stored;
            if chains[place].head.is_deleted() {
                unnoted.add(register, &chains[place].head);
            }
        }
        let tier = Tier::of(record) as usize;
        self.stored.chains[place].open[tier].push(record.clone());
        self.stored.catalogues[tier].add(self.stored.age, record.bytes().len());
        self.move_cargo(before, record, cargo);
        Ok(())
    }

    fn extend(&mut self, place: usize, record: &Record, terms: Terms) -> Result<(), Answer> {
        let chain = &mut self.stored.chains[place];
        chain.admits(record, terms)?;
        if record.fence().is_none() {
            chain.head.advance(record.clone());
            return Ok(());
        }
        let old = chain.head.clone();
        chain.head.advance(record.clone());
        chain.barred = false;
        self.stored.forced.unchecked.remove(&old.descriptor().name);
        if !old.descriptor().holders().eq(chain.head.descriptor().holders()) {
            self.unlist(&old);
            self.list(place);
        }
        Ok(())
    }

    fn create(&mut self, record: &Record, terms: Terms) -> Result<usize, Answer> {
        let rejected = |head, why| Answer::Verdict(Verdict::Rejected { head, why });
        let head = Head::start(record.clone()).map_err(|why| rejected(None, why))?;
        if let Some(living) = self.head(&head.descriptor().name).filter(|other| !other.is_deleted()) {
            return Err(rejected(Some(living.clone()), Rejection::NameTaken));
        }
        // The reserve is for the tenants that exist. An entry of an earlier level must replay as it ran.
        if terms.full && self.stored.level >= Level::NINE {
            return Err(Answer::Verdict(Verdict::Full));
        }
        // A reinstatement brings back a tenant that was created in a history which the ledger has lost.
        let is_creation = record.fence().is_some_and(|it| it.kind == FenceKind::Create);
        let needs_reservation = self.stored.level >= Level::NINE && record.version() != Version::EMPTY;
        if is_creation && !self.stored.builds.admits(head.tenant(), needs_reservation) {
            return Err(rejected(None, Rejection::Abandoned));
        }
        self.stored.builds.complete(head.tenant());
        let place = self.stored.chains.len();
        self.stored.chains.push(Chain::new(head));
        self.index(place);
        Ok(place)
    }

    /// Indexes a chain that is newer than all those that are indexed.
    fn index(&mut self, place: usize) {
        let head = &self.stored.chains[place].head;
        let unknown = Reading { earliest: self.stored.time, latest: LedgerTime::MAX };
        self.anchored_by.push((unknown, unknown));
        self.by_id.insert(head.tenant(), place);
        self.origins.extend(head.descriptor().origin.map(|it| it.request));
        if let Some(earlier) = self.by_name.insert(head.descriptor().name.clone(), place) {
            self.forerunners.insert(earlier);
            self.unlist(&self.stored.chains[earlier].head.clone());
        }
        self.list(place);
    }

    fn list(&mut self, place: usize) {
        let descriptor = self.stored.chains[place].head.descriptor();
        for host in descriptor.holders() {
            self.by_host.entry(host.clone()).or_default().insert(descriptor.name.clone());
        }
    }

    fn unlist(&mut self, head: &Head) {
        for host in head.descriptor().holders() {
            if let Some(names) = self.by_host.get_mut(host) {
                names.remove(&head.descriptor().name);
            }
        }
    }
}
