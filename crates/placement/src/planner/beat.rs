//! Once a tick: how this host is doing, for its neighbours and for its operator.

use std::{collections::BTreeSet, time::Duration};

use keelbox_enclave::Condition;

use super::{Action, Planner, Sample};
use crate::view::liveness::HEARTBEAT;

/// Trouble with a link becomes a condition once it has lasted this long, so that an election is none.
const LASTING: Duration = Duration::from_secs(1);

impl Planner {
    pub(super) fn tick(&mut self, sample: Sample) {
        let Sample { answered, vouched, lag, processor_wait, revoked, hung_folders, better_elsewhere } =
            sample;
        let view = &mut self.view;
        let (at, now, has_hung) = (view.at, view.now, view.has_hung());
        let lateness = view.liveness.clock().since_tick(at).saturating_sub(HEARTBEAT);
        view.liveness.tick(at);
        view.health.hear(&answered, view.liveness.timeout(), now);
        view.health.hear_witnesses(&vouched, now);
        view.revoked = revoked;
        self.faults.sample(hung_folders, better_elsewhere, now);

        // Standbys hold other tenants, and may be idle while this host's cell is busy.
        let fellows = view.statuses().filter(|(host, _)| !view.hosts.standbys().contains(host));
        let fellows = Vec::from_iter(fellows.map(|(_, status)| status.clone()));
        view.health.disk.note(
            lag,
            lateness,
            processor_wait,
            fellows.iter().map(|status| status.disk_lag).collect(),
        );
        let cell = Vec::from_iter(view.hosts.mirrors().iter().filter_map(|host| view.strain_of(host)));
        view.health.note_wait(processor_wait, &cell, view.tenants.owned.len() > 0, now);
        view.health.review_sickness(now);
        self.actions.extend(view.health.starvation.dismisses_clients().then_some(Action::DismissClients));

        let deaf = view.health.deaf.iter().filter(|(_, length)| *length >= LASTING);
        let mut conditions =
            BTreeSet::from_iter(deaf.map(|&(group, _)| Condition::CutOffFromLedger { group }));
        // A neighbour that starts reaches the ledger a moment before it is reached.
        let is_isolated = view.health.isolated_since.is_some_and(|since| now - since >= LASTING);
        conditions.extend(is_isolated.then_some(Condition::CutOffFromHosts));
        conditions.extend(view.hosts.is_cloned(&view.me.host).then_some(Condition::Cloned));
        conditions.extend(view.health.disk.is_slow().then_some(Condition::SlowDisk));
        conditions.extend(view.health.starvation.is_starved().then_some(Condition::Starved));
        if has_hung || !conditions.is_empty() || !view.am_willing() {
            view.health.well_since = now;
        }
        let heartbeat = view.heartbeat();
        let missed = heartbeat
            .misses
            .iter()
            .filter(|(port, length)| *length >= LASTING && !view.liveness.is_left(port, at))
            .filter(|(port, _)| !view.revoked.contains(&port.host));
        conditions.extend(missed.map(|(port, _)| Condition::Misses { host: port.host.clone() }));
        self.actions.push(Action::Beat { heartbeat, conditions: conditions.into_iter().collect(), fellows });

        // Only the ledger can say whether neighbours that are all missed are really down.
        match view.liveness.all_parted(at) {
            None => view.health.isolated_since = None,
            Some(hosts) if !std::mem::replace(&mut self.is_asking_isolation, true) => {
                self.actions.push(Action::AskIsolation(hosts, view.liveness.timeout()));
            }
            Some(_) => {}
        }
    }

    pub(super) fn note_isolation(&mut self, is_isolated: bool) {
        let since = &mut self.view.health.isolated_since;
        (*since, self.is_asking_isolation) = (is_isolated.then(|| since.unwrap_or(self.view.now)), false);
    }
}
