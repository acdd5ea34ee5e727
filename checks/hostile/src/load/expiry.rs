//! One client of a tenant's keys that expire. Each key is set once, and then only looked at or given a new time.

use super::{Workload, millis, records::Session};
use crate::client::records::{Connection, Frame};
use crate::recorder::Recorder;
use keelbox_history::{Act, Outcome, Tenant, Term, Timed};
use rand::{Rng, rngs::StdRng};
use std::sync::Arc;
use std::time::SystemTime;
use tokio::time::sleep;

/// Requests go to the newest keys.
const RECENT_KEYS: u64 = 12;
const REQUESTS_PER_CONNECTION: usize = 50;

pub(super) async fn client(workload: Arc<Workload>, tenant: Tenant, mut rng: StdRng) {
    let (recorder, mut keys) = (&workload.recorder, 0);
    while workload.goes_on(tenant).await {
        sleep(millis(&mut rng, 20..150)).await;
        let Some((session, mut connection)) = Session::open(recorder, tenant, &mut rng).await else {
            continue;
        };
        for _ in 0..REQUESTS_PER_CONNECTION {
            let (key, act, request) = draw(recorder, &mut keys, &mut rng);
            let (words, invoked) = (request.split(' ').collect::<Vec<_>>(), recorder.now());
            let (outcome, found) = match connection.say(&words).await {
                Err(_) => (Outcome::Unknown, false),
                Ok(error @ Frame::Error(_)) => (session.interpret(invoked, &error), false),
                Ok(reply) => (Outcome::Done, !matches!(reply, Frame::Null | Frame::Integer(0))),
            };
            recorder.record_timed(Timed {
                tenant,
                key,
                invoked,
                returned: recorder.now(),
                act,
                outcome,
                found,
            });
            if outcome != Outcome::Done || !workload.goes_on(tenant).await {
                break;
            }
            sleep(millis(&mut rng, 0..40)).await;
        }
    }
    if let Some((_, connection)) = Session::open(recorder, tenant, &mut rng).await {
        delete(recorder, connection, keys).await;
    }
}

fn name(recorder: &Recorder, key: u64) -> String {
    format!("expiring-{}-{key}", recorder.prefix)
}

fn draw(recorder: &Recorder, keys: &mut u64, rng: &mut StdRng) -> (u64, Act, String) {
    let lifetime = millis(rng, 20..3000);
    let (term, option, expire, time) = if rng.random() {
        (Term::After(lifetime), "PX", "PEXPIRE", lifetime.as_millis())
    } else {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (Term::At(recorder.now() + lifetime), "PXAT", "PEXPIREAT", (now + lifetime).as_millis())
    };
    if *keys == 0 || rng.random_ratio(1, 6) {
        let key = std::mem::replace(keys, *keys + 1);
        return (key, Act::Set(term), format!("SET {} 1 {option} {time}", name(recorder, key)));
    }
    let key = rng.random_range(keys.saturating_sub(RECENT_KEYS)..*keys);
    let name = name(recorder, key);
    match rng.random_range(0..8) {
        0 => (key, Act::Renew(term), format!("{expire} {name} {time}")),
        1 => (key, Act::Look, format!("SET {name} 2 XX KEEPTTL")),
        _ => (key, Act::Look, format!("GET {name}")),
    }
}

/// So that none expires between the final listing and the count that it is held against.
async fn delete(recorder: &Recorder, mut connection: Connection, keys: u64) {
    let names: Vec<_> =
        (keys.saturating_sub(10 * RECENT_KEYS)..keys).map(|key| name(recorder, key)).collect();
    let words: Vec<_> = ["DEL"].into_iter().chain(names.iter().map(String::as_str)).collect();
    let _ = connection.say(&words).await;
}
