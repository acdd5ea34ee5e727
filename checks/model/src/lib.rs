//! Small models of the protocols, checked in every interleaving.
//!
//! Each model can be given a flaw: a planted bug, or a design that was tried first. The tests show that the
//! sound design has no counterexample, and that each flaw has one.

pub mod chain;
pub mod mirrors;
pub mod replicas;
pub mod time;
pub mod volumes;
pub mod witnesses;

use std::{fmt::Debug, hash::Hash};

use keelbox_chain::{Descriptor, Head, Owner, Record, RunId, SigningKey, TenantId};
use keelbox_machine::planted::plant;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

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

/// The head of a tenant that has just been created.
fn new_chain(key: &SigningKey) -> Head {
    let descriptor = Descriptor {
        name: "t".parse().expect("a valid name"),
        sealed_key: Default::default(),
        sealed_secret: Default::default(),
        public_key: key.public_key(),
        quota_bytes: 0,
        owner: Owner {
            host: "h".parse().expect("a valid name"),
            address: String::new(),
            run: RunId::default(),
        },
        mirrors: Vec::new(),
        former: Vec::new(),
        placement: Default::default(),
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
