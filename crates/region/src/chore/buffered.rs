//! An experiment: a write-buffered tree, on the same frames and entries, against the plain one.
//!
//! `cargo test --release -p keelbox-region --lib -- --ignored --nocapture buffered`
#![allow(clippy::disallowed_methods)]

use std::{collections::BTreeMap, time::Instant};

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_machine::Machine;
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    Config, Error, Folder, Pins, Space, Store,
    format::{
        entry::{self, Entry, Payload},
        frame::{Kind, Place},
    },
    segment::{Appender, Segment},
};

const LEAF_BYTES: usize = 16 << 10;
const BUFFER_BYTES: usize = 64 << 10;
const FANOUT: usize = 16;

/// A node is the length of its pivots, its pivots (none in a leaf), and its buffered entries.
struct Buffered {
    out: Appender,
    root: Option<Place>,
    read_bytes: u64,
}

fn merge(old: &[u8], new: &[u8]) -> Vec<u8> {
    let (mut out, mut olds) = (Vec::with_capacity(old.len() + new.len()), entry::entries(old).peekable());
    for (_, new) in entry::entries(new) {
        while let Some((_, old)) = olds.next_if(|(_, old)| old.key <= new.key) {
            out.extend_from_slice(if old.key < new.key { old.raw } else { &[] });
        }
        out.extend_from_slice(new.raw);
    }
    olds.for_each(|(_, old)| out.extend_from_slice(old.raw));
    out
}

impl Buffered {
    fn read(&mut self, place: Place) -> (Bytes, Bytes) {
        self.read_bytes += place.frame_bytes();
        let body = self.out.segment.read(&place).unwrap();
        let split = 4 + u32::from_le_bytes(*body.first_chunk().unwrap()) as usize;
        (body.slice(4..split), body.slice(split..))
    }

    fn write(&mut self, pivots: &[u8], run: &[u8], parent: &mut Vec<u8>) {
        let place =
            self.out.append(Kind::Node, &[&(pivots.len() as u32).to_le_bytes(), pivots, run].concat());
        entry::push(
            parent,
            Entry::at(if pivots.is_empty() { run } else { pivots }, 0).key,
            Payload::Pointer(place),
        );
    }

    /// Returns the pivots of the nodes that replace this one.
    fn apply(&mut self, place: Option<Place>, new: &[u8]) -> Vec<u8> {
        let (pivots, buffer) = place.map(|place| self.read(place)).unwrap_or_default();
        let (run, mut parent) = (merge(&buffer, new), Vec::new());
        if pivots.is_empty() {
            let (mut rest, target) = (&run[..], run.len().div_ceil(run.len().div_ceil(LEAF_BYTES)));
            while !rest.is_empty() {
                let cut = entry::entries(rest).map(|(at, _)| at as usize).find(|&at| at >= target);
                let (leaf, later) = rest.split_at(cut.unwrap_or(rest.len()));
                self.write(&[], leaf, &mut parent);
                rest = later;
            }
            return parent;
        }
        let old: Vec<_> = entry::entries(&pivots).map(|(_, pivot)| pivot).collect();
        let mut shares = vec![Vec::new(); old.len()];
        for (_, entry) in entry::entries(&run) {
            shares[old.partition_point(|it| it.key <= entry.key).saturating_sub(1)]
                .extend_from_slice(entry.raw);
        }
        let mut children: Vec<_> = old.iter().map(|pivot| pivot.raw.to_vec()).collect();
        while shares.iter().map(Vec::len).sum::<usize>() > BUFFER_BYTES {
            let fullest = (0..old.len()).max_by_key(|&it| shares[it].len()).unwrap();
            children[fullest] = self.apply(old[fullest].pointer(), &std::mem::take(&mut shares[fullest]));
        }
        self.write_branches(&children.concat(), &shares.concat())
    }

    fn write_branches(&mut self, pivots: &[u8], mut buffer: &[u8]) -> Vec<u8> {
        let (pivots, mut parent) = (entry::entries(pivots).map(|(_, it)| it).collect::<Vec<_>>(), Vec::new());
        let mut groups = pivots.chunks(pivots.len().div_ceil(pivots.len().div_ceil(FANOUT))).peekable();
        while let Some(group) = groups.next() {
            let cut =
                groups.peek().and_then(|next| entry::entries(buffer).find(|(_, it)| it.key >= next[0].key));
            let (own, later) = buffer.split_at(cut.map_or(buffer.len(), |(at, _)| at as usize));
            self.write(&group.iter().map(|it| it.raw).collect::<Vec<_>>().concat(), own, &mut parent);
            buffer = later;
        }
        parent
    }

