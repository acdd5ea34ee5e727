//! What must hold in every state, and what some state must reach.

use stateright::Property;

use super::{
    Flaw::*,
    MAJORITIES, MAX_RIDING, Riding, Step,
    state::{Boot, State},
};
use crate::{Set, within};

pub(super) fn all() -> Vec<Property<Riding>> {
    let (always, sometimes) = (Property::<Riding>::always, Property::<Riding>::sometimes);
    vec![
        always("the disks and the ledger together have the head's version", |model, s| {
            model.reads(s).all(|it| within(model.needs(&it, it.head()), s.on_disks() | it.head_cargo()))
        }),
        always("a head read has every acknowledged write", |model, s| {
            model.reads(s).all(|it| it.raft.anchor >= model.acknowledged(s, s.head().0))
        }),
        always("nobody is refused", |_, s| s.boot != Boot::Refused),
        // A generation shows the version of its fence at once, and a later one when it acknowledges it.
        always("every visible write stays in the chain", |model, s| {
            ended(s).all(|g| within(model.writes(s, (g, model.acknowledged(s, g))), model.in_chain(s)))
        }),
        always("no majority confirms a generation that has ended", |_, s| {
            let open =
                |g| s.witnesses.iter().filter(move |it| usize::from(it.generation) == g && !it.is_closed);
            ended(s).all(|g| open(g).count() < 2)
        }),
        always("a head that was reported stays in the chain", |_, s| {
            ended(s).all(|g| s.generations[g].reported <= s.generations[g].landed)
        }),
        always("a write that is called not applied is not in the chain", |model, s| {
            let denies = model.flaw == DeniesWhatRode;
            s.generations.iter().all(|it| it.landed <= if denies { it.durable } else { it.sent })
                && s.barred_at.is_none_or(|at| at >= s.raft.anchor)
        }),
        always("a write that missed its deadline is not in the chain", |model, s| {
            s.came_in_time || model.setting.dated.is_none_or(|it| model.in_chain(s) & model.commit(it) == 0)
        }),
        always("the disks alone have every acknowledged write", Riding::disks_have_acknowledged),
        always("the disks alone have the newest seen head", Riding::disks_have_seen),
        always("some replica has each locked anchor", |model, s| {
            let kept = s.witnesses.iter().fold(s.logged, |all, it| all | it.files);
            model.flaw != FilesAreHistory || within(model.in_chain(s), kept)
        }),
        always("no row has more cargo than its owner has under way", |_, s| {
            let mut cargoes = s.witnesses.iter().map(|it| it.row.cargo).chain([s.head_cargo()]);
            cargoes.all(|it| it.count_ones() <= MAX_RIDING.into())
        }),
        always("no cargo outlasts its word", Riding::words_free_cargo),
        sometimes(
            "a boot needs cargo that no disk has",
            |model, s| matches!(s.boot, Boot::Read(k, _) if !within(model.needs(s, (s.head().0, k)), s.on_disks())),
        ),
        sometimes("a bare majority publishes a rider that no disk has", |_, s| {
            let me = s.generations[s.head().0];
            let lacking =
                s.witnesses.iter().filter(|it| it.generation == s.newest && it.vouched < me.published);
            me.published > me.durable.max(me.landed) && lacking.count() == 1
        }),
        sometimes("a fence inherits cargo", |_, s| s.inherited != 0),
    ]
}

fn ended(s: &State) -> std::ops::Range<usize> {
    0..s.head().0
}

impl Riding {
    fn in_chain(&self, s: &State) -> Set {
        self.writes(s, s.head())
    }

    /// The state after a head read from each majority.
    fn reads(&self, s: &State) -> impl Iterator<Item = State> {
        MAJORITIES.into_iter().map(|majority| {
            let mut read = *s;
            self.read_head(&mut read, majority);
            read
        })
    }

    fn disks_have_acknowledged(&self, s: &State) -> bool {
        let (newest, _) = s.head();
        let acknowledged = (0..=newest).fold(0, |all, g| all | self.commits(g, 1, self.acknowledged(s, g)));
        let last = s.generations[newest].published.max(self.acknowledged(s, newest));
        std::iter::successors(Some((newest, last)), |&it| s.before(it))
            .any(|it| within(acknowledged, self.writes(s, it)) && within(self.needs(s, it), s.on_disks()))
    }

    /// Were the ledger to go back, that is the head to go on from. A fence's version may be on one disk only, but an
    /// anchor's must outlast a lost disk.
    fn disks_have_seen(&self, s: &State) -> bool {
        let (newest, landed) = s.head();
        let seen = self.acknowledged(s, newest).max(if self.flaw == SeenFromHeadRead { landed } else { 0 });
        // These flaws do worse than this, later on.
        let is_excused =
            s.has_lost_disk || matches!(self.flaw, BootLeavesCargoUnsynced | BootAsksHoldersFirst);
        seen == 0 && is_excused || within(self.needs(s, (newest, seen)), s.on_disks())
    }

    /// One witness that has heard a word is enough to free that cargo everywhere, and all that was inherited.
    fn words_free_cargo(&self, s: &State) -> bool {
        let steps = (0..3).map(Step::Round).chain((0..3).map(Step::Apply));
        let after = steps.fold(*s, |s, step| self.apply(s, step).expect("these steps are always possible"));
        let words = s.witnesses.iter().filter(|it| it.generation == s.newest).map(|it| it.row.word);
        let needed = self.commits(s.head().0, words.max().unwrap_or(0) + 1, after.raft.anchor);
        let kept = after.witnesses.iter().fold(after.head_cargo(), |all, it| all | it.row.cargo);
        within(kept, needed) || after.raft.anchor == 0 || s.barred_at.is_some()
    }
}
