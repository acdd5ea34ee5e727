//! Carries a client's connection to its tenant's owner, and on to the next owner after a failover or a move.

mod frames;
mod transcript;

use std::{io, pin::pin, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use keelbox_chain::{Owner, TenantName};
use keelbox_enclave::{Enclave, Protocol, Route, Tenant};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;

use self::{
    frames::Frames,
    transcript::{Ending, Transcript},
};
use crate::{
    Server,
    channel::STALL_LIMIT,
    connection::CLOSING_LIMIT,
    reply::{Dialect, Output, Reply},
};

/// What a relay holds besides its client's connection: the link to the owner, the buffers and the transcript.
pub const RELAY_BYTES: usize = 160 << 10;
/// One TLS record, in each direction.
const BUFFER_BYTES: usize = 16 << 10;
/// Longer than the owner takes to give up on the ledger, so that its own answer comes first.
const OWNER_ANSWER_LIMIT: Duration = Duration::from_secs(20);
const MAX_GREETING_BYTES: usize = 64 << 10;
/// For how long one owner after another is tried, while they turn out to be gone, and the pause between two.
const SEARCH: (Duration, Duration) = (Duration::from_millis(2500), Duration::from_millis(5));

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
}

/// Finds the tenant. If it is elsewhere, its owner is given `login`, and an error is the owner's own.
pub async fn find(enclave: &Enclave, name: &TenantName, login: &[Bytes]) -> Result<Found, Reply> {
    let mut request = BytesMut::new();
    let mut output = Output { bytes: &mut request, dialect: Dialect::Resp2, cursors: None };
    output.number(b"*", login.len());
    login.iter().for_each(|word| output.string(word));
    Ok(match search(enclave, name, (&request, 1), None).await? {
        Ok(upstream) => Found::Relayed(Box::new(Relay {
            name: name.clone(),
            upstream,
            transcript: Transcript::new(&request),
        })),
        Err(tenant) => Found::Here(tenant),
    })
}

/// Says `settings` to the tenant's owner, or returns the tenant if that is this host.
async fn search(
    enclave: &Enclave,
    name: &TenantName,
    settings: (&[u8], usize),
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

/// Sends `count` requests and takes their replies. The inner error is the first of them that failed.
async fn greet(
    mut stream: Stream,
    owner: Owner,
    (requests, count): (&[u8], usize),
) -> io::Result<Result<Upstream, String>> {
    let greeted = async {
        write(&mut stream, requests).await?;
        let (mut frames, mut greeting, mut followed, mut replies) =
            (Frames::default(), BytesMut::new(), 0, 0);
        while replies < count {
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
        Ok(Ok(greeting))
    };
    Ok(timeout(OWNER_ANSWER_LIMIT, greeted).await??.map(|greeting| Upstream { stream, owner, greeting }))
}

impl Relay {
    /// Passes requests and replies, starting with the client's that have been read already, until either side ends.
    pub async fn run(self, server: &Arc<Server>, client: &mut Stream, unread: &[u8]) -> Option<()> {
        let (Self { name, mut upstream, transcript }, enclave) = (self, &server.enclave);
        let (mut from_client, to_client) = tokio::io::split(client);
        let mut to_client = pin!(impatient(to_client));
        write(&mut to_client, &upstream.greeting).await.ok()?;
        let (transcript, mut input, mut output) =
            (Mutex::new(transcript), BytesMut::from(unread), BytesMut::new());
        let stopping = &enclave.env().stopping;
        // The runs that may yet apply a write that was answered `UNKNOWN`, which nothing later may pass.
        let mut in_doubt = Vec::new();
        loop {
            let Upstream { stream, owner, .. } = upstream;
            let (from_owner, to_owner) = tokio::io::split(stream);
            let ending = tokio::select! {
                biased;
                () = pass_requests(&transcript, &mut from_client, &mut input, to_owner) => return None,
                ending = pass_replies(&transcript, from_owner, &mut to_client, stopping.cancelled()) => ending.ok()?,
            };
            // A link's end is authenticated. A pipe within this process also ends when its other side has panicked.
            let ending = if owner == *enclave.me() { Ending::Broken } else { ending };
            let resumption = transcript.lock().settle(ending, &mut output);
            write(&mut to_client, &output.split()).await.ok()?;
            if resumption?.needs_new_owner {
                in_doubt.push(owner.run);
            }
            let settings = transcript.lock().settings();
            let next = stopping
                .run_until_cancelled(reconnect(server, &name, (&settings.0, settings.1), &owner))
                .await;
            match next.flatten().filter(|next| !in_doubt.contains(&next.owner.run)) {
                Some(next) => upstream = next,
                None => break,
            }
        }
        // A client learns from an error that its request had no effect, which it could not from a closed connection.
        let error = if stopping.is_cancelled() { STOPPING } else { NO_OWNER };
        let refuse = async {
            loop {
                let can_go_on = {
                    let mut transcript = transcript.lock();
                    transcript.send(&mut input);
                    transcript.turn_down(error, &mut output)
                };
                write(&mut to_client, &output.split()).await.ok().filter(|()| can_go_on)?;
                read(&mut from_client, &mut input).await.ok().filter(|count| *count > 0)?;
            }
        };
        timeout(CLOSING_LIMIT, refuse).await.ok()?
    }
}

/// If this host has become the owner, it is reached through a pipe, so that the client can follow the next move too.
async fn reconnect(
    server: &Arc<Server>,
    name: &TenantName,
    settings: (&[u8], usize),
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
) {
    let passing = async {
        let again = transcript.lock().unanswered();
        write(&mut owner, &again).await?;
        loop {
            let Some(requests) =
                Some(transcript.lock()).filter(|it| it.is_open()).map(|mut it| it.send(input))
            else {
                return Ok(());
            };
            write(&mut owner, &requests).await?;
            drop(requests);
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

/// Returns when the owner has gone, or is being left and owes nothing. An error is the client's.
async fn pass_replies(
    transcript: &Mutex<Transcript>,
    mut owner: impl AsyncRead + Unpin,
    client: &mut (impl AsyncWrite + Unpin),
    stopping: impl Future<Output = ()>,
) -> io::Result<Ending> {
    let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
    let mut stopping = pin!(futures::FutureExt::fuse(stopping));
    while !transcript.lock().has_left() {
        tokio::select! {
            biased;
            count = read(&mut owner, &mut input) => match count {
                Ok(0) if input.is_empty() => return Ok(Ending::Orderly),
                Ok(0) | Err(_) => return Ok(Ending::Broken),
                Ok(_) => transcript.lock().hear(&mut input, &mut output),
            },
            () = &mut stopping => transcript.lock().is_leaving = true,
        }
        write(client, &output).await?;
        output.clear();
    }
    Ok(Ending::Orderly)
}

async fn read(from: &mut (impl AsyncRead + Unpin), into: &mut BytesMut) -> io::Result<usize> {
    into.reserve(BUFFER_BYTES);
    from.take(BUFFER_BYTES as u64).read_buf(into).await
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_relay_ends_when_its_client_takes_no_replies() {
        let ((near, _client), (far, mut owner)) = (tokio::io::duplex(64), tokio::io::duplex(1024));
        owner.write_all(&b"+OK\r\n".repeat(200)).await.unwrap();
        let (transcript, mut near) = (Mutex::new(Transcript::new(b"")), pin!(impatient(near)));
        let passed = pass_replies(&transcript, far, &mut near, std::future::pending());
        assert!(matches!(timeout(2 * STALL_LIMIT, passed).await, Ok(Err(_))));
    }
}
