//! Whom a session stands for, and the ways from one such session to another.

use std::{sync::Arc, time::Duration};

use keelbox_chain::TenantId;
use keelbox_seal::Secret;

use super::Session;
use crate::{Error, access::Pass, phase::Phase, serving::Serving};

/// How often the ledger is asked whether a secret still stands, once its tenant has moved away.
const SECRET_CHECK: Duration = Duration::from_millis(500);

impl Session {
    pub fn tenant_id(&self) -> TenantId {
        self.access.tenant
    }

    /// The secret that this session stands for. A verdict based on it needs [`confirm`](Self::confirm), or
    /// any other request that succeeds.
    pub fn secret(&self) -> &Secret {
        &self.pass.secret
    }

    /// If it is, a transaction that writes fails with [`Error::ReadOnly`].
    pub fn is_read_only(&self) -> bool {
        self.pass.is_read_only
    }

    /// For a front end that itself refuses a read-only client's writes, and whose reads delete what has expired.
    pub fn allowing_upkeep(self) -> Self {
        Self { may_write: true, ..self }
    }

    /// A session for work that serves the whole tenant. It takes no seat, and ends only when the tenant leaves.
    pub fn for_upkeep(&self) -> Self {
        Self { seat: Arc::default(), ..self.with(&self.access.upkeep) }
    }

    /// The [stranger's](crate::Tenant::stranger) session that this one has come from. It shares the seat.
    pub fn as_stranger(&self) -> Self {
        self.with(&self.access.stranger)
    }

    /// The session of the first of the tenant's secrets that gives a proof. A client may be told of a refusal only once
    /// a request of the [stranger's](Self::as_stranger) has succeeded.
    pub fn admit<T>(&self, prove: impl Fn(&Secret) -> Option<T>) -> Result<(Self, T), Error> {
        self.access.find(prove).map(|(pass, proof)| (self.with(pass), proof))
    }

    fn with(&self, pass: &Arc<Pass>) -> Self {
        Self { pass: pass.clone(), may_write: !pass.is_read_only, ..self.clone() }
    }

    pub(super) fn is_taken_by(&self, serving: &Serving) -> bool {
        Arc::ptr_eq(&serving.access, &self.access) || serving.access.has(&self.pass)
    }

    /// This session for the generation that is being served, even if the tenant has been away meanwhile.
    pub(crate) fn renewed(&self) -> Option<Self> {
        self.with_secret(self.secret().as_str().as_bytes())
    }

    /// A session in the same seat. `None` unless a generation of the tenant is being served, and takes this secret.
    pub fn with_secret(&self, secret: &[u8]) -> Option<Self> {
        let Phase::Serving(serving) = &*self.tenant.0.phase.borrow() else { return None };
        let current = Self { access: serving.access.clone(), ..self.clone() };
        let admitted = current.admit(|own| own.matches(secret).then_some(())).ok();
        admitted.map(|(session, ())| session).filter(|it| it.tenant_id() == self.tenant_id())
    }

    /// Resolves once the session has ended, and the ledger no longer says that the tenant takes its secret, wherever it is served.
    pub async fn secret_ended(&self) {
        self.closed().await;
        while self.access.upkeep.closed.is_cancelled() && self.has_its_secret().await.unwrap_or(false) {
            tokio::time::sleep(SECRET_CHECK).await;
        }
    }

    /// Whether the chain's head lets this session's secret in.
    pub(crate) async fn has_its_secret(&self) -> Result<bool, Error> {
        let env = &self.tenant.0.env;
        let head = env.head(self.name()).await?;
        Ok(env.keys.secrets_of(&head).is_ok_and(|all| all.iter().any(|(it, _)| it == self.secret()))
            && head.tenant() == self.tenant_id()
            && !head.is_deleted()
            && !head.descriptor().grants.is_suspended())
    }
}
