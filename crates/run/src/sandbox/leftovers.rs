//! What an old command has left running. It must go before the next one starts, as it would at the run's end.

use super::children::{self, Children};
use rustix::process::{Pid, Signal};
use std::collections::HashMap;
use std::time::Duration;
use std::{fs, io, thread};

const LOOK_PERIOD: Duration = Duration::from_millis(2);

struct Process {
    parent: i32,
    session: i32,
    has_ended: bool,
}

pub(super) fn are_there(children: &Children) -> io::Result<bool> {
    children.with_jobs(find).map(|found| !found.is_empty())
}

/// Returns once they have all closed their files.
pub(super) fn kill(children: &Children) -> io::Result<()> {
    let kill_those_found = |jobs: &[Pid]| {
        find(jobs).inspect(|found| found.iter().for_each(|&pid| children::send(pid, Signal::KILL, false)))
    };
    while !children.with_jobs(kill_those_found)?.is_empty() {
        thread::sleep(LOOK_PERIOD);
    }
    Ok(())
}

/// Every process but ours, those in a job's session, and their descendants.
fn find(jobs: &[Pid]) -> io::Result<Vec<Pid>> {
    let numbers = fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let all: HashMap<i32, _> = numbers.filter_map(|pid| Some((pid, describe(pid)?))).collect();
    let is_of_a_job = |process| {
        let line = std::iter::successors(Some(process), |it: &&Process| all.get(&it.parent));
        line.take(all.len()).any(|it| jobs.iter().any(|job| job.as_raw_pid() == it.session))
    };
    let left = all.iter().filter(|(_, it)| !it.has_ended && !is_of_a_job(it));
    Ok(left.filter_map(|(&pid, _)| Pid::from_raw(pid)).filter(|pid| !pid.is_init()).collect())
}

/// From `proc_pid_stat(5)`. The name, which comes before these fields, may hold any bytes.
fn describe(pid: i32) -> Option<Process> {
    let line = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> =
        str::from_utf8(line.rsplit(|&byte| byte == b')').next()?).ok()?.split_whitespace().collect();
    let [state, parent, _, session] = *fields.first_chunk()?;
    let has_ended = ["Z", "X"].contains(&state) && ["0", "1"].contains(fields.get(17)?);
    Some(Process { parent: parent.parse().ok()?, session: session.parse().ok()?, has_ended })
}
