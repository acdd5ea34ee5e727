//! Moving tenants between hosts. The enclaves do the work; this asks for it and watches the ledger.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use keelbox_chain::{Head, HostName};
use keelbox_enclave::{Error, admin::Order};
use keelbox_ledger_client::{DrainTurn, HostBook, HostInfo};
use keelbox_machine::level::Level;
use keelbox_seal::{MoveOrder, Power};
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep};

use crate::{Admin, Code, Failure, Named, Place, QUESTION, RETRY, caller, gave_up};

/// A move copies a whole region, so its progress is watched, and the order itself has no deadline to speak of.
const MOVE: Duration = Duration::from_secs(24 * 3600);
/// A drain may stand still for this many times the usual patience, as its host waits out a failed handover.
const DRAIN_PATIENCE: u32 = 10;
/// A drain that has stood still for this long asks whether that is for lack of room.
const STANDSTILL: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);

/// What a draining host still has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Remaining {
    pub owned: usize,
    /// Copies of other hosts' tenants that are on their way elsewhere.
    pub leaving: usize,
    /// Copies that stay, since no other host is running to put them on.
    pub staying: usize,
    /// What is left of the copies that have begun.
    pub uncopied_bytes: u64,
}

impl Remaining {
    fn is_headway_from(self, before: Self) -> bool {
        self.uncopied_bytes < before.uncopied_bytes
            || self != Self { uncopied_bytes: self.uncopied_bytes, ..before }
    }
}

impl Admin {
    /// Makes `host` the tenant's owner. The tenant is served while its region is copied.
    pub async fn move_tenant(&self, tenant: impl Into<Named>, host: &HostName) -> Result<()> {
        self.require(Power::Operate)?;
        let head = self.head(tenant).await?;
        let name = &head.descriptor().name;
        let setback = Mutex::new(format!("{host} is taking none of the tenant's bytes"));
        let ask = async {
            loop {
                let place = self.open_place_of(host).await?;
                let newest = self.head(&head).await?;
                caller::require_present()?;
                if let Err(failure) = self.lend_for_own_copy(&place, &newest).await {
                    *setback.lock() = failure.to_string();
                }
                let order = if self.machine.levels.allow(Level::TEN) {
                    let signed = MoveOrder::sign(&self.identity, &newest, host)?;
                    Order::MoveHereBy(name.clone(), newest.generation(), signed)
                } else {
                    Order::MoveHere(name.clone(), newest.generation())
                };
                match self.order(&place, order, MOVE).await {
                    Ok(_) => return Ok(()),
                    Err(refusal @ Failure::Declined(_, Error::Refused(_) | Error::TooLarge(_))) => {
                        bail!(Code::Refused.saying(format!("cannot move {name}: {refusal}")))
                    }
                    Err(failure) => *setback.lock() = failure.to_string(),
                }
                sleep(self.machine.jitter(RETRY)).await;
            }
        };
        tokio::select! {
            biased;
            moved = ask => moved,
            gone = self.watch_head(&head) => gone,
            stalled = self.until_copying_stalls(&head, host) => stalled.and(Err(gave_up(setback.lock()))),
        }
    }

    /// The place of a host that may be given tenants.
    pub(crate) async fn open_place_of(&self, host: &HostName) -> Result<Place> {
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        ensure!(!self.is_revoked(host), Code::Refused.saying(format!("{host} is revoked for good")));
        let is_draining = heard.iter().any(|info| info.draining && info.owner.host == *host);
        ensure!(
            !is_draining,
            Code::Refused.saying(format!("{host} is drained; `keelbox host resume {host}` ends that"))
        );
        self.place_among(&heard, host)
    }

    /// Fails when the tenant or the ledger is gone, and else never returns.
    async fn watch_head(&self, head: &Head) -> Result<()> {
        loop {
            sleep(QUESTION).await;
            self.head(head).await?;
        }
    }

