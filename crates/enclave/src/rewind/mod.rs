//! Refusing the tenants of a ledger that has gone back, as it does when old copies of all its replicas are put back.
//!
//! A host that has heard an entry which the group lacks makes the ledger record a forcing, and the [check](forced) after that
//! hears every host. The rest is for what no landmark shows. The mirror crate keeps the heads that were seen published, and
//! finds which of them the ledger has lost. While one stands, this host refuses its tenant and signs no fence for it. That ends
//! when the right ledger is back, or when the operator raises the tenant's era.

mod alarm;
mod cut_off;
mod forced;
mod holders;
mod inquiry;
mod names;
mod reinstate;
mod saved;
mod stamps;
mod voids;

use std::sync::Arc;

use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_mirror::{Lost, Reading};
use keelbox_wire::Services;
use tokio::{sync::Notify, time::timeout};

pub(crate) use self::{cut_off::list_folders, forced::Checks, inquiry::Inquiry, names::RollCalls};
pub use self::{
    forced::AWAITS_HOLDERS,
    names::{Sighting, require_free},
};
use crate::{Enclave, Env, Error, ledger_out_of_reach, lifecycle::Order};

/// How every refusal for this cause begins.
pub const LEDGER_WENT_BACK: &str = "the ledger has gone back";

pub(crate) fn start(enclave: &Enclave, services: &mut Services) {
    enclave.env.mirrors.lend_lineages(services);
    alarm::register(&enclave.env, services);
    forced::register(&enclave.env, services);
    inquiry::register(&enclave.env, services);
    names::register(&enclave.env, services);
    stamps::register(&enclave.env, services);
    voids::register(&enclave.env, services);
    let succession = &enclave.env.succession;
    succession.spawn(cut_off::keep_examining(enclave.env.clone()));
    succession.spawn(names::keep_answering(enclave.env.clone()));
    succession.spawn(saved::keep(enclave.env.clone()));
    succession.spawn(inquiry::run(enclave.env.clone()));
    succession.spawn(inquiry::note_links(enclave.env.clone()));
    succession.spawn(holders::tell_holders(enclave.env.clone()));
    succession.spawn(forced::end_generations(enclave.clone()));
    succession.spawn(refuse_disputed(enclave.clone()));
}

/// Has each disputed tenant look again, which refuses it for as long as the dispute lasts.
async fn refuse_disputed(enclave: Enclave) {
    let (env, alarm) = (&enclave.env, Arc::new(Notify::new()));
    env.succession.spawn(alarm::sound(env.clone(), alarm.clone()));
    loop {
        for name in env.mirrors.seen().newly_disputed().await {
            enclave.entry(&name).order(Order::Recheck);
            env.succession.spawn(report_losses(env.clone(), name));
        }
        alarm.notify_one();
    }
}

/// A lost anchor makes no entry of the log, so no landmark need show it. Other tenants may have lost more.
async fn report_losses(env: Arc<Env>, name: TenantName) {
    for Lost { head, in_ledger, .. } in env.mirrors.seen().at_least().lost_named(&name) {
        if !head.is_presumed() && in_ledger.is_some_and(|it| it.generation() == head.generation()) {
            env.ledger.report_loss(env.ledger.group_of(&name), head.tenant(), head.generation()).await;
        }
    }
}

impl Env {
    /// Reads a name's head, for no longer than a client waits. Fails if the ledger has lost a head of that tenant or,
    /// where the name has no living tenant, of any that had it.
    pub(crate) async fn read_head(&self, name: &TenantName) -> Result<Option<Head>, Error> {
        let reading = timeout(self.limits.boot_wait, self.mirrors.read_head(name));
        undisputed(reading.await.map_err(|_| ledger_out_of_reach())?)
    }

