//! A boxed key opens for its holders and for the recovery key, and nobody else can make one up.

use keelbox_chain::{Descriptor, FenceKind, Head, HostName, Owner, Record, RunId, SegmentId, TenantId};
use keelbox_machine::Machine;
use keelbox_seal::{
    Authority, Boxes, Error, Keyring, LedgerId, NewKeys, Peer, Recipient, Role, Secret, TenantKey,
};

const ID: TenantId = TenantId([1; 16]);

fn recipient(authority: &Authority, host: &str) -> Recipient {
    Recipient::from_certificate(
        &authority.identity(&Machine::os(), Peer::new(Role::Enclave, host)).chain()[0],
    )
}

/// A tenant that the host `a` has made, with the mirror `b`.
fn create(authority: &Authority) -> Head {
    let (machine, keys, name) = (Machine::os(), authority.keyring("a"), "alice".parse().unwrap());
    let NewKeys { key, sealed_key, sealed_secret } =
        keys.new_tenant(&machine, ID, &name, &Secret::from("secret".to_owned()), true);
    let mut descriptor = Descriptor {
        name,
        sealed_key,
        sealed_secret,
        public_key: key.signing_key().public_key(),
        quota_bytes: 0,
        owner: Owner { host: "a".parse().unwrap(), run: RunId([1; 16]), address: String::new() },
        mirrors: vec!["b".parse().unwrap()],
        former: Vec::new(),
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    };
    assert!(
        keys.box_for_holders(&machine, (ID, &key), &mut descriptor, |it| Some(recipient(
            authority,
            it.as_str()
        )))
        .is_empty()
    );
    Head::start(Record::create(ID, descriptor, [0; 16], &key.signing_key())).unwrap()
}

/// The next head, in which `mirror` is the only one.
fn with_mirror(keys: &Keyring, head: &Head, mirror: &str, to: Recipient) -> Head {
    let (key, mut descriptor) = (keys.key_of(head).unwrap(), head.descriptor().clone());
    descriptor.mirrors = vec![mirror.parse().unwrap()];
    keys.box_for_holders(&Machine::os(), (ID, &key), &mut descriptor, |_| Some(to));
    let fence = head.next_fence(FenceKind::Boot, descriptor, [0; 16], &key.signing_key());
    Head { last: fence.clone(), fence }
}

fn readers(head: &Head) -> Option<Vec<HostName>> {
    Boxes::of(head.descriptor()).unwrap().readers()
}

/// The golden files hold throwaway keys. They are never written again: a new format gets new files.
#[test]
fn a_stored_authority_gives_the_keys_that_open_a_stored_fence_and_log() {
    let authority: Authority = postcard::from_bytes(include_bytes!("golden/authority-1")).unwrap();
    let head =
        Head::start(Record::parse(include_bytes!("golden/boxed-fence-2")[..].into()).unwrap()).unwrap();
    let stranger = authority.keyring("c");
    let lent = authority.recovery_key().lend(&Machine::os(), &head, recipient(&authority, "c")).unwrap();
    stranger.borrow(&head, &lent).unwrap();
    for keys in [authority.keyring("a"), authority.keyring("b"), stranger] {
        assert_eq!(keys.secret_of(&head).unwrap().as_str(), "secret");
    }
    let logged = authority.keyring("a").unseal_key(ID, include_bytes!("golden/log-key-3")).unwrap();
    assert_eq!(logged.signing_key().public_key(), head.descriptor().public_key);
}

#[test]
fn only_holders_and_the_recovery_key_open_it() {
    let (machine, mut authority) = (Machine::os(), Authority::generate(&Machine::os()));
    let head = create(&authority);
    assert_eq!(authority.keyring("b").secret_of(&head).unwrap().as_str(), "secret");
    assert!(matches!(authority.keyring("c").secret_of(&head), Err(Error::NoBox)));
    assert!(authority.keyring("c").is_of_fleet(&head));

    // The fleet that takes a lost one's place has other hosts, even under the same names.
    authority.ledger = LedgerId([7; 16]);
    let keys = authority.keyring("b");
    keys.key_of(&head).unwrap_err();
    let lent = authority.recovery_key().lend(&machine, &head, recipient(&authority, "b")).unwrap();
    authority.keyring("c").borrow(&head, &lent).unwrap_err();
    keys.borrow(&head, &lent).unwrap();
    for _ in 0..3 {
        keys.review_loans();
        keys.secret_of(&head).unwrap();
    }
    // B3142: a long restore looks the key up only at its start and its end.
    let held = keys.key_of(&head).unwrap();
    (0..5).for_each(|_| keys.review_loans());
    keys.key_of(&head).unwrap();
    drop(held);
    (0..2).for_each(|_| keys.review_loans());
    keys.key_of(&head).unwrap_err();
}

