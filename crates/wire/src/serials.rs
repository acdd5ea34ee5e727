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
    level::{Level, Standing},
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

/// What the node that was dialled sends in its place.
#[derive(Serialize, Deserialize)]
pub(crate) struct Response {
    pub introduction: Introduction,
    /// It shows who signed the warrant to one that lacks the roster, and can get that only
    /// from a replica.
    pub pedigree: Vec<Decree>,
}

/// That is enough for a line of a hundred operators, each issued by the one before.
pub(crate) const MAX_RESPONSE_BYTES: usize = 128 << 10;
const MAX_PEDIGREE: usize = 100;

pub(crate) struct Serials {
    /// It has an entry at most for each member of each group.
    seats: Mutex<BTreeMap<(String, String), Seat>>,
    administrators: Administrators,
    /// A command may have no roster, and must not give out a serial that a dead machine has. So it takes the replicas' word.
    is_command: bool,
    warrant: Option<Warrant>,
    /// A peer that can know has said [`REPLACED`].
    pub replaced: CancellationToken,
}

#[derive(Default)]
struct Seat {
    heard: BTreeSet<Serial>,
    /// The highest of them that counts. It is shared with the open links that it can end.
    newest: Arc<AtomicU32>,
}

/// The machine at the other end of a link.
pub(crate) struct Place {
    serial: Serial,
    /// The one that it has proved to be its own, and its id.
    appointment: Option<(Decree, Digest)>,
    /// Its pedigree and that appointment, with their ids, if they are authentic. A revoked operator may have made them, so they
    /// never enter the roster.
    shown: Vec<(Digest, Decree)>,
    /// Of its name and the link's scope, if it runs that.
    newest: Option<Arc<AtomicU32>>,
    administrators: Administrators,
}

impl Serials {
    pub fn new(role: Role, administrators: Administrators, warrant: Option<Warrant>) -> Self {
        let is_command = !matches!(role, Role::Enclave | Role::Ledger);
        Self {
            seats: Mutex::default(),
            administrators,
            is_command,
            warrant,
            replaced: CancellationToken::new(),
        }
    }

    /// Returns the newest serial of this name and scope.
    pub fn note(&self, name: &str, scope: &str, serial: Serial) -> Arc<AtomicU32> {
        let mut seats = self.seats.lock();
        let Seat { heard, newest } = seats.entry((name.to_owned(), scope.to_owned())).or_default();
        if heard.insert(serial) && heard.len() > MAX_SERIALS {
            heard.pop_first();
        }
        let roster = self.administrators.roster();
        let counts = |it| {
            self.is_command && roster.may_be_a_bare_spare(name, it)
                || it == Serial::default()
                || roster.has_appointed(name, it)
        };
        newest.store(heard.iter().rfind(|it| counts(**it)).map_or(0, |it| it.0), Relaxed);
        newest.clone()
    }

    pub fn introduction(&self, handshake: &Handshake) -> Introduction {
        let warrant = self.warrant.as_ref().map(|it| it.prove(&handshake.ours));
        Introduction { endings: self.administrators.roster().endings(), warrant }
    }

    pub fn response(&self, handshake: &Handshake) -> Response {
        let pedigree =
            self.warrant.as_ref().map(|it| self.administrators.roster().pedigree_of(it.appointment()));
        let mut pedigree = pedigree.unwrap_or_default();
        pedigree.truncate(MAX_PEDIGREE);
        Response { introduction: self.introduction(handshake), pedigree }
    }

    /// Takes in a replica's appointment. `None` for any other peer. Give `service` only if the peer is known to run its scope.
    pub fn meet(
        &self,
        peer: &Peer,
        handshake: &Handshake,
        theirs: Option<&Introduction>,
        pedigree: &[Decree],
        service: Option<&str>,
    ) -> Option<Place> {
        let (name, serial) = ((peer.role == Role::Ledger).then_some(&peer.name)?, handshake.serial);
        let decree =
            theirs.and_then(|it| it.warrant.as_ref()?.appointment_of(name, serial, &handshake.theirs));
        let is_unknown = |it: &&Decree| !pedigree.is_empty() && !self.administrators.roster().has(it.id());
        let shown = decree.filter(is_unknown).map(|it| [pedigree, std::slice::from_ref(it)].concat());
        let shown = shown.filter(|it| self.administrators.prove_themselves(it)).unwrap_or_default();
        let mut place = Place {
            shown: shown.into_iter().map(|it| (it.id(), it)).collect(),
            serial,
            appointment: decree.map(|it| (it.clone(), it.id())),
            newest: None,
            administrators: self.administrators.clone(),
        };
        if place.counts()
            && let Some((_, scope)) = service.and_then(|it| it.split_once('/'))
        {
            place.newest = Some(self.note(name, scope, serial));
        }
        Some(place)
    }

    /// A replica that lacks a revocation, or the fleet's level, may have taken a machine that does not count for the later one.
    pub fn hear(&self, peer: &Peer, welcome: &Welcome, standing: &Standing, theirs: Option<&Introduction>) {
        if peer.role == Role::Ledger
            && welcome.as_ref().is_err_and(|why| why == REPLACED)
            && standing.needed() >= Level::NINE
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
                || self.is_shown_to_count(&roster)
        }
    }

    /// Until the roster has the appointment, and unless it has a revocation that ends any of the line.
    fn is_shown_to_count(&self, roster: &Roster) -> bool {
        self.shown.last().is_some_and(|(id, _)| !roster.has(*id))
            && self.shown.iter().all(|(id, decree)| roster.has(*id) || roster.would_stand(decree))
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
