//! The owner's side of an archive.
//!
//! Each request names what the archive has, and gets the next bytes of whichever version is then the newest. The reply
//! that completes a version has its point. So segments are held only while one reply is read from the disk: a slow
//! archiver delays no cleaning, and a copy goes on at the next owner.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Extent, Point, TenantId, TenantName};
use keelbox_enclave::{
    Enclave, Error, Pinned, Txn,
    admin::{ArchiveReply, ArchiveRequest, Reached},
};
use keelbox_region::Chunk;
use keelbox_wire::{Link, rpc};
use tokio::sync::Semaphore;

use super::{Caller, backup::next_chunk, changes::Changes, unsealable};

/// A reply takes no more chunks once it has this many bytes.
const COPY_BYTES: usize = 4 << 20;
/// For all archivers together, so that they leave the disk and the cores to the tenants.
const READERS: usize = 2;
/// The ledger is asked for the time first, if what was last heard is older.
const FRESH_TIME: Duration = Duration::from_millis(100);

pub(super) struct Supplier {
    enclave: Enclave,
    changes: Changes,
    readers: Semaphore,
}

impl Supplier {
    pub fn new(enclave: Enclave, changes: Changes) -> Self {
        Self { enclave, changes, readers: Semaphore::new(READERS) }
    }

    pub async fn serve(self: Arc<Self>, caller: Caller, link: Link) {
        // A reply is in memory twice while it is encoded.
        let reply_bytes =
            |request: &_| if matches!(request, ArchiveRequest::Copy { .. }) { 2 * COPY_BYTES } else { 0 };
        rpc::serve_large(link, reply_bytes, |request| self.clone().answer(caller.clone(), request)).await;
    }

    async fn answer(self: Arc<Self>, caller: Caller, request: ArchiveRequest) -> Result<ArchiveReply, Error> {
        match request {
            ArchiveRequest::Changes(cursor) => Ok(self.changes.since(cursor)),
            ArchiveRequest::Copy { name, tenant, have } => {
                caller.confirm(self.enclave.env(), Some(&name)).await?;
                self.copy(&name, tenant, &have).await
            }
            ArchiveRequest::Stored(points) => {
                self.changes.note_stored(points);
                Ok(ArchiveReply::Done)
            }
        }
    }

    async fn copy(&self, name: &TenantName, id: TenantId, have: &[Extent]) -> Result<ArchiveReply, Error> {
        let (env, tenant) = (self.enclave.env(), self.enclave.known(name).ok_or(Error::NoSuchTenant)?);
        let session = tenant.session_without_seat().await?;
        if env.ledger.heard_time(env.ledger.group_of(name)).age() > FRESH_TIME {
            session.now().await?;
        }
        let turn = self.readers.acquire().await;
        let time = session.time();
        let (pinned, needs) = tenant.pin_newest().await?;
        if pinned.head.tenant() != id {
            return Err(Error::NoSuchTenant);
        }
        let (chunks, reached) = self.read(&pinned, &needs, have).await?;
        let (generation, version) = (pinned.head.generation(), pinned.version);
        drop((pinned, turn));
        if reached != needs {
            return Ok(ArchiveReply::Copy(chunks, Reached::Part(reached)));
        }
        let barrier = |txn: &mut Txn| {
            txn.see_everything();
            Ok(())
        };
        let ((), until) = session.submit(barrier).await.timed().await?;
        let (head, _) = tenant.served().await?;
        if head.generation() != generation || head.version().number < version.number {
            return Err(Error::try_again("the tenant has just booted again"));
        }
        // One replica's wrong clock must not date a point far ahead.
        let until =
            if until <= session.time() + keelbox_enclave::MAX_DOUBT { until } else { session.now().await? };
        let key = env.keys.key_of(&head).map_err(unsealable)?;
        let times = [time, until].map(|time| time.as_millis());
        let point = Point::sign(head, version, needs, times, &key.signing_key());
        Ok(ArchiveReply::Copy(chunks, Reached::Point(Box::new(point))))
    }

    /// One reply's chunks, and how much of `needs` there is with those.
    async fn read(
        &self,
        pinned: &Pinned,
        needs: &[Extent],
        have: &[Extent],
    ) -> Result<(Vec<Chunk>, Vec<Extent>), Error> {
        let have = BTreeMap::from_iter(have.iter().map(|extent| (extent.segment, extent.len)));
        let (mut chunks, mut reached, mut bytes) = (Vec::new(), Vec::new(), 0);
        for &Extent { segment, len } in needs {
            let (mut at, mut live) = (have.get(&segment).copied().unwrap_or(0), None);
            while at < len && bytes < COPY_BYTES {
                let chunk = next_chunk(&self.enclave, pinned, segment, at..len, &mut live).await?;
                at = chunk.as_ref().map_or(len, Chunk::end);
                bytes += chunk.as_ref().map_or(0, |chunk| chunk.bytes.len());
                chunks.extend(chunk);
            }
            reached.extend((at > 0).then_some(Extent { segment, len: at.min(len) }));
        }
        Ok((chunks, reached))
    }
}
