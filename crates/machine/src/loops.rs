//! Loops: busy tasks that have a thread to themselves, and that nothing else can delay or wake.
#![allow(clippy::disallowed_methods)]

use std::{
    cell::OnceCell,
    io,
    os::fd::{AsRawFd, BorrowedFd},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};

use futures::future::BoxFuture;
use rustix::net::{SendFlags, send, sockopt};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep, timeout_at},
};

use crate::{PeerWatch, reactor::Reactor};

thread_local! {
    /// On a loop's own thread, what ends its doze.
    static ROUSER: OnceCell<Waker> = const { OnceCell::new() };
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// A waker that unparks this thread.
pub(crate) fn unparker() -> Waker {
    Arc::new(Unpark(thread::current())).into()
}

pub(crate) fn spawn_on_own_thread(name: &str, job: BoxFuture<'static, ()>) -> io::Result<()> {
    let (built, outcome) = std::sync::mpsc::channel();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().thread_name(format!("{name}-disk"));
    thread::Builder::new().name(name.to_owned()).spawn(move || match builder.build() {
        Ok(runtime) => {
            drop(built.send(Ok(())));
            Reactor::new(runtime.handle().clone()).adopt_thread();
            ROUSER.with(|rouser| _ = rouser.set(unparker()));
            runtime.block_on(job);
        }
        Err(error) => drop(built.send(Err(error))),
    })?;
    outcome.recv().map_err(io::Error::other)?
}

/// Waits for `event`, or gives `None` at `until`. A loop from [`crate::System::spawn_loop`] is deaf meanwhile to its
/// sockets and to tokio's timers, so what arrives costs no wake-up. It hears them again when it next waits or yields.
pub async fn doze<T>(until: Instant, event: impl Future<Output = T>) -> Option<T> {
    let Some(rouser) = ROUSER.with(|rouser| rouser.get().cloned()) else {
        return timeout_at(until, event).await.ok();
    };
    let mut event = pin!(event);
    loop {
        if let Poll::Ready(value) = event.as_mut().poll(&mut Context::from_waker(&rouser)) {
            return Some(value);
        }
        thread::park_timeout(until.checked_duration_since(Instant::now())?);
    }
}

/// A socket belongs to the reactor that registered it, whose thread would have to wake a loop for every message. This
/// one moves to the first loop that reads it, or to the crew.
pub(crate) struct Socket {
    /// It borrows the stream's descriptor, so it must be dropped first.
    watch: Option<PeerWatch<'static>>,
    /// `None` after a move that failed.
    stream: Option<TcpStream>,
    has_moved: bool,
    /// A move would lose the waker of a task that waits to write.
    is_full: bool,
    /// When a write that waits is next tried regardless.
    retry: Option<Pin<Box<Sleep>>>,
    /// When it was last read, if it has not been written since.
    read: Option<Instant>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        let mut socket = Self {
            watch: None,
            stream: Some(stream),
            has_moved: false,
            is_full: false,
            retry: None,

            read: None,
        };
        socket.watch_peer().map(|()| socket)
    }

    /// Linux keeps an acknowledgement back for the next write only if the last write came within 40 ms of a read. This has it do
    /// so after a slower answer too, and after a lull.
    fn spare_next_ack(&mut self) -> io::Result<()> {
        /// Linux counts in ticks, which mostly have 4 ms or less.
        const PROMPT: Duration = Duration::from_millis(36);
        if self.read.take().is_some_and(|read| read.elapsed() > PROMPT) {
            // Only the count of packets depends on it.
            let _ = sockopt::set_tcp_quickack(&*self.stream()?, false);
        }
        Ok(())
    }

    fn watch_peer(&mut self) -> io::Result<()> {
        // SAFETY: the watch is dropped before the stream is dropped or taken.
        #[allow(unsafe_code)]
        let socket = unsafe { BorrowedFd::borrow_raw(self.stream()?.as_raw_fd()) };
        self.watch = Some(PeerWatch::new(socket)?);
        Ok(())
    }

    fn move_here(&mut self) -> io::Result<()> {
        if !self.has_moved
            && !self.is_full
            && let Some(reactor) = Reactor::of_this_thread()
        {
            (self.has_moved, self.watch) = (true, None);
            let register = |stream: TcpStream| reactor.watch(|| TcpStream::from_std(stream.into_std()?));
            self.stream = self.stream.take().map(register).transpose()?;
            self.watch_peer()?;
        }
        Ok(())
    }

    /// Linux calls a socket writable only once a third of its buffer is free, which takes a slow reader minutes. It would
    /// pass for one that reads nothing, so a write that waits is tried now and then. Each time the buffer is filled, or room
    /// that was there all along would pass for progress.
    fn note_write(
        &mut self,
        context: &mut Context,
        mut written: Poll<io::Result<usize>>,
        first: &[u8],
    ) -> Poll<io::Result<usize>> {
        const RETRY: Duration = Duration::from_secs(2);
        self.spare_next_ack()?;
        self.retry.take_if(|_| written.is_ready());
        while written.is_pending()
            && self.retry.get_or_insert_with(|| Box::pin(sleep(RETRY))).as_mut().poll(context).is_ready()
        {
            match send(&*self.stream()?, first, SendFlags::NOSIGNAL) {
                Err(rustix::io::Errno::AGAIN) => self.retry = None,
                sent => written = Poll::Ready(sent.map_err(io::Error::from)),
            }
        }
        self.is_full = written.is_pending();
        written
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.move_here()?;
        let read = self.stream()?.poll_read(context, buffer);
        if read.is_ready() {
            self.read = Some(Instant::now());
        }
        read
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = self.stream()?.poll_write(context, bytes);
        self.note_write(context, written, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.stream()?.poll_write_vectored(context, pieces);
        self.note_write(
            context,
            written,
            pieces.iter().find(|piece| !piece.is_empty()).map_or(&[], |piece| piece),
        )
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        sync::oneshot,
    };

    use super::*;
    use crate::Machine;

    #[tokio::test]
    async fn a_loop_serves_a_socket_while_the_runtime_that_accepted_it_is_blocked() {
        let machine = Machine::os();
        let listener = machine.net.listen("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.address()).unwrap();
        let mut served = listener.accept().await.unwrap();
        let echo = async move {
            while let Ok(byte) = served.read_u8().await {
                served.write_u8(byte).await.unwrap();
            }
        };
        machine.system.spawn_loop("echo", Box::pin(echo)).unwrap();
        client.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        for byte in 0..3 {
            let mut echoed = [9];
            io::Write::write_all(&mut client, &[byte]).unwrap();
            io::Read::read_exact(&mut client, &mut echoed).unwrap();
            assert_eq!(echoed, [byte]);
        }
    }

    #[tokio::test]
    async fn a_socket_keeps_its_next_acknowledgement_back_even_after_a_lull() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut near, (mut far, _)) = (Socket::new(near).unwrap(), listener.accept().await.unwrap());
        far.write_u8(1).await.unwrap();
        near.read_u8().await.unwrap();
        sleep(Duration::from_millis(200)).await;
        near.write_u8(2).await.unwrap();
        assert_eq!(sockopt::tcp_quickack(&*near.stream().unwrap()), Ok(false));
    }

    #[tokio::test]
    async fn a_doze_ends_at_its_time_or_its_event() {
        let ((done, outcome), (ring, bell)) = (oneshot::channel(), oneshot::channel());
        let (dozed, has_dozed) = oneshot::channel();
        let job = async move {
            let until = Instant::now() + Duration::from_millis(2);
            let first = doze(until, std::future::pending::<()>()).await;
            dozed.send(first.is_none() && Instant::now() >= until).unwrap();
            done.send(doze(until + Duration::from_secs(60), bell).await).unwrap();
        };
        Machine::os().system.spawn_loop("dozer", Box::pin(job)).unwrap();
        assert!(has_dozed.await.unwrap());
        ring.send(7).unwrap();
        assert_eq!(outcome.await.unwrap(), Some(Ok(7)));
    }
}
