//! Machines, processes and time, all on one thread and all from one seed. It knows nothing of Keelbox.

mod net;
mod path;
mod process;
mod volume;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use keelbox_machine::{
    Machine,
    memory::{Loss, MemoryDisk},
};
pub use net::Network;
pub use path::Conditions;
use process::Process;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::task::JoinHandle;
use volume::Volume;

/// The world moves a millisecond at a time.
pub type Millis = u64;

/// The true wall time at which every world begins.
pub const EPOCH: Duration = Duration::from_secs(1_800_000_000);

/// A place on the network, where one process runs, or two during a reload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site(usize);

/// The true time, which no process can read.
#[derive(Clone, Default)]
pub struct Clock(Arc<AtomicU64>);

impl Clock {
    pub fn now(&self) -> Millis {
        self.0.load(Relaxed)
    }
}

/// How wrong a process's two clocks are. A speed of 100 is right.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub monotonic_percent: u32,
    pub wall_percent: u32,
    pub wall_error_millis: i64,
}

impl Clocks {
    pub const RIGHT: Self = Self { monotonic_percent: 100, wall_percent: 100, wall_error_millis: 0 };
}

struct Place {
    name: String,
    /// The site whose disk and power it uses: itself, unless it is a clone on a shared disk.
    machine: Site,
    disk: MemoryDisk,
    process: Option<Process>,
    /// An earlier process that still runs there, and shares that one's ports.
    elder: Option<Process>,
}

impl Place {
    fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.process.iter_mut().chain(&mut self.elder)
    }
}

