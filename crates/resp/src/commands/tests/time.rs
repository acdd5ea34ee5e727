//! No key expires within a transaction, whatever others learn meanwhile.

use std::cell::Cell;

use keelbox_region::{Allowance, Config, Pins, Time, Txn};

use super::Rig;
use crate::keyspace::{Agenda, Bookmarks, Expiry, Keyspace, Moment, Result, Stop, Wait};

impl Rig {
    /// Runs `body` as long work, which lets go of the region's lock between its lookups.
    fn at<T>(&self, heard: u64, ticket: u64, body: impl Fn(&mut Keyspace) -> Result<T>) -> T {
        let moment = Moment { now: None, doubt_millis: 0, is_swept: false, ticket };
        let body = |txn: &mut Txn| {
            txn.set_time(Time { heard, now: None });
            txn.allow(Allowance { work: u64::MAX, memory: None, is_alone: true });
            let mut keys = Keyspace::new(txn, &self.timeline, moment);
            keys.margin_millis = Some(0);
            body(&mut keys).map_err(|stop| match stop {
                Stop::Region(error) => error,
                _ => panic!("it waits or fails"),
            })
        };
        self.region.transact(&Pins::default(), &body).unwrap().value
    }

    /// Whether the key exists before and after something happens, once, amid a transaction.
    fn looks_around(&self, heard: u64, event: impl Fn()) -> [bool; 2] {
        let has_happened = Cell::new(false);
        self.at(heard, self.timeline.ticket(), |keys| {
            let before = exists(keys)?;
            keys.txn.spend(0)?;
            if !has_happened.replace(true) {
                event();
            }
            Ok([before, exists(keys)?])
        })
    }
}

fn exists(keys: &mut Keyspace) -> Result<bool> {
    Ok(keys.find(b"k")?.is_some())
}

fn set_for_a_second(keys: &mut Keyspace) -> Result<()> {
    let expiry = keys.lifetime(1000)?;
    keys.set(b"k", "v".into(), expiry)
}

/// B818
#[tokio::test]
async fn a_transaction_that_has_waited_gives_its_key_a_whole_lifetime() {
    let rig = Rig::new(Config::default()).await;
    let ticket = rig.timeline.ticket();
    rig.timeline.note(rig.timeline.ticket(), 1000);
    assert!(rig.at(5000, ticket, |keys| set_for_a_second(keys).and_then(|()| exists(keys))));
    assert_eq!([6000, 6001].map(|heard| rig.at(heard, rig.timeline.ticket(), exists)), [true, false]);
}

/// B818
#[tokio::test]
async fn a_start_that_is_learned_amid_a_transaction_expires_no_key_there() {
    let rig = Rig::new(Config::default()).await;
    let ticket = rig.timeline.ticket();
    rig.at(1000, ticket, set_for_a_second);
    assert_eq!(rig.looks_around(5000, || rig.timeline.note(ticket, 1000)), [true, true]);
}

/// B819
#[tokio::test]
async fn a_transaction_starts_over_if_a_tally_hides_its_key() {
    let rig = Rig::new(Config::default()).await;
    rig.at(0, rig.timeline.ticket(), |keys| keys.set(b"k", "v".into(), Expiry::At(2000)));
    let tally = || assert!(rig.at(3000, rig.timeline.ticket(), |keys| Ok(keys.txn.tally_expired()?)));
    assert_eq!(rig.looks_around(1000, tally), [false, false]);
}

/// B1320
#[tokio::test]
async fn a_key_that_ends_after_the_time_that_was_told_is_alive() {
    let rig = Rig::new(Config::default()).await;
    rig.at(3000, rig.timeline.ticket(), |keys| Ok(keys.txn.count_expired()?));
    let told_and_found = rig.at(1000, rig.timeline.ticket(), |keys| {
        let micros = match keys.tell_micros() {
            Err(Stop::Wait(Wait::Nothing)) => keys.tell_micros(),
            told => told,
        }?;
        keys.set(b"k", "v".into(), Expiry::At(micros / 1000 + 2))?;
        Ok((micros, exists(keys)?))
    });
    assert_eq!(told_and_found, (3_000_000, true));
}

/// B1620
#[tokio::test]
async fn no_time_is_told_from_before_the_end_of_a_key_that_has_been_deleted() {
    let deletions: [fn(&mut Keyspace) -> Result<()>; 2] = [
        |keys| keys.tidy(Agenda::EVERYTHING, &mut Bookmarks::default(), 10).map(drop),
        |keys| keys.set(b"k", "v".into(), Expiry::At(2000)),
    ];
    for delete in deletions {
        let rig = Rig::new(Config::default()).await;
        rig.at(0, rig.timeline.ticket(), |keys| keys.set(b"k", "v".into(), Expiry::At(2000)));
        rig.at(3000, rig.timeline.ticket(), delete);
        let told_and_found = rig.at(1000, rig.timeline.ticket(), |keys| {
            Ok((keys.tell_millis().or_else(|_| keys.tell_millis())?, exists(keys)?))
        });
        assert_eq!(told_and_found, (3000, false));
    }
}

/// B1807
#[tokio::test]
async fn a_read_deletes_no_members_of_the_collections_that_it_finds_expired() {
    const KEYS: usize = 100;
    // A crash could bring them back at the first time, and not at the second.
    for (heard, most_entries) in [(3000, 4 * KEYS), (20_000, 0)] {
        let rig = Rig::new(Config::default()).await;
        let ticket = rig.timeline.ticket();
        for key in (0..KEYS).map(|it| it.to_string()) {
            rig.run(&format!("RPUSH {key}{}", " x".repeat(50)));
            rig.at(1000, ticket, |keys| {
                let (meta, expiry) = (keys.meta(key.as_bytes())?, keys.lifetime(1000)?);
                keys.expire(key.as_bytes(), meta, expiry)
            });
        }
        rig.timeline.note(ticket, 1000);
        let ticket = rig.timeline.ticket();
        let moment = Moment { now: Some(heard), doubt_millis: 0, is_swept: false, ticket };
        let count = |txn: &mut Txn| {
            txn.set_time(Time { heard, now: None });
            let mut keys = Keyspace::new(txn, &rig.timeline, moment);
            keys.is_reading = true;
            Ok((keys.count().ok(), txn.written_entries()))
        };
        let (counts, entries) = rig.region.transact(&Pins::default(), &count).unwrap().value;
        assert!(counts == Some((0, 0)) && entries <= most_entries, "{counts:?} {entries}");
        let tidy = |keys: &mut Keyspace| keys.tidy(Agenda::EVERYTHING, &mut Bookmarks::default(), 1000);
        while rig.at(heard, ticket, tidy) {}
        assert_eq!(rig.used_bytes(), 8, "only the count of collections is left");
    }
}
