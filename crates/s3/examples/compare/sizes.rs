//! Objects of sizes at which nothing was tuned, and small reads from a large one.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use rand::Rng;
use tokio::time::Instant;

use crate::{
    client::{Account, Client},
    load::{BLOCK_BYTES, Waits, body, connect, name, put_stream},
};

/// Each object is from half of one of these to one and a half.
pub const TYPICAL_BYTES: [usize; 5] = [300, 30_000, 150_000, 900_000, 6_000_000];
const CONNECTIONS: usize = 16;
/// Connections replace their own objects in turn, which bounds the disk that a run takes.
const OBJECTS_EACH: u64 = 8;
const LARGE_BLOCKS: u64 = 256;

/// Runs `request` again and again on each connection, with the connection's number and the turn's.
async fn repeat<F>(
    account: &Account,
    duration: Duration,
    request: fn(Client, u64, u64, usize) -> F,
    bytes: usize,
) -> Result<Waits>
where
    F: Future<Output = Result<Client>> + Send + 'static,
{
    let clients = connect(std::slice::from_ref(account), CONNECTIONS).await?;
    let start = Instant::now();
    let work = |(mut client, connection): (Client, u64)| {
        tokio::spawn(async move {
            let mut waits = Vec::new();
            while start.elapsed() < duration || waits.len() < OBJECTS_EACH as usize {
                let sent = Instant::now();
                client = request(client, connection, waits.len() as u64, bytes).await?;
                waits.push(sent.elapsed());
            }
            anyhow::Ok(waits)
        })
    };
    let waits = try_join_all(clients.into_iter().zip(0..).map(work)).await?;
    Ok(Waits::new(waits.into_iter().collect::<Result<Vec<_>>>()?.concat(), start.elapsed()))
}

fn object(connection: u64, turn: u64, typical_bytes: usize) -> (String, Bytes) {
    let number = connection * OBJECTS_EACH + turn % OBJECTS_EACH;
    let len = typical_bytes / 2 + typical_bytes * (number * 37 % 128) as usize / 128;
    (name(&format!("{typical_bytes}/"), number), body(number, len))
}

pub async fn puts(account: &Account, duration: Duration, typical_bytes: usize) -> Result<Waits> {
    let put = |mut client: Client, connection, turn, bytes| async move {
        let (key, body) = object(connection, turn, bytes);
        client.call("PUT", &key, "", body).await.map(|_| client)
    };
    repeat(account, duration, put, typical_bytes).await
}

/// Reads back what [`puts`] stored.
pub async fn gets(account: &Account, duration: Duration, typical_bytes: usize) -> Result<Waits> {
    let get = |mut client: Client, connection, turn, bytes| async move {
        let (key, body) = object(connection, turn, bytes);
        ensure!(client.call("GET", &key, "", Bytes::new()).await? == body, "wrong bytes in {key}");
        Ok(client)
    };
    repeat(account, duration, get, typical_bytes).await
}

/// Reads `len` bytes at random offsets of one large object.
pub async fn ranges(account: &Account, duration: Duration, len: usize) -> Result<Waits> {
    put_stream(&mut Client::connect(account).await?, "ranged", LARGE_BLOCKS).await?;
    let get = |mut client: Client, _, _, len| async move {
        let (block, within) =
            (rand::rng().random_range(0..LARGE_BLOCKS), rand::rng().random_range(0..BLOCK_BYTES - len));
        let first = block * BLOCK_BYTES as u64 + within as u64;
        client.range = Some(format!("bytes={first}-{}", first + len as u64 - 1));
        let found = client.call("GET", "ranged", "", Bytes::new()).await?;
        ensure!(found == body(block, BLOCK_BYTES)[within..within + len], "wrong bytes at {first}");
        Ok(client)
    };
    repeat(account, duration, get, len).await
}
