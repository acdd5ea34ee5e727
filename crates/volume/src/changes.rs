//! What a session does with its volume: changes, confirmations and fetches.
//!
//! A program has moved on by the time its change arrives, so the change must not fail. The client decides `ENOSPC`
//! beforehand, from the room that each reply reports. The host books that much of its disk. Others may use the quota
//! meanwhile, or fill the disk from outside, so changes may overdraw the one and dip into the other's reserve, within bounds.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use keelbox_enclave::{
    Arrived, Error, Session, Space, Txn,
    files::{Content, FileError, View},
};

use crate::{
    holder::{Holder, Mismatch, SessionId},
    layout::{self, EXTENT_BYTES, VolumeId, put},
    onlooker,
    protocol::{
        Change, Edit, Failure, Fetch, Fetched, MAX_FETCHED_HOLES, MAX_ROW_BYTES, Reply, Room, Usage, Verdict,
    },
    room::{Allowance, MAX_GROWTH_BYTES},
    transact,
};

/// A write this large is encrypted and mirrored ahead of its change, side by side with others.
const STAGED_BYTES: usize = 256 << 10;
/// A longer fetch is read after its transaction, side by side with others.
const STREAMED_BYTES: u64 = 256 << 10;
/// A fetch of rows stops after this much, but not before its second row: the client may know the first.
const FETCH_ROWS_BYTES: usize = MAX_ROW_BYTES;

/// The session that a connection speaks for.
#[derive(Clone)]
pub struct Bound {
    pub name: String,
    pub id: VolumeId,
    pub session: SessionId,
    pub is_onlooker: bool,
    /// Its client knows [`Reply::NearQuota`].
    pub offers_rewrites: bool,
    /// And [`Reply::Shared`].
    pub takes_signs: bool,
    pub allowance: Arc<Allowance>,
}

/// A change whose large writes are on disk already.
pub struct Staged {
    change: Change,
    /// One for each edit.
    contents: Vec<Option<Content>>,
}

/// What a fetch's transaction gives.
enum Found {
    Answer(Fetched),
    Unread(View),
}

impl Staged {
    pub fn is_worthwhile(change: &Change) -> bool {
        change
            .edits
            .iter()
            .any(|(_, edit)| matches!(edit, Edit::Write(_, bytes) if bytes.len() >= STAGED_BYTES))
    }

    pub async fn new(session: Session, mut change: Change) -> Result<Self, FileError> {
        let stage = async |edit: &mut Edit| {
            let Edit::Write(_, bytes) = edit else { return Ok(None) };
            if bytes.len() < STAGED_BYTES {
                return Ok(None);
            }
            let mut writer =
                session.files().writer().with_extent_bytes(EXTENT_BYTES).with_len(bytes.len() as u64);
            match async { writer.write(bytes.clone()).await.and(writer.finish().await) }.await {
                // Only the transaction can overdraw the quota, or use the reserve of a full disk.
                Err(FileError::Tenant(Error::Quota | Error::TryAgain(_))) => Ok(None),
                staged => staged.map(Some).inspect(|_| *bytes = Bytes::new()),
            }
        };
        let contents = try_join_all(change.edits.iter_mut().map(|(_, edit)| stage(edit))).await?;
        Ok(Self { change, contents })
    }
}

impl Bound {
    pub fn holder(&self, txn: &mut Txn) -> Result<Option<Holder>, FileError> {
        if self.is_onlooker { onlooker::holder(txn, &self.name, self.id) } else { self.id.holder(txn) }
    }

    pub fn grant_room(&self, txn: &mut Txn) -> Result<Room, FileError> {
        let room = self.allowance.grant(txn, self.id, self.offers_rewrites)?;
        Ok(Room { is_shared: room.is_shared && self.takes_signs, ..room })
    }

    pub fn confirm(&self, txn: &mut Txn, number: u64) -> Result<Reply, FileError> {
        match self.check(txn, |holder| holder.has(self.session, number))? {
            Ok(_) if self.is_onlooker => Ok(Reply::Anchored { applied: 0, room_bytes: 0 }),
            Ok((holder, ())) => Ok(Reply::anchored(holder.applied, self.grant_room(txn)?)),
            Err(reply) => Ok(reply),
        }
    }

    /// Also says whether it has left garbage to collect.
    pub fn apply(&self, txn: &mut Txn, number: u64, staged: &Staged) -> Result<(Reply, bool), FileError> {
        let holder = match self.check(txn, |holder| holder.advance(self.session, number))? {
            Ok((holder, true)) => holder,
            Ok((_, false)) => return Ok((self.confirm(txn, number)?, false)),
            Err(reply) => return Ok((reply, false)),
        };
        let used_before = (!txn.has_room_for(MAX_GROWTH_BYTES)).then(|| txn.used_bytes()).transpose()?;
        txn.waive_quota();
        put(txn, Space::Holders, &self.id.0, &holder)?;
        let left_garbage = self.write(txn, staged)?;
        if let Some(before) = used_before
            && !self.allowance.overdraw(txn, number, before)?
        {
            txn.rollback();
            return Ok((Reply::Failed(Failure::Quota), false));
        }
        Ok((Reply::anchored(holder.applied, self.grant_room(txn)?), left_garbage))
    }

