//! The work that commands leave for later: starting lifetimes, deleting expired keys and the members of large
//! collections, and the rest of a large `FLUSHDB`.
//!
//! All of it is listed in the region, so it survives a crash. An [`Agenda`] only says where to look, which saves
//! passing over what has just been deleted.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelbox_enclave::{
    Blob, COMMIT_WINDOW,
    Space::{self, Due, Flush, KeyMeta, Records},
    TxnError,
    records::{DUE_EXPIRY, DUE_MEMBERS, DUE_START, Members, pack},
};

use super::{
    Deadline, Expiry, HasMeta, Keyspace, Meta, Result, Wait, after_prefix,
    collection::{unpack, unreadable},
};

/// A write that finds no room looks at so many of the lifetimes that have no deadline yet. Any further one may have ended.
const UNSTARTED_LOOKS: usize = 64;

/// The earliest work of each kind that may be left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Agenda {
    /// A generation and a ticket.
    pub unstarted: Option<(u64, u64)>,
    pub deadline: Option<u64>,
    /// Members of deleted collections, or an unfinished `FLUSHDB`.
    pub has_garbage: bool,
}

/// The keys in `Due` at which the last step stopped. Many can share one ticket or one deadline, and the next step
/// would otherwise pass over all those that are done.
#[derive(Clone, Default)]
pub struct Bookmarks {
    by_database: BTreeMap<u8, Bookmark>,
    /// They hold only until two databases are swapped.
    shelves: Option<Bytes>,
}

#[derive(Clone, Default)]
struct Bookmark {
    unstarted: Option<Bytes>,
    expired: Option<Bytes>,
}

/// Where to go on among the keys that start with `prefix`.
fn resume(prefix: Vec<u8>, bookmark: &mut Option<Bytes>) -> Bytes {
    bookmark.take().filter(|key| key.starts_with(&prefix)).unwrap_or_else(|| prefix.into())
}

impl Agenda {
    pub const EVERYTHING: Self = Self { unstarted: Some((0, 0)), deadline: Some(0), has_garbage: true };

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn merge(&mut self, other: Self) {
        self.unstarted = self.unstarted.into_iter().chain(other.unstarted).min();
        self.deadline = self.deadline.into_iter().chain(other.deadline).min();
        self.has_garbage |= other.has_garbage;
    }

    pub(super) fn note(&mut self, expiry: Expiry) {
        match expiry {
            Expiry::Never => {}
            Expiry::At(time) => self.merge(Self { deadline: Some(time), ..Self::default() }),
            Expiry::After { generation, ticket, millis, latest_start } => {
                let date = latest_start.unwrap_or(0).saturating_sub(COMMIT_WINDOW.as_millis() as u64);
                let deadline = Some(date.saturating_add(millis));
                self.merge(Self { unstarted: Some((generation, ticket)), deadline, has_garbage: false })
            }
        }
    }
}

impl Keyspace<'_, '_> {
    /// Does up to `limit` items of each kind of work, and says whether more is due already. What is left goes into
    /// [`Keyspace::agenda`].
    pub fn tidy(&mut self, agenda: Agenda, bookmarks: &mut Bookmarks, limit: usize) -> Result<bool> {
        let shelves = self.txn.get(Space::Shelves, b"")?;
        if bookmarks.shelves != shelves {
            *bookmarks = Bookmarks { shelves, ..Bookmarks::default() };
        }
        let (databases, mut left, mut has_more) = (self.txn.databases_with(Due), Agenda::default(), false);
        for &database in &databases {
            let (bookmark, share) =
                (bookmarks.by_database.entry(database).or_default(), limit.div_ceil(databases.len()));
            has_more |= self.within(database, |keys| keys.tidy_one(agenda, bookmark, share))?;
            left.merge(std::mem::take(&mut self.agenda));
        }
        left.has_garbage |= self.delete_flushed(4 * limit)?;
        self.agenda = left;
        Ok(has_more || left.has_garbage)
    }

    fn tidy_one(&mut self, agenda: Agenda, bookmarks: &mut Bookmark, limit: usize) -> Result<bool> {
        let mut has_more = false;
        if let Some((generation, ticket)) = agenda.unstarted {
            has_more |= self.start_lifetimes(generation, ticket, &mut bookmarks.unstarted, limit)?;
        }
        // A lifetime that has just been started may end before the bookmark.
        bookmarks.expired.take_if(|_| self.agenda.deadline.is_some_and(|new| Some(new) <= agenda.deadline));
        if let Some(deadline) = self.agenda.deadline.take().into_iter().chain(agenda.deadline).min() {
            has_more |= self.delete_expired(deadline, &mut bookmarks.expired, limit)?;
        }
        if agenda.has_garbage {
            self.agenda.has_garbage |= self.delete_garbage(4 * limit)?;
        }
        Ok(has_more || self.agenda.has_garbage)
    }

