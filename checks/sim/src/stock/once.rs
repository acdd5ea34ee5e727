//! Clients of relays or of `keelbox connect`, which never send a request again, while hosts are lost.
//! Every reply is checked against what came before.
//!
//! Each client has a counter of its own, whose every value it can foretell. All share a list, and a counter under `WATCH`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_machine::memory::Loss;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use super::{Dialler, await_copies, connect::Connect, exchange, four_hosts, limits, owner, stage_with};
use crate::{Fleet, shape::pick, world::Site};

/// The hosts that hold the clients' connections: a mirror, which may take the tenant over, and a host with no copy.
const RELAYS: [usize; 2] = [1, 3];
const CLIENTS: usize = 8;
/// A value that makes a reply too long to be stored.
const LONG: &str = "a-value-that-is-set-once-and-never-changes";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerCut,
    Hang,
    /// The owner lives on, and all its connections are reset.
    Reset,
    /// It hangs, and a clone starts on its disk.
    Clone,
    /// It is killed, and so is the next as soon as it has fenced.
    TwoKills,
    /// It is asked to stop.
    Stop,
    /// It hears only its clients.
    CutOff,
    /// Every host hangs, for longer than a request may wait.
    AllHang,
    /// It is killed while the tenant is held to so many requests and bytes a second.
    KillUnderLimit(u64, u64),
}

/// How the clients reach the owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Relays,
    Connect,
    /// The same, but it stays with any host. Each fault strikes that one.
    ConnectIndirectly,
}

#[derive(Debug, Default)]
pub struct Verdict {
    pub errors: Vec<String>,
    pub wrongs: Vec<String>,
    pub requests: u64,
    /// The longest wait for a pipeline's replies, through each fault.
    pub pauses: Vec<(Fault, Duration)>,
}

#[derive(Default)]
struct Notes {
    verdict: Verdict,
    longest_wait: Duration,
    /// Each item of the list, with whether it is known to have been pushed.
    pushed: BTreeMap<String, bool>,
    popped: Vec<String>,
    unknown_pops: usize,
    /// The least and the most that the shared counter can hold.
    shared: (u64, u64),
    is_over: bool,
}

fn number(reply: &str) -> Option<u64> {
    if reply.ends_with("$-1") { Some(0) } else { reply.rsplit([' ', ':']).next()?.parse().ok() }
}

impl Notes {
    /// `own` is the least and the most that the client's own counter can hold.
    fn judge(&mut self, request: &str, reply: &str, own: &mut (u64, u64)) {
        let (has_failed, is_unknown) = (reply.starts_with('-'), reply.starts_with("-UNKNOWN"));
        self.verdict.requests += 1;
        self.verdict.errors.extend(has_failed.then(|| format!("{request}: {reply}")));
        let added = match request.split(' ').collect::<Vec<_>>()[..] {
            ["INCR" | "EXEC", ..] if reply != "+QUEUED" => 1,
            ["GET", "long"] if !has_failed && !reply.ends_with(LONG) => 0,
            ["GET", "long"] => return,
            ["GET" | "MGET", ..] => 0,
            ["RPUSH", _, item] if is_unknown || !has_failed => {
                return self.pushed.extend([(item.into(), !has_failed)]);
            }
            ["LPOP" | "BLPOP", ..] if has_failed => return self.unknown_pops += usize::from(is_unknown),
            ["LPOP" | "BLPOP", ..] if !reply.ends_with("-1") => {
                return self.popped.extend(reply.rsplit(' ').next().map(str::to_owned));
            }
            _ => return,
        };
        match number(reply) {
            _ if has_failed => own.1 += added * u64::from(is_unknown),
            Some(count) if (own.0 + added..=own.1 + added).contains(&count) => *own = (count, count),
            _ => self.verdict.wrongs.push(format!("{request} got {reply}, after {own:?}")),
        }
    }
}

fn draw(rng: &mut SmallRng, client: usize, round: usize, has_long_reads: bool) -> Vec<String> {
    let request = |index| match rng.random_range(0..16) {
        0..4 if has_long_reads => vec!["GET long".to_owned(), format!("INCR own{client}")],
        0..4 => vec![format!("INCR own{client}")],
        4 if has_long_reads => vec!["GET long".to_owned()],
        5 if has_long_reads => vec![format!("MGET long own{client}")],
        4..8 => vec![format!("GET own{client}")],
        8..11 => vec![format!("RPUSH list {client}.{round}.{index}")],
        11..13 => vec!["LPOP list".to_owned()],
        13 => vec!["BLPOP list 0.02".to_owned()],
        14 => vec!["MULTI".to_owned(), format!("INCR own{client}"), "EXEC".to_owned()],
        _ => vec![format!("SET timed{client} {round} EX 100"), format!("PUBLISH news {round}")],
    };
    (0..[1, 3, 12][client % 3]).flat_map(request).collect()
}

