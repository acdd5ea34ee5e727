//! One tenant in a witness's table: its head, and the anchors that are kept beyond it.

use std::collections::VecDeque;

use keelbox_chain::{Generation, Head, Record};

use super::{Place, place};
use crate::state::Chain;

/// Where the anchors go that come to follow the head, if anywhere.
type Proposals = Option<Vec<Record>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tenant {
    /// With no history. `None` while only inherited anchors tell of the tenant.
    chain: Option<Chain>,
    /// In the order of their places. None is settled.
    kept: VecDeque<Record>,
    /// This many of them follow the head with no gap. The others have come early.
    chained: usize,
}

impl Tenant {
    pub fn chain(&self) -> Option<&Chain> {
        self.chain.as_ref()
    }

    /// Whether `generation` is the newest, and may append.
    pub fn lives_in(&self, generation: Generation) -> bool {
        self.chain()
            .is_some_and(|it| it.head.generation() == generation && !it.barred && !it.head.is_deleted())
    }

    pub fn kept(&self) -> impl Iterator<Item = &Record> {
        self.kept.iter()
    }

    /// The anchors that the log could take, in order.
    pub fn chained(&self) -> impl Iterator<Item = &Record> {
        self.kept.range(..self.chained)
    }

    pub fn find(&self, at: Place) -> Option<&Record> {
        self.kept.get(self.kept.binary_search_by_key(&at, place).ok()?)
    }

    /// Keeps an anchor that is not settled, unless another has its place. Returns that position, and whether it is new.
    pub fn keep(&mut self, anchor: &Record, proposals: &mut Proposals) -> (usize, bool) {
        let position = match self.kept.back() {
            Some(last) if place(last) >= place(anchor) => {
                self.kept.binary_search_by_key(&place(anchor), place)
            }
            _ => Err(self.kept.len()),
        };
        let Err(position) = position else { return (position.unwrap_or_default(), false) };
        assert!(position >= self.chained, "chained anchors leave no place between them");
        self.kept.insert(position, anchor.clone());
        self.extend_chain(proposals);
        (position, true)
    }

    /// Moves the head to `record`. This and the next two return how many anchors are no longer kept.
    pub fn advance(&mut self, record: Record, proposals: &mut Proposals) -> usize {
        let Some(chain) = &mut self.chain else {
            return self.install(
                Chain::new(Head::start(record).expect("a chain begins with its creation")),
                proposals,
            );
        };
        if self.chained > 0 && self.kept[0] == record {
            chain.head.advance(record);
            self.kept.pop_front();
            self.chained -= 1;
            return 1;
        }
        if record.fence().is_some() {
            chain.barred = false;
        } else {
            assert_eq!(chain.head.admits(&record), Ok(()), "a witness's table misses no change");
        }
        chain.head.advance(record);
        self.settle(proposals)
    }

    pub fn bar(&mut self) -> usize {
        self.chain.as_mut().expect("only a chain is barred").barred = true;
        self.settle(&mut None)
    }

    pub fn install(&mut self, chain: Chain, proposals: &mut Proposals) -> usize {
        let before = self.chain().map(|it| it.head.slot());
        assert!(before <= Some(chain.head.slot()), "a witness's table never goes back");
        self.chain = Some(chain);
        self.settle(proposals)
    }

    fn settle(&mut self, proposals: &mut Proposals) -> usize {
        let (chain, before) = (self.chain.as_ref().expect("it has just changed"), self.kept.len());
        while self.kept.pop_front_if(|oldest| chain.has_settled(oldest)).is_some() {}
        self.chained = 0;
        self.extend_chain(proposals);
        before - self.kept.len()
    }

    fn extend_chain(&mut self, proposals: &mut Proposals) {
        let Some(chain) = &self.chain else { return };
        while let Some(next) = self.kept.get(self.chained) {
            let last = self.chained.checked_sub(1).map_or(&chain.head.last, |position| &self.kept[position]);
            let follows = next.slot() == last.slot().next() && next.previous() == last.hash();
            if !follows || !self.lives_in(next.generation()) {
                return;
            }
            self.chained += 1;
            if let Some(proposals) = proposals {
                proposals.push(next.clone());
            }
        }
    }
}
