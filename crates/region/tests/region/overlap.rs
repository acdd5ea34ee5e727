//! Two commits whose syncs are under way at once.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::Version;
use keelbox_machine::{Overlap, memory::Faults};
use keelbox_region::{Config, Error};
use tokio::time::Instant;

use crate::rig::{Rig, read_back};

/// Holds one commit's sync back until the next commit's has succeeded, and then lets it meet `faults`.
fn overtake(rig: &mut Rig, faults: Faults) -> ([Result<(), Error>; 2], Version) {
    rig.put("old", Bytes::from("0"));
    rig.commit();
    let [first, second] = ["first", "second"].map(|key| {
        rig.put(key, Bytes::from(key));
        rig.region.seal().unwrap()
    });
    let (overlap, began) = (Arc::new(Overlap::allowed()), Instant::now());
    overlap.begin().unwrap().sync(|| thread::sleep(Duration::from_millis(2)));
    let (gap, append, version) = (began.elapsed(), overlap.begin().unwrap(), second.version);

    let overtaking = Arc::new(Mutex::new(None));
    let (region, started, first_thread) = (rig.region.clone(), overtaking.clone(), thread::current().id());
    rig.disk.before_each_step(move |disk, _| {
        if thread::current().id() != first_thread || started.lock().unwrap().is_some() {
            return;
        }
        thread::sleep(gap);
        // Only once the first commit has reached its sync.
        let Ok(append) = overlap.begin() else { return };
        let (region, second, syncs) = (region.clone(), second.clone(), disk.counts().syncs);
        *started.lock().unwrap() = Some(thread::spawn(move || region.persist_as(append, &[second])));
        while disk.counts().syncs == syncs {
            thread::yield_now();
        }
        disk.set_faults(faults);
    });
    let first = rig.region.persist_as(append, &[first]);
    rig.disk.before_each_step(|_, _| ());
    let second = overtaking.lock().unwrap().take().expect("the syncs overlapped").join().unwrap();
    ([first, second], version)
}

#[test]
fn a_commit_that_overtakes_another_is_durable_with_it() {
    let mut rig = Rig::new(Config::default());
    let (outcomes, version) = overtake(&mut rig, Faults::default());
    assert_eq!(outcomes, [Ok(()), Ok(())]);
    rig.disk.power_cut(keelbox_machine::memory::Loss::All);
    assert_eq!(read_back(&rig.disk, &rig.config, &version).unwrap(), rig.expected);
}

#[test]
fn a_commit_fails_with_the_one_before_it_though_its_own_sync_succeeded() {
    let (outcomes, _) = overtake(&mut Rig::new(Config::default()), Faults { sync: 1.0, ..Faults::default() });
    assert!(matches!(outcomes, [Err(Error::Io(_)), Err(Error::Io(_))]), "{outcomes:?}");
}
