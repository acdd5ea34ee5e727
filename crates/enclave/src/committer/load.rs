//! What a generation has lately cost its committer.

use std::time::Duration;

/// Sealing, signing and sending a commit cost about as much as so many of its bytes do, and a check an eighth of that.
const COMMIT_BYTES: u64 = 8 << 10;

/// In bytes. It halves each second, and the times are the host's ages.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    bytes: u64,
    second: u64,
}

impl Load {
    pub fn at(self, age: Duration) -> u64 {
        self.bytes >> age.as_secs().saturating_sub(self.second).min(63)
    }

    pub fn add_commit(&mut self, bytes: u64, age: Duration) {
        // A larger one is sealed on another thread.
        self.add(COMMIT_BYTES + bytes.min(8 * COMMIT_BYTES), age);
    }

    pub fn add_check(&mut self, age: Duration) {
        self.add(COMMIT_BYTES / 8, age);
    }

    fn add(&mut self, bytes: u64, age: Duration) {
        *self = Self { bytes: self.at(age) + bytes, second: age.as_secs() };
    }
}
