//! Carries a conversation's batches to another host, and the answers back.
//!
//! Each side sends frames in postcard. A client's words and an owner's replies follow their frames as bytes of a stated
//! length, so nothing in them can pass for a frame.

mod envelopes;
mod far;
mod gathering;
mod join;
mod near;
mod seats;
pub mod spurs;

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use keelbox_chain::{Head, TenantName};
use keelbox_enclave::{
    Error, Strain, Traffic,
    docket::{Envelope, History},
};
use keelbox_machine::Stream;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use self::{
    far::{serve, serve_lane},
    join::join,
    near::Link,
    seats::{ClientId, Seats, Ticket},
};
use crate::{
    batch::{Blocked, Kind, Tag, Terms},
    message::{Bookmark, Scope},
    reply::Dialect,
};

/// What is read, and what is made ready for sending, at once.
const BUFFER_BYTES: usize = 32 << 10;
/// What an idle tunnel keeps for each.
const SMALL_BUFFER_BYTES: usize = 1 << 10;

#[derive(Serialize, Deserialize)]
struct Login {
    /// A tunnel that only checks a secret has none, and leaves the client's other one alone.
    ticket: Option<Ticket>,
    name: TenantName,
    secret: Bytes,
    assurance: crate::search::Assurance,
}

/// The owner's answer to that. The frames below follow it.
type Admission = Result<(), Error>;

#[derive(Serialize, Deserialize)]
enum ToOwner {
    /// So many bytes follow.
    Word(usize),
    /// The words since the last command are one.
    Command,
    /// The last word is the reply to a command that needs no records: its text if it is an error, and else its bytes.
    Answered { is_error: bool },
    /// The words and commands since the last batch will not run.
    Forget,
    /// The commands since the last batch are one, of so many requests. Its deadline is on the owner's clock.
    Run { kind: Kind, dialect: Dialect, database: u8, requests: usize, deadline: Duration, terms: Terms },
    /// The traffic of which the owner sees nothing.
    Bill(Traffic),
    /// A run of release 0.9.0 sends it, and it means nothing.
    TakesBookmarks,
    /// A run can read [`ToRelay::UnstoredAt`]. An owner of release 0.9.0 must be told so.
    TakesFlushes,
    /// The words since the last command are a [stand-in](crate::commands::Command::stand_in), with this count of flushes.
    StandIn(u64),
    /// From level 10. It asks for a [`ToRelay::Footing`], after which envelopes may come.
    TakesFooting,
    /// That of the next [`ToOwner::Run`].
    Envelope(Envelope),
    /// The same, if it goes on from the last in all but this: how many requests before it have no reply yet.
    NextEnvelope(u64),
    /// From level 10.
    Card(crate::stay::roll::Card),
}

#[derive(Serialize, Deserialize)]
enum ToRelay {
    /// As [`Answer::Encoded`](crate::batch::Answer::Encoded): the lengths of the ends and of the part, which follow, and the
    /// number of requests. Its own length is fixed, so that it can be written last.
    Replies([[u8; 4]; 3]),
    Failed {
        error: Error,
        requests: usize,
    },
    Blocked(Blocked),
    Woken,
    /// With the lengths of its pattern, channel and payload, which follow.
    Message(Scope, [u32; 3]),
    MessagesLost,
    /// It answers what needs no answer, since a tunnel that has had none puts its owner in doubt.
    Noted,
    /// With the sum of the bills that have been taken, and the head that has taken the tenant, if one has.
    Left(Traffic, Option<Head>),
    Bookmark(Bookmark),
    Unstored,
    /// With the count of flushes. From level 9.
    UnstoredAt(u64),
    /// With the ledger's time in seconds, unless the owner keeps no docket.
    Footing(Option<(History, u64)>),
    /// From level 10, and only after a footing.
    Strained(Strain),
    /// These three answer only what has come in an envelope.
    Refused {
        strain: Strain,
        requests: usize,
    },
    /// With the length of its reply, which follows.
    Preview {
        number: u64,
        tag: Tag,
        len: u32,
    },
    Previewed(Tag),
}

/// Whether these bytes of an owner's may tell a client anything of the records.
///
/// The rest of a long frame can look as if it did not. But all that it says had been applied before its start was sent.
pub fn may_hold_answer(mut bytes: &[u8]) -> bool {
    while let Ok((
        ToRelay::Woken
        | ToRelay::MessagesLost
        | ToRelay::Bookmark(_)
        | ToRelay::Noted
        | ToRelay::Footing(_)
        | ToRelay::Strained(_)
        | ToRelay::Left(..)
        | ToRelay::Failed { error: Error::TryAgain(_) | Error::Fenced(_), .. },
        rest,
    )) = postcard::take_from_bytes(bytes)
    {
        bytes = rest;
    }
    !bytes.is_empty()
}

/// One end of a tunnel.
struct Wire {
    stream: Stream,
    input: BytesMut,
    /// The last read filled the buffer.
    is_input_deep: bool,
    output: BytesMut,
}

impl Wire {
    fn new(stream: Stream) -> Self {
        Self { stream, input: BytesMut::new(), is_input_deep: false, output: BytesMut::new() }
    }

    fn held_bytes(&self) -> usize {
        self.input.capacity() + self.output.capacity()
    }

    fn put(&mut self, frame: &impl Serialize) {
        postcard::to_io(frame, (&mut self.output).writer()).expect("memory takes any frame");
    }

    /// The next frame and its length, if it has come.
    fn peek<T: DeserializeOwned>(&self) -> io::Result<Option<(T, usize)>> {
        match postcard::take_from_bytes(&self.input) {
            Ok((frame, rest)) => Ok(Some((frame, self.input.len() - rest.len()))),
            Err(postcard::Error::DeserializeUnexpectedEnd) if self.input.len() < BUFFER_BYTES => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    /// Reads more. The end of the stream is an error.
    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.input.reserve(if self.is_input_deep { BUFFER_BYTES } else { SMALL_BUFFER_BYTES });
        let read = pin!(self.stream.read_buf(&mut self.input)).poll(context);
        self.is_input_deep =
            read.is_ready() && (self.is_input_deep || self.input.len() == self.input.capacity());
        if read.is_pending() {
            shrink(&mut self.input);
        }
        Poll::Ready(if ready!(read)? > 0 { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) })
    }

    /// Says whether anything went. A tunnel needs no flush.
    fn send(&mut self, context: &mut Context) -> io::Result<bool> {
        if self.output.is_empty() {
            shrink(&mut self.output);
            return Ok(false);
        }
        let sent = Pin::new(&mut self.stream).poll_write(context, &self.output)?;
        Ok(sent.map(|count| self.output.advance(count)).is_ready())
    }

    async fn send_all(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.output).await
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some((frame, len)) = self.peek()? {
                self.input.advance(len);
                return Ok(frame);
            }
            std::future::poll_fn(|context| self.poll_fill(context)).await?;
        }
    }
}

/// An empty buffer keeps its whole allocation, which no charge would count.
fn shrink(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(2 * SMALL_BUFFER_BYTES) {
        *buffer = BytesMut::new();
    }
}
