//! Numbered tenants by the thousand, for `keelbox dev` and `keelbox tenant create-many`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use keelbox_admin::{Admin, Place, seating};
use keelbox_chain::{Head, TenantName};
use keelbox_fleet::{Access, Tenant};

use crate::output::{Progress, progress};

const MAX_TENANTS: usize = 1_000_000;

/// What happens to a name whose tenant was deleted.
#[derive(PartialEq)]
pub enum Deleted {
    Stay,
    AreCreatedAgain,
}

/// Creates those of `count` numbered tenants that do not exist, dealing them out evenly over the hosts.
/// Returns all their names.
pub async fn create_missing(
    admin: &Admin,
    access: &Access,
    prefix: &str,
    count: usize,
    quota_bytes: u64,
    deleted: Deleted,
) -> Result<BTreeSet<TenantName>> {
    ensure!(count <= MAX_TENANTS, "at most {MAX_TENANTS} tenants can be created at once");
    ensure!(!access.hosts.is_empty(), "{} lists no host", access.path.display());
    let names = (0..count)
        .map(|index| format!("{prefix}{index:05}").parse())
        .collect::<Result<Vec<TenantName>, _>>()?;
    let heads = admin.heads().await?;
    let kept = heads.iter().filter(|head| deleted == Deleted::Stay || !head.is_deleted());
    let existing: BTreeSet<_> = kept.map(|head| &head.descriptor().name).collect();
    let missing = || names.iter().enumerate().filter(|(_, name)| !existing.contains(name));
    let places =
        deal(access, |place| !admin.is_revoked(&place.host), missing()).context("every host is revoked")?;
    let missing = Vec::from_iter(missing().map(|(_, name)| name.clone()).zip(places));
    let bar = progress("creating tenants", Progress::Items(missing.len()));
    admin.create_many(&missing, quota_bytes, || bar.inc(1)).await?;
    Ok(names.into_iter().collect())
}

/// A host of the fleet file for each numbered tenant, or `None` if no host is usable.
pub fn deal<'a>(
    access: &Access,
    is_usable: impl Fn(&Place) -> bool,
    tenants: impl Iterator<Item = (usize, &'a TenantName)>,
) -> Option<Vec<Place>> {
    let mut places: Vec<_> = access.hosts.iter().map(super::place_of).collect();
    // With several groups, in the order in which `tenant create` finds each group's hosts.
    if access.ledger.groups.len() > 1 {
        let zones = access.hosts.iter().map(|host| host.zone.clone());
        places =
            seating::in_planned_order(places.into_iter().zip(zones).collect(), access.copies.unwrap_or(1));
    }
    places.retain(is_usable);
    let tenants = Vec::from_iter(tenants.map(|(number, name)| (number, access.ledger.group_of(name))));
    let deal = || seating::deal(&tenants, places.len()).into_iter().map(|at| places[at].clone()).collect();
    (!places.is_empty()).then(deal)
}

/// The entries of `cluster.json` for the `wanted` tenants, with their present secrets and owners.
pub async fn entries(admin: &Admin, wanted: impl Fn(&TenantName) -> bool) -> Result<Vec<Tenant>> {
    let mut heads = admin.heads().await?;
    heads.retain(|head: &Head| !head.is_deleted() && wanted(&head.descriptor().name));
    let entries = admin.credentials(&heads).await?.into_iter().map(|it| Tenant {
        name: it.name.to_string(),
        secret: it.secret.as_str().to_owned(),
        host: it.host.to_string(),
    });
    Ok(entries.collect())
}
