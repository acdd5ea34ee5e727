//! What an owner does for the tenants that it serves: it keeps their copies complete and in its cell, gives them away when it is
//! draining or has a bad disk, and gives back those that it took in a failover.

use std::{
    collections::{BTreeMap, BTreeSet},
    slice,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::try_join_all;
use keelbox_chain::{Descriptor, FenceKind, Head, HostName, TenantName};
use keelbox_mirror::Progress;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::Placer;
use crate::{
    Busy,
    calls::Status,
    choose::{order_mirrors, replace_mirror},
    regroup::{self, COPYING_AT_ONCE, Stage},
    setbacks::URGENT_PAUSE,
};
use keelbox_enclave::{Error, Report, State};

const TICK: Duration = Duration::from_millis(250);
/// A mirror that has been away for this long is replaced.
const REBUILD_AFTER: Duration = Duration::from_secs(20);
/// The same, when no mirror is left and writes are being turned away.
const URGENT_REBUILD_AFTER: Duration = Duration::from_secs(4);
/// The same, when it is not even heard, and no other is fit. Mirrors that are only cut off from the owner take over sooner than this,
/// which needs no copying.
const LOST_MIRRORS: Duration = Duration::from_millis(1500);
/// Writes that have been taken wait for this long for some other holder to be heard again.
const UNHEARD_HOLDERS: Duration = Duration::from_secs(1);
/// How long a host must have been well before it is given tenants that could stay where they are.
pub(crate) const SETTLED: Duration = Duration::from_secs(10);
/// A change that fails may have paused the tenant, so the next try waits.
const RETRY: Duration = Duration::from_secs(3);
/// Handovers that one host runs at once, and the amendments that it starts in one tick.
pub(crate) const HANDOVERS_AT_ONCE: usize = 16;
const AMENDMENTS_PER_TICK: usize = 32;

/// What the owner knows when it looks at one tenant.
struct Outlook<'a> {
    descriptor: &'a Descriptor,
    progress: &'a Progress,
    copies: usize,
    /// The mirrors that it should have.
    cell: &'a [HostName],
    /// The owner is draining, or has a bad disk.
    leaving: bool,
    /// A mirror that has not been heard, or whose bad disk has held writes up, for [`LOST_MIRRORS`], when no other is fit.
    sorely_missed: Option<&'a HostName>,
    missed_for: &'a dyn Fn(&HostName) -> Option<Duration>,
    /// The operator has drained or revoked it.
    is_retired: &'a dyn Fn(&HostName) -> bool,
    /// For how long a holder has taken no bytes.
    absence: &'a dyn Fn(&HostName) -> Duration,
}

/// What a tenant needs, if some host is fit for it.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Need {
    AnyOtherOwner,
    Home(HostName),
    /// One more mirror, perhaps in the place of another.
    Mirror(Option<HostName>),
    /// The fleet has shrunk, and the tenant has all its copies with only these mirrors.
    FewerMirrors(Vec<HostName>),
    Regroup(Stage),
    DropFormer,
}

/// The tenant's needs, the most pressing first.
fn needs(outlook: &Outlook) -> Vec<Need> {
    let Outlook { descriptor, progress, .. } = outlook;
    let patience = if progress.writable { REBUILD_AFTER } else { URGENT_REBUILD_AFTER };
    // One that is heard may only be slow, so it is the last to go.
    let absent = descriptor.mirrors.iter().filter(|&mirror| (outlook.absence)(mirror) >= patience);
    let lost = outlook.sorely_missed.or(absent.max_by_key(|mirror| (outlook.missed_for)(mirror)));
    let unwanted = lost.or_else(|| descriptor.mirrors.iter().find(|&mirror| (outlook.is_retired)(mirror)));
    let whole = descriptor.mirrors.iter().all(|mirror| progress.whole.contains(mirror));
    let fewer = unwanted.and_then(|unwanted| {
        // Silence may end, so only the operator's word takes a tenant's last mirror away.
        if outlook.copies == 1 && descriptor.mirrors.iter().all(outlook.is_retired) {
            return Some(Vec::new());
        }
        let others = Vec::from_iter(descriptor.mirrors.iter().filter(|&it| it != unwanted).cloned());
        let are_enough = others.len() + 1 >= outlook.copies.max(2);
        (are_enough && others.iter().all(|other| progress.whole.contains(other))).then_some(others)
    });
    let needs = [
        outlook.leaving.then_some(Need::AnyOtherOwner),
        (descriptor.mirrors.len() + 1 < outlook.copies).then_some(Need::Mirror(None)),
        unwanted.map(|mirror| Need::Mirror(Some(mirror.clone()))),
        fewer.map(Need::FewerMirrors),
        descriptor.placement.home.clone().map(Need::Home),
        regroup::stage(descriptor, progress, outlook.cell).filter(|_| whole).map(Need::Regroup),
        (whole && !descriptor.former.is_empty()).then_some(Need::DropFormer),
    ];
    needs.into_iter().flatten().collect()
}

