//! What each action does. `None` means that it is not possible.

use super::{
    Action, Early, Flaw,
    state::{
        CLIENT_WRITE, Cover, DB_HOLDS, Frame, Kind, Owner, Position, Run, STALE, State, TWIN, WEB, fact,
        within,
    },
};
use crate::require;

fn count(used: &mut u8, most: u8) -> Option<()> {
    require(*used < most).map(|()| *used += 1)
}

impl Early {
    pub(super) fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let now = state.generation;
        match action {
            Action::Does(run, kind @ (Kind::Get | Kind::GetExpiring)) => self.read(state, run, kind)?,
            Action::Does(run, kind) => self.issue(state, run, kind)?,
            // The moment of expiry matters only to a read, so it comes just before one, or while one is uncovered.
            Action::ReadsExpiredKey(run) => {
                require(!std::mem::replace(&mut state.has_expired, true))?;
                self.read(state, run, Kind::GetExpiring)?
            }
            Action::Expires => {
                require(
                    state.owners[now].has_deadline || state.runs.iter().any(|run| run.position.assumed_time),
                )?;
                state.has_expired = true;
            }
            Action::Handles(run, frame) => {
                require(self.may_handle(state, run, frame))?;
                self.handle(state, run, frame, false);
            }
            Action::LosesAnswer(run, frame) => {
                require(
                    state.runs[run].frames[frame].kind == Kind::Incr && self.may_handle(state, run, frame),
                )?;
                count(&mut state.faults, self.faults)?;
                self.handle(state, run, frame, true);
            }
            Action::RefusesChange(run, frame) => {
                require(
                    state.runs[run].frames[frame].kind == Kind::Change && self.may_handle(state, run, frame),
                )?;
                count(&mut state.faults, self.faults)?;
                state.runs[run].frames[frame].is_refused = true;
            }
            Action::HearsCovered(index) => {
                require(is_connected(state, index))?;
                let at = state.runs[index].at;
                let covered = state.runs[index]
                    .positions()
                    .filter(|it| it.generation == at && it.cover == Cover::Covered);
                covered.for_each(|position| *position = Position::default());
            }
            Action::Slides(run) => require(!state.runs[run].is_cut).map(|()| state.runs[run].at = now)?,
            Action::Dials(index) => {
                let run = &mut state.runs[index];
                require(run.at != now || run.is_cut || run.frames.iter().any(|frame| frame.is_refused))?;
                (run.at, run.is_cut) = (now, false);
                for frame in 0..run.frames.len() {
                    run.frames[frame].is_refused = false;
                    // It is answered UNKNOWN. Changes and bytes go again.
                    if run.frames[frame].kind == Kind::Incr && !self.has(Flaw::ResendCommands) {
                        run.finish(frame);
                    }
                }
                self.settle(state, index);
            }
            Action::Anchors(generation) => {
                require(generation == now).map(|()| _ = ask_ledger(state, now, true))?
            }
            Action::Confirms(generation) => {
                require(generation == now || self.has(Flaw::NoConfirmation))?;
                ask_ledger(state, generation, false);
            }
            Action::ClientWrites(generation) => {
                require(!std::mem::replace(&mut state.client_wrote, true))?;
                count(&mut state.steps, self.steps)?;
                state.owners[generation].memory.write_record(CLIENT_WRITE, 0);
            }
            Action::Fence => self.fence(state)?,
            Action::Move => {
                require(state.owners[now].is_alive && ask_ledger(state, now, true))?;
                state.owners[now] = Owner { left_mark: true, ..Owner::default() };
                self.fence(state)?;
            }
            Action::TakesMoveBack => {
                require(state.owners[now].is_alive && ask_ledger(state, now, true))?;
                state.owners[now].left_mark = self.has(Flaw::MarkOutlivesPause);
            }
            Action::TwinOpens => {
                require(state.owners[now].is_alive && !std::mem::replace(&mut state.twin_asked, true))?;
                count(&mut state.faults, self.faults)?;
                state.owners[now].memory.has &= !DB_HOLDS;
            }
            Action::TwinStarts => {
                require(
                    state.anchored.is_current(TWIN) && !std::mem::replace(&mut state.twin_started, true),
                )?;
                state.runs[TWIN] =
                    Run { is_alive: true, at: now, taint: state.anchored.volume_taint, ..Run::default() };
            }
        }
        Some(())
    }

    fn fence(&self, state: &mut State) -> Option<()> {
        count(&mut state.faults, self.faults)?;
        state.generation += 1;
        let (memory, heard_expiry) = (state.anchored, state.has_expired);
        *state.owners.get_mut(state.generation)? =
            Owner { is_alive: true, memory, heard_expiry, ..Owner::default() };
        Some(())
    }

    fn issue(&self, state: &mut State, index: usize, kind: Kind) -> Option<()> {
        count(&mut state.steps, self.steps)?;
        let taint = state.taint_of(index);
        let run = &mut state.runs[index];
        if kind == Kind::Change {
            let change = fact(index, run.frames.len());
            run.taint |= change;
            state.twin_changes |= if index == TWIN { change } else { 0 };
        }
        run.frames.push(Frame { kind, taint, after: run.position, ..Frame::default() });
        Some(())
    }

    /// A read tells nobody anything, so one that is delayed is the same as one that is sent later.
    fn read(&self, state: &mut State, index: usize, kind: Kind) -> Option<()> {
        let is_current = state.owners[state.runs[index].at].memory.is_current(index);
        require(is_connected(state, index) && (is_current || self.has(Flaw::NoSessionCheck)))?;
        self.issue(state, index, kind)?;
        self.handle(state, index, state.runs[index].frames.len() - 1, false);
        state.runs[index].frames.pop();
        Some(())
    }

    /// Whether a later generation can tell from the chain that the position was covered.
    fn chain_covers(&self, state: &State, position: &Position) -> bool {
        let is_marked = state.owners[position.generation].left_mark && !self.has(Flaw::NoMark);
        is_marked || self.has(Flaw::VersionIsEnough) && within(position.saw, state.anchored.has)
    }

    fn may_handle(&self, state: &State, index: usize, at: usize) -> bool {
        let (run, frame) = (&state.runs[index], &state.runs[index].frames[at]);
        let (memory, is_change) = (&state.owners[run.at].memory, frame.kind == Kind::Change);
        let skipped =
            (0..at).filter(|&it| self.has(Flaw::OrderIsEnough) && !is_change && run.frames[it].is_refused);
        let is_ready = match frame.kind {
            Kind::Change => !frame.is_refused && memory.has & fact(index, at) == 0,
            Kind::BytesTo(to) => {
                let (peer, earlier) = (&state.runs[to], &run.frames[..at]);
                peer.is_alive
                    && !peer.is_cut
                    && peer.at == run.at
                    && earlier.iter().all(|it| it.kind != frame.kind)
            }
            _ => true,
        };
        let has_position = frame.after.is_clear()
            || frame.after.generation == run.at
            || self.has(Flaw::OnlyRunChecksGeneration)
            || self.chain_covers(state, &frame.after);
        is_ready
            && has_position
            && is_connected(state, index)
            && !frame.is_done
            && within(
                run.changes_before(index, at),
                skipped.fold(memory.has, |all, it| all | fact(index, it)),
            )
            && (memory.is_current(index) || self.has(Flaw::NoSessionCheck) && !is_change)
    }

    fn handle(&self, state: &mut State, index: usize, at: usize, is_lost: bool) {
        let (frame, generation) = (state.runs[index].frames[at], state.runs[index].at);
        let (owner, own) = (&mut state.owners[generation], fact(index, at));
        let is_bound = frame.after.cover == Cover::Open && frame.after.assumed_time
            || frame.after.cover == Cover::Replaced;
        let binds_all = !self.has(Flaw::DeadlineOnChanges) && !self.has(Flaw::DeadlineOnRun);
        let (mut to, mut assumed_time) = (index, false);
        let mut taint;
        let mut saw = state.runs[index].changes_before(index, at);
        match frame.kind {
            Kind::Change => {
                owner.has_deadline |= is_bound;
                owner.memory.volume_taint |= if index == WEB { 0 } else { frame.taint | own };
                return owner.memory.write(own, frame.taint);
            }
            Kind::Get | Kind::Incr => {
                taint = if within(state.anchored.record, owner.memory.record) { 0 } else { STALE };
                if frame.kind == Kind::Incr {
                    state.ran_twice |= owner.memory.has & own != 0;
                    owner.has_deadline |= is_bound && !self.has(Flaw::DeadlineOnChanges);
                    owner.memory.write_record(own, frame.taint);
                }
                (taint, saw) = (taint | owner.memory.record_taint, saw | owner.memory.record);
            }
            Kind::GetExpiring => {
                assumed_time = !owner.heard_expiry;
                taint = if assumed_time && state.has_expired { STALE } else { 0 };
                owner.has_deadline |= assumed_time && binds_all;
            }
            Kind::BytesTo(peer) => (to, taint) = (peer, frame.taint),
        }
        if !self.has(Flaw::CoveredByItsKeys) {
            saw = owner.memory.has & !DB_HOLDS;
        }
        if !(is_lost && self.has(Flaw::ResendCommands)) {
            state.runs[index].finish(at);
        }
        state.runs[index].is_cut |= is_lost;
        if is_lost || !self.has(Flaw::PositionLacksGeneration) && !self.settle(state, to) {
            return;
        }
        let Run { taint: heard, position, .. } = &mut state.runs[to];
        *heard |= taint;
        if position.cover == Cover::Replaced {
            return;
        } else if (position.cover, position.generation) != (Cover::Open, generation) {
            *position = Position { cover: Cover::Open, generation, ..Position::default() };
        }
        position.saw |= saw;
        position.assumed_time |= assumed_time && !binds_all;
    }

    /// The run finds which generation it is talking to, and says whether it lives.
    fn settle(&self, state: &mut State, index: usize) -> bool {
        let (mut run, mut lives) = (state.runs[index].clone(), true);
        let at = run.at;
        for position in run.positions().filter(|it| !it.is_clear() && it.generation != at) {
            let is_covered = self.chain_covers(state, position);
            state.move_ended_run |= !is_covered && state.owners[position.generation].left_mark;
            (lives, *position) = (lives && is_covered, Position::default());
        }
        state.runs[index] = if lives { run } else { Run::default() };
        lives
    }
}

fn is_connected(state: &State, run: usize) -> bool {
    state.owners[state.runs[run].at].is_alive && !state.runs[run].is_cut
}

/// An anchor of all that is in memory, or a confirmation. It says whether the generation goes on.
fn ask_ledger(state: &mut State, generation: usize, is_anchor: bool) -> bool {
    let (owner, has_expired) = (&mut state.owners[generation], state.has_expired);
    if owner.has_deadline && has_expired {
        *owner = Owner::default();
        return false;
    }
    (owner.has_deadline, owner.heard_expiry) = (false, has_expired);
    if is_anchor {
        state.anchored = owner.memory;
    }
    let anchored = state.anchored.has;
    for (index, run) in state.runs.iter_mut().enumerate() {
        for position in run.positions().filter(|it| it.generation == generation && it.cover == Cover::Open) {
            if position.assumed_time && has_expired {
                position.cover = Cover::Replaced;
            } else if within(position.saw, anchored) {
                (position.cover, position.saw) = (Cover::Covered, 0);
            }
        }
        for at in 0..run.frames.len() {
            if run.frames[at].kind == Kind::Change && anchored & fact(index, at) != 0 {
                run.finish(at);
            }
        }
    }
    true
}
