//! Guesses what will be read next: the rest of a file that is being read from front to back, and the neighbours of
//! small files. The kernel reads little ahead, and only within a file, so each read would wait for the owner.

use std::{collections::VecDeque, ops::Range};

use keelbox_volume::protocol::MAX_RUN_BYTES;

const MAX_STREAMS: usize = 16;
/// The kernel's own reads ahead can overtake each other by about this much. A stream is followed once it has
/// read as much.
const SLACK_BYTES: u64 = 256 << 10;
const STEP_BYTES: u64 = MAX_RUN_BYTES as u64;
/// Files that were made together have numbers that are close, and tend to be read together, in any order.
const GROUP_FILES: u64 = 64;
const MAX_GROUPS: usize = 16;

pub struct ReadAhead {
    /// The most recent last.
    streams: VecDeque<Stream>,
    /// The latest misses in different groups of small files, each with whether its group has been fetched.
    groups: VecDeque<(u64, bool)>,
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
        Self { streams: VecDeque::new(), groups: VecDeque::new(), limit_bytes }
    }

    /// Notes that a small file had to be fetched. The second in a group brings in the others: these.
    pub fn note_small(&mut self, file: u64) -> Range<u64> {
        let first = file - file % GROUP_FILES;
        let group = first..first + GROUP_FILES;
        match self.groups.iter_mut().find(|(other, _)| group.contains(other)) {
            Some((other, is_fetched @ false)) if *other != file => {
                *is_fetched = true;
                return group;
            }
            Some(_) => {}
            None => {
                self.groups.truncate(MAX_GROUPS - 1);
                self.groups.push_front((file, false));
            }
        }
        0..0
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
