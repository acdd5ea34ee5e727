//! How a chore holds writers back. Time is counted in the chore's steps.

use std::{ops::Range, time::Duration};

use keelbox_region::{Chore, Config};

use crate::rig::Rig;

/// Writers are a little quicker than chores can follow for long.
const WRITES_PER_STEP: u64 = 100;

/// Writes scattered keys as fast as they are taken. Returns the count of writes after each step.
fn load(rig: &mut Rig, numbers: Range<u64>) -> Vec<u64> {
    let (mut counts, mut count, mut chore) = (Vec::new(), numbers.start, None::<Chore>);
    while count < numbers.end || chore.is_some() {
        if count < numbers.end && !rig.region.holds_writers() {
            for number in count..count + WRITES_PER_STEP {
                let key = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                rig.put(&format!("{key:032x}"), vec![0; 100].into());
            }
            count += WRITES_PER_STEP;
        }
        rig.commit();
        rig.shipped.clear();
        chore = chore.or_else(|| rig.region.chore(false));
        if let Some(done) = chore.take_if(|chore| chore.step().unwrap().done) {
            rig.region.finish(done);
        }
        counts.extend((count < numbers.end).then_some(count - numbers.start));
    }
    counts
}

#[test]
fn a_bulk_load_into_a_large_tenant_never_slows_to_half_of_its_mean() {
    let mut rig = Rig::new(Config {
        unfolded_bytes: 4 << 20,
        checkpoint_bytes: 4 << 20,
        step_bytes: 32 << 10,
        busy_window: Duration::ZERO,
        ..Config::default()
    });
    load(&mut rig, 0..200_000);
    // After a lull, the last chores say nothing of how long the next will take.
    for number in 0..20 {
        rig.put(&format!("lull {number}"), vec![0; 100].into());
        rig.settle(true);
    }
    let counts = load(&mut rig, 200_000..300_000);
    // About a third of a chore.
    let window = 60;
    let mean = counts[counts.len() - 1] * window as u64 / counts.len() as u64;
    let least = counts.windows(window + 1).map(|counts| counts[window] - counts[0]).min().unwrap();
    assert!(2 * least >= mean, "{least} against {mean}");
    rig.settle(true);
    rig.assert_intact();
}
