//! Everything that clients sent and got back, on one clock, kept outside the enclaves.

use crate::client::{Dialler, Endpoint, outcome_of};
use anyhow::Result;
use keelbox_fleet::Cluster;
use keelbox_history::{
    Expect, Expectation, History, Operation, Outcome, Promise, Receipt, Report, Tenant, Timed, Tolerance,
    Violation,
};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The ledger's clock may be another machine's. The promise is that no host can
/// make a key go more than 8 s late.
const EXPIRY_TOLERANCE: Tolerance =
    Tolerance { clock: Duration::from_millis(200), start: Some(Duration::from_secs(8)) };

/// A tenant under load. Its number in the history is its place in [`Recorder::accounts`].
pub struct Account {
    pub name: String,
    pub secret: Mutex<String>,
    /// While the secret is being replaced, a login may be told that it is wrong.
    pub rotating: AtomicBool,
    /// A write that was sent before then may get `OOM`, since its quota was lowered.
    pub squeezed_until: Mutex<Duration>,
    /// A program's put that was sent before then may get `ENOSPC`, since a disk with a copy was full or its quota was lowered.
    pub lacks_room_until: Mutex<Duration>,
    /// A program that was started before then may be refused, since no good copy was left.
    pub refusable_until: Mutex<Duration>,
    /// While set, its clients send nothing, so that faults also meet idle tenants.
    pub asleep: AtomicBool,
    /// While set, its program's clients send nothing either.
    pub program_rests: AtomicBool,
    /// How many keys that are written only once have been handed out.
    pub fresh_keys: AtomicU64,
    pub has_bucket: AtomicBool,
    pub latest: Mutex<Latest>,
}

#[derive(Clone, Default)]
pub struct Latest {
    /// When the newest acknowledged write was sent.
    pub served: Duration,
    /// When the newest request that got `REFUSED` was sent.
    pub refused: Duration,
    pub error: String,
}

pub struct Recorder {
    pub accounts: Vec<Account>,
    pub endpoints: Mutex<Vec<Endpoint>>,
    pub dialler: Dialler,
    /// Starts this run's keys and names its bucket, so that it meets no earlier data.
    pub prefix: String,
    start: Instant,
    numbers: AtomicU64,
    history: Mutex<History>,
    timed: Mutex<Vec<Timed>>,
    findings: Mutex<Report>,
    /// How often each error was seen, with its numbers blanked.
    errors: Mutex<BTreeMap<String, u64>>,
}

