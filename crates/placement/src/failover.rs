//! Looking into tenants whose owners are in doubt, and taking those that `takeover` says to take.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Descriptor, Head, HostName, Placement, TenantId};
use keelbox_enclave::{Error, State, ledger_out_of_reach};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Placer,
    choose::{order_mirrors, replace_mirror, succeed},
    liveness::{HEARTBEAT, Liveness},
    takeover::{Case, Cause, LedgerView, RECOVERY},
};

/// How often the tenants are looked over while a time-out may be about to run out.
const UNEASY_TICK: Duration = Duration::from_millis(20);
/// With many tenants a look takes long, and the takeovers need the processor more. So the pause is this many looks long.
const PAUSE_IN_LOOKS: u32 = 16;
/// A copy that no owner has claimed for this long may have a newer head, so the ledger is asked.
const UNCLAIMED: Duration = Duration::from_secs(1);
/// The longest pause between two looks at a tenant in doubt. It grows from nothing, with the length of the doubt.
const RECHECK: Duration = Duration::from_secs(1);
/// The pause after a takeover that failed.
const RETRY: Duration = Duration::from_millis(500);
/// A takeover goes ahead without a spare host that has not booked room by then.
const SPARE_DEADLINE: Duration = Duration::from_millis(500);
const BAR_DEADLINE: Duration = Duration::from_secs(2);

/// A tenant that the ledger should be asked about.
struct Doubt {
    known: Head,
    was_claimed: bool,
    /// Its owner may be lost. Otherwise only its head may be out of date.
    is_urgent: bool,
}

struct Inquiry {
    began: Instant,
    is_urgent: bool,
    /// `None` while it is being looked at.
    due: Option<Instant>,
}

type Inquiries = Arc<Mutex<BTreeMap<TenantId, Inquiry>>>;

impl Placer {
    /// Where a tenant belongs after its owner has had to give it up. A home that has lost its copy may be gone for good,
    /// so it stands only if an operator has chosen it or drained it.
    pub(crate) fn placement_after_loss(&self, descriptor: &Descriptor) -> Placement {
        let Placement { home, pinned } = &descriptor.placement;
        let stands = |home: &&HostName| {
            descriptor.holders().any(|holder| holder == *home)
                || (*pinned || self.is_draining(home)) && !self.env.ledger.revoked().borrow().contains(*home)
        };
        Placement {
            home: Some(home.as_ref().filter(stands).unwrap_or(&descriptor.owner.host).clone()),
            pinned: *pinned,
        }
    }

    pub(crate) async fn watch_owners(self) {
        let (inquiries, mut last_look) = (Inquiries::default(), Duration::ZERO);
        loop {
            let began = Instant::now();
            self.env.mirrors.successors().into_iter().for_each(|head| self.enclave.take_up(head));
            let (doubts, now) = (self.doubts(), Instant::now());
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            let is_uneasy = {
                let mut inquiries = inquiries.lock();
                inquiries.retain(|tenant, inquiry| inquiry.due.is_none() || doubts.contains_key(tenant));
                for (tenant, doubt) in doubts {
                    let new = || Inquiry { began: now, is_urgent: doubt.is_urgent, due: Some(now) };
                    let inquiry = inquiries.entry(tenant).or_insert_with(new);
                    if inquiry.due.is_some() && doubt.is_urgent != inquiry.is_urgent {
                        *inquiry = new();
                    }
                    if inquiry.due.take_if(|due| *due <= now).is_some() {
                        groups
                            .entry(self.env.layout.group_of(&doubt.known.descriptor().name))
                            .or_default()
                            .push(doubt);
                    }
                }
                inquiries.values().any(|inquiry| inquiry.is_urgent && now - inquiry.began < 2 * RECHECK)
            };
            for (group, doubts) in groups {
                self.background(self.clone().look_into(inquiries.clone(), group, doubts));
            }
            let is_uneasy = is_uneasy || self.liveness.lock().is_uneasy(now);
            // The shorter of two, since a thread that was kept waiting once says nothing of the work.
            let look = std::mem::replace(&mut last_look, began.elapsed()).min(last_look);
            let tick = (look * PAUSE_IN_LOOKS).clamp(UNEASY_TICK, HEARTBEAT);
            let _ = timeout(if is_uneasy { tick } else { HEARTBEAT }, self.news.notified()).await;
        }
    }

