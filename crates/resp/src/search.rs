//! Finding a tenant's owner, and logging a client in there.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_chain::{Head, Owner, TenantName};
use keelbox_enclave::{Error, Protocol, Session, Tenant};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Server,
    conversation::Credentials,
    parser::Limits,
    route::Route,
    runner::Runner,
    tunnel::{Link, Ticket},
};

/// Longer than the owner takes to give up on the ledger, so that its own answer comes first.
const OWNER_ANSWER_LIMIT: Duration = Duration::from_secs(20);
/// For how long one owner after another is tried, while they turn out to be gone.
pub const SEARCH_LIMIT: Duration = Duration::from_millis(2500);
const SEARCH_PAUSE: Duration = Duration::from_millis(5);

pub fn tenant_name(name: &[u8]) -> Result<TenantName, Error> {
    str::from_utf8(name).ok().and_then(|name| name.parse().ok()).ok_or(Error::NoSuchTenant)
}

/// A client that `is_handed_on` from the last owner is told nothing of this login, and has no write in doubt. So the ledger
/// need not confirm the new owner before its requests.
pub async fn log_in(tenant: &Tenant, secret: &[u8], is_handed_on: bool) -> Result<Session, Error> {
    if is_handed_on { tenant.login_unconfirmed(secret).await } else { tenant.login(secret).await }
}

/// Finds the tenant, past an owner that is `stale`, and first at any `heir` that this has named. An error may be its owner's own.
/// Without the number of a `client`, it only checks the secret, and the route is of no use.
pub async fn search(
    server: &Arc<Server>,
    client: Option<u64>,
    (name, mut secret): Credentials,
    mut stale: Option<Owner>,
    mut heir: Option<Head>,
) -> Result<Route, Error> {
    let (began, name) = (Instant::now(), tenant_name(&name)?);
    // It is as wrong as it was.
    secret.truncate(Limits::BEFORE_AUTH.argument_bytes);
    let run = server.enclave.me().run;
    let client = client.map(|number| (run, number));
    loop {
        let is_handed_on = heir.is_some();
        let route = server.enclave.route_past(&name, Protocol::Records, stale.as_ref(), heir.take());
        let error = match route.await? {
            keelbox_enclave::Route::Local(tenant) => match log_in(&tenant, &secret, is_handed_on).await {
                // An idle owner may learn only from this login that it has been replaced.
                Err(error @ Error::Fenced(_)) if !tenant.is_dead_end() => error,
                session => return Ok(Route::Here(Runner::new(server, session?, client.unwrap_or((run, 0))))),
            },
            keelbox_enclave::Route::Relay(stream, owner, clock) => {
                stale = Some(owner.clone());
                let number = server.tunnels_opened.fetch_add(1, Relaxed);
                let ticket = client.map(|client| Ticket { client, number });
                let login =
                    Link::log_in((stream, owner, clock), ticket, name.clone(), secret.clone(), is_handed_on);
                match timeout(OWNER_ANSWER_LIMIT, login).await.unwrap_or_else(|late| Err(late.into())) {
                    Ok(Err(error @ Error::Fenced(_))) => error,
                    Ok(link) => return link.map(Route::Away),
                    Err(error) => Error::TryAgain(format!("the tenant's owner did not answer: {error}")),
                }
            }
        };
        if began.elapsed() > SEARCH_LIMIT {
            return Err(error);
        }
        sleep(SEARCH_PAUSE + began.elapsed() / 8).await;
    }
}
