//! How rows pass from an owner to the witnesses, into Raft and back.

use super::{
    Flaw::*,
    Record, Riding,
    state::{Row, State, Witness},
};
use crate::require;

impl Riding {
    /// The one way in which two rows of a generation combine.
    pub(super) fn merge(&self, g: usize, a: Row, b: Row) -> Row {
        let word = a.word.max(b.word);
        Row { anchor: a.anchor.max(b.anchor), word, cargo: (a.cargo | b.cargo) & !self.commits(g, 1, word) }
    }

    /// A claim that the owner may have sent, if it is in time.
    pub(super) fn claim(&self, s: &mut State, (g, anchor): Record, word: u8, from: u8) -> Option<Row> {
        require(anchor <= s.generations[g].sent && word <= s.generations[g].durable)?;
        s.came_in_time |= !s.is_late && self.setting.dated.is_some_and(|(of, k)| of == g && k <= anchor);
        let bulk = self.setting.checkpoint.map_or(0, |it| self.commit(it));
        Some(Row { anchor, word, cargo: self.commits(g, from, anchor) & !bulk })
    }

    pub(super) fn is_late(&self, s: &State, record: Record) -> bool {
        s.is_late && s.dated & self.commit(record) != 0
    }

    /// Raft takes a row.
    pub(super) fn log(&self, s: &mut State, g: usize, row: Row) {
        if g != s.head().0 || s.barred_at.is_some() && self.flaw != BarTakesRows {
            return;
        }
        s.raft = self.merge(g, s.raft, row);
        s.generations[g].landed = s.raft.anchor;
        if s.raft.anchor > 0 || self.flaw == WordDropsInherited && s.raft.word > 0 {
            s.inherited = 0;
        }
        if self.flaw == FilesAreHistory {
            s.logged |= self.commit(s.head());
        }
    }

    pub(super) fn collect(&self, s: &mut State, from: &[usize]) {
        let slot =
            |s: &State, w: usize| s.slot((s.witnesses[w].generation.into(), s.witnesses[w].row.anchor));
        for &w in from {
            let (g, mut row) = (usize::from(s.witnesses[w].generation), s.witnesses[w].row);
            if self.flaw == CollectsNewestCargoOnly {
                row.cargo &= self.commit((g, row.anchor));
            }
            if self.flaw == CollectsOneWitnessesCargo && w != from[0] {
                row.cargo = 0;
            }
            if self.flaw != NewestBySlot || from.iter().all(|&other| slot(s, other) <= slot(s, w)) {
                self.log(s, g, row);
            }
        }
    }

    pub(super) fn close_and_collect(&self, s: &mut State, from: &[usize]) {
        from.iter().for_each(|&w| s.witnesses[w].is_closed = true);
        self.collect(s, from);
    }

    pub(super) fn read_head(&self, s: &mut State, majority: [usize; 2]) {
        if self.flaw != ReadSkipsRiders {
            return self.collect(s, &majority);
        }
        for Witness { generation, row, .. } in majority.map(|w| s.witnesses[w]) {
            self.log(s, generation.into(), Row { anchor: row.anchor.min(row.word), cargo: 0, ..row });
        }
    }

    pub(super) fn catch_up(&self, s: &mut State, w: usize) {
        let mut old = s.witnesses[w];
        if old.generation != s.newest {
            old = Witness { generation: s.newest, files: old.files, ..Witness::default() };
        }
        s.witnesses[w] =
            Witness { row: self.merge(s.head().0, s.raft, old.row), is_closed: s.barred_at.is_some(), ..old };
    }
}
