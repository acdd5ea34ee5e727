//! The channels between this run and the tenant's others: a plain state machine, with no I/O.
//!
//! A channel carries the pieces of many lanes, once each and in order, between the same two runs. The owner drops packets
//! only for a run that then attaches again. So each end keeps what it has sent until the other has taken it, and a run that
//! attaches sends all that again, and asks its peers to.
//!
//! The run that is called numbers the channel, and never uses a number again. So either end may forget one at any time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, OnceLock},
};

use keelbox_volume::{
    holder::SessionId,
    lane::{Inlet, Piece},
    protocol::Address,
};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum Packet {
    /// For the holder of this volume.
    Hello(String),
    Welcome {
        volume: String,
        channel: u64,
    },
    /// Pieces are numbered from 0. Only this says anything of the program.
    Piece {
        channel: u64,
        taken: u64,
        number: u64,
        lane: u64,
        piece: Piece,
    },
    Status {
        channel: u64,
        taken: u64,
        wants_resend: bool,
    },
    Unknown {
        channel: u64,
    },
}

/// The peer, and the channel's number at this end: even where it was called, and the next odd one at the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChannelId([u8; 16], u64);

/// A lane that a peer has opened to one of our ports.
pub struct Call {
    pub port: u16,
    pub channel: ChannelId,
    pub lane: u64,
    pub inlet: Inlet,
}

/// The lanes that a channel's loss has cut. Each has how many bytes it had sent, or 0 if the peer may lack any of them.
pub type Stranded = Arc<OnceLock<BTreeMap<u64, u64>>>;

#[derive(Default)]
struct End {
    inlet: Inlet,
    sent_bytes: u64,
}

#[derive(Default)]
struct Channel {
    lanes: BTreeMap<u64, End>,
    /// The pieces that the peer is not known to have, each with the change that it needs and its lane.
    untaken: VecDeque<(u64, u64, Piece)>,
    /// The number of the first of those, and how many of them have been sent on this connection.
    first: u64,
    sent: usize,
    /// How many of the peer's have been taken.
    taken: u64,
    silent_ticks: u32,
    stranded: Stranded,
}

#[derive(Default)]
pub struct Peers {
    /// The ports that are served.
    ports: BTreeSet<u16>,
    channels: BTreeMap<ChannelId, Channel>,
    /// The channels that this run has called, by volume.
    called: BTreeMap<String, ChannelId>,
    /// Those that have pieces to send.
    ready: BTreeSet<ChannelId>,
    notes: VecDeque<(Address, Packet)>,
    channels_made: u64,
    has_parted: bool,
    /// The lanes' credit and the callers' limits bound them.
    pub calls: VecDeque<Call>,
}

impl ChannelId {
    fn peer(self) -> Address {
        Address::Run(SessionId(self.0))
    }

    /// Its number at the other end.
    fn theirs(self) -> u64 {
        self.1 ^ 1
    }
}

impl Peers {
    pub fn new(ports: BTreeSet<u16>) -> Self {
        Self { ports, ..Self::default() }
    }

    /// Adds a lane to the channel to a volume's holder, once that has answered a [call](Self::call).
    pub fn open(&mut self, volume: &str, lane: u64) -> Option<(ChannelId, Inlet)> {
        let id = *self.called.get(volume)?;
        Some((id, self.channels.get_mut(&id)?.lanes.entry(lane).or_default().inlet.clone()))
    }

    pub fn call(&mut self, volume: &str) {
        if !self.notes.iter().any(|(_, note)| matches!(note, Packet::Hello(name) if name == volume)) {
            self.notes.push_back((Address::Volume(volume.into()), Packet::Hello(volume.into())));
        }
    }

    /// A piece of a lane that has ended is dropped.
    pub fn push(&mut self, id: ChannelId, needs: u64, lane: u64, piece: Piece) {
        let Some(channel) = self.channels.get_mut(&id).filter(|it| it.lanes.contains_key(&lane)) else {
            return;
        };
        if piece.is_last() {
            channel.lanes.remove(&lane);
        } else if let Piece::Bytes(bytes) = &piece {
            channel.lanes.entry(lane).or_default().sent_bytes += bytes.len() as u64;
        }
        channel.untaken.push_back((needs, lane, piece));
        self.ready.insert(id);
    }

    /// The numbers of the pieces that the peer has yet to take. There are none once it is lost.
    pub fn untaken(&self, id: ChannelId) -> Range<u64> {
        self.channels.get(&id).map_or(u64::MAX..u64::MAX, |it| it.first..it.first + it.untaken.len() as u64)
    }

    pub fn stranded(&self, id: ChannelId) -> Stranded {
        self.channels.get(&id).map(|it| it.stranded.clone()).unwrap_or_default()
    }

