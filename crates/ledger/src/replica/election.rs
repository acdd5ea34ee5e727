//! When to campaign, and who should lead. No I/O. Nothing here decides safety.
//!
//! Silence is counted in ticks that this process really ran, so a replica that was itself stalled does not
//! blame the leader. A campaign begins with a pre-vote, so one replica's mistake deposes nobody.

use std::time::Duration;

use keelbox_seal::LedgerLayout;

use crate::protocol::Term;

pub(super) const TICK: Duration = Duration::from_millis(20);
pub(super) const HEARTBEAT: Duration = Duration::from_millis(20);
/// openraft helps no candidate for this long after it has heard from its leader, unless the watchdog says so.
pub(super) const LOYALTY: Duration = Duration::from_millis(120);
/// The silence that starts a campaign is twice the longest that a leader has lately come back from, within these.
const PATIENCE: (Duration, Duration) = (HEARTBEAT.saturating_mul(4), Duration::from_millis(300));
/// What each place in the order of candidates adds, so that two seldom campaign at once.
const STAGGER: Duration = Duration::from_millis(40);
/// The pause between pre-votes.
pub(super) const RETRY: Duration = Duration::from_millis(60);
/// Silences and terms are remembered for this long. Each term after the first two multiplies the patience.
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
}

/// A candidate that has asked this replica.
#[derive(Clone, Copy)]
pub(super) enum Candidate {
    /// Its log is as long as this one's, so this one stands back.
    Helped,
    /// Its log is shorter, so this one goes out of turn. It has cast this vote, unless it only asked for a pre-vote.
    Shorter(Option<Term>),
}

pub(super) struct Watchdog {
    me: usize,
    members: usize,
    /// The member that is first in the order of candidates.
    favourite: usize,
    /// `None` until the first tick.
    seen: Option<Seen>,
    now: Duration,
    quiet: Duration,
    /// The leader has been heard in this term.
    was_led: bool,
    /// The silence at which the leader was found dead.
    dead_at: Option<Duration>,
    /// When it last campaigned or stood back.
    tried: Option<Duration>,
    /// It need not wait its turn while its vote is no higher than this.
    outranks: Option<Term>,
    /// When each recent term began.
    terms: Vec<Duration>,
    /// The longest recent silence that a leader came back from, and when.
    longest: (Duration, Duration),
}

impl Watchdog {
    pub fn new(me: usize, members: usize, favourite: usize) -> Self {
        let (seen, now, quiet, was_led, dead_at, tried, outranks, terms, longest) = Default::default();
        Self { me, members, favourite, seen, now, quiet, was_led, dead_at, tried, outranks, terms, longest }
    }

    pub fn tick(&mut self, seen: Seen) {
        self.now += TICK;
        self.quiet += TICK;
        let voted = self.seen.replace(seen).is_some_and(|earlier| earlier.vote != seen.vote);
        if voted {
            self.terms.push(self.now);
            self.was_led = false;
        }
        self.terms.retain(|&began| self.now - began < MEMORY);
        if seen.led && self.was_led && (self.quiet >= self.longest.0 || self.now - self.longest.1 >= MEMORY) {
            self.longest = (self.quiet, self.now);
        }
        self.outranks.take_if(|outranked| seen.led || seen.vote > *outranked);
        if voted || seen.led {
            (self.quiet, self.was_led, self.dead_at, self.tried) = (Duration::ZERO, seen.led, None, None);
        }
    }

    /// The holder of `vote` has closed its link and answers no call, which is how a killed process looks.
    pub fn found_dead(&mut self, vote: Term) {
        if self.seen.is_some_and(|seen| seen.vote == vote) {
            self.dead_at.get_or_insert(self.quiet);
        }
    }

    /// Whether it would help a candidate.
    pub fn doubts_leader(&self) -> bool {
        self.dead_at.is_some()
            || !self.seen.is_some_and(|seen| seen.elected)
            || self.quiet >= self.patience() * 3 / 4
    }

    pub fn asked_by(&mut self, candidate: Candidate) {
        let is_candidate = |seen: &Seen| !seen.elected && usize::from(seen.vote.member) == self.me;
        match candidate {
            // Only once, since a candidate that hears nobody would ask for ever.
            Candidate::Helped => self.tried = self.tried.or(Some(self.now)),
            Candidate::Shorter(None) => {
                self.outranks = self.outranks.max(self.seen.filter(|it| !is_candidate(it)).map(|it| it.vote));
            }
            Candidate::Shorter(vote) => self.outranks = self.outranks.max(vote),
        }
    }

