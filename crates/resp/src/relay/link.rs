//! A relay's side that faces the owner: the exchange with one, and the search for the next.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use futures::future::BoxFuture;
use keelbox_chain::Owner;
use keelbox_enclave::Session;
use tokio::{io::AsyncWrite, time::Instant};

use super::{
    Relay, UNREAD_BYTES, WINDOW_BYTES, buffers,
    parting::{Parting, last_words},
    search::{Found, SEARCH_LIMIT, Search, Upstream},
    transcript::Ending,
};
use crate::{
    flight::PATIENCE,
    inlet::{self, BUFFER_BYTES},
    reply::Reply,
};

/// How long a client hears nothing while a write is at stake. An owner that is well has answered by then.
const OWNER_PATIENCE: Duration = PATIENCE.saturating_add(Duration::from_millis(400));
/// The pause after a search that has failed, while the client waits and while it does not.
const RETRY: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
/// When the secret has ended, requests that keep coming are turned down for this long. A client learns from that that
/// they had no effect, which it could not from a closed connection.
const CLOSING_LIMIT: Duration = Duration::from_millis(500);
/// A host that has been unable to reach any owner for this long lets its clients try another.
const HOPELESS: Duration = Duration::from_secs(10);

const NO_OWNER: &str = "TRYAGAIN the tenant's owner is out of reach";
const ENDED: &str = "FENCED the session has ended: connect again";

pub(super) enum Link {
    /// With what is on its way to the owner.
    Up(Box<Upstream>, BytesMut),
    Down(Outage),
    /// This host is the owner.
    Home(Session),
    /// The secret is not good any more. The connection closes at this time.
    Ended(Instant),
}

pub(super) struct Outage {
    began: Instant,
    lost: Owner,
    search: Option<BoxFuture<'static, Result<Link, Reply>>>,
    /// When the last search failed.
    failed: Option<Instant>,
}

impl Link {
    pub fn after(lost: Owner) -> Self {
        Self::Down(Outage { began: Instant::now(), lost, search: None, failed: None })
    }

    pub fn held_bytes(&self) -> usize {
        if let Self::Up(upstream, to_owner) = self { upstream.input.len() + to_owner.capacity() } else { 0 }
    }
}

impl Relay {
    /// Says whether anything has happened.
    pub(super) fn tend_link(&mut self, context: &mut Context) -> bool {
        self.transcript.note_waking(self.flight.woke());
        match self.link {
            Link::Up(..) => self.exchange(context).unwrap_or_else(|ending| {
                self.lose_owner(ending);
                true
            }),
            Link::Down(_) => self.turn_down_overdue(context) | self.seek(context),
            Link::Home(_) => self.turn_down_overdue(context),
            Link::Ended(closing) => {
                if self.flight.is_past(closing, context) {
                    self.transcript.end_with(b"");
                }
                self.turn_down_all(ENDED)
            }
        }
    }

    /// Takes replies, and then passes requests on. Those must not leave once the relay is about to give the owner up.
    fn exchange(&mut self, context: &mut Context) -> Result<bool, Ending> {
        let (has_room, is_jammed) = (self.has_room(), self.is_jammed(context));
        let Self { link: Link::Up(upstream, to_owner), transcript, flight, .. } = self else {
            return Ok(false);
        };
        let mut has_moved = false;
        let unread_bytes = transcript.output_bytes() - transcript.incomplete_bytes();
        let takes_replies = has_room && (unread_bytes < UNREAD_BYTES || is_jammed) || unread_bytes == 0;
        if takes_replies {
            let read = inlet::poll_read(&mut upstream.stream, &mut upstream.input, context);
            let is_in_time = transcript.waiting_since().is_none_or(|since| flight.can_renew(since));
            let was_asking = transcript.is_asking();
            if transcript.hear(&mut upstream.input) && is_in_time {
                transcript.renew();
                flight.renew();
            }
            flight.has_one_time_out = transcript.settings.profile.is_go_redis();
            buffers::shrink(&mut upstream.input);
            match read {
                _ if transcript.has_switched() => return Ok(was_asking),
                _ if transcript.has_owner_left() => return Err(Ending::Orderly),
                Poll::Ready(Ok(0)) if upstream.input.is_empty() && transcript.incomplete_bytes() == 0 => {
                    return Err(Ending::Orderly);
                }
                Poll::Ready(Ok(0) | Err(_)) => return Err(Ending::Broken),
                read => has_moved = read.is_ready(),
            }
        }
        let since = transcript.waiting_since();
        let is_slow = has_moved && since.is_some_and(|since| since.elapsed() > PATIENCE / 2);
        let incomplete_bytes = transcript.incomplete_bytes();
        if incomplete_bytes > 0 && (is_slow || incomplete_bytes > WINDOW_BYTES || !has_room) {
            transcript.tear();
            transcript.renew();
        }
        // An owner that is given up amid a reply takes the connection with it, so only its own end or silence does that.
        let is_watched = takes_replies && !has_moved && flight.has_written && !transcript.is_torn();
        if is_watched && since.is_some_and(|since| flight.is_past(since + OWNER_PATIENCE, context)) {
            return Err(Ending::Broken);
        }
        if to_owner.is_empty() {
            *to_owner = BytesMut::new();
            transcript.send(to_owner, BUFFER_BYTES);
            if transcript.has_owner_left() {
                return Err(Ending::Orderly);
            }
        }
        if let Some(((clock, deadline), since)) = upstream.deadline.as_ref().zip(transcript.waiting_since()) {
            *deadline.lock() = clock.at(since + PATIENCE);
        }
        // What the owner has sent before a failure here is still to be read, and the end of that says how it ended.
        if !to_owner.is_empty()
            && let Poll::Ready(Ok(count)) = Pin::new(&mut upstream.stream).poll_write(context, to_owner)
        {
            to_owner.advance(count);
            has_moved = true;
        }
        let _ = Pin::new(&mut upstream.stream).poll_flush(context);
        Ok(has_moved)
    }

