//! Decides what each request is: batched, queued for `EXEC`, answered at once or refused.

use bytes::Bytes;
use keelbox_enclave::{Space, Txn};

use super::{Bound, Connection};
use crate::{
    budget::{self, FREE_BYTES},
    multi::Multi,
    parser::ARGUMENT_OVERHEAD_BYTES,
    records::Command,
    reply::Reply,
    table,
};

impl Connection {
    pub(super) async fn request(&mut self, mut words: Vec<Bytes>) {
        let name = match table::find(&words) {
            Ok(spec) => spec.name,
            Err(_) if table::is(&words[0], "exec") => {
                self.multi = Multi::default();
                return self.reply(Reply::error("EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command")).await;
            }
            Err(error) => return self.refuse(error).await,
        };
        match (name, self.multi.is_open()) {
            ("quit", _) => return self.last_words(Reply::OK).await,
            ("auth" | "hello", false) => return Box::pin(self.log_in(name, &words)).await,
            ("auth" | "hello" | "multi" | "watch" | "keelbox.receipt" | "keelbox.volumes", true) => {
                let error = format!("ERR Command '{name}' not allowed inside a transaction");
                return self.refuse(Reply::error(error)).await;
            }
            _ => {}
        }
        let Some(bound) = &self.bound else {
            return self.reply(Reply::error("NOAUTH Authentication required.")).await;
        };
        let (count, bytes) =
            (words.len(), words.iter().map(|word| word.len() + ARGUMENT_OVERHEAD_BYTES).sum());
        let reply = match (name, self.multi.is_open()) {
            ("multi", _) => {
                self.multi.begin();
                Reply::OK
            }
            ("exec", true) => match self.multi.exec() {
                Ok((command, bytes)) => {
                    self.run_batch().await;
                    return self.batch.push(command, bytes);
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
            ("watch", _) => Box::pin(self.watch(words.split_off(1), bytes)).await,
            ("keelbox.volumes", _) if words[1] == keelbox_volume::protocol::VERSION => {
                let end = super::End::Volumes(bound.session.clone());
                self.last_words(Reply::OK).await;
                return self.end = Some(end);
            }
            ("keelbox.volumes", _) => Reply::error("ERR unsupported version of the volume protocol"),
            ("keelbox.receipt", _) => Box::pin(self.receipt()).await,
            (_, is_queued) => {
                let command = match Command::parse(name, &mut words, &bound.shared.cursors) {
                    Ok(Some(command)) => command,
                    Ok(None) if name == "unwatch" => Command::Answered(Reply::OK),
                    Ok(None) => {
                        Command::Answered(self.client.answer(name, &words[1..]).unwrap_or_else(|error| error))
                    }
                    Err(error) => Command::Answered(error),
                };
                match command {
                    _ if is_queued => return self.queue(command, count, bytes).await,
                    Command::Answered(reply) => reply,
                    command => return self.batch.push(command, bytes),
                }
            }
        };
        self.reply(reply).await;
    }

    /// Counts a request that the connection keeps for its next transaction.
    fn keep(&mut self, words: usize, bytes: usize) -> Result<(), Reply> {
        self.multi.make_room(words, bytes)?;
        if self.multi.held_bytes() < FREE_BYTES || self.charge() { Ok(()) } else { Err(budget::overloaded()) }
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
    async fn watch(&mut self, keys: Vec<Bytes>, bytes: usize) -> Reply {
        self.run_batch().await;
        let failure = match (self.keep(keys.len(), bytes), &self.bound) {
            (Ok(()), Some(Bound { session, shared, .. })) => {
                let count = keys.len();
                let watch = move |txn: &mut Txn| {
                    Ok(keys.iter().map(|key| txn.watch(Space::Records, key)).collect::<Vec<_>>())
                };
                let watches =
                    self.channel.sending_during(shared.bulky.run(count, session.submit(watch))).await;
                if let Some(watches) = watches.peek_unconfirmed() {
                    self.multi.watch(watches);
                    return Reply::OK;
                }
                self.channel.sending_during(watches).await.err().map(|error| Reply::failure(&error, false))
            }
            (kept, _) => kept.err(),
        };
        self.multi.lose_watch();
        failure.expect("a WATCH that made no watches has failed")
    }

    async fn receipt(&mut self) -> Reply {
        self.run_batch().await;
        let session = &self.bound.as_ref().expect("only a tenant asks for a receipt").session;
        match self.channel.sending_during(session.receipt()).await {
            Ok(head) => Reply::string(hex::encode(head.last.bytes())),
            Err(error) => Reply::failure(&error, false),
        }
    }
}
