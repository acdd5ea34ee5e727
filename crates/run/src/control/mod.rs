//! `--control PATH`: the socket through which `keelbox exec` and `keelbox restart` reach a run.
//!
//! The run holds all that they learn of the sandbox at its own gate: output, a status, and even that a command was not found.
//! The sandbox cannot reach the socket, which is one of the machine's.

mod client;
mod socket;

pub use client::{ExecArgs, RestartArgs};
pub use socket::ControlSocket;

use serde::{Deserialize, Serialize};

/// The first message. A run may outlive the release that started it, so any change to the others raises this.
pub const VERSION: u8 = 4;

/// The client sends an [`Errand`](crate::sandbox::Errand), and for a job these.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The job's terminals are set up.
    Start,
    Signal {
        number: i32,
        group: bool,
    },
    /// The user wants the job to stop, and has sent a signal or typed a key to that end.
    Stop {
        is_final: bool,
    },
    /// All of the job's input has been written. Only this ends it, so that half an input cannot pass for a whole one.
    /// Before [`Self::Start`] it says that the job has none, and is to outlive its client.
    EndInput,
    /// Nobody reads the output with this number any more. Only this tells the job, which must not die of a broken pipe
    /// before a cut input has had it stopped.
    EndOutput(u8),
    /// Ctrl-Z was typed.
    Suspend,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// A job's input comes first. Then, for each of its outputs, a socket that has passed the gate, and any terminal, to be set up.
    Descriptor,
    Ended {
        status: u8,
        complaint: Option<String>,
    },
    /// SIGINT has killed the job. Its end follows.
    Interrupted,
}
