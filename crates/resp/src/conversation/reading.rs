//! How far a client is read ahead of its replies, and what becomes of input that has no room.

use std::time::Duration;

use bytes::Buf;
use keelbox_enclave::{FREE_BYTES, PATIENCE};
use tokio::time::Instant;

use super::{
    Conversation, Habitat, MEAGRE_BYTES, Stage,
    dispatch::{Cause, Taken},
    flight::Arrival,
    inbox::{CHUNK_BYTES, Inbox},
    lag::Lag,
    library::TimeOut,
};
use crate::{
    batch::FULL_BYTES,
    clock::ROOM_PATIENCE,
    commands::table::{self, Role},
    parser::{Limits, Request},
    reply::Reply,
    stall::JAM,
};

/// The most requests that await their replies, with the replies that await the client. At 30 ms to the ledger it allows
/// about 500 MB/s.
const WINDOW_BYTES: usize = 16 << 20;
/// The replies that are taken from the owner ahead of a client that is reading.
const UNREAD_BYTES: usize = 256 << 10;
/// How much is read ahead from a client that takes no replies. Some send a whole pipeline before they read.
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// The same for a client that [times its sending](super::library::Habits::times_its_sending): at a host, where it is two thirds
/// of a default share, and in a run, whose memory is the client's own. The second also goes for one that is only kept from
/// blocking, which its tenant's share bounds.
const MAX_HURRIED_BYTES: (usize, usize) = (128 << 20, 1 << 30);
/// Once such a client's pipeline is this old, it is read as fast as it comes. After the second time, it is refused if it does not
/// fit. That leaves 2 s of the client's 5 to skip the rest. Where only each wait for room is timed, both happen once that has lasted
/// for the second time.
const HURRY: (Duration, Duration) = (Duration::from_millis(1500), Duration::from_secs(3));
/// A request that may have [lagged](super::lag) by this much is read on, so that it is answered before its client gives up.
const MAX_LAG: Duration = Duration::from_secs(3);
/// What its unread replies may then grow by in one turn.
const JAM_STEP_BYTES: usize = 1 << 20;

impl Conversation {
    /// How much may be read from the client. The owner `is_backed_up` if a long request comes faster than it takes that.
    pub fn readable_bytes(&mut self, is_backed_up: bool) -> usize {
        let (now, is_lagging) = (self.clock.now, self.lag() >= MAX_LAG);
        let may_read = match self.stage {
            Stage::Switched | Stage::Over => false,
            _ if self.inbox.last_words.is_some() => false,
            _ if self.is_holding(self.flight.arrival) && !self.inbox.is_hurried && !is_lagging => false,
            // Counting all that has been read ahead can take longer than its client waits.
            _ if self.inbox.is_counting => !self.inbox.has_unparsed() || self.inbox.has_counted_chunk,
            // Only by reading on does it learn that the client has gone.
            Stage::Blocking(_) if self.may_read_ahead() || self.inbox.held_bytes() < MEAGRE_BYTES => true,
            _ if self.inbox.is_overflowing => true,
            _ if (self.is_stuck() || self.inbox.is_hurried) && self.may_read_ahead() => true,
            _ => !self.inbox.has_requests() && !self.is_starving() && (!is_backed_up || is_lagging),
        };
        self.flight.is_listening &= may_read;
        // While a reply is owed, the client's time-out is that reply's.
        let is_stopped = !may_read && self.parser.is_within_request() && !self.is_owed();
        if is_stopped {
            self.clock.is_past(now + MAX_LAG.saturating_sub(self.lag()));
            self.flight.lag.get_or_insert_with(|| Box::new(Lag::new(self.habitat)));
        }
        self.flight.lag.iter_mut().for_each(|lag| lag.note_stop(is_stopped, now));
        match may_read {
            false => 0,
            true if self.around.has_room || self.inbox.is_counting || self.parser.is_skipping() => {
                CHUNK_BYTES
            }
            true => MEAGRE_BYTES,
        }
    }