    fn lose_owner(&mut self, ending: Ending) {
        let Link::Up(upstream, _) = &self.link else { return };
        self.link = Link::after(upstream.owner.clone());
        self.is_torn = !self.transcript.lose_owner(ending);
    }

    fn seek(&mut self, context: &mut Context) -> bool {
        let Link::Down(outage) = &mut self.link else { return false };
        let pause = if self.transcript.is_asking() { RETRY.0 } else { RETRY.1 };
        if self.is_torn || outage.failed.is_some_and(|failed| !self.flight.is_past(failed + pause, context)) {
            return false;
        }
        outage.failed = None;
        let search = outage.search.get_or_insert_with(|| {
            let (server, client, lost) = (self.server.clone(), self.client.clone(), outage.lost.clone());
            let (settings, billed) = (&self.transcript.settings, Some(self.transcript.billed()));
            let (name, secret, login) = (settings.name.clone(), settings.secret.clone(), settings.script());
            Box::pin(async move {
                let search = Search { server: &server, client: &client, name: &name, login: &login, billed };
                match search.run(Some(lost)).await? {
                    Found::Relayed(upstream) => Ok(Link::Up(upstream, BytesMut::new())),
                    Found::Here(tenant) => tenant
                        .login(&secret)
                        .await
                        .map(Link::Home)
                        .map_err(|error| Reply::failure(&error, false)),
                }
            })
        });
        let Poll::Ready(found) = search.as_mut().poll(context) else { return false };
        (outage.search, outage.failed) = (None, Some(Instant::now()));
        let is_stopping = self.server.enclave.env().stopping.is_cancelled();
        match found {
            Ok(link) => {
                self.link = link;
                self.parting.take_if(|_| !is_stopping);
                self.transcript.begin();
            }
            Err(Reply::Error(why)) if why.starts_with("WRONGPASS") => {
                self.transcript.settle_doubts();
                self.link = Link::Ended(Instant::now() + CLOSING_LIMIT);
            }
            // Its client does better to wait for another host than to have errors from this one.
            Err(_)
                if is_stopping
                    && self.transcript.hang_up(self.flight.has_written, last_words(&self.transcript)) => {}
            // This host is cut off, or a clone has replaced it. Stock clients go to another only after a close.
            Err(Reply::Error(why)) if why.starts_with("FENCED") => {
                if outage.began.elapsed() >= HOPELESS {
                    self.parting.get_or_insert_with(|| Parting::new(&self.transcript));
                }
                self.turn_down_all(&why);
            }
            Err(Reply::Error(why))
                if why.starts_with("REFUSED") || outage.began.elapsed() >= SEARCH_LIMIT =>
            {
                self.turn_down_all(&why);
            }
            Err(_) => {}
        }
        true
    }

    /// Says whether it has answered any.
    fn turn_down_all(&mut self, error: &str) -> bool {
        let can_answer = self.transcript.is_asking() && !self.transcript.has_doubts();
        while can_answer && self.transcript.is_asking() {
            self.transcript.stand_in(error);
        }
        can_answer
    }

    fn turn_down_overdue(&mut self, context: &mut Context) -> bool {
        let mut has_answered = false;
        while let Some(since) = self.transcript.waiting_since().filter(|_| !self.is_torn) {
            // By then an owner that is out of reach has given a write up too.
            let patience = if self.transcript.has_doubts() { OWNER_PATIENCE } else { PATIENCE };
            if !self.flight.is_past(since + patience, context) {
                break;
            }
            self.transcript.stand_in(NO_OWNER);
            has_answered = true;
        }
        has_answered
    }
}
