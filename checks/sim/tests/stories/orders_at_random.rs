//! Random commands of an operator, some interrupted while a host is cut off, and some given to a ledger that has gone back.
//!
//! What a command has reported stays so, whatever arrives later, and none changes a ledger that has gone back.
//! `ORDER_SEEDS=100..200` runs other seeds.

use std::{sync::Arc, time::Duration};

use keelbox_admin::{Admin, rewind::Keep};
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_sim::{Fleet, Request, Shape, world::Site};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    gag, insist,
    rewound_ledger::{SAVED, copy_ledger, put_back},
};

const SEEDS: &str = "0..6";
const ROUNDS: usize = 8;

#[derive(Clone, Debug)]
enum Command {
    Quota(u64),
    Move(HostName),
    Rotate,
    Create(HostName),
    Delete,
}

impl Command {
    async fn give(self, admin: Arc<Admin>, name: TenantName) -> Result<(), String> {
        let outcome = match self {
            Self::Quota(bytes) => admin.set_quota(&name, bytes).await,
            Self::Move(host) => admin.move_tenant(&name, &host).await,
            Self::Rotate => admin.rotate_secret(&name).await.map(drop),
            Self::Create(host) => admin.create(&name, 1 << 30, Some(&host)).await.map(drop),
            Self::Delete => admin.delete(&name).await.map(drop),
        };
        outcome.map_err(|error| format!("{error:#}"))
    }

    /// One for the same thing, with the same or another value.
    fn rival(&self, fleet: &mut Fleet) -> Self {
        match self {
            Self::Quota(_) => Self::Quota(fleet.world.rng.random_range(1..=2) << 30),
            Self::Move(_) => Self::Move(any_name(fleet)),
            Self::Create(_) => Self::Create(any_name(fleet)),
            other => other.clone(),
        }
    }

    /// Whether what it reported at `then` still holds `now`.
    fn holds(&self, then: &Head, now: &Head) -> bool {
        let descriptor = now.descriptor();
        now.tenant() == then.tenant()
            && match self {
                Self::Quota(bytes) => descriptor.quota_bytes == *bytes,
                Self::Move(host) => descriptor.owner.host == *host,
                Self::Rotate | Self::Create(_) => descriptor.sealed_secret == then.descriptor().sealed_secret,
                Self::Delete => now.is_deleted(),
            }
    }
}

fn any_host(fleet: &mut Fleet) -> Site {
    *fleet.hosts.choose(&mut fleet.world.rng).unwrap()
}

fn any_name(fleet: &mut Fleet) -> HostName {
    let host = any_host(fleet);
    fleet.host_name(host)
}

fn any_change(fleet: &mut Fleet) -> Command {
    let kinds = [Command::Quota(0), Command::Move(any_name(fleet)), Command::Rotate];
    kinds.choose(&mut fleet.world.rng).unwrap().clone().rival(fleet)
}

/// Gives a command up after `patience`, as an operator does.
fn run(fleet: &mut Fleet, name: &TenantName, command: &Command, patience: Duration) -> Result<(), String> {
    let (name, given) = (name.clone(), command.clone());
    let ran = fleet.administer(move |admin| async move {
        tokio::time::timeout(patience, given.give(admin, name)).await
    });
    let outcome = fleet.wait(ran).unwrap().unwrap_or(Err("interrupted".into()));
    println!("{command:?}: {outcome:?}");
    outcome
}

fn last_head(fleet: &mut Fleet, name: &TenantName) -> Option<Head> {
    let heads = fleet.administer(async |admin| admin.heads().await.unwrap());
    fleet.wait(heads).unwrap().into_iter().find(|head| head.descriptor().name == *name)
}

const PATIENT: Duration = Duration::from_secs(20);

fn race_a_late_order(fleet: &mut Fleet) {
    let name: TenantName = "raced".parse().unwrap();
    let living = last_head(fleet, &name).filter(|head| !head.is_deleted());
    let slip = if living.is_some() { any_change(fleet) } else { Command::Create(any_name(fleet)) };
    let stalled = match (&slip, &living) {
        (Command::Create(host) | Command::Move(host), _) => host.clone(),
        (_, head) => head.as_ref().unwrap().descriptor().owner.host.clone(),
    };
    gag(fleet, fleet.site_of(&stalled).unwrap());
    let _ = run(fleet, &name, &slip, Duration::from_millis(500));

    let mut later = vec![slip.rival(fleet)];
    if fleet.world.rng.random_ratio(1, if living.is_some() { 4 } else { 2 }) {
        later.push(Command::Delete);
    }
    let mut reported = None;
    for command in later {
        reported =
            run(fleet, &name, &command, PATIENT).ok().map(|()| (command, last_head(fleet, &name).unwrap()));
    }
    fleet.world.net.mend_all();
    fleet.run_for(10_000);
    if let Some((command, then)) = reported {
        let now = last_head(fleet, &name).unwrap();
        assert!(command.holds(&then, &now), "{slip:?} has undone {command:?}: {now:?}");
    }
}

fn command_an_old_ledger(fleet: &mut Fleet) {
    let (name, old) = (fleet.names[0].clone(), copy_ledger(fleet));
    let change = any_change(fleet);
    run(fleet, &name, &change, PATIENT).unwrap();
    let owner = fleet.head(0).unwrap().descriptor().owner.host.clone();
    insist(fleet, fleet.site_of(&owner).unwrap(), Request::Put(0));
    let reported = fleet.head(0).unwrap();
    fleet.run_for(SAVED);
    put_back(fleet, &old);
    let wait = fleet.world.rng.random_range(0..3000);
    fleet.run_for(wait);
    for command in [any_change(fleet), Command::Delete] {
        assert!(run(fleet, &name, &command, Duration::from_secs(5)).is_err(), "{command:?} is taken");
    }
    // The other name is in dispute too if its tenant has changed hosts since the copy.
    let reinstated = fleet.administer(async |admin| {
        for disputed in admin.rewind(None).await.unwrap().names {
            for (dispute, kept) in disputed.choose(&Keep::All, &[]) {
                println!(
                    "{}: {:?}",
                    disputed.name,
                    Vec::from_iter(dispute.heads().map(|it| &it.head().last))
                );
                admin.reinstate(dispute, kept.unwrap()).await.unwrap();
            }
        }
    });
    fleet.wait(reinstated).unwrap();
    let mut answer = Ok(());
    let is_served = fleet.run_until(|fleet| {
        answer = fleet.ask_owner(0, &[Request::Get(0)]);
        answer.is_ok()
    });
    assert!(is_served, "{answer:?}, at {:?}", fleet.head(0).map(|head| head.descriptor().clone()));
    assert!(change.holds(&reported, &fleet.head(0).unwrap()), "{change:?} is undone");
}

#[test]
fn what_a_command_has_reported_stays_so() {
    let seeds = std::env::var("ORDER_SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("ORDER_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        // With one copy nothing fails over, so only an order moves a tenant.
        let mut fleet = Fleet::start(seed, Shape { hosts: 3, copies: 1, tenants: 1, ..Shape::default() });
        for _ in 0..ROUNDS {
            match fleet.world.rng.random_ratio(1, 4) {
                true => command_an_old_ledger(&mut fleet),
                false => race_a_late_order(&mut fleet),
            }
        }
        let run = fleet.finish();
        assert!(run.report.passed(), "seed {seed}: {}", run.report);
    }
}
