//! One tenant in a witness's table: its head, and the anchors that are kept beyond it.
//!
//! Every lookup finds its tenant out of the cache. So all that the usual anchor is judged by is here, and in no record.

use std::collections::VecDeque;

use keelbox_chain::{Digest, Generation, Head, Record, Slot};

use super::{Place, order, place};

/// Where the anchors go that come to follow the head, if anywhere.
type Proposals = Option<Vec<Record>>;

/// What a witness needs of a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mark {
    generation: Generation,
    slot: Slot,
    hash: Digest,
    /// The generation is barred, or the tenant deleted.
    is_over: bool,
}

impl Mark {
    pub fn of(head: &Head, is_barred: bool) -> Self {
        let is_over = is_barred || head.is_deleted();
        Self { generation: head.generation(), slot: head.slot(), hash: head.last.hash(), is_over }
    }

    /// Whether `generation` is the newest, and may append.
    pub(super) fn lives_in(&self, generation: Generation) -> bool {
        self.generation == generation && !self.is_over
    }

    /// Whether `anchor` holds its slot already, or never can.
    pub(super) fn has_settled(&self, anchor: &Record) -> bool {
        place(anchor) <= (self.generation.number, self.slot)
            || (anchor.generation().number == self.generation.number && !self.lives_in(anchor.generation()))
    }

    pub(super) fn is(&self, anchor: &Record) -> bool {
        self.hash == anchor.hash()
    }

    /// The head after `anchor`, if that follows it.
    fn followed_by(&self, anchor: &Record) -> Option<Self> {
        let follows = anchor.slot() == self.slot.next() && anchor.previous() == self.hash;
        (follows && self.lives_in(anchor.generation())).then(|| Self {
            slot: anchor.slot(),
            hash: anchor.hash(),
            ..*self
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tenant {
    /// `None` while only inherited anchors tell of the tenant.
    head: Option<Mark>,
    /// In their [`order`]. None is settled, so those of the head's generation have no rivals.
    kept: VecDeque<Record>,
    /// This many of them follow the head with no gap. The others have come early.
    chained: usize,
    /// The hash of the last of those, or else the head's.
    tip: Digest,
}

impl Tenant {
    pub fn head(&self) -> Option<&Mark> {
        self.head.as_ref()
    }

    /// Something from each part of it, for [`prefetch`](keelbox_machine::prefetch).
    pub fn sample(&self) -> u64 {
        let head = self.head.map_or(0, |it| it.generation.number ^ it.slot.0 ^ u64::from(it.hash.0[31]));
        head ^ (self.chained ^ self.kept.len()) as u64 ^ u64::from(self.tip.0[0] ^ self.tip.0[31])
    }

    pub fn kept(&self) -> impl Iterator<Item = &Record> {
        self.kept.iter()
    }

    /// The anchors that the log could take, in order.
    pub fn chained(&self) -> impl Iterator<Item = &Record> {
        self.kept.range(..self.chained)
    }

    /// The places of the first of those, and of the last of them or else of the head.
    pub fn next_place(&self) -> Option<Place> {
        self.head.filter(|_| self.chained > 0).map(|head| (head.generation.number, head.slot.next()))
    }

    pub fn last_place(&self) -> Option<Place> {
        self.head.map(|head| (head.generation.number, Slot(head.slot.0 + self.chained as u64)))
    }

    pub fn find(&self, at @ (generation, slot): Place) -> Option<&Record> {
        let head = self.head.filter(|head| head.generation.number == generation);
        match head.and_then(|head| slot.0.checked_sub(head.slot.next().0)) {
            Some(position) if position < self.chained as u64 => self.kept.get(position as usize),
            _ => self.kept.get(self.kept.binary_search_by_key(&at, place).ok()?),
        }
    }

    /// Keeps an anchor that is not settled, unless its generation has one for the slot. Returns whether it is new, and whether it is
    /// among those that the log could take.
    pub fn keep(&mut self, anchor: &Record, proposals: &mut Proposals) -> (bool, bool) {
        let is_next = self.chained == self.kept.len() && self.can_chain(anchor);
        let position =
            if is_next { Err(self.chained) } else { self.kept.binary_search_by_key(&order(anchor), order) };
        match position {
            Ok(position) => (false, position < self.chained && self.kept[position] == *anchor),
            Err(position) => {
                assert!(position >= self.chained, "chained anchors leave no place between them");
                self.kept.insert(position, anchor.clone());
                self.extend_chain(proposals);
                (true, position < self.chained)
            }
        }
    }

    /// Moves the head to `record`. Returns how many anchors are no longer kept, and whether it was one of them.
    pub fn advance(&mut self, record: &Record, proposals: &mut Proposals) -> (usize, bool) {
        let head = match record.fence() {
            Some(_) => Some(Mark::of(&Head { fence: record.clone(), last: record.clone() }, false)),
            None => self.head.and_then(|head| head.followed_by(record)),
        };
        self.head = Some(head.expect("a witness's table misses no change"));
        if self.kept.pop_front_if(|oldest| self.chained > 0 && oldest == record).is_some() {
            self.chained -= 1;
            return (1, true);
        }
        (self.settle(proposals), false)
    }

    /// This and the next return how many anchors are no longer kept.
    pub fn bar(&mut self) -> usize {
        self.head.as_mut().expect("only a chain is barred").is_over = true;
        self.settle(&mut None)
    }

    pub fn install(&mut self, head: Mark, proposals: &mut Proposals) -> usize {
        let before = self.head.replace(head);
        assert!(before.is_none_or(|it| it.slot <= head.slot), "a witness's table never goes back");
        self.settle(proposals)
    }

    fn settle(&mut self, proposals: &mut Proposals) -> usize {
        let (head, before) = (self.head.expect("it has just changed"), self.kept.len());
        self.kept.retain(|anchor| !head.has_settled(anchor));
        (self.chained, self.tip) = (0, head.hash);
        self.extend_chain(proposals);
        before - self.kept.len()
    }

    fn can_chain(&self, anchor: &Record) -> bool {
        let tip = self.head.map(|head| Mark {
            slot: Slot(head.slot.0 + self.chained as u64),
            hash: self.tip,
            ..head
        });
        tip.is_some_and(|tip| tip.followed_by(anchor).is_some())
    }

    fn extend_chain(&mut self, proposals: &mut Proposals) {
        while let Some(next) = self.kept.get(self.chained).filter(|next| self.can_chain(next)) {
            (self.chained, self.tip) = (self.chained + 1, next.hash());
            if let Some(proposals) = proposals {
                proposals.push(next.clone());
            }
        }
    }
}
