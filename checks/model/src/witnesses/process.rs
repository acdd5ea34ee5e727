//! One start of one replica: the real witness and the real recovery, with a disk.

use std::sync::Arc;

use keelbox_ledger::{Change, Recovery, Report, Witness};
use keelbox_ledger_client::{Cargo, Load};

use super::{
    answers::{Answer, start_id},
    log::{Log, Logs},
};
use crate::{Set, members, require};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Process {
    pub member: usize,
    recovery: Arc<Recovery>,
    /// The peers whose anchors it has yet to take over.
    pub to_take_over: Set,
    /// Its disk may lack what its member has witnessed, until it has taken over.
    pub is_suspect: bool,
    /// How many changes its table has taken after the creation. Raft may have applied any number more.
    pub applied: usize,
    pub witness: Witness,
    /// The anchors on its disk, and those that it will vouch for after its next sync.
    pub synced: Set,
    pub owed: Set,
}

impl Process {
    /// A start that has read `synced` from its disk. No snapshot is modelled, so it has applied only the creation.
    pub fn start(member: usize, group: usize, number: usize, synced: Set, logs: &Logs) -> Self {
        let mut recovery = Recovery::new(member, group, start_id(number));
        recovery.ask(0, Report::default());
        let mut witness = Witness::default();
        witness.apply(Change::Appended(logs.creation.fence.clone(), Cargo::default()));
        for anchor in members(synced) {
            witness.inherit(&logs.anchor(anchor), Load::default());
        }
        let to_take_over = ((1 << group) - 1) & !(1 << member);
        Self {
            member,
            recovery: recovery.into(),
            to_take_over,
            is_suspect: false,
            applied: 0,
            witness,
            synced,
            owed: 0,
        }
    }

    pub fn has_agreed(&self) -> bool {
        self.recovery.has_agreed()
    }

    pub fn is_witness(&self) -> bool {
        self.to_take_over == 0
    }

    pub fn answer(&self) -> Answer {
        Answer::new(self.member, self.recovery.starts())
    }

    /// Whether it lets in a message from `peer`.
    pub fn knows(&self, peer: &Self) -> bool {
        peer.recovery.starts().of(peer.member).is_some_and(|start| self.recovery.knows(peer.member, start))
    }

    /// Asks `peer` in a round of its start, and once more if it has only now learnt whom to introduce itself to.
    pub fn probe(&mut self, peer: &mut Self) -> Option<()> {
        require(self.recovery.waiting_for().contains(&peer.member))?;
        let (mine, theirs) = (Arc::make_mut(&mut self.recovery), Arc::make_mut(&mut peer.recovery));
        for _ in 0..2 {
            let Some(probe) = mine.probe_for(peer.member) else { break };
            theirs.probed(self.member, mine.starts().of(self.member)?, probe).ok()?;
            mine.answered(peer.member, probe.nonce, theirs.starts(), Report::default());
        }
        if mine.waiting_for().is_empty() && mine.conclude().is_none() {
            mine.ask(0, Report::default());
        }
        Some(())
    }

    pub fn kept(&self, logs: &Logs) -> Set {
        logs.set_of(&Vec::from_iter(self.witness.kept().map(|it| it.0.to_record())))
    }

    /// What it forgets leaves its disk at once, which is the earliest that the product could rewrite its anchors.
    pub fn apply_through(&mut self, last: usize, log: &Log, logs: &Logs, closes_pass_heads: bool) {
        for (position, change) in log.changes.iter().enumerate().skip(self.applied + 1) {
            let is_taken = match change {
                Change::Closure(_) if closes_pass_heads => position == log.changes.len() - 1,
                _ => position <= last,
            };
            if is_taken {
                self.witness.apply(change.clone());
            }
        }
        self.applied = last;
        self.synced &= logs.up_to(self.kept(logs));
    }
}
