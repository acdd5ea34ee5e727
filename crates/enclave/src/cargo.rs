//! The commits that rode with a head's anchors, and that no holder may have yet.
//!
//! The ledger lets a commit go only once the holders have it. So whoever reads the cargo first, and asks the holders
//! afterwards, finds every byte of the head's version. In the other order it could miss a commit in both places.

use keelbox_chain::{Head, Version};
use keelbox_machine::planted::{self, Bug};
use keelbox_store::{Chunk, Folder, Mismatch, Want, unpack_cargo};

use crate::{Env, Error};

/// Oldest first. The folder authenticates each chunk.
#[derive(Default)]
pub struct Cargo(Vec<Chunk>);

impl Env {
    /// What the ledger keeps now, if that has `head`'s own commit.
    ///
    /// If the chain has moved on from `head`, the holders have the rest of its commits.
    pub async fn cargo(&self, head: &Head) -> Result<Cargo, Error> {
        let name = &head.descriptor().name;
        let parcels = self.await_ledger(name, self.ledger.cargo_of(name, head.tenant())).await?;
        let chunks = Vec::from_iter(parcels.iter().filter_map(|parcel| unpack_cargo(parcel)).flatten());
        // A restore or a reinstatement inherits the cargo of another version, which may lie earlier in the same segment.
        let Version { segment, offset, .. } = head.version();
        let has_its_commit =
            |chunk: &Chunk| chunk.segment == segment && (chunk.offset..chunk.end()).contains(&offset);
        Ok(if chunks.iter().any(has_its_commit) { Cargo(chunks) } else { Cargo::default() })
    }

    /// Writes and syncs as much of the cargo as follows on from what the folder has, even if it seems to be there.
    pub async fn stow(&self, Cargo(chunks): &Cargo, folder: &Folder) -> Result<(), Error> {
        if chunks.is_empty() || planted::is_on(Bug::BootSkipsCargo) {
            return Ok(());
        }
        let (target, chunks) = (folder.clone(), chunks.clone());
        let added = self.machine.blocking(move || target.extend(&chunks)).await;
        self.metrics.cargo_bytes.inc_by(added.map_err(|error| self.disk_error(folder.name(), error.into()))?);
        Ok(())
    }
}

impl Cargo {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What is left to ask the holders for. To ask for more would mean waiting for an owner that is lost.
    pub(crate) fn leaves(&self, mismatch: &Mismatch) -> Option<Mismatch> {
        let before_cargo = |want: &Want| {
            let first = self.0.iter().find(|chunk| chunk.segment == want.segment);
            let end = first.map_or(want.end, |chunk| want.end.min(chunk.offset));
            (first.is_none() || want.offset < end).then_some(Want { end, ..*want })
        };
        let wants = Vec::from_iter(mismatch.wants.iter().filter_map(before_cargo));
        (!wants.is_empty()).then_some(Mismatch { wants, ..*mismatch })
    }
}
