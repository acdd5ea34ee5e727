//! When a runner's next requests may run, if its tenant has limits or its host is overloaded.
//!
//! A request that would be left less than [`HOLD`] to be anchored in is refused, while that can still have no effect. An overloaded host spares
//! what may be a pipeline's first request, since that refusal would have to be worded `UNKNOWN`.

use keelbox_enclave::{HOLD, Leeway, Pace, Strain, is_crowded, is_flooded, take_leeway};
use tokio::time::Instant;

use crate::{
    batch::{Kind, Order},
    clock::Clock,
    commands::Command,
};

/// About what the protocol puts around a word.
const FRAMING_BYTES: usize = 8;

/// Whether the running task's client is under [`Strain::Crowd`]. One that is not eager may be a bulk load, which its own tenant's
/// other connections and a few busy neighbours must only slow.
pub fn is_overloaded_for(is_eager: bool) -> bool {
    is_eager && is_crowded() || is_flooded()
}

#[derive(Default)]
pub struct Pacing {
    /// So many of the next requests have a turn, at this time.
    booked: Option<(usize, Instant)>,
    /// The next reply is booked as if it were as long as the last.
    booked_bytes: u64,
    last_reply_bytes: u64,
    /// For the conversation, which alone knows how long its client's input has waited.
    pub strain: Option<Strain>,
    /// As on the client's card.
    pub is_eager: bool,
    pub pipelines: bool,
    /// The next request came when no answer was owed.
    pub is_first: bool,
}

pub enum Verdict {
    /// So many.
    Run(usize),
    Wait,
    Refuse(Strain),
}

impl Pacing {
    /// Whether the next request may be the first of several in a flight. A script is not, so that thousands of these are soon run.
    fn may_lead(&self, Order { batch, done, .. }: &Order) -> bool {
        self.is_first
            && self.pipelines
            && batch.kind == Kind::Commands
            && matches!(batch.commands[*done], Command::Keys(spec, _) if spec.is_plain())
    }

    /// Judges the order's next `requests`, of which the client must have heard by `due`.
    pub fn judge(
        &mut self,
        pace: &Pace,
        (order, due): (&Order, Instant),
        requests: usize,
        clock: &mut Clock,
    ) -> Verdict {
        // A refusal of any other kind would cost the client its subscriptions or its connection.
        let may_refuse = matches!(
            order.batch.kind,
            Kind::Commands | Kind::Exec(_) | Kind::Watch(_) | Kind::Blocking(_) | Kind::Receipt
        );
        let (latest, mut is_spared) = (order.deadline.checked_sub(HOLD).unwrap_or(clock.now), false);
        if may_refuse && is_overloaded_for(self.is_eager) {
            self.strain = Some(Strain::Crowd);
            // One in doubt would be told `UNKNOWN`.
            if clock.now > latest && self.booked.is_none() && !order.envelope.is_some_and(|it| it.is_in_doubt)
            {
                is_spared = self.may_lead(order);
                if !is_spared {
                    return Verdict::Refuse(Strain::Crowd);
                }
            }
        }
        let requests = if is_spared { 1 } else { requests };
        let verdict = if may_refuse {
            self.judge_rates(pace, order, requests, latest, clock)
        } else {
            Verdict::Run(requests)
        };
        let Verdict::Run(count) = verdict else { return verdict };
        match take_leeway() {
            _ if is_spared => Verdict::Run(1),
            Leeway::Any => Verdict::Run(count),
            Leeway::One => Verdict::Run(1),
            // Reads have no deadline, but a write that was sent with them must be answered.
            Leeway::None if clock.is_past(due) && may_refuse && order.terms.is_urgent => {
                Verdict::Refuse(Strain::Crowd)
            }
            Leeway::None => {
                clock.is_past(order.deadline);
                Verdict::Wait
            }
        }
    }

