//! Decides what each request is: asked of the owner, queued for `EXEC`, answered here or refused.

use bytes::Bytes;
use keelbox_enclave::Exhausted;
use keelbox_machine::level::Level;

use super::{
    Conversation, Habitat, MEAGRE_BYTES, Stage,
    backlog::refusal,
    flight::Arrival,
    library::{Habit, Habits},
    scripts::Fate,
    suspended::is_handshake,
};
use crate::{
    batch::{Kind, Watches},
    commands::{
        Command, clients,
        table::{self, Effect, Role, Spec},
    },
    parser::{Excess, Limits, ProtocolError, integer},
    reply::Reply,
    runner::watch_bytes,
};

/// A request whose turn has come.
pub enum Taken {
    Words(Vec<Bytes>),
    /// Its words have not been kept.
    Refused(Role, Cause),
    /// The stream cannot be followed from here on.
    Garbage(ProtocolError),
}

#[derive(Clone, Copy)]
pub enum Cause {
    TooLarge(Excess),
    Overloaded,
}

impl Cause {
    pub fn reply(self) -> Reply {
        match self {
            Self::TooLarge(excess) => Reply::error(format_args!("ERR {}", excess.of(&Limits::AFTER_AUTH))),
            Self::Overloaded => Reply::failure(&Exhausted.into(), false),
        }
    }
}

/// An unknown command may have been meant to write.
pub fn may_name_write(name: &[u8]) -> bool {
    table::named(name).is_none_or(|spec| spec.effect != Effect::Reads)
}

impl Conversation {
    pub(super) fn take(&mut self, request: Taken, arrival: Arrival) {
        match request {
            Taken::Words(words) => self.take_words(words, arrival),
            Taken::Refused(..) if self.is_suspended() => self.ask_if_resumed(None, arrival),
            Taken::Refused(_, Cause::TooLarge(excess)) if self.tenant.is_none() => {
                self.end_with_error(format_args!("before AUTH, {}", excess.of(&Limits::BEFORE_AUTH)));
            }
            Taken::Refused(role, cause) => {
                self.outbox.first.note_request(|| Habit::None);
                // Without its words, it must be taken for a write.
                self.failed_writes += 1;
                self.refuse(role, cause.reply(), arrival);
            }
            Taken::Garbage(error) => {
                self.failed_writes += 1;
                self.end_with_error(error);
            }
        }
        self.requests += 1;
        self.outbox.seen.requests += 1;
    }

    fn end_with_error(&mut self, error: impl std::fmt::Display) {
        self.append(Reply::error(format_args!("ERR Protocol error: {error}")));
        self.end();
    }

    fn take_words(&mut self, mut words: Vec<Bytes>, arrival: Arrival) {
        if self.habitat == Habitat::Outpost {
            // A web page, or a server that fetches URLs, can be made to send a body of commands to a port that needs no login.
            if ["post", "host:"].iter().any(|word| table::is(&words[0], word)) {
                return self.end_with_error("this is not an HTTP server");
            }
            self.waive_password(&mut words);
        }
        let found =
            table::find(&words).and_then(|spec| self.profile.astray.check(self.check_subscriber(spec)?));
        self.outbox.first.note_request(|| self.habits.of_request(&words));
        self.profile.astray = self.profile.astray.after(&words, self.profile.database, self.tenants_name());
        let error = match found {
            Ok(spec) => return self.take_command(spec, words, arrival),
            Err(error) => error,
        };
        self.failed_writes += u64::from(may_name_write(&words[0]));
        match table::named(&words[0]).map(|spec| spec.role) {
            Some(Role::Exec) => {
                let error = "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
                self.notice = self.habits.notice(self.outbox.dialect, Role::Exec);
                self.end_transaction(Reply::error(error), arrival);
            }
            Some(Role::Watch) if words.len() > 1 => self.refuse(Role::Watch, error, arrival),
            _ => self.refuse(Role::Keys, error, arrival),
        }
    }

