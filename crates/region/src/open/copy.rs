//! Copying a version into fresh segments, perhaps of another tenant, as a restore or a recovery must.
//!
//! A pointer has a segment's number, an offset and a digest of plain text, and none of those depends on a key. So each
//! frame is sealed again at its own offset, and the tree is as good as before. Only commits name ids and ciphertext, and
//! those are folded into the tree. Each offset of a fresh segment is sealed once.

use std::{collections::BTreeSet, mem, sync::Arc};

use bytes::Bytes;
use keelbox_chain::Version;
use keelbox_store::read_exact;
use parking_lot::Mutex;

use super::Opened;
use crate::{
    Chunk, Error, Extent, Folder, Mismatch, MismatchKind, Pins, Region, Space, Txn,
    format::frame::{Cipher, Kind, MAX_FRAME_BYTES, OVERHEAD_BYTES},
    region::table::{Row, Table},
    segment::Segment,
    txn::RESTORED_AT,
};

/// A copy under way. Any number of threads may [work](Self::work) on it, and one must then [finish](Self::finish) it.
pub struct Copying {
    source: Opened,
    target: Folder,
    generation: u64,
    /// The fresh segments, under the numbers of the source's.
    table: Table,
    /// Those that nobody has begun, or the first failure.
    left: Mutex<Result<Vec<Arc<Segment>>, Error>>,
}

impl Opened {
    /// No I/O. The fresh segments will be of `generation`.
    pub fn copy_into(self, target: &Folder, generation: u64) -> Copying {
        let mut table = Table::default();
        table.is_restoring = true;
        for (&number, old) in &self.table.rows {
            let segment = target.new_segment(generation, true);
            let new = table.list(&Segment::new(target, number, Extent { segment, len: 0 }, 0), old.len, 0);
            (new.live_bytes, new.holds_nodes) = (old.live_bytes, old.holds_nodes);
            new.segment.close();
        }
        let left = Mutex::new(Ok(table.all().cloned().collect()));
        Copying { source: self, target: target.clone(), generation, table, left }
    }
}

impl Copying {
    /// More threads than this have nothing to do.
    pub fn segments(&self) -> usize {
        self.table.rows.len()
    }

    /// Blocking. Copies segments until none is left, or one has failed.
    pub fn work(&self) {
        let next = || self.left.lock().as_mut().ok()?.pop();
        if let Err(error) = std::iter::from_fn(next).try_for_each(|segment| self.fill(&segment)) {
            *self.left.lock() = Err(error);
        }
    }

    /// Blocking. Gives a durable version whose number is above `after`, and which has `time` as its [`Txn::restored_at`].
    /// A failure leaves nothing.
    pub fn finish(self, after: u64, time: u64) -> Result<Version, Error> {
        self.work();
        let Self { source, target, generation, table, left } = self;
        let aside = source.aside(generation);
        let mut copy =
            Opened { folder: target, version: Version { number: after, ..Version::EMPTY }, table, ..source };
        // Its sessions are of another history, and their replies are none of a clone's business.
        (copy.tree.folded, copy.docket) = (after, Default::default());
        let copy = copy.begin(generation, u64::MAX);
        left.into_inner().and_then(|_| commit(&copy, time, aside?)).inspect_err(|_| {
            let made = Vec::from_iter(copy.0.state.lock().table.all().map(|segment| segment.id));
            let _ = copy.folder().remove(&made);
        })
    }

    fn fill(&self, new: &Segment) -> Result<(), Error> {
        let (Row { segment: old, len, .. }, store) =
            (&self.source.table.rows[&new.number], self.target.store());
        let (from, to) = (self.source.folder.new_cipher(old.id), self.target.new_cipher(new.id));
        let mismatch = |kind, offset| Mismatch::new(kind, old.id, offset, *len);
        let file = self.source.folder.view(old.id)?.ok_or_else(|| mismatch(MismatchKind::Missing, 0))?;
        let mut live = None::<BTreeSet<u64>>;
        while new.written() < *len {
            let offset = new.written();
            let bytes = read_exact(&*file, offset, MAX_FRAME_BYTES.min((len - offset) as usize))?;
            let mut bytes = bytes.ok_or_else(|| mismatch(MismatchKind::Damaged, offset))?;
            let good = from.reseal(&to, offset, &mut bytes);
            bytes.truncate(good);
            if bytes.is_empty() {
                // A backup leaves out the dead blocks that no holder could read.
                let live = match &mut live {
                    Some(live) => live,
                    none => none.insert(self.source.live_frames(old.id)?),
                };
                let gap = live.range(offset..).next().unwrap_or(len) - offset;
                bytes = filler(&to, offset, gap).ok_or_else(|| mismatch(MismatchKind::Damaged, offset))?;
            }
            store.headroom.claim(bytes.len() as u64)?;
            let chunk = Chunk { segment: new.id, offset, bytes: bytes.into() };
            new.write([&chunk], if chunk.end() < *len { store.config.sync_bytes } else { 0 }, false)?;
        }
        Ok(())
    }
}

/// A frame that nothing points at, for the start of a gap. `None` if the gap has no room for one.
fn filler(cipher: &Cipher, offset: u64, gap_bytes: u64) -> Option<Vec<u8>> {
    let len = if gap_bytes > MAX_FRAME_BYTES as u64 { MAX_FRAME_BYTES / 2 } else { gap_bytes as usize };
    let mut frame = Vec::new();
    cipher.seal(Kind::Value, offset, &vec![0; len.checked_sub(OVERHEAD_BYTES)?], &mut frame);
    Some(frame)
}

/// Makes the copy's one commit. Its checkpoint has the whole tail folded in, so nobody looks for an earlier one.
fn commit(copy: &Region, time: u64, aside: Option<Bytes>) -> Result<Version, Error> {
    fold(copy)?;
    let mark = |txn: &mut Txn<'_>| {
        for (volume, _) in txn.scan(Space::Holders, b"", usize::MAX)? {
            txn.delete(Space::Holders, &volume)?;
        }
        txn.keep_aside(aside.clone())?;
        txn.put(Space::System, RESTORED_AT, Bytes::copy_from_slice(&time.to_le_bytes()))
    };
    let mut pins = Pins::default();
    while let Err(error) = copy.transact(&pins, &mark) {
        if error == Error::Cold { copy.warm(&mark, &mut pins) } else { Err(error) }?;
    }
    copy.0.state.lock().checkpoint.get_or_insert_default();
    copy.persist(copy.seal().as_slice())?;
    copy.folder().remove(&copy.published(u64::MAX))?;
    Ok(copy.0.state.lock().head)
}

fn fold(copy: &Region) -> Result<(), Error> {
    {
        let state = &mut *copy.0.state.lock();
        if state.tail.is_empty() {
            return Ok(());
        }
        let next = state.tail.successor();
        state.folding = Some((mem::replace(&mut state.tail, next), state.head.number));
    }
    // A fold that has begun is due, and waits only for another chore on a full disk.
    let mut chore = copy.chore(false).ok_or(Error::DiskFull)?;
    while !chore.step()?.done {}
    copy.finish(chore);
    Ok(())
}
