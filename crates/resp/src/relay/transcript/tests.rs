use std::time::Duration;

use super::{
    Ending::*,
    model::{arrival, transcript},
    *,
};
use crate::flight::PATIENCE;

const LEAVES: &str = "-FENCED the tenant has left, and so must this connection\n";

fn just_now() -> Arrival {
    arrival(false)
}

fn sent(transcript: &mut Transcript) -> BytesMut {
    let mut to_owner = BytesMut::new();
    transcript.send(&mut to_owner, usize::MAX);
    to_owner
}

fn told(transcript: &mut Transcript) -> String {
    let mut told = Vec::new();
    while let output @ [_, ..] = transcript.output(0) {
        told.extend(output);
        transcript.consume_output(output.len());
    }
    String::from_utf8(told).unwrap()
}

/// Follows the requests and the replies, in pieces of every size, and then loses the owner. Returns the first word of
/// each line that the client gets, and what the next owner is sent after the login.
///
/// The first owner must be sent exactly what is `passed`.
fn lose(requests: &str, passed: &str, replies: &str, ending: Ending) -> (String, String) {
    let outcomes = [1, 3, 1 << 20].map(|size| {
        let (mut transcript, mut input) = (transcript(), BytesMut::new());
        for piece in requests.as_bytes().chunks(size) {
            input.extend_from_slice(piece);
            transcript.take(&mut input, just_now(), false);
        }
        assert_eq!(sent(&mut transcript), passed);
        input.clear();
        for piece in replies.replace('\n', "\r\n").as_bytes().chunks(size) {
            input.extend_from_slice(piece);
            transcript.hear(&mut input);
        }
        assert!(transcript.lose_owner(ending));
        transcript.begin();
        let told = Vec::from_iter(
            told(&mut transcript).lines().flat_map(|it| it.split(' ').next()).map(String::from),
        );
        (told.join(" "), String::from_utf8(sent(&mut transcript).into()).unwrap())
    });
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
    outcomes[0].clone()
}

fn array(words: &[&str]) -> String {
    String::from_utf8(Script::of(words).bytes).unwrap()
}

#[track_caller]
fn check(requests: &str, replies: &str, ending: Ending, told: &str, again: &str) {
    check_passing(requests, requests, replies, ending, told, again);
}

#[track_caller]
fn check_passing(requests: &str, passed: &str, replies: &str, ending: Ending, told: &str, again: &str) {
    assert_eq!(lose(requests, passed, replies, ending), (told.to_owned(), again.to_owned()));
}

#[test]
fn a_write_of_unknown_fate_is_never_sent_again_and_neither_is_a_read_before_it() {
    check("GET a\nINCR a\nGET a\n", "", Broken, "-FENCED -UNKNOWN", "GET a\n");
    check("INCR a\nGET a\n", ":1\n", Broken, ":1", "GET a\n");
    check("INCR a\nINCR a\n", "-FENCED gone\n", Broken, "-FENCED -UNKNOWN", "");
}

#[test]
fn a_write_is_not_called_unknown_while_its_owner_may_yet_run_it() {
    let mut transcript = transcript();
    transcript.take(&mut "INCR a\n".into(), just_now(), false);
    sent(&mut transcript);
    assert!(transcript.lose_owner(Broken) && transcript.has_doubts());
    assert_eq!(told(&mut transcript), "");
}

#[test]
fn what_the_owner_did_not_run_is_sent_again() {
    check("INCR a\nINCR a\n", "-FENCED gone\n-FENCED gone\n", Broken, "", "INCR a\nINCR a\n");
    check("INCR a\nINCR b\nINCR c\n", &format!(":1\n{LEAVES}"), Broken, ":1", "INCR b\nINCR c\n");
    check("INCR a\nINCR b\n", ":1\n", Orderly, ":1", "INCR b\n");
    check("INCR a\nPING\n", "-FENCED gone\n+PONG\n", Orderly, "-FENCED +PONG", "");
    check_passing("*2\r\n$4\r\nINCR\r\n$5\r\nab", "", "", Broken, "", "");
}

#[test]
fn nested_replies_and_values_that_look_like_errors_count_once() {
    let replies = "*2\n$9\n-FENCED a\n%1\n$-1\n*0\n";
    check("MGET a b\nGET a\n", replies, Broken, "*2 $9 -FENCED %1 $-1 *0", "GET a\n");
}

#[test]
fn a_part_of_a_reply_is_taken_back_unless_the_client_may_have_it() {
    check("MGET a b\n", "*2\n$-1\n", Broken, "", "MGET a b\n");
    let mut transcript = transcript();
    transcript.take(&mut "MGET a b\n".into(), just_now(), false);
    sent(&mut transcript);
    transcript.hear(&mut "*2\r\n$-1\r\n".into());
    transcript.tear();
    assert_eq!((told(&mut transcript).as_str(), transcript.lose_owner(Broken)), ("*2\r\n$-1\r\n", false));
}

#[test]
fn only_the_exec_of_a_transaction_in_doubt_gets_an_error() {
    for replies in ["", "+OK\n", "+OK\n+QUEUED\n"] {
        check("MULTI\nINCR a\nEXEC\n", replies, Broken, "+OK +QUEUED -UNKNOWN", "");
    }
}

