//! A runner's part in pub/sub: it keeps its client's subscriptions, and puts their messages among its answers.
//!
//! One that leaves puts its subscriber in a locker, for the client's next runner at this owner, and gives the client a bookmark,
//! for one at the next owner.

use std::{sync::Arc, task::Context, time::Duration};

use keelbox_enclave::{Early, FREE_BYTES, Session, Tide, Traffic, Txn};
use tokio::time::{Instant, sleep};

use super::{Means, Runner, State};
use crate::{
    batch::{Answer, Batch, Kind},
    clock::{Clock, ROOM_POLL},
    message::Bookmark,
    parser::Limits,
    reply::Reply,
    stall::BEHIND,
    stay::{
        Absentee, Lookout,
        hub::Subscriber,
        mailbox::{Contents, MODEST_BYTES, Presence},
    },
};

/// The messages that are taken from a mailbox at once, and ahead of their client. Each subscriber is charged for those.
const STEP_BYTES: usize = 64 << 10;
const AHEAD_BYTES: usize = 256 << 10;
/// A subscriber that is this far behind is given up as soon as its tenant has no room.
const SLOW_BYTES: usize = 8 << 20;
/// So is one whose mailbox itself must grow past [`MODEST_BYTES`], for more subscriptions or thousands of messages.
/// So is one that has been more than that behind for [`BEHIND`], once its tenant lacks room for as much again, or for the
/// longest message, which takes this much.
const SPARE_BYTES: usize = Limits::AFTER_AUTH.argument_bytes + FREE_BYTES;
/// How long a runner that is leaving waits for the last messages of a generation that is ending.
const LAST_POST: Duration = Duration::from_secs(2);

/// What the answer to an `UNSUBSCRIBE` waits for.
#[derive(Clone, Copy)]
pub enum Withdrawal {
    /// The posts up to this mark to pass the gate.
    Posts(u64),
    /// The mailbox's messages before this one to be taken.
    Messages(u64),
}

pub struct Mail {
    pub subscriber: Arc<Subscriber>,
    /// Those of a run.
    early: Option<(Session, Early)>,
    pub bytes: usize,
    leaving_since: Option<Instant>,
    behind_since: Option<Instant>,
    presence: Presence,
    is_in_locker: bool,
    lookout: Lookout,
}

/// Any client can count the subscribers, and a program may have left because of an early answer. So its subscriptions stand
/// until all that it has heard is covered.
impl Drop for Mail {
    fn drop(&mut self) {
        let Some((session, early)) = self.early.take() else { return };
        let (subscriber, mut charge) = (self.subscriber.clone(), session.share().empty_charge());
        if !self.is_in_locker {
            subscriber.mailbox.refuse_messages();
        }
        let presence = self.presence.clone();
        charge.force(self.bytes);
        tokio::spawn(async move {
            let cover = move |txn: &mut Txn| Ok(early.admits(txn));
            while session.transact(cover.clone()).await.is_err()
                && !session.has_left()
                && !session.is_closed()
            {
                sleep(ROOM_POLL).await;
            }
            drop((subscriber, presence, charge));
        });
    }
}

impl Mail {
    /// Whether the `bytes` in its mailbox wait for a slow client, and may keep the tenant from publishing.
    fn is_in_the_way(&mut self, bytes: usize, ahead_bytes: usize, means: &mut Means) -> bool {
        if bytes <= MODEST_BYTES {
            self.behind_since = None;
            return false;
        }
        let now = means.clock.now;
        // A publisher that finds no room sends nothing that would wake it.
        means.clock.is_past(now + BEHIND / 4);
        now >= *self.behind_since.get_or_insert(now) + BEHIND
            && ahead_bytes > 0
            && means.charge.share().try_charge(bytes.min(SPARE_BYTES)).is_err()
    }
}

impl Runner {
    /// Whether its client has subscribed, though it may have been given up since.
    pub fn has_mail(&self) -> bool {
        self.mail.is_some() || self.gate.mail_bytes > 0
    }

    /// Call it once the batch's answer is at the gate, which its messages must follow.
    pub(super) fn change_subscriptions(&mut self, batch: &Batch) {
        let (stay, session) = (&self.job.stay, &self.job.session);
        let absentee = stay.absentees.take(self.client).filter(|_| batch.kind.brings_subscriptions());
        let mail = self.mail.get_or_insert_with(|| {
            let new = || Arc::new(Subscriber::new(&stay.hub, self.client));
            let subscriber = absentee.as_ref().map_or_else(new, |it| it.subscriber.clone());
            subscriber.mailbox.serve(session);
            Box::new(Mail {
                presence: subscriber.mailbox.attend(),
                subscriber,
                early: self.job.guard.as_ref().map(|guard| (session.for_upkeep(), guard.early.clone())),
                bytes: 0,
                leaving_since: None,
                behind_since: None,
                is_in_locker: false,
                lookout: stay.lookout(session),
            })
        });
        let changes = batch.subscriptions();
        match (batch.kind, absentee) {
            (Kind::Resubscribe, None) => mail.subscriber.bring(changes, Bookmark::Midway),
            (Kind::Resume(bookmark), None) => mail.subscriber.bring(changes, bookmark),
            _ => mail.subscriber.change(changes),
        }
    }