#[test]
fn an_outsider_can_make_a_box_but_not_a_tenant() {
    let (machine, ours, theirs) =
        (Machine::os(), Authority::generate(&Machine::os()), Authority::generate(&Machine::os()));
    let invented = with_mirror(&theirs.keyring("a"), &create(&theirs), "c", recipient(&ours, "c"));
    assert!(matches!(ours.keyring("c").key_of(&invented), Err(Error::NotAuthentic)));
    assert!(!ours.keyring("c").is_of_fleet(&invented));
    let lent = theirs.keyring("a").lend(&machine, &invented, recipient(&ours, "c")).unwrap();
    ours.keyring("c").borrow(&invented, &lent).unwrap_err();
    ours.recovery_key().lend(&machine, &invented, Recipient::Fleet).unwrap_err();

    // A leaked host can sign another key for the same id, which a host that has the first does not take.
    let (keys, real) = (ours.keyring("b"), create(&ours));
    keys.key_of(&real).unwrap();
    keys.key_of(&create(&ours)).unwrap_err();
    keys.unseal_key(ID, &keys.seal_key(&machine, ID, &keelbox_seal::TenantKey::generate(&machine)))
        .unwrap_err();
}

#[test]
fn a_fence_keeps_the_last_readers_and_owns_up_to_the_rest() {
    let authority = Authority::generate(&Machine::os());
    let (keys, first) = (authority.keyring("a"), create(&authority));
    assert_eq!(with_mirror(&keys, &first, "b", Recipient::Fleet).descriptor(), first.descriptor());
    assert_eq!(readers(&with_mirror(&keys, &first, "old", Recipient::Fleet)), None);
    let mut head = first;
    for step in 1..=40 {
        let host = format!("{step:063}");
        head = with_mirror(&keys, &head, &host, recipient(&authority, &host));
        assert!([&host[..], "a"].iter().all(|it| authority.keyring(it).key_of(&head).is_ok()));
        assert_eq!(authority.keyring("b").key_of(&head).is_ok(), step <= 4);
        assert_eq!(readers(&head).map(|it| it.len()), (step <= 16).then_some(step + 2));
    }
    assert!(head.descriptor().sealed_key.len() < 2200);
}

#[test]
fn a_log_tells_another_hosts_key_from_a_damaged_one() {
    let (machine, authority) = (Machine::os(), Authority::generate(&Machine::os()));
    let (head, writer) = (create(&authority), authority.keyring("a"));
    let logged = writer.seal_for_log(&machine, &head, &writer.key_of(&head).unwrap());
    authority.keyring("a").unseal_key(ID, &logged).unwrap();
    let other = authority.keyring("b");
    assert!(matches!(other.unseal_key(ID, &logged), Err(Error::NoBox)));
    other.key_of(&head).unwrap();
    other.unseal_key(ID, &logged).unwrap();
    for (first, last) in (0..logged.len()).map(|at| (at, logged.len() - 1)) {
        let mut damaged = logged.to_vec();
        (damaged[first], damaged[last]) = (!logged[first], !logged[last]);
        assert!(!matches!(authority.keyring("a").unseal_key(ID, &damaged), Ok(_) | Err(Error::NoBox)));
    }
}

/// The next head, with a key that `a` has made.
fn rekeyed(authority: &Authority, head: &Head, revoked: &[&str]) -> Head {
    let (machine, keys, mut descriptor) = (Machine::os(), authority.keyring("a"), head.descriptor().clone());
    let revoked = revoked.iter().map(|it| it.parse().unwrap()).collect();
    let key = keys.rekey(&machine, head, (&mut descriptor, head.generation().number + 1), &revoked).unwrap();
    let to = |host: &HostName| (!revoked.contains(host)).then(|| recipient(authority, host.as_str()));
    keys.box_for_holders(&machine, (ID, &key), &mut descriptor, to);
    let fence = head.next_fence(FenceKind::Boot, descriptor, [0; 16], &key.signing_key());
    Head { last: fence.clone(), fence }
}

fn segment_of(keys: &Keyring, head: &Head) -> SegmentId {
    keys.key_of(head).unwrap().mark(SegmentId::new(head.generation().number, Machine::os().random(), false))
}

