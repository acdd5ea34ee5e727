//! Plays a client and a succession of owners against a transcript, with every choice taken from a string of bytes.
//!
//! It panics unless each request gets one true reply, in order: a write takes effect at most once, and exactly as it was
//! told; and no transaction runs without a `WATCH` that its client has made.

use std::collections::VecDeque;

use bytes::{Buf, BytesMut};

use super::*;
use crate::{
    commands::about::Profile,
    parser::{Limits, Request},
    reply::Dialect,
};

pub fn transcript() -> Transcript {
    let (name, secret) = ("alice".parse().expect("it is a name"), "secret".into());
    let settings = Settings { name, secret, dialect: Dialect::Resp2, profile: Profile::new(1) };
    Transcript::new(settings, Unfinished::default(), FirstReply::given(), b"", Instant::now())
}

/// That of input which has just been read, and may have waited through a pause.
pub fn arrival(is_stale: bool) -> Arrival {
    let now = Instant::now();
    Arrival { since: now, earliest: if is_stale { now - crate::flight::PATIENCE } else { now } }
}

/// One owner's connection. Each write and read names a number, which its reply repeats.
#[derive(Default)]
struct Owner {
    parser: Parser,
    input: BytesMut,
    output: BytesMut,
    queue: Option<Vec<usize>>,
    is_doomed: bool,
    is_watching: bool,
    is_watch_broken: bool,
    is_fenced: bool,
}

impl Owner {
    /// Runs one request, if a whole one has come. `applied` has each write, and whether a `WATCH` guarded it.
    fn step(&mut self, applied: &mut Vec<(usize, bool)>) -> bool {
        let mut rest = &self.input[..];
        let parsed = self.parser.next(&mut rest, &Limits::AFTER_AUTH).expect("a relay sends only requests");
        self.input.advance(self.input.len() - rest.len());
        let Some(Request::Words(words)) = parsed else { return false };
        let words = Vec::from_iter(words.iter().map(|word| str::from_utf8(word).expect("it is text")));
        let reply = self.run(&words, applied);
        self.output.extend_from_slice(format!("{reply}\r\n").as_bytes());
        true
    }

    fn run(&mut self, words: &[&str], applied: &mut Vec<(usize, bool)>) -> String {
        let number = words.get(1).and_then(|word| word.parse().ok());
        match (words, &mut self.queue) {
            (["INCR" | "GET", _], Some(queue)) => {
                queue.extend(number.filter(|_| words[0] == "INCR"));
                return "+QUEUED".into();
            }
            (["INCR" | "GET", _], None) if self.is_fenced => return "-FENCED gone".into(),
            (["INCR", text], None) => {
                applied.extend(number.map(|number| (number, false)));
                return format!(":{text}");
            }
            (["GET", text], None) => return format!("*1\r\n${}\r\n{text}", text.len()),
            (["MULTI"], None) => self.queue = Some(Vec::new()),
            (["WATCH", _], None) => self.is_watching = true,
            (["KEELBOX.STALEWATCH"], None) => self.is_watch_broken = true,
            (["EXEC" | "DISCARD", ..] | ["KEELBOX.REFUSE", "exec", _], Some(queue)) => {
                let reply = match words[0] {
                    "DISCARD" => "+OK",
                    "KEELBOX.REFUSE" => "-TRYAGAIN late",
                    _ if self.is_doomed => "-EXECABORT",
                    _ if self.is_watch_broken => "*-1",
                    _ if self.is_fenced => "-FENCED gone",
                    _ => {
                        applied.extend(queue.iter().map(|number| (*number, self.is_watching)));
                        "*0"
                    }
                };
                (self.queue, self.is_doomed, self.is_watching, self.is_watch_broken) = Default::default();
                return reply.into();
            }
            (_, queue) => {
                self.is_doomed |= queue.is_some();
                self.is_watch_broken |= matches!(words, ["KEELBOX.REFUSE", "watch", _] | ["WATCH", _, _]);
                return "-ERR".into();
            }
        }
        "+OK".into()
    }
}

#[derive(Default)]
struct Client {
    /// Each request's words, and what has yet to be sent of them.
    requests: Vec<String>,
    unsent: VecDeque<u8>,
    heard: Vec<u8>,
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
            self.unsent.extend(Script::of(&Vec::from_iter(request.split(' '))).bytes);
            self.requests.push(request);
        }
    }

    fn judge(&self, applied: &[(usize, bool)]) {
        assert!(applied.is_sorted_by(|a, b| a.0 < b.0), "a write ran twice or out of order: {applied:?}");
        let heard =
            str::from_utf8(&self.heard).expect("it is text").replace("*1\r\n$", "*").replace("\r\n", "\n");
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

#[derive(Default)]
struct Play {
    client: Client,
    owner: Owner,
    applied: Vec<(usize, bool)>,
    from_client: BytesMut,
    from_owner: BytesMut,
}

impl Play {
    fn send(&mut self, transcript: &mut Transcript, bytes: usize, is_stale: bool) {
        self.from_client.extend(self.client.unsent.drain(..bytes.min(self.client.unsent.len())));
        transcript.take(&mut self.from_client, arrival(is_stale), false);
    }

    fn hear(&mut self, transcript: &mut Transcript, bytes: usize) {
        self.from_owner.extend(self.owner.output.split_to(bytes.min(self.owner.output.len())));
        transcript.hear(&mut self.from_owner);
        while let output @ [_, ..] = transcript.output(0) {
            self.client.heard.extend(output);
            transcript.consume_output(output.len());
        }
        if transcript.has_owner_left() {
            self.lose(transcript, Ending::Orderly, 0);
        }
    }

    /// No owner is found for the first `overdue` requests.
    fn lose(&mut self, transcript: &mut Transcript, ending: Ending, overdue: usize) {
        assert!(transcript.lose_owner(ending));
        (self.owner, self.from_owner) = Default::default();
        for _ in 0..overdue.min(transcript.asked.len()) {
            transcript.stand_in("TRYAGAIN no owner");
        }
        transcript.begin();
    }
}

pub fn check(choices: &[u8]) {
    let (mut play, transcript) = (Play::default(), &mut transcript());
    for pair in choices.chunks_exact(2) {
        let amount = usize::from(pair[1]);
        match pair[0] % 32 {
            0..5 => play.client.ask(pair[1]),
            kind @ 5..11 => play.send(transcript, amount, kind == 5 && amount % 4 == 0),
            11..17 => {
                let limit = play.owner.input.len() + amount;
                transcript.send(&mut play.owner.input, limit);
            }
            17..23 => (0..amount % 8).for_each(|_| _ = play.owner.step(&mut play.applied)),
            23..29 => play.hear(transcript, amount % 64),
            29 => play.owner.is_fenced = true,
            30 => play.lose(transcript, Ending::Broken, amount % 16 / 8 * (amount % 8)),
            _ => {
                play.owner.output.extend_from_slice(LEFT);
                play.hear(transcript, usize::MAX);
            }
        }
    }
    play.send(transcript, usize::MAX, false);
    // The present owner may be fenced, and the next is not.
    for _ in 0..2 {
        transcript.send(&mut play.owner.input, usize::MAX);
        while play.owner.step(&mut play.applied) {}
        play.hear(transcript, usize::MAX);
    }
    play.hear(transcript, 0);
    assert!(!transcript.is_owed() && transcript.asked_bytes() == 0);
    play.client.judge(&play.applied);
}
