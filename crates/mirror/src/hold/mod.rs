//! The mirror's side: the copies that this host keeps.

mod backlog;
mod builds;
mod copies;
mod copy;
mod leftovers;
mod proof;
mod scrub;
mod serve;
mod session;
mod threads;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{Head, SegmentId, TenantId, TenantName};
use keelbox_store::{Error, Extent};
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::leftovers::{Leftover, Reason};
use self::{backlog::Backlog, copies::Copies, copy::Copy};
pub(crate) use self::{leftovers::Leftovers, session::Session};
use crate::{Standing, heal::Healer, host::Host, protocol::Ticket};

/// A copy that this host keeps.
#[derive(Clone, Debug)]
pub struct Held {
    /// The newest head seen. The chain has usually moved on from it.
    pub head: Head,
    /// How long ago an owner last claimed the tenant here, or this host learned of the generation.
    pub unclaimed: Duration,
    /// Whether an owner has claimed it at all since this process started.
    pub was_claimed: bool,
}

pub(crate) struct Holder {
    pub host: Arc<Host>,
    pub backlog: Backlog,
    copies: Mutex<Copies>,
    /// The attachments of all live links, for the bulk links to find.
    tickets: Mutex<BTreeMap<Ticket, Arc<Copy>>>,
}

impl Holder {
    pub fn start(host: &Arc<Host>, healer: &Arc<Healer>) -> Arc<Self> {
        let holder = Arc::new(Self {
            host: host.clone(),
            backlog: Backlog::new(host.log.store().clone()),
            copies: Mutex::default(),
            tickets: Mutex::default(),
        });
        host.spawn(holder.clone().scrub(healer.clone()));
        host.spawn(holder.clone().check_presence());
        host.spawn(holder.clone().watch_for_unexamined());
        host.spawn(holder.clone().follow_disk());
        holder
    }

    /// Returns the tenant's copy, if there is one. A head that lacks one that was seen changes nothing.
    pub fn learn(&self, head: &Head) -> Option<Arc<Copy>> {
        let copy = self.learn_quietly(head)?;
        // Even if the folder has been emptied before: a boot on an old head may have healed it since.
        if !copy.is_wanted() {
            self.host.suspect(&copy.name, copy.tenant);
        }
        Some(copy)
    }

    fn learn_quietly(&self, head: &Head) -> Option<Arc<Copy>> {
        self.host.directory.hint(&head.descriptor().owner);
        let seen = &self.host.heads.seen;
        if self.host.keeps(head) || seen.at_least().knows(&head.descriptor().name) {
            seen.note_read(head);
        }
        if seen.at_least().disputes_fence(head) {
            return self.copy(head.tenant());
        }
        let mut copies = self.copies.lock();
        let copy = match copies.get(head.tenant()) {
            Some(copy) => copy,
            None => Copy::new(&self.host, head, &self.host.keys_for_reading(head).ok()?),
        };
        // Under the lock of the table, so that a copy is not dropped from it just as it is wanted again.
        copy.learn(head);
        copies.insert(copy.clone());
        Some(copy)
    }

    fn copy(&self, tenant: TenantId) -> Option<Arc<Copy>> {
        self.copies.lock().get(tenant)
    }

    pub fn let_go(&self, tenant: TenantId) {
        self.copy(tenant).inspect(|copy| copy.let_go());
    }

    pub fn end_claim(&self, tenant: TenantId, why: &str) {
        self.copy(tenant).inspect(|copy| copy.end_claim(why));
    }

    /// Blocking. See [`Copy::release`].
    pub fn release(&self, head: &Head, segments: &[SegmentId]) -> Result<(), Error> {
        self.copy(head.tenant()).map_or(Ok(()), |copy| copy.release(head.generation().number, segments))
    }

    /// Blocking. Notes what earlier generations have left, and the one of `head` does not need.
    pub fn find_strays(&self, head: &Head, needs: &[Extent]) -> Result<(), Error> {
        let (Some(copy), generation) = (self.copy(head.tenant()), head.generation().number) else {
            return Ok(());
        };
        copy.add_strays(generation, copy.folder.strays(generation, needs)?);
        Ok(())
    }

    pub fn standing(&self, tenant: TenantId) -> Option<Standing> {
        let mut copies = self.copies.lock();
        copies.forget_gone(tenant..=tenant);
        self.host.metrics.held_copies.set(copies.count() as i64);
        copies.get(tenant)?.standing()
    }

    pub fn named(&self, name: &TenantName) -> Vec<Held> {
        let (now, copies) = (Instant::now(), self.copies.lock());
        copies.named(name).filter_map(|copy| copy.held(now)).collect()
    }

    /// It may include a few that have just been removed.
    pub fn count(&self) -> usize {
        self.copies.lock().count()
    }

    /// The copies that are kept. Those that have been removed are forgotten on the way.
    fn kept(&self) -> Vec<Arc<Copy>> {
        let mut copies = self.copies.lock();
        copies.forget_gone(..);
        self.host.metrics.held_copies.set(copies.count() as i64);
        copies.all().cloned().collect()
    }
}
