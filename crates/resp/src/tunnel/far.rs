//! The end of a tunnel at the tenant's owner.

use std::{
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
    vec,
};

use bytes::Buf;
use keelbox_chain::RunId;
use keelbox_enclave::{
    Charge, Client, Error, Exhausted, FREE_BYTES, PATIENCE, Relayer, Session, Traffic, pause,
};
use keelbox_machine::Stream;
use keelbox_volume::{Guard, lane::Lane};
use tokio::{io::AsyncWriteExt, time::Instant};

use super::{Admission, BUFFER_BYTES, Login, ToOwner, ToRelay, Wire, gathering::Gathering};
use crate::{
    Server,
    batch::{Answer, Batch, Kind, Order},
    clock::{Alarm, Clock},
    conversation::discarded,
    message::Message,
    reply::{Dialect, Encoder, Output, Reply},
    room,
    runner::{Means, Runner},
    stall::{STALL_LIMIT, Stall},
};

const RELAY_POLL: Duration = Duration::from_secs(1);

struct Far {
    wire: Wire,
    /// `None` on a run's lane, whose other end is the tenant's own.
    relayer: Option<Relayer>,
    runner: Box<Runner>,
    gathering: Gathering,
    /// What is left of the answer that is being sent, and its memory.
    replies: vec::IntoIter<Reply>,
    messages: vec::IntoIter<Arc<Message>>,
    payload: bytes::Bytes,
    encoder: Encoder,
    is_within_reply: bool,
    encoding_bytes: usize,
    /// It changes only when every request has been answered.
    dialect: Dialect,
    /// So many of the next requests may have been billed by an earlier owner.
    billed_requests: usize,
    /// So much of the replies to come goes no further than the relay.
    free_bytes: usize,
    /// The sum of the relay's bills.
    bills: Traffic,
    /// Its other end can read a count of flushes.
    takes_flushes: bool,
    /// A frame has come since one last went.
    owes_word: bool,
    stage: Stage,
    stall: Stall,
    /// Since when the relay has been unheard at every look, in a stall that is past its limit.
    unheard_since: Option<Instant>,
    charge: Charge,
    alarm: Alarm,
}

/// A relay that has not taken them by then has given this host up.
const LAST_REPLIES: std::time::Duration = keelbox_enclave::PATIENCE;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// What comes next is for volumes.
    Switching,
    Left,
}

/// Serves another host's tunnel until it ends.
pub async fn serve(server: Arc<Server>, stream: Stream, client: Client, relayer: Relayer) -> io::Result<()> {
    let mut wire = Wire::new(stream);
    let Login { ticket, name, secret, assurance } = wire.receive().await?;
    let log_in = async {
        let session = crate::search::log_in(&server.enclave.tenant(&name).await?, &secret, assurance).await?;
        client.admit(session.share())?;
        Ok::<Session, Error>(session)
    };
    let served = async {
        let session = Box::pin(log_in).await;
        let admission: Admission = session.clone().map(drop);
        wire.put(&admission);
        wire.send_all().await?;
        let (Ok(session), Some(ticket)) = (session, ticket) else { return Ok(()) };
        // A host that is stopping waits for its last replies to leave.
        let claim = server.enclave.env().relayed_clients.token();
        let mut far = Far::new(wire, Some(relayer), Runner::new(&server, session, ticket.client));
        // The requests that follow take the tenant's time.
        tokio::task::yield_now().await;
        while !poll_fn(|context| far.turn(context)).await? {
            pause().await;
        }
        let _claim = (far.stage == Stage::Left).then_some(claim);
        far.finish().await
    };
    let served = Box::pin(served);
    let Some(ticket) = ticket else { return served.await };
    server.seats.in_turn(ticket, served).await.unwrap_or(Ok(()))
}

/// Serves a run's lane until it ends.
///
/// Its deadlines count from when they come, and need be no more exact. All that the run sends later, its barriers too, comes
/// behind the lane's end, or on a connection that has ended this one.
pub fn serve_lane(
    server: &Arc<Server>,
    session: Session,
    guard: Guard,
    client: u64,
    lane: Lane,
) -> impl Future<Output = ()> + use<> {
    let client = (RunId(guard.run.0), client);
    let mut far =
        Far::new(Wire::new(Box::new(lane)), None, Runner::guarded(server, session, client, Some(guard)));
    async move {
        while let Ok(false) = poll_fn(|context| far.turn(context)).await {
            pause().await;
        }
    }
}

