//! Mirrors, healing, failover and moves for one tenant, on the real [`Tally`] and the real [`Gate`].
//!
//! The chain model shows that a fence and an anchor are atomic steps against the head, so here they are just
//! that. Any holder may take over at any moment, since no clock can be trusted to say that the owner is dead.
//! Power is cut anywhere, at any time. A disk is emptied only while no earlier loss is still being repaired.

use keelbox_chain::{Extent, SegmentId};
use keelbox_commit::{Gate, Quorum, Tally};
use stateright::{Model, Property};

use crate::{Set, members, require, spend, within};

const MAX_HOSTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A mirror reports bytes that it has not synced, as comparing file lengths would.
    WholeByLength,
    /// A new owner counts bytes that it can read but has not synced.
    TakeoverSkipsSync,
    /// An owner that has booted counts as whole, though two mirrors may have run ahead of it.
    OwnerTrustsItsBoot,
    /// With one mirror, that and a former holder are enough for a commit.
    FormerStandsInForOwner,
    /// A host that leaves the set may drop its copy at once.
    NoFormerHolders,
    /// A host that saw a head without its name drops its copy, even if an owner has linked to it since.
    DropOnStaleHead,
    /// A claimant refuses the tenant if nobody has its version, without reading the head again.
    RefuseOnStaleHead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub commits: u8,
    /// Takeovers, moves and changes of mirrors.
    pub fences: u8,
    pub power_cuts: u8,
    pub lost_disks: u8,
}

pub struct Mirrors {
    pub hosts: usize,
    /// How many hosts mirror the tenant.
    pub mirrors: u32,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

/// Each commit has a segment of its own, so a version is the set of segments that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Head {
    generation: u8,
    version: Set,
    owner: usize,
    mirrors: Set,
    former: Set,
}

impl Head {
    fn current(&self) -> Set {
        1 << self.owner | self.mirrors
    }

    fn holders(&self) -> Set {
        self.current() | self.former
    }

    /// An owner's own boot reads only the root of the version. Any other host compares and syncs all of it.
    fn checked_by(&self, host: usize) -> Set {
        if host == self.owner { newest(self.version) } else { self.version }
    }

    /// A holder's number in the tally, where the owner comes last.
    fn place(&self, host: usize) -> usize {
        let others = self.holders() & !(1 << self.owner);
        members(others).take_while(|&other| host == self.owner || other < host).count()
    }
}

/// Segments are numbered downwards, so the lowest but the first is a version's newest.
fn newest(version: Set) -> Set {
    members(version & !1).next().map_or(1, |segment| 1 << segment)
}

fn number(version: Set) -> u64 {
    if version == 1 { 0 } else { newest(version).leading_zeros().into() }
}

fn id(segment: usize) -> SegmentId {
    SegmentId { generation: segment as u64, ..SegmentId::default() }
}

fn extents(segments: Set) -> Vec<Extent> {
    members(segments).map(|segment| Extent { segment: id(segment), len: 1 }).collect()
}

impl Serving {
    fn report(&mut self, place: usize, segments: Set) {
        self.tally.synced(place, members(segments).map(|segment| (id(segment), 0..1)));
    }

