//! Carries a client's connection to its tenant's owner, and on to the next owner after a failover or a move.
//!
//! A host that is stopping goes on relaying, and closes each connection at a moment when it owes no reply. A stock client
//! then connects again and loses nothing, which it would not do after an error.

mod departure;
mod frames;
mod script;
mod transcript;

use std::{
    future::poll_fn,
    io,
    mem::{self, MaybeUninit},
    pin::{Pin, pin},
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use keelbox_chain::{Owner, TenantName};
use keelbox_enclave::{Charge, Enclave, Protocol, Route, Tenant};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_io_timeout::TimeoutWriter;

pub use self::{
    departure::Departure,
    script::{Script, Unfinished},
    transcript::LEFT,
};
use self::{
    frames::Frames,
    transcript::{Ending, Parting, Transcript},
};
use crate::{Server, channel::STALL_LIMIT, connection::CLOSING_LIMIT, flight, reply::Reply};

/// What an idle relay holds besides its client's connection. Bytes on their way through are charged as they come.
pub const RELAY_BYTES: usize = 8 << 10;
/// What each direction, and the transcript, may hold of that without a charge of their own.
const UNCHARGED_BYTES: usize = 2 << 10;
/// One TLS record, in each direction.
const BUFFER_BYTES: usize = 16 << 10;
/// Longer than the owner takes to give up on the ledger, so that its own answer comes first.
const OWNER_ANSWER_LIMIT: Duration = Duration::from_secs(20);
const MAX_GREETING_BYTES: usize = 64 << 10;
/// For how long one owner after another is tried, while they turn out to be gone, and the pause between two.
const SEARCH: (Duration, Duration) = (Duration::from_millis(2500), Duration::from_millis(5));
/// How long a client hears nothing while a write is at stake. An owner that is well has answered by then.
const PATIENCE: Duration = flight::PATIENCE.saturating_add(Duration::from_millis(500));
/// How long a stopping host waits for a connection to be owed nothing, before it passes on no more requests. It waits
/// longer for one that is in the middle of something.
const PARTING_LIMIT: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));
const PARTING_POLL: Duration = Duration::from_millis(10);

const STOPPING: &[u8] = b"-FENCED this host is stopping: connect to another\r\n";
const NO_OWNER: &[u8] = b"-TRYAGAIN the tenant's owner is out of reach\r\n";

/// A connection on which an owner has accepted the client.
struct Upstream {
    stream: Stream,
    owner: Owner,
    /// Its reply to the login.
    greeting: BytesMut,
}

pub enum Found {
    Here(Tenant),
    Relayed(Box<Relay>),
}

pub struct Relay {
    name: TenantName,
    upstream: Upstream,
    transcript: Transcript,
    /// Since when the client has been waiting for a reply, if it may be.
    since: Option<Instant>,
}

/// Finds the tenant. If it is elsewhere, its owner is given `login`, and an error is the owner's own.
pub async fn find(enclave: &Enclave, name: &TenantName, login: &[Bytes]) -> Result<Found, Reply> {
    let mut settings = Script::default();
    settings.add(login);
    Ok(match search(enclave, name, &settings, None).await? {
        Ok(upstream) => Found::Relayed(Box::new(Relay {
            name: name.clone(),
            upstream,
            transcript: Transcript::new(settings),
            since: None,
        })),
        Err(tenant) => Found::Here(tenant),
    })
}

/// Says `settings` to the tenant's owner, or returns the tenant if that is this host.
async fn search(
    enclave: &Enclave,
    name: &TenantName,
    settings: &Script,
    mut stale: Option<Owner>,
) -> Result<Result<Upstream, Tenant>, Reply> {
    let began = Instant::now();
    loop {
        let route = enclave.route_past(name, Protocol::Records, stale.as_ref()).await;
        let (stream, owner) = match route.map_err(|error| Reply::failure(&error, false))? {
            Route::Local(tenant) => return Ok(Err(tenant)),
            Route::Relay(stream, owner) => (stream, owner),
        };
        stale = Some(owner.clone());
        let error = match greet(stream, owner, settings).await {
            Ok(Ok(upstream)) => return Ok(Ok(upstream)),
            Ok(Err(error)) if !error.starts_with("FENCED") => return Err(Reply::error(error)),
            Ok(Err(error)) => error,
            Err(error) => format!("TRYAGAIN the tenant's owner did not answer: {error}"),
        };
        if began.elapsed() > SEARCH.0 {
            return Err(Reply::error(error));
        }
        sleep(SEARCH.1 + began.elapsed() / 8).await;
    }
}

