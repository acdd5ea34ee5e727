//! What a starting replica makes of its group's logs, its own among them. No I/O.
//!
//! Raft is safe only among logs of one history. After a whole group has gone back and run there are two, and a disk of
//! either may turn up at any start. So no log enters Raft until it has been compared with every peer's:
//!
//! - Two logs are **rivals** if they differ in entries that both know to be committed, or use one term for different
//!   entries, or may come to because one's replica leads that term. The one that a majority contradicts is outvoted. With no majority either way, nobody starts.
//! - While a majority runs, it accounts for every committed entry. So a starting replica keeps no others, and is
//!   outvoted if it knows one of those to be committed. Its terms could be ones that the majority has yet to use.
//! - An entry is dropped if a different one is committed in its place, however high its term.
//!   Nobody starts while a running replica could win with such an entry.
//!
//! Formats before 5 note no commits. So none of their entries is just dropped: its log is a rival, or is outvoted.
//!
//! None of these drops an entry that one history has committed, unless a majority is of another.

use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::{
    Standings, Timeline,
    protocol::{Members, Term},
    raft::Position,
};

/// What a replica has promised and holds. A running replica reports what it has accepted, synced or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub vote: Term,
    pub timeline: Timeline,
    /// The entries before this index are known to be committed.
    pub committed: u64,
    /// `None` while it is starting.
    pub floor: Option<Position>,
    /// This very start has campaigned for its vote, so it holds every entry of that term and may add more.
    pub may_lead: bool,
    /// Its disk was found empty or damaged, and it has yet to reach its floor and take its peers' anchors.
    pub is_lost: bool,
    pub standings: Standings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    Join(Admission),
    /// This disk is of another history than a majority's. The replica sets its files aside, and starts again.
    Outvoted,
    /// These members have rival logs, and no majority is on either side. The replica asks again.
    Undecided([usize; 2]),
}

/// The conditions on which a replica starts Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    pub vote: Term,
    /// It drops its entries from this index on.
    pub end: u64,
    /// It notes that those before this index are committed, no later than it adopts the vote.
    pub committed: u64,
    pub floor: Option<Position>,
    /// The members whose logs, as far as they are kept, end at the floor.
    pub at_floor: Members,
    /// The peers whose word counts for nothing.
    pub outvoted: Members,
}

/// Judges for `me`. Each report comes with its member's position.
pub(crate) fn judge(me: usize, members: usize, mut reports: Vec<(usize, Report)>) -> Judgement {
    let is_majority = |count: usize| 2 * count > members;
    let vote = reports.iter().map(|(_, it)| it.vote).max().unwrap_or_default();
    note_unheard_commits(&mut reports, is_majority);

    let running: Vec<_> = reports.iter().map(|(_, it)| it).filter(|it| it.floor.is_some()).cloned().collect();
    if is_majority(running.len()) {
        for (_, starting) in reports.iter_mut().filter(|(_, it)| it.floor.is_none()) {
            let accounted = running.iter().map(|it| it.accounts_for(&starting.timeline)).max();
            let accounted = accounted.unwrap_or_default();
            if accounted < starting.maybe_committed() {
                starting.committed = starting.maybe_committed();
            }
            starting.timeline.truncate(accounted);
        }
    }

    let outvotes = |winner: &Report, loser: &Report| {
        winner.is_rival_of(loser) && is_majority(winner.backers_against(loser, &reports))
    };
    let is_outvoted = |it: &Report| {
        it.committed > it.timeline.end() || reports.iter().any(|(_, other)| outvotes(other, it))
    };
    let outvoted: Members =
        reports.iter().filter(|(_, it)| is_outvoted(it)).map(|(member, _)| *member).collect();
    reports.retain(|(member, _)| !outvoted.contains(*member));
    let Some((_, own)) = reports.iter().find(|(member, _)| *member == me) else { return Judgement::Outvoted };
    for (one, report) in &reports {
        if let Some((other, _)) = reports.iter().find(|(_, it)| it.is_rival_of(report)) {
            return Judgement::Undecided([*one, *other]);
        }
    }

    let displacer = |report: &Report| {
        let forks =
            reports.iter().map(|(member, it)| (it.timeline.shared(&report.timeline), it.committed, *member));
        forks.filter(|(fork, committed, _)| fork < committed).map(|(fork, _, member)| (fork, member)).min()
    };
    let kept = |report: &Report| displacer(report).map_or(report.timeline.end(), |(fork, _)| fork);
    let last_kept = |it: &Report| it.timeline.position(kept(it).checked_sub(1)?);
    let floor = reports.iter().filter_map(|(_, it)| last_kept(it)).max();
    let at_floor =
        reports.iter().filter(|(_, it)| last_kept(it) == floor).map(|(member, _)| *member).collect();
    for (member, running) in reports.iter().filter(|(_, it)| it.floor.is_some()) {
        if let Some((_, other)) = displacer(running).filter(|_| running.timeline.last() > floor) {
            return Judgement::Undecided([*member, other]);
        }
    }
    Judgement::Join(Admission { vote, end: kept(own), committed: own.committed, floor, at_floor, outvoted })
}

