use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use super::*;
use crate::http::backlog::{DRAINED, QUEUED_BYTES};

#[tokio::test(start_paused = true)]
async fn a_client_that_has_waited_is_told_from_a_host_that_was_slow_to_look() {
    for (is_watched, expected) in [(true, 2 * PROMPT), (false, GRACE)] {
        let ((mut client, stream), began) = (duplex(64), Instant::now());
        let mut parting = Parting::new(stream, Arrival::at(began), false);
        client.write_u8(0).await.unwrap();
        parting.read_u8().await.unwrap();
        let mut wait = pin!(parting.wait(false));
        assert!(futures::poll!(&mut wait).is_pending());
        tokio::select! {
            _ = &mut wait, if is_watched => panic!("the client is there"),
            () = sleep_until(began + 2 * PROMPT) => client.shutdown().await.unwrap(),
        }
        assert!(wait.await);
        assert_eq!(began.elapsed(), expected);
    }
}

const SOCKET_BYTES: usize = 128 << 10;
const STALL: Duration = Duration::from_millis(1300);
const MOMENT: Duration = Duration::from_millis(1);

struct Socket {
    client: DuplexStream,
    parting: Parting,
}

impl Socket {
    fn new() -> Self {
        let (client, stream) = duplex(SOCKET_BYTES);
        Self { client, parting: Parting::new(stream, Arrival::at(Instant::now()), false) }
    }

    /// One that has been full for a while.
    async fn stalled() -> Self {
        let mut socket = Self::new();
        socket.pass(MOMENT, SOCKET_BYTES, STALL).await;
        socket
    }

    async fn fill(&mut self, silence: Duration, bytes: usize) {
        // The task needs a fresh budget to believe that the socket is empty.
        tokio::task::yield_now().await;
        assert!(futures::poll!(pin!(self.parting.read_u8())).is_pending());
        tokio::time::advance(silence).await;
        self.parting.0.lock().arrival = Arrival::at(Instant::now());
        self.client.write_all(&vec![0; bytes]).await.unwrap();
    }

    /// After a `silence` some `bytes` come, which lie `unread` for a time.
    async fn pass(&mut self, silence: Duration, bytes: usize, unread: Duration) {
        self.fill(silence, bytes).await;
        tokio::time::advance(unread).await;
        self.parting.read_exact(&mut vec![0; bytes]).await.unwrap();
    }

    /// The last byte comes with the end. Gives the time that its write then has.
    async fn end(mut self) -> Duration {
        self.fill(MOMENT, 1).await;
        self.client.shutdown().await.unwrap();
        self.parting.read_u8().await.unwrap();
        let (read, is_over) = (Instant::now(), self.parting.is_over());
        assert!(self.parting.wait(false).await);
        assert_eq!(is_over, read.elapsed().is_zero(), "a relay must know before it has the last byte");
        read.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn what_has_waited_behind_a_full_socket_is_as_old_as_what_filled_it() {
    for bursts in [0, 1, QUEUED_BYTES / SOCKET_BYTES - 1] {
        for earlier in [0, QUEUED_BYTES / SOCKET_BYTES - 1] {
            let mut socket = Socket::new();
            for burst in 0..=earlier + bursts {
                socket.pass(MOMENT, SOCKET_BYTES, STALL * u32::from(burst == earlier)).await;
            }
            assert_eq!(socket.end().await, Duration::ZERO, "{earlier} and {bursts}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn short_delays_add_up() {
    let mut socket = Socket::new();
    for _ in 0..7 {
        socket.pass(MOMENT, SOCKET_BYTES, GRACE / 10).await;
    }
    assert_eq!(socket.end().await, GRACE * 3 / 10);
}

#[tokio::test(start_paused = true)]
async fn a_delay_is_forgotten_once_all_that_it_held_up_has_come() {
    for (bursts, silence) in [(2 * QUEUED_BYTES / SOCKET_BYTES, MOMENT), (20, DRAINED / 10), (1, DRAINED)] {
        let mut socket = Socket::stalled().await;
        for _ in 0..bursts {
            socket.pass(silence, SOCKET_BYTES, Duration::ZERO).await;
        }
        assert_eq!(socket.end().await, GRACE, "{bursts}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delay_counts_neither_for_the_next_request_nor_if_the_socket_had_room() {
    let socket = Socket::stalled().await;
    socket.parting.note_answer();
    assert_eq!(socket.end().await, GRACE);
    let mut socket = Socket::new();
    socket.pass(MOMENT, 1000, STALL).await;
    assert_eq!(socket.end().await, GRACE);
}