#[test]
fn a_later_key_opens_all_before_it_and_an_earlier_one_none_after() {
    let (machine, authority) = (Machine::os(), Authority::generate(&Machine::os()));
    let (first, owner) = (create(&authority), authority.keyring("a"));
    let second = rekeyed(&authority, &first, &[]);
    let third = rekeyed(&authority, &with_mirror(&owner, &second, "c", recipient(&authority, "c")), &[]);
    let heads = [&first, &second, &third];
    let segments = heads.map(|head| segment_of(&owner, head));
    let opens = |key: &TenantKey| {
        let written = |at: usize| owner.key_of(heads[at]).unwrap().segment_key(&segments[at]);
        [0, 1, 2].map(|at| key.segment_key(&segments[at]) == written(at))
    };
    let (mirror, left, stranger) = (authority.keyring("c"), authority.keyring("b"), authority.keyring("d"));
    let lent = authority.recovery_key().lend(&machine, &third, recipient(&authority, "d")).unwrap();
    stranger.borrow(&third, &lent).unwrap();
    for keys in [&mirror, &stranger] {
        assert_eq!(opens(&keys.key_of(&third).unwrap()), [true; 3]);
        assert_eq!(opens(&keys.key_of(&first).unwrap()), [true, false, false]);
        assert_eq!(keys.secret_of(&third).unwrap().as_str(), "secret");
    }
    assert_eq!(opens(&left.keys_for_reading(&third).unwrap()), [true, true, false]);
    assert!(matches!(left.key_of(&third), Err(Error::NoBox)));
    let secret = owner.seal_secret(&machine, &third, &Secret::generate(&machine)).unwrap();
    assert!(left.unseal_secret(&second, &secret).is_err() && mirror.unseal_secret(&third, &secret).is_ok());

    // Another host's log stays locked until its newest key has come.
    let logged = owner.seal_for_log(&machine, &third, &owner.key_of(&third).unwrap());
    assert!(matches!(left.unseal_key(ID, &logged), Err(Error::NoBox)));
    for keys in [authority.keyring("a"), mirror] {
        assert_eq!(opens(&keys.unseal_key(ID, &logged).unwrap()), [true; 3]);
    }
}

#[test]
fn rival_rekeys_of_one_generation_are_told_apart() {
    let authority = Authority::generate(&Machine::os());
    let (first, keys) = (create(&authority), authority.keyring("b"));
    let plain = with_mirror(&keys, &first, "b", recipient(&authority, "b"));
    let rivals = [plain, rekeyed(&authority, &first, &[]), rekeyed(&authority, &first, &[])];
    let segments = rivals.each_ref().map(|head| segment_of(&keys, head));
    let all = keys.keys_for_reading(&first).unwrap();
    for (head, segment) in rivals.iter().zip(segments) {
        assert_eq!(all.id_for(&segment), head.descriptor().later_key());
        assert_eq!(all.segment_key(&segment), keys.key_of(head).unwrap().segment_key(&segment));
    }
}

#[test]
fn a_revoked_holder_gets_no_box_and_damage_gives_no_other_key() {
    let authority = Authority::generate(&Machine::os());
    let head = rekeyed(&authority, &create(&authority), &["b"]);
    assert_eq!(readers(&head), Some(vec!["a".parse().unwrap()]));
    authority.keyring("b").keys_for_reading(&head).unwrap_err();
    let (segment, sealed) = (segment_of(&authority.keyring("a"), &head), &head.descriptor().sealed_key);
    let right = authority.keyring("a").key_of(&head).unwrap().segment_key(&segment);
    for at in 0..sealed.len() {
        let (mut descriptor, mut damaged) = (head.descriptor().clone(), sealed.to_vec());
        damaged[at] ^= 1;
        descriptor.sealed_key = damaged.into();
        let opened = authority.keyring("a").key_in(ID, &descriptor);
        assert!(opened.ok().is_none_or(|key| key.segment_key(&segment) == right), "byte {at}");
    }
}

#[test]
fn a_stored_rekey_opens_from_its_fence_and_from_a_log() {
    let authority: Authority = postcard::from_bytes(include_bytes!("golden/authority-1")).unwrap();
    let fence = Record::parse(include_bytes!("golden/rekeyed-fence-4")[..].into()).unwrap();
    let head = Head { last: fence.clone(), fence };
    let logged = authority.keyring("a").unseal_key(ID, include_bytes!("golden/log-key-5")).unwrap();
    let stored: (SegmentId, [u8; 32]) =
        postcard::from_bytes(include_bytes!("golden/marked-segment-1")).unwrap();
    for key in [authority.keyring("c").key_of(&head).unwrap(), logged] {
        assert_eq!(
            (key.id_for(&stored.0), *key.segment_key(&stored.0)),
            (head.descriptor().later_key(), stored.1)
        );
    }
    assert!(authority.keyring("b").keys_for_reading(&head).unwrap().newest_id().is_some());
}
