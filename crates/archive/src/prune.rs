//! Dropping old points and forgotten tenants, and getting their space back.
//!
//! A pruning goes through a shard's tenants twice, in steps between which points are made as usual. It first counts what
//! is live in each pack. It then writes each history as one page, and moves what is live out of the emptiest packs.
//!
//! A new page points only at new packs, and at what its tenant pointed at before. So a pack from before the pruning,
//! to which its last manifest does not lead, is dead for good, whoever else is writing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use keelbox_chain::{TenantId, TenantName};
use tokio::time::{Duration, Instant, sleep};

use crate::{
    Archive, Fault, Retention, Shard,
    format::{self, Entry, Key, PackId, Page, Piece},
    history::{HISTORIES_AT_ONCE, History, needed},
    shard::Draft,
};

/// Neighbours that are both smaller are joined, or a slow writer would gather a piece for every point.
const SMALL_PIECE_BYTES: u32 = 4 << 10;
const JOINED_PIECE_BYTES: usize = 1 << 20;
/// A step is lost if an archiver commits first, so those outside its turns are short.
const SHORT_STEP: Duration = Duration::from_millis(500);
/// The most passes that a shard gets in one round, while the store is short of room.
const MAX_PASSES: usize = 32;
/// How often `forget` waits for room that is not there, and for how long each time.
const ROOM_WAITS: (usize, Duration) = (20, Duration::from_millis(500));

pub(crate) struct Pruning {
    /// The rule and the time. Without them every point stays.
    thinning: Option<(Retention, u64)>,
    /// The manifest that it began with.
    began: u64,
    /// The size and the live bytes of each pack from before that.
    packs: BTreeMap<PackId, (u64, u64)>,
    tainted: BTreeSet<PackId>,
    /// The packs to be emptied. `None` until all is counted.
    doomed: Option<BTreeSet<PackId>>,
    /// The last tenant that has had its turn.
    after: Option<Key>,
    /// The last manifest that it has seen.
    latest: u64,
    is_settled: bool,
    /// The live bytes that it may move. Once the packs are doomed, those that the next may.
    budget: u64,
    /// It has left packs alone for its budget's sake.
    has_put_off: bool,
}

/// One tenant's turn.
struct Turn {
    key: Key,
    entry: Entry,
    /// `None` if nothing is to stay.
    page: Option<Page>,
    /// The packs that have bytes of a tenant which has run out. Nothing else will remember them.
    tainted: BTreeSet<PackId>,
    has_changed: bool,
}

impl Pruning {
    pub async fn begin(shard: &Shard, thinning: Option<(Retention, u64)>) -> Result<Self, Fault> {
        let (began, tainted) = (shard.manifest.number, shard.manifest.tainted.clone());
        let packs = shard.packs.sizes().await?.into_iter().map(|(id, size)| (id, (size, 0)));
        let packs = packs.filter(|(id, _)| id.manifest <= began).collect();
        Ok(Self {
            thinning,
            began,
            packs,
            tainted,
            doomed: None,
            after: None,
            latest: began,
            is_settled: true,
            budget: u64::MAX,
            has_put_off: false,
        })
    }

    /// Prunes in a store that has only so much `room`. Each pass empties a few packs, which makes room for more.
    pub async fn in_passes(shard: &mut Shard, thinning: (Retention, u64), room: u64) -> Result<(), Fault> {
        let mut budget = room / 2;
        for _ in 0..MAX_PASSES {
            let mut pass = Self { budget, ..Self::begin(shard, Some(thinning)).await? };
            while !pass.step(shard, Instant::now() + SHORT_STEP).await? {}
            if !pass.has_put_off {
                break;
            }
            budget = pass.budget;
        }
        Ok(())
    }

