use super::*;

/// One key, and a clock.
struct History(Oracle, Tick);

impl History {
    fn new() -> Self {
        let mut oracle = Oracle::new(0, false);
        oracle.add_key();
        Self(oracle, 100)
    }

    fn send(&mut self, connection: Tick) -> Sent {
        self.1 += 2;
        Sent { tick: self.1, connection }
    }

    fn write(&mut self, connection: Tick) -> Sent {
        let sent = self.send(connection);
        self.0.write_sent(0, sent, sent.tick);
        sent
    }

    fn end(&mut self, write: Sent, fate: Fate) -> bool {
        self.0.write_ended(0, write, fate, self.1 + 1).is_ok()
    }

    fn whole_write(&mut self, connection: Tick, fate: Fate) -> Content {
        let write = self.write(connection);
        assert!(self.end(write, fate));
        write.tick
    }

    fn read(&mut self, connection: Tick) -> Sent {
        let sent = self.send(connection);
        self.0.read_sent(0, sent);
        sent
    }

    fn returns(&mut self, read: Sent, content: Content) -> bool {
        self.0.read_ended(0, read, Some(content), self.1 + 1).is_ok()
    }

    fn may_read(&mut self, content: Content) -> bool {
        let read = self.read(99);
        self.returns(read, content)
    }
}

#[test]
fn lost_stale_and_refused_writes_are_caught() {
    let mut history = History::new();
    assert!(history.may_read(ABSENT));
    let [old, new, refused] =
        [Fate::Applied, Fate::Applied, Fate::NotApplied].map(|fate| history.whole_write(1, fate));
    assert!(![ABSENT, EARLIER, old, refused].into_iter().any(|content| history.may_read(content)));
    assert!(history.may_read(new));
    assert!(history.0.doubts.is_empty());
}

#[test]
fn an_unknown_write_may_land_late_but_cannot_go_away_again() {
    let mut history = History::new();
    let old = history.whole_write(1, Fate::Applied);
    let unknown = history.whole_write(1, Fate::Unknown);
    assert!(history.may_read(old));
    let newer = history.whole_write(2, Fate::Applied);
    assert!(history.may_read(newer));
    assert!(history.may_read(unknown));
    assert!(!history.may_read(old));
}

#[test]
fn writes_overlap_only_across_connections() {
    for (second_connection, first_may_win) in [(1, false), (2, true)] {
        let mut history = History::new();
        let (first, second) = (history.write(1), history.write(second_connection));
        assert!(history.end(first, Fate::Applied) && history.end(second, Fate::Applied));
        assert_eq!(history.may_read(first.tick), first_may_win);
    }
}

#[test]
fn a_slow_read_may_return_what_was_there_when_it_was_sent() {
    let mut history = History::new();
    let old = history.whole_write(1, Fate::Applied);
    let read = history.read(2);
    history.whole_write(1, Fate::Applied);
    history.whole_write(1, Fate::Applied);
    assert!(history.returns(read, old));
    assert!(!history.may_read(old));
}

#[test]
fn a_pipelined_read_sees_the_write_before_it_and_not_the_one_after() {
    for (index, is_right) in [false, true, false].into_iter().enumerate() {
        let mut history = History::new();
        let (before, read, after) = (history.write(1), history.read(1), history.write(1));
        assert!(history.end(before, Fate::Applied));
        assert_eq!(history.returns(read, [ABSENT, before.tick, after.tick][index]), is_right);
    }
}

#[test]
fn a_write_that_was_read_cannot_be_refused() {
    let mut history = History::new();
    let write = history.write(1);
    assert!(history.may_read(write.tick));
    assert!(!history.end(write, Fate::NotApplied));
}

#[test]
fn keys_keep_their_contents_across_pages() {
    let mut oracle = Oracle::new(PAGE_KEYS + 1, false);
    for expected in PAGE_KEYS + 1..2 * PAGE_KEYS + 2 {
        assert_eq!(oracle.add_key(), expected);
    }
    let sent = Sent { tick: 10, connection: 5 };
    for key in 0..oracle.keys() {
        oracle.read_sent(key, sent);
        let content = if key <= PAGE_KEYS { EARLIER } else { ABSENT };
        assert_eq!(oracle.read_ended(key, sent, Some(content), 11), Ok(()));
    }
}