    fn doubts(&self) -> BTreeMap<TenantId, Doubt> {
        let (env, now) = (&self.env, Instant::now());
        let is_calm = self.liveness.lock().is_calm(now);
        let mut held = env.mirrors.unclaimed(if is_calm { UNCLAIMED } else { Duration::ZERO });
        // A tenant of this host that has not been lost to a clone is being booted already.
        held.retain(|held| {
            let Descriptor { name, owner, .. } = held.head.descriptor();
            let is_lost = || self.enclave.report_of(name).is_some_and(|report| report.state == State::Fenced);
            owner.host != env.me.host || (owner.run != env.me.run && is_lost())
        });
        let shipped = if is_calm { Vec::new() } else { env.mirrors.shipped() };
        let liveness = self.liveness.lock();
        let mirrored = held.into_iter().filter_map(|held| {
            let is_urgent = self.case(&liveness, &held.head, held.was_claimed, true).is_suspicious();
            (is_urgent || held.unclaimed >= UNCLAIMED).then_some(Doubt {
                known: held.head,
                was_claimed: held.was_claimed,
                is_urgent,
            })
        });
        // An owner that reaches no mirror has only the ledger to tell it that it has been replaced.
        let owned = shipped.into_iter().filter(|(head, _)| {
            let mirrors = &head.descriptor().mirrors;
            !mirrors.is_empty()
                && mirrors.iter().all(|it| liveness.opinion_of_host(it, now).missed_for().is_some())
        });
        let owned = owned.map(|(known, _)| Doubt { known, was_claimed: true, is_urgent: true });
        mirrored.chain(owned).map(|doubt| (doubt.known.tenant(), doubt)).collect()
    }

