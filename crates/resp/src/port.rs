//! The records port of `keelbox run`: a conversation in the customer's own enclave, whose tunnel is a lane to the owner.
//!
//! It acts as a relay does, but asks for no login, and its answers are early. The run's gate covers them.

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_chain::TenantName;
use keelbox_enclave::{Charge, Error, Exhausted, Share, Traffic};
use keelbox_machine::{Machine, Stream, level::Levels};
use keelbox_shares::Shares;
use keelbox_volume::lane::{Inlet, Lane, Piece};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    task::coop::{consume_budget, has_budget_remaining},
    time::{Instant, sleep, timeout},
};

use crate::{
    clock::{Alarm, Clock, ROOM_POLL},
    connection::LINGER,
    conversation::{CHUNK_BYTES, Conversation, Ending, Surroundings},
    route::Route,
    runner::Means,
    search::{SEARCH_LIMIT, tenant_name},
    tunnel::Link,
};

/// A run's clients are its own, and each conversation bounds itself. So nothing is refused for want of this.
const MEMORY_BYTES: usize = 1 << 40;

/// One run's port.
#[derive(Clone)]
pub struct Port {
    tenant: TenantName,
    share: Share,
    levels: Levels,
}

struct Client<Dial> {
    stream: Stream,
    dial: Dial,
    levels: Levels,
    conversation: Conversation,
    route: Option<(Route, Inlet)>,
    search: Option<BoxFuture<'static, Result<Lane, Error>>>,
    /// How the owner ended the last lane.
    last: Option<Piece>,
    charge: Charge,
    alarm: Alarm,
    began: Instant,
    received_bytes: u64,
}

impl Port {
    /// The `machine` must be the one that dials the fleet, and so hears of its level.
    pub fn new(machine: Machine, tenant: &str) -> Result<Self, Error> {
        Ok(Self {
            tenant: tenant_name(tenant.as_bytes())?,
            levels: machine.levels.clone(),
            share: Shares::new(machine, MEMORY_BYTES).of(tenant),
        })
    }

    /// Serves the client with this `number` for as long as it stays. `dial` opens a lane to the owner, once there is one.
    pub async fn serve<F>(&self, stream: Stream, number: u64, dial: impl Fn() -> F) -> io::Result<()>
    where
        F: Future<Output = Lane> + Send + 'static,
    {
        let began = Instant::now();
        let mut client = Client {
            stream,
            dial: || dial().boxed(),
            conversation: Conversation::bound_to(self.tenant.clone(), number, began),
            levels: self.levels.clone(),
            route: None,
            search: None,
            last: None,
            charge: self.share.empty_charge(),
            alarm: Alarm::default(),
            began,
            received_bytes: 0,
        };
        while !poll_fn(|context| client.turn(context)).await? {
            consume_budget().await;
        }
        client.route = None;
        client.stream.shutdown().await?;
        timeout(LINGER, tokio::io::copy(&mut client.stream, &mut tokio::io::sink())).await?.map(drop)
    }
}

impl<Dial: Fn() -> BoxFuture<'static, Lane>> Client<Dial> {
    /// Does a little of all that can be done. Ready with whether the conversation is over.
    fn turn(&mut self, context: &mut Context) -> Poll<io::Result<bool>> {
        let mut clock = Clock::at(Instant::now());
        let around = Surroundings { now: clock.now, has_room: true, has_room_to_spare: true };
        let mut has_moved = self.conversation.begin_turn(around);
        has_moved |=
            self.receive(context, clock.now) | self.seek(context) | self.exchange(context, &mut clock);
        has_moved |= self.conversation.judge(self.received_bytes) | self.send(context)?;
        let is_over = self.conversation.outcome().is_some();
        if has_moved || is_over {
            return Poll::Ready(Ok(is_over));
        }
        self.alarm.set(clock.next.into_iter().chain(self.conversation.next_turn()).min(), context);
        Poll::Pending
    }

    fn receive(&mut self, context: &mut Context, now: Instant) -> bool {
        let is_backed_up = self.route.as_ref().is_some_and(|(route, _)| route.is_backed_up());
        let count @ 1.. = self.conversation.readable_bytes(is_backed_up) else { return false };
        let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES];
        let mut buffer = ReadBuf::uninit(&mut buffer[..count]);
        match Pin::new(&mut self.stream).poll_read(context, &mut buffer) {
            Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                self.received_bytes += buffer.filled().len() as u64;
                // The client has no other way to the records, so a pause cannot make a request pass a later one.
                self.conversation.note_input(buffer.filled(), now, self.began);
            }
            Poll::Ready(_) => self.conversation.note_end_of_input(),
            Poll::Pending => {
                if has_budget_remaining() {
                    self.conversation.note_silence();
                }
                return false;
            }
        }
        true
    }

    fn seek(&mut self, context: &mut Context) -> bool {
        if self.conversation.next_search().is_some() {
            let (lane, last) = ((self.dial)(), self.last.take());
            self.search = Some(Box::pin(async move {
                match last {
                    // A conversation gives no search's error for a shorter outage.
                    Some(Piece::NoRoom) => return sleep(SEARCH_LIMIT).map(|()| Err(Exhausted.into())).await,
                    Some(Piece::Unheard) => sleep(ROOM_POLL).await,
                    _ => {}
                }
                timeout(SEARCH_LIMIT, lane).await.map_err(|_| Error::try_again("the fleet is out of reach"))
            }));
        }
        let Some(Poll::Ready(lane)) = self.search.as_mut().map(|search| search.as_mut().poll(context)) else {
            return false;
        };
        self.search = None;
        let outcome = lane.as_ref().map(drop).map_err(Error::clone);
        if self.conversation.note_search(outcome)
            && let Ok(lane) = lane
        {
            let inlet = lane.inlet();
            self.route = Some((Route::Away(Link::on_lane(Box::new(lane), &self.levels)), inlet));
        }
        true
    }

    fn exchange(&mut self, context: &mut Context, clock: &mut Clock) -> bool {
        let Self { conversation, route: Some((route, inlet)), charge, began, .. } = self else {
            return false;
        };
        // The owner counts a lane's traffic itself.
        *conversation.bill() = Traffic::default();
        charge.force(0);
        let means = Means { clock, charge, unsent_bytes: 0, is_out_of_touch: false };
        match route.exchange(context, conversation, || *began, means) {
            Ok(has_moved) => has_moved,
            Err(ending) => {
                self.last = inlet.last();
                let was_unheard = matches!(self.last, Some(Piece::Unheard | Piece::NoRoom));
                self.route = None;
                self.conversation.lose_owner(if was_unheard { Ending::Orderly } else { ending });
                true
            }
        }
    }

    fn send(&mut self, context: &mut Context) -> io::Result<bool> {
        let output = self.conversation.output();
        if output.is_empty() {
            return Ok(false);
        }
        let Poll::Ready(count) = Pin::new(&mut self.stream).poll_write(context, output)? else {
            return self.conversation.note_full().ok_or(io::ErrorKind::TimedOut.into());
        };
        self.conversation.note_written(count);
        if self.conversation.output().is_empty() {
            self.conversation.note_flushed();
        }
        Ok(true)
    }
}
