//! One generator thread's state: requests waiting and under way, their checks and their timings. No I/O.

mod answers;

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;

use crate::{
    Run,
    measure::{Measurements, Tally},
    objects::{self, Signer},
    oracle::{self, Oracle, Sent, Tick},
    plan::{Mix, TenantPlan, ThreadPlan},
    protocol::{self, Protocol},
    rota::{Change, Rota},
    value::{self, Key},
};

/// Requests are encoded only while less than this waits to be written.
const MAX_UNWRITTEN_BYTES: usize = 256 << 10;
/// A host closes an S3 connection that is idle for a minute, so one that is idle for up to this long is used.
const MAX_IDLE: Duration = Duration::from_secs(50);

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Get,
    Set { length: usize },
    Delete,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Load,
    /// The write with which an idle tenant wakes. It is timed apart from the load.
    First,
    /// Finds out when a failing tenant is back, sooner than its next write would, or keeps a connection open.
    /// Not timed.
    Probe,
    /// Part of the preload or the read-back, and repeated until it succeeds.
    Pass,
}

#[derive(Clone, Copy)]
pub struct Request {
    /// The tenant's place in this thread.
    pub tenant: usize,
    pub key: usize,
    pub kind: Kind,
    pub purpose: Purpose,
    pub due: Instant,
}

/// A tenant's records, or its objects.
pub struct Tenant {
    pub plan: TenantPlan,
    pub oracle: Oracle,
    /// Only for objects.
    signer: Option<Signer>,
    /// For records, the place of the same tenant's objects.
    objects: Option<usize>,
    links: Range<usize>,
    next_link: usize,
    last_acknowledged: Option<Instant>,
    /// When the first write that failed since the last acknowledgement was due.
    failing_since: Option<Instant>,
    longest_outage: Option<(Instant, Duration)>,
}

impl Tenant {
    pub fn protocol(&self) -> Protocol {
        if self.signer.is_some() { Protocol::Objects } else { Protocol::Records }
    }

    /// The first request on a connection, which is answered as `OK`.
    pub fn login(&mut self) -> Vec<u8> {
        let mut login = Vec::new();
        if let Some(signer) = &mut self.signer {
            signer.head("PUT", objects::BUCKET_PATH, 0, &mut login);
        } else {
            protocol::header(b'*', 3, &mut login);
            for word in ["AUTH", &self.plan.name, &self.plan.secret] {
                protocol::string(&[word.as_bytes()], &mut login);
            }
        }
        login
    }
}

/// A tenant's connection, and those that replace it.
#[derive(Default)]
pub struct Link {
    pub tenant: usize,
    /// When a connection for objects must next be used, to stay open.
    pub use_by: Option<Instant>,
    waiting: VecDeque<Request>,
    under_way: VecDeque<(Request, Sent, Instant)>,
    /// Names the open connection.
    pub connection: Option<Tick>,
    pub has_connected: bool,
    /// Where the last connection went.
    pub host: usize,
    /// Its tenant is idle, so it is connected only while it has requests.
    pub rests: bool,
    /// Since when the server has owed an answer and sent nothing.
    pub silent_since: Option<Instant>,
    pub is_timed_out: bool,
    pub waker: Option<Waker>,
}

impl Link {
    fn is_idle(&self) -> bool {
        self.connection.is_some() && self.waiting.is_empty() && self.under_way.is_empty()
    }

    pub fn is_unwanted(&self) -> bool {
        self.rests && self.waiting.is_empty() && self.under_way.is_empty()
    }

