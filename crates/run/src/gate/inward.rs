//! The connections that stay behind the gate: to the records (`--records`), and between runs (`--link` and `--serve`).
//!
//! As through the gate, a peer sees an orderly close only if the command made one. Every other end is a reset.

use super::Ports;
use super::ports::STARTUP_PATIENCE;
use super::relay::{FIRST_LOOK, RAREST_LOOK, Relay, Undelivered, reset_on_close, taken};
use super::source::Source;
use super::witness::{Client, LastList};
use crate::sys;
use crate::volume::{PeerLane, Volume};
use anyhow::{Result, bail, ensure};
use keelbox_resp::{Port, Served};
use keelbox_volume::lane::{Inlet, Lane};
use rustix::net::{self, Shutdown};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const READ_BYTES: usize = 16 << 10;
/// A larger queue in the kernel would hide a slow reader's progress from the run that writes.
const MAX_UNSENT_BYTES: i32 = 32 << 10;

impl Ports {
    /// Serves the tenant's records to each connection that the command makes to this listener.
    pub fn records(&self, listener: OwnedFd, volume: Volume, port: Port) -> io::Result<()> {
        let (clients, list) = (AtomicU64::new(0), Arc::new(LastList::default()));
        self.take_calls(listener, move |ports, inner, _, _| {
            let list = list.clone();
            let (volume, port, number) = (volume.clone(), port.clone(), clients.fetch_add(1, Relaxed) + 1);
            async move {
                let stream = TcpStream::from_std(inner.as_fd().try_clone_to_owned()?.into())?;
                let client = Client { socket: &inner, command: &ports.command, list: &list };
                let dial = || volume.clone().open_records(number);
                ensure!(
                    matches!(port.serve(Box::new(stream), number, dial, &client).await, Served::Whole),
                    Undelivered(
                        "it left replies of the records unread, and some writes may not have been made"
                            .into()
                    )
                );
                Ok(())
            }
        })
    }

    /// Passes each connection that the command makes to this listener on to a `port` of the run that holds the volume `name`.
    pub fn link(&self, listener: OwnedFd, volume: Volume, name: String, port: u16) -> io::Result<()> {
        self.take_calls(listener, move |ports, inner, origin, call| {
            let (relay, volume, name) =
                (Relay::new(ports.command, inner, origin, call), volume.clone(), name.clone());
            async move {
                reset_on_close(&relay.inner, true)?;
                let called = tokio::select! {
                    called = timeout(STARTUP_PATIENCE, volume.call_peer(&name, port)) => called.ok(),
                    () = relay.command.stalled(|| 0) => None,
                };
                match called {
                    Some(peer) => relay.join(peer).await,
                    None => relay.give_up(format!("no run holds the volume {name:?}")).await,
                }
            }
        })
    }

    /// Passes the connections of other runs to the ports that the command serves.
    pub fn serve(&self, volume: Volume) {
        let ports = self.clone();
        let places = self.pool.for_a_port();
        let accept = async move {
            loop {
                let (place, (port, peer)) = (places.take().await, volume.accept_peer().await);
                let inner_ports = ports.clone();
                ports.follow(place, async move {
                    let (relay, _visit) =
                        inner_ports.reach_command(Ipv4Addr::LOCALHOST.into(), port, None).await?;
                    peer.lane.answer();
                    relay.end(relay.join(peer).await).await
                });
            }
        };
        self.tasks.spawn(self.command.ending.clone().run_until_cancelled_owned(accept));
    }
}

