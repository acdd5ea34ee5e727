//! `/metrics` and `/health`, over TLS like every other port.
//!
//! The host picks the ports, and this one has the certificate that tenants trust. So it must never give an S3 client
//! anything that reads as an answer: not 404, and not 200 for a bucket that is named `health`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    header::{AUTHORIZATION, CONTENT_TYPE},
    server::conn::http1,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use keelbox_machine::Listener;
use prometheus_client::{encoding::text::encode, registry::Registry};
use rustls::ServerConfig;
use tokio_util::sync::CancellationToken;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const WRONG_PORT: &str =
    "this port serves only GET /metrics and GET /health, with no query or authorisation\n";
const MAX_REQUEST_BYTES: usize = 16 << 10;
const IDLE_LIMIT: Duration = Duration::from_secs(90);

/// `health` says why the node should get no clients, if there is a reason. Otherwise it gives any lesser
/// trouble, a line each. Its connections are closed once it is `replaced`, so that their clients reach the successor.
pub async fn serve(
    listener: Option<Box<dyn Listener>>,
    tls: Arc<ServerConfig>,
    registry: Registry,
    replaced: CancellationToken,
    health: impl Fn() -> Result<String, String> + Send + Sync + 'static,
) {
    let Some(listener) = listener else { return };
    let answer = Arc::new(move |request: Request<Incoming>| {
        let (status, kind, body) = match path_of(&request) {
            Some("/metrics") => {
                let mut text = String::new();
                encode(&mut text, &registry).expect("writing to a string cannot fail");
                (StatusCode::OK, OPEN_METRICS, text)
            }
            Some("/health") => match health() {
                Ok(troubles) => (StatusCode::OK, "text/plain", format!("ok\n{troubles}")),
                Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, "text/plain", reason + "\n"),
            },
            _ => (StatusCode::SERVICE_UNAVAILABLE, "text/plain", WRONG_PORT.to_owned()),
        };
        let response = Response::builder().status(status).header(CONTENT_TYPE, kind);
        response.body(Full::new(Bytes::from(body))).expect("the headers are constants")
    });
    // Nobody logs in here, so every connection counts against the cap on strangers.
    keelbox_wire::accept_clients(listener, tls, keelbox_wire::Limits::default(), move |stream, admission| {
        let (answer, replaced) = (answer.clone(), replaced.clone());
        async move {
            let service = hyper::service::service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(answer(request)))
            });
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT).max_buf_size(MAX_REQUEST_BYTES);
            // S3 clients set their clocks by the `Date` of an error, and this one would be the host's.
            http.auto_date_header(false);
            let mut served = std::pin::pin!(http.serve_connection(TokioIo::new(stream), service));
            if replaced.run_until_cancelled(&mut served).await.is_none() {
                served.as_mut().graceful_shutdown();
                let _ = served.await;
            }
            drop(admission);
        }
    })
    .await;
}

/// The path, if no tenant can have sent the request. A tenant's has a signature: in a header, a query or a form.
fn path_of<B>(request: &Request<B>) -> Option<&str> {
    let is_unsigned = !request.headers().contains_key(AUTHORIZATION) && request.uri().query().is_none();
    let only_reads = matches!(*request.method(), Method::GET | Method::HEAD | Method::OPTIONS);
    (is_unsigned && only_reads).then(|| request.uri().path())
}
