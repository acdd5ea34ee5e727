//! The sandbox's first process. When it ends, the kernel kills every other one inside.

use super::channel::{Channel, Ending, Event, Order};
use super::children::Children;
use super::errands::Errands;
use super::kill::Killer;
use super::last_look::Tracer;
use super::launch::Launch;
use super::root::Root;
use super::suspension::Suspension;
use super::{
    Plan, flusher, home, lifeline, network, privileges, probe, rehearsal, root, streams, sync_calls, syncer,
    volume,
};
use crate::sys;
use anyhow::{Context, Result, ensure};
use rustix::process::{self, DumpableBehavior, Pid, Resource, Rlimit, Signal};
use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

/// Runs in a fork of `keelbox run`.
pub fn enter(plan: &Plan, orders: Channel, events: Channel, syncs: [Channel; 4]) -> ! {
    let ended = privileges::enter_namespaces().and_then(|()| match sys::fork()? {
        Some(init) => Ok(events.send(&Event::Forked(init.as_raw_pid()), None).map(|()| 0)?),
        None => run(plan, orders, &events, syncs),
    });
    sys::exit(ended.unwrap_or_else(|error| {
        let _ = events.send(&Event::complaint(error), None);
        crate::FAILED
    }))
}

fn run(plan: &Plan, orders: Channel, events: &Channel, syncs: [Channel; 4]) -> Result<u8> {
    let proceed = || {
        ensure!(matches!(orders.receive()?, Some((Order::Proceed, _))), "keelbox run has ended");
        Ok(())
    };
    let hand_out = |descriptor: OwnedFd| Ok(events.send(&Event::Descriptor, Some(descriptor.as_fd()))?);
    // After the first order, our parent is `keelbox run`. The second shows that it had not died by this line.
    proceed()?;
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // Our memory and environment hold the secret.
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    process::setsid()?;
    crate::signals::release_requests();
    sys::close_all_on_exec().context("it needs Linux 6.6 or later")?;
    let mut launch = Launch::new(plan);

    let (probe_fuse, rehearsal_fuse) = (root::open_fuse()?, root::open_fuse()?);
    // These look at the machine's folders. In the sandbox a path could lead to the volume, which nobody serves yet.
    let [mut understudy, mut command] = [(); 2].map(|()| launch.command(&plan.command));
    understudy.process_group(0);
    let Root { fuse, machine, guard, sockets } = root::build(plan)?;
    let mount_home = plan.has_volume.then(home::mount_later).transpose()?;
    let (left_out, refresher) = machine.map(|it| it.keep_fresh()).transpose()?.unwrap_or_default();
    launch.left_out = left_out;
    let explain = |error: &io::Error| launch.cannot_run(&plan.command, error);
    if plan.has_volume {
        probe::probe(probe_fuse, events)?;
    }
    if plan.is_rehearsed {
        rehearsal::rehearse(understudy, rehearsal_fuse, guard, events, explain)?;
    }
    let listeners = network::set_up(plan, sockets)?;
    let (inner_streams, streams) = streams::create(&plan.wiring)?;
    streams::adopt(&inner_streams, &plan.wiring)?;
    streams::lead_group(&mut command, &plan.wiring);
    // A command that takes this one's place needs the same streams.
    let kept_streams = plan.is_controlled.then(|| inner_streams.try_clone()).transpose()?;
    inner_streams.give_to(&mut command);
    let (errands, inner_errands) = Channel::pair()?;
    let tracer = plan.is_controlled.then(Tracer::start).transpose()?;
    let killer = plan.is_controlled.then(Killer::start).transpose()?;
    privileges::drop_for_good()?;
    let processes = File::open("/proc")?.into();
    [fuse, processes, errands.0]
        .into_iter()
        .chain(listeners)
        .chain(streams)
        .try_for_each::<_, Result<()>>(hand_out)?;
    events.send(&Event::Descriptor, sync_calls::intercept()?.as_ref().map(AsFd::as_fd))?;

    proceed()?;
    std::env::set_current_dir(volume()).context("cannot enter the volume")?;
    let back_door =
        plan.has_volume.then(syncer::BackDoor::open).transpose().context("cannot enter the volume")?;
    mount_home.map_or(Ok(()), |mount| mount()).context("cannot mount the home folder")?;
    launch.choose_folder(&mut command);
    guard.raise().context("cannot close the ways to the machine's files")?;
    let spawned = command.spawn();
    // The command must be alone in holding its streams, so that its closing them is seen.
    drop(command);
    let command = match spawned {
        Ok(child) => Pid::from_child(&child),
        Err(error) => {
            let failure = explain(&error);
            events.send(&Event::complaint(&failure), None)?;
            return Ok(failure.status);
        }
    };
    let children = Arc::new(Children::new(command));
    if let (Some(streams), Some(tracer), Some(killer)) = (kept_streams, tracer, killer) {
        let (launch, children, command) = (launch.clone(), children.clone(), plan.command.clone().into());
        Errands { launch, children, command, wiring: plan.wiring, refresher, tracer, killer }
            .start(inner_errands, streams)?;
    }
    let ((to_main, may_proceed), signalled) = (mpsc::channel(), children.clone());
    let news = Arc::new(Channel(events.0.try_clone()?));
    thread::Builder::new().spawn(move || obey(&orders, &news, &signalled, &to_main))?;
    // Any earlier, the command would inherit this.
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let (files, [syncs, drops, flushes, life]) = (syncer::Files::default(), syncs);
    lifeline::hold(life)?;
    flusher::start_obeying(flushes, files.clone())?;
    for channel in [syncs, drops] {
        let files = files.clone();
        thread::Builder::new().spawn(move || syncer::obey(&channel, files))?;
    }
    let ending @ Ending { status, .. } = children.reap(events)?;
    events.send(&Event::Ended(ending), None)?;
    may_proceed.recv()?;
    children.end_all()?;
    let Some(back_door) = back_door else { return Ok(status) };
    back_door.collect_for_the_last_time().context("cannot collect the command's last stores")?;
    let mut hints = plan.command[1..].iter().filter_map(|word| launch.misplaced(Path::new(word)));
    if status != 0
        && let Some(hint) = hints.next()
    {
        events.send(&Event::complaint(hint), None)?;
    }
    Ok(status)
}

fn obey(orders: &Channel, events: &Arc<Channel>, children: &Arc<Children>, to_main: &mpsc::Sender<()>) {
    let suspension = Suspension::default();
    while let Ok(Some((order, _))) = orders.receive() {
        match order {
            Order::Signal { number, group } => {
                Signal::from_named_raw(number).into_iter().for_each(|it| children.signal_command(it, group));
            }
            Order::Suspend => {
                let (children, events) = (children.clone(), events.clone());
                suspension.note_key(move || children.look_for_suspension(&events));
            }
            // It is only for a job.
            Order::Kill => {}
            Order::Socket => {
                let _ = match network::socket() {
                    Ok(socket) => orders.send(&Event::Descriptor, Some(socket.as_fd())),
                    Err(error) => orders.send(&Event::complaint(error), None),
                };
            }
            Order::Proceed => {
                let _ = to_main.send(());
            }
        }
    }
}
