//! What an administrator or an auditor does to a running fleet.
//!
//! Each operation has a goal that can be read from the ledger. It looks at the head, asks an enclave for the
//! next step, and looks again, until the goal holds or its patience ends. So it succeeds only once its change
//! is anchored, and it can be repeated after any crash.

mod administrators;
mod amend;
mod archiving;
pub mod audit;
pub mod backup;
mod caller;
mod canvass;
pub mod certificate;
mod code;
mod copies;
mod create;
pub mod diagnosis;
mod doubt;
mod grants;
mod hosts;
mod keys;
mod last_point;
pub mod ledger;
pub mod leftovers;
mod named;
mod recover;
mod rekey;
mod restore;
mod revoke;
pub mod rewind;
mod room;
pub mod seating;
mod stopping;
pub mod survey;
mod tally;
mod tenants;
pub mod upgrade;
pub mod usage;

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
pub use archiving::{
    ArchiveLink,
    register::{ArchiveStatus, Registers},
};
pub use caller::for_caller;
pub use code::{Code, Coded};
pub use create::{Created, DEFAULT_QUOTA_BYTES, IdempotencyKey, NewTenant, Offers};
pub use doubt::Doubt;
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
pub use grants::{Issued, Listed};
pub use hosts::Remaining;
use keelbox_chain::{Head, HostName, Owner, PublicKey, Record, TenantName};
use keelbox_enclave::{
    Error,
    admin::{HostReport, ORDERS_SERVICE, Order, Outcome},
};
use keelbox_ledger_client::{ClientConfig, HistoryError, HostInfo};
use keelbox_machine::Machine;
use keelbox_seal::{Edition, Identity, LedgerLayout, Peer, Role};
use keelbox_wire::{Node, rpc};
pub use last_point::Unarchived;
pub use named::Named;
use parking_lot::Mutex;
pub use recover::{Contents, Supply};
pub use restore::Restored;
pub use revoke::Checked;
pub use tenants::Credentials;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::audit::{Audit, Findings, Signed};

/// How long a host gets for a question that needs neither its disk nor the ledger.
const QUESTION: Duration = Duration::from_secs(2);
/// How long a host gets for an order, which may wait for a tenant to drain.
const ORDER: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(100);
const PAGE_HEADS: usize = 1024;
/// Signatures are checked in jobs of this many records, this many jobs at once.
const SIGNATURE_JOBS: (usize, usize) = (256, 32);

/// A host, and the address at which to try it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub host: HostName,
    pub address: String,
}

impl From<&Owner> for Place {
    fn from(owner: &Owner) -> Self {
        Self { host: owner.host.clone(), address: owner.address.clone() }
    }
}

impl Place {
    fn peer(&self) -> Peer {
        Peer::new(Role::Enclave, self.host.as_str())
    }
}

/// One connection to a fleet. With an auditor's identity, only [`audit`](Self::audit) works.
pub struct Admin {
    machine: Machine,
    node: Node,
    ledger: keelbox_ledger_client::Client,
    identity: Identity,
    /// The hosts of the fleet file, which are known even without the ledger.
    known: Vec<Place>,
    /// How many hosts should keep each tenant, if the fleet file is known to say.
    copies: Mutex<Option<(Edition, usize)>>,
    sampled_copies: OnceCell<usize>,
    canvasses: Mutex<canvass::Canvasses>,
    tallies: tally::Tallies,
    /// Hosts that the ledger had not heard from, and that did not answer when last asked about a name.
    absent: Mutex<BTreeSet<Place>>,
    takes_lost_names: bool,
    drew_ledger_id: bool,
    keys: keys::Keys,
    /// Silent holders that a restore or a deletion need not hear.
    waived: Vec<HostName>,
    patience: Duration,
    links: Mutex<BTreeMap<Place, OrderLink>>,
    changes_sent: Arc<AtomicU64>,
}

type OrderLink = rpc::Client<Order, Result<Outcome, Error>>;

/// Why a host did not carry out an order.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0} does not answer: {1}")]
    Silent(HostName, rpc::Error),
    #[error("{0} says: {1}")]
    Declined(HostName, Error),
    #[error("{0} says: {1}")]
    Forbidden(HostName, String),
}

