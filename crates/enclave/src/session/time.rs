//! The ledger's time, as a request can know it.
//!
//! It lies between two bounds. What has been [heard](Session::time) has surely passed, and what is later than
//! [`Session::now`] had surely not, when the request came. With right clocks they are a millisecond or so apart. A
//! request whose answer depends on a moment between them waits until that has been heard to pass.

use std::time::Duration;

use futures::future::BoxFuture;
use keelbox_ledger_client::{LedgerTime, MAX_DOUBT, Reading};
use tokio::time::{Instant, sleep, timeout};

use super::Session;
use crate::Error;

/// How long a request waits for a doubt about the time to end.
const DOUBT_PATIENCE: Duration = Duration::from_secs(3);
/// Between two questions it waits this share of how long it has waited.
const PAUSE_DIVISOR: u32 = 8;
const LEAST_PAUSE: Duration = Duration::from_micros(1);

impl Session {
    /// The newest time heard from the ledger. It costs nothing, and is only a lower bound: enough to say that
    /// something has expired, but neither that it is still valid, nor when a lifetime begins.
    pub fn time(&self) -> LedgerTime {
        self.time.get()
    }

    /// How far the next [`now`](Self::now) is likely to be past the [`time`](Self::time) that comes with it.
    pub fn doubt(&self) -> Duration {
        self.time.doubt()
    }

    /// [`check`](Self::check), with a time of the ledger's that is no earlier than this call. Only this and
    /// [`Pending::timed`](crate::Pending::timed) give a current time: [`time`](Self::time) is not one, even after
    /// another reply.
    pub fn now(&self) -> BoxFuture<'_, Result<LedgerTime, Error>> {
        self.ask_until(|now| now <= self.time() + MAX_DOUBT)
    }

    /// Returns once [`time`](Self::time) has reached `moment`, which is a [`now`](Self::now).
    pub async fn await_time(&self, moment: LedgerTime) -> Result<(), Error> {
        if self.time() < moment {
            self.ask_until(move |_| self.time() >= moment).await?;
        }
        Ok(())
    }

    /// Whether `moment` had passed, for a request that has been given `now`.
    pub async fn has_passed(&self, moment: LedgerTime, now: LedgerTime) -> Result<bool, Error> {
        let is_known = move |now| now <= moment || moment < self.time();
        let now = if is_known(now) { now } else { self.ask_until(is_known).await? };
        Ok(moment < now)
    }

    /// Returns once [`time`](Self::time) is no earlier than any that an earlier owner of the tenant has answered by.
    /// That takes a question or two after a boot, and then none.
    pub(crate) async fn outdate_earlier_owners(&self) -> Result<(), Error> {
        let is_so = || self.if_serving(|serving| serving.replies.has_heard_its_beginning()) == Some(true);
        if !is_so() {
            self.ask_until(move |_| is_so()).await?;
        }
        Ok(())
    }

    /// The generation that is being served, and when the ledger took the last of what it began with.
    pub async fn inherited_time(&self) -> Result<(u64, Reading), Error> {
        let serving = self.serving().await?;
        let asked = serving.env.ledger.inherited_time(serving.group, serving.tenant, serving.generation);
        let time = timeout(serving.env.limits.stall, asked).await.ok();
        Ok((serving.generation.number, time.ok_or_else(crate::ledger_out_of_reach)?))
    }

    /// Boxed, since a transaction may have to ask, and asking is a transaction.
    fn ask_until<'a>(
        &'a self,
        will_do: impl Fn(LedgerTime) -> bool + Send + 'a,
    ) -> BoxFuture<'a, Result<LedgerTime, Error>> {
        Box::pin(async move {
            let mut first_answer = None;
            loop {
                let ((), now) = self.submit(|_| Ok(())).await.timed().await?;
                if will_do(now) {
                    return Ok(now);
                }
                let Some(waited) = first_answer.map(|at: Instant| at.elapsed()) else {
                    first_answer = Some(Instant::now());
                    continue;
                };
                if waited > DOUBT_PATIENCE {
                    return Err(Error::try_again("the ledger's replicas do not agree on the time"));
                }
                sleep((waited / PAUSE_DIVISOR).max(LEAST_PAUSE)).await;
            }
        })
    }
}
