//! Times small writes and reads at random offsets of one large file, and checks every read.
//!
//! Run it with `cargo run --release -p keelbox-enclave --example offsets`.

// A tool, which runs on the real clock.
#![allow(clippy::disallowed_methods)]

mod support;

use std::{error::Error, time::Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rand::RngCore;

const FILE_BYTES: usize = 256 << 20;
const ACCESS_BYTES: usize = 4096;
const AT_ONCE: usize = 32;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let fleet = support::start(folder.path()).await?;
    let files = &fleet.session.files();
    let mut model = noise(FILE_BYTES).to_vec();
    let mut writer = files.writer();
    writer.write(model.clone().into()).await?;
    files.put(b"image", writer.finish().await?).await?;

    // The first round only adds patches. The second is long enough for them to be folded.
    for count in [2000, 60_000] {
        let blocks = rand::seq::index::sample(&mut rand::rng(), FILE_BYTES / ACCESS_BYTES, count);
        let offsets: Vec<_> = blocks.iter().map(|block| block * ACCESS_BYTES).collect();
        let (start, before) = (Instant::now(), written_bytes()?);
        let write = |offset: &usize| {
            let data = noise(ACCESS_BYTES);
            model[*offset..][..ACCESS_BYTES].copy_from_slice(&data);
            files.write_at(b"image", *offset as u64, data)
        };
        stream::iter(&offsets).map(write).buffer_unordered(AT_ONCE).try_for_each(async |_| Ok(())).await?;
        let (rate, each_kib) = (per_second(count, start), (written_bytes()? - before) / count / 1024);
        println!("{count} writes of 4 KiB: {rate:.0}/s, {each_kib} KiB written for each");
    }

    let (count, start) = (10_000, Instant::now());
    let read = async |_| {
        let offset = rand::random_range(0..FILE_BYTES - ACCESS_BYTES);
        let found = files.read_at(b"image", offset as u64, ACCESS_BYTES).await;
        found.map(|found| assert!(found == model[offset..][..ACCESS_BYTES], "wrong bytes at {offset}"))
    };
    stream::iter(0..count).map(read).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    println!("{count} reads of 4 KiB: {:.0}/s", per_second(count, start));
    Ok(())
}

fn noise(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

fn per_second(count: usize, since: Instant) -> f64 {
    count as f64 / since.elapsed().as_secs_f64()
}

/// All that this process has written to files, cleaning and the ledger included.
fn written_bytes() -> Result<usize, Box<dyn Error>> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("write_bytes: ")).ok_or("no counter")?.parse()?)
}
