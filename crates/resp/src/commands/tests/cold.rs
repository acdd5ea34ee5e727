//! What commands on keys that are not cached ask of the disk.

use super::*;
use crate::prefetch;

const KEYS: usize = 20_000;

/// Records that outgrow the cache, beside one collection.
async fn cold_rig() -> Rig {
    let rig = Rig::new(Config { cache_bytes: 256 << 10, ..Config::default() }).await;
    for first in (0..KEYS).step_by(500) {
        let pairs = (first..first + 500).map(|number| format!(" key:{number:08} {number:0100}"));
        rig.run(&format!("MSET{}", pairs.collect::<String>()));
    }
    rig.run("HSET hash f v");
    rig.settle();
    rig
}

/// Runs 200 of this form, on keys of different leaves, in pipelines of 8. Returns the reads of the prefetches, and of the
/// commands themselves.
fn reads(rig: &Rig, form: &str) -> (u64, u64) {
    let keys = (0..KEYS).step_by(KEYS / 200).map(|number| format!("key:{number:08}"));
    let (requests, mut counts) = (Vec::from_iter(keys.map(|key| form.replace('#', &key))), (0, 0));
    for pipeline in requests.chunks(8) {
        let (commands, before) =
            (Vec::from_iter(pipeline.iter().map(|it| command(it))), rig.disk.counts().reads);
        for part in prefetch::parts(&commands, 0, true, true) {
            rig.region.warm(&part, &mut Pins::default()).unwrap();
        }
        let fetched = rig.disk.counts().reads;
        pipeline.iter().for_each(|request| drop(rig.run(request)));
        counts = (counts.0 + fetched - before, counts.1 + rig.disk.counts().reads - fetched);
    }
    counts
}

#[tokio::test]
async fn a_set_reads_nothing_of_the_string_that_it_replaces() {
    for form in ["SET # v", "SET # v EX 100", "SETEX # 100 v", "MSET # v"] {
        let (fetched, read) = reads(&cold_rig().await, form);
        assert!(fetched + read <= 4, "{form}: {fetched} and {read}");
    }
    let (fetched, _) = reads(&cold_rig().await, "SET # v XX");
    assert!(fetched >= 100, "a condition needs the key's leaf: {fetched}");
}

#[tokio::test]
async fn a_set_reads_one_leaf_for_the_lifetime_that_it_replaces() {
    let rig = cold_rig().await;
    (0..KEYS)
        .for_each(|number| drop(rig.run(&format!("EXPIRE key:{number:08} {}", 1000 + number * 7919 % KEYS))));
    rig.settle();
    let before = rig.disk.counts().reads;
    (0..KEYS).step_by(KEYS / 100).for_each(|number| drop(rig.run(&format!("SET key:{number:08} v EX 100"))));
    let reads = rig.disk.counts().reads - before;
    println!("100 SETs: {reads} reads");
    assert!(reads < 150, "a few are of branches: {reads}");
}

#[test]
fn each_of_a_few_keys_is_fetched_by_itself() {
    let parts = |requests: &[&str]| {
        prefetch::parts(&Vec::from_iter(requests.iter().map(|it| command(it))), 0, false, true).len()
    };
    assert_eq!(parts(&["GET a", "SET b v", "SET c v EX 1", "GET a"]), 0);
    assert_eq!(parts(&["GET a", "SET b v NX", "SET c v NX GET"]), 3);
    assert_eq!(parts(&["MGET a b c d e f g h i j k l m n o p"]), 8);
}
