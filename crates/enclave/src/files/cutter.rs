//! Cuts a stream into blocks of one size, in a few buffers that are used again and again.
//!
//! A stream's task moves between threads, and the allocator keeps freed buffers for each of them. With a new
//! buffer for every block, a stream takes several times the memory that it ever holds.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

/// More blocks than this may be out at once, but the others' buffers are not used again.
const MAX_LENT_BLOCKS: usize = 16;
/// A stream that grows past this gets a whole block at once. A shorter one takes only what it needs.
const SHORT_BYTES: usize = 64 << 10;

pub struct Cutter {
    block_bytes: usize,
    filling: BytesMut,
    /// Oldest first. A block that nobody else holds any longer is free.
    lent: VecDeque<Bytes>,
}

impl Cutter {
    pub fn new(block_bytes: usize) -> Self {
        assert!(block_bytes > 0);
        Self { block_bytes, filling: BytesMut::new(), lent: VecDeque::new() }
    }

    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// Takes from `data` until a block is full. `None` means that all of `data` has been taken.
    pub fn next_block(&mut self, data: &mut Bytes) -> Option<Bytes> {
        let piece = data.split_to(data.len().min(self.block_bytes - self.filling.len()));
        if piece.len() == self.block_bytes {
            return Some(piece);
        }
        let is_short = self.lent.is_empty() && self.filling.len() + piece.len() <= SHORT_BYTES;
        if self.filling.capacity() < self.block_bytes && !is_short {
            let free = self.lent.pop_front_if(|block| block.is_unique()).map(BytesMut::from);
            let mut buffer = free.unwrap_or_else(|| BytesMut::with_capacity(self.block_bytes));
            buffer.clear();
            buffer.extend_from_slice(&self.filling);
            self.filling = buffer;
        }
        self.filling.extend_from_slice(&piece);
        if self.filling.len() < self.block_bytes {
            return None;
        }
        let block = std::mem::take(&mut self.filling).freeze();
        if self.lent.len() == MAX_LENT_BLOCKS {
            self.lent.pop_front();
        }
        self.lent.push_back(block.clone());
        Some(block)
    }

    /// What is left after the last whole block.
    pub fn take_rest(&mut self) -> Bytes {
        let rest = std::mem::take(&mut self.filling);
        // A few bytes must not keep a whole buffer alive.
        if rest.capacity() > 2 * rest.len() { Bytes::copy_from_slice(&rest) } else { rest.freeze() }
    }
}
