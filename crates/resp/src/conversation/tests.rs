mod backlog;
mod doubt;
mod lag;
mod listening;

use std::time::Duration;

use keelbox_enclave::{Error, PATIENCE};
use proptest::prelude::*;

use super::{Ending::*, asking::OWNER_PATIENCE, inbox::MAX_RUNS, model::Driver, *};
use crate::{
    batch::{Answer, Kind},
    commands::Command,
    stall::STALL_LIMIT,
};

const MOMENT: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

impl Driver {
    fn asking(requests: &str) -> Self {
        let mut driver = Self::logged_in();
        requests.as_bytes().chunks(CHUNK_BYTES).for_each(|piece| driver.send(piece));
        driver
    }

    /// The first word of each line that the client has had since the last call.
    fn told(&mut self) -> String {
        let heard = String::from_utf8(std::mem::take(&mut self.heard)).unwrap();
        Vec::from_iter(heard.lines().flat_map(|line| line.split(' ').next())).join(" ")
    }

    /// The batches that the owner is sent now. Those whose writes must not run are marked.
    fn sent(&mut self) -> String {
        let orders = std::iter::from_fn(|| self.next_order()).map(|order| {
            let names = order.batch.commands_of(order.done..order.batch.requests()).iter();
            let names = names.map(|it| if let Command::Keys(spec, _) = it { spec.name } else { "answered" });
            let kind = match order.batch.kind {
                Kind::Exec(watches) => format!(" exec/{}", watches.count),
                Kind::Commands | Kind::Watch(_) => String::new(),
                other => format!("{other:?}"),
            };
            Vec::from_iter(names).join(" ") + &kind + if order.terms.may_write { "" } else { " (late)" }
        });
        Vec::from_iter(orders).join(", ")
    }

    fn fail(&mut self, error: Error) {
        self.answer(Answer::Failed { error, requests: 1 });
    }

    fn succeed(&mut self) {
        self.answer(Answer::one(Reply::Integer(1)));
    }

    fn fail_search(&mut self, error: Error) {
        assert!(self.conversation.next_search().is_some() && !self.conversation.note_search(Err(error)));
        self.settle();
    }
}

fn array(words: &[&str]) -> String {
    let words = words.iter().map(|word| Reply::string(word.to_string()));
    String::from_utf8(Reply::Array(words.collect()).encode(Dialect::Resp2).into()).unwrap()
}

/// The owner is lost after so many `answers`. The client is `told` this, and the next owner is sent that `again`.
#[track_caller]
fn check(requests: &str, answers: usize, ending: Ending, told: &str, again: &str) {
    let mut driver = Driver::asking(requests);
    driver.sent();
    (0..answers).for_each(|_| driver.succeed());
    driver.lose_owner(ending);
    driver.find_owner();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), (told, again));
}

proptest! {
    #[test]
    fn however_owners_are_lost_each_request_gets_one_true_reply(choices in prop::collection::vec(any::<u8>(), 0..600)) {
        model::check(&choices);
    }
}

#[test]
fn a_write_of_unknown_fate_is_never_sent_again_and_neither_is_a_read_before_it() {
    check("GET a\nINCR a\nGET a\n", 0, Broken, "-FENCED -UNKNOWN", "get");
    check("INCR a\nGET a\n", 1, Broken, ":1", "get");
    check(&"INCR a\n".repeat(5000), 0, Broken, &["-UNKNOWN"; 5000].join(" "), "");
}

#[test]
fn what_the_owner_did_not_run_is_sent_again() {
    check("INCR a\nDECR b\nPING\nGET c\n", 1, Orderly, ":1", "decr, get");
}

#[test]
fn only_the_exec_of_a_transaction_goes_to_an_owner_and_it_names_its_watches() {
    check("MULTI\nINCR a\nEXEC\n", 0, Broken, "+OK +QUEUED -UNKNOWN", "");
    check("MULTI\nINCR a\nPING\nEXEC\n", 0, Orderly, "+OK +QUEUED +QUEUED", "incr answered exec/0");
    check("MULTI\nGET a\nEXEC\n", 0, Broken, "+OK +QUEUED", "get exec/0");
    check("WATCH a\nWATCH b\nMULTI\nINCR a\nEXEC\n", 1, Orderly, ":1", "watch, incr exec/2");
    check(
        "WATCH a\nEXEC\nDISCARD x\nUNWATCH x\nMULTI\nEXEC\n",
        1,
        Broken,
        ":1 -ERR -ERR -ERR +OK",
        " exec/1",
    );
    check("WATCH a\nUNWATCH\nMULTI\nEXEC\n", 2, Broken, ":1 +OK +OK", " exec/0");
    check("MULTI\nINCR\nINCR a\nEXEC\n", 0, Orderly, "+OK -ERR +QUEUED -EXECABORT", "");
}