/// Sends the requests and takes their replies. The inner error is the first of them that failed.
async fn greet(
    mut stream: Stream,
    owner: Owner,
    Script { bytes: requests, count }: &Script,
) -> io::Result<Result<Upstream, String>> {
    let greeted = async {
        write(&mut stream, requests).await?;
        let (mut frames, mut greeting, mut followed, mut replies) =
            (Frames::default(), BytesMut::new(), 0, 0);
        while replies < *count {
            match frames.next(&greeting[followed..]) {
                Some(piece) if piece.is_first && greeting[followed] == b'-' => {
                    return Ok(Err(String::from_utf8_lossy(&greeting[followed + 1..followed + piece.len])
                        .trim_end()
                        .to_owned()));
                }
                Some(piece) => {
                    (followed, replies) = (followed + piece.len, replies + usize::from(piece.is_last))
                }
                None if greeting.len() < MAX_GREETING_BYTES && stream.read_buf(&mut greeting).await? > 0 => {}
                None => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
            }
        }
        Ok(Ok((greeting.split_to(followed), greeting)))
    };
    let greeted = timeout(OWNER_ANSWER_LIMIT, greeted).await??;
    Ok(greeted.map(|(greeting, rest)| Upstream { stream: put_back(rest, stream), owner, greeting }))
}

/// An owner that loses the tenant just after a login sends its last word in the same packet. That is for the relay: the
/// client would take it for the reply to its first request, and each later reply for the next one's.
fn put_back(bytes: BytesMut, stream: Stream) -> Stream {
    if bytes.is_empty() {
        return stream;
    }
    let (reader, writer) = tokio::io::split(stream);
    Box::new(tokio::io::join(io::Cursor::new(bytes).chain(reader), writer))
}

impl Relay {
    /// Passes requests and replies, starting with the client's that have been read already, until either side ends.
    pub async fn run(self, server: &Arc<Server>, client: &mut Stream, mut input: BytesMut) -> Option<()> {
        let (Self { name, mut upstream, transcript, mut since }, enclave) = (self, &server.enclave);
        let (mut from_client, to_client) = tokio::io::split(client);
        let mut to_client = pin!(impatient(to_client));
        write(&mut to_client, &upstream.greeting).await.ok()?;
        let (transcript, mut output) = (Mutex::new(transcript), BytesMut::new());
        let share = enclave.share(&name);
        transcript.lock().charge = Some(share.empty_charge());
        let stopping = &enclave.env().stopping;
        let mut parting =
            pin!(part(&transcript, stopping.cancelled(), enclave.env().relayed_clients.token()));
        // The runs that may yet apply a write that was answered `UNKNOWN`, which nothing later may pass.
        let mut in_doubt = Vec::new();
        loop {
            let Upstream { stream, owner, .. } = upstream;
            let (from_owner, to_owner) = tokio::io::split(stream);
            let ending = tokio::select! {
                biased;
                () = pass_requests(&transcript, &mut from_client, &mut input, to_owner, share.empty_charge()) => return None,
                () = &mut parting => return None,
                ending = pass_replies(&transcript, from_owner, &mut to_client, &mut since, share.empty_charge()) => ending.ok()?,
            };
            // A link's end is authenticated. A pipe within this process also ends when its other side has panicked.
            let ending =
                if owner == *enclave.me() && ending == Ending::Orderly { Ending::Broken } else { ending };
            let resumption = transcript.lock().settle(ending, &mut output);
            write(&mut to_client, &output.split()).await.ok()?;
            if resumption?.needs_new_owner {
                in_doubt.push(owner.run);
            }
            let (parting, settings) = Some(transcript.lock()).map(|it| (it.parting(), it.settings()))?;
            match parting {
                Some(Parting::Silently) => return None,
                Some(Parting::WithErrors) => break,
                None => {}
            }
            let deadline = *since.get_or_insert_with(Instant::now) + PATIENCE;
            let next = timeout_at(deadline, reconnect(server, &name, &settings, &owner)).await;
            match next.ok().flatten().filter(|next| !in_doubt.contains(&next.owner.run)) {
                Some(next) => upstream = next,
                None => break,
            }
        }
        let error = if stopping.is_cancelled() { STOPPING } else { NO_OWNER };
        let mut transcript = mem::replace(&mut *transcript.lock(), Transcript::new(Script::default()));
        turn_down(error, &mut transcript, &mut input, &mut from_client, &mut to_client).await
    }
}

