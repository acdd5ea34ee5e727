//! Walks through `/proc`.

use std::fs;
use std::os::fd::RawFd;

/// A process and all its descendants. Each one's children are listed after it has been looked at.
pub(super) fn below(first: u32) -> impl Iterator<Item = u32> {
    let (mut waiting, mut last) = (vec![first], None);
    std::iter::from_fn(move || {
        if let Some(process) = last {
            for thread in numbers_in(&format!("/proc/{process}/task")) {
                let children = fs::read_to_string(format!("/proc/{process}/task/{thread}/children"));
                waiting
                    .extend(children.unwrap_or_default().split(' ').filter_map(|it| it.parse::<u32>().ok()));
            }
        }
        last = waiting.pop();
        last
    })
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
