//! What every fault works with: the fleet under load, and ways to wait for what is promised.

use super::Fault;
use crate::client::Endpoint;
use crate::host::processes::{Fleet, Node};
use crate::load::{Load, millis};
use crate::operator::Operator;
use crate::programs::Programs;
use crate::recorder::Recorder;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use keelbox_history::{Expect, Promise, Tenant};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, atomic::Ordering::Relaxed};

pub struct Stage {
    pub fleet: Fleet,
    pub operator: Operator,
    pub recorder: Arc<Recorder>,
    pub load: Load,
    pub programs: Arc<Programs>,
    pub copies: usize,
    /// Holds snapshots, on the same file system as the disks.
    pub scratch: PathBuf,
    pub notes: Mutex<Notes>,
}

#[derive(Default)]
pub struct Notes {
    /// Each tenant's host, and the ledger's leader, when the fleet was last whole.
    owners: BTreeMap<String, String>,
    leader: String,
    /// The hosts that may have damage which only a read or the scrub will find, and in which part of the disk.
    pub suspect: Vec<(usize, PathBuf)>,
    pub played: BTreeMap<Fault, u32>,
    /// Faults that this machine does not allow, with the reason.
    pub skipped: BTreeSet<String>,
}

impl Stage {
    pub fn say(&self, text: impl std::fmt::Display) {
        println!("{:8.3} s  {text}", self.recorder.now().as_secs_f64());
    }

    /// Waits until each of the tenants that is awake has had a write acknowledged that was sent from now on.
    pub async fn served(&self, tenants: &[Tenant], expect: Expect, cause: &str) -> bool {
        let (from, mut tenants) = (self.recorder.now(), tenants.to_vec());
        tenants.retain(|&tenant| !self.recorder.account(tenant).asleep.load(Relaxed));
        let all = persist(PATIENCE, async || {
            for account in tenants.iter().map(|&tenant| self.recorder.account(tenant)) {
                let latest = account.latest.lock();
                ensure!(
                    latest.served > from,
                    "{} is not served; its last error: {}",
                    account.name,
                    latest.error
                );
            }
            Ok(())
        });
        let all = all.await.inspect_err(|error| self.say(format!("{cause}, {error}")));
        self.recorder.expect(&tenants, from, expect, cause);
        all.is_ok()
    }

    /// Waits until every tenant is served and has all its copies, and every replica has caught up.
    pub async fn settle(&self, cause: &str) -> bool {
        let start = self.recorder.now();
        if !self.served(&self.recorder.tenants(), Expect::Served, cause).await {
            return false;
        }
        let served = self.recorder.now() - start;
        if !self.programs.served(cause).await {
            return false;
        }
        let whole = persist(PATIENCE, async || {
            let leader = self.operator.ledger_whole().await?;
            let owners = self
                .operator
                .all_whole(self.copies)
                .await?
                .into_iter()
                .map(|status| (status.name, status.host));
            let mut notes = self.notes.lock();
            (notes.owners, notes.leader) = (owners.collect(), leader);
            Ok(())
        });
        let whole = whole.await.with_context(|| format!("the fleet did not become whole {cause}"));
        let whole = self.recorder.require(Promise::Live, whole).is_some();
        if whole {
            self.say(format!("  all served in {served:.1?}, whole in {:.1?}", self.recorder.now() - start));
        }
        whole
    }

    pub fn check_alive(&self, node: &Node, when: &str) {
        let ended = node.ended();
        let what = || format!("{} ended by itself {when} ({ended:?}):\n{}", node.name(), node.last_words());
        self.recorder.verify(Promise::Interface, ended.is_none(), what);
    }

    /// Every third tenant now and then falls asleep for several episodes.
    pub fn let_some_doze(&self, rng: &mut impl Rng) {
        for account in self.recorder.accounts.iter().skip(2).step_by(3) {
            account.asleep.fetch_xor(rng.random_ratio(1, 8), Relaxed);
        }
    }

    pub fn owner(&self, tenant: Tenant) -> Result<&Node> {
        let owner = self.notes.lock().owners.get(&self.recorder.account(tenant).name).cloned();
        self.fleet.host(&owner.unwrap_or_default())
    }

    pub fn owned_by(&self, host: &Node) -> Vec<Tenant> {
        let owns = |tenant: &Tenant| self.owner(*tenant).is_ok_and(|owner| owner.place == host.place);
        self.recorder.tenants().into_iter().filter(owns).collect()
    }

