//! What a relayed client has asked and not yet been told, so that it can carry on with another owner. No I/O.
//!
//! A request is sent again only if it cannot have changed anything: it only reads, or the old owner said that it did not
//! run it. So must every request after it be, which keeps their order. Any other write is answered `UNKNOWN`. A
//! transaction or a `WATCH` that a lost owner knew of cannot be carried over, and ends the connection. One that an owner
//! knew of when it [left](LEFT) is said again to the next.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use keelbox_enclave::Charge;

use super::{Script, UNCHARGED_BYTES, Unfinished, frames::Frames};
use crate::{
    commands::table::{self, Effect, Spec},
    parser::{Limits, Parser, Request},
};

/// What is always kept for sending again, in bytes and in requests. The oldest are forgotten first.
const KEPT_BYTES: usize = 16 << 10;
const KEPT_REQUESTS: usize = 256;
/// This much is kept while the tenant has room for it, so that the longest value can cross its owner's last word.
const MOST_KEPT_BYTES: usize = 2 * Limits::AFTER_AUTH.argument_bytes;
/// The login and the later requests that shape the connection. A client that sends more cannot be carried over.
const SETTINGS_BYTES: usize = 4 << 10;
/// With more unanswered requests than this, the connection is closed rather than each be answered.
const MAX_ERRORS: usize = 1024;
/// When nothing has failed, a close is worth more to avoid: the client would send again what has taken effect.
const MAX_ERRORS_AFTER_LEAVING: usize = 64 * MAX_ERRORS;
/// The owner's limits, but that a long request is not stored. Its name is all that matters here.
const LIMITS: Limits = Limits { argument_bytes: 2 << 10, request_bytes: 4 << 10, ..Limits::AFTER_AUTH };

const UNKNOWN: &[u8] = b"-UNKNOWN the tenant's owner was lost before it answered\r\n";
/// Not `TRYAGAIN`, on which go-redis would send the writes behind it again too.
const NO_EFFECT: &[u8] = b"-FENCED the tenant's owner was lost before it answered\r\n";
/// An owner's last word to a relay: no request that is unanswered has run, or will.
pub const LEFT: &[u8] = b"-FENCED the tenant has left, and so must this connection\r\n";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Harmless,
    /// It changes only the connection, and is said again to each new owner.
    Setting,
    MayWrite,
}

/// What a request is to a `WATCH` or a transaction.
#[derive(Clone, Copy)]
enum Part {
    None,
    Watch,
    Multi,
    Queued,
    End,
}

struct Sent {
    kind: Kind,
    part: Part,
    /// `None` if it is too long to keep.
    bytes: Option<Vec<u8>>,
    /// No transaction or `WATCH` was under way before it.
    starts_afresh: bool,
    /// The old owner's `FENCED`, which the client gets only if the request is not sent again.
    refusal: Option<Bytes>,
}

/// How the connection to an owner ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// The owner has answered every request that it ran.
    Orderly,
    /// The same, and the replies themselves have shown it.
    Agreed,
    Broken,
}

/// How a host that is giving up a client ends the connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Parting {
    Silently,
    /// The client is in the middle of a long pipeline, all of which it would send again if the connection just closed.
    WithErrors,
}

/// The client can carry on.
pub struct Resumption {
    /// It was told `UNKNOWN`. Later writes must not pass that one, so the old owner must not get them.
    pub needs_new_owner: bool,
}

pub struct Transcript {
    parser: Parser,
    frames: Frames,
    /// The request that is arriving, unless it has become too long to keep.
    partial: Option<Vec<u8>>,
    /// What the rest of a request that the parser is skipping amounts to.
    skipped: Option<Option<&'static Spec>>,
    in_transaction: bool,
    is_watching: bool,
    /// As of the last reply. `None` if it cannot be said again.
    unfinished: Option<Unfinished>,
    /// Unanswered requests that are older than all of `sent`.
    forgotten: usize,
    sent: VecDeque<Sent>,
    kept_bytes: usize,
    /// For what is kept.
    pub charge: Option<Charge>,
    /// How many of `sent`, from the front, the owner has refused.
    refused: usize,
    settings: Script,
    /// A write has been sent since the client last had all its replies.
    has_written: bool,
    /// Bytes are only passed on from here, and the connection ends with this owner's.
    is_opaque: bool,
    /// No more is to be sent to this owner.
    is_leaving: bool,
    has_owner_left: bool,
    /// The connection is to end as soon as nothing is under way on it.
    pub is_parting: bool,
    /// It is to end once the requests that have been sent have their replies.
    forced_parting: Option<Parting>,
}

