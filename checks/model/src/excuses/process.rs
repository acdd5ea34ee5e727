//! One start of one replica, and its disk.

use keelbox_ledger::{Position, Recovery, Report, Standings, StartId, Timeline, View};
use keelbox_ledger_client::{
    Starts,
    protocol::{Members, Term},
};

use super::witness::Answers;

/// A generation's newest anchor. It has the cargo of the slots after its word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Row {
    pub generation: u8,
    pub slot: u8,
    pub word: u8,
}

impl Row {
    /// An earlier generation has ended once there is an anchor of a later one.
    pub fn with(self, other: Self) -> Self {
        match self.generation == other.generation {
            true => Self { slot: self.slot.max(other.slot), word: self.word.max(other.word), ..self },
            false => std::cmp::max_by_key(self, other, |it| it.generation),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Write {
    Blank,
    Row(Row),
    Close,
    /// With the row that was collected.
    Fence(Row),
    /// It was written in another history.
    Foreign,
}

pub(super) type Entry = (Term, Write);

/// The head that these entries leave, and whether its generation is closed.
pub(super) fn head_after(entries: &[Entry]) -> (Row, bool) {
    entries.iter().fold((Row::default(), false), |(head, is_closed), (_, write)| match *write {
        Write::Row(row) if row.generation == head.generation => (head.with(row), is_closed),
        Write::Close => (head, true),
        Write::Fence(_) => (Row { generation: head.generation + 1, ..Row::default() }, false),
        _ => (head, is_closed),
    })
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    pub vote: Term,
    /// Index 0 is the group's formatting, and is left out.
    pub log: Vec<Entry>,
    /// How many of the entries it has applied.
    pub committed: usize,
    /// Its row, while that is ahead of what it has applied.
    pub kept: Option<Row>,
    pub standings: Standings,
    pub is_lost: bool,
}

impl Disk {
    pub fn formatted() -> Self {
        Self::default()
    }

    pub fn empty() -> Self {
        Self { is_lost: true, ..Self::default() }
    }

    pub fn last(&self) -> Option<Position> {
        let term = self.log.last().map_or(Term::default(), |(term, _)| *term);
        Some(Position { term, index: self.log.len() as u64 })
    }

    pub fn applied(&self) -> (Row, bool) {
        head_after(&self.log[..self.committed])
    }

    /// Also drops what the log has, which is the earliest that the product could.
    pub fn keep(&mut self, row: Option<Row>) {
        let head = self.applied().0;
        self.kept = self.kept.into_iter().chain(row).reduce(Row::with).filter(|&it| head.with(it) != head);
    }

    /// Each history has one author, since its terms tell its own leaders apart.
    fn timeline(&self) -> Timeline {
        let mut timeline = Timeline::default();
        timeline.push(Position::default(), || None);
        for (&(term, write), index) in self.log.iter().zip(1..) {
            timeline.push(Position { term, index }, || Some(StartId([u8::from(write == Write::Foreign); 8])));
        }
        timeline
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// It is in its rounds, or is taking over anchors.
    Starting,
    Follower,
    /// With the members that have voted for it.
    Candidate(Members),
    /// With how many entries each member has ever acknowledged, and what it has collected for the close in its log.
    Leader {
        acknowledged: Vec<usize>,
        answers: Answers,
        collected: Row,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Process {
    pub member: usize,
    pub id: StartId,
    pub disk: Disk,
    pub recovery: Recovery,
    pub role: Role,
    pub to_take_over: Members,
    /// The starts under which it last counted the lost disks, until it has their anchors.
    pub counted: Option<Starts>,
    pub is_witness: bool,
    /// The generation that a leader has told it is closed.
    pub closing: Option<u8>,
    /// What a peer held in the second step of an excusing, until its own vote and log have reached that.
    pub owed: Vec<(usize, View, Term, Option<Position>)>,
    /// Its disk was bad, and it has not caught up since. Only the budget of faults reads this.
    pub is_bad: bool,
}

impl Process {
    /// Its id is its member's own, and the `count` of that member's starts.
    pub fn start(member: usize, members: usize, count: u16, disk: Disk, is_bad: bool) -> Self {
        let id = StartId((u64::from(count) << 8 | member as u64).to_le_bytes());
        let recovery = Recovery::new(member, members, id).with_standings(disk.standings.clone());
        let (to_take_over, counted, is_witness, closing, owed) = Default::default();
        let role = Role::Starting;
        let mut it = Self {
            member,
            id,
            disk,
            recovery,
            role,
            to_take_over,
            counted,
            is_witness,
            closing,
            owed,
            is_bad,
        };
        it.begin_round();
        it
    }

    pub fn count(&self) -> u16 {
        (u64::from_le_bytes(self.id.0) >> 8) as u16
    }

    pub fn report(&self) -> Report {
        let Disk { vote, committed, is_lost, .. } = self.disk;
        let (timeline, committed) = (self.disk.timeline(), committed as u64 + 1);
        self.recovery.report(Report { vote, timeline, committed, is_lost, ..Report::default() })
    }

    pub fn begin_round(&mut self) {
        self.recovery.ask(0, self.report());
    }

    pub fn is_running(&self) -> bool {
        self.role != Role::Starting
    }

    pub fn is_behind(&self) -> bool {
        self.recovery.is_behind(self.disk.last())
    }

    /// Whether a message and its answer pass between the two.
    pub fn talks_to(&self, other: &Self) -> bool {
        self.recovery.knows(other.member, other.id) && other.recovery.knows(self.member, self.id)
    }
}