    fn lag(&self) -> Duration {
        self.flight.lag.as_ref().map_or(Duration::ZERO, |lag| lag.at(self.clock.now))
    }

    /// Whether requests that came then must wait for a [hold](Self::hold) to end. One time-out for a whole flight is never
    /// renewed, so what is past that can only be refused.
    pub(super) fn is_holding(&self, arrival: Arrival) -> bool {
        self.is_held
            && (self.habits.time_out != TimeOut::WholeFlight
                || self.clock.now < self.flight.since(arrival) + PATIENCE)
    }

    fn may_read_ahead(&self) -> bool {
        let limit_bytes = match (
            self.inbox.is_hurried,
            self.habitat == Habitat::Host && self.habits.times_its_sending_over_tls,
        ) {
            (false, _) => MAX_READ_AHEAD_BYTES,
            (true, true) => MAX_HURRIED_BYTES.0,
            (true, false) => MAX_HURRIED_BYTES.1,
        };
        self.around.has_room && self.inbox.held_bytes() < limit_bytes
    }

    /// Whether a client that times its sending is to be read as fast as it sends, and whether what does not fit is then refused.
    /// Only one that would repeat a write if it gave up is.
    fn judge_hurry(&mut self) -> (bool, bool) {
        let is_at_stake = self.habits.times_its_sending
            && self.flight.has_written
            && (self.is_owed() || !self.is_between_requests());
        let Some(began) = self.outbox.first.long_since().filter(|_| is_at_stake) else {
            return (false, false);
        };
        let (is_hurried, is_late) = if self.habits.times_its_sending_over_tls || self.habitat != Habitat::Host
        {
            let is_hurried = self.clock.is_past(began + HURRY.0);
            (is_hurried, is_hurried && self.clock.is_past(began + HURRY.1))
        } else {
            // Each wait for room in its socket has a time-out of its own. Once a part is refused, so is the rest.
            let since = self.flight.blocked_since(self.clock.now).max(began);
            let is_late =
                self.inbox.is_counting && self.inbox.is_hurried || self.clock.is_past(since + HURRY.1);
            (is_late, is_late)
        };
        let may_repeat = is_hurried && self.would_repeat_write();
        (may_repeat, may_repeat && is_late)
    }

    /// Takes what has been read. If it was being listened for, it came no sooner than `earliest`. This host last `woke`
    /// from a long pause at that time.
    pub fn note_input(&mut self, mut bytes: &[u8], earliest: Instant, woke: Instant) {
        let (is_owed, now) = (self.is_owed(), self.clock.now);
        let may_begin = !is_owed && self.is_between_requests() && self.tenant.is_some();
        self.bill.received_bytes += bytes.len() as u64;
        self.outbox.first.note_input(bytes.len(), may_begin, now);
        // Any other client's time-out begins afresh with a reply.
        if may_begin
            || self.habits.time_out != TimeOut::WholeFlight && (is_owed || self.is_between_requests())
        {
            self.flight.lag = None;
        }
        let renewed = self.flight.renewed;
        if !is_owed && !self.flight.is_listening {
            self.renew(self.flight.arrival);
        }
        self.note_eagerness();
        self.flight.note_input(bytes.len(), is_owed, now, earliest, woke);
        self.flight.allow_for_lag(bytes.len(), renewed, now);
        let arrival = self.flight.arrival;
        self.inbox.is_counting |= self.inbox.is_overflowing;
        self.inbox.has_counted_chunk = false;
        if !self.inbox.is_empty() || self.inbox.is_counting {
            return self.inbox.push(bytes, arrival);
        }
        let is_fragment = self.take_from(&mut bytes, arrival);
        self.inbox.put_back(bytes.into(), arrival, is_fragment);
    }

    /// The socket has nothing to read, and will say when it has.
    pub fn note_silence(&mut self) {
        self.flight.note_silence(self.clock.now);
    }

