//! What an enclave does for the administrator. The other end is the `keelbox-admin` crate.
//!
//! Every change is a fence that names the generation it was asked against, so a request that is repeated, or
//! that arrives late, cannot undo a later one.

mod backup;
mod orders;
mod protocol;
mod restore;

use std::{path::Path, sync::Arc};

use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
pub use protocol::{
    BACKUP_SERVICE, Change, CopyState, HostReport, ORDERS_SERVICE, Order, Outcome, Piece, RESTORE_SERVICE,
    RestoreOrder, RestoreRequest, ServedReport, Tally, TenantReport,
};

use crate::{Enclave, Error};

pub(crate) fn register(enclave: &Enclave, disk: &Path, services: &mut Services) {
    const ROLES: &[Role] = &[Role::Administrator];
    let served = enclave.clone();
    services.add(ORDERS_SERVICE, ROLES, move |_, link| {
        let enclave = served.clone();
        rpc::serve(link, move |order| orders::obey(enclave.clone(), order))
    });
    let served = enclave.clone();
    services.add(BACKUP_SERVICE, ROLES, move |_, link| backup::serve(served.clone(), link));
    let restorer = Arc::new(restore::Restorer::new(enclave.clone(), disk));
    services.add(RESTORE_SERVICE, ROLES, move |_, link| restorer.clone().serve(link));
}

fn unsealable(error: keelbox_seal::Error) -> Error {
    Error::Refused(format!("the tenant's sealed keys do not open: {error}"))
}

fn link_failed(error: std::io::Error) -> Error {
    Error::TryAgain(format!("the link to the administrator failed: {error}"))
}
