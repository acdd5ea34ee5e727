//! Plays a client and a succession of owners against a conversation, with every choice taken from a string of bytes.
//!
//! It panics unless each request gets one true reply, in order: a write takes effect at most once, and exactly as it was
//! told; none does so after its reply; and no transaction runs without a `WATCH` that its client has made.

use std::{collections::VecDeque, time::Duration};

use keelbox_enclave::{Error, PATIENCE};
use tokio::time::Instant;

use super::{Conversation, Ending, Surroundings};
use crate::{
    batch::{Answer, Kind, Order, Watches},
    commands::Command,
    parser::integer,
    reply::{Dialect, Reply},
};

/// Drives a conversation by hand, on a clock of its own.
pub struct Driver {
    pub conversation: Conversation,
    pub around: Surroundings,
    pub woke: Instant,
    pub is_reading: bool,
    /// The client has more to send, so its socket is never found empty.
    pub is_sending: bool,
    pub heard: Vec<u8>,
    pub socket_bytes: u64,
}

impl Driver {
    pub fn stranger() -> Self {
        let now = Instant::now();
        let around = Surroundings { now, has_room: true, has_room_to_spare: false };
        let conversation = Conversation::new(1, now, now);
        Self {
            conversation,
            around,
            woke: now,
            is_reading: true,
            is_sending: false,
            heard: Vec::new(),
            socket_bytes: 0,
        }
    }

    pub fn logged_in() -> Self {
        let mut driver = Self::stranger();
        driver.send(b"AUTH alice secret\n");
        driver.find_owner();
        assert_eq!(std::mem::take(&mut driver.heard), b"+OK\r\n");
        driver
    }

    /// Takes turns until nothing happens.
    pub fn settle(&mut self) {
        let it = &mut self.conversation;
        loop {
            let mut has_moved = it.begin_turn(self.around);
            if it.readable_bytes(false) > 0 && !self.is_sending {
                it.note_silence();
            }
            has_moved |= it.judge(self.socket_bytes) | it.judge_starving(|| false);
            match it.output().to_vec() {
                output if output.is_empty() => it.note_flushed(),
                output if self.is_reading => {
                    it.note_written(output.len());
                    self.heard.extend(output);
                    has_moved = true;
                }
                _ => has_moved |= it.note_full() == Some(true),
            }
            if !has_moved {
                return;
            }
        }
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.send_since(bytes, self.around.now);
    }

    /// The bytes may have lain in the socket since then.
    pub fn send_since(&mut self, bytes: &[u8], earliest: Instant) {
        self.socket_bytes += bytes.len() as u64;
        self.conversation.begin_turn(self.around);
        self.conversation.note_input(bytes, earliest, self.woke);
        self.settle();
    }

    /// It wakes the conversation only when that has asked.
    pub fn wait(&mut self, time: Duration) {
        let end = self.around.now + time;
        while let Some(next) = self.conversation.next_turn().filter(|next| *next <= end) {
            self.around.now = next;
            self.settle();
        }
        self.around.now = end;
    }

    /// The host stands still for longer than a client waits. Returns when that began.
    pub fn pause(&mut self) -> Instant {
        self.woke = self.around.now + 2 * PATIENCE;
        std::mem::replace(&mut self.around.now, self.woke)
    }

    pub fn next_order(&mut self) -> Option<Order> {
        self.settle();
        self.conversation.next_order(|| self.woke)
    }

    pub fn answer(&mut self, answer: Answer) {
        self.settle();
        self.conversation.note_answer(answer).expect("it was asked for");
        self.settle();
    }

    pub fn lose_owner(&mut self, ending: Ending) {
        self.settle();
        self.conversation.lose_owner(ending);
        self.settle();
    }

    pub fn find_owner(&mut self) {
        self.settle();
        assert!(self.conversation.next_search().is_some() && self.conversation.note_search(Ok(())));
        self.settle();
    }
}

/// One owner's side of the connection. Each write and read names a number, which its reply repeats.
#[derive(Default)]
struct Owner {
    orders: VecDeque<Order>,
    /// Each is for one request.
    answers: VecDeque<Result<Reply, Error>>,
    /// How much of the first has been sent.
    sent_bytes: usize,
    watches: Watches,
}