    /// The client has closed its side. It may still be reading.
    pub fn note_end_of_input(&mut self) {
        self.inbox.last_words.get_or_insert(b"");
    }

    pub(super) fn is_between_requests(&self) -> bool {
        !self.parser.is_within_request() && self.inbox.is_empty()
    }

    pub(super) fn is_listening_between_requests(&self) -> bool {
        self.flight.is_listening && self.is_between_requests()
    }

    /// A client that is stuck may be writing its pipeline. That is read ahead, then run although its replies pile up,
    /// and at last refused. One that times its sending is read ahead and then refused, stuck or not.
    pub(super) fn set_unread_limit(&mut self) {
        self.unread_limit = if self.around.has_room { UNREAD_BYTES } else { 1 };
        let is_late;
        (self.inbox.is_hurried, is_late) = self.judge_hurry();
        self.inbox.is_counting &= is_late || self.stall.is_unrelieved();
        self.inbox.is_overflowing = false;
        if self.may_read_ahead() || self.tenant.is_none() || self.inbox.last_words.is_some() {
            return;
        }
        let is_in_requests = matches!(self.stage, Stage::Open | Stage::LoggingIn(_) | Stage::Blocking(_));
        self.inbox.is_overflowing = is_late && is_in_requests && self.inbox.has_requests();
        let Some(since) = self.stall.stuck_since().filter(|since| self.clock.is_past(*since + JAM)) else {
            return;
        };
        // With room to spare, or each command would wait for memory that only the client can free.
        let may_pile_up = self.around.has_room && self.around.has_room_to_spare;
        if may_pile_up {
            self.unread_limit = self.unread_bytes() + JAM_STEP_BYTES;
        }
        // Its write would time out while a slow owner filled that room.
        if !may_pile_up || self.clock.is_past(self.outbox.first.heard + PATIENCE) {
            self.inbox.is_overflowing |= is_in_requests && self.clock.is_past(since + ROOM_PATIENCE);
        }
    }

    fn owed_bytes(&self) -> usize {
        self.asked_bytes + self.unread_bytes()
    }

    /// Whether another request may be taken, in a turn that began with so much `owed`.
    fn may_take(&self, owed_bytes: usize) -> bool {
        let has_room = match self.around.has_room {
            false => self.owed_bytes() < MEAGRE_BYTES && !self.is_starving(),
            true if self.unread_bytes() < self.unread_limit => self.asked_bytes < WINDOW_BYTES,
            true => self.owed_bytes() < WINDOW_BYTES,
        };
        has_room
            && matches!(self.stage, Stage::Open)
            && (self.exchange.unsent_bytes < FULL_BYTES || self.is_too_old(self.flight.arrival).is_some())
            && self.owed_bytes() < owed_bytes + 2 * FULL_BYTES
    }

    /// Says whether it has taken all the requests that `input` holds.
    fn take_from(&mut self, input: &mut &[u8], arrival: Arrival) -> bool {
        let owed_bytes = self.owed_bytes();
        while self.may_take(owed_bytes) {
            if self.refuse_unread(input, arrival) {
                continue;
            }
            let Some(request) = self.parse(input) else { return true };
            self.take(request, arrival);
        }
        false
    }

    fn parse(&mut self, input: &mut &[u8]) -> Option<Taken> {
        let limits = if self.tenant.is_some() { &Limits::AFTER_AUTH } else { &Limits::BEFORE_AUTH };
        Some(match self.parser.next(input, limits).transpose()? {
            Ok(Request::Words(words)) => Taken::Words(words),
            Ok(Request::TooLarge(excess)) => self.skipped(Cause::TooLarge(excess)),
            Err(error) => Taken::Garbage(error),
        })
    }

    /// The request that the parser has dropped.
    fn skipped(&self, cause: Cause) -> Taken {
        let spec = self.parser.skipped_name().and_then(|name| table::named(name));
        Taken::Refused(spec.map_or(Role::Keys, |spec| spec.role), cause)
    }