    pub(super) fn take_command(&mut self, spec: &'static Spec, words: Vec<Bytes>, arrival: Arrival) {
        let follows_write = self.flight.has_written;
        self.flight.has_written |= spec.effect != Effect::Reads || spec.role == Role::Exec;
        self.flight.has_ever_written |= self.flight.has_written;
        self.notice = self.habits.notice(self.outbox.dialect, spec.role);
        match (spec.role, self.multi.is_open()) {
            (Role::Quit, _) => {
                self.say(Reply::OK);
                self.end();
            }
            (Role::Login, false) => self.begin_login(&words, arrival),
            _ if self.is_suspended() && is_handshake(spec) => self.answer_here(spec, &words, arrival),
            _ if self.is_suspended() => self.ask_if_resumed(Some((spec, words)), arrival),
            _ if self.tenant.is_none() => self.say(Reply::error("NOAUTH Authentication required.")),
            // An owner of an earlier release would end the tunnel.
            (Role::Keys, _)
                if std::ptr::eq(spec, &clients::LIST)
                    && let Some(Err(unmet)) = self.levels.as_ref().map(|it| it.require(Level::TEN)) =>
            {
                self.refuse(Role::Keys, Reply::error(format_args!("ERR {unmet}")), arrival)
            }
            (Role::Keys, false) if (spec.may_block)(&words) => {
                self.begin_wait(spec, words, arrival, follows_write)
            }
            // The refusal of what may be a flight's first request would have to be reworded.
            (Role::Keys, is_queued)
                if let Some(strain) = self.is_too_old(arrival)
                    && !self.outbox.first.is_alone() =>
            {
                let command = [self.scripts.command(spec, words)];
                self.failed_writes += u64::from(command[0].may_write());
                match is_queued {
                    true => self.scripts.note_doomed(&command),
                    false => self.scripts.note(&command, Fate::Failed),
                }
                self.refuse(Role::Keys, Reply::Error(refusal(strain).into()), arrival);
            }
            (Role::Keys, is_queued) => {
                let (count, command) = (words.len(), self.scripts.command(spec, words));
                if is_queued {
                    self.queue(count, command, arrival)
                } else {
                    self.ask_command(command, arrival)
                }
            }
            (
                Role::Login
                | Role::Multi
                | Role::Watch
                | Role::Receipt
                | Role::Volumes
                | Role::Subscription { .. },
                true,
            ) => {
                let error = format_args!("ERR Command '{}' not allowed inside a transaction", spec.name);
                self.refuse(Role::Keys, Reply::error(error), arrival);
            }
            (Role::Multi, false) => {
                self.multi.begin(self.requests);
                self.say(Reply::OK);
            }
            (Role::Exec, true) => match self.multi.commands_to_run() {
                Ok(commands) => {
                    let kind = Kind::Exec(std::mem::take(&mut self.multi).watches);
                    self.ask(kind, commands, arrival);
                }
                Err(error) => self.end_transaction(error, arrival),
            },
            (Role::Discard, true) | (Role::Unwatch, false) => self.end_transaction(Reply::OK, arrival),
            (Role::Exec | Role::Discard, false) => {
                self.say(Reply::error(format_args!("ERR {} without MULTI", spec.name.to_uppercase())));
            }
            (Role::Watch, false) => self.watch(Command::Keys(spec, words), arrival),
            (Role::Unwatch, true) => self.queue(words.len(), Command::Answered(Reply::OK), arrival),
            (Role::Subscription { .. }, false) => {
                self.owes_card = true;
                self.subscribe(spec, words, arrival)
            }
            (Role::About, _) if let Some(pong) = self.pong(&words) => self.say(pong),
            (Role::Receipt, false) => _ = self.ask(Kind::Receipt, Vec::new(), arrival),
            (Role::Volumes, false) => {
                let level = integer(&words[1]).and_then(|it| it.try_into().ok()).unwrap_or(0);
                match keelbox_volume::protocol::admit(Level(level)) {
                    Ok(()) => {
                        self.ask(Kind::Volumes, Vec::new(), arrival);
                        self.stage = Stage::Switching;
                    }
                    Err(why) => self.say(Reply::error(format_args!("ERR {why}"))),
                }
            }
            // The requests behind an `EXEC` are sent on before anybody knows whether it has run.
            (Role::Select, true) if integer(&words[1]) != Some(self.profile.database.into()) => {
                let error = Reply::error("ERR a transaction cannot change its database: SELECT before MULTI");
                self.refuse(Role::Select, error, arrival);
            }
            (Role::About | Role::Select, _) => self.answer_here(spec, &words, arrival),
        }
    }

