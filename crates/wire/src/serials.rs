//! Shutting out a replica's earlier machines, and those that no standing operator has appointed.
//!
//! One name can be on several machines, each running other groups. So serials are kept for each name and **scope**, which is
//! what follows the `/` in a service's name. The roster says which of them count, and may come after them. So a node that has
//! let the wrong machine in puts that right once it has the roster.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use keelbox_chain::Digest;
use keelbox_machine::{
    Stream,
    level::{Level, Levels, Standing},
};
use keelbox_seal::{Decree, Peer, Role, Roster, Serial, Warrant, WarrantProof};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::{Administrators, greeting::Welcome, guarded::guarded, tls::Handshake};

/// What an earlier machine is told.
const REPLACED: &str = "a later machine has replaced this one";
const REPLACED_THERE: &str = "the machine there has been replaced";
const UNAPPOINTED: &str =
    "no standing operator has appointed this machine of the replica: see `keelbox ledger replace`";
/// The serials that are kept of one name and scope.
const MAX_SERIALS: usize = 256;

/// It follows a greeting in its frame.
#[derive(Serialize, Deserialize)]
pub(crate) struct Introduction {
    /// Those of the sender's roster.
    endings: usize,
    warrant: Option<WarrantProof>,
}

pub(crate) struct Serials {
    /// It has an entry at most for each member of each group.
    seats: Mutex<BTreeMap<(String, String), Seat>>,
    administrators: Administrators,
    rule: Rule,
    warrant: Option<Warrant>,
    /// A peer that can know has said [`REPLACED`].
    pub replaced: CancellationToken,
}

#[derive(Default)]
struct Seat {
    heard: BTreeSet<Serial>,
    /// That of the last machine here to prove an appointment.
    appointed: Option<Serial>,
    /// The highest of them that counts. It is shared with the open links that it can end.
    newest: Arc<AtomicU32>,
}

/// The machine at the other end of a link.
pub(crate) struct Place {
    name: String,
    serial: Serial,
    /// The one that it has proved to be its own, and its id.
    appointment: Option<(Decree, Digest)>,
    /// Of its name and the link's scope, if it runs that.
    newest: Option<Arc<AtomicU32>>,
    administrators: Administrators,
    rule: Rule,
}

/// Which later machines need a warrant: all of them from level 9 on.
#[derive(Clone)]
struct Rule {
    levels: Levels,
    /// A start has heard no level yet, so its disk's mark counts too. A host that forges one shuts peers out of its own node,
    /// which it can do anyway.
    marked: Level,
}

impl Rule {
    fn is_strict(&self) -> bool {
        self.levels.standing().needed().max(self.marked) >= Level::NINE
    }

    fn excepts(&self, roster: &Roster, name: &str, serial: Serial) -> bool {
        serial == Serial::default() || !self.is_strict() && roster.excepts_at_level_8(name, serial)
    }
}

impl Serials {
    pub fn new(
        administrators: Administrators,
        levels: Levels,
        marked: Level,
        warrant: Option<Warrant>,
    ) -> Self {
        let rule = Rule { levels, marked };
        Self { seats: Mutex::default(), administrators, rule, warrant, replaced: CancellationToken::new() }
    }

    /// Returns the newest serial of this name and scope.
    pub fn note(&self, name: &str, scope: &str, serial: Serial) -> Arc<AtomicU32> {
        let mut seats = self.seats.lock();
        let Seat { heard, newest, .. } = seats.entry((name.to_owned(), scope.to_owned())).or_default();
        if heard.insert(serial) && heard.len() > MAX_SERIALS {
            heard.pop_first();
        }
        let roster = self.administrators.roster();
        let counts = |it| self.rule.excepts(&roster, name, it) || roster.has_appointed(name, it);
        newest.store(heard.iter().rfind(|it| counts(**it)).map_or(0, |it| it.0), Relaxed);
        newest.clone()
    }

    pub fn introduction(&self, handshake: &Handshake) -> Introduction {
        let warrant = self.warrant.as_ref().map(|it| it.prove(&handshake.ours));
        Introduction { endings: self.administrators.roster().endings(), warrant }
    }

    /// Takes in a replica's appointment. `None` for any other peer. Give `service` only if the peer is known to run its scope.
    pub fn meet(
        &self,
        peer: &Peer,
        handshake: &Handshake,
        theirs: Option<&Introduction>,
        service: Option<&str>,
    ) -> Option<Place> {
        let (name, serial) = ((peer.role == Role::Ledger).then_some(&peer.name)?, handshake.serial);
        let decree =
            theirs.and_then(|it| it.warrant.as_ref()?.appointment_of(name, serial, &handshake.theirs));
        let mut place = Place {
            name: name.clone(),
            serial,
            appointment: decree.map(|it| (it.clone(), it.id())),
            newest: None,
            administrators: self.administrators.clone(),
            rule: self.rule.clone(),
        };
        if place.counts()
            && let Some((_, scope)) = service.and_then(|it| it.split_once('/'))
        {
            place.newest = Some(self.note(name, scope, serial));
            self.seats.lock().entry((name.clone(), scope.to_owned())).or_default().appointed =
                decree.map(|_| serial);
        }
        Some(place)
    }

    pub fn has_met_appointed(&self, name: &str, scope: &str, serial: Serial) -> bool {
        self.seats
            .lock()
            .get(&(name.to_owned(), scope.to_owned()))
            .is_some_and(|it| it.appointed == Some(serial))
    }

    /// A replica that lacks a revocation, or the fleet's level, may have taken a machine that does not count for the later one.
    pub fn hear(&self, peer: &Peer, welcome: &Welcome, standing: &Standing, theirs: Option<&Introduction>) {
        if peer.role == Role::Ledger
            && welcome.as_ref().is_err_and(|why| why == REPLACED)
            && (standing.needed() >= Level::NINE || !self.rule.is_strict())
            && theirs.is_none_or(|it| it.endings >= self.administrators.roster().endings())
        {
            self.replaced.cancel();
        }
    }
}

impl Place {
    /// It also puts the appointment in the roster as soon as it would stand.
    fn counts(&self) -> bool {
        let is_due = |(decree, id): &&(Decree, Digest)| {
            let roster = self.administrators.roster();
            !roster.has(*id) && roster.would_stand(decree)
        };
        if let Some((decree, _)) = self.appointment.as_ref().filter(is_due) {
            self.administrators.learn(std::slice::from_ref(decree));
        }
        // Nearly every link's, which so takes no lock.
        self.serial == Serial::default() || {
            let roster = self.administrators.roster();
            self.appointment.as_ref().is_some_and(|(_, id)| roster.has_standing(*id))
                || self.rule.excepts(&roster, &self.name, self.serial)
        }
    }

    fn check(&self, if_replaced: &'static str) -> Result<(), &'static str> {
        match &self.newest {
            _ if !self.counts() => Err(UNAPPOINTED),
            Some(newest) if newest.load(Relaxed) > self.serial.0 => Err(if_replaced),
            _ => Ok(()),
        }
    }

    /// What the machine is told when it dials.
    pub fn welcome(&self) -> Welcome {
        self.check(REPLACED).map_err(str::to_owned)
    }

    /// Whether a link to it may open.
    pub fn admit(&self) -> Welcome {
        self.check(REPLACED_THERE).map_err(str::to_owned)
    }

    /// A stream that carries no more bytes once a later machine is known, or this one has ceased to count.
    pub fn guard(place: Option<Self>, stream: Stream) -> Stream {
        let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
        match place {
            Some(place) => guarded(stream, move || place.admit().map_err(denied), || ()),
            None => stream,
        }
    }
}