#[test]
fn a_watch_that_one_owner_has_failed_fails_its_transaction_at_the_next() {
    let mut driver = Driver::asking("WATCH a\nMULTI\nINCR a\nEXEC\n");
    driver.sent();
    driver.fail(Error::Refused("no copy matches".into()));
    driver.lose_owner(Orderly);
    driver.find_owner();
    assert_eq!(driver.sent(), "incr exec/1");
    driver.answer(Answer::one(Reply::Aborted));
    assert_eq!(driver.told(), "-REFUSED +OK +QUEUED -EXECABORT");
}

#[test]
fn no_text_in_a_reply_means_anything_to_the_conversation() {
    let mut driver = Driver::asking("INCR a\nINCR a\n");
    driver.sent();
    driver.answer(Answer::Encoded { ends: b"-FENCED the tenant has left\r\n", requests: 1, part: b"" });
    driver.succeed();
    assert_eq!((driver.told().as_str(), driver.conversation.next_search()), ("-FENCED :1", None));
}

#[test]
fn a_part_of_a_reply_is_taken_back_unless_the_client_may_have_it() {
    for (wait, told, outcome) in [(SECOND, "", None), (3 * SECOND, "*2", Some(Outcome::Close))] {
        let mut driver = Driver::asking("MGET a b\n");
        driver.sent();
        driver.wait(wait);
        driver.answer(Answer::Encoded { ends: b"", requests: 0, part: b"*2\r\n" });
        driver.lose_owner(Broken);
        assert_eq!((driver.told().as_str(), driver.conversation.outcome()), (told, outcome));
    }
}

/// B3120
#[test]
fn connect_lets_no_slow_reply_begin_while_a_close_would_repeat_a_write() {
    for (requests, is_torn) in
        [("INCR a\nGET b\n", false), ("GET a\nLPOP b\n", false), ("GET a\nGET b\n", true)]
    {
        let mut driver = Driver::logged_in();
        (driver.conversation.habitat, driver.conversation.flight.haste) = (Habitat::Outpost, HASTE);
        driver.send(requests.as_bytes());
        driver.sent();
        driver.succeed();
        let is_given_up = (0..78).any(|_| {
            driver.wait(50 * MOMENT);
            driver.answer(Answer::Encoded { ends: b"", requests: 0, part: b"x" });
            driver.conversation.note_owners_silence().is_err()
        });
        assert_eq!((is_given_up, driver.told() != ":1"), (!is_torn, is_torn), "{requests}");
        driver.send(b"INCR c\n");
        assert_eq!(driver.sent().is_empty(), is_torn, "no write goes behind a torn reply");
    }
}

#[test]
fn a_write_is_called_unknown_only_after_its_deadline_and_before_its_client_gives_up() {
    let mut driver = Driver::asking("INCR a\n");
    driver.wait(3 * SECOND);
    let deadline = driver.next_order().unwrap().deadline;
    driver.lose_owner(Broken);
    driver.wait(OWNER_PATIENCE - 3 * SECOND - MOMENT);
    assert!(driver.told().is_empty() && driver.around.now > deadline);
    driver.wait(MOMENT);
    assert_eq!(driver.told(), "-UNKNOWN");
}

#[test]
fn a_silent_owner_is_given_up_only_if_a_write_is_at_stake() {
    for (requests, verdict) in [("GET a\n", Ok(())), ("GET a\nINCR a\n", Err(Broken))] {
        let mut driver = Driver::asking(requests);
        driver.sent();
        let mut listen_after = |time| {
            driver.wait(time);
            driver.settle();
            driver.conversation.note_owners_silence()
        };
        // It is first listened to, however late this host is.
        assert_eq!(
            [listen_after(PATIENCE), listen_after(SECOND), listen_after(SECOND)],
            [Ok(()), Ok(()), verdict]
        );
    }
}

