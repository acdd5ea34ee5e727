//! Whose requests a generation takes.
//!
//! Every session holds one [`Pass`], and a generation takes only those that its own fence grants. A change of the grants is
//! a fence, and every answer waits for the ledger to confirm its generation. So once that fence is in, no host can answer a
//! request of a secret that it ends, whatever that host has heard.

use std::sync::Arc;

use bytes::Bytes;
use keelbox_chain::{Grants, Head, TenantId};
use keelbox_machine::planted::{self, Bug};
use keelbox_seal::{Keyring, Secret};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::{Error, Tenure};

/// It lasts through reboots, until its secret ends, the tenant is suspended, or the tenant leaves.
pub(crate) struct Pass {
    /// Empty in one that no client logs in with.
    pub secret: Secret,
    pub is_read_only: bool,
    pub closed: CancellationToken,
}

/// The task that does a tenant's upkeep.
pub(crate) struct Settler {
    pub calls: mpsc::UnboundedSender<oneshot::Sender<()>>,
    /// What only this process knows, if there is any.
    pub known: Box<dyn Fn() -> Option<Vec<u8>> + Send>,
}

/// The passes of one fence. Generations share it for as long as their fences grant the same.
pub(crate) struct Access {
    pub tenant: TenantId,
    granted: (Bytes, Grants),
    /// That of the tenant's secret, and then those of its credentials.
    clients: Vec<Arc<Pass>>,
    /// For a client that has proved nothing. No other `Access` has it, so no later fence confirms a refusal by this one.
    pub stranger: Arc<Pass>,
    /// For the enclave's own work. The others end with it.
    pub upkeep: Arc<Pass>,
    /// See [`crate::Session::calls_to_settle`].
    pub settler: Arc<Mutex<Option<Settler>>>,
    pub tenure: Arc<Tenure>,
}

impl Access {
    /// Takes over the passes of `earlier` that `head` still grants.
    pub fn of(
        head: &Head,
        keys: &Keyring,
        earlier: Option<&Arc<Self>>,
    ) -> Result<Arc<Self>, keelbox_seal::Error> {
        let (tenant, descriptor) = (head.tenant(), head.descriptor());
        let granted = (descriptor.sealed_secret.clone(), descriptor.grants.clone());
        let earlier = earlier.filter(|it| it.tenant == tenant);
        if let Some(same) = earlier.filter(|it| it.granted == granted) {
            return Ok(same.clone());
        }
        let no_secret = || Secret::from(String::new());
        let upkeep = earlier.map_or_else(
            || Arc::new(Pass { secret: no_secret(), is_read_only: false, closed: CancellationToken::new() }),
            |it| it.upkeep.clone(),
        );
        let new = |secret, is_read_only| {
            Arc::new(Pass { secret, is_read_only, closed: upkeep.closed.child_token() })
        };
        let lasting = earlier.filter(|_| !descriptor.grants.is_suspended()).map_or(&[][..], |it| &it.clients);
        let pass = |(secret, is_read_only): (Secret, bool)| {
            let kept = lasting.iter().find(|it| it.secret == secret && it.is_read_only == is_read_only);
            kept.cloned().unwrap_or_else(|| new(secret, is_read_only))
        };
        Ok(Arc::new(Self {
            tenant,
            granted,
            clients: keys.secrets_of(head)?.into_iter().map(pass).collect(),
            stranger: new(no_secret(), true),
            settler: earlier.map(|it| it.settler.clone()).unwrap_or_default(),
            tenure: earlier
                .map_or_else(|| Tenure::new(head.generation().number).into(), |it| it.tenure.clone()),
            upkeep,
        }))
    }

    /// The first client's pass whose secret gives a proof.
    pub fn find<T>(&self, prove: impl Fn(&Secret) -> Option<T>) -> Result<(&Arc<Pass>, T), Error> {
        let found = self.clients.iter().find_map(|pass| Some((pass, prove(&pass.secret)?)));
        // A stranger does not learn that the tenant is suspended.
        let found = found.ok_or(Error::WrongSecret)?;
        if self.granted.1.is_suspended() { Err(Error::Suspended) } else { Ok(found) }
    }

    /// The upkeep's comes first, so that a session which has ended can tell from it whether the tenant has left.
    fn passes(&self) -> impl Iterator<Item = &Arc<Pass>> {
        [&self.upkeep, &self.stranger].into_iter().chain(&self.clients)
    }

    pub fn has(&self, pass: &Arc<Pass>) -> bool {
        self.passes().any(|own| Arc::ptr_eq(own, pass)) || planted::is_on(Bug::SessionOutlivesItsGrant)
    }

    /// Ends the sessions that `next` does not take over.
    pub fn give_way_to(&self, next: Option<&Self>) {
        self.passes()
            .filter(|pass| !next.is_some_and(|it| it.has(pass)))
            .for_each(|pass| pass.closed.cancel());
    }

    /// Returns once the tenant's background work has stored what only this process knows, or has failed to.
    pub async fn settle(&self) {
        let (call, answer) = oneshot::channel();
        let _ = self.settler.lock().as_ref().map(move |settler| settler.calls.send(call));
        let _ = answer.await;
    }
}
