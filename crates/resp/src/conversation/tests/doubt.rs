//! Requests that a lost owner may have run, when owners keep dockets.

use keelbox_chain::Era;
use keelbox_enclave::docket::History;

use super::*;
use crate::batch::{Footing, Preview};

impl Driver {
    fn give_footing(&mut self, era: u64, date: u64) {
        let history = History { era: Era(era), ..History::default() };
        self.answer(Answer::Footing(Some(Footing { history, date, is_far: true })));
    }

    /// The number, the first unsettled number, the date and the doubt of each batch that the owner is sent now.
    fn envelopes(&mut self) -> Vec<(u64, u64, u64, bool)> {
        let envelopes = std::iter::from_fn(|| self.next_order()).map(|order| order.envelope.unwrap());
        envelopes.map(|it| (it.number, it.settled, it.date, it.is_in_doubt)).collect()
    }

    /// It has sent these in one batch, lost that owner, and found another.
    fn doubting(requests: &str) -> Self {
        let mut driver = Self::asking(requests);
        driver.give_footing(0, 100);
        assert_eq!(driver.envelopes(), [(0, 0, 100, false)]);
        driver.lose_owner(Broken);
        driver.find_owner();
        assert_eq!((driver.sent(), driver.told()), Default::default());
        driver
    }
}

#[test]
fn a_request_in_doubt_keeps_its_number_and_its_date_until_it_has_a_reply() {
    let mut driver = Driver::doubting("INCR a\nINCR b\n");
    driver.send(b"INCR c\n");
    driver.give_footing(0, 101);
    assert_eq!(driver.envelopes(), [(0, 0, 100, true), (2, 0, 101, false)]);
    driver.answer(Answer::one(Reply::Integer(1)));
    driver.lose_owner(Orderly);
    driver.find_owner();
    driver.give_footing(0, 90);
    assert_eq!(driver.envelopes(), [(1, 1, 100, true), (3, 1, 101, false)]);
    (0..2).for_each(|_| driver.answer(Answer::Failed { error: Error::try_again("full"), requests: 1 }));
    assert_eq!(driver.told(), ":1 -UNKNOWN -TRYAGAIN");
}

#[test]
fn a_preview_is_shown_only_for_its_own_request_and_tag() {
    let mut driver = Driver::asking("GET a\nGET b\nGET c\nINCR a\n");
    driver.give_footing(0, 100);
    assert_eq!(driver.envelopes().len(), 1);
    for (number, reply) in [(0, ":10\r\n"), (1, ":11\r\n")] {
        driver.answer(Answer::Preview(Preview { number, tag: [1; 8], reply: reply.into() }));
    }
    driver.lose_owner(Broken);
    driver.find_owner();
    driver.give_footing(0, 100);
    assert_eq!((driver.envelopes().len(), driver.told().as_str()), (1, ""));
    [[1; 8], [2; 8], [1; 8]].into_iter().for_each(|tag| driver.answer(Answer::Previewed(tag)));
    driver.answer(Answer::one(Reply::Integer(1)));
    assert_eq!(driver.told(), ":10 -FENCED -FENCED :1");
    assert_eq!(driver.conversation.numbering.previews_bytes, 0);
}

/// B2442
#[test]
fn only_a_refusal_that_the_docket_bears_out_ends_a_doubt() {
    let (mut driver, strain) = (Driver::doubting("INCR a\nINCR b\n"), keelbox_enclave::Strain::Requests);
    driver.give_footing(0, 100);
    assert_eq!(driver.envelopes().len(), 1);
    driver.answer(Answer::Failed { error: strain.into(), requests: 1 });
    driver.answer(Answer::Refused { strain, requests: 1 });
    assert_eq!(driver.told(), "-UNKNOWN -TRYAGAIN");
}

#[test]
fn no_request_in_doubt_goes_to_another_history_or_to_an_owner_with_no_docket() {
    for has_docket in [false, true] {
        let mut driver = Driver::doubting("GET a\nINCR a\nGET a\n");
        if has_docket {
            driver.give_footing(1, 100)
        } else {
            driver.answer(Answer::Footing(None))
        }
        assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("-FENCED -UNKNOWN", "get"));
    }
}

#[test]
fn a_write_that_went_with_no_envelope_is_never_sent_again() {
    let mut driver = Driver::asking("INCR a\n");
    assert_eq!(driver.sent(), "incr");
    driver.give_footing(0, 100);
    driver.send(b"INCR b\n");
    assert_eq!(driver.envelopes(), [(0, 0, 100, false)]);
    driver.lose_owner(Broken);
    driver.find_owner();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("-UNKNOWN -UNKNOWN", ""));
}

#[test]
fn a_pop_in_doubt_is_not_sent_again_for_a_client_that_has_gone() {
    let mut driver = Driver::asking("BLPOP list 0\n");
    driver.give_footing(0, 100);
    assert_eq!(driver.envelopes().len(), 1);
    driver.lose_owner(Broken);
    driver.conversation.note_end_of_input();
    driver.find_owner();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("-UNKNOWN", ""));
}

/// B3125
#[test]
fn no_more_writes_are_under_way_than_a_docket_has_room_to_answer() {
    use keelbox_enclave::docket::{Kept, MAX_SESSION_BYTES};

    let mut driver = Driver::asking(&"INCR a\n".repeat(40_000));
    driver.give_footing(0, 100);
    let mut answered = 0;
    while driver.conversation.is_owed() {
        for order in Vec::from_iter(std::iter::from_fn(|| driver.next_order())) {
            let unsettled =
                order.envelope.map(|it| it.number - it.settled).unwrap() as usize + order.batch.requests();
            assert!(
                unsettled * (size_of::<Kept>() + format!(":{}\r\n", i64::MAX).len()) <= MAX_SESSION_BYTES
            );
            (0..order.batch.requests()).for_each(|_| driver.succeed());
            answered += order.batch.requests();
        }
    }
    assert_eq!(answered, 40_000);
}
