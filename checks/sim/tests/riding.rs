//! Commits that are in the ledger before any holder has them, and the shortcuts that would then give a wrong answer.
//!
//! Each story must pass under every schedule as the product is. With a shortcut planted, it must end in a broken promise.

use std::path::Path;

use keelbox_chain::Head;
use keelbox_enclave::Error;
use keelbox_history::Report;
use keelbox_ledger_client::ReplicaState;
use keelbox_machine::{
    memory::{Loss, Snapshot},
    planted::{self, Bug},
};
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site, Task},
};

const SCHEDULES: u64 = 4;
/// A planted bug may take this many.
const SCHEDULES_TO_CATCH: u64 = 24;
/// Far longer than a message takes, or a start of a replica.
const A_MOMENT: Millis = 150;
const FOR_GOOD: Millis = 1_000_000;

type Sent = Task<Option<Result<(), Error>>>;

/// Three holders of one tenant, which has written record 0. Nothing is under way, and no checkpoint is due.
struct Stage {
    fleet: Fleet,
    owner: Site,
    mirrors: [Site; 2],
}

impl Stage {
    fn set(seed: u64) -> Self {
        let mut shape = Shape { tenants: 1, copies: 3, region: Default::default(), ..Shape::default() };
        shape.limits.idle = std::time::Duration::from_secs(600);
        let mut fleet = Fleet::start(seed, shape);
        let [owner, mirrors @ ..]: [Site; 3] = fleet.hosts.clone().try_into().unwrap();
        // A young fleet is slow to fail over.
        fleet.run_for(8500);
        assert_eq!(fleet.ask(owner, 0, Request::Put(0)), Ok(()));
        fleet.run_for(500);
        Self { fleet, owner, mirrors }
    }

    fn head(&mut self) -> Head {
        self.fleet.head(0).unwrap()
    }

    fn send(&mut self, request: Request) -> Sent {
        let sent = self.fleet.send(self.owner, 0, request);
        self.fleet.run_for(4);
        sent
    }

    fn hold_up_the_holders(&mut self) {
        self.fleet.world.hang_disk(self.owner, FOR_GOOD);
        self.mirrors.iter().for_each(|&mirror| self.fleet.world.net.cut(self.owner, mirror));
    }

    /// Two writes that only the witnesses have. A head read would put them in Raft.
    fn ride(&mut self) {
        self.hold_up_the_holders();
        for record in [2, 3] {
            self.send(Request::Put(record));
        }
        self.fleet.run_for(30);
    }

    fn cut_the_hosts_power(&mut self) {
        self.fleet.hosts.clone().into_iter().for_each(|host| self.fleet.world.cut_power(host, Loss::All));
        self.fleet.world.net.mend_all();
    }

    fn wipe(&mut self, site: Site, folder: &str) {
        self.fleet.world.kill(site);
        self.fleet.world.disk(site).rewind(&Snapshot::default(), &Path::new("/disk").join(folder));
    }

    fn await_boot(&mut self) {
        self.fleet.start_all();
        let is_final = |answer| matches!(answer, Ok(()) | Err(Error::Refused(_)));
        assert!(self.fleet.run_until(|fleet| is_final(fleet.ask_owner(0, &[Request::Get(3)]))));
    }

    fn copies_of(&self, head: &Head) -> usize {
        self.fleet.hosts.iter().filter(|&&host| self.fleet.check_copy(host, head).is_ok()).count()
    }

    fn verdict(self) -> Report {
        self.fleet.finish().report
    }
}

fn the_hosts_lose_power(mut stage: Stage) -> Report {
    stage.ride();
    stage.cut_the_hosts_power();
    stage.verdict()
}

fn everything_loses_power(mut stage: Stage) -> Report {
    stage.ride();
    stage.fleet.sites().into_iter().for_each(|site| stage.fleet.world.cut_power(site, Loss::All));
    stage.verdict()
}

fn the_owner_is_destroyed(mut stage: Stage) -> Report {
    stage.ride();
    stage.fleet.destroy(stage.owner);
    stage.verdict()
}

