//! Each operation's path and fields. The work is done by the same calls that the commands make.

use anyhow::Result;
use axum::{
    http::{Method, header::LINK},
    response::Response,
};
use futures::FutureExt;
use keelbox_admin::{Code, Named, NewTenant, Unarchived};
use keelbox_api::{BadRequest, fields::*, token};
use keelbox_chain::{Head, LimitsChange, TenantId, TenantLimits};
use keelbox_seal::{Peer, Role};
use serde_json::json;

use super::{
    points,
    reply::{created, done, ok},
    router::{Call, Operation},
};
use crate::operate::{MACHINE, admin, recover::source_of_clone, status, upgrade};

pub fn all() -> Vec<Operation> {
    vec![
        Operation::new(Method::GET, "/v1/status", fleet_status),
        Operation::new(Method::GET, "/v1/usage", usage),
        Operation::new(Method::GET, "/v1/tenants", list),
        Operation::new(Method::POST, "/v1/tenants", create),
        Operation::new(Method::GET, "/v1/tenants/{tenant}", show),
        Operation::new(Method::DELETE, "/v1/tenants/{tenant}", delete),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/clone", clone),
        Operation::new(Method::GET, "/v1/tenants/{tenant}/points", points::list),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/recover", points::recover),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/rotate-secret", rotate_secret),
        Operation::new(Method::PUT, "/v1/tenants/{tenant}/quota", set_quota),
        Operation::new(Method::PATCH, "/v1/tenants/{tenant}/limits", set_limits),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/suspend", suspend),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/resume", resume),
        Operation::new(Method::GET, "/v1/tenants/{tenant}/credentials", list_credentials),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/credentials", add_credential),
        Operation::new(Method::DELETE, "/v1/tenants/{tenant}/credentials/{label}", revoke_credential),
        Operation::new(Method::POST, "/v1/tenants/{tenant}/move", move_tenant),
        Operation::new(Method::GET, "/v1/tenants/{tenant}/audit", audit),
        Operation::new(Method::GET, "/v1/admins", list_admins),
        Operation::new(Method::POST, "/v1/admins", issue_admin),
        Operation::new(Method::POST, "/v1/admins/{label}/revoke", revoke_admin),
        Operation::new(Method::POST, "/v1/hosts/{host}/drain", drain),
        Operation::new(Method::POST, "/v1/hosts/{host}/resume", resume_host),
        Operation::new(Method::GET, "/v1/nodes/{node}/can-stop", can_stop),
        Operation::new(Method::POST, "/v1/upgrade/finish", finish_upgrade),
    ]
}

pub fn new_tenant(new: New, call: &Call, source: Option<Head>) -> NewTenant {
    let quota_bytes = new.quota_bytes.map(|size| size.0);
    NewTenant {
        name: new.name,
        quota_bytes,
        limits: Default::default(),
        host: new.host,
        key: call.key.clone(),
        source,
    }
}

async fn fleet_status(call: Call, _: Nothing, _: Nothing) -> Result<Response> {
    let _turn = call.turn_to_survey().await?;
    ok(status::gather(&call.admin, call.access()).await)
}

async fn usage(call: Call, _: Nothing, Whose { tenant }: Whose) -> Result<Response> {
    let _turn = call.turn_to_survey().await?;
    ok(call.seen().usage(&call.admin, call.access(), tenant.as_ref()).await?)
}

async fn list(call: Call, _: Nothing, Filter { host, after, limit }: Filter) -> Result<Response> {
    let _turn = call.turn_to_survey().await?;
    let all = call.admin.tenants(host.as_ref()).await?;
    let rest = &all[all.partition_point(|it| Some(&it.name) <= after.as_ref())..];
    let Some(PageSize(limit)) = limit.filter(|it| it.0 < rest.len()) else { return ok(rest) };
    // Names need no escaping.
    let (last, of_host) = (&rest[limit - 1].name, host.map(|it| format!("&host={it}")).unwrap_or_default());
    let next = format!("</v1/tenants?limit={limit}&after={last}{of_host}>; rel=\"next\"");
    let mut page = ok(&rest[..limit])?;
    page.headers_mut().insert(LINK, next.try_into()?);
    Ok(page)
}

async fn create(call: Call, _: Nothing, new: SignUp) -> Result<Response> {
    let [requests_per_second, traffic_bytes_per_second, connections] =
        [new.requests_per_second, new.traffic_bytes_per_second, new.connections]
            .map(|it| it.map(|limit| limit.0));
    let limits = TenantLimits { requests_per_second, traffic_bytes_per_second, connections };
    let new = new_tenant(New { name: new.name, quota_bytes: new.quota_bytes, host: new.host }, &call, None);
    created(call.admin.create_from(None, &mut Vec::new(), &NewTenant { limits, ..new }).await?)
}