    /// The newest commit that is durable and not anchored.
    fn durable(&self) -> Option<Set> {
        self.sealed.iter().copied().find(|&version| number(version) == self.tally.durable().number())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    present: Set,
    synced: Set,
    /// It has seen a head that does not name it.
    unwanted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Serving {
    tally: Tally,
    gate: Gate,
    /// The commits that are sealed and not anchored, oldest first. Each has its segment's number.
    sealed: Vec<Set>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    head: Head,
    hosts: [Host; MAX_HOSTS],
    /// The owner's process, if it is the one that wrote the newest fence.
    serving: Option<Serving>,
    /// A host that is trying to take over, and the head that it read. A second would only make that head stale.
    claim: Option<(usize, Head)>,
    /// Segments that a published version has left behind. The word may reach a host at any later time.
    released: Set,
    repairing: bool,
    refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit,
    Clean,
    Ship {
        to: usize,
        segment: usize,
    },
    /// By a mirror, or by the owner itself.
    SyncAndReport(usize),
    /// The owner fetches what it lacks.
    Repair(usize),
    Anchor,
    Release(usize),
    ReplaceMirror {
        old: usize,
        new: usize,
    },
    ForgetFormer,
    ReadHead(usize),
    HealFrom(usize),
    Refuse,
    TakeOver,
    DropCopy(usize),
    PowerCut(usize),
    LoseDisk(usize),
}

impl State {
    fn pool(&self, hosts: Set, of: impl Fn(&Host) -> Set) -> Set {
        members(hosts).fold(0, |pool, host| pool | of(&self.hosts[host]))
    }

    fn whole(&self, hosts: Set, version: Set) -> u32 {
        let is_whole = |host: &Host| !host.unwanted && within(version, host.synced);
        members(hosts).filter(|&host| is_whole(&self.hosts[host])).count() as u32
    }
}

impl Mirrors {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// An owner opens a link to `host`, or `host` starts to claim the tenant.
    fn enlist(&self, host: &mut Host) {
        host.unwanted &= self.has(Flaw::DropOnStaleHead);
    }

    fn replace_mirror(&self, head: &mut Head, old: usize, new: usize) {
        head.mirrors = head.mirrors & !(1 << old) | 1 << new;
        if !self.has(Flaw::NoFormerHolders) {
            head.former |= 1 << old;
        }
    }

    /// The new generation knows nothing of any holder yet.
    fn fence(&self, state: &mut State, head: Head) {
        let head = Head { generation: head.generation + 1, former: head.former & !head.current(), ..head };
        let quorum = if self.has(Flaw::FormerStandsInForOwner) { 2 } else { head.mirrors.count_ones() };
        let (number, others) = (number(head.version), head.place(head.owner));
        let tally = Tally::new(number, &extents(head.version), others, Quorum::with_mirrors(quorum as usize));
        let mut serving = Serving { tally, gate: Gate::new(number), sealed: Vec::new() };
        if self.has(Flaw::OwnerTrustsItsBoot) {
            serving.report(others, head.version);
        }
        (state.head, state.serving) = (head, Some(serving));
    }

    fn restart(&self, state: &mut State, index: usize, kept: Set) {
        state.hosts[index] = Host { present: kept, synced: kept, ..Host::default() };
        state.claim.take_if(|(claimant, _)| *claimant == index);
        state.serving.take_if(|_| index == state.head.owner);
        if let Some(serving) = state.serving.as_mut().filter(|_| within(1 << index, state.head.holders())) {
            serving.tally.forget(state.head.place(index));
        }
    }

    fn owner_step(&self, state: &mut State, action: Action) -> Option<()> {
        let (serving, mut head) = (state.serving.as_mut()?, state.head);
        let last = serving.sealed.last().copied().unwrap_or(head.version);
        match action {
            Action::Commit | Action::Clean => {
                let segment = 2 << spend(&mut state.left.commits)?;
                let version = segment | if action == Action::Commit { last } else { 0 };
                let dropped: Vec<_> = members(last & !version).map(id).collect();
                serving.tally.commit(number(version), &extents(segment), &dropped);
                serving.sealed.push(version);
                state.hosts[head.owner].present |= segment;
            }
            Action::Ship { to, segment } => {
                let wanted = serving.sealed.iter().fold(head.version, |wanted, version| wanted | version);
                require(within(1 << segment, wanted & state.hosts[head.owner].present))?;
                self.enlist(&mut state.hosts[to]);
                state.hosts[to].present |= 1 << segment;
            }
            Action::SyncAndReport(holder) => {
                let host = &mut state.hosts[holder];
                self.enlist(host);
                serving.report(head.place(holder), host.present);
                if !self.has(Flaw::WholeByLength) {
                    host.synced = host.present;
                }
            }
            Action::Repair(from) => {
                state.hosts[head.owner].present |= head.version & state.hosts[from].present
            }
            Action::Anchor => {
                let version = serving.durable()?;
                serving.gate.begin_anchor(serving.tally.durable())?;
                let covered = serving.sealed.extract_if(.., |sealed| number(*sealed) <= number(version));
                let left_behind = covered.fold(head.version, |all, covered| all | covered) & !version;
                members(left_behind).for_each(|segment| serving.tally.release(id(segment)));
                state.released |= left_behind;
                state.head.version = version;
            }
            Action::ReplaceMirror { old, new } => {
                spend(&mut state.left.fences)?;
                self.replace_mirror(&mut head, old, new);
                self.fence(state, head);
            }
            Action::ForgetFormer => {
                // A generation drains before it changes its holders.
                let are_whole =
                    members(head.mirrors).all(|mirror| serving.tally.is_whole(head.place(mirror)));
                require(head.former != 0 && serving.sealed.is_empty() && are_whole)?;
                self.fence(state, Head { former: 0, ..head });
            }
            _ => unreachable!("not the owner's step"),
        }
        Some(())
    }

    /// A boot, a failover, or the second half of a move.
    fn take_over(&self, state: &mut State) -> Option<()> {
        let (me, mut head) = state.claim.take()?;
        let host = &mut state.hosts[me];
        require(head == state.head && within(head.checked_by(me), host.present))?;
        if me != head.owner && !self.has(Flaw::TakeoverSkipsSync) {
            host.synced = host.present;
        }
        if me != head.owner || state.serving.is_some() {
            spend(&mut state.left.fences)?;
        }
        if head.mirrors & 1 << me != 0 {
            head.mirrors ^= 1 << me | 1 << head.owner;
        } else if !self.has(Flaw::NoFormerHolders) {
            head.former |= 1 << head.owner;
        }
        self.fence(state, Head { owner: me, ..head });
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Release(host) => {
                state.hosts[host].present &= !state.released;
                state.hosts[host].synced &= !state.released;
            }
            Action::ReadHead(index) => {
                let is_owner = index == state.head.owner;
                require(!(is_owner && state.serving.is_some()) && (is_owner || state.left.fences > 0))?;
                self.enlist(&mut state.hosts[index]);
                state.claim = Some((index, state.head));
            }
            Action::HealFrom(from) => {
                let (to, head) = state.claim.filter(|(_, head)| head.holders() & 1 << from != 0)?;
                state.hosts[to].present |= head.checked_by(to) & state.hosts[from].present;
            }
            Action::Refuse => {
                let (host, head) = state.claim.take()?;
                let nobody_has_it =
                    !within(head.version, state.pool(head.holders() | 1 << host, |host| host.present));
                state.refused |= nobody_has_it && (head == state.head || self.has(Flaw::RefuseOnStaleHead));
            }
            Action::TakeOver => self.take_over(state)?,
            // The first step reads the head, and the second acts on it.
            Action::DropCopy(index) => match &mut state.hosts[index] {
                host @ Host { unwanted: true, .. } => *host = Host::default(),
                host => {
                    let claims = state.claim.is_some_and(|(claimant, _)| claimant == index);
                    require(state.head.holders() & 1 << index == 0 && !claims && host.present != 0)?;
                    host.unwanted = true;
                }
            },
            Action::PowerCut(host) => {
                spend(&mut state.left.power_cuts)?;
                self.restart(state, host, state.hosts[host].synced);
            }
            Action::LoseDisk(host) => {
                require(!state.repairing)?;
                spend(&mut state.left.lost_disks)?;
                self.restart(state, host, 0);
                state.repairing = true;
            }
            _ => self.owner_step(state, action)?,
        }
        Some(())
    }
}

impl Model for Mirrors {
    type State = State;
    type Action = Action;

