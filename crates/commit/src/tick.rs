//! A host's one pace: when it seals, and when it speaks to the ledger and the holders. No I/O. Nothing here decides safety.
//!
//! What a write costs is mostly syncs, packets and wake-ups, and many writes cost as many of those as one does. So a
//! busy host seals all its tenants' commits once a **period**, and an idle one at once.
//!
//! - Riders leave with their tick, in one message to each witness. Their holders have a round trip's time, and so get
//!   several ticks' commits as one **batch**, with one sync and one message to each mirror.
//! - A cell's hosts fall into step. A batch in no hurry **lingers** at each holder, whose own batch then leaves too, so
//!   that one sync there covers the batches of them all.
//! - Any other commit hurries the batch. Its anchor goes with the next riders. If its tick had none, it goes when most of
//!   the batch is durable.
//! - However hurried, batches are **spaced** by the holders' answers, so that only a few are under way on any path.
//!
//! Confirmations go with the next message. The period is the gap that the witnesses ask for, or if nothing rides the time
//! that a batch takes to become durable. Both grow with the load, so more load means larger batches and never more messages.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

/// A slower disk or mirror lengthens the period no further, so that its syncs overlap.
const LONGEST_OWN_PERIOD: Duration = Duration::from_millis(4);
/// A tick seals for the witnesses' gap or half the riders' period, and at least this long. What it has sealed must then be
/// on its way, and older writes anchored, before more is sealed.
const LEAST_SEALING: Duration = Duration::from_micros(250);
/// Holders that take longer are late, and nothing rides meanwhile: if they failed, its writes would be in doubt.
pub(crate) const PROMPT_HOLDERS: Duration = Duration::from_millis(100);
/// A batch that is not durable after this long is forgotten, which keeps batches under half of it apart.
const LONGEST_UNDER_WAY: Duration = Duration::from_millis(200);
/// A batch of this size fills its packets and its sync, and would gain nothing by waiting for more.
const FULL_BATCH_BYTES: u64 = 64 << 10;
/// The time to become durable is a mean over about this many batches.
const SMOOTHING: u32 = 16;
/// However idle the witnesses are, riders' ticks are this share of a round trip apart.
const TICKS_PER_TRIP: u32 = 16;
/// Unhurried holders are to be done within this share of a round trip. The rest is for their disks to stall in.
const HOLDERS_SHARE_OF_TRIP: f32 = 0.4;
/// A batch lingers for this share of its slack, in which the other hosts' batches come back.
const LINGERING_SHARE_OF_SLACK: f32 = 0.125;
/// A batch that has had this share of its slack leaves with another host's. Under a half, so that one of any two hosts
/// follows the other.
const FOLLOWING_SHARE_OF_SLACK: f32 = 0.4;
/// A farther ledger slows the pace no further, so that unhurried holders are still prompt.
const LONGEST_TRIP: Duration = Duration::from_millis(60);
/// Once a tick's riders come to so much, only those of [`SMALL_RIDER_BYTES`] join them. A busy witness asks for fewer
/// ticks, and so also gets fewer large riders. A tick of a burst may add what the mean tick has left over.
const MAX_TICK_CARGO_BYTES: usize = 64 << 10;
const SMALL_RIDER_BYTES: usize = 4 << 10;
/// That mean is over about this many ticks, which is longer than a burst.
const CARGO_SMOOTHING: usize = 256;

/// The commits that were sent to the holders together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Batch(u64);

struct Undurable {
    batch: Batch,
    sent: Instant,
    /// How many more of its commits must be durable before most are.
    missing: usize,
    /// No riders went with its tick, so its anchors will need a message of their own.
    is_awaited: bool,
}

