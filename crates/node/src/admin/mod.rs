//! What an enclave does for the administrator. The other end is the `keelbox-admin` crate.
//!
//! Every change is a fence that names the generation it was asked against, so a request that is repeated, or
//! that arrives late, cannot undo a later one.

mod backup;
mod orders;
mod restore;

use std::{path::Path, sync::Arc};

use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};

use keelbox_enclave::{
    Error,
    admin::{BACKUP_SERVICE, ORDERS_SERVICE, RESTORE_SERVICE},
};
use keelbox_placement::Placer;

pub(crate) fn register(placer: &Placer, disk: &Path, services: &mut Services) {
    const ROLES: &[Role] = &[Role::Administrator];
    let restorer = Arc::new(restore::Restorer::new(placer.clone(), disk));
    let served = (placer.clone(), restorer.clone());
    services.add(ORDERS_SERVICE, ROLES, move |_, link| {
        let (placer, restorer) = served.clone();
        rpc::serve(link, move |order| orders::obey(placer.clone(), restorer.clone(), order))
    });
    let served = placer.enclave().clone();
    services.add(BACKUP_SERVICE, ROLES, move |_, link| backup::serve(served.clone(), link));
    services.add(RESTORE_SERVICE, ROLES, move |_, link| restorer.clone().serve(link));
}

fn unsealable(error: keelbox_seal::Error) -> Error {
    Error::Refused(format!("the tenant's sealed keys do not open: {error}"))
}

fn link_failed(error: std::io::Error) -> Error {
    Error::TryAgain(format!("the link to the administrator failed: {error}"))
}
