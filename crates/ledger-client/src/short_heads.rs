//! Heads without the fences that their reader has already. No I/O.
//!
//! A fence is most of a head, and a host that starts has saved nearly all of those that it reads. It names them by their
//! hashes, so what it puts together is exactly the leader's head, whatever it has saved.

use std::collections::BTreeMap;

use keelbox_chain::{Digest, Head, Record};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortHeads(Vec<ShortHead>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ShortHead {
    fence: ShortFence,
    /// `None` if that is the fence.
    last: Option<Record>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum ShortFence {
    /// Its place among those that the reader has named.
    Known(usize),
    Whole(Record),
}

impl ShortHeads {
    pub fn new(heads: impl IntoIterator<Item = Head>, known: &[Digest]) -> Self {
        let places: BTreeMap<_, _> = known.iter().zip(0..).collect();
        let shorten = |Head { fence, last }| ShortHead {
            last: (last != fence).then_some(last),
            fence: places.get(&fence.hash()).map_or(ShortFence::Whole(fence), |&at| ShortFence::Known(at)),
        };
        Self(heads.into_iter().map(shorten).collect())
    }

    /// `None` unless they were made for the hashes of these fences.
    pub fn complete(&self, known: &[Record]) -> Option<Vec<Head>> {
        let complete = |ShortHead { fence, last }: &ShortHead| {
            let fence = match fence {
                ShortFence::Known(at) => known.get(*at)?,
                ShortFence::Whole(fence) => fence,
            };
            Head::join(fence.clone(), last.as_ref().unwrap_or(fence).clone()).ok()
        };
        self.0.iter().map(complete).collect()
    }
}