    /// They are refused if the tenant's limits allow them only after the `latest` time.
    fn judge_rates(
        &mut self,
        pace: &Pace,
        order: &Order,
        requests: usize,
        latest: Instant,
        clock: &mut Clock,
    ) -> Verdict {
        let Order { batch, done, .. } = order;
        if self.booked.is_none() && pace.has_rates() {
            let count = requests.min(pace.requests_per_turn());
            let commands = batch.commands_of(*done..done + count);
            let bytes = commands.iter().map(sent_bytes).sum::<usize>() as u64 + self.last_reply_bytes;
            let booking = pace.book(commands.len().max(1) as u64, bytes, clock.now, latest);
            self.strain = booking.map_or_else(Some, |turn| turn.strain).or(self.strain);
            match booking {
                Ok(turn) => {
                    (self.booked, self.booked_bytes) = (Some((count, turn.at)), self.last_reply_bytes)
                }
                Err(strain) => return Verdict::Refuse(strain),
            }
        }
        match self.booked {
            Some((_, at)) if !clock.is_past(at) => Verdict::Wait,
            Some((count, _)) => Verdict::Run(requests.min(count)),
            None => Verdict::Run(requests),
        }
    }

    /// The requests that have just run have replies of so many `bytes`.
    pub fn note_replies(&mut self, pace: &Pace, bytes: usize, now: Instant) {
        if self.booked.is_some() {
            self.last_reply_bytes = bytes as u64;
            pace.settle(std::mem::take(&mut self.booked_bytes), self.last_reply_bytes, now);
        }
    }

    /// So many requests have had their turn.
    pub fn pass(&mut self, requests: usize) {
        self.is_first = false;
        self.booked =
            self.booked.filter(|(count, _)| *count > requests).map(|(count, at)| (count - requests, at));
    }
}

fn sent_bytes(command: &Command) -> usize {
    match command {
        Command::Keys(_, words) => words.iter().map(|word| word.len() + FRAMING_BYTES).sum(),
        Command::Answered(_) => 0,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelbox_machine::Machine;
    use keelbox_shares::{Shares, note_crowd};

    use super::*;
    use crate::{
        batch::{Batch, Terms},
        commands::table::named,
        reply::Dialect,
    };

    /// For each verdict on two requests that are late on an overloaded host, how many run.
    async fn runs(name: &'static str, is_first: bool, pipelines: bool) -> Vec<usize> {
        let judge = async move {
            note_crowd(usize::MAX);
            let command = || Command::Keys(named(name.as_bytes()).unwrap(), vec![name.into()]);
            let commands = vec![command(), command()];
            let batch = Batch {
                number: 0,
                kind: Kind::Commands,
                dialect: Dialect::Resp2,
                database: Default::default(),
                commands,
            };
            let terms = Terms { may_write: true, is_urgent: true, is_renewable: true, is_billed: false };
            let deadline = Instant::now() + HOLD / 2;
            let mut order =
                Order { batch: Arc::new(batch), done: 0, bytes: 0, deadline, terms, envelope: None };
            let mut pacing = Pacing { is_eager: true, is_first, pipelines, ..Pacing::default() };
            Vec::from_iter((0..2).map(|done| {
                order.done = done;
                let verdict = pacing.judge(
                    &Pace::default(),
                    (&order, deadline),
                    2 - done,
                    &mut Clock::at(Instant::now()),
                );
                pacing.pass(1);
                if let Verdict::Run(count) = verdict { count } else { 0 }
            }))
        };
        Shares::new(Machine::os(), 1 << 20).of("tenant").run(judge).await.unwrap()
    }

    /// B3048
    #[tokio::test(start_paused = true)]
    async fn of_a_late_flight_only_the_first_request_runs_and_only_if_it_is_no_script() {
        assert_eq!(runs("set", true, true).await, [1, 0]);
        assert_eq!(runs("set", false, true).await, [0, 0]);
        assert_eq!(runs("set", true, false).await, [0, 0]);
        assert_eq!(runs("eval", true, true).await, [0, 0]);
    }
}
