//! When to campaign, and who should lead. No I/O. Nothing here decides safety.
//!
//! Silence is counted in ticks that this process really ran, so a replica that was itself stalled does not
//! blame the leader. A campaign begins with a pre-vote, so one replica's mistake deposes nobody.

use std::time::Duration;

use keelbox_seal::LedgerLayout;

use crate::protocol::Term;

pub(super) const TICK: Duration = Duration::from_millis(20);
pub(super) const HEARTBEAT: Duration = Duration::from_millis(25);
/// A replica helps no candidate for this long after it has heard from its leader.
pub(super) const LOYALTY: Duration = Duration::from_millis(120);
/// The silence that starts a campaign if the leader's link has closed, which is how a killed process looks.
const AFTER_HANG_UP: Duration = LOYALTY.saturating_add(TICK);
/// The silence that starts a campaign if the link is still open: the leader may only be short of a processor.
const AFTER_SILENCE: Duration = Duration::from_millis(300);
/// What each place in the order of candidates adds, so that two seldom campaign at once.
const STAGGER: Duration = Duration::from_millis(40);
/// The pause between pre-votes.
const RETRY: Duration = Duration::from_millis(100);
/// Each term that began within this time, after the first two, makes a replica wait that much longer again.
const MEMORY: Duration = Duration::from_secs(10);
const MAX_PATIENCE_FACTOR: usize = 10;

/// What a replica saw during one tick.
#[derive(Clone, Copy, Default)]
pub(super) struct Seen {
    pub vote: Term,
    /// The vote's holder is known to have won.
    pub elected: bool,
    /// It leads, or has heard from its leader.
    pub led: bool,
    pub hung_up: bool,
}

pub(super) struct Watchdog {
    me: usize,
    members: usize,
    /// The member that is first in the order of candidates.
    favourite: usize,
    vote: Option<Term>,
    now: Duration,
    quiet: Duration,
    hung_up: bool,
    tried: Option<Duration>,
    /// When each recent term began.
    terms: Vec<Duration>,
}

impl Watchdog {
    pub fn new(me: usize, members: usize, favourite: usize) -> Self {
        let (now, quiet) = Default::default();
        // There is no link from a leader yet.
        Self { me, members, favourite, vote: None, now, quiet, hung_up: true, tried: None, terms: Vec::new() }
    }

    /// Returns whether to campaign now.
    pub fn tick(&mut self, seen: Seen) -> bool {
        self.now += TICK;
        self.quiet += TICK;
        let voted = self.vote.replace(seen.vote).is_some_and(|earlier| earlier != seen.vote);
        if voted {
            self.terms.push(self.now);
        }
        self.terms.retain(|&began| self.now - began < MEMORY);
        if voted || seen.led {
            (self.quiet, self.hung_up, self.tried) = (Duration::ZERO, false, None);
        }
        // An old leader's links close during an election too, and that says nothing of the candidate.
        self.hung_up |= seen.hung_up && seen.elected;
        let strain = self.terms.len().saturating_sub(1).clamp(1, MAX_PATIENCE_FACTOR) as u32;
        let patience = if self.hung_up { AFTER_HANG_UP } else { AFTER_SILENCE * strain };
        let due = self.quiet >= patience + STAGGER * self.place(seen)
            && self.tried.is_none_or(|tried| self.now - tried >= RETRY);
        if due {
            self.tried = Some(self.now);
        }
        due
    }

    /// How many members come before this one, leaving out a leader that has gone silent.
    fn place(&self, seen: Seen) -> u32 {
        let order = (self.favourite..).map(|member| member % self.members);
        let before = order.take_while(|&member| member != self.me);
        before.filter(|&member| !seen.elected || member != usize::from(seen.vote.member)).count() as u32
    }
}

/// The position of the member that should lead `group`, so that each process leads as few groups as it can.
pub(super) fn favourite(layout: &LedgerLayout, group: usize) -> usize {
    let (mut leaders, mut chosen) = (Vec::new(), 0);
    for members in &layout.groups[..=group] {
        let led = |&member: &usize| leaders.iter().filter(|&&leader| leader == &members[member]).count();
        chosen = (0..members.len()).min_by_key(led).expect("a group has members");
        leaders.push(&members[chosen]);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn following(number: u64) -> Seen {
        Seen { vote: Term { number, member: 0 }, elected: true, led: true, hung_up: false }
    }

    fn time_to_campaign(watchdog: &mut Watchdog, last: Seen) -> Duration {
        assert!(!watchdog.tick(last));
        let silent = Seen { led: false, hung_up: false, ..last };
        TICK * (1..).find(|_| watchdog.tick(silent)).unwrap()
    }

    #[test]
    fn a_closed_link_shortens_the_wait_and_the_second_candidate_goes_later() {
        let killed = Seen { hung_up: true, ..following(1) };
        assert_eq!(time_to_campaign(&mut Watchdog::new(1, 3, 0), killed), AFTER_HANG_UP);
        assert_eq!(time_to_campaign(&mut Watchdog::new(1, 3, 0), following(1)), AFTER_SILENCE);
        assert_eq!(time_to_campaign(&mut Watchdog::new(2, 3, 0), following(1)), AFTER_SILENCE + STAGGER);
    }

    #[test]
    fn elections_in_quick_succession_make_it_patient_for_a_while() {
        let mut watchdog = Watchdog::new(1, 3, 0);
        (1..5).for_each(|number| assert!(!watchdog.tick(following(number))));
        assert_eq!(time_to_campaign(&mut watchdog, following(5)), AFTER_SILENCE * 3);
        (0..MEMORY.div_duration_f64(TICK) as u32).for_each(|_| assert!(!watchdog.tick(following(5))));
        assert_eq!(time_to_campaign(&mut watchdog, following(5)), AFTER_SILENCE);
    }

    #[test]
    fn favourites_are_spread_even_if_every_group_lists_the_same_members() {
        let layout =
            LedgerLayout { replicas: Vec::new(), groups: vec![["a", "b", "c"].map(String::from).into(); 4] };
        assert_eq!([0, 1, 2, 3].map(|group| favourite(&layout, group)), [0, 1, 2, 0]);
    }
}