#[derive(Default)]
pub struct Tick {
    ticked: Option<Instant>,
    /// The last tick ran out of time, so the next waits only for the gap.
    is_cut_short: bool,
    spoke: Option<Instant>,
    gap: Duration,
    to_durable: Duration,
    /// To the nearest of the ledger's groups.
    trip: Duration,
    /// What has been sealed since the last [`end_sealing`](Self::end_sealing).
    cargo_bytes: usize,
    has_bare: bool,
    mean_cargo_bytes: usize,
    /// The last commits to be sealed had a rider among them.
    is_riding: bool,
    /// The batch that is being filled, and its commits so far.
    open: Batch,
    commits: usize,
    open_bytes: u64,
    /// An anchor or a connection waits for the open batch.
    is_hurried: bool,
    batch_sent: Option<Instant>,
    /// That batch was hurried, on a busy host. A hurry that comes alone costs little, and is not made to wait.
    is_hurry_common: bool,
    /// Oldest first.
    undurable: VecDeque<Undurable>,
    /// The newest batch of which any commit is durable.
    answered: Option<Batch>,
    /// No batch has been durable in time since one that was not.
    are_holders_late: bool,
    /// Anchors have become ready that are worth a message.
    has_news: bool,
}

impl Tick {
    /// Sets the gap that the witnesses ask for.
    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    /// An anchor has taken this long to be published. The estimate falls at once, and rises slowly.
    pub fn note_trip(&mut self, took: Duration) {
        self.trip = took.min(smoothed(self.trip, took.min(LONGEST_TRIP)));
    }

    /// For how long a rider can wait for its batch, at no cost to its reply.
    fn slack(&self) -> Duration {
        self.trip.mul_f32(HOLDERS_SHARE_OF_TRIP).saturating_sub(self.to_durable)
    }

    pub fn period(&self) -> Duration {
        let waits_for_holders = !self.is_riding || self.slack().is_zero();
        self.gap.max(if waits_for_holders { self.to_durable } else { self.trip / TICKS_PER_TRIP })
    }

    /// When the next tick may be, if not yet.
    pub fn paused_until(&self, now: Instant) -> Option<Instant> {
        let pause = if self.is_cut_short { self.gap } else { self.period() };
        self.ticked.map(|ticked| ticked + pause).filter(|&due| now < due)
    }

    /// For how long one tick may seal.
    pub fn sealing_time(&self) -> Duration {
        self.gap.max(self.trip / TICKS_PER_TRIP / 2).max(LEAST_SEALING)
    }

    /// Says whether a tick has left tenants unsealed.
    pub fn sealed(&mut self, is_cut_short: bool) {
        self.is_cut_short = is_cut_short;
    }

    /// Whether the host's batches have lately been durable in time.
    pub fn are_holders_prompt(&self, now: Instant) -> bool {
        !self.are_holders_late && self.undurable.front().is_none_or(|it| now - it.sent <= PROMPT_HOLDERS)
    }

    pub fn has_room_for(&self, cargo_bytes: usize) -> bool {
        cargo_bytes <= SMALL_RIDER_BYTES
            || self.cargo_bytes
                < MAX_TICK_CARGO_BYTES + MAX_TICK_CARGO_BYTES.saturating_sub(self.mean_cargo_bytes)
    }

    /// Adds a commit to the open batch. One that does not ride has no cargo.
    pub fn add_commit(&mut self, cargo_bytes: usize) -> Batch {
        self.cargo_bytes += cargo_bytes;
        self.has_bare |= cargo_bytes == 0;
        self.commits += 1;
        self.open
    }

    /// Counts that commit's size.
    pub fn add_bytes(&mut self, bytes: u64) {
        self.open_bytes += bytes;
    }

    /// Starts a period at `began`, if anything has been sealed since the last call, and says whether it has.
    pub fn end_sealing(&mut self, began: Instant) -> bool {
        let cargo_bytes = mem::take(&mut self.cargo_bytes);
        let (has_riders, has_bare) = (cargo_bytes > 0, mem::take(&mut self.has_bare));
        if has_riders || has_bare {
            self.mean_cargo_bytes =
                (self.mean_cargo_bytes * (CARGO_SMOOTHING - 1) + cargo_bytes).div_ceil(CARGO_SMOOTHING);
            (self.ticked, self.is_riding) = (Some(began), has_riders);
            self.has_news |= has_riders;
            self.is_hurried |= has_bare;
        }
        has_riders || has_bare
    }

