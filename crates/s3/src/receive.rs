//! Turns a stream of bytes into checked content that a transaction can name.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use hyper::{HeaderMap, StatusCode};
use keelbox_enclave::{
    Error,
    files::{Content, Cutter, EXTENT_BYTES, FileTxn, MAX_FILE_BYTES},
};
use s3s::{StdError, TrailingHeaders, dto::StreamingBlob, s3_error};
use tokio::sync::mpsc;

use crate::{
    call::Call,
    checksum::{Algorithm, Claims, Digests, Hashers},
    error::{Failure, Result, custom, header, refuse},
};

/// Up to this size a body is hashed where it arrives. A larger one is worth a thread, and a look at the
/// tenant's files before it is read.
pub const SMALL_BODY_BYTES: u64 = 128 << 10;
/// MD5 is the slowest stage, so a queue of blocks keeps its thread from ever waiting for the network.
const HASH_QUEUE_BLOCKS: usize = 4;
/// After this many, the hashing thread is given back, so that other jobs get their turn.
const HASH_TURN_BLOCKS: usize = 16;

/// The body of a `PutObject` or an `UploadPart`, not yet read.
pub struct Upload {
    pub len: u64,
    pub claims: Claims,
    body: Option<StreamingBlob>,
    trailers: Option<TrailingHeaders>,
}

impl Upload {
    pub fn new(
        headers: &HeaderMap,
        body: Option<StreamingBlob>,
        trailers: Option<TrailingHeaders>,
    ) -> Result<Self> {
        // `s3s` offers trailers exactly when it has removed the `aws-chunked` framing.
        let length_header =
            if trailers.is_some() { "x-amz-decoded-content-length" } else { "content-length" };
        if trailers.is_none()
            && header(headers, "content-encoding")?.is_some_and(|e| e.contains("aws-chunked"))
        {
            refuse!(InvalidRequest, "an aws-chunked body needs a STREAMING x-amz-content-sha256");
        }
        let Some(len) = header(headers, length_header)?.and_then(|len| len.parse().ok()) else {
            refuse!(MissingContentLength, "an upload needs {length_header}")
        };
        if len > MAX_FILE_BYTES {
            refuse!(EntityTooLarge, "an object is limited to {MAX_FILE_BYTES} bytes");
        }
        Ok(Self { len, claims: Claims::of(headers)?, body, trailers })
    }

    pub async fn receive(self, call: &Call) -> Result<(Content, Digests)> {
        let body = futures::stream::iter(self.body).flatten().map_err(broken_body);
        let (content, digests) = store(call, body, self.len, self.claims.algorithm).await?;
        self.claims.verify(&digests, self.trailers.as_ref())?;
        Ok((content, digests))
    }
}

/// Refuses, before they are read, `len` bytes that cannot fit even once `replaced_bytes` are freed.
pub fn require_room(txn: &mut FileTxn, len: u64, replaced_bytes: u64) -> Result<()> {
    let txn = txn.records();
    if txn.has_room_for(len) {
        return Ok(());
    }
    let used_bytes = txn.used_bytes().map_err(|error| Failure::Files(error.into()))?;
    if len > replaced_bytes && used_bytes + (len - replaced_bytes) > txn.quota_bytes() {
        return Err(Error::Quota.into());
    }
    Ok(())
}

/// Writes and hashes a stream that must have exactly `len` bytes.
pub async fn store(
    call: &Call,
    mut body: impl Stream<Item = Result<Bytes>> + Unpin,
    len: u64,
    algorithm: Option<Algorithm>,
) -> Result<(Content, Digests)> {
    let _permit = call.admit_transfer(len).await?;
    let (queue, blocks) = mpsc::channel(HASH_QUEUE_BLOCKS);
    let write = async move {
        let (mut cutter, mut writer) = (Cutter::new(EXTENT_BYTES), call.session.files().writer());
        let mut received = 0;
        while let Some(mut piece) = body.try_next().await? {
            received += piece.len() as u64;
            if received > len {
                refuse!(InvalidRequest, "the body is longer than the {len} bytes that it declares");
            }
            while let Some(block) = cutter.next_block(&mut piece) {
                queue.send(block.clone()).await.expect("hashing ends after writing");
                writer.write(block).await?;
            }
        }
        if received < len {
            refuse!(IncompleteBody, "the body ended after {received} of {len} bytes");
        }
        let rest = cutter.take_rest();
        queue.send(rest.clone()).await.expect("hashing ends after writing");
        drop(queue);
        writer.write(rest).await?;
        Ok::<_, Failure>(writer.finish().await?)
    };
    tokio::try_join!(write, async { Ok(hash(call, blocks, len, algorithm).await) })
}

async fn hash(
    call: &Call,
    mut blocks: mpsc::Receiver<Bytes>,
    len: u64,
    algorithm: Option<Algorithm>,
) -> Digests {
    let mut hashers = Hashers::new(algorithm);
    while let Some(first) = blocks.recv().await {
        let turn = move || {
            let waiting = std::iter::from_fn(|| blocks.try_recv().ok());
            let turn = std::iter::once(first).chain(waiting).take(HASH_TURN_BLOCKS);
            turn.for_each(|block| hashers.update(&block));
            (hashers, blocks)
        };
        (hashers, blocks) =
            if len <= SMALL_BODY_BYTES { turn() } else { call.session.machine().blocking(turn).await };
    }
    hashers.finish()
}

/// `s3s` keeps the types of these errors private, so only their text tells them apart.
fn broken_body(error: StdError) -> Failure {
    let cause = error.to_string();
    Failure::S3(if cause.ends_with("Sha256Mismatch") {
        let message = "the data does not match its x-amz-content-sha256".into();
        custom("XAmzContentSHA256Mismatch", StatusCode::BAD_REQUEST, message)
    } else if cause.ends_with("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "a chunk of the body does not match its signature")
    } else {
        s3_error!(IncompleteBody, "the body could not be read: {cause}")
    })
}
