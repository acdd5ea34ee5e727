//! A ledger that loses most of its disks or all of them under load, drawn from a seed, and an operator who follows the runbook.
//!
//! The disks that are left are behind, and the hosts may lose power, their memory of the last heads, and one disk. After
//! `ledger force` and `reinstate` the run ends with the checks of any other, so no acknowledged write may be missing.

use keelbox_admin::rewind::{Keep, Obstacle, TailKind};
use keelbox_machine::memory::Loss;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    Fleet, Request, Run, Shape,
    faults::wipe,
    fleet::DISK,
    shape::pick,
    world::{Millis, Site},
};

/// By then the hosts have synced the tenants' creations, and fail over at full speed.
const AGE: Millis = 8500;

pub fn run_with_lost_ledger(seed: u64) -> Run {
    let rng = &mut SmallRng::seed_from_u64(!seed);
    let (hosts, copies) = pick(rng, &[(1, 1), (2, 2), (3, 3), (3, 3), (3, 3), (4, 3)]);
    let (replicas, groups) = pick(rng, &[(3, 1), (3, 1), (3, 2), (5, 1)]);
    let mut shape = Shape {
        hosts,
        copies,
        replicas,
        groups,
        clients: 2,
        think: pick(rng, &[40, 400]),
        ..Shape::default()
    };
    if rng.random() {
        shape.region = Default::default();
    }
    if seed >= crate::FIRST_REKEY_SEED {
        shape = shape.with_rekeys(seed);
    }
    let mut fleet = Fleet::start(seed, shape);
    fleet.run_for(AGE);
    fleet.exposed.extend(fleet.names.clone());
    fleet.start_load();
    for _ in 0..rng.random_range(1..=2) {
        fleet.run_for(rng.random_range(200..1500));
        fleet.lose_the_ledger(rng);
        fleet.force_the_ledger();
        fleet.run_for(pick(rng, &[0, 300, 3000]));
        fleet.start_all();
        fleet.reinstate_all();
        for tenant in 0..fleet.names.len() {
            assert!(
                fleet.run_until(|fleet| fleet.ask_owner(tenant, &[Request::Put(0)]).is_ok()),
                "t{tenant} is not served"
            );
        }
        assert!(copies == 1 || fleet.await_lasting_repair());
    }
    fleet.finish()
}

impl Fleet {
    fn lose_the_ledger(&mut self, rng: &mut SmallRng) {
        let (mut replicas, mut hosts) = (self.replicas.clone(), self.hosts.clone());
        replicas.shuffle(rng);
        hosts.shuffle(rng);
        let (behind, ahead) = replicas.split_at(replicas.len() / 2);
        behind.iter().for_each(|&replica| self.world.kill(replica));
        // The ledger loses fences too.
        if rng.random_ratio(1, 3) {
            self.restart(hosts[0]);
        }
        let span = pick(rng, &[5, 300, 1500]);
        // The last rekey may be anywhere between its fence and the holders' disks.
        for tenant in 0..if self.shape.has_rekeys { self.names.len() } else { 0 } {
            self.rekey(tenant);
            self.run_for(rng.random_range(0..80));
        }
        self.run_for(span);
        let (dark, loss) =
            (pick(rng, &[0, 1, hosts.len(), hosts.len()]), pick(rng, &[Loss::All, Loss::Random]));
        replicas.iter().chain(&hosts[..dark]).for_each(|&site| self.world.cut_power(site, loss));
        let mut wiped: Vec<Site> = if rng.random_ratio(1, 4) { replicas.clone() } else { ahead.to_vec() };
        wiped.extend((self.shape.copies == 3 && dark > 0 && rng.random_ratio(1, 3)).then_some(hosts[0]));
        wiped.iter().for_each(|&site| wipe(self.world.disk(site), DISK.as_ref()));
        let names = Vec::from_iter(wiped.iter().map(|&site| self.world.name(site)));
        self.log.lock().tell(format!("{dark} hosts lose power, and {names:?} their disks"));
        // The tenants' next boots must wait for a holder that is late.
        let late = hosts[..dark].last().copied().filter(|_| rng.random());
        for site in self.sites().into_iter().filter(|&site| Some(site) != late) {
            if !self.world.is_up(site) {
                self.restart(site);
            }
        }
        self.run_for(pick(rng, &[0, 1000, 6000]));
    }

