//! Connections to a tenant's owner: through any host that answers, and then straight if that can be done at once.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use keelbox_machine::{Machine, Stream, level::Level};
use keelbox_resp::{Bearings, Doorway};
use keelbox_volume::protocol::{self, MAX_FRAME_BYTES, Reply, Request};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    time::{Instant, sleep, timeout},
};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::{Login, Lost};
pub use crate::caller::End;
use crate::{
    caller::{Admission, Caller},
    search::{Found, Search},
};

/// How long a host may be silent before the next is tried. It doubles when no host has answered within it.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(60);
/// A handshake needs no owner, so it gets only this part of that. A dead address then costs less than a request can wait.
const HANDSHAKES_PER_PATIENCE: u32 = 3;
/// The owner's own address has the first of these to take a connection, and twice the last handshake. If it fails, it is left
/// alone for the second.
const STRAIGHT_PATIENCE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(60));
const LEAST_PAUSE: Duration = Duration::from_millis(10);
const MOST_PAUSE: Duration = Duration::from_millis(250);
/// How long the fleet is tried by a command that has not reached it yet. A failover takes less.
pub const FIRST_CONTACT_LIMIT: Duration = Duration::from_secs(15);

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
    pub goes_straight: bool,
    pub search: Arc<Search>,
    /// What the owner has said on the last connection, if it was asked.
    pub owner: Option<Bearings>,
    /// The next connection, if it has been found beside the last.
    pub found: Option<Found>,
    /// The last owner's address that has led nowhere, and until when that is believed.
    dead_end: Option<(Doorway, Instant)>,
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
        Ok(Self {
            machine: machine.clone(),
            trouble: Arc::default(),
            widths: vec![1; login.addresses.len()],
            is_read_only: None,
            goes_straight: false,
            search: Arc::new(Search::new(Caller::new(machine, login)?)),
            owner: None,
            found: None,
            dead_end: None,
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
        if let End::Lost(lost) | End::Denied(_, lost) = end {
            return Err(lost);
        }
        self.silences += usize::from(matches!(end, End::Silent));
        let why = format!("{}: {}", self.address(), end.why());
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
        &self.search.caller.login.addresses[self.failures % self.widths.len()]
    }

    /// Logs in at the address whose turn it is. Also says how long its handshake took.
    async fn call(&mut self) -> Result<(Stream, Admission, Duration), End> {
        let (address, caller) = (&self.address().to_owned(), &self.search.caller);
        // The hosts of one name take turns.
        let hosts = caller.hosts(address).await?;
        let (turn, index) = (self.failures / self.widths.len(), self.failures % self.widths.len());
        self.widths[index] = hosts.len();
        let (began, handshake) = (Instant::now(), caller.greet(address, &hosts[turn % hosts.len()]));
        let patience = self.patience()
            / if self.round() > 1 && self.has_connected { HANDSHAKES_PER_PATIENCE } else { 1 };
        let mut stream = timeout(patience, handshake).await.map_err(|_| End::Silent)??;
        let took = began.elapsed();
        let admission = caller.log_in(&mut stream).await?;
        let asks = self.goes_straight && admission.level >= Level::TEN;
        self.owner = if asks { Some(Bearings::ask(&mut stream).await?) } else { None };
        Ok((stream, admission, took))
    }

    /// A connection that needs no relay, if the last does.
    async fn shorten(&mut self, handshake: Duration) -> Option<Found> {
        let doorway = self.owner.clone().filter(|owner| owner.is_relayed)?.doorway?;
        if self.dead_end.as_ref().is_some_and(|(known, until)| *known == doorway && Instant::now() < *until) {
            return None;
        }
        let found = self.search.straight(&doorway, STRAIGHT_PATIENCE.0 + 2 * handshake).await;
        self.dead_end = found.is_none().then(|| (doorway, Instant::now() + STRAIGHT_PATIENCE.1));
        found
    }

    async fn log_in(&mut self) -> Result<Connection, End> {
        let (mut stream, mut admission, handshake) = match self.found.take() {
            Some(found) => {
                self.owner = Some(found.owner);
                (found.stream, found.admission, found.dialled.elapsed().min(STRAIGHT_PATIENCE.0))
            }
            None => self.call().await?,
        };
        if let Some(found) = self.shorten(handshake).await {
            (stream, admission, self.owner) = (found.stream, found.admission, Some(found.owner));
        }
        let is_read_only = admission.is_read_only;
        if *self.is_read_only.get_or_insert(is_read_only) != is_read_only {
            return Err(End::Lost(Lost("of the old secret and the new one, only one is read-only".into())));
        }
        let (replies, requests) = tokio::io::split(stream);
        let replies =
            Replies(LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_read(replies));
        Ok(Connection { replies, requests })
    }
}
