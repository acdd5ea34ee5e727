//! What each program found, did and was told, and the promises that this must keep.

use std::collections::BTreeMap;

use keelbox_chain::{TenantId, TenantName};
use keelbox_history::Promise;

use crate::{log::Log, world::Millis};

#[derive(Default)]
pub struct Record {
    pub lives: Vec<Life>,
}

pub struct Life {
    pub name: TenantName,
    pub tenant: TenantId,
    pub began: Millis,
    pub opened: Option<Millis>,
    /// A digest of the files that it found, and then of the files after each of its calls.
    pub states: Vec<u64>,
    /// When its first barrier was made, if that passed. It changes nothing before, and it held the volume at that
    /// moment, so this puts the programs of a volume in order.
    pub held_at: Option<Millis>,
    /// The newest barrier that passed: when it was made, and the state that it covers.
    pub told: (Millis, usize),
    /// When and why it ended, unless it was killed.
    pub lost: Option<(Millis, String)>,
}

impl Record {
    /// Whether a program has been started, and has read the volume or met a used-up quota.
    pub fn has_opened_since(&self, name: &TenantName, since: Millis) -> bool {
        let is_full = |life: &Life| life.lost.as_ref().is_some_and(|(_, why)| why.contains("quota"));
        let newest = self.lives.iter().rev().take_while(|life| life.began >= since);
        newest.filter(|life| life.name == *name).any(|life| life.held_at.is_some() || is_full(life))
    }

    pub fn judge(&self, log: &Log, may_be_refused: bool) {
        let mut log = log.lock();
        let mut volumes: BTreeMap<TenantId, Vec<&Life>> = BTreeMap::new();
        self.lives.iter().for_each(|life| volumes.entry(life.tenant).or_default().push(life));
        for lives in volumes.values() {
            let mut holders: Vec<_> = lives.iter().filter(|life| life.held_at.is_some()).collect();
            holders.sort_by_key(|life| life.held_at);
            for (last, next) in holders.iter().zip(holders.iter().skip(1)) {
                let what = format!("the program of {} begun at {} ms", next.name, next.began);
                if !last.states.contains(&next.states[0]) {
                    log.violate(
                        Promise::WholeTransactions,
                        format!("{what} found no prefix of the last one's calls"),
                    );
                } else if !last.states[last.told.1..].contains(&next.states[0]) {
                    log.violate(Promise::Durable, format!("{what} lacks calls that had passed a barrier"));
                }
                if next.opened < Some(last.told.0) {
                    log.violate(
                        Promise::OneGeneration,
                        format!("a barrier passed after {what} had taken over"),
                    );
                }
                log.count("volumes checked after a takeover", 1);
            }
            for life in lives {
                let Some((at, why)) = &life.lost else { continue };
                let was_ordered =
                    ["RotateSecret", "DeleteAndRecreate"].map(|order| format!("fault: {order}"));
                let is_rival = |other: &&Life| {
                    !std::ptr::eq(*other, *life)
                        && other.began <= *at
                        && other.opened.is_none_or(|it| it >= life.began)
                };
                let is_explained = match why {
                    _ if why.contains("taken the volume over") => lives.iter().any(is_rival),
                    _ if why.contains("secret") => was_ordered.iter().any(|it| log.counts.contains_key(it)),
                    _ if why.contains("refused") => may_be_refused,
                    _ => life.opened.is_none() && (why.contains("out of reach") || why.contains("quota")),
                };
                if !is_explained {
                    log.violate(
                        Promise::Live,
                        format!("a program of {} was ended at {at} ms: {why}", life.name),
                    );
                }
            }
        }
    }
}
