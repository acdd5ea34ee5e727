//! Keeps this host's copy of the fleet's public certificate.
//!
//! The chain is no secret, and its key follows from the fleet's. So a host saves the chain only to have it at once after a
//! restart. One with an old or empty disk, a clone, or one that missed an order gets it from the other hosts. An old chain
//! misleads nobody: clients judge its dates, and it too proves that they have reached an enclave.

use std::{io, net::IpAddr, path::Path, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use keelbox_enclave::{
    Enclave, Error,
    admin::{
        CERTIFICATE_SERVICE, CertificateOrder, CertificateReply, MAX_CHAIN_BYTES, MAX_CHAIN_CERTIFICATES,
        MAX_NUMBER_LEAD, PublicCertificate, ShownCertificates,
    },
};
use keelbox_ledger_client::{
    HostInfo,
    protocol::{FIRST_GROUP, QUIET_HOST},
};
use keelbox_machine::{Listener, Stream};
use keelbox_seal::{CertificateKey, Certificates, Peer, Power, Role, TaggedFile};
use keelbox_wire::{Services, rpc};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::admin::Caller;

const FILE: &str = "certificate";
const MAGIC: &[u8] = b"keelbox certificate 1\n";
const KEY_CONTEXT: &str = "keelbox certificate file v1";
const PEERS_PER_ROUND: usize = 3;
/// The pause between two rounds of asking doubles from the first figure to the second.
const ROUND_PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));
const PEER_PATIENCE: Duration = Duration::from_secs(2);
/// How long a start keeps browsers waiting for the first round.
const START_PATIENCE: Duration = Duration::from_secs(1);
const DISK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Keeper {
    enclave: Enclave,
    certificates: Arc<Certificates>,
    file: TaggedFile,
    shown: watch::Sender<ShownCertificates>,
    expiry: Gauge,
    has_asked: SetOnce<()>,
}

struct Deferred {
    listener: Box<dyn Listener>,
    keeper: Arc<Keeper>,
    until: Instant,
}

impl Listener for Deferred {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async { Ok(self.accept_from().await?.0) })
    }

    fn accept_from(&self) -> BoxFuture<'_, io::Result<(Stream, Option<IpAddr>)>> {
        Box::pin(timeout_at(self.until, self.keeper.has_asked.wait()).then(|_| self.listener.accept_from()))
    }

    fn address(&self) -> String {
        self.listener.address()
    }
}

impl Keeper {
    pub fn start(
        enclave: &Enclave,
        certificates: Arc<Certificates>,
        disk: &Path,
        services: &mut Services,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let (env, expiry) = (enclave.env(), Gauge::default());
        let help = "When the public certificate that this host shows expires, or 0 if it has none";
        registry.register("certificate_expiry_timestamp_seconds", help, expiry.clone());
        let key = env.keys.own_key(KEY_CONTEXT);
        let shown =
            ShownCertificates { own: certificates.own().into(), is_saved: true, ..Default::default() };
        let keeper = Arc::new(Self {
            enclave: enclave.clone(),
            certificates,
            file: TaggedFile { disk: env.machine.disk.clone(), path: disk.join(FILE), magic: MAGIC, key },
            shown: watch::Sender::new(shown),
            expiry,
            has_asked: SetOnce::new(),
        });
        let served = keeper.clone();
        services.add(CERTIFICATE_SERVICE, &[Role::Administrator, Role::Enclave], move |peer, link| {
            let (keeper, caller) = (served.clone(), Caller::new(peer, &link));
            rpc::serve(link, move |order| keeper.clone().obey(order, caller.clone()))
        });
        let running = keeper.clone();
        env.succession.spawn(async move { _ = tokio::join!(running.keep_saved(), running.keep_up()) });
        keeper
    }

    /// Leaves clients in the listener's queue until this host has read its disk and asked its peers, or has tried for a moment.
    pub fn once_caught_up(self: Arc<Self>, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        Box::new(Deferred { listener, keeper: self, until: Instant::now() + START_PATIENCE })
    }

    async fn obey(
        self: Arc<Self>,
        order: CertificateOrder,
        caller: Caller,
    ) -> Result<CertificateReply, Error> {
        if !matches!(order, CertificateOrder::Show) {
            caller.peer.require(Power::Operate).map_err(Error::Refused)?;
            caller.confirm(self.enclave.env(), None).await?;
        }
        match order {
            CertificateOrder::Show => {}
            CertificateOrder::Request { key, names } => {
                tracing::info!(key, ?names, "the administrator asks for a signing request");
                let key = CertificateKey::new(&self.enclave.env().keys, key);
                return Ok(CertificateReply::Request(key.signing_request(&names)));
            }
            CertificateOrder::Install(public) => {
                self.adopt(public, false).await?;
                let _ = timeout(DISK_PATIENCE, self.shown.subscribe().wait_for(|shown| shown.is_saved)).await;
            }
        }
        Ok(CertificateReply::Shown(self.shown.borrow().clone()))
    }