/// The end of an operation's patience.
struct Deadline {
    machine: Machine,
    at: Instant,
    dismissal: CancellationToken,
}

impl Deadline {
    /// Pauses before another try, or gives up with `setback` as the cause.
    async fn retry_after(&self, setback: impl std::fmt::Display) -> Result<()> {
        if self.dismissal.is_cancelled() {
            return Err(administrators::dismissed());
        }
        if Instant::now() >= self.at {
            return Err(gave_up(setback));
        }
        sleep(self.machine.jitter(RETRY)).await;
        Ok(())
    }
}

impl Admin {
    /// Needs a tokio runtime. An operation that makes no headway for `patience` fails.
    pub fn connect(
        machine: Machine,
        identity: &Identity,
        layout: LedgerLayout,
        known: Vec<Place>,
        patience: Duration,
    ) -> Result<Self> {
        Self::connect_via(BTreeMap::new(), machine, identity, layout, known, patience)
    }

    /// `via` maps a node's name or address to the address that is really dialled.
    pub fn connect_via(
        via: BTreeMap<String, String>,
        machine: Machine,
        identity: &Identity,
        layout: LedgerLayout,
        known: Vec<Place>,
        patience: Duration,
    ) -> Result<Self> {
        let node = Node::new(machine.clone(), identity, via).context("the credential is damaged")?;
        let ledger = keelbox_ledger_client::Client::start(
            machine.clone(),
            node.clone(),
            layout,
            ClientConfig::default(),
        );
        Ok(Self {
            machine,
            node,
            ledger,
            identity: identity.clone(),
            known,
            copies: Mutex::default(),
            sampled_copies: OnceCell::new(),
            canvasses: Mutex::default(),
            tallies: tally::Tallies::default(),
            absent: Mutex::default(),
            takes_lost_names: false,
            drew_ledger_id: false,
            keys: keys::Keys::default(),
            waived: Vec::new(),
            patience,
            links: Mutex::default(),
            changes_sent: Arc::default(),
        })
    }

    /// For a process that runs on: it keeps its links to every ledger group, so that no operation waits for them to open.
    pub fn staying_linked(self) -> Self {
        self.ledger.attend_all();
        self
    }

    /// With this, a restore or a deletion gives up whatever only these hosts have.
    pub fn going_without(self, waived: Vec<HostName>) -> Self {
        Self { waived, ..self }
    }

    /// With this, a new tenant may take the name of one that the ledger has lost, or that an archive takes for living.
    pub fn taking_lost_names(self, takes_lost_names: bool) -> Self {
        Self { takes_lost_names, ..self }
    }

