//! The requests that need the owner: handing them over in batches, and taking its answers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_enclave::{Error, PATIENCE};
use tokio::time::Instant;

use super::{
    Conversation, Habitat, Stage,
    doubt::Postmark,
    flight::Arrival,
    library::TimeOut,
    multi::unguarded,
    outage::{HOPELESS, Owner},
    scripts::Fate,
    subscribing::Hearing,
};
use crate::{
    batch::{Answer, Batch, Draft, FULL_BYTES, Kind, MAX_COMMANDS, Order, Terms, Watches},
    commands::{
        Command,
        table::{self, Role},
    },
    reply::Reply,
};

/// How long a client hears nothing while a write is at stake. An owner that is well has answered by then, and one that is
/// not has passed its deadline.
pub const OWNER_PATIENCE: Duration = PATIENCE.saturating_add(Duration::from_millis(400));
/// So much sooner than a host does `keelbox connect` give up, which leaves it time to answer within [`PATIENCE`].
pub const HASTE: Duration = Duration::from_millis(600);
/// An owner is listened to for this long at least before it is given up, since this host may have just been paused.
const LEAST_SILENCE: Duration = Duration::from_millis(100);
/// The longest reply that is kept back until it is whole.
const WHOLE_REPLY_BYTES: usize = 8 << 20;
/// Batches of this size fill their packets, and would gain nothing by waiting for more.
const GATHERED_BYTES: usize = 32 << 10;
/// A batch is used again only if it has room for no more commands than this.
const SPARE_COMMANDS: usize = 16;

/// A batch of which some requests have no reply yet.
pub struct Asked {
    pub batch: Arc<Batch>,
    pub done: usize,
    pub arrival: Arrival,
    /// When its first request was taken.
    pub began: Instant,
    pub postmark: Option<Postmark>,
    /// It had such a request when the last owner was lost.
    pub is_in_doubt: bool,
    is_billed: bool,
    notice: Option<&'static [u8]>,
    /// The reply to its one request, whatever the owner says.
    pub instead: Option<Reply>,
    /// The replies to the requests between it and the next.
    pub then: Vec<Reply>,
    /// The memory of those, and of its commands.
    pub bytes: usize,
}

/// How far the present owner has got.
#[derive(Default)]
pub struct Exchange {
    /// How many of the oldest batches it has been given, and the size of the others' commands.
    sent: usize,
    pub unsent_bytes: usize,
    /// What has come of the next reply, and is kept from the client.
    partial: Vec<Reply>,
    pub partial_bytes: usize,
    /// The client may have a part of the next reply, so only this owner can finish it.
    is_torn: bool,
    /// Since when it has been listened to in vain.
    silent_since: Option<Instant>,
    /// That of the oldest batch's scripts, if their requests get replies.
    scripts_fate: Fate,
}

/// How an owner was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It has said [`Answer::Left`].
    Orderly,
    Broken,
}

impl Asked {
    fn commands_bytes(&self) -> usize {
        self.bytes - self.then.iter().map(Reply::bytes).sum::<usize>()
    }

    /// Whether each request that has no reply may write.
    pub fn writers(&self) -> impl Iterator<Item = bool> {
        (self.done..self.batch.requests()).map(|index| self.batch.may_write(index..index + 1))
    }
}

impl Conversation {
    /// Has a command share the newest batch if it can, and so one turn at the tenant's lock and one place at the gate.
    pub(super) fn ask_command(&mut self, command: Command, arrival: Arrival) {
        let has_room = |newest: &Asked| {
            (newest.batch.kind, newest.arrival) == (Kind::Commands, arrival)
                && newest.batch.database == self.profile.database
                && newest.then.is_empty()
                && !newest.is_billed
                && newest.batch.commands.len() < MAX_COMMANDS
                && newest.bytes < FULL_BYTES
                && Arc::strong_count(&newest.batch) == 1
        };
        if self.exchange.sent == self.asked.len() || !self.asked.back().is_some_and(has_room) {
            self.ask(Kind::Commands, Vec::new(), arrival);
        }
        let (newest, bytes) = (self.asked.back_mut().expect("there is one now"), command.bytes());
        Arc::get_mut(&mut newest.batch).expect("no owner has it").commands.push(command);
        newest.bytes += bytes;
        self.asked_bytes += bytes;
        self.exchange.unsent_bytes += bytes;
    }

