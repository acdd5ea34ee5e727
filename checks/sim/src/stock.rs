//! Clients that retry as stock Redis clients do by default, behind a balancer, on the hosts' real `records` ports.
//!
//! They have the boldest rules of redis-py, ioredis and go-redis together. A pipeline is sent again, whole, if its replies
//! take five seconds, if its connection ends first, or if its first reply is `TRYAGAIN`. Each write adds one to a key of its
//! own, so the keys say afterwards how often each took effect.

mod connect;
pub mod limits;
pub mod messages;
pub mod once;
pub mod relays;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use keelbox_machine::{Machine, Stream};
use keelbox_resp::Doorway;
use keelbox_seal::{Peer, Role, ServerCertificate, client_tls_config};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsConnector;

pub use self::connect::waits_in_an_outage;
use crate::{Fleet, Shape, shape::pick, world::Site};

const TIME_OUT: Duration = Duration::from_secs(5);
const RETRIES: usize = 10;
const CLIENTS: usize = 6;
const STREAMERS: usize = 3;
const FAULTS: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    /// The ledger, disks and links between hosts stop for a while. No host is paused or killed.
    Stalls,
    /// Tenants are moved, and hosts are drained or asked to stop.
    Upkeep,
    /// The tenant's limits come and go.
    Limits,
}

/// What the clients' programs were told, and what went wrong.
#[derive(Debug, Default)]
pub struct Told {
    /// By the first word.
    pub errors: BTreeMap<String, u64>,
    pub resends: u64,
    pub writes: u64,
    /// Each write that took effect twice, or that did not do as its program was told.
    pub misled: Vec<String>,
    /// The faults, and each error's first appearance.
    pub story: Vec<String>,
    /// The last word on each write, by its key.
    replies: BTreeMap<String, String>,
    is_over: bool,
}

#[derive(Clone)]
pub(crate) struct Dialler {
    pub machine: Machine,
    pub tls: TlsConnector,
    pub ports: Vec<String>,
    pub login: String,
}

pub type Link = BufReader<Stream>;

fn any_host() -> Peer {
    Peer::new(Role::Enclave, "any")
}

impl Dialler {
    /// The first port that takes the connection, from `first` on.
    pub async fn connect(&self, first: usize) -> io::Result<(Link, String)> {
        for port in self.ports.iter().cycle().skip(first).take(self.ports.len()) {
            if let Ok(stream) = self.machine.net.connect(port).await {
                let stream = self.tls.connect(any_host().server_name(), stream).await?;
                let mut link = BufReader::new(Box::new(stream) as Stream);
                let verdict =
                    exchange(&mut link, std::slice::from_ref(&self.login), usize::MAX).await?.remove(0);
                return Ok((link, verdict.replacen("-LOADING ", "-", 1)));
            }
        }
        Err(io::ErrorKind::ConnectionRefused.into())
    }

    /// The replies of the last attempt, and how many attempts came before it.
    async fn call(
        &self,
        link: &mut Option<Link>,
        requests: &[String],
        rng: &mut SmallRng,
    ) -> (Vec<String>, u64) {
        let mut replies = Vec::new();
        for attempt in 0..=RETRIES as u64 {
            let attempted = async {
                if link.is_none() {
                    match timeout(TIME_OUT, self.connect(rng.random_range(0..self.ports.len()))).await?? {
                        (new, verdict) if verdict == "+OK" => *link = Some(new),
                        (_, verdict) => return Ok(vec![verdict; requests.len()]),
                    }
                }
                let piece_bytes = pick(rng, &[40, 1200, usize::MAX]);
                timeout(TIME_OUT, exchange(link.as_mut().expect("it is open"), requests, piece_bytes)).await?
            };
            replies = attempted.await.unwrap_or_else(|_: io::Error| {
                *link = None;
                vec!["-BROKEN".to_owned(); requests.len()]
            });
            if !replies[0].starts_with("-TRYAGAIN ") && replies[0] != "-BROKEN" {
                return (replies, attempt);
            }
            sleep(Duration::from_millis(rng.random_range(0..(10 << attempt).min(1000)))).await;
        }
        (replies, RETRIES as u64)
    }
}

