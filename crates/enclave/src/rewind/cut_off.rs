//! A holder sets its own last commits against the ledger, though fences have been made without it.
//!
//! A fence waits for no silent holder, so on a ledger that has gone back it can cut acknowledged commits off. Each host
//! therefore examines every segment that it has not written itself, and all of them when it finds that a group has gone back. One that
//! cannot be read stays unexamined, and so stays on the disk. A stamp that names what the ledger lacks makes the host
//! [presume a lost head](Head::presumed).

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use keelbox_chain::{Digest, FenceKind, Head, Lineage, Record, Span, Stamp, TenantName, Version};
use keelbox_machine::{Backoff, Machine};
use keelbox_mirror::Mirrors;
use keelbox_region::{Endings, Store};
use tokio::time::{sleep, timeout};

use crate::{Env, Error, chores::contained};

const FOLDERS_AT_ONCE: usize = 8;
const RETRY: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));
/// How often the bad blocks of the host's log are tried again.
const REPLAY_EVERY: Duration = Duration::from_secs(8);
/// The commits that an owner has on their way as the ledger goes back would look cut off until their fate is settled.
const REPAIRS_END_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    Background,
    /// Its maker judges the commits that are past the head.
    Fence,
}

/// The last commit of one segment.
struct End {
    version: Version,
    stamp: Stamp,
    lacks_milestone: bool,
}

impl End {
    fn generation(&self) -> u64 {
        self.version.segment.generation
    }

    fn is_of(&self, span: Span) -> bool {
        self.generation() == span.generation.number
            && self.stamp.released.is_none_or(|it| it.is_of(span.generation))
    }

    fn is_after(&self, version: Version) -> bool {
        (self.generation(), self.version.number) > (version.segment.generation, version.number)
    }

    /// Whether it is past `head`, and no fence has cut it off yet.
    fn is_beyond(&self, head: &Head) -> bool {
        self.generation() > head.generation().number
            || self.is_of(head.span()) && self.is_after(head.version())
    }

    /// Whether it is in no version of the chain, and its owner had heard something that the ledger lacks.
    fn is_lost_to(&self, chain: &Lineage, fences: &[Record]) -> bool {
        let span = chain.spans().find(|it| it.generation.number == self.generation());
        let later = || fences.iter().filter(|it| it.generation().number > self.generation());
        let kind = |fence: &Record| fence.fence().map(|it| it.kind);
        let next = later().next().filter(|it| kind(it) == Some(FenceKind::Boot));
        let is_cut_off = self.is_after(next.map_or(chain.head().version(), Record::version));
        let is_lost = match span.zip(self.stamp.released) {
            Some((span, released)) if !self.is_of(span) || released.slot > span.last => true,
            Some((span, released)) if released.slot == span.last => self.lacks_milestone,
            _ => self.lacks_milestone && is_cut_off,
        };
        // A lost era's number is used again, so it does not tell whether an operator has chosen since.
        is_lost && !later().any(|it| matches!(kind(it), Some(FenceKind::Reinstate { .. })))
    }

    /// The fence of the last generation that it may share with the chain, and the fence that has ended that one.
    fn fork<'a>(&self, chain: &Lineage, fences: &'a [Record]) -> Option<(&'a Record, &'a Record)> {
        let shared = chain.spans().rfind(|it| self.is_of(*it) || it.generation.number < self.generation())?;
        let fence = fences.iter().find(|it| it.generation() == shared.generation)?;
        Some((fence, fences.iter().find(|it| it.slot() == shared.last.next())?))
    }
}

/// Call it before any head is acted on.
pub(crate) async fn list_folders(machine: &Machine, store: &Store, mirrors: &Mirrors) {
    let files = store.files();
    match machine.blocking(move || files.tenants()).await {
        Ok(names) => mirrors.unexamined().extend(names),
        Err(error) => tracing::warn!(%error, "cannot list the tenants' folders"),
    }
}