    /// Works until about `until`, and says whether it is done. After a failure it can go on with the shard refreshed.
    pub async fn step(&mut self, shard: &mut Shard, until: Instant) -> Result<bool, Fault> {
        // An archive that was put back to an older state has tenants that point at other packs.
        if shard.manifest.number < self.latest {
            return Ok(true);
        }
        self.is_settled &=
            std::mem::replace(&mut self.latest, shard.manifest.number) == shard.manifest.number;
        let (mut draft, mut after) = (shard.draft(), self.after.clone());
        let is_through = loop {
            let turns = self.next_turns(shard, &after).await?;
            after = turns.last().map(|turn| turn.key.clone());
            match &self.doomed {
                Some(_) if turns.is_empty() => break true,
                Some(doomed) => rewrite(shard, &mut draft, turns, doomed).await?,
                None => {
                    self.count(&turns);
                    self.after = after.clone();
                }
            }
            if Instant::now() >= until {
                break false;
            }
        };
        draft.merges_all = is_through && shard.manifest.runs.iter().any(|run| !self.spares(run.pack));
        if draft.merges_all || !draft.changes.is_empty() {
            shard.commit(draft).await?;
            self.latest = shard.manifest.number;
        }
        if !is_through {
            self.after = after;
            return Ok(false);
        }
        self.after = shard.entries.last_key_value().map(|(key, _)| key.clone());
        self.finish(shard).await.map(|()| true)
    }

    fn spares(&self, pack: PackId) -> bool {
        self.doomed.as_ref().is_some_and(|doomed| !doomed.contains(&pack))
    }

