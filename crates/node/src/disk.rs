//! Whether a host may run on the disk that it was given.

use std::{collections::BTreeSet, io, path::Path};

use keelbox_chain::TenantId;
use keelbox_machine::{
    Machine,
    level::mark,
    planted::{self, Bug},
};
use keelbox_region::Store;
use keelbox_seal::{Keyring, Label};
use keelbox_store::Log;

/// Blocking. Fails, having changed nothing, on the disk of another node or fleet. A disk with no copies is labelled now,
/// and one from an earlier release once its copies prove to be this host's.
pub(crate) fn claim(machine: Machine, dir: &Path, label: &Label, keys: &Keyring) -> io::Result<()> {
    if check(machine.clone(), dir, label, keys)? == Found::Empty {
        // A full or failing disk gets its label later.
        drop(label.put_on(&*machine.disk, dir));
    }
    Ok(())
}

#[derive(PartialEq)]
pub(crate) enum Found {
    Empty,
    Usable,
}

/// Blocking. Fails on the disk of another node or fleet, or of a later level. Changes nothing.
pub(crate) fn check(machine: Machine, dir: &Path, label: &Label, keys: &Keyring) -> io::Result<Found> {
    mark::check(&machine, dir)?;
    if planted::is_on(Bug::EveryDiskIsOwn) || label.is_on(&*machine.disk, dir)? {
        return Ok(Found::Usable);
    }
    // A store draws the process's first random bytes, which takes longer than mirrors wait for a restarted host's port.
    let store = Store::new(machine.clone(), dir, keelbox_region::Config::default());
    if Log::is_of_fleet(&store, keys) {
        return Ok(Found::Usable);
    }
    let names = store.tenants();
    // A start would take another fleet's heads, and a log that names no fleet, for damaged ones, and replace them.
    let (mut own, mut foreign) = (BTreeSet::new(), BTreeSet::new());
    let mut sort = |tenant: TenantId, is_own: bool| {
        if is_own { &mut own } else { &mut foreign }.insert(tenant);
    };
    let mut has_log = false;
    Log::sealed_keys(&store, |tenant, sealed| {
        has_log = true;
        sort(tenant, keys.unseal_key(tenant, sealed).is_ok());
    });
    for head in keelbox_mirror::saved_heads(&store).iter().filter(|it| it.verify().is_ok()) {
        sort(head.tenant(), keys.is_of_fleet(head));
    }
    // Copies that no head explains may be this host's, on a disk that another fleet has once run on.
    let mut copies = names.iter().flatten().flat_map(|name| store.ids(name).unwrap_or_default());
    if own.is_empty() && !foreign.is_empty() && (has_log || copies.all(|id| foreign.contains(&id))) {
        let how = ". If it is this host's after all, move its `log` and `heads` elsewhere";
        return Err(label.refusal(dir, "a host of another fleet", how));
    }
    Ok(if own.is_empty() && names.is_ok_and(|names| names.is_empty()) { Found::Empty } else { Found::Usable })
}
