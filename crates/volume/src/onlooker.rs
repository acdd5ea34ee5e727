//! A volume as a read-only credential sees it.
//!
//! An onlooker takes the volume from nobody, and its run caches what it reads as if it were the only writer. So it is bound
//! to one state of the volume, which stands in for a session that has made no change. Any change ends that session.

use keelbox_enclave::{Txn, files::FileError};

use crate::{
    holder::{Holder, SessionId},
    layout::{self, VolumeId},
    protocol::{Failure, Reply},
};

/// `None` if the volume has been deleted. It does not reveal the real holder's session, with which a run could be evicted.
pub fn holder(txn: &mut Txn, name: &str, id: VolumeId) -> Result<Option<Holder>, FileError> {
    let state = match id.holder(txn)? {
        Some(Holder { session, applied }) => [&session.0[..], &applied.to_le_bytes()].concat(),
        None if layout::volume(txn, name)? != Some(id) => return Ok(None),
        // A restore leaves no holder, and the next restore may leave other files.
        None => txn.restored_at()?.unwrap_or(txn.generation()).to_le_bytes().into(),
    };
    Ok(Some(Holder { session: SessionId::standing_for(&state), applied: 0 }))
}

/// The answer to an attempt to open the volume: the session to resume.
pub fn open(txn: &mut Txn, name: &str) -> Result<Reply, FileError> {
    let holder = layout::volume(txn, name)?.map(|id| holder(txn, name, id)).transpose()?.flatten();
    Ok(Reply::HeldBy { session: holder.map(|it| it.session), is_connected: false })
}

pub fn overtaken() -> Failure {
    Failure::BadRequest(
        "another run has opened or changed the volume, and a read-only run cannot follow it".into(),
    )
}
