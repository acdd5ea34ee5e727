//! Turns a stream of bytes into checked content that a transaction can name.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use hyper::{HeaderMap, StatusCode};
use keelbox_enclave::{
    Error,
    files::{Content, FileTxn, MAX_FILE_BYTES},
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
/// How much is handed to the hashing thread at once. MD5 is the slowest stage, so it has a queue of its own.
const HASH_BATCH_BYTES: usize = 1 << 20;
const HASH_QUEUE_BATCHES: usize = 2;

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
    let (queue, mut batches) = mpsc::channel::<Vec<Bytes>>(HASH_QUEUE_BATCHES);
    let hash = async {
        let mut hashers = Hashers::new(algorithm);
        while let Some(batch) = batches.recv().await {
            let update = move || {
                batch.iter().for_each(|piece| hashers.update(piece));
                hashers
            };
            hashers = if len <= SMALL_BODY_BYTES {
                update()
            } else {
                call.session.machine().blocking(update).await
            };
        }
        Ok(hashers.finish())
    };
    let write = async move {
        let mut writer = call.session.files().writer();
        let (mut batch, mut batch_bytes, mut received) = (Vec::new(), 0, 0);
        while let Some(piece) = body.try_next().await? {
            received += piece.len() as u64;
            if received > len {
                refuse!(InvalidRequest, "the body is longer than the {len} bytes that it declares");
            }
            batch_bytes += piece.len();
            batch.push(piece.clone());
            if batch_bytes >= HASH_BATCH_BYTES || received == len {
                batch_bytes = 0;
                queue.send(std::mem::take(&mut batch)).await.expect("hashing ends after writing");
            }
            writer.write(piece).await?;
        }
        if received < len {
            refuse!(IncompleteBody, "the body ended after {received} of {len} bytes");
        }
        drop(queue);
        Ok::<_, Failure>(writer.finish().await?)
    };
    tokio::try_join!(write, hash)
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
