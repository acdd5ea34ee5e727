//! The audit against chains that are whole, partly expired, and wrong.

use keelbox_admin::audit::{Audit, Broken, Findings, Reinstatement, Signed, Slots, Standing};
use keelbox_chain::{
    Descriptor, Digest, Era, FenceKind, Head, Lineage, Owner, Record, SigningKey, Slot, TenantId, Version,
};

#[derive(Clone)]
struct Chain {
    key: SigningKey,
    head: Head,
    records: Vec<Record>,
}

impl Chain {
    /// One record for each letter after the creation: `a`nchor, `f`ence, `r`estore or `t`ombstone.
    fn new(seed: u8, steps: &str) -> Self {
        let key = SigningKey::from_seed(&[seed; 32]);
        let descriptor = Descriptor {
            name: "acme".parse().unwrap(),
            sealed_key: Default::default(),
            sealed_secret: Default::default(),
            public_key: key.public_key(),
            quota_bytes: 1,
            owner: Owner { host: "host-0".parse().unwrap(), address: String::new(), run: Default::default() },
            mirrors: Vec::new(),
            former: Vec::new(),
            placement: Default::default(),
            grants: Default::default(),
            origin: None,
        };
        let first = Record::create(TenantId([1; 16]), descriptor, [0; 16], &key);
        Self { key, head: Head::start(first.clone()).unwrap(), records: vec![first] }.then(0, steps)
    }

    /// Two chains that go on with different `branch` numbers fork.
    fn then(mut self, branch: u8, steps: &str) -> Self {
        for step in steps.chars() {
            let Self { key, head, .. } = &self;
            let number = head.version().number + 1;
            let next = Version { number, digest: Digest([branch; 32]), ..Version::EMPTY };
            let (descriptor, boot_id) = (head.descriptor().clone(), [branch; 16]);
            let record = match step {
                'a' => head.anchor(next, key),
                'f' => head.next_fence(FenceKind::Boot, descriptor, boot_id, key),
                'r' => head.restore(next, Digest::ZERO, descriptor, boot_id, key),
                _ => head.next_fence(FenceKind::Tombstone, descriptor, boot_id, key),
            };
            self.head.advance(record.clone());
            self.records.push(record);
        }
        self
    }

    fn reinstate(mut self, kept: &Self, generation: u64) -> Self {
        let (kept, rank) =
            (Lineage::read(&kept.records, &kept.head), (Era(self.head.era().0 + 1), generation));
        self.records.push(Head::reinstate(Some(&self.head), &kept, rank, [0; 16], &self.key));
        self.head.advance(self.records[self.records.len() - 1].clone());
        self
    }

    fn expire_anchors_before(mut self, slot: u64) -> Self {
        self.records.retain(|record| record.fence().is_some() || record.slot().0 >= slot);
        self
    }

    fn audit(&self, receipt: Option<&Record>) -> Result<Findings, Broken> {
        self.audit_with(&[], receipt)
    }

    /// Leaves the log with only these slots.
    fn logging(&self, slots: &[usize]) -> Self {
        Self { records: self.pick(slots), ..self.clone() }
    }

    fn pick(&self, slots: &[usize]) -> Vec<Record> {
        slots.iter().map(|&slot| self.records[slot].clone()).collect()
    }

    fn audit_with(&self, trails: &[Vec<Record>], receipt: Option<&Record>) -> Result<Findings, Broken> {
        let (mut audit, key) = (Audit::new(self.head.clone(), receipt.cloned())?, self.key.public_key());
        audit.take(Signed::check(self.records.clone(), &key)?)?;
        for (member, trail) in trails.iter().enumerate() {
            audit.take_trail(Some(member), 3, Signed::check(trail.clone(), &key)?)?;
        }
        audit.finish()
    }

    fn standing(&self, receipt: &Record) -> Standing {
        self.audit(Some(receipt)).unwrap().receipt.unwrap()
    }
}

fn slots(first: u64, last: u64) -> Slots {
    Slots { first: Slot(first), last: Slot(last) }
}

#[test]
fn a_whole_chain_descends_from_each_of_its_records() {
    let chain = Chain::new(1, "aafaaffa");
    let findings = chain.audit(None).unwrap();
    assert_eq!((findings.fences, findings.anchors, findings.expired), (4, 5, vec![]));
    assert!(chain.records.iter().all(|receipt| chain.standing(receipt) == Standing::Descends));
}

