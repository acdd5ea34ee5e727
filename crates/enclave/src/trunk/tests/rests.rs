//! What a trunk sends for few requests or none, and what its ends still know of each other.

use super::*;
use crate::trunk::presence::{PAUSE, REST, VALIDITY};

/// A write's wait for the ledger.
const WAIT: Duration = Duration::from_millis(33);

/// One tunnel, which rests between its requests as a Redis client's does.
struct Client {
    pair: Pair,
    near: Stream,
    tether: Tether,
    far: Stream,
    relayer: Relayer,
}

impl Client {
    async fn resting() -> Self {
        let mut pair = Pair::new(Level::TEN, 432 << 20);
        let (near, tether, (far, relayer)) = pair.open_with_tether("tenant").await;
        let mut client = Self { pair, near, tether, far, relayer };
        client.ask().await;
        sleep(2 * PAUSE).await;
        client
    }

    async fn send(&mut self) {
        self.tether.set_resting(false);
        self.near.write_u8(1).await.unwrap();
    }

    async fn ask(&mut self) {
        self.send().await;
        self.far.read_u8().await.unwrap();
        sleep(WAIT).await;
        assert!(self.relayer.has_stayed());
        self.far.write_u8(2).await.unwrap();
        self.near.read_u8().await.unwrap();
        self.tether.set_resting(true);
    }

    fn take_writes(&self) -> usize {
        self.pair.wire.writes.swap(0, Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn a_trunk_at_rest_sends_one_message_each_way_in_eight_seconds_and_a_watched_one_two_a_second() {
    let client = Client::resting().await;
    client.take_writes();
    sleep(Duration::from_secs(84)).await;
    assert_eq!(client.take_writes(), 2 * 10);
    client.tether.set_resting(false);
    sleep(REST).await;
    client.take_writes();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(client.take_writes(), 2 * 20);
}

#[tokio::test(start_paused = true)]
async fn a_request_is_one_message_each_way_and_waits_for_no_probe_however_long_since_the_last() {
    for gap in [1, 20, 80, 300, 700, 2400, 2600, 7000].map(Duration::from_millis) {
        let mut client = Client::resting().await;
        client.take_writes();
        for _ in 0..50 {
            let began = Instant::now();
            client.ask().await;
            assert_eq!(began.elapsed(), WAIT);
            sleep(gap).await;
        }
        assert_eq!(client.take_writes(), 2 * 50, "{gap:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_ends_a_rest_is_not_taken_for_new_once_the_network_has_held_it_up() {
    let mut client = Client::resting().await;
    sleep(REST / 2).await;
    // Its few bytes then take longer than the relay waits.
    client.pair.wire.rate.store(1, Relaxed);
    client.send().await;
    sleep(WAIT).await;
    assert!(client.far.read_u8().await.is_err(), "the relay has given it up");

    let presence = Arc::new(Presence::new());
    let stayed_after = |date| {
        let inbox = Arc::new(Mutex::new(inbox::Inbox::new(&client.pair.shares.of("tenant"))));
        let relayer = Relayer::new(presence.clone(), inbox);
        presence.note_rest(presence.began, date);
        (relayer.is_waiting(), relayer.has_stayed())
    };
    sleep(REST).await;
    assert_eq!(stayed_after(REST - PAUSE), (true, true));
    assert_eq!(stayed_after(REST - VALIDITY), (false, false));
    // The owner's clock has stood still, so the relay's deadlines are too late.
    assert_eq!(stayed_after(REST + PAUSE), (false, false));
    assert_eq!(stayed_after(Duration::MAX), (false, false));
}

#[tokio::test(start_paused = true)]
async fn after_a_rest_each_end_misses_the_other_as_soon_as_ever() {
    for is_delivered in [false, true] {
        let mut client = Client::resting().await;
        sleep(REST / 2).await;
        let began = Instant::now();
        client.pair.wire.is_cut.lock().store(!is_delivered, Relaxed);
        client.send().await;
        if is_delivered {
            client.far.read_u8().await.unwrap();
            client.pair.wire.is_cut.lock().store(true, Relaxed);
        }
        sleep(VALIDITY).await;
        assert!(!client.relayer.is_waiting());
        assert!(client.near.read_u8().await.is_err());
        assert_eq!(began.elapsed(), (SILENT_PAUSES + 1) * PROBE_EVERY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_is_an_absence_only_if_something_is_under_way() {
    for is_under_way in [false, true] {
        let mut client = Client::resting().await;
        if is_under_way {
            client.send().await;
            client.far.read_u8().await.unwrap();
        }
        tokio::time::advance(Duration::from_secs(3)).await;
        sleep(PROBE_EVERY).await;
        client.send().await;
        client.far.read_u8().await.unwrap();
        assert_eq!(client.relayer.has_stayed(), !is_under_way);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dial_asks_a_trunk_at_rest_for_its_clock() {
    let client = Client::resting().await;
    sleep(REST / 2).await;
    let lag = || Instant::now() - client.relayer.moment(client.tether.on_owners_clock(Instant::now()));
    assert!(lag() > REST / 2 / 64);
    let other = Owner { host: "owner".parse().unwrap(), address: String::new(), run: RunId([2; 16]) };
    client.pair.trunks.open(&other, Service::FILES, &"other".parse().unwrap()).await.unwrap();
    assert_eq!(lag(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn after_a_rest_a_leap_of_the_owners_clock_shows_a_freeze_and_a_standstill_sets_the_relay_right() {
    for (gained_millis, is_frozen) in [(-5000, false), (0, false), (1500, false), (2500, true)] {
        let thaw = Thaw::default();
        let mut follower = Follower::new(Instant::now(), thaw.clone(), Default::default());
        for rests in 0..3 {
            follower.hear_beat(rests * REST);
            sleep(REST).await;
            follower.note_answer(Instant::now());
        }
        let told = Duration::from_millis((3 * REST.as_millis() as i64 + gained_millis) as u64);
        follower.hear_beat(told);
        assert_eq!((thaw.last().is_some(), follower.clock.at(Instant::now())), (is_frozen, told));
    }
}
