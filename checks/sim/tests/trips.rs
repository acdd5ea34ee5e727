//! What a request waits for, in round trips to the ledger on the simulated clock.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use keelbox_enclave::{Enclave, Space::Records};
use keelbox_resp::Server;
use keelbox_sim::{
    Fleet, Shape,
    world::{Millis, Site, Task, World},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream},
    sync::Mutex,
    time::{Instant, sleep},
};

const TRIP: Millis = 100;

/// A Redis client at the only tenant's owner, in a fleet with three copies.
struct Client {
    fleet: Fleet,
    stream: Arc<Mutex<BufReader<DuplexStream>>>,
}

impl Client {
    fn new() -> Self {
        Self::with_disks(|world, site| world.set_disk_delay(site, 1))
    }

    /// For bounds that leave less slack than one stall of a disk takes.
    fn on_steady_disks() -> Self {
        Self::with_disks(World::steady_disk)
    }

    fn with_disks(set_up: fn(&mut World, Site)) -> Self {
        let (region, limits) = Default::default();
        let mut fleet = Fleet::start(0, Shape { copies: 3, tenants: 1, region, limits, ..Shape::default() });
        fleet.world.net.steady();
        fleet.world.keep_time();
        fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, TRIP));
        fleet.sites().into_iter().for_each(|site| set_up(&mut fleet.world, site));
        // Until the pace no longer takes the new distance for a queue.
        fleet.run_for(25_000);
        let name = fleet.names[0].clone();
        let opened = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
            let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
            let (ours, theirs) = tokio::io::duplex(1 << 20);
            Server::start(enclave).attach(Box::new(theirs));
            (ours, format!("AUTH {name} {}", session.secret().as_str()))
        });
        let (stream, login) = fleet.wait(opened).flatten().unwrap();
        let mut client = Self { fleet, stream: Arc::new(Mutex::new(BufReader::new(stream))) };
        assert_eq!(client.call(&format!("{login}; SET first 1")).0, "+OK +OK");
        client
    }

    /// Sends a pipeline whose commands are parted by semicolons. Its result is the replies' lines.
    fn send(&mut self, pipeline: &str) -> Task<String> {
        let (stream, request) = (self.stream.clone(), pipeline.replace("; ", "\r\n") + "\r\nPING\r\n");
        self.fleet.world.spawn(self.fleet.hosts[0], async move {
            let (mut stream, mut replies) = (stream.lock().await, String::new());
            stream.write_all(request.as_bytes()).await.unwrap();
            while !replies.ends_with("+PONG\r\n") && stream.read_line(&mut replies).await.unwrap() > 0 {}
            replies.trim_end_matches("+PONG\r\n").trim_end().replace("\r\n", " ")
        })
    }

    /// The replies, and how long they took.
    fn call(&mut self, pipeline: &str) -> (String, Millis) {
        let (began, sent) = (self.fleet.world.now(), self.send(pipeline));
        (self.fleet.wait(sent).unwrap(), self.fleet.world.now() - began)
    }
}

#[test]
fn a_write_that_could_outlive_its_key_takes_a_second_trip_only_in_the_last_seconds() {
    let mut client = Client::new();
    for (pipeline, expected) in [
        ("EXPIRE k 100", ":1"),
        ("PERSIST k", ":1"),
        ("GETEX k EX 100", "$1 1"),
        ("SET k 2 IFEQ 1 EX 100", "+OK"),
        ("SET k 2 XX", "+OK"),
        ("RENAME k other", "+OK"),
        ("MULTI; INCR k; EXPIRE k 100; EXEC", "+OK +QUEUED +QUEUED *2 :2 :1"),
    ] {
        for (seconds, pause, trips) in [(10, 0, 1), (60, 5000, 1), (7, 0, 2), (12, 5000, 2)] {
            client.call(&format!("SET k 1 EX {seconds}"));
            client.fleet.run_for(pause);
            let (replies, took) = client.call(pipeline);
            assert_eq!(
                (&*replies, took / TRIP),
                (expected, trips),
                "{pipeline}, {pause} ms into {seconds} s"
            );
        }
    }
}

