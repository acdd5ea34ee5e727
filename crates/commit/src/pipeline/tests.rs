#![allow(clippy::disallowed_methods, reason = "any instant will do")]

use keelbox_chain::{Descriptor, Era, FenceKind, Lineage, Owner, RunId, SigningKey, TenantId};

use super::{
    sealing::{LONGEST_LANDING, MAX_RIDING_BYTES},
    *,
};
use crate::{Outcome, tick::PROMPT_HOLDERS};

pub fn key() -> SigningKey {
    SigningKey::from_seed(&[1; 32])
}

pub fn fence(key: &SigningKey) -> Head {
    let descriptor = Descriptor {
        name: "alice".parse().unwrap(),
        sealed_key: "key".into(),
        sealed_secret: "secret".into(),
        public_key: key.public_key(),
        quota_bytes: 1 << 30,
        owner: Owner { host: "host-0".parse().unwrap(), address: "host-0:1".into(), run: RunId([2; 16]) },
        mirrors: Vec::new(),
        former: Vec::new(),
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    };
    Head::start(Record::create(TenantId([3; 16]), descriptor, [4; 16], key)).unwrap()
}

pub fn commit(number: u64, sealed: Instant) -> Commit {
    let (version, batch) = (Version { number, ..Version::EMPTY }, Batch::default());
    Commit { version, bytes: 700, deadline: None, cargo: None, sealed, batch, own_syncs: 0 }
}

/// The next anchor, signed if it must be.
pub fn next_anchor<M>(
    pipeline: &mut Pipeline<M>,
    mut signed: Option<Signed>,
    key: &SigningKey,
    now: Instant,
) -> Option<Outgoing> {
    loop {
        match pipeline.anchor(&mut signed, now)? {
            Next::Send(outgoing) => return Some(outgoing),
            Next::Sign(signer, version) => signed = Some(signer.sign(version, key)),
        }
    }
}

struct Rig {
    pipeline: Pipeline<()>,
    key: SigningKey,
    now: Instant,
    sealed: u64,
    own_syncs: u8,
}

impl Rig {
    fn new() -> Self {
        let key = key();
        Self { pipeline: Pipeline::new(fence(&key), 0), key, now: Instant::now(), sealed: 0, own_syncs: 0 }
    }

    /// One whose first commit has been released.
    fn under_way() -> Self {
        let mut rig = Self::new();
        rig.seal(700, None);
        rig.durable(1);
        rig.send();
        assert_eq!(rig.verdict(Verdict::Published), Some(1));
        rig
    }

    fn write(&mut self, number: u64) -> crate::Ticket {
        self.pipeline.wrote(number, (), || self.now).0
    }

    fn seal(&mut self, bytes: u64, deadline: Option<u64>) {
        self.sealed += 1;
        let (cargo, own_syncs) = (self.pipeline.may_ride(bytes, self.now).then(Bytes::new), self.own_syncs);
        self.pipeline.sealed(Commit { bytes, deadline, cargo, own_syncs, ..commit(self.sealed, self.now) });
    }

    fn durable(&mut self, number: u64) -> Option<Slot> {
        self.pipeline.note_durable(Durable::assumed(number), |_| {})
    }

    fn anchor(&mut self, signed: Option<Signed>) -> Option<Outgoing> {
        next_anchor(&mut self.pipeline, signed, &self.key, self.now)
    }

    /// The version of each anchor that is ready, with its word if it rides.
    fn send(&mut self) -> Vec<(u64, Option<u64>)> {
        let sent = std::iter::from_fn(|| self.anchor(None));
        sent.map(|it| (it.record.version().number, it.ride.map(|ride| ride.word.0))).collect()
    }

    fn verdict(&mut self, verdict: Verdict) -> Option<u64> {
        self.pipeline.answer(Answer::Anchor(verdict), 0, self.now);
        self.release()
    }

    fn release(&mut self) -> Option<u64> {
        self.pipeline.release(|_| {}).map(|record| record.version().number)
    }
}

