//! A tenant's first fence after its ledger group has been forced: to go on without most of its disks, or by a landmark that it lacks.
//!
//! The ledger may then lack anchors that no host remembers. But an acknowledged write is on two holders. So whoever makes
//! that fence hears every holder first, and makes none if any has a commit past the ledger's head. The fence would cut
//! those commits off, and only the operator may decide that. The ledger takes no fence without this check.
//!
//! A lost fence may have named other holders, and the one holder that knew may have lost its disk. So every other host
//! must say what it has seen of the tenant too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{
    Asker, Digest, Evidence, FenceKind, Generation, Head, HostName, Loss, Record, Ruling, TenantId,
    TenantName,
};
use keelbox_ledger_client::{ForceId, Verdict};
use keelbox_region::{Beyond, Folder};
use keelbox_seal::{Boxes, Peer, Role};
use keelbox_wire::{Node, Services, rpc};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    LEDGER_WENT_BACK, cannot_recall,
    stamps::{self, Stamps},
    voids,
};
use crate::{Enclave, Env, Error, checked, chores::contained, phase::Phase, unsealable};

const SERVICE: &str = "commits-beyond";
const HOLDER_DEADLINE: Duration = Duration::from_secs(5);
/// Every tenant of a group is checked at once, which must not take a thread each.
const LOOKS_AT_ONCE: usize = 8;
/// Each round fetches what one look at the commits found wanting.
const MAX_HEALING_ROUNDS: usize = 64;

/// How the cause begins for a tenant that waits for a host.
pub const AWAITS_HOLDERS: &str = "the ledger may have lost records, so every host must answer";

pub(crate) struct Checks {
    links: rpc::Clients<Head, Result<Beyond, Error>>,
    pub(super) stamp_links: rpc::Clients<Head, Result<Option<Stamps>, Error>>,
    pub(super) void_links: rpc::Clients<(TenantName, Vec<Digest>), voids::Receipt>,
    looks: Semaphore,
    /// The generations that the ledger has turned a fence after away. Another try would cost it a close for nothing.
    failed: Mutex<BTreeMap<TenantId, (Generation, ForceId)>>,
}

impl Checks {
    pub fn new(node: &Node) -> Self {
        let (links, looks) = (rpc::Clients::new(node, SERVICE), Semaphore::new(LOOKS_AT_ONCE));
        Self {
            links,
            stamp_links: rpc::Clients::new(node, stamps::SERVICE),
            void_links: rpc::Clients::new(node, voids::SERVICE),
            looks,
            failed: Mutex::default(),
        }
    }
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |head: Head| {
            let env = env.clone();
            async move { env.look_beyond(head).await }
        })
    });
}

/// Boots the idle tenants of a forced group again. One that waited for its next failover would need its dead owner to answer.
pub(super) async fn end_generations(enclave: Enclave) {
    let env = &enclave.env;
    let watch = async |group| {
        let mut relinked = env.ledger.relinked(group);
        while relinked.changed().await.is_ok() {
            for (head, _) in env.ledger.unchecked(group, Some(&env.me.host)).await {
                let phase = enclave.known(&head.descriptor().name).map(|it| it.0.phase.borrow().clone());
                if let Some(Phase::Serving(serving)) = phase
                    && serving.generation == head.generation()
                {
                    serving.fail(Error::try_again("the ledger has been forced"));
                }
            }
        }
    };
    join_all((0..env.ledger.groups()).map(watch)).await;
}

impl Env {
    /// Appends a fence that is no creation or reinstatement, after hearing the holders if the ledger asks for that.
    pub(crate) async fn append_after_check(&self, group: usize, fence: &Record) -> Result<Verdict, Error> {
        let (tenant, failed) = (fence.tenant(), &self.checks.failed);
        let parent = fence.ancestors().last().map(|span| span.generation);
        let is_deletion = fence.fence().is_some_and(|it| it.kind == FenceKind::Tombstone);
        let known = failed.lock().remove(&tenant).filter(|(after, _)| Some(*after) == parent && !is_deletion);
        let mut verdict = match known {
            // The right disks may have been put back since.
            Some((after, force)) if !self.ledger.confirm(group, tenant, after).await => {
                Verdict::Forced(force)
            }
            _ => self.ledger.append(group, fence.clone()).await,
        };
        while let Verdict::Forced(force) = verdict {
            let heard = self.check_before(fence).await;
            heard.inspect_err(|_| failed.lock().extend(parent.map(|it| (tenant, (it, force)))))?;
            verdict = self.ledger.append_checked(group, fence.clone(), force).await;
        }
        Ok(verdict)
    }

