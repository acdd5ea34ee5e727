//! Values that are staged ahead of their transaction, and the limit on the disk that they hold.
//!
//! They count toward the quota only once a commit names them. Until then, or until their files are removed, they count
//! here. An upload keeps all of each segment that it has written to, so it has those to itself and pays for them whole.
//! The next upload can go on in a segment that the last has finished with.
//!
//! What earlier generations have staged counts for as long as an upload keeps it. Such an upload must be copied before it
//! can be named, so the copies have as much room again.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;

use super::{Region, check_value_len, state::State};
use crate::{
    Blob, Chunk, Error, MAX_VALUE_BYTES,
    blob::Location,
    format::frame::{Kind, OVERHEAD_BYTES},
    segment::Appender,
    store::outlasting::Transfer,
};

/// A stream stages about this many values side by side.
const STREAM_WIDTH: usize = 4;

/// Stands for values that one transaction is to name. Once it is dropped, those that none has named are abandoned.
#[derive(Clone, Default)]
pub struct Upload(Arc<Purpose>);

#[derive(Default, PartialEq, Eq)]
enum Purpose {
    #[default]
    NewValues,
    Copies,
}

impl Upload {
    /// For copies of values that an earlier generation has left.
    pub fn of_copies() -> Self {
        Self(Arc::new(Purpose::Copies))
    }
}

fn is_of_copies(upload: &Weak<Purpose>) -> bool {
    upload.upgrade().is_some_and(|purpose| *purpose == Purpose::Copies)
}

#[derive(Default)]
pub struct Uploads {
    /// By segment.
    claims: BTreeMap<u32, Claim>,
    /// The open segments that no thread is writing to.
    appenders: Vec<Appender>,
    /// What is claimed in the segments that were last given up, whose files may still be there.
    leaving_bytes: u64,
}

#[derive(Default)]
struct Claim {
    /// The last to write to the segment.
    upload: Weak<Purpose>,
    /// The segment's length, with a write that is under way.
    len: u64,
    /// From here on, the bytes are that upload's and are not named.
    settled: u64,
    /// The bytes before those that earlier uploads abandoned.
    abandoned_bytes: u64,
}

impl Claim {
    fn is_under_way(&self) -> bool {
        self.settled < self.len && self.upload.strong_count() > 0
    }

    fn unnamed_bytes(&self) -> u64 {
        self.abandoned_bytes + self.len - self.settled
    }

    fn held_bytes(&self) -> u64 {
        if self.is_under_way() { self.len } else { self.unnamed_bytes() }
    }
}

impl Uploads {
    /// A commit has named values up to `len` of a segment.
    pub fn note_link(&mut self, segment: u32, len: u64) {
        if let Some(claim) = self.claims.get_mut(&segment) {
            claim.settled = claim.settled.max(len);
        }
        self.claims.extract_if(segment..=segment, |_, claim| claim.unnamed_bytes() == 0).for_each(drop);
    }

    /// These segments are to be removed, and those of the last call have been.
    pub fn note_release(&mut self, segments: impl Iterator<Item = u32>) {
        self.leaving_bytes =
            segments.filter_map(|it| self.claims.remove(&it)).map(|it| it.unnamed_bytes()).sum();
    }

    pub fn close_segments(&mut self, is_closed: impl Fn(&Appender) -> bool) {
        self.appenders.retain(|appender| !appender.segment.is_closed() && !is_closed(appender));
    }

    fn held_bytes(&self) -> u64 {
        self.leaving_bytes + self.claims.values().map(Claim::held_bytes).sum::<u64>()
    }

    fn copied_bytes(&self) -> u64 {
        self.claims.values().filter(|claim| is_of_copies(&claim.upload)).map(Claim::held_bytes).sum()
    }

    fn abandoned(&self) -> impl Iterator<Item = u32> {
        self.claims.iter().filter(|(_, claim)| !claim.is_under_way()).map(|(segment, _)| *segment)
    }
}

impl Region {
    /// Blocking. Writes a value ahead of the transaction that will name it, and returns the chunks to mirror.
    /// Threads that stage at the same time write to separate segments. The space of a blob that is dropped
    /// unnamed is given back.
    pub fn stage(&self, value: Bytes) -> Result<(Blob, Vec<Chunk>), Error> {
        self.stage_pieces(None, value, MAX_VALUE_BYTES).map(|(mut blobs, chunks)| (blobs.remove(0), chunks))
    }

    /// Blocking. [`Region::stage`] for a value that is cut into values of `piece_bytes`, in one write.
    pub fn stage_pieces(
        &self,
        upload: Option<&Upload>,
        value: Bytes,
        piece_bytes: usize,
    ) -> Result<(Vec<Blob>, Vec<Chunk>), Error> {
        check_value_len(value.len())?;
        let headroom = &self.0.folder.store().headroom;
        let _booking = headroom.bookings().book_upload(value.len() as u64);
        headroom.expect(value.len() as u64);
        let pieces = value.len().div_ceil(piece_bytes).max(1);
        let frame_bytes = value.len() + pieces * OVERHEAD_BYTES;
        let upload = upload.map_or_else(Weak::new, |upload| Arc::downgrade(&upload.0));
        let mut appender = self.claim(&mut self.0.state.lock(), upload, frame_bytes as u64)?;
        appender.expect(frame_bytes);
        let append = |number: usize| {
            let piece = &value[number * piece_bytes..value.len().min((number + 1) * piece_bytes)];
            let place = appender.append(Kind::Value, piece);
            Blob(Location::Disk(appender.segment.clone(), place))
        };
        let blobs = (0..pieces).map(append).collect();
        // A neighbour's sync may wait for all that a stream stages side by side.
        let chunks = appender.flush(self.config().sync_bytes / STREAM_WIDTH as u64, false).map_err(
            |error| match error {
                // No version need contain the lost bytes, so this is no reason to refuse the tenant.
                Error::Mismatch(mismatch) => Error::Io(format!("staged bytes are gone: {mismatch}")),
                other => other,
            },
        )?;
        self.0.state.lock().uploads.appenders.extend(appender.if_open());
        self.0.folder.note_if_due();
        Ok((blobs, chunks))
    }

