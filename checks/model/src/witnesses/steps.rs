//! What each action does. This stands for the replica's shell, so it has the bugs that are planted there.

use std::{collections::BTreeSet, mem, sync::Arc};

use keelbox_ledger_client::{LedgerTime, Load, protocol::CloseId};
use keelbox_machine::planted::Bug;

use super::{Action, Answers, Collection, Entry, Fault, Flaw, Process, Read, State, Step, Witnesses};
use crate::{members, require};

impl State {
    pub(super) fn begin_collection(&mut self, close: Option<CloseId>) {
        self.collections.push(Collection {
            close,
            answers: Answers::default(),
            has_majority: false,
            anchors: 0,
        });
    }

    fn process(&mut self, process: usize) -> &mut Process {
        Arc::make_mut(&mut self.processes[process])
    }

    /// How many members may lack what they have witnessed. Twins have disks of their own, so each is behind the other.
    fn lost_members(&self) -> u32 {
        let has_twin = |member| self.processes.iter().filter(|it| it.member == member).count() > 1;
        let lost =
            self.processes.iter().filter(|it| !it.is_witness() && (it.is_suspect || has_twin(it.member)));
        lost.fold(0u8, |set, process| set | 1 << process.member).count_ones()
    }
}

impl Witnesses {
    pub(super) fn take(&self, before: &State, action: Action) -> Option<State> {
        match action {
            Action::Commit(entry) => self.commit(before, entry),
            Action::BeginRead => {
                require(before.read == Read::NotBegun && before.acknowledged != 0)?;
                let mut state = State { read: Read::Begun(before.acknowledged), ..before.clone() };
                state.begin_collection(None);
                state.collections.last_mut()?.has_majority = self.has_bug(Bug::HeadReadCollectsNothing);
                Some(state)
            }
            Action::AnswerRead => self.answer_read(before),
            Action::Process { process, applied, step } => {
                let mut state = before.clone();
                if applied > state.processes[process].applied {
                    state.process(process).apply_through(
                        applied,
                        &before.log,
                        &self.logs,
                        self.has(Flaw::ClosesPassHeads),
                    );
                }
                self.step(&mut state, process, step)?;
                Some(state)
            }
        }
    }

    fn commit(&self, before: &State, entry: Entry) -> Option<State> {
        let log = self.logs.commit(&before.log, entry)?;
        let mut state = State { log: log.clone(), ..before.clone() };
        let close = Some(log.state.closure().id());
        if entry == Entry::Close && state.collections.iter().all(|it| it.close != close) {
            state.begin_collection(close);
        }
        // Nothing can take an anchor out of the chain again, so what was said of it no longer matters.
        state.acknowledged &= !log.chained;
        members(log.chained).for_each(|anchor| state.testimonies[anchor] = Answers::default());
        state.collections.iter_mut().for_each(|it| it.anchors &= !log.chained);
        Some(state)
    }

    /// A leader's rounds end in order, so it reads the head only after the entry with the witnesses' anchors.
    fn answer_read(&self, before: &State) -> Option<State> {
        let Read::Begun(acknowledged) = before.read else { return None };
        let collection = before.collections.iter().find(|it| it.close.is_none() && it.has_majority)?;
        let anchors = if self.has(Flaw::ReadPassesItsEntry) { 0 } else { collection.anchors };
        let mut state =
            self.commit(before, Entry::Collected(None, anchors)).unwrap_or_else(|| before.clone());
        state.read = Read::Answered { missed: acknowledged & !state.log.chained };
        state.collections.retain(|it| it.close.is_some());
        Some(state)
    }

    fn step(&self, state: &mut State, me: usize, step: Step) -> Option<()> {
        match step {
            Step::Hear { anchor } => self.hear(state, me, anchor),
            Step::Sync => {
                self.sync(state, me);
                Some(())
            }
            Step::Confirm => self.confirm(state, me),
            Step::Collect { collection } => self.collect(state, me, collection),
            Step::Probe { peer } => {
                let [asker, peer] = state.processes.get_disjoint_mut([me, peer]).ok()?.map(Arc::make_mut);
                asker.probe(peer)
            }
            Step::HandOver { to } => self.hand_over(state, me, to),
            Step::Fail(fault) => self.fail(state, me, fault),
        }
    }

