//! Replies, and their bytes in RESP2 and RESP3.

use std::{fmt::Display, vec};

use bytes::{BufMut, Bytes, BytesMut};
use keelbox_enclave::{Blob, Error};
pub use keelbox_script::decimal;
use serde::{Deserialize, Serialize};

use crate::cursors::Cursors;

/// How much of a client's own text an error repeats.
const MAX_QUOTED_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dialect {
    Resp2 = 2,
    Resp3 = 3,
}

#[derive(Clone, Debug)]
pub enum Reply {
    Status(&'static str),
    /// Its first word says what happened to the request.
    Error(Box<str>),
    Integer(i64),
    Double(f64),
    String(Option<Bytes>),
    /// A string that `valkey-cli` prints as it is.
    Text(String),
    Array(Vec<Reply>),
    Set(Vec<Reply>),
    /// A message, or what confirms a subscription.
    Push(Vec<Reply>),
    Map(Vec<(&'static str, Reply)>),
    /// Names and values in turn.
    Pairs(Vec<Reply>),
    /// A watched key has changed.
    Aborted,
    /// The key that a scan goes on from. It is [named](Self::name_cursors) only at the gate, since a transaction may run twice.
    Cursor(Option<Bytes>),
    /// A string that is still on the disk. It is read while its transaction waits at the gate, and is never a part of another reply.
    Unread(Box<Blob>),
    /// A push message, which answers no request.
    Notice(&'static [u8]),
    /// Bytes that are sent as they are.
    Encoded(Bytes),
}

impl From<u64> for Reply {
    fn from(count: u64) -> Self {
        Self::Integer(count as i64)
    }
}

impl Reply {
    pub const OK: Self = Self::Status("OK");
    pub const NIL: Self = Self::String(None);
    pub const NIL_ARRAY: Self = Self::Aborted;

    pub fn error(message: impl Display) -> Self {
        Self::Error(message.to_string().replace(['\r', '\n'], " ").into())
    }

    pub fn as_error(&self) -> Option<&str> {
        if let Self::Error(text) = self { Some(text) } else { None }
    }

    pub fn string(text: impl Into<Bytes>) -> Self {
        Self::String(Some(text.into()))
    }

    pub fn count(count: usize) -> Self {
        Self::Integer(count as i64)
    }

    pub fn truth(holds: bool) -> Self {
        Self::Integer(holds.into())
    }

    /// [`Reply::bytes`] of a string of this length.
    pub fn string_bytes(len: usize) -> usize {
        size_of::<Self>() + len
    }

    /// A read that shared a failed transaction with a write did nothing, so it is never `UNKNOWN`.
    pub fn failure(error: &Error, may_write: bool) -> Self {
        let word = match error {
            Error::Refused(_) => "REFUSED",
            Error::Fenced(_) => "FENCED",
            Error::TryAgain(_) => "TRYAGAIN",
            Error::Unknown(_) if may_write => "UNKNOWN",
            Error::Unknown(_) => return Self::error("TRYAGAIN the ledger did not confirm this read"),
            Error::Quota => "OOM",
            Error::TooLarge(_) => "ERR",
            Error::Suspended => "SUSPENDED",
            Error::ReadOnly => "NOPERM",
            // One answer for both, so that it does not tell which tenants exist.
            Error::WrongSecret | Error::NoSuchTenant => {
                return Self::error("WRONGPASS invalid username-password pair or user is disabled.");
            }
        };
        Self::error(format_args!("{word} {error}"))
    }

    pub fn name_cursors(&mut self, cursors: &Cursors) {
        match self {
            Self::Cursor(next) => {
                *self = Self::string(next.as_ref().map_or(0, |key| cursors.name(key)).to_string())
            }
            Self::Array(items) => items.iter_mut().for_each(|item| item.name_cursors(cursors)),
            _ => {}
        }
    }

    /// Only the owner that has made it can name it.
    pub fn has_cursor(&self) -> bool {
        match self {
            Self::Cursor(_) => true,
            Self::Array(items) => items.iter().any(Self::has_cursor),
            _ => false,
        }
    }

    pub fn encode(self, dialect: Dialect) -> Bytes {
        let mut bytes = BytesMut::new();
        Encoder::default().write_one(self, &mut Output { bytes: &mut bytes, dialect }, usize::MAX);
        bytes.freeze()
    }

    /// Its encoding has at least so many bytes.
    pub fn least_encoded_bytes(&self) -> usize {
        "_\r\n".len()
            + match self {
                Self::Array(items) | Self::Set(items) | Self::Push(items) | Self::Pairs(items) => {
                    items.iter().map(Self::least_encoded_bytes).sum()
                }
                Self::Map(entries) => entries.iter().map(|(_, value)| value.least_encoded_bytes()).sum(),
                Self::Encoded(bytes) => return bytes.len(),
                _ => self.bytes() - size_of::<Self>(),
            }
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Status(_) | Self::Integer(_) | Self::Double(_) | Self::Aborted | Self::Notice(_) => 0,
                Self::Error(message) => message.len(),
                Self::Encoded(bytes) => bytes.len(),
                Self::String(text) | Self::Cursor(text) => text.as_ref().map_or(0, Bytes::len),
                Self::Unread(value) => value.len(),
                Self::Text(text) => text.len(),
                Self::Array(items) | Self::Set(items) | Self::Push(items) | Self::Pairs(items) => {
                    items.iter().map(Self::bytes).sum()
                }
                Self::Map(entries) => entries.iter().map(|(name, value)| name.len() + value.bytes()).sum(),
            }
    }
}

/// A client's text, cut short, for an error message.
pub fn quote(text: &[u8]) -> impl Display {
    String::from_utf8_lossy(&text[..text.len().min(MAX_QUOTED_BYTES)])
}

/// Turns replies into bytes a piece at a time, so that a large one is neither copied whole nor holds the thread.
#[derive(Default)]
pub struct Encoder {
    /// What is left of each array that has been begun, outermost first.
    open: Vec<vec::IntoIter<Reply>>,
    /// What is left of a long string.
    rest: Bytes,
}

/// Where an [`Encoder`] writes.
pub struct Output<'a> {
    pub bytes: &'a mut BytesMut,
    pub dialect: Dialect,
}

impl Encoder {
    /// The replies before them must have been written.
    pub fn begin(&mut self, replies: Vec<Reply>) {
        self.open.push(replies.into_iter());
    }

    /// [`begin`](Self::begin) and [`write`](Self::write), for one reply.
    pub fn write_one(&mut self, reply: Reply, out: &mut Output, limit: usize) -> bool {
        self.write_head(reply, out, limit.saturating_sub(out.bytes.len()));
        self.write(out, limit)
    }

    /// Writes until the output has `limit` bytes, and says whether that has finished the replies.
    pub fn write(&mut self, out: &mut Output, limit: usize) -> bool {
        loop {
            let room = limit.saturating_sub(out.bytes.len());
            if !self.rest.is_empty() {
                out.bytes.put_slice(&self.rest.split_to(room.min(self.rest.len())));
                if !self.rest.is_empty() {
                    return false;
                }
                self.rest = Bytes::new();
                out.bytes.put_slice(b"\r\n");
                continue;
            }
            let Some(items) = self.open.last_mut() else { return true };
            if items.len() == 0 {
                self.open.pop();
            } else if room == 0 {
                return false;
            } else if let Some(reply) = items.next() {
                self.write_head(reply, out, room);
            }
        }
    }

    fn write_head(&mut self, reply: Reply, out: &mut Output, room: usize) {
        match (reply, out.dialect) {
            (Reply::Status(status), _) => out.line(b"+", status.as_bytes()),
            (Reply::Error(message), _) => out.line(b"-", message.as_bytes()),
            (Reply::Encoded(bytes), _) if bytes.len() > room.max(2) && bytes.ends_with(b"\r\n") => {
                self.rest = bytes.slice(..bytes.len() - 2)
            }
            (Reply::Encoded(bytes), _) => out.bytes.put_slice(&bytes),
            (Reply::Notice(bytes), _) => out.bytes.put_slice(bytes),
            (Reply::Integer(number), _) => out.number(b":", number),
            (Reply::String(Some(value)), _) if value.len() > room => {
                out.number(b"$", value.len());
                self.rest = value;
            }
            (Reply::String(Some(value)), _) => out.string(&value),
            (Reply::String(None), Dialect::Resp2) => out.number(b"$", -1),
            (Reply::Aborted, Dialect::Resp2) => out.number(b"*", -1),
            (Reply::String(None) | Reply::Aborted, Dialect::Resp3) => out.line(b"_", b""),
            (Reply::Text(text), Dialect::Resp2) => out.string(text.as_bytes()),
            (Reply::Text(text), Dialect::Resp3) => {
                out.number(b"=", "txt:".len() + text.len());
                out.line(b"txt:", text.as_bytes());
            }
            (Reply::Double(number), Dialect::Resp2) => out.string(decimal(number).as_bytes()),
            (Reply::Double(number), Dialect::Resp3) => out.line(b",", decimal(number).as_bytes()),
            (Reply::Set(items), Dialect::Resp3) => {
                out.number(b"~", items.len());
                self.begin(items);
            }
            (Reply::Push(items), Dialect::Resp3) => {
                out.number(b">", items.len());
                self.begin(items);
            }
            (Reply::Array(items), _)
            | (Reply::Push(items) | Reply::Pairs(items) | Reply::Set(items), Dialect::Resp2) => {
                out.number(b"*", items.len());
                self.begin(items);
            }
            (Reply::Pairs(items), Dialect::Resp3) => {
                out.number(b"%", items.len() / 2);
                self.begin(items);
            }
            (Reply::Map(entries), _) => {
                let items = entries.into_iter().flat_map(|(name, value)| [Reply::string(name), value]);
                self.write_head(Reply::Pairs(items.collect()), out, room);
            }
            (Reply::Cursor(_), _) => unreachable!("it has been named at the gate"),
            (Reply::Unread(_), _) => unreachable!("it has been read at the gate"),
        }
    }
}

impl Output<'_> {
    fn line(&mut self, start: &[u8], text: &[u8]) {
        self.bytes.reserve(start.len() + text.len() + 2);
        self.bytes.put_slice(start);
        self.bytes.put_slice(text);
        self.bytes.put_slice(b"\r\n");
    }

    pub fn number(&mut self, kind: &[u8], number: impl itoa::Integer) {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes());
    }

    pub fn string(&mut self, value: &[u8]) {
        self.number(b"$", value.len());
        self.line(b"", value);
    }
}
