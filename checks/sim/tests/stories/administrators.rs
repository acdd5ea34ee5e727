//! Roles and revocations, tried on bare links, so that only the nodes' own checks stand in the way.

use std::{path::Path, time::Duration};

use keelbox_admin::Code;
use keelbox_enclave::{
    Error,
    admin::{
        ARCHIVE_SERVICE, BACKUP_SERVICE, Change, ORDERS_SERVICE, Order, Outcome, RECOVER_SERVICE,
        RESTORE_SERVICE,
    },
};
use keelbox_ledger_client::Forbidden;
use keelbox_machine::{
    level::Level,
    memory::{Loss, Snapshot},
};
use keelbox_seal::{Act, Decree, Identity, MoveOrder, Peer, Revocation, Role};
use keelbox_sim::{Fleet, Shape, world::Site};
use keelbox_wire::rpc;

use crate::{
    deafen, gag, play,
    rewound_ledger::{SAVED, copy_ledger, mirrored, put_back},
};

type Orders = rpc::Client<Order, Result<Outcome, Error>>;

fn run<T: Send + 'static>(fleet: &mut Fleet, work: impl Future<Output = T> + Send + 'static) -> T {
    let task = fleet.administer(|_| work);
    fleet.wait(task).unwrap()
}

fn whereabouts(fleet: &Fleet, host: Site) -> (String, Peer) {
    (format!("{}:1", fleet.world.name(host)), Peer::new(Role::Enclave, fleet.host_name(host).as_str()))
}

fn dial(fleet: &mut Fleet, credential: &Identity, host: Site) -> Orders {
    let (node, (address, peer)) = (fleet.node_as(credential), whereabouts(fleet, host));
    run(fleet, async move { Orders::new(&node, &address, &peer, ORDERS_SERVICE) })
}

fn obeys_on(fleet: &mut Fleet, link: &Orders, order: Order) -> bool {
    let link = link.clone();
    let reply = run(fleet, async move { link.call(order, Duration::from_secs(15)).await });
    matches!(reply, Ok(Ok(outcome)) if !matches!(outcome, Outcome::Forbidden(_)))
}

fn obeys(fleet: &mut Fleet, credential: &Identity, host: Site, order: Order) -> bool {
    let link = dial(fleet, credential, host);
    obeys_on(fleet, &link, order)
}

fn secrets(fleet: &mut Fleet) -> Order {
    Order::Secrets(vec![fleet.head(0).unwrap()])
}

fn amend(fleet: &mut Fleet, change: Change) -> Order {
    let (name, generation) = (fleet.names[0].clone(), fleet.head(0).unwrap().generation());
    Order::Amend { name, generation, change, from_outside: false }
}

fn revoke(fleet: &mut Fleet, label: &'static str) -> Result<(), Code> {
    let task =
        fleet.administer(async move |admin| admin.revoke_administrator(&label.parse()?, Some(false)).await);
    fleet.wait(task).unwrap().map(drop).map_err(|error| Code::of(&error))
}

/// Whether a command can read every group.
fn reads_the_ledger(fleet: &mut Fleet, credential: &Identity) -> bool {
    let admin = fleet.connect_as(credential).0;
    run(fleet, async move { admin.heads().await.is_ok() })
}

/// Goes on as a second operator, and returns the first.
fn hand_over(fleet: &mut Fleet) -> Identity {
    let (first, second) = (fleet.credential(), fleet.issue("ops", Role::Administrator));
    fleet.administer_as(&second);
    first
}

#[test]
fn an_owner_hands_a_tenant_over_only_on_an_operators_current_order() {
    play(Shape { hosts: 4, ..mirrored() }, |fleet, _| {
        let (operator, head) = (fleet.credential(), fleet.head(0).unwrap());
        let is_stranger = |site: &Site| head.descriptor().holders().all(|it| *it != fleet.host_name(*site));
        let stranger = fleet.hosts.iter().copied().find(is_stranger).unwrap();
        let (name, to, home) =
            (fleet.names[0].clone(), fleet.host_name(stranger), &head.descriptor().owner.host);
        let signed = |signer: &Identity, to| MoveOrder::sign(signer, &head, to).unwrap();
        let (viewer, gone) = (fleet.issue("viewer", Role::Viewer), fleet.issue("gone", Role::Administrator));
        revoke(fleet, "gone").unwrap();
        let by = |fleet: &mut Fleet, order| {
            Order::MoveHereBy(name.clone(), fleet.head(0).unwrap().generation(), order)
        };
        // Each stands for a host that asks on its own account.
        for order in [
            Order::MoveHere(name.clone(), head.generation()),
            by(fleet, signed(&viewer, &to)),
            by(fleet, signed(&gone, &to)),
            by(fleet, signed(&operator, home)),
        ] {
            assert!(!obeys(fleet, &operator, stranger, order));
            assert_eq!(fleet.head(0).unwrap().fence, head.fence);
        }
        let order = by(fleet, signed(&operator, &to));
        assert!(obeys(fleet, &operator, stranger, order));
        let (moved, home) = (name.clone(), home.clone());
        let back = fleet.administer(async move |admin| admin.move_tenant(&moved, &home).await);
        fleet.wait(back).unwrap().unwrap();
        let replayed = by(fleet, signed(&operator, &to));
        assert!(!obeys(fleet, &operator, stranger, replayed));
    });
}

