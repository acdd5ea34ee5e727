//! The requests that a lost owner may have run, and the envelopes by which the next owner can tell.
//!
//! A request in doubt goes to the next owner under its old number and date, if that owner's docket is of the history in which it
//! was sent. It stays in doubt until it has a reply, so a failure of it is `UNKNOWN` unless the docket shows that it never ran.

use std::collections::VecDeque;

use keelbox_enclave::docket::{Envelope, History};
use tokio::time::Instant;

use super::{Conversation, asking::Asked, outage::no_owner};
use crate::{
    batch::{Answer, Footing, MAX_PREVIEWS_BYTES, Preview, Tag},
    reply::Reply,
};

/// No batch leaves while so many requests in envelopes have no reply. A session's docket then has room for all their replies, if
/// those are no longer than a number.
const MAX_UNSETTLED: u64 = 12_000;

/// What a batch was last sent under.
#[derive(Clone, Copy)]
pub struct Postmark {
    /// The number after that of its last request.
    end: u64,
    date: u64,
    /// Whose docket has its writes, if they have run.
    history: History,
}

#[derive(Default)]
pub struct Numbering {
    next: u64,
    date: u64,
    /// What the present owner has said, and when.
    footing: Option<(Footing, Instant)>,
    /// In order, and their memory.
    previews: VecDeque<Preview>,
    pub previews_bytes: usize,
}

fn bytes_of(preview: &Preview) -> usize {
    size_of::<Preview>() + preview.reply.len()
}

impl Asked {
    fn next_number(&self) -> Option<u64> {
        Some(self.postmark?.end - (self.batch.requests() - self.done) as u64)
    }
}

impl Conversation {
    /// Each batch, with how many unanswered requests come before it.
    fn unanswered(&self) -> impl Iterator<Item = (usize, &Asked)> {
        self.asked.iter().scan(0, |before, asked| {
            Some((std::mem::replace(before, *before + asked.batch.requests() - asked.done), asked))
        })
    }

    /// The oldest batches have been `sent` to an owner that has said no last word.
    pub(super) fn doubt(&mut self, sent: usize) {
        let writers = (1..).zip(self.asked.range(..sent).flat_map(Asked::writers));
        let doubts = writers.filter(|(_, may_write)| *may_write).last().map_or(0, |(count, _)| count);
        self.doubts = self.doubts.max(doubts);
    }

    /// Call it for any owner that is lost.
    pub(super) fn lose_footing(&mut self) {
        self.numbering.footing = None;
        let doubted = self.unanswered().take_while(|(before, _)| *before < self.doubts).count();
        for (index, asked) in self.asked.iter_mut().enumerate() {
            asked.is_in_doubt = index < doubted;
        }
    }

    /// The one history whose docket can say what has become of all the requests in doubt.
    pub(super) fn doubted_history(&self) -> Option<History> {
        let mut doubted = self.asked.iter().filter(|it| !it.batch.kind.brings_subscriptions());
        let history = doubted.next()?.postmark?.history;
        let mut others = doubted.take_while(|asked| asked.is_in_doubt);
        others.all(|asked| asked.postmark.is_some_and(|it| it.history == history)).then_some(history)
    }

    pub fn has_doubts(&self) -> bool {
        self.doubts > 0
    }

    /// Whether requests in doubt wait for the owner to say which history it has. Those behind them wait too.
    pub fn awaits_footing(&self) -> bool {
        self.doubts > 0 && self.numbering.footing.is_none()
    }

    pub(super) fn note_footing(&mut self, footing: Option<Footing>) {
        if self.awaits_footing()
            && (footing.is_none() || footing.map(|it| it.history) != self.doubted_history())
        {
            self.settle_doubts();
            self.resubscribe();
        }
        self.numbering.footing = footing.map(|footing| (footing, self.clock.now));
    }

    /// It replaces those from its number on: their requests are being run again, so no docket has their tags.
    pub(super) fn keep_preview(&mut self, preview: Preview) {
        let Numbering { previews, previews_bytes, .. } = &mut self.numbering;
        while let Some(old) = previews.pop_back_if(|old| old.number >= preview.number) {
            *previews_bytes -= bytes_of(&old);
        }
        if self.around.has_room && *previews_bytes + bytes_of(&preview) <= MAX_PREVIEWS_BYTES {
            *previews_bytes += bytes_of(&preview);
            previews.push_back(preview);
        }
    }

    /// The oldest request's fate, now that an owner has passed this `tag` for it.
    pub(super) fn previewed(&self, tag: Tag) -> Answer<'static> {
        let number = self.asked.front().and_then(Asked::next_number);
        match self.numbering.previews.iter().find(|it| (Some(it.number), it.tag) == (number, tag)) {
            Some(preview) => Answer::one(Reply::Encoded(preview.reply.clone())),
            None => Answer::Failed { error: no_owner(), requests: 1 },
        }
    }

    /// Call it when the oldest batch has had an answer.
    pub(super) fn drop_spent_previews(&mut self) {
        let Numbering { previews, previews_bytes, .. } = &mut self.numbering;
        let is_spent = |old: &mut Preview| {
            self.asked.iter().find_map(Asked::next_number).is_none_or(|next| old.number < next)
        };
        while let Some(old) = previews.pop_front_if(is_spent) {
            *previews_bytes -= bytes_of(&old);
            if previews.is_empty() {
                previews.shrink_to(2);
            }
        }
    }

    /// Whether the batch at this `index` must wait for earlier ones' replies, since the docket might not keep its own.
    pub(super) fn outruns_docket(&self, index: usize) -> bool {
        let settled = self.asked.front().filter(|_| index > 0).and_then(Asked::next_number);
        settled.is_some_and(|settled| self.numbering.next - settled >= MAX_UNSETTLED)
            && !self.asked[index].is_in_doubt
    }

    /// For the batch at this `index`, which is about to be sent.
    pub(super) fn envelope(&mut self, index: usize) -> Option<Envelope> {
        let Numbering { next, date, footing, .. } = &mut self.numbering;
        let asked = &mut self.asked[index];
        // What is left of it may be only reads behind the last write, whose doubt has been settled.
        asked.is_in_doubt &= self.doubts > 0;
        if !asked.is_in_doubt {
            let is_kept =
                |(footing, _): &(Footing, _)| footing.is_far && !asked.batch.kind.brings_subscriptions();
            asked.postmark = footing.filter(is_kept).map(|(footing, told)| {
                *date = (footing.date + (self.clock.now - told).as_secs()).max(*date);
                *next += (asked.batch.requests() - asked.done) as u64;
                Postmark { end: *next, date: *date, history: footing.history }
            });
        }
        let (number, date, is_in_doubt) = (asked.next_number()?, asked.postmark?.date, asked.is_in_doubt);
        let settled = self.asked.iter().find_map(Asked::next_number)?;
        Some(Envelope { number, settled, date, is_in_doubt })
    }
}
