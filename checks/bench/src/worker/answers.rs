//! How a request ends: its answer is checked, its wait is counted, and its tenant's outage is noted.

use std::{fmt::Write, time::Instant};

use super::{Kind, Purpose, Request, Tenant, Worker};
use crate::{
    measure::{Outage, Tally},
    objects,
    oracle::{self, Fate, Sent},
    protocol::{Protocol, Reply},
    value::Key,
};

/// The words with which a server says that a write had no effect.
const NO_EFFECT: [&str; 4] = ["TRYAGAIN", "FENCED", "REFUSED", "OOM"];

impl Worker {
    /// Checks and times the link's next reply.
    pub fn receive(&mut self, link: usize, reply: &Reply, now: Instant) {
        let link = &mut self.links[link];
        let Some((request, sent, sent_at)) = link.under_way.pop_front() else {
            return self.measurements.record_wrong("a reply came that no request asked for".into());
        };
        link.silent_since = (!link.under_way.is_empty()).then_some(now);
        self.measurements.checked += 1;
        if let (Some(from), Purpose::Load) = (self.measured_from, request.purpose)
            && request.kind != Kind::Get
            && request.due >= from
        {
            let (host, second) = (&self.run.hosts[link.host].name, (now - from).as_secs() as usize);
            self.measurements.note_wait_through(host, second, (now - request.due).as_micros() as f64 / 1e3);
        }
        let tenant = &self.tenants[request.tenant];
        if let (Some(_), Some(&(start, unix))) = (&self.run.args.trace, self.run.start.get())
            && request.kind != Kind::Get
            && !matches!(reply, Reply::Error(_))
        {
            let [due, sent, answered] =
                [request.due, sent_at, now].map(|at| (unix + (at - start)).as_micros());
            let _ = writeln!(self.measurements.trace, "{} {due} {sent} {answered}", tenant.plan.name);
        }
        let key = Key { tenant: tenant.plan.index, number: request.key };
        match (request.kind, reply) {
            (Kind::Set { length }, Reply::Ok) if tenant.protocol() == Protocol::Records => {
                self.succeed(request, sent, None, length, now);
            }
            (Kind::Set { length }, Reply::Stored(etag)) => {
                self.scratch.clear();
                key.append_value(sent.tick, length, &mut self.scratch);
                if !objects::is_etag_of(etag, &self.scratch) {
                    self.wrong(request, "the ETag is not that of the object that was put");
                }
                self.succeed(request, sent, None, length, now);
            }
            (Kind::Delete, Reply::Count(0 | 1)) => self.succeed(request, sent, None, 0, now),
            (Kind::Get, Reply::Value(None)) => self.succeed(request, sent, Some(oracle::ABSENT), 0, now),
            (Kind::Get, Reply::Value(Some(value))) => {
                let writer = key.writer_of(value, &mut self.scratch);
                if writer.is_none() {
                    self.wrong(request, "a read returned bytes that were never written to this key");
                }
                let content =
                    writer.map(|tick| if tick < self.run.first_tick { oracle::EARLIER } else { tick });
                self.succeed(request, sent, content, value.len(), now);
            }
            (_, Reply::Error(message)) => {
                let word = message.split(' ').next().unwrap_or_default();
                let has_no_effect =
                    NO_EFFECT.contains(&word) || message.starts_with("ERR the tenant is over its limit");
                if !has_no_effect && word != "UNKNOWN" {
                    self.wrong(request, message);
                }
                self.check(request, sent, if has_no_effect { Fate::NotApplied } else { Fate::Unknown }, None);
                self.fail(request, word);
            }
            _ => {
                self.wrong(request, "the reply is of the wrong type");
                self.check(request, sent, Fate::Unknown, None);
                self.fail(request, "UNKNOWN");
            }
        }
    }

    pub fn disconnected(&mut self, link: usize) {
        let link = &mut self.links[link];
        (link.connection, link.silent_since, link.is_timed_out) = (None, None, false);
        for (request, sent, _) in std::mem::take(&mut link.under_way) {
            self.check(request, sent, Fate::Unknown, None);
            self.fail(request, "DISCONNECTED");
        }
    }

