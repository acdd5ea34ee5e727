//! Whether to take a tenant from its owner. No I/O.
//!
//! It takes two witnesses: this host, and the ledger or the tenant's other mirrors. So a partition between two
//! hosts moves nothing, and neither does an election. A witness counts only if it was in touch before the trouble
//! began, so nothing moves as a wider outage ends. Holders take turns, so that they seldom race.

use std::time::Duration;

use keelbox_chain::HostName;
use tokio::time::Instant;

use super::Cause;
use crate::view::{
    RECOVERY, View,
    liveness::{Endpoint, Heartbeat, Liveness, Opinion},
    tenants::Lineup,
};

/// The time that a supervisor gets to start a killed process again, or to kill the rest of the fleet too.
const CLOSED_GRACE: Duration = Duration::from_millis(60);
/// The wait for a host that has started again: its new process boots the tenant or hands it over. It counts from
/// the last tenant that did boot.
const RESTART_GRACE: Duration = Duration::from_secs(5);

/// What the tenant's ledger group has just said of the owner.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LedgerView {
    /// Since it heard the process that the fence names.
    pub run_silence: Duration,
    /// That process's link was closed from its end.
    pub hung_up: bool,
    /// For how long this host has heard the group without a break.
    pub heard_for: Duration,
}

/// The tenants of one lineup, as one of their holders sees them.
pub(crate) struct Case<'a> {
    lineup: &'a Lineup,
    me: &'a HostName,
    is_willing: bool,
    liveness: &'a Liveness,
    now: Instant,
}

impl<'a> Case<'a> {
    pub fn new(view: &'a View, lineup: &'a Lineup) -> Self {
        Self {
            lineup,
            me: &view.me.host,
            is_willing: view.am_willing(),
            liveness: &view.liveness,
            now: view.at,
        }
    }

    pub fn is_missed(&self) -> bool {
        self.owner().missed_for().is_some()
    }

    /// Whether it is worth asking the ledger.
    pub fn is_suspicious(&self) -> bool {
        match self.owner() {
            Opinion::Alive(heartbeat, _) => {
                heartbeat.run != self.lineup.owner.run
                    || heartbeat.deafness(self.lineup.group).is_some()
                    || self.missed_by(heartbeat, self.me).is_some()
            }
            Opinion::Unknown => false,
            Opinion::Silent(_) | Opinion::Closed(_) => true,
        }
    }

    /// Why this host should take the tenant now, if it should.
    pub fn decide(&self, ledger: LedgerView) -> Option<Cause> {
        let (cause, overdue) = self.lost(ledger).or_else(|| self.cut_off(ledger))?;
        (overdue >= self.liveness.timeout() * self.turn()?).then_some(cause)
    }

    /// Whether the owner's port has closed, and a supervisor may still be about to open it again. Only a later refusal
    /// ends the grace, since a process that has started takes some round trips to be heard.
    fn is_in_grace(&self) -> bool {
        let is_recent = matches!(self.owner(), Opinion::Closed(length) if length < self.liveness.timeout());
        is_recent && self.liveness.refused_for(&Endpoint::from(&self.lineup.owner)) < CLOSED_GRACE
    }

