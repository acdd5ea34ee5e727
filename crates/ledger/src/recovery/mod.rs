//! How a replica that has just started comes to trust its disk, and which start of each peer it talks to. No I/O.
//!
//! A replica cannot tell that its disk is old, so it may have forgotten a vote that it gave or
//! an entry that it acknowledged. Nor can it tell that an earlier start of its own has stopped. So before it
//! answers any Raft message, it takes two rounds with *all* of its peers that are not [excused](excusing):
//!
//! 1. It introduces itself. Each side notes the other's start, in place of any other of that replica, and never
//!    returns to a start that it has replaced.
//! 2. Every peer must name the same starts and numbers as it does, for the whole group. If one does not, it repeats this
//!    round. So it cannot join a start that a peer has replaced, though it has itself forgotten which those are.
//!
//! That needs a peer which remembers. A peer that is still running need not: it may have been replaced at the same
//! time, and be just as ignorant. So a start that has agreed goes on only while a majority, itself included, has
//! agreed, and has neither started again nor been marked. A majority is never replaced at once, so one of those would know.
//!
//! Whoever relied on what it has forgotten still knows of it, and the round that agrees brings each peer's vote
//! and log:
//!
//! - It [judges](crate::Judgement) whether those logs and its own are of one history.
//! - It durably adopts the highest vote, as a follower even if that vote is its own. It can then neither
//!   help a deposed leader nor resume a leadership whose log it has lost.
//! - It takes the highest log id as a floor, and helps no candidate below it, itself included. It can then not
//!   elect a leader that lacks an entry which it once acknowledged.
//!
//! The floor may name an entry that never became durable anywhere. So it is kept only in memory, and a replica
//! that stays below it with no leader asks again.
//!
//! All of that needs one member of every majority to have kept its disk. So while a majority report that theirs are
//! **lost**, which is to say empty, formatted again, set aside or damaged, no round agrees and none lowers a floor.
//! Only an administrator's [order](Recovery::obey) waives that count.

mod excusing;

use std::{collections::BTreeSet, sync::Arc};

use keelbox_ledger_client::{Order, StartId, Starts, Waiver};
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use self::excusing::Exchange;
pub use self::excusing::{Outvoted, View};
use crate::{
    Admission, Judgement, Position, Report, Standing, Standings,
    judgement::judge,
    protocol::{Members, Term},
};

/// One round's question to one peer. The answer is the peer's [`Starts`] and its [`Report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    pub nonce: u128,
    /// The start of the peer that is to note the asker. A probe may arrive very late, and a later start of the peer
    /// would not know that the asker has been replaced since.
    pub introduces_to: Option<StartId>,
    /// The asker's own number. It is noted only by a peer that has the same one for it.
    pub number: u64,
}

/// A peer has noted another start of the asker in its place. The asker must start again, under a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replaced;

