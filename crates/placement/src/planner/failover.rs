//! Looking into tenants whose owners are in doubt, and taking those that [`takeover`](super::takeover) says to take.
//!
//! The ledger is asked about an owner once for all its tenants. Their heads are read meanwhile, so that a takeover
//! waits for only one answer.
//!
//! A host may inherit thousands of tenants, of which few have clients. Those go at once, and the idle ones a few at a
//! time, so that the outage and the neighbours' waits follow the busy tenants alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{Descriptor, Head, HostName, Placement, RunId, TenantName};
use keelbox_enclave::State;
use keelbox_ledger_client::RunState;
use keelbox_machine::Moment;

use super::{
    Action, Cause, Errand, Gauges, Job, Planner, Reading, Replacement, Succession, UNEASY_TICK,
    takeover::{Case, LedgerView},
};
use crate::{
    choose::succeed,
    view::{RECOVERY, View, cohorts::Tenant, liveness::HEARTBEAT, tenants::Held},
};

/// A copy that no owner has claimed for this long may have a newer head, so the ledger is asked.
const UNCLAIMED: Duration = Duration::from_secs(1);
/// The longest pause between two questions about an owner in doubt. It grows with the length of the doubt.
const RECHECK: Duration = Duration::from_secs(1);
/// How long the ledger's answer is acted on.
const FRESH: Duration = Duration::from_millis(1500);
/// The pause after a takeover that failed.
pub(super) const RETRY: Duration = Duration::from_millis(500);

/// A host with no more copies than this sees to them all at once.
const FEW_COPIES: usize = 512;
/// Idle tenants whose heads are being read, and again that are being taken. Each takes a round trip or two to the ledger.
/// The first is for a cell that has clients to disturb.
const IDLE_AT_ONCE: (usize, usize) = (32, 256);
/// One that takes longer than this gives its place to the next.
const IDLE_TURN: Duration = Duration::from_secs(1);
/// Idle tenants are left for this long once an owner is found lost. A waiting client has to be heard of, and after the
/// fence its relay has to find the heir and dial it. One slow packet or sync would put that behind hundreds of idle tenants.
const HEAD_START: Duration = Duration::from_millis(250);

/// The idle tenants that something is under way for, and since when.
#[derive(Default)]
pub(super) struct Window(BTreeMap<TenantName, Moment>);

impl Window {
    fn has_room(&mut self, view: &View) -> bool {
        self.0.retain(|_, began| view.now - *began < IDLE_TURN);
        self.0.len() < if view.tenants.is_any_wanted() { IDLE_AT_ONCE.0 } else { IDLE_AT_ONCE.1 }
    }

    pub fn end(&mut self, name: &TenantName) {
        self.0.remove(name);
    }
}

/// What is in doubt about the tenants in one situation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    Nothing,
    /// No owner claims them, so they may have newer heads.
    Unclaimed,
    /// They may be about to change hands, or have just done so.
    Parted,
    /// This host should take them.
    Lost {
        cause: Cause,
        bar: bool,
    },
}

/// The questions to one ledger group about one process.
struct Inquiry {
    began: Moment,
    /// Never, while one is under way.
    due: Moment,
    answer: Option<(RunState, Moment)>,
    is_needed: bool,
    /// When this host was first due to take one of the process's tenants.
    lost_since: Option<Moment>,
}

#[derive(Default)]
pub(super) struct Failover {
    inquiries: BTreeMap<(usize, RunId), Inquiry>,
    reading: BTreeSet<Tenant>,
    /// The heads that have been read for the generations that are held, and when.
    heads: BTreeMap<Tenant, (Head, Moment)>,
    idle_reads: Window,
    pub idle_takeovers: Window,
    /// When this host last began to take an idle tenant for which it is first in turn.
    took_idle: Moment,
}

fn pause_after(doubt: Duration) -> Duration {
    (doubt / 16).clamp(UNEASY_TICK / 2, RECHECK)
}

impl Failover {
    pub fn is_uneasy(&self, now: Moment) -> bool {
        self.inquiries.values().any(|inquiry| now - inquiry.began < 2 * RECHECK)
    }

    pub fn note_run(&mut self, group: usize, run: RunId, state: Option<RunState>, now: Moment) {
        let inquiry = self.inquiries.get_mut(&(group, run)).expect("an inquiry outlasts its question");
        // A link that was hung up stays so, and one more question would only be in the way of the fences.
        let least = if state.is_some_and(|it| it.hung_up) { 2 * HEARTBEAT } else { Duration::ZERO };
        (inquiry.answer, inquiry.due) =
            (state.map(|state| (state, now)), now + pause_after(now - inquiry.began).max(least));
    }

    pub fn forget_stale_head(&mut self, tenant: &Tenant, view: &View) {
        let held = view.tenants.held.get(tenant).map(|held| &held.head.fence);
        if self.heads.get(tenant).is_some_and(|(head, _)| Some(&head.fence) != held) {
            self.heads.remove(tenant);
        }
    }

