//! A node's standard error, which never holds the node up.
//!
//! Whoever reads it may stop. So a thread of its own writes the lines, and those that find its queue full are dropped and
//! counted.

use std::{
    io::{self, Write},
    mem,
    sync::OnceLock,
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a line that may be the process's last waits to be written.
const LAST_WORDS: Duration = Duration::from_millis(200);

static LOG: OnceLock<Log> = OnceLock::new();

#[derive(Default)]
pub struct Log {
    queue: Mutex<Queue>,
    filled: Condvar,
    written: Condvar,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    dropped_lines: u64,
    is_writing: bool,
    /// A line has waited in vain, so no other does until the write under way ends.
    is_stuck: bool,
}

pub fn start() -> io::Result<&'static Log> {
    let log = LOG.get_or_init(Log::default);
    thread::Builder::new().name("log".into()).spawn(|| log.write_forever())?;
    Ok(log)
}

/// Writes what a process ends with, which may be nothing, and all before it. A node waits only a moment for that.
pub fn say_last(line: &str) {
    match LOG.get() {
        Some(log) => log.push(line.as_bytes(), true),
        None => drop(io::stderr().write_all(line.as_bytes())),
    }
}

pub fn is_started() -> bool {
    LOG.get().is_some()
}

impl Log {
    fn push(&self, line: &[u8], waits: bool) {
        let mut queue = self.queue.lock();
        if queue.bytes.len() + line.len() > MAX_QUEUED_BYTES {
            queue.dropped_lines += 1;
        } else {
            queue.bytes.extend_from_slice(line);
        }
        self.filled.notify_one();
        if waits && !queue.is_stuck {
            let is_unwritten = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
            queue.is_stuck = self.written.wait_while_for(&mut queue, is_unwritten, LAST_WORDS).timed_out();
        }
    }

    fn write_forever(&self) {
        loop {
            let mut queue = self.queue.lock();
            (queue.is_writing, queue.is_stuck) = (false, false);
            self.written.notify_all();
            self.filled.wait_while(&mut queue, |queue| queue.bytes.is_empty());
            let (bytes, dropped_lines) = (mem::take(&mut queue.bytes), mem::take(&mut queue.dropped_lines));
            queue.is_writing = true;
            drop(queue);
            // One at a time, so that the lines of nodes that share a pipe stay whole.
            for line in bytes.split_inclusive(|&byte| byte == b'\n') {
                let _ = io::stderr().write_all(line);
            }
            if dropped_lines > 0 {
                tracing::warn!(dropped_lines, "standard error was not being read");
            }
        }
    }
}

/// Each write is one whole line. One that reports a panic may be the last.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line, thread::panicking());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
