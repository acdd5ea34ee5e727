//! The signals that we pass on to a command, and how long one that asks for a stop is kept waiting.

use futures::{Stream, StreamExt, channel::mpsc, stream};
use rustix::process::Signal;
use signal_hook::flag;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// A terminal sends these to a whole process group, so we do too. SIGHUP goes there only if our terminal has hung up.
pub const GROUP_SIGNALS: [Signal; 6] =
    [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TSTP, Signal::CONT, Signal::WINCH];
pub const OTHER_SIGNALS: [Signal; 4] = [Signal::TERM, Signal::USR1, Signal::USR2, Signal::ALARM];
pub const STOP_SIGNALS: [Signal; 3] = [Signal::INT, Signal::TERM, Signal::QUIT];
/// These ask a command for a reload or the like, and would end a process that has no handler.
pub const REQUESTS: [Signal; 4] = [Signal::HUP, Signal::USR1, Signal::USR2, Signal::ALARM];
/// Asked to stop while the command runs, we wait this long for a fleet or a reader that has stalled. A failover takes less.
pub const STOP_PATIENCE: Duration = Duration::from_secs(5);

/// Ctrl-C has reached us as a key, and so has signalled only the command.
static IS_INTERRUPT_TYPED: AtomicBool = AtomicBool::new(false);
/// Ctrl-C has signalled our whole process group.
static IS_GROUP_INTERRUPTED: AtomicBool = AtomicBool::new(false);

pub struct Arrival {
    pub signal: Signal,
    /// It is a key, which the command's own terminal turns into the signal.
    pub is_typed: bool,
}

/// Notes a signal that asks for a stop, even once nobody takes the arrivals.
#[derive(Default)]
pub struct StopWatch {
    pub is_asked: Arc<AtomicBool>,
    is_finished: Arc<AtomicBool>,
}

impl StopWatch {
    pub fn start(&self) -> io::Result<()> {
        STOP_SIGNALS.into_iter().try_for_each(|signal| {
            flag::register(signal.as_raw(), self.is_asked.clone())?;
            flag::register_conditional_default(signal.as_raw(), self.is_finished.clone()).map(drop)
        })
    }

    /// Says whether one has come. A later one ends this process.
    pub fn finish(&self) -> bool {
        self.is_finished.store(true, SeqCst);
        self.is_asked.load(SeqCst)
    }
}

/// Call it before this process executes itself, which takes its handlers away.
pub fn hold_requests() {
    crate::sys::mask_signals(&REQUESTS, true);
    crate::sys::mask_signals(&STOP_SIGNALS, false);
}

/// Drops those that were held, and any that come before the next [`listen`]. A command that has yet to start needs no reload.
pub fn drop_requests() -> io::Result<()> {
    drop(listen(REQUESTS.into_iter())?);
    crate::cuts::ask_taker(release_requests);
    Ok(())
}

/// Undoes [`hold_requests`], which a command would inherit.
pub fn release_requests() {
    crate::sys::mask_signals(&REQUESTS, false);
}

/// Call it last, if SIGINT has killed the command. If that came of Ctrl-C, this process dies of it too.
///
/// A shell stops its script only if it has had SIGINT itself, and the step that it waits for dies of it.
pub fn share_interrupt() {
    let is_sent = IS_GROUP_INTERRUPTED.load(SeqCst);
    if IS_INTERRUPT_TYPED.load(SeqCst) {
        let _ = rustix::process::kill_current_process_group(Signal::INT);
    } else if !is_sent {
        return;
    }
    // A container's first process cannot die of its own signal, and this would then crash it.
    if !rustix::process::getpid().is_init() {
        let _ = signal_hook::low_level::emulate_default_handler(libc::SIGINT);
    }
}

/// Also gives a function that adds a key to the arrivals.
pub fn listen(
    kinds: impl Iterator<Item = Signal>,
) -> io::Result<(impl FnMut(Signal) + Send + 'static, impl Stream<Item = Arrival> + Unpin)> {
    let listen = |kind: Signal| {
        let mut arrivals = signal(SignalKind::from_raw(kind.as_raw()))?;
        Ok(stream::poll_fn(move |context| arrivals.poll_recv(context))
            .map(move |()| Arrival { signal: kind, is_typed: false }))
    };
    let sent = stream::select_all(kinds.map(listen).collect::<io::Result<Vec<_>>>()?);
    crate::sys::note_terminals_interrupt(&IS_GROUP_INTERRUPTED)?;
    let (mut keys, typed) = mpsc::channel(STOP_SIGNALS.len());
    let note_key = move |signal| {
        IS_INTERRUPT_TYPED.fetch_or(signal == Signal::INT, SeqCst);
        drop(keys.try_send(Arrival { signal, is_typed: true }));
    };
    Ok((note_key, stream::select(sent, typed)))
}
