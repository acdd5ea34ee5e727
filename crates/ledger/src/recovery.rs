//! How a replica that has just started comes to trust its disk. No I/O.
//!
//! A replica cannot tell that its disk is old, damaged or new, so it may have forgotten a vote that it gave or
//! an entry that it acknowledged. Whoever relied on either still knows of it. So before it answers any Raft
//! message, the replica asks *all* of its peers for their vote and last log id:
//!
//! - It durably adopts the highest vote, as a follower even if that vote is its own. It can then neither
//!   help a deposed leader nor resume a leadership whose log it has lost.
//! - It takes the highest log id as a floor, and helps no candidate below it, itself included. It can then not
//!   elect a leader that lacks an entry which it once acknowledged.
//!
//! The floor may name an entry that never became durable anywhere. So it is kept only in memory, and a replica
//! that stays below it with no leader asks again.

use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

/// What a replica has promised and holds. `V` orders votes by term and then node, and `L` orders log ids by
/// leader and then index. A running replica reports what it has accepted, synced or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report<V, L> {
    pub vote: V,
    pub last_log: L,
}

/// One start of one replica. Peers are known by their positions in the group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery<V, L> {
    me: usize,
    members: usize,
    asking: Option<Round<V, L>>,
    /// `None` until the first round has ended.
    floor: Option<L>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Round<V, L> {
    nonce: u128,
    waiting_for: Vec<usize>,
    highest: Report<V, L>,
}

impl<V: Ord + Copy, L: Ord + Copy> Recovery<V, L> {
    /// Begins the first round. `nonce` is fresh, and `own` is what the disk says.
    pub fn start(me: usize, members: usize, nonce: u128, own: Report<V, L>) -> Self {
        let mut recovery = Self { me, members, asking: None, floor: None };
        recovery.ask(nonce, own);
        recovery
    }

    /// Begins a round, in place of any other. The floor stays until the round ends.
    pub fn ask(&mut self, nonce: u128, own: Report<V, L>) {
        let asked = |&peer: &usize| peer != self.me && !planted::is_on(Bug::ReplicaTrustsItsDisk);
        self.asking =
            Some(Round { nonce, waiting_for: (0..self.members).filter(asked).collect(), highest: own });
    }

    /// The peers that have yet to answer the open round.
    pub fn waiting_for(&self) -> &[usize] {
        self.asking.as_ref().map_or(&[], |round| &round.waiting_for)
    }

    /// Takes a peer's answer. One that was given to another round, or another start, counts for nothing.
    pub fn answered(&mut self, peer: usize, nonce: u128, report: Report<V, L>) {
        let Some(round) = self.asking.as_mut().filter(|round| round.nonce == nonce) else { return };
        round.waiting_for.retain(|&waiting| waiting != peer);
        round.highest.vote = round.highest.vote.max(report.vote);
        round.highest.last_log = round.highest.last_log.max(report.last_log);
    }

    /// Ends the open round if every peer has answered, sets the floor, and returns the highest vote. After the
    /// first round the replica makes that vote durable, and only then starts Raft, as a follower. Later rounds
    /// only lower the floor, since the replica has forgotten nothing since the first.
    pub fn conclude(&mut self) -> Option<V> {
        let round = self.asking.take_if(|round| round.waiting_for.is_empty())?;
        // Either floor covers all that was forgotten, and a higher one could only block an election.
        self.floor =
            Some(self.floor.map_or(round.highest.last_log, |floor| floor.min(round.highest.last_log)));
        Some(round.highest.vote)
    }

    /// Whether this replica may vote for a candidate whose log ends at `last_log`.
    pub fn may_vote_for(&self, last_log: L) -> bool {
        self.floor.is_some_and(|floor| last_log >= floor)
    }

    /// Whether a replica whose synced log ends at `durable` still counts as lost. A lost replica does not
    /// campaign, and asks again if it finds no leader.
    pub fn is_lost(&self, durable: L) -> bool {
        !self.may_vote_for(durable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(vote: u8, last_log: u8) -> Report<u8, u8> {
        Report { vote, last_log }
    }

    #[test]
    fn it_waits_for_every_peer_and_takes_the_highest_of_each() {
        let mut recovery = Recovery::start(0, 3, 7, report(1, 1));
        recovery.answered(1, 7, report(5, 2));
        recovery.answered(1, 7, report(5, 2));
        assert_eq!((recovery.conclude(), recovery.waiting_for()), (None, &[2][..]));
        assert!(!recovery.may_vote_for(u8::MAX));
        recovery.answered(2, 7, report(3, 9));
        assert_eq!(recovery.conclude(), Some(5));
        assert!(recovery.is_lost(8) && !recovery.may_vote_for(8));
        assert!(!recovery.is_lost(9) && recovery.may_vote_for(9));
    }

    #[test]
    fn an_answer_to_another_start_counts_for_nothing() {
        let mut recovery = Recovery::start(0, 2, 7, report(0, 0));
        recovery.answered(1, 6, report(0, 0));
        assert_eq!(recovery.conclude(), None);
    }

    #[test]
    fn a_floor_that_nobody_holds_any_more_falls_only_when_all_have_answered_again() {
        let mut recovery = Recovery::start(0, 3, 1, report(0, 4));
        (1..3).for_each(|peer| recovery.answered(peer, 1, report(1, 9)));
        recovery.conclude();
        recovery.ask(2, report(1, 4));
        recovery.answered(1, 2, report(1, 4));
        assert!(recovery.conclude().is_none() && recovery.is_lost(4));
        recovery.answered(2, 2, report(1, 3));
        assert!(recovery.conclude().is_some() && !recovery.is_lost(4));
        recovery.ask(3, report(1, 4));
        (1..3).for_each(|peer| recovery.answered(peer, 3, report(1, 9)));
        assert!(recovery.conclude().is_some() && !recovery.is_lost(4), "and it never rises");
    }
}