#[test]
fn a_write_that_has_waited_too_long_or_through_a_pause_may_not_run() {
    let mut driver = Driver::asking("INCR a\nGET a\n");
    driver.wait(PATIENCE);
    assert_eq!(driver.sent(), "incr get (late)");
    let began = driver.pause();
    driver.send_since(b"INCR b\n", began);
    driver.send(b"DECR b\n");
    assert_eq!(driver.sent(), "incr (late), decr");
}

#[test]
fn each_reply_gives_a_pipeline_more_time_unless_its_client_has_one_time_out() {
    for (library, again) in [("redis-py", "incr"), ("go-redis(,go1.24)", "incr (late)")] {
        let mut driver = Driver::asking(&format!("CLIENT SETINFO LIB-NAME {library}\nINCR a\nINCR a\n"));
        driver.sent();
        driver.wait(3 * SECOND);
        driver.succeed();
        driver.lose_owner(Orderly);
        driver.find_owner();
        driver.wait(2 * SECOND);
        assert_eq!(driver.sent(), again);
    }
}

/// B1010, B1011
#[test]
fn replies_give_an_unknown_client_more_time_only_once_its_pipeline_has_proved_long() {
    let (at_once, steady) = ([&[3900][..], &[0; 300]].concat(), [100; 39]);
    for (gaps, verdict) in [
        (&[3900][..], Err(Broken)),
        (&[2000, 1900], Err(Broken)),
        (&at_once, Err(Broken)),
        (&[1300; 3], Ok(())),
        (&steady, Ok(())),
    ] {
        let mut driver = Driver::asking(&("GET a\n".repeat(gaps.len()) + "INCR a\n"));
        for gap in gaps {
            driver.sent();
            driver.wait(*gap * MOMENT);
            driver.succeed();
        }
        driver.wait(400 * MOMENT);
        driver.settle();
        assert_eq!(driver.conversation.note_owners_silence(), Ok(()));
        driver.wait(100 * MOMENT);
        assert_eq!(driver.conversation.note_owners_silence(), verdict, "{gaps:?}");
    }
}

/// B1011. A client with one time-out sends the same bytes as one that allows each reply 5 s. So a pipeline that is still moving when it
/// would have to be refused, or is still being sent, is let go on.
#[test]
fn a_pipeline_that_flows_and_then_stalls_is_answered_within_one_time_out_unless_it_passes_for_a_load() {
    for (replies, is_sending, is_load) in
        [(20, false, false), (29, false, false), (30, false, true), (20, true, true)]
    {
        let mut driver = Driver::logged_in();
        driver.is_sending = is_sending;
        driver.send(("GET a\n".repeat(replies) + "INCR a\n").as_bytes());
        for _ in 0..replies {
            driver.sent();
            driver.wait(100 * MOMENT);
            driver.succeed();
        }
        let tenths = (0..100).position(|_| {
            driver.wait(100 * MOMENT);
            driver.conversation.note_owners_silence().is_err()
        });
        let counted = tenths.map(|it| it + 1 + if is_load { 0 } else { replies });
        assert_eq!(counted.map(|it| it as u32 * 100 * MOMENT), Some(OWNER_PATIENCE), "{replies}");
    }
}

#[test]
fn a_first_tryagain_stands_only_once_its_flight_has_ended_with_no_effect() {
    for (second, told) in [(None, "-UNKNOWN :1"), (Some(Error::try_again("booting")), "-TRYAGAIN -TRYAGAIN")]
    {
        let mut driver = Driver::asking("GET a\n");
        driver.sent();
        driver.answer(Answer::Encoded { ends: b"-TRYAGAIN whoever says it\r\n", requests: 1, part: b"" });
        driver.wait(40 * MOMENT);
        driver.send(b"INCR b\n");
        driver.wait(200 * MOMENT);
        assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("", "incr"));
        match second {
            Some(error) => driver.fail(error),
            None => driver.succeed(),
        }
        driver.wait(50 * MOMENT);
        assert_eq!(driver.told(), told);
    }
}

