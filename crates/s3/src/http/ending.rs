//! Closes the connections of a secret that has ended, whatever their clients do.

use std::{sync::Arc, time::Duration};

use keelbox_enclave::Session;
use tokio::sync::SetOnce;
use tokio_util::task::AbortOnDropHandle;

use super::LINGER;

/// Once it is set, a connection takes no more requests, and has this long to send its last answer.
pub type Ending = Arc<SetOnce<Duration>>;

/// A session that a connection has shown a signature of.
pub struct Seat {
    pub session: Session,
    _watch: AbortOnDropHandle<()>,
}

impl Seat {
    pub fn new(session: Session, ending: Ending) -> Self {
        let watched = session.clone();
        let watch = async move {
            watched.closed().await;
            // After a move the secret may stand, and the next request is relayed.
            if watched.has_left() {
                watched.secret_ended().await;
            }
            let _ = ending.set(LINGER);
        };
        Self { session, _watch: AbortOnDropHandle::new(tokio::spawn(watch)) }
    }
}
