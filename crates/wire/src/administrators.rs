//! One process's copy of the roster, which decides whose links it takes as an administrator's.

use std::{io, sync::Arc};

use keelbox_chain::{Digest, Head, HostName, Label};
use keelbox_machine::Stream;
use keelbox_seal::{Decree, Fleet, MoveOrder, Peer, Power, Roster};
use tokio::sync::watch;

use crate::{Link, guarded::guarded, rpc};

/// Takes the ids of decrees, and says whether the node has them all.
pub const ROSTER_SERVICE: &str = "roster";
pub(crate) const DISMISSED: &str = "the credential has been revoked";

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Administrators {
    roster: watch::Sender<Roster>,
    /// How many of its decrees are synced, in a process that vouches only for those.
    saved: watch::Sender<Option<usize>>,
    fleet: Arc<Fleet>,
}

impl Administrators {
    pub(crate) fn new(fleet: Fleet) -> Self {
        Self { roster: watch::Sender::default(), saved: watch::Sender::default(), fleet: fleet.into() }
    }

    pub fn roster(&self) -> watch::Ref<'_, Roster> {
        self.roster.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Roster> {
        self.roster.subscribe()
    }

    /// Takes decrees from another node, or from an earlier process. Never from an administrator, which may be revoked
    /// without this node's knowing it.
    pub fn learn(&self, decrees: &[Decree]) {
        if !decrees.is_empty() {
            self.roster.send_if_modified(|roster| roster.learn(decrees, &self.fleet));
        }
    }

    pub fn are_authentic(&self, decrees: &[Decree]) -> bool {
        self.roster().would_learn(decrees, &self.fleet)
    }

    /// The same by these decrees alone, whatever the roster has.
    pub(crate) fn prove_themselves(&self, decrees: &[Decree]) -> bool {
        Roster::default().would_learn(decrees, &self.fleet)
    }

    /// See [`MoveOrder::operator`].
    pub fn who_ordered(&self, order: &MoveOrder, head: &Head, to: &HostName) -> Option<Label> {
        order.operator(head, to, &self.fleet, &self.roster())
    }

    /// The decrees after the first `told`, if there are any. It counts them as told.
    pub fn news(&self, told: &mut usize) -> Option<Vec<Decree>> {
        let news = self.roster().decrees()[*told..].to_vec();
        *told += news.len();
        (!news.is_empty()).then_some(news)
    }

    /// Says that the first `count` decrees would outlast a power cut. From the first call on, no command hears of any other.
    pub fn note_saved(&self, count: usize) {
        self.saved.send_modify(|saved| *saved = Some(count).max(*saved));
    }

    fn is_saved(&self, roster: &Roster) -> bool {
        self.saved.borrow().is_none_or(|count| count == roster.decrees().len())
    }

    pub(crate) async fn serve(self, link: Link) {
        rpc::serve(link, |ids: Vec<Digest>| {
            let roster = self.roster();
            std::future::ready(self.is_saved(&roster) && ids.into_iter().all(|id| roster.has(id)))
        })
        .await;
    }

    /// Fails if `peer` is an administrator that is known to be revoked.
    pub fn admit(&self, peer: &Peer, certificate: Digest) -> Result<(), String> {
        let roster = self.roster();
        match peer.role.may(Power::Look) && roster.has_revoked(&peer.name, certificate) {
            false => Ok(()),
            true if self.is_saved(&roster) => Err(DISMISSED.to_owned()),
            // An operator that has revoked itself hears nothing else, and waits for the other answer.
            true => Err(format!("{DISMISSED}, which is not yet saved here")),
        }
    }

    /// A stream that carries no more bytes once `peer` is revoked.
    pub(crate) fn guard(&self, peer: &Peer, certificate: Digest, stream: Stream) -> Stream {
        if !peer.role.may(Power::Look) {
            return stream;
        }
        let (all, peer) = (self.clone(), peer.clone());
        let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
        guarded(stream, move || all.admit(&peer, certificate).map_err(denied), || ())
    }
}