    pub(super) fn ask(&mut self, kind: Kind, commands: Vec<Command>, arrival: Arrival) -> &mut Asked {
        let bytes = size_of::<(Asked, Batch)>() + commands.iter().map(Command::bytes).sum::<usize>();
        // A transaction began with its `MULTI`. What was sent ahead of one that is doomed must not count.
        let number = self.requests
            - if matches!(kind, Kind::Exec(it) if it != Watches::BROKEN) {
                commands.len() as u64 + 1
            } else {
                0
            };
        let mut new =
            Batch { number, kind, dialect: self.outbox.dialect, database: self.profile.database, commands };
        let batch = match self.spare.take() {
            Some(mut batch) => {
                let old = Arc::get_mut(&mut batch).expect("no owner has it");
                if new.commands.is_empty() {
                    std::mem::swap(&mut new.commands, &mut old.commands);
                }
                *old = new;
                batch
            }
            None => Arc::new(new),
        };
        self.asked_bytes += bytes;
        self.exchange.unsent_bytes += bytes;
        let (notice, then) = (self.notice.take(), Vec::new());
        self.asked.push_back(Asked {
            batch,
            done: 0,
            arrival,
            began: self.clock.now,
            postmark: None,
            is_in_doubt: false,
            is_billed: false,
            notice,
            instead: None,
            then,
            bytes,
        });
        self.asked.back_mut().expect("it has just been added")
    }

    /// The next batch for the owner, which counts as sent from now on. This host last `woke` from a long pause at that time.
    pub fn next_order(&mut self, woke: impl FnOnce() -> Instant) -> Option<Order> {
        // If the owner is lost amid a torn reply, the client sends again all that is behind it.
        let is_behind_tear = self.exchange.is_torn && self.habitat == Habitat::Outpost;
        if self.exchange.sent == self.asked.len()
            || self.awaits_footing()
            || self.is_holding(self.asked[self.exchange.sent].arrival)
            || is_behind_tear
            || self.outruns_docket(self.exchange.sent)
        {
            return None;
        }
        let envelope = self.envelope(self.exchange.sent);
        let asked = &self.asked[self.exchange.sent];
        let (deadline, bytes) = (self.flight.since(asked.arrival) + PATIENCE, asked.commands_bytes());
        let terms = Terms {
            may_write: self.clock.now < deadline && asked.arrival.earliest >= woke() && !self.is_forsaken(),
            is_urgent: self.is_urgent(),
            is_renewable: self.habits.time_out != TimeOut::WholeFlight,
            is_billed: asked.is_billed,
        };
        self.exchange.sent += 1;
        self.exchange.unsent_bytes -= bytes;
        Some(Order { batch: asked.batch.clone(), done: asked.done, bytes, deadline, terms, envelope })
    }

    /// The owner is about to be lost, and has not had the end of its last batch. So that is in no doubt.
    pub fn take_last_order_back(&mut self) {
        self.exchange.sent = self.exchange.sent.saturating_sub(1);
    }

