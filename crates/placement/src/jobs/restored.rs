//! The holders of a restored version. Like a commit, it is on a mirror before the ledger names it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use keelbox_chain::{Descriptor, Head, HostName, Version};
use keelbox_machine::level::Level;
use keelbox_region::{Extent, Folder};
use keelbox_seal::Boxes;
use tokio::time::timeout;

use crate::choose::{replace_mirror, succeed};
use crate::{
    Placer,
    calls::{Request, Response},
};
use keelbox_enclave::Error;

/// Reading a large tenant back takes a while. The link itself notices a host that dies or hangs.
const VERIFY_DEADLINE: Duration = Duration::from_secs(3600);
const BORROW_DEADLINE: Duration = Duration::from_secs(10);
const VERIFYING_THREADS: u64 = 8;
const VERIFIED_BYTES_PER_THREAD: u64 = 16 << 20;

impl Placer {
    /// Copies `version`, which `needs` make up, to one other host, unless the tenant has no mirrors. Returns the descriptor for the fence after
    /// `head`, with this enclave as owner and that host as a mirror.
    pub async fn place_restored(
        &self,
        head: &Head,
        folder: &Folder,
        version: Version,
        needs: Vec<Extent>,
    ) -> Result<Descriptor, Error> {
        let env = &self.env;
        let mut next = Descriptor { owner: env.me.clone(), ..head.descriptor().clone() };
        succeed(&mut next, &head.descriptor().owner.host);
        if next.mirrors.is_empty() {
            return Ok(next);
        }
        let mut spares = self.ask(|planner| Vec::from_iter(planner.view().hosts.peers().cloned())).await;
        spares.retain(|spare| !next.mirrors.contains(spare));
        let candidates = [next.mirrors.clone(), spares].concat();
        // Heartbeats show only that the way here is open.
        let statuses = futures::future::join_all(candidates.iter().map(|host| self.ask_status(host))).await;
        let mut tried = Vec::new();
        let mut why = "no other host answers".to_owned();
        for (mirror, _) in candidates.iter().zip(statuses).filter(|(_, status)| status.is_some()) {
            if let Err(error) = self.seed(mirror, head, folder, version, needs.clone()).await {
                why = format!("{mirror} did not take the restored version: {error}");
                tried.push(mirror);
                continue;
            }
            if !next.mirrors.contains(mirror) {
                replace_mirror(&mut next, candidates.first(), mirror);
            }
            return Ok(next);
        }
        // Only now that no fence will name them, since a request can arrive late.
        for mirror in tried {
            env.mirrors.unseed(mirror, head, &needs).await;
        }
        Err(Error::try_again(format!("too few copies: {why}; nothing has changed")))
    }

    /// Each piece is synced as it arrives, but the host may have lost earlier ones since, so it reads them all back.
    async fn seed(
        &self,
        to: &HostName,
        head: &Head,
        folder: &Folder,
        version: Version,
        needs: Vec<Extent>,
    ) -> Result<(), String> {
        if Boxes::of(head.descriptor()).is_some_and(|boxes| !boxes.has_box_for(to)) {
            if self.env.machine.levels.allow(Level::TEN) {
                let noted =
                    timeout(BORROW_DEADLINE, self.env.ledger.note_loan(to.clone(), head.into())).await;
                if !matches!(noted, Ok(Ok(true))) {
                    return Err("the ledger did not record the loan of the tenant's key".into());
                }
            }
            let lent = self.env.lend(head, to).await.map_err(|error| error.to_string())?;
            let answer = self.call(to, None, Request::Borrow(head.clone(), lent), BORROW_DEADLINE).await;
            if !matches!(answer, Some(Response::Verified(Ok(())))) {
                return Err("it did not take the tenant's key".into());
            }
        }
        self.env.mirrors.seed(to, head, folder, needs).await.map_err(|error| error.to_string())?;
        match self.call(to, None, Request::Verify(head.clone(), version), VERIFY_DEADLINE).await {
            Some(Response::Verified(outcome)) => outcome,
            _ => Err("it did not say that its copy is whole".into()),
        }
    }

    pub(crate) async fn verify_copy(&self, head: &Head, version: Version) -> Result<(), String> {
        let (env, descriptor) = (&self.env, head.descriptor());
        let key = env.keys.key_of(head).map_err(|error| error.to_string())?;
        let folder = env.store.folder(&descriptor.name, head.tenant(), &key);
        let verified = async {
            let opened = Arc::new(env.machine.blocking(move || folder.open(&version)).await?);
            let needs = opened.needs();
            let bytes: u64 = needs.iter().map(|extent| extent.len).sum();
            let threads = bytes.div_ceil(VERIFIED_BYTES_PER_THREAD).clamp(1, VERIFYING_THREADS) as usize;
            let verify = |part: &[Extent]| {
                let (opened, part) = (opened.clone(), BTreeSet::from_iter(part.iter().map(|it| it.segment)));
                env.machine.blocking(move || opened.verify_where(|segment| part.contains(&segment)))
            };
            futures::future::try_join_all(needs.chunks(needs.len().div_ceil(threads).max(1)).map(verify))
                .await
        };
        verified.await.map(drop).map_err(|error| format!("its copy is not whole: {error}"))
    }
}