    async fn next_turns(&mut self, shard: &Shard, after: &Option<Key>) -> Result<Vec<Turn>, Fault> {
        let rest =
            shard.entries.range((after.as_ref().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let tenants = Vec::from_iter(rest.take(HISTORIES_AT_ONCE).map(|(key, entry)| (key.clone(), *entry)));
        let histories = shard.packs.histories(&tenants).await;
        tenants
            .into_iter()
            .zip(histories)
            .map(|((key, entry), history)| Ok(self.thin(key, entry, history?)))
            .collect()
    }

    fn thin(&mut self, key: Key, entry: Entry, history: History) -> Turn {
        let mut traces = history.traces();
        let History { whole: mut page, pages } = history;
        let before = (page.points.len(), page.pieces.len());
        if let Some((retention, now)) = self.thinning {
            if entry.deleted_at.is_some_and(|since| retention.has_run_out(since, now)) {
                return Turn { key, entry, page: None, tainted: traces, has_changed: true };
            }
            let mut ends = Vec::from_iter(page.points.iter().skip(1).map(|next| next.until)).into_iter();
            page.points.retain(|point| ends.next().is_none_or(|end| retention.keeps(point.until, end, now)));
        }
        page.pieces =
            needed(&page.pieces, page.points.iter().flat_map(|point| &point.needs).chain(page.have()));
        traces.retain(|id| id.manifest > self.began || self.packs.contains_key(id));
        page.traces = traces;
        self.is_settled &= page.points.len() <= 1 && entry.deleted_at.is_none();
        let has_changed = pages.len() > 1 || before != (page.points.len(), page.pieces.len());
        Turn { key, entry, page: Some(page), tainted: BTreeSet::new(), has_changed }
    }

    /// With no more turns, it dooms packs.
    fn count(&mut self, turns: &[Turn]) {
        for turn in turns {
            self.tainted.extend(&turn.tainted);
            let pieces = turn.page.iter().flat_map(|page| &page.pieces).map(|piece| piece.span);
            for span in pieces.chain((!turn.has_changed).then_some(turn.entry.page)) {
                self.packs.entry(span.pack).and_modify(|(_, live)| *live += u64::from(span.len));
            }
        }
        if turns.is_empty() {
            self.doom();
        }
    }

    /// Takes the packs that are tainted or under half live: the emptiest, and then as many as the budget allows.
    fn doom(&mut self) {
        let due =
            self.packs.iter().filter(|(id, (size, live))| *live < size / 2 || self.tainted.contains(id));
        let mut due = Vec::from_iter(due.map(|(id, (size, live))| (*live, *size, *id)));
        due.sort_unstable();
        let mut doomed =
            BTreeSet::from_iter(self.tainted.iter().filter(|id| !self.packs.contains_key(id)).copied());
        let (mut moved, mut freed) = (0, 0);
        for (live, size, id) in due {
            if live > 0 && moved + live > self.budget && (moved > 0 || freed >= live) {
                (self.has_put_off, self.is_settled) = (true, false);
                break;
            }
            (moved, freed) = (moved + live, size.saturating_sub(live).saturating_add(freed));
            doomed.insert(id);
        }
        (self.doomed, self.budget) = (Some(doomed), self.budget.saturating_add(freed / 2));
    }

    async fn finish(&self, shard: &mut Shard) -> Result<(), Fault> {
        let used = shard.packs_in_use().await?;
        if !shard.is_stored(&shard.manifest).await? {
            return Err(Fault::Overtaken);
        }
        let dead = self.packs.keys().filter(|id| !used.contains(id)).copied().collect();
        shard.packs.archive.delete_packs(shard.packs.shard, dead, self.began).await?;
        let mut draft = shard.draft();
        draft.manifest.tainted.retain(|id| id.manifest > self.began || used.contains(id));
        if let Some((_, now)) = self.thinning {
            (draft.manifest.pruned_at, draft.manifest.is_settled) = (now, self.is_settled);
        }
        shard.commit(draft).await.map(drop)
    }
}

/// Moves the pieces that must move, and writes the pages that have changed.
async fn rewrite(
    shard: &Shard,
    draft: &mut Draft,
    mut turns: Vec<Turn>,
    doomed: &BTreeSet<PackId>,
) -> Result<(), Fault> {
    let take =
        |turn: &mut Turn| turn.page.as_mut().map_or(Vec::new(), |page| take_movers(&mut page.pieces, doomed));
    let movers = Vec::from_iter(turns.iter_mut().map(take));
    let mut moved = shard.packs.stream(movers.iter().flatten().map(|piece| piece.span));
    for (Turn { key, mut entry, page, tainted, has_changed }, movers) in turns.into_iter().zip(movers) {
        draft.manifest.tainted.extend(tainted);
        let Some(mut page) = page else {
            draft.changes.insert(key, None);
            continue;
        };
        let mut joined = Vec::new();
        for (at, piece) in movers.iter().enumerate() {
            joined.extend_from_slice(&moved.next().await.expect("each span has its bytes")?);
            let fits = |next: &Piece| {
                piece.adjoins(next) && joined.len() + next.span.len as usize <= JOINED_PIECE_BYTES
            };
            if !movers.get(at + 1).is_some_and(fits) {
                let offset = piece.end().saturating_sub(joined.len() as u64);
                page.pieces.push(Piece {
                    offset,
                    span: draft.packer.add(std::mem::take(&mut joined).into()).await?,
                    ..*piece
                });
            }
        }
        for piece in &page.pieces {
            page.traces.remove(&piece.span.pack);
        }
        if has_changed || !movers.is_empty() || doomed.contains(&entry.page.pack) {
            entry.page = draft.packer.add(format::encode(&page)).await?;
            draft.changes.insert(key, Some(entry));
        }
    }
    Ok(())
}

/// Takes out the pieces that lie in doomed packs, and the small ones that can be joined.
fn take_movers(pieces: &mut Vec<Piece>, doomed: &BTreeSet<PackId>) -> Vec<Piece> {
    let can_join = |a: &Piece, b: &Piece| a.adjoins(b) && a.span.len.max(b.span.len) < SMALL_PIECE_BYTES;
    let (movers, stayers): (Vec<_>, Vec<_>) =
        pieces.chunk_by(can_join).partition(|row| row.len() > 1 || doomed.contains(&row[0].span.pack));
    let movers = movers.concat();
    *pieces = stayers.concat();
    movers
}

/// What [`Archive::forget`] did.
#[derive(Debug, Default)]
pub struct Forgotten {
    pub points: usize,
    /// A damaged page hid where some of the tenant's bytes lie. They go when their packs are next emptied.
    pub is_partial: bool,
    /// The bucket keeps versions of the objects that were deleted.
    pub has_versions: bool,
}

impl Archive {
    /// Erases one tenant, and ends any erasure in its shard that was interrupted. Whatever shares an object with it is first moved.
    pub async fn forget(&self, name: &TenantName, id: Option<TenantId>) -> Result<Forgotten> {
        let (mut shard, mut forgotten) = (self.shard(self.shard_of(name)).await?, Forgotten::default());
        // Forgetting is also the way to be rid of a damaged tenant.
        match shard.catch_up().await {
            Ok(_) | Err(Fault::Damage(..)) => {}
            Err(fault) => return Err(fault.into()),
        }
        let listed = |shard: &Shard| shard.named(name).into_iter().find(|((_, other), _)| Some(*other) == id);
        ensure!(
            listed(&shard).is_some() || !shard.manifest.tainted.is_empty(),
            "the archive has no tenant named {name}{}",
            id.map(|id| format!(" with the id {id}")).unwrap_or_default()
        );
        let (mut pruning, mut budget, mut waits) = (None, u64::MAX, 0);
        let (replaced, size) = (shard.manifest.path(), shard.packs.size().await?);
        while listed(&shard).is_some() || !shard.manifest.tainted.is_empty() {
            // These commits must not pass for any that the ledger has heard of.
            shard.known = shard.manifest.ancestry.is_empty().then(|| shard.manifest.counter());
            let step = async {
                if let Some(tenant) = listed(&shard) {
                    unlist(&mut shard, tenant, &mut forgotten).await?;
                } else if let Some(running) = &mut pruning {
                    if Pruning::step(running, &mut shard, Instant::now() + SHORT_STEP).await? {
                        (budget, pruning) = (running.budget, None);
                    }
                } else {
                    pruning = Some(Pruning { budget, ..Pruning::begin(&shard, None).await? });
                }
                Ok::<_, Fault>(())
            };
            if let Err(fault) = step.await {
                let (known, remain) = (shard.manifest.clone(), || format!("some bytes of {name} may remain"));
                shard.catch_up().await.with_context(remain)?;
                if shard.manifest == known {
                    let room = if fault.may_be_for_room() { self.release_reserve().await.ok() } else { None };
                    // An archiver may have set the room aside again.
                    let room = room.filter(|room| *room > 0 || budget == u64::MAX);
                    if room.is_none() && fault.may_be_for_room() && waits < ROOM_WAITS.0 {
                        // Or it may be using the room, for this very pruning.
                        waits += 1;
                        sleep(ROOM_WAITS.1).await;
                        continue;
                    }
                    (budget, pruning) = (room.ok_or(fault).with_context(remain)? / 2, None);
                }
            }
        }
        // The reserve may now be far too large. An archiver's next round makes the right one.
        if shard.packs.size().await? < size / 2 {
            self.release_reserve().await?;
        }
        Ok(Forgotten { has_versions: self.has_kept(&replaced).await?, ..forgotten })
    }
}

/// Takes a tenant out of the index, and taints the packs that have its bytes.
async fn unlist(shard: &mut Shard, tenant: (Key, Entry), forgotten: &mut Forgotten) -> Result<(), Fault> {
    let (tenants, mut draft) = ([tenant], shard.draft());
    // A commit that fails may have taken effect, and nothing is then left to count.
    *forgotten = Forgotten::default();
    for history in shard.packs.histories(&tenants).await {
        match history {
            Ok(history) => {
                forgotten.points += history.whole.points.len();
                draft.manifest.tainted.extend(history.traces());
            }
            Err(Fault::Damage(..)) => forgotten.is_partial = true,
            Err(fault) => return Err(fault),
        }
    }
    draft.changes.extend(tenants.into_iter().map(|(key, _)| (key, None)));
    shard.commit(draft).await.map(drop)
}
