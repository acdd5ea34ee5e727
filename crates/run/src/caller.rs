//! One connection to a host's records port: its handshake, its login, and the way straight to the tenant's owner.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use futures::{FutureExt, future::select_ok};
use keelbox_machine::{
    Machine, Stream,
    level::{Level, Mismatch},
};
use keelbox_resp::{Doorway, Error};
use keelbox_volume::protocol::READ_ONLY;
use parking_lot::Mutex;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore, SignatureScheme,
    WantsVerifier,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs::default_provider, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    time::{Instant, timeout_at},
};
use tokio_rustls::TlsConnector;

use crate::volume::{Login, Lost};

/// TLS would otherwise read the socket once for each record of 16 KiB.
const RECEIVE_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: usize = 16 << 10;
/// So many of the given addresses are tried as ways to the owner, and so many hosts of each.
const MAX_GUESSES: usize = 4;

/// Why a connection ended.
pub enum End {
    Retry(String),
    Silent,
    /// The host did not prove that it is one of the fleet's.
    Untrusted(String),
    /// The fleet has turned the login down, for a cause that an operator may end.
    Denied(Error, Lost),
    Lost(Lost),
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => Self::Untrusted(error.to_string()),
            _ => Self::Retry(error.to_string()),
        }
    }
}

impl End {
    /// What a user is told of it.
    pub fn why(&self) -> &str {
        match self {
            Self::Retry(why) | Self::Untrusted(why) | Self::Denied(_, Lost(why)) | Self::Lost(Lost(why)) => {
                why
            }
            Self::Silent => "no answer in time",
        }
    }
}

/// A login that the ledger has confirmed.
pub struct Admission {
    pub secret: String,
    pub is_read_only: bool,
    /// The fleet's, as far as the owner has heard.
    pub level: Level,
}

pub struct Caller {
    pub machine: Machine,
    pub login: Login,
    /// It replaces the login's.
    secret: Mutex<String>,
    /// It goes ahead of the secret, once `keelbox connect` has had a spur.
    pub name_tag: OnceLock<String>,
    tls: TlsConnector,
}

fn tls_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3")
}

impl Caller {
    pub fn new(machine: Machine, login: Login) -> Result<Self, Lost> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&login.ca).flatten());
        if roots.is_empty() {
            return Err(Lost("the certificate authority's file has no certificate in PEM".into()));
        }
        if login.addresses.is_empty() {
            return Err(Lost("no address was given".into()));
        }
        let tls = Arc::new(tls_builder().with_root_certificates(roots).with_no_client_auth()).into();
        Ok(Self { machine, secret: login.secret.clone().into(), login, name_tag: OnceLock::new(), tls })
    }

    /// A name may stand for several hosts. They come in an order that the resolver cannot shuffle.
    pub async fn hosts(&self, address: &str) -> io::Result<Vec<String>> {
        let mut hosts = self.machine.net.resolve(address).await?;
        hosts.sort_unstable();
        Ok(if hosts.is_empty() { vec![address.into()] } else { hosts })
    }

    /// Shakes hands with one `host` of an `address` that the user has given.
    pub async fn greet(&self, address: &str, host: &str) -> Result<Stream, End> {
        let name = address.rsplit_once(':').map(|(name, _)| name.trim_matches(['[', ']']).to_owned());
        let name = name.and_then(|name| ServerName::try_from(name).ok());
        let name =
            name.ok_or_else(|| End::Lost(Lost(format!("the address {address:?} is not HOST:PORT"))))?;
        Ok(shake_hands(&self.tls, name, self.machine.net.connect(host).await?).await?)
    }

    /// Shakes hands with the enclave that has told of its `doorway`, and says where. That may be at one of the given addresses, if
    /// the network translates its own. An address that has not taken the connection by the `deadline` is given up.
    ///
    /// A host chooses its own address, and may have a public authority's certificate for that. So no name counts here: only the
    /// very certificate that the enclave has named.
    pub async fn greet_owner(&self, doorway: &Doorway, deadline: Instant) -> io::Result<(Stream, String)> {
        let pinned = Arc::new(Pinned(doorway.clone(), default_provider().signature_verification_algorithms));
        let config = tls_builder().dangerous().with_custom_certificate_verifier(pinned).with_no_client_auth();
        let tls = &Arc::new(config).into();
        let greet = |host: String| async move {
            // An address is not sent as a server's name.
            let nameless = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
            let socket = timeout_at(deadline, self.machine.net.connect(&host)).await??;
            io::Result::Ok((shake_hands(tls, nameless, socket).await?, host))
        };
        let given = self.login.addresses.iter().filter(|it| **it != doorway.address).take(MAX_GUESSES);
        let guesses = [&doorway.address].into_iter().chain(given).map(|address| {
            async move {
                let hosts = timeout_at(deadline, self.hosts(address)).await??.into_iter().take(MAX_GUESSES);
                Ok(select_ok(hosts.map(|host| greet(host).boxed())).await?.0)
            }
            .boxed()
        });
        select_ok(Vec::from_iter(guesses)).await.map(|(greeted, _)| greeted)
    }

    /// Logs in, and leaves the Redis protocol.
    pub async fn log_in(&self, stream: &mut Stream) -> Result<Admission, End> {
        let secret = self.authenticate(stream).await?;
        let (levels, own) = (&self.machine.levels, self.machine.levels.standing());
        let said = command(stream, &["KEELBOX.VOLUMES", &own.newest.to_string()]).await?;
        let level = said.trim_end_matches(READ_ONLY).parse();
        let level = Level(level.map_err(|_| End::Retry("the host does not say its level".into()))?);
        // A host that has just started may not have heard of the last upgrade.
        if level < own.oldest {
            return Err(End::Retry(Mismatch::Unfinished { fleet: level, needed: own.oldest }.to_string()));
        }
        levels.hear_at_least(level.min(own.newest));
        Ok(Admission { secret, is_read_only: said.ends_with(READ_ONLY), level })
    }

    /// The file is read only once the secret has ended, so one that is being written does no harm.
    async fn authenticate(&self, stream: &mut Stream) -> Result<String, End> {
        let (Login { tenant, secret_file, .. }, secret) = (&self.login, self.secret.lock().clone());
        let given = |secret: &str| self.name_tag.get().cloned().unwrap_or_default() + secret;
        match (command(stream, &["AUTH", tenant, &given(&secret)]).await, secret_file) {
            (Err(End::Denied(Error::WrongSecret, why)), Some(file)) => {
                let unread = |error| End::Denied(Error::WrongSecret, Lost(format!("{why}; {error:#}")));
                let secret = file.read_again().map_err(unread)?;
                self.secret.lock().clone_from(&secret);
                command(stream, &["AUTH", tenant, &given(&secret)]).await.map(|_| secret)
            }
            (outcome, _) => outcome.map(|_| secret),
        }
    }
}

