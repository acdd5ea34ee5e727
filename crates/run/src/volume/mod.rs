//! One open volume: its link to the fleet, its cache, and the filesystem on top of them.

pub mod client;

use std::{
    io,
    os::fd::OwnedFd,
    pin::Pin,
    task::{Context, Poll},
};

/// How to reach a tenant.
#[derive(Clone)]
pub struct Login {
    /// `records` addresses of any hosts, or a balancer's.
    pub addresses: Vec<String>,
    /// The fleet's certificate authority, as PEM.
    pub ca: Vec<u8>,
    pub tenant: String,
    pub secret: String,
}

/// Why a volume could not be opened, or is gone for good. The text is for the user.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Lost(pub String);

/// An open volume. Cheap to clone.
#[derive(Clone)]
pub struct Volume(());

impl Volume {
    /// Takes the volume over, or makes it. Its tasks run on the current tokio runtime.
    pub async fn open(_login: Login, _name: &str) -> Result<Self, Lost> {
        Err(Lost("this build has no volumes".into()))
    }

    /// Serves a mounted `/dev/fuse` descriptor on threads of its own, until it is unmounted.
    pub fn serve(&self, _fuse: OwnedFd) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Starts a barrier now, whether or not the result is polled. Barriers pass in the order made.
    pub fn barrier(&self) -> Barrier {
        Barrier(())
    }

    /// Resolves when the volume is gone. No barrier passes after that.
    pub async fn lost(&self) -> Lost {
        Lost("this build has no volumes".into())
    }
}

/// Resolves once every change made before it is anchored, and a ledger operation sent after it has confirmed
/// the generation and the session.
pub struct Barrier(());

impl Future for Barrier {
    type Output = Result<(), Lost>;

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(Err(Lost("this build has no volumes".into())))
    }
}
