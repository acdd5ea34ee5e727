//! Reloads. This does for a host what its process and its supervisor do on a real machine.

use tokio::{sync::mpsc, time::timeout};
use tokio_util::sync::CancellationToken;

use super::{Fleet, Job};
use crate::world::{Site, Task};

/// A host's process that has started a successor, which is now the site's main one.
pub(super) struct Elder {
    main: Task<()>,
    jobs: Option<mpsc::UnboundedSender<Job>>,
    has_ended: CancellationToken,
    kills_successor: CancellationToken,
    successor_has_ended: CancellationToken,
    has_relayed: CancellationToken,
}

impl Fleet {
    /// What SIGUSR2 does. False if the host is down, stopping, or has two processes already.
    pub fn reload(&mut self, site: Site) -> bool {
        if !self.world.is_up(site) || self.nodes[&site].jobs.is_none() || self.is_reloading(site) {
            return false;
        }
        let (tokens, relay_for) = ([(); 4].map(|()| CancellationToken::new()), self.relay_for);
        let ([_, kills_successor, successor_has_ended, has_relayed], log) =
            (tokens.clone(), self.log.clone());
        self.in_enclave(site, async move |enclave| {
            if successor_has_ended.run_until_cancelled(enclave.give_way()).await != Some(Ok(())) {
                kills_successor.cancel();
                successor_has_ended.cancelled().await;
                if enclave.serve_on() {
                    return log.lock().count("done: serving on", 1);
                }
            }
            log.lock().count("done: Reload", 1);
            let _ = timeout(relay_for, enclave.until_deserted()).await;
            has_relayed.cancel();
        });
        let [has_ended, kills_successor, successor_has_ended, has_relayed] = tokens;
        let node = self.nodes.get_mut(&site).expect("the site is a node's");
        let (main, jobs) = (node.main.take().expect("it is up"), node.jobs.take());
        let predecessor = Some(has_ended.clone());
        node.elder = Some(Elder { main, jobs, has_ended, kills_successor, successor_has_ended, has_relayed });
        let machine = self.world.boot_successor(site);
        self.start_node(site, machine, predecessor);
        true
    }

    /// Whether the host has two processes.
    pub fn is_reloading(&self, site: Site) -> bool {
        self.world.has_elder(site)
    }

    /// Kills the newer of a host's two processes.
    pub fn kill_successor(&mut self, site: Site) {
        let node = self.nodes.get_mut(&site).expect("the site is a node's");
        let Some(elder) = node.elder.take().filter(|_| self.world.has_elder(site)) else { return };
        self.world.kill_successor(site);
        elder.successor_has_ended.cancel();
        (node.main, node.jobs, node.has_relayed) = (Some(elder.main), elder.jobs, elder.has_relayed);
    }

    /// Kills the older one.
    pub fn kill_predecessor(&mut self, site: Site) {
        self.world.kill_elder(site);
        let elder = self.nodes.get_mut(&site).expect("the site is a node's").elder.take();
        elder.into_iter().for_each(|elder| elder.has_ended.cancel());
    }

    /// Acts on what a host's two processes have done.
    pub(super) fn supervise_reload(&mut self, site: Site) {
        let node = self.nodes.get_mut(&site).expect("the site is a node's");
        node.jobs.take_if(|_| node.has_relayed.is_cancelled());
        let Some(elder) = &mut node.elder else { return };
        elder.jobs.take_if(|_| elder.has_relayed.is_cancelled());
        if elder.main.has_ended() || !self.world.has_elder(site) {
            self.kill_predecessor(site);
        } else if elder.kills_successor.is_cancelled() || node.main.as_ref().is_some_and(Task::has_ended) {
            self.kill_successor(site);
        }
    }

    /// Has both processes stop.
    pub(super) fn drain_elder(&mut self, site: Site) {
        self.nodes.get_mut(&site).and_then(|it| it.elder.as_mut()).into_iter().for_each(|it| it.jobs = None);
    }

    /// Waits until every reload has ended, well or badly.
    pub(crate) fn await_reloads(&mut self) {
        let is_over = |fleet: &Self, site: &Site| !fleet.is_reloading(*site);
        assert!(self.run_until(|fleet| fleet.hosts.iter().all(|it| is_over(fleet, it))), "a reload ends");
        // A retired process whose successor has died is still relaying.
        self.run_for(2 * self.relay_for.as_millis() as u64);
    }
}
