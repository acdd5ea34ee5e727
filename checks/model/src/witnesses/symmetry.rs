//! When two states count as one. The search tells states apart by their hashes alone.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::{Process, State};

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self {
            log,
            processes,
            starts,
            is_symmetric,
            testimonies,
            acknowledged,
            confirmations,
            is_confirmed,
            collections,
            read,
        } = self;
        (log, starts, acknowledged, is_confirmed, read).hash(hasher);
        if !is_symmetric {
            return (processes, testimonies, confirmations, collections).hash(hasher);
        }
        for collection in collections {
            (collection.close, collection.has_majority, collection.anchors).hash(hasher);
        }
        let mut parts: Vec<_> = processes.iter().map(|process| self.part_of(process)).collect();
        parts.sort_unstable();
        parts.hash(hasher);
    }
}

impl State {
    /// All that a process holds and has answered, without its position in the group.
    fn part_of(&self, process: &Process) -> u64 {
        let mut hasher = DefaultHasher::new();
        (process.applied, &process.witness, process.synced, process.owed).hash(&mut hasher);
        let collected = self.collections.iter().map(|collection| &collection.answers);
        for answers in self.testimonies.iter().chain([&self.confirmations]).chain(collected) {
            answers.has(process.member).hash(&mut hasher);
        }
        hasher.finish()
    }
}
