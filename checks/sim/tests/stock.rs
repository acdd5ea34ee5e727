//! No answer misleads a client that retries as the stock ones do. `STOCK_SEEDS=100..400` searches further.

use std::{collections::BTreeMap, time::Duration};

use keelbox_sim::stock::{
    Weather, delay_an_exec, limits, messages,
    once::{self, Fault, Way},
    relays::Relayed,
    run, waits_in_an_outage, write_behind_a_move, write_through_a_freeze,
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
fn a_limit_makes_no_client_repeat_a_write_or_doubt_one() {
    let errors = errors_in(Weather::Limits, 4);
    assert!(errors.contains_key("TRYAGAIN") && !errors.contains_key("UNKNOWN"), "{errors:?}");
}

#[test]
fn a_flood_gets_its_tenants_rate_and_its_backlog_ends_with_it() {
    for (host, rate) in [(0, 400), (3, 400), (0, 5000), (3, 5000)] {
        let flooded = limits::flood(rate.into(), host, (rate, 10), 200);
        println!("{rate} a second through host {host}: {flooded:?}");
        assert_eq!(flooded.counted, flooded.acknowledged);
        // Ten seconds, one that is saved up, and the last requests' wait.
        assert!((2000..=200 * 15).contains(&flooded.acknowledged));
        assert!(flooded.errors.keys().all(|word| word == "TRYAGAIN" || word == "ERR"));
        assert!(flooded.longest_wait < keelbox_enclave::PATIENCE);
    }
}

#[test]
fn a_write_that_a_relay_has_given_up_never_passes_a_later_one() {
    for (seed, stalled_for) in [(0, 0), (1, 200), (2, 1500)] {
        assert_eq!(delay_an_exec(seed, stalled_for), ["*1 +OK", "+OK", "$5 later"]);
    }
}

/// Returns the errors that the clients were given.
fn errors_through(faults: &[Fault], has_long_reads: bool) -> Vec<String> {
    errors_by(Way::Relays, faults, has_long_reads)
}

fn errors_by(way: Way, faults: &[Fault], has_long_reads: bool) -> Vec<String> {
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        let _ = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).try_init();
    }
    let errors = |seed| {
        let verdict = once::run(seed, way, faults, has_long_reads);
        println!(
            "seed {seed}: {} requests, {} errors, {:?}",
            verdict.requests,
            verdict.errors.len(),
            verdict.pauses
        );
        assert!(verdict.requests > 500 && verdict.wrongs.is_empty(), "seed {seed}: {:#?}", verdict.wrongs);
        verdict.errors.into_iter().map(move |error| format!("seed {seed}: {error}"))
    };
    seeds(if way == Way::Relays { 2 } else { 1 }).flat_map(errors).collect()
}

