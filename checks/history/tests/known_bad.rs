//! Histories whose verdict is known.

use keelbox_history::Outcome::{Done, Refused, TryAgain, Unknown};
use keelbox_history::Step::{Read, Write};
use keelbox_history::*;
use std::time::Duration;

const A: Key = Key::Record(1);
const B: Key = Key::Record(2);

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn op(from: u64, until: u64, steps: &[Step], outcome: Outcome) -> Operation {
    Operation {
        tenant: 0,
        connection: from,
        invoked: ms(from),
        returned: ms(until),
        steps: steps.into(),
        outcome,
    }
}

fn of(operations: &[Operation]) -> History {
    History { operations: operations.into(), ..History::default() }
}

#[track_caller]
fn assert_breaks(history: &History, promise: Promise, evidence: usize) {
    let report = check(history);
    assert!(report.breaks(promise), "{report}");
    assert_eq!(report.violations[0].operations.len(), evidence, "{report}");
}

#[track_caller]
fn assert_passes(history: &History) {
    let report = check(history);
    assert!(report.passed(), "{report}");
}

#[test]
fn a_rollback_is_cut_down_to_three_operations() {
    let mut operations: Vec<_> =
        (0..5000).map(|n| op(n * 10, n * 10 + 5, &[Write(A, Some(n))], Done)).collect();
    operations.push(op(60_000, 60_005, &[Read(A, Some(1234))], Done));
    assert_breaks(&of(&operations), Promise::Durable, 3);
}

#[test]
fn an_old_delete_does_not_excuse_a_lost_key() {
    let history = of(&[
        op(0, 1, &[Write(A, None)], Done),
        op(2, 3, &[Write(A, Some(1))], Done),
        op(4, 5, &[Read(A, None)], Done),
    ]);
    assert_breaks(&history, Promise::Durable, 2);
}

#[test]
fn an_unknown_write_may_land_late_but_not_flicker() {
    let mut history = of(&[
        op(0, 1, &[Write(A, Some(1))], Unknown),
        op(2, 3, &[Read(A, None)], Done),
        op(4, 5, &[Read(A, Some(1))], Done),
    ]);
    assert_passes(&history);
    history.operations.push(op(6, 7, &[Read(A, None)], Done));
    assert_breaks(&history, Promise::Linearizable, 3);
}

#[test]
fn an_unknown_delete_excuses_one_disappearance() {
    let mut history = of(&[
        op(0, 1, &[Write(A, None)], Unknown),
        op(2, 3, &[Write(A, Some(1))], Done),
        op(4, 5, &[Read(A, None)], Done),
        op(6, 7, &[Write(A, Some(2))], Done),
    ]);
    assert_passes(&history);
    history.operations.push(op(8, 9, &[Read(A, None)], Done));
    assert_breaks(&history, Promise::Durable, 5);
}

#[test]
fn two_clones_cannot_both_win_a_compare_and_set() {
    let history = of(&[
        op(0, 9, &[Read(A, None), Write(A, Some(1))], Done),
        op(1, 9, &[Read(A, None), Write(A, Some(2))], Done),
    ]);
    assert_breaks(&history, Promise::Linearizable, 2);
}

#[test]
fn a_pipelined_read_sees_the_write_before_it() {
    let mut history = of(&[op(0, 9, &[Write(A, Some(1))], Done), op(1, 9, &[Read(A, None)], Done)]);
    assert_passes(&history);
    history.operations[1].connection = 0;
    assert_breaks(&history, Promise::Linearizable, 2);
}

#[test]
fn half_of_an_unknown_transaction_is_caught() {
    let history = of(&[
        op(0, 1, &[Write(A, Some(1)), Write(B, Some(1))], Unknown),
        op(2, 3, &[Read(A, Some(1))], Done),
        op(4, 5, &[Read(B, None)], Done),
    ]);
    assert_breaks(&history, Promise::WholeTransactions, 3);
}

#[test]
fn values_from_nowhere_are_told_apart() {
    let read = op(2, 3, &[Read(A, Some(1))], Done);
    assert_breaks(&of(&[op(0, 1, &[Write(A, Some(1))], TryAgain), read.clone()]), Promise::NoEffect, 2);
    let neighbour = Operation { tenant: 1, ..op(0, 1, &[Write(A, Some(1))], Done) };
    assert_breaks(&of(&[neighbour, read]), Promise::Isolated, 2);
    assert_breaks(&of(&[op(0, 1, &[Read(Key::File(1), Some(GARBLED))], Done)]), Promise::WholeFiles, 1);
}

#[test]
fn an_answer_faster_than_the_ledger_is_caught() {
    let history = History { ledger_round_trip: ms(30), ..of(&[op(0, 29, &[Write(A, Some(1))], Done)]) };
    assert_breaks(&history, Promise::Anchored, 1);
}

fn record(slot: u8, generation: u64, version: u64, is_fence: bool) -> Published {
    let (hash, previous) = ([slot + 1; 32], [slot; 32]);
    Published {
        slot: slot.into(),
        generation,
        fence: [generation as u8; 32],
        version,
        hash,
        previous,
        is_fence,
        is_restore: false,
        kept: Vec::new(),
    }
}