    fn owner(&self) -> Opinion<'_> {
        self.liveness.opinion(&Endpoint::from(&self.lineup.owner), self.now)
    }

    fn missed_by(&self, heartbeat: &Heartbeat, host: &HostName) -> Option<Duration> {
        self.liveness.missed_by(heartbeat, host, self.now)
    }

    /// Whether the owner's process is gone or hung, and for how long past the wait.
    fn lost(&self, ledger: LedgerView) -> Option<(Cause, Duration)> {
        let timeout = self.liveness.timeout();
        let is_gone = ledger.hung_up || ledger.run_silence >= timeout;
        match self.owner() {
            Opinion::Closed(length) if is_gone && !self.is_in_grace() => {
                let grace = if self.is_fleet_stopping() { timeout * 2 } else { CLOSED_GRACE };
                Some((Cause::Dead, length.checked_sub(grace)?))
            }
            Opinion::Alive(heartbeat, length) if heartbeat.run != self.lineup.owner.run && is_gone => {
                let idle = self.liveness.since_last_boot(&Endpoint::from(&self.lineup.owner), self.now);
                Some((Cause::Dead, length.min(idle).checked_sub(RESTART_GRACE)?))
            }
            Opinion::Silent(length) if outlasts(ledger.heard_for, length) => {
                Some((Cause::Silent, length.min(ledger.run_silence).checked_sub(timeout)?))
            }
            _ => None,
        }
    }

    /// Most neighbours' ports have closed, as they do when a whole fleet is being restarted.
    fn is_fleet_stopping(&self) -> bool {
        let is_closed = |(_, opinion): &(_, Opinion)| matches!(opinion, Opinion::Closed(_));
        let closed = self.liveness.opinions(self.now).filter(is_closed).count();
        closed >= 2 && closed * 2 > self.liveness.opinions(self.now).count()
    }

    /// Whether the owner runs and cannot write, and for how long past the wait.
    fn cut_off(&self, ledger: LedgerView) -> Option<(Cause, Duration)> {
        let timeout = self.liveness.timeout();
        // Longer than for a hang, as it takes only a few lost packets on one link to look like this.
        let patience = timeout * 5 / 2;
        if let Opinion::Alive(heartbeat, _) = self.owner()
            && let Some(length) = heartbeat.deafness(self.lineup.group)
        {
            let overdue = length.checked_sub(patience).filter(|_| outlasts(ledger.heard_for, length))?;
            return Some((Cause::CutOffFromLedger, overdue));
        }
        let length = self.isolation().filter(|_| ledger.run_silence < timeout)?;
        Some((Cause::CutOffFromHosts, length.checked_sub(patience)?))
    }

    /// For how long the owner has been parted from every mirror, while those are in touch with this one.
    fn isolation(&self) -> Option<Duration> {
        let (Lineup { owner, mirrors, .. }, opinion) = (self.lineup, self.owner());
        let port = Endpoint::from(owner);
        let by_its_word = |mirror: &HostName| match opinion {
            Opinion::Alive(heartbeat, steady) => {
                self.missed_by(heartbeat, mirror).filter(|it| outlasts(steady, *it))
            }
            _ => None,
        };
        let mine = opinion.missed_for().or(by_its_word(self.me)).filter(|_| mirrors.contains(self.me))?;
        let witness = |host: &HostName| match self.liveness.opinion_of_host(host, self.now) {
            Opinion::Alive(heartbeat, steady)
                if outlasts(steady, mine) && self.missed_by(heartbeat, self.me).is_none() =>
            {
                let missed = heartbeat.misses.iter().find(|(missed, _)| *missed == port);
                missed.map(|(_, length)| *length).or(by_its_word(host))
            }
            _ => None,
        };
        let is_third = |host: &&HostName| *host != self.me && **host != owner.host;
        let theirs = if mirrors.len() > 1 {
            mirrors.iter().filter(is_third).map(witness).min()?
        } else {
            // The only mirror needs some other host for a witness, and then for a mirror of its own.
            self.liveness
                .opinions(self.now)
                .map(|(port, _)| &port.host)
                .filter(is_third)
                .map(witness)
                .max()?
        };
        Some(theirs?.min(mine))
    }

    /// How many holders may try before this one. `None` if it is no holder.
    pub fn turn(&self) -> Option<u32> {
        let owner = &self.lineup.owner;
        let place = self.lineup.holders().position(|holder| holder == self.me)?;
        let is_fit = |holder: &&HostName| match self.liveness.opinion_of_host(holder, self.now) {
            Opinion::Alive(heartbeat, _) => {
                heartbeat.status.willing && heartbeat.deafness(self.lineup.group).is_none()
            }
            Opinion::Unknown => true,
            Opinion::Silent(_) | Opinion::Closed(_) => false,
        };
        let last = if self.is_willing || place == 0 { place } else { usize::MAX };
        let before =
            self.lineup.holders().take(last).skip(1).filter(|it| *it != self.me).filter(is_fit).count();
        // A clone of the owner's host goes first.
        let is_clone = |(port, opinion): (&Endpoint, Opinion)| matches!(opinion, Opinion::Alive(it, _) if port.host == owner.host && it.run != owner.run && port.address != owner.address);
        let has_clone = place > 0 && self.liveness.opinions(self.now).any(is_clone);
        Some(before as u32 + u32::from(has_clone))
    }
}

/// Whether a link that has been `steady` for so long can bear witness to a `trouble` of that length.
fn outlasts(steady: Duration, trouble: Duration) -> bool {
    steady > trouble || steady >= RECOVERY
}
