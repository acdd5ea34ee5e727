//! Drives one client's [`Conversation`]: its socket, its [`Route`], its timer and its charge. It decides nothing else.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::{BoxFuture, OptionFuture, join};
use keelbox_chain::Owner;
use keelbox_enclave::{
    Charge, Client, Connected, Error, Front, Shed, Strain, Vigil, claim_overdue_turn, pause,
};
use keelbox_machine::{Rare, Stream};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::{Instant, timeout, timeout_at},
};
use tokio_util::{sync::WaitForCancellationFutureOwned, task::task_tracker::TaskTrackerToken};

use crate::{
    Server,
    clock::{Alarm, Clock},
    conversation::{CHUNK_BYTES, Conversation, Credentials, Outcome, Surroundings},
    room,
    route::Route,
    runner::{Means, pacing::is_overloaded_for},
    search::{search, tenant_name},
    tunnel,
};

/// What an idle tunnel holds at this end. Bytes on their way through are charged as they come.
const TUNNEL_BYTES: usize = 8 << 10;
/// See [`Connection::receive_all`].
const REFUSING_READS: usize = 8;
/// How long a closing connection goes on reading, since unread input would reset it and destroy the last replies.
pub const LINGER: Duration = Duration::from_secs(2);

struct Connection {
    server: Arc<Server>,
    client: Client,
    stream: Stream,
    is_unflushed: bool,
    vigil: Vigil,
    alarm: Alarm,
    conversation: Conversation,
    /// With the charge for its tunnel.
    route: Option<(Route, Charge)>,
    search: Option<BoxFuture<'static, Result<(Route, Charge), Error>>>,
    /// Where the last route led.
    lost: Option<Owner>,
    /// Whom that has named to take its place.
    heir: Option<keelbox_chain::Head>,
    bound: Option<Bound>,
}

/// What a connection has once it has logged in.
struct Bound {
    /// For all that it holds beyond what every connection may.
    charge: Charge,
    /// Kept from when a large request or transaction first has to be waited for until it has come.
    shed: Option<Shed>,
    stopping: Option<Rare<WaitForCancellationFutureOwned>>,
    /// A host that is stopping waits for the connection to end.
    _claim: TaskTrackerToken,
    _connected: Connected,
}

/// Serves a client for as long as it stays.
pub async fn serve(server: Arc<Server>, stream: Stream, client: Client) {
    let mut connection = Box::new(Connection {
        vigil: server.enclave.env().pulse().vigil(client.began()),
        conversation: Conversation::new(client.number(), client.began(), Instant::now())
            .within(&server.enclave.machine().levels),
        server,
        client,
        stream,
        is_unflushed: false,
        alarm: Alarm::default(),
        route: None,
        search: None,
        lost: None,
        heir: None,
        bound: None,
    });
    let outcome = loop {
        match poll_fn(|context| connection.turn(context)).await.transpose() {
            Some(outcome) => break outcome.ok(),
            None => pause().await,
        }
    };
    Box::pin(connection.finish(outcome)).await;
}

impl Connection {
    /// Does a little of all that can be done. Ready with `None` if there may be more.
    fn turn(&mut self, context: &mut Context) -> Poll<io::Result<Option<Outcome>>> {
        let (mut clock, was_stranger) = (Clock::at(Instant::now()), self.bound.is_none());
        let charge = self.bound.as_ref().map(|bound| &bound.charge);
        let mut has_moved = self.conversation.begin_turn(Surroundings {
            now: clock.now,
            has_room: charge.is_some_and(Charge::is_within_share),
            has_room_to_spare: self.conversation.is_stuck() && charge.is_some_and(room::has_room_to_spare),
        });
        if is_overloaded_for(self.conversation.is_eager()) && !was_stranger {
            self.conversation.note_strain(Strain::Crowd);
        }
        has_moved |= self.receive_all(context) | self.seek(context) | self.exchange(context, &mut clock);
        has_moved |= self.conversation.judge(self.client.received_bytes()) | self.send(context)?;
        has_moved |= self.account(context);
        self.conversation.report(&self.server.enclave.env().fronts);
        if let Some(outcome) = self.conversation.outcome().filter(|_| !self.is_unflushed) {
            return Poll::Ready(Ok(Some(outcome)));
        }
        let alarm = clock.next.into_iter().chain(self.conversation.next_turn()).min();
        claim_overdue_turn(alarm, self.conversation.is_urgent());
        if was_stranger && self.bound.is_some() {
            // The requests that follow take the tenant's time.
            context.waker().wake_by_ref();
        } else if has_moved {
            return Poll::Ready(Ok(None));
        }
        self.alarm.set(alarm, context);
        Poll::Pending
    }

