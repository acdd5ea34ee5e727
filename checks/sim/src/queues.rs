//! Clients that use a list, a set, a sorted set and a stream as queues.

use std::time::Duration;

use keelbox_history::{Outcome, Queue, Queued, Transfer};
use rand::{Rng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use crate::{clients::Client, records::Connection};

/// How each pushes and pops the member `#`, and whether it keeps their order.
const QUEUES: [(&str, &str, bool); 4] = [
    ("RPUSH list #", "LPOP list", true),
    ("SADD set #", "SPOP set", false),
    ("ZADD zset # #", "ZPOPMIN zset", true),
    ("XADD stream * f #", "XREADGROUP GROUP group me COUNT 1 STREAMS stream >", true),
];
/// The queues mostly fill for one second of so many, and mostly empty in the rest.
const CYCLE_SECONDS: u64 = 3;

/// The form of a pop that waits for so long. Its reply ends with the member too.
fn blocking(pop: &str, millis: u64) -> String {
    match pop {
        "LPOP list" => format!("BLPOP list {millis}e-3"),
        "ZPOPMIN zset" => format!("BZPOPMIN zset {millis}e-3"),
        _ => pop.replace("STREAMS", &format!("BLOCK {millis} STREAMS")),
    }
}

pub(crate) async fn time_hand_overs(client: Client, pairs: &[[&str; 2]]) -> Option<Vec<Duration>> {
    let (server, mut waits) = (keelbox_resp::Server::start(client.enclave.clone()), Vec::new());
    let mut giver = Connection::open(&client, &server).await?;
    giver.call("XGROUP CREATE stream group 0 MKSTREAM").await?;
    for [taking, giving] in pairs {
        let mut taker = Connection::open(&client, &server).await?;
        let take = async {
            let mut reply = taker.call(taking).await?;
            if taking.starts_with("SUBSCRIBE") {
                reply = taker.call("").await?;
            }
            (reply == "7").then(Instant::now)
        };
        let give = async {
            sleep(Duration::from_millis(900)).await;
            let sent = Instant::now();
            giver.call(giving).await.map(|_| sent)
        };
        let (taken, sent) = tokio::join!(biased; take, give);
        waits.push(taken? - sent?);
    }
    Some(waits)
}

impl Connection {
    /// Pushes or pops. The outcome stays unknown if its process dies.
    pub(crate) async fn transfer(&mut self, rng: &mut SmallRng, pops_block: bool) -> Outcome {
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
                    false if pops_block => (Transfer::Pop(None), blocking(pop, rng.random_range(1..300))),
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
