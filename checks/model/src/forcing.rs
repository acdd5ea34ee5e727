//! A ledger that is forced to go on without its newest anchors, the check at the next fence, and the commits that a
//! reinstatement keeps.
//!
//! One tenant has three holders. Commits form a tree, and a generation can go on adding to it after it has been fenced.
//! Anchors ride, so the ledger has the bytes of its own head, and loses them with it. Hosts remember any of the published
//! records, or none but the first. `eras` covers names, silent hosts and stale orders, and the ledger's own tests cover
//! the record of a forcing.
//!
//! Owners may outlast a loss, with riders that the old ledger has published and that no holder has yet.
//!
//! A **mishap** is a rewind that the ledger cannot notice, a fence that replaces a holder, a bad block under every copy of
//! the newest commits, or a command that reports a change.
//!
//! After such a rewind a fence may be made while the holders are away, and lack their writes. Once they are back, the tenant
//! must be refused until a reinstatement has those writes.

use stateright::{Model, Property};

use crate::{Set, members, require, spend, within};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A forced ledger takes any fence.
    NoCheck,
    /// The check hears two holders of the three, since one of those has each acknowledged write.
    TwoHoldersAreEnough,
    /// An administrator's fence opens no version, so it is not checked.
    OnlyBootsAreChecked,
    /// The check looks only at the commits of the head's own generation.
    OwnGenerationOnly,
    /// A reinstatement keeps only a head.
    HeadsOnly,
    /// The default is the commit with the highest number.
    LongestTail,
    /// There is a default although no holder has the head's version.
    KeepsWhatNobodyHas,
    /// A holder that has answered the check goes on counting for its owner.
    HolderKeepsCounting,
    /// A new attachment counts for a rider that left before it, with no confirmation.
    AttachesUnconfirmed,
    /// Two hosts keep clones with disks of their own. No rule can cover this, and the manual says so.
    TwoHostsHide,
    /// Commits do not say what their owner had heard from the ledger (B801).
    NoStamps,
    /// Damage to the ledger's last frames passes for a power cut (B802). So does a rewind to that very moment, which no
    /// rule can cover.
    LastMomentIsLostUnnoticed,
    /// The check hears only the holders that the ledger's head names (B803).
    OnlyNamedHostsAreHeard,
    /// Commits whose version does not open leave the head as the default (B804).
    DamagedTailIsDropped,
    /// A command succeeds before any host has synced its fence (B805).
    ChangeIsNotRemembered,
    /// A holder does not read the stamps of commits that a fence has cut off in its absence (B1007).
    FenceHidesStamps,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub commits: u8,
    pub fences: u8,
    pub losses: u8,
    /// Of holders' disks.
    pub wipes: u8,
    /// The losses that owners outlast.
    pub pauses: u8,
    pub mishaps: u8,
}

