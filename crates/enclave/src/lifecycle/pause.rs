//! A drain that can be taken back, since a fence needs the ledger's leader and a generation does not.
//!
//! For a planned fence, the generation answers what it has taken and then stands still. It ends only once it has been replaced.
//! If the fence is late, the generation goes on. Its next anchor and the fence then compete for one slot, as in a takeover.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use keelbox_chain::{Head, Record};
use tokio::time::sleep;

use super::{Lifecycle, Next, Order, Running};
use crate::{
    Pending,
    boot::{Boot, BootError},
    phase::Phase,
    serving::Serving,
};

/// How long a generation stands still for a fence. It doubles with each try, so that a slow ledger gets one through.
const FENCE_PATIENCE: Duration = Duration::from_millis(750);

pub(super) struct Paused {
    running: Running,
    patience: Duration,
    has_resumed: bool,
}

impl Lifecycle {
    /// Carries out an order for a planned fence. The generation goes on if nothing has replaced it.
    pub(super) async fn obey_in_a_pause(&mut self, order: Order, running: Running) -> Next {
        let head = self.pause(running, FENCE_PATIENCE).await;
        let next = self.obey(order, head).await;
        self.drained = None;
        let Some(Paused { running, has_resumed, .. }) = self.paused.take() else { return next };
        if !has_resumed {
            self.resume(&running);
        }
        Next::Serve(running)
    }

    /// Returns the generation's last record, if it is certain which that is. One that cannot stand still is ended.
    async fn pause(&mut self, mut running: Running, patience: Duration) -> Option<Head> {
        let serving = running.serving.clone();
        serving.retired.run_until_cancelled(self.prepare_to_drain(&serving)).await;
        serving.end_early_answers().await;
        self.hold_requests(&serving);
        serving.replies.pause();
        let is_at_rest = tokio::select! {
            biased;
            () = self.must_end(&serving) => false,
            _ = self.successor() => false,
            () = serving.rested.notified() => true,
        };
        let head = if is_at_rest {
            serving.shipper.level().await;
            self.paused = Some(Paused { running, patience, has_resumed: false });
            Some(serving.head.lock().clone())
        } else {
            self.retire(&mut running).await
        };
        self.drained = head.is_some().then_some(serving);
        head
    }

    async fn must_end(&self, serving: &Serving) {
        self.env.stopping.run_until_cancelled(serving.retired.cancelled()).await;
    }

    fn resume(&self, Running { serving, .. }: &Running) {
        if serving.retired.is_cancelled() {
            return;
        }
        tracing::info!(tenant = %self.entry.name, generation = serving.generation.number, "serving on, with no fence");
        serving.is_ending.store(false, Relaxed);
        serving.replies.resume();
        serving.resume_early_answers();
        *self.entry.draining.lock() = None;
        self.entry.phase.send_replace(Phase::Serving(serving.clone()));
    }

    /// Appends a fence. Any generation that is paused for it goes on if it is late, and has ended if it succeeds.
    pub(super) async fn append(&mut self, boot: &Boot<'_>, fence: &Record) -> Result<(), BootError> {
        let Some(Paused { running, patience, .. }) = &self.paused else {
            return boot.fence(fence, None).await;
        };
        let (serving, mut has_resumed) = (&running.serving, false);
        let go_on = async {
            sleep(*patience).await;
            // Once the ledger has closed the generation, its writes could only be left in doubt.
            let ticket = serving.replies.arrive().ticket(0);
            if Pending::at_gate(serving.replies.clone(), ticket, Ok(())).await.is_ok() {
                self.resume(running);
                has_resumed = true;
            }
            self.must_end(serving).await;
            self.hold_requests(serving);
            serving.drain();
            tokio::spawn(serving.clone().void_failed_commits());
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = boot.fence(fence, None) => outcome,
            successor = self.successor() => Err(BootError::Overtaken(successor)),
            never = go_on => never,
        };
        if outcome.is_ok() && has_resumed {
            serving.fail(serving.fenced());
            self.drained = None;
        }
        self.paused.iter_mut().for_each(|paused| paused.has_resumed = has_resumed);
        if outcome.is_ok() {
            self.end_pause().await;
        }
        outcome
    }

    /// A fence has lost its slot, and the chain is at `newer`. Returns the head to try next, if that is known.
    pub(super) async fn catch_up(&mut self, newer: Head) -> Option<Head> {
        let has_written =
            |it: &mut Paused| it.has_resumed && it.running.serving.generation == newer.generation();
        if let Some(Paused { running, patience, .. }) = self.paused.take_if(has_written) {
            return Box::pin(self.pause(running, 2 * patience)).await;
        }
        self.end_pause().await;
        Some(newer)
    }

    /// Ends the generation that was paused, if there is one.
    pub(super) async fn end_pause(&mut self) {
        if let Some(mut paused) = self.paused.take() {
            Box::pin(self.retire(&mut paused.running)).await;
        }
    }
}
