//! The programs: a database on a volume, and callers that use it and the records.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_machine::Machine;
use keelbox_resp::{NoWitness, Port, Served};
use keelbox_run::volume::{
    PeerLane, Volume,
    tree::{NewInode, format::ROOT},
};
use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream},
    task::JoinSet,
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use super::claims::{Belief, Claim, Claims, Store};
use crate::{log::Log, shape::pick};

pub const PORT: u16 = 7000;
const FILE: NewInode = NewInode { mode: 0o100644, uid: 0, gid: 0, device: 0, target: None };
const ENTRY_BYTES: usize = size_of::<u64>();

#[derive(Clone)]
pub struct Run {
    pub volume: Volume,
    pub life: usize,
    pub claims: Arc<Mutex<Claims>>,
    pub log: Log,
}

/// A client of a run's records port.
pub struct Records(BufReader<DuplexStream>, #[allow(dead_code)] AbortOnDropHandle<Served>);

impl Records {
    pub fn open(machine: &Machine, volume: &Volume) -> Self {
        let ((ours, theirs), volume) = (tokio::io::duplex(4096), volume.clone());
        let port = Port::new(machine.clone(), "any").expect("it is a name");
        let served = async move {
            port.serve(Box::new(theirs), 1, || volume.clone().open_records(1), &NoWitness).await
        };
        Self(BufReader::new(ours), AbortOnDropHandle::new(tokio::spawn(served)))
    }

    /// For a request whose reply is one line.
    pub async fn line(&mut self, request: &str) -> Option<String> {
        self.0.write_all(format!("{request}\r\n").as_bytes()).await.ok()?;
        let mut line = String::new();
        self.0.read_line(&mut line).await.ok().map(|_| line.trim_end().into())
    }

    /// The numbers in the reply, or `None` after an error.
    pub async fn call(&mut self, request: &str) -> Option<Vec<u64>> {
        self.0.write_all(format!("{request}\r\n").as_bytes()).await.ok()?;
        let (mut numbers, mut lines_left) = (Vec::new(), 1_usize);
        while lines_left > 0 {
            let mut line = String::new();
            self.0.read_line(&mut line).await.ok().filter(|count| *count > 0)?;
            lines_left -= 1;
            match (&line[..1], line[1..].trim_end().parse::<usize>()) {
                ("-", _) => return None,
                ("*", Ok(items)) => lines_left += items,
                ("$", Ok(_)) => lines_left += 1,
                _ => numbers.extend(line.trim_start_matches(':').trim_end().parse::<u64>()),
            }
        }
        Some(numbers)
    }
}

/// The one file on a volume.
pub struct File {
    inode: u64,
    pub entries: Vec<u64>,
}

impl File {
    pub async fn open(volume: &Volume) -> Option<Self> {
        let name = Bytes::from("log");
        let inode = match volume.call(|tree| tree.lookup(ROOT, &name)).await.ok()? {
            Some((inode, _)) => inode,
            None => volume.call(|tree| tree.make(ROOT, Some(&name), &FILE)).await.ok()?.0,
        };
        let bytes = volume.call(|tree| tree.read(inode, 0, 1 << 20)).await.ok()?.concat();
        Some(Self { inode, entries: bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes).collect() })
    }

    pub async fn overwrite(&self, volume: &Volume, bytes: Bytes) -> Option<()> {
        volume.call(|tree| tree.write(self.inode, 0, &bytes)).await.ok().map(drop)
    }

    pub async fn append(&mut self, volume: &Volume, entry: u64) -> Option<()> {
        let (offset, bytes) =
            (self.entries.len() * ENTRY_BYTES, Bytes::copy_from_slice(&entry.to_be_bytes()));
        volume.call(|tree| tree.write(self.inode, offset as u64, &bytes)).await.ok()?;
        self.entries.push(entry);
        Some(())
    }
}

impl Run {
    fn claim(&self, claim: Claim) {
        self.claims.lock().add(self.life, claim);
    }

    fn belief(&self) -> Belief {
        self.claims.lock().belief(self.life)
    }

    fn new_entry(&self) -> u64 {
        self.claims.lock().new_entry(self.life)
    }

    /// It has heard that a log ends like this, in answer to a request that began when its length was at least `floor`.
    fn hear(&self, store: Store, floor: usize, length: usize, last: Option<u64>) {
        last.into_iter().for_each(|entry| self.claim(Claim::Holds(store, length - 1, entry)));
        if length < floor {
            self.claim(Claim::Stale(store));
        }
    }

