//! The loads. Every body is fresh, incompressible and compared with what comes back.

use std::{
    fmt,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use keelbox_machine::Machine;
use rand::{Rng, RngCore};
use tokio::time::Instant;

use crate::client::{Account, Client};

pub const BLOCK_BYTES: usize = 1 << 20;
const NOISE_BYTES: usize = 64 << 20;
const MAX_BODY_BYTES: usize = 16 << 20;
const WARM_UP: Duration = Duration::from_secs(1);

static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut noise = vec![0; NOISE_BYTES + MAX_BODY_BYTES];
    rand::rng().fill_bytes(&mut noise);
    noise.into()
});

/// A one-to-one shuffle, so that names made one after another are far apart.
fn scatter(number: u64) -> u64 {
    number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The body of object or block `number`.
pub fn body(number: u64, len: usize) -> Bytes {
    let offset = (scatter(number) >> 20) as usize % NOISE_BYTES;
    NOISE.slice(offset..offset + len)
}

pub fn name(prefix: &str, number: u64) -> String {
    format!("{prefix}{:016x}", scatter(number))
}

/// Uploads `blocks` MiB as one stream, and returns the rate in MB/s.
pub async fn put_stream(client: &mut Client, key: &str, blocks: u64) -> Result<f64> {
    LazyLock::force(&NOISE);
    let frames = || stream::iter(0..blocks).map(|block| Ok(Frame::data(body(block, BLOCK_BYTES))));
    let (len, start) = (blocks * BLOCK_BYTES as u64, Instant::now());
    client.send("PUT", key, "", len, || BodyExt::boxed(StreamBody::new(frames()))).await?.collect().await?;
    Ok(len as f64 / 1e6 / start.elapsed().as_secs_f64())
}

/// Downloads what [`put_stream`] uploaded, and returns the rate in MB/s.
pub async fn get_stream(client: &mut Client, key: &str, blocks: u64) -> Result<f64> {
    let (mut received, start) = (0, Instant::now());
    let mut pieces = client.send("GET", key, "", 0, Default::default).await?.into_data_stream();
    while let Some(mut piece) = pieces.next().await.transpose()? {
        while !piece.is_empty() {
            let expected = body((received / BLOCK_BYTES) as u64, BLOCK_BYTES).slice(received % BLOCK_BYTES..);
            let part = piece.split_to(piece.len().min(expected.len()));
            ensure!(expected.starts_with(&part), "wrong bytes at offset {received}");
            received += part.len();
        }
    }
    ensure!(received as u64 == blocks * BLOCK_BYTES as u64, "the download ended after {received} bytes");
    Ok(received as f64 / 1e6 / start.elapsed().as_secs_f64())
}

pub struct Waits {
    sorted: Vec<Duration>,
    pub per_second: f64,
}

impl Waits {
    pub fn new(mut waits: Vec<Duration>, over: Duration) -> Self {
        waits.sort();
        Self { per_second: waits.len() as f64 / over.as_secs_f64(), sorted: waits }
    }

    fn millis(&self, quantile: f64) -> f64 {
        self.sorted
            .get((self.sorted.len() as f64 * quantile) as usize)
            .map_or(f64::NAN, |w| w.as_secs_f64() * 1e3)
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{:.0}/s, p50 {:.2} ms, p99 {:.2} ms",
            self.per_second,
            self.millis(0.5),
            self.millis(0.99)
        )
    }
}

/// PUTs of new 4 KiB objects, spread evenly over the accounts.
pub struct SmallPuts {
    pub connections: usize,
    pub duration: Duration,
    /// With a rate, requests fall due at random whatever the answers, and wait from then. Without, each
    /// connection sends its next as soon as it has an answer.
    pub rate: Option<f64>,
}