fn is_settled(status: &Status) -> bool {
    status.willing && status.well_for >= SETTLED
}

/// One round of upkeep: who is fit, and how much more may be started.
struct Round<'a> {
    statuses: BTreeMap<HostName, Status>,
    handovers: &'a Arc<Semaphore>,
    amendments: usize,
    cell: Vec<HostName>,
    /// Whether one more tenant may start on its way into the cell. One starts in a round, so few are paused at once.
    may_regroup: bool,
}

impl Round<'_> {
    fn is_willing(&self, host: &HostName) -> bool {
        self.statuses.get(host).is_some_and(|status| status.willing)
    }

    /// Whether `host` holds the tenant already, or has said that it has room for `bytes`. It has the last word.
    fn has_room(&self, host: &HostName, descriptor: &Descriptor, bytes: Option<u64>) -> bool {
        let room_bytes = self.statuses.get(host).map(|status| status.room_bytes);
        descriptor.holders().any(|holder| holder == host) || bytes.is_some() && bytes <= room_bytes
    }
}

impl Placer {
    pub(crate) async fn keep_up(self) {
        let (env, handovers) = (&self.env, Arc::new(Semaphore::new(HANDOVERS_AT_ONCE)));
        // When each mirror was first and last seen absent. This outlasts a reboot, which a lost mirror causes.
        let mut absences = BTreeMap::<(TenantName, HostName), (Instant, Instant)>::new();
        loop {
            sleep(env.machine.jitter(TICK)).await;
            let now = Instant::now();
            absences.retain(|_, (_, last)| now - *last < REBUILD_AFTER);
            let (leaving, revoked) = (self.should_own_nothing(), env.ledger.revoked().borrow().clone());
            let (cell, is_steady) = {
                let hosts = self.hosts.lock();
                (hosts.mirrors().to_vec(), hosts.is_steady(now))
            };
            let mut wanting = Vec::new();
            for (head, progress) in env.mirrors.shipped() {
                let descriptor = head.descriptor();
                let key = |holder: &HostName| (descriptor.name.clone(), holder.clone());
                for holder in descriptor.holders() {
                    if descriptor.mirrors.contains(holder) && progress.is_absent(holder) {
                        absences.entry(key(holder)).or_insert((now, now)).1 = now;
                    } else {
                        absences.remove(&key(holder));
                    }
                }
                // Any sooner, and the next generation would take writes that it must give up too.
                if !progress.writable {
                    self.give_up_on_lost_holders(descriptor);
                }
                let needs = needs(&Outlook {
                    descriptor,
                    progress: &progress,
                    copies: env.copies,
                    cell: &cell,
                    leaving,
                    sorely_missed: self.sorely_missed(descriptor),
                    missed_for: &|holder| self.missed_for(holder),
                    is_retired: &|holder| self.is_draining(holder) || revoked.contains(holder),
                    absence: &|holder| {
                        absences.get(&key(holder)).map_or(Duration::ZERO, |&(first, _)| now - first)
                    },
                });
                if !needs.is_empty() {
                    wanting.push((head, progress, needs));
                }
            }
            if wanting.is_empty() {
                continue;
            }
            let peers: Vec<_> = self.hosts.lock().peers().cloned().collect();
            let descriptors = wanting.iter().map(|(head, ..)| head.descriptor());
            let named = descriptors.flat_map(|it| it.mirrors.iter().chain(&it.placement.home));
            let statuses = self.statuses(named.chain(&peers).cloned().collect::<BTreeSet<_>>()).await;
            let copying = wanting.iter().filter(|(.., needs)| needs.contains(&Need::Regroup(Stage::Copying)));
            let may_regroup = is_steady
                && copying.count() < COPYING_AT_ONCE
                && cell.iter().all(|host| statuses.get(host).is_some_and(is_settled));
            let mut round = Round { statuses, handovers: &handovers, amendments: 0, cell, may_regroup };
            for (head, progress, needs) in wanting {
                needs.into_iter().find_map(|need| self.meet(&mut round, &head, &progress, need));
            }
        }
    }

