//! What a shard's manifest was built on. A number above the ledger's counter proves nothing by itself: an old copy can get
//! there by commits that the ledger never heard of.

use serde::{Deserialize, Serialize};

use super::ShardCounter;

/// The manifests before one, oldest first, back to a counter that the ledger has had. It is empty until the shard has
/// been written at level 9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(Vec<ShardCounter>);

impl Ancestry {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the manifest `own`, which has this ancestry, is `known` or was built on it.
    pub(super) fn passes_through(&self, own: ShardCounter, known: ShardCounter) -> bool {
        match self.0.first() {
            // Level 8 kept no digest, but none of its manifests had an ancestry.
            _ if own.number == known.number => {
                own.has_reached(known) && own.has_ancestry == known.has_ancestry
            }
            _ if own.number < known.number => false,
            None => !known.has_ancestry,
            // A group that was down, or has been rewound, has an earlier counter than the writer was judged by.
            Some(oldest) if known.number < oldest.number => oldest.has_ancestry || !known.has_ancestry,
            Some(_) => self.0.iter().any(|it| it.number == known.number && self.passes_through(*it, known)),
        }
    }

    /// That of the manifest after `own`. Only a writer that has read the ledger's counter, as `known`, can shorten an
    /// ancestry. Another begins one by giving `own`.
    pub fn after(&self, own: ShardCounter, known: Option<ShardCounter>) -> Self {
        let mut next = self.0.clone();
        match known.filter(|known| self.passes_through(own, *known)) {
            None if self.is_empty() => return Self::default(),
            None => {}
            Some(known) if self.is_empty() => next.extend((known.number < own.number).then_some(known)),
            Some(known) => next.retain(|it| it.number >= known.number),
        }
        next.push(own);
        Self(next)
    }
}
