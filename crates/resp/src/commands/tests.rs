//! Commands on a region by itself: what they cost at different sizes, and what they find on a disk with no cache.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_enclave::{KEY_WORK, Share, Txn, TxnError};
use keelbox_machine::memory::MemoryDisk;
use keelbox_region::{Config, Pins, Region, Store};
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;

use super::{Call, Command, table};
use crate::{
    cursors::{AllCursors, Cursors},
    keyspace::{Keyspace, Moment, Stop, Timeline},
    reply::Dialect,
    room::Room,
    stay::Stay,
};

mod cold;
#[path = "../../../enclave/examples/support/mod.rs"]
mod support;
mod time;

struct Rig {
    disk: MemoryDisk,
    region: Region,
    timeline: Timeline,
    share: Share,
    cursors: Cursors,
}

struct Outcome {
    /// In RESP3, with spaces for line ends.
    reply: String,
    work: u64,
    commit_bytes: u64,
}

fn command(request: &str) -> Command {
    let words: Vec<_> = request.split(' ').map(|word| Bytes::from(word.to_owned())).collect();
    Command::Keys(table::find(&words).ok().unwrap(), words)
}

impl Rig {
    async fn new(config: Config) -> Self {
        let (scratch, disk) = (tempfile::tempdir().unwrap(), MemoryDisk::new(1));
        let machine = disk.machine();
        let share = support::start(scratch.path()).await.unwrap().enclave.share(&"rig".parse().unwrap());
        let cursors = AllCursors::new(1 << 30).add(machine.clone(), share.empty_charge());
        let (store, key) = (Store::new(machine, Path::new("/disk"), config), TenantKey::from_bytes([9; 32]));
        let opened = store.folder(&"rig".parse().unwrap(), TenantId([7; 16]), &key).open(&Version::EMPTY);
        Self {
            disk,
            region: opened.unwrap().begin(1, u64::MAX),
            timeline: Timeline::default(),
            share,
            cursors,
        }
    }

    /// With nobody else at work, one dry run must be enough.
    fn run(&self, request: &str) -> Outcome {
        self.run_and(request, || {})
    }

    /// `event` comes after the command, within its transaction.
    fn run_and(&self, request: &str, event: impl Fn()) -> Outcome {
        let command = command(request);
        let moment =
            Moment { now: Some(0), doubt_millis: 0, is_swept: false, ticket: self.timeline.ticket() };
        let body = |txn: &mut Txn| {
            let (keys, room) =
                (Keyspace::new(txn, &self.timeline, moment), Room::new(&self.share, usize::MAX));
            let call = &mut Call {
                keys,
                room,
                cursors: &self.cursors,
                stay: &Stay::new(&crate::stay::Budgets::new(0), &"tenant".parse().unwrap(), 1),
                waiting: None,
                dialect: Dialect::Resp3,
                server_began: Instant::now(),
                sandboxes: &keelbox_script::Pool::new(self.share.clone(), 0).tenant(self.share.clone()),
                has_raised: false,
                is_in_script: false,
                has_run_script: false,
                has_unstored_script: false,
                is_read_only: false,
                may_leave_unread: false,
            };
            match command.run(call).inspect(|_| event()) {
                Ok(reply) => Ok((reply, txn.work(), txn.commit_bytes())),
                Err(Stop::Region(error)) => Err(error),
                Err(_) => panic!("{request} waits"),
            }
        };
        let mut pins = Pins::default();
        let applied = match self.region.transact(&pins, &body) {
            Err(TxnError::Cold) => {
                self.region.warm(&body, &mut pins).and_then(|()| self.region.transact(&pins, &body))
            }
            applied => applied,
        };
        let (mut reply, work, commit_bytes) =
            applied.unwrap_or_else(|error| panic!("{request}: {error}")).value;
        reply.name_cursors(&self.cursors);
        let reply = String::from_utf8_lossy(&reply.encode(Dialect::Resp3)).replace("\r\n", " ");
        assert!(!reply.starts_with('-'), "{request}: {reply}");
        Outcome { reply, work, commit_bytes }
    }

    /// Puts everything on the disk, and into the tree.
    fn settle(&self) {
        loop {
            if let Some(sealed) = self.region.seal() {
                self.region.persist(std::slice::from_ref(&sealed)).unwrap();
                self.region.folder().remove(&self.region.published(sealed.version.number)).unwrap();
            }
            let Some(mut chore) = self.region.chore(true) else { return };
            while !chore.step().unwrap().done {}
            self.region.finish(chore);
        }
    }

