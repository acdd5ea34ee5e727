//! Decides what each request is: batched, queued for `EXEC`, answered at once or refused.

use bytes::Bytes;
use keelbox_enclave::FREE_BYTES;

use super::{Bound, Connection};
use crate::{
    batch::has_ended,
    commands::{
        Command,
        table::{self, Effect},
    },
    multi::Multi,
    parser::ARGUMENT_OVERHEAD_BYTES,
    refusal::{Cause, Refusal, Refused},
    relay::{Role, Script},
    reply::Reply,
};

/// What the region keeps for a watched key, besides a copy of it.
const WATCH_BYTES: usize = 128;

impl Connection {
    /// Takes a request that the client has just sent.
    pub(super) async fn take(&mut self, mut words: Vec<Bytes>) {
        if !self.client.is_relayed() {
            crate::refusal::disarm(&mut words, &mut self.channel.stream.stand_ins);
        }
        let notice = self.profile.notice(self.channel.dialect, || Role::of(&words));
        self.request(words).await;
        if let Some(notice) = notice.filter(|_| !self.client.is_relayed()) {
            Box::pin(self.run_batch(&[])).await;
            if self.end.is_none() {
                self.channel.reply(Reply::Notice(notice));
            }
        }
    }

    pub(super) async fn request(&mut self, words: Vec<Bytes>) {
        let found = table::find(&words).and_then(|spec| self.profile.astray.check(spec));
        self.channel.note_request(
            found.as_ref().is_ok_and(|spec| spec.effect != Effect::Reads || spec.name == "exec"),
            || self.profile.habit(&words),
        );
        if !found.as_ref().is_ok_and(|spec| spec.run.is_some()) && self.has_batch() {
            Box::pin(self.run_batch(&words)).await;
            if self.end.is_some() {
                return;
            }
        }
        self.profile.astray.note_request(
            &words,
            self.bound.as_ref().map(|bound| bound.session.name()),
            self.multi.is_open(),
        );
        let spec = match found {
            Ok(spec) => spec,
            Err(error) => return self.turn_away(&words, error),
        };
        let (name, count) = (spec.name, words.len());
        let bytes = words.iter().map(|word| word.len() + ARGUMENT_OVERHEAD_BYTES).sum();
        if let Some(bound) = self.bound.as_mut().filter(|_| spec.run.is_some()) {
            return match self.multi.is_open() {
                true => self.queue(Command::Keys(spec, words), count, bytes),
                false => bound.batch.push(Command::Keys(spec, words), bytes),
            };
        }
        match (name, self.multi.is_open()) {
            ("quit", _) => return self.last_words(Reply::OK),
            ("auth" | "hello", false) => return Box::pin(self.log_in(name, &words)).await,
            (
                "auth" | "hello" | "multi" | "watch" | "keelbox.receipt" | "keelbox.stalewatch"
                | "keelbox.volumes",
                true,
            ) => {
                let error = format!("ERR Command '{name}' not allowed inside a transaction");
                return self.refuse(Reply::error(error));
            }
            _ => {}
        }
        let Some(bound) = &self.bound else {
            return self.channel.reply(Reply::error("NOAUTH Authentication required."));
        };
        let reply = match (name, self.multi.is_open()) {
            ("multi", _) => {
                self.multi.begin();
                Reply::OK
            }
            ("exec", true) => match self.multi.exec() {
                Ok((command, bytes)) => {
                    return self.bound.as_mut().expect("it has logged in").batch.push(command, bytes);
                }
                Err(reply) => reply,
            },
            ("discard", true) | ("unwatch", false) => {
                self.multi = Multi::default();
                Reply::OK
            }
            ("exec" | "discard", false) => {
                Reply::error(format_args!("ERR {} without MULTI", name.to_uppercase()))
            }
            ("watch", _) => return Box::pin(self.watch(words, 2 * bytes + count * WATCH_BYTES)).await,
            ("keelbox.stalewatch", _) => {
                self.multi.inherit_watch();
                Reply::OK
            }
            ("keelbox.volumes", _) if words[1] == keelbox_volume::protocol::VERSION => {
                let end = super::End::Volumes(bound.session.clone());
                self.last_words(Reply::OK);
                return self.end = Some(end);
            }
            ("keelbox.volumes", _) => Reply::error("ERR unsupported version of the volume protocol"),
            ("keelbox.receipt", _) => return Box::pin(self.receipt(&words)).await,
            ("unwatch", true) => return self.queue(Command::Answered(Reply::OK, words), count, bytes),
            (_, is_queued) => {
                let answer =
                    self.profile.answer(name, &words[1..], bound.session.name(), self.channel.dialect);
                self.channel.flight.has_one_time_out = self.profile.is_go_redis();
                let reply = answer.unwrap_or_else(|error| error);
                if is_queued {
                    return self.queue(Command::Answered(reply, words), count, bytes);
                }
                if !matches!(reply, Reply::Error(_)) {
                    self.profile.astray.note_success(&words);
                }
                reply
            }
        };
        self.channel.reply(reply);
    }

