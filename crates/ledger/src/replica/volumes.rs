//! Keeps this replica's volumes in step with the catalogue: drops what has expired, fetches what is missing,
//! and reads the rest now and then. None of this holds up voting or serving.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::{Instant, sleep};

use super::{
    incarnation::Incarnation,
    messages::{CALL_SERVICE, Calls, Refusal, Reply, Request, unexpected},
};
use crate::{
    protocol::Tier,
    state::VolumeId,
    store::{FETCH_BYTES, Store},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// Fetching stops after this long to let expiry have its turn, and goes on in the next round.
const FETCH_TIME: Duration = Duration::from_secs(5);
/// One volume of each tier is read this often.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

pub(super) async fn run(incarnation: &Incarnation) -> io::Result<()> {
    // Links of its own, so that no heartbeat waits behind a piece of a volume.
    let calls = Calls::new(CALL_SERVICE);
    let (mut scrubbed_at, mut scrubbed, mut fetched) = (Instant::now(), [0; 2], [u64::MAX; 2]);
    loop {
        let scrubbing = scrubbed_at.elapsed() >= SCRUB_INTERVAL;
        // Fences come first: there are few, and they are locked for longest.
        for tier in [Tier::Fences, Tier::Anchors] {
            let retained = incarnation.store.state.lock().catalogue(tier).retained();
            blocking(incarnation, move |store| store.expire(tier, retained.start)).await?;
            incarnation.lost_volumes.lock().retain(|&(of, number)| of != tier || number >= retained.start);
            if scrubbing && !retained.is_empty() {
                let number = &mut scrubbed[tier as usize];
                *number = Some(*number + 1).filter(|next| retained.contains(next)).unwrap_or(retained.start);
                let volume = (tier, *number);
                // The archive notes what it finds.
                drop(blocking(incarnation, move |store| store.archive.scrub(volume)).await);
                scrubbed_at = Instant::now();
            }
            // Newest first, going on from the last try, so that a volume which nobody has starves no other.
            let (missing, last_tried) =
                (incarnation.store.archive.missing(tier, retained), &mut fetched[tier as usize]);
            let began = Instant::now();
            for &number in missing.range(..*last_tried).rev().chain(missing.range(*last_tried..).rev()) {
                if began.elapsed() >= FETCH_TIME || incarnation.full.load(Relaxed) {
                    break;
                }
                *last_tried = number;
                refill(incarnation, &calls, (tier, number)).await;
            }
        }
        sleep(ROUND_INTERVAL).await;
    }
}

pub(super) async fn blocking(
    incarnation: &Incarnation,
    job: impl FnOnce(&Store) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let store = incarnation.store.clone();
    incarnation.store.folder.blocking(move || job(&store)).await
}

async fn refill(incarnation: &Incarnation, calls: &Calls, volume: VolumeId) {
    let leader = usize::from(incarnation.store.log.vote().member);
    let mut sources: Vec<_> =
        incarnation.group.peers().filter(|&peer| incarnation.peers.lock()[peer].health.is_some()).collect();
    sources.sort_by_key(|&peer| peer == leader);
    let mut lacking = 0;
    for peer in sources {
        let refilled = match fetch(incarnation, calls, peer, volume).await {
            Ok(file) => blocking(incarnation, move |store| store.archive.refill(volume, &file)).await,
            Err(error) => Err(error),
        };
        match refilled {
            Ok(()) => {
                incarnation.lost_volumes.lock().remove(&volume);
                return;
            }
            Err(error) => {
                let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
                let is_damaged = error.kind() == io::ErrorKind::InvalidData;
                lacking += usize::from(is_damaged || matches!(refusal, Some(Refusal::NoVolume)));
                tracing::debug!(group = incarnation.group.number, ?volume, peer, %error, "cannot fetch a volume")
            }
        }
    }
    if lacking == incarnation.group.peers().count() {
        incarnation.lost_volumes.lock().insert(volume);
    }
}

async fn fetch(
    incarnation: &Incarnation,
    calls: &Calls,
    peer: usize,
    volume: VolumeId,
) -> io::Result<Vec<u8>> {
    let records = incarnation.store.state.lock().catalogue(volume.0).bytes_in(volume.1);
    let (mut file, most) = (Vec::new(), 2 * records.ok_or(io::ErrorKind::NotFound)? + FETCH_BYTES);
    while file.len() as u64 <= most {
        let request = Request::Fetch { volume, offset: file.len() as u64 };
        let Reply::Piece(piece) = incarnation.call(calls, peer, request).await? else {
            return Err(unexpected());
        };
        file.extend_from_slice(&piece);
        if (piece.len() as u64) < FETCH_BYTES {
            return Ok(file);
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, "the peer's copy is far longer than its records"))
}
