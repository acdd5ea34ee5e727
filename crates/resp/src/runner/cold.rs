//! Keeps a connection's trips to the disk from queueing behind one another. See `journal/reads-beside-the-trip.md`.
//!
//! - A read takes its place in the order as soon as it knows where its value lies. A value on disk never changes, so it can
//!   be read while the ledger confirms the read, and while the commands behind it run.
//! - A command that cannot run without the disk holds up those behind it. So each of those is fetched for when it arrives.

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, Shared, maybe_done},
};
use keelbox_enclave::{Blob, Error, Session};
use tokio_util::task::AbortOnDropHandle;

use super::{Runner, job::Job};
use crate::{batch::Kind, prefetch, reply::Reply};

/// A connection starts no more reads of either kind once it has so many. The tenant's other connections need its disk jobs too.
const MAX_ERRANDS: usize = 12;

/// Counts a connection's reads that are under way outside its transactions. Each holds a clone.
#[derive(Clone, Default)]
pub struct Errands(Arc<()>);

impl Errands {
    pub fn has_room(&self) -> bool {
        Arc::strong_count(&self.0) <= MAX_ERRANDS
    }

    fn spawn<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        let counted = self.clone();
        tokio::spawn(async move { (read.await, counted).0 })
    }
}

/// It stops when its last clone is dropped.
pub type Reading = Shared<BoxFuture<'static, Result<Bytes, Error>>>;

/// The values that a transaction has left [unread](Reply::Unread), each with the index of its reply.
#[derive(Default)]
pub struct Unread(Vec<(usize, MaybeDone<Reading>)>);

impl Unread {
    pub fn start(job: &Job, generation: u64, values: Vec<(usize, Blob)>) -> Self {
        let start = |value| {
            let errand =
                AbortOnDropHandle::new(job.errands.spawn(read(job.session.clone(), generation, value)));
            errand.map(|read| read.unwrap_or_else(|_| Err(given_up()))).boxed().shared()
        };
        Self(values.into_iter().map(|(index, value)| (index, maybe_done(start(value)))).collect())
    }

    /// That of the reply with this `index`. Ask before the first poll.
    pub fn reading(&self, index: usize) -> Option<Reading> {
        match self.0.iter().find(|(of, _)| *of == index)? {
            (_, MaybeDone::Future(reading)) => Some(reading.clone()),
            _ => unreachable!("it has not been polled"),
        }
    }

    pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
        let left =
            self.0.iter_mut().map(|(_, it)| Pin::new(it).poll(context)).filter(Poll::is_pending).count();
        if left == 0 { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Puts the values in their places, and returns the failures. One that has not come by now is given up.
    pub fn fill(self, replies: &mut [Reply]) -> Vec<(usize, Error)> {
        let mut failures = Vec::new();
        for (index, mut reading) in self.0 {
            match Pin::new(&mut reading).take_output().unwrap_or_else(|| Err(given_up())) {
                Ok(value) => replies[index] = Reply::string(value),
                Err(error) => failures.push((index, error)),
            }
        }
        failures
    }
}

fn given_up() -> Error {
    Error::try_again(super::lateness())
}

async fn read(session: Session, generation: u64, value: Blob) -> Result<Bytes, Error> {
    session.read(&value).await.map_err(|error| match error {
        // The request then goes to the next generation, unless a write behind it has run.
        Error::TryAgain(why) if session.tenant().generation() != Some(generation) => Error::Fenced(why),
        error => error,
    })
}

impl Runner {
    /// Starts the reads of the batches that have come since the running one went to the disk.
    pub(super) fn fetch_for_those_behind(&mut self) {
        let Job { session, shared, errands, is_cold, .. } = &*self.job;
        if !is_cold.load(Relaxed) {
            return;
        }
        for queued in self.queue.iter_mut().skip(1).take(MAX_ERRANDS).take_while(|_| errands.has_room()) {
            let batch = &queued.order.batch;
            if std::mem::replace(&mut queued.is_fetched, true) || batch.kind != Kind::Commands {
                continue;
            }
            let parts = prefetch::first_keys(
                &batch.commands,
                batch.database,
                shared.timeline.has_had_meta(batch.database),
            );
            for part in parts.take_while(|_| errands.has_room()) {
                session.fetch_ahead(part).into_iter().for_each(|read| drop(errands.spawn(read)));
            }
        }
    }
}