impl Transcript {
    /// Starts after `settings`, whose replies have been dealt with.
    pub fn new(settings: Script) -> Self {
        Self {
            parser: Parser::default(),
            frames: Frames::default(),
            partial: Some(Vec::new()),
            skipped: None,
            in_transaction: false,
            is_watching: false,
            unfinished: Some(Unfinished::default()),
            forgotten: 0,
            sent: VecDeque::new(),
            kept_bytes: 0,
            charge: None,
            refused: 0,
            settings,
            has_written: false,
            is_opaque: false,
            is_leaving: false,
            has_owner_left: false,
            is_parting: false,
            forced_parting: None,
        }
    }

    /// Starts within a transaction or a `WATCH`, of which this much has been answered.
    pub fn after(settings: Script, unfinished: Unfinished) -> Self {
        let (in_transaction, is_watching) = (unfinished.queue.is_some(), unfinished.is_watching);
        Self { in_transaction, is_watching, unfinished: Some(unfinished), ..Self::new(settings) }
    }

    /// What a new owner must be told first.
    pub fn settings(&self) -> Script {
        self.settings.then(&self.unfinished.as_ref().map(Unfinished::script).unwrap_or_default())
    }

    /// What a new owner must be sent after that.
    pub fn unanswered(&self) -> Vec<u8> {
        self.sent.iter().map(|sent| &sent.bytes).chain([&self.partial]).flatten().flatten().copied().collect()
    }

    /// Whether the owner is being left, and owes nothing more.
    pub fn has_left(&self) -> bool {
        let owes_nothing = self.forgotten == 0 && self.refused == self.sent.len();
        self.has_owner_left
            || !self.is_opaque && (self.is_leaving && owes_nothing || self.is_parting && self.is_idle())
    }

    fn is_within_request(&self) -> bool {
        self.partial.as_ref().is_none_or(|partial| !partial.is_empty())
    }

    fn is_owed(&self) -> bool {
        self.forgotten > 0 || !self.sent.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_owed() && self.is_afresh() && !self.is_within_request()
    }

    /// Whether a client that gave up now would send a write again.
    pub fn is_write_at_stake(&self) -> bool {
        self.has_written && self.is_owed() && !self.is_opaque
    }

    fn is_deep(&self) -> bool {
        self.forgotten > 0 || self.kept_bytes > KEPT_BYTES || self.is_within_request()
    }

    /// Whether a transaction, a `WATCH` or a long pipeline is under way, which a close would tear.
    pub fn is_in_the_middle(&self) -> bool {
        !self.is_opaque && (self.is_deep() || !self.is_afresh())
    }

    /// Passes no more requests on, to any owner.
    pub fn part_now(&mut self) {
        self.forced_parting = Some(if self.is_deep() { Parting::WithErrors } else { Parting::Silently });
        self.is_leaving = true;
    }

    /// How the connection ends, if it is not to go on with another owner.
    pub fn parting(&self) -> Option<Parting> {
        self.forced_parting.or((self.is_parting && self.is_idle()).then_some(Parting::Silently))
    }

    /// Whether requests may be sent to the owner.
    pub fn is_open(&self) -> bool {
        !self.is_leaving || self.is_opaque
    }

    pub fn stop_following(&mut self) {
        self.is_opaque = true;
    }

    /// Takes what can be followed of the client's `input`, and returns it for sending.
    pub fn send(&mut self, input: &mut BytesMut) -> BytesMut {
        let mut rest = &input[..];
        while !rest.is_empty() && !self.is_opaque {
            let before = rest;
            let parsed = self.parser.next_or_end_of_skip(&mut rest, &LIMITS);
            let consumed = &before[..before.len() - rest.len()];
            let len = self.partial.as_ref().map_or(0, |partial| partial.len() + consumed.len());
            if len > KEPT_BYTES && !self.make_room(self.kept_bytes + len) {
                self.partial = None;
            }
            self.partial.iter_mut().for_each(|partial| partial.extend_from_slice(consumed));
            match parsed {
                Ok(Some(Request::Words(words))) => match table::find(&words) {
                    Ok(spec) => self.note(Some(spec)),
                    // Even a malformed `EXEC` ends a transaction.
                    Err(_) if table::is(&words[0], "exec") => self.is_opaque = true,
                    Err(_) => self.note(None),
                },
                Ok(Some(Request::TooLarge(_))) => {
                    let spec = self.parser.skipped_name().and_then(|name| table::named(name));
                    self.is_opaque |= spec
                        .is_some_and(|it| it.run.is_none() && !["watch", "echo", "ping"].contains(&it.name));
                    self.skipped = Some(spec);
                }
                Ok(None) if self.skipped.is_none() || self.parser.is_within_request() => break,
                Ok(None) => {}
                Err(_) => self.is_opaque = true,
            }
            if let Some(spec) = self.skipped.take_if(|_| !self.parser.is_within_request()) {
                self.note(spec);
            }
        }
        let len = if self.is_opaque { input.len() } else { input.len() - rest.len() };
        input.split_to(len)
    }

