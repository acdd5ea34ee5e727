//! Finding by the holders' commits that the ledger has gone back, where no host remembers a lost head.
//!
//! A crash leaves commits past the head too, so those alone prove nothing. But each is stamped with what its owner had
//! heard from the ledger, and an honest ledger never falls behind that. If it has, the chain is made unchecked, and
//! [the check of a forced ledger](super::forced) keeps any fence from cutting the commits off.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use keelbox_chain::{Head, HostName, Released, Stamp, Version};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use tokio::time::timeout;

use crate::{Env, Error, checked, chores::contained, ledger_out_of_reach, serving::Serving};

pub(super) const SERVICE: &str = "stamps-beyond";
const HOLDER_DEADLINE: Duration = Duration::from_secs(2);
/// The same, for a holder that is known to run.
pub(super) const RUNNING_HOLDER_DEADLINE: Duration = Duration::from_secs(20);
/// The same, for a holder whose links were up a moment ago.
const LINKED_HOLDER_DEADLINE: Duration = Duration::from_millis(300);
/// How long the other holders are awaited once enough have answered.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);
/// An owner that has outlived a replica's start by this long has checked its heads against the ledger.
const OWNER_CHECKS_WITHIN: Duration = Duration::from_secs(2);

/// Each with its commit's generation.
pub(super) type Stamps = Vec<(u64, Stamp)>;

/// From a holder that may have more than it can show. It counts as silence.
pub(super) fn unread() -> Error {
    Error::try_again("its disk has blocks that cannot be read")
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |head: Head| {
            let env = env.clone();
            async move { env.own_stamps(checked(head)?).await }
        })
    });
}

impl Serving {
    /// The stamp for a commit that is sealed now, when the gate has released the version `published`.
    pub(crate) fn stamp(&self, published: u64) -> Option<Stamp> {
        let milestone = self.env.ledger.milestone(self.group);
        let released = Some(Released::of(&self.head.lock()));
        Some(Stamp { era: self.era, published, milestone, released })
    }
}

impl Env {
    /// How long to wait for the other mirrors' stamps. `None` if `head`'s owner has been heard here since the ledger could
    /// last have gone back, and for long enough to have noticed.
    pub(crate) fn patience_before_takeover(&self, head: &Head) -> Option<Duration> {
        let name = &head.descriptor().name;
        let linked_for = self.ledger.linked_for(self.ledger.group_of(name));
        let copies = self.mirrors.held(name).into_iter().filter(|it| it.head.tenant() == head.tenant());
        match copies.filter(|it| it.was_claimed).filter_map(|it| linked_for.checked_sub(it.unclaimed)).max() {
            Some(outlived) => (outlived <= OWNER_CHECKS_WITHIN).then_some(LINKED_HOLDER_DEADLINE),
            None => Some(HOLDER_DEADLINE),
        }
    }

    /// Fails if a commit here or on one of `others` shows that the ledger may have lost records after `head`.
    pub(crate) async fn require_no_later_stamp(
        &self,
        head: &Head,
        others: &[&HostName],
        patience: Duration,
    ) -> Result<(), Error> {
        if head.is_deleted() {
            return Ok(());
        }
        let stamps = self.stamps_of(head, others, patience).await?;
        match self.await_ledger(&head.descriptor().name, self.doubt_if_behind(head, stamps)).await?? {
            Some(fresh) => self.require_nothing_beyond(&fresh).await,
            None => Ok(()),
        }
    }

    pub(super) async fn lacks_milestone(&self, group: usize, stamp: &Stamp) -> bool {
        match stamp.milestone {
            Some(milestone) => self.ledger.lacks(group, milestone).await,
            None => false,
        }
    }