#[test]
fn hosts_and_replicas_hold_each_role_to_its_powers() {
    play(mirrored(), |fleet, host| {
        for (label, role) in [("viewer", Role::Viewer), ("provisioner", Role::Provisioner)] {
            let (credential, head) = (fleet.issue(label, role), fleet.head(0).unwrap());
            let (name, tenant, generation) = (fleet.names[0].clone(), head.tenant(), head.generation());
            assert!(obeys(fleet, &credential, host, Order::Report) && reads_the_ledger(fleet, &credential));
            for order in [
                secrets(fleet),
                amend(fleet, Change::NewSecret),
                amend(fleet, Change::Delete),
                Order::MoveHere(name, generation),
                Order::Discard(tenant),
                Order::Beyond(head.clone()),
            ] {
                assert!(!obeys(fleet, &credential, host, order.clone()), "{label}: {order:?}");
            }
            let (node, (address, peer)) = (fleet.node_as(&credential), whereabouts(fleet, host));
            let (ledger, signer, victim) =
                (fleet.connect_as(&credential).1, credential.clone(), fleet.host_name(host));
            let (opened, answers) = run(fleet, async move {
                let mut opened = Vec::new();
                for service in [BACKUP_SERVICE, RESTORE_SERVICE, RECOVER_SERVICE, ARCHIVE_SERVICE] {
                    opened.extend(node.connect(&address, &peer, service).await.map(|_| service));
                }
                let coup = Act::Revoke { label: "admin".parse().unwrap(), spared: [].into() };
                let answers = [
                    ledger.bar(0, tenant, generation).await.map(drop),
                    ledger.set_draining(&victim, true).await,
                    ledger.revoke(&Revocation::sign(&signer, victim).unwrap()).await,
                    ledger.raise_level(Level::NEWEST).await,
                    ledger.enact(Decree::sign(&signer, coup).unwrap(), false).await.map(drop),
                ];
                (opened, answers)
            });
            assert_eq!((opened, answers, fleet.head(0)), (vec![], [Err(Forbidden); 5], Ok(head)));
            let quota = amend(fleet, Change::Quota { bytes: 1 << 30 });
            assert_eq!(obeys(fleet, &credential, host, quota), role == Role::Provisioner);
        }
        assert_eq!(fleet.head(0).unwrap().fence.asked_by().unwrap().as_str(), "provisioner");
        for (label, role) in [("viewer", Role::Viewer), ("admin", Role::Administrator)] {
            let unlisted = fleet.nominate(label, role);
            assert!(!obeys(fleet, &unlisted, host, Order::Report));
        }
    });
}

#[test]
fn a_host_takes_no_secret_that_is_too_long_for_a_fence_or_too_short_to_be_safe() {
    play(mirrored(), |fleet, host| {
        for length in [20_000, 41, 0, 40] {
            let (label, secret) = ("app".parse().unwrap(), "a".repeat(length).into());
            let order = amend(fleet, Change::AddCredential { label, is_read_only: false, secret });
            assert_eq!(obeys(fleet, &fleet.credential(), host, order), length == 40, "{length}");
        }
    });
}

#[test]
fn a_revocation_holds_on_open_links_and_on_a_host_that_is_cut_off_rewound_or_cloned() {
    play(Shape { groups: 2, ..mirrored() }, |fleet, owner| {
        let (first, deaf, ask) = (hand_over(fleet), fleet.hosts[2], secrets(fleet));
        let links = [owner, deaf].map(|host| dial(fleet, &first, host));
        assert!(links.iter().all(|link| obeys_on(fleet, link, ask.clone())));
        let before = fleet.world.disk(deaf).snapshot();
        deafen(fleet, deaf);
        assert_eq!(revoke(fleet, "admin"), Ok(()));
        assert!(!obeys_on(fleet, &links[0], Order::Report) && !reads_the_ledger(fleet, &first));
        assert!(!obeys_on(fleet, &links[1], ask.clone()));

        fleet.world.kill(deaf);
        fleet.world.disk(deaf).rewind(&before, Path::new("/"));
        fleet.restart(deaf);
        fleet.run_for(2000);
        assert!(!obeys(fleet, &first, deaf, ask.clone()));
        let (clone, second) = (fleet.start_clone(deaf, None), fleet.credential());
        assert!(fleet.run_until(|fleet| {
            assert!(!obeys(fleet, &first, clone, Order::Report));
            obeys(fleet, &second, clone, ask.clone())
        }));
    });
}