impl Owner {
    /// Runs one request. `applied` has each write, and whether a `WATCH` guarded it.
    fn step(&mut self, applied: &mut Vec<(usize, bool)>, now: Instant) {
        let Some(Order { batch, done, deadline, terms, .. }) = self.orders.front_mut() else { return };
        let range = *done..*done + 1;
        let commands = batch.commands_of(range.clone());
        let number = |command: &Command| command.keys().find_map(|key| integer(key)).expect("it names one");
        let mut apply = |is_guarded| {
            applied.extend(
                commands.iter().filter(|it| it.may_write()).map(|it| (number(it) as usize, is_guarded)),
            )
        };
        self.answers.push_back(match batch.kind {
            _ if batch.may_write(range) && !(terms.may_write && now < *deadline) => {
                Err(Error::try_again("late"))
            }
            Kind::Watch(_) if commands[0].keys().count() > 1 => Err(Error::try_again("it fails")),
            Kind::Watch(number) => {
                self.watches = Watches { number, count: 1 };
                Ok(Reply::OK)
            }
            Kind::Exec(watches) if watches.count > 0 && watches != self.watches => Ok(Reply::Aborted),
            Kind::Exec(watches) => {
                apply(watches.count > 0);
                Ok(Reply::Array(Vec::new()))
            }
            Kind::Commands if commands[0].may_write() => {
                apply(false);
                Ok(Reply::Integer(number(&commands[0])))
            }
            Kind::Commands => Ok(Reply::Array(vec![Reply::string(number(&commands[0]).to_string())])),
            _ => Ok(Reply::OK),
        });
        *done += 1;
        self.orders.pop_front_if(|order| order.done == order.batch.requests());
    }
}

#[derive(Default)]
struct Client {
    /// Each request's words, and what has yet to be sent of them.
    requests: Vec<String>,
    unsent: VecDeque<u8>,
}

impl Client {
    fn ask(&mut self, choice: u8) {
        let number = self.requests.len();
        let requests: &[&str] = match choice % 10 {
            0..3 => &["INCR #"],
            3 | 4 => &["GET #"],
            5 => &["MULTI", "INCR #", "GET #", "INCR #", "EXEC"],
            6 => &["WATCH k", "GET #", "MULTI", "INCR #", "EXEC"],
            7 => &["WATCH k fails", "MULTI", "INCR #", "EXEC"],
            8 => &["MULTI", "INCR #", "NONSENSE", "EXEC"],
            _ => &["MULTI", "INCR #", "DISCARD"],
        };
        for (number, request) in (number..).zip(requests) {
            let request = request.replace('#', &number.to_string());
            let words = request.split(' ').map(|word| Reply::string(word.to_owned()));
            self.unsent.extend(Reply::Array(words.collect()).encode(Dialect::Resp2));
            self.requests.push(request);
        }
    }

    fn judge(&self, heard: &[u8], applied: &[(usize, bool)]) {
        assert!(applied.is_sorted_by(|a, b| a.0 < b.0), "a write ran twice or out of order: {applied:?}");
        let heard = str::from_utf8(heard).expect("it is text").replace("*1\r\n$", "*").replace("\r\n", "\n");
        let mut lines = heard.lines();
        let (mut queue, mut must_fail, mut is_watching) = (None::<Vec<usize>>, false, false);
        for (number, request) in self.requests.iter().enumerate() {
            let mut reply = lines.next().expect("each request has a reply");
            if request.starts_with("GET") && reply.starts_with('*') {
                reply = lines.next().expect("a reply is whole");
                assert_eq!(reply, number.to_string());
            }
            let writes = match (request.split(' ').next(), &mut queue) {
                (Some("INCR"), None) => vec![number],
                (Some("EXEC" | "DISCARD"), _) => queue.take().expect("it follows a MULTI"),
                (name, queued) => {
                    must_fail |= reply.starts_with('-') && (queued.is_some() || name == Some("WATCH"));
                    is_watching |= name == Some("WATCH");
                    queued
                        .iter_mut()
                        .for_each(|queued| queued.extend((name == Some("INCR")).then_some(number)));
                    if name == Some("MULTI") {
                        assert_eq!(reply, "+OK");
                        queue = Some(Vec::new());
                    }
                    continue;
                }
            };
            let found = Vec::from_iter(applied.iter().filter(|(number, _)| writes.contains(number)));
            let has_succeeded = reply == "*0" || reply == format!(":{number}");
            let is_true = match found.len() {
                0 => !has_succeeded,
                count => {
                    count == writes.len() && !must_fail && (has_succeeded || reply.starts_with("-UNKNOWN"))
                }
            };
            assert!(is_true, "{request} at {number} got {reply}, with {found:?} applied");
            assert!(found.iter().all(|(_, was_guarded)| *was_guarded == is_watching), "a WATCH was lost");
            (must_fail, is_watching) = (false, false);
        }
        assert_eq!(lines.next(), None);
    }
}

