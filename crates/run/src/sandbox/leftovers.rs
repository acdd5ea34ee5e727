//! What an old command has left running. It must go before the next one starts, as it would at the run's end.

use super::children::Children;
use super::kill::Killer;
use super::processes;
use rustix::process::Pid;
use std::collections::HashSet;
use std::time::Duration;
use std::{fs, io, thread};

const LOOK_PERIOD: Duration = Duration::from_millis(2);

struct Process {
    parent: i32,
    group: i32,
    state: char,
    /// That of its terminal, if it has one.
    foreground_group: Option<Pid>,
    is_exiting: bool,
    has_ended: bool,
}

pub(super) fn are_there(children: &Children) -> io::Result<bool> {
    children.with_jobs(find).map(|found| !found.is_empty())
}

/// Linux closes a process's files only once all its threads are exiting.
pub(super) fn has_its_files(pid: Pid) -> bool {
    live_threads(pid).next().is_some()
}

pub(super) fn live_threads(pid: Pid) -> impl Iterator<Item = Pid> {
    let threads = processes::threads(pid.as_raw_pid() as u32).map(|thread| thread as i32);
    threads.filter_map(Pid::from_raw).filter(|&thread| is_live(thread))
}

pub(super) fn is_live(thread: Pid) -> bool {
    describe(thread.as_raw_pid()).is_some_and(|it| !it.is_exiting)
}

/// Whether any of its threads is on a processor, or waits for one.
pub(super) fn is_running(pid: Pid) -> bool {
    processes::threads(pid.as_raw_pid() as u32).filter_map(|it| describe(it as i32)).any(|it| it.state == 'R')
}

pub(super) fn is_stopped_in(pid: Pid, group: Pid) -> bool {
    describe(pid.as_raw_pid()).is_some_and(|it| it.state == 'T' && it.group == group.as_raw_pid())
}

/// How many ancestors it has.
pub(super) fn depth(pid: Pid) -> usize {
    std::iter::successors(describe(pid.as_raw_pid()), |it| describe(it.parent)).count()
}

pub(super) fn foreground_group(pid: Pid) -> Option<Pid> {
    describe(pid.as_raw_pid())?.foreground_group.filter(|it| !it.is_init())
}

/// Returns once they have all closed their files.
pub(super) fn kill(children: &Children, killer: &Killer) -> io::Result<()> {
    while killer.kill(|| children.with_jobs(find))? {
        thread::sleep(LOOK_PERIOD);
    }
    Ok(())
}

/// Every process but ours.
pub(super) fn all() -> io::Result<Vec<Pid>> {
    let numbers = fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    Ok(numbers.filter_map(Pid::from_raw).filter(|pid| !pid.is_init()).collect())
}

/// All but these shepherds and their descendants.
fn find(shepherds: &HashSet<Pid>) -> io::Result<Vec<Pid>> {
    Ok(all()?.into_iter().filter(|&pid| is_left(pid, shepherds)).collect())
}

pub(super) fn below(shepherd: Pid) -> io::Result<Vec<Pid>> {
    let only = HashSet::from([shepherd]);
    Ok(all()?
        .into_iter()
        .filter(|&pid| pid != shepherd && !is_left(pid, &only) && has_its_files(pid))
        .collect())
}

fn is_left(pid: Pid, shepherds: &HashSet<Pid>) -> bool {
    let mut ancestor = pid;
    while !shepherds.contains(&ancestor) {
        match describe(ancestor.as_raw_pid()).filter(|it| !it.has_ended).map(|it| Pid::from_raw(it.parent)) {
            Some(Some(parent)) if !parent.is_init() => ancestor = parent,
            Some(_) => return true,
            None if ancestor == pid => break,
            // It has ended just now, so its children have a new parent.
            None => ancestor = pid,
        }
    }
    false
}

/// From `proc_pid_stat(5)`. The name, which comes before these fields, may hold any bytes.
fn describe(pid: i32) -> Option<Process> {
    let line = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> =
        str::from_utf8(line.rsplit(|&byte| byte == b')').next()?).ok()?.split_whitespace().collect();
    let [state, parent, group] = *fields.first_chunk()?;
    let threads = *fields.get(17)?;
    let has_ended = threads == "0" || (threads == "1" && ["Z", "X"].contains(&state));
    let is_exiting = fields[6].parse::<u32>().ok()? & libc::PF_EXITING as u32 != 0;
    let foreground_group = Pid::from_raw(fields[5].parse::<i32>().ok()?.max(0));
    let (parent, group, state) = (parent.parse().ok()?, group.parse().ok()?, state.chars().next()?);
    Some(Process { parent, group, state, foreground_group, is_exiting, has_ended })
}