/// Writes all the requests, in pieces, and then reads the first line of each reply.
pub(crate) async fn exchange(
    link: &mut Link,
    requests: &[String],
    piece_bytes: usize,
) -> io::Result<Vec<String>> {
    let encode = |request: &String| {
        let words = request.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len()));
        format!("*{}\r\n{}", request.split(' ').count(), String::from_iter(words))
    };
    let bytes = String::from_iter(requests.iter().map(encode)).into_bytes();
    for (number, piece) in bytes.chunks(piece_bytes.max(bytes.len() / 4)).enumerate() {
        sleep(Duration::from_millis(number.min(1) as u64)).await;
        link.write_all(piece).await?;
        link.flush().await?;
    }
    let mut replies = Vec::new();
    for _ in requests {
        let (mut lines, mut left) = (Vec::new(), 1);
        while left > 0 {
            let mut line = String::new();
            if link.read_line(&mut line).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            left += match (&line[..1], line[1..].trim_end().parse::<usize>()) {
                ("*", Ok(items)) => items,
                ("$", Ok(_)) => 1,
                _ => 0,
            };
            left -= 1;
            lines.push(line.trim_end().to_owned());
        }
        replies.push(lines.join(" "));
    }
    Ok(replies)
}

/// A pipeline, and the key of each write in it with the place of the reply that speaks for it.
fn draw(rng: &mut SmallRng, prefix: &str) -> (Vec<String>, Vec<(String, usize)>) {
    let (mut requests, mut writes) = (Vec::new(), Vec::new());
    for number in 0..pick(rng, &[1, 1, 2, 3, 6]) {
        let key = format!("{prefix}-{number}");
        match rng.random_range(0..12) {
            0..3 => requests.push("GET other".to_owned()),
            3 => requests
                .push(pick(rng, &["PING", "TTL timed", "SET timed 1 EX 100", "PERSIST timed"]).to_owned()),
            4 => requests.push(format!("SET large {}", "v".repeat(pick(rng, &[100, 100, 100, 20_000])))),
            kind @ 5..8 => {
                requests.extend((kind == 5).then(|| format!("WATCH {key}")));
                requests.extend(["MULTI".to_owned(), format!("INCR {key}"), "EXEC".to_owned()]);
                writes.push((key, requests.len() - 1));
            }
            _ => {
                requests.push(format!("INCR {key}"));
                writes.push((key, requests.len() - 1));
            }
        }
    }
    (requests, writes)
}

async fn keep_calling(dialler: Dialler, told: Arc<Mutex<Told>>, client: usize, seed: u64) {
    let (rng, mut link) = (&mut SmallRng::seed_from_u64(seed), None);
    let think = pick(rng, &[0, 30, 300]);
    for round in 0.. {
        sleep(Duration::from_millis(rng.random_range(0..=think))).await;
        if told.lock().is_over {
            return;
        }
        let (requests, writes) = draw(rng, &format!("k{client}-{round}"));
        let (replies, resends) = dialler.call(&mut link, &requests, rng).await;
        let told = &mut *told.lock();
        told.resends += resends;
        for error in replies.iter().filter(|reply| reply.starts_with('-')) {
            *told.errors.entry(error[1..].split(' ').next().unwrap_or_default().to_owned()).or_default() += 1;
            if !told.story.contains(error) {
                told.story.push(error.clone());
            }
        }
        for (key, at) in writes {
            let is_plain =
                at >= 2 && requests[at] == "EXEC" && (at == 2 || !requests[at - 3].starts_with("WATCH"));
            if is_plain && replies[at] == "*-1" {
                told.misled.push(format!("{key}: a transaction with no WATCH got nil"));
            }
            told.replies.insert(key, replies[at].clone());
        }
    }
}

