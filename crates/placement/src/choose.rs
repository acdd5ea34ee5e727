//! Choosing hosts, as pure functions.
//!
//! Hosts stand in a ring, in the order of their names' hashes, and a host's peers are the next few. So each
//! host mirrors for as many hosts as mirror for it, a failover is shared among the peers, and only three hosts
//! that stand close together hold all the copies of any tenant.
//!
//! Hosts that advertise the same name or IP address share a machine. A tenant's copies are kept on different machines
//! wherever there are enough.

use keelbox_chain::{Descriptor, Digest, HostName, Owner, TenantName};

/// The hosts that one host's mirrors are spread over.
const PEERS: usize = 6;

fn machine(host: &Owner) -> &str {
    host.address.rsplit_once(':').map_or(&host.address, |(machine, _port)| machine)
}

/// The hosts among `hosts` that mirror for `owner`.
pub(crate) fn peers(owner: &Owner, hosts: &[&Owner], copies: usize) -> Vec<Owner> {
    let place = |host: &Owner| Digest::of(host.host.as_str().as_bytes());
    let start = place(owner);
    let mut ring: Vec<&Owner> = hosts.iter().copied().filter(|host| host.host != owner.host).collect();
    ring.sort_by_cached_key(|host| {
        let place = place(host);
        (machine(host) == machine(owner), place < start, place)
    });
    let elsewhere = ring.iter().filter(|host| machine(host) != machine(owner)).count();
    if elsewhere + 1 >= copies.max(2) {
        ring.truncate(elsewhere);
    }
    ring.into_iter().take(PEERS.max(copies)).cloned().collect()
}

/// `owner`'s `peers`, in the order in which this tenant prefers them: a host on each other machine, and then the rest.
pub(crate) fn preferred(owner: &Owner, tenant: &TenantName, peers: &[Owner]) -> Vec<HostName> {
    let mut peers = Vec::from_iter(peers);
    peers.sort_by_cached_key(|peer| Digest::of(format!("{tenant}/{}", peer.host).as_bytes()));
    let mut used = std::collections::BTreeSet::from([machine(owner)]);
    let (mut apart, mut together): (Vec<_>, Vec<_>) =
        peers.into_iter().partition(|peer| used.insert(machine(peer)));
    together.sort_by_key(|peer| machine(peer) == machine(owner));
    apart.append(&mut together);
    apart.into_iter().map(|peer| peer.host.clone()).collect()
}

/// The mirrors that make up `copies` for a tenant of `owner`, or all the other `hosts` if they are too few. The
/// first is the first to take over. The order of `hosts` does not matter.
pub fn choose_mirrors(owner: &Owner, tenant: &TenantName, hosts: &[Owner], copies: usize) -> Vec<HostName> {
    let mut mirrors = preferred(owner, tenant, &peers(owner, &Vec::from_iter(hosts), copies));
    mirrors.truncate(copies.saturating_sub(1));
    mirrors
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
    descriptor.mirrors.retain(|host| Some(host) != old);
    descriptor.mirrors.push(new.clone());
    descriptor.former.retain(|host| host != new);
    descriptor.former.extend(old.cloned());
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn hosts(count: usize) -> Vec<Owner> {
        on_machines(count, count)
    }

    fn on_machines(count: usize, machines: usize) -> Vec<Owner> {
        let host = |number| Owner {
            host: format!("host-{number}").parse().unwrap(),
            address: format!("10.0.0.{}:{number}", number % machines),
            run: keelbox_chain::RunId([0; 16]),
        };
        (0..count).map(host).collect()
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
            assert!(!mirrors.contains(&hosts[0].host));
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
    fn copies_are_on_as_many_machines_as_there_are() {
        for (count, machines) in [(300, 75), (12, 3), (8, 2), (4, 2), (5, 1)] {
            let hosts = on_machines(count, machines);
            for number in 0..3 * count {
                let owner = &hosts[number % count];
                let mirrors = choose_mirrors(owner, &tenant(number), &hosts, 3);
                let holders = hosts.iter().filter(|host| *host == owner || mirrors.contains(&host.host));
                assert_eq!(
                    (mirrors.len(), BTreeSet::from_iter(holders.map(machine)).len()),
                    (2, machines.min(3))
                );
            }
        }
    }

    #[test]
    fn one_more_host_changes_the_peers_of_only_its_neighbours() {
        let (before, mut after) = (hosts(50), hosts(51));
        after.reverse();
        let changed = before.iter().filter(|host| {
            peers(host, &Vec::from_iter(&before), 3) != peers(host, &Vec::from_iter(&after), 3)
        });
        assert_eq!(changed.count(), PEERS);
    }
}
