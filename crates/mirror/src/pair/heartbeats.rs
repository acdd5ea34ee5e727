//! One neighbour's heartbeats, as they come on the link to it.

use std::io;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::InUse;

/// Keeps the link open until it is dropped.
pub struct Heartbeats {
    link: InUse,
    news: watch::Receiver<Option<Bytes>>,
}

impl Heartbeats {
    pub(crate) fn new(link: InUse) -> Self {
        let mut news = link.news();
        // A link is closed soon after it falls silent, and the neighbour has just answered a dial.
        news.mark_changed();
        Self { link, news }
    }

    /// The next heartbeat. An error means that the link has ended, which alone says nothing of the neighbour's port.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.next_extended::<T, ()>().await.map(|(heartbeat, _)| heartbeat)
    }

    /// The same, with what a later level has put behind it.
    pub async fn next_extended<T: DeserializeOwned, U: DeserializeOwned>(
        &mut self,
    ) -> io::Result<(T, Option<U>)> {
        loop {
            tokio::select! {
                biased;
                () = self.link.ended() => return Err(io::Error::other("the link has ended")),
                _ = self.news.changed() => {}
            }
            if let Some(news) = &*self.news.borrow_and_update() {
                let (heartbeat, rest) = postcard::take_from_bytes(news).map_err(io::Error::other)?;
                return Ok((heartbeat, postcard::from_bytes(rest).ok()));
            }
        }
    }
}
