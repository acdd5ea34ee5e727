//! A client's stream, which can take in any number of requests that its tenant has no room for.
//!
//! Many clients write a whole pipeline before they read. If the host stopped reading for good, such a client would time
//! out, and send again what has taken effect. So once its unread replies fill the share, the rest of what it sends is only
//! counted. That is read later as [the stand-ins](crate::refusal) of refused requests.

use std::{
    collections::VecDeque,
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use keelbox_enclave::{Charge, Share};
use keelbox_machine::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    parser::{Limits, Parser, Request},
    refusal::{Cause, Refusal, Refused},
    relay::{Role, Script},
};

/// One TLS record.
pub const BUFFER_BYTES: usize = 16 << 10;
/// Reading stops at this many runs of like requests. A transaction makes three, until half of them are used.
const MAX_RUNS: usize = 16 << 10;
/// A request that holds more is none of those that shape a transaction.
const SHAPING_BYTES: usize = 1 << 10;

pub struct Inlet {
    stream: Stream,
    overflow: Option<Box<Overflow>>,
    /// How many stand-ins this host has put in the input, and its reader has yet to meet. Any more are the client's own.
    pub stand_ins: usize,
}

struct Overflow {
    parser: Parser,
    unparsed: BytesMut,
    /// What stands for each request, and for how many in a row.
    runs: VecDeque<(Shed, u32)>,
    /// What is left to read of the first.
    reading: Bytes,
    is_ended: bool,
    charge: Charge,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Shed {
    Refused(Refused),
    // These must take effect, or what the client sends afterwards could run outside its transaction.
    Multi,
    Discard,
    Unwatch,
    Quit,
    /// The stream cannot be followed.
    Garbage,
}

impl Shed {
    fn of(words: &[Bytes]) -> Self {
        match Role::of(words) {
            Role::Multi => Self::Multi,
            Role::Discard => Self::Discard,
            Role::Unwatch => Self::Unwatch,
            Role::Quit => Self::Quit,
            Role::Watch => Self::Refused(Refused::Watch),
            Role::Exec => Self::Refused(Refused::Exec),
            Role::Select if words[1..] != ["0"] => Self::Refused(Refused::Select),
            _ => Self::Refused(Refused::Other),
        }
    }

    fn bytes(self) -> Bytes {
        match self {
            Self::Refused(refused) => Script::of(&Refusal(refused, Cause::Overloaded).words()).bytes.into(),
            Self::Multi => "MULTI\n".into(),
            Self::Discard => "DISCARD\n".into(),
            Self::Unwatch => "UNWATCH\n".into(),
            Self::Quit => "QUIT\n".into(),
            Self::Garbage => Parser::GARBAGE.into(),
        }
    }
}

impl Overflow {
    fn count(&mut self, shed: Shed) {
        let mut requests: u32 = 1;
        if shed == Shed::Refused(Refused::Exec) && self.runs.len() >= MAX_RUNS / 2 {
            // No transaction is open after it, so its `MULTI` need not take effect.
            while let Some((_, count)) = self.runs.pop_back_if(|(last, count)| {
                matches!(last, Shed::Multi | Shed::Refused(Refused::Other))
                    && count.checked_add(requests).is_some()
            }) {
                requests += count;
            }
        }
        match self.runs.back_mut() {
            Some((last, count)) if *last == shed && count.checked_add(requests).is_some() => {
                *count += requests
            }
            _ => self.runs.push_back((shed, requests)),
        }
    }

    fn count_skipped(&mut self) {
        self.count(Shed::Refused(Refusal::of(self.parser.skipped_name(), Cause::Overloaded).0));
    }

    fn parse(&mut self) {
        let unparsed = std::mem::take(&mut self.unparsed);
        let mut rest = &unparsed[..];
        while !self.is_ended {
            match self.parser.next(&mut rest, &Limits::AFTER_AUTH) {
                Ok(Some(Request::Words(words))) => self.count(Shed::of(&words)),
                Ok(Some(Request::TooLarge(_))) => self.count_skipped(),
                Ok(None) => break,
                Err(_) => {
                    self.count(Shed::Garbage);
                    (self.is_ended, rest) = (true, &[]);
                }
            }
        }
        if self.parser.held_bytes() > SHAPING_BYTES {
            self.parser.abandon();
            self.count_skipped();
        }
        self.unparsed = rest.into();
        self.charge.force(self.unparsed.len() + self.runs.capacity() * size_of::<(Shed, u32)>());
    }

    fn poll_fill(&mut self, stream: &mut Stream, context: &mut Context) -> Poll<()> {
        self.is_ended |= !matches!(ready!(poll_read(stream, &mut self.unparsed, context)), Ok(1..));
        self.parse();
        Poll::Ready(())
    }
}

impl Inlet {
    pub fn new(stream: Stream) -> Self {
        Self { stream, overflow: None, stand_ins: 0 }
    }

