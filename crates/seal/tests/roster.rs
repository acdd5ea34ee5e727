//! Which decrees a roster takes, and what they end.

use keelbox_chain::Digest;
use keelbox_machine::Machine;
use keelbox_seal::{Act, Authority, Decree, Fleet, Identity, LedgerId, Peer, Role, Roster};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/roster-1");

fn of_authority(authority: &Authority, role: Role) -> Identity {
    authority.identity(&Machine::os(), Peer::new(role, "admin"))
}

fn listing(by: &Identity, new: &Identity, role: Role) -> Decree {
    let (label, certificate) = (new.peer.name.parse().unwrap(), Digest::of(&new.certificate));
    Decree::sign(by, Act::Issue { label, role, certificate }).unwrap()
}

fn issue(by: &Identity, label: &str, role: Role) -> (Identity, Decree) {
    let new = by.nominate(&Machine::os(), Peer::new(role, label));
    (new.clone(), listing(by, &new, role))
}

fn active(roster: &Roster) -> Vec<String> {
    roster.administrators().iter().filter(|it| !it.is_revoked).map(|it| it.label.to_string()).collect()
}

#[test]
fn only_an_operator_issues_and_only_an_administrators_role() {
    let [authority, other] = [(); 2].map(|()| Authority::generate(&Machine::os()));
    let first = of_authority(&authority, Role::Administrator);
    let (viewer, decree) = issue(&first, "viewer", Role::Viewer);
    let mut roster = Roster::default();
    assert!(roster.learn(std::slice::from_ref(&decree), &first.fleet()));
    let mut successor = authority.clone();
    successor.ledger = LedgerId([1; 16]);
    let signers = [
        of_authority(&successor, Role::Administrator),
        viewer,
        issue(&first, "unlisted", Role::Administrator).0,
        of_authority(&authority, Role::Enclave),
        of_authority(&other, Role::Administrator),
    ];
    let mut forged = Vec::from(signers.map(|signer| issue(&signer, "new", Role::Administrator).1));
    let (mut changed, mut renamed) = (decree.clone(), decree);
    (changed.act, renamed.by) = (forged[0].act.clone(), "other".parse().unwrap());
    forged.extend([changed, renamed, issue(&first, "host-0", Role::Enclave).1]);
    assert!(!roster.learn(&forged, &first.fleet()));

    let disguised = issue(&first, "host-0", Role::Enclave).0;
    assert!(roster.learn(&[listing(&first, &disguised, Role::Viewer)], &first.fleet()));
    assert!(!roster.lists(&disguised.chain()[0]));
}

/// `admin` has issued `ops` and `hidden`, which has issued `deeper`. Then `ops` has revoked `admin`, and spared only itself.
#[test]
fn the_golden_roster_opens_and_its_decrees_mean_the_same_in_any_order() {
    let (ca, mut decrees): (Vec<u8>, Vec<Decree>) =
        postcard::from_bytes(&std::fs::read(GOLDEN).unwrap()).unwrap();
    assert!(Roster::default().would_learn(&decrees, &Fleet { ca, ledger: LedgerId::default() }));
    for turn in 0..64 {
        decrees.swap(turn % 4, turn / 4 % 4);
        let mut roster = Roster::default();
        decrees.chunks(1).for_each(|one| assert!(roster.merge(one)));
        assert_eq!(active(&roster), ["ops"]);
    }
}

#[test]
#[ignore = "writes the golden file"]
fn write_the_golden_roster() {
    let first = of_authority(&Authority::generate(&Machine::os()), Role::Administrator);
    let [ops, hidden] = ["ops", "hidden"].map(|label| issue(&first, label, Role::Administrator));
    let end =
        Act::Revoke { label: "admin".parse().unwrap(), spared: [Digest::of(&ops.0.certificate)].into() };
    let decrees =
        vec![ops.1, hidden.1, issue(&hidden.0, "deeper", Role::Viewer).1, Decree::sign(&ops.0, end).unwrap()];
    postcard::to_io(&(&first.ca, decrees), std::fs::File::create_new(GOLDEN).unwrap()).unwrap();
}