    /// A backlog that is being refused is read several times in a turn, so that its refusals share a write. A blocking command that has waited
    /// is read past, to the close that may follow it.
    fn receive_all(&mut self, context: &mut Context) -> bool {
        let has_come = self.receive(context);
        for _ in 1..REFUSING_READS {
            let reads_on = || self.conversation.is_refusing() || self.conversation.has_stale_attempt();
            if !(has_come && reads_on() && self.receive(context)) {
                break;
            }
        }
        has_come
    }

    /// Reads through the stack, so that no buffer is kept. Says whether anything came.
    fn receive(&mut self, context: &mut Context) -> bool {
        let is_backed_up = self.route.as_ref().is_some_and(|(route, _)| route.is_backed_up());
        let count @ 1.. = self.conversation.readable_bytes(is_backed_up) else { return false };
        let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES];
        let mut buffer = ReadBuf::uninit(&mut buffer[..count]);
        match Pin::new(&mut self.stream).poll_read(context, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.conversation.note_input(
                    buffer.filled(),
                    self.vigil.earliest_arrival(),
                    self.vigil.woke(),
                );
            }
            Poll::Ready(_) => self.conversation.note_end_of_input(),
            Poll::Pending => {
                if self.vigil.note_silence(context) {
                    self.conversation.note_silence();
                }
                return false;
            }
        }
        true
    }

    /// Says whether a search has ended.
    fn seek(&mut self, context: &mut Context) -> bool {
        if let Some(credentials) = self.conversation.next_search() {
            self.search = Some(self.find(credentials));
        }
        let Some(Poll::Ready(found)) = self.search.as_mut().map(|search| search.as_mut().poll(context))
        else {
            return false;
        };
        self.search = None;
        if self.conversation.note_search(found.as_ref().map(drop).map_err(Error::clone))
            && let Ok((route, charge)) = found
        {
            let env = self.server.enclave.env();
            self.bound.get_or_insert_with(|| Bound {
                charge: charge.share().empty_charge(),
                shed: None,
                stopping: Some(Rare::new(Box::pin(env.dismissal().cancelled_owned()))),
                _claim: env.relayed_clients.token(),
                _connected: env.fronts.connect(Front::Records),
            });
            (self.route, self.lost) = (Some((route, charge)), None);
        }
        true
    }

    /// Finds a route, and has the tenant pay for the connection. Only a stranger is turned away for want of room.
    fn find(&mut self, credentials: Credentials) -> BoxFuture<'static, Result<(Route, Charge), Error>> {
        let (server, client, stale) = (self.server.clone(), self.client.clone(), self.lost.clone());
        let heir = self.heir.take().filter(|_| self.conversation.is_search_unseen());
        let (is_stranger, number) = (self.bound.is_none(), self.route.is_none().then(|| client.number()));
        Box::pin(async move {
            let name = tenant_name(&credentials.0);
            let route = search(&server, number, credentials, stale, heir).await;
            if is_stranger
                && matches!(route, Err(Error::WrongSecret | Error::NoSuchTenant | Error::Suspended))
            {
                client.delay_refusal().await;
            }
            let (route, share) = (route?, server.enclave.share(&name?));
            let bytes = if matches!(route, Route::Away(_)) { TUNNEL_BYTES } else { 0 };
            let mut charge = share.connection_charge(if is_stranger { bytes } else { 0 })?;
            charge.force(bytes);
            client.admit(&share)?;
            Ok((route, charge))
        })
    }

    fn exchange(&mut self, context: &mut Context, clock: &mut Clock) -> bool {
        let Self { server, conversation, bound: Some(Bound { charge, stopping, .. }), .. } = self else {
            return false;
        };
        // A host that stops ends its own tenants' sessions.
        if !matches!(self.route, Some((Route::Here(_), _)))
            && stopping.take_if(|stopping| stopping.poll(context).is_ready()).is_some()
        {
            conversation.see_off();
        }
        let Some((route, _)) = &mut self.route else { return false };
        let (unsent_bytes, is_out_of_touch) = (conversation.unread_bytes(), conversation.is_forsaken());
        let means = Means { clock, charge, unsent_bytes, is_out_of_touch };
        route.exchange(context, conversation, || server.enclave.env().pulse().woke(), means).unwrap_or_else(
            |ending| {
                (self.lost, self.heir) = match self.route.take() {
                    Some((Route::Away(link), _)) => {
                        *self.conversation.bill() += link.unbilled();
                        (link.owner, link.heir)
                    }
                    Some((Route::Here(runner), _)) => (Some(self.server.enclave.me().clone()), runner.heir()),
                    None => (None, None),
                };
                self.conversation.lose_owner(ending);
                true
            },
        )
    }

    /// Writes to the client, and says whether anything has happened.
    fn send(&mut self, context: &mut Context) -> io::Result<bool> {
        let may_be_cut_off = self.conversation.may_be_cut_off();
        let output = self.conversation.output();
        if output.is_empty() && !self.is_unflushed {
            return Ok(false);
        }
        // Only for these writes, since the connection may go on as a volume's.
        self.client.allow_shedding(may_be_cut_off);
        let mut sent = Poll::Ready(());
        if !output.is_empty() {
            sent = Pin::new(&mut self.stream)
                .poll_write(context, output)?
                .map(|count| self.conversation.note_written(count));
            self.is_unflushed = true;
        }
        if sent.is_ready() && self.conversation.output().is_empty() {
            sent = Pin::new(&mut self.stream).poll_flush(context)?.map(|()| self.conversation.note_flushed());
            self.is_unflushed = sent.is_pending();
        }
        self.client.allow_shedding(false);
        if sent.is_ready() {
            Ok(true)
        } else {
            self.conversation.note_full().ok_or(io::ErrorKind::TimedOut.into())
        }
    }

    /// Charges what the connection holds, and has it give up what it has no room for. Says whether it did. What a stranger
    /// sends is charged at the door.
    fn account(&mut self, context: &mut Context) -> bool {
        let Self { conversation, route, bound: Some(Bound { charge, shed, .. }), .. } = self else {
            return false;
        };
        room::charge_connection(
            charge,
            conversation.held_bytes() + route.as_ref().map_or(0, |(it, _)| it.held_bytes()),
        );
        if !conversation.holds_unfinished() {
            *shed = None;
        } else if shed.get_or_insert_default().poll(context, charge.share()).is_ready() {
            conversation.shed_unfinished();
            return true;
        }
        conversation.judge_starving(|| charge.claim(charge.bytes()))
    }

    /// There is no `outcome` if the client's stream is broken.
    async fn finish(mut self: Box<Self>, outcome: Option<Outcome>) {
        self.route.iter_mut().for_each(|(route, _)| route.bill(&mut self.conversation));
        let env = self.server.enclave.env();
        let (stopping, claim) = (env.stopping.clone(), env.relayed_clients.token());
        let awaited = self.conversation.awaits_close().filter(|_| outcome == Some(Outcome::Close));
        let _claim = awaited.map(|_| {
            self.client.leave_closing();
            claim.clone()
        });
        let (mut stream, conversation, route) = self.into_parts();
        let claim = (outcome == Some(Outcome::Volumes) && matches!(route, Some((Route::Away(_), _))))
            .then_some(claim);
        let unread = (outcome == Some(Outcome::Volumes)).then(|| conversation.into_unparsed());
        let link = match (route, unread) {
            (Some((Route::Here(runner), _)), unread) => {
                let volumes = unread.map(|unread| (runner.server(), runner.session().clone(), unread));
                drop(runner);
                if let Some((server, session, unread)) = volumes {
                    crate::serve_volumes(server, session, &mut stream, unread, false).await;
                }
                None
            }
            (Some((Route::Away(link), charge)), Some(unread)) => {
                let unread = bytes::Bytes::from(unread).into();
                Box::pin(tunnel::join((&mut stream, unread), link.into_stream(), charge.share(), &stopping))
                    .await;
                drop(claim);
                None
            }
            (Some((Route::Away(link), _)), None) => Some(link),
            (None, _) => None,
        };
        let linger = async {
            stream.shutdown().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        let until = awaited.into_iter().fold(Instant::now() + LINGER, Instant::max);
        let client = OptionFuture::from(outcome.map(|_| timeout_at(until, linger)));
        let owner = OptionFuture::from(link.map(|link| timeout(LINGER, link.close())));
        // The connection is over either way.
        let _ = Box::pin(join(client, owner)).await;
    }

    /// Drops the rest.
    fn into_parts(self) -> (Stream, Conversation, Option<(Route, Charge)>) {
        (self.stream, self.conversation, self.route)
    }
}
