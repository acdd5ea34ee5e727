//! How many connections the gate takes at once. More wait in their listener's backlog.
//!
//! A connection can keep its descriptors until the fleet answers, and reaching the fleet takes one too. So connections
//! never get them all.

use rustix::process::{Resource, getrlimit};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MOST_PER_PORT: usize = 10_000;
/// No other port can take these, as a program may have to call out before it can answer its clients.
const OWN_PER_PORT: usize = 16;
const DESCRIPTORS_PER_CONNECTION: usize = 2;
/// For the link to the fleet, the volume's calls and looks into `/proc`.
const KEPT_DESCRIPTORS: usize = 256;

pub type Place = [OwnedSemaphorePermit; 2];

/// The places that all ports share.
#[derive(Clone)]
pub struct Pool(Arc<Semaphore>);

pub struct Places {
    shared: Pool,
    own: Arc<Semaphore>,
    most: Arc<Semaphore>,
}

impl Pool {
    pub fn new(ports: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |it| it as usize);
        let places = (limit - KEPT_DESCRIPTORS.min(limit / 2)) / DESCRIPTORS_PER_CONNECTION;
        Self(Arc::new(Semaphore::new(places.saturating_sub(ports * OWN_PER_PORT))))
    }

    pub fn for_a_port(&self) -> Places {
        let [own, most] = [OWN_PER_PORT, MOST_PER_PORT].map(|count| Arc::new(Semaphore::new(count)));
        Places { shared: self.clone(), own, most }
    }
}

impl Places {
    pub async fn take(&self) -> Place {
        let take =
            async |from: &Arc<Semaphore>| from.clone().acquire_owned().await.expect("it is never closed");
        let counted = take(&self.most).await;
        tokio::select! {
            biased;
            place = take(&self.own) => [counted, place],
            place = take(&self.shared.0) => [counted, place],
        }
    }
}
