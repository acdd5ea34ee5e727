//! What tenants in one situation need from their owner, as a function of the view alone.

use std::time::Duration;

use keelbox_chain::HostName;

use super::{Change, Replacement, cost};
use crate::view::{
    SETTLED, View,
    liveness::Opinion,
    tenants::{ATTACHING, Lineup, Owned},
};

/// A mirror that takes no bytes is replaced after this long, when writes are being turned away.
const UNWRITABLE: Duration = Duration::from_secs(4);
/// The same, when it is not even heard, and no other is fit. Mirrors that are only cut off from the owner take over
/// sooner than this, which needs no copying.
pub(super) const LOST_MIRRORS: Duration = Duration::from_millis(1500);
/// Writes that have been taken wait for this long for some other holder to be heard again.
const UNHEARD_HOLDERS: Duration = Duration::from_secs(1);
/// A host that is heard again after a short silence calls itself well, until it learns what it has lost meanwhile.
const LEARNING: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Remedies {
    /// No holder will answer the writes that are waiting.
    pub(super) gives_up_writes: bool,
    /// The most pressing first. A tenant gets the first that it is fit for.
    pub(super) steps: Vec<Remedy>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    /// The owner is draining, is starved or has a bad disk, and any of these could take the tenant.
    Leave(Vec<HostName>),
    Replace(Replacement, Urgency),
    GoHome(HostName),
    /// The first of the two fences that bring it into its owner's cell. It never has fewer whole copies than before.
    Join(Vec<HostName>),
    /// Always a [`Change::Narrow`].
    Narrow(Change),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// It takes no writes, and no copy is on its way.
    Stranded,
    /// As that, for those whose writes have waited for [`LOST_MIRRORS`], or find no room on the mirrors.
    IfStalled,
    InTurn,
}

pub(super) fn remedies(view: &View, owned: &Owned) -> Remedies {
    let Owned { lineup, progress, .. } = owned;
    // Any sooner, and the next generation would take writes that it must give up too.
    let gives_up_writes = !progress.writable
        && !lineup.mirrors.is_empty()
        && lineup.others().all(|holder| view.missed_for(holder) >= Some(UNHEARD_HOLDERS));
    if !view.health.hears_leader(lineup.group) {
        return Remedies { gives_up_writes, steps: Vec::new() };
    }
    // One that has not been heard at all may be about to start.
    let is_lost = |it: &HostName| view.missed_for(it) >= Some(LOST_MIRRORS) && view.liveness.has_heard(it);
    let lost = view.mirror_to_replace(&lineup.mirrors, is_lost);
    let ailing = view.mirror_to_replace(&lineup.mirrors, |it| view.has_bad_disk(it));
    let retired = || lineup.mirrors.iter().find(|it| view.is_retired(it));
    let unwanted = lost.or_else(|| overdue(view, owned)).or_else(retired);

    let is_attaching = owned.absent.values().any(|since| view.now - *since < ATTACHING);
    let is_stranded =
        lost.is_some() || !progress.writable && progress.catching_up.is_empty() && !is_attaching;
    let urgency = if is_stranded { Urgency::Stranded } else { Urgency::InTurn };
    let replace = |old: Option<&HostName>, urgency| {
        let mut spares = Some(spares(view, owned)).filter(|spares| !spares.is_empty())?;
        let staying = || lineup.counted().filter(|it| Some(*it) != old);
        // Writes that wait go on soonest with a copy that is whole already.
        let ends_a_wait = |it: &HostName| urgency != Urgency::InTurn && progress.whole.contains(it);
        spares.sort_by_key(|it| !ends_a_wait(it) && view.hosts.shares_a_zone(it, staying()));
        Some(Remedy::Replace(Replacement { old: old.cloned(), spares }, urgency))
    };
    let is_ready = |home: &HostName| {
        view.status_of(home).is_some_and(|status| status.is_settled())
            && !matches!(view.opinion(home), Opinion::Alive(_, heard_for) if heard_for < LEARNING)
    };
    let steps = [
        view.should_own_nothing().then(|| leave(view, owned)).flatten(),
        ailing.and_then(|it| {
            replace(Some(it), if progress.writable { Urgency::IfStalled } else { Urgency::Stranded })
        }),
        (lineup.mirrors.len() + 1 < view.copies).then(|| replace(None, urgency)).flatten(),
        unwanted.and_then(|mirror| replace(Some(mirror), urgency)),
        unwanted.and_then(|mirror| do_without(view, owned, mirror)),
        recall(view, owned),
        lineup.placement.home.clone().filter(is_ready).map(Remedy::GoHome),
        regroup(view, owned),
        drop_former(view, owned),
    ];
    Remedies { gives_up_writes, steps: steps.into_iter().flatten().collect() }
}

