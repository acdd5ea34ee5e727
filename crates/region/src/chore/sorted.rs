//! A tail's entries in key order, with only the newest for each key.

use bytes::Bytes;

use crate::{format::entry, region::tail::Position};

pub fn newest_in_order(runs: &[Bytes]) -> Vec<Position> {
    let all = || runs.iter().zip(0..).flat_map(|(bytes, run)| entry::entries(bytes).map(move |it| (run, it)));
    let common = all().map(|(_, (_, entry))| entry.key).reduce(|common, key| {
        if key.starts_with(common) {
            common
        } else {
            &common[..common.iter().zip(key).take_while(|(a, b)| a == b).count()]
        }
    });
    let skip = common.map_or(0, <[u8]>::len);
    // Keys lie all over memory, so most comparisons are settled by a copy of the first bytes in which they differ.
    let summarise = |(run, (at, entry)): (u32, (u32, entry::Entry<'_>))| {
        let (rest, mut start) = (&entry.key[skip..], [0; 16]);
        let len = rest.len().min(15);
        start[..len].copy_from_slice(&rest[..len]);
        start[15] = rest.len().min(16) as u8;
        let start = u128::from_be_bytes(start);
        (((start >> 64) as u64, start as u64), Position { run, at })
    };
    let mut items: Vec<_> = all().map(summarise).collect();
    items.sort_unstable_by_key(|&(start, _)| start);
    let mut sorted = Vec::with_capacity(items.len());
    for alike in items.chunk_by_mut(|a, b| a.0 == b.0) {
        let is_whole_key = (alike[0].0.1 as u8) < 16;
        if is_whole_key || alike.len() == 1 {
            sorted.extend(alike.iter().map(|&(_, position)| position).max());
        } else {
            let key = |&(_, position): &(_, Position)| position.entry(runs).key;
            alike.sort_unstable_by(|a, b| key(a).cmp(key(b)).then(b.1.cmp(&a.1)));
            sorted.extend(alike.chunk_by(|a, b| key(a) == key(b)).map(|same| same[0].1));
        }
    }
    sorted
}
