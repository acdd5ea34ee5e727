//! The records port of `keelbox connect`: conversations beside the customer's program, whose tunnels share one spur.
//!
//! It acts as a relay does, and its answers have passed the owner's gate. Whoever runs it finds the owner, and [attaches](Outpost::attach)
//! one spur after another.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Context,
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use keelbox_chain::RunId;
use keelbox_enclave::{Error, Spur};
use keelbox_machine::{Machine, Rare, Stream};
use tokio::{
    io::AsyncWriteExt,
    sync::watch,
    time::{Instant, timeout},
};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::{
    NoWitness, Port, Reading, Way,
    closes::{Place, Verdict},
    out_of_reach,
};
use crate::{
    clock::Clock,
    conversation::{Conversation, Credentials, Ending},
    preface,
    search::{Assurance, SEARCH_LIMIT},
    tunnel::{Link, Ticket},
};

/// A wait for an answer that puts the owner in doubt. No takeover of a hung owner comes sooner.
const DOUBT: Duration = Duration::from_millis(300);
/// How often a client that goes on waiting says so.
const REMINDER: Duration = Duration::from_millis(100);

pub struct Outpost {
    port: Port,
    id: RunId,
    /// Spurs and tunnels take their numbers from it.
    opened: AtomicU64,
    standing: watch::Sender<Standing>,
    has_doubt: AtomicBool,
    setbacks: AtomicU64,
    /// Once it is cancelled, each connection is closed between two flights.
    pub stopping: CancellationToken,
}

#[derive(Clone)]
enum Standing {
    Attached(Arc<Attached>),
    /// With why the fleet has turned the last login down, if it has.
    Seeking(Option<DatedRefusal>),
}

/// With when that login was dialled, unless no later one could fare better.
type DatedRefusal = (Error, Option<Instant>);

struct Attached {
    spur: Arc<Spur>,
    secret: Bytes,
    /// Its login was sent no sooner than this, and the ledger has confirmed that.
    dialled: Instant,
}

/// One client's way.
struct Tunnels<Look> {
    outpost: Arc<Outpost>,
    place: Place,
    look: Look,
    /// What has been read waits for this look.
    looking: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
    /// When its last tunnel had logged in.
    admitted: Option<Instant>,
    stopping: Option<Rare<WaitForCancellationFutureOwned>>,
}

impl Outpost {
    /// The `machine` must be the one that dials the fleet, and so hears of its level.
    pub fn new(machine: Machine, tenant: &str) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self {
            id: RunId(machine.random()),
            port: Port::new(machine, tenant)?,
            opened: 0.into(),
            standing: watch::Sender::new(Standing::Seeking(None)),
            has_doubt: false.into(),
            setbacks: 0.into(),
            stopping: CancellationToken::new(),
        }))
    }

    /// Makes `stream` the spur for all new tunnels. It has logged in with the `secret` since it was `dialled`, and has left the
    /// Redis protocol. The last spur's tunnels go on until their owner ends them, or that spur is cut.
    pub async fn attach(&self, mut stream: Stream, secret: Bytes, dialled: Instant) -> Arc<Spur> {
        // A stream that has failed ends the spur at once.
        let _ = stream.write_all(&preface::spur(self.id, self.opened.fetch_add(1, Relaxed))).await;
        let spur = Spur::begin(stream, &self.port.shares, &self.port.tenant);
        self.stand(Standing::Attached(Arc::new(Attached { spur: spur.clone(), secret, dialled })));
        spur
    }

    /// A login with this ahead of its secret is let in although the last spur still counts against the tenant's limit.
    pub fn name_tag(&self) -> String {
        preface::name_tag(self.id)
    }

    /// There is no spur. Requests wait for one, unless there is a `refusal` that is no older than they are.
    pub fn detach(&self, refusal: Option<DatedRefusal>) {
        self.stand(Standing::Seeking(refusal));
    }

    fn stand(&self, standing: Standing) {
        if let Standing::Attached(old) = self.standing.send_replace(standing) {
            old.spur.ending().cancel();
        }
    }

    /// Whether, since the last call, a request has failed or has been waiting for long. The owner may then have been replaced.
    pub fn take_doubt(&self) -> bool {
        self.has_doubt.swap(false, Relaxed)
    }

    /// It grows whenever a request fails that another owner might have served.
    pub fn setbacks(&self) -> u64 {
        self.setbacks.load(Relaxed)
    }

    /// Serves a client for as long as it stays. `look` is told of each read, and must note every close that has happened by then, among the connections
    /// of the `place`'s port. It may do so later, and then gives a token that says when it has.
    pub async fn serve(
        self: &Arc<Self>,
        stream: Stream,
        place: Place,
        look: impl Fn(Reading) -> Option<CancellationToken>,
    ) {
        let conversation = Conversation::beside(self.port.tenant.clone(), place.number(), Instant::now());
        let stopping = Some(Rare::new(Box::pin(self.stopping.child_token().cancelled_owned())));
        let way = Tunnels { outpost: self.clone(), place, look, looking: None, admitted: None, stopping };
        self.port.serve_by(stream, conversation, way, &NoWitness).await;
    }

    /// Logs in on a tunnel, with the spur's secret unless the client has given one. Without the number of a `client`, it only
    /// checks that. `is_confirmed` says whether the spur's own login will do for the ledger's word.
    async fn log_in(
        &self,
        client: Option<u64>,
        secret: Bytes,
        is_confirmed: impl Fn(&Attached) -> bool,
    ) -> Result<Box<Link>, Error> {
        let (mut standing, began) = (self.standing.subscribe(), Instant::now());
        loop {
            let attached = match standing.borrow_and_update().clone() {
                Standing::Attached(attached) => Some(attached),
                Standing::Seeking(Some((error, dialled))) if dialled.is_none_or(|it| it >= began) => {
                    return Err(error);
                }
                Standing::Seeking(_) => None,
            };
            if let Some(attached @ Attached { spur, .. }) = attached.as_deref() {
                let number = self.opened.fetch_add(1, Relaxed);
                let ticket = client.map(|client| Ticket { client: (self.id, client), number });
                let given = if secret.is_empty() { &attached.secret } else { &secret }.clone();
                let assurance =
                    if is_confirmed(attached) { Assurance::HandedOn } else { Assurance::Read(None) };
                let login = async {
                    let way = spur.open().await.map(|(stream, tether)| (stream, None, tether))?;
                    Link::log_in(way, ticket, self.port.tenant.clone(), given, assurance, &self.port.levels)
                        .await
                };
                match spur.ending().run_until_cancelled(login).await {
                    // The next spur's own login finds out more.
                    Some(Ok(Err(Error::Fenced(_) | Error::NoSuchTenant))) => spur.ending().cancel(),
                    Some(Ok(Err(Error::WrongSecret))) if secret.is_empty() => spur.ending().cancel(),
                    Some(Ok(outcome)) => return outcome,
                    Some(Err(_)) if !spur.ending().is_cancelled() => return Err(out_of_reach()),
                    Some(Err(_)) | None => {}
                }
            }
            drop(attached);
            standing.changed().await.expect("this holds the sender");
        }
    }
}

