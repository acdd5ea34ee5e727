//! The ledger's register of archives, from level 9 on, and the judgement of an archive by it.
//!
//! No node can reach an archive, and one that has been put back to an earlier state is whole in itself. So every group keeps
//! each archive's id, with a counter for each shard. A counter never falls, and only an operator ends an id. An archive that is
//! found below a counter is never written under that id again: it takes a new one, and starts from nothing.
//!
//! A group that was down has missed some notes, so whoever judges an archive first merges the registers that it can read.

mod ancestry;

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

pub use self::ancestry::Ancestry;
use crate::{
    Client, Forbidden,
    protocol::{Answer, Read, Write},
};

/// One more is refused until another is retired.
pub const MAX_ARCHIVES: usize = 16;
pub const MAX_SHARDS: u32 = 4096;
/// The register has no more of an archive's URL, which is only shown to operators.
pub const MAX_URL_CHARS: usize = 200;

/// Random, and kept in the archive.
pub type ArchiveId = [u8; 16];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveIdentity {
    /// Zero in an archive from before level 8, until an archiver gives it one.
    pub id: ArchiveId,
    /// The id that it had first, which all its copies share.
    pub family: ArchiveId,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveRegister {
    pub archives: BTreeMap<ArchiveId, Registration>,
    /// They stay for ever, or an old copy would pass for a stranger's archive.
    retired: BTreeMap<ArchiveId, Descent>,
}

/// Where an id comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    pub family: ArchiveId,
    /// When it was entered, unless it is its family's first. Points may have been lost by then, so no copy of the family is
    /// current until it has had a whole round since. That holds for the older ids too, whose copies could yet be put back.
    pub since: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub descent: Descent,
    /// Where an archiver last found it.
    pub url: String,
    pub shards: Vec<ShardProgress>,
}

/// Its times are the ledger's, in milliseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardProgress {
    pub counter: ShardCounter,
    /// From when an archiver last read it, to when the next is overdue.
    pub read: RangeInclusive<u64>,
    /// It has every write from before this.
    pub whole_at: Option<u64>,
}

/// Names a shard's newest manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounter {
    pub number: u64,
    /// It tells apart two copies that have each gone on by as much. Level 8 kept none.
    pub digest: Option<[u8; 8]>,
    /// Then so has every manifest that is built on it.
    pub has_ancestry: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RegisterNote {
    /// It changes nothing if the id is known.
    Enter(Registration),
    /// What an archiver has found of some shards, each with its number.
    Round { url: String, shards: Vec<(u32, ShardProgress)> },
    /// Only from an operator.
    Retire(Descent),
    /// From level 10 on. `Round`, from an archiver that will be back on time. So the next may be overdue sooner than it was.
    RegularRound { url: String, shards: Vec<(u32, ShardProgress)> },
}

/// What a shard of an archive is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveStanding {
    /// It has all that it is known to have had.
    Current,
    /// It has had no whole round since it, or a copy of it, was put back or retired.
    Behind,
    /// It must take a new id before it is written to.
    PutBack,
    /// So must this.
    Retired,
    /// The fleet knows nothing of its family: it is new, or another fleet's.
    Unknown,
}

impl ShardCounter {
    fn has_reached(self, other: Self) -> bool {
        self.number > other.number
            || self.number == other.number && self.digest.zip(other.digest).is_none_or(|(a, b)| a == b)
    }
}

impl ShardProgress {
    pub fn unread(counter: ShardCounter) -> Self {
        Self { counter, read: 0..=0, whole_at: None }
    }

    /// With `resets_overdue`, the later reading alone says when the next is overdue.
    fn merge(&mut self, other: &Self, resets_overdue: bool) {
        if other.counter.has_reached(self.counter) {
            let same = self.counter.digest.filter(|_| other.counter.number == self.counter.number);
            self.counter = ShardCounter { digest: other.counter.digest.or(same), ..other.counter };
        }
        let [ours, theirs] = [&self.read, &other.read].map(|it| (*it.start(), *it.end()));
        let (start, end) = ours.max(theirs);
        // One run must not make a slower archiver look overdue.
        self.read = start..=if resets_overdue { end } else { ours.1.max(theirs.1) };
        self.whole_at = self.whole_at.max(other.whole_at);
    }
}

impl Registration {
    /// For how long some shard has not been read, once that is overdue.
    pub fn unread_for(&self, now: u64) -> Option<u64> {
        let overdue = self.shards.iter().filter(|it| now > *it.read.end() && *it.read.start() > 0);
        overdue.map(|it| now.saturating_sub(*it.read.start())).max()
    }

    /// It has every write from before this.
    pub fn whole_at(&self) -> Option<u64> {
        self.shards.iter().map(|it| it.whole_at).min().flatten()
    }

    /// Whether some shard has gone without a whole round for longer than its archiver may be silent.
    pub fn is_behind(&self, now: u64) -> bool {
        self.shards.iter().any(|ShardProgress { read, whole_at, .. }| {
            whole_at.is_none_or(|at| now.saturating_sub(at) > read.end().saturating_sub(*read.start()))
        })
    }
}