    /// Makes the chain unchecked and returns its head, if the ledger is behind any of `stamps`.
    pub(super) async fn doubt_if_behind(&self, head: &Head, stamps: Stamps) -> Result<Option<Head>, Error> {
        let name = &head.descriptor().name;
        for (generation, stamp) in stamps.into_iter().filter(|(_, stamp)| stamp.era >= head.era()) {
            let lacks_milestone = self.lacks_milestone(self.ledger.group_of(name), &stamp).await;
            if !lacks_milestone && !stamp.is_past(generation, head) {
                continue;
            }
            // Only a read that began after the stamp was made tells a stale head from an old ledger.
            let fresh = self.head(name).await?;
            let is_behind = stamp.is_past(generation, &fresh) || (lacks_milestone && fresh == *head);
            if is_behind && fresh.tenant() == head.tenant() && !fresh.is_deleted() {
                if stamp.is_past(generation, &fresh)
                    && stamp.released.is_some_and(|it| it.is_of(fresh.generation()))
                {
                    self.ledger
                        .report_loss(self.ledger.group_of(name), fresh.tenant(), fresh.generation())
                        .await;
                }
                self.ledger.doubt(&fresh).await.map_err(Error::try_again)?;
                return Ok(Some(fresh));
            }
        }
        Ok(None)
    }

    /// The stamps here and on `others`. A holder that is silent is left out, since a power cut that leaves a host dead must
    /// stop nobody. This host's own disk is awaited, unless it has bad blocks, which may last for ever.
    async fn stamps_of(
        &self,
        head: &Head,
        others: &[&HostName],
        patience: Duration,
    ) -> Result<Stamps, Error> {
        let ask = async |host: &HostName| {
            if *host == self.me.host {
                return self.own_stamps(head.clone()).await.map(Some);
            }
            let call = async {
                let address = self.mirrors.address_of(host).await?;
                let link = self.checks.stamp_links.at(&address, &Peer::new(Role::Enclave, host.as_str()));
                link.call(head.clone(), patience).await.ok()
            };
            match timeout(patience, call).await.ok().flatten() {
                Some(Err(refusal @ Error::Refused(_))) => Err(refusal),
                Some(Err(error)) if error == unread() => Err(error),
                answer => Ok(answer.and_then(Result::ok)),
            }
        };
        let holders = || head.descriptor().holders();
        let asked = Vec::from_iter(holders().filter(|it| **it == self.me.host || others.contains(it)));
        let mut calls = FuturesUnordered::from_iter(
            asked.into_iter().map(|host| ask(host).map(move |answer| (host, answer))),
        );
        let (mut answers, mut failure, count) = (Vec::new(), None, holders().count());
        let mut heard = Vec::new();
        let are_all = |answers: &[Option<Stamps>]| {
            answers.len() == count || answers.iter().flatten().count() >= (count - 1).max(1)
        };
        loop {
            let next = match are_all(&answers) {
                true => timeout(STRAGGLER_WAIT, calls.next()).await.ok().flatten(),
                false => calls.next().await,
            };
            match next {
                Some((host, Ok(answer))) => {
                    heard.extend(answer.is_some().then_some(host));
                    answers.extend(answer);
                }
                Some((_, Err(refusal @ Error::Refused(_)))) => return Err(refusal),
                Some((host, Err(error))) if error == unread() => heard.push(host),
                Some((_, Err(error))) => failure = Some(error),
                None => break,
            }
        }
        if !are_all(&answers) {
            // Their landmarks then reach the ledger before any fence does.
            self.mirrors.borrow_memos(&heard).await;
            failure.map_or(Ok(()), Err)?;
        }
        Ok(answers.into_iter().flatten().flatten().collect())
    }

    /// `None` from an emptied disk, which proves nothing.
    async fn own_stamps(&self, head: Head) -> Result<Option<Stamps>, Error> {
        let folder = self.folder_of(&head)?;
        self.log.first_replay().await;
        let is_log_read = !self.log.has_unread();
        let are_ends_read = Box::pin(self.examine(&head, super::cut_off::Occasion::Fence)).await?;
        let base = head.clone();
        let look = move || {
            let has_copy = base.version() == Version::EMPTY || !folder.segments()?.is_empty();
            has_copy.then(|| folder.stamps_beyond(&base)).transpose()
        };
        let (stamps, is_unread) =
            self.machine.blocking(|| contained(look)).await.map_err(Error::disk)?.unzip();
        if is_log_read && are_ends_read && is_unread != Some(true) {
            return Ok(stamps);
        }
        // What can be read may tell enough.
        let doubt = self.doubt_if_behind(&head, stamps.unwrap_or_default());
        timeout(self.limits.boot_wait, doubt).await.map_err(|_| ledger_out_of_reach())??;
        Err(unread())
    }
}
