mod rests;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Machine, Net};
use keelbox_seal::Authority;
use keelbox_shares::FREE_BYTES;
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    sync::mpsc,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::{inbox::WINDOW_BYTES, *};

/// A network of one port, which counts its connections and can drop all that they carry.
struct Wire {
    arrive: mpsc::UnboundedSender<Stream>,
    dials: AtomicUsize,
    /// The writes to its sockets, and how many bytes a second each direction carries, if that is limited.
    writes: Arc<AtomicUsize>,
    rate: Arc<AtomicUsize>,
    is_cut: Mutex<Arc<AtomicBool>>,
}

struct Port(tokio::sync::Mutex<mpsc::UnboundedReceiver<Stream>>);

impl Net for Wire {
    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        unreachable!("the one port is made with the network")
    }

    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let ((near, one), (other, far)) = (tokio::io::duplex(64 << 10), tokio::io::duplex(64 << 10));
        let (is_cut, writes, rate) = (self.is_cut.lock().clone(), self.writes.clone(), self.rate.clone());
        tokio::spawn(async move {
            let carry = async |mut from: ReadHalf<_>, mut to: WriteHalf<_>| {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(count @ 1..) = from.read(&mut buffer).await {
                    writes.fetch_add(1, Relaxed);
                    if let Some(micros) = (count * 1_000_000).checked_div(rate.load(Relaxed)) {
                        sleep(Duration::from_micros(micros as u64)).await;
                    }
                    to.write_all(&buffer[..count]).await?;
                }
                to.shutdown().await
            };
            let (one, other) = (tokio::io::split(one), tokio::io::split(other));
            let mut copy =
                std::pin::pin!(futures::future::try_join(carry(one.0, other.1), carry(other.0, one.1)));
            let _ = std::future::poll_fn(|context| match is_cut.load(Relaxed) {
                true => std::task::Poll::Pending,
                false => copy.poll_unpin(context),
            })
            .await;
        });
        self.dials.fetch_add(1, Relaxed);
        self.arrive.send(Box::new(far)).unwrap();
        async { Ok(Box::new(near) as Stream) }.boxed()
    }
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        async { self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into()) }.boxed()
    }

    fn address(&self) -> String {
        String::new()
    }
}

/// A relay and an owner, which draw on one pool.
struct Pair {
    wire: Arc<Wire>,
    shares: Shares,
    trunks: Arc<Trunks>,
    arrivals: mpsc::UnboundedReceiver<(Stream, Relayer)>,
    exiting: CancellationToken,
}

