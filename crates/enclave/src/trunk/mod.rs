//! Trunks: the few links on which one host carries all its tunnels to another.
//!
//! A trunk is one stream of [frames](frame), with one task at each end. What many tunnels have written since that task's
//! last turn goes out in one write. Each tunnel has a window of its own, so a client that reads nothing holds up no other.
//!
//! The owner sends beats with the time on its [clock], and the relay [answers] each. Both ride with the tunnels' bytes,
//! and a trunk with nothing under way rests. One that has gone silent ends with all its tunnels.
//!
//! An owner knows whether a relay has been away [since a tunnel was opened](presence), but not before. So it accepts each
//! tunnel with the ledger's time, from which a relay that was frozen with its clock learns that its clients' writes are old.

mod answers;
mod clock;
mod crowding;
mod far;
mod frame;
mod inbox;
mod level9;
mod near;
mod outbox;
mod presence;
mod pump;
mod spur;
mod switch;
mod tether;

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::FutureExt;
use keelbox_chain::{HostName, Owner, RunId, TenantName};
use keelbox_ledger_client::{LedgerTime, Thaw};
use keelbox_machine::{Stream, in_crew, level::Level};
use keelbox_seal::{Peer, Role};
use keelbox_shares::{Charge, Shares};
use keelbox_wire::{Node, Services};
use parking_lot::Mutex;
use tokio::{
    io::AsyncReadExt,
    sync::OnceCell,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    clock::{Follower, OwnersClock},
    presence::Presence,
    tether::Watchers,
};
pub(crate) use self::{far::Terminus, presence::VALIDITY};
pub use self::{
    presence::Relayer,
    spur::{Spur, serve_spur},
    tether::Tether,
};

/// A trunk's bytes pass through one task. So another is opened once all have this many tunnels, if the service allows.
const BUSY_TUNNELS: usize = 8;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Counted in probes' pauses, so that a process that was itself paused blames nobody.
const SILENT_PAUSES: u32 = 3;
/// A trunk closes once it has had no tunnel at so many looks in a row.
const IDLE_LOOKS: u32 = 12;
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// So many trunks are asked for their owners' clocks when another is dialled.
const CLOCKS_ASKED: usize = 3;

/// Where the trunks of one protocol lead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Service {
    name: &'static str,
    /// Between two hosts. With fewer, each write carries more requests. With more, more cores carry long transfers.
    most_trunks: usize,
    level9_name: &'static str,
}

impl Service {
    pub const RECORDS: Self = Self { name: "trunk-records", most_trunks: 1, level9_name: "relay-records" };
    pub const FILES: Self = Self { name: "trunk-files", most_trunks: 4, level9_name: "relay-files" };

    /// Whether a service of this name carries trunks.
    pub fn is_named(name: &str) -> bool {
        [Self::RECORDS, Self::FILES].iter().any(|it| [it.name, it.level9_name].contains(&name))
    }

    pub fn add_to(self, services: &mut Services, terminus: Terminus) {
        let terminus = Arc::new(terminus);
        let level9 = terminus.clone();
        services.add(self.name, &[Role::Enclave], move |_, link| {
            in_crew(terminus.clone().serve(link.into_stream())).map(drop)
        });
        services.add(self.level9_name, &[Role::Enclave], move |_, link| {
            in_crew(level9.clone().serve_level9(link.into_stream())).map(drop)
        });
    }
}

/// The trunks that this host has dialled.
pub(crate) struct Trunks {
    node: Node,
    shares: Shares,
    thaw: Thaw,
    gap: Arc<Mutex<crowding::Gap>>,
    /// By host, address, service, and whether level 10 was allowed. So the older trunks take no new tunnel once it is.
    /// Last comes the run that the head names, since a trunk outlives its process's turn at an address.
    slots: Mutex<BTreeMap<Destination, Vec<Arc<Slot>>>>,
}

type Destination = (HostName, String, Service, bool, RunId);

/// A trunk, or the dial for one. The table holds it, and so does each of its tunnels.
type Slot = OnceCell<Trunk>;

struct Trunk {
    run: RunId,
    clock: OwnersClock,
    watchers: Watchers,
    opener: Opener,
    _task: AbortOnDropHandle<()>,
}

enum Opener {
    Newest(near::Opener),
    Level9(level9::Opener),
}

/// Which end of a tunnel this is.
enum Side {
    Relay { _keeps_open: Box<dyn Send + Sync> },
    Owner(Arc<Presence>),
}

impl Side {
    fn presence(&self) -> Option<&Presence> {
        match self {
            Self::Relay { .. } => None,
            Self::Owner(presence) => Some(presence),
        }
    }
}

impl Trunks {
    pub fn new(node: Node, shares: Shares, thaw: Thaw) -> Arc<Self> {
        Arc::new(Self { node, shares, thaw, gap: Arc::default(), slots: Mutex::default() })
    }

