//! Faults, starts and excusing. This stands for the replica's shell around the real `Recovery`.

use std::sync::Arc;

use keelbox_ledger::{Judgement, Outvoted, Probe, Standing, Standings};
use keelbox_ledger_client::protocol::{Members, Term};
use keelbox_machine::planted::Bug;

use super::{
    Excuses, Flaw, Found, State,
    process::{Disk, Process, Role, Row, Write},
};
use crate::{require, spend};

impl State {
    /// The members that have a bad disk, or run twice.
    pub(super) fn bad(&self, members: usize) -> Members {
        let bad = self.processes.iter().enumerate().filter(|(at, it)| it.is_bad || *at >= members);
        bad.map(|(_, it)| it.member).collect()
    }

    fn given_up(&self) -> Members {
        let skipped =
            |it: &Arc<Process>| it.recovery.members_that_are(Standing::Marked) - it.recovery.needed();
        self.processes.iter().map(skipped).fold(Members::default(), |all, more| all | more)
    }

    fn fresh_count(&self, member: usize) -> u16 {
        self.processes.iter().filter(|it| it.member == member).map(|it| it.count() + 1).max().unwrap_or(0)
    }
}

impl Excuses {
    fn may_go_bad(&self, state: &State, members: Members) -> bool {
        self.losses_are_known || !self.is_majority(state.bad(self.members) | state.given_up() | members)
    }

    fn find(&self, state: &State, me: usize, found: Found) -> Option<Disk> {
        let Process { member, disk, .. } = &*state.processes[me];
        require(found == Found::AllItWrote || self.may_go_bad(state, Members::default().with(*member)))?;
        Some(match found {
            Found::AllItWrote if self.has(Flaw::NumbersInMemory) => {
                Disk { standings: state.backups[*member].standings.clone(), ..disk.clone() }
            }
            Found::AllItWrote => disk.clone(),
            Found::Empty => Disk::empty(),
            Found::Old => (*state.backups[*member]).clone(),
            Found::Rival => {
                let (vote, next) = (Term { number: 1, member: 0 }, (member + 1) % self.members);
                let mut standings = disk.standings.clone();
                while standings.of(next) != Standing::Excused {
                    standings = standings.with_next(Members::default().with(next));
                }
                Disk { vote, log: vec![(vote, Write::Foreign)], committed: 1, standings, ..Disk::default() }
            }
        })
    }

    pub(super) fn start(&self, state: &mut State, me: usize, disk: Disk, is_bad: bool) {
        let member = state.processes[me].member;
        let is_bad = is_bad || state.processes[me].is_bad;
        state.processes[me] =
            Process::start(member, self.members, state.fresh_count(member), disk, is_bad).into();
    }

    pub(super) fn start_again(&self, state: &mut State, me: usize) {
        self.start(state, me, state.processes[me].disk.clone(), false);
    }

    pub(super) fn restart(&self, state: &mut State, me: usize, found: Found) -> Option<()> {
        let disk = self.find(state, me, found)?;
        spend(&mut state.left.restarts)?;
        self.start(state, me, disk, found != Found::AllItWrote);
        Some(())
    }

    pub(super) fn start_twin(&self, state: &mut State, me: usize, found: Found) -> Option<()> {
        require(me < self.members && state.processes[self.members..].iter().all(|it| it.member != me))?;
        let disk = self.find(state, me, found)?;
        spend(&mut state.left.twins)?;
        state.processes.push(Process::start(me, self.members, state.fresh_count(me), disk, true).into());
        Some(())
    }

    /// Syncs the numbers, and then takes them.
    pub(super) fn raise(&self, state: &mut State, me: usize, standings: &Standings) {
        let it = state.process(me);
        it.disk.standings.merge(standings);
        it.recovery.raise(standings);
        if it.recovery.is_forgotten() {
            self.start_again(state, me);
        }
    }

    pub(super) fn give_up(&self, state: &mut State, me: usize, absent: Members) -> Option<()> {
        let marked = state.processes[me].recovery.marking(absent)?;
        require(self.may_go_bad(state, absent))?;
        spend(&mut state.left.orders)?;
        self.raise(state, me, &marked);
        state.process(me).recovery.give_up(absent);
        Some(())
    }

    /// Lets a probe in at `peer`. A start that is told of its replacement goes on, as if the answer had been lost.
    fn admit(&self, state: &mut State, me: usize, peer: usize, probe: Probe) -> bool {
        let (member, id) = (state.processes[me].member, state.processes[me].id);
        let recovery = &mut state.process(peer).recovery;
        let (is_let_in, is_forgotten) = (recovery.probed(member, id, probe).is_ok(), recovery.is_forgotten());
        if is_let_in && is_forgotten {
            self.start_again(state, peer);
        }
        is_let_in && !is_forgotten
    }