    /// Makes the fence of `head` durable on this host, so that no loss of the ledger undoes it in silence.
    pub async fn remember(&self, head: &Head) -> Result<(), Error> {
        // Only the ledger's word shows that a head was published.
        let name = &head.descriptor().name;
        let end = match self.mirrors.read_head(name).await.head {
            Some(end) if end.tenant() == head.tenant() => end,
            _ => self.ledger.head_of(name, head.tenant()).await.ok_or(Error::NoSuchTenant)?,
        };
        if self.mirrors.lacks(&end, &head.at_fence()).await {
            return Err(went_back(&Lost { head: head.at_fence(), in_ledger: Some(end), refuses: true }));
        }
        self.mirrors.seen().note_read(&end);
        self.mirrors.sync_seen().await.map_err(Error::try_again)
    }

    /// Before a new tenant's secret is given out. Only its fence has its key, so without that the owner's copy is no copy.
    pub async fn save_creations(&self) -> Result<(), Error> {
        let saved = timeout(self.limits.boot_wait, self.mirrors.sync_seen()).await;
        let unsaved = || Error::Unknown("the tenant has been created, but its host cannot save that".into());
        saved.ok().and_then(Result::ok).ok_or_else(unsaved)
    }

    /// The heads of these names, or of all, that this host has seen published and that the ledger lacks now.
    pub async fn recheck(&self, names: Option<&[TenantName]>) -> Vec<Lost> {
        let seen = self.mirrors.seen();
        let (mut lost, names) = match names {
            Some(names) => {
                let known = Vec::from_iter(names.iter().filter(|name| seen.at_least().knows(name)).cloned());
                let readings = join_all(known.iter().map(|name| self.mirrors.read_head(name))).await;
                (Vec::from_iter(readings.into_iter().flat_map(|it| it.lost)), known)
            }
            None => {
                self.mirrors.check_heads().await;
                (seen.at_least().lost(), seen.at_least().names())
            }
        };
        let heads = names.iter().flat_map(|name| seen.at_least().named(name)).map(|it| it.head().clone());
        let tombstones = Vec::from_iter(heads.filter(Head::is_deleted).map(|it| self.lost_tombstone(it)));
        lost.extend(join_all(tombstones).await.into_iter().flatten());
        lost
    }

    /// It refuses nobody. But until the ledger has it again, an old disk could bring its tenant back, and its bill has no account.
    async fn lost_tombstone(&self, head: Head) -> Option<Lost> {
        let can_sign =
            head.descriptor().holders().any(|it| *it == self.me.host) && self.mirrors.key_of(&head).is_ok();
        (can_sign && !self.ledger.has_chain(&head.descriptor().name, head.tenant()).await).then_some(Lost {
            head,
            in_ledger: None,
            refuses: false,
        })
    }
}

pub(crate) fn undisputed(Reading { head, lost }: Reading) -> Result<Option<Head>, Error> {
    let living = head.as_ref().filter(|head| !head.is_deleted()).map(Head::tenant);
    match lost.iter().find(|lost| lost.refuses && living.is_none_or(|it| it == lost.head.tenant())) {
        Some(lost) => Err(went_back(lost)),
        None => Ok(head),
    }
}

/// What to tell an operator of a host that has an unread file of heads.
pub fn cannot_recall(host: &HostName) -> String {
    format!(
        "{host} cannot read the heads that it has seen: restart it once its disk is mended, or without its files \
         `heads.unread*` (or else `heads`) to give them up"
    )
}

fn went_back(Lost { head, in_ledger, .. }: &Lost) -> Error {
    let place = |head: &Head| format!("slot {} of generation {}", head.slot(), head.generation());
    if head.is_presumed() {
        return Error::Refused(format!(
            "{LEDGER_WENT_BACK}: a fence has since left out commits that a holder has"
        ));
    }
    let now =
        in_ledger.as_ref().map_or("does not know the tenant".into(), |it| format!("is at {}", place(it)));
    Error::Refused(format!("{LEDGER_WENT_BACK}: it had published {}, and now {now}", place(head)))
}
