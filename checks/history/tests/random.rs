//! The checker against a brute-force search, and against long histories of a correct store.

use keelbox_history::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::time::Duration;

type State = BTreeMap<Key, Option<Value>>;

/// What clients of a correct store could record, with about `overlap` operations under way at once.
fn correct(rng: &mut StdRng, length: u64, keys: u64, overlap: u64) -> Vec<Operation> {
    let (mut state, mut operations) = (State::new(), Vec::new());
    for number in 0..length {
        let at = (number + overlap) * 10;
        let outcome = if rng.random_ratio(1, 8) { Outcome::Unknown } else { Outcome::Done };
        let mut steps = Vec::new();
        let first = rng.random_range(0..keys);
        let span = rng.random_range(1..=2);
        for key in [first, first ^ 1].into_iter().take(span).map(Key::Record) {
            let read = Step::Read(key, state.get(&key).copied().flatten());
            match rng.random_range(0..10) {
                0..4 => steps.push(read),
                4..6 => steps.extend([read, Step::Write(key, Some(number))]),
                6 if span == 1 => steps.push(Step::Write(key, None)),
                _ => steps.push(Step::Write(key, Some(number))),
            }
        }
        if outcome == Outcome::Done || rng.random() {
            assert!(apply(&mut state, &steps));
        }
        let invoked = Duration::from_micros(at - rng.random_range(0..overlap * 10));
        let returned = Duration::from_micros(at + rng.random_range(0..overlap * 10));
        operations.push(Operation { tenant: 0, connection: number, invoked, returned, steps, outcome });
    }
    operations
}

fn apply(state: &mut State, steps: &[Step]) -> bool {
    steps.iter().all(|step| match *step {
        Step::Read(key, value) => state.get(&key).copied().flatten() == value,
        Step::Write(key, value) => {
            state.insert(key, value);
            true
        }
    })
}

/// The definition, tried in every order.
fn brute_force(left: &[&Operation], state: &State) -> bool {
    let done = || left.iter().filter(|operation| operation.outcome == Outcome::Done);
    done().next().is_none()
        || left.iter().enumerate().any(|(index, next)| {
            let mut state = state.clone();
            done().all(|other| other.returned >= next.invoked)
                && apply(&mut state, &next.steps)
                && brute_force(&[&left[..index], &left[index + 1..]].concat(), &state)
        })
}

#[test]
fn agrees_with_brute_force() {
    let mut bad = 0;
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut operations = correct(rng, 8, 2, 1 + seed % 4);
        let other = operations[rng.random_range(0..8)].steps[0];
        for step in &mut operations[rng.random_range(0..8)].steps {
            if let Step::Read(_, seen) = step {
                let (Step::Read(_, value) | Step::Write(_, value)) = other;
                *seen = value;
            }
        }
        let expected = brute_force(&operations.iter().collect::<Vec<_>>(), &State::new());
        let report = check(&History { operations, ..History::default() });
        assert_eq!(report.passed(), expected, "seed {seed}\n{report}");
        bad += u32::from(!expected);
    }
    assert!(bad > 3000, "only {bad} of the histories were bad");
}

#[test]
fn passes_a_million_operations_and_finds_one_stale_read_among_them() {
    let operations = correct(&mut StdRng::seed_from_u64(1), 1_000_000, 200, 1500);
    let mut history = History { operations, ..History::default() };
    let report = check(&history);
    assert!(report.passed(), "{report}");

    let acknowledged =
        history.operations[400_000..].iter().filter(|operation| operation.outcome == Outcome::Done);
    let old =
        acknowledged.map(|operation| operation.steps[0]).find(|step| matches!(step, Step::Write(_, Some(_))));
    let Some(Step::Write(key, value)) = old else { panic!("no write") };
    let (invoked, returned) = (history.operations[500_000].invoked, history.operations[500_000].returned);
    let steps = vec![Step::Read(key, value)];
    history.operations.push(Operation {
        tenant: 0,
        connection: 0,
        invoked,
        returned,
        steps,
        outcome: Outcome::Done,
    });
    let report = check(&history);
    assert!(report.breaks(Promise::Linearizable), "{report}");
    assert!((3..=5).contains(&report.violations[0].operations.len()), "{report}");
}
