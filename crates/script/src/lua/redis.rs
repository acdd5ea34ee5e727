//! The table `redis`, which is also called `server`.

use std::{borrow::Cow, cell::Cell, time::Instant};

use rilua::{Val, vm::state::LuaState};

use super::{
    errors::raise,
    line, replies,
    state::{Given, Library, State, fail},
    with_host,
};
use crate::{
    REDIS_VERSION, Sha, VALKEY_VERSION, decimal,
    message::{Call, Report},
    run::MAX_CALL_WORDS,
};

thread_local! {
    /// These three are the running script's.
    static IS_RESP3: Cell<bool> = const { Cell::new(false) };
    static MAY_WRITE: Cell<bool> = const { Cell::new(false) };
    static BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

const FUNCTIONS: Library = &[
    ("call", |state| call(state, true)),
    ("pcall", |state| call(state, false)),
    ("error_reply", |state| reply(state, "err", with_code)),
    ("status_reply", |state| reply(state, "ok", <[u8]>::to_vec)),
    ("sha1hex", |state| match state.arguments() {
        [_] => state.give_string(Sha::of(&state.text(1).unwrap_or_default()).to_string()),
        _ => refuse(state, "wrong number of arguments"),
    }),
    ("setresp", |state| match (state.arguments(), state.long(1)) {
        ([_], Ok(version @ (2 | 3))) => {
            IS_RESP3.set(version == 3);
            Ok(0)
        }
        ([_], _) => refuse(state, "RESP version must be 2 or 3."),
        _ => refuse(state, "server.setresp() requires one argument."),
    }),
    // The host reads the log, so nothing of a tenant's goes there.
    ("log", |state| match (state.arguments(), state.long(1)) {
        ([] | [_], _) => refuse(state, "server.log() requires two arguments or more."),
        (_, Err(_)) => refuse(state, "First argument must be a number (log level)."),
        (_, Ok(0..=3)) => Ok(0),
        _ => refuse(state, "Invalid log level."),
    }),
    ("replicate_commands", |state| state.give([Val::Bool(true)])),
    ("set_repl", |_| Ok(0)),
    ("acl_check_cmd", |state| state.give([Val::Bool(true)])),
];

#[rustfmt::skip]
const NUMBERS: [(&str, u8); 9] = [
    ("LOG_DEBUG", 0), ("LOG_VERBOSE", 1), ("LOG_NOTICE", 2), ("LOG_WARNING", 3),
    ("REPL_NONE", 0), ("REPL_AOF", 1), ("REPL_SLAVE", 2), ("REPL_REPLICA", 2), ("REPL_ALL", 3),
];

pub fn library(state: &mut LuaState) -> Val {
    let table = state.library(FUNCTIONS, &[]);
    NUMBERS.into_iter().for_each(|(name, number)| state.set_field(table, name, Val::Num(number.into())));
    for (name, text) in
        [("REDIS_VERSION", REDIS_VERSION), ("VALKEY_VERSION", VALKEY_VERSION), ("SERVER_NAME", "valkey")]
    {
        if let Ok(number) =
            text.split('.').try_fold(0.0, |high, part| part.parse().map(|low: f64| high * 256.0 + low))
        {
            state.set_field(table, &format!("{name}_NUM"), Val::Num(number));
        }
        let text = state.string(text);
        state.set_field(table, name, text);
    }
    table
}

pub fn begin(may_write: bool, now: Instant) {
    IS_RESP3.set(false);
    MAY_WRITE.set(may_write);
    BEGAN.set(now);
}

pub fn is_resp3() -> bool {
    IS_RESP3.get()
}

pub fn clock(state: &mut LuaState) -> Given {
    state.give([Val::Num(BEGAN.get().elapsed().as_micros() as f64 / 1e6)])
}

fn call(state: &mut LuaState, raises: bool) -> Given {
    // If the reply is dropped and nothing can catch an error, then whatever the script does meanwhile is unseen.
    let is_unawaited = raises
        && state.ci().num_results == 0
        && state.current_thread.is_none()
        && state.call_stack[1..state.ci].iter().all(|frame| frame.is_lua);
    let call = Call {
        is_resp3: is_resp3(),
        may_write: MAY_WRITE.get(),
        unawaited_on: is_unawaited.then(|| line(state)),
    };
    let sent = words(state).map(|words| {
        with_host(|host| host.tell(Report::Call(call), &mut words.iter().map(|word| &word[..])))
    });
    let (reply, is_error) = match sent {
        Ok(()) if is_unawaited => return Ok(0),
        Ok(()) => match with_host(|host| {
            host.answer().and_then(|said| Some((replies::read(state, &mut &*said, 0)?, said[0] == b'-')))
        }) {
            Some(reply) => reply,
            None => return fail("cancelled"),
        },
        Err(error) => (own_error(state, error), true),
    };
    if is_error && raises { raise(state, reply) } else { state.give([reply]) }
}

fn words(state: &LuaState) -> Result<Vec<Cow<'_, [u8]>>, &'static str> {
    let word = |value: &Val| match *value {
        Val::Num(number) => Ok(decimal(number + 0.0).into_bytes().into()),
        value => state.bytes(value).map(Cow::from).ok_or("Command arguments must be strings or integers"),
    };
    match state.arguments() {
        [] => Err("Please specify at least one argument for this call"),
        words if words.len() > MAX_CALL_WORDS => Err("too many arguments for one command"),
        words => words.iter().map(word).collect(),
    }
}

fn own_error(state: &mut LuaState, text: &str) -> Val {
    let text = state.string(format!("ERR {text}"));
    state.record("err", text)
}

fn refuse(state: &mut LuaState, text: &str) -> Given {
    let error = own_error(state, text);
    raise(state, error)
}

fn reply(state: &mut LuaState, field: &str, wording: fn(&[u8]) -> Vec<u8>) -> Given {
    let reply = match state.bytes(state.argument(1)).filter(|_| state.arguments().len() == 1).map(wording) {
        Some(text) => {
            let text = state.string(text);
            state.record(field, text)
        }
        None => own_error(state, "wrong number or type of arguments"),
    };
    state.give([reply])
}

/// An error's first word is its code, unless it has only one.
fn with_code(text: &[u8]) -> Vec<u8> {
    let mut text = text.strip_prefix(b"-").unwrap_or(text);
    while let [rest @ .., b'\r' | b'\n'] = text {
        text = rest;
    }
    [if text.contains(&b' ') { &b""[..] } else { b"ERR " }, text].concat()
}
