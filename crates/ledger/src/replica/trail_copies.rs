//! From level 9 on, a replica that has lost its disk copies its peers' trails. So an anchor stays locked for its whole time,
//! though every disk that witnessed it is replaced in turn.
//!
//! A published anchor is on a majority's trails, own or copied. So it takes as many peers as meet every such majority without
//! this replica, not counting a peer that lacks its own copies. None of this holds up voting or serving.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use bytes::Bytes;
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

/// The first id and the bytes of the parts that each peer was last offered, until it asks for the next.
#[derive(Default)]
pub(super) struct Offers(Mutex<BTreeMap<usize, (u64, Bytes)>>);

impl Incarnation {
    pub fn lacks_trail(&self) -> bool {
        self.store.trail.lacks_copies()
    }

    pub async fn offer_trail(&self, peer: usize, after: Option<Source>) -> Result<Reply, Refusal> {
        self.running()?;
        self.offers.0.lock().remove(&peer);
        let trail = self.store.trail.clone();
        // The debt is noted before the mark comes off, and both are read before the parts.
        let is_lacking = self.store.lost.is_set() || trail.lacks_copies();
        let (parts, files) =
            self.store.folder.blocking(move || trail.offer(after)).await.map_err(|_| Refusal::NoVolume)?;
        if let Some(first) = parts.first() {
            self.offers.0.lock().insert(peer, (first.id, files));
        }
        Ok(Reply::TrailOffer { parts, is_lacking })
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
    let Incarnation { store, .. } = incarnation;
    while store.lost.is_set() {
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

/// How far one peer's trail has been copied.
#[derive(Default)]
struct Progress {
    after: Option<Source>,
    /// At some time during that, the peer lacked its own copies.
    was_lacking: bool,
}

async fn copy_from_enough_peers(incarnation: &Incarnation, raft: &Raft) {
    let (Incarnation { group, store, .. }, members) = (incarnation, incarnation.group.members().len());
    // Links of its own, so that no heartbeat waits behind a piece.
    let calls = Calls::new(CALL_SERVICE);
    let mut uncopied = BTreeMap::from_iter(group.peers().map(|peer| (peer, Progress::default())));
    let mut lacking = 0;
    loop {
        let mut sources = Vec::from_iter(uncopied.keys().copied());
        sources.retain(|&peer| incarnation.peers.lock()[peer].health.is_some());
        sources.sort_by_key(|&peer| peer == usize::from(store.log.vote().member));
        for peer in sources {
            let progress = uncopied.get_mut(&peer).expect("it is one of them");
            match copy_from(incarnation, raft, (&calls, peer), progress).await {
                Ok(()) => lacking += usize::from(uncopied.remove(&peer).is_some_and(|it| it.was_lacking)),
                Err(error) => tracing::debug!(group = group.number, peer, %error, "cannot copy a trail"),
            }
            // With every peer copied there is no more to be had, so no replacement waits for another.
            if uncopied.is_empty() || uncopied.len() + lacking < members / 2 {
                return;
            }
        }
        sleep(ROUND_INTERVAL).await;
    }
}

/// Copies the rest of the peer's parts.
async fn copy_from(
    incarnation: &Incarnation,
    raft: &Raft,
    (calls, peer): (&Calls, usize),
    progress: &mut Progress,
) -> io::Result<()> {
    let is_wanted = |offer: &Offer| {
        let has_expired = offer.expires_with.is_some_and(|volume| volume < retained(incarnation).start);
        !has_expired && !incarnation.store.trail.has_copy(offer)
    };
    loop {
        let Reply::TrailOffer { parts, is_lacking } =
            incarnation.call(calls, peer, Request::OfferTrail(progress.after)).await?
        else {
            return Err(unexpected());
        };
        progress.was_lacking |= is_lacking;
        let Some(first) = parts.first().map(|it| it.id) else { return Ok(()) };
        let mut parts = Vec::from_iter(parts.into_iter().map(|offer| (offer, is_wanted(&offer))));
        // Copies must not make the disk full. The peer's parts expire meanwhile.
        while wanted_bytes(&parts) > 0 && !duties::has_room_for(incarnation, wanted_bytes(&parts)).await? {
            parts.truncate(parts.len() / 2);
        }
        let Some(last) = parts.last().map(|(offer, _)| offer.source) else {
            sleep(ROOM_INTERVAL).await;
            continue;
        };
        if wanted_bytes(&parts) > 0 {
            let bytes = parts.iter().map(|(offer, _)| offer.bytes).sum();
            let files = fetch(incarnation, (calls, peer), first, bytes).await?;
            if parts.iter().any(|(offer, _)| offer.expires_with.is_none()) {
                incarnation.apply_all_committed(raft).await?;
            }
            let open = retained(incarnation).end;
            blocking(incarnation, move |store| {
                let mut rest = &files[..];
                for (offer, is_wanted) in parts {
                    let file = rest.split_off(..offer.bytes as usize).ok_or(io::ErrorKind::InvalidData)?;
                    if is_wanted {
                        store.trail.keep_copy(&offer, offer.expires_with.unwrap_or(open), file)?;
                    }
                }
                Ok(())
            })
            .await?;
        }
        progress.after = Some(last);
    }
}

fn wanted_bytes(parts: &[(Offer, bool)]) -> u64 {
    parts.iter().filter(|(_, is_wanted)| *is_wanted).map(|(offer, _)| offer.bytes).sum()
}

/// At least the first `bytes` of an offer.
async fn fetch(
    incarnation: &Incarnation,
    (calls, peer): (&Calls, usize),
    id: u64,
    bytes: u64,
) -> io::Result<Vec<u8>> {
    let mut files = Vec::new();
    for offset in (0..bytes).step_by(FETCH_BYTES as usize) {
        let Reply::Piece(piece) = incarnation.call(calls, peer, Request::FetchTrail { id, offset }).await?
        else {
            return Err(unexpected());
        };
        files.extend_from_slice(&piece);
    }
    Ok(files)
}
