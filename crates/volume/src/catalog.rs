//! A tenant's volumes by name: opening, listing and deleting.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::future::try_join;
use keelbox_enclave::{Session, Space, Txn, files::FileError};
use parking_lot::Mutex;

use crate::{
    changes::Bound,
    claims::Claims,
    holder::{Holder, SessionId},
    layout::{self, FORMAT, Kind, Volume, VolumeId, key, put},
    protocol::{Failure, MAX_VOLUMES, Reply},
    room::Allowance,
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
    claims: &Arc<Claims>,
) -> Result<(Reply, Option<Bound>), FileError> {
    let found = layout::volume(txn, name)?;
    let current = found.map(|id| id.holder(txn)).transpose()?.flatten();
    let holder = match Holder::open(current, session, replaces) {
        Ok(holder) => holder,
        Err(session) => return Ok((Reply::HeldBy { session, is_connected: false }, None)),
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
    let allowance = Allowance::new(false, claims.clone()).into();
    let bound = Bound {
        name: name.into(),
        id,
        session,
        is_onlooker: false,
        offers_rewrites: false,
        takes_signs: false,
        allowance,
    };
    Ok((Reply::anchored(0, bound.grant_room(txn)?), Some(bound)))
}

pub fn resume(
    txn: &mut Txn,
    name: &str,
    session: SessionId,
    is_onlooker: bool,
    claims: &Arc<Claims>,
) -> Result<(Reply, Option<Bound>), FileError> {
    let Some(id) = layout::volume(txn, name)? else { return Ok((Reply::Failed(Failure::Deleted), None)) };
    let allowance = Allowance::new(true, claims.clone()).into();
    let bound = Bound {
        name: name.into(),
        id,
        session,
        is_onlooker,
        offers_rewrites: false,
        takes_signs: false,
        allowance,
    };
    Ok((bound.confirm(txn, 0)?, Some(bound)))
}

pub fn names(txn: &mut Txn) -> Result<Vec<String>, FileError> {
    let (from, until) = (key(Kind::Volume, &[]), key(Kind::Deleted, &[]));
    let found = txn.scan_range(Space::Volumes, &from, Some(&until), MAX_VOLUMES)?;
    Ok(found.iter().map(|(key, _)| String::from_utf8_lossy(&key[1..]).into()).collect())
}

/// The volumes that a connection has been shown, each with the session that it had then.
#[derive(Default)]
pub struct Sighting(Vec<(VolumeId, Option<SessionId>)>);

impl Sighting {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

pub fn list(txn: &mut Txn) -> Result<(Reply, Sighting), FileError> {
    let (names, mut seen) = (names(txn)?, Vec::new());
    for name in &names {
        seen.extend(find(txn, name)?);
    }
    Ok((Reply::Volumes(names), Sighting(seen)))
}

fn find(txn: &mut Txn, name: &str) -> Result<Option<(VolumeId, Option<SessionId>)>, FileError> {
    let Some(id) = layout::volume(txn, name)? else { return Ok(None) };
    Ok(Some((id, id.holder(txn)?.map(|holder| holder.session))))
}

/// Ends the volume at once, if it is as its deleter has `seen` it. So a request that the network has delayed cannot take
/// what a later run has written. [`collect_deleted`] gives the space back.
pub fn delete(txn: &mut Txn, name: &str, seen: &Sighting) -> Result<Reply, FileError> {
    let Some(found @ (id, _)) = find(txn, name)? else { return Ok(Reply::Deleted(false)) };
    if !seen.0.contains(&found) {
        let why = "a run has opened the volume since this command began, so it has not been deleted";
        return Ok(Reply::Failed(Failure::BadRequest(why.into())));
    }
    txn.delete(Space::Volumes, &key(Kind::Volume, name.as_bytes()))?;
    txn.delete(Space::Holders, &id.0)?;
    txn.put(Space::Volumes, &key(Kind::Deleted, &id.0), Default::default())?;
    Ok(Reply::Deleted(true))
}

/// A volume that has been deleted, and still takes space.
pub fn first_deleted(txn: &mut Txn) -> Result<Option<VolumeId>, FileError> {
    let (from, until) = (key(Kind::Deleted, &[]), key(Kind::Row, &[]));
    let Some((mark, _)) = txn.scan_range(Space::Volumes, &from, Some(&until), 1)?.pop() else {
        return Ok(None);
    };
    Ok(Some(VolumeId(mark[1..].try_into().map_err(|_| FileError::UnknownFormat)?)))
}

/// Frees what deleted volumes held. If it is cut short, the next call goes on from there.
pub async fn collect_deleted(session: &Session) -> Result<(), FileError> {
    while let Some(id) = session.transact(transact(first_deleted)).await?? {
        try_join(
            clear(session, Space::Extents, id.files().into(), id.next().files().into()),
            clear(session, Space::Volumes, id.row(&[]).into(), id.next().row(&[]).into()),
        )
        .await?;
        let unmark = move |txn: &mut Txn| Ok(txn.delete(Space::Volumes, &key(Kind::Deleted, &id.0))?);
        session.transact(transact(unmark)).await??;
    }
    Ok(())
}

/// Deletes a range of keys. Each step starts where the last one ended: from the start of the range, it would have to
/// pass every key deleted so far.
async fn clear(session: &Session, space: Space, from: Bytes, until: Bytes) -> Result<(), FileError> {
    let (mut next, mut pending) = (Some(from), VecDeque::new());
    while let Some(from) = next {
        // A step's result comes only with its anchor, and the next cannot wait for that.
        let ended_at = Arc::new(Mutex::new(None));
        let (until, note) = (until.clone(), ended_at.clone());
        let step = move |txn: &mut Txn| {
            let rows = txn.scan_range(space, &from, Some(&until), STEP_KEYS + 1)?;
            txn.delete_range(space, &from, &until, STEP_KEYS)?;
            *note.lock() = rows.get(STEP_KEYS).map(|(key, _)| key.clone());
            Ok(())
        };
        pending.push_back(session.submit(transact(step)).await);
        next = ended_at.lock().take();
        if pending.len() == STEPS_AT_ONCE {
            pending.pop_front().expect("it is not empty").await??;
        }
        keelbox_enclave::pause().await;
    }
    for step in pending {
        step.await??;
    }
    Ok(())
}
