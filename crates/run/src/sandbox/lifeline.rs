//! Ends the channels to the sandbox's first process as soon as that is killed.
//!
//! They would not end by themselves. Their inner ends share a table with files of the volume, and the kernel lets go of
//! them only after it has flushed those. A flush can wait for us, and we for an answer on a channel.

use super::channel::Channel;
use crate::sys;
use rustix::net::{self, Shutdown};
use std::{io, thread};

/// Runs inside, before any file of the volume is opened.
pub(super) fn hold(lifeline: Channel) -> io::Result<()> {
    sys::spawn_with_only([lifeline.0], |[lifeline]| drop(Channel(lifeline).receive::<()>()))
}

pub(super) fn watch(lifeline: Channel, channels: [&Channel; 3]) -> io::Result<()> {
    let channels: Vec<_> = channels.iter().map(|it| it.0.try_clone()).collect::<io::Result<_>>()?;
    let watch = move || {
        let _ = lifeline.receive::<()>();
        channels.iter().for_each(|channel| _ = net::shutdown(channel, Shutdown::Both));
    };
    thread::Builder::new().spawn(watch).map(drop)
}
