//! What an owner has had of the next batch on a tunnel. No I/O.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use keelbox_enclave::{FREE_BYTES, Shed};
use tokio::time::Instant;

use crate::{
    batch::FULL_BYTES,
    commands::{Command, table},
    parser::{ARGUMENT_OVERHEAD_BYTES, Limits},
    reply::Reply,
};

/// A transaction at its limit, and a request that is about to be refused for taking it past that.
const MAX_BYTES: usize = 3 * Limits::AFTER_AUTH.request_bytes;

#[derive(Default)]
pub struct Gathering {
    pub commands: Vec<Command>,
    words: Vec<Bytes>,
    word: Vec<u8>,
    /// What is still to come of that.
    bytes_left: Option<usize>,
    /// Its memory, and the part of that which is the commands'.
    pub bytes: usize,
    commands_bytes: usize,
    /// It has been given up for want of memory, and the rest of it is skipped.
    pub is_dropped: bool,
    pub starved: Option<Instant>,
    pub shed: Shed,
}

impl Gathering {
    pub fn begin_word(&mut self, len: usize) -> io::Result<()> {
        self.bytes_left = Some(len);
        if !self.is_dropped {
            self.bytes = self.bytes.saturating_add(len).saturating_add(ARGUMENT_OVERHEAD_BYTES);
            if self.bytes > MAX_BYTES {
                return Err(io::ErrorKind::InvalidData.into());
            }
            // Each word gets an allocation of its own, so a stored value never keeps a read buffer alive.
            self.word.reserve_exact(len);
        }
        Ok(())
    }

    /// Consumes what `input` has of a word that has been begun, and says whether a frame is next.
    pub fn end_word(&mut self, input: &mut BytesMut) -> bool {
        let Some(left) = self.bytes_left else { return true };
        let count = left.min(input.len());
        self.bytes_left = Some(left - count).filter(|left| *left > 0);
        if !self.is_dropped {
            self.word.extend_from_slice(&input[..count]);
            self.words.extend((count == left).then(|| std::mem::take(&mut self.word).into()));
        }
        input.advance(count);
        count == left
    }

    pub fn end_command(&mut self) -> io::Result<()> {
        self.end(|words| Some(Command::Keys(table::find(words.first().map(|_| &words[..])?).ok()?, words)))
    }

    pub fn end_stand_in(&mut self, flushes: u64) -> io::Result<()> {
        self.end(|words| Command::stand_in(words, flushes))
    }

    pub fn end_answered(&mut self, is_error: bool) -> io::Result<()> {
        let reply = |word: Bytes| match is_error {
            true => Reply::error(String::from_utf8_lossy(&word)),
            false => Reply::Encoded(word),
        };
        self.end(|mut words| words.pop().map(reply).map(Command::Answered))
    }

    fn end(&mut self, command: impl FnOnce(Vec<Bytes>) -> Option<Command>) -> io::Result<()> {
        if !self.is_dropped {
            self.commands.push(command(std::mem::take(&mut self.words)).ok_or(io::ErrorKind::InvalidData)?);
            self.commands_bytes = self.bytes;
        }
        Ok(())
    }

    /// Whether it is more than a batch of small requests, and so needs room.
    pub fn is_long(&self) -> bool {
        self.bytes - self.commands_bytes > FREE_BYTES / 2 || self.commands_bytes > FULL_BYTES + FREE_BYTES
    }

    pub fn drop_all(&mut self) {
        *self = Self { bytes_left: self.bytes_left, is_dropped: true, ..Self::default() };
    }
}