    fn give_up_on_lost_holders(&self, descriptor: &Descriptor) {
        let others = || descriptor.holders().skip(1);
        if !descriptor.mirrors.is_empty()
            && others().all(|holder| self.missed_for(holder) >= Some(UNHEARD_HOLDERS))
            && let Some(tenant) = self.enclave.known(&descriptor.name)
            // Otherwise they may be about to start.
            && (tenant.has_anchored() || others().any(|holder| self.liveness.lock().has_heard(holder)))
        {
            tenant.give_up_on_mirrors();
        }
    }

    fn sorely_missed<'a>(&self, descriptor: &'a Descriptor) -> Option<&'a HostName> {
        // One that has not been heard at all may be about to start, with the rest of the fleet.
        let is_lost = |mirror: &HostName| {
            self.missed_for(mirror) >= Some(LOST_MIRRORS) && self.liveness.lock().has_heard(mirror)
        };
        let holds_writes_up = |mirror: &HostName| {
            let is_waiting =
                |report: Report| report.state == State::Healing || report.stalled_for >= Some(LOST_MIRRORS);
            self.heard_status(mirror).is_some_and(|status| status.has_bad_disk)
                && self.enclave.report_of(&descriptor.name).is_some_and(is_waiting)
        };
        self.mirror_to_replace(descriptor, is_lost)
            .or_else(|| self.mirror_to_replace(descriptor, holds_writes_up))
    }

    /// Starts meeting a need. `None` means that no host is fit for it.
    fn meet(&self, round: &mut Round, head: &Head, progress: &Progress, need: Need) -> Option<()> {
        let descriptor = head.descriptor();
        let bytes = self.tenant_bytes(&descriptor.name);
        let has_room = |host: &HostName| round.has_room(host, descriptor, bytes);
        let mut spares = Vec::from_iter(self.hosts.lock().peers().cloned());
        spares.retain(|peer| round.is_willing(peer) && has_room(peer) && !descriptor.mirrors.contains(peer));
        // A former holder already has most of the bytes, unless it is one that takes none.
        spares.retain(|spare| !descriptor.former.contains(spare) || !progress.is_absent(spare));
        spares.sort_by_key(|spare| !progress.whole.contains(spare));
        let (now, target) = (Instant::now(), |host: &HostName| (host.clone(), Some(descriptor.name.clone())));
        match need {
            Need::AnyOtherOwner => {
                let mirrors = descriptor.mirrors.iter().filter(|&mirror| !progress.is_absent(mirror));
                let can_own = |host: &&HostName| {
                    round
                        .statuses
                        .get(*host)
                        .is_some_and(|status| self.can_own(host, status, &descriptor.name))
                };
                let heirs = mirrors.chain(&spares).filter(can_own);
                let to = heirs.min_by_key(|heir| self.setbacks.lock().last(&target(heir)))?.clone();
                self.setbacks.lock().is_due(&target(&to), URGENT_PAUSE, now).then_some(())?;
                self.start_handover(round, descriptor, to, self.placement_after_loss(descriptor));
            }
            Need::Home(home) => {
                let status =
                    round.statuses.get(&home).filter(|status| is_settled(status) && has_room(&home))?;
                self.setbacks.lock().is_due(&target(&home), status.well_for, now).then_some(())?;
                self.start_handover(round, descriptor, home, descriptor.placement.clone());
            }
            Need::Mirror(old) => {
                let new = spares.into_iter().next()?;
                self.start_amendment(round, head, slice::from_ref(&new.clone()), move |descriptor| {
                    replace_mirror(descriptor, old.as_ref(), &new);
                    Ok(())
                });
            }
            Need::FewerMirrors(mirrors) => {
                self.start_narrowing(round, head, mirrors, descriptor.former.clone())?;
            }
            Need::Regroup(Stage::Apart) if round.may_regroup && round.cell.iter().all(has_room) => {
                let cell = round.cell.clone();
                round.may_regroup = !self.start_amendment(round, head, &cell.clone(), move |descriptor| {
                    regroup::add_holders(descriptor, &cell);
                    Ok(())
                });
            }
            Need::Regroup(Stage::Copied) if round.cell.iter().all(|host| round.is_willing(host)) => {
                self.start_narrowing(round, head, round.cell.clone(), Vec::new())?;
            }
            Need::Regroup(_) => return None,
            Need::DropFormer => {
                // A host of the cell would only be sent its copy again.
                let stays = |host: &&HostName| round.cell.contains(host) && round.is_willing(host);
                let staying = Vec::from_iter(descriptor.former.iter().filter(stays).cloned());
                if staying == descriptor.former {
                    return None;
                }
                self.start_narrowing(round, head, descriptor.mirrors.clone(), staying)?;
            }
        }
        Some(())
    }

    /// Lets go of every holder but these, provided that the `mirrors` are whole.
    fn start_narrowing(
        &self,
        round: &mut Round,
        head: &Head,
        mirrors: Vec<HostName>,
        former: Vec<HostName>,
    ) -> Option<()> {
        let progress = self.enclave.known(&head.descriptor().name)?.mirrored()?;
        let (placer, turn) = (self.clone(), OnceLock::new());
        // This runs again after the drain, when the progress is exact.
        self.start_amendment(round, head, &[], move |descriptor| {
            if !mirrors.iter().all(|mirror| progress.borrow().whole.contains(mirror)) {
                return Err(Error::try_again("a mirror is behind"));
            }
            (descriptor.mirrors, descriptor.former) = (mirrors.clone(), former.clone());
            order_mirrors(&mut descriptor.mirrors, *turn.get_or_init(|| placer.hosts.lock().next_turn()));
            Ok(())
        });
        Some(())
    }

    fn start_handover(
        &self,
        round: &Round,
        descriptor: &Descriptor,
        to: HostName,
        placement: keelbox_chain::Placement,
    ) {
        let Some(busy) = self.busy(&descriptor.name) else { return };
        let (placer, handovers) = (self.clone(), round.handovers.clone());
        let Ok(turn) = handovers.try_acquire_owned() else { return };
        self.background(async move {
            let given = placer.hand_over(&busy, &to, placement, None).await;
            if let Err(error) = &given {
                tracing::info!(tenant = %busy.name, %to, %error, "could not hand over");
            }
            placer.setbacks.lock().note((to, Some(busy.name.clone())), given.is_err(), Instant::now());
            drop(turn);
        });
    }

    /// Returns whether it has started. Those of the `hosts` that are no holders yet must first have room.
    fn start_amendment(
        &self,
        round: &mut Round,
        head: &Head,
        hosts: &[HostName],
        edit: impl Fn(&mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) -> bool {
        if (round.amendments < AMENDMENTS_PER_TICK || self.sorely_missed(head.descriptor()).is_some())
            && let Some(busy) = self.busy(&head.descriptor().name)
        {
            round.amendments += 1;
            let (placer, head) = (self.clone(), head.clone());
            let is_new = |host: &&HostName| head.descriptor().holders().all(|holder| holder != *host);
            let joining = Vec::from_iter(hosts.iter().filter(is_new).cloned());
            let bytes = self.tenant_bytes(&busy.name).unwrap_or(0);
            self.background(async move {
                match try_join_all(joining.iter().map(|host| placer.book_on(host, &busy.name, bytes))).await {
                    Ok(_) => placer.amend_holders(&busy, &head, edit).await,
                    Err(error) => {
                        tracing::debug!(tenant = %busy.name, %error, "could not book room for a copy")
                    }
                }
            });
            return true;
        }
        false
    }

    /// Changes who holds a tenant, unless a fence has come since `seen`, which the decision was based on.
    async fn amend_holders(
        &self,
        busy: &Busy,
        seen: &Head,
        edit: impl Fn(&mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) {
        let generation = seen.generation();
        let edit = move |head: &Head, descriptor: &mut Descriptor| {
            if head.generation() != generation {
                return Err(Error::try_again("the tenant has booted since"));
            }
            edit(descriptor)
        };
        // With no mirror to answer them, the writes under way would hold a drain up for seconds.
        let mirrored = self.enclave.known(&busy.name).and_then(|tenant| tenant.mirrored());
        let takes_no_writes = mirrored.is_some_and(|progress| !progress.borrow().writable);
        let amended = if takes_no_writes || self.sorely_missed(seen.descriptor()).is_some() {
            self.enclave.claim(&busy.name, None, edit).await
        } else {
            self.enclave.amend(&busy.name, FenceKind::Boot, edit).await
        };
        match amended {
            Ok(head) => {
                let Descriptor { mirrors, former, .. } = head.descriptor();
                tracing::info!(tenant = %busy.name, ?mirrors, ?former, "changed the holders");
            }
            Err(error) => {
                tracing::debug!(tenant = %busy.name, %error, "could not change the holders");
                sleep(RETRY).await;
            }
        }
    }
}
