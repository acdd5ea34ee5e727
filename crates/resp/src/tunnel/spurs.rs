//! The owner's side of `keelbox connect`: one spur for each such process, with a tunnel for each of its clients.
//!
//! No write that the process has given up lands after one that it sends later, on any tunnel:
//!
//! - On one spur, the news that a tunnel was given up comes first, and each write looks for that under the tenant's lock.
//! - A process's new spur ends its old one here before anything is read from it, and each write looks for that too.
//! - At any other process, the old spur's tunnels write no more once this one has had a generation (R42).

use std::{collections::BTreeMap, io, sync::Arc};

use futures::future::BoxFuture;
use keelbox_chain::RunId;
use keelbox_enclave::{Error, Relayer, Session, serve_spur};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{Server, preface::split_secret};

/// By so many connections may a tenant pass its limit while its spurs are being replaced. A search has several under way.
const SPARE_PLACES: u64 = 4;

/// The number of each process's spur, its end, and its login.
#[derive(Default)]
pub struct Spurs(Mutex<BTreeMap<RunId, (u64, CancellationToken, Session)>>);

struct Seated<'a>(&'a Spurs, RunId, u64);

/// What a tunnel has of its spur.
pub struct Stem {
    /// That of the spur's own login.
    pub session: Session,
    /// It names the sessions, in place of whatever their tickets say.
    pub process: RunId,
    pub leash: Leash,
}

/// What lets a spur's tunnel write.
#[derive(Clone)]
pub struct Leash {
    pub relayer: Relayer,
    pub ending: CancellationToken,
}

impl Leash {
    pub fn holds(&self) -> bool {
        !self.ending.is_cancelled() && !self.relayer.has_given_up()
    }
}

impl Spurs {
    /// Counts a login towards its tenant's limit on connections. If its `secret` names a process that has a spur here, that
    /// spur may be dead, and can give its place up only to the next.
    pub fn take_place(&self, session: &Session, secret: &[u8]) -> Result<(), Error> {
        let is_returning =
            split_secret(secret).0.is_some_and(|id| self.0.lock().contains_key(&process_of(id, session)));
        session.take_place_beyond(if is_returning { SPARE_PLACES } else { 0 })
    }

    /// `None` if the process has a later spur here.
    fn seat(
        &self,
        process: RunId,
        number: u64,
        ending: &CancellationToken,
        session: &Session,
    ) -> Option<Seated<'_>> {
        let mut seats = self.0.lock();
        if seats.get(&process).is_some_and(|(newest, ..)| *newest >= number) {
            return None;
        }
        if let Some((_, ending, session)) = seats.insert(process, (number, ending.clone(), session.clone())) {
            ending.cancel();
            session.leave_place();
        }
        Some(Seated(self, process, number))
    }
}

impl Drop for Seated<'_> {
    fn drop(&mut self) {
        let Self(Spurs(seats), process, number) = self;
        let mut seats = seats.lock();
        if seats.get(process).is_some_and(|(newest, ..)| newest == number) {
            seats.remove(process).inspect(|(_, ending, _)| ending.cancel());
        }
    }
}

/// Any client can learn a host's id, and must not be able to take the seats of that host's clients, or another tenant's.
fn process_of(id: RunId, session: &Session) -> RunId {
    let mut digest = blake3::Hasher::new_derive_key("keelbox spur v1");
    let mut process = RunId::default();
    digest.update(&id.0).update(session.name().as_str().as_bytes()).finalize_xof().fill(&mut process.0);
    process
}

/// Serves the spur with this `number`, of the process that calls itself `id`.
pub fn serve<'a>(
    server: &'a Arc<Server>,
    session: &'a Session,
    stream: &'a mut Stream,
    id: RunId,
    number: u64,
) -> BoxFuture<'a, io::Result<()>> {
    // Boxed, since a spur can be on a tunnel, and has tunnels of its own.
    Box::pin(carry(server, session, stream, id, number))
}

async fn carry(
    server: &Arc<Server>,
    session: &Session,
    stream: &mut Stream,
    id: RunId,
    number: u64,
) -> io::Result<()> {
    let process = process_of(id, session);
    let (ending, shares) = (session.ending(), &server.enclave.env().shares);
    let _seated = server.spurs.seat(process, number, &ending, session).ok_or(io::ErrorKind::AlreadyExists)?;
    serve_spur(stream, session.share(), &ending, |relayer, tunnel| {
        let leash = Leash { relayer: relayer.clone(), ending: ending.child_token() };
        let (server, stem) = (server.clone(), Stem { session: session.clone(), process, leash });
        shares.accept_relayed(tunnel, move |stream, client| {
            // At once, so that a tenant's own tunnels crowd out no stranger. Its login says if there was no room.
            let _ = client.admit(stem.session.share());
            async move { _ = super::serve(server, stream, client, relayer, Some(stem)).await }
        });
    })
    .await
}