/// One start of one replica. Peers are known by their positions in the group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    me: usize,
    starts: Starts,
    replaced: BTreeSet<StartId>,
    /// Once it has agreed, the peers that it names no start of, or one that is not known to have agreed itself.
    newcomers: BTreeSet<usize>,
    standings: Standings,
    is_outdated: bool,
    /// The marked members that the operator has told this start to skip.
    given_up: Members,
    exchange: Exchange,
    /// The members whose disks the last round found lost.
    lost: Members,
    order: Option<Order>,
    /// The last round was under an order to go on whatever is lost, from its beginning to its end.
    is_forced: bool,
    stage: Stage,
    asking: Option<Round>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    FirstRound,
    SecondRound,
    /// With the vote that it adopted.
    Agreed {
        floor: Option<Position>,
        adopted: Term,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Round {
    nonce: u128,
    waiting_for: Vec<usize>,
    /// The starts that this replica named as the round began, while every answer has named the same.
    unanimous: Option<Starts>,
    /// Its own, and those of the peers that have answered.
    reports: Vec<Option<Arc<Report>>>,
    /// The order that stood as it began.
    order: Option<Order>,
}

impl Recovery {
    /// `start` is fresh. The replica then runs rounds, from [`ask`](Self::ask) to [`conclude`](Self::conclude), until
    /// one lets it join.
    pub fn new(me: usize, members: usize, start: StartId) -> Self {
        let mut starts = Starts::unknown(members);
        starts.replace(me, start);
        let (replaced, newcomers) = Default::default();
        Self {
            me,
            starts,
            replaced,
            newcomers,
            standings: Standings::default(),
            is_outdated: false,
            given_up: Members::default(),
            exchange: Exchange::default(),
            lost: Members::default(),
            order: None,
            is_forced: false,
            stage: Stage::FirstRound,
            asking: None,
        }
    }

    /// The start that this one takes for each member.
    pub fn starts(&self) -> &Starts {
        &self.starts
    }

    /// Whether `start` is the start of `peer` that this one talks to.
    pub fn knows(&self, peer: usize, start: StartId) -> bool {
        self.starts.of(peer) == Some(start) || planted::is_on(Bug::ReplicaTrustsItsDisk)
    }

    fn is_named(&self, member: usize) -> bool {
        self.starts.of(member).is_some() || planted::is_on(Bug::ReplicaTrustsItsDisk)
    }

    /// Whether both rounds are done.
    pub fn has_agreed(&self) -> bool {
        matches!(self.stage, Stage::Agreed { .. })
    }

    /// Begins a round, in place of any other. `nonce` is fresh, and `own` is what the disk says. The floor stays
    /// until the round ends.
    pub fn ask(&mut self, nonce: u128, own: Report) {
        let waiting_for =
            self.needed().iter().filter(|_| !planted::is_on(Bug::ReplicaTrustsItsDisk)).collect();
        let unanimous = (self.stage == Stage::SecondRound).then(|| self.starts.clone());
        let mut reports = vec![None; self.starts.members()];
        reports[self.me] = Some(Arc::new(own));
        self.asking = Some(Round { nonce, waiting_for, unanimous, reports, order: self.order.clone() });
    }

    /// Answers count only under the numbers that they were given under.
    fn repeat_round(&mut self) {
        if let Some(Round { nonce, mut reports, .. }) = self.asking.take() {
            self.ask(
                nonce,
                Arc::unwrap_or_clone(reports[self.me].take().expect("a round has its own report")),
            );
        }
    }

    /// The peers that have yet to answer the open round.
    pub fn waiting_for(&self) -> &[usize] {
        self.asking.as_ref().map_or(&[], |round| &round.waiting_for)
    }

    /// What to ask `peer`, if the open round waits for it. A start that has agreed introduces itself to nobody.
    pub fn probe_for(&self, peer: usize) -> Option<Probe> {
        let round = self.asking.as_ref().filter(|round| round.waiting_for.contains(&peer))?;
        let introduces_to = self.starts.of(peer).filter(|_| !self.has_agreed());
        Some(Probe { nonce: round.nonce, introduces_to, number: self.standings.number(self.me) })
    }

    /// Takes a probe from the start `asker` of `peer`. The answer is read afterwards.
    pub fn probed(&mut self, peer: usize, asker: StartId, probe: Probe) -> Result<(), Replaced> {
        if self.replaced.contains(&asker) {
            return Err(Replaced);
        }
        if probe.introduces_to == self.starts.of(self.me) {
            self.note(peer, asker, probe.number);
        }
        Ok(())
    }

    /// Takes a peer's answer. It counts only in the round that asked, and only if the two name each other and have
    /// the same numbers.
    pub fn answered(&mut self, peer: usize, nonce: u128, named: &Starts, report: Report) {
        if self.probe_for(peer).is_none_or(|probe| probe.nonce != nonce) {
            return;
        }
        if let Some(start) = named.of(peer).filter(|_| !self.has_agreed()) {
            self.note(peer, start, report.standings.number(peer));
        }
        let counts = Starts::name_each_other((self.me, &self.starts), (peer, named))
            && report.standings == self.standings;
        let Some(round) = self.asking.as_mut().filter(|_| counts) else { return };
        round.waiting_for.retain(|&waiting| waiting != peer);
        round.unanimous.take_if(|starts| starts != named);
        round.reports[peer] = Some(Arc::new(report));
    }

    fn note(&mut self, peer: usize, start: StartId, number: u64) {
        let is_present =
            number == self.standings.number(peer) && self.standings.of(peer) == Standing::Present;
        if is_present && !self.replaced.contains(&start) {
            self.name(peer, Some(start));
        }
    }

    fn name(&mut self, peer: usize, start: Option<StartId>) {
        let before = self.starts.of(peer);
        if before != start {
            self.starts.set(peer, start);
            self.replaced.extend(before);
            self.newcomers.extend(self.has_agreed().then_some(peer));
            self.exchange = Exchange::default();
        }
    }

    /// Takes word that the start `start` of `peer` has done both of its rounds.
    pub fn peer_has_agreed(&mut self, peer: usize, start: StartId) {
        if self.starts.of(peer) == Some(start) {
            self.newcomers.remove(&peer);
        }
    }

    /// Whether this start is outdated, or could have been replaced with no peer left to know it. It must then answer no
    /// probe, and start again. The others that have agreed are no majority by then, so that stops nothing which worked.
    pub fn is_forgotten(&self) -> bool {
        if self.is_outdated {
            return true;
        }
        let counts = |&&peer: &&usize| {
            self.standings.of(peer) == Standing::Present || !planted::is_on(Bug::ExcusedRemembers)
        };
        let (newcomers, members) = (self.newcomers.iter().filter(counts).count(), self.starts.members());
        if planted::is_on(Bug::AnyOldPeerRemembers) {
            return newcomers > 0 && newcomers + 1 == members;
        }
        2 * newcomers >= members && !planted::is_on(Bug::StartIsNeverForgotten)
    }

    /// Ends the open round if every peer has answered, and judges if both rounds are now done. A replica that may join
    /// makes its admission durable, and only then starts Raft, as a follower. Later rounds only lower the floor, since
    /// the replica has forgotten nothing since it agreed.
    pub fn conclude(&mut self) -> Option<Judgement> {
        let Round { unanimous, reports, order, .. } =
            self.asking.take_if(|it| it.waiting_for.is_empty() && !self.is_outdated)?;
        self.is_forced = order.is_some_and(|it| it.waiver == Waiver::Force && it.is_for(&self.starts));
        let highest = reports.iter().flatten().filter_map(|it| it.timeline.last()).max();
        let agrees = unanimous.as_ref() == Some(&self.starts) || planted::is_on(Bug::NoAgreement);
        // A commit takes a majority, so those that have honestly never been used are then too few to matter.
        let has_commits = reports.iter().flatten().any(|it| it.committed > 1);
        // A start that has agreed has judged its own disk, perhaps before there was any commit.
        let is_lost = |it: &Arc<Report>| it.is_lost || (has_commits && is_unused(it) && it.floor.is_none());
        self.lost = (0..reports.len()).filter(|&it| reports[it].as_ref().is_some_and(is_lost)).collect();
        if !planted::is_on(Bug::GiveUpIsFree) {
            self.lost = self.lost | self.given_up;
        }
        match self.stage {
            Stage::SecondRound | Stage::Agreed { .. } if self.lost_majority().is_some() => return None,
            Stage::FirstRound if planted::is_on(Bug::OneRound) => {}
            Stage::SecondRound if agrees => {}
            Stage::FirstRound | Stage::SecondRound => {
                self.stage = Stage::SecondRound;
                return None;
            }
            // Either floor covers all that was forgotten, and a higher one could only block an election.
            Stage::Agreed { floor, adopted } => {
                self.stage = Stage::Agreed { floor: floor.min(highest), adopted };
                return None;
            }
        }
        let of_member = |(member, report): (usize, Option<_>)| Some((member, Arc::unwrap_or_clone(report?)));
        let mut reports: Vec<(usize, Report)> =
            reports.into_iter().enumerate().filter_map(of_member).collect();
        let vote = reports.iter().map(|(_, it)| it.vote).max()?;
        let is_blind = planted::is_on(Bug::HistoriesAlwaysMatch);
        reports.retain(|(member, _)| *member == self.me || !is_blind);
        let judgement = match judge(self.me, self.starts.members(), reports) {
            Judgement::Join(it) if is_blind => Judgement::Join(Admission { vote, floor: highest, ..it }),
            judgement => judgement,
        };
        if let Judgement::Join(Admission { floor, .. }) = judgement {
            self.stage = Stage::Agreed { floor, adopted: vote };
            self.newcomers = (0..self.starts.members()).filter(|&it| !self.is_named(it)).collect();
        }
        Some(judgement)
    }

    /// The members with lost disks, if the last round found too many of them for the group to go on.
    pub fn lost_majority(&self) -> Option<Members> {
        let are_counted = !self.is_forced && !planted::is_on(Bug::LostDisksAreNotCounted);
        (2 * self.lost.count() > self.starts.members() && are_counted).then_some(self.lost)
    }

    /// Whether `order` names this start, and no start of a peer but the one that this talks to.
    pub fn is_named_by(&self, order: &Order) -> bool {
        order.starts.of(self.me).is_some() && order.is_for(&self.starts)
    }

    /// Keeps an order of `force` that names this start and applies to it, for the rounds that begin from now on.
    pub fn obey(&mut self, order: Order) -> bool {
        let obeys =
            order.waiver == Waiver::Force && self.lost_majority().is_some() && self.is_named_by(&order);
        if obeys {
            self.order = Some(order);
        }
        obeys
    }

    /// Whether the last round found this replica's own disk lost.
    pub fn has_lost_disk(&self) -> bool {
        self.lost.contains(self.me)
    }

    /// Adds what this start knows of itself to the report of its disk.
    pub fn report(&self, disk: Report) -> Report {
        let disk = Report { standings: self.standings.clone(), ..disk };
        let Stage::Agreed { floor, adopted } = self.stage else { return disk };
        let is_lost = disk.is_lost || (self.has_lost_disk() && is_unused(&disk));
        Report {
            floor,
            is_lost,
            may_lead: disk.vote > adopted && usize::from(disk.vote.member) == self.me,
            ..disk
        }
    }

    /// Whether this replica may vote for a candidate whose log ends at `last_log`.
    pub fn may_vote_for(&self, last_log: Option<Position>) -> bool {
        matches!(self.stage, Stage::Agreed { floor, .. } if last_log >= floor)
    }

    /// Whether a replica whose synced log ends at `durable` is below its floor. It then does not
    /// campaign, and asks again if it finds no leader.
    pub fn is_behind(&self, durable: Option<Position>) -> bool {
        !self.may_vote_for(durable)
    }
}

fn is_unused(report: &Report) -> bool {
    report.vote == Term::default() && report.timeline.end() <= 1
}

#[cfg(test)]
mod tests {
    use super::*;

    type Start = Recovery;

    fn at(index: u64) -> Option<Position> {
        Some(Position { term: Term::default(), index })
    }

    fn report(vote: u64, last_log: u64) -> Report {
        let mut report = Report { vote: Term { number: vote, member: 0 }, ..Report::default() };
        (0..=last_log).filter_map(at).for_each(|at| report.timeline.push(at, || None));
        report
    }

    /// The vote, if the round admits it.
    fn conclude(start: &mut Start) -> Option<u64> {
        let Judgement::Join(admission) = start.conclude()? else { panic!("the logs are of one history") };
        Some(admission.vote.number)
    }

    fn start(me: usize, id: u8) -> Start {
        Recovery::new(me, 3, StartId([id; 8]))
    }

    fn id(start: &Start) -> StartId {
        start.starts.of(start.me).unwrap()
    }

    /// Asks twice if need be, since a first probe may not name the peer.
    fn ask(asker: &mut Start, peer: &mut Start, report: Report) -> Result<(), Replaced> {
        for _ in 0..2 {
            if let Some(probe) = asker.probe_for(peer.me) {
                peer.probed(asker.me, id(asker), probe)?;
                asker.answered(peer.me, probe.nonce, peer.starts(), report.clone());
            }
        }
        Ok(())
    }

    fn round(asker: &mut Start, peers: [&mut Start; 2], reports: [Report; 2]) -> Option<u64> {
        asker.ask(0, report(0, 0));
        peers.into_iter().zip(reports).for_each(|(peer, report)| ask(asker, peer, report).unwrap());
        conclude(asker)
    }

    fn empty_round(asker: &mut Start, peers: [&mut Start; 2]) -> Option<u64> {
        round(asker, peers, [report(0, 0), report(0, 0)])
    }

    fn group() -> [Start; 3] {
        let [mut a, mut b, mut c] = [start(0, 0), start(1, 1), start(2, 2)];
        for _ in 0..2 {
            empty_round(&mut a, [&mut b, &mut c]);
            empty_round(&mut b, [&mut a, &mut c]);
            empty_round(&mut c, [&mut a, &mut b]);
        }
        assert!(a.has_agreed() && b.has_agreed() && c.has_agreed());
        [a, b, c]
    }

    #[test]
    fn it_waits_for_every_peer_twice_and_takes_the_highest_of_each() {
        let ([_, mut b, mut c], mut a) = (group(), start(0, 3));
        assert_eq!(empty_round(&mut a, [&mut b, &mut c]), None);
        a.ask(7, report(1, 1));
        ask(&mut a, &mut b, report(5, 2)).unwrap();
        assert_eq!((conclude(&mut a), a.waiting_for()), (None, &[2][..]));
        assert!(!a.may_vote_for(at(u64::MAX)));
        ask(&mut a, &mut c, report(3, 9)).unwrap();
        assert_eq!(conclude(&mut a), Some(5));
        assert!(a.is_behind(at(8)) && !a.may_vote_for(at(8)));
        assert!(!a.is_behind(at(9)) && a.may_vote_for(at(9)));
    }

    #[test]
    fn an_unwritten_disk_is_lost_unless_its_start_agreed_before_any_commit() {
        let used = Report { committed: 5, ..report(1, 9) };
        for has_restarted in [false, true] {
            let [mut a, mut b, mut slow] = group();
            if has_restarted {
                slow = start(2, 3);
                (0..2).for_each(|_| _ = round(&mut slow, [&mut a, &mut b], [used.clone(), used.clone()]));
                assert!(slow.has_agreed());
            }
            let (mut emptied, unwritten) = (start(0, 4), slow.report(report(0, 0)));
            for _ in 0..2 {
                emptied.ask(0, Report { is_lost: true, ..Report::default() });
                ask(&mut emptied, &mut b, used.clone()).unwrap();
                ask(&mut emptied, &mut slow, unwritten.clone()).unwrap();
                emptied.conclude();
            }
            assert_eq!(emptied.has_agreed(), !has_restarted);
        }
    }

    #[test]
    fn a_group_of_one_agrees_with_itself() {
        let mut alone = Start::new(0, 1, StartId([0; 8]));
        let votes = [(); 2].map(|()| {
            alone.ask(0, report(4, 2));
            conclude(&mut alone)
        });
        assert_eq!(votes, [None, Some(4)]);
        assert!(!alone.is_behind(at(2)));
    }

    #[test]
    fn an_answer_to_another_round_counts_for_nothing() {
        let [mut a, b, _] = group();
        a.ask(7, report(0, 0));
        a.answered(1, 6, b.starts(), report(0, 0));
        assert_eq!(a.waiting_for(), [1, 2]);
    }

    #[test]
    fn a_late_probe_does_not_bring_a_replaced_start_back() {
        let ([mut a, mut b, old], mut new) = (group(), start(2, 3));
        let late = Probe { nonce: 0, introduces_to: Some(id(&a)), number: 0 };
        empty_round(&mut new, [&mut a, &mut b]);
        assert_eq!(a.probed(2, id(&old), late), Err(Replaced));
        assert!(a.knows(2, id(&new)));

        let mut restarted = start(0, 4);
        empty_round(&mut restarted, [&mut b, &mut new]);
        assert_eq!(restarted.probed(2, id(&old), late), Ok(()));
        assert!(restarted.knows(2, id(&new)), "the probe was meant for an earlier start");
    }

    #[test]
    fn it_does_not_agree_on_a_start_that_a_peer_has_replaced() {
        let ([mut a, mut b, mut old], mut new) = (group(), start(2, 3));
        empty_round(&mut new, [&mut a, &mut b]);
        let mut restarted = start(0, 4);
        (0..5).for_each(|_| assert_eq!(empty_round(&mut restarted, [&mut b, &mut old]), None));
        empty_round(&mut restarted, [&mut b, &mut new]);
        assert!(empty_round(&mut restarted, [&mut b, &mut new]).is_some());
    }

    #[test]
    fn a_start_of_three_is_forgotten_once_both_peers_are_new_and_neither_has_agreed() {
        for first_has_agreed in [false, true] {
            let ([mut old, _, mut c], mut b) = (group(), start(1, 3));
            empty_round(&mut b, [&mut old, &mut c]);
            assert!(!old.is_forgotten());
            if first_has_agreed {
                old.peer_has_agreed(1, id(&b));
            }
            empty_round(&mut start(2, 4), [&mut old, &mut b]);
            assert_eq!(old.is_forgotten(), !first_has_agreed);
        }
    }

    #[test]
    fn a_start_that_has_agreed_does_not_displace_its_twin_by_asking_again() {
        let ([mut a, mut b, mut old], mut new) = (group(), start(2, 3));
        empty_round(&mut new, [&mut a, &mut b]);
        let mut restarted = start(0, 4);
        empty_round(&mut restarted, [&mut b, &mut new]);
        old.probed(0, id(&restarted), Probe { nonce: 0, introduces_to: Some(id(&old)), number: 0 }).unwrap();
        old.ask(0, report(0, 0));
        ask(&mut old, &mut restarted, report(0, 0)).unwrap();
        assert!(restarted.knows(2, id(&new)) && old.waiting_for() == [0, 1]);
    }

    #[test]
    fn a_floor_that_nobody_holds_any_more_falls_only_when_all_have_answered_again() {
        let ([_, mut b, mut c], mut a) = (group(), start(0, 3));
        (0..2).for_each(|_| _ = round(&mut a, [&mut b, &mut c], [report(1, 9), report(1, 9)]));
        a.ask(2, report(1, 4));
        ask(&mut a, &mut b, report(1, 4)).unwrap();
        assert!(conclude(&mut a).is_none() && a.is_behind(at(4)));
        ask(&mut a, &mut c, report(1, 3)).unwrap();
        a.conclude();
        assert!(a.has_agreed() && !a.is_behind(at(4)));
        round(&mut a, [&mut b, &mut c], [report(1, 9), report(1, 9)]);
        assert!(a.asking.is_none() && !a.is_behind(at(4)), "and it never rises");
    }
}
