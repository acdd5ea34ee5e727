//! Listing, verifying and reading back. A reader takes no lock: if a pruning moves what it is reading, it looks again.

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use keelbox_admin::{Code, Contents};
use keelbox_chain::{Point, SegmentId, TenantId, TenantName};
use keelbox_enclave::admin::Source;
use keelbox_region::Chunk;

use crate::{
    Fault, Shard,
    format::{Entry, Key, Piece},
    history::{HISTORIES_AT_ONCE, History, needed},
    packs::Packs,
};

/// What the index says of a tenant. Times are the ledger's, in milliseconds.
pub struct Summary {
    pub name: TenantName,
    pub id: TenantId,
    pub newest: Option<u64>,
    pub deleted_at: Option<u64>,
}

/// The points of all the tenants that have had one name.
pub struct Found {
    pub(crate) packs: Packs,
    histories: Vec<History>,
}

#[derive(Default)]
pub struct Verified {
    pub tenants: usize,
    pub points: usize,
    pub bytes: u64,
    pub faults: Vec<(TenantName, Fault)>,
}

impl Summary {
    fn of((name, id): Key, entry: &Entry) -> Self {
        Self { name, id, newest: entry.newest.map(|(_, time)| time), deleted_at: entry.deleted_at }
    }
}

impl Shard {
    /// In the order of their names.
    pub fn tenants(&self) -> impl Iterator<Item = Summary> {
        self.entries.iter().map(|(key, entry)| Summary::of(key.clone(), entry))
    }

    pub fn tenants_named(&self, name: &TenantName) -> impl Iterator<Item = Summary> {
        self.named(name).into_iter().map(|(key, entry)| Summary::of(key, &entry))
    }

    pub async fn find(&self, name: &TenantName) -> Result<Found, Fault> {
        let (Packs { archive, shard }, mut tenants) = (&self.packs, self.named(name));
        loop {
            match self.packs.histories(&tenants).await.into_iter().collect() {
                Ok(histories) => return Ok(Found { packs: self.packs.clone(), histories }),
                Err(fault) => {
                    tenants = Some(archive.shard(*shard).await?.named(name))
                        .filter(|it| *it != tenants)
                        .ok_or(fault)?
                }
            }
        }
    }

    /// Reads every byte of every point, or of one name's, and adds to `verified`.
    pub async fn verify(mut self, name: Option<&TenantName>, verified: &mut Verified) -> Result<(), Fault> {
        let mut keys =
            Vec::from_iter(self.entries.keys().filter(|key| name.is_none_or(|name| key.0 == *name)).cloned());
        while !keys.is_empty() {
            let batch = keys.split_off(keys.len().saturating_sub(HISTORIES_AT_ONCE));
            let tenants = Vec::from_iter(
                batch.into_iter().filter_map(|key| self.entries.get(&key).map(|it| (key, *it))),
            );
            let outcomes = self.verify_batch(&tenants).await;
            if outcomes.iter().any(Result::is_err) {
                self.refresh().await?;
            }
            for ((key, entry), outcome) in tenants.into_iter().zip(outcomes) {
                match outcome {
                    Ok((points, bytes)) => {
                        (verified.tenants, verified.points, verified.bytes) =
                            (verified.tenants + 1, verified.points + points, verified.bytes + bytes);
                    }
                    Err(_)
                        if self.entries.get(&key) != Some(&entry)
                            && self.was_rewritten(&key, &entry).await =>
                    {
                        keys.push(key)
                    }
                    Err(fault) => verified.faults.push((key.0, fault)),
                }
            }
        }
        Ok(())
    }

    /// Whether the tenant's pages no longer lead back to this one.
    async fn was_rewritten(&self, key: &Key, old: &Entry) -> bool {
        let Some(entry) = self.entries.get(key) else { return true };
        let histories = self.packs.histories(&[(key.clone(), *entry)]).await;
        histories.iter().flatten().any(|history| !history.pages.contains(&old.page))
    }

