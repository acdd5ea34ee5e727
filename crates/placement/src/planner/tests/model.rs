//! A fleet of real planners, over a ledger, links and disks that are only numbers.
//!
//! Each question is answered by the next tick. A host sends and takes in 260 MB/s, tenants with no whole mirror first.
//! A copy that a fence no longer names is gone at once, and writes add no bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{
    Descriptor, FenceKind, Head, HostName, Owner, Record, RunId, SigningKey, TenantId, TenantName,
};
use keelbox_enclave::{State, Waits};
use keelbox_ledger_client::{HostInfo, RunState};
use keelbox_mirror::{Progress, Standing};
use tokio::time::Instant;

use crate::{
    choose::order_mirrors,
    planner::{Action, Event, Gauges, Job, Outcome, Planner, Reading, Sample},
    view::{
        Settings,
        cohorts::Tenant,
        health::Vitals,
        liveness::{Endpoint, HEARTBEAT, Heartbeat},
        strain::Strain,
    },
};

const BYTES_PER_TICK: u64 = 26_000_000;

pub fn host_name(host: usize) -> HostName {
    format!("h{host:03}").parse().unwrap()
}

fn number(name: &str) -> usize {
    name[1..].parse().unwrap()
}

pub struct Process {
    pub planner: Planner,
    pub vitals: Vitals,
    me: Owner,
    inbox: Vec<Event>,
    watched: BTreeSet<Endpoint>,
    heartbeat: Option<(Heartbeat, Strain)>,
    told: BTreeMap<usize, Standing>,
    unbooted: Vec<usize>,
}

pub struct Chain {
    pub head: Head,
    /// The bytes that each holder has.
    stored: BTreeMap<usize, u64>,
}

pub struct Model {
    pub hosts: Vec<Option<Process>>,
    pub tenants: Vec<Chain>,
    pub tenant_bytes: u64,
    pub boots_per_tick: usize,
    pub has_leader: bool,
    /// With clients, each tenant has ten commits a second, which wait this long.
    pub wait: Option<Duration>,
    zones: usize,
    pub copied_bytes: u64,
    pub fences: usize,
    /// How often a planner has asked about one tenant.
    pub looks: std::cell::Cell<usize>,
    listed: BTreeMap<usize, (HostInfo, Instant)>,
    changed: BTreeSet<usize>,
    filling: BTreeSet<usize>,
    key: SigningKey,
    runs: u128,
    now: Instant,
    leader_heard: Instant,
}

impl Gauges for Model {
    fn bytes(&self, _: &Tenant) -> u64 {
        self.looks.update(|looks| looks + 1);
        self.tenant_bytes
    }

    fn state(&self, _: &TenantName) -> Option<State> {
        self.looks.update(|looks| looks + 1);
        Some(State::Booting)
    }

    fn has_full_mirrors(&self, _: &TenantName) -> bool {
        false
    }

    fn stalled_for(&self, _: &TenantName) -> Option<Duration> {
        None
    }
}

impl Model {
    /// A fleet at rest. Its cells are hosts 0 to 2, 3 to 5 and so on, and those left over own nothing.
    pub fn new(hosts: usize, tenants_per_host: usize, tenant_bytes: u64) -> Self {
        Self::in_zones(hosts, hosts, tenants_per_host, tenant_bytes)
    }

    /// The hosts take the zones in turn.
    pub fn in_zones(zones: usize, hosts: usize, tenants_per_host: usize, tenant_bytes: u64) -> Self {
        let now = Instant::now();
        let mut model = Self {
            hosts: (0..hosts).map(|_| None).collect(),
            tenants: Vec::new(),
            tenant_bytes,
            boots_per_tick: usize::MAX,
            has_leader: true,
            wait: None,
            zones,
            copied_bytes: 0,
            fences: 0,
            looks: 0.into(),
            listed: BTreeMap::new(),
            changed: BTreeSet::new(),
            filling: BTreeSet::new(),
            key: SigningKey::from_seed(&[1; 32]),
            runs: 0,
            now,
            leader_heard: now,
        };
        (0..hosts).for_each(|host| model.start(host));
        (0..hosts / 3 * 3 * tenants_per_host).for_each(|tenant| model.create(tenant / tenants_per_host));
        model.run(15);
        assert_eq!((model.fences, model.copied_bytes), (0, 0), "a new fleet rests");
        model
    }

