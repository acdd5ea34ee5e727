//! Carrying out what the planner has decided, or an operator or another host has asked for. Jobs keep no state.

mod amend;
mod handover;
mod leave;
mod restored;
mod take;

use keelbox_chain::Head;

use crate::{
    Placer,
    planner::{Job, Outcome},
};

impl Placer {
    pub(crate) async fn run(&self, head: &Head, job: Job) -> Outcome {
        let (tenant, from) = (&head.descriptor().name, &head.descriptor().owner.host);
        tracing::debug!(%tenant, ?job, "a job begins");
        let fenced = match job {
            // Its owner's path is probably no worse.
            Job::TakeOver { cause: crate::planner::Cause::CutOffFromLedger, .. }
                if self.shares_a_jam(tenant) =>
            {
                Err(keelbox_enclave::Error::try_again("this host's path to the ledger is jammed too"))
            }
            Job::TakeOver { cause, newest, bar, succession } => {
                let taken = self.take_from_owner(head, newest, bar, succession).await;
                taken.inspect(|_| tracing::info!(%tenant, %from, ?cause, "took over")).inspect_err(
                    |error| tracing::debug!(%tenant, %from, ?cause, %error, "could not take over"),
                )
            }
            Job::HandOver { to, placement, limit } => {
                let given = self.hand_over(tenant, &to, placement, limit, None).await;
                given.inspect_err(|error| tracing::info!(%tenant, %to, %error, "could not hand over"))
            }
            Job::Escape { to, placement } => {
                let given = self.escape(tenant, &to, placement).await;
                given.inspect_err(|error| tracing::info!(%tenant, %to, %error, "could not hand over"))
            }
            Job::Offer { cause, to, placement } => self.offer(head, &to, placement).await.inspect(|head| {
                let to = &head.descriptor().owner.host;
                tracing::warn!(%tenant, %to, ?cause, "handed over a tenant that cannot be served here");
            }),
            Job::Amend { mut change, drain } => {
                if let Err(error) = self.book_for(head, &mut change).await {
                    tracing::debug!(%tenant, %error, "could not book room for a copy");
                    return Outcome::Declined;
                }
                let amended = self.amend(head, change, drain).await;
                amended.inspect_err(|error| tracing::debug!(%tenant, %error, "could not change the holders"))
            }
        };
        if fenced.is_ok() { Outcome::Done } else { Outcome::Failed }
    }
}
