//! One link for each pair of processes, which carries commits and their answers both ways, in the same messages.
//!
//! A process that wants a link always dials, since only that shows which process is at an address: a clone has the same
//! name, and may claim the same address. If the two turn out to have a link already, the new one is dropped before it
//! has carried anything. A pair that fails to agree keeps two links, which costs only packets.

mod link;
mod outbox;
mod window;

use std::{io, sync::Arc, time::Duration};

use keelbox_chain::{HostName, RunId};
use keelbox_wire::{Link, Receiver};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) use self::link::{InUse, PairLink};
use crate::{
    hold::Holder,
    protocol::{Frame, LinkId},
};

const HELLO_DEADLINE: Duration = Duration::from_secs(2);

pub(crate) struct Pairs {
    holder: Arc<Holder>,
    links: Mutex<Vec<Arc<PairLink>>>,
}

/// Takes a link out of the table and ends it, however its task stops.
struct Listed(Arc<Pairs>, Arc<PairLink>);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.links.lock().retain(|link| !Arc::ptr_eq(link, &self.1));
        self.1.end();
    }
}

impl Listed {
    async fn run(self, receiver: Receiver<Frame>) {
        let Self(pairs, link) = &self;
        let error = link.converse(pairs.holder.clone(), receiver).await;
        if link.owner.lock().strong_count() > 0 {
            tracing::warn!(mirror = %link.host, %error, "the link to a mirror broke");
        } else {
            tracing::debug!(host = %link.host, %error, "a link to a host closed");
        }
    }
}

impl Pairs {
    pub fn new(holder: &Arc<Holder>) -> Arc<Self> {
        Arc::new(Self { holder: holder.clone(), links: Mutex::default() })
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
        let link = PairLink::new(id, host.clone(), run, true, sender);
        links.push(link.clone());
        let in_use = link.begin_use();
        drop(links);
        me.spawn(Listed(self.clone(), link).run(receiver));
        Ok(in_use)
    }

    /// Serves a link that `host` has dialled.
    pub async fn accept(self: Arc<Self>, host: HostName, link: Link) {
        let (sender, mut receiver) = link.split();
        let Ok((run, id)) = hello(&mut receiver).await else { return };
        let link = PairLink::new(id, host, run, false, sender);
        {
            let mut links = self.links.lock();
            let in_use = links.iter().find(|it| it.host == link.host && it.run == run && it.is_in_use());
            let proposed = in_use.map_or(id, |it| it.id);
            link.outbox.send_soon(Frame::Hello { run: self.holder.host.me.run, link: proposed });
            links.push(link.clone());
        }
        Listed(self, link).run(receiver).await;
    }
}

async fn hello(receiver: &mut Receiver<Frame>) -> io::Result<(RunId, LinkId)> {
    match timeout(HELLO_DEADLINE, receiver.recv()).await?? {
        Frame::Hello { run, link } => Ok((run, link)),
        _ => Err(io::Error::other("it has not said hello")),
    }
}
