//! Sealed values open only where they belong, and those that were stored earlier still open.

use keelbox_chain::{Descriptor, Head, Owner, Record, RunId, SegmentId, TenantId};
use keelbox_machine::Machine;
use keelbox_seal::{
    Authority, Bundle, Error, Keyring, LedgerLayout, NewKeys, Peer, PlatformKey, ReplicaAddress, Role, Secret,
};

fn layout(replicas: usize, groups: usize) -> LedgerLayout {
    let replica =
        |index| ReplicaAddress { name: format!("ledger-{index}"), address: format!("10.0.0.{index}:7400") };
    LedgerLayout::spread((0..replicas).map(replica).collect(), groups, 3)
}

fn bundle(role: Role) -> Bundle {
    let (machine, names) = (Machine::os(), ["localhost".to_owned()]);
    Authority::generate(&machine)
        .bundle(&machine, Peer::new(role, "Host_0.a"), &layout(3, 4), 3, &names)
        .unwrap()
}

#[test]
fn every_replica_is_in_a_group_and_enough_replicas_share_none() {
    for replicas in 3..20_usize {
        for groups in replicas.div_ceil(3)..2 * replicas {
            let members: std::collections::BTreeSet<_> =
                layout(replicas, groups).groups.into_iter().flatten().collect();
            assert_eq!(members.len(), replicas, "{groups} groups");
        }
    }
    assert_eq!(layout(12, 4).groups[1], ["ledger-3", "ledger-4", "ledger-5"]);
}

#[test]
fn a_bundle_opens_only_unchanged_and_under_its_own_key() {
    let machine = Machine::os();
    let key = PlatformKey::generate(&machine);
    let sealed = bundle(Role::Enclave).seal(&machine, &key);
    assert_eq!(Bundle::unseal(&sealed, &key).unwrap().ledger, layout(3, 4));
    assert!(matches!(Bundle::unseal(&sealed, &PlatformKey::generate(&machine)), Err(Error::NotAuthentic)));
    for index in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[index] ^= 1;
        assert!(Bundle::unseal(&changed, &key).is_err(), "byte {index} changed");
        assert!(Bundle::unseal(&sealed[..index], &key).is_err(), "cut at {index}");
    }
}

#[test]
fn only_enclaves_get_the_fleet_key_and_certificates_name_their_holder() {
    for role in [Role::Enclave, Role::Ledger, Role::Administrator, Role::Auditor] {
        let bundle = bundle(role);
        let identity = &bundle.identity;
        assert_eq!(bundle.keyring().is_some(), role == Role::Enclave);
        assert_eq!(Peer::from_certificate(&identity.chain()[0]).unwrap(), Peer::new(role, "Host_0.a"));
    }
}

#[test]
fn a_sealed_key_or_secret_opens_only_for_its_tenant_and_its_use() {
    let machine = Machine::os();
    let (fleet, ours, theirs) = (Keyring::generate(&machine), TenantId([1; 16]), TenantId([2; 16]));
    let secret = Secret::generate(&machine);
    let NewKeys { key, sealed_key, sealed_secret } =
        fleet.new_tenant(&machine, ours, &"alice".parse().unwrap(), &secret, false);
    let head = |tenant| {
        let descriptor = Descriptor {
            name: "alice".parse().unwrap(),
            sealed_key: sealed_key.clone(),
            sealed_secret: sealed_secret.clone(),
            public_key: key.signing_key().public_key(),
            quota_bytes: 0,
            owner: Owner { host: "host".parse().unwrap(), run: RunId([1; 16]), address: String::new() },
            mirrors: Vec::new(),
            former: Vec::new(),
            placement: Default::default(),
            grants: Default::default(),
            origin: None,
        };
        Head::start(Record::create(tenant, descriptor, [0; 16], &key.signing_key())).unwrap()
    };
    let opened = fleet.unseal_key(ours, &sealed_key).unwrap();
    assert_eq!(opened.signing_key().public_key(), key.signing_key().public_key());
    assert!(fleet.unseal_secret(&head(ours), &sealed_secret).unwrap().matches(secret.as_str().as_bytes()));
    assert!(!secret.matches(&secret.as_str().as_bytes()[1..]));
    assert!(fleet.unseal_key(theirs, &sealed_key).is_err());
    assert!(fleet.unseal_secret(&head(theirs), &sealed_secret).is_err());
    assert!(matches!(fleet.unseal_secret(&head(ours), &sealed_key), Err(Error::NotAuthentic)));
    assert!(Keyring::generate(&machine).unseal_key(ours, &sealed_key).is_err());
}

#[test]
fn tenants_and_replicas_spread_evenly_over_groups() {
    let layout = layout(6, 6);
    let mut tenants = [0; 6];
    (0..6000).for_each(|index| tenants[layout.group_of(&format!("t{index:05}").parse().unwrap())] += 1);
    assert!(tenants.iter().all(|count| (900..1100).contains(count)), "{tenants:?}");
    for replica in &layout.replicas {
        assert_eq!(layout.groups.iter().filter(|group| group.contains(&replica.name)).count(), 3);
    }
}

/// The golden files hold throwaway keys. They are never written again: a new format gets new files.
#[test]
fn a_stored_bundle_and_the_keys_under_it_still_open() {
    let platform: PlatformKey = include_str!("golden/platform-1.key").parse().unwrap();
    let bundle = Bundle::unseal(include_bytes!("golden/bundle-1"), &platform).unwrap();
    assert_eq!(Peer::from_certificate(&bundle.identity.chain()[0]).unwrap(), bundle.identity.peer);
    assert_eq!((bundle.identity.peer.name.as_str(), bundle.copies), ("Host_0.a", 3));
    assert_eq!(bundle.ledger, layout(3, 4));
    bundle.server.tls_config().unwrap();
    let sealed_key = include_bytes!("golden/tenant-key-1");
    let keys = bundle.keyring().unwrap();
    assert_eq!(keys.mark(), include_str!("golden/fleet-mark-1.txt").trim());
    let key = keys.unseal_key(TenantId([1; 16]), sealed_key).unwrap();
    let derived = format!(
        "{}\n{}\n{:?}\n",
        key.signing_key().public_key(),
        hex::encode(key.segment_key(&SegmentId { generation: 2, random: [3; 16] })),
        ["a", "b", "c", "d", "e", "f"].map(|name| bundle.ledger.group_of(&name.parse().unwrap())),
    );
    assert_eq!(derived, include_str!("golden/derived-1.txt"));
}
