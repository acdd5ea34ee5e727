//! The trunk of level 9, on which each tunnel is a stream of HTTP/2.
//!
//! The first stream names no tenant, and carries the owner's beats. Each end probes with HTTP/2's pings.

mod end;

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use h2::{
    Ping, PingPong, RecvStream,
    client::{Connection, SendRequest},
};
use http::{Request, Response};
use keelbox_chain::TenantName;
use keelbox_ledger_client::LedgerTime;
use keelbox_machine::Stream;
use keelbox_shares::{Share, Shares};
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

use self::end::End;
use super::{
    PROBE_EVERY, Relayer, SILENT_PAUSES, Side, Terminus, charge_for_trunk,
    clock::Follower,
    inbox::{WINDOW_BYTES, relays_window_bytes},
    presence::{PAUSE, Presence},
};

/// What of a tunnel's window may wait in the sender's memory.
const UNSENT_BYTES: usize = 64 << 10;
/// The most that HTTP/2 allows, so that only each tunnel's own window holds it back.
const TRUNK_WINDOW_BYTES: u32 = i32::MAX as u32;
/// The buffers of one end of a trunk, with its TLS.
const TRUNK_BYTES: usize = 96 << 10;
const TENANT_HEADER: &str = "tenant";
/// One for each of the ledger's groups, in milliseconds.
const TIME_HEADER: &str = "time";
const BEAT_BYTES: usize = 9;

/// Both ends take the same settings. The other end is an enclave, so the library's guards against floods would only
/// end every tenant's tunnels for one's churn. Remembering reset streams would read the real clock.
macro_rules! tuned {
    ($builder:expr) => {
        $builder
            .initial_window_size(WINDOW_BYTES as u32)
            .initial_connection_window_size(TRUNK_WINDOW_BYTES)
            .max_send_buffer_size(UNSENT_BYTES)
            .max_concurrent_reset_streams(0)
            .max_pending_accept_reset_streams(usize::MAX)
            .max_local_error_reset_streams(None)
    };
}

pub(super) struct Opener {
    /// To whoever follows the owner's clock. There is one entry for each tunnel that is being opened.
    askers: mpsc::UnboundedSender<oneshot::Sender<()>>,
    /// Cancelled once the owner has said that it is about to exit.
    exiting: CancellationToken,
    requests: SendRequest<Bytes>,
}

impl Opener {
    pub async fn open(
        &self,
        name: &TenantName,
        share: &Share,
        side: Side,
    ) -> io::Result<(Stream, Vec<LedgerTime>)> {
        let request = Request::post("https://owner/").header(TENANT_HEADER, name.as_str());
        let mut requests = self.requests.clone().ready().await.map_err(broken)?;
        let request = request.body(()).map_err(io::Error::other)?;
        let (response, sender) = requests.send_request(request, false).map_err(broken)?;
        let (head, receiver) = response.await.map_err(broken)?.into_parts();
        // A beat that came ahead of that may show a freeze.
        let (asker, followed) = oneshot::channel();
        drop(self.askers.send(asker));
        let _ = followed.await;
        let millis = head.headers.get_all(TIME_HEADER).iter().map_while(|it| it.to_str().ok()?.parse().ok());
        let end = End::new(sender, receiver, share, side, Some(self.exiting.child_token()));
        Ok((Box::new(end), millis.map(LedgerTime::from_millis).collect()))
    }
}

/// As [`near::begin`](super::near::begin).
pub(super) async fn begin(
    stream: Stream,
    follower: Follower,
    shares: Shares,
) -> io::Result<(Opener, impl Future<Output = io::Result<Infallible>>)> {
    let (mut requests, mut connection) =
        tuned!(h2::client::Builder::new()).handshake(stream).await.map_err(broken)?;
    let probes = connection.ping_pong().expect("nobody has taken it");
    let request = Request::post("https://owner/").body(()).map_err(io::Error::other)?;
    let (beats, _) = requests.send_request(request, true).map_err(broken)?;
    let ((askers, asking), exiting) = (mpsc::unbounded_channel(), CancellationToken::new());
    let told = exiting.clone();
    let following = async move {
        if let Ok(beats) = beats.await {
            follow(follower, beats.into_body(), asking, &told).await;
        }
        std::future::pending().await
    };
    let carrying = async move {
        let _charge = charge_for_trunk(&shares, TRUNK_BYTES);
        tokio::select! {
            biased;
            () = carry(connection, &shares) => Err(io::ErrorKind::ConnectionReset.into()),
            never = following => never,
            () = until_silent(probes) => Err(io::ErrorKind::TimedOut.into()),
        }
    };
    Ok((Opener { askers, exiting, requests }, carrying))
}

