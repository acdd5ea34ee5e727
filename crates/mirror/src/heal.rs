//! Repairing a folder from whichever other copies have the right bytes.
//!
//! A folder authenticates each chunk before it writes it, so no source is trusted, and each piece may come
//! from a different one. Healing keeps no state on disk: after a crash, the folder simply wants less.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream, stream::FuturesUnordered};
use keelbox_chain::{Head, HostName, TenantId, Version};
use keelbox_store::{Chunk, Error, Folder, Mismatch, Want};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::{
    host::Host,
    protocol::{PIECE_BYTES, Request, Response},
};

/// An owner that lacks more than this hands the tenant to a mirror, which is quicker than fetching it all.
const LARGE_BYTES: u64 = 8 << 20;
/// So does one that lacks more than the first of these, while the host as a whole is fetching the second.
const CROWDED_BYTES: (u64, u64) = (256 << 10, 128 << 20);
/// How long a mirror gets to take over, before the owner fetches everything after all.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(5);
/// A mirror may not have been ready, so a tenant that still cannot be healed is offered again this often.
const OFFER_EVERY: Duration = Duration::from_secs(10);
/// Healing that has not been retried for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(30);
const READ_DEADLINE: Duration = Duration::from_secs(3);
/// How long one source has before the next is asked too, so that a hung host costs little.
const HEDGE: Duration = Duration::from_millis(100);
/// Segments that one tenant fetches at once, and pieces that the whole host does.
const SEGMENTS_AT_ONCE: usize = 4;
const PIECES_AT_ONCE: usize = 64;

/// Why a folder was not healed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HealError {
    /// Every other holder answered, and none has the bytes.
    #[error("no other copy has the missing bytes")]
    NobodyHasIt,
    /// A holder that may have the bytes did not answer.
    #[error("a copy that may have the missing bytes is out of reach")]
    Unreachable,
    #[error("this host's disk will not take the missing bytes")]
    Unwritable,
    /// A mirror has the bytes, and should take the tenant over. If none does, a later call fetches them.
    #[error("too much is missing here, so a mirror is taking over")]
    Large,
}

/// A tenant that a mirror would serve sooner.
struct Large {
    head: Head,
    since: Instant,
    last_asked: Instant,
    last_offered: Instant,
}

/// Counts wanted bytes for as long as they are being fetched.
struct Wanting<'a>(&'a AtomicU64, u64);

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

pub(crate) struct Healer {
    host: Arc<Host>,
    pieces: Semaphore,
    /// What the calls under way want.
    wanted_bytes: AtomicU64,
    large: Mutex<BTreeMap<TenantId, Large>>,
    /// When each source last gave bytes. The latest is asked first.
    answered: Mutex<BTreeMap<HostName, Instant>>,
}

impl Healer {
    pub fn new(host: &Arc<Host>) -> Arc<Self> {
        let (large, answered) = Default::default();
        Arc::new(Self {
            host: host.clone(),
            pieces: Semaphore::new(PIECES_AT_ONCE),
            wanted_bytes: 0.into(),
            large,
            answered,
        })
    }

    pub async fn heal(&self, head: &Head, folder: &Folder, mismatch: &Mismatch) -> Result<(), HealError> {
        tracing::debug!(tenant = %head.descriptor().name, %mismatch, "healing");
        // The bytes may be on this disk after all: in the log of a clone, or set aside.
        let is_replayed = self.host.log.replay().await;
        let (own, wants) = (folder.clone(), mismatch.wants.clone());
        let look = move || {
            let has_come = wants.iter().any(|want| own.read(want.segment, want.offset, 0).is_ok());
            if has_come { Ok(true) } else { own.take_back(&wants) }
        };
        if self.host.machine.blocking(look).await.map_err(|error| cannot_store(&error))? {
            return Ok(());
        }
        match self.heal_from_others(head, folder, mismatch).await {
            Err(HealError::NobodyHasIt) if !is_replayed => Err(HealError::Unreachable),
            healed => healed,
        }
    }

    async fn heal_from_others(
        &self,
        head: &Head,
        folder: &Folder,
        mismatch: &Mismatch,
    ) -> Result<(), HealError> {
        let bytes = mismatch.wanted_bytes().min(LARGE_BYTES + 1);
        let (others, _wanting) =
            (self.wanted_bytes.fetch_add(bytes, Relaxed), Wanting(&self.wanted_bytes, bytes));
        let is_large = bytes > LARGE_BYTES || (bytes > CROWDED_BYTES.0 && others > CROWDED_BYTES.1);
        if is_large && self.awaits_handover(head, &mismatch.wants[0]).await? {
            return Err(HealError::Large);
        }
        let fetched = self.fetch(head, folder, &mismatch.wants, false).await;
        // The bytes that nobody has may be dead ones, which a mirror can serve without and this folder cannot skip.
        let Version { segment, offset, len, .. } = head.version();
        let commit = Want { segment, offset, end: offset + u64::from(len) };
        if fetched == Err(HealError::NobodyHasIt) && self.awaits_handover(head, &commit).await? {
            return Err(HealError::Large);
        }
        fetched?;
        self.large.lock().remove(&head.tenant());
        Ok(())
    }

    /// Heals at the pace of background work, for bytes that no request is waiting for.
    pub async fn repair(&self, head: &Head, folder: &Folder, wants: &[Want]) -> Result<(), HealError> {
        self.fetch(head, folder, wants, true).await
    }

