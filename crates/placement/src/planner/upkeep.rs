//! An owner's round: which of its tenants get their [remedies](super::remedies) now.

use std::time::Duration;

use keelbox_chain::{HostName, TenantName};
use keelbox_machine::Moment;

use super::{
    Action, Change, Errand, Gauges, Job, Planner, Replacement,
    budget::Work,
    remedies::{LOST_MIRRORS, Remedies, Remedy, Urgency, is_astray, remedies},
    setbacks::URGENT_PAUSE,
};
use crate::{
    choose::order_mirrors,
    view::{cohorts::Tenant, tenants::Owned},
};

/// Handovers that one host runs at once to any other, and the amendments that it starts in a round for tenants that take writes.
pub(crate) const HANDOVERS_AT_ONCE: usize = 16;
const AMENDMENTS_PER_ROUND: usize = 32;
/// The tenants that a host copies into its cell at a time.
const JOINING_AT_ONCE: usize = 2;
/// An amendment that fails may have paused the tenant, so the next try waits.
const RETRY: Duration = Duration::from_secs(3);

/// How much more may be started in this round.
struct Round {
    amendments: usize,
    /// One tenant a round starts on its way into the cell, so few are paused at once.
    may_join: bool,
}

enum Fit {
    Now(Errand, Job),
    /// The round has no room for it, nor then for the rest of its cohort.
    Later,
}

impl Planner {
    pub(super) fn keep_up(&mut self, gauges: &dyn Gauges) {
        let tenants = self.view.tenants.owned.len();
        self.view.all_turns = self.budget.turn(Work::Adds, 0, tenants) * tenants as u32;
        let (view, owned) = (&self.view, &self.view.tenants.owned);
        self.backlog.review(view, self.busy.is_empty());
        let is_joining = |it: &Owned| {
            is_astray(view, it)
                && view.hosts.mirrors().iter().any(|host| it.progress.catching_up.contains(host))
        };
        let mut round =
            Round { amendments: AMENDMENTS_PER_ROUND, may_join: owned.count(is_joining) < JOINING_AT_ONCE };
        let mut cohorts = Vec::from_iter(owned.iter().map(|(it, _)| (it.clone(), remedies(view, it))));
        cohorts.sort_by_key(|(owned, remedies)| {
            let stays = !matches!(remedies.steps.first(), Some(Remedy::GoHome(home)) if owned.lineup.is_held_by(home));
            (owned.progress.writable, stays, owned.progress.whole.len())
        });
        for (owned, remedies) in cohorts {
            owned.lineup.placement.home.iter().for_each(|home| self.ask_status(home));
            self.view.tenants.owned.judge(&owned, &remedies, self.view.now);
            if remedies != Remedies::default() {
                self.treat(&owned, &remedies, &mut round, gauges);
            }
        }
    }

    fn treat(&mut self, owned: &Owned, remedies: &Remedies, round: &mut Round, gauges: &dyn Gauges) {
        while let Some((tenant, head)) = self.view.tenants.owned.next_due(owned, self.view.now) {
            let is_busy = self.busy.contains_key(&tenant.0);
            if remedies.gives_up_writes {
                let has_heard = owned.lineup.others().any(|holder| self.view.liveness.has_heard(holder));
                self.actions.push(Action::GiveUpWrites { name: tenant.0.clone(), if_anchored: !has_heard });
            }
            let mut steps = remedies.steps.iter().filter(|_| !is_busy);
            match steps.find_map(|remedy| self.fit(&tenant, owned, remedy, round, gauges)) {
                Some(Fit::Later) => return,
                Some(Fit::Now(errand, job)) => {
                    assert!(self.view.health.hears_leader(owned.lineup.group), "a drain needs a leader");
                    self.start(head, errand, job);
                }
                None => {}
            }
            // The end of its job makes it due.
            let awaits_job = self.busy.contains_key(&tenant.0) && !remedies.gives_up_writes;
            let due = if awaits_job { Moment::NEVER } else { self.view.now + self.between_looks() };
            self.view.tenants.owned.look_again(&tenant, due);
        }
    }

