//! Random suspensions and credentials, while owners are cut off, paused, cloned and rewound, and the ledger goes back.
//!
//! From a command's end on, no enclave serves a secret that it has ended, or turns a good one down.
//! `GRANT_SEEDS=100..200` runs other seeds.

use std::{collections::BTreeMap, path::Path, time::Duration};

use keelbox_admin::rewind::Keep;
use keelbox_chain::{Label, Version};
use keelbox_enclave::{Error, Session, Space};
use keelbox_machine::planted::{Bug, plant};
use keelbox_sim::{
    Fleet, Request,
    world::{Millis, Site},
};
use rand::{Rng, seq::IteratorRandom};
use tokio::time::timeout;

use crate::rewound_ledger::{SAVED, copy_ledger, mirrored, put_back};

const SEEDS: &str = "0..4";
const ROUNDS: usize = 8;
const PATIENCE: Millis = 60_000;
/// An enclave that is cut off keeps a request waiting.
const REQUEST_WAIT: Duration = Duration::from_millis(500);

/// What the commands have reported.
#[derive(Default)]
struct Granted {
    /// Each with whether it is read-only. The tenant's own has no label.
    secrets: BTreeMap<String, (Option<Label>, bool)>,
    revoked: Vec<String>,
    is_suspended: bool,
    /// That of the last old head which was reinstated.
    went_back_to: Option<Version>,
}

impl Granted {
    /// For a read and then a write.
    fn verdict(&self, secret: &str) -> Result<(), Error> {
        match self.secrets.get(secret) {
            None => Err(Error::WrongSecret),
            Some(_) if self.is_suspended => Err(Error::Suspended),
            Some((_, true)) => Err(Error::ReadOnly),
            Some(_) => Ok(()),
        }
    }

    fn all(&self) -> Vec<String> {
        self.secrets.keys().chain(&self.revoked).cloned().collect()
    }

    fn add(&mut self, fleet: &mut Fleet) {
        let (name, label) = (fleet.names[0].clone(), self.all().len().to_string().parse().unwrap());
        let is_read_only = fleet.world.rng.random();
        let added =
            fleet.administer(async move |admin| admin.add_credential(&name, &label, is_read_only).await);
        let added = fleet.wait(added).unwrap().unwrap();
        self.secrets.insert(added.secret.as_str().into(), (Some(added.label), is_read_only));
    }

    fn set_suspended(&mut self, fleet: &mut Fleet, is_suspended: bool) {
        let name = fleet.names[0].clone();
        let done = fleet.administer(async move |admin| match is_suspended {
            true => admin.suspend_tenant(&name).await,
            false => admin.resume_tenant(&name).await,
        });
        fleet.wait(done).unwrap().unwrap();
        self.is_suspended = is_suspended;
    }

    fn give(&mut self, fleet: &mut Fleet) {
        if self.is_suspended { self.set_suspended(fleet, false) } else { self.add(fleet) }
    }

    fn withdraw(&mut self, fleet: &mut Fleet) {
        let secret = self.secrets.keys().choose(&mut fleet.world.rng).unwrap().clone();
        let Some(label) = self.secrets[&secret].0.clone() else { return self.set_suspended(fleet, true) };
        let name = fleet.names[0].clone();
        let done = fleet.administer(async move |admin| admin.revoke_credential(&name, &label).await);
        fleet.wait(done).unwrap().unwrap();
        self.secrets.remove(&secret);
        self.revoked.push(secret);
    }
}

/// Reads and writes, in `session` or after a login. Gives the session if it has read.
fn visit(
    fleet: &mut Fleet,
    site: Site,
    secret: &str,
    session: Option<Session>,
) -> (Result<(), Error>, Option<Session>) {
    let (name, secret) = (fleet.names[0].clone(), secret.to_owned());
    let visited = fleet.in_enclave(site, async move |enclave| {
        let mut served = None;
        let requests = async {
            let session = match session {
                Some(session) => session,
                None => enclave.tenant(&name).await?.login(secret.as_bytes()).await?,
            };
            session.check().await?;
            served.insert(session).transact(|txn| txn.put(Space::Records, b"visited", "yes".into())).await
        };
        (timeout(REQUEST_WAIT, requests).await.unwrap_or(Err(Error::try_again("no answer"))), served)
    });
    fleet.wait(visited).flatten().unwrap_or((Err(Error::try_again("it is down")), None))
}

fn judge(
    granted: &Granted,
    secret: &str,
    (answer, served): &(Result<(), Error>, Option<Session>),
) -> Result<(), String> {
    let right = granted.verdict(secret);
    let is_passing =
        matches!(answer, Err(Error::TryAgain(_) | Error::Fenced(_) | Error::Unknown(_) | Error::Refused(_)));
    match () {
        () if served.is_some() && !matches!(right, Ok(()) | Err(Error::ReadOnly)) => {
            Err(format!("a read was served, not {right:?}"))
        }
        () if *answer == right || is_passing => Ok(()),
        () => Err(format!("{answer:?}, not {right:?}")),
    }
}

/// The runbook's next step, if the version of the ledger's old head has been cleaned away. Any other refusal is a failure.
fn go_over_to_the_lost_head(fleet: &mut Fleet, granted: &Granted) {
    let kept = fleet.head(0).unwrap();
    assert_eq!(Some(kept.version()), granted.went_back_to, "no operator chose the version that is refused");
    println!("at {:?}, with {:?}", kept.last, kept.descriptor().holders().collect::<Vec<_>>());
    let reinstated = fleet.administer(async move |admin| {
        let rewind = admin.rewind(None).await.unwrap();
        let dispute = &rewind.names[0].tenants[0];
        let lost = dispute.lost.iter().map(|it| &it.lineage).max_by_key(|it| it.head().rank()).unwrap();
        assert!(lost.head().version().number > kept.version().number, "the newest version is refused");
        admin.reinstate(dispute, lost.into()).await.unwrap();
    });
    fleet.wait(reinstated).unwrap();
}

