//! Links that are refused for a cause that only an operator can end: another release, or a revoked host.

use std::{
    collections::BTreeMap,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use keelbox_machine::Stream;
use keelbox_seal::{Peer, Role};
use parking_lot::Mutex;

use crate::guarded::guarded;

const REVOKED: &str = "the host is revoked";
/// A replica says this of a group that it has given up, to whoever tries its old address too. So it is logged, and not listed.
pub(crate) const NO_SUCH_SERVICE: &str = "it has no such service";

/// It has an entry at most for each certificate of the fleet.
#[derive(Default)]
pub(crate) struct Refusals {
    /// Why the last try at a link with each peer was refused, and the cause before that one. Two nodes that dial each
    /// other refuse in turn, each in its own words.
    causes: Mutex<BTreeMap<Peer, [String; 2]>>,
    /// Each host's flag is shared with its open links.
    revoked: Mutex<BTreeMap<String, Arc<AtomicBool>>>,
}

impl Refusals {
    /// Peers try again and again, so a cause is logged only when it is new.
    pub fn note(&self, peer: &Peer, outcome: Result<(), &String>) {
        match outcome {
            Ok(()) => drop(self.causes.lock().remove(peer)),
            Err(cause) if self.add(peer, cause) => tracing::warn!(%peer, cause, "a link was refused"),
            Err(_) => {}
        }
    }

    /// Returns whether `cause` is new.
    fn add(&self, peer: &Peer, cause: &String) -> bool {
        let mut causes = self.causes.lock();
        let [last, other] = causes.entry(peer.clone()).or_default();
        let is_new = cause != last && cause != other;
        if cause != last {
            *other = mem::replace(last, cause.clone());
        }
        is_new
    }

    pub fn causes(&self) -> BTreeMap<Peer, String> {
        let causes = self.causes.lock();
        let lasting = causes.iter().filter(|(_, [last, _])| last != NO_SUCH_SERVICE);
        lasting.map(|(peer, [last, _])| (peer.clone(), last.clone())).collect()
    }

    fn flag(&self, host: &str) -> Arc<AtomicBool> {
        self.revoked.lock().entry(host.to_owned()).or_default().clone()
    }

    pub fn revoke(&self, host: &str) {
        self.flag(host).store(true, Relaxed);
    }

    pub fn admit(&self, peer: &Peer) -> Result<(), String> {
        let is_revoked = peer.role == Role::Enclave && self.flag(&peer.name).load(Relaxed);
        if is_revoked { Err(REVOKED.to_owned()) } else { Ok(()) }
    }

    /// A stream that carries no more bytes once `peer` is revoked, whichever task has it by then.
    pub fn guard(&self, peer: &Peer, stream: Stream) -> Stream {
        if peer.role != Role::Enclave {
            return stream;
        }
        let is_revoked = self.flag(&peer.name);
        let check = move || match is_revoked.load(Relaxed) {
            true => Err(io::Error::new(io::ErrorKind::PermissionDenied, REVOKED)),
            false => Ok(()),
        };
        guarded(stream, check, || ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_ends_that_refuse_in_turn_are_logged_once_each() {
        let (refusals, peer) = (Refusals::default(), Peer::new(Role::Ledger, "ledger-0"));
        let add = |cause: &str| refusals.add(&peer, &cause.to_owned());
        assert_eq!(["ours", "theirs", "ours", "ours", "theirs"].map(add), [true, true, false, false, false]);
        assert_eq!(refusals.causes()[&peer], "theirs");
        refusals.note(&peer, Ok(()));
        assert!(add("ours"));
    }
}
