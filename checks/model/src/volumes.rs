//! A volume's session, resend, fetch and barrier, on the real [`Client`] and the real [`Holder`].
//!
//! The tenant's own gate is taken as the chain's model proves it: a reply leaves once what it saw is anchored and
//! its generation still owns the chain. Former owners live on with whatever they had applied. A connection that a
//! program has given up stays alive too, so the host can deliver its requests at any later time.

use std::collections::VecDeque;

use keelbox_machine::planted::Bug;
use keelbox_run::volume::client::{Client, Outgoing};
use keelbox_volume::holder::{Holder, Mismatch, SessionId};
use stateright::{Model, Property};

use crate::{Set, plant, require, spend, within};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Planted(Bug),
    /// An attempt to open replaces whatever session it finds.
    OpenIsBlind,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub programs: u8,
    pub reconnects: u8,
    pub failovers: u8,
    pub writes: u8,
    pub fetches: u8,
    pub barriers: u8,
}

pub struct Volumes {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    anchored: Stored,
    /// Each generation's state in memory. The last owns the chain.
    owners: Vec<Stored>,
    connections: Vec<Connection>,
    programs: Vec<Program>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Stored {
    version: u8,
    holder: Option<Holder>,
    writes: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Connection {
    owner: usize,
    session: SessionId,
    requests: VecDeque<Request>,
    /// Each with the generation that made it, and what it saw.
    at_gate: VecDeque<(Reply, usize, Stored)>,
    replies: VecDeque<Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Open { replaces: Option<SessionId> },
    Resume,
    Change { number: u64, writes: Set },
    Confirm { number: u64 },
    Fetch { id: u64, needs: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Reply {
    Bound { applied: u64, writes: Set },
    HeldBy(Option<SessionId>),
    Anchored,
    Fetched { id: u64, writes: Set },
    TakenOver,
    TryAgain,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Program {
    /// A fetch carries the writes that it must see.
    client: Client<Set, Set>,
    connection: Option<usize>,
    session: Option<SessionId>,
    replaces: Option<SessionId>,
    /// What was there when it opened the volume, and what it has written since.
    writes: Set,
    /// Each barrier's writes, and whether the volume was already another's when it was made.
    barriers: Vec<(Set, bool)>,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Connect {
        program: usize,
        owner: usize,
    },
    Write(usize),
    Fetch(usize),
    Barrier(usize),
    Seal(usize),
    Send(usize),
    Receive(usize),
    Serve(usize),
    Release(usize),
    /// The tenant has booted again under a connection that lasts.
    Rebind(usize),
    Failover,
}

pub const ONCE: &str = "changes apply in order, once each";
pub const FETCH: &str = "a fetch sees the program's writes, and nobody's since";
pub const BARRIER: &str = "a barrier passes only with its writes anchored and the volume still held";
pub const EVICTED: &str = "only another program ends a session";

impl Volumes {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn serve(&self, state: &mut State, index: usize) -> Option<()> {
        let connection = &mut state.connections[index];
        let (session, stored) = (connection.session, &mut state.owners[connection.owner]);
        let before = *stored;
        let checked = |result: Result<Reply, Mismatch>| match result {
            Ok(reply) => reply,
            Err(Mismatch::Replaced) => Reply::TakenOver,
            Err(Mismatch::Behind) => Reply::TryAgain,
        };
        let has = |number| before.holder.ok_or(Mismatch::Replaced).and_then(|it| it.has(session, number));
        let reply = match connection.requests.pop_front()? {
            Request::Open { replaces } => {
                let found = before.holder.map(|holder| holder.session);
                match Holder::open(
                    before.holder,
                    session,
                    if self.has(Flaw::OpenIsBlind) { found } else { replaces },
                ) {
                    Ok(holder) => {
                        stored.holder = Some(holder);
                        Reply::Bound { applied: 0, writes: stored.writes }
                    }
                    Err(current) => Reply::HeldBy(current),
                }
            }
            Request::Resume => {
                let applied = before.holder.map_or(0, |holder| holder.applied);
                checked(has(0).map(|()| Reply::Bound { applied, writes: 0 }))
            }
            Request::Confirm { number } => checked(has(number).map(|()| Reply::Anchored)),
            Request::Change { number, writes } => {
                let is_new = stored.holder.as_mut()?.advance(session, number);
                if is_new == Ok(true) {
                    if stored.writes & writes != 0 || before.holder?.applied + 1 != number {
                        state.broken = Some(ONCE);
                    }
                    stored.writes |= writes;
                }
                checked(is_new.map(|_| Reply::Anchored))
            }
            Request::Fetch { id, needs } => {
                connection.replies.push_back(match before.holder {
                    Some(holder) if holder.may_answer(session, needs) => {
                        Reply::Fetched { id, writes: stored.writes }
                    }
                    _ => Reply::TryAgain,
                });
                return Some(());
            }
        };
        stored.version += u8::from(*stored != before);
        connection.at_gate.push_back((reply, connection.owner, *stored));
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let current = state.owners.len() - 1;
        match action {
            Action::Connect { program, owner } => connect(state, program, owner)?,
            Action::Write(me) => {
                let write = 1 << spend(&mut state.left.writes)?;
                let program = state.programs[me].running()?;
                program.writes |= write;
                *program.client.change() |= write;
            }
            Action::Fetch(me) => {
                spend(&mut state.left.fetches)?;
                let program = state.programs[me].running()?;
                program.client.fetch(program.writes);
            }
            Action::Barrier(me) => {
                spend(&mut state.left.barriers)?;
                let program = state.programs[me].running()?;
                let is_stale = state.anchored.holder.map(|holder| holder.session) != program.session;
                program.barriers.push((program.writes, is_stale));
                program.client.barrier();
            }
            Action::Seal(me) => state.programs[me].running()?.client.seal(),
            Action::Send(me) => {
                let program = state.programs[me].running()?;
                let requests = &mut state.connections[program.connection?].requests;
                requests.push_back(match program.client.poll_send()? {
                    Outgoing::Change { number, change } => Request::Change { number, writes: *change },
                    Outgoing::Confirm { number } => Request::Confirm { number },
                    Outgoing::Fetch { id, needs, .. } => Request::Fetch { id, needs },
                });
            }
            Action::Receive(me) => receive(state, me)?,
            Action::Serve(index) => self.serve(state, index)?,
            Action::Release(index) => {
                let connection = &mut state.connections[index];
                let (reply, _, saw) = connection.at_gate.pop_front_if(|(_, owner, _)| *owner == current)?;
                if saw.version > state.anchored.version {
                    state.anchored = saw;
                }
                connection.replies.push_back(reply);
            }
            Action::Rebind(index) => state.connections[index].owner = current,
            Action::Failover => {
                spend(&mut state.left.failovers)?;
                state.owners.push(state.anchored);
            }
        }
        // Nobody reads the replies on a connection that has been given up.
        for (index, connection) in state.connections.iter_mut().enumerate() {
            if state.programs.iter().all(|program| program.connection != Some(index)) {
                connection.replies.clear();
            }
        }
        Some(())
    }
}

impl Program {
    fn running(&mut self) -> Option<&mut Self> {
        (self.session.is_some() && !self.is_lost).then_some(self)
    }
}

fn connect(state: &mut State, me: usize, owner: usize) -> Option<()> {
    let program = &mut state.programs[me];
    require(!program.is_lost)?;
    if program.connection.replace(state.connections.len()).is_some() {
        spend(&mut state.left.reconnects)?;
    }
    program.client.disconnected();
    let mut fresh = SessionId([me as u8; 16]);
    fresh.0[1] = state.connections.len() as u8;
    let (session, first) = match program.session {
        Some(session) => (session, Request::Resume),
        None => (fresh, Request::Open { replaces: program.replaces }),
    };
    let (at_gate, replies) = Default::default();
    state.connections.push(Connection { owner, session, requests: [first].into(), at_gate, replies });
    Some(())
}

fn receive(state: &mut State, me: usize) -> Option<()> {
    let program = &mut state.programs[me];
    let connection = &mut state.connections[program.connection?];
    match connection.replies.pop_front()? {
        Reply::Bound { applied, writes } => {
            program.session = Some(connection.session);
            program.writes |= writes;
            if program.client.connected(applied).is_err() {
                state.broken = Some(ONCE);
            }
        }
        Reply::HeldBy(current) => {
            program.replaces = current;
            connection.session.0[2] += 1;
            connection.requests.push_back(Request::Open { replaces: current });
        }
        Reply::Anchored => drop(program.client.handle_anchored().expect("a reply has a request")),
        Reply::Fetched { id, writes } => {
            let needs = program.client.handle_fetched(id).expect("a reply has a request");
            if !within(needs, writes) || !within(writes, program.writes) {
                state.broken = Some(FETCH);
            }
        }
        Reply::TakenOver => {
            (program.is_lost, program.connection) = (true, None);
            let holder = state.anchored.holder.map(|holder| holder.session);
            if holder == program.session || (state.programs.len() == 1) {
                state.broken = Some(EVICTED);
            }
        }
        Reply::TryAgain => {
            program.client.disconnected();
            connection.at_gate.iter_mut().for_each(|(reply, ..)| *reply = Reply::TryAgain);
            connection.replies.clear();
            connection.requests.clear();
        }
    }
    Some(())
}

fn passed(state: &State) -> impl Iterator<Item = &(Set, bool)> {
    state.programs.iter().flat_map(|program| &program.barriers[..program.client.barriers_passed() as usize])
}

impl Model for Volumes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            left: self.budget,
            anchored: Stored::default(),
            owners: vec![Stored::default()],
            connections: Vec::new(),
            programs: vec![Program::default(); usize::from(self.budget.programs)],
            broken: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        // The programs are alike, so a later one starts only once the first has tried.
        for program in 0..state.programs.len().min(state.connections.len() + 1) {
            actions.extend((0..state.owners.len()).map(|owner| Connect { program, owner }));
            actions.extend([Write, Fetch, Barrier, Seal, Send, Receive].map(|action| action(program)));
        }
        actions.extend((0..state.connections.len()).flat_map(|it| [Serve(it), Release(it), Rebind(it)]));
        actions.push(Failover);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
        let mut next = state.clone();
        self.step(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, state: &State| state.broken != Some(ONCE)),
            Property::always(FETCH, |_, state: &State| state.broken != Some(FETCH)),
            Property::always(EVICTED, |_, state: &State| state.broken != Some(EVICTED)),
            Property::always(BARRIER, |_, state: &State| {
                passed(state).all(|&(writes, is_stale)| within(writes, state.anchored.writes) && !is_stale)
            }),
            Property::sometimes("a write passes a barrier after every failover", |_, state: &State| {
                let is_resent = state.owners[0].writes != 0 && state.left.failovers == 0;
                is_resent && passed(state).any(|&(writes, _)| writes != 0)
            }),
            Property::sometimes("a second program takes over", |_, state: &State| {
                state.programs.len() == 1 || state.programs.iter().any(|program| program.is_lost)
            }),
        ]
    }
}
