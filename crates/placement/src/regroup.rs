//! Bringing a tenant's copies into its owner's cell, after a move, an upgrade or a change of cell.
//!
//! It takes two fences. The first makes the cell's hosts holders, which catch up while the tenant is served. The
//! second makes them its mirrors and lets the old ones go. So the tenant never has fewer whole copies than before.

use keelbox_chain::{Descriptor, HostName};
use keelbox_mirror::Progress;

/// The tenants that a host copies into its cell at a time.
pub(crate) const COPYING_AT_ONCE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Some host of the cell is no holder yet.
    Apart,
    Copying,
    /// Some host of the cell takes no bytes.
    Stalled,
    Copied,
}

/// How far a tenant is on its way to the mirrors `wanted`. `None` if it is there, or is short of a mirror.
pub(crate) fn stage(descriptor: &Descriptor, progress: &Progress, wanted: &[HostName]) -> Option<Stage> {
    let Descriptor { mirrors, former, .. } = descriptor;
    let missing = Vec::from_iter(wanted.iter().filter(|host| !mirrors.contains(host)));
    if missing.is_empty() || mirrors.len() != wanted.len() {
        None
    } else if !missing.iter().all(|host| former.contains(host)) {
        Some(Stage::Apart)
    } else if wanted.iter().all(|host| progress.whole.contains(host)) {
        Some(Stage::Copied)
    } else if wanted.iter().any(|host| progress.catching_up.contains(host)) {
        Some(Stage::Copying)
    } else {
        Some(Stage::Stalled)
    }
}

pub(crate) fn add_holders(descriptor: &mut Descriptor, hosts: &[HostName]) {
    for host in hosts {
        if descriptor.holders().all(|holder| holder != host) {
            descriptor.former.push(host.clone());
        }
    }
}