    /// The next packet, with the change that it needs. `has_sent` says whether that has gone.
    pub fn poll_send(&mut self, has_sent: impl Fn(u64) -> bool) -> Option<(Option<u64>, Address, Packet)> {
        if let Some((to, note)) = self.notes.pop_front() {
            return Some((None, to, note));
        }
        let channels = &mut self.channels;
        self.ready.retain(|id| channels.get(id).is_some_and(|it| it.sent < it.untaken.len()));
        // The oldest need first, so that no channel starves.
        let need = |id: &ChannelId| channels[id].untaken[channels[id].sent].0;
        let id = *self.ready.iter().min_by_key(|id| need(id)).filter(|id| has_sent(need(id)))?;
        let Channel { untaken, first, sent, taken, .. } = channels.get_mut(&id)?;
        let ((needs, lane, piece), number) = (untaken[*sent].clone(), *first + *sent as u64);
        *sent += 1;
        Some((
            Some(needs),
            id.peer(),
            Packet::Piece { channel: id.theirs(), taken: *taken, number, lane, piece },
        ))
    }

    /// Says whether the program may have heard something.
    pub fn handle(&mut self, from: SessionId, packet: Packet) -> bool {
        match packet {
            Packet::Hello(_) if self.has_parted => {}
            Packet::Hello(volume) => {
                self.channels_made += 1;
                let id = ChannelId(from.0, 2 * self.channels_made);
                self.channels.insert(id, Channel::default());
                self.notes.push_back((id.peer(), Packet::Welcome { volume, channel: id.theirs() }));
            }
            Packet::Welcome { volume, channel } if self.called.contains_key(&volume) => {
                self.notes.push_back((Address::Run(from), Packet::Unknown { channel: channel ^ 1 }));
            }
            Packet::Welcome { volume, channel } => {
                self.channels.insert(ChannelId(from.0, channel), Channel::default());
                self.called.insert(volume, ChannelId(from.0, channel));
            }
            Packet::Unknown { channel } => self.give_up(|id, _| id == ChannelId(from.0, channel)),
            Packet::Status { channel, taken, wants_resend } => {
                let id = ChannelId(from.0, channel);
                if let Some(channel) = self.heard(id, taken).filter(|_| wants_resend) {
                    channel.sent = 0;
                    self.ready.insert(id);
                }
            }
            Packet::Piece { channel, taken, number, lane, piece } => {
                let id = ChannelId(from.0, channel);
                let Some(channel) = self.heard(id, taken).filter(|it| it.taken == number) else {
                    return false;
                };
                channel.taken += 1;
                return self.take(id, lane, piece);
            }
        }
        false
    }

    fn heard(&mut self, id: ChannelId, taken: u64) -> Option<&mut Channel> {
        let Some(channel) = self.channels.get_mut(&id) else {
            self.notes.push_back((id.peer(), Packet::Unknown { channel: id.theirs() }));
            return None;
        };
        let count = (taken.saturating_sub(channel.first) as usize).min(channel.untaken.len());
        channel.untaken.drain(..count);
        channel.first += count as u64;
        (channel.sent, channel.silent_ticks) = (channel.sent.saturating_sub(count), 0);
        Some(channel)
    }

    fn take(&mut self, id: ChannelId, lane: u64, piece: Piece) -> bool {
        let channel = self.channels.get_mut(&id).expect("it has just been heard");
        // A run that is ending waits to hear that these have been taken.
        if piece.is_last() || piece == Piece::Close {
            self.notes.push_back(channel.status(id, false));
        }
        if let Piece::Open(port) = piece {
            let inlet = channel.lanes.entry(lane).or_default().inlet.clone();
            match u16::try_from(port).ok().filter(|port| self.ports.contains(port)) {
                Some(port) => self.calls.push_back(Call { port, channel: id, lane, inlet }),
                None => self.push(id, 0, lane, Piece::End),
            }
            return true;
        }
        let inlet = channel.lanes.get(&lane).map(|end| end.inlet.clone());
        if piece.is_last() {
            channel.lanes.remove(&lane);
        }
        inlet.map(|inlet| inlet.take(piece)).is_some()
    }

    /// This run has a new connection. Either end may have missed packets.
    pub fn attached(&mut self) {
        self.notes.clear();
        for (&id, channel) in &mut self.channels {
            (channel.sent, channel.silent_ticks) = (0, 0);
            self.notes.push_back(channel.status(id, true));
            self.ready.insert(id);
        }
    }

    /// Call it at a steady pace while attached. A peer that has been silent for `patience` ticks is given up.
    pub fn tick(&mut self, patience: u32) {
        self.give_up(|_, channel| channel.silent_ticks >= patience);
        for (&id, channel) in &mut self.channels {
            channel.silent_ticks += 1;
            self.notes.push_back(channel.status(id, false));
        }
    }

