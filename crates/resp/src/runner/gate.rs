//! A runner's answers, in order, from when their requests have run until they are taken.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
};

use keelbox_enclave::{Error, PATIENCE, Pending};
use tokio::time::{Instant, timeout_at};

use super::{
    cold::Unread,
    job::{Job, Ran},
};
use crate::{
    batch::{Answer, Blocked, Order, Tag},
    clock::Clock,
    message::Message,
    reply::Reply,
    stay::hub::{Post, Stake},
    tenants::Shared,
};

#[derive(Default)]
pub struct Gate {
    entries: VecDeque<Entry>,
    /// How many of them, from the front, are known.
    cleared: usize,
    pub bytes: usize,
    /// The part of that which is messages.
    pub mail_bytes: usize,
    /// No answer is awaited once it is [due](Self::due).
    pub is_urgent: bool,
    /// When the client is taken to have last started its time-out afresh.
    pub renewed: Option<Instant>,
    /// When a wait was last given up. Replies that were held behind it are no sign that the rest will come.
    gave_up: Option<Instant>,
    /// The last thaw of this host that the runner has acted on.
    pub thaw: Option<Instant>,
}

struct Entry {
    answer: Result<Answer<'static>, Gated>,
    may_write: bool,
    /// It only read, and saw a write that has been given up.
    is_undone: bool,
    bytes: usize,
}

/// So many requests that ran as one transaction.
pub struct Gated {
    pending: Pending<Ran>,
    requests: usize,
    /// It stored lifetimes with this ticket, which begin at the time that comes back with its anchor.
    ticket: Option<u64>,
    deadline: Instant,
    is_renewable: bool,
    /// The gate's, when they ran.
    thaw: Option<Instant>,
    pub may_run_again: bool,
    /// Its conversation can ask the next generation what became of it.
    pub may_ask_again: bool,
    pub has_published: bool,
    pub stake: Option<Stake>,
    pub unread: Unread,
    /// What is said in place of its reply.
    pub blocked: Option<Box<Blocked>>,
    pub previewed: Option<Tag>,
}

/// The cause of a wait that [`PATIENCE`] has ended.
pub fn lateness() -> String {
    format!("the ledger, a disk or the tenant's earlier work has held it up for {} s", PATIENCE.as_secs())
}

/// Passes a transaction's outcome on. If that is in doubt, so are its messages.
pub fn settle<T>(stake: Option<Stake>, outcome: Result<T, Error>) -> Result<T, Error> {
    if let (Some(stake), Err(Error::Unknown(_))) = (stake, &outcome) {
        stake.lose();
    }
    outcome
}

fn due(deadline: Instant, is_renewable: bool, renewed: Option<Instant>) -> Instant {
    renewed.filter(|_| is_renewable).map_or(deadline, |renewed| deadline.max(renewed + PATIENCE))
}

impl Gate {
    /// When the client must have heard of a batch. It may be after the deadline, and allows no write.
    pub fn due(&self, order: &Order) -> Instant {
        due(order.deadline, order.terms.is_renewable, self.renewed)
    }

    pub fn push(&mut self, answer: Answer<'static>, may_write: bool) {
        self.add(Ok(answer), may_write, 0);
    }

    /// For the next `requests` of the `order`, whose replies hold so many `bytes`.
    pub fn push_pending(
        &mut self,
        pending: Pending<Ran>,
        order: &Order,
        requests: usize,
        ticket: Option<u64>,
        bytes: usize,
    ) -> &mut Gated {
        let (deadline, is_renewable) = (order.deadline, order.terms.is_renewable);
        let may_write = order.batch.may_write(order.done..order.done + requests);
        let gated = Gated {
            pending,
            requests,
            ticket,
            deadline,
            is_renewable,
            thaw: self.thaw,
            may_run_again: false,
            may_ask_again: false,
            has_published: false,
            stake: None,
            unread: Unread::default(),
            blocked: None,
            previewed: None,
        };
        self.add(Err(gated), may_write, bytes);
        self.entries.back_mut().and_then(|entry| entry.answer.as_mut().err()).expect("it has just been added")
    }

