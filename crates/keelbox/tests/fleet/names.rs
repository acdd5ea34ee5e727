//! A name is used by one tenant after another. Nothing that was given for one of them works for the next.

use keelbox_admin::Admin;
use keelbox_fleet::Access;
use keelbox_machine::Machine;
use rand::{prelude::*, rngs::StdRng};

use crate::harness::{Fleet, eventually, login, verdict};

/// What the ledger itself gives to an auditor's file, with none of the command's own checks.
fn reads_a_chain(fleet: &Fleet, file: &str) -> bool {
    let access = Access::read(&fleet.dir().join(file)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let patience = std::time::Duration::from_secs(60);
        let admin = Admin::connect(Machine::os(), &access.credential, access.ledger, Vec::new(), patience);
        admin.unwrap().audit(&"acme".parse::<keelbox_chain::TenantName>().unwrap(), None, drop).await.is_ok()
    })
}

/// Customers ask for one name, repeat their requests, and leave, in a random order.
#[test]
fn a_customer_gets_nothing_of_another_with_the_same_name() {
    let seed = std::env::var("NAMES_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, fleet) = (StdRng::seed_from_u64(seed), Fleet::start(1, 0, 1));
    // Each tenant's secret, oldest first, and the customer who has the name now.
    let (mut secrets, mut holder) = (Vec::<String>::new(), None);
    for _ in 0..24 {
        if holder.is_some() && random.random_bool(0.3) {
            let shown = fleet.run("tenant show acme --json").json();
            fleet.run(&format!("tenant delete acme --yes --id {}", shown["id"].as_str().unwrap())).ok();
            holder = None;
            continue;
        }
        let customer = random.random_range(0..3);
        let asked = fleet.run(&format!("tenant create acme --json --attempts customer-{customer}"));
        if *holder.get_or_insert(customer) != customer {
            asked.fails_with("already exists, and may be somebody else's");
            continue;
        }
        let secret = asked.exits(0).json()["secret"].as_str().unwrap().to_owned();
        if secrets.last() == Some(&secret) {
            continue;
        }
        assert!(!secrets.contains(&secret), "seed {seed}");
        eventually("it logs in", || login(&fleet.cluster, "host-0", "acme", &secret).ok());
        fleet.run(&format!("tenant auditor acme --out auditor-{}", secrets.len())).ok();
        assert!(reads_a_chain(&fleet, &format!("auditor-{}", secrets.len())), "seed {seed}");
        if let Some(old) = (!secrets.is_empty()).then(|| random.random_range(0..secrets.len())) {
            assert!(!reads_a_chain(&fleet, &format!("auditor-{old}")), "seed {seed}");
            fleet.run(&format!("--config auditor-{old} audit acme")).fails_with("it is another tenant's");
            assert_eq!(verdict(login(&fleet.cluster, "host-0", "acme", &secrets[old])), "WRONGPASS");
        }
        secrets.push(secret);
    }
    assert!(secrets.len() > 1);
    fleet.run("tenant create other --attempts auditor-0").fails_with("give each new tenant a new file");
}