    /// What has come of the next batch, if that is long. `None` while an earlier one has yet to be sent.
    pub fn draft(&self) -> Option<Draft<'_>> {
        let words = if self.parser.held_bytes() > FULL_BYTES { self.parser.words() } else { &[] };
        // Only these reach the owner word for word. A subscription, for one, loses the names that change nothing.
        let spec = words.first().and_then(|name| table::named(name));
        let role = spec.filter(|spec| self.scripts.stand_in_for(spec).is_none()).map(|spec| spec.role);
        let words = if matches!(role, Some(Role::Keys | Role::Watch)) { words } else { &[] };
        (self.exchange.sent == self.asked.len()).then(|| match self.multi.queued() {
            Some((number, commands)) if self.multi.held_bytes() > FULL_BYTES || !words.is_empty() => {
                Draft { number: Some(number), commands, words }
            }
            None if !self.multi.is_open() && !words.is_empty() => {
                Draft { number: Some(self.requests), commands: &[], words }
            }
            _ => Draft::default(),
        })
    }

    /// Whether the owner has been given a request that it has yet to answer.
    pub fn has_sent_any(&self) -> bool {
        self.exchange.sent > 0
    }

    /// Whether its next batches, being short, wait `until` then for company on a crowded path. They wait only behind unanswered
    /// ones, so a client that awaits each reply loses nothing, unless it is an eager one inside the fleet's own network.
    pub fn gathers_until(&mut self, until: impl FnOnce() -> Option<Instant>) -> bool {
        self.exchange.sent < self.asked.len()
            && (self.has_sent_any() || self.is_eager() && self.habitat == Habitat::Host)
            && self.exchange.unsent_bytes < GATHERED_BYTES
            && until().is_some_and(|until| !self.clock.is_past(until))
    }

    pub fn is_subscribed(&self) -> bool {
        !self.profile.subscriptions.is_empty()
    }

    /// Whether its client would wait in vain if the owner were gone.
    pub fn awaits_owner(&self) -> bool {
        !self.asked.is_empty() || self.is_subscribed() || !matches!(self.stage, Stage::Open)
    }

    /// Whether it may have requests that no owner has been given.
    pub fn has_unsent(&self) -> bool {
        self.exchange.sent < self.asked.len() || self.inbox.has_requests()
    }

    /// Input that has not been parsed may hold a write.
    pub fn is_urgent(&self) -> bool {
        self.flight.has_written || self.inbox.has_requests() || self.habitat == Habitat::Outpost
    }

    pub(super) fn awaits_write(&self) -> bool {
        self.asked.iter().flat_map(Asked::writers).any(|may_write| may_write)
    }

    /// Whether a client that sent its flight again would repeat a write that has run, or may yet.
    pub(super) fn would_repeat_write(&self) -> bool {
        self.outbox.first.may_have_effect || self.outbox.first.may_be_cut_in_two() || self.awaits_write()
    }

    /// When the oldest request came, or the client last had reason to start its time-out afresh.
    pub(super) fn waiting_since(&self) -> Option<Instant> {
        self.asked.front().map(|oldest| self.flight.since(oldest.arrival))
    }

    /// Since when it has been ready for an owner's answer, and has had none.
    pub fn unanswered_since(&self) -> Option<Instant> {
        let oldest = self.asked.front().filter(|_| self.takes_answers() && !self.is_held)?;
        Some(oldest.arrival.since.max(self.answered))
    }

    /// The client has had a sign of life for requests that came then. That can give it more time, unless it may have given up.
    pub(super) fn renew(&mut self, arrival: Arrival) {
        if self.clock.now < self.flight.since(arrival) + PATIENCE {
            self.flight.note_progress(self.habits.time_out, self.clock.now);
        }
    }

    /// If it does not, the owner's answers wait for the client.
    pub fn takes_answers(&self) -> bool {
        self.unread_bytes() < self.unread_limit && !matches!(self.stage, Stage::Switched)
    }

    /// An error means that the owner is to be [given up](Self::lose_owner).
    pub fn note_answer(&mut self, answer: Answer) -> Result<(), Ending> {
        let is_attempt = || self.exchange.sent > 0 && matches!(self.asked[0].batch.kind, Kind::Blocking(_));
        match answer {
            Answer::Left => return Err(Ending::Orderly),
            Answer::Lost => return Err(Ending::Broken),
            Answer::Footing(footing) => self.note_footing(footing),
            Answer::Blocked(blocked) if is_attempt() => self.note_blocked(blocked),
            Answer::Strained(strain) => self.note_strain(strain),
            Answer::Woken => self.wake(),
            Answer::Unstored(flushes) => self.exchange.scripts_fate = Fate::Unstored(flushes),
            Answer::Messages(messages) => self.note_messages(&messages),
            Answer::MessagesLost => self.note_gap(Duration::ZERO),
            Answer::Bookmark(bookmark) => self.note_bookmark(bookmark),
            Answer::Preview(preview) => self.keep_preview(preview),
            Answer::Previewed(tag) => return self.note_fate(self.previewed(tag), false),
            Answer::Refused { strain, requests } => {
                return self.note_fate(Answer::Failed { error: strain.into(), requests }, true);
            }
            answer => return self.note_fate(answer, false),
        }
        Ok(())
    }

    /// A failure `is_proved` if the docket shows that no lost owner has run its requests either.
    fn note_fate(&mut self, answer: Answer, is_proved: bool) -> Result<(), Ending> {
        let oldest = self.asked.front().filter(|_| self.exchange.sent > 0).ok_or(Ending::Broken)?;
        let requests = match &answer {
            Answer::Replies(replies) => replies.len(),
            Answer::Encoded { requests, .. } | Answer::Failed { requests, .. } => *requests,
            _ => return Err(Ending::Broken),
        };
        let (range, arrival) = (oldest.done..oldest.done + requests, oldest.arrival);
        let has_part = matches!(answer, Answer::Encoded { part: [_, ..], .. });
        if range.end + usize::from(has_part) > oldest.batch.requests() {
            return Err(Ending::Broken);
        }
        self.outbox.first.is_from_script = !matches!(answer, Answer::Failed { .. })
            && matches!(oldest.batch.commands_of(oldest.done..oldest.done + 1), [command] if command.is_script());
        self.outbox.first.may_have_effect |= answer.may_have_run() && oldest.batch.may_write(range);
        if requests > 0 && !matches!(answer, Answer::Failed { .. }) {
            let commands = oldest.batch.commands_of(oldest.done..oldest.done + requests);
            self.scripts.note(commands, self.exchange.scripts_fate);
        }
        self.has_had_setback |= matches!(
            answer,
            Answer::Failed {
                error: Error::TryAgain(_) | Error::Fenced(_) | Error::Unknown(_) | Error::Refused(_),
                ..
            }
        );
        let is_own = oldest.batch.kind.brings_subscriptions();
        let billed = if is_own { 0 } else { requests as u64 };
        if is_own && !self.has_gap() {
            self.hearing = Hearing::Whole;
        }
        self.answered = self.clock.now;
        // A part that is kept back is no word to the client.
        self.exchange.silent_since.take_if(|_| requests > 0);
        if answer.is_progress() && (requests > 0 && !self.is_limited() || self.exchange.is_torn) {
            self.renew(arrival);
        }
        match answer {
            Answer::Replies(replies) => {
                self.bill.requests += billed;
                self.answer(requests, |it| it.outbox.push(replies, it.clock.now));
            }
            Answer::Encoded { ends, part, .. } => self.take_encoded(ends, requests, part),
            Answer::Failed { error, .. } if (self.doubts == 0 || is_proved) && self.outlasts(&error) => {}
            Answer::Failed { error, .. } => {
                self.bill.requests += billed;
                for _ in 0..requests {
                    // The quota has judged a write that the docket had shown to be new.
                    if self.doubts > 0 && !is_proved && error != Error::Quota {
                        self.stand_in(&error);
                    } else {
                        self.fail(|may_write| Reply::failure(&error, may_write));
                    }
                }
            }
            _ => {}
        }
        self.outbox.first.is_from_script = false;
        Ok(())
    }

    /// A part of a reply is kept back if it can be, so that another owner can still give the whole.
    fn take_encoded(&mut self, ends: &[u8], requests: usize, part: &[u8]) {
        self.outbox.billed_bytes += ends.len() + part.len();
        if requests > 0 {
            self.answer(requests, |it| {
                it.pass_partial_on();
                it.outbox.push_encoded(ends, it.clock.now);
            });
            self.exchange.is_torn = false;
        }
        let Some(since) = self.waiting_since().filter(|_| !part.is_empty()) else { return };
        // `keelbox connect` has promised that no lost owner makes its client send a write again, so it lets a slow reply fail.
        let is_slow = self.clock.now > since + PATIENCE / 2
            && !(self.habitat == Habitat::Outpost && self.would_repeat_write());
        let may_keep = self.around.has_room && !is_slow && self.exchange.partial_bytes < WHOLE_REPLY_BYTES;
        if may_keep && !self.exchange.is_torn {
            self.exchange.partial.push(Reply::Encoded(Bytes::copy_from_slice(part)));
            return self.exchange.partial_bytes += part.len();
        }
        if !std::mem::replace(&mut self.exchange.is_torn, true) {
            self.exchange.silent_since = None;
            self.renew(self.asked[0].arrival);
            self.give_notice();
            self.pass_partial_on();
        }
        self.outbox.push_encoded(part, self.clock.now);
    }

    fn pass_partial_on(&mut self) {
        if self.exchange.partial_bytes > 0 {
            self.exchange.partial_bytes = 0;
            self.outbox.push(std::mem::take(&mut self.exchange.partial), self.clock.now);
        }
    }

    /// It goes ahead of its reply, since a host that stops keeps the end of that back.
    fn give_notice(&mut self) {
        if let Some(notice) = self.asked[0].notice.take() {
            self.outbox.push_one(Reply::Notice(notice), self.clock.now);
        }
    }

    /// Ends the oldest request with an error, which depends on whether it may write.
    fn fail(&mut self, error: impl FnOnce(bool) -> Reply) {
        let oldest = &self.asked[0];
        let may_write = oldest.writers().next() == Some(true);
        self.failed_writes += u64::from(may_write);
        let error = error(may_write);
        self.scripts.note(oldest.batch.commands_of(oldest.done..oldest.done + 1), Fate::Failed);
        if let (Kind::Watch(number), Reply::Error(why)) = (oldest.batch.kind, &error)
            && self.failed_watch.as_ref().is_none_or(|(failed, _)| *failed != number)
        {
            self.failed_watch = Some((number, why.clone()));
        }
        if oldest.batch.kind == Kind::Volumes {
            self.stage = Stage::Open;
        }
        self.answer(1, |it| it.outbox.push_one(error, it.clock.now));
    }

    /// Ends so many of the oldest requests, whose replies `give` puts in the outbox.
    fn answer(&mut self, requests: usize, give: impl FnOnce(&mut Self)) {
        // A confirmation would say that every earlier message has come.
        if self.asked[0].batch.kind == Kind::Unsubscribe && self.has_gap() {
            if self.may_be_cut_off() && !self.awaits_write() {
                return self.abandon();
            }
            self.asked[0].instead = Some(Reply::error("ERR a message may have been missed: connect again"));
            self.forget_confirmation();
        }
        self.give_notice();
        (self.flight.active, self.doubts) = (self.clock.now, self.doubts.saturating_sub(requests));
        let oldest = &mut self.asked[0];
        oldest.done += requests;
        // A blocking command's wait is its client's wish.
        if matches!(oldest.batch.kind, Kind::Commands | Kind::Exec(_) | Kind::Receipt) {
            self.outbox.seen.note_wait(requests, self.clock.now - oldest.began);
        }
        let instead = match oldest.batch.kind {
            // The owner has found a watch missing, and so has run nothing.
            Kind::Exec(watches) if watches.count > 0 && watches != Watches::BROKEN => self
                .failed_watch
                .take_if(|(number, _)| *number == watches.number)
                .map(|(_, why)| unguarded(&why)),
            _ => oldest.instead.take(),
        };
        match instead {
            Some(reply) => self.outbox.push_one(reply, self.clock.now),
            None => give(self),
        }
        self.drop_spent_previews();
        if self.asked[0].done < self.asked[0].batch.requests() {
            return;
        }
        let mut answered = self.forget_oldest();
        match (answered.batch.kind, &self.stage) {
            (Kind::Volumes, Stage::Switching) => self.stage = Stage::Switched,
            (Kind::Blocking(_), _) => self.end_wait(),
            _ => {}
        }
        if !answered.then.is_empty() {
            self.outbox.push(answered.then, self.clock.now);
        }
        if let Some(batch) =
            Arc::get_mut(&mut answered.batch).filter(|it| it.commands.capacity() <= SPARE_COMMANDS)
        {
            batch.commands.clear();
            self.spare = Some(answered.batch);
        }
    }

    pub(super) fn forget_oldest(&mut self) -> Asked {
        let oldest = self.asked.pop_front().expect("it has just been answered");
        self.asked_bytes -= oldest.bytes;
        self.exchange.scripts_fate = Fate::Stored;
        match self.exchange.sent {
            0 => self.exchange.unsent_bytes -= oldest.commands_bytes(),
            _ => self.exchange.sent -= 1,
        }
        oldest
    }

    /// Answers the oldest request in an owner's stead, with `error` unless a lost owner may have run it. A `WATCH`
    /// succeeds, and the next owner will find it missing.
    pub(super) fn stand_in(&mut self, error: &Error) {
        let is_in_doubt = self.doubts > 0;
        self.has_had_setback = true;
        self.outbox.first.may_have_effect |= is_in_doubt;
        if matches!(self.asked[0].batch.kind, Kind::Subscribe | Kind::Unsubscribe) {
            self.note_gap(if matches!(self.owner, Owner::Found) { Duration::ZERO } else { HOPELESS });
        }
        if matches!(self.asked[0].batch.kind, Kind::Watch(_)) {
            return self.answer(1, |it| it.outbox.push_one(Reply::OK, it.clock.now));
        } else if !is_in_doubt && self.outlasts(error) {
            return;
        }
        self.fail(|may_write| {
            let lost = if may_write { Error::Unknown } else { Error::Fenced };
            let lost = is_in_doubt.then(|| lost("the tenant's owner was lost before it answered".into()));
            Reply::failure(lost.as_ref().unwrap_or(error), is_in_doubt)
        });
    }

    /// The owner has no answer ready. An error means that it is to be [given up](Self::lose_owner).
    pub fn note_owners_silence(&mut self) -> Result<(), Ending> {
        // An owner that is given up amid a reply takes the connection with it, so only its tunnel's end does that.
        let Some(since) = self.waiting_since().filter(|_| self.is_urgent() && !self.exchange.is_torn) else {
            return Ok(());
        };
        if !self.clock.is_past(since + OWNER_PATIENCE - LEAST_SILENCE) {
            self.exchange.silent_since = None;
            return Ok(());
        }
        let silent_since = *self.exchange.silent_since.get_or_insert(self.clock.now);
        if self.clock.is_past(silent_since + LEAST_SILENCE) { Err(Ending::Broken) } else { Ok(()) }
    }

    /// The driver has dropped its way to the owner.
    pub fn lose_owner(&mut self, ending: Ending) {
        let Exchange { sent, is_torn, .. } = std::mem::take(&mut self.exchange);
        if is_torn {
            self.owner = Owner::None;
            return self.abandon();
        }
        self.owner = Owner::Lost { since: self.clock.now, searched: None };
        self.exchange.unsent_bytes = self.asked.iter().map(Asked::commands_bytes).sum();
        self.interrupt_hearing(ending);
        if ending == Ending::Broken {
            self.doubt(sent);
            self.asked.range_mut(..sent).for_each(|asked| asked.is_billed = true);
        }
        self.lose_footing();
    }

    /// Ends the conversation with its requests unanswered.
    pub(super) fn abandon(&mut self) {
        self.failed_writes += u64::from(self.awaits_write());
        (self.asked, self.asked_bytes, self.exchange, self.doubts) = Default::default();
        self.end();
    }
}