    /// Early replies, which hold so many `bytes`.
    pub fn push_early(&mut self, replies: Vec<Reply>, may_write: bool, bytes: usize, now: Instant) {
        self.add(Ok(Answer::Replies(replies)), may_write, bytes);
        self.renewed = Some(now);
    }

    pub fn push_messages(&mut self, messages: Vec<Arc<Message>>) {
        let (before, bytes) = (self.bytes, messages.iter().map(|message| message.bytes()).sum());
        self.add(Ok(Answer::Messages(messages)), false, bytes);
        self.mail_bytes += self.bytes - before;
    }

    fn add(&mut self, answer: Result<Answer<'static>, Gated>, may_write: bool, bytes: usize) {
        let bytes = bytes + 2 * size_of::<Entry>();
        self.bytes += bytes;
        self.entries.push_back(Entry { answer, may_write, is_undone: false, bytes });
    }

    pub fn is_waiting(&self) -> bool {
        self.cleared < self.entries.len()
    }

    /// Takes replies from the ledger's gate as soon as it lets them go, even if the client is slow, since the ledger's
    /// time at that moment is a part of the answer. Says whether it took any.
    pub fn clear(&mut self, context: &mut Context, clock: &mut Clock, job: &Job) -> bool {
        let before = self.cleared;
        while let Some(Entry { answer, may_write, is_undone, .. }) = self.entries.get_mut(self.cleared) {
            let (may_write, mut ahead) = (*may_write, Vec::new());
            if let Err(gated) = answer {
                let due = due(gated.deadline, gated.is_renewable, self.renewed);
                if gated.unread.poll(context).is_pending() {
                    if !(self.is_urgent && clock.is_past(due)) {
                        break;
                    }
                    self.gave_up = Some(clock.now);
                }
                let mut is_lost = false;
                let outcome = match gated.pending.poll_timed(context) {
                    // An older write of the same client's may have run after it, from a connection that was given up.
                    Poll::Ready(Ok(_)) if may_write && gated.thaw != job.last_thaw() => {
                        Err(Error::Unknown("the write ran just as this host woke from a pause".into()))
                    }
                    Poll::Ready(outcome) => {
                        is_lost = matches!(outcome, Err(Error::Unknown(_)))
                            && gated.may_ask_again
                            && clock.now < due;
                        *is_undone = outcome.is_err()
                            && gated.may_run_again
                            && gated.pending.poll_undone(context, false) == Poll::Ready(true);
                        outcome
                    }
                    Poll::Pending if self.is_urgent && clock.is_past(due) => {
                        self.gave_up = Some(clock.now);
                        Err(Error::Unknown(format!("the write may or may not take effect: {}", lateness())))
                    }
                    Poll::Pending => break,
                };
                let known = match settle(gated.stake.take(), outcome) {
                    Ok((ran, now)) => gated.replies(ran, now.as_millis(), &job.shared, &mut ahead),
                    Err(_) if is_lost => Answer::Lost,
                    Err(error) => Answer::Failed { error, requests: gated.requests },
                };
                let was_held = self.gave_up.is_some_and(|at| gated.deadline < at + PATIENCE);
                if known.is_progress() && clock.now < due && !was_held {
                    self.renewed = Some(clock.now);
                }
                *answer = Ok(known);
            }
            for answer in ahead {
                self.entries.insert(
                    self.cleared,
                    Entry { answer: Ok(answer), may_write, is_undone: false, bytes: 0 },
                );
                self.cleared += 1;
            }
            self.cleared += 1;
        }
        self.cleared > before
    }

    /// Whether the next answer is a failure that the next generation would not give.
    pub fn is_fenced(&self) -> bool {
        matches!(
            self.entries.front(),
            Some(
                Entry { answer: Ok(Answer::Failed { error: Error::Fenced(_), .. }), .. }
                    | Entry { is_undone: true, .. }
            )
        )
    }

