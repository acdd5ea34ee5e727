//! How a string, hash, list, set or sorted set is read a page at a time, and written again.

use anyhow::Result;
use redis::{Cmd, Pipeline, cmd};

use super::server::{Link, Trouble, Word};

/// A command takes no more members once it has this much.
const COMMAND_BYTES: usize = 256 << 10;
/// The size that a page should have, and the most members.
pub const PAGE_BYTES: usize = 4 << 20;
const PAGE_MEMBERS: usize = 8192;
pub const FIRST_PAGE_MEMBERS: usize = 512;
/// What a word takes besides its bytes.
const WORD_BYTES: usize = 48;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    String,
    Hash,
    List,
    Set,
    SortedSet,
}

pub struct Page {
    /// As the command that adds them takes them.
    pub words: Vec<Word>,
    /// A cursor or an index.
    pub next: Option<u64>,
}

pub fn bytes_of(words: &[Word]) -> usize {
    words.iter().map(|word| word.len() + WORD_BYTES).sum()
}

impl Kind {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "string" => Self::String,
            "hash" => Self::Hash,
            "list" => Self::List,
            "set" => Self::Set,
            "zset" => Self::SortedSet,
            _ => return None,
        })
    }

    pub fn request(self, key: &[u8], from: u64, members: usize) -> Cmd {
        let last = from.saturating_add(members as u64 - 1);
        match self {
            Self::String => cmd("GET").arg(key).take(),
            Self::Hash => cmd("HSCAN").arg((key, from, "COUNT", members)).take(),
            Self::Set => cmd("SSCAN").arg((key, from, "COUNT", members)).take(),
            Self::List => cmd("LRANGE").arg((key, from, last)).take(),
            Self::SortedSet => cmd("ZRANGE").arg((key, from, last, "WITHSCORES")).take(),
        }
    }

    /// The reply to a [request](Self::request).
    pub fn receive(self, link: &mut Link, from: u64, members: usize) -> Result<Page> {
        let after = |found: usize| (found == members).then(|| from + members as u64);
        Ok(match self {
            Self::String => Page { words: link.receive::<Option<Word>>()?.into_iter().collect(), next: None },
            Self::Hash | Self::Set => {
                let (cursor, words) = link.receive()?;
                Page { words, next: Some(cursor).filter(|cursor| *cursor != 0) }
            }
            Self::List => link.receive().map(|words: Vec<_>| Page { next: after(words.len()), words })?,
            Self::SortedSet => {
                let mut words: Vec<_> = link.receive()?;
                words.chunks_mut(2).for_each(<[_]>::reverse);
                Page { next: after(words.len() / 2), words }
            }
        })
    }

    /// The command that counts a key's members.
    pub fn counter(self) -> &'static str {
        match self {
            Self::String => "EXISTS",
            Self::Hash => "HLEN",
            Self::List => "LLEN",
            Self::Set => "SCARD",
            Self::SortedSet => "ZCARD",
        }
    }

    /// Adds members to a key, and returns how many were new. A scan can give one twice.
    pub fn add(self, key: &[u8], words: &[Word], target: &mut Link) -> Result<usize> {
        let mut commands = Pipeline::new();
        self.write(key, words, &mut commands);
        target.send(&commands)?;
        match self {
            Self::String | Self::List => target.confirm(commands.len()).map(|()| words.len()),
            _ => Ok(target.receive_all::<usize>(commands.len())?.into_iter().sum()),
        }
    }

    pub fn words_per_member(self) -> usize {
        if matches!(self, Self::Hash | Self::SortedSet) { 2 } else { 1 }
    }

    pub fn write(self, key: &[u8], words: &[Word], commands: &mut Pipeline) {
        let name = match self {
            Self::String => "SET",
            Self::Hash => "HSET",
            Self::List => "RPUSH",
            Self::Set => "SADD",
            Self::SortedSet => "ZADD",
        };
        let mut bytes = COMMAND_BYTES;
        for member in words.chunks(self.words_per_member()) {
            if bytes >= COMMAND_BYTES {
                commands.cmd(name).arg(key);
                bytes = 0;
            }
            commands.arg(member);
            bytes += bytes_of(member);
        }
    }
}

/// Asks for as many members as make a page, going by the last one.
pub struct Pager(usize);

impl Pager {
    pub const FIRST: Self = Self(FIRST_PAGE_MEMBERS);

    /// `read` gives a page of so many members, and its size.
    pub fn next<T>(&mut self, mut read: impl FnMut(usize) -> Result<(T, usize)>) -> Result<T> {
        loop {
            match read(self.0) {
                Ok((page, bytes)) => {
                    self.0 = (self.0 * PAGE_BYTES / bytes.max(1)).clamp(1, PAGE_MEMBERS);
                    return Ok(page);
                }
                // The reply may have been too large.
                Err(error) if self.0 > 1 && matches!(error.downcast_ref(), Some(Trouble::OfKey(_))) => {
                    self.0 = self.0.div_ceil(16)
                }
                // The whole key is then read again.
                Err(error) if matches!(error.downcast_ref(), Some(Trouble::LostCursor(_))) => {
                    return Err(Trouble::TryAgain(error.to_string()).into());
                }
                Err(error) => return Err(error),
            }
        }
    }
}
