//! Frames: the unit of encryption.
//!
//! A frame's nonce is its offset, and each segment has its own key, so a frame is authentic at exactly one
//! place. The caller must never seal two frames for the same place.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MAX_BODY_BYTES;

const FORMAT_VERSION: u8 = 1;
pub const HEADER_BYTES: usize = 4;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 16;
pub const MAX_FRAME_BYTES: usize = MAX_BODY_BYTES + OVERHEAD_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Commit = 1,
    /// A value or a piece of a long commit, written just before its commit.
    Logged = 2,
    /// A value that was staged, or moved by the cleaner.
    Value = 3,
    Node = 4,
}

pub type BodyDigest = [u8; 16];

pub fn digest(body: &[u8]) -> BodyDigest {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// A pointer to a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The segment's number in the region's table.
    pub segment: u32,
    pub offset: u32,
    /// Of the body.
    pub len: u32,
    pub digest: BodyDigest,
}

impl Place {
    pub fn frame_bytes(&self) -> u64 {
        u64::from(self.len) + OVERHEAD_BYTES as u64
    }

    pub fn end(&self) -> u64 {
        u64::from(self.offset) + self.frame_bytes()
    }
}

/// The kind and whole length of the frame that `bytes` claim to start with.
pub fn header(bytes: &[u8]) -> Option<(Kind, usize)> {
    let &[tag, low, middle, high] = bytes.first_chunk()?;
    let kind = [Kind::Commit, Kind::Logged, Kind::Value, Kind::Node]
        .into_iter()
        .find(|&kind| tag == FORMAT_VERSION << 4 | kind as u8)?;
    let len = u32::from_le_bytes([low, middle, high, 0]) as usize + OVERHEAD_BYTES;
    (len <= MAX_FRAME_BYTES).then_some((kind, len))
}

fn header_for(kind: Kind, body_bytes: usize) -> [u8; HEADER_BYTES] {
    let [low, middle, high, _] = (body_bytes as u32).to_le_bytes();
    [FORMAT_VERSION << 4 | kind as u8, low, middle, high]
}

/// One segment's key.
pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length")))
    }

    /// Appends to `out` the frame for `offset`.
    pub fn seal(&self, kind: Kind, offset: u64, body: &[u8], out: &mut Vec<u8>) {
        assert!(body.len() <= MAX_BODY_BYTES);
        let header = header_for(kind, body.len());
        out.reserve(body.len() + OVERHEAD_BYTES);
        out.extend_from_slice(&header);
        let start = out.len();
        out.extend_from_slice(body);
        let tag = self.0.seal_in_place_separate_tag(nonce(offset), Aad::from(header), &mut out[start..]);
        out.extend_from_slice(tag.expect("the body is short enough").as_ref());
    }

    /// Decrypts exactly one frame in place, and returns its body.
    pub fn open_in_place<'a>(&self, offset: u64, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        header(frame).filter(|&(_, len)| len == frame.len())?;
        let (header, sealed) = frame.split_at_mut(HEADER_BYTES);
        self.0.open_in_place(nonce(offset), Aad::from(&*header), sealed).ok().map(|body| &*body)
    }

    pub fn open(&self, offset: u64, mut frame: Vec<u8>) -> Option<Bytes> {
        let len = self.open_in_place(offset, &mut frame)?.len();
        Some(Bytes::from(frame).slice(HEADER_BYTES..HEADER_BYTES + len))
    }

    /// Turns the authentic frames that `bytes` begin with into frames for the same offsets in `other`'s segment, and
    /// returns their length. The rest is spoilt. A commit becomes a mere value, so that it cannot pass for one there.
    pub fn reseal(&self, other: &Self, offset: u64, bytes: &mut [u8]) -> usize {
        let mut done = 0;
        while let Some((kind, len)) = header(&bytes[done..])
            && let Some(frame) = bytes.get_mut(done..done + len)
            && self.open_in_place(offset + done as u64, frame).is_some()
        {
            let new = header_for(if kind == Kind::Node { kind } else { Kind::Value }, len - OVERHEAD_BYTES);
            frame[..HEADER_BYTES].copy_from_slice(&new);
            let (body, mac) = frame[HEADER_BYTES..].split_at_mut(len - OVERHEAD_BYTES);
            let tag = other.0.seal_in_place_separate_tag(nonce(offset + done as u64), Aad::from(new), body);
            mac.copy_from_slice(tag.expect("the body is short enough").as_ref());
            done += len;
        }
        done
    }

    /// How many of `bytes`, found at `offset`, are whole authentic frames.
    pub fn authentic_len(&self, offset: u64, bytes: &[u8]) -> usize {
        let mut scratch = Vec::new();
        frames(bytes)
            .take_while(|&(at, _, frame)| {
                scratch.clear();
                scratch.extend_from_slice(frame);
                self.open_in_place(offset.saturating_add(at as u64), &mut scratch).is_some()
            })
            .map(|(_, _, frame)| frame.len())
            .sum()
    }
}

/// Splits `bytes` by their headers alone, into each whole frame's position, kind and bytes.
pub fn frames(bytes: &[u8]) -> impl Iterator<Item = (usize, Kind, &[u8])> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let at = next;
        let (kind, len) = header(&bytes[at..])?;
        let frame = bytes.get(at..at + len)?;
        next += len;
        Some((at, kind, frame))
    })
}

fn nonce(offset: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
