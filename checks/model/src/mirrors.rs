//! Mirrors, healing, failover and moves for one tenant.
//!
//! The chain model shows that a fence and an anchor are atomic steps against the head, so here they are just
//! that. Any holder may take over at any moment, since no clock can be trusted to say that the owner is dead.
//! Power is cut anywhere, at any time. A disk is emptied only while no earlier loss is still being repaired.

use stateright::{Model, Property};

use crate::{Set, members, require, spend, within};

const MAX_HOSTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A mirror reports bytes that it has not synced, as comparing file lengths would.
    WholeByLength,
    /// A new owner counts bytes that it can read but has not synced.
    TakeoverSkipsSync,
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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    present: Set,
    synced: Set,
    /// What the owner believes that this host has synced.
    reported: Set,
    /// It has seen a head that does not name it.
    unwanted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    head: Head,
    hosts: [Host; MAX_HOSTS],
    /// The owner's process is the one that wrote the newest fence.
    serving: bool,
    unanchored: Option<Set>,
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
    Ship { to: usize, segment: usize },
    SyncAndReport(usize),
    Anchor,
    Release(usize),
    ReplaceMirror { old: usize, new: usize },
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

    fn all_whole(&self, hosts: Set, of: impl Fn(&Host) -> Set) -> bool {
        members(hosts).all(|host| within(self.head.version, of(&self.hosts[host])))
    }

    /// A fence: the new generation knows nothing of its mirrors yet.
    fn fence(&mut self, head: Head) {
        self.head = Head { generation: head.generation + 1, former: head.former & !head.current(), ..head };
        (self.serving, self.unanchored) = (true, None);
        self.hosts.iter_mut().for_each(|host| host.reported = 0);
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

    fn restart(&self, state: &mut State, index: usize, kept: Set) {
        state.hosts[index] = Host { present: kept, synced: kept, ..Host::default() };
        state.claim.take_if(|(claimant, _)| *claimant == index);
        if index == state.head.owner {
            (state.serving, state.unanchored) = (false, None);
        }
    }

    fn owner_step(&self, state: &mut State, action: Action) -> Option<()> {
        require(state.serving)?;
        let mut head = state.head;
        match action {
            Action::Commit | Action::Clean => {
                require(state.unanchored.is_none())?;
                let segment = 2 << spend(&mut state.left.commits)?;
                state.unanchored = Some(segment | if action == Action::Commit { head.version } else { 0 });
                state.hosts[head.owner].present |= segment;
                state.hosts[head.owner].synced |= segment;
            }
            Action::Ship { to, segment } => {
                let wanted = head.version | state.unanchored.unwrap_or(0);
                require(within(1 << segment, wanted & state.hosts[head.owner].present))?;
                self.enlist(&mut state.hosts[to]);
                state.hosts[to].present |= 1 << segment;
            }
            Action::SyncAndReport(mirror) => {
                let host = &mut state.hosts[mirror];
                self.enlist(host);
                host.reported = host.present;
                if !self.has(Flaw::WholeByLength) {
                    host.synced = host.present;
                }
            }
            Action::Anchor => {
                let version = state.unanchored.take()?;
                require(members(head.mirrors).any(|mirror| within(version, state.hosts[mirror].reported)))?;
                state.released |= head.version & !version;
                state.head.version = version;
            }
            Action::ReplaceMirror { old, new } => {
                spend(&mut state.left.fences)?;
                self.replace_mirror(&mut head, old, new);
                state.fence(head);
            }
            Action::ForgetFormer => {
                require(head.former != 0 && state.all_whole(head.mirrors, |host| host.reported))?;
                state.fence(Head { former: 0, ..head });
            }
            _ => unreachable!("not the owner's step"),
        }
        Some(())
    }

    /// A boot, a failover, or the second half of a move.
    fn take_over(&self, state: &mut State) -> Option<()> {
        let (me, mut head) = state.claim.take()?;
        let host = &mut state.hosts[me];
        require(head == state.head && within(head.version, host.present))?;
        if !self.has(Flaw::TakeoverSkipsSync) {
            host.synced = host.present;
        }
        if me != head.owner || state.serving {
            spend(&mut state.left.fences)?;
        }
        if head.mirrors & 1 << me != 0 {
            head.mirrors ^= 1 << me | 1 << head.owner;
        } else if !self.has(Flaw::NoFormerHolders) {
            head.former |= 1 << head.owner;
        }
        state.fence(Head { owner: me, ..head });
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
                require(!(is_owner && state.serving) && (is_owner || state.left.fences > 0))?;
                self.enlist(&mut state.hosts[index]);
                state.claim = Some((index, state.head));
            }
            Action::HealFrom(from) => {
                let (to, head) = state.claim.filter(|(_, head)| head.holders() & 1 << from != 0)?;
                state.hosts[to].present |= head.version & state.hosts[from].present;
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
                host @ Host { unwanted: true, .. } => {
                    *host = Host { reported: host.reported, ..Host::default() }
                }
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
        let head = Head { generation: 1, version: 1, owner: 0, mirrors: (2 << self.mirrors) - 2, former: 0 };
        let mut hosts = [Host::default(); MAX_HOSTS];
        members(head.current())
            .for_each(|host| hosts[host] = Host { present: 1, synced: 1, ..Host::default() });
        let (unanchored, claim, released, repairing, refused) = Default::default();
        vec![State {
            left: self.budget,
            head,
            hosts,
            serving: true,
            unanchored,
            claim,
            released,
            repairing,
            refused,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Clean, Anchor, ForgetFormer, Refuse, TakeOver]);
        for host in 0..self.hosts {
            let steps = [Release, ReadHead, HealFrom, DropCopy, PowerCut, LoseDisk];
            actions.extend(steps.map(|step: fn(usize) -> Action| step(host)));
        }
        for to in members(state.head.mirrors) {
            actions.push(SyncAndReport(to));
            actions
                .extend(members(state.hosts[state.head.owner].present).map(|segment| Ship { to, segment }));
            let spare = (0..self.hosts).filter(|host| state.head.current() & 1 << host == 0);
            actions.extend(spare.map(|new| ReplaceMirror { old: to, new }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.step(&mut state, action)?;
        // A copy that is about to be dropped repairs nothing, until an owner has linked to it again.
        state.repairing &=
            !state.all_whole(state.head.current(), |host| if host.unwanted { 0 } else { host.synced });
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the holders have synced the head's version", |_, state: &State| {
                within(state.head.version, state.pool(state.head.holders(), |host| host.synced))
            }),
            Property::always("nobody is refused", |_, state: &State| !state.refused),
            Property::sometimes("a new owner anchors a commit", |_, state: &State| {
                state.head.owner != 0 && state.released != 0
            }),
        ]
    }
}