    /// Requests that have been counted and not read are dropped.
    pub fn into_stream(self) -> Stream {
        self.stream
    }

    /// Counts some of what the client is sending. When that begins, `give_up` yields the parser that the reader had, and
    /// all that it had read of requests that are not yet its own. The reader starts afresh.
    pub fn poll_shed(
        &mut self,
        context: &mut Context,
        share: &Share,
        give_up: impl FnOnce() -> (Parser, BytesMut),
    ) -> Poll<()> {
        if let Some(overflow) = &mut self.overflow {
            let has_room = !overflow.is_ended && overflow.runs.len() < MAX_RUNS;
            return if has_room { overflow.poll_fill(&mut self.stream, context) } else { Poll::Pending };
        }
        let mut first = BytesMut::new();
        if !matches!(ready!(poll_read(&mut self.stream, &mut first, context)), Ok(1..)) {
            return Poll::Pending;
        }
        let ((old, mut unparsed), mut parser) = (give_up(), Parser::for_names());
        parser.skip_like(&old);
        unparsed.extend_from_slice(&first);
        let (runs, reading, charge) = (VecDeque::new(), Bytes::new(), share.empty_charge());
        self.overflow
            .insert(Box::new(Overflow { parser, unparsed, runs, reading, is_ended: false, charge }))
            .parse();
        Poll::Ready(())
    }
}

impl AsyncRead for Inlet {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (Self { stream, overflow, stand_ins }, room) = (self.get_mut(), into.remaining());
        while let Some(shed) = overflow.as_mut().filter(|_| into.remaining() > 0) {
            if !shed.reading.is_empty() {
                let count = shed.reading.len().min(into.remaining());
                into.put_slice(&shed.reading[..count]);
                shed.reading.advance(count);
            } else if let Some((next, count)) = shed.runs.front_mut() {
                *stand_ins += usize::from(matches!(next, Shed::Refused(_)));
                (shed.reading, *count) = (next.bytes(), *count - 1);
                shed.runs.pop_front_if(|(_, count)| *count == 0);
            } else if into.remaining() < room || shed.is_ended {
                return Poll::Ready(Ok(()));
            } else if shed.parser.is_within_request() || !shed.unparsed.is_empty() {
                ready!(shed.poll_fill(stream, context));
            } else {
                *overflow = None;
            }
        }
        if overflow.is_some() { Poll::Ready(Ok(())) } else { Pin::new(stream).poll_read(context, into) }
    }
}

impl AsyncWrite for Inlet {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Reads through the stack, so that no buffer is kept while there is nothing to read.
pub fn poll_read(
    from: &mut (impl AsyncRead + Unpin),
    into: &mut BytesMut,
    context: &mut Context,
) -> Poll<io::Result<usize>> {
    let mut buffer = [MaybeUninit::uninit(); BUFFER_BYTES];
    let mut buffer = ReadBuf::uninit(&mut buffer);
    ready!(Pin::new(from).poll_read(context, &mut buffer))?;
    into.extend_from_slice(buffer.filled());
    Poll::Ready(Ok(buffer.filled().len()))
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, time::Duration};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::timeout,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn any_number_of_transactions_is_counted_and_only_an_unfinished_one_is_left_open() {
        let share = keelbox_shares::Shares::new(keelbox_machine::Machine::os(), 1 << 20).of("t");
        let (near, mut client) = tokio::io::duplex(1024);
        let mut inlet = Inlet::new(Box::new(near));
        let requests = "GET a\nMULTI\nINCR a\nINCR b\nEXEC\n".repeat(MAX_RUNS) + "MULTI\nINCR a\n";
        let shed = async {
            loop {
                poll_fn(|context| inlet.poll_shed(context, &share, Default::default)).await;
            }
        };
        let written = tokio::select! {
            written = timeout(Duration::from_secs(5), client.write_all(requests.as_bytes())) => written,
            never = shed => never,
        };
        written.expect("the client is not left blocked").unwrap();
        drop(client);
        let mut read = Vec::new();
        inlet.read_to_end(&mut read).await.unwrap();
        let (mut parser, mut rest, mut roles) = (Parser::logged_in(), &read[..], Vec::new());
        while let Some(Request::Words(words)) = parser.next(&mut rest, &Limits::AFTER_AUTH).unwrap() {
            roles.push(Role::of(&words));
        }
        assert_eq!(roles.len(), requests.lines().count());
        assert!(roles.iter().skip(4).step_by(5).all(|role| *role == Role::Exec));
        assert_eq!(roles[roles.len() - 2], Role::Multi);
    }
}