/// Sends a request now and then without waiting for replies, as ioredis does for many callers.
async fn keep_streaming(dialler: Dialler, told: Arc<Mutex<Told>>, client: usize, seed: u64) {
    let (rng, mut keys) = (&mut SmallRng::seed_from_u64(seed), 0..);
    while !told.lock().is_over {
        let connected = timeout(TIME_OUT, dialler.connect(rng.random_range(0..dialler.ports.len()))).await;
        let Some((link, _)) = connected.ok().and_then(Result::ok).filter(|(_, verdict)| verdict == "+OK")
        else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (mut from_host, mut to_host) = tokio::io::split(link);
        let (sent, mut unanswered) = tokio::sync::mpsc::unbounded_channel();
        let send = async {
            while !told.lock().is_over {
                let key = rng.random_bool(0.5).then(|| format!("s{client}-{}", keys.next().unwrap_or(0)));
                let request =
                    key.as_ref().map_or("EXISTS other\r\n".to_owned(), |key| format!("INCR {key}\r\n"));
                told.lock().replies.extend(key.clone().map(|key| (key, "-BROKEN".to_owned())));
                sent.send((key, Instant::now())).ok()?;
                to_host.write_all(request.as_bytes()).await.and(to_host.flush().await).ok()?;
                sleep(Duration::from_millis(rng.random_range(1..60))).await;
            }
            Some(())
        };
        let receive = async {
            let (mut lines, mut heard) = (BufReader::new(&mut from_host).lines(), Instant::now());
            let mut gave_up = None;
            while let Some((key, at)) = unanswered.recv().await {
                let reply = lines.next_line().await.ok()??;
                let waited_from = std::mem::replace(&mut heard, Instant::now()).max(at);
                if heard - waited_from >= TIME_OUT {
                    gave_up = Some(waited_from + TIME_OUT);
                }
                let told = &mut *told.lock();
                // A read may be late. The writes behind it, which the client would have sent again, then must not run.
                if let Some(key) = key {
                    if gave_up.is_some_and(|gave_up| at < gave_up) && !reply.starts_with("-TRYAGAIN") {
                        told.misled.push(format!("{key} got {reply:?} after five seconds of silence"));
                    }
                    told.replies.insert(key, reply);
                }
            }
            Some(())
        };
        tokio::select! { biased; _ = receive => {}, _ = send => {} }
    }
}

/// A fleet with its ports open, the clients' machine, and a way to open a restarted host's port.
fn stage(seed: u64) -> (Fleet, Site, Dialler, impl Fn(&mut Fleet, Site)) {
    stage_fleet(four_hosts(seed))
}

fn four_hosts(seed: u64) -> Fleet {
    Fleet::start(seed, Shape { hosts: 4, copies: 3, tenants: 1, ..Shape::default() })
}

pub(crate) fn login(fleet: &mut Fleet, tenant: usize) -> String {
    let head = fleet.head(tenant).expect("the tenant exists");
    let secret = fleet.authority.keyring(head.descriptor().owner.host.as_str()).secret_of(&head);
    format!("AUTH {} {}", fleet.names[tenant], secret.expect("the fleet has sealed it").as_str())
}

pub(crate) fn stage_fleet(fleet: Fleet) -> (Fleet, Site, Dialler, impl Fn(&mut Fleet, Site)) {
    stage_with(fleet, false)
}

