//! Changes to who holds a tenant, as pure functions.

use keelbox_chain::{Descriptor, HostName};

use crate::planner::{Change, Replacement, Succession};

impl Change {
    pub(crate) fn apply(&self, descriptor: &mut Descriptor) {
        match self {
            Self::Replace(replacement) => replacement.apply(descriptor),
            Self::Widen(hosts) => {
                let is_new = |host: &&HostName| descriptor.holders().all(|holder| holder != *host);
                let joining = Vec::from_iter(hosts.iter().filter(is_new).cloned());
                descriptor.former.extend(joining);
            }
            Self::Narrow { mirrors, former, .. } => {
                (descriptor.mirrors, descriptor.former) = (mirrors.clone(), former.clone());
            }
        }
    }
}

impl Replacement {
    fn apply(&self, descriptor: &mut Descriptor) {
        replace_mirror(
            descriptor,
            self.old.as_ref(),
            self.spares.first().expect("a replacement has a spare"),
        );
    }
}

impl Succession {
    /// Finishes a descriptor that names the new owner.
    pub(crate) fn apply(&self, descriptor: &mut Descriptor, old_owner: &HostName) {
        succeed(descriptor, old_owner);
        self.turn.inspect(|&turn| order_mirrors(&mut descriptor.mirrors, turn));
        self.stand_in.iter().for_each(|stand_in| stand_in.apply(descriptor));
        descriptor.placement = self.placement.clone();
    }
}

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