    fn wanted_copies<'a>(&self, reports: impl IntoIterator<Item = &'a HostReport>) -> usize {
        self.copies().or_else(|| reports.into_iter().map(|report| report.copies).max()).unwrap_or(1)
    }

    fn ledger_out_of_reach(&self) -> anyhow::Error {
        // A refusal by one replica says nothing of a change that another may have taken.
        let code = if self.has_sent_a_change() { Code::Unavailable } else { Code::Forbidden };
        match self.node.refusals().into_iter().find(|(peer, _)| peer.role == Role::Ledger) {
            Some((peer, cause)) => anyhow!(code.saying(format!("{} refuses this command: {cause}", peer.name))),
            None if self.identity.peer.role == Role::Auditor => anyhow!(
                Code::Unavailable.saying("the ledger does not answer at any address in this file. If its replicas have moved, ask the operator for a \
                 new file; otherwise check that this machine can reach them")
            ),
            None => anyhow!(Code::Unavailable.saying("the ledger does not answer; `keelbox status` shows which replicas are up")),
        }
    }

    fn deadline(&self) -> Deadline {
        Deadline {
            machine: self.machine.clone(),
            at: Instant::now() + self.patience,
            dismissal: self.node.dismissal().clone(),
        }
    }

    async fn of_ledger<T>(&self, call: impl Future<Output = T>) -> Result<T> {
        self.of_ledger_within(self.patience, call).await
    }

    async fn of_ledger_within<T>(&self, patience: Duration, call: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            answer = timeout(patience, call) => answer.map_err(|_| self.ledger_out_of_reach()),
            dismissed = self.dismissed() => Err(dismissed),
        }
    }

    /// The newest head of this name, which may be a tombstone.
    pub async fn any_head(&self, name: &TenantName) -> Result<Option<Head>> {
        let head = self.of_ledger(self.ledger.checked_head(name)).await??;
        head.iter()
            .try_for_each(Head::verify)
            .with_context(|| format!("the head of {name} is not authentic"))?;
        Ok(head)
    }

    /// Every head, tombstones included, in the order of their names.
    pub async fn heads(&self) -> Result<Vec<Head>> {
        let groups = (0..self.ledger.groups()).map(|group| self.heads_in(group, self.patience));
        let mut heads = try_join_all(groups).await?.concat();
        heads.sort_by(|a, b| a.descriptor().name.cmp(&b.descriptor().name));
        Ok(heads)
    }

    async fn heads_in(&self, group: usize, page_deadline: Duration) -> Result<Vec<Head>> {
        let mut heads = Vec::new();
        self.visit_heads_in(group, page_deadline, |head| heads.push(head)).await?;
        Ok(heads)
    }

    async fn visit_heads_in(
        &self,
        group: usize,
        page_deadline: Duration,
        mut visit: impl FnMut(Head),
    ) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.ledger.list(group, after.as_ref(), PAGE_HEADS);
            let page = self.of_ledger_within(page_deadline, page).await?;
            after = page.get(PAGE_HEADS - 1).and(page.last()).map(|head| head.descriptor().name.clone());
            page.into_iter().for_each(&mut visit);
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn order(&self, place: &Place, order: Order, deadline: Duration) -> Result<Outcome, Failure> {
        if matches!(
            order,
            Order::Create(_)
                | Order::CreateOnce(..)
                | Order::CreateLimited(..)
                | Order::Amend { .. }
                | Order::MoveHere(..)
                | Order::MoveHereBy(..)
                | Order::Reinstate(_)
                | Order::ReinstateWithout(..)
                | Order::Discard(_)
        ) {
            self.note_change();
        }
        let dial = || rpc::Client::new(&self.node, &place.address, &place.peer(), ORDERS_SERVICE);
        let call = self.links.lock().entry(place.clone()).or_insert_with(dial).call(order, deadline);
        let reply = call.await.map_err(|error| Failure::Silent(place.host.clone(), error))?;
        match reply {
            Ok(Outcome::Forbidden(cause)) => Err(Failure::Forbidden(place.host.clone(), cause)),
            reply => reply.map_err(|error| Failure::Declined(place.host.clone(), error)),
        }
    }

    async fn report(&self, place: &Place) -> Result<HostReport> {
        match self.order(place, Order::Report, QUESTION).await? {
            Outcome::Report(report) => {
                self.compare_copies(place, Some(report.copies)).await;
                Ok(report)
            }
            _ => Err(odd_reply(place)),
        }
    }

    /// Where a host was last heard from, or else where the fleet file has it.
    pub async fn place_of(&self, host: &HostName) -> Result<Place> {
        self.place_among(&self.of_ledger(self.ledger.hosts()).await?, host)
    }

    fn place_among(&self, heard: &[HostInfo], host: &HostName) -> Result<Place> {
        let places = heard.iter().map(|info| Place::from(&info.owner));
        let place = places.chain(self.known.iter().cloned()).find(|place| place.host == *host);
        place.with_context(|| Code::NoSuchHost.saying(format!("there is no host named {host}")))
    }

    /// The hosts that the ledger has just heard from, cell by cell. Draining ones are left out, unless
    /// all are draining.
    pub async fn live_hosts(&self) -> Result<Vec<Place>> {
        Ok(self.live_among(self.of_ledger(self.ledger.hosts()).await?))
    }

    fn live_among(&self, mut hosts: Vec<HostInfo>) -> Vec<Place> {
        hosts.retain(|info| info.silence < QUESTION);
        if hosts.iter().any(|info| !info.draining) {
            hosts.retain(|info| !info.draining);
        }
        seating::in_cell_order(&hosts, self.copies().unwrap_or(1))
    }

    fn random_number(&self) -> usize {
        u16::from_le_bytes(self.machine.random()).into()
    }

    /// Gives an order that any enclave can carry out to one of them.
    async fn order_any(&self, order: Order) -> Result<Outcome> {
        let hosts = self.live_hosts().await?;
        let any = hosts.get(self.random_number() % hosts.len().max(1));
        Ok(self.order(any.context(Code::Unavailable.saying("no host is running"))?, order, ORDER).await?)
    }

    /// [`order_with_key`](Self::order_with_key), but it tries the owner of `head` first, since only the ledger's first group lists the other hosts.
    async fn order_near(&self, head: &Head, order: Order) -> Result<Outcome> {
        match self.order(&Place::from(&head.descriptor().owner), order.clone(), QUESTION).await {
            Ok(outcome) => Ok(outcome),
            Err(_) => self.order_with_key(head, order).await,
        }
    }

    /// Reads the tenant's retained chain straight from the ledger, and checks it and the receipt.
    /// `progress` is told how many records have been checked.
    pub async fn audit(
        &self,
        tenant: impl Into<Named>,
        receipt: Option<Record>,
        progress: impl Fn(u64),
    ) -> Result<Findings> {
        // A reading starts with the oldest records, which are the next to expire.
        let (deadline, mut head) = (self.deadline(), self.last_head(tenant).await?);
        loop {
            match self.audit_once(&head, receipt.clone(), &progress).await {
                Err(error) if error.downcast_ref() == Some(&HistoryError::Expired) => {
                    deadline.retry_after(error).await?;
                    head = self.last_head(&head).await?;
                }
                outcome => return outcome,
            }
        }
    }

    async fn audit_once(
        &self,
        head: &Head,
        receipt: Option<Record>,
        progress: impl Fn(u64),
    ) -> Result<Findings> {
        let name = &head.descriptor().name;
        let (key, mut audit) = (head.descriptor().public_key, Audit::new(head.clone(), receipt)?);
        let mut signed = pin!(self.check_signatures(self.ledger.history(head).err_into(), key));
        while let Some(records) = self.of_ledger(signed.try_next()).await?? {
            audit.take(records)?;
            progress(audit.records_seen());
        }
        let members = &self.ledger.layout().groups[self.ledger.group_of(name)];
        for (member, replica) in members.iter().enumerate() {
            let own = self.ledger.trail(head, member).map(|page| (Some(member), page));
            let mut trail = pin!(own.chain(self.ledger.copied_trails(head, member).map(|page| (None, page))));
            while let Some((witness, page)) = trail.next().await {
                let Ok(mut anchors) = page else {
                    audit.note_unread_trail(replica.clone());
                    break;
                };
                anchors.retain(|anchor| !audit.has(anchor));
                let mut signed = pin!(self.check_signatures(stream::iter([Ok(anchors)]), key));
                while let Some(anchors) = signed.try_next().await? {
                    audit.take_trail(witness, members.len(), anchors)?;
                    progress(audit.records_seen());
                }
            }
        }
        let forcings = ledger::forcings(&self.ledger.group_status(self.ledger.group_of(name)).await);
        Ok(Findings { forcings, ..audit.finish()? })
    }

    /// On many threads, and keeping the order.
    fn check_signatures(
        &self,
        pages: impl Stream<Item = Result<Vec<Record>>>,
        key: PublicKey,
    ) -> impl Stream<Item = Result<Signed>> {
        let records = pages.map_ok(|page| stream::iter(page).map(anyhow::Ok)).try_flatten();
        let jobs = records.try_chunks(SIGNATURE_JOBS.0).map_err(|error| error.1).map_ok(move |records| {
            let checked = self.machine.blocking(move || Signed::check(records, &key));
            async move { Ok(checked.await?) }
        });
        jobs.try_buffered(SIGNATURE_JOBS.1)
    }
}

fn gave_up(setback: impl std::fmt::Display) -> anyhow::Error {
    anyhow::anyhow!(
        Code::Unavailable.saying(format!("gave up waiting ({setback}); it is safe to run the command again"))
    )
}

fn odd_reply(place: &Place) -> anyhow::Error {
    anyhow!("{} gave a reply of the wrong kind", place.host)
}
