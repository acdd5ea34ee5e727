//! The one way to kill some of the sandbox's processes: stop them all, make their connections reset, and kill them.
//!
//! Linux closes a killed process's pipes and sockets in order. So none may run once the first has died, and whoever
//! outlives them must get a reset, or half a stream would pass for the whole.

use super::caller::Caller;
use super::{children, leftovers, processes};
use crate::sys;
use rustix::fs::FileType;
use rustix::net::sockopt;
use rustix::process::{Pid, Signal};
use std::collections::HashSet;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{io, thread};

const LOOK_PERIOD: Duration = Duration::from_millis(2);
/// A thread that still runs after this many is in a long call, and stops as it returns.
const MAX_LOOKS: usize = 1000;

/// A thread that keeps our privileges, and so reaches the sockets of a process that has changed its user or forbids tracing.
pub(super) struct Killer(Sender<(Vec<Pid>, Sender<()>)>);

impl Killer {
    pub fn start() -> io::Result<Self> {
        let (killer, orders) = mpsc::channel::<(Vec<Pid>, Sender<()>)>();
        let obey = || orders.into_iter().for_each(|(doomed, _busy)| reset_connections(&doomed));
        thread::Builder::new().spawn(obey).map(|_| Self(killer))
    }

    /// Kills all that `find` gives, and says whether there were any. They may take a while to end.
    pub fn kill(&self, find: impl Fn() -> io::Result<Vec<Pid>>) -> io::Result<bool> {
        let doomed = stop(find)?;
        let (busy, done) = mpsc::channel();
        drop(self.0.send((doomed.clone(), busy)));
        let _ = done.recv();
        // A parent's death can orphan a group, which Linux then wakes.
        doomed.iter().rev().for_each(|&pid| children::send(pid, Signal::KILL, false));
        Ok(!doomed.is_empty())
    }
}

/// Gives them with each parent before its children. It stops them in that order, since a shell acts on a child's stop.
fn stop(find: impl Fn() -> io::Result<Vec<Pid>>) -> io::Result<Vec<Pid>> {
    let (mut stopped, mut looks) = (Vec::new(), 0);
    loop {
        // Only a list that is made after they have stopped has their last children.
        let were_still = !stopped.iter().copied().any(leftovers::is_running);
        let mut found = find()?;
        found.sort_by_cached_key(|&pid| (leftovers::depth(pid), pid.as_raw_pid()));
        if (were_still && found == stopped) || looks == MAX_LOOKS {
            return Ok(found);
        }
        // One signal for a process could wait behind a thread that is in a call to the volume.
        found.iter().for_each(|&pid| leftovers::live_threads(pid).for_each(|it| sys::stop_thread(pid, it)));
        (stopped, looks) = (found, looks + 1);
        thread::sleep(LOOK_PERIOD);
    }
}

/// Makes each connection that only these processes have end in a reset, unless they have finished writing to it.
pub(super) fn reset_connections(doomed: &[Pid]) {
    let sockets = |pid: Pid| {
        let thread = leftovers::live_threads(pid).next().unwrap_or(pid).as_raw_pid() as u32;
        let files = processes::open_files(thread).filter(|it| it.1.to_string_lossy().starts_with("socket:"));
        files.map(move |(descriptor, name)| (thread, descriptor, name))
    };
    let others = leftovers::all().into_iter().flatten().filter(|it| !doomed.contains(it));
    let outlasting: HashSet<_> = others.flat_map(sockets).map(|it| it.2).collect();
    for (thread, descriptor, name) in doomed.iter().copied().flat_map(sockets) {
        // No socket is on the volume, and no device has this number.
        if !outlasting.contains(&name)
            && let Ok(Some(socket)) =
                (Caller { thread, volume: Some(0) }).outside_file(descriptor, &[FileType::Socket])
            && sys::is_open_for_writing(&socket)
        {
            let _ = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
        }
    }
}