pub(super) async fn keep_examining(env: Arc<Env>) {
    // A power cut can leave a young tenant's commits only in the log.
    env.log.first_replay().await;
    env.succession.spawn(keep_replaying(env.clone()));
    list_folders(&env.machine, &env.store, &env.mirrors).await;
    let watch = |group| {
        let rewinds = stream::unfold(
            (env.clone(), env.ledger.relinked(group)),
            move |(env, mut relinked)| async move {
                loop {
                    relinked.changed().await.ok()?;
                    if env.ledger.has_gone_back(group).await {
                        return Some(((), (env, relinked)));
                    }
                }
            },
        );
        rewinds.boxed()
    };
    let mut rewinds = stream::select_all((0..env.ledger.groups()).map(watch));
    let mut pause = Duration::ZERO;
    loop {
        let work = async {
            sleep(pause).await;
            loop {
                env.examine_all().await;
                env.mirrors.newly_unexamined().await;
            }
        };
        tokio::select! {
            biased;
            Some(()) = rewinds.next() => {
                env.store.files().examine_afresh();
                list_folders(&env.machine, &env.store, &env.mirrors).await;
            }
            () = work => {}
        }
        pause = REPAIRS_END_WITHIN;
    }
}

async fn keep_replaying(env: Arc<Env>) {
    loop {
        sleep(REPLAY_EVERY).await;
        if env.log.has_unread() {
            env.log.replay().await;
        }
    }
}

impl Env {
    async fn examine_all(&self) {
        let mut retry = RETRY;
        loop {
            let names = self.mirrors.unexamined().clone();
            let examine = |name: TenantName| async move {
                match self.head(&name).await {
                    Ok(head) if self.is_stranger_to(&head).await => {
                        self.mirrors.unexamined().remove(&name);
                    }
                    Ok(head) => {
                        if let Ok(false) = self.examine(&head, Occasion::Background).await {
                            drop(self.pass_what_fences_include(&head).await);
                        }
                    }
                    Err(Error::NoSuchTenant) => drop(self.mirrors.unexamined().remove(&name)),
                    Err(_) => {}
                }
            };
            stream::iter(names).for_each_concurrent(FOLDERS_AT_ONCE, examine).await;
            if self.mirrors.unexamined().is_empty() {
                return;
            }
            let _ = timeout(retry.pause(), self.mirrors.newly_unexamined()).await;
        }
    }

    /// A segment that ends no later than the version of one of the ledger's fences hides nothing, though it cannot be read. The head
    /// shows that only to a host which has its newest commits.
    async fn pass_what_fences_include(&self, head: &Head) -> Result<(), Error> {
        let fences = timeout(self.limits.boot_wait, self.ledger.fences(head)).await;
        let versions = fences.into_iter().flatten().flatten().map(|it| it.version()).collect();
        let folder = self.folder_of(head)?;
        let pass = move || folder.pass_segments_before(versions);
        self.machine.blocking(|| contained(pass)).await.map_err(Error::try_again)
    }

    /// Whether this host has neither the key nor any file of the tenant. The folder of its name is then another's.
    async fn is_stranger_to(&self, head: &Head) -> bool {
        let (store, name, tenant) = (self.store.files(), head.descriptor().name.clone(), head.tenant());
        self.mirrors.key_of(head).is_err()
            && matches!(self.machine.blocking(move || store.bytes_of(&name, tenant, None)).await, Ok(None))
    }

    /// For a boot whose version has opened, since the files may have come only now.
    pub(crate) async fn examine_opened(&self, head: &Head) -> Result<(), Error> {
        self.examine(head, Occasion::Fence).await.map(drop)
    }

    /// Examines what can be read of the tenant's unexamined segments. False if some cannot be read. Refused if they have
    /// commits that the ledger has lost, and a fence has cut off.
    pub(super) async fn examine(&self, head: &Head, occasion: Occasion) -> Result<bool, Error> {
        let (ends, mut endings) = self.ends(head, Vec::new()).await?;
        let chain = self.known_lineage(Lineage::of(head));
        if ends.iter().any(|end| {
            end.lacks_milestone || end.is_lost_to(&chain, &[]) || end.stamp.is_past(end.generation(), head)
        }) {
            let ends;
            (ends, endings) = self.ends(head, self.mirrors.voids(head).await).await?;
            if !self.await_ledger(&head.descriptor().name, self.judge(head, ends, occasion)).await?? {
                return Ok(endings.are_all_read);
            }
        }
        self.folder_of(head)?.note_examined(&endings.read);
        self.mirrors.unexamined().remove(&head.descriptor().name);
        Ok(endings.are_all_read)
    }