    /// Returns once the copy on `host` has come no nearer to the owner's for all of the patience.
    async fn until_copying_stalls(&self, head: &Head, host: &HostName) -> Result<()> {
        let (name, owner) = (&head.descriptor().name, Place::from(&head.descriptor().owner));
        let target = self.place_of(host).await?;
        let weigh = |place| self.bytes_at(place, Order::Weigh(name.clone()));
        let (mut headway_at, mut most_bytes, mut first_wanted_bytes) = (Instant::now(), None, None);
        while headway_at.elapsed() < self.patience {
            let (wanted_bytes, bytes) = tokio::join!(weigh(&owner), weigh(&target));
            first_wanted_bytes = first_wanted_bytes.or(wanted_bytes);
            // A copy that only keeps up with a growing tenant is no nearer.
            let is_far_behind = bytes < wanted_bytes.map(|wanted| wanted - wanted / 16);
            let was_behind = most_bytes < first_wanted_bytes.or(Some(u64::MAX));
            if bytes > most_bytes && (was_behind || is_far_behind) {
                (headway_at, most_bytes) = (Instant::now(), bytes);
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Marks a host as draining, and returns once it has given away all that it can.
    pub async fn drain(&self, host: &HostName, progress: impl Fn(Remaining)) -> Result<Remaining> {
        self.require(Power::Operate)?;
        let turn = self.drain_turn(host).await?;
        let deadline = self.deadline();
        while self.other_hosts(host).await?.0.is_empty() {
            deadline.retry_after("no other host is running that could take its tenants").await?;
        }
        self.set_draining(host, true, turn).await?;
        let (mut before, mut since, mut missed_since) = (None, Instant::now(), BTreeMap::new());
        let mut room_asked_at = since;
        loop {
            let (running, silent) = self.other_hosts(host).await?;
            // A silent host may be restarting, or the ledger's leader may be too new to have heard it.
            missed_since.retain(|other, _| silent.contains(other));
            silent.into_iter().for_each(|other| _ = missed_since.entry(other).or_insert_with(Instant::now));
            let awaited = missed_since.values().filter(|since| since.elapsed() < self.patience).count();
            let remaining = self.remaining(host, running.len() + awaited).await?;
            progress(remaining);
            if remaining.owned + remaining.leaving == 0 {
                return Ok(remaining);
            }
            if before.replace(remaining).is_none_or(|before| remaining.is_headway_from(before)) {
                since = Instant::now();
            }
            if awaited == 0 && since.max(room_asked_at).elapsed() >= STANDSTILL {
                if let Some(lack) = self.lack_of_room(host, &running).await? {
                    bail!(Code::Refused.saying(format!(
                        "{lack}; grow a disk or add a host, and the drain carries on, or end it with `keelbox host resume {host}`"
                    )));
                }
                room_asked_at = Instant::now();
            }
            let Remaining { owned, leaving, .. } = remaining;
            ensure!(
                since.elapsed() < self.patience * DRAIN_PATIENCE,
                Code::Unavailable.saying(format!("{host} still owns {owned} tenants and keeps {leaving} other copies, and no bytes are moving; the drain \
                 carries on, and `keelbox tenant list --host {host}` shows what holds it up"))
            );
            sleep(POLL).await;
        }
    }

    /// Ends a drain, so that the host takes tenants again.
    pub async fn resume(&self, host: &HostName) -> Result<()> {
        self.require(Power::Operate)?;
        let turn = self.drain_turn(host).await?;
        ensure!(!self.is_revoked(host), Code::Refused.saying(format!("{host} is revoked for good")));
        self.set_draining(host, false, turn).await
    }

    /// The hosts that the leader has heard, and the book.
    pub(crate) async fn hosts_and_book(&self) -> (Vec<HostInfo>, HostBook) {
        // In this order, the book is no older than the list.
        (self.ledger.hosts().await, self.ledger.host_book().await)
    }

    /// Fails if there is no such host.
    async fn drain_turn(&self, host: &HostName) -> Result<DrainTurn> {
        let (heard, book) = self.of_ledger(self.hosts_and_book()).await?;
        if !book.enrolled.contains(host) {
            self.place_among(&heard, host)?;
        }
        Ok(book.drain_turn(host))
    }

    async fn set_draining(&self, host: &HostName, is_draining: bool, turn: DrainTurn) -> Result<()> {
        let set = async { self.ledger.set_draining_in(host, is_draining, turn).await };
        self.note_change();
        ensure!(
            caller::while_present(self.of_ledger(set)).await???,
            Code::Unavailable.saying(format!(
                "the opposite order for {host} has come meanwhile, and stands; give this one again if it is still wanted"
            ))
        );
        Ok(())
    }

    pub(crate) async fn heads_on(&self, host: &HostName) -> Result<Vec<Head>> {
        let groups = (0..self.ledger.groups()).map(|group| self.ledger.heads_of(group, host));
        Ok(self.of_ledger(join_all(groups)).await?.concat())
    }

    /// The others that are running and could take its copies, and those that could if they were.
    async fn other_hosts(&self, host: &HostName) -> Result<(Vec<Place>, BTreeSet<HostName>)> {
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let running =
            heard.iter().filter(|it| it.silence < QUESTION && !it.draining && it.owner.host != *host);
        let is_silent = |other: &HostName| {
            let info = heard.iter().find(|it| it.owner.host == *other);
            other != host && info.is_none_or(|it| it.silence >= QUESTION && !it.draining)
        };
        let all = self.places([].into_iter(), &heard).into_iter().map(|place| place.host);
        Ok((running.map(|it| Place::from(&it.owner)).collect(), all.filter(is_silent).collect()))
    }

    async fn remaining(&self, host: &HostName, others: usize) -> Result<Remaining> {
        let mut heads = self.heads_on(host).await?;
        heads.retain(|head| !head.is_deleted());
        let owners = BTreeSet::from_iter(heads.iter().map(|head| Place::from(&head.descriptor().owner)));
        let weights =
            Vec::from_iter(owners.iter().map(|it| self.bytes_at(it, Order::Uncopied(host.clone()))));
        let uncopied_bytes = join_all(weights).await.into_iter().flatten().fold(0, u64::saturating_add);
        let mut remaining = Remaining { uncopied_bytes, ..Remaining::default() };
        for descriptor in heads.iter().map(Head::descriptor) {
            *match () {
                () if descriptor.owner.host == *host => &mut remaining.owned,
                () if descriptor.mirrors.contains(host) && others <= descriptor.mirrors.len() => {
                    &mut remaining.staying
                }
                () => &mut remaining.leaving,
            } += 1;
        }
        Ok(remaining)
    }
}
