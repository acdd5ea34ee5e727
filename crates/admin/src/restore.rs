//! The administrator's side of a restore. The enclave checks the tenant's authorisation.

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use keelbox_chain::{Descriptor, Digest, FenceKind, Head, HostName, Lineage, Record, Slot, TenantName};
use keelbox_enclave::{
    Error, State,
    admin::{Order, Outcome, RESTORE_SERVICE, RestoreOrder, RestoreRequest},
};
use keelbox_seal::{Boxes, Power};
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::{Admin, Code, Contents, Deadline, Failure, ORDER, Place, QUESTION, RETRY, backup::Backup};

/// The slowest that an enclave is expected to copy a backup into fresh segments.
const SLOWEST_COPY_BYTES_PER_SECOND: u64 = 2 << 20;

/// The fence of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restored {
    pub slot: Slot,
    /// An earlier call did it, and this one changed nothing.
    pub earlier: bool,
}

impl Admin {
    /// What the tenant must authorise for a restore of `backup` now. Only a write or a fence makes that out of date.
    /// With true if the ledger has gone back, so that the restore would be refused.
    pub async fn restore_request(&self, backup: &Head) -> Result<(RestoreRequest, bool)> {
        self.require(Power::Operate)?;
        let head = self.head_to_restore(backup).await?;
        let (owner, name) = (Place::from(&head.descriptor().owner), head.descriptor().name.clone());
        let is_disputed = self.is_disputed(&head).await?;
        // The head of a tenant that nobody serves stands still anyway.
        let _ = self.order(&owner, Order::KeepStill(name), ORDER).await;
        let mut request = RestoreRequest::new(&self.head_to_restore(backup).await?, backup);
        request.loses_nothing &= !is_disputed && self.unheard_holders(&head).await?.is_empty();
        Ok((request, is_disputed))
    }

    async fn head_to_restore(&self, backup: &Head) -> Result<Head> {
        let name = &backup.descriptor().name;
        let head = self.head(name).await?;
        ensure!(
            head.tenant() == backup.tenant(),
            "the backup is of another tenant that was also named {name}"
        );
        Ok(head)
    }

    /// Restores `backup`, on `host` or else the owner. `progress` is told the size of each chunk that is sent.
    pub async fn restore(
        &self,
        backup: Backup,
        authorisation: Digest,
        host: Option<&HostName>,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Restored> {
        self.require(Power::Operate)?;
        let (of_backup, head) = (backup.head().clone(), self.head_to_restore(backup.head()).await?);
        if !RestoreRequest::is_marked_for(authorisation, &of_backup) {
            // An earlier release's token names no backup, so this may be the repeat of a restore that was done.
            let outcome = match self.restored_by(&head, authorisation).await? {
                Some(slot) => format!("The restore in slot {slot} has used it"),
                None => "Nothing has changed".to_owned(),
            };
            bail!(
                "the authorisation is not valid: it was made for another backup, or before 0.5.0. {outcome}"
            );
        }
        self.require_holders_heard(&head).await?;
        self.require_undisputed(&head).await?;
        let copying = self.time_to_copy(backup.bytes());
        let slot = match self.send_restore(&head, backup, authorisation, host, progress).await {
            Ok(()) => head.slot().next(),
            // A lost reply and a used authorisation both look like failure. The chain knows better.
            Err(failure) => self
                .restored_by(&self.head_to_restore(&of_backup).await?, authorisation)
                .await?
                .ok_or(failure)?,
        };
        let Descriptor { name, owner, .. } = head.descriptor();
        if host.is_some_and(|host| *host != owner.host) {
            // If this fails, that host reads the head by itself, only later.
            let _ = timeout(ORDER, self.end_refusal(&Place::from(owner), name)).await;
        }
        // Like a write, a restore is not reported while one disk could undo it.
        let deadline = Deadline { at: Instant::now() + copying, ..self.deadline() };
        loop {
            let found = self.diagnose(&head).await?;
            let holders = found.holders.iter().filter(|holder| holder.role != "former").count();
            if found.status.copies >= holders.min(2) {
                self.make_lasting(&self.head_to_restore(&of_backup).await?).await?;
                return Ok(Restored { slot, earlier: slot <= head.slot() });
            }
            deadline
                .retry_after(format!("slot {slot} records the restore, but too few copies have it yet"))
                .await?;
        }
    }

    /// Tells a tenant's former owner of its new head, and waits until that no longer refuses it.
    async fn end_refusal(&self, former: &Place, name: &TenantName) -> Result<(), Failure> {
        self.notify(former, name).await?;
        while let Outcome::Report(report) = self.order(former, Order::Report, QUESTION).await?
            && report.tenants.iter().any(|it| it.name == *name && it.state == State::Refused)
        {
            sleep(RETRY).await;
        }
        Ok(())
    }

    pub(crate) fn time_to_copy(&self, bytes: u64) -> Duration {
        self.patience + Duration::from_secs(bytes / SLOWEST_COPY_BYTES_PER_SECOND)
    }

    async fn send_restore(
        &self,
        head: &Head,
        backup: Backup,
        authorisation: Digest,
        host: Option<&HostName>,
        progress: impl Fn(u64) + Sync,
    ) -> Result<()> {
        let place = match host {
            Some(host) => self.open_place_of(host).await?,
            None => self.place_of(&head.descriptor().owner.host).await?,
        };
        let link = self.node.connect(&place.address, &place.peer(), RESTORE_SERVICE).await;
        let link = link.with_context(|| {
            Code::Unavailable.saying(format!("{} does not answer; name another host with --on", place.host))
        })?;
        self.see_to_key(&place, head).await?;
        if !Boxes::has_key(head.descriptor(), backup.head().descriptor().later_key()) {
            self.see_to_key(&place, backup.head()).await?;
        }
        self.note_change();
        let (mut orders, mut replies) = link.split::<RestoreOrder, Result<(), Error>>();
        let mut reply = async |within| match timeout(within, replies.recv()).await {
            Ok(Ok(Err(Error::WrongSecret))) => bail!(Code::Forbidden.saying(
                "the authorisation is not valid: it was made with another secret or for another backup, or \
                 the tenant's chain has moved on since; nothing has changed"
            )),
            Ok(Ok(outcome)) => outcome.with_context(|| format!("{} did not restore the tenant", place.host)),
            _ => bail!(
                Code::Unavailable
                    .saying(format!("{} has gone silent; it is safe to run the command again", place.host))
            ),
        };
        orders.send(&RestoreOrder::Begin { backup: backup.head().clone(), authorisation }).await?;
        reply(self.patience).await?;
        let Contents { bytes, chunks, .. } = backup.into();
        let chunks = chunks.inspect_ok(|chunk| progress(chunk.bytes.len() as u64)).boxed();
        reply(self.send_chunks(&mut orders, chunks, bytes).await?).await
    }

    /// The slot of the restore that used `authorisation`, unless a reinstatement has left that out.
    async fn restored_by(&self, head: &Head, authorisation: Digest) -> Result<Option<Slot>> {
        let wanted = FenceKind::Restore { authorisation };
        let fences = self.of_ledger(self.ledger.fences(head)).await??;
        let lineage = Lineage::read(&fences, head);
        let is_wanted = |record: &&Record| {
            record.fence().is_some_and(|fence| fence.kind == wanted) && lineage.has(record) == Some(true)
        };
        Ok(fences.iter().find(is_wanted).map(Record::slot))
    }
}
