//! What a run says and hears early: a plain state machine, with no I/O.
//!
//! It guarantees that
//!
//! - whatever the program says leaves in order, behind every change that it had made, and names the last of them;
//! - the run has a **position** from when it hears anything until a barrier that was made after that has passed;
//! - it takes nothing from a new generation until an owner has accepted that position;
//! - it is not **settled** from when it says anything to the records until a barrier has followed that. So no output can
//!   tell of a write that it has given up while that write is still on its way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keelbox_volume::{
    lane::{Flight, Inlet, Piece},
    protocol::{self, Generation, Reply, Request},
};

use super::peers::{ChannelId, Peers};
use crate::volume::client::{Client, Diverged};

/// Where a lane leads.
#[derive(Clone, Copy)]
pub enum Way {
    Records,
    Peer(ChannelId),
}

#[derive(Default)]
pub struct Exchange {
    /// The one that it was last attached to.
    generation: Option<Generation>,
    is_attached: bool,
    /// The first barrier that covers all that has been heard.
    covered_by: u64,
    /// The first barrier that follows all that has been said to the records.
    followed_by: u64,
    lanes_made: u64,
    /// The lanes to the records, which end with their connection.
    records: BTreeMap<u64, Inlet>,
    /// Their pieces, each with the change that it needs. The lanes' credit bounds these and the next.
    unsent: VecDeque<(u64, u64, Piece, Inlet)>,
    /// Pieces that wait for the program's earlier stores to be collected, and how many have stopped waiting.
    uncollected: VecDeque<(Way, u64, Piece)>,
    collected: u64,
    pub peers: Peers,
    /// That of the lanes to them.
    pub flight: Flight,
}

impl Exchange {
    pub fn new(ports: BTreeSet<u16>) -> Self {
        Self { peers: Peers::new(ports), ..Self::default() }
    }

    pub fn is_attached(&self) -> bool {
        self.is_attached
    }

    pub fn position<C: Default, F>(&self, client: &Client<C, F>) -> Option<Generation> {
        self.generation.filter(|_| client.barriers_passed() < self.covered_by)
    }

    /// Whether a barrier has passed since it last heard anything, or said anything to the records.
    pub fn is_settled<C: Default, F>(&self, client: &Client<C, F>) -> bool {
        self.position(client).is_none()
            && self.uncollected.is_empty()
            && client.barriers_passed() >= self.followed_by
    }

    /// An owner has accepted the position.
    pub fn attached(&mut self, generation: Generation) {
        if self.generation.replace(generation) != Some(generation) {
            self.covered_by = 0;
        }
        self.is_attached = true;
        self.peers.attached();
    }

    /// Ends the lanes to the records with this piece.
    pub fn detached(&mut self, end: Piece) {
        self.is_attached = false;
        self.unsent.clear();
        std::mem::take(&mut self.records).values().for_each(|inlet| inlet.take(end.clone()));
    }

    pub fn next_lane(&mut self) -> u64 {
        self.lanes_made += 1;
        self.lanes_made
    }

    /// A lane to the records, unless there is no owner.
    pub fn open_records(&mut self, lane: u64) -> Option<Inlet> {
        self.is_attached.then(|| self.records.entry(lane).or_default().clone())
    }

    /// Takes a piece from the program, and returns how many it has taken. It waits until so many are [collected](Self::collected).
    pub fn say(&mut self, way: Way, lane: u64, piece: Piece) -> u64 {
        self.uncollected.push_back((way, lane, piece));
        self.said()
    }

    pub fn said(&self) -> u64 {
        self.collected + self.uncollected.len() as u64
    }

    /// The `client` has every change that was made before the first `count` pieces.
    pub fn collected<C: Default, F>(&mut self, count: u64, client: &mut Client<C, F>) {
        while self.collected < count
            && let Some((way, lane, piece)) = self.uncollected.pop_front()
        {
            self.collected += 1;
            let needs = client.seal_all();
            if matches!(way, Way::Records) {
                self.followed_by = client.barriers_made() + 1;
            }
            match way {
                Way::Peer(channel) => self.peers.push(channel, needs, lane, piece),
                Way::Records => {
                    let Some(inlet) = self.records.get(&lane).cloned() else { continue };
                    if piece.is_last() {
                        self.records.remove(&lane);
                    }
                    self.unsent.push_back((needs, lane, piece, inlet));
                }
            }
        }
    }

    pub fn has_collected(&self, count: u64) -> bool {
        self.collected >= count
    }

    /// Whether a piece for the records could leave now, and would wait at the owner behind changes that are not anchored.
    pub fn would_queue<C: Default, F>(&self, client: &Client<C, F>) -> bool {
        let needs = self.unsent.iter().map(|(needs, ..)| *needs).take_while(|needs| client.has_sent(*needs));
        needs.last().is_some_and(|needs| !client.has_anchored(needs))
    }

    pub fn poll_send<C: Default, F>(&mut self, client: &Client<C, F>) -> Option<Request> {
        if !self.is_attached {
            return None;
        }
        while let Some((needs, lane, piece, inlet)) =
            self.unsent.pop_front_if(|(needs, ..)| client.has_sent(*needs))
        {
            if !matches!(&piece, Piece::Bytes(bytes) if !inlet.let_go(bytes.len())) {
                return Some(Request::Records { needs, lane, piece });
            }
        }
        let (needs, to, packet) = self.peers.poll_send(|needs| client.has_sent(needs))?;
        Some(Request::Packet {
            needs,
            to,
            packet: postcard::to_stdvec(&packet).expect("it is plain data").into(),
        })
    }

    /// Takes a reply that has waited for no gate.
    pub fn handle<C: Default, F>(&mut self, reply: Reply, client: &mut Client<C, F>) -> Result<(), Diverged> {
        let has_heard = match reply {
            Reply::Records { lane, piece } => {
                let inlet = if piece.is_last() {
                    self.records.remove(&lane)
                } else {
                    self.records.get(&lane).cloned()
                };
                // An owner that has been replaced still ends its lanes, which tells the program nothing.
                let is_news = matches!(&piece, Piece::Bytes(bytes) if keelbox_resp::may_hold_answer(bytes));
                inlet.map(|inlet| inlet.take(piece)).is_some() && is_news
            }
            // A peer of another release is as good as none.
            Reply::Packet { from, packet } => {
                protocol::decode(&packet).is_ok_and(|it| self.peers.handle(from, it))
            }
            Reply::Gone(run) => {
                self.peers.lose(Some(run));
                false
            }
            Reply::Left { is_whole } => {
                self.detached(if is_whole { Piece::Unheard } else { Piece::End });
                false
            }
            _ => return Err(Diverged),
        };
        if has_heard {
            self.covered_by = client.barriers_made() + 1;
            self.seek_cover(client);
        }
        Ok(())
    }

    /// Keeps one barrier under way while there is a position, so that a program which has fallen idle outlives its owner.
    pub fn seek_cover<C: Default, F>(&self, client: &mut Client<C, F>) {
        if client.barriers_passed() < self.covered_by && client.barriers_passed() == client.barriers_made() {
            client.barrier();
        }
    }

    /// Resets every lane.
    pub fn abandon(&mut self) {
        self.detached(Piece::End);
        self.peers.lose(None);
    }
}
