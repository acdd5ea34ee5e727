//! One client, from its first frame to its last reply.
//!
//! ```text
//! receive -> apply, in order -> wait at the gate, in order -> send
//!   \-> stage large writes      \-> fetch, side by side ------^
//! ```
//!
//! What an [attached](crate::attachment) run hears early goes straight to `send`.
//!
//! Any failure is the last reply. The client then connects again and resumes, which mends everything that can be.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, MaybeDone, maybe_done},
    stream,
};
use keelbox_enclave::{
    Arrived, Charge, Early, Error, Front, Pending, Seen, Session, Traffic, Txn,
    files::{FileError, FileTxn},
};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    attachment::{Attachment, Outlet, Services, Standing, ending},
    catalog::{self, Sighting},
    changes::{Bound, Staged, fetched_bytes},
    claims::Claims,
    lane::Piece,
    onlooker,
    pacing::await_turn,
    protocol::{
        self, AMPLE_BYTES, Failure, Fetch, Fetched, MAX_FRAME_BYTES, MAX_NAME_BYTES, MAX_STEPS, MAX_VOLUMES,
        Reply, Request,
    },
    transact,
};

/// Requests that have been read and not applied. Their large writes are being staged.
const READ_AHEAD_REQUESTS: usize = 8;
/// A frame is read ahead only if this many times its memory is free. Frames that took all of a small share would
/// leave none to apply them with.
const HEADROOM: usize = 3;
/// Replies at the gate. At 30 ms to the ledger it allows 130,000 changes a second.
const GATED_REPLIES: usize = 4096;
const FETCHES_AT_ONCE: usize = 16;
/// Small replies that are ready together leave in one write, of about this much at most.
const GATHERED_BYTES: usize = 8 << 10;
/// A client asks something every second, so one that is quiet or takes no replies for this long is gone.
const STALL_LIMIT: Duration = Duration::from_secs(60);
/// How long `df` waits for deleted bytes to be freed. A client that hears nothing for 3 s leaves.
const USAGE_PATIENCE: Duration = Duration::from_secs(2);
/// A program has no time-out, and cannot be told to try again. But a sweep that fails must not hang it.
const MAX_SWEEP_WAITS: usize = 8;
/// How long an opening waits to learn of the disk's free space.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);
/// What a row or an edit takes in memory, besides its bytes.
const STEP_BYTES: usize = 256;
/// What a reply takes while it waits, unless it is a list or a fetch's answer.
const REPLY_BYTES: usize = 512;
/// The names, and then their frame beside them.
const LIST_BYTES: usize = MAX_VOLUMES * (size_of::<String>() + 3 * MAX_NAME_BYTES);

