//! Every short history of two copies of an archive, whose archivers crash at any step.

use super::{ArchiveStanding::*, *};

const STEPS: usize = 6;

/// An archive of one shard.
#[derive(Clone, Default)]
struct Copy {
    identity: ArchiveIdentity,
    counter: ShardCounter,
    ancestry: Ancestry,
    /// The fleet's last write that it has.
    has: u8,
}

impl Copy {
    fn commit(&mut self, known: Option<ShardCounter>, random: u8) {
        self.ancestry = self.ancestry.after(self.counter, known);
        let (number, has_ancestry) = (self.counter.number + 1, !self.ancestry.is_empty());
        self.counter = ShardCounter { number, digest: Some([random; 8]), has_ancestry };
    }

    fn forget(&mut self, random: u8) {
        self.commit(self.ancestry.is_empty().then_some(self.counter), random);
    }
}

#[derive(Clone, Default)]
struct World {
    register: ArchiveRegister,
    copies: [Copy; 2],
    /// Each is the fleet's newest write, and stands in for random bytes too.
    steps: u8,
    /// For each id, the last write that an archiver has told the ledger of.
    reported: BTreeMap<ArchiveId, u8>,
    /// The last of all those when an id was last entered.
    owed: u8,
    /// Nobody has copied or retired anything.
    is_undisturbed: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// An archiver's round, which ends after so many of its four stages.
    Round {
        copy: usize,
        stages: usize,
    },
    /// A round that commits another tenant's point, and cannot copy this one.
    PartialRound(usize),
    /// Two commits by a writer that does not ask the ledger.
    Forget(usize),
    Overwrite(usize),
    Retire(usize),
}

impl World {
    fn standing(&self, copy: usize) -> ArchiveStanding {
        let copy = &self.copies[copy];
        self.register.judge(copy.identity, 0, copy.counter, &copy.ancestry)
    }

    fn round(&mut self, place: usize, stages: usize, is_whole: bool) {
        let (standing, copy) = (self.standing(place), &mut self.copies[place]);
        if matches!(standing, PutBack | Retired) || copy.identity.id == ArchiveId::default() {
            copy.identity.id = [self.steps; 16];
        }
        let id = copy.identity.id;
        if stages > 1 {
            let new = self.register.registration(copy.identity, String::new(), 1, self.steps.into());
            if self.register.descent_of(id).is_none() {
                self.owed = self.reported.values().copied().max().unwrap_or_default();
            }
            assert!(self.register.note(id, &RegisterNote::Enter(new)));
        }
        if stages > 2 {
            copy.commit(self.register.progress(id, 0).map(|it| it.counter), self.steps);
            copy.has = if is_whole { self.steps } else { copy.has };
        }
        if stages > 3 {
            let whole_at = is_whole.then_some(self.steps.into());
            let shards = vec![(0, ShardProgress { whole_at, ..ShardProgress::unread(copy.counter) })];
            assert!(self.register.note(id, &RegisterNote::Round { url: String::new(), shards }));
            self.reported.insert(id, copy.has);
            assert!(!is_whole || self.standing(place) == Current, "a whole round makes it current");
        }
    }

    fn take(&mut self, step: Step) {
        self.steps += 1;
        match step {
            Step::Round { copy, stages } => self.round(copy, stages, true),
            Step::PartialRound(copy) => self.round(copy, 4, false),
            Step::Forget(copy) => (0..2).for_each(|_| self.copies[copy].forget(self.steps)),
            Step::Overwrite(copy) => self.copies[copy] = self.copies[1 - copy].clone(),
            Step::Retire(copy) => {
                let id = self.copies[copy].identity.id;
                if let Some(descent) = self.register.descent_of(id) {
                    self.register.note(id, &RegisterNote::Retire(descent));
                }
            }
        }
        self.is_undisturbed &=
            matches!(step, Step::Round { copy: 0, .. } | Step::PartialRound(0) | Step::Forget(0));
    }

    /// Gives the number of histories.
    fn explore(&self, steps: &[Step], history: &mut Vec<Step>) -> usize {
        if history.len() == STEPS {
            return 1;
        }
        let go_on = |step: &Step| {
            let mut next = self.clone();
            history.push(*step);
            next.take(*step);
            next.check(self, history);
            let histories = next.explore(steps, history);
            history.pop();
            histories
        };
        steps.iter().map(go_on).sum()
    }

