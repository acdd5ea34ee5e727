//! The API's connections: their limits, and their end when the process stops.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{Router, http::Request};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use keelbox_machine::Listener;
use keelbox_wire::{Limits, accept_clients};
use rustls::ServerConfig;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

const MAX_CONNECTIONS: usize = 2048;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// The longest wait for a request's headers, and for a caller to take more of a reply. Balancers usually close an idle
/// connection after a minute, and should be the first to.
const IDLE_LIMIT: Duration = Duration::from_secs(90);

/// Serves until `stop`, and then gives the requests under way `patience` to finish.
pub async fn serve<T>(
    listener: Box<dyn Listener>,
    tls: Arc<ServerConfig>,
    router: Router,
    stop: impl Future<Output = T>,
    patience: Duration,
) -> T {
    let (connections, stopping) = (TaskTracker::new(), CancellationToken::new());
    let shared = (connections.clone(), stopping.clone(), TowerToHyperService::new(router));
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    let accepting = accept_clients(listener, tls, limits, move |stream, admission| {
        let ((connections, stopping, router), admission) = (shared.clone(), Arc::new(admission));
        let service = service_fn(move |mut request: Request<_>| {
            request.extensions_mut().insert(admission.clone());
            router.call(request)
        });
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(IDLE_LIMIT));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT).max_buf_size(MAX_HEADER_BYTES);
        let connection = http.serve_connection(TokioIo::new(Box::pin(stream)), service);
        connections.track_future(async move {
            let mut connection = pin!(connection);
            if stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
        })
    });
    let cause = tokio::select! {
        () = accepting => unreachable!("it accepts for ever"),
        cause = stop => cause,
    };
    stopping.cancel();
    connections.close();
    let _ = timeout(patience, connections.wait()).await;
    cause
}
