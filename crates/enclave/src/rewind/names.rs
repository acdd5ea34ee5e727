//! Names that the ledger does not know, which may be those of tenants that it has lost.
//!
//! Each host tells each group which of its tenants it keeps and the group lacks, and does so afresh after every forcing. So the
//! ledger itself says whether a name is free, is kept, or must wait for a host. A host need not attend a group, so the others
//! call those that the group has yet to hear.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Asker, Evidence, Head, HostName, Loss, Ruling, TenantId, TenantName};
use keelbox_ledger_client::{About, Inventory, MAX_KEPT, Roll};
use keelbox_machine::Backoff;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Node, Services, rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{AWAITS_HOLDERS, LEDGER_WENT_BACK, alarm::REPEAT};
use crate::{Env, Error, ledger_out_of_reach};

const SERVICE: &str = "roll-call";
const RETRY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// Between two rounds, however often strangers ask.
const ROUND_REST: Duration = Duration::from_millis(100);

/// `keeper` has seen this tenant alive. If the ledger then does not know it, the ledger has gone back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    pub name: TenantName,
    pub tenant: TenantId,
    pub keeper: HostName,
}

impl Sighting {
    /// Those of the hosts' answers that count. A keeper's own word replaces what others have heard from it.
    pub fn standing(answers: &BTreeMap<HostName, Vec<Self>>) -> BTreeSet<&Self> {
        let all = answers.iter().flat_map(|(host, sightings)| sightings.iter().map(move |it| (host, it)));
        all.filter(|(host, it)| it.keeper == **host || !answers.contains_key(&it.keeper))
            .map(|(_, it)| it)
            .collect()
    }
}

pub(crate) struct RollCalls {
    links: rpc::Clients<usize, ()>,
    groups: Vec<Summons>,
}

#[derive(Default)]
struct Summons {
    wanted: Notify,
    /// Those for whose sake a name has been refused. One that has lost its disk since does not know that it should look.
    keepers: Mutex<BTreeSet<HostName>>,
}

impl RollCalls {
    pub fn new(node: &Node, groups: usize) -> Self {
        Self {
            links: rpc::Clients::new(node, SERVICE),
            groups: (0..groups).map(|_| Summons::default()).collect(),
        }
    }

    /// Has this host see whether `group` has its inventory.
    pub(super) fn wake(&self, group: usize) {
        self.groups.get(group).inspect(|it| it.wanted.notify_one());
    }
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |group| {
            env.roll_calls.wake(group);
            std::future::ready(())
        })
    });
}

pub(super) async fn keep_answering(env: Arc<Env>) {
    let watch = async |group: usize| {
        let (mut relinked, mut retry) = (env.ledger.relinked(group), RETRY);
        // Asking would dial every group at a start.
        let mut is_open = env.ledger.attends(group);
        loop {
            tokio::select! {
                biased;
                _ = relinked.changed() => retry.reset(),
                () = env.roll_calls.groups[group].wanted.notified() => {}
                () = sleep(retry.pause()), if is_open => {}
            }
            // A check may wait for history that the ledger no longer has.
            let outdated = async {
                sleep(REPEAT).await;
                relinked.changed().await
            };
            is_open = tokio::select! {
                biased;
                is_open = env.answer_the_roll(group) => is_open,
                _ = outdated => true,
            };
            if !is_open {
                retry.reset();
            }
            sleep(ROUND_REST).await;
        }
    };
    join_all((0..env.ledger.groups()).map(watch)).await;
}

pub(super) fn may_keep(host: &HostName) -> Error {
    Error::TryAgain(format!(
        "{AWAITS_HOLDERS}, and {host} may keep a tenant of that name: start it, or revoke it"
    ))
}

fn is_kept_by(keeper: &HostName) -> Error {
    Error::Refused(format!("{LEDGER_WENT_BACK}: it has lost this tenant, which {keeper} keeps"))
}

/// What anyone may do with a name that has no living tenant in the ledger, by its `roll`.
pub fn require_free(roll: &Roll) -> Result<(), Error> {
    let loss = if roll.kept.is_empty() { Loss::None } else { Loss::OneLine };
    match (Evidence { loss, unheard: Vec::from_iter(&roll.unheard) }).judge(Asker::Anyone) {
        Ruling::Serve => Ok(()),
        Ruling::Wait(hosts) => Err(may_keep(hosts[0])),
        Ruling::Refuse | Ruling::Choose => Err(is_kept_by(&roll.kept[0].0)),
    }
}