    fn window(&mut self, doubt: Doubt) -> &mut Window {
        if matches!(doubt, Doubt::Lost { .. }) { &mut self.idle_takeovers } else { &mut self.idle_reads }
    }

    fn is_in_head_start(&self, held: &Held, now: Moment) -> bool {
        let inquiry = self.inquiries.get(&(held.lineup.group, held.lineup.owner.run));
        inquiry.and_then(|it| it.lost_since).is_some_and(|since| now - since < HEAD_START)
    }

    fn doubt(&mut self, view: &View, held: &Held) -> Doubt {
        let (lineup, now) = (&held.lineup, view.now);
        if lineup.owner.run == view.me.run {
            // An owner that reaches no mirror has only the ledger to tell it that it has been replaced.
            let is_missed = |mirror| view.missed_for(mirror).is_some();
            let is_alone = !lineup.mirrors.is_empty() && lineup.mirrors.iter().all(is_missed);
            return if held.is_shipped && is_alone { Doubt::Parted } else { Doubt::Nothing };
        }
        let (case, calm) =
            (Case::new(view, lineup), if held.is_claimed { Doubt::Nothing } else { Doubt::Unclaimed });
        if !held.was_claimed && view.expects(&lineup.owner.host) || !case.is_suspicious() {
            return calm;
        }
        let new = Inquiry { began: now, due: now, answer: None, is_needed: true, lost_since: None };
        let inquiry = self.inquiries.entry((lineup.group, lineup.owner.run)).or_insert(new);
        inquiry.is_needed = true;
        let lost = inquiry.answer.filter(|(_, at)| now - *at < FRESH).and_then(|(run, _)| {
            let heard_for = view.health.heard_for(lineup.group, now);
            let cause =
                case.decide(LedgerView { run_silence: run.silence, hung_up: run.hung_up, heard_for })?;
            // A port's silence may be that of an earlier process. One that has just fenced is still dialling its mirrors.
            if cause == Cause::CutOffFromHosts && now - inquiry.began < view.liveness.timeout() {
                return None;
            }
            // An owner that the ledger still hears may still be sending anchors, which would leave the fence no gap.
            Some(Doubt::Lost {
                cause,
                bar: cause == Cause::CutOffFromLedger && run.silence < view.liveness.timeout(),
            })
        });
        if lost.is_some() {
            inquiry.lost_since.get_or_insert(now);
        }
        lost.filter(|_| !view.health.vitals.is_leaving).unwrap_or(if case.is_missed() {
            Doubt::Parted
        } else {
            calm
        })
    }
}

impl Planner {
    pub(super) fn fail_over(&mut self, gauges: &dyn Gauges) {
        let (view, failover, now) = (&self.view, &mut self.failover, self.view.now);
        let mut doubts = Vec::from_iter(
            view.tenants.held.iter().map(|(held, _)| (held.clone(), failover.doubt(view, held))),
        );
        failover.inquiries.retain(|&(group, run), inquiry| {
            let is_needed = std::mem::take(&mut inquiry.is_needed);
            if is_needed && inquiry.due <= now {
                inquiry.due = Moment::NEVER;
                self.actions.push(Action::AskRun(group, run));
            }
            is_needed || inquiry.due == Moment::NEVER
        });
        doubts.sort_by_key(|(held, doubt)| (!held.is_wanted, *doubt == Doubt::Unclaimed));
        for (held, doubt) in doubts {
            self.view.tenants.held.judge(&held, &doubt, now);
            if doubt != Doubt::Nothing {
                self.look_into_cohort(&held, doubt, gauges);
            }
        }
    }

    fn look_into_cohort(&mut self, held: &Held, doubt: Doubt, gauges: &dyn Gauges) {
        let (view, now) = (&self.view, self.view.now);
        let is_paced = !held.is_wanted && view.tenants.held.len() > FEW_COPIES;
        let turn = Case::new(view, &held.lineup).turn().filter(|_| matches!(doubt, Doubt::Lost { .. }));
        // An earlier holder needs about as long for its idle tenants as this host does for its own.
        if is_paced && turn > Some(0) && now - self.failover.took_idle < view.liveness.timeout() {
            return;
        }
        if is_paced && turn.is_some() && self.failover.is_in_head_start(held, now) {
            return;
        }
        while (!is_paced || self.failover.window(doubt).has_room(&self.view))
            && let Some((tenant, head)) = self.view.tenants.held.next_due(held, now)
        {
            let actions = self.actions.len();
            let due = self.look_into(&tenant, head, held, doubt, gauges);
            if is_paced && self.actions.len() > actions {
                self.failover.window(doubt).0.insert(tenant.0.clone(), now);
                self.failover.took_idle = if turn == Some(0) { now } else { self.failover.took_idle };
            }
            self.view.tenants.held.look_again(&tenant, due);
        }
    }

