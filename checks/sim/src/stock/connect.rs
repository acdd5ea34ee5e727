//! `keelbox connect` on the customers' machine, with pipes in place of its sockets.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use keelbox_machine::{Listener, Machine, Net, Stream};
use keelbox_resp::{Close, Closes, Order, Outpost};
use keelbox_run::{connect::Keeper, volume::Login};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::BufReader,
    time::{Instant, sleep, timeout},
};

use super::{Dialler, Link, any_host, exchange, four_hosts, stage_with};
use crate::{Fleet, shape::pick, world::Site};

/// A network on which the fleet's one name stands for all its hosts.
struct Named(Machine, Vec<String>);

impl Net for Named {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.net.listen(address)
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.0.net.connect(address)
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        let is_a_host = self.1.iter().any(|port| port == address);
        Box::pin(async move { Ok(if is_a_host { vec![address.into()] } else { self.1.clone() }) })
    }
}

#[derive(Clone)]
pub struct Connect {
    outpost: Arc<Outpost>,
    closes: Closes,
    /// What it has said last.
    said: Arc<Mutex<String>>,
}

impl Connect {
    pub(super) fn start(fleet: &mut Fleet, site: Site, dialler: &Dialler, goes_straight: bool) -> Self {
        let [_, tenant, secret] = dialler.login.split(' ').collect::<Vec<_>>()[..] else {
            panic!("it is an AUTH")
        };
        let ca = fleet.authority.identity(&dialler.machine, any_host()).ca.clone();
        let login = Login {
            addresses: vec![format!("{}:2", any_host().server_name().to_str())],
            ca: pem::encode(&pem::Pem::new("CERTIFICATE", ca)).into(),
            tenant: tenant.into(),
            secret: secret.into(),
            secret_file: None,
        };
        let net = Arc::new(Named(dialler.machine.clone(), dialler.ports.clone()));
        let (machine, said) = (Machine { net, ..dialler.machine.clone() }, Arc::<Mutex<String>>::default());
        let started = fleet.world.spawn(site, async move {
            let last = said.clone();
            let keeper =
                Keeper::new(machine, login, goes_straight, move |it| *last.lock() = it).expect("it can");
            let outpost = keeper.outpost().clone();
            tokio::spawn(async move { keeper.run().await.expect("the secret is good") });
            Self { outpost, closes: Closes::default(), said }
        });
        fleet.wait(started).expect("the customers' machine is up")
    }

    /// The host that it talks to.
    pub fn host(&self, fleet: &Fleet) -> Site {
        let is_named = |host: &&Site| self.said.lock().ends_with(&format!(" {}:2", fleet.world.name(**host)));
        *fleet.hosts.iter().find(is_named).expect("it has reached the owner")
    }

    /// With the connection's number.
    pub(super) fn open(&self) -> (Link, u64) {
        let ((ours, theirs), outpost, place) =
            (tokio::io::duplex(1 << 16), self.outpost.clone(), self.closes.admit());
        let number = place.number();
        tokio::spawn(async move { outpost.serve(Box::new(theirs), place, |_| None).await });
        (BufReader::new(Box::new(ours)), number)
    }

    /// Pushes rising numbers on a list, each on the other of two connections. If an answer is slow it closes that one, and goes on.
    /// Returns what is wrong with the list afterwards.
    pub async fn keep_giving_up(self, seed: u64, is_over: impl Fn() -> bool) -> Option<String> {
        let (rng, mut links) = (&mut SmallRng::seed_from_u64(seed), [self.open(), self.open()]);
        let mut acknowledged = BTreeSet::new();
        for item in (0..).take_while(|_| !is_over()) {
            let patience = Duration::from_millis(pick(rng, &[2, 20, 100, 100, 400, 5000]));
            let (link, number) = &mut links[item % 2];
            match timeout(patience, exchange(link, &[format!("RPUSH rising {item}")], usize::MAX)).await {
                Ok(replies) => acknowledged.extend(replies.ok()?[0].starts_with(':').then_some(item)),
                Err(_) => {
                    self.closes.note(&[Close { number: *number, order: Order::Known }]);
                    links[item % 2] = self.open();
                }
            }
            sleep(Duration::from_millis(rng.random_range(0..3))).await;
        }
        let list = exchange(&mut self.open().0, &["LRANGE rising 0 -1".to_owned()], usize::MAX).await;
        let list = list.expect("it is open").remove(0);
        let items = Vec::from_iter(list.split(' ').filter_map(|word| word.parse::<usize>().ok()));
        match items.array_windows().find(|[earlier, later]| earlier >= later) {
            Some([earlier, later]) => Some(format!("{later} has landed after {earlier}")),
            None if acknowledged.is_empty() => Some("nothing was pushed".into()),
            None => acknowledged
                .iter()
                .find(|it| items.binary_search(it).is_err())
                .map(|it| format!("{it} is lost")),
        }
    }
}

/// Every host hangs. Returns the last reply to each kind of request that is then sent, and how long that took. Each is sent twice.
pub fn waits_in_an_outage(seed: u64) -> Vec<(String, Duration)> {
    let (mut fleet, site, dialler, _) = stage_with(four_hosts(seed), true);
    let connect = Connect::start(&mut fleet, site, &dialler, true);
    let flights =
        ["GET k", "INCR k", "GET k,INCR k,GET k", "MULTI,INCR k,EXEC", "BLPOP k 0", "EVAL return 0"];
    let clients = flights.map(|flight| {
        let (connect, requests) = (connect.clone(), Vec::from_iter(flight.split(',').map(str::to_owned)));
        fleet.world.spawn(site, async move {
            let (mut link, mut waits) = (connect.open().0, Vec::new());
            sleep(Duration::from_millis(1100)).await;
            for _ in 0..2 {
                let began = Instant::now();
                let replies = exchange(&mut link, &requests, usize::MAX).await.expect("it is not closed");
                waits.extend(replies.last().map(|reply| (reply.clone(), began.elapsed())));
            }
            waits
        })
    });
    fleet.run_for(1000);
    fleet.hosts.clone().into_iter().for_each(|host| fleet.world.pause(host));
    clients.into_iter().flat_map(|client| fleet.wait(client).expect("it is answered")).collect()
}
