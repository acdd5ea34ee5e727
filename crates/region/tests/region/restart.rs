//! What a holder reads after a restart, before the tenant's fence.

use keelbox_chain::{Descriptor, Era, Head, Owner, Record, RunId, Stamp, Version};
use keelbox_machine::memory::Counts;
use keelbox_region::{Config, Folder};
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{Rig, TENANT, folder, random_bytes, segment_files, store};

const VALUE_BYTES: usize = 1000;
const SEGMENT_BYTES: u64 = 128 << 10;

fn stamp(published: u64) -> Stamp {
    Stamp { era: Era::default(), published, milestone: None, released: None }
}

/// The first generation's, at `version`.
fn head(version: Version) -> Head {
    let key = TenantKey::from_bytes([9; 32]).signing_key();
    let descriptor = Descriptor {
        name: "alice".parse().unwrap(),
        sealed_key: Default::default(),
        sealed_secret: Default::default(),
        public_key: key.public_key(),
        quota_bytes: u64::MAX,
        owner: Owner { host: "host".parse().unwrap(), run: RunId([1; 16]), address: Default::default() },
        mirrors: Vec::new(),
        former: Vec::new(),
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    };
    let first = Head::start(Record::create(TENANT, descriptor, [0; 16], &key)).unwrap();
    Head { last: first.anchor(version, &key), ..first }
}

fn write(rig: &mut Rig, rng: &mut SmallRng, keys: impl Iterator<Item = u64>) {
    for (count, key) in keys.enumerate() {
        rig.put(&format!("key {key}"), random_bytes(rng, VALUE_BYTES));
        if count % 8 == 7 {
            rig.commit_stamped(Some(stamp(rig.anchored.number)));
        }
    }
    rig.commit_stamped(Some(stamp(rig.anchored.number)));
    rig.shipped.clear();
}

/// One generation has written `keys` records, and then overwritten `overwrites` of them. It ends with a short tail.
fn tenant(keys: u64, overwrites: u64) -> (Rig, SmallRng) {
    let config = Config {
        min_segment_bytes: SEGMENT_BYTES,
        max_segment_bytes: SEGMENT_BYTES,
        busy_window: std::time::Duration::ZERO,
        ..Config::default()
    };
    let (mut rig, mut rng) = (Rig::seeded(config, 1), SmallRng::seed_from_u64(1));
    let all = Vec::from_iter((0..keys).chain((0..overwrites).map(|_| rng.random_range(0..keys))));
    for some in all.chunks(500) {
        write(&mut rig, &mut rng, some.iter().copied());
        rig.settle(false);
    }
    rig.settle(true);
    write(&mut rig, &mut rng, 0..32);
    (rig, rng)
}

/// What `work` reads in a new process.
fn reads_of(rig: &Rig, work: impl FnOnce(&Folder)) -> (u64, u64) {
    let Counts { reads, read_bytes, .. } = rig.disk.counts();
    work(&folder(&store(&rig.disk, &rig.config)));
    (rig.disk.counts().reads - reads, rig.disk.counts().read_bytes - read_bytes)
}

/// The stamps of the commits beyond `version`, as the examination and the search before a fence each find them.
fn later_stamps(folder: &Folder, version: Version) -> [Vec<u64>; 2] {
    let endings = folder.unexamined_endings(&version, &[]).unwrap();
    let (stamps, is_unread) = folder.stamps_beyond(&head(version)).unwrap();
    assert!(endings.are_all_read && !is_unread);
    let ends = endings.commits.iter().filter(|(commit, _)| commit.number > version.number);
    [ends.map(|it| it.1.published).collect(), stamps.iter().map(|it| it.1.published).collect()]
}

/// B2070.
#[test]
fn a_restart_reads_no_more_at_ten_times_the_size_or_the_age() {
    for (keys, overwrites) in [(2000, 0), (20_000, 0), (2000, 18_000)] {
        let (rig, _) = tenant(keys, overwrites);
        let (reads, bytes) = reads_of(&rig, |folder| {
            assert_eq!(later_stamps(folder, rig.anchored), [[], []]);
            folder.open(&rig.anchored).unwrap();
        });
        let files = segment_files(&rig.disk).len();
        println!("{keys} keys and {overwrites} overwrites in {files} files: {reads} reads of {bytes} bytes");
        assert!(files as u64 >= keys * VALUE_BYTES as u64 / SEGMENT_BYTES);
        assert!(reads <= 16 && bytes <= 4 * SEGMENT_BYTES, "{reads} reads of {bytes} bytes");
    }
}

/// B2070. The checkpoint is too far back to be worth reading, so each segment is looked into.
#[test]
fn a_mirror_reads_little_of_a_long_tail() {
    let (mut rig, mut rng) = (Rig::seeded(Config::default(), 1), SmallRng::seed_from_u64(1));
    write(&mut rig, &mut rng, 0..20_000);
    let (_, bytes) = reads_of(&rig, |folder| assert_eq!(later_stamps(folder, rig.anchored), [[], []]));
    let files = segment_files(&rig.disk).len() as u64;
    assert!(files * (160 << 10) < rig.disk.used_bytes() / 4);
    assert!(bytes <= files * (160 << 10), "{bytes} bytes of {files} files");
}

#[test]
fn commits_beyond_a_version_are_found_in_its_own_segment_and_in_later_ones() {
    let (mut rig, mut rng) = tenant(2000, 0);
    let anchored = rig.anchored;
    for (keys, segments) in [(1, 1), (150, 2)] {
        write(&mut rig, &mut rng, 0..keys);
        reads_of(&rig, |folder| {
            for stamps in later_stamps(folder, anchored) {
                assert_eq!((stamps.len(), stamps.iter().max()), (segments, Some(&(rig.anchored.number - 1))));
            }
        });
    }
}

/// The later version lists that segment, but not to its end.
#[test]
fn a_commit_that_a_fence_has_cut_off_is_still_examined() {
    let (mut rig, mut rng) = tenant(2000, 0);
    write(&mut rig, &mut rng, 32..64);
    let anchored = rig.anchored;
    write(&mut rig, &mut rng, 0..1);
    let cut_off = std::mem::replace(&mut rig.anchored, anchored);
    rig.reboot(u64::MAX);
    write(&mut rig, &mut rng, 100..200);
    rig.settle(true);
    reads_of(&rig, |folder| {
        let endings = folder.unexamined_endings(&rig.anchored, &[]).unwrap();
        assert_eq!(endings.commits, [(cut_off, stamp(anchored.number))]);
    });
}