    /// Connections that were opened together are not all renewed together.
    pub fn was_used(&mut self, now: Instant) {
        self.use_by = Some(now + MAX_IDLE.mul_f64(rand::random_range(0.5..1.0)));
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

pub struct Worker {
    pub run: Arc<Run>,
    /// The records of the plan's tenants, and then the objects of those that have any.
    pub tenants: Vec<Tenant>,
    /// Each tenant's links, one tenant after another.
    pub links: Vec<Link>,
    /// Requests waiting or under way.
    pub unfinished: usize,
    /// Failed requests of the current pass.
    pub to_repeat: Vec<Request>,
    /// The end of the warm-up.
    pub measured_from: Option<Instant>,
    pub measurements: Measurements,
    /// Why the last attempt to connect failed.
    pub last_error: String,
    mix: Mix,
    /// For each tenant of the plan, those that have its load in turn.
    rotas: Vec<Rota>,
    hosts: Vec<Option<Box<Tally>>>,
    clock: Tick,
    rng: SmallRng,
    scratch: Vec<u8>,
}

impl Worker {
    pub fn new(run: Arc<Run>, plan: ThreadPlan, seed: u64) -> Self {
        let mut worker = Self {
            tenants: Vec::new(),
            links: Vec::new(),
            unfinished: 0,
            to_repeat: Vec::new(),
            measured_from: None,
            measurements: Measurements::default(),
            last_error: "no answer".into(),
            mix: plan.mix,
            rotas: Vec::new(),
            hosts: vec![None; run.hosts.len()],
            clock: run.first_tick,
            rng: SmallRng::seed_from_u64(seed),
            scratch: Vec::new(),
            run,
        };
        for tenant in &plan.tenants {
            worker.add_tenant(tenant.clone(), None, worker.run.args.connections.into());
        }
        for (records, mut tenant) in plan.tenants.into_iter().enumerate() {
            let (mut turns, first_link) = (vec![records], worker.links.len());
            for follower in std::mem::take(&mut tenant.followers) {
                turns.push(worker.tenants.len());
                worker.add_tenant(follower, None, worker.run.args.connections.into());
            }
            worker.links[first_link..].iter_mut().for_each(|link| link.rests = true);
            worker.rotas.push(Rota::new(turns, worker.run.args.busy_for, tenant.index));
            if let connections @ 1.. = tenant.object_connections {
                worker.tenants[records].objects = Some(worker.tenants.len());
                let signer = Signer::new(&tenant.name, &tenant.secret);
                worker.add_tenant(TenantPlan { preloaded_keys: 0, ..tenant }, Some(signer), connections);
            }
        }
        worker
    }

    fn add_tenant(&mut self, plan: TenantPlan, signer: Option<Signer>, connections: usize) {
        let links = self.links.len()..self.links.len() + connections;
        self.links.resize_with(links.end, || Link { tenant: self.tenants.len(), ..Link::default() });
        let earlier_keys = self.run.args.preloaded.map_or(0, |_| plan.preloaded_keys);
        self.tenants.push(Tenant {
            plan,
            oracle: Oracle::new(earlier_keys, self.run.args.key_space.is_some()),
            signer,
            objects: None,
            next_link: links.start,
            links,
            last_acknowledged: None,
            failing_since: None,
            longest_outage: None,
        });
    }

    pub fn tick(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }

    pub fn draw_set(&mut self, tenant: usize) -> Kind {
        let length = match self.tenants[tenant].protocol() {
            Protocol::Records => self.mix.value_size.unwrap_or_else(|| value::mixed_length(&mut self.rng)),
            Protocol::Objects => objects::OBJECT_BYTES,
        };
        Kind::Set { length }
    }

    /// Queues a request of the load for whichever tenant has the `seat`, `at` that time since the `start`.
    pub fn arrive_at_seat(&mut self, seat: usize, start: Instant, at: Duration) {
        let mut changes = Vec::new();
        let sitter = self.rotas[seat].sitter(at, |change| changes.push(change));
        for change in changes {
            let (Change::Wake(tenant) | Change::Rest(tenant)) = change;
            for link in &mut self.links[self.tenants[tenant].links.clone()] {
                link.rests = change == Change::Rest(tenant);
                link.wake();
            }
            if change == Change::Wake(tenant) {
                self.arrive(tenant, start + at, Purpose::First);
            }
        }
        self.arrive(sitter, start + at, Purpose::Load);
    }

    /// Draws a request from the mix, and queues it.
    fn arrive(&mut self, tenant: usize, due: Instant, purpose: Purpose) {
        let is_read = purpose == Purpose::Load && self.rng.random_bool(self.mix.reads);
        let is_object =
            |_: &usize| purpose == Purpose::Load && !is_read && self.rng.random_bool(self.mix.objects);
        let tenant = self.tenants[tenant].objects.filter(is_object).unwrap_or(tenant);
        let is_new = !is_read && self.rng.random_bool(self.mix.new_keys);
        let oracle = &mut self.tenants[tenant].oracle;
        let key = match Zipf::new(oracle.keys() as f64, self.run.args.key_skew) {
            Ok(ranks) if !is_new => (self.rng.sample(ranks) as usize).min(oracle.keys()) - 1,
            _ => oracle.add_key(),
        };
        let kind = if is_read {
            Kind::Get
        } else if !is_new && self.rng.random_bool(self.run.args.deletes) {
            Kind::Delete
        } else {
            self.draw_set(tenant)
        };
        self.queue(Request { tenant, key, kind, purpose, due });
    }

    pub fn queue(&mut self, request: Request) {
        let tenant = &mut self.tenants[request.tenant];
        let mut turns = (tenant.next_link..tenant.links.end).chain(tenant.links.start..tenant.next_link);
        let has_room = |link: &usize| tenant.signer.is_none() || self.links[*link].is_idle();
        let chosen = turns.find(has_room).unwrap_or(tenant.next_link);
        tenant.next_link = if chosen + 1 < tenant.links.end { chosen + 1 } else { tenant.links.start };
        self.queue_on(chosen, request);
    }

    fn queue_on(&mut self, link: usize, request: Request) {
        self.links[link].waiting.push_back(request);
        self.links[link].wake();
        self.unfinished += 1;
    }

    /// Encodes the link's waiting requests. From here on they may take effect.
    pub fn send(&mut self, link: usize, connection: Tick, out: &mut Vec<u8>) {
        let pipelines = self.tenants[self.links[link].tenant].protocol() == Protocol::Records;
        while out.len() < MAX_UNWRITTEN_BYTES
            && (pipelines || !self.is_owed_replies(link))
            && let Some(request) = self.links[link].waiting.pop_front()
        {
            let sent = Sent { tick: self.tick(), connection };
            let tenant = &mut self.tenants[request.tenant];
            match request.kind {
                Kind::Get => tenant.oracle.read_sent(request.key, sent),
                Kind::Delete => tenant.oracle.write_sent(request.key, sent, oracle::ABSENT),
                Kind::Set { .. } => tenant.oracle.write_sent(request.key, sent, sent.tick),
            }
            let key = Key { tenant: tenant.plan.index, number: request.key };
            if let Some(signer) = &mut tenant.signer {
                encode_for_object(&self.run, signer, request.kind, key, sent.tick, out);
                self.links[link].was_used(request.due);
            } else {
                encode_for_record(&self.run, request.kind, key, sent.tick, out);
            }
            let now = Instant::now();
            self.links[link].under_way.push_back((request, sent, now));
            self.links[link].silent_since.get_or_insert(now);
        }
    }

    pub fn is_owed_replies(&self, link: usize) -> bool {
        !self.links[link].under_way.is_empty()
    }

    /// Drops what is left of a pass, so that it does not run on into the next phase.
    pub fn abandon_pass(&mut self) {
        self.to_repeat.clear();
        for link in &mut self.links {
            let under_way = link.under_way.iter_mut().map(|(request, ..)| request);
            under_way.for_each(|request| request.purpose = Purpose::Probe);
            self.unfinished -= link.waiting.drain(..).count();
        }
    }

    /// Ends silent connections, gives up on old requests and probes failing tenants.
    pub fn sweep(&mut self, now: Instant) {
        let (timeout, patience) = (self.run.args.timeout, self.run.args.patience);
        for index in 0..self.links.len() {
            while let Some(request) =
                self.links[index].waiting.pop_front_if(|request| now - request.due > patience)
            {
                self.fail(request, "UNSENT");
            }
            let link = &mut self.links[index];
            if link.silent_since.is_some_and(|since| now - since > timeout) {
                link.is_timed_out = true;
                link.wake();
            }
            if !link.is_idle() && !link.is_unwanted() {
                continue;
            }
            let (tenant, is_stale) = (link.tenant, link.use_by.is_some_and(|by| now > by));
            let is_loading = self.measured_from.is_some_and(|from| now < from + self.run.args.duration);
            let is_failing = self.tenants[tenant].failing_since.is_some();
            if is_loading && is_failing && index == self.tenants[tenant].links.start {
                self.arrive(tenant, now, Purpose::Probe);
            } else if is_stale {
                let oracle = &mut self.tenants[tenant].oracle;
                let key = if oracle.keys() == 0 { oracle.add_key() } else { 0 };
                self.queue_on(
                    index,
                    Request { tenant, key, kind: Kind::Get, purpose: Purpose::Probe, due: now },
                );
            }
        }
    }
}

fn encode_for_record(run: &Run, kind: Kind, key: Key, tick: Tick, out: &mut Vec<u8>) {
    let expires = key.is_among(run.args.expiring);
    out.extend_from_slice(match kind {
        Kind::Get => b"*2\r\n$3\r\nGET\r\n",
        Kind::Set { .. } if expires => b"*5\r\n$3\r\nSET\r\n",
        Kind::Set { .. } => b"*3\r\n$3\r\nSET\r\n",
        Kind::Delete => b"*2\r\n$3\r\nDEL\r\n",
    });
    protocol::string(&[run.key_prefix.as_bytes(), &key.suffix()], out);
    if let Kind::Set { length } = kind {
        protocol::header(b'$', length, out);
        key.append_value(tick, length, out);
        out.extend_from_slice(if expires { b"\r\n$2\r\nEX\r\n$5\r\n86400\r\n" } else { b"\r\n" });
    }
}

fn encode_for_object(run: &Run, signer: &mut Signer, kind: Kind, key: Key, tick: Tick, out: &mut Vec<u8>) {
    let path = format!("{}{}", run.path_prefix, key.suffix().escape_ascii());
    match kind {
        Kind::Get => signer.head("GET", &path, 0, out),
        Kind::Delete => signer.head("DELETE", &path, 0, out),
        Kind::Set { length } => {
            signer.head("PUT", &path, length, out);
            key.append_value(tick, length, out);
        }
    }
}
