//! How the running members excuse a silent one, so that later starts need not hear it.
//!
//! A start hears all its peers because any one may be the last that has something. The rest can make that untrue:
//!
//! 1. Each syncs the **mark**, and from then on names no start of the silent member. So nothing more counts together
//!    with that member's word.
//! 2. Each syncs every other's vote, log and anchors, read after that one's mark. All of them must be running and
//!    caught up, and they must be a majority. Any change of a start or a number begins this step again.
//! 3. Once all have finished, any of them may write **excused**.
//!
//! A majority is as large as ever, so whatever is acknowledged afterwards is on a majority of the whole group, without the
//! excused. A member that finds its number raised starts again, as present, and must then hear all the rest.
//!
//! Every number is synced before it is given to [`Recovery::raise`].

use keelbox_ledger_client::Starts;
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use super::Recovery;
use crate::{Report, Standing, Standings, judgement::vetted_standings, protocol::Members};

/// The starts and numbers under which something was said.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    starts: Starts,
    standings: Standings,
}

/// How far the second step has come, under the present view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Exchange {
    /// The peers whose vote, log and anchors this start has synced.
    taken: Members,
    /// The peers that have said the same of all theirs.
    finished: Members,
}

/// A majority's logs are of another history than this disk's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this disk is of another history than a majority of its group")]
pub struct Outvoted;

impl Recovery {
    /// Gives a new start the numbers on its disk. Its own needs no sync, since every start makes the same of it.
    pub fn with_standings(self, on_disk: Standings) -> Self {
        Self { standings: on_disk.with_present(self.me), ..self }
    }

    pub fn standings(&self) -> &Standings {
        &self.standings
    }

    pub fn view(&self) -> View {
        View { starts: self.starts.clone(), standings: self.standings.clone() }
    }

    pub fn members_that_are(&self, standing: Standing) -> Members {
        (0..self.starts.members()).filter(|&member| self.standings.of(member) == standing).collect()
    }

    /// The peers whose answers and anchors a start must have.
    pub fn needed(&self) -> Members {
        let is_needed = |&peer: &usize| self.standings.of(peer) != Standing::Excused && peer != self.me;
        (0..self.starts.members()).filter(is_needed).collect::<Members>() - self.given_up
    }

    /// Whether its own number has risen since it began. It must then start again, and counts for nothing until it has.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// The number that `peer` has come back under, if that is news. It needs no proof: to hear one more is never unsafe.
    pub fn news_of_return(&self, peer: usize, theirs: &Standings) -> Option<Standings> {
        let mut standings = self.standings.clone();
        standings.lift(peer, theirs.number(peer));
        (standings != self.standings && standings.of(peer) == Standing::Present).then_some(standings)
    }

    /// The higher numbers in the reports of a survey, this replica's own among them, if there are any to believe.
    pub fn news_among(&self, reports: &[(usize, Report)]) -> Result<Option<Standings>, Outvoted> {
        let Some(mut standings) = vetted_standings(self.me, self.starts.members(), reports) else {
            return if self.has_agreed() { Ok(None) } else { Err(Outvoted) };
        };
        standings.merge(&self.standings);
        Ok(Some(standings).filter(|it| *it != self.standings))
    }

    /// Takes numbers that are on the disk. A start counts only under the number that it began with.
    pub fn raise(&mut self, synced: &Standings) {
        let is_raised = |&member: &usize| synced.number(member) > self.standings.number(member);
        let raised: Members = (0..self.starts.members()).filter(is_raised).collect();
        if raised.is_empty() {
            return;
        }
        self.standings.merge(synced);
        self.is_outdated |= raised.contains(self.me);
        for peer in raised.without(self.me).iter() {
            if self.standings.of(peer) == Standing::Present || !planted::is_on(Bug::MarkedIsStillNamed) {
                self.name(peer, None);
            }
        }
        (self.given_up, self.exchange) = (self.given_up - raised, Exchange::default());
        self.repeat_round();
    }

    /// The numbers with `silent` marked, unless the rest would be no majority.
    pub fn marking(&self, silent: Members) -> Option<Standings> {
        let present = self.members_that_are(Standing::Present);
        let are_peers = silent.iter().all(|member| member != self.me && member < self.starts.members());
        let may_mark = are_peers && self.is_majority(present - silent);
        may_mark.then(|| self.standings.clone().with_next(silent & present))
    }

    /// Obeys the operator's order to go on without `absent`, once they are marked. Each counts as a lost disk until it
    /// is excused. Returns whether this start skips them from now on, which one that has agreed does not.
    pub fn give_up(&mut self, absent: Members) -> bool {
        let is_marked = (absent & self.members_that_are(Standing::Present)).is_empty();
        if self.has_agreed() || !is_marked || self.marking(absent).is_none() {
            return false;
        }
        let given_up = self.given_up | (absent & self.members_that_are(Standing::Marked));
        if std::mem::replace(&mut self.given_up, given_up) != given_up {
            self.repeat_round();
        }
        true
    }

    /// The peers that take part in the second step, while any member is marked.
    pub fn partners(&self) -> Option<Members> {
        let rest = self.members_that_are(Standing::Present);
        let is_under_way = !self.members_that_are(Standing::Marked).is_empty() && self.is_majority(rest);
        (is_under_way && self.has_agreed() && !self.is_outdated).then_some(rest.without(self.me))
    }

    /// Notes that this start has synced what `peer` held, when both were caught up and had this view.
    pub fn took_from(&mut self, peer: usize, view: &View) {
        if *view == self.view() {
            self.exchange.taken = self.exchange.taken.with(peer);
        }
    }

    /// Whether it has done the second step under its present view.
    pub fn has_exchanged(&self) -> bool {
        self.are_all_partners(self.exchange.taken)
    }

    /// Takes a peer's word that it has done the second step under this view.
    pub fn peer_has_exchanged(&mut self, peer: usize, view: &View) {
        if *view == self.view() {
            self.exchange.finished = self.exchange.finished.with(peer);
        }
    }

    /// The numbers with the marked members excused, once all the rest have done the second step.
    pub fn excusing(&self) -> Option<Standings> {
        let is_done = self.has_exchanged() && self.are_all_partners(self.exchange.finished);
        is_done.then(|| self.standings.clone().with_next(self.members_that_are(Standing::Marked)))
    }

    fn are_all_partners(&self, peers: Members) -> bool {
        let is_enough = planted::is_on(Bug::MajorityExcuses) && self.is_majority(peers.with(self.me));
        self.partners().is_some_and(|partners| (partners - peers).is_empty() || is_enough)
    }

    fn is_majority(&self, members: Members) -> bool {
        2 * members.count() > self.starts.members()
    }
}
