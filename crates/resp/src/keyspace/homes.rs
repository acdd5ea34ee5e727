//! Where the members of a [`Set`] would be if a transaction's removals left holes. No I/O.
//!
//! That is a member's **home**. No two share one, and none is ever in a slot above its own. So a scan from the last slot
//! down misses none that the transaction removes and adds again. The transaction's own scans go by homes, and miss none either.

use std::{collections::BTreeMap, ops::Range};

use super::Set;

/// By their sets' numbers.
#[derive(Default)]
pub struct Homes(BTreeMap<u64, SetHomes>);

#[derive(Default)]
pub struct SetHomes {
    /// The set's length now, and at the first removal.
    len: u64,
    first_len: u64,
    /// How many homes have been given to new members, above those of the first.
    newcomers: u64,
    is_scanned: bool,
    /// By their entries.
    removed: BTreeMap<Vec<u8>, u64>,
    /// The guests, which are the members that are not at home.
    home_by_slot: BTreeMap<u64, u64>,
    slot_by_home: BTreeMap<u64, u64>,
}

impl Homes {
    /// `None` until a member is removed. In the data of 0.7.0, `SWAPDB` can bring in another set with the same number.
    pub(super) fn of(&mut self, set: &Set) -> Option<&mut SetHomes> {
        self.0.get_mut(&set.0.number()).filter(|homes| homes.len == set.0.len)
    }

    /// The set's last member is about to take the `slot` of the one with this `entry`.
    pub(super) fn remove(&mut self, set: &Set, entry: Vec<u8>, slot: u64) {
        let len = set.0.len;
        if self.of(set).is_none() {
            self.0.insert(set.0.number(), SetHomes { len, first_len: len, ..SetHomes::default() });
        }
        let homes = self.of(set).expect("they are there now");
        let home = homes.vacate(slot).unwrap_or(slot);
        homes.removed.insert(entry, home);
        homes.len -= 1;
        if slot != homes.len {
            let home = homes.vacate(homes.len).unwrap_or(homes.len);
            homes.lodge(slot, home);
        }
    }
}

impl SetHomes {
    /// Returns the slot that this member takes, then the one that its guest takes, and so on. The last goes to a new slot.
    pub fn add(&mut self, entry: &[u8]) -> Vec<u64> {
        let (mut home, mut taken) = (self.removed.remove(entry), Vec::new());
        loop {
            // A new member's home matters only to a scan. Keeping it can move every other new one.
            home = home.filter(|home| self.is_scanned || *home < self.first_len);
            let Some(slot) = home.filter(|home| *home < self.len) else { break };
            taken.push(slot);
            home = self.vacate(slot);
        }
        self.lodge(self.len, home.unwrap_or(self.first_len + self.newcomers));
        self.newcomers += u64::from(home.is_none());
        self.len += 1;
        taken
    }

    pub fn has_guest(&self, slot: u64) -> bool {
        self.home_by_slot.contains_key(&slot)
    }

    /// The home and the slot of each guest that has one of these homes, highest first.
    pub fn scan(&mut self, homes: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        self.is_scanned = true;
        self.slot_by_home.range(homes).rev().map(|(home, slot)| (*home, *slot))
    }

    /// Returns the home of its guest.
    fn vacate(&mut self, slot: u64) -> Option<u64> {
        self.home_by_slot.remove(&slot).inspect(|home| _ = self.slot_by_home.remove(home))
    }

    fn lodge(&mut self, slot: u64, home: u64) {
        if slot != home {
            self.home_by_slot.insert(slot, home);
            self.slot_by_home.insert(home, slot);
        }
    }
}
