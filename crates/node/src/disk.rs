//! Whether a host may start on the disk that it was given.

use std::{io, path::Path};

use keelbox_chain::TenantId;
use keelbox_machine::Machine;
use keelbox_region::Store;
use keelbox_seal::{FleetKey, Label};
use keelbox_store::Log;

/// Blocking. Fails, having changed nothing, on the disk of another node or fleet. A disk with no copies is labelled now,
/// and one from an earlier release once its copies prove to be this host's.
pub(crate) fn claim(machine: Machine, dir: &Path, label: &Label, keys: &FleetKey) -> io::Result<()> {
    if label.is_on(&*machine.disk, dir)? {
        return Ok(());
    }
    let store = Store::new(machine.clone(), dir, keelbox_region::Config::default());
    // A start would take another fleet's log and heads for damaged ones, and replace them.
    let (mut has_own, mut has_foreign) = (false, false);
    let mut try_key = |tenant: TenantId, sealed: &[u8]| match keys.unseal_key(tenant, sealed) {
        Ok(_) => has_own = true,
        Err(_) => has_foreign = true,
    };
    Log::sealed_keys(&store, &mut try_key);
    if has_foreign && !has_own {
        return Err(label.refusal(dir, "a host of another fleet", ""));
    }
    if !has_own && store.tenants().is_ok_and(|names| names.is_empty()) {
        // A full or failing disk gets its label later.
        drop(label.put_on(&*machine.disk, dir));
    }
    Ok(())
}