    /// False while the chain is unchecked, since the fence that ends that may not ask this host for its commits.
    async fn judge(&self, stale: &Head, ends: Vec<End>, occasion: Occasion) -> Result<bool, Error> {
        let name = &stale.descriptor().name;
        let head = self.head(name).await?;
        if head.tenant() != stale.tenant() || head.is_deleted() {
            return Ok(true);
        }
        let ends = ends.into_iter().filter(|end| end.stamp.era >= head.era());
        let (beyond, earlier): (Vec<_>, Vec<_>) = ends.partition(|end| end.is_beyond(&head));
        let fences = self.ledger.fences(&head).await.unwrap_or_else(|_| vec![head.fence.clone()]);
        let chain = self.known_lineage(Lineage::read(&fences, &head));
        let lost = Vec::from_iter(earlier.iter().filter(|end| end.is_lost_to(&chain, &fences)));
        if let Some((first, last)) = lost.first().zip(lost.last()) {
            self.require_none_seen(&head).await?;
            let key = self.mirrors.keys_for_reading(&head).map_err(Error::try_again)?.signing_key();
            let at_fork = first.fork(&chain, &fences).map(|(fence, next)| {
                let is_restore = next.version().segment.generation > fence.generation().number;
                let version = if is_restore { fence.version() } else { next.version() };
                Head::presumed(fence, next.slot(), version, &key)
            });
            let at_fork = at_fork.filter(|it| it.era() == head.era());
            self.mirrors
                .seen()
                .note_doubt(&at_fork.unwrap_or_else(|| head.presumed_rival(last.version, &key)));
            return self.head(name).await.map(|_| false);
        }
        let telling =
            beyond.iter().filter(|it| it.lacks_milestone || it.stamp.is_past(it.generation(), &head));
        let stamps = Vec::from_iter(telling.map(|it| (it.generation(), it.stamp)));
        if stamps.is_empty() {
            return Ok(true);
        }
        if occasion == Occasion::Background {
            self.require_none_seen(&head).await?;
            self.doubt_if_behind(&head, stamps).await?;
        }
        Ok(false)
    }

    /// Fails if any host has seen a head that the ledger lacks. That tells more than a stamp, and an operator may be acting on it.
    pub(super) async fn require_none_seen(&self, head: &Head) -> Result<(), Error> {
        for (lineages, _) in self.mirrors.canvass(head).await.into_iter().flat_map(|it| it.1) {
            lineages.iter().for_each(|lineage| self.mirrors.seen().note(lineage.head()));
        }
        self.head(&head.descriptor().name).await.map(drop)
    }

    fn known_lineage(&self, mut lineage: Lineage) -> Lineage {
        let known = self
            .mirrors
            .seen()
            .at_least()
            .of_tenant(&lineage.head().descriptor().name, lineage.head().tenant());
        known.iter().for_each(|branch| lineage.learn_from(branch));
        lineage
    }

    /// Oldest first, without those that `head` evidently has or has settled. With them come the segments that could be read.
    async fn ends(&self, head: &Head, voids: Vec<Digest>) -> Result<(Vec<End>, Endings), Error> {
        let (folder, base) = (self.folder_of(head)?, head.version());
        let read = move || folder.unexamined_endings(&base, &voids);
        let endings = self.machine.blocking(|| contained(read)).await;
        let mut endings = endings.unwrap_or_default();
        let mut commits = std::mem::take(&mut endings.commits);
        commits.retain(|(it, stamp)| {
            stamp.era >= head.era() && (it.segment != base.segment || it.number > base.number)
        });
        commits.sort_by_key(|(it, _)| (it.segment.generation, it.number));
        let group = self.ledger.group_of(&head.descriptor().name);
        let end = |(version, stamp): (Version, Stamp)| async move {
            End { version, stamp, lacks_milestone: self.lacks_milestone(group, &stamp).await }
        };
        let ends = join_all(Vec::from_iter(commits.into_iter().map(end)));
        Ok((self.await_ledger(&head.descriptor().name, ends).await?, endings))
    }
}
