//! Starting a generation: open exactly the anchored version, with its cargo and healing if need be, and only then fence.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{OptionFuture, join};
use keelbox_chain::{Descriptor, Head, Record, TenantId};
use keelbox_commit::News;
use keelbox_ledger_client::Verdict;
use keelbox_machine::planted::{self, Bug};
use keelbox_mirror::HealError;
use keelbox_region::{Error as RegionError, Extent, Folder, Mismatch, MismatchKind, Opened, Want};
use keelbox_seal::TenantKey;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Error, FenceCount,
    access::Access,
    cargo::Cargo,
    chores::{contained, in_turn},
    first_sync::FirstSync,
    phase::{Entry, Phase},
    replies::Replies,
    serving::Serving,
    unsealable,
};

/// A region that takes longer than this to open gives its place in the queue to the next.
pub(crate) const BOOT_TURN: Duration = Duration::from_secs(1);
/// Each round of healing fetches what one look at the region found wanting.
const MAX_HEALING_ROUNDS: usize = 256;

/// Why a generation did not start.
pub(crate) enum BootError {
    /// No copy has the anchored version.
    Refused(Mismatch),
    /// A copy that did not answer may have it.
    Unhealed(Mismatch, HealError),
    /// The fence lost its slot.
    Overtaken(Head),
    /// This disk is old, and the process that the fence names is at work on the tenant.
    CloneAtWork,
    Failed(Error),
}

impl BootError {
    pub fn error(&self) -> Error {
        match self {
            Self::Refused(mismatch) => Error::Refused(mismatch.to_string()),
            Self::Unhealed(mismatch, why) => Error::healing(format_args!("{why}; {mismatch}")),
            Self::Overtaken(_) => Error::try_again("another enclave is extending the chain"),
            Self::CloneAtWork => Error::try_again("another process of this host serves the tenant"),
            Self::Failed(error) => error.clone(),
        }
    }
}

impl From<Error> for BootError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// What a folder lacks of a version.
struct Lack {
    mismatch: Mismatch,
    /// The version, if it opens but this host cannot vouch for all the bytes that it has been sent.
    with_gaps: Option<Opened>,
}

/// One try at a generation.
pub(crate) struct Boot<'a> {
    entry: &'a Entry,
    pub key: TenantKey,
    pub folder: Folder,
    /// Nobody has ordered this boot, so it does not heal to displace a clone that answers.
    pub yields: bool,
    /// This process has itself made the version durable, so the ledger has none of it that the holders lack.
    pub is_durable: bool,
    /// With its fence. One that was made elsewhere counts as the oldest, since it may have been published long ago.
    pub fence_count: FenceCount,
    first_sync: Option<FirstSync>,
}

impl<'a> Boot<'a> {
    pub fn new(entry: &'a Entry, head: &Head) -> Result<Self, BootError> {
        let key = entry.env.mirrors.key_of(head).map_err(unsealable)?;
        let folder = entry.env.store.folder(&entry.name, head.tenant(), &key);
        Ok(Self {
            entry,
            key,
            folder,
            yields: false,
            is_durable: false,
            fence_count: FenceCount::default(),
            first_sync: None,
        })
    }

    /// Has the generation write under the key of `descriptor`, which is that of its fence.
    pub fn write_under(&mut self, descriptor: &Descriptor) -> Result<(), BootError> {
        if descriptor.later_key() != self.key.newest_id() {
            let (env, tenant) = (&self.entry.env, self.folder.id());
            self.key = env.keys.key_in(tenant, descriptor).map_err(unsealable)?;
            self.folder = env.store.folder(&self.entry.name, tenant, &self.key);
        }
        Ok(())
    }

    /// Before the generation of `head` begins. A forced ledger may lack its fence, and a commit without its key passes for a torn one.
    pub async fn save_key(&self, head: &Head) -> Result<(), BootError> {
        let env = &self.entry.env;
        Ok(env
            .mirrors
            .save_key(head)
            .await
            .map_err(|error| env.disk_error(&self.entry.name, error.into()))?)
    }

    /// Opens the version that `head` names. With `fully`, it reads every live block too.
    pub async fn verify(&mut self, head: &Head, fully: bool) -> Result<Opened, BootError> {
        let opened = self.open_or_heal(head, fully).await?;
        if head.descriptor().mirrors.is_empty() {
            self.first_sync = Some(FirstSync::start(&self.entry.env, &self.folder, &opened).await);
        }
        Ok(opened)
    }

