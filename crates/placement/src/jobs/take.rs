//! Becoming the owner of a tenant that this host holds, and the questions to the ledger that come before.

use std::time::Duration;

use keelbox_chain::{Head, HostName, Label, Placement, TenantName};
use keelbox_enclave::{Error, ledger_out_of_reach};
use tokio::time::timeout;

use crate::{
    Placer,
    calls::Offer,
    planner::{Planner, Reading, Succession},
};

/// A takeover goes ahead without a spare host that has not booked room by then.
const SPARE_DEADLINE: Duration = Duration::from_millis(500);
const BAR_DEADLINE: Duration = Duration::from_secs(2);
/// How long a ledger group has to say whom it hears, before the next is asked.
const SILENCE_DEADLINE: Duration = Duration::from_secs(1);
/// An offer from another process than the owner's is taken only after the owner has been silent for this long.
const UNCLAIMED: Duration = Duration::from_millis(500);
/// A jam lifts for a moment whenever a few answers are quick.
const JAM_COUNTS: Duration = Duration::from_secs(3);

fn changed_hands() -> Error {
    Error::try_again("the tenant has changed hands meanwhile")
}

impl Placer {
    pub(crate) async fn ledger_hears_any(&self, hosts: &[HostName], within: Duration) -> bool {
        let ledger = &self.env.ledger;
        for group in (0..ledger.groups()).filter(|&group| ledger.attends(group)) {
            if let Ok(silences) = timeout(SILENCE_DEADLINE, ledger.host_silence(group, hosts)).await {
                return silences.iter().any(|silence| *silence < within);
            }
        }
        false
    }

    pub(super) fn shares_a_jam(&self, name: &TenantName) -> bool {
        self.env.ledger.was_jammed(self.env.layout.group_of(name), JAM_COUNTS)
    }

    /// Sets a head that was just `read` against the one that is `held`, and takes up any other generation.
    pub(crate) async fn compare_head(&self, held: &Head, read: Option<Head>) -> Reading {
        let (env, Some(head)) = (&self.env, read) else { return Reading::Unknown };
        // A ledger that has gone back is no reason to remove or take anything, and a fresh read finds that out.
        if env.mirrors.seen().at_least().disputes_fence(&head)
            && env.head(&head.descriptor().name).await.is_err()
        {
            return Reading::Disputed;
        }
        if head.tenant() != held.tenant() {
            env.mirrors.let_go(held.tenant());
        }
        if head.generation() == held.generation() {
            return Reading::Newest(head);
        }
        self.enclave.take_up(head);
        Reading::Other
    }

    pub(super) async fn take_from_owner(
        &self,
        held: &Head,
        read: Option<Head>,
        bar: bool,
        succession: Succession,
    ) -> Result<Head, Error> {
        let read = match read {
            None => self.env.ledger.head_knowing(&held.descriptor().name, vec![held.fence.clone()]).await,
            read => read,
        };
        let Reading::Newest(head) = self.compare_head(held, read).await else { return Err(changed_hands()) };
        let newest = if bar { self.bar(&head).await? } else { head };
        self.claim(held, Some(newest), false, succession, None).await
    }

    /// Takes a tenant that this host holds and that is on offer.
    pub(crate) async fn adopt(&self, offer: Offer, asked_by: Option<&Label>) -> Result<Head, Error> {
        let Offer { name, generation, last, from, bar, placement, limit } = offer;
        let busy = self.reserve_if(&name, move |planner, name| planner.accept(name, limit)).await?;
        let _busy = busy.ok_or_else(|| Error::try_again("it is being taken already"))?;
        let held = self.env.mirrors.held(&name).into_iter().find(|held| held.head.generation() == generation);
        let held = held.ok_or_else(|| Error::try_again("it holds no copy for that generation"))?;
        // A stale clone must not give away a tenant that its twin serves.
        if from.is_some_and(|run| run != held.head.descriptor().owner.run) && held.unclaimed < UNCLAIMED {
            return Err(Error::try_again("the tenant's owner still claims it"));
        }
        let newest = if bar { Some(self.bar(&held.head).await?) } else { last };
        let head = self.take_over(&held.head, newest, !bar, placement, asked_by).await?;
        if limit.is_some() {
            self.ask(Planner::say_owned).await;
        }
        Ok(head)
    }

    /// Has the ledger reject the further anchors of `head`'s generation, and returns the newest head.
    async fn bar(&self, head: &Head) -> Result<Head, Error> {
        let group = self.env.layout.group_of(&head.descriptor().name);
        let barred =
            timeout(BAR_DEADLINE, self.env.ledger.bar(group, head.tenant(), head.generation())).await;
        barred.ok().and_then(Result::ok).ok_or_else(ledger_out_of_reach)?.ok_or(Error::NoSuchTenant)
    }

    pub(super) async fn take_over(
        &self,
        held: &Head,
        newest: Option<Head>,
        is_offer: bool,
        placement: Placement,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let head = held.clone();
        let succession = self.ask(move |planner| planner.succession(head.descriptor(), placement)).await;
        self.claim(held, newest, is_offer, succession, asked_by).await
    }

    /// Fences, unless a newer generation than `held`'s has begun.
    async fn claim(
        &self,
        held: &Head,
        newest: Option<Head>,
        is_offer: bool,
        mut succession: Succession,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let (generation, name) = (held.generation(), &held.descriptor().name);
        if let Some(stand_in) = &mut succession.stand_in {
            let booking =
                async { self.book_a_spare(held.descriptor(), stand_in, self.copy_bytes(name).await).await };
            if !matches!(timeout(SPARE_DEADLINE, booking).await, Ok(Ok(()))) {
                succession.stand_in = None;
            }
        }
        // An owner that writes again has taken its offer back.
        let offered = newest.as_ref().filter(|_| is_offer).map(Head::slot);
        let claimed = self.enclave.claim_for(asked_by, name, newest, move |head, descriptor| {
            if head.generation() != generation || offered.is_some_and(|slot| slot != head.slot()) {
                return Err(changed_hands());
            }
            succession.apply(descriptor, &head.descriptor().owner.host);
            Ok(())
        });
        claimed.await.inspect(|_| _ = self.takeovers.inc())
    }
}
