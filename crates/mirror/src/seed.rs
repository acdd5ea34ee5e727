//! Giving another host a version before any fence names it, as a restore must.

use std::{future::ready, io, sync::OnceLock, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use keelbox_chain::{Head, HostName};
use keelbox_store::{Extent, Folder};

use crate::{
    host::Host,
    protocol::{PIECE_BYTES, Request, Response},
};

const PUT_DEADLINE: Duration = Duration::from_secs(10);
/// Somebody waits for these, so they are not paced. The pieces that arrive together share a sync of their file.
const SEGMENTS_AT_ONCE: usize = 2;
const PIECES_AT_ONCE: usize = 8;

/// A host that cannot be reached finds them among its leftovers.
pub(crate) async fn unseed(host: &Host, on: &HostName, head: &Head, needs: &[Extent]) -> bool {
    let segments = needs.iter().map(|extent| extent.segment).collect();
    let answer =
        host.directory.call(on, Request::Unseed { head: head.clone(), segments }, PUT_DEADLINE).await;
    matches!(answer, Some(Response::Synced))
}

/// After a failure it waits for the pieces under way, as one that [`unseed`] overtook would make its file again.
pub(crate) async fn seed(
    host: &Host,
    to: &HostName,
    head: &Head,
    folder: &Folder,
    needs: Vec<Extent>,
) -> io::Result<()> {
    let failure = OnceLock::new();
    let has_failed = || failure.get().is_some();
    let note = |outcome: io::Result<()>| {
        if let Err(error) = outcome {
            failure.get_or_init(|| error);
        }
    };
    let put = move |chunk| async move {
        match host.directory.call(to, Request::Seed { head: head.clone(), chunk }, PUT_DEADLINE).await {
            Some(Response::Synced) => Ok(()),
            Some(_) => Err(io::Error::other("it could not store a chunk")),
            None => Err(io::Error::other("it did not answer")),
        }
    };
    let send = |Extent { segment, len }| async move {
        let read = move |offset: u64| {
            let (folder, bytes) = (folder.clone(), (len - offset).min(PIECE_BYTES));
            host.machine
                .blocking(move || folder.read(segment, offset, bytes as usize).map_err(io::Error::other))
        };
        let next = move |offset| async move {
            if offset < len && !has_failed() {
                read(offset).await.map(|chunk| Some((chunk.clone(), chunk.end())))
            } else {
                Ok(None)
            }
        };
        // The other host takes note of a segment at its first piece.
        let Some((first, offset)) = next(0).await? else { return Ok(()) };
        put(first).await?;
        let pieces = stream::try_unfold(offset, next);
        pieces.for_each_concurrent(PIECES_AT_ONCE, |piece| ready(piece).and_then(put).map(note)).await;
        Ok(())
    };
    stream::iter(needs).for_each_concurrent(SEGMENTS_AT_ONCE, |extent| send(extent).map(note)).await;
    failure.into_inner().map_or(Ok(()), Err)
}