    fn start_lifetimes(
        &mut self,
        generation: u64,
        ticket: u64,
        bookmark: &mut Option<Bytes>,
        limit: usize,
    ) -> Result<bool> {
        let from = resume(pack(DUE_START, &[generation, ticket], b""), bookmark);
        let rows = self.txn.scan_range(Due, &from, Some(&[DUE_START + 1]), limit + 1)?;
        for (index, (due, _)) in rows.iter().enumerate() {
            let (_, key) = unpack::<2>(&due[1..])?;
            let Some(meta) = self.listed_meta(due, key)? else { continue };
            match self.deadline(meta.expiry)? {
                Deadline::At(time) if index < limit => {
                    self.change_meta(key, meta, Meta { expiry: Expiry::At(time), ..meta })?
                }
                _ => {
                    self.agenda.note(meta.expiry);
                    *bookmark = Some(due.clone());
                    return Ok(index == limit);
                }
            }
        }
        if rows.len() > limit {
            self.agenda.unstarted = Some((generation, ticket));
        }
        Ok(rows.len() > limit)
    }

    fn delete_expired(&mut self, deadline: u64, bookmark: &mut Option<Bytes>, limit: usize) -> Result<bool> {
        let from = resume(pack(DUE_EXPIRY, &[deadline], b""), bookmark);
        if deadline >= self.heard() || self.txn.is_still() {
            self.agenda.note(Expiry::At(deadline));
            return Ok(false);
        }
        let due_until = pack(DUE_EXPIRY, &[self.heard()], b"");
        let mut rows = self.txn.scan_range(Due, &from, Some(&due_until), limit + 1)?;
        let has_more = rows.len() > limit;
        let next = if has_more { rows.pop() } else { self.txn.scan(Due, &due_until, 1)?.pop() };
        if let Some((due, _)) = next {
            self.agenda.note(unpack(&due[1..]).map(|([time], _)| Expiry::At(time))?);
            *bookmark = Some(due);
        }
        if !rows.is_empty() {
            self.txn.hide_expired();
        }
        self.tidily(|keys| keys.delete_listed(&rows))?;
        Ok(has_more)
    }

    /// Deletes the keys of these rows of `Due`. They lie all over the tree, so all are looked up before any is
    /// deleted, which lets several threads share the lookups.
    fn delete_listed(&mut self, rows: &[(Bytes, Blob)]) -> Result<()> {
        let keys = rows.iter().map(|(due, _)| Ok(unpack::<1>(&due[1..])?.1)).collect::<Result<Vec<_>>>()?;
        self.txn.read_ahead(KeyMeta, keys.iter().copied())?;
        let metas = rows.iter().zip(&keys).map(|((due, _), key)| self.listed_meta(due, key));
        let metas = metas.collect::<Result<Vec<_>>>()?;
        self.txn.measure_ahead(Records, keys.iter().copied())?;
        let sizes = keys.iter().map(|key| self.txn.size(Records, key)).collect::<Result<Vec<_>, _>>()?;
        for ((key, meta), size) in keys.into_iter().zip(metas).zip(sizes) {
            if let Some(meta) = meta {
                self.make_plain(key, meta)?;
                self.txn.replace(Records, key, size, None)?;
            }
        }
        Ok(())
    }

    /// The meta of a key that is listed at `due`. A listing that it does not bear out is deleted.
    fn listed_meta(&mut self, due: &[u8], key: &[u8]) -> Result<Option<Meta>> {
        let meta = self.stored_meta(key)?;
        if meta.expiry.due_key(key).as_deref() == Some(due) {
            return Ok(Some(meta));
        }
        self.txn.delete(Due, due)?;
        Ok(None)
    }

    /// The keys that have expired and are still stored, among the first `limit` of each list.
    pub(super) fn expired_keys(&mut self, limit: usize) -> Result<Vec<Bytes>> {
        let (mut keys, until) = (Vec::new(), pack(DUE_EXPIRY, &[self.heard()], b""));
        for (due, _) in self.txn.scan_range(Due, &[DUE_EXPIRY], Some(&until), limit)? {
            keys.push(due.slice_ref(unpack::<1>(&due[1..])?.1));
        }
        for (due, _) in self.txn.scan_range(Due, &[DUE_START], Some(&[DUE_START + 1]), limit)? {
            let key = due.slice_ref(unpack::<2>(&due[1..])?.1);
            let expiry = self.stored_meta(&key)?.expiry;
            keys.extend(
                matches!(self.deadline(expiry), Ok(Deadline::At(time)) if time < self.heard()).then_some(key),
            );
        }
        Ok(keys)
    }