/// The enclave's clock stands still, so the time that it last heard seems fresh, and the key far from its end.
#[test]
fn a_frozen_host_cannot_renew_or_find_a_key_that_has_expired_meanwhile() {
    for request in ["PERSIST k", "EXPIRE k 100", "SET k 2 IFEQ 0 GET"] {
        let mut client = Client::new();
        client.call("SET k 1 EX 15");
        let (host, fleet) = (client.fleet.hosts[0], &mut client.fleet);
        fleet.run_for(4000);
        fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(*replica, host));
        fleet.hosts.clone().into_iter().for_each(|host| fleet.world.pause(host));
        fleet.run_for(12_000);
        fleet.hosts.clone().into_iter().for_each(|host| fleet.world.resume(host, false));
        let sent = client.send(request);
        client.fleet.run_for(50);
        client.fleet.world.net.mend_all();
        let reply = client.fleet.wait(sent).unwrap();
        assert!(reply.starts_with("-TRYAGAIN") || reply.starts_with("-UNKNOWN"), "{request}: {reply}");
        client.fleet.run_for(5000);
        assert_eq!(client.call("EXISTS k").0, ":0", "{request}");
    }
}

/// For how long the mirrors hear nothing of a write.
const STALL: Millis = TRIP / 2;

impl Client {
    /// Whether a request whose mirrors are late takes one round trip all the same, besides the wait for its date to pass.
    fn hides_a_stall<T>(
        &mut self,
        send: impl FnOnce(&mut Self) -> Task<T>,
        date_wait: fn(T) -> Millis,
    ) -> bool {
        let (began, sent) = (self.fleet.world.now(), send(self));
        let fleet = &mut self.fleet;
        fleet.hosts[1..].iter().for_each(|mirror| fleet.world.net.cut(fleet.hosts[0], *mirror));
        fleet.run_for(STALL);
        fleet.world.net.mend_all();
        let date_wait = date_wait(fleet.wait(sent).unwrap());
        let took = fleet.world.now() - began;
        println!("{took} ms, of which {date_wait} for the date");
        assert!(date_wait < TRIP / 4);
        took - date_wait < TRIP + STALL / 4
    }
}

#[test]
fn a_small_write_of_any_kind_waits_for_its_holders_and_the_ledger_side_by_side() {
    let mut client = Client::on_steady_disks();
    let writes =
        ["SET k 1", "SET k 1 EX 60", "EXPIRE k 60", "HSET h f 1", "RPUSH l 1", "SADD s 1", "ZADD z 1 m"];
    for write in writes.into_iter().chain(["XADD x * f 1", "DEL k"]) {
        assert!(client.hides_a_stall(|client| client.send(write), |_| 0), "{write}");
    }
    for (bytes, rides) in [(4 << 10, true), (32 << 10, false), (256 << 10, false)] {
        let name = client.fleet.names[0].clone();
        let put = async move |enclave: Enclave| {
            let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
            let object = session.files().put(b"object", Bytes::from(vec![7; bytes]).into()).await.unwrap();
            // A put waits out as much of its date as the anchor's answer has not shown to be past.
            object.modified.saturating_sub(session.time().since_epoch()).as_millis() as Millis
        };
        assert_eq!(
            client.hides_a_stall(|it| it.fleet.in_enclave(it.fleet.hosts[0], put), Option::unwrap),
            rides,
            "{bytes}"
        );
    }
}

#[test]
fn holders_sync_many_ticks_at_once_and_writes_wait_no_longer_for_that() {
    const WRITES: u64 = 1000;
    let Client { fleet, .. } = &mut Client::on_steady_disks();
    let name = fleet.names[0].clone();
    let load = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
        let session = &enclave.tenant(&name).await.unwrap().session().await.unwrap();
        let write = async |number: u64| {
            sleep(Duration::from_millis(number)).await;
            let began = Instant::now();
            session.transact(|txn| txn.put(Records, b"k", Bytes::new())).await.unwrap();
            began.elapsed().as_millis() as Millis
        };
        // The first round shows the host how far the ledger is.
        join_all((0..WRITES).map(&write)).await;
        let syncs = enclave.env().log.stats().syncs;
        let mut waits = join_all((0..WRITES).map(&write)).await;
        waits.sort_unstable();
        (waits[waits.len() / 2], waits[waits.len() - 1], enclave.env().log.stats().syncs - syncs)
    });
    let (median, longest, syncs) = fleet.wait(load).flatten().unwrap();
    assert!(median <= TRIP + 10 && syncs <= WRITES / 16, "{median} ms, {syncs} syncs");
    assert!(longest <= TRIP + TRIP / 4, "one write took {longest} ms");
}