    /// Ends every channel, and tells the peers. Says whether there was any.
    pub fn part(&mut self) -> bool {
        let had_any = !self.channels.is_empty();
        for id in self.channels.keys() {
            // It refuses the rest, as a peer does that closes. So none of that is stranded.
            let refusal = Packet::Status { channel: id.theirs(), taken: u64::MAX, wants_resend: false };
            self.notes.extend([refusal, Packet::Unknown { channel: id.theirs() }].map(|it| (id.peer(), it)));
        }
        self.has_parted = true;
        self.forget(|_, _| true);
        had_any
    }

    /// Resets the lanes to one run, or to all.
    pub fn lose(&mut self, run: Option<SessionId>) {
        self.give_up(|id, _| run.is_none_or(|run| run.0 == id.0));
    }

    /// Forgets channels, and notes what their peers may lack.
    fn give_up(&mut self, is_lost: impl Fn(ChannelId, &Channel) -> bool) {
        for (_, channel) in self.channels.iter().filter(|(id, channel)| is_lost(**id, channel)) {
            let bytes = channel.untaken.iter().filter(|(.., piece)| matches!(piece, Piece::Bytes(_)));
            let mut lanes =
                BTreeMap::from_iter(channel.lanes.iter().map(|(&lane, end)| (lane, end.sent_bytes)));
            lanes.extend(bytes.map(|&(_, lane, _)| (lane, 0)));
            let _ = channel.stranded.set(lanes);
        }
        self.forget(is_lost);
    }

    fn forget(&mut self, is_lost: impl Fn(ChannelId, &Channel) -> bool) {
        for (_, channel) in self.channels.extract_if(.., |id, channel| is_lost(*id, channel)) {
            channel.lanes.values().for_each(|end| end.inlet.take(Piece::End));
        }
        self.called.retain(|_, id| self.channels.contains_key(id));
    }
}

impl Channel {
    fn status(&self, id: ChannelId, wants_resend: bool) -> (Address, Packet) {
        (id.peer(), Packet::Status { channel: id.theirs(), taken: self.taken, wants_resend })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::io::AsyncReadExt;

    use super::*;

    const RUNS: [SessionId; 2] = [SessionId([1; 16]), SessionId([2; 16])];

    /// Two runs, and the packets that are on their way to each.
    struct Pair([Peers; 2], [VecDeque<Packet>; 2]);

    impl Pair {
        fn step(&mut self, rng: &mut impl Rng, may_fail: bool) {
            let side = rng.random_range(0..2);
            match rng.random_range(0..20) {
                0 if may_fail => {
                    // Whatever was on its way to it, or from it, may be lost.
                    self.1[side].clear();
                    let theirs = &mut self.1[1 - side];
                    theirs.truncate(rng.random_range(0..=theirs.len()));
                    self.0[side].attached();
                }
                0..10 => self.1[1 - side].extend(self.0[side].poll_send(|_| true).map(|(.., packet)| packet)),
                _ => _ = self.1[side].pop_front().map(|packet| self.0[side].handle(RUNS[1 - side], packet)),
            }
        }
    }

    #[test]
    fn a_peer_that_has_given_us_up_strands_our_bytes_and_one_that_parts_refuses_them() {
        for (parts, taken) in [(false, 0), (true, 4)] {
            let rng = &mut StdRng::seed_from_u64(0);
            let mut pair = Pair([Peers::default(), Peers::new([80].into())], Default::default());
            pair.0[0].call("db");
            (0..200).for_each(|_| pair.step(rng, false));
            let (id, _) = pair.0[0].open("db", 1).unwrap();
            let stranded = pair.0[0].stranded(id);
            if parts {
                _ = pair.0[1].part()
            } else {
                pair.0[1].tick(0)
            }
            pair.0[0].push(id, 0, 1, Piece::Bytes("last".into()));
            (0..200).for_each(|_| pair.step(rng, false));
            assert_eq!(stranded.get(), Some(&[(1, taken)].into()));
        }
    }

    #[test]
    fn bytes_arrive_once_and_in_order_however_often_either_end_attaches() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut pair = Pair([Peers::default(), Peers::new([80].into())], Default::default());
            let id = loop {
                match pair.0[0].open("db", 1) {
                    Some((id, _)) => break id,
                    None => pair.0[0].call("db"),
                }
                (0..8).for_each(|_| pair.step(rng, true));
            };
            let bytes = (0..=99).map(|byte| Piece::Bytes(vec![byte].into()));
            for piece in [Piece::Open(80)].into_iter().chain(bytes).chain([Piece::Close]) {
                pair.0[0].push(id, 0, 1, piece);
                (0..4).for_each(|_| pair.step(rng, true));
            }
            (0..10_000).for_each(|_| pair.step(rng, false));
            let ([call], mut read) = (&*pair.0[1].calls.make_contiguous(), Vec::new()) else {
                panic!("seed {seed}")
            };
            call.inlet.lane(drop).read_to_end(&mut read).now_or_never().unwrap().unwrap();
            assert_eq!(read, Vec::from_iter(0..=99), "seed {seed}");
            assert_eq!(pair.0[0].untaken(id), 102..102, "seed {seed}");
        }
    }
}
