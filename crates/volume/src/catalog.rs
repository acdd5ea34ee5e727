//! A tenant's volumes by name: opening, listing and deleting.

use futures::future::try_join_all;
use keelbox_enclave::{Session, Space, Txn, files::FileError};

use crate::{
    changes::{Bound, room_bytes},
    holder::{Holder, SessionId},
    layout::{self, FORMAT, Kind, Volume, VolumeId, key, put},
    protocol::{Failure, MAX_VOLUMES, Reply},
    transact,
};

/// Keys that one transaction deletes, and how many of those wait for the ledger together.
const STEP_KEYS: usize = 1024;
const STEPS_AT_ONCE: usize = 32;

pub fn open(
    txn: &mut Txn,
    name: &str,
    session: SessionId,
    replaces: Option<SessionId>,
) -> Result<(Reply, Option<Bound>), FileError> {
    let found = layout::volume(txn, name)?;
    let current = found.map(|id| id.holder(txn)).transpose()?.flatten();
    let holder = match Holder::open(current, session, replaces) {
        Ok(holder) => holder,
        Err(current) => return Ok((Reply::HeldBy(current), None)),
    };
    let id = match found {
        // A program must be able to delete files when the quota is used up.
        Some(id) => {
            txn.waive_quota();
            id
        }
        None => {
            let mut counters = layout::counters(txn)?;
            if counters.volumes_made == u32::MAX || names(txn)?.len() == MAX_VOLUMES {
                return Ok((Reply::Failed(Failure::TooManyVolumes), None));
            }
            let id = VolumeId(counters.volumes_made.to_be_bytes());
            counters.volumes_made += 1;
            put(txn, Space::Volumes, &key(Kind::Counters, &[]), &counters)?;
            put(txn, Space::Volumes, &key(Kind::Volume, name.as_bytes()), &Volume { format: FORMAT, id })?;
            id
        }
    };
    put(txn, Space::Holders, &id.0, &holder)?;
    let reply = Reply::Anchored { applied: 0, room_bytes: room_bytes(txn)? };
    Ok((reply, Some(Bound { name: name.into(), id, session })))
}

pub fn resume(txn: &mut Txn, name: &str, session: SessionId) -> Result<(Reply, Option<Bound>), FileError> {
    let Some(id) = layout::volume(txn, name)? else { return Ok((Reply::Failed(Failure::Deleted), None)) };
    let bound = Bound { name: name.into(), id, session };
    Ok((bound.confirm(txn, 0)?, Some(bound)))
}

pub fn names(txn: &mut Txn) -> Result<Vec<String>, FileError> {
    let (from, until) = (key(Kind::Volume, &[]), key(Kind::Deleted, &[]));
    let found = txn.scan_range(Space::Volumes, &from, Some(&until), MAX_VOLUMES)?;
    Ok(found.iter().map(|(key, _)| String::from_utf8_lossy(&key[1..]).into()).collect())
}

/// Ends the volume at once. [`collect_deleted`] gives its space back.
pub fn delete(txn: &mut Txn, name: &str) -> Result<bool, FileError> {
    let Some(id) = layout::volume(txn, name)? else { return Ok(false) };
    txn.delete(Space::Volumes, &key(Kind::Volume, name.as_bytes()))?;
    txn.delete(Space::Holders, &id.0)?;
    txn.put(Space::Volumes, &key(Kind::Deleted, &id.0), Default::default())?;
    Ok(true)
}

/// Frees what deleted volumes held. If it is cut short, the next call goes on from there.
pub async fn collect_deleted(session: &Session) -> Result<(), FileError> {
    let mut steps = 1;
    loop {
        let mut pending = Vec::new();
        for _ in 0..steps {
            let submitted = session.submit(transact(collect_step)).await;
            pending.push(async { submitted.await? });
            keelbox_enclave::pause().await;
        }
        if try_join_all(pending).await?.contains(&false) {
            return Ok(());
        }
        steps = STEPS_AT_ONCE.min(steps * 2);
    }
}

/// Whether there was anything to free.
fn collect_step(txn: &mut Txn) -> Result<bool, FileError> {
    let (from, until) = (key(Kind::Deleted, &[]), key(Kind::Row, &[]));
    let Some((mark, _)) = txn.scan_range(Space::Volumes, &from, Some(&until), 1)?.pop() else {
        return Ok(false);
    };
    let id = VolumeId(mark[1..].try_into().map_err(|_| FileError::UnknownFormat)?);
    let mut left =
        STEP_KEYS - txn.delete_range(Space::Extents, &id.files(), &id.next().files(), STEP_KEYS)?;
    if left > 0 {
        left -= txn.delete_range(Space::Volumes, &id.row(&[]), &id.next().row(&[]), left)?;
    }
    if left > 0 {
        txn.delete(Space::Volumes, &mark)?;
    }
    Ok(true)
}
