//! Shutting a host out for good, once every tenant that it holds has been read whole somewhere else.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use keelbox_chain::{Head, HostName, RunId, SegmentId, TenantId};
use keelbox_enclave::admin::{Order, Outcome, Unread};
use keelbox_seal::{Decree, Power, Revocation, Roster};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Admin, Code, Deadline, ORDER, Place, QUESTION};

const INSPECTIONS_AT_ONCE: usize = 64;
/// Tenants move and grow while copies are read, so each pass reads what is new since the last. That ends with the first
/// pass after another that reads no more than this, or else after so many.
const SHORT_PASS_BYTES: u64 = 4 << 20;
const MAX_PASSES: usize = 4;

/// What the check has found so far.
#[derive(Default)]
struct Findings {
    checked: Checked,
    /// The process whose copy of each tenant has been read through, and how far in each segment.
    read: BTreeMap<TenantId, (RunId, BTreeMap<SegmentId, u64>)>,
}

/// How far the check before a revocation has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    pub tenants: usize,
    /// Those that have been found whole on another host.
    pub whole: usize,
    pub read_bytes: u64,
}

impl Admin {
    /// Has the ledger and the other hosts refuse a host for good. A mistyped name would leave the real one in, so
    /// only a host that `is_retired` may be neither running nor in the fleet file. Without `force`, each of its tenants must
    /// be found whole on another host.
    pub async fn revoke(
        &self,
        host: &HostName,
        is_retired: bool,
        force: bool,
        progress: impl Fn(Checked),
    ) -> Result<()> {
        self.require(Power::Operate)?;
        let (heard, book) = self.of_ledger(self.hosts_and_book()).await?;
        let is_known = book.enrolled.contains(host)
            || self.places([].into_iter(), &heard).iter().any(|place| place.host == *host);
        let is_revoked = self.is_revoked(host);
        ensure!(
            is_retired || is_known || is_revoked,
            "no host named {host} is running or in the fleet file; for one that has left both, add --retired"
        );
        let (order, deadline) = (Revocation::sign(&self.identity, host.clone())?, self.deadline());
        if force || is_revoked {
            self.note_change();
            return Ok(self.of_ledger(self.ledger.revoke(&order)).await??);
        }
        let findings = Mutex::<Findings>::default();
        let is_running = heard.iter().any(|it| it.owner.host == *host && it.silence < QUESTION);
        loop {
            // No copy on one of these is counted on below.
            let revoked = self.ledger.revoked().borrow().clone();
            self.require_keeps_nothing_lost(host).await?;
            for pass in 0..MAX_PASSES {
                let before = findings.lock().checked.read_bytes;
                self.require_copies(self.heads_on(host).await?, host, is_running, &findings, &progress)
                    .await?;
                if pass > 0 && findings.lock().checked.read_bytes - before <= SHORT_PASS_BYTES {
                    break;
                }
            }
            self.note_change();
            if self.of_ledger(self.ledger.revoke_after(&order, revoked)).await?? {
                break;
            }
            deadline.retry_after("other hosts are being revoked").await?;
        }
        // Only now can the host gain no more. A tenant that has a mirror has each write on two hosts.
        let mut unmirrored = self.heads_on(host).await?;
        unmirrored.retain(|head| head.descriptor().mirrors.is_empty());
        let checked = self.require_copies(unmirrored, host, false, &findings, &progress).await;
        checked.with_context(|| {
            format!("{host} is revoked, but took a tenant at the last moment, so keep its disk")
        })
    }

    /// Succeeds only once this fleet has revoked each host that an earlier fleet had. The `decrees` are that fleet's too.
    pub async fn uphold_revoked_hosts(&self, orders: &[Revocation], decrees: &[Decree]) -> Result<()> {
        let mut earlier = Roster::default();
        while earlier.learn(decrees, &self.identity.fleet()) {}
        for Revocation { host, .. } in orders.iter().filter(|it| it.is_authentic(&self.identity, &earlier)) {
            let heard = self.of_ledger(self.ledger.hosts()).await?;
            if self.is_revoked(host) {
                continue;
            }
            ensure!(
                self.places([].into_iter(), &heard).iter().all(|it| it.host != *host),
                Code::Refused.saying(format!(
                    "the archive's fleet had revoked {host}, whose old bundle works in this one. First run \
                     `keelbox host revoke {host} --yes`; a new machine needs another name"
                ))
            );
            self.revoke(host, true, false, drop).await?;
        }
        Ok(())
    }

