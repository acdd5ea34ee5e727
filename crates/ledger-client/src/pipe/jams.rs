//! What a pipe tells the rest of its process while the path to a group is backed up or jammed.

use std::time::Duration;

use tokio::time::Instant;

use super::Route;
use crate::{exchange::Shared, open_calls::OpenCalls};

/// A write that has waited 4 s is told that its fate is unknown. One that is expected to wait this long is better refused.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// About what a claim takes, besides any anchor.
const CLAIM_BYTES: usize = 56;

impl Route {
    pub(super) fn review_jam<Tag>(&mut self, open: &OpenCalls<Tag>, shared: &Shared, now: Instant) {
        if self.links.as_ref().is_some_and(|it| it.witnesses.are_backed_up()) {
            self.backed_up = Some(now);
        }
        let Some(witnesses) = self.links.as_ref().map(|it| &it.witnesses).filter(|it| it.are_jammed()) else {
            return self.flags = Default::default();
        };
        (*shared.last_witnessed.lock(), *shared.last_jammed.lock()) = (Some(now), Some(now));
        open.keep_newest(&mut self.unasked);
        let unasked = self.unasked.iter().filter_map(|&call| open.get(call));
        let bytes = unasked.map(|it| CLAIM_BYTES + it.op.record().map_or(0, |it| it.bytes().len())).sum();
        let is_swamped = !witnesses.would_answer(bytes, LONGEST_WAIT, now);
        self.flags = [Some(shared.jammed.clone()), is_swamped.then(|| shared.swamped.clone())];
    }
}