    /// The next answer. If nothing more will run, requests that were fenced are left to the next owner, unless a write
    /// behind them may have taken effect. No other owner has the messages, so those go first, with any that are to come.
    pub fn pop(&mut self, is_leaving: bool, awaits_mail: bool) -> Option<Answer<'static>> {
        let may_have_written =
            |entry: &Entry| entry.may_write && entry.answer.as_ref().map_or(true, Answer::may_have_run);
        if is_leaving && (self.entries.is_empty() || self.is_fenced()) {
            if !self.entries.iter().any(may_have_written) {
                let is_mail = |it: &Entry| {
                    matches!(it.answer, Ok(Answer::Messages(_) | Answer::MessagesLost | Answer::Bookmark(_)))
                };
                return match self.entries.iter().position(is_mail) {
                    Some(index) => self.remove(index),
                    None => (!awaits_mail).then_some(Answer::Left),
                };
            }
            if self.is_waiting() {
                return None;
            }
        }
        if self.cleared > 0 { self.remove(0) } else { None }
    }

    fn remove(&mut self, index: usize) -> Option<Answer<'static>> {
        let Entry { answer, bytes, .. } = self.entries.remove(index)?;
        (self.cleared, self.bytes) = (self.cleared - usize::from(index < self.cleared), self.bytes - bytes);
        self.mail_bytes -= if matches!(answer, Ok(Answer::Messages(_))) { bytes } else { 0 };
        if self.entries.is_empty() {
            self.entries.shrink_to(8);
        }
        answer.ok()
    }

    /// A client's writes do not go with its connection, so neither do its messages, or the starts of its lifetimes.
    pub fn see_through(&mut self, shared: &Arc<Shared>) {
        let gated = Vec::from_iter(self.entries.drain(..).filter_map(|entry| entry.answer.err()));
        if gated.iter().any(|it| it.has_published || it.ticket.is_some())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let shared = shared.clone();
            runtime.spawn(async move {
                let deadline = Instant::now() + PATIENCE;
                for mut gated in gated {
                    let outcome =
                        timeout_at(deadline, poll_fn(|context| gated.pending.poll_timed(context))).await;
                    let outcome = outcome.unwrap_or_else(|_| Err(Error::Unknown(lateness())));
                    if let Ok((ran, now)) = settle(gated.stake.take(), outcome) {
                        gated.pass(ran.post, now.as_millis(), &shared);
                    }
                }
            });
        }
    }
}

impl Gated {
    fn pass(&self, post: Option<Box<Post>>, now: u64, shared: &Shared) {
        post.into_iter().for_each(|post| post.release());
        self.ticket.into_iter().for_each(|ticket| shared.timeline.note(ticket, now));
    }

    /// The last of its answers. Any others go in `ahead`: a reply that the ledger's time has made void, or whose value
    /// could not be read, is a failure, and no conversation may take that for a script's own words.
    fn replies(
        &mut self,
        Ran { mut replies, presumed, post }: Ran,
        now: u64,
        shared: &Shared,
        ahead: &mut Vec<Answer<'static>>,
    ) -> Answer<'static> {
        self.pass(post, now, shared);
        replies.iter_mut().for_each(|reply| reply.name_cursors(&shared.cursors));
        let late =
            || Error::Unknown("the ledger answered so late that the key may have expired first".into());
        let mut failures = BTreeMap::from_iter(std::mem::take(&mut self.unread).fill(&mut replies));
        failures
            .extend(presumed.into_iter().filter(|(until, _)| *until < now).map(|(_, index)| (index, late())));
        let mut answered = 0;
        for (index, error) in failures {
            let sound = Vec::from_iter(replies.drain(..=index - answered).take(index - answered));
            ahead.extend((!sound.is_empty()).then_some(Answer::Replies(sound)));
            ahead.push(Answer::Failed { error, requests: 1 });
            answered = index + 1;
        }
        match (self.blocked.take(), &replies[..]) {
            (Some(blocked), [Reply::Aborted]) => Answer::Blocked(*blocked),
            (_, [_]) if let Some(tag) = self.previewed => Answer::Previewed(tag),
            (_, []) if let Some(last) = ahead.pop() => last,
            _ => Answer::Replies(replies),
        }
    }
}
