//! The port's sockets: accepting them, and learning from the kernel which have been closed, and in what order.
//!
//! On loopback a close has arrived by the time that the client's call returns. So a look after each read finds every close that
//! came before what was read, even that of a connection which has yet to be accepted.
//!
//! The exception is a close that waits behind bytes for which this end has no room. So each look also finds the connections that
//! have much unread input, whether or not anybody is reading them, and asks about their clients' own sockets.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    mem::MaybeUninit,
    net::{SocketAddr, TcpListener},
    os::fd::{AsFd, AsRawFd, OwnedFd, RawFd},
    sync::Arc,
    time::Duration,
};

use keelbox_resp::{Close, Closes, Order, Outpost, Reading};
use parking_lot::Mutex;
use rustix::{
    event::{
        Timespec,
        epoll::{self, CreateFlags, EventData, EventFlags},
    },
    io::retry_on_intr,
};
use tokio::{
    io::unix::AsyncFd,
    net::{TcpSocket, TcpStream},
    time::sleep,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::peers::{Ends, Peer, Peers};

/// Connections are numbered from one.
const LISTENER: u64 = 0;
const BACKLOG: u32 = 4096;
const EVENTS_AT_ONCE: usize = 64;
/// With less unread input than this, a socket has room for more, or for a close.
const MUCH_BYTES: usize = 16 << 10;
/// The pause after `accept` fails, which it does when the process is out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(20);

pub struct Door {
    /// It has the listener, and each connection's close.
    events: AsyncFd<OwnedFd>,
    /// It has each arrival of input. Among the closes, those would spoil the order.
    arrivals: OwnedFd,
    state: Mutex<State>,
    closes: Closes,
    peers: Peers,
    outpost: Arc<Outpost>,
    pub clients: TaskTracker,
}

struct State {
    listener: Option<TcpListener>,
    /// The last look left no connection unaccepted.
    was_whole: bool,
    /// Those of the connections that may be open.
    sockets: BTreeMap<u64, (RawFd, Ends)>,
    /// The connections whose closes may not arrive at once.
    backed_up: BTreeSet<u64>,
    /// The end of a look that is due, and has not begun.
    next_look: Option<CancellationToken>,
}

fn has_much(socket: RawFd) -> bool {
    crate::sys::unread_bytes(socket).is_ok_and(|bytes| bytes >= MUCH_BYTES)
}

/// Passes on the number of each event that is ready, in the order in which they came.
fn take_events(epoll: impl AsFd, mut take: impl FnMut(u64)) {
    let (mut buffer, mut count) = ([MaybeUninit::uninit(); EVENTS_AT_ONCE], EVENTS_AT_ONCE);
    while count == EVENTS_AT_ONCE {
        retry_on_intr(|| {
            let (events, _) = epoll::wait(&epoll, &mut buffer, Some(&Timespec::default()))?;
            events.iter().for_each(|event| take(event.data.u64()));
            count = events.len();
            Ok(())
        })
        .expect("it is an epoll");
    }
}

impl Door {
    /// Also gives the address that was bound.
    pub fn open(
        address: SocketAddr,
        peers: Peers,
        outpost: Arc<Outpost>,
    ) -> io::Result<(Arc<Self>, SocketAddr)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        // Linux doubles it.
        socket.set_recv_buffer_size(keelbox_resp::OUTPOSTS_UNREAD_BYTES as u32 / 2)?;
        socket.bind(address)?;
        let (listener, events) = (socket.listen(BACKLOG)?.into_std()?, epoll::create(CreateFlags::CLOEXEC)?);
        epoll::add(&events, &listener, EventData::new_u64(LISTENER), EventFlags::IN)?;
        let (address, events) = (listener.local_addr()?, crate::sys::watch(events)?);
        let (arrivals, (closes, clients, sockets, backed_up)) =
            (epoll::create(CreateFlags::CLOEXEC)?, Default::default());
        let state =
            State { listener: Some(listener), was_whole: true, sockets, backed_up, next_look: None }.into();
        Ok((Arc::new(Self { events, arrivals, state, closes, peers, outpost, clients }), address))
    }

    /// Takes connections as they come.
    pub async fn attend(self: &Arc<Self>) -> io::Error {
        loop {
            match self.events.readable().await {
                Ok(mut ready) if self.look(false) => ready.clear_ready(),
                Ok(_) => sleep(ACCEPT_RETRY).await,
                Err(error) => return error,
            }
        }
    }

    /// New connections are refused from now on.
    pub fn shut(self: &Arc<Self>) {
        self.look(false);
        self.state.lock().listener = None;
        self.clients.close();
    }

    /// Takes a read of one connection's. If it has brought requests, all that had been closed before it is noted: at once, or
    /// by the time that the result is cancelled.
    fn note_read(self: &Arc<Self>, number: u64, reading: Reading) -> Option<CancellationToken> {
        let mut state = self.state.lock();
        // It may have made room for a close that has been waiting.
        if reading.is_full && state.sockets.contains_key(&number) {
            state.backed_up.insert(number);
        }
        if !reading.has_requests || state.backed_up.is_empty() {
            drop(state);
            self.look(reading.has_requests);
            return None;
        }
        // Such a look asks about each of them, so all the connections that are ready now read first, and share one.
        let looked = state.next_look.get_or_insert_with(|| {
            let door = self.clone();
            tokio::spawn(async move {
                let looked = door.state.lock().next_look.take();
                door.look(true);
                looked.inspect(CancellationToken::cancel);
            });
            CancellationToken::new()
        });
        Some(looked.clone())
    }

    /// Accepts all that are waiting, and notes the closes. Says whether it could. It usually makes two system calls.
    ///
    /// A close that has yet to arrive is looked for only if it could be passed: by another close, or by `requests` that have just
    /// been read. Rounds go on until one finds nothing, so that no close is noted without all that came before it.
    fn look(self: &Arc<Self>, requests: bool) -> bool {
        let state = &mut *self.state.lock();
        let (mut closes, mut first_new, mut is_whole) = (Vec::new(), None, true);
        let blind = if state.was_whole { Order::Unknown } else { Order::Passed };
        loop {
            let (State { sockets, backed_up, .. }, known, mut has_callers) =
                (&mut *state, closes.len(), false);
            take_events(&self.arrivals, |number| {
                if !backed_up.contains(&number) && sockets.get(&number).is_some_and(|(it, _)| has_much(*it)) {
                    backed_up.insert(number);
                }
            });
            let close = |number, is_late| {
                let order = match () {
                    () if first_new.is_some_and(|first| number >= first) => blind,
                    () if is_late => Order::Unknown,
                    () => Order::Known,
                };
                Close { number, order }
            };
            take_events(&self.events, |number| match number {
                LISTENER => has_callers = is_whole,
                number => {
                    closes.extend(sockets.remove(&number).map(|_| close(number, backed_up.remove(&number))))
                }
            });
            if requests || !closes.is_empty() || first_new.is_some() {
                backed_up.retain(|number| match self.peers.ask(sockets[number].1) {
                    Ok(Peer::BackedUp) => true,
                    Ok(Peer::Drained) | Err(_) => has_much(sockets[number].0),
                    Ok(Peer::Closed) => {
                        closes.push(close(*number, true));
                        sockets.remove(number);
                        false
                    }
                });
            }
            while let Some(listener) = state.listener.as_ref().filter(|_| has_callers && is_whole) {
                match listener.accept() {
                    // One that cannot be watched is dropped unread.
                    Ok((socket, client)) => first_new = first_new.or(self.serve(state, socket, client).ok()),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    Err(error) => is_whole = error.kind() == io::ErrorKind::ConnectionAborted,
                }
            }
            if !has_callers && closes.len() == known {
                self.closes.note(&closes);
                state.was_whole = is_whole;
                return is_whole;
            }
        }
    }

    /// Returns the connection's number.
    fn serve(
        self: &Arc<Self>,
        state: &mut State,
        socket: std::net::TcpStream,
        client: SocketAddr,
    ) -> io::Result<u64> {
        let (place, ends) = (self.closes.admit(), (client, socket.local_addr()?));
        let number = place.number();
        epoll::add(
            &self.events,
            &socket,
            EventData::new_u64(number),
            EventFlags::RDHUP | EventFlags::ONESHOT,
        )?;
        epoll::add(&self.arrivals, &socket, EventData::new_u64(number), EventFlags::IN | EventFlags::ET)?;
        socket.set_nonblocking(true)?;
        let (stream, door) = (Box::new(TcpStream::from_std(socket)?), self.clone());
        state.sockets.insert(number, (stream.as_raw_fd(), ends));
        self.clients.spawn(async move {
            door.outpost.serve(stream, place, |reading| door.note_read(number, reading)).await;
            let State { backed_up, sockets, .. } = &mut *door.state.lock();
            backed_up.remove(&number);
            sockets.remove(&number);
        });
        Ok(number)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, sync::atomic::Ordering::Relaxed};

    use keelbox_machine::Machine;

    use super::*;

    /// B3124.
    #[tokio::test]
    async fn connections_that_are_read_together_share_one_look() {
        const CLIENTS: usize = 100;
        let outpost = Outpost::new(Machine::os(), "tenant").unwrap();
        let (door, address) =
            Door::open(([127, 0, 0, 1], 0).into(), Peers::open().unwrap(), outpost).unwrap();
        let pipeline = b"*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n".repeat(3 * MUCH_BYTES / 21);
        let _clients = Vec::from_iter((0..CLIENTS).map(|_| {
            #[allow(clippy::disallowed_methods)]
            let mut client = std::net::TcpStream::connect(address).unwrap();
            client.write_all(&pipeline).unwrap();
            client
        }));
        let is_unread =
            |(socket, _): &(RawFd, Ends)| crate::sys::unread_bytes(*socket).unwrap() == pipeline.len();
        while door.state.lock().sockets.len() < CLIENTS {
            door.look(false);
        }
        while door.state.lock().sockets.values().any(is_unread) || door.state.lock().next_look.is_some() {
            tokio::task::yield_now().await;
        }
        let asked = door.peers.asked.load(Relaxed);
        assert!((CLIENTS..20 * CLIENTS).contains(&asked), "{asked}");
    }
}
