//! The reply gate of one generation of one tenant: a plain state machine, with no I/O.
//!
//! It guarantees that a reply leaves only when
//!
//! - the version that the request saw is both anchored and durable, and
//! - a ledger operation begun after the request arrived has confirmed that this generation owns the chain,
//!
//! and that a write is called "not applied" only if its anchor was never sent and never will be, or is
//! proved to have lost its slot.

use keelbox_machine::planted::{self, Bug};

use crate::Durable;

/// A ledger operation of this generation, an anchor or a head check, numbered in the order begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Operation(u64);

/// A request's place at the gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket {
    version: u64,
    /// The first operation that can confirm it. A write has none: its own anchor is sent after it.
    confirmed_by: Option<Operation>,
}

/// The first operation that can confirm the requests that had arrived at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Arrival(Operation);

impl Ticket {
    pub fn version(self) -> u64 {
        self.version
    }

    pub fn is_read(self) -> bool {
        self.confirmed_by.is_some()
    }
}

impl Arrival {
    pub fn is_confirmed_by(self, operation: Operation) -> bool {
        self.0 <= operation
    }

    /// The place of one such request, which has since seen version `saw` and written nothing.
    pub fn ticket(self, saw: u64) -> Ticket {
        Ticket { version: saw, confirmed_by: Some(self.0) }
    }
}

/// Proof that a reply may leave. Only the gate makes one.
#[derive(Debug, PartialEq, Eq)]
pub struct Published(());

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Open(Published),
    AwaitVersion(u64),
    AwaitConfirmation(Operation),
    /// The request had no effect and never will.
    NotApplied,
    /// The write's anchor was sent, and its fate cannot be learned.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate {
    published: u64,
    /// The newest version that is known to be durable. Only a riding anchor can be ahead of it.
    durable: u64,
    /// The newest version whose anchor may hold a slot, now or later.
    sent: u64,
    begun: Operation,
    confirmed: Operation,
    check_wanted: bool,
    has_sent_bare: bool,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    Live,
    /// No more anchors are sent, but verdicts are still awaited, and reads are still confirmed.
    Closed,
    /// No read will be confirmed either.
    Replaced,
    Abandoned,
}

impl Gate {
    /// The gate of a generation whose fence names `version`.
    pub fn new(version: u64) -> Self {
        let none = Operation::default();
        Self {
            published: version,
            durable: version,
            sent: version,
            begun: none,
            confirmed: none,
            check_wanted: false,
            has_sent_bare: false,
            phase: Phase::Live,
        }
    }

    /// Admits a request that has been applied, and saw (or wrote into) version `saw`.
    pub fn admit(&mut self, saw: u64, wrote: bool) -> Ticket {
        if wrote || planted::is_on(Bug::ReadSkipsFence) {
            return Ticket { version: saw, confirmed_by: None };
        }
        // If the version's anchor is still to be sent, that anchor will do as the confirmation.
        self.check_wanted |= saw <= self.sent;
        self.now().ticket(saw)
    }

    /// Asks for a confirmation for requests that have arrived and have yet to run.
    pub fn arrive(&mut self) -> Arrival {
        self.check_wanted = true;
        self.now()
    }

    fn now(&self) -> Arrival {
        Arrival(Operation(self.begun.0 + 1))
    }

    /// Permission to send a durable version's anchor for the first time. `None` once closed.
    pub fn begin_anchor(&mut self, durable: Durable) -> Option<Operation> {
        let operation = self.send(durable.number())?;
        self.has_sent_bare = true;
        self.note_durable(durable);
        Some(operation)
    }

    /// The same for a version that is not durable yet, whose commit goes with the anchor. `None` too before a bare
    /// anchor, since only that shows the fence's own version to be durable.
    pub fn begin_ride(&mut self, version: u64) -> Option<Operation> {
        (self.has_sent_bare || planted::is_on(Bug::FirstAnchorRides)).then(|| self.send(version))?
    }

    fn send(&mut self, version: u64) -> Option<Operation> {
        let operation = self.is_live().then(|| self.begin())?;
        assert!(version > self.sent, "anchors are sent in order");
        self.sent = version;
        if planted::is_on(Bug::AckBeforePublication) {
            self.published = version;
        }
        Some(operation)
    }

    /// Asks for a head check, if a reply is waiting for one.
    pub fn begin_check(&mut self) -> Option<Operation> {
        self.wants_check().then(|| self.begin())
    }

