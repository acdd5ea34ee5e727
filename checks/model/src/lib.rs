//! Small models of the protocols, checked in every interleaving.
//!
//! Each model can be given a flaw: a planted bug, or a design that was tried first. The tests show that the
//! sound design has no counterexample, and that each flaw has one.

pub mod builds;
pub mod chain;
pub mod copies;
pub mod early;
pub mod eras;
pub mod excuses;
pub mod forcing;
pub mod frames;
pub mod manifests;
pub mod mirrors;
pub mod noticing;
pub mod rekey;
pub mod replicas;
pub mod riding;
pub mod sessions;
pub mod starts;
pub mod time;
pub mod volumes;
pub mod witnesses;

use std::{fmt::Debug, hash::Hash, ops::Range};

use keelbox_chain::{Descriptor, Head, Owner, Record, RunId, SigningKey, TenantId};
use keelbox_machine::planted::plant;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Starts that wait for each other can ask for ever.
const MAX_WALK_STEPS: usize = 300;

/// What a search found.
#[derive(Debug)]
pub struct Search {
    pub states: usize,
    /// A broken property, and the steps that break it. The search stops at the first.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    /// Situations that the model must be able to reach, and did not.
    pub unreached: Vec<&'static str>,
}

impl Search {
    #[track_caller]
    pub fn assert_sound(&self) {
        println!("{} states", self.states);
        assert!(self.counterexample.is_none() && self.unreached.is_empty(), "{self:#?}");
    }

    #[track_caller]
    pub fn assert_breaks(&self, property: &str) {
        println!("{:?}", self.counterexample);
        assert_eq!(self.counterexample.as_ref().map(|(broken, _)| *broken), Some(property), "{self:#?}");
    }
}

/// Visits every state, breadth first.
pub fn search<M>(model: M, threads: usize) -> Search
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync,
    M::Action: Debug + Clone + PartialEq,
{
    let properties = model.properties();
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut search =
        Search { states: checker.unique_state_count(), counterexample: None, unreached: Vec::new() };
    for property in properties {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Sometimes, None) => search.unreached.push(property.name),
            (Expectation::Always, Some(path)) => {
                let sound = path
                    .into_vec()
                    .into_iter()
                    .take_while(|(state, _)| (property.condition)(checker.model(), state));
                let steps: Vec<_> = sound.filter_map(|(_, step)| Some(format!("{:?}", step?))).collect();
                if search.counterexample.as_ref().is_none_or(|(_, other)| steps.len() < other.len()) {
                    search.counterexample = Some((property.name, steps));
                }
            }
            _ => {}
        }
    }
    search
}

/// Takes random steps until none is left, once for each seed. It is for a model that is too large to search.
pub fn walk<M: Model>(model: M, seeds: Range<u64>) -> Search
where
    M::Action: Debug + Clone,
{
    let (always, mut sometimes): (Vec<_>, Vec<_>) =
        model.properties().into_iter().partition(|property| property.expectation == Expectation::Always);
    let mut states = 0;
    for seed in seeds {
        let (mut random, mut steps) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut next = model.init_states().pop();
        while let Some(state) = next {
            states += 1;
            sometimes.retain(|property| !(property.condition)(&model, &state));
            if let Some(broken) = always.iter().find(|property| !(property.condition)(&model, &state)) {
                let steps = steps.iter().map(|step| format!("{step:?}")).collect();
                return Search { states, counterexample: Some((broken.name, steps)), unreached: Vec::new() };
            }
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            actions.shuffle(&mut random);
            let take =
                |action: M::Action| model.next_state(&state, action.clone()).inspect(|_| steps.push(action));
            next = actions.into_iter().find_map(take).filter(|_| steps.len() < MAX_WALK_STEPS);
        }
    }
    Search {
        states,
        counterexample: None,
        unreached: sometimes.iter().map(|property| property.name).collect(),
    }
}

const HOST: &str = "h";

/// The host that every fence names.
fn owner() -> keelbox_ledger::Sender {
    keelbox_ledger::Sender::of(HOST)
}

/// The head of a tenant that has just been created.
fn new_chain(key: &SigningKey) -> Head {
    let descriptor = Descriptor {
        name: "t".parse().expect("a valid name"),
        sealed_key: Default::default(),
        sealed_secret: Default::default(),
        public_key: key.public_key(),
        quota_bytes: 0,
        owner: Owner {
            host: HOST.parse().expect("a valid name"),
            address: String::new(),
            run: RunId::default(),
        },
        mirrors: Vec::new(),
        former: Vec::new(),
        placement: Default::default(),
        grants: Default::default(),
        origin: None,
    };
    let head = Head::start(Record::create(TenantId::default(), descriptor, [0; 16], key));
    head.expect("a creation starts a chain")
}

/// A set of up to eight small things, one bit each.
type Set = u8;

fn within(part: Set, whole: Set) -> bool {
    part & !whole == 0
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| set & 1 << bit != 0)
}

/// Takes one from a budget, and returns what is left. A step that gets `None` is not possible.
fn spend(left: &mut u8) -> Option<u8> {
    *left = left.checked_sub(1)?;
    Some(*left)
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
