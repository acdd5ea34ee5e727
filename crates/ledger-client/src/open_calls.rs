//! A pipe's calls whose outcomes have not been given out. No I/O.
//!
//! Answers come from several places and in any order. This keeps the first for each call, and gives each tenant's
//! outcomes of one kind in the order of its calls.

use std::collections::{HashMap, VecDeque, hash_map::Entry};

use foldhash::fast::FixedState;
use keelbox_chain::{Generation, TenantId};

use crate::{Outcome, Outcomes, Reading, protocol::Op};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Anchor,
    Confirmation,
}

/// Names one call. Numbers rise in the order of a pipe's calls.
#[derive(Clone, Copy)]
pub(crate) struct CallId {
    pub tenant: TenantId,
    pub kind: Kind,
    pub number: u64,
}

pub(crate) struct Open<Tag> {
    pub number: u64,
    pub group: usize,
    pub op: Op,
    pub is_with_leader: bool,
    /// An anchor that is not durable yet. The leader would take it for its own word, so it is only asked for its fate.
    pub rides: bool,
    /// It rode when it was last put to the witnesses.
    pub has_ridden: bool,
    /// It rides, and would otherwise be with the leader.
    pub awaits_word: bool,
    pub is_fate_asked: bool,
    pub generation: Generation,
    tag: Tag,
    /// Known, and waiting for those before it.
    outcome: Option<(Outcome, Reading)>,
}

pub(crate) struct OpenCalls<Tag> {
    /// Oldest first.
    lines: HashMap<(TenantId, Kind), VecDeque<Open<Tag>>, FixedState>,
    calls: u64,
}

impl<Tag> OpenCalls<Tag> {
    pub fn new() -> Self {
        Self { lines: HashMap::default(), calls: 0 }
    }

    pub fn open(
        &mut self,
        group: usize,
        (tenant, kind): (TenantId, Kind),
        generation: Generation,
        op: Op,
        rides: bool,
        tag: Tag,
    ) -> CallId {
        self.calls += 1;
        self.lines.entry((tenant, kind)).or_default().push_back(Open {
            number: self.calls,
            group,
            op,
            is_with_leader: false,
            rides,
            has_ridden: false,
            awaits_word: false,
            is_fate_asked: false,
            generation,
            tag,
            outcome: None,
        });
        CallId { tenant, kind, number: self.calls }
    }

    /// The call, unless it has had an outcome or was cancelled.
    pub fn get(&self, call: CallId) -> Option<&Open<Tag>> {
        let line = self.lines.get(&(call.tenant, call.kind))?;
        position(line, call.number).map(|position| &line[position])
    }

    pub fn get_mut(&mut self, call: CallId) -> Option<&mut Open<Tag>> {
        let line = self.lines.get_mut(&(call.tenant, call.kind))?;
        position(line, call.number).map(|position| &mut line[position])
    }

    /// The tenant's undecided calls of this kind, up to and including `last`.
    pub fn up_to(&mut self, last: CallId) -> impl Iterator<Item = &mut Open<Tag>> {
        let line = self.lines.get_mut(&(last.tenant, last.kind)).into_iter().flatten();
        line.take_while(move |it| it.number <= last.number).filter(|it| it.outcome.is_none())
    }

    /// The oldest undecided call of this kind and generation, up to and including `last`, which is undecided.
    pub fn oldest_up_to(&self, last: CallId) -> Option<CallId> {
        let line = self.lines.get(&(last.tenant, last.kind))?;
        let generation = line[position(line, last.number)?].generation;
        let oldest = line.iter().find(|it| it.outcome.is_none() && it.generation == generation)?;
        Some(CallId { number: oldest.number, ..last })
    }

    /// Leaves only the newest undecided call of each kind and generation, which stands for the others. It takes the place
    /// of the oldest, so a busy tenant does not lose its turn.
    pub fn keep_newest(&self, calls: &mut Vec<CallId>) {
        let mut places = HashMap::with_hasher(FixedState::default());
        for call in std::mem::take(calls) {
            let Some(open) = self.get(call) else { continue };
            let place = *places.entry((call.tenant, call.kind, open.generation)).or_insert_with(|| {
                calls.push(call);
                calls.len() - 1
            });
            calls[place].number = calls[place].number.max(call.number);
        }
    }

    /// Takes an outcome, unless the call has had one or was cancelled. Returns whether it was with the leader.
    pub fn decide(
        &mut self,
        call: CallId,
        outcome: Outcome,
        time: Reading,
        outcomes: &mut Outcomes<Tag>,
    ) -> bool {
        let Entry::Occupied(mut line) = self.lines.entry((call.tenant, call.kind)) else { return false };
        let mut was_with_leader = false;
        if let Some(position) = position(line.get(), call.number) {
            let open = &mut line.get_mut()[position];
            (open.outcome, was_with_leader) =
                (Some((outcome, time)), open.is_with_leader || open.is_fate_asked);
        }
        while let Some(Open { tag, outcome: Some((outcome, time)), .. }) =
            line.get_mut().pop_front_if(|oldest| oldest.outcome.is_some())
        {
            outcomes.push((tag, outcome, time));
        }
        if line.get().is_empty() {
            line.remove();
        }
        was_with_leader
    }

    /// Forgets one generation's calls of one kind, and returns them.
    pub fn cancel(&mut self, key: (TenantId, Kind), generation: Generation) -> VecDeque<Open<Tag>> {
        let line = self.lines.remove(&key).into_iter().flatten();
        let (cancelled, kept): (VecDeque<_>, _) = line.partition(|it| it.generation == generation);
        if !kept.is_empty() {
            self.lines.insert(key, kept);
        }
        cancelled
    }
}

fn position<Tag>(line: &VecDeque<Open<Tag>>, number: u64) -> Option<usize> {
    line.binary_search_by_key(&number, |it| it.number).ok().filter(|&it| line[it].outcome.is_none())
}
