//! What every request goes through: who is calling, what it asks, its turn, and a line in the log.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    response::Response,
    routing::{MethodRouter, get, on},
};
use keelbox_admin::{Admin, Code, IdempotencyKey, for_caller};
use keelbox_api::{BadRequest, fields::Fields, input};
use keelbox_archive::Location;
use keelbox_fleet::Access;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};
use tokio_util::task::{LocalPoolHandle, TaskTracker};

use super::{
    callers::{self, Callers},
    listener::Seat,
    operations, reply,
};
use crate::operate::usage::SeenFile;

const DOCUMENT: &str = include_str!("../../../../docs/openapi.yaml");
/// Operations under way, including those whose callers have hung up. One more gets 503.
const MAX_OPERATIONS: usize = 1024;
/// Operations that hold a line for every tenant of the fleet in memory: how many run at once, and how many run or wait.
const MAX_SURVEYS: (usize, usize) = (2, 64);
/// Operations that read the archive. One more gets 503, so that a silent archive leaves room for all others.
const MAX_ARCHIVE_READERS: usize = 64;

pub struct Service {
    callers: Callers,
    seen: SeenFile,
    archive: Option<Location>,
    archive_readers: Semaphore,
    /// An operation's future cannot change threads. There it can outlast its connection, to finish a change that it has begun.
    workers: LocalPoolHandle,
    operations: Arc<Semaphore>,
    under_way: TaskTracker,
    surveys: (Semaphore, Semaphore),
}

/// What an operation gets besides its fields.
pub struct Call {
    /// Connected as the caller.
    pub admin: Arc<Admin>,
    pub key: Option<IdempotencyKey>,
    service: Arc<Service>,
}

impl Call {
    pub fn access(&self) -> &Access {
        &self.service.callers.access
    }

    pub fn seen(&self) -> &SeenFile {
        &self.service.seen
    }

    /// With a place among its readers.
    pub fn archive(&self) -> Result<(&Location, SemaphorePermit<'_>)> {
        let lack = "this process has no archive; start `keelbox api serve` with --archive";
        let location = self.service.archive.as_ref().context(Code::Refused.saying(lack))?;
        Ok((location, self.service.archive_readers.try_acquire().ok().context(too_busy())?))
    }

    /// Waits for a turn to look at the whole fleet.
    pub async fn turn_to_survey(&self) -> Result<[SemaphorePermit<'_>; 2]> {
        let (running, waiting) = &self.service.surveys;
        let place = waiting.try_acquire().ok().context(too_busy())?;
        Ok([place, running.acquire().await?])
    }
}

fn too_busy() -> keelbox_admin::Coded {
    Code::Unavailable.saying("too many requests are under way, so this one was not begun")
}

pub struct Operation {
    #[cfg(test)]
    method: Method,
    path: &'static str,
    handler: MethodRouter<Arc<Service>>,
}

impl Operation {
    /// `run` gets the names in the path as `P`.
    pub fn new<P, F, R>(method: Method, path: &'static str, run: fn(Call, P, F) -> R) -> Self
    where
        P: DeserializeOwned + Send + 'static,
        F: Fields,
        R: Future<Output = Result<Response>> + 'static,
    {
        let filter = method.clone().try_into().expect("the method is a usual one");
        let handler = on(filter, move |State(service), request| async move {
            let mut response = answer(service, request, run).await.unwrap_or_else(|it| reply::failed(&it));
            response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
            response
        });
        Self {
            #[cfg(test)]
            method,
            path,
            handler,
        }
    }
}

async fn answer<P, F, R>(
    service: Arc<Service>,
    request: Request,
    run: fn(Call, P, F) -> R,
) -> Result<Response>
where
    P: DeserializeOwned + Send + 'static,
    F: Fields,
    R: Future<Output = Result<Response>> + 'static,
{
    let (began, (mut parts, body)) = (Instant::now(), request.into_parts());
    // The body comes first, since a connection that is closed with bytes unread may lose its reply.
    let fields = input::fields(&parts, body).await;
    let credential = service.callers.identify(&parts.headers).await?;
    let (path, fields) = (input::path(&mut parts).await?, fields?);
    let key = input::idempotency_key(&parts.headers, F::TAKES_KEY)?;
    let place = service.operations.clone().try_acquire_owned().ok().context(too_busy())?;
    let place = (place, service.under_way.token());
    let call = Call { admin: service.callers.connect(&credential)?, key, service: service.clone() };
    // Before the operation, whose reply may hold a secret that is given only once.
    let seat = parts.extensions.get::<Arc<Seat>>().expect("every request has one");
    seat.take(&call.admin);
    // This future is dropped when its connection closes.
    let gone = seat.gone.child_token();
    let _present = gone.clone().drop_guard();
    let operation = async move || {
        let doubt = call.admin.doubt();
        let (_place, admin, mut outcome) =
            (place, call.admin.clone(), for_caller(gone, run(call, path, fields)).await);
        // A look at the fleet succeeds even if every node refuses it, and an operator may revoke itself.
        if admin.is_revoked_credential() && (outcome.is_err() || parts.method.is_safe()) {
            outcome = Err(doubt.error().unwrap_or_else(callers::revoked));
        }
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let response = outcome.unwrap_or_else(|error| reply::failed(&error));
        let (caller, method, path) = (credential.peer.name.clone(), parts.method.as_str(), parts.uri.path());
        let (status, millis) = (response.status().as_u16(), began.elapsed().as_millis() as u64);
        tracing::info!(caller, method, path, status, millis, error, "a request was answered");
        response
    };
    Ok(service.workers.spawn_pinned(operation).await?)
}

pub fn new(
    callers: Callers,
    seen: SeenFile,
    archive: Option<Location>,
    threads: usize,
    under_way: TaskTracker,
) -> Router {
    let refuse = |field, cause, status| {
        move || async move { reply::failed(&BadRequest::about(field, cause).with(status).into()) }
    };
    let service = Service {
        callers,
        seen,
        archive,
        archive_readers: Semaphore::new(MAX_ARCHIVE_READERS),
        under_way,
        workers: LocalPoolHandle::new(threads),
        operations: Arc::new(Semaphore::new(MAX_OPERATIONS)),
        surveys: (Semaphore::new(MAX_SURVEYS.0), Semaphore::new(MAX_SURVEYS.1)),
    };
    operations::all()
        .into_iter()
        .fold(Router::new(), |router, operation| router.route(operation.path, operation.handler))
        .route("/health", get("ok\n"))
        .route("/openapi.yaml", get(([(header::CONTENT_TYPE, "application/yaml")], DOCUMENT)))
        .fallback(refuse("path", "there is no such path; /openapi.yaml lists them", StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(refuse(
            "method",
            "this path has no such method",
            StatusCode::METHOD_NOT_ALLOWED,
        ))
        .with_state(Arc::new(service))
}

/// `tests/clients/test_api.py` checks the rest of the document.
#[test]
fn the_document_has_every_operation_and_no_other() {
    use std::collections::BTreeSet;

    let (mut path, mut documented) = ("", BTreeSet::new());
    for line in DOCUMENT.lines().take_while(|line| *line != "components:") {
        match line.trim().strip_suffix(':') {
            Some(key) if key.starts_with('/') => path = key,
            Some(key @ ("get" | "post" | "put" | "patch" | "delete")) if path.starts_with("/v1/") => {
                documented.insert((path, key.to_uppercase()));
            }
            _ => {}
        }
    }
    assert_eq!(documented, operations::all().iter().map(|it| (it.path, it.method.to_string())).collect());
}
