//! Archivers, prunings and readers on a slow store and a simulated clock: doubled, paused, and killed at any request.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{TryStreamExt, future::join_all};
use keelbox_chain::{
    Descriptor, Extent, Head, Point, Record, RunId, SegmentId, SigningKey, TenantId, Version,
};
use keelbox_enclave::admin::Reached;
use keelbox_region::Chunk;
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{
    Archive, Fault, Location, Retention, Shard, Terms, Verified,
    copy::{Copier, Owner},
    format::{Key, PackId},
    prune::Pruning,
};

const REPLY_BYTES: u64 = 6000;
/// It keeps every point for a second.
const BRIEF: Retention = Retention(Duration::from_secs(1));
const TERMS: Terms = Terms { shards: 1, fleet: b"", retention: BRIEF };

/// The one right content of a segment.
fn bytes_of(segment: SegmentId, offset: u64, len: u64) -> Vec<u8> {
    let (mut reader, mut bytes) =
        (blake3::Hasher::new().update(&segment.random).finalize_xof(), vec![0; len as usize]);
    reader.set_position(offset);
    reader.fill(&mut bytes);
    bytes
}

/// A region whose segments grow and are cleaned away between any two requests.
struct Tenant {
    key: Key,
    head: Head,
    signer: SigningKey,
    began: Instant,
    state: RefCell<(SmallRng, Vec<Extent>)>,
}

impl Tenant {
    fn new(number: u8, seed: u64) -> Self {
        let (key, signer): (Key, _) = (
            (format!("tenant-{number}").parse().unwrap(), TenantId([number; 16])),
            SigningKey::from_seed(&[number; 32]),
        );
        let descriptor = Descriptor {
            name: key.0.clone(),
            sealed_key: Default::default(),
            sealed_secret: Default::default(),
            public_key: signer.public_key(),
            quota_bytes: 1,
            owner: keelbox_chain::Owner {
                host: "host".parse().unwrap(),
                address: String::new(),
                run: RunId::default(),
            },
            mirrors: Vec::new(),
            former: Vec::new(),
            placement: Default::default(),
            grants: Default::default(),
            origin: None,
        };
        let head = Head::start(Record::create(key.1, descriptor, [0; 16], &signer)).unwrap();
        let state = RefCell::new((SmallRng::seed_from_u64(seed << 8 | u64::from(number)), Vec::new()));
        Self { key, head, signer, began: Instant::now(), state }
    }