enum Work {
    Change(u64, BoxFuture<'static, Result<Staged, FileError>>),
    Other(Request),
}

/// With whether the request has left garbage.
type Gated = Pending<Result<(Reply, bool), FileError>>;

/// A reply that is owed, with its charge and when its request came, or the last.
type Owed = Result<(MaybeDone<Gated>, Charge, Instant), Last>;

/// The last reply on a connection.
struct Last(Reply);

impl From<Failure> for Last {
    fn from(failure: Failure) -> Self {
        Self(Reply::Failed(failure))
    }
}

impl From<Error> for Last {
    fn from(error: Error) -> Self {
        match error {
            Error::Quota => Failure::Quota.into(),
            Error::TooLarge(why) => Failure::BadRequest(why).into(),
            Error::ReadOnly => Failure::BadRequest(error.to_string()).into(),
            // If it is final, as a refusal is, the next login says so.
            other => Self(Reply::TryAgain(other.to_string())),
        }
    }
}

impl From<FileError> for Last {
    fn from(error: FileError) -> Self {
        match error {
            FileError::Tenant(error) => error.into(),
            FileError::UnknownFormat => Failure::UnknownFormat.into(),
            other => Self(Reply::TryAgain(other.to_string())),
        }
    }
}

impl From<io::Error> for Last {
    fn from(error: io::Error) -> Self {
        Self(Reply::TryAgain(error.to_string()))
    }
}

/// Serves a client that has logged in as `session` and has asked for volumes. `unread` has been read from `stream`.
/// Without `services` it gives no early answers.
pub async fn serve(session: Session, stream: &mut Stream, unread: &[u8], services: Option<Services>) {
    let (outlet, early_replies) = mpsc::unbounded_channel();
    let (standing, _connected) = (Standing::default(), session.fronts().connect(Front::Volumes));
    let (input, output) = tokio::io::split(stream);
    let (to_apply, received) = mpsc::channel(READ_AHEAD_REQUESTS);
    let (to_gate, gated) = mpsc::channel(GATED_REPLIES);
    let (to_fetch, mut fetches) = mpsc::channel(1);
    let (to_send, replies) = mpsc::channel(FETCHES_AT_ONCE);
    let (has_garbage, garbage) = mpsc::channel(1);
    session.share().spawn(collect(session.for_upkeep(), garbage));
    let session = &session;
    let requests = async {
        let Err(last) = tokio::select! {
            biased;
            last = receive(session, unread.chain(input), to_apply, &to_send) => last,
            last = apply(session, received, &to_gate, to_fetch, services.zip(Some(outlet)), &standing) => last,
            () = session.closed() => Err(Error::Fenced("the tenant has moved, or takes this secret no more".into()).into()),
        };
        // It follows the replies that are owed.
        let _ = to_gate.send(Err(last)).await;
        std::future::pending().await
    };
    let fetch = async {
        let arrived = session.arrived().await;
        let jobs = stream::poll_fn(|context| fetches.poll_recv(context));
        let started = jobs.map(|job| spawn(session, fetch(session.clone(), arrived.clone(), job)));
        let mut fetched = started.buffer_unordered(FETCHES_AT_ONCE);
        while let Some(reply) = fetched.next().await {
            let _ = to_send.send(reply.unwrap_or_else(|error| (Last::from(error).0, None))).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = requests => {}
        () = release(session, gated, &to_send, has_garbage) => {}
        () = fetch => {}
        _ = send(session, output, replies, early_replies, &standing) => {}
    }
}

async fn receive(
    session: &Session,
    mut input: impl AsyncRead + Unpin,
    to_apply: mpsc::Sender<(Work, Charge, Instant)>,
    to_send: &mpsc::Sender<(Reply, Option<Charge>)>,
) -> Result<Infallible, Last> {
    let (mut takes_signs, mut told_limit) = (false, None);
    loop {
        let place = to_apply.reserve().await.expect("the receiver lives as long");
        let len = within_limit(input.read_u32()).await? as usize;
        if len > MAX_FRAME_BYTES {
            return Err(Failure::BadRequest(format!("a frame is limited to {MAX_FRAME_BYTES} bytes")).into());
        }
        // The frame is dropped in the same slice in which the request is made from it.
        let request_bytes = REPLY_BYTES + len + STEP_BYTES * (len / 2).min(2 * MAX_STEPS);
        let mut charge = match session.share().try_charge(HEADROOM * request_bytes) {
            Ok(charge) => charge,
            Err(_) => {
                drop(to_apply.reserve_many(READ_AHEAD_REQUESTS - 1).await);
                session.share().charge(request_bytes).await.map_err(Error::from)?
            }
        };
        charge.force(request_bytes);
        let mut frame = Vec::with_capacity(len);
        within_limit((&mut input).take(len as u64).read_to_end(&mut frame)).await?;
        if frame.len() < len {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        let request = Request::parse(&frame);
        // A lane's commands are counted as they are answered. A run confirms its session even while its program is idle.
        let requests = match request {
            Ok(
                Request::Records { piece: Piece::Bytes(_), .. }
                | Request::Confirm { .. }
                | Request::Holds { .. },
            ) => 0,
            _ => 1,
        };
        session.count(Traffic { requests, received_bytes: 4 + len as u64, sent_bytes: 0 });
        let came = Instant::now();
        note(session, |seen| seen.requests = requests);
        let request = request?;
        takes_signs |= matches!(request, Request::TakesSigns);
        let limit = session.pace().bytes_per_second();
        if takes_signs && limit != told_limit && to_send.try_send((Reply::Limited(limit), None)).is_ok() {
            told_limit = limit;
        }
        if session.pace().has_rates() {
            let show_life = || _ = takes_signs.then(|| to_send.try_send((Reply::Slowed, None)));
            await_turn(session.pace(), &request, len, show_life).await;
        }
        let work = match request {
            request if session.is_read_only() && !request.only_reads() => return Err(Error::ReadOnly.into()),
            Request::Change { number, change } => {
                charge.force(REPLY_BYTES + len + STEP_BYTES * (change.rows.len() + change.edits.len()));
                let (starts_now, staged) =
                    (Staged::is_worthwhile(&change), Staged::new(session.clone(), change));
                Work::Change(number, if starts_now { spawn(session, staged).boxed() } else { staged.boxed() })
            }
            other => {
                charge.force(REPLY_BYTES + len);
                Work::Other(other)
            }
        };
        place.send((work, charge, came));
    }
}

async fn apply(
    session: &Session,
    mut received: mpsc::Receiver<(Work, Charge, Instant)>,
    to_gate: &mpsc::Sender<Owed>,
    to_fetch: mpsc::Sender<(Arc<Bound>, u64, u64, Fetch)>,
    mut services: Option<(Services, Outlet)>,
    standing: &Standing,
) -> Result<Infallible, Last> {
    let attached = &standing.early;
    let mut bound: Option<Arc<Bound>> = None;
    let mut attachment: Option<Attachment> = None;
    let presences = services.as_ref().map(|(it, _)| it.switchboard.presences.clone()).unwrap_or_default();
    let all = services.as_ref().map(|(it, _)| it.switchboard.claims.clone()).unwrap_or_default();
    let (claims, mut presence) = (Claims::new(all, session.tenant_id()), None);
    let (mut seen, mut seen_charge) = (Arc::<Sighting>::default(), session.share().empty_charge());
    loop {
        let next = match attached.get() {
            Some(early) => early.ended().run_until_cancelled(received.recv()).await.ok_or_else(ending)?,
            None => received.recv().await,
        };
        let (work, mut charge, came) = next.expect("the sender lives as long");
        let reply_bytes = if matches!(work, Work::Other(Request::List)) { LIST_BYTES } else { REPLY_BYTES };
        charge.resize(charge.bytes().max(reply_bytes)).await.map_err(Error::from)?;
        let unbound = || Failure::BadRequest("open a volume once, before anything else".into());
        let volume = bound.clone().ok_or_else(unbound);
        let unattached = || Failure::BadRequest("attach once, before any early request".into());
        let early = attached.get().cloned();
        // Another run's rehearsal resumes the session too, but only reads.
        if let (None, Some(volume), Work::Change(..) | Work::Other(Request::Confirm { .. })) =
            (&presence, &bound, &work)
        {
            presence = Some(presences.add(session, volume.session));
        }
        let gated = match work {
            Work::Change(number, staged) => {
                submit_change(session, volume?, early, number, staged.await?).await?
            }
            Work::Other(Request::Confirm { number }) => {
                let volume = if early.is_some() { volume.ok() } else { Some(volume?) };
                let confirm = move |txn: &mut Txn| {
                    require(&early, txn)?;
                    let reply = volume.as_ref().map(|volume| volume.confirm(txn, number)).transpose()?;
                    Ok((reply.unwrap_or(Reply::Anchored { applied: 0, room_bytes: 0 }), false))
                };
                maybe_done(session.submit(transact(confirm)).await)
            }
            Work::Other(Request::Attach { run, position, replaces }) => {
                let services = services.take().ok_or_else(unattached)?;
                let new =
                    Attachment::new(session, services, bound.clone(), (run, position, replaces)).await??;
                attached.get_or_init(|| attachment.insert(new).guard.early.clone());
                continue;
            }
            Work::Other(Request::Records { needs, lane, piece }) => {
                attachment.as_ref().ok_or_else(unattached)?.take(needs, lane, (piece, charge), standing)?;
                keelbox_enclave::pause().await;
                continue;
            }
            Work::Other(Request::Packet { needs, to, packet }) => {
                attachment.as_ref().ok_or_else(unattached)?.pass(needs, to, packet, charge).await?;
                keelbox_enclave::pause().await;
                continue;
            }
            Work::Other(Request::Fetch { id, needs, fetch }) => {
                let _ = to_fetch.send((volume?, id, needs, fetch)).await;
                continue;
            }
            Work::Other(Request::OfferRewrites) => {
                bound = bound.map(|bound| Arc::new(Bound { offers_rewrites: true, ..Bound::clone(&bound) }));
                continue;
            }
            Work::Other(Request::TakesSigns) => {
                bound = bound.map(|bound| Arc::new(Bound { takes_signs: true, ..Bound::clone(&bound) }));
                continue;
            }
            Work::Other(Request::Holds { bytes }) => {
                claims.hold(volume?.id, bytes.min(AMPLE_BYTES));
                continue;
            }
            Work::Other(_) if bound.is_some() || early.is_some() => return Err(unbound().into()),
            Work::Other(Request::List) => {
                let (reply, sighting) = session.transact(transact(catalog::list)).await??;
                seen_charge.resize(sighting.bytes()).await.map_err(Error::from)?;
                seen = Arc::new(sighting);
                MaybeDone::Done(Ok(Ok((reply, false))))
            }
            Work::Other(request) => {
                let (mut reply, volume) = manage(session, request, seen.clone(), claims.clone()).await?;
                if let Reply::HeldBy { session: Some(holder), is_connected } = &mut reply {
                    *is_connected = presences.has(session, *holder);
                }
                bound = volume.map(Arc::new);
                // A crash may have cut the last collection short.
                let collects =
                    bound.is_some() || matches!(reply, Reply::Deleted(_) | Reply::Collected(false));
                MaybeDone::Done(Ok(Ok((reply, collects))))
            }
        };
        charge.force(reply_bytes);
        let _ = to_gate.send(Ok((gated, charge, came))).await;
        keelbox_enclave::pause().await;
    }
}

/// An attached run's changes and confirmations count only in its generation, and wait for all that it has heard there.
fn require(early: &Option<Early>, txn: &mut Txn) -> Result<(), FileError> {
    if early.as_ref().is_none_or(|early| early.admits(txn)) { Ok(()) } else { Err(ending().into()) }
}

async fn submit_change(
    session: &Session,
    volume: Arc<Bound>,
    early: Option<Early>,
    number: u64,
    staged: Staged,
) -> Result<MaybeDone<Gated>, Last> {
    let apply =
        Arc::new(move |txn: &mut Txn| require(&early, txn).and_then(|()| volume.apply(txn, number, &staged)));
    let again = apply.clone();
    let mut gated = maybe_done(session.submit(transact(move |txn| apply(txn))).await);
    let _ = futures::poll!(&mut gated);
    // A write into a huge file that has just been truncated would have to delete all its garbage at once.
    if matches!(gated, MaybeDone::Done(Err(Error::TooLarge(_)))) {
        session.files().collect_garbage().await?;
        gated = maybe_done(session.submit(transact(move |txn| again(txn))).await);
    }
    Ok(gated)
}

/// A request that needs no session. Its reply has passed the gate.
async fn manage(
    session: &Session,
    request: Request,
    seen: Arc<Sighting>,
    claims: Arc<Claims>,
) -> Result<(Reply, Option<Bound>), Last> {
    let is_onlooker = session.is_read_only();
    if matches!(request, Request::Open { .. } | Request::Resume { .. }) {
        // The reply promises room, which something else may have taken since the last look.
        let _ = timeout(LOOK_PATIENCE, session.look_at_disk()).await;
    }
    let body = move |txn: &mut Txn| match &request {
        Request::Open { name, .. } if is_onlooker => Ok((onlooker::open(txn, name)?, None)),
        Request::Open { name, session, replaces } => catalog::open(txn, name, *session, *replaces, &claims),
        Request::Resume { name, session } => catalog::resume(txn, name, *session, is_onlooker, &claims),
        Request::Delete { name } => Ok((catalog::delete(txn, name, &seen)?, None)),
        _ => Ok((Reply::Collected(catalog::first_deleted(txn)?.is_none()), None)),
    };
    Ok(session.transact(transact(body)).await??)
}

async fn release(
    session: &Session,
    mut gated: mpsc::Receiver<Owed>,
    to_send: &mpsc::Sender<(Reply, Option<Charge>)>,
    has_garbage: mpsc::Sender<()>,
) {
    while let Some(next) = gated.recv().await {
        let released = async {
            let (mut gated, charge, came) = next?;
            (&mut gated).await;
            let (reply, left_garbage) =
                std::pin::Pin::new(&mut gated).take_output().expect("it is done")??;
            if left_garbage {
                // The next reply must show the room that a delete has made.
                if reply.as_anchored().is_some_and(|(_, room)| room.new_bytes < AMPLE_BYTES) {
                    session.files().collect_garbage().await?;
                }
                let _ = has_garbage.try_send(());
            }
            note(session, |seen| seen.note_wait(1, came.elapsed()));
            Ok((reply, Some(charge)))
        };
        let _ = to_send.send(released.await.unwrap_or_else(|Last(reply)| (reply, None))).await;
    }
}

/// Outlives the connection, until it has done what was asked. Whatever fails is collected another time.
async fn collect(session: Session, mut garbage: mpsc::Receiver<()>) {
    while garbage.recv().await.is_some() {
        let _ = session.files().collect_garbage().await;
        let _ = catalog::collect_deleted(&session).await;
    }
    // The client may have left before its delete was answered.
    let _ = catalog::collect_deleted(&session).await;
}

async fn fetch(
    session: Session,
    arrived: Option<Arrived>,
    (volume, id, needs, fetch): (Arc<Bound>, u64, u64, Fetch),
) -> Result<(Reply, Option<Charge>), FileError> {
    if fetch == Fetch::SweptUsage && !volume.is_onlooker {
        for _ in 0..MAX_SWEEP_WAITS {
            if session.await_sweep().await.is_ok() {
                break;
            }
        }
    }
    if matches!(fetch, Fetch::Usage | Fetch::SweptUsage) && !volume.is_onlooker {
        // What has been deleted must not count. It asks first, since even an idle collection waits at the gate.
        let has_garbage = |txn: &mut Txn| FileTxn::run(txn, Default::default(), |txn| txn.has_garbage());
        if session.read_ungated(arrived.as_ref(), has_garbage).await?? {
            timeout(USAGE_PATIENCE, session.files().collect_garbage()).await.unwrap_or(Ok(true))?;
        }
    }
    // The answer, and then its frame beside it.
    let charge = session.share().charge(2 * fetched_bytes(&fetch)).await.map_err(Error::from)?;
    let fetched = volume.fetch(&session, arrived.as_ref(), needs, fetch).await?;
    Ok((Reply::Fetched { id, fetched }, Some(charge)))
}

/// Returns after the last reply.
async fn send(
    session: &Session,
    mut output: impl AsyncWrite + Unpin,
    mut replies: mpsc::Receiver<(Reply, Option<Charge>)>,
    mut early_replies: mpsc::UnboundedReceiver<(Reply, Option<Charge>)>,
    Standing { early: attached, uncredited_bytes }: &Standing,
) -> io::Result<()> {
    let (mut last, mut has_left, mut frames) = (None, false, Vec::new());
    loop {
        // The last reply waits for the lanes' last answers.
        let ready = last.take_if(|_| has_left || attached.get().is_none());
        let is_last = ready.is_some();
        let (reply, _charge) = match ready {
            Some(last) => last,
            None => tokio::select! {
                biased;
                Some(reply) = replies.recv(), if last.is_none() => reply,
                Some(reply) = early_replies.recv() => reply,
                else => return Ok(()),
            },
        };
        if !is_last && matches!(reply, Reply::TryAgain(_) | Reply::Failed(_)) {
            attached.get().into_iter().for_each(|early| early.ended().cancel());
            let word = match reply {
                Reply::TryAgain(_) => "TRYAGAIN",
                Reply::Failed(Failure::Quota) => "OOM",
                _ => "ERR",
            };
            note(session, |seen| seen.note_error(word, 1));
            last = Some((reply, None));
            continue;
        }
        if let Reply::Records { piece: Piece::Bytes(bytes), .. } = &reply {
            uncredited_bytes.fetch_add(bytes.len(), SeqCst);
        }
        has_left |= matches!(reply, Reply::Left { .. });
        let start = frames.len();
        protocol::encode_onto(&mut frames, &reply);
        if matches!(reply, Reply::Fetched { fetched: Fetched::Rows { .. }, .. }) {
            session.pace().settle(0, (frames.len() - start) as u64, Instant::now());
        }
        let has_more = !is_last && replies.len() + early_replies.len() > 0;
        if !has_more || frames.len() >= GATHERED_BYTES || last.is_some() {
            session.count(Traffic { requests: 0, received_bytes: 0, sent_bytes: frames.len() as u64 });
            within_limit(output.write_all(&std::mem::take(&mut frames))).await?;
        }
        if !has_more {
            within_limit(output.flush()).await?;
        }
        if is_last {
            return Ok(());
        }
    }
}

/// Tells the host's metrics.
fn note(session: &Session, what: impl FnOnce(&mut Seen)) {
    let mut seen = Seen::default();
    what(&mut seen);
    session.fronts().note(Front::Volumes, Some(session.name()), &mut seen);
}

fn spawn<T: Send + 'static, W: Future<Output = Result<T, FileError>> + Send + 'static>(
    session: &Session,
    work: W,
) -> impl Future<Output = Result<T, FileError>> + use<T, W> {
    AbortOnDropHandle::new(session.share().spawn(work))
        .map(|done| done.ok().and_then(Result::ok).unwrap_or(Err(FileError::Interrupted)))
}

async fn within_limit<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(STALL_LIMIT, work).await?
}
