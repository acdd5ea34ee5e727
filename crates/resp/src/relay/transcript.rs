//! What a relayed client has asked and not yet been told, so that it can carry on with another owner. No I/O.
//!
//! Every request is kept until it has its one reply, and a part of a reply is kept back. So at any
//! moment the owner can be lost, and the client still gets each reply, in order.
//!
//! A request is sent again only if it cannot have changed anything: it only reads, or the old owner said that it did not
//! run it. So must every request after it be, which keeps their order. Any other write is answered `UNKNOWN`,
//! but only once the old owner cannot run it any more, since its client may then read to find out.

mod asking;
#[cfg(any(test, feature = "fuzz"))]
pub mod model;
mod telling;

use std::{collections::VecDeque, io::BufRead};

use bytes::{Bytes, BytesMut};
use keelbox_enclave::Traffic;
use tokio::time::Instant;

use super::{
    Script,
    frames::Frames,
    standing::{Role, Settings, Unfinished, words_of},
};
use crate::{
    flight::{Arrival, FirstReply},
    parser::Parser,
    refusal::Refusal,
};

/// An owner's last word to a relay: no request that is unanswered has run, or will.
pub const LEFT: &[u8] = b"-FENCED the tenant has left, and so must this connection\r\n";
/// What a queue that is nearly empty may keep of its allocation.
const SPARE_BYTES: usize = 1 << 10;

struct Asked {
    role: Role,
    /// Its bytes, unless it is not to run.
    body: Result<Bytes, Refusal>,
    arrival: Arrival,
    /// Some owner may have counted its bytes toward the tenant's bill, which it does as it reads them.
    is_billed: bool,
    /// Some owner may have counted the request itself, which it does as it answers.
    is_counted: bool,
}

impl Asked {
    /// What an owner is sent.
    fn bytes(&self) -> Bytes {
        self.body.clone().unwrap_or_else(|refusal| Script::of(&refusal.words()).bytes.into())
    }

    fn held_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, Bytes::len)
    }
}

/// Why no more of the client's input is taken.
enum Stop {
    /// It has asked for volumes, and awaits the answer.
    Switching,
    /// It speaks the protocol of volumes from here on.
    Switched,
    /// Its last reply, once it has had the others, and a request that has an owner end the connection likewise.
    LastWords(Vec<u8>, &'static [u8]),
    Over,
}

/// How the connection to an owner ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The owner has answered every request that it ran.
    Orderly,
    Broken,
}

pub struct Transcript {
    pub settings: Settings,
    pub first: FirstReply,
    /// As the [inlet](crate::inlet::Inlet::stand_ins) counts them.
    pub stand_ins: usize,
    unfinished: Unfinished,
    parser: Parser,
    /// What has come of the next request.
    partial: Vec<u8>,
    is_partial_billed: bool,
    stop: Option<Stop>,
    asked: VecDeque<Asked>,
    asked_bytes: usize,
    /// When the client last had reason to start its time-out afresh.
    answered: Instant,
    /// When this host last ended a long pause.
    woke: Instant,
    exchange: Exchange,
    /// Whether each of the oldest requests may have changed something at a lost owner, up to the last that may have.
    doubts: VecDeque<bool>,
    /// The replies that the client has not taken.
    output: VecDeque<u8>,
    /// A first reply that is being held back, ahead of those.
    held: Option<String>,
}

/// How far the present owner has got.
#[derive(Default)]
struct Exchange {
    /// What it must be told before any of `asked`, and how many replies to that are still to be dropped.
    restating: VecDeque<Bytes>,
    unheard: usize,
    /// What is left of the request that is being sent.
    sending: Bytes,
    /// How many of `asked` it has been sent.
    sent: usize,
    /// How much it has been sent of the request after those, while that was still arriving.
    streamed: usize,
    /// Much of that request had come before this owner was found.
    is_behind: bool,
    /// It has the start of a request that has since been refused, and so can be sent no more.
    is_spoiled: bool,
    /// How many of the requests sent, from the front, it has answered `FENCED`. The client hears that only if they cannot be sent again.
    fenced: usize,
    /// Its last such answer. It is sent no more after one.
    fence: Option<Bytes>,
    has_left: bool,
    frames: Frames,
    /// The end of `output` that is a part of a reply, and is kept from the client.
    incomplete_bytes: usize,
    /// The client may have a part of the present reply, so only this owner can finish it.
    is_torn: bool,
}

/// A connection that goes back to being served by this host.
pub struct Homecoming {
    pub settings: Settings,
    pub first: FirstReply,
    /// Requests that the client has had replies to, and that must be said again.
    pub restated: Vec<Bytes>,
    /// The unanswered requests, of which the last may be a part.
    pub input: BytesMut,
    pub stand_ins: usize,
    pub output: BytesMut,
    /// What of that has been billed.
    pub billed: Traffic,
}

