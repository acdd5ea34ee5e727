//! One client at a host that holds no copy of its tenant: what that relay sends, and what it knows after a rest.

use std::time::Duration;

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt},
    time::sleep,
};

use super::{Dialler, Link, exchange, stage};
use crate::{
    Fleet,
    world::{Conditions, Millis, Site, Task},
};

const OWNER: usize = 0;
const RELAY: usize = 3;
const LEDGER_TRIP: Millis = 30;

pub struct Relayed {
    pub fleet: Fleet,
    site: Site,
    dialler: Dialler,
    link: Option<Link>,
}

/// What the relay has exchanged. The first two count only its trunk.
#[derive(Debug, PartialEq, Eq)]
pub struct Messages {
    pub to_owner: u64,
    pub from_owner: u64,
    pub to_mirrors: u64,
    pub to_ledger: u64,
}

impl Relayed {
    /// Its trunk is at rest.
    pub fn new(seed: u64) -> Self {
        let (mut fleet, site, dialler, _) = stage(seed);
        fleet.world.net.steady();
        fleet.world.keep_time();
        fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, LEDGER_TRIP));
        fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
        fleet.run_for(25_000);
        let mut relayed = Self { fleet, site, dialler, link: None };
        relayed.connect();
        assert_eq!(relayed.call("SET key first"), "+OK");
        relayed.fleet.run_for(2000);
        relayed
    }

    /// In place of its last connection.
    pub fn connect(&mut self) {
        self.link = Some(self.connect_to(RELAY));
    }

    fn connect_to(&mut self, host: usize) -> Link {
        let dialler = self.dialler.clone();
        let connected = self.fleet.world.spawn(self.site, async move { dialler.connect(host).await });
        self.fleet.wait(connected).and_then(Result::ok).expect("it connects").0
    }

    fn send_on(&mut self, mut link: Link, request: &str) -> Task<(String, Link)> {
        let requests = [request.to_owned()];
        self.fleet.world.spawn(self.site, async move {
            (exchange(&mut link, &requests, usize::MAX).await.expect("it is answered").remove(0), link)
        })
    }

    pub fn send(&mut self, request: &str) -> Task<(String, Link)> {
        let link = self.link.take().expect("no request is under way");
        self.send_on(link, request)
    }

    pub fn reply_to(&mut self, sent: Task<(String, Link)>) -> String {
        let (reply, link) = self.fleet.wait(sent).expect("the client lives");
        self.link = Some(link);
        reply
    }

    pub fn call(&mut self, request: &str) -> String {
        let sent = self.send(request);
        self.reply_to(sent)
    }

    /// Sends so many writes, each a `gap` after the last, whatever has been answered. Returns the replies.
    pub fn stream(&mut self, writes: usize, gap: Duration) -> Vec<String> {
        let mut link = self.link.take().expect("no request is under way");
        let replies = self.fleet.world.spawn(self.site, async move {
            for _ in 0..writes {
                link.write_all(b"INCR count\r\n").await.and(link.flush().await).expect("the relay reads");
                sleep(gap).await;
            }
            let (mut lines, mut replies) = (link.lines(), Vec::new());
            while replies.len() < writes {
                replies.push(lines.next_line().await.ok().flatten().expect("the relay answers"));
            }
            replies
        });
        self.fleet.wait(replies).expect("the client lives")
    }

    /// Until the network is mended, nothing passes between the relay and the owner.
    pub fn cut(&self) {
        let ends = [self.relay(), self.fleet.hosts[OWNER]];
        [0, 1].into_iter().for_each(|from| self.fleet.world.net.cut(ends[from], ends[1 - from]));
    }

    /// On another connection.
    pub fn call_owner(&mut self, request: &str) -> String {
        let link = self.connect_to(OWNER);
        let sent = self.send_on(link, request);
        self.fleet.wait(sent).expect("the client lives").0
    }

    pub fn relay(&self) -> Site {
        self.fleet.hosts[RELAY]
    }

    /// From now on each packet between the relay and the owner takes so long.
    pub fn congest(&self, delay: Millis) {
        let conditions = Conditions { delay, ..Conditions::default() };
        self.fleet.world.net.set_path(self.relay(), self.fleet.hosts[OWNER], conditions);
    }

    pub fn count(&mut self, during: impl FnOnce(&mut Self)) -> Messages {
        let counts = |it: &Self| {
            let (net, relay, owner) = (&it.fleet.world.net, it.relay(), it.fleet.hosts[OWNER]);
            let to = |sites: &[Site]| sites.iter().map(|site| net.messages(relay, *site)).sum();
            let [to_owner, from_owner] = net.messages_on_newest(relay, owner);
            [to_owner, from_owner, to(&it.fleet.hosts[1..RELAY]), to(&it.fleet.replicas)]
        };
        let before = counts(self);
        during(self);
        let after = counts(self);
        let [to_owner, from_owner, to_mirrors, to_ledger] = std::array::from_fn(|at| after[at] - before[at]);
        Messages { to_owner, from_owner, to_mirrors, to_ledger }
    }
}