pub struct World {
    pub rng: SmallRng,
    pub clock: Clock,
    pub net: Network,
    places: Vec<Place>,
    keeps_time: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            net: Network::new(rng.random()),
            rng,
            clock: Clock::default(),
            places: Vec::new(),
            keeps_time: false,
        }
    }

    pub fn now(&self) -> Millis {
        self.clock.now()
    }

    /// A new machine with this disk, or an empty one.
    pub fn add_site(&mut self, name: &str, disk: Option<MemoryDisk>) -> Site {
        let site = self.net.add_site(name);
        let disk = disk.unwrap_or_else(|| MemoryDisk::new(self.rng.random()));
        disk.lose_unsynced_on_close();
        self.places.push(Place { name: name.to_owned(), machine: site, disk, process: None, elder: None });
        site
    }

    /// Another address on the machine of `beside`.
    pub fn add_site_beside(&mut self, name: &str, beside: Site) -> Site {
        let site = self.add_site(name, Some(self.disk(beside).clone()));
        self.places[site.0].machine = self.places[beside.0].machine;
        site
    }

    pub fn sites(&self) -> impl Iterator<Item = Site> + use<> {
        (0..self.places.len()).map(Site)
    }

    pub fn name(&self, site: Site) -> &str {
        &self.places[site.0].name
    }

    pub fn disk(&self, site: Site) -> &MemoryDisk {
        &self.places[site.0].disk
    }

    pub fn is_up(&self, site: Site) -> bool {
        self.places[site.0].process.is_some()
    }

    /// Starts a process with no tasks, in place of any that runs there, and returns its view of the world.
    pub fn boot(&mut self, site: Site) -> Machine {
        self.kill(site);
        self.net.set_dark(site, false);
        self.boot_successor(site)
    }

    /// The same, but a process that runs there goes on as its elder.
    pub fn boot_successor(&mut self, site: Site) -> Machine {
        let now = self.now();
        let process = Process::new(self.rng.random(), now, EPOCH + Duration::from_millis(now));
        let place = &mut self.places[site.0];
        let (disk, system) = (Arc::new(place.disk.clone()), process.kernel.clone());
        place.elder = place.process.replace(process);
        Machine { disk, net: self.net.socket(site), system, levels: Default::default() }
    }

    /// Runs `task` in the process at `site`, which must be up.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        site: Site,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let process = self.places[site.0].process.as_mut().expect("the process is up");
        process.has_work = true;
        Task(process.runtime.spawn(task))
    }

    /// Looks into the process at `site`, if it is up, with that process's clock.
    pub fn inside<T>(&self, site: Site, look: impl FnOnce() -> T) -> Option<T> {
        let _clock = self.places[site.0].process.as_ref()?.runtime.enter();
        Some(look())
    }

    /// Ends a site's processes between two of their steps. What they wrote stays in the page cache.
    pub fn kill(&mut self, site: Site) {
        self.kill_elder(site);
        self.kill_successor(site);
    }

    pub fn has_elder(&self, site: Site) -> bool {
        self.places[site.0].elder.is_some()
    }

    pub fn kill_elder(&mut self, site: Site) {
        self.end(site, |place| place.elder.take());
    }

    /// Any elder is then the site's only process.
    pub fn kill_successor(&mut self, site: Site) {
        self.end(site, |place| std::mem::replace(&mut place.process, place.elder.take()));
    }

    fn end(&mut self, site: Site, take: impl FnOnce(&mut Place) -> Option<Process>) {
        let place = &mut self.places[site.0];
        if let Some(process) = take(place) {
            // A killed process runs no destructors, so those of its tasks must not reach the disk.
            place.disk.stop_after(0);
            drop(process);
            place.disk.carry_on();
        }
    }

    /// Kills every process on the machine without a word to its peers, and drops unsynced writes.
    pub fn cut_power(&mut self, site: Site, loss: Loss) {
        for other in self.sites() {
            if self.places[other.0].machine == self.places[site.0].machine {
                self.net.set_dark(other, true);
                self.kill(other);
            }
        }
        self.disk(site).power_cut(loss);
    }

    fn with_process(&mut self, site: Site, act: impl FnOnce(&mut Process, Millis)) {
        let now = self.now();
        if let Some(process) = &mut self.places[site.0].process {
            act(process, now);
        }
    }

    pub fn pause(&mut self, site: Site) {
        self.with_process(site, |process, _| process.is_paused = true);
    }

    /// Ends a pause. A stopped process then sees the time that has passed, and a frozen machine does not.
    pub fn resume(&mut self, site: Site, notices: bool) {
        let now = self.now();
        for process in self.places[site.0].processes() {
            if std::mem::take(&mut process.is_paused) {
                process.leap(now, if notices { process.idle_for(now) } else { 0 });
            }
        }
    }

    /// Moves a process's monotonic clock forward, so that its time-outs fire early.
    pub fn jump_clock(&mut self, site: Site, jump: Millis) {
        self.with_process(site, |process, now| {
            if !process.is_paused {
                process.leap(now, jump);
            }
        });
    }

    /// Sets a process's wall clock this far from the truth.
    pub fn skew_wall_clock(&mut self, site: Site, seconds: i64) {
        self.with_process(site, |process, now| {
            process.set_wall_time(Duration::from_secs(
                (EPOCH.as_secs() + now / 1000).saturating_add_signed(seconds),
            ));
        });
    }

    /// Sets a process's clocks, until it ends.
    pub fn set_clocks(&mut self, site: Site, clocks: Clocks) {
        self.with_process(site, |process, _| process.set_clocks(clocks));
    }

    /// Makes a process's blocking jobs wait up to this long.
    pub fn set_disk_delay(&mut self, site: Site, most: Millis) {
        self.with_process(site, |process, _| process.kernel.job_millis.store(most, Relaxed));
    }

    /// Makes every one of them take a millisecond at most.
    pub fn steady_disk(&mut self, site: Site) {
        self.set_disk_delay(site, 1);
        self.with_process(site, |process, _| process.kernel.slow_job_millis.store(0, Relaxed));
    }

    /// Puts a process on a [`Volume`] whose syncs take this long. Its jobs then wait for nothing else.
    pub fn time_syncs(&mut self, site: Site, each: Millis) {
        self.steady_disk(site);
        self.set_disk_delay(site, 0);
        let volume = Volume::new(self.disk(site).clone(), Duration::from_millis(each));
        self.with_process(site, |process, _| *process.kernel.volume.lock() = Some(volume));
    }

    /// Makes the steps and jobs that a process begins within `lasts` wait until that is over.
    pub fn hang_disk(&mut self, site: Site, lasts: Millis) {
        self.with_process(site, |process, _| process.hang_disk(lasts));
    }

    /// From now on idle processes run at every tick too, which is slower. Otherwise one's clock is behind when a packet wakes
    /// it, so it times a path as shorter than it is, and then takes the true time for a queue.
    pub fn keep_time(&mut self) {
        self.keeps_time = true;
    }

    pub fn tick(&mut self) {
        let now = self.clock.0.fetch_add(1, Relaxed) + 1;
        let places = &mut self.places;
        self.net.deliver(now, |site| places[site.0].processes().for_each(|process| process.has_work = true));
        let keeps_time = self.keeps_time || self.net.has_paths();
        for Place { name, process, elder, .. } in places {
            for (process, mark) in [(process, ""), (elder, " (elder)")] {
                process.iter_mut().for_each(|process| process.has_work |= keeps_time);
                if let Some(process) = process.as_mut().filter(|process| process.is_due(now)) {
                    let _span =
                        tracing::error_span!("at", ms = now, site = %format_args!("{name}{mark}")).entered();
                    process.run(now);
                }
            }
        }
    }
}

/// A task in some process, as the world sees it.
pub struct Task<T>(JoinHandle<T>);

impl<T> Task<T> {
    pub fn has_ended(&self) -> bool {
        self.0.is_finished()
    }

    /// Its result, unless it is still running or its process died.
    pub fn result(self) -> Option<T> {
        self.0.now_or_never()?.ok()
    }
}
