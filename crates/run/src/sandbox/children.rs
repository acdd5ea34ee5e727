//! The children of the sandbox's first process: the command, the shepherds of jobs, and orphans.
//!
//! One thread reaps them all. No child is started once the command has ended for good.

use super::channel::{Channel, Ending, Event};
use super::last_look::{Exit, Stop, Tracer};
use super::shepherd::Shepherd;
use super::{processes, suspension};
use crate::sys;
use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex, RwLock, RwLockReadGuard};
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions, WaitOptions, WaitStatus};
use std::collections::HashSet;
use std::io;
use std::process::Command;
use std::sync::mpsc::{self, Receiver, Sender};

pub(super) const ENDING: &str = "the run is ending";

pub fn killed_by(signal: i32) -> u8 {
    128 + signal as u8
}

pub(super) struct Children {
    /// Held while a child is started or reaped, so that none is reaped before it is known. Starting one may wait for the volume.
    births: Mutex<Births>,
    lead: Mutex<Lead>,
    has_restarted: Condvar,
    /// Each [`Job`] holds it for reading, so that we do not end before its status has been sent.
    followed: RwLock<()>,
}

#[derive(Default)]
struct Births {
    is_over: bool,
    /// Those of jobs that run, or whose output is still being read. What a job has left running may be writing it.
    shepherds: HashSet<Pid>,
}

/// The command itself.
struct Lead {
    /// `None` once it has been reaped.
    pid: Option<Pid>,
    /// That of the last one to be reaped.
    status: u8,
    is_restarting: bool,
    /// Takes each stop, while a restart traces it.
    tracer: Option<Sender<Stop>>,
    /// The run has been asked to stop, so the command gets no successor.
    is_stopping: bool,
    /// The run has been told of its stop, and has yet to resume it.
    is_suspended: bool,
}

pub(super) struct Job<'a> {
    pub shepherd: Shepherd,
    /// Drop it once the status has been sent.
    pub followed: Option<RwLockReadGuard<'a, ()>>,
    children: &'a Children,
}

/// While this lives, the command's end is not the run's.
pub(super) struct Succession<'a> {
    children: &'a Children,
    pub old: Pid,
}

impl Children {
    pub fn new(command: Pid) -> Self {
        let lead = Lead {
            pid: Some(command),
            status: 0,
            is_restarting: false,
            tracer: None,
            is_stopping: false,
            is_suspended: false,
        };
        Self {
            births: Mutex::default(),
            lead: lead.into(),
            has_restarted: Condvar::new(),
            followed: RwLock::default(),
        }
    }

    pub fn signal_command(&self, signal: Signal, group: bool) {
        let mut lead = self.lead.lock();
        lead.is_stopping |=
            signal == Signal::TERM || (lead.is_restarting && [Signal::INT, Signal::QUIT].contains(&signal));
        lead.is_suspended &= signal != Signal::CONT;
        lead.pid.into_iter().for_each(|pid| send(pid, signal, group));
    }

    /// Tells the run if any process of the command's group has stopped.
    pub fn look_for_suspension(&self, events: &Channel) {
        let mut lead = self.lead.lock();
        if lead.pid.is_some_and(suspension::has_stopped) {
            let _ = lead.suspend(events);
        }
    }

