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
    Charge, Client, Error, Exhausted, FREE_BYTES, Front, PATIENCE, Relayer, Seen, Session, Traffic,
    claim_overdue_turn, docket::Envelope, pause,
};
use keelbox_machine::Stream;
use keelbox_volume::{Guard, lane::Lane};
use tokio::{io::AsyncWriteExt, time::Instant};

use super::{
    Admission, BUFFER_BYTES, Login, ToOwner, ToRelay, Wire,
    envelopes::{self, Envelopes},
    gathering::Gathering,
    spurs::Stem,
};
use crate::{
    Server,
    batch::{Answer, Batch, Kind, LONGEST_WAIT, Order, Preview},
    clock::{Alarm, Clock},
    conversation::discarded,
    message::Message,
    reply::{Dialect, Encoder, Output, Reply},
    room,
    runner::{Means, Runner},
    stall::{STALL_LIMIT, Stall},
};

const RELAY_POLL: Duration = Duration::from_secs(1);
/// A relay whose dates are further than this from the ledger's time is told that time again.
const STRAY_SECS: u64 = 2;
/// How often a relay is told of a strain that lasts.
const STRAIN_REPEAT: Duration = Duration::from_millis(250);

struct Far {
    wire: Wire,
    /// `None` on a run's lane.
    relayer: Option<Relayer>,
    /// Its other end is a host, and not the tenant's own process.
    is_trusted: bool,
    runner: Box<Runner>,
    gathering: Gathering,
    envelopes: Envelopes,
    /// That of the next batch.
    envelope: Option<Envelope>,
    /// The date of the last footing that the relay was given.
    told_date: Option<u64>,
    told_strain: Option<Instant>,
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

/// Serves another host's tunnel until it ends, or one on a spur if it has a `stem`.
pub async fn serve(
    server: Arc<Server>,
    stream: Stream,
    client: Client,
    relayer: Relayer,
    stem: Option<Stem>,
) -> io::Result<()> {
    let mut wire = Wire::new(stream);
    let Login { mut ticket, name, secret, assurance } = wire.receive().await?;
    if let (Some(ticket), Some(stem)) = (&mut ticket, &stem) {
        ticket.client.0 = stem.process;
    }
    let (tenant, leash) = stem.map(|it| (it.session.tenant().clone(), it.leash)).unzip();
    let log_in = async {
        let arrival = server.enclave.env().fence_count();
        let tenant = match tenant {
            Some(tenant) => tenant,
            None => server.enclave.tenant(&name).await?,
        };
        let session = crate::search::log_in(&tenant, &secret, assurance, arrival).await?;
        ticket.map(|_| server.spurs.take_place(&session, &secret)).transpose()?;
        client.admit(session.share())?;
        Ok::<_, Error>((session.history().await?, session))
    };
    let served = async {
        let session = Box::pin(log_in).await;
        let admission: Admission = session.clone().map(drop);
        wire.put(&admission);
        wire.send_all().await?;
        let (Ok((history, session)), Some(ticket)) = (session, ticket) else { return Ok(()) };
        // A host that is stopping waits for its last replies to leave.
        let claim = server.enclave.env().relayed_clients.token();
        let mut far = Far::new(wire, Some(relayer), Runner::new(&server, session, ticket.client));
        far.runner.sit(history);
        far.is_trusted = leash.is_none();
        let _connected = leash.as_ref().map(|_| server.enclave.env().fronts.connect(Front::Records));
        leash.into_iter().for_each(|leash| far.runner.tether(leash));
        // The requests that follow take the tenant's time.
        tokio::task::yield_now().await;
        while !poll_fn(|context| far.turn(context)).await? {
            pause().await;
        }
        let _claim = (far.stage == Stage::Left).then_some(claim);
        far.finish().await
    };
    let mut served = Box::pin(served);
    // A client may be waiting for its login too, or for the end of its last tunnel.
    let served = poll_fn(move |context| {
        claim_overdue_turn(None, false);
        served.as_mut().poll(context)
    });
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
        let session = far.runner.session().clone();
        Box::pin(session.history()).await.into_iter().for_each(|history| far.runner.sit(history));
        let _connected = session.fronts().connect(Front::Records);
        drop(session);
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
            is_trusted: false,
            relayer,
            runner,
            gathering: Gathering::default(),
            envelopes: Envelopes::default(),
            envelope: None,
            told_date: None,
            told_strain: None,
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
            crate::serve_volumes(server, session, &mut stream, unread, true).await;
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
        self.tell_strain(clock.now);
        self.encode();
        has_moved |= self.send(context, &mut clock)?;
        let requests_bytes = self.gathering.bytes + self.runner.queued_bytes();
        let held_bytes =
            self.wire.held_bytes() + requests_bytes + self.runner.held_bytes() + self.encoding_bytes;
        room::charge_connection(&mut self.charge, held_bytes);

        let is_over = self.has_answered() && self.encoding_bytes == 0 && self.wire.output.is_empty();
        claim_overdue_turn(clock.next, self.runner.is_urgent());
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
        let unread_bytes = self.wire.input.len();
        let has_read = self.takes_frames() && !self.is_starving() && self.wire.poll_fill(context)?.is_ready();
        // A host reports its client's bytes, and a lane's are counted with its connection's.
        if has_read && !self.is_trusted && self.relayer.is_some() {
            let received_bytes = (self.wire.input.len() - unread_bytes) as u64;
            self.runner.session().count(Traffic { received_bytes, ..Traffic::default() });
        }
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
            ToOwner::TakesBookmarks | ToOwner::TakesFlushes => {}
            ToOwner::StandIn(flushes) => self.gathering.end_stand_in(flushes)?,
            ToOwner::TakesFooting => self.tell_footing(),
            ToOwner::Envelope(envelope)
                if self.told_date.is_some() && envelopes::is_well_formed(&envelope) =>
            {
                let date = self.runner.footing(true).map_or(0, |it| it.date);
                if envelope.date.abs_diff(date) > STRAY_SECS && self.told_date != Some(date) {
                    self.tell_footing();
                }
                self.envelope = Some(envelope);
            }
            ToOwner::Card(card) if card.is_well_formed() => self.runner.show(card),
            ToOwner::Envelope(_) | ToOwner::Card(_) => return Err(io::ErrorKind::InvalidData.into()),
            ToOwner::NextEnvelope(unsettled) => self.envelope = Some(self.envelopes.next(unsettled)?),
            ToOwner::Bill(_) if !self.is_trusted => {}
            ToOwner::Bill(traffic) => {
                self.runner.session().count(traffic);
                self.bills += traffic;
            }
            ToOwner::Run { kind, dialect, database, requests, deadline, terms } => {
                let Gathering { commands, bytes, is_dropped, .. } = std::mem::take(&mut self.gathering);
                let batch = Batch { number: 0, kind, dialect, database, commands };
                self.dialect = dialect;
                let envelope = self.envelope.take().inspect(|it| self.envelopes.pass(*it, requests));
                // No client has asked for its subscriptions to be brought, or gets the replies.
                let own_requests = if kind.brings_subscriptions() { requests } else { 0 };
                self.free_bytes += own_requests * b"+OK\r\n".len();
                self.billed_requests +=
                    if terms.is_billed && self.is_trusted { requests } else { own_requests };
                match kind {
                    Kind::Exec(_) if is_dropped && !envelope.is_some_and(|it| it.is_in_doubt) => {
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
                        || envelope.is_some_and(|it| !envelopes::is_well_formed(&it))
                        || self.runner.has_attempt() =>
                    {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                    _ => {
                        let bytes = bytes + size_of::<(Batch, Order)>();
                        let deadline = match &self.relayer {
                            Some(relayer) if self.is_trusted => relayer.moment(deadline),
                            Some(relayer) => {
                                relayer.moment(deadline.min(LONGEST_WAIT)).min(Instant::now() + PATIENCE)
                            }
                            None => Instant::now() + deadline.min(PATIENCE),
                        };
                        self.runner.push(Order {
                            batch: Arc::new(batch),
                            done: 0,
                            bytes,
                            deadline,
                            terms,
                            envelope,
                        });
                        let switches = kind == Kind::Volumes && self.is_trusted;
                        self.stage = if switches { Stage::Switching } else { Stage::Open };
                    }
                }
            }
        }
        Ok(())
    }

    fn tell_footing(&mut self) {
        let footing = self.runner.footing(true).map(|it| (it.history, it.date));
        self.told_date = footing.map(|(_, date)| date);
        self.wire.put(&ToRelay::Footing(footing));
    }

    /// Only a relay that has asked for a footing can read it, and none reads on behind the answer that gives it volumes.
    fn tell_strain(&mut self, now: Instant) {
        if let Some(strain) = self.runner.take_strain()
            && self.told_date.is_some()
            && self.stage == Stage::Open
            && self.told_strain.is_none_or(|told| now >= told + STRAIN_REPEAT)
            && self.messages.len() + self.payload.len() == 0
            && self.wire.output.len() < BUFFER_BYTES
        {
            self.told_strain = Some(now);
            self.wire.put(&ToRelay::Strained(strain));
        }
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
        let bytes = if self.stall.is_on() && self.runner.has_mail() { self.charge.bytes() } else { 0 };
        if self.stall.is_in_the_way(bytes, clock, || room::has_room_to_spare(&self.charge)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(has_sent)
    }

    fn encode(&mut self) {
        // A relay counts its client's requests, and the errors that it words. A tenant's own process has no metrics.
        let (mut seen, is_trusted) = (Seen::default(), self.is_trusted);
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
                    seen.requests += if is_trusted { 0 } else { replies.len() as u64 };
                    replies.iter().filter_map(Reply::as_error).for_each(|text| seen.note_error(text, 1));
                    self.replies = replies.into_iter();
                }
                Some(Answer::Failed { error, requests }) => {
                    self.note_failure(&error, requests, &mut seen);
                    self.wire.put(&ToRelay::Failed { error, requests });
                }
                Some(Answer::Refused { strain, requests }) => {
                    self.note_failure(&strain.into(), requests, &mut seen);
                    self.wire.put(&ToRelay::Refused { strain, requests });
                }
                Some(Answer::Preview(Preview { number, tag, reply })) => {
                    self.wire.put(&ToRelay::Preview { number, tag, len: reply.len() as u32 });
                    self.wire.output.extend_from_slice(&reply);
                }
                Some(Answer::Previewed(tag)) => {
                    self.billed_requests = self.billed_requests.saturating_sub(1);
                    seen.requests += u64::from(!is_trusted);
                    self.wire.put(&ToRelay::Previewed(tag));
                }
                Some(Answer::Blocked(blocked)) => self.wire.put(&ToRelay::Blocked(blocked)),
                Some(Answer::Unstored(Some(flushes))) => self.wire.put(&ToRelay::UnstoredAt(flushes)),
                Some(Answer::Unstored(None)) => self.wire.put(&ToRelay::Unstored),
                Some(Answer::Woken) => self.wire.put(&ToRelay::Woken),
                Some(Answer::Messages(messages)) => {
                    self.encoding_bytes = messages.iter().map(|message| message.bytes()).sum();
                    self.messages = messages.into_iter();
                }
                Some(Answer::MessagesLost) => self.wire.put(&ToRelay::MessagesLost),
                Some(Answer::Bookmark(bookmark)) => self.wire.put(&ToRelay::Bookmark(bookmark)),
                Some(Answer::Left) => {
                    // The tenant's own process finds its own way.
                    let heir = self.is_trusted.then(|| self.runner.heir()).flatten();
                    self.wire.put(&ToRelay::Left(self.bills, heir));
                    self.stage = Stage::Left;
                }
                Some(Answer::Lost) => self.stage = Stage::Left,
                Some(Answer::Encoded { .. } | Answer::Footing(_) | Answer::Strained(_)) => {
                    unreachable!("only a route says so")
                }
                None => break,
            }
        }
        if self.owes_word && self.wire.output.is_empty() && self.runner.is_idle() && self.stage == Stage::Open
        {
            self.wire.put(&ToRelay::Noted);
        }
        self.owes_word &= self.wire.output.is_empty();
        let session = self.runner.session();
        session.fronts().note(Front::Records, Some(session.name()), &mut seen);
    }

    fn note_failure(&mut self, error: &Error, requests: usize, seen: &mut Seen) {
        self.billed_requests = self.billed_requests.saturating_sub(requests);
        if !self.is_trusted
            && let Reply::Error(text) = Reply::failure(error, true)
        {
            seen.requests += requests as u64;
            seen.note_error(&text, requests);
        }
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
