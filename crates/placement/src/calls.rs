//! What hosts ask of one another about placement.

use std::time::Duration;

use keelbox_chain::{Generation, Head, HostName, Label, Placement, RunId, TenantId, TenantName, Version};
use keelbox_seal::{KeyBox, MoveOrder, Peer, Role};
use keelbox_wire::rpc;
use serde::{Deserialize, Serialize};

use tokio::time::Instant;

use crate::{Placer, planner::Event, view::SETTLED};
use keelbox_enclave::Error;

pub(crate) const SERVICE: &str = "placement";
const STATUS_DEADLINE: Duration = Duration::from_millis(500);
const NOTICE_DEADLINE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Status,
    /// To a host that is about to become a holder: keep room for a copy of this many bytes.
    Book(TenantName, u64),
    /// To a holder: take this tenant.
    Adopt(Offer),
    /// To an owner, at level 9: an operator wants the tenant on that host, if this generation is still the newest.
    HandOver(TenantName, HostName, Generation),
    /// To a mirror: a client cannot reach this tenant's owner.
    Notice(TenantName),
    /// To a host that was sent a restored version: does all of it read back? The head gives the tenant and its key.
    Verify(Head, Version),
    /// These two name the administrator that has ordered the move.
    AdoptFor(Offer, Label),
    HandOverFor(TenantName, HostName, Generation, Label),
    /// To a whole holder: an offer of this tenant is about to come. The answer is `Verified`.
    Prepare(TenantName, TenantId),
    /// Level 10, in place of `HandOver`.
    HandOverBy(TenantName, HostName, Generation, MoveOrder),
    /// Level 10. To a host that is about to be sent a restored version, and has no box yet. The answer is `Verified`.
    Borrow(Head, KeyBox),
}

impl Request {
    pub fn on_behalf_of(self, administrator: Option<&Label>) -> Self {
        match (self, administrator.cloned()) {
            (Self::Adopt(offer), Some(label)) => Self::AdoptFor(offer, label),
            (Self::HandOver(name, to, generation), Some(label)) => {
                Self::HandOverFor(name, to, generation, label)
            }
            (other, _) => other,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Status(Status),
    Fenced(Result<Head, Error>),
    Noted,
    /// A refusal has the room that there is.
    Booked(Result<(), u64>),
    Verified(Result<(), String>),
}

/// A tenant for another holder to take.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub name: TenantName,
    /// The offer stands only while this generation is the newest.
    pub generation: Generation,
    /// The end of the chain, if the owner has drained.
    pub last: Option<Head>,
    /// The process that gives the tenant up, or `None` if it is taken on an operator's order.
    pub from: Option<RunId>,
    /// Whether the generation may still be sending anchors, and has to be barred.
    pub bar: bool,
    pub placement: Placement,
    /// The taker declines if it already owns this many tenants.
    pub limit: Option<usize>,
}

/// How a host is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    /// It is not draining or stopping, has no bad disk, and knows which tenants are its own.
    pub willing: bool,
    /// Its disk is full, slow or failing.
    pub has_bad_disk: bool,
    /// Some tenant's folder has failed there lately.
    pub had_disk_fault: bool,
    /// It has been told to stop.
    pub leaving: bool,
    /// For how long this process has run.
    pub age: Duration,
    /// For how long it has been willing, and had no trouble with its disk or the ledger. It counts for less after a relapse.
    pub well_for: Duration,
    /// How long its log usually takes to sync. Zero if it has not synced lately.
    pub disk_lag: Duration,
    /// The room on its disk that a chore of its largest tenant needs, and so on its mirrors' too.
    pub chore_bytes: u64,
    /// The room that its tenants' volumes have been promised, which its mirrors must keep too.
    pub promised: keelbox_region::Promised,
    /// The largest copy that it would take.
    pub room_bytes: u64,
    pub owned: usize,
    /// Copies, those of its own tenants included.
    pub held: usize,
    /// The copies at which it refuses new tenants and moves.
    pub most_held: usize,
}

impl Status {
    /// Whether it may be given tenants that could stay where they are.
    pub fn is_settled(&self) -> bool {
        self.willing && self.well_for >= SETTLED
    }
}

pub(crate) type Callers = rpc::Clients<Request, Response>;

impl Placer {
    pub(crate) async fn answer(self, request: Request) -> Response {
        match request {
            Request::Status => Response::Status(self.ask(|planner| planner.view().status()).await),
            Request::Book(name, bytes) => Response::Booked(self.book(name, bytes).await),
            Request::Adopt(offer) => Response::Fenced(self.adopt(offer, None).await),
            Request::AdoptFor(offer, label) => Response::Fenced(self.adopt(offer, Some(&label)).await),
            Request::HandOver(name, to, generation) => {
                Response::Fenced(self.hand_over_on_trust(&name, &to, generation, None).await)
            }
            Request::HandOverFor(name, to, generation, label) => {
                Response::Fenced(self.hand_over_on_trust(&name, &to, generation, Some(&label)).await)
            }
            Request::HandOverBy(name, to, generation, order) => {
                Response::Fenced(self.hand_over_if_signed(&name, &to, generation, &order).await)
            }
            Request::Notice(name) => {
                let wanted = Event::Wanted(name.clone());
                self.ask(|planner| planner.handle(wanted, Instant::now())).await;
                if let Ok(head) = self.env.head(&name).await {
                    self.env.watch_if_mirror(&head);
                }
                Response::Noted
            }
            Request::Prepare(name, tenant) => {
                Response::Verified(self.enclave.prepare(&name, tenant).await.map_err(|it| it.to_string()))
            }
            Request::Borrow(head, lent) => {
                Response::Verified(self.env.borrow(&head, Some(&lent)).await.map_err(|it| it.to_string()))
            }
            Request::Verify(head, version) => Response::Verified(self.verify_copy(&head, version).await),
        }
    }

    /// Has the mirrors that `head` names see to this tenant first. Its owner may even have died before they heard of it.
    pub(crate) fn alert_mirrors(&self, head: &Head) {
        let descriptor = head.descriptor();
        for mirror in descriptor.mirrors.iter().filter(|&mirror| *mirror != self.env.me.host) {
            let (placer, mirror) = (self.clone(), mirror.clone());
            let request = Request::Notice(descriptor.name.clone());
            self.background(async move { drop(placer.call(&mirror, None, request, NOTICE_DEADLINE).await) });
        }
    }

    pub(crate) async fn ask_status(&self, host: &HostName) -> Option<Status> {
        match self.call(host, None, Request::Status, STATUS_DEADLINE).await? {
            Response::Status(status) => Some(status),
            _ => None,
        }
    }

    /// Makes a request that ends in a fence. `None` means that the host did not answer.
    pub(crate) async fn ask_for_fence(
        &self,
        host: &HostName,
        address: Option<&str>,
        request: Request,
        deadline: Duration,
    ) -> Option<Result<Head, Error>> {
        match self.call(host, address, request, deadline).await? {
            Response::Fenced(outcome) => Some(outcome),
            _ => None,
        }
    }

    pub(crate) async fn call(
        &self,
        host: &HostName,
        address: Option<&str>,
        request: Request,
        deadline: Duration,
    ) -> Option<Response> {
        let mirrors = &self.env.mirrors;
        let address = match address {
            Some(address) => address.to_owned(),
            None => mirrors.address_of(host).await?,
        };
        let peer = Peer::new(Role::Enclave, host.as_str());
        let call = self.callers.at(&address, &peer).call(request, deadline);
        call.await.inspect_err(|_| mirrors.doubt_addresses()).ok()
    }
}
