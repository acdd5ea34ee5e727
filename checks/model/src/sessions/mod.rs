//! One relayed connection's pipeline, through lost tunnels, clones, failovers, restores and reinstatements.
//!
//! What an owner stores and decides is the product's [`Docket`], and each version goes through its stored form. A tunnel that its
//! relay has given up still delivers, and an owner that has been replaced still runs what it is sent. No deadline ever passes.

pub mod spurs;

use std::collections::VecDeque;

use keelbox_chain::{Era, RunId};
use keelbox_region::docket::{Docket, Envelope, Finding, History, Kept, Mark, SessionId};
use stateright::{Model, Property};

use crate::{require, spend};

pub const RUNS_ONCE: &str =
    "no write is anchored twice, or after a later one, or begins after its client was answered";
pub const REPLIES_ARE_TRUE: &str =
    "each reply is that of an anchored run, which saw no later write of its client";
pub const NO_NEEDLESS_DOUBT: &str =
    "a request fails only if it was forgotten or passed over, its preview was lost, or its history has ended";
pub const REFUSALS_ARE_TRUE: &str = "no write is anchored whose client is told that it was refused";

const SESSION: SessionId = (RunId([1; 16]), 0);
/// Whether each request writes. Its reply is the set of the writes that it saw, with its own.
const WRITES: [bool; 3] = [true, false, true];
/// In place of a reply: the request has not run, and never will.
const REFUSED: u8 = u8::MAX;
/// In place of a reply: it is the preview with the tag in the other bits.
const TAGGED: u8 = 1 << 7;

