use super::{Ending::*, *};

/// Follows the requests and the replies, in pieces of every size, and then loses the owner. Returns the first word of
/// each line that the client gets, and what the next owner is sent, if the client can carry on.
fn lose(requests: &str, replies: &str, ending: Ending) -> (String, Option<String>) {
    let outcomes = [1, 3, 1 << 20].map(|size| {
        let mut transcript = Transcript::new(Script { bytes: b"AUTH\n".into(), count: 1 });
        let (mut input, mut passed, mut output) = (BytesMut::new(), Vec::new(), BytesMut::new());
        for piece in requests.as_bytes().chunks(size) {
            input.extend_from_slice(piece);
            passed.extend(transcript.send(&mut input));
        }
        assert_eq!([&passed[..], &input.split()].concat(), requests.as_bytes());
        for piece in replies.replace('\n', "\r\n").as_bytes().chunks(size) {
            input.extend_from_slice(piece);
            transcript.hear(&mut input, &mut output);
        }
        let resumed = transcript.settle(ending, &mut output);
        let again = resumed.map(|_| [transcript.settings().bytes, transcript.unanswered()].concat());
        let told = String::from_utf8_lossy(&output)
            .lines()
            .flat_map(|it| it.split(' ').next())
            .collect::<Vec<_>>()
            .join(" ");
        (told, again.map(|it| String::from_utf8(it).unwrap().strip_prefix("AUTH\n").unwrap().to_owned()))
    });
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
    outcomes[0].clone()
}

fn array(words: &[&str]) -> String {
    format!("*{}\r\n", words.len())
        + &String::from_iter(words.iter().map(|it| format!("${}\r\n{it}\r\n", it.len())))
}

#[track_caller]
fn check(requests: &str, replies: &str, ending: Ending, told: &str, again: Option<&str>) {
    assert_eq!(lose(requests, replies, ending), (told.to_owned(), again.map(str::to_owned)));
}

#[test]
fn a_write_of_unknown_fate_is_never_sent_again_and_neither_is_a_read_before_it() {
    check("GET a\nINCR a\nGET a\n", "", Broken, "-FENCED -UNKNOWN", Some("GET a\n"));
    check("INCR a\nGET a\n", ":1\n", Broken, ":1", Some("GET a\n"));
    check("INCR a\nINCR a\n", "-FENCED gone\n", Broken, "-FENCED -UNKNOWN", Some(""));
}

#[test]
fn what_the_owner_did_not_run_is_sent_again() {
    check("INCR a\nINCR a\n", "-FENCED gone\n-FENCED gone\n", Broken, "", Some("INCR a\nINCR a\n"));
    let left = format!(":1\n{}\n", str::from_utf8(LEFT).unwrap().trim_end());
    check("INCR a\nINCR b\nINCR c\n", &left, Agreed, ":1", Some("INCR b\nINCR c\n"));
    check("INCR a\nINCR b\n", ":1\n", Orderly, ":1", Some("INCR b\n"));
    check("INCR a\nPING\n", "-FENCED gone\n+PONG\n", Orderly, "-FENCED +PONG", Some(""));
    check("*2\r\n$4\r\nINCR\r\n$5\r\nab", "", Broken, "", Some("*2\r\n$4\r\nINCR\r\n$5\r\nab"));
}

#[test]
fn nested_replies_and_values_that_look_like_errors_count_once() {
    let replies = "*2\n$9\n-FENCED a\n%1\n$-1\n*0\n";
    check("MGET a b\nGET a\n", replies, Broken, "*2 $9 -FENCED %1 $-1 *0", Some("GET a\n"));
    check("MGET a b\n", "*2\n$-1\n", Broken, "*2 $-1", None);
}

#[test]
fn a_transaction_or_a_watch_is_never_carried_over_in_part() {
    check("MULTI\nINCR a\nEXEC\n", "+OK\n+QUEUED\n", Broken, "+OK +QUEUED -UNKNOWN", Some(""));
    check("MULTI\nINCR a\nEXEC\n", "+OK\n", Orderly, "+OK -FENCED -FENCED", Some(""));
    check("MULTI\nINCR a\nEXEC\n", "", Orderly, "", Some("MULTI\nINCR a\nEXEC\n"));
    check("MULTI\nGET a\n", "+OK\n", Broken, "+OK -FENCED", None);
    check("WATCH a\n", "+OK\n", Orderly, "+OK", None);
    check(
        "WATCH a\nEXEC\nDISCARD x\nUNWATCH x\n",
        "+OK\n-ERR\n-ERR\n-ERR\n",
        Orderly,
        "+OK -ERR -ERR -ERR",
        None,
    );
    check("WATCH a\nUNWATCH\n", "+OK\n+OK\n", Broken, "+OK +OK", Some(""));
    let watch = array(&[["WATCH"].as_slice(), &["key"; 500]].concat());
    check(&watch, "+OK\n", Orderly, "+OK", None);
}

#[test]
fn what_an_owner_knew_of_when_it_left_is_said_to_the_next() {
    let left = |replies: &str| format!("{replies}{}\n", str::from_utf8(LEFT).unwrap().trim_end());
    let (multi, stale) = (array(&["MULTI"]), array(&["KEELBOX.STALEWATCH"]));
    let again = format!("{stale}{multi}INCR a\nINCR b\nEXEC\n");
    check(
        "WATCH a\nMULTI\nINCR a\nINCR b\nEXEC\n",
        &left("+OK\n+OK\n+QUEUED\n"),
        Agreed,
        "+OK +OK +QUEUED",
        Some(&again),
    );
    check(
        "MULTI\nINCR a\nEXEC\nGET a\n",
        &left("+OK\n+QUEUED\n*0\n"),
        Agreed,
        "+OK +QUEUED *0",
        Some("GET a\n"),
    );
    check("MULTI\nINCR\nEXEC\n", &left("+OK\n-ERR\n"), Agreed, "+OK -ERR -FENCED", Some(""));
}

#[test]
fn the_next_owner_is_told_the_settings_that_took_effect() {
    check(
        "HELLO 3\nHELLO 9\nCLIENT SETNAME a\n",
        "%0\n-NOPROTO\n+OK\n",
        Broken,
        "%0 -NOPROTO +OK",
        Some("HELLO 3\nCLIENT SETNAME a\n"),
    );
}

#[test]
fn long_requests_and_deep_pipelines_are_counted_and_not_kept() {
    let (medium, long) =
        (array(&["SET", "a", &"v".repeat(5000)]), array(&["SET", "a", &"v".repeat(KEPT_BYTES)]));
    check(&(medium.clone() + "GET a\n"), "", Orderly, "", Some(&(medium + "GET a\n")));
    check(&(long.clone() + "GET a\n"), "", Broken, "-UNKNOWN", Some("GET a\n"));
    check(&long[..long.len() - 4], "", Broken, "", None);
    let kept = "GET a\n".repeat(KEPT_REQUESTS);
    check(&("INCR a\nINCR a\n".to_owned() + &kept), ":1\n", Broken, ":1 -UNKNOWN", Some(&kept));
}

#[test]
fn a_connection_that_cannot_be_followed_ends_with_its_owner() {
    for request in ["QUIT\n", "KEELBOX.VOLUMES 1\n\0\0", "*x\r\n"] {
        check(request, "+OK\nmore", Orderly, "+OK more", None);
    }
}
