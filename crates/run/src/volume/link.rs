//! The task that carries a [`Client`](super::client::Client)'s requests to the owner, whoever that is now.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, poll};
use keelbox_machine::{Machine, Stream, level::Level};
use keelbox_resp::Bearings;
use keelbox_volume::{
    holder::SessionId,
    lane::Piece,
    protocol::{self, Failure, PEER_PATIENCE, Reply, Request, Room},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    time::{sleep, timeout},
};

use super::{
    Lost, Shared, State, Terms,
    client::{Diverged, Outgoing},
    dial::{Connection, Dialer, End, Replies},
};
use crate::search::{Found, Search};

/// Changes that nothing waits for are sent this often. Longer would coalesce more, but they must be anchored
/// within a second.
const TICK: Duration = Duration::from_millis(250);
/// An idle link asks this often whether the session stands, so that an idle program is ended too.
const HEARTBEAT_TICKS: u32 = 4;
/// After so many ticks with no answer, a mirror may be taking over.
const DOUBTFUL_TICKS: u32 = 2;
/// A large frame is written in pieces, so that a slow link is seen to make progress.
const PIECE_BYTES: usize = 256 << 10;

pub struct Link {
    shared: Arc<Shared>,
    dialer: Dialer,
    terms: Terms,
    pub session: SessionId,
    /// The session that it has taken the volume from, until an owner has been told.
    replaces: Option<SessionId>,
    pub has_evicted_a_run: bool,
    /// With a read-only credential, the state of the volume that it reads.
    looks_at: Option<SessionId>,
}

impl From<Diverged> for End {
    fn from(Diverged: Diverged) -> Self {
        Self::Lost(Lost("the owner's answer does not fit what this session has sent".into()))
    }
}

impl Link {
    /// Anchors a new session in the volume, if there is one.
    pub async fn open(
        shared: Arc<Shared>,
        mut dialer: Dialer,
        terms: Terms,
    ) -> Result<(Self, Connection), Lost> {
        dialer.goes_straight = !terms.is_indirect;
        if terms.succeeds.is_some() {
            dialer.never_give_up();
        }
        let mut link = Self {
            shared,
            dialer,
            session: SessionId([0; 16]),
            replaces: terms.succeeds,
            has_evicted_a_run: false,
            looks_at: None,
            terms,
        };
        let connection = match link.terms.volume.clone() {
            Some(name) => link.take_over(&name).await?,
            None => {
                link.session = SessionId(link.dialer.machine.random());
                link.connect().await?
            }
        };
        if link.dialer.is_read_only == Some(true) && link.terms.has_peers {
            return Err(Lost(
                "a read-only credential can neither --link nor --serve, since another run could write for it"
                    .into(),
            ));
        }
        link.dialer.never_give_up();
        Ok((link, connection))
    }

    async fn take_over(&mut self, name: &str) -> Result<Connection, Lost> {
        let tried = Mutex::new(Vec::from_iter(self.terms.succeeds));
        let open = |machine: &Machine, replaces| {
            let session = SessionId(machine.random());
            tried.lock().push(session);
            Request::Open { name: name.into(), session, replaces }
        };
        if self.terms.must_exist {
            // Only an attempt that replaces no session can make a volume. This one learns of the true session.
            self.replaces.get_or_insert_with(|| SessionId(self.dialer.machine.random()));
        }
        loop {
            let replaces = self.replaces;
            let (mut connection, mut reply) = self.dialer.connect(|machine| open(machine, replaces)).await?;
            let end = loop {
                let Reply::HeldBy { session: current, is_connected } = reply else {
                    self.session = *tried.lock().last().expect("one has been opened");
                    self.dialer.never_give_up();
                    return match self.prepare(&mut connection, &reply).await {
                        Ok(()) => Ok(connection),
                        Err(end) => self.connect_after(end).await,
                    };
                };
                if self.dialer.is_read_only == Some(true) {
                    return self.look_at(current).await;
                }
                if self.terms.succeeds.is_some() && !current.is_some_and(|it| tried.lock().contains(&it)) {
                    return Err(if current.is_some() { Failure::TakenOver } else { Failure::Deleted }.into());
                }
                if self.terms.must_exist && current.is_none() {
                    return Err(Lost(
                        "there is no such volume; `keelbox volume list` names the tenant's".into(),
                    ));
                }
                self.has_evicted_a_run |=
                    is_connected && current.is_some_and(|it| !tried.lock().contains(&it));
                self.replaces = current;
                // The request may evict that session whenever it arrives, so we must not say that we have taken nothing.
                if current.is_some() {
                    self.dialer.never_give_up();
                }
                let request = open(&self.dialer.machine, current);
                match self.ask(&mut connection, &request).await {
                    Ok(next) => reply = next,
                    Err(end) => break end,
                }
            };
            self.dialer.note_end(end)?;
        }
    }

