//! Replies, from the owner or in its stead, to the client.

use std::task::{Context, Poll};

use bytes::{Buf, Bytes, BytesMut};

use super::{Ending, LEFT, Role, Stop, Transcript, trim};
use crate::{
    relay::standing::Transaction,
    reply::{Encoder, Output, Reply},
};

const UNKNOWN: &str = "UNKNOWN the tenant's owner was lost before it answered";
const NO_EFFECT: &str = "FENCED the tenant's owner was lost before it answered";

impl Transcript {
    /// Takes what can be followed of the owner's `input`, and says whether that was a sign of life to the client.
    pub fn hear(&mut self, input: &mut BytesMut) -> bool {
        let (mut rest, mut is_progress) = (&input[..], false);
        while !self.exchange.has_left
            && !self.has_switched()
            && let Some(piece) = self.exchange.frames.next(rest)
        {
            let bytes;
            (bytes, rest) = rest.split_at(piece.len);
            let exchange = &mut self.exchange;
            let error = bytes.strip_prefix(b"-").filter(|_| piece.is_first);
            if piece.is_first && (bytes == LEFT || exchange.unheard == 0 && exchange.fenced == exchange.sent)
            {
                exchange.has_left = true;
            } else if exchange.unheard > 0 {
                exchange.unheard -= usize::from(piece.is_last);
            } else if error.is_some_and(|error| error.starts_with(b"FENCED ")) {
                (exchange.fenced, exchange.fence) =
                    (exchange.fenced + 1, Some(Bytes::copy_from_slice(bytes)));
            } else {
                self.pass_fences_on();
                if piece.is_first {
                    self.give_notice();
                }
                // A failure that took its time leaves the requests behind it none.
                is_progress |= (piece.is_last || self.exchange.is_torn)
                    && !error.is_some_and(|error| {
                        error.starts_with(b"TRYAGAIN ") || error.starts_with(b"UNKNOWN ")
                    });
                if piece.is_last {
                    self.answer(bytes, error);
                } else {
                    self.output.extend(bytes);
                    self.exchange.incomplete_bytes += if self.exchange.is_torn { 0 } else { bytes.len() };
                }
            }
        }
        input.advance(input.len() - rest.len());
        is_progress
    }

    /// Sends what goes with the oldest request's reply. It goes ahead, since a host that stops keeps the end of that back.
    fn give_notice(&mut self) {
        let role = || self.asked.front().expect("a reply has a request").role;
        self.output.extend(self.settings.profile.notice(self.settings.dialect, role).unwrap_or_default());
    }

    fn pass_fences_on(&mut self) {
        for _ in 0..std::mem::take(&mut self.exchange.fenced) {
            let fence = self.exchange.fence.clone().expect("one has come");
            self.answer(&fence, Some(&fence[1..]));
        }
    }

    /// Ends the oldest request with the last `bytes` of its reply. An error is one line, of which `error` is the text.
    fn answer(&mut self, bytes: &[u8], error: Option<&[u8]>) {
        let asked = self.asked.pop_front().expect("a reply has a request");
        self.asked_bytes -= asked.held_bytes();
        trim(&mut self.asked);
        let exchange = &mut self.exchange;
        (exchange.sent, exchange.incomplete_bytes, exchange.is_torn) =
            (exchange.sent.saturating_sub(1), 0, false);

        let has_run = asked.role == Role::Exec || asked.role == Role::Write && !self.unfinished.is_open();
        self.first.may_have_effect |= has_run && error.is_none_or(|error| error.starts_with(b"UNKNOWN "));
        let instead = self.first.note_reply(error);
        match (instead, error.filter(|_| self.first.is_held() && self.held.is_none())) {
            (Some(instead), _) => self.output.extend(instead.bytes()),
            (None, Some(error)) => self.held = Some(String::from_utf8_lossy(error).into_owned()),
            (None, None) => self.output.extend(bytes),
        }
        let request = asked.body.unwrap_or_default();
        match asked.role {
            Role::Select if request.is_empty() => self.settings.profile.astray.database = true,
            Role::Setting | Role::Select => {
                self.settings.follow(&request, error.is_none(), self.unfinished.is_open())
            }
            Role::Volumes => {
                self.stop = (error.is_none() && !self.unfinished.is_open()).then_some(Stop::Switched)
            }
            _ => {}
        }
        self.unfinished.follow(asked.role, request, error);
        self.answer_last();
    }

    pub(super) fn answer_last(&mut self) {
        if let (Some(Stop::LastWords(words, _)), true) = (&self.stop, self.asked.is_empty()) {
            self.output.extend(words);
            self.stop = Some(Stop::Over);
        }
    }