    /// Somebody waits for `batch` alone, and not for the ledger too.
    pub fn hurry(&mut self, batch: Batch) {
        self.is_hurried |= batch == self.open;
    }

    /// When the open batch must go, unless it is empty.
    pub fn batch_due(&self, now: Instant) -> Option<Instant> {
        let unhurried = self.batch_sent.filter(|_| !self.is_hurried).map(|sent| sent + self.slack());
        (self.commits > 0).then(|| unhurried.max(self.spaced_until()).unwrap_or(now))
    }

    /// While batches are unanswered, the next is due when the last should be durable, or after half the time that they span.
    /// So a slow path has three or four under way, and the answer that ends a stall ends the wait too.
    fn spaced_until(&self) -> Option<Instant> {
        let oldest = self.undurable.iter().find(|it| Some(it.batch) > self.answered)?;
        let last = self.batch_sent.filter(|_| self.open_bytes < FULL_BATCH_BYTES)?;
        let least = if self.is_hurry_common { self.to_durable } else { Duration::ZERO };
        Some(last + least.max((last - oldest.sent) / 2))
    }

    /// Whether the open batch would leave if another host's were lingering here.
    pub fn would_follow(&self, now: Instant) -> bool {
        let least_wait = self.slack().mul_f32(FOLLOWING_SHARE_OF_SLACK);
        self.commits > 0
            && self.batch_sent.is_none_or(|sent| now - sent >= least_wait)
            && self.spaced_until().is_none_or(|until| until <= now)
    }

    /// Closes the open batch if it is due, or would be before the next tick, or can follow one that `is_lingering` here.
    /// It is then to be sent, and may linger at its holders for the time returned.
    pub fn close_batch(&mut self, is_lingering: bool, now: Instant) -> Option<Duration> {
        while self.undurable.pop_front_if(|oldest| now - oldest.sent > LONGEST_UNDER_WAY).is_some() {
            self.are_holders_late = true;
        }
        if now + self.period() / 2 < self.batch_due(now)? && !(is_lingering && self.would_follow(now)) {
            return None;
        }
        let is_busy = self.batch_sent.is_some_and(|sent| now - sent < 2 * self.slack());
        self.is_hurry_common = is_busy && self.is_hurried;
        let may_linger = (is_busy || is_lingering) && !self.is_hurried;
        let linger = if may_linger { self.slack().mul_f32(LINGERING_SHARE_OF_SLACK) } else { Duration::ZERO };
        let (missing, is_awaited) =
            (self.commits / 2 + 1, mem::take(&mut self.is_hurried) && !self.is_riding);
        self.undurable.push_back(Undurable { batch: self.open, sent: now, missing, is_awaited });
        (self.open, self.batch_sent) = (Batch(self.open.0 + 1), Some(now));
        (self.commits, self.open_bytes) = (0, 0);
        Some(linger)
    }

    /// One commit of `batch` is durable.
    pub fn durable(&mut self, batch: Batch, now: Instant) {
        self.answered = self.answered.max(Some(batch));
        let Ok(position) = self.undurable.binary_search_by_key(&batch, |it| it.batch) else { return };
        let undurable = &mut self.undurable[position];
        undurable.missing -= 1;
        if undurable.missing == 0 {
            let took = now - undurable.sent;
            self.to_durable = smoothed(self.to_durable, took.min(LONGEST_OWN_PERIOD));
            self.has_news |= self.undurable.drain(..=position).any(|it| it.is_awaited);
            self.are_holders_late = took > PROMPT_HOLDERS;
        }
    }

