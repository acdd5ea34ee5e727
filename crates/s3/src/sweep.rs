//! Frees multipart uploads that their clients have abandoned.

use std::time::Duration;

use keelbox_enclave::{
    Enclave, Session,
    files::{FileError, FileTxn},
};

use crate::{names, ops::multipart::remove_upload};

/// An upload that has had no new part for this long is abandoned.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(3600);
const UPLOADS_PER_LOOK: usize = 256;

pub async fn run(enclave: &Enclave) {
    tokio::time::sleep(enclave.machine().jitter(FIRST_SWEEP_AFTER)).await;
    loop {
        for tenant in enclave.tenants() {
            // A tenant that is unavailable now is swept next time.
            let Ok(session) = tenant.session().await else { continue };
            if let Ok(removed @ 1..) = sweep(&session, session.machine().wall_time()).await {
                tracing::info!(tenant = %session.name(), removed, "removed abandoned multipart uploads");
            }
        }
        tokio::time::sleep(enclave.machine().jitter(SWEEP_EVERY)).await;
    }
}

/// Removes the tenant's uploads that are abandoned at the time `now`, and counts them.
pub async fn sweep(session: &Session, now: Duration) -> Result<usize, FileError> {
    let is_abandoned = move |touched: Duration| now.saturating_sub(touched) > ABANDONED_AFTER;
    let (mut from, mut removed) = (Vec::new(), 0);
    loop {
        let look = move |txn: &mut FileTxn| txn.list(names::UPLOADS.as_bytes(), &from, UPLOADS_PER_LOOK);
        // Nobody is told what the look finds, and a removal checks again, so the ledger need not confirm it.
        let uploads = session.dry_run(move |txn| FileTxn::run(txn, now, &look)).await??;
        let Some(last) = uploads.last() else { return Ok(removed) };
        from = [&last.name[..], &[0]].concat();
        for upload in uploads.into_iter().filter(|upload| is_abandoned(upload.metadata.modified)) {
            let remove = move |txn: &mut FileTxn| match txn.metadata(&upload.name)? {
                Some(file) if is_abandoned(file.modified) => remove_upload(txn, &upload.name).map(|()| 1),
                _ => Ok(0),
            };
            removed += session.files().transact(remove).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_enclave::files::Labels;

    use super::*;
    use crate::support;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_sweep_that_removes_nothing_asks_the_ledger_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, metrics, .. } = &support::start(folder.path()).await.unwrap();
        let batches = || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, metrics).unwrap();
            let line = text.lines().find(|line| line.starts_with("ledger_batches_total")).unwrap();
            line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()
        };
        let upload = names::upload("bucket", "key", &"1".repeat(32));
        session.files().put(&upload, bytes::Bytes::new().into()).await.unwrap();

        // The host sends a few messages of its own, such as for its presence.
        let (sweeps, before) = (200, batches());
        for _ in 0..sweeps {
            assert_eq!(sweep(session, session.machine().wall_time()).await.unwrap(), 0);
        }
        assert!(batches() - before < sweeps / 4);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn only_uploads_untouched_for_a_week_go_and_take_their_parts() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let day = Duration::from_secs(24 * 3600);
        let id = |number: u32| format!("{number:032}");
        let store = async |touched: Duration, names: Vec<Vec<u8>>| {
            let content = bytes::Bytes::from("data").into();
            let put = move |txn: &mut FileTxn| {
                names.iter().try_for_each(|name| txn.put(name, &content, Labels::default()).map(drop))
            };
            session.transact(move |txn| FileTxn::run(txn, touched, &put)).await.unwrap().unwrap();
        };
        let upload = |number| vec![names::part(&id(number), 1), names::upload("bucket", "key", &id(number))];
        store(day, (0..300).flat_map(upload).chain([names::object("bucket", "key")]).collect()).await;
        store(3 * day, upload(300)).await;

        assert_eq!(sweep(session, 8 * day).await.unwrap(), 0);
        assert_eq!(sweep(session, 9 * day).await.unwrap(), 300);
        let left = session.files().list(b"", b"", 1000).await.unwrap();
        let left: Vec<_> = left.iter().map(|entry| entry.name.to_vec()).collect();
        assert_eq!(left, [upload(300), vec![names::object("bucket", "key")]].concat());
    }
}