impl RegisterNote {
    pub fn is_well_formed(&self) -> bool {
        let fits = |url: &str, shards: usize| {
            url.chars().count() <= MAX_URL_CHARS
                && !url.contains(char::is_control)
                && shards <= MAX_SHARDS as usize
        };
        match self {
            Self::Enter(Registration { url, shards, .. }) => fits(url, shards.len()),
            Self::Round { url, shards } | Self::RegularRound { url, shards } => fits(url, shards.len()),
            Self::Retire(_) => true,
        }
    }
}

impl ArchiveRegister {
    /// False if the id is retired or unknown, or there is no room for it.
    pub fn note(&mut self, id: ArchiveId, note: &RegisterNote) -> bool {
        match note {
            RegisterNote::Enter(new) if self.archives.len() < MAX_ARCHIVES && !self.is_retired(id) => {
                self.archives.entry(id).or_insert_with(|| new.clone());
            }
            RegisterNote::Enter(_) => {}
            RegisterNote::Round { url, shards } | RegisterNote::RegularRound { url, shards } => {
                let Some(archive) = self.archives.get_mut(&id) else { return false };
                archive.url.clone_from(url);
                let is_regular = matches!(note, RegisterNote::RegularRound { .. });
                for (number, progress) in shards {
                    archive
                        .shards
                        .get_mut(*number as usize)
                        .into_iter()
                        .for_each(|it| it.merge(progress, is_regular));
                }
            }
            RegisterNote::Retire(descent) => {
                self.archives.remove(&id);
                self.retired.entry(id).or_insert(*descent);
                return true;
            }
        }
        self.archives.contains_key(&id)
    }

    /// Adds what another group knows. An archive that only some have retired is then both registered and retired.
    pub fn merge(&mut self, other: &Self) {
        self.retired.extend(&other.retired);
        for (id, theirs) in &other.archives {
            let ours = self.archives.entry(*id).or_insert_with(|| theirs.clone());
            ours.shards.iter_mut().zip(&theirs.shards).for_each(|(ours, theirs)| ours.merge(theirs, true));
        }
    }

    pub fn is_retired(&self, id: ArchiveId) -> bool {
        self.retired.contains_key(&id)
    }

    /// Whether it is registered or retired.
    pub fn descent_of(&self, id: ArchiveId) -> Option<Descent> {
        self.archives.get(&id).map(|it| it.descent).or(self.retired.get(&id).copied())
    }

    fn kin(&self, family: ArchiveId) -> impl Iterator<Item = &Descent> {
        let all = self.archives.values().map(|it| &it.descent).chain(self.retired.values());
        all.filter(move |it| it.family == family)
    }

    pub fn knows_family(&self, family: ArchiveId) -> bool {
        self.kin(family).next().is_some()
    }

    /// Whether a copy of this archive, at the same URL, has since taken a new id.
    pub fn is_superseded(&self, archive: &Registration) -> bool {
        self.archives.values().any(|Registration { descent, url, .. }| {
            (descent.family, url) == (archive.descent.family, &archive.url)
                && descent.since > archive.descent.since
        })
    }

    /// What to enter for an archive, in a group that lacks it.
    pub fn registration(
        &self,
        identity: ArchiveIdentity,
        url: String,
        shards: u32,
        now: u64,
    ) -> Registration {
        let descent =
            Descent { family: identity.family, since: self.knows_family(identity.family).then_some(now) };
        let shards = vec![ShardProgress::unread(ShardCounter::default()); shards as usize];
        self.archives.get(&identity.id).cloned().unwrap_or(Registration { descent, url, shards })
    }

    pub fn progress(&self, id: ArchiveId, shard: u32) -> Option<&ShardProgress> {
        self.archives.get(&id)?.shards.get(shard as usize)
    }

    /// The shard must have been `found` so after this register was read.
    pub fn judge(
        &self,
        identity: ArchiveIdentity,
        shard: u32,
        found: ShardCounter,
        ancestry: &Ancestry,
    ) -> ArchiveStanding {
        let Some(since) = self.kin(identity.family).map(|it| it.since).max() else {
            return ArchiveStanding::Unknown;
        };
        match self.progress(identity.id, shard) {
            _ if self.is_retired(identity.id) => ArchiveStanding::Retired,
            Some(known) if !ancestry.passes_through(found, known.counter) => ArchiveStanding::PutBack,
            Some(known) if known.whole_at >= since => ArchiveStanding::Current,
            _ => ArchiveStanding::Behind,
        }
    }
}

impl Client {
    pub fn archive_register(&self, group: usize) -> impl Future<Output = ArchiveRegister> + Send + use<> {
        self.read(group, Read::ArchiveRegister, |answer| match answer {
            Answer::ArchiveRegister(register) => Ok(*register),
            other => Err(other),
        })
    }

    /// Gives what [`ArchiveRegister::note`] does.
    pub async fn note_in_register(
        &self,
        group: usize,
        archive: ArchiveId,
        note: RegisterNote,
    ) -> Result<bool, Forbidden> {
        self.mark(group, Write::NoteInRegister(archive, Box::new(note))).await
    }
}

#[cfg(test)]
mod tests;
