//! Dialling and serving named services.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_chain::HostName;
use keelbox_machine::{Callee, Listener, Machine, Stream, level::Level};
use keelbox_seal::{Identity, LedgerId, Peer, Power, Recipient, Role, Serial, Warrant};
use parking_lot::Mutex;
use rustls::{ServerConfig, Side};
use tokio::{io::BufReader, time::timeout};
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

use crate::{
    accept::{Limits, SOCKET_BUFFER_BYTES, accept},
    administrators::{Administrators, DISMISSED, ROSTER_SERVICE},
    auditors::{Allowance, Auditors},
    greeting::{GREETING_SERVICE, Greeter, Greeting, Hello, MAX_GREETING_BYTES, Welcome, before_levels},
    link::{Link, read_extended, read_one, write_two},
    refusals::{NO_SUCH_SERVICE, Refusals},
    serials::{MAX_RESPONSE_BYTES, Place, Response, Serials},
    tls::{self, Handshake},
};

/// The time allowed for TCP, TLS and the greeting together.
const CONNECT_DEADLINE: Duration = Duration::from_secs(5);

/// Handshakes that a replica has under way, since every host of a fleet may dial it at once.
const LEDGER_HANDSHAKES: usize = 4096;

const OTHER_LEDGER: &str = "it belongs to another ledger: its bundle, or this program's file, is of a fleet that `keelbox init --new-ledger` has replaced";

fn callee(peer: &Peer) -> Callee {
    if peer.role == Role::Ledger { Callee::Replica } else { Callee::Host }
}

type Handler = Box<dyn Fn(Peer, Link) -> BoxFuture<'static, ()> + Send + Sync>;

/// What a node serves, and to whom.
#[derive(Default)]
pub struct Services {
    by_name: BTreeMap<String, (Vec<Role>, Handler)>,
    among_members: BTreeSet<String>,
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

    /// Once `ended` is cancelled, closes the links of the `chosen` among the services that have been added so far.
    pub fn end_links_when(&mut self, ended: &CancellationToken, chosen: impl Fn(&str) -> bool) {
        for (name, (roles, handler)) in Vec::from_iter(self.by_name.extract_if(.., |name, _| chosen(name))) {
            let ended = ended.clone();
            self.add(&name, &roles, move |peer, link| {
                ended.clone().run_until_cancelled_owned(handler(peer, link)).map(drop)
            });
        }
    }

    /// Says that only a replica which runs the service's own group dials it. Its earlier machines are then turned away.
    pub fn set_among_members(&mut self, name: String) {
        self.among_members.insert(name);
    }

    fn find(&self, peer: &Peer, hello: &Hello) -> Result<&Handler, String> {
        match self.by_name.get(&hello.service) {
            Some((roles, handler)) if roles.contains(&peer.role) => Ok(handler),
            Some(_) => Err(format!("the role {} may not use it", peer.role)),
            None => Err(NO_SUCH_SERVICE.to_owned()),
        }
    }

    async fn greet(
        &self,
        peer: &Peer,
        handshake: &Handshake,
        mut stream: Stream,
        node: &Inner,
    ) -> io::Result<(&Handler, Allowance, Stream)> {
        // A dialler has seen this node's certificate, and knows the cause as well.
        if handshake.ledger != node.ledger {
            return Err(io::Error::other(OTHER_LEDGER));
        }
        let hello: Hello = read_one(&mut stream, MAX_GREETING_BYTES).await?;
        let (theirs, introduction) = match hello.level >= Level::FIRST {
            true => {
                let (greeting, introduction): (Greeting, _) =
                    read_extended(&mut stream, MAX_GREETING_BYTES).await?;
                (Ok(greeting.standing), introduction)
            }
            false => (Err(before_levels()), None),
        };
        let (certificate, run) = (handshake.certificate, self.among_members.get(&hello.service));
        let place = node.serials.meet(peer, handshake, introduction.as_ref(), &[], run.map(String::as_str));
        let found = node.refusals.admit(peer).and(theirs).and_then(|theirs| {
            place.iter().try_for_each(Place::welcome)?;
            node.greeter.meet(peer, &theirs)?;
            node.administrators.admit(peer, certificate)?;
            Ok((self.find(peer, &hello)?, self.auditors.allow(peer)?, theirs))
        });
        let welcome: Welcome = found.as_ref().map(drop).map_err(String::clone);
        // Tenants hold the auditors' credentials, and must not fill the log.
        if peer.role != Role::Auditor {
            node.refusals.note(peer, welcome.as_ref().copied());
        }
        write_two(&mut stream, &welcome, &(node.greeter.greeting(peer), node.serials.response(handshake)))
            .await?;
        let (handler, allowance, theirs) = found.map_err(io::Error::other)?;
        node.note_recipient(peer, handshake);
        let stream = node.administrators.guard(peer, certificate, Place::guard(place, stream));
        Ok((handler, allowance, node.refusals.guard(peer, node.greeter.guard(peer, theirs, stream))))
    }
}