    /// One of each kind, with this many members.
    fn fill(&self, len: u64) {
        let forms = [("HSET hash", "m# v"), ("RPUSH list", "m#"), ("SADD set", "m#"), ("ZADD zset", "# m#")];
        for first in (0..len).step_by(1000) {
            for (command, form) in forms {
                let members = (first..first + 1000)
                    .map(|number| form.replace('#', &format!("{:08}", number * 7919 % len)));
                self.run(&members.fold(command.to_owned(), |request, member| request + " " + &member));
            }
            (first..first + 1000).for_each(|number| drop(self.run(&format!("XADD stream {number}-1 f v"))));
        }
        self.run("XGROUP CREATE stream group 0");
        self.settle();
    }

    fn used_bytes(&self) -> u64 {
        let (mut pins, body) = (Pins::default(), |txn: &mut Txn| txn.used_bytes());
        self.region.warm(&body, &mut pins).unwrap();
        self.region.transact(&pins, &body).unwrap().value
    }
}

/// B857
#[tokio::test]
#[allow(clippy::disallowed_methods, reason = "the race needs a second thread")]
async fn no_read_comes_between_a_publish_and_the_end_of_its_transaction() {
    let rig = Rig::new(Config::default()).await;
    let read = || {
        rig.region
            .transact(&Pins::default(), &|txn: &mut Txn| txn.get(keelbox_region::Space::Records, b"flag"))
            .is_ok()
    };
    std::thread::scope(|scope| {
        rig.run_and("PUBLISH news 1", || {
            let reader = scope.spawn(read);
            std::thread::sleep(std::time::Duration::from_millis(200));
            assert!(!reader.is_finished());
        });
    });
}

