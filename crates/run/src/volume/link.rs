//! The task that carries a [`Client`](super::client::Client)'s requests to the owner, whoever that is now.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, poll};
use keelbox_machine::{Machine, Stream};
use keelbox_volume::{
    holder::SessionId,
    protocol::{self, Reply, Request},
};
use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    time::sleep,
};

use super::{
    Lost, Shared,
    client::{Diverged, Outgoing},
    dial::{Connection, Dialer, End, Replies},
};

/// Changes that nothing waits for are sent this often. Longer would coalesce more, but they must be anchored
/// within a second.
const TICK: Duration = Duration::from_millis(250);
/// An idle link asks this often whether the session stands, so that an idle program is ended too.
const HEARTBEAT_TICKS: u32 = 4;
/// A large frame is written in pieces, so that a slow link is seen to make progress.
const PIECE_BYTES: usize = 256 << 10;

pub struct Link {
    shared: Arc<Shared>,
    dialer: Dialer,
    name: String,
    session: SessionId,
}

impl From<Diverged> for End {
    fn from(Diverged: Diverged) -> Self {
        Self::Lost(Lost("the owner's answer does not fit what this session has sent".into()))
    }
}

impl Link {
    /// Anchors a new session in the volume.
    pub async fn open(
        shared: Arc<Shared>,
        mut dialer: Dialer,
        name: &str,
    ) -> Result<(Self, Connection), Lost> {
        let session = std::sync::Mutex::new(SessionId([0; 16]));
        let open = |machine: &Machine, replaces| {
            let mut session = session.lock().expect("nothing panics here");
            *session = SessionId(machine.random());
            Request::Open { name: name.into(), session: *session, replaces }
        };
        let mut replaces = None;
        loop {
            let (mut connection, mut reply) = dialer.connect(|machine| open(machine, replaces)).await?;
            let end = loop {
                let Reply::HeldBy(current) = reply else {
                    let session = *session.lock().expect("nothing panics here");
                    let mut link = Self { shared, dialer, name: name.into(), session };
                    link.dialer.never_give_up();
                    link.bind(&reply).or_else(|end| link.dialer.note_end(end).map(drop))?;
                    return Ok((link, connection));
                };
                replaces = current;
                // The request may evict that session whenever it arrives, so we must not say that we have taken nothing.
                if replaces.is_some() {
                    dialer.never_give_up();
                }
                let request = open(&dialer.machine, replaces);
                match tokio::time::timeout(dialer.patience(), connection.ask(&request)).await {
                    Ok(Ok(next)) => reply = next,
                    Ok(Err(end)) => break end,
                    Err(_) => break End::Silent,
                }
            };
            dialer.note_end(end)?;
        }
    }

    /// Runs until the volume is lost.
    pub async fn run(mut self, connection: Connection) {
        let Err(lost) = self.keep(connection).await;
        self.shared.lose(lost);
    }

    async fn keep(&mut self, mut connection: Connection) -> Result<Infallible, Lost> {
        let mut bound = Ok(());
        loop {
            let end = match bound {
                Ok(()) => self.converse(connection).await,
                Err(end) => end,
            };
            self.shared.state.lock().store.client.disconnected();
            let why = self.dialer.note_end(end)?;
            tracing::debug!("connecting again: {why}");
            // An owner that keeps turning writes away must not be asked in a tight loop.
            sleep(self.dialer.machine.jitter(TICK / 10)).await;
            let reply;
            let resume = |_: &Machine| Request::Resume { name: self.name.clone(), session: self.session };
            (connection, reply) = self.dialer.connect(resume).await?;
            bound = self.bind(&reply);
        }
    }

    fn bind(&self, reply: &Reply) -> Result<(), End> {
        let &Reply::Anchored { applied, room_bytes } = reply else { return Err(Diverged.into()) };
        let mut state = self.shared.state.lock();
        let batches = state.store.client.connected(applied)?;
        state.store.handle_anchored(&batches, room_bytes);
        self.shared.note_room(&mut state);
        Ok(())
    }

    async fn converse(&mut self, Connection { replies, requests }: Connection) -> End {
        let (shared, silent_ticks) = (&*self.shared, AtomicU32::new(0));
        let Err(end) = tokio::select! {
            biased;
            end = receive(shared, replies, &silent_ticks) => end,
            end = send(shared, requests, &silent_ticks) => end,
            end = watch(shared, &mut self.dialer, &silent_ticks) => end,
        };
        end
    }
}

async fn receive(shared: &Shared, mut replies: Replies, silent_ticks: &AtomicU32) -> Result<Infallible, End> {
    loop {
        let reply = replies.next().await?;
        silent_ticks.store(0, Relaxed);
        let mut state = shared.state.lock();
        match reply {
            Reply::Anchored { room_bytes, .. } => {
                let batches = state.store.client.handle_anchored()?;
                state.store.handle_anchored(&batches, room_bytes);
                shared.note_room(&mut state);
                state.pass_barriers();
                // Before the batches are freed.
                drop(state);
                shared.has_answered.notify_waiters();
            }
            Reply::Fetched { id, fetched } => state.store.handle_fetched(id, fetched)?,
            _ => return Err(Diverged.into()),
        }
    }
}

async fn send(
    shared: &Shared,
    mut out: WriteHalf<Stream>,
    silent_ticks: &AtomicU32,
) -> Result<Infallible, End> {
    loop {
        let Some(request) = next_request(shared) else {
            out.flush().await?;
            shared.has_news.notified().await;
            continue;
        };
        for piece in protocol::encode(&request).chunks(PIECE_BYTES) {
            let mut write = pin!(out.write_all(piece));
            match poll!(&mut write) {
                std::task::Poll::Ready(written) => written?,
                // Only a write that had to wait shows that the other side is reading.
                std::task::Poll::Pending => write.await.map(|()| silent_ticks.store(0, Relaxed))?,
            }
        }
    }
}

fn next_request(shared: &Shared) -> Option<Request> {
    let (number, batch) = match shared.state.lock().store.client.poll_send()? {
        Outgoing::Change { number, change } => (number, change.clone()),
        Outgoing::Confirm { number } => return Some(Request::Confirm { number }),
        Outgoing::Fetch { id, needs, fetch } => {
            return Some(Request::Fetch { id, needs, fetch: fetch.fetch.clone() });
        }
    };
    // It copies bytes, so the lock is not held.
    Some(Request::Change { number, change: batch.into_change() })
}

/// Seals and asks on a timer, and gives up on an owner that is silent. It counts ticks, so that a pause of this
/// process does not look like silence.
async fn watch(shared: &Shared, dialer: &mut Dialer, silent_ticks: &AtomicU32) -> Result<Infallible, End> {
    let mut idle_ticks = 0;
    loop {
        let (answered, waited) = (shared.has_answered.notified(), TICK * silent_ticks.load(Relaxed));
        sleep(TICK).await;
        if answered.now_or_never().is_some() {
            dialer.note_answer(waited);
        }
        let client = &mut shared.state.lock().store.client;
        if !client.is_waiting() {
            idle_ticks += 1;
            silent_ticks.store(0, Relaxed);
        } else if TICK * silent_ticks.fetch_add(1, Relaxed) >= dialer.patience() {
            return Err(End::Silent);
        }
        client.seal();
        if idle_ticks >= HEARTBEAT_TICKS {
            idle_ticks = 0;
            client.barrier();
        }
        shared.has_news.notify_one();
    }
}
