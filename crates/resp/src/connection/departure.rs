//! Turns a connection whose session has ended into a relay, and back when its tenant comes home. Its client notices neither.

use std::sync::Arc;

use bytes::Bytes;
use keelbox_enclave::{Client, Session, pause};

use super::{Bound, Connection, End};
use crate::{
    Server,
    channel::Channel,
    commands::Command,
    parser::{Limits, Parser, Request},
    relay::{Homecoming, Line, RELAY_BYTES, Relay, Script, Settings, Transcript, Unfinished, Upstream},
};

/// What a connection has begun at an owner that it has lost.
pub(super) struct Departure {
    unfinished: Unfinished,
    /// The requests that have not run, of which the last may be a part.
    unrun: Vec<u8>,
}

impl Connection {
    /// Ends the conversation, so that what has not run can be said to the next owner. `next` is a request that has been
    /// parsed, and is not in the batch.
    pub(super) fn leave(&mut self, next: &[Bytes]) {
        if self.client.is_relayed() {
            return self.end = Some(End::Left);
        }
        let Bound { session, batch, .. } = self.bound.as_ref().expect("only a tenant's session ends");
        let (mut unfinished, mut unrun) = (self.multi.unfinished(), Script::default());
        for command in batch.unrun() {
            match command {
                Command::Keys(_, words) | Command::Answered(_, words) => unrun.add(words),
                // It is alone in its batch.
                Command::Exec(watches, commands) => {
                    unfinished = crate::multi::unfinished(!watches.is_empty(), commands);
                    unrun.add(&["EXEC"]);
                }
            }
        }
        if !next.is_empty() {
            unrun.add(next);
        }
        unrun.bytes.extend(self.parser.unparse());
        let secret = Bytes::copy_from_slice(session.secret().as_str().as_bytes());
        let mut charge = session.share().empty_charge();
        charge.force(RELAY_BYTES);
        let way = Way::Search(Departure { unfinished, unrun: unrun.bytes });
        self.end = Some(End::Relay(Box::new(Relaying { name: session.name().clone(), secret, way }), charge));
    }

    /// Waits for the replies that are at the gate. Those that the client has not taken go with the rest to the relay.
    pub(super) async fn into_relay(
        mut self: Box<Self>,
        Relaying { name, secret, way }: Relaying,
    ) -> Option<Box<Relay>> {
        self.channel.pass_gate().await;
        let (dialect, counted) = (self.channel.dialect, self.channel.excused_requests());
        let (mut line, first, mut output) = self.channel.into_line()?;
        let woke = line.flight.woke();
        let settings = Settings { name, secret, dialect, profile: self.profile };
        let (transcript, upstream) = match way {
            Way::Open(upstream) => {
                output.extend_from_slice(&upstream.greeting);
                let mut transcript = Transcript::new(settings, Unfinished::default(), first, &output, woke);
                transcript.begin();
                (transcript, Some(upstream))
            }
            Way::Search(Departure { unfinished, unrun }) => {
                let mut transcript = Transcript::new(settings, unfinished, first, &output, woke);
                transcript.stand_ins = std::mem::take(&mut line.stream.stand_ins);
                line.flight.has_written |=
                    transcript.take_over(unrun, self.parser, &mut line.input, line.flight.arrival);
                transcript.note_counted(counted);
                (transcript, None)
            }
        };
        Some(Box::new(Relay::new(self.server, self.client, line, transcript, upstream)))
    }

    pub(super) async fn come_home(
        server: Arc<Server>,
        client: Client,
        home: Box<(Session, Line, Homecoming)>,
    ) -> Box<Self> {
        let (session, line, Homecoming { settings, first, restated, output, billed, .. }) = *home;
        let mut connection = Self::new(server, client, Channel::new(line));
        (connection.profile, connection.channel.dialect) = (settings.profile, settings.dialect);
        connection.bind(session);
        connection.channel.is_muted = true;
        for request in restated {
            if let Ok(Some(Request::Words(words))) =
                Parser::default().next(&mut &request[..], &Limits::AFTER_AUTH)
            {
                connection.request(words).await;
            }
            pause().await;
        }
        connection.channel.resume(first, output, billed);
        connection
    }
}

/// Whose connection is to be relayed, and how it gets to the owner.
pub(super) struct Relaying {
    pub name: keelbox_chain::TenantName,
    pub secret: Bytes,
    pub way: Way,
}

pub(super) enum Way {
    /// The owner has just accepted the client's login.
    Open(Box<Upstream>),
    Search(Departure),
}