    /// Answers the oldest request in an owner's stead. One that only shapes a transaction succeeds, since the next owner
    /// will be told of it. So does one that needs no owner, such as `PING`.
    /// Any other gets `error`, unless a lost owner may have run it.
    pub fn stand_in(&mut self, error: &str) {
        self.give_notice();
        let error = self
            .doubts
            .pop_front()
            .map_or(error, |is_in_doubt| if is_in_doubt { UNKNOWN } else { NO_EFFECT });
        let oldest = self.asked.front().expect("a request awaits its reply");
        if let (Ok(request), Role::Setting | Role::Select | Role::Other) = (&oldest.body, oldest.role)
            && !self.unfinished.is_open()
            && let Some(reply) = self.settings.answer(request)
        {
            let (mut encoder, mut bytes) = (Encoder::default(), BytesMut::new());
            encoder.begin(vec![reply]);
            encoder.write(
                &mut Output { bytes: &mut bytes, dialect: self.settings.dialect, cursors: None },
                usize::MAX,
            );
            return self.answer(&bytes, bytes.strip_prefix(b"-"));
        }
        let refusal = oldest.body.as_ref().err().map(|refusal| refusal.1.reply());
        let outcome = match (&refusal, oldest.role, self.unfinished.is_open()) {
            (Some(Reply::Error(why)), ..) => Err(&**why),
            (_, Role::Multi | Role::Watch | Role::Unwatch, false) | (_, Role::Discard, true) => Ok("+OK\r\n"),
            (_, Role::Exec, _) | (_, _, false) => Err(error),
            (_, _, true) => Ok("+QUEUED\r\n"),
        };
        match outcome {
            Ok(status) => self.answer(status.as_bytes(), None),
            Err(error) => {
                let line = format!("-{error}\r\n").into_bytes();
                self.answer(&line, Some(&line[1..]));
            }
        }
    }

    /// Whether the owner has said that it is one no longer, and owes nothing more.
    pub fn has_owner_left(&self) -> bool {
        let exchange = &self.exchange;
        exchange.has_left
            || (exchange.fence.is_some() || exchange.is_spoiled) && exchange.fenced == exchange.sent
    }

    /// The owner is gone. Says whether the client can carry on.
    #[must_use]
    pub fn lose_owner(&mut self, ending: Ending) -> bool {
        if self.exchange.is_torn {
            return false;
        }
        self.output.truncate(self.output.len() - self.exchange.incomplete_bytes);
        let mut answered = self.exchange.fenced;
        if ending == Ending::Broken && !self.exchange.has_left {
            (self.doubts, answered) = (self.doubts().into(), self.exchange.sent);
        }
        self.note_counted(answered);
        self.exchange = Default::default();
        true
    }

    /// Whether the oldest request is, or comes before, a write that a lost owner may yet run.
    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// Answers those requests. The old owner has been replaced, or has ended the old tunnel.
    pub fn settle_doubts(&mut self) {
        while self.has_doubts() {
            self.stand_in(UNKNOWN);
        }
        self.doubts = Default::default();
    }

    /// Whether each request may have changed something, up to the last that may have.
    fn doubts(&self) -> Vec<bool> {
        // Whether the open transaction, if there is one, has a write.
        let mut transaction = match &self.unfinished.transaction {
            Transaction::Closed => None,
            Transaction::Open(queue) => Some(queue.may_write),
            Transaction::Doomed => Some(false),
        };
        let mut doubts = Vec::new();
        for (index, asked) in self.asked.iter().take(self.exchange.sent).enumerate() {
            let writes;
            (writes, transaction) = match (asked.role, transaction) {
                (Role::Write, None) => (true, None),
                (Role::Write, Some(_)) => (false, Some(true)),
                (Role::Multi, None) => (false, Some(false)),
                (Role::Exec, _) => (transaction == Some(true), None),
                (Role::Discard, _) => (false, None),
                _ => (false, transaction),
            };
            doubts.push(writes && asked.body.is_ok() && index >= self.exchange.fenced);
        }
        doubts.truncate(doubts.iter().rposition(|it| *it).map_or(0, |last| last + 1));
        doubts
    }

    /// The part of a reply that is being kept from the client.
    pub fn incomplete_bytes(&self) -> usize {
        self.exchange.incomplete_bytes
    }

    pub fn is_torn(&self) -> bool {
        self.exchange.is_torn
    }

    /// Lets the client have that part, and the rest as it comes.
    pub fn tear(&mut self) {
        (self.exchange.incomplete_bytes, self.exchange.is_torn) = (0, true);
    }

    /// Lets a held first reply go, once it is known what it must say. The relay `is_listening` between two requests.
    pub fn judge_first(&mut self, context: &mut Context, received_bytes: u64, is_listening: bool) {
        let Some(held) = &self.held else { return };
        let is_settled = is_listening && !self.asked.iter().any(|asked| asked.role.may_write());
        if let Poll::Ready(line) = self.first.poll_line(
            context,
            held,
            received_bytes,
            is_settled,
            self.settings.profile.is_go_redis(),
        ) {
            line.bytes().rev().for_each(|byte| self.output.push_front(byte));
            self.held = None;
        }
    }

    /// The start of what the client may be sent, short of its last `kept_bytes`.
    pub fn output(&self, kept_bytes: usize) -> &[u8] {
        let count = (self.output.len() - self.exchange.incomplete_bytes).saturating_sub(kept_bytes);
        let (front, _) = self.output.as_slices();
        &front[..if self.held.is_some() { 0 } else { count.min(front.len()) }]
    }

    pub fn consume_output(&mut self, count: usize) {
        self.output.drain(..count);
        trim(&mut self.output);
    }

    /// Leaves the requests unanswered and takes no more, if whatever the client then sends again has had no effect. There
    /// must be no owner. Says whether it did.
    pub fn hang_up(&mut self, flight_has_written: bool, words: &[u8]) -> bool {
        let is_harmless = self.takes_input()
            && !self.has_doubts()
            && !self.is_unfinished()
            && (!flight_has_written || self.settings.profile.keeps_its_replies());
        if is_harmless {
            (self.asked, self.asked_bytes) = Default::default();
            self.end_with(words);
        }
        is_harmless
    }

    /// Takes no more requests, and gives the client `words` after the last reply.
    pub fn end_with(&mut self, words: &[u8]) {
        if self.stop.is_none() {
            self.stop = Some(Stop::LastWords(words.into(), b""));
            self.answer_last();
        }
    }
}
