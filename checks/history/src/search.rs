//! Searches for an order of a group's operations that explains every answer.
//!
//! It is a depth-first search over the operations that may come next, which never visits a state twice.
//! Written values are unique, which keeps it near linear:
//!
//! - An unknown write that nobody read is left out, and one that somebody read did happen.
//! - A read that fits is taken at once, and no value is overwritten while a read of it is still to come.
//! - A write that replaces finished values, and whose readers all fit at once, needs no alternative.
//!
//! "Absent" is not unique. An unknown delete that left no other trace may explain one later disappearance
//! of each of its keys; that alone is more lenient than the definition.

use crate::{Key, Operation, Outcome, Step, Value};
use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// How many orders are tried without getting any further, before the search gives up.
const MAX_TRIES_WITHOUT_PROGRESS: u32 = 2_000_000;

/// An operation as others can see it: what it found, and what it left.
#[derive(Clone)]
pub(crate) struct Access<'a> {
    pub operation: &'a Operation,
    pub reads: Vec<(Key, Option<Value>)>,
    pub writes: Vec<(Key, Option<Value>)>,
}

impl<'a> Access<'a> {
    /// `None` if the operation contradicts itself.
    pub fn of(operation: &'a Operation) -> Option<Self> {
        let mut access = Access { operation, reads: Vec::new(), writes: Vec::new() };
        for step in &operation.steps {
            let (Step::Read(key, value) | Step::Write(key, value)) = *step;
            match (step, access.writes.iter_mut().find(|(written, _)| *written == key)) {
                (Step::Read(..), None) => access.reads.push((key, value)),
                (Step::Read(..), Some((_, own))) if *own == value => {}
                (Step::Read(..), Some(_)) => return None,
                (Step::Write(..), None) => access.writes.push((key, value)),
                (Step::Write(..), Some((_, own))) => *own = value,
            }
        }
        Some(access)
    }

    pub fn is_done(&self) -> bool {
        self.operation.outcome == Outcome::Done
    }

    /// The latest time at which it can take effect.
    pub fn deadline(&self) -> Duration {
        if self.is_done() { self.operation.returned } else { Duration::MAX }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.reads.iter().chain(&self.writes).map(|&(key, _)| key)
    }
}

pub(crate) struct Stuck {
    /// The operation that the longest order could not get past.
    pub at: usize,
    /// False if the search gave up.
    pub proved: bool,
}

/// `accesses` are in the order of their invocation.
pub(crate) fn linearize(accesses: &[Access]) -> Result<(), Stuck> {
    Search::new(accesses).run()
}

/// One value of one key. Cells are numbered; a key is known by the number of its "absent" cell.
#[derive(Default)]
struct Cell {
    key: usize,
    readers_left: u32,
    first_read_returned: Option<Duration>,
    /// For a key: the cell that it holds now.
    holds: usize,
    /// For a key: when its unknown deletes were sent, and how many of them the order has used.
    spare_deletes: Vec<Duration>,
    spares_used: usize,
}

/// An operation that certainly took effect.
struct Event {
    source: usize,
    invoked: Duration,
    deadline: Duration,
    /// The event before it on its connection.
    after: Option<usize>,
    reads: Vec<usize>,
    writes: Vec<usize>,
    placed: bool,
}

enum Change {
    Placed(usize),
    Replaced(usize),
    UsedSpare(usize),
}

struct Choice {
    trail: usize,
    /// The most promising comes last.
    untried: Vec<usize>,
}

struct Search {
    cells: Vec<Cell>,
    events: Vec<Event>,
    /// A ring of the events not yet placed, through a sentinel at `events.len()`.
    next: Vec<usize>,
    previous: Vec<usize>,
    trail: Vec<Change>,
    placed: usize,
    fingerprint: u128,
}

/// Which operations certainly took effect: those acknowledged, and those whose values they read.
fn certain(accesses: &[Access]) -> Vec<bool> {
    let mut unknown_writer = HashMap::new();
    for (index, access) in accesses.iter().enumerate().filter(|(_, access)| !access.is_done()) {
        unknown_writer
            .extend(access.writes.iter().filter(|write| write.1.is_some()).map(|write| (write, index)));
    }
    let mut certain: Vec<bool> = accesses.iter().map(Access::is_done).collect();
    let mut readers: Vec<usize> = (0..accesses.len()).filter(|&index| certain[index]).collect();
    while let Some(reader) = readers.pop() {
        for &writer in accesses[reader].reads.iter().filter_map(|read| unknown_writer.get(read)) {
            if !std::mem::replace(&mut certain[writer], true) {
                readers.push(writer);
            }
        }
    }
    certain
}