#[test]
fn receipts_must_be_published_and_cover_their_writes() {
    let chain =
        vec![record(0, 1, 0, true), record(1, 1, 1, false), record(2, 2, 1, true), record(3, 2, 2, false)];
    let covered_by = |record| History {
        receipts: vec![receipt(0, 0, chain[2].clone()), receipt(5, 7, record)],
        chains: [(0, chain.clone())].into(),
        ..of(&[op(5, 6, &[Write(A, Some(1))], Done)])
    };
    assert_passes(&covered_by(chain[3].clone()));
    assert_breaks(&covered_by(chain[2].clone()), Promise::Anchored, 1);
    assert_breaks(&covered_by(chain[1].clone()), Promise::OneGeneration, 1);
    assert_breaks(&covered_by(record(4, 2, 3, false)), Promise::Anchored, 0);
    assert_breaks(&covered_by(Published { hash: [9; 32], ..chain[3].clone() }), Promise::Anchored, 0);
}

#[test]
fn a_receipt_for_a_skipped_slot_is_held_against_the_fences() {
    let chain =
        vec![record(0, 1, 0, true), record(4, 1, 4, false), record(5, 2, 4, true), record(9, 2, 8, false)];
    let with = |record| History {
        receipts: vec![receipt(0, 0, record)],
        chains: [(0, chain.clone())].into(),
        ..History::default()
    };
    assert_passes(&with(record(3, 1, 3, false)));
    assert_passes(&with(record(7, 2, 6, false)));
    let of_a_rival = Published { fence: [7; 32], ..record(7, 2, 6, false) };
    let unnamed = Published { hash: [99; 32], ..record(3, 1, 3, false) };
    for lost in [record(6, 1, 6, false), record(2, 1, 7, false), of_a_rival, unnamed] {
        assert_breaks(&with(lost), Promise::Anchored, 0);
    }
}

/// The ledger goes back to slot 1. What is kept has generation 1 up to slot 5, and generation 2 up to slot 9.
fn reinstated(generation: u64) -> Vec<Published> {
    let kept = [(1, 5), (2, 9)].map(|(generation, last_slot)| Kept {
        generation,
        fence: [generation as u8; 32],
        last_slot,
        last_version: None,
    });
    let fence = Published { kept: kept.into(), ..record(2, generation, 8, true) };
    vec![record(0, 1, 0, true), record(1, 1, 1, false), fence, record(3, generation, 9, false)]
}

fn receipt(connection: u64, at: u64, record: Published) -> Receipt {
    Receipt { tenant: 0, connection, invoked: ms(at), returned: ms(at + 1), record }
}

#[test]
fn a_reinstatement_excuses_only_the_receipts_that_it_kept() {
    let with = |record| History {
        receipts: vec![receipt(0, 0, record)],
        chains: [(0, reinstated(3))].into(),
        ..History::default()
    };
    assert_passes(&with(record(5, 1, 5, false)));
    assert_passes(&with(record(9, 2, 8, false)));
    let of_a_rival = Published { fence: [7; 32], ..record(8, 2, 7, false) };
    for given_up in [record(6, 1, 6, false), record(10, 2, 9, false), of_a_rival] {
        assert_breaks(&with(given_up), Promise::Anchored, 0);
    }
    let reuses_a_generation = History { chains: [(0, reinstated(2))].into(), ..History::default() };
    assert_breaks(&reuses_a_generation, Promise::OneGeneration, 0);
}

#[test]
fn kept_commits_excuse_only_their_own_generations_receipts_up_to_the_last() {
    let mut chain = reinstated(3);
    chain[2].kept[1].last_version = Some(12);
    let with = |record| History {
        receipts: vec![receipt(0, 0, record)],
        chains: [(0, chain.clone())].into(),
        ..History::default()
    };
    assert_passes(&with(record(11, 2, 12, false)));
    let of_a_rival = Published { fence: [7; 32], ..record(11, 2, 12, false) };
    for given_up in [record(12, 2, 13, false), record(6, 1, 6, false), of_a_rival] {
        assert_breaks(&with(given_up), Promise::Anchored, 0);
    }
}

#[test]
fn only_a_reinstatement_lets_a_later_write_have_an_earlier_slot() {
    let unchecked = History {
        receipts: vec![receipt(0, 0, record(9, 2, 8, false)), receipt(5, 7, record(3, 3, 9, false))],
        ..of(&[op(5, 6, &[Write(A, Some(1))], Done)])
    };
    assert_breaks(&unchecked, Promise::Anchored, 1);
    assert_passes(&History { chains: [(0, reinstated(3))].into(), ..unchecked });
}

#[test]
fn a_chain_admits_no_old_generation_and_no_fence_that_goes_back() {
    for last in [record(2, 1, 3, false), record(2, 3, 1, true)] {
        let chains = [(0, vec![record(1, 2, 2, false), last])].into();
        assert_breaks(&History { chains, ..History::default() }, Promise::OneGeneration, 0);
    }
}

#[test]
fn refusing_everyone_fails_and_so_does_serving_a_lost_tenant() {
    let expecting = |expect, outcome| History {
        expectations: vec![Expectation {
            tenant: 0,
            from: ms(0),
            until: ms(9),
            expect,
            cause: "test".into(),
        }],
        ..of(&[op(1, 2, &[Write(A, Some(1))], outcome)])
    };
    for (expect, good, bad, promise) in [
        (Expect::Served, Done, Refused, Promise::Live),
        (Expect::Unaffected, Done, TryAgain, Promise::Isolated),
        (Expect::NotRefused, TryAgain, Refused, Promise::Live),
        (Expect::Refused, Refused, Done, Promise::Durable),
        (Expect::Refused, Refused, TryAgain, Promise::Durable),
        (Expect::Silent, Unknown, Done, Promise::Anchored),
    ] {
        assert_passes(&expecting(expect, good));
        assert_breaks(&expecting(expect, bad), promise, 1);
    }
}
