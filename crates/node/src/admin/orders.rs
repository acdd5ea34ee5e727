//! The orders that fit in one request and one reply.

use std::sync::Arc;

use keelbox_chain::{
    Credential, Descriptor, FenceKind, Generation, Head, Label, MAX_CREDENTIALS, TenantLimits, TenantName,
};
use keelbox_ledger_client::Verdict;
use keelbox_machine::level::Level;
use keelbox_seal::{MoveOrder, Secret};
use tokio::time::timeout;

use super::{
    bills::with_exact_sizes,
    changes::Changes,
    create::{create, recall},
    inspect::{inspect, verify},
    permit::{Caller, power_for},
    require_well_formed,
    restore::Restorer,
    unsealable,
};
use keelbox_enclave::{
    Env, Error,
    admin::{Change, HostReport, Mark, Order, Outcome},
    checked, ledger_out_of_reach,
};
use keelbox_placement::Placer;

pub(super) async fn obey(
    placer: Placer,
    restorer: Arc<Restorer>,
    changes: Changes,
    caller: Caller,
    order: Order,
) -> Result<Outcome, Error> {
    let (enclave, env) = (placer.enclave(), placer.enclave().env());
    if let Err(cause) = caller.peer.require(power_for(&order)) {
        return Ok(Outcome::Forbidden(cause));
    }
    if let Order::Amend { name, change, from_outside, .. } = &order {
        let by = &caller.peer.name;
        tracing::info!(tenant = %name, ?change, from_outside, by, "the administrator changes a tenant");
    }
    caller.confirm_for(env, &order).await?;
    let label = caller.label();
    let asked_by = label.as_ref();
    match order {
        Order::Report => return Ok(Outcome::Report(report(&placer, &changes).await)),
        Order::Usage => return Err(Error::Refused("that order is of an earlier release".into())),
        Order::Vouchers => {
            let vouchers = env.usage.vouchers.all(env.usage.save().await).await;
            let report = with_exact_sizes(enclave, report(&placer, &changes).await).await;
            return Ok(Outcome::Vouchers(report, vouchers));
        }
        Order::KeepVouchers(vouchers) => {
            let kept = env.usage.vouchers.keep(vouchers).await;
            if let Some(billed) = env.usage.vouchers.billed().await {
                let noted =
                    timeout(env.limits.boot_wait, env.ledger.note_billed(enclave.me().host.clone(), billed));
                noted.await.map_err(|_| ledger_out_of_reach())?.map_err(Error::try_again)?;
            }
            kept.map_err(Error::try_again)?
        }
        Order::Secrets(heads) => {
            let unseal = |head: &Head| env.keys.secret_of(head);
            return heads
                .iter()
                .map(unseal)
                .collect::<Result<_, _>>()
                .map(Outcome::Secrets)
                .map_err(unsealable);
        }
        Order::CredentialSecret(head, label) => {
            let secret =
                env.keys.credential_of(&head, &label).ok_or(Error::WrongSecret)?.map_err(unsealable)?;
            return Ok(Outcome::Secrets(vec![secret]));
        }
        Order::Lend(head, to) => {
            tracing::info!(tenant = %head.descriptor().name, %to, by = caller.peer.name, "lending a tenant's key");
            return env.lend(&head, &to).await.map(Outcome::Lent);
        }
        Order::Borrow(head, lent) => env.borrow(&head, lent.as_ref()).await?,
        Order::Inspect(head) => return inspect(env, head).await,
        Order::Verify(head, unread) => return verify(env, head, unread).await,
        Order::Uncopied(host) => return Ok(Outcome::Weight { bytes: env.mirrors.uncopied_bytes(&host) }),
        Order::Create(creation) => create(&placer, &caller, &creation, None, TenantLimits::default()).await?,
        Order::CreateOnce(creation, request) => {
            create(&placer, &caller, &creation, Some(request), TenantLimits::default()).await?
        }
        Order::CreateLimited(creation, request, limits) => {
            env.machine.levels.require(Level::TEN).map_err(Error::try_again)?;
            create(&placer, &caller, &creation, request, limits).await?
        }
        Order::Vacancy => return Ok(Outcome::Vacancy(placer.vacancy().await)),
        Order::Copies => return Ok(Outcome::Copies(env.edition, env.copies)),
        Order::Recall(asked) => return recall(enclave, &caller, asked).await,
        Order::Amend { name, generation, change, from_outside } => {
            if matches!(change, Change::Rekey) {
                env.prepare_rekey(&env.head(&name).await?).await?;
            }
            if from_outside {
                amend_from_outside(env, &name, generation, &change, asked_by).await?;
            } else {
                let env = env.clone();
                let kind = kind_of(&change);
                let edit = move |head: &Head, next: &mut _| apply(&change, &env, generation, head, next);
                enclave.amend_for(asked_by, &name, kind, edit).await?;
            }
        }
        Order::KeepStill(name) => {
            let tenant = enclave.tenant(&name).await?;
            let _ = timeout(env.limits.stall, tenant.keep_still()).await;
        }
        Order::Room => return Ok(Outcome::Weight { bytes: placer.unbooked_room_bytes() }),
        Order::Weigh(name) => {
            // A young tenant's copy may be only in a log that this host cannot open.
            let bytes =
                placer.copy_bytes(&name).await.max(env.log.locked().values().any(|it| *it == name).into());
            return Ok(Outcome::Weight { bytes });
        }
        Order::MoveHere(name, generation) => move_here(&placer, &name, generation, None, asked_by).await?,
        Order::MoveHereBy(name, generation, order) => {
            move_here(&placer, &name, generation, Some(&order), asked_by).await?
        }
        Order::Recheck(names) => {
            let outcome = match env.mirrors.seen().whole() {
                Ok(_) => Outcome::Lost,
                Err(_) if env.machine.levels.allow(Level::TEN) => Outcome::LostAtLeast,
                Err(_) => return Err(Error::TryAgain(keelbox_enclave::cannot_recall(&env.me.host))),
            };
            return Ok(outcome(env.recheck(names.as_deref()).await));
        }
        Order::Seen(tenants) => {
            let seen = tenants
                .iter()
                .flat_map(|(name, tenant)| env.mirrors.seen().at_least().of_tenant(name, *tenant));
            return Ok(Outcome::Seen(seen.collect()));
        }
        Order::Beyond(head) => return env.show_beyond(head, &[]).await.map(Outcome::Beyond),
        Order::BeyondWithout(head, voids) => {
            let name = head.descriptor().name.clone();
            let beyond = env.show_beyond(head, &voids).await?;
            // If there may be more, the answer to `Recheck` has said so.
            return Ok(Outcome::BeyondAndVoids(beyond, env.mirrors.seen().at_least().voids(&name)));
        }
        Order::Remember(head) => env.remember(&head).await?,
        Order::KnownHosts => {
            return Ok(Outcome::Hosts(Vec::from_iter(env.ledger.known_hosts().borrow().clone())));
        }
        Order::Sightings(names) => return Ok(Outcome::Sightings(env.sightings(&names))),
        Order::ReportedBy(_) => return Ok(Outcome::Sightings(Vec::new())),
        Order::Reinstate(choice) => env.reinstate(&choice, asked_by).await?,
        Order::ReinstateWithout(choice, withdrawn) => {
            env.reinstate_without((&withdrawn, false), &choice, asked_by).await?
        }
        Order::ReinstateRekeyed(choice, withdrawn) => {
            env.reinstate_without((&withdrawn, true), &choice, asked_by).await?
        }
        Order::Leftover(tenant) => return Ok(Outcome::Leftover(env.mirrors.leftover_of(tenant).await)),
        Order::Discard(tenant) => {
            // Until its fence lands, a restore's segments look like leftovers.
            let _no_restore = restorer.hold_off(tenant).await?;
            env.mirrors.discard(tenant).await.map_err(|why| Error::Refused(why.to_string()))?
        }
        Order::Notice(name) => enclave.take_up(env.head(&name).await?),
    }
    Ok(Outcome::Done)
}