/// A random-looking number for one fact of a state. A state's fingerprint is the XOR of its facts' numbers.
fn fact(kind: u8, first: usize, second: usize) -> u128 {
    let mut hasher = DefaultHasher::new();
    (kind, first, second).hash(&mut hasher);
    let low = hasher.finish();
    hasher.write_u8(0);
    u128::from(hasher.finish()) << 64 | u128::from(low)
}

impl Search {
    fn new(accesses: &[Access]) -> Self {
        let (mut cells, mut numbers) = (Vec::<Cell>::new(), HashMap::new());
        let mut number = |cells: &mut Vec<Cell>, &(key, value): &(Key, Option<Value>)| {
            let mut find = |value: Option<Value>, key_cell: Option<usize>| {
                *numbers.entry((key, value)).or_insert_with(|| {
                    let new = cells.len();
                    cells.push(Cell { key: key_cell.unwrap_or(new), holds: new, ..Cell::default() });
                    new
                })
            };
            let key_cell = find(None, None);
            find(value, Some(key_cell))
        };
        let (mut events, mut last_of_connection) = (Vec::new(), HashMap::new());
        for ((source, access), certain) in accesses.iter().enumerate().zip(certain(accesses)) {
            let (invoked, deadline) = (access.operation.invoked, access.deadline());
            if !certain {
                for delete in access.writes.iter().filter(|write| write.1.is_none()) {
                    let key = number(&mut cells, delete);
                    cells[key].spare_deletes.push(invoked);
                }
                continue;
            }
            let reads: Vec<_> = access.reads.iter().map(|read| number(&mut cells, read)).collect();
            let writes = access.writes.iter().map(|write| number(&mut cells, write)).collect();
            for &read in &reads {
                let cell = &mut cells[read];
                cell.readers_left += 1;
                if cell.key != read {
                    cell.first_read_returned =
                        Some(cell.first_read_returned.unwrap_or(deadline).min(deadline));
                }
            }
            let after = last_of_connection.insert(access.operation.connection, events.len());
            events.push(Event { source, invoked, deadline, after, reads, writes, placed: false });
        }
        let ring = events.len() + 1;
        let next = (0..ring).map(|index| (index + 1) % ring).collect();
        let previous = (0..ring).map(|index| (index + ring - 1) % ring).collect();
        Search { cells, events, next, previous, trail: Vec::new(), placed: 0, fingerprint: 0 }
    }

    fn run(mut self) -> Result<(), Stuck> {
        let (mut choices, mut seen) = (Vec::<Choice>::new(), HashSet::new());
        let (mut furthest, mut at, mut tries) = (None, 0, 0);
        self.place_fitting_reads();
        while self.placed < self.events.len() {
            if seen.insert(self.fingerprint) {
                let (mut untried, due) = self.available();
                if furthest < Some(self.placed) {
                    (furthest, at, tries) = (Some(self.placed), self.events[due].source, 0);
                }
                untried.sort_by_cached_key(|&event| std::cmp::Reverse(self.urgency(event)));
                choices.push(Choice { trail: self.trail.len(), untried });
            }
            loop {
                tries += 1;
                let choice = match choices.last_mut() {
                    Some(choice) if tries < MAX_TRIES_WITHOUT_PROGRESS => choice,
                    choice => return Err(Stuck { at, proved: choice.is_none() }),
                };
                self.undo(choice.trail);
                let Some(event) = choice.untried.pop() else {
                    choices.pop();
                    continue;
                };
                let Some(nothing_displaced) = self.place(event) else { continue };
                self.place_fitting_reads();
                if nothing_displaced && self.events[event].writes.iter().all(|&cell| self.is_finished(cell)) {
                    choice.untried.clear();
                }
                break;
            }
        }
        Ok(())
    }

