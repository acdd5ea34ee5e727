//! Writing spans into packs, and reading them back in few requests.

use std::{collections::BTreeMap, mem, ops::Range};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use keelbox_machine::Machine;
use object_store::PutPayloadMut;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{
    Archive, Fault, REQUESTS_AT_ONCE,
    format::{self, DAMAGED, MAX_SPAN_BYTES, PackId, Span},
};

/// A pack is closed once it has this much, and a request takes no more spans.
const PACK_BYTES: usize = 8 << 20;
/// Reading a gap of this size costs less than another request, and so does copying it than another write.
const GAP_BYTES: u64 = 64 << 10;
/// A stream reads this many bytes, or spans, at a time, and as much ahead.
const WINDOW: (u64, usize) = (16 << 20, 256);
pub(crate) const CUT_SHORT: &str = "is cut short";

/// One shard's packs. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Packs {
    pub archive: Archive,
    pub shard: u32,
}

impl Packs {
    /// All that are stored.
    pub async fn sizes(&self) -> Result<BTreeMap<PackId, u64>, Fault> {
        let listed = self.archive.list(&PackId::folder(self.shard)).await?;
        Ok(listed.iter().filter_map(|(name, size)| Some((PackId::parse(name)?, *size))).collect())
    }

    pub async fn size(&self) -> Result<u64, Fault> {
        Ok(self.sizes().await?.into_values().fold(0, u64::saturating_add))
    }

    pub async fn are_stored(&self, packs: &[PackId]) -> Result<bool, Fault> {
        let is_stored =
            async |pack: PackId| Ok(self.archive.size_of(&pack.path(self.shard)).await?.is_some());
        let answers = stream::iter(packs.to_vec()).map(is_stored).buffer_unordered(REQUESTS_AT_ONCE);
        answers.try_all(std::future::ready).await
    }

    /// The bytes of each span, checked against its digest.
    pub async fn read(&self, spans: &[Span]) -> Vec<Result<Bytes, Fault>> {
        let mut sorted = Vec::from_iter(spans.iter().copied().zip(0_usize..));
        sorted.sort_unstable();
        let mut requests = Vec::<(Range<u64>, Vec<(Span, usize)>)>::new();
        for (span, place) in sorted {
            let Range { start, end } = span.range();
            match requests.last_mut() {
                Some((range, spans))
                    if spans[0].0.pack == span.pack
                        && start <= range.end + GAP_BYTES
                        && end - range.start <= PACK_BYTES as u64 =>
                {
                    range.end = range.end.max(end);
                    spans.push((span, place));
                }
                _ => requests.push((start..end, vec![(span, place)])),
            }
        }
        // Each has a task, so that digests are checked on several cores.
        let request = |(range, spans)| tokio::spawn(self.clone().request(range, spans));
        let answers = stream::iter(requests).map(request).buffer_unordered(REQUESTS_AT_ONCE);
        let mut read = answers.map(|it| it.expect("a request does not panic")).concat().await;
        read.sort_unstable_by_key(|(place, _)| *place);
        read.into_iter().map(|(_, bytes)| bytes).collect()
    }

    async fn request(
        self,
        range: Range<u64>,
        spans: Vec<(Span, usize)>,
    ) -> Vec<(usize, Result<Bytes, Fault>)> {
        let path = spans[0].0.pack.path(self.shard);
        let all = self.archive.get_range(&path, range.clone()).await;
        let cut = |span: Span| {
            let (all, start) = (all.clone()?, (span.range().start - range.start) as usize);
            let damage = |why| Fault::Damage(path.clone(), why);
            let bytes = all.get(start..start + span.len as usize).ok_or_else(|| damage(CUT_SHORT))?;
            if format::digest(bytes) == span.digest { Ok(all.slice_ref(bytes)) } else { Err(damage(DAMAGED)) }
        };
        spans.into_iter().map(|(span, place)| (place, cut(span))).collect()
    }

    pub async fn read_values<T: DeserializeOwned>(&self, spans: &[Span]) -> Vec<Result<T, Fault>> {
        let decode = |(bytes, span): (Result<Bytes, _>, &Span)| {
            format::decode(&bytes?).ok_or_else(|| self.damaged(span))
        };
        self.read(spans).await.into_iter().zip(spans).map(decode).collect()
    }