    /// Whether to campaign now.
    pub fn campaigns(&mut self) -> bool {
        let turn = self.dead_at.unwrap_or(self.patience()) + STAGGER * self.place();
        let is_due = (self.quiet >= turn || self.outranks.is_some() && self.doubts_leader())
            && self.tried.is_none_or(|tried| self.now - tried >= RETRY);
        if is_due {
            self.tried = Some(self.now);
        }
        is_due
    }

    fn patience(&self) -> Duration {
        let strain = self.terms.len().saturating_sub(1).clamp(1, MAX_PATIENCE_FACTOR) as u32;
        // A candidate needs a few syncs before it is heard as a leader.
        let is_electing = !self.was_led && !self.terms.is_empty();
        strain * if is_electing { PATIENCE.1 } else { (self.longest.0 * 2).clamp(PATIENCE.0, PATIENCE.1) }
    }

    /// How many members come before this one, leaving out a leader that has gone silent.
    fn place(&self) -> u32 {
        let leader = self.seen.filter(|seen| seen.elected).map(|seen| usize::from(seen.vote.member));
        let order = (self.favourite..).map(|member| member % self.members);
        order.take_while(|&member| member != self.me).filter(|&member| Some(member) != leader).count() as u32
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
        Seen { vote: Term { number, member: 0 }, elected: true, led: true }
    }

    fn follower(me: usize) -> Watchdog {
        let mut watchdog = Watchdog::new(me, 3, 0);
        follow(&mut watchdog, 1, TICK);
        watchdog
    }

    fn follow(watchdog: &mut Watchdog, term: u64, time: Duration) {
        for _ in 0..time.div_duration_f64(TICK).round() as u32 {
            watchdog.tick(following(term));
            assert!(!watchdog.doubts_leader() && !watchdog.campaigns());
        }
    }

    fn time_to_campaign(watchdog: &mut Watchdog) -> Duration {
        let (silent, mut waited) = (Seen { led: false, ..watchdog.seen.unwrap() }, Duration::ZERO);
        while !watchdog.campaigns() {
            watchdog.tick(silent);
            waited += TICK;
        }
        waited
    }

    #[test]
    fn a_dead_leader_is_not_waited_for_and_the_second_candidate_goes_later() {
        for (me, later) in [(1, Duration::ZERO), (2, STAGGER)] {
            let mut watchdog = follower(me);
            watchdog.found_dead(following(0).vote);
            assert_eq!(time_to_campaign(&mut watchdog), PATIENCE.0 + later);
            let mut watchdog = follower(me);
            watchdog.found_dead(following(1).vote);
            assert_eq!(time_to_campaign(&mut watchdog), later);
        }
    }

    #[test]
    fn it_stands_back_for_a_log_as_long_as_its_own_and_goes_ahead_of_a_shorter_one() {
        for (candidate, wait) in [(Candidate::Helped, RETRY), (Candidate::Shorter(None), Duration::ZERO)] {
            let mut watchdog = follower(2);
            watchdog.found_dead(following(1).vote);
            watchdog.asked_by(candidate);
            assert_eq!(time_to_campaign(&mut watchdog), wait);
        }
        let (mut watchdog, rival) = (follower(1), Term { number: 2, member: 2 });
        watchdog.asked_by(Candidate::Shorter(Some(rival)));
        assert!(!watchdog.campaigns(), "its leader is well");
        watchdog.tick(Seen { vote: rival, elected: false, led: false });
        assert!(watchdog.campaigns());
    }

    #[test]
    fn a_leader_that_came_back_is_given_twice_as_long_for_a_while() {
        let mut watchdog = follower(1);
        assert_eq!(time_to_campaign(&mut watchdog), PATIENCE.0);
        follow(&mut watchdog, 1, MEMORY / 2);
        assert_eq!(time_to_campaign(&mut watchdog), (PATIENCE.0 + TICK) * 2);
        follow(&mut watchdog, 1, MEMORY + TICK);
        assert_eq!(time_to_campaign(&mut watchdog), PATIENCE.0);
    }

    #[test]
    fn elections_in_quick_succession_make_it_patient_for_a_while() {
        for (calm, factor) in [(Duration::ZERO, 3), (MEMORY, 1)] {
            let mut watchdog = follower(1);
            (2..=5).for_each(|term| follow(&mut watchdog, term, TICK));
            follow(&mut watchdog, 5, calm);
            assert_eq!(time_to_campaign(&mut watchdog), PATIENCE.0 * factor);
        }
    }

    #[test]
    fn favourites_are_spread_even_if_every_group_lists_the_same_members() {
        let layout =
            LedgerLayout { replicas: Vec::new(), groups: vec![["a", "b", "c"].map(String::from).into(); 4] };
        assert_eq!([0, 1, 2, 3].map(|group| favourite(&layout, group)), [0, 1, 2, 0]);
    }
}
