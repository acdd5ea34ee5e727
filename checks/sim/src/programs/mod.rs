//! Programs on volumes, through the same storms as everything else: the real client, cache and tree of
//! `keelbox run`, its TLS link, the `records` port, the relay and the enclave's front end. Only FUSE is left out.
//!
//! Programs start, take each other's volume over and are killed at random. Each checks every read against a model
//! of its own, and the [`Record`] checks what each found against what the one before it was told.

pub mod early;
mod program;
mod record;
pub mod resend;
mod route;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{TenantId, TenantName};
use keelbox_enclave::{Enclave, Error};
use keelbox_history::Promise;
use keelbox_machine::Machine;
use keelbox_run::volume::{Login, delete_on};
use keelbox_seal::{Peer, Role, ServerCertificate};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use rustls::ServerConfig;
use tokio::time::sleep;

use self::{program::Program, record::Record, route::Route};
use crate::{Fleet, Run, Shape, faults, log::Log, shape::pick, world::Site};

/// What the customers' machine and the hosts' ports share.
pub(crate) struct Programs {
    tls: Arc<ServerConfig>,
    /// The address of every `records` port that has been opened, clones' too.
    ports: Mutex<Vec<String>>,
    /// Every secret that a tenant has had, in the order first seen.
    secrets: Mutex<BTreeMap<TenantName, Vec<(String, TenantId)>>>,
    record: Mutex<Record>,
    /// Programs are killed, and links fail.
    is_stormy: Mutex<bool>,
    log: Log,
}

/// The machine that runs all tenants' programs.
struct Customers {
    site: Site,
    machine: Machine,
    programs: Arc<Programs>,
    address: String,
    ca: Vec<u8>,
}

impl Customers {
    /// Also opens the hosts' ports, and starts the usual load.
    fn arrive(fleet: &mut Fleet) -> Self {
        let site = fleet.world.add_site("customers", None);
        let machine = fleet.world.boot(site);
        // Unlike the certificate for stock clients, a node's has signatures of one length, so a seed replays.
        let peer = Peer::new(Role::Enclave, "any");
        let identity = fleet.authority.identity(&machine, peer.clone());
        let certificate =
            ServerCertificate { certificate: identity.certificate.clone(), key: identity.key.clone() };
        let tls = certificate.tls_config().expect("the identity is whole");
        let (ports, secrets, record) = Default::default();
        let (is_stormy, log) = (Mutex::new(true), fleet.log.clone());
        let programs = Arc::new(Programs { tls, ports, secrets, record, is_stormy, log });
        fleet.programs = Some(programs.clone());
        fleet.run_for(fleet.shape.age);
        fleet.start_load();
        let address = format!("{}:2", peer.server_name().to_str());
        let ca = pem::encode(&pem::Pem::new("CERTIFICATE", identity.ca.clone())).into();
        Self { site, machine: programs.route(machine), programs, address, ca }
    }

    /// It lacks the secret.
    fn login(&self, name: &TenantName) -> Login {
        let (addresses, ca) = (vec![self.address.clone()], self.ca.clone());
        Login { addresses, ca, tenant: name.to_string(), secret: String::new(), secret_file: None }
    }

    /// Kills every program, once the storm is over.
    fn restart(&self, fleet: &mut Fleet) -> Machine {
        fleet.world.kill(self.site);
        // Clones have ended, and so have the hosts that were destroyed.
        let living: Vec<_> = fleet.hosts.iter().map(|host| port(fleet, *host)).collect();
        self.programs.ports.lock().retain(|port| living.contains(port));
        self.programs.route(fleet.world.boot(self.site))
    }
}

/// Plays one seed with programs beside the usual load.
pub fn run(seed: u64) -> Run {
    let mut fleet = Fleet::start(seed, Shape { clients: 1, ..Shape::draw(seed) });
    let customers = Customers::arrive(&mut fleet);
    let Customers { site, ref machine, ref programs, .. } = customers;
    for name in fleet.names.clone() {
        let (seed, login) = (fleet.world.rng.random(), customers.login(&name));
        fleet.world.spawn(site, keep_running(programs.clone(), machine.clone(), name, login, seed));
    }
    faults::inject(&mut fleet);
    *programs.is_stormy.lock() = false;
    fleet.world.net.mend_all();
    await_successors(&mut fleet, programs);
    let machine = customers.restart(&mut fleet);
    let may_be_refused = fleet.shape.copies == 1 || !fleet.exposed.is_empty();
    programs.record.lock().judge(&fleet.log, may_be_refused);
    // The last checks then find whatever a deleted volume has left on the disks.
    for name in fleet.names.clone() {
        for (secret, _) in programs.newest_secrets(&name) {
            let (machine, login) = (machine.clone(), Login { secret, ..customers.login(&name) });
            let deleted = fleet.world.spawn(site, async { delete_on(machine, login, "main").await });
            let deleted = fleet.wait(deleted) == Some(Ok(true));
            fleet.log.lock().count("volumes deleted", deleted.into());
        }
    }
    fleet.finish()
}