/// Never returns. It tells the transcript when the host is `stopping`, and again when that can wait no longer. The host
/// waits for as long as `claim` is kept.
async fn part(transcript: &Mutex<Transcript>, stopping: impl Future<Output = ()>, claim: impl Sized) {
    stopping.await;
    let began = Instant::now();
    transcript.lock().is_parting = true;
    sleep(PARTING_LIMIT.0).await;
    while transcript.lock().is_in_the_middle() && began.elapsed() < PARTING_LIMIT.1 {
        sleep(PARTING_POLL).await;
    }
    transcript.lock().part_now();
    // A connection that cannot be followed has no end to wait for.
    let _claim = (!transcript.lock().is_open()).then_some(claim);
    std::future::pending().await
}

/// A client learns from an error that its request had no effect, which it could not from a closed connection.
async fn turn_down(
    error: &[u8],
    transcript: &mut Transcript,
    input: &mut BytesMut,
    from_client: &mut (impl AsyncRead + Unpin),
    to_client: &mut (impl AsyncWrite + Unpin),
) -> Option<()> {
    let mut output = BytesMut::new();
    let refuse = async {
        loop {
            transcript.send(input);
            let can_go_on = transcript.turn_down(error, &mut output);
            write(to_client, &output.split()).await.ok().filter(|()| can_go_on)?;
            read(from_client, input).await.ok().filter(|count| *count > 0)?;
        }
    };
    timeout(CLOSING_LIMIT, refuse).await.ok()?
}

/// If this host has become the owner, it is reached through a pipe, so that the client can follow the next move too.
async fn reconnect(
    server: &Arc<Server>,
    name: &TenantName,
    settings: &Script,
    stale: &Owner,
) -> Option<Upstream> {
    if let Ok(upstream) = search(&server.enclave, name, settings, Some(stale.clone())).await.ok()? {
        return Some(upstream);
    }
    let (near, far) = tokio::io::duplex(BUFFER_BYTES);
    server.attach(Box::new(far));
    greet(Box::new(near), server.enclave.me().clone(), settings).await.ok()?.ok()
}

/// Never returns: the owner's side says when the exchange is over. Bytes count as sent before they are.
async fn pass_requests(
    transcript: &Mutex<Transcript>,
    client: &mut (impl AsyncRead + Unpin),
    input: &mut BytesMut,
    mut owner: impl AsyncWrite + Unpin,
    mut charge: Charge,
) {
    let passing = async {
        let again = transcript.lock().unanswered();
        write(&mut owner, &again).await?;
        drop(again);
        loop {
            let Some(requests) =
                Some(transcript.lock()).filter(|it| it.is_open()).map(|mut it| it.send(input))
            else {
                return Ok(());
            };
            pass_on(&mut owner, requests, &mut charge).await?;
            if read(client, input).await.unwrap_or(0) == 0 {
                // The owner still sends the replies that it owes, and then closes.
                transcript.lock().stop_following();
                return owner.shutdown().await;
            }
        }
    };
    let _: io::Result<()> = passing.await;
    std::future::pending().await
}