/// One process's end of every link. Cheap to clone.
#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    machine: Machine,
    me: Peer,
    ledger: LedgerId,
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    via: BTreeMap<String, String>,
    refusals: Refusals,
    serials: Serials,
    greeter: Greeter,
    administrators: Administrators,
    dismissal: CancellationToken,
    /// Of every host that has had a link. The fleet's certificates bound them.
    recipients: Mutex<BTreeMap<String, Recipient>>,
}

impl Inner {
    /// A host that has shown a key of its own keeps it, whatever an older bundle of it shows later.
    fn note_recipient(&self, peer: &Peer, handshake: &Handshake) {
        if peer.role == Role::Enclave {
            let mut recipients = self.recipients.lock();
            let known = recipients.entry(peer.name.clone()).or_insert(Recipient::Fleet);
            if handshake.recipient != Recipient::Fleet {
                *known = handshake.recipient;
            }
        }
    }
}

impl Node {
    /// `via` maps a peer's name or address to the address that is really dialled. Fails if the identity's
    /// certificates or key are malformed.
    pub fn new(machine: Machine, identity: &Identity, via: BTreeMap<String, String>) -> io::Result<Self> {
        Self::with_warrant(machine, identity, None, via)
    }

    /// The same for a replica, which shows its warrant on every link.
    pub fn with_warrant(
        machine: Machine,
        identity: &Identity,
        warrant: Option<Warrant>,
        via: BTreeMap<String, String>,
    ) -> io::Result<Self> {
        let administrators = Administrators::new(identity.fleet());
        let (client, server) = tls::mutual(identity, administrators.clone()).map_err(io::Error::other)?;
        let (connector, server) = (TlsConnector::from(Arc::new(client)), Arc::new(server));
        Ok(Self(Arc::new(Inner {
            greeter: Greeter::new(machine.levels.clone()),
            serials: Serials::new(identity.peer.role, administrators.clone(), warrant),
            machine,
            me: identity.peer.clone(),
            ledger: identity.ledger(),
            connector,
            server,
            via,
            refusals: Refusals::default(),
            administrators,
            dismissal: CancellationToken::new(),
            recipients: Mutex::default(),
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

    pub fn administrators(&self) -> &Administrators {
        &self.0.administrators
    }

    /// What boxes for `host` are made for, if it has had a link with this process.
    pub fn recipient(&self, host: &HostName) -> Option<Recipient> {
        self.0.recipients.lock().get(host.as_str()).copied()
    }

    /// That of every node which this one has a link with.
    pub fn ledger(&self) -> LedgerId {
        self.0.ledger
    }

    /// Cancelled once a replica has said that this administrator is revoked. A host's word is not enough, or a stolen one
    /// could stop the command that revokes it.
    pub fn dismissal(&self) -> &CancellationToken {
        &self.0.dismissal
    }

    /// Whether `peer` refused the last link because this administrator is revoked, and would after a power cut too.
    pub fn is_dismissed_by(&self, peer: &Peer) -> bool {
        self.refusals().get(peer).is_some_and(|cause| cause == DISMISSED)
    }

    /// Notes that a machine with this serial runs `scope` for the replica `name`, and returns the newest that counts.
    /// No link to or from an earlier one opens, or carries anything more.
    pub fn note_serial(&self, name: &str, scope: &str, serial: Serial) -> Serial {
        Serial(self.0.serials.note(name, scope, serial).load(Relaxed))
    }

    /// Returns once a peer has turned this node away as an earlier machine.
    pub async fn replaced(&self) {
        self.0.serials.replaced.cancelled().await;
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
        let link = dialled.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())).and_then(|(_, link)| link);
        link.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot reach {service} on {} at {address}: {error}", peer.name),
            )
        })
    }

    /// What `peer` says of itself now, even if it would refuse this program any link.
    pub async fn ask_greeting(&self, address: &str, peer: &Peer) -> io::Result<Greeting> {
        Ok(timeout(CONNECT_DEADLINE, self.dial(address, peer, GREETING_SERVICE)).await??.0)
    }

