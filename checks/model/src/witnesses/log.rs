//! The committed log, and the real state after each of its prefixes.
//!
//! A search meets few logs and many states, so each log is replayed once and then shared.

use std::{
    collections::HashMap,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use keelbox_chain::{Anchor, Digest, FenceKind, Head, Record, Rejection, SigningKey, TenantId, Version};
use keelbox_ledger::{Change, Command, Retention, State};
use keelbox_ledger_client::{
    LedgerTime, Verdict,
    protocol::{Answer, CloseId, Laden, Write},
};
use parking_lot::RwLock;

use super::{Bounds, Flaw};
use crate::{Set, members, new_chain};

const DEADLINE_MILLIS: u64 = 100;

/// One entry of the log. Anchors are known by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Anchor(usize),
    /// An anchor that reaches the leader after its deadline.
    Overdue(usize),
    Close,
    Collected(Option<CloseId>, Set),
    End(Ending),
    Reopen,
}

/// What ends a generation. A fence is made on the newest head, since any other is rejected and changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ending {
    Boot,
    Bar,
    Restore,
    Tombstone,
}

/// A committed log. Two are equal only if they have the same entries.
pub(super) struct Log {
    id: usize,
    /// Its shorter prefixes, by their lengths.
    prefixes: Vec<Arc<Log>>,
    /// The last entry.
    command: Command,
    pub state: State,
    /// The anchors whose generations have begun, those that are in the chain, and those whose generations have ended.
    pub begun: Set,
    pub chained: Set,
    pub ended: Set,
    /// Those that the log has taken itself.
    pub logged: Set,
    /// The last entry was an anchor, whose verdict was untrue.
    pub has_misjudged: bool,
    /// The anchors that the log has turned away as late. A witness may have kept them in time.
    pub late: Set,
    /// What all its entries have changed. A witness's table has taken some of these, in order.
    pub changes: Vec<Change>,
}

impl Log {
    /// Whether the last entry has added an anchor of a generation that had ended.
    pub fn has_moved_since_its_bar(&self) -> bool {
        self.prefixes.last().is_some_and(|before| self.chained & !before.chained & before.ended != 0)
    }

    /// The creation of the tenant is change zero.
    pub fn last_change(&self) -> usize {
        self.changes.len() - 1
    }
}

impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.prefixes.iter().map(|prefix| &**prefix).chain([self]);
        f.debug_list().entries(entries.map(|it| &it.command.writes)).finish()
    }
}

/// For a log's id and an entry, the longer log, or `None` if the entry changes nothing.
type Successors = HashMap<(usize, Entry), Option<Arc<Log>>>;

/// One tenant's records, and all the logs that a search has made of them.
pub(super) struct Logs {
    bounds: Bounds,
    flaw: Option<Flaw>,
    key: SigningKey,
    pub creation: Head,
    /// The first generation's anchors in order. If there is a second, its one anchor follows for each slot that its
    /// fence may take.
    pub anchors: Vec<Record>,
    /// Those that carry the deadline.
    pub dated: Set,
    known: RwLock<Successors>,
}

impl Logs {
    pub fn new(bounds: Bounds, flaw: Option<Flaw>) -> Self {
        let key = SigningKey::from_seed(&[1; 32]);
        let creation = new_chain(&key);
        let next_anchor =
            |head: &Head| head.anchor(Version { number: head.slot().next().0, ..Version::EMPTY }, &key);
        let (mut head, mut anchors, mut successors) = (creation.clone(), Vec::new(), Vec::new());
        for _ in 0..=bounds.anchors {
            let boot = fence(&head, FenceKind::Boot, &key);
            successors.push(next_anchor(&Head { fence: boot.clone(), last: boot }));
            head.advance(next_anchor(&head));
            anchors.push(head.last.clone());
        }
        anchors.truncate(bounds.anchors);
        if bounds.has_successor {
            anchors.extend(successors);
        }
        let end = |dated| if flaw == Some(Flaw::OwnDeadlineOnly) { dated + 1 } else { bounds.anchors };
        let dated = bounds.dated.map_or(0, |dated| (1 << end(dated)) - (1 << dated));
        Self { bounds, flaw, key, creation, anchors, dated, known: RwLock::default() }
    }

    /// The anchors that every witness declines, and that the leader finds late.
    pub fn held_back(&self) -> Set {
        if self.bounds.is_held_back { self.dated } else { 0 }
    }

    /// These anchors, and all that they stand for.
    pub fn up_to(&self, newest: Set) -> Set {
        let is_reached = |anchor: &&Record| {
            let mut newest = members(newest).map(|number| &self.anchors[number]);
            newest.any(|it| it.generation() == anchor.generation() && it.slot() >= anchor.slot())
        };
        self.set_of(self.anchors.iter().filter(is_reached))
    }

