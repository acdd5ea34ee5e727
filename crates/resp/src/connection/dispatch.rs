//! Decides what each request is: batched, queued for `EXEC`, answered at once or refused.

use bytes::Bytes;
use keelbox_enclave::FREE_BYTES;

use super::{Bound, Connection, overloaded};
use crate::{
    commands::{Command, table},
    multi::Multi,
    parser::ARGUMENT_OVERHEAD_BYTES,
    reply::Reply,
};

/// What the region keeps for a watched key, besides a copy of it.
const WATCH_BYTES: usize = 128;

impl Connection {
    pub(super) async fn request(&mut self, words: Vec<Bytes>) {
        self.channel.traffic.requests += 1;
        let spec = match table::find(&words) {
            Ok(spec) => spec,
            Err(_) if table::is(&words[0], "exec") => {
                self.multi = Multi::default();
                return self.reply(Reply::error("EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command")).await;
            }
            Err(error) => {
                if table::is(&words[0], "watch") && words.len() > 1 {
                    self.multi.lose_watch(&error);
                }
                return self.refuse(error).await;
            }
        };
        if spec.run.is_none() && self.has_batch() {
            Box::pin(self.run_batch_or_leave(&words)).await;
            if self.end.is_some() {
                return;
            }
        }
        let (name, count) = (spec.name, words.len());
        let bytes = words.iter().map(|word| word.len() + ARGUMENT_OVERHEAD_BYTES).sum();
        if let Some(bound) = self.bound.as_mut().filter(|_| spec.run.is_some()) {
            return match self.multi.is_open() {
                true => self.queue(Command::Keys(spec, words), count, bytes).await,
                false => bound.batch.push(Command::Keys(spec, words), bytes),
            };
        }
        match (name, self.multi.is_open()) {
            ("quit", _) => return self.last_words(Reply::OK).await,
            ("auth" | "hello", false) => return Box::pin(self.log_in(name, &words)).await,
            (
                "auth" | "hello" | "multi" | "watch" | "keelbox.receipt" | "keelbox.stalewatch"
                | "keelbox.volumes",
                true,
            ) => {
                let error = format!("ERR Command '{name}' not allowed inside a transaction");
                return self.refuse(Reply::error(error)).await;
            }
            _ => {}
        }
        let Some(bound) = &self.bound else {
            return self.reply(Reply::error("NOAUTH Authentication required.")).await;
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
                self.last_words(Reply::OK).await;
                return self.end = Some(end);
            }
            ("keelbox.volumes", _) => Reply::error("ERR unsupported version of the volume protocol"),
            ("keelbox.receipt", _) => return Box::pin(self.receipt(&words)).await,
            ("unwatch", true) => return self.queue(Command::Answered(Reply::OK), count, bytes).await,
            (_, is_queued) => {
                let answer =
                    self.profile.answer(name, &words[1..], bound.session.name(), self.channel.dialect);
                let reply = answer.unwrap_or_else(|error| error);
                if is_queued {
                    return self.queue(Command::Answered(reply), count, bytes).await;
                }
                reply
            }
        };
        self.reply(reply).await;
    }

    /// Counts a request that the connection keeps for its next transaction.
    fn keep(&mut self, words: usize, bytes: usize) -> Result<(), Reply> {
        self.multi.make_room(words, bytes)?;
        if self.multi.held_bytes() < FREE_BYTES / 2 || self.charge() { Ok(()) } else { Err(overloaded()) }
    }

    async fn queue(&mut self, command: Command, words: usize, bytes: usize) {
        let answer_bytes = if let Command::Answered(reply) = &command { reply.bytes() } else { 0 };
        if let Err(error) = self.keep(words, bytes + answer_bytes) {
            return self.refuse(error).await;
        }
        self.multi.queue(command);
        self.reply(Reply::Status("QUEUED")).await;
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
        self.leave(&words).await;
        if self.end.is_none() {
            self.multi.lose_watch(&failure);
            self.channel.reply(failure);
        }
    }

    async fn receipt(&mut self, words: &[Bytes]) {
        let session = &self.bound.as_ref().expect("only a tenant asks for a receipt").session;
        let reply = match self.channel.in_time(session.receipt()).await.flatten() {
            Ok(head) => Reply::string(hex::encode(head.last.bytes())),
            Err(error) => {
                self.leave(words).await;
                Reply::failure(&error, false)
            }
        };
        if self.end.is_none() {
            self.channel.reply(reply);
        }
    }
}