/// The highest numbers in those reports whose logs agree with `me`'s and with a majority's. `None` if `me` is outvoted.
///
/// An excuse holds only in the history that made it. An empty or old disk contradicts no log, so it would pass a rival's
/// numbers on if its own word were enough. These reports are from no agreed round, so only a fork counts against one.
pub(crate) fn vetted_standings(me: usize, members: usize, reports: &[(usize, Report)]) -> Option<Standings> {
    let is_majority = |count: usize| 2 * count > members;
    let (_, own) = reports.iter().find(|(member, _)| *member == me).expect("its own report is among them");
    let mut standings = Standings::default();
    for (_, teller) in reports {
        let agreeing = reports.iter().filter(|(_, it)| !it.forks_from(teller));
        if planted::is_on(Bug::RivalExcuses) || !teller.forks_from(own) && is_majority(agreeing.count()) {
            standings.merge(&teller.standings);
        } else if teller.forks_from(own) && is_majority(teller.backers_against(own, reports)) {
            return None;
        }
    }
    Some(standings)
}

/// A replica hears of a commit a little later, so its last ones are on no disk when a group stops. But a log is
/// committed if a majority had synced it, in the term of its last entry. A starting replica's log is synced.
fn note_unheard_commits(reports: &mut [(usize, Report)], is_majority: impl Fn(usize) -> bool) {
    let is_current =
        |it: &Report| it.floor.is_none() && it.timeline.last().is_some_and(|at| at.term == it.vote);
    let current: Vec<_> = reports.iter().map(|(_, it)| it).filter(|it| is_current(it)).cloned().collect();
    for log in &current {
        let holds =
            |it: &Report| it.vote == log.vote && it.timeline.shared(&log.timeline) == log.timeline.end();
        if is_majority(current.iter().filter(|it| holds(it)).count()) {
            for (_, holder) in reports.iter_mut().filter(|(_, it)| is_current(it) && holds(it)) {
                holder.committed = holder.committed.max(log.timeline.end());
            }
        }
    }
}

impl Report {
    fn maybe_committed(&self) -> u64 {
        self.committed.max(self.timeline.end_of_old_formats())
    }

    /// How many of the logs go on as this one does where `other` parts from it.
    fn backers_against(&self, other: &Self, reports: &[(usize, Self)]) -> usize {
        let fork = self.timeline.shared(&other.timeline);
        reports.iter().filter(|(_, it)| it.timeline.shared(&self.timeline) > fork).count()
    }

    fn is_rival_of(&self, other: &Self) -> bool {
        self.forks_from(other) || self.lacks_own_entries_in(other) || other.lacks_own_entries_in(self)
    }

    /// Whether the two cannot be of one history, whenever each was read.
    pub(crate) fn forks_from(&self, other: &Self) -> bool {
        let fork = self.timeline.shared(&other.timeline);
        fork < self.committed.min(other.maybe_committed())
            || fork < other.committed.min(self.maybe_committed())
            || self.timeline.reuses_a_term_of(&other.timeline)
    }

    /// Whether a starting replica's log has entries of the term that this one leads, and which this one has not written.
    fn lacks_own_entries_in(&self, other: &Self) -> bool {
        let mut unshared = other.timeline.terms_from(self.timeline.shared(&other.timeline));
        self.may_lead && other.floor.is_none() && unshared.any(|term| term == self.vote)
    }

    /// The end of those entries of `log` that this running replica holds, or may have held before it lost its disk.
    fn accounts_for(&self, log: &Timeline) -> u64 {
        let floor = self.floor.filter(|&floor| self.timeline.last() < Some(floor));
        self.timeline.shared(log).max(floor.map_or(0, |floor| log.end_within(floor)))
    }
}

#[cfg(test)]
mod tests;
