//! Finds files that are being read from front to back. The kernel reads only 128 KiB ahead, which one round trip
//! to the owner cannot keep filled.

use std::{collections::VecDeque, ops::Range};

use keelbox_volume::protocol::MAX_RUN_BYTES;

const MAX_STREAMS: usize = 16;
/// The kernel's own reads ahead can overtake each other by about this much. A stream is followed once it has
/// read as much.
const SLACK_BYTES: u64 = 256 << 10;
const STEP_BYTES: u64 = MAX_RUN_BYTES as u64;

pub struct ReadAhead {
    /// The most recent last.
    streams: VecDeque<Stream>,
    /// For all streams together.
    limit_bytes: u64,
}

struct Stream {
    file: u64,
    position: u64,
    read_bytes: u64,
    asked_until: u64,
}

impl ReadAhead {
    pub fn new(limit_bytes: u64) -> Self {
        Self { streams: VecDeque::new(), limit_bytes }
    }

    /// Notes a read of a file that is `len` long, and returns the ranges to fetch ahead of it.
    pub fn note(&mut self, file: u64, read: &Range<u64>, len: u64) -> Vec<Range<u64>> {
        let slack = SLACK_BYTES.min(2 * (read.end - read.start));
        let continues = |it: &Stream| it.file == file && it.position.abs_diff(read.start) <= slack;
        let found = self.streams.iter().position(continues).and_then(|index| self.streams.remove(index));
        let mut stream =
            found.unwrap_or(Stream { file, position: read.start, read_bytes: 0, asked_until: 0 });
        stream.read_bytes += read.end.saturating_sub(stream.position);
        stream.position = stream.position.max(read.end);
        let mut ranges = Vec::new();
        if stream.read_bytes >= SLACK_BYTES {
            let others = self.streams.iter().filter(|it| it.asked_until > it.position).count() as u64;
            let until = len.min(stream.position + stream.read_bytes.min(self.limit_bytes / (others + 1)));
            let mut from = stream.asked_until.max(stream.position);
            while from < until {
                let end = len.min((from + 1).next_multiple_of(STEP_BYTES));
                ranges.push(from..end);
                (from, stream.asked_until) = (end, end);
            }
        }
        if stream.position < len {
            self.streams.push_back(stream);
        }
        if self.streams.len() > MAX_STREAMS {
            self.streams.pop_front();
        }
        ranges
    }
}
