//! Searches the models at sizes that take too long for the test suite. Name some, or none for all.

use std::{env, process::ExitCode, thread};

use keelbox_model::{
    Search,
    builds::{self, Building},
    chain::{self, Chain},
    copies::{self, Copies},
    early::Early,
    eras::{self, Eras},
    excuses::{self, Excuses, Found},
    forcing,
    frames::{self, Frames},
    manifests::{self, Manifests},
    mirrors::{self, Mirrors},
    noticing::{self, Noticing},
    rekey::Rekeying,
    replicas::{self, Replicas},
    riding::{self, Riding, Setting},
    search,
    sessions::{self, Sessions},
    starts::{Grain, Starts},
    time::{self, Clocks},
    volumes::{self, Volumes},
    walk,
    witnesses::{Bounds, Fault, Witnesses},
};

const MODELS: &[&str] = &[
    "builds",
    "chain",
    "copies",
    "early",
    "eras",
    "excuses",
    "forcing",
    "frames",
    "manifests",
    "mirrors",
    "noticing",
    "rekey",
    "replicas",
    "riding",
    "sessions",
    "starts",
    "time",
    "volumes",
    "witnesses",
];

fn main() -> ExitCode {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut models: Vec<_> = env::args().skip(1).collect();
    if models.is_empty() {
        models = MODELS.iter().map(|it| it.to_string()).collect();
    }
    let mut sound = true;
    let mut report = |model: String, search: Search| {
        println!("{model}: {search:?}");
        sound &= search.counterexample.is_none() && search.unreached.is_empty();
    };
    for model in models {
        match model.as_str() {
            "builds" => {
                for rewind in [None, Some(builds::Rewind::Forced), Some(builds::Rewind::Unnoticed)] {
                    let model = Building { rewind, flaw: None };
                    report(format!("{model:?}"), search(model, threads));
                }
            }
            "chain" => {
                for (clones, writes, reads, cleanings, uploads) in
                    [(2, 2, 1, 0, 0), (1, 2, 1, 1, 1), (1, 3, 2, 1, 0)]
                {
                    let budget = chain::Budget { clones, writes, reads, cleanings, uploads };
                    report(format!("chain {budget:?}"), search(Chain::new(budget, None), threads));
                }
            }
            "early" => {
                for (steps, faults) in [(3, 3), (4, 1)] {
                    let model = Early { steps, faults, flaw: None };
                    report(format!("{model:?}"), search(model, threads));
                }
            }
            "eras" => {
                let budget = eras::Budget {
                    writes: 2,
                    boots: 1,
                    reuses: 1,
                    rewinds: 1,
                    forgettings: 2,
                    reinstatements: 2,
                };
                report(format!("eras {budget:?}"), search(Eras { budget, flaws: &[] }, threads));
            }
            "excuses" => {
                let budget = excuses::Budget { marks: 1, restarts: 1, ..Default::default() };
                let three = Excuses { budget, disks: &[Found::Old], ..Excuses::THREE };
                report(format!("{three:?}"), search(three, threads));
                for model in
                    [Excuses::THREE, Excuses::FIVE].into_iter().flat_map(|it| [it, it.with_known_losses()])
                {
                    report(format!("stories of {model:?}"), model.stories(0..10_000));
                }
            }
            "forcing" => {
                for (commits, fences, losses, wipes) in [(3, 2, 2, 1), (4, 2, 1, 1)] {
                    let budget = forcing::Budget { commits, fences, losses, wipes, pauses: 0, mishaps: 0 };
                    report(
                        format!("forcing {budget:?}"),
                        search(forcing::Forcing { budget, flaw: None }, threads),
                    );
                }
            }
            "copies" => {
                for (ticks, closes, lost_disks) in [(2, 0, 0), (0, 2, 0), (0, 1, 1)] {
                    let (questions, repeats, answers, deliveries) = (2, 1, 4, 4);
                    let budget =
                        copies::Budget { questions, repeats, ticks, closes, lost_disks, answers, deliveries };
                    let model = Copies { budget, has_wrong_clock: true, bug: None };
                    report(format!("{model:?}"), search(model, threads));
                }
            }
            "frames" => {
                for (lost_flushes, put_backs) in [(1, 0), (0, 1)] {
                    let budget = frames::Budget { lost_flushes, put_backs };
                    let model = Frames { appends: 6, budget, flaw: None };
                    report(format!("{model:?}"), search(model, threads));
                }
            }
            "manifests" => {
                for (writers, commits, repeats, put_backs) in [(2, 4, 1, 0), (1, 3, 0, 1)] {
                    let budget = manifests::Budget { commits, mends: commits, repeats, put_backs };
                    let model = Manifests { writers, budget, flaw: None };
                    report(format!("{model:?}"), search(model, threads));
                }
            }
            "mirrors" => {
                for (hosts, mirrors, commits, fences, power_cuts, lost_disks) in
                    [(3, 2, 3, 0, 1, 0), (3, 1, 2, 2, 1, 2), (3, 2, 2, 2, 1, 2), (4, 2, 1, 2, 1, 1)]
                {
                    let budget = mirrors::Budget { commits, fences, power_cuts, lost_disks };
                    let model = Mirrors { hosts, mirrors, budget, flaw: None };
                    report(format!("{hosts} hosts, {mirrors} mirrors, {budget:?}"), search(model, threads));
                }
            }
            "noticing" => {
                let once = noticing::Budget {
                    ticks: 1,
                    changes: 1,
                    copies: 1,
                    rewinds: 1,
                    restarts: 1,
                    ..Default::default()
                };
                for budget in [
                    noticing::Budget { elections: 1, power_cuts: 1, fences: 2, ..once },
                    noticing::Budget { ticks: 2, changes: 0, elections: 1, copies: 2, rewinds: 2, ..once },
                ] {
                    report(format!("noticing {budget:?}"), search(Noticing { budget, flaw: None }, threads));
                }
            }
            "rekey" => {
                let model = Rekeying { fences: 3, commits: 2, flaw: None };
                report(format!("{model:?}"), search(model, threads));
            }
            "replicas" => {
                for (campaigns, entries, restarts, twins, late_probes, other_histories, wipes) in [
                    (2, 2, 2, 0, 0, 0, false),
                    (1, 1, 1, 1, 1, 0, false),
                    (1, 1, 2, 0, 0, 1, false),
                    (1, 1, 3, 0, 0, 0, true),
                ] {
                    let budget = replicas::Budget {
                        campaigns,
                        entries,
                        restarts,
                        twins,
                        late_probes,
                        other_histories,
                        copies: 0,
                        wipes,
                    };
                    report(format!("replicas {budget:?}"), search(Replicas { budget, flaw: None }, threads));
                }
            }
            "riding" => {
                for setting in riding_settings() {
                    let model = Riding::new(setting, riding::Flaw::Flawless);
                    report(format!("riding {setting:?}"), search(model, threads));
                }
            }
            "sessions" => {
                let budget = sessions::Budget {
                    losses: 2,
                    fences: 2,
                    rewinds: 1,
                    forgettings: 1,
                    refusals: 0,
                    has_long_read: false,
                    hosts: 3,
                };
                for budget in
                    [budget, sessions::Budget { refusals: 1, has_long_read: true, hosts: 2, ..budget }]
                {
                    report(format!("sessions {budget:?}"), search(Sessions { budget, flaw: None }, threads));
                }
                let budget = sessions::spurs::Budget { spurs: 2, losses: 2, fences: 2, hosts: 2 };
                report(
                    format!("spurs {budget:?}"),
                    search(sessions::spurs::Spurs { budget, flaw: None }, threads),
                );
            }
            "starts" => {
                let (begins_replaced, grain, bug) = (false, Grain::Probe, None);
                let three = Starts { members: 3, twins: 1, restarts: 3, begins_replaced, grain, bug };
                report(format!("{three:?}"), search(three, threads));
                for begins_replaced in [false, true] {
                    let five = Starts { members: 5, twins: 2, restarts: 6, begins_replaced, grain, bug };
                    report(format!("walks of {five:?}"), walk(five, 0..200_000));
                }
            }
            "time" => {
                for (members, wrong, questions, restarts, entries, writes) in [
                    (3, 1, 2, 2, 1, 0),
                    (3, 1, 2, 0, 0, 1),
                    (3, 1, 1, 1, 0, 1),
                    (3, 3, 2, 1, 1, 0),
                    (5, 2, 1, 1, 1, 0),
                    (5, 2, 2, 0, 0, 0),
                    (1, 0, 3, 2, 2, 1),
                ] {
                    let budget = time::Budget { questions, restarts, entries, writes };
                    let model = Clocks { members, wrong, budget, flaw: None };
                    report(format!("time {model:?}"), search(model, threads));
                }
            }
            "volumes" => {
                for (programs, reconnects, failovers, writes, fetches, barriers) in
                    [(1, 1, 1, 2, 1, 2), (2, 0, 1, 2, 1, 1)]
                {
                    let budget =
                        volumes::Budget { programs, reconnects, failovers, writes, fetches, barriers };
                    report(format!("volumes {budget:?}"), search(Volumes { budget, flaw: None }, threads));
                }
            }
            "witnesses" => {
                for bounds in witnesses_bounds() {
                    report(format!("witnesses {bounds:?}"), search(Witnesses::new(bounds, None), threads));
                }
            }
            _ => {
                eprintln!("the models are {}", MODELS.join(", "));
                return ExitCode::FAILURE;
            }
        }
    }
    if sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn riding_settings() -> [Setting; 7] {
    [
        Setting { dated: Some((0, 2)), ..Setting::new(2, &[3, 0]) },
        Setting { checkpoint: Some((0, 3)), ..Setting::new(2, &[3, 0]) },
        Setting { checkpoint: Some((0, 2)), ..Setting::new(2, &[3, 0]) },
        Setting { checkpoint: Some((1, 1)), ..Setting::new(2, &[2, 2]) },
        Setting::new(2, &[2, 0, 1]),
        Setting::new(3, &[3, 1]),
        Setting::new(1, &[3, 2]),
    ]
}

fn witnesses_bounds() -> [Bounds; 10] {
    let (write, confirm, read) = (Bounds::WRITE, Bounds::CONFIRM, Bounds::READ);
    let (lost_disk, any_fault) = (&[Fault::EmptyDisk], &[Fault::PowerCut, Fault::EmptyDisk, Fault::Twin]);
    [
        Bounds { anchors: 3, dated: Some(1), ..write },
        Bounds { members: 5, confirms: true, reads_head: true, ..write },
        Bounds { members: 5, ..confirm }.with(1, lost_disk),
        Bounds { closes: 2, ..confirm }.with(1, lost_disk),
        write.with(2, lost_disk),
        write.with(1, any_fault),
        confirm.with(2, any_fault),
        read.with(2, any_fault),
        Bounds { anchors: 2, ..write }.with(1, lost_disk),
        Bounds { has_successor: true, closes: 2, ..write },
    ]
}
