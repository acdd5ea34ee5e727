//! A runner's part in pub/sub: it keeps its client's subscriptions, and puts their messages among its answers.

use std::{sync::Arc, task::Context, time::Duration};

use keelbox_enclave::{Early, FREE_BYTES, Session, Traffic, Txn};
use tokio::time::{Instant, sleep};

use super::{Means, Runner, State};
use crate::{
    batch::{Answer, Batch, Kind},
    clock::ROOM_POLL,
    commands::{Command, table::Role},
    parser::Limits,
    stay::{Lookout, hub::Subscriber, mailbox::Contents},
};

/// The messages that are taken from a mailbox at once, and ahead of their client. Each subscriber is charged for those.
const STEP_BYTES: usize = 64 << 10;
const AHEAD_BYTES: usize = 256 << 10;
/// A subscriber that is this far behind is given up as soon as its tenant has no room.
const SLOW_BYTES: usize = 8 << 20;
/// So is one whose mailbox itself must grow past this, for more subscriptions or thousands of messages.
const MODEST_BYTES: usize = 4 * FREE_BYTES;
/// So is one that has been more than that behind for this long, once its tenant lacks room for as much again, or for the
/// longest message. A publisher waits longer than this for room.
const BEHIND: Duration = Duration::from_secs(1);
const SPARE_BYTES: usize = Limits::AFTER_AUTH.argument_bytes + FREE_BYTES;
/// How long a runner that is leaving waits for others' messages that are at the gate.
const LAST_POST: Duration = Duration::from_millis(250);

pub struct Mail {
    pub subscriber: Arc<Subscriber>,
    /// Those of a run.
    early: Option<(Session, Early)>,
    pub bytes: usize,
    leaving_since: Option<Instant>,
    behind_since: Option<Instant>,
    _lookout: Lookout,
}

/// Any client can count the subscribers, and a program may have left because of an early answer. So its subscriptions stand
/// until all that it has heard is covered.
impl Drop for Mail {
    fn drop(&mut self) {
        let Some((session, early)) = self.early.take() else { return };
        let (subscriber, mut charge) = (self.subscriber.clone(), session.share().empty_charge());
        subscriber.mailbox.refuse_messages();
        charge.force(self.bytes);
        tokio::spawn(async move {
            let cover = move |txn: &mut Txn| Ok(early.admits(txn));
            while session.transact(cover.clone()).await.is_err()
                && !session.has_left()
                && !session.is_closed()
            {
                sleep(ROOM_POLL).await;
            }
            drop((subscriber, charge));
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
    /// Call it once the batch's answer is at the gate, which its messages must follow.
    pub(super) fn change_subscriptions(&mut self, batch: &Batch) {
        let stay = &self.job.stay;
        let mail = self.mail.get_or_insert_with(|| {
            let (subscriber, _lookout) =
                (Arc::new(Subscriber::new(&stay.hub, self.client)), stay.lookout(&self.job.session));
            subscriber.mailbox.serve(&self.job.session);
            let early =
                self.job.guard.as_ref().map(|guard| (self.job.session.for_upkeep(), guard.early.clone()));
            Box::new(Mail { subscriber, early, bytes: 0, leaving_since: None, behind_since: None, _lookout })
        });
        let changes = batch.commands.iter().filter_map(|command| match command {
            Command::Keys(spec, words) if let Role::Subscription { scope, is_on } = spec.role => {
                Some(words[1..].iter().map(move |name| (scope, name, is_on)))
            }
            _ => None,
        });
        mail.subscriber.change(changes.flatten(), batch.kind == Kind::Resubscribe);
    }

    /// Says whether anything has happened.
    pub(super) fn take_mail(&mut self, context: &mut Context, means: &mut Means) -> bool {
        let Some(mail) = &mut self.mail else { return false };
        let now = means.clock.now;
        let is_last_look = (self.state == State::Leaving || self.gate.is_fenced())
            && !means.clock.is_past(now + ROOM_POLL)
            && (self.job.stay.hub.is_settled() || now >= *mail.leaving_since.get_or_insert(now) + LAST_POST);
        let has_room = |it: &Contents| match it.own_bytes.saturating_sub(mail.bytes.max(MODEST_BYTES)) {
            0 => it.bytes < SLOW_BYTES || means.charge.is_within_share(),
            more => means.charge.resize_or_claim(means.charge.bytes() + more).is_ok(),
        };
        let contents = mail.subscriber.mailbox.look(context).filter(has_room);
        let ahead_bytes = self.gate.mail_bytes + means.unsent_bytes;
        let Some(contents) = contents.filter(|it| !mail.is_in_the_way(it.bytes, ahead_bytes, means)) else {
            self.mail = None;
            self.gate.push(Answer::MessagesLost, false);
            return true;
        };
        mail.bytes = contents.own_bytes;
        if contents.bytes == 0 {
            return self.mail.take_if(|_| is_last_look || !contents.has_subscriptions).is_some();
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
            self.gate.push_messages(messages);
        }
        true
    }
}
