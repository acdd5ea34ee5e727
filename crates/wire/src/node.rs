//! Dialling and serving named services.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Machine, Stream};
use keelbox_seal::{Identity, Peer, Role};
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};
use tokio::{io::BufReader, time::timeout};
use tokio_rustls::TlsConnector;

use crate::{
    accept::{Limits, SOCKET_BUFFER_BYTES, accept},
    auditors::{Allowance, Auditors},
    link::{Link, read_one, write_one},
    refusals::{NO_SUCH_SERVICE, Refusals},
    tls,
};

/// The version of the framing and of every service's messages.
const VERSION: u32 = 6;
const MAX_GREETING_BYTES: usize = 1024;
/// The time allowed for TCP, TLS and the greeting together.
const CONNECT_DEADLINE: Duration = Duration::from_secs(5);

/// Handshakes that a replica has under way, since every host of a fleet may dial it at once.
const LEDGER_HANDSHAKES: usize = 4096;

/// The first frame of a link. Its shape never changes, so that any two versions can refuse each other.
#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    service: String,
}

/// The answer to a [`Hello`]: a refusal says why.
type Welcome = Result<(), String>;

type Handler = Box<dyn Fn(Peer, Link) -> BoxFuture<'static, ()> + Send + Sync>;

/// What a node serves, and to whom.
#[derive(Default)]
pub struct Services {
    by_name: BTreeMap<String, (Vec<Role>, Handler)>,
    auditors: Auditors,
}

impl Services {
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs `handler`, in a task of its own, for each link that a peer in one of `roles` opens to `name`.
    pub fn add<H, F>(&mut self, name: &str, roles: &[Role], handler: H) -> &mut Self
    where
        H: Fn(Peer, Link) -> F + Send + Sync + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let handler: Handler = Box::new(move |peer, link| handler(peer, link).boxed());
        let earlier = self.by_name.insert(name.to_owned(), (roles.to_vec(), handler));
        assert!(earlier.is_none(), "the service {name} is added twice");
        self
    }

    fn find(&self, peer: &Peer, hello: &Hello) -> Result<&Handler, String> {
        if hello.version != VERSION {
            let theirs = hello.version;
            return Err(format!(
                "it speaks version {VERSION} of the links, not {theirs}: run one release on all nodes"
            ));
        }
        match self.by_name.get(&hello.service) {
            Some((roles, handler)) if roles.contains(&peer.role) => Ok(handler),
            Some(_) => Err(format!("the role {} may not use it", peer.role)),
            None => Err(NO_SUCH_SERVICE.to_owned()),
        }
    }

    async fn greet(
        &self,
        peer: &Peer,
        stream: &mut Stream,
        refusals: &Refusals,
    ) -> io::Result<(&Handler, Allowance)> {
        let hello = read_one(stream, MAX_GREETING_BYTES).await?;
        let found = refusals.admit(peer).and_then(|()| self.find(peer, &hello));
        let found = found.and_then(|handler| Ok((handler, self.auditors.allow(peer)?)));
        let welcome: Welcome = found.as_ref().map(drop).map_err(String::clone);
        // Tenants hold the auditors' credentials, and must not fill the log.
        if peer.role != Role::Auditor {
            refusals.note(peer, welcome.as_ref().copied());
        }
        write_one(stream, &welcome).await?;
        found.map_err(io::Error::other)
    }
}

/// One process's end of every link. Cheap to clone.
#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    machine: Machine,
    me: Peer,
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    via: BTreeMap<String, String>,
    refusals: Arc<Refusals>,
}

impl Node {
    /// `via` maps a peer's name or address to the address that is really dialled. Fails if the identity's
    /// certificates or key are malformed.
    pub fn new(machine: Machine, identity: &Identity, via: BTreeMap<String, String>) -> io::Result<Self> {
        let (client, server) = tls::mutual(identity).map_err(io::Error::other)?;
        let (connector, server) = (TlsConnector::from(Arc::new(client)), Arc::new(server));
        Ok(Self(Arc::new(Inner {
            machine,
            me: identity.peer.clone(),
            connector,
            server,
            via,
            refusals: Arc::default(),
        })))
    }

    /// Who this node is to its peers.
    pub fn peer(&self) -> &Peer {
        &self.0.me
    }

    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// Refuses this host's links from now on, in both directions. Those that are open carry nothing more.
    pub fn revoke(&self, host: &str) {
        self.0.refusals.revoke(host);
    }

    /// The peers with which the last try at a link was refused, and why.
    pub fn refusals(&self) -> BTreeMap<Peer, String> {
        self.0.refusals.causes()
    }

    /// Opens a link to `service` at `address`, where `peer` and nobody else must answer. Gives up after
    /// five seconds. A refusal by the peer is `PermissionDenied`.
    pub async fn connect(&self, address: &str, peer: &Peer, service: &str) -> io::Result<Link> {
        let via = &self.0.via;
        let address =
            via.get(peer.name.as_str()).or_else(|| via.get(address)).map_or(address, String::as_str);
        let dialled = timeout(CONNECT_DEADLINE, self.dial(address, peer, service)).await;
        dialled.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot reach {service} on {} at {address}: {error}", peer.name),
            )
        })
    }

    async fn dial(&self, address: &str, peer: &Peer, service: &str) -> io::Result<Link> {
        let (refusals, denied) =
            (&self.0.refusals, |why| io::Error::new(io::ErrorKind::PermissionDenied, why));
        refusals.admit(peer).map_err(denied)?;
        let socket =
            BufReader::with_capacity(SOCKET_BUFFER_BYTES, self.0.machine.net.connect(address).await?);
        let mut stream: Stream = Box::new(self.0.connector.connect(peer.server_name(), socket).await?);
        write_one(&mut stream, &Hello { version: VERSION, service: service.to_owned() }).await?;
        let welcome: Welcome = read_one(&mut stream, MAX_GREETING_BYTES).await?;
        refusals.note(peer, welcome.as_ref().copied());
        welcome.map_err(denied)?;
        Ok(Link::new(refusals.guard(peer, stream)))
    }

    /// Serves `services` until the future is dropped, which leaves open links running.
    pub fn serve(
        &self,
        listener: Box<dyn Listener>,
        services: Services,
    ) -> impl Future<Output = ()> + Send + use<> {
        listener.tune_for_links();
        let (services, refusals) = (Arc::new(services), self.0.refusals.clone());
        let mut limits = Limits::default();
        if self.0.me.role == Role::Ledger {
            limits.unauthenticated_connections = LEDGER_HANDSHAKES;
        }
        accept(listener, self.0.server.clone(), limits, move |stream, admission| {
            let (services, refusals) = (services.clone(), refusals.clone());
            async move {
                let Some(peer) = tls::peer_of(stream.get_ref().1) else { return };
                let mut stream: Stream = Box::new(stream);
                match timeout(CONNECT_DEADLINE, services.greet(&peer, &mut stream, &refusals)).await {
                    Ok(Ok((handler, allowance))) => {
                        admission.authenticated();
                        let stream = refusals.guard(&peer, stream);
                        handler(peer, allowance.limit(Link::new(stream))).await;
                    }
                    Ok(Err(error)) => tracing::debug!(?peer, %error, "a link was not opened"),
                    Err(_) => tracing::debug!(?peer, "a peer did not say which service it wants"),
                }
            }
        })
    }
}