async fn keep_asking(
    (dialler, connect): (Dialler, Option<Connect>),
    notes: Arc<Mutex<Notes>>,
    client: usize,
    seed: u64,
    has_long_reads: bool,
) {
    let (rng, mut own) = (&mut SmallRng::seed_from_u64(seed), (0, 0));
    let mut link = match connect {
        Some(connect) => connect.open().0,
        None => dialler.connect(RELAYS[client % RELAYS.len()]).await.expect("its host is up").0,
    };
    let mut ask = async |requests: &[String]| {
        let began = Instant::now();
        // Each piece is a batch of its own, so reads and writes wait at the gate side by side.
        let replies = exchange(&mut link, requests, 40).await.expect("no relayed client is closed");
        let longest = &mut notes.lock().longest_wait;
        *longest = began.elapsed().max(*longest);
        replies
    };
    assert_eq!(ask(&[format!("SET long {LONG}")]).await, ["+OK"]);
    for round in (0..).take_while(|_| !notes.lock().is_over) {
        sleep(Duration::from_millis(rng.random_range(0..10))).await;
        if rng.random_bool(0.8) {
            let requests = draw(rng, client, round, has_long_reads);
            let replies = ask(&requests).await;
            requests
                .iter()
                .zip(replies)
                .for_each(|(request, reply)| notes.lock().judge(request, &reply, &mut own));
            continue;
        }
        // The write behind the read makes it one that cannot run again.
        let requests = ["WATCH shared".to_owned(), "GET shared".to_owned(), format!("INCR own{client}")];
        let replies = ask(&requests).await;
        notes.lock().judge(&requests[2], &replies[2], &mut own);
        let Some(seen) = number(&replies[1]).filter(|_| replies[0] == "+OK") else {
            notes.lock().verdict.errors.push(format!("{replies:?}"));
            ask(&["UNWATCH".to_owned()]).await;
            continue;
        };
        let reply =
            ask(&["MULTI".to_owned(), format!("SET shared {}", seen + 1), "EXEC".to_owned()]).await.remove(2);
        let Notes { shared, verdict, .. } = &mut *notes.lock();
        shared.0 += u64::from(reply == "*1 +OK");
        shared.1 += u64::from(reply == "*1 +OK" || reply.starts_with("-UNKNOWN"));
        verdict.errors.extend(reply.starts_with('-').then(|| format!("EXEC: {reply}")));
    }
}

fn strike(
    fleet: &mut Fleet,
    fault: Fault,
    first: Site,
    relays: &[Site],
    open_port: impl Fn(&mut Fleet, Site),
) {
    let hosts = fleet.hosts.clone();
    match fault {
        Fault::Kill | Fault::TwoKills => fleet.world.kill(first),
        Fault::KillUnderLimit(requests, bytes) => {
            limits::set(fleet, requests, bytes);
            fleet.run_for(5000);
            fleet.world.kill(first);
        }
        Fault::PowerCut => fleet.world.cut_power(first, Loss::All),
        Fault::Hang | Fault::Clone => fleet.world.pause(first),
        Fault::Reset => fleet.world.net.reset(first),
        Fault::Stop => fleet.drain(first),
        Fault::CutOff => hosts.iter().chain(&fleet.replicas).for_each(|other| {
            fleet.world.net.cut(first, *other);
            fleet.world.net.cut(*other, first);
        }),
        Fault::AllHang => {
            hosts.iter().for_each(|host| fleet.world.pause(*host));
            fleet.run_for(6000);
            hosts.iter().for_each(|host| fleet.world.resume(*host, true));
        }
    }
    let clone = (fault == Fault::Clone).then(|| fleet.start_clone(first, None));
    if fault == Fault::TwoKills {
        assert!(fleet.run_until(|fleet| owner(fleet) != first), "nobody takes over");
        let (second, lasts) = (owner(fleet), fleet.world.rng.random_range(0..150));
        fleet.restart(first);
        open_port(fleet, first);
        fleet.run_for(lasts);
        if !relays.contains(&second) {
            fleet.world.kill(second);
        }
    }
    fleet.run_for(2500);
    clone.into_iter().for_each(|clone| fleet.world.kill(clone));
    fleet.world.resume(first, true);
    match fault {
        Fault::CutOff => fleet.world.net.mend_all(),
        Fault::KillUnderLimit(..) => {
            fleet.run_for(2500);
            limits::set(fleet, 0, 0);
        }
        Fault::Stop => assert!(fleet.run_until(|fleet| !fleet.world.is_up(first)), "the host never stops"),
        _ => {}
    }
}