    pub fn damaged(&self, span: &Span) -> Fault {
        Fault::Damage(span.pack.path(self.shard), DAMAGED)
    }

    /// As [`read`](Self::read), in bounded memory.
    pub fn stream(&self, spans: impl IntoIterator<Item = Span>) -> BoxStream<'static, Result<Bytes, Fault>> {
        let (mut windows, mut bytes) = (vec![Vec::new()], 0);
        for span in spans {
            let last = windows.len() - 1;
            windows[last].push(span);
            bytes += u64::from(span.len);
            if bytes >= WINDOW.0 || windows[last].len() >= WINDOW.1 {
                windows.push(Vec::new());
                bytes = 0;
            }
        }
        let packs = self.clone();
        let read = move |window: Vec<Span>| {
            let packs = packs.clone();
            async move { packs.read(&window).await }
        };
        stream::iter(windows).map(read).buffered(2).flat_map(stream::iter).boxed()
    }
}

/// Fills the packs of one manifest. Several jobs may add to it at once.
pub(crate) struct Packer {
    packs: Packs,
    open: Mutex<Open>,
}

struct Open {
    id: PackId,
    payload: PutPayloadMut,
    /// Packs that were closed, and are not known to be stored. Any job's spans may be in one.
    unstored: usize,
    stored: Vec<PackId>,
    failure: Option<Fault>,
    bytes: u64,
}

impl Packer {
    pub fn new(packs: Packs, manifest: u64) -> Self {
        let id = new_id(manifest);
        Self {
            packs,
            open: Mutex::new(Open {
                id,
                payload: PutPayloadMut::new(),
                unstored: 0,
                stored: Vec::new(),
                failure: None,
                bytes: 0,
            }),
        }
    }

    /// The span is good only once [`finish`](Self::finish) has succeeded.
    pub async fn add(&self, bytes: Bytes) -> Result<Span, Fault> {
        let len = u32::try_from(bytes.len()).ok().filter(|len| *len <= MAX_SPAN_BYTES);
        let (len, digest) =
            (len.ok_or(Fault::Store("a page or an index is over 1 GiB".into()))?, format::digest(&bytes));
        let span = {
            let open = &mut *self.open.lock();
            open.failure.clone().map_or(Ok(()), Err)?;
            let offset = open.payload.content_length() as u32;
            if u64::from(len) < GAP_BYTES {
                open.payload.extend_from_slice(&bytes)
            } else {
                open.payload.push(bytes)
            }
            open.bytes += u64::from(len);
            Span { pack: open.id, offset, len, digest }
        };
        self.store_if_over(PACK_BYTES - 1).await.map(|()| span)
    }

    /// Gives the packs, and the size of all that was added.
    pub async fn finish(self) -> Result<(Vec<PackId>, u64), Fault> {
        self.store_if_over(0).await?;
        match self.open.into_inner() {
            Open { unstored: 0, stored, bytes, .. } => Ok((stored, bytes)),
            Open { failure, .. } => Err(failure.unwrap_or(Fault::Store("a pack was given up".into()))),
        }
    }

    async fn store_if_over(&self, bytes: usize) -> Result<(), Fault> {
        let (id, payload) = {
            let open = &mut *self.open.lock();
            if open.payload.content_length() <= bytes {
                return Ok(());
            }
            open.unstored += 1;
            let next = new_id(open.id.manifest);
            (mem::replace(&mut open.id, next), mem::take(&mut open.payload).freeze())
        };
        let stored = self.packs.archive.put(&id.path(self.packs.shard), payload).await;
        let (failure, useless) = {
            let open = &mut *self.open.lock();
            match stored {
                Ok(()) => open.stored.push(id),
                Err(fault) => open.failure = Some(fault),
            }
            let Some(failure) = open.failure.clone() else {
                open.unstored -= 1;
                return Ok(());
            };
            (failure, mem::take(&mut open.stored))
        };
        // No manifest will name them, and they may have taken the store's last room.
        let _ = self.packs.archive.delete(useless.iter().map(|it| it.path(self.packs.shard)).collect()).await;
        Err(failure)
    }
}

fn new_id(manifest: u64) -> PackId {
    PackId { manifest, random: u64::from_le_bytes(Machine::os().random()) }
}
