//! One process's way into the ledger.
//!
//! Every call is queued when it is made, and retried until it is answered or its future is dropped, so
//! callers add their own time-outs. All the calls to one group share its messages.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use keelbox_chain::{Digest, Generation, Head, HostName, Owner, Record, TenantId, TenantName};
use keelbox_machine::{Machine, level::Level};
use keelbox_seal::LedgerLayout;
use keelbox_wire::Node;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Forbidden, HeardTime, LedgerTime, Thaw, Verdict,
    directory::Directory,
    exchange::TICKS_TO_LEAVE,
    group::{Group, Request, Surroundings, UNHURRIED_READS},
    hosts::HostList,
    inquiry::Inquirer,
    protocol::{Answer, HEARTBEAT, MAX_PAGE_HEADS, Op, Read, Write},
};

/// A link answers in order, so a fence waits for any page of heads that is ahead of it, while its tenant stands drained.
/// Only the first reading of a host's heads is in a hurry. Later ones come in about this many pages, of no fewer heads.
const UNHURRIED_PAGES: usize = 8;
const MIN_PAGE_HEADS: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct ClientConfig {
    /// An enclave says here who it is, and each group that it attends then hears from it several times a second.
    pub presence: Option<Owner>,
}

/// Cheap to clone. Its links close when the last clone, and the last future of one, is dropped.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Inner>);

pub(crate) struct Inner {
    pub layout: LedgerLayout,
    pub around: Arc<Surroundings>,
    pub groups: Vec<Group>,
    pub hosts: Mutex<HostList>,
    /// How many of a group's heads named a host, at the last reading.
    head_counts: Mutex<BTreeMap<(usize, HostName), usize>>,
}

impl Client {
    /// Starts dialling the first group, or every group for a host. Needs a tokio runtime.
    pub fn start(machine: Machine, node: Node, layout: LedgerLayout, config: ClientConfig) -> Self {
        let directory = Arc::new(Directory::new(node, &layout));
        let inquirer = Inquirer::new(machine.clone(), directory.clone(), config.presence.is_none());
        let (thaw, revoked, revocations) = Default::default();
        let landmarks = layout.groups.iter().map(|_| Mutex::default()).collect();
        let around = Arc::new(Surroundings {
            machine,
            config,
            directory,
            inquirer,
            thaw,
            has_withdrawn: false.into(),
            has_recalled: false.into(),
            revoked,
            revocations,
            landmarks,
        });
        let groups = (0..layout.groups.len()).map(|number| Group::start(&around, number)).collect();
        Self(Arc::new(Inner {
            layout,
            around,
            groups,
            hosts: Mutex::default(),
            head_counts: Mutex::default(),
        }))
    }

    /// From now on the ledger counts this process as gone, and still answers it. Another then speaks for its host.
    pub fn withdraw(&self) {
        self.0.around.has_withdrawn.store(true, std::sync::atomic::Ordering::Relaxed);
        self.0.groups.iter().for_each(|group| group.request(Request::Relink));
    }

    pub fn thaw(&self) -> &Thaw {
        &self.0.around.thaw
    }

    pub fn layout(&self) -> &LedgerLayout {
        &self.0.layout
    }

    /// The number of groups.
    pub fn groups(&self) -> usize {
        self.0.groups.len()
    }

    pub fn group_of(&self, name: &TenantName) -> usize {
        self.0.layout.group_of(name)
    }

    /// Appends `record` to its chain. Records reach the ledger in the order of the calls, so a caller may
    /// send an anchor while the one before it is still under way. An anchor goes bare, so its version must be durable.
    pub fn append(&self, group: usize, record: Record) -> impl Future<Output = Verdict> + Send + use<> {
        let answer = self.0.groups[group].submit(Op::Write(Write::Append(record.clone())));
        let client = self.clone();
        async move { client.verdict(group, record, answer.await).await }
    }

