//! The flags. Releases are compared by running the same command line, so a flag keeps its meaning and default.

use std::{path::PathBuf, time::Duration};

use bytesize::ByteSize;
use humantime::parse_duration;

use crate::value;

const EXAMPLES: &str = "\
Examples:
  The peak, on a fleet of its own:
    keelbox bench --hosts 3 --tenants 399 --ledger-rtt 30ms --rate 1200 --reads 0.5
  The same with lifetimes and small files:
    keelbox bench --reads 0.5 --expiring 0.5 --objects 0.1
  One hot tenant:
    keelbox bench --tenants 1 --ledger-rtt 30ms --total-rate 10000 --connections 64
  The second of four machines that load a running fleet, and then the sum:
    keelbox bench --cluster cluster.json --shard 1/4 --start-at 1800000000 --save 1.bench
    keelbox bench --merge 0.bench 1.bench 2.bench 3.bench";

/// Put an open-loop load on a fleet, check every answer and report the waits
#[derive(clap::Args, Clone, Debug)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Load this running fleet instead of starting one
    #[arg(long, value_name = "CLUSTER_JSON", help_heading = "Fleet")]
    #[arg(conflicts_with_all = ["dir", "hosts", "tenants", "copies", "ledger_rtt", "dev_args"])]
    pub cluster: Option<PathBuf>,
    /// Keep the started fleet's data here [default: a temporary folder]
    #[arg(long, help_heading = "Fleet")]
    pub dir: Option<PathBuf>,
    /// Hosts of the started fleet
    #[arg(long, default_value_t = 3, help_heading = "Fleet")]
    pub hosts: usize,
    /// Tenants of the started fleet, in all [default: 133 a host]
    #[arg(long, help_heading = "Fleet")]
    pub tenants: Option<usize>,
    /// Copies of each region in the started fleet [default: as for `dev`]
    #[arg(long, help_heading = "Fleet")]
    pub copies: Option<usize>,
    /// Round trip to the started fleet's ledger
    #[arg(long, default_value = "30ms", value_parser = parse_duration, help_heading = "Fleet")]
    pub ledger_rtt: Duration,
    /// More arguments for `keelbox dev`
    #[arg(last = true, help_heading = "Fleet")]
    pub dev_args: Vec<String>,

    /// Mean writes a second for each host that has tenants
    #[arg(long, default_value_t = 1200.0, value_parser = not_negative, help_heading = "Load")]
    pub rate: f64,
    /// Mean writes a second for the whole fleet, instead of --rate
    #[arg(long, conflicts_with = "rate", value_parser = not_negative, help_heading = "Load")]
    pub total_rate: Option<f64>,
    /// Share of requests that are reads, on top of the writes: 0.5 is as many reads as writes
    #[arg(long, default_value_t = 0.0, value_parser = share_below_one, help_heading = "Load")]
    pub reads: f64,
    /// How long to measure
    #[arg(long, default_value = "30s", value_parser = parse_duration, help_heading = "Load")]
    pub duration: Duration,
    /// Load before the measurement, checked but not timed
    #[arg(long, default_value = "2s", value_parser = parse_duration, help_heading = "Load")]
    pub warmup: Duration,
    /// A host's rate in a burst (100 ms in every 2 s), as a multiple of its mean; 1 is no bursts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=20), help_heading = "Load")]
    pub burst: u8,
    /// Load only the first N tenants
    #[arg(long, value_name = "N", help_heading = "Load")]
    pub first_tenants: Option<usize>,
    /// Load only the tenants that `cluster.json` gives these hosts
    #[arg(long, value_name = "HOST", num_args = 1.., help_heading = "Load")]
    pub tenants_of: Vec<String>,
    /// Zipf exponent over each host's tenants; 0 is even
    #[arg(long, default_value_t = 1.0, value_parser = not_negative, help_heading = "Load")]
    pub tenant_skew: f64,
    /// Share of each host's tenants that are busy at a time. The others have no connection
    #[arg(long, value_name = "SHARE", value_parser = share, conflicts_with = "objects", help_heading = "Load")]
    pub busy: Option<f64>,
    /// How long a tenant is busy, before an idle one takes its place
    #[arg(long, default_value = "5s", value_parser = spell, requires = "busy", help_heading = "Load")]
    pub busy_for: Duration,
    /// The last tenant leaves the mix and loads this much a second of new keys, such as 50MB
    #[arg(long, value_name = "BYTES", help_heading = "Load")]
    pub bulk: Option<ByteSize>,
    /// Size of the bulk loader's values
    #[arg(long, default_value = "64KiB", value_parser = value_size, help_heading = "Load")]
    pub bulk_value_size: usize,
    /// Seeds the arrival times and the choice of tenants, keys and sizes [default: random]
    #[arg(long, help_heading = "Load")]
    pub seed: Option<u64>,

    /// Zipf exponent over each tenant's keys; 0 is even
    #[arg(long, default_value_t = 1.0, value_parser = not_negative, help_heading = "Data")]
    pub key_skew: f64,
    /// Share of writes that add a key
    #[arg(long, default_value_t = 0.2, value_parser = share, help_heading = "Data")]
    pub new_keys: f64,
    /// Share of the other writes that delete a key
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = "Data")]
    pub deletes: f64,
    /// Share of the keys that are written with a lifetime of a day, as sessions are
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = "Data")]
    pub expiring: f64,
    /// Share of writes that put an S3 object of 4 KiB instead of a record
    #[arg(long, default_value_t = 0.0, value_parser = share, help_heading = "Data")]
    pub objects: f64,
    /// Size of every record's value [default: 16 B to 4 KiB, log-uniform, mean 736 B]
    #[arg(long, value_parser = value_size, help_heading = "Data")]
    pub value_size: Option<usize>,
    /// First store this much, such as 40GB, shared among the tenants like the load
    #[arg(long, value_name = "BYTES", help_heading = "Data")]
    pub preload: Option<ByteSize>,
    /// Names the keys, so that a later run can use them again [default: fresh keys]
    #[arg(long, value_name = "NAME", help_heading = "Data")]
    pub key_space: Option<String>,
    /// An earlier run preloaded this much into --key-space: expect those keys, and use them
    #[arg(
        long,
        value_name = "BYTES",
        requires = "key_space",
        conflicts_with = "preload",
        help_heading = "Data"
    )]
    pub preloaded: Option<ByteSize>,
    /// Read back at most this many of each tenant's keys at the end [default: all]
    #[arg(long, value_name = "N", help_heading = "Data")]
    pub read_back: Option<usize>,

    /// Connections for each tenant's records. Its objects get as many as their rate needs
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..), help_heading = "Client")]
    pub connections: u16,
    /// Connect through the host after the tenant's own, so that every request is relayed
    #[arg(long, help_heading = "Client")]
    pub relay: bool,
    /// Start a `keelbox connect` for each tenant, and send its records' requests through that
    #[arg(long, conflicts_with_all = ["relay", "balancer"], help_heading = "Client")]
    pub connect: bool,
    /// Say in CLIENT SETINFO that the connections are this library's, such as ioredis
    #[arg(long, value_name = "NAME", help_heading = "Client")]
    pub library: Option<String>,
    /// End the load before --duration, once this file exists
    #[arg(long, value_name = "FILE", help_heading = "Client")]
    pub stop_file: Option<std::path::PathBuf>,
    /// Connect through any host, as through a balancer. With names, through any of those
    #[arg(long, value_name = "HOST", num_args = 0.., conflicts_with = "relay", help_heading = "Client")]
    pub balancer: Option<Vec<String>>,
    /// Leave a host that owes an answer and says nothing for this long, and try another
    #[arg(long, default_value = "1s", value_parser = parse_duration, help_heading = "Client")]
    pub timeout: Duration,
    /// Give up on a request that could not be sent for this long
    #[arg(long, default_value = "15s", value_parser = parse_duration, help_heading = "Client")]
    pub patience: Duration,
    /// Threads that generate load [default: one for each 25,000 requests a second or 5,000 connections]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), help_heading = "Client")]
    pub threads: Option<u16>,
    /// Generate only this part of the load, from 0/N to (N-1)/N
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = shard, help_heading = "Client")]
    pub shard: Shard,
    /// Begin the warm-up at this Unix time in seconds, so that shards share a timeline
    #[arg(long, value_name = "UNIX_TIME", help_heading = "Client")]
    pub start_at: Option<u64>,

    /// Load only the ledger: stand in for the hosts of this folder of `keelbox init`, whose replicas are running
    #[arg(long, value_name = "DIR", help_heading = "The ledger alone")]
    #[arg(conflicts_with_all = ["cluster", "dir", "hosts", "ledger_rtt", "merge", "save", "pieces"])]
    pub stand_ins: Option<PathBuf>,
    /// Each stand-in keeps this many anchors under way, instead of --rate
    #[arg(long, value_name = "N", requires = "stand_ins", help_heading = "The ledger alone")]
    pub window: Option<usize>,
    /// Anchors ride with a commit of this many bytes, which is durable 12 ms later
    #[arg(long, value_name = "N", requires = "stand_ins", help_heading = "The ledger alone")]
    pub cargo: Option<u16>,
    /// First time a restart of all the stand-ins, which fences every tenant. They then answer `keelbox status`
    #[arg(long, requires = "stand_ins", help_heading = "The ledger alone")]
    pub restart: bool,

    /// Print the report as JSON, with every host, second and outage
    #[arg(long, help_heading = "Report")]
    pub json: bool,
    /// Add a line for each second to the text report
    #[arg(long, help_heading = "Report")]
    pub timeline: bool,
    /// Also save the raw histograms, for --merge
    #[arg(long, value_name = "FILE", help_heading = "Report")]
    pub save: Option<PathBuf>,
    /// Also write a line for each acknowledged write: its tenant, and when it was due, sent and answered, in Unix µs
    #[arg(long, value_name = "FILE", conflicts_with_all = ["merge", "pieces", "stand_ins"], help_heading = "Report")]
    pub trace: Option<PathBuf>,
    /// Run nothing: report the sum of these saved shards
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Report")]
    pub merge: Vec<PathBuf>,
    /// Load nothing: time the pieces of a write on this machine, and on the disk of this folder
    #[arg(long, value_name = "DIR", conflicts_with_all = ["merge", "save"], help_heading = "Report")]
    pub pieces: Option<PathBuf>,
}

/// One of several generators that split the tenants between them.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

fn shard(text: &str) -> Result<Shard, &'static str> {
    let parse =
        |(index, count): (&str, &str)| Some(Shard { index: index.parse().ok()?, count: count.parse().ok()? });
    let shard = text.split_once('/').and_then(parse).filter(|shard| shard.index < shard.count);
    shard.ok_or("expected I/N with I from 0 to N-1, such as 0/4")
}

fn not_negative(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (0.0..1e9).contains(number)).ok_or("expected a number from 0 up")
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a share from 0 to 1")
}

fn share_below_one(text: &str) -> Result<f64, &'static str> {
    share(text).ok().filter(|share| *share < 1.0).ok_or("expected a share from 0 to below 1, such as 0.99")
}

fn spell(text: &str) -> Result<Duration, &'static str> {
    parse_duration(text).ok().filter(|it| it.as_secs() >= 1).ok_or("expected a time of at least 1s")
}

fn value_size(text: &str) -> Result<usize, String> {
    let bytes = text.parse::<ByteSize>()?.as_u64() as usize;
    Some(bytes).filter(|bytes| value::LENGTHS.contains(bytes)).ok_or("expected 16B to 1MiB".into())
}