    pub fn anchor(&self, number: usize) -> Anchor<'_> {
        self.anchors[number].as_anchor().expect("it is no fence")
    }

    pub fn tenant(&self) -> TenantId {
        self.creation.tenant()
    }

    pub fn head<'a>(&self, log: &'a Log) -> &'a Head {
        &log.state.chain(self.tenant()).expect("every log begins with the creation").head
    }

    pub fn set_of<'a>(&self, anchors: impl IntoIterator<Item = &'a Record>) -> Set {
        let number = |anchor| self.anchors.iter().position(|it| it == anchor).expect("an owner made it");
        anchors.into_iter().fold(0, |set, anchor| set | 1 << number(anchor))
    }

    pub fn first(&self) -> Arc<Log> {
        Arc::new(self.replay(0, Vec::new(), self.command(Write::Append(self.creation.fence.clone()))))
    }

    /// `log` with one more entry, unless that changes nothing.
    pub fn commit(&self, log: &Arc<Log>, entry: Entry) -> Option<Arc<Log>> {
        if let Some(known) = self.known.read().get(&(log.id, entry)) {
            return known.clone();
        }
        let mut known = self.known.write();
        let id = known.len() + 1;
        let make = || {
            let prefixes = log.prefixes.iter().chain([log]).cloned().collect();
            let longer = self.replay(id, prefixes, self.command_for(entry, self.head(log)));
            let is_same = longer.state.chain(self.tenant()) == log.state.chain(self.tenant())
                && longer.state.closure() == log.state.closure()
                && longer.late == log.late
                && !longer.has_misjudged;
            (!is_same).then(|| Arc::new(longer))
        };
        known.entry((log.id, entry)).or_insert_with(make).clone()
    }

    fn command_for(&self, entry: Entry, head: &Head) -> Command {
        let anchor = |number: usize| self.anchors[number].clone();
        let dated = |number| Write::AppendBy(anchor(number), LedgerTime::from_millis(DEADLINE_MILLIS));
        let write = match entry {
            Entry::Anchor(number) if self.dated & 1 << number != 0 => dated(number),
            Entry::Anchor(number) => Write::Append(anchor(number)),
            Entry::Overdue(number) => {
                return Command {
                    time: LedgerTime::from_millis(DEADLINE_MILLIS + 1),
                    ..self.command(dated(number))
                };
            }
            Entry::Close => Write::Close([self.tenant()].into()),
            Entry::Collected(close, anchors) => {
                Write::Rows(close, members(anchors).map(anchor).map(Laden::bare).collect())
            }
            Entry::End(Ending::Bar) => Write::Bar(self.tenant(), head.generation()),
            Entry::End(Ending::Boot) => Write::Append(fence(head, FenceKind::Boot, &self.key)),
            Entry::End(Ending::Tombstone) => Write::Append(fence(head, FenceKind::Tombstone, &self.key)),
            Entry::End(Ending::Restore) => {
                let descriptor = head.descriptor().clone();
                Write::Append(head.restore(Version::EMPTY, Digest::ZERO, descriptor, [1; 16], &self.key))
            }
            Entry::Reopen => Write::Reopen,
        };
        self.command(write)
    }

    fn command(&self, write: Write) -> Command {
        Command {
            elapsed: Duration::ZERO,
            retention: Retention::default(),
            volume_bytes: 1 << 20,
            full: self.bounds.is_full,
            writes: vec![write],
            time: LedgerTime::default(),
            has_witnesses: true,
            skips_slots: true,
            forcings: Vec::new(),
            level: Default::default(),
            author: None,
        }
    }

    fn replay(&self, id: usize, prefixes: Vec<Arc<Log>>, command: Command) -> Log {
        let mut state = State::default();
        for prefix in &prefixes {
            state.apply(&prefix.command);
        }
        let mut late = prefixes.last().map_or(0, |before| before.late);
        let answer = state.apply(&command).0.remove(0);
        if let Answer::Verdict(Verdict::Rejected { why: Rejection::Late, .. }) = answer {
            late |= self.set_of(command.writes[0].record());
        }
        let mut changes = prefixes.last().map_or(Vec::new(), |before| before.changes.clone());
        changes.extend(state.take_changes());
        let chain = state.chain(self.tenant()).expect("every log begins with the creation");
        let [anchors, fences] = &chain.open;
        let has_begun = |anchor: &&Record| fences.iter().any(|it| it.generation() == anchor.generation());
        let has_ended = |anchor: &&Record| chain.barred || anchor.generation() != chain.head.generation();
        let begun = self.set_of(self.anchors.iter().filter(has_begun));
        let ended = begun & self.set_of(self.anchors.iter().filter(has_ended));
        let logged = self.set_of(anchors);
        let chained = self.up_to(logged);
        let sent = command.writes[0].record().filter(|record| record.fence().is_none());
        let has_misjudged = sent.is_some_and(|anchor| {
            let is_called_published = match answer {
                _ if self.flaw == Some(Flaw::VerdictBySlot) => anchor.slot() <= chain.head.slot(),
                // The client then asks for the last fence that is not past the slot.
                Answer::Behind(_) => {
                    let holder = fences.iter().rfind(|fence| fence.slot() <= anchor.slot());
                    holder.is_some_and(|fence| fence.generation() == anchor.generation())
                }
                _ => answer == Answer::Verdict(Verdict::Published),
            };
            is_called_published != (self.set_of([anchor]) & chained != 0)
        });
        Log { id, prefixes, command, state, begun, chained, ended, logged, has_misjudged, late, changes }
    }
}

fn fence(head: &Head, kind: FenceKind, key: &SigningKey) -> Record {
    head.next_fence(kind, head.descriptor().clone(), [1; 16], key)
}
