//! From level 9 on, a replica that has lost its disk copies its peers' trails. So an anchor stays locked for its whole time,
//! though every disk that witnessed it is replaced in turn.
//!
//! A published anchor is on a majority's trails, own or copied. So it takes as many peers as meet every such majority without
//! this replica. None of this holds up voting or serving.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use bytes::Bytes;
use keelbox_machine::level::Level;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    duties,
    incarnation::Incarnation,
    messages::{CALL_SERVICE, Calls, Refusal, Reply, Request, unexpected},
    volumes::blocking,
};
use crate::{
    protocol::Tier,
    raft::Raft,
    store::{FETCH_BYTES, Offer, Source},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// How often a replica with no room for a part asks for it again, which costs its peer a reading.
const ROOM_INTERVAL: Duration = Duration::from_secs(5);

/// The id and bytes of the part that each peer was last offered, until it asks for the next.
#[derive(Default)]
pub(super) struct Offers(Mutex<BTreeMap<usize, (u64, Bytes)>>);

impl Incarnation {
    /// At level 8 nothing would end that.
    pub fn lacks_trail(&self) -> bool {
        self.store.trail.lacks_copies()
            && self.group.process.machine.levels.standing().needed() >= Level::NINE
    }

    pub async fn offer_trail(&self, peer: usize, after: Option<Source>) -> Result<Reply, Refusal> {
        self.running()?;
        self.offers.0.lock().remove(&peer);
        let trail = self.store.trail.clone();
        let offered =
            self.store.folder.blocking(move || trail.offer(after)).await.map_err(|_| Refusal::NoVolume)?;
        Ok(Reply::TrailOffer(offered.map(|(offer, file)| {
            self.offers.0.lock().insert(peer, (offer.id, file));
            offer
        })))
    }

    pub fn piece_of_trail(&self, peer: usize, id: u64, offset: u64) -> Result<Reply, Refusal> {
        let offers = self.offers.0.lock();
        let (_, file) = offers.get(&peer).filter(|(offered, _)| *offered == id).ok_or(Refusal::NoVolume)?;
        let [start, end] =
            [offset, offset.saturating_add(FETCH_BYTES)].map(|it| it.min(file.len() as u64) as usize);
        Ok(Reply::Piece(file.slice(start..end)))
    }
}

/// Returns once there is nothing to copy.
pub(super) async fn run(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let Incarnation { group, store, .. } = incarnation;
    while store.lost.is_set()
        || store.trail.lacks_copies() && !group.process.machine.levels.allow(Level::NINE)
    {
        sleep(ROUND_INTERVAL).await;
    }
    if !store.trail.lacks_copies() {
        return Ok(());
    }
    tokio::select! {
        biased;
        () = copy_from_enough_peers(incarnation, raft) => (),
        ended = outlast_the_locks(incarnation, raft) => ended?,
    }
    blocking(incarnation, |store| store.trail.set_lacks_copies(false)).await
}

/// Returns once every anchor that has been published by now has expired. A replica that is short of room, or copies more slowly
/// than its peers write, never reaches the ends of their trails.
async fn outlast_the_locks(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    incarnation.apply_all_committed(raft).await?;
    let open = retained(incarnation).end;
    while retained(incarnation).start <= open {
        sleep(ROUND_INTERVAL).await;
    }
    Ok(())
}

fn retained(incarnation: &Incarnation) -> Range<u64> {
    incarnation.store.state.lock().catalogue(Tier::Anchors).retained()
}

async fn copy_from_enough_peers(incarnation: &Incarnation, raft: &Raft) {
    let (Incarnation { group, store, .. }, members) = (incarnation, incarnation.group.members().len());
    // Links of its own, so that no heartbeat waits behind a piece.
    let calls = Calls::new(CALL_SERVICE);
    let mut uncopied = BTreeMap::from_iter(group.peers().map(|peer| (peer, None)));
    loop {
        let mut sources = Vec::from_iter(uncopied.keys().copied());
        sources.retain(|&peer| incarnation.peers.lock()[peer].health.is_some());
        sources.sort_by_key(|&peer| peer == usize::from(store.log.vote().member));
        for peer in sources {
            let progress = uncopied.get_mut(&peer).expect("it is one of them");
            match copy_from(incarnation, raft, (&calls, peer), progress).await {
                Ok(()) => drop(uncopied.remove(&peer)),
                Err(error) => tracing::debug!(group = group.number, peer, %error, "cannot copy a trail"),
            }
            if uncopied.len() < members / 2 {
                return;
            }
        }
        sleep(ROUND_INTERVAL).await;
    }
}

/// Copies the peer's parts `after` that one, and moves it on.
async fn copy_from(
    incarnation: &Incarnation,
    raft: &Raft,
    (calls, peer): (&Calls, usize),
    after: &mut Option<Source>,
) -> io::Result<()> {
    loop {
        let Reply::TrailOffer(offer) = incarnation.call(calls, peer, Request::OfferTrail(*after)).await?
        else {
            return Err(unexpected());
        };
        let Some(offer) = offer else { return Ok(()) };
        let has_expired = offer.expires_with.is_some_and(|volume| volume < retained(incarnation).start);
        if !has_expired && !incarnation.store.trail.has_copy(&offer) {
            // Copies must not make the disk full. The peer's parts expire meanwhile.
            if !duties::has_room_for(incarnation, offer.bytes).await? {
                sleep(ROOM_INTERVAL).await;
                continue;
            }
            let file = fetch(incarnation, (calls, peer), &offer).await?;
            if offer.expires_with.is_none() {
                incarnation.apply_all_committed(raft).await?;
            }
            let expires_with = offer.expires_with.unwrap_or(retained(incarnation).end);
            blocking(incarnation, move |store| store.trail.keep_copy(&offer, expires_with, &file)).await?;
        }
        *after = Some(offer.source);
    }
}

async fn fetch(
    incarnation: &Incarnation,
    (calls, peer): (&Calls, usize),
    offer: &Offer,
) -> io::Result<Vec<u8>> {
    let mut file = Vec::new();
    for offset in (0..offer.bytes).step_by(FETCH_BYTES as usize) {
        let Reply::Piece(piece) =
            incarnation.call(calls, peer, Request::FetchTrail { id: offer.id, offset }).await?
        else {
            return Err(unexpected());
        };
        file.extend_from_slice(&piece);
    }
    Ok(file)
}