impl Transcript {
    /// Starts after the requests that `settings` and `unfinished` stand for, with the replies in `output` still to be sent.
    pub fn new(
        settings: Settings,
        unfinished: Unfinished,
        first: FirstReply,
        mut output: &[u8],
        woke: Instant,
    ) -> Self {
        let mut held = String::new();
        if first.is_held() {
            output.read_line(&mut held).expect("an error is a line of text");
        }
        Self {
            settings,
            first,
            unfinished,
            stand_ins: 0,
            parser: Parser::for_names(),
            partial: Vec::new(),
            is_partial_billed: false,
            stop: None,
            asked: VecDeque::new(),
            asked_bytes: 0,
            answered: Instant::now(),
            woke,
            exchange: Exchange::default(),
            doubts: VecDeque::new(),
            output: output.to_vec().into(),
            held: held.strip_prefix('-').map(String::from),
        }
    }

    /// The memory of the requests that await their replies.
    pub fn asked_bytes(&self) -> usize {
        self.asked_bytes + self.asked.len() * size_of::<Asked>()
    }

    pub fn output_bytes(&self) -> usize {
        self.output.len()
    }

    /// The memory that no reply will free before the client has sent more.
    pub fn unfinished_bytes(&self) -> usize {
        self.partial.capacity() + self.parser.name_bytes() + self.unfinished.held_bytes()
    }

    pub fn held_bytes(&self) -> usize {
        let queues = self.asked.capacity() * size_of::<Asked>()
            + self.exchange.restating.capacity() * size_of::<Bytes>();
        self.asked_bytes + queues + self.unfinished_bytes() + self.output.capacity()
    }

    /// Whether a request awaits its reply.
    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Whether the client has yet to be sent a reply.
    pub fn is_owed(&self) -> bool {
        self.is_asking() || !self.output.is_empty() || self.held.is_some()
    }

    pub fn is_within_request(&self) -> bool {
        self.parser.is_within_request()
    }

    /// Whether a `WATCH` or a transaction is under way, as of the last reply.
    pub fn is_unfinished(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn takes_input(&self) -> bool {
        self.stop.is_none()
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stop, Some(Stop::Over))
    }

    pub fn has_switched(&self) -> bool {
        matches!(self.stop, Some(Stop::Switched))
    }

    /// When the oldest request came, or the client was last answered.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.asked.front().map(|oldest| self.arrival_of(oldest).since)
    }

    /// The client has been answered, or is not reading.
    pub fn renew(&mut self) {
        self.answered = Instant::now();
    }

    /// Notes when this host last `woke`. No write from before then is sent, and an owner runs none that it has already.
    pub fn note_waking(&mut self, woke: Instant) {
        self.woke = woke;
    }

    fn arrival_of(&self, asked: &Asked) -> Arrival {
        Arrival { since: asked.arrival.since.max(self.answered), ..asked.arrival }
    }

    /// An owner may have counted so many of the oldest requests.
    pub fn note_counted(&mut self, requests: usize) {
        self.asked.iter_mut().take(requests).for_each(|asked| asked.is_counted = true);
    }

    /// What the next owner will be sent, after the login, that must not be billed again.
    pub fn billed(&self) -> Traffic {
        let restated = self
            .settings
            .profile
            .astray
            .restate()
            .chain(self.unfinished.restate())
            .map(|request| (request, true));
        let repeated = self.asked.iter().take_while(|it| it.is_billed).map(|it| (it.bytes(), it.is_counted));
        let mut billed = Traffic::default();
        for (request, is_counted) in restated.chain(repeated) {
            billed +=
                Traffic { requests: is_counted.into(), received_bytes: request.len() as u64, sent_bytes: 0 };
        }
        if self.is_partial_billed {
            billed.received_bytes += self.partial.len() as u64;
        }
        billed
    }

    /// Whether [`go_home`](Self::go_home) can express all that is under way.
    pub fn can_go_home(&self) -> bool {
        self.held.is_none()
            && !self.parser.is_skipping()
            && matches!(self.stop, None | Some(Stop::Switching | Stop::LastWords(..)))
    }

    /// `unread` is what has been read from the client and not taken.
    pub fn go_home(mut self, unread: &[u8]) -> Homecoming {
        (0..self.asked.len()).for_each(|index| self.refuse_if_late(index));
        let restated = std::mem::take(&mut self.unfinished).restate();
        let astray = std::mem::take(&mut self.settings.profile.astray);
        let billed = Traffic { sent_bytes: self.output.len() as u64, ..self.billed() };
        self.settings.profile.astray = astray;
        let mut input = BytesMut::with_capacity(self.asked_bytes + self.partial.len() + unread.len());
        let is_stand_in =
            |asked: &&Asked| words_of(&asked.bytes()).is_some_and(|it| Refusal::from_words(&it).is_some());
        let stand_ins = self.stand_ins + self.asked.iter().filter(is_stand_in).count();
        self.asked.into_iter().for_each(|asked| input.extend_from_slice(&asked.bytes()));
        match self.stop {
            Some(Stop::LastWords(_, request)) => input.extend_from_slice(request),
            _ => input.extend([&self.partial, unread].into_iter().flatten()),
        }
        let output = Bytes::from(Vec::from(self.output)).into();
        Homecoming { settings: self.settings, first: self.first, restated, input, stand_ins, output, billed }
    }
}

/// Frees most of a queue's allocation once little of it is in use.
fn trim<T>(queue: &mut VecDeque<T>) {
    let enough = (2 * queue.len()).max(SPARE_BYTES / size_of::<T>());
    if queue.capacity() > 2 * enough {
        queue.shrink_to(enough);
    }
}

#[cfg(test)]
mod tests;
