//! The replies that are known and that the client has not taken, in order.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use keelbox_enclave::Seen;
use tokio::time::Instant;

use super::{MEAGRE_BYTES, WRITE_BYTES, first::FirstReply};
use crate::reply::{Dialect, Encoder, Output, Reply};

/// The buffer that an idle connection keeps.
const SMALL_BUFFER_BYTES: usize = 2 << 10;

pub struct Outbox {
    /// Change it only when all [is encoded](Self::is_encoded).
    pub dialect: Dialect,
    /// A reply that it holds back is the first of the queue.
    pub first: FirstReply,
    /// So much of what is still to be sent has been billed by the owner.
    pub billed_bytes: usize,
    /// What the host's metrics have yet to be told.
    pub seen: Seen,
    /// The owner has counted the next error.
    is_error_counted: bool,
    /// Each with its memory.
    queue: VecDeque<(Vec<Reply>, usize)>,
    encoder: Encoder,
    /// The memory of what the encoder has been given, and of that with the queue.
    encoding_bytes: usize,
    unencoded_bytes: usize,
    output: BytesMut,
}

impl Outbox {
    pub fn new(now: Instant) -> Self {
        Self {
            dialect: Dialect::Resp2,
            first: FirstReply::given(now),
            billed_bytes: 0,
            seen: Seen::default(),
            is_error_counted: false,
            queue: VecDeque::new(),
            encoder: Encoder::default(),
            encoding_bytes: 0,
            unencoded_bytes: 0,
            output: BytesMut::new(),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.unencoded_bytes + self.output.len()
    }

    pub fn is_encoded(&self) -> bool {
        self.unencoded_bytes == 0
    }

    pub fn push(&mut self, mut replies: Vec<Reply>, now: Instant) {
        if self.first.is_owed() && !matches!(replies[0], Reply::Notice(_) | Reply::Push(_)) {
            // Only notices and messages are ahead of it.
            self.encode(usize::MAX);
            self.first.note_reply(&mut replies[0], now);
        }
        let bytes = size_of::<(Vec<Reply>, usize)>() + replies.iter().map(Reply::bytes).sum::<usize>();
        self.unencoded_bytes += bytes;
        self.queue.push_back((replies, bytes));
    }

    pub fn push_one(&mut self, mut reply: Reply, now: Instant) {
        if !matches!(reply, Reply::Status(_)) || !self.is_encoded() || self.output.len() >= MEAGRE_BYTES {
            return self.push(vec![reply], now);
        }
        self.first.note_reply(&mut reply, now);
        self.encoder.write_one(
            reply,
            &mut Output { bytes: &mut self.output, dialect: self.dialect },
            usize::MAX,
        );
    }

    /// Takes replies, or a part of one, that the owner has encoded.
    pub fn push_encoded(&mut self, mut bytes: &[u8], now: Instant) {
        // A client acts on the text of its first error, whoever has worded it.
        if let (true, [b'-', rest @ ..]) = (self.first.is_owed(), bytes)
            && let Some(len) = rest.windows(2).position(|end| end == b"\r\n")
        {
            self.push(vec![Reply::Error(String::from_utf8_lossy(&rest[..len]).into())], now);
            (bytes, self.is_error_counted) = (&rest[len + 2..], true);
        }
        self.first.note_success();
        if self.is_encoded() && self.output.len() < WRITE_BYTES {
            self.output.extend_from_slice(bytes);
        } else {
            self.push(vec![Reply::Encoded(Bytes::copy_from_slice(bytes))], now);
        }
    }

    /// Lets a first reply that is being held back go, if there is a `verdict` on what it must say.
    pub fn release_first(&mut self, verdict: impl FnOnce(&mut FirstReply, &str) -> Option<Reply>) -> bool {
        let held = &mut self.queue[0].0[0];
        let Reply::Error(error) = &*held else { unreachable!("only an error is held back") };
        verdict(&mut self.first, error).map(|reply| *held = reply).is_some()
    }

    /// Encodes the replies that may leave, until the output has `limit` bytes, and returns that.
    pub fn encode(&mut self, limit: usize) -> &[u8] {
        let mut output = Output { bytes: &mut self.output, dialect: self.dialect };
        while self.unencoded_bytes > 0 && self.encoder.write(&mut output, limit) {
            self.unencoded_bytes -= std::mem::take(&mut self.encoding_bytes);
            let Some((replies, bytes)) = self.queue.pop_front_if(|_| !self.first.is_held()) else { break };
            for text in replies.iter().filter_map(Reply::as_error) {
                self.seen.note_error(text, usize::from(!std::mem::take(&mut self.is_error_counted)));
            }
            self.encoder.begin(replies);
            self.encoding_bytes = bytes;
        }
        &self.output
    }

    /// Drops the first bytes of the output, and returns how many of them have not been billed.
    pub fn consume(&mut self, bytes: usize) -> usize {
        self.output.advance(bytes);
        let billed_bytes = self.billed_bytes.min(bytes);
        self.billed_bytes -= billed_bytes;
        bytes - billed_bytes
    }

    /// An empty buffer keeps its whole allocation, which no charge would count.
    pub fn shrink(&mut self) {
        if self.output.try_reclaim(SMALL_BUFFER_BYTES + 1) {
            self.output = BytesMut::new();
        }
        self.queue.shrink_to(8);
    }
}
