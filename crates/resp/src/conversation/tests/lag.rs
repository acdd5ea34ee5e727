//! Long requests that the conversation itself keeps waiting.

use super::*;
use crate::batch::Order;

const STEP: Duration = Duration::from_millis(50);

fn client_of(library: &str) -> Driver {
    Driver::asking(&format!("CLIENT SETINFO LIB-NAME {library}\n"))
}

/// The way to the owner takes `rate` bytes a second, and the sockets hold `buffered` bytes. Gives the write's order, and when
/// its client had sent all and so began to time it.
fn push(mut driver: Driver, mebibytes: usize, rate: usize, buffered: usize) -> (Driver, Order, Instant) {
    let value = "x".repeat(1 << 16);
    let words = Vec::from_iter(["RPUSH", "list"].into_iter().chain(vec![&value[..]; 16 * mebibytes]));
    let (request, mut read, mut forwarded, mut sent) = (array(&words), 0, 0, None);
    loop {
        while read < request.len() && driver.conversation.readable_bytes(read > forwarded) > 0 {
            sent = sent.or((read + buffered >= request.len()).then_some(driver.around.now));
            let piece = &request.as_bytes()[read..request.len().min(read + CHUNK_BYTES)];
            driver.conversation.note_input(piece, driver.around.now, driver.woke);
            read += piece.len();
            // Now and then the socket is empty, while the next packets are on their way.
            if read % (1 << 20) == 0 && driver.conversation.readable_bytes(read > forwarded) > 0 {
                driver.conversation.note_silence();
            }
        }
        if let Some(order) = driver.conversation.next_order(|| driver.woke) {
            return (driver, order, sent.unwrap());
        }
        driver.around.now += STEP;
        driver.conversation.begin_turn(driver.around);
        forwarded += rate / 20;
    }
}

/// B3400
#[test]
fn a_long_write_on_a_slow_way_is_due_within_four_seconds_of_its_clients_last_byte() {
    for library in ["redis-py", "go-redis", "unknown"] {
        for (mebibytes, rate) in
            [(3, 500_000), (3, 1_000_000), (20, 500_000), (20, 3_000_000), (40, 6_000_000)]
        {
            let (driver, order, sent) = push(client_of(library), mebibytes, rate, 9 << 20);
            let (due, read) = (order.deadline - sent, driver.around.now - sent);
            assert!(due <= PATIENCE && read < PATIENCE, "{library} {mebibytes} {rate}: {due:?} {read:?}");
        }
    }
}

#[test]
fn a_way_that_keeps_moving_carries_a_write_of_any_length() {
    let (driver, order, _) = push(client_of("redis-py"), 60, 6_000_000, 9 << 20);
    assert!(order.terms.may_write && order.deadline > driver.around.now + 2 * SECOND);
}

/// B3411
#[test]
fn connects_small_sockets_leave_a_long_write_time_on_a_way_of_16_mbit() {
    let mut driver = client_of("redis-py");
    driver.conversation.habitat = Habitat::Outpost;
    let (driver, order, sent) = push(driver, 12, 2_000_000, (4 << 20) + OUTPOSTS_UNREAD_BYTES);
    assert!(order.deadline > driver.around.now + 3 * SECOND / 2 && order.deadline <= sent + PATIENCE);
}

/// B3401
#[test]
fn a_hold_keeps_no_client_from_sending_until_it_gives_up() {
    let pipeline = array(&["SET", "k", &"x".repeat(4000)]).repeat(4);
    for (library, patience, sent) in
        [("redis-py", 2 * SECOND, ""), ("go-redis", PATIENCE, "set set set set (late)")]
    {
        let mut driver = Driver::asking(&format!("CLIENT SETINFO LIB-NAME {library}\n"));
        (driver.conversation.habitat, driver.is_sending) = (Habitat::Outpost, true);
        driver.send(pipeline.as_bytes());
        driver.conversation.hold(true);
        assert_eq!((driver.conversation.readable_bytes(false), driver.sent().as_str()), (0, ""));
        driver.wait(patience);
        assert_eq!(driver.sent(), sent);
        assert!(driver.conversation.readable_bytes(false) > 0, "{library}");
    }
}