    /// The points and bytes of each tenant.
    async fn verify_batch(&self, tenants: &[(Key, Entry)]) -> Vec<Result<(usize, u64), Fault>> {
        let histories = self.packs.histories(tenants).await;
        let judge = |(history, (key, entry)): (&Result<History, Fault>, &(Key, Entry))| {
            let page = &history.as_ref().map_err(Fault::clone)?.whole;
            let is_sound = self.packs.archive.shard_of(&key.0) == self.packs.shard
                && page.points.iter().all(|it| it.verify().is_ok());
            let bytes = page.pieces.iter().map(|piece| u64::from(piece.span.len)).sum();
            if is_sound { Ok((page.points.len(), bytes)) } else { Err(self.packs.damaged(&entry.page)) }
        };
        let mut outcomes = Vec::from_iter(histories.iter().zip(tenants).map(judge));
        let mut spans = Vec::new();
        for (place, history) in histories.into_iter().enumerate() {
            spans.extend(history.iter().flat_map(|it| &it.whole.pieces).map(|piece| (piece.span, place)));
        }
        spans.sort_unstable();
        let mut read = self.packs.stream(spans.iter().map(|(span, _)| *span)).zip(stream::iter(spans));
        while let Some((bytes, (_, place))) = read.next().await {
            if let Err(fault) = bytes {
                outcomes[place] = Err(fault);
            }
        }
        outcomes
    }
}

impl Found {
    /// Leaves out the name's other tenants.
    pub fn only(mut self, ids: &[TenantId]) -> Self {
        self.histories
            .retain(|history| history.whole.points.iter().any(|point| ids.contains(&point.head.tenant())));
        self
    }

    /// Oldest first. Their signatures are not checked.
    pub fn points(&self) -> Vec<&Point> {
        let mut histories = Vec::from_iter(self.histories.iter().map(|history| &history.whole.points));
        histories.sort_by_key(|points| points.last().map(|point| point.until));
        histories.into_iter().flatten().collect()
    }

    /// The last point that has no write from after `at`. A point's own `time` names it too, unless that is another's `until`.
    pub fn choose(&self, at: Option<u64>) -> Option<&Point> {
        let time = at.filter(|&at| self.points().iter().all(|point| point.until != at));
        // False clocks can give a later point the time of an earlier one.
        let named = self.points().into_iter().find(|point| Some(point.time) == time);
        let fits = |point: &&Point| at.is_none_or(|at| point.until <= at) || Some(*point) == named;
        // `until` is only a bound, so an earlier point of a tenant can have a later one.
        let lasts = self.histories.iter().filter_map(|history| history.whole.points.iter().rfind(fits));
        lasts.max_by_key(|point| point.until)
    }

    /// Reads one of its points.
    pub fn contents<'a>(&self, point: &Point) -> Result<Contents<'a>> {
        point.verify().context(Code::Damaged.saying("the point is not authentic"))?;
        let pieces = self.pieces_of(point, None)?;
        let reading = Reading {
            packs: self.packs.clone(),
            point: point.clone(),
            bytes: read(&self.packs, &pieces),
            pieces,
            reached: None,
        };
        let chunks = stream::try_unfold(reading, Reading::next).boxed();
        Ok(Contents { source: Source::Point(point.clone()), bytes: point.bytes(), chunks })
    }

    /// Those that end beyond `reached`, the last one first.
    fn pieces_of(&self, point: &Point, reached: Option<(SegmentId, u64)>) -> Result<Vec<Piece>> {
        let history = self.histories.iter().find(|history| history.whole.points.contains(point));
        let history = history.ok_or_else(|| anyhow!("the point has just been thinned out or forgotten"))?;
        let pieces = needed(&history.whole.pieces, &point.needs).into_iter().rev();
        Ok(pieces.filter(|piece| Some((piece.segment, piece.end())) > reached).collect())
    }
}

fn read(packs: &Packs, pieces: &[Piece]) -> BoxStream<'static, Result<Bytes, Fault>> {
    packs.stream(pieces.iter().rev().map(|piece| piece.span))
}

struct Reading {
    packs: Packs,
    point: Point,
    /// Those that are left, the next one last.
    pieces: Vec<Piece>,
    bytes: BoxStream<'static, Result<Bytes, Fault>>,
    reached: Option<(SegmentId, u64)>,
}

impl Reading {
    async fn next(mut self) -> Result<Option<(Chunk, Self)>> {
        while let Some(piece) = self.pieces.pop() {
            match self.bytes.try_next().await {
                Ok(bytes) => {
                    self.reached = self.reached.max(Some((piece.segment, piece.end())));
                    return Ok(bytes
                        .map(|bytes| (Chunk { segment: piece.segment, offset: piece.offset, bytes }, self)));
                }
                Err(fault) => {
                    let shard = self.packs.archive.shard(self.packs.shard).await?;
                    self.pieces = shard
                        .find(&self.point.head.descriptor().name)
                        .await?
                        .pieces_of(&self.point, self.reached)?;
                    if self.pieces.contains(&piece) {
                        return Err(fault.into());
                    }
                    self.bytes = read(&self.packs, &self.pieces);
                }
            }
        }
        Ok(None)
    }
}
