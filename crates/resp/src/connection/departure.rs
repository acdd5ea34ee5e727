//! Turns a connection whose tenant has left this host into a relay, so that its client notices nothing.

use bytes::Bytes;

use super::{Bound, Connection, End};
use crate::{
    commands::Command,
    relay::{Departure, RELAY_BYTES, Script, Unfinished},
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
        if self.client.is_relayed() {
            // A reply that is still at the gate cannot know what the next owner will do.
            self.channel.flight.may_have_effect = true;
            return self.end = Some(End::Left);
        }
        let (Some(departure), Some(Bound { session, .. })) = (self.departure(next), &self.bound) else {
            return;
        };
        let mut charge = session.share().empty_charge();
        charge.force(RELAY_BYTES);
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

        let mut settings = Script::default();
        let dialect = (self.channel.dialect as u8).to_string();
        settings.add(&["HELLO", &dialect, "AUTH", session.name().as_str(), session.secret().as_str()]);
        self.profile.restate(&mut settings);
        let mut unfinished = Unfinished { is_watching, queue: None };
        if let Some(commands) = queued {
            let queue = unfinished.queue.insert(Script::default());
            for command in commands {
                let Command::Keys(_, words) = command else { return None };
                queue.add(words);
            }
        }
        Some(Departure {
            name: session.name().clone(),
            settings,
            unfinished,
            unrun: unrun.bytes,
            since: self.channel.flight.since(),
        })
    }
}
