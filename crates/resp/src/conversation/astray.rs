//! A client that has asked for another database or tenant, and may not have noticed the refusal.
//!
//! valkey-cli and ioredis carry on after a refused `SELECT`, and any pipeline does. What they send next is meant for other
//! data, so none of it may touch this connection's.

use bytes::Bytes;
use keelbox_chain::TenantName;

use super::login::Login;
use crate::{
    commands::table::{Spec, is},
    reply::Reply,
};

#[derive(Clone, Copy, Default)]
pub struct Astray {
    pub database: bool,
    pub tenant: bool,
}

impl Astray {
    /// Follows any request, whatever becomes of it.
    pub fn after(mut self, words: &[Bytes], database: u8, bound_to: Option<&TenantName>) -> Self {
        self.database |= is(&words[0], "select") && words[1..] != [itoa::Buffer::new().format(database)];
        self.tenant |= bound_to.zip(named_tenant(words)).is_some_and(|(own, named)| own.as_str() != named);
        self
    }

    /// Follows a request that has succeeded, outside a transaction.
    pub fn note_success(&mut self, words: &[Bytes]) {
        self.database &= !is(&words[0], "select");
        self.tenant &= named_tenant(words).is_none();
    }

    pub fn check(self, spec: &'static Spec) -> Result<&'static Spec, Reply> {
        let (refused, remedy) = match self {
            Self { tenant: true, .. } => ("a login for another tenant", "log in again as this one"),
            Self { database: true, .. } => ("a SELECT", "SELECT a database from 0 to 15"),
            _ => return Ok(spec),
        };
        if !spec.touches_keys {
            return Ok(spec);
        }
        Err(Reply::error(format_args!(
            "ERR {refused} was refused on this connection, so this may be meant for other data: {remedy}"
        )))
    }
}

/// Even a login that is malformed shows whose data its client is after. A secret alone may be any tenant's, and `RESET`
/// asks for none.
fn named_tenant(words: &[Bytes]) -> Option<Bytes> {
    if is(&words[0], "reset") || is(&words[0], "auth") && words.len() == 2 {
        return Some(Bytes::new());
    }
    match Login::is_one(&words[0]).then(|| Login::parse(words))? {
        Ok(login) => Some(login.credentials?.0),
        Err(_) => words.windows(3).find(|three| is(&three[0], "auth")).map(|three| three[1].clone()),
    }
}