/// B913
#[test]
fn a_lost_owner_costs_a_relayed_client_no_error_and_each_write_runs_exactly_once() {
    let errors = errors_through(&[Fault::Reset, Fault::Hang, Fault::Kill, Fault::PowerCut], false);
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
fn no_relayed_write_runs_twice_through_clones_and_two_failovers_in_a_row() {
    errors_through(&[Fault::TwoKills, Fault::Clone, Fault::Reset, Fault::TwoKills], true);
}

#[test]
fn through_connect_a_lost_owner_costs_no_error_and_no_write_passes_a_later_one() {
    let faults = [Fault::Kill, Fault::Hang, Fault::Stop, Fault::Reset, Fault::PowerCut, Fault::CutOff];
    let errors = errors_by(Way::Connect, &faults, false);
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
fn through_connect_a_lost_relay_costs_no_error() {
    let errors =
        errors_by(Way::ConnectIndirectly, &[Fault::Hang, Fault::Kill, Fault::Stop, Fault::Hang], false);
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
fn through_connect_no_write_runs_twice_through_clones_and_outages() {
    let errors = errors_by(Way::Connect, &[Fault::Clone, Fault::AllHang, Fault::TwoKills], true);
    assert!(errors.iter().any(|it| it.contains("-UNKNOWN")), "no write met the outage");
}

#[test]
fn connect_answers_within_four_seconds_while_every_host_hangs() {
    for (reply, wait) in waits_in_an_outage(0) {
        assert!(reply.starts_with('-') && wait.as_millis() < 4000, "{reply} after {wait:?}");
    }
}

/// Some of them read their client's counter, so a second run would show the write behind them.
#[test]
fn a_long_read_with_a_write_behind_it_gets_its_own_reply_through_a_failover() {
    for way in [Way::Relays, Way::Connect] {
        let errors = errors_by(way, &[Fault::Kill, Fault::Hang, Fault::Kill], true);
        assert!(errors.is_empty(), "{errors:#?}");
    }
}

/// A reset can take a preview with it, while the write behind that read still lands.
#[test]
fn a_reset_fails_no_request_but_a_long_read() {
    let errors = errors_through(&[Fault::Reset, Fault::Kill, Fault::Reset], true);
    assert!(errors.iter().all(|it| it.contains("GET long") && it.contains(": -FENCED ")), "{errors:#?}");
}

/// B2442
#[test]
fn a_failover_under_a_limit_leaves_no_request_in_doubt() {
    for way in [Way::Relays, Way::Connect] {
        let errors = errors_by(way, &[Fault::KillUnderLimit(12, 0), Fault::KillUnderLimit(0, 500)], false);
        let doubts =
            Vec::from_iter(errors.iter().filter(|it| it.contains("UNKNOWN") || it.contains("FENCED")));
        assert!(errors.len() > 10 && doubts.is_empty(), "{doubts:#?}");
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

#[test]
fn a_sparse_relayed_request_is_one_message_each_way() {
    let mut client = Relayed::new(0);
    let messages = client.count(|client| {
        for (turn, pause) in [20, 100, 700, 3000].into_iter().cycle().take(40).enumerate() {
            assert!(!client.call(["SET key 1", "EXISTS key", "INCR key"][turn % 3]).starts_with('-'));
            client.fleet.run_for(pause);
        }
    });
    assert_eq!((messages.to_owner, messages.from_owner), (40, 40));
}

#[test]
fn a_trunk_rests_unless_a_client_subscribes_or_blocks() {
    for (request, beats) in [("EXISTS key", 2..=3), ("SUBSCRIBE news", 39..=41), ("BLPOP jobs 0", 39..=41)] {
        let mut client = Relayed::new(0);
        let _sent = client.send(request);
        client.fleet.run_for(1000);
        let messages = client.count(|client| client.fleet.run_for(20_000));
        assert!(beats.contains(&messages.to_owner), "{request}: {messages:?}");
    }
}

/// B4
#[test]
fn a_relay_that_is_frozen_at_rest_passes_no_old_write_on() {
    for (rested_for, notices) in [(0, false), (3000, false), (6400, false), (3000, true)] {
        let mut client = Relayed::new(0);
        let relay = client.relay();
        client.fleet.run_for(rested_for);
        client.fleet.world.pause(relay);
        let old = client.send("SET key old");
        client.fleet.run_for(5000);
        assert_eq!(client.call_owner("SET key new"), "+OK");
        // So only its trunk can tell it of a freeze.
        client.fleet.replicas.iter().for_each(|replica| client.fleet.world.net.cut(*replica, relay));
        client.fleet.world.resume(relay, notices);
        client.fleet.run_for(1000);
        client.fleet.world.net.mend_all();
        assert!(client.reply_to(old).starts_with('-'));
        assert_eq!(client.call_owner("GET key"), "$3 new");
    }
}

/// B3052
#[test]
fn a_slow_way_to_an_owner_that_the_ledger_hears_costs_few_questions_and_no_alarm() {
    let mut client = Relayed::new(0);
    let calm = client.count(|client| client.fleet.run_for(10_000));
    client.congest(500);
    let congested = client.count(|client| {
        let end = client.fleet.world.now() + 10_000;
        client.connect();
        (0..6).for_each(|_| assert_eq!(client.call("SET key 1"), "+OK"));
        client.fleet.run_for(end - client.fleet.world.now());
    });
    println!("{calm:?}, and then {congested:?}");
    assert!(congested.to_ledger < calm.to_ledger + 20 && congested.to_mirrors == calm.to_mirrors);
}

/// B3052
#[test]
fn only_the_first_seconds_writes_are_in_doubt_when_a_trunk_stalls() {
    let mut client = Relayed::new(0);
    client.cut();
    let replies = client.stream(35, Duration::from_millis(100));
    let count = |word| replies.iter().filter(|reply| reply.starts_with(word)).count();
    assert!(count("-UNKNOWN") <= 11 && count("-UNKNOWN") + count("-TRYAGAIN") == 35, "{replies:#?}");
    client.fleet.world.net.mend_all();
    client.fleet.run_for(5000);
    assert_eq!(client.call_owner("EXISTS count"), ":0");
}

/// B3052
#[test]
fn a_streams_requests_share_messages_only_while_their_way_has_a_queue() {
    let mut client = Relayed::new(0);
    let messages = [1, 20, 20, 1, 1].map(|delay| {
        client.congest(delay);
        client.connect();
        let stream = |client: &mut Relayed| {
            assert!(client.stream(400, Duration::from_millis(5)).iter().all(|reply| reply.starts_with(':')));
        };
        client.count(stream).to_owner
    });
    println!("{messages:?}");
    assert!(messages[0] >= 400 && messages[2] <= 50 && messages[4] >= 400, "{messages:?}");
}

/// B3052
#[test]
fn only_a_crowded_trunk_outlasts_a_long_silence() {
    let dials = [1, 50].map(|delay| {
        let mut client = Relayed::new(0);
        client.congest(delay);
        (0..20).for_each(|_| assert_eq!(client.call("SET key 1"), "+OK"));
        let dials = |client: &Relayed| client.fleet.world.net.dials(client.relay(), client.fleet.hosts[0]);
        let before = dials(&client);
        client.cut();
        let read = client.send("EXISTS key");
        client.fleet.run_for(6000);
        client.fleet.world.net.mend_all();
        client.reply_to(read);
        assert_eq!(client.call("SET key 2"), "+OK");
        dials(&client) - before
    });
    assert_eq!(dials[0], dials[1] + 1, "{dials:?}");
}

/// B3052
#[test]
fn a_queue_of_seconds_on_the_way_to_an_owner_leaves_no_write_in_doubt() {
    for delay in [300, 600, 750, 900, 1100] {
        let mut client = Relayed::new(0);
        client.congest(delay);
        let replies = client.stream(200, Duration::from_millis(50));
        let count = |word| replies.iter().filter(|reply| reply.starts_with(word)).count();
        println!("{delay} ms: {} refused, {} in doubt", count("-TRYAGAIN"), count("-UNKNOWN"));
        assert_eq!(count(":") + count("-TRYAGAIN"), 200, "{delay} ms: {replies:#?}");
        assert!(client.call_owner("GET count").ends_with(&format!(" {}", count(":"))));
    }
}