    /// A tunnel that the process at the owner's address has accepted, and that process's run and times of the ledger.
    pub async fn open(
        self: &Arc<Self>,
        owner: &Owner,
        service: Service,
        name: &TenantName,
    ) -> io::Result<(Stream, (RunId, Tether, Vec<LedgerTime>))> {
        let to = (
            owner.host.clone(),
            owner.address.clone(),
            service,
            self.node.machine().levels.allow(Level::TEN),
            owner.run,
        );
        loop {
            let slot = self.least_busy(&to);
            let is_old = slot.initialized();
            let opened = async {
                if !is_old {
                    // Others wait for the dial, and the caller may be a stranger whose task gets no slice for long.
                    let (trunks, to, slot) = (self.clone(), to.clone(), slot.clone());
                    let dial =
                        async move { slot.get_or_try_init(|| trunks.dial(&to, &slot)).await.map(drop) };
                    AbortOnDropHandle::new(tokio::spawn(dial)).await??;
                }
                let trunk = slot.get().expect("it has been dialled");
                let share = self.shares.of(name.as_str());
                let (tether, side) = Tether::new(&trunk.clock, &trunk.watchers, slot.clone());
                let (end, times) = match &trunk.opener {
                    Opener::Newest(opener) => opener.open(name, &share, side).await?,
                    Opener::Level9(opener) => opener.open(name, &share, side).await?,
                };
                io::Result::Ok((end, (trunk.run, tether.accepted(), times)))
            };
            match opened.await {
                Ok(opened) => return Ok(opened),
                Err(error) => {
                    self.retire(&to, &slot);
                    // An old trunk may lead to a process that is gone.
                    if !is_old {
                        return Err(error);
                    }
                }
            }
        }
    }

    fn least_busy(&self, to: &Destination) -> Arc<Slot> {
        let mut table = self.slots.lock();
        let slots = table.entry(to.clone()).or_default();
        if slots.len() < to.2.most_trunks && slots.iter().all(|slot| Arc::strong_count(slot) > BUSY_TUNNELS) {
            slots.push(Arc::default());
        }
        slots.iter().min_by_key(|slot| Arc::strong_count(slot)).expect("there is one").clone()
    }

    /// Opens no more tunnels on a trunk. It closes once those that it has are gone.
    fn retire(&self, to: &Destination, slot: &Arc<Slot>) {
        let mut table = self.slots.lock();
        let Some(slots) = table.get_mut(to) else { return };
        slots.retain(|other| !Arc::ptr_eq(other, slot));
        if slots.is_empty() {
            table.remove(to);
        }
    }

    /// A new trunk's clock cannot show that this host has just been frozen with its own. An older one's can, unless that rests.
    fn ask_clocks(&self) {
        let table = self.slots.lock();
        let openers = table.values().flatten().filter_map(|slot| match &slot.get()?.opener {
            Opener::Newest(opener) => Some(opener),
            Opener::Level9(_) => None,
        });
        openers.take(CLOCKS_ASKED).for_each(near::Opener::rouse);
    }

    async fn dial(self: &Arc<Self>, to: &Destination, slot: &Arc<Slot>) -> io::Result<Trunk> {
        self.ask_clocks();
        let (host, address, service, is_newest, _) = to;
        let (peer, dialled) = (Peer::new(Role::Enclave, host.as_str()), Instant::now());
        let service = if *is_newest { service.name } else { service.level9_name };
        let mut stream = self.node.connect(address, &peer, service).await?.into_stream();
        let mut run = RunId(Default::default());
        stream.read_exact(&mut run.0).await?;
        let follower = Follower::new(dialled, self.thaw.clone(), self.gap.clone());
        let (clock, watchers) = (follower.clock.clone(), Watchers::default());
        let (opener, carrying) = if *is_newest {
            let (opener, carrying) = near::begin(stream, follower, watchers.clone(), self.shares.clone());
            (Opener::Newest(opener), carrying.boxed())
        } else {
            let (opener, carrying) = level9::begin(stream, follower, self.shares.clone()).await?;
            (Opener::Level9(opener), carrying.boxed())
        };
        let (trunks, to, slot) = (self.clone(), to.clone(), Arc::downgrade(slot));
        let task = tokio::spawn(async move {
            tokio::select! {
                biased;
                Err(error) = in_crew(carrying) => if error.kind() == io::ErrorKind::TimedOut {
                    tracing::info!(host = %to.0, "a trunk has gone silent");
                },
                () = trunks.retire_when_idle(&to, &slot) => {}
            }
            slot.upgrade().inspect(|slot| trunks.retire(&to, slot));
        });
        Ok(Trunk { run, clock, watchers, opener, _task: AbortOnDropHandle::new(task) })
    }

    /// Never returns, since a tunnel may have been opened just then.
    async fn retire_when_idle(&self, to: &Destination, slot: &Weak<Slot>) {
        let mut idle_looks = 0;
        while idle_looks < IDLE_LOOKS {
            sleep(LOOK_EVERY).await;
            idle_looks = if slot.strong_count() > 1 { 0 } else { idle_looks + 1 };
        }
        slot.upgrade().inspect(|slot| self.retire(to, slot));
        std::future::pending().await
    }
}

/// Trunks belong to no tenant, but they fill the pool like tenants. No tenant has an empty name.
fn charge_for_trunk(shares: &Shares, bytes: usize) -> Charge {
    let mut charge = shares.of("").empty_charge();
    charge.force(bytes);
    charge
}

#[cfg(test)]
mod tests;