    async fn require_copies(
        &self,
        mut heads: Vec<Head>,
        host: &HostName,
        is_running: bool,
        findings: &Mutex<Findings>,
        progress: &impl Fn(Checked),
    ) -> Result<()> {
        heads.retain(|head| !head.is_deleted());
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let mut others = self.places(heads.iter(), &heard);
        others.retain(|place| place.host != *host);
        {
            let Findings { checked, read } = &mut *findings.lock();
            checked.tenants = read.len() + heads.iter().filter(|it| !read.contains_key(&it.tenant())).count();
        }
        let (others, nowhere) = (&others, &BTreeSet::new());
        let is_safe = |head: Head| async move {
            // With no mirror, the one copy that counts is on the host or on its way there. Any other is about to go.
            let places = if is_running && head.descriptor().mirrors.is_empty() { nowhere } else { others };
            self.is_whole_at_any(places, &head, findings, progress).await
        };
        let checks = Vec::from_iter(heads.into_iter().map(|head| self.require_copy(head, host, &is_safe)));
        stream::iter(checks).buffer_unordered(INSPECTIONS_AT_ONCE).try_collect().await
    }

    /// Releases before 0.5.0 kept no signed order, which hosts need to give a revocation back to a ledger that has lost it.
    /// The ledger keeps the first order for each host.
    pub(crate) async fn sign_old_revocations(&self) -> Result<()> {
        let revoked = self.ledger.revoked().borrow().clone();
        for host in revoked {
            self.note_change();
            self.of_ledger(self.ledger.revoke(&Revocation::sign(&self.identity, host)?)).await??;
        }
        Ok(())
    }

    /// Fails if the tenant stays on the host, and no head of it `is_safe`.
    async fn require_copy<F: Future<Output = bool>>(
        &self,
        mut head: Head,
        host: &HostName,
        is_safe: &impl Fn(Head) -> F,
    ) -> Result<()> {
        let mut deadline = None;
        let is_held = |head: &Head| !head.is_deleted() && head.descriptor().holders().any(|it| it == host);
        while is_held(&head) && !is_safe(head.clone()).await {
            // A busy tenant's head is soon out of date.
            let deadline =
                deadline.get_or_insert(Deadline { at: Instant::now() + QUESTION, ..self.deadline() });
            let name = &head.descriptor().name;
            ensure!(
                deadline.retry_after("").await.is_ok(),
                "{host} has the only copy of {name}, as far as the hosts that answer show. Start its other holders, or move, \
                 restore or delete such tenants first; --force revokes the host even so"
            );
            head = self.last_head(name).await?;
        }
        Ok(())
    }

    /// The first holder to open the version reads it through, and another only if that fails.
    /// An owner's word for a mirror may be old.
    async fn is_whole_at_any(
        &self,
        places: &BTreeSet<Place>,
        head: &Head,
        findings: &Mutex<Findings>,
        progress: &impl Fn(Checked),
    ) -> bool {
        let verify =
            |place, unread| self.order(place, Order::Verify(head.clone(), unread), self.patience.max(ORDER));
        let mut copies = FuturesUnordered::new();
        for place in places {
            if head.descriptor().holders().any(|it| *it == place.host) {
                copies.push(verify(place, None).map(move |step| (place, step)));
            }
        }
        let (reader, mut read) = findings.lock().read.get(&head.tenant()).cloned().unzip();
        let mut passed_over = Vec::new();
        loop {
            let (place, mut unread): (_, Unread) = match copies.next().await {
                Some((place, Ok(Outcome::Verified { unread: Some(unread), .. }))) => {
                    if reader.is_some_and(|run| run != unread.run) {
                        passed_over.push((place, unread));
                        continue;
                    }
                    (place, unread)
                }
                Some(_) => continue,
                None => match passed_over.pop() {
                    Some(copy) => copy,
                    None => return false,
                },
            };
            let whole = (unread.run, unread.needs.iter().map(|it| (it.segment, it.len)).collect());
            if let Some(read) = read.take_if(|_| reader == Some(unread.run)) {
                unread.needs.retain(|it| read.get(&it.segment) < Some(&it.len));
            }
            let mut rest = Some(unread);
            while let Ok(Outcome::Verified { read_bytes, unread }) = verify(place, rest).await {
                let Findings { checked, read } = &mut *findings.lock();
                checked.read_bytes += read_bytes;
                if unread.is_none() {
                    read.insert(head.tenant(), whole);
                    checked.whole = read.len();
                    progress(*checked);
                    return true;
                }
                progress(*checked);
                rest = unread;
            }
        }
    }
}