    /// Has a write that is past the quota wait, and not fail, while dead data takes some of that. It waits for one sweep at most, or
    /// keys that keep being renewed, or keep ending, would hold it for ever.
    pub(super) fn await_swept_room(&mut self) -> Result<()> {
        if self.moment.is_swept || !self.txn.may_grow() || self.txn.has_room_for(0) {
            return Ok(());
        }
        let Err(refusal @ TxnError::Quota { .. }) = self.txn.admit() else { return Ok(()) };
        // What it would itself leave dead is alive until it has run.
        self.txn.rollback();
        self.has_meta = HasMeta::Yes;
        let mut has_dead_data = !self.txn.scan(Flush, b"", 1)?.is_empty();
        for database in self.txn.databases_with(Due) {
            has_dead_data = has_dead_data || self.within(database, Self::may_have_dead_data)?;
        }
        Err(if has_dead_data { Wait::Sweep.into() } else { refusal.into() })
    }

    fn may_have_dead_data(&mut self) -> Result<bool> {
        let mut listed =
            |kind, limit| self.txn.scan_range(Due, &[kind], Some(&[kind + 1]), limit).map(|it| it.len());
        Ok(listed(DUE_MEMBERS, 1)? > 0
            || listed(DUE_START, UNSTARTED_LOOKS + 1)? > UNSTARTED_LOOKS
            || !self.expired_keys(UNSTARTED_LOOKS)?.is_empty())
    }

    /// Says whether there may be more.
    fn delete_garbage(&mut self, mut limit: usize) -> Result<bool> {
        let marks = self.txn.scan_range(Due, &[DUE_MEMBERS], Some(&[DUE_MEMBERS + 1]), 16)?;
        for (mark, progress) in &marks {
            let (members, part) = Members::listed_at(mark).ok_or_else(unreadable)?;
            let from = members.key(part.max(&self.txn.read(progress)?));
            let to = after_prefix(part).map_or_else(|| members.end(), |end| members.key(&end));
            match self.delete_some(members.space, &from, Some(&to), &mut limit)? {
                Some(next) => {
                    return Ok(self.txn.put(Due, mark, next.slice(size_of::<u64>()..)).map(|()| true)?);
                }
                None => self.txn.delete(Due, mark)?,
            };
        }
        Ok(!marks.is_empty())
    }

    /// Deletes entries of a range until `limit` is used up, and returns the first that is left.
    pub(super) fn delete_some(
        &mut self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        limit: &mut usize,
    ) -> Result<Option<Bytes>> {
        let mut rows = self.txn.scan_range(space, from, to, *limit + 1)?;
        let next = if rows.len() > *limit { rows.pop().map(|(key, _)| key) } else { None };
        if let (Some((first, _)), Some((last, _))) = (rows.first(), rows.last()) {
            *limit -= self.txn.delete_range(space, first, &super::after(last), rows.len())?;
        }
        Ok(next)
    }

    /// How many keys have not expired, and how many of those will.
    pub fn count(&mut self) -> Result<(u64, u64)> {
        if !self.has_meta()? || self.count_expiring()? == 0 {
            return Ok((self.txn.count(Records)?, 0));
        }
        if self.txn.has_deadline_in_doubt(self.now()?)? {
            return Err(Wait::Time.into());
        }
        let mut expired = self.txn.count_expired()?;
        // The newest lifetimes are not listed by their deadlines yet.
        for (due, _) in self.txn.scan_range(Due, &[DUE_START], Some(&[DUE_START + 1]), usize::MAX)? {
            let (_, key) = unpack::<2>(&due[1..])?;
            let meta = self.stored_meta(key)?;
            match self.is_alive(meta.expiry)? {
                true => {}
                false if self.could_return(meta) => self.remove_expired(key, meta)?,
                false => expired += 1,
            }
        }
        Ok((self.txn.count(Records)?.saturating_sub(expired), self.count_expiring()?.saturating_sub(expired)))
    }

    fn count_expiring(&mut self) -> Result<u64> {
        let garbage = self.txn.scan_range(Due, &[DUE_MEMBERS], Some(&[DUE_MEMBERS + 1]), usize::MAX)?;
        Ok(self.txn.count(Due)?.saturating_sub(garbage.len() as u64))
    }
}
