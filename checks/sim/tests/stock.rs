//! No answer misleads a client that retries as the stock ones do. `STOCK_SEEDS=100..400` searches further.

use std::collections::BTreeMap;

use keelbox_sim::stock::{
    Weather, delay_an_exec, messages, run, write_behind_a_move, write_through_a_freeze,
};

fn seeds(default: u64) -> std::ops::Range<u64> {
    let asked = std::env::var("STOCK_SEEDS").unwrap_or(format!("0..{default}"));
    let (first, end) = asked.split_once("..").expect("STOCK_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Fails with every seed that misled a client, and otherwise returns how often each error was given.
fn errors_in(weather: Weather, default_seeds: u64) -> BTreeMap<String, u64> {
    let (mut errors, mut failed) = (BTreeMap::new(), Vec::new());
    for seed in seeds(default_seeds) {
        let told = run(seed, weather);
        println!("seed {seed}: {} writes, {} resends, {:?}", told.writes, told.resends, told.errors);
        assert!(told.writes > 100, "seed {seed} did next to nothing");
        if !told.misled.is_empty() || weather == Weather::Upkeep && !told.errors.is_empty() {
            println!("{:#?}\n{:#?}", told.story, &told.misled[..told.misled.len().min(5)]);
            failed.push(seed);
        }
        told.errors.into_iter().for_each(|(word, count)| *errors.entry(word).or_default() += count);
    }
    assert!(failed.is_empty(), "seeds {failed:?}");
    errors
}

#[test]
fn no_stall_makes_a_client_repeat_a_write_or_believe_that_it_had_no_effect() {
    assert!(errors_in(Weather::Stalls, 8).contains_key("UNKNOWN"), "no write met a stall");
}

#[test]
fn moves_drains_and_stops_give_no_error() {
    assert_eq!(errors_in(Weather::Upkeep, 8), BTreeMap::new());
}

#[test]
fn a_write_that_a_relay_has_called_unknown_never_passes_a_later_one() {
    for (seed, stalled_for) in [(0, 0), (1, 200), (2, 1500)] {
        let told = delay_an_exec(seed, stalled_for);
        assert!(told[0].starts_with("-UNKNOWN "), "{told:?}");
        assert_eq!(told[1..], ["+OK", "$5 later"]);
    }
}

/// B1423
#[test]
fn a_relay_waits_a_while_for_the_last_word_of_an_owner_that_has_handed_over() {
    for seed in seeds(3) {
        assert_eq!(write_behind_a_move(seed, 1000), ":1");
        assert_eq!(write_behind_a_move(seed, 3000), ":1");
    }
}

/// B4
#[test]
fn a_write_that_waited_in_a_frozen_machine_lands_over_no_acknowledged_one() {
    let cases = seeds(6).flat_map(|seed| [(seed, 1), (seed, 4)]);
    let lost = Vec::from_iter(cases.filter(|&(seed, frozen)| {
        let [told, held] = write_through_a_freeze(seed, frozen);
        println!("seed {seed}, {frozen} frozen: {told}, {held}");
        told == "+OK" && held != "$5 later"
    }));
    assert_eq!(lost, []);
}

/// B851
#[test]
fn a_subscriber_hears_every_message_or_is_closed_and_no_move_closes_it() {
    for (seed, has_faults) in seeds(4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let heard = messages::run(seed, has_faults);
        println!("seed {seed}: {heard:?}");
        assert!(heard.messages > 1000 && heard.wrongs.is_empty() && (has_faults || heard.closes == 0));
    }
}
