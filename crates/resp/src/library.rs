//! The stock clients whose habits call for more than the rules that suit all. Each names itself in `CLIENT SETINFO`.

use std::borrow::Cow;

use bytes::Bytes;

use crate::{
    commands::{about::Profile, table::is},
    login::Login,
    parser::integer,
    relay::Role,
    reply::Dialect,
};

/// Redis's notices of maintenance. If ioredis loses its connection between the two, it fails its next transaction, rather
/// than run it without its `WATCH`.
pub const MIGRATING: &[u8] = b">3\r\n+MIGRATING\r\n:1\r\n:0\r\n";
const MIGRATED: &[u8] = b">2\r\n+MIGRATED\r\n:1\r\n";
/// `HELLO` and its `AUTH`, as go-redis alone spells them. That shows it even if it is told not to name itself.
pub const GO_REDIS_LOGIN: [&str; 2] = ["hello", "auth"];

impl Profile {
    fn is_library(&self, name: &str) -> bool {
        self.library[0].as_ref().is_some_and(|library| library.starts_with(name.as_bytes()))
    }

    /// go-redis gives all of a pipeline's replies one time-out together, where other clients start afresh with each. It
    /// also sends a pipeline again if the first reply is `TRYAGAIN`.
    pub fn is_go_redis(&self) -> bool {
        self.logs_in_like_go_redis || self.is_library("go-redis")
    }

    /// node-redis goes on writing for a moment after a close, and rejects what it wrote. After an error that it has not
    /// asked for, it keeps new commands for its next connection. Releases before 5 would throw that error.
    pub fn needs_last_word(&self) -> bool {
        let major =
            self.library[1].as_ref().and_then(|version| integer(version.split(|it| *it == b'.').next()?));
        self.is_library("node-redis") && major >= Some(5)
    }

    /// After a close, these never send again a request that has had its reply.
    pub fn keeps_its_replies(&self) -> bool {
        self.is_library("ioredis") || self.is_library("node-redis")
    }

    /// What the host that holds the client's connection sends with the reply to such a request. A host that is killed can
    /// say nothing, so every `WATCH` is announced as maintenance.
    pub fn notice(&self, dialect: Dialect, role: impl FnOnce() -> Role) -> Option<&'static [u8]> {
        match (dialect == Dialect::Resp3 && self.is_library("ioredis")).then(role)? {
            Role::Watch => Some(MIGRATING),
            Role::Exec | Role::Discard | Role::Unwatch => Some(MIGRATED),
            _ => None,
        }
    }

    pub fn habit(&self, words: &[Bytes]) -> Habit {
        match words {
            // Its script begins with a line end.
            [name, script, _, _, _]
                if is(name, "eval") && script.starts_with(b"\n") && self.is_library("redis-py") =>
            {
                Habit::Counting
            }
            [name, ..] if Login::is_one(name) => Habit::Login,
            _ => Habit::None,
        }
    }
}

/// Whether a client sends its whole flight again if this error is the first reply.
pub fn invites_resend(error: &str) -> bool {
    error.starts_with("TRYAGAIN ") || error.starts_with("LOADING ")
}

/// A request whose failure django-redis may take for an overflow. It would then read and write its counter in two steps,
/// which loses others' increments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Habit {
    None,
    Counting,
    /// It logs in within the same call if it has to, before it has said what it is. So any login may be its.
    Login,
}

impl Habit {
    /// What is said in place of an `error` that had no effect, and is no fault of the request's. redis-py raises `LOADING` as
    /// a broken connection, which django-redis passes on. That [invites a resend](invites_resend).
    pub fn failure(self, error: &str) -> Cow<'_, str> {
        match (self, error.split(' ').next()) {
            (Self::Counting | Self::Login, Some("TRYAGAIN" | "FENCED"))
            | (Self::Counting, Some("REFUSED" | "OOM")) => format!("LOADING {error}").into(),
            _ => error.into(),
        }
    }

    /// An error with its type. An increment that is in doubt gets no known type: the one failure that neither library acts on.
    pub fn line(self, error: &str) -> String {
        format!("{}{error}", if self == Self::Counting && error.starts_with("UNKNOWN ") { '?' } else { '-' })
    }
}