    /// Asks once more if the first answer only told it which start to name.
    pub(super) fn probe(&self, state: &mut State, me: usize, peer: usize) -> Option<()> {
        for _ in 0..2 {
            let Some(probe) = state.processes[me].recovery.probe_for(state.processes[peer].member) else {
                break;
            };
            if !self.admit(state, me, peer, probe) {
                break;
            }
            let peer = state.processes[peer].clone();
            state.process(me).recovery.answered(
                peer.member,
                probe.nonce,
                peer.recovery.starts(),
                peer.report(),
            );
        }
        if state.processes[me].recovery.waiting_for().is_empty() {
            self.conclude(state, me);
        }
        Some(())
    }

    fn conclude(&self, state: &mut State, me: usize) {
        let it = state.process(me);
        match it.recovery.conclude() {
            Some(Judgement::Join(admission)) => {
                it.disk.is_lost |= it.recovery.has_lost_disk();
                it.disk.vote = it.disk.vote.max(admission.vote);
                it.disk.log.truncate(admission.end as usize - 1);
                it.disk.committed = it.disk.committed.max(admission.committed as usize - 1);
                (it.to_take_over, it.counted) = (it.recovery.needed(), Some(it.recovery.starts().clone()));
            }
            Some(Judgement::Outvoted) => self.start(state, me, Disk::empty(), true),
            _ if it.is_running() => {}
            None if it.recovery.has_agreed() && it.recovery.lost_majority().is_none() => {
                it.to_take_over = it.recovery.needed();
            }
            Some(Judgement::Undecided(_)) | None => it.begin_round(),
        }
    }

    pub(super) fn survey(&self, state: &mut State, me: usize, peers: Members) -> Option<()> {
        let report = |at: usize| (state.processes[at].member, state.processes[at].report());
        match state.processes[me].recovery.news_among(&Vec::from_iter(peers.with(me).iter().map(report))) {
            Ok(news) => self.raise(state, me, &news?),
            Err(Outvoted) => self.start(state, me, Disk::empty(), true),
        }
        Some(())
    }

    pub(super) fn take_over(&self, state: &mut State, me: usize, peer: usize) -> Option<()> {
        let peer = state.processes[peer].clone();
        let it = state.process(me);
        it.disk.keep(peer.disk.kept);
        it.to_take_over = it.to_take_over.without(peer.member);
        if it.to_take_over.is_empty() {
            if it.counted.take().as_ref() == Some(it.recovery.starts()) {
                it.role = Role::Follower;
            } else {
                it.counted = Some(it.recovery.starts().clone());
                it.begin_round();
            }
        }
        Some(())
    }

    /// Whether it may take part in the second step of an excusing.
    pub(super) fn is_sound(&self, it: &Process) -> bool {
        it.is_running() && (!it.is_behind() || self.has(Flaw::ExcusesWhileBehind))
    }

    /// The product reads the peer's log after its anchors, which can only find more.
    pub(super) fn exchange(&self, state: &mut State, me: usize, peer: usize) -> Option<()> {
        let (peer, view) = (state.processes[peer].clone(), state.processes[me].recovery.view());
        let is_new = state.processes[me].owed.iter().all(|it| it.0 != peer.member || it.1 != view);
        require(is_new && peer.recovery.view() == view)?;
        let it = state.process(me);
        let strip =
            |row: Row| if self.has(Flaw::ExchangeDropsCargo) { Row { word: row.slot, ..row } } else { row };
        it.disk
            .keep(peer.disk.kept.map(strip).filter(|_| !self.has(Flaw::Planted(Bug::ExcusesWithoutAnchors))));
        let vote = if self.has(Flaw::ExcusesWithoutVote) { Term::default() } else { peer.disk.vote };
        let last = peer.disk.last().filter(|_| !self.has(Flaw::ExcusesWithoutLog));
        it.owed.retain(|owed| owed.0 != peer.member);
        it.owed.push((peer.member, view, vote, last));
        it.owed.sort_by_key(|owed| owed.0);
        Some(())
    }

    /// What follows at once from a step. Word that a start has agreed reaches all, since that keeps the most starts alive.
    pub(super) fn settle(&self, state: &mut State) {
        let agreed = state.processes.iter().filter(|it| it.recovery.has_agreed());
        let agreed = Vec::from_iter(agreed.map(|it| (it.member, it.id)));
        for at in 0..state.processes.len() {
            let committed = state.committed.len();
            let it = state.process(at);
            agreed.iter().for_each(|&(member, id)| it.recovery.peer_has_agreed(member, id));
            if it.is_running() && !it.is_behind() {
                (it.is_bad, it.disk.is_lost) = (false, false);
            }
            it.is_witness |= it.is_running() && it.disk.committed >= committed;
            let Process { owed, disk, recovery, .. } = it;
            for (peer, view, ..) in owed.extract_if(.., |it| disk.vote >= it.2 && disk.last() >= it.3) {
                recovery.took_from(peer, &view);
            }
        }
    }
}
