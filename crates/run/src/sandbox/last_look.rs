//! Holds an old command at the start of its exit, as a debugger would, before Linux closes its files. A list of
//! connections that is made then shows exactly which ones it closed itself.

use super::{direct_calls, kill, leftovers, processes};
use crate::sys;
use rustix::process::Pid;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, thread};

const THREAD_NAME: &str = "keelbox-look";
const YIELD_PERIOD: Duration = Duration::from_millis(20);
/// How often a command that is not being traced is tried again.
const RETRY_PERIOD: Duration = Duration::from_millis(2);
/// The end of each one waits for a list.
const MAX_TRACED_THREADS: usize = 2;

/// The command's exit goes on once this is dropped.
pub(super) type Exit = Sender<()>;
/// A thread that has stopped, and its wait status.
pub(super) type Stop = (Pid, i32);

/// A thread that keeps our privileges, and so may trace a command that has changed its user or forbids tracing.
pub(super) struct Tracer(Sender<Watch>);

struct Watch {
    command: Pid,
    stops: Receiver<Stop>,
    announce: Sender<Exit>,
    /// It is dropped after the first try.
    attaching: Option<Sender<()>>,
}

impl Tracer {
    pub fn start() -> io::Result<Self> {
        let (tracer, watches) = mpsc::channel();
        thread::Builder::new().spawn(|| watches.into_iter().for_each(Watch::keep)).map(|_| Self(tracer))
    }

    /// It lasts as long as `stops`. No [`Exit`] comes if Linux does not let us trace the command.
    pub fn watch(&self, command: Pid, stops: Receiver<Stop>) -> Receiver<Exit> {
        let ((attaching, attached), (announce, exits)) = (mpsc::channel(), mpsc::channel());
        drop(self.0.send(Watch { command, stops, announce, attaching: Some(attaching) }));
        let _ = attached.recv();
        exits
    }
}

impl Watch {
    fn keep(mut self) {
        loop {
            // The end of that thread lets the command go.
            thread::scope(|scope| {
                drop(thread::Builder::new().name(THREAD_NAME.into()).spawn_scoped(scope, || self.trace()));
            });
            self.attaching = None;
            if self.stops.recv_timeout(RETRY_PERIOD) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }

    /// Any one thread keeps the files open.
    fn trace(&mut self) {
        let mut traced = Vec::new();
        self.add_threads(&mut traced);
        self.attaching = None;
        while !traced.is_empty() {
            match self.stops.recv_timeout(YIELD_PERIOD) {
                Ok((other, _)) if !traced.contains(&other) => {}
                Ok((thread, status)) if sys::trace_event(status) == libc::PTRACE_EVENT_EXIT => {
                    if sys::exit_status(thread).is_some_and(is_by_sigterm) {
                        kill::reset_connections(&[self.command]);
                    }
                    let (exit, released) = mpsc::channel();
                    drop(self.announce.send(exit));
                    let _ = released.recv();
                    sys::pass_stop(thread, status);
                    traced.retain(|&it| it != thread);
                }
                Ok((thread, status)) => self.pass_signal(thread, status, &mut traced),
                Err(RecvTimeoutError::Timeout) => {
                    traced.retain(|&it| leftovers::is_live(it));
                    if traced.iter().copied().any(direct_calls::may_be_opening) {
                        return;
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Another thread's exit moves this one on to its own last stop, which Linux may then end in place of the signal's.
    /// So a second thread is traced first.
    fn pass_signal(&self, thread: Pid, status: i32, traced: &mut Vec<Pid>) {
        if sys::is_stopped_for_signal(thread) {
            self.add_threads(traced);
        }
        if sys::is_stopped_for_signal(thread) {
            sys::pass_stop(thread, status);
        }
    }

    fn add_threads(&self, traced: &mut Vec<Pid>) {
        let wanted = MAX_TRACED_THREADS - traced.len();
        let free = leftovers::live_threads(self.command).filter(|&it| !direct_calls::may_be_opening(it));
        let added = free.filter(|it| !traced.contains(it) && sys::trace_exit(*it).is_ok());
        traced.extend(Vec::from_iter(added.take(wanted)));
    }
}

/// A shell, or a handler that imitates it, gives that as its own status.
fn is_by_sigterm(status: i32) -> bool {
    match libc::WIFEXITED(status) {
        true => libc::WEXITSTATUS(status) == super::killed_by(libc::SIGTERM).into(),
        false => libc::WTERMSIG(status) == libc::SIGTERM,
    }
}

/// A thread has one tracer at most, and a direct `open` needs one. This waits until [`watch`] has seen that, and let go.
pub(super) fn await_release(caller: u32) {
    let tracers_name =
        || fs::read_to_string(format!("/proc/{}/comm", processes::status(caller, "TracerPid")?)).ok();
    while tracers_name().is_some_and(|name| name.trim() == THREAD_NAME) {
        thread::sleep(YIELD_PERIOD);
    }
}
