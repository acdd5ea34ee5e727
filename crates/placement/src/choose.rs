//! Choosing hosts, as pure functions.
//!
//! Hosts stand in a ring, in the order of their names' hashes, and a host's peers are the next few. So each
//! host mirrors for as many hosts as mirror for it, a failover is shared among the peers, and only three hosts
//! that stand close together hold all the copies of any tenant.

use keelbox_chain::{Descriptor, Digest, HostName, TenantName};

/// The hosts that one host's mirrors are spread over.
const PEERS: usize = 6;

/// The hosts other than `owner`, starting after it in the ring.
fn ring_after<'a>(owner: &HostName, hosts: &'a [HostName]) -> Vec<&'a HostName> {
    let place = |host: &HostName| Digest::of(host.as_str().as_bytes());
    let (start, mut ring) = (place(owner), Vec::from_iter(hosts.iter().filter(|&host| host != owner)));
    ring.sort_by_cached_key(|host| {
        let place = place(host);
        (place < start, place)
    });
    ring.dedup();
    ring
}

/// The hosts among `hosts` that mirror for `owner`.
pub(super) fn peers(owner: &HostName, hosts: &[HostName], copies: usize) -> Vec<HostName> {
    ring_after(owner, hosts).into_iter().take(PEERS.max(copies)).cloned().collect()
}

/// `owner`'s peers, in the order in which this tenant prefers them.
pub(super) fn preferred(
    owner: &HostName,
    tenant: &TenantName,
    hosts: &[HostName],
    copies: usize,
) -> Vec<HostName> {
    let mut peers = peers(owner, hosts, copies);
    peers.sort_by_cached_key(|peer| Digest::of(format!("{tenant}/{peer}").as_bytes()));
    peers
}

/// The mirrors that make up `copies` for a tenant of `owner`, or all the other `hosts` if they are too few. The
/// first is the first to take over. The order of `hosts` does not matter.
pub fn choose_mirrors(
    owner: &HostName,
    tenant: &TenantName,
    hosts: &[HostName],
    copies: usize,
) -> Vec<HostName> {
    let mut mirrors = preferred(owner, tenant, hosts, copies);
    mirrors.truncate(copies.saturating_sub(1));
    mirrors
}

/// Finishes a descriptor that names a new owner: `old_owner` keeps its copy, in the new owner's old place.
pub(super) fn succeed(descriptor: &mut Descriptor, old_owner: &HostName) {
    let Descriptor { owner, mirrors, former, .. } = descriptor;
    if owner.host != *old_owner {
        let place = if mirrors.contains(&owner.host) { mirrors } else { former };
        place.retain(|host| *host != owner.host);
        place.push(old_owner.clone());
    }
}

/// Makes `new` a mirror. The mirror that it replaces keeps its copy until the new set is whole.
pub(super) fn replace_mirror(descriptor: &mut Descriptor, old: Option<&HostName>, new: &HostName) {
    descriptor.mirrors.retain(|host| Some(host) != old);
    descriptor.mirrors.push(new.clone());
    descriptor.former.retain(|host| host != new);
    descriptor.former.extend(old.cloned());
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn hosts(count: usize) -> Vec<HostName> {
        (0..count).map(|number| format!("host-{number}").parse().unwrap()).collect()
    }

    fn tenant(number: usize) -> TenantName {
        format!("t{number:05}").parse().unwrap()
    }

    #[test]
    fn a_small_fleet_uses_every_other_host_and_never_the_owner() {
        for (count, copies, expected) in [(1, 3, 0), (2, 3, 1), (3, 3, 2), (3, 1, 0), (9, 9, 8)] {
            let hosts = hosts(count);
            let mirrors = BTreeSet::from_iter(choose_mirrors(&hosts[0], &tenant(0), &hosts, copies));
            assert_eq!(mirrors.len(), expected);
            assert!(!mirrors.contains(&hosts[0]));
        }
    }

    #[test]
    fn a_large_fleet_has_even_load_few_links_and_shared_failovers() {
        let hosts = hosts(60);
        let (mut mirrored, mut links, mut heirs) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
        for number in 0..60 * 133 {
            let owner = &hosts[number % 60];
            let mirrors = choose_mirrors(owner, &tenant(number), &hosts, 3);
            *heirs.entry((owner, mirrors[0].clone())).or_insert(0) += 1;
            for mirror in mirrors {
                links.insert((owner, mirror.clone()));
                *mirrored.entry(mirror).or_insert(0) += 1;
            }
        }
        assert_eq!(links.len(), 60 * PEERS);
        assert!(mirrored.values().all(|count| (200..=332).contains(count)), "{mirrored:?}");
        assert!(heirs.values().all(|&count| count <= 133 / 3), "{heirs:?}");
    }

    #[test]
    fn one_more_host_changes_the_peers_of_only_its_neighbours() {
        let (before, mut after) = (hosts(50), hosts(51));
        after.reverse();
        let changed = before.iter().filter(|host| peers(host, &before, 3) != peers(host, &after, 3));
        assert_eq!(changed.count(), PEERS);
    }
}