    /// Does what `keelbox ledger force --yes` does.
    pub fn force_the_ledger(&mut self) {
        let forced = self.administer(async |admin| {
            for group in admin.settled_ledger(None).await? {
                admin.force(&group).await?;
            }
            anyhow::Ok(())
        });
        self.wait(forced).expect("the administrator lives").expect("every replica runs");
        // A receipt may be a fence that nobody remembers, or rest on an earlier reinstatement that is now lost.
        let mut log = self.log.lock();
        let (before, now) = (log.forced_at, log.now());
        log.receipts.retain(|it| !it.record.is_fence && it.invoked > before);
        log.forced_at = now;
    }

    /// Takes the default where there is one, and else the last commit of the newest generation. Until it is done, a tenant
    /// may boot by itself, so it looks again.
    pub fn reinstate_all(&mut self) {
        self.reinstate(true);
    }

    /// The same where the operator must have nothing to choose.
    pub(crate) fn reinstate_by_default(&mut self) {
        self.reinstate(false);
    }

    fn reinstate(&mut self, may_choose: bool) {
        let is_done = self.run_until(|fleet| {
            let log = fleet.log.clone();
            let pass = fleet.administer(async move |admin| {
                let rewind = admin.rewind(None).await.expect("the ledger answers");
                for disputed in &rewind.names {
                    let (dispute, default) = disputed.choose(&Keep::All, &[]).remove(0);
                    let newest = dispute.options().max_by_key(|it| {
                        (
                            it.head().era(),
                            it.version().segment.generation,
                            it.version().number,
                            it.head().rank(),
                        )
                    });
                    let kept = match &default {
                        Ok(kept) => *kept,
                        Err(Obstacle::Tangled | Obstacle::Damaged) if may_choose => {
                            newest.expect("there is a tail")
                        }
                        Err(Obstacle::Unheld) if may_choose => {
                            dispute.options().last().expect("there is an earlier version")
                        }
                        Err(Obstacle::Silent(_) | Obstacle::Unread(_) | Obstacle::Forgetful(_)) => continue,
                        Err(obstacle) => panic!("{}: {obstacle:?}", disputed.name),
                    };
                    let outcome = admin.reinstate(dispute, kept).await;
                    let (mut log, tail) = (log.lock(), kept.tail.map(|it| it.kind));
                    if tail.is_some_and(|kind| kind != TailKind::Unbroken) {
                        // Nothing proves that such a tail has the commits of later receipts.
                        let head = kept.head();
                        let tenant =
                            (0..).zip(&log.tenants).find(|(_, it)| it.1 == head.tenant()).map(|it| it.0);
                        let end = (head.generation().number, head.slot().0);
                        log.receipts.retain(|it| {
                            Some(it.tenant) != tenant || (it.record.generation, it.record.slot) <= end
                        });
                    }
                    log.tell(format!(
                        "{} goes on from {:?} with {:?}: {outcome:?}",
                        disputed.name,
                        kept.head().last,
                        kept.tail
                    ));
                    log.count(
                        format!("reinstated with {tail:?}, by default: {}", default.is_ok()),
                        outcome.is_ok().into(),
                    );
                }
                rewind.names.is_empty()
                    && rewind.unchecked.is_empty()
                    && rewind.silent_hosts.is_empty()
                    && rewind.forgetful_hosts.is_empty()
            });
            let is_done = fleet.wait(pass).expect("the administrator lives");
            fleet.run_for(if is_done { 0 } else { 200 });
            is_done
        });
        assert!(is_done, "some tenant is never reinstated");
    }
}
