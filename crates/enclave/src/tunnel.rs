//! The byte tunnels of a relay, and cutting those whose owner has been replaced.
//!
//! An owner that hangs or loses power closes nothing. So a tunnel that has waited long for an answer, or whose owner
//! the ledger has stopped hearing, is checked against its tenant's head. Only a fence or a long silence cuts it.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use keelbox_chain::{RunId, TenantName};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep, sleep_until, timeout},
};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::env::{Alarm, Env};

const TICK: Duration = Duration::from_millis(50);
/// The ticks between two questions to the ledger about the owners that tunnels lead to.
const TICKS_PER_SURVEY: u32 = 4;
/// A wait for an answer, or a silence, that puts an owner in doubt. No takeover of a hung owner comes sooner.
const DOUBT: Duration = Duration::from_millis(300);
/// An owner that nobody has replaced is given up after this long a silence.
const SILENT_OWNER: Duration = Duration::from_secs(2);
/// A former owner that the ledger still hears has this long to learn of its heir, and to say which requests it has not run.
/// It waits no longer for the heir's answer before it asks the ledger.
const LAST_WORD: Duration = Duration::from_secs(2);

/// All the tunnels of one tenant to one process.
struct Bundle {
    name: TenantName,
    run: RunId,
    /// The owner by the head that led here. It is an earlier run of the same host until this one has fenced.
    named: RunId,
    cut: CancellationToken,
    /// When a head was first seen to name another owner.
    replaced: OnceLock<Instant>,
    /// Bytes have gone out on a tunnel that is being read, and none have come back on any.
    is_waiting: AtomicBool,
    /// Bytes have come back since the last tick.
    has_answered: AtomicBool,
    /// The ledger has stopped hearing the process.
    is_silent: AtomicBool,
    is_being_checked: AtomicBool,
    alarm: Mutex<Alarm>,
}

struct Watched {
    bundle: Weak<Bundle>,
    doubted_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Tunnels(Mutex<BTreeMap<(RunId, TenantName), Watched>>);

impl Tunnels {
    /// Makes reads from `stream`, which leads to `run`, fail when a fence names neither that nor the owner that was `named`.
    pub fn open(&self, stream: Stream, name: &TenantName, run: RunId, named: RunId) -> Stream {
        let (mut bundles, key) = (self.0.lock(), (run, name.clone()));
        let known = bundles.get(&key).and_then(|it| it.bundle.upgrade()).filter(|it| !it.cut.is_cancelled());
        let bundle = known.unwrap_or_else(|| {
            let bundle = Arc::new(Bundle {
                name: name.clone(),
                run,
                named,
                cut: CancellationToken::new(),
                replaced: OnceLock::new(),
                is_waiting: false.into(),
                has_answered: false.into(),
                is_silent: false.into(),
                is_being_checked: false.into(),
                alarm: Mutex::default(),
            });
            bundles.insert(key, Watched { bundle: Arc::downgrade(&bundle), doubted_since: None });
            bundle
        });
        Box::new(Tunnel {
            stream,
            cut: Box::pin(bundle.cut.clone().cancelled_owned()),
            bundle,
            has_asked: false,
            quiet_since: None,
            grace: None,
        })
    }