    fn create(&mut self, host: usize) {
        let (tenant, cell) = (self.tenants.len(), host / 3 * 3..host / 3 * 3 + 3);
        let mut mirrors = Vec::from_iter(cell.clone().filter(|it| *it != host).map(host_name));
        order_mirrors(&mut mirrors, tenant);
        let descriptor = Descriptor {
            name: format!("t{tenant}").parse().unwrap(),
            sealed_key: Default::default(),
            sealed_secret: Default::default(),
            public_key: self.key.public_key(),
            quota_bytes: self.tenant_bytes,
            owner: self.process(host).me.clone(),
            mirrors,
            former: Vec::new(),
            // Or else balance would move some to a spare, or away from the heirs of a small fleet.
            placement: keelbox_chain::Placement { home: None, pinned: !self.hosts.len().is_multiple_of(30) },
            grants: Default::default(),
            origin: None,
        };
        let fence = Record::create(
            TenantId((tenant as u128).to_be_bytes()),
            descriptor,
            Default::default(),
            &self.key,
        );
        let stored = cell.map(|holder| (holder, self.tenant_bytes)).collect();
        self.tenants.push(Chain { head: Head::start(fence).unwrap(), stored });
        self.changed.insert(tenant);
    }

    pub fn process(&mut self, host: usize) -> &mut Process {
        self.hosts[host].as_mut().unwrap()
    }

    fn held_by(&self, host: usize) -> Vec<usize> {
        (0..self.tenants.len()).filter(|&tenant| self.tenants[tenant].stored.contains_key(&host)).collect()
    }

    pub fn owner(&self, tenant: usize) -> usize {
        number(self.tenants[tenant].head.descriptor().owner.host.as_str())
    }

    pub fn start(&mut self, host: usize) {
        self.runs += 1;
        let me = Owner {
            host: host_name(host),
            address: format!("{host}:1"),
            run: RunId(self.runs.to_be_bytes()),
        };
        let settings = Settings {
            me: me.clone(),
            zone: Some(format!("{}:1", host % self.zones)),
            copies: 3,
            most_held: 20_000,
        };
        let info = HostInfo {
            owner: me.clone(),
            silence: Duration::ZERO,
            draining: false,
            revoked: false,
            cloned: false,
            ties: None,
        };
        self.listed.insert(host, (info, self.now));
        let held = self.held_by(host);
        self.changed.extend(&held);
        self.hosts[host] = Some(Process {
            planner: Planner::new(settings, self.runs as u64, self.now),
            vitals: Vitals { knows_its_tenants: true, room_bytes: u64::MAX, ..Vitals::default() },
            me,
            inbox: Vec::new(),
            watched: BTreeSet::new(),
            heartbeat: None,
            told: BTreeMap::new(),
            unbooted: held.into_iter().filter(|&tenant| self.owner(tenant) == host).collect(),
        });
    }

    pub fn cut_power(&mut self, host: usize) {
        self.changed.extend(self.hosts[host].take().unwrap().told.keys());
    }

    /// Its links stay open, so its copies count until their tenants' next fences.
    pub fn vanish(&mut self, host: usize) {
        self.hosts[host] = None;
    }

    pub fn drain(&mut self, host: usize) {
        self.listed.get_mut(&host).unwrap().0.draining = true;
    }

    /// An operator's move, to a host that has a copy.
    pub fn move_to(&mut self, tenant: usize, host: usize) {
        let head = self.tenants[tenant].head.clone();
        let old = head.descriptor();
        let succession = self.process(host).planner.succession(old, old.placement.clone());
        self.fence(host, &head, |next| succession.apply(next, &old.owner.host)).unwrap();
    }

    pub fn fail_folder(&mut self, tenant: usize, host: usize) {
        let name = self.tenants[tenant].head.descriptor().name.clone();
        self.process(host).inbox.push(Event::DiskFault(name));
    }

    /// The hosts that are up and have all of a tenant.
    pub fn whole_copies(&self, tenant: usize) -> usize {
        let stored = self.tenants[tenant].stored.iter();
        stored.filter(|&(&host, &bytes)| self.hosts[host].is_some() && bytes == self.tenant_bytes).count()
    }

