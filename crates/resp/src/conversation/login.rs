//! `AUTH` and `HELLO`.

use bytes::Bytes;
use keelbox_enclave::{Error, OVERDUE, PATIENCE};

use super::{
    Conversation, Stage,
    flight::Arrival,
    library::{GO_REDIS_LOGIN, Habit, Habits},
    outage::{Credentials, Owner, Purpose, no_owner},
    suspended::Postponed,
};
use crate::{
    batch::Kind,
    commands::{
        Command,
        about::client_name,
        table::{is, named, syntax_error},
    },
    parser::{Parser, integer},
    reply::{Dialect, Reply, quote},
};

#[derive(Default)]
pub struct Login {
    words: Vec<Bytes>,
    pub credentials: Option<Credentials>,
    dialect: Option<Dialect>,
    client_name: Option<Option<Bytes>>,
    is_like_go_redis: bool,
    /// The conversation makes it by itself, before it answers this.
    postponed: Option<Postponed>,
}

impl Login {
    pub fn again(credentials: Credentials, request: Postponed) -> Self {
        Self { credentials: Some(credentials), postponed: Some(request), ..Self::default() }
    }

    pub fn is_one(command: &[u8]) -> bool {
        is(command, "auth") || is(command, "hello")
    }

    /// `words` are those of an `AUTH` or a `HELLO`.
    pub fn parse(words: &[Bytes]) -> Result<Self, Reply> {
        let login = if is(&words[0], "hello") { Self::hello(&words[1..]) } else { Self::auth(&words[1..]) }?;
        let is_like_go_redis = words.iter().step_by(2).take(2).eq(&GO_REDIS_LOGIN);
        Ok(Self { words: words.to_vec(), is_like_go_redis, ..login })
    }

    fn auth(arguments: &[Bytes]) -> Result<Self, Reply> {
        match arguments {
            [name, secret] => {
                Ok(Self { credentials: Some((name.clone(), secret.clone())), ..Self::default() })
            }
            [_] => {
                Err(Reply::error("WRONGPASS give the tenant's name as the user name: AUTH <tenant> <secret>"))
            }
            _ => Err(syntax_error()),
        }
    }

    fn hello(arguments: &[Bytes]) -> Result<Self, Reply> {
        let Some((version, mut options)) = arguments.split_first() else { return Ok(Self::default()) };
        let dialect = match integer(version) {
            Some(2) => Dialect::Resp2,
            Some(3) => Dialect::Resp3,
            Some(_) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            None => return Err(Reply::error("ERR Protocol version is not an integer or out of range")),
        };
        let mut login = Self { dialect: Some(dialect), ..Self::default() };
        loop {
            options = match options {
                [] => return Ok(login),
                [option, name, secret, rest @ ..] if is(option, "auth") => {
                    login.credentials = Some((name.clone(), secret.clone()));
                    rest
                }
                [option, name, rest @ ..] if is(option, "setname") => {
                    login.client_name = Some(client_name(name)?);
                    rest
                }
                [option, ..] => {
                    return Err(Reply::error(format_args!(
                        "ERR Syntax error in HELLO option '{}'",
                        quote(option)
                    )));
                }
            };
        }
    }
}

impl Conversation {
    /// For a port that needs no login. One that names no tenant becomes this tenant's, with the secret that is in use.
    pub(super) fn waive_password(&self, words: &mut Vec<Bytes>) {
        let user = match &words[..] {
            [auth, _] if is(auth, "auth") => {
                words.insert(1, Bytes::new());
                Some(1)
            }
            [command, ..] if Login::is_one(command) => {
                let is_own = |name: &Bytes| self.tenants_name().is_some_and(|own| own.as_str() == name);
                let names_none = |three: &[Bytes]| {
                    is(&three[0], "auth")
                        && (three[1] == "default" || three[2].is_empty() && is_own(&three[1]))
                };
                words.windows(3).position(names_none).map(|auth| auth + 1)
            }
            _ => None,
        };
        if let (Some(user), Some((name, secret))) = (user, &self.tenant) {
            (words[user], words[user + 1]) = (name.to_string().into(), secret.clone());
        }
    }

