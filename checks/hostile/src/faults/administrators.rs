//! An operator's credential is revoked, and a host tries to keep it alive.

use super::{links, stage::Episode, tenants::order};
use crate::host::{disk, processes::Node};
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, ensure};
use keelbox_chain::Head;
use keelbox_enclave::{
    Error,
    admin::{ORDERS_SERVICE, Order, Outcome},
    unsealable,
};
use keelbox_fleet::{Access, port};
use keelbox_history::Promise;
use keelbox_machine::Machine;
use keelbox_seal::{Peer, Role};
use keelbox_wire::rpc;
use rand::Rng;
use std::time::Duration;

/// A host that is cut off keeps an order waiting, so each is given up after this long.
const ORDER_WAIT: Duration = Duration::from_secs(2);

/// A bare link, since a command would stop at the ledger's refusal and never try a host.
type Orders = rpc::Client<Order, Result<Outcome, Error>>;

/// How far a host goes with an order for a tenant's secret.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Obedience {
    None,
    /// It would tell, and only lacks the tenant's key.
    Tries,
    Tells,
}

async fn ask_for_the_secret(link: &Orders, head: &Head) -> Obedience {
    match link.call(Order::Secrets(vec![head.clone()]), ORDER_WAIT).await {
        Ok(Ok(Outcome::Secrets(_))) => Obedience::Tells,
        Ok(Err(error)) if error == unsealable(keelbox_seal::Error::NoBox) => Obedience::Tries,
        _ => Obedience::None,
    }
}

/// One host is cut off from the ledger during the revocation, and is then cloned from its disk of before.
pub async fn revoke(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host, label) =
        (episode.stage, episode.any_host(), format!("ops-{:x}", episode.rng.random::<u64>()));
    let (fleet, folder, before) = (&stage.fleet, stage.snapshot_folder()?, stage.snapshot_folder()?);
    let file = folder.path().join("ops.toml");
    let issue = ["admin", "issue", &label, "--role", "operator", "--out", &file.to_string_lossy()];
    if order(episode, &issue, host).await?.is_none() {
        return Ok(());
    }
    let head = &stage.operator.head(&stage.recorder.account(episode.any_tenant()).name).await?;
    let node = keelbox_wire::Node::new(Machine::os(), &Access::read(&file)?.credential, Default::default())?;
    let dial = |at: &Node, name: &str| {
        Orders::new(&node, at.process.address(port::PEERS), &Peer::new(Role::Enclave, name), ORDERS_SERVICE)
    };
    let open = Vec::from_iter(fleet.hosts.iter().map(|host| dial(host, host.name())));
    for (link, at) in open.iter().zip(&fleet.hosts) {
        let holds = head.descriptor().holders().any(|it| it.as_str() == at.name());
        let due = if holds { Obedience::Tells } else { Obedience::Tries };
        let works = persist(PATIENCE, async || {
            let obeys = ask_for_the_secret(link, head).await >= due;
            ensure!(obeys, "{} does not obey the operator {label}", at.name());
            Ok(())
        });
        stage.recorder.require(Promise::Interface, works.await);
    }
    let expect_refusals = async |links: &[Orders], when: &str| {
        let told = futures::future::join_all(links.iter().map(|link| ask_for_the_secret(link, head))).await;
        let what = || format!("the revoked operator {label} was obeyed {when}");
        stage.recorder.verify(Promise::Interface, told.iter().all(|it| *it == Obedience::None), what);
    };
    disk::copy(host.disk(), before.path(), disk::whole())?;
    let cut = links::between([host], &fleet.replicas);
    fleet.network.change(&cut, |rule| rule.hold = true);
    let revoked =
        stage.recorder.require(Promise::Interface, stage.operator.run(&["admin", "revoke", &label]).await);
    if revoked.is_some() {
        expect_refusals(&open, "on a link that was open").await;
    }
    fleet.network.mend(&cut, episode.rng.random());
    // With one copy, a clone on an old disk would have tenants refused, which other faults judge.
    if revoked.is_some() && stage.copies > 1 {
        let clone = fleet.clone_host(host, before.path())?;
        for _ in 0..20 {
            expect_refusals(&[dial(&clone, host.name())], "by a clone of an old disk").await;
            episode.wait(0..100).await;
        }
    }
    Ok(())
}
