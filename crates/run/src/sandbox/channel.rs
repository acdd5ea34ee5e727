//! Messages, each with at most one descriptor, between `keelbox run` and the sandbox's first process.

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;
use tokio::io::{Interest, unix::AsyncFd};

const MAX_COMPLAINT_BYTES: usize = 4000;
pub const MAX_MESSAGE_BYTES: usize = super::syncer::MAX_READ_BYTES + 64;
/// Linux limits the descriptors that are on their way for all programs of a user together, so ours may have to wait.
const REST: Duration = Duration::from_millis(10);
const MAX_RESTS: u32 = 1000;

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// The first says to build the sandbox, the second to run the command, and the third to kill what it has left.
    Proceed,
    Signal {
        number: i32,
        group: bool,
    },
    Socket,
    /// Ctrl-Z was typed, or SIGTSTP sent.
    Suspend,
    /// A job's input was cut, or it has not obeyed a stop. The channel is closed once all its processes have been sent SIGKILL.
    Kill,
}

/// How a command or a job has ended.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ending {
    /// As a shell would give it.
    pub status: u8,
    /// SIGINT has killed it. An exit with the same status does not count.
    pub is_interrupted: bool,
}

/// What may still write the output of a job that has ended.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    Nothing,
    /// Some that descend from the job still run.
    Processes,
    /// It was open after the last of those had ended, so nothing proves it whole.
    Lent,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// The id of the first process, as seen from outside. Or that of a job's shepherd, as seen inside.
    Forked(i32),
    Descriptor,
    /// The command could be started, in the rehearsal or at a restart.
    Ready,
    CannotRun(CannotRun),
    /// The command was suspended, as by Ctrl-Z.
    Suspended,
    /// The command has ended. Its other processes are killed at the next [`Order::Proceed`].
    Ended(Ending),
    /// A job has ended. [`Order::Proceed`] then gets [`Event::Left`].
    Exited {
        ending: Ending,
        rest: Rest,
        is_output_open: bool,
    },
    Left(Rest),
    /// An old command has had SIGTERM. It is looked at after the next [`Order::Proceed`].
    Stopping,
    /// It had not begun to end by then.
    StillRuns,
    /// What it has left is killed at the next.
    Sweeping {
        /// SIGTERM has killed the command itself.
        has_died: bool,
    },
    /// That has all gone.
    Swept,
    /// With or without a sweep, nothing is left. The new command starts at the next.
    Stopped,
    /// Text for the user.
    Complaint(String),
}

impl Event {
    pub fn complaint(text: impl std::fmt::Display) -> Self {
        Self::Complaint(shortened(format!("{text:#}")))
    }
}

/// The command was not found, or cannot be executed.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{why}")]
pub struct CannotRun {
    /// As a shell would give it.
    pub status: u8,
    why: String,
}

impl CannotRun {
    pub fn new(status: u8, why: String) -> Self {
        Self { status, why: shortened(why) }
    }
}

fn shortened(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_COMPLAINT_BYTES));
    text
}

pub struct Channel(pub(super) OwnedFd);

impl From<OwnedFd> for Channel {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A channel for a task. Sending fails, rather than wait for the other end to read.
pub struct Watched(Channel, AsyncFd<OwnedFd>);

impl Watched {
    pub fn send(&self, message: &impl Serialize, descriptor: Option<BorrowedFd>) -> io::Result<()> {
        self.0.send(message, descriptor)
    }

    pub async fn receive<T: DeserializeOwned>(&self) -> io::Result<Option<(T, Option<OwnedFd>)>> {
        let receive = |_: &OwnedFd| match self.0.receive() {
            // The other end has closed with a message of ours unread. Its own come next.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => self.0.receive(),
            received => received,
        };
        self.1.async_io(Interest::READABLE, receive).await
    }
}

impl Channel {
    pub fn watch(self) -> io::Result<Watched> {
        rustix::io::ioctl_fionbio(&self, true)?;
        let readiness = crate::sys::watch(self.0.try_clone()?)?;
        Ok(Watched(self, readiness))
    }

    pub fn pair() -> io::Result<(Self, Self)> {
        let (one, other) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(one), Self(other)))
    }

    pub fn send(&self, message: &impl Serialize, descriptor: Option<BorrowedFd>) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if descriptor.is_some() {
            control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
        }
        for _ in 0..MAX_RESTS {
            let send = || net::sendmsg(&self.0, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL);
            match retry_on_intr(send) {
                Err(Errno::TOOMANYREFS) => std::thread::sleep(REST),
                sent => return Ok(sent.map(drop)?),
            }
        }
        Err(io::Error::other(
            "this user's programs have more descriptors waiting in sockets than `ulimit -n` allows",
        ))
    }

    pub fn has_other_end(&self) -> bool {
        !crate::sys::has_hung_up(self.0.as_fd())
    }

    /// Gives `None` once the other end is closed.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<Option<(T, Option<OwnedFd>)>> {
        let mut bytes = [0; MAX_MESSAGE_BYTES];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let received = retry_on_intr(|| {
            net::recvmsg(&self.0, &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::CMSG_CLOEXEC)
        })?;
        if received.bytes == 0 {
            return Ok(None);
        }
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        Ok(Some((postcard::from_bytes(&bytes[..received.bytes]).map_err(io::Error::other)?, descriptor)))
    }
}
