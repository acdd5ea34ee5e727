#![allow(clippy::disallowed_methods, reason = "any instant will do")]

use keelbox_chain::{Descriptor, Era, FenceKind, Lineage, Owner, RunId, TenantId};

use super::*;
use crate::Outcome;

struct Rig {
    pipeline: Pipeline,
    gate: Gate,
    now: Instant,
    sealed: u64,
}

impl Rig {
    fn new() -> Self {
        let key = SigningKey::from_seed(&[1; 32]);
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
        let head = Head::start(Record::create(TenantId([3; 16]), descriptor, [4; 16], &key)).unwrap();
        Self { pipeline: Pipeline::new(head, key), gate: Gate::new(0), now: Instant::now(), sealed: 0 }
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

    fn seal(&mut self, bytes: u64, deadline: Option<u64>) {
        self.sealed += 1;
        let version = Version { number: self.sealed, ..Version::EMPTY };
        let cargo = self.pipeline.may_ride(bytes, 1, self.now).then(Bytes::new);
        self.pipeline.sealed(Commit { version, bytes, deadline, cargo, sealed: self.now });
    }

    fn durable(&mut self, number: u64) -> Option<Slot> {
        self.pipeline.note_durable(&mut self.gate, Durable::assumed(number))
    }

    /// The version of each anchor that is ready, with its word if it rides.
    fn send(&mut self) -> Vec<(u64, Option<u64>)> {
        let sent = std::iter::from_fn(|| self.pipeline.anchor(&mut self.gate, self.now));
        sent.map(|it| (it.record.version().number, it.ride.map(|ride| ride.word.0))).collect()
    }

    fn verdict(&mut self, verdict: Verdict) -> Option<u64> {
        self.pipeline.verdict(&mut self.gate, verdict);
        self.release()
    }

    fn release(&mut self) -> Option<u64> {
        self.pipeline.release(&self.gate).map(|record| record.version().number)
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
    assert!(rig.pipeline.is_waiting(), "a drain waits for the holders too");
    assert_eq!((rig.durable(2), rig.release()), (Some(Slot(2)), Some(2)));
    assert!(!rig.pipeline.is_waiting());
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
        rig.gate.admit(number, true)
    });
    rig.durable(2);
    let fence = tips[1].next_fence(FenceKind::Boot, tips[1].descriptor().clone(), [0; 16], &rig.pipeline.key);
    let successor = Head { fence: fence.clone(), last: fence };
    assert_eq!(
        writes.map(|_| rig.verdict(Verdict::Rejected(Some(successor.clone())))),
        [Some(2), None, None]
    );
    rig.gate.abandon();
    let outcomes = writes.map(|write| rig.gate.outcome(write));
    assert!(matches!(outcomes, [Outcome::Open(_), Outcome::Unknown, Outcome::NotApplied]), "{outcomes:?}");
}

#[test]
fn a_reinstatement_in_a_later_slot_does_not_vouch_for_an_anchor() {
    let mut rig = Rig::new();
    let kept = Lineage::of(&rig.pipeline.tip);
    rig.seal(700, None);
    rig.durable(1);
    rig.send();
    let fence = Head::reinstate(Some(&rig.pipeline.tip), &kept, (Era(1), 2), [0; 16], &rig.pipeline.key);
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
            let sent = rig.pipeline.anchor(&mut rig.gate, rig.now).unwrap();
            assert_eq!((sent.deadline, sent.ride.is_none()), (carried, are_bare), "anchor {}", rig.sealed);
        }
        assert_eq!(
            rig.pipeline.next_deadline(),
            None,
            "a deadline that was met makes no later write overdue"
        );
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
        let mut stale = rig.pipeline.signer();
        // Two commits share a bare anchor, two ride, and one is bare alone. The fourth is signed for a slot that has been taken.
        for (bytes, durable) in [(700, 0), (20_000, 2), (700, 2), (700, 2), (20_000, 5)] {
            let version = Version { number: rig.sealed + 1, ..Version::EMPTY };
            let signer = if version.number == 4 { stale.take() } else { rig.pipeline.signer() };
            if let Some(signer) = signer.filter(|_| signs_ahead) {
                rig.pipeline.keep_signed(signer.sign(version));
            }
            rig.seal(bytes, None);
            sent.push(rig.pipeline.anchor(&mut rig.gate, rig.now).map(|it| it.record));
            rig.durable(durable);
            sent.push(rig.pipeline.anchor(&mut rig.gate, rig.now).map(|it| it.record));
        }
        sent
    };
    assert_eq!(story(true), story(false));
    assert!(story(true).iter().flatten().map(|it| it.version().number).eq(2..=5));
}