/// B1801
#[test]
fn a_scripts_own_error_is_never_reworded() {
    let script = "\nif redis.call('incr', 'n') > 0 then return {err = ARGV[1]} end\n\
                  return redis.call('INCRBY', KEYS[1], ARGV[1])\n";
    let late = "TRYAGAIN the ledger answered so late that the key may have expired first";
    for error in ["REFUSED no", "OOM no", "UNKNOWN no", "LOADING no", "ERR the script is mine", late] {
        let mut driver = Driver::asking("CLIENT SETINFO LIB-NAME redis-py\n");
        driver.told();
        driver.send(array(&["EVAL", script, "1", "key", error]).as_bytes());
        driver.sent();
        driver.answer(Answer::one(Reply::error(error)));
        driver.wait(SECOND);
        assert_eq!(String::from_utf8_lossy(&driver.heard), format!("-{error}\r\n"));
    }
}

/// B2
#[test]
fn a_host_that_stops_outwaits_a_pause_in_a_long_pipeline_that_has_written() {
    let piece = "PING\n".repeat(1000);
    let mut driver = Driver::asking(&format!("INCR a\n{piece}"));
    driver.sent();
    driver.succeed();
    driver.conversation.see_off();
    driver.settle();
    for _ in 0..2 {
        driver.wait(3900 * MOMENT);
        assert!(driver.conversation.readable_bytes(false) > 0);
        driver.send(piece.as_bytes());
    }
    driver.wait(100 * MOMENT);
    assert!(driver.heard.ends_with(b"+PONG\r\n") && driver.told().split(' ').count() == 3001);
    driver.wait(2 * SECOND);
    assert_eq!(driver.conversation.outcome(), Some(Outcome::Close));
}

#[test]
fn with_no_owner_each_request_waits_its_own_time_and_ping_needs_none() {
    let mut driver = Driver::logged_in();
    driver.lose_owner(Orderly);
    driver.send(b"PING\nINCR a\n");
    driver.wait(SECOND);
    driver.send(b"GET a\n");
    driver.wait(PATIENCE - SECOND - MOMENT);
    assert_eq!(driver.told(), "+PONG");
    driver.wait(MOMENT);
    driver.find_owner();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("-TRYAGAIN", "get"));
}

#[test]
fn when_the_secret_has_ended_requests_are_turned_down_for_a_moment_before_the_close() {
    let mut driver = Driver::asking("INCR a\n");
    driver.lose_owner(Orderly);
    driver.fail_search(Error::WrongSecret);
    driver.wait(400 * MOMENT);
    driver.send(b"INCR a\n");
    assert_eq!((driver.told().as_str(), driver.conversation.outcome()), ("-FENCED -FENCED", None));
    driver.wait(100 * MOMENT);
    assert_eq!(driver.conversation.outcome(), Some(Outcome::Close));
}

#[test]
fn a_host_that_stops_closes_with_the_last_reply_or_once_idle_or_at_its_limit() {
    for (requests, millis) in [("PING\n", 200), ("", 2000), ("MULTI\n", 15_000)] {
        let mut driver = Driver::logged_in();
        driver.conversation.see_off();
        driver.send(requests.as_bytes());
        driver.wait(MOMENT * (millis - 1));
        assert!(driver.conversation.outcome().is_none() && !driver.heard.ends_with(b"PONG\r\n"));
        driver.wait(MOMENT);
        assert_eq!(driver.conversation.outcome(), Some(Outcome::Close));
    }
}

#[test]
fn ioredis_is_closed_at_once_unless_it_is_owed_a_reply_or_may_be_within_a_pipeline_or_a_watch() {
    let long = "PING\n".repeat(4 << 10);
    for (requests, millis) in [("PING\n", 0), ("INCR a\n", 1000), (&long[..], 2000), ("MULTI\n", 15_000)] {
        let mut driver = Driver::asking("CLIENT SETINFO LIB-NAME ioredis\n");
        driver.send(requests.as_bytes());
        driver.conversation.see_off();
        driver.settle();
        driver.wait(MOMENT * (millis.max(50) - 50));
        assert!(millis == 0 || driver.conversation.readable_bytes(false) > 0, "{millis}");
        driver.wait(MOMENT * 100);
        assert_eq!(driver.conversation.readable_bytes(false), 0, "{millis}");
    }
}

