//! The owner's side of an archive.
//!
//! Each request names what the archive has, and gets the next bytes of one version. The reply that completes the version
//! has its point. The version is the newest when the copy begins, and is [held](super::holds) until it ends, so a copy ends
//! however fast its tenant writes. If the hold is lost, the copy goes on with the newest version, here or at the next owner.
//!
//! No byte is sent before its version is anchored. A reply may pass over frames that are dead in it, and the archive never
//! asks for those again, so they must be dead in every later version too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Extent, Point, TenantId, TenantName};
use keelbox_enclave::{
    Enclave, Error, LedgerTime, Pinned, Txn,
    admin::{ArchiveReply, ArchiveRequest, Reached},
};
use keelbox_region::Chunk;
use keelbox_wire::{Link, rpc};
use tokio::sync::Semaphore;

use super::{
    Caller,
    backup::next_chunk,
    changes::Changes,
    holds::{Held, Holds, Vouched},
    last_points::LastPoints,
    unsealable,
};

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
    held: Held,
    last_points: LastPoints,
}

impl Supplier {
    pub fn new(enclave: Enclave, changes: Changes) -> Self {
        let last_points = LastPoints::new(enclave.clone(), changes.clone());
        Self { enclave, changes, readers: Semaphore::new(READERS), held: Held::default(), last_points }
    }

    pub async fn serve(self: Arc<Self>, caller: Caller, link: Link) {
        // A reply is in memory twice while it is encoded.
        let reply_bytes = |request: &_| {
            if matches!(request, ArchiveRequest::CopyAt { .. }) { 2 * COPY_BYTES } else { 0 }
        };
        let holds = Arc::new(Holds::new(self.held.clone()));
        let answer = |request| self.clone().answer(caller.clone(), holds.clone(), request);
        rpc::serve_large(link, reply_bytes, answer).await;
    }

    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        holds: Arc<Holds>,
        request: ArchiveRequest,
    ) -> Result<ArchiveReply, Error> {
        match request {
            ArchiveRequest::Changes(cursor) => Ok(self.changes.since(cursor)),
            ArchiveRequest::Copy { .. } | ArchiveRequest::Stored(_) => {
                Err(Error::Refused("this is a request of level 7".into()))
            }
            ArchiveRequest::CopyAt { name, tenant, have, clock } => {
                self.copy(&caller, &holds, &name, tenant, &have, clock).await
            }
            ArchiveRequest::Awaited(archive) => Ok(ArchiveReply::Awaited(self.last_points.awaited(archive))),
            ArchiveRequest::Archivers => Ok(ArchiveReply::Archivers(self.changes.archives())),
            ArchiveRequest::LastPoint { name, tenant, mark, archives } => self
                .last_points
                .ask_for(caller, (name, tenant), mark, &archives)
                .await
                .map(ArchiveReply::LastPoint),
            ArchiveRequest::StoredIn(archive, points) => {
                self.last_points.note_stored(archive, &points);
                self.changes.note_stored(archive, points);
                Ok(ArchiveReply::Done)
            }
            ArchiveRequest::Unserved => {
                let unserved = self.enclave.report().into_iter().filter(|it| it.served.is_none());
                let seen = self.enclave.env().sightings(&Vec::from_iter(unserved.map(|it| it.name)));
                Ok(ArchiveReply::Unserved(seen.into_iter().map(|it| (it.name, it.tenant)).collect()))
            }
        }
    }

    async fn copy(
        &self,
        caller: &Caller,
        holds: &Holds,
        name: &TenantName,
        id: TenantId,
        have: &[Extent],
        clock: Duration,
    ) -> Result<ArchiveReply, Error> {
        caller.confirm(self.enclave.env(), Some(name)).await?;
        let (held, patience) = holds.resume(id, have);
        let tenant = self.enclave.known(name).ok_or(Error::NoSuchTenant)?;
        let vouched = match held {
            // A later generation need not keep its segments.
            Some(held) if tenant.served().await?.0.fence == held.point.head.fence => held,
            _ => Arc::new(self.vouch(name, id, clock).await?),
        };
        let _turn = self.readers.acquire().await;
        let (chunks, reached) = self.read(&vouched.pinned, &vouched.point.needs, have).await?;
        if reached == vouched.point.needs {
            return Ok(ArchiveReply::Copy(chunks, Reached::Point(Box::new(vouched.point.clone()))));
        }
        holds.pause(vouched, reached.clone(), patience);
        Ok(ArchiveReply::Copy(chunks, Reached::Part(reached)))
    }

    /// Pins the newest version, waits until it is anchored, and signs its point. `clock` is the archiver's.
    async fn vouch(&self, name: &TenantName, id: TenantId, clock: Duration) -> Result<Vouched, Error> {
        let (env, tenant) = (self.enclave.env(), self.enclave.known(name).ok_or(Error::NoSuchTenant)?);
        let session = tenant.session_without_seat().await?;
        if env.ledger.heard_time(env.ledger.group_of(name)).age() > FRESH_TIME {
            session.now().await?;
        }
        // The ledger's time never goes back, so it is ahead for a while if the clocks do. An earlier date claims less, and
        // so is always true. It takes both of these clocks, so that one that is wrong changes nothing.
        #[expect(clippy::disallowed_methods, reason = "it can only make a point claim less")]
        let time = no_later_than(clock.max(env.machine.wall_time()), session.time());
        let (pinned, needs) = tenant.pin_newest().await?;
        if pinned.head.tenant() != id {
            return Err(Error::NoSuchTenant);
        }
        let (generation, version) = (pinned.head.generation(), pinned.version);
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
        Ok(Vouched { pinned, point })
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

/// A point's exact time names it in `--at`. So clocks that nobody vouches for cannot give it a whole second, which an operator
/// might type to get the data from before then.
fn no_later_than(clock: Duration, time: LedgerTime) -> LedgerTime {
    let lead = Duration::from_millis((clock.subsec_millis() == 0).into());
    time.min(LedgerTime::ZERO + clock.saturating_sub(lead))
}

#[test]
fn false_clocks_cannot_give_a_point_a_round_time() {
    let dated = |clock| {
        no_later_than(Duration::from_millis(clock), LedgerTime::ZERO + Duration::from_secs(9)).as_millis()
    };
    assert_eq!([5000, 5001, 20_000].map(dated), [4999, 5001, 9000]);
}