/// Drives the near end of a trunk until it closes, and sets its tunnels' windows.
async fn carry(mut connection: Connection<Stream>, shares: &Shares) {
    let mut window = WINDOW_BYTES;
    // Each frame that arrives polls this, and so does each probe.
    poll_fn(|context| {
        while Pin::new(&mut connection).poll(context).is_pending() {
            let wanted = relays_window_bytes(shares);
            // It fails until the owner has confirmed the change before.
            if wanted == window || connection.set_initial_window_size(wanted as u32).is_err() {
                return Poll::Pending;
            }
            window = wanted;
        }
        Poll::Ready(())
    })
    .await;
}

/// Returns when the stream ends. It drops each of the `askers` once it has taken all the beats that have come.
async fn follow(
    mut follower: Follower,
    mut beats: RecvStream,
    mut askers: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    exiting: &CancellationToken,
) {
    let mut bytes = BytesMut::new();
    loop {
        let frame = tokio::select! {
            biased;
            frame = beats.data() => frame,
            Some(_) = askers.recv() => continue,
        };
        let Some(Ok(frame)) = frame else { return };
        let _ = beats.flow_control().release_capacity(frame.len());
        bytes.extend_from_slice(&frame);
        while bytes.len() >= BEAT_BYTES {
            follower.hear_beat(Duration::from_micros(bytes.get_u64()));
            if bytes.get_u8() != 0 {
                exiting.cancel();
            }
        }
    }
}

async fn until_silent(mut probes: PingPong) {
    loop {
        sleep(PROBE_EVERY).await;
        let (mut answer, mut pauses) = (pin!(probes.ping(Ping::opaque())), 0);
        while timeout(PROBE_EVERY, &mut answer).await.is_err() {
            pauses += 1;
            if pauses == SILENT_PAUSES {
                return;
            }
        }
    }
}

/// What the owner of a trunk that it `accepted` then says now.
fn beat(accepted: Instant, is_exiting: bool) -> Bytes {
    [&(accepted.elapsed().as_micros() as u64).to_be_bytes()[..], &[is_exiting.into()]].concat().into()
}

impl Terminus {
    /// As [`serve`](Self::serve).
    pub async fn serve_level9(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        let (_charge, presence) = (charge_for_trunk(&self.shares, TRUNK_BYTES), Arc::new(Presence::new()));
        stream.write_all(&self.run.0).await?;
        stream.flush().await?;
        let mut connection = tuned!(h2::server::Builder::new()).handshake(stream).await.map_err(broken)?;
        let mut probes = connection.ping_pong().expect("nobody has taken it");
        let Some((_, mut first)) = connection.accept().await.transpose().map_err(broken)? else {
            return Ok(());
        };
        let beats = Mutex::new(first.send_response(Response::new(()), false).map_err(broken)?);
        // It fails once the relay has no more use for the trunk.
        let beat = |is_exiting| drop(beats.lock().send_data(beat(presence.began, is_exiting), false));
        let calling = async {
            self.exiting.cancelled().await;
            beat(true);
        };
        let accepting = async {
            while let Some((request, mut respond)) = connection.accept().await.transpose().map_err(broken)? {
                // A relay of 0.9.0 dials afresh only when a tunnel is turned down.
                if self.retired.is_cancelled() {
                    continue;
                }
                let name = request.headers().get(TENANT_HEADER).and_then(|name| name.to_str().ok());
                let share = self.shares.of(name.ok_or(io::ErrorKind::InvalidData)?);
                let mut response = Response::new(());
                for time in (self.times)() {
                    response.headers_mut().append(TIME_HEADER, time.as_millis().into());
                }
                // It fails if the relay has given up already.
                let Ok(sender) = respond.send_response(response, false) else { continue };
                let end = End::new(sender, request.into_body(), &share, Side::Owner(presence.clone()), None);
                self.pass_on(Relayer::new(presence.clone(), end.inbox.clone()), Box::new(end));
            }
            Ok(())
        };
        let probing = async {
            while let (sent, Ok(_)) = (Instant::now(), probes.ping(Ping::opaque()).await) {
                presence.note_answer(sent);
                beat(false);
                sleep_until(sent + PAUSE).await;
            }
        };
        let ended = tokio::select! {
            biased;
            ended = accepting => ended,
            (_, _, never) = futures::future::join3(probing, calling, std::future::pending()) => never,
        };
        presence.end();
        ended
    }
}

fn broken(error: h2::Error) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionReset, error)
}