    fn begin(&mut self) -> Operation {
        self.check_wanted = false;
        self.begun.0 += 1;
        self.begun
    }

    pub fn note_durable(&mut self, durable: Durable) {
        self.durable = self.durable.max(durable.number());
    }

    /// The anchor of `version`, first sent as `operation`, holds its slot. That confirms reads at once, but those who
    /// wrote or saw the version still wait until it is durable.
    pub fn anchored(&mut self, operation: Operation, version: u64) {
        let version = if planted::is_on(Bug::ReplyByWrongAnchor) { self.sent } else { version };
        self.published = self.published.max(version);
        self.confirmed(operation);
    }

    /// The head check `operation` found this generation's fence to be the newest.
    pub fn confirmed(&mut self, operation: Operation) {
        self.confirmed = self.confirmed.max(operation);
    }

    /// Another record holds the slot of the first anchor that covers `version`, or an earlier slot of ours.
    pub fn lost(&mut self, version: u64) {
        self.close();
        self.sent = self.sent.min(version - 1);
    }

    /// Stops sending anchors. Those already sent still get their verdicts.
    pub fn close(&mut self) {
        if self.phase == Phase::Live {
            self.phase = Phase::Closed;
            // A read may have counted on an anchor that will confirm nothing.
            self.check_wanted |= self.published < self.sent;
        }
    }

    /// The ledger has said that this generation no longer owns the chain.
    pub fn replaced(&mut self) {
        self.phase = self.phase.max(Phase::Replaced);
    }

    /// Stops waiting for verdicts too.
    pub fn abandon(&mut self) {
        self.phase = Phase::Abandoned;
    }

    pub fn is_live(&self) -> bool {
        self.phase == Phase::Live
    }

    /// Whether no anchor will ever cover `version`.
    pub fn has_given_up(&self, version: u64) -> bool {
        !self.is_live() && self.sent < version
    }

    pub fn is_abandoned(&self) -> bool {
        self.phase == Phase::Abandoned
    }

    pub fn confirms_reads(&self) -> bool {
        self.phase <= Phase::Closed
    }

    pub fn wants_check(&self) -> bool {
        self.check_wanted && self.confirms_reads()
    }

    /// The newest version that is both anchored and durable, and so may be shown.
    pub fn released(&self) -> u64 {
        if planted::is_on(Bug::ReplySkipsDurability) {
            self.published
        } else {
            self.published.min(self.durable)
        }
    }

    pub(crate) fn durable(&self) -> u64 {
        self.durable
    }

    /// The newest operation that confirmed ownership.
    pub fn confirmation(&self) -> Operation {
        self.confirmed
    }

    /// The newest version that waits for nothing but the ledger: it is durable, and its anchor has been sent and has
    /// not lost its slot.
    pub fn past_holders(&self) -> u64 {
        self.sent.min(self.durable)
    }

    /// Whether the request only read, and saw a write that is not [past its holders](Self::past_holders). Once the gate
    /// has closed, such a read is better run again.
    pub fn saw_held_write(&self, ticket: Ticket) -> bool {
        ticket.is_read() && self.past_holders() < ticket.version
    }