    /// `None` if the remedy is not for this tenant, as it is too large or has just failed at it.
    fn fit(
        &mut self,
        tenant: &Tenant,
        owned: &Owned,
        remedy: &Remedy,
        round: &mut Round,
        gauges: &dyn Gauges,
    ) -> Option<Fit> {
        let (view, lineup, name, now) = (&self.view, &owned.lineup, &tenant.0, self.view.now);
        let bytes = gauges.bytes(tenant);
        // The host itself has the last word.
        let has_room = |host: &&HostName| {
            lineup.is_held_by(host) || view.status_of(host).is_some_and(|status| bytes <= status.room_bytes)
        };
        let hand_over = |to: &HostName, placement| match self.handovers.get(to) {
            Some(HANDOVERS_AT_ONCE..) => Fit::Later,
            _ => Fit::Now(
                Errand::Handover(to.clone()),
                Job::HandOver { to: to.clone(), placement, limit: None },
            ),
        };
        let (mut change, copies, is_urgent) = match remedy {
            Remedy::Leave(heirs) => {
                let last_try = |heir: &&HostName| self.setbacks.last(&((*heir).clone(), Some(name.clone())));
                let to = heirs.iter().filter(has_room).min_by_key(last_try)?;
                let placement = view.placement_after_loss(lineup);
                let escapes = view.health.escapes_at_once(now).filter(|_| owned.progress.whole.contains(to));
                return self.may_try(to, name, URGENT_PAUSE).then(|| match escapes {
                    None => hand_over(to, placement),
                    Some(most) if self.handovers.get(to) >= Some(&most) => Fit::Later,
                    Some(_) => {
                        Fit::Now(Errand::Handover(to.clone()), Job::Escape { to: to.clone(), placement })
                    }
                });
            }
            Remedy::GoHome(home) => {
                let is_due = has_room(&home) && self.may_try(home, name, view.status_of(home)?.well_for);
                return match is_due.then(|| hand_over(home, lineup.placement.clone()))? {
                    Fit::Later => Some(Fit::Later),
                    fit => {
                        let is_retry = self.setbacks.last(&(home.clone(), Some(name.clone()))).is_some();
                        let work = if lineup.is_held_by(home) { Work::Returns } else { Work::Adds };
                        self.take_turn(work, std::slice::from_ref(home), is_retry)?
                            .then_some(fit)
                            .or(Some(Fit::Later))
                    }
                };
            }
            Remedy::Replace(_, Urgency::IfStalled)
                if gauges.stalled_for(name) < Some(LOST_MIRRORS) && !gauges.has_full_mirrors(name) =>
            {
                return None;
            }
            Remedy::Replace(Replacement { old, spares }, urgency) => {
                let spares = Vec::from_iter(spares.iter().filter(has_room).cloned());
                let copies = usize::from(!lineup.is_held_by(spares.first()?));
                (
                    Change::Replace(Replacement { old: old.clone(), spares }),
                    copies,
                    *urgency != Urgency::InTurn,
                )
            }
            Remedy::Join(cell) if round.may_join && cell.iter().all(|host| has_room(&host)) => (
                Change::Widen(cell.clone()),
                cell.iter().filter(|host| !lineup.is_held_by(host)).count(),
                false,
            ),
            // Dropping a former holder need not wait for that.
            Remedy::Join(_) => return (!round.may_join && lineup.former.is_empty()).then_some(Fit::Later),
            // A mirror that has died counts as whole until its link is given up, which a slow network puts off.
            Remedy::Narrow(Change::Narrow { whole, .. })
                if whole.iter().any(|it| view.missed_for(it).is_some()) =>
            {
                return None;
            }
            Remedy::Narrow(change) => (change.clone(), 0, false),
        };
        if !self.may_try(&view.me.host, name, RETRY) {
            return None;
        }
        if !is_urgent && (round.amendments == 0 || copies > 0 && !self.backlog.has_room(now)) {
            return Some(Fit::Later);
        }
        if !is_urgent && owned.progress.writable {
            let is_retry = self.setbacks.last(&(view.me.host.clone(), Some(name.clone()))).is_some();
            let (work, to) = match &change {
                Change::Replace(Replacement { spares, .. }) => (Work::Adds, &spares[..1]),
                Change::Widen(cell) => (Work::Adds, &cell[..]),
                Change::Narrow { .. } => (Work::Relieves, &[][..]),
            };
            if !self.take_turn(work, to, is_retry)? {
                return Some(Fit::Later);
            }
        }
        round.amendments = round.amendments.saturating_sub(1);
        self.backlog.add(bytes * copies as u64, now);
        match &mut change {
            Change::Narrow { mirrors, .. } => order_mirrors(mirrors, self.view.hosts.next_turn()),
            Change::Widen(_) => round.may_join = false,
            Change::Replace(_) => {}
        }
        // With no mirror to answer them, the writes under way would hold a drain up for seconds.
        Some(Fit::Now(Errand::Amendment, Job::Amend { change, drain: owned.progress.writable && !is_urgent }))
    }

    /// Whether there was a turn for work that falls `to` these hosts. `None` for a retry that must let others pass.
    pub(super) fn take_turn(&mut self, work: Work, to: &[HostName], is_retry: bool) -> Option<bool> {
        let view = &self.view;
        if !self.budget.has_turn(is_retry, view.now) {
            return (!self.budget.has_turn(false, view.now)).then_some(false);
        }
        let theirs = to.iter().filter_map(|host| view.strain_of(host)).map(|it| it.pressure).max();
        self.budget.take(work, theirs.unwrap_or(0), view.tenants.owned.len(), view.now);
        Some(true)
    }

    fn may_try(&self, host: &HostName, name: &TenantName, longest: Duration) -> bool {
        self.setbacks.is_due(&(host.clone(), Some(name.clone())), longest, self.view.now)
    }
}