#[test]
fn the_first_anchor_is_bare_and_those_behind_it_ride() {
    let mut rig = Rig::new();
    rig.seal(700, None);
    rig.seal(700, None);
    assert_eq!((rig.durable(0), rig.send()), (None, vec![]), "what a tally starts with is no word");
    assert_eq!((rig.durable(1), rig.send()), (None, vec![(1, None), (2, Some(1))]));
    assert_eq!([1, 2].map(|_| rig.verdict(Verdict::Published)), [Some(1), None]);
    assert!(rig.pipeline.in_flight_since().is_some(), "a drain waits for the holders too");
    assert_eq!((rig.durable(2), rig.release()), (Some(Slot(2)), Some(2)));
    assert!(rig.pipeline.in_flight_since().is_none());
}

#[test]
fn a_rider_waits_behind_a_commit_that_cannot_ride() {
    let mut rig = Rig::under_way();
    for bytes in [700, MAX_RIDING_BYTES + 1, 700] {
        rig.seal(bytes, None);
    }
    assert_eq!(rig.send(), [(2, Some(1))]);
    assert_eq!((rig.durable(2), rig.send()), (Some(Slot(2)), vec![]));
    assert_eq!((rig.durable(3), rig.send()), (None, vec![(3, None), (4, Some(3))]));
}

#[test]
fn nothing_more_rides_while_the_holders_are_late() {
    let mut rig = Rig::under_way();
    rig.seal(700, None);
    let (sent, began) = (rig.send(), rig.now);
    rig.verdict(Verdict::Published);
    rig.now += PROMPT_HOLDERS;
    rig.seal(700, None);
    assert_eq!((sent.len(), rig.send()), (1, vec![]));
    assert_eq!(rig.pipeline.oldest(Stage::Holders), Some(began));
    assert!(rig.pipeline.awaits_last_answers(rig.now));
    assert!(!rig.pipeline.awaits_last_answers(began + LAST_SYNCS));
}

#[test]
fn a_successors_fence_acknowledges_only_the_riders_that_are_durable() {
    let mut rig = Rig::under_way();
    let mut tips = Vec::new();
    let writes = [2, 3, 4].map(|number| {
        rig.seal(700, None);
        rig.send();
        tips.push(rig.pipeline.tip.clone());
        rig.write(number)
    });
    rig.durable(2);
    let fence = tips[1].next_fence(FenceKind::Boot, tips[1].descriptor().clone(), [0; 16], &rig.key);
    let successor = Head { fence: fence.clone(), last: fence };
    assert_eq!(
        writes.map(|_| rig.verdict(Verdict::Rejected(Some(successor.clone())))),
        [Some(2), None, None]
    );
    rig.pipeline.gate.abandon();
    let outcomes = writes.map(|write| rig.pipeline.gate.outcome(write));
    assert!(matches!(outcomes, [Outcome::Open(_), Outcome::Unknown, Outcome::NotApplied]), "{outcomes:?}");
}

#[test]
fn a_reinstatement_in_a_later_slot_does_not_vouch_for_an_anchor() {
    let mut rig = Rig::new();
    let kept = Lineage::of(&rig.pipeline.tip);
    rig.seal(700, None);
    rig.durable(1);
    rig.send();
    let fence = Head::reinstate(Some(&rig.pipeline.tip), &kept, (Era(1), 2), [0; 16], &rig.key);
    assert_eq!(rig.verdict(Verdict::Rejected(Some(Head { fence: fence.clone(), last: fence }))), None);
}

#[test]
fn an_anchor_carries_the_deadlines_of_earlier_commits_until_those_are_published() {
    for are_bare in [true, false] {
        let mut rig = Rig::under_way();
        for (own, verdicts, carried) in
            [(Some(50), 0, Some(50)), (Some(70), 0, Some(50)), (None, 1, Some(70)), (None, 1, None)]
        {
            (0..verdicts).for_each(|_| _ = rig.verdict(Verdict::Published));
            rig.seal(700, own);
            if are_bare {
                rig.durable(rig.sealed);
            }
            let sent = rig.anchor(None).unwrap();
            assert_eq!((sent.deadline, sent.ride.is_none()), (carried, are_bare), "anchor {}", rig.sealed);
        }
        let (_, failure) = rig.pipeline.answer(Answer::Anchor(Verdict::Published), 99, rig.now);
        assert_eq!(failure, None, "a deadline that was met makes no later write overdue");
    }
}

#[test]
fn a_second_commit_overlaps_a_small_one_and_waits_for_a_large_one() {
    let mut rig = Rig::new();
    rig.seal(700, None);
    assert!(rig.pipeline.may_seal());
    rig.seal(1 << 20, None);
    assert!(!rig.pipeline.may_seal());
    for (durable, may_seal) in [(1, false), (2, true)] {
        rig.durable(durable);
        rig.send();
        assert_eq!(rig.pipeline.may_seal(), may_seal);
    }
}