/// Only the owner's disk and the fence's inherited cargo have the version that a client has read.
fn boot_alone(stage: &mut Stage) {
    stage.ride();
    stage.cut_the_hosts_power();
    stage.fleet.restart(stage.owner);
    let owner = stage.owner;
    assert!(stage.fleet.run_until(|fleet| fleet.ask(owner, 0, Request::Get(3)).is_ok()));
}

fn the_only_disk_with_the_cargo_goes_after_the_fence(mut stage: Stage) -> Report {
    boot_alone(&mut stage);
    stage.fleet.run_for(3000);
    stage.fleet.destroy(stage.owner);
    stage.verdict()
}

fn every_witness_is_replaced_in_turn(mut stage: Stage) -> Report {
    let leader = stage.fleet.leader().unwrap();
    stage.fleet.world.net.cut(stage.owner, leader);
    stage.ride();
    stage.cut_the_hosts_power();
    for replica in stage.fleet.replicas.clone().into_iter().filter(|&it| it != leader) {
        stage.wipe(replica, "group-0");
        stage.fleet.restart(replica);
        assert!(stage.fleet.run_until(|fleet| fleet.status(replica).state == ReplicaState::Follower));
        stage.fleet.run_for(30);
    }
    stage.verdict()
}

/// A rider is lost with the owner's links, and the next one follows on new ones.
fn a_rider_is_lost_on_its_way(mut stage: Stage) -> Report {
    let (owner, replicas) = (stage.owner, stage.fleet.replicas.clone());
    stage.hold_up_the_holders();
    replicas.iter().for_each(|&replica| stage.fleet.world.net.cut(owner, replica));
    stage.send(Request::Put(2));
    stage.fleet.world.net.reset(owner);
    replicas.iter().for_each(|&replica| stage.fleet.world.net.mend(owner, replica));
    (3..20).for_each(|record| drop(stage.send(Request::Put(record))));
    stage.fleet.run_for(A_MOMENT);
    stage.cut_the_hosts_power();
    stage.verdict()
}

/// The owner reaches only the leader, which would take the rider without its cargo.
fn the_witnesses_are_late(mut stage: Stage) -> Report {
    let leader = stage.fleet.leader().unwrap();
    for &replica in stage.fleet.replicas.iter().filter(|&&it| it != leader) {
        stage.fleet.world.net.cut(stage.owner, replica);
    }
    stage.mirrors.iter().for_each(|&mirror| stage.fleet.world.pause(mirror));
    stage.ride();
    stage.fleet.run_for(1500);
    stage.cut_the_hosts_power();
    stage.verdict()
}

/// A staged value is on the owner's disk alone when its commit is sealed.
fn a_commit_names_a_staged_value(mut stage: Stage) -> Report {
    stage.mirrors.iter().for_each(|&mirror| stage.fleet.world.net.cut(stage.owner, mirror));
    for record in 2..12 {
        stage.fleet.send(stage.owner, 0, Request::Stage(record, 0));
    }
    stage.fleet.run_for(A_MOMENT);
    stage.fleet.destroy(stage.owner);
    stage.verdict()
}

fn passes(story: fn(Stage) -> Report, bug: Option<Bug>, seed: u64) -> Result<(), Report> {
    planted::plant(None);
    let stage = Stage::set(seed);
    planted::plant(bug);
    let report = story(stage);
    if report.passed() { Ok(()) } else { Err(report) }
}

macro_rules! stories {
    ($($story:ident: $($test:ident = $bug:ident),*;)*) => {$(
        mod $story {
            use super::*;

            #[test]
            fn loses_nothing() {
                for seed in 0..SCHEDULES {
                    passes($story, None, seed).unwrap_or_else(|report| panic!("seed {seed}: {report}"));
                }
            }

            $(#[test]
            fn $test() {
                assert!((0..SCHEDULES_TO_CATCH).any(|seed| passes($story, Some(Bug::$bug), seed).is_err()));
            })*
        }
    )*};
}