    async fn open_or_heal(&self, head: &Head, fully: bool) -> Result<Opened, BootError> {
        let env = &self.entry.env;
        // An earlier process of this host may have left the cargo's bytes unsynced. On another host, opening syncs them.
        let is_suspect = !self.is_durable && head.descriptor().owner.host == env.me.host;
        let (look, cargo) =
            join(self.open(head, fully, false), OptionFuture::from(is_suspect.then(|| env.cargo(head))))
                .await;
        let lack = match look? {
            Ok(opened) => {
                env.stow(&cargo.transpose()?.unwrap_or_default(), &self.folder).await?;
                return Ok(opened);
            }
            Err(lack) => lack,
        };
        if self.yields && env.has_working_owner(head).await {
            return Err(BootError::CloneAtWork);
        }
        let cargo = match cargo {
            Some(cargo) => cargo?,
            None => env.cargo(head).await?,
        };
        self.heal(head, fully, &cargo, lack).await
    }

    async fn heal(&self, head: &Head, fully: bool, cargo: &Cargo, lack: Lack) -> Result<Opened, BootError> {
        let (mut known, mut healed, mut rounds) = (cargo.is_empty().then_some(lack), None, 0);
        loop {
            // In each round, since what was fetched may have closed the gap before it.
            self.entry.env.stow(cargo, &self.folder).await?;
            let look = match known.take() {
                Some(lack) => Err(lack),
                None => self.open(head, fully, healed.is_some()).await?,
            };
            let Lack { mismatch, with_gaps } = match look {
                Ok(opened) => return Ok(opened),
                Err(lack) => lack,
            };
            self.folder.files().expect_other_files();
            rounds += 1;
            let is_stuck = rounds > MAX_HEALING_ROUNDS || healed.as_ref() == Some(&mismatch);
            let Some(wanted) = cargo.leaves(&mismatch).filter(|_| !is_stuck) else {
                return Err(BootError::Failed(Error::TryAgain(format!("healing does not take: {mismatch}"))));
            };
            let mut healing = std::pin::pin!(self.entry.env.mirrors.heal(head, &self.folder, &wanted));
            // Clients wait out a short repair, as they do a boot.
            let outcome = match timeout(BOOT_TURN, &mut healing).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    let (why, mismatch) = (mismatch.to_string(), mismatch.clone());
                    self.entry.phase.send_replace(Phase::Healing { why, mismatch });
                    healing.await
                }
            };
            // An owner with mirrors counts only once it has been compared, so it may begin with gaps in dead blocks.
            // Cleaning then takes those away.
            if let Some(opened) =
                with_gaps.filter(|_| outcome.is_err() && !head.descriptor().mirrors.is_empty())
                && let Some(opened) = self.verify_live(opened, &mismatch).await
            {
                return Ok(opened);
            }
            match outcome {
                Ok(()) => healed = Some(mismatch.clone()),
                Err(HealError::NobodyHasIt) => return Err(BootError::Refused(mismatch.clone())),
                Err(why) => return Err(BootError::Unhealed(mismatch.clone(), why)),
            }
        }
    }

    /// `None` unless every live block is good in the segments that have `gaps`.
    async fn verify_live(&self, opened: Opened, gaps: &Mismatch) -> Option<Opened> {
        let segments = BTreeSet::from_iter(gaps.wants.iter().map(|want| want.segment));
        let verify = move || opened.verify_where(|segment| segments.contains(&segment)).map(|()| opened);
        self.entry.env.machine.blocking(|| contained(verify)).await.ok()
    }

    async fn open(&self, head: &Head, fully: bool, healed: bool) -> Result<Result<Opened, Lack>, Error> {
        let env = &self.entry.env;
        env.log.first_replay().await;
        let turn = tokio::select! {
            biased;
            turn = env.boots.acquire() => turn.ok(),
            () = self.entry.wanted.notified() => None,
        };
        let (folder, version) = (self.folder.clone(), head.version());
        let copied = healed || head.descriptor().owner.host != env.me.host;
        let open = move || {
            let opened = folder.open(&version)?;
            let gaps = if copied { find_gaps(&folder, &opened.needs(), version.number)? } else { None };
            if fully {
                opened.verify_all()?;
            }
            Ok((opened, gaps))
        };
        match in_turn(turn, BOOT_TURN, env.machine.blocking(|| contained(open))).await {
            Ok((opened, None)) => Ok(Ok(opened)),
            Ok((opened, Some(mismatch))) => Ok(Err(Lack { mismatch, with_gaps: Some(opened) })),
            Err(RegionError::Mismatch(mismatch)) => Ok(Err(Lack { mismatch, with_gaps: None })),
            Err(error) => Err(env.disk_error(&self.entry.name, error)),
        }
    }

    /// Appends a fence. It waits for the verdict however long that takes, since the fence may land at any time.
    pub async fn fence(&self, fence: &Record, after: Option<TenantId>) -> Result<(), BootError> {
        let env = &self.entry.env;
        match env.append_fence(fence, after).await? {
            Verdict::Published => {
                env.metrics.fences.inc();
                Ok(())
            }
            Verdict::Rejected { head: Some(head), .. } | Verdict::Unknown { head } => {
                tracing::debug!(tenant = %self.entry.name, ?head, "a fence has lost its slot");
                Err(BootError::Overtaken(head))
            }
            Verdict::Rejected { head: None, why } => Err(BootError::Failed(Error::try_again(why))),
            Verdict::Forbidden => Err(BootError::Failed(Error::try_again("the ledger forbids this enclave"))),
            Verdict::Forced(_) => unreachable!("the holders have been heard instead"),
            Verdict::Full => Err(BootError::Failed(Error::try_again("the ledger's disk is full"))),
        }
    }

    /// Begins the generation of `head`, whose fence is ours. Sessions of `access` carry on if they may.
    pub fn begin(
        self,
        head: Head,
        opened: Opened,
        access: Option<&Arc<Access>>,
    ) -> Result<Serving, BootError> {
        let env = &self.entry.env;
        let (tenant, generation, descriptor) = (head.tenant(), head.generation(), head.descriptor());
        assert_eq!(
            self.key.newest_id(),
            descriptor.later_key(),
            "a generation writes under its own fence's key"
        );
        let access = Access::of(&head, &env.keys, access).map_err(unsealable)?;
        let first_needs = opened.needs();
        let signal = env.signals.issue();
        let on_durable = signal.clone();
        let shipper = env
            .mirrors
            .ship(&head, self.folder.files(), first_needs.clone(), move || on_durable.tell(News::Durable));
        let group = env.layout.group_of(&self.entry.name);
        // With the fence's, the pipeline would stop the planted bug before any client could see it.
        let version = if planted::is_on(Bug::RollTailForward) { opened.version() } else { head.version() };
        let region = opened.begin(generation.number, descriptor.quota_bytes);
        region.note_undoing(head.undone_at());
        region.open_docket(head.era(), crate::session::docket_payer(env, &self.entry.name));
        Ok(Serving {
            env: env.clone(),
            group,
            tenant,
            era: head.era(),
            generation,
            access,
            region,
            folder: self.folder,
            key_for_log: env.keys.seal_for_log(&env.machine, &head, &self.key),
            has_mirrors: !descriptor.mirrors.is_empty(),
            mirrored: shipper.progress(),
            shipper,
            replies: Arc::new(Replies::new(
                &head,
                version.number,
                env.ledger.heard_time(group).clone(),
                signal.clone(),
            )),
            head: Mutex::new(head),
            turns: Arc::default(),
            desk: Default::default(),
            signal,
            published: Notify::new(),
            written: Notify::new(),
            rested: Notify::new(),
            retired: CancellationToken::new(),
            answering: Mutex::default(),
            began: Instant::now(),
            fence_count: self.fence_count,
            first_needs,
            overloaded: false.into(),
            is_path_crowded: false.into(),
            is_ending: false.into(),
            held_for_deletion: 0.into(),
            copies: Arc::default(),
            is_damaged: false.into(),
            first_sync: self.first_sync,
            reads: crate::files::Reads::new(&env.readers).into(),
            noted_room: Mutex::default(),
        })
    }
}

/// Bytes that came from another host may have gaps, or be unsynced, whatever the files' lengths say.
fn find_gaps(folder: &Folder, needs: &[Extent], version: u64) -> Result<Option<Mismatch>, RegionError> {
    let held: BTreeMap<_, _> = folder.holdings()?.into_iter().map(|held| (held.segment, held.len)).collect();
    let want = |need: &Extent| {
        let offset = held.get(&need.segment).copied().unwrap_or(0);
        (offset < need.len).then_some(Want { segment: need.segment, offset, end: need.len })
    };
    let wants: Vec<_> = needs.iter().filter_map(want).collect();
    Ok((!wants.is_empty()).then_some(Mismatch {
        kind: MismatchKind::Damaged,
        expected: Some(version),
        found: None,
        wants,
    }))
}
