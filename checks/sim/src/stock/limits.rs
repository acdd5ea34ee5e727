//! Clients of a tenant that has limits.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use keelbox_chain::LimitsChange;
use rand::Rng;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    time::{Instant, sleep_until},
};

use super::{exchange, stage};
use crate::{Fleet, shape::pick};

/// A flood's requests come in bunches, so far apart.
const STEP: Duration = Duration::from_millis(20);

/// 0 is no limit.
pub(crate) fn set(fleet: &mut Fleet, requests: u64, traffic_bytes: u64) {
    let [requests_per_second, traffic_bytes_per_second] =
        [requests, traffic_bytes].map(|it| Some(NonZeroU64::new(it)));
    let (name, change) = (
        fleet.names[0].clone(),
        LimitsChange { requests_per_second, traffic_bytes_per_second, connections: None },
    );
    let set = fleet.administer(async move |admin| admin.set_limits(&name, change).await);
    fleet.wait(set).expect("the command ends").expect("the fleet is healthy");
}

/// Holds the tenant well under what its clients ask for, for a while.
pub(super) fn tighten(fleet: &mut Fleet) -> String {
    let (requests, traffic_bytes) =
        pick(&mut fleet.world.rng, &[(1, 0), (5, 0), (30, 0), (0, 2000), (20, 500)]);
    set(fleet, requests, traffic_bytes);
    let lasts = fleet.world.rng.random_range(3000..9000);
    fleet.run_for(lasts);
    set(fleet, 0, 0);
    format!("the limits are {requests} requests and {traffic_bytes} bytes")
}

#[derive(Debug, Default)]
pub struct Flooded {
    pub acknowledged: u64,
    /// What the writes have added up to.
    pub counted: u64,
    /// By the first word.
    pub errors: BTreeMap<String, u64>,
    /// From when a request was due, whether or not the socket would take it then.
    pub longest_wait: Duration,
}

/// One client increments a key at `rate` for so many `seconds`, through this `host`, whatever its replies and the `limit`.
pub fn flood(seed: u64, host: usize, (rate, seconds): (u32, u32), limit: u64) -> Flooded {
    let (mut fleet, site, dialler, _) = stage(seed);
    set(&mut fleet, limit, 0);
    let steps_per_second = Duration::from_secs(1).div_duration_f32(STEP).round() as u32;
    let (steps, bunch) = (seconds * steps_per_second, rate / steps_per_second);
    let flood = fleet.world.spawn(site, async move {
        let mut link = dialler.connect(host).await.expect("it connects").0;
        let (mut flooded, began) = (Flooded::default(), Instant::now());
        let (from_host, mut to_host) = tokio::io::split(&mut link);
        let send = async {
            for step in 0..steps {
                sleep_until(began + STEP * step).await;
                to_host.write_all(&b"INCR count\r\n".repeat(bunch as usize)).await.expect("it stays open");
                to_host.flush().await.expect("it stays open");
            }
        };
        let receive = async {
            let mut lines = BufReader::new(from_host).lines();
            for number in 0..steps * bunch {
                let reply = lines.next_line().await.ok().flatten().expect("it stays open");
                flooded.longest_wait =
                    flooded.longest_wait.max(began.elapsed().saturating_sub(STEP * (number / bunch)));
                match reply.strip_prefix('-').and_then(|error| error.split(' ').next()) {
                    Some(word) => *flooded.errors.entry(word.into()).or_default() += 1,
                    None => flooded.acknowledged += 1,
                }
            }
        };
        tokio::join!(biased; send, receive);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let count =
            exchange(&mut link, &["INCRBY count 0".to_owned()], usize::MAX).await.expect("it stays open");
        Flooded { counted: count[0][1..].parse().expect("the tenant is served again"), ..flooded }
    });
    fleet.wait(flood).expect("the flood ends")
}
