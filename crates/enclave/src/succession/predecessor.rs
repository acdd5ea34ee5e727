//! The process that gives way. Until it retires it can take everything back.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Head, TenantName};
use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{SERVICE, Stage, SuccessionRequest as Request, SuccessionResponse as Response};
use crate::{Enclave, Tenant, lifecycle::Order, phase::Phase, trunk::Service};

/// A successor has failed if it needs longer than this to ask for the ports, or for its next tenant.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(60);
/// How long a drained tenant waits for the successor's fence.
const FENCE_DEADLINE: Duration = Duration::from_secs(2);
const HEADS_IN_AN_ANSWER: usize = 64;
/// A connection that was accepted last counts as a client only after its handshake.
const LAST_HANDSHAKES: Duration = Duration::from_secs(2);

/// One link on which this process gives way.
struct Handover {
    enclave: Enclave,
    has_begun: AtomicBool,
    /// Where each drained tenant hears of the successor's fence.
    drained: Mutex<BTreeMap<TenantName, oneshot::Sender<Head>>>,
}

/// Call it after all other services have been added.
pub(crate) fn register(enclave: &Enclave, services: &mut Services) {
    // Their diallers then reach the successor. A trunk may still carry a download.
    services.end_links_when(&enclave.env.succession.retired, |name| !Service::is_named(name));
    let enclave = enclave.clone();
    services.add(SERVICE, &[Role::Enclave], move |peer, link| {
        let (has_begun, drained) = Default::default();
        let handover = Arc::new(Handover { enclave: enclave.clone(), has_begun, drained });
        async move {
            if peer.name.as_str() == handover.enclave.me().host.as_str() {
                rpc::serve(link, |request| handover.clone().answer(request)).await;
            }
            if handover.has_begun.load(Relaxed) {
                handover.drained.lock().clear();
                handover.enclave.env.succession.progress.send_replace(false);
            }
        }
    });
}

impl Handover {
    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let (env, succession) = (&self.enclave.env, &self.enclave.env.succession);
        match (request, succession.stage()) {
            (Request::Begin(run), Stage::Expecting) if !env.leaving.is_cancelled() => {
                self.has_begun.store(true, Relaxed);
                succession.stage.send_replace(Stage::GivingWay(run));
                succession.progress.send_replace(true);
                Response::Noted
            }
            (_, stage) if !self.has_begun.load(Relaxed) || !matches!(stage, Stage::GivingWay(_)) => {
                Response::Declined
            }
            (Request::Begin(_), _) => Response::Declined,
            (Request::Release(name), _) => {
                self.release(name).await.map_or(Response::Declined, Response::Released)
            }
            (Request::Taken(name, head), _) => {
                if let (Some(drained), Some(head)) = (self.drained.lock().remove(&name), head) {
                    let _ = drained.send(head);
                    succession.progress.send_modify(|_| {});
                }
                Response::Noted
            }
            (Request::Finish, _) => {
                let tenants = self.enclave.tenants();
                let heads = Vec::from_iter(tenants.iter().filter_map(served_head).take(HEADS_IN_AN_ANSWER));
                if !heads.is_empty() || env.leaving.is_cancelled() {
                    return Response::Serving(heads);
                }
                // It must finish even if the link closes.
                let retiring = tokio::spawn(self.enclave.clone().retire());
                retiring.await.map_or(Response::Declined, |()| Response::Retired(env.usage.counts()))
            }
        }
    }

    async fn release(&self, name: TenantName) -> Option<Head> {
        let tenant = self.enclave.known(&name)?;
        let folder = tenant.serving().await.ok()?.folder.clone();
        let released = self.enclave.release(&name).await.ok()?;
        let (head, (tell, taken)) = (released.head.clone(), oneshot::channel());
        self.drained.lock().insert(name, tell);
        tokio::spawn(async move {
            if let Ok(Ok(head)) = timeout(FENCE_DEADLINE, taken).await {
                released.taken(head);
            }
        });
        // The newest commits may be only in this process's log. If this fails, the successor replays that or heals.
        drop(folder.files().sync_buffer().await);
        Some(head)
    }
}

/// The head of the generation that is being served or drained.
fn served_head(tenant: &Tenant) -> Option<Head> {
    let phase = tenant.0.phase.borrow().clone();
    let serving = if let Phase::Serving(it) = phase { Some(it) } else { tenant.0.draining.lock().clone() };
    serving.map(|serving| serving.head.lock().clone())
}

impl Enclave {
    /// Gives way to the next process of this host that asks, and returns when this one has retired. After an error, or
    /// if the future is dropped, end that process and call [`serve_on`](Self::serve_on).
    pub async fn give_way(&self) -> Result<(), &'static str> {
        let succession = &self.env.succession;
        succession.progress.send_replace(true);
        let mut progress = succession.progress.subscribe();
        succession.stage.send_replace(Stage::Expecting);
        let failure = async {
            loop {
                // A successor that reads every block may need any time for one tenant.
                let has_no_limit = self.env.verify_full && succession.has_given_way();
                if timeout(SUCCESSOR_PATIENCE, progress.changed()).await.is_err() && !has_no_limit {
                    return "it has made no progress for a minute";
                } else if !*progress.borrow() {
                    return "its link has closed";
                }
            }
        };
        tokio::select! {
            biased;
            () = succession.retired.cancelled() => Ok(()),
            cause = failure => Err(cause),
        }
    }

    /// Takes the ports and the tenants back from a successor that has failed. False if it is too late for that.
    pub fn serve_on(&self) -> bool {
        let (succession, enclave) = (&self.env.succession, self.clone());
        match succession.stage() {
            Stage::Retired => return false,
            Stage::GivingWay(run) => _ = succession.failed.lock().insert(run),
            _ => {}
        }
        succession.become_sole();
        tokio::spawn(async move {
            let ledger = &enclave.env.ledger;
            let groups = (0..ledger.groups()).filter(|group| ledger.attends(*group));
            join_all(groups.map(|group| enclave.read_group(group))).await;
        });
        true
    }

    /// Returns once a retired process has no connection left.
    pub async fn until_deserted(&self) {
        let clients = &self.env.succession.clients;
        sleep(LAST_HANDSHAKES).await;
        clients.wait().await;
    }

    async fn retire(self) {
        let succession = &self.env.succession;
        let is_giving_way = |stage: &mut Stage| matches!(stage, Stage::GivingWay(_));
        if !succession.stage.send_if_modified(|it| is_giving_way(it).then(|| *it = Stage::Retired).is_some())
        {
            return;
        }
        succession.retired.cancel();
        self.env.ledger.withdraw();
        self.env.store.empty_cache();
        // Those that it could not serve are the successor's to refuse.
        self.tenants().iter().for_each(|tenant| tenant.order(Order::Recheck));
        self.leave_the_disk().await;
    }
}
