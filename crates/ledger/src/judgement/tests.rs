use super::*;
use crate::StartId;

/// A starting replica. Each entry is its term's digit and its author's letter, and a bar follows the committed ones.
/// An entry of an old format has a dash for its author.
fn log(entries: &str) -> Report {
    let mut report = Report::default();
    for entry in entries.split_whitespace() {
        let index = report.timeline.end();
        let &[number, author] = entry.as_bytes() else {
            report.committed = index;
            continue;
        };
        report.vote = Term { number: u64::from(number - b'0'), member: 0 };
        report
            .timeline
            .push(Position { term: report.vote, index }, || (author != b'-').then_some(StartId([author; 8])));
    }
    report
}

fn running(entries: &str) -> Report {
    let report = log(entries);
    Report { floor: report.timeline.position(0), ..report }
}

/// As if it had voted since its last entry.
fn after_a_vote(entries: &str) -> Report {
    Report { vote: Term { number: 9, member: 0 }, ..log(entries) }
}

/// For each member: how many entries it keeps and the length of the log that is its floor, or its judgement.
fn fates<const N: usize>(reports: [Report; N]) -> [String; N] {
    std::array::from_fn(|me| match judge(me, N, reports.iter().cloned().enumerate().collect()) {
        Judgement::Join(it) => format!("{} of {}", it.end, it.floor.map_or(0, |at| at.index + 1)),
        other => format!("{other:?}"),
    })
}

#[test]
fn logs_of_one_history_are_kept_however_far_apart() {
    assert_eq!(fates([log("1a 1a 2b | 2b"), log("1a |"), log("")]), ["4 of 4", "1 of 4", "0 of 4"]);
    assert_eq!(fates([log("1a | 1a"), log("1a | 2b"), after_a_vote("1a")]), ["2 of 2", "2 of 2", "1 of 2"]);
}

#[test]
fn a_majority_outvotes_another_history_whatever_its_terms() {
    for other in ["1a 2c |", "1a 2c 2c 2c 2c |", "1a 7c |", "1a 1a |", "1a | 2c", "1c |"] {
        let fates = fates([log("1a 2b 2b |"), log("1a | 2b"), log(other)]);
        assert_eq!(fates, ["3 of 3", "2 of 3", "Outvoted"], "{other}");
    }
}

#[test]
fn with_no_majority_on_either_side_nobody_starts() {
    for third in ["", "1a |", "1a 3d |"] {
        assert_eq!(fates([log("1a 2b |"), log("1a 7c |"), log(third)]), ["Undecided([0, 1])"; 3], "{third}");
    }
}

#[test]
fn a_high_term_does_not_displace_a_committed_entry() {
    assert_eq!(fates([log("1a 2b |"), log("1a |"), log("1a | 7c 7c")]), ["2 of 2", "1 of 2", "1 of 2"]);
}

#[test]
fn what_a_majority_synced_in_its_own_term_is_committed_though_nobody_heard() {
    let other = || log("1a 7c |");
    assert_eq!(fates([log("1a | 1a 1a"), log("1a | 1a"), other()]), ["3 of 3", "2 of 3", "Outvoted"]);
    // A later leader may have handed the entry on, and then been replaced by one that lacked it.
    assert_eq!(fates([log("1a | 1a"), after_a_vote("1a | 1a"), other()]), ["1 of 2", "1 of 2", "2 of 2"]);
}

/// The first two committed `1a 1a`, and the second then got its disk from an incident. The disks are the same if the first
/// was deposed, the second and third committed `2c`, and the third then got an old disk, which a group must survive.
#[test]
#[should_panic(expected = "a committed entry is dropped")]
fn an_entry_that_only_one_disk_still_has_is_kept() {
    let fates = fates([log("1a | 1a"), log("1a 2c |"), log("1a |")]);
    assert!(!fates[0].starts_with("1 of"), "a committed entry is dropped");
}

#[test]
fn a_running_majority_lets_in_only_what_it_accounts_for() {
    let fate = |own, second: Report| fates([log(own), running("1a | 1a"), second])[0].clone();
    assert_eq!(fate("1a | 1a 1a", running("1a |")), "2 of 2");
    assert_eq!(fate("1a | 7c", running("1a |")), "1 of 2");
    assert_eq!(fate("1a 1a 7c |", running("1a |")), "Outvoted");
    let catching_up = Report { floor: log("1a 1a 2b 2b").timeline.last(), ..log("") };
    assert_eq!(fate("1a 1a 2b 2b | 2b", catching_up), "4 of 4");
}

#[test]
fn a_running_minority_cannot_go_on_against_the_logs_that_start() {
    let leader = Report { may_lead: true, ..running("1a | 2b") };
    assert_eq!(fates([leader, log("1a |"), log("1a 2b 2b |")])[1..], ["Undecided([0, 2])"; 2]);
    assert_eq!(fates([running("1a | 7c"), log("1a |"), log("1a 2b |")])[1..], ["Undecided([0, 2])"; 2]);
}

#[test]
fn entries_of_an_old_format_are_never_just_dropped() {
    let (newest, incident) = (|| after_a_vote("1- | 1- 1-"), || log("1- 2- 2c |"));
    assert_eq!(fates([newest(), newest(), incident()]), ["3 of 3", "3 of 3", "Outvoted"]);
    assert_eq!(fates([newest(), incident(), incident()]), ["Outvoted", "3 of 3", "3 of 3"]);
    assert_eq!(fates([newest(), incident(), log("")]), ["Undecided([0, 1])"; 3]);
    assert_eq!(fates([newest(), running("1- |"), running("1- |")])[0], "Outvoted");
    // A leader that was deposed before an upgrade is left to Raft.
    assert_eq!(fates([newest(), log("1- | 2- 2-"), log("1- |")]), ["3 of 3", "3 of 3", "1 of 3"]);
}

#[test]
fn a_log_is_compared_with_a_snapshot_that_has_forgotten_its_authors() {
    let mut snapshot = Report { committed: 6, ..after_a_vote("") };
    snapshot.timeline.push(Position { term: Term { number: 2, member: 0 }, index: 5 }, || None);
    let fate = |own| fates([log(own), snapshot.clone(), snapshot.clone()])[0].clone();
    assert_eq!(fate("1a 2b |"), "2 of 6");
    assert_eq!(fate("1a | 7c"), "1 of 6");
    assert_eq!(fate("1a 7c |"), "Outvoted");
}