#[test]
fn node_redis_is_sent_its_last_word_in_one_write_with_its_last_reply() {
    let mut driver = Driver::asking("CLIENT SETINFO LIB-NAME node-redis\nCLIENT SETINFO LIB-VER 5.0.0\n");
    driver.conversation.see_off();
    driver.send(b"PING\n");
    driver.wait(199 * MOMENT);
    driver.conversation.begin_turn(Surroundings { now: driver.around.now + MOMENT, ..driver.around });
    driver.conversation.judge(driver.socket_bytes);
    assert!(driver.conversation.output().starts_with(b"+PONG\r\n-FENCED"));
}

#[test]
fn a_host_that_stops_and_finds_no_owner_hangs_up_only_if_no_write_or_watch_is_at_stake() {
    for (requests, hangs_up) in [("GET a\n", true), ("INCR a\n", false), ("WATCH a\nGET a\n", false)] {
        let mut driver = Driver::asking(requests);
        driver.conversation.see_off();
        driver.lose_owner(Orderly);
        driver.fail_search(Error::try_again("nobody answers"));
        assert_eq!((driver.told().as_str(), driver.conversation.outcome().is_some()), ("", hangs_up));
    }
}

/// B2
#[test]
fn a_host_that_stops_and_has_found_no_owner_does_not_hold_up_a_client_that_is_writing() {
    let mut driver = Driver::asking("INCR a\n");
    driver.conversation.see_off();
    driver.lose_owner(Orderly);
    driver.wait(3 * SECOND);
    driver.fail_search(Error::try_again("nobody answers"));
    for _ in 0..100 {
        assert!(driver.conversation.readable_bytes(false) > 0);
        driver.send(array(&["SET", "k", &"x".repeat(CHUNK_BYTES / 2)]).as_bytes());
    }
}

#[test]
fn a_client_that_takes_no_replies_is_dropped_after_a_minute() {
    let mut driver = Driver::logged_in();
    driver.is_reading = false;
    driver.send(b"PING\n");
    driver.wait(STALL_LIMIT - MOMENT);
    driver.settle();
    assert!(driver.conversation.note_full().is_some());
    driver.wait(MOMENT);
    assert!(driver.conversation.note_full().is_none());
}

#[test]
fn a_client_that_is_writing_its_pipeline_is_not_left_blocked_while_a_slow_owner_has_room_to_fill() {
    let mut driver = Driver::logged_in();
    (driver.is_reading, driver.around.has_room_to_spare) = (false, true);
    driver.send(b"PING\n");
    let request = array(&["SET", "k", &"x".repeat(CHUNK_BYTES / 2)]);
    while driver.conversation.readable_bytes(false) > 0 {
        driver.send(request.as_bytes());
    }
    driver.wait(PATIENCE - MOMENT);
    assert_eq!(driver.conversation.readable_bytes(false), 0);
    driver.wait(MOMENT);
    assert!(driver.conversation.readable_bytes(false) > 0);
}

/// B1804
#[test]
fn redis_py_has_sent_a_whole_pipeline_in_time_however_slow_its_owner() {
    let request = array(&["SET", "k", &"x".repeat(CHUNK_BYTES - 100)]);
    for (count, is_kept) in [(6000, true), (12_000, false)] {
        let mut driver = Driver::asking("CLIENT SETINFO LIB-NAME redis-py\nCLIENT SETINFO LIB-VER 8.1.0\n");
        driver.told();
        let (began, mut left) = (driver.around.now, count);
        while left > 0 {
            assert!(driver.around.now < began + PATIENCE, "it has given up, and sends it all again");
            while left > 0 && driver.conversation.readable_bytes(false) > 0 {
                driver.send(request.as_bytes());
                left -= 1;
            }
            driver.sent();
            driver.succeed();
            driver.wait(100 * MOMENT);
        }
        while driver.conversation.is_owed() {
            assert!(!driver.sent().contains("late"));
            driver.succeed();
        }
        let told = driver.told();
        assert_eq!((told.split(' ').count(), !told.contains("-TRYAGAIN")), (count, is_kept));
        driver.send(b"INCR a\n");
        assert_eq!(driver.sent(), "incr", "its next request runs");
    }
}