/// With `doorways`, each host has a certificate of its own, and tells where it is.
fn stage_with(mut fleet: Fleet, doorways: bool) -> (Fleet, Site, Dialler, impl Fn(&mut Fleet, Site)) {
    let site = fleet.world.add_site("customers", None);
    let machine = fleet.world.boot(site);
    // Unlike the certificate for stock clients, a node's has signatures of one length, so a seed replays.
    let identity = fleet.authority.identity(&machine, any_host());
    let identities = BTreeMap::from_iter(fleet.hosts.iter().map(|host| {
        let own = doorways.then(|| fleet.authority.identity(&machine, any_host()));
        let own = own.as_ref().unwrap_or(&identity);
        (*host, ServerCertificate { certificate: own.certificate.clone(), key: own.key.clone() })
    }));
    let port = |fleet: &Fleet, host: Site| format!("{}:2", fleet.world.name(host));
    let open_port = move |fleet: &mut Fleet, host: Site| {
        let (address, server) = (port(fleet, host), &identities[&host]);
        let doorway = doorways.then(|| Doorway::new(address.clone(), &server.certificate));
        let tls = server.tls_config().expect("the identity is whole");
        fleet.in_enclave(host, async move |enclave| {
            let listener = enclave.machine().net.listen(&address).await.expect("the port is free");
            keelbox_resp::serve(enclave, listener, tls, doorway).await;
        });
    };
    let hosts = fleet.hosts.clone();
    hosts.iter().for_each(|host| open_port(&mut fleet, *host));
    let dialler = Dialler {
        machine,
        tls: client_tls_config(identity.ca.clone().into()).into(),
        ports: hosts.iter().map(|host| port(&fleet, *host)).collect(),
        login: login(&mut fleet, 0),
    };
    fleet.run_for(1000);
    (fleet, site, dialler, open_port)
}

/// A relay's link to the owner stalls just before an `EXEC`, and comes back `stalled_for` after the client has been answered
/// and has written again at the next owner. Returns what that client is told from the `EXEC` on.
pub fn delay_an_exec(seed: u64, stalled_for: u64) -> Vec<String> {
    let (mut fleet, site, dialler, _) = stage(seed);
    let (owner, relay, heir) = (fleet.hosts[0], fleet.hosts[3], fleet.host_name(fleet.hosts[1]));
    let connected = fleet.world.spawn(site, async move { dialler.connect(3).await });
    let mut link = Some(fleet.wait(connected).and_then(Result::ok).expect("it connects").0);
    let mut send = |fleet: &mut Fleet, requests: &[&str], meanwhile: &dyn Fn(&mut Fleet)| {
        let (mut open, requests) = (
            link.take().expect("it was given back"),
            Vec::from_iter(requests.iter().map(|it| it.to_string())),
        );
        let sent =
            fleet.world.spawn(site, async move { (exchange(&mut open, &requests, usize::MAX).await, open) });
        meanwhile(fleet);
        let (replies, open) = fleet.wait(sent).expect("it is answered");
        link = Some(open);
        replies.unwrap_or_default()
    };
    send(&mut fleet, &["MULTI", "SET key earlier"], &|_| {});
    fleet.world.net.cut(relay, owner);
    fleet.world.net.cut(owner, relay);
    let mut told = send(&mut fleet, &["EXEC"], &|fleet| {
        let (name, heir) = (fleet.names[0].clone(), heir.clone());
        fleet.administer(async move |admin| admin.move_tenant(&name, &heir).await);
    });
    told.extend(send(&mut fleet, &["SET key later"], &|_| {}));
    fleet.run_for(stalled_for);
    fleet.world.net.mend_all();
    fleet.run_for(3000);
    told.extend(send(&mut fleet, &["GET key"], &|_| {}));
    told
}

/// A tenant has been moved, and its old owner hears of that `late_by` so long. Returns the reply to a write that is relayed
/// to it meanwhile.
pub fn write_behind_a_move(seed: u64, late_by: u64) -> String {
    let (mut fleet, site, dialler, _) = stage(seed);
    let [old, heir, mirror] = [0, 1, 2].map(|host| fleet.hosts[host]);
    let connected = fleet.world.spawn(site, async move { dialler.connect(3).await });
    let mut link = fleet.wait(connected).and_then(Result::ok).expect("it connects").0;
    // So the ledger shows the heir's fence well before the heir can tell anybody.
    fleet.world.net.steady();
    fleet.world.net.set_distance(heir, 60);
    let (name, to) = (fleet.names[0].clone(), fleet.host_name(heir));
    fleet.administer(async move |admin| admin.move_tenant(&name, &to).await);
    assert!(fleet.run_until(|fleet| owner(fleet) == heir), "the tenant never moves");
    [heir, mirror].into_iter().for_each(|host| fleet.world.net.cut(host, old));
    let told = fleet
        .world
        .spawn(site, async move { exchange(&mut link, &["INCR key".to_owned()], usize::MAX).await });
    fleet.run_for(late_by);
    fleet.world.net.mend_all();
    fleet.wait(told).and_then(Result::ok).expect("it is answered").remove(0)
}

