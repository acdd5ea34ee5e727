//! Where a `--connect` leads.

use super::relay::RETRY_PAUSE;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::{fmt, io};
use tokio::net::{TcpStream, UnixStream};

#[derive(Clone)]
pub enum Target {
    /// A host and a port.
    Tcp(String),
    /// A socket of the machine's. It has no reset, so its server cannot tell a cut connection from a closed one.
    Unix(PathBuf),
}

impl Target {
    pub(super) async fn connect(&self) -> io::Result<OwnedFd> {
        match self {
            Self::Tcp(address) => Ok(TcpStream::connect(address).await?.into_std()?.into()),
            Self::Unix(path) => loop {
                match UnixStream::connect(path).await {
                    // Its backlog is full, and nothing says when that ends.
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        tokio::time::sleep(RETRY_PAUSE).await;
                    }
                    connected => return Ok(connected?.into_std()?.into()),
                }
            },
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(formatter),
            Self::Unix(path) => path.display().fmt(formatter),
        }
    }
}
