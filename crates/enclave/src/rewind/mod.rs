//! Noticing that the ledger has gone back, as it does when old copies of all its replicas are put back.
//!
//! The proof is a head that was seen published before a linearizable read began, and that the answer lacks. An honest
//! ledger never gives such an answer. While it stands, this host refuses the tenant, signs no fence for it and
//! removes none of its files. It ends when the right ledger is back, or when the operator reinstates the tenant.

mod holders;
mod reinstate;

use std::time::Duration;

use futures::{StreamExt, stream};
use keelbox_chain::{Digest, Generation, Head, TenantName};
use keelbox_mirror::lacks;
use tokio::time::{sleep_until, timeout};

pub(crate) use self::holders::tell_holders;
pub use self::reinstate::is_past;
use crate::{Enclave, Env, Error, ledger_out_of_reach, lifecycle::Order};

/// How every refusal for this cause begins.
pub const LEDGER_WENT_BACK: &str = "the ledger has gone back";
/// A group cannot go back without an outage, so its heads are checked after any silence of this length.
const OUTAGE: Duration = Duration::from_millis(500);
const CHECKS_AT_ONCE: usize = 256;
/// No chain has this generation, so barring it only reads the chain's head.
const NO_GENERATION: Generation = Generation { number: 0, fence: Digest::ZERO };

impl Env {
    /// Reads a name's head, and fails if it lacks one that this host has seen, or that another holder has `shown` it.
    pub(crate) async fn read_head(&self, name: &TenantName, shown: &[Head]) -> Result<Option<Head>, Error> {
        let seen = self.mirrors.seen();
        let before = seen.named(name);
        let head = self.ledger.head(name).await;
        if let Some(head) = &head
            && let Some(proof) = shown.iter().find(|it| reinstate::is_lost(it, head))
        {
            if seen.beyond(head).is_none() {
                seen.forget(name, head.tenant());
            }
            seen.note(proof);
            return Err(self.went_back(proof, Some(head)));
        }
        for proof in &before {
            let is_namesake = head.as_ref().is_some_and(|head| head.tenant() != proof.tenant());
            let end = match is_namesake {
                true => self.end_of_chain(proof).await?,
                false => head.clone(),
            };
            if end.as_ref().is_none_or(|end| lacks(end, proof)) {
                return Err(self.went_back(proof, end.as_ref()));
            }
            if is_namesake {
                seen.forget(name, proof.tenant());
            }
        }
        let mut lost = self.lost_heads.lock();
        // A proof that arrived during the read has not been answered by it.
        if lost.get(name).is_some_and(|proof| before.contains(proof) || !seen.named(name).contains(proof)) {
            lost.remove(name);
        }
        Ok(head)
    }

    /// As [`read_head`](Self::read_head), for no longer than a client waits.
    pub(crate) async fn read_head_soon(
        &self,
        name: &TenantName,
        shown: &[Head],
    ) -> Result<Option<Head>, Error> {
        timeout(self.limits.boot_wait, self.read_head(name, shown))
            .await
            .map_err(|_| ledger_out_of_reach())?
    }

    /// The ledger's head of the same tenant as `seen`, even if its name has been used again.
    async fn end_of_chain(&self, seen: &Head) -> Result<Option<Head>, Error> {
        let group = self.layout.group_of(&seen.descriptor().name);
        self.ledger.bar(group, seen.tenant(), NO_GENERATION).await.map_err(Error::try_again)
    }

    fn went_back(&self, proof: &Head, head: Option<&Head>) -> Error {
        let place =
            |head: &Head| format!("slot {} of generation {}", head.slot().0, head.generation().number);
        let now = head.map_or("does not know the tenant".into(), |head| format!("is at {}", place(head)));
        let cause = format!("{LEDGER_WENT_BACK}: it had published {}, and now {now}", place(proof));
        let name = &proof.descriptor().name;
        if self.lost_heads.lock().insert(name.clone(), proof.clone()).is_none() {
            self.rewound.send(name.clone()).ok();
        }
        Error::Refused(cause)
    }

    /// The heads that this host has seen published, and that the ledger has lost.
    pub fn lost_heads(&self) -> Vec<Head> {
        self.lost_heads.lock().values().cloned().collect()
    }
}

impl Enclave {
    /// Has each tenant that the ledger has lost look again, which refuses it for as long as that lasts.
    pub(crate) async fn refuse_rewound(self, mut names: tokio::sync::mpsc::UnboundedReceiver<TenantName>) {
        while let Some(name) = names.recv().await {
            self.entry(&name).order(Order::Recheck);
        }
    }

    /// Checks a group's heads at the start and after each outage, since an idle tenant reads none.
    pub(crate) async fn watch_for_rewind(self, group: usize) {
        let env = &self.env;
        loop {
            let mut names = env.mirrors.seen().names();
            names.retain(|name| env.layout.group_of(name) == group);
            let check = |name| async move { drop(env.read_head(&name, &[]).await) };
            stream::iter(names).for_each_concurrent(CHECKS_AT_ONCE, check).await;
            while env.ledger.last_heard(group).elapsed() < OUTAGE {
                sleep_until(env.ledger.last_heard(group) + OUTAGE).await;
            }
            // Any read, to wait for the outage's end.
            env.ledger.list(group, None, 1).await;
        }
    }
}