/// B1930
#[test]
fn a_host_slows_down_the_releases_of_redis_py_that_do_not_time_their_sending() {
    let (request, count) = (array(&["SET", "k", &"x".repeat(CHUNK_BYTES - 100)]), 12_000);
    for version in ["7.1.0", "8.2.1", "9.0.0"] {
        let mut driver =
            Driver::asking(&format!("CLIENT SETINFO LIB-NAME redis-py\nCLIENT SETINFO LIB-VER {version}\n"));
        driver.told();
        let mut left = count;
        while left > 0 || driver.conversation.is_owed() {
            while left > 0 && driver.conversation.readable_bytes(false) > 0 {
                driver.send(request.as_bytes());
                left -= 1;
            }
            driver.sent();
            driver.succeed();
            driver.wait(100 * MOMENT);
        }
        let told = driver.told();
        assert_eq!((told.split(' ').count(), told.contains("-TRYAGAIN")), (count, false), "{version}");
    }
}

/// B3006. Linux wakes a client whose socket is full once a third of its 4 MiB has gone.
#[test]
fn redis_py_never_waits_five_seconds_for_room_and_is_refused_only_if_its_load_is_too_slow_to_keep() {
    let (request, count, waking) = (array(&["SET", "k", &"x".repeat(4000)]), 6000, 400);
    for (has_room, answers_per_step, is_kept) in [(false, 1, false), (false, 25, true), (true, 1, true)] {
        let mut driver = Driver::asking("CLIENT SETINFO LIB-NAME redis-py\nCLIENT SETINFO LIB-VER 8.2.1\n");
        driver.told();
        (driver.around.has_room, driver.is_sending) = (has_room, true);
        let mut read = Vec::new();
        while read.len() < count || driver.conversation.is_owed() {
            for _ in 0..answers_per_step {
                while read.len() < count && driver.conversation.readable_bytes(false) > 0 {
                    // Now and then the socket is empty, while the next packets are on their way.
                    driver.is_sending = read.len() + 1 < count && read.len() % 30 != 0;
                    driver.send(request.as_bytes());
                    read.push(driver.around.now);
                }
                driver.sent();
                if driver.conversation.has_sent_any() {
                    driver.succeed();
                }
            }
            driver.wait(100 * MOMENT);
        }
        assert!(read.windows(waking).all(|it| it[waking - 1] < it[0] + PATIENCE), "it has given up");
        let told = driver.told();
        assert_eq!((told.split(' ').count(), !told.contains("-TRYAGAIN")), (count, is_kept), "{has_room}");
        assert!(!told.contains("-TRYAGAIN :1"), "nothing runs behind a refusal");
    }
}

/// B3200
#[test]
fn a_blocking_pop_that_has_waited_for_its_turn_takes_nothing_for_a_client_that_has_left() {
    for (requests, waited, sent) in [
        ("BLPOP a 0\n", SECOND, " (late)"),
        ("BLPOP a 0\n", Duration::ZERO, ")"),
        ("LPOP a\n", SECOND, "lpop"),
    ] {
        let mut driver = Driver::logged_in();
        driver.wait(SECOND);
        driver.send_since(requests.as_bytes(), driver.around.now - waited);
        driver.conversation.note_end_of_input();
        let order = driver.sent();
        assert!(order.ends_with(sent) && order.contains("late") == sent.contains("late"), "{order}");
    }
}

/// B3530
#[test]
fn an_owner_that_sits_on_a_blocking_pop_is_told_that_its_client_has_left() {
    for (request, closes, is_told) in
        [("BLPOP a 0\n", true, true), ("BLPOP a 0\n", false, false), ("LPOP a\n", true, false)]
    {
        let mut driver = Driver::asking(request);
        driver.sent();
        if closes {
            driver.conversation.note_end_of_input();
        }
        driver.settle();
        assert!(!driver.conversation.next_card(|| true).unwrap().has_left);
        driver.wait(SECOND);
        assert_eq!(driver.conversation.next_card(|| true).is_some_and(|it| it.has_left), is_told);
        // One that had run already is still answered.
        driver.succeed();
        assert_eq!(driver.told(), ":1");
    }
}

