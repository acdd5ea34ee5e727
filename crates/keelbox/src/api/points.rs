//! A tenant's points in the archive, and recovering one. The process names the archive, so no caller can aim it elsewhere.

use anyhow::{Context, Result};
use axum::response::Response;
use futures::FutureExt;
use keelbox_admin::{Code, Created, NewTenant, Supply};
use keelbox_api::{BadRequest, fields::*};
use keelbox_archive::Archive;
use keelbox_chain::Head;
use keelbox_seal::Power;
use parking_lot::Mutex;
use serde::Serialize;

use super::{
    operations::new_tenant,
    reply::{created, ok},
    router::Call,
};
use crate::operate::{archive, moment, recover::Wanted};

#[derive(Serialize)]
struct Recovered {
    #[serde(flatten)]
    tenant: Created,
    /// Of the point, if this request made the tenant. An earlier one may have taken another.
    time: Option<String>,
    warnings: Vec<String>,
}

/// Those of one tenant, since an earlier one of that name may have been another customer's.
pub async fn list(call: Call, Tenant { tenant }: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    let (location, _place) = call.archive()?;
    let in_fleet = call.admin.any_head(&tenant).await?.as_ref().map(Head::tenant);
    let archive = Archive::open(location, call.admin.patience()).await?;
    let shard = archive.shard(archive.shard_of(&tenant)).await?;
    let meant = id.or(shard.namesakes(&tenant, in_fleet).last()).or(in_fleet);
    let is_known = |id: &_| Some(*id) == in_fleet || shard.tenants_named(&tenant).any(|it| it.id == *id);
    let with_id = if id.is_some() { " with that id" } else { "" };
    let unknown = format!("neither the fleet nor the archive has a tenant named {tenant}{with_id}");
    let meant = meant.filter(is_known).context(Code::NoSuchTenant.saying(unknown))?;
    ok(archive::points_as_json(&shard.find(&tenant).await?.only(&[meant]))?)
}

pub async fn recover(call: Call, Tenant { tenant }: Tenant, asked: Recovery) -> Result<Response> {
    let Recovery { name, quota_bytes, host, at: typed, id } = asked;
    let at = typed.as_deref().map(moment::parse).transpose().map_err(|it| BadRequest::about("at", it))?;
    let admin = &call.admin;
    admin.require(Power::Operate)?;
    let mut new = new_tenant(New { name, quota_bytes, host }, &call, admin.any_head(&tenant).await?);
    // As typed, since "10min ago" is another moment at each repeat.
    new.key = new.key.map(|key| key.of_a_recovery(typed.as_deref(), id));
    // By now the archive may lack the point, or the name be another's.
    if admin.has_carried_out(&new).await? {
        let none: &Supply = &|| async { anyhow::bail!("it has been made already") }.boxed();
        let tenant = admin.create_from(Some(none), &mut Vec::new(), &new).await?;
        return created(Recovered { tenant, time: None, warnings: Vec::new() });
    }
    let (warnings, mut offered) = (Mutex::new(Vec::new()), Vec::new());
    let (from, _place) = call.archive()?;
    let wanted = Wanted { name: &tenant, from, at, id, same_ledger: false, new: &new.name };
    let (found, point) = wanted.find(admin, &|warning| warnings.lock().push(warning)).await?;
    let new = NewTenant { source: Some(point.head.clone()), ..new };
    let supply = || std::future::ready(found.contents(&point)).boxed();
    let tenant = admin.create_from(Some(&supply), &mut offered, &new).await?;
    let is_ours = tenant.secret.as_ref().is_some_and(|it| offered.contains(it));
    created(Recovered {
        tenant,
        time: is_ours.then(|| moment::show(point.time)),
        warnings: warnings.into_inner(),
    })
}
