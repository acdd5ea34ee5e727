//! A tenant as this enclave sees it: a handle that outlives its generations.

use std::sync::Arc;

use keelbox_chain::{Head, TenantName};
use keelbox_region::Mismatch;
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    time::{Instant, timeout_at},
};

use crate::{
    Error, Session,
    host::Host,
    life::{Life, Order},
    serving::Serving,
};

/// A tenant of this enclave. Cheap to clone.
#[derive(Clone)]
pub struct Tenant(pub(crate) Arc<Entry>);

pub(crate) struct Entry {
    pub name: TenantName,
    pub host: Arc<Host>,
    pub standing: watch::Sender<Standing>,
    /// Tells a boot that a client is waiting for it.
    pub wanted: Notify,
    pub sessions: Arc<Semaphore>,
    pub disk_jobs: Arc<Semaphore>,
    orders: mpsc::UnboundedSender<Order>,
}

#[derive(Clone)]
pub(crate) enum Standing {
    /// Between generations. Requests wait until `patience` runs out.
    Booting {
        patience: Instant,
        why: String,
    },
    /// The disk lacks the anchored version, and another copy may have it.
    Healing {
        why: String,
        mismatch: Mismatch,
    },
    Serving(Arc<Serving>),
    Refused {
        why: String,
        mismatch: Option<Mismatch>,
    },
    /// A clone of this host owns the tenant.
    Fenced(String),
    /// Another host owns the tenant, or it is deleted.
    Elsewhere,
    /// The enclave is shutting down.
    Stopped,
}

impl Tenant {
    pub(crate) fn start(host: &Arc<Host>, name: &TenantName) -> Self {
        let (orders, inbox) = mpsc::unbounded_channel();
        let tenant = Self(Arc::new(Entry {
            name: name.clone(),
            host: host.clone(),
            standing: watch::Sender::new(Standing::Elsewhere),
            wanted: Notify::new(),
            sessions: Arc::new(Semaphore::new(host.limits.sessions_per_tenant)),
            disk_jobs: Arc::new(Semaphore::new(host.limits.disk_jobs_per_tenant)),
            orders,
        }));
        tokio::spawn(Life::new(tenant.0.clone(), inbox).run());
        tenant
    }

    pub fn name(&self) -> &TenantName {
        &self.0.name
    }

    /// A session for code that the tenant trusts. It asks for no secret.
    pub async fn session(&self) -> Result<Session, Error> {
        let access = self.serving().await?.access.clone();
        let seat = self.0.sessions.clone().try_acquire_owned().map_err(|_| {
            let limit = self.0.host.limits.sessions_per_tenant;
            Error::TryAgain(format!("the tenant has reached its limit of {limit} connections"))
        })?;
        Ok(Session::new(self.clone(), access, seat))
    }

    /// A session for a client that offers `secret`. The verdict, either way, waits at the gate.
    pub async fn login(&self, secret: &[u8]) -> Result<Session, Error> {
        let session = self.session().await?;
        // A stranger must not hold one of the tenant's seats while it waits to be turned away.
        if !session.secret().matches(secret) {
            let verdict = session.submit(|_| Ok(())).await;
            drop(session);
            return verdict.await.and(Err(Error::WrongSecret));
        }
        session.confirm().await.map(|()| session)
    }

    /// The generation that takes requests, after a short wait if one is about to begin.
    pub(crate) async fn serving(&self) -> Result<Arc<Serving>, Error> {
        let mut changes = None;
        loop {
            let (patience, error) = match &*self.0.standing.borrow() {
                Standing::Serving(serving) => return Ok(serving.clone()),
                Standing::Booting { patience, why } => {
                    (*patience, Error::TryAgain(format!("booting: {why}")))
                }
                Standing::Healing { why, .. } => return Err(Error::TryAgain(format!("healing: {why}"))),
                Standing::Refused { why, .. } => return Err(Error::Refused(why.clone())),
                Standing::Fenced(why) => return Err(Error::Fenced(why.clone())),
                Standing::Elsewhere => return Err(Error::Fenced("the tenant has left this host".into())),
                Standing::Stopped => return Err(Error::try_again("the enclave is shutting down")),
            };
            self.0.wanted.notify_one();
            // The standing is read again after subscribing, so that no change is missed.
            let Some(changes) = &mut changes else {
                changes = Some(self.0.standing.subscribe());
                continue;
            };
            if timeout_at(patience, changes.changed()).await.is_err() {
                return Err(error);
            }
        }
    }

    /// How the copies of the generation that is being served stand.
    pub(crate) fn mirrored(&self) -> Option<watch::Receiver<keelbox_mirror::Progress>> {
        match &*self.0.standing.borrow() {
            Standing::Serving(serving) => Some(serving.mirrored.clone()),
            _ => None,
        }
    }

    pub(crate) fn is_elsewhere(&self) -> bool {
        matches!(*self.0.standing.borrow(), Standing::Elsewhere)
    }

    pub(crate) async fn stopped(&self) {
        let _ = self.0.standing.subscribe().wait_for(|standing| matches!(standing, Standing::Stopped)).await;
    }

    /// Boots the tenant of a head that names this host, unless it is known to belong to a clone.
    pub(crate) fn adopt(&self, head: Head) {
        // Callers go on to wait for the boot, which they would not do for a tenant that is elsewhere.
        self.0.standing.send_if_modified(|standing| {
            let resting = matches!(standing, Standing::Elsewhere);
            if resting {
                *standing = self.0.booting("verifying the region");
            }
            resting
        });
        self.order(Order::Notice(head));
    }

    pub(crate) fn order(&self, order: Order) {
        // After a shutdown the order is dropped, and whoever waits for its answer is told so.
        let _ = self.0.orders.send(order);
    }
}

impl Entry {
    pub fn booting(&self, why: impl ToString) -> Standing {
        Standing::Booting { patience: Instant::now() + self.host.limits.boot_wait, why: why.to_string() }
    }
}
