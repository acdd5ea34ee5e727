//! What an owner knows of a connection, as of the last reply, so that the next owner can be told. No I/O.

use bytes::Bytes;
use keelbox_chain::TenantName;

use super::Script;
use crate::{
    commands::{
        about::{self, Profile},
        table::{self, Effect},
    },
    library::GO_REDIS_LOGIN,
    login::Login,
    parser::{ARGUMENT_OVERHEAD_BYTES, Limits, Parser, Request},
    refusal::{Cause, Refusal, Refused},
    reply::{Dialect, Reply},
};

/// What a request does, if it is not turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Write,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    /// It may change the [`Settings`].
    Setting,
    Select,
    Volumes,
    Quit,
    Other,
}

impl Role {
    /// It needs only the first word, and how many there are.
    pub fn of(words: &[Bytes]) -> Self {
        if let Some(refusal) = Refusal::from_words(words) {
            return refusal.into();
        }
        let Some(spec) = table::named(&words[0]) else { return Self::Other };
        match (spec.name, words.len()) {
            _ if spec.effect != Effect::Reads => Self::Write,
            ("multi", 1) => Self::Multi,
            // Even a malformed one ends a transaction.
            ("exec", _) => Self::Exec,
            ("discard", 1) => Self::Discard,
            ("watch", 2..) | ("keelbox.stalewatch", 1) => Self::Watch,
            ("unwatch", 1) => Self::Unwatch,
            ("auth" | "hello" | "client", _) => Self::Setting,
            ("select", _) => Self::Select,
            ("keelbox.volumes", _) => Self::Volumes,
            ("quit", _) => Self::Quit,
            _ => Self::Other,
        }
    }

    pub fn may_write(self) -> bool {
        matches!(self, Self::Write | Self::Exec)
    }
}

impl From<Refusal> for Role {
    fn from(Refusal(refused, _): Refusal) -> Self {
        match refused {
            Refused::Watch => Self::Watch,
            Refused::Exec => Self::Exec,
            Refused::Select => Self::Select,
            Refused::Other => Self::Other,
        }
    }
}

/// The words of a whole request.
pub fn words_of(mut request: &[u8]) -> Option<Vec<Bytes>> {
    match Parser::default().next(&mut request, &Limits::AFTER_AUTH) {
        Ok(Some(Request::Words(words))) => Some(words),
        _ => None,
    }
}

/// The login, and what else shapes the connection.
pub struct Settings {
    pub name: TenantName,
    pub secret: Bytes,
    pub dialect: Dialect,
    pub profile: Profile,
}

impl Settings {
    pub fn script(&self) -> Script {
        let dialect = (self.dialect as u8).to_string();
        let name = self.name.as_str().as_bytes();
        let [hello, auth] =
            if self.profile.logs_in_like_go_redis { GO_REDIS_LOGIN } else { ["HELLO", "AUTH"] };
        let mut script =
            Script::of(&[hello.as_bytes(), dialect.as_bytes(), auth.as_bytes(), name, &self.secret]);
        self.profile.restate(&mut script);
        script
    }

    /// The reply to a request that needs no owner.
    pub fn answer(&mut self, request: &[u8]) -> Option<Reply> {
        let words = words_of(request)?;
        let spec = table::find(&words).ok().filter(|spec| about::NAMES.contains(&spec.name))?;
        Some(
            self.profile
                .answer(spec.name, &words[1..], &self.name, self.dialect)
                .unwrap_or_else(|error| error),
        )
    }

    /// Follows a [`Role::Setting`] or a [`Role::Select`] that has been answered.
    pub fn follow(&mut self, request: &[u8], is_accepted: bool, is_queued: bool) {
        let Some(words) = words_of(request) else { return };
        self.profile.astray.note_request(&words, Some(&self.name), is_queued);
        if !is_accepted {
            return;
        }
        if !is_queued {
            self.profile.astray.note_success(&words);
        }
        if table::is(&words[0], "client") {
            drop(self.profile.answer("client", &words[1..], &self.name, self.dialect));
        } else if let Ok(login) = Login::parse(&words) {
            login.credentials.iter().for_each(|(_, secret)| self.secret = secret.clone());
            login.apply(&mut self.dialect, &mut self.profile);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Watch {
    #[default]
    None,
    /// Nobody watches the keys between two owners, so for the next they count as changed.
    Kept,
    Failed,
}

#[derive(Default)]
pub enum Transaction {
    #[default]
    Closed,
    Open(Queue),
    Doomed,
}

#[derive(Default)]
pub struct Queue {
    requests: Vec<Bytes>,
    bytes: usize,
    pub may_write: bool,
}

impl Queue {
    pub fn push(&mut self, request: Bytes, role: Role) {
        self.bytes += request.len() + ARGUMENT_OVERHEAD_BYTES;
        self.may_write |= role == Role::Write;
        self.requests.push(request);
    }
}

/// A `WATCH` or a transaction that has been begun.
#[derive(Default)]
pub struct Unfinished {
    pub watch: Watch,
    pub transaction: Transaction,
}

impl Unfinished {
    pub fn is_open(&self) -> bool {
        !matches!(self.transaction, Transaction::Closed)
    }

    pub fn is_empty(&self) -> bool {
        !self.is_open() && self.watch == Watch::None
    }

    pub fn held_bytes(&self) -> usize {
        if let Transaction::Open(queue) = &self.transaction { queue.bytes } else { 0 }
    }

    /// Follows a request that has been answered, with `error` if it failed.
    pub fn follow(&mut self, role: Role, request: Bytes, error: Option<&[u8]>) {
        match (role, &mut self.transaction, error) {
            (Role::Exec, Transaction::Closed, Some(error)) if !error.starts_with(b"EXECABORT") => {}
            (Role::Exec, ..) | (Role::Discard, _, None) | (Role::Unwatch, Transaction::Closed, None) => {
                *self = Self::default();
            }
            (Role::Multi, Transaction::Closed, None) => {
                self.transaction = Transaction::Open(Queue::default())
            }
            (Role::Watch, Transaction::Closed, None) => self.watch = self.watch.max(Watch::Kept),
            (Role::Watch, Transaction::Closed, Some(_)) => self.watch = Watch::Failed,
            (_, Transaction::Open(queue), None) => queue.push(request, role),
            (_, Transaction::Open(_), Some(_)) => self.transaction = Transaction::Doomed,
            (_, Transaction::Closed | Transaction::Doomed, _) => {}
        }
    }

    /// The requests that bring a new connection this far.
    pub fn restate(&self) -> Vec<Bytes> {
        let say = |word: &str| Bytes::from(Script::of(&[word]).bytes);
        let refuse = |refused| Bytes::from(Script::of(&Refusal(refused, Cause::Earlier).words()).bytes);
        let mut requests = match self.watch {
            Watch::None => vec![],
            Watch::Kept => vec![say("KEELBOX.STALEWATCH")],
            Watch::Failed => vec![refuse(Refused::Watch)],
        };
        match &self.transaction {
            Transaction::Closed => {}
            Transaction::Open(queue) => {
                requests.extend([say("MULTI")].iter().chain(&queue.requests).cloned())
            }
            Transaction::Doomed => requests.extend([say("MULTI"), refuse(Refused::Other)]),
        }
        requests
    }
}
