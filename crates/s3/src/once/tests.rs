use std::convert::Infallible;

use super::*;
use crate::{
    checksum::{Algorithm, Checksum},
    error::Failure,
    object::{Tag, Written},
    support,
};

const MINUTE: Duration = Duration::from_secs(60);

fn attempt(call: u64, signed: LedgerTime) -> Attempt {
    let (key, signed) = (u128::from(call).to_be_bytes(), signed.since_epoch());
    let (ordinal, horizon) = (Ordinal::new("attempt=1", signed.as_secs()), signed + MAX_SKEW);
    Attempt {
        key,
        body: [0; 8],
        ordinal,
        numbers: Numbers::Rising,
        grace: Duration::ZERO,
        horizon,
        looked: signed,
    }
}

fn retry(call: u64, signed: LedgerTime) -> Attempt {
    Attempt { ordinal: Ordinal::new("attempt=2", signed.since_epoch().as_secs()), ..attempt(call, signed) }
}

/// Makes an attempt whose work changes nothing, and would give this `answer`.
fn make<T: Answer>(txn: &mut FileTxn, attempt: Attempt, answer: T) -> Result<T> {
    let terms = Terms { attempt: Some(attempt), deletes: false, may_store_ordinal: true };
    let Ok::<T, Infallible>(answer) = super::run(txn, terms, |_| Ok(Ok(answer)))?;
    Ok(answer)
}

async fn run_at<T: Send + 'static>(
    session: &Session,
    now: LedgerTime,
    work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
) -> std::result::Result<T, String> {
    let settle = move |txn: &mut FileTxn| Ok(work(txn).map_err(|refusal| refusal.to_string()));
    session.files().transact_at(now, settle).await.unwrap()
}

async fn run<T: Send + 'static>(
    session: &Session,
    work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
) -> std::result::Result<T, String> {
    let settle = move |txn: &mut FileTxn| match work(txn) {
        Err(Failure::Files(error)) => Err(error),
        outcome => Ok(outcome.map_err(|refusal| refusal.to_string())),
    };
    session.files().transact(settle).await.unwrap()
}

#[test]
fn an_entry_keeps_its_bytes() {
    let checksum = Some(Checksum { algorithm: Algorithm::Crc32, value: b"CRC4".into(), parts: None });
    let answer = Written {
        tag: Tag { hash: *b"an MD5 of a body", parts: None },
        checksum,
        date_ms: 1_800_000_000_000,
    };
    let entry = Entry { kept_until: 1_800_001_809, body: *b"an MD5 o", answer };
    let stored = encode(None, &entry);
    assert_eq!(
        stored,
        b"s3\x01\x91\xb2\xa7\xda\x06an MD5 oan MD5 of a body\0\x01\0\x04CRC4\0\x80\xa0\xf1\xc2\xb14"[..]
    );
    let second = encode(Some(Ordinal::new("attempt=2", 1_800_000_000)), &entry);
    assert_eq!(second, [b"s3\x01\0\x02\x80\xa4\xa7\xda\x06", &stored[3..]].concat());
    for (stored, has_ordinal) in [(stored, false), (second, true)] {
        let (ran, entry) = decode::<()>(&stored).unwrap();
        assert_eq!((ran.is_some(), entry.kept_until), (has_ordinal, 1_800_001_809));
    }
}

/// B3003
#[tokio::test(flavor = "multi_thread")]
async fn a_long_attempt_runs_only_if_it_cannot_have_missed_an_entry() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
    let now = session.now().await.unwrap();
    // The minutes at which it looks, the one at which a retry is answered, and whether it may then run after 70.
    for (call, looks, answered, runs) in [
        (0, &[14, 40, 65][..], None, true),
        (1, &[14, 65], None, false),
        (2, &[14, 40, 65], Some(0), false),
        (3, &[14, 40, 65], Some(20), false),
    ] {
        let mut long = attempt(call, now);
        for minute in 0..70 {
            let time = now + minute * MINUTE;
            if answered == Some(minute) {
                run_at(session, time, move |txn| make(txn, retry(call, time), ())).await.unwrap();
            } else if looks.contains(&minute) {
                sweep(session, time).await.unwrap();
                long.extend(run_at(session, time, move |txn| long.look(txn)).await.unwrap().1);
            }
        }
        let outcome = run_at(session, now + 70 * MINUTE, move |txn| make(txn, long, ())).await;
        assert_eq!(
            outcome.as_ref().map_err(|it| it.contains("TRYAGAIN")),
            if runs { Ok(&()) } else { Err(true) }
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_takes_no_quota_and_goes_once_no_earlier_attempt_can_run() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
    let now = session.now().await.unwrap();
    let (slow, renewed) = (attempt(0, now).with_body(None, 60 * MINUTE), retry(1, now + 10 * MINUTE));
    let remember = move |txn: &mut FileTxn| {
        make(txn, slow, 0_u64)?;
        (1..3000).try_for_each(|number| make(txn, attempt(number, now), number).map(drop))
    };
    run(session, remember).await.unwrap();
    assert_eq!(run(session, move |txn| make(txn, renewed, 7)).await, Ok(1_u64));
    assert_eq!(session.transact(|txn| txn.used_bytes()).await.unwrap(), 0);

    let version = session.receipt().await.unwrap().version();
    assert_eq!(sweep(session, now + 30 * MINUTE + COMMIT_WINDOW).await.unwrap(), 0);
    assert_eq!(session.receipt().await.unwrap().version(), version);
    for (minutes, swept) in [(32, 2998), (40, 0), (42, 1), (90, 0), (92, 1)] {
        assert_eq!(sweep(session, now + minutes * MINUTE).await.unwrap(), swept, "at {minutes} minutes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_list_still_takes_deletions_and_repeats() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, enclave, .. } = &support::start(folder.path()).await.unwrap();
    let (name, now) = ("small".parse().unwrap(), session.now().await.unwrap());
    enclave
        .create(&name, &keelbox_seal::Secret::generate(enclave.machine()), 1280, Vec::new())
        .await
        .unwrap();
    let session = &enclave.tenant(&name).await.unwrap().session().await.unwrap();
    let limit = SPARE_BYTES / BYTES_PER_ENTRY + 10;
    for from in (0..limit).step_by(16384) {
        let fill = move |txn: &mut FileTxn| {
            (from..limit.min(from + 16384)).try_for_each(|number| {
                let entry = encode(None, &Entry { kept_until: u64::MAX, body: [0; 8], answer: () });
                attempt(number, now).store(txn, None, entry)
            })
        };
        run(session, fill).await.unwrap();
    }
    let call = |attempt, deletes, writes: bool| {
        let work = move |txn: &mut FileTxn| {
            writes.then(|| txn.put_record(b"key", "value".into())).transpose()?;
            Ok(Ok::<(), ()>(()))
        };
        let terms = Terms { attempt, deletes, may_store_ordinal: true };
        run(session, move |txn| super::run(txn, terms, work).inspect_err(|_| txn.rollback()))
    };
    let new = Some(attempt(limit, now));
    // The second is B1901.
    for (attempt, deletes, writes) in [(new, false, true), (None, false, true), (new, true, false)] {
        assert!(call(attempt, deletes, writes).await.unwrap_err().contains("TRYAGAIN"));
    }
    for attempt in [new, None] {
        assert_eq!(call(attempt, true, true).await, Ok(Ok(())));
    }
    assert_eq!(run(session, move |txn| make(txn, attempt(7, now), ())).await, Ok(()));
}