impl Far {
    fn new(wire: Wire, relayer: Option<Relayer>, runner: Box<Runner>) -> Box<Self> {
        Box::new(Self {
            charge: runner.session().share().empty_charge(),
            wire,
            takes_flushes: relayer.is_some(),
            relayer,
            runner,
            gathering: Gathering::default(),
            replies: Default::default(),
            messages: Default::default(),
            payload: Default::default(),
            encoder: Encoder::default(),
            is_within_reply: false,
            encoding_bytes: 0,
            dialect: Dialect::Resp2,
            billed_requests: 0,
            free_bytes: 0,
            bills: Traffic::default(),
            owes_word: false,
            stage: Stage::Open,
            stall: Stall::default(),
            unheard_since: None,
            alarm: Alarm::default(),
        })
    }

    async fn finish(self: Box<Self>) -> io::Result<()> {
        let volumes = (self.stage == Stage::Switching)
            .then(|| (self.runner.server(), self.runner.session().clone(), self.wire.input.to_vec()));
        let mut stream = { self }.wire.stream;
        if let Some((server, session, unread)) = volumes {
            crate::serve_volumes(server, session, &mut stream, unread).await;
            return stream.shutdown().await;
        }
        stream.shutdown().await?;
        // The relay ends the tunnel once it has the last replies, which until then may be only in this host's memory.
        let _ =
            tokio::time::timeout(LAST_REPLIES, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
        Ok(())
    }

    /// Does a little of all that can be done. Ready with whether the tunnel is over.
    fn turn(&mut self, context: &mut Context) -> Poll<io::Result<bool>> {
        let mut clock = Clock::at(Instant::now());
        if self.stall.is_on() {
            self.runner.excuse_stall(clock.now);
        }
        let mut has_moved = self.receive(context)? | self.judge_gathering(context, &mut clock);
        let means = Means {
            clock: &mut clock,
            charge: &mut self.charge,
            unsent_bytes: self.encoding_bytes + self.wire.output.len(),
            is_out_of_touch: (!self.runner.has_run_all() || self.runner.is_in_line())
                && !self.relayer.as_ref().is_none_or(Relayer::has_stayed),
        };
        has_moved |= self.runner.poll(context, means);
        self.encode();
        has_moved |= self.send(context, &mut clock)?;
        let requests_bytes = self.gathering.bytes + self.runner.queued_bytes();
        let held_bytes =
            self.wire.held_bytes() + requests_bytes + self.runner.held_bytes() + self.encoding_bytes;
        room::charge_connection(&mut self.charge, held_bytes);

        let is_over = self.has_answered() && self.encoding_bytes == 0 && self.wire.output.is_empty();
        if has_moved || is_over {
            return Poll::Ready(Ok(is_over));
        }
        self.alarm.set(clock.next, context);
        Poll::Pending
    }

    /// Whether the runner has given the last answer that this tunnel will carry.
    fn has_answered(&self) -> bool {
        self.stage == Stage::Left || self.stage == Stage::Switching && self.runner.is_idle()
    }

    fn is_starving(&self) -> bool {
        self.gathering.is_long() && !self.charge.is_within_share()
    }

    fn takes_frames(&self) -> bool {
        self.stage == Stage::Open
            && self.runner.takes_orders()
            && (self.runner.has_run_all() || !self.gathering.is_dropped && self.charge.is_within_share())
    }

    /// Reads once, takes the frames that it can, and says whether anything has happened.
    fn receive(&mut self, context: &mut Context) -> io::Result<bool> {
        if self.take_frames()? {
            return Ok(true);
        }
        let has_read = self.takes_frames() && !self.is_starving() && self.wire.poll_fill(context)?.is_ready();
        self.owes_word |= has_read;
        Ok(has_read && (self.take_frames()? | true))
    }

    fn take_frames(&mut self) -> io::Result<bool> {
        let before = self.wire.input.len();
        while !self.wire.input.is_empty()
            && self.takes_frames()
            && self.gathering.end_word(&mut self.wire.input)
            && let Some((frame, len)) = self.wire.peek()?
        {
            self.wire.input.advance(len);
            self.take(frame)?;
        }
        Ok(self.wire.input.len() < before)
    }

    fn take(&mut self, frame: ToOwner) -> io::Result<()> {
        match frame {
            ToOwner::Word(len) => self.gathering.begin_word(len)?,
            ToOwner::Command => self.gathering.end_command()?,
            ToOwner::Answered { is_error } => self.gathering.end_answered(is_error)?,
            ToOwner::Forget => self.gathering = Gathering::default(),
            ToOwner::TakesBookmarks => {}
            ToOwner::TakesFlushes => self.takes_flushes = true,
            ToOwner::StandIn(flushes) => self.gathering.end_stand_in(flushes)?,
            ToOwner::Bill(_) if self.relayer.is_none() => {}
            ToOwner::Bill(traffic) => {
                self.runner.session().count(traffic);
                self.bills += traffic;
            }
            ToOwner::Run { kind, dialect, database, requests, deadline, terms } => {
                let Gathering { commands, bytes, is_dropped, .. } = std::mem::take(&mut self.gathering);
                let batch = Batch { number: 0, kind, dialect, database, commands };
                self.dialect = dialect;
                // No client has asked for its subscriptions to be brought, or gets the replies.
                let own_requests = if kind.brings_subscriptions() { requests } else { 0 };
                self.free_bytes += own_requests * b"+OK\r\n".len();
                self.billed_requests +=
                    if terms.is_billed && self.relayer.is_some() { requests } else { own_requests };
                match kind {
                    Kind::Exec(_) if is_dropped => {
                        self.runner.tell_of_unstored_scripts(None);
                        self.runner.refuse(Answer::one(discarded()));
                    }
                    _ if is_dropped && kind.changes_subscriptions() => {
                        self.runner.refuse(Answer::MessagesLost);
                        self.runner.refuse(Answer::one(Reply::OK));
                    }
                    _ if is_dropped => {
                        self.runner.refuse(Answer::Failed { error: Exhausted.into(), requests })
                    }
                    _ if batch.requests() != requests
                        || !batch.is_well_formed()
                        || self.runner.has_attempt() =>
                    {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                    _ => {
                        let bytes = bytes + size_of::<(Batch, Order)>();
                        let deadline = match &self.relayer {
                            Some(relayer) => relayer.moment(deadline),
                            None => Instant::now() + deadline.min(PATIENCE),
                        };
                        self.runner.push(Order { batch: Arc::new(batch), done: 0, bytes, deadline, terms });
                        let switches = kind == Kind::Volumes && self.relayer.is_some();
                        self.stage = if switches { Stage::Switching } else { Stage::Open };
                    }
                }
            }
        }
        Ok(())
    }

    /// Drops a long batch that has no room, or whose room a smaller tenant needs. Says whether it has.
    fn judge_gathering(&mut self, context: &mut Context, clock: &mut Clock) -> bool {
        let has_starved = if self.is_starving() {
            let is_room_coming = self.charge.claim(self.charge.bytes()) || !self.runner.is_idle();
            clock.has_starved(&mut self.gathering.starved, is_room_coming)
        } else {
            self.gathering.starved = None;
            false
        };
        let Gathering { bytes, shed, .. } = &mut self.gathering;
        let must_go =
            has_starved || *bytes > FREE_BYTES && shed.poll(context, self.charge.share()).is_ready();
        if must_go {
            self.gathering.drop_all();
        }
        must_go
    }

    /// Says whether anything went.
    fn send(&mut self, context: &mut Context, clock: &mut Clock) -> io::Result<bool> {
        let has_sent = self.wire.send(context)?;
        if has_sent {
            self.stall.note_taken(usize::MAX);
            self.unheard_since = None;
        } else if !self.wire.output.is_empty() && clock.is_past(self.stall.note_full(clock.now)) {
            // A relay takes replies in bursts, and only it can tell whether its client is reading.
            // It may have paused just now, so it must stay unheard for as long again.
            if self.relayer.as_ref().is_none_or(Relayer::is_waiting) {
                self.unheard_since = None;
            } else if clock.now >= *self.unheard_since.get_or_insert(clock.now) + STALL_LIMIT {
                return Err(io::ErrorKind::TimedOut.into());
            }
            clock.is_past(clock.now + RELAY_POLL);
        }
        Ok(has_sent)
    }

    fn encode(&mut self) {
        while self.wire.output.len() < BUFFER_BYTES {
            if self.messages.len() + self.payload.len() > 0 {
                self.encode_message();
                continue;
            } else if self.encoding_bytes > 0 {
                self.encode_replies();
                continue;
            }
            if self.has_answered() {
                break;
            }
            match self.runner.next_answer() {
                Some(Answer::Replies(replies)) => {
                    self.encoding_bytes = replies.iter().map(Reply::bytes).sum();
                    self.replies = replies.into_iter();
                }
                Some(Answer::Failed { error, requests }) => {
                    self.billed_requests = self.billed_requests.saturating_sub(requests);
                    self.wire.put(&ToRelay::Failed { error, requests });
                }
                Some(Answer::Blocked(blocked)) => self.wire.put(&ToRelay::Blocked(blocked)),
                Some(Answer::Unstored(Some(flushes))) if self.takes_flushes => {
                    self.wire.put(&ToRelay::UnstoredAt(flushes))
                }
                Some(Answer::Unstored(_)) => self.wire.put(&ToRelay::Unstored),
                Some(Answer::Woken) => self.wire.put(&ToRelay::Woken),
                Some(Answer::Messages(messages)) => {
                    self.encoding_bytes = messages.iter().map(|message| message.bytes()).sum();
                    self.messages = messages.into_iter();
                }
                Some(Answer::MessagesLost) => self.wire.put(&ToRelay::MessagesLost),
                Some(Answer::Bookmark(bookmark)) => self.wire.put(&ToRelay::Bookmark(bookmark)),
                Some(Answer::Left) => {
                    // A lane's other end is the tenant's, which finds its own way.
                    let heir = self.relayer.as_ref().and_then(|_| self.runner.heir());
                    self.wire.put(&ToRelay::Left(self.bills, heir));
                    self.stage = Stage::Left;
                }
                Some(Answer::Encoded { .. }) => unreachable!("only a tunnel encodes"),
                None => break,
            }
        }
        if self.owes_word && self.wire.output.is_empty() && self.runner.is_idle() && self.stage == Stage::Open
        {
            self.wire.put(&ToRelay::Noted);
        }
        self.owes_word &= self.wire.output.is_empty();
    }

    /// Goes on with the messages that are being sent.
    fn encode_message(&mut self) {
        if self.payload.is_empty()
            && let Some(message) = self.messages.next()
        {
            let Message { scope, pattern, channel, payload } = &*message;
            self.wire.put(&ToRelay::Message(*scope, [pattern, channel, payload].map(|it| it.len() as u32)));
            self.wire.output.extend([pattern.clone(), channel.clone()]);
            self.payload = payload.clone();
        }
        self.wire.output.extend_from_slice(&self.payload.split_to(self.payload.len().min(BUFFER_BYTES / 2)));
        if self.messages.len() + self.payload.len() == 0 {
            (self.messages, self.payload, self.encoding_bytes) = Default::default();
        }
    }

    /// Makes one frame of the answer that is being sent.
    fn encode_replies(&mut self) {
        let frame_at = self.wire.output.len();
        self.wire.put(&ToRelay::Replies(Default::default()));
        let start = self.wire.output.len();
        let (limit, mut end, mut requests) = (start + BUFFER_BYTES / 2, start, 0);
        let out = &mut Output { bytes: &mut self.wire.output, dialect: self.dialect };
        while out.bytes.len() < limit {
            self.is_within_reply = !match self.is_within_reply {
                true => self.encoder.write(out, limit),
                false if let Some(reply) = self.replies.next() => self.encoder.write_one(reply, out, limit),
                false => break,
            };
            if !self.is_within_reply {
                (end, requests) = (out.bytes.len(), requests + 1);
            }
        }
        if !self.is_within_reply && self.replies.len() == 0 {
            (self.replies, self.encoding_bytes) = Default::default();
        }
        let frame = ToRelay::Replies(
            [end - start, out.bytes.len() - end, requests].map(|it| (it as u32).to_le_bytes()),
        );
        postcard::to_slice(&frame, &mut out.bytes[frame_at..start]).expect("its length is fixed");
        let billed_requests = self.billed_requests.min(requests);
        self.billed_requests -= billed_requests;
        let free_bytes = self.free_bytes.min(out.bytes.len() - start);
        self.free_bytes -= free_bytes;
        let (requests, sent_bytes) =
            ((requests - billed_requests) as u64, (out.bytes.len() - start - free_bytes) as u64);
        // A lane's bytes are counted with its connection's.
        let sent_bytes = if self.relayer.is_some() { sent_bytes } else { 0 };
        self.runner.session().count(Traffic { requests, received_bytes: 0, sent_bytes });
    }
}
