//! A runner's part in early answers: the replies leave at once, and what is for others still waits at the gate.

use std::sync::Arc;

use keelbox_enclave::Pending;

use super::{
    Runner,
    gate::settle,
    job::{Job, Ran},
};
use crate::stay::hub::Stake;

/// So many of a connection's transactions may have been answered, and have messages or lifetimes at the gate. The next wait
/// there themselves.
const MAX_TRAILING: usize = 4096;

impl Runner {
    /// Takes a transaction's replies, if they may be early. It stored lifetimes with this `ticket`.
    pub(super) fn answer_early(
        &self,
        pending: Pending<Ran>,
        ticket: Option<u64>,
        stake: &mut Option<Stake>,
    ) -> Result<Ran, Pending<Ran>> {
        let Some(guard) = self.job.guard.as_ref().filter(|_| Arc::strong_count(&self.job) < MAX_TRAILING)
        else {
            return Err(pending);
        };
        let (mut ran, covered) = pending.answer_early(&guard.early)?;
        ran.replies.iter_mut().for_each(|reply| reply.name_cursors(&self.job.shared.cursors));
        let post = ran.post.take();
        if post.is_some() || ticket.is_some() {
            let (job, stake): (Arc<Job>, _) = (self.job.clone(), stake.take());
            tokio::spawn(async move {
                let Ok(((), now)) = settle(stake, covered.timed().await) else { return };
                post.into_iter().for_each(|post| post.release());
                ticket.into_iter().for_each(|ticket| job.shared.timeline.note(ticket, now.as_millis()));
            });
        }
        Ok(ran)
    }
}
