//! What a relay says on a tunnel before its client's requests, and what the owner makes of it.
//!
//! A relay that gives a tunnel up answers its writes `UNKNOWN`, and may come back to the same owner. The old tunnel's
//! requests could still arrive there, and pass the client's later ones. So a client's new tunnel first ends its old one.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::{Buf, BufMut};
use keelbox_chain::RunId;
use keelbox_enclave::Traffic;
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::{io::AsyncReadExt, sync::watch};

/// The process that holds a client's connection, and the connection's number there.
type ClientId = (RunId, u64);

pub struct Preface {
    pub client: ClientId,
    /// It rises with each tunnel that the process opens.
    pub number: u64,
    /// How many of the first requests, and of their bytes, the client has not sent or has been billed for already.
    pub unbilled: Traffic,
}

impl Preface {
    const BYTES: usize = size_of::<RunId>() + 4 * size_of::<u64>();

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.client.0.0.to_vec();
        for number in [self.client.1, self.number, self.unbilled.requests, self.unbilled.received_bytes] {
            bytes.put_u64(number);
        }
        bytes
    }

    pub async fn read(stream: &mut Stream) -> io::Result<Self> {
        let (mut bytes, mut run) = ([0; Self::BYTES], RunId(Default::default()));
        stream.read_exact(&mut bytes).await?;
        let mut bytes = &bytes[..];
        bytes.copy_to_slice(&mut run.0);
        let [connection, number, requests, received_bytes] = [(); 4].map(|()| bytes.get_u64());
        Ok(Self {
            client: (run, connection),
            number,
            unbilled: Traffic { requests, received_bytes, sent_bytes: 0 },
        })
    }
}

/// The clients that have a tunnel to this host.
#[derive(Default)]
pub struct Tunnels(Mutex<BTreeMap<ClientId, Arc<Seat>>>);

#[derive(Default)]
struct Seat {
    /// The number of the client's newest tunnel.
    newest: watch::Sender<u64>,
    /// Held by the tunnel that is being served.
    turn: tokio::sync::Mutex<()>,
}

struct Seated<'a>(&'a Tunnels, ClientId, Option<Arc<Seat>>);

impl Drop for Seated<'_> {
    fn drop(&mut self) {
        let mut seats = self.0.0.lock();
        if self.2.take().is_some_and(|seat| Arc::strong_count(&seat) == 2) {
            seats.remove(&self.1);
        }
    }
}

impl Tunnels {
    /// Runs `serve` once the client's earlier tunnels have ended, and drops it when a later one comes.
    pub async fn in_turn(&self, preface: &Preface, serve: impl Future<Output = ()>) {
        let seat = self.0.lock().entry(preface.client).or_default().clone();
        let seated = Seated(self, preface.client, Some(seat));
        let seat = seated.2.as_ref().expect("it is seated");
        seat.newest.send_modify(|newest| *newest = preface.number.max(*newest));
        let mut newest = seat.newest.subscribe();
        let served = async {
            let _turn = seat.turn.lock().await;
            serve.await;
        };
        tokio::select! {
            biased;
            _ = newest.wait_for(|newest| *newest > preface.number) => {}
            () = served => {}
        }
    }
}
