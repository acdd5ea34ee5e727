//! Finds where each of an owner's replies ends, without holding any. No I/O.

use crate::parser::integer;

/// A piece of a reply.
pub struct Piece {
    pub len: usize,
    pub is_first: bool,
    pub is_last: bool,
}

#[derive(Default)]
pub struct Frames {
    /// Values of the present reply that have yet to begin.
    values_left: u64,
    /// Bytes still to come of the present string, with its line end.
    bytes_left: usize,
}

impl Frames {
    pub fn is_within_reply(&self) -> bool {
        self.values_left > 0 || self.bytes_left > 0
    }

    /// The next piece of `input`: a whole line, or as much of a string as has come. The caller consumes it.
    pub fn next(&mut self, input: &[u8]) -> Option<Piece> {
        let is_first = !self.is_within_reply();
        let len = if self.bytes_left > 0 {
            let len = Some(self.bytes_left.min(input.len())).filter(|len| *len > 0)?;
            self.bytes_left -= len;
            len
        } else {
            let len = input.iter().position(|byte| *byte == b'\n')? + 1;
            let count =
                input.get(1..len.saturating_sub(2)).and_then(integer).and_then(|it| u64::try_from(it).ok());
            self.values_left = self.values_left.saturating_sub(1);
            match (input[0], count) {
                (b'$' | b'=', Some(bytes)) => self.bytes_left = bytes as usize + 2,
                (b'*' | b'~', Some(values)) => self.values_left += values,
                (b'%', Some(pairs)) => self.values_left += 2 * pairs,
                _ => {}
            }
            len
        };
        Some(Piece { len, is_first, is_last: !self.is_within_reply() })
    }
}