    fn speak(&self) {
        let (barrier, belief, Self { claims, log, .. }) =
            (self.volume.barrier(), self.belief(), self.clone());
        tokio::spawn(async move {
            if barrier.await.is_ok() {
                claims.lock().tell(belief);
                log.lock().count("barriers passed", 1);
            }
        });
    }

    async fn append(&self, file: &mut File, store: Store) -> Option<()> {
        file.append(&self.volume, self.new_entry()).await?;
        self.hear(store, 0, file.entries.len(), file.entries.last().copied());
        Some(())
    }

    /// A request is the caller's belief, and whether to append. The answer is the log's length, and this program's belief.
    pub async fn serve(self) -> Option<Infallible> {
        let file = File::open(&self.volume).await?;
        self.hear(Store::Database, 0, file.entries.len(), file.entries.last().copied());
        let (file, mut callers) = (Arc::new(tokio::sync::Mutex::new(file)), JoinSet::new());
        loop {
            let ((_, PeerLane { mut lane, .. }), run, file) =
                (self.volume.accept_peer().await, self.clone(), file.clone());
            callers.spawn(async move {
                for number in 0.. {
                    let [turn, life, count, appends] = read_numbers(&mut lane).await?;
                    assert_eq!(turn, number, "a link has lost or repeated bytes");
                    run.claim(Claim::Heard(Belief(life, count)));
                    let mut file = file.lock().await;
                    if appends > 0 {
                        run.append(&mut file, Store::Database).await?;
                    }
                    let (Belief(life, count), length) = (run.belief(), file.entries.len());
                    let last = file.entries.last().copied().unwrap_or(0) as usize;
                    drop(file);
                    write_numbers(&mut lane, [life, count, length, last]).await?;
                }
                Some(())
            });
        }
    }

    pub async fn call(self, machine: Machine, has_notes: bool, rng: &mut SmallRng) -> Option<Infallible> {
        let mut notes = if has_notes { Some(File::open(&self.volume).await?) } else { None };
        let (mut records, mut link) = (Records::open(&machine, &self.volume), None);
        let think = pick(rng, &[5, 40, 400]);
        loop {
            let floors =
                [Store::List, Store::Database].map(|store| self.claims.lock().told_length(self.life, store));
            match (rng.random_range(0..6), &mut notes) {
                (0, Some(notes)) => self.append(notes, Store::Notes).await?,
                (0 | 1, _) => {
                    let entry = self.new_entry();
                    if let Some([length]) = records.call(&format!("RPUSH log {entry}")).await.as_deref() {
                        self.hear(Store::List, floors[0] + 1, *length as usize, Some(entry));
                    }
                }
                (2, _) => {
                    if let Some(entries) = records.call("LRANGE log 0 -1").await {
                        self.hear(Store::List, floors[0], entries.len(), entries.last().copied());
                    }
                }
                (3 | 4, _) => {
                    let (mut lane, turn) = match link.take() {
                        Some(link) => link,
                        None => (self.volume.call_peer("db", PORT).await.lane, 0),
                    };
                    let Belief(life, count) = self.belief();
                    write_numbers(&mut lane, [turn, life, count, rng.random_range(0..2)]).await;
                    let Some([life, count, length, last]) = read_numbers(&mut lane).await else {
                        self.log.lock().count("links reset", 1);
                        sleep(Duration::from_millis(20)).await;
                        continue;
                    };
                    self.claim(Claim::Heard(Belief(life, count)));
                    self.hear(Store::Database, floors[1], length, (length > 0).then_some(last as u64));
                    link = Some((lane, turn + 1)).filter(|_| rng.random_ratio(9, 10));
                }
                _ => self.speak(),
            }
            if rng.random() {
                sleep(Duration::from_millis(rng.random_range(0..think))).await;
            }
        }
    }
}

async fn write_numbers(lane: &mut (impl AsyncWriteExt + Unpin), numbers: [usize; 4]) -> Option<()> {
    lane.write_all(numbers.map(usize::to_be_bytes).as_flattened()).await.ok()
}

async fn read_numbers(lane: &mut (impl AsyncReadExt + Unpin)) -> Option<[usize; 4]> {
    let mut numbers = [0_usize.to_be_bytes(); 4];
    lane.read_exact(numbers.as_flattened_mut()).await.ok()?;
    Some(numbers.map(usize::from_be_bytes))
}
