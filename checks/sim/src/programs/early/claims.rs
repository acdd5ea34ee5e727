//! What each program with early answers has come to believe, and which of that must therefore be true in the end.
//!
//! The programs append unique numbers to three logs. Whatever a program does rests on all that it has heard, and on all that
//! the programs which told it had heard. That must be in the final logs if the deed is, or if it passed a barrier.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::TenantId;
use keelbox_history::Promise;

use crate::log::Log;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Store {
    /// A list in the records.
    List,
    /// A file on the volume of the run that the others call.
    Database,
    /// A file on one caller's own volume.
    Notes,
}

#[derive(Clone, Copy, Debug)]
pub enum Claim {
    /// The log has this entry at this index.
    Holds(Store, usize, u64),
    /// The log was shorter than somebody outside had already been told.
    Stale(Store),
    Heard(Belief),
}

/// A life, and how many of its claims it had by some moment.
#[derive(Clone, Copy, Debug)]
pub struct Belief(pub usize, pub usize);

struct Life {
    tenant: TenantId,
    claims: Vec<Claim>,
    /// So many of them have passed a barrier.
    told: usize,
}

#[derive(Default)]
pub struct Claims {
    lives: Vec<Life>,
    /// What each entry rests on.
    entries: Vec<Belief>,
    /// The longest that each log has been said to be.
    told_lengths: BTreeMap<(TenantId, Store), usize>,
}

impl Claims {
    pub fn begin_life(&mut self, tenant: TenantId) -> usize {
        self.lives.push(Life { tenant, claims: Vec::new(), told: 0 });
        self.lives.len() - 1
    }

    pub fn belief(&self, life: usize) -> Belief {
        Belief(life, self.lives[life].claims.len())
    }

    pub fn add(&mut self, life: usize, claim: Claim) {
        self.lives[life].claims.push(claim);
    }

    pub fn new_entry(&mut self, life: usize) -> u64 {
        self.entries.push(self.belief(life));
        self.entries.len() as u64 - 1
    }

    pub fn told_length(&self, life: usize, store: Store) -> usize {
        self.told_lengths.get(&(self.lives[life].tenant, store)).copied().unwrap_or(0)
    }

    /// A barrier has passed that was made with this belief.
    pub fn tell(&mut self, Belief(life, count): Belief) {
        let Life { tenant, claims, told } = &mut self.lives[life];
        for claim in claims.get(*told..count).unwrap_or_default() {
            if let Claim::Holds(store, index, _) = claim {
                let length = self.told_lengths.entry((*tenant, *store)).or_default();
                *length = (index + 1).max(*length);
            }
        }
        *told = count.max(*told);
    }

    pub fn judge(&self, tenant: TenantId, logs: &BTreeMap<Store, Vec<u64>>, log: &Log) {
        let mut log = log.lock();
        let lives = self.lives.iter().enumerate().filter(|(_, life)| life.tenant == tenant);
        let mut roots: Vec<_> = lives.map(|(life, it)| (Belief(life, it.told), "an output")).collect();
        let mut seen = BTreeSet::new();
        for &entry in logs.values().flatten() {
            if !seen.insert(entry) {
                log.violate(Promise::Linearizable, format!("the entry {entry} was appended twice"));
            }
            roots.push((self.entries[entry as usize], "the anchored state"));
        }
        let mut checked = vec![0; self.lives.len()];
        while let Some((Belief(life, count), what)) = roots.pop() {
            for claim in self.lives[life].claims.get(checked[life]..count).unwrap_or_default() {
                match *claim {
                    Claim::Heard(belief) => roots.push((belief, what)),
                    Claim::Holds(store, index, entry) if logs[&store].get(index) == Some(&entry) => {
                        log.count("early answers checked", 1)
                    }
                    Claim::Holds(..) => {
                        log.violate(Promise::Durable, format!("{what} rests on what was lost: {claim:?}"))
                    }
                    Claim::Stale(store) => log.violate(
                        Promise::Linearizable,
                        format!("{what} rests on a stale answer from {store:?}"),
                    ),
                }
            }
            checked[life] = count.max(checked[life]);
        }
    }
}
