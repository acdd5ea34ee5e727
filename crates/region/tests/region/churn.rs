//! A tenant of short records that is overwritten as fast as it takes them. Time is counted in the chore's steps.

use bytes::Bytes;
use keelbox_region::{Chore, Config};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::Rig;

const KEYS: u64 = 100_000;
const WRITES_PER_STEP: u64 = 100;

fn key(number: u64) -> String {
    format!("bench:00000000:{number:016}")
}

/// The clock stands still, so the tenant stays busy.
#[tokio::test(start_paused = true)]
async fn heavy_overwrites_keep_within_half_again_the_fresh_size_and_never_stop_the_writers() {
    // The defaults, for a tenant a hundred times smaller than 1.25 GB.
    let mut rig = Rig::new(Config {
        unfolded_bytes: 2700 << 10,
        busy_bytes: 2700 << 10,
        min_segment_bytes: 16 << 10,
        max_segment_bytes: 670 << 10,
        checkpoint_bytes: 16 << 10,
        step_bytes: 64 << 10,
        node_bytes: 2048,
        ..Config::default()
    });
    for number in 0..KEYS {
        rig.put(&key(number), vec![0; 100].into());
        if number % 1000 == 0 {
            rig.settle(false);
        }
    }
    rig.settle(true);
    let (fresh_bytes, before) = (rig.disk.used_bytes(), rig.disk.counts().written_bytes);
    let (mut rng, mut chore) = (SmallRng::seed_from_u64(0), None::<Chore>);
    let (mut counts, mut count, mut peak_bytes) = (Vec::new(), 0, 0);
    while count < 2 * KEYS || chore.is_some() {
        if count < 2 * KEYS && !rig.region.holds_writers() {
            let value = Bytes::from(format!("{count:0100}"));
            (0..WRITES_PER_STEP).for_each(|_| rig.put(&key(rng.random_range(0..KEYS)), value.clone()));
            count += WRITES_PER_STEP;
        }
        rig.commit();
        rig.shipped.clear();
        chore = chore.or_else(|| rig.region.chore(false));
        if let Some(done) = chore.take_if(|chore| chore.step().unwrap().done) {
            rig.region.finish(done);
        }
        peak_bytes = peak_bytes.max(rig.disk.used_bytes());
        counts.extend((count < 2 * KEYS).then_some(count));
    }
    assert!(2 * peak_bytes <= 3 * fresh_bytes, "{peak_bytes} against {fresh_bytes}");
    let bytes_each = (rig.disk.counts().written_bytes - before) / count;
    assert!(bytes_each < 1400, "{bytes_each}");
    let longest_wait = counts.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
    assert!(longest_wait < 50, "{longest_wait} steps");
    rig.commit();
    rig.assert_intact();
}