    pub fn start_job(&self, start: impl FnOnce() -> io::Result<Shepherd>) -> io::Result<Job<'_>> {
        let mut births = self.births.lock();
        if births.is_over {
            return Err(io::Error::other(ENDING));
        }
        let shepherd = start()?;
        births.shepherds.insert(shepherd.pid);
        Ok(Job { shepherd, followed: Some(self.followed.read()), children: self })
    }

    /// Gives `look` the shepherds of the jobs that run, or whose output is open. None starts meanwhile, and no process id is freed by us.
    pub fn with_jobs<T>(&self, look: impl FnOnce(&HashSet<Pid>) -> T) -> T {
        look(&self.births.lock().shepherds)
    }

    /// Sends the command SIGTERM.
    pub fn begin_restart(&self, tracer: &Tracer) -> Result<(Succession<'_>, Receiver<Exit>)> {
        let (_births, mut lead) = (self.births.lock(), self.lead.lock());
        let Some(pid) = lead.pid.filter(|_| !lead.is_stopping) else { anyhow::bail!(ENDING) };
        ensure!(!lead.is_restarting, "another restart is under way");
        let (to_tracer, stops) = mpsc::channel();
        (lead.is_restarting, lead.tracer) = (true, Some(to_tracer));
        let exits = tracer.watch(pid, stops);
        send(pid, Signal::TERM, false);
        Ok((Succession { children: self, old: pid }, exits))
    }

    /// Reaps until the command has ended with no successor, and gives its status.
    pub fn reap(&self, events: &Channel) -> Result<Ending> {
        let any_news = WaitIdOptions::EXITED | WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT;
        loop {
            retry_on_intr(|| process::waitid(WaitId::All, any_news))?;
            let mut births = self.births.lock();
            let Some((pid, status)) = process::wait(WaitOptions::UNTRACED | WaitOptions::NOHANG)? else {
                continue;
            };
            if !status.stopped() {
                births.shepherds.remove(&pid);
            }
            let mut lead = self.lead.lock();
            drop(births);
            let is_traced = status.stopped()
                && processes::status(pid.as_raw_pid() as u32, "TracerPid").is_none_or(|it| it != "0")
                && lead.tracer.as_ref().is_some_and(|it| it.send((pid, status.as_raw())).is_ok());
            if lead.pid != Some(pid) {
                continue;
            } else if let Some(ending) = ending(status) {
                (lead.pid, lead.status, lead.is_suspended) = (None, ending.status, false);
                self.has_restarted.wait_while(&mut lead, |lead| lead.is_restarting);
                if lead.pid.is_none() {
                    return Ok(ending);
                }
            } else {
                let goes_on = is_traced && sys::trace_event(status.as_raw()) == 0;
                if !goes_on && status.stopping_signal() == Some(libc::SIGTSTP) {
                    lead.suspend(events)?;
                }
            }
        }
    }

    /// The kernel would kill them when we end, but then take the mount away while their pages are still being written back.
    pub fn end_all(&self) -> Result<()> {
        ensure!(process::getpid().is_init(), "the sandbox has no namespace of its own");
        let mut births = self.births.lock();
        births.is_over = true;
        // The group of the first process stands for all others in the namespace. None may see another's end.
        [Signal::STOP, Signal::KILL].into_iter().for_each(|signal| send(Pid::INIT, signal, true));
        while let Ok(Some(_)) = retry_on_intr(|| process::wait(WaitOptions::empty())) {}
        drop(self.followed.write());
        Ok(())
    }
}

impl Lead {
    fn suspend(&mut self, events: &Channel) -> io::Result<()> {
        if std::mem::replace(&mut self.is_suspended, true) {
            Ok(())
        } else {
            events.send(&Event::Suspended, None)
        }
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        // The run's end waits for this while it holds the births.
        self.followed = None;
        self.children.births.lock().shepherds.remove(&self.shepherd.pid);
    }
}

impl Succession<'_> {
    pub fn old_status(&self) -> Option<u8> {
        let lead = self.children.lead.lock();
        lead.pid.is_none().then_some(lead.status)
    }

    pub fn is_called_off(&self) -> bool {
        self.children.lead.lock().is_stopping
    }

    pub fn start(&self, mut command: Command) -> io::Result<()> {
        let _births = self.children.births.lock();
        if self.is_called_off() {
            return Err(io::Error::other(ENDING));
        }
        let pid = Pid::from_child(&command.spawn()?);
        let mut lead = self.children.lead.lock();
        lead.pid = Some(pid);
        if lead.is_stopping {
            send(pid, Signal::TERM, false);
        }
        Ok(())
    }
}

impl Drop for Succession<'_> {
    fn drop(&mut self) {
        let mut lead = self.children.lead.lock();
        (lead.is_restarting, lead.tracer) = (false, None);
        self.children.has_restarted.notify_one();
    }
}

pub(super) fn send(pid: Pid, signal: Signal, group: bool) {
    // Their keys would reach the group that is in the foreground.
    let is_key = group && [Signal::INT, Signal::QUIT, Signal::TSTP].contains(&signal);
    let pid = is_key.then(|| super::leftovers::foreground_group(pid)).flatten().unwrap_or(pid);
    // It may have ended just now.
    let _ = if group { process::kill_process_group(pid, signal) } else { process::kill_process(pid, signal) };
}

/// `None` if it has only stopped.
pub(super) fn ending(status: WaitStatus) -> Option<Ending> {
    let signal = status.terminating_signal();
    let status = status.exit_status().map(|code| code as u8).or(signal.map(killed_by))?;
    Some(Ending { status, is_interrupted: signal == Some(libc::SIGINT) })
}
