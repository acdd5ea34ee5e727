//! Turns a connection whose tenant has left this host into a relay, so that its client notices nothing.

use bytes::Bytes;

use super::{Bound, Connection, End};
use crate::{
    commands::Command,
    relay::{Departure, RELAY_BYTES, Script},
};

impl Connection {
    /// Ends the conversation if the tenant has left, and all that the client has begun can be said to the next owner.
    /// Otherwise its requests fail here. `next` is a request that has been parsed, and is not in the batch.
    pub(super) async fn leave(&mut self, next: &[Bytes]) {
        if !self.bound.as_ref().is_some_and(|bound| bound.session.has_left())
            || !self.channel.may_write().await
        {
            return;
        }
        self.channel.read_what_has_come().await;
        let (Some(departure), Some(Bound { session, .. })) = (self.departure(next), &self.bound) else {
            return;
        };
        let mut charge = session.share().empty_charge();
        charge.force(RELAY_BYTES);
        // A reply that is still at the gate cannot know what the next owner will do.
        self.channel.flight.may_have_effect = true;
        self.end = Some(End::Follow(Box::new(departure), charge));
    }

    fn departure(&self, next: &[Bytes]) -> Option<Departure> {
        let Bound { session, batch, .. } = self.bound.as_ref()?;
        let (mut is_watching, mut queued) = self.multi.unfinished()?;
        let mut unrun = Script::default();
        for command in batch.unrun() {
            match command {
                Command::Keys(_, words) => unrun.add(words),
                // It is alone in its batch.
                Command::Exec(watches, commands) => {
                    (is_watching, queued) = (!watches.is_empty(), Some(&commands[..]));
                    unrun.add(&["EXEC"]);
                }
                Command::Answered(_) => unreachable!("it is only ever queued"),
            }
        }
        if !next.is_empty() {
            unrun.add(next);
        }
        unrun.bytes.extend(self.parser.unparse()?);

        let (mut settings, mut unfinished) = (Script::default(), Script::default());
        let dialect = (self.channel.dialect as u8).to_string();
        settings.add(&["HELLO", &dialect, "AUTH", session.name().as_str(), session.secret().as_str()]);
        self.profile.restate(&mut settings);
        if is_watching {
            unfinished.add(&["KEELBOX.STALEWATCH"]);
        }
        if let Some(commands) = queued {
            unfinished.add(&["MULTI"]);
            for command in commands {
                let Command::Keys(_, words) = command else { return None };
                unfinished.add(words);
            }
        }
        Some(Departure {
            name: session.name().clone(),
            settings,
            unfinished,
            unrun: unrun.bytes,
            since: self.channel.flight.since(),
            is_relayed: self.client.is_relayed(),
        })
    }
}
