//! The listening sockets, which pass from each process of a host to the next, so that no connection is refused in between.

use std::{
    env, io,
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Callee, Listener, Net, Os, Stream};
use parking_lot::Mutex;
use rustix::{
    io::{FdFlags, fcntl_setfd},
    net::sockopt::socket_acceptconn,
};

/// The sockets that a successor is given, as `DESCRIPTOR=ADDRESS` with spaces between. The address is as its flag has it.
const SOCKETS: &str = "KEELBOX_SOCKETS";

type Sockets = Vec<(String, OwnedFd)>;

/// The machine's network, with a predecessor's sockets in place of new ones.
pub(crate) struct Ports {
    inherited: Mutex<Sockets>,
    open: Mutex<Sockets>,
}

impl Ports {
    /// Call it once, before the process opens any socket or starts any other.
    pub fn inherit() -> Result<Self> {
        let adopt = |entry: &str| {
            let (number, address) = entry.split_once('=')?;
            let number = number.parse::<RawFd>().ok().filter(|number| *number > 2)?;
            // SAFETY: the number is only asked about until it has proved to be a listening socket. This process has opened
            // none, so nothing else owns that one.
            #[allow(unsafe_code)]
            let socket = unsafe {
                socket_acceptconn(BorrowedFd::borrow_raw(number))
                    .ok()?
                    .then(|| OwnedFd::from_raw_fd(number))?
            };
            fcntl_setfd(&socket, FdFlags::CLOEXEC).ok().map(|()| (address.to_owned(), socket))
        };
        let inherited: Option<Sockets> =
            env::var(SOCKETS).unwrap_or_default().split_whitespace().map(adopt).collect();
        let inherited =
            inherited.with_context(|| format!("{SOCKETS} names no listening socket; leave it unset"))?;
        Ok(Self { inherited: inherited.into(), open: Mutex::default() })
    }

    /// Gives `start` the descriptors for a successor, and the variable that names them.
    pub(super) fn bequeath<T>(&self, start: impl FnOnce(Vec<RawFd>, (&str, String)) -> T) -> T {
        let open = self.open.lock();
        let entries =
            Vec::from_iter(open.iter().map(|(address, it)| format!("{}={address}", it.as_raw_fd())));
        start(open.iter().map(|(_, it)| it.as_raw_fd()).collect(), (SOCKETS, entries.join(" ")))
    }

    /// Each port then closes with its listener.
    pub(super) fn let_go(&self) {
        self.open.lock().clear();
        self.inherited.lock().clear();
    }
}

impl Net for Ports {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        async move {
            let inherited = self.inherited.lock().extract_if(.., |(it, _)| it == address).next();
            let listener: Box<dyn Listener> = match inherited {
                Some((_, socket)) => Box::new(tokio::net::TcpListener::from_std(socket.into())?),
                None => Os.listen(address).await?,
            };
            let socket = listener.socket().expect("it is the system's").try_clone_to_owned()?;
            self.open.lock().push((address.to_owned(), socket));
            Ok(listener)
        }
        .boxed()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Os.connect(address)
    }

    fn connect_to<'a>(&'a self, address: &'a str, callee: Callee) -> BoxFuture<'a, io::Result<Stream>> {
        Os.connect_to(address, callee)
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Os.resolve(address)
    }

    fn max_descriptors(&self) -> usize {
        Os.max_descriptors()
    }
}
