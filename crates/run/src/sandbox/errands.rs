//! Starts commands in a sandbox that is already running: a job beside the command, or the command's successor.
//!
//! These threads descend from the one that started the command, so every restriction on it binds them too. They have a
//! table of descriptors of their own, since a fork would otherwise copy, and then flush, the files that the syncer holds.
//! Each job has one too, so that no other's fork has its output for a moment.

use super::channel::{CannotRun, Channel, Ending, Event, Order, Rest};
use super::children::{self, Children, Job, Succession, killed_by};
use super::kill::Killer;
use super::last_look::{Exit, Tracer};
use super::launch::Launch;
use super::leftovers;
use super::machine::Refresher;
use super::shepherd::Shepherd;
use super::streams::{self, Inner, Wiring};
use super::suspension::{self, Suspension};
use super::writers::Output;
use crate::sys;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, Resource, Rlimit, Signal};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;
use std::sync::{Arc, mpsc::Receiver};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A command that is to be restarted is killed if it has not ended this long after SIGTERM.
const GRACE: Duration = Duration::from_secs(30);
/// If SIGTERM kills one that cannot be traced, the connections that it closed since the last look are reset too.
const LOOK_PERIOD: Duration = Duration::from_millis(5);

/// Each comes with a channel of its own, and may end with [`Event::CannotRun`] or [`Event::Complaint`].
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// It sends the job's streams, and starts it at [`Order::Proceed`]. It ends with [`Event::Exited`].
    /// A restart spares what the job has left until the channel is closed.
    Job { command: Vec<OsString>, wiring: Wiring, terminal_type: Option<OsString> },
    /// With no words, the command stays the same. It ends with [`Event::Ready`].
    Restart { command: Vec<OsString> },
}

pub(super) struct Errands {
    pub launch: Launch,
    pub children: Arc<Children>,
    /// What the command was last started as.
    pub command: Mutex<Vec<OsString>>,
    pub wiring: Wiring,
    pub refresher: Refresher,
    pub tracer: Tracer,
    pub killer: Killer,
}

struct Runner {
    errands: Errands,
    streams: Inner,
    open_files: Rlimit,
}

impl Errands {
    /// Call it before any file of the volume is opened, and before our own limits are raised. `streams` are the command's.
    pub fn start(self, requests: Channel, Inner([input, output, errors]): Inner) -> io::Result<()> {
        let open_files = process::getrlimit(Resource::Nofile);
        sys::spawn_with_only([requests.0, input, output, errors], move |[requests, streams @ ..]| {
            let _standard = fill_standard_streams();
            // A job's thread must not close these streams, which its table lacks.
            let runner = &*Box::leak(Box::new(Runner { errands: self, streams: Inner(streams), open_files }));
            let requests = Channel(requests);
            while let Ok(Some((_, channel))) = requests.receive::<bool>() {
                let Some(channel) = channel.map(Channel) else { continue };
                // If it fails, the channel is closed.
                let _ = thread::Builder::new().spawn(move || runner.run(channel));
            }
        })
    }
}

/// No other descriptor may get their numbers.
fn fill_standard_streams() -> [io::Result<File>; 3] {
    [(); 3].map(|()| File::open("/dev/null"))
}

fn conclude(channel: &Channel, outcome: Result<()>) {
    let _ = outcome.or_else(|error| channel.send(&Event::complaint(error), None));
}

impl Runner {
    fn run(&'static self, channel: Channel) -> io::Result<()> {
        match channel.receive()?.map(|it| it.0) {
            Some(Errand::Job { command, wiring, terminal_type }) => {
                sys::spawn_with_only([channel.0], move |[channel]| {
                    let (_standard, channel) = (fill_standard_streams(), Channel(channel));
                    conclude(&channel, self.run_job(&channel, &command, &wiring, terminal_type));
                })?
            }
            Some(Errand::Restart { command }) => {
                conclude(
                    &channel,
                    self.restart(&channel, command).and_then(|last| Ok(channel.send(&last, None)?)),
                );
            }
            None => {}
        }
        Ok(())
    }