    fn now(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn write(&self) -> Vec<Extent> {
        let (rng, needs) = &mut *self.state.borrow_mut();
        if needs.is_empty() || rng.random_ratio(1, 4) {
            needs.push(Extent {
                segment: SegmentId::new(1, rng.random(), false),
                len: rng.random_range(0..9000),
            });
        }
        needs.last_mut().unwrap().len += rng.random_range(16..2000);
        if needs.len() > 4 {
            needs.remove(rng.random_range(1..4));
        }
        needs.clone()
    }
}

impl Owner for &Tenant {
    async fn copy(&self, _: &Key, have: Vec<Extent>) -> Result<(Vec<Chunk>, Reached)> {
        sleep(Duration::from_millis(1)).await;
        let (needs, mut room, mut chunks, mut part) = (self.write(), REPLY_BYTES, Vec::new(), Vec::new());
        for &Extent { segment, len } in &needs {
            let offset = have.iter().find(|it| it.segment == segment).map_or(0, |it| it.len);
            let more = (len - offset).min(room);
            room -= more;
            chunks.extend((more > 0).then(|| Chunk {
                segment,
                offset,
                bytes: bytes_of(segment, offset, more).into(),
            }));
            part.push(Extent { segment, len: offset + more });
        }
        let point =
            || Point::sign(self.head.clone(), Version::EMPTY, needs.clone(), [self.now(); 2], &self.signer);
        Ok((chunks, if part == needs { Reached::Point(Box::new(point())) } else { Reached::Part(part) }))
    }
}

async fn new_archive() -> Archive {
    Archive::unread(Arc::new(InMemory::new())).create(&TERMS, [1; 16]).await.unwrap()
}

fn slow(archive: &Archive, millis: u64) -> Archive {
    let wait = Duration::from_millis(millis);
    let waits = ThrottleConfig {
        wait_delete_per_call: wait,
        wait_get_per_call: wait,
        wait_list_per_call: wait,
        wait_put_per_call: wait,
        ..Default::default()
    };
    Archive { store: Arc::new(ThrottledStore::new(archive.store.clone(), waits)), ..archive.clone() }
}

/// Gives the time of each point that it has committed.
async fn round(shard: &mut Shard, tenants: &[Tenant], millis: u64) -> Result<Vec<(Key, u64)>, Fault> {
    shard.catch_up().await?;
    let (calls, mut draft) = (Semaphore::new(2), shard.draft());
    let copier = Copier { calls: &calls, until: Instant::now() + Duration::from_millis(millis) };
    copier.copy_all(shard, &mut draft, tenants.iter().map(|it| (&it.key, it)).collect()).await?;
    let made = draft
        .changes
        .iter()
        .filter_map(|(key, entry)| Some((key.clone(), entry.as_ref()?.newest?.1)))
        .collect();
    shard.commit(draft).await.map(|_| made)
}

async fn prune(shard: &mut Shard, now: u64) {
    shard.refresh().await.unwrap();
    let mut pruning = Pruning::begin(shard, Some((BRIEF, now))).await.unwrap();
    while !pruning.step(shard, Instant::now()).await.unwrap() {}
}

/// Checks that the point's chunks are the right bytes, and leave no gap.
async fn read_back(found: &crate::Found, point: &Point) -> Result<()> {
    let (mut chunks, mut lens) = (found.contents(point)?.chunks, BTreeMap::new());
    while let Some(chunk) = chunks.try_next().await? {
        let len = lens.entry(chunk.segment).or_insert(0);
        assert!(
            chunk.offset <= *len
                && chunk.bytes == bytes_of(chunk.segment, chunk.offset, chunk.bytes.len() as u64)
        );
        *len = chunk.end().max(*len);
    }
    assert!(point.needs.iter().all(|need| lens[&need.segment] >= need.len));
    Ok(())
}

/// Gives the points, all of which are whole.
async fn check(archive: &Archive, tenant: &Tenant) -> Vec<Point> {
    let found = archive.shard(0).await.unwrap().find(&tenant.key.0).await.unwrap();
    for point in found.points() {
        read_back(&found, point).await.unwrap();
    }
    found.points().into_iter().cloned().collect()
}

async fn objects(archive: &Archive) -> BTreeMap<object_store::path::Path, bytes::Bytes> {
    let read = async |it: object_store::ObjectMeta| {
        Ok((it.location.clone(), archive.store.get(&it.location).await?.bytes().await?))
    };
    archive.store.list(None).and_then(read).try_collect().await.unwrap()
}

/// One archiver's life, in which it is often paused or killed.
async fn archive_badly(archive: &Archive, tenants: &[Tenant], seed: u64, made: &RefCell<Vec<(Key, u64)>>) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    for _ in 0..6 {
        let (mut shard, mut pruning) = (Shard::unread(&slow(archive, rng.random_range(1..6)), 0), None);
        let (slice, thins) = (rng.random_range(0..30), seed % 4 < 2);
        let mut life = Box::pin(async {
            loop {
                let points = round(&mut shard, tenants, slice).await;
                made.borrow_mut().extend(points.unwrap_or_default());
                let thinning = thins.then(|| (BRIEF, tenants[0].now()));
                match &mut pruning {
                    None => pruning = Pruning::begin(&shard, thinning).await.ok(),
                    Some(running) => {
                        if matches!(
                            running.step(&mut shard, Instant::now() + Duration::from_millis(slice)).await,
                            Ok(true)
                        ) {
                            pruning = None;
                        }
                    }
                }
            }
        });
        for _ in 0..3 {
            let _ = timeout(Duration::from_millis(rng.random_range(0..200)), &mut life).await;
            sleep(Duration::from_millis(rng.random_range(0..200))).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn archivers_that_are_doubled_paused_and_killed_harm_no_point() {
    for seed in 0..40 {
        let (archive, made) = (new_archive().await, RefCell::default());
        let tenants = Vec::from_iter((0..3).map(|number| Tenant::new(number, seed)));
        let reader = async {
            loop {
                // It may read nothing while manifests change this quickly.
                let Ok(found) =
                    async { slow(&archive, 3).shard(0).await?.find(&tenants[0].key.0).await }.await
                else {
                    continue;
                };
                sleep(Duration::from_millis(400)).await;
                if let Some(point) = found.choose(None) {
                    read_back(&found, point).await.unwrap();
                }
            }
        };
        tokio::select! {
            _ = join_all([0, 1].map(|twin| archive_badly(&archive, &tenants, 2 * seed + twin, &made))) => {}
            () = reader => {}
        }
        let (made, mut needed) = (made.take(), 0);
        assert!(made.len() > 30, "seed {seed} made {} points", made.len());
        for tenant in &tenants {
            let points = check(&archive, tenant).await;
            for (_, time) in made
                .iter()
                .filter(|(key, time)| *key == tenant.key && (seed % 2 == 1 || time + 1000 > tenant.now()))
            {
                assert!(
                    points.iter().any(|point| point.time == *time),
                    "seed {seed} has lost the point of {time}"
                );
            }
        }
        let mut shard = Shard::unread(&archive, 0);
        round(&mut shard, &tenants, 1000).await.unwrap();
        prune(&mut shard, u64::MAX / 2).await;
        for tenant in &tenants {
            let [point] = &check(&archive, tenant).await[..] else { panic!("seed {seed} keeps old points") };
            needed += point.bytes();
        }
        let stored: usize = objects(&archive).await.values().map(|bytes| bytes.len()).sum();
        assert!((stored as u64) < 2 * needed + 10_000, "seed {seed} keeps {stored} bytes for {needed}");
    }
}

#[tokio::test(start_paused = true)]
async fn forgetting_leaves_no_byte_even_of_thinned_points_and_can_be_killed() {
    for seed in 0..20 {
        let (archive, mut traces) = (new_archive().await, Vec::new());
        let tenants = Vec::from_iter((0..6).map(|number| Tenant::new(number, seed)));
        let (mut shard, gone) = (Shard::unread(&archive, 0), &tenants[0]);
        for turn in 1..=8 {
            round(&mut shard, &tenants, 1000).await.unwrap();
            traces.extend(gone.state.borrow().1.iter().map(|it| bytes_of(it.segment, it.len - 16, 16)));
            if turn % 3 == 0 {
                prune(&mut shard, u64::MAX / 2).await;
            }
        }
        traces.push(gone.signer.public_key().0[..16].to_vec());
        let before = join_all(tenants[1..].iter().map(|tenant| check(&archive, tenant))).await;
        let _ =
            timeout(Duration::from_millis(2 * seed), slow(&archive, 1).forget(&gone.key.0, Some(gone.key.1)))
                .await;
        let _ = archive.forget(&gone.key.0, Some(gone.key.1)).await;
        for bytes in objects(&archive).await.values() {
            assert!(!bytes.windows(16).any(|it| traces.iter().any(|trace| trace == it)), "seed {seed}");
        }
        assert_eq!(join_all(tenants[1..].iter().map(|tenant| check(&archive, tenant))).await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn one_change_among_many_tenants_costs_two_small_objects() {
    let (archive, tenants) =
        (new_archive().await, Vec::from_iter((0..=255).map(|number| Tenant::new(number, 0))));
    let mut shard = Shard::unread(&archive, 0);
    round(&mut shard, &tenants, 10_000).await.unwrap();
    let (count, whole_index, mut index_bytes) =
        (objects(&archive).await.len(), shard.manifest.runs[0].len, 0);
    for changed in tenants.chunks(1).take(100) {
        round(&mut shard, changed, 1000).await.unwrap();
        index_bytes += shard.manifest.runs.last().unwrap().len;
    }
    // Each manifest replaces the last.
    assert_eq!(objects(&archive).await.len(), count + 100);
    assert!(index_bytes / 100 < whole_index / 40, "{index_bytes} against {whole_index}");
    assert_eq!(archive.shard(0).await.unwrap().entries, shard.entries);
}

#[tokio::test(start_paused = true)]
async fn verifying_finds_any_object_that_is_damaged_cut_swapped_or_missing() {
    let (archive, tenants) = (new_archive().await, [Tenant::new(0, 0), Tenant::new(1, 0)]);
    for _ in 0..3 {
        round(&mut Shard::unread(&archive, 0), &tenants, 1000).await.unwrap();
    }
    let is_whole = async || {
        let (mut verified, opened) =
            (Verified::default(), Archive::open_in(archive.store.clone()).await.ok()??);
        opened.shard(0).await.ok()?.verify(None, &mut verified).await.ok()?;
        verified.faults.is_empty().then_some(verified.points)
    };
    let all = objects(&archive).await;
    for (path, good) in &all {
        let mut flipped = good.to_vec();
        flipped[good.len() / 8] ^= 1;
        let others = all.values().filter(|other| *other != good).cloned();
        for bad in [flipped.into(), good.slice(..good.len() / 2), good.slice(..0)].into_iter().chain(others) {
            archive.store.put(path, bad.into()).await.unwrap();
            assert_eq!(is_whole().await, None, "{path}");
        }
        archive.store.delete(path).await.unwrap();
        assert_eq!(is_whole().await, None, "{path}");
        archive.store.put(path, good.clone().into()).await.unwrap();
        assert_eq!(is_whole().await, Some(6));
    }
}

#[tokio::test]
async fn a_pruning_removes_what_a_kill_left_in_a_folder_and_nothing_else() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open_or_create(&Location::Folder(folder.path().into()), &TERMS, Duration::MAX)
        .await
        .unwrap();
    let mut shard = Shard::unread(&archive, 0);
    round(&mut shard, &[Tenant::new(0, 0)], 1000).await.unwrap();
    let file =
        |manifest, suffix| folder.path().join(format!("{}{suffix}", PackId { manifest, random: 7 }.path(0)));
    let files = [file(1, ""), file(1, "#1"), file(2, ""), file(2, "#1"), file(1, ".note")];
    files.iter().for_each(|file| std::fs::write(file, "x").unwrap());
    prune(&mut shard, 0).await;
    assert_eq!(files.map(|file| file.exists()), [false, false, true, true, true]);
}

#[tokio::test(start_paused = true)]
async fn what_another_archivers_pruning_has_deleted_is_not_called_damage() {
    let (archive, tenants) = (new_archive().await, [Tenant::new(0, 0)]);
    let mut other = archive.shard(0).await.unwrap();
    for _ in 0..8 {
        round(&mut other, &tenants, 100).await.unwrap();
    }
    let mut shard = other.clone();
    prune(&mut other, 1_000_000).await;
    for is_stale in [true, false] {
        let mut pruning = Pruning::begin(&shard, None).await.unwrap();
        let mut failures = vec![pruning.step(&mut shard, Instant::now()).await.unwrap_err().into()];
        assert!(crate::is_damage(&failures[0]));
        assert_eq!(shard.retract_stale_damage(&mut failures).await, is_stale);
        assert_eq!(Vec::from_iter(failures.iter().map(crate::is_damage)), [!is_stale]);
        // The second time, the loss is real.
        shard = other.clone();
        archive.delete(vec![shard.entries[&tenants[0].key].page.pack.path(0)]).await.unwrap();
    }
}

/// B829.
#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_at_any_request_of_a_round_keeps_what_it_had() {
    for (rounds_since, request) in (0..3).flat_map(|rounds| (0..20).map(move |request| (rounds, request))) {
        let (archive, tenants) = (new_archive().await, [Tenant::new(0, request)]);
        let mut shard = Shard::unread(&slow(&archive, 2), 0);
        round(&mut shard, &tenants, 1000).await.unwrap();
        let (snapshot, points) = (objects(&archive).await, check(&archive, &tenants[0]).await);
        for _ in 0..rounds_since {
            round(&mut shard, &tenants, 1000).await.unwrap();
        }
        let put_back = async {
            sleep(Duration::from_millis(2 * request)).await;
            archive.delete(objects(&archive).await.into_keys().collect()).await.unwrap();
            for (path, bytes) in snapshot {
                archive.store.put(&path, bytes.into()).await.unwrap();
            }
        };
        let _ = tokio::join!(round(&mut shard, &tenants, 1000), put_back);
        round(&mut shard, &tenants, 1000).await.unwrap();
        let after = check(&archive, &tenants[0]).await;
        assert!(after.len() > points.len() && after.starts_with(&points), "at request {request}");
    }
}

/// An owner whose next point has this `time` and `until`.
struct Dated<'a>(&'a Tenant, [u64; 2]);

impl Owner for Dated<'_> {
    async fn copy(&self, _: &Key, _: Vec<Extent>) -> Result<(Vec<Chunk>, Reached)> {
        let point = Point::sign(self.0.head.clone(), Version::EMPTY, Vec::new(), self.1, &self.0.signer);
        Ok((Vec::new(), Reached::Point(Box::new(point))))
    }
}

#[tokio::test]
async fn the_right_point_is_chosen_though_their_times_touch_or_overlap() {
    let (mut shard, tenant) = (new_archive().await.shard(0).await.unwrap(), Tenant::new(0, 0));
    // The third was made while the ledger was in doubt about the time.
    for times in [[100, 110], [110, 120], [200, 1200], [300, 310]] {
        let (copier, mut draft) =
            (Copier { calls: &Semaphore::new(1), until: Instant::now() }, shard.draft());
        copier.copy_all(&shard, &mut draft, vec![(&tenant.key, Dated(&tenant, times))]).await.unwrap();
        shard.commit(draft).await.unwrap();
    }
    let found = shard.find(&tenant.key.0).await.unwrap();
    let chosen = |at| found.choose(at).map(|point| point.time);
    assert_eq!([None, Some(99)].map(chosen), [Some(300), None]);
    for (at, time) in [(100, 100), (110, 100), (119, 100), (120, 110), (200, 200), (310, 300), (1200, 300)] {
        assert_eq!(chosen(Some(at)), Some(time), "at {at}");
    }
}

/// B1065.
#[tokio::test(start_paused = true)]
async fn a_kill_at_any_request_beside_a_lost_pack_costs_no_other_tenant_its_points() {
    for request in 0..20 {
        let (archive, tenants) = (new_archive().await, [Tenant::new(0, request), Tenant::new(1, request)]);
        let mut shard = Shard::unread(&slow(&archive, 2), 0);
        for tenant in tenants.chunks(1) {
            round(&mut shard, tenant, 1000).await.unwrap();
        }
        archive.delete(vec![shard.entries[&tenants[0].key].page.pack.path(0)]).await.unwrap();
        let _ = timeout(Duration::from_millis(2 * request), round(&mut shard, &tenants[1..], 1000)).await;
        let before = check(&archive, &tenants[1]).await;
        for _ in 0..2 {
            round(&mut Shard::unread(&archive, 0), &tenants[1..], 1000).await.unwrap();
        }
        let after = check(&archive, &tenants[1]).await;
        assert!(after.len() == before.len() + 2 && after.starts_with(&before), "at request {request}");
    }
}

/// B1066.
#[tokio::test(start_paused = true)]
async fn a_commit_counts_though_another_archiver_catches_up_at_any_request_of_it() {
    let (archive, tenants) = (new_archive().await, [Tenant::new(0, 0)]);
    let (mut shard, mut other) = (Shard::unread(&slow(&archive, 2), 0), Shard::unread(&archive, 0));
    for millis in 0..40 {
        let catch_up = async {
            sleep(Duration::from_millis(millis)).await;
            other.catch_up().await
        };
        tokio::try_join!(round(&mut shard, &tenants, 1000), catch_up).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn thinning_between_kept_points_leaves_those_whole_though_it_is_killed() {
    const HOUR: u64 = 3_600_000;
    for seed in 0..10 {
        let (archive, tenants) = (new_archive().await, [Tenant::new(0, seed), Tenant::new(1, seed)]);
        let (rng, mut made) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..32 {
            let mut shard = Shard::unread(&slow(&archive, 1), 0);
            made.extend(round(&mut shard, &tenants, 1000).await.unwrap());
            let prune = async {
                let thinning = (Retention(Duration::from_millis(24 * HOUR)), tenants[0].now());
                let mut pruning = Pruning::begin(&shard, Some(thinning)).await.unwrap();
                while !pruning.step(&mut shard, Instant::now()).await.unwrap() {}
            };
            let _ = timeout(Duration::from_millis(rng.random_range(0..60)), prune).await;
            sleep(Duration::from_millis(HOUR / 4)).await;
        }
        for tenant in &tenants {
            let kept = Vec::from_iter(check(&archive, tenant).await.iter().map(|point| point.time));
            let own = made.iter().filter(|(key, _)| *key == tenant.key);
            let last_of_each_hour = BTreeMap::from_iter(own.map(|(_, time)| (time / HOUR, time)));
            assert!(kept.len() < 24 && last_of_each_hour.values().all(|it| kept.contains(it)), "{kept:?}");
        }
    }
}
