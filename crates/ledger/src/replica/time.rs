//! A replica's part in its group's time: it keeps its clock, and asks a majority for clients that turn to the leader.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use keelbox_chain::{Generation, TenantId};
use keelbox_ledger_client::{MAX_DOUBT, Reading};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::{clock::Clocks, incarnation::Incarnation, messages::Request, rounds::ASK_AGAIN};
use crate::{
    LedgerTime,
    dial::LEAD,
    protocol::{Op, Write},
};

/// For how long a batch that needs the time waits for the first horizon after an outage.
const HORIZON_PATIENCE: Duration = LEAD.checked_div(2).unwrap();

/// The times that the leader has asked a majority. One survey serves all the batches that came before it began.
pub(super) struct Surveys {
    begun: AtomicU64,
    /// The last that ended, by number. It is locked while one is under way.
    last: Mutex<(u64, Reading)>,
}

impl Default for Surveys {
    fn default() -> Self {
        Self { begun: 0.into(), last: Mutex::new((0, Reading::UNKNOWN)) }
    }
}

impl Incarnation {
    pub fn clocks(&self) -> Clocks {
        let dial = &self.store.dial;
        Clocks { wall: dial.wall_time(), estimate: dial.estimate(), reading: dial.read() }
    }

    /// Brings the dial up to date with the peers' clocks and the log. To be called every few tens of milliseconds.
    pub fn keep_time(&self) {
        // A leader has applied all that was committed, and in a group of one it is never a witness.
        let has_caught_up = self.witnessing.initialized() || self.leader.borrow().is_some();
        let mut clock = self.clock.lock();
        let logged = has_caught_up.then(|| self.store.state.lock().stored.time);
        if let Some(setting) = clock.advance(Instant::now(), self.clocks(), logged) {
            self.store.dial.set(setting);
        }
    }

    /// Gives a batch of anchors and confirmations what witnesses would have: a majority's reading from after it arrived,
    /// and a judgement of its deadlines by that.
    pub async fn time_batch(&self, ops: &mut [Op]) -> Reading {
        let is_plain = ops.iter().all(|op| matches!(op, Op::Write(Write::Append(_))));
        let (began, mut time) = (Instant::now(), self.survey().await);
        while !is_plain && time.doubt() > MAX_DOUBT && began.elapsed() < HORIZON_PATIENCE {
            sleep(ASK_AGAIN).await;
            time = self.survey().await;
        }
        for op in ops {
            // The log's time is only a lower bound, so the log is given a deadline that even that has passed.
            if let Op::Write(Write::AppendBy(_, deadline)) = op
                && *deadline < time.latest
            {
                *deadline = LedgerTime::ZERO;
            }
        }
        time
    }

    async fn survey(&self) -> Reading {
        let wanted = self.surveys.begun.load(SeqCst) + 1;
        let mut last = self.surveys.last.lock().await;
        if last.0 < wanted {
            let number = self.surveys.begun.fetch_add(1, SeqCst) + 1;
            *last = (number, self.ask_majority().await);
        }
        last.1
    }

    async fn ask_majority(&self) -> Reading {
        let ask = |member| async move {
            if member == self.group.me {
                self.keep_time();
                return Some(self.store.dial.read());
            }
            Some(self.call_with_clocks(&self.calls, member, Request::Time).await.ok()?.1.reading)
        };
        let members = self.group.members().len();
        let answers: FuturesUnordered<_> = (0..members).map(ask).collect();
        let time = Reading::gather(members, answers.filter_map(ready)).await;
        Reading { earliest: time.earliest.max(self.clock.lock().passed()), ..time }
    }

    /// A time by which this replica had applied every anchor from before `generation`, once it has applied that fence.
    pub fn inherited_time(&self, tenant: TenantId, generation: Generation) -> Option<LedgerTime> {
        let applied_by = self.store.state.lock().inherited_time(tenant, generation)?;
        Some(applied_by.min(self.store.dial.read().latest)).filter(|time| *time < LedgerTime::MAX)
    }
}
