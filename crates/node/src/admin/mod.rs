//! What an enclave does for the administrator and for archivers. The other end is the `keelbox-admin` crate.
//!
//! Every change is a fence that names the generation it was asked against, so a request that is repeated, or
//! that arrives late, cannot undo a later one.

mod archive;
mod archives;
mod backup;
mod bills;
mod changes;
mod create;
mod holds;
mod inspect;
mod last_points;
mod orders;
mod permit;
mod recover;
mod reservation;
mod restore;
mod roster;
mod scratch;
mod unpack;

use std::{path::Path, sync::Arc};

use futures::FutureExt;
use keelbox_seal::{Power, Role};
use keelbox_wire::{Services, rpc};
use prometheus_client::registry::Registry;

use keelbox_enclave::{
    Error,
    admin::{ARCHIVE_SERVICE, BACKUP_SERVICE, ORDERS_SERVICE, RECOVER_SERVICE, RESTORE_SERVICE},
    unsealable,
};
use keelbox_placement::Placer;
pub(crate) use permit::Caller;

pub(crate) fn register(placer: &Placer, disk: &Path, services: &mut Services, registry: &mut Registry) {
    const ROLES: &[Role] = Power::Operate.roles();
    let first_reading = roster::start(placer.enclave().env().clone(), disk.to_owned());
    let restorer = Arc::new(restore::Restorer::new(placer.clone(), disk));
    let archives = archives::start(placer.enclave().env().clone(), disk.to_owned());
    let changes = changes::Changes::new(placer.enclave().clone(), archives);
    registry.register_collector(Box::new(changes.clone()));
    let served = (placer.clone(), restorer.clone(), changes.clone());
    services.add(ORDERS_SERVICE, Power::Look.roles(), move |peer, link| {
        let ((placer, restorer, changes), caller) = (served.clone(), Caller::new(peer, &link));
        let obey = move |order| {
            orders::obey(placer.clone(), restorer.clone(), changes.clone(), caller.clone(), order)
        };
        first_reading.clone().then(|()| rpc::serve(link, obey))
    });
    let served = placer.enclave().clone();
    services.add(BACKUP_SERVICE, ROLES, move |peer, link| {
        backup::serve(served.clone(), Caller::new(peer, &link), link)
    });
    services.add(RESTORE_SERVICE, ROLES, move |peer, link| {
        restorer.clone().serve(Caller::new(peer, &link), link)
    });
    let recoverer = Arc::new(recover::Recoverer::new(placer.clone(), disk));
    services.add(RECOVER_SERVICE, ROLES, move |peer, link| {
        recoverer.clone().serve(Caller::new(peer, &link), link)
    });
    let supplier = Arc::new(archive::Supplier::new(placer.enclave().clone(), changes));
    services.add(ARCHIVE_SERVICE, &[ROLES, &[Role::Archiver]].concat(), move |peer, link| {
        supplier.clone().serve(Caller::new(peer, &link), link)
    });
}

fn link_failed(error: std::io::Error) -> Error {
    Error::TryAgain(format!("the link to the administrator failed: {error}"))
}

/// Every fence repeats its tenant's secrets, and has room only for those of the usual size.
fn require_well_formed(secret: &keelbox_seal::Secret) -> Result<(), Error> {
    secret
        .is_well_formed()
        .then_some(())
        .ok_or_else(|| Error::Refused("that is not a secret such as Keelbox makes".into()))
}