/// Waits until each secret has had its verdict, and returns the sessions that were served.
fn settle(fleet: &mut Fleet, granted: &Granted) -> Result<Vec<(Site, String, Session)>, String> {
    let (mut sessions, mut answers, mut began) = (Vec::new(), BTreeMap::new(), fleet.world.now());
    for secret in granted.all() {
        for site in fleet.hosts.clone().into_iter().cycle() {
            let visited = visit(fleet, site, &secret, None);
            answers.insert(site, visited.0.clone());
            let is_refused = answers.values().any(|it| matches!(it, Err(Error::Refused(_))));
            if fleet.world.now() >= began + PATIENCE && is_refused {
                println!("refused: {answers:?}");
                go_over_to_the_lost_head(fleet, granted);
                began = fleet.world.now();
            }
            assert!(fleet.world.now() < began + PATIENCE, "no host gives a verdict: {answers:?}");
            judge(granted, &secret, &visited)?;
            if visited.0 == granted.verdict(&secret) {
                sessions.extend(visited.1.map(|session| (site, secret, session)));
                break;
            }
            fleet.run_for(20);
        }
    }
    Ok(sessions)
}

fn play_round(fleet: &mut Fleet, granted: &mut Granted) -> Result<(), String> {
    let sessions = settle(fleet, granted)?;
    let owner = fleet.head(0).unwrap().descriptor().owner.host.clone();
    let owner = fleet.site_of(&owner).unwrap();
    let (disk, ledger, mut sites) = (fleet.world.disk(owner).copy(), copy_ledger(fleet), fleet.hosts.clone());
    let (during, after) = (fleet.world.rng.random_range(0..3), fleet.world.rng.random_range(0..4));
    let withdraws = !granted.is_suspended && fleet.world.rng.random_ratio(2, 3);
    println!("during {during}, after {after}, withdraws {withdraws}");
    match during {
        0 => fleet.world.pause(owner),
        1 => fleet.sites().into_iter().for_each(|site| fleet.world.net.cut(site, owner)),
        _ => {}
    }
    if withdraws {
        granted.withdraw(fleet)
    } else {
        granted.give(fleet)
    }
    if during == 0 {
        fleet.world.resume(owner, false);
    }
    for (site, secret, session) in sessions {
        judge(granted, &secret, &visit(fleet, site, &secret, Some(session)))?;
    }
    match after {
        0 => sites.push(fleet.start_clone(owner, Some(disk))),
        1 => {
            fleet.world.kill(owner);
            fleet.world.disk(owner).rewind(&disk.snapshot(), Path::new("/"));
            fleet.restart(owner);
        }
        2 if withdraws => {
            fleet.world.net.mend_all();
            fleet.run_for(SAVED);
            put_back(fleet, &ledger);
            fleet.run_for(SAVED);
            let reinstated = fleet.administer(async |admin| {
                let rewind = admin.rewind(None).await.unwrap();
                let (dispute, kept) = rewind.names[0].choose(&Keep::Ledger, &[]).remove(0);
                let kept = kept.unwrap();
                admin.reinstate(dispute, kept).await.unwrap();
                kept.version()
            });
            granted.went_back_to = Some(fleet.wait(reinstated).unwrap());
        }
        _ => {}
    }
    for (site, secret) in sites.iter().flat_map(|site| granted.all().into_iter().map(|it| (*site, it))) {
        judge(granted, &secret, &visit(fleet, site, &secret, None))?;
    }
    sites[fleet.hosts.len()..].iter().for_each(|clone| fleet.world.kill(*clone));
    fleet.world.net.mend_all();
    Ok(())
}

fn play(seed: u64) -> Result<(), String> {
    println!("seed {seed}");
    let (mut fleet, mut granted) = (Fleet::start(seed, mirrored()), Granted::default());
    assert_eq!(fleet.ask(fleet.hosts[0], 0, Request::Put(0)), Ok(()));
    let head = fleet.head(0).unwrap();
    let own = fleet.administer(async move |admin| admin.credentials(&[head]).await.unwrap().remove(0).secret);
    granted.secrets.insert(fleet.wait(own).unwrap().as_str().into(), (None, false));
    (0..2).for_each(|_| granted.add(&mut fleet));
    (0..ROUNDS).try_for_each(|_| play_round(&mut fleet, &mut granted))?;
    settle(&mut fleet, &granted)?;
    granted.set_suspended(&mut fleet, false);
    settle(&mut fleet, &granted)?;
    let run = fleet.finish();
    if run.report.passed() { Ok(()) } else { Err(run.report.to_string()) }
}

fn play_all() -> Result<(), String> {
    let seeds = std::env::var("GRANT_SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("GRANT_SEEDS is FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).try_for_each(play)
}

#[test]
fn what_has_been_withdrawn_is_served_nowhere() {
    assert_eq!(play_all(), Ok(()));
}

#[test]
fn a_session_that_outlives_its_grant_is_caught() {
    plant(Some(Bug::SessionOutlivesItsGrant));
    assert!(play_all().unwrap_err().starts_with("a read was served"));
}
