//! Who an archive is to its fleet, and what the ledger says of it.

use anyhow::{Result, bail};
use keelbox_admin::{Admin, Code, Registers};
use keelbox_ledger_client::{ArchiveId, ArchiveIdentity, ArchiveRegister, ArchiveStanding};
use keelbox_machine::Machine;

use crate::{Archive, Fault, Shard, format, root::ROOT};

/// What the ledger knows of one archive.
#[derive(Default)]
pub struct Reported {
    register: ArchiveRegister,
    /// These groups did not answer, and may have heard of later rounds.
    pub silent: Vec<usize>,
}

impl Archive {
    /// To be asked before the shards are read. It waits for the `needed` groups of the ledger.
    pub async fn reported_to(&self, admin: &Admin, needed: &[usize]) -> Result<Reported> {
        let Registers { merged: mut register, silent, .. } = admin.archive_registers(needed).await?;
        self.add_page_of_book(admin, &mut register).await?;
        Ok(Reported { register, silent })
    }

    /// For an archive with a tenant whose chain the ledger lacks. Whether this fleet was rebuilt under the id of a lost one.
    pub async fn shows_a_reused_ledger(&self, admin: &Admin, reported: &Reported) -> Result<bool> {
        let ledger = admin.ledger_id();
        if !self.has_met_ledger(ledger).await? {
            return Ok(!admin.drew_ledger_id() && !admin.has_been_forced().await);
        }
        // The tenant may be from before this id, and the fleet's own archivers may have noted that.
        let is_own = !ledger.is_first()
            && match self.founder_of(ledger).await? {
                Some((name, tenant)) => admin.has_chain(&name, tenant).await?,
                None => reported.can_judge(self),
            };
        Ok(!is_own && !admin.has_been_forced().await)
    }

    /// The same archive with a new id. Writers that do this at once all take the same.
    pub(crate) async fn with_new_id(&self) -> Result<Self, Fault> {
        let path = format!("successors/{}", hex::encode(self.identity.id)).into();
        let drawn: ArchiveId = Machine::os().random();
        self.making_room(async || self.put_new(&path, format::wrap(&drawn)).await).await?;
        let id = self.get(&path).await?.and_then(|bytes| format::unwrap(&bytes).ok()).unwrap_or(drawn);
        let (now, identity) = (self.same_root().await?, ArchiveIdentity { id, ..self.identity });
        if now.identity != self.identity {
            return Ok(now);
        }
        self.making_room(async || self.put(&ROOT.into(), now.root.wrap(identity).into()).await).await?;
        Ok(Self { identity, ..now })
    }
}

impl Shard {
    pub(crate) fn standing(&self, register: &ArchiveRegister) -> ArchiveStanding {
        let Self { packs, manifest, .. } = self;
        register.judge(packs.archive.identity, packs.shard, manifest.counter(), &manifest.ancestry)
    }
}

impl Reported {
    /// False for a lost fleet's archive.
    pub fn can_judge(&self, archive: &Archive) -> bool {
        self.register.knows_family(archive.identity.family)
    }

    pub fn require_current(&self, shard: &Shard) -> Result<()> {
        let cause = match shard.standing(&self.register) {
            ArchiveStanding::Current | ArchiveStanding::Unknown => return Ok(()),
            ArchiveStanding::Retired => "has been retired",
            ArchiveStanding::PutBack | ArchiveStanding::Behind => {
                "is an old copy, or has been put back to an earlier state"
            }
        };
        bail!(Code::Damaged.saying(format!(
            "the archive {cause}, and may lack the newest points; run an archiver on it, or recover what is left with --at now"
        )))
    }

    /// For a writer that is no archiver, whose manifests could otherwise hide that this `shard` was put back.
    pub async fn prepare_writing(&self, shard: &Shard) -> Result<()> {
        if shard.standing(&self.register) == ArchiveStanding::PutBack {
            shard.packs.archive.with_new_id().await?;
        }
        Ok(())
    }
}
