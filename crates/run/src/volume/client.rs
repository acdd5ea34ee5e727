//! The client of one session: a plain state machine, with no I/O.
//!
//! It guarantees that
//!
//! - a change never alters once it has a number, and is kept and resent until it is anchored;
//! - a fetch is sent after every change that was made before it, and names the last of them;
//! - a barrier passes only on the reply to a request that was sent after it, and after the changes before it.
//!
//! Changes gather in an open one, which gets its number only when something needs it or its owner seals it.

use std::collections::{BTreeMap, VecDeque};

use keelbox_machine::planted::{self, Bug};

/// What to send next.
#[derive(Debug, PartialEq, Eq)]
pub enum Outgoing<'a, Change, Fetch> {
    Change { number: u64, change: &'a Change },
    Confirm { number: u64 },
    Fetch { id: u64, needs: u64, fetch: &'a Fetch },
}

/// The owner's state cannot be a continuation of this session.
#[derive(Debug, PartialEq, Eq)]
pub struct Diverged;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Client<Change, Fetch> {
    anchored: u64,
    /// The changes after `anchored`, in order.
    sealed: VecDeque<Change>,
    open: Option<Change>,
    /// The newest barrier that needs each change, oldest first. Barriers are numbered from 1.
    barriers: VecDeque<Need>,
    barriers_made: u64,
    barriers_passed: u64,
    /// Each with the change that it needs.
    fetches: BTreeMap<u64, (u64, Fetch)>,
    fetches_made: u64,
    connection: Option<Connection>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Need {
    change: u64,
    barrier: u64,
}

/// How far each kind of request has been sent on this connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Connection {
    sent: Need,
    next_fetch: u64,
    /// What the reply to each change or confirmation will prove.
    unanswered: VecDeque<Need>,
}

impl<Change, Fetch> Default for Client<Change, Fetch> {
    fn default() -> Self {
        Self {
            anchored: 0,
            sealed: VecDeque::new(),
            open: None,
            barriers: VecDeque::new(),
            barriers_made: 0,
            barriers_passed: 0,
            fetches: BTreeMap::new(),
            fetches_made: 0,
            connection: None,
        }
    }
}

impl<Change: Default, Fetch> Client<Change, Fetch> {
    /// The open change, to add to.
    pub fn change(&mut self) -> &mut Change {
        self.open.get_or_insert_default()
    }

    pub fn open(&self) -> Option<&Change> {
        self.open.as_ref()
    }

    /// Gives the open change its number, so that it is sent.
    pub fn seal(&mut self) {
        self.sealed.extend(self.open.take());
    }

    /// Seals the open change, and returns the number of the newest.
    pub fn seal_all(&mut self) -> u64 {
        self.seal();
        self.last_sealed()
    }

    /// Whether this connection has been given every change up to `number`.
    pub fn has_sent(&self, number: u64) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.sent.change >= number)
    }

    pub fn has_anchored(&self, number: u64) -> bool {
        self.anchored >= number
    }

    pub fn barriers_made(&self) -> u64 {
        self.barriers_made
    }

    /// Starts a barrier. It has passed once [`Self::barriers_passed`] has reached the number returned.
    pub fn barrier(&mut self) -> u64 {
        self.barriers_made += 1;
        let change = if planted::is_on(Bug::OutputBeforeAnchor) { self.last_sealed() } else { self.newest() };
        let need = Need { change, barrier: self.barriers_made };
        if planted::is_on(Bug::BarrierSkipsConfirmation) && need.change == self.anchored {
            self.barriers.clear();
            self.barriers_passed = need.barrier;
            return need.barrier;
        }
        self.barriers.pop_back_if(|last| last.change == need.change);
        self.barriers.push_back(need);
        need.barrier
    }

    pub fn barriers_passed(&self) -> u64 {
        self.barriers_passed
    }

    /// Starts a fetch, and returns its id.
    pub fn fetch(&mut self, fetch: Fetch) -> u64 {
        self.fetches_made += 1;
        self.fetches.insert(self.fetches_made, (self.newest(), fetch));
        self.fetches_made
    }

    /// The fetches that have no answer yet, oldest first.
    pub fn fetches(&mut self) -> impl Iterator<Item = &mut Fetch> {
        self.fetches.values_mut().map(|(_, fetch)| fetch)
    }

    /// A new connection is bound to the session, and the gate has said that `applied` is anchored there.
    /// Returns the changes that this anchors.
    pub fn connected(&mut self, applied: u64) -> Result<Vec<Change>, Diverged> {
        if !(self.anchored..=self.last_sealed()).contains(&applied) {
            return Err(Diverged);
        }
        let applied = if planted::is_on(Bug::ChangeAppliedTwice) { self.anchored } else { applied };
        let sent = Need { change: applied, barrier: self.barriers_passed };
        self.connection = Some(Connection { sent, next_fetch: 0, unanswered: VecDeque::new() });
        Ok(self.forget_up_to(applied))
    }

    pub fn disconnected(&mut self) {
        self.connection = None;
    }

    /// The next request, which counts as sent.
    pub fn poll_send(&mut self) -> Option<Outgoing<'_, Change, Fetch>> {
        let connection = self.connection.as_ref()?;
        let sent = connection.sent;
        let fetch = self.fetches.range(connection.next_fetch..).next().map(|(id, (needs, _))| (*id, *needs));
        let barrier = self.barriers.back().filter(|need| need.barrier > sent.barrier);
        let needed = barrier.map(|need| need.change).max(fetch.map(|(_, needs)| needs));
        // Sealing waits until the link is ready for it, so a slow link sends fewer and larger changes.
        if sent.change == self.last_sealed() && needed > Some(sent.change) {
            self.seal();
        }
        let has_change = sent.change < self.last_sealed();
        let connection = self.connection.as_mut()?;
        if let Some((id, needs)) = fetch.filter(|(_, needs)| *needs <= sent.change) {
            connection.next_fetch = id + 1;
            return Some(Outgoing::Fetch { id, needs, fetch: &self.fetches[&id].1 });
        }
        let number = sent.change + u64::from(has_change);
        let covered = self.barriers.partition_point(|need| need.change <= number).checked_sub(1);
        let barrier = covered.map_or(0, |index| self.barriers[index].barrier).max(sent.barrier);
        if !has_change && barrier == sent.barrier {
            return None;
        }
        connection.sent = Need { change: number, barrier };
        connection.unanswered.push_back(connection.sent);
        Some(match has_change {
            true => Outgoing::Change { number, change: &self.sealed[(number - self.anchored - 1) as usize] },
            false => Outgoing::Confirm { number },
        })
    }

    /// The oldest unanswered change or confirmation has passed the gate. Returns the changes that this anchors.
    pub fn handle_anchored(&mut self) -> Result<Vec<Change>, Diverged> {
        let proved = self.connection.as_mut().and_then(|it| it.unanswered.pop_front()).ok_or(Diverged)?;
        self.barriers_passed = self.barriers_passed.max(proved.barrier);
        while self.barriers.pop_front_if(|need| need.barrier <= proved.barrier).is_some() {}
        Ok(self.forget_up_to(proved.change))
    }

    /// A fetch has its answer.
    pub fn handle_fetched(&mut self, id: u64) -> Result<Fetch, Diverged> {
        self.fetches.remove(&id).map(|(_, fetch)| fetch).ok_or(Diverged)
    }

    /// Whether a request waits for its reply, or to be sent.
    pub fn is_waiting(&self) -> bool {
        !(self.sealed.is_empty() && self.barriers.is_empty() && self.fetches.is_empty())
    }

    fn forget_up_to(&mut self, number: u64) -> Vec<Change> {
        let count = (number - self.anchored) as usize;
        self.anchored = number;
        self.sealed.drain(..count).collect()
    }

    fn last_sealed(&self) -> u64 {
        self.anchored + self.sealed.len() as u64
    }

    /// The number of the newest change, which the open one will get.
    fn newest(&self) -> u64 {
        self.last_sealed() + u64::from(self.open.is_some())
    }
}