/// The mirror that has been waited for long enough. One that is heard may only be slow, so it is the last to go.
fn overdue<'a>(view: &View, Owned { lineup, progress, absent }: &'a Owned) -> Option<&'a HostName> {
    // Writes wait for that copy. Another would halve its speed, and the fence would void the bytes on their way.
    if !progress.writable && lineup.mirrors.iter().any(|it| progress.catching_up.contains(it)) {
        return None;
    }
    let overdue = absent.iter().filter(|&(mirror, &since)| {
        // A host that has come back takes its copies up one after another.
        let since = view.tenants.resumed.get(mirror).map_or(since, |&at| at.max(since));
        let absence = (view.now - since).min(view.status_of(mirror).map_or(Duration::MAX, |it| it.age));
        absence >= UNWRITABLE
            && !view.expects(mirror)
            && (!progress.writable || absence >= cost::patience(view, mirror))
    });
    overdue.map(|(mirror, _)| mirror).max_by_key(|mirror| view.missed_for(mirror))
}

fn spares(view: &View, Owned { lineup, progress, .. }: &Owned) -> Vec<HostName> {
    let mut spares = view.spares(&lineup.mirrors);
    // A former holder already has most of the bytes, unless it is one that takes none.
    spares.retain(|spare| !lineup.former.contains(spare) || !progress.is_absent(spare));
    spares.sort_by_key(|spare| !progress.whole.contains(spare));
    spares
}

fn leave(view: &View, owned: &Owned) -> Option<Remedy> {
    let mirrors = owned.lineup.mirrors.iter().filter(|it| !owned.progress.is_absent(it)).cloned();
    let mut heirs = Vec::from_iter(mirrors.chain(spares(view, owned)));
    heirs.retain(|heir| view.status_of(heir).is_some_and(|it| view.can_own(heir, it, owned.lineup.group)));
    heirs.retain(|heir| view.is_better_off(heir));
    heirs.sort_by_key(|heir| view.status_of(heir).is_some_and(|it| it.well_for.is_zero()));
    (!heirs.is_empty()).then_some(Remedy::Leave(heirs))
}

fn narrow(mirrors: Vec<HostName>, former: Vec<HostName>) -> Remedy {
    Remedy::Narrow(Change::Narrow { whole: mirrors.clone(), mirrors, former })
}

fn without(hosts: &[HostName], host: &HostName) -> Vec<HostName> {
    hosts.iter().filter(|it| *it != host).cloned().collect()
}

/// The fleet has shrunk, and the tenant has all its copies without that mirror.
fn do_without(view: &View, owned: &Owned, unwanted: &HostName) -> Option<Remedy> {
    let Lineup { mirrors, former, .. } = &owned.lineup;
    if !owned.progress.is_owner_whole {
        return None;
    }
    // Silence may end, so only the operator's word takes a tenant's last mirror away.
    if view.copies == 1 && mirrors.iter().all(|it| view.is_retired(it)) {
        return Some(narrow(Vec::new(), former.clone()));
    }
    let others = without(mirrors, unwanted);
    (others.len() + 1 >= view.copies.max(2) && owned.are_whole(&others))
        .then(|| narrow(others, former.clone()))
}

/// A host of the cell is back and whole, so the copy that was to replace it is called off.
fn recall(view: &View, Owned { lineup, progress, .. }: &Owned) -> Option<Remedy> {
    let cell = view.hosts.mirrors();
    let is_back = |it: &&HostName| cell.contains(it) && progress.whole.contains(it) && view.is_willing(it);
    let back = lineup.former.iter().find(is_back)?;
    let stand_in =
        lineup.mirrors.iter().find(|it| !cell.contains(it) && progress.catching_up.contains(it))?;
    let (whole, former) = (vec![back.clone()], without(&lineup.former, back));
    let mirrors = [without(&lineup.mirrors, stand_in), whole.clone()].concat();
    Some(Remedy::Narrow(Change::Narrow { mirrors, former, whole }))
}

