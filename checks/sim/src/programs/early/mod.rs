//! Programs with early answers: the real lanes, records port and owner, under the same storms or under planned changes alone.

mod babble;
mod claims;
mod runs;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_chain::{TenantId, TenantName};
use keelbox_enclave::COMMIT_WINDOW;
use keelbox_history::Promise;
use keelbox_machine::Machine;
use keelbox_run::volume::{Login, Lost, Terms, Volume, delete_on, store::Limits};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use self::{
    claims::{Claims, Store},
    runs::{File, PORT, Records},
};
use super::{Customers, Programs};
use crate::{Fleet, Run, Shape, faults, shape::pick, world::Millis};

/// The database's, and those of its callers.
const VOLUMES: [Option<&str>; 4] = [Some("db"), Some("notes"), None, None];
const READING_PATIENCE: Duration = Duration::from_secs(20);

/// Plays one seed with every kind of fault.
pub fn run(seed: u64) -> Run {
    play(seed, Shape::draw(seed), faults::inject)
}

/// Plays one seed with moves, drains and orderly restarts. Programs are still killed, and their connections broken.
pub fn run_with_planned_changes(seed: u64) -> Run {
    let shape = Shape { hosts: 4, copies: 3, tenants: 1, age: 8500, ..Shape::default() };
    play(seed, shape, |fleet| {
        for _ in 0..6 {
            let (name, host) = (fleet.names[0].clone(), pick(&mut fleet.world.rng, &fleet.hosts));
            let (pause, host_name) = (fleet.world.rng.random_range(100..1500), fleet.host_name(host));
            fleet.run_for(pause);
            let order = match fleet.world.rng.random_range(0..3) {
                0 => fleet.administer(async move |admin| admin.move_tenant(&name, &host_name).await.is_ok()),
                1 => fleet.administer(async move |admin| {
                    admin.drain(&host_name, |_| ()).await.is_ok() && admin.resume(&host_name).await.is_ok()
                }),
                _ => {
                    fleet.drain(host);
                    fleet.run_until(|fleet| !fleet.world.is_up(host));
                    fleet.start_all();
                    continue;
                }
            };
            let is_done = fleet.wait(order) == Some(true);
            fleet.log.lock().count("planned changes", is_done.into());
        }
    })
}

fn play(seed: u64, shape: Shape, storm: impl FnOnce(&mut Fleet)) -> Run {
    let mut fleet = Fleet::start(seed, Shape { clients: 1, quota_bytes: 1 << 30, ..shape });
    let (customers, claims) = (Customers::arrive(&mut fleet), Arc::<Mutex<Claims>>::default());
    for name in fleet.names.clone() {
        for volume in VOLUMES {
            let keeper = Keeper {
                programs: customers.programs.clone(),
                claims: claims.clone(),
                machine: customers.machine.clone(),
                login: customers.login(&name),
                volume,
            };
            let seed = fleet.world.rng.random();
            fleet.world.spawn(customers.site, keeper.keep_running(name.clone(), seed));
        }
    }
    storm(&mut fleet);
    *customers.programs.is_stormy.lock() = false;
    fleet.world.net.mend_all();
    fleet.end_clones();
    fleet.end_twin();
    fleet.start_all();
    fleet.run_for(2000);
    let machine = customers.restart(&mut fleet);
    for (index, name) in fleet.names.clone().into_iter().enumerate() {
        let mut found = None;
        let is_settled = fleet.exposed.contains(&name)
            || fleet.forfeit.contains(&name)
            || fleet.run_until(|fleet| {
                fleet.start_all();
                for (secret, tenant) in customers.programs.newest_secrets(&name) {
                    let login = Login { secret, ..customers.login(&name) };
                    let machine = machine.clone();
                    let read = fleet.world.spawn(customers.site, async {
                        timeout(READING_PATIENCE, read_logs(machine, login)).await
                    });
                    found = found.take().or(fleet
                        .wait(read)
                        .and_then(Result::ok)
                        .flatten()
                        .map(|logs| (tenant, logs)));
                }
                found.is_some() || fleet.head(index).is_err()
            });
        match found {
            Some((tenant, logs)) => claims.lock().judge(tenant, &logs, &fleet.log),
            None if is_settled => {}
            None => fleet.log.lock().violate(Promise::Live, format!("no run of {name} can read its logs")),
        }
        for (secret, _) in customers.programs.newest_secrets(&name) {
            let login = Login { secret, ..customers.login(&name) };
            let deleted = fleet.world.spawn(customers.site, delete_logs(machine.clone(), login));
            let deleted = fleet.wait(deleted).flatten().is_some();
            fleet.log.lock().count("logs deleted", deleted.into());
        }
    }
    fleet.finish()
}

