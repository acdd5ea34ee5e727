//! Levels, by which two releases share a fleet.
//!
//! A **level** is one set of messages and stored formats. A release speaks its own and the one before. The fleet's level
//! only rises, on the operator's order, and nobody sends or stores what it does not allow. `docs/internals/upgrades.md` has the rules.

pub mod mark;

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// That of release 0.6.0, and of whatever names no level.
    pub const FIRST: Self = Self(6);
    /// That of release 0.8.0.
    pub const EIGHT: Self = Self(8);
    /// That of release 0.9.0.
    pub const NINE: Self = Self(9);
    /// That of release 0.10.0.
    pub const TEN: Self = Self(10);
    /// The oldest that this release speaks.
    pub const OLDEST: Self = Self(9);
    /// This release's own.
    pub const NEWEST: Self = Self(10);

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a process has heard of the fleet's level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetLevel {
    /// It is at least this.
    pub level: Level,
    /// A leader of the ledger has said so. Until then, the process may only have missed the news.
    pub is_confirmed: bool,
}

/// What one process speaks, and has heard. Every release reads this, so its shape never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub oldest: Level,
    pub newest: Level,
    pub fleet: FleetLevel,
    /// The level that its disk is [marked](mark) with, if it has a disk.
    pub marked: Option<Level>,
}

impl Standing {
    /// The level that its peers must speak.
    pub fn needed(&self) -> Level {
        self.fleet.level.max(self.oldest)
    }

    /// The level of what it sends and stores.
    pub fn in_force(&self) -> Level {
        self.needed().min(self.marked.unwrap_or(self.newest)).clamp(self.oldest, self.newest)
    }

    /// Whether it may have a link with `peer`, by what it has itself heard of the fleet.
    pub fn meets(&self, peer: &Self) -> Result<(), Mismatch> {
        let (older, newer) = (self.newest.min(peer.newest), self.newest.max(peer.newest));
        let (fleet, needed) = (self.fleet.level, self.oldest.max(peer.oldest));
        if older < needed {
            Err(Mismatch::Apart { older, newer })
        } else if older < fleet {
            Err(Mismatch::Outdated(Outdated { what: "the fleet".into(), level: fleet, newest: older }))
        } else if self.fleet.is_confirmed && fleet < needed && self.oldest != peer.oldest {
            Err(Mismatch::Unfinished { fleet, needed })
        } else {
            Ok(())
        }
    }
}

/// Why two programs do not work together, or a program cannot yet do something.
#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the releases of levels {older} and {newer} do not work together: first upgrade to the release of level {}, \
         and run `keelbox upgrade finish`",
        older.next()
    )]
    Apart { older: Level, newer: Level },
    #[error(transparent)]
    Outdated(Outdated),
    #[error(
        "this needs level {needed}, and the fleet is at level {fleet}: first give every node the release of level \
         {needed}, and run that release's `keelbox upgrade finish`"
    )]
    Unfinished { fleet: Level, needed: Level },
}

/// Starting the same program again cannot help.
#[derive(Debug, thiserror::Error)]
#[error(
    "{what} has been upgraded to level {level}, and a release of level {newest} cannot go back to it: install the \
     release of level {level}"
)]
pub struct Outdated {
    what: String,
    level: Level,
    newest: Level,
}

/// One process's [`Standing`]. Cheap to clone.
#[derive(Clone)]
pub struct Levels(Arc<watch::Sender<Standing>>);

impl Default for Levels {
    fn default() -> Self {
        Self::speaking(Level::OLDEST, Level::NEWEST)
    }
}

impl Levels {
    /// Those of another release, for tests.
    pub fn speaking(oldest: Level, newest: Level) -> Self {
        let standing = Standing { oldest, newest, fleet: FleetLevel::default(), marked: None };
        Self(Arc::new(watch::Sender::new(standing)))
    }

    pub fn standing(&self) -> Standing {
        *self.0.borrow()
    }

    /// Whether the messages and formats of `level` may be sent and stored. Once true, it stays so.
    pub fn allow(&self, level: Level) -> bool {
        self.standing().in_force() >= level
    }

    /// The same for a command that has no older way to do its work.
    pub fn require(&self, needed: Level) -> Result<(), Mismatch> {
        let fleet = self.standing().in_force();
        if fleet >= needed { Ok(()) } else { Err(Mismatch::Unfinished { fleet, needed }) }
    }

    /// Takes the word of a node or of a fence. Never that of a disk: its host could then end the whole fleet's old nodes.
    pub fn hear(&self, news: FleetLevel) {
        self.0.send_if_modified(|Standing { fleet, .. }| {
            let heard = FleetLevel {
                level: fleet.level.max(news.level),
                is_confirmed: fleet.is_confirmed || news.is_confirmed,
            };
            std::mem::replace(fleet, heard) != heard
        });
    }

    pub fn hear_at_least(&self, level: Level) {
        self.hear(FleetLevel { level, is_confirmed: false });
    }

    /// Returns once the fleet is known to have left this release behind.
    pub async fn outdated(&self) -> Outdated {
        let Standing { fleet, newest, .. } = self.until(|it| it.fleet.level > it.newest).await;
        Outdated { what: "the fleet".into(), level: fleet.level, newest }
    }

    async fn until(&self, holds: impl FnMut(&Standing) -> bool) -> Standing {
        *self.0.subscribe().wait_for(holds).await.expect("this has the sender")
    }
}