    /// The tenant is served here, so whatever it lacked has come.
    pub fn forget(&self, tenant: TenantId) {
        self.large.lock().remove(&tenant);
    }

    pub fn better_elsewhere(&self) -> Vec<Head> {
        let mut large = self.large.lock();
        large.retain(|_, large| large.last_asked.elapsed() < FORGET_AFTER);
        let is_due = |large: &&mut Large| {
            large.since.elapsed() < HANDOVER_PATIENCE || large.last_asked > large.last_offered + OFFER_EVERY
        };
        let offer = |large: &mut Large| {
            large.last_offered = Instant::now();
            large.head.clone()
        };
        large.values_mut().filter(is_due).map(offer).collect()
    }

    async fn awaits_handover(&self, head: &Head, want: &Want) -> Result<bool, HealError> {
        let now = Instant::now();
        if let Some(large) = self.large.lock().get_mut(&head.tenant())
            && large.head.generation() == head.generation()
        {
            large.last_asked = now;
            return Ok(now < large.since + HANDOVER_PATIENCE);
        }
        self.read(head, Want { end: want.offset + 1, ..*want }, &[]).await?;
        self.large.lock().insert(
            head.tenant(),
            Large { head: head.clone(), since: now, last_asked: now, last_offered: now },
        );
        Ok(true)
    }

    async fn fetch(
        &self,
        head: &Head,
        folder: &Folder,
        wants: &[Want],
        paced: bool,
    ) -> Result<(), HealError> {
        let progressed = AtomicBool::new(false);
        let fetches: Vec<_> =
            wants.iter().map(|&want| self.fetch_one(head, folder, want, paced, &progressed)).collect();
        let outcomes: Vec<_> = stream::iter(fetches).buffer_unordered(SEGMENTS_AT_ONCE).collect().await;
        if progressed.into_inner() {
            // A want can take in dead bytes that no copy has, so only the next look shows whether enough came.
            // This sync reports the failure of any piece's.
            return self.sync(folder).await;
        }
        let mut causes = [HealError::Unwritable, HealError::Unreachable].into_iter();
        Err(causes.find(|it| outcomes.contains(&Err(it.clone()))).unwrap_or(HealError::NobodyHasIt))
    }

    async fn fetch_one(
        &self,
        head: &Head,
        folder: &Folder,
        mut want: Want,
        paced: bool,
        progressed: &AtomicBool,
    ) -> Result<(), HealError> {
        let mut liars = Vec::new();
        while want.offset < want.end {
            let bytes = (want.end - want.offset).min(PIECE_BYTES);
            let _turn = if paced { Some(self.host.turn_to_take(bytes).await) } else { None };
            let _piece = self.pieces.acquire().await;
            let (source, chunk) = self.read(head, want, &liars).await?;
            let (end, target) = (chunk.end(), folder.clone());
            // Synced at once, so that no sync of a neighbour waits behind much. And a stop must not leave unsynced bytes
            // while other pieces are awaited: the host could put back an old note that calls them durable.
            let store = move || target.put(&chunk).and_then(|()| target.sync());
            match self.host.machine.blocking(store).await {
                Ok(()) => {
                    self.host.metrics.healed_bytes.inc_by(end - want.offset);
                    want.offset = end;
                    progressed.store(true, Relaxed);
                }
                Err(Error::Forged) => liars.push(source),
                Err(error) => return Err(cannot_store(&error)),
            }
        }
        Ok(())
    }

    async fn sync(&self, folder: &Folder) -> Result<(), HealError> {
        let folder = folder.clone();
        self.host.machine.blocking(move || folder.sync()).await.map_err(|error| cannot_store(&error))
    }

    /// The first piece of `want`, from the first holder to answer with it.
    async fn read(
        &self,
        head: &Head,
        want: Want,
        except: &[HostName],
    ) -> Result<(HostName, Chunk), HealError> {
        let others =
            head.descriptor().holders().filter(|&host| *host != self.host.me.host && !except.contains(host));
        let mut unasked: Vec<_> = others.collect();
        {
            let answered = self.answered.lock();
            unasked.sort_by_key(|&host| answered.get(host).copied());
        }
        let Want { segment, offset, end } = want;
        let ask = |source| async move {
            let max_bytes = (end - offset).min(PIECE_BYTES);
            let request = Request::Read { head: head.clone(), segment, offset, max_bytes };
            (source, self.host.directory.call(source, request, READ_DEADLINE).await)
        };
        let (mut asked, mut verdict) = (FuturesUnordered::new(), HealError::NobodyHasIt);
        loop {
            asked.extend(unasked.pop().map(ask));
            tokio::select! {
                biased;
                answer = asked.next() => match answer {
                    Some((source, Some(Response::Chunk(chunk))))
                        if (chunk.segment, chunk.offset) == (segment, offset) && !chunk.bytes.is_empty() =>
                    {
                        self.answered.lock().insert(source.clone(), Instant::now());
                        return Ok((source.clone(), chunk));
                    }
                    Some((_, Some(Response::Absent))) => {}
                    Some(_) => verdict = HealError::Unreachable,
                    None => return Err(verdict),
                },
                () = sleep(HEDGE), if !unasked.is_empty() => {}
            }
        }
    }
}

fn cannot_store(error: &Error) -> HealError {
    tracing::warn!(%error, "cannot store healed bytes");
    HealError::Unwritable
}