impl<Look: Fn(Reading) -> Option<CancellationToken>> Way for Tunnels<Look> {
    type Found = Box<Link>;

    fn seek(
        &mut self,
        conversation: &Conversation,
        (_, secret): Credentials,
    ) -> BoxFuture<'static, Result<Box<Link>, Error>> {
        let (outpost, admitted) = (self.outpost.clone(), self.admitted);
        let client = conversation.is_search_for_owner().then(|| self.place.number());
        let (is_unseen, is_own) = (conversation.is_search_unseen(), secret.is_empty());
        let has_doubts = conversation.has_doubts();
        // The owner of a login that was confirmed after the lost tunnel's is that one's owner, or a later one.
        let is_confirmed = move |it: &Attached| {
            is_unseen || is_own && (!has_doubts || admitted.is_some_and(|admitted| admitted < it.dialled))
        };
        Box::pin(async move {
            let login = timeout(SEARCH_LIMIT, outpost.log_in(client, secret, is_confirmed));
            login.await.unwrap_or_else(|_| Err(out_of_reach()))
        })
    }

    fn take(&mut self, link: Box<Link>) -> Box<Link> {
        self.admitted = Some(Instant::now());
        link
    }

    fn lose(&mut self, ending: Ending) -> Ending {
        ending
    }

    fn note_input(&mut self, reading: Reading) {
        match (self.look)(reading) {
            Some(looked) => self.looking = Some(Box::pin(looked.cancelled_owned())),
            // A part of a request can land over nothing, so only its end waits for the closes before it.
            None if reading.has_requests => self.place.note_input(),
            None => {}
        }
    }

    fn review(
        &mut self,
        context: &mut Context,
        conversation: &mut Conversation,
        clock: &mut Clock,
    ) -> Verdict {
        if self.stopping.take_if(|stopping| stopping.poll(context).is_ready()).is_some() {
            conversation.see_off();
        }
        // An owner that has been cut off may fail every request at once, and never hear of its successor.
        if std::mem::take(&mut conversation.has_had_setback) {
            self.outpost.setbacks.fetch_add(1, Relaxed);
            self.outpost.has_doubt.store(true, Relaxed);
        }
        if conversation.unanswered_since().is_some_and(|since| clock.is_past(since + DOUBT)) {
            self.outpost.has_doubt.store(true, Relaxed);
            clock.is_past(clock.now + REMINDER);
        }
        if let Some(looking) = &mut self.looking {
            if looking.as_mut().poll(context).is_pending() {
                return Verdict::Wait;
            }
            self.looking = None;
            self.place.note_input();
        }
        // Its reads still wait, so that they see what the closed connections have written.
        let verdict = self.place.verdict(context, clock);
        if verdict == Verdict::Send && !conversation.may_yet_write() {
            self.place.settle();
        }
        verdict
    }
}
