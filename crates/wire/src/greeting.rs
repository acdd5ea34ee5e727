//! What the two ends of a new link tell each other of their releases, and the watch on a link between two releases.
//!
//! The dialler sends a [`Hello`] and a [`Greeting`], and gets a [`Welcome`] and a [`Greeting`], even if it is refused.
//! These shapes never change, so that any two releases can refuse each other. A later one may add bytes to a greeting.

use std::{
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use keelbox_machine::{
    Stream,
    level::{Level, Levels, RELEASE, Standing},
};
use keelbox_seal::{Peer, Power, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::guarded::guarded;

pub(crate) const MAX_GREETING_BYTES: usize = 1024;
/// An administrator asks for this, to get a greeting and no more.
pub(crate) const GREETING_SERVICE: &str = "greeting";
/// Every node and archiver says something to the ledger far more often than this.
const STILL_RUNNING: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The dialler's newest. Below the first level, no greeting follows.
    pub level: Level,
    pub service: String,
}

/// A refusal says why.
pub(crate) type Welcome = Result<(), String>;

/// What a program says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub release: String,
    pub standing: Standing,
    /// A node or an archiver of an earlier level that it has just heard from. Only an administrator is told.
    pub older_peer: Option<String>,
}

pub(crate) fn before_levels() -> String {
    format!(
        "it has release {RELEASE}, which does not work with 0.5.0 or earlier: stop every node, and start them all on \
         one release"
    )
}

/// When an open link's peer was last heard.
type Heard = Mutex<Instant>;

/// One process's part in greetings.
pub(crate) struct Greeter {
    levels: Levels,
    older: Mutex<Vec<(Peer, Weak<Heard>)>>,
}

impl Greeter {
    pub fn new(levels: Levels) -> Self {
        Self { levels, older: Mutex::default() }
    }

    pub fn greeting(&self, to: &Peer) -> Greeting {
        let older_peer = self.older_peer().filter(|_| to.role.may(Power::Look));
        let older_peer = older_peer.map(|peer| peer.name);
        Greeting { release: RELEASE.to_owned(), standing: self.levels.standing(), older_peer }
    }

    pub fn older_peer(&self) -> Option<Peer> {
        let is_running = |heard: Arc<Heard>| heard.lock().elapsed() < STILL_RUNNING;
        let older = self.older.lock();
        older.iter().find(|(_, heard)| heard.upgrade().is_some_and(is_running)).map(|(peer, _)| peer.clone())
    }

    /// Takes a node's word for the fleet's level, and nobody else's. Fails if the two may have no link.
    pub fn meet(&self, peer: &Peer, theirs: &Standing) -> Welcome {
        if matches!(peer.role, Role::Enclave | Role::Ledger) {
            self.levels.hear(theirs.fleet);
        }
        self.levels.standing().meets(theirs).map_err(|mismatch| mismatch.to_string())
    }

    /// A stream that carries no more bytes once the two may have no link. Within one release that is the stream itself.
    pub fn guard(&self, peer: &Peer, theirs: Standing, stream: Stream) -> Stream {
        let (levels, own) = (self.levels.clone(), self.levels.standing());
        if (theirs.oldest, theirs.newest) == (own.oldest, own.newest) {
            return stream;
        }
        let heard = Arc::new(Heard::new(Instant::now()));
        if theirs.newest < own.newest && matches!(peer.role, Role::Enclave | Role::Ledger | Role::Archiver) {
            let mut older = self.older.lock();
            older.retain(|(_, heard)| heard.strong_count() > 0);
            older.push((peer.clone(), Arc::downgrade(&heard)));
        }
        let check = move || {
            levels.standing().meets(&theirs).map_err(|it| io::Error::new(io::ErrorKind::PermissionDenied, it))
        };
        guarded(stream, check, move || *heard.lock() = Instant::now())
    }
}