async fn clone(call: Call, Tenant { tenant: source }: Tenant, asked: Cloning) -> Result<Response> {
    let Cloning { name, quota_bytes, host, id } = asked;
    let (head, source) = source_of_clone(&call.admin, Named { name: source, id }, &name).await?;
    let new = new_tenant(New { name, quota_bytes, host }, &call, Some(head));
    let supply = || call.admin.contents(&source).boxed();
    created(call.admin.create_from(Some(&supply), &mut Vec::new(), &new).await?)
}

fn named(Tenant { tenant: name }: Tenant, id: Option<TenantId>) -> Named {
    Named { name, id }
}

async fn show(call: Call, tenant: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    ok(call.admin.diagnose(named(tenant, id)).await?)
}

async fn delete(call: Call, tenant: Tenant, Deletion { skip_archive, id }: Deletion) -> Result<Response> {
    let unarchived = if skip_archive == Some(true) { Unarchived::GiveUp } else { Unarchived::Await };
    let silent_hosts = match call.admin.head_to_delete(&named(tenant, id)).await? {
        Some(head) => call.admin.delete_with(head, unarchived).await?,
        None => Vec::new(),
    };
    ok(json!({"silent_hosts": silent_hosts}))
}

async fn rotate_secret(call: Call, tenant: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    ok(call.admin.rotate_secret(named(tenant, id)).await?)
}

async fn set_quota(call: Call, tenant: Tenant, Quota { quota_bytes, id }: Quota) -> Result<Response> {
    call.admin.set_quota(named(tenant, id), quota_bytes.0).await.map(done)
}

async fn set_limits(call: Call, tenant: Tenant, limits: Limits) -> Result<Response> {
    let Limits { requests_per_second, traffic_bytes_per_second, connections, id } = limits;
    let change = LimitsChange { requests_per_second, traffic_bytes_per_second, connections };
    ok(call.admin.set_limits(named(tenant, id), change).await?)
}

async fn suspend(call: Call, tenant: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    call.admin.suspend_tenant(named(tenant, id)).await.map(done)
}

async fn resume(call: Call, tenant: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    call.admin.resume_tenant(named(tenant, id)).await.map(done)
}

async fn list_credentials(call: Call, tenant: Tenant, Namesake { id }: Namesake) -> Result<Response> {
    ok(call.admin.list_credentials(named(tenant, id)).await?)
}

async fn add_credential(call: Call, tenant: Tenant, new: NewCredential) -> Result<Response> {
    let NewCredential { label, read_only, id } = new;
    created(call.admin.add_credential(named(tenant, id), &label, read_only.unwrap_or(false)).await?)
}

async fn revoke_credential(
    call: Call,
    Credential { tenant: name, label }: Credential,
    Namesake { id }: Namesake,
) -> Result<Response> {
    call.admin.revoke_credential(Named { name, id }, &label).await.map(done)
}

async fn move_tenant(call: Call, tenant: Tenant, Move { host, id }: Move) -> Result<Response> {
    call.admin.move_tenant(named(tenant, id), &host).await.map(done)
}

async fn audit(call: Call, tenant: Tenant, Audit { receipt, id }: Audit) -> Result<Response> {
    ok(call.admin.audit(named(tenant, id), receipt, |_| ()).await?)
}

async fn list_admins(call: Call, _: Nothing, _: Nothing) -> Result<Response> {
    ok(admin::as_json(&call.admin.administrators().await?))
}

async fn issue_admin(call: Call, _: Nothing, NewAdmin { label, role }: NewAdmin) -> Result<Response> {
    let role = match role {
        LesserRole::Viewer => Role::Viewer,
        LesserRole::Provisioner => Role::Provisioner,
    };
    let credential = call.access().credential.nominate(&MACHINE, Peer::new(role, label.as_str()));
    call.admin.issue(&credential).await?;
    created(json!({"label": label, "role": role.title(), "token": token::of(&credential)}))
}

async fn revoke_admin(call: Call, Labelled { label }: Labelled, how: Revocation) -> Result<Response> {
    match call.admin.revoke_administrator(&label, how.with_issued).await {
        Err(error) if Code::of(&error) == Code::Usage => Err(BadRequest::about("label", error).into()),
        all => ok(admin::as_json(&all?)),
    }
}

async fn drain(call: Call, Host { host }: Host, _: Nothing) -> Result<Response> {
    ok(json!({"copies_left": call.admin.drain(&host, |_| ()).await?.staying}))
}

async fn resume_host(call: Call, Host { host }: Host, _: Nothing) -> Result<Response> {
    call.admin.resume(&host).await.map(done)
}

async fn can_stop(call: Call, Node { node }: Node, _: Nothing) -> Result<Response> {
    let verdict = upgrade::may_stop(&call.admin, call.access(), node.as_str()).await?;
    ok(json!({"name": node, "can_stop": verdict.is_ok(), "reason": verdict.err().unwrap_or_default()}))
}

async fn finish_upgrade(call: Call, _: Nothing, _: Nothing) -> Result<Response> {
    call.admin.finish_upgrade().await?;
    ok(json!({"level": keelbox_machine::level::Level::NEWEST}))
}
