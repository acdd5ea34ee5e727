//! When to look for an owner, and what a client is told while there is none.

use std::time::Duration;

use bytes::Bytes;
use keelbox_enclave::{Error, PATIENCE};
use tokio::time::Instant;

use super::{Conversation, Stage, asking::OWNER_PATIENCE};
use crate::{batch::Kind, reply::Reply, search::SEARCH_LIMIT};

/// The pause after a search that has failed, while the client waits and while it does not.
const RETRY: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
/// When the secret has ended, requests that keep coming are turned down for this long. A client learns from that that
/// they had no effect, which it could not from a closed connection.
const CLOSING_LIMIT: Duration = Duration::from_millis(500);
/// A host that has been unable to reach any owner for this long lets its clients try another.
pub const HOPELESS: Duration = Duration::from_secs(10);

pub enum Owner {
    /// None is wanted.
    None,
    Found,
    /// With when the last search failed.
    Lost {
        since: Instant,
        searched: Option<Instant>,
    },
    /// The secret is not good any more. The connection closes at this time, and its requests get this error until then.
    Ended(Instant, Box<Error>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// With whether the conversation had no owner when it began. Otherwise it only checks the secret.
    Login(bool),
    Outage,
}

/// A tenant's name and secret, as a client has given them.
pub type Credentials = (Bytes, Bytes);

impl Conversation {
    /// What the driver is to log in with at the tenant's owner, in place of any search that it has under way.
    pub fn next_search(&mut self) -> Option<Credentials> {
        if let Some(credentials) =
            self.credentials_to_check().filter(|_| !matches!(self.search, Some(Purpose::Login(_))))
        {
            self.search = Some(Purpose::Login(!matches!(self.owner, Owner::Found)));
            return Some(credentials);
        }
        let (Owner::Lost { since, searched }, None) = (&self.owner, self.search) else { return None };
        let pause = match () {
            () if !self.asked.is_empty() => RETRY.0,
            () if self.is_between_attempts() || !self.profile.subscriptions.is_empty() => {
                ((self.clock.now - *since) / 4).clamp(RETRY.0, RETRY.1)
            }
            () => RETRY.1,
        };
        if searched.is_some_and(|searched| !self.clock.is_past(searched + pause)) {
            return None;
        }
        self.search = Some(Purpose::Outage);
        let (name, secret) = self.tenant.as_ref().expect("it has had an owner");
        Some((name.to_string().into(), secret.clone()))
    }

    /// Whether the search that is under way answers no request, and settles no doubt.
    pub fn is_search_unseen(&self) -> bool {
        self.search == Some(Purpose::Outage) && self.doubts == 0
    }

    /// Otherwise the search that is under way only checks a secret.
    pub fn is_search_for_owner(&self) -> bool {
        self.search != Some(Purpose::Login(false))
    }

    /// Takes the end of the last search. Says whether the driver is to use the owner that it has found.
    pub fn note_search(&mut self, outcome: Result<(), Error>) -> bool {
        let is_wanted = outcome.is_ok() && self.is_search_for_owner();
        match (self.search.take(), outcome) {
            (None, _) => return false,
            (Some(Purpose::Login(_)), outcome) => self.end_login(outcome),
            (Some(Purpose::Outage), Err(error)) => self.do_without_owner(&error),
            (Some(Purpose::Outage), Ok(())) => {}
        }
        let is_wanted = is_wanted && !self.is_suspended();
        if is_wanted {
            // The old owner has been replaced, or has ended the old tunnel.
            if self.doubted_history().is_none() {
                self.settle_doubts();
            }
            self.parting.take_if(|parting| !parting.is_final);
            (self.owner, self.owes_card) = (Owner::Found, true);
            self.resubscribe();
            self.wake();
        }
        is_wanted
    }

    pub(super) fn settle_doubts(&mut self) {
        while self.doubts > 0 {
            self.stand_in(&no_owner());
        }
    }

