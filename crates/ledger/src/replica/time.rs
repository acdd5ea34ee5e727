//! A replica's part in its group's time: it keeps its clock, and asks a majority for clients that turn to the leader.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use keelbox_chain::{Generation, TenantId};
use keelbox_ledger_client::{MAX_DOUBT, Reading};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use super::{clock::Clocks, incarnation::Incarnation, leader::Leader, messages::Request, rounds::ASK_AGAIN};
use crate::{
    LedgerTime,
    dial::LEAD,
    protocol::{Op, Write},
};

/// For how long into a tenure any batch but one of plain anchors waits for the first horizon after an outage.
const HORIZON_PATIENCE: Duration = LEAD.checked_div(2).unwrap();

/// The times that the leader has asked a majority. One survey serves all the batches that came before it began.
pub(super) struct Surveys {
    begun: AtomicU64,
    wanted: Notify,
    /// The last that ended, by number.
    last: watch::Sender<(u64, Reading)>,
}

impl Surveys {
    pub fn new() -> Self {
        Self { begun: 0.into(), wanted: Notify::new(), last: watch::Sender::new((0, Reading::UNKNOWN)) }
    }

    /// The reading of a survey that begins after this call.
    fn next(&self) -> impl Future<Output = Reading> + use<> {
        let (begun, mut last) = (self.begun.load(SeqCst), self.last.subscribe());
        self.wanted.notify_one();
        async move { last.wait_for(|(number, _)| *number > begun).await.map_or(Reading::UNKNOWN, |it| it.1) }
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
        let (began, own) = (Instant::now(), self.clocks());
        if let Some(setting) = clock.advance(began..Instant::now(), own, logged) {
            self.store.dial.set(setting);
        }
    }

    /// What a majority has lately said has passed.
    pub fn time_unasked(&self) -> Reading {
        Reading { earliest: self.clock.lock().passed(), ..Reading::UNKNOWN }
    }

    /// Gives a batch what witnesses would have: a judgement of its deadlines, and a majority's reading from after it
    /// arrived. Only a deadline makes it wait for that before its round.
    pub async fn time_batch(
        self: &Arc<Self>,
        leader: &Leader,
        ops: &mut [Op],
    ) -> BoxFuture<'static, Reading> {
        let is_dated = ops.iter().any(|op| matches!(op, Op::Write(Write::AppendBy(..))));
        let is_patient =
            !ops.iter().all(|op| matches!(op, Op::Write(Write::Append(it)) if it.fence().is_none()));
        let (this, first, until) = (self.clone(), self.surveys.next(), leader.began + HORIZON_PATIENCE);
        let time = async move {
            let mut time = first.await;
            while is_patient && time.doubt() > MAX_DOUBT && Instant::now() < until {
                sleep(ASK_AGAIN).await;
                time = this.surveys.next().await;
            }
            time
        };
        if !is_dated {
            return time.boxed();
        }
        let time = time.await;
        for op in ops {
            // The log's time is only a lower bound, so the log is given a deadline that even that has passed.
            if let Op::Write(Write::AppendBy(_, deadline)) = op
                && *deadline < time.latest
            {
                *deadline = LedgerTime::ZERO;
            }
        }
        ready(time).boxed()
    }

    /// Never returns.
    pub async fn take_surveys(&self) {
        loop {
            self.surveys.wanted.notified().await;
            let number = self.surveys.begun.fetch_add(1, SeqCst) + 1;
            self.surveys.last.send_replace((number, self.ask_majority().await));
        }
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
        let now = Instant::now();
        let began = self.leader.borrow().as_ref().map_or(now, |leader| leader.began);
        // A member that has not answered this leader, or not lately, may hang. Every batch would wait for it.
        let expected: Vec<_> =
            (0..members).map(|member| AtomicBool::new(self.clock.lock().hears(member, began, now))).collect();
        let answers: FuturesUnordered<_> = (expected.iter().enumerate())
            .map(|(member, is_expected)| ask(member).inspect(|_| is_expected.store(false, SeqCst)))
            .collect();
        let expects_more = || expected.iter().any(|it| it.load(SeqCst));
        let time = Reading::gather(members, answers.filter_map(ready), expects_more).await;
        Reading { earliest: time.earliest.max(self.clock.lock().passed()), ..time }
    }

    /// When this replica applied the last anchor before `generation`, once it has applied that fence. If it did so
    /// before it could tell the time, the present must do as the bound.
    pub fn inherited_time(&self, tenant: TenantId, generation: Generation) -> Option<Reading> {
        let applied = self.store.state.lock().inherited_time(tenant, generation)?;
        let latest = applied.latest.min(self.store.dial.read().latest);
        (latest < LedgerTime::MAX).then_some(Reading { latest, ..applied })
    }
}
