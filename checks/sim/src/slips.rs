//! An operator's slips, drawn from a seed: nodes on each other's disks, a staging fleet on a live fleet's, and an old
//! ledger in which a name has another tenant. The disks may be as an earlier release left them.
//!
//! Each slip lasts until the hosts have looked for leftovers, and is then undone. No last copy may have gone meanwhile,
//! and the run ends with the checks of any other.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use keelbox_machine::{
    Disk,
    memory::{Loss, MemoryDisk, Snapshot},
};
use rand::{Rng, seq::SliceRandom};

use crate::{
    Fleet, Request, Run, Shape,
    fleet::DISK,
    shape::pick,
    world::{Millis, Site},
};

/// By then a host has looked through its disk, and removed what it would.
const TIDIED: Millis = 17_000;
/// By then what was in a host's log is in its folders.
const LOG_EMPTIED: Millis = 6000;
const COPIES: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Slip {
    SwapCells,
    Staging,
    OldLedger,
    SwapTwoHosts,
    WrongRole,
}

const SLIPS: [Slip; 5] =
    [Slip::SwapCells, Slip::Staging, Slip::OldLedger, Slip::SwapTwoHosts, Slip::WrongRole];
/// What the disks of this release lack, and those of two earlier ones.
const RELEASES: [&[&str]; 3] = [&["label", "heads"], &["label"], &[]];
/// Any run of this many seeds begins with each slip on each release's disks.
pub const SLIP_KINDS: u64 = (SLIPS.len() * RELEASES.len()) as u64;

/// Plays one or two slips under load.
///
/// # Panics
/// If a slip costs a copy that it must not.
pub fn run_with_slips(seed: u64) -> Run {
    let mut fleet = Fleet::start(seed, shape());
    for tenant in 0..fleet.names.len() {
        assert!(fleet.run_until(|fleet| fleet.ask_owner(tenant, &[Request::Put(0)]).is_ok()));
    }
    fleet.exposed.extend(fleet.names.clone());
    fleet.start_load();
    let mut next =
        (SLIPS[seed as usize % SLIPS.len()], RELEASES[seed as usize / SLIPS.len() % RELEASES.len()]);
    for _ in 0..if seed < SLIP_KINDS { 1 } else { 2 } {
        let (slip, lacks) = next;
        assert!(fleet.await_repair() && fleet.run_until(Fleet::is_in_two_cells));
        assert!(fleet.run_until(Fleet::is_labelled), "a disk is never adopted");
        let millis = fleet.world.rng.random_range(500..3000);
        fleet.run_for(millis);
        fleet.log.lock().tell(format!("{slip:?}, on disks without {lacks:?}"));
        println!("seed {seed}: {slip:?}, on disks without {lacks:?}");
        match slip {
            Slip::SwapCells => fleet.swap_disks(COPIES, lacks),
            Slip::SwapTwoHosts => fleet.swap_disks(1, lacks),
            Slip::Staging => fleet.lend_disks(lacks),
            Slip::OldLedger => fleet.rewind_past_new_tenants(lacks),
            Slip::WrongRole => fleet.swap_roles(lacks),
        }
        fleet.start_all();
        next = (pick(&mut fleet.world.rng, &SLIPS), pick(&mut fleet.world.rng, &RELEASES));
    }
    fleet.finish()
}

fn shape() -> Shape {
    Shape { hosts: 2 * COPIES, copies: COPIES, tenants: 4, clients: 1, think: 1500, ..Shape::default() }
}

impl Fleet {
    /// Those that are only in the host's log count too.
    fn segments(&self, snapshot: &Snapshot) -> BTreeSet<PathBuf> {
        // Only its writer opens a log, and any host may have written this one.
        let files_for = |host: &Site| {
            let disk = MemoryDisk::new(0);
            disk.rewind(snapshot, Path::new("/"));
            self.replayed(*host, &disk);
            disk.files(Path::new(DISK))
        };
        self.hosts
            .iter()
            .flat_map(files_for)
            .filter(|path| path.extension().is_some_and(|it| it == "seg"))
            .collect()
    }

    fn cells(&mut self) -> Vec<Vec<Site>> {
        let holders = |tenant| {
            let head = self.head(tenant).expect("the ledger answers");
            BTreeSet::from_iter(head.descriptor().holders().filter_map(|host| self.site_of(host)))
        };
        BTreeSet::from_iter((0..shape().tenants).map(holders)).into_iter().map(Vec::from_iter).collect()
    }

    fn is_in_two_cells(&mut self) -> bool {
        let holders = self.cells().concat();
        holders.len() == self.hosts.len() && BTreeSet::from_iter(&holders).len() == holders.len()
    }

    fn is_labelled(&mut self) -> bool {
        self.sites().iter().all(|&site| self.world.disk(site).size(&Path::new(DISK).join("label")).is_ok())
    }

    /// Stops these nodes in some way, and returns their disks without the files that they are to lack.
    fn take_disks(&mut self, sites: &[Site], lacks: &[&str]) -> Vec<Snapshot> {
        let cuts_power = self.world.rng.random();
        for &site in sites {
            if cuts_power {
                self.world.cut_power(site, Loss::Random)
            } else {
                self.world.kill(site)
            }
            lacks.iter().for_each(|file| drop(self.world.disk(site).remove(&Path::new(DISK).join(file))));
        }
        sites.iter().map(|&site| self.world.disk(site).snapshot()).collect()
    }

