//! Measures Keelbox's S3 API, and SeaweedFS's in turn, with one client that checks every answer.
//!
//! ```text
//! cargo build --release
//! cargo run --release -p keelbox-s3 --example compare -- --weed /path/to/weed
//! ```

// A tool, which runs on the real clock.
#![allow(clippy::disallowed_methods)]

mod client;
mod load;
mod servers;
mod sizes;

use std::{path::PathBuf, sync::atomic::Ordering, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use tokio::{process::Command, time::sleep};

use crate::{client::Client, load::SmallPuts, servers::Server};

const TENANTS: usize = 133;
const LEDGER_RTT: Duration = Duration::from_millis(30);
/// A host's small writes a second at peak.
const PEAK_RATE: f64 = 1200.0;

#[derive(Parser)]
struct Args {
    /// The cases to run
    #[arg(default_values = ["stream", "small", "sizes", "listing", "neighbours"])]
    cases: Vec<Case>,
    /// The keelbox command
    #[arg(long, default_value = "target/release/keelbox")]
    keelbox: PathBuf,
    /// SeaweedFS's command; without it only Keelbox is measured
    #[arg(long)]
    weed: Option<PathBuf>,
    /// Copies of each Keelbox region
    #[arg(long, default_value_t = 1)]
    copies: usize,
    /// The size of the stream, in MiB
    #[arg(long, default_value_t = 3815)]
    stream_mib: u64,
    /// The files in the large listing
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// How long each timed load lasts
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy, ValueEnum)]
enum Case {
    /// One large file up and down
    Stream,
    /// 4 KiB PUTs, at a host's peak rate and flat out
    Small,
    /// Objects from 150 B to 9 MB, and ranges of a large one
    Sizes,
    /// A page of a listing, in a thousand files and in many
    Listing,
    /// Small writes beside a tenant that uploads flat out
    Neighbours,
}

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    // On the main thread, a download would wait for another thread to wake for each TLS record.
    tokio::spawn(compare(Args::parse())).await?
}

async fn compare(args: Args) -> Result<()> {
    for case in &args.cases {
        // These are timed without the delay, which would hide the work.
        let (tenants, ledger_rtt) = match case {
            Case::Listing | Case::Sizes => (1, Duration::ZERO),
            Case::Stream => (1, LEDGER_RTT),
            Case::Small | Case::Neighbours => (TENANTS, LEDGER_RTT),
        };
        let keelbox =
            Server::keelbox(&args.keelbox.canonicalize()?, tenants, args.copies, ledger_rtt).await?;
        args.run(*case, "keelbox", keelbox).await?;
        if let Some(weed) = &args.weed
            && let Err(error) = args.run(*case, "seaweedfs", Server::seaweed(weed, tenants).await?).await
        {
            println!("seaweedfs  did not finish: {error:.100}");
        }
    }
    Ok(())
}