    /// Takes or counts some of what is in the inbox, and says whether it did.
    pub(super) fn take_waiting(&mut self) -> bool {
        if !self.inbox.has_requests() {
            return self.end_if_drained();
        }
        let (owed_bytes, mut has_taken) = (self.owed_bytes(), false);
        while self.may_take(owed_bytes)
            && let Some(request) = self.inbox.pop_counted()
        {
            self.take(request, self.flight.arrival);
            has_taken = true;
        }
        let may_parse =
            if self.inbox.is_counting { self.inbox.can_count() } else { self.may_take(owed_bytes) };
        let Some((mut chunk, arrival)) = may_parse.then(|| self.inbox.pop_chunk()).flatten() else {
            return has_taken;
        };
        let mut rest = &chunk[..];
        let is_fragment = if self.inbox.is_counting {
            self.inbox.has_counted_chunk = true;
            self.count_from(&mut rest)
        } else {
            self.take_from(&mut rest, arrival)
        };
        chunk.advance(chunk.len() - rest.len());
        self.inbox.put_back(chunk, arrival, is_fragment);
        true
    }

    /// As [`take_from`](Self::take_from), for requests that are to be refused.
    fn count_from(&mut self, input: &mut &[u8]) -> bool {
        loop {
            // It is quicker not to keep the words.
            if self.parser.skip_if(input, |name| table::named(name).is_some_and(|spec| spec.is_plain())) {
                self.parser.skip_rest(input);
                self.inbox.count(Taken::Refused(Role::Keys, Cause::Overloaded));
                continue;
            }
            let Some(request) = self.parse(input) else { break };
            if matches!(request, Taken::Garbage(_)) {
                while self.inbox.pop_chunk().is_some() {}
                (*input, self.inbox.last_words) = (&[], Some(&b""[..]));
            }
            self.inbox.count(request);
        }
        if self.parser.held_bytes() > MEAGRE_BYTES {
            self.parser.abandon();
            self.inbox.count(self.skipped(Cause::Overloaded));
        }
        true
    }

    pub(super) fn end_if_drained(&mut self) -> bool {
        let (Some(words), Stage::Open) = (self.inbox.last_words, &self.stage) else { return false };
        self.append(Reply::Notice(words));
        self.end();
        true
    }

    /// Takes no more requests, not even those that have been read.
    pub(super) fn end(&mut self) {
        (self.stage, self.inbox) = (Stage::Over, Inbox::default());
    }

    /// Whether a long request is arriving that its tenant has no room for.
    pub fn is_starving(&self) -> bool {
        !self.around.has_room && self.tenant.is_some() && self.parser.held_bytes() > MEAGRE_BYTES
    }

    /// Refuses such a request if waiting will not do, and says whether it has. Only shedding and its own earlier requests
    /// are sure to make room: others may be waiting for this one's.
    pub fn judge_starving(&mut self, is_shedding: impl FnOnce() -> bool) -> bool {
        if !self.is_starving() {
            self.starved = None;
            return false;
        }
        let is_room_coming = is_shedding() || self.is_owed();
        let has_starved = self.clock.has_starved(&mut self.starved, is_room_coming);
        if has_starved {
            self.refuse_unfinished();
        }
        has_starved
    }

    fn refuse_unfinished(&mut self) {
        self.parser.abandon();
        self.inbox.count(self.skipped(Cause::Overloaded));
    }

    /// Whether it holds much that no reply will free before the client has sent more.
    pub fn holds_unfinished(&self) -> bool {
        self.parser.held_bytes().max(self.multi.held_bytes()) > FREE_BYTES
    }

    /// Gives that up, to make room for a smaller tenant.
    pub fn shed_unfinished(&mut self) {
        if self.multi.held_bytes() > FREE_BYTES {
            self.multi.doom();
        }
        if self.parser.held_bytes() > FREE_BYTES {
            self.refuse_unfinished();
        }
    }
}