    /// Host 0 owns the tenant, and every copy of its one segment is whole.
    fn init_states(&self) -> Vec<State> {
        let head = Head { generation: 0, version: 1, owner: 0, mirrors: (2 << self.mirrors) - 2, former: 0 };
        let mut hosts = [Host::default(); MAX_HOSTS];
        members(head.current())
            .for_each(|host| hosts[host] = Host { present: 1, synced: 1, ..Host::default() });
        let (serving, claim, released, repairing, refused) = Default::default();
        let mut state =
            State { left: self.budget, head, hosts, serving, claim, released, repairing, refused };
        self.fence(&mut state, head);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Clean, Anchor, ForgetFormer, Refuse, TakeOver]);
        for host in 0..self.hosts {
            let steps = [Release, ReadHead, HealFrom, DropCopy, PowerCut, LoseDisk];
            actions.extend(steps.map(|step: fn(usize) -> Action| step(host)));
        }
        actions.extend(members(state.head.holders()).map(SyncAndReport));
        for to in members(state.head.holders() & !(1 << state.head.owner)) {
            actions.push(Repair(to));
            actions
                .extend(members(state.hosts[state.head.owner].present).map(|segment| Ship { to, segment }));
        }
        for to in members(state.head.mirrors) {
            let spare = (0..self.hosts).filter(|host| state.head.current() & 1 << host == 0);
            actions.extend(spare.map(|new| ReplaceMirror { old: to, new }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.step(&mut state, action)?;
        // A copy that is about to be dropped repairs nothing, until an owner has linked to it again.
        let (current, on_its_way) = (state.head.current(), state.serving.as_ref().and_then(Serving::durable));
        let is_repaired = |version| state.whole(current, version) == current.count_ones();
        state.repairing &= !on_its_way.into_iter().chain([state.head.version]).all(is_repaired);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the holders have synced the head's version", |_, state: &State| {
                within(state.head.version, state.pool(state.head.holders(), |host| host.synced))
            }),
            Property::always("two holders are whole, unless a disk was lost", |_, state: &State| {
                state.repairing || state.whole(state.head.holders(), state.head.version) >= 2
            }),
            Property::sometimes("the owner is behind, or has one mirror", |model: &Self, state: &State| {
                model.mirrors == 1
                    || !state.repairing && state.whole(1 << state.head.owner, state.head.version) == 0
            }),
            Property::always("nobody is refused", |_, state: &State| !state.refused),
            Property::sometimes("a new owner anchors a commit", |model: &Self, state: &State| {
                (state.head.owner != 0 || model.budget.fences == 0) && state.released != 0
            }),
        ]
    }
}
