//! Deletes the extents that truncations and removals have marked as garbage, in small transactions.

use bytes::Bytes;
use futures::future::try_join_all;
use keelbox_region::{Space, Txn};

use super::{
    EXTENT_BYTES, FileError, FileTxn, Files,
    extents::{Extents, MARKS},
};

/// The work of one transaction, in each layer. It fits in one slice of processor time.
const STEP_EXTENTS: usize = 256;
/// Steps wait for the ledger together, up to this many.
const MAX_STEPS_AT_ONCE: usize = 64;

impl Files {
    /// Gives back the space of all that [`Extents::truncate`] has left as garbage, and says whether there was any.
    ///
    /// [`Files::transact`] calls it when it is needed. If it is cut short, the next call goes on from there.
    pub async fn collect_garbage(&self) -> Result<bool, FileError> {
        let mut steps = 1;
        loop {
            let mut pending = Vec::new();
            for _ in 0..steps {
                let step = |txn: &mut Txn| FileTxn::run(txn, Default::default(), |txn| step(txn.records()));
                let submitted = self.session.submit(step).await;
                pending.push(async { submitted.await? });
                tokio::task::yield_now().await;
            }
            if try_join_all(pending).await?.contains(&false) {
                return Ok(steps > 1);
            }
            steps = (steps * 2).min(MAX_STEPS_AT_ONCE);
        }
    }
}

impl FileTxn<'_, '_> {
    /// Whether [`Files::collect_garbage`] has anything to do.
    pub fn has_garbage(&mut self) -> Result<bool, FileError> {
        Ok(first_mark(self.records())?.is_some())
    }
}

fn first_mark(txn: &mut Txn) -> Result<Option<Bytes>, FileError> {
    let (from, until) = ([&MARKS[..], &[0]].concat(), (u64::from_be_bytes(MARKS) + 1).to_be_bytes());
    Ok(txn.scan_range(Space::Extents, &from, Some(&until), 1)?.pop().map(|(mark, _)| mark))
}

/// Whether there was garbage.
fn step(txn: &mut Txn) -> Result<bool, FileError> {
    let Some(mark) = first_mark(txn)? else { return Ok(false) };
    Extents::open(txn, &mark[MARKS.len()..], EXTENT_BYTES)?.collect(STEP_EXTENTS)?;
    Ok(true)
}
