//! Clients that use a list, a set, a sorted set and a stream as queues.

use keelbox_history::{Outcome, Queue, Queued, Transfer};
use rand::{Rng, rngs::SmallRng};

use crate::records::Connection;

/// How each pushes and pops the member `#`, and whether it keeps their order.
const QUEUES: [(&str, &str, bool); 4] = [
    ("RPUSH list #", "LPOP list", true),
    ("SADD set #", "SPOP set", false),
    ("ZADD zset # #", "ZPOPMIN zset", true),
    ("XADD stream * f #", "XREADGROUP GROUP group me COUNT 1 STREAMS stream >", true),
];
/// The queues mostly fill for one second of so many, and mostly empty in the rest.
const CYCLE_SECONDS: u64 = 3;

impl Connection {
    /// Pushes or pops. The outcome stays unknown if its process dies.
    pub(crate) async fn transfer(&mut self, rng: &mut SmallRng) -> Outcome {
        let number = rng.random_range(0..QUEUES.len());
        let (push, pop, is_ordered) = QUEUES[number];
        let (index, request) = {
            let mut log = self.client.log.lock();
            let (queue, now, value) =
                (Queue { tenant: self.tenant, number, is_ordered }, log.now(), log.fresh_number());
            let (transfer, request) =
                match rng.random_ratio(if now.as_secs().is_multiple_of(CYCLE_SECONDS) { 3 } else { 1 }, 4) {
                    true => (
                        Transfer::Push(value),
                        push.replace('#', &format!("{value:00$}", rng.random_range(1..120))),
                    ),
                    false => (Transfer::Pop(None), pop.to_owned()),
                };
            log.queued.push(Queued {
                queue,
                invoked: now,
                returned: now,
                transfer,
                outcome: Outcome::Unknown,
            });
            (log.queued.len() - 1, request)
        };
        let reply = self.try_call(&request).await;
        let outcome = reply.as_ref().err().copied().unwrap_or(Outcome::Done);
        {
            let mut log = self.client.log.lock();
            let transfer = match (log.queued[index].transfer, reply) {
                (Transfer::Pop(_), Ok(got)) if !got.starts_with(['$', '*']) => {
                    Transfer::Pop(Some(got.parse().expect("members are numbers")))
                }
                (transfer, _) => transfer,
            };
            log.queued[index] = Queued { returned: log.now(), transfer, outcome, ..log.queued[index] };
        }
        if outcome == Outcome::Rejected && request.starts_with("XREADGROUP") {
            // A group that was lost would begin again, and the checker would see its pops come back.
            self.call("XGROUP CREATE stream group 0 MKSTREAM").await;
        }
        outcome
    }
}
