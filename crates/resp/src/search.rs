//! Finding a tenant's owner, and logging a client in there.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_chain::{Generation, Head, Owner, TenantName};
use keelbox_enclave::{Error, FenceCount, Protocol, Session, Tenant};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Server,
    conversation::Credentials,
    parser::Limits,
    preface::split_secret,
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

/// Why a login may need no trip to the ledger of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Assurance {
    /// The client comes from the last owner. It is told nothing of this login, and has no write in doubt.
    HandedOn,
    /// The newest generation, if the client's host has read it from the ledger since the login arrived.
    Read(Option<Generation>),
}

/// The `arrival` was taken once the login had come.
pub async fn log_in(
    tenant: &Tenant,
    secret: &[u8],
    assurance: Assurance,
    arrival: FenceCount,
) -> Result<Session, Error> {
    let (_, secret) = split_secret(secret);
    match assurance {
        Assurance::HandedOn => tenant.login_unconfirmed(secret).await,
        Assurance::Read(newest) => tenant.login_after(secret, tenant.fenced_since(arrival).or(newest)).await,
    }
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
    let (run, arrival) = (server.enclave.me().run, server.enclave.env().fence_count());
    let client = client.map(|number| (run, number));
    loop {
        let is_handed_on = heir.is_some();
        let assure = |newest| if is_handed_on { Assurance::HandedOn } else { Assurance::Read(newest) };
        let route = server.enclave.route_past(&name, Protocol::Records, stale.as_ref(), heir.take());
        let error = match route.await? {
            keelbox_enclave::Route::Local(tenant) => {
                match log_in(&tenant, &secret, assure(None), arrival).await {
                    // An idle owner may learn only from this login that it has been replaced.
                    Err(error @ Error::Fenced(_)) if !tenant.is_dead_end() => error,
                    session => {
                        let session = session?;
                        client.map(|_| server.spurs.take_place(&session, &secret)).transpose()?;
                        let history = session.history().await;
                        let mut runner = Runner::new(server, session, client.unwrap_or((run, 0)));
                        history.into_iter().for_each(|history| runner.sit(history));
                        return Ok(Route::Here(runner));
                    }
                }
            }
            keelbox_enclave::Route::Relay(stream, owner, tether, newest) => {
                stale = Some(owner.clone());
                let number = server.tunnels_opened.fetch_add(1, Relaxed);
                let ticket = client.map(|client| Ticket { client, number });
                let login = Link::log_in(
                    (stream, Some(owner), tether),
                    ticket,
                    name.clone(),
                    secret.clone(),
                    assure(newest),
                    &server.enclave.env().machine.levels,
                );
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