    pub(super) fn begin_login(&mut self, words: &[Bytes], arrival: Arrival) {
        let is_unknown = self.tenant.is_none() && !self.is_suspended();
        match Login::parse(words) {
            Ok(login) if login.credentials.is_none() && is_unknown => self.say(Reply::error(
                "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> \
                 AUTH <user> <pass> option can be used to authenticate the client and select the RESP protocol \
                 version at the same time",
            )),
            Ok(Login { credentials: Some((name, _)), .. })
                if let Some((own, _)) = &self.tenant && own.as_str() != name =>
            {
                let error = format!("ERR this connection is bound to {own}: open another for another tenant");
                self.say(Reply::error(error));
            }
            Ok(login) => self.stage = Stage::LoggingIn(Box::new((login, arrival))),
            Err(error) => self.say(error),
        }
    }

    /// The login whose turn has come. It may change the dialect, so all earlier replies must have been encoded.
    fn due_login(&self) -> Option<&(Login, Arrival)> {
        let Stage::LoggingIn(login) = &self.stage else { return None };
        (self.asked.is_empty() && self.outbox.is_encoded()).then_some(login)
    }

    pub(super) fn credentials_to_check(&self) -> Option<Credentials> {
        self.due_login()?.0.credentials.clone()
    }

    /// Ends a login that needs no owner, a second one that is holding a write up, or a slow first one whose client has left with
    /// nothing behind it. One that closes its side at once may still be reading. Says whether it has.
    pub(super) fn judge_login(&mut self) -> bool {
        let Some((login, arrival)) = self.due_login() else { return false };
        let (deadline, stale) = (self.flight.since(*arrival) + PATIENCE, arrival.earliest + OVERDUE);
        let has_left =
            self.inbox.last_words.is_some() && !self.inbox.has_requests() && login.postponed.is_none();
        if login.credentials.is_none() {
            self.end_login(Ok(()));
        } else if has_left && self.tenant.is_none() && self.clock.is_past(stale) {
            self.search = None;
            self.end();
        } else if self.tenant.is_some() && self.is_urgent() && self.clock.is_past(deadline) {
            self.search.take_if(|purpose| *purpose != Purpose::Outage);
            self.end_login(Err(no_owner()));
        }
        !matches!(self.stage, Stage::LoggingIn(_))
    }

    pub(super) fn end_login(&mut self, outcome: Result<(), Error>) {
        let Stage::LoggingIn(login) = std::mem::replace(&mut self.stage, Stage::Open) else {
            unreachable!("nothing else is taken while a login is checked");
        };
        let (login, arrival) = *login;
        if let (Some(request), Some((_, secret))) = (login.postponed, login.credentials.clone()) {
            return self.answer_postponed(outcome.map(|()| secret), request, arrival);
        }
        let is_suspended = self.tenant.is_none() && matches!(outcome, Err(Error::Suspended));
        match outcome.map_err(|error| Reply::failure(&error, false)) {
            _ if is_suspended => {}
            // Nothing that is sent with it can take effect. A later login obeys the rule for first replies.
            Err(Reply::Error(why)) if self.tenant.is_none() => {
                return self.say(Reply::error(Habit::Login.failure(&why)));
            }
            Err(error) => return self.say(error),
            Ok(()) => self.renew(arrival),
        }
        let is_new = |(_, secret): &Credentials| self.tenant.as_ref().is_some_and(|(_, old)| old != secret);
        let has_runner = matches!(self.owner, Owner::Found);
        let change = login.credentials.clone().filter(|it| has_runner && is_new(it));
        if let Some((name, secret)) = login.credentials {
            let name = crate::search::tenant_name(&name).expect("an owner has accepted it");
            if is_suspended {
                self.suspended = Some((name, Ok(secret)));
            } else {
                (self.tenant, self.suspended, self.parser) =
                    (Some((name, secret)), None, Parser::logged_in());
            }
        }
        self.outbox.dialect = login.dialect.unwrap_or(self.outbox.dialect);
        self.profile.name = login.client_name.unwrap_or(self.profile.name.take());
        self.profile.logs_in_like_go_redis |= login.is_like_go_redis;
        self.profile.astray.note_success(&login.words);
        (self.habits, self.owes_card) = (Habits::of(&self.profile), true);
        let reply =
            if is(&login.words[0], "hello") { self.profile.greeting(self.outbox.dialect) } else { Reply::OK };
        let Some((name, secret)) = change else { return self.say(reply) };
        let auth = Command::Keys(named(b"auth").expect("it is a command"), vec!["auth".into(), name, secret]);
        self.ask(Kind::Login, vec![auth], arrival).instead = Some(reply);
    }
}