stories! {
    the_hosts_lose_power: catches_a_boot_that_skips_the_cargo = BootSkipsCargo;
    everything_loses_power: ;
    the_owner_is_destroyed: catches_a_takeover_that_skips_the_cargo = BootSkipsCargo;
    the_only_disk_with_the_cargo_goes_after_the_fence: catches_a_fence_that_drops_cargo = FenceDropsCargo;
    every_witness_is_replaced_in_turn: catches_a_start_that_drops_cargo = StartDropsCargo;
    a_rider_is_lost_on_its_way: ;
    the_witnesses_are_late: catches_a_rider_that_goes_to_the_leader = LeaderGetsItEarly;
    a_commit_names_a_staged_value: catches_it_riding = CheckpointRides;
    the_holders_fail_behind_a_rider: catches_a_denial = DeniesWhatRode;
}

/// The owner gives the write up, and the next generation has it.
fn the_holders_fail_behind_a_rider(mut stage: Stage) -> Report {
    stage.mirrors.iter().for_each(|&mirror| stage.fleet.world.pause(mirror));
    assert!(stage.fleet.ask(stage.owner, 0, Request::Put(2)).is_err());
    stage.cut_the_hosts_power();
    stage.verdict()
}

/// Whether a write or a read of it is answered while the ledger alone has it. The history cannot tell, as long as the
/// ledger keeps its disks.
fn shows_a_rider(bug: Option<Bug>) -> bool {
    planted::plant(bug);
    let mut stage = Stage::set(0);
    let before = stage.head();
    stage.hold_up_the_holders();
    let [write, read, other] = [Request::Put(2), Request::Get(2), Request::Get(0)].map(|it| stage.send(it));
    stage.fleet.run_for(A_MOMENT);
    let head = stage.head();
    assert!(head.slot() > before.slot() && stage.copies_of(&head) == 0);
    assert_eq!(other.result(), Some(Some(Ok(()))), "it holds up no read of another key");
    write.has_ended() || read.has_ended()
}

#[test]
fn a_rider_is_shown_only_once_its_holders_have_it() {
    assert!(!shows_a_rider(None));
    assert!(shows_a_rider(Some(Bug::ReplySkipsDurability)));
}

/// Whether a host remembers a head that nobody could go on from, were the ledger to go back.
fn remembers_a_rider(bug: Option<Bug>) -> bool {
    planted::plant(bug);
    let mut stage = Stage::set(0);
    stage.ride();
    stage.cut_the_hosts_power();
    stage.mirrors.into_iter().for_each(|mirror| stage.fleet.restart(mirror));
    stage.fleet.run_for(2000);
    let (head, name) = (stage.head(), stage.fleet.names[0].clone());
    assert_eq!(stage.copies_of(&head), 0);
    stage.mirrors.into_iter().any(|mirror| {
        let name = name.clone();
        let seen = stage.fleet.in_enclave(mirror, async move |enclave| {
            enclave.env().undisputed_head(&name).await.unwrap();
            enclave.env().mirrors.seen().at_least().named(&name)
        });
        stage.fleet.wait(seen).flatten().unwrap().iter().any(|seen| stage.copies_of(seen.head()) == 0)
    })
}

#[test]
fn no_host_remembers_an_anchor_that_no_holder_has() {
    assert!(!remembers_a_rider(None));
    assert!(remembers_a_rider(Some(Bug::SeenFromHeadRead)));
}

#[test]
fn a_refusal_writes_no_cargo_and_ends_when_the_bytes_before_it_are_back() {
    let mut stage = Stage::set(0);
    stage.ride();
    stage.cut_the_hosts_power();
    let (mirror, hosts) = (stage.mirrors[0], stage.fleet.hosts.clone());
    let good = stage.fleet.world.disk(mirror).snapshot();
    for &host in &hosts {
        ["tenants", "log"].into_iter().for_each(|folder| stage.wipe(host, folder));
    }
    stage.await_boot();
    assert!(matches!(stage.fleet.ask_owner(0, &[Request::Get(3)]), Err(Error::Refused(_))));
    assert!(
        hosts.iter().all(|&host| stage.fleet.world.disk(host).files("/disk/tenants".as_ref()).is_empty())
    );
    stage.fleet.world.kill(mirror);
    stage.fleet.world.disk(mirror).rewind(&good, "/disk".as_ref());
    stage.fleet.exposed.extend(stage.fleet.names.clone());
    let report = stage.verdict();
    assert!(report.passed(), "{report}");
}
