//! Clients that wait, or subscribe.

use super::*;
use crate::{
    batch::{Attempt, Blocked},
    message::Bookmark,
};

impl Driver {
    fn blocked(requests: &str, timeout: Option<Duration>) -> Self {
        let mut driver = Self::asking(requests);
        assert_eq!((driver.attempt().waited, driver.sent().as_str()), (None, ""));
        driver.answer(Answer::Blocked(Blocked { timeout, starts: Vec::new() }));
        driver
    }

    fn attempt(&mut self) -> Attempt {
        let order = self.next_order().unwrap();
        let Kind::Blocking(attempt) = order.batch.kind else { panic!("{:?}", order.batch.kind) };
        assert!(order.terms.may_write);
        attempt
    }
}

#[test]
fn a_wait_outlasts_any_outage_and_what_is_behind_it_is_not_late() {
    let mut driver = Driver::blocked("BLPOP q 0\nINCR a\n", None);
    driver.lose_owner(Broken);
    driver.wait(100 * SECOND);
    driver.settle();
    driver.fail_search(Error::try_again("booting"));
    driver.wait(2 * SECOND);
    driver.find_owner();
    assert_eq!(driver.attempt(), Attempt { waited: Some(102 * SECOND), is_last: false });
    driver.fail(Error::try_again("healing"));
    driver.wait(SECOND);
    driver.attempt();
    driver.succeed();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), (":1", "incr"));
}

#[test]
fn only_an_owner_can_end_a_wait_with_nil() {
    let mut driver = Driver::blocked("BLPOP q 10\n", Some(10 * SECOND));
    driver.wait(10 * SECOND - MOMENT);
    assert_eq!(driver.sent(), "");
    driver.wait(MOMENT);
    assert!(driver.attempt().is_last && driver.told().is_empty());
    driver.fail(Error::try_again("healing"));
    driver.wait(SECOND);
    assert_eq!((driver.told().as_str(), driver.conversation.held_bytes()), ("-TRYAGAIN", 0));
}

#[test]
fn an_attempt_that_a_lost_owner_may_have_run_is_not_made_again() {
    let mut driver = Driver::blocked("BLPOP q 0\n", None);
    driver.answer(Answer::Woken);
    driver.attempt();
    driver.lose_owner(Broken);
    driver.find_owner();
    assert_eq!((driver.told().as_str(), driver.sent().as_str()), ("-UNKNOWN", ""));
}

#[test]
fn a_client_that_leaves_during_an_outage_takes_nothing_after_it() {
    let mut driver = Driver::blocked("BLPOP q 0\nINCR a\n", None);
    driver.answer(Answer::Woken);
    driver.lose_owner(Orderly);
    driver.conversation.note_end_of_input();
    assert_eq!((driver.sent().as_str(), driver.conversation.outcome()), ("", Some(Outcome::Close)));
}

#[test]
fn a_client_that_waits_is_told_if_its_tenant_is_refused() {
    let mut driver = Driver::blocked("BLPOP q 0\n", None);
    driver.lose_owner(Orderly);
    for _ in 0..2 {
        driver.fail_search(Error::Refused("its disk has gone back".into()));
        driver.wait(SECOND);
        driver.settle();
    }
    assert_eq!(driver.told(), "-REFUSED");
}

#[test]
fn a_new_owner_is_first_told_the_subscriptions_that_have_been_confirmed() {
    let mut driver = Driver::asking("SUBSCRIBE a\nPSUBSCRIBE b\n");
    assert_eq!(
        (driver.sent().as_str(), driver.told().as_str()),
        ("subscribeSubscribe, psubscribeSubscribe", "")
    );
    driver.succeed();
    for ending in [Orderly, Broken] {
        driver.lose_owner(ending);
        driver.find_owner();
        assert_eq!(driver.sent(), "subscribeResubscribe, psubscribeSubscribe");
    }
    assert_eq!(driver.told(), "*3 $9 subscribe $1 a :1");
}

/// B851
#[test]
fn a_subscriber_is_closed_after_a_broken_route_whether_or_not_an_owner_is_found() {
    for is_found in [true, false] {
        let mut driver = Driver::asking("SUBSCRIBE a\n");
        driver.sent();
        driver.succeed();
        driver.lose_owner(Broken);
        if is_found {
            driver.find_owner();
        }
        driver.wait(if is_found { SECOND } else { 10 * SECOND });
        driver.told();
        assert_eq!((driver.sent().as_str(), driver.conversation.outcome()), ("", Some(Outcome::Close)));
    }
}

#[test]
fn a_subscription_is_resumed_until_its_end_has_been_confirmed() {
    let mut driver = Driver::asking("SUBSCRIBE a\nUNSUBSCRIBE a\n");
    driver.sent();
    driver.succeed();
    driver.answer(Answer::Bookmark(Bookmark::Through(7)));
    driver.lose_owner(Orderly);
    driver.find_owner();
    assert_eq!(driver.next_order().unwrap().batch.kind, Kind::Resume(Bookmark::Through(7)));
}

#[test]
fn a_message_that_may_have_been_published_is_not_sent_again() {
    check("PUBLISH a 1\n", 0, Broken, "-UNKNOWN", "");
    check("PUBLISH a 1\n", 0, Orderly, "", "publish");
}

/// B1323
#[test]
fn no_unsubscribe_is_confirmed_after_a_gap() {
    // After a close, the second would send its write again.
    for (requests, told) in [("UNSUBSCRIBE a\n", ""), ("UNSUBSCRIBE a\nINCR n\n", "-ERR -UNKNOWN")] {
        let mut driver = Driver::asking("SUBSCRIBE a\n");
        driver.sent();
        driver.succeed();
        driver.told();
        driver.send(requests.as_bytes());
        driver.sent();
        driver.lose_owner(Broken);
        driver.find_owner();
        if !driver.sent().is_empty() {
            driver.succeed();
        }
        driver.wait(SECOND);
        assert_eq!((driver.told().as_str(), driver.conversation.outcome()), (told, Some(Outcome::Close)));
    }
}
