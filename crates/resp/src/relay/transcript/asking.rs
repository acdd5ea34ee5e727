//! Requests, from the client to the owner.

use bytes::{Buf, Bytes, BytesMut};

use super::{Asked, Exchange, Role, SPARE_BYTES, Stop, Transcript, trim};
use crate::{
    flight::Arrival,
    library::Habit,
    parser::{Limits, Parser, Request},
    refusal::{Cause, Refusal, Refused},
    relay::standing::words_of,
};

/// A longer request is passed on as it arrives.
const LONG_BYTES: usize = 64 << 10;
/// How much of it is read ahead of the owner.
const LEAD_BYTES: usize = 4 * LONG_BYTES;

impl Transcript {
    /// Takes what can be followed of the client's `input`, and says whether a request in it may write. If the tenant
    /// `is_full`, a request that the open transaction would have to keep is refused.
    pub fn take(&mut self, input: &mut BytesMut, arrival: Arrival, is_full: bool) -> bool {
        let (mut rest, mut may_write) = (&input[..], false);
        while !rest.is_empty() && self.stop.is_none() {
            let (before, was_skipping) = (rest, self.parser.is_skipping());
            let parsed = self.parser.next_or_end_of_skip(&mut rest, &Limits::AFTER_AUTH);
            if !was_skipping {
                self.partial.extend_from_slice(&before[..before.len() - rest.len()]);
            }
            match parsed {
                Ok(Some(Request::Words(mut words))) => {
                    if crate::refusal::disarm(&mut words, &mut self.stand_ins) {
                        self.partial = super::Script::of(&words).bytes;
                    }
                    let role = Role::of(&words);
                    may_write |= role.may_write();
                    match role {
                        Role::Quit => self.stop = Some(Stop::LastWords(b"+OK\r\n".into(), b"QUIT\n")),
                        Role::Write | Role::Setting | Role::Other if is_full && self.unfinished.is_open() => {
                            self.refuse(Refusal(Refused::Other, Cause::Overloaded), arrival);
                        }
                        _ => {
                            let bytes = std::mem::take(&mut self.partial).into_boxed_slice().into();
                            self.ask(role, Ok(bytes), arrival);
                        }
                    }
                }
                Ok(Some(Request::TooLarge(excess))) => {
                    self.refuse(Refusal::of(self.parser.skipped_name(), Cause::TooLarge(excess)), arrival);
                }
                Ok(None) if was_skipping && !self.parser.is_skipping() => {}
                Ok(None) => break,
                Err(error) => {
                    self.stop = Some(Stop::LastWords(
                        format!("-ERR Protocol error: {error}\r\n").into(),
                        Parser::GARBAGE,
                    ));
                }
            }
        }
        input.advance(input.len() - rest.len());
        if !self.parser.is_within_request() {
            // Blank lines.
            self.partial = Vec::new();
        }
        self.answer_last();
        may_write
    }

    /// Takes what this host had read as the owner and not run, and then what it had not parsed, with the parser that it had.
    pub fn take_over(
        &mut self,
        unrun: Vec<u8>,
        parser: Parser,
        unparsed: &mut BytesMut,
        arrival: Arrival,
    ) -> bool {
        let mut unrun = BytesMut::from(Bytes::from(unrun));
        // Imitations among those have been disarmed already.
        let stand_ins = std::mem::replace(&mut self.stand_ins, usize::MAX);
        let mut may_write = self.take(&mut unrun, arrival, false);
        self.stand_ins = stand_ins;
        self.parser.skip_like(&parser);
        // It is left over only behind a request that stops the input.
        if !unrun.is_empty() {
            *unparsed = [&unrun[..], unparsed].concat()[..].into();
        }
        may_write |= self.take(unparsed, arrival, false);
        self.asked.iter_mut().for_each(|asked| asked.is_billed = true);
        self.is_partial_billed = !self.partial.is_empty() || !unparsed.is_empty();
        may_write
    }

    /// Forgets the request that is arriving, and returns its parser and its bytes, with `unread` behind them.
    pub fn give_up(&mut self, unread: &[u8]) -> (Parser, BytesMut) {
        self.exchange.is_spoiled |= self.exchange.streamed > 0 && self.exchange.sent == self.asked.len();
        let bytes = [&std::mem::take(&mut self.partial), unread].concat();
        (std::mem::replace(&mut self.parser, Parser::for_names()), Bytes::from(bytes).into())
    }