    fn fold(&mut self, run: &[u8]) -> u64 {
        let mut pivots = self.apply(self.root, run);
        while entry::entries(&pivots).count() > 1 {
            pivots = self.write_branches(&pivots, &[]);
        }
        self.root = Entry::at(&pivots, 0).pointer();
        self.out.flush(0).unwrap().iter().map(|chunk| chunk.bytes.len() as u64).sum()
    }

    fn get(&mut self, key: &[u8]) -> Vec<u8> {
        let mut place = self.root;
        loop {
            let (pivots, run) = self.read(place.unwrap());
            if let Some(Payload::Inline(value)) =
                entry::entries(&run).find(|it| it.1.key == key).map(|it| it.1.payload())
            {
                return value.to_vec();
            }
            place =
                entry::entries(&pivots).take_while(|it| it.1.key <= key).last().and_then(|it| it.1.pointer());
        }
    }
}

fn new_folder(dir: &std::path::Path) -> Folder {
    let (busy_window, slack_bytes) = (std::time::Duration::ZERO, 1 << 40);
    let config =
        Config { checkpoint_bytes: 1, cache_bytes: 1, busy_window, slack_bytes, ..Config::default() };
    let store = Store::new(Machine::os(), dir, config);
    store.folder(&"tenant".parse().unwrap(), TenantId([1; 16]), &TenantKey::from_bytes([1; 32]))
}

/// Values are as long as a pointer, so both trees hold what they would with longer ones.
#[test]
#[ignore = "a measurement"]
fn buffered_against_plain() {
    const KEYS: u64 = 1_000_000;
    let key = |number: u64| format!("key:{number:012}").into_bytes();
    for (batch, rounds) in [(700, 200), (13_000, 30), (100_000, 10), (800_000, 4)] {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(batch));
        let folder = new_folder(dir.path());
        let plain = folder.open(&Version::EMPTY).unwrap().begin(1, u64::MAX);
        let out = Appender::new(Segment::fresh(&folder, 0, 1), u64::MAX);
        let (mut buffered, mut expected) = (Buffered { out, root: None, read_bytes: 0 }, BTreeMap::new());
        let (mut bytes, mut seconds) = ([0; 2], [0.0; 2]);
        // The first half fills the tree, and then its buffers.
        for round in 0..2 * rounds {
            let numbers: Vec<_> = match round {
                0 => (0..KEYS).collect(),
                _ => (0..batch).map(|_| rng.random_range(0..KEYS)).collect(),
            };
            let writes: BTreeMap<_, [u8; 28]> =
                numbers.into_iter().map(|it| (key(it), rng.random())).collect();
            let mut run = Vec::new();
            for (key, value) in &writes {
                entry::push(&mut run, &Space::Records.key(key), Payload::Inline(value));
                plain
                    .transact(&Pins::default(), &|txn| txn.put(Space::Records, key, value.to_vec().into()))
                    .unwrap();
            }
            expected.extend(writes);
            plain.persist(plain.seal().as_slice()).unwrap();
            if round == rounds {
                (bytes, seconds) = ([0; 2], [0.0; 2]);
            }
            let (start, mut chore, mut done) = (Instant::now(), plain.chore(false).unwrap(), false);
            while !done {
                let step = chore.step().unwrap();
                (bytes[0], done) =
                    (bytes[0] + step.chunks.iter().map(|it| it.bytes.len() as u64).sum::<u64>(), step.done);
            }
            plain.finish(chore);
            seconds[0] += start.elapsed().as_secs_f64();
            let start = Instant::now();
            bytes[1] += buffered.fold(&run);
            seconds[1] += start.elapsed().as_secs_f64();
        }
        let samples: Vec<_> = (0..2000).map(|_| key(rng.random_range(0..KEYS))).collect();
        let start = Instant::now();
        for key in &samples {
            let check = |txn: &mut crate::Txn<'_>| -> Result<(), Error> {
                assert_eq!(txn.get(Space::Records, key)?.unwrap(), expected[key][..]);
                Ok(())
            };
            plain.warm(&check, &mut Pins::default()).unwrap();
        }
        let (plain_read, start) = (start.elapsed() / 2000, Instant::now());
        buffered.read_bytes = 0;
        samples.iter().for_each(|key| assert_eq!(buffered.get(&Space::Records.key(key)), expected[key]));
        let writes = (batch * rounds) as f64;
        println!(
            "{batch} a fold: plain {:.0} B {:.2} us, read {plain_read:.0?}; buffered {:.0} B {:.2} us, read {:.0?} {} KB",
            bytes[0] as f64 / writes,
            seconds[0] * 1e6 / writes,
            bytes[1] as f64 / writes,
            seconds[1] * 1e6 / writes,
            start.elapsed() / 2000,
            buffered.read_bytes / 2_000_000
        );
    }
}