    async fn look_at(&mut self, state: Option<SessionId>) -> Result<Connection, Lost> {
        let missing = || Lost("there is no such volume, and a read-only credential cannot make one".into());
        (self.looks_at, self.replaces) = (Some(state.ok_or_else(missing)?), None);
        self.session = SessionId(self.dialer.machine.random());
        self.shared.state.lock().store.is_read_only = true;
        self.connect().await
    }

    async fn ask(&mut self, connection: &mut Connection, request: &Request) -> Result<Reply, End> {
        timeout(self.dialer.patience(), connection.ask(request)).await.unwrap_or(Err(End::Silent))
    }

    /// Runs until the volume is lost.
    pub async fn run(mut self, connection: Connection) {
        let Err(lost) = self.keep(connection).await;
        self.shared.lose(lost);
    }

    async fn keep(&mut self, mut connection: Connection) -> Result<Infallible, Lost> {
        loop {
            let end = self.converse(connection).await;
            connection = self.connect_after(end).await?;
        }
    }

    async fn connect_after(&mut self, end: End) -> Result<Connection, Lost> {
        self.note_end(end).await?;
        self.connect().await
    }

    async fn note_end(&mut self, end: End) -> Result<(), Lost> {
        {
            let state = &mut *self.shared.state.lock();
            state.store.client.disconnected();
            state.exchange.detached(Piece::End);
        }
        let why = self.dialer.note_end(end)?;
        tracing::debug!("connecting again: {why}");
        // An owner that keeps turning writes away must not be asked in a tight loop.
        sleep(self.dialer.machine.jitter(TICK / 10)).await;
        Ok(())
    }

    /// A connection for the session that has been opened.
    async fn connect(&mut self) -> Result<Connection, Lost> {
        loop {
            let request = match self.terms.volume.clone() {
                Some(name) => Request::Resume { name, session: self.looks_at.unwrap_or(self.session) },
                None => self.attach(),
            };
            let (mut connection, reply) = self.dialer.connect(|_| request.clone()).await?;
            match self.prepare(&mut connection, &reply).await {
                Ok(()) => return Ok(connection),
                Err(end) => self.note_end(end).await?,
            }
        }
    }

    /// Takes a connection's first reply. No change may be sent until the owner has accepted all that it rests on.
    async fn prepare(&mut self, connection: &mut Connection, reply: &Reply) -> Result<(), End> {
        let attached = if self.terms.volume.is_none() {
            self.bind(&Reply::Anchored { applied: 0, room_bytes: 0 })?;
            reply.clone()
        } else {
            self.bind(reply)?;
            if !self.terms.is_early {
                return Ok(());
            }
            self.ask(connection, &self.attach()).await?
        };
        let Reply::Attached(generation) = attached else { return Err(Diverged.into()) };
        self.replaces = None;
        self.shared.state.lock().exchange.attached(generation);
        self.shared.has_company.notify_waiters();
        Ok(())
    }

    fn attach(&self) -> Request {
        let state = self.shared.state.lock();
        let position = state.exchange.position(&state.store.client);
        Request::Attach { run: self.session, position, replaces: self.replaces }
    }

    fn bind(&self, reply: &Reply) -> Result<(), End> {
        let (applied, room) = reply.as_anchored().ok_or(Diverged)?;
        let mut state = self.shared.state.lock();
        // A first reply cannot say.
        let room = Room { is_shared: state.store.room.is_shared, ..room };
        let batches = state.store.client.connected(applied)?;
        state.store.handle_anchored(&batches, room);
        state.store.bytes_per_second = None;
        state.store.may_ask_more = self.dialer.machine.levels.allow(Level::TEN);
        self.shared.note_room(&mut state);
        Ok(())
    }

    async fn converse(&mut self, Connection { replies, requests }: Connection) -> End {
        let (shared, silent_ticks) = (&*self.shared, AtomicU32::new(0));
        let (search, owner) = (self.dialer.search.clone(), self.dialer.owner.clone());
        let (trouble, takes_signs) =
            (self.dialer.trouble.clone(), self.dialer.machine.levels.allow(Level::TEN));
        let Err(end) = tokio::select! {
            biased;
            end = receive(shared, replies, &silent_ticks, &trouble) => end,
            end = send(shared, requests, takes_signs, &silent_ticks) => end,
            end = watch(shared, &mut self.dialer, &silent_ticks) => end,
            found = scout(&search, owner, &silent_ticks) => {
                self.dialer.found = Some(found);
                Err(End::Retry("another host has taken the tenant over".into()))
            }
        };
        end
    }
}

