//! Two connections of one `keelbox connect`, each with one write. The second is sent only after the first has been answered, or its
//! client has closed.
//!
//! A spur delivers in order, however late, and goes on doing so when it has been replaced. An owner that has been replaced still
//! runs what it is sent. No deadline ever passes. The docket is the [other model's](super): here it forgets nothing.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::{require, spend};

pub const IN_ORDER: &str = "no write lands twice, or after a later one of any connection";
pub const FAILURE_IS_FINAL: &str = "a write that an owner has turned down never starts later";

const FIRST: usize = 0;
const SECOND: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Spurs {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// After the first.
    pub spurs: u8,
    /// Tunnels that the near end gives up.
    pub losses: u8,
    pub fences: u8,
    pub hosts: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CloseIsNotAwaited,
    GivingUpIsNotTold,
    NewSpurLeavesOld,
    LeashIsAskedBeforeLock,
    OldTunnelIsTrusted,
    AnySpursLoginCounts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    generation: u8,
    /// It has had every generation from this one on.
    unbroken_from: u8,
    /// The connections whose writes it has, and whether each began after it had been turned down.
    writes: Vec<(usize, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Spur {
    host: usize,
    /// For each connection, whether the spur's login was confirmed after that of its last tunnel.
    is_later: [bool; 2],
    /// A tunnel's write, or with `false` the news that it has been given up.
    frames: VecDeque<(usize, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Idle,
    Arrived,
    /// Its leash has held, and it has yet to get the tenant's lock.
    Checked,
    /// In this generation.
    Ran(u8),
    Failed,
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Tunnel {
    connection: usize,
    spur: usize,
    /// That of its login.
    generation: u8,
    step: Step,
    leash_holds: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Connection {
    tunnel: Option<usize>,
    is_sent: bool,
    is_in_doubt: bool,
    is_over: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    budget: Budget,
    generation: u8,
    anchored: Vec<(usize, bool)>,
    hosts: Vec<Host>,
    /// The last is the one for new tunnels.
    spurs: Vec<Spur>,
    /// It has logged in, and is not yet in use.
    scout: Option<Spur>,
    tunnels: Vec<Tunnel>,
    connections: [Connection; 2],
    /// The first connection's client has closed, or has had an owner's failure.
    has_closed: bool,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Dial,
    Attach,
    LogIn(usize),
    Send(usize),
    Deliver(usize),
    Run(usize),
    TurnDown(usize),
    Anchor,
    Hear(usize),
    Break(usize),
    /// The first write is answered `UNKNOWN` for want of an owner, or its closed connection is cut.
    GiveUp,
    Close,
    Fence(usize),
}

impl State {
    fn owner(&self) -> usize {
        self.hosts.iter().position(|host| host.generation == self.generation).expect("a fence has a host")
    }
}

impl Spurs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn log_in(&self, state: &mut State, connection: usize) -> Option<()> {
        let (spur, own) = (state.spurs.len() - 1, &state.connections[connection]);
        require(own.tunnel.is_none() && !own.is_over)?;
        let Spur { host, is_later, .. } = state.spurs[spur];
        let generation = state.hosts[host].generation;
        let needs_no_word = !own.is_in_doubt || is_later[connection] || self.has(Flaw::AnySpursLoginCounts);
        require(needs_no_word || generation == state.generation)?;
        // The owner has read the spur's first bytes by now.
        for old in state.tunnels.iter_mut().filter(|it| state.spurs[it.spur].host == host) {
            old.leash_holds &= old.spur == spur || self.has(Flaw::NewSpurLeavesOld);
            old.step = if old.connection == connection { Step::Over } else { old.step };
        }
        state.spurs.iter_mut().chain(&mut state.scout).for_each(|it| it.is_later[connection] = false);
        state.connections[connection].tunnel = Some(state.tunnels.len());
        state.tunnels.push(Tunnel { connection, spur, generation, step: Step::Idle, leash_holds: true });
        Some(())
    }

    fn run(&self, state: &mut State, tunnel: usize) -> Option<()> {
        let tunnel = &mut state.tunnels[tunnel];
        let host = &mut state.hosts[state.spurs[tunnel.spur].host];
        match tunnel.step {
            Step::Arrived if tunnel.leash_holds && self.has(Flaw::LeashIsAskedBeforeLock) => {
                tunnel.step = Step::Checked;
                return Some(());
            }
            Step::Arrived => require(tunnel.leash_holds)?,
            step => require(step == Step::Checked)?,
        }
        require(tunnel.generation >= host.unbroken_from || self.has(Flaw::OldTunnelIsTrusted))?;
        if !host.writes.iter().any(|(connection, _)| *connection == tunnel.connection) {
            host.writes.push((tunnel.connection, state.has_failed && tunnel.connection == FIRST));
        }
        tunnel.step = Step::Ran(host.generation);
        Some(())
    }
}

impl Model for Spurs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (hosts, spurs) = (vec![Host::default()], vec![Spur::default()]);
        vec![State { budget: self.budget, hosts, spurs, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        // Nothing follows the second write, so what its client hears does not matter.
        actions.extend([Dial, Attach, Anchor, GiveUp, Close, Hear(FIRST), Break(FIRST)]);
        actions.extend([FIRST, SECOND].into_iter().flat_map(|it| [LogIn(it), Send(it)]));
        actions.extend((0..state.spurs.len()).map(Deliver));
        actions.extend((0..state.tunnels.len()).flat_map(|it| [Run(it), TurnDown(it)]));
        actions.extend((0..self.budget.hosts).map(Fence));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Dial => {
                require(before.scout.is_none())?;
                spend(&mut state.budget.spurs)?;
                state.scout = Some(Spur { host: before.owner(), is_later: [true; 2], ..Spur::default() });
            }
            Action::Attach => state.spurs.push(state.scout.take()?),
            Action::LogIn(connection) => self.log_in(&mut state, connection)?,
            Action::Send(connection) => {
                let may_pass = before.has_closed && self.has(Flaw::CloseIsNotAwaited);
                require(connection == FIRST || before.connections[FIRST].is_over || may_pass)?;
                let own = &mut state.connections[connection];
                let tunnel =
                    own.tunnel.filter(|_| !own.is_over && !std::mem::replace(&mut own.is_sent, true))?;
                state.spurs[before.tunnels[tunnel].spur].frames.push_back((tunnel, true));
            }
            Action::Deliver(spur) => {
                let (tunnel, is_write) = state.spurs[spur].frames.pop_front()?;
                let tunnel = &mut state.tunnels[tunnel];
                tunnel.leash_holds &= is_write || self.has(Flaw::GivingUpIsNotTold);
                tunnel.step = if is_write && tunnel.step == Step::Idle { Step::Arrived } else { tunnel.step };
            }
            Action::Run(tunnel) => self.run(&mut state, tunnel)?,
            Action::TurnDown(tunnel) => {
                let tunnel = &mut state.tunnels[tunnel];
                require(tunnel.connection == FIRST && tunnel.step == Step::Arrived)?;
                tunnel.step = Step::Failed;
            }
            Action::Anchor => state.anchored = before.hosts[before.owner()].writes.clone(),
            Action::Hear(connection) => {
                let own = &mut state.connections[connection];
                let step = before.tunnels[own.tunnel?].step;
                let is_anchored = before.anchored.iter().any(|(of, _)| *of == connection);
                require(step == Step::Failed || step == Step::Ran(before.generation) && is_anchored)?;
                (own.is_over, own.tunnel) = (true, None);
                state.has_failed |= step == Step::Failed;
            }
            Action::Break(connection) => {
                spend(&mut state.budget.losses)?;
                let own = &mut state.connections[connection];
                let tunnel = own.tunnel.take()?;
                require(std::mem::take(&mut own.is_sent))?;
                own.is_in_doubt = true;
                state.spurs[before.tunnels[tunnel].spur].frames.push_back((tunnel, false));
            }
            Action::GiveUp => {
                require(before.connections[FIRST].tunnel.is_none())?;
                state.connections[FIRST].is_over = true;
            }
            // The second write waits until the first connection is over, so a close changes nothing else.
            Action::Close => state.has_closed = self.has(Flaw::CloseIsNotAwaited),
            Action::Fence(host) => {
                spend(&mut state.budget.fences)?;
                require(host <= before.hosts.len())?;
                let kept = before.hosts.get(host).filter(|it| it.generation == before.generation);
                state.generation += 1;
                state.hosts.resize(before.hosts.len().max(host + 1), Host::default());
                let unbroken_from = kept.map_or(state.generation, |it| it.unbroken_from);
                state.hosts[host] =
                    Host { generation: state.generation, unbroken_from, writes: before.anchored.clone() };
            }
        }
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, state: &State| state.anchored.is_sorted_by(|a, b| a.0 < b.0)),
            Property::always(FAILURE_IS_FINAL, |_, state: &State| !state.anchored.contains(&(FIRST, true))),
            Property::sometimes("both land, though the first was in doubt", |_, state: &State| {
                state.anchored.len() == 2 && state.connections[FIRST].is_in_doubt
            }),
        ]
    }
}
