//! A run that sends the owner batches which no conversation would make.

use std::time::Duration;

use keelbox_run::volume::Volume;
use rand::{Rng, rngs::SmallRng};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::shape::pick;

const ON_KEYS: &[&str] =
    &["GET k", "INCR k", "BLPOP l 1", "XREAD BLOCK 1 STREAMS s $", "RPUSH l 1", "PUBLISH c m"];
const SUBSCRIPTIONS: &[&str] = &["SUBSCRIBE c", "UNSUBSCRIBE", "PSUBSCRIBE *"];
/// Each kind of batch as a tunnel encodes it, with the commands that it takes.
const KINDS: [(&[u8], &[&str]); 13] = [
    (&[0], ON_KEYS),
    (&[0], &["PING", "MULTI", "SELECT 1", "KEELBOX.VOLUMES 1"]),
    (&[1, 0, 0], ON_KEYS),
    (&[1, 1, 1], ON_KEYS),
    (&[2, 1], &["WATCH k"]),
    (&[3], &[]),
    (&[4, 0, 0], ON_KEYS),
    (&[4, 1, 9, 0, 1], ON_KEYS),
    (&[5], SUBSCRIPTIONS),
    (&[6], SUBSCRIPTIONS),
    (&[7], SUBSCRIPTIONS),
    (&[8], &[]),
    (&[9], &[]),
];
const ANSWER_PATIENCE: Duration = Duration::from_millis(5);

/// Sends a few on a new lane, and says whether any was answered.
pub async fn babble(volume: &Volume, rng: &mut SmallRng) -> bool {
    let (mut lane, mut frames) = (volume.clone().open_records(1).await, Vec::new());
    for _ in 0..rng.random_range(1..5) {
        let (kind, commands) = pick(rng, &KINDS);
        let commands = if rng.random_ratio(1, 8) { pick(rng, &KINDS).1 } else { commands };
        let count = if commands.is_empty() { 0 } else { pick(rng, &[0, 1, 1, 1, 1, 1, 2]) };
        for _ in 0..count {
            for word in pick(rng, commands).split(' ') {
                frames.extend([&[0, word.len() as u8], word.as_bytes()].concat());
            }
            frames.extend(if rng.random_ratio(1, 20) { &[2, 0][..] } else { &[1] });
        }
        let (database, requests) = (pick(rng, &[0, 0, 0, 0, 0, 15, 15, 16]), pick(rng, &[1, 1, count]));
        frames.extend([&[4][..], kind, &[0, database, requests, 3, 0, 1, 0, 1, 0]].concat());
    }
    if rng.random_ratio(1, 4) {
        let at = rng.random_range(0..frames.len());
        frames[at] = rng.random();
    }
    let answered = async { lane.write_all(&frames).await.and(lane.read_u8().await) };
    timeout(ANSWER_PATIENCE, answered).await.is_ok_and(|answer| answer.is_ok())
}
