//! A client that logs in to a suspended tenant with a good secret.
//!
//! django-redis would take a refused login for [an overflow](super::library::Habit). So the login and the handshake pass, and the
//! first other request has the login tried again. Until that succeeds the client is a stranger, with a stranger's limits.

use bytes::Bytes;
use keelbox_chain::TenantName;
use keelbox_enclave::Error;

use super::{Conversation, Stage, flight::Arrival, login::Login};
use crate::{commands::table::Spec, parser::Parser, reply::Reply};

/// A request that waits for that, or `None` for one that was too large for a stranger.
pub type Postponed = Option<(&'static Spec, Vec<Bytes>)>;

impl Conversation {
    pub(super) fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    /// That of the tenant which the client has logged in to, whether or not it is suspended.
    pub(super) fn tenants_name(&self) -> Option<&TenantName> {
        self.tenant.as_ref().map(|(name, _)| name).or(self.suspended.as_ref().map(|(name, _)| name))
    }

    pub(super) fn ask_if_resumed(&mut self, request: Postponed, arrival: Arrival) {
        match self.suspended.clone().expect("that is why it is here") {
            (name, Ok(secret)) => {
                let login = Login::again((name.to_string().into(), secret), request);
                self.stage = Stage::LoggingIn(Box::new((login, arrival)));
            }
            (_, Err(error)) => self.answer_postponed(Err(*error), request, arrival),
        }
    }

    /// `accepted` is the secret, if an owner has taken it. After a refusal, the connection closes behind the requests that have been read.
    pub(super) fn answer_postponed(
        &mut self,
        accepted: Result<Bytes, Error>,
        request: Postponed,
        arrival: Arrival,
    ) {
        let (name, _) = self.suspended.take().expect("that is why it was postponed");
        let (error, words) = match (accepted, request) {
            (Ok(secret), Some((spec, words))) => {
                (self.tenant, self.parser) = (Some((name, secret)), Parser::logged_in());
                return self.take_command(spec, words, arrival);
            }
            (Ok(_), None) => {
                (Error::try_again("the tenant has just been resumed: connect again"), Vec::new())
            }
            (Err(error), request) => (error, request.map(|(_, words)| words).unwrap_or_default()),
        };
        let Reply::Error(why) = Reply::failure(&error, false) else { unreachable!("it is an error") };
        self.say(Reply::error(self.habits.of_request(&words).failure(&why)));
        self.suspended = Some((name, Err(error.into())));
        self.note_end_of_input();
    }
}

pub(super) fn is_handshake(spec: &Spec) -> bool {
    ["client", "select"].contains(&spec.name)
}