struct Play {
    driver: Driver,
    client: Client,
    owner: Owner,
    applied: Vec<(usize, bool)>,
}

impl Play {
    fn send(&mut self, bytes: usize, is_stale: bool) {
        let bytes = Vec::from_iter(self.client.unsent.drain(..bytes.min(self.client.unsent.len())));
        if !bytes.is_empty() {
            let earliest = if is_stale { self.driver.pause() } else { self.driver.around.now };
            self.driver.send_since(&bytes, earliest);
        }
    }

    fn order(&mut self, batches: usize) {
        self.owner.orders.extend(std::iter::from_fn(|| self.driver.next_order()).take(batches));
    }

    fn run(&mut self, requests: usize) {
        (0..requests).for_each(|_| self.owner.step(&mut self.applied, self.driver.around.now));
    }

    /// Passes one answer on as it is, or encoded, or passes a piece of it on.
    fn hear(&mut self, choice: usize) {
        let Some(answer) = self.owner.answers.pop_front() else { return };
        let sent_bytes = std::mem::take(&mut self.owner.sent_bytes);
        match answer {
            Err(error) => self.driver.answer(Answer::Failed { error, requests: 1 }),
            Ok(reply) if sent_bytes == 0 && choice.is_multiple_of(3) => {
                self.driver.answer(Answer::one(reply))
            }
            Ok(reply) => {
                let rest = reply.clone().encode(Dialect::Resp2).slice(sent_bytes..);
                // A reply that is slow is passed on in pieces, and its owner's loss then ends the connection.
                let since = self.driver.conversation.waiting_since().expect("it was asked for");
                let is_prompt = self.driver.around.now <= since + PATIENCE / 2;
                if choice % 3 == 1 && rest.len() > 5 && is_prompt {
                    self.owner.answers.push_front(Ok(reply));
                    self.owner.sent_bytes = sent_bytes + 3;
                    return self.driver.answer(Answer::Encoded { ends: &[], requests: 0, part: &rest[..3] });
                }
                self.driver.answer(Answer::Encoded { ends: &rest, requests: 1, part: &[] });
            }
        }
    }

    /// An owner that is only out of reach goes on at the end of the `outage`.
    fn lose(&mut self, ending: Ending, outage: Duration) {
        self.driver.lose_owner(ending);
        self.driver.wait(outage);
        if ending == Ending::Broken {
            let (before, it) = (self.applied.len(), &self.driver.conversation);
            let unanswered = it.asked.front().map_or(it.requests, |it| it.batch.number + it.done as u64);
            self.run(self.client.requests.len());
            // The conversation counts the login too.
            assert!(
                self.applied[before..].iter().all(|it| 1 + it.0 as u64 >= unanswered),
                "a write ran after its reply"
            );
        }
        self.owner = Owner::default();
        self.driver.find_owner();
    }

    fn hear_all(&mut self) {
        (0..self.owner.answers.len()).for_each(|_| self.hear(0));
    }
}

pub fn check(choices: &[u8]) {
    let (client, owner) = Default::default();
    let mut play = Play { driver: Driver::logged_in(), client, owner, applied: Vec::new() };
    for pair in choices.chunks_exact(2) {
        let (amount, time) = (usize::from(pair[1]), Duration::from_millis(20) * pair[1].into());
        match pair[0] % 32 {
            0..5 => play.client.ask(pair[1]),
            kind @ 5..11 => play.send(amount, kind == 5 && amount % 4 == 0),
            11..17 => play.order(amount % 8),
            17..23 => play.run(amount % 8),
            23..29 => (0..amount % 8).for_each(|more| play.hear(amount / 8 + more)),
            29 => play.driver.wait(time),
            30 => play.lose(Ending::Broken, time),
            _ => {
                play.hear_all();
                play.lose(Ending::Orderly, time);
            }
        }
    }
    play.send(usize::MAX, false);
    for _ in 0..play.client.requests.len() {
        play.order(usize::MAX);
        play.run(play.owner.orders.len());
        play.hear_all();
    }
    play.driver.wait(PATIENCE);
    assert_eq!(play.driver.conversation.held_bytes(), 0);
    play.client.judge(&play.driver.heard, &play.applied);
}