impl SmallPuts {
    pub async fn run(&self, accounts: &[Account]) -> Result<Waits> {
        LazyLock::force(&NOISE);
        let clients = connect(accounts, self.connections).await?;
        let (prefix, next) = (format!("{:08x}/", rand::random::<u32>()), Arc::new(AtomicU64::new(0)));
        let start = Instant::now();
        let (timed_from, end) = (start + WARM_UP, start + WARM_UP + self.duration);
        let schedule = Arc::new(self.rate.map(|rate| poisson(start, end, rate)));
        let work = |mut client: Client| {
            let (prefix, next, schedule) = (prefix.clone(), next.clone(), schedule.clone());
            tokio::spawn(async move {
                let (mut waits, mut written, machine) = (Vec::new(), Vec::new(), Machine::os());
                loop {
                    let number = next.fetch_add(1, Ordering::Relaxed);
                    let due = match &*schedule {
                        Some(schedule) => schedule.get(number as usize).copied().unwrap_or(end),
                        None => Instant::now(),
                    };
                    if due >= end {
                        return anyhow::Ok((client, waits, written));
                    }
                    if due > Instant::now() {
                        machine.sleep_exact(due).await;
                    }
                    client.call("PUT", &name(&prefix, number), "", body(number, 4096)).await?;
                    waits.extend((due >= timed_from).then(|| due.elapsed()));
                    written.push(number);
                }
            })
        };
        let done =
            try_join_all(clients.into_iter().map(work)).await?.into_iter().collect::<Result<Vec<_>>>()?;
        let waits = done.iter().flat_map(|(_, waits, _)| waits).copied().collect();
        let waits = Waits::new(waits, timed_from.elapsed());
        let read_back = |(mut client, _, written): (Client, _, Vec<u64>)| {
            let prefix = prefix.clone();
            tokio::spawn(async move {
                for number in written {
                    let found = client.call("GET", &name(&prefix, number), "", Bytes::new()).await?;
                    ensure!(found == body(number, 4096), "wrong bytes in object {number}");
                }
                Ok(())
            })
        };
        try_join_all(done.into_iter().map(read_back)).await?.into_iter().collect::<Result<()>>()?;
        Ok(waits)
    }
}

fn poisson(start: Instant, end: Instant, rate: f64) -> Vec<Instant> {
    let gap = || Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
    std::iter::successors(Some(start), |due| Some(*due + gap())).take_while(|due| *due < end).collect()
}

pub async fn connect(accounts: &[Account], count: usize) -> Result<Vec<Client>> {
    let clients = stream::iter(accounts.iter().cycle().take(count)).map(Client::connect).buffered(32);
    clients.collect::<Vec<_>>().await.into_iter().collect()
}

/// Stores the objects with these numbers under `prefix`, 16 bytes each.
pub async fn fill(account: &Account, prefix: &'static str, numbers: std::ops::Range<u64>) -> Result<()> {
    const CONNECTIONS: usize = 128;
    let work = |(index, mut client): (usize, Client)| {
        let numbers = numbers.clone().skip(index).step_by(CONNECTIONS);
        tokio::spawn(async move {
            for number in numbers {
                client.call("PUT", &name(prefix, number), "", body(number, 16)).await?;
            }
            Ok(())
        })
    };
    let clients = connect(std::slice::from_ref(account), CONNECTIONS).await?;
    try_join_all(clients.into_iter().enumerate().map(work)).await?.into_iter().collect()
}

/// Lists pages of 1,000 from random places among the first `count` objects that [`fill`] stored. The same `seed`
/// gives the same places.
pub async fn list_pages(account: &Account, prefix: &str, count: u64, seed: u64) -> Result<Waits> {
    const PAGE: usize = 1000;
    let mut names: Vec<_> = (0..count).map(|number| name(prefix, number)).collect();
    names.sort();
    let (mut client, mut waits) = (Client::connect(account).await?, Vec::new());
    let mut places = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(seed);
    for _ in 0..200 {
        let first = places.random_range(0..=names.len().saturating_sub(PAGE));
        let after =
            first.checked_sub(1).map_or(String::new(), |before| format!("&start-after={}", names[before]));
        let query = format!("list-type=2&prefix={prefix}{after}").replace('/', "%2F");
        let start = Instant::now();
        let page = client.call("GET", "", &query, Bytes::new()).await?;
        waits.push(start.elapsed());
        let listed = str::from_utf8(&page)?.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next());
        ensure!(listed.eq(names[first..].iter().take(PAGE)), "the page from entry {first} is wrong");
    }
    let over = waits.iter().sum();
    Ok(Waits::new(waits, over))
}