#[test]
fn trails_fill_the_slots_that_the_log_skipped() {
    let whole = Chain::new(1, "aaaafaaaa");
    let chain = whole.logging(&[0, 2, 4, 5, 9]);
    let found = chain.audit(None).unwrap();
    assert_eq!((found.expired, found.skipped), (vec![slots(1, 1)], vec![slots(3, 3), slots(6, 8)]));
    let found = chain.audit_with(&[whole.pick(&[7, 1, 2, 7]), whole.pick(&[3, 8, 7, 6, 9])], None).unwrap();
    assert_eq!((found.anchors, found.expired, found.skipped), (8, vec![], vec![]));
    assert!(whole.records.iter().all(|receipt| chain.standing(receipt) == Standing::Descends));
}

#[test]
fn a_trail_shows_a_second_history_in_a_skipped_slot() {
    let (whole, fork) = (Chain::new(1, "aaaaa"), Chain::new(1, "a").then(2, "aaaa"));
    let chain = whole.logging(&[0, 5]);
    for trails in
        [[fork.pick(&[4]), vec![]], [whole.pick(&[2]), fork.pick(&[2])], [fork.pick(&[3]), whole.pick(&[2])]]
    {
        assert!(chain.audit_with(&trails, None).is_err(), "{trails:?}");
    }
    let found = chain.audit_with(&[whole.pick(&[3])], Some(&fork.records[2])).unwrap();
    assert_eq!(found.receipt, Some(Standing::Contradicted { cause: "another record holds its slot" }));
}

#[test]
fn an_anchor_that_a_fence_passed_is_lost_only_if_a_majority_witnessed_it() {
    let old = Chain::new(1, "aa");
    let (passed, fenced) = (old.clone().then(0, "a").pick(&[3, 3]), old.clone().then(1, "fa"));
    let lost =
        |chain: &Chain, witnesses| chain.audit_with(&vec![passed.clone(); witnesses], None).unwrap().lost;
    assert_eq!([1, 2, 3].map(|witnesses| lost(&fenced, witnesses)), [vec![], vec![Slot(3)], vec![Slot(3)]]);
    assert_eq!(lost(&old, 3), [], "it came after the head was read");
    assert_eq!(lost(&old.clone().reinstate(&old, 2), 3), [], "an operator gave it up");
}

#[test]
fn a_receipt_needs_no_retained_anchor() {
    let whole = Chain::new(1, "aaafaaaa");
    let chain = whole.clone().expire_anchors_before(7);
    assert_eq!(chain.audit(None).unwrap().expired, [slots(1, 3), slots(5, 6)]);
    assert!(whole.records.iter().all(|receipt| chain.standing(receipt) == Standing::Descends));
}

#[test]
fn a_chain_of_which_only_the_head_is_left_proves_the_generations_that_its_fence_names() {
    let whole = Chain::new(1, "afaffffaa");
    let chain = Chain { records: Vec::new(), ..whole.clone() };
    assert_eq!(chain.audit(None).unwrap().expired, [slots(0, 6), slots(8, 8)]);
    assert_eq!(chain.standing(&whole.records[1]), Standing::Unprovable);
    assert_eq!(chain.standing(&whole.records[3]), Standing::Descends);
}

#[test]
fn a_reinstatement_that_loses_nothing_leaves_every_receipt_good() {
    let old = Chain::new(1, "afa");
    let lost = old.clone().then(0, "aafaffffffa");
    for in_ledger in ["", "ff"] {
        let chain = old.clone().then(1, in_ledger).reinstate(&lost, 10).then(0, "afa");
        assert!(lost.records.iter().all(|receipt| chain.standing(receipt) == Standing::Descends));
        let expected = Reinstatement {
            departure: None,
            slot: Slot(4 + in_ledger.len() as u64),
            era: Era(1),
            kept_generation: 9,
            kept_slot: Slot(14),
            kept_version: 6,
            kept_the_ledger: false,
            anchors_given_up: 0,
            known_from_generation: None,
        };
        assert_eq!(chain.audit(None).unwrap().reinstatements, [expected]);
    }
}

