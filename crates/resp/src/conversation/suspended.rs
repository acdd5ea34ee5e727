//! A client that logs in to a suspended tenant with a good secret.
//!
//! django-redis would take a refused login for [an overflow](super::library::Habit). So the login and the handshake pass, and the
//! first other request is refused. The client stays a stranger throughout, with a stranger's limits and no way to the owner.

use bytes::Bytes;
use keelbox_enclave::Error;

use super::Conversation;
use crate::{commands::table::Spec, reply::Reply};

impl Conversation {
    pub(super) fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    /// The connection then closes, so that a client's next request learns of a resumption.
    pub(super) fn turn_away(&mut self, words: &[Bytes]) {
        let Reply::Error(why) = Reply::failure(&Error::Suspended, false) else {
            unreachable!("it is an error")
        };
        self.say(Reply::error(self.habits.of_request(words).failure(&why)));
        self.note_end_of_input();
    }
}

pub(super) fn is_handshake(spec: &Spec) -> bool {
    ["client", "select"].contains(&spec.name)
}
