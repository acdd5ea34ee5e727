//! The network: byte streams between `host:port` addresses.

use std::{io, net::IpAddr, os::fd::BorrowedFd};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

pub trait Io: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Io for T {}

pub type Stream = Box<dyn Io>;

/// Whose port a link leads to. That decides how soon a packet counts as lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Callee {
    Host,
    Replica,
}

pub trait Net: Send + Sync + 'static {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
    /// To any port of a host.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;
    fn connect_to<'a>(&'a self, address: &'a str, _: Callee) -> BoxFuture<'a, io::Result<Stream>> {
        self.connect(address)
    }
    /// The addresses that this one stands for, each fit for [`Self::connect`].
    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move { Ok(vec![address.to_owned()]) })
    }
    /// How many connections and files the process may have open together.
    fn max_descriptors(&self) -> usize {
        usize::MAX
    }
}

pub trait Listener: Send + Sync + 'static {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>>;
    /// The same, with the address that the connection comes from, if that is known.
    fn accept_from(&self) -> BoxFuture<'_, io::Result<(Stream, Option<IpAddr>)>> {
        Box::pin(async { Ok((self.accept().await?, None)) })
    }
    /// The address that was bound, with its real port.
    fn address(&self) -> String;
    /// Says that the connections to come are links between nodes, like those that [`Net::connect_to`] makes.
    fn tune_for_links(&self, _: Callee) {}
    /// The operating system's socket, if it is one.
    fn socket(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
