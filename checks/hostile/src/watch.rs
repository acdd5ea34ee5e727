//! Loads and checks a running fleet, while somebody else injects the faults.

use crate::client::records::{Connection, Frame, show};
use crate::load::{Load, read_back};
use crate::operator::Operator;
use crate::recorder::Recorder;
use crate::wait::{self, persist};
use crate::{Args, summary};
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use keelbox_fleet::{Cluster, Tenant};
use keelbox_history::{Expect, Outcome, Promise};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

const DEFAULT_SAMPLE_TENANTS: usize = 48;
const LOGINS_AT_ONCE: usize = 256;
/// A real machine takes longer to come back than a process does.
const PATIENCE: Duration = Duration::from_secs(90);

pub async fn run(args: &Args, cluster_file: &Path) -> Result<bool> {
    let cluster = Cluster::read(cluster_file)?;
    ensure!(
        !cluster.hosts.is_empty() && !cluster.tenants.is_empty(),
        "{} lists no hosts or no tenants",
        cluster_file.display()
    );
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let size = args.tenants.map_or(DEFAULT_SAMPLE_TENANTS, usize::from);
    let sample: Vec<Tenant> =
        cluster.tenants.choose_multiple(&mut StdRng::seed_from_u64(seed), size).cloned().collect();
    let recorder = Arc::new(Recorder::new(&cluster, &sample, args.ledger_rtt.unwrap_or_default())?);
    println!(
        "seed {seed}: {} of {} tenants, through {} hosts",
        sample.len(),
        cluster.tenants.len(),
        cluster.hosts.len()
    );

    let load = Load::start(&recorder, args.rate.get(), seed);
    tokio::select! {
        () = tokio::time::sleep(args.duration) => {}
        () = wait::interrupted()? => {}
        () = narrate(&recorder) => {}
    }
    let most_in_flight = load.stop().await;
    let finish = async {
        recorder.expect(&recorder.tenants(), Duration::ZERO, Expect::Served, "in the whole run");
        println!("reading everything back");
        read_back(&recorder, PATIENCE).await;
        recorder.expect(&recorder.tenants(), Duration::ZERO, Expect::NotRefused, "in the whole run");
        if cluster.admin_config.is_file() {
            Operator::new(&cluster.admin_config)?.read_chains(&recorder).await;
        } else {
            println!(
                "skipped: receipts against the ledger, since {} is missing",
                cluster.admin_config.display()
            );
        }
        call_the_roll(&recorder, &cluster.tenants).await;
        anyhow::Ok(())
    };
    wait::unless_interrupted(finish).await?;
    summary::print(&recorder, most_in_flight);
    summary::print_stalls(&recorder);
    let report = recorder.check();
    for tenant in report.violations.iter().filter_map(|violation| violation.tenant).collect::<BTreeSet<_>>() {
        println!("tenant {tenant} is {}", recorder.account(tenant).name);
    }
    println!("{report}{}", if report.passed() { "passed: 0 violations" } else { "FAILED" });
    Ok(report.passed())
}

/// Prints a line a second, to lay beside the times of the faults.
async fn narrate(recorder: &Recorder) {
    let (mut ticks, mut seen) = (tokio::time::interval(Duration::from_secs(1)), 0);
    ticks.tick().await;
    loop {
        ticks.tick().await;
        recorder.with_history(|history| {
            let new = &history.operations[std::mem::replace(&mut seen, history.operations.len())..];
            let count = |outcome| new.iter().filter(|operation| operation.outcome == outcome).count();
            let written = new.iter().filter(|operation| operation.is_acknowledged_write());
            println!(
                "{} {:5.0} s  {:6} done, {:3} tenants wrote, {} unknown, {} try again, {} fenced, {} refused",
                humantime::format_rfc3339_seconds(SystemTime::now()),
                recorder.now().as_secs_f64(),
                count(Outcome::Done),
                written.map(|operation| operation.tenant).collect::<BTreeSet<_>>().len(),
                count(Outcome::Unknown),
                count(Outcome::TryAgain),
                count(Outcome::Fenced),
                count(Outcome::Refused),
            );
        });
    }
}

/// Every tenant of the fleet, not just the sample, must answer a read.
async fn call_the_roll(recorder: &Recorder, tenants: &[Tenant]) {
    let start = Instant::now();
    let each = |tenant: &Tenant| {
        let Tenant { name, secret, .. } = tenant.clone();
        async move {
            let answer = persist(PATIENCE.saturating_sub(start.elapsed()).max(PATIENCE / 20), async || {
                let address = recorder.any_endpoint(&mut rand::rng()).records;
                let reply = Connection::once(
                    &recorder.dialler,
                    &address,
                    (&name, &secret),
                    &["GET", &recorder.prefix],
                )
                .await?;
                ensure!(reply == Frame::Null, "{}", show(&reply));
                Ok(())
            });
            recorder.require(Promise::Live, answer.await.with_context(|| format!("{name} is not served")));
        }
    };
    futures::stream::iter(tenants).for_each_concurrent(LOGINS_AT_ONCE, each).await;
    println!("asked all {} tenants for a read in {:.1?}", tenants.len(), start.elapsed());
}