    /// Appends a creation, unless another tenant than `after` has had its name last. So one that arrives late cannot
    /// bring back a name that has been given away and deleted since.
    pub async fn create(&self, group: usize, creation: Record, after: Option<TenantId>) -> Verdict {
        let answer = self.0.groups[group].submit(Op::Write(Write::Create(creation.clone(), after))).await;
        self.clone().verdict(group, creation, answer).await
    }

    /// Lets a creation follow `tombstone` again, if that was [barred](Self::bar) to stop the ones on their way.
    pub async fn unbar(&self, tombstone: &Head) -> Result<(), Forbidden> {
        self.mark(self.group_of(&tombstone.descriptor().name), Write::Unbar(tombstone.tenant()))
            .await
            .map(drop)
    }

    pub(crate) async fn verdict(self, group: usize, record: Record, answer: Answer) -> Verdict {
        match answer {
            Answer::Verdict(verdict) => verdict,
            Answer::Behind(head) => Box::pin(self.look_up(group, record, head)).await,
            Answer::Forbidden => Verdict::Forbidden,
            other => unanswered(other).await,
        }
    }

    /// Whether `generation` is the tenant's newest, by a linearizable check that is sent after this call.
    pub fn confirm(
        &self,
        group: usize,
        tenant: TenantId,
        generation: Generation,
    ) -> impl Future<Output = bool> + Send + use<> {
        self.read(group, Read::Confirm(tenant, generation), |answer| match answer {
            Answer::Flag(newest) => Ok(newest),
            other => Err(other),
        })
    }

    /// The generation of a name that [`confirm`](Self::confirm) would confirm, if any. It needs level 7.
    pub fn confirmable(&self, name: &TenantName) -> impl Future<Output = Option<Generation>> + Send + use<> {
        self.read(self.group_of(name), Read::Confirmable(name.clone()), |answer| match answer {
            Answer::Generation(generation) => Ok(generation),
            other => Err(other),
        })
    }

    /// The head of the newest chain with this name, which may end in a tombstone. Linearizable.
    pub fn head(&self, name: &TenantName) -> impl Future<Output = Option<Head>> + Send + use<> {
        self.read(self.group_of(name), Read::Head(name.clone()), |answer| match answer {
            Answer::Head(head) => Ok(head),
            other => Err(other),
        })
    }

    /// [`head`](Self::head) for a reader that has these fences, none of which is then sent again.
    pub fn head_knowing(
        &self,
        name: &TenantName,
        known: Vec<Record>,
    ) -> impl Future<Output = Option<Head>> + Send + use<> {
        if !self.may_shorten() {
            return self.head(name).left_future();
        }
        let heads = self.read_short(self.group_of(name), known, |known| Read::ShortHead(name.clone(), known));
        heads.map(|mut heads| heads.pop()).right_future()
    }

