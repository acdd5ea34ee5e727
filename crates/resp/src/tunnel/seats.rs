//! Lets each client have one tunnel to this host at a time.
//!
//! A relay that gives a tunnel up answers its writes `UNKNOWN`, and may come back to the same owner. The old tunnel's
//! requests could still arrive there, and pass the client's later ones. So a client's new tunnel first ends its old one.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_chain::RunId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The process that holds a client's connection, and the connection's number there.
pub type ClientId = (RunId, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    pub client: ClientId,
    /// It rises with each tunnel that the process opens.
    pub number: u64,
}

/// The clients that have a tunnel to this host.
#[derive(Default)]
pub struct Seats(Mutex<BTreeMap<ClientId, Arc<Seat>>>);

#[derive(Default)]
struct Seat {
    /// The number of the client's newest tunnel.
    newest: watch::Sender<u64>,
    /// Held by the tunnel that is being served.
    turn: tokio::sync::Mutex<()>,
}

struct Seated<'a>(&'a Seats, ClientId, Option<Arc<Seat>>);

impl Drop for Seated<'_> {
    fn drop(&mut self) {
        let mut seats = self.0.0.lock();
        if self.2.take().is_some_and(|seat| Arc::strong_count(&seat) == 2) {
            seats.remove(&self.1);
        }
    }
}

impl Seats {
    /// Runs `serve` once the client's earlier tunnels have ended, and drops it when a later one comes.
    pub async fn in_turn<T>(&self, ticket: Ticket, serve: impl Future<Output = T>) -> Option<T> {
        let seat = self.0.lock().entry(ticket.client).or_default().clone();
        let seated = Seated(self, ticket.client, Some(seat));
        let seat = seated.2.as_ref().expect("it is seated");
        seat.newest.send_modify(|newest| *newest = ticket.number.max(*newest));
        let mut newest = seat.newest.subscribe();
        let served = async {
            let _turn = seat.turn.lock().await;
            serve.await
        };
        tokio::select! {
            biased;
            _ = newest.wait_for(|newest| *newest > ticket.number) => None,
            served = served => Some(served)
        }
    }
}
