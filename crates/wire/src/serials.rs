//! Shutting out a replica's earlier machines.
//!
//! One name can be on several machines, each running other groups. So the newest serial is kept for each name and
//! **scope**, which is what follows the `/` in a service's name.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use keelbox_machine::Stream;
use keelbox_seal::{Peer, Role, Serial};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::guarded::guarded;

/// What an earlier machine is told.
pub(crate) const REPLACED: &str = "a later machine has replaced this one";
const REPLACED_THERE: &str = "the machine there has been replaced";

/// It has an entry at most for each member of each group.
#[derive(Default)]
pub(crate) struct Serials {
    /// Each is shared with the open links that it can end.
    newest: Mutex<BTreeMap<(String, String), Arc<AtomicU32>>>,
    /// A peer has said [`REPLACED`].
    pub replaced: CancellationToken,
}

/// One link's serial, and the newest of its name and scope.
pub(crate) struct Place(Serial, Arc<AtomicU32>);

impl Serials {
    pub fn newest(&self, name: &str, scope: &str) -> Arc<AtomicU32> {
        self.newest.lock().entry((name.to_owned(), scope.to_owned())).or_default().clone()
    }

    /// Notes the machine of a replica that runs the scope of `service`. `None` for any other link.
    pub fn meet(&self, peer: &Peer, serial: Serial, service: &str) -> Option<Place> {
        let (_, scope) = service.split_once('/').filter(|_| peer.role == Role::Ledger)?;
        let newest = self.newest(&peer.name, scope);
        newest.fetch_max(serial.0, Relaxed);
        Some(Place(serial, newest))
    }
}

impl Place {
    pub fn is_replaced(&self) -> bool {
        self.1.load(Relaxed) > self.0.0
    }

    fn check(&self) -> io::Result<()> {
        if self.is_replaced() {
            Err(io::Error::new(io::ErrorKind::PermissionDenied, REPLACED_THERE))
        } else {
            Ok(())
        }
    }

    /// A stream that carries no more bytes once a later machine is known.
    pub fn guard(place: Option<Self>, stream: Stream) -> Stream {
        match place {
            Some(place) => guarded(stream, move || place.check(), || ()),
            None => stream,
        }
    }
}