    /// [`head_knowing`](Self::head_knowing) for a reader that nobody waits for. Thousands of those would fill a slow path ahead
    /// of boots and clients, so they take turns, and fewer go at once if the group [is behind](Self::is_behind).
    pub fn unhurried_head(&self, name: &TenantName, known: Vec<Record>) -> BoxFuture<'static, Option<Head>> {
        let group = self.group_of(name);
        let at_once = if self.is_behind(group) { UNHURRIED_READS.0 } else { UNHURRIED_READS.1 };
        let (turns, count) = (self.0.groups[group].unhurried.clone(), UNHURRIED_READS.1 / at_once);
        if let Ok(turn) = turns.clone().try_acquire_many_owned(count) {
            return self.head_knowing(name, known).inspect(|_| drop(turn)).boxed();
        }
        let (client, name) = (self.clone(), name.clone());
        async move {
            let _turn = turns.acquire_many_owned(count).await;
            client.head_knowing(&name, known).await
        }
        .boxed()
    }

    /// A read stores nothing, so a host that starts need not wait until its disk is marked with the level.
    fn may_shorten(&self) -> bool {
        let standing = self.0.around.machine.levels.standing();
        standing.needed().min(standing.newest) >= Level::TEN
    }

    fn read_short(
        &self,
        group: usize,
        mut known: Vec<Record>,
        read: impl FnOnce(Vec<Digest>) -> Read,
    ) -> BoxFuture<'static, Vec<Head>> {
        known.truncate(MAX_PAGE_HEADS);
        let read = read(known.iter().map(Record::hash).collect());
        let complete = move |answer| match &answer {
            Answer::ShortHeads(short) => short.complete(&known).ok_or(answer),
            _ => Err(answer),
        };
        self.read(group, read, complete).boxed()
    }

    /// The parcels of [`head_with_cargo`](Self::head_with_cargo), if that head is this tenant's.
    pub async fn cargo_of(&self, name: &TenantName, tenant: TenantId) -> Vec<Bytes> {
        if !self.may_shorten() {
            let found = self.head_with_cargo(name).await.filter(|(head, _)| head.tenant() == tenant);
            return found.map(|(_, parcels)| parcels).unwrap_or_default();
        }
        let parcels = |answer| match answer {
            Answer::Cargo(cargo) => Ok(cargo.parcels().iter().map(Bytes::copy_from_slice).collect()),
            other => Err(other),
        };
        self.read(self.group_of(name), Read::Cargo(name.clone(), tenant), parcels).await
    }

    /// [`head`](Self::head) with its parcels, oldest first, for an enclave. An anchor has those of its last slots. A fence
    /// has inherited its own, which after a restore or a reinstatement need not belong to its version. None is verified.
    pub fn head_with_cargo(
        &self,
        name: &TenantName,
    ) -> impl Future<Output = Option<(Head, Vec<Bytes>)>> + Send + use<> {
        self.read(self.group_of(name), Read::HeadWithCargo(name.clone()), |answer| match answer {
            Answer::HeadWithCargo(found) => Ok(found
                .map(|(head, cargo)| (head, cargo.parcels().iter().map(Bytes::copy_from_slice).collect()))),
            other => Err(other),
        })
    }

    /// [`head`](Self::head) for an auditor, which may read only the tenant that it is named after.
    pub async fn checked_head(&self, name: &TenantName) -> Result<Option<Head>, Forbidden> {
        self.head_or_forbidden(self.group_of(name), Op::Read(Read::Head(name.clone()))).await
    }

    /// The heads in `group` that name `host` as owner, mirror or former holder, tombstones included, in the
    /// order of their names. Each is linearizable.
    pub async fn heads_of(&self, group: usize, host: &HostName) -> Vec<Head> {
        let mut heads = Vec::new();
        self.visit_heads_of(group, host, &[], |head| heads.push(head)).await;
        heads
    }

    /// Passes those heads on as they come, since thousands take several round trips. The `known` fences, which are in the
    /// order of their tenants' names, are not sent again.
    pub async fn visit_heads_of(
        &self,
        group: usize,
        host: &HostName,
        known: &[Record],
        visit: impl FnMut(Head),
    ) {
        self.visit_heads(group, Some(host), known, None, usize::MAX, visit).await;
    }

    /// The first `limit` heads in `group` whose names come after `after`, tombstones included.
    pub async fn list(&self, group: usize, after: Option<&TenantName>, limit: usize) -> Vec<Head> {
        let mut heads = Vec::new();
        self.visit_heads(group, None, &[], after.cloned(), limit, |head| heads.push(head)).await;
        heads
    }

    async fn visit_heads(
        &self,
        group: usize,
        host: Option<&HostName>,
        mut known: &[Record],
        mut after: Option<TenantName>,
        mut most: usize,
        mut visit: impl FnMut(Head),
    ) {
        let key = host.map(|host| (group, host.clone()));
        let last_count = key.as_ref().and_then(|key| self.0.head_counts.lock().get(key).copied());
        let mut count = 0;
        while most > 0 {
            let limit = most.min(page_heads(last_count, count));
            let page = if let Some(host) = host.filter(|_| self.may_shorten()).cloned() {
                known = &known[known
                    .partition_point(|it| it.fence().map(|it| &it.descriptor.name) <= after.as_ref())..];
                let likely = known.iter().take(limit).cloned().collect();
                self.read_short(group, likely, |known| Read::ShortHeads { host, after, limit, known }).await
            } else {
                let page =
                    self.read(
                        group,
                        Read::Heads { host: host.cloned(), after, limit },
                        |answer| match answer {
                            Answer::Heads(page) => Ok(page),
                            other => Err(other),
                        },
                    );
                page.await
            };
            most = if page.len() < limit { 0 } else { most - limit };
            after = page.last().map(|head| head.descriptor().name.clone());
            count += page.len();
            page.into_iter().for_each(&mut visit);
        }
        self.0.head_counts.lock().extend(key.map(|key| (key, count)));
    }

    /// Rejects the further anchors of `generation`, if it is still the newest, and returns the head. That
    /// generation cannot move the head with an anchor again, so a fence from outside finds its gap.
    pub async fn bar(
        &self,
        group: usize,
        tenant: TenantId,
        generation: Generation,
    ) -> Result<Option<Head>, Forbidden> {
        self.head_or_forbidden(group, Op::Write(Write::Bar(tenant, generation))).await
    }

    /// From level 8 on. Whether [`head_of`](Self::head_of) would give a head.
    pub async fn has_chain(&self, name: &TenantName, tenant: TenantId) -> bool {
        self.read_flag(name, Read::HasChain(tenant)).await
    }

    /// From level 8 on. Whether the request with this mark has made any tenant that has had the name.
    pub async fn has_origin(&self, name: &TenantName, mark: Digest) -> bool {
        self.read_flag(name, Read::HasOrigin(mark)).await
    }

    /// From level 9 on. Whether the name's group has heard `host` since it could last have gone back.
    pub async fn has_mustered(&self, name: &TenantName, host: HostName) -> bool {
        self.read_flag(name, Read::Mustered(host)).await
    }

    async fn read_flag(&self, name: &TenantName, read: Read) -> bool {
        let flag = |answer| match answer {
            Answer::Flag(flag) => Ok(flag),
            other => Err(other),
        };
        self.read(self.group_of(name), read, flag).await
    }

    /// The head of `tenant`, even if its name has been used again. It costs an entry of the log.
    pub async fn head_of(&self, name: &TenantName, tenant: TenantId) -> Option<Head> {
        // No chain has this generation, so nothing is barred.
        let none = Generation { number: 0, fence: Default::default() };
        match self.bar(self.group_of(name), tenant, none).await {
            Ok(head) => head,
            Err(Forbidden) => unanswered(Answer::Forbidden).await,
        }
    }

    async fn head_or_forbidden(&self, group: usize, op: Op) -> Result<Option<Head>, Forbidden> {
        match self.0.groups[group].submit(op).await {
            Answer::Head(head) => Ok(head),
            Answer::Forbidden => Err(Forbidden),
            other => unanswered(other).await,
        }
    }

    /// The newest time heard from `group`. Every answer brings one, which is noted before the answer is given out.
    pub fn heard_time(&self, group: usize) -> &HeardTime {
        &self.0.groups[group].shared.time
    }

    /// A time that has passed in each group, for another host's [`note_hearsay`](Self::note_hearsay).
    pub fn hearsay(&self) -> Vec<LedgerTime> {
        self.0.groups.iter().map(|group| group.shared.time.hearsay()).collect()
    }

    /// Lets a machine learn of its [`Thaw`] before it hears the ledger.
    pub fn note_hearsay(&self, times: &[LedgerTime]) {
        self.0.groups.iter().zip(times).for_each(|(group, time)| group.shared.time.compare(*time));
    }

    /// When a leader of `group` with a quorum last answered this client, or else when the client began to attend
    /// it. For a group that is not attended, nothing is missed, so it is now.
    pub fn last_heard(&self, group: usize) -> Instant {
        self.0.groups[group].shared.last_heard.lock().unwrap_or_else(Instant::now)
    }

    /// Whether this client's calls to the leader of `group` have lately had to wait, for the path, for its work, or for a leader.
    pub fn is_behind(&self, group: usize) -> bool {
        *self.0.groups[group].shared.behind_until.lock() > Some(Instant::now())
    }

    /// Whether the path to `group` is so jammed that a write which is taken now would be answered after its client has given up.
    pub fn is_swamped(&self, group: usize) -> bool {
        self.0.groups[group].shared.swamped.is_up()
    }

    /// Whether the path to `group` has been jammed `within` that time.
    pub fn was_jammed(&self, group: usize, within: Duration) -> bool {
        self.0.groups[group].shared.last_jammed.lock().is_some_and(|at| at.elapsed() < within)
    }

    /// When most witnesses of `group` were last answering. Plain reads and writes need them, and no leader.
    pub fn last_witnessed(&self, group: usize) -> Option<Instant> {
        *self.0.groups[group].shared.last_witnessed.lock()
    }

    /// When they last published an anchor of this client's, or confirmed a read.
    pub fn last_vouched(&self, group: usize) -> Option<Instant> {
        *self.0.groups[group].shared.last_vouched.lock()
    }

    /// Whether this client attends `group`. It attends the first group, each that names this host in a tenant, and any
    /// for a few seconds after a call. A host only watches the rest.
    pub fn attends(&self, group: usize) -> bool {
        self.0.groups[group].shared.last_heard.lock().is_some()
    }

    /// Keeps links to every group, for as long as this client lives.
    pub fn attend_all(&self) {
        let client = Arc::downgrade(&self.0);
        let attend = |client: Arc<Inner>| client.groups.iter().for_each(|it| it.request(Request::Attend));
        tokio::spawn(async move {
            while client.upgrade().map(attend).is_some() {
                tokio::time::sleep(HEARTBEAT * TICKS_TO_LEAVE / 2).await;
            }
        });
    }

    /// Changes whenever `group` is forced, comes to be attended, or has a link open while it is. No replica of an attended
    /// group starts again without that.
    pub fn relinked(&self, group: usize) -> tokio::sync::watch::Receiver<()> {
        self.0.groups[group].shared.relinked.subscribe()
    }

    /// The mean time that `group` has lately taken to answer.
    pub fn round_trip(&self, group: usize) -> Option<Duration> {
        self.0.groups[group].shared.round_trip.lock().mean()
    }

    pub(crate) fn read<T: Send, F: FnOnce(Answer) -> Result<T, Answer> + Send>(
        &self,
        group: usize,
        read: Read,
        expected: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        let (answer, client) = (self.0.groups[group].submit(Op::Read(read)), self.clone());
        async move {
            let _keeps_the_links_open = client;
            match expected(answer.await) {
                Ok(value) => value,
                Err(other) => unanswered(other).await,
            }
        }
    }
}

/// An auditor has made a call that only the fleet may make. Any value would be a lie, so none comes.
pub(crate) async fn unanswered<T>(answer: Answer) -> T {
    tracing::error!(?answer, "the ledger does not answer this call");
    std::future::pending().await
}

/// The size of the next page, once `count` heads have been read. Each page costs the leader a look at all the host's later
/// names, so pages grow with the host.
fn page_heads(last_count: Option<usize>, count: usize) -> usize {
    let unhurried = |last: usize| (last.max(count) / UNHURRIED_PAGES).clamp(MIN_PAGE_HEADS, MAX_PAGE_HEADS);
    last_count.map_or(MAX_PAGE_HEADS, unhurried)
}
