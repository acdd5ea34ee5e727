//! The deliberate restore: the one way in which a chain gives up acknowledged writes.
//!
//! The fence is sent once the backup has been [unpacked](super::unpack), on top of the very head that the tenant authorised.
//! Until it lands nothing has changed, and once it has, that head is gone, so the authorisation cannot be used again.

use std::{
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_chain::{Digest, Head, Lineage, TenantId};
use keelbox_wire::{Link, Receiver, Sender};
use tokio::{
    sync::{Mutex, RwLock},
    time::{Instant, sleep_until, timeout},
};

use super::{
    Caller, link_failed,
    scratch::Scratch,
    unpack::{Placed, next, unpack},
    unsealable,
};
use keelbox_enclave::{
    Enclave, Error,
    admin::{RestoreOrder, RestoreRequest},
    checked,
};
use keelbox_placement::Placer;

const TURN_WAIT: Duration = Duration::from_secs(5);

pub(super) struct Restorer {
    enclave: Enclave,
    placer: Placer,
    /// Backups are unpacked one at a time.
    scratch: Mutex<Scratch>,
    /// The tenant that is being restored.
    tenant: RwLock<Weak<TenantId>>,
}

impl Restorer {
    pub fn new(placer: Placer, disk: &Path) -> Self {
        let enclave = placer.enclave().clone();
        let scratch = Mutex::new(Scratch::new(&enclave, disk.join("restoring")));
        Self { enclave, placer, scratch, tenant: RwLock::default() }
    }

    /// No restore of `tenant` runs on this host while the result lives.
    pub async fn hold_off(&self, tenant: TenantId) -> Result<impl Send, Error> {
        let restored = self.tenant.read().await;
        if restored.upgrade().as_deref() == Some(&tenant) { Err(under_way()) } else { Ok(restored) }
    }

    pub async fn serve(self: Arc<Self>, caller: Caller, link: Link) {
        let (mut replies, mut orders) = link.split();
        let scratch = match timeout(TURN_WAIT, self.scratch.lock()).await {
            Ok(scratch) => scratch,
            Err(_) => {
                // Closing on an unread order could reset the link ahead of the answer.
                let _ = next(&mut orders).await;
                return drop(replies.send(&Err(under_way())).await);
            }
        };
        let folder = scratch.folder();
        let outcome = self.restore(&caller, &folder, &mut replies, &mut orders).await;
        let _ = scratch.remove(folder).await;
        let _ = scratch.remove_parent_if_empty().await;
        drop(scratch);
        if let Ok(dated) = outcome {
            // A local file that is changed after the restore must be newer than its object.
            sleep_until(dated).await;
        }
        let _ = replies.send(&outcome.map(drop)).await;
    }

    /// Returns the moment by which the restored files' date will have passed.
    async fn restore(
        &self,
        caller: &Caller,
        scratch: &Path,
        replies: &mut Sender<Result<(), Error>>,
        orders: &mut Receiver<RestoreOrder>,
    ) -> Result<Instant, Error> {
        let env = self.enclave.env();
        let RestoreOrder::Begin { backup, authorisation } = next(orders).await? else {
            return Err(Error::Refused("a restore starts with its authorisation".into()));
        };
        let (name, restored) = (backup.descriptor().name.clone(), Arc::new(backup.tenant()));
        caller.confirm(env, Some(&name)).await?;
        *self.tenant.write().await = Arc::downgrade(&restored);
        let head = env.undisputed_head(&name).await?;
        self.authorised(&head, &checked(backup.clone())?, authorisation)?;
        replies.send(&Ok(())).await.map_err(link_failed)?;

        let key = env.keys.key_of(&head).map_err(unsealable)?;
        // The backup may be of a branch that a reinstatement has given up, with keys of its own.
        let old_key = env.keys.key_of(&backup).map_err(unsealable)?;
        let opened = unpack(env, scratch, (&backup, &old_key), backup.version(), orders).await?;
        let (generation, after) = (head.generation().number + 1, head.version().number);
        let placed = Placed::copy(&self.placer, opened, (&head, &key), generation, after).await?;
        let (version, descriptor) = (placed.version, placed.descriptor.clone());
        let fence =
            head.restore(version, authorisation, descriptor, env.machine.random(), &key.signing_key());
        let fence = env.stamped(fence, Some(&head), caller.label().as_ref(), &key.signing_key());
        if let Err(error) = self.enclave.publish(&name, fence.clone()).await {
            // The fence can land for as long as its slot is free.
            let has_lost_its_slot = |now: Head| {
                now.tenant() == head.tenant()
                    && now.slot() >= fence.slot()
                    && now.era() == head.era()
                    && Lineage::of(&now).has(&fence) == Some(false)
            };
            if env.head(&name).await.is_ok_and(has_lost_its_slot) {
                placed.discard(env).await;
            }
            return Err(error);
        }
        tracing::warn!(tenant = %name, generation, gave_up_version = after, "restored from a backup");
        Ok(placed.dated)
    }

    fn authorised(&self, head: &Head, backup: &Head, authorisation: Digest) -> Result<(), Error> {
        if head.is_deleted() {
            return Err(Error::NoSuchTenant);
        }
        if backup.tenant() != head.tenant() || backup.descriptor().public_key != head.descriptor().public_key
        {
            return Err(Error::Refused("the backup is of another tenant with the same name".into()));
        }
        let secret = self.enclave.env().keys.secret_of(head).map_err(unsealable)?;
        // While holders are silent, the tenant is asked to consent to a loss that the ledger does not show.
        let warned = RestoreRequest { loses_nothing: false, ..RestoreRequest::new(head, backup) };
        if [RestoreRequest::new(head, backup), warned]
            .iter()
            .any(|it| it.is_authorised(&secret, authorisation))
        {
            Ok(())
        } else {
            Err(Error::WrongSecret)
        }
    }
}

fn under_way() -> Error {
    Error::try_again("a restore is under way there; try again when that has ended")
}