    /// Does nothing unless it is newer than the present one.
    async fn adopt(&self, public: PublicCertificate, is_saved: bool) -> Result<(), Error> {
        if public <= self.shown.borrow().public {
            return Ok(());
        }
        if !is_saved {
            self.require_replaceable(&public)?;
        }
        let (keys, first) = (self.enclave.env().keys.clone(), public.chain.first().cloned());
        let key = self.enclave.machine().blocking(move || CertificateKey::of(&keys, &first?)).await;
        if key.is_none() && !public.chain.is_empty() {
            return Err(Error::Refused(
                "the certificate is not for this fleet's key; have the authority sign the request that `keelbox \
                 certificate request` gives"
                    .into(),
            ));
        }
        let mut outcome = Ok(());
        self.shown.send_modify(|shown| {
            if public > shown.public {
                outcome = self.certificates.show(&public.chain, key.as_ref()).map(|()| {
                    tracing::info!(
                        number = public.number,
                        expires = public.expires,
                        "the public certificate is set"
                    );
                    self.expiry.set(public.expires);
                    (shown.public, shown.key, shown.is_saved) = (public, key.map(|key| key.number), is_saved);
                });
            }
        });
        outcome.map_err(|error| Error::Refused(format!("the certificate cannot be served: {error}")))
    }

    /// Fails if it would leave no higher number, or be too large to report to the command that replaces it.
    fn require_replaceable(
        &self,
        PublicCertificate { number, chain, .. }: &PublicCertificate,
    ) -> Result<(), Error> {
        if chain.len() > MAX_CHAIN_CERTIFICATES || chain.iter().map(Vec::len).sum::<usize>() > MAX_CHAIN_BYTES
        {
            return Err(Error::Refused(format!(
                "a chain is limited to {MAX_CHAIN_CERTIFICATES} certificates and {MAX_CHAIN_BYTES} bytes"
            )));
        }
        if number.saturating_sub(MAX_NUMBER_LEAD)
            > self.enclave.env().ledger.heard_time(FIRST_GROUP).get().as_millis()
        {
            return Err(Error::try_again("the certificate's number is too far past the ledger's time"));
        }
        Ok(())
    }

    async fn load(&self) {
        let file = self.file.clone();
        match self.enclave.machine().blocking(move || file.decode(&file.bytes()?)).await {
            Ok(saved) => drop(self.adopt(saved, true).await),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                tracing::warn!(%error, "the saved certificate cannot be read, so other hosts are asked")
            }
        }
    }

    async fn keep_saved(&self) {
        let mut changes = self.shown.subscribe();
        while let Ok(public) = changes.wait_for(|shown| !shown.is_saved).await.map(|it| it.public.clone()) {
            let (file, written) = (self.file.clone(), public.clone());
            match self.enclave.machine().blocking(move || file.write(&written)).await {
                Ok(()) => self.shown.send_modify(|shown| shown.is_saved = shown.public == public),
                Err(error) => {
                    tracing::warn!(%error, "the public certificate cannot be saved");
                    sleep(ROUND_PAUSE.1).await;
                }
            }
        }
    }

    async fn keep_up(&self) {
        tokio::join!(self.load(), self.ask_peers());
        let _ = self.has_asked.set(());
        let mut pause = ROUND_PAUSE.0;
        loop {
            sleep(pause).await;
            pause = (2 * pause).min(ROUND_PAUSE.1);
            self.ask_peers().await;
        }
    }

    async fn ask_peers(&self) {
        let env = self.enclave.env();
        let mut peers = env.ledger.hosts().await;
        peers.retain(|peer| peer.owner.host != env.me.host && !peer.revoked && peer.silence < QUIET_HOST);
        peers.sort_by_cached_key(|_| env.machine.random::<4>());
        let ask = |HostInfo { owner, .. }: HostInfo| {
            let peer = Peer::new(Role::Enclave, owner.host.as_str());
            rpc::Client::<CertificateOrder, Result<CertificateReply, Error>>::new(
                &env.node,
                &owner.address,
                &peer,
                CERTIFICATE_SERVICE,
            )
            .call(CertificateOrder::Show, PEER_PATIENCE)
        };
        let mut replies: FuturesUnordered<_> = peers.into_iter().take(PEERS_PER_ROUND).map(ask).collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Ok(CertificateReply::Shown(shown))) = reply {
                drop(self.adopt(shown.public, false).await);
            }
        }
    }
}