    fn is_served(&self, tenant: usize) -> bool {
        let owner = &self.tenants[tenant].head.descriptor().owner;
        self.hosts[self.owner(tenant)].as_ref().is_some_and(|process| process.me == *owner)
    }

    pub fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 10 {
            self.now += HEARTBEAT;
            self.leader_heard = if self.has_leader { self.now } else { self.leader_heard };
            self.copy();
            std::mem::take(&mut self.changed).into_iter().for_each(|tenant| self.tell(tenant));
            (0..self.hosts.len()).for_each(|host| self.tick(host));
        }
    }

    fn copy(&mut self) {
        let mut filling =
            Vec::from_iter(std::mem::take(&mut self.filling).into_iter().filter(|&it| self.is_served(it)));
        filling.sort_by_cached_key(|&tenant| self.whole_copies(tenant));
        let [mut outgoing, mut incoming] = [(); 2].map(|()| vec![BYTES_PER_TICK; self.hosts.len()]);
        for tenant in filling {
            let owner = self.owner(tenant);
            for (&host, stored) in
                self.tenants[tenant].stored.iter_mut().filter(|it| self.hosts[*it.0].is_some())
            {
                let bytes = (self.tenant_bytes - *stored).min(outgoing[owner]).min(incoming[host]);
                (outgoing[owner], incoming[host]) = (outgoing[owner] - bytes, incoming[host] - bytes);
                (*stored, self.copied_bytes) = (*stored + bytes, self.copied_bytes + bytes);
                if *stored < self.tenant_bytes {
                    self.filling.insert(tenant);
                } else if bytes > 0 {
                    self.changed.insert(tenant);
                }
            }
        }
    }

    /// Tells each holder's planner how the tenant stands, and has those that are no longer named forget it.
    fn tell(&mut self, tenant: usize) {
        let (is_served, owner, bytes) = (self.is_served(tenant), self.owner(tenant), self.tenant_bytes);
        let Chain { head, stored } = &mut self.tenants[tenant];
        let holders = Vec::from_iter(head.descriptor().holders().map(|it| number(it.as_str())));
        holders.iter().for_each(|&holder| _ = stored.entry(holder).or_default());
        let up = holders[1..]
            .iter()
            .filter(|&&it| self.hosts[it].as_ref().is_some_and(|it| !it.vitals.is_disk_failing))
            .map(|&it| host_name(it));
        let (whole, catching_up): (Vec<_>, _) = up.partition(|it| stored[&number(it.as_str())] == bytes);
        let progress = Progress { writable: !whole.is_empty(), is_owner_whole: true, whole, catching_up };
        for &host in stored.keys() {
            let Some(process) = &mut self.hosts[host] else { continue };
            let was_claimed = is_served | process.told.remove(&tenant).is_some_and(|it| it.was_claimed);
            let shipped = (is_served && host == owner).then(|| (progress.clone(), bytes));
            let standing = Standing { head: head.clone(), is_claimed: is_served, was_claimed, shipped };
            let standing = holders.contains(&host).then_some(standing);
            process.told.extend(standing.clone().map(|it| (tenant, it)));
            let changed =
                Event::Changed((head.descriptor().name.clone(), head.tenant()), standing.map(|it| (it, 0)));
            process.planner.handle(changed, self.now);
        }
        stored.retain(|host, _| holders.contains(host));
        self.filling.insert(tenant);
    }

    fn tick(&mut self, host: usize) {
        let Some(mut process) = self.hosts[host].take() else { return };
        self.listed.get_mut(&host).unwrap().1 = self.now;
        let heard = process.watched.iter().filter_map(|port| {
            let (heartbeat, strain) = self.hosts[number(port.host.as_str())].as_ref()?.heartbeat.clone()?;
            Some(Event::Heard(port.clone(), heartbeat, Some(strain)))
        });
        let commits = process.planner.view().tenants.owned.len() as u32;
        let waits = self.wait.map(|wait| Waits {
            commits: commits.into(),
            total: wait * commits,
            ..Waits::default()
        });
        let own = [
            Event::Waited(waits.unwrap_or_default()),
            Event::Vitals(process.vitals),
            Event::Tick(Sample { answered: vec![self.leader_heard], ..Sample::default() }),
        ];
        heard
            .chain(process.inbox.drain(..))
            .chain(own)
            .for_each(|event| process.planner.handle(event, self.now));
        let actions = process.planner.plan(self, self.now);
        let booting = process.unbooted.split_off(process.unbooted.len().saturating_sub(self.boots_per_tick));
        self.hosts[host] = Some(process);
        for tenant in booting {
            if self.owner(tenant) == host {
                self.fence(host, &self.tenants[tenant].head.clone(), |_| {});
            }
        }
        for action in actions {
            let answer = self.perform(host, action);
            self.process(host).inbox.extend(answer);
        }
    }

    fn perform(&mut self, host: usize, action: Action) -> Option<Event> {
        let silence = |heard: Instant| (self.now - heard).saturating_sub(HEARTBEAT);
        match action {
            Action::Beat { heartbeat, .. } => {
                let process = self.process(host);
                process.heartbeat = Some((heartbeat, process.planner.strain()));
            }
            Action::Watch(ports) => self.process(host).watched = ports,
            Action::GiveUpWrites { .. } | Action::DismissClients => {}
            Action::List(ties) => {
                self.listed.get_mut(&host).unwrap().0.ties = ties;
                let list = self
                    .listed
                    .values()
                    .map(|(info, heard)| HostInfo { silence: silence(*heard), ..info.clone() });
                return Some(Event::Listed(list.collect()));
            }
            Action::AskStatus(of) => {
                let status = self.hosts[number(of.as_str())].as_ref().map(|it| it.planner.view().status());
                return Some(Event::Answered(of, status));
            }
            Action::AskIsolation(..) => return Some(Event::Isolation(false)),
            Action::AskRun(group, run) => {
                let heard = self.listed.values().find(|(info, _)| info.owner.run == run);
                let state =
                    RunState { silence: heard.map_or(Duration::MAX, |it| silence(it.1)), hung_up: false };
                return Some(Event::RunState(group, run, Some(state)));
            }
            Action::ReadHead(held) => {
                self.looks.update(|looks| looks + 1);
                let tenant = (held.descriptor().name.clone(), held.tenant());
                let is_newest = self.tenants[number(tenant.0.as_str())].head == held;
                return Some(Event::HeadRead(
                    tenant,
                    if is_newest { Reading::Newest(held) } else { Reading::Other },
                ));
            }
            Action::Run(head, job) => {
                let outcome = self.run_job(host, &head, job).map_or(Outcome::Failed, |()| Outcome::Done);
                return Some(Event::Ended(head.descriptor().name.clone(), outcome));
            }
        }
        None
    }

    fn run_job(&mut self, host: usize, head: &Head, job: Job) -> Option<()> {
        let old = head.descriptor();
        let (to, placement) = match job {
            Job::Amend { change, .. } => return self.fence(host, head, |next| change.apply(next)),
            Job::TakeOver { succession, .. } => {
                return self.fence(host, head, |next| succession.apply(next, &old.owner.host));
            }
            Job::HandOver { to, placement, .. } | Job::Escape { to, placement } => {
                (number(to.as_str()), placement)
            }
            Job::Offer { to, placement, .. } => (number(to[0].as_str()), placement),
        };
        let succession = self.hosts[to].as_mut()?.planner.succession(old, placement);
        match self.tenants[number(old.name.as_str())].stored.get(&to) {
            Some(&bytes) if bytes == self.tenant_bytes => {
                self.fence(to, head, |next| succession.apply(next, &old.owner.host))
            }
            // A real handover would wait for the copy. This one is tried again.
            Some(_) => None,
            None => self.fence(host, head, |next| next.former.push(host_name(to))).and(None),
        }
    }

    fn fence(&mut self, by: usize, head: &Head, edit: impl FnOnce(&mut Descriptor)) -> Option<()> {
        assert!(self.has_leader, "a tenant was stopped for a fence that cannot land");
        let tenant = number(head.descriptor().name.as_str());
        (self.tenants[tenant].head == *head).then_some(())?;
        let mut next = Descriptor { owner: self.process(by).me.clone(), ..head.descriptor().clone() };
        edit(&mut next);
        assert_eq!(BTreeSet::from_iter(next.holders()).len(), next.holders().count(), "{next:?}");
        self.tenants[tenant].head.advance(head.next_fence(
            FenceKind::Boot,
            next,
            Default::default(),
            &self.key,
        ));
        self.changed.insert(tenant);
        self.fences += 1;
        Some(())
    }
}