    fn check(&mut self, request: Request, sent: Sent, fate: Fate, found: Option<oracle::Content>) {
        let now = self.tick();
        let oracle = &mut self.tenants[request.tenant].oracle;
        let verdict = match request.kind {
            Kind::Get => oracle.read_ended(request.key, sent, found, now),
            _ => oracle.write_ended(request.key, sent, fate, now),
        };
        verdict.unwrap_or_else(|what| self.wrong(request, what));
    }

    fn wrong(&mut self, request: Request, what: &str) {
        let plan = &self.tenants[request.tenant].plan;
        let suffix = Key { tenant: plan.index, number: request.key }.suffix();
        let description = format!("{} {}{}: {what}", plan.name, self.run.key_prefix, suffix.escape_ascii());
        self.measurements.record_wrong(description);
    }

    fn succeed(
        &mut self,
        request: Request,
        sent: Sent,
        found: Option<oracle::Content>,
        bytes: usize,
        now: Instant,
    ) {
        self.check(request, sent, Fate::Applied, found);
        self.unfinished -= 1;
        let is_read = request.kind == Kind::Get;
        if request.purpose == Purpose::Pass {
            let pass =
                if is_read { &mut self.measurements.read_back } else { &mut self.measurements.preload };
            pass.keys += 1;
            pass.bytes += bytes as u64;
            return;
        }
        let is_object = self.tenants[request.tenant].protocol() == Protocol::Objects;
        self.tally(request, |tally| {
            if is_object && !is_read {
                tally.object_writes.record(now - request.due);
            }
            if is_read { &mut tally.reads } else { &mut tally.writes }.record(now - request.due);
            tally.written_bytes += if is_read { 0 } else { bytes as u64 };
        });
        if !is_read {
            let tenant = &mut self.tenants[request.tenant];
            let due = tenant.failing_since.take().map_or(request.due, |since| since.min(request.due));
            if self.measured_from.is_some_and(|from| request.due >= from) {
                tenant.was_out(due, now);
            }
            tenant.last_acknowledged = Some(now);
        }
    }

    pub(super) fn fail(&mut self, request: Request, word: &str) {
        self.unfinished -= 1;
        if request.purpose == Purpose::Pass {
            return self.to_repeat.push(request);
        }
        self.tally(request, |tally| *tally.failures.entry(word.into()).or_default() += 1);
        if request.kind != Kind::Get {
            self.tenants[request.tenant].failing_since.get_or_insert(request.due);
        }
    }

    /// Counts a measured request wherever it belongs.
    fn tally(&mut self, request: Request, count: impl Fn(&mut Tally)) {
        let since_start = self.measured_from.and_then(|from| request.due.checked_duration_since(from));
        match since_start.filter(|_| matches!(request.purpose, Purpose::Load | Purpose::First)) {
            None => {}
            Some(_) if request.purpose == Purpose::First => count(&mut self.measurements.first_writes),
            Some(_) if self.mix.is_bulk => count(&mut self.measurements.bulk),
            Some(since_start) => {
                count(self.hosts[self.tenants[request.tenant].plan.host].get_or_insert_default());
                count(self.measurements.second(since_start.as_secs() as usize));
            }
        }
    }

    /// Sums up the load, which ended at `now`.
    pub fn end_load(&mut self, now: Instant) {
        let Some(from) = self.measured_from.take() else { return };
        for (host, tally) in self.run.hosts.iter().zip(&mut self.hosts) {
            self.measurements.hosts.extend(tally.take().map(|tally| (host.name.clone(), *tally)));
        }
        for tenant in self.tenants.iter_mut().filter(|_| !self.mix.is_bulk) {
            let ended = !tenant.failing_since.is_some_and(|since| tenant.was_out(since, now));
            self.measurements.outages.extend(tenant.longest_outage.map(|(since, length)| Outage {
                tenant: tenant.plan.name.clone(),
                host: self.run.hosts[tenant.plan.host].name.clone(),
                at_s: since.saturating_duration_since(from).as_secs_f64(),
                ms: length.as_micros() as f64 / 1e3,
                ended,
            }));
        }
    }
}

impl Tenant {
    /// Notes that a write due at `due` was not followed by an acknowledgement until `now`, and says whether
    /// that is a record.
    fn was_out(&mut self, due: Instant, now: Instant) -> bool {
        let since = self.last_acknowledged.map_or(due, |last| last.max(due));
        let is_longest = self.longest_outage.is_none_or(|(_, longest)| now - since > longest);
        if is_longest {
            self.longest_outage = Some((since, now - since));
        }
        is_longest
    }
}