/// The owner is frozen with its clock, and so many hosts in all. A client gives a write up, and writes again on another
/// connection: to a host that runs, or else to the owner. Returns the reply to that, and what the key then holds.
pub fn write_through_a_freeze(seed: u64, frozen: usize) -> [String; 2] {
    let (mut fleet, site, dialler, _) = stage(seed);
    let frozen = fleet.hosts[..frozen].to_vec();
    let [second, first] = [frozen.len() % fleet.hosts.len(), 0].map(|host| {
        let dialler = dialler.clone();
        let connected = fleet.world.spawn(site, async move { dialler.connect(host).await });
        fleet.wait(connected).and_then(Result::ok).expect("it connects").0
    });
    let send = |fleet: &mut Fleet, mut link: Link, request: String| {
        fleet.world.spawn(site, async move { exchange(&mut link, &[request], usize::MAX).await })
    };
    frozen.iter().for_each(|host| fleet.world.pause(*host));
    // It takes longer to read.
    send(&mut fleet, first, format!("MSET key earlier large {}", "v".repeat(100_000)));
    fleet.run_for(6000);
    let later = send(&mut fleet, second, "SET key later".to_owned());
    fleet.run_for(3000);
    frozen.iter().for_each(|host| fleet.world.resume(*host, false));
    let told = fleet.wait(later).and_then(Result::ok).expect("it is answered").remove(0);
    fleet.run_for(5000);
    let read = fleet.world.spawn(site, async move {
        dialler.call(&mut None, &["GET key".to_owned()], &mut SmallRng::seed_from_u64(0)).await.0.remove(0)
    });
    [told, fleet.wait(read).expect("it is answered")]
}

/// Plays one seed.
pub fn run(seed: u64, weather: Weather) -> Told {
    let (mut fleet, site, dialler, open_port) = stage(seed);
    let told = Arc::new(Mutex::new(Told::default()));
    for client in 0..STREAMERS {
        let seed = fleet.world.rng.random();
        fleet.world.spawn(site, keep_streaming(dialler.clone(), told.clone(), client, seed));
    }
    let clients: Vec<_> = (0..CLIENTS)
        .map(|client| {
            let seed = fleet.world.rng.random();
            fleet.world.spawn(site, keep_calling(dialler.clone(), told.clone(), client, seed))
        })
        .collect();

    for _ in 0..FAULTS {
        let calm = fleet.world.rng.random_range(300..1500);
        fleet.run_for(calm);
        let began = fleet.world.now();
        let what = match weather {
            Weather::Stalls => stall(&mut fleet),
            Weather::Limits => limits::tighten(&mut fleet),
            Weather::Upkeep => keep_up(&mut fleet, &open_port),
        };
        told.lock().story.push(format!("{began} to {}: {what}", fleet.world.now()));
    }
    told.lock().is_over = true;
    assert!(fleet.run_until(|_| clients.iter().all(|client| client.has_ended())), "the clients never finish");
    let mut told = std::mem::replace(&mut *told.lock(), Told { is_over: true, ..Told::default() });
    judge(&mut fleet, site, dialler, &mut told);
    told
}

fn owner(fleet: &mut Fleet) -> Site {
    let head = fleet.head(0).expect("the tenant exists");
    fleet.site_of(&head.descriptor().owner.host).expect("no host is destroyed")
}

