//! Reads every key and file that the workload may have written, into the history.

use super::files::{self, FILES_PER_TENANT};
use super::records::Session;
use super::request::{FIRST_FRESH_KEY, Request, found};
use crate::client::records::Frame;
use crate::recorder::Recorder;
use futures::StreamExt;
use keelbox_history::{Key, Outcome, Promise, Tenant};
use rand::{SeedableRng, rngs::StdRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const KEYS_PER_REQUEST: u64 = 500;
const TENANTS_AT_ONCE: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A tenant that makes no progress for `patience` is a violation.
pub async fn read_back(recorder: &Recorder, patience: Duration) {
    let each = |tenant| async move {
        let rng = &mut StdRng::seed_from_u64(u64::from(tenant));
        let whole =
            records(recorder, tenant, patience, rng).await && files(recorder, tenant, patience, rng).await;
        let account = recorder.account(tenant);
        let what = || format!("{} could not be read back: {}", account.name, account.latest.lock().error);
        recorder.verify(Promise::Live, whole, what);
    };
    futures::stream::iter(recorder.tenants()).for_each_concurrent(TENANTS_AT_ONCE, each).await;
}

async fn records(recorder: &Recorder, tenant: Tenant, patience: Duration, rng: &mut StdRng) -> bool {
    let end = FIRST_FRESH_KEY + recorder.account(tenant).fresh_keys.load(Relaxed);
    let (mut next, mut progress) = (0, Instant::now());
    while progress.elapsed() < patience {
        if let Some((session, mut connection)) = Session::open(recorder, tenant, rng).await {
            loop {
                let keys: Vec<Key> = (next..end.min(next + KEYS_PER_REQUEST)).map(Key::Record).collect();
                let command = Request::GetMany(keys.clone()).commands(&recorder.prefix).remove(0);
                let invoked = recorder.now();
                let replies = match connection.call(command).await {
                    Ok(Frame::Array(replies)) if replies.len() == keys.len() => replies,
                    Ok(error) => {
                        break session.record(invoked, Vec::new(), session.interpret(invoked, &error));
                    }
                    Err(_) => break,
                };
                for (&key, reply) in keys.iter().zip(&replies) {
                    let Some(read) = found(key, reply) else { return false };
                    session.record(invoked, vec![read], Outcome::Done);
                }
                (next, progress) = (next + KEYS_PER_REQUEST, Instant::now());
                if next >= end {
                    return true;
                }
            }
        }
        sleep(RETRY_PAUSE).await;
    }
    false
}

async fn files(recorder: &Recorder, tenant: Tenant, patience: Duration, rng: &mut StdRng) -> bool {
    if tenant >= super::TENANTS_WITH_FILES {
        return true;
    }
    let (mut next, mut progress) = (0, Instant::now());
    while next < FILES_PER_TENANT && progress.elapsed() < patience {
        if let Some(mut session) = files::Session::open(recorder, tenant, rng).await
            && session.get(Key::File(next)).await == Outcome::Done
        {
            (next, progress) = (next + 1, Instant::now());
        } else {
            sleep(RETRY_PAUSE).await;
        }
    }
    next == FILES_PER_TENANT
}
