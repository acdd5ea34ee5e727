//! The database that a transaction's Redis spaces belong to.
//!
//! Until two databases are first swapped, each is on the shelf of its number, and a transaction need not take the lock
//! to learn that. One that has presumed so starts over if the first swap came before it began.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::Txn;
use crate::{
    Error, Space,
    format::{
        entry::Key,
        shelf::{self, SHELVES, Shelves},
        space,
    },
    region::{Shared, state::State},
};

#[derive(Default)]
pub struct Choice {
    database: u8,
    has_presumed: bool,
    /// With this transaction's swaps.
    pub shelves: Option<Shelves>,
}

impl Choice {
    pub fn apply(&self, region: &Shared, state: &mut State) {
        if let Some(new) = self.shelves.filter(|new| *new != state.shelves) {
            let old = std::mem::replace(&mut state.shelves, new);
            state.watches.touch_shelves(|shelf| !old.0.into_iter().zip(new.0).any(|it| it == (shelf, shelf)));
            region.is_reshelved.store(true, Relaxed);
        }
    }
}

impl Txn<'_> {
    /// A transaction begins with database 0. There are twice [`DATABASES`](crate::DATABASES), with the spare ones.
    pub fn select(&mut self, database: u8) {
        assert!(usize::from(database) < SHELVES, "there is no database {database}");
        self.choice.database = database;
    }

    pub fn database(&self) -> u8 {
        self.choice.database
    }

    /// Exchanges all that two databases hold. Each of their keys counts as written for those who watch it.
    pub fn swap(&mut self, first: u8, second: u8) -> Result<(), Error> {
        self.access.keep();
        let mut shelves = self.shelves();
        shelves.0.swap(first.into(), second.into());
        self.put(Space::Shelves, b"", Bytes::copy_from_slice(&shelves.0))?;
        self.choice.shelves = Some(shelves);
        Ok(())
    }

    /// Those of the clients' databases that may have keys in `Records`, `KeyMeta` or `Due`. Needs no disk.
    pub fn databases_with(&mut self, space: Space) -> Vec<u8> {
        self.rest_on_spaces(&[space]);
        let (shelves, own) = (self.shelves(), &self.writes.growth);
        self.access.peek(|state| {
            let has_keys = |first| state.bound(|totals| totals.count(first)) + own.count(first) > 0;
            (0..crate::DATABASES)
                .filter(|it| has_keys(shelf::byte(space, || shelves.0[usize::from(*it)])))
                .collect()
        })
    }

    fn shelves(&mut self) -> Shelves {
        if self.choice.shelves.is_none() {
            self.rest_on_spaces(&[Space::Shelves]);
        }
        *self.choice.shelves.get_or_insert_with(|| self.access.peek(|state| state.shelves))
    }

    pub(super) fn first_byte(&mut self, space: Space) -> u8 {
        shelf::byte(space, || {
            if self.choice.shelves.is_none() && !self.region.0.is_reshelved.load(Relaxed) {
                self.choice.has_presumed = true;
                return self.choice.database;
            }
            self.shelves().0[usize::from(self.choice.database)]
        })
    }

    pub(super) fn key(&mut self, space: Space, key: &[u8]) -> Key {
        space::key(self.first_byte(space), key)
    }

    pub(super) fn check_shelves(&mut self) {
        if self.choice.has_presumed {
            self.access.begin();
            self.access.is_overtaken |= self.region.0.is_reshelved.load(Relaxed);
        }
    }
}