    fn answer_here(&mut self, spec: &Spec, words: &[Bytes], arrival: Arrival) {
        let tenant = &self.tenants_name().expect("it has logged in").clone();
        let answer = self.profile.answer(spec.name, &words[1..], tenant, self.outbox.dialect, self.clock.now);
        let reply = answer.unwrap_or_else(|error| error);
        self.habits = Habits::of(&self.profile);
        self.owes_card |= is_handshake(spec);
        if self.multi.is_open() {
            return self.queue(words.len(), Command::Answered(reply), arrival);
        }
        if !matches!(reply, Reply::Error(_)) {
            self.profile.astray.note_success(words);
        }
        self.say(reply);
    }

    /// Answers a request that is neither run nor queued. Besides dooming an open transaction, a refused `WATCH` dooms the
    /// next, and a refused `EXEC` ends its own.
    fn refuse(&mut self, role: Role, error: Reply, arrival: Arrival) {
        self.notice = self.habits.notice(self.outbox.dialect, role);
        match role {
            Role::Exec if self.multi.is_open() => return self.end_transaction(error, arrival),
            Role::Watch => self.multi.lose_watch(&error),
            Role::Select => self.profile.astray.database = true,
            Role::Login => self.profile.astray.tenant = true,
            _ => {}
        }
        if let Some((_, commands)) = self.multi.queued() {
            self.scripts.note_doomed(commands);
        }
        self.multi.doom();
        self.say(error);
    }

    /// Forgets the transaction and its watches, and has the owner forget those too.
    fn end_transaction(&mut self, reply: Reply, arrival: Arrival) {
        let scripts = self.scripts.take_doomed();
        match std::mem::take(&mut self.multi).watches.count {
            // The owner only stores them, where a `SCRIPT FLUSH` reaches them.
            _ if !scripts.is_empty() => {
                self.ask(Kind::Exec(Watches::BROKEN), scripts, arrival).instead = Some(reply)
            }
            0 => self.say(reply),
            _ => self.ask(Kind::Unwatch, Vec::new(), arrival).instead = Some(reply),
        }
    }

    fn queue(&mut self, words: usize, command: Command, arrival: Arrival) {
        let bytes = command.bytes();
        let has_room = self.around.has_room || self.multi.held_bytes() + bytes < MEAGRE_BYTES;
        if !has_room || self.multi.queued().is_none() {
            self.scripts.note_doomed(std::slice::from_ref(&command));
        }
        match if has_room { self.multi.queue(command, words, bytes) } else { Err(Cause::Overloaded.reply()) }
        {
            Ok(()) => self.say(Reply::Status("QUEUED")),
            Err(error) => self.refuse(Role::Keys, error, arrival),
        }
    }

    fn watch(&mut self, command: Command, arrival: Arrival) {
        match self.multi.watch(self.requests, command.keys().count(), watch_bytes(&command)) {
            Ok(number) => _ = self.ask(Kind::Watch(number), vec![command], arrival),
            Err(error) => self.refuse(Role::Watch, error, arrival),
        }
    }
}