async fn shake_hands(tls: &TlsConnector, name: ServerName<'static>, socket: Stream) -> io::Result<Stream> {
    Ok(Box::new(tls.connect(name, BufReader::with_capacity(RECEIVE_BYTES, socket)).await?))
}

/// Runs a command of the Redis protocol whose reply is one line, and returns what follows its `OK`.
async fn command(stream: &mut Stream, words: &[&str]) -> Result<String, End> {
    let request: String = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
    stream.write_all(format!("*{}\r\n{request}", words.len()).as_bytes()).await?;
    stream.flush().await?;
    let mut line = Vec::new();
    while !line.ends_with(b"\r\n") && line.len() < MAX_LINE_BYTES {
        line.push(stream.read_u8().await?);
    }
    let line = String::from_utf8_lossy(&line).replacen("-LOADING ", "-", 1);
    let denied = |error, why: String| Err(End::Denied(error, Lost(why)));
    match line.trim_end().split_once(' ').unwrap_or((line.trim_end(), "")) {
        ("+OK", rest) => Ok(rest.into()),
        ("-WRONGPASS", _) => denied(
            Error::WrongSecret,
            "the secret is wrong or has been replaced, or there is no such tenant".into(),
        ),
        ("-SUSPENDED", why) => denied(Error::Suspended, why.into()),
        ("-REFUSED", why) => denied(Error::Refused(why.into()), format!("the tenant is refused: {why}")),
        ("-ERR", why) => {
            Err(End::Lost(Lost(format!("the host does not serve this version of volumes: {why}"))))
        }
        ("-TRYAGAIN" | "-FENCED" | "-UNKNOWN", why) => Err(End::Retry(why.into())),
        _ => Err(End::Retry("this is not a `records` port".into())),
    }
}

/// Accepts one certificate, from whoever proves to have its key.
#[derive(Debug)]
struct Pinned(Doorway, WebPkiSupportedAlgorithms);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verified = self.0.has_certificate(certificate).then(ServerCertVerified::assertion);
        verified.ok_or(CertificateError::ApplicationVerificationFailure.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.1)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.supported_schemes()
    }
}
