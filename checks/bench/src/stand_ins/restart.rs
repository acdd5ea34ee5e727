//! What a host asks of the ledger when it starts, and what it then tells `keelbox status`.

use std::{collections::BTreeSet, future::ready};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use keelbox_chain::{FenceKind, Owner};
use keelbox_enclave::{
    Error, State,
    admin::{HostReport, ORDERS_SERVICE, Order, Outcome, ServedReport, TenantReport},
};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{Client, Verdict};
use keelbox_seal::Role;
use keelbox_wire::{Node, Services, rpc};

/// Lists the host's tenants, and reads each one's cargo before its fence, as a boot does.
pub async fn fence_all(client: &Client, me: &Owner, tenants: &mut [(usize, Writer)]) -> Result<()> {
    let listed = join_all((0..client.groups()).map(|group| client.heads_of(group, &me.host))).await;
    let listed = BTreeSet::from_iter(listed.iter().flatten().map(|head| head.last.hash()));
    let boot = async |(group, writer): &mut (usize, Writer)| {
        ensure!(listed.contains(&writer.head.last.hash()), "{} is not listed", writer.name());
        let read = client.head_with_cargo(writer.name()).await;
        ensure!(read.is_some_and(|(head, _)| head == writer.head), "{} has another head", writer.name());
        let fence = writer.fence(FenceKind::Boot, |descriptor| descriptor.owner = me.clone());
        let verdict = client.append(*group, fence).await;
        ensure!(verdict == Verdict::Published, "a fence got {verdict:?}");
        Ok(())
    };
    try_join_all(tenants.iter_mut().map(boot)).await.map(drop)
}

/// Answers every order with a report that all its tenants are served, as large as a real host's.
pub async fn answer_reports(
    node: &Node,
    me: Owner,
    copies: usize,
    tenants: &[(usize, Writer)],
) -> Result<()> {
    let listening = node.machine().net.listen(&me.address).await;
    let listener = listening.with_context(|| format!("cannot listen on {}", me.address))?;
    let served = |(_, Writer { head, .. }): &(usize, Writer)| TenantReport {
        name: head.descriptor().name.clone(),
        state: State::Serving,
        reason: None,
        mismatch: None,
        served: Some(ServedReport {
            tenant: head.tenant(),
            generation: head.generation().number,
            slot: head.slot(),
            mirrors: copies - 1,
            whole_mirrors: vec![me.host.clone(); copies - 1],
            used_bytes: 100 << 20,
            disk_bytes: 100 << 20,
        }),
    };
    let report = HostReport {
        tenants: tenants.iter().map(served).collect(),
        me,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        copies,
        knows_its_tenants: true,
        has_capacity: true,
        conditions: Vec::new(),
        leftovers: Vec::new(),
        archive_lag: None,
        unwell: Default::default(),
    };
    let mut services = Services::new();
    services.add(ORDERS_SERVICE, &[Role::Administrator], move |_, link| {
        let report = report.clone();
        rpc::serve(link, move |_: Order| ready(Ok::<_, Error>(Outcome::Report(report.clone()))))
    });
    tokio::spawn(node.serve(listener, services));
    Ok(())
}