    /// Answers the next request once the messages that were published before it are at the gate. Says whether it has.
    pub(super) fn unsubscribe(&mut self, clock: &mut Clock) -> bool {
        if let Some(Mail { subscriber, .. }) = self.mail.as_deref() {
            let withdraw =
                || Withdrawal::Posts(subscriber.withdraw(self.queue[0].order.batch.subscriptions()));
            let withdrawal = self.head.withdrawal.get_or_insert_with(withdraw);
            if matches!(*withdrawal, Withdrawal::Posts(mark) if self.job.stay.hub.has_passed(mark)) {
                *withdrawal = Withdrawal::Messages(subscriber.mailbox.waiting().end);
            }
            match *withdrawal {
                Withdrawal::Posts(_) => return clock.is_past(clock.now + ROOM_POLL),
                Withdrawal::Messages(end) if subscriber.mailbox.waiting().start < end => return false,
                Withdrawal::Messages(_) => {}
            }
        }
        self.answer(1, Answer::one(Reply::OK));
        true
    }

    /// What its client will have been sent once the mailbox is empty. `None` while more is to come.
    fn bookmark(&mut self, clock: &mut Clock) -> Option<Bookmark> {
        let is_late = clock.now >= *self.mail.as_mut()?.leaving_since.get_or_insert(clock.now) + LAST_POST;
        // An `UNSUBSCRIBE` that has begun must end here.
        if self.head.withdrawal.is_some() {
            let is_stuck = is_late && matches!(self.head.withdrawal, Some(Withdrawal::Posts(_)));
            // The next runner would subscribe it again, after a gap.
            self.mail.iter().filter(|_| is_stuck).for_each(|mail| mail.subscriber.mailbox.refuse_messages());
            return None;
        }
        match self.session().tenure().tide() {
            Tide::Ended(generation) if self.job.stay.hub.is_settled() => Some(Bookmark::Through(generation)),
            tide => (tide == Tide::Serving || is_late).then_some(Bookmark::Midway),
        }
    }

    fn hand_mail_on(&mut self, bookmark: Bookmark) {
        let (mut mail, session) = (self.mail.take().expect("it has a bookmark"), &self.job.session);
        let is_run = self.job.guard.is_some();
        if !session.is_closed() {
            mail.is_in_locker = true;
            let absentee = Absentee {
                subscriber: mail.subscriber.clone(),
                // A run may have gone for good.
                _presence: (!is_run).then(|| mail.presence.clone()),
                _expected: session.tenure().expect_client(),
            };
            self.job.stay.absentees.put(self.client, absentee, session.share(), mail.bytes);
        }
        self.gate.push(Answer::Bookmark(bookmark), false);
    }

    /// Says whether anything has happened.
    pub(super) fn take_mail(&mut self, context: &mut Context, means: &mut Means) -> bool {
        let (now, is_leaving) = (means.clock.now, self.state == State::Leaving);
        if self.mail.is_some() && (is_leaving || self.gate.is_fenced()) {
            means.clock.is_past(now + ROOM_POLL);
        }
        if is_leaving
            && self.mail.is_some()
            && self.head.withdrawal.is_some()
            && self.unsubscribe(means.clock)
        {
            return true;
        }
        let bookmark = is_leaving.then(|| self.bookmark(means.clock)).flatten();
        let Some(mail) = &mut self.mail else { return false };
        let has_room = |it: &Contents| match it.own_bytes.saturating_sub(mail.bytes.max(MODEST_BYTES)) {
            0 => it.bytes < SLOW_BYTES || means.charge.is_within_share(),
            more => means.charge.resize_or_claim(means.charge.bytes() + more).is_ok(),
        };
        let contents = mail.subscriber.mailbox.look(context).filter(has_room);
        let contents = contents.filter(|it| it.bytes > 0 || !mail.lookout.is_blind(context));
        let ahead_bytes = self.gate.mail_bytes + means.unsent_bytes;
        let Some(contents) = contents.filter(|it| !mail.is_in_the_way(it.bytes, ahead_bytes, means)) else {
            self.mail = None;
            self.gate.push(Answer::MessagesLost, false);
            return true;
        };
        mail.bytes = contents.own_bytes;
        if contents.bytes == 0 {
            match bookmark {
                Some(_) if contents.is_shut_out => self.hand_mail_on(Bookmark::Midway),
                Some(bookmark) => self.hand_mail_on(bookmark),
                // An `UNSUBSCRIBE` whose answer has not been taken may yet be left to the next owner.
                None if !contents.has_subscriptions && self.gate.bytes == 0 => self.mail = None,
                None => {}
            }
            return self.mail.is_none();
        }
        let free_bytes = (FREE_BYTES / 2).saturating_sub(ahead_bytes);
        let bytes = match contents.bytes.min(STEP_BYTES).max(contents.first_bytes) {
            _ if ahead_bytes >= AHEAD_BYTES => return false,
            bytes
                if bytes <= free_bytes
                    || means.charge.resize_or_claim(means.charge.bytes() + bytes).is_ok() =>
            {
                bytes
            }
            _ if contents.first_bytes <= free_bytes => free_bytes,
            _ => return ahead_bytes == 0 && means.clock.is_past(now + ROOM_POLL),
        };
        let messages = mail.subscriber.mailbox.take(bytes);
        if !messages.is_empty() {
            let sent_bytes = messages.iter().map(|message| message.sent_bytes() as u64).sum();
            self.job.session.count(Traffic { sent_bytes, ..Traffic::default() });
            self.job.session.pace().settle(0, sent_bytes, now);
            self.gate.push_messages(messages);
        }
        true
    }
}
