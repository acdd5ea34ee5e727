//! Which of a name's addresses to try, and when.

use std::{collections::VecDeque, io, net::SocketAddr, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

/// An attempt is alone for so long. TCP resends a lost first packet only after a second, by when a host that cannot reach
/// the ledger has lost its tenants.
const HEAD_START: Duration = Duration::from_millis(200);

/// The first connection that an `attempt` makes, or the last error. The addresses are tried in order, and one that is
/// silent a second time.
pub(crate) async fn first_to_connect<T, Attempt: Future<Output = io::Result<T>>>(
    mut addresses: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> Attempt,
) -> io::Result<T> {
    let (mut turns, mut attempts) = (VecDeque::from(addresses.repeat(2)), FuturesUnordered::new());
    let mut failure = io::ErrorKind::NotFound.into();
    while !addresses.is_empty() {
        attempts.extend(turns.pop_front().map(|address| attempt(address).map(move |it| (address, it))));
        match timeout(HEAD_START, attempts.select_next_some()).await {
            Ok((_, Ok(connection))) => return Ok(connection),
            Ok((address, Err(error))) => {
                addresses.retain(|it| *it != address);
                turns.retain(|it| *it != address);
                failure = error;
            }
            Err(_) => {}
        }
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, io::ErrorKind::ConnectionRefused};

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each attempt takes so many milliseconds, and then connects or is refused. Gives the port, and the time in all.
    async fn play(ports: u16, attempts: &[(u64, bool)]) -> (Result<u16, io::ErrorKind>, u128) {
        let (began, attempts) = (Instant::now(), RefCell::new(attempts.iter()));
        let addresses = (0..ports).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
        let connected = first_to_connect(addresses, |address| {
            let &(millis, connects) = attempts.borrow_mut().next().expect("no more are made");
            async move {
                sleep(Duration::from_millis(millis)).await;
                if connects { Ok(address.port()) } else { Err(ConnectionRefused.into()) }
            }
        });
        let connected = connected.await.map_err(|it| it.kind());
        assert_eq!(attempts.borrow().len(), 0);
        (connected, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_first_packet_does_not_cost_a_second() {
        assert_eq!(play(1, &[(30, true)]).await, (Ok(0), 30));
        assert_eq!(play(1, &[(1030, true), (30, true)]).await, (Ok(0), 230));
        assert_eq!(play(1, &[(1030, true), (1030, true)]).await, (Ok(0), 1030));
        assert_eq!(play(1, &[(1030, false), (30, false)]).await, (Err(ConnectionRefused), 230));
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_refuses_or_is_silent_gives_way_to_the_next() {
        assert_eq!(play(2, &[(30, false), (30, true)]).await, (Ok(1), 60));
        assert_eq!(play(2, &[(60_000, false), (30, true)]).await, (Ok(1), 230));
        assert_eq!(play(2, &[(1030, true), (30, false), (30, true)]).await, (Ok(0), 260));
        assert_eq!(play(2, &[(30, false), (30, false)]).await, (Err(ConnectionRefused), 60));
        assert_eq!(play(0, &[]).await, (Err(io::ErrorKind::NotFound), 0));
    }
}
