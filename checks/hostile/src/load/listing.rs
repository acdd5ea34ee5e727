//! Once nothing is being written, listings and counts must agree with what reads found.

use super::request::key_name;
use crate::client::files::S3;
use crate::client::records::{Connection, Frame, show};
use crate::recorder::Recorder;
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, bail, ensure};
use keelbox_history::{Key, Promise, Step, Tenant};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Holds each tenant's listings against the reads that were sent from `since` on.
pub async fn check_listings(recorder: &Recorder, since: Duration) {
    let mut present = vec![BTreeSet::new(); recorder.accounts.len()];
    recorder.with_history(|history| {
        for operation in history.operations.iter().filter(|operation| operation.invoked >= since) {
            if let [Step::Read(key, Some(_))] = operation.steps[..] {
                let prefix = if matches!(key, Key::File(_)) { "file" } else { &recorder.prefix };
                present[operation.tenant as usize].insert(key_name(prefix, key));
            }
        }
    });
    for (tenant, present) in (0..).zip(present) {
        let listing = persist(PATIENCE, async || list(recorder, tenant).await).await;
        let Some((listed, count)) = recorder.require(Promise::Live, listing) else { continue };
        let name = &recorder.account(tenant).name;
        let (files, records): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|name| name.starts_with("file-"));
        let what = || format!("{name}: SCAN gave {} keys, or out of order; DBSIZE is {count}", records.len());
        recorder.verify(
            Promise::Linearizable,
            records.len() == count && records.is_sorted_by(|a, b| a < b),
            what,
        );
        let ours =
            records.iter().filter(|key| key.starts_with(&recorder.prefix)).chain(&files).cloned().collect();
        let difference = present.symmetric_difference(&ours).next();
        let what = || format!("{name}: a listing and a read disagree on {difference:?}");
        recorder.verify(Promise::Linearizable, difference.is_none(), what);
    }
}

/// The records' keys and the files' names, with what `DBSIZE` says.
async fn list(recorder: &Recorder, tenant: Tenant) -> Result<(Vec<String>, usize)> {
    let (account, endpoint) = (recorder.account(tenant), recorder.any_endpoint(&mut rand::rng()));
    let secret = account.secret.lock().clone();
    let (mut connection, _) =
        Connection::login(&recorder.dialler, &endpoint.records, &account.name, &secret).await?;
    let text = |frame: &Frame| show(frame).trim_matches('"').to_owned();
    let (mut listed, mut cursor) = (Vec::new(), "0".to_owned());
    loop {
        let reply = connection.say(&["SCAN", &cursor, "COUNT", "1000"]).await?;
        let Frame::Array(parts) = &reply else { bail!("SCAN got {}", show(&reply)) };
        let [next, Frame::Array(keys)] = &parts[..] else { bail!("SCAN got {}", show(&reply)) };
        listed.extend(keys.iter().map(text));
        cursor = text(next);
        if cursor == "0" {
            break;
        }
    }
    if account.has_bucket.load(Relaxed) {
        let mut s3 =
            S3::open(&recorder.dialler, &endpoint.files, &recorder.prefix, &account.name, &secret).await?;
        let answer = s3.list().await?;
        ensure!(answer.status().is_success(), "a listing got {}", answer.status());
        let page = rusty_s3::actions::ListObjectsV2::parse_response(str::from_utf8(answer.body())?)?;
        listed.extend(page.contents.into_iter().map(|file| file.key));
    }
    Ok((listed, show(&connection.say(&["DBSIZE"]).await?).parse()?))
}