#[test]
fn an_anchor_that_is_signed_ahead_changes_nothing_that_is_sent() {
    let story = |signs_ahead: bool| {
        let (mut rig, mut sent) = (Rig::new(), Vec::new());
        let mut stale = Some(Signer(rig.pipeline.tip.clone()));
        // Two commits share a bare anchor, two ride, and one is bare alone. The fourth is signed for a slot that has been taken.
        for (bytes, durable) in [(700, 0), (20_000, 2), (700, 2), (700, 2), (20_000, 5)] {
            let version = Version { number: rig.sealed + 1, ..Version::EMPTY };
            let Turn::Seal(signer) = rig.pipeline.begin_turn(rig.now) else { panic!("it may seal") };
            let signer = if version.number == 4 { stale.take() } else { signer };
            let signed = signer.filter(|_| signs_ahead).map(|signer| signer.sign(version, &rig.key));
            rig.seal(bytes, None);
            rig.pipeline.end_turn();
            sent.push(rig.anchor(signed).map(|it| it.record));
            rig.durable(durable);
            sent.push(rig.anchor(None).map(|it| it.record));
        }
        sent
    };
    assert_eq!(story(true), story(false));
    assert!(story(true).iter().flatten().map(|it| it.version().number).eq(2..=5));
}

#[test]
fn an_answer_after_a_deadline_or_a_presumed_moment_releases_nothing_then_or_later() {
    for (deadline, presumed, failure) in [(Some(50), 99, Failure::Overdue), (None, 50, Failure::Presumed)] {
        let mut rig = Rig::under_way();
        let writes = [(2, deadline), (3, None)].map(|(number, deadline)| {
            let write = rig.write(number);
            rig.seal(700, deadline);
            write
        });
        rig.pipeline.presume(presumed);
        rig.durable(2);
        rig.send();
        rig.durable(3);
        for latest in [51, 0] {
            assert_eq!(
                rig.pipeline.answer(Answer::Anchor(Verdict::Published), latest, rig.now),
                (None, Some(failure))
            );
        }
        assert_eq!(writes.map(|it| rig.pipeline.reply(it)), [(); 2].map(|()| Reply::Shut(Outcome::Unknown)));
    }
}

#[test]
fn a_sealed_write_is_denied_only_once_its_commit_is_void() {
    for (is_certain, outcome) in [(true, Outcome::NotApplied), (false, Outcome::Unknown)] {
        let mut rig = Rig::new();
        let writes = [1, 2].map(|number| rig.write(number));
        rig.seal(700, None);
        rig.pipeline.close();
        let replies = |rig: &Rig| writes.map(|it| rig.pipeline.reply(it));
        assert_eq!(replies(&rig), [Outcome::AwaitVersion(1), Outcome::NotApplied].map(Reply::Shut));
        let failed = Vec::from_iter(rig.pipeline.to_void());
        rig.pipeline.voided(&failed, is_certain);
        assert_eq!(replies(&rig), [outcome, Outcome::NotApplied].map(Reply::Shut));
    }
}

#[test]
fn a_commit_stays_in_the_ring_and_with_its_committer_until_this_host_has_synced_it_too() {
    let mut rig = Rig::under_way();
    assert_eq!((rig.pipeline.ring.len(), rig.pipeline.may_leave(rig.now)), (0, Leave::Now));
    rig.own_syncs = 1;
    for number in [2, 3] {
        rig.write(number);
        rig.seal(700, None);
        rig.send();
        rig.durable(number);
        assert_eq!(rig.verdict(Verdict::Published), Some(number));
    }
    rig.pipeline.note_own_sync(3);
    assert_eq!((rig.pipeline.oldest(Stage::OwnDisk), rig.pipeline.oldest_pending()), (Some(rig.now), None));
    let leaves = [rig.now, rig.now + LONGEST_LANDING].map(|now| rig.pipeline.may_leave(now));
    assert_eq!(leaves, [Leave::Soon, Leave::NotSoon], "a hung disk must not stop its writes");
    rig.pipeline.note_own_sync(2);
    assert_eq!((rig.pipeline.ring.len(), rig.pipeline.may_leave(rig.now)), (0, Leave::Now));
}
