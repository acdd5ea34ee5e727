//! When a runner's next requests may run, if its tenant has limits or its host is overloaded.
//!
//! A request that would be left less than [`HOLD`] to be anchored in is refused, while that can still have no effect.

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
}

pub enum Verdict {
    /// So many.
    Run(usize),
    Wait,
    Refuse(Strain),
}

impl Pacing {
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
        let verdict =
            if may_refuse { self.judge_strain(pace, order, requests, clock) } else { Verdict::Run(requests) };
        let Verdict::Run(count) = verdict else { return verdict };
        match take_leeway() {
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

    fn judge_strain(&mut self, pace: &Pace, order: &Order, requests: usize, clock: &mut Clock) -> Verdict {
        let Order { batch, done, deadline, envelope, .. } = order;
        let latest = deadline.checked_sub(HOLD).unwrap_or(clock.now);
        if is_overloaded_for(self.is_eager) {
            self.strain = Some(Strain::Crowd);
            // One in doubt would be told `UNKNOWN`.
            if clock.now > latest && self.booked.is_none() && !envelope.is_some_and(|it| it.is_in_doubt) {
                return Verdict::Refuse(Strain::Crowd);
            }
        }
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
