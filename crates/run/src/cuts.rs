//! Whether a signal may have cut our input. One that is sent to a whole pipeline kills the producer, whose pipe then ends
//! as if it had finished.
//!
//! The answer must not overtake a signal that has been sent. Linux gives a signal to any thread that takes it, and that
//! one may be descheduled before its handler has run. So one thread takes them all, and is asked.

use crate::signals::{REQUESTS, STOP_PATIENCE, STOP_SIGNALS};
use crate::sys;
use rustix::process::Signal;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{io, thread};

/// The input's end waits this long behind a signal that may be a mere request. A command that dies of it has by then.
const HEAD_START: Duration = Duration::from_secs(1);

static TAKER: OnceLock<Taker> = OnceLock::new();

struct Taker {
    tasks: Sender<(fn(), Sender<()>)>,
    /// Each with when it last came, or 0. One that we were started to ignore is ignored by the producer too, and left out.
    arrivals: Vec<(Signal, AtomicU64)>,
}

/// Starts the thread that takes these signals. Call it before any other is started.
pub fn start_taker() -> io::Result<()> {
    let (tasks, asked) = mpsc::channel::<(fn(), Sender<()>)>();
    thread::Builder::new().spawn(|| asked.into_iter().for_each(|(task, _busy)| task()))?;
    let signals = [&STOP_SIGNALS[..], &REQUESTS].concat();
    sys::mask_signals(&signals, true);
    let arrivals = signals.into_iter().filter(|&it| !sys::is_ignored(it)).map(|it| (it, 0.into())).collect();
    TAKER.get_or_init(|| Taker { tasks, arrivals });
    Ok(())
}

/// Has that thread do a task, which it does only after the handlers of all signals that were pending.
pub fn ask_taker(task: fn()) {
    let (busy, done) = mpsc::channel();
    drop(TAKER.wait().tasks.send((task, busy)));
    let _ = done.recv();
}

/// From now on none of the signals ends this process.
pub fn watch() -> io::Result<()> {
    TAKER.wait().arrivals.iter().try_for_each(|(signal, time)| sys::note_time_of(*signal, time))
}

/// Call it when our input has ended. It may block.
pub fn may_have_cut_input() -> bool {
    sys::await_group_signals();
    ask_taker(|| ());
    let now = sys::uptime_millis();
    let ages = Vec::from_iter(TAKER.wait().arrivals.iter().filter_map(|(signal, time)| {
        let time @ 1.. = time.load(SeqCst) else { return None };
        Some((*signal, Duration::from_millis(now.saturating_sub(time))))
    }));
    // A producer can take any time to obey a stop. An older SIGHUP was a reload.
    let is_cut = ages
        .iter()
        .any(|&(signal, age)| STOP_SIGNALS.contains(&signal) || signal == Signal::HUP && age < STOP_PATIENCE);
    if !is_cut && let Some(age) = ages.iter().map(|it| it.1).min() {
        thread::sleep(HEAD_START.saturating_sub(age));
    }
    is_cut
}