impl Relay {
    /// Lasts until the peer's run has taken every byte.
    async fn join(&self, PeerLane { lane, receipt }: PeerLane) -> Result<()> {
        reset_on_close(&self.inner, true)?;
        sys::limit_unsent(self.inner.as_fd(), MAX_UNSENT_BYTES)?;
        let inlet = lane.inlet();
        let (from_peer, to_peer) = tokio::io::split(lane);
        let (closed, sent_bytes) = (CancellationToken::new(), &self.call.sent_bytes);
        let outward = async {
            self.send(to_peer, &inlet, sent_bytes).await?;
            if self.inner.has_spoken() {
                receipt.answered().await;
            }
            closed.cancel();
            Ok(())
        };
        let inward = async {
            let command_left = async {
                closed.cancelled().await;
                tokio::select! {
                    () = self.inner.failed() => {}
                    () = self.command.ended.cancelled() => {}
                }
            };
            tokio::select! {
                received = receive(from_peer, &self.inner) => received,
                () = command_left => Ok(()),
            }
        };
        // For a job, which does not wait for the peer's own close.
        let note_delivery = async {
            closed.cancelled().await;
            receipt.delivered().await;
            let mut pause = FIRST_LOOK;
            while inlet.backlog_bytes() > 0 {
                self.call.taken_bytes.store(inlet.offset() - inlet.backlog_bytes(), Relaxed);
                sleep(pause).await;
                pause = RAREST_LOOK.min(2 * pause);
            }
            let is_lost = receipt.is_stranded(sent_bytes.load(Relaxed)) || receipt.is_refused();
            self.call.is_delivered.store(!is_lost, Relaxed);
            std::future::pending().await
        };
        let joined = async {
            let joined = tokio::try_join!(outward, inward);
            // A run that has ended sends nothing again.
            if joined.is_ok() || self.command.ending.is_cancelled() {
                receipt.delivered().await;
            }
            let unread_bytes = rustix::io::ioctl_fionread(&self.inner).unwrap_or_default();
            let why = if receipt.is_stranded(sent_bytes.load(Relaxed) + unread_bytes) {
                "the run at the other end of a link was lost before it had taken every byte"
            } else if receipt.is_refused() {
                "the run at the other end of a link does not serve that port, or its command does not listen there"
            } else {
                let is_over = inlet.last().is_some();
                // Bytes that cross the lane's end are dropped, so only an answer vouches for the last ones.
                if inlet.backlog_bytes() == 0 && (!is_over || self.inner.is_answered()) {
                    self.call.taken_bytes.store(inlet.offset(), Relaxed);
                }
                ensure!(!is_over || inlet.backlog_bytes() == 0, "the peer has left bytes unread");
                return joined.map(drop);
            };
            self.give_up(why.into()).await
        };
        tokio::select! {
            joined = joined => joined,
            never = note_delivery => never,
            () = self.command.stalled(|| sent_bytes.load(Relaxed) as usize) => {
                self.give_up("the run at the other end of a link stopped taking bytes".into()).await
            }
        }
    }

    async fn send(&self, mut to_peer: WriteHalf<Lane>, inlet: &Inlet, sent_bytes: &AtomicU64) -> Result<()> {
        loop {
            let bytes = self.inner.read_at_most(inlet.room().await).await?;
            if bytes.is_empty() {
                break;
            }
            sent_bytes.fetch_add(bytes.len() as u64, Relaxed);
            to_peer.write_all(&bytes).await?;
        }
        if !self.was_closed_by_command().await {
            bail!("the process that had the connection was killed");
        }
        to_peer.shutdown().await?;
        Ok(self.probe_inner()?)
    }

    async fn give_up(&self, why: String) -> Result<()> {
        if self.inner.has_spoken() && !self.can_be_told().await {
            bail!(Undelivered(why));
        }
        bail!(why)
    }
}

/// Copies until the peer closes, or the command takes no more.
async fn receive(from_peer: ReadHalf<Lane>, inner: &Source) -> Result<()> {
    let mut from_peer = BufReader::with_capacity(READ_BYTES, from_peer);
    loop {
        let bytes = match from_peer.fill_buf().await {
            Ok(bytes) => bytes,
            // The other run has counted what we have read as delivered, and our reset would drop some.
            Err(error) => return Ok(taken(inner, 0).await.and(Err(error))?),
        };
        let count = bytes.len();
        if count == 0 {
            reset_on_close(inner, false)?;
            let _ = net::shutdown(inner, Shutdown::Write);
            return Ok(());
        }
        // The other direction may still hold an answer.
        if inner.write(bytes).await.is_err() {
            return Ok(());
        }
        from_peer.consume(count);
    }
}