#[test]
fn a_transaction_that_has_not_run_is_said_again_and_its_watch_counts_as_broken() {
    let (multi, stale) = (array(&["MULTI"]), array(&["KEELBOX.STALEWATCH"]));
    check("MULTI\nINCR a\nEXEC\n", "+OK\n", Orderly, "+OK", &format!("{multi}INCR a\nEXEC\n"));
    check("MULTI\nGET a\nEXEC\n", "+OK\n", Broken, "+OK", &format!("{multi}GET a\nEXEC\n"));
    check(
        "WATCH a\nMULTI\nINCR a\nINCR b\n",
        "+OK\n+OK\n+QUEUED\n",
        Broken,
        "+OK +OK +QUEUED",
        &format!("{stale}{multi}INCR a\nINCR b\n"),
    );
    check(
        "WATCH a\nEXEC\nDISCARD x\nUNWATCH x\n",
        "+OK\n-ERR\n-ERR\n-ERR\n",
        Broken,
        "+OK -ERR -ERR -ERR",
        &stale,
    );
    check("WATCH a\nUNWATCH\n", "+OK\n+OK\n", Broken, "+OK +OK", "");
    check("MULTI\nINCR a\nEXEC\nGET a\n", "+OK\n+QUEUED\n*0\n", Orderly, "+OK +QUEUED *0", "GET a\n");
}

#[test]
fn a_watch_or_a_transaction_that_has_failed_fails_at_the_next_owner() {
    let refuse = |name| array(&["KEELBOX.REFUSE", name, "earlier"]);
    check("WATCH a\nWATCH b\n", "-ERR\n+OK\n", Orderly, "-ERR +OK", &refuse("watch"));
    let again = format!("{}{}EXEC\n", array(&["MULTI"]), refuse("other"));
    check("MULTI\nINCR\nEXEC\n", "+OK\n-ERR\n", Orderly, "+OK -ERR", &again);
}

#[test]
fn the_next_owner_is_told_the_settings_that_took_effect() {
    let mut transcript = transcript();
    let requests = "HELLO 3\nHELLO 9\n".to_owned() + &"CLIENT SETNAME a\n".repeat(999) + "CLIENT SETNAME b\n";
    transcript.take(&mut requests.as_str().into(), just_now(), false);
    sent(&mut transcript);
    transcript.hear(&mut ("%0\r\n-NOPROTO\r\n".to_owned() + &"+OK\r\n".repeat(1000)).as_str().into());
    let expected = array(&["HELLO", "3", "AUTH", "alice", "secret"]) + &array(&["CLIENT", "SETNAME", "b"]);
    assert_eq!(transcript.settings.script().bytes, expected.as_bytes());
}

#[test]
fn long_requests_and_deep_pipelines_are_kept_whole() {
    let requests = array(&["SET", "a", &"v".repeat(100_000)]) + &"INCR a\n".repeat(5000);
    check(&requests, "", Orderly, "", &requests);
    check(&requests, "", Broken, &["-UNKNOWN"; 5001].join(" "), "");
}

#[test]
fn a_long_request_is_passed_on_as_it_arrives_and_its_owner_is_left_if_it_is_then_refused() {
    let request = array(&["SET", "a", &"v".repeat(200_000)]);
    let (start, end) = request.split_at(150_000);
    for is_stale in [false, true] {
        let mut transcript = transcript();
        transcript.take(&mut ("GET a\n".to_owned() + start).as_str().into(), just_now(), false);
        assert_eq!(sent(&mut transcript), "GET a\n".to_owned() + start);
        transcript.take(&mut end.into(), arrival(is_stale), false);
        assert_eq!(sent(&mut transcript), if is_stale { "" } else { end });
        assert!(!transcript.has_owner_left());
        transcript.hear(&mut "$-1\r\n".into());
        assert_eq!(transcript.has_owner_left(), is_stale);
    }
}

#[test]
fn a_request_past_a_limit_is_replaced_by_its_refusal() {
    let (long, many) = ("v".repeat((1 << 20) + 1), [["WATCH"].as_slice(), &[""; 200_001]].concat());
    let refusals =
        array(&["KEELBOX.REFUSE", "other", "value"]) + &array(&["KEELBOX.REFUSE", "watch", "words"]);
    let (requests, passed) = (array(&["SET", "a", &long]) + &array(&many) + "PING\n", refusals + "PING\n");
    check_passing(&requests, &passed, "", Broken, "", &passed);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_waited_too_long_is_not_sent_but_a_read_is() {
    let expected = array(&["KEELBOX.REFUSE", "other", "late"]) + "GET a\n";
    for (is_stale, wait) in [(true, Duration::ZERO), (false, PATIENCE)] {
        let mut transcript = transcript();
        transcript.take(&mut "INCR a\nGET a\n".into(), arrival(is_stale), false);
        tokio::time::advance(wait).await;
        assert_eq!(sent(&mut transcript), expected);
    }
}

#[test]
fn a_last_request_is_answered_after_the_others() {
    check_passing("GET a\nQUIT\nINCR a\n", "GET a\n", "$-1\n", Orderly, "$-1 +OK", "");
    check_passing("GET a\n*x\r\nINCR a\n", "GET a\n", "$-1\n", Orderly, "$-1 -ERR", "");
    check_passing("KEELBOX.VOLUMES 1\n\0\0", "KEELBOX.VOLUMES 1\n", "+OK\nmore", Orderly, "+OK", "");
}
