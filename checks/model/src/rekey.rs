//! A tenant's key is changed while its owner, a clone of that and a mirror race to fence, and the ledger may be forced.
//!
//! Key 0 has leaked. A commit is on both holders, and one whose key a holder lacks looks to it like a torn tail. A holder
//! forgets any fence that it has not synced. The product's keys are bytes in fences, so none of its code is here.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::require;

pub const NOTHING_IS_LOST: &str = "a head that may be served has every acknowledged commit";
pub const EVERY_COMMIT_OPENS: &str = "the head has the key of each of its commits";
pub const THE_LEAK_HAS_ENDED: &str = "nothing is written under the leaked key once a rekey has been reported";

const LEAKED: u8 = 0;

#[derive(Clone, Copy, Debug)]
pub struct Rekeying {
    pub fences: u8,
    pub commits: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CountsBeforeItSyncs,
    ReportsBeforeHoldersSync,
    RetryKeepsItsKeys,
    TakeoverCopiesTheHeldKeys,
    ReinstatementKeepsTheKey,
    ReinstatementTakesTheLedgersKeys,
}

/// Fences, keys and commits are numbered, and a set of them is a mask. A new key has its fence's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head {
    fence: u8,
    line: u8,
    key: u8,
    keys: u8,
    commits: u8,
}

const FIRST: Head = Head { fence: 0, line: 1, key: LEAKED, keys: 1, commits: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Process {
    Idle,
    /// The head that it read, and the one that it has sent.
    Fencing(Head, Head),
    Serving(Head),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    ledger: Head,
    old_ledger: Option<Head>,
    was_forced: bool,
    is_unchecked: bool,
    fences: u8,
    /// Each acknowledged commit's key, and whether a rekey had been reported by then.
    commits: Vec<(u8, bool)>,
    /// The fences that each holder has synced.
    saved: [BTreeSet<Head>; 2],
    /// The owner, its clone, and the mirror.
    processes: [Process; 3],
    is_reported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send { process: usize, rekeys: bool },
    Land(usize),
    Sync(usize),
    Write(usize),
    Report,
    CopyLedger,
    Force,
    Reinstate(Head),
}

impl State {
    fn knows(&self, holder: usize, key: u8) -> bool {
        self.saved[holder].iter().any(|it| it.keys & 1 << key != 0)
    }

    /// The commits that the holders can tell from a torn tail.
    fn visible(&self) -> u8 {
        let opens =
            |key: u8| self.ledger.keys & 1 << key != 0 || (0..2).any(|holder| self.knows(holder, key));
        (0..).zip(&self.commits).filter(|(_, (key, _))| opens(*key)).map(|(at, _)| 1u8 << at).sum()
    }

    fn is_disputed(&self) -> bool {
        let lacks_a_fence = self.saved.iter().flatten().any(|it| self.ledger.line & 1 << it.fence == 0);
        self.is_unchecked && (lacks_a_fence || self.visible() & !self.ledger.commits != 0)
    }

    fn opens(&self, head: Head) -> bool {
        (0..)
            .zip(&self.commits)
            .all(|(at, (key, _))| head.commits & 1 << at == 0 || head.keys & 1 << key != 0)
    }

    /// The fence after `head`, which takes its keys `from` that one.
    fn next(&mut self, head: Head, from: Head, rekeys: bool) -> Head {
        self.fences += 1;
        let (fence, key) = (self.fences, if rekeys { self.fences } else { from.key });
        Head { fence, line: head.line | 1 << fence, key, keys: from.keys | 1 << key, commits: head.commits }
    }
}

impl Rekeying {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Rekeying {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            ledger: FIRST,
            old_ledger: None,
            was_forced: false,
            is_unchecked: false,
            fences: 0,
            commits: Vec::new(),
            saved: [[FIRST].into(), [FIRST].into()],
            processes: [Process::Serving(FIRST), Process::Idle, Process::Idle],
            is_reported: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Sync(0), Sync(1), Report, CopyLedger, Force, Reinstate(state.ledger)]);
        actions.extend((&state.saved[0] | &state.saved[1]).into_iter().map(Reinstate));
        for process in 0..3 {
            actions.extend([Land(process), Write(process)]);
            actions.extend([false, true].map(|rekeys| Send { process, rekeys }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, ledger) = (before.clone(), before.ledger);
        let is_synced = |key| (0..2).all(|holder| before.knows(holder, key));
        match action {
            Action::Send { process, rekeys } => {
                require(before.fences < self.fences)?;
                let from = match before.processes[process] {
                    Process::Fencing(_, sent) if self.has(Flaw::RetryKeepsItsKeys) => sent,
                    _ if process == 2 && self.has(Flaw::TakeoverCopiesTheHeldKeys) => {
                        *before.saved[1].last()?
                    }
                    _ => ledger,
                };
                state.processes[process] = Process::Fencing(ledger, state.next(ledger, from, rekeys));
            }
            Action::Land(process) => {
                let Process::Fencing(read, sent) = before.processes[process] else { return None };
                require(read == ledger && !before.is_disputed())?;
                (state.ledger, state.is_unchecked, state.processes[process]) =
                    (sent, false, Process::Serving(sent));
            }
            Action::Sync(holder) => _ = state.saved[holder].insert(Head { commits: 0, ..ledger }),
            Action::Write(process) => {
                let Process::Serving(own) = before.processes[process] else { return None };
                require(
                    own.fence == ledger.fence && !before.is_unchecked && before.commits.len() < self.commits,
                )?;
                require(is_synced(own.key) || self.has(Flaw::CountsBeforeItSyncs))?;
                state.ledger.commits |= 1 << before.commits.len();
                state.commits.push((own.key, before.is_reported));
            }
            Action::Report => {
                require(
                    ledger.key != LEAKED
                        && (is_synced(ledger.key) || self.has(Flaw::ReportsBeforeHoldersSync)),
                )?;
                state.is_reported = true;
            }
            Action::CopyLedger => {
                require(!before.was_forced)?;
                state.old_ledger = Some(ledger);
            }
            Action::Force => {
                state.ledger = state.old_ledger.take()?;
                (state.was_forced, state.is_unchecked) = (true, true);
            }
            Action::Reinstate(kept) => {
                // The operator may keep any branch that leaves no commit out.
                let kept = Head { commits: before.visible(), ..kept };
                require(before.is_disputed() && before.opens(kept))?;
                let from = if self.has(Flaw::ReinstatementTakesTheLedgersKeys) { ledger } else { kept };
                let mut heard = before.saved.iter().flatten().chain([&ledger]);
                let rekeys = heard.any(|other| kept.keys & 1 << other.key == 0);
                state.ledger = state.next(kept, from, rekeys && !self.has(Flaw::ReinstatementKeepsTheKey));
                state.is_unchecked = false;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_IS_LOST, |_, it| {
                it.is_unchecked || it.ledger.commits.count_ones() as usize == it.commits.len()
            }),
            Property::<Self>::always(EVERY_COMMIT_OPENS, |_, it| it.opens(it.ledger)),
            Property::<Self>::always(THE_LEAK_HAS_ENDED, |_, it| !it.commits.contains(&(LEAKED, true))),
            Property::<Self>::sometimes(
                "a forced tenant is served with commits under two new keys",
                |_, it| {
                    let keys = BTreeSet::from_iter(
                        it.commits.iter().map(|(key, _)| *key).filter(|key| *key != LEAKED),
                    );
                    it.was_forced && !it.is_unchecked && keys.len() == 2
                },
            ),
        ]
    }
}
