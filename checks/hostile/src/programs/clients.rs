//! Clients of a gated program. They call any of its runs, a paused one too, and record what came out of the gate.

use super::server::{ABSENT, DONE};
use super::{Program, Programs, Role};
use crate::load::millis;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use keelbox_history::{Key, Operation, Outcome, Promise, Step};
use rand::{Rng, rngs::StdRng, seq::IteratorRandom};
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout_at};

/// Keys from here on are written once, so that no later write hides a loss.
const CONTENDED_KEYS: u64 = 32;
const MAX_BURST_REQUESTS: usize = 8;
const MAX_BURSTS_PER_CONNECTION: usize = 20;
const READS_AT_ONCE: u64 = 500;

pub(super) async fn client(programs: &Programs, program: &Program, mut rng: StdRng) {
    while !programs.stop.is_cancelled() {
        sleep(millis(&mut rng, 20..100)).await;
        let Ok(mut connection) = Connection::open(programs, program, &mut rng).await else { continue };
        // A client that never writes finds a gate that lets read-only answers through.
        let (patience, only_reads) = (millis(&mut rng, 300..6000), rng.random_ratio(1, 3));
        for _ in 0..rng.random_range(1..=MAX_BURSTS_PER_CONNECTION) {
            if programs.recorder.account(program.tenant).program_rests.load(Relaxed) {
                break;
            }
            let burst = (0..rng.random_range(1..=MAX_BURST_REQUESTS)).map(|_| {
                let (key, stamp) = (rng.random_range(0..CONTENDED_KEYS), Some(programs.recorder.unique()));
                let record = |key| Key::Record(program.first_key + key);
                match rng.random_range(0..if only_reads { 1 } else { 20 }) {
                    0..9 => Step::Read(record(key), None),
                    9 if key < CONTENDED_KEYS / 2 => Step::Write(record(key), None),
                    9..17 => Step::Write(record(key), stamp),
                    _ => {
                        Step::Write(record(CONTENDED_KEYS + program.fresh_keys.fetch_add(1, Relaxed)), stamp)
                    }
                }
            });
            if !connection.exchange(burst.collect(), patience).await || programs.stop.is_cancelled() {
                break;
            }
            sleep(millis(&mut rng, 0..40)).await;
        }
    }
}

pub(super) async fn read_back(programs: &Programs, program: &Program, rng: &mut StdRng) -> Result<()> {
    let end = CONTENDED_KEYS + program.fresh_keys.load(Relaxed);
    for first in (0..end).step_by(READS_AT_ONCE as usize) {
        let read = async || {
            let reads = (first..end.min(first + READS_AT_ONCE))
                .map(|key| Step::Read(Key::Record(program.first_key + key), None));
            let mut connection = Connection::open(programs, program, rng).await?;
            ensure!(connection.exchange(reads.collect(), PATIENCE).await, "it does not answer");
            Ok(())
        };
        persist(PATIENCE, read).await?;
    }
    Ok(())
}

struct Connection<'a> {
    programs: &'a Programs,
    program: &'a Program,
    stream: BufReader<TcpStream>,
    number: u64,
}

impl<'a> Connection<'a> {
    async fn open(programs: &'a Programs, program: &'a Program, rng: &mut StdRng) -> Result<Self> {
        let port = program
            .runs()
            .into_iter()
            .filter(|run| run.role != Role::Back)
            .choose(rng)
            .context("it does not run")?
            .port;
        let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        stream.set_nodelay(true)?;
        Ok(Self { programs, program, stream: BufReader::new(stream), number: programs.recorder.unique() })
    }

    /// Sends the requests together. Gives false unless every reply came.
    async fn exchange(&mut self, requests: Vec<Step>, patience: Duration) -> bool {
        let (recorder, tenant) = (&self.programs.recorder, self.program.tenant);
        let lines = requests.iter().map(|request| match request {
            Step::Read(Key::Record(key) | Key::File(key), _) => format!("get {key}\n"),
            Step::Write(Key::Record(key) | Key::File(key), Some(stamp)) => format!("put {key} {stamp}\n"),
            Step::Write(Key::Record(key) | Key::File(key), None) => format!("delete {key}\n"),
        });
        let (lines, invoked, deadline) =
            (lines.collect::<String>(), recorder.now(), Instant::now() + patience);
        let account = recorder.account(tenant);
        let may_lack_room = || invoked < *account.lacks_room_until.lock();
        let mut open = self.stream.write_all(lines.as_bytes()).await.is_ok();
        for request in requests {
            let mut line = String::new();
            open = open
                && timeout_at(deadline, self.stream.read_line(&mut line)).await.is_ok()
                && line.ends_with('\n');
            let (steps, outcome) = match (request, line.trim_end()) {
                (Step::Read(..), _) if !open => continue,
                (Step::Write(..), _) if !open => (vec![request], Outcome::Unknown),
                (Step::Write(..), DONE) => (vec![request], Outcome::Done),
                (Step::Read(..), ABSENT) => (vec![request], Outcome::Done),
                (Step::Read(key, _), reply) if let Ok(stamp) = reply.parse() => {
                    (vec![Step::Read(key, Some(stamp))], Outcome::Done)
                }
                (Step::Write(_, Some(_)), error) if error.starts_with("No space") && may_lack_room() => {
                    (vec![request], Outcome::Rejected)
                }
                (_, error) => {
                    recorder.find(
                        Promise::Interface,
                        Some(tenant),
                        format!("a gated program's `{request}` got {error:?}"),
                    );
                    open = false;
                    (
                        vec![request].into_iter().filter(|step| matches!(step, Step::Write(..))).collect(),
                        Outcome::Unknown,
                    )
                }
            };
            let operation = Operation {
                tenant,
                connection: self.number,
                invoked,
                returned: recorder.now(),
                steps,
                outcome,
            };
            if operation.is_acknowledged_write() {
                let mut served = self.program.served.lock();
                *served = invoked.max(*served);
            }
            self.programs.operations.lock().push(operation);
        }
        open
    }
}
