//! One generator thread's state: requests waiting and under way, their checks and their timings. No I/O.

mod answers;

use std::{
    collections::VecDeque,
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;

use crate::{
    Run,
    measure::{Measurements, Tally},
    oracle::{self, Oracle, Sent, Tick},
    plan::{Mix, TenantPlan, ThreadPlan},
    protocol,
    value::{self, Key},
};

/// Requests are encoded only while less than this waits to be written.
const MAX_UNWRITTEN_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Get,
    Set { length: usize },
    Delete,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Load,
    /// Finds out when a failing tenant is back, sooner than its next write would. Not timed.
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

pub struct Tenant {
    pub plan: TenantPlan,
    pub oracle: Oracle,
    next_link: usize,
    last_acknowledged: Option<Instant>,
    /// When the first write that failed since the last acknowledgement was due.
    failing_since: Option<Instant>,
    longest_outage: Option<(Instant, Duration)>,
}

/// A tenant's connection, and those that replace it.
#[derive(Default)]
pub struct Link {
    waiting: VecDeque<Request>,
    under_way: VecDeque<(Request, Sent)>,
    /// Names the open connection.
    pub connection: Option<Tick>,
    pub has_connected: bool,
    /// Since when the server has owed an answer and sent nothing.
    pub silent_since: Option<Instant>,
    pub is_timed_out: bool,
    pub waker: Option<Waker>,
}

impl Link {
    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

pub struct Worker {
    pub run: Arc<Run>,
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
    hosts: Vec<Option<Box<Tally>>>,
    clock: Tick,
    rng: SmallRng,
    scratch: Vec<u8>,
}

impl Worker {
    pub fn new(run: Arc<Run>, plan: ThreadPlan, seed: u64) -> Self {
        let tenant = |plan: TenantPlan| Tenant {
            oracle: Oracle::new(
                run.args.preloaded.map_or(0, |_| plan.preloaded_keys),
                run.args.key_space.is_some(),
            ),
            plan,
            next_link: 0,
            last_acknowledged: None,
            failing_since: None,
            longest_outage: None,
        };
        Self {
            links: (0..plan.tenants.len() * usize::from(run.args.connections))
                .map(|_| Link::default())
                .collect(),
            tenants: plan.tenants.into_iter().map(tenant).collect(),
            unfinished: 0,
            to_repeat: Vec::new(),
            measured_from: None,
            measurements: Measurements::default(),
            last_error: "no answer".into(),
            mix: plan.mix,
            hosts: vec![None; run.hosts.len()],
            clock: run.first_tick,
            rng: SmallRng::seed_from_u64(seed),
            scratch: Vec::new(),
            run,
        }
    }

    pub fn tick(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }

    pub fn draw_set(&mut self) -> Kind {
        Kind::Set { length: self.mix.value_size.unwrap_or_else(|| value::mixed_length(&mut self.rng)) }
    }

    /// Draws a request from the mix, and queues it.
    pub fn arrive(&mut self, tenant: usize, due: Instant, purpose: Purpose) {
        let is_read = purpose == Purpose::Load && self.rng.random_bool(self.mix.reads);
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
            self.draw_set()
        };
        self.queue(Request { tenant, key, kind, purpose, due });
    }

    pub fn queue(&mut self, request: Request) {
        let connections = usize::from(self.run.args.connections);
        let turn = &mut self.tenants[request.tenant].next_link;
        *turn = (*turn + 1) % connections;
        let link = &mut self.links[request.tenant * connections + *turn];
        link.waiting.push_back(request);
        link.wake();
        self.unfinished += 1;
    }

    /// Encodes the link's waiting requests. From here on they may take effect.
    pub fn send(&mut self, link: usize, connection: Tick, out: &mut Vec<u8>) {
        while out.len() < MAX_UNWRITTEN_BYTES
            && let Some(request) = self.links[link].waiting.pop_front()
        {
            let sent = Sent { tick: self.tick(), connection };
            let tenant = &mut self.tenants[request.tenant];
            let key = Key { tenant: tenant.plan.index, number: request.key };
            out.extend_from_slice(match request.kind {
                Kind::Get => b"*2\r\n$3\r\nGET\r\n",
                Kind::Set { .. } => b"*3\r\n$3\r\nSET\r\n",
                Kind::Delete => b"*2\r\n$3\r\nDEL\r\n",
            });
            protocol::string(&[self.run.key_prefix.as_bytes(), &key.suffix()], out);
            match request.kind {
                Kind::Get => tenant.oracle.read_sent(request.key, sent),
                Kind::Delete => tenant.oracle.write_sent(request.key, sent, oracle::ABSENT),
                Kind::Set { length } => {
                    tenant.oracle.write_sent(request.key, sent, sent.tick);
                    protocol::header(b'$', length, out);
                    key.append_value(sent.tick, length, out);
                    out.extend_from_slice(b"\r\n");
                }
            }
            self.links[link].under_way.push_back((request, sent));
            self.links[link].silent_since.get_or_insert_with(Instant::now);
        }
    }

    pub fn is_owed_replies(&self, link: usize) -> bool {
        !self.links[link].under_way.is_empty()
    }

    /// Drops what is left of a pass, so that it does not run on into the next phase.
    pub fn abandon_pass(&mut self) {
        self.to_repeat.clear();
        for link in &mut self.links {
            let under_way = link.under_way.iter_mut().map(|(request, _)| request);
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
            let connections = usize::from(self.run.args.connections);
            let is_idle = link.connection.is_some() && link.waiting.is_empty() && link.under_way.is_empty();
            let is_loading = self.measured_from.is_some_and(|from| now < from + self.run.args.duration);
            let is_failing = self.tenants[index / connections].failing_since.is_some();
            if is_loading && is_idle && is_failing && index % connections == 0 {
                self.arrive(index / connections, now, Purpose::Probe);
            }
        }
    }
}
