use keelbox_enclave::{HOLD, Strain};

use super::*;
use crate::conversation::backlog::{CROWDED_AGE, QUEUED_AGE};

impl Driver {
    /// Reads on from a socket that has not been empty since the last call, and at once refuses or asks for what it has read.
    fn read_on(&mut self, after: Duration, strain: Option<Strain>, requests: &str) {
        self.around.now += after;
        let it = &mut self.conversation;
        it.begin_turn(self.around);
        strain.into_iter().for_each(|strain| it.note_strain(strain));
        it.note_input(requests.as_bytes(), self.around.now, self.woke);
    }
}

/// A backlog of three writes, `age` apart. Gives what the owner is sent, and what the client is told.
fn backlog(library: &str, strain: Option<Strain>, age: Duration, last: &str) -> (String, String) {
    let mut driver = Driver::asking(&format!("CLIENT SETINFO LIB-NAME {library}\n"));
    assert_eq!(driver.told(), "+OK");
    driver.read_on(MOMENT, strain, "INCR a\n");
    driver.read_on(age - MOMENT, strain, "DECR a\n");
    driver.read_on(MOMENT, strain, last);
    let sent = driver.sent();
    (0..sent.split(' ').count()).for_each(|_| driver.succeed());
    (sent, driver.told())
}

#[test]
fn a_backlog_is_refused_once_it_is_old_and_only_under_strain() {
    let refused = ("incr decr".to_owned(), ":1 :1 -TRYAGAIN".to_owned());
    let served = ("incr decr del".to_owned(), ":1 :1 :1".to_owned());
    assert_eq!(backlog("ioredis", Some(Strain::Crowd), CROWDED_AGE, "DEL a\n"), refused);
    assert_eq!(backlog("ioredis", None, HOLD, "DEL a\n"), served);
    assert_eq!(backlog("ioredis", Some(Strain::Requests), CROWDED_AGE, "DEL a\n"), served);
    assert_eq!(backlog("redis-py", Some(Strain::Crowd), HOLD, "DEL a\n"), served);
    assert_eq!(backlog("redis-py", Some(Strain::Traffic), HOLD, "DEL a\n"), refused);
}

#[test]
fn an_old_transaction_is_refused_whole() {
    let (sent, told) = backlog("ioredis", Some(Strain::Crowd), CROWDED_AGE, "MULTI\nDEL a\nEXEC\n");
    assert_eq!((sent.as_str(), told.as_str()), ("incr decr", ":1 :1 +OK -TRYAGAIN -EXECABORT"));
}

#[test]
fn what_comes_after_the_socket_has_been_empty_is_served() {
    let mut driver = Driver::logged_in();
    driver.read_on(MOMENT, Some(Strain::Crowd), "INCR a\n");
    driver.read_on(CROWDED_AGE, Some(Strain::Crowd), &"DEL a\n".repeat(1000));
    assert_eq!(driver.sent(), "incr");
    driver.read_on(MOMENT, Some(Strain::Crowd), "DECR a\n");
    assert_eq!(driver.sent(), "decr");
}

#[test]
fn a_backlog_that_has_had_all_its_replies_goes_on_with_a_request_that_runs() {
    let mut driver = Driver::logged_in();
    driver.read_on(MOMENT, None, "PING\n");
    let it = &mut driver.conversation;
    let bytes = it.output().len();
    it.note_written(bytes);
    driver.read_on(CROWDED_AGE, Some(Strain::Crowd), "INCR a\nDEL a\n");
    assert_eq!(driver.sent(), "incr");
    driver.succeed();
    assert_eq!(driver.told(), ":1 -TRYAGAIN");
}

/// B3048
#[test]
fn a_backlog_that_is_being_refused_begins_no_flight_until_its_socket_has_been_empty() {
    let mut driver = Driver::logged_in();
    driver.is_sending = true;
    driver.read_on(MOMENT, Some(Strain::Crowd), "PING\n");
    driver.settle();
    for _ in 0..5 {
        driver.read_on(CROWDED_AGE, Some(Strain::Crowd), &array(&["INCR", "n"]).repeat(100));
        driver.settle();
        // The owner would refuse a request so old.
        while !driver.sent().is_empty() {
            driver.fail(Strain::Crowd.into());
        }
    }
    driver.is_sending = false;
    driver.settle();
    driver.wait(SECOND);
    assert!(driver.heard.ends_with(b"\r\n"));
    assert_eq!(driver.told(), format!("+PONG{}", " -TRYAGAIN".repeat(500)));
}

#[test]
fn a_first_reply_that_refuses_for_a_limit_is_neither_unknown_nor_a_cause_to_send_a_write_again() {
    let mut driver = Driver::asking("INCR a\nINCR b\n");
    driver.sent();
    driver.fail(Strain::Requests.into());
    driver.succeed();
    driver.wait(SECOND);
    assert_eq!(driver.told(), "-ERR :1");
    driver.send(b"INCR a\n");
    driver.sent();
    driver.fail(Strain::Requests.into());
    driver.wait(SECOND);
    assert_eq!(driver.told(), "-TRYAGAIN");
}