    fn check(&self, before: &Self, history: &[Step]) {
        for (place, copy) in self.copies.iter().enumerate() {
            let (standing, id) = (self.standing(place), copy.identity.id);
            if standing == Current {
                assert!(Some(&copy.has) >= self.reported.get(&id), "it has lost points: {history:?}");
                assert!(copy.has >= self.owed, "it is not mended: {history:?}");
            }
            assert!(standing != Unknown || self.reported.is_empty(), "it passes for a stranger: {history:?}");
        }
        assert!(
            !self.is_undisturbed || self.register.archives.len() <= 1,
            "a crash changed its id: {history:?}"
        );
        for (id, then) in &before.register.archives {
            let now = self.register.archives.get(id).map(|it| it.shards[0].counter);
            assert!(now.map_or(self.register.is_retired(*id), |it| it.has_reached(then.shards[0].counter)));
        }
    }
}

#[test]
fn no_copy_passes_for_current_without_the_points_that_were_reported() {
    let mut steps = Vec::from_iter((1..=4).map(|stages| Step::Round { copy: 0, stages }));
    steps.extend([Step::PartialRound(0), Step::Overwrite(0), Step::Overwrite(1), Step::Retire(0)]);
    steps.extend([Step::Forget(0), Step::Round { copy: 1, stages: 4 }]);
    // One archive was made with an id, and the other by a release that gave none.
    for family in [[1; 16], ArchiveId::default()] {
        let copy = Copy { identity: ArchiveIdentity { id: family, family }, ..Copy::default() };
        let world =
            World { copies: [copy.clone(), copy], steps: 1, is_undisturbed: true, ..World::default() };
        assert_eq!(world.explore(&steps, &mut Vec::new()), steps.len().pow(STEPS as u32));
    }
}

#[test]
fn an_ancestry_stays_short_and_passes_through_every_earlier_counter() {
    let (mut copy, mut counters) = (Copy::default(), Vec::new());
    for random in 0..20 {
        counters.push(copy.counter);
        copy.commit(Some(copy.counter), random);
    }
    assert!(counters.iter().all(|it| copy.ancestry.passes_through(copy.counter, *it)));
    assert_eq!(copy.ancestry, Ancestry::default().after(counters[19], Some(counters[19])));
}

#[test]
fn forgetting_hides_no_put_back_of_a_shard_from_level_8() {
    let counter = |number, digest| ShardCounter { number, digest, has_ancestry: false };
    for known in [None, Some([0; 8])].map(|digest| counter(3, digest)) {
        for number in 0..=3 {
            let mut copy = Copy { counter: counter(number, Some([0; 8])), ..Copy::default() };
            for random in 1..6 {
                copy.forget(random);
                assert_eq!(copy.ancestry.passes_through(copy.counter, known), number == 3);
            }
        }
    }
}

fn enter(register: &mut ArchiveRegister, id: u8) -> bool {
    let new = register.registration(ArchiveIdentity { id: [id; 16], family: [id; 16] }, String::new(), 1, 0);
    register.note([id; 16], &RegisterNote::Enter(new))
}

#[test]
fn a_full_register_evicts_nobody_and_takes_no_retired_id_back() {
    let (mut register, last) = (ArchiveRegister::default(), MAX_ARCHIVES as u8);
    assert!((1..=last).all(|id| enter(&mut register, id)));
    assert!(!enter(&mut register, last + 1) && enter(&mut register, 1));
    register.note([1; 16], &RegisterNote::Retire(Descent { family: [1; 16], since: None }));
    assert!(!enter(&mut register, 1) && enter(&mut register, last + 1));
}

#[test]
fn a_group_that_missed_a_round_hides_no_put_back() {
    let (mut missed, identity) =
        (ArchiveRegister::default(), ArchiveIdentity { id: [1; 16], family: [1; 16] });
    enter(&mut missed, 1);
    let (mut told, counter) =
        (missed.clone(), |number| ShardCounter { number, digest: Some([0; 8]), has_ancestry: false });
    let shards = vec![(0, ShardProgress::unread(counter(2)))];
    told.note(identity.id, &RegisterNote::Round { url: String::new(), shards });
    for [first, second] in [[&missed, &told], [&told, &missed]] {
        let mut both = first.clone();
        both.merge(second);
        assert_eq!(
            [1, 2].map(|it| both.judge(identity, 0, counter(it), &Ancestry::default())),
            [PutBack, Current]
        );
    }
}