async fn move_here(
    placer: &Placer,
    name: &TenantName,
    generation: Generation,
    order: Option<&MoveOrder>,
    asked_by: Option<&Label>,
) -> Result<(), Error> {
    placer.move_here(name, generation, order, asked_by).await?;
    // A refused tenant's owner fences too.
    placer.enclave().tenant(name).await?.served().await.map(drop)
}

async fn report(placer: &Placer, changes: &Changes) -> HostReport {
    let enclave = placer.enclave();
    HostReport {
        me: enclave.me().clone(),
        version: env!("CARGO_PKG_VERSION").into(),
        copies: enclave.env().copies,
        knows_its_tenants: enclave.knows_its_tenants(),
        has_capacity: placer.vacancy().await.has_capacity,
        conditions: enclave.conditions(),
        unwell: enclave.health().err().map(str::to_owned),
        archive_lag: changes.lag(),
        leftovers: enclave.env().mirrors.leftovers(),
        tenants: enclave.report().into_iter().map(Into::into).collect(),
    }
}

fn kind_of(change: &Change) -> FenceKind {
    match change {
        Change::Delete | Change::DeleteAt(_) => FenceKind::Tombstone,
        _ => FenceKind::Boot,
    }
}

fn apply(
    change: &Change,
    env: &Env,
    against: Generation,
    head: &Head,
    next: &mut Descriptor,
) -> Result<(), Error> {
    if head.generation() != against {
        return Err(Error::try_again("the tenant has a newer generation"));
    }
    let seal = |secret| env.keys.seal_secret(&env.machine, head, &secret).map_err(unsealable);
    let (grants, since) = (&mut next.grants, against.number + 1);
    match change.clone() {
        Change::NewSecret => next.sealed_secret = seal(Secret::generate(&env.machine))?,
        Change::Rekey => drop(env.rekey(head, next, since)?),
        Change::Quota { bytes } => next.quota_bytes = bytes,
        Change::Limits(change) => {
            env.machine.levels.require(Level::TEN).map_err(Error::try_again)?;
            grants.limits = change.applied_to(grants.limits)
        }
        Change::DeleteAt(mark) if mark != Mark::new(head, head.version()) => {
            return Err(Error::try_again("the tenant has changed since its last point"));
        }
        // An earlier release took secrets that leave a tombstone no room.
        Change::Delete | Change::DeleteAt(_)
            if env.keys.secret_of(head).is_ok_and(|it| !it.is_well_formed()) =>
        {
            next.sealed_secret = seal(Secret::generate(&env.machine))?
        }
        Change::Delete | Change::DeleteAt(_) => {}
        Change::Suspend => grants.suspended_since = Some(since),
        Change::Resume => grants.suspended_since = None,
        Change::AddCredential { label, is_read_only, secret } => {
            require_well_formed(&secret)?;
            if grants.credential(&label).is_none() && grants.credentials.len() < MAX_CREDENTIALS {
                grants.credentials.push(Credential {
                    label,
                    is_read_only,
                    since,
                    sealed_secret: seal(secret)?,
                });
            }
        }
        Change::RevokeCredential(label) => grants.credentials.retain(|it| it.label != label),
    }
    Ok(())
}

/// The fence keeps the owner and the version, so it needs no copy of the region, and loses nothing. An owner
/// that is alive finds its own name in it, and boots again.
async fn amend_from_outside(
    env: &Env,
    name: &TenantName,
    generation: Generation,
    change: &Change,
    asked_by: Option<&Label>,
) -> Result<(), Error> {
    let (group, found) = (env.ledger.group_of(name), env.undisputed_head(name).await?);
    // A host that could not follow it with a fence bars nothing.
    env.keys.key_of(&found).map_err(unsealable)?;
    let frozen = env.ledger.bar(group, found.tenant(), generation).await.map_err(Error::try_again)?;
    let head = checked(frozen.ok_or(Error::NoSuchTenant)?)?;
    let mut descriptor = head.descriptor().clone();
    apply(change, env, generation, &head, &mut descriptor)?;
    let key = env.keys.key_of(&head).map_err(unsealable)?;
    let fence = head.next_fence(kind_of(change), descriptor, env.machine.random(), &key.signing_key());
    let fence = env.stamped(fence, Some(&head), asked_by, &key.signing_key());
    match env.append_fence(&fence, None).await? {
        Verdict::Published => Ok(()),
        _ => Err(Error::try_again("the ledger did not take the fence")),
    }
}
