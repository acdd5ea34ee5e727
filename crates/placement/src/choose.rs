//! Changes to who holds a tenant, as pure functions.

use keelbox_chain::{Descriptor, HostName};

/// Finishes a descriptor that names a new owner: `old_owner` keeps its copy, in the new owner's old place.
pub(crate) fn succeed(descriptor: &mut Descriptor, old_owner: &HostName) {
    let Descriptor { owner, mirrors, former, .. } = descriptor;
    if owner.host != *old_owner {
        let place = if mirrors.contains(&owner.host) { mirrors } else { former };
        place.retain(|host| *host != owner.host);
        place.push(old_owner.clone());
    }
}

/// Makes `new` a mirror. The mirror that it replaces keeps its copy until the new set is whole.
pub(crate) fn replace_mirror(descriptor: &mut Descriptor, old: Option<&HostName>, new: &HostName) {
    tracing::info!(tenant = %descriptor.name, ?old, %new, "replacing a mirror");
    descriptor.mirrors.retain(|host| Some(host) != old);
    descriptor.mirrors.push(new.clone());
    descriptor.former.retain(|host| host != new);
    descriptor.former.extend(old.cloned());
}

/// The first mirror is the first to take over. Each has that place in `turn`, so they share a lost host's tenants.
pub(crate) fn order_mirrors(mirrors: &mut [HostName], turn: usize) {
    mirrors.sort();
    mirrors.rotate_left(turn % mirrors.len().max(1));
}