    /// Whether a node or an archiver of an earlier level has just been heard from.
    pub fn hears_an_older_release(&self) -> bool {
        self.0.greeter.older_peer().is_some()
    }

    async fn dial(
        &self,
        address: &str,
        peer: &Peer,
        service: &str,
    ) -> io::Result<(Greeting, io::Result<Link>)> {
        let Inner { machine, connector, refusals, serials, greeter, .. } = &*self.0;
        let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
        refusals.admit(peer).map_err(denied)?;
        let socket = machine.net.connect_to(address, callee(peer)).await?;
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        let stream = connector.connect(peer.server_name(), socket).await?;
        let handshake = Handshake::of(stream.get_ref().1, Side::Client)?;
        if handshake.ledger != self.0.ledger {
            refusals.note(peer, Err(&OTHER_LEDGER.to_owned()));
            return Err(denied(OTHER_LEDGER.to_owned()));
        }
        self.0.note_recipient(peer, &handshake);
        let mut stream: Stream = Box::new(stream);
        let ours = greeter.greeting(peer);
        let hello = Hello { level: ours.standing.newest, service: service.to_owned() };
        write_two(&mut stream, &hello, &(ours, serials.introduction(&handshake))).await?;
        let welcome: Welcome = read_one(&mut stream, MAX_GREETING_BYTES).await?;
        // A release from before levels refuses, and says no more.
        let theirs = read_extended::<Greeting, Response>(&mut stream, MAX_RESPONSE_BYTES).await;
        let response = theirs.as_ref().ok().and_then(|(_, it)| it.as_ref());
        let (introduction, pedigree) =
            (response.map(|it| &it.introduction), response.map_or(&[][..], |it| &it.pedigree));
        // A machine of the same name may run only other groups, so its serial counts here only if it accepts.
        let place =
            serials.meet(peer, &handshake, introduction, pedigree, welcome.is_ok().then_some(service));
        place.iter().try_for_each(Place::admit).map_err(denied)?;
        if let Ok((greeting, _)) = &theirs {
            serials.hear(peer, &welcome, &greeting.standing, introduction);
        }
        if peer.role == Role::Ledger && welcome.as_ref().is_err_and(|why| why.starts_with(DISMISSED)) {
            self.0.dismissal.cancel();
        }
        let (theirs, stream) = (theirs.map(|(greeting, _)| greeting), Place::guard(place, stream));
        let welcome = welcome.and(theirs.as_ref().map_or(Ok(()), |it| greeter.meet(peer, &it.standing)));
        refusals.note(peer, welcome.as_ref().copied());
        let theirs = theirs.map_err(|error| welcome.clone().err().map_or(error, denied))?;
        let link = |()| Link::new(refusals.guard(peer, greeter.guard(peer, theirs.standing, stream)));
        let link = welcome.map(link).map_err(denied);
        Ok((theirs, link))
    }

    /// Serves `services` until the future is dropped, which leaves open links running.
    pub fn serve(
        &self,
        listener: Box<dyn Listener>,
        mut services: Services,
    ) -> impl Future<Output = ()> + Send + use<> {
        listener.tune_for_links(callee(&self.0.me));
        services.add(GREETING_SERVICE, Power::Look.roles(), |_, _| async {});
        let administrators = self.0.administrators.clone();
        services
            .add(ROSTER_SERVICE, Power::Operate.roles(), move |_, link| administrators.clone().serve(link));
        let (services, node) = (Arc::new(services), self.0.clone());
        let mut limits = Limits::default();
        if self.0.me.role == Role::Ledger {
            limits.unauthenticated_connections = LEDGER_HANDSHAKES;
        }
        accept(listener, self.0.server.clone(), limits, move |stream, admission| {
            let (services, node) = (services.clone(), node.clone());
            async move {
                let Some(peer) = tls::peer_of(stream.get_ref().1) else { return };
                let Ok(handshake) = Handshake::of(stream.get_ref().1, Side::Server) else { return };
                match timeout(CONNECT_DEADLINE, services.greet(&peer, &handshake, Box::new(stream), &node))
                    .await
                {
                    Ok(Ok((handler, allowance, stream))) => {
                        admission.authenticated();
                        let mut link = allowance.limit(Link::new(stream));
                        (link.serial, link.certificate) = (handshake.serial, handshake.certificate);
                        handler(peer, link).await;
                    }
                    Ok(Err(error)) => tracing::debug!(?peer, %error, "a link was not opened"),
                    Err(_) => tracing::debug!(?peer, "a peer did not say which service it wants"),
                }
            }
        })
    }
}
