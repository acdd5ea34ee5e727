//! Trunks: the few links on which one host carries all its tunnels to another.
//!
//! Each tunnel is a stream of HTTP/2, with a window of its own, so a client that reads nothing holds up no other. The
//! relaying host probes each trunk, and one that has gone silent ends with all its tunnels.
//!
//! A trunk's first stream names no tenant. It carries the owner's [clock].
//!
//! An owner knows whether a relay has been away [since a tunnel was opened](presence), but not before. So it accepts each
//! tunnel with the ledger's time, from which a relay that was frozen with its clock learns that its clients' writes are old.

mod clock;
mod end;
mod presence;

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use h2::{
    Ping, PingPong,
    client::{Connection, SendRequest},
};
use http::{Request, Response};
use keelbox_chain::{HostName, Owner, RunId, TenantName};
use keelbox_ledger_client::{LedgerTime, Thaw};
use keelbox_machine::{Stream, in_crew};
use keelbox_seal::{Peer, Role};
use keelbox_shares::{Charge, FREE_BYTES, Shares};
use keelbox_wire::Node;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{OnceCell, mpsc, oneshot},
    time::{sleep, timeout},
};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::AbortOnDropHandle,
};

pub(crate) use self::presence::VALIDITY;
pub use self::{clock::OwnersClock, presence::Relayer};
use self::{end::End, presence::Presence};

/// What a tunnel may have on its way in each direction, and what of that may wait in the sender's memory.
const WINDOW_BYTES: u32 = 256 << 10;
const UNSENT_BYTES: usize = 64 << 10;
/// A tunnel's window towards a relay whose pool is nearly full. So much costs no charge.
const NARROW_WINDOW_BYTES: u32 = FREE_BYTES as u32;
/// The most that HTTP/2 allows, so that only each tunnel's own window holds it back.
const TRUNK_WINDOW_BYTES: u32 = i32::MAX as u32;
/// The buffers of one end of a trunk, with its TLS.
const TRUNK_BYTES: usize = 96 << 10;
/// A trunk's bytes pass through one task. So another is opened once all have this many tunnels, up to a few.
const BUSY_TUNNELS: usize = 8;
const MAX_TRUNKS: usize = 4;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Counted in probes' pauses, so that a process that was itself paused blames nobody.
const SILENT_PAUSES: u32 = 3;
const IDLE_PAUSES: u32 = 60;
const TENANT_HEADER: &str = "tenant";
/// One for each of the ledger's groups, in milliseconds.
const TIME_HEADER: &str = "time";

/// Both ends take the same settings. The other end is an enclave, so the library's guards against floods would only
/// end every tenant's tunnels for one's churn. Remembering reset streams would read the real clock.
macro_rules! tuned {
    ($builder:expr) => {
        $builder
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(TRUNK_WINDOW_BYTES)
            .max_send_buffer_size(UNSENT_BYTES)
            .max_concurrent_reset_streams(0)
            .max_pending_accept_reset_streams(usize::MAX)
            .max_local_error_reset_streams(None)
    };
}

/// The trunks that this host has dialled.
pub(crate) struct Trunks {
    node: Node,
    shares: Shares,
    thaw: Thaw,
    /// By host, address and service.
    slots: Mutex<BTreeMap<Destination, Vec<Arc<Slot>>>>,
}