async fn receive(
    shared: &Shared,
    mut replies: Replies,
    silent_ticks: &AtomicU32,
    trouble: &Mutex<Option<String>>,
) -> Result<Infallible, End> {
    loop {
        let reply = replies.next().await?;
        silent_ticks.store(0, Relaxed);
        let mut state = shared.state.lock();
        let barriers = state.store.client.barriers_made();
        match (reply.as_anchored(), reply) {
            (Some((_, room)), _) => {
                let batches = state.store.client.handle_anchored()?;
                state.store.handle_anchored(&batches, room);
                shared.note_room(&mut state);
                state.pass_barriers();
                let State { exchange, store, .. } = &mut *state;
                exchange.seek_cover(&mut store.client);
                if store.client.barriers_made() > barriers || store.bytes_per_second.is_some() {
                    shared.has_news.notify_one();
                }
                // Before the batches are freed.
                drop(state);
                shared.has_answered.notify_waiters();
            }
            (_, Reply::Slowed) => *trouble.lock() = Some("the tenant is over its limits".into()),
            (_, Reply::Limited(limit)) => state.store.bytes_per_second = limit,
            (_, Reply::Fetched { id, fetched }) => state.store.handle_fetched(id, fetched)?,
            (_, early) => {
                let is_from_peer = matches!(early, Reply::Packet { .. });
                let State { exchange, store, .. } = &mut *state;
                exchange.handle(early, &mut store.client)?;
                let has_news = is_from_peer || store.client.barriers_made() > barriers;
                drop(state);
                if has_news {
                    shared.has_news.notify_one();
                    shared.has_company.notify_waiters();
                }
            }
        }
    }
}

async fn send(
    shared: &Shared,
    mut out: WriteHalf<Stream>,
    takes_signs: bool,
    silent_ticks: &AtomicU32,
) -> Result<Infallible, End> {
    out.write_all(&protocol::encode(&Request::OfferRewrites)).await?;
    if takes_signs {
        out.write_all(&protocol::encode(&Request::TakesSigns)).await?;
    }
    let bytes = shared.state.lock().store.claimed_bytes();
    if takes_signs && bytes > 0 {
        out.write_all(&protocol::encode(&Request::Holds { bytes })).await?;
    }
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
    let mut state = shared.state.lock();
    let State { exchange, store, .. } = &mut *state;
    if let Some(bytes) = store.take_report() {
        return Some(Request::Holds { bytes });
    }
    // Here a request that times out can still be taken back, and refused. Nothing may pass it.
    if store.is_slowed() && exchange.would_queue(&store.client) {
        return None;
    }
    if let Some(request) = exchange.poll_send(&store.client) {
        return Some(request);
    }
    let (number, batch) = match store.client.poll_send()? {
        Outgoing::Change { number, change } => (number, change.clone()),
        Outgoing::Confirm { number } => return Some(Request::Confirm { number }),
        Outgoing::Fetch { id, needs, fetch } => {
            return Some(Request::Fetch { id, needs, fetch: fetch.fetch.clone() });
        }
    };
    // It copies bytes, so the lock is not held.
    drop(state);
    Some(Request::Change { number, change: batch.into_change() })
}

/// Returns a connection to the successor of an `owner` that has fallen silent. A relay would notice that by itself.
async fn scout(search: &Search, owner: Option<Bearings>, silent_ticks: &AtomicU32) -> Found {
    let Some(owner) = owner.filter(|owner| !owner.is_relayed) else { return pending().await };
    let until_silent = async |is_silent: bool| {
        while (silent_ticks.load(Relaxed) >= DOUBTFUL_TICKS) != is_silent {
            sleep(TICK / 2).await;
        }
    };
    loop {
        until_silent(true).await;
        tokio::select! {
            biased;
            () = until_silent(false) => {}
            Ok(found) = search.by_any_host(|_, _| Ok::<_, Infallible>(())) => {
                if found.owner.process != owner.process {
                    return found;
                }
                drop(found);
                sleep(TICK * DOUBTFUL_TICKS).await;
            }
        }
    }
}

/// Seals and asks on a timer, and gives up on an owner that is silent. It counts ticks, so that a pause of this
/// process does not look like silence.
async fn watch(shared: &Shared, dialer: &mut Dialer, silent_ticks: &AtomicU32) -> Result<Infallible, End> {
    let (mut idle_ticks, mut ticks) = (0, 0_u32);
    loop {
        let (answered, waited) = (shared.has_answered.notified(), TICK * silent_ticks.load(Relaxed));
        sleep(TICK).await;
        if answered.now_or_never().is_some() {
            dialer.note_answer(waited);
        }
        let State { exchange, store, .. } = &mut *shared.state.lock();
        let client = &mut store.client;
        ticks = ticks.wrapping_add(1);
        if ticks % HEARTBEAT_TICKS == 0 && exchange.is_attached() {
            exchange.peers.tick(PEER_PATIENCE.div_duration_f32(TICK * HEARTBEAT_TICKS) as u32);
        }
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
