//! The sandbox's first process. When it ends, the kernel kills every other one inside.

use super::channel::{CannotRun, Channel, Event, Order};
use super::{
    Plan, VOLUME, flusher, home, lifeline, network, privileges, probe, rehearsal, root, scratch, streams,
    sync_calls, syncer,
};
use crate::SECRET_VARIABLE;
use crate::{restart, sys};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{self, DumpableBehavior, Pid, Resource, Rlimit, Signal, WaitOptions};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::thread;

const CANNOT_RUN: u8 = 126;
const NOT_FOUND: u8 = 127;

pub fn killed_by(signal: i32) -> u8 {
    128 + signal as u8
}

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
    sys::close_all_on_exec().context("it needs Linux 6.6 or later")?;
    let callers_folder = std::env::current_dir().unwrap_or_default();

    let (probe_fuse, rehearsal_fuse) = (root::open_fuse()?, root::open_fuse()?);
    // These look at the machine's folders. In the sandbox a path could lead to the volume, which nobody serves yet.
    let (understudy, mut command) = (command(plan), command(plan));
    let (fuse, machine, guard) = root::build(plan.has_volume)?;
    let mount_home = plan.has_volume.then(home::mount_later).transpose()?;
    let left_out = machine.keep_fresh()?;
    let explain = |error: &io::Error| cannot_run(plan, error, &left_out, &callers_folder);
    if plan.is_rehearsed {
        probe::probe(probe_fuse, events)?;
        rehearsal::rehearse(understudy, rehearsal_fuse, guard, events, explain)?;
    }
    let listeners = network::set_up(plan)?;
    let streams = streams::create(&plan.wiring, &mut command)?;
    privileges::drop_for_good()?;
    let processes = File::open("/proc")?.into();
    [fuse, processes].into_iter().chain(listeners).chain(streams).try_for_each::<_, Result<()>>(hand_out)?;
    events.send(&Event::Descriptor, sync_calls::intercept()?.as_ref().map(AsFd::as_fd))?;

    proceed()?;
    std::env::set_current_dir(VOLUME).context("cannot enter the volume")?;
    let back_door =
        plan.has_volume.then(syncer::BackDoor::open).transpose().context("cannot enter the volume")?;
    mount_home.map_or(Ok(()), |mount| mount()).context("cannot mount the home folder")?;
    if !plan.has_volume {
        let folder = if callers_folder.is_dir() { &callers_folder } else { Path::new("/tmp") };
        command.current_dir(folder).env("PWD", folder);
    }
    guard.raise().context("cannot close the machine's sockets and pipes")?;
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
    let (to_main, may_proceed) = mpsc::channel();
    thread::Builder::new().spawn(move || obey(&orders, command, &to_main))?;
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
    let status = reap(command, events)?;
    events.send(&Event::Ended, None)?;
    may_proceed.recv()?;
    end_the_others()?;
    let Some(back_door) = back_door else { return Ok(status) };
    back_door.collect_for_the_last_time().context("cannot collect the command's last stores")?;
    let mut arguments = plan.command[1..].iter().map(Path::new);
    if status != 0
        && let Some(path) = arguments.find(|path| callers_folder.join(path).is_file() && !path.exists())
    {
        events.send(&Event::complaint(misplaced(path, &callers_folder)), None)?;
    }
    Ok(status)
}

fn command(plan: &Plan) -> Command {
    let mut command = Command::new(&plan.command[0]);
    command
        .args(&plan.command[1..])
        .env_remove(SECRET_VARIABLE)
        .env_remove(restart::VARIABLE)
        .process_group(0);
    command.current_dir(VOLUME).env("PWD", VOLUME);
    home::move_in(&mut command, plan.has_volume);
    scratch::take_temporary_files(&mut command);
    command
}

fn cannot_run(plan: &Plan, error: &io::Error, left_out: &str, callers_folder: &Path) -> CannotRun {
    let program = Path::new(&plan.command[0]);
    let mut why = format!("cannot run {}: {error}{left_out}", program.display());
    if error.kind() != ErrorKind::NotFound {
        return CannotRun::new(CANNOT_RUN, why);
    }
    let is_relative_path = program.is_relative() && plan.command[0].as_encoded_bytes().contains(&b'/');
    if is_relative_path && callers_folder.join(program).is_file() && !Path::new(VOLUME).join(program).exists()
    {
        why = format!("{why}; {}", misplaced(program, callers_folder));
    }
    CannotRun::new(NOT_FOUND, why)
}

fn obey(orders: &Channel, command: Pid, to_main: &mpsc::Sender<()>) {
    while let Ok(Some((order, _))) = orders.receive() {
        match order {
            Order::Signal { number, group } => {
                let kill = if group { process::kill_process_group } else { process::kill_process };
                // It may have ended just now.
                let _ = Signal::from_named_raw(number).map(|signal| kill(command, signal));
            }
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

/// Reaps orphans until the command ends, and gives its status.
fn reap(command: Pid, events: &Channel) -> Result<u8> {
    loop {
        let Some((pid, status)) = rustix::io::retry_on_intr(|| process::wait(WaitOptions::UNTRACED))? else {
            bail!("the command has vanished")
        };
        if pid != command {
            continue;
        } else if let Some(code) = status.exit_status() {
            return Ok(code as u8);
        } else if let Some(signal) = status.terminating_signal() {
            return Ok(killed_by(signal));
        } else if status.stopping_signal() == Some(Signal::TSTP.as_raw()) {
            events.send(&Event::Suspended, None)?;
        }
    }
}

/// The kernel would kill them when we end, but then take the mount away while their pages are still being written back.
fn end_the_others() -> Result<()> {
    ensure!(process::getpid().is_init(), "the sandbox has no namespace of its own");
    // The group of the first process stands for all others in the namespace.
    let _ = process::kill_process_group(Pid::INIT, Signal::KILL);
    while rustix::io::retry_on_intr(|| process::wait(WaitOptions::empty())).is_ok() {}
    Ok(())
}

/// `keelbox run -- python app.py` looks for `app.py` in the volume, which is seldom what a new user meant.
fn misplaced(path: &Path, callers_folder: &Path) -> String {
    let full = callers_folder.join(path);
    format!(
        "the command starts in the volume, which has no {}; did you mean {}?",
        path.display(),
        full.display()
    )
}