/// Plays one seed.
pub fn run(seed: u64, way: Way, faults: &[Fault], has_long_reads: bool) -> Verdict {
    let (mut fleet, site, dialler, open_port) = stage_with(four_hosts(seed), way != Way::Relays);
    let relays = Vec::from_iter(RELAYS.iter().filter(|_| way == Way::Relays).map(|host| fleet.hosts[*host]));
    let notes = Arc::new(Mutex::new(Notes::default()));
    let others = Vec::from_iter(fleet.hosts.iter().copied().filter(|host| !relays.contains(host)));
    // A young fleet is slow to fail over, on purpose.
    fleet.run_for(25_000);
    let connect =
        (way != Way::Relays).then(|| Connect::start(&mut fleet, site, &dialler, way == Way::Connect));
    let mut clients = Vec::from_iter((0..CLIENTS).map(|client| {
        let (seed, way) = (fleet.world.rng.random(), (dialler.clone(), connect.clone()));
        fleet.world.spawn(site, keep_asking(way, notes.clone(), client, seed, has_long_reads))
    }));
    clients.extend(connect.clone().map(|connect| {
        let notes = notes.clone();
        fleet.world.spawn(site, async move {
            let wrong = connect.keep_giving_up(seed, || notes.lock().is_over).await;
            notes.lock().verdict.wrongs.extend(wrong);
        })
    }));
    for &fault in faults {
        let (name, to) = (fleet.names[0].clone(), pick(&mut fleet.world.rng, &others));
        let to = fleet.host_name(to);
        let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await);
        fleet.wait(moved).expect("the administrator lives").expect("a healthy fleet obeys");
        await_copies(&mut fleet);
        let calm = fleet.world.rng.random_range(1000..1500);
        fleet.run_for(calm);
        notes.lock().longest_wait = Duration::ZERO;
        let (owner, talks_to) = (owner(&mut fleet), connect.as_ref().map(|it| it.host(&fleet)));
        assert!(way != Way::Connect || talks_to == Some(owner), "it has not followed the move");
        strike(&mut fleet, fault, talks_to.unwrap_or(owner), &relays, &open_port);
        let pause = notes.lock().longest_wait;
        notes.lock().verdict.pauses.push((fault, pause));
        for host in Vec::from_iter(others.iter().filter(|host| !fleet.world.is_up(**host))) {
            fleet.restart(*host);
            open_port(&mut fleet, *host);
        }
        await_copies(&mut fleet);
    }
    notes.lock().is_over = true;
    assert!(fleet.run_until(|_| clients.iter().all(|client| client.has_ended())), "the clients never finish");
    let last = fleet.world.spawn(site, async move {
        let requests = ["GET shared".to_owned(), "LRANGE list 0 -1".to_owned()];
        dialler.call(&mut None, &requests, &mut SmallRng::seed_from_u64(0)).await.0
    });
    let last = fleet.wait(last).expect("the tenant is served");
    let Notes { mut verdict, mut pushed, mut popped, unknown_pops, shared, .. } =
        std::mem::take(&mut *notes.lock());
    if !number(&last[0]).is_some_and(|count| (shared.0..=shared.1).contains(&count)) {
        verdict.wrongs.push(format!("the shared counter holds {}, after {shared:?}", last[0]));
    }
    popped.extend(last[1].split(' ').skip(2).step_by(2).map(str::to_owned));
    let strangers = popped.iter().filter(|item| pushed.remove(*item).is_none());
    verdict
        .wrongs
        .extend(strangers.map(|item| format!("{item} was in the list more often than it was pushed")));
    pushed.retain(|_, is_known| *is_known);
    verdict
        .wrongs
        .extend((pushed.len() > unknown_pops).then(|| format!("the list has lost some of {pushed:?}")));
    verdict
}
