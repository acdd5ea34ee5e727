//! The stock clients whose habits call for more than the rules that suit all. Each names itself in `CLIENT SETINFO`.

use std::borrow::Cow;

use bytes::Bytes;

use super::login::Login;
use crate::{
    commands::{
        about::Profile,
        table::{Role, is},
    },
    parser::integer,
    reply::{Dialect, Reply},
};

/// Redis's notices of maintenance. If ioredis loses its connection between the two, it fails its next transaction, rather
/// than run it without its `WATCH`.
pub const MIGRATING: &[u8] = b">3\r\n+MIGRATING\r\n:1\r\n:0\r\n";
const MIGRATED: &[u8] = b">2\r\n+MIGRATED\r\n:1\r\n";
/// `HELLO` and its `AUTH`, as go-redis alone spells them. That shows it even if it is told not to name itself.
pub const GO_REDIS_LOGIN: [&str; 2] = ["hello", "auth"];

/// What a client's time-out covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TimeOut {
    EachReply,
    WholeFlight,
    /// It is taken to cover the whole flight, unless that [has proved long](super::flight::Flight::note_progress).
    Unknown,
}

#[derive(Clone, Copy)]
pub struct Habits {
    pub time_out: TimeOut,
    /// It may give the sending of a whole pipeline one time-out. redis-py's asyncio client does, and nothing tells that from
    /// its blocking one, which times each wait for room in its socket.
    pub times_its_sending: bool,
    /// It may do that over TLS too. From Python 3.11, asyncio takes a whole pipeline off its hands at once there. So that leaves
    /// the releases that have a default time-out and still run on 3.10.
    pub times_its_sending_over_tls: bool,
    /// It sends nothing more on a connection until it has had every reply.
    pub awaits_each_flight: bool,
    /// It sends a pipeline again if the first reply is `TRYAGAIN`.
    pub resends_after_tryagain: bool,
    /// After a close, it never sends again a request that has had its reply.
    pub keeps_its_replies: bool,
    /// After a close, it sends again whatever has had no reply, so its caller sees no error.
    pub resumes: bool,
    /// It goes on writing for a moment after a close, and rejects what it wrote. After an error that it has not asked for,
    /// it keeps new commands for its next connection.
    pub needs_last_word: bool,
    /// It acts on the notices of maintenance.
    heeds_notices: bool,
    /// django-redis may be counting through it.
    may_count: bool,
}

/// By the start of a library's name, and its least major and minor version. The first row that fits holds.
#[rustfmt::skip]
const LIBRARIES: [(&str, [i64; 2], Habits); 7] = [
    ("go-redis", [0, 0], Habits { time_out: TimeOut::WholeFlight, resends_after_tryagain: true, awaits_each_flight: true, ..Habits::NONE }),
    ("ioredis", [0, 0], Habits { keeps_its_replies: true, resumes: true, heeds_notices: true, ..Habits::PATIENT }),
    ("node-redis", [5, 0], Habits { keeps_its_replies: true, needs_last_word: true, ..Habits::PATIENT }),
    ("node-redis", [0, 0], Habits { keeps_its_replies: true, ..Habits::PATIENT }),
    ("redis-py", [8, 2], Habits::REDIS_PY),
    ("redis-py", [8, 0], Habits { times_its_sending_over_tls: true, ..Habits::REDIS_PY }),
    ("redis-py", [0, 0], Habits::REDIS_PY),
];

impl Habits {
    pub const NONE: Self = Self {
        time_out: TimeOut::Unknown,
        times_its_sending: false,
        times_its_sending_over_tls: false,
        awaits_each_flight: false,
        resends_after_tryagain: false,
        keeps_its_replies: false,
        resumes: false,
        needs_last_word: false,
        heeds_notices: false,
        may_count: false,
    };
    const PATIENT: Self = Self { time_out: TimeOut::EachReply, ..Self::NONE };
    const REDIS_PY: Self =
        Self { may_count: true, times_its_sending: true, awaits_each_flight: true, ..Self::PATIENT };

