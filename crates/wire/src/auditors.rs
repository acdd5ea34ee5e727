//! Tenants hold the auditors' credentials, so an auditor gets only a small share of a node.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_seal::{Peer, Role};
use parking_lot::Mutex;

use crate::{Link, room::Room};

/// One audit keeps a link for each of a replica's groups, and one more.
const MAX_LINKS: usize = 64;
const MAX_REQUEST_BYTES: usize = 1024;
/// For the replies on all of an auditor's links to a node.
const REPLY_BYTES: usize = 4 << 20;

/// Each auditor's entry is shared with its open links.
#[derive(Default)]
pub(crate) struct Auditors(Mutex<BTreeMap<String, Arc<Room>>>);

/// What a peer may do on one link, for as long as this is kept.
pub(crate) struct Allowance(Option<Arc<Room>>);

impl Allowance {
    pub fn limit(&self, link: Link) -> Link {
        let Some(room) = &self.0 else { return link };
        link.receiving_at_most(MAX_REQUEST_BYTES).sharing(Room::clone(room))
    }
}

impl Auditors {
    pub fn allow(&self, peer: &Peer) -> Result<Allowance, String> {
        if peer.role != Role::Auditor {
            return Ok(Allowance(None));
        }
        let mut auditors = self.0.lock();
        auditors.retain(|_, links| Arc::strong_count(links) > 1);
        let links = auditors.entry(peer.name.clone()).or_insert_with(|| Arc::new(Room::new(REPLY_BYTES)));
        if Arc::strong_count(links) > MAX_LINKS {
            return Err(format!("an auditor may have at most {MAX_LINKS} links to a node"));
        }
        Ok(Allowance(Some(links.clone())))
    }
}
