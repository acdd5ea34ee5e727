//! Tells a commit that is queued behind others, on a crowded path, from one whose holders have stalled. No I/O.
//!
//! Batches reach a mirror in order. So while commits that left no later than this one keep becoming durable, it is in a
//! **convoy** that moves. Those are only so many, and a dead holder answers none, so no wait is put off for ever.
//! Its answer comes back on the same link, in a convoy with the mirror's own commits.

use std::time::{Duration, Instant};

use crate::{Batch, Commit, tick::PROMPT_HOLDERS};

/// A convoy that takes this long has more than the path can carry.
const LONG_CONVOY: Duration = Duration::from_millis(500);

/// One committer's last commit to have become durable late, and when it did. Prompt ones have gone another way.
#[derive(Default)]
pub struct Convoy(Option<(Batch, Instant)>);

/// When the convoy ahead of one generation's commits last moved.
#[derive(Default)]
pub struct Follower(Option<Instant>);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// For how long nothing has brought the commit nearer to being durable.
    pub stalled_for: Duration,
    /// More writes would only lengthen the wait, and should be held back.
    pub is_crowded: bool,
}

impl Convoy {
    pub fn note_durable(&mut self, commit: &Commit, now: Instant) {
        if now - commit.sealed > PROMPT_HOLDERS {
            self.0 = Some((commit.batch, now));
        }
    }
}

impl Follower {
    /// For the generation's oldest commit that waits for its holders. The convoy on the way `back` last moved then.
    pub fn review(&mut self, commit: &Commit, out: &Convoy, back: Option<Instant>, now: Instant) -> Standing {
        let out = out.0.filter(|&(batch, _)| batch <= commit.batch).map(|(_, at)| at);
        self.0 = self.0.max(out).max(back);
        let moved = self.0.map_or(commit.sealed, |at| at.max(commit.sealed));
        Standing { stalled_for: now - moved, is_crowded: moved - commit.sealed >= LONG_CONVOY }
    }
}
