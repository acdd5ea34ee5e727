use super::*;
use crate::{
    checksum::{Algorithm, Checksum},
    error::Failure,
    object::{Tag, Written},
    support,
};

const MINUTE: Duration = Duration::from_secs(60);

fn attempt(number: u64, signed: LedgerTime) -> Attempt {
    let (key, signed) = (u128::from(number).to_be_bytes(), signed.since_epoch());
    Attempt { key, body: [0; 8], signed, grace: Duration::ZERO, is_first: false }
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
    let stored = encode_label(&Entry { kept_until: 1_800_001_809, body: *b"an MD5 o", answer });
    assert_eq!(
        stored,
        b"s3\x01\x91\xb2\xa7\xda\x06an MD5 oan MD5 of a body\0\x01\0\x04CRC4\0\x80\xa0\xf1\xc2\xb14"[..]
    );
    assert_eq!(decode::<()>(&stored).unwrap().kept_until, 1_800_001_809);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_takes_no_quota_and_goes_once_no_earlier_attempt_can_run() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
    let now = session.now().await.unwrap();
    let (slow, renewed) = (attempt(0, now).with_body(None, 60 * MINUTE), attempt(1, now + 10 * MINUTE));
    let remember = move |txn: &mut FileTxn| {
        slow.remember(txn, &0_u64)?;
        (1..3000).try_for_each(|number| attempt(number, now).remember(txn, &number))
    };
    run(session, remember).await.unwrap();
    assert_eq!(run(session, move |txn| renewed.recall(txn)).await, Ok(Some(1_u64)));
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
            (from..limit.min(from + 16384)).try_for_each(|number| attempt(number, now).remember(txn, &()))
        };
        run(session, fill).await.unwrap();
    }
    let call = |attempt, deletes, writes: bool| {
        let work = move |txn: &mut FileTxn| {
            writes.then(|| txn.put_record(b"key", "value".into())).transpose()?;
            Ok(Ok::<(), ()>(()))
        };
        let terms = Terms { attempt, deletes, may_remember: true };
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
    assert_eq!(run(session, move |txn| attempt(7, now).recall(txn)).await, Ok(Some(())));
}
