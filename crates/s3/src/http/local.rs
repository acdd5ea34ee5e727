//! Answers a request for a tenant that this host owns.

use std::sync::{Arc, atomic::Ordering};

use futures::TryStreamExt;
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Method, Request, Response, StatusCode, Uri,
    body::Frame,
    header::{CONTENT_LENGTH, CONTENT_RANGE},
};
use keelbox_enclave::{Session, Tenant};
use keelbox_wire::Admission;
use s3s::{
    Body, S3Error, S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    config::{S3Config, StaticConfigProvider},
    s3_error,
    service::S3ServiceBuilder,
};
use tracing::{Dispatch, instrument::WithSubscriber, subscriber::NoSubscriber};

use super::{body::RequestBody, chunks};
use crate::{
    call::Call,
    error::of_tenant,
    ops::Operations,
    screen,
    transfers::{Transfers, counted},
};

/// Enough for 1,000 keys to delete, each escaped throughout.
const MAX_DOCUMENT_BYTES: usize = 8 << 20;

pub struct Local {
    config: Arc<StaticConfigProvider>,
    transfers: Arc<Transfers>,
    /// `s3s` logs keys and headers, and the host reads the log.
    silence: Dispatch,
}

impl Local {
    pub fn new() -> Self {
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_DOCUMENT_BYTES;
        let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
        Self { config, transfers: Arc::default(), silence: Dispatch::new(NoSubscriber::new()) }
    }

    /// `seat` keeps the session between a connection's requests, once one has been authentic. Idle connections
    /// thus count toward their tenant's limit, and strangers' do not.
    pub async fn answer(
        &self,
        tenant: &Tenant,
        request: Request<RequestBody>,
        admission: &Admission,
        seat: &mut Option<Session>,
    ) -> Result<Response<Body>, S3Error> {
        let session = match seat.take().filter(|kept| kept.name() == tenant.name() && !kept.is_closed()) {
            Some(session) => session,
            None => tenant.session().await.map_err(of_tenant)?,
        };
        let call = Arc::new(Call::new(session, self.transfers.clone()));
        let is_read = request.method().is_safe();
        let mut response = self.run(&call, request, admission).await?;
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            return Ok(response);
        }
        if let Some(bytes) = response.body().bytes() {
            match self.transfers.admit_at_once(tenant.name(), bytes.len() as u64) {
                Ok(None) => {}
                Ok(permit) => *response.body_mut() = counted(bytes, permit).into(),
                Err(crowded) if is_read => return Err(crowded.into()),
                // A write has taken effect, and must be told so.
                Err(_) => *response.body_mut() = counted(bytes, call.document_permit.lock().take()).into(),
            }
        }
        let confirmation = call.confirmation().await;
        *seat = call.is_authentic.load(Ordering::Relaxed).then(|| call.session.clone());
        drop(call);
        if let Some(confirmation) = confirmation {
            confirmation.await.map_err(of_tenant)?;
        }
        Ok(response)
    }

    async fn run(
        &self,
        call: &Arc<Call>,
        request: Request<RequestBody>,
        admission: &Admission,
    ) -> Result<Response<Body>, S3Error> {
        let mut service = S3ServiceBuilder::new(Operations(call.clone()));
        service.set_config(self.config.clone());
        service.set_auth(Guard(call.clone(), admission.clone()));
        service.set_access(Guard(call.clone(), admission.clone()));
        let service = service.build();
        let response = service.call(prepare(request, call)).with_subscriber(self.silence.clone()).await;
        let mut response =
            response.map_err(|_| s3_error!(InternalError, "the response could not be written"))?;
        // `s3s` does this for `GET` alone.
        if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        // A body in memory is XML. `s3s` leaves a carriage return bare, which a parser reads as a line feed.
        if let Some(document) = response.body().bytes().filter(|document| document.contains(&b'\r')) {
            let pieces: Vec<_> = document.split(|&byte| byte == b'\r').collect();
            *response.body_mut() = pieces.join(&b"&#13;"[..]).into();
        }
        Ok(response)
    }
}

/// Whether `s3s` reads the request's whole body into memory.
fn has_document(method: &Method, uri: &Uri) -> bool {
    let names_an_object =
        uri.path().trim_start_matches('/').split_once('/').is_some_and(|(_, key)| !key.is_empty());
    method == Method::POST || (method == Method::PUT && !names_an_object)
}

fn prepare(request: Request<RequestBody>, call: &Call) -> Request<Body> {
    let payload = request.headers().get("x-amz-content-sha256");
    let is_chunked = payload.is_some_and(|payload| payload.as_bytes().starts_with(b"STREAMING-"));
    let is_document = has_document(request.method(), request.uri());
    let document = call.document.clone();
    request.map(|body| {
        if is_document {
            let mut room_bytes = MAX_DOCUMENT_BYTES;
            Body::http_body(body.map_frame(move |frame| {
                if let Some(piece) = frame.data_ref().filter(|piece| piece.len() <= room_bytes) {
                    room_bytes -= piece.len();
                    document.lock().push(piece.clone());
                }
                frame
            }))
        } else if is_chunked {
            Body::http_body(StreamBody::new(chunks::bounded(body.into_data_stream()).map_ok(Frame::data)))
        } else {
            Body::http_body(body)
        }
    })
}

struct Guard(Arc<Call>, Admission);

#[async_trait::async_trait]
impl S3Auth for Guard {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        if access_key != self.0.session.name().as_str() {
            return Err(s3_error!(AccessDenied, "the request has more than one access key"));
        }
        Ok(self.0.session.secret().as_str().into())
    }
}

#[async_trait::async_trait]
impl S3Access for Guard {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if request.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "requests must be signed"));
        }
        self.0.is_authentic.store(true, Ordering::Relaxed);
        self.1.authenticated();
        let now = self.0.session.machine().wall_time();
        screen::check(request.s3_op().name(), request.uri(), request.headers(), now)?;
        if has_document(request.method(), request.uri()) {
            let declared =
                request.headers().get(CONTENT_LENGTH).and_then(|len| len.to_str().ok()?.parse().ok());
            *self.0.document_permit.lock() = self.0.admit_transfer(declared.unwrap_or(u64::MAX)).await?;
        }
        Ok(())
    }
}
