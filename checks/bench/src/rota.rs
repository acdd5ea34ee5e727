//! Which tenants are busy, when most are idle.
//!
//! The load falls on a few **seats** of each host, and the tenants of a seat have it in turn. A tenant has no
//! connection until its spell is near. It then connects and writes once, and its load begins a little later.

use std::time::Duration;

/// How long before its spell a tenant is woken.
const LEAD: Duration = Duration::from_millis(500);

/// The tenants that share one seat, by their places in the thread's plan.
pub struct Rota {
    tenants: Vec<usize>,
    spell: Duration,
    /// How far into a spell the load starts, so that the seats do not all change hands together.
    offset: Duration,
    /// How many spells have been woken for, and how many have ended.
    woken: usize,
    ended: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    Wake(usize),
    Rest(usize),
}

impl Rota {
    pub fn new(tenants: Vec<usize>, spell: Duration, seat: usize) -> Self {
        let offset = spell.mul_f64((seat as f64 * 0.618_034).fract());
        Self { tenants, spell, offset, woken: 1, ended: 0 }
    }

    /// The tenant that has the seat `at` that time since the start. It first reports what has changed by then.
    pub fn sitter(&mut self, at: Duration, mut report: impl FnMut(Change)) -> usize {
        let spell_at = |at: Duration| (at + self.offset).div_duration_f64(self.spell) as usize;
        let (now, soon, count) = (spell_at(at), spell_at(at + LEAD), self.tenants.len());
        if count > 1 {
            (self.ended..now.min(self.woken)).for_each(|it| report(Change::Rest(self.tenants[it % count])));
            (self.woken.max(now)..=soon).for_each(|it| report(Change::Wake(self.tenants[it % count])));
            (self.ended, self.woken) = (now, soon + 1);
        }
        self.tenants[now % count]
    }
}

#[test]
fn a_tenant_is_woken_before_its_spell_and_rests_after_it() {
    let (mut rota, mut changes) = (Rota::new(vec![7, 8, 9], Duration::from_secs(2), 0), Vec::new());
    let mut sitter = |ms| rota.sitter(Duration::from_millis(ms), |change| changes.push((ms, change)));
    assert_eq!([0, 1600, 1700, 2100, 6100].map(&mut sitter), [7, 7, 7, 8, 7]);
    let (wake, rest) = (Change::Wake, Change::Rest);
    assert_eq!(changes, [(1600, wake(8)), (2100, rest(7)), (6100, rest(8)), (6100, wake(7))]);
}