type Destination = (HostName, String, &'static str);

/// A trunk, or the dial for one. The table holds it, and so does each of its tunnels.
type Slot = OnceCell<Trunk>;

struct Trunk {
    run: RunId,
    clock: OwnersClock,
    /// To the task that follows it. There is one entry for each tunnel that is being opened.
    askers: mpsc::UnboundedSender<oneshot::Sender<()>>,
    /// Cancelled once the owner has said that it is about to exit.
    exiting: CancellationToken,
    opener: SendRequest<Bytes>,
    /// Ends the first stream, which would keep the trunk open.
    _in_use: DropGuard,
}

impl Trunks {
    pub fn new(node: Node, shares: Shares, thaw: Thaw) -> Arc<Self> {
        Arc::new(Self { node, shares, thaw, slots: Mutex::default() })
    }

    /// A tunnel that the process at the owner's address has accepted, and that process's run, clock and times of the ledger.
    pub async fn open(
        self: &Arc<Self>,
        owner: &Owner,
        service: &'static str,
        name: &TenantName,
    ) -> io::Result<(Stream, (RunId, OwnersClock, Vec<LedgerTime>))> {
        let to = (owner.host.clone(), owner.address.clone(), service);
        loop {
            let slot = self.least_busy(&to);
            let is_old = slot.initialized();
            let opened = async {
                if !is_old {
                    // Others wait for the dial, and the caller may be a stranger whose task gets no slice for long.
                    let (trunks, to, slot) = (self.clone(), to.clone(), slot.clone());
                    let dial =
                        async move { slot.get_or_try_init(|| trunks.dial(&to, &slot)).await.map(drop) };
                    AbortOnDropHandle::new(tokio::spawn(dial)).await??;
                }
                let trunk = slot.get().expect("it has been dialled");
                let request = Request::post("https://owner/").header(TENANT_HEADER, name.as_str());
                let mut opener = trunk.opener.clone().ready().await.map_err(broken)?;
                let request = request.body(()).map_err(io::Error::other)?;
                let (response, sender) = opener.send_request(request, false).map_err(broken)?;
                let (head, receiver) = response.await.map_err(broken)?.into_parts();
                // A beat that came ahead of that may show a freeze.
                let (asker, followed) = oneshot::channel();
                drop(trunk.askers.send(asker));
                let _ = followed.await;
                let millis =
                    head.headers.get_all(TIME_HEADER).iter().map_while(|it| it.to_str().ok()?.parse().ok());
                let times = millis.map(LedgerTime::from_millis).collect();
                let end = End::near(sender, receiver, &self.shares.of(name.as_str()), slot.clone());
                io::Result::Ok((Box::new(end) as Stream, (trunk.run, trunk.clock.clone(), times)))
            };
            match opened.await {
                Ok(opened) => return Ok(opened),
                Err(error) => {
                    self.retire(&to, &slot);
                    // An old trunk may lead to a process that is gone, or have used up its streams' numbers.
                    if !is_old {
                        return Err(error);
                    }
                }
            }
        }
    }

    fn least_busy(&self, to: &Destination) -> Arc<Slot> {
        let mut table = self.slots.lock();
        let slots = table.entry(to.clone()).or_default();
        if slots.len() < MAX_TRUNKS && slots.iter().all(|slot| Arc::strong_count(slot) > BUSY_TUNNELS) {
            slots.push(Arc::default());
        }
        slots.iter().min_by_key(|slot| Arc::strong_count(slot)).expect("there is one").clone()
    }

    /// Opens no more tunnels on a trunk. It closes once those that it has are gone.
    fn retire(&self, to: &Destination, slot: &Arc<Slot>) {
        let mut table = self.slots.lock();
        let Some(slots) = table.get_mut(to) else { return };
        slots.retain(|other| !Arc::ptr_eq(other, slot));
        if slots.is_empty() {
            table.remove(to);
        }
    }

    async fn dial(self: &Arc<Self>, to: &Destination, slot: &Arc<Slot>) -> io::Result<Trunk> {
        let (host, address, service) = to;
        let peer = Peer::new(Role::Enclave, host.as_str());
        let mut stream = self.node.connect(address, &peer, service).await?.into_stream();
        let mut run = RunId(Default::default());
        stream.read_exact(&mut run.0).await?;
        let (clock, exiting) = (OwnersClock::start(), CancellationToken::new());
        let (mut opener, mut connection) =
            tuned!(h2::client::Builder::new()).handshake(stream).await.map_err(broken)?;
        let probes = connection.ping_pong().expect("nobody has taken it");
        let request = Request::post("https://owner/").body(()).map_err(io::Error::other)?;
        let ((beats, _), unused) =
            (opener.send_request(request, true).map_err(broken)?, CancellationToken::new());
        let _in_use = unused.clone().drop_guard();
        let (following, told, thaw) = (clock.clone(), exiting.clone(), self.thaw.clone());
        let (askers, asking) = mpsc::unbounded_channel();
        tokio::spawn(unused.run_until_cancelled_owned(async move {
            if let Ok(beats) = beats.await {
                following.follow(beats.into_body(), asking, &told, &thaw).await;
            }
        }));
        let carrying = carry(connection, self.shares.clone());
        let (trunks, to, slot) = (self.clone(), to.clone(), Arc::downgrade(slot));
        tokio::spawn(in_crew(async move {
            let _charge = charge_for_trunk(&trunks.shares);
            tokio::select! {
                biased;
                () = carrying => {}
                () = trunks.until_silent(probes, &to, &slot) => tracing::info!(host = %to.0, "a trunk has gone silent"),
            }
            slot.upgrade().inspect(|slot| trunks.retire(&to, slot));
        }));
        Ok(Trunk { run, clock, askers, exiting, opener, _in_use })
    }

    /// Also retires the trunk once it has long had no tunnel.
    async fn until_silent(&self, mut probes: PingPong, to: &Destination, slot: &Weak<Slot>) {
        let mut idle_pauses = 0;
        loop {
            sleep(PROBE_EVERY).await;
            idle_pauses = if slot.strong_count() > 1 { 0 } else { idle_pauses + 1 };
            if idle_pauses >= IDLE_PAUSES {
                slot.upgrade().inspect(|slot| self.retire(to, slot));
            }
            let (mut answer, mut pauses) = (pin!(probes.ping(Ping::opaque())), 0);
            while timeout(PROBE_EVERY, &mut answer).await.is_err() {
                pauses += 1;
                if pauses == SILENT_PAUSES {
                    return;
                }
            }
        }
    }
}

/// Drives the near end of a trunk until it closes, and sets its tunnels' windows. A reply that has arrived can be dropped
/// only with its client's connection, so a relay that is short of memory lets less arrive.
async fn carry(mut connection: Connection<Stream>, shares: Shares) {
    let mut window = WINDOW_BYTES;
    // Each frame that arrives polls this, and so does each probe.
    poll_fn(|context| {
        while Pin::new(&mut connection).poll(context).is_pending() {
            // In two steps, since what is on its way still comes.
            let wanted = match shares.used_sixteenths() {
                ..10 => WINDOW_BYTES,
                10..13 => WINDOW_BYTES / 4,
                13.. => NARROW_WINDOW_BYTES,
            };
            // It fails until the owner has confirmed the change before.
            if wanted == window || connection.set_initial_window_size(wanted).is_err() {
                return Poll::Pending;
            }
            window = wanted;
        }
        Poll::Ready(())
    })
    .await;
}

/// Serves the far end of a trunk until it closes, and passes each of its tunnels to `arrive`. Once `exiting` is
/// ready, the relay takes as many of the last replies as it has room for.
pub(crate) async fn serve(
    mut stream: Stream,
    run: RunId,
    shares: Shares,
    exiting: impl Future<Output = ()>,
    times: impl Fn() -> Vec<LedgerTime>,
    arrive: impl Fn() -> Option<mpsc::UnboundedSender<(Stream, Relayer)>>,
) -> io::Result<()> {
    let (_charge, presence) = (charge_for_trunk(&shares), Arc::new(Presence::new()));
    stream.write_all(&run.0).await?;
    stream.flush().await?;
    let mut connection = tuned!(h2::server::Builder::new()).handshake(stream).await.map_err(broken)?;
    let probes = connection.ping_pong().expect("nobody has taken it");
    let Some((_, mut first)) = connection.accept().await.transpose().map_err(broken)? else {
        return Ok(());
    };
    let beats = Mutex::new(first.send_response(Response::new(()), false).map_err(broken)?);
    // It fails once the relay has no more use for the trunk.
    let beat = |is_exiting| drop(beats.lock().send_data(clock::beat(presence.began, is_exiting), false));
    let calling = async {
        exiting.await;
        beat(true);
    };
    let accepting = async {
        while let Some((request, mut respond)) = connection.accept().await.transpose().map_err(broken)? {
            let name = request.headers().get(TENANT_HEADER).and_then(|name| name.to_str().ok());
            let share = shares.of(name.ok_or(io::ErrorKind::InvalidData)?);
            let mut response = Response::new(());
            for time in times() {
                response.headers_mut().append(TIME_HEADER, time.as_millis().into());
            }
            // It fails if the relay has given up already.
            let Ok(sender) = respond.send_response(response, false) else { continue };
            let end = End::far(sender, request.into_body(), &share, presence.clone());
            arrive().map(|arrive| arrive.send(end));
        }
        Ok(())
    };
    let probing = async {
        tokio::join!(biased; presence.probe(probes, || beat(false)), calling);
        std::future::pending().await
    };
    let ended = tokio::select! {
        biased;
        ended = accepting => ended,
        never = probing => never,
    };
    presence.end();
    ended
}

/// Trunks belong to no tenant, but they fill the pool like tenants. No tenant has an empty name.
fn charge_for_trunk(shares: &Shares) -> Charge {
    let mut charge = shares.of("").empty_charge();
    charge.force(TRUNK_BYTES);
    charge
}

fn broken(error: h2::Error) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionReset, error)
}

#[cfg(test)]
mod tests;