    /// Answers a request that is no command, or stands in for one that has been refused.
    fn turn_away(&mut self, words: &[Bytes], error: Reply) {
        let (refused, error) = match Refusal::from_words(words) {
            Some(Refusal(refused, cause)) => {
                self.channel.unbilled.received_bytes += Script::of(words).bytes.len() as u64;
                (refused, cause.reply())
            }
            None if table::is(&words[0], "exec") => {
                self.multi = Multi::default();
                let error = "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
                (Refused::Other, Reply::error(error))
            }
            None if table::is(&words[0], "watch") && words.len() > 1 => (Refused::Watch, error),
            None => (Refused::Other, error),
        };
        match refused {
            Refused::Watch => self.multi.lose_watch(&error),
            Refused::Select => self.profile.astray.database = true,
            Refused::Exec if self.multi.is_open() => self.multi = Multi::default(),
            _ => {}
        }
        self.refuse(error);
    }

    /// Answers a request that was turned away before it could run or be queued.
    fn refuse(&mut self, error: Reply) {
        self.multi.doom();
        self.channel.reply(error);
    }

    /// Counts a request that the connection keeps for its next transaction.
    fn keep(&mut self, words: usize, bytes: usize) -> Result<(), Reply> {
        self.multi.make_room(words, bytes)?;
        if self.multi.held_bytes() < FREE_BYTES / 2 || self.charge() {
            Ok(())
        } else {
            Err(Cause::Overloaded.reply())
        }
    }

    fn queue(&mut self, command: Command, words: usize, bytes: usize) {
        let answer_bytes = if let Command::Answered(reply, _) = &command { reply.bytes() } else { 0 };
        if let Err(error) = self.keep(words, bytes + answer_bytes) {
            return self.refuse(error);
        }
        self.multi.queue(command);
        self.channel.reply(Reply::Status("QUEUED"));
    }

    /// Its `OK` says nothing about the records, so it does not wait for the ledger: `EXEC` does.
    async fn watch(&mut self, words: Vec<Bytes>, bytes: usize) {
        let kept = self.keep(words.len() - 1, bytes);
        let Bound { session, batch, .. } = self.bound.as_mut().expect("only a tenant watches keys");
        let failure = match kept {
            Ok(()) => match batch.watch(words[1..].to_vec(), session, &mut self.channel).await {
                Ok(watches) => {
                    self.multi.watch(watches);
                    return self.channel.reply(Reply::OK);
                }
                Err(error) => Reply::failure(&error, false),
            },
            Err(refusal) => refusal,
        };
        if has_ended(session) {
            return self.leave(&words);
        }
        self.multi.lose_watch(&failure);
        self.channel.reply(failure);
    }

    async fn receipt(&mut self, words: &[Bytes]) {
        let session = &self.bound.as_ref().expect("only a tenant asks for a receipt").session;
        match self.channel.in_time(session.receipt()).await.flatten() {
            Ok(head) => self.channel.reply(Reply::string(hex::encode(head.last.bytes()))),
            Err(_) if has_ended(session) => self.leave(words),
            Err(error) => self.channel.reply(Reply::failure(&error, false)),
        }
    }
}
