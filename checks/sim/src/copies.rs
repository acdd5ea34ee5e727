//! Looks at the hosts' disks from outside, with the tenant's key, to see whether every copy is whole.

use std::path::{Path, PathBuf};

use keelbox_chain::{Head, RunId};
use keelbox_enclave::Error;
use keelbox_history::Promise;
use keelbox_machine::{
    Disk,
    memory::{Loss, MemoryDisk},
};
use keelbox_region::Store;
use keelbox_seal::{Keyring, Recipient};
use keelbox_store::Log;

use crate::{
    Fleet,
    fleet::DISK,
    world::{Millis, Site},
};

const LOOK_MILLIS: Millis = 500;
/// The longest that a host's log keeps a commit.
const LOG_MILLIS: Millis = 10_000;
/// Twice what the largest records and files would need.
const MAX_FOLDER_BYTES_PER_RECORD: u64 = 4 << 10;

impl Fleet {
    /// Whether all that `head` needs would be on the disk at `site` after a power cut.
    pub fn check_copy(&self, site: Site, head: &Head) -> Result<(), keelbox_region::Error> {
        let (id, descriptor) = (head.tenant(), head.descriptor());
        let key = self.keyring_with(site, head).key_of(head).expect("it is this fleet's tenant");
        let store = self.replayed(site, &self.world.disk(site).copy_after_power_cut(Loss::All));
        store.folder(&descriptor.name, id, &key).open(&head.version())?.verify_all()
    }

    /// The keyring of the host at `site`, which the recovery key has lent this tenant's key.
    pub(crate) fn keyring_with(&self, site: Site, head: &Head) -> Keyring {
        let keys = self.authority.keyring(self.host_name(site).as_str());
        if keys.key_of(head).is_err()
            && let Ok(lent) =
                self.authority.recovery_key().lend(&self.world.disk(site).machine(), head, Recipient::Fleet)
        {
            keys.borrow(head, &lent).expect("the box is sound");
        }
        keys
    }

    /// Puts what `host` has logged on a disk into its folders.
    pub(crate) fn replayed(&self, host: Site, disk: &MemoryDisk) -> Store {
        let store = Store::new(disk.machine(), Path::new(DISK), self.shape.region.clone());
        let keys = self.authority.keyring(self.host_name(host).as_str());
        Log::new(store.files(), keys, RunId([0xff; 16])).replay_into_folders();
        store
    }

    fn check_copies(&mut self, tenant: usize) -> Result<(), String> {
        let head = match self.head(tenant) {
            Err(Error::NoSuchTenant) => return Ok(()),
            head => head.map_err(|error| error.to_string())?,
        };
        let descriptor = head.descriptor();
        let wanted = self.shape.copies.min(self.sites().len() - self.replicas.len());
        let mut whole = 0;
        for host in descriptor.mirrors.iter().chain([&descriptor.owner.host]) {
            if let Some(site) = self.site_of(host) {
                self.check_copy(site, &head).map_err(|error| format!("on {host}: {error}"))?;
                whole += 1;
            }
        }
        if whole >= wanted { Ok(()) } else { Err(format!("{whole} copies of {wanted}")) }
    }

    /// Stops the load, and waits until every tenant has all its copies again.
    pub(crate) fn await_repair(&mut self) -> bool {
        self.log.lock().is_quiet = true;
        let is_repaired = (0..self.names.len()).all(|tenant| {
            let (name, mut last) = (self.names[tenant].clone(), Ok(()));
            let is_whole = self.run_until(|fleet| {
                fleet.start_all();
                last = fleet.check_copies(tenant);
                fleet.run_for(if last.is_ok() { 0 } else { LOOK_MILLIS });
                last.is_ok()
            });
            if let Err(why) = last {
                self.log.lock().violate(Promise::Live, format!("{name} is not repaired: {why}"));
            }
            is_whole
        });
        self.log.lock().is_quiet = false;
        is_repaired
    }

