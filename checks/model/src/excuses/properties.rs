//! What must always hold, and the situations that each search must reach.

use keelbox_ledger::Standing;
use keelbox_ledger_client::{is_majority, protocol::Members};
use stateright::Property;

use super::{
    Excuses, Promise, State,
    process::{Process, Row, Write, head_after},
};

pub const FORKS: &str = "the committed log never forks";
pub const READS: &str = "a leader that can confirm a read has every committed entry";
pub const ANCHORS: &str = "an acknowledged anchor is in the chain before its generation ends";
pub const CARGO: &str = "a head has the cargo of all that is not durable";
pub const CONFIRMATIONS: &str = "no majority calls a fenced generation open";
pub const TWINS: &str = "a replica and its twin are never in rival majorities";
pub const SLACK: &str = "no minority of bad disks could lose what is acknowledged";
pub const PROMISES: &str = "no working member has forgotten an answer that was counted";
pub const COMES_BACK: &str = "the group comes back by itself";

pub(super) fn all() -> Vec<Property<Excuses>> {
    let always = Property::<Excuses>::always;
    vec![
        always(FORKS, |_, state| !state.has_forked),
        always(READS, |model, state| {
            let is_stale = |it: &Process| it.is_leader() && !it.disk.log.starts_with(&state.committed);
            state.processes.iter().filter(|it| is_stale(it)).all(|leader| {
                let follows = |it: &Process| it.disk.vote <= leader.disk.vote;
                !model.is_majority(
                    state.team(leader).iter().filter(|&at| follows(&state.processes[at])).collect(),
                )
            })
        }),
        always(ANCHORS, |_, state| {
            fenced(state).all(|row| state.owners[usize::from(row.generation)].1 <= row.slot)
        }),
        always(CARGO, |_, state| {
            let mut heads = fenced(state).chain([head_after(&state.committed).0]);
            heads.all(|row| row.word <= state.owners[usize::from(row.generation)].0.word)
        }),
        always(CONFIRMATIONS, |model, state| {
            let is_stale =
                |it: &Process| it.open().is_some_and(|it| usize::from(it) + 1 < state.owners.len());
            let stale = state.processes.iter().filter(|it| is_stale(it));
            !is_majority(model.members, stale.map(|it| (it.member, it.recovery.starts())))
        }),
        always(TWINS, |model, state| {
            let working = model.working(state);
            state.members_of(working).count() == working.count()
        }),
        Property::sometimes("a start agrees without a member", |_, state: &State| {
            let skips = |it: &Process| it.recovery.needed().count() + 1 < it.recovery.starts().members();
            state.processes.iter().any(|it| it.count() > 0 && it.is_running() && skips(it))
        }),
        // These two find a flaw before the further faults that would make it a loss.
        always(SLACK, has_slack),
        always(PROMISES, keeps_promises),
    ]
}

/// The last anchor of each generation that has ended.
fn fenced(state: &State) -> impl Iterator<Item = Row> {
    state
        .committed
        .iter()
        .filter_map(|(_, write)| if let Write::Fence(row) = write { Some(*row) } else { None })
}

/// Whoever works takes only such members for excused that the rest have a majority of holders, or of disks that were bad.
fn has_slack(model: &Excuses, state: &State) -> bool {
    let ((head, _), (_, acknowledged)) = (head_after(&state.committed), state.owners[state.owners.len() - 1]);
    let anchor = Row { slot: acknowledged, word: 0, ..head };
    let holders = |holds: &dyn Fn(&Process) -> bool| {
        state.processes.iter().filter(|it| holds(it)).map(|it| it.member).collect::<Members>()
            | state.bad(model.members)
    };
    let of_log = holders(&|it| it.disk.log.starts_with(&state.committed));
    let of_anchor =
        holders(&|it| head.slot >= acknowledged || it.disk.kept.is_some_and(|it| it.with(anchor) == it));
    model.working(state).iter().all(|at| {
        let excused = state.processes[at].recovery.members_that_are(Standing::Excused);
        model.is_majority(of_log - excused) && model.is_majority(of_anchor - excused)
    })
}

fn keeps_promises(model: &Excuses, state: &State) -> bool {
    model.working(state).iter().map(|at| &state.processes[at]).all(|it| {
        let Promise { vote, entries, anchor } = state.promises[it.member];
        let row = it.disk.kept.into_iter().fold(it.disk.applied().0, Row::with);
        it.disk.vote >= vote
            && (it.is_behind() || it.disk.log.starts_with(&state.committed[..entries]))
            && (!it.is_witness || row.with(anchor) == row)
    })
}

impl State {
    /// The processes that could work with `leader`, itself included.
    pub(super) fn team(&self, leader: &Process) -> Members {
        let works_with = |it: &Process| leader.is_running() && it.is_running() && leader.talks_to(it);
        self.all().iter().filter(|&at| works_with(&self.processes[at])).collect()
    }
}

impl Excuses {
    fn working(&self, state: &State) -> Members {
        let teams = state.processes.iter().map(|leader| state.team(leader));
        teams.filter(|&team| self.is_majority(team)).fold(Members::default(), |all, team| all | team)
    }
}
