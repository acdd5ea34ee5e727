//! Replies, and their bytes in RESP2 and RESP3.

use std::fmt::Display;

use bytes::{BufMut, Bytes, BytesMut};
use keelbox_enclave::Error;

use crate::scan::{Cursors, Page};

/// How much of a client's own text an error repeats.
const MAX_QUOTED_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    String(Option<Bytes>),
    /// A string that `valkey-cli` prints as it is.
    Text(String),
    Array(Vec<Reply>),
    Map(Vec<(&'static str, Reply)>),
    /// A watched key has changed.
    Aborted,
    /// It gets its cursor only when it is sent, since a transaction may run more than once.
    Page(Box<Page>),
}

impl Reply {
    pub const OK: Self = Self::Status("OK");

    pub fn error(message: impl Display) -> Self {
        Self::Error(message.to_string().replace(['\r', '\n'], " ").into())
    }

    pub fn string(text: impl Into<Bytes>) -> Self {
        Self::String(Some(text.into()))
    }

    pub fn count(count: usize) -> Self {
        Self::Integer(count as i64)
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
            // One answer for both, so that it does not tell which tenants exist.
            Error::WrongSecret | Error::NoSuchTenant => {
                return Self::error("WRONGPASS invalid username-password pair or user is disabled.");
            }
        };
        Self::error(format_args!("{word} {error}"))
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Status(_) | Self::Integer(_) | Self::String(None) | Self::Aborted => 0,
                Self::Error(message) => message.len(),
                Self::String(Some(value)) => value.len(),
                Self::Text(text) => text.len(),
                Self::Array(items) => items.iter().map(Self::bytes).sum(),
                Self::Map(entries) => entries.iter().map(|(name, value)| name.len() + value.bytes()).sum(),
                Self::Page(page) => page.bytes(),
            }
    }
}

/// A client's text, cut short, for an error message.
pub fn quote(text: &[u8]) -> impl Display {
    String::from_utf8_lossy(&text[..text.len().min(MAX_QUOTED_BYTES)])
}

pub struct Encoder<'a> {
    pub out: &'a mut BytesMut,
    pub dialect: Dialect,
    /// Every reply with a [`Page`] has them.
    pub cursors: Option<&'a Cursors>,
}

impl Encoder<'_> {
    pub fn reply(&mut self, reply: Reply) {
        match (reply, self.dialect) {
            (Reply::Status(status), _) => self.line(b"+", status.as_bytes()),
            (Reply::Error(message), _) => self.line(b"-", message.as_bytes()),
            (Reply::Integer(number), _) => self.number(b":", number),
            (Reply::String(Some(value)), _) => self.string(&value),
            (Reply::String(None), Dialect::Resp2) => self.number(b"$", -1),
            (Reply::Aborted, Dialect::Resp2) => self.number(b"*", -1),
            (Reply::String(None) | Reply::Aborted, Dialect::Resp3) => self.line(b"_", b""),
            (Reply::Text(text), Dialect::Resp2) => self.string(text.as_bytes()),
            (Reply::Text(text), Dialect::Resp3) => {
                self.number(b"=", "txt:".len() + text.len());
                self.line(b"txt:", text.as_bytes());
            }
            (Reply::Array(items), _) => {
                self.number(b"*", items.len());
                items.into_iter().for_each(|item| self.reply(item));
            }
            (Reply::Map(entries), dialect) => {
                match dialect {
                    Dialect::Resp2 => self.number(b"*", 2 * entries.len()),
                    Dialect::Resp3 => self.number(b"%", entries.len()),
                }
                for (name, value) in entries {
                    self.string(name.as_bytes());
                    self.reply(value);
                }
            }
            (Reply::Page(page), _) => self.reply(page.into_reply(self.cursors.expect("SCAN needs a tenant"))),
        }
    }

    fn line(&mut self, start: &[u8], text: &[u8]) {
        self.out.reserve(start.len() + text.len() + 2);
        self.out.put_slice(start);
        self.out.put_slice(text);
        self.out.put_slice(b"\r\n");
    }

    fn number(&mut self, kind: &[u8], number: impl itoa::Integer) {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes());
    }

    pub fn string(&mut self, value: &[u8]) {
        self.number(b"$", value.len());
        self.line(b"", value);
    }
}
