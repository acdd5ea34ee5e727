//! Whether a host may start on the disk that it was given.

use std::{collections::BTreeSet, io, path::Path};

use keelbox_chain::TenantId;
use keelbox_machine::{
    Machine,
    planted::{self, Bug},
};
use keelbox_region::Store;
use keelbox_seal::{FleetKey, Label};
use keelbox_store::Log;

/// More than any sealed key takes. It bounds the search for a damaged byte.
const MAX_SEALED_KEY_BYTES: usize = 128;

/// Blocking. Fails, having changed nothing, on the disk of another node or fleet. A disk with no copies is labelled now,
/// and one from an earlier release once its copies prove to be this host's.
pub(crate) fn claim(machine: Machine, dir: &Path, label: &Label, keys: &FleetKey) -> io::Result<()> {
    if planted::is_on(Bug::EveryDiskIsOwn) || label.is_on(&*machine.disk, dir)? {
        return Ok(());
    }
    let store = Store::new(machine.clone(), dir, keelbox_region::Config::default());
    let names = store.tenants();
    // A start would take another fleet's log and heads for damaged ones, and replace them.
    let (mut own, mut foreign) = (BTreeSet::new(), BTreeSet::new());
    let mut try_key = |tenant: TenantId, sealed: &[u8]| {
        if keys.unseal_key(tenant, sealed).is_ok() { &mut own } else { &mut foreign }.insert(tenant);
    };
    let mut first_logged = None;
    Log::sealed_keys(&store, |tenant, sealed| {
        first_logged.get_or_insert_with(|| (tenant, sealed.to_vec()));
        try_key(tenant, sealed);
    });
    for (lineage, _) in keelbox_mirror::saved_heads(&store).unwrap_or_default() {
        if lineage.head().verify().is_ok() {
            try_key(lineage.head().tenant(), &lineage.head().descriptor().sealed_key);
        }
    }
    let has_log = first_logged.is_some();
    // The log has no checksum, and may hold a single key.
    if own.is_empty()
        && let Some((tenant, sealed)) = first_logged
        && opens_but_for_a_byte(keys, tenant, &sealed)
    {
        own.insert(tenant);
    }
    // Copies that no head explains may be this host's, on a disk that another fleet has once run on.
    let mut copies = names.iter().flatten().flat_map(|name| store.ids(name).unwrap_or_default());
    if own.is_empty() && !foreign.is_empty() && (has_log || copies.all(|id| foreign.contains(&id))) {
        let how = ". If it is this host's after all, move its `log` and `heads` elsewhere";
        return Err(label.refusal(dir, "a host of another fleet", how));
    }
    if own.is_empty() && names.is_ok_and(|names| names.is_empty()) {
        // A full or failing disk gets its label later.
        drop(label.put_on(&*machine.disk, dir));
    }
    Ok(())
}

/// Whether a sealed key is this fleet's with one byte damaged. Another fleet's never passes. Nor does one with wider
/// damage, which cannot be told from it: a wrong refusal stops a host, but a wrong start erases writes.
fn opens_but_for_a_byte(keys: &FleetKey, tenant: TenantId, sealed: &[u8]) -> bool {
    sealed.len() <= MAX_SEALED_KEY_BYTES
        && (0..sealed.len()).any(|at| {
            let mut guess = sealed.to_vec();
            (0..=u8::MAX).any(|byte| {
                guess[at] = byte;
                keys.unseal_key(tenant, &guess).is_ok()
            })
        })
}
