//! Walks through `/proc`.

use std::fs;
use std::os::fd::RawFd;
use std::path::PathBuf;

/// A process and all its descendants. Each one's children are listed after it has been looked at.
pub fn below(first: u32) -> impl Iterator<Item = u32> {
    let (mut waiting, mut last) = (vec![first], None);
    std::iter::from_fn(move || {
        waiting.extend(last.into_iter().flat_map(children));
        last = waiting.pop();
        last
    })
}

pub(super) fn children(process: u32) -> Vec<u32> {
    let lists =
        threads(process).map(|thread| fs::read_to_string(format!("/proc/{process}/task/{thread}/children")));
    String::from_iter(lists.flatten()).split(' ').filter_map(|it| it.parse().ok()).collect()
}

pub(super) fn threads(process: u32) -> impl Iterator<Item = u32> {
    numbers_in(&format!("/proc/{process}/task"))
}

/// A field of `proc_pid_status(5)`.
pub(super) fn status(thread: u32, field: &str) -> Option<String> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| Some(line.strip_prefix(field)?.strip_prefix(':')?.trim().into()))
}

/// The id that a process has in its own namespace.
pub fn inner_id(process: u32) -> Option<i32> {
    status(process, "NSpid")?.rsplit('\t').next()?.parse().ok()
}

/// Whether any of its threads runs, or waits for a processor or a disk.
pub fn is_busy(process: u32) -> bool {
    threads(process).filter_map(|thread| status(thread, "State")).any(|it| it.starts_with(['R', 'D']))
}

/// Whether its first thread has begun to exit: `PF_EXITING`, among the flags of `proc_pid_stat(5)`.
pub(super) fn is_exiting(process: u32) -> bool {
    const EXITING: u32 = 4;
    let stat = fs::read(format!("/proc/{process}/stat")).unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    let flags = stat.rsplit(')').next().and_then(|it| it.split_whitespace().nth(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & EXITING != 0)
}

/// It reads only links, since a look at a file of the volume's could wait for the fleet.
pub fn open_files(process: u32) -> impl Iterator<Item = (RawFd, PathBuf)> {
    descriptors(process)
        .filter_map(move |it| Some((it, fs::read_link(format!("/proc/{process}/fd/{it}")).ok()?)))
}

pub fn can_write(process: u32, descriptor: RawFd) -> bool {
    fs::symlink_metadata(format!("/proc/{process}/fd/{descriptor}"))
        .is_ok_and(|it| !it.permissions().readonly())
}

/// Whether any descriptor waits in this Unix socket, or in its backlog, to be received.
pub fn has_descriptors_waiting(process: u32, socket: RawFd) -> bool {
    let info = fs::read_to_string(format!("/proc/{process}/fdinfo/{socket}")).unwrap_or_default();
    info.lines().filter_map(|line| line.strip_prefix("scm_fds:")).any(|count| count.trim() != "0")
}

/// Whether we may not look at its files.
pub fn is_hidden(process: u32) -> bool {
    fs::read_link(format!("/proc/{process}/cwd"))
        .is_err_and(|it| it.kind() == std::io::ErrorKind::PermissionDenied)
}

pub fn pipe_name(inode: u64) -> PathBuf {
    format!("pipe:[{inode}]").into()
}

pub(super) fn descriptors(process: u32) -> impl Iterator<Item = RawFd> {
    numbers_in(&format!("/proc/{process}/fd")).map(|it| it as RawFd)
}

/// There are none if the process has ended.
pub(super) fn numbers_in(folder: &str) -> impl Iterator<Item = u32> + use<> {
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}