    /// Counts `bytes` more for an upload, and chooses where they go.
    fn claim(&self, state: &mut State, upload: Weak<Purpose>, bytes: u64) -> Result<Appender, Error> {
        if state.room().unclaimed().is_full() {
            return Err(Error::DiskFull);
        }
        state.failure.clone().map_or(Ok(()), Err)?;
        state.uploads.close_segments(|appender| state.table.is_abandoned(appender));
        let limit_bytes = self.0.quota_bytes.saturating_add(self.config().max_segment_bytes);
        let held_bytes =
            self.outlasting_bytes(Transfer::Upload, |_| true) + state.uploads.held_bytes() + bytes;
        let copy_bytes = if is_of_copies(&upload) { limit_bytes } else { state.uploads.copied_bytes() };
        let limit_bytes = limit_bytes.saturating_add(copy_bytes.min(limit_bytes));
        if held_bytes > limit_bytes {
            // What was abandoned beside named values goes only when those are moved.
            let is_kept = |segment: &u32| state.table.rows.get(segment).is_some_and(|row| !row.doomed);
            state.uploads.abandoned().filter(is_kept).for_each(|segment| state.upkeep.condemn(segment));
            return Err(Error::Quota { saw: state.visible() });
        }
        let spare_bytes = self.config().max_segment_bytes / 2 + state.used_bytes_bound() as u64 / 4;
        let Uploads { claims, appenders, .. } = &mut state.uploads;
        let is_own = |claim: &Claim| claim.upload.ptr_eq(&upload);
        let own = |it: &Appender| claims.get(&it.segment.number).is_some_and(is_own);
        let is_free = |it: &Appender| {
            let is_named_next = state.open.links.contains_key(&it.segment.number);
            claims.get(&it.segment.number).is_none_or(|claim| !claim.is_under_way() && !is_named_next)
        };
        // An upload pays for what it finds in a segment, which must not take the room that the quota has left.
        let may_inherit = claims.values().filter(|claim| is_own(claim)).count() < STREAM_WIDTH;
        let inherited_bytes: u64 = claims.values().filter(|it| it.is_under_way()).map(|it| it.settled).sum();
        let spare_bytes = spare_bytes.saturating_sub(inherited_bytes).min(limit_bytes - held_bytes);
        let inherited = |it: &Appender| may_inherit && is_free(it) && it.end() <= spare_bytes;
        let found = appenders.iter().rposition(own).or_else(|| appenders.iter().rposition(inherited));
        let appender = match found {
            Some(index) => appenders.remove(index),
            None => {
                // Otherwise those that are passed over would pile up.
                if let Some(index) = appenders.iter().position(is_free).filter(|_| may_inherit) {
                    appenders.remove(index);
                }
                self.new_appender(state)
            }
        };
        let (claim, start) =
            (state.uploads.claims.entry(appender.segment.number).or_default(), appender.end());
        if claim.len == 0 || !claim.upload.ptr_eq(&upload) {
            *claim = Claim { upload, len: start, settled: start, abandoned_bytes: claim.unnamed_bytes() };
        }
        claim.len += bytes;
        Ok(appender)
    }

    /// Whether [`Region::published`] may soon have segments of an upload to give up, though nothing is published.
    pub fn has_uploads(&self) -> bool {
        let State { uploads, table, .. } = &*self.0.state.lock();
        let is_watched =
            |(segment, claim): (&u32, &Claim)| claim.is_under_way() || !table.rows.contains_key(segment);
        uploads.leaving_bytes > 0 || uploads.claims.iter().any(is_watched)
    }

    /// For a generation that retires: keeps its staged values readable. The blocking job does so against other processes too.
    pub fn keep_uploads_open(&self) -> Option<impl FnOnce() + Send + use<>> {
        let State { uploads, table, .. } = &*self.0.state.lock();
        let claimed = table.all().filter_map(|it| Some((it, uploads.claims.get(&it.number)?)));
        let segments = Vec::from_iter(claimed.map(|(segment, claim)| {
            segment.count_for(Transfer::Upload, claim.held_bytes());
            segment.outlast();
            segment.clone()
        }));
        (!segments.is_empty()).then_some(move || segments.iter().for_each(|segment| segment.keep_open()))
    }

    /// Whether some of the disk that uploads hold is on its way back.
    pub fn has_abandoned_uploads(&self) -> bool {
        let uploads = &self.0.state.lock().uploads;
        uploads.leaving_bytes > 0 || uploads.abandoned().next().is_some()
    }
}
