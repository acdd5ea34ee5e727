//! A blocking command, which is a series of attempts.
//!
//! Each attempt is an ordinary request, with a deadline of its own. Between two, the owner has nothing that it could run. So
//! a waiting client is in no doubt if its owner is lost, and one that is known to have gone takes nothing.

use std::time::Duration;

use bytes::Bytes;
use keelbox_enclave::{Error, OVERDUE, PATIENCE};
use tokio::time::Instant;

use super::{Conversation, Habitat, Stage, dispatch::may_name_write, flight::Arrival, outage::Owner};
use crate::{
    batch::{Attempt, Blocked, Kind},
    commands::{Command, table::Spec},
    parser::{Limits, Request},
    reply::Reply,
};

/// The pause after an attempt that an outage has turned down.
const RETRY: Duration = Duration::from_millis(500);

pub struct Wait {
    spec: &'static Spec,
    words: Vec<Bytes>,
    /// The memory of those, while no batch holds them.
    pub bytes: usize,
    /// When the first attempt found nothing, and when the last is due.
    since: Option<Instant>,
    until: Option<Instant>,
    /// `None` during an attempt. Otherwise when the next is due, if the owner is not to say.
    pause: Option<Option<Instant>>,
    /// A client that sent its flight again would repeat a write.
    follows_write: bool,
}

impl Conversation {
    pub(super) fn begin_wait(
        &mut self,
        spec: &'static Spec,
        words: Vec<Bytes>,
        arrival: Arrival,
        follows_write: bool,
    ) {
        let follows_write = follows_write && !self.outbox.first.is_alone() && !self.habits.keeps_its_replies;
        let wait = Wait {
            spec,
            words: words.clone(),
            bytes: 0,
            since: None,
            until: None,
            pause: None,
            follows_write,
        };
        self.stage = Stage::Blocking(Box::new(wait));
        self.ask(
            Kind::Blocking(Attempt { waited: None, is_last: false }),
            vec![Command::Keys(spec, words)],
            arrival,
        );
    }

    /// Whether the client waits, and no attempt is under way.
    pub(super) fn is_between_attempts(&self) -> bool {
        matches!(&self.stage, Stage::Blocking(wait) if wait.pause.is_some())
    }

    /// `None` unless only an attempt awaits its answer.
    fn attempt_turns_stale(&self) -> Option<Instant> {
        let is_attempt = matches!(self.stage, Stage::Blocking(_))
            && self.asked.len() == 1
            && matches!(self.asked[0].batch.kind, Kind::Blocking(_));
        is_attempt.then(|| self.asked[0].arrival.since + OVERDUE)
    }

    /// Whether only an attempt awaits its answer, and has been kept waiting. Its client may have left meanwhile.
    pub fn has_stale_attempt(&self) -> bool {
        self.attempt_turns_stale().is_some_and(|stale| self.clock.now >= stale)
    }

    /// The same if it has, so that the attempt must take nothing. One that closes its side at once may still be reading.
    pub fn is_forsaken(&self) -> bool {
        self.inbox.last_words.is_some() && self.has_stale_attempt()
    }

    /// The oldest request must be an attempt.
    pub(super) fn note_blocked(&mut self, Blocked { timeout, starts }: Blocked) {
        let now = self.clock.now;
        let wait = self.pause_wait(None);
        let since = *wait.since.get_or_insert(now);
        wait.until = timeout.map(|timeout| since + timeout);
        for (word, [millis, sequence]) in wait.words.iter_mut().rev().zip(starts.into_iter().rev()) {
            *word = format!("{millis}-{sequence}").into();
        }
    }

    /// Lets the client wait on if the oldest request is an attempt that an outage has turned down. Says whether it is.
    pub(super) fn outlasts(&mut self, error: &Error) -> bool {
        let outlasts =
            matches!(self.asked[0].batch.kind, Kind::Blocking(Attempt { waited: Some(_), is_last: false }))
                && matches!(error, Error::TryAgain(_) | Error::Fenced(_))
                && !matches!(self.owner, Owner::Ended(..));
        if outlasts {
            self.pause_wait(Some(self.clock.now + RETRY));
        }
        outlasts
    }

    fn pause_wait(&mut self, next: Option<Instant>) -> &mut Wait {
        let bytes = self.forget_oldest().bytes;
        self.doubts = 0;
        let Stage::Blocking(wait) = &mut self.stage else { unreachable!("it lasts until the reply") };
        (wait.pause, wait.bytes) = (Some(next), bytes);
        wait
    }

    /// Has a client that is between two attempts make the next.
    pub(super) fn wake(&mut self) {
        if let Stage::Blocking(wait) = &mut self.stage {
            wait.pause = wait.pause.map(|_| Some(self.clock.now));
        }
    }

    /// The command has its reply. The requests behind it have not been waiting for theirs until now.
    pub(super) fn end_wait(&mut self) {
        if matches!(std::mem::replace(&mut self.stage, Stage::Open), Stage::Blocking(wait) if wait.since.is_some())
        {
            self.flight.renew(self.clock.now);
        }
    }

    fn drop_requests_behind(&mut self) {
        if self.habitat != Habitat::Run {
            return;
        }
        let unparsed = std::mem::take(&mut self.inbox).into_bytes();
        let mut input = &unparsed[..];
        while let Some(request) = self.parser.next(&mut input, &Limits::AFTER_AUTH).transpose() {
            if !matches!(request, Ok(Request::Words(words)) if !may_name_write(&words[0])) {
                return self.has_dropped_writes = true;
            }
        }
    }

    /// Says whether anything has happened.
    pub(super) fn judge_wait(&mut self) -> bool {
        // An owner that has been sent the attempt may not have come to it yet.
        if !self.has_left
            && self.inbox.last_words.is_some()
            && self.attempt_turns_stale().is_some_and(|stale| self.clock.is_past(stale))
        {
            (self.has_left, self.owes_card) = (true, true);
            return true;
        }
        let Stage::Blocking(wait) = &mut self.stage else { return false };
        let (now, has_gone) = (self.clock.now, self.inbox.last_words.is_some());
        let Some(next) = wait.pause else {
            // An attempt that is waiting for an owner would take something later.
            let is_unwanted = has_gone && matches!(self.owner, Owner::Lost { .. });
            self.asked.back_mut().into_iter().for_each(|it| _ = it.postmark.take_if(|_| is_unwanted));
            let is_void = is_unwanted && self.doubts == 0 && self.asked.len() == 1;
            if is_void {
                self.drop_requests_behind();
                self.abandon();
            }
            return is_void;
        };
        let must_part = self.parting.is_some() && wait.until.is_none_or(|until| until > now + PATIENCE);
        if has_gone || must_part && !wait.follows_write {
            if must_part {
                self.append(Reply::Notice(self.last_words()));
            }
            self.drop_requests_behind();
            self.end();
            return true;
        } else if must_part {
            self.end_wait();
            self.say(Reply::failure(&Error::try_again("this host is stopping, or is cut off"), false));
            return true;
        }
        let is_last = wait.until.is_some_and(|until| self.clock.is_past(until));
        if !is_last && !next.is_some_and(|next| self.clock.is_past(next)) {
            return false;
        }
        let attempt = Attempt { waited: wait.since.map(|since| now - since), is_last };
        let command = Command::Keys(wait.spec, wait.words.clone());
        (wait.pause, wait.bytes) = (None, 0);
        self.ask(Kind::Blocking(attempt), vec![command], Arrival::at(now));
        true
    }
}
