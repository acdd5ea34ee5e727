//! A clone that is built on two hosts before it is created, while either host may take its builder for dead.
//!
//! The ledger's records and the hosts' decisions are the product's [`Builds`] and [`Disposal`]. Any message may arrive
//! late or twice. A ledger that goes back has lost its links, so only what is still unanswered comes again.

use keelbox_chain::{RunId, TenantId};
use keelbox_ledger_client::{Build, Builds, Disposal};
use stateright::{Model, Property};

use crate::require;

pub const CREATED_IS_WHOLE: &str = "a tenant that was ever created has its files on both hosts";
pub const SEEN_IS_KEPT: &str = "a host that has seen the tenant keeps its files";
pub const NOTHING_IS_STRANDED: &str = "files that no tenant has can be proved needless";

const ID: TenantId = TenantId([1; 16]);
const BUILDER: RunId = RunId([2; 16]);

#[derive(Clone, Copy, Debug)]
pub struct Building {
    pub rewind: Option<Rewind>,
    pub flaw: Option<Flaw>,
}

/// The ledger may go back once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rewind {
    Forced,
    Unnoticed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    WritesBeforeTheAnswer,
    RemovesOnceStale,
    RemovesWhatIsUnknown,
    CreationIgnoresAbandonment,
    CreationNeedsNoReservation,
    AbandonmentLeavesNoRecord,
    LateReservationRevives,
    ForcingKeepsReservations,
    HostIgnoresWhatItSaw,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    builds: Builds,
    has_chain: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Builder {
    #[default]
    Reserving,
    Writing,
    Creating,
    /// It has been answered, has given up, or is dead.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    /// A write is on its way, or may come again.
    is_written_to: bool,
    was_written: bool,
    has_files: bool,
    has_seen: bool,
    had_files_when_seen: bool,
    /// The ledger's last answer, until the host has acted on it.
    heard: Option<Option<Build>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    ledger: Ledger,
    saved: Option<Ledger>,
    has_gone_back: bool,
    builder: Builder,
    hosts: [Host; 2],
    reservation_is_sent: bool,
    creation_is_sent: bool,
    was_created: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ReservationArrives { is_answered: bool },
    SendFiles(usize),
    FilesArrive(usize),
    SendCreation,
    CreationArrives,
    BuilderEnds,
    See(usize),
    Ask(usize),
    Act { host: usize, is_stale: bool },
    SaveLedger,
    PutLedgerBack,
}

impl Building {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn act(&self, ledger: &mut Ledger, host: &mut Host, is_stale: bool) -> Option<()> {
        let has_lived = host.has_seen && !self.has(Flaw::HostIgnoresWhatItSaw);
        match Disposal::of(host.heard.take()?, has_lived, is_stale) {
            Disposal::Remove => host.has_files = false,
            Disposal::Keep if !has_lived && self.has(Flaw::RemovesWhatIsUnknown) => host.has_files = false,
            Disposal::Abandon if self.has(Flaw::RemovesOnceStale) => host.has_files = false,
            Disposal::Abandon if self.has(Flaw::AbandonmentLeavesNoRecord) => ledger.builds.complete(ID),
            Disposal::Abandon => _ = ledger.builds.abandon(ID),
            Disposal::Keep | Disposal::Wait => {}
        }
        Some(())
    }
}

impl Model for Building {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { reservation_is_sent: true, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([SendCreation, CreationArrives, BuilderEnds, SaveLedger, PutLedgerBack]);
        actions.extend([false, true].map(|is_answered| ReservationArrives { is_answered }));
        for host in 0..2 {
            actions.extend([SendFiles(host), FilesArrive(host), See(host), Ask(host)]);
            actions.extend([false, true].map(|is_stale| Act { host, is_stale }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let (ledger, hosts, builder) = (&mut state.ledger, &mut state.hosts, &mut state.builder);
        match action {
            Action::ReservationArrives { is_answered } => {
                require(before.reservation_is_sent)?;
                if self.has(Flaw::LateReservationRevives) {
                    ledger.builds.complete(ID);
                }
                let answer = ledger.builds.reserve(ID, BUILDER, ledger.has_chain);
                if is_answered && *builder == Builder::Reserving && answer == Some(Build::Begun(BUILDER)) {
                    *builder = Builder::Writing;
                }
            }
            Action::SendFiles(host) => {
                let is_early = *builder == Builder::Reserving && self.has(Flaw::WritesBeforeTheAnswer);
                require(*builder == Builder::Writing || is_early)?;
                hosts[host].is_written_to = true;
            }
            Action::FilesArrive(host) => {
                require(hosts[host].is_written_to)?;
                // A piece that comes again is a file, but does not make a removed copy whole.
                require(!hosts[host].was_written || !before.creation_is_sent && *builder == Builder::Gone)?;
                (hosts[host].has_files, hosts[host].was_written) = (true, true);
            }
            Action::SendCreation => {
                require(*builder == Builder::Writing && hosts.iter().all(|it| it.was_written))?;
                (*builder, state.creation_is_sent) = (Builder::Creating, true);
            }
            Action::CreationArrives => {
                let is_admitted = ledger.builds.admits(ID, !self.has(Flaw::CreationNeedsNoReservation));
                require(
                    before.creation_is_sent && (is_admitted || self.has(Flaw::CreationIgnoresAbandonment)),
                )?;
                ledger.builds.complete(ID);
                (ledger.has_chain, state.was_created) = (true, true);
            }
            Action::BuilderEnds => *builder = Builder::Gone,
            Action::See(host) => {
                require(ledger.has_chain && !hosts[host].has_seen)?;
                (hosts[host].has_seen, hosts[host].had_files_when_seen) = (true, hosts[host].has_files);
            }
            Action::Ask(host) => {
                require(hosts[host].has_files)?;
                hosts[host].heard = Some(ledger.builds.get(ID));
            }
            Action::Act { host, is_stale } => self.act(ledger, &mut hosts[host], is_stale)?,
            Action::SaveLedger => {
                require(self.rewind.is_some() && before.saved.is_none() && !before.has_gone_back)?;
                state.saved = Some(before.ledger.clone());
            }
            Action::PutLedgerBack => {
                *ledger = state.saved.take()?;
                if self.rewind == Some(Rewind::Forced) && !self.has(Flaw::ForcingKeepsReservations) {
                    ledger.builds.forget_begun();
                }
                state.has_gone_back = true;
                state.reservation_is_sent = *builder == Builder::Reserving;
                state.creation_is_sent = *builder == Builder::Creating;
            }
        }
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CREATED_IS_WHOLE, |model: &Self, state: &State| {
                !state.was_created
                    || state.hosts.iter().all(|it| it.has_files)
                    || state.has_gone_back && model.rewind == Some(Rewind::Unnoticed)
            }),
            Property::always(SEEN_IS_KEPT, |_, state: &State| {
                state.hosts.iter().all(|it| it.has_files || !it.had_files_when_seen)
            }),
            Property::always(NOTHING_IS_STRANDED, |_, state: &State| {
                let is_kept = Disposal::of(state.ledger.builds.get(ID), false, true) == Disposal::Keep;
                !is_kept
                    || state.was_created
                    || state.has_gone_back
                    || !state.hosts.iter().any(|it| it.has_files)
            }),
            Property::sometimes("the tenant is created", |_, state: &State| state.was_created),
            Property::sometimes(
                "both hosts remove the files of a creation that is on its way",
                |_, state: &State| state.creation_is_sent && !state.hosts.iter().any(|it| it.has_files),
            ),
        ]
    }
}