#[test]
fn a_choice_between_branches_gives_up_exactly_the_other_one() {
    let old = Chain::new(1, "afa");
    let (lost, rival) = (old.clone().then(0, "afa"), old.clone().then(1, "faafa"));
    for (kept, other, anchors_given_up) in [(&lost, &rival, 3), (&rival, &lost, 0)] {
        let chain = rival.clone().reinstate(kept, 5).then(0, "a");
        assert!(kept.records.iter().all(|receipt| chain.standing(receipt) == Standing::Descends));
        let given_up = Standing::GivenUp { slot: Slot(9), by: "a reinstatement" };
        assert!(other.records[4..].iter().all(|receipt| chain.standing(receipt) == given_up));
        let found = &chain.audit(None).unwrap().reinstatements[0];
        assert_eq!(
            (found.anchors_given_up, found.kept_the_ledger),
            (anchors_given_up, anchors_given_up == 0)
        );
        // It excuses no later loss.
        assert!(matches!(
            chain.standing(&chain.clone().then(0, "a").head.last),
            Standing::Contradicted { .. }
        ));
    }
    let restored = old.clone().reinstate(&old.clone().then(0, "ara"), 4);
    assert_eq!(restored.standing(&old.head.last), Standing::GivenUp { slot: Slot(5), by: "a restore" });
}

#[test]
fn a_receipt_from_a_fork_or_a_lost_tail_is_contradicted() {
    let trunk = Chain::new(1, "aa");
    for (kept, lost, expired_before) in
        [("aaa", "a", 0), ("", "a", 0), ("faaaa", "fa", 7), ("faaaa", "aa", 7), ("aaaaa", "fa", 7)]
    {
        let chain = trunk.clone().then(1, kept).expire_anchors_before(expired_before);
        let standing = chain.standing(&trunk.clone().then(2, lost).head.last);
        assert!(matches!(standing, Standing::Contradicted { .. }), "{kept} against {lost}: {standing:?}");
    }
    assert_eq!(trunk.standing(&Chain::new(2, "a").head.last), Standing::Foreign);
}

#[test]
fn a_restore_or_a_deletion_shows_in_the_verdict() {
    let chain = Chain::new(1, "aara");
    assert_eq!(chain.standing(&chain.records[2]), Standing::GivenUp { slot: Slot(3), by: "a restore" });
    assert_eq!(chain.standing(&chain.records[4]), Standing::Descends);
    let deleted = chain.clone().then(0, "t");
    assert!(matches!(deleted.standing(&chain.records[4]), Standing::GivenUp { slot: Slot(5), .. }));
}

#[test]
fn any_record_that_is_swapped_repeated_or_forged_breaks_the_audit() {
    let chain = Chain::new(1, "aafaa");
    let (fork, forged) = (Chain::new(1, "").then(2, "aafaa"), Chain::new(2, "aafaa"));
    for slot in 1..chain.records.len() {
        for wrong in [&fork.records[slot], &forged.records[slot], &chain.records[slot - 1]] {
            let mut changed = chain.clone();
            changed.records[slot] = wrong.clone();
            assert!(changed.audit(None).is_err(), "slot {slot} held {wrong:?}");
        }
    }
}

#[test]
fn a_chain_is_sound_however_far_each_kind_of_record_has_expired() {
    let whole = Chain::new(1, "aafafaaffaraafa");
    let end = whole.head.slot().0;
    for (fences, anchors) in (0..=end).flat_map(|fences| (0..=end).map(move |anchors| (fences, anchors))) {
        let mut chain = whole.clone().expire_anchors_before(anchors);
        chain.records.retain(|record| record.fence().is_none() || record.slot().0 >= fences);
        let receipt = chain.audit(Some(&whole.head.last)).map(|findings| findings.receipt);
        assert_eq!(receipt, Ok(Some(Standing::Descends)), "fences from {fences}, anchors from {anchors}");
    }
}

#[test]
fn a_fence_cannot_have_expired_before_an_older_one() {
    let mut chain = Chain::new(1, "afafa");
    chain.records.remove(2);
    assert_eq!(chain.audit(None).unwrap_err().slot, Slot(3));
}

#[test]
fn a_restore_that_the_ledger_lost_is_shown_where_it_was_reinstated() {
    let ledger = Chain::new(1, "ara");
    for (lost, restores) in [("afa", vec![Slot(2)]), ("rafa", vec![Slot(2), Slot(4)])] {
        let chain = ledger.clone().reinstate(&ledger.clone().then(0, lost), 9);
        assert_eq!(chain.audit(None).unwrap().restores, restores, "{lost}");
    }
}