    /// Returns when to look again. Never, if an event will say.
    fn look_into(
        &mut self,
        tenant: &Tenant,
        head: Head,
        held: &Held,
        doubt: Doubt,
        gauges: &dyn Gauges,
    ) -> Moment {
        let (name, now) = (&tenant.0, self.view.now);
        // A tenant of this host that has not been lost to a clone is being booted already.
        if !held.is_shipped
            && held.lineup.owner.host == self.view.me.host
            && gauges.state(name) != Some(State::Fenced)
        {
            return now + HEARTBEAT.max(self.between_looks());
        }
        let has_head = self.failover.heads.get(tenant).is_some_and(|(_, at)| now - *at < FRESH);
        let can_take = has_head && matches!(doubt, Doubt::Lost { .. });
        match doubt {
            _ if self.failover.reading.contains(tenant) && !can_take => {}
            Doubt::Unclaimed if self.unchanged_for(tenant) < UNCLAIMED => {
                return self.in_about(self.between_looks()) + (UNCLAIMED - self.unchanged_for(tenant));
            }
            Doubt::Lost { .. } if self.busy.contains_key(name) => {}
            Doubt::Lost { cause, bar } => {
                let read = self.failover.heads.remove(tenant).filter(|(_, at)| now - *at < FRESH);
                let is_clones = held.lineup.owner.host == self.view.me.host;
                let placement = if is_clones {
                    held.lineup.placement.clone()
                } else {
                    self.view.placement_after_loss(&held.lineup)
                };
                let (newest, succession) =
                    (read.map(|(head, _)| head), self.succession(head.descriptor(), placement));
                self.start(head, Errand::Takeover, Job::TakeOver { cause, newest, bar, succession });
            }
            _ => {
                self.failover.reading.insert(tenant.clone());
                self.actions.push(Action::ReadHead(head));
            }
        }
        Moment::NEVER
    }

    fn unchanged_for(&self, tenant: &Tenant) -> Duration {
        self.view.tenants.held.get(tenant).map_or(Duration::ZERO, |held| self.view.now - held.since)
    }

    pub(super) fn note_head(&mut self, tenant: &Tenant, reading: Reading) {
        assert!(self.failover.reading.remove(tenant), "only a head that was asked for is read");
        self.failover.idle_reads.end(&tenant.0);
        let (view, now) = (&self.view, self.view.now);
        let Some(held) = view.tenants.held.get(tenant) else { return };
        let pause = match (view.tenants.held.verdict_on(tenant), &reading) {
            (_, Reading::Unknown) => Some(RECOVERY),
            (None | Some(Doubt::Lost { .. }), Reading::Newest(_)) => None,
            (Some(Doubt::Parted), Reading::Newest(_)) => {
                let missed_for = held.situation.lineup.holders().filter_map(|it| view.missed_for(it)).min();
                Some(pause_after(missed_for.unwrap_or_default()).max(HEARTBEAT))
            }
            // The reading may have brought a new generation, whose owner is lost too.
            (None | Some(Doubt::Lost { .. }), Reading::Other) => Some(pause_after(now - held.since)),
            _ => Some(RECHECK),
        };
        let due = pause.map_or(now, |pause| now + pause.max(self.between_looks()));
        self.view.tenants.held.look_again(tenant, due);
        if let Reading::Newest(head) = reading {
            self.failover.heads.insert(tenant.clone(), (head, now));
            self.failover.forget_stale_head(tenant, &self.view);
        }
    }

    /// How this host becomes the owner of a tenant that it holds.
    pub fn succession(&mut self, held: &Descriptor, mut placement: Placement) -> Succession {
        // A tenant that comes for good is one more for this host's mirrors to share.
        let turn = placement.home.is_none().then(|| self.view.hosts.next_turn());
        let view = &self.view;
        placement.home.take_if(|home| *home == view.me.host);
        let mut next = Descriptor { owner: view.me.clone(), ..held.clone() };
        succeed(&mut next, &held.owner.host);
        // A mirror that was lost with the owner may have sent its last heartbeat a little later.
        let is_lost = |it: &HostName| view.missed_for(it).is_some() || view.liveness.is_late(it, view.at);
        let stand_in = view.mirror_to_replace(&next.mirrors, is_lost).map(|lost| {
            let mut spares = view.spares(&next.mirrors);
            // The tenant may grow, so the first that could hold its quota is best.
            spares.sort_by_key(|it| {
                view.status_of(it).map(|it| held.quota_bytes.saturating_sub(it.room_bytes))
            });
            spares.sort_by_key(|it| view.hosts.shares_a_zone(it, [&view.me.host]));
            Replacement { old: Some(lost.clone()), spares }
        });
        Succession { placement, turn, stand_in: stand_in.filter(|it| !it.spares.is_empty()) }
    }
}
