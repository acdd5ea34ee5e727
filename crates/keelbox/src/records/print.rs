//! Telling whether a source has been written to, by what two readings of it found.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::{Duration, Instant},
};

use super::{kind::Kind, server::Word};

/// How far the source's clock may drift from this machine's between the readings.
const DRIFT: Duration = Duration::from_secs(2);

/// What was read of one key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Print {
    /// The hashes of its database and name, and of its type and value.
    pub name: u64,
    pub value: u64,
    /// The earliest and the latest moment at which its lifetime may end.
    pub ends: Option<[Instant; 2]>,
}

pub fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The members of a key. Neither the size of its pages counts, nor a scan's order and repeats.
#[derive(Default)]
pub struct Members(Vec<u64>);

impl Members {
    pub fn add(&mut self, kind: Kind, words: &[Word]) -> &mut Self {
        for member in words.chunks(kind.words_per_member()) {
            self.0.push(hash_of((member, (kind == Kind::List).then_some(self.0.len()))));
        }
        self
    }

    pub fn finish(&mut self) -> u64 {
        self.0.sort_unstable();
        self.0.dedup();
        hash_of(&self.0)
    }
}

/// Whether two readings differ only in keys that have expired by now.
pub fn agree(mut first: Vec<Print>, mut second: Vec<Print>) -> bool {
    let now = Instant::now();
    let has_expired = |it: &Print| it.ends.is_some_and(|[earliest, _]| earliest <= now + DRIFT);
    let are_alike = |a: &Print, b: &Print| match (a.ends, b.ends) {
        _ if a.value != b.value => false,
        (Some(a), Some(b)) => a[0].max(b[0]) <= a[1].min(b[1]) + DRIFT,
        (a, b) => a == b,
    };
    first.sort_unstable();
    second.sort_unstable();
    [(&first, &second), (&second, &first)].iter().all(|(these, those)| {
        these.iter().all(|this| {
            let that = those.binary_search_by_key(&this.name, |it| it.name);
            has_expired(this) || that.is_ok_and(|that| are_alike(this, &those[that]))
        })
    })
}
