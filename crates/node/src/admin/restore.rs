//! The deliberate restore: the one way in which a chain gives up acknowledged writes.
//!
//! The backup is unpacked beside the tenant's folder, opened against its signed version, and copied into fresh
//! segments, here and on one mirror. Only then is the fence sent, on top of the very head that the tenant authorised.
//! Until it lands nothing has changed, and once it has, that head is gone, so the authorisation cannot be used again.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_chain::{Digest, Head, Lineage, TenantId};
use keelbox_machine::Disk;
use keelbox_region::{Error as RegionError, Store};
use keelbox_wire::{Link, Receiver, Sender};
use tokio::{
    sync::{Mutex, RwLock},
    time::{Instant, sleep_until, timeout},
};

use super::{link_failed, unsealable};
use keelbox_enclave::{
    Enclave, Error,
    admin::{RestoreOrder, RestoreRequest},
    checked,
    files::restored_date,
};
use keelbox_placement::Placer;

const STALLED_SENDER: Duration = Duration::from_secs(60);
const TURN_WAIT: Duration = Duration::from_secs(5);
const SCRATCH_CACHE_BYTES: u64 = 16 << 20;

pub(super) struct Restorer {
    enclave: Enclave,
    placer: Placer,
    /// Where backups are unpacked, one at a time.
    scratch: Arc<Mutex<PathBuf>>,
    /// The tenant that is being restored.
    tenant: RwLock<Weak<TenantId>>,
}

impl Restorer {
    pub fn new(placer: Placer, disk: &Path) -> Self {
        let enclave = placer.enclave().clone();
        let scratch = Arc::new(Mutex::new(disk.join("restoring")));
        // A crash may have left a backup there.
        let (leftovers, os) =
            (scratch.clone().try_lock_owned().expect("it is new"), enclave.machine().disk.clone());
        drop(enclave.machine().blocking(move || clear(&*os, &leftovers)));
        Self { enclave, placer, scratch, tenant: RwLock::default() }
    }

    /// No restore of `tenant` runs on this host while the result lives.
    pub async fn hold_off(&self, tenant: TenantId) -> Result<impl Send, Error> {
        let restored = self.tenant.read().await;
        if restored.upgrade().as_deref() == Some(&tenant) { Err(under_way()) } else { Ok(restored) }
    }

    pub async fn serve(self: Arc<Self>, link: Link) {
        let (mut replies, mut orders) = link.split();
        let scratch = match timeout(TURN_WAIT, self.scratch.clone().lock_owned()).await {
            Ok(scratch) => scratch,
            Err(_) => {
                // Closing on an unread order could reset the link ahead of the answer.
                let _ = next(&mut orders).await;
                return drop(replies.send(&Err(under_way())).await);
            }
        };
        let outcome = self.restore(&scratch, &mut replies, &mut orders).await;
        let disk = self.enclave.machine().disk.clone();
        let _ = self.enclave.machine().blocking(move || clear(&*disk, &scratch)).await;
        if let Ok(dated) = outcome {
            // A local file that is changed after the restore must be newer than its object.
            sleep_until(dated).await;
        }
        let _ = replies.send(&outcome.map(drop)).await;
    }

