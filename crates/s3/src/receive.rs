//! Turns a request's body into checked content that a transaction can name.

use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{Either, select},
};
use hyper::body::Body as _;
use keelbox_enclave::{
    Error, Exhausted, Share, Shed,
    files::{Content, EXTENT_BYTES, FileError, FileTxn, MAX_FILE_BYTES, RANGED_EXTENT_BYTES, View, Writer},
    pause,
};
use tokio::sync::mpsc;

use crate::{
    call::Call,
    checksum::{Algorithm, Claims, Digests, Hashers},
    error::{Failure, Result, refuse, unavailable},
    http::RequestBody,
    payload::{Decoder, Trailers},
    request::Request,
};

/// Up to this size a body is hashed where it arrives.
const SMALL_BODY_BYTES: u64 = 128 << 10;
/// A small body that arrives within this time is read whether or not it can be kept.
const PROMPT_BODY: Duration = Duration::from_secs(1);
/// A body this large is not asked for until it is known that it can be kept. That costs a round trip to the ledger,
/// but most clients listen for a refusal only before they send a body, or after all of it.
const LARGE_BODY_BYTES: u64 = 64 << 20;
/// Up to about here an object has extents that suit ranged reads. Past it they are large, since one transaction
/// names them all.
const RANGED_OBJECT_BYTES: u64 = 4 << 30;
/// MD5 is the slowest stage, so a queue of blocks keeps it from ever waiting for the network.
const HASH_QUEUE_BLOCKS: usize = 4;
/// After this many the thread is given back, so that the tenant's other long work gets its turn.
const HASH_TURN_BLOCKS: usize = 16;

/// The data in a request's body.
pub struct Payload {
    body: RequestBody,
    decoder: Decoder,
    input: Bytes,
    shed: Shed,
}

impl Payload {
    pub fn new(body: RequestBody, decoder: Decoder) -> Self {
        Self { body, decoder, input: Bytes::new(), shed: Shed::default() }
    }

    pub fn len(&self) -> Option<u64> {
        self.decoder.len
    }

    /// The data counts for nothing until [`Payload::finish`] has succeeded.
    pub async fn next(&mut self, call: &Call) -> Result<Option<Bytes>> {
        loop {
            pause().await;
            if let Some(data) = self.decoder.next(&mut self.input)? {
                return Ok(Some(data));
            }
            let Some(input) = self.read(call).await? else { return Ok(None) };
            self.input = input;
        }
    }

    /// Reads the body to its end, whatever it holds.
    pub async fn skip(&mut self, call: &Call) -> Result<()> {
        while !self.body.is_end_stream() && self.read(call).await?.is_some() {
            pause().await;
        }
        Ok(())
    }

    async fn read(&mut self, call: &Call) -> Result<Option<Bytes>> {
        let data = pin!(self.body.data());
        let shed = poll_fn(|context| self.shed.poll(context, call.session.share()));
        let Either::Left((data, _)) = call.while_valid(select(data, shed)).await? else {
            return Err(Exhausted.into());
        };
        let data = data?.inspect(|data| self.shed.note_progress(data.len()));
        call.session.pace().earn(data.as_ref().map_or(0, Bytes::len)).await;
        Ok(data)
    }

    pub fn finish(self) -> Result<Trailers> {
        self.decoder.finish()
    }
}

/// The body of a `PutObject` or an `UploadPart`, not yet read.
pub struct Upload {
    pub len: u64,
    /// How many bodies like this one the object has up to here.
    number: u64,
    claims: Claims,
    payload: Payload,
}

impl Upload {
    pub fn new(request: &Request, payload: Payload) -> Result<Self> {
        let number = request.number("partNumber")?.unwrap_or(1);
        let Some(len) = payload.len() else {
            refuse!(MissingContentLength, "an upload must declare its length")
        };
        if len > MAX_FILE_BYTES {
            refuse!(EntityTooLarge, "an object is limited to {MAX_FILE_BYTES} bytes");
        }
        Ok(Self { len, number, claims: Claims::of(request)?, payload })
    }

