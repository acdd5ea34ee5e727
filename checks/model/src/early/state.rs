//! What the runs, the owners and the ledger hold.

pub type Facts = u16;

pub const STALE: Facts = 1;
/// The database's session holds its volume. It is no taint, since it does not stay true.
pub const DB_HOLDS: Facts = 2;
pub const CLIENT_WRITE: Facts = 4;
const MAX_STEPS: usize = 4;

pub const WEB: usize = 0;
pub const DB: usize = 1;
pub const TWIN: usize = 2;

pub fn fact(run: usize, frame: usize) -> Facts {
    8 << (run * MAX_STEPS + frame)
}

pub fn within(part: Facts, whole: Facts) -> bool {
    part & !whole == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub has: Facts,
    /// The writes to the record.
    pub record: Facts,
    /// What the record's value, the database's volume, and the whole store were computed from.
    pub record_taint: Facts,
    pub volume_taint: Facts,
    pub taint: Facts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Cover {
    /// There is no position, or the run has heard that it is covered.
    #[default]
    Clear,
    Open,
    Covered,
    /// The gate would have replaced the answer.
    Replaced,
}

/// A run's newest position, which stands for those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Position {
    pub cover: Cover,
    pub generation: usize,
    pub saw: Facts,
    pub assumed_time: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Change,
    Get,
    Incr,
    GetExpiring,
    BytesTo(usize),
}

/// Something that a run has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Frame {
    pub kind: Kind,
    pub taint: Facts,
    pub after: Position,
    pub is_done: bool,
    pub is_refused: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Run {
    pub is_alive: bool,
    /// The generation that its stream leads to.
    pub at: usize,
    pub is_cut: bool,
    pub taint: Facts,
    pub position: Position,
    pub frames: Vec<Frame>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owner {
    pub is_alive: bool,
    pub memory: Store,
    pub has_deadline: bool,
    pub heard_expiry: bool,
    /// Its last commit said that it gave no more early answers.
    pub left_mark: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) runs: [Run; 3],
    pub(super) owners: [Owner; 3],
    /// The ledger's.
    pub(super) generation: usize,
    pub(super) anchored: Store,
    pub(super) has_expired: bool,
    pub(super) twin_changes: Facts,
    pub(super) twin_asked: bool,
    pub(super) twin_started: bool,
    pub(super) client_wrote: bool,
    pub(super) steps: u8,
    pub(super) faults: u8,
    pub(super) ran_twice: bool,
    pub(super) move_ended_run: bool,
}

impl Store {
    pub fn is_current(&self, run: usize) -> bool {
        run == WEB || (self.has & DB_HOLDS != 0) == (run == DB)
    }

    pub fn write(&mut self, fact: Facts, taint: Facts) {
        self.has |= fact;
        self.taint |= taint;
    }

    pub fn write_record(&mut self, fact: Facts, taint: Facts) {
        self.write(fact, taint);
        self.record |= fact;
        self.record_taint |= fact | taint;
    }
}

impl Position {
    pub fn is_clear(&self) -> bool {
        self.cover == Cover::Clear
    }
}

impl Run {
    pub fn changes_before(&self, me: usize, end: usize) -> Facts {
        (0..end).filter(|&at| self.frames[at].kind == Kind::Change).fold(0, |all, at| all | fact(me, at))
    }

    pub fn positions(&mut self) -> impl Iterator<Item = &mut Position> {
        self.frames.iter_mut().map(|frame| &mut frame.after).chain([&mut self.position])
    }

    pub fn finish(&mut self, at: usize) {
        let kind = if self.frames[at].kind == Kind::Change { Kind::Change } else { Kind::Get };
        self.frames[at] = Frame { kind, is_done: true, ..Frame::default() };
    }
}

impl State {
    /// What a program says now rests on this. The database is stale once its twin has anchored a change.
    pub(super) fn taint_of(&self, run: usize) -> Facts {
        self.runs[run].taint | if run == DB && self.anchored.has & self.twin_changes != 0 { STALE } else { 0 }
    }

    /// Forgets what can no longer matter, so that more states are equal: taint that is anchored, and owners that nobody talks to.
    pub(super) fn tidy(&mut self) {
        let open = !(self.anchored.has & !DB_HOLDS);
        for (generation, owner) in self.owners.iter_mut().enumerate().take(self.generation) {
            if !self.runs.iter().any(|run| run.is_alive && run.at == generation) {
                *owner = Owner { left_mark: owner.left_mark, ..Owner::default() };
            }
        }
        for store in self.owners.iter_mut().map(|owner| &mut owner.memory).chain([&mut self.anchored]) {
            for facts in [&mut store.taint, &mut store.record_taint, &mut store.volume_taint] {
                *facts &= open;
            }
        }
        for run in &mut self.runs {
            run.taint &= open;
            run.frames.iter_mut().for_each(|frame| frame.taint &= open);
            run.positions().for_each(|position| position.saw &= open);
        }
    }
}