    fn hear(&self, state: &mut State, me: usize, anchor: usize) -> Option<()> {
        let undecided = !(state.acknowledged | state.log.chained);
        let process = state.process(me);
        let heard = process.witness.hear(
            crate::owner(),
            &self.logs.anchor(anchor),
            Load::default(),
            LedgerTime::ZERO,
        );
        let owed = u8::from(heard.is_witnessed) << anchor & undecided;
        require(heard.is_new || owed != 0)?;
        process.owed |= owed;
        if self.has_bug(Bug::WitnessAnswersBeforeSync) {
            self.testify(state, me);
        } else if !self.can_interrupt_sync(state) {
            self.sync(state, me);
        }
        Some(())
    }

    /// Whether a power cut, or the start that follows it, can still come between hearing and syncing.
    fn can_interrupt_sync(&self, state: &State) -> bool {
        let is_quiet = state.starts == self.bounds.starts && state.processes.iter().all(|it| it.is_witness());
        self.bounds.faults.contains(&Fault::PowerCut) && !is_quiet
    }

    fn sync(&self, state: &mut State, me: usize) {
        let process = state.process(me);
        process.synced = process.kept(&self.logs);
        self.testify(state, me);
    }

    fn testify(&self, state: &mut State, me: usize) {
        let process = state.process(me);
        let (owed, answer) = (mem::take(&mut process.owed), process.answer());
        for anchor in members(owed & !(state.acknowledged | state.log.chained)) {
            if state.testimonies[anchor].add(answer, self.bounds.members) {
                state.acknowledged |= self.logs.up_to(1 << anchor) & !state.log.chained;
            }
        }
    }

    fn confirm(&self, state: &mut State, me: usize) -> Option<()> {
        let process = &state.processes[me];
        require(process.witness.is_open(self.logs.tenant(), self.logs.creation.generation()))?;
        state.is_confirmed |= state.confirmations.add(process.answer(), self.bounds.members);
        Some(())
    }

    fn collect(&self, state: &mut State, me: usize, collection: usize) -> Option<()> {
        let (collection, process) =
            (&mut state.collections[collection], Arc::make_mut(&mut state.processes[me]));
        let tenants = BTreeSet::from([self.logs.tenant()]);
        let close = collection.close.filter(|_| !self.has(Flaw::StaysOpenUntilApplied));
        let request = match close {
            Some(close) => {
                keelbox_ledger::Collection { close: Some((close, tenants)), tenants: BTreeSet::new() }
            }
            None => keelbox_ledger::Collection { close: None, tenants },
        };
        let anchors = process.witness.collect(&request).anchors;
        collection.anchors |= self.logs.set_of(&anchors.records()) & !state.log.chained;
        collection.has_majority = collection.answers.add(process.answer(), self.bounds.members)
            || self.has_bug(Bug::OneWitnessCloses);
        Some(())
    }

    /// After the last peer's anchors, the start reads the index at once. A later one would only make it apply more.
    fn hand_over(&self, state: &mut State, me: usize, to: usize) -> Option<()> {
        let (giver, log) = (state.processes[me].clone(), state.log.clone());
        let taker = state.process(to);
        require(giver.knows(taker) && taker.knows(&giver))?;
        if !self.has_bug(Bug::StartTakesNoAnchors) {
            for (anchor, load) in giver.witness.kept() {
                taker.witness.inherit(&anchor, load);
            }
        }
        taker.to_take_over &= !(1 << giver.member);
        if taker.is_witness() {
            if !self.has_bug(Bug::StartForgetsCloses) {
                taker.apply_through(log.last_change(), &log, &self.logs, false);
            }
            taker.is_suspect = false;
        }
        taker.synced = taker.kept(&self.logs);
        Some(())
    }

    fn fail(&self, state: &mut State, me: usize, fault: Fault) -> Option<()> {
        let (old, size) = (&state.processes[me], self.bounds.members);
        let synced = match fault {
            Fault::PowerCut if self.has(Flaw::ReplayTakesDeclined) => old.synced | self.logs.held_back(),
            Fault::PowerCut => old.synced,
            Fault::OldDisk => 1,
            Fault::EmptyDisk | Fault::Twin => 0,
        };
        let mut new = Process::start(old.member, size, size + state.starts, synced, &self.logs);
        new.is_suspect = old.is_suspect || fault != Fault::PowerCut;
        state.starts += 1;
        if fault == Fault::Twin {
            state.processes.push(new.into());
        } else {
            state.processes[me] = new.into();
        }
        require(state.lost_members() as usize <= size / 2 || self.has(Flaw::AnyDisksAreLost))
    }
}
