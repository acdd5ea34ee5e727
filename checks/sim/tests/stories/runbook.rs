//! The runbook's steps for a refused tenant.

use std::path::Path;

use keelbox_enclave::Error;
use keelbox_machine::{Disk, memory::Snapshot};
use keelbox_sim::Request;

use crate::{insist, one_host, play};

/// The log is replayed into a folder that is missing, and given back. So the newest bytes are only in the new files.
#[test]
fn files_that_are_renamed_aside_complete_those_that_are_put_back() {
    play(one_host(), |fleet, host| {
        fleet.run_for(5000);
        insist(fleet, host, Request::Put(1));
        fleet.world.kill(host);
        let (disk, folders) = (fleet.world.disk(host).clone(), Path::new("/disk/tenants"));
        let (good, names) = (disk.snapshot(), disk.files(folders));
        disk.rewind(&Snapshot::default(), folders);
        fleet.exposed.extend(fleet.names.clone());
        fleet.restart(host);
        fleet.run_for(8000);
        assert!(matches!(fleet.ask(host, 0, Request::Get(1)), Err(Error::Refused(_))));
        for name in names {
            if disk.size(&name).is_ok() {
                disk.rename(&name, format!("{}.aside-1", name.display()).as_ref()).unwrap();
            }
            disk.rewind(&good, &name);
        }
        insist(fleet, host, Request::Get(1));
    });
}