/// Whether the tenant has whole mirrors, which are not those of its owner's cell.
pub(super) fn is_astray(view: &View, owned: &Owned) -> bool {
    let (mirrors, cell) = (&owned.lineup.mirrors, view.hosts.mirrors());
    mirrors.len() == cell.len() && cell.iter().any(|it| !mirrors.contains(it)) && owned.is_whole()
}

fn regroup(view: &View, owned: &Owned) -> Option<Remedy> {
    let cell = view.hosts.mirrors();
    let is_returning = |it: &HostName| !cell.contains(it) && is_awaited(view, it);
    if !is_astray(view, owned) || owned.lineup.mirrors.iter().any(is_returning) {
        None
    } else if cell.iter().all(|host| owned.lineup.is_held_by(host)) {
        let is_copied = owned.are_whole(cell) && cell.iter().all(|host| view.is_willing(host));
        is_copied.then(|| narrow(cell.to_vec(), Vec::new()))
    } else {
        let is_ready = cell.iter().all(|host| view.status_of(host).is_some_and(|it| it.is_settled()));
        let lasts = !view.hosts.keeps_a_seat() && cost::is_cell_steady(view);
        (is_ready && lasts).then(|| Remedy::Join(cell.to_vec()))
    }
}

/// Whether a host that is away is still some tenant's mirror. Dropping it from the others can wait until that one has its
/// copy, and costs a second copy of each if the host returns first.
fn is_awaited(view: &View, host: &HostName) -> bool {
    let misses_it = |it: &Owned| it.absent.get(host).is_some_and(|since| view.now - *since >= ATTACHING);
    let is_away = view.tenants.owned.count(misses_it) > 0;
    // The list of hosts takes some seconds to show that it is back in its cell.
    let is_just_back = view.tenants.resumed.get(host).is_some_and(|at| view.now - *at < SETTLED);
    (is_away || is_just_back) && !view.is_retired(host) && !view.has_bad_disk(host)
}

fn drop_former(view: &View, owned: &Owned) -> Option<Remedy> {
    let Lineup { mirrors, former, .. } = &owned.lineup;
    // A host of the cell, or one that would get its seat back, would only be sent its copy again.
    let stays = |it: &&HostName| {
        view.hosts.mirrors().contains(it) && view.is_willing(it)
            || view.hosts.has_seat(it)
            || is_awaited(view, it)
    };
    // After a move, the new owner may share a zone with a mirror until the tenant has joined its cell.
    let counted = || owned.lineup.counted();
    let is_crowded = is_astray(view, owned) && view.hosts.shares_a_zone(&view.me.host, mirrors);
    let adds_a_zone =
        |it: &HostName| is_crowded && view.is_willing(it) && !view.hosts.shares_a_zone(it, counted());
    let staying = Vec::from_iter(former.iter().filter(|it| stays(it) || adds_a_zone(it)).cloned());
    (staying != *former && owned.is_whole() && owned.progress.is_owner_whole)
        .then(|| narrow(mirrors.clone(), staying))
}

/// B1080.
#[test]
fn the_last_mirror_stays_until_the_owner_is_whole() {
    let (mirror, host): (HostName, _) = ("mirror".parse().unwrap(), "owner".parse().unwrap());
    let me =
        keelbox_chain::Owner { host, address: String::new(), run: keelbox_chain::RunId(Default::default()) };
    let settings = crate::view::Settings { me: me.clone(), zone: None, copies: 1, most_held: 1 };
    let mut view = View::new(settings, tokio::time::Instant::now());
    view.revoked.insert(mirror.clone());
    let lineup = Lineup {
        group: 0,
        owner: me,
        mirrors: vec![mirror.clone()],
        former: Vec::new(),
        placement: Default::default(),
    };
    let progress = keelbox_mirror::Progress { writable: true, whole: vec![mirror], ..Default::default() };
    let mut owned = Owned { lineup, progress, absent: Default::default() };
    assert_eq!(remedies(&view, &owned).steps, []);
    owned.progress.is_owner_whole = true;
    assert_eq!(remedies(&view, &owned).steps, [narrow(Vec::new(), Vec::new())]);
}