impl Recorder {
    pub fn new(
        cluster: &Cluster,
        tenants: &[keelbox_fleet::Tenant],
        ledger_round_trip: Duration,
    ) -> Result<Self> {
        let account = |tenant: &keelbox_fleet::Tenant| Account {
            name: tenant.name.clone(),
            secret: tenant.secret.clone().into(),
            rotating: false.into(),
            squeezed_until: Mutex::default(),
            lacks_room_until: Mutex::default(),
            refusable_until: Mutex::default(),
            asleep: false.into(),
            program_rests: false.into(),
            fresh_keys: 0.into(),
            has_bucket: false.into(),
            latest: Mutex::default(),
        };
        Ok(Self {
            accounts: tenants.iter().map(account).collect(),
            endpoints: Mutex::new(cluster.hosts.iter().map(Endpoint::of).collect()),
            dialler: Dialler::trusting(&cluster.ca)?,
            prefix: format!("hostile-{:08x}", rand::random::<u32>()),
            start: Instant::now(),
            numbers: 1.into(),
            history: History { ledger_round_trip, ..History::default() }.into(),
            timed: Mutex::default(),
            findings: Mutex::default(),
            errors: Mutex::default(),
        })
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// A number never given before, for a value or a connection.
    pub fn unique(&self) -> u64 {
        self.numbers.fetch_add(1, Relaxed)
    }

    pub fn tenants(&self) -> Vec<Tenant> {
        (0..self.accounts.len() as Tenant).collect()
    }

    pub fn account(&self, tenant: Tenant) -> &Account {
        &self.accounts[tenant as usize]
    }

    pub fn any_endpoint(&self, rng: &mut impl Rng) -> Endpoint {
        self.endpoints.lock().choose(rng).expect("a fleet has hosts").clone()
    }

    pub fn record(&self, operation: Operation) {
        let mut latest = self.account(operation.tenant).latest.lock();
        if operation.is_acknowledged_write() {
            latest.served = latest.served.max(operation.invoked);
        } else if operation.outcome == Outcome::Refused {
            latest.refused = latest.refused.max(operation.invoked);
        }
        self.history.lock().operations.push(operation);
    }

    pub fn record_timed(&self, request: Timed) {
        self.timed.lock().push(request);
    }

    pub fn receipt(&self, receipt: Receipt) {
        self.history.lock().receipts.push(receipt);
    }

    /// What an error means for a request made with `secret`. One that no fault should cause is a finding.
    pub fn interpret(&self, tenant: Tenant, secret: &str, invoked: Duration, error: &str) -> Outcome {
        let account = self.account(tenant);
        account.latest.lock().error = error.into();
        let words =
            error.split(' ').map(|word| if word.contains(|c: char| c.is_ascii_digit()) { "#" } else { word });
        *self.errors.lock().entry(words.collect::<Vec<_>>().join(" ")).or_default() += 1;
        outcome_of(error).unwrap_or_else(|| {
            let outdated = account.rotating.load(Relaxed) || *account.secret.lock() != secret;
            let over_quota = invoked < *account.squeezed_until.lock() && error.starts_with("OOM");
            if !(over_quota || outdated && error.starts_with("WRONGPASS")) {
                self.find(Promise::Interface, Some(tenant), format!("unexpected error: {error}"));
            }
            Outcome::Rejected
        })
    }

    pub fn expect(&self, tenants: &[Tenant], from: Duration, expect: Expect, cause: &str) {
        let until = self.now();
        let each =
            tenants.iter().map(|&tenant| Expectation { tenant, from, until, expect, cause: cause.into() });
        self.history.lock().expectations.extend(each);
    }

    /// Notes a violation that is not in the operations.
    pub fn find(&self, promise: Promise, tenant: Option<Tenant>, what: String) {
        let what = format!("at {:.3} s: {what}", self.now().as_secs_f64());
        self.findings.lock().add(Violation { promises: vec![promise], tenant, what, operations: Vec::new() });
    }

    /// Counts one check made outside the operations.
    pub fn verify(&self, promise: Promise, holds: bool, otherwise: impl FnOnce() -> String) {
        self.findings.lock().count(promise, 1);
        if !holds {
            self.find(promise, None, otherwise());
        }
    }

    /// As [`Self::verify`], for something that must succeed.
    pub fn require<T>(&self, promise: Promise, result: Result<T>) -> Option<T> {
        self.findings.lock().count(promise, 1);
        result.map_err(|error| self.find(promise, None, format!("{error:#}"))).ok()
    }

    /// Holds the receipts from before `time` against the chains that have been read since, and then forgets both.
    pub fn judge_receipts_before(&self, time: Duration) {
        let mut history = self.history.lock();
        let later = Vec::from_iter(history.receipts.extract_if(.., |receipt| receipt.returned >= time));
        self.findings.lock().merge(keelbox_history::check_receipts(&history));
        (history.receipts, history.chains) = (later, BTreeMap::new());
    }

    pub fn with_history<T>(&self, read: impl FnOnce(&mut History) -> T) -> T {
        read(&mut self.history.lock())
    }

    pub fn errors(&self) -> BTreeMap<String, u64> {
        self.errors.lock().clone()
    }

    pub fn check(&self) -> Report {
        let mut report = keelbox_history::check(&self.history.lock());
        keelbox_history::check_expiry(&self.timed.lock(), EXPIRY_TOLERANCE, &mut report);
        report.merge(self.findings.lock().clone());
        report
    }
}
