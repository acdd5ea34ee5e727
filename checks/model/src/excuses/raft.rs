//! Elections and replication. A request and its answer are one step, and the sender remembers the answer for good.

use keelbox_ledger_client::protocol::{Members, Term};

use super::{
    Excuses, State,
    process::{Process, Role, Write, head_after},
};
use crate::{require, spend};

impl Process {
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn has_news_for(&self, follower: &Self) -> bool {
        let Role::Leader { acknowledged, .. } = &self.role else { return false };
        let (ours, theirs) = (&self.disk, &follower.disk);
        let differs =
            (ours.vote, ours.last()) != (theirs.vote, theirs.last()) || ours.committed > theirs.committed;
        follower.is_running() && (differs || acknowledged[follower.member] < ours.log.len())
    }

    pub fn append(&mut self, write: Write) {
        self.disk.log.push((self.disk.vote, write));
    }
}

impl Excuses {
    pub(super) fn campaign(&self, state: &mut State, me: usize) -> Option<()> {
        let it = &state.processes[me];
        require(it.is_running() && !it.is_leader() && !it.is_behind())?;
        spend(&mut state.left.campaigns)?;
        let it = state.process(me);
        it.disk.vote = Term { number: it.disk.vote.number + 1, member: it.member as u8 };
        it.role = Role::Candidate(Members::default().with(it.member));
        Some(())
    }

    pub(super) fn grant(&self, state: &mut State, voter: usize, candidate: usize) -> Option<()> {
        let (asking, asked) = (&state.processes[candidate], &state.processes[voter]);
        let (Role::Candidate(votes), vote, last) = (&asking.role, asking.disk.vote, asking.disk.last())
        else {
            return None;
        };
        require(!votes.contains(asked.member) && asked.recovery.may_vote_for(last))?;
        require(vote >= asked.disk.vote && last >= asked.disk.last())?;
        let votes = votes.with(asked.member);
        let asked = state.process(voter);
        (asked.role, asked.disk.vote) = (Role::Follower, vote);
        let asking = state.process(candidate);
        asking.role = Role::Candidate(votes);
        if self.is_majority(votes) {
            let (answers, collected) = Default::default();
            asking.role = Role::Leader { acknowledged: vec![0; self.members], answers, collected };
            asking.append(Write::Blank);
            votes.iter().for_each(|voter| state.promises[voter].vote = vote.max(state.promises[voter].vote));
        }
        Some(())
    }

    /// As in Raft, entries with the same term and index are taken to be the same.
    pub(super) fn replicate(&self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        let (sent, higher) = (state.processes[leader].disk.clone(), state.processes[follower].disk.vote);
        if higher > sent.vote {
            let it = state.process(leader);
            (it.role, it.disk.vote) = (Role::Follower, higher);
            return Some(());
        }
        let it = state.process(follower);
        (it.role, it.disk.vote) = (Role::Follower, sent.vote);
        let same = it.disk.log.iter().zip(&sent.log).take_while(|(ours, theirs)| ours.0 == theirs.0).count();
        if same < sent.log.len() {
            it.disk.log.splice(same.., sent.log[same..].iter().copied());
        }
        it.disk.committed = sent.committed.max(it.disk.committed).min(it.disk.log.len());
        it.disk.keep(None);
        let (member, has_forked) = (it.member, !it.disk.log.starts_with(&sent.log));
        state.has_forked |= has_forked;

        let it = state.process(leader);
        let Role::Leader { acknowledged, .. } = &mut it.role else { unreachable!("only a leader has news") };
        (acknowledged[member], acknowledged[it.member]) = (sent.log.len(), sent.log.len());
        let is_committed = |&end: &usize| {
            sent.log[end - 1].0 == sent.vote
                && self.is_majority((0..self.members).filter(|&it| acknowledged[it] >= end).collect())
        };
        if let Some(end) = (sent.committed + 1..=sent.log.len()).rfind(is_committed) {
            let counted: Members = (0..self.members).filter(|&it| acknowledged[it] >= end).collect();
            it.disk.committed = end;
            it.disk.keep(None);
            if !state.committed.starts_with(&sent.log[..end]) {
                state.has_forked |= !sent.log.starts_with(&state.committed);
                state.committed = sent.log[..end].to_vec();
                counted.iter().for_each(|member| state.promises[member].entries = end);
            }
            let (head, _) = head_after(&state.committed);
            for generation in state.owners.len() as u8..=head.generation {
                state.owners.push((super::Row { generation, slot: 0, word: 0 }, 0));
            }
        }
        Some(())
    }
}
