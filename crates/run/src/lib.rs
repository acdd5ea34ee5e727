//! `keelbox run`, with its mount, sandbox and output gate, and `keelbox connect`. They run in the customer's own enclave.

mod caller;
mod cli;
pub mod connect;
#[allow(clippy::disallowed_methods, reason = "the simulator runs only the volume")]
mod control;
mod cuts;
#[allow(clippy::disallowed_methods, reason = "the simulator runs only the volume")]
mod gate;
mod headroom;
mod keyboard;
mod manage;
#[allow(clippy::disallowed_methods, reason = "the simulator runs only the volume")]
mod notices;
mod restart;
mod sandbox;
mod search;
mod secret;
mod signals;
#[allow(clippy::disallowed_methods, reason = "the simulator runs only the volume")]
mod supervisor;
mod sys;
mod terminal;
pub mod volume;

pub use cli::{Args, LoginArgs};
pub use control::{ExecArgs, RestartArgs};
pub use manage::VolumeCommand;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::termios::{OutputModes, tcgetattr};
use std::io::Write;
use std::process::ExitCode;

const SECRET_VARIABLE: &str = "KEELBOX_SECRET";
/// `EX_TEMPFAIL`: starting again may work.
const LOST: u8 = 75;
/// Our own failure, as with `env` and `timeout`.
const FAILED: u8 = 125;
const SPEAKING_PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// Builds the sandbox, and gives a function that runs the command in it. This forks, and the command inherits
/// our limits, so call it first thing in `main`.
pub fn prepare(args: &Args) -> impl FnOnce() -> ExitCode {
    let prepared = supervisor::prepare(args);
    || prepared.and_then(|prepared| supervisor::run(args, prepared)).unwrap_or_else(report).into()
}

fn report(error: anyhow::Error) -> u8 {
    let (status, what) = match error.downcast_ref::<sandbox::CannotRun>() {
        Some(failure) => (failure.status, ""),
        None if error.downcast_ref().is_some_and(volume::Lost::is_of_answers) => (LOST, ""),
        None if error.is::<volume::Lost>() => (LOST, "lost the volume: "),
        None => (FAILED, ""),
    };
    say(&format!("{what}{error:#}"));
    status
}

fn say(message: &str) {
    say_as("run", message);
}

/// Our own words. They are left out if standard error takes nothing, since no signal could end that wait.
fn say_as(command: &str, message: &str) {
    let errors = std::io::stderr();
    let has_room =
        retry_on_intr(|| poll(&mut [PollFd::new(&errors, PollFlags::OUT)], Some(&SPEAKING_PATIENCE)));
    if has_room != Ok(0) {
        let is_raw = tcgetattr(&errors).is_ok_and(|modes| !modes.output_modes.contains(OutputModes::OPOST));
        let end = if is_raw { "\r\n" } else { "\n" };
        let _ = (&errors).write_all(format!("keelbox {command}: {message}{end}").as_bytes());
    }
}
