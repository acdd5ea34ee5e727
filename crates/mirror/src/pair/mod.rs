//! One link for each pair of processes, which carries commits, answers and heartbeats both ways, in the same messages.
//!
//! A process that wants a link always dials, since only that shows which process is at an address: a clone has the same
//! name, and may claim the same address. If the two turn out to have a link already, the new one is dropped before it
//! has carried anything. A pair that fails to agree keeps two links, which costs only packets.

mod heartbeats;
mod link;
mod outbox;

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_chain::{HostName, RunId};
use keelbox_wire::{Link, Receiver, Sender};
use parking_lot::Mutex;
use tokio::time::timeout;

pub use self::heartbeats::Heartbeats;
pub(crate) use self::link::{InUse, PairLink};
use self::outbox::Outbox;
use crate::{
    hold::Holder,
    protocol::{Frame, LinkId},
};

const HELLO_DEADLINE: Duration = Duration::from_secs(2);

pub(crate) struct Pairs {
    holder: Arc<Holder>,
    links: Mutex<Vec<Arc<PairLink>>>,
    /// This process's latest heartbeat, with which a new link starts.
    news: Mutex<Option<Bytes>>,
}

/// Takes a link out of the table and ends it, however its task stops.
struct Listed(Arc<Pairs>, Arc<PairLink>);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.links.lock().retain(|link| !Arc::ptr_eq(link, &self.1));
        self.0.holder.host.metrics.links.dec();
        self.1.end();
    }
}

impl Listed {
    fn new(pairs: Arc<Pairs>, link: Arc<PairLink>) -> Self {
        pairs.holder.host.metrics.links.inc();
        Self(pairs, link)
    }

    async fn run(self, receiver: Receiver<Frame>) {
        let Self(pairs, link) = &self;
        let news = pairs.news.lock().clone();
        link.beat(&pairs.holder.host, news);
        let error = link.converse(&pairs.holder, receiver).await;
        if link.owner.lock().strong_count() > 0 {
            tracing::warn!(mirror = %link.host, %error, "the link to a mirror broke");
        } else {
            tracing::debug!(host = %link.host, %error, "a link to a host closed");
        }
    }
}

impl Pairs {
    pub fn new(holder: &Arc<Holder>) -> Arc<Self> {
        Arc::new(Self { holder: holder.clone(), links: Mutex::default(), news: Mutex::default() })
    }

    /// The link to the process of `host` that listens at `address`.
    pub async fn connect(self: &Arc<Self>, host: &HostName, address: &str) -> io::Result<InUse> {
        let me = &self.holder.host;
        let (mut sender, mut receiver) = me.directory.dial(host, address).await?.split();
        let id = LinkId(me.machine.random());
        sender.send(&Frame::Hello { run: me.me.run, link: id }).await?;
        let (run, theirs) = hello(&mut receiver).await?;
        let mut links = self.links.lock();
        let known = || links.iter().filter(|link| link.host == *host && link.run == run && !link.has_ended());
        let in_use = known().find(|link| link.is_in_use()).or_else(|| known().find(|link| link.id == theirs));
        // Two that dial each other at once both take the link that the lesser name dialled.
        let crossed = || known().rfind(|link| !link.is_dialled_here && theirs == id && *host < me.me.host);
        if let Some(link) = in_use.or_else(crossed) {
            return Ok(link.begin_use());
        }
        let link = PairLink::new(id, host.clone(), run, true, self.outbox(sender));
        links.push(link.clone());
        let in_use = link.begin_use();
        drop(links);
        me.spawn(keelbox_machine::in_crew(Listed::new(self.clone(), link).run(receiver)));
        Ok(in_use)
    }

    /// Serves a link that `host` has dialled.
    pub async fn accept(self: Arc<Self>, host: HostName, link: Link) {
        let (sender, mut receiver) = link.split();
        let Ok((run, id)) = hello(&mut receiver).await else { return };
        let link = PairLink::new(id, host, run, false, self.outbox(sender));
        {
            let mut links = self.links.lock();
            let in_use = links.iter().find(|it| it.host == link.host && it.run == run && it.is_in_use());
            let proposed = in_use.map_or(id, |it| it.id);
            link.outbox.send_soon(Frame::Hello { run: self.holder.host.me.run, link: proposed });
            links.push(link.clone());
        }
        keelbox_machine::in_crew(Listed::new(self, link).run(receiver)).await;
    }

    /// Sends the commits that are queued, in one message for each link. A mirror may `linger` before it syncs them.
    pub fn send_commits(&self, linger: Duration) {
        let links = self.links.lock().clone();
        links.iter().for_each(|link| link.outbox.send_batch(linger));
    }

    pub fn has_heard_any_within(&self, span: Duration) -> bool {
        self.links.lock().iter().any(|link| link.last_heard().elapsed() < span)
    }

    /// Sends a heartbeat on every link.
    pub fn beat(&self, news: Bytes) {
        *self.news.lock() = Some(news.clone());
        let links = self.links.lock().clone();
        links.iter().for_each(|link| link.beat(&self.holder.host, Some(news.clone())));
    }

    fn outbox(&self, sender: Sender<Frame>) -> Outbox {
        Outbox::new(sender, self.holder.host.metrics.messages.clone())
    }
}

async fn hello(receiver: &mut Receiver<Frame>) -> io::Result<(RunId, LinkId)> {
    match timeout(HELLO_DEADLINE, receiver.recv()).await?? {
        Frame::Hello { run, link } => Ok((run, link)),
        _ => Err(io::Error::other("it has not said hello")),
    }
}