impl Env {
    /// Gives `group` this host's inventory if it needs one, and calls the unheard. Returns whether to look again soon.
    async fn answer_the_roll(&self, group: usize) -> bool {
        let (me, mut others) = (&self.me.host, self.mirrors.other_hosts());
        let Roll { newest, unheard, kept } = self.ledger.roll(group, About::Keeper(me.clone())).await;
        let (own, is_whole) = self.kept_of(group);
        let is_due = is_whole && unheard.contains(me)
            || own != kept.into_iter().map(|(_, name, id)| (name, id)).collect();
        // An inventory would say that it keeps nothing else.
        if is_due && self.mirrors.seen().whole().is_ok() {
            self.mirrors.check_group(group).await;
            let ((kept, is_whole), others) =
                (self.kept_of(group), self.mirrors.other_hosts().into_keys().collect());
            let inventory = Inventory { host: me.clone(), since: is_whole.then_some(newest), kept, others };
            return self.ledger.give_inventory(group, inventory).await.is_ok();
        }
        let keepers = std::mem::take(&mut *self.roll_calls.groups[group].keepers.lock());
        others.retain(|host, _| unheard.contains(host) || keepers.contains(host));
        // A call that is answered only wakes that host, so none is awaited for long.
        let call = |(host, address): (&HostName, &String)| {
            self.roll_calls.links.at(address, &Peer::new(Role::Enclave, host.as_str())).call(group, REPEAT)
        };
        join_all(Vec::from_iter(others.iter().map(call))).await;
        !unheard.is_empty() || !own.is_empty()
    }

    /// As many of the tenants that `group` has lost as an inventory may name, and whether those are all.
    fn kept_of(&self, group: usize) -> (BTreeSet<(TenantName, TenantId)>, bool) {
        let mut all = self.found_missing().into_iter().filter(|it| self.ledger.group_of(&it.name) == group);
        (all.by_ref().take(MAX_KEPT).map(|it| (it.name, it.tenant)).collect(), all.next().is_none())
    }

    /// Fails if a name that is about to be given to a new tenant may be a lost tenant's.
    pub async fn require_not_lost(&self, name: &TenantName) -> Result<(), Error> {
        if self.mirrors.seen().at_least().knows(name) {
            self.read_head(name).await?;
        }
        self.require_no_keeper(name).await
    }

    /// Fails if a host keeps a lost tenant of that name, or has not been heard since its group was forced.
    pub(super) async fn require_no_keeper(&self, name: &TenantName) -> Result<(), Error> {
        let group = self.ledger.group_of(name);
        let roll = timeout(self.limits.boot_wait, self.ledger.roll(group, About::Name(name.clone()))).await;
        let roll = roll.map_err(|_| ledger_out_of_reach())?;
        require_free(&roll).inspect_err(|_| {
            self.roll_calls.groups[group].keepers.lock().extend(roll.kept.iter().map(|it| it.0.clone()));
            self.roll_calls.wake(group);
        })
    }

    pub(super) async fn require_in_ledger(
        &self,
        Sighting { name, tenant, keeper }: &Sighting,
    ) -> Result<(), Error> {
        let is_known = timeout(self.limits.boot_wait, self.ledger.has_chain(name, *tenant)).await;
        if is_known.map_err(|_| ledger_out_of_reach())? { Ok(()) } else { Err(is_kept_by(keeper)) }
    }

    fn sighting(&self, head: &Head) -> Sighting {
        Sighting { name: head.descriptor().name.clone(), tenant: head.tenant(), keeper: self.me.host.clone() }
    }

    /// The tenants that this host's own checks have found the ledger not to know.
    pub(super) fn found_missing(&self) -> Vec<Sighting> {
        let lost = self.mirrors.seen().at_least().lost();
        lost.iter()
            .filter(|it| it.refuses && it.in_ledger.is_none())
            .map(|it| self.sighting(&it.head))
            .collect()
    }

    /// The living tenants of these names that this host has seen. It needs no ledger.
    pub fn sightings(&self, names: &[TenantName]) -> Vec<Sighting> {
        let seen = names.iter().flat_map(|name| self.mirrors.seen().at_least().named(name));
        seen.filter(|it| !it.head().is_deleted()).map(|it| self.sighting(it.head())).collect()
    }
}
