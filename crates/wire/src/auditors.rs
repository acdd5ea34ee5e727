//! Tenants hold the auditors' credentials, so an auditor gets only a small share of a node.

use std::{collections::BTreeMap, sync::Arc};

use keelbox_seal::{Peer, Role};
use parking_lot::Mutex;

use crate::link::MAX_FRAME_BYTES;

/// One audit keeps a link for each of a replica's groups, and one more.
const MAX_LINKS: usize = 64;
const MAX_REQUEST_BYTES: usize = 1024;

/// Each auditor's entry is shared with its open links.
#[derive(Default)]
pub(crate) struct Auditors(Mutex<BTreeMap<String, Arc<()>>>);

/// What a peer may do on one link, for as long as this is kept.
pub(crate) struct Allowance {
    pub frame_bytes: usize,
    _link: Option<Arc<()>>,
}

impl Auditors {
    pub fn allow(&self, peer: &Peer) -> Result<Allowance, String> {
        if peer.role != Role::Auditor {
            return Ok(Allowance { frame_bytes: MAX_FRAME_BYTES, _link: None });
        }
        let mut auditors = self.0.lock();
        auditors.retain(|_, links| Arc::strong_count(links) > 1);
        let links = auditors.entry(peer.name.clone()).or_default();
        if Arc::strong_count(links) > MAX_LINKS {
            return Err(format!("an auditor may have at most {MAX_LINKS} links to a node"));
        }
        Ok(Allowance { frame_bytes: MAX_REQUEST_BYTES, _link: Some(links.clone()) })
    }
}