/// Returns when the owner has gone or is too late, or is being left and owes nothing. An error is the client's.
async fn pass_replies(
    transcript: &Mutex<Transcript>,
    mut owner: impl AsyncRead + Unpin,
    client: &mut (impl AsyncWrite + Unpin),
    since: &mut Option<Instant>,
    mut charge: Charge,
) -> io::Result<Ending> {
    let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
    let mut alarm = None;
    loop {
        // The rest of this task changes the transcript, and runs before this does.
        let ending = poll_fn(|context| {
            let transcript = transcript.lock();
            if transcript.has_left() {
                return Poll::Ready(Ending::Agreed);
            }
            if !transcript.is_write_at_stake() {
                (*since, alarm) = (None, None);
                return Poll::Pending;
            }
            let deadline = *since.get_or_insert_with(Instant::now) + PATIENCE;
            let alarm = alarm.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
            alarm.as_mut().poll(context).map(|()| Ending::Broken)
        });
        tokio::select! {
            biased;
            count = read(&mut owner, &mut input) => match count {
                Ok(0) | Err(_) if transcript.lock().has_left() => return Ok(Ending::Agreed),
                Ok(0) if input.is_empty() => return Ok(Ending::Orderly),
                Ok(0) | Err(_) => return Ok(Ending::Broken),
                Ok(_) => transcript.lock().hear(&mut input, &mut output),
            },
            ending = ending => return Ok(ending),
        }
        if !output.is_empty() {
            pass_on(client, mem::take(&mut output), &mut charge).await?;
            (*since, alarm) = (None, None);
        }
    }
}

/// No buffer is kept while there is nothing to read.
async fn read(from: &mut (impl AsyncRead + Unpin), into: &mut BytesMut) -> io::Result<usize> {
    poll_fn(|context| {
        if into.is_empty() {
            *into = BytesMut::new();
        }
        let mut buffer = [MaybeUninit::uninit(); BUFFER_BYTES];
        let mut buffer = ReadBuf::uninit(&mut buffer);
        ready!(Pin::new(&mut *from).poll_read(context, &mut buffer))?;
        into.extend_from_slice(buffer.filled());
        Poll::Ready(Ok(buffer.filled().len()))
    })
    .await
}

/// Writes bytes, which are charged until they have gone.
async fn pass_on(to: &mut (impl AsyncWrite + Unpin), bytes: BytesMut, charge: &mut Charge) -> io::Result<()> {
    charge.force(bytes.len().saturating_sub(UNCHARGED_BYTES));
    let written = write(to, &bytes).await;
    charge.force(0);
    written
}

async fn write(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    if !bytes.is_empty() {
        to.write_all(bytes).await?;
        to.flush().await?;
    }
    Ok(())
}

/// Once the owner has dropped a client that takes no replies, no tenant's limit counts its connection.
fn impatient(client: impl AsyncWrite) -> impl AsyncWrite {
    let mut client = TimeoutWriter::new(client);
    client.set_timeout(Some(STALL_LIMIT));
    client
}

#[cfg(test)]
mod tests {
    use keelbox_chain::RunId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_owners_last_word_right_after_a_login_is_no_part_of_the_greeting() {
        let (near, mut far) = tokio::io::duplex(1024);
        far.write_all(&[b"+OK\r\n", LEFT].concat()).await.unwrap();
        far.shutdown().await.unwrap();
        let owner = Owner { host: "host-0".parse().unwrap(), address: String::new(), run: RunId([0; 16]) };
        let mut login = Script::default();
        login.add(&["AUTH", "alice", "secret"]);
        let mut upstream = greet(Box::new(near), owner, &login).await.unwrap().unwrap();
        assert_eq!(upstream.greeting, "+OK\r\n");
        let mut replies = Vec::new();
        upstream.stream.read_to_end(&mut replies).await.unwrap();
        assert_eq!(replies, LEFT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_ends_when_its_client_takes_no_replies() {
        let ((near, _client), (far, mut owner)) = (tokio::io::duplex(64), tokio::io::duplex(1024));
        owner.write_all(&b"+OK\r\n".repeat(200)).await.unwrap();
        let (transcript, mut near) = (Mutex::new(Transcript::new(Script::default())), pin!(impatient(near)));
        let mut since = None;
        let charge =
            keelbox_shares::Shares::new(keelbox_machine::Machine::os(), 1 << 20).of("t").empty_charge();
        let passed = pass_replies(&transcript, far, &mut near, &mut since, charge);
        assert!(matches!(timeout(2 * STALL_LIMIT, passed).await, Ok(Err(_))));
    }
}