impl Args {
    async fn run(&self, case: Case, label: &str, server: Server) -> Result<()> {
        let report =
            |what: &str, figures: &dyn std::fmt::Display| println!("{label:<10} {what:<44} {figures}");
        let at_peak = SmallPuts { connections: 2 * TENANTS, duration: self.duration, rate: Some(PEAK_RATE) };
        client::RETRIES.store(0, Ordering::Relaxed);
        let account = &server.accounts[server.accounts.len() - 1];
        match case {
            Case::Stream => {
                let (client, blocks) = (&mut Client::connect(account).await?, self.stream_mib);
                report(
                    "one stream, PUT",
                    &with_memory(&server, load::put_stream(client, "large", blocks)).await?,
                );
                report(
                    "one stream, GET",
                    &with_memory(&server, load::get_stream(client, "large", blocks)).await?,
                );
            }
            Case::Small => {
                if let Some(records) = self.record_writes(&server, TENANTS, "4KiB").await? {
                    report("4 KiB record writes at peak", &records);
                }
                report("4 KiB PUTs at peak", &at_peak.run(&server.accounts).await?);
                let at_bar = SmallPuts { connections: 2660, rate: Some(20_000.0), ..at_peak };
                report("4 KiB PUTs, 20,000/s offered", &at_bar.run(&server.accounts).await?);
                let flat_out = SmallPuts { connections: 2660, rate: None, ..at_peak };
                report("4 KiB PUTs, flat out", &flat_out.run(&server.accounts).await?);
            }
            Case::Sizes => {
                for bytes in sizes::TYPICAL_BYTES {
                    report(
                        &format!("PUTs of about {bytes} B"),
                        &sizes::puts(account, self.duration, bytes).await?,
                    );
                    report(
                        &format!("GETs of about {bytes} B"),
                        &sizes::gets(account, self.duration, bytes).await?,
                    );
                }
                report("ranges of 4,000 B", &sizes::ranges(account, self.duration, 4000).await?);
            }
            Case::Listing => {
                for (from, count) in [(0, 1000), (1000, self.files)] {
                    load::fill(account, "files/", from..count).await?;
                    let seed = rand::random();
                    for pass in ["", ", again"] {
                        let waits = load::list_pages(account, "files/", count, seed).await?;
                        report(&format!("a page of 1,000 in {count}{pass}"), &waits);
                    }
                }
            }
            Case::Neighbours => {
                let (mut client, mut rates) = (Client::connect(account).await?, Vec::new());
                let neighbours = async {
                    if let Some(records) = self.record_writes(&server, TENANTS - 1, "700B").await? {
                        report("record writes beside an upload", &records);
                    }
                    report(
                        "4 KiB PUTs beside an upload",
                        &at_peak.run(&server.accounts[..TENANTS - 1]).await?,
                    );
                    anyhow::Ok(())
                };
                let uploads = async {
                    loop {
                        rates.push(load::put_stream(&mut client, "large", 512).await?);
                    }
                };
                tokio::select! { done = neighbours => done?, failed = uploads => return failed }
                let rate = rates.len() as f64 / rates.iter().map(|rate| 1.0 / rate).sum::<f64>();
                report("the upload", &format!("{rate:.0} MB/s"));
            }
        }
        if let retries @ 1.. = client::RETRIES.load(Ordering::Relaxed) {
            report("requests sent again after a 5xx", &retries);
        }
        Ok(())
    }

    /// Runs `keelbox bench` at the peak rate on the first `tenants` tenants of each host.
    async fn record_writes(&self, server: &Server, tenants: usize, size: &str) -> Result<Option<String>> {
        let Some(cluster) = &server.cluster_file else { return Ok(None) };
        let mut bench = Command::new(&self.keelbox);
        bench.args(["bench", "--json", "--burst=1", "--tenant-skew=0", "--new-keys=1", "--value-size", size]);
        bench.arg(format!("--first-tenants={}", tenants * self.copies)).arg(format!("--rate={PEAK_RATE}"));
        bench.arg(format!("--duration={}ms", self.duration.as_millis())).arg("--cluster").arg(cluster);
        let output = bench.kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "keelbox bench failed: {}", String::from_utf8_lossy(&output.stderr));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        ensure!(report["failed"] == 0, "record writes failed: {}", report["failures"]);
        let figure = |name: &str| report["writes"][name].as_f64().context("a figure is missing");
        let (rate, p50, p99) = (figure("rate")?, figure("p50_ms")?, figure("p99_ms")?);
        Ok(Some(format!("{rate:.0}/s, p50 {p50:.2} ms, p99 {p99:.2} ms")))
    }
}

/// A transfer's rate, and how far the server's memory rose during it.
async fn with_memory(server: &Server, transfer: impl Future<Output = Result<f64>>) -> Result<String> {
    let before = server.memory_bytes()?;
    let mut peak = before;
    let watch = async {
        loop {
            peak = peak.max(server.memory_bytes()?);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let rate = tokio::select! { rate = transfer => rate?, failed = watch => return failed };
    Ok(format!("{rate:.0} MB/s, {} MiB of extra memory", (peak - before) >> 20))
}
