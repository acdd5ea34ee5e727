//! Holds a run to its tenant's limits. It cannot be refused a change that its program has made, so it only ever waits.

use std::{pin::pin, time::Duration};

use keelbox_enclave::{HOLD, Pace};
use tokio::time::{sleep, timeout};

use crate::protocol::{Fetch, Request};

/// A run leaves an owner that is silent for some seconds.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);

/// Waits until a request of so many `bytes` may be acted on.
pub async fn await_turn(pace: &Pace, request: &Request, bytes: usize, show_life: impl Fn()) {
    let (is_counted, bytes) = match request {
        Request::Fetch { fetch: Fetch::Bytes { range, .. }, .. } => {
            (true, bytes + (range.end - range.start) as usize)
        }
        Request::Change { .. } | Request::Fetch { .. } => (true, bytes),
        Request::Packet { .. } => (false, bytes),
        // A lane's requests are booked as they run. The rest is what any run needs to keep its session.
        _ => return,
    };
    let mut turn = pin!(async {
        while is_counted && pace.admit(HOLD).await.is_err() {
            sleep(SIGN_OF_LIFE).await;
        }
        pace.earn(bytes).await;
    });
    while timeout(SIGN_OF_LIFE, &mut turn).await.is_err() {
        show_life();
    }
}
