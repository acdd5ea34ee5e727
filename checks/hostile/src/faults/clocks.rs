//! Hosts that set their enclaves' wall clocks. No answer may depend on them.

use super::stage::{Episode, Stage};
use crate::client::records::{Connection, show};
use crate::client::{Endpoint, files::S3};
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use hyper::{StatusCode, header};
use keelbox_history::{Promise, Tenant};
use rand::{Rng, seq::IndexedRandom};
use std::time::{Duration, SystemTime};

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;
const PAST_YEAR_9999: i64 = 9000 * YEAR;
const OFFSETS: [i64; 7] = [-50 * YEAR, -8 * 24 * HOUR, -HOUR, HOUR, 8 * 24 * HOUR, 50 * YEAR, PAST_YEAR_9999];
const BUCKET: &str = "clocks";
/// Far more than a busy machine delays a request, and far less than the least offset.
const TOLERANCE: Duration = Duration::from_secs(300);

pub async fn set_wrong(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let (owner, ahead) = (stage.owner(tenant)?, *OFFSETS.choose(&mut episode.rng).expect("not empty"));
    let hosts = if episode.rng.random() { vec![owner] } else { stage.fleet.hosts.iter().collect() };
    let Some(clocks) = hosts.iter().map(|host| host.clock.as_ref()).collect::<Option<Vec<_>>>() else {
        stage.notes.lock().skipped.insert("wrong-clock, which needs a C compiler".into());
        return Ok(());
    };
    let restart = episode.rng.random_ratio(1, 3);
    let then = if restart { ", and it restarts" } else { "" };
    let what = format!("{} hours ahead on {} hosts with {}{then}", ahead / HOUR, hosts.len(), owner.name());
    episode.strike(&what).await;
    clocks.iter().try_for_each(|clock| clock.set(ahead))?;
    if restart {
        owner.start()?;
    }
    episode.spare_all_but(&[]).await;
    let (endpoint, when) = (Endpoint::of(&owner.process), format!("with a clock {what}"));
    judge(stage, &when, async || probe_records(stage, tenant, &endpoint.records).await).await;
    judge(stage, &when, async || probe_files(stage, tenant, &endpoint.files).await).await;
    episode.wait(0..2000).await;
    clocks.iter().try_for_each(|clock| clock.set(0))?;
    judge(stage, &format!("after a clock {what}"), async || {
        probe_files(stage, tenant, &endpoint.files).await
    })
    .await;
    Ok(())
}

async fn judge(stage: &Stage, when: &str, probe: impl AsyncFnMut() -> Result<Verdicts>) {
    let probed = persist(PATIENCE, probe).await.with_context(|| format!("not served {when}"));
    for (holds, otherwise) in stage.recorder.require(Promise::Live, probed).unwrap_or_default() {
        stage.recorder.verify(Promise::Interface, holds, || format!("{otherwise}, {when}"));
    }
}

/// Whether each answer was right, and what it was. An error means that there was no answer.
type Verdicts = Vec<(bool, String)>;

async fn probe_files(stage: &Stage, tenant: Tenant, address: &str) -> Result<Verdicts> {
    let account = stage.recorder.account(tenant);
    let secret = account.secret.lock().clone();
    let mut s3 = S3::open(&stage.recorder.dialler, address, BUCKET, &account.name, &secret).await?;
    s3.create_bucket().await?;
    let (put, got) = (s3.put("probe", "now".into()).await?, s3.get("probe").await?);
    ensure!(put.status().is_success() && got.status().is_success(), "S3 said {}", put.body().escape_ascii());
    let modified = got.headers().get(header::LAST_MODIFIED).context("no Last-Modified")?.to_str()?;
    let is_now = |time: SystemTime| time.elapsed().unwrap_or_else(|ahead| ahead.duration()) < TOLERANCE;
    let expired = s3.get_with_expired_url("probe").await?.status();
    ensure!(!expired.is_server_error(), "S3 said {expired}");
    Ok(vec![
        (httpdate::parse_http_date(modified).is_ok_and(is_now), format!("a new file dates from {modified}")),
        (expired == StatusCode::FORBIDDEN, format!("an expired URL got {expired}")),
    ])
}

async fn probe_records(stage: &Stage, tenant: Tenant, address: &str) -> Result<Verdicts> {
    let account = stage.recorder.account(tenant);
    let secret = account.secret.lock().clone();
    let (mut connection, _) =
        Connection::login(&stage.recorder.dialler, address, &account.name, &secret).await?;
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let mut verdicts = Vec::new();
    for (expiry, right) in [(now + TOLERANCE, "\"kept\""), (now - TOLERANCE, "(nil)")] {
        let set =
            show(&connection.say(&["SET", "probe", "kept", "EXAT", &expiry.as_secs().to_string()]).await?);
        let got = show(&connection.say(&["GETDEL", "probe"]).await?);
        ensure!([&set, &got].iter().all(|reply| crate::client::outcome_of(reply).is_none()), "{set}, {got}");
        verdicts
            .push((set == "OK" && got == right, format!("a key that should be {right} got {set}, {got}")));
    }
    Ok(verdicts)
}