    /// Whether to send the ledger what is ready. That is when riders have been sealed, or most of an awaited batch has
    /// become durable. It is also at a tick with no such batch, or with one so slow that a period has had no message.
    pub fn is_time_to_speak(&self, is_tick: bool, now: Instant) -> bool {
        let is_overdue = || self.spoke.is_none_or(|spoke| now - spoke > 2 * self.period());
        let awaited = || self.undurable.iter().find(|it| it.is_awaited);
        self.has_news || is_tick && awaited().is_none_or(|it| now - it.sent >= self.period() && is_overdue())
    }

    /// All that was ready has been sent, if anything was. A message that no commit has paid for starts a period.
    pub fn spoke(&mut self, has_sent: bool, now: Instant) {
        let is_for_commits = mem::take(&mut self.has_news);
        if has_sent {
            self.spoke = Some(now);
            if !is_for_commits {
                self.ticked = Some(now);
            }
        }
    }
}

fn smoothed(mean: Duration, sample: Duration) -> Duration {
    (mean * (SMOOTHING - 1) + sample) / SMOOTHING
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn with_batch(commits: usize) -> (Tick, Batch, Instant) {
        let (mut tick, now) = (Tick::default(), Instant::now());
        tick.set_gap(3 * MS);
        assert_eq!(tick.paused_until(now), None);
        let batch = (0..commits).map(|_| tick.add_commit(0)).last().unwrap();
        assert!(tick.end_sealing(now) && tick.close_batch(false, now).is_some());
        (tick, batch, now)
    }

    #[test]
    fn a_batch_has_one_message_and_its_stragglers_go_with_the_next() {
        let (mut tick, batch, now) = with_batch(3);
        assert_eq!(tick.paused_until(now + MS), Some(now + 3 * MS));
        tick.durable(batch, now + MS);
        assert!(!tick.is_time_to_speak(false, now + MS));
        tick.durable(batch, now + MS);
        assert!(tick.is_time_to_speak(false, now + MS));
        tick.spoke(true, now + MS);
        tick.durable(batch, now + 2 * MS);
        assert!(!tick.is_time_to_speak(false, now + 2 * MS));
        assert_eq!(tick.paused_until(now + 3 * MS), None);
        assert!(tick.close_batch(false, now + 3 * MS).is_none());
        assert!(tick.is_time_to_speak(true, now + 3 * MS));
    }

    #[test]
    fn confirmations_wait_for_a_batch_but_not_for_a_stuck_one() {
        let (mut tick, _, now) = with_batch(1);
        assert!(!tick.is_time_to_speak(true, now));
        assert!(tick.is_time_to_speak(true, now + 3 * MS));
        tick.spoke(true, now + 3 * MS);
        assert_eq!(tick.paused_until(now + 4 * MS), Some(now + 6 * MS));
    }

    /// The messages to each witness and to each holder in one second, if every tick has a rider.
    fn messages_of_riders(trip: Duration, to_durable: Duration) -> (usize, usize) {
        let began = Instant::now();
        let (mut tick, mut now) = (Tick { trip, to_durable, ..Tick::default() }, began);
        let (mut spoken, mut batches) = (0, 0);
        while now < began + 1000 * MS {
            tick.answered = tick.undurable.back().map(|it| it.batch);
            tick.add_commit(700);
            assert!(tick.end_sealing(now) && tick.is_time_to_speak(false, now));
            tick.spoke(true, now);
            (spoken, batches) = (spoken + 1, batches + usize::from(tick.close_batch(false, now).is_some()));
            assert!(tick.batch_due(now).is_none_or(|due| due + to_durable < now + trip / 2));
            now = tick.paused_until(now).unwrap();
        }
        (spoken, batches)
    }

    #[test]
    fn holders_are_unhurried_only_as_far_as_the_ledger_is_away() {
        assert_eq!(messages_of_riders(32 * MS, MS), (500, 84));
        assert_eq!(messages_of_riders(32 * MS, 4 * MS), (500, 125));
        assert_eq!(messages_of_riders(MS, MS), (1000, 1000));
    }

    #[test]
    fn a_bare_commit_hurries_the_holders_and_its_anchor_goes_with_the_next_riders() {
        let now = Instant::now();
        let mut tick = Tick { trip: 30 * MS, batch_sent: Some(now), ..Tick::default() };
        let batch = tick.add_commit(700);
        assert!(tick.end_sealing(now) && tick.close_batch(false, now).is_none());
        assert_eq!([700, 0].map(|cargo| tick.add_commit(cargo)), [batch; 2]);
        assert!(tick.end_sealing(now) && tick.close_batch(false, now).is_some());
        tick.spoke(true, now);
        (0..3).for_each(|_| tick.durable(batch, now + MS));
        assert!(!tick.is_time_to_speak(false, now + MS) && tick.is_time_to_speak(true, now + 2 * MS));
    }

    /// The batches of a second in which every tick has a rider and a bare commit, if each `takes` so long.
    fn hurried_batches(takes: Duration, commit_bytes: u64) -> usize {
        let began = Instant::now();
        let (mut tick, mut under_way, mut batches) =
            (Tick { trip: 32 * MS, ..Tick::default() }, VecDeque::new(), 0);
        for now in (0..1000).map(|it| began + 2 * it * MS) {
            while let Some((batch, _)) = under_way.pop_front_if(|(_, due)| *due <= now) {
                tick.durable(batch, now);
            }
            under_way.extend([700, 0].map(|cargo| (tick.add_commit(cargo), now + 3000 * MS)));
            tick.add_bytes(commit_bytes);
            tick.end_sealing(now);
            if tick.close_batch(false, now).is_some() {
                under_way.iter_mut().for_each(|(_, due)| *due = (now + takes).min(*due));
                batches += usize::from(now >= began + 1000 * MS);
            }
        }
        batches
    }

    /// B3330.
    #[test]
    fn slower_holders_get_fewer_batches_unless_those_are_full() {
        let batches = [1, 4, 10, 30, 150, 900].map(|millis| hurried_batches(millis * MS, 700));
        assert!(
            batches[0] == 500 && batches.is_sorted_by(|quicker, slower| quicker >= slower),
            "{batches:?}"
        );
        assert!(batches[3] <= 125 && batches[4] <= 25 && batches[5] >= 7, "{batches:?}");
        assert_eq!(hurried_batches(150 * MS, FULL_BATCH_BYTES), 500);
    }

    #[test]
    fn a_hurried_batch_waits_for_nothing_once_the_last_is_answered() {
        let (mut tick, now) = (Tick { trip: 32 * MS, ..Tick::default() }, Instant::now());
        for _ in 0..3 {
            let batch = tick.add_commit(0);
            tick.end_sealing(now);
            assert_eq!((tick.batch_due(now), tick.period()), (Some(now), Duration::ZERO));
            assert!(tick.close_batch(false, now).is_some());
            tick.durable(batch, now);
        }
    }

    #[test]
    fn a_riders_batch_waits_until_a_connection_hurries_it() {
        let now = Instant::now();
        let mut tick = Tick { trip: 30 * MS, batch_sent: Some(now), ..Tick::default() };
        let batch = tick.add_commit(700);
        assert!(tick.end_sealing(now) && tick.batch_due(now) > Some(now));
        tick.hurry(batch);
        assert_eq!(tick.batch_due(now), Some(now));
    }

    #[test]
    fn an_answer_ends_the_spacing_even_if_earlier_batches_never_get_one() {
        let (mut tick, _, began) = with_batch(1);
        let now = began + 80 * MS;
        let mut hurry = || {
            let batch = [0; 3].map(|cargo| tick.add_commit(cargo))[0];
            tick.end_sealing(now);
            tick.close_batch(false, now).map(|_| batch)
        };
        let (second, third) = (hurry().unwrap(), hurry());
        assert_eq!((third, tick.batch_due(now)), (None, Some(now + 40 * MS)));
        tick.durable(second, now + MS);
        assert!(tick.close_batch(false, now + MS).is_some());
    }

    #[test]
    fn a_batch_lingers_only_on_a_busy_host_and_in_no_hurry() {
        let (mut tick, mut now) = (Tick { trip: 30 * MS, ..Tick::default() }, Instant::now());
        let lingers = [(0, 700), (12, 700), (12, 0), (30, 700)].map(|(millis, cargo)| {
            now += millis * MS;
            tick.undurable.clear();
            tick.add_commit(cargo);
            tick.end_sealing(now);
            !tick.close_batch(false, now).unwrap().is_zero()
        });
        assert_eq!(lingers, [false, true, false, false]);
    }

    #[test]
    fn a_cells_hosts_fall_into_step_from_any_start() {
        for starts in [[0, 4, 8], [0, 6, 6], [0, 1, 11], [0, 5, 7]] {
            let began = Instant::now();
            let mut hosts =
                starts.map(|it| Tick { trip: 30 * MS, batch_sent: Some(began - it * MS), ..Tick::default() });
            let mut senders = Vec::new();
            for now in (0..120).map(|it| began + it * MS) {
                hosts.iter_mut().for_each(|host| host.undurable.clear());
                hosts.iter_mut().for_each(|host| _ = (host.add_commit(700), host.end_sealing(now)));
                let mut send = |is_lingering| {
                    hosts.iter_mut().filter_map(|host| host.close_batch(is_lingering, now)).count()
                };
                let first = send(false);
                senders.extend((first > 0).then(|| first + send(true)));
            }
            assert!(senders.len() <= 12 && senders[2..].iter().all(|&it| it == 3), "{senders:?}");
        }
    }

    #[test]
    fn large_riders_fill_a_tick_but_never_keep_small_ones_out() {
        let mut tick = Tick::default();
        for _ in 0..CARGO_SMOOTHING {
            tick.add_commit(2 * MAX_TICK_CARGO_BYTES);
            tick.end_sealing(Instant::now());
        }
        tick.add_commit(MAX_TICK_CARGO_BYTES);
        assert!(tick.has_room_for(SMALL_RIDER_BYTES) && !tick.has_room_for(SMALL_RIDER_BYTES + 1));
        tick.end_sealing(Instant::now());
        assert!(tick.has_room_for(SMALL_RIDER_BYTES + 1));
    }

    #[test]
    fn a_burst_may_double_a_ticks_cargo_and_no_more() {
        let mut tick = Tick::default();
        let has_room = [(); 2].map(|()| {
            tick.add_commit(MAX_TICK_CARGO_BYTES);
            tick.has_room_for(SMALL_RIDER_BYTES + 1)
        });
        assert_eq!(has_room, [true, false]);
    }

    #[test]
    fn holders_that_were_late_are_prompt_again_after_a_batch_in_time() {
        let (mut tick, _, began) = with_batch(1);
        let now = began + PROMPT_HOLDERS + MS;
        assert!(tick.are_holders_prompt(began + MS) && !tick.are_holders_prompt(now));
        let batch = tick.add_commit(0);
        assert!(
            tick.end_sealing(now) && tick.close_batch(false, now).is_some() && !tick.are_holders_prompt(now)
        );
        tick.durable(batch, now + MS);
        assert!(tick.are_holders_prompt(now + MS));
    }

    #[test]
    fn the_period_follows_the_holders_up_to_a_bound() {
        for (took, period) in [(MS, MS), (50 * MS, LONGEST_OWN_PERIOD)] {
            let (mut tick, mut now) = (Tick::default(), Instant::now());
            for _ in 0..200 {
                let batch = tick.add_commit(0);
                tick.end_sealing(now);
                tick.close_batch(false, now);
                now += took;
                tick.durable(batch, now);
            }
            assert!(tick.period().abs_diff(period) < MS / 100);
            tick.add_commit(0);
            tick.end_sealing(now);
            assert_eq!(tick.paused_until(now), Some(now + tick.period()));
            tick.sealed(true);
            assert_eq!(tick.paused_until(now), None, "what a tick has left does not wait for the holders");
        }
    }
}
