//! Has the kernel write back the mapped pages of files on the volume.
//!
//! A thread of the sandbox's first process makes the calls. `keelbox run` must not: if it were killed inside one, that
//! thread would wait for ever for the others to answer it. And the first process may open any file, whatever its mode.

use super::VOLUME;
use super::channel::Channel;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, Resource, Rlimit};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Opens a file by a name in the volume's root that works only once.
    Open {
        inode: u64,
        name: String,
    },
    Close {
        inode: u64,
    },
    /// Writes back every file that is open.
    Sync,
}

/// The outer end.
pub struct Syncer {
    pub(super) channel: Channel,
    /// The first process.
    pub(super) init: OwnedFd,
}

impl Syncer {
    /// Blocks until the order is done, or every process inside has ended, and so has written back what it had mapped.
    pub fn order(&self, order: &Order) -> io::Result<()> {
        let answer =
            self.channel.send(order, None).and_then(|()| self.channel.receive::<Result<(), String>>());
        match answer {
            Ok(Some((done, _))) => done.map_err(io::Error::other),
            Ok(None) => self.wait_for_end(),
            Err(error) => match error.kind() {
                io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => self.wait_for_end(),
                _ => Err(error),
            },
        }
    }

    fn wait_for_end(&self) -> io::Result<()> {
        retry_on_intr(|| poll(&mut [PollFd::new(&self.init, PollFlags::IN)], None))?;
        Ok(())
    }
}

/// Runs inside, once the command has started.
pub fn obey(channel: &Channel) {
    // Together, the command's processes may map more files than one may open.
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let mut files = HashMap::new();
    while let Ok(Some((order, _))) = channel.receive() {
        let done = carry_out(order, &mut files).map_err(|error| error.to_string());
        let _ = channel.send(&done, None);
    }
}

fn carry_out(order: Order, files: &mut HashMap<u64, File>) -> io::Result<()> {
    match order {
        Order::Open { inode, name } => {
            let path = Path::new(VOLUME).join(name);
            files.insert(inode, File::open(&path)?);
            // This fails, which makes the kernel drop the name. Or the name would keep a deleted file alive.
            let _ = path.metadata();
        }
        Order::Close { inode } => drop(files.remove(&inode)),
        Order::Sync => files.values().try_for_each(File::sync_data)?,
    }
    Ok(())
}
