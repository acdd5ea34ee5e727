//! A relay that makes a nearby ledger replica look far away. Enclaves reach it through `--via`.
//!
//! Every byte, close and refusal is passed on half a round trip after it came, and none waits for another. The delay
//! is the same for all, so one queue in order of arrival and one exact timer serve all of a relay's connections.

use std::{io, sync::Arc, thread, time::Duration};

use keelbox_machine::{Callee, Listener, Machine, Stream};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::Instant,
};

const READ_BYTES: usize = 16 << 10;
/// What may be on its way in one direction of one connection. As with TCP's window, a sender reaches it only if its
/// receiver has stopped reading.
const WINDOW_BYTES: usize = 64 << 20;
/// How long a relay that is out of descriptors waits before it accepts again.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// One port and one thread, which end when this is dropped.
pub struct Delay {
    address: String,
    _stop: oneshot::Sender<()>,
}

impl Delay {
    /// The most hosts that should share one. Beyond that, they might wait for its thread.
    pub const MAX_HOSTS: usize = 32;

    /// Listens at `address`, and carries each connection to `target`.
    pub fn start(address: &str, target: &str, round_trip: Duration) -> io::Result<Self> {
        let (address, target) = (address.to_owned(), Arc::<str>::from(target));
        let ((report, bound), (stop, stopped)) = (std::sync::mpsc::channel(), oneshot::channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let relay = async move {
            let listener = match Machine::os().net.listen(&address).await {
                Ok(listener) => listener,
                Err(error) => return drop(report.send(Err(error))),
            };
            listener.tune_for_links(Callee::Replica);
            drop(report.send(Ok(listener.address())));
            let (queue, under_way) = mpsc::unbounded_channel();
            tokio::spawn(deliver(under_way));
            tokio::spawn(accept(listener, target, Line { queue, delay: round_trip / 2 }));
            let _ = stopped.await;
        };
        thread::Builder::new().name("delay".to_owned()).spawn(move || runtime.block_on(relay))?;
        Ok(Self { address: bound.recv().map_err(io::Error::other)??, _stop: stop })
    }

    pub fn address(&self) -> &str {
        &self.address
    }
}

/// The bytes of one read, with their part of the window. An empty one ends its stream.
type Piece = (Vec<u8>, OwnedSemaphorePermit);
/// When a piece is due, and the writer that it then goes to.
type UnderWay = (Instant, mpsc::UnboundedSender<Piece>, Piece);

#[derive(Clone)]
struct Line {
    queue: mpsc::UnboundedSender<UnderWay>,
    delay: Duration,
}

async fn deliver(mut under_way: mpsc::UnboundedReceiver<UnderWay>) {
    let machine = Machine::os();
    while let Some((due, writer, piece)) = under_way.recv().await {
        if due > Instant::now() {
            machine.sleep_exact(due).await;
        }
        drop(writer.send(piece));
    }
}

async fn accept(listener: Box<dyn Listener>, target: Arc<str>, line: Line) {
    loop {
        match listener.accept().await {
            Ok(caller) => drop(tokio::spawn(connect(caller, target.clone(), line.clone()))),
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn connect(caller: Stream, target: Arc<str>, line: Line) {
    let machine = Machine::os();
    let Ok(callee) = machine.net.connect_to(&target, Callee::Replica).await else {
        // The caller's side is accepted already, so a refusal reaches it as a close.
        return machine.sleep_exact(Instant::now() + line.delay * 2).await;
    };
    let ((from_caller, to_caller), (from_callee, to_callee)) = (split(caller), split(callee));
    tokio::join!(carry(from_caller, to_callee, &line), carry(from_callee, to_caller, &line));
}

/// Carries one direction, until its end has been passed on or its receiver is gone.
async fn carry(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, line: &Line) {
    let (writer, mut arrived) = mpsc::unbounded_channel::<Piece>();
    let read = async {
        let (window, mut buffer) = (Arc::new(Semaphore::new(WINDOW_BYTES)), vec![0; READ_BYTES]);
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            let room = window.clone().acquire_many_owned(length as u32).await.expect("it is never closed");
            let piece = (buffer[..length].to_vec(), room);
            drop(line.queue.send((Instant::now() + line.delay, writer.clone(), piece)));
            if length == 0 {
                return std::future::pending().await;
            }
        }
    };
    let write = async {
        while let Some((bytes, _room)) = arrived.recv().await {
            if bytes.is_empty() || to.write_all(&bytes).await.is_err() {
                break;
            }
        }
        drop(to.shutdown().await);
    };
    tokio::select! {
        biased;
        () = write => {}
        () = read => {}
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{Shutdown, TcpListener, TcpStream},
    };

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    fn before_a_listener(round_trip: Duration) -> (Delay, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let target = listener.local_addr().unwrap().to_string();
        (Delay::start("127.0.0.1:0", &target, round_trip).unwrap(), listener)
    }

    #[test]
    fn bytes_and_closes_come_in_order_and_never_early() {
        let (delay, listener) = before_a_listener(ROUND_TRIP);
        let mut near = TcpStream::connect(delay.address()).unwrap();
        let mut far = listener.accept().unwrap().0;
        let half_way = |from: &mut TcpStream, to: &mut TcpStream| {
            let (sent, mut got) = (Instant::now(), [0; 4]);
            from.write_all(b"ping").unwrap();
            to.read_exact(&mut got).unwrap();
            assert!(&got == b"ping" && sent.elapsed() >= ROUND_TRIP / 2);
        };
        half_way(&mut near, &mut far);
        half_way(&mut far, &mut near);
        let many: Vec<u8> = (0..1_000_000u32).flat_map(u32::to_le_bytes).collect();
        near.write_all(&many).unwrap();
        let (closed, mut got) = (Instant::now(), Vec::new());
        near.shutdown(Shutdown::Write).unwrap();
        far.read_to_end(&mut got).unwrap();
        assert!(got == many && closed.elapsed() >= ROUND_TRIP / 2);
        half_way(&mut far, &mut near);
        drop(far);
        assert_eq!(near.read(&mut [0]).unwrap(), 0);
    }

    /// With this delay nothing arrives, so the writes end only if the relay takes them all meanwhile.
    #[test]
    fn no_message_waits_for_the_one_before_it_to_arrive() {
        let (delay, _listener) = before_a_listener(Duration::from_secs(7200));
        let mut near = TcpStream::connect(delay.address()).unwrap();
        near.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
        (0..50_000).for_each(|_| near.write_all(&[7; 1000]).unwrap());
    }

    #[test]
    fn a_refusal_closes_the_callers_connection_and_the_next_one_goes_through() {
        let mut ports = crate::Ports::new().unwrap();
        let target = format!("127.0.0.1:{}", ports.take().unwrap());
        let delay = Delay::start("127.0.0.1:0", &target, ROUND_TRIP).unwrap();
        assert_eq!(TcpStream::connect(delay.address()).unwrap().read(&mut [0]).unwrap(), 0);
        let listener = TcpListener::bind(&target).unwrap();
        TcpStream::connect(delay.address()).unwrap().write_all(b"x").unwrap();
        assert_eq!(listener.accept().unwrap().0.read(&mut [0]).unwrap(), 1);
    }
}
