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
use keelbox_admin::Admin;
use keelbox_machine::Listener;
use keelbox_wire::{Admission, Limits, accept_clients};
use rustls::ServerConfig;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream},
    sync::SetOnce,
    time::timeout,
};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::{
    sync::CancellationToken,
    task::{AbortOnDropHandle, TaskTracker},
};

const MAX_CONNECTIONS: usize = 2048;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// How much a caller may send ahead of its replies, and how long more than that may wait to be read.
const AHEAD_BYTES: usize = 64 << 10;
const ROOM_LIMIT: Duration = Duration::from_secs(1);
/// The longest wait for a request's headers, and for a caller to take more of a reply. Balancers usually close an idle
/// connection after a minute, and should be the first to.
const IDLE_LIMIT: Duration = Duration::from_secs(90);

/// A connection's place among those that the process takes.
pub struct Seat {
    admission: Admission,
    holder: SetOnce<Arc<Admin>>,
    /// Cancelled once the caller has hung up, or may have.
    pub gone: CancellationToken,
}

impl Seat {
    /// The connection is no longer closed to make room. It closes when the first caller that has taken it is revoked.
    pub fn take(&self, caller: &Arc<Admin>) {
        self.admission.authenticated();
        let _ = self.holder.set(caller.clone());
    }

    async fn forfeited(&self) {
        self.holder.wait().await.dismissed().await;
    }
}

/// `hyper` does not look for a connection's end while it has bytes that followed a request, so this does.
async fn read_ahead(mut input: impl AsyncRead + Unpin, mut ahead: DuplexStream, gone: CancellationToken) {
    let (_present, mut buffer) = (gone.drop_guard(), vec![0; 4 << 10]);
    while let Ok(len @ 1..) = input.read(&mut buffer).await {
        // The end could hide behind what finds no room, so that counts as the end.
        if !matches!(timeout(ROOM_LIMIT, ahead.write_all(&buffer[..len])).await, Ok(Ok(()))) {
            return;
        }
    }
}

/// Serves until `stop`, and then until the operations `under_way` have ended, which they do if they make no headway.
/// Callers get `patience` to send the rest of a request, or to take a reply.
pub async fn serve<T>(
    listener: Box<dyn Listener>,
    tls: Arc<ServerConfig>,
    router: Router,
    under_way: TaskTracker,
    stop: impl Future<Output = T>,
    patience: Duration,
) -> T {
    let (connections, stopping) = (TaskTracker::new(), CancellationToken::new());
    let shared = (connections.clone(), stopping.clone(), TowerToHyperService::new(router));
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    let accepting = accept_clients(listener, tls, limits, move |stream, admission| {
        let seat = Arc::new(Seat { admission, holder: SetOnce::new(), gone: CancellationToken::new() });
        let ((connections, stopping, router), offered) = (shared.clone(), seat.clone());
        let service = service_fn(move |mut request: Request<_>| {
            request.extensions_mut().insert(offered.clone());
            router.call(request)
        });
        let ((input, output), (ahead, unread)) = (tokio::io::split(stream), tokio::io::duplex(AHEAD_BYTES));
        let mut stream = TimeoutWriter::new(tokio::io::join(unread, output));
        stream.set_timeout(Some(IDLE_LIMIT));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT).max_buf_size(MAX_HEADER_BYTES);
        let connection = http.serve_connection(TokioIo::new(Box::pin(stream)), service);
        connections.track_future(async move {
            let _reader = AbortOnDropHandle::new(tokio::spawn(read_ahead(input, ahead, seat.gone.clone())));
            let mut connection = pin!(connection);
            tokio::select! {
                biased;
                _ = connection.as_mut() => return,
                () = stopping.cancelled() => {}
                () = seat.forfeited() => {}
            }
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        })
    });
    let cause = tokio::select! {
        () = accepting => unreachable!("it accepts for ever"),
        cause = stop => cause,
    };
    stopping.cancel();
    connections.close();
    under_way.close();
    loop {
        under_way.wait().await;
        let _ = timeout(patience, connections.wait()).await;
        if under_way.is_empty() {
            return cause;
        }
    }
}