    fn do_without_owner(&mut self, error: &Error) {
        let Owner::Lost { since, searched } = &mut self.owner else { return };
        *searched = Some(self.clock.now);
        let outage = self.clock.now - *since;
        if matches!(error, Error::Refused(_)) {
            self.wake();
        }
        match error {
            Error::WrongSecret | Error::NoSuchTenant | Error::Suspended => {
                self.settle_doubts();
                let told = match error {
                    Error::Suspended => Error::Suspended,
                    _ => Error::Fenced("the session has ended: connect again".into()),
                };
                self.owner = Owner::Ended(self.clock.now + CLOSING_LIMIT, Box::new(told));
                self.wake();
            }
            // Its client does better to wait for another host than to have errors from this one.
            _ if self.parting.as_ref().is_some_and(|parting| parting.is_final) && self.may_hang_up() => {
                self.abandon();
                self.append(Reply::Notice(self.last_words()));
            }
            // This host is cut off, or a clone has replaced it. Stock clients go to another only after a close.
            Error::Fenced(_) => {
                if outage >= HOPELESS {
                    self.begin_parting();
                }
                self.turn_down_all(error);
            }
            _ if matches!(error, Error::Refused(_)) || outage >= SEARCH_LIMIT => {
                _ = self.turn_down_all(error)
            }
            _ => {}
        }
    }

    /// Whether all that the client would send again after a close has had no effect.
    fn may_hang_up(&self) -> bool {
        let is_in_transaction = self.multi.is_unfinished()
            || self.asked.iter().any(|asked| matches!(asked.batch.kind, Kind::Exec(_) | Kind::Unwatch));
        matches!(self.stage, Stage::Open)
            && self.doubts == 0
            && !is_in_transaction
            && (!self.flight.has_written || self.habits.keeps_its_replies)
    }

    /// Says whether it has answered any.
    fn turn_down_all(&mut self, error: &Error) -> bool {
        let can_answer = !self.asked.is_empty() && self.doubts == 0;
        while can_answer && !self.asked.is_empty() {
            self.stand_in(error);
        }
        can_answer
    }

    /// Refuses the oldest requests, of which the owner has none, if its answers to their writes would come too late. They would
    /// then be in doubt, though it had refused them. Says whether there were any.
    pub fn turn_down_hopeless(&mut self, trip: Duration) -> bool {
        let mut has_answered = false;
        while self.doubts == 0
            && self.waiting_since().is_some_and(|since| self.clock.now + trip >= since + PATIENCE)
            && matches!(self.asked[0].batch.kind, Kind::Commands | Kind::Exec(_))
            && self.awaits_write()
        {
            self.stand_in(&Error::try_again("overloaded: the way to the tenant's owner is too slow"));
            has_answered = true;
        }
        has_answered
    }

    /// Says whether anything has happened.
    pub(super) fn turn_down_overdue(&mut self) -> bool {
        match self.owner {
            Owner::None | Owner::Found => false,
            Owner::Ended(closing, ref told) => {
                let told = told.clone();
                let is_closing = self.inbox.last_words.is_none() && self.clock.is_past(closing);
                if is_closing {
                    self.note_end_of_input();
                }
                self.turn_down_all(&told) || is_closing
            }
            Owner::Lost { since, searched } => {
                // A client that is still writing its pipeline must get to the end of it before this host exits.
                let is_in_the_way = searched.is_some_and(|searched| searched >= since + SEARCH_LIMIT)
                    && self.parting.as_ref().is_some_and(|parting| parting.is_final)
                    && self.inbox.has_requests();
                let mut has_answered = is_in_the_way && self.turn_down_all(&no_owner());
                while let Some(since) = self.waiting_since()
                    && self.clock.is_past(since + if self.doubts > 0 { OWNER_PATIENCE } else { PATIENCE })
                {
                    self.stand_in(&no_owner());
                    has_answered = true;
                }
                has_answered
            }
        }
    }
}

pub(super) fn no_owner() -> Error {
    Error::try_again("the tenant's owner is out of reach")
}