    pub fn snapshot_folder(&self) -> Result<tempfile::TempDir> {
        Ok(tempfile::tempdir_in(&self.scratch)?)
    }

    /// Lets clients find an enclave, or stops them.
    pub fn advertise(&self, host: &Node, listed: bool) {
        let (endpoint, mut endpoints) = (Endpoint::of(&host.process), self.recorder.endpoints.lock());
        endpoints.retain(|other| *other != endpoint);
        endpoints.extend(listed.then_some(endpoint));
    }
}

/// One playing of one fault.
pub struct Episode<'a> {
    pub stage: &'a Stage,
    pub fault: Fault,
    pub rng: StdRng,
    /// The tenants that, for a while, have no good copy where a client may ask.
    pub may_be_refused: Vec<Tenant>,
    /// False for a fault that accompanies another, which may be keeping some tenants from being served.
    pub demands_service: bool,
    /// Whether another fault runs at the same time.
    pub accompanied: bool,
}

impl<'a> Episode<'a> {
    pub fn new(stage: &'a Stage, fault: Fault, seeds: &mut StdRng) -> Self {
        Self {
            stage,
            fault,
            rng: StdRng::from_rng(seeds),
            may_be_refused: Vec::new(),
            demands_service: true,
            accompanied: false,
        }
    }

    /// Call it before any of these tenants can be refused.
    pub fn allow_refusals(&mut self, tenants: Vec<Tenant>) {
        for &tenant in &tenants {
            *self.stage.recorder.account(tenant).refusable_until.lock() = std::time::Duration::MAX;
        }
        self.may_be_refused = tenants;
    }

    pub fn beside_others(stage: &'a Stage, fault: Fault, seeds: &mut StdRng) -> Self {
        Self { demands_service: false, accompanied: true, ..Self::new(stage, fault, seeds) }
    }

    /// Says what is about to happen, and lets it meet thousands of writes in flight.
    pub async fn strike(&mut self, what: impl std::fmt::Display) {
        self.stage.say(format!("{}: {what}", self.fault.name()));
        *self.stage.notes.lock().played.entry(self.fault).or_default() += 1;
        self.stage.load.surge();
        self.wait(5..60).await;
    }

    pub async fn wait(&mut self, milliseconds: Range<u64>) {
        tokio::time::sleep(millis(&mut self.rng, milliseconds)).await;
    }

    pub fn any_host(&mut self) -> &'a Node {
        self.stage.fleet.hosts.choose(&mut self.rng).expect("a fleet has hosts")
    }

    pub fn any_tenant(&mut self) -> Tenant {
        self.rng.random_range(0..self.stage.recorder.accounts.len() as Tenant)
    }

    /// The leader two times in three.
    pub fn any_replica(&mut self) -> &'a Node {
        let replicas = &self.stage.fleet.replicas;
        let leader = replicas.iter().find(|replica| replica.name() == self.stage.notes.lock().leader);
        let any = replicas.choose(&mut self.rng).expect("a fleet has replicas");
        leader.filter(|_| self.rng.random()).unwrap_or(any)
    }

    /// Requires service for everyone but the victims of a fault that is still in force.
    pub async fn spare_all_but(&self, victims: &[Tenant]) {
        let mut others = self.stage.recorder.tenants();
        others.retain(|tenant| !victims.contains(tenant));
        if self.demands_service {
            self.stage.served(&others, Expect::Unaffected, &format!("during {}", self.fault.name())).await;
        }
    }

    /// Keeps a host out of service: briefly, or with mirrors until its tenants have failed over.
    pub async fn outlast(&mut self, host: &Node) {
        let (stage, start, victims) = (self.stage, self.stage.recorder.now(), self.stage.owned_by(host));
        if self.rng.random_ratio(1, 3) || !self.demands_service {
            return self.wait(0..2500).await;
        }
        self.spare_all_but(&victims).await;
        if stage.copies > 1
            && stage.served(&victims, Expect::Served, &format!("without {}", host.name())).await
        {
            stage.say(format!(
                "  {} tenants served elsewhere in {:.1?}",
                victims.len(),
                stage.recorder.now() - start
            ));
        }
        self.wait(0..700).await;
    }
}
