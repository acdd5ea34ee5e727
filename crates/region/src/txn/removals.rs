//! The dates of the names that one generation has removed, in bounded memory. Dates are in milliseconds.

use std::collections::VecDeque;

use super::Txn;

/// They take 16 bytes each.
const MAX_NAMES: usize = 1024;

/// Never gives too early a date. It is exact for the names with the latest dates.
pub struct Removals {
    /// No name that is missing here had a later date.
    forgotten: u64,
    /// Dates and hashes of names, in order.
    latest: VecDeque<(u64, u64)>,
}

impl Removals {
    pub fn note(&mut self, name: u64, date: u64) {
        if date <= self.date_of(name) {
            return;
        }
        self.latest.retain(|(_, other)| *other != name);
        if self.latest.len() == MAX_NAMES {
            self.forgotten = self.forgotten.max(self.latest.pop_front().map_or(0, |(date, _)| date));
        }
        self.latest.insert(self.latest.partition_point(|(other, _)| *other <= date), (date, name));
    }

    /// No earlier than the date of any removed version of `name`.
    pub fn date_of(&self, name: u64) -> u64 {
        let noted = self.latest.iter().rfind(|(_, other)| *other == name);
        noted.map_or(0, |(date, _)| *date).max(self.forgotten)
    }
}

impl Txn<'_> {
    /// Uses this generation's removals, which no rollback undoes. `latest` is the latest date of all that has ever been
    /// removed, and stands for what earlier generations did.
    pub fn removals<T>(&mut self, latest: u64, call: impl FnOnce(&mut Removals) -> T) -> T {
        let inherited = || Removals { forgotten: latest, latest: VecDeque::new() };
        self.access.peek(|state| call(state.removals.get_or_insert_with(inherited)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_too_early_and_removing_old_names_makes_none_recent() {
        let mut removals = Removals { forgotten: 5, latest: VecDeque::new() };
        let old = || (1..5000).map(|name| (name, name * 7919 % 3000));
        removals.note(0, 9000);
        old().for_each(|(name, date)| removals.note(name, date));
        assert!(old().all(|(name, date)| (date.max(5)..3000).contains(&removals.date_of(name))));
        assert_eq!((removals.date_of(0), removals.latest.len()), (9000, MAX_NAMES));
        assert!(removals.date_of(u64::MAX) < 3000);
    }
}
