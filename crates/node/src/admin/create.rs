//! Creating a tenant, and answering a creator that asks again.

use std::time::Duration;

use keelbox_chain::{HostName, TenantLimits, TenantName};
use keelbox_enclave::{
    Enclave, Error,
    admin::{Creation, Outcome, Recall, RequestId},
};
use keelbox_placement::Placer;

use super::{Caller, require_well_formed, unsealable};

/// A tenant's id is dated by the time last heard from its group, which is asked first if that is older.
const FRESH_TIME: Duration = Duration::from_secs(1);

pub(super) async fn create(
    placer: &Placer,
    caller: &Caller,
    creation: &Creation,
    request: Option<RequestId>,
    limits: TenantLimits,
) -> Result<(), Error> {
    let (mirrors, counted) = admit(placer, creation).await?;
    let (Creation { name, after, secret, quota_bytes, .. }, enclave) = (creation, placer.enclave());
    let mark = request.map(|request| request.mark(&caller.peer.name));
    let ledger = &enclave.env().ledger;
    if ledger.heard_time(ledger.group_of(name)).age() > FRESH_TIME {
        ledger.head(name).await;
    }
    let fence = enclave
        .new_tenant(name, secret, (*quota_bytes, limits), mirrors, caller.label().as_ref(), mark)
        .await?;
    enclave.publish_after(*after, name, fence).await?;
    drop(counted);
    enclave.env().save_creations().await?;
    // A creator with no key asks again if it wants to wait, which one of thousands of tenants does not.
    if request.is_none() {
        return Ok(());
    }
    until_writable(enclave, name).await
}

/// Its error says that the tenant is there, since a creator with no idempotency key cannot ask again.
pub(super) async fn until_writable(enclave: &Enclave, name: &TenantName) -> Result<(), Error> {
    let mirrored = async { enclave.tenant(name).await?.until_mirrored().await };
    mirrored.await.map_err(|cause| {
        Error::TryAgain(format!(
            "{name} has been made, but takes no writes yet: {cause}. A repeat with its idempotency key within a day \
             gives its secret, and `keelbox tenant rotate-secret` a new one"
        ))
    })
}

/// Picks a new tenant's mirrors. The tenant counts toward this host's limit while the second result lives.
pub(super) async fn admit(
    placer: &Placer,
    creation: &Creation,
) -> Result<(Vec<HostName>, impl Send + use<>), Error> {
    let (env, Creation { name, copies, force, .. }) = (placer.enclave().env(), creation);
    require_well_formed(&creation.secret)?;
    if env.copies < *copies {
        let own = env.copies;
        return Err(Error::Refused(format!(
            "its bundle has copies = {own}, and the fleet has copies = {copies}; give it its new bundle"
        )));
    }
    let mirrors = placer.pick_mirrors().await?;
    let counted = placer.admit(name, &mirrors).await?;
    if !force {
        env.require_not_lost(name).await?;
    }
    Ok((mirrors, counted))
}

/// It goes by the head that is served, and not by the one that the caller has sent.
pub(super) async fn recall(
    enclave: &Enclave,
    caller: &Caller,
    Recall { head: found, request, offered }: Recall,
) -> Result<Outcome, Error> {
    let tenant = enclave.tenant(&found.descriptor().name).await?;
    let (head, _) = tenant.served().await?;
    if head.tenant() != found.tenant() || head.generation().number < found.generation().number {
        return Err(Error::try_again("another generation owns the tenant"));
    }
    let descriptor = head.descriptor();
    let secret = enclave.env().keys.secret_of(&head).map_err(unsealable)?;
    // The time last heard would not do, since the host can keep that old.
    let is_callers = offered.iter().any(|it| secret.matches(it.as_str().as_bytes()))
        || descriptor.has_first_secret()
            && request.is_some_and(|request| request.has_made(&head, &caller.peer.name))
            && RequestId::still_gives_secret(
                head.tenant(),
                tenant.session_without_seat().await?.now().await?,
            );
    if is_callers {
        enclave.env().save_creations().await?;
        until_writable(enclave, &descriptor.name).await?;
    }
    Ok(Outcome::Secrets(Vec::from_iter(is_callers.then_some(secret))))
}
