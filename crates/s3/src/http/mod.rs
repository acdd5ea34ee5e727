//! Connections: finds each request's tenant, and answers here or through the host that owns it.

mod body;
mod chunks;
mod link;
mod local;
mod relay;
#[cfg(test)]
mod tests;

use std::{convert::Infallible, sync::Arc};

use hyper::{
    Request, Response,
    body::Incoming,
    header::{CONNECTION, EXPECT, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use keelbox_chain::TenantName;
use keelbox_enclave::{Enclave, Error, Protocol, Route, Session};
use keelbox_machine::Stream;
use keelbox_wire::Admission;
use s3s::{Body, S3Error, s3_error};
use tokio::sync::Mutex;
use tokio_io_timeout::TimeoutWriter;

use self::{body::RequestBody, local::Local, relay::Relay};
use crate::{
    SILENCE,
    error::{of_tenant, unavailable},
    screen,
};

/// How long what a relay still sends is read and dropped after the last answer.
const LINGER: std::time::Duration = std::time::Duration::from_secs(2);
/// The most that a connection buffers, and so the limit on a request's line and headers.
const BUFFER_BYTES: usize = 128 << 10;

/// Who is at the other end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Client,
    /// Another host. Its requests are not relayed again, so none can go round in a circle.
    Relay,
}

pub struct Server {
    enclave: Enclave,
    local: Local,
}

struct Connection {
    server: Arc<Server>,
    admission: Admission,
    origin: Origin,
    kept: Mutex<Kept>,
}

/// What the last request left for the next, which is most likely for the same tenant.
#[derive(Default)]
struct Kept {
    relay: Option<Relay>,
    session: Option<Session>,
}

impl Kept {
    /// Whether some tenant's limit counts this connection, here or at the end of the relay.
    fn is_counted(&self) -> bool {
        self.session.is_some() || self.relay.as_ref().is_some_and(Relay::is_counted)
    }
}

impl Server {
    pub fn new(enclave: Enclave) -> Self {
        Self { enclave, local: Local::new() }
    }

    pub async fn serve(self: Arc<Self>, stream: Stream, admission: Admission, origin: Origin) {
        let connection = Arc::new(Connection { server: self, admission, origin, kept: Mutex::default() });
        let service = service_fn(move |request| connection.clone().respond(request));
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(SILENCE));
        // The relaying host closes an idle link first, so it never sends a request into one that is closing.
        let idle = if origin == Origin::Relay { 2 * SILENCE } else { SILENCE };
        let mut stream = Box::pin(stream);
        let served = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(idle)
            .max_buf_size(BUFFER_BYTES)
            .max_headers(256)
            .serve_connection(TokioIo::new(&mut stream), service);
        // Clients break connections off as they please, and there is nobody left to tell.
        let _ = served.await;
        // Closing on a body that is still coming would reset the link, which can drop the answer on its way.
        if origin == Origin::Relay {
            let _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
        }
    }
}

impl Connection {
    async fn respond(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>, Infallible> {
        let expects_continue = request.headers().contains_key(EXPECT);
        let request = request.map(|body| RequestBody::new(body, expects_continue));
        let progress = request.body().progress();
        let mut response = self.dispatch(request).await.unwrap_or_else(error_response);
        if !self.kept.lock().await.is_counted() {
            self.admission.lapse();
        }
        // A client that was never told to continue may or may not send its body, and botocore misreads the
        // next response on such a connection.
        if expects_continue && !progress.was_asked_for() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    async fn dispatch(&self, request: Request<RequestBody>) -> Result<Response<Body>, S3Error> {
        if is_form_upload(&request) {
            return Err(s3_error!(NotImplemented, "uploads from HTML forms are not supported"));
        }
        let name: TenantName = screen::access_key(request.uri(), request.headers())
            .ok_or_else(|| s3_error!(AccessDenied, "requests must be signed"))?
            .parse()
            .map_err(|_| of_tenant(Error::NoSuchTenant))?;
        let mut kept = self.kept.lock().await;
        let relay = match Relay::reuse(kept.relay.take(), &name).await {
            Some(relay) => relay,
            None => match self.server.enclave.route(&name, Protocol::Files).await.map_err(of_tenant)? {
                Route::Local(tenant) => {
                    return self
                        .server
                        .local
                        .answer(&tenant, request, &self.admission, &mut kept.session)
                        .await;
                }
                Route::Relay(_) if self.origin == Origin::Relay => {
                    return Err(unavailable("TRYAGAIN", "the tenant has just moved to another host"));
                }
                Route::Relay(stream) => Relay::over(stream, name).await?,
            },
        };
        relay.forward(request, &self.admission, &mut kept.relay).await
    }
}

/// `s3s` would read the whole of such a body into memory.
fn is_form_upload(request: &Request<RequestBody>) -> bool {
    let mut types = request.headers().get_all("content-type").iter();
    request.method() == hyper::Method::POST
        && types.any(|value| value.as_bytes().to_ascii_lowercase().starts_with(b"multipart/form-data"))
}

fn error_response(error: S3Error) -> Response<Body> {
    error.to_http_response().expect("an error can be written to memory")
}
