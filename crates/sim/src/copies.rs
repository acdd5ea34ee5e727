//! Looks at the hosts' disks from outside, with the tenant's key, to see whether every copy is whole.

use std::path::Path;

use keelbox_chain::Head;
use keelbox_enclave::Error;
use keelbox_history::Promise;
use keelbox_machine::memory::Loss;
use keelbox_region::Store;

use crate::{
    Fleet,
    fleet::DISK,
    world::{Millis, Site},
};

const LOOK_MILLIS: Millis = 500;

impl Fleet {
    /// Whether all that `head` needs would be on the disk at `site` after a power cut.
    pub fn check_copy(&self, site: Site, head: &Head) -> Result<(), keelbox_region::Error> {
        let (id, descriptor) = (head.tenant(), head.descriptor());
        let key = self
            .authority
            .fleet_key()
            .unseal_key(id, &descriptor.sealed_key)
            .expect("it is this fleet's tenant");
        let machine = self.world.disk(site).copy_after_power_cut(Loss::All).machine();
        let store = Store::new(machine, Path::new(DISK), self.shape.region.clone());
        store.folder(&descriptor.name, id, &key).open(&head.version())?.verify_all()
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
}
