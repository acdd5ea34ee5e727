//! An answer holds in the version that it rests on and in every later one, and rests on no write that it did not see.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelbox_region::{Config, Error, Space, Txn};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{Rig, transact};

const KEYS: u8 = 24;
/// A key with this value counts as missing, as one that has expired does.
const EXPIRED: u8 = 0;

type Alive = BTreeMap<u8, u8>;

fn get(txn: &mut Txn, key: u8) -> Result<Option<u8>, Error> {
    Ok(txn.get(Space::Records, &[key])?.map(|value| value[0]))
}

fn alive_between(txn: &mut Txn, from: u8, to: u8) -> Result<Alive, Error> {
    let rows = txn.scan_range(Space::Records, &[from], Some(&[to]), usize::MAX)?;
    let rows = rows.iter().map(|(key, value)| Ok((key[0], txn.read(value)?[0])));
    rows.filter(|row| !matches!(row, Ok((_, EXPIRED)))).collect()
}

#[test]
fn an_answer_holds_from_its_basis_on() {
    let mut tidied_unseen = 0;
    for seed in 0..40 {
        let (rng, rig) = (&mut SmallRng::seed_from_u64(seed), Rig::seeded(Config::default(), seed));
        // What each version has, and last the open commit.
        let mut versions = vec![Alive::new(); 2];
        let (mut written_in, mut deleted_in, mut folded) = ([0; KEYS as usize], [0; KEYS as usize], 0);
        for _ in 0..600 {
            let (key, open) = (rng.random_range(0..KEYS), versions.len() - 1);
            let read = match rng.random_range(0..20) {
                0..4 => {
                    let value = rng.random_range(0..3);
                    transact(&rig.region, |txn| txn.put(Space::Records, &[key], Bytes::from(vec![value])))
                        .unwrap();
                    versions[open].insert(key, value);
                    versions[open].retain(|_, value| *value != EXPIRED);
                    written_in[usize::from(key)] = open as u64;
                    continue;
                }
                4..6 => {
                    if transact(&rig.region, |txn| txn.delete(Space::Records, &[key])).unwrap().wrote {
                        versions[open].remove(&key);
                        written_in[usize::from(key)] = open as u64;
                    }
                    continue;
                }
                6..10 => {
                    let tidy = |txn: &mut Txn| {
                        txn.set_tidying(true);
                        Ok(get(txn, key)? == Some(EXPIRED) && txn.delete(Space::Records, &[key])?)
                    };
                    if transact(&rig.region, tidy).unwrap().value {
                        deleted_in[usize::from(key)] = open as u64;
                    }
                    continue;
                }
                10..12 => {
                    if let Some(sealed) = rig.region.seal() {
                        rig.region.persist(&[sealed]).unwrap();
                        versions.push(versions[open].clone());
                    }
                    if let Some(mut chore) = rng.random_ratio(1, 8).then(|| rig.region.chore(true)).flatten()
                    {
                        while !chore.step().unwrap().done {}
                        folded = chore.folded();
                        rig.region.finish(chore);
                    }
                    continue;
                }
                12..16 => key..key + 1,
                _ => key..rng.random_range(key + 1..=KEYS),
            };
            let look = |txn: &mut Txn| match read.len() {
                1 => Ok(Alive::from_iter(get(txn, key)?.filter(|it| *it != EXPIRED).map(|it| (key, it)))),
                _ => alive_between(txn, read.start, read.end),
            };
            let answer = transact(&rig.region, look).unwrap();
            for version in &versions[answer.basis as usize..] {
                assert!(version.range(read.clone()).eq(&answer.value), "seed {seed}");
            }
            let needed = read.clone().map(|key| written_in[usize::from(key)]).fold(folded, u64::max);
            assert!(answer.basis <= needed, "seed {seed}");
            tidied_unseen += usize::from(answer.basis < deleted_in[usize::from(key)]);
        }
    }
    assert!(tidied_unseen > 100, "{tidied_unseen}");
}

#[test]
fn a_count_rests_on_its_own_space_and_an_emptied_space_is_looked_into() {
    let mut rig = Rig::new(Config::default());
    transact(&rig.region, |txn| txn.put(Space::KeyMeta, b"a", Bytes::new())).unwrap();
    rig.settle(true);
    let emptied = transact(&rig.region, |txn| txn.delete(Space::KeyMeta, b"a")).unwrap().basis;
    let count = |space| transact(&rig.region, |txn| txn.count(space)).unwrap().basis;
    assert!(count(Space::KeyMeta) == emptied && count(Space::Files) < emptied);
    let bounds = transact(&rig.region, |txn| Ok(txn.count_bounds([Space::KeyMeta, Space::Files]))).unwrap();
    assert!(bounds.value == [1, 0] && bounds.basis < emptied);
}
