//! Clients of keys that expire.

use std::time::Duration;

use keelbox_history::{Act, Outcome, Term, Timed};
use keelbox_resp::Server;
use rand::{Rng, rngs::SmallRng};
use tokio::time::sleep;

use crate::{
    Fleet,
    clients::Client,
    records::Connection,
    shape::pick,
    world::{EPOCH, Millis, Site},
};

/// On both sides of how long a key must have left to be presumed alive, by a read and by a write.
const LIFETIMES: [Millis; 7] = [20, 200, 700, 1300, 2000, 3500, 7000];
/// Requests go to one of the tenant's newest keys.
const RECENT_KEYS: usize = 40;
const FOLLOWED_KEY: u64 = u64::MAX;

impl Fleet {
    /// Gives the enclave at `site` a client that looks at one key again and again, and sets other keys in between. With
    /// a `lifetime` it sets that key first. The enclave must have no other clients of keys that expire.
    pub fn follow_one_key(&mut self, site: Site, mut lifetime: Option<Millis>) {
        let (name, log) = (self.names[0].clone(), self.log.clone());
        self.in_enclave(site, async move |enclave| {
            let server = Server::start(enclave.clone());
            let client = Client { enclave, name, log, may_be_refused: false };
            loop {
                sleep(Duration::from_millis(1)).await;
                let Some(mut connection) = Connection::open(&client, &server).await else { continue };
                if let Some(millis) = lifetime.take() {
                    let set = Act::Set(Term::After(Duration::from_millis(millis)));
                    connection.perform(FOLLOWED_KEY, set, &format!("SET followed 1 PX {millis}")).await;
                }
                while connection.call("SET other 1 EX 100").await.is_some()
                    && connection.perform(FOLLOWED_KEY, Act::Look, "GET followed").await == Outcome::Done
                {
                }
            }
        });
    }

    /// Sets one key at `site`, and then only looks at it, again and again. The enclave must have no other such clients.
    pub fn watch_one_key(&mut self, site: Site, lifetime: Millis) {
        let (name, log) = (self.names[0].clone(), self.log.clone());
        self.in_enclave(site, async move |enclave| {
            let server = Server::start(enclave.clone());
            let client = Client { enclave, name, log, may_be_refused: false };
            let mut connection = Connection::open(&client, &server).await.expect("the tenant is served");
            let set = Act::Set(Term::After(Duration::from_millis(lifetime)));
            connection.perform(FOLLOWED_KEY, set, &format!("SET followed 1 PX {lifetime}")).await;
            while connection.perform(FOLLOWED_KEY, Act::Look, "GET followed").await == Outcome::Done {}
        });
    }
}

impl Connection {
    pub(crate) async fn request(&mut self, rng: &mut SmallRng) -> Outcome {
        let (key, act, request) = self.draw(rng);
        self.perform(key, act, &request).await
    }

    /// Its outcome stays unknown if its process dies.
    async fn perform(&mut self, key: u64, act: Act, request: &str) -> Outcome {
        let index = {
            let mut log = self.client.log.lock();
            let (tenant, now, outcome) = (self.tenant, log.now(), Outcome::Unknown);
            log.timed.push(Timed { tenant, key, invoked: now, returned: now, act, outcome, found: false });
            log.timed.len() - 1
        };
        let (outcome, found) = match self.try_call(request).await {
            Ok(reply) => (Outcome::Done, !matches!(&reply[..], ":0" | ":-2" | "$-1")),
            Err(outcome) => (outcome, false),
        };
        let mut log = self.client.log.lock();
        log.timed[index] = Timed { returned: log.now(), outcome, found, ..log.timed[index] };
        outcome
    }

    fn draw(&self, rng: &mut SmallRng) -> (u64, Act, String) {
        let mut log = self.client.log.lock();
        let (tenant, now, lifetime) = (self.tenant, log.now(), Duration::from_millis(pick(rng, &LIFETIMES)));
        let (term, option, expire, millis) = if rng.random() {
            (Term::After(lifetime), "PX", "PEXPIRE", lifetime.as_millis())
        } else {
            (Term::At(now + lifetime), "PXAT", "PEXPIREAT", (EPOCH + now + lifetime).as_millis())
        };
        let sets = log.timed.iter().rev().filter(|it| it.tenant == tenant && matches!(it.act, Act::Set(_)));
        let recent: Vec<_> = sets.take(RECENT_KEYS).map(|set| set.key).collect();
        let is_new = recent.is_empty() || rng.random_ratio(1, 6);
        let key = if is_new { log.fresh_number() } else { pick(rng, &recent) };
        let (act, request) = match rng.random_range(0..12) {
            _ if is_new => (Act::Set(term), format!("SET e{key} 1 {option} {millis}")),
            0 => (Act::Renew(term), format!("{expire} e{key} {millis}")),
            1 => (Act::Renew(term), format!("SET e{key} 2 XX {option} {millis}")),
            2 => (Act::Look, format!("SET e{key} 3 XX KEEPTTL")),
            3 => (Act::Look, format!("PEXPIRETIME e{key}")),
            4..8 => (Act::Look, format!("EXISTS e{key}")),
            _ => (Act::Look, format!("GET e{key}")),
        };
        (key, act, request)
    }
}