    fn case<'a>(
        &'a self,
        liveness: &'a Liveness,
        head: &'a Head,
        was_claimed: bool,
        is_willing: bool,
    ) -> Case<'a> {
        let descriptor = head.descriptor();
        let (group, me) = (self.env.layout.group_of(&descriptor.name), &self.env.me.host);
        Case { descriptor, group, me, is_willing, was_claimed, liveness, now: Instant::now() }
    }

    /// Asks the ledger about tenants of one group, all in one message, and acts on each.
    async fn look_into(self, inquiries: Inquiries, group: usize, doubts: Vec<Doubt>) {
        let ledger = &self.env.ledger;
        let runs: Vec<_> = doubts.iter().map(|doubt| doubt.known.descriptor().owner.run).collect();
        let heads = join_all(doubts.iter().map(|doubt| ledger.head(&doubt.known.descriptor().name)));
        let (heads, runs) = tokio::join!(biased; heads, ledger.run_states(group, &runs));
        let (heard_for, is_willing) = (self.heard_for(group), self.is_willing());
        for ((doubt, head), run) in doubts.into_iter().zip(heads).zip(runs) {
            let view = LedgerView { run_silence: run.silence, hung_up: run.hung_up, heard_for };
            let (placer, inquiries) = (self.clone(), inquiries.clone());
            self.background(async move {
                let wait = placer.consider(&doubt, head, view, is_willing).await;
                if let Some(inquiry) = inquiries.lock().get_mut(&doubt.known.tenant()) {
                    let usual =
                        if doubt.is_urgent { (inquiry.began.elapsed() / 16).min(RECHECK) } else { RECHECK };
                    inquiry.due = Some(Instant::now() + wait.unwrap_or(usual));
                }
            });
        }
    }

    /// Takes the tenant over if its time has come. Returns how long to wait before looking again, if that is unusual.
    async fn consider(
        &self,
        doubt: &Doubt,
        head: Option<Head>,
        view: LedgerView,
        is_willing: bool,
    ) -> Option<Duration> {
        let (env, known) = (&self.env, &doubt.known);
        // A ledger that has never heard of the tenant is no reason to remove or take anything.
        let Some(head) = head else { return Some(RECOVERY) };
        // Nor is one that has gone back, which a fresh read finds out.
        let seen = env.mirrors.seen();
        if seen.disputes_fence(&head) && env.head(&head.descriptor().name).await.is_err() {
            return Some(RECHECK);
        }
        if head.tenant() != known.tenant() {
            env.mirrors.let_go(known.tenant());
        }
        if head.generation() != known.generation() {
            self.enclave.take_up(head);
            return Some(Duration::ZERO);
        }
        let descriptor = head.descriptor();
        if descriptor.owner.run == env.me.run || self.is_leaving() {
            return None;
        }
        // A link that was hung up stays so, and the ledger need not be asked again.
        let is_in_grace =
            || self.case(&self.liveness.lock(), &head, doubt.was_claimed, is_willing).is_in_grace();
        while view.hung_up && is_in_grace() {
            sleep(UNEASY_TICK / 10).await;
        }
        let cause = self.case(&self.liveness.lock(), &head, doubt.was_claimed, is_willing).decide(view)?;
        let _busy = self.busy(&descriptor.name)?;
        let (tenant, from) = (&descriptor.name, &descriptor.owner.host);
        let placement = if *from == env.me.host {
            descriptor.placement.clone()
        } else {
            self.placement_after_loss(descriptor)
        };
        let taken = async {
            // An owner that the ledger still hears may still be sending anchors, which would leave the fence no gap.
            let is_heard =
                cause == Cause::CutOffFromLedger && view.run_silence < self.liveness.lock().timeout();
            let newest = if is_heard { self.bar(&head).await? } else { head.clone() };
            self.take_over(&head, Some(newest), placement).await
        };
        match taken.await {
            Ok(_) => tracing::info!(%tenant, %from, ?cause, "took over"),
            Err(error) => tracing::debug!(%tenant, %from, ?cause, %error, "could not take over"),
        }
        Some(env.machine.jitter(RETRY))
    }

    /// Has the ledger reject the further anchors of `head`'s generation, and returns the newest head.
    pub(crate) async fn bar(&self, head: &Head) -> Result<Head, Error> {
        let group = self.env.layout.group_of(&head.descriptor().name);
        let barred =
            timeout(BAR_DEADLINE, self.env.ledger.bar(group, head.tenant(), head.generation())).await;
        barred.ok().and_then(Result::ok).ok_or_else(ledger_out_of_reach)?.ok_or(Error::NoSuchTenant)
    }

    /// Claims a tenant that this host holds, unless a newer generation than `held`'s has begun. The `newest` head, if
    /// it is known, saves a trip to the ledger.
    pub(crate) async fn take_over(
        &self,
        held: &Head,
        newest: Option<Head>,
        placement: Placement,
    ) -> Result<Head, Error> {
        let (generation, placer) = (held.generation(), self.clone());
        // A tenant that comes for good is one more for this host's mirrors to share.
        let turn = placement.home.is_none().then(|| self.hosts.lock().next_turn());
        let spare = timeout(SPARE_DEADLINE, self.book_a_spare(held.descriptor())).await.ok().flatten();
        let claimed = self.enclave.claim(&held.descriptor().name, newest, move |head, descriptor| {
            if head.generation() != generation {
                return Err(Error::try_again("the tenant has changed hands meanwhile"));
            }
            succeed(descriptor, &head.descriptor().owner.host);
            if let Some(turn) = turn {
                order_mirrors(&mut descriptor.mirrors, turn);
            }
            if let (Some(spare), Some(lost)) = (&spare, placer.lost_mirror(descriptor)) {
                replace_mirror(descriptor, Some(&lost), spare);
            }
            let home = placement.home.clone().filter(|home| *home != descriptor.owner.host);
            descriptor.placement = Placement { home, pinned: placement.pinned };
            Ok(())
        });
        let head = claimed.await?;
        self.takeovers.inc();
        Ok(head)
    }

    /// The mirror whose place a spare host must take, if no write could be taken without.
    fn lost_mirror(&self, descriptor: &Descriptor) -> Option<HostName> {
        // A mirror that was lost with the owner may have sent its last heartbeat a little later.
        let is_lost = |mirror: &HostName| {
            self.missed_for(mirror).is_some() || self.liveness.lock().is_late(mirror, Instant::now())
        };
        self.mirror_to_replace(descriptor, is_lost).cloned()
    }

    /// A host that has booked room for a copy, if the tenant will need one once it has been taken over.
    async fn book_a_spare(&self, held: &Descriptor) -> Option<HostName> {
        let mut descriptor = Descriptor { owner: self.env.me.clone(), ..held.clone() };
        succeed(&mut descriptor, &held.owner.host);
        self.lost_mirror(&descriptor)?;
        let bytes = self.copy_bytes(&held.name).await;
        let mut spares = Vec::from_iter(self.hosts.lock().peers().cloned());
        spares.retain(|spare| !descriptor.mirrors.contains(spare));
        // The tenant may grow, so the first that could hold its quota is best.
        let lack = |spare: &HostName| {
            let status = self.heard_status(spare).filter(|status| status.willing)?;
            Some(descriptor.quota_bytes.saturating_sub(status.room_bytes))
        };
        let mut willing = Vec::from_iter(spares.iter().filter_map(|spare| Some((lack(spare)?, spare))));
        willing.sort_by_key(|(lack, _)| *lack);
        for (_, spare) in willing {
            if self.book_on(spare, &held.name, bytes).await.is_ok() {
                return Some(spare.clone());
            }
        }
        None
    }

    /// The mirror that has been lost longest, if every other is lost too or has a disk that would hold writes up.
    pub(crate) fn mirror_to_replace<'a>(
        &self,
        Descriptor { mirrors, .. }: &'a Descriptor,
        is_lost: impl Fn(&HostName) -> bool,
    ) -> Option<&'a HostName> {
        let has_bad_disk = |mirror| self.heard_status(mirror).is_some_and(|status| status.has_bad_disk);
        let lost =
            mirrors.iter().filter(|mirror| is_lost(mirror)).max_by_key(|mirror| self.missed_for(mirror))?;
        mirrors.iter().all(|mirror| is_lost(mirror) || has_bad_disk(mirror)).then_some(lost)
    }
}
