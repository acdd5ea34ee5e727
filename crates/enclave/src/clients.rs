//! Where a front end gets its clients.

use std::sync::Arc;

use keelbox_chain::TenantName;
use keelbox_machine::{Listener, Stream};
use keelbox_shares::{Client, Share};
use rustls::ServerConfig;

use crate::{Enclave, Protocol, Relayer};

impl Enclave {
    /// Runs `handler` for each client of `listener`, and for each that another host relays, forever. Every one is a
    /// stranger until the handler calls [`Client::admit`]. Dropping the future closes the port, and leaves open
    /// connections running.
    pub async fn serve_clients<H, F>(
        &self,
        listener: Box<dyn Listener>,
        tls: Arc<ServerConfig>,
        protocol: Protocol,
        handler: H,
    ) where
        H: Fn(Stream, Client, Option<Relayer>) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let (shares, mut tunnels) = (&self.env.shares, self.relayed(protocol));
        let (listener, clients) = (self.env.succession.share(listener), self.env.succession.clients.clone());
        let handler = move |stream, client, relayer| clients.track_future(handler(stream, client, relayer));
        let serve = handler.clone();
        let accepting = shares.accept(listener, tls, move |stream, client| serve(stream, client, None));
        // A refused connection sends a client, or its balancer, to another host sooner than any error would.
        let direct = self.env.leaving.run_until_cancelled(accepting);
        let relayed = async move {
            while let Some((stream, relayer)) = tunnels.recv().await {
                shares.accept_relayed(stream, |stream, client| handler(stream, client, Some(relayer)));
            }
        };
        tokio::join!(biased; direct, relayed);
    }

    /// A tenant's share of this host, which need not own the tenant.
    pub fn share(&self, name: &TenantName) -> Share {
        self.env.shares.of(name.as_str())
    }
}
