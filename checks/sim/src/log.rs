//! The record of a run, kept outside every process.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use keelbox_chain::{TenantId, TenantName};
use keelbox_history::{Operation, Outcome, Promise, Published, Receipt, Step, Tenant, Violation};
use parking_lot::{Mutex, MutexGuard};

use crate::world::Clock;

#[derive(Clone)]
pub struct Log(Arc<Mutex<Entries>>);

#[derive(Default)]
pub struct Entries {
    clock: Clock,
    pub operations: Vec<Operation>,
    pub timed: Vec<keelbox_history::Timed>,
    pub queued: Vec<keelbox_history::Queued>,
    /// Every tenant that was served, by its number in the history.
    pub tenants: Vec<(TenantName, TenantId)>,
    /// The secrets that each name's sessions have had.
    pub secrets: BTreeMap<TenantName, BTreeSet<String>>,
    /// Those that an acknowledged rotation or deletion has ended.
    pub retired: BTreeSet<String>,
    /// The keys that an acknowledged rekey has ended.
    pub old_keys: BTreeSet<(TenantId, Option<keelbox_chain::KeyId>)>,
    /// What went wrong besides what the history shows.
    pub violations: Vec<Violation>,
    pub receipts: Vec<Receipt>,
    /// When the ledger was last forced.
    pub forced_at: Duration,
    /// Each chain, and when its reading began.
    pub chains: BTreeMap<Tenant, (Duration, Vec<Published>)>,
    /// Clients wait while this is set.
    pub is_quiet: bool,
    pub counts: BTreeMap<String, u64>,
    pub story: Vec<String>,
    numbers: u64,
}

impl Log {
    pub fn new(clock: Clock) -> Self {
        Self(Arc::new(Mutex::new(Entries { clock, ..Entries::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Entries> {
        self.0.lock()
    }
}

impl Entries {
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.clock.now())
    }

    /// A number that no value or connection has had.
    pub fn fresh_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    pub fn number(&mut self, name: &TenantName, id: TenantId) -> Tenant {
        let known = self.tenants.iter().position(|(_, known)| *known == id);
        known.unwrap_or_else(|| {
            self.tenants.push((name.clone(), id));
            self.tenants.len() - 1
        }) as Tenant
    }

    /// The number of the last tenant to be served under this name.
    pub fn newest(&self, name: &TenantName) -> Option<Tenant> {
        self.tenants.iter().rposition(|(known, _)| known == name).map(|number| number as Tenant)
    }

    /// Notes a request. Its outcome stays unknown if its process dies.
    pub fn begin(&mut self, tenant: Tenant, connection: u64, steps: Vec<Step>) -> usize {
        let (now, index, outcome) = (self.now(), self.operations.len(), Outcome::Unknown);
        self.operations.push(Operation { tenant, connection, invoked: now, returned: now, steps, outcome });
        index
    }

    /// Notes the answer. `reads` took effect before the request's writes.
    pub fn end(&mut self, index: usize, reads: Vec<Step>, outcome: Outcome) {
        let now = self.now();
        let operation = &mut self.operations[index];
        operation.steps.splice(..0, reads);
        (operation.returned, operation.outcome) = (now, outcome);
    }

    pub fn count(&mut self, what: impl ToString, times: u64) {
        *self.counts.entry(what.to_string()).or_default() += times;
    }

    pub fn tell(&mut self, what: String) {
        tracing::error!(target: "story", ms = self.clock.now(), "{what}");
        self.story.push(format!("{:8.3} s  {what}", self.now().as_secs_f64()));
    }

    pub fn violate(&mut self, promise: Promise, what: String) {
        let what = format!("at {:.3} s, {what}", self.now().as_secs_f64());
        self.violations.push(Violation {
            promises: vec![promise],
            tenant: None,
            what,
            operations: Vec::new(),
        });
    }
}