/// Every volume is opened once more, so that its last program is judged too.
fn await_successors(fleet: &mut Fleet, programs: &Programs) {
    let calm = fleet.world.now();
    for (tenant, name) in fleet.names.clone().iter().enumerate() {
        let is_back = fleet.exposed.contains(name)
            || fleet.run_until(|fleet| {
                fleet.start_all();
                programs.record.lock().has_opened_since(name, calm)
                    || (fleet.world.now() % 1000 == 0 && fleet.head(tenant) == Err(Error::NoSuchTenant))
            });
        if !is_back {
            fleet
                .log
                .lock()
                .violate(Promise::Live, format!("no program has opened the volume of {name} again"));
        }
    }
}

/// Starts a program now and then, and kills the last one or leaves it to be taken over.
async fn keep_running(programs: Arc<Programs>, machine: Machine, name: TenantName, login: Login, seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut running, longest) = (Vec::new(), pick(rng, &[300, 1500, 8000]));
    loop {
        sleep(Duration::from_millis(rng.random_range(20..100))).await;
        let Some((secret, tenant)) = programs.newest_secrets(&name).into_iter().choose(rng) else { continue };
        let program = Program { programs: programs.clone(), name: name.clone(), tenant, seed: rng.random() };
        let newest = tokio::spawn(program.run(machine.clone(), Login { secret, ..login.clone() }));
        let is_stormy = *programs.is_stormy.lock();
        let lifetime = if is_stormy { rng.random_range(1..longest) } else { 3000 };
        for _ in (0..lifetime).step_by(20).take_while(|_| !newest.is_finished()) {
            sleep(Duration::from_millis(20)).await;
        }
        running.push(newest);
        running.extract_if(.., |_| !is_stormy || rng.random()).for_each(|program| program.abort());
    }
}

fn port(fleet: &Fleet, site: Site) -> String {
    format!("{}:2", fleet.world.name(site))
}

impl Programs {
    fn route(self: &Arc<Self>, machine: Machine) -> Machine {
        Machine { net: Arc::new(Route { machine: machine.clone(), programs: self.clone() }), ..machine }
    }

    /// The last two, since two clones may have been seen in either order.
    fn newest_secrets(&self, name: &TenantName) -> Vec<(String, TenantId)> {
        self.secrets.lock().get(name).into_iter().flatten().rev().take(2).cloned().collect()
    }

    /// Opens the `records` port of the enclave that is starting at `site`.
    pub(crate) fn open_port(self: Arc<Self>, fleet: &mut Fleet, site: Site) {
        let (address, names) = (port(fleet, site), fleet.names.clone());
        fleet.in_enclave(site, async move |enclave| {
            let listener = enclave.machine().net.listen(&address).await.expect("the port is free");
            self.ports.lock().retain(|other| *other != address);
            self.ports.lock().push(address);
            for name in names {
                tokio::spawn(self.clone().learn_secrets(enclave.clone(), name));
            }
            keelbox_resp::serve(enclave, listener, self.tls.clone(), None).await;
        });
    }

    async fn learn_secrets(self: Arc<Self>, enclave: Enclave, name: TenantName) {
        loop {
            let _: Result<(), Error> = async {
                let session = enclave.tenant(&name).await?.session().await?;
                let known = (session.secret().as_str().to_owned(), session.receipt().await?.tenant());
                let mut secrets = self.secrets.lock();
                let secrets = secrets.entry(name.clone()).or_default();
                secrets.extend(Some(known).filter(|known| !secrets.contains(known)));
                Ok(())
            }
            .await;
            sleep(Duration::from_millis(300)).await;
        }
    }
}