fn open(
    machine: &Machine,
    login: &Login,
    volume: Option<&str>,
) -> impl Future<Output = Result<Volume, Lost>> + use<> {
    let terms = Terms {
        volume: volume.map(Into::into),
        is_early: true,
        has_peers: true,
        served: [PORT].into(),
        ..Terms::default()
    };
    Volume::open(machine.clone(), login.clone(), terms, Limits::default())
}

async fn read_logs(machine: Machine, login: Login) -> Option<BTreeMap<Store, Vec<u64>>> {
    let mut logs = BTreeMap::new();
    for (store, name) in [(Store::Database, "db"), (Store::Notes, "notes")] {
        let volume = open(&machine, &login, Some(name)).await.ok()?;
        logs.insert(store, File::open(&volume).await?.entries);
        logs.insert(Store::List, Records::open(&machine, &volume).call("LRANGE log 0 -1").await?);
        volume.barrier().await.ok()?;
    }
    Some(logs)
}

/// The last checks then find whatever they have left on the disks.
async fn delete_logs(machine: Machine, login: Login) -> Option<()> {
    let run = open(&machine, &login, None).await.ok()?;
    Records::open(&machine, &run).call("DEL log").await?;
    run.barrier().await.ok()?;
    for name in VOLUMES.into_iter().flatten() {
        delete_on(machine.clone(), login.clone(), name).await.ok()?;
    }
    Some(())
}

#[derive(Clone)]
struct Keeper {
    programs: Arc<Programs>,
    claims: Arc<Mutex<Claims>>,
    machine: Machine,
    login: Login,
    volume: Option<&'static str>,
}

impl Keeper {
    /// Starts a program now and then, and kills the last one or leaves it as a clone.
    async fn keep_running(self, name: TenantName, seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut running, longest) = (JoinSet::new(), pick(rng, &[1500, 8000, 30_000]));
        loop {
            sleep(Duration::from_millis(rng.random_range(20..100))).await;
            let Some((secret, tenant)) = self.programs.newest_secrets(&name).into_iter().choose(rng) else {
                continue;
            };
            let life = self.clone().live(secret, tenant, rng.random());
            let newest = running.spawn(life);
            for _ in (0..rng.random_range(1..longest)).step_by(20).take_while(|_| !newest.is_finished()) {
                sleep(Duration::from_millis(20)).await;
            }
            if rng.random() {
                running.abort_all();
            }
        }
    }

    async fn live(self, secret: String, tenant: TenantId, seed: u64) {
        let Self { programs, claims, machine, login, volume: name } = self;
        let Ok(volume) = open(&machine, &Login { secret, ..login }, name).await else { return };
        let life = claims.lock().begin_life(tenant);
        let run = runs::Run { volume: volume.clone(), life, claims, log: programs.log.clone() };
        let rng = &mut SmallRng::seed_from_u64(seed);
        let lost = tokio::select! {
            biased;
            lost = volume.lost() => lost,
            None = async { if name == Some("db") { run.serve().await } else { run.call(machine, name.is_some(), rng).await } } => {
                volume.lost().await
            }
        };
        let mut log = programs.log.lock();
        log.tell(format!("a program on {name:?} ends: {lost}"));
        log.count("programs that had heard what was lost", lost.is_of_answers().into());
    }
}