    pub fn of(profile: &Profile) -> Self {
        let [name, version] = profile.library.each_ref().map(|text| text.as_deref().unwrap_or_default());
        let name = if profile.logs_in_like_go_redis { b"go-redis" } else { name };
        let mut numbers = version.split(|it| *it == b'.');
        let version = [(); 2].map(|()| numbers.next().and_then(integer).unwrap_or(0).max(0));
        let row = LIBRARIES
            .iter()
            .find(|(start, least, _)| name.starts_with(start.as_bytes()) && version >= *least);
        row.map_or(Self::NONE, |(.., habits)| *habits)
    }

    /// What is sent with the reply to such a request. A host that is killed can say nothing, so every `WATCH` is announced
    /// as maintenance.
    pub fn notice(self, dialect: Dialect, role: Role) -> Option<&'static [u8]> {
        match role {
            _ if !self.heeds_notices || dialect != Dialect::Resp3 => None,
            Role::Watch => Some(MIGRATING),
            Role::Exec | Role::Discard | Role::Unwatch => Some(MIGRATED),
            _ => None,
        }
    }

    pub fn of_request(self, words: &[Bytes]) -> Habit {
        match words {
            [name, script, _, _, _] if self.may_count && is(name, "eval") && counts_for_django(script) => {
                Habit::Counting
            }
            [name, ..] if Login::is_one(name) => Habit::Login,
            _ => Habit::None,
        }
    }
}

/// Whether it is one of django-redis's two scripts, however that is indented. They return no error of their own, so one that
/// fails has been undone.
fn counts_for_django(script: &[u8]) -> bool {
    const SCRIPTS: [&str; 2] = [
        "return redis.call('INCRBY', KEYS[1], ARGV[1])",
        "local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then \
         return redis.call('INCRBY', KEYS[1], ARGV[1]) else return false end",
    ];
    const MAX_BYTES: usize = 1 << 10;
    let is_one = |text: &str| SCRIPTS.iter().any(|it| it.split(' ').eq(text.split_ascii_whitespace()));
    script.starts_with(b"\n") && script.len() <= MAX_BYTES && str::from_utf8(script).is_ok_and(is_one)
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
            (Self::Counting | Self::Login, Some("TRYAGAIN" | "FENCED" | "REFUSED"))
            | (Self::Counting, Some("OOM" | "SUSPENDED")) => format!("LOADING {error}").into(),
            // Only a stalled sandbox, or the host's clock, can take so short a script past a limit. An embedded enclave may run none.
            (Self::Counting, _)
                if ["ERR the script is ", "ERR the transaction is ", "ERR this enclave's program "]
                    .iter()
                    .any(|limit| error.starts_with(limit)) =>
            {
                format!("LOADING {error}").into()
            }
            _ => error.into(),
        }
    }

    /// An increment that is in doubt gets no known type: the one failure that neither library acts on.
    pub fn reply(self, error: &str) -> Reply {
        if self == Self::Counting && error.starts_with("UNKNOWN ") {
            return Reply::Encoded(format!("?{error}\r\n").into());
        }
        Reply::Error(error.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_djangos_script_is_told_loading_and_never_for_an_overflow() {
        let told = |script: &'static str, error| {
            let words = ["EVAL", script, "1", "key", "1"].map(Bytes::from);
            invites_resend(&Habits { may_count: true, ..Habits::NONE }.of_request(&words).failure(error))
        };
        let django = "\n  return redis.call('INCRBY', KEYS[1], ARGV[1])\n";
        assert!(told(django, "ERR the script is over its limit of 1 s"));
        assert!(told(django, "ERR this enclave's program has not called enable_scripts"));
        assert!(!told(django, "ERR increment or decrement would overflow"));
        assert!(!told(
            "\nif redis.call('incr', 'n') > 1 then return {err = 'REFUSED by me'} end \
             return redis.call('INCRBY', KEYS[1], ARGV[1])",
            "REFUSED by me"
        ));
    }
}
