//! What the thread that waits for an answer is doing, from `/proc`.

use std::{
    fs::File,
    io,
    ops::Range,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};
use tokio::{runtime::Handle, time::Instant};

use super::spin;
use crate::sandbox;

/// A thread shows its call only once it has gone to sleep, which it is about to unless it waits for a processor.
const QUICK_LOOKS: u32 = 16;
const PAUSE: Duration = Duration::from_millis(1);
const WRITES: [i64; 5] =
    [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_writev, libc::SYS_pwritev, libc::SYS_pwritev2];
const WORD_BYTES: usize = size_of::<u64>();

#[derive(Debug, PartialEq, Eq)]
pub enum Doing {
    /// Into these addresses.
    Reading(Vec<Range<u64>>),
    /// This many bytes.
    Writing(u64),
    /// From one file to another, so it may be reading this one.
    Copying,
    SomethingElse,
    /// The call may do anything, or we may not look.
    Unknown,
}

#[derive(Clone)]
pub struct Callers {
    /// The sandbox's `/proc`.
    processes: Arc<OwnedFd>,
    /// The thread that was looked at last, and its `syscall`. Opening that takes longer than reading it.
    last: Arc<Mutex<Option<(u32, File)>>>,
}

impl Callers {
    pub fn new(processes: OwnedFd) -> Self {
        Self { processes: processes.into(), last: Arc::default() }
    }

    pub async fn doing(&self, thread: u32) -> Doing {
        self.try_doing(thread).await.unwrap_or(Doing::Unknown)
    }

    /// Where in its file the thread's write begins. `None` if it appends, or we cannot tell.
    pub async fn write_offset(&self, thread: u32) -> Option<u64> {
        let (call, [file, _, _, offset, _, flags]) = self.call(thread).await?;
        let offset = match call {
            libc::SYS_write | libc::SYS_writev => None,
            libc::SYS_pwrite64 | libc::SYS_pwritev => Some(offset),
            libc::SYS_pwritev2 if flags & libc::RWF_APPEND as u64 == 0 => {
                (offset != u64::MAX).then_some(offset)
            }
            _ => return None,
        };
        let info = self.read_apart(thread, format!("fdinfo/{}", file as u32), io::read_to_string).await?;
        let field = |name| info.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        let appends = i32::from_str_radix(field("flags:")?, 8).ok()? & libc::O_APPEND != 0;
        offset.or(field("pos:")?.parse().ok()).filter(|_| !appends)
    }

    /// Whether the thread waits only to die. Linux turns a fatal signal into a `SIGKILL` for each thread, unless it dumps core.
    pub async fn is_dying(&self, thread: u32) -> bool {
        let status = self.read_apart(thread, "status", bytes_as_text).await.unwrap_or_default();
        let pending = status.lines().find_map(|line| hexadecimal(line.strip_prefix("SigPnd:")?.trim()));
        pending.is_some_and(|signals| signals & 1 << (libc::SIGKILL - 1) != 0)
    }

    /// Whether the thread is sure to be in no call that writes. It does not wait for one that runs, but does for an `exec`.
    pub fn is_done_writing(&self, thread: u32) -> bool {
        let line = self.open(thread, "syscall").and_then(io::read_to_string);
        line.map_or(true, |line| parse_call(line.as_bytes()).is_some_and(|(call, _)| !WRITES.contains(&call)))
    }

    /// Where the thread's process can store into files of the volume.
    pub async fn volume_mappings(&self, thread: u32) -> Option<Vec<Range<u64>>> {
        let maps = self.read_apart(thread, "maps", bytes_as_text).await?;
        Some(maps.lines().filter_map(volume_mapping).collect())
    }

