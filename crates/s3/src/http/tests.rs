//! Connections, in cases that a real fleet cannot be brought to: an answer that is held back, and old data.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, join};

use aws_lc_rs::{digest, hmac};
use hyper::Request;
use keelbox_enclave::files::FileTxn;

use keelbox_shares::Shares;

use super::*;
use crate::{names, support};

const BODY_BYTES: usize = 3 << 20;
const PIPE_BYTES: usize = 64 << 10;

/// Serves one client, and passes its request on over `link`.
fn relay_over(link: Stream, shares: &Shares) -> DuplexStream {
    let (client, front) = duplex(PIPE_BYTES);
    let (link, share) = (parking_lot::Mutex::new(Some(link)), shares.of("demo"));
    shares.accept_relayed(Box::new(front), |front, client| async move {
        let payer = Payer { client, buffers: Arc::default() };
        let service = service_fn(move |request: Request<Incoming>| {
            let (link, share, payer) =
                (link.lock().take().expect("there is one request"), share.clone(), payer.clone());
            async move {
                let relay =
                    Relay::over(link, share, "demo".parse().unwrap(), Ending::default()).await.unwrap();
                let request = request.map(|body| RequestBody::new(body, true, None));
                let response = relay
                    .forward(request, false, &payer, &Cutoff::default(), &mut None)
                    .await
                    .and_then(|it| match it {
                        Forwarded::Answered(response) => Ok(response),
                        Forwarded::InDoubt(failure) => Err(failure.into()),
                        Forwarded::Moved(_) => unreachable!("there is one host"),
                    });
                Ok::<_, Infallible>(response.unwrap_or_else(|failure| reply::of_error(failure.into(), "")))
            }
        });
        _ = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(front), service).await;
    });
    client
}

/// Uploads under a wrong secret. The link asks for the body, and holds back the owner's answer until the client has sent it.
/// Then it delivers `share` of the answer. Returns what the client reads.
async fn upload(after_the_owner_has_closed: bool, share: fn(&[u8]) -> &[u8]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let [(relay_out, owner_in), (owner_out, mut answers), (mut late_answers, relay_in)] =
        [PIPE_BYTES; 3].map(duplex);
    let shares = Shares::new(fleet.enclave.machine().clone(), 256 << 20);
    let (serving, has_ended) = tokio::sync::oneshot::channel::<()>();
    shares.accept_relayed(Box::new(join(owner_in, owner_out)), |stream, client| {
        let served = serve(fleet.enclave.clone(), stream, client, None, None);
        async move { (served.await, drop(serving)).0 }
    });
    let owner = tokio::spawn(async { _ = has_ended.await });
    let mut client = relay_over(Box::new(join(relay_in, relay_out)), &shares);

    let head = format!(
        "PUT /bucket/key?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=demo/20270101/r/s3/aws4_request&\
         X-Amz-Date=20270101T000000Z&X-Amz-Expires=1&X-Amz-SignedHeaders=host&X-Amz-Signature=00 HTTP/1.1\r\n\
         Host: localhost\r\nExpect: 100-continue\r\nContent-Length: {BODY_BYTES}\r\n\r\n"
    );
    client.write_all(head.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    answers.read_to_end(&mut answer).await.unwrap();
    late_answers.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.unwrap();
    tokio::time::pause();
    let owner = if after_the_owner_has_closed { owner.await.map(|()| None).unwrap() } else { Some(owner) };
    client.write_all(&vec![0; BODY_BYTES]).await.unwrap();
    let has_closed = owner.is_some_and(|owner| owner.is_finished());
    let _ = late_answers.write_all(share(&answer)).await;
    drop(late_answers);

    let mut heard = String::new();
    client.read_to_string(&mut heard).await.unwrap();
    assert!(!has_closed, "the owner closed on a body, which can cost its answer; the client heard {heard}");
    heard
}

fn assert_is_refusal(heard: &str) {
    assert!(heard.contains("HTTP/1.1 403") && heard.contains("SignatureDoesNotMatch"), "{heard}");
}

#[tokio::test]
async fn an_owner_reads_on_behind_its_refusal() {
    assert_is_refusal(&upload(false, |answer| answer).await);
}

#[tokio::test]
async fn a_relay_whose_write_fails_still_passes_the_refusal_on() {
    assert_is_refusal(&upload(true, |answer| answer).await);
}

#[tokio::test]
async fn a_relay_whose_write_fails_and_that_gets_no_answer_says_unknown() {
    let heard = upload(true, |_| &[]).await;
    assert!(heard.contains("HTTP/1.1 503") && heard.contains("UNKNOWN"), "{heard}");
}

async fn signed_headers(session: &keelbox_enclave::Session, method: &str, target: &str) -> String {
    let now = time::OffsetDateTime::UNIX_EPOCH + session.now().await.unwrap().since_epoch();
    let date =
        now.format(time::macros::format_description!("[year][month][day]T[hour][minute][second]Z")).unwrap();
    let (scope, names) = (format!("{}/here/s3/aws4_request", &date[..8]), "host;x-amz-date");
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let canonical =
        format!("{method}\n{path}\n{query}\nhost:a\nx-amz-date:{date}\n\n{names}\nUNSIGNED-PAYLOAD");
    let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
    let text = format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{hash}");
    let sign = |key: Vec<u8>, part: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
    };
    let secret = format!("AWS4{}", session.secret().as_str()).into();
    let signature = hex::encode(scope.split('/').chain([&*text]).fold(secret, sign));
    format!(
        "Host: a\r\nx-amz-date: {date}\r\nx-amz-content-sha256: UNSIGNED-PAYLOAD\r\n\
         Authorization: AWS4-HMAC-SHA256 Credential=demo/{scope},SignedHeaders={names},Signature={signature}\r\n"
    )
}

#[tokio::test]
async fn an_object_that_a_hosts_clock_once_dated_past_9999_is_listed_read_and_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { enclave, session, .. } = &support::start(folder.path()).await.unwrap();
    let names =
        [names::bucket("old"), names::object("old", "key"), names::upload("old", "key", &"f".repeat(32))];
    let put = move |txn: &mut FileTxn| {
        names.iter().try_for_each(|name| txn.put(name, &Default::default(), Default::default()).map(drop))
    };
    session
        .transact(move |txn| FileTxn::run(txn, Duration::from_secs(1 << 50), &put))
        .await
        .unwrap()
        .unwrap();

    let shares = Shares::new(enclave.machine().clone(), 256 << 20);
    let requests = [
        ("GET", "/"),
        ("GET", "/old"),
        ("GET", "/old?uploads="),
        ("GET", "/old/key"),
        ("DELETE", "/old/key"),
    ];
    for (method, target) in requests {
        let signed = signed_headers(session, method, target).await;
        let (mut client, stream) = duplex(PIPE_BYTES);
        shares.accept_relayed(Box::new(stream), |stream, client| {
            serve(enclave.clone(), stream, client, None, None)
        });
        let head = format!("{method} {target} HTTP/1.1\r\n{signed}Connection: close\r\n\r\n");
        client.write_all(head.as_bytes()).await.unwrap();
        let mut heard = String::new();
        client.read_to_string(&mut heard).await.unwrap();
        assert!(
            heard.starts_with("HTTP/1.1 20") && !heard.contains("9999-") && !heard.contains(" 9999 "),
            "{heard}"
        );
    }
}