    pub fn outcome(&self, ticket: Ticket) -> Outcome {
        let unconfirmed = ticket.confirmed_by.filter(|&operation| self.confirmed < operation);
        let waiting = match unconfirmed {
            _ if self.released() < ticket.version => Outcome::AwaitVersion(ticket.version),
            Some(operation) => Outcome::AwaitConfirmation(operation),
            None => return Outcome::Open(Published(())),
        };
        let is_write = !ticket.is_read();
        match self.phase {
            Phase::Live => waiting,
            _ if self.has_given_up(ticket.version) => Outcome::NotApplied,
            _ if self.durable < ticket.version && planted::is_on(Bug::DeniesWhatRode) => Outcome::NotApplied,
            Phase::Closed => waiting,
            Phase::Replaced if is_write => waiting,
            Phase::Abandoned if is_write => Outcome::Unknown,
            Phase::Replaced | Phase::Abandoned => Outcome::NotApplied,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: Outcome = Outcome::Open(Published(()));

    #[test]
    fn a_write_waits_for_its_own_anchor() {
        let mut gate = Gate::new(4);
        let earlier = gate.begin_anchor(Durable::assumed(5)).unwrap();
        let write = gate.admit(6, true);
        let own = gate.begin_anchor(Durable::assumed(6)).unwrap();
        gate.anchored(earlier, 5);
        assert_eq!(gate.outcome(write), Outcome::AwaitVersion(6));
        gate.anchored(own, 6);
        assert_eq!(gate.outcome(write), OPEN);
    }

    #[test]
    fn an_operation_begun_before_a_read_does_not_confirm_it() {
        let mut gate = Gate::new(4);
        let anchor = gate.begin_anchor(Durable::assumed(5)).unwrap();
        let read = gate.admit(5, false);
        gate.anchored(anchor, 5);
        assert!(matches!(gate.outcome(read), Outcome::AwaitConfirmation(_)));
        let check = gate.begin_check().unwrap();
        let later_read = gate.admit(5, false);
        gate.confirmed(check);
        assert_eq!(gate.outcome(read), OPEN);
        assert!(matches!(gate.outcome(later_read), Outcome::AwaitConfirmation(_)));
    }

    #[test]
    fn a_read_that_is_confirmed_before_it_runs_still_waits_for_what_it_saw() {
        let mut gate = Gate::new(4);
        gate.admit(4, false);
        let earlier = gate.begin_check().unwrap();
        let arrival = gate.arrive();
        let check = gate.begin_check().unwrap();
        gate.confirmed(earlier);
        assert_eq!(gate.outcome(arrival.ticket(4)), Outcome::AwaitConfirmation(check));
        gate.confirmed(check);
        assert_eq!([4, 5].map(|saw| gate.outcome(arrival.ticket(saw))), [OPEN, Outcome::AwaitVersion(5)]);
    }

    #[test]
    fn a_read_of_an_unsent_version_is_confirmed_by_its_anchor() {
        let mut gate = Gate::new(4);
        let read = gate.admit(5, false);
        assert_eq!(gate.begin_check(), None);
        let anchor = gate.begin_anchor(Durable::assumed(5)).unwrap();
        gate.anchored(anchor, 5);
        assert_eq!(gate.outcome(read), OPEN);
    }

    #[test]
    fn a_read_outlasts_the_failure_of_a_write_that_it_did_not_see() {
        let mut gate = Gate::new(4);
        let (write, apart, behind) = (gate.admit(5, true), gate.admit(4, false), gate.admit(5, false));
        gate.begin_anchor(Durable::assumed(5)).unwrap();
        gate.lost(5);
        let check = gate.begin_check().unwrap();
        gate.confirmed(check);
        let outcomes = [write, apart, behind].map(|ticket| gate.outcome(ticket));
        assert_eq!(outcomes, [Outcome::NotApplied, OPEN, Outcome::NotApplied]);
        let later = gate.admit(4, false);
        gate.replaced();
        assert_eq!((gate.outcome(later), gate.begin_check()), (Outcome::NotApplied, None));
    }

    #[test]
    fn a_published_rider_confirms_reads_but_shows_nothing_until_it_is_durable() {
        let mut gate = Gate::new(0);
        assert_eq!(gate.begin_ride(1), None, "the first anchor is bare");
        gate.begin_anchor(Durable::assumed(1)).unwrap();
        let tickets = [gate.admit(2, true), gate.admit(2, false), gate.admit(1, false)];
        let rider = gate.begin_ride(2).unwrap();
        gate.anchored(rider, 2);
        assert_eq!(
            tickets.map(|it| gate.outcome(it)),
            [Outcome::AwaitVersion(2), Outcome::AwaitVersion(2), OPEN]
        );
        assert_eq!(tickets.map(|it| gate.saw_held_write(it)), [false, true, false]);

        let mut failed = gate.clone();
        failed.abandon();
        assert_eq!(tickets.map(|it| failed.outcome(it)), [Outcome::Unknown, Outcome::NotApplied, OPEN]);
        gate.note_durable(Durable::assumed(2));
        assert_eq!(tickets.map(|it| gate.outcome(it)), [OPEN; 3]);
    }

    #[test]
    fn only_proof_makes_a_sent_write_not_applied() {
        let mut gate = Gate::new(0);
        let writes = [1, 2, 3].map(|version| gate.admit(version, true));
        gate.begin_anchor(Durable::assumed(1)).unwrap();
        gate.begin_anchor(Durable::assumed(2)).unwrap();
        gate.lost(2);
        assert_eq!(gate.begin_anchor(Durable::assumed(3)), None);
        gate.abandon();
        let outcomes = writes.map(|write| gate.outcome(write));
        assert_eq!(outcomes, [Outcome::Unknown, Outcome::NotApplied, Outcome::NotApplied]);
    }
}
