//! Reaching into a fleet: as its clients, as its administrator, or as code inside an enclave.

use std::sync::Arc;

use keelbox_admin::Admin;
use keelbox_chain::Head;
use keelbox_enclave::{Enclave, Error};
use rand::Rng;

use super::Fleet;
use crate::{
    Request,
    clients::{Client, perform},
    world::{Site, Task},
};

impl Fleet {
    /// Gives every enclave, and every later one, clients that make random requests.
    pub fn start_load(&mut self) {
        self.is_loaded = true;
        for site in self.sites() {
            if self.world.is_up(site) && !self.replicas.contains(&site) {
                self.load(site);
            }
        }
    }

    pub(super) fn load(&mut self, site: Site) {
        if let Some(programs) = self.programs.clone() {
            programs.open_port(self, site);
        }
        if self.shape.has_expiry || self.shape.has_queues {
            return self.load_over_redis(site);
        }
        for tenant in 0..self.names.len() {
            for _ in 0..self.shape.clients {
                let (seed, think, records) = (self.world.rng.random(), self.shape.think, self.shape.records);
                self.as_client(site, tenant, move |client| client.load(seed, think, records));
            }
        }
    }

    fn load_over_redis(&mut self, site: Site) {
        let (server, think) = (Arc::new(std::sync::OnceLock::new()), self.shape.think / 2);
        let (has_queues, pops_block) = (self.shape.has_queues, self.shape.pops_block);
        for tenant in (0..self.names.len()).cycle().take(self.names.len() * (self.shape.clients + 1)) {
            let (seed, server) = (self.world.rng.random(), server.clone());
            self.as_client(site, tenant, move |client| {
                let server =
                    server.get_or_init(|| keelbox_resp::Server::start(client.enclave.clone())).clone();
                crate::records::load(client, server, seed, think, has_queues, pops_block)
            });
        }
    }

    /// For each pair of requests, how long after the second was sent the first one's client has been given 7.
    pub fn time_hand_overs(
        &mut self,
        site: Site,
        pairs: &'static [[&str; 2]],
    ) -> Option<Vec<std::time::Duration>> {
        let timed = self.as_client(site, 0, move |client| crate::queues::time_hand_overs(client, pairs));
        self.wait(timed)??
    }

    /// Runs `work` inside the enclave at `site`, once that has started.
    pub fn in_enclave<T, F>(
        &mut self,
        site: Site,
        work: impl FnOnce(Enclave) -> F + Send + 'static,
    ) -> Task<Option<T>>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send,
    {
        let (give, given) = tokio::sync::oneshot::channel();
        if let Some(jobs) = &self.nodes[&site].jobs {
            let _ = jobs.send(Box::new(move |enclave| drop(give.send(enclave.clone()))));
        }
        self.world.spawn(site, async move { Some(work(given.await.ok()?).await) })
    }

    fn as_client<T, F>(
        &mut self,
        site: Site,
        tenant: usize,
        work: impl FnOnce(Client) -> F + Send + 'static,
    ) -> Task<Option<T>>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send,
    {
        let (name, log) = (self.names[tenant].clone(), self.log.clone());
        let may_be_refused = self.nodes[&site].is_copy && self.shape.copies == 1;
        self.in_enclave(site, move |enclave| work(Client { enclave, name, log, may_be_refused }))
    }

    /// Sends one request to the enclave at `site`, and does not wait.
    pub fn send(&mut self, site: Site, tenant: usize, request: Request) -> Task<Option<Result<(), Error>>> {
        self.as_client(site, tenant, move |client| perform(client, request))
    }

    /// Sends one request, and waits for its answer.
    pub fn ask(&mut self, site: Site, tenant: usize, request: Request) -> Result<(), Error> {
        let sent = self.send(site, tenant, request);
        self.answer(sent)
    }

    pub fn answer(&mut self, sent: Task<Option<Result<(), Error>>>) -> Result<(), Error> {
        self.wait(sent).flatten().unwrap_or_else(|| Err(Error::Unknown("no answer".into())))
    }

    /// Runs `work` as the administrator, whose machine never fails.
    pub fn administer<T, F>(&mut self, work: impl FnOnce(Arc<Admin>) -> F) -> Task<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.world.spawn(self.office.site, work(self.admin.clone()))
    }

    /// Has the ledger bar the generation of `head`, and does not wait.
    pub fn bar(&mut self, head: &Head) {
        let (ledger, head) = (self.ledger.clone(), head.clone());
        let group = ledger.group_of(&head.descriptor().name);
        self.administer(async move |_| ledger.bar(group, head.tenant(), head.generation()).await);
    }

    /// The head of a tenant that exists, straight from the ledger.
    pub fn head(&mut self, tenant: usize) -> Result<Head, Error> {
        let head = self.ledger.head(&self.names[tenant]);
        let head = self.administer(|_| head);
        let head = self.wait(head).ok_or(Error::TryAgain("the ledger does not answer".into()))?;
        head.filter(|head| !head.is_deleted()).ok_or(Error::NoSuchTenant)
    }
}
