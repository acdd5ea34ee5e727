//! Giving another host a version before any fence names it, as a restore must.

use std::{io, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use keelbox_chain::{Head, HostName};
use keelbox_store::{Extent, Folder};

use crate::{
    host::Host,
    protocol::{PIECE_BYTES, Request, Response},
};

const PUT_DEADLINE: Duration = Duration::from_secs(10);
const SEGMENTS_AT_ONCE: usize = 4;

/// A host that cannot be reached finds them among its leftovers.
pub(crate) async fn unseed(host: &Host, on: &HostName, head: &Head, needs: &[Extent]) {
    let segments = needs.iter().map(|extent| extent.segment).collect();
    host.directory.call(on, Request::Unseed { head: head.clone(), segments }, PUT_DEADLINE).await;
}

pub(crate) async fn seed(
    host: &Host,
    to: &HostName,
    head: &Head,
    folder: &Folder,
    needs: Vec<Extent>,
) -> io::Result<()> {
    let send = |Extent { segment, len }| async move {
        let mut offset = 0;
        while offset < len {
            let (folder, bytes) = (folder.clone(), (len - offset).min(PIECE_BYTES));
            host.outgoing.take(bytes).await;
            let read = host.machine.blocking(move || folder.read(segment, offset, bytes as usize));
            let chunk = read.await.map_err(io::Error::other)?;
            offset = chunk.end();
            match host.directory.call(to, Request::Seed { head: head.clone(), chunk }, PUT_DEADLINE).await {
                Some(Response::Synced) => {}
                Some(_) => return Err(io::Error::other("it could not store a chunk")),
                None => return Err(io::Error::other("it did not answer")),
            }
        }
        Ok(())
    };
    stream::iter(needs).map(Ok).try_for_each_concurrent(SEGMENTS_AT_ONCE, send).await
}