    /// Notes a whole request. One with no `spec` will be answered with an error.
    fn note(&mut self, spec: Option<&Spec>) {
        let (starts_afresh, was_in_transaction) = (self.is_afresh(), self.in_transaction);
        let name = spec.map_or("", |spec| spec.name);
        match name {
            "multi" => self.in_transaction = true,
            "watch" | "keelbox.stalewatch" => self.is_watching = true,
            "unwatch" if !self.in_transaction => self.is_watching = false,
            "exec" | "discard" if self.in_transaction => {
                (self.in_transaction, self.is_watching) = (false, false)
            }
            "quit" | "keelbox.volumes" => self.is_opaque = true,
            _ => {}
        }
        let part = match name {
            _ if self.is_afresh() => {
                if starts_afresh {
                    Part::None
                } else {
                    Part::End
                }
            }
            _ if was_in_transaction => Part::Queued,
            "multi" => Part::Multi,
            "watch" | "keelbox.stalewatch" => Part::Watch,
            _ => Part::None,
        };
        let kind = match name {
            "auth" | "hello" | "client" if !was_in_transaction => Kind::Setting,
            "exec" => Kind::MayWrite,
            _ if spec.is_some_and(|spec| spec.run.is_some() && spec.effect != Effect::Reads) => {
                Kind::MayWrite
            }
            _ => Kind::Harmless,
        };
        self.has_written = kind == Kind::MayWrite || self.has_written && self.is_owed();
        let mut bytes = self.partial.replace(Vec::new());
        bytes.iter_mut().for_each(|bytes| bytes.shrink_to(KEPT_BYTES));
        self.kept_bytes += bytes.as_ref().map_or(0, Vec::len);
        self.sent.push_back(Sent { kind, part, bytes, starts_afresh, refusal: None });
        while self.refused == 0
            && !self.sent.is_empty()
            && (!self.make_room(self.kept_bytes) || self.sent.len() > KEPT_REQUESTS)
        {
            self.is_opaque |= self.pop().is_some_and(|oldest| oldest.kind == Kind::Setting);
            self.forgotten += 1;
        }
    }

    /// Whether this much may be kept in all.
    fn make_room(&mut self, bytes: usize) -> bool {
        let queue = self.unfinished.as_ref().and_then(|it| it.queue.as_ref());
        let bytes = bytes + queue.map_or(0, |queue| queue.bytes.len());
        let held_bytes = bytes + self.sent.capacity() * size_of::<Sent>();
        let charged_bytes = held_bytes.saturating_sub(UNCHARGED_BYTES).next_multiple_of(UNCHARGED_BYTES);
        match &mut self.charge {
            Some(charge) if bytes <= KEPT_BYTES => {
                charge.force(charged_bytes);
                true
            }
            Some(charge) => bytes <= MOST_KEPT_BYTES && charge.try_resize(charged_bytes).is_ok(),
            None => bytes <= KEPT_BYTES,
        }
    }

    fn is_afresh(&self) -> bool {
        !self.in_transaction && !self.is_watching
    }

    /// Drops the oldest request, which has failed or is to be forgotten.
    fn pop(&mut self) -> Option<Sent> {
        self.pop_with(false)
    }

    fn pop_with(&mut self, has_succeeded: bool) -> Option<Sent> {
        let sent = self.sent.pop_front()?;
        self.kept_bytes -= sent.bytes.as_ref().map_or(0, Vec::len);
        match (sent.part, self.unfinished.as_mut().filter(|_| has_succeeded), &sent.bytes) {
            (Part::None, ..) => {}
            (Part::End, ..) => self.unfinished = Some(Unfinished::default()),
            (Part::Watch, Some(unfinished), _) => unfinished.is_watching = true,
            (Part::Multi, Some(unfinished), _) => unfinished.queue = Some(Script::default()),
            (Part::Queued, Some(Unfinished { queue: Some(queue), .. }), Some(bytes)) => {
                queue.bytes.extend_from_slice(bytes);
                queue.count += 1;
            }
            _ => self.unfinished = None,
        }
        Some(sent)
    }