    /// As [`await_repair`](Self::await_repair), before another disk goes. A host's log can hide damage in a folder until
    /// it moves on, and with two copies no third would then have the bytes.
    pub(crate) fn await_lasting_repair(&mut self) -> bool {
        if let Some(at) = self.tampered_at.filter(|_| self.shape.copies == 2) {
            self.log.lock().is_quiet = true;
            self.run_for((at + LOG_MILLIS).saturating_sub(self.world.now()));
        }
        self.await_repair()
    }

    /// A file that no tenant needs, or a folder that is far larger than its data.
    fn find_litter(&mut self) -> Option<String> {
        for tenant in 0..self.names.len() {
            let head = self.head(tenant).ok();
            let folder = Path::new(DISK).join("tenants").join(self.names[tenant].as_str());
            for &site in &self.hosts {
                let (host, disk) = (self.host_name(site), self.world.disk(site));
                let held =
                    head.as_ref().filter(|head| head.descriptor().holders().any(|holder| *holder == host));
                let is_needed = |file: &&PathBuf| {
                    held.is_some_and(|head| file.to_string_lossy().contains(&head.tenant().to_string()))
                };
                let files = disk.files(&folder);
                if let Some(file) = files.iter().find(|file| !is_needed(file)) {
                    return Some(format!("{host} keeps {}", file.display()));
                }
                let bytes: u64 = files.iter().filter_map(|file| disk.size(file).ok()).sum();
                if bytes > self.shape.records * MAX_FOLDER_BYTES_PER_RECORD + self.shape.ballast_bytes {
                    return Some(format!("{host} keeps {bytes} bytes in {}", folder.display()));
                }
            }
        }
        None
    }

    /// Waits until deleted tenants, old copies and dead uploads have left the disks.
    pub(crate) fn await_tidying(&mut self) {
        let mut litter = None;
        self.run_until(|fleet| {
            litter = fleet.find_litter();
            fleet.run_for(if litter.is_some() { LOOK_MILLIS } else { 0 });
            litter.is_none()
        });
        if let Some(litter) = litter {
            self.log.lock().violate(Promise::Interface, litter);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Request, Shape};

    #[test]
    fn no_second_disk_goes_while_a_log_hides_damage_to_the_only_other_copy() {
        let mut hidden = 0;
        for seed in 0..4 {
            // No checkpoint is made, so the newest commit stays in use.
            let mut shape = Shape { copies: 2, tenants: 1, region: Default::default(), ..Shape::default() };
            shape.limits.idle = Duration::from_secs(600);
            let mut fleet = Fleet::start(seed, shape);
            let (owner, name) = (fleet.hosts[0], fleet.names[0].clone());
            (0..5).for_each(|record| assert_eq!(fleet.ask(owner, 0, Request::Put(record)), Ok(())));
            // The mirror is compared afresh, and so writes its segment while its log still has the commits.
            fleet.restart(owner);
            assert!(fleet.run_until(|fleet| fleet.ask(owner, 0, Request::Get(0)).is_ok()));
            let head = fleet.head(0).unwrap();
            let mirror = fleet.site_of(&head.descriptor().mirrors[0]).unwrap();
            let disk = fleet.world.disk(mirror).clone();
            let folder = Path::new(DISK).join("tenants").join(name.as_str());
            let (version, mut file) = (head.version(), None);
            let end = version.offset + u64::from(version.len);
            let has_commit = |it: &PathBuf| {
                it.to_string_lossy().contains(&version.segment.to_string())
                    && disk.size(it).is_ok_and(|size| size >= end)
            };
            assert!(fleet.run_until(|_| {
                file = disk.files(&folder).into_iter().find(has_commit);
                file.is_some()
            }));
            disk.tamper(&file.unwrap(), |bytes| bytes[end as usize - 1] ^= 1).unwrap();
            fleet.tampered_at = Some(fleet.world.now());
            hidden += usize::from(fleet.check_copies(0).is_ok());
            assert!(fleet.await_lasting_repair());
            fleet.destroy(owner);
            let run = fleet.finish();
            assert!(run.report.passed(), "seed {seed}: {}", run.report);
        }
        assert!(hidden > 0, "no log hid the damage");
    }
}