#[test]
fn a_fence_that_its_host_holds_back_does_not_land_after_the_revocation() {
    play(crate::one_host(), |fleet, host| {
        let (_, name) = (hand_over(fleet), fleet.names[0].clone());
        gag(fleet, host);
        let deletion = fleet.in_enclave(host, async move |enclave| {
            let (label, kind) = ("admin".parse().unwrap(), keelbox_chain::FenceKind::Tombstone);
            enclave.amend_for(Some(&label), &name, kind, |_, _| Ok(())).await
        });
        assert_eq!(revoke(fleet, "admin"), Ok(()));
        fleet.world.net.mend_all();
        let refusal = fleet.wait(deletion).flatten().unwrap().unwrap_err();
        assert!(refusal.to_string().contains("forbids") && fleet.head(0).is_ok(), "{refusal}");
    });
}

#[test]
fn hosts_give_a_rewound_ledger_its_revocation_which_ends_what_was_issued_meanwhile() {
    play(mirrored(), |fleet, _| {
        fleet.run_for(60_000);
        let (ledger, first, second) = (copy_ledger(fleet), hand_over(fleet), fleet.credential());
        assert_eq!(revoke(fleet, "admin"), Ok(()));
        fleet.run_for(SAVED);
        fleet.hosts.clone().into_iter().for_each(|host| fleet.world.cut_power(host, Loss::All));
        put_back(fleet, &ledger);
        fleet.administer_as(&first);
        let back_doors = ["ops", "other"].map(|label| fleet.issue(label, Role::Administrator));
        fleet.start_all();
        fleet.run_for(5000);
        // The ledger has it in its own log again.
        fleet.hosts.clone().into_iter().for_each(|host| fleet.world.kill(host));
        fleet.replicas.clone().into_iter().for_each(|replica| fleet.restart(replica));
        assert!(reads_the_ledger(fleet, &second));
        assert!(!back_doors.iter().chain([&first]).any(|credential| reads_the_ledger(fleet, credential)));
        fleet.administer_as(&second);
    });
}

#[test]
fn an_issued_operator_forces_a_ledger_that_has_lost_every_disk() {
    play(mirrored(), |fleet, _| {
        let first = hand_over(fleet);
        let revoked =
            fleet.administer(async |admin| admin.revoke(&"gone".parse()?, true, true, |_| ()).await);
        fleet.wait(revoked).unwrap().unwrap();
        assert_eq!(revoke(fleet, "admin"), Ok(()));
        fleet.run_for(SAVED);
        for replica in fleet.replicas.clone() {
            fleet.world.kill(replica);
            fleet.world.disk(replica).rewind(&Snapshot::default(), Path::new("/disk/group-0"));
            fleet.restart(replica);
        }
        fleet.exposed.extend(fleet.names.clone());
        fleet.administer_as(&fleet.credential());
        fleet.force_the_ledger();
        fleet.run_for(5000);
        assert!(!reads_the_ledger(fleet, &first));
        let admin = fleet.connect_as(&fleet.credential()).0;
        assert!(run(fleet, async move {
            admin.heads().await.is_ok() && admin.is_revoked(&"gone".parse().unwrap())
        }));
        crate::rewound_ledger::reinstate(fleet).unwrap();
    });
}

#[test]
fn of_two_operators_that_revoke_each_other_one_is_left_and_cannot_resign() {
    play(Shape { groups: 2, ..mirrored() }, |fleet, _| {
        let both = [hand_over(fleet), fleet.credential()];
        let [first, second] = both.each_ref().map(|credential| fleet.connect_as(credential).0);
        let has_won = run(fleet, async move {
            let [admin, ops] = ["admin", "ops"].map(|label| label.parse().unwrap());
            let ends = tokio::join!(
                first.revoke_administrator(&ops, Some(false)),
                second.revoke_administrator(&admin, Some(false))
            );
            [ends.0.is_ok(), ends.1.is_ok()]
        });
        assert_ne!(has_won[0], has_won[1]);
        assert_eq!(both.each_ref().map(|credential| reads_the_ledger(fleet, credential)), has_won);
        let (label, winner) = if has_won[0] { ("admin", &both[0]) } else { ("ops", &both[1]) };
        fleet.administer_as(winner);
        assert_eq!(revoke(fleet, label), Err(Code::Refused));
        let heir = fleet.issue("heir", Role::Administrator);
        assert_eq!(revoke(fleet, label), Ok(()));
        assert!(fleet.hosts.clone().into_iter().all(|host| !obeys(fleet, winner, host, Order::Report)));
        fleet.administer_as(&heir);
    });
}

/// B1003.
#[test]
fn a_host_inspects_no_version_that_the_tenants_key_has_not_signed() {
    play(mirrored(), |fleet, host| {
        crate::insist(fleet, host, keelbox_sim::Request::Put(0));
        let (credential, head) = (fleet.issue("viewer", Role::Viewer), fleet.head(0).unwrap());
        let version = keelbox_chain::Version { offset: u64::MAX, ..head.version() };
        let mut forged = head.clone();
        forged.last = head.anchor(version, &keelbox_chain::SigningKey::from_seed(&[1; 32]));
        assert!(!obeys(fleet, &credential, host, Order::Inspect(forged)));
        assert!(obeys(fleet, &credential, host, Order::Inspect(head)));
    });
}
