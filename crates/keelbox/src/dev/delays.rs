//! `--ledger-rtt`: the relays between a local fleet's enclaves and its ledger, and `keelbox delay`, which runs one alone.

use std::time::Duration;

use anyhow::{Context, Result};
use keelbox_fleet::{Delay, LocalFleet, port};
use keelbox_node::process;

/// For each [`Delay::MAX_HOSTS`] hosts, each replica's address and its relay.
pub struct Delays(Vec<Vec<(String, Delay)>>);

impl Delays {
    pub fn start(fleet: &LocalFleet, round_trip: Duration) -> Result<Self> {
        if round_trip.is_zero() {
            return Ok(Self(Vec::new()));
        }
        let mut all = Vec::new();
        for ports in fleet.delay_ports.chunks(fleet.plan.replicas.len()) {
            let mut relays = Vec::new();
            for (replica, number) in fleet.plan.replicas.iter().zip(ports) {
                let target = replica.advertised(port::PEERS);
                let relay = start(&format!("127.0.0.1:{number}"), &target, round_trip)?;
                relays.push((target, relay));
            }
            all.push(relays);
        }
        Ok(Self(all))
    }

    /// The flags that send the host with this number through its relays.
    pub fn flags(&self, host: usize) -> Vec<String> {
        let relays = self.0.get(host / Delay::MAX_HOSTS).into_iter().flatten();
        relays.map(|(target, relay)| format!("--via={target}={}", relay.address())).collect()
    }
}

fn start(address: &str, target: &str, round_trip: Duration) -> Result<Delay> {
    Delay::start(address, target, round_trip).with_context(|| format!("cannot listen on {address}"))
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  keelbox delay --listen 10.0.0.9:7402 --to 10.0.0.9:7400 --rtt 30ms

Run it beside each replica, and give each enclave --via 10.0.0.9:7400=10.0.0.9:7402.")]
pub struct Args {
    /// Where enclaves dial; may be repeated, and each address gets a thread
    #[arg(long, value_name = "ADDRESS", required = true)]
    listen: Vec<String>,
    /// The replica's --peers
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    /// Added to every round trip, half each way
    #[arg(long, value_name = "TIME", value_parser = keelbox_node::parse_time)]
    rtt: Duration,
}

pub fn run(args: &Args) -> Result<()> {
    let relays = args.listen.iter().map(|address| start(address, &args.to, args.rtt));
    let _relays = relays.collect::<Result<Vec<_>>>()?;
    process::block_on(1, async {
        process::stop_requested()?.await;
        Ok(())
    })
}