/// B3047
#[test]
fn a_slow_login_is_dropped_once_its_client_has_left_unless_it_has_sent_more() {
    for (rest, closes, waits, is_dropped) in [
        ("", true, SECOND, true),
        ("", true, MOMENT, false),
        ("", false, SECOND, false),
        ("INCR a\n", true, SECOND, false),
    ] {
        let mut driver = Driver::stranger();
        driver.send(format!("AUTH alice secret\n{rest}").as_bytes());
        assert!(driver.conversation.next_search().is_some());
        if closes {
            driver.conversation.note_end_of_input();
        }
        driver.settle();
        driver.wait(waits);
        assert_eq!(driver.conversation.outcome().is_some(), is_dropped);
        assert_eq!(driver.conversation.note_search(Ok(())), !is_dropped);
        assert_eq!(driver.sent(), if rest.is_empty() { "" } else { "incr" });
    }
}

#[test]
fn past_its_share_any_number_of_transactions_is_counted_and_only_an_unfinished_one_is_left_open() {
    let mut driver = Driver::logged_in();
    (driver.is_reading, driver.around.has_room) = (false, false);
    driver.send(b"COMMAND\n");
    driver.send(b"PING\n");
    assert_eq!(driver.conversation.readable_bytes(false), 0);
    driver.wait(2 * SECOND);
    let requests = "GET a\nMULTI\nINCR a\nINCR b\nEXEC\n".repeat(MAX_RUNS) + "MULTI\nINCR a\n";
    for piece in requests.as_bytes().chunks(1000) {
        assert!(driver.conversation.readable_bytes(false) > 0, "the client is not left blocked");
        driver.send(piece);
    }
    assert!(driver.conversation.held_bytes() < 1 << 20);
    (driver.is_reading, driver.around.has_room) = (true, true);
    driver.settle();
    let told = driver.told();
    assert_eq!(told[told.find("-TRYAGAIN").unwrap()..].split(' ').count(), 1 + requests.lines().count());
    driver.send(b"INCR a\nEXEC\nEXEC\n");
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("+QUEUED -EXECABORT -ERR", ""));
}

#[test]
fn a_long_request_or_transaction_is_offered_ahead_under_the_number_of_its_batch() {
    let request = array(&["MSET", "a", &"v".repeat(100_000), "b", "v"]);
    let (start, end) = request.split_at(request.len() - 2);
    for (before, after, commands) in [("", "", 0), ("MULTI\nPING\nINCR a\n", "EXEC\n", 2)] {
        let mut driver = Driver::asking(&(before.to_owned() + start));
        let draft = driver.conversation.draft().unwrap();
        assert_eq!((draft.commands.len(), draft.words.len()), (commands, 4));
        let number = draft.number;
        driver.send((end.to_owned() + after).as_bytes());
        assert_eq!(driver.next_order().map(|order| order.batch.number), number);
    }
}

#[test]
fn a_request_past_a_limit_keeps_its_place_and_its_effect_on_a_transaction() {
    let (long, many) = ("v".repeat((1 << 20) + 1), [["WATCH"].as_slice(), &[""; 200_001]].concat());
    let requests = array(&["SET", "a", &long]) + &array(&many) + "MULTI\nINCR a\nEXEC\n";
    check(&requests, 0, Broken, "-ERR -ERR +OK +QUEUED -EXECABORT", "");
}

#[test]
fn a_last_request_is_answered_after_the_others() {
    check("GET a\nQUIT\nINCR a\n", 1, Orderly, ":1 +OK", "");
    check("GET a\n*x\r\nINCR a\n", 1, Orderly, ":1 -ERR", "");
    let mut driver =
        Driver::asking(&format!("KEELBOX.VOLUMES {}\nmore", keelbox_machine::level::Level::NEWEST));
    assert_eq!(driver.sent(), "Volumes");
    driver.succeed();
    assert_eq!(driver.conversation.outcome(), Some(Outcome::Volumes));
    assert_eq!(driver.conversation.into_unparsed(), b"more");
}

/// B2480. Each of these may be another caller's, who would send again if it had its reply.
#[test]
fn a_host_that_stops_gathers_callers_who_share_a_connection_and_pause_between_calls() {
    let mut driver = Driver::logged_in();
    driver.conversation.see_off();
    driver.wait(MOMENT);
    for _ in 0..15 {
        driver.send(b"PING\n");
        driver.wait(40 * MOMENT);
        assert_eq!(driver.told(), "");
    }
    driver.wait(200 * MOMENT);
    assert_eq!((driver.told().split(' ').count(), driver.conversation.outcome()), (15, Some(Outcome::Close)));
}
