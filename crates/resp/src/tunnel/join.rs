//! Passes the protocol of volumes on, through buffers that are kept only while they hold some bytes.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::BytesMut;
use keelbox_enclave::{FREE_BYTES, Share};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::sleep,
};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;

use crate::{conversation::CHUNK_BYTES, stall::STALL_LIMIT};

/// How long a host that is stopping waits for the owner to end.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Joins a client of volumes to the owner, until the owner ends. Each comes with what has been read from it.
///
/// A host that is `stopping` passes no more requests on. The owner then says which it has acted on, so none is left in doubt.
pub async fn join(
    client: (&mut Stream, BytesMut),
    owner: (Stream, BytesMut),
    share: &Share,
    stopping: &CancellationToken,
) {
    let ((from_client, to_client), (from_owner, mut to_owner)) =
        (tokio::io::split(client.0), tokio::io::split(owner.0));
    // Once the owner has dropped a client that takes no replies, no tenant's limit counts its connection.
    let mut to_client = TimeoutWriter::new(to_client);
    to_client.set_timeout(Some(STALL_LIMIT));
    let to_client = pin!(to_client);
    let requests = async {
        // The owner still sends the replies that it owes, and then closes.
        if stopping.run_until_cancelled(copy(from_client, client.1, &mut to_owner, share)).await.is_none() {
            let _ = to_owner.shutdown().await;
        }
        stopping.cancelled().await;
        sleep(LAST_WORDS).await
    };
    tokio::select! {
        biased;
        () = requests => {}
        _ = copy(from_owner, owner.1, to_client, share) => {}
    }
}

/// Passes bytes on until they end. They are charged until they have gone.
async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut bytes: BytesMut,
    mut to: impl AsyncWrite + Unpin,
    share: &Share,
) -> io::Result<()> {
    let mut charge = share.empty_charge();
    loop {
        charge.force(bytes.len().saturating_sub(FREE_BYTES / 4));
        to.write_all(&std::mem::take(&mut bytes)).await?;
        to.flush().await?;
        charge.force(0);
        if poll_fn(|context| poll_read(&mut from, &mut bytes, context)).await.unwrap_or(0) == 0 {
            return to.shutdown().await;
        }
    }
}

fn poll_read(
    from: &mut (impl AsyncRead + Unpin),
    into: &mut BytesMut,
    context: &mut Context,
) -> Poll<io::Result<usize>> {
    let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES];
    let mut buffer = ReadBuf::uninit(&mut buffer);
    ready!(Pin::new(from).poll_read(context, &mut buffer))?;
    into.extend_from_slice(buffer.filled());
    Poll::Ready(Ok(buffer.filled().len()))
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_relay_of_volumes_ends_when_its_client_takes_no_replies() {
        let ((near, _client), (far, mut owner)) = (tokio::io::duplex(64), tokio::io::duplex(1024));
        owner.write_all(&[0; 1000]).await.unwrap();
        let share = keelbox_shares::Shares::new(keelbox_machine::Machine::os(), 1 << 20).of("t");
        let mut near: Stream = Box::new(near);
        let stopping = CancellationToken::new();
        let joined = join((&mut near, BytesMut::new()), (Box::new(far), BytesMut::new()), &share, &stopping);
        assert!(timeout(2 * STALL_LIMIT, joined).await.is_ok());
    }
}