    pub async fn watch(&self, env: Arc<Env>) {
        let mut survey: Option<tokio::task::JoinHandle<()>> = None;
        for tick in (0..TICKS_PER_SURVEY).cycle() {
            let (now, mut open) = (Instant::now(), Vec::new());
            self.0.lock().retain(|_, watched| {
                let Some(bundle) = watched.bundle.upgrade() else { return false };
                let is_stuck = !bundle.has_answered.swap(false, Relaxed) && bundle.is_waiting.load(Relaxed);
                let is_silent = bundle.is_silent.load(Relaxed);
                watched.doubted_since = (is_stuck || is_silent).then(|| watched.doubted_since.unwrap_or(now));
                let doubt = watched.doubted_since.map(|since| now - since);
                if let Some(doubt) = doubt.filter(|doubt| is_silent || *doubt >= DOUBT)
                    && !bundle.is_being_checked.swap(true, Relaxed)
                {
                    tokio::spawn(check(env.clone(), bundle.clone(), doubt));
                }
                open.push(bundle);
                true
            });
            let pause = if open.is_empty() { DOUBT } else { TICK };
            if tick == 0 && !open.is_empty() && survey.as_ref().is_none_or(|task| task.is_finished()) {
                survey = Some(tokio::spawn(survey_owners(env.clone(), open)));
            }
            sleep(pause).await;
        }
    }
}

/// Cuts the tunnels if their owner has been replaced, or is long silent. The longer the doubt has lasted, the less often it asks.
/// About an owner that the ledger hears, it asks again only once that can have been silent for long enough to be replaced.
async fn check(env: Arc<Env>, bundle: Arc<Bundle>, doubt: Duration) {
    let silence = env.ledger.silence(env.layout.group_of(&bundle.name), &[bundle.run]);
    let answers = timeout(SILENT_OWNER, futures::future::join(env.ledger.head(&bundle.name), silence)).await;
    // A host that is cut off from the ledger still hears of the fences of the tenants that it mirrors.
    let (head, silence) =
        answers.unwrap_or_else(|_| (env.mirrors.held(&bundle.name).pop().map(|held| held.head), Vec::new()));
    if let Some(head) = &head
        && bundle.is_silent.load(Relaxed)
        && bundle.is_waiting.load(Relaxed)
    {
        bundle.alarm.lock().raise(&env, head);
    }
    let is_replaced =
        head.is_some_and(|head| ![bundle.run, bundle.named].contains(&head.descriptor().owner.run));
    let may_yet_answer = || {
        silence.iter().any(|it| *it < DOUBT)
            && bundle.replaced.get_or_init(Instant::now).elapsed() < LAST_WORD
    };
    if is_replaced && !may_yet_answer() || silence.iter().any(|it| *it > SILENT_OWNER) {
        bundle.cut.cancel();
    }
    // On a congested network every tunnel is in doubt, and their questions would congest it further.
    let calm = silence.first().map_or(Duration::ZERO, |silence| DOUBT.saturating_sub(*silence));
    sleep((doubt / 16).clamp(calm, SILENT_OWNER)).await;
    bundle.is_being_checked.store(false, Relaxed);
}

/// Asks about each owner once, in the group of one of its tenants, which is sure to be hearing from it.
async fn survey_owners(env: Arc<Env>, bundles: Vec<Arc<Bundle>>) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for of_run in bundles.chunk_by(|a, b| a.run == b.run) {
        groups.entry(env.layout.group_of(&of_run[0].name)).or_default().push(of_run);
    }
    let surveys = groups.iter().map(async |(group, owners)| {
        let runs: Vec<_> = owners.iter().map(|of_run| of_run[0].run).collect();
        for (of_run, silence) in owners.iter().zip(env.ledger.silence(*group, &runs).await) {
            for bundle in *of_run {
                bundle.is_silent.store(silence >= DOUBT, Relaxed);
            }
        }
    });
    let _ = timeout(SILENT_OWNER, futures::future::join_all(surveys.collect::<Vec<_>>())).await;
}

struct Tunnel {
    stream: Stream,
    cut: Pin<Box<WaitForCancellationFutureOwned>>,
    bundle: Arc<Bundle>,
    /// Bytes have gone out since any were read.
    has_asked: bool,
    /// Since when reads have found nothing, or since the first bytes that went out meanwhile. While nobody reads, the owner's
    /// answers may be waiting for a slow client, and it is in no doubt.
    quiet_since: Option<Instant>,
    /// It is set once the bundle has been cut.
    grace: Option<Pin<Box<Sleep>>>,
}

impl Tunnel {
    fn note_wait(&self) {
        if self.has_asked && self.quiet_since.is_some() {
            self.bundle.is_waiting.store(true, Relaxed);
        }
    }

    /// Ready once the bundle has been cut, and this tunnel too has put the owner in doubt. One that has handed its tenant
    /// over may still be sending replies on it.
    fn poll_cut(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let deadline = *self.quiet_since.get_or_insert_with(Instant::now) + DOUBT;
        self.note_wait();
        if self.grace.is_none() {
            ready!(self.cut.as_mut().poll(context));
        }
        let grace = self.grace.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        grace.as_mut().reset(deadline);
        grace.as_mut().poll(context)
    }
}

impl AsyncRead for Tunnel {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(context, into);
        if poll.is_pending() {
            let why = "the owner has been replaced, or has gone silent";
            return self.poll_cut(context).map(|()| Err(io::Error::new(io::ErrorKind::TimedOut, why)));
        }
        (self.has_asked, self.quiet_since) = (false, None);
        self.bundle.is_waiting.store(false, Relaxed);
        self.bundle.has_answered.store(true, Relaxed);
        poll
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !std::mem::replace(&mut self.has_asked, true) {
            self.quiet_since = self.quiet_since.map(|_| Instant::now());
        }
        self.note_wait();
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
