//! The commands that a script calls.

use bytes::Bytes;

use crate::{
    commands::{
        Call, Command, error, keys, own_error_as_reply,
        table::{self, Effect, fits_arity, wrong_arity},
    },
    keyspace::Result,
    reply::{Dialect, Reply},
};

/// An error that is the command's own is its reply. That goes to the sandbox, and is no part of the request's.
pub fn run(call: &mut Call, words: Vec<Bytes>, dialect: Dialect, may_write: bool) -> Result<Reply> {
    let outer = (std::mem::replace(&mut call.dialect, dialect), call.room.begin_inner_reply());
    let mut reply = own_error_as_reply(dispatch(call, words, may_write))?;
    call.dialect = outer.0;
    call.room.end_inner_reply(outer.1);
    reply.name_cursors(call.cursors);
    Ok(reply)
}

fn dispatch(call: &mut Call, words: Vec<Bytes>, may_write: bool) -> Result<Reply> {
    let Some(spec) = table::named(&words[0]) else { return error("ERR Unknown command called from script") };
    match (spec.name, &words[1..]) {
        _ if !fits_arity(spec.arity, &words) => error("ERR Wrong number of args calling command from script"),
        ("ping", []) => Ok(Reply::Status("PONG")),
        ("ping" | "echo", [text]) => call.string(text.clone()),
        ("ping", _) => Ok(wrong_arity(spec.name)),
        ("select", [index]) => call.keys.select(keys::database(index)?).map(|()| Reply::OK),
        _ if spec.run.is_none() || super::has(spec) => {
            error("ERR This Valkey command is not allowed from script")
        }
        _ if spec.effect != Effect::Reads && !may_write => {
            error("ERR Write commands are not allowed from read-only scripts.")
        }
        _ => Command::Keys(table::find(&words)?, words).run_with(call, call.keys.margin_millis),
    }
}
