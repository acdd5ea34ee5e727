//! Times the Rust tenant API on records and files, one call at a time and many at once, and checks every answer.
//!
//! Run it with `cargo run --release -p keelbox-enclave --example calls`.

// A tool, which runs on the real clock.
#![allow(clippy::disallowed_methods)]

mod support;

use std::{error::Error, time::Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_enclave::{Session, Space::Records, files::Files};
use rand::RngCore;

type Outcome = Result<(), Box<dyn Error>>;

const MIB: usize = 1 << 20;
const FILE_BYTES: usize = 256 * MIB;
const RECORD_BYTES: usize = 700;
const ACCESS_BYTES: usize = 4096;
const SINGLE_CALLS: usize = 500;
const AT_ONCE: usize = 256;

#[tokio::main]
async fn main() -> Outcome {
    let folder = tempfile::tempdir()?;
    let fleet = support::start(folder.path()).await?;
    let mut noise = vec![0; FILE_BYTES];
    rand::rng().fill_bytes(&mut noise);
    let (noise, files) = (Bytes::from(noise), fleet.session.files());
    records(&fleet.session, &noise).await?;
    small_files(&files, &noise).await?;
    large_file(&files, &noise, MIB).await?;
    large_file(&files, &noise, 16 << 10).await
}

async fn records(session: &Session, noise: &Bytes) -> Outcome {
    let value = |number| piece(noise, number, RECORD_BYTES).1;
    let put = async |number| {
        let (key, value) = (name(number), value(number));
        Ok(session.transact(move |txn| txn.put(Records, &key, value.clone())).await?)
    };
    let get = async |number| {
        let key = name(number);
        let found = session.transact(move |txn| txn.get(Records, &key)).await?;
        assert!(found == Some(value(number)), "record {number} is wrong");
        Ok(())
    };
    time("put a record", 100_000, put).await?;
    time("get a record", 100_000, get).await
}

async fn small_files(files: &Files, noise: &Bytes) -> Outcome {
    let bytes = |number| piece(noise, number, ACCESS_BYTES).1;
    let put = async |number| Ok(files.put(&name(number), bytes(number).into()).await.map(drop)?);
    let read = async |number| {
        let found = files.read_at(&name(number), 0, ACCESS_BYTES).await?;
        assert!(found == bytes(number), "file {number} is wrong");
        Ok(())
    };
    time("put a file of 4 KiB", 20_000, put).await?;
    time("read a file of 4 KiB", 20_000, read).await
}

async fn large_file(files: &Files, noise: &Bytes, extent_bytes: usize) -> Outcome {
    let rate = |start: Instant| FILE_BYTES as f64 / 1e6 / start.elapsed().as_secs_f64();
    let (start, mut writer) = (Instant::now(), files.writer().with_extent_bytes(extent_bytes));
    writer.write(noise.clone()).await?;
    files.put(b"large", writer.finish().await?).await?;
    let write_rate = rate(start);

    let (start, mut rest) = (Instant::now(), noise.clone());
    let (_, mut reader) = files.open(b"large", 0..u64::MAX).await?;
    while let Some(found) = reader.try_next().await? {
        assert!(found == rest.split_to(found.len()), "the stream is wrong");
    }
    assert!(rest.is_empty(), "the stream is short");
    let (extent_kib, read_rate) = (extent_bytes >> 10, rate(start));
    println!(
        "256 MiB in extents of {extent_kib} KiB: written at {write_rate:.0} MB/s, read at {read_rate:.0} MB/s"
    );

    let read = async |number| {
        let (offset, expected) = piece(noise, number, ACCESS_BYTES);
        let found = files.read_at(b"large", offset as u64, ACCESS_BYTES).await?;
        assert!(found == expected, "wrong bytes at {offset}");
        Ok(())
    };
    time("read 4 KiB of it", 10_000, read).await
}

/// Makes the first calls one after another, and then `count` more side by side.
async fn time(what: &str, count: usize, call: impl AsyncFn(usize) -> Outcome) -> Outcome {
    let mut waits = Vec::new();
    for number in 0..SINGLE_CALLS {
        let start = Instant::now();
        call(number).await?;
        waits.push(start.elapsed());
    }
    waits.sort();
    let (start, numbers) = (Instant::now(), stream::iter(SINGLE_CALLS..SINGLE_CALLS + count));
    numbers.map(|number| call(number)).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    let (median, rate) = (waits[SINGLE_CALLS / 2], count as f64 / start.elapsed().as_secs_f64());
    println!("{what:<22} {median:>8.2?} alone, {rate:>7.0}/s with {AT_ONCE} at once");
    Ok(())
}

/// A one-to-one shuffle, so that calls made one after another land far apart.
fn scatter(number: usize) -> u64 {
    (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn name(number: usize) -> Vec<u8> {
    format!("{:016x}", scatter(number)).into()
}

/// Some of the noise, and its offset.
fn piece(noise: &Bytes, number: usize, len: usize) -> (usize, Bytes) {
    let offset = (scatter(number) >> 20) as usize % (noise.len() - len);
    (offset, noise.slice(offset..offset + len))
}