    /// The events that may come next, and the unplaced event whose deadline is first.
    fn available(&self) -> (Vec<usize>, usize) {
        let end = self.events.len();
        let (mut available, mut index) = (Vec::new(), self.next[end]);
        let mut due = index;
        while index != end && self.events[index].invoked <= self.events[due].deadline {
            let event = &self.events[index];
            if event.deadline < self.events[due].deadline {
                due = index;
            }
            if event.after.is_none_or(|after| self.events[after].placed) {
                available.push(index);
            }
            index = self.next[index];
        }
        (available, due)
    }

    fn urgency(&self, index: usize) -> (bool, Duration, usize) {
        let event = &self.events[index];
        let first_reads = event.writes.iter().filter_map(|&cell| self.cells[cell].first_read_returned);
        (!self.fits(event), first_reads.fold(event.deadline, Duration::min), index)
    }

    fn fits(&self, event: &Event) -> bool {
        event.reads.iter().all(|&cell| self.held_instead_of(cell) == cell)
    }

    fn held_instead_of(&self, cell: usize) -> usize {
        self.cells[self.cells[cell].key].holds
    }

    fn is_finished(&self, cell: usize) -> bool {
        self.cells[cell].readers_left == 0
    }

    fn place_fitting_reads(&mut self) {
        loop {
            let (mut reads, _) = self.available();
            reads.retain(|&index| self.events[index].writes.is_empty() && self.fits(&self.events[index]));
            if reads.is_empty() {
                return;
            }
            for read in reads {
                self.mark(read);
            }
        }
    }

    /// Puts the event next in the order, or gives `None` and leaves changes to undo. Says whether it
    /// did so without using up anything that another order might need.
    fn place(&mut self, index: usize) -> Option<bool> {
        let mut nothing_displaced = true;
        for position in 0..self.events[index].reads.len() {
            let cell = self.events[index].reads[position];
            if self.held_instead_of(cell) != cell {
                let Cell { spare_deletes, spares_used, .. } = &self.cells[cell];
                let (sent, used) = (*spare_deletes.get(*spares_used)?, *spares_used);
                if sent > self.events[self.available().1].deadline {
                    return None;
                }
                self.replace(cell)?;
                self.fingerprint ^= fact(2, cell, used);
                self.cells[cell].spares_used += 1;
                self.trail.push(Change::UsedSpare(cell));
                nothing_displaced = false;
            }
        }
        self.mark(index);
        for position in 0..self.events[index].writes.len() {
            nothing_displaced &= self.replace(self.events[index].writes[position])?;
        }
        Some(nothing_displaced)
    }

    /// Makes the cell its key's value, and says whether the old one was finished. Only "absent" can return.
    fn replace(&mut self, cell: usize) -> Option<bool> {
        let (key, old) = (self.cells[cell].key, self.held_instead_of(cell));
        let finished = self.is_finished(old);
        (finished || old == key).then(|| {
            self.hold(cell);
            self.trail.push(Change::Replaced(old));
            finished
        })
    }

    fn hold(&mut self, cell: usize) {
        let key = self.cells[cell].key;
        self.fingerprint ^= fact(1, self.cells[key].holds, 0) ^ fact(1, cell, 0);
        self.cells[key].holds = cell;
    }

    fn mark(&mut self, index: usize) {
        self.events[index].placed = true;
        self.events[index].reads.iter().for_each(|&cell| self.cells[cell].readers_left -= 1);
        let (previous, next) = (self.previous[index], self.next[index]);
        (self.next[previous], self.previous[next]) = (next, previous);
        self.placed += 1;
        self.fingerprint ^= fact(0, index, 0);
        self.trail.push(Change::Placed(index));
    }

    fn undo(&mut self, trail: usize) {
        for change in self.trail.split_off(trail).into_iter().rev() {
            match change {
                Change::Placed(index) => {
                    self.events[index].placed = false;
                    self.events[index].reads.iter().for_each(|&cell| self.cells[cell].readers_left += 1);
                    let (previous, next) = (self.previous[index], self.next[index]);
                    (self.next[previous], self.previous[next]) = (index, index);
                    self.placed -= 1;
                    self.fingerprint ^= fact(0, index, 0);
                }
                Change::Replaced(old) => self.hold(old),
                Change::UsedSpare(key) => {
                    self.cells[key].spares_used -= 1;
                    self.fingerprint ^= fact(2, key, self.cells[key].spares_used);
                }
            }
        }
    }
}
