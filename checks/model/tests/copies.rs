//! A late, repeated or reordered answer confirms no read, gives no old time, and counts towards no wrong majority.

use keelbox_machine::planted::Bug;
use keelbox_model::{
    Search,
    copies::{Budget, Copies, MAJORITY_HAS_IT, READS_ARE_FRESH, TIME_IS_TRUE},
    search,
};

const ONE: Budget =
    Budget { questions: 1, repeats: 1, ticks: 0, closes: 0, lost_disks: 0, answers: 3, deliveries: 3 };
const CLOSING: Budget = Budget { questions: 2, closes: 2, ..ONE };
const TICKING: Budget = Budget { questions: 2, ticks: 1, ..ONE };
const LOSING: Budget = Budget { lost_disks: 1, ..ONE };

fn with(budget: Budget, bug: Option<Bug>) -> Search {
    search(Copies { budget, has_wrong_clock: true, bug }, 1)
}

#[test]
fn answers_may_come_in_any_order_and_any_number_of_times() {
    [CLOSING, TICKING, LOSING].into_iter().for_each(|budget| with(budget, None).assert_sound());
}

#[test]
fn an_answer_counts_only_for_its_own_question() {
    with(CLOSING, Some(Bug::AnswerCountsForNewestQuestion)).assert_breaks(READS_ARE_FRESH);
    with(TICKING, Some(Bug::AnswerCountsForNewestQuestion)).assert_breaks(TIME_IS_TRUE);
}

#[test]
fn a_repeat_makes_no_time_newer_and_no_clock_count_twice() {
    for bug in [Bug::RepeatDatesTheTime, Bug::RepeatedAnswerCountsTwice] {
        with(TICKING, Some(bug)).assert_breaks(TIME_IS_TRUE);
    }
}

#[test]
fn a_second_answer_counts_only_under_its_own_starts() {
    for bug in [Bug::RepeatedAnswersAreMerged, Bug::WitnessesNameNoStarts] {
        with(LOSING, Some(bug)).assert_breaks(MAJORITY_HAS_IT);
    }
}