    /// Refuses the request that is arriving, for want of memory, if it is long.
    pub fn abandon(&mut self, arrival: Arrival) {
        if self.parser.held_bytes() > SPARE_BYTES {
            self.parser.abandon();
            self.refuse(Refusal::of(self.parser.skipped_name(), Cause::Overloaded), arrival);
        }
    }

    fn refuse(&mut self, refusal: Refusal, arrival: Arrival) {
        self.partial = Vec::new();
        self.ask(refusal.into(), Err(refusal), arrival);
    }

    fn ask(&mut self, role: Role, body: Result<Bytes, Refusal>, arrival: Arrival) {
        let is_billed = std::mem::take(&mut self.is_partial_billed);
        let asked = Asked { role, body, arrival, is_billed, is_counted: false };
        self.asked_bytes += asked.held_bytes();
        self.exchange.is_behind = false;
        self.first.note_request(|| {
            let may_have_one = |request: &&Bytes| {
                request.len() < LONG_BYTES
                    && (role == Role::Setting || request.starts_with(b"*5\r\n$4\r\nEVAL\r\n"))
            };
            let words = asked.body.as_ref().ok().filter(may_have_one).and_then(|request| words_of(request));
            words.map_or(Habit::None, |words| self.settings.profile.habit(&words))
        });
        self.asked.push_back(asked);
        if role == Role::Volumes {
            self.stop = Some(Stop::Switching);
        }
    }

    /// An owner has accepted the [`Settings`](super::Settings), and knows nothing else.
    pub fn begin(&mut self) {
        self.settle_doubts();
        let restating: Vec<_> =
            self.settings.profile.astray.restate().chain(self.unfinished.restate()).collect();
        self.exchange = Exchange {
            unheard: restating.len(),
            is_behind: self.partial.len() > LEAD_BYTES,
            restating: restating.into(),
            ..Exchange::default()
        };
    }

    /// Fills `to_owner`, up to `limit`, with what the owner is to be sent next. From here on that counts as sent.
    pub fn send(&mut self, to_owner: &mut BytesMut, limit: usize) {
        while to_owner.len() < limit {
            if self.exchange.sending.is_empty() {
                let next = self.exchange.restating.pop_front().or_else(|| self.next_to_send(limit));
                let Some(next) = next else { break };
                self.exchange.sending = next;
            }
            let sending = &mut self.exchange.sending;
            let count = sending.len().min(limit - to_owner.len());
            to_owner.extend_from_slice(&sending[..count]);
            *sending = sending.slice(count..);
        }
        trim(&mut self.exchange.restating);
    }

    fn next_to_send(&mut self, limit: usize) -> Option<Bytes> {
        let Exchange { sent: index, streamed, .. } = self.exchange;
        if self.exchange.fence.is_some() || self.exchange.is_spoiled {
            return None;
        }
        if index == self.asked.len() {
            // Its client's time-out begins when it has written the end, so little of it must be left to send by then.
            let rest = self
                .partial
                .get(streamed..)
                .filter(|rest| !rest.is_empty() && self.partial.len() > LONG_BYTES)?;
            let piece = Bytes::copy_from_slice(&rest[..rest.len().min(limit)]);
            (self.exchange.streamed, self.is_partial_billed) = (streamed + piece.len(), true);
            return Some(piece);
        }
        self.refuse_if_late(index);
        if streamed > 0 && self.asked[index].body.is_err() {
            self.exchange.is_spoiled = true;
            return None;
        }
        (self.exchange.sent, self.exchange.streamed, self.asked[index].is_billed) = (index + 1, 0, true);
        Some(self.asked[index].bytes().slice(streamed..))
    }

    /// Whether a long request is arriving faster than the owner takes it. Its client would time out if it had to wait while
    /// a new owner caught up.
    pub fn is_backed_up(&self) -> bool {
        let streamed = if self.exchange.sent == self.asked.len() { self.exchange.streamed } else { 0 };
        !self.exchange.is_behind && self.partial.len() > streamed + LEAD_BYTES
    }

    /// An owner would take a write for new, however long it has waited here.
    pub(super) fn refuse_if_late(&mut self, index: usize) {
        let asked = &self.asked[index];
        if asked.role.may_write() && asked.body.is_ok() && !self.arrival_of(asked).may_write(self.woke) {
            let refused = if asked.role == Role::Exec { Refused::Exec } else { Refused::Other };
            self.asked_bytes -= asked.held_bytes();
            self.asked[index].body = Err(Refusal(refused, Cause::Late));
        }
    }
}