    /// Returns the moment by which the restored files' date will have passed.
    async fn restore(
        &self,
        scratch: &Path,
        replies: &mut Sender<Result<(), Error>>,
        orders: &mut Receiver<RestoreOrder>,
    ) -> Result<Instant, Error> {
        let env = self.enclave.env();
        let RestoreOrder::Begin { backup, authorisation } = next(orders).await? else {
            return Err(Error::Refused("a restore starts with its authorisation".into()));
        };
        let (name, restored) = (backup.descriptor().name.clone(), Arc::new(backup.tenant()));
        *self.tenant.write().await = Arc::downgrade(&restored);
        let head = env.undisputed_head(&name).await?;
        self.authorised(&head, &checked(backup.clone())?, authorisation)?;
        replies.send(&Ok(())).await.map_err(link_failed)?;

        let key = env.keys.unseal_key(head.tenant(), &head.descriptor().sealed_key).map_err(unsealable)?;
        let config = keelbox_region::Config { cache_bytes: SCRATCH_CACHE_BYTES, ..Default::default() };
        let unpacked = Store::new(env.machine.clone(), scratch, config).folder(&name, head.tenant(), &key);
        while let RestoreOrder::Chunk(chunk) = next(orders).await? {
            let unpacked = unpacked.clone();
            env.machine
                .blocking(move || unpacked.put(&chunk))
                .await
                .map_err(|error| unusable(error.into()))?;
        }
        let folder = env.store.folder(&name, head.tenant(), &key);
        let (generation, after) = (head.generation().number + 1, head.version().number);
        let (target, time) = (folder.clone(), env.latest_date(&name));
        let heard = env.ledger.heard_time(env.ledger.group_of(&name)).get().since_epoch();
        let dated = Instant::now() + restored_date(Duration::from_millis(time)).saturating_sub(heard);
        let copy = move || {
            let version =
                unpacked.open_with_gaps(&backup.version())?.copy_into(&target, generation, after, time)?;
            Ok((version, target.open(&version)?.needs()))
        };
        let (version, needs) = env.machine.blocking(copy).await.map_err(unusable)?;
        let segments: Vec<_> = needs.iter().map(|extent| extent.segment).collect();
        let discard = || {
            let folder = folder.clone();
            env.machine.blocking(move || drop(folder.remove(&segments)))
        };
        let descriptor = match self.placer.place_restored(&head, &folder, version, needs.clone()).await {
            Ok(descriptor) => descriptor,
            Err(error) => {
                discard().await;
                return Err(error);
            }
        };
        let mirrors = descriptor.mirrors.clone();
        let fence =
            head.restore(version, authorisation, descriptor, env.machine.random(), &key.signing_key());
        if let Err(error) = self.enclave.publish(&name, fence.clone()).await {
            // The fence can land for as long as its slot is free.
            let has_lost_its_slot = |now: Head| {
                now.tenant() == head.tenant()
                    && now.slot() >= fence.slot()
                    && now.era() == head.era()
                    && Lineage::of(&now).has(&fence) == Some(false)
            };
            if env.head(&name).await.is_ok_and(has_lost_its_slot) {
                discard().await;
                for mirror in &mirrors {
                    env.mirrors.unseed(mirror, &head, &needs).await;
                }
            }
            return Err(error);
        }
        tracing::warn!(tenant = %name, generation, gave_up_version = after, "restored from a backup");
        Ok(dated)
    }

    fn authorised(&self, head: &Head, backup: &Head, authorisation: Digest) -> Result<(), Error> {
        if head.is_deleted() {
            return Err(Error::NoSuchTenant);
        }
        if backup.tenant() != head.tenant() || backup.descriptor().public_key != head.descriptor().public_key
        {
            return Err(Error::Refused("the backup is of another tenant with the same name".into()));
        }
        let secret = self.enclave.env().keys.unseal_secret(head.tenant(), &head.descriptor().sealed_secret);
        if RestoreRequest::new(head, backup).is_authorised(&secret.map_err(unsealable)?, authorisation) {
            Ok(())
        } else {
            Err(Error::WrongSecret)
        }
    }
}

fn under_way() -> Error {
    Error::try_again("a restore is under way there; try again when that has ended")
}

async fn next(orders: &mut Receiver<RestoreOrder>) -> Result<RestoreOrder, Error> {
    timeout(STALLED_SENDER, orders.recv())
        .await
        .unwrap_or_else(|stalled| Err(stalled.into()))
        .map_err(link_failed)
}

/// Removes a file, or a folder with all that it holds.
fn clear(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    // Removing comes first, so that a link is never followed.
    disk.remove(path).or_else(|_| {
        disk.list(path)?.iter().try_for_each(|name| clear(disk, &path.join(name)))?;
        disk.remove_dir(path)
    })
}

fn unusable(error: RegionError) -> Error {
    match error {
        RegionError::Mismatch(_) | RegionError::Forged => {
            Error::Refused(format!("the backup is not whole: {error}"))
        }
        _ => Error::try_again(error),
    }
}
