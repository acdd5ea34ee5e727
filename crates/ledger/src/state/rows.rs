//! How the state takes the witnesses' rows, and the cargo that it keeps with each head.
//!
//! A fence inherits the head's cargo, since the version that it carries may be on no other disk than its own host's. Only
//! the next anchor or a tombstone drops that, and never a word. No cargo enters the history.

use keelbox_chain::{Record, TenantId};
use keelbox_machine::{
    PREFETCHED,
    planted::{self, Bug},
    prefetch,
};

use super::{Change, State, Terms};
use crate::{
    Cargo,
    protocol::{CloseId, Laden, Tier},
};

impl State {
    pub fn cargo(&self, tenant: TenantId) -> Cargo {
        self.stored.cargo.get(&tenant).cloned().unwrap_or_default()
    }

    /// Whether `anchor` holds its slot already, or never can.
    fn has_settled(&self, anchor: &Record) -> bool {
        self.chain(anchor.tenant()).is_some_and(|chain| chain.has_settled(anchor))
    }

    /// The head's anchor, if this row's word would let some of its cargo go.
    fn relieved_by(&self, row: &Laden) -> Option<&Record> {
        let cargo = self.stored.cargo.get(&row.anchor.tenant())?;
        let last = &self.chain(row.anchor.tenant()).filter(|chain| !chain.barred)?.head.last;
        let is_its_own = last.fence().is_none() && last.generation() == row.anchor.generation();
        (is_its_own && row.word() > cargo.word(last.slot())).then_some(last)
    }

    /// Drops those of `rows` that would change nothing.
    pub fn drop_settled(&self, rows: &mut Vec<Laden>) {
        let each = rows.chunks(PREFETCHED).inspect(|it| self.prefetch(it)).flatten();
        let settled = each.map(|it| self.has_settled(&it.anchor) && self.relieved_by(it).is_none());
        let mut settled = settled.collect::<Vec<_>>().into_iter();
        rows.retain(|_| settled.next() == Some(false));
    }

    /// Each step needs what the one before has fetched.
    fn prefetch(&self, rows: &[Laden]) {
        prefetch(rows, |row| row.anchor.sample());
        let places: Vec<_> = rows.iter().filter_map(|row| self.by_id.get(&row.anchor.tenant())).collect();
        let chains = places.into_iter().map(|&place| &self.stored.chains[place]);
        prefetch(chains.clone(), |chain| chain.open(Tier::Anchors).len() as u64 ^ u64::from(chain.barred));
        prefetch(chains, |chain| chain.head.last.sample());
    }

    /// Appends anchors that may have been acknowledged, so a full disk does not turn them away. Returns whether the heads
    /// have reached them all.
    pub(super) fn take_rows(&mut self, close: Option<CloseId>, rows: &[Laden], terms: Terms) -> bool {
        let mut has_reached = true;
        for rows in rows.chunks(PREFETCHED) {
            self.prefetch(rows);
            for row in rows {
                if planted::is_on(Bug::BarTakesRows)
                    && let Some(&place) = self.by_id.get(&row.anchor.tenant())
                {
                    self.stored.chains[place].barred = false;
                }
                if self.append_with(&row.anchor, &row.cargo, terms).is_err() {
                    self.take_word(row);
                    has_reached &= self.has_settled(&row.anchor);
                }
            }
        }
        if let Some(close) = close.filter(|_| has_reached) {
            self.stored.closure.collected(close);
        }
        has_reached
    }

    /// A word alone moves neither the head nor its time.
    fn take_word(&mut self, row: &Laden) {
        let Some(last) = self.relieved_by(row).cloned() else { return };
        let mut cargo = self.cargo(last.tenant());
        cargo.release(last.slot(), row.word());
        self.set_cargo(&last, cargo);
    }

    /// Gives a head that has just moved from `before` to `last` its cargo. `brought` came with `last`.
    pub(super) fn move_cargo(&mut self, before: Option<Record>, last: &Record, brought: &Cargo) {
        let mut cargo = self.stored.cargo.remove(&last.tenant()).unwrap_or_default();
        if last.fence().is_none() {
            let word = before.filter(|it| it.fence().is_none()).map(|it| cargo.word(it.slot()));
            cargo = brought.clone();
            cargo.release(last.slot(), word.unwrap_or_default());
        } else if self.chain(last.tenant()).is_some_and(|chain| chain.head.is_deleted())
            || planted::is_on(Bug::FenceDropsCargo)
        {
            cargo = Cargo::default();
        }
        self.set_cargo(last, cargo);
    }

    fn set_cargo(&mut self, last: &Record, cargo: Cargo) {
        match cargo.size() {
            0 => self.stored.cargo.remove(&last.tenant()),
            _ => self.stored.cargo.insert(last.tenant(), cargo.clone()),
        };
        self.changes.push(Change::Appended(last.clone(), cargo));
    }
}
