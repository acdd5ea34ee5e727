//! Who sends what: the tenants' rates, and their split over shards and threads.

use anyhow::{Context, Result, ensure};
use keelbox_fleet::Cluster;

use crate::{Args, value};

const REQUESTS_PER_THREAD_SECOND: f64 = 25_000.0;
const CONNECTIONS_PER_THREAD: usize = 5_000;
const PLANNED_WAIT_SECONDS: f64 = 0.06;
const PRELOAD_BYTES_PER_THREAD: u64 = 250_000_000;

#[derive(Clone, Default)]
pub struct TenantPlan {
    /// Its place in `cluster.json`.
    pub index: usize,
    pub name: String,
    pub secret: String,
    /// The index of the host that `cluster.json` gives it.
    pub host: usize,
    pub writes_per_second: f64,
    /// The keys that are stored before the load begins.
    pub preloaded_keys: usize,
    /// None if it puts no objects.
    pub object_connections: usize,
    /// The tenants that take its place in turn, if only some are busy.
    pub followers: Vec<TenantPlan>,
}

/// What a thread's requests are made of.
#[derive(Clone, Copy, Default)]
pub struct Mix {
    pub is_bulk: bool,
    pub reads: f64,
    pub objects: f64,
    pub new_keys: f64,
    pub burst: f64,
    pub value_size: Option<usize>,
}

pub struct ThreadPlan {
    pub mix: Mix,
    pub tenants: Vec<TenantPlan>,
}

/// Plans this shard's threads. Every shard works out the same rates for all tenants, and takes its own.
pub fn threads(args: &Args, cluster: &Cluster) -> Result<Vec<ThreadPlan>> {
    let mut tenants = Vec::new();
    for (index, tenant) in cluster.tenants.iter().take(args.first_tenants.unwrap_or(usize::MAX)).enumerate() {
        let (name, secret) = (tenant.name.clone(), tenant.secret.clone());
        let host = cluster.hosts.iter().position(|host| host.name == tenant.host);
        let host =
            host.with_context(|| format!("tenant {name} is on {}, which is not listed", tenant.host))?;
        tenants.push(TenantPlan { index, name, secret, host, ..TenantPlan::default() });
    }
    let bulk = args.bulk.and_then(|rate| {
        let writes_per_second = rate.as_u64() as f64 / args.bulk_value_size as f64;
        let value_size = Some(args.bulk_value_size);
        let mix = Mix { is_bulk: true, new_keys: 1.0, burst: 1.0, value_size, ..Mix::default() };
        Some(ThreadPlan { mix, tenants: vec![TenantPlan { writes_per_second, ..tenants.pop()? }] })
    });
    ensure!(!tenants.is_empty() || bulk.is_some(), "the fleet has no tenants to load");

    let mut by_host: Vec<Vec<TenantPlan>> = cluster.hosts.iter().map(|_| Vec::new()).collect();
    tenants.into_iter().for_each(|tenant| by_host[tenant.host].push(tenant));
    by_host.retain(|tenants| !tenants.is_empty());
    let hosts = by_host.len() as f64;
    let host_rate = args.total_rate.map_or(args.rate, |total| total / hosts);
    let preload_bytes = args.preload.or(args.preloaded).map_or(0, |bytes| bytes.as_u64());
    let host_keys = preload_bytes as f64 / args.value_size.unwrap_or(value::MEAN_MIXED_LENGTH) as f64 / hosts;

    let mut ours = Vec::new();
    for (host, mut tenants) in by_host.into_iter().enumerate() {
        if !args.tenants_of.is_empty() && !args.tenants_of.contains(&cluster.hosts[tenants[0].host].name) {
            continue;
        }
        if let Some(busy) = args.busy {
            let keys_each = (host_keys / tenants.len() as f64).round() as usize;
            tenants.iter_mut().for_each(|tenant| tenant.preloaded_keys = keys_each);
            let seats = ((busy * tenants.len() as f64).round() as usize).max(1);
            for (number, follower) in tenants.split_off(seats).into_iter().enumerate() {
                tenants[number % seats].followers.push(follower);
            }
        }
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-args.tenant_skew);
        let total_weight: f64 = (0..tenants.len()).map(weight).sum();
        for (rank, tenant) in tenants.into_iter().enumerate() {
            let share = weight(rank) / total_weight;
            if (host + rank) % args.shard.count == args.shard.index {
                let preloaded_keys =
                    args.busy.map_or((host_keys * share).round() as usize, |_| tenant.preloaded_keys);
                let writes_per_second = host_rate * share;
                let object_connections = object_connections(args, writes_per_second);
                ours.push(TenantPlan { writes_per_second, preloaded_keys, object_connections, ..tenant });
            }
        }
    }
    let mut threads = balance(args, ours);
    threads.extend(bulk.filter(|_| args.shard.index == 0));
    Ok(threads)
}

/// HTTP has one request under way on a connection, so a tenant needs a pool. This one is four standard deviations
/// larger than a burst needs, so that waiting for a connection does not show in the percentiles.
fn object_connections(args: &Args, writes_per_second: f64) -> usize {
    let under_way = writes_per_second * args.objects * f64::from(args.burst) * PLANNED_WAIT_SECONDS;
    if under_way == 0.0 { 0 } else { (under_way + 4.0 * under_way.sqrt() + 1.0).ceil() as usize }
}

/// Gives each tenant, busiest first, to the thread with the least to do. One thread sees all of a tenant's
/// requests, which is what lets it check them without locks.
fn balance(args: &Args, mut tenants: Vec<TenantPlan>) -> Vec<ThreadPlan> {
    let requests = tenants.iter().map(|tenant| tenant.writes_per_second).sum::<f64>() / (1.0 - args.reads);
    let needed = ((requests / REQUESTS_PER_THREAD_SECOND).ceil() as usize)
        .max((tenants.len() * usize::from(args.connections)).div_ceil(CONNECTIONS_PER_THREAD))
        .max(args.preload.map_or(0, |bytes| (bytes.as_u64() / PRELOAD_BYTES_PER_THREAD).min(4) as usize));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let count = args.threads.map_or(needed.min(cores), usize::from).min(tenants.len());

    let (reads, new_keys, value_size) = (args.reads, args.new_keys, args.value_size);
    let mix =
        Mix { is_bulk: false, reads, objects: args.objects, new_keys, burst: args.burst.into(), value_size };
    let mut threads: Vec<_> = (0..count).map(|_| (0.0, ThreadPlan { mix, tenants: Vec::new() })).collect();
    tenants.sort_by(|a, b| b.writes_per_second.total_cmp(&a.writes_per_second));
    for tenant in tenants {
        let (load, thread) = threads.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0)).expect("count > 0");
        // An idle tenant still has a connection to look after.
        *load += tenant.writes_per_second + 0.01;
        thread.tenants.push(tenant);
    }
    threads.into_iter().map(|(_, thread)| thread).collect()
}
