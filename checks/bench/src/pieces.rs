//! Times the pieces that no write can do without, on this machine. `scripts/bench roofline` adds them up to a floor.

use std::{
    collections::BTreeMap,
    fmt,
    hint::black_box,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::{fs::FileExt, net::UnixStream},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    signature::Ed25519KeyPair,
};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::value::MEAN_MIXED_LENGTH;

/// How long a piece that only computes is repeated.
const HOT_TIME: Duration = Duration::from_millis(50);
/// The pause before each try of a piece that waits. At the peak a host's threads sleep about this long.
const IDLE: Duration = Duration::from_millis(1);
const TRIES: usize = 500;
const PAGE_BYTES: usize = 4096;
const STREAM_BYTES: usize = 256 << 20;
const STREAM_STEP_BYTES: usize = 4 << 20;

/// A piece's mean processor time, and its median wait.
#[derive(Serialize)]
struct Cost {
    processor_us: f64,
    wait_us: f64,
}

#[derive(Serialize)]
pub struct Pieces(BTreeMap<&'static str, Cost>);

impl Pieces {
    /// `dir` is on the disk to measure.
    pub fn measure(dir: &Path) -> Result<Self> {
        let mut value = [1; MEAN_MIXED_LENGTH];
        let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[2; 32])?);
        let encrypt = hot(|| {
            let nonce = Nonce::assume_unique_for_key([0; 12]);
            cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut value).is_ok()
        });
        let (signer, mut tree) = (Ed25519KeyPair::generate()?, BTreeMap::new());
        let (mut near, mut far) = connection()?;
        let message = hot(|| near.write_all(&value).and_then(|()| far.read_exact(&mut value)));
        let (waker, woken) = UnixStream::pair()?;
        Ok(Self(BTreeMap::from([
            ("encrypt a value", encrypt),
            ("hash a value", hot(|| blake3::hash(&value))),
            ("sign an anchor", hot(|| signer.sign(&value[..150]))),
            ("insert a key", hot(|| tree.insert(rand::random_range(0..10_000).to_string(), value.to_vec()))),
            ("pass a message", message),
            ("pass a message that wakes", waking(near, far, value.len())?),
            ("wake a thread", waking(waker, woken, 1)?),
            ("sync a page", syncing(dir, PAGE_BYTES, TRIES, IDLE)?),
            (
                "sync 4 MiB",
                syncing(dir, STREAM_STEP_BYTES, STREAM_BYTES / STREAM_STEP_BYTES, Duration::ZERO)?,
            ),
        ])))
    }
}

impl fmt::Display for Pieces {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{:<28} {:>10} {:>10}", "in µs", "processor", "wait")?;
        self.0.iter().try_for_each(|(name, Cost { processor_us, wait_us })| {
            writeln!(out, "{name:<28} {processor_us:>10.2} {wait_us:>10.2}")
        })
    }
}

fn micros(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Cost {
    fn of_tries(processor: Duration, mut waits: Vec<Duration>) -> Self {
        waits.sort_unstable();
        Self { processor_us: micros(processor) / waits.len() as f64, wait_us: micros(waits[waits.len() / 2]) }
    }
}

fn hot<T>(mut piece: impl FnMut() -> T) -> Cost {
    let (began, before, mut calls) = (Instant::now(), thread_time(), 0);
    while began.elapsed() < HOT_TIME {
        (0..64).for_each(|_| drop(black_box(piece())));
        calls += 64;
    }
    let each = micros(thread_time() - before) / f64::from(calls);
    Cost { processor_us: each, wait_us: each }
}

fn connection() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    near.set_nodelay(true)?;
    Ok((near, listener.accept()?.0))
}

/// Sends `bytes` to a thread that sleeps. The processor time is that of both ends.
fn waking(mut near: impl Write, mut far: impl Read + Send, bytes: usize) -> io::Result<Cost> {
    thread::scope(|scope| {
        let receiver = scope.spawn(move || {
            let (mut message, before) = (vec![0; bytes], thread_time());
            let arrivals = (0..TRIES).map(|_| far.read_exact(&mut message).map(|()| Instant::now()));
            io::Result::Ok((arrivals.collect::<io::Result<Vec<_>>>()?, thread_time() - before))
        });
        let (message, mut departures, mut sending) = (vec![0; bytes], Vec::new(), Duration::ZERO);
        for _ in 0..TRIES {
            thread::sleep(IDLE);
            let before = thread_time();
            departures.push(Instant::now());
            near.write_all(&message)?;
            sending += thread_time() - before;
        }
        let (arrivals, receiving) = receiver.join().expect("receiving does not panic")?;
        let waits = arrivals.into_iter().zip(departures).map(|(arrived, left)| arrived - left);
        Ok(Cost::of_tries(sending + receiving, waits.collect()))
    })
}

/// Writes and syncs `bytes` at a time, into a file that has its blocks already, as a log does.
fn syncing(dir: &Path, bytes: usize, tries: usize, pause: Duration) -> io::Result<Cost> {
    let (file, block) = (tempfile::tempfile_in(dir)?, vec![1; bytes]);
    let write = |place: usize| file.write_all_at(&block, (place * bytes) as u64);
    (0..tries).try_for_each(write)?;
    file.sync_all()?;
    let (mut processor, mut waits) = (Duration::ZERO, Vec::new());
    for place in 0..tries {
        thread::sleep(pause);
        let (before, began) = (thread_time(), Instant::now());
        write(place).and_then(|()| file.sync_data())?;
        waits.push(began.elapsed());
        processor += thread_time() - before;
    }
    Ok(Cost::of_tries(processor, waits))
}
