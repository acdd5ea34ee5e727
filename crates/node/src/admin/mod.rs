//! What an enclave does for the administrator and for archivers. The other end is the `keelbox-admin` crate.
//!
//! Every change is a fence that names the generation it was asked against, so a request that is repeated, or
//! that arrives late, cannot undo a later one.

mod archive;
mod backup;
mod changes;
mod inspect;
mod orders;
mod recover;
mod restore;
mod unpack;

use std::{path::Path, sync::Arc};

use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
use prometheus_client::registry::Registry;

use keelbox_enclave::{
    Error,
    admin::{ARCHIVE_SERVICE, BACKUP_SERVICE, ORDERS_SERVICE, RECOVER_SERVICE, RESTORE_SERVICE},
};
use keelbox_placement::Placer;

pub(crate) fn register(placer: &Placer, disk: &Path, services: &mut Services, registry: &mut Registry) {
    const ROLES: &[Role] = &[Role::Administrator];
    let restorer = Arc::new(restore::Restorer::new(placer.clone(), disk));
    let changes = changes::Changes::new(placer.enclave().clone());
    registry.register_collector(Box::new(changes.clone()));
    let served = (placer.clone(), restorer.clone(), changes.clone());
    services.add(ORDERS_SERVICE, ROLES, move |_, link| {
        let (placer, restorer, changes) = served.clone();
        rpc::serve(link, move |order| orders::obey(placer.clone(), restorer.clone(), changes.clone(), order))
    });
    let served = placer.enclave().clone();
    services.add(BACKUP_SERVICE, ROLES, move |_, link| backup::serve(served.clone(), link));
    services.add(RESTORE_SERVICE, ROLES, move |_, link| restorer.clone().serve(link));
    let recoverer = Arc::new(recover::Recoverer::new(placer.clone(), disk));
    services.add(RECOVER_SERVICE, ROLES, move |_, link| recoverer.clone().serve(link));
    let supplier = Arc::new(archive::Supplier::new(placer.enclave().clone(), changes));
    services.add(ARCHIVE_SERVICE, &[Role::Administrator, Role::Archiver], move |_, link| {
        supplier.clone().serve(link)
    });
}

fn unsealable(error: keelbox_seal::Error) -> Error {
    Error::Refused(format!("the tenant's sealed keys do not open: {error}"))
}

fn link_failed(error: std::io::Error) -> Error {
    Error::TryAgain(format!("the link to the administrator failed: {error}"))
}