    async fn check_before(&self, fence: &Record) -> Result<(), Error> {
        let name = &fence.fence().expect("it is a fence").descriptor.name;
        let head = self.head(name).await?;
        // The ledger will reject the fence, and say what has taken its slot.
        if head.admits(fence).is_err() {
            return Ok(());
        }
        self.require_nothing_beyond(&head).await
    }

    /// Fails unless every host answers or is revoked, no holder has a commit past `head`, and nobody has seen a head that the ledger lacks.
    pub(super) async fn require_nothing_beyond(&self, head: &Head) -> Result<(), Error> {
        let (answers, seen) =
            tokio::join!(self.hear_holders(head, head.descriptor().holders()), self.mirrors.canvass(head));
        let lineages = seen.iter().flat_map(|(_, answer)| answer.iter().flat_map(|it| &it.0));
        lineages.for_each(|lineage| self.mirrors.seen().note(lineage.head()));
        if !self.mirrors.seen().at_least().beyond(head).is_empty() {
            self.read_head(&head.descriptor().name).await?;
        }
        let unless_unread = |it: Beyond| if it.is_unread() { Err(stamps::unread()) } else { Ok(it) };
        let mut answers =
            Vec::from_iter(answers.into_iter().map(|(host, it)| (host, it.and_then(unless_unread))));
        // With fewer, revoking a host would give up writes in silence.
        if answers.iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| it.has_head)).count() >= 2 {
            answers.retain(|(host, it)| it.is_ok() || !self.ledger.revoked().borrow().contains(*host));
        }
        let ahead = answers.iter().filter_map(|(host, beyond)| Some((beyond.as_ref().ok()?.newest?, host)));
        let ahead = ahead.max_by_key(|(it, _)| (it.segment.generation, it.number));
        let failed = answers.iter().filter_map(|(host, it)| {
            let error = it.as_ref().err()?;
            Some(match self.ledger.revoked().borrow().contains(*host) {
                true => format!("{host} is revoked, and may have had writes that no other has: see `keelbox reinstate --without`"),
                false => format!("{host} has not: {error}"),
            })
        });
        let silent =
            Vec::from_iter(seen.iter().filter(|(_, it)| it.is_none()).map(|(host, _)| host.as_str()));
        let silent = (!silent.is_empty()).then(|| format!("there is no answer from {}", silent.join(", ")));
        let partial = seen.iter().filter(|(_, it)| matches!(it, Some((_, true)))).map(|(host, _)| host);
        let partial = partial.chain(self.mirrors.seen().whole().is_err().then_some(&self.me.host));
        let evidence = Evidence {
            loss: ahead.map_or(Loss::None, |_| Loss::OneLine),
            unheard: failed.chain(silent).chain(partial.map(cannot_recall)).collect(),
        };
        match evidence.judge(Asker::Anyone) {
            Ruling::Serve => Ok(()),
            Ruling::Wait(unheard) => Err(Error::TryAgain(format!("{AWAITS_HOLDERS}, and {}", unheard[0]))),
            Ruling::Refuse | Ruling::Choose => {
                let ((newest, host), own) = (ahead.expect("only a loss refuses"), head.version().number);
                Err(Error::Refused(format!(
                    "{LEDGER_WENT_BACK}: it is at version {own}, and {host} has version {}",
                    newest.number
                )))
            }
        }
    }

    /// What each of `holders` has beyond `head`.
    pub(super) async fn hear_holders<'a>(
        &self,
        head: &Head,
        holders: impl Iterator<Item = &'a HostName>,
    ) -> Vec<(&'a HostName, Result<Beyond, Error>)> {
        let ask = async |host: &HostName| {
            if *host == self.me.host {
                return self.look_beyond(head.clone()).await;
            }
            let address = self.mirrors.address_of(host).await;
            let address = address.ok_or_else(|| Error::try_again("its address is not known"))?;
            let link = self.checks.links.at(&address, &Peer::new(Role::Enclave, host.as_str()));
            let answer = link.call(head.clone(), HOLDER_DEADLINE).await;
            answer.inspect_err(|_| self.mirrors.doubt_addresses()).map_err(Error::try_again)?
        };
        let holders = Vec::from_iter(holders);
        let answers = join_all(holders.iter().map(|host| ask(host)).collect::<Vec<_>>()).await;
        holders.into_iter().zip(answers).collect()
    }

    pub(super) fn folder_of(&self, head: &Head) -> Result<Folder, Error> {
        let name = &head.descriptor().name;
        Ok(self.store.folder(name, head.tenant(), &self.mirrors.keys_for_reading(head).map_err(unsealable)?))
    }

    /// [`look_beyond`](Self::look_beyond) for an operator, once the other holders have given what those commits lack here. It
    /// leaves out these `voids` too.
    pub async fn show_beyond(&self, head: Head, voids: &[Digest]) -> Result<Beyond, Error> {
        let head = checked(head)?;
        self.note_shown(&head).await;
        let (mut beyond, mut asked) = (self.look_without(head.clone(), voids).await?, Vec::new());
        for _ in 0..MAX_HEALING_ROUNDS {
            let (folder, base) = (self.folder_of(&head)?, head.clone());
            let files = folder.files();
            let wants = self.machine.blocking(|| contained(move || folder.wants_beyond(&base))).await;
            let wants = wants.map_err(|error| self.disk_error(&head.descriptor().name, error))?;
            if wants.is_empty() || wants == asked || self.mirrors.repair(&head, &files, &wants).await.is_err()
            {
                break;
            }
            (beyond, asked) = (self.look_without(head.clone(), voids).await?, wants);
        }
        Ok(beyond)
    }

    /// What this host has beyond `head`, in its folder or in the log of any process on its disk.
    pub async fn look_beyond(&self, head: Head) -> Result<Beyond, Error> {
        self.look_without(checked(head)?, &[]).await
    }

    async fn look_without(&self, head: Head, known_voids: &[Digest]) -> Result<Beyond, Error> {
        let folder = self.folder_of(&head)?;
        // An owner that has outlasted the ledger must not acknowledge a commit that comes after this look.
        self.mirrors.end_claim(head.tenant(), "the ledger may have lost anchors");
        self.log.first_replay().await;
        if !self.log.replay().await {
            return Err(Error::try_again("the host's log cannot be read"));
        }
        let beyond = self.read_beyond(folder.clone(), head.clone(), known_voids.to_vec()).await?;
        let voids = if beyond.newest.is_some() { self.mirrors.voids(&head).await } else { Vec::new() };
        match voids.iter().all(|it| known_voids.contains(it)) {
            true => Ok(beyond),
            false => self.read_beyond(folder, head, [&voids, known_voids].concat()).await,
        }
    }

    async fn read_beyond(&self, folder: Folder, head: Head, voids: Vec<Digest>) -> Result<Beyond, Error> {
        let (name, generation) = (head.descriptor().name.clone(), head.generation().number);
        let is_log_unread = self.log.has_unread();
        let look = move || {
            let mut beyond = folder.beyond(&head, &voids)?;
            // A reinstatement has only the keys of the head that it keeps, so that head cannot go on with another branch's commits.
            beyond
                .lines
                .retain(|it| Boxes::has_key(head.descriptor(), folder.key_id_for(it.version.segment)));
            Ok(beyond)
        };
        let _turn = self.checks.looks.acquire().await;
        let beyond = self.machine.blocking(|| contained(look)).await;
        let mut beyond = beyond.map_err(|error| self.disk_error(&name, error))?;
        if is_log_unread {
            beyond.mark_unread(generation);
        }
        Ok(beyond)
    }
}
