//! Publishing an anchor, and ending a generation.

use keelbox_ledger_client::{Starts, is_majority};

use super::{
    Excuses, State,
    process::{Process, Role, Row, Write, head_after},
};
use crate::{require, spend};

/// Each member's newest answer, with the starts that it named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Answers(Vec<(usize, Starts)>);

impl Answers {
    /// Returns whether they now count as a majority's.
    pub fn add(&mut self, from: &Process, members: usize) -> bool {
        self.0.retain(|(member, _)| *member != from.member);
        self.0.push((from.member, from.recovery.starts().clone()));
        self.0.sort_by_key(|(member, _)| *member);
        is_majority(members, self.0.iter().map(|(member, starts)| (*member, starts)))
    }

    fn has(&self, from: &Process) -> bool {
        self.0.iter().any(|(member, starts)| *member == from.member && starts == from.recovery.starts())
    }
}

impl Process {
    /// The generation that it would vouch for.
    pub fn open(&self) -> Option<u8> {
        let (head, is_closed) = self.disk.applied();
        Some(head.generation).filter(|&it| self.is_witness && !is_closed && self.closing < Some(it))
    }

    /// Whether it leads, has committed a close that it has yet to end, and has yet to hear `witness`.
    pub fn collects_from(&self, witness: &Self) -> bool {
        let Role::Leader { answers, .. } = &self.role else { return false };
        witness.is_witness
            && self.talks_to(witness)
            && self.disk.committed == self.disk.log.len()
            && self.disk.applied().1
            && !answers.has(witness)
    }
}

impl State {
    pub(super) fn log_row(&mut self, me: usize) -> Option<()> {
        let row = self.processes[me].disk.kept.filter(|_| self.processes[me].is_leader())?;
        spend(&mut self.left.entries).map(|_| self.process(me).append(Write::Row(row)))
    }

    pub(super) fn close(&mut self, me: usize) -> Option<()> {
        require(self.processes[me].is_leader() && !head_after(&self.processes[me].disk.log).1)?;
        spend(&mut self.left.entries).map(|_| self.process(me).append(Write::Close))
    }
}

impl Excuses {
    pub(super) fn hear(&self, state: &mut State, me: usize) -> Option<()> {
        let generation = usize::from(state.processes[me].open()?);
        let (newest, acknowledged) = *state.owners.get(generation)?;
        require(newest.slot > acknowledged)?;
        state.process(me).disk.keep(Some(newest));
        let anchor = Row { word: 0, ..newest };
        let place = state.testimonies.iter().position(|(it, _)| *it == anchor).unwrap_or_else(|| {
            state.testimonies.push((anchor, Answers::default()));
            state.testimonies.len() - 1
        });
        if state.testimonies[place].1.add(&state.processes[me], self.members) {
            state.owners[generation].1 = newest.slot;
            let last = (state.processes[me].member, state.processes[me].recovery.starts());
            for (member, starts) in &state.testimonies[place].1.0 {
                if Starts::name_each_other(last, (*member, starts)) {
                    state.promises[*member].anchor = anchor.with(state.promises[*member].anchor);
                }
            }
            state
                .testimonies
                .retain(|(it, _)| it.with(anchor) != anchor || it.generation != anchor.generation);
        }
        Some(())
    }

    pub(super) fn collect(&self, state: &mut State, leader: usize, witness: usize) -> Option<()> {
        let (head, _) = state.processes[leader].disk.applied();
        let it = state.process(witness);
        it.closing = it.closing.max(Some(head.generation));
        let witness = state.processes[witness].clone();
        let it = state.process(leader);
        let Role::Leader { answers, collected, .. } = &mut it.role else {
            unreachable!("only a leader collects")
        };
        let given = witness.disk.kept.filter(|row| row.generation == head.generation);
        *collected = given.into_iter().fold(head.with(*collected), Row::with);
        if answers.add(&witness, self.members) {
            let fence = Write::Fence(*collected);
            *answers = Answers::default();
            it.append(fence);
        }
        Some(())
    }
}