    /// Stores the body. `foresee` fails if the transaction that names it would, which ends the upload early.
    pub async fn receive(
        self,
        call: &Call,
        foresee: impl Fn(&mut FileTxn) -> Result<()> + Send + Sync + 'static,
    ) -> Result<(Content, Digests)> {
        let len = self.len;
        let foreseen = async {
            // A body that is slow needs the signature to have been judged in time.
            if len <= SMALL_BODY_BYTES && call.has_time_to_spare() {
                tokio::time::sleep(PROMPT_BODY).await;
            }
            call.foresee(foresee).await
        };
        let (foreseen, received) = (pin!(foreseen), pin!(self.store(call)));
        if len >= LARGE_BODY_BYTES {
            foreseen.await?;
            return received.await;
        }
        match select(foreseen, received).await {
            Either::Left((foreseen, received)) => foreseen.map(|_| received)?.await,
            Either::Right((received, _)) => received,
        }
    }

    async fn store(mut self, call: &Call) -> Result<(Content, Digests)> {
        let data = futures::stream::try_unfold(&mut self.payload, |payload| async move {
            Ok(payload.next(call).await?.map(|data| (data, payload)))
        });
        let (content, digests) = store(call, data, self.len, self.number, self.claims.algorithm).await?;
        self.claims.verify(&digests, &self.payload.finish()?)?;
        call.note_body(digests.md5);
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

/// Reads what a transaction saw, and stores and hashes it again.
pub async fn rewrite(
    call: &Call,
    view: View,
    number: u64,
    algorithm: Option<Algorithm>,
) -> Result<(Content, Digests)> {
    let len = view.len();
    store(call, call.session.files().reader(view).map_err(Failure::from), len, number, algorithm).await
}

/// Writes and hashes a stream of at most `len` bytes, which is the part of an object with this `number`.
async fn store(
    call: &Call,
    data: impl Stream<Item = Result<Bytes>>,
    len: u64,
    number: u64,
    algorithm: Option<Algorithm>,
) -> Result<(Content, Digests)> {
    call.allow_time_for(len);
    let (writer, mut hashers) = (call.session.files().writer().with_len(len), Hashers::new(algorithm));
    if len <= SMALL_BODY_BYTES {
        let content = write(call, writer, data.inspect_ok(|data| hashers.update(data))).await?;
        return Ok((content, hashers.finish()));
    }
    let is_ranged = len.saturating_mul(number) <= RANGED_OBJECT_BYTES;
    let writer = writer.with_extent_bytes(if is_ranged { RANGED_EXTENT_BYTES } else { EXTENT_BYTES });
    let (queue, blocks) = mpsc::channel(HASH_QUEUE_BLOCKS);
    let share = call.session.share();
    let digests = share.spawn(hash(share.clone(), hashers, blocks, len));
    let content = write(call, writer.with_copies_to(queue), data).await?;
    Ok((content, digests.await.map_err(|_| FileError::Interrupted)???))
}

/// A task that the receiver wakes mostly runs on its worker, in turn with it. So a long stream is hashed on a thread
/// of its own, whenever the tenant's one turn at that is free.
async fn hash(
    share: Share,
    mut hashers: Hashers,
    mut blocks: mpsc::Receiver<Bytes>,
    len: u64,
) -> Result<Digests> {
    while let Some(first) = blocks.recv().await {
        let turn = (len > 2 * EXTENT_BYTES as u64).then(|| share.long_turn().now_or_never()).flatten();
        let Some(turn) = turn else {
            hashers.update_in_steps(&first).await;
            continue;
        };
        let job = move || {
            let waiting = std::iter::from_fn(|| blocks.try_recv().ok());
            std::iter::once(first)
                .chain(waiting)
                .take(HASH_TURN_BLOCKS)
                .for_each(|block| hashers.update(&block));
            (hashers, blocks)
        };
        (hashers, blocks) = Arc::new(turn).compute(job).await?;
    }
    Ok(hashers.finish())
}

async fn write(call: &Call, mut writer: Writer, data: impl Stream<Item = Result<Bytes>>) -> Result<Content> {
    let mut data = pin!(data);
    while let Some(piece) = data.next().await {
        writer.write(piece?).await.map_err(of_staging)?;
        call.keep_watch().await;
    }
    writer.finish().await.map_err(of_staging)
}

/// An upload that cannot fit is refused by a transaction. One that is refused here is crowded out by others, such as
/// an earlier try whose connection is dead and not yet known to be.
fn of_staging(error: FileError) -> Failure {
    match error {
        FileError::Tenant(Error::Quota) => {
            unavailable("TRYAGAIN", "the tenant's unfinished uploads fill its quota").into()
        }
        other => other.into(),
    }
}