    /// It does not wait at the gate. With one writer, any state that has the session and the change that it
    /// needs gives the right answer; and whatever the program does with it waits for a barrier.
    pub async fn fetch(
        self: Arc<Self>,
        session: &Session,
        arrived: Option<&Arrived>,
        needs: u64,
        fetch: Fetch,
    ) -> Result<Fetched, FileError> {
        let read = move |txn: &mut Txn| match self.holder(txn)? {
            Some(holder) if holder.may_answer(self.session, needs) => self.read(txn, &fetch),
            // Only a reply that has passed the gate may say that the session is over.
            _ => Err(Error::TryAgain("this owner lacks the session's changes".into()).into()),
        };
        match session.read_ungated(arrived, transact(read)).await?? {
            Found::Answer(fetched) => Ok(fetched),
            Found::Unread(view) => Ok(Fetched::Bytes(session.files().load(view).await?)),
        }
    }

    /// Applies `rule` to the volume's holder. A failure is the reply to give.
    fn check<T>(
        &self,
        txn: &mut Txn,
        rule: impl FnOnce(&mut Holder) -> Result<T, Mismatch>,
    ) -> Result<Result<(Holder, T), Reply>, FileError> {
        let Some(mut holder) = self.holder(txn)? else {
            let exists = layout::volume(txn, &self.name)? == Some(self.id);
            return Ok(Err(Reply::Failed(if exists { Failure::Restored } else { Failure::Deleted })));
        };
        Ok(match rule(&mut holder) {
            Ok(verdict) => Ok((holder, verdict)),
            Err(Mismatch::Replaced) if self.is_onlooker => Err(Reply::Failed(onlooker::overtaken())),
            Err(Mismatch::Replaced) => Err(Reply::Failed(Failure::TakenOver)),
            Err(Mismatch::Behind) => Err(Reply::TryAgain("the tenant has booted again".into())),
        })
    }

    fn write(&self, txn: &mut Txn, Staged { change, contents }: &Staged) -> Result<bool, FileError> {
        for (key, value) in &change.rows {
            match value {
                Some(value) => txn.put(Space::Volumes, &self.id.row(key), value.clone())?,
                None => drop(txn.delete(Space::Volumes, &self.id.row(key))?),
            }
        }
        let (mut left_garbage, mut contents) = (false, contents.iter());
        for edits in change.edits.chunk_by(|(one, _), (other, _)| one == other) {
            let mut file = self.id.file(txn, edits[0].0)?;
            for ((_, edit), content) in edits.iter().zip(&mut contents) {
                match (edit, content) {
                    (Edit::Truncate(len), _) => left_garbage |= file.truncate(*len)?,
                    (Edit::Punch(range), _) => file.clear(range)?,
                    (Edit::Write(offset, _), Some(content)) => file.write_content(*offset, content)?,
                    (Edit::Write(offset, bytes), None) => file.write(*offset, bytes)?,
                }
            }
        }
        Ok(left_garbage)
    }

    fn read(&self, txn: &mut Txn, fetch: &Fetch) -> Result<Found, FileError> {
        Ok(Found::Answer(match fetch {
            Fetch::Bytes { file, range } if range.end - range.start > STREAMED_BYTES => {
                return Ok(Found::Unread(self.id.file(txn, *file)?.view(range.clone())?));
            }
            // Inside the transaction, all the extents come from the disk in one job, and not in one each.
            Fetch::Bytes { file, range } => Fetched::Bytes(self.id.file(txn, *file)?.read(range.clone())?),
            Fetch::NextData { file, from } => Fetched::NextData(self.id.file(txn, *file)?.next_data(*from)?),
            Fetch::Holes { file, range } => {
                let holes = self.id.file(txn, *file)?.holes(range.clone())?;
                Fetched::Holes(holes.into_iter().take(MAX_FETCHED_HOLES).collect())
            }
            Fetch::Usage | Fetch::SweptUsage => {
                Fetched::Usage(Usage { used_bytes: txn.used_bytes()?, quota_bytes: txn.quota_bytes() })
            }
            Fetch::Claim { .. } if self.is_onlooker => Fetched::Claim(Verdict::NoRoom),
            Fetch::Claim { bytes } => Fetched::Claim(self.allowance.claim(txn, self.id, *bytes)?),
            Fetch::Rows { from, limit } => {
                let (limit, until) = (usize::from(*limit), self.id.next().row(&[]));
                let found = txn.scan_range(Space::Volumes, &self.id.row(from), Some(&until), limit)?;
                let (mut rows, mut bytes) = (Vec::new(), 0);
                for (key, blob) in &found {
                    bytes += key.len() + blob.len();
                    if bytes > FETCH_ROWS_BYTES && rows.len() >= 2 {
                        break;
                    }
                    rows.push((key.slice(until.len()..), txn.read(blob)?));
                }
                Fetched::Rows { is_end: rows.len() == found.len() && found.len() < limit, rows }
            }
        }))
    }
}

/// The most memory that the answer to a fetch takes.
pub fn fetched_bytes(fetch: &Fetch) -> usize {
    match fetch {
        Fetch::Rows { .. } => 3 * MAX_ROW_BYTES,
        Fetch::Bytes { range, .. } => (range.end - range.start) as usize + 2 * EXTENT_BYTES,
        Fetch::Holes { .. } => MAX_FETCHED_HOLES * size_of::<[u64; 2]>(),
        Fetch::Usage | Fetch::SweptUsage | Fetch::NextData { .. } | Fetch::Claim { .. } => 0,
    }
}