    fn command(&self, words: &[OsString]) -> Command {
        // It may have been deployed a moment ago.
        self.errands.refresher.refresh();
        let mut command = self.errands.launch.command(words);
        self.errands.launch.choose_folder(&mut command);
        command
    }

    fn run_job(
        &self,
        channel: &Channel,
        words: &[OsString],
        wiring: &Wiring,
        terminal_type: Option<OsString>,
    ) -> Result<()> {
        ensure!(!words.is_empty(), "no command was given");
        let (inner, outer) = streams::create(wiring)?;
        let outputs = outer[1..].iter().map(Output::of).collect::<io::Result<Vec<_>>>()?;
        outer.into_iter().try_for_each(|end| channel.send(&Event::Descriptor, Some(end.as_fd())))?;
        await_order(channel)?;
        let mut command = self.command(words);
        command.envs(terminal_type.map(|it| ("TERM", it)));
        // A terminal seems to end when nobody has it open, yet `/dev/tty` can open it again.
        let terminal = wiring.interactive.then(|| inner.0[0].try_clone());
        inner.give_to(&mut command);
        if wiring.is_shared {
            // The shepherd leads it, since a leader's end would hang up what the job has left running.
            sys::lead_session(&mut command, true);
        }
        let prepare = |job: &mut Command| {
            sys::undo_our_settings(job, self.open_files);
            match wiring.is_shared {
                true => sys::take_foreground(job),
                false => sys::lead_session(job, wiring.interactive),
            }
        };
        match self.errands.children.start_job(|| Shepherd::start(command, prepare)) {
            Ok(job) => {
                // If nobody follows it any more, it is told so below.
                let _ = channel.send(&Event::Forked(job.shepherd.pid.as_raw_pid()), None);
                let outcome = self.follow(channel, &job.shepherd)?;
                drop(terminal);
                self.see_out(channel, job, outcome, &outputs)?;
            }
            Err(error) => {
                channel.send(&Event::CannotRun(self.errands.launch.cannot_run(words, &error)), None)?
            }
        }
        Ok(())
    }

    /// Passes signals on until the job has ended, and gives its [outcome](Shepherd::outcome).
    fn follow(&self, channel: &Channel, shepherd: &Shepherd) -> Result<(Ending, bool)> {
        let (job, suspension) = (shepherd.job, Suspension::default());
        // The statuses of the signals that have gone to its first process alone.
        let mut lone_deaths = HashSet::new();
        while !has_news(shepherd, channel)? {
            match channel.receive().ok().flatten().map(|it| it.0) {
                Some(Order::Signal { number, group }) => {
                    let Some(signal) = Signal::from_named_raw(number) else { continue };
                    children::send(job, signal, group);
                    lone_deaths.extend((!group).then_some(killed_by(number)));
                }
                // No shell is there to resume it.
                Some(Order::Suspend) => suspension.note_key(move || {
                    if suspension::has_stopped(job) {
                        children::send(job, Signal::CONT, true);
                    }
                }),
                Some(Order::Kill) => {
                    self.kill(shepherd)?;
                    anyhow::bail!("its input was cut");
                }
                _ => {
                    // As when a terminal hangs up.
                    [Signal::HUP, Signal::CONT].into_iter().for_each(|it| children::send(job, it, true));
                    // A restart spares one that lives on.
                    shepherd.outcome();
                    anyhow::bail!("it was called off");
                }
            }
        }
        let (ending, has_left_any) = shepherd.outcome();
        // It was a wrapper, whose work has heard nothing.
        if has_left_any && lone_deaths.contains(&ending.status) {
            self.kill(shepherd)?;
        }
        Ok((ending, has_left_any))
    }

    fn kill(&self, shepherd: &Shepherd) -> Result<()> {
        Ok(self.errands.killer.kill(|| leftovers::below(shepherd.pid)).map(drop)?)
    }