pub struct Forcing {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

pub const KEPT: &str = "no fence but by the operator's choice lacks an acknowledged write";
pub const LASTS: &str = "no fence but by the operator's choice undoes a change that was reported";
pub const OPENS: &str = "a default reinstatement names a version that somebody has";
pub const OFFERED: &str = "the operator is offered a version that opens and has every acknowledged write";

/// A version is the set of its commits.
type Version = Set;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Head {
    /// Its place in [`State::generations`].
    generation: usize,
    version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Generation {
    number: u8,
    era: u8,
    /// Itself, and those that led to it.
    lineage: Set,
    /// While its owner runs.
    tip: Option<Version>,
    published: Version,
    /// Whether the holders count for it. They give that up one by one, each before it looks, which is as good as all at once.
    is_attached: bool,
    /// The copies of all its commits that are on clones' disks, where nobody looks.
    hidden: usize,
}

impl Generation {
    fn new((era, number): (u8, u8), lineage: Set, tip: Option<Version>) -> Self {
        Self { number, era, lineage, tip, published: 0, is_attached: tip.is_some(), hidden: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    /// The number of each one's generation, and the version that it makes.
    commits: Vec<(u8, Version)>,
    generations: Vec<Generation>,
    /// The commits that each holder has synced. Holders are alike, so they are kept in order.
    holders: [Set; 3],
    ledger: Option<Head>,
    /// What the disk that is left will have.
    saved: Option<Head>,
    is_unchecked: bool,
    seen: Vec<Head>,
    acknowledged: Set,
    has_kept_a_tail: bool,
    /// The commits whose stamps name something that `saved` lacks.
    telling: Set,
    /// The ledger has gone back, and does not know it.
    is_rewound: bool,
    /// The head after which a fence was made while the holders were away, until they are back.
    unheard_at: Option<Head>,
    /// A head after which they presume that the ledger has lost an anchor.
    presumed: Option<Head>,
    /// The generations whose fences have replaced a holder.
    moves: Set,
    is_damaged: bool,
    /// The generations whose fences are an administrator's changes, and those of them that were reported as done.
    changes: Set,
    reported: Set,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit(usize),
    Sync(usize, usize),
    Anchor,
    /// The hosts note the ledger's head, if that is a fence or is durable.
    Remember,
    Boot(usize),
    /// By a host that holds nothing.
    Amend,
    /// The same, on a ledger that has gone back, while no holder answers.
    AmendUnheard,
    /// The holders are back, and read their last commits.
    Return,
    Save,
    /// Most of the ledger's disks or all. The group is then forced.
    Lose {
        is_whole: bool,
        owners_outlast: bool,
    },
    Wipe(usize),
    /// Across a power cut, every replica gets an old disk.
    Rewind,
    /// A host finds a stamp that the ledger is behind.
    Doubt,
    /// The fence just made has put a spare host in the place of a holder.
    Move,
    Damage,
    /// A command reports the change just made.
    Report,
    /// An owner that outlasts the loss is a clone with a disk of its own. That counts as a wipe.
    Hide(usize),
    Attach(usize),
    Reinstate,
    /// The operator takes a version on offer that has every acknowledged write, and all that a trusted ledger has published.
    Choose,
}

impl State {
    fn generation(&self, head: Head) -> Generation {
        self.generations[head.generation]
    }

    fn copies(&self, version: Version) -> usize {
        self.holders.iter().filter(|&&held| within(version, held)).count()
    }

    fn opens(&self, version: Version) -> bool {
        self.copies(version) > 0 || self.ledger.is_some_and(|head| head.version == version)
    }

    fn descends(&self, head: Head, from: Head) -> bool {
        self.generation(head).lineage & 1 << from.generation != 0 && within(from.version, head.version)
    }

    /// The commits of `held` that lie beyond `head`, as a holder tells by numbers alone.
    fn beyond(&self, head: Head, held: Set) -> impl Iterator<Item = (u8, Version)> + Clone {
        let own = self.generation(head).number;
        let commits =
            (0..self.commits.len()).filter(move |it| held & 1 << it != 0).map(|it| self.commits[it]);
        // A generation that has written nothing can be forgotten, and its number used again.
        let has_written = members(head.version).any(|it| self.commits[it].0 == own);
        commits.filter(move |&(number, version)| {
            number > own
                || (number == own && (!has_written || version.count_ones() > head.version.count_ones()))
        })
    }

    fn trusted_head(&self) -> Option<Head> {
        self.ledger
            .filter(|_| !self.is_unchecked && !self.is_rewound && self.unheard_at.or(self.presumed).is_none())
    }

    fn all_held(&self) -> Set {
        self.holders.iter().fold(0, |all, held| all | held)
    }

    /// The heads that no other descends from, of the ledger's era or a later one.
    fn rivals(&self) -> Vec<Head> {
        let era = self.ledger.map_or(0, |head| self.generation(head).era);
        let heads =
            self.seen.iter().chain(&self.ledger).copied().filter(|&it| self.generation(it).era >= era);
        let ends =
            heads.clone().filter(|&head| !heads.clone().any(|it| it != head && self.descends(it, head)));
        ends.chain(self.presumed).collect()
    }

    /// The end of each line beyond `head`.
    fn tails(&self, head: Head) -> Vec<(u8, Version)> {
        let all = self.beyond(head, self.all_held());
        all.clone().filter(|&(_, end)| !all.clone().any(|(_, it)| it != end && within(end, it))).collect()
    }

    fn is_disputed(&self) -> bool {
        self.rivals().iter().any(|&head| Some(head) != self.ledger)
            || self.ledger.is_some_and(|head| self.is_unchecked && !self.tails(head).is_empty())
    }

    /// Each head, its tails, and the newest version that is left of one that nobody has.
    fn offers(&self) -> Vec<(Head, Version)> {
        let of = |head: Head| {
            let earlier = self.holders.iter().map(|held| held & head.version).max();
            let tails = self.tails(head).into_iter().map(|(_, version)| version);
            tails.chain(earlier).chain([head.version]).map(move |version| (head, version))
        };
        self.rivals().into_iter().flat_map(of).filter(|&(_, version)| self.opens(version)).collect()
    }

    fn fence(&mut self, parent: Head, rank: (u8, u8), version: Version, is_served: bool) {
        let generation = self.generations.len();
        let (lineage, tip) =
            (self.generation(parent).lineage | 1 << generation, is_served.then_some(version));
        self.generations.push(Generation::new(rank, lineage, tip));
        (self.ledger, self.is_unchecked) = (Some(Head { generation, version }), false);
        self.is_rewound = false;
        if self.unheard_at.is_some() {
            return;
        }
        if !within(self.reported, lineage) {
            self.broken = Some(LASTS);
        }
        if !within(self.acknowledged, version) {
            self.broken = Some(KEPT);
        }
    }

    fn reinstate(&mut self, kept: Head, version: Version) {
        let heads = Vec::from_iter(self.seen.iter().chain(&self.ledger).map(|&head| self.generation(head)));
        let numbers =
            heads.iter().map(|it| it.number).chain(members(self.all_held()).map(|it| self.commits[it].0));
        let rank = (heads.iter().map(|it| it.era).max().unwrap_or(0) + 1, numbers.max().unwrap_or(0) + 1);
        self.has_kept_a_tail |= !within(version, kept.version);
        let opens = self.opens(version);
        self.presumed = None;
        self.fence(kept, rank, version, false);
        if !opens {
            self.broken = Some(OPENS);
        }
        // The owner heals, and the mirrors catch up.
        self.holders.iter_mut().for_each(|held| *held |= version);
    }
}

impl Forcing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn passes_the_check(&self, state: &State, head: Head) -> bool {
        if state.rivals().iter().any(|&it| it != head) {
            return false;
        }
        if state.is_rewound && !state.is_unchecked {
            // A boot waits for no silent holder.
            return !self.shows_a_rewind(state, head, state.holders[0] | state.holders[1]);
        }
        let misses_a_host = self.has(Flaw::TwoHoldersAreEnough)
            || (self.has(Flaw::OnlyNamedHostsAreHeard)
                && !within(state.moves, state.generation(head).lineage));
        let heard = state.holders.iter().take(if misses_a_host { 2 } else { 3 });
        let counts = |number| number == state.generation(head).number || !self.has(Flaw::OwnGenerationOnly);
        let is_ahead = heard.flat_map(|&held| state.beyond(head, held)).any(|(number, _)| counts(number));
        !state.is_unchecked || !is_ahead || self.has(Flaw::NoCheck)
    }

    fn shows_a_rewind(&self, state: &State, head: Head, held: Set) -> bool {
        state.beyond(head, held & state.telling).next().is_some() && !self.has(Flaw::NoStamps)
    }

    fn hear_holders(&self, state: &mut State) {
        if !self.has(Flaw::HolderKeepsCounting) {
            state.generations.iter_mut().for_each(|it| it.is_attached = false);
        }
    }

    fn default_choice(&self, state: &State) -> Option<(Head, Version)> {
        let rivals = state.rivals();
        let changes = |head: Head| state.generation(head).lineage & state.changes;
        let covers = |head: &&Head| {
            rivals
                .iter()
                .all(|other| within(other.version, head.version) && within(changes(*other), changes(**head)))
        };
        let head = *rivals.iter().filter(covers).max_by_key(|&&head| Some(head) != state.ledger)?;
        if self.has(Flaw::LongestTail) {
            let versions = members(state.all_held()).map(|it| state.commits[it].1).chain([head.version]);
            return Some((head, versions.max_by_key(|it| it.count_ones())?)).filter(|it| state.opens(it.1));
        }
        let is_doubted = |rival: &&Head| Some(**rival) != state.ledger || state.is_unchecked;
        let mut tails =
            Vec::from_iter(rivals.iter().filter(is_doubted).flat_map(|&rival| state.tails(rival)));
        tails.retain(|&(_, tail)| !within(tail, head.version) && !self.has(Flaw::HeadsOnly));
        tails.dedup();
        if state.is_damaged && !tails.is_empty() {
            return self.has(Flaw::DamagedTailIsDropped).then_some((head, head.version));
        }
        match tails[..] {
            [] => (state.opens(head.version) || self.has(Flaw::KeepsWhatNobodyHas))
                .then_some((head, head.version)),
            [(number, tail)] => (number == state.generation(head).number && within(head.version, tail))
                .then_some((head, tail)),
            _ => None,
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        require(state.unheard_at.is_none() || matches!(step, Step::AmendUnheard | Step::Return))?;
        match step {
            Step::Commit(generation) => {
                spend(&mut state.left.commits)?;
                let own = Head {
                    generation,
                    version: state.generations[generation].published & state.acknowledged,
                };
                if state.left.mishaps > 0 && state.saved.is_some_and(|saved| !state.descends(saved, own)) {
                    state.telling |= 1 << state.commits.len();
                }
                let Generation { number, tip, .. } = &mut state.generations[generation];
                *tip.as_mut()? |= 1 << state.commits.len();
                state.commits.push((*number, (*tip)?));
            }
            Step::Sync(generation, holder) => state.holders[holder] |= state.generations[generation].tip?,
            Step::Anchor => {
                let head = state.ledger.filter(|_| !state.is_unchecked)?;
                let version = state.generation(head).tip?;
                // A generation's first anchor is bare.
                require(state.generation(head).published != 0 || state.copies(version) >= 2)?;
                require(version != head.version)?;
                state.generations[head.generation].published = version;
                state.ledger = Some(Head { version, ..head });
            }
            Step::Remember => {
                let head = state.ledger.filter(|_| !state.is_unchecked)?;
                require(state.generation(head).published == 0 || state.copies(head.version) >= 2)?;
                let mut seen = state.seen.clone();
                seen.retain(|&it| !state.descends(head, it));
                state.seen = seen.into_iter().chain([head]).collect();
            }
            Step::Boot(_) | Step::Amend => {
                spend(&mut state.left.fences)?;
                let head = state.ledger?;
                let is_excepted = step == Step::Amend && self.has(Flaw::OnlyBootsAreChecked);
                require(is_excepted || self.passes_the_check(state, head))?;
                if state.is_unchecked {
                    self.hear_holders(state);
                }
                if let Step::Boot(holder) = step {
                    state.holders[holder] |= head.version;
                }
                let Generation { era, number, .. } = state.generation(head);
                if step == Step::Amend && self.budget.mishaps > 0 {
                    state.changes |= 1 << state.generations.len();
                }
                state.fence(head, (era, number + 1), head.version, step != Step::Amend);
            }
            Step::AmendUnheard => {
                spend(&mut state.left.fences)?;
                let head = state.ledger.filter(|_| !state.is_unchecked)?;
                state.unheard_at = Some(state.unheard_at.or(state.is_rewound.then_some(head))?);
                let Generation { era, number, .. } = state.generation(head);
                state.fence(head, (era, number + 1), head.version, false);
            }
            Step::Return => {
                let fork = state.unheard_at.take()?;
                let is_shown = self.shows_a_rewind(state, fork, state.all_held());
                state.presumed = (is_shown && !self.has(Flaw::FenceHidesStamps)).then_some(fork);
            }
            Step::Save => {
                require(!state.is_rewound)?;
                (state.saved, state.telling) = (state.ledger.filter(|_| state.left.losses > 0), 0);
            }
            Step::Rewind => {
                spend(&mut state.left.mishaps).and(spend(&mut state.left.losses))?;
                let lost = state.acknowledged & !state.saved?.version;
                require(lost == 0 || lost & state.telling != 0 || self.has(Flaw::LastMomentIsLostUnnoticed))?;
                (state.ledger, state.is_rewound) = (state.saved, true);
                state.generations.iter_mut().for_each(|it| (it.tip, it.is_attached) = (None, false));
            }
            Step::Doubt => {
                require(state.is_rewound && self.shows_a_rewind(state, state.ledger?, state.all_held()))?;
                state.is_unchecked = true;
            }
            Step::Move => {
                spend(&mut state.left.mishaps)?;
                let head =
                    state.ledger.filter(|&it| it.generation > 0 && state.generation(it).published == 0)?;
                state.moves |= 1 << head.generation;
            }
            Step::Damage => {
                spend(&mut state.left.mishaps).filter(|_| state.is_unchecked)?;
                state.is_damaged = true;
            }
            Step::Report => {
                spend(&mut state.left.mishaps)?;
                let head = state.ledger.filter(|it| state.changes & 1 << it.generation != 0)?;
                require(state.seen.contains(&head) || self.has(Flaw::ChangeIsNotRemembered))?;
                state.reported |= 1 << head.generation;
            }
            Step::Lose { is_whole, owners_outlast } => {
                spend(&mut state.left.losses)?;
                state.ledger = state.saved.filter(|_| !is_whole);
                (state.saved, state.is_unchecked) = (state.ledger, true);
                if owners_outlast {
                    spend(&mut state.left.pauses)?;
                } else {
                    state.generations.iter_mut().for_each(|it| (it.tip, it.is_attached) = (None, false));
                }
            }
            Step::Hide(generation) => {
                spend(&mut state.left.wipes).filter(|_| state.is_unchecked)?;
                state.generations[generation].tip?;
                state.generations[generation].hidden = if self.has(Flaw::TwoHostsHide) { 2 } else { 1 };
            }
            Step::Attach(generation) => {
                let Generation { tip, published, .. } = state.generations[generation];
                let is_confirmed =
                    !state.is_unchecked && state.ledger.is_some_and(|head| head.generation == generation);
                let has_riders = !within(published, state.acknowledged);
                require(is_confirmed || !has_riders || self.has(Flaw::AttachesUnconfirmed))?;
                state.generations[generation].is_attached = tip.is_some();
            }
            Step::Wipe(holder) => {
                // An earlier wipe has been made good by the time that the ledger is lost, as `mirrors` shows.
                spend(&mut state.left.wipes).filter(|_| state.is_unchecked)?;
                state.holders[holder] = 0;
            }
            Step::Reinstate => {
                let (head, version) = self.default_choice(state).filter(|_| state.is_disputed())?;
                self.hear_holders(state);
                state.reinstate(head, version);
            }
            Step::Choose => {
                require(state.is_disputed() && self.default_choice(state).is_none())?;
                self.hear_holders(state);
                // A reinstatement keeps what the other heads have withdrawn.
                state.reported = 0;
                let trusted = state.trusted_head().map_or(0, |head| head.version);
                match state
                    .offers()
                    .into_iter()
                    .find(|&(_, version)| within(state.acknowledged | trusted, version))
                {
                    Some((head, version)) => state.reinstate(head, version),
                    None => state.broken = Some(OFFERED),
                }
            }
        }
        for Generation { published, is_attached, hidden, .. } in
            state.generations.clone().into_iter().filter(|it| it.tip.is_some())
        {
            let copies = |commit: usize| if is_attached { state.copies(state.commits[commit].1) } else { 0 };
            let durable = members(published).filter(|&it| hidden + copies(it) >= 2);
            state.acknowledged |= durable.map(|it| 1 << it).sum::<Set>();
        }
        state.holders.sort_unstable();
        // No owner outlasts a rewind, so nothing is served before the next fence, which is judged as it is made.
        if state.trusted_head().is_some_and(|head| !within(state.acknowledged, head.version)) {
            state.broken = Some(KEPT);
        }
        Some(())
    }
}

impl Model for Forcing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Head { generation: 0, version: 0 };
        vec![State {
            left: self.budget,
            commits: Vec::new(),
            generations: vec![Generation::new((0, 1), 1, Some(0))],
            holders: [0; 3],
            ledger: Some(first),
            saved: Some(first),
            is_unchecked: false,
            seen: vec![first],
            acknowledged: 0,
            has_kept_a_tail: false,
            telling: 0,
            is_rewound: false,
            unheard_at: None,
            presumed: None,
            moves: 0,
            is_damaged: false,
            changes: 0,
            reported: 0,
            broken: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Anchor, Step::Remember, Step::Amend, Step::Save, Step::Reinstate, Step::Choose]);
        steps.extend([Step::Rewind, Step::Doubt, Step::Move, Step::Damage, Step::Report]);
        steps.extend([Step::AmendUnheard, Step::Return]);
        for owners_outlast in [false, true] {
            steps.extend([false, true].map(|is_whole| Step::Lose { is_whole, owners_outlast }));
        }
        steps.extend((0..3).flat_map(|holder| [Step::Boot(holder), Step::Wipe(holder)]));
        for generation in 0..state.generations.len() {
            steps.extend((0..3).map(|holder| Step::Sync(generation, holder)));
            steps.extend([Step::Commit, Step::Hide, Step::Attach].map(|step| step(generation)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| state.broken != Some(KEPT)),
            Property::always(LASTS, |_, state: &State| state.broken != Some(LASTS)),
            Property::always(OPENS, |_, state: &State| state.broken != Some(OPENS)),
            Property::always(OFFERED, |_, state: &State| state.broken != Some(OFFERED)),
            Property::sometimes("a write with no anchor comes back", |_, state: &State| {
                state.has_kept_a_tail && state.acknowledged != 0
            }),
        ]
    }
}
