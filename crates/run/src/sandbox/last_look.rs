//! Holds an old command at the start of its exit, as a debugger would, before Linux closes its files. A list of
//! connections that is made then shows exactly which ones it closed itself.

use super::direct_calls;
use crate::sys;
use rustix::process::Pid;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, thread};

const THREAD_NAME: &str = "keelbox-look";
const YIELD_PERIOD: Duration = Duration::from_millis(20);

/// The command's exit goes on once this is dropped.
pub(super) type Exit = Sender<()>;

/// `stops` has the wait status of each of the command's stops. No [`Exit`] comes if Linux does not let us trace it.
pub(super) fn watch(command: Pid, stops: Receiver<i32>) -> Receiver<Exit> {
    let ((attaching, attached), (announce, exits)) = (mpsc::channel::<()>(), mpsc::channel());
    // The end of this thread lets the command go.
    let _ = thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        let is_traced = sys::trace_exit(command).is_ok();
        drop(attaching);
        if is_traced && follow_to_exit(command, &stops) {
            let (exit, released) = mpsc::channel();
            drop(announce.send(exit));
            let _ = released.recv();
        }
    });
    let _ = attached.recv();
    exits
}

fn follow_to_exit(command: Pid, stops: &Receiver<i32>) -> bool {
    loop {
        match stops.recv_timeout(YIELD_PERIOD) {
            Ok(status) if sys::trace_event(status) == libc::PTRACE_EVENT_EXIT => return true,
            Ok(status) => sys::pass_stop(command, status),
            Err(RecvTimeoutError::Timeout) if !direct_calls::may_be_opening(command) => {}
            Err(_) => return false,
        }
    }
}

/// A thread has one tracer at most, and a direct `open` needs one. This waits until [`watch`] has seen that, and let go.
pub(super) fn await_release(caller: u32) {
    let tracers_name = || {
        let status = fs::read(format!("/proc/{caller}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let tracer = status.lines().find_map(|line| line.strip_prefix("TracerPid:"))?;
        fs::read_to_string(format!("/proc/{}/comm", tracer.trim())).ok()
    };
    while tracers_name().is_some_and(|name| name.trim() == THREAD_NAME) {
        thread::sleep(YIELD_PERIOD);
    }
}
