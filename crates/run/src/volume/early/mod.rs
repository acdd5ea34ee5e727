//! A run's lanes: to its tenant's records, and to the tenant's other runs. They pass through the owner, and wait for no ledger.
//!
//! What the program hears on them may yet be lost. Its barriers wait until that is covered, and if an owner fails first, the
//! run is lost too.

mod exchange;
mod peers;

use std::time::Duration;

use keelbox_volume::lane::{Inlet, Lane, Piece};
use tokio::time::{sleep, timeout};

pub(super) use self::exchange::Exchange;
use self::{
    exchange::Way,
    peers::{Call, ChannelId, Stranded},
};
use super::{Lost, State, Volume};

/// How often a run that has not been found is called again.
const CALL_PERIOD: Duration = Duration::from_millis(20);
const DELIVERY_POLL: Duration = Duration::from_millis(5);

/// A lane to another run.
pub struct PeerLane {
    pub lane: Lane,
    pub receipt: Receipt,
}

/// Tells whether that run has taken what was written.
pub struct Receipt {
    volume: Volume,
    channel: ChannelId,
    lane: u64,
    stranded: Stranded,
    /// Only at the end that opened the lane.
    call: Option<Inlet>,
}

impl Volume {
    /// A lane to the records for the Redis client with this number, once there is an owner.
    pub async fn open_records(self, client: u64) -> Lane {
        let open = |state: &mut State| {
            let lane = state.exchange.next_lane();
            Some((lane, state.exchange.open_records(lane)?))
        };
        let (lane, inlet) = self.once(open).await;
        self.say(Way::Records, lane, Piece::Open(client));
        self.lane(Way::Records, lane, &inlet)
    }

    /// A lane to a port of the run that holds `volume`, once one does. It is reset if that run does not serve the port.
    pub async fn call_peer(&self, volume: &str, port: u16) -> PeerLane {
        let open = |state: &mut State| {
            let lane = state.exchange.next_lane();
            Some((lane, state.exchange.peers.open(volume, lane)?))
        };
        let mut found = open(&mut self.shared.state.lock());
        let (lane, (channel, inlet)) = loop {
            if let Some(found) = found {
                break found;
            }
            self.shared.state.lock().exchange.peers.call(volume);
            self.shared.has_news.notify_one();
            found = timeout(CALL_PERIOD, self.once(open)).await.ok();
        };
        self.say(Way::Peer(channel), lane, Piece::Open(port.into()));
        let mut peer = self.peer_lane(channel, lane, &inlet);
        peer.receipt.call = Some(inlet);
        peer
    }

    /// The next lane that another run opens, with its port.
    pub async fn accept_peer(&self) -> (u16, PeerLane) {
        let Call { port, channel, lane, inlet } =
            self.once(|state| state.exchange.peers.calls.pop_front()).await;
        (port, self.peer_lane(channel, lane, &inlet))
    }

    /// Call it once the program's lanes have ended. Waits until all that it has heard is covered, and the owner has passed on
    /// to its peers that they should call its successor.
    pub async fn cover(&self) -> Result<(), Lost> {
        let had_peers = self.shared.state.lock().exchange.peers.part();
        let must_wait = had_peers || !self.shared.state.lock().is_settled();
        if must_wait { self.barrier_without_collecting().await } else { Ok(()) }
    }

    /// Tries again whenever an owner or a peer has been found, or a peer has called.
    async fn once<T>(&self, mut attempt: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let news = self.shared.has_company.notified();
            if let Some(done) = attempt(&mut self.shared.state.lock()) {
                return done;
            }
            news.await;
        }
    }

    fn peer_lane(&self, channel: ChannelId, lane: u64, inlet: &Inlet) -> PeerLane {
        let stranded = self.shared.state.lock().exchange.peers.stranded(channel);
        let receipt = Receipt { volume: self.clone(), channel, lane, stranded, call: None };
        let flight = self.shared.state.lock().exchange.flight.clone();
        PeerLane { lane: self.lane(Way::Peer(channel), lane, inlet).sharing(&flight), receipt }
    }

    fn lane(&self, way: Way, lane: u64, inlet: &Inlet) -> Lane {
        let volume = self.clone();
        inlet.lane(move |piece| volume.say(way, lane, piece))
    }

    fn say(&self, way: Way, lane: u64, piece: Piece) {
        let mut state = self.shared.state.lock();
        let count = state.exchange.say(way, lane, piece);
        self.collect_for_pieces(state, count);
    }
}

impl Receipt {
    /// Whether that run was lost, or gave ours up, before it had taken all that the program has written.
    pub fn is_stranded(&self, written_bytes: u64) -> bool {
        self.stranded
            .get()
            .and_then(|lanes| lanes.get(&self.lane))
            .is_some_and(|&taken| taken < written_bytes)
    }

    /// Whether the lane has ended without having reached a program.
    pub fn is_refused(&self) -> bool {
        self.call.as_ref().is_some_and(|call| call.last().is_some() && !call.is_answered())
    }

    /// Waits until the lane has reached a program, or has ended.
    pub async fn answered(&self) {
        while self.call.as_ref().is_some_and(|call| call.last().is_none() && !call.is_answered()) {
            sleep(DELIVERY_POLL).await;
        }
    }

    /// Waits until that run has all that has been written so far, or is lost.
    pub async fn delivered(&self) {
        let (state, channel) = (&self.volume.shared.state, self.channel);
        let count = state.lock().exchange.said();
        while !state.lock().exchange.has_collected(count) {
            sleep(DELIVERY_POLL).await;
        }
        let end = state.lock().exchange.peers.untaken(channel).end;
        while state.lock().exchange.peers.untaken(channel).start < end {
            sleep(DELIVERY_POLL).await;
        }
    }
}

impl State {
    pub(super) fn is_settled(&self) -> bool {
        self.exchange.is_settled(&self.store.client)
    }
}
