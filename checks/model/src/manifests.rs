//! One shard of an archive, with writers that are delayed or killed at any request, a `PUT` that arrives twice, and a
//! store that is put back to an earlier state.
//!
//! Each commit stores one pack. It either adds a point, or moves all that is live into that pack, as a pruning does.
//! The store is not put back while a deletion is on its way, since no writer can call that back.

use std::collections::BTreeMap;

use stateright::{Model, Property};

use crate::{Set, members, require, spend, within};

pub const POINTS_ARE_KEPT: &str = "the highest manifest that is whole has every point that was reported";

#[derive(Clone, Copy, Debug)]
pub struct Manifests {
    pub writers: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub commits: u8,
    pub mends: u8,
    pub repeats: u8,
    pub put_backs: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// What is read is taken for what was listed.
    NoListingAfterRead,
    /// A commit counts if the manifest that it built on is still there.
    NoListingAfterWrite,
    /// The highest of several manifests is built on, whatever it names.
    TrustsTheHighest,
    /// A writer does not look for its packs once it has made their manifest.
    TrustsItsPacks,
    /// A writer does not look for the manifest that it builds on between storing its pack and making the next.
    TrustsItsBase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Manifest {
    number: u8,
    packs: Set,
    points: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Store {
    manifests: BTreeMap<u8, Manifest>,
    packs: Set,
    /// The points that were reported. A store that is put back loses the later ones by no writer's fault.
    reported: Set,
}

impl Store {
    fn highest(&self) -> Option<u8> {
        self.manifests.keys().last().copied()
    }

    fn highest_whole(&self) -> Option<Manifest> {
        self.manifests.values().rfind(|it| within(it.packs, self.packs)).copied()
    }

    /// Whether its number now has this very manifest.
    fn create(&mut self, manifest: Manifest) -> bool {
        *self.manifests.entry(manifest.number).or_insert(manifest) == manifest
    }
}

/// A writer's next request. Of two manifests, the first is the one that it builds on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Next {
    List,
    Read(u8),
    ListAfterRead(Manifest),
    CheckWhole(Manifest, Vec<u8>),
    Mend(Manifest, Manifest),
    CheckBroken(Manifest, Manifest),
    CreateAgain(Manifest),
    DeleteManifests(Manifest, Vec<u8>),
    Choose(Manifest),
    CheckBase(Manifest, Manifest),
    Create(Manifest, Manifest),
    FindPack(Manifest, Manifest),
    FindBase(Manifest, Manifest),
    FindAllPacks(Manifest, Manifest),
    ListAfterWrite(Manifest, Manifest),
    ReadBack(Manifest, Manifest),
    DeletePacks(Set),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    store: Store,
    snapshot: Option<Store>,
    /// The number of the manifest for which each pack was stored.
    stored_for: Vec<u8>,
    writers: Vec<Next>,
    repeat: Option<Manifest>,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Request(usize),
    Store { writer: usize, prunes: bool },
    Kill(usize),
    SendTwice(usize),
    RepeatArrives,
    Snapshot,
    PutBack,
}

impl Manifests {
    fn request(&self, State { store, stored_for, left, .. }: &mut State, next: Next) -> Next {
        let has = |flaw| self.flaw == Some(flaw);
        let is_highest = |store: &Store, manifest: Manifest| store.highest() == Some(manifest.number);
        let is_stored = |store: &Store, it: Manifest| store.manifests.get(&it.number) == Some(&it);
        match next {
            Next::List => store.highest().map_or(Next::List, Next::Read),
            Next::Read(number) => {
                store.manifests.get(&number).copied().map_or(Next::List, Next::ListAfterRead)
            }
            Next::ListAfterRead(read) if is_highest(store, read) || has(Flaw::NoListingAfterRead) => {
                let lower = Vec::from_iter(store.manifests.range(..read.number).map(|(number, _)| *number));
                if lower.is_empty() { Next::Choose(read) } else { Next::CheckWhole(read, lower) }
            }
            Next::CheckWhole(read, lower)
                if within(read.packs, store.packs) || has(Flaw::TrustsTheHighest) =>
            {
                if is_stored(store, read) { Next::DeleteManifests(read, lower) } else { Next::List }
            }
            Next::CheckWhole(read, _) if is_highest(store, read) => {
                store.highest_whole().map_or(Next::List, |good| Next::Mend(read, good))
            }
            Next::Mend(broken, good) if spend(&mut left.mends).is_some() => {
                let (number, pack) = (broken.number + 1, 1 << stored_for.len());
                stored_for.push(number);
                store.packs |= pack;
                Next::CheckBroken(broken, Manifest { number, packs: good.packs | pack, ..good })
            }
            Next::CheckBroken(broken, again) if is_stored(store, broken) => Next::CreateAgain(again),
            Next::CreateAgain(again) => {
                store.create(again);
                Next::List
            }
            Next::DeleteManifests(kept, lower) => {
                store.manifests.retain(|number, _| !lower.contains(number));
                Next::Choose(kept)
            }
            Next::Choose(base) if within(base.packs, store.packs) && is_stored(store, base) => {
                let dead = members(store.packs & !base.packs).filter(|&pack| stored_for[pack] <= base.number);
                Next::DeletePacks(dead.fold(0, |all, pack| all | 1 << pack))
            }
            Next::CheckBase(base, new) if is_stored(store, base) || has(Flaw::TrustsItsBase) => {
                Next::Create(base, new)
            }
            Next::Create(base, new) => {
                if store.create(new) {
                    Next::FindPack(base, new)
                } else {
                    Next::List
                }
            }
            Next::FindPack(base, new)
                if within(new.packs & !base.packs, store.packs) || has(Flaw::TrustsItsPacks) =>
            {
                Next::FindBase(base, new)
            }
            Next::FindBase(base, new) if is_stored(store, base) => Next::ListAfterWrite(base, new),
            Next::FindBase(base, new) => Next::FindAllPacks(base, new),
            Next::FindAllPacks(base, new) if within(new.packs, store.packs) => {
                Next::ListAfterWrite(base, new)
            }
            Next::ListAfterWrite(base, new) if is_highest(store, new) || has(Flaw::NoListingAfterWrite) => {
                Next::ReadBack(base, new)
            }
            Next::ReadBack(base, new) if is_stored(store, new) => {
                store.reported |= new.points;
                Next::DeleteManifests(new, vec![base.number])
            }
            Next::DeletePacks(dead) => {
                store.packs &= !dead;
                Next::List
            }
            _ => Next::List,
        }
    }
}

impl Model for Manifests {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Manifest { number: 0, packs: 1, points: 1 };
        let store = Store { manifests: [(0, first)].into(), packs: 1, reported: 1 };
        let writers = vec![Next::List; self.writers];
        vec![State { store, snapshot: None, stored_for: vec![0], writers, repeat: None, left: self.budget }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::RepeatArrives, Action::Snapshot, Action::PutBack]);
        for writer in 0..self.writers {
            actions.extend([Action::Request(writer), Action::Kill(writer), Action::SendTwice(writer)]);
            actions.extend([false, true].map(|prunes| Action::Store { writer, prunes }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Request(writer) => {
                state.writers[writer] = self.request(&mut state, before.writers[writer].clone())
            }
            Action::Store { writer, prunes } => {
                let Next::Choose(base) = state.writers[writer] else { return None };
                spend(&mut state.left.commits)?;
                let (number, pack) = (base.number + 1, 1 << state.stored_for.len());
                let (packs, points) =
                    if prunes { (pack, base.points) } else { (base.packs | pack, base.points | pack) };
                state.stored_for.push(number);
                state.store.packs |= pack;
                state.writers[writer] = Next::CheckBase(base, Manifest { number, packs, points });
            }
            Action::Kill(writer) => state.writers[writer] = Next::List,
            Action::SendTwice(writer) => {
                let Next::Create(_, new) = state.writers[writer] else { return None };
                spend(&mut state.left.repeats)?;
                state.repeat = Some(new);
            }
            Action::RepeatArrives => _ = state.store.create(state.repeat.take()?),
            Action::Snapshot => {
                require(state.store.manifests.len() == 1)?;
                spend(&mut state.left.put_backs)?;
                state.snapshot = Some(state.store.clone());
            }
            Action::PutBack => {
                let deletes = |next: &Next| matches!(next, Next::DeleteManifests(..) | Next::DeletePacks(_));
                require(!state.writers.iter().any(deletes))?;
                state.store = state.snapshot.take()?;
            }
        }
        // The writers are alike.
        state.writers.sort();
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(POINTS_ARE_KEPT, |_, State { store, .. }: &State| {
                store.highest_whole().is_some_and(|it| within(store.reported, it.points))
            }),
            Property::always(
                "only a store that is put back has a highest manifest that is not whole",
                |model: &Self, State { store, .. }: &State| {
                    model.budget.put_backs > 0 || store.highest_whole().map(|it| it.number) == store.highest()
                },
            ),
            Property::sometimes(
                "a point is added, and the first pack is pruned",
                |_, State { store, .. }: &State| store.reported > 1 && store.packs & 1 == 0,
            ),
        ]
    }
}
