//! Connections to a tenant's owner, through any host that answers.

use std::{io, sync::Arc, time::Duration};

use futures::StreamExt;
use keelbox_machine::{
    Machine, Stream,
    level::{Level, Mismatch},
};
use keelbox_volume::protocol::{self, MAX_FRAME_BYTES, READ_ONLY, Reply, Request};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::{Login, Lost};

/// How long a host may be silent before the next is tried. It doubles when no host has answered within it.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(60);
/// A handshake needs no owner, so it gets only this part of that. A dead address then costs less than a request can wait.
const HANDSHAKES_PER_PATIENCE: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(10);
const MOST_PAUSE: Duration = Duration::from_millis(250);
/// How long the fleet is tried by a command that has not reached it yet. A failover takes less.
const FIRST_CONTACT_LIMIT: Duration = Duration::from_secs(15);
/// TLS would otherwise read the socket once for each record of 16 KiB.
const RECEIVE_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: usize = 16 << 10;
const WRONG_SECRET: &str = "the secret is wrong or has been replaced, or there is no such tenant";

/// Why a connection ended.
pub enum End {
    Retry(String),
    Silent,
    /// The host did not prove that it is one of the fleet's.
    Untrusted(String),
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

pub struct Connection {
    pub replies: Replies,
    pub requests: WriteHalf<Stream>,
}

pub struct Replies(FramedRead<ReadHalf<Stream>, LengthDelimitedCodec>);

impl Replies {
    pub async fn next(&mut self) -> Result<Reply, End> {
        let frame = self.0.next().await.ok_or(End::Retry("the host closed the connection".into()))??;
        match protocol::decode(&frame) {
            Ok(Reply::TryAgain(why)) => Err(End::Retry(why)),
            Ok(Reply::Failed(failure)) | Err(failure) => Err(End::Lost(Lost(failure.to_string()))),
            Ok(reply) => Ok(reply),
        }
    }
}

impl Connection {
    pub async fn ask(&mut self, request: &Request) -> Result<Reply, End> {
        self.requests.write_all(&protocol::encode(request)).await?;
        self.requests.flush().await?;
        self.replies.next().await
    }
}

pub struct Dialer {
    pub machine: Machine,
    /// Why the last connection or attempt ended, unless the fleet has answered since.
    pub trouble: Arc<Mutex<Option<String>>>,
    /// Known from the first login on.
    pub is_read_only: Option<bool>,
    login: Login,
    tls: TlsConnector,
    /// Attempts that have failed. It picks the address.
    failures: usize,
    /// How many network addresses each of the login's had when it was last tried.
    widths: Vec<usize>,
    has_connected: bool,
    /// Hosts that were silent, since the last connection that made progress.
    silences: usize,
}

impl Dialer {
    pub fn new(machine: Machine, login: Login) -> Result<Self, Lost> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&login.ca).flatten());
        if roots.is_empty() {
            return Err(Lost("the certificate authority's file has no certificate in PEM".into()));
        }
        if login.addresses.is_empty() {
            return Err(Lost("no address was given".into()));
        }
        let config =
            ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider has TLS 1.3")
                .with_root_certificates(roots)
                .with_no_client_auth();
        Ok(Self {
            machine,
            trouble: Arc::default(),
            widths: vec![1; login.addresses.len()],
            is_read_only: None,
            login,
            tls: Arc::new(config).into(),
            failures: 0,
            has_connected: false,
            silences: 0,
        })
    }

    pub fn patience(&self) -> Duration {
        let doublings = (self.silences / self.round()).min(8);
        MOST_PATIENCE.min(LEAST_PATIENCE * (1 << doublings))
    }

    /// The owner has answered after this long a silence. One that needs no more than the least patience gets no more.
    pub fn note_answer(&mut self, waited: Duration) {
        *self.trouble.lock() = None;
        if waited < LEAST_PATIENCE {
            self.silences = 0;
        }
    }

    /// Picks the address to try next. Returns why, unless the volume is lost.
    pub fn note_end(&mut self, end: End) -> Result<String, Lost> {
        // A host that has worked until now, and ends a connection, is more likely to be well than the next is.
        let stays = matches!(end, End::Retry(_)) && self.has_connected && self.trouble.lock().is_none();
        let why = match end {
            End::Lost(lost) => return Err(lost),
            End::Retry(why) | End::Untrusted(why) => why,
            End::Silent => {
                self.silences += 1;
                "no answer in time".into()
            }
        };
        let why = format!("{}: {why}", self.address());
        *self.trouble.lock() = Some(why.clone());
        self.failures += usize::from(!stays);
        Ok(why)
    }

    /// Connects and sends `request`, on one host after another until it has a reply. Once the fleet has been
    /// reached, this never gives up.
    pub async fn connect(
        &mut self,
        request: impl Fn(&Machine) -> Request,
    ) -> Result<(Connection, Reply), Lost> {
        let (began, mut pause, mut untrusted) = (Instant::now(), LEAST_PAUSE, 0);
        loop {
            let patience = self.patience();
            let attempt = async {
                let mut connection = self.log_in().await?;
                let reply = connection.ask(&request(&self.machine)).await?;
                Ok((connection, reply))
            };
            let end = match timeout(patience, attempt).await.unwrap_or(Err(End::Silent)) {
                Ok(connected) => return Ok(connected),
                Err(end) => end,
            };
            untrusted += usize::from(matches!(end, End::Untrusted(_)));
            let why = self.note_end(end)?;
            tracing::debug!("cannot connect: {why}");
            if !self.has_connected {
                if untrusted >= self.round() {
                    return Err(Lost(format!("{why}; check the certificate authority and the host's name")));
                }
                if began.elapsed() > FIRST_CONTACT_LIMIT {
                    return Err(Lost(format!("the fleet is out of reach: {why}")));
                }
            }
            sleep(self.machine.jitter(pause)).await;
            pause = MOST_PAUSE.min(pause * 2);
        }
    }

    /// The volume is ours or may be, so from now on the fleet is waited for.
    pub fn never_give_up(&mut self) {
        self.has_connected = true;
    }

    /// In this many attempts, every network address is tried.
    fn round(&self) -> usize {
        self.widths.len() * self.widths.iter().max().expect("there is an address")
    }

    fn address(&self) -> &str {
        &self.login.addresses[self.failures % self.login.addresses.len()]
    }

    /// The file is read only once the secret has ended, so one that is being written does no harm.
    async fn authenticate(&mut self, stream: &mut Stream) -> Result<(), End> {
        let Login { tenant, secret, secret_file, .. } = &mut self.login;
        match (command(stream, &["AUTH", tenant, secret]).await, secret_file) {
            (Err(End::Lost(Lost(why))), Some(file)) if why == WRONG_SECRET => {
                *secret = file.read_again().map_err(|error| End::Lost(Lost(format!("{why}; {error:#}"))))?;
                command(stream, &["AUTH", tenant, secret]).await.map(drop)
            }
            (outcome, _) => outcome.map(drop),
        }
    }

    async fn log_in(&mut self) -> Result<Connection, End> {
        let address = &self.address().to_owned();
        let host = address.rsplit_once(':').map(|(host, _)| host.trim_matches(['[', ']']).to_owned());
        let name = host.and_then(|host| ServerName::try_from(host).ok());
        let name =
            name.ok_or_else(|| End::Lost(Lost(format!("the address {address:?} is not HOST:PORT"))))?;
        // A name may stand for several hosts. They take turns, in an order that the resolver cannot shuffle.
        let mut hosts = self.machine.net.resolve(address).await?;
        hosts.sort_unstable();
        let (turn, index) = (self.failures / self.widths.len(), self.failures % self.widths.len());
        self.widths[index] = hosts.len().max(1);
        let host = hosts.get(turn % self.widths[index]).unwrap_or(address);
        let handshake = async {
            let socket = BufReader::with_capacity(RECEIVE_BYTES, self.machine.net.connect(host).await?);
            self.tls.connect(name, socket).await
        };
        let patience = self.patience()
            / if self.round() > 1 && self.has_connected { HANDSHAKES_PER_PATIENCE } else { 1 };
        let mut stream: Stream = Box::new(timeout(patience, handshake).await.map_err(|_| End::Silent)??);
        self.authenticate(&mut stream).await?;
        let (levels, own) = (&self.machine.levels, self.machine.levels.standing());
        let said = command(&mut stream, &["KEELBOX.VOLUMES", &own.newest.to_string()]).await?;
        let is_read_only = said.ends_with(READ_ONLY);
        if *self.is_read_only.get_or_insert(is_read_only) != is_read_only {
            return Err(End::Lost(Lost("of the old secret and the new one, only one is read-only".into())));
        }
        let said = said.trim_end_matches(READ_ONLY);
        let fleet = Level(said.parse().map_err(|_| End::Retry("the host does not say its level".into()))?);
        // A host that has just started may not have heard of the last upgrade.
        if fleet < own.oldest {
            return Err(End::Retry(Mismatch::Unfinished { fleet, needed: own.oldest }.to_string()));
        }
        levels.hear_at_least(fleet.min(own.newest));
        let (replies, requests) = tokio::io::split(stream);
        let replies =
            Replies(LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_read(replies));
        Ok(Connection { replies, requests })
    }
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
    let lost = |why: String| Err(End::Lost(Lost(why)));
    match line.trim_end().split_once(' ').unwrap_or((line.trim_end(), "")) {
        ("+OK", rest) => Ok(rest.into()),
        ("-WRONGPASS", _) => lost(WRONG_SECRET.into()),
        ("-SUSPENDED", why) => lost(why.into()),
        ("-REFUSED", why) => lost(format!("the tenant is refused: {why}")),
        ("-ERR", why) => lost(format!("the host does not serve this version of volumes: {why}")),
        ("-TRYAGAIN" | "-FENCED" | "-UNKNOWN", why) => Err(End::Retry(why.into())),
        _ => Err(End::Retry("this is not a `records` port".into())),
    }
}