impl Pair {
    fn new(level: Level, memory_bytes: usize) -> Self {
        let ((arrive, port), (pass, arrivals)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let wire = Arc::new(Wire {
            arrive,
            dials: 0.into(),
            writes: Arc::default(),
            rate: Arc::default(),
            is_cut: Mutex::default(),
        });
        let machine = Machine { net: wire.clone(), ..Machine::os() };
        machine.levels.hear_at_least(level);
        let (authority, shares) = (Authority::generate(&machine), Shares::new(machine.clone(), memory_bytes));
        let node = |name| {
            let identity = authority.identity(&machine, Peer::new(Role::Enclave, name));
            Node::new(machine.clone(), &identity, BTreeMap::new()).unwrap()
        };
        let (mut services, exiting, thaw) = (Services::new(), CancellationToken::new(), Thaw::default());
        let terminus = Terminus {
            run: RunId([1; 16]),
            shares: shares.clone(),
            exiting: exiting.clone(),
            retired: CancellationToken::new(),
            times: Box::new(Vec::new),
            arrivals: Box::new(move || Some(pass.clone())),
        };
        Service::FILES.add_to(&mut services, terminus);
        tokio::spawn(node("owner").serve(Box::new(Port(port.into())), services));
        Self { wire, trunks: Trunks::new(node("relay"), shares.clone(), thaw), shares, arrivals, exiting }
    }

    async fn open(&mut self, tenant: &str) -> (Stream, Stream) {
        let (near, (far, _)) = self.open_with_relayer(tenant).await;
        (near, far)
    }

    async fn open_with_relayer(&mut self, tenant: &str) -> (Stream, (Stream, Relayer)) {
        let (near, _, far) = self.open_with_tether(tenant).await;
        (near, far)
    }

    async fn open_with_tether(&mut self, tenant: &str) -> (Stream, Tether, (Stream, Relayer)) {
        let owner = Owner { host: "owner".parse().unwrap(), address: String::new(), run: RunId([1; 16]) };
        let opened = self.trunks.open(&owner, Service::FILES, &tenant.parse().unwrap()).await;
        let (near, (_, tether, _)) = opened.unwrap();
        (near, tether, self.arrivals.recv().await.unwrap())
    }
}

async fn echoes((near, far): &mut (Stream, Stream), len: usize) {
    let (sent, mut heard) = (Vec::from_iter((0..len).map(|at| (at % 251) as u8)), vec![0; len]);
    tokio::try_join!(near.write_all(&sent), far.read_exact(&mut heard)).unwrap();
    let back = std::mem::replace(&mut heard, vec![0; len]);
    tokio::try_join!(far.write_all(&back), near.read_exact(&mut heard)).unwrap();
    assert!(heard == sent);
}

/// Writes until the tunnel takes no more.
async fn stuff(end: &mut Stream) {
    while let Ok(Ok(_)) = timeout(Duration::from_millis(10), end.write(&[0; 10_000])).await {}
}

async fn thousands_of_tunnels_share_a_few_links_and_idle_ones_are_not_charged(level: Level) {
    let (mut pair, mut kept) = (Pair::new(level, 432 << 20), Vec::new());
    for number in 0..6000 {
        let mut tunnel = pair.open("tenant").await;
        echoes(&mut tunnel, if number % 1000 == 0 { 3 << 20 } else { 100 }).await;
        kept.extend((number % 2 == 0).then_some(tunnel));
    }
    assert_eq!(
        (pair.wire.dials.load(Relaxed), pair.shares.of("tenant").held_bytes()),
        (Service::FILES.most_trunks, 0)
    );
    sleep(2 * IDLE_LOOKS * LOOK_EVERY).await;
    echoes(&mut kept[0], 100).await;
    drop(kept);
    sleep(2 * IDLE_LOOKS * LOOK_EVERY).await;
    assert_eq!(pair.shares.held_bytes(), (0, 0), "idle trunks close");
}

async fn the_owners_last_bytes_arrive_and_the_end_is_clean_only_after_a_shutdown(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    for shuts_down in [false, true] {
        let (mut near, mut far) = pair.open("tenant").await;
        near.write_all(b"never read").await.unwrap();
        far.write_all(&[7; 100_000]).await.unwrap();
        if shuts_down {
            far.shutdown().await.unwrap();
        }
        drop(far);
        near.write_all(&vec![0; 1 << 20]).await.unwrap();
        let mut heard = Vec::new();
        assert_eq!((near.read_to_end(&mut heard).await.is_ok(), heard.len()), (shuts_down, 100_000));
    }
    let (mut near, mut far) = pair.open("tenant").await;
    near.shutdown().await.unwrap();
    assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
    drop(near);
    assert!(far.write_all(&vec![0; 1 << 20]).await.is_err(), "nobody is left to take it");
}

async fn unread_tunnels_are_charged_hold_up_no_other_and_cannot_fill_the_host(level: Level) {
    for is_owner_reading in [false, true] {
        let (mut pair, mut unread) = (Pair::new(level, 36 << 20), Vec::new());
        let mut neighbour = pair.open("neighbour").await;
        for count in 1..300 {
            let (near, far) = pair.open("greedy").await;
            let (mut writer, reader) = if is_owner_reading { (near, far) } else { (far, near) };
            stuff(&mut writer).await;
            unread.push((reader, writer));
            let held_bytes = pair.shares.of("greedy").held_bytes();
            assert!(held_bytes > count.min(50) * WINDOW_BYTES / 2 && held_bytes < 32 << 20);
        }
        echoes(&mut neighbour, 10_000).await;
        // An owner sheds requests, and a relay keeps replies.
        assert_eq!(unread.last_mut().unwrap().0.read_u8().await.is_err(), is_owner_reading);
    }
}

async fn replies_arrive_whole_while_a_relays_pool_fills_and_empties(level: Level) {
    let (mut pair, mut seed, mut readers) = (Pair::new(level, 432 << 20), 200_u32, Vec::new());
    let mut random = move |below: u32| {
        seed = seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        (seed >> 8) % below
    };
    for _ in 0..60 {
        let (mut near, mut far) = pair.open("tenant").await;
        let sent = Vec::from_iter((0..random(1 << 20)).map(|at| (at % 251) as u8));
        let (piece_bytes, pause) = (2000 + random(60_000), Duration::from_millis(random(20).into()));
        let reply = sent.clone();
        tokio::spawn(async move { far.write_all(&reply).await.and(far.shutdown().await) });
        readers.push(tokio::spawn(async move {
            let mut heard = Vec::new();
            while (&mut near).take(piece_bytes.into()).read_to_end(&mut heard).await.unwrap() > 0 {
                sleep(pause).await;
            }
            assert!(heard == sent);
        }));
    }
    let mut crowd = pair.shares.of("crowd").empty_charge();
    for turn in 0..101 {
        crowd.force(if turn % 2 == 0 { 350 << 20 } else { (random(2) as usize * 260) << 20 });
        sleep(Duration::from_millis(random(10).into())).await;
    }
    for reader in readers {
        timeout(Duration::from_secs(60), reader).await.unwrap().unwrap();
    }
}

async fn a_relay_whose_pool_overflows_sheds_only_what_its_narrow_windows_came_too_late_for(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let (mut crowd, mut tunnel) = (pair.shares.of("tenant").empty_charge(), pair.open("tenant").await);
    crowd.force(400 << 20);
    sleep(2 * PROBE_EVERY).await;
    stuff(&mut tunnel.1).await;
    assert_eq!(tunnel.0.read(&mut [0; 2 * FREE_BYTES]).await.unwrap(), FREE_BYTES);
    crowd.force(0);
    sleep(2 * PROBE_EVERY).await;
    crowd.force(400 << 20);
    stuff(&mut tunnel.1).await;
    assert!(tunnel.0.read_u8().await.is_err());
}

async fn a_relay_that_is_far_past_its_pool_sheds_even_within_a_narrow_window(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let (mut crowd, mut tunnel) = (pair.shares.of("tenant").empty_charge(), pair.open("tenant").await);
    crowd.force(500 << 20);
    sleep(2 * PROBE_EVERY).await;
    stuff(&mut tunnel.1).await;
    assert!(tunnel.0.read_u8().await.is_err());
}

async fn a_trunk_that_is_silently_dropped_ends_its_tunnels_and_is_replaced(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let (mut near, _far) = pair.open("tenant").await;
    std::mem::take(&mut *pair.wire.is_cut.lock()).store(true, Relaxed);
    near.write_u8(1).await.unwrap();
    let (read, mut next) = tokio::join!(timeout(Duration::from_secs(5), near.read_u8()), pair.open("tenant"));
    assert!(matches!(read, Ok(Err(_))));
    echoes(&mut next, 100).await;
}

async fn an_owner_knows_whether_a_tunnels_relay_is_waiting_and_has_ever_been_away(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let verdicts = |relayer: &Relayer| (relayer.is_waiting(), relayer.has_stayed());
    let (_near, (_far, old)) = pair.open_with_relayer("tenant").await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(verdicts(&old), (true, true));

    // Nothing runs meanwhile.
    tokio::time::advance(Duration::from_secs(3)).await;
    sleep(PROBE_EVERY).await;
    let (near, (_far, new)) = pair.open_with_relayer("tenant").await;
    assert_eq!((verdicts(&old), verdicts(&new)), ((true, false), (true, true)));

    drop(near);
    sleep(Duration::from_millis(1)).await;
    assert_eq!((verdicts(&old), verdicts(&new)), ((true, false), (false, false)));

    pair.wire.is_cut.lock().store(true, Relaxed);
    sleep(SILENT_PAUSES * PROBE_EVERY).await;
    assert_eq!(verdicts(&old), (false, false));
}

async fn a_tunnel_that_is_read_slowly_is_charged_its_whole_buffer_and_keeps_to_one_window(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let ((mut near, mut far), share) = (pair.open("tenant").await, pair.shares.of("tenant"));
    for _ in 0..100 {
        stuff(&mut far).await;
        near.read_exact(&mut [0; 30_000]).await.unwrap();
        assert_eq!(share.held_bytes(), WINDOW_BYTES - FREE_BYTES);
    }
}

async fn a_dial_does_not_wait_for_the_task_that_began_it(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let owner = Owner { host: "owner".parse().unwrap(), address: String::new(), run: RunId([1; 16]) };
    let (trunks, name) = (pair.trunks.clone(), "stranger".parse().unwrap());
    let mut starved = Box::pin(trunks.open(&owner, Service::FILES, &name));
    assert!((&mut starved).now_or_never().is_none());
    echoes(&mut timeout(PROBE_EVERY, pair.open("tenant")).await.unwrap(), 100).await;
}

async fn a_relay_takes_the_last_replies_of_an_owner_that_exits(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let (mut crowd, (mut near, mut far)) =
        (pair.shares.of("tenant").empty_charge(), pair.open("tenant").await);
    crowd.force(200 << 20);
    pair.exiting.cancel();
    let (replies, mut heard) = (vec![7; 3 << 20], Vec::new());
    {
        let mut writing = std::pin::pin!(far.write_all(&replies));
        assert!(timeout(PROBE_EVERY, &mut writing).await.is_err(), "the tenant has no room");
        crowd.force(0);
        timeout(PROBE_EVERY, writing).await.unwrap().unwrap();
    }
    far.shutdown().await.unwrap();
    near.read_to_end(&mut heard).await.unwrap();
    assert!(heard == replies);
}

async fn a_narrowed_window_is_not_filled_by_what_was_read_before(level: Level) {
    let mut pair = Pair::new(level, 432 << 20);
    let (mut crowd, mut tunnel) = (pair.shares.of("crowd").empty_charge(), pair.open("tenant").await);
    echoes(&mut tunnel, 30_000).await;
    crowd.force(400 << 20);
    sleep(2 * PROBE_EVERY).await;
    timeout(PROBE_EVERY, echoes(&mut tunnel, 30_000)).await.unwrap();
}

macro_rules! at_both_levels {
    ($($test:ident,)*) => {$(
        mod $test {
            #[tokio::test(start_paused = true)]
            async fn at_level_9() {
                super::$test(super::Level::NINE).await;
            }

            #[tokio::test(start_paused = true)]
            async fn at_level_10() {
                super::$test(super::Level::TEN).await;
            }
        }
    )*};
}

at_both_levels! {
    thousands_of_tunnels_share_a_few_links_and_idle_ones_are_not_charged,
    the_owners_last_bytes_arrive_and_the_end_is_clean_only_after_a_shutdown,
    unread_tunnels_are_charged_hold_up_no_other_and_cannot_fill_the_host,
    replies_arrive_whole_while_a_relays_pool_fills_and_empties,
    a_relay_whose_pool_overflows_sheds_only_what_its_narrow_windows_came_too_late_for,
    a_relay_that_is_far_past_its_pool_sheds_even_within_a_narrow_window,
    a_trunk_that_is_silently_dropped_ends_its_tunnels_and_is_replaced,
    an_owner_knows_whether_a_tunnels_relay_is_waiting_and_has_ever_been_away,
    a_tunnel_that_is_read_slowly_is_charged_its_whole_buffer_and_keeps_to_one_window,
    a_dial_does_not_wait_for_the_task_that_began_it,
    a_relay_takes_the_last_replies_of_an_owner_that_exits,
    a_narrowed_window_is_not_filled_by_what_was_read_before,
}

#[tokio::test(start_paused = true)]
async fn tunnels_outlive_the_rise_of_the_level_and_new_ones_take_the_new_trunk() {
    let mut pair = Pair::new(Level::NINE, 432 << 20);
    let mut old = pair.open("tenant").await;
    pair.trunks.node.machine().levels.hear_at_least(Level::TEN);
    let mut new = pair.open("tenant").await;
    sleep(2 * IDLE_LOOKS * LOOK_EVERY).await;
    tokio::join!(echoes(&mut old, 100_000), echoes(&mut new, 100_000));
    drop(old);
    sleep(2 * IDLE_LOOKS * LOOK_EVERY).await;
    assert_eq!(pair.wire.dials.load(Relaxed), 2);
    let idle_bytes = pair.shares.of("").held_bytes() - 2 * pump::IDLE_BYTES;
    assert!(idle_bytes < 100, "one trunk is left, which has given its buffers back: {idle_bytes}");
}

#[tokio::test(start_paused = true)]
async fn the_requests_of_many_tunnels_go_in_one_write_and_need_no_task_or_credit() {
    let (mut pair, mut tunnels) = (Pair::new(Level::TEN, 432 << 20), Vec::new());
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    tunnels.push(pair.open("tenant").await);
    let tasks_before = tasks();
    for _ in 1..BUSY_TUNNELS {
        tunnels.push(pair.open("tenant").await);
    }
    sleep(Duration::from_millis(10)).await;
    let writes_before = pair.wire.writes.load(Relaxed);
    for _ in 0..100 {
        futures::future::join_all(tunnels.iter_mut().map(|tunnel| echoes(tunnel, 200))).await;
    }
    assert_eq!((pair.wire.writes.load(Relaxed) - writes_before, tasks()), (200, tasks_before));
}

#[tokio::test(start_paused = true)]
async fn on_a_slow_link_long_transfers_take_turns_and_hold_up_neither_short_requests_nor_probes() {
    let (mut pair, mut transfers) = (Pair::new(Level::TEN, 432 << 20), tokio::task::JoinSet::new());
    let (near, (far, relayer)) = pair.open_with_relayer("quiet").await;
    let (mut quiet, began) = ((near, far), Instant::now());
    for _ in 0..400 {
        let mut tunnel = pair.open("busy").await;
        transfers.spawn(async move {
            sleep(PROBE_EVERY).await;
            echoes(&mut tunnel, 200_000).await;
            began.elapsed()
        });
    }
    pair.wire.rate.store(1 << 20, Relaxed);
    let mut times = Vec::new();
    while !transfers.is_empty() {
        timeout(PROBE_EVERY, echoes(&mut quiet, 100)).await.unwrap();
        times.extend(std::iter::from_fn(|| transfers.try_join_next()).map(Result::unwrap));
    }
    assert!(relayer.has_stayed());
    assert!(times[200] > times[399] / 2, "{:?} and {:?}", times[200], times[399]);
}

#[tokio::test(start_paused = true)]
async fn on_a_slow_link_a_tunnel_still_ends_behind_its_bytes() {
    let (mut pair, mut readers) = (Pair::new(Level::TEN, 432 << 20), tokio::task::JoinSet::new());
    for number in 0..60 {
        let ((mut near, mut far), shuts_down) = (pair.open("tenant").await, number % 2 == 0);
        readers.spawn(async move {
            sleep(PROBE_EVERY).await;
            far.write_all(&[7; 50_000]).await.unwrap();
            if shuts_down {
                far.shutdown().await.unwrap();
            }
            drop(far);
            let mut heard = Vec::new();
            assert_eq!((near.read_to_end(&mut heard).await.is_ok(), heard.len()), (shuts_down, 50_000));
        });
    }
    pair.wire.rate.store(1 << 20, Relaxed);
    readers.join_all().await;
}

#[tokio::test(start_paused = true)]
async fn only_a_reading_that_no_delay_explains_shows_a_freeze() {
    let (thaw, dialled) = (Thaw::default(), Instant::now());
    sleep(Duration::from_secs(3)).await;
    let mut follower = Follower::new(dialled, thaw.clone(), Default::default());
    // The first beat was held up as long as the dial.
    for millis in [0, 3000, 3500, 4000] {
        follower.hear_beat(Duration::from_millis(millis));
        sleep(presence::PAUSE).await;
    }
    follower.look_for_freeze(Duration::from_millis(4500));
    assert!(thaw.last().is_none());
    follower.look_for_freeze(Duration::from_millis(7500));
    assert!(thaw.last().is_some());
}