#[test]
fn only_short_writes_ahead_of_replies_show_an_eager_client() {
    let is_eager = |pieces: &[&str]| {
        let mut driver = Driver::logged_in();
        pieces.iter().for_each(|piece| driver.send(piece.as_bytes()));
        let card = driver.conversation.next_card(|| true);
        assert_eq!(card.is_some_and(|it| it.is_eager), driver.conversation.is_eager());
        driver.conversation.is_eager()
    };
    assert!(is_eager(&["GET a\n"; 3]));
    assert!(!is_eager(&["GET a\nGE", "T a\nGE", "T a\nGE", "T a\n"]));
    assert!(!is_eager(&["GET abc\n".repeat(CHUNK_BYTES / 8).as_str(); 4]));
    assert!(!is_eager(&["PING\n"; 4]));
}

#[test]
fn an_owner_is_told_of_a_pipeline_even_if_it_is_sent_only_the_first_request() {
    for (library, rest, pipelines) in
        [("ioredis", "", false), ("ioredis", "DEL a\n", true), ("redis-py", "DEL a\n", false)]
    {
        let mut driver = Driver::asking(&format!("CLIENT SETINFO LIB-NAME {library}\n"));
        driver.conversation.next_card(|| true);
        driver.conversation.note_strain(Strain::Crowd);
        let came = driver.around.now;
        driver.around.now += CROWDED_AGE;
        driver.send_since(format!("INCR a\n{rest}").as_bytes(), came);
        assert_eq!(driver.conversation.next_card(|| true).is_some_and(|it| it.pipelines), pipelines);
        let resends = library == "redis-py";
        assert_eq!(driver.sent(), if resends { "incr del" } else { "incr" });
    }
}

/// Requests that are refused unread get the same replies as those that are parsed, wherever the input is cut.
#[test]
fn an_old_backlog_is_refused_request_by_request_and_keeps_its_transactions_and_scripts() {
    let plain = array(&["SET", "key", "*1\r\n$4\r\nPING\r\n"]).repeat(3) + &array(&["DBSIZE"]);
    let others =
        [&["PING"][..], &["MULTI"], &["INCR", "n"], &["EXEC"], &["EVAL", "return 1", "0"], &["NOSUCH"]];
    let backlog = [plain.clone(), others.map(array).concat(), plain].concat();
    for piece_bytes in [1, 2, 3, 7, 20, 50, backlog.len()] {
        let mut driver = Driver::logged_in();
        driver.conversation.note_strain(Strain::Crowd);
        let came = driver.around.now;
        driver.around.now += CROWDED_AGE;
        for piece in backlog.as_bytes().chunks(piece_bytes) {
            driver.send_since(piece, came);
        }
        assert_eq!(driver.sent(), "set", "a flight's first request runs");
        driver.succeed();
        let refused = |count| vec!["-TRYAGAIN"; count].join(" ");
        let told = format!(":1 {} +PONG +OK -TRYAGAIN -EXECABORT -TRYAGAIN -ERR {}", refused(3), refused(4));
        assert_eq!(driver.told(), told, "{piece_bytes}");
        assert!(driver.conversation.scripts.bytes > 0);
    }
}

#[test]
fn an_eager_client_is_refused_once_its_requests_queue_beyond_a_relay_whose_owner_is_crowded() {
    for (is_strained, is_answering) in [(false, true), (true, false), (true, true)] {
        let mut driver = Driver::logged_in();
        (0..4).for_each(|_| driver.send(b"INCR n\n"));
        assert_eq!(driver.sent(), "incr incr incr incr");
        driver.wait(QUEUED_AGE);
        if is_strained {
            driver.answer(Answer::Strained(Strain::Crowd));
        }
        if is_answering {
            driver.succeed();
        }
        driver.send(b"INCR n\n");
        assert_eq!(driver.sent(), if is_strained && is_answering { "" } else { "incr" });
    }
}

/// B2800: a run's status rests on this count, if its program leaves replies unread.
#[test]
fn a_write_that_is_refused_for_its_age_counts_as_failed() {
    let (write, read) = (array(&["INCR", "n"]), array(&["GET", "n"]));
    let transaction = [array(&["MULTI"]), write.clone(), array(&["EXEC"])].concat();
    for (last, failed_writes) in
        [(write.repeat(3), 3), (read, 0), ("INCR n\n".into(), 1), ("GET n\n".into(), 0), (transaction, 1)]
    {
        let mut driver = Driver::logged_in();
        driver.read_on(MOMENT, Some(Strain::Crowd), "INCR a\nDECR a\n");
        driver.read_on(CROWDED_AGE, Some(Strain::Crowd), &last);
        assert_eq!(driver.sent(), "incr decr");
        (0..2).for_each(|_| driver.succeed());
        assert!(driver.told().contains("-TRYAGAIN"), "{last}");
        assert_eq!(driver.conversation.failed_writes, failed_writes, "{last}");
    }
}
