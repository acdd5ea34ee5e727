//! Looking up names, on threads that do nothing else.
//!
//! The system's resolver blocks. On the runtime's own blocking threads it would queue behind the disk's calls, and a
//! host with a slow disk could reach nobody new.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::LazyLock,
};

use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
};

const LOOKUPS_AT_ONCE: usize = 32;

/// Only its blocking threads are used. They start when needed, and end when idle.
static RESOLVER: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("resolver").max_blocking_threads(LOOKUPS_AT_ONCE);
    builder.build().expect("a runtime with no drivers takes nothing from the system")
});

/// The addresses of `host:port`.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let (answer, answered) = oneshot::channel();
    let address = address.to_owned();
    RESOLVER.spawn_blocking(move || {
        // While the resolver hangs, callers give up and ask again.
        if !answer.is_closed() {
            let _ = answer.send(address.to_socket_addrs().map(Vec::from_iter));
        }
    });
    answered.await.map_err(io::Error::other)?
}
