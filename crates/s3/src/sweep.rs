//! Frees what no request will: multipart uploads that their clients have abandoned, garbage that a crash left, and
//! the entries of [old calls](once).

use std::time::Duration;

use futures::{StreamExt, stream};
use keelbox_enclave::{
    Enclave, LedgerTime, Session, Tenant,
    files::{Content, Entry, FileError, FileTxn},
};

use crate::{names, object::credible, once, ops::multipart::remove_upload};

/// An upload that has had no new part for this long is abandoned.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(3600);
const SWEEP_CALLS_EVERY: Duration = Duration::from_secs(600);
/// Their looks share their messages to the ledger.
const TENANTS_AT_ONCE: usize = 16;
const UPLOADS_PER_LOOK: usize = 256;

pub async fn run(enclave: &Enclave) {
    // The last time heard is a lower bound, which is enough to say that something is over.
    let uploads = async |tenant: Tenant| {
        let Ok(session) = tenant.session().await else { return };
        if let Ok(removed @ 1..) = sweep(&session, session.time()).await {
            tracing::info!(tenant = %session.name(), removed, "removed abandoned multipart uploads");
        }
    };
    let calls = async |tenant: Tenant| {
        let Ok(session) = tenant.session_without_seat().await else { return };
        let _ = once::sweep(&session, session.time()).await;
    };
    tokio::join!(visit_all(enclave, SWEEP_EVERY, uploads), visit_all(enclave, SWEEP_CALLS_EVERY, calls));
}

/// A tenant that is unavailable now is swept next time.
async fn visit_all<F: Future<Output = ()>>(enclave: &Enclave, period: Duration, visit: impl Fn(Tenant) -> F) {
    tokio::time::sleep(enclave.machine().jitter(FIRST_SWEEP_AFTER)).await;
    loop {
        stream::iter(enclave.tenants()).for_each_concurrent(TENANTS_AT_ONCE, &visit).await;
        tokio::time::sleep(enclave.machine().jitter(period)).await;
    }
}

/// Removes the tenant's uploads that are abandoned at the time `now`, and counts them. A tenant with nothing to
/// remove costs one look at the ledger, and writes nothing.
pub async fn sweep(session: &Session, now: LedgerTime) -> Result<usize, FileError> {
    let (files, mut from, mut removed) = (session.files(), Vec::new(), 0);
    loop {
        let look = move |txn: &mut FileTxn| {
            let uploads = txn.list(names::UPLOADS.as_bytes(), &from, UPLOADS_PER_LOOK)?;
            let next = uploads.get(UPLOADS_PER_LOOK - 1).map(|last| [&last.name[..], &[0]].concat());
            let mut due = Vec::new();
            for upload in uploads {
                due.extend((fate(txn, &upload)? != Fate::Keep).then_some(upload.name));
            }
            Ok((due, next, txn.has_garbage()?))
        };
        let (due, next, has_garbage) = files.transact_at(now, look).await?;
        if has_garbage {
            files.collect_garbage().await?;
        }
        for name in due {
            removed += files.transact_at(now, move |txn| settle(txn, &name)).await?;
        }
        let Some(next) = next else { return Ok(removed) };
        from = next;
    }
}

#[derive(PartialEq)]
enum Fate {
    Keep,
    Remove,
    /// Its time came from a host's clock that was ahead, so it would never be abandoned.
    Redate,
}

fn fate(txn: &mut FileTxn, upload: &Entry) -> Result<Fate, FileError> {
    // Its date is rounded down, and it must not go early.
    let touched = upload.metadata.modified + Duration::from_secs(1);
    let has_bucket = txn.metadata(&names::bucket(&names::bucket_of_upload(&upload.name)))?.is_some();
    Ok(if !has_bucket || txn.heard().saturating_sub(touched) > ABANDONED_AFTER {
        Fate::Remove
    } else if credible(touched, txn.heard()) != touched {
        Fate::Redate
    } else {
        Fate::Keep
    })
}

/// Returns how many uploads it has removed.
fn settle(txn: &mut FileTxn, name: &bytes::Bytes) -> Result<usize, FileError> {
    let Some(metadata) = txn.metadata(name)? else { return Ok(0) };
    let upload = Entry { name: name.clone(), metadata };
    match fate(txn, &upload)? {
        Fate::Keep => Ok(0),
        Fate::Remove => remove_upload(txn, name).map(|_| 1),
        Fate::Redate => txn.put(name, &Content::default(), upload.metadata.labels).map(|_| 0),
    }
}

#[cfg(test)]
mod tests {
    use keelbox_enclave::files::Labels;

    use super::*;
    use crate::support;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    async fn store(session: &Session, touched: Duration, names: Vec<Vec<u8>>) {
        let content = bytes::Bytes::from("data").into();
        let put = move |txn: &mut FileTxn| {
            names.iter().try_for_each(|name| txn.put(name, &content, Labels::default()).map(drop))
        };
        session.transact(move |txn| FileTxn::run(txn, touched, &put)).await.unwrap().unwrap();
    }

    fn upload(bucket: &str, number: u32) -> Vec<Vec<u8>> {
        let id = format!("{number:032}");
        vec![names::part(&id, 1), names::upload(bucket, "key", &id)]
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_sweep_that_removes_nothing_writes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        store(
            session,
            session.time().since_epoch(),
            [vec![names::bucket("bucket")], upload("bucket", 1)].concat(),
        )
        .await;
        let before = session.receipt().await.unwrap().version();
        assert_eq!(sweep(session, session.time()).await.unwrap(), 0);
        assert_eq!(session.receipt().await.unwrap().version(), before);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn only_uploads_untouched_for_a_week_or_without_a_bucket_go_and_take_their_parts() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let start = session.now().await.unwrap();
        let (bucket, object) = (vec![names::bucket("bucket")], vec![names::object("bucket", "key")]);
        let old = (0..300).flat_map(|number| upload("bucket", number)).collect();
        store(session, start.since_epoch(), [old, bucket.clone(), object.clone()].concat()).await;
        store(session, start.since_epoch() + 2 * DAY, upload("bucket", 300)).await;
        store(session, start.since_epoch() + 2 * DAY, upload("deleted", 301)).await;
        store(session, 9000 * 366 * DAY, upload("bucket", 302)).await;

        assert_eq!(sweep(session, start + 7 * DAY).await.unwrap(), 1);
        assert_eq!(sweep(session, start + 8 * DAY).await.unwrap(), 300);
        assert_eq!(sweep(session, start + 10 * DAY).await.unwrap(), 1);
        assert_eq!(sweep(session, start + 15 * DAY).await.unwrap(), 1);
        let left = session.files().list(b"", b"", 1000).await.unwrap();
        assert_eq!(
            left.iter().map(|entry| entry.name.to_vec()).collect::<Vec<_>>(),
            [bucket, object].concat()
        );
    }
}
