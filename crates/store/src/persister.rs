//! Making commits durable, for an owner and a mirror alike.
//!
//! A small commit goes into the host's log. A large one is not worth writing twice, and is synced in its folder. So is
//! any commit that the log cannot take, or whose folder is too far behind.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{Buffered, Error, Log, log::Write};

/// One task's commits on their way to the disk, each with a tag of the task's choice. They may end in any order.
pub struct Persister<T> {
    log: Log,
    /// For the log, at the next [`submit`](Self::submit).
    writes: Vec<Write>,
    tags: Vec<T>,
    record_bytes: u64,
    under_way: FuturesUnordered<BoxFuture<'static, Ended<T>>>,
}

enum Ended<T> {
    Logged(Vec<T>),
    NotLogged(Arc<Vec<Write>>, Vec<T>),
    InFolder(T, Result<(), Error>),
}

impl<T: Send + 'static> Persister<T> {
    pub fn new(log: Log) -> Self {
        Self {
            log,
            writes: Vec::new(),
            tags: Vec::new(),
            record_bytes: 0,
            under_way: FuturesUnordered::new(),
        }
    }

    /// Adds a commit to this turn's. `sealed_key` is [the tenant's](keelbox_seal::Keyring::seal_for_log).
    pub fn push(&mut self, buffered: Buffered, sealed_key: &Bytes, tag: T) {
        if !self.log.takes(&buffered) {
            return self.sync_in_folder(&buffered, tag);
        }
        buffered.folder.write_back_if_large();
        let write = Write { buffered, sealed_key: sealed_key.clone() };
        self.record_bytes += write.record_bytes();
        self.writes.push(write);
        self.tags.push(tag);
        if self.record_bytes >= Write::MAX_BATCH_BYTES {
            self.submit();
        }
    }

    /// Hands this turn's commits to the log, for one sync.
    pub fn submit(&mut self) {
        self.submit_within(Duration::ZERO);
    }

    /// The same, but the log may `linger` for others to share that sync. [`next`](Self::next) must be polled meanwhile.
    pub fn submit_within(&mut self, linger: Duration) {
        if self.writes.is_empty() {
            return;
        }
        let (writes, tags) = (Arc::new(mem::take(&mut self.writes)), mem::take(&mut self.tags));
        let appended = self.log.append(writes.clone(), linger);
        let ended = |logged| if logged { Ended::Logged(tags) } else { Ended::NotLogged(writes, tags) };
        self.under_way.push(appended.map(ended).boxed());
        self.record_bytes = 0;
    }

    /// Waits until some commits are durable or have failed, and adds them to `ended`. Cancelling loses nothing.
    pub async fn next(&mut self, ended: &mut Vec<(T, Result<(), Error>)>) {
        while ended.is_empty() {
            let Some(mut first) = self.under_way.next().await.map(Some) else {
                return std::future::pending().await;
            };
            while let Some(next) = first.take().or_else(|| self.under_way.next().now_or_never().flatten()) {
                match next {
                    Ended::Logged(tags) => ended.extend(tags.into_iter().map(|tag| (tag, Ok(())))),
                    Ended::InFolder(tag, outcome) => ended.push((tag, outcome)),
                    Ended::NotLogged(writes, tags) => {
                        writes
                            .iter()
                            .zip(tags)
                            .for_each(|(write, tag)| self.sync_in_folder(&write.buffered, tag));
                    }
                }
            }
        }
    }

    fn sync_in_folder(&self, buffered: &Buffered, tag: T) {
        let (folder, mark) = (buffered.folder.clone(), buffered.mark);
        let timed = self.log.time_folder_sync();
        let synced = async move {
            let _timed = timed;
            folder.clone().sync_to(mark).await?;
            if folder.may_have_dropped(mark) { Err(Error::DiskFull) } else { Ok(()) }
        };
        self.under_way.push(synced.map(|outcome| Ended::InFolder(tag, outcome)).boxed());
    }
}