    /// Reports a job's end. Its output is looked at once, when the last of its processes has ended.
    fn see_out(
        &self,
        channel: &Channel,
        mut job: Job,
        outcome: (Ending, bool),
        outputs: &[Output],
    ) -> Result<()> {
        let look = || if outputs.iter().any(Output::is_open) { Rest::Lent } else { Rest::Nothing };
        let (ending, has_left_any) = outcome;
        let mut rest = if has_left_any { Rest::Processes } else { look() };
        channel.send(&Event::Exited { ending, rest, is_output_open: look() == Rest::Lent }, None)?;
        job.followed = None;
        loop {
            if rest == Rest::Processes && has_news(&job.shepherd, channel)? {
                rest = look();
            }
            match channel.receive().ok().flatten().map(|it| it.0) {
                Some(Order::Proceed) => channel.send(&Event::Left(rest), None)?,
                Some(Order::Kill) if rest == Rest::Processes => return self.kill(&job.shepherd),
                Some(Order::Kill) | None => return Ok(()),
                Some(_) => {}
            }
        }
    }

    fn restart(&self, channel: &Channel, replacement: Vec<OsString>) -> Result<Event> {
        let Errands { launch, children, command, wiring, tracer, killer, .. } = &self.errands;
        let mut command = command.lock();
        let (succession, exits) = children.begin_restart(tracer)?;
        let has_died = await_end(channel, &succession, exits)? == Some(killed_by(Signal::TERM.as_raw()));
        if has_died || leftovers::are_there(children)? {
            // The gate must learn which connections the kill closes.
            tell(channel, &Event::Sweeping { has_died })?;
            leftovers::kill(children, killer)?;
            tell(channel, &Event::Swept)?;
        }
        tell(channel, &Event::Stopped)?;
        let start = |words: &[OsString]| {
            let mut next = self.command(words);
            sys::undo_our_settings(&mut next, self.open_files);
            streams::lead_group(&mut next, wiring);
            self.streams.try_clone()?.give_to(&mut next);
            succession.start(next)
        };
        let words = if replacement.is_empty() { command.clone() } else { replacement };
        let Err(error) = start(&words) else {
            *command = words;
            return Ok(Event::Ready);
        };
        ensure!(!succession.is_called_off(), children::ENDING);
        let failure = launch.cannot_run(&words, &error);
        let sequel = if start(&command).is_ok() { "; the old command has been started again" } else { "" };
        Ok(Event::CannotRun(CannotRun::new(failure.status, format!("{failure}{sequel}"))))
    }
}

/// Gives the old command's status, unless it outlasts its time. The gate learns meanwhile which closes are its own.
#[allow(clippy::disallowed_methods, reason = "the simulator runs no sandbox")]
fn await_end(channel: &Channel, succession: &Succession, exits: Receiver<Exit>) -> Result<Option<u8>> {
    let began = Instant::now();
    while succession.old_status().is_none() && began.elapsed() < GRACE {
        let exit = exits.try_recv();
        tell(channel, &Event::Stopping)?;
        if leftovers::has_its_files(succession.old) {
            tell(channel, &Event::StillRuns)?;
        }
        drop(exit);
        thread::sleep(LOOK_PERIOD);
    }
    Ok(succession.old_status())
}

fn tell(channel: &Channel, event: &Event) -> Result<()> {
    channel.send(event, None)?;
    await_order(channel)
}

fn await_order(channel: &Channel) -> Result<()> {
    ensure!(matches!(channel.receive()?, Some((Order::Proceed, _))), "it was called off");
    Ok(())
}

/// Waits for either, and says whether the shepherd has reported or ended.
fn has_news(shepherd: &Shepherd, channel: &Channel) -> Result<bool> {
    let mut watched = [PollFd::new(&shepherd.reports, PollFlags::IN), PollFd::new(&channel.0, PollFlags::IN)];
    retry_on_intr(|| poll(&mut watched, None))?;
    Ok(!watched[0].revents().is_empty())
}