/// B915
#[tokio::test(flavor = "multi_thread")]
async fn a_new_generation_frees_the_files_that_the_last_has_deleted() {
    use keelbox_enclave::files::{Extents, FileTxn};

    let scratch = tempfile::tempdir().unwrap();
    let fleet = support::start(scratch.path()).await.unwrap();
    let delete = |txn: &mut Txn| {
        FileTxn::run(txn, Default::default(), |txn| {
            let mut file = Extents::open(txn.records(), &[0x87; 8], 16)?;
            file.write(0, &vec![1; 16_000].into())?;
            file.truncate(0)
        })
    };
    assert!(fleet.session.transact(delete).await.unwrap().unwrap(), "it leaves garbage");
    crate::Server::start(fleet.enclave.clone());
    let has_garbage = |txn: &mut Txn| FileTxn::run(txn, Default::default(), |txn| txn.has_garbage());
    let began = Instant::now();
    while fleet.session.transact(has_garbage).await.unwrap().unwrap() {
        assert!(began.elapsed().as_secs() < 60);
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

/// B300.
#[tokio::test]
async fn an_undone_transaction_still_deletes_what_it_found_expired_in_another_database() {
    let rig = Rig::new(Config::default()).await;
    let wrote = |heard, call: fn(&mut Keyspace) -> Result<(), Stop>| {
        let body = |txn: &mut Txn| {
            txn.set_time(keelbox_region::Time { heard, now: None });
            let moment = Moment { now: None, doubt_millis: 0, is_swept: false, ticket: 1 };
            Ok(call(&mut Keyspace::new(txn, &rig.timeline, moment)).is_ok())
        };
        rig.region.transact(&Pins::default(), &body).is_ok_and(|applied| applied.value && applied.wrote)
    };
    assert!(wrote(0, |keys| keys.select(1).and(keys.lifetime(10)).and_then(|it| keys.set(
        b"key",
        "v".into(),
        it
    ))));
    rig.timeline.note(rig.timeline.ticket(), 0);
    assert!(wrote(100, |keys| keys.within(1, |keys| keys.find(b"key")).and_then(|_| keys.rollback())));
    assert_eq!(rig.used_bytes(), 0);
}

/// Each is run 500 times with `#` counting up, and no chore clears deletions away meanwhile.
const COSTED: &str = "HSCAN hash 0 COUNT 1; HDEL hash m#
RPUSH list m#; LPOP list; LINDEX list 400; LRANGE list -10 -1
SADD set n#; SPOP set; SRANDMEMBER set
ZINCRBY zset 300.5 m#; ZRANK zset m#; ZREVRANGE zset 400 409; ZCOUNT zset 100 +inf
ZADD zset 1# n#; ZPOPMIN zset
ZADD zset -1# o#; ZPOPMAX zset
XADD stream * f v; XREADGROUP GROUP group c COUNT 1 STREAMS stream >; XPENDING stream group; XACK stream group #-1
XTRIM stream MINID #; XREVRANGE stream + - COUNT 10; XRANGE stream - + COUNT 1";

/// With `--nocapture` it prints each command's work, in lookups, and its commit's memory.
#[tokio::test]
async fn a_hundred_times_the_members_cost_at_most_twice_the_work() {
    let mut costs = BTreeMap::<_, Vec<_>>::new();
    for len in [1000, 100_000] {
        let rig = Rig::new(Config::default()).await;
        rig.fill(len);
        for line in COSTED.lines() {
            let round = |number| {
                Vec::from_iter(
                    line.split("; ").map(|form| rig.run(&form.replace('#', &format!("{number:08}")))),
                )
            };
            let rounds: Vec<_> = (0..500).map(round).collect();
            for (index, form) in line.split("; ").enumerate() {
                let mean =
                    |rounds: &[Vec<Outcome>]| rounds.iter().map(|round| round[index].work).sum::<u64>() / 100;
                let (early, late) = (mean(&rounds[..100]), mean(&rounds[400..]));
                assert!(2 * late <= 3 * early, "{form} slows down from {early} to {late}");
                costs
                    .entry(form)
                    .or_default()
                    .push((late as f64 / KEY_WORK as f64, rounds[499][index].commit_bytes));
            }
        }
        let deleting = rig.run("DEL hash list set zset stream");
        costs.entry("DEL").or_default().push((deleting.work as f64 / KEY_WORK as f64, deleting.commit_bytes));
    }
    costs.iter().for_each(|(form, costs)| println!("{form}: {costs:.1?}"));
    costs.iter().for_each(|(form, costs)| assert!(costs[1].0 <= 2.0 * costs[0].0, "{form}"));
}

#[tokio::test]
async fn a_random_choice_wants_what_its_dry_run_has_fetched() {
    let rig = Rig::new(Config::tiny()).await;
    rig.fill(3000);
    for _ in 0..10 {
        for request in ["HRANDFIELD hash 5", "SRANDMEMBER set -5", "SPOP set 5", "ZRANDMEMBER zset 5"] {
            assert_eq!(&rig.run(request).reply[1..3], "5 ");
        }
    }
}

/// Long members make the tree tall, and those with one start and score must be read to be ordered.
#[tokio::test]
async fn a_sorted_set_keeps_its_order_and_no_removal_adds_a_byte() {
    let (rig, rng) = (Rig::new(Config::tiny()).await, &mut SmallRng::seed_from_u64(1));
    let mut sorted = Vec::<(u32, String)>::new();
    for step in 0..12_000 {
        let number = rng.random_range(0..5000);
        let (score, member) =
            (rng.random_range(0..40), format!("{}{number}", "x".repeat([0, 40, 76, 200][number % 4])));
        if rng.random_ratio(if step % 6000 < 4000 { 19 } else { 8 }, 20) || sorted.is_empty() {
            rig.run(&format!("ZADD zset {score} {member}"));
            sorted.retain(|(_, other)| *other != member);
            let rank = sorted.partition_point(|other| (other.0, &other.1) < (score, &member));
            assert_eq!(rig.run(&format!("ZRANK zset {member}")).reply, format!(":{rank} "));
            sorted.insert(rank, (score, member));
        } else {
            let first = rng.random_range(0..sorted.len());
            let last = (first + if rng.random_ratio(1, 20) { 40 } else { 0 }).min(sorted.len() - 1);
            let items = sorted
                .drain(first..=last)
                .map(|(score, member)| format!("*2 ${} {member} ,{score} ", member.len()));
            let expected = format!("*{} {}", last + 1 - first, items.collect::<String>());
            assert_eq!(rig.run(&format!("ZRANGE zset {first} {last} WITHSCORES")).reply, expected);
            let before = rig.used_bytes();
            rig.run(&format!("ZREMRANGEBYRANK zset {first} {last}"));
            assert!(rig.used_bytes() < before);
        }
        if step % 500 == 0 {
            rig.settle();
        }
    }
}

/// A script's error can tell that the key had gone, and a successor could start its lifetime later.
#[tokio::test]
async fn a_rollback_keeps_the_deletion_of_a_key_that_expired_in_another_database() {
    let rig = Rig::new(Config::default()).await;
    let wrote = |heard, body: fn(&mut Keyspace) -> Result<(), Stop>| {
        let moment = Moment { now: None, doubt_millis: 0, is_swept: false, ticket: rig.timeline.ticket() };
        let applied = rig.region.transact(&Pins::default(), &|txn: &mut Txn| {
            txn.set_time(keelbox_region::Time { heard, now: None });
            Ok(body(&mut Keyspace::new(txn, &rig.timeline, moment)).is_ok())
        });
        rig.timeline.note(moment.ticket, heard);
        applied.is_ok_and(|applied| applied.value && applied.wrote)
    };
    assert!(wrote(1000, |keys| keys.within(1, |keys| keys.lifetime(10).and_then(|expiry| keys.set(
        b"key",
        "v".into(),
        expiry
    )))));
    assert!(wrote(1100, |keys| {
        keys.swap(1, 2)?;
        assert!(keys.within(2, |keys| keys.find(b"key"))?.is_none());
        keys.rollback()
    }));
}