    async fn try_doing(&self, thread: u32) -> Option<Doing> {
        let (call, [_, address, len, ..]) = self.call(thread).await?;
        Some(match call {
            libc::SYS_read | libc::SYS_pread64 => Doing::Reading(Vec::from([buffer(address, len)])),
            libc::SYS_write | libc::SYS_pwrite64 => Doing::Writing(len),
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
                Doing::Reading(self.buffers(thread, address, len).await?)
            }
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                let buffers = self.buffers(thread, address, len).await?;
                Doing::Writing(buffers.iter().map(|it| it.end - it.start).fold(0, u64::saturating_add))
            }
            libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => Doing::Copying,
            libc::SYS_io_submit => Doing::Unknown,
            _ => Doing::SomethingElse,
        })
    }

    async fn call(&self, thread: u32) -> Option<(i64, [u64; 6])> {
        let mut line = [0; 256];
        loop {
            for _ in 0..QUICK_LOOKS {
                let len = self.read_call(thread, &mut line).ok()?;
                if !line[..len].starts_with(b"running") {
                    return parse_call(&line[..len]);
                }
                thread::yield_now();
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    fn read_call(&self, thread: u32, line: &mut [u8]) -> io::Result<usize> {
        let kept = self.last.lock().take().filter(|(last, _)| *last == thread);
        let mut read = |file: File| file.read_at(line, 0).map(|len| (len, file));
        // That fails if the number has passed to another thread.
        let again = kept.and_then(|(_, file)| read(file).ok());
        let (len, file) = again.map_or_else(|| read(self.open(thread, "syscall")?), Ok)?;
        *self.last.lock() = Some((thread, file));
        Ok(len)
    }

    /// An array of `iovec` in the thread's memory.
    async fn buffers(&self, thread: u32, address: u64, count: u64) -> Option<Vec<Range<u64>>> {
        let mut array = vec![0; 2 * WORD_BYTES * count.min(libc::UIO_MAXIOV as u64) as usize];
        let read = move |memory: File| memory.read_exact_at(&mut array, address).map(|()| array);
        let array = self.read_apart(thread, "mem", read).await?;
        let decode = |&[start, len]: &[_; 2]| buffer(u64::from_ne_bytes(start), u64::from_ne_bytes(len));
        Some(array.as_chunks().0.as_chunks().0.iter().map(decode).collect())
    }

    /// For the files that take the lock of the process's memory, whose holder may be waiting for us.
    async fn read_apart<T: Send + 'static>(
        &self,
        thread: u32,
        name: impl AsRef<str> + Send + 'static,
        read: impl FnOnce(File) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (callers, began) = (self.clone(), Instant::now());
        let read = Handle::current().spawn_blocking(move || read(callers.open(thread, name.as_ref())?));
        // Going to sleep would cost two more wake-ups.
        while !read.is_finished() && began.elapsed() < spin::LIMIT {
            thread::yield_now();
        }
        read.await.ok()?.ok()
    }

    fn open(&self, thread: u32, name: &str) -> io::Result<File> {
        Ok(openat(&self.processes, format!("{thread}/{name}"), OFlags::CLOEXEC, Mode::empty())?.into())
    }
}

/// The names of programs and files need not be UTF-8.
fn bytes_as_text(mut file: File) -> io::Result<String> {
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut file, &mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// The call's number comes first, and then its arguments in hexadecimal. Outside a call, there are only two.
fn parse_call(line: &[u8]) -> Option<(i64, [u64; 6])> {
    let mut words = str::from_utf8(line).ok()?.split_whitespace();
    let call = words.next()?.parse().ok()?;
    let mut argument = || words.next().map_or(Some(0), |word| hexadecimal(word.strip_prefix("0x")?));
    Some((call, [argument()?, argument()?, argument()?, argument()?, argument()?, argument()?]))
}

/// A line has the addresses, the rights, the offset, the device, the inode and the path.
fn volume_mapping(line: &str) -> Option<Range<u64>> {
    let mut fields = line.split_whitespace();
    let ((start, end), rights) = (fields.next()?.split_once('-')?, fields.next()?);
    let path = &line[line.find('/')?..];
    let takes_stores = rights.contains('w') && rights.contains('s');
    (takes_stores && sandbox::lasts(path.as_ref())).then_some(hexadecimal(start)?..hexadecimal(end)?)
}

fn buffer(start: u64, len: u64) -> Range<u64> {
    start..start.saturating_add(len)
}

fn hexadecimal(digits: &str) -> Option<u64> {
    u64::from_str_radix(digits, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_read_with_its_arguments() {
        assert_eq!(
            parse_call(b"18 0x3 0x7f00 0x1001 0x0 0x0 0x0 0x7ffd 0x7f1c\n"),
            Some((18, [3, 0x7f00, 4097, 0, 0, 0]))
        );
        assert_eq!(parse_call(b"-1 0x7ffd 0x7f1c\n").map(|(call, _)| call), Some(-1));
    }

    #[test]
    fn only_a_shared_and_writable_mapping_of_the_volume_counts() {
        let mapping =
            |rights, path| volume_mapping(&format!("1000-3000 {rights} 00000000 00:2f 2    {path}"));
        assert_eq!(mapping("rw-s", "/volume/a file (deleted)"), Some(0x1000..0x3000));
        assert_eq!(mapping("rw-s", "/keelbox-home/f"), Some(0x1000..0x3000));
        for (rights, path) in
            [("rw-p", "/volume/f"), ("r--s", "/volume/f"), ("rw-s", "/volumes/f"), ("rw-s", "")]
        {
            assert_eq!(mapping(rights, path), None);
        }
    }
}