#[derive(Clone, Copy, Debug)]
pub struct Sessions {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Tunnels that end, with or without the owner's last word.
    pub losses: u8,
    /// Fences by another host or a clone, or by a host that has kept its tunnel.
    pub fences: u8,
    /// Restores and reinstatements.
    pub rewinds: u8,
    pub forgettings: u8,
    /// Requests that a limit turns away.
    pub refusals: u8,
    /// The read's reply is too long to store.
    pub has_long_read: bool,
    /// The processes that can own the tenant. A clone is one like any other.
    pub hosts: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CheckpointDropsDocket,
    ForgetsWithoutTrace,
    ResendTakesNewDate,
    StoredReplySkipsGate,
    LastWordEndsDoubt,
    ReadRunsAgain,
    ReadsAreNotStored,
    ReadsOutliveGeneration,
    OldTunnelLasts,
    OldTunnelIsTrusted,
    LoginIsUnconfirmed,
    RelayIgnoresHistory,
    OwnerIgnoresHistory,
    RefusesBeforeLooking,
    RefusalsAreNotStored,
    AnyPreviewWillDo,
    PreviewIsNotSent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Version {
    /// Each write, with its reply.
    writes: Vec<(u8, u8)>,
    docket: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    generation: u8,
    /// It has had every generation from this one on.
    unbroken_from: u8,
    history: History,
    version: Version,
    /// Its docket's unsealed changes come after the `version`'s.
    docket: Docket,
    /// How many of the version's writes are in the chain.
    anchored: usize,
    /// The set of those that it has applied after their clients were answered.
    late: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Tunnel {
    host: usize,
    /// Those of its login.
    generation: u8,
    history: History,
    requests: VecDeque<Envelope>,
    /// `None` is a failure. So many of them have passed the gate.
    answers: VecDeque<Option<u8>>,
    cleared: usize,
    /// The replies since its last write, and the generation that gave them.
    reads: Vec<Kept>,
    read_in: u8,
    /// The long read's tag and reply, and whether a write behind it has sent them on their way.
    preview: Option<((u8, u8), bool)>,
    /// No other tunnel that runs the read in the same generation has this number.
    number: u8,
    /// It runs no more, and has yet to say so.
    is_leaving: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    budget: Budget,
    generation: u8,
    history: History,
    version: Version,
    /// What a restore or a reinstatement can go back to.
    earlier: Version,
    hosts: Vec<Host>,
    /// The relay's, and those that it has given up.
    tunnel: Option<Tunnel>,
    strays: Vec<Tunnel>,
    told: Vec<Option<u8>>,
    /// The last that the relay has had.
    preview: Option<(u8, u8)>,
    has_lost_preview: bool,
    sent: usize,
    dates: Vec<u64>,
    now: u64,
    /// The requests before this one are in doubt, unless they have been answered.
    doubts: usize,
    doubted_in: History,
    /// Every write that has been in the chain, and the states that the chain has passed through.
    anchored: Vec<(u8, u8)>,
    states: u16,
    has_run_late: bool,
    /// A tunnel has run a request in a later generation than it began in, and so perhaps past one whose reply is not stored.
    has_skipped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    LogIn(usize),
    Send,
    Run,
    Refuse,
    RunStray(usize),
    Anchor {
        has_checkpoint: bool,
    },
    Hear,
    HearPreview,
    Break,
    HearLastWord,
    Fence(usize),
    Restore(usize),
    /// At an earlier version, or with the commits that this host has past the head.
    Reinstate(usize, Option<usize>),
    Forget,
}

fn set_of(writes: &[(u8, u8)]) -> u8 {
    writes.iter().fold(0, |set, (number, _)| set | 1 << number)
}

fn opened(version: &Version) -> Docket {
    let mut docket = Docket::default();
    docket.replay(&version.docket).expect("a docket has sealed it");
    docket
}

impl Host {
    fn sealed(&mut self, has_checkpoint: bool) -> Version {
        self.version.docket.retain(|_| !has_checkpoint);
        self.version.docket.extend(self.docket.seal(has_checkpoint));
        // The two ways to store one docket make one state.
        self.version.docket = opened(&self.version).seal(true);
        self.version.clone()
    }
}

impl State {
    /// A generation's end leaves the requests at its gate in doubt, so the relay's tunnel must break first if it has any.
    fn boot(&mut self, host: usize) -> Option<()> {
        let is_waiting = |it: &Tunnel| it.host == host && it.cleared < it.answers.len();
        require(host <= self.hosts.len() && !self.tunnel.as_ref().is_some_and(is_waiting))?;
        let kept = self.hosts.get(host).filter(|it| it.generation == self.generation);
        self.generation += 1;
        let unbroken_from = kept.map_or(self.generation, |it| it.unbroken_from);
        let (docket, version) = (opened(&self.version), self.version.clone());
        let anchored = version.writes.len();
        let booted = Host {
            generation: self.generation,
            unbroken_from,
            history: self.history,
            version,
            docket,
            anchored,
            late: 0,
        };
        self.hosts.resize(self.hosts.len().max(host + 1), Host::default());
        self.hosts[host] = booted;
        Some(())
    }

    fn owner(&self) -> usize {
        self.hosts.iter().position(|host| host.generation == self.generation).expect("a fence has a host")
    }

    fn note_anchored(&mut self, writes: &[(u8, u8)]) {
        for &(number, reply) in writes {
            self.has_run_late |= self.hosts[self.owner()].late & 1 << number != 0;
            self.anchored.push((number, reply));
            self.states |= 1 << reply;
        }
    }
}

impl Sessions {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn run(&self, tunnel: &mut Tunnel, host: &mut Host, told: usize, refuses: bool) -> Option<()> {
        let envelope = tunnel.requests.pop_front().filter(|_| !tunnel.is_leaving)?;
        let (number, writes) = (envelope.number, WRITES[envelope.number as usize]);
        let is_stale = tunnel.generation < host.unbroken_from && !self.has(Flaw::OldTunnelIsTrusted);
        let finding = match host.docket.find(SESSION, &envelope, number) {
            _ if refuses && (!envelope.is_in_doubt || self.has(Flaw::RefusesBeforeLooking)) => Finding::New,
            _ if !writes && (!envelope.is_in_doubt || self.has(Flaw::ReadRunsAgain)) => Finding::New,
            _ if tunnel.history != host.history && !self.has(Flaw::OwnerIgnoresHistory) => Finding::Unproven,
            _ if is_stale => Finding::Unproven,
            finding => finding,
        };
        match finding {
            Finding::New => {
                let writes = writes && !refuses;
                let reply =
                    if refuses { REFUSED } else { set_of(&host.version.writes) | u8::from(writes) << number };
                tunnel.answers.push_back(Some(reply));
                let is_current = std::mem::replace(&mut tunnel.read_in, host.generation) == host.generation;
                tunnel.reads.retain(|_| is_current || self.has(Flaw::ReadsOutliveGeneration));
                let mut stored = reply;
                if self.budget.has_long_read && !writes && !refuses {
                    stored = TAGGED | host.generation << 3 | tunnel.number;
                    tunnel.preview = Some(((stored, reply), false));
                }
                let flaw = if refuses { Flaw::RefusalsAreNotStored } else { Flaw::ReadsAreNotStored };
                if writes || !self.has(flaw) {
                    tunnel.reads.push(Kept {
                        numbers: number..number + 1,
                        until: None,
                        reply: vec![stored].into(),
                    });
                }
                if writes {
                    tunnel.preview.iter_mut().for_each(|it| it.1 = !self.has(Flaw::PreviewIsNotSent));
                    host.late |= u8::from(number < told as u64) << number;
                    host.version.writes.push((number as u8, reply));
                    let replies = std::mem::take(&mut tunnel.reads);
                    host.docket.enter(Mark { session: SESSION, envelope, next: number + 1, replies });
                }
            }
            _ if !envelope.is_in_doubt => tunnel.is_leaving = true,
            Finding::Answered(kept) => {
                let skips = self.has(Flaw::StoredReplySkipsGate) && tunnel.cleared == tunnel.answers.len();
                tunnel.cleared += usize::from(skips);
                tunnel.answers.push_back(Some(kept.reply[0]));
            }
            Finding::Unproven => tunnel.answers.push_back(None),
        }
        Some(())
    }

    fn log_in(&self, state: &mut State, at: usize) -> Option<()> {
        require(state.tunnel.is_none() && state.told.len() < WRITES.len())?;
        let Host { generation, history, .. } = *state.hosts.get(at)?;
        let is_in_doubt = state.doubts > state.told.len();
        require(generation == state.generation || !is_in_doubt || self.has(Flaw::LoginIsUnconfirmed))?;
        if history != state.doubted_in && !self.has(Flaw::RelayIgnoresHistory) {
            state.told.resize(state.doubts.max(state.told.len()), None);
        }
        state.strays.retain(|it| it.host != at || self.has(Flaw::OldTunnelLasts));
        state.sent = state.told.len();
        let (requests, answers, reads) = Default::default();
        state.tunnel = Some(Tunnel {
            host: at,
            generation,
            history,
            requests,
            answers,
            cleared: 0,
            reads,
            read_in: generation,
            preview: None,
            number: if self.budget.has_long_read { state.budget.losses } else { 0 },
            is_leaving: false,
        });
        Some(())
    }

    fn rewind(&self, state: &mut State, host: usize, version: Version) -> Option<()> {
        spend(&mut state.budget.rewinds)?;
        state.version = version;
        state.boot(host)
    }
}

impl Model for Sessions {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { budget: self.budget, hosts: vec![Host::default()], states: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Send, Run, Refuse, Hear, HearPreview, Break, HearLastWord, Forget]);
        actions.extend([false, true].map(|has_checkpoint| Anchor { has_checkpoint }));
        actions.extend((0..state.strays.len()).map(RunStray));
        for host in 0..self.budget.hosts {
            actions.extend([LogIn(host), Fence(host), Restore(host), Reinstate(host, None)]);
            actions.push(Reinstate(host, Some(state.owner())));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let owner = before.owner();
        match action {
            Action::LogIn(host) => self.log_in(&mut state, host)?,
            Action::Send => {
                let (tunnel, number) = (state.tunnel.as_mut()?, state.sent);
                require(number < WRITES.len())?;
                let keeps_date = number < state.doubts && !self.has(Flaw::ResendTakesNewDate);
                state.dates.truncate(if keeps_date { usize::MAX } else { number });
                state.dates.resize(state.dates.len().max(number + 1), state.now);
                let (settled, date) = (state.told.len() as u64, state.dates[number]);
                let is_in_doubt = number < state.doubts;
                tunnel.requests.push_back(Envelope { number: number as u64, settled, date, is_in_doubt });
                state.sent += 1;
            }
            Action::Run | Action::Refuse => {
                let (tunnel, refuses) = (state.tunnel.as_mut()?, action == Action::Refuse);
                if refuses {
                    spend(&mut state.budget.refusals)?;
                }
                state.has_skipped |= tunnel.generation != state.hosts[tunnel.host].generation;
                self.run(tunnel, &mut state.hosts[tunnel.host], before.told.len(), refuses)?;
            }
            Action::RunStray(stray) => {
                let tunnel = &mut state.strays[stray];
                state.has_skipped |= tunnel.generation != state.hosts[tunnel.host].generation;
                self.run(tunnel, &mut state.hosts[tunnel.host], before.told.len(), false)?;
                state.has_lost_preview |= tunnel.preview.take_if(|it| it.1).is_some();
                tunnel.answers.clear();
                tunnel.cleared = 0;
                state.strays.retain(|it| !it.requests.is_empty() && !it.is_leaving);
            }
            Action::Anchor { has_checkpoint } => {
                let host = &mut state.hosts[owner];
                let mut version = host.sealed(has_checkpoint);
                if has_checkpoint && self.has(Flaw::CheckpointDropsDocket) {
                    (version.docket, host.version.docket, host.docket) = Default::default();
                }
                let from = std::mem::replace(&mut host.anchored, version.writes.len());
                state.note_anchored(&version.writes[from..]);
                if from < version.writes.len() && state.budget.rewinds > 0 {
                    state.earlier = before.version.clone();
                }
                state.version = version;
                state
                    .tunnel
                    .iter_mut()
                    .filter(|it| it.host == owner)
                    .for_each(|it| it.cleared = it.answers.len());
            }
            Action::Hear => {
                let tunnel = state.tunnel.as_mut()?;
                // A failure says nothing of the data, and needs no gate.
                let answer = tunnel.answers.pop_front()?;
                require(tunnel.cleared > 0 || matches!(answer, None | Some(REFUSED)))?;
                tunnel.cleared = tunnel.cleared.saturating_sub(1);
                state.told.push(match answer {
                    Some(tag) if (TAGGED..REFUSED).contains(&tag) => state
                        .preview
                        .filter(|it| it.0 == tag || self.has(Flaw::AnyPreviewWillDo))
                        .map(|it| it.1),
                    answer => answer,
                });
            }
            Action::HearPreview => state.preview = Some(state.tunnel.as_mut()?.preview.take_if(|it| it.1)?.0),
            Action::Break => {
                spend(&mut state.budget.losses)?;
                let mut tunnel = state.tunnel.take()?;
                if let Some(last) = (state.told.len()..state.sent).rfind(|number| WRITES[*number]) {
                    (state.doubts, state.doubted_in) = (state.doubts.max(last + 1), tunnel.history);
                }
                (tunnel.answers, tunnel.cleared) = Default::default();
                state.has_lost_preview |= tunnel.preview.take_if(|it| it.1).is_some();
                state.strays.extend((!tunnel.requests.is_empty() && !tunnel.is_leaving).then_some(tunnel));
            }
            Action::HearLastWord => {
                let tunnel = state.tunnel.take().filter(|it| it.answers.is_empty())?;
                if !tunnel.is_leaving {
                    spend(&mut state.budget.losses)?;
                }
                state.doubts *= usize::from(!self.has(Flaw::LastWordEndsDoubt));
            }
            Action::Fence(host) => {
                spend(&mut state.budget.fences)?;
                state.boot(host)?;
            }
            Action::Restore(host) => {
                state.history.restored_at = Some(state.generation.into());
                self.rewind(&mut state, host, Version { docket: Vec::new(), ..before.earlier.clone() })?;
            }
            Action::Reinstate(host, holder) => {
                state.history.era = Era(state.history.era.0 + 1);
                let version =
                    holder.map_or_else(|| before.earlier.clone(), |it| state.hosts[it].sealed(false));
                if let Some(holder) = holder {
                    state.note_anchored(&version.writes[before.hosts[holder].anchored..]);
                }
                self.rewind(&mut state, host, version)?;
            }
            Action::Forget => {
                spend(&mut state.budget.forgettings)?;
                let host = &mut state.hosts[owner];
                require(host.docket.bytes() > 0)?;
                host.docket.shrink_to(0);
                if self.has(Flaw::ForgetsWithoutTrace) {
                    (host.docket, host.version.docket) = Default::default();
                }
                state.now += 1;
            }
        }
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RUNS_ONCE, |_, state: &State| {
                state.anchored.is_sorted_by(|a, b| a.0 < b.0) && !state.has_run_late
            }),
            Property::always(REPLIES_ARE_TRUE, |_, state: &State| {
                (0..).zip(&state.told).all(|(number, reply)| match *reply {
                    Some(REFUSED) => true,
                    Some(reply) if WRITES[usize::from(number)] => state.anchored.contains(&(number, reply)),
                    Some(reply) => state.states & 1 << reply != 0 && reply >> number == 0,
                    None => true,
                })
            }),
            Property::always(REFUSALS_ARE_TRUE, |_, state: &State| {
                state
                    .anchored
                    .iter()
                    .all(|(number, _)| state.told.get(usize::from(*number)) != Some(&Some(REFUSED)))
            }),
            Property::always(NO_NEEDLESS_DOUBT, |_, state: &State| {
                !state.told.contains(&None)
                    || state.now > 0
                    || state.has_skipped
                    || state.has_lost_preview
                    || state.history != History::default()
            }),
            Property::sometimes("all is answered, though some of it was in doubt", |_, state: &State| {
                state.doubts > 0 && state.told.iter().flatten().count() == WRITES.len()
            }),
        ]
    }
}
