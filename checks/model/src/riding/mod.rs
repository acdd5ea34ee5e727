//! Rows and riding: one tenant, up to three generations, holders and three witnesses.
//!
//! A message that was sent may arrive at any time, often or never, so a decline, a full ledger or a witness that is spared a rider
//! needs no step. Old generations run on as clones, and witnesses lag behind Raft. The checks count only what is synced, so every
//! state is also the moment after a power cut everywhere. One holder loses its disk, and witnesses lose theirs one at a time.
//!
//! It leaves out:
//! - the insides of Raft, of a start (R28) and of a close with its collection (R27), each of which is one step here;
//! - groups of five, several tenants, anchors that cover several commits, and caps in bytes (at most two commits ride);
//! - changes of holders, fences without a boot, restores and tombstones;
//! - wrong clocks (a deadline passes everywhere at once), lifetimes, the reply gate and all timing;
//! - the formats of files and links, retention and audits;
//! - a ledger that goes back. It checks only that hosts' disks alone have every acknowledged write and the newest seen head.

mod flaw;
mod ledger;
mod properties;
mod state;
mod steps;

use stateright::{Model, Property};

use self::{Flaw::*, state::Generation};
pub use self::{flaw::Flaw, state::State};
use crate::Set;

/// A generation, and a place in it: 0 is its fence, and 1 its first anchor.
type Record = (usize, u8);

/// The last one is a spare, for showing that a boot works.
const GENERATIONS: usize = 4;
const MAX_RIDING: u8 = 2;
const MAJORITIES: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub copies: usize,
    /// How many commits each generation may make. Each has an anchor of its own.
    pub commits: &'static [u8],
    /// This commit needs no earlier one, and cannot ride.
    pub checkpoint: Option<Record>,
    /// This commit has a deadline.
    pub dated: Option<Record>,
}

impl Setting {
    pub const fn new(copies: usize, commits: &'static [u8]) -> Self {
        Self { copies, commits, checkpoint: None, dated: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// These holders sync a generation's next commit. No other does, which is the worst case.
    Durable(usize, [usize; 2]),
    Send(usize),
    RemoveSegments,
    LoseDisk(usize),
    DeadlinePasses,
    /// An anchor of the witness's generation, with a word, and the cargo from the place `from` on.
    Hear {
        w: usize,
        anchor: u8,
        word: u8,
        from: u8,
    },
    HearWord(usize, Record),
    /// A witness catches up with Raft.
    Apply(usize),
    /// It uses its files again, as far as Raft has what they hold.
    ReuseFiles(usize),
    ReplaceWitness(usize),
    /// An anchor goes bare to the leader.
    AskLeader(Record),
    /// Raft takes one witness's row.
    Round(usize),
    /// It takes any row that a witness could have had: an old one, or one that was never synced.
    StrayRow {
        anchor: u8,
        word: u8,
    },
    Bar([usize; 2]),
    TellHead,
    /// The boot finds its version synced on this holder, and so asks nobody.
    VerifyAlone(usize),
    ReadHead([usize; 2]),
    /// The boot opens its version on this holder.
    Verify(usize, [usize; 2]),
    Fence([usize; 2]),
    GiveUpBoot,
}

pub struct Riding {
    setting: Setting,
    flaw: Flaw,
    steps: Vec<Step>,
}

impl Riding {
    pub fn new(setting: Setting, flaw: Flaw) -> Self {
        let mut steps = vec![Step::RemoveSegments, Step::DeadlinePasses, Step::TellHead, Step::GiveUpBoot];
        for (g, &commits) in setting.commits.iter().enumerate() {
            let quorums = [&[[0, 0]], &MAJORITIES[..1], &MAJORITIES][setting.copies - 1];
            steps.extend(quorums.iter().map(|&quorum| Step::Durable(g, quorum)).chain([Step::Send(g)]));
            for record in (1..=commits).map(|k| (g, k)) {
                steps.extend((0..3).map(|w| Step::HearWord(w, record)));
                steps.push(Step::AskLeader(record));
            }
        }
        steps.extend((0..setting.copies).flat_map(|it| [Step::LoseDisk(it), Step::VerifyAlone(it)]));
        for (w, &majority) in MAJORITIES.iter().enumerate() {
            steps.extend([Step::Apply(w), Step::ReuseFiles(w), Step::ReplaceWitness(w), Step::Round(w)]);
            steps.extend([Step::Bar(majority), Step::ReadHead(majority), Step::Fence(majority)]);
            steps.extend((0..setting.copies).map(|holder| Step::Verify(holder, majority)));
        }
        for anchor in 1..=*setting.commits.iter().max().unwrap() {
            for word in u8::from(flaw != FirstAnchorRides).max(anchor.saturating_sub(MAX_RIDING))..=anchor {
                steps.push(Step::StrayRow { anchor, word });
                for from in word + 1..=anchor.max(word + 1) {
                    steps.extend((0..3).map(|w| Step::Hear { w, anchor, word, from }));
                }
            }
        }
        Self { setting, flaw, steps }
    }

    pub fn without(mut self, is_left_out: impl Fn(&Step) -> bool) -> Self {
        self.steps.retain(|step| !is_left_out(step));
        self
    }

    fn commit(&self, (g, k): Record) -> Set {
        if k == 0 { 0 } else { 1 << (self.setting.commits[..g].iter().sum::<u8>() + k - 1) }
    }

    fn commits(&self, g: usize, first: u8, last: u8) -> Set {
        (first..=last).fold(0, |all, k| all | self.commit((g, k)))
    }

    /// The commits whose writes the version contains.
    fn writes(&self, s: &State, record: Record) -> Set {
        self.commit(record) | s.before(record).map_or(0, |it| self.writes(s, it))
    }

    /// The commits whose bytes it needs.
    fn needs(&self, s: &State, record: Record) -> Set {
        let before = s.before(record).filter(|_| self.setting.checkpoint != Some(record));
        self.commit(record) | before.map_or(0, |it| self.needs(s, it))
    }

    /// Those that the owner ships and counts. As in today's code, a lone owner takes its fence's version for synced.
    fn counted(&self, s: &State, (g, k): Record) -> Set {
        self.needs(s, (g, k)) & if self.setting.copies == 1 { self.commits(g, 1, k) } else { !0 }
    }

    fn acknowledged(&self, s: &State, g: usize) -> u8 {
        let Generation { published, durable, sent, .. } = s.generations[g];
        match self.flaw {
            ReplySkipsDurability => published,
            ReplySkipsPublication => durable.min(sent),
            _ => published.min(durable),
        }
    }
}

impl Model for Riding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        actions.extend(&self.steps);
    }

    /// Holders are alike, and so are witnesses, so they are sorted after each step, and a step names them by that order.
    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = self.apply(*state, step).filter(|it| it.head().0 < self.setting.commits.len())?;
        next.witnesses.sort();
        next.disks[..self.setting.copies].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all()
    }
}