impl Client {
    /// Stores so many keys, named from `k0` on, with values that the first read has to fetch from the disk.
    fn store_cold_values(&mut self, count: usize) -> String {
        let value = "v".repeat(10_000);
        (0..count).for_each(|number| assert_eq!(self.call(&format!("SET k{number} {value}")).0, "+OK"));
        value
    }
}

/// The mirrors make the writes durable meanwhile.
#[test]
fn a_cold_value_is_read_during_the_trip_and_the_writes_behind_it_do_not_change_it() {
    for (behind, replies) in
        [("SET other 1", "+OK"), ("SET k0 new; GET k0", "+OK $3 new"), ("FLUSHDB", "+OK")]
    {
        let mut client = Client::on_steady_disks();
        let value = client.store_cold_values(1);
        let owner = client.fleet.hosts[0];
        let reads = client.fleet.world.disk(owner).counts().reads;
        client.fleet.world.hang_disk(owner, TRIP * 3 / 4);
        let (said, took) = client.call(&format!("GET k0; {behind}"));
        assert_eq!(said, format!("$10000 {value} {replies}"));
        assert!(took < TRIP + TRIP / 4, "{behind}: {took} ms");
        assert!(client.fleet.world.disk(owner).counts().reads > reads);
    }
}

#[test]
fn a_value_that_the_disk_withholds_fails_only_its_own_read() {
    let mut client = Client::on_steady_disks();
    client.store_cold_values(1);
    client.fleet.world.hang_disk(client.fleet.hosts[0], 4500);
    let (said, _) = client.call("INCR n; GET k0; INCR n");
    assert!(said.starts_with(":1 -TRYAGAIN") && said.ends_with(" :2"), "{said}");
}

/// The disk serves only what it is asked for while the first command waits for it.
#[test]
fn commands_that_arrive_behind_a_cold_one_go_to_the_disk_at_once() {
    const KEYS: usize = 5;
    let mut client = Client::on_steady_disks();
    let value = client.store_cold_values(KEYS);
    let (owner, began) = (client.fleet.hosts[0], client.fleet.world.now());
    client.fleet.world.hang_disk(owner, TRIP / 2);
    for number in 0..KEYS {
        let stream = client.stream.clone();
        let request = format!("MGET k{number}\r\n");
        client
            .fleet
            .world
            .spawn(owner, async move { stream.lock().await.write_all(request.as_bytes()).await.unwrap() });
        client.fleet.run_for(5);
    }
    client.fleet.world.hang_disk(owner, 10 * TRIP);
    assert_eq!(client.call("ECHO end").0, format!("*1 $10000 {value} ").repeat(KEYS) + "$3 end");
    assert!(client.fleet.world.now() - began < 2 * TRIP);
}

#[test]
fn a_move_waits_for_a_short_upload_and_not_for_a_long_one() {
    let mut client = Client::new();
    let fleet = &mut client.fleet;
    for (upload_millis, is_stored) in [(3 * TRIP, true), (30 * TRIP, false)] {
        let name = fleet.names[0].clone();
        let moved = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
            let tenant = enclave.tenant(&name).await.unwrap();
            let (upload, generation) = (tenant.begin_upload().await, tenant.generation());
            let slowly = async {
                sleep(Duration::from_millis(upload_millis)).await;
                let is_stored = tenant.generation() == generation;
                drop(upload);
                is_stored
            };
            tokio::join!(slowly, async { drop(enclave.release(&name).await.unwrap()) }).0
        });
        assert_eq!(fleet.wait(moved).flatten(), Some(is_stored), "{upload_millis} ms");
        fleet.run_for(5000);
    }
}
