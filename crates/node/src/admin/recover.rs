//! Going back makes a new tenant: a point or a backup is written afresh, under a new id, key, secret and chain.
//!
//! It needs only the source's key, which the administrator has had lent to this host, and does not touch the source. The new id is reserved first. The creation is sent last,
//! and already names the whole version. So there is either a tenant with all its data, or none and in the end no file.

use std::{path::Path, sync::Arc, time::Duration};

use keelbox_chain::{Digest, Head, Record};
use keelbox_enclave::{
    Env, Error,
    admin::{Creation, RestoreOrder, Source},
};
use keelbox_machine::level::Level;
use keelbox_placement::Placer;
use keelbox_seal::TenantKey;
use keelbox_wire::{Link, Receiver, Sender};
use tokio::{sync::Semaphore, time::timeout};

use super::{
    Caller,
    create::{admit, until_writable},
    link_failed,
    reservation::Reservation,
    scratch::Scratch,
    unpack::{Placed, next, unpack},
    unsealable,
};

const TURN_WAIT: Duration = Duration::from_secs(5);
/// Only the first group knows of drains, and its outage must not stop a recovery.
const DRAIN_QUESTION: Duration = Duration::from_secs(2);

pub(super) struct Recoverer {
    placer: Placer,
    scratch: Scratch,
    turns: Semaphore,
}

impl Recoverer {
    pub fn new(placer: Placer, disk: &Path) -> Self {
        let scratch = Scratch::new(placer.enclave(), disk.join("recovering"));
        Self { placer, scratch, turns: Semaphore::new(Source::AT_ONCE_PER_HOST) }
    }

    pub async fn serve(self: Arc<Self>, caller: Caller, link: Link) {
        let (mut replies, mut orders) = link.split();
        let (order, mark) = match next(&mut orders).await {
            Ok(RestoreOrder::Recover(order)) => (order, None),
            Ok(RestoreOrder::RecoverOnce(order, request)) => (order, Some(request.mark(&caller.peer.name))),
            _ => return,
        };
        let Ok(turn) = timeout(TURN_WAIT, self.turns.acquire()).await else {
            return drop(
                replies.send(&Err(Error::try_again("too many recoveries are under way there"))).await,
            );
        };
        let scratch = self.scratch.folder();
        let outcome = self.recover(&caller, &order, mark, &scratch, &mut replies, &mut orders).await;
        let _ = tokio::join!(self.scratch.remove(scratch), replies.send(&outcome));
        drop(turn);
    }

    async fn recover(
        &self,
        caller: &Caller,
        (source, creation): &(Source, Creation),
        mark: Option<Digest>,
        scratch: &Path,
        replies: &mut Sender<Result<(), Error>>,
        orders: &mut Receiver<RestoreOrder>,
    ) -> Result<(), Error> {
        let (enclave, env) = (self.placer.enclave(), self.placer.enclave().env());
        let (Creation { name, after, secret, quota_bytes, .. }, old_key) = (creation, key_of(env, source)?);
        caller.confirm(env, Some(name)).await?;
        let (mirrors, _counted) = admit(&self.placer, creation).await?;
        // This also hears the time of the name's group, which dates the files.
        if env.ledger.head(name).await.map(|head| head.tenant()) != *after {
            return Err(Error::try_again("the name has just been taken"));
        }
        replies.send(&Ok(())).await.map_err(link_failed)?;

        let opened = unpack(env, scratch, (source.head(), &old_key), source.version(), orders).await?;
        // An archive may be of a fleet with a higher level.
        let limits = source.head().descriptor().grants.limits;
        if !limits.is_empty() {
            env.machine.levels.require(Level::TEN).map_err(|unmet| Error::Refused(unmet.to_string()))?;
        }
        // It is never published. It only carries the new key to a mirror.
        let draft = enclave.new_tenant(name, secret, (*quota_bytes, limits), mirrors, None, mark).await?;
        let draft = Head { fence: draft.clone(), last: draft };
        let key = env.keys.key_of(&draft).map_err(unsealable)?;
        // Entries may name the generations and versions that wrote them, so neither number is used again.
        let generation = source.head().generation().number.saturating_add(1);
        let reservation = Reservation::make(env, &draft).await?;
        let placed =
            Placed::copy(&self.placer, opened, (&draft, &key), generation, source.version().number).await?;
        // A drain counts only heads, so one that began during the copy may be over.
        let hosts = timeout(DRAIN_QUESTION, env.ledger.hosts()).await.unwrap_or_default();
        if hosts.iter().any(|it| it.draining && it.owner.host == env.me.host) {
            placed.discard(env).await;
            return Err(Error::Refused("it was drained during the copy".into()));
        }
        // It would stop before it had sent the creation.
        if env.leaving.is_cancelled() {
            placed.discard(env).await;
            return Err(Error::try_again("this host is stopping"));
        }
        let (id, descriptor) = (draft.tenant(), placed.descriptor.clone());
        let fence =
            Record::create_with(placed.version, id, descriptor, env.machine.random(), &key.signing_key());
        let fence = env.stamped(fence, None, caller.label().as_ref(), &key.signing_key());
        enclave.publish_after(*after, name, fence).await?;
        reservation.finish();
        let (from, version) = (source.head().tenant(), source.version().number);
        tracing::warn!(tenant = %name, %from, version, "recovered as a new tenant");
        env.save_creations().await?;
        until_writable(enclave, name).await
    }
}

/// The source's key, if that very key has signed it.
fn key_of(env: &Env, source: &Source) -> Result<TenantKey, Error> {
    let head = source.head();
    let key = env.mirrors.key_of(head).map_err(|error| match env.keys.is_of_fleet(head) {
        // The host has restarted since it was lent the key.
        true => Error::try_again(error),
        false => Error::Refused(
            "it is of another fleet: only hosts with the same authority.toml can open it".into(),
        ),
    })?;
    let verified = match source {
        Source::Backup(head) => head.verify(),
        Source::Point(point) => point.verify(),
    };
    if verified.is_err() || key.signing_key().public_key() != head.descriptor().public_key {
        return Err(Error::Refused("it is not signed by its tenant's key".into()));
    }
    Ok(key)
}
