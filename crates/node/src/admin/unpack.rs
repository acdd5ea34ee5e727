//! What a restore and a recovery share: turning the chunks that the administrator sends into a version that a fence can name.
//!
//! They are unpacked in a scratch folder, opened against their signed version, and copied into fresh segments, here and
//! on one mirror.

use std::{path::Path, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::join_all, stream};
use keelbox_chain::{Descriptor, Extent, Head, Version};
use keelbox_enclave::{Env, Error, admin::RestoreOrder, files::restored_date};
use keelbox_placement::Placer;
use keelbox_region::{Copying, Error as RegionError, Folder, Opened, Store};
use keelbox_seal::TenantKey;
use keelbox_wire::Receiver;
use tokio::time::{Instant, timeout};
use tokio_util::task::TaskTracker;

use super::link_failed;

const STALLED_SENDER: Duration = Duration::from_secs(60);
const SCRATCH_CACHE_BYTES: u64 = 4 << 20;
/// The threads that check chunks, and then those that copy segments. They spend part of their time waiting for the disk.
const THREADS: usize = 8;

/// Takes chunks of `source`'s tenant up to the order to commit, and opens `version` in them.
pub(super) async fn unpack(
    env: &Env,
    scratch: &Path,
    (source, key): (&Head, &TenantKey),
    version: Version,
    orders: &mut Receiver<RestoreOrder>,
) -> Result<Opened, Error> {
    let config = keelbox_region::Config { cache_bytes: SCRATCH_CACHE_BYTES, ..Default::default() };
    let store = Store::new(env.machine.clone(), scratch, config);
    let unpacked = store.folder(&source.descriptor().name, source.tenant(), key);
    let chunks = stream::try_unfold(orders, |orders| async {
        Ok(if let RestoreOrder::Chunk(chunk) = next(orders).await? { Some((chunk, orders)) } else { None })
    });
    let puts = TaskTracker::new();
    let put = |chunk| {
        let (unpacked, under_way) = (unpacked.clone(), puts.token());
        env.machine.blocking(move || {
            let _under_way = under_way;
            unpacked.put(&chunk).map_err(|error| unusable(error.into()))
        })
    };
    let outcome = chunks.try_for_each_concurrent(THREADS, put).await;
    // A failure stops no thread, and a late put would make the folder again after it has been cleared.
    puts.close();
    puts.wait().await;
    outcome?;
    env.machine.blocking(move || unpacked.open_with_gaps(&version)).await.map_err(unusable)
}

/// A version that is durable, and that no fence names yet.
pub(super) struct Placed {
    pub version: Version,
    /// For the fence, with the hosts that have the version.
    pub descriptor: Descriptor,
    /// When its files' date will have passed. A request that sees one waits until then.
    pub dated: Instant,
    head: Head,
    folder: Folder,
    needs: Vec<Extent>,
}

impl Placed {
    /// Copies `opened` into the tenant of `head`, as segments of `generation` and a version above `after`.
    pub async fn copy(
        placer: &Placer,
        opened: Opened,
        (head, key): (&Head, &TenantKey),
        generation: u64,
        after: u64,
    ) -> Result<Self, Error> {
        let (env, name) = (placer.enclave().env(), &head.descriptor().name);
        let folder = env.store.folder(name, head.tenant(), key);
        let (target, time) = (folder.clone(), env.latest_date(name));
        let heard = env.ledger.heard_time(env.ledger.group_of(name)).get().since_epoch();
        let dated = Instant::now() + restored_date(Duration::from_millis(time)).saturating_sub(heard);
        let copying = Arc::new(opened.copy_into(&target, generation));
        let work = |copying: Arc<Copying>| env.machine.blocking(move || copying.work());
        join_all(std::iter::repeat_n(&copying, copying.segments().min(THREADS)).cloned().map(work)).await;
        let copy = move || {
            let version = Arc::into_inner(copying).expect("the work has ended").finish(after, time)?;
            Ok((version, target.open(&version)?.needs()))
        };
        let (version, needs) = env.machine.blocking(copy).await.map_err(unusable)?;
        let placing = async {
            let mut descriptor = placer.place_restored(head, &folder, version, needs.clone()).await?;
            env.require_boxes(head, key, &mut descriptor).await.map(|()| descriptor)
        };
        match placing.await {
            Ok(descriptor) => Ok(Self { version, descriptor, dated, head: head.clone(), folder, needs }),
            Err(error) => {
                remove(env, folder, &needs).await;
                Err(error)
            }
        }
    }

    /// Only once its fence can no longer land.
    pub async fn discard(self, env: &Env) {
        remove(env, self.folder, &self.needs).await;
        for mirror in &self.descriptor.mirrors {
            env.mirrors.unseed(mirror, &self.head, &self.needs).await;
        }
    }
}

async fn remove(env: &Env, folder: Folder, needs: &[Extent]) {
    let segments: Vec<_> = needs.iter().map(|extent| extent.segment).collect();
    env.machine.blocking(move || drop(folder.remove(&segments))).await;
}

pub(super) async fn next(orders: &mut Receiver<RestoreOrder>) -> Result<RestoreOrder, Error> {
    timeout(STALLED_SENDER, orders.recv())
        .await
        .unwrap_or_else(|stalled| Err(stalled.into()))
        .map_err(link_failed)
}

fn unusable(error: RegionError) -> Error {
    match error {
        RegionError::Mismatch(_) | RegionError::Forged => {
            Error::Refused(format!("the backup is not whole: {error}"))
        }
        _ => Error::try_again(error),
    }
}
