//! What clients wait while a fleet is rolled. `ROLL=9,133,1200` sets the hosts, and each one's tenants and writes a second.

use std::collections::BTreeMap;

use keelbox_sim::roll::{Plan, Rolled, run};

fn roll(library: Option<&'static str>) -> Rolled {
    let rolled = run(0, Plan { hosts: 3, tenants_per_host: 8, writes: 100.0, library }.sized_by_variable());
    let mut seconds = BTreeMap::<_, [u64; 4]>::new();
    for write in &rolled.writes {
        let (second, at) =
            (seconds.entry(write.due / 1000).or_default(), 2 * usize::from(rolled.met_a_stop(write)));
        (second[at], second[at + 1]) =
            (second[at] + u64::from(write.wait > 70), second[at + 1].max(write.wait));
    }
    println!("second: over 70 ms, longest; the same through a stopping host");
    seconds.iter().for_each(|(second, waits)| println!("{second}: {waits:?}"));
    let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|share| rolled.percentile(share));
    let (writes, cut_off, stops) = (rolled.writes.len(), rolled.cut_off, &rolled.stops);
    let slow = rolled.writes.iter().filter(|it| it.wait > 70).count();
    println!(
        "{writes} writes, {slow} over 70 ms, {cut_off} cut off; p50 {p50}, p99 {p99}, longest {longest}; stops {stops:?}"
    );
    let first_stop = rolled.stops.values().map(|(began, _)| *began).min().expect("hosts have stopped");
    let mut causes = BTreeMap::<_, (u64, u64)>::new();
    for write in rolled.writes.iter().filter(|it| it.wait > p50 + 10) {
        let cause = match () {
            () if write.due + write.wait < first_stop => "a replica's restart",
            () if write.met_a_login => "a new connection",
            () => "a move, or a reply that was kept back",
        };
        let (count, longest) = causes.entry(cause).or_default();
        (*count, *longest) = (*count + 1, write.wait.max(*longest));
    }
    println!("over 10 ms late, and the longest, by what they met: {causes:?}");
    assert_eq!(rolled.wrong, [""; 0]);
    rolled
}

#[test]
fn only_replies_that_a_stopping_host_keeps_back_wait_over_a_quarter_of_a_second() {
    let rolled = roll(None);
    let slow = rolled.writes.iter().find(|write| write.wait > 250 && !rolled.met_a_stop(write));
    assert!(slow.is_none(), "{slow:?}");
}

#[test]
fn clients_that_resume_hold_no_stop_up_and_have_no_reply_kept_back() {
    let rolled = roll(Some("ioredis"));
    // A round trip each to drain, to fence and to write, and none to find the heir or to log in there.
    assert!(rolled.percentile(1.0) <= 150);
    assert!(rolled.stops.values().all(|(began, ended)| ended - began < 2000));
}