    /// Moves what can be followed of the owner's `input` to the client's `output`.
    pub fn hear(&mut self, input: &mut BytesMut, output: &mut BytesMut) {
        while !self.is_opaque
            && let Some(piece) = self.frames.next(input)
        {
            let bytes = &input[..piece.len];
            if piece.is_first && bytes == LEFT {
                self.has_owner_left = true;
                return input.clear();
            }
            let is_refusal = piece.is_first && bytes.starts_with(b"-FENCED ");
            self.is_leaving |= is_refusal;
            if is_refusal
                && self.forgotten == 0
                && let Some(sent) = self.sent.get_mut(self.refused)
            {
                (sent.refusal, self.refused) = (Some(Bytes::copy_from_slice(bytes)), self.refused + 1);
            } else {
                self.pass_refusals_on(output);
                output.extend_from_slice(bytes);
                if piece.is_last {
                    self.answered(piece.is_first && bytes[0] == b'-');
                }
            }
            input.advance(piece.len);
        }
        if self.sent.is_empty() {
            self.sent.shrink_to(UNCHARGED_BYTES / size_of::<Sent>());
        }
        self.make_room(self.kept_bytes + self.partial.as_ref().map_or(0, Vec::len));
        if self.is_opaque {
            self.pass_refusals_on(output);
            output.extend_from_slice(&input.split());
        }
    }

    fn pass_refusals_on(&mut self, output: &mut BytesMut) {
        for _ in 0..std::mem::take(&mut self.refused) {
            output.extend(self.pop().and_then(|sent| sent.refusal));
        }
    }

    fn answered(&mut self, is_error: bool) {
        if self.forgotten > 0 {
            self.forgotten -= 1;
            return;
        }
        match self.pop_with(!is_error) {
            Some(Sent { kind: Kind::Setting, bytes, .. }) if !is_error => {
                self.is_opaque |=
                    bytes.as_ref().is_none_or(|it| self.settings.bytes.len() + it.len() > SETTINGS_BYTES);
                self.settings.bytes.extend(bytes.into_iter().flatten());
                self.settings.count += 1;
            }
            Some(_) => {}
            // The owner refuses a request that is too large before it has ended.
            None => self.is_opaque = true,
        }
    }

    /// The owner is gone. Answers the requests that cannot be sent again, and says whether the client can carry on.
    pub fn settle(&mut self, ending: Ending, output: &mut BytesMut) -> Option<Resumption> {
        let most_errors = if self.has_owner_left { MAX_ERRORS_AFTER_LEAVING } else { MAX_ERRORS };
        if self.is_opaque || self.frames.is_within_reply() || self.forgotten > most_errors {
            self.pass_refusals_on(output);
            return None;
        }
        let is_unknown =
            |sent: &Sent| ending == Ending::Broken && sent.kind == Kind::MayWrite && sent.refusal.is_none();
        let repeatable =
            self.sent.iter().rev().take_while(|sent| sent.bytes.is_some() && !is_unknown(sent)).count();
        let is_carried = self.has_owner_left
            && self.unfinished.is_some()
            && self.forgotten == 0
            && repeatable == self.sent.len();
        let afresh = (self.sent.len() - repeatable..self.sent.len()).find(|at| self.sent[*at].starts_afresh);
        let first = if is_carried { Some(0) } else { afresh };
        let can_resume = self.partial.is_some() && (first.is_some() || self.is_afresh());
        let lost = first.filter(|_| can_resume).unwrap_or(self.sent.len());

        let mut needs_new_owner = ending == Ending::Broken && self.forgotten > 0;
        for _ in 0..std::mem::take(&mut self.forgotten) {
            output.extend_from_slice(if needs_new_owner { UNKNOWN } else { NO_EFFECT });
        }
        for _ in 0..lost {
            let sent = self.pop()?;
            needs_new_owner |= is_unknown(&sent);
            let error = if is_unknown(&sent) { UNKNOWN } else { NO_EFFECT };
            output.extend_from_slice(sent.refusal.as_deref().unwrap_or(error));
        }
        if !is_carried {
            self.unfinished = Some(Unfinished::default());
        }
        self.sent.iter_mut().for_each(|sent| sent.refusal = None);
        (self.refused, self.is_leaving, self.has_owner_left) = (0, false, false);
        can_resume.then_some(Resumption { needs_new_owner })
    }

    /// Answers with `error` the requests that no owner has been sent. Returns whether more can be answered so.
    pub fn turn_down(&mut self, error: &[u8], output: &mut BytesMut) -> bool {
        let count = std::mem::take(&mut self.forgotten) + std::mem::take(&mut self.sent).len();
        self.kept_bytes = 0;
        (0..count.min(MAX_ERRORS)).for_each(|_| output.extend_from_slice(error));
        !self.is_opaque && count <= MAX_ERRORS
    }
}

#[cfg(test)]
mod tests;