fn stall(fleet: &mut Fleet) -> String {
    let (owner, hosts, replicas) = (owner(fleet), fleet.hosts.clone(), fleet.replicas.clone());
    let lasts = pick(&mut fleet.world.rng, &[1500, 3800, 4600, 5200, 7000, 12_000]);
    let kinds = [
        "the ledger pauses",
        "every disk hangs",
        "the owner is cut off from the hosts",
        "a move meets a pause",
    ];
    let kind = pick(&mut fleet.world.rng, &[0, 0, 1, 2, 3]);
    match kind {
        1 => hosts.iter().for_each(|host| fleet.world.hang_disk(*host, lasts)),
        2 => hosts.iter().for_each(|host| {
            fleet.world.net.cut(owner, *host);
            fleet.world.net.cut(*host, owner);
        }),
        _ => {
            if kind == 3 {
                let (name, to) = (fleet.names[0].clone(), pick(&mut fleet.world.rng, &hosts));
                let (to, delay) = (fleet.host_name(to), fleet.world.rng.random_range(0..80));
                fleet.administer(async move |admin| admin.move_tenant(&name, &to).await);
                fleet.run_for(delay);
            }
            replicas.iter().for_each(|replica| fleet.world.pause(*replica));
        }
    }
    fleet.run_for(lasts);
    fleet.world.net.mend_all();
    replicas.iter().for_each(|replica| fleet.world.resume(*replica, true));
    kinds[kind].to_owned()
}

fn keep_up(fleet: &mut Fleet, open_port: impl Fn(&mut Fleet, Site)) -> String {
    let (any, owner) = (pick(&mut fleet.world.rng, &fleet.hosts), owner(fleet));
    let site = if fleet.world.rng.random_bool(0.7) { owner } else { any };
    let (name, host, to) = (fleet.names[0].clone(), fleet.host_name(site), fleet.host_name(any));
    let kind = pick(&mut fleet.world.rng, &["move", "drain", "stop", "stop"]);
    let what = format!("{kind} {}", if kind == "move" { &to } else { &host });
    if kind == "stop" {
        fleet.drain(site);
        assert!(fleet.run_until(|fleet| !fleet.world.is_up(site)), "the host never stops");
        fleet.restart(site);
        open_port(fleet, site);
    } else {
        let ordered = fleet.administer(async move |admin| match kind {
            "move" => admin.move_tenant(&name, &to).await,
            _ => admin.drain(&host, |_| ()).await.and(admin.resume(&host).await),
        });
        fleet.wait(ordered).expect("the administrator lives").expect("a healthy fleet obeys");
    }
    await_copies(fleet);
    what
}

/// As the operator's guide says, the next host waits until no tenant is short of a copy.
fn await_copies(fleet: &mut Fleet) {
    let is_whole = |fleet: &mut Fleet| {
        let survey = fleet.administer(async |admin| admin.survey().await);
        fleet.wait(survey).is_some_and(|survey| survey.tenants.iter().all(|tenant| tenant.copies == 3))
    };
    assert!(fleet.run_until(is_whole), "the tenant never has three copies again");
}

fn judge(fleet: &mut Fleet, site: Site, dialler: Dialler, told: &mut Told) {
    let reads: Vec<_> = told.replies.keys().map(|key| format!("GET {key}")).collect();
    let counts = fleet.world.spawn(site, async move {
        let (rng, mut counts) = (&mut SmallRng::seed_from_u64(0), Vec::new());
        for page in reads.chunks(500) {
            loop {
                let (found, _) = dialler.call(&mut None, page, rng).await;
                if found.iter().all(|reply| reply.starts_with('$')) {
                    break counts.extend(found);
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        counts
    });
    for ((key, reply), count) in
        told.replies.iter().zip(fleet.wait(counts).expect("the tenant is served again"))
    {
        let allowed: &[&str] = match reply.split(' ').next() {
            Some("-UNKNOWN" | "-BROKEN") => &["$-1", "$1 1"],
            Some(word) if word.starts_with('-') || word == "*-1" => &["$-1"],
            _ => &["$1 1"],
        };
        told.writes += 1;
        if !allowed.contains(&count.as_str()) {
            told.misled.push(format!("{key} was told {reply:?}, and holds {count:?}"));
        }
    }
}