fn one_host() -> (Fleet, Customers, Login) {
    let mut fleet = Fleet::start(0, Shape { hosts: 1, tenants: 1, clients: 0, ..Shape::default() });
    let customers = Customers::arrive(&mut fleet);
    *customers.programs.is_stormy.lock() = false;
    fleet.run_for(2000);
    let secret = customers.programs.newest_secrets(&fleet.names[0]).remove(0).0;
    let login = Login { secret, ..customers.login(&fleet.names[0]) };
    (fleet, customers, login)
}

/// A run babbles on so many lanes, and is then served as usual. Gives how many of them were answered.
pub fn babble_on(lanes: usize) -> Option<usize> {
    let (mut fleet, Customers { site, machine, .. }, login) = one_host();
    fleet.world.net.steady();
    let babbled = fleet.world.spawn(site, async move {
        let (volume, mut answered) = (open(&machine, &login, None).await.ok()?, 0);
        let rng = &mut SmallRng::seed_from_u64(0);
        for _ in 0..lanes {
            answered += usize::from(babble::babble(&volume, rng).await);
        }
        Records::open(&machine, &volume).call("INCR last").await.map(|_| answered)
    });
    fleet.wait(babbled)?
}

/// A program hears early that a key is alive, and perhaps writes because of that. Its owner is then frozen until the key has
/// expired. Says whether a barrier passed, and whether the write is there.
pub fn outlive_a_key(writes: bool) -> (bool, bool) {
    let (mut fleet, customers, login) = one_host();
    let (host, site) = (fleet.hosts[0], customers.site);
    let (machine, first_login) = (customers.machine.clone(), login.clone());
    let prepared = fleet.world.spawn(site, async move {
        let volume = open(&machine, &first_login, Some("db")).await.ok()?;
        let (file, mut records) = (File::open(&volume).await?, Records::open(&machine, &volume));
        records.call("SET lock 1 PX 7500").await?;
        volume.barrier().await.ok()?;
        sleep(Duration::from_millis(500)).await;
        Some((volume, file, records))
    });
    let (volume, mut file, mut records) = fleet.wait(prepared).flatten().expect("nothing has failed yet");
    fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(host, *replica));
    let told = fleet.world.spawn(site, async move {
        assert_eq!(records.call("GET lock").await, Some(vec![1]));
        if writes {
            file.append(&volume, 0).await;
        }
        volume.barrier().await.is_ok()
    });
    fleet.run_for(100);
    fleet.world.pause(host);
    fleet.run_for(COMMIT_WINDOW.as_millis() as Millis);
    fleet.world.resume(host, false);
    fleet.world.net.mend_all();
    let was_told = fleet.wait(told).expect("it is answered or lost");
    let logs = fleet.world.spawn(site, read_logs(customers.machine.clone(), login));
    (was_told, !fleet.wait(logs).flatten().expect("the tenant is served")[&Store::Database].is_empty())
}

/// Under a limit on traffic, a program increments a key, writes a file that takes ten seconds of the limit, and goes on incrementing.
/// Returns the replies, up to the second that is no error.
pub fn count_behind_a_slow_file() -> Vec<String> {
    const BYTES_PER_SECOND: usize = 10_000;
    let (mut fleet, customers, login) = one_host();
    crate::stock::limits::set(&mut fleet, 0, BYTES_PER_SECOND as u64);
    let machine = customers.machine.clone();
    let counted = fleet.world.spawn(customers.site, async move {
        let volume = open(&machine, &login, Some("db")).await.ok()?;
        let (file, mut records) = (File::open(&volume).await?, Records::open(&machine, &volume));
        let mut replies = vec![records.line("INCR count").await?];
        file.overwrite(&volume, vec![7; 11 * BYTES_PER_SECOND].into()).await?;
        while replies.len() < 2 || replies.last()?.starts_with('-') {
            replies.push(records.line("INCR count").await?);
        }
        volume.barrier().await.ok().map(|()| replies)
    });
    fleet.wait(counted).flatten().expect("nothing fails")
}
