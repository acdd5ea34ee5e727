//! Sending one anchored version, as the ciphertext that lies on disk, while the tenant carries on.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use keelbox_chain::{SegmentId, TenantName};
use keelbox_region::{Chunk, Error as RegionError, Extent, Folder};
use keelbox_wire::{Link, Sender};
use tokio::time::timeout;

use super::{Caller, link_failed, unsealable};
use keelbox_enclave::{
    Enclave, Error, Pinned,
    admin::{Piece, Tally},
};

const CHUNK_BYTES: u64 = 1 << 20;
/// For one read.
const MAX_HEALINGS: usize = 8;
/// A backup keeps the cleaner from freeing space, so a reader that stalls for this long is given up.
const STALLED_READER: Duration = Duration::from_secs(60);

type Pieces = Sender<Result<Piece, Error>>;

pub(super) async fn serve(enclave: Enclave, caller: Caller, link: Link) {
    let (mut pieces, mut requests) = link.split::<Result<Piece, Error>, TenantName>();
    let Ok(name) = requests.recv().await else { return };
    if let Err(error) = send_all(&enclave, &caller, &name, &mut pieces).await {
        tracing::warn!(tenant = %name, %error, "a backup failed");
        let _ = timeout(STALLED_READER, pieces.send(&Err(error))).await;
    }
}

async fn send_all(
    enclave: &Enclave,
    caller: &Caller,
    name: &TenantName,
    pieces: &mut Pieces,
) -> Result<(), Error> {
    caller.confirm(enclave.env(), Some(name)).await?;
    let (machine, pinned) = (enclave.machine(), enclave.pin(name).await?);
    let head = pinned.head.clone();
    let key = enclave.env().keys.key_of(&head).map_err(unsealable)?;
    // Every frame is authenticated as it is read, and a position has one legal value, so the prefixes that an
    // opened version needs are that version.
    let version = head.version();
    let needs = read(enclave, &pinned, move |folder| Ok(folder.open(&version)?.needs())).await?;
    let needs = pinned.with_aside(needs);
    let bytes = needs.iter().map(|extent| extent.len).sum();
    let mut tally = Tally::new(&head, bytes);
    send(pieces, Piece::Start { head, bytes }).await?;
    for Extent { segment, len } in needs {
        let (mut rest, mut live) = (0..len, None);
        while let Some(mut chunk) = next_chunk(enclave, &pinned, segment, rest, &mut live).await? {
            let count = move || {
                tally.add(&chunk);
                (chunk, tally)
            };
            (chunk, tally) = machine.blocking(count).await;
            rest = chunk.end()..len;
            send(pieces, Piece::Chunk(chunk)).await?;
        }
    }
    send(pieces, Piece::End { signature: key.signing_key().sign_backup(tally.digest()) }).await
}

/// The first frames in `rest`. Once a segment has failed to read, `live` has the frames that the version needs of it, and
/// what lies between those is passed over.
pub(super) async fn next_chunk(
    enclave: &Enclave,
    pinned: &Pinned,
    segment: SegmentId,
    rest: Range<u64>,
    live: &mut Option<BTreeSet<u64>>,
) -> Result<Option<Chunk>, Error> {
    if let Some(aside) = pinned.aside.as_ref().filter(|it| it.segment == segment) {
        return Ok((!rest.is_empty()).then(|| aside.clone()));
    }
    let read_at = |offset: u64| {
        let most = (rest.end - offset).min(CHUNK_BYTES) as usize;
        read(enclave, pinned, move |folder| Ok(folder.read(segment, offset, most)?))
    };
    let live = match live {
        _ if rest.is_empty() => return Ok(None),
        Some(live) => live,
        None => {
            let error = match read_at(rest.start).await {
                Ok(chunk) => return Ok(Some(chunk)),
                Err(error) => error,
            };
            let version = pinned.version;
            let frames = read(enclave, pinned, move |folder| folder.live_frames(&version, segment)).await?;
            if frames.contains(&rest.start) {
                return Err(error);
            }
            tracing::warn!(tenant = %pinned.folder.name(), %error, "a backup passes over a bad dead block");
            live.insert(frames)
        }
    };
    let Some(&offset) = live.range(rest.clone()).next() else { return Ok(None) };
    read_at(offset).await.map(Some)
}

async fn send(pieces: &mut Pieces, piece: Piece) -> Result<(), Error> {
    let sent = timeout(STALLED_READER, pieces.send(&Ok(piece))).await;
    sent.unwrap_or_else(|stalled| Err(stalled.into())).map_err(link_failed)
}

/// Runs a blocking read of the pinned folder, and heals what it finds to be bad.
async fn read<T: Send + 'static>(
    enclave: &Enclave,
    pinned: &Pinned,
    job: impl Fn(&Folder) -> Result<T, RegionError> + Copy + Send + 'static,
) -> Result<T, Error> {
    for _ in 0..MAX_HEALINGS {
        let folder = pinned.folder.clone();
        match enclave.machine().blocking(move || job(&folder)).await {
            Ok(done) => return Ok(done),
            Err(error) => pinned.recover(error).await?,
        }
    }
    Err(Error::try_again("healing: the disk keeps returning bad bytes"))
}
