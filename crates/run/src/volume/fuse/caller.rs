//! What the thread that waits for an answer is doing, from `/proc`.

use std::{fs::File, io, os::fd::OwnedFd, thread, time::Duration};

use rustix::{
    fs::{Mode, OFlags, openat},
    thread::CapabilitySet,
};

/// A thread shows its call only once it has gone to sleep, which it is about to unless it waits for a processor.
const QUICK_LOOKS: u32 = 16;
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Doing {
    /// With the number of bytes, if the call's arguments give it.
    Writing(Option<usize>),
    /// From one file to another, so it may be reading this one.
    Copying,
    SomethingElse,
    /// The call may do either, or we may not look.
    Unknown,
}

pub async fn doing(processes: &OwnedFd, thread: u32) -> Doing {
    let mut line = [0; 256];
    loop {
        for _ in 0..QUICK_LOOKS {
            let file = openat(processes, format!("{thread}/syscall"), OFlags::CLOEXEC, Mode::empty());
            match file.and_then(|file| rustix::io::read(file, &mut line[..])) {
                Ok(len) if line[..len].starts_with(b"running") => thread::yield_now(),
                Ok(len) => return parse(&line[..len]).unwrap_or(Doing::Unknown),
                Err(_) => return Doing::Unknown,
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Whether its writes leave set-id bits, or may. The right to that counts only in the machine's own user namespace.
pub fn keeps_set_id(processes: &OwnedFd, thread: u32) -> bool {
    let read = |name: &str| {
        let file = openat(processes, format!("{thread}/{name}"), OFlags::CLOEXEC, Mode::empty()).ok()?;
        io::read_to_string(File::from(file)).ok()
    };
    let keeps = || {
        let status = read("status")?;
        let rights = status.lines().find_map(|line| line.strip_prefix("CapEff:"))?;
        let has_right = u64::from_str_radix(rights.trim(), 16).ok()? & CapabilitySet::FSETID.bits() != 0;
        Some(has_right && read("uid_map")?.split_whitespace().nth(2)?.parse() == Ok(u32::MAX))
    };
    keeps().unwrap_or(true)
}

/// The call's number comes first, and then its arguments in hexadecimal.
fn parse(line: &[u8]) -> Option<Doing> {
    let mut words = str::from_utf8(line).ok()?.split(' ');
    Some(match words.next()?.parse().ok()? {
        libc::SYS_write | libc::SYS_pwrite64 => {
            Doing::Writing(Some(usize::from_str_radix(words.nth(2)?.strip_prefix("0x")?, 16).ok()?))
        }
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => Doing::Writing(None),
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => Doing::Copying,
        libc::SYS_io_submit => Doing::Unknown,
        _ => Doing::SomethingElse,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_told_from_a_read() {
        let doing =
            |call: i64| parse(format!("{call} 0x3 0x7f00 0x1001 0x0 0x0 0x0 0x7ffd 0x7f1c\n").as_bytes());
        assert_eq!(doing(libc::SYS_pwrite64), Some(Doing::Writing(Some(4097))));
        assert_eq!(doing(libc::SYS_writev), Some(Doing::Writing(None)));
        assert_eq!(doing(libc::SYS_pread64), Some(Doing::SomethingElse));
    }
}
