//! A refusal that is still on its way to the relay while the relay sends the body.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, join};

use super::*;
use crate::support;

const BODY_BYTES: usize = 3 << 20;
const PIPE_BYTES: usize = 64 << 10;

/// Serves one client, and passes its request on over `link`.
fn relay_over(link: Stream) -> DuplexStream {
    let (client, front) = duplex(PIPE_BYTES);
    let link = parking_lot::Mutex::new(Some(link));
    let service = service_fn(move |request: Request<Incoming>| {
        let link = link.lock().take().expect("there is one request");
        async move {
            let relay = Relay::over(link, "demo".parse().unwrap()).await.unwrap();
            let request = request.map(|body| RequestBody::new(body, true));
            let response = relay.forward(request, &Admission::exempt(), &mut None).await;
            Ok::<_, Infallible>(response.unwrap_or_else(error_response))
        }
    });
    tokio::spawn(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(front), service));
    client
}

/// Uploads under a wrong secret. The link holds back the owner's answer until the client has sent the body, and
/// then delivers `share` of it. Returns what the client reads.
async fn upload(after_the_owner_has_closed: bool, share: fn(&[u8]) -> &[u8]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let [(relay_out, owner_in), (owner_out, mut answers), (mut late_answers, relay_in)] =
        [PIPE_BYTES; 3].map(duplex);
    let server = Arc::new(Server::new(fleet.enclave.clone()));
    let owner =
        tokio::spawn(server.serve(Box::new(join(owner_in, owner_out)), Admission::exempt(), Origin::Relay));
    let mut client = relay_over(Box::new(join(relay_in, relay_out)));

    let head = format!(
        "PUT /bucket/key?AWSAccessKeyId=demo&Expires=9000000000&Signature=AAAA HTTP/1.1\r\n\
         Host: localhost\r\nExpect: 100-continue\r\nContent-Length: {BODY_BYTES}\r\n\r\n"
    );
    client.write_all(head.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    answers.read_to_end(&mut answer).await.unwrap();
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