    fn start_on(&mut self, sites: &[Site], disks: &[Snapshot]) {
        for (&site, disk) in sites.iter().zip(disks) {
            self.world.kill(site);
            self.world.disk(site).rewind(disk, Path::new("/"));
            self.restart(site);
        }
    }

    /// Starts the nodes on disks that each must refuse.
    fn assert_untouched(&mut self, sites: &[Site], disks: &[Snapshot]) {
        self.start_on(sites, disks);
        self.run_for(1000);
        for (&site, disk) in sites.iter().zip(disks) {
            assert!(!self.world.is_up(site), "{} runs on another's disk", self.world.name(site));
            assert!(self.world.disk(site).snapshot().0 == disk.0);
        }
    }

    /// Runs hosts on disks that have the only copies of some tenants, and returns the disks.
    fn assert_kept(&mut self, sites: &[Site], disks: &[Snapshot]) -> Vec<Snapshot> {
        self.start_on(sites, disks);
        self.run_for(TIDIED);
        let after = self.take_disks(sites, &[]);
        for (before, after) in disks.iter().zip(&after) {
            let erased = &self.segments(before) - &self.segments(after);
            assert!(erased.is_empty(), "a last copy has been erased: {erased:?}");
        }
        after
    }

    /// This many hosts of each cell get the disks of as many of the other.
    fn swap_disks(&mut self, count: usize, lacks: &[&str]) {
        let mut cells = self.cells();
        cells.iter_mut().for_each(|cell| cell.shuffle(&mut self.world.rng));
        let [own, wrong] = [[0, 1], [1, 0]].map(|order| order.map(|cell| &cells[cell][..count]).concat());
        let mut disks = self.take_disks(&own, lacks);
        if lacks.is_empty() {
            self.assert_untouched(&wrong, &disks);
        } else if count == COPIES {
            disks = self.assert_kept(&wrong, &disks);
        } else {
            // To each cell this is one lost disk. The hosts refill them, and may come to call them their own.
            self.start_on(&wrong, &disks);
            self.run_for(TIDIED);
            assert!(self.await_repair());
            disks = self.take_disks(&wrong, &["label"]);
        }
        self.start_on(&own, &disks);
        self.run_for(100);
        assert!(own.iter().all(|&host| self.world.is_up(host)), "a host refuses its own disk");
    }

    /// Another fleet, whose hosts and tenants have the same names, starts on the hosts' disks.
    fn lend_disks(&mut self, lacks: &[&str]) {
        let hosts = self.hosts.clone();
        let mut disks = self.take_disks(&hosts, lacks);
        let mut staging = Self::start(self.world.rng.random(), shape());
        // Without its heads, only what happens to be in a disk's log shows its fleet.
        if !lacks.contains(&"heads") {
            staging.assert_untouched(&hosts, &disks);
        } else {
            disks = staging.assert_kept(&hosts, &disks);
        }
        self.start_on(&hosts, &disks);
        self.run_for(100);
        assert!(hosts.iter().all(|&host| self.world.is_up(host)), "a host refuses its own disk");
    }

    /// Every name is given to a new tenant, and the ledger then goes back to before that.
    fn rewind_past_new_tenants(&mut self, lacks: &[&str]) {
        let (hosts, replicas) = (self.hosts.clone(), self.replicas.clone());
        let old = self.take_disks(&replicas, &[]);
        self.start_all();
        for tenant in 0..self.names.len() {
            let (name, quota) = (self.names[tenant].clone(), self.shape.quota_bytes);
            let owner = self.head(tenant).expect("it exists").descriptor().owner.host.clone();
            let renewed = self.administer(async move |admin| {
                admin.delete(&name).await?;
                admin.create(&name, quota, Some(&owner)).await
            });
            self.wait(renewed).expect("the administrator lives").expect("the fleet is healthy");
            assert!(self.run_until(|fleet| fleet.ask_owner(tenant, &[Request::Put(0)]).is_ok()));
        }
        // With none of the old tenants' bytes left, the old ledger can have nothing served.
        self.run_for(LOG_EMPTIED);
        self.await_tidying();
        // A power cut would bring back files whose removal was never synced.
        for disk in hosts.iter().map(|&host| self.world.disk(host)) {
            self.names
                .iter()
                .for_each(|name| drop(disk.sync_dir(&Path::new(DISK).join("tenants").join(name.as_str()))));
            disk.sync_dir(&Path::new(DISK).join("tenants")).expect("the disk works");
        }
        let (disks, right) = (self.take_disks(&hosts, lacks), self.take_disks(&replicas, &[]));
        self.start_on(&replicas, &old);
        let disks = self.assert_kept(&hosts, &disks);
        self.start_on(&replicas, &right);
        self.start_on(&hosts, &disks);
        // The hosts have heard entries that only the old ledger had, so to them the right one has gone back too.
        // A tenant that had a commit under way when they stopped then waits for the operator.
        self.run_for(LOG_EMPTIED);
        self.reinstate_by_default();
    }

    /// A host and a replica get each other's disks.
    fn swap_roles(&mut self, lacks: &[&str]) {
        // Without a label, only a tenant's folder shows a host's disk for what it is.
        self.run_for(LOG_EMPTIED);
        let own = [pick(&mut self.world.rng, &self.hosts), pick(&mut self.world.rng, &self.replicas)];
        let disks = self.take_disks(&own, lacks);
        self.assert_untouched(&[own[1], own[0]], &disks);
        self.start_on(&own, &disks);
    }
}
