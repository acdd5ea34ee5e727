//! Which of the files of heads that earlier processes have left are still unread. No I/O.
//!
//! No unread file is written over or removed: it is set aside under a name of its own. One that was set aside, or that
//! another process has left fresh, goes only once it has been read whole, and a later file has all that it held.

use std::collections::BTreeMap;

pub(super) const NAME: &str = "heads";
/// Each process adds its run to this, but for those of releases up to 0.9.0.
pub(super) const FRESH_NAME: &str = "heads.new";
const ASIDE_NAME: &str = "heads.unread";

/// The names for files that are set aside, in the order of their use.
pub(super) fn aside_names() -> impl Iterator<Item = String> {
    [ASIDE_NAME.into()].into_iter().chain((2u64..).map(|number| format!("{ASIDE_NAME}.{number}")))
}

pub(super) fn is_fresh(name: &str) -> bool {
    name.strip_prefix(FRESH_NAME).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

fn is_aside(name: &str) -> bool {
    let is_number = |rest: &str| rest.strip_prefix('.').is_some_and(|it| it.parse::<u64>().is_ok());
    name.strip_prefix(ASIDE_NAME).is_some_and(|rest| rest.is_empty() || is_number(rest))
}

/// At first nothing has been read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Earlier {
    is_listed: bool,
    /// With whether each has been read whole, or found missing.
    files: BTreeMap<String, bool>,
}

impl Earlier {
    /// The files to read, oldest first, given the names in the disk's folder if those could be listed.
    pub fn due(&mut self, listed: Option<Vec<String>>) -> Vec<String> {
        self.is_listed |= listed.is_some();
        for name in listed.into_iter().flatten().filter(|it| is_aside(it) || is_fresh(it)) {
            self.files.entry(name).or_default();
        }
        self.files.entry(NAME.into()).or_default();
        let mut names = Vec::from_iter(self.files.keys().cloned());
        names.sort_by_key(|it| !is_aside(it));
        names
    }

    /// What has been read once is in memory, whatever a later read gives.
    pub fn note(&mut self, name: &str, is_whole: bool) {
        *self.files.entry(name.into()).or_default() |= is_whole;
    }

    pub fn is_unread(&self, name: &str) -> bool {
        self.files.get(name) != Some(&true)
    }

    /// The files that must be set aside before a fresh one gets its name.
    pub fn in_the_way(&self) -> Vec<String> {
        self.files.keys().filter(|it| self.is_unread(it) && !is_aside(it)).cloned().collect()
    }

    pub fn note_set_aside(&mut self, name: &str, aside: String) {
        self.files.extend([(name.into(), true), (aside, false)]);
    }

    /// The files that may go once a file that is begun after this call has been synced.
    pub fn regained(&self) -> Vec<String> {
        let regained = self.files.iter().filter(|(name, is_read)| **is_read && *name != NAME);
        regained.map(|(name, _)| name.clone()).collect()
    }

    pub fn note_removed(&mut self, name: &str) {
        self.files.remove(name);
    }

    /// Whether this process knows all that its predecessors have saved.
    pub fn is_whole(&self) -> bool {
        self.is_listed && self.files.values().all(|it| *it)
    }
}
