//! The stock clients whose habits call for more than the rules that suit all. Each names itself in `CLIENT SETINFO`.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    commands::{about::Profile, table::is},
    parser::integer,
    relay::Role,
    reply::{Dialect, Reply},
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

    /// Whether the request is django-redis's increment, whose script begins with a line end.
    pub fn is_counting(&self, words: &[Bytes]) -> bool {
        matches!(words, [name, script, _, _, _] if is(name, "eval") && script.starts_with(b"\n"))
            && self.is_library("redis-py")
    }
}

/// What django-redis is told in place of `error`, if its increment has failed through no fault of the value.
///
/// It takes an error for an overflow, and then reads and writes in two steps, which loses others' increments. But redis-py
/// raises `LOADING` as a broken connection, which django-redis passes on. A program may have redis-py send again after that,
/// so an increment that is in doubt gets a line of no known type: the one failure that neither library acts on.
///
/// The result begins with its type.
pub fn counting_failure(error: &[u8]) -> Option<String> {
    let error = String::from_utf8_lossy(error);
    match error.split(' ').next()? {
        "TRYAGAIN" | "FENCED" | "REFUSED" | "OOM" => Some(format!("-LOADING {error}")),
        "UNKNOWN" => Some(format!("?{error}")),
        _ => None,
    }
}

/// The tenants that have counted with django-redis through this host. It logs in within the same call if it has to, before
/// it has said what it is, and takes that error for an overflow too.
#[derive(Default)]
pub struct Counters(Mutex<BTreeSet<Box<[u8]>>>);

impl Counters {
    pub fn note(&self, tenant: &str) {
        let mut tenants = self.0.lock();
        if !tenants.contains(tenant.as_bytes()) {
            tenants.insert(tenant.as_bytes().into());
        }
    }

    /// What a login is told that has failed with `error`. Only one that is spelled as redis-py spells it can be theirs.
    pub fn login_failure(&self, login: &[Bytes], error: Reply) -> Reply {
        match (login, &error) {
            ([verb, _, _, tenant, _] | [verb, tenant, _], Reply::Error(why))
                if (verb == "HELLO" || verb == "AUTH") && self.0.lock().contains(&tenant[..]) =>
            {
                counting_failure(why.as_bytes()).map_or(error, |line| Reply::Line(line.into()))
            }
            _ => error,
        }
    }
}
